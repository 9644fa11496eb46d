//! Watches the node's alarms, so that each one reaches a person however short it is.
//!
//! Clients and Prometheus look only now and then. So the node looks every second and at each NOT isolated,
//! and keeps what its [`Annunciator`] makes of that on its disk.

mod saved;

use std::sync::{Arc, Mutex};
use std::time::Duration;

use tidewatch_alarms::{Annunciator, Look, Sighted};
use tidewatch_api_types::RaisedAlarm;
use tidewatch_ledger::{Decision, Request, SignedDeclaration, Topic};
use tidewatch_storage::folder::Folder;
use tokio::sync::broadcast::error::RecvError;
use tokio::sync::watch;
use tokio::time::sleep;

use self::saved::Saved;
use super::declarations::own_name;
use super::isolation_state::isolation_state;
use super::{Api, Problem};

const LOOK_EVERY: Duration = Duration::from_secs(1);

/// The node's raised alarms.
#[derive(Clone)]
pub struct Pages {
    /// Its receivers hear of each change that a client can see.
    pub annunciator: watch::Sender<Annunciator>,
    /// Each client of the stream holds one of its receivers.
    pub followers: watch::Sender<()>,
    /// As last read. It is kept up only while it may matter.
    pub sighted: watch::Sender<Arc<Sighted>>,
    disk: Arc<Mutex<Saved>>,
    /// Held during a look, so that looks are noted in order.
    looking: Arc<tokio::sync::Mutex<()>>,
}

impl Pages {
    pub fn open(folder: &Folder) -> Pages {
        let (disk, saved) = Saved::open(&folder.data());
        let disk = Arc::new(Mutex::new(disk));
        let (followers, sighted, looking) = Default::default();
        Pages { annunciator: watch::Sender::new(saved), followers, sighted, disk, looking }
    }

    pub fn raised(&self) -> Vec<RaisedAlarm> {
        self.annunciator.borrow().raised().map(|it| RaisedAlarm::clone(it)).collect()
    }

    /// Whether anything turns on the node's being sure of its alarms. To find that out holds up the votes.
    fn must_be_sure(&self) -> bool {
        !self.followers.is_closed()
            || self.annunciator.borrow().raised().any(|it| it.ended_at.is_none())
    }
}

impl Api {
    /// It runs to its end even if its caller goes away, since the node tells of a short alarm only once.
    pub(super) async fn look_at_alarms(&self) -> Result<(), Problem> {
        let Api { node, pages, .. } = self.clone();
        let look = tokio::spawn(async move {
            let _turn = pages.looking.lock().await;
            let (must_be_sure, sighted) = (pages.must_be_sure(), pages.sighted.borrow().clone());
            let look = node.with(move |node, now, _| {
                Look::at(node, now, must_be_sure, sighted, isolation_state)
            });
            let look = look.await?;
            pages.annunciator.send_if_modified(|it| it.note(&look));
            Ok(())
        });
        look.await.unwrap_or(Ok(()))
    }

    /// Takes a declaration that has just been saved. If it acknowledges an incident, the order gets it too.
    ///
    /// The node refuses that if the incident has grown or is closed. Readers go by the declaration in any case.
    pub(super) async fn close_incident(&self, signed: SignedDeclaration) -> Result<(), Problem> {
        if Annunciator::closes_an_incident(&signed.declaration.says) {
            let request = Request::by("tidewatch", Decision::Close(signed.into()));
            self.node.with(|node, now, out| _ = node.propose(now, request, None, out)).await?;
        }
        Ok(())
    }
}

pub async fn follow(api: Api) -> Result<(), Problem> {
    tokio::spawn(save(api.pages.clone()));
    tokio::spawn(follow_acknowledgements(api.clone()));
    tokio::spawn(follow_sightings(api.clone()));
    let mut ordered = api.node.ordered();
    loop {
        api.look_at_alarms().await?;
        // A NOT isolated must not wait for the next look.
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
            api.pages.annunciator.send_if_modified(|it| {
                found.all.iter().filter(|signed| it.acknowledge(&own, signed)).count() > 0
            });
        }
        sleep(LOOK_EVERY).await;
    }
}

/// The muster may be slow to read too. It is read at the start, and then only while a locked-out turbine is NOT isolated.
async fn follow_sightings(api: Api) -> Result<(), Problem> {
    let mut is_due = true;
    loop {
        if is_due && let Ok(found) = api.sighted_on_turbines().await {
            let mut sighted = Sighted::new();
            for (turbine, person, id) in found {
                sighted.entry(turbine).or_default().entry(person).or_default().insert(id.into());
            }
            api.pages.sighted.send_replace(sighted.into());
        } else if !is_due {
            // People may move on before the next report.
            api.pages.sighted.send_replace(Arc::default());
        }
        crate::chores::next_turn(LOOK_EVERY).await;
        let has_bars = api.node.with(|node, _, _| {
            node.ledger().lockouts().any(|it| it.is_barred())
                || node.pending_reports().next().is_some()
        });
        is_due = has_bars.await?;
    }
}

/// The disk may hang or be full, and no look waits for it.
async fn save(Pages { annunciator, disk, .. }: Pages) {
    let mut changes = annunciator.subscribe();
    changes.mark_changed();
    drop(annunciator);
    while changes.changed().await.is_ok() {
        let (latest, disk) = (changes.borrow_and_update().only(|_| true), disk.clone());
        let save = move || disk.lock().expect("saving does not panic").save(&latest);
        if !matches!(tokio::task::spawn_blocking(save).await, Ok(Ok(()))) {
            sleep(LOOK_EVERY).await;
            changes.mark_changed();
        }
    }
}
