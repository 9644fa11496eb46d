//! Giving this node's own history to other nodes, and keeping theirs.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use tidewatch_fleet::{MemberId, Timestamp};
use tidewatch_observed::Parcel;
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use tracing::warn;

use super::{Api, Problem, history};
use crate::disk::{DiskError, Keeper, Retention};

/// While a copy is under way, and while none is.
const LOOK_EVERY: Duration = Duration::from_millis(20);
const IDLE_LOOK_EVERY: Duration = Duration::from_millis(500);
const BUSY_FOR: Duration = Duration::from_secs(2);
/// A folder may hold months of segments, and listing it takes no more than this part of the time.
const LISTING_ONE_IN: u32 = 200;
const RETRY_EVERY: Duration = Duration::from_secs(5);
/// After a segment has been sent again, and is still doubted.
const DOUBT_LASTS: Duration = Duration::from_secs(600);

/// Has each closed segment copied, the oldest first, and notes how far that has come.
pub async fn share(api: Api) -> Result<(), Problem> {
    let (me, mut failed) = (api.node.with(|node, _, _| node.me()).await?, BTreeSet::new());
    let mut retried: Option<(Timestamp, Instant)> = None;
    loop {
        let may_retry = api.node.telemetry().with(|replica, _, _| replica.has_enough_keepers());
        let (may_retry, segments, began) =
            (may_retry.await?, history::segments(&api), Instant::now());
        let list = move || (segments.unshared(), may_retry.then(|| segments.oldest_doubted()));
        let (mut unshared, doubted) = spawn_blocking(list).await.unwrap_or_default();
        if let Some(name) = doubted.flatten()
            && retried.is_none_or(|(last, at)| last != name || at.elapsed() >= DOUBT_LASTS)
        {
            retried = Some((name, Instant::now()));
            unshared.push(name);
        }
        let mut rest = (began.elapsed() * LISTING_ONE_IN).max(IDLE_LOOK_EVERY);
        for name in unshared {
            if let Err(error) = share_one(&api, name, me).await? {
                if failed.insert(name) {
                    warn!("some history can't be shared, so it will not be removed: {error}");
                }
                rest = rest.max(RETRY_EVERY);
                if history::with_files(&api, move |it| it.skip(name)).await?.is_err() {
                    break;
                }
            }
        }
        sleep(rest).await;
    }
}

async fn share_one(
    api: &Api,
    name: Timestamp,
    me: MemberId,
) -> Result<Result<(), DiskError>, Problem> {
    let telemetry = api.node.telemetry();
    loop {
        let parcels = match history::with_files(api, move |it| it.parcels(name, me)).await? {
            Ok(parcels) => parcels,
            Err(error) => return Ok(Err(error)),
        };
        let sent = Vec::from_iter(parcels.iter().map(Parcel::label));
        let mut is_doubted = false;
        for parcel in parcels {
            telemetry.with(|replica, _, _| replica.share(parcel)).await?;
            let began = Instant::now();
            while !telemetry.with(|replica, _, _| replica.is_shared()).await? {
                if telemetry.with(|replica, _, _| replica.is_copied_in_doubt()).await? {
                    is_doubted = true;
                    break;
                }
                sleep(pause(began)).await;
            }
        }
        match history::with_files(api, move |it| it.note_sent(name, me, &sent, is_doubted)).await? {
            Ok(false) => {}
            noted => return Ok(noted.map(drop)),
        }
    }
}

/// Writes down what neighbours send. Those that get no receipt look elsewhere.
pub async fn keep(api: Api, retention: Retention) -> Result<(), Problem> {
    let (telemetry, new_keeper) =
        (api.node.telemetry(), || Keeper::new(api.folder.room(), retention));
    let (mut keeper, mut receipts, mut busy_at) = (new_keeper(), BTreeMap::new(), Instant::now());
    loop {
        let parts = telemetry.with(|replica, _, _| {
            receipts
                .into_iter()
                .for_each(|(author, (label, held))| replica.copied(author, label, held));
            replica.take_parts()
        });
        let parts = parts.await?;
        let is_idle = parts.is_empty();
        let written = spawn_blocking(move || (keeper.keep(Instant::now(), parts), keeper));
        (receipts, keeper) = written.await.unwrap_or_else(|_| (BTreeMap::new(), new_keeper()));
        match is_idle {
            true => sleep(pause(busy_at)).await,
            false => busy_at = Instant::now(),
        }
    }
}

fn pause(busy_at: Instant) -> Duration {
    if busy_at.elapsed() < BUSY_FOR { LOOK_EVERY } else { IDLE_LOOK_EVERY }
}
