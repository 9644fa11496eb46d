//! The costly part of a turn, as work that needs no replica.
//!
//! Most of a turn goes on folding other members' deltas and checking their signatures. A host can have that done first,
//! on a thread that yields to decisions, while the replica goes on saving its own clients' writes.
//!
//! The deltas stay in the backlog meanwhile, so a read still takes them in. Groundwork only saves effort: its result is
//! used if the delta, its base and the roster are still the same, and a delta that fails is judged again by `intake`.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewatch_fleet::{Crypto, MemberId, Now, Roster};

use super::Replica;
use super::intake::{Arrival, BATCH_MAX, EFFORT_MAX};
use super::message::Message;
use crate::port::Briefing;
use crate::state::contribution::Contribution;
use crate::state::delta::Delta;
use crate::state::dictionary::Owner;
use crate::state::effort::Effort;
use crate::state::snapshot::Snapshot;

/// All the new snapshots are held at once, and their effort bounds their bytes. The turn folds the rest itself.
const GROUNDWORK_EFFORT_MAX: usize = 16 * EFFORT_MAX;

#[derive(Debug)]
pub struct Groundwork {
    roster: Arc<Roster>,
    crypto: Crypto,
    /// Each author's first delta that is due.
    tasks: BTreeMap<MemberId, Task>,
}

#[derive(Debug)]
struct Task {
    delta: Delta,
    base: Arc<Snapshot>,
    /// The snapshot that the delta leads to, if its signature holds, and the effort that the fold took.
    checked: Option<(Arc<Snapshot>, usize)>,
}

impl Groundwork {
    pub fn is_empty(&self) -> bool {
        self.tasks.is_empty()
    }

    pub fn work(&mut self) {
        let (mut tasks, mut spent) = (Vec::from_iter(self.tasks.values_mut()), 0);
        for batch in tasks.chunks_mut(BATCH_MAX) {
            let (mut folded, mut statements) = (Vec::new(), Vec::new());
            for task in batch {
                let (author, mut effort) = (task.base.author, Effort::up_to(EFFORT_MAX));
                let member = &self.roster.members[author.index()];
                if spent < GROUNDWORK_EFFORT_MAX
                    && let Ok(snapshot) = task.delta.take(
                        Owner::Named(&member.name),
                        &task.base.contribution,
                        &mut effort,
                    )
                    && let Some(statement) = snapshot.seal.statements(author, member).next()
                {
                    statements.push(statement);
                    folded.push((task, Arc::new(snapshot), effort.spent()));
                }
                spent += effort.spent();
            }
            let verdicts = self.crypto.verify_each(&statements);
            let are_sound = verdicts.iter().all(|&it| it);
            for ((task, snapshot, effort), holds) in folded.into_iter().zip(verdicts) {
                task.checked = holds.then_some((snapshot, effort));
            }
            // A forger spoils each batch that it has a part in, until the turn has shunned it.
            if !are_sound {
                break;
            }
        }
    }

    /// The checked snapshot that `delta` leads to from `base`, and the effort that the fold took.
    pub(super) fn take(
        &mut self,
        delta: &Delta,
        base: &Contribution,
    ) -> Option<(Arc<Snapshot>, usize)> {
        let task = self.tasks.remove(&delta.author())?;
        task.checked.filter(|_| task.delta == *delta && std::ptr::eq(&task.base.contribution, base))
    }
}

impl Replica {
    /// Moves the pushed deltas of a briefing into the backlog, and gives the work of opening those that are due. Pass
    /// that to [`Replica::take_groundwork`], and then the briefing to [`Replica::turn`].
    pub fn lay_groundwork(&mut self, now: Now, briefing: &mut Briefing) -> Groundwork {
        let (roster, crypto) = (self.roster.clone(), self.crypto.clone());
        let mut groundwork = Groundwork { roster, crypto, tasks: BTreeMap::new() };
        // These bear on how the mail is judged, so the turn must see them first.
        if briefing.roster.epoch != self.roster.epoch || !briefing.discards.is_empty() {
            return groundwork;
        }
        // Writes are confirmed while the groundwork waits for a core, so a notice of removal can't wait for it.
        self.take_notices(now.uptime, briefing.notices.clone());
        let mut pushed = Vec::new();
        briefing.mail.retain_mut(|(peer, envelope)| {
            let Some(Message::Push { deltas, news }) = envelope.open() else { return true };
            pushed.extend(deltas.into_iter().map(|it| Arrival::pushed(*peer, it, now.uptime)));
            self.progress.received_bytes += envelope.bytes() as u64;
            let has_news = !news.is_empty();
            if has_news {
                *envelope = (&Message::Push { deltas: Vec::new(), news }).into();
                self.progress.received_bytes -= envelope.bytes() as u64;
            }
            has_news
        });
        self.sort_runs(now, pushed, &briefing.routes);
        for arrival @ Arrival { delta, .. } in self.backlog.due() {
            let holding = self.store.holding(delta.author());
            let base = holding.base_for(delta).filter(|_| !holding.covers(delta.end()));
            let is_base =
                |it: &&Arc<Snapshot>| base.is_some_and(|base| std::ptr::eq(&it.contribution, base));
            if let Some(base) = holding.branches().iter().find(is_base)
                && self.is_welcome(now.uptime, arrival)
            {
                let task = || Task { delta: delta.clone(), base: base.clone(), checked: None };
                groundwork.tasks.entry(delta.author()).or_insert_with(task);
            }
        }
        groundwork
    }

    /// Takes in the deltas that are due, whether or not the work was done.
    pub fn take_groundwork(&mut self, now: Now, groundwork: Groundwork) {
        self.heads.begin_turn(now);
        self.groundwork = Some(groundwork).filter(|it| Arc::ptr_eq(&it.roster, &self.roster));
        self.take_due(now.uptime);
        self.groundwork = None;
    }
}
