//! What the monitoring needs to page on every alarm, however short.
//!
//! Prometheus looks only now and then, so an alarm that ends between two scrapes would wake nobody.
//! The node therefore watches its own alarms, and exports each new one for longer than a scrape.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde_json::json;
use tidewatch_api_types::{Alarm, AlarmKind};
use tidewatch_fleet::{Hash, Now};
use tidewatch_ledger::Decision;
use tidewatch_node::{Isolation, Node, State};
use tokio::sync::broadcast::error::RecvError;
use tokio::time::timeout;

use super::alarms::{self};
use super::{Api, Problem};

/// Longer than Prometheus's default scrape interval of a minute, and than Alertmanager's first wait.
const EXPORTED_FOR: Duration = Duration::from_secs(90);
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// Alertmanager pages once for each set of labels. So an alarm has an id that is the same at every
/// node while the alarm stands, and that no other alarm has.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Labels {
    pub kind: AlarmKind,
    pub id: String,
}

pub fn labels(node: &Node, now: Now, alarms: &[Alarm]) -> BTreeSet<Labels> {
    let isolation = node.isolation(now);
    let labelled = |alarm: &Alarm| {
        let cause = match alarm.kind {
            // A first word that is still to come must not hide a NOT isolated.
            AlarmKind::NotIsolated => {
                let lockout = node.ledger().lockout_on(&alarm.turbine);
                json!(lockout.is_some_and(|it| isolation(it) == Isolation::NotIsolated))
            }
            AlarmKind::Unheeded => json!([alarm.turbine, alarm.since]),
            AlarmKind::MassBar => json!(alarm.member),
            AlarmKind::StrayLock => json!(alarm.people),
            _ => json!(alarm.vessel),
        };
        let id = Hash::of("alarm", &json!([alarm.lockout, cause]).to_string()).to_string();
        Labels { kind: alarm.kind, id: id[..12].into() }
    };
    alarms.iter().map(labelled).collect()
}

/// Times are the node's uptime.
#[derive(Default)]
pub struct NewAlarms {
    /// When each standing alarm was first seen, or `None` once it has been exported.
    first_seen: BTreeMap<Labels, Option<Duration>>,
    exported_until: BTreeMap<Labels, Duration>,
}

impl NewAlarms {
    pub fn exported(&self) -> impl Iterator<Item = &Labels> {
        self.exported_until.keys()
    }

    /// `standing` are the alarms of a live node, which is proved to have heard the fleet at `proven`.
    fn note(&mut self, now: Duration, standing: BTreeSet<Labels>, proven: Option<Duration>) {
        self.exported_until.retain(|_, until| now < *until);
        self.first_seen.retain(|alarm, _| standing.contains(alarm));
        for alarm in standing {
            // A node that has just been cut off is still live, and takes everyone else for silent.
            let is_silence =
                matches!(alarm.kind, AlarmKind::VesselDark | AlarmKind::IsolationUnknown);
            let first_seen = self.first_seen.entry(alarm.clone()).or_insert(Some(now));
            if first_seen.take_if(|at| !is_silence || proven >= Some(*at)).is_some() {
                self.exported_until.insert(alarm, now + EXPORTED_FOR);
            }
        }
    }
}

pub async fn follow(api: Api) -> Result<(), Problem> {
    let mut ordered = api.node.ordered();
    loop {
        let look = api.node.with(move |node, now, _| {
            let is_live = node.state(now) == State::Live;
            let standing = if is_live { alarms::standing(node, now) } else { vec![] };
            (now.uptime, labels(node, now, &standing), node.proven())
        });
        let (now, standing, proven) = look.await?;
        api.new_alarms.send_modify(|it| it.note(now, standing, proven));
        // A NOT isolated can be answered in less time than there is between two looks.
        let retraction = async {
            loop {
                match ordered.recv().await {
                    Ok(it) if matches!(it.proposal.decision(), Decision::Retraction(_)) => break,
                    Ok(_) => {}
                    Err(RecvError::Lagged(_) | RecvError::Closed) => break,
                }
            }
            ordered = ordered.resubscribe();
        };
        let _ = timeout(LOOK_EVERY, retraction).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn look(alarms: &mut NewAlarms, now_s: u64, kinds: &[AlarmKind], proven_s: u64) -> usize {
        let standing = kinds.iter().map(|&kind| Labels { kind, id: String::new() }).collect();
        alarms.note(Duration::from_secs(now_s), standing, Some(Duration::from_secs(proven_s)));
        alarms.exported().count()
    }

    #[test]
    fn an_alarm_that_was_seen_once_is_exported_for_ninety_seconds_each_time() {
        let alarms = &mut NewAlarms::default();
        assert_eq!(look(alarms, 10, &[AlarmKind::NotIsolated, AlarmKind::StrayLock], 5), 2);
        assert_eq!(look(alarms, 11, &[], 5), 2);
        assert_eq!(look(alarms, 50, &[AlarmKind::NotIsolated], 45), 2);
        assert_eq!(look(alarms, 99, &[], 95), 2);
        assert_eq!(look(alarms, 100, &[], 95), 1);
        assert_eq!(look(alarms, 140, &[], 135), 0);
    }

    #[test]
    fn a_silence_is_exported_only_once_the_node_has_heard_the_fleet_since() {
        let (alarms, silences) =
            (&mut NewAlarms::default(), [AlarmKind::VesselDark, AlarmKind::IsolationUnknown]);
        assert_eq!(look(alarms, 20, &silences, 9), 0);
        assert_eq!(look(alarms, 30, &silences, 9), 0);
        assert_eq!(look(alarms, 31, &[], 30), 0);
        assert_eq!(look(alarms, 50, &silences, 48), 0);
        assert_eq!(look(alarms, 53, &silences, 51), 2);
    }
}
