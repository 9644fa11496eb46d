//! The proposals that this node answers for: its own, from their signing until their outcome is known
//! here, and those of others that it may have to see into the order (`forwarding`).
//!
//! A proposal is acknowledged, and sent, only once it is flushed. Whether to sign one is for the node
//! to say, which knows how current it is.

mod error;
mod forwarding;
mod pace;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tidewatch_fleet::{Hash, IncarnationId, MemberId, Timestamp};
use tidewatch_ledger::{Decision, Ledger, Memory, Origin, Proposal, Request, SEQUENCE_WINDOW};

pub use self::error::ProposeError;
use self::forwarding::Forwarding;
pub(crate) use self::forwarding::forward_of;
use self::pace::Pace;
use crate::archive::{Idempotency, Keyed, Task};
use crate::log::Log;
use crate::pool::{NOTES_PER_AUTHOR_MAX, Pool};
use crate::{Effect, Record, Ticket};

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// Of "isolated". A platform needs one for each of its turbines, and this leaves most of the list.
const REPORTS_PENDING_MAX: usize = NOTES_PER_AUTHOR_MAX / 8;
/// The flush of what is signed after the log has failed.
const NEVER: Ticket = Ticket(u64::MAX);

pub(crate) struct Proposals {
    me: MemberId,
    drawn: IncarnationId,
    /// When the fleet was. A clock that says earlier is not set.
    pub founded: Timestamp,
    /// How many this process has signed under each of its two start ids, one for each [`Memory`].
    signed: BTreeMap<Memory, u64>,
    /// Kept until the archive has the entry: a jump to a checkpoint can skip the verdict.
    open: BTreeMap<Hash, Own>,
    /// Idempotency keys, until the archive says that it has them.
    keys: BTreeMap<String, Keyed>,
    /// The last that it has taken, oldest first, for when it is slow.
    late_keys: VecDeque<(String, Keyed)>,
    /// Retractions that have never left this process. Each waits until fewer than so many of its
    /// turbine are pending.
    pub held: BTreeMap<Hash, usize>,
    pub pace: Pace,
    /// Another key waits in the node's folder, under which its member may be taken back.
    pub has_next_key: bool,
    /// Further keys for those that are held, until they are flushed.
    repeats: Vec<Own>,
    look_at: Duration,
    pub forwarding: Forwarding,
    /// Plants' retractions of turbines that an old register gives to other platforms. None is signed yet.
    pub strangers: Vec<Request>,
    /// Lockouts that rules 5 left pending, until there is a ledger to show whether they may be repeats.
    pub unchecked: Vec<Arc<Proposal>>,
}

struct Own {
    proposal: Arc<Proposal>,
    /// Until it is flushed, nothing else may learn of its idempotency key, nor of it, unless it is a
    /// retraction.
    unflushed: Option<(Ticket, Option<String>)>,
}

impl Proposals {
    pub fn new(me: MemberId, drawn: IncarnationId, founded: Timestamp) -> Proposals {
        Proposals {
            me,
            drawn,
            founded,
            signed: BTreeMap::new(),
            open: BTreeMap::new(),
            keys: BTreeMap::new(),
            late_keys: VecDeque::new(),
            held: BTreeMap::new(),
            pace: Pace::default(),
            has_next_key: false,
            repeats: Vec::new(),
            look_at: Duration::ZERO,
            forwarding: Forwarding::default(),
            strangers: Vec::new(),
            unchecked: Vec::new(),
        }
    }

    /// The start of this process.
    pub fn drawn(&self) -> IncarnationId {
        self.drawn
    }

    /// How many this start has signed, and how many of any start are still open.
    pub fn counts(&self) -> (u64, usize) {
        (self.signed.values().sum(), self.open.len())
    }

    pub fn restore(&mut self, proposal: Arc<Proposal>) {
        self.open.insert(proposal.id(), Own { proposal, unflushed: None });
    }

    /// With the same, signed by another key.
    pub fn replace(&mut self, proposal: Arc<Proposal>) {
        self.open.entry(proposal.id()).and_modify(|own| own.proposal = proposal);
    }

    pub fn held(&self) -> impl Iterator<Item = &Arc<Proposal>> {
        self.held.keys().filter_map(|id| self.open_as(id))
    }

    pub fn not_held(&self) -> impl Iterator<Item = &Arc<Proposal>> {
        let others = self.open.iter().filter(|(id, _)| !self.held.contains_key(id));
        others.map(|(_, own)| &own.proposal)
    }

    pub fn saved(&self) -> impl Iterator<Item = &Arc<Proposal>> {
        self.open.values().filter(|own| own.unflushed.is_none()).map(|own| &own.proposal)
    }

    pub fn saved_as(&self, id: &Hash) -> Option<&Arc<Proposal>> {
        self.open.get(id).filter(|own| own.unflushed.is_none()).map(|own| &own.proposal)
    }

    pub fn open_as(&self, id: &Hash) -> Option<&Arc<Proposal>> {
        self.open.get(id).map(|own| &own.proposal)
    }

    pub fn is_open(&self, id: &Hash) -> bool {
        self.open.contains_key(id)
    }

    pub fn open(&self) -> impl Iterator<Item = &Proposal> {
        self.open.values().map(|own| own.proposal.as_ref())
    }

    pub fn unflushed(&self) -> impl Iterator<Item = &Arc<Proposal>> {
        self.open.values().filter(|own| own.unflushed.is_some()).map(|own| &own.proposal)
    }

    pub fn records(&self) -> impl Iterator<Item = Record> {
        self.open.values().chain(&self.repeats).map(Own::record)
    }

    /// All who wait for one id are answered together, so that must wait for the last of their keys.
    fn is_flushed(&self, id: Hash) -> bool {
        self.open.get(&id).is_none_or(|own| own.unflushed.is_none())
            && self.repeats.iter().all(|own| own.proposal.id() != id)
    }

    pub fn remembered(&mut self, key: &str) {
        self.late_keys.extend(self.keys.remove_entry(key));
        if self.late_keys.len() > NOTES_PER_AUTHOR_MAX {
            self.late_keys.pop_front();
        }
    }

    pub fn lately_under(&self, key: &str) -> Option<Keyed> {
        self.late_keys.iter().find(|(it, _)| it == key).map(|&(_, keyed)| keyed)
    }

    pub fn resolve(&mut self, id: &Hash) {
        // A retraction can be ordered before its flush, which its client is still waiting for.
        let is_awaited = |own: &Own| own.unflushed.as_ref().is_some_and(|it| it.0 != NEVER);
        self.repeats.extend(self.open.remove(id).filter(is_awaited));
    }

    pub fn is_time_to_look(&mut self, now: Duration) -> bool {
        let is_time = now >= self.look_at;
        self.look_at = if is_time { now + LOOK_EVERY } else { self.look_at };
        is_time
    }

    /// Has the archive look for the verdicts that it lacks.
    pub fn look_for_verdicts(&mut self, ledger: &Ledger, out: &mut Vec<Effect>) {
        let judged = self.judged(ledger);
        out.extend((!judged.is_empty()).then_some(Effect::Archive(Task::Find(judged))));
    }

    /// Those whose verdict only the archive can give.
    /// A vouch or a needless accusation leaves no entry, and nobody is waiting for one.
    pub fn judged(&mut self, ledger: &Ledger) -> Vec<Hash> {
        self.open.retain(|_, Own { proposal, .. }| {
            !ledger.is_spent(proposal) || !proposal.decision().is_unasked()
        });
        self.open().filter(|it| ledger.is_spent(it)).map(Proposal::id).collect()
    }

    fn unjudged<'a>(&'a self, ledger: &'a Ledger) -> impl Iterator<Item = Origin> {
        self.open().filter(|it| !ledger.is_spent(it)).map(Proposal::origin)
    }

    /// Whether this process signed it.
    pub fn is_since_start(&self, id: Hash) -> bool {
        let start = self.open.get(&id).map(|own| own.proposal.origin().start);
        start.is_some_and(|start| start == Memory::of(start).start(self.drawn))
    }

    /// Retractions and stops have room of their own. A plant's token can say "isolated", so that has a share.
    pub fn has_room_for(&self, decision: &Decision, ledger: &Ledger) -> bool {
        let count =
            |is_it: fn(&Decision) -> bool| self.open().filter(|it| is_it(it.decision())).count();
        let is_word = |it: &Decision| matches!(it, Decision::Isolation { .. });
        (decision.acts_while_pending()
            || count(|it| !it.acts_while_pending()) < NOTES_PER_AUTHOR_MAX)
            && (!is_word(decision) || count(is_word) < REPORTS_PENDING_MAX)
            && !self.is_ahead_by(SEQUENCE_WINDOW / 2, ledger)
    }

    /// Whether more could push one that is pending out of its start's window. The rest of the window
    /// is left for retractions, and its end for accusations and vouches, which are never turned away.
    pub fn is_ahead_by(&self, sequences: u64, ledger: &Ledger) -> bool {
        self.unjudged(ledger).any(|Origin { start, sequence, .. }| {
            let memory = Memory::of(start);
            let ahead = self.signed.get(&memory).map_or(0, |count| count.saturating_sub(sequence));
            start == memory.start(self.drawn) && ahead > sequences
        })
    }

    /// Uses up an origin. `has_been_live` says whether the node knows where the ledger stands.
    pub fn next_origin(&mut self, made: Timestamp, ledger: &Ledger, has_been_live: bool) -> Origin {
        let memory = if has_been_live { self.memory_needed(made, ledger) } else { Memory::Lasting };
        let signed = self.signed.entry(memory).or_default();
        let (start, sequence) = (memory.start(self.drawn), *signed);
        *signed += 1;
        Origin { author: self.me, start, sequence }
    }

    /// How long the ledger must remember that a proposal was judged. It forgets a *passing* start as
    /// later ones come, which is safe only if this node's clock agrees with the ledger's, and no
    /// earlier passing start still has something to be judged.
    fn memory_needed(&self, made: Timestamp, ledger: &Ledger) -> Memory {
        let ours = Memory::Passing.start(self.drawn);
        let is_earlier = |it: Origin| Memory::of(it.start) == Memory::Passing && it.start != ours;
        let will_do = ledger.is_well_dated(self.me, made) && !self.unjudged(ledger).any(is_earlier);
        if will_do { Memory::Passing } else { Memory::Lasting }
    }

    /// Logs a proposal, which is open from now on. [`Effect::Saved`] follows its flush.
    pub fn save(
        &mut self,
        proposal: Arc<Proposal>,
        key: Option<String>,
        log: &mut Log,
        out: &mut Vec<Effect>,
    ) {
        let own = self.log(proposal, key, log, out);
        self.open.insert(own.proposal.id(), own);
    }

    /// Answers a request with a proposal that is signed already, once that and its own key are saved.
    pub fn answer_with(
        &mut self,
        proposal: Arc<Proposal>,
        key: Option<String>,
        log: &mut Log,
        out: &mut Vec<Effect>,
    ) -> Hash {
        let id = proposal.id();
        if key.is_some() {
            let own = self.log(proposal, key, log, out);
            self.repeats.push(own);
        }
        out.extend(self.is_flushed(id).then_some(Effect::Saved(id)));
        id
    }

    fn log(
        &mut self,
        proposal: Arc<Proposal>,
        key: Option<String>,
        log: &mut Log,
        out: &mut Vec<Effect>,
    ) -> Own {
        if log.failure.is_some() {
            return Own { proposal, unflushed: Some((NEVER, None)) };
        }
        self.keys.extend(key.clone().map(|key| (key, Keyed::of(&proposal))));
        log.append(
            &Record::Proposed { proposal: proposal.clone(), idempotency_key: key.clone() },
            out,
        );
        Own { proposal, unflushed: Some((log.flush(out), key)) }
    }

    /// What this disk has under an idempotency key.
    pub fn noted(&self, idempotency: &Idempotency) -> Option<Keyed> {
        idempotency.earlier.or(self.keys.get(&idempotency.key).copied())
    }

    /// Answers a request whose key was used before.
    pub fn repeat(
        &self,
        earlier: Keyed,
        request: &Request,
        log: &Log,
        out: &mut Vec<Effect>,
    ) -> Result<Hash, ProposeError> {
        let id = earlier.id;
        if !earlier.was_for(request) {
            return Err(ProposeError::KeyReused(id));
        }
        if self.is_flushed(id) {
            out.push(Effect::Saved(id));
        } else if let Some(failure) = &log.failure {
            return Err(ProposeError::Disk(failure.clone()));
        }
        Ok(id)
    }

    /// Acknowledges what a flush has saved, and gives what may now be sent.
    pub fn flushed(&mut self, flushed: Ticket, out: &mut Vec<Effect>) -> Vec<Arc<Proposal>> {
        let is_due = |own: &mut Own| own.unflushed.as_ref().is_some_and(|it| it.0 <= flushed);
        for own in Vec::from_iter(self.repeats.extract_if(.., is_due)) {
            let (id, keys) = (own.proposal.id(), own.idempotency_key().cloned().into_iter());
            out.extend(
                keys.flat_map(|key| Task::remember(key, &own.proposal)).map(Effect::Archive),
            );
            out.extend(self.is_flushed(id).then_some(Effect::Saved(id)));
        }
        let mut released = Vec::new();
        for (&id, own) in &mut self.open {
            if let Some((_, idempotency_key)) =
                own.unflushed.take_if(|(ticket, _)| *ticket <= flushed)
            {
                if let Some(key) = idempotency_key {
                    out.extend(Task::remember(key, &own.proposal).map(Effect::Archive));
                }
                out.push(Effect::Saved(id));
                released.extend((!self.held.contains_key(&id)).then(|| own.proposal.clone()));
            }
        }
        released
    }

    /// Whether a client may be waiting for it or it was final once, and it is another member's or a former disk's.
    pub fn must_hold(&self, proposal: &Proposal) -> bool {
        let is_logged = proposal.author() == self.me && self.is_open(&proposal.id());
        !is_logged && (!proposal.decision().is_unasked() || proposal.decision().is_brought())
    }

    /// Others' proposals that it is now for this node to forward.
    pub fn forwards_due(
        &mut self,
        now: Duration,
        ledger: &Ledger,
        pool: &Pool,
        log: &Log,
    ) -> Vec<Decision> {
        let own = self.open.values().map(|own| own.proposal.as_ref());
        self.forwarding.due(now, log.failure.is_none().then_some(self.me), own, (ledger, pool))
    }
}

impl Own {
    fn idempotency_key(&self) -> Option<&String> {
        self.unflushed.as_ref()?.1.as_ref()
    }

    fn record(&self) -> Record {
        Record::Proposed {
            proposal: self.proposal.clone(),
            idempotency_key: self.idempotency_key().cloned(),
        }
    }
}
