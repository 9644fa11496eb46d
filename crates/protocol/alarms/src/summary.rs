//! An alarm in one line, for a pager.

use std::collections::BTreeSet;

use tidewatch_api_types::text::some_of;
use tidewatch_api_types::{AlarmKind, RaisedAlarm};

use crate::dangers::THE_FLEET;

/// Of each list. That is all who fit on one turbine, and a stop of work may concern the fleet.
const NAMES_PAGED: usize = 24;

pub(crate) fn summary(alarm: &RaisedAlarm, reported: &BTreeSet<String>) -> String {
    let RaisedAlarm { kind, turbine, crews, people, vessels, detail, .. } = alarm;
    let of_turbine = |what: &str| format!("{turbine} {what}.");
    let others = Vec::from_iter(reported.iter().filter(|it| *it != turbine));
    let what = match kind {
        AlarmKind::WorkStopped | AlarmKind::StopRefused => detail.clone(),
        AlarmKind::NotIsolated if others.is_empty() => of_turbine("is NOT ISOLATED"),
        AlarmKind::NotIsolated => of_turbine(&format!(
            "is NOT ISOLATED, by a report on {} of its group",
            some_of(&others, NAMES_PAGED)
        )),
        AlarmKind::IsolationUnknown => of_turbine("is not known to be isolated"),
        AlarmKind::StrayLock => of_turbine("has a stray lock"),
        AlarmKind::VesselDark => of_turbine("has people whose vessel is not heard"),
        AlarmKind::Overdue if turbine == THE_FLEET => detail.clone(),
        AlarmKind::Overdue => of_turbine("is overdue"),
        AlarmKind::Held => of_turbine("may have people from before a refounding"),
        AlarmKind::Unheeded => of_turbine("was said to be NOT ISOLATED, and that did not count"),
        AlarmKind::MassBar => of_turbine("and many other turbines were barred by one member"),
    };
    let lists = [("People", people), ("Crew", crews), ("Vessel", vessels)].into_iter();
    let lists = lists
        .filter(|it| !it.1.is_empty())
        .map(|(label, it)| format!(" {label}: {}.", some_of(it, NAMES_PAGED)));
    what + &String::from_iter(lists)
}
