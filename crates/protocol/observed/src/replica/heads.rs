//! Proving that this node is up to date with an author, by that author's own recent signature.
//!
//! An author that writes nothing looks the same as one whose updates are held up on the way. Neighbours can't settle
//! which it is, because they may be behind themselves, or may all lie. Two things do settle it:
//!
//! - A snapshot that has just come, and that its author dated a moment ago. So a busy author costs nothing.
//! - The author's *head*: how far its streams have got, signed in answer to a question with a random id. Once this node
//!   holds that much, it holds all that the author had saved when it was asked.
//!
//! Neither proves that an author is whole while that author is *recovering*: it has started, may be on a new or old disk,
//! and has yet to catch up. Its head says so, and so does each snapshot that it signs meanwhile. While such snapshots
//! keep coming the author is not asked, since the first that it signs after it has caught up is the proof.
//!
//! A head is asked for only when something depends on it:
//!
//! | When | Until the proof has come |
//! |---|---|
//! | The node has caught up on the word of neighbours that may all be liars. | The author is `incomplete`. |
//! | The node begins to take live an author that it took on a period. | The author's values are `delayed`. |
//! | A client reads an author that has a bridge. | The bridge's values are stale. |
//! | A client reads an author that has just come into reach. | The read waits briefly, to learn of a fast clock. |
//! | A read needs a later proof than the node has. | See [`completeness`](super::completeness). |
//! | Something is owed, and no neighbour's claim stands for it. | See [`lag`](super::lag). |
//!
//! When a whole fleet starts, every node needs every idle author's head. So a node that lacks many asks for a few at a time,
//! and for the rest only once a client reads them.
//!
//! The question travels as a [question about history](super::enquiry), which every release passes on. An author of
//! release 0.3.0 signs an empty page in answer. That proves that it can't give a head, and it is believed without one.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};
use tidewatch_fleet::{MemberId, MemberSet, Now, Timestamp, codec};

use super::Replica;
use super::enquiry::{HEADS_MAX, QUESTION_LASTS};
use crate::port::Routes;
use crate::sessions::Heard;
use crate::state::batch::Op;
use crate::state::contribution::Contribution;
use crate::state::facts::Fact;
use crate::state::snapshot::Snapshot;
use crate::state::vector::{KeyId, Place};
use crate::update::Composer;

/// A node ends a silent bridge's sessions within 15 s. With this, a dead bridge's values are stale within the minute.
pub(super) const PROOF_LASTS: Duration = Duration::from_secs(40);
/// This leaves time for a few tries before the last proof runs out.
const RENEW_AFTER: Duration = Duration::from_secs(20);
/// An author that can't give a head searches its disk for each answer, so it is asked again only after this long.
const RENEW_HEADLESS_AFTER: Duration = Duration::from_secs(600);
/// A snapshot that is dated further ahead than this proves nothing, since its author's clock is wrong.
const SKEW_MAX: Duration = Duration::from_secs(2);
/// A client that has read an author is likely to read it again, so proofs are renewed for this long.
const READ_LASTS: Duration = Duration::from_secs(120);
/// A proof that a read needs is asked for during so long, in case the client asks again.
const WANT_LASTS: Duration = Duration::from_secs(30);
/// Two satellite hops each way. A read waits no longer for a head, and then shows the doubt.
pub const PROOF_WAIT: Duration = Duration::from_secs(3);
/// An unanswered question is repeated after this many round trips, and then ever more rarely.
const RETRY_TRIPS: u32 = 5;
const RETRY_MIN: Duration = Duration::from_secs(2);
const RETRY_MAX: Duration = Duration::from_secs(8);
/// What a head takes on the link, with its packet. Heads take at most one part in so many of telemetry's share.
const HEAD_BYTES: usize = 256;
const HEADS_ONE_IN: usize = 4;
/// With more authors unproven than this, those that no client has read are asked at leisure: so many of them, so often.
const UNPROVEN_FEW: usize = 64;
const AT_LEISURE: usize = 8;
const LEISURE_EVERY: Duration = Duration::from_secs(2);
/// A head names at most this many streams in each of its lists.
const STREAMS_MAX: usize = 16;
/// An answer begins with this, unless it is an older release's empty page.
const HEAD_LABEL: &[u8] = b"head";
/// This key holds a fact from a recovering author's first batch until its first batch after it has caught up.
const RECOVERING: &str = "#recovering";

/// What an author says of itself.
#[derive(Debug, Serialize, Deserialize)]
struct Head {
    /// The end of each branch that its present key has saved, and of the batches that it has dated and is flushing.
    places: Vec<Place>,
    /// If it has only one branch, the last batch that changed an urgent key.
    urgent_sequence: Option<u64>,
    /// Its disk has failed or hangs, so it can't save that a session has ended.
    is_disk_stuck: bool,
    is_recovering: bool,
    /// Batches of its own, and the time now by the clock that dated them.
    clock: (Vec<Place>, Timestamp),
}

/// What this node is proved to hold of an author, as of some moment.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Proof {
    /// The urgent keys, and all other keys too unless the author is taken on a period.
    Urgent,
    /// All that the author had saved.
    Whole,
    /// Also all that it had dated and would save later. It was not recovering, and its disk was not stuck.
    Settled,
}

/// All times are uptimes of this node.
#[derive(Debug, Default)]
struct Author {
    /// This node holds all that the author had saved by then,
    whole_at: Option<Duration>,
    /// and all of its urgent keys as they were then.
    urgent_at: Option<Duration>,
    /// The same two, by proofs that the author gave when it was not recovering.
    sound: (Option<Duration>, Option<Duration>),
    /// The last [`Proof::Settled`].
    settled_at: Option<Duration>,
    /// Reads want an urgent proof and a settled proof as of these moments, until `wanted_until`.
    wanted: [Option<Duration>; 2],
    wanted_until: Duration,
    /// Its clock said no more than this when it was asked then. So no lead of that clock makes a late snapshot a proof.
    clock: Option<(Timestamp, Duration)>,
    is_disk_stuck: bool,
    /// Since when each of its heads has said that it is recovering.
    recovering_since: Option<Duration>,
    /// When the last snapshot came that said so too.
    wrote_recovering_at: Option<Duration>,
    /// When the question that it last answered was asked.
    answered_at: Option<Duration>,
    /// That answer was an older release's.
    is_headless: bool,
    /// The head in that answer, while this node holds less.
    owed: Option<Head>,
    owed_since: Option<Duration>,
    /// When it was last asked, and since when it has left every question unanswered.
    asked_at: Option<Duration>,
    silent_since: Option<Duration>,
    read_until: Duration,
    has_sessions: bool,
    /// Since when a read has been waiting for its head.
    awaited_since: Option<Duration>,
}

#[derive(Debug, Default)]
pub struct Heads {
    authors: BTreeMap<MemberId, Author>,
    /// The time of the current turn, and the uptime of the first.
    pub clock: Option<(Now, Duration)>,
    /// The authors that have not been proved since this start, if it caught up on weak evidence.
    pub unproven: MemberSet,
    caught_up_at: Option<Duration>,
    /// Those of many that clients have read, and when the last was added.
    hurried: (MemberSet, Duration),
    /// When to look through the others again.
    leisure_at: Duration,
    /// The authors that were taken on a period, each with the time from which it needs a proof.
    pub resumed: BTreeMap<MemberId, Duration>,
    /// The authors of which reads want a later proof.
    wanted: MemberSet,
    /// The authors that were out of reach when their last snapshots came, and have given no head since.
    second_hand: MemberSet,
    /// The authors that clients have read lately.
    read: MemberSet,
    /// The authors whose heads are ahead of what is held.
    pub owed: MemberSet,
}

impl Author {
    fn lacks_a_wanted_proof(&self) -> bool {
        self.urgent_at < self.wanted[0] || self.settled_at < self.wanted[1]
    }

    /// The earliest uptime at which it can have given this date.
    fn dated_at(&self, now: Now, date: Timestamp) -> Option<Duration> {
        let by_our_clock = now.uptime.checked_sub(now.wall.since(date))?;
        let Some((said, asked_at)) = self.clock else { return Some(by_our_clock) };
        let by_its_clock = (asked_at + date.since(said)).checked_sub(said.since(date))?;
        Some(by_our_clock.min(by_its_clock))
    }

    fn may_be_asked(&self, now: Duration, retry: Duration) -> bool {
        let back_off = |since: Duration| ((now - since) / 2).min(RETRY_MAX).max(retry);
        let wait = match self.silent_since {
            Some(since) => back_off(since),
            None if self.is_headless => RENEW_HEADLESS_AFTER,
            // A later head would only move the goal.
            None if self.owed.is_some() || self.is_disk_stuck => RENEW_AFTER,
            None => self.recovering_since.map_or(Duration::ZERO, back_off),
        };
        self.asked_at.is_none_or(|at| now >= at + wait)
    }

    fn list_is_proved_within(&self, now: Duration, span: Duration) -> bool {
        match self.answered_at.filter(|_| self.is_headless) {
            Some(at) => now < at + RENEW_HEADLESS_AFTER + span,
            None => !self.is_disk_stuck && self.urgent_at.is_some_and(|it| now < it + span),
        }
    }

    fn prove(&mut self, at: Duration, is_whole: bool, is_sound: bool) {
        self.urgent_at = self.urgent_at.max(Some(at));
        self.whole_at = self.whole_at.max(is_whole.then_some(at));
        if is_sound {
            self.sound = (self.sound.0.max(is_whole.then_some(at)), self.sound.1.max(Some(at)));
        }
    }
}

/// Adds to a batch that follows `tip` whether its author is recovering, if `tip` says otherwise.
pub(super) fn sign_recovery(tip: &Contribution, is_recovering: bool, composer: &mut Composer) {
    match (is_recovering, tip.entries_of(RECOVERING).len()) {
        (true, 0) => composer.note(RECOVERING, Fact::After(Vec::new())),
        (false, said @ 1..) => composer.push(RECOVERING, Op::Prune((0..).take(said).collect())),
        _ => {}
    }
}

impl Heads {
    pub fn begin_turn(&mut self, now: Now) {
        self.clock = Some((now, self.clock.map_or(now.uptime, |it| it.1)));
    }

    /// Since when the author's head has been ahead of what is held.
    pub fn owed_since(&self, author: MemberId) -> Option<Duration> {
        self.authors.get(&author)?.owed_since
    }

    pub fn proved_at(&self, author: MemberId, proof: Proof) -> Option<Duration> {
        let it = self.authors.get(&author)?;
        match proof {
            Proof::Urgent => it.urgent_at,
            Proof::Whole => it.whole_at,
            Proof::Settled => it.settled_at,
        }
    }

    /// Has the author asked for its head, until there is such a `proof` as of `since`.
    pub fn want(&mut self, now: Duration, author: MemberId, proof: Proof, since: Duration) {
        let it = self.of(author);
        let wanted = &mut it.wanted[usize::from(proof == Proof::Settled)];
        (*wanted, it.wanted_until) = (Some(since).max(*wanted), now + WANT_LASTS);
        self.wanted.insert(author);
    }

    /// False if the author has kept a reader waiting for so long already, or its answer would prove nothing.
    pub fn may_come(
        &self,
        now: Duration,
        author: MemberId,
        proof: Proof,
        patience: Duration,
    ) -> bool {
        let Some(it) = self.authors.get(&author) else { return true };
        let recovering_since = it.recovering_since.filter(|_| proof == Proof::Settled);
        let waits = [it.silent_since, it.owed_since, recovering_since];
        !(it.is_disk_stuck && proof == Proof::Settled)
            && waits.into_iter().flatten().all(|since| now < since + patience)
    }

    /// The author has come into reach. Questions that were lost while it was away say nothing of the next one.
    pub fn begin_afresh(&mut self, author: MemberId) {
        if let Some(it) = self.authors.get_mut(&author).filter(|it| it.silent_since.is_some()) {
            (it.asked_at, it.silent_since) = (None, None);
        }
    }

    /// A client reads one author, or all. Says whether heads that were left for later are now on their way.
    fn hurry(&mut self, now: Duration, of: Option<MemberId>) -> bool {
        let read = of.map_or(self.unproven.clone(), |it| MemberSet::from_iter([it]));
        let read = read.intersection(&self.unproven);
        let (hurried, since) = &mut self.hurried;
        if self.unproven.len() > UNPROVEN_FEW && !read.is_subset(hurried) {
            hurried.insert_all(&read);
            *since = now;
        }
        read.overlap(hurried) > 0 && now < *since + PROOF_WAIT
    }

    fn of(&mut self, author: MemberId) -> &mut Author {
        self.authors.entry(author).or_default()
    }
}

impl Replica {
    /// Notes that a client reads the `keys` that begin so, and has their authors asked for the proofs that it needs.
    /// Says whether the read should wait a moment for one.
    pub fn prove_authors(&mut self, now: Duration, keys: &str, heard: &Heard) -> bool {
        let owner = self.owner_of(keys);
        let snapshots = self.store.snapshots(owner);
        let writers = snapshots.filter(|it| owner.is_some() || it.has_keys_under(keys));
        let mut authors = MemberSet::from_iter(writers.map(|it| it.author));
        authors.remove(self.me);
        let mut should_wait = self.heads.hurry(now, owner);
        for author in authors.iter() {
            let has_sessions =
                heard.members.contains(author) && heard.lists_written.contains_key(&author);
            let it = self.heads.of(author);
            (it.read_until, it.has_sessions) = (now + READ_LASTS, has_sessions);
            let is_awaited = self.reader_needs_head(now, author, PROOF_LASTS);
            let since = &mut self.heads.of(author).awaited_since;
            *since = since.or(Some(now)).filter(|_| is_awaited);
            should_wait |= since.is_some_and(|it| now < it + PROOF_WAIT);
        }
        self.heads.read = self.heads.read.union(&authors);
        should_wait
    }

    /// Whether this node has only just caught up, and the heads that make its reads whole are on their way.
    pub fn awaits_heads(&self, now: Duration) -> bool {
        !self.heads.unproven.is_empty()
            && self.heads.caught_up_at.is_some_and(|it| now < it + PROOF_WAIT)
    }

    /// Whether this node is proved to hold the author's current list of sessions.
    pub(crate) fn holds_current_list(&self, now: Duration, author: MemberId) -> bool {
        self.heads.authors.get(&author).is_some_and(|it| {
            it.list_is_proved_within(now, PROOF_LASTS)
                && (!it.is_headless || self.is_proved(now, author, Proof::Urgent, now))
        })
    }

    /// For an author that can't give a head, the best evidence is that no neighbour has claimed more for a while.
    pub(super) fn is_proved(
        &self,
        now: Duration,
        author: MemberId,
        proof: Proof,
        since: Duration,
    ) -> bool {
        self.heads.proved_at(author, proof) >= Some(since)
            || self.heads.authors.get(&author).is_some_and(|it| it.is_headless)
                && !self.lag.behind.contains(author)
                && self.in_reach_since(author).is_some_and(|it| now >= it + self.cadence.patience())
    }

    /// A list of sessions needs a proof that is younger than `age_max`.
    fn reader_needs_head(&self, now: Duration, author: MemberId, age_max: Duration) -> bool {
        let Some((it, in_reach_since)) =
            self.heads.authors.get(&author).zip(self.in_reach_since(author))
        else {
            return false;
        };
        !it.is_headless && it.answered_at < Some(in_reach_since)
            || it.has_sessions && !it.list_is_proved_within(now, age_max)
    }

    pub(crate) fn unchecked_clocks(&self) -> MemberSet {
        self.heads
            .second_hand
            .iter()
            .filter(|&it| it != self.me && self.reach.of(it).is_none())
            .collect()
    }

    /// A snapshot has just been admitted.
    pub(super) fn prove_by_date(&mut self, snapshot: &Snapshot) {
        let (author, time) = (snapshot.author, snapshot.contribution.time);
        let second_hand = &mut self.heads.second_hand;
        _ = if self.reach.of(author).is_none() {
            second_hand.insert(author)
        } else {
            second_hand.remove(author)
        };
        let present_key = self.roster.active(author).map(|it| KeyId::of(&it.key));
        if let Some((now, _)) = self.heads.clock
            && present_key == Some(snapshot.key())
            && time <= now.wall.after(SKEW_MAX)
            && let Some(signed_at) = self.heads.of(author).dated_at(now, time)
        {
            // Only a node that has just started, or has a reader that wants a proof, asks whether a proof is sound.
            let is_asked = self.heads.caught_up_at.is_none()
                || self.heads.unproven.contains(author)
                || self.heads.wanted.contains(author);
            let is_sound = is_asked && snapshot.contribution.entries_of(RECOVERING).is_empty();
            let it = self.heads.of(author);
            it.is_disk_stuck &= Some(signed_at) < it.answered_at;
            it.wrote_recovering_at = (is_asked && !is_sound).then_some(now.uptime);
            it.prove(signed_at, true, is_sound);
            it.settled_at = it.settled_at.max(it.clock.and(is_sound.then_some(signed_at)));
        }
    }

    /// This node's answer to a question for its head.
    pub(super) fn own_head(&self, now: Duration) -> Vec<u8> {
        let key = self.roster.get(self.me).map(|it| KeyId::of(&it.key));
        let branches = self.store.snapshots(Some(self.me)).filter(|it| Some(it.key()) == key);
        let mut clock = self.own_clock(now);
        clock.0.drain(..clock.0.len().saturating_sub(STREAMS_MAX));
        let is_disk_stuck = self.is_disk_stuck(now);
        let saved = branches.map(|it| it.seal.place).take(STREAMS_MAX);
        let head = Head {
            places: saved.chain(self.writer.unsaved_end().filter(|_| !is_disk_stuck)).collect(),
            urgent_sequence: self.plain_branch(self.me).map(Snapshot::urgent_sequence),
            is_disk_stuck,
            is_recovering: !self.readiness.has_caught_up(),
            clock,
        };
        codec::encode_onto(&head, HEAD_LABEL.into())
    }

    /// `answer` bears the author's signature, for a question of ours that was asked at `asked_at`.
    pub(super) fn take_head(&mut self, author: MemberId, asked_at: Duration, answer: &[u8]) {
        let head: Option<Head> =
            answer.strip_prefix(HEAD_LABEL).and_then(|it| codec::decode(it).ok());
        let Some((now, _)) = self.heads.clock else { return };
        let it = self.heads.of(author);
        if it.answered_at > Some(asked_at) {
            return;
        }
        (it.answered_at, it.silent_since) = (Some(asked_at), None);
        it.is_headless = head.is_none();
        it.is_disk_stuck = head.as_ref().is_some_and(|it| it.is_disk_stuck);
        let is_recovering = head.as_ref().is_some_and(|it| it.is_recovering);
        it.recovering_since = it.recovering_since.or(Some(asked_at)).filter(|_| is_recovering);
        it.clock = head.as_ref().map(|it| (it.clock.1, asked_at));
        if let Some(head) = &head {
            self.hear_clock(now, author, head.clock.clone());
            self.take_backlog(now.uptime, Some(author));
        }
        let it = self.heads.of(author);
        (it.owed, it.owed_since) = (head, it.owed_since.or(Some(asked_at)));
        self.heads.owed.insert(author);
        self.heads.second_hand.remove(author);
    }

    pub(super) fn review_heads(&mut self, now: Duration, routes: &Routes) {
        self.settle_owed_heads(now);
        let unproven = self.review_unproven(now, routes);
        let (mut resumed, has_spread) =
            (std::mem::take(&mut self.heads.resumed), self.has_spread(now));
        resumed.retain(|&author, &mut since| {
            // What others hold under a retired key is shut out until it is vouched for.
            self.retired.retired_at.get(&author).is_some_and(|&at| !has_spread(at))
                || self.roster.active(author).is_some() && !self.is_whole_since(now, author, since)
        });
        self.heads.resumed = resumed;
        self.ask_for_heads(now, routes, unproven);
    }

    /// For an author that can't give a head, the best evidence is that no neighbour claims more.
    fn is_whole_since(&self, now: Duration, author: MemberId, since: Duration) -> bool {
        self.heads.authors.get(&author).is_some_and(|it| {
            it.whole_at >= Some(since)
                || it.is_headless
                    && self.claims.get(author).is_none()
                    && now >= since + self.cadence.patience()
        })
    }

    fn settle_owed_heads(&mut self, now: Duration) {
        for author in self.heads.owed.clone().iter() {
            let (store, it) = (&self.store, self.heads.of(author));
            if let Some((head, asked_at)) = it.owed.as_ref().zip(it.answered_at) {
                let is_whole = head.places.iter().all(|&at| store.holding(author).covers(at));
                let stream = store.sole_branch(author).map(|it| it.seal.place.start);
                let has_urgent_keys = stream == head.places.first().map(|it| it.start)
                    && head.urgent_sequence.is_some_and(|it| it <= store.urgent_reach(author));
                let (is_sound, is_flushing) = (!head.is_recovering, !head.is_disk_stuck);
                if is_whole || has_urgent_keys {
                    it.prove(asked_at, is_whole, is_sound);
                }
                if is_whole && is_sound {
                    it.settled_at = it.settled_at.max(is_flushing.then_some(asked_at));
                    self.lag.refute(now, author, asked_at, store);
                }
                let is_met = is_whole || has_urgent_keys && self.tiers.periodic.contains(author);
                // A later snapshot that lacks it shows that the author has lost it too.
                let is_void = it.whole_at > Some(asked_at + RENEW_AFTER);
                it.owed.take_if(|_| is_met || is_void || self.roster.active(author).is_none());
            }
            if it.owed.is_none() {
                it.owed_since = None;
                self.heads.owed.remove(author);
            }
        }
    }

    /// Gives the unproven authors that may be asked in this turn.
    fn review_unproven(&mut self, now: Duration, routes: &Routes) -> MemberSet {
        if self.heads.caught_up_at.is_none() && self.readiness.has_caught_up() {
            self.heads.caught_up_at = Some(now);
            if self.readiness.rests_on_hearsay {
                self.heads.unproven = self.roster.all_active().map(|it| it.0).collect();
            }
        }
        let Heads { unproven, hurried, leisure_at, .. } = &mut self.heads;
        // Their alarms are delayed until they have answered.
        hurried.0.insert_all(&self.store.set_back);
        let is_time = now >= *leisure_at;
        if unproven.len() > UNPROVEN_FEW && !is_time && unproven.overlap(&hurried.0) == 0 {
            return MemberSet::new();
        }
        self.drop_proved(now, routes);
        let Heads { authors, unproven, hurried, leisure_at, .. } = &mut self.heads;
        let is_writing = |author: &_| {
            let wrote_at = authors.get(author).and_then(|it| it.wrote_recovering_at);
            wrote_at.is_some_and(|it| now < it + self.cadence.quiet.max(RETRY_MAX))
        };
        let idle = MemberSet::from_iter(unproven.iter().filter(|it| !is_writing(it)));
        if unproven.len() <= UNPROVEN_FEW {
            return idle;
        }
        let mut chosen = idle.intersection(&hurried.0);
        if is_time {
            *leisure_at = now + LEISURE_EVERY;
            let rest = idle.difference(&chosen);
            chosen.extend(
                rest.iter()
                    .filter(|&it| routes.reaches(it))
                    .choose_multiple(&mut self.rng, AT_LEISURE),
            );
        }
        chosen
    }

    /// A live node hears a quorum, so that many must answer. The rest need not while they are dark.
    fn drop_proved(&mut self, now: Duration, routes: &Routes) {
        let Some((_, started_at)) = self.heads.clock.filter(|_| !self.heads.unproven.is_empty())
        else {
            return;
        };
        let members = MemberSet::from_iter(self.roster.all_active().map(|it| it.0));
        let is_proved = |author| {
            let Some(it) = self.heads.authors.get(&author) else { return author == self.me };
            let (whole_at, urgent_at) = it.sound;
            author == self.me
                || whole_at >= Some(started_at)
                || it.is_headless && self.is_whole_since(now, author, started_at)
                || self.tiers.periodic.contains(author) && urgent_at >= Some(started_at)
        };
        let mut unproven = self.heads.unproven.intersection(&members);
        unproven = unproven.iter().filter(|&it| !is_proved(it)).collect();
        if self.roster.weight_of(&members.difference(&unproven)) >= self.roster.quorum() {
            unproven = unproven.iter().filter(|&it| routes.reaches(it)).collect();
        }
        self.heads.unproven = unproven;
    }

    /// How many questions the link has room for at a time.
    pub(super) fn heads_allowed(&self) -> usize {
        (self.cadence.bytes_in(QUESTION_LASTS) / HEADS_ONE_IN / HEAD_BYTES).max(1)
    }

    /// Those that were asked longest ago go first, so silent authors can't use up the allowance.
    fn ask_for_heads(&mut self, now: Duration, routes: &Routes, unproven: MemberSet) {
        let Heads { authors, read, wanted: for_reads, resumed, owed, .. } = &mut self.heads;
        *read = read.iter().filter(|it| now < authors[it].read_until).collect();
        *for_reads = for_reads.iter().filter(|it| now < authors[it].wanted_until).collect();
        let mut wanted = unproven.union(owed);
        wanted.extend(for_reads.iter().filter(|it| authors[it].lacks_a_wanted_proof()));
        let is_unanswered = |&(author, since): &(MemberId, Duration)| {
            authors
                .get(&author)
                .is_none_or(|it| it.answered_at < Some(since) || it.recovering_since.is_some())
        };
        wanted.extend(self.lag.unclaimed(now).filter(is_unanswered).map(|it| it.0));
        let is_unproved = |&(author, &since): &(&MemberId, &Duration)| {
            authors.get(author).is_none_or(|it| it.whole_at < Some(since))
        };
        wanted.extend(resumed.iter().filter(is_unproved).map(|it| *it.0));
        let read = self.heads.read.iter().filter(|author| {
            let it = &self.heads.authors[author];
            let settled_at = it.answered_at.filter(|_| it.recovering_since.is_none());
            self.reader_needs_head(now, *author, RENEW_AFTER)
                || settled_at < self.lag.doubted_since(now, *author)
        });
        wanted.extend(read);

        let retry = (self.cadence.round_trip * RETRY_TRIPS).max(RETRY_MIN);
        let due = wanted.iter().filter(|&it| self.in_reach_since(it).is_some() && it != self.me);
        let due = due.filter_map(|author| match self.heads.authors.get(&author) {
            Some(it) => it.may_be_asked(now, retry).then_some((it.asked_at, author)),
            None => Some((None, author)),
        });
        let mut due = Vec::from_iter(due);
        if due.is_empty() {
            return;
        }
        due.sort_unstable();
        let allowed = self.heads_allowed().min(HEADS_MAX * routes.ready.len());
        let room = allowed.saturating_sub(self.enquiries.heads_of(self.me));
        for (_, author) in due.into_iter().take(room) {
            let it = self.heads.of(author);
            let is_retry = it.silent_since.is_some();
            (it.asked_at, it.silent_since) = (Some(now), it.silent_since.or(Some(now)));
            self.ask_for_head(now, author, is_retry);
        }
    }
}
