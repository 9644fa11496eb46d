//! Carrying out the replica's errands on this node's files: giving its own history to other nodes, and keeping theirs.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidewatch_fleet::{MemberId, Timestamp};
use tidewatch_observed::{Done, Errand, Missed, Parcel, Part};
use tidewatch_storage::disk::{DiskError, Keeper, Retention, Segments};
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;
use tracing::warn;

use super::{Api, Problem, history};

#[derive(Clone)]
struct Runner {
    api: Api,
    me: MemberId,
    keeper: Arc<Mutex<Keeper>>,
    /// Those that the operator has been told can't be shared.
    failed: Arc<Mutex<BTreeSet<Timestamp>>>,
    /// The parcel that a neighbour is recalling.
    lent: Arc<Mutex<Option<Parcel>>>,
}

/// Each has a task of its own, so that a disk which hangs in one holds up no other.
pub async fn run_errands(api: Api, retention: Retention) -> Result<(), Problem> {
    let (me, telemetry) =
        (api.node.with(|node, _, _| node.me()).await?, api.node.telemetry().clone());
    let keeper = Mutex::new(Keeper::new(api.folder.room(), retention)).into();
    let runner = Runner { api, me, keeper, failed: Arc::default(), lent: Arc::default() };
    loop {
        let (runner, telemetry) = (runner.clone(), telemetry.clone());
        let errand = telemetry.errand().await?;
        tokio::spawn(
            async move { Ok::<_, Problem>(telemetry.done(runner.run(errand).await).await?) },
        );
    }
}

impl Runner {
    async fn run(self, errand: Errand) -> Done {
        let (segments, me) = (history::segments(&self.api), self.me);
        let pack = move |it: &Segments, name| Ok(Done::Packed(name, it.parcels(name, me)?));
        match errand {
            Errand::List { wants_doubted } => {
                let doubted = move |it: &Segments| wants_doubted.then(|| it.oldest_doubted())?;
                let listed = spawn_blocking(move || (segments.unshared(), doubted(&segments)));
                let (unshared, doubted) = listed.await.unwrap_or_default();
                Done::Listed { unshared, doubted }
            }
            Errand::Pack(name) => self.share(name, move |it| pack(&it, name)).await,
            Errand::Note { segment, sent, is_doubted } => {
                let note = move |it: Segments| match it.note_sent(segment, me, &sent, is_doubted)? {
                    true => Ok(Done::Noted),
                    false => pack(&it, segment),
                };
                self.share(segment, note).await
            }
            Errand::Keep(parts) => self.keep(parts).await,
            Errand::LookUp(old) => {
                let proof = spawn_blocking(move || segments.look_up(&old));
                Done::LookedUp(proof.await.unwrap_or_default())
            }
            Errand::ListMissed => {
                let room = self.api.folder.room();
                let missed = spawn_blocking(move || segments.missed(room.for_recalls()));
                Done::Missed(missed.await.unwrap_or_default())
            }
            Errand::Restore(missed, bytes) => {
                // Both write their drafts under one name. If this fails, it is still missed.
                let _keeper = self.keeper.lock().await;
                let restore = move |it: Segments| it.restore(me, missed, &bytes);
                let _ = history::with_files(&self.api, restore).await;
                Done::Restored
            }
            Errand::Lend(missed, offset) => Done::Lent(self.lend(missed, offset).await),
            Errand::Expire => {
                self.api.history.expire_soon();
                Done::Expired
            }
        }
    }

    async fn share(
        &self,
        name: Timestamp,
        step: impl FnOnce(Segments) -> Result<Done, DiskError> + Send + 'static,
    ) -> Done {
        let error = match history::with_files(&self.api, step).await {
            Ok(Ok(done)) => return done,
            Ok(Err(error)) => error.to_string(),
            Err(problem) => problem.detail,
        };
        if self.failed.lock().await.insert(name) {
            warn!("some history can't be shared, so it will not be removed: {error}");
        }
        let skipped = history::with_files(&self.api, move |it| it.skip(name)).await;
        Done::Failed { is_set_aside: matches!(skipped, Ok(Ok(()))) }
    }

    async fn lend(&self, missed: Missed, offset: u64) -> Vec<u8> {
        let (mut lent, me) = (self.lent.lock().await, self.me);
        if lent.as_ref().is_none_or(|it| it.label().content != missed.1.content) {
            let found = history::with_files(&self.api, move |it| it.find(me, missed)).await;
            let Ok(Some(found)) = found else { return Vec::new() };
            *lent = Some(found);
        }
        let bytes = lent.as_ref().map(|it| it.lend(offset).to_vec()).unwrap_or_default();
        lent.take_if(|it| offset.saturating_add(bytes.len() as u64) >= it.label().bytes);
        bytes
    }

    /// Those that get no receipt look elsewhere.
    async fn keep(&self, parts: BTreeMap<MemberId, Part>) -> Done {
        let mut keeper = self.keeper.clone().lock_owned().await;
        let receipts = spawn_blocking(move || keeper.keep(parts).unwrap_or_default());
        Done::Kept(receipts.await.unwrap_or_default())
    }
}
