//! What a row means where it says nothing. Sheets, JSON, motions and foundings all come through here.
//!
//! The ledger replaces a row whole, and a cell is lost easily: to a merged range, a misspelt column
//! or a narrower export. So **a blank never takes anything away**:
//!
//! - A blank platform, plant, vessel, crew or list of groups stays as the register has it. Only `none` clears one.
//! - A new turbine has no platform only by a row that says `none`, or `false` for `needs_isolation`.
//!   That column has no other effect, since every turbine needs an isolation report.
//! - A row that could mean two things is refused.

use std::collections::HashMap;

use tidewatch_ledger::{self as ledger, Amendment, MalformedKey, is_same_name};

use super::{Changes, Crew, MILLIONTHS, Person, Turbine};

const NONE: &str = "none";

#[derive(Debug, thiserror::Error)]
pub enum Unclear {
    #[error(transparent)]
    Key(#[from] MalformedKey),
    #[error(
        "the row of {0} gives no platform, so no plant could speak for it. Name its \
         platform in that very row (merged cells fill only the first), or write `none`"
    )]
    NoPlatform(String),
    #[error(
        "the row of {name} gives no {column}, and what it has now is not known here. Fill it in, \
         with `none` if it has none, or name a live node"
    )]
    NotKnown { name: String, column: &'static str },
}

impl Changes {
    /// Whole rows. `held` has those that the register holds now, if they are known.
    pub fn amendment(self, held: Option<&Amendment>) -> Result<Amendment, Unclear> {
        let turbines = by_name(held.map(|it| &it.turbines), |it| &it.name, &self.remove_turbines);
        let crews = by_name(held.map(|it| &it.crews), |it| &it.name, &self.remove_crews);
        let people = by_name(held.map(|it| &it.people), |it| &it.name, &self.remove_people);
        let fill = |name: &String, column, given: Option<String>, was: Option<&String>| match given
        {
            Some(it) if it.eq_ignore_ascii_case(NONE) => Ok(None),
            Some(it) => Ok(Some(it)),
            None if held.is_some() => Ok(was.cloned()),
            None => Err(Unclear::NotKnown { name: name.clone(), column }),
        };
        let turbine =
            |Turbine { name, latitude, longitude, platform, needs_isolation, groups, .. }| {
                let was = turbines.get(&name);
                let is_given = platform.is_some();
                let platform =
                    fill(&name, "platform", platform, was.and_then(|it| it.platform.as_ref()))?;
                if was.is_none() && !is_given && needs_isolation != Some(false) {
                    return Err(Unclear::NoPlatform(name));
                }
                // The ledger's rows still have this field, for the rules before 8.
                let needs_isolation = platform.is_some() && needs_isolation != Some(false);
                let position = (millionths(latitude), millionths(longitude));
                let mut groups = groups.or(was.map(|it| it.groups.clone())).unwrap_or_default();
                groups.retain(|it| !it.eq_ignore_ascii_case(NONE));
                Ok(ledger::Turbine { name, position, platform, needs_isolation, groups })
            };
        let crew = |Crew { name, vessel }| {
            let was = crews.get(&name).and_then(|it| it.vessel.as_ref());
            Ok(ledger::Crew { vessel: fill(&name, "vessel", vessel, was)?, name })
        };
        let person = |Person { name, full_name, role, crew, key }| {
            let was = people.get(&name);
            let crew = fill(&name, "crew", crew, was.and_then(|it| it.crew.as_ref()))?;
            let kept = was.filter(|_| full_name.is_empty()).map(|it| it.full_name.clone());
            let full_name = kept.unwrap_or(full_name);
            let key = key.map(|key| key.parse()).transpose()?;
            Ok(ledger::Person { name, full_name, role, crew, key })
        };
        Ok(Amendment {
            plants: self
                .turbines
                .iter()
                .filter_map(|it| Some((it.name.clone(), it.plant?)))
                .collect(),
            turbines: self.turbines.into_iter().map(turbine).collect::<Result<_, Unclear>>()?,
            crews: self.crews.into_iter().map(crew).collect::<Result<_, Unclear>>()?,
            people: self.people.into_iter().map(person).collect::<Result<_, Unclear>>()?,
            remove_turbines: self.remove_turbines,
            remove_crews: self.remove_crews,
            remove_people: self.remove_people,
            domain: self.domain,
            signing_origin: self.signing_origin,
            replaces: Vec::new(),
            leaves: Vec::new(),
            whole_groups: Vec::from_iter(self.whole_groups),
        })
    }

    /// As controllers sign it.
    pub fn amendment_of(self, register: Option<&ledger::Register>) -> Result<Amendment, Unclear> {
        let held = register.map_or_else(Amendment::default, |it| Amendment {
            turbines: it.turbines().cloned().collect(),
            crews: it.crews().cloned().collect(),
            people: it.people().cloned().collect(),
            ..Amendment::default()
        });
        let rows = self.amendment(Some(&held))?;
        Ok(Amendment { replaces: register.map_or(Vec::new(), |it| it.replaced_by(&rows)), ..rows })
    }

    /// Whether some register would have filled it in to that.
    pub fn could_mean(&self, whole: &Amendment) -> bool {
        let rows = Amendment { replaces: Vec::new(), leaves: Vec::new(), ..whole.clone() };
        self.clone().amendment(Some(&rows)).is_ok_and(|it| it == rows)
    }
}

/// One that is added as another of its name is removed is new.
fn by_name<'a, T>(
    rows: Option<&'a Vec<T>>,
    name: fn(&T) -> &String,
    removed: &[String],
) -> HashMap<&'a String, &'a T> {
    let rows = rows.into_iter().flatten().map(|it| (name(it), it));
    rows.filter(|(name, _)| !removed.iter().any(|it| is_same_name(it, name))).collect()
}

/// Not a number is no position, and must not pass for zero.
fn millionths(degrees: f64) -> i32 {
    if degrees.is_nan() { i32::MAX } else { (degrees * MILLIONTHS).round() as i32 }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    type Cells = (Option<&'static str>, Option<bool>);

    fn changes(json: Value) -> Changes {
        serde_json::from_value(json).unwrap()
    }

    fn turbine((platform, needs): Cells) -> Changes {
        changes(json!({"turbines": [
            {"name": "T1", "latitude": 54, "longitude": 6, "platform": platform, "needs_isolation": needs},
        ]}))
    }

    #[test]
    fn no_blank_takes_a_platform_or_its_report_away() {
        let whole = [("p1", true), ("p1", false), ("none", false)];
        let held =
            whole.map(|(it, needs)| turbine((Some(it), Some(needs))).amendment(None).unwrap());
        let new = Amendment::default();
        for held in held.iter().chain([&new]).map(Some).chain([None]) {
            for platform in [None, Some("p2"), Some("None")] {
                for needs in [None, Some(true), Some(false)] {
                    let asked = turbine((platform, needs));
                    let Ok(whole) = asked.clone().amendment(held) else { continue };
                    let (was, is) = (held.and_then(|it| it.turbines.first()), &whole.turbines[0]);
                    let is_said = needs == Some(false) || is.platform.is_none();
                    assert!(is.needs_isolation || is_said, "{was:?} became {is:?}");
                    let kept = was.and_then(|it| it.platform.clone());
                    assert!(platform.is_some() || held.is_some() && is.platform == kept);
                    assert!(asked.could_mean(&whole), "{asked:?}");
                }
            }
        }
        assert_eq!(turbine((None, None)).amendment(Some(&held[0])).unwrap(), held[0]);
        assert!(!turbine((None, None)).could_mean(&held[1]));
        assert!(turbine((None, None)).amendment(Some(&new)).is_err());
        assert!(turbine((None, Some(true))).amendment(Some(&new)).is_err());
        for lesser in &held[1..] {
            assert!(!turbine((Some("p1"), None)).could_mean(lesser));
        }
    }

    #[test]
    fn a_turbine_keeps_its_groups_unless_the_row_gives_others_or_none() {
        let row = |groups: Value| {
            changes(json!({"turbines": [
                {"name": "T1", "latitude": 54, "longitude": 6, "platform": "p1", "groups": groups},
            ]}))
        };
        let held = row(json!(["north", "S1"])).amendment(None).unwrap();
        let after = |groups| row(groups).amendment(Some(&held)).unwrap().turbines.remove(0).groups;
        assert_eq!(after(json!(null)), ["north", "S1"]);
        assert_eq!(after(json!(["S2"])), ["S2"]);
        assert!(after(json!([])).is_empty() && after(json!(["None"])).is_empty());
        assert!(row(json!(null)).could_mean(&held) && !row(json!(["S1"])).could_mean(&held));
    }

    #[test]
    fn a_crew_keeps_its_vessel_and_a_person_their_crew_unless_the_row_says_none() {
        let rows = |vessel: Option<&str>, crew: Option<&str>| {
            changes(json!({
                "crews": [{"name": "C3", "vessel": vessel}],
                "people": [{"name": "ada", "full_name": "Ada", "role": "technician", "crew": crew}],
            }))
        };
        let held = rows(Some("v1"), Some("C3")).amendment(None).unwrap();
        assert_eq!(rows(None, None).amendment(Some(&held)).unwrap(), held);
        let cleared = rows(Some("none"), Some("NONE")).amendment(Some(&held)).unwrap();
        assert_eq!((&cleared.crews[0].vessel, &cleared.people[0].crew), (&None, &None));
        assert!(rows(None, Some("C3")).amendment(None).is_err());
        assert!(rows(Some("v1"), None).amendment(None).is_err());
    }
}
