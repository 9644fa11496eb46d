//! Watches the node's alarms, so that each one reaches a person however short it is.
//!
//! Clients and Prometheus look only now and then. So the node looks every second and at each NOT isolated,
//! and keeps what its [`Annunciator`] makes of that on its disk.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use serde_json::json;
use tidewatch_api_types::record::name;
use tidewatch_api_types::{Acknowledged, Alarm, AlarmKind, RaisedAlarm};
use tidewatch_fleet::{Hash, Now, Timestamp};
use tidewatch_ledger::{Decision, Declared, Says, Topic};
use tidewatch_node::presence::vessels_of;
use tidewatch_node::{Isolation, Node, State};
use tidewatch_storage::folder::Folder;
use tokio::sync::broadcast::error::RecvError;
use tokio::sync::watch;
use tokio::time::sleep;

use super::annunciator::{Annunciator, Look, Saved, Sight, Standing};
use super::declarations::own_name;
use super::{Api, Problem, alarms, stops};

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A node that has been up for this long, and is still cut off, is not just starting.
const STARTED_AFTER: Duration = Duration::from_secs(20);

/// The node's raised alarms.
#[derive(Clone)]
pub struct Pages {
    /// Its receivers hear of each change that a client can see.
    pub annunciator: watch::Sender<Annunciator>,
    /// Each client of the stream holds one of its receivers.
    pub followers: watch::Sender<()>,
    disk: Arc<Mutex<Saved>>,
}

impl Pages {
    pub fn open(folder: &Folder) -> Pages {
        let (disk, saved) = Saved::open(&folder.data());
        let disk = Arc::new(Mutex::new(disk));
        Pages { annunciator: watch::Sender::new(saved), followers: Default::default(), disk }
    }

    pub fn raised(&self) -> Vec<RaisedAlarm> {
        self.annunciator.borrow().raised().cloned().collect()
    }

    /// Whether anything turns on the node's being sure of its alarms. To find that out holds up the votes.
    fn must_be_sure(&self) -> bool {
        !self.followers.is_closed()
            || self.annunciator.borrow().raised().any(|it| it.ended_at.is_none())
    }

    fn change(&self, change: impl FnOnce(&mut Annunciator)) {
        self.annunciator.send_if_modified(|it| {
            let (was_current, before) = (it.is_current(), Vec::from_iter(it.raised().cloned()));
            change(it);
            it.is_current() != was_current || !it.raised().eq(&before)
        });
    }
}

/// Alertmanager pages once for each set of labels. So an alarm has an id that is the same at every node while
/// the alarm stands, and that no other alarm has. A turbine's crews share theirs.
pub fn by_id(node: &Node, now: Now, alarms: &[Alarm]) -> BTreeMap<String, Standing> {
    let mut all = BTreeMap::<String, Standing>::new();
    if alarms.is_empty() {
        return all;
    }
    let (ledger, isolation, retracted) =
        (node.ledger(), node.isolation(now), node.being_retracted());
    for alarm in alarms {
        let lockout = ledger.lockout_on(&alarm.turbine).filter(|it| Some(it.id) == alarm.lockout);
        let is_barred = lockout.is_some_and(|it| isolation(it) == Isolation::NotIsolated);
        let (cause, latches) = match alarm.kind {
            // A first word that is still to come must not hide a NOT isolated.
            AlarmKind::NotIsolated => (json!([alarm.lockout, is_barred]), is_barred),
            AlarmKind::Unheeded => (json!([alarm.turbine, alarm.since]), true),
            AlarmKind::MassBar => (json!(alarm.member), true),
            AlarmKind::WorkStopped => (json!(alarm.stop), false),
            AlarmKind::StopRefused => (json!([alarm.turbine, alarm.since]), true),
            AlarmKind::StrayLock => (json!([alarm.lockout, alarm.people]), false),
            _ => (json!([alarm.lockout, alarm.vessel]), false),
        };
        let id = Hash::of("alarm", &json!([alarm.kind, cause]).to_string()).to_string();
        let stop = alarm.stop.and_then(|id| stops::find(node, id));
        let out = stop.as_ref().map_or(Vec::new(), |(stop, _)| stops::still_out(ledger, stop));
        let vessels = lockout.iter().chain(&out).flat_map(|it| vessels_of(ledger, it));
        let standing = all.entry(id[..12].into()).or_insert_with(|| Standing {
            kind: alarm.kind,
            turbine: alarm.turbine.clone(),
            crews: out.iter().filter_map(|it| it.aboard().crew).collect(),
            people: Vec::new(),
            vessels: match &alarm.vessel {
                Some(dark) => vec![dark.clone()],
                None => vessels.map(|it| name(ledger.roster(), it)).collect(),
            },
            detail: alarm.detail.clone(),
            // Nobody can sign in a trial fleet.
            latches: latches && ledger.register().is_some(),
            mark: match alarm.kind {
                AlarmKind::NotIsolated => {
                    lockout.filter(|it| it.is_barred()).and_then(|it| it.retraction)
                }
                AlarmKind::StrayLock
                | AlarmKind::Overdue
                | AlarmKind::Unheeded
                | AlarmKind::StopRefused => alarm.since.map(|it| Timestamp::from(it).0),
                // No hold comes back.
                AlarmKind::Held => Some(0),
                AlarmKind::IsolationUnknown
                | AlarmKind::VesselDark
                | AlarmKind::MassBar
                | AlarmKind::WorkStopped => None,
            },
            is_pending: alarm.kind == AlarmKind::NotIsolated
                && lockout.is_some_and(|it| retracted.contains(&it.id))
                || stop.is_some_and(|(_, is_pending)| is_pending),
        });
        // A stray's alarm has the crew that was sent, which may not be the stray's.
        standing.crews.extend(alarm.crew.clone().filter(|_| alarm.kind != AlarmKind::StrayLock));
        standing.people.extend(alarm.people.iter().cloned());
    }
    all
}

fn look(node: &Node, now: Now, must_be_sure: bool) -> Look {
    let sight = match node.state(now) {
        State::Live if !must_be_sure || alarms::is_unsure(node, now) => Sight::Live,
        State::Live => Sight::Sure,
        State::Isolated if now.uptime >= STARTED_AFTER => Sight::CutOff,
        _ => Sight::CatchingUp,
    };
    let has_news = || !node.being_retracted().is_empty() || !node.pending_stops().is_empty();
    let standing = match sight == Sight::CatchingUp && !has_news() {
        true => BTreeMap::new(),
        false => by_id(node, now, &alarms::standing(node, now)),
    };
    Look { standing, sight, uptime: now.uptime, proven: node.proven(), time: node.alarm_time(now) }
}

pub async fn follow(api: Api) -> Result<(), Problem> {
    tokio::spawn(save(api.pages.clone()));
    tokio::spawn(follow_acknowledgements(api.clone()));
    let mut ordered = api.node.ordered();
    loop {
        let must_be_sure = api.pages.must_be_sure();
        let look = api.node.with(move |node, now, _| look(node, now, must_be_sure)).await?;
        api.pages.change(|it| it.note(&look));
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
        tokio::select! {
            () = retraction => {}
            () = crate::chores::next_turn(LOOK_EVERY) => {}
        }
    }
}

/// Observed state may be slow to read, and no look waits for it.
async fn follow_acknowledgements(api: Api) {
    let Ok(own) = api.node.with(|node, _, _| own_name(node)).await else { return };
    let mut changes = api.pages.annunciator.subscribe();
    while changes.wait_for(|it| it.raised().any(|it| it.needs_acknowledgement)).await.is_ok() {
        if let Ok(found) = api.declared_at_a_glance(Topic::Acknowledgements).await {
            api.pages
                .change(|it| found.all.iter().for_each(|signed| acknowledge(it, &own, signed)));
        }
        sleep(LOOK_EVERY).await;
    }
}

/// A node that did not know the time raised its alarm by its wall clock. No other node can tell which occurrence that was.
fn acknowledge(annunciator: &mut Annunciator, own: &str, signed: &Declared) {
    let Declared { says: Says::Acknowledgement { alarm, .. }, node, .. } = signed else { return };
    let it = Acknowledged { by: signed.person.clone(), at: signed.at.into(), node: node.clone() };
    if node == own {
        annunciator.acknowledge_own(alarm, &it);
    }
    if !signed.is_undated {
        annunciator.acknowledge(alarm, it);
    }
}

/// The disk may hang or be full, and no look waits for it.
async fn save(Pages { annunciator, disk, .. }: Pages) {
    let mut changes = annunciator.subscribe();
    let mut saved = Vec::from_iter(changes.borrow().raised().cloned());
    drop(annunciator);
    loop {
        let (latest, disk) = (changes.borrow_and_update().clone(), disk.clone());
        if !latest.raised().eq(&saved) {
            let shown = latest.raised().cloned().collect();
            let save = move || disk.lock().expect("saving does not panic").save(&latest);
            match tokio::task::spawn_blocking(save).await {
                Ok(Ok(())) => saved = shown,
                _ => {
                    sleep(LOOK_EVERY).await;
                    continue;
                }
            }
        }
        if changes.changed().await.is_err() {
            return;
        }
    }
}
