//! The register as clients read and change it. A row here is also a line of its CSV files.

mod filling;

use axum::extract::State;
use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use tidewatch_ledger::{self as ledger, Amendment, Refusal, Role, canonical};
use utoipa::ToSchema;

use self::filling::Unclear;
use super::extract::{Json, Query};
use super::freshness::{Staleness, Tense};
use super::record::name;
use super::{Api, Problem, Time};

const MILLIONTHS: f64 = 1e6;
const NEAREST_MAX: usize = 3;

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
    /// It has no effect from rules 8 on, since every turbine needs a word or a proving.
    #[serde(default)]
    pub needs_isolation: Option<bool>,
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
        let Register { turbines, crews, people, .. } = self;
        Changes { turbines, crews, people, ..Changes::default() }
            .amendment(Some(&Amendment::default()))
    }
}

impl From<&ledger::Turbine> for Turbine {
    fn from(turbine: &ledger::Turbine) -> Turbine {
        let ledger::Turbine { name, position: (north, east), platform, needs_isolation } =
            turbine.clone();
        let (latitude, longitude) = (f64::from(north) / MILLIONTHS, f64::from(east) / MILLIONTHS);
        Turbine { name, latitude, longitude, platform, needs_isolation: Some(needs_isolation) }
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

/// The turbines, crews and people that the fleet knows. A trial fleet with none answers 404.
#[utoipa::path(
    get, path = "/v1/register", tag = "fleet", params(Staleness),
    responses((status = OK, body = Register)),
)]
pub async fn register(
    State(api): State<Api>,
    Query(staleness): Query<Staleness>,
) -> Result<Json<Register>, Problem> {
    let held = api.read(Tense::Past, staleness, |node, status, _| {
        let ledger = node.ledger();
        let offers = ledger.offers().map(|offer| Offer {
            person: offer.person.clone(),
            key: offer.key.to_string(),
            fingerprint: offer.key.fingerprint(),
            via: name(ledger.roster(), offer.via),
            until: offer.until.into(),
        });
        Ok((
            ledger.register().cloned(),
            offers.collect(),
            ledger.revisions().cloned(),
            status.state,
        ))
    });
    let (register, offers, revisions, state) = held.await?;
    let none = Refusal::NoRegister;
    let register =
        register.ok_or_else(|| Problem::new(StatusCode::NOT_FOUND, none.code(), none))?;
    Ok(Json(Register {
        current: state == tidewatch_node::State::Live,
        domain: register.domain().map(String::from),
        signing_origin: register.signing_origin().map(String::from),
        turbines: register.turbines().map(Into::into).collect(),
        crews: register.crews().map(Into::into).collect(),
        people: register.people().map(Into::into).collect(),
        offers,
        revisions,
    }))
}

/// A refusal before anything was signed. An unknown name comes with the nearest known ones.
pub fn explain(refusal: Refusal, register: Option<&ledger::Register>) -> Problem {
    let all = register.iter();
    let nearest = match &refusal {
        Refusal::UnknownTurbine { name } => {
            nearest(name, all.flat_map(|it| it.turbines()).map(|it| &it.name))
        }
        Refusal::UnknownCrew { name } => {
            nearest(name, all.flat_map(|it| it.crews()).map(|it| &it.name))
        }
        Refusal::UnknownPerson { name } => {
            nearest(name, all.flat_map(|it| it.people()).map(|it| &it.name))
        }
        Refusal::UnsoundRegister { .. } => Vec::new(),
        _ => {
            let conflicts_with = refusal.conflicts_with();
            return Problem {
                conflicts_with,
                ..Problem::new(StatusCode::CONFLICT, refusal.code(), refusal)
            };
        }
    };
    let detail = match nearest.is_empty() {
        true => refusal.to_string(),
        false => format!("{refusal}. The nearest are {}", nearest.join(", ")),
    };
    Problem { nearest: nearest.into(), ..Problem::unprocessable(refusal.code(), detail) }
}

fn nearest<'a>(given: &str, known: impl Iterator<Item = &'a String>) -> Vec<String> {
    // Comparing takes the product of two lengths, and this is on the node's thread.
    let given: String = given.chars().take(64).collect();
    let (typed, wanted) = (given.to_ascii_uppercase(), canonical(&given));
    let distance = |name: &String| {
        let as_typed = strsim::osa_distance(&typed, &name.to_ascii_uppercase());
        as_typed + strsim::osa_distance(&wanted, &canonical(name))
    };
    let mut ranked: Vec<_> = known.map(|name| (distance(name), name)).collect();
    ranked.sort_unstable();
    ranked.into_iter().take(NEAREST_MAX).map(|(_, name)| name.clone()).collect()
}
