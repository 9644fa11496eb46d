//! How other threads reach the node.

use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use futures_util::future::OptionFuture;
use tidewatch_fleet::{Hash, Now, SecretKey};
use tidewatch_host::meters::Meters;
use tidewatch_ledger::{Chain, Entry, Request};
use tidewatch_node::archive::{Archive, Idempotency};
use tidewatch_node::{Effect, Node, ProposeError};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, broadcast, oneshot, watch};
use tokio::time::timeout;

use super::{Call, Caller, Message, Runtime, Storage, Telemetry};

/// Calls waiting for the node's thread. Callers past this wait their turn.
const CALLS_MAX: usize = 256;
/// Clients' reads waiting for the archive's thread. The node's own work waits behind no more.
const READS_MAX: usize = 2;
/// A subscriber that falls further behind is told that it lagged, and reads the archive.
const ENTRIES_UNREAD_MAX: usize = 256;
/// How long a retraction waits for the archive. A sound one answers within milliseconds.
pub const LOOKUP_WAIT: Duration = Duration::from_secs(1);

#[derive(Debug, Clone, Copy, thiserror::Error)]
#[error("the node is stopping")]
pub struct Stopped;

#[derive(Debug, thiserror::Error)]
pub enum WriteError {
    #[error(transparent)]
    Refused(ProposeError),
    /// It was not saved. As with any write that gets no answer, it may yet turn out to exist.
    #[error("{0}")]
    Disk(String),
    #[error("the node is stopping")]
    Stopped,
}

#[derive(Clone)]
pub struct Handle {
    pub(super) inbox: mpsc::Sender<Message>,
    pub(super) ordered: broadcast::Sender<Arc<Entry>>,
    /// [`Node::proven`], while the node is live.
    pub(super) proven: watch::Sender<Option<Duration>>,
    pub(super) storage: Storage,
    telemetry: Telemetry,
    pub(super) meters: Arc<Meters>,
    pub(super) disk_failed: Arc<Notify>,
    turns: Turns,
    /// For calls that go by way of the archive, so that no other waits for its disk.
    keyed_turns: Turns,
    reads: Turns,
}

impl Handle {
    pub(super) fn new(
        inbox: mpsc::Sender<Message>,
        meters: Arc<Meters>,
        storage: Storage,
        telemetry: Telemetry,
        disk_failed: Arc<Notify>,
    ) -> Handle {
        let ordered = broadcast::Sender::new(ENTRIES_UNREAD_MAX);
        Handle {
            inbox,
            ordered,
            proven: watch::Sender::new(None),
            storage,
            telemetry,
            meters,
            disk_failed,
            turns: Turns::new(CALLS_MAX),
            keyed_turns: Turns::new(CALLS_MAX),
            reads: Turns::new(READS_MAX),
        }
    }

    /// Runs `call` on the node's thread, between two steps. The node waits, so keep it short.
    pub async fn with<T: Send + 'static>(
        &self,
        call: impl FnOnce(&mut Node, Now, &mut Vec<Effect>) -> T + Send + 'static,
    ) -> Result<T, Stopped> {
        self.call(None, |runtime, now, _| call(&mut runtime.node, now, &mut runtime.effects)).await
    }

    /// As `with`, and `call` is told what was proposed under an idempotency key.
    pub async fn recalling<T: Send + 'static>(
        &self,
        idempotency_key: String,
        call: impl FnOnce(&Node, Now, Option<Hash>) -> T + Send + 'static,
    ) -> Result<T, WriteError> {
        let answer = self.call(Some(idempotency_key), |runtime, now, idempotency| {
            let Runtime { node, effects, .. } = runtime;
            let earlier = idempotency.map_or(Ok(None), |it| node.recall(&it, effects));
            earlier.map(|earlier| call(node, now, earlier))
        });
        answer.await.map_err(|Stopped| WriteError::Stopped)?.map_err(WriteError::Refused)
    }

    /// The decision that this request has already become, under this key.
    pub async fn repeated(&self, key: String, request: Request) -> Result<Option<Hash>, Stopped> {
        self.call(Some(key), move |runtime, _, it| runtime.node.repeated(&it?, &request)).await
    }

    /// Runs `read` on the archive's thread. It finds all that the node had ordered before this call.
    pub async fn archive<T: Send + 'static>(
        &self,
        read: impl FnOnce(&mut Archive) -> T + Send + 'static,
    ) -> Result<T, Stopped> {
        let turn = self.reads.take().await;
        let (tell, answer) = oneshot::channel();
        self.storage.call(move |archive| {
            let _ = tell.send(read(archive));
            drop(turn);
        });
        answer.await.map_err(|_| Stopped)
    }

    /// Returns the proposal's id once it is saved.
    pub async fn propose(
        &self,
        request: Request,
        idempotency_key: Option<String>,
    ) -> Result<Hash, WriteError> {
        let signed = self.call(idempotency_key, |runtime, now, idempotency| {
            let id = runtime.node.propose(now, request, idempotency, &mut runtime.effects);
            runtime.when_saved(id)
        });
        signed.await?.await
    }

    /// As `propose`, for a retraction under an idempotency key. It also gives the decision that the key
    /// names, if that is for this very request.
    ///
    /// Only the archive can tell what a key stands for, and its disk may hang. So if it is slow, the
    /// retraction goes ahead, and only its answer waits. It is signed once either way.
    pub async fn retract(
        &self,
        request: Request,
        key: String,
    ) -> Result<(Option<Hash>, Result<Hash, WriteError>), WriteError> {
        // Whichever call reaches the node first signs it.
        let is_signed = Arc::new(AtomicBool::new(false));
        let is_first = move || !is_signed.swap(true, Ordering::Relaxed);
        let (is_in_time, asked) = (is_first.clone(), request.clone());
        let mut keyed = pin!(self.call(Some(key.clone()), move |runtime, now, key| {
            let Runtime { node, effects, .. } = runtime;
            let id = is_in_time().then(|| node.propose(now, asked.clone(), key.clone(), effects));
            (key.and_then(|it| node.repeated(&it, &asked)), id.map(|id| runtime.when_saved(id)))
        }));
        let ahead = self.call(None, move |runtime, now, _| {
            let Runtime { node, effects, .. } = runtime;
            let id = is_first().then(|| node.retract_ahead(now, request, key, effects));
            id.map(|id| runtime.when_saved(id))
        });
        let (named, saved) = match timeout(LOOKUP_WAIT, &mut keyed).await {
            Ok(answer) => answer?,
            Err(_) => match OptionFuture::from(ahead.await?).await {
                Some(Err(failure @ WriteError::Disk(_))) => return Err(failure),
                Some(saved) => return Ok((keyed.await?.0, saved)),
                None => keyed.await?,
            },
        };
        Ok((named, saved.expect("one of the two calls has signed it").await))
    }

    /// Gives the disk up, and has the node speak under a key whose change it can't save.
    pub async fn carry_on_under(
        &self,
        fleet: Hash,
        key: SecretKey,
        chain: Chain,
    ) -> Result<(), Stopped> {
        // The node has heard of the failure before it takes the next call.
        self.call(None, |runtime, _, _| runtime.log.give_up()).await?;
        self.call(None, move |runtime, now, _| {
            runtime.transport.set_key(fleet, &key);
            runtime.node.carry_on_under(now, key, &chain);
        })
        .await
    }

    /// Entries as the node orders them. It skips those that the node passes over by a checkpoint.
    pub fn ordered(&self) -> broadcast::Receiver<Arc<Entry>> {
        self.ordered.subscribe()
    }

    /// Returns once the order is proven newer than `uptime`, or the node is not live.
    pub async fn proven_or_lost(&self, uptime: Duration) {
        let mut proven = self.proven.subscribe();
        let _ = proven.wait_for(|proven| proven.is_none_or(|proven| proven > uptime)).await;
    }

    pub fn telemetry(&self) -> &Telemetry {
        &self.telemetry
    }

    /// Returns once a write has failed in a way that a new start can mend. For one caller.
    pub async fn disk_failed(&self) {
        self.disk_failed.notified().await;
    }

    pub fn meters(&self) -> &Meters {
        &self.meters
    }

    /// Asks the node to flush, hang up and return from [`Runtime::run`].
    pub fn stop(&self) {
        let _ = self.inbox.send(Message::Stop);
    }

    async fn call<T: Send + 'static>(
        &self,
        idempotency_key: Option<String>,
        call: impl FnOnce(&mut Runtime, Now, Option<Idempotency>) -> T + Send + 'static,
    ) -> Result<T, Stopped> {
        let caller = Caller::current();
        let (goes_first, is_chore) = (caller.goes_first(), matches!(caller, Caller::Itself));
        // A client's turn lasts until the node has answered and the answer is taken up.
        let (own_turn, turn) = match idempotency_key {
            Some(_) => (Arc::new(None), self.keyed_turns.take().await),
            None => (Arc::new(caller.turn().await), self.turns.take().await),
        };
        let ((tell, answer), inbox) = (oneshot::channel(), self.inbox.clone());
        let turns = (own_turn.clone(), turn);
        let post = move |idempotency| {
            let call: Call = Box::new(move |runtime, now| {
                if !is_chore {
                    runtime.node.wake();
                }
                let _ = tell.send(call(runtime, now, idempotency));
                drop(turns);
            });
            let _ = inbox.send(Message::Call { call, goes_first });
        };
        match idempotency_key {
            // Posted from there, it can't be overtaken by the report that lets the node forget the key.
            Some(key) => self.storage.call(move |archive| post(Some(archive.recall(key)))),
            None => post(None),
        }
        answer.await.map_err(|_| Stopped)
    }
}

/// Places in a queue. Retractions have as many again, so that they wait for no other caller's.
#[derive(Clone)]
struct Turns {
    retractions: Arc<Semaphore>,
    others: Arc<Semaphore>,
}

impl Turns {
    fn new(count: usize) -> Turns {
        Turns { retractions: Semaphore::new(count).into(), others: Semaphore::new(count).into() }
    }

    async fn take(&self) -> OwnedSemaphorePermit {
        let turns = if Caller::current().goes_first() { &self.retractions } else { &self.others };
        turns.clone().acquire_owned().await.expect("turns are never closed")
    }
}

impl Runtime {
    /// Gives what waits until a proposal that has just been signed is flushed.
    fn when_saved(
        &mut self,
        signed: Result<Hash, ProposeError>,
    ) -> impl Future<Output = Result<Hash, WriteError>> + use<> {
        let (tell, saved) = oneshot::channel();
        self.unsaved.extend(signed.as_ref().ok().map(|&id| (id, tell)));
        async move {
            let id = signed.map_err(|error| match error {
                ProposeError::Disk(failure) => WriteError::Disk(failure),
                refusal => WriteError::Refused(refusal),
            })?;
            saved.await.unwrap_or(Err(WriteError::Stopped)).map(|()| id)
        }
    }
}

impl From<Stopped> for WriteError {
    fn from(Stopped: Stopped) -> WriteError {
        WriteError::Stopped
    }
}
