//! How other threads reach the node.

use std::sync::{Arc, mpsc};
use std::time::Duration;

use tidewatch_fleet::{Hash, Now};
use tidewatch_ledger::{Entry, Request};
use tidewatch_node::archive::{Archive, Idempotency};
use tidewatch_node::{Effect, Node, ProposeError};
use tokio::sync::{Notify, Semaphore, broadcast, oneshot, watch};

use super::{Call, Message, Runtime, Storage, Telemetry};
use crate::meters::Meters;

/// Calls waiting for the node's thread. Callers past this wait their turn.
const CALLS_MAX: usize = 256;
/// Clients' reads waiting for the archive's thread. The node's own work waits behind no more.
const READS_MAX: usize = 2;
/// A subscriber that falls further behind is told that it lagged, and reads the archive.
const ENTRIES_UNREAD_MAX: usize = 256;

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
    pub(super) disk_full_or_gone: Arc<Notify>,
    turns: Arc<Semaphore>,
    /// For calls that go by way of the archive, so that no other waits for its disk.
    keyed_turns: Arc<Semaphore>,
    reads: Arc<Semaphore>,
}

impl Handle {
    pub(super) fn new(
        inbox: mpsc::Sender<Message>,
        meters: Arc<Meters>,
        storage: Storage,
        telemetry: Telemetry,
        disk_full_or_gone: Arc<Notify>,
    ) -> Handle {
        let ordered = broadcast::Sender::new(ENTRIES_UNREAD_MAX);
        Handle {
            inbox,
            ordered,
            proven: watch::Sender::new(None),
            storage,
            telemetry,
            meters,
            disk_full_or_gone,
            turns: Semaphore::new(CALLS_MAX).into(),
            keyed_turns: Semaphore::new(CALLS_MAX).into(),
            reads: Semaphore::new(READS_MAX).into(),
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

    /// What was proposed under an idempotency key, if it was for this very request.
    pub async fn repeated(&self, key: String, request: Request) -> Result<Option<Hash>, Stopped> {
        self.call(Some(key), move |runtime, _, it| runtime.node.repeated(&it?, &request)).await
    }

    /// Runs `read` on the archive's thread. It finds all that the node had ordered before this call.
    pub async fn archive<T: Send + 'static>(
        &self,
        read: impl FnOnce(&mut Archive) -> T + Send + 'static,
    ) -> Result<T, Stopped> {
        let turn = self.reads.clone().acquire_owned().await.map_err(|_| Stopped)?;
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
        self.sign(request, idempotency_key).await?.await
    }

    /// The first half of `propose`. What it returns is the second, which waits for the flush.
    pub async fn sign(
        &self,
        request: Request,
        idempotency_key: Option<String>,
    ) -> Result<impl Future<Output = Result<Hash, WriteError>> + use<>, WriteError> {
        let proposed = self.call(idempotency_key, |runtime, now, idempotency| {
            let id = runtime.node.propose(now, request, idempotency, &mut runtime.effects);
            let id = id.map_err(|error| match error {
                ProposeError::Disk(failure) => WriteError::Disk(failure),
                refusal => WriteError::Refused(refusal),
            })?;
            let (tell, saved) = oneshot::channel();
            runtime.unsaved.push((id, tell));
            Ok((id, saved))
        });
        let (id, saved) = proposed.await.unwrap_or(Err(WriteError::Stopped))?;
        Ok(async move { saved.await.unwrap_or(Err(WriteError::Stopped)).map(|()| id) })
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
    pub async fn disk_full_or_gone(&self) {
        self.disk_full_or_gone.notified().await;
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
        let turns = if idempotency_key.is_some() { &self.keyed_turns } else { &self.turns };
        let turn = turns.clone().acquire_owned().await.map_err(|_| Stopped)?;
        let ((tell, answer), inbox) = (oneshot::channel(), self.inbox.clone());
        let post = move |idempotency| {
            let call: Call = Box::new(move |runtime, now| {
                let _ = tell.send(call(runtime, now, idempotency));
                drop(turn);
            });
            let _ = inbox.send(Message::Call(call));
        };
        match idempotency_key {
            // Posted from there, it can't be overtaken by the report that lets the node forget the key.
            Some(key) => self.storage.call(move |archive| post(Some(archive.recall(key)))),
            None => post(None),
        }
        answer.await.map_err(|_| Stopped)
    }
}
