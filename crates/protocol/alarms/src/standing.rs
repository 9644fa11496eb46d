//! One alarm as a node sees it at one moment, with what a signature must cover.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tidewatch_api_types::AlarmKind;
use tidewatch_api_types::record::name;
use tidewatch_api_types::text::short;
use tidewatch_fleet::Hash;
use tidewatch_ledger::{Closed, Ledger, Lockout, Mark};

#[derive(Debug, Clone)]
pub struct Standing {
    pub kind: AlarmKind,
    pub turbine: String,
    /// The turbines that were said to be NOT isolated, where that is known.
    pub reported: BTreeSet<String>,
    /// Stops of one area share theirs.
    pub names: Arc<Names>,
    pub detail: String,
    /// Someone must acknowledge it even after it has ended.
    pub latches: bool,
    /// It is of a NOT isolated or a stop of work that is pending here, of which no other node may know.
    pub is_pending: bool,
    /// It is over, and is listed since someone may have yet to sign for it.
    pub has_ended: bool,
    pub evidence: Evidence,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Names {
    pub crews: BTreeSet<String>,
    pub people: BTreeSet<String>,
    pub vessels: BTreeSet<String>,
}

/// What makes an alarm the same alarm.
#[derive(Debug, Clone)]
pub enum Evidence {
    /// The order shows it, or will.
    Incident(Course),
    /// The node works it out afresh at each look. A fact that is new makes it page again.
    Sampled(Arc<Facts>),
}

/// How far an incident has come.
#[derive(Debug, Clone, Default)]
pub struct Course {
    /// Its rank and its mark. None if all its reports are pending.
    pub mark: Option<(u64, Mark)>,
    /// Its last report in the order.
    pub report: u64,
    pub pending: BTreeSet<Mark>,
    /// Of the people in it who have no lock on. The order knows nothing of these, so they change no mark.
    pub sightings: Sightings,
    pub kept: Option<Kept>,
}

/// For each person, the sightings that put them on one turbine. A further visit has a further sighting.
pub type Sightings = BTreeMap<String, BTreeSet<Mark>>;

/// An incident as a ledger of rules 9 keeps it.
#[derive(Debug, Clone)]
pub struct Kept {
    pub names: Names,
    pub closed: Option<Closed>,
}

#[derive(Debug, Clone, Default)]
pub struct Facts {
    pub(crate) all: BTreeSet<Mark>,
    pub(crate) digest: Mark,
}

impl FromIterator<Mark> for Facts {
    fn from_iter<I: IntoIterator<Item = Mark>>(facts: I) -> Facts {
        let all = BTreeSet::from_iter(facts);
        Facts { digest: Mark::of(&all), all }
    }
}

impl Names {
    /// Those who are recorded on a turbine, with their vessels.
    pub(crate) fn aboard(ledger: &Ledger, lockout: &Lockout) -> Names {
        Names {
            crews: lockout.as_holds().filter_map(|it| it.crew().cloned()).collect(),
            people: lockout.as_holds().filter_map(|it| it.person().cloned()).collect(),
            vessels: ledger
                .worksite(lockout)
                .vessels()
                .iter()
                .map(|it| name(ledger.roster(), *it))
                .collect(),
        }
    }

    pub(crate) fn add(&mut self, more: &Names) {
        self.crews.extend(more.crews.iter().cloned());
        self.people.extend(more.people.iter().cloned());
        self.vessels.extend(more.vessels.iter().cloned());
    }

    /// Whether it has every crew and person of the other.
    pub(crate) fn includes(&self, other: &Names) -> bool {
        self.crews.is_superset(&other.crews) && self.people.is_superset(&other.people)
    }
}

impl Standing {
    pub(crate) fn add_sighted(&mut self, sightings: Option<&Sightings>) {
        if let (Some(sightings), Evidence::Incident(course)) = (sightings, &mut self.evidence) {
            Arc::make_mut(&mut self.names).people.extend(sightings.keys().cloned());
            course.sightings.clone_from(sightings);
        }
    }

    /// It has ended, and the order has a signature for it.
    pub(crate) fn is_settled(&self) -> bool {
        let is_closed = |it: &Course| it.kept.as_ref().is_some_and(|it| it.closed.is_some());
        self.has_ended && matches!(&self.evidence, Evidence::Incident(it) if is_closed(it))
    }

    pub fn new(kind: AlarmKind, turbine: &str, detail: String, evidence: Evidence) -> Standing {
        Standing {
            kind,
            turbine: turbine.into(),
            reported: BTreeSet::new(),
            names: Arc::default(),
            detail,
            latches: false,
            is_pending: false,
            has_ended: false,
            evidence,
        }
    }
}

/// An alarm's id is the same at every node while the alarm stands, and no other alarm has it.
pub(crate) fn id_of(kind: AlarmKind, cause: Value) -> String {
    short(Hash::of("alarm", &json!([kind, cause]).to_string()))
}

/// The ids of the locks, dispatches and holds by which people are on a turbine. None of them ever comes back.
pub(crate) fn grants_aboard(lockout: &Lockout) -> impl Iterator<Item = Mark> {
    let aboard = lockout.as_holds().filter(|it| it.crew().is_some() || it.person().is_some());
    aboard.map(|it| it.id.into())
}

/// Those for whom it is held may be aboard too.
pub(crate) fn is_manned(lockout: &Lockout) -> bool {
    grants_aboard(lockout).next().is_some()
}
