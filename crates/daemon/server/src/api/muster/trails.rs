//! Reads the order from the archive into the muster's trails.
//!
//! The first muster reads the end of the order, and leaves the rest to a task. Later musters read only what is new. A
//! node that nobody asks does none of this.

use std::sync::Arc;

use tidewatch_fleet::Timestamp;
use tidewatch_muster::{Mark, Trails};
use tokio::sync::Mutex;

use crate::api::{Api, PAGE_RECORDS_MAX, Problem};

/// A muster waits for no more than these.
const PAGES_AT_ONCE: usize = 100;

#[derive(Default)]
pub struct Reader {
    pub(super) trails: Arc<Mutex<Trails>>,
    /// The one task that reads the rest holds it.
    task: Arc<Mutex<()>>,
}

/// What a muster needs of the order.
#[derive(Clone, Copy)]
pub(super) struct Need {
    /// The earliest position at which an open roll call was answered.
    pub answered: u64,
    pub now: Timestamp,
}

impl Api {
    /// False if the archive lacks any of those hashes.
    pub(super) async fn look_up_hashes(
        &self,
        trails: &mut Trails,
        marks: Vec<Mark>,
    ) -> Result<bool, Problem> {
        let mut has_all = true;
        for positions in trails.lacks_hashes(marks).chunks(PAGE_RECORDS_MAX).map(<[_]>::to_vec) {
            let look = self.node.archive(move |archive| {
                Vec::from_iter(positions.into_iter().map(|it| (it, archive.root_at(it))))
            });
            for (position, hash) in look.await? {
                has_all &= hash.map(|it| trails.note_hash(position, it.into())).is_some();
            }
        }
        Ok(has_all)
    }

    /// False if some of what is needed is still unread.
    pub(super) async fn read_order(
        &self,
        trails: &mut Trails,
        need: Need,
    ) -> Result<bool, Problem> {
        let mut limit = u64::MAX;
        for _ in 0..PAGES_AT_ONCE {
            let Some((next, _)) = self.read_page(trails, limit, need).await? else { break };
            limit = next;
        }
        let is_whole = trails.next_unread(u64::MAX, 1, need.answered).is_none();
        if !is_whole && let Ok(turn) = self.trails.task.clone().try_lock_owned() {
            let api = self.clone();
            tokio::spawn(async move {
                // At a gap it stops, and the next muster starts it again.
                loop {
                    let mut trails = api.trails.trails.lock().await;
                    let Ok(Some((next, true))) = api.read_page(&mut trails, limit, need).await
                    else {
                        break drop(turn);
                    };
                    limit = next;
                }
            });
        }
        Ok(is_whole)
    }

    /// Reads the last unread page up to `limit`. Gives where that page begins, and whether the archive had any of it.
    async fn read_page(
        &self,
        trails: &mut Trails,
        limit: u64,
        need: Need,
    ) -> Result<Option<(u64, bool)>, Problem> {
        let Some(page) = trails.next_unread(limit, PAGE_RECORDS_MAX as u64, need.answered) else {
            return Ok(None);
        };
        let (after, count) = (page.start, (page.end - page.start) as usize);
        let entries = self.node.archive(move |it| it.page(after, count)).await?.unwrap_or_default();
        trails.read_page(&entries, need.now);
        Ok(Some((after, !entries.is_empty())))
    }
}
