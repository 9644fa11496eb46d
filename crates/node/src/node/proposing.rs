//! This node's own proposals, from a client's request until their outcome is known here.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tidewatch_fleet::{Hash, Now, StartId, Timestamp};
use tidewatch_ledger::{
    CLOCK_ERROR_MAX, Decision, Entry, Invalid, KeyHash, Ledger, Memory, Once, Origin, Proposal,
    Refusal, Request, SEQUENCE_WINDOW, Signer,
};

use super::Node;
use crate::archive::{Archive, Idempotency, Keyed, Task};
use crate::pool::{NOTES_PER_AUTHOR_MAX, Verified};
use crate::{Effect, Record, Ticket};

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// Of "isolated". A platform needs one for each of its turbines, and this leaves most of the list.
const WORDS_PENDING_MAX: usize = NOTES_PER_AUTHOR_MAX / 8;

#[derive(Debug, Clone, PartialEq, Eq)]
#[allow(clippy::large_enum_variant, reason = "it is made for one answer, and never stored")]
pub enum Known {
    Pending(Proposal),
    Ordered(Entry),
}

/// In every case nothing new was signed, but for a retraction that is sent unsaved.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ProposeError {
    #[error(transparent)]
    Invalid(#[from] Invalid),
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error("this node has yet to catch up, and by what it has so far, {0}. Ask again")]
    NotCurrent(Refusal),
    #[error(
        "this node is not current, and by what it has, {0}. In case that has changed, it sends the \
         retraction, but has not saved it. Check the name, and ask again"
    )]
    SentUnsaved(Refusal),
    #[error("this node has yet to catch up, and its clock is not set. Set it, and ask again")]
    NoDate,
    #[error("this idempotency key was used for a different request, decision {0}")]
    KeyReused(Hash),
    #[error(
        "this idempotency key is of decision {0}, which a refounding left out. It may have been \
         final. If it was a lockout, a crew, a lock or a revocation, a survivor that was dark may yet \
         bring it back. Check who is aboard before you ask again, under a new key"
    )]
    LeftOut(Hash),
    #[error(
        "this idempotency key is of the decision at position {0}, which this node is still \
         fetching. Ask again"
    )]
    Fetching(u64),
    #[error("this node has too many proposals pending; try again once some are final")]
    Overloaded,
    #[error("this node can't save anything, so it takes no proposals: {0}")]
    Disk(String),
}

pub(super) struct Proposals {
    drawn: StartId,
    /// When the fleet was. A clock that says earlier is not set.
    founded: Timestamp,
    /// How many this process has signed under each of its two start ids, one for each [`Memory`].
    signed: BTreeMap<Memory, u64>,
    /// Kept until the archive has the entry: a jump to a checkpoint can skip the verdict.
    open: BTreeMap<Hash, Own>,
    /// Idempotency keys, until the archive says that it has them.
    keys: BTreeMap<String, Keyed>,
    /// Retractions that have never left this process, and wait for earlier ones to be judged.
    pub held: BTreeSet<Hash>,
    /// The last retraction of each turbine that was sent and not saved.
    pub unsaved: Vec<Arc<Proposal>>,
    /// The turbine of each lockout that has ended, and that a pending retraction names by its id.
    pub ended: BTreeMap<Hash, String>,
    /// Another key waits in the node's folder, under which its member may be taken back.
    pub has_next_key: bool,
    /// Further keys for those that are held, until they are flushed.
    repeats: Vec<Own>,
    look_at: Duration,
}

struct Own {
    proposal: Arc<Proposal>,
    /// Until it is flushed, nothing else may learn of its idempotency key, nor of it, unless it is a
    /// retraction.
    unflushed: Option<(Ticket, Option<String>)>,
}

impl Proposals {
    pub fn new(drawn: StartId, founded: Timestamp) -> Proposals {
        Proposals {
            drawn,
            founded,
            signed: BTreeMap::new(),
            open: BTreeMap::new(),
            keys: BTreeMap::new(),
            held: BTreeSet::new(),
            unsaved: Vec::new(),
            ended: BTreeMap::new(),
            has_next_key: false,
            repeats: Vec::new(),
            look_at: Duration::ZERO,
        }
    }

    /// The start of this process.
    pub fn drawn(&self) -> StartId {
        self.drawn
    }

    pub fn restore(&mut self, proposal: Arc<Proposal>) {
        self.open.insert(proposal.id(), Own { proposal, unflushed: None });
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
        self.keys.remove(key);
    }

    pub fn resolve(&mut self, id: &Hash) {
        // A retraction can be ordered before its flush, which its client is still waiting for.
        self.repeats.extend(self.open.remove(id).filter(|own| own.unflushed.is_some()));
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
    fn is_since_start(&self, id: Hash) -> bool {
        let start = self.open.get(&id).map(|own| own.proposal.origin().start);
        start.is_some_and(|start| start == Memory::of(start).start(self.drawn))
    }

    /// Retractions have room of their own. A plant's token can say "isolated", so that has a share.
    fn has_room_for(&self, decision: &Decision, ledger: &Ledger) -> bool {
        let count =
            |is_it: fn(&Decision) -> bool| self.open().filter(|it| is_it(it.decision())).count();
        let is_word = |it: &Decision| matches!(it, Decision::Isolation { .. });
        count(|it| !matches!(it, Decision::Retraction(_))) < NOTES_PER_AUTHOR_MAX
            && (!is_word(decision) || count(is_word) < WORDS_PENDING_MAX)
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

impl Node {
    /// Signs a proposal. It may be acknowledged once [`Effect::Saved`] follows with its id. For a
    /// retraction that is [`Node::repeated`], it is the id of the renewal.
    pub fn propose(
        &mut self,
        now: Now,
        mut request: Request,
        idempotency: Option<Idempotency>,
        out: &mut Vec<Effect>,
    ) -> Result<Hash, ProposeError> {
        request.after = self.ledger().receipt(self.me, &request.decision);
        request.validate()?;
        self.mend_log(out);
        let earlier = idempotency.as_ref().map_or(Ok(None), |it| self.earlier(it, out));
        let repeated = earlier.clone().ok().flatten().filter(|it| it.was_for(&request));
        if let Some(repeated) = repeated {
            let pooled = || self.own_pending().find(|it| it.id() == repeated.id).cloned();
            let copy = idempotency.as_ref().and_then(|it| it.proposal.clone()).or_else(pooled);
            copy.into_iter().for_each(|copy| self.reopen(copy, out));
        }
        if let Decision::Retraction(_) = request.decision {
            // A person's signature covers the reason.
            let repeated = repeated.filter(|_| request.consent.is_none());
            request.reason = repeated.map(|it| format!("repeat of {}", it.id)).or(request.reason);
            // A key that is in use goes on naming its first decision.
            return self.retract(now, request, idempotency.filter(|_| earlier == Ok(None)), out);
        }
        if let Some(earlier) = earlier? {
            return self.repeat(earlier, &request, out);
        }
        if let Some(failure) = &self.log.failure {
            return Err(ProposeError::Disk(failure.clone()));
        }
        let (ledger, made) = (&self.agreement.ledger, self.date_for(now, &request.decision));
        match ledger.screen(self.me, &request, made, self.rivals()) {
            Err(Refusal::NotAMember) if self.is_ledger_behind_roster() => {}
            // Only the order can refuse a motion for good. Turned away here, it could be brought again.
            Err(refusal)
                if !matches!(refusal, Refusal::AlreadyPending { .. })
                    && ledger.would_spend(self.me, &request, made) => {}
            verdict => verdict.map_err(|refusal| self.refusing(refusal))?,
        }
        if !self.proposals.has_room_for(&request.decision, ledger) {
            return Err(ProposeError::Overloaded);
        }
        Ok(self.sign_proposal(now, request, idempotency, out))
    }

    /// Who has yet to sign a request, if it breaks no rule.
    pub fn screen_draft(&self, now: Now, request: &Request) -> Result<Vec<Signer>, ProposeError> {
        request.validate()?;
        if matches!(request.decision, Decision::Retraction(_)) && !self.has_been_live() {
            return Ok(Vec::new());
        }
        let made = self.date_for(now, &request.decision);
        let after = self.ledger().receipt(self.me, &request.decision);
        let request = &Request { after, ..request.clone() };
        let signers = match self.ledger().screen_draft(self.me, request, made, self.rivals()) {
            Err(Refusal::NotAMember) if self.is_ledger_behind_roster() => {
                self.ledger().screen_newcomer(self.me, request, made)
            }
            signers => signers,
        };
        let signers = signers.map_err(|refusal| self.refusing(refusal))?;
        let is_unsigned = request.signatures().is_empty() && !signers.is_empty();
        match is_unsigned && request.decision.is_guard() && self.has_no_date(now) {
            true => Err(ProposeError::NoDate),
            false => Ok(signers),
        }
    }

    /// Its disk is empty and its clock unset. A signature that is dated by that would be
    /// taken for one that was used long ago, once it had waited out the cut.
    fn has_no_date(&self, now: Now) -> bool {
        !self.has_been_live()
            && self.ledger().position() == 0
            && now.wall.after(CLOCK_ERROR_MAX) < self.proposals.founded
    }

    /// A newcomer's ledger has then yet to reach its own admission.
    fn is_ledger_behind_roster(&self) -> bool {
        self.ledger().roster().epoch < self.sync.trust.roster().epoch
    }

    /// Until then its disk may be old or empty.
    pub fn has_been_live(&self) -> bool {
        self.freshness.proven().is_some()
    }

    /// Whether its disk shows that, and it has yet to be live.
    pub fn is_on_a_suspect_disk(&self) -> bool {
        !self.has_been_live() && self.clearance.fence().suspect
    }

    /// A refusal is taken for an answer, so it is not given on the disk's word alone.
    fn refusing(&self, refusal: Refusal) -> ProposeError {
        let is_own = refusal.conflicts_with().is_some_and(|id| self.proposals.is_since_start(id));
        match self.has_been_live() || is_own {
            true => ProposeError::Refused(refusal),
            false => ProposeError::NotCurrent(refusal),
        }
    }

    pub(super) fn rivals(&self) -> impl Iterator<Item = &Proposal> {
        let held = self.proposals.held.iter().filter_map(|id| self.proposals.open.get(id));
        let unpooled = self.proposals.unflushed().chain(held.map(|own| &own.proposal));
        self.pending().chain(unpooled.map(Arc::as_ref))
    }

    /// What a request is dated by. One that must not be granted late owes nothing to the wall clock.
    pub fn date_for(&self, now: Now, decision: &Decision) -> Timestamp {
        if decision.goes_stale() { self.time_reached(now) } else { self.fleet_time(now) }
    }

    /// A time that the fleet's has surely reached.
    pub fn time_reached(&self, now: Now) -> Timestamp {
        self.clock.read(now.uptime)
    }

    /// The best guess, for where late is worse than early: this node's clock, unless it can see that
    /// to be wrong. Only a current node can see that it is fast.
    pub fn fleet_time(&self, now: Now) -> Timestamp {
        self.clock.guess(now, self.freshness.is_current(now.uptime))
    }

    /// Uses up an origin, and gives the date that goes with it.
    pub(super) fn next_origin(&mut self, now: Now, decision: &Decision) -> (Origin, Timestamp) {
        let made = self.date_for(now, decision);
        let memory = self.memory_needed(made);
        let signed = self.proposals.signed.entry(memory).or_default();
        let (start, sequence) = (memory.start(self.proposals.drawn), *signed);
        *signed += 1;
        (Origin { author: self.me, start, sequence }, made)
    }

    pub(super) fn sign_proposal(
        &mut self,
        now: Now,
        request: Request,
        idempotency: Option<Idempotency>,
        out: &mut Vec<Effect>,
    ) -> Hash {
        self.note_own_word(now, &request.decision);
        let (origin, made) = self.next_origin(now, &request.decision);
        // Only these very signatures can have had such a key, and they serve once.
        let is_drafts = |key: &str| {
            request.consent.is_some()
                && key == request.draft_key(self.ledger().first_fleet(), self.me)
        };
        let once = |it: &Idempotency| {
            let searched = if is_drafts(&it.key) { u64::MAX } else { it.searched };
            Once { key: KeyHash::of(&it.key), searched }
        };
        let (crypto, key) = (&self.agreement.crypto, idempotency.as_ref().map(once));
        let idempotency_key = idempotency.map(|it| it.key);
        let proposal = Arc::new(Proposal::sign_once(crypto, &self.key, origin, made, request, key));
        let id = proposal.id();
        self.proposals.keys.extend(idempotency_key.clone().map(|key| (key, Keyed::of(&proposal))));
        self.log.append(
            &Record::Proposed {
                proposal: proposal.clone(),
                idempotency_key: idempotency_key.clone(),
            },
            out,
        );
        self.proposals
            .open
            .insert(id, Own { proposal, unflushed: Some((self.log.flush(out), idempotency_key)) });
        id
    }

    /// Answers a request with a proposal that is signed already, once that and its own key are saved.
    pub(super) fn answer_with(
        &mut self,
        proposal: Arc<Proposal>,
        idempotency_key: Option<String>,
        out: &mut Vec<Effect>,
    ) -> Hash {
        let id = proposal.id();
        if let Some(key) = &idempotency_key {
            self.proposals.keys.insert(key.clone(), Keyed::of(&proposal));
            let record = Record::Proposed {
                proposal: proposal.clone(),
                idempotency_key: idempotency_key.clone(),
            };
            self.log.append(&record, out);
            let unflushed = Some((self.log.flush(out), idempotency_key));
            self.proposals.repeats.push(Own { proposal, unflushed });
        }
        out.extend(self.proposals.is_flushed(id).then_some(Effect::Saved(id)));
        id
    }

    /// For what the node proposes with no client asking.
    pub(super) fn propose_unasked(&mut self, now: Now, decision: Decision, out: &mut Vec<Effect>) {
        self.sign_proposal(now, Request::by("tidewatch", decision), None, out);
    }

    /// How long the ledger must remember that a proposal was judged. It forgets a *passing* start as
    /// later ones come, which is safe only if this node knows where the ledger stands, its clock
    /// agrees, and no earlier passing start still has something to be judged.
    fn memory_needed(&self, made: Timestamp) -> Memory {
        let (ledger, ours) = (self.ledger(), Memory::Passing.start(self.proposals.drawn));
        let is_earlier = |it: Origin| Memory::of(it.start) == Memory::Passing && it.start != ours;
        let will_do = self.freshness.proven().is_some()
            && ledger.is_well_dated(self.me, made)
            && !self.proposals.unjudged(ledger).any(is_earlier);
        if will_do { Memory::Passing } else { Memory::Lasting }
    }

    /// A saved proposal whose verdict has not reached this node. Once it has, the archive knows it.
    pub fn undecided(&self, id: &Hash) -> Option<&Proposal> {
        let own = self.proposals.saved_as(id).map(Arc::as_ref);
        own.or_else(|| self.pending().find(|proposal| proposal.id() == *id))
    }

    /// For a caller that runs the archive itself.
    pub fn decision(&self, id: &Hash, archive: &Archive) -> Option<Known> {
        let ordered = archive.entry(id).map(Known::Ordered);
        ordered.or_else(|| self.undecided(id).cloned().map(Known::Pending))
    }

    /// Every member's proposals that this node has heard of and not yet seen judged.
    pub fn pending(&self) -> impl Iterator<Item = &Proposal> {
        let is_signed_again =
            |it: &Proposal| self.pool.proposal(it.origin()).is_some_and(|new| new.id() == it.id());
        let stranded = self.forwarding.proposals().filter(move |it| !is_signed_again(it));
        let pooled = self.pool.proposals().map(|(proposal, _)| proposal);
        pooled.chain(stranded).map(Arc::as_ref).chain(self.being_restored())
    }

    pub(super) fn release_proposals(&mut self, now: Now, flushed: Ticket, out: &mut Vec<Effect>) {
        let is_due = |own: &mut Own| own.unflushed.as_ref().is_some_and(|it| it.0 <= flushed);
        for own in Vec::from_iter(self.proposals.repeats.extract_if(.., is_due)) {
            let (id, keys) = (own.proposal.id(), own.idempotency_key().cloned().into_iter());
            out.extend(
                keys.flat_map(|key| Task::remember(key, &own.proposal)).map(Effect::Archive),
            );
            out.extend(self.proposals.is_flushed(id).then_some(Effect::Saved(id)));
        }
        let mut released = Vec::new();
        for (&id, own) in &mut self.proposals.open {
            if let Some((_, idempotency_key)) =
                own.unflushed.take_if(|(ticket, _)| *ticket <= flushed)
            {
                if let Some(key) = idempotency_key {
                    out.extend(Task::remember(key, &own.proposal).map(Effect::Archive));
                }
                out.push(Effect::Saved(id));
                released.extend((!self.proposals.held.contains(&id)).then(|| own.proposal.clone()));
            }
        }
        released.into_iter().for_each(|proposal| self.send_own(now, proposal));
    }

    /// Unless it is a retraction that has gone ahead of its flush.
    pub(super) fn send_own(&mut self, now: Now, proposal: Arc<Proposal>) {
        let has_gone = matches!(proposal.decision(), Decision::Retraction(_))
            && (self.pool.proposal(proposal.origin()).is_some_and(|it| *it == proposal)
                || self.ledger().is_spent(&proposal));
        if !has_gone {
            self.take_note(now, Some(self.me), Verified::Proposal(proposal));
        }
    }

    /// The decision that was made under an idempotency key.
    pub fn recall(
        &self,
        idempotency: &Idempotency,
        out: &mut Vec<Effect>,
    ) -> Result<Option<Hash>, ProposeError> {
        Ok(self.earlier(idempotency, out)?.map(|earlier| earlier.id))
    }

    /// The same, if it was made for this very request.
    pub fn repeated(&self, idempotency: &Idempotency, request: &Request) -> Option<Hash> {
        let earlier = self.earlier(idempotency, &mut Vec::new()).ok()??;
        earlier.was_for(request).then_some(earlier.id)
    }

    /// What this disk has not noted, the fleet may have: in the order, or pending.
    fn earlier(
        &self,
        idempotency: &Idempotency,
        out: &mut Vec<Effect>,
    ) -> Result<Option<Keyed>, ProposeError> {
        let key = KeyHash::of(&idempotency.key);
        let pending = || self.own_pending().find(|it| it.asked_under() == Some(key)).map(Keyed::of);
        let noted = self.proposals.keys.get(&idempotency.key).copied().or(idempotency.earlier);
        match noted.or_else(pending) {
            Some(earlier) if earlier.is_left_out => Err(ProposeError::LeftOut(earlier.id)),
            None if let Some(position) = self.ledger().position_under(self.me, key) => {
                out.push(Effect::Archive(Task::Hurry(position)));
                Err(ProposeError::Fetching(position))
            }
            earlier => Ok(earlier),
        }
    }

    /// From the log, or from a neighbour.
    pub(super) fn own_pending(&self) -> impl Iterator<Item = &Proposal> {
        let pooled = self.pool.proposals().map(|(it, _)| it.as_ref());
        self.proposals.open().chain(pooled.filter(|it| it.author() == self.me))
    }

    /// Takes back a proposal that the log has lost. Peers may have it, so it keeps its id.
    fn reopen(&mut self, proposal: Proposal, out: &mut Vec<Effect>) {
        let id = proposal.id();
        if !self.proposals.open.contains_key(&id) && !self.ledger().is_spent(&proposal) {
            let proposal = Arc::new(proposal.signed_with(&self.agreement.crypto, &self.key));
            let record = Record::Proposed { proposal: proposal.clone(), idempotency_key: None };
            self.log.append(&record, out);
            let unflushed = Some((self.log.flush(out), None));
            self.proposals.open.insert(id, Own { proposal, unflushed });
        }
    }

    fn repeat(
        &self,
        earlier: Keyed,
        request: &Request,
        out: &mut Vec<Effect>,
    ) -> Result<Hash, ProposeError> {
        let id = earlier.id;
        if !earlier.was_for(request) {
            return Err(ProposeError::KeyReused(id));
        }
        if self.proposals.is_flushed(id) {
            out.push(Effect::Saved(id));
        } else if let Some(failure) = &self.log.failure {
            return Err(ProposeError::Disk(failure.clone()));
        }
        Ok(id)
    }
}
