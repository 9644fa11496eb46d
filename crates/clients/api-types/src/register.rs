//! The register of turbines, crews and people, and changes to it.

mod filling;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewatch_ledger::{self as ledger, Amendment, Role};
use utoipa::ToSchema;

pub use self::filling::Unclear;
use crate::Time;

const MILLIONTHS: f64 = 1e6;

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Turbine {
    #[serde(alias = "turbine", alias = "unit_id")]
    pub name: String,
    pub latitude: f64,
    pub longitude: f64,
    /// The member that can say whether it is isolated. In a change, null keeps it and `none` clears it.
    #[serde(default)]
    pub platform: Option<String>,
    /// It has no effect from rules 8 on, since every turbine needs an isolation report or a
    /// proving.
    #[serde(default)]
    pub needs_isolation: Option<bool>,
    /// Its strings and areas, 8 at most. They need rules 8. In a change, null keeps them and `[]` clears them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub groups: Option<Vec<String>>,
    /// Only in a change, under rules 9: whether it has a plant. Null keeps that. A read lists them in `plants`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub plant: Option<bool>,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Crew {
    pub name: String,
    /// In a change, null keeps it and `none` clears it.
    #[serde(default)]
    pub vessel: Option<String>,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Person {
    pub name: String,
    /// In a change, an empty text keeps it.
    pub full_name: String,
    /// `technician`, `supervisor` or `controller`. Each may do all that those before it may.
    #[schema(value_type = String)]
    pub role: Role,
    /// In a change, null keeps it and `none` clears it.
    #[serde(default)]
    pub crew: Option<String>,
    /// 64 hex digits for a key file, or `passkey:` and a P-256 point. Only stewards may write it.
    #[serde(default)]
    pub key: Option<String>,
}

/// Rows to add or replace, and names to remove. All of it is done, or none.
#[derive(Debug, Clone, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Changes {
    pub turbines: Vec<Turbine>,
    pub crews: Vec<Crew>,
    pub people: Vec<Person>,
    pub remove_turbines: Vec<String>,
    pub remove_crews: Vec<String>,
    pub remove_people: Vec<String>,
    pub domain: Option<String>,
    pub signing_origin: Option<String>,
    /// For a change in several parts, under rules 9: whether each of these groups has all its turbines after
    /// this part. A group that does not can't be locked out, until a later change says that it does.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub whole_groups: BTreeMap<String, bool>,
}

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Register {
    pub current: bool,
    /// What the nodes' consoles are served under. A passkey that is used at one frees nothing.
    pub domain: Option<String>,
    /// Where the signing page is served. Without one, only key files can free a turbine.
    pub signing_origin: Option<String>,
    pub turbines: Vec<Turbine>,
    pub crews: Vec<Crew>,
    pub people: Vec<Person>,
    /// Keys that wait to be enrolled.
    pub offers: Vec<Offer>,
    /// The position at which each row or key last changed, from rules 7 on. A motion rests on these.
    #[serde(default)]
    #[schema(value_type = Option<Object>)]
    pub revisions: Option<ledger::Revisions>,
    /// The turbines that have a plant, by a change of the register or by that plant's first report. A manual report
    /// counts for these only while the plant is heard. Left out before rules 9.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub plants: Option<Vec<String>>,
    /// The groups that a change in several parts has yet to finish. Left out if there are none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unfinished_groups: Vec<String>,
}

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Offer {
    pub person: String,
    pub key: String,
    pub fingerprint: String,
    /// Where it was offered, and so where it can't be enrolled.
    pub via: String,
    pub until: Time,
}

impl Register {
    /// Its rows, as the ledger holds them.
    pub fn rows(self) -> Result<Amendment, Unclear> {
        let Register { turbines, crews, people, plants, .. } = self;
        let rows = Changes { turbines, crews, people, ..Changes::default() };
        let plants = plants.into_iter().flatten().map(|it| (it, true)).collect();
        Ok(Amendment { plants, ..rows.amendment(Some(&Amendment::default()))? })
    }
}

impl From<&ledger::Turbine> for Turbine {
    fn from(turbine: &ledger::Turbine) -> Turbine {
        let ledger::Turbine { name, position: (north, east), platform, needs_isolation, groups } =
            turbine.clone();
        let (latitude, longitude) = (f64::from(north) / MILLIONTHS, f64::from(east) / MILLIONTHS);
        let (needs_isolation, groups) =
            (Some(needs_isolation), Some(groups).filter(|it| !it.is_empty()));
        Turbine { name, latitude, longitude, platform, needs_isolation, groups, plant: None }
    }
}

impl From<&ledger::Crew> for Crew {
    fn from(crew: &ledger::Crew) -> Crew {
        Crew { name: crew.name.clone(), vessel: crew.vessel.clone() }
    }
}

impl From<&ledger::Person> for Person {
    fn from(person: &ledger::Person) -> Person {
        let ledger::Person { name, full_name, role, crew, key } = person.clone();
        Person { name, full_name, role, crew, key: key.map(|key| key.to_string()) }
    }
}
