//! Which decisions may have been granted after their expiry.
//!
//! Expiry goes by agreed time, which is cast with the votes. A stall can hold those up, and a fleet
//! that restarts on stopped clocks misses its outage. The order shows neither, so each node notes it:
//! **a decision is late unless this node, having held it as pending, had its verdict in time.** Both
//! its uptime and its wall clock must say so. Neither measures a restart, so that makes one late too.

use std::collections::{BTreeMap, VecDeque};
use std::path::PathBuf;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use serde::Deserialize;
use tidewatch_fleet::{Hash, Now};
use utoipa::IntoParams;

use super::{Api, Outcome, Problem, Record};
use crate::files;
use crate::folder::Folder;

/// The oldest are forgotten. Only a stall or a cut makes any.
const LATE_MAX: usize = 4096;
const LOOK_EVERY: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Lateness {
    /// Have the record say if it may have become final after its expiry. Its author knows best.
    #[serde(default)]
    late: bool,
}

impl Lateness {
    pub(super) async fn mark(self, api: &Api, record: Record) -> Result<Record, Problem> {
        if !self.late || record.status != Outcome::Final {
            return Ok(record);
        }
        let now = api.node.with(|_, now, _| now).await?;
        Ok(Record { late: api.late.seen().is_late(record.id, now), ..record })
    }
}

pub struct Notes {
    path: PathBuf,
    seen: Mutex<Seen>,
}

impl Notes {
    pub fn open(folder: &Folder) -> Notes {
        let path = folder.data().join("late.json");
        let late = files::read_json(&path, "a list of ids").unwrap_or_default();
        Notes { path, seen: Mutex::new(Seen { late, ..Seen::default() }) }
    }

    fn seen(&self) -> MutexGuard<'_, Seen> {
        self.seen.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[derive(Default)]
struct Seen {
    /// What was pending at the last look, and when it expires by this node's two clocks, if that is known.
    pending: BTreeMap<Hash, Option<Now>>,
    late: VecDeque<Hash>,
}

impl Seen {
    fn is_late(&self, id: Hash, now: Now) -> bool {
        let is_past =
            |it: &Option<Now>| it.is_none_or(|it| now.uptime > it.uptime || now.wall > it.wall);
        self.pending.get(&id).is_some_and(is_past) || self.late.contains(&id)
    }

    /// Takes all that is pending, with the time that each has left. Gives those that have turned out late.
    fn look(
        &mut self,
        now: Now,
        pending: impl Iterator<Item = (Hash, Option<Duration>)>,
    ) -> Vec<Hash> {
        let after = |left| Now { wall: now.wall.after(left), uptime: now.uptime + left };
        let expiry =
            |(id, left): (_, Option<_>)| (id, *self.pending.get(&id).unwrap_or(&left.map(after)));
        let pending = BTreeMap::from_iter(pending.map(expiry));
        let gone = self.pending.keys().filter(|id| !pending.contains_key(id));
        let late = Vec::from_iter(gone.copied().filter(|&id| self.is_late(id, now)));
        self.pending = pending;
        self.late.extend(&late);
        late
    }
}

pub(super) async fn keep(api: Api) -> Result<(), Problem> {
    let (mut has_just_started, mut is_unsaved) = (true, false);
    loop {
        let notes = api.late.clone();
        let look = api.node.with(move |node, now, _| {
            let time = Some(node.time_reached(now)).filter(|_| !has_just_started);
            let expiring = node.pending().filter_map(|it| Some((it.expires_at()?, it.id())));
            notes.seen().look(now, expiring.map(|(last, id)| (id, time.map(|it| last.since(it)))))
        });
        let mut harmless = look.await?;
        has_just_started = false;
        if !harmless.is_empty() {
            // Most were refused, and must not crowd out one that was granted.
            let sifting = api.node.archive(move |archive| {
                let all = harmless.len();
                harmless.retain(|id| {
                    archive.find(id).is_ok_and(|it| it.is_some_and(|it| it.refusal.is_some()))
                });
                (harmless.len() < all, harmless)
            });
            let (has_news, harmless) = sifting.await?;
            is_unsaved |= has_news;
            let late = &mut api.late.seen().late;
            late.retain(|id| harmless.binary_search(id).is_err());
            late.drain(..late.len().saturating_sub(LATE_MAX));
        }
        if is_unsaved {
            let (path, late) = (api.late.path.clone(), api.late.seen().late.clone());
            let saving = tokio::task::spawn_blocking(move || files::write_json(&path, &late));
            is_unsaved = !matches!(saving.await, Ok(Ok(())));
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
}

#[cfg(test)]
mod tests {
    use tidewatch_fleet::Timestamp;

    use super::*;

    #[test]
    fn a_verdict_is_in_time_only_by_both_clocks_and_with_no_restart() {
        let at = |wall: u64, uptime| Now {
            wall: Timestamp(wall * 1000),
            uptime: Duration::from_secs(uptime),
        };
        let (id, ten) = (Hash([1; 32]), Some(Duration::from_secs(10)));
        for (left, verdict, is_late) in [
            (ten, at(109, 9), false),
            (ten, at(50, 11), true),
            (ten, at(111, 1), true),
            (None, at(101, 1), true),
        ] {
            let mut seen = Seen::default();
            seen.look(at(100, 0), [(id, left)].into_iter());
            seen.look(at(101, 1), [(id, ten)].into_iter());
            assert_eq!(seen.is_late(id, verdict), is_late, "before the next look");
            seen.look(verdict, [].into_iter());
            assert_eq!(seen.is_late(id, at(900, 800)), is_late, "long after");
        }
    }
}
