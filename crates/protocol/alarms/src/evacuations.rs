//! The stops of work under which people are still recorded.
//!
//! A node works these out on the thread that votes, and 256 stops may each cover thousands of people. So it lists
//! the people of each area once, and the stops of that area share the list.

use std::sync::Arc;

use serde_json::json;
use tidewatch_api_types::text::some_of;
use tidewatch_api_types::{self as api, Alarm, AlarmKind, area};
use tidewatch_ledger::{Ledger, Lockout, Stop, split_reference};
use tidewatch_node::Node;

use crate::standing::{Evidence, Facts, Names, Standing, grants_aboard, id_of, is_manned};

/// A pager's line has room for these. The table of lockouts has the rest.
const TURBINES_NAMED: usize = 12;

/// One for each stop, however many turbines it covers: a fleet's stop must not page 400 times.
pub(crate) struct Evacuation {
    /// With no people yet.
    alarm: Alarm,
    out: StillOut,
    pub is_pending: bool,
}

#[derive(Clone)]
struct StillOut {
    turbines: String,
    names: Arc<Names>,
    facts: Arc<Facts>,
}

pub(crate) fn evacuations(node: &Node) -> Vec<Evacuation> {
    let (ledger, pending) = (node.ledger(), node.pending_stops());
    let stops = ledger.stops().map(|it| (it, false)).chain(pending.iter().map(|it| (it, true)));
    let (mut manned, mut areas) = (None, Vec::<(&Stop, Option<StillOut>)>::new());
    let evacuation = |(stop, is_pending): (_, bool)| {
        let is_alike = |it: &Stop, own: &Stop| it.group == own.group && it.turbines == own.turbines;
        let at = areas.iter().position(|it| is_alike(it.0, stop)).unwrap_or_else(|| {
            let manned = manned.get_or_insert_with(|| {
                let manned = ledger.lockouts().filter(|it| is_manned(it));
                Vec::from_iter(manned.map(|it| (it, Names::aboard(ledger, it))))
            });
            areas.push((stop, still_out(ledger, manned, stop)));
            areas.len() - 1
        });
        let out = areas[at].1.clone()?;
        Some(Evacuation { alarm: alarm(stop, &out), out, is_pending })
    };
    stops.filter_map(evacuation).collect()
}

fn still_out(ledger: &Ledger, manned: &[(&Lockout, Names)], stop: &Stop) -> Option<StillOut> {
    let out = Vec::from_iter(manned.iter().filter(|it| ledger.is_under(it.0, stop)));
    let mut names = Names::default();
    out.iter().for_each(|it| names.add(&it.1));
    (!out.is_empty()).then(|| StillOut {
        turbines: some_of(&Vec::from_iter(out.iter().map(|it| &it.0.turbine)), TURBINES_NAMED),
        names: names.into(),
        facts: Arc::new(out.iter().flat_map(|it| grants_aboard(it.0)).collect()),
    })
}

fn alarm(stop: &Stop, out: &StillOut) -> Alarm {
    let shown = api::Stop {
        id: stop.id,
        group: stop.group.clone(),
        turbines: Vec::new(),
        by: stop.by.clone(),
        reason: split_reference(stop.reason.as_deref()).1.map(String::from),
        since: stop.since.into(),
        pending: false,
    };
    Alarm {
        kind: AlarmKind::WorkStopped,
        turbine: area(stop.group.as_deref()),
        lockout: None,
        crew: None,
        people: Vec::new(),
        vessel: None,
        stop: Some(stop.id),
        member: None,
        since: Some(shown.since),
        detail: format!("{} People are still recorded on {}.", shown.in_words(), out.turbines),
    }
}

impl Evacuation {
    pub fn into_alarm(self) -> Alarm {
        Alarm { people: self.out.names.people.iter().cloned().collect(), ..self.alarm }
    }

    pub fn standing(&self) -> (String, Standing) {
        let Evacuation { alarm, out, is_pending } = self;
        let evidence = Evidence::Sampled(out.facts.clone());
        let new = Standing::new(alarm.kind, &alarm.turbine, alarm.detail.clone(), evidence);
        let standing = Standing { names: out.names.clone(), is_pending: *is_pending, ..new };
        (id_of(alarm.kind, json!(alarm.stop)), standing)
    }
}
