//! Which decisions may have been granted after their expiry.
//!
//! Expiry goes by agreed time, which is cast with the votes. A stall can hold those up, and a fleet
//! that restarts on stopped clocks misses its outage. The order shows neither, so each node notes it:
//! **a decision is late unless this node, having held it as pending, had its verdict in time.** Both
//! its uptime and its wall clock must say so. Neither measures a restart, so that makes one late too.
//!
//! Only the disk that signed a decision has surely held it as pending. Any other disk that has no note
//! of it answers that it does not know. So does that disk, for a verdict that came after the last notes
//! which the signing start saved: a crash may have lost the note.

use std::collections::{BTreeMap, VecDeque};
use std::path::PathBuf;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Hash, IncarnationId, Now};
use tidewatch_host::files;
use tidewatch_ledger::Memory;
use tidewatch_storage::folder::Folder;
use utoipa::IntoParams;

use super::{Api, Outcome, Problem, Record};

/// The oldest are forgotten. Only a stall or a cut makes any.
const LATE_MAX: usize = 4096;
/// Of what an earlier start signed, the node no longer knows whether it came late.
const STARTS_MAX: usize = 1024;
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
        if !self.late || record.status != Outcome::Final || record.expires_at.is_none() {
            return Ok(record);
        }
        let id = record.id;
        let origin = api.node.archive(move |it| Some(it.entry(&id)?.proposal.origin())).await?;
        let (now, me, running) =
            api.node.with(|node, now, _| (now, node.me(), node.start_id())).await?;
        let seen = api.late.seen();
        let was_followed = origin.filter(|it| it.author == me).is_some_and(|it| {
            let start = Memory::Passing.start(it.start);
            start == Memory::Passing.start(running)
                || record.position.is_some_and(|at| seen.has_followed(start, at))
        });
        let is_late = seen.is_late(id, now);
        Ok(Record { late: (is_late || was_followed).then_some(is_late), ..record })
    }
}

pub struct Notes {
    late_path: PathBuf,
    starts_path: PathBuf,
    seen: Mutex<Seen>,
}

impl Notes {
    pub fn open(folder: &Folder) -> Notes {
        let [late_path, starts_path] =
            ["late.json", "late-starts.json"].map(|it| folder.data().join(it));
        let late = files::read_json(&late_path, "a list of ids").unwrap_or_default();
        let starts = files::read_json(&starts_path, "a list of starts").unwrap_or_else(|_| {
            // Release 0.4.0 noted no positions.
            let ids: Vec<_> = files::read_json(&starts_path, "a list of ids").unwrap_or_default();
            ids.into_iter().map(|id| Start { id, followed_to: u64::MAX }).collect()
        });
        Notes { late_path, starts_path, seen: Mutex::new(Seen { late, starts, ..Seen::default() }) }
    }

    /// The notes go first, so that no position is listed without them.
    fn save(&self) -> anyhow::Result<()> {
        let (late, starts) = {
            let seen = self.seen();
            (seen.late.clone(), seen.starts.clone())
        };
        if !late.is_empty() {
            files::write_json(&self.late_path, &late)?;
        }
        files::write_json(&self.starts_path, &starts)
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
    /// The oldest first, and the running start last.
    starts: VecDeque<Start>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Start {
    id: IncarnationId,
    /// Every late verdict on its decisions up to this position has its note.
    followed_to: u64,
}

impl Seen {
    fn has_followed(&self, start: IncarnationId, position: u64) -> bool {
        self.starts.iter().any(|it| it.id == start && position <= it.followed_to)
    }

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
    let notes = api.late.clone();
    let begin = api.node.with(move |node, _, _| {
        // A restored disk has missed the end of its last start.
        let kept = if node.is_on_a_suspect_disk() { 0 } else { STARTS_MAX - 1 };
        let starts = &mut notes.seen().starts;
        starts.drain(..starts.len().saturating_sub(kept));
        starts.push_back(Start { id: Memory::Passing.start(node.start_id()), followed_to: 0 });
    });
    begin.await?;
    let (mut has_just_started, mut is_unsaved, mut own_before) = (true, true, (0, 0));
    loop {
        let notes = api.late.clone();
        let look = api.node.with(move |node, now, _| {
            let time = Some(node.time_reached(now)).filter(|_| !has_just_started);
            let expiring = node.pending().filter_map(|it| Some((it.expires_at()?, it.id())));
            let mut seen = notes.seen();
            if let Some(running) = seen.starts.back_mut() {
                running.followed_to = node.ledger().position();
            }
            let left = expiring.map(|(last, id)| (id, time.map(|it| last.since(it))));
            (seen.look(now, left), node.own_proposal_counts())
        });
        let (mut harmless, own) = look.await?;
        // Other members' decisions cost no write.
        is_unsaved |= std::mem::replace(&mut own_before, own) != own;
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
            let notes = api.late.clone();
            let saving = tokio::task::spawn_blocking(move || notes.save());
            is_unsaved = !matches!(saving.await, Ok(Ok(())));
        }
        crate::chores::next_turn(LOOK_EVERY).await;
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
