//! All that a node tells its annunciator at one moment.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde_json::json;
use tidewatch_api_types::AlarmKind;
use tidewatch_fleet::{Now, Timestamp};
use tidewatch_ledger::{Incident, Ledger, Lockout, Mark};
use tidewatch_node::presence::DARK_AFTER;
use tidewatch_node::{Isolation, Node, RiskyLock, State};

use crate::dangers::{Sighted, dangers};
use crate::standing::{Evidence, Names, Standing, grants_aboard, id_of, is_manned};
use crate::survey::{Describe, Survey};

/// Time for what a node heard as it caught up to lapse, and then for a silence to become an alarm.
const SETTLES_AFTER: Duration = DARK_AFTER.saturating_mul(2);
/// A node that has been up for this long, and is still cut off, is not just starting.
const STARTED_AFTER: Duration = Duration::from_secs(20);

/// How far a node can trust what it sees. Each implies those before it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Sight {
    /// Its ledger may be older than one that it has had, or be about to change.
    CatchingUp,
    CutOff,
    Live,
    /// It also knows who is silent.
    Sure,
}

pub struct Look {
    /// By id.
    pub standing: BTreeMap<String, Standing>,
    pub sight: Sight,
    pub uptime: Duration,
    /// The uptime at which the node is proved to have heard the fleet.
    pub proven: Option<Duration>,
    /// The fleet's time. It only labels what is raised.
    pub time: Timestamp,
    /// The heads that the node has decided since the last look, each with the uptime then.
    pub heads: Vec<(Mark, Duration)>,
    /// As [`Ledger::incident_era`].
    pub era: Option<Mark>,
    /// As [`Node::incident_news`].
    pub news: Mark,
}

impl Look {
    /// To find out that the node is sure holds up its votes, so that is done only if it `must_be_sure`.
    pub fn at(
        node: &mut Node,
        now: Now,
        must_be_sure: bool,
        sighted: Arc<Sighted>,
        describe: Describe,
    ) -> Look {
        let (happened, node) = (node.take_happenings(), &*node);
        let sight = match node.state(now) {
            State::Live if !must_be_sure || is_unsure(node, now) => Sight::Live,
            State::Live => Sight::Sure,
            State::Isolated if now.uptime >= STARTED_AFTER => Sight::CutOff,
            _ => Sight::CatchingUp,
        };
        let has_news = || !node.being_retracted().is_empty() || !node.pending_stops().is_empty();
        let mut standing = match sight == Sight::CatchingUp && !has_news() {
            true => dangers(node.ledger(), [].into_iter(), &happened.incidents, &sighted),
            false => Survey::of(node, now, sighted, describe).by_id(node, &happened.incidents),
        };
        happened.locks.iter().for_each(|it| add_lock(&mut standing, node.ledger(), it));
        Look {
            standing,
            sight,
            uptime: now.uptime,
            proven: node.proven(),
            time: node.alarm_time(now),
            heads: happened.heads.into(),
            era: node.ledger().incident_era(),
            news: node.incident_news(),
        }
    }
}

impl Survey {
    /// A turbine's crews share an id. `unkept` is as for [`dangers`].
    pub fn by_id(&self, node: &Node, unkept: &[Incident]) -> BTreeMap<String, Standing> {
        let ledger = node.ledger();
        let mut all = dangers(ledger, node.pending_reports(), unkept, &self.sighted);
        all.extend(self.evacuations.iter().map(|it| it.standing()));
        for (alarm, grounds) in &self.alarms {
            let cause = match alarm.kind {
                AlarmKind::NotIsolated => json!([alarm.lockout, grounds.is_barred]),
                AlarmKind::Unheeded | AlarmKind::StopRefused => json!([alarm.turbine, alarm.since]),
                AlarmKind::MassBar => json!(alarm.member),
                AlarmKind::StrayLock => json!([alarm.lockout, alarm.people]),
                _ => json!([alarm.lockout, alarm.vessel]),
            };
            let standing = all.entry(id_of(alarm.kind, cause)).or_insert_with(|| {
                let evidence = Evidence::Sampled(Arc::new(grounds.facts.iter().copied().collect()));
                let new = Standing::new(alarm.kind, &alarm.turbine, String::new(), evidence);
                let latches = alarm.kind == AlarmKind::MassBar || grounds.is_barred;
                Standing { latches: latches && ledger.register().is_some(), ..new }
            });
            (standing.turbine, standing.detail) = (alarm.turbine.clone(), alarm.detail.clone());
            standing.has_ended = false;
            let lockout =
                ledger.lockout_on(&alarm.turbine).filter(|it| Some(it.id) == alarm.lockout);
            let names = Arc::make_mut(&mut standing.names);
            names.vessels.extend(match &alarm.vessel {
                Some(dark) => [dark.clone()].into(),
                None => lockout.map(|it| Names::aboard(ledger, it).vessels).unwrap_or_default(),
            });
            // A stray's alarm has the crew that was sent, which may not be the stray's.
            names.crews.extend(alarm.crew.clone().filter(|_| alarm.kind != AlarmKind::StrayLock));
            names.people.extend(alarm.people.iter().cloned());
        }
        all
    }
}

/// A lock may be off again by the next look, and must page all the same.
fn add_lock(all: &mut BTreeMap<String, Standing>, ledger: &Ledger, lock: &RiskyLock) {
    let RiskyLock { lockout, person, lacks_report, is_astray } = lock;
    let Lockout { id, turbine, .. } = lockout;
    let mut add = |kind, cause, names: Names, detail| {
        all.entry(id_of(kind, cause)).or_insert_with(|| {
            let evidence = Evidence::Sampled(Arc::new(grants_aboard(lockout).collect()));
            Standing { names: names.into(), ..Standing::new(kind, turbine, detail, evidence) }
        });
    };
    if *lacks_report {
        let detail = format!("{person} had a lock on {turbine}, which had no isolation report.");
        add(AlarmKind::NotIsolated, json!([id, false]), Names::aboard(ledger, lockout), detail);
    }
    if *is_astray {
        let names = Names { people: [person.clone()].into(), ..Names::default() };
        let detail = format!("{person} had a lock on {turbine}, and was not sent there.");
        add(AlarmKind::StrayLock, json!([id, [person]]), names, detail);
    }
}

/// Whether an alarm may stand, or have stood, that this node has yet to learn of.
///
/// A silence is an alarm only once it has lasted. After a start, a pause or a cut, the node can't
/// tell how long ago a silence began, so any silence that is not yet an alarm makes it unsure.
pub fn is_unsure(node: &Node, now: Now) -> bool {
    let Some(live_for) = node.live_for(now) else { return true };
    let (ledger, isolation, heard) = (node.ledger(), node.isolation(now), node.heard(now));
    let is_newly_live = live_for < SETTLES_AFTER;
    let is_report_unsure = |it: Isolation| {
        it.is_awaited()
            || is_newly_live && matches!(it, Isolation::Unknown { is_alarming: false, .. })
    };
    let is_vessel_unsure = |vessel| {
        let contact = node.contact(now, vessel);
        contact.is_unsure || is_newly_live && !contact.is_dark && !heard.contains(vessel)
    };
    let manned = ledger.lockouts().filter(|it| is_manned(it));
    let mut parts = manned.flat_map(|it| ledger.worksite(it).lockouts());
    node.may_have_skipped_incidents()
        || parts.any(|it| is_report_unsure(isolation(it)))
        || ledger.lockouts().flat_map(|it| ledger.worksite(it).vessels()).any(is_vessel_unsure)
}
