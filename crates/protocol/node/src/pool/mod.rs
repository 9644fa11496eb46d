//! The notes that this node holds: pending proposals, and the roll-call messages.
//!
//! A note is pushed along the two hops of the grid, which nearly always suffices. One that is still
//! here after a while is *overdue*, and is offered to neighbours in case the push went astray.
//!
//! A proposal that is still here long after that is *backlog*. There can be days of it, which half
//! the fleet has never heard of and nobody is standing by for. So it is never pushed, never assumed
//! to be in a pool that has not said so, and is offered and carried only a little at a time.
//!
//! An author's retractions have a few places whatever its share, and whatever it has been proven to do.

mod note;
mod patchy;
mod precedence;
pub mod shares;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use tidewatch_fleet::{Hash, IncarnationId, MemberId, MemberSet, Timestamp, codec};
use tidewatch_ledger::{Decision, Ledger, Origin, Proposal, UnverifiedProposal};
use tidewatch_mesh::{Allowance, Pace};

pub use self::note::{Entrusted, Hop, Mention, Note, NoteId};
use self::patchy::Patchy;
use self::precedence::Precedence;
use self::shares::{Shares, Usage};
use crate::voting::roll_call::{self, RollCallMessage};

/// Also the most that a node will take from its own clients, in a cut however long.
pub(crate) const NOTES_PER_AUTHOR_MAX: usize = 1024;
/// Past this many in all, an author gets only a few, so that floods leave room for the honest.
const NOTES_MAX: usize = 16 * 1024;
const NOTES_PER_AUTHOR_CROWDED: usize = 8;
/// Of each author. They turn over as they are ordered, so a liar's flood gets a trickle.
const RETRACTION_PLACES: usize = 2;
/// A flooder that has the rate to itself is within its share, and is stopped by this.
const FRESH_PER_AUTHOR_MAX: usize = 384;
/// Backlog has a rate of its own, so that it can't use up its author's share.
const BACKLOG_RATE: Pace = Pace { every: Duration::from_millis(50), burst: 64 };
/// An honest member says 14 in a roll-call message's life at most, and may have restarted. It is a
/// rate and not a count, or the old roll-call messages that a node is handed as it starts would
/// keep out all new ones.
const ROLL_CALL_RATE: Pace = Pace { every: Duration::from_millis(1500), burst: 20 };
/// Of one author's roll-call messages, from one neighbour: more than an honest one has to pass on.
/// So whoever replays old roll-call messages uses up nobody's rate but its own.
const HEARING_RATE: Pace = Pace { every: Duration::from_millis(750), burst: 64 };

/// Someone is likely to be waiting for a proposal this young.
pub(crate) const FRESH: Duration = Duration::from_secs(20);
const OVERDUE: Duration = Duration::from_millis(1500);
/// An event spreads what it carries, so a carried proposal can wait.
const OVERDUE_ONCE_CARRIED: Duration = Duration::from_secs(12);
/// An event is read in the tick after what it mentions has come.
const JUST_COME: Duration = crate::TICK;
/// Few take longer than this to be final.
const RETRACTION_OVERDUE: Duration = Duration::from_secs(8);
/// More than a few rounds could carry whole.
const LONG_BACKLOG: usize = 256;
const CROWD_OF_ROLL_CALL_MESSAGES: usize = 1024;

/// A note's place in the queue of offers.
pub(crate) type Turn = (Duration, NoteId);

#[derive(Default)]
pub(crate) struct Pool {
    pub shares: Shares,
    pub precedence: Precedence,
    pub wall: Timestamp,
    patchy: Patchy,
    /// The others who sign rounds, and so must be able to read a mention.
    pub readers: MemberSet,
    /// Those who have said that they hold each proposal of this node's backlog.
    holders: BTreeMap<Origin, MemberSet>,
    /// Backlog whose author has not been told that it is here.
    unacknowledged: BTreeSet<Origin>,
    notes: BTreeMap<NoteId, Held>,
    /// What each is taken to mean. A fresh proposal takes the place of any other.
    mentions: BTreeMap<Mention, Origin>,
    counts: BTreeMap<MemberId, usize>,
    turns: BTreeSet<Turn>,
    backlog_spent: BTreeMap<MemberId, Allowance>,
    /// By author, and by whether they are recent.
    roll_call_messages_spent: BTreeMap<(MemberId, bool), Allowance>,
    /// By author, and by the neighbour that brought them.
    hearing_spent: BTreeMap<(MemberId, MemberId), Allowance>,
    /// Proposals that came fresh, oldest first, with the time at which each becomes backlog.
    fresh: VecDeque<(Duration, NoteId)>,
    backlog: BTreeSet<Origin>,
    retractions: BTreeSet<Origin>,
    /// Those of them that the quick ways are known to have missed.
    urgent: BTreeSet<Origin>,
    /// Those of them that came in when their author had no other room.
    placed: BTreeSet<Origin>,
    /// The proposals that have come since they were last asked for.
    arrivals: Vec<Arc<Proposal>>,
    /// For each withdrawal here that would be granted, what it withdraws.
    withdrawing: BTreeMap<Origin, (Origin, Hash)>,
    /// For each isolation report here, a retraction by its author that takes it back.
    retracted: BTreeMap<Origin, Origin>,
    /// Oldest first, with the time at which each is dropped.
    roll_call_messages: VecDeque<(Duration, NoteId)>,
    /// Notes that were dropped, and are refused for a while, lest they circulate for ever.
    dropped: BTreeSet<NoteId>,
    /// The same, oldest first, with the time at which each is forgotten.
    dropped_until: VecDeque<(Duration, NoteId)>,
}

/// A note whose signature has been checked. The pool holds, and is moved by, nothing else.
#[derive(Clone)]
pub(crate) enum Verified {
    Proposal(Arc<Proposal>),
    RollCallMessage(Arc<RollCallMessage>),
}

impl Verified {
    pub fn note(&self) -> Note {
        match self.clone() {
            Verified::Proposal(proposal) => Note::Proposal(proposal.into()),
            Verified::RollCallMessage(roll_call_message) => {
                Note::RollCallMessage(roll_call_message)
            }
        }
    }

    fn id(&self) -> NoteId {
        self.note().id()
    }
}

struct Held {
    note: Verified,
    since: Duration,
    overdue_at: Duration,
    is_surplus: bool,
    /// Its author has pushed it to this node, or it is too old for that.
    was_pushed: bool,
}

impl Pool {
    pub fn get(&self, id: NoteId) -> Option<&Verified> {
        self.notes.get(&id).map(|held| &held.note)
    }

    pub fn proposal(&self, origin: Origin) -> Option<&Arc<Proposal>> {
        match self.get(NoteId::Proposal(origin))? {
            Verified::Proposal(proposal) => Some(proposal),
            Verified::RollCallMessage(_) => None,
        }
    }

    pub fn mentioned(&self, mention: Mention) -> Option<&Arc<Proposal>> {
        self.proposal(*self.mentions.get(&mention)?)
    }

    pub fn holds(&self, proposal: &UnverifiedProposal) -> bool {
        self.proposal(proposal.claimed_origin()).is_some_and(|held| proposal.is(held))
    }

    /// By author, each with the time since which it has been here.
    pub fn proposals(&self) -> impl Iterator<Item = (&Arc<Proposal>, Duration)> {
        self.notes.values().map_while(|held| match &held.note {
            Verified::Proposal(proposal) => Some((proposal, held.since)),
            Verified::RollCallMessage(_) => None,
        })
    }

    pub fn backlog(&self) -> &BTreeSet<Origin> {
        &self.backlog
    }

    /// One author's that are not backlog, each with the time since which it has been here.
    pub fn fresh_by(&self, author: MemberId) -> impl Iterator<Item = (&Arc<Proposal>, Duration)> {
        let first = Origin { author, start: IncarnationId(0), sequence: 0 };
        let its =
            self.notes.range(NoteId::Proposal(first)..).map_while(move |(_, held)| {
                match &held.note {
                    Verified::Proposal(it) if it.author() == author => Some((it, held.since)),
                    _ => None,
                }
            });
        its.filter(|(it, _)| !self.backlog.contains(&it.origin()))
    }

    fn fresh_of(&self, author: MemberId) -> usize {
        self.fresh_by(author).filter(|(it, _)| !self.is_surplus(it.origin())).count()
    }

    /// An honest author stops pushing at half of each limit, so that nobody turns it away.
    pub fn may_push(&self, me: MemberId) -> bool {
        self.shares.usage(me) == Usage::Light && self.fresh_of(me) < FRESH_PER_AUTHOR_MAX / 2
    }

    fn is_under_limit(&self, author: MemberId) -> bool {
        let is_crowded = self.notes.len() >= NOTES_MAX;
        let limit = if is_crowded { NOTES_PER_AUTHOR_CROWDED } else { NOTES_PER_AUTHOR_MAX };
        self.counts.get(&author).copied().unwrap_or(0) < limit
    }

    /// Backlog stops short of crowding the pool. Its author still has it, and will offer it again.
    /// Floods that have aged can keep it there, so each author has a few places whatever others hold.
    pub fn has_room_for_backlog(&self, now: Duration, origin: Origin) -> bool {
        let is_crowded = self.backlog.len() >= NOTES_MAX / 2;
        let limit = if is_crowded { NOTES_PER_AUTHOR_CROWDED } else { NOTES_PER_AUTHOR_MAX };
        self.backlog_spent.get(&origin.author).is_none_or(|it| it.has_one(now, BACKLOG_RATE))
            && self.is_welcome(origin.author)
            && self.counts.get(&origin.author).is_none_or(|&count| count < limit)
            && !self.notes.contains_key(&NoteId::Proposal(origin))
            && !self.dropped.contains(&NoteId::Proposal(origin))
    }

    pub fn has_room_for(&self, now: Duration, id: NoteId) -> bool {
        let has_room = match id {
            NoteId::Proposal(Origin { author, .. }) => {
                self.is_under_limit(author)
                    && self.is_welcome(author)
                    && self.fresh_of(author) < FRESH_PER_AUTHOR_MAX
            }
            NoteId::RollCallMessage(author, serial) => {
                let spent = self.roll_call_messages_spent.get(&(author, self.is_recent(serial)));
                spent.is_none_or(|it| it.has_one(now, ROLL_CALL_RATE))
            }
        };
        has_room && self.is_new(id)
    }

    /// For a retraction that has no room as any other proposal would.
    pub fn has_place_for(&self, origin: Origin) -> bool {
        let first = Origin { start: IncarnationId(0), sequence: 0, ..origin };
        let placed = self.placed.range(first..).take_while(|it| it.author == origin.author);
        placed.count() < RETRACTION_PLACES && self.is_new(NoteId::Proposal(origin))
    }

    /// It is backlog, since other pools may not hold it.
    pub fn place(&mut self, now: Duration, retraction: Arc<Proposal>) {
        let origin = retraction.origin();
        self.insert_backlog(now, retraction);
        self.placed.insert(origin);
    }

    pub fn is_overdue_retraction(&self, now: Duration, origin: Origin) -> bool {
        let held = self.notes.get(&NoteId::Proposal(origin));
        self.retractions.contains(&origin)
            && held.is_some_and(|it| now >= it.since + RETRACTION_OVERDUE)
    }

    pub fn overdue_retractions(&self, now: Duration) -> impl Iterator<Item = &Arc<Proposal>> {
        let is_due =
            move |it: &&Origin| self.urgent.contains(it) || self.is_overdue_retraction(now, **it);
        self.retractions.iter().filter(is_due).filter_map(|&it| self.proposal(it))
    }

    /// The retractions that are backlog, and so are offered in no other hurry.
    pub fn old_retractions(&self) -> impl Iterator<Item = Origin> {
        self.retractions.intersection(&self.backlog).copied()
    }

    pub fn urged(&self) -> usize {
        self.urgent.len()
    }

    /// If it is a retraction, it is handed on without waiting to be overdue.
    pub fn urge(&mut self, origin: Origin) {
        self.urgent.extend(self.retractions.get(&origin));
    }

    fn note_arrival(&mut self, proposal: &Arc<Proposal>) {
        self.arrivals.push(proposal.clone());
        if proposal.decision().acts_while_pending() {
            self.retractions.insert(proposal.origin());
        }
    }

    pub fn is_new(&self, id: NoteId) -> bool {
        !self.notes.contains_key(&id) && !self.dropped.contains(&id)
    }

    /// Counts a verified roll-call message against the neighbour that brought it, and says whether
    /// to hear it.
    pub fn take_hearing(
        &mut self,
        now: Duration,
        roll_call_message: &RollCallMessage,
        from: MemberId,
    ) -> bool {
        self.hearing_spent
            .entry((roll_call_message.author, from))
            .or_default()
            .take(now, HEARING_RATE)
    }

    /// Counts a proposal that holds, and that was not taken, against its author.
    pub fn turn_away(&mut self, proposal: &Proposal) {
        if self.proposal(proposal.origin()).is_none() {
            self.charge(proposal);
        }
    }

    /// For a while, this one is not asked for when it is offered.
    pub fn refuse(&mut self, now: Duration, origin: Origin) {
        self.shun(now, NoteId::Proposal(origin));
    }

    /// Counts a roll-call message that has been heard, and is not to be offered to anyone or heard
    /// again.
    pub fn pass_over(&mut self, now: Duration, roll_call_message: &RollCallMessage) {
        self.count_roll_call_message(now, roll_call_message);
        self.shun(now, NoteId::RollCallMessage(roll_call_message.author, roll_call_message.serial));
    }

    fn count_roll_call_message(&mut self, now: Duration, roll_call_message: &RollCallMessage) {
        let account = (roll_call_message.author, self.is_recent(roll_call_message.serial));
        self.roll_call_messages_spent.entry(account).or_default().take(now, ROLL_CALL_RATE);
    }

    pub fn is_recent(&self, serial: u32) -> bool {
        roll_call::is_recent(serial, self.wall)
    }

    fn shun(&mut self, now: Duration, id: NoteId) {
        if self.dropped.insert(id) {
            self.dropped_until.push_back((now + roll_call::MESSAGE_LIFE * 3, id));
        }
    }

    /// A bulky expulsion is more than anyone's share, and is limited by whom it convicts.
    fn charge(&mut self, proposal: &Proposal) {
        if !proposal.is_bulky() {
            self.shares.charge(proposal.author(), codec::encoded_len(proposal));
        }
    }

    /// A *surplus* proposal is one of our own that is not pushed: it is left to a proposal block,
    /// or is beyond our share.
    pub fn insert(&mut self, now: Duration, note: Verified, is_surplus: bool) {
        let id = note.id();
        self.remove(id);
        match &note {
            Verified::RollCallMessage(roll_call_message) => {
                self.roll_call_messages.push_back((now + roll_call::MESSAGE_LIFE, id));
                self.count_roll_call_message(now, roll_call_message);
            }
            Verified::Proposal(proposal) => {
                self.note_arrival(proposal);
                self.mentions.insert(Mention::of(proposal.origin()), proposal.origin());
                self.fresh.push_back((now + FRESH, id));
                if !is_surplus {
                    self.charge(proposal);
                }
            }
        }
        let overdue_at = now + if is_surplus { OVERDUE_ONCE_CARRIED } else { OVERDUE };
        *self.counts.entry(id.author()).or_default() += 1;
        self.turns.insert((overdue_at, id));
        self.notes.insert(id, Held { note, since: now, overdue_at, is_surplus, was_pushed: false });
    }

    pub fn insert_backlog(&mut self, now: Duration, proposal: Arc<Proposal>) {
        let (origin, note) = (proposal.origin(), Verified::Proposal(proposal.clone()));
        self.remove(note.id());
        self.note_arrival(&proposal);
        self.urge(origin);
        self.backlog_spent.entry(origin.author).or_default().take(now, BACKLOG_RATE);
        *self.counts.entry(origin.author).or_default() += 1;
        self.backlog.insert(origin);
        self.unacknowledged.insert(origin);
        self.mentions.entry(Mention::of(origin)).or_insert(origin);
        self.notes.insert(
            note.id(),
            Held { note, since: now, overdue_at: now, is_surplus: false, was_pushed: true },
        );
    }

    pub fn has_long_backlog(&self) -> bool {
        self.backlog.len() > LONG_BACKLOG
    }

    pub fn take_unacknowledged(&mut self, authors: &MemberSet) -> Vec<Origin> {
        self.unacknowledged.extract_if(.., |it| authors.contains(it.author)).collect()
    }

    pub fn take_arrivals(&mut self) -> Vec<Arc<Proposal>> {
        std::mem::take(&mut self.arrivals)
    }

    /// To be called for each proposal that has been inserted.
    pub fn heed_withdrawal(&mut self, proposal: &Proposal, ledger: &Ledger) {
        if let Decision::Withdraw(enclosed) = proposal.decision()
            && let Some(withdrawn) = ledger.would_withdraw(proposal).zip(enclosed.id())
        {
            self.withdrawing.insert(proposal.origin(), withdrawn);
        }
        self.heed_retraction(proposal, ledger);
    }

    /// Either of the two may have come first, as after a restart.
    fn heed_retraction(&mut self, new: &Proposal, ledger: &Ledger) {
        if !matches!(new.decision(), Decision::Isolation { .. } | Decision::Retraction(_)) {
            return;
        }
        let first = Origin { author: new.author(), start: IncarnationId(0), sequence: 0 };
        let its_authors =
            self.notes.range(NoteId::Proposal(first)..).map_while(|(_, held)| match &held.note {
                Verified::Proposal(it) if it.author() == new.author() => Some(it.as_ref()),
                _ => None,
            });
        for (report, retraction) in its_authors.flat_map(|old| [(old, new), (new, old)]) {
            if let Decision::Isolation { lockout, .. } = report.decision()
                && ledger.would_retract(retraction).iter().any(|it| it.id == *lockout)
            {
                self.retracted.insert(report.origin(), retraction.origin());
            }
        }
    }

    /// These are neither carried nor offered, since they are older than their withdrawals and would
    /// be ordered first. A withdrawal encloses its proposal, so that still gets its verdict. An isolation report would be a permit meanwhile, and waits until its retraction
    /// is ordered.
    pub fn withheld(&self) -> BTreeSet<Origin> {
        // What is enclosed may be a forgery that only bears another's origin.
        let is_here = |(origin, id): &&(Origin, Hash)| {
            self.proposal(*origin).is_some_and(|it| it.id() == *id)
        };
        let withdrawn = self.withdrawing.values().filter(is_here).map(|&(origin, _)| origin);
        let retracted = self.retracted.iter().filter(|(_, by)| self.proposal(**by).is_some());
        withdrawn.chain(retracted.map(|(&report, _)| report)).collect()
    }

    pub fn is_surplus(&self, origin: Origin) -> bool {
        self.notes.get(&NoteId::Proposal(origin)).is_some_and(|held| held.is_surplus)
    }

    /// Whether to do anything for an author's proposals, beyond holding those that are here.
    pub fn is_welcome(&self, author: MemberId) -> bool {
        self.shares.usage(author) < Usage::Over
    }

    /// How many proposals have come fresh since then.
    pub fn fresh_since(&self, then: Duration) -> usize {
        self.fresh.len() - self.fresh.partition_point(|&(until, _)| until < then + FRESH)
    }

    /// The authors of those that were made so recently. A node that is catching up is handed many older ones at once.
    pub fn authors_within(&self, span: Duration) -> MemberSet {
        let recent = self.proposals().filter(|(it, _)| is_dated_within(it, self.wall, span));
        recent.map(|(it, _)| it.author()).collect()
    }

    /// Notes that a proposal which is here has come from its author, and says whether that is the first
    /// time. It may have come before in a proposal block that went no further.
    pub fn note_push(&mut self, proposal: &UnverifiedProposal) -> bool {
        let is_here = self.holds(proposal);
        let held =
            self.notes.get_mut(&NoteId::Proposal(proposal.claimed_origin())).filter(|_| is_here);
        held.is_some_and(|held| !std::mem::replace(&mut held.was_pushed, true))
    }

    /// A surplus proposal has been pushed after all.
    pub fn pushed(&mut self, now: Duration, proposal: &Proposal) {
        let id = NoteId::Proposal(proposal.origin());
        let Some(held) = self.notes.get_mut(&id) else { return };
        held.is_surplus = false;
        if self.turns.remove(&(held.overdue_at, id)) {
            held.overdue_at = now + OVERDUE;
            self.turns.insert((held.overdue_at, id));
        }
        self.charge(proposal);
    }

    /// Whether other pools are likely to hold it, so that an event need only mention it.
    pub fn has_spread(&self, origin: Origin) -> bool {
        if self.backlog.contains(&origin) {
            return self.holders.get(&origin).is_some_and(|it| self.readers.is_subset(it));
        }
        !self.is_surplus(origin)
            && self.is_welcome(origin.author)
            && !self.patchy.contains(origin.author)
    }

    /// Motions always travel whole, so that those which waited together are ordered together.
    pub fn note_holder(&mut self, id: NoteId, peer: MemberId) {
        if let NoteId::Proposal(origin) = id
            && self.has_long_backlog()
            && self.backlog.contains(&origin)
            && self.proposal(origin).is_some_and(|it| !matches!(it.decision(), Decision::Motion(_)))
        {
            self.holders.entry(origin).or_default().insert(peer);
        }
    }

    /// Another member than its author has carried it. If it has only just come, it was fetched for that.
    pub fn note_carried_by_another(&mut self, now: Duration, proposal: &UnverifiedProposal) {
        let origin = proposal.claimed_origin();
        if self.holds(proposal) && !self.backlog.contains(&origin) {
            let was_here = now > self.notes[&NoteId::Proposal(origin)].since + JUST_COME;
            self.patchy.note(now, origin.author, was_here);
        }
    }

    /// An event has spread it, unless what the event carried only bears its origin.
    pub fn carried(&mut self, proposal: &UnverifiedProposal) {
        let id = NoteId::Proposal(proposal.claimed_origin());
        if self.holds(proposal)
            && let Some(held) = self.notes.get_mut(&id)
            && self.turns.remove(&(held.overdue_at, id))
        {
            held.overdue_at = held.since + OVERDUE_ONCE_CARRIED;
            self.turns.insert((held.overdue_at, id));
        }
    }

    /// Offers soon what was left for an event to spread, since rounds have stopped. The rest of an
    /// island can't refuse the rivals of a proposal until it has heard of it.
    pub fn stop_relying_on_events(&mut self, now: Duration) {
        let put_off = self.turns.iter().rev().take_while(|(at, _)| *at > now + OVERDUE);
        for turn @ (_, id) in Vec::from_iter(put_off.copied()) {
            if let Some(held) = self.notes.get_mut(&id) {
                held.overdue_at = now;
                self.turns.remove(&turn);
                self.turns.insert((now, id));
            }
        }
    }

    /// Goes by the copy that is here, whatever else was ordered under its origin.
    pub fn remove_if_spent(&mut self, origin: Origin, ledger: &Ledger) {
        let Some(held) = self.proposal(origin).filter(|held| ledger.is_spent(held)) else { return };
        if held.decision().acts_while_pending() {
            let bytes = codec::encoded_len(held);
            self.precedence.note_ordered(origin.author, bytes);
        }
        self.remove(NoteId::Proposal(origin));
    }

    fn remove(&mut self, id: NoteId) {
        if let Some(held) = self.notes.remove(&id) {
            self.turns.remove(&(held.overdue_at, id));
            self.counts.entry(id.author()).and_modify(|count| *count -= 1);
            if let NoteId::Proposal(origin) = id {
                self.backlog.remove(&origin);
                self.holders.remove(&origin);
                self.unacknowledged.remove(&origin);
                self.retractions.remove(&origin);
                self.urgent.remove(&origin);
                self.placed.remove(&origin);
                if self.mentions.get(&Mention::of(origin)) == Some(&origin) {
                    self.mentions.remove(&Mention::of(origin));
                }
                self.withdrawing.remove(&origin);
                self.retracted.remove(&origin);
            }
        }
    }

    pub fn remove_proposals(&mut self, is_done: impl Fn(&Proposal) -> bool) {
        let done: Vec<_> = self
            .proposals()
            .filter(|(proposal, _)| is_done(proposal))
            .map(|(proposal, _)| proposal.origin())
            .collect();
        done.into_iter().for_each(|origin| self.remove(NoteId::Proposal(origin)));
    }

    /// Old proposals become backlog, and old roll-call messages are dropped. A burst looks like a
    /// flood, and its author may be gone for good. So only one that is proven to lie loses what was
    /// let in.
    pub fn age(&mut self, now: Duration, me: MemberId) {
        self.shares.drain(now);
        self.patchy.age(now);
        self.precedence.age(now);
        while let Some((_, id)) = self.fresh.pop_front_if(|(until, _)| now >= *until) {
            if let (NoteId::Proposal(origin), Some(held)) = (id, self.notes.get(&id)) {
                self.turns.remove(&(held.overdue_at, id));
                self.backlog.insert(origin);
                self.unacknowledged.insert(origin);
                if origin.author != me && self.shares.is_forfeit(origin.author) {
                    self.remove(id);
                }
            }
        }
        self.drop_roll_call_messages(now, Duration::ZERO);
        while let Some((_, id)) = self.dropped_until.pop_front_if(|(until, _)| now >= *until) {
            self.dropped.remove(&id);
        }
    }

    /// To offer so many until they lapse would take a part of the link from the first rounds.
    pub fn has_a_crowd_of_roll_call_messages(&self) -> bool {
        self.roll_call_messages.len() > CROWD_OF_ROLL_CALL_MESSAGES
    }

    /// Those with no more than so much of their life left.
    pub fn drop_roll_call_messages(&mut self, now: Duration, left: Duration) {
        while let Some((_, id)) =
            self.roll_call_messages.pop_front_if(|(until, _)| now + left >= *until)
        {
            self.remove(id);
            self.shun(now, id);
        }
    }

    pub fn overdue(&self, now: Duration, after: Option<Turn>) -> impl Iterator<Item = Turn> {
        let from = after.map_or(Bound::Unbounded, Bound::Excluded);
        self.turns
            .range((from, Bound::Unbounded))
            .copied()
            .take_while(move |&(overdue_at, _)| overdue_at < now)
    }
}

/// One dated ahead would be fresh whenever it came, and never get backlog's turn.
pub(crate) fn is_fresh(proposal: &Proposal, wall: Timestamp) -> bool {
    is_dated_within(proposal, wall, FRESH)
}

fn is_dated_within(proposal: &Proposal, wall: Timestamp, span: Duration) -> bool {
    wall.since(proposal.made()).max(proposal.made().since(wall)) <= span
}

#[cfg(test)]
mod tests;
