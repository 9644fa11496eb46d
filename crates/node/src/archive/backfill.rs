//! Closing the archive's gaps from neighbours, and helping them close theirs.
//!
//! Each neighbour has a few questions of ours at most, and each answer is checked on its own, so a
//! liar or a dropped link costs one turn and nothing that was fetched before. Lookups by id go
//! first, since this node's own proposals wait on them; then what clients asked for; then the
//! rest, newest first. That sweep uses only what the links at both ends have to spare.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use rangemap::RangeSet;
use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Epoch, Hash, MemberId, MemberSet, Now, codec};
use tidewatch_ledger::merkle::Subtree;
use tidewatch_ledger::{Entry, Succession};
use tidewatch_mesh::{Capacity, Class};

use super::excerpt::{EXCERPT_LEVEL_MAX, Excerpt, Rejection};
use super::throttle::Throttle;
use super::{Archive, Packed};
use crate::Lane;
use crate::wire::{self, Post};

/// With one neighbour at once. Five neighbours can then fill the sweep's share of a geo link.
const QUESTIONS_MAX: usize = 5;
/// On a faster link, this is what bounds the CPU that the sweep takes at both ends.
const QUESTIONS_A_TICK_MAX: usize = 2;
/// Urgent answers go ahead of observed state, so a liar may get no more of the link by asking.
const URGENT_SHARE: u64 = 8;
/// What pacing expects an entry to weigh, until answers have shown.
const ENTRY_BYTES_GUESS: u64 = 120;
const HASH_BYTES: u64 = 33;

/// A busy neighbour answers only when its link has room, which may take a while.
const PATIENCE: Duration = Duration::from_secs(10);
const REST_AFTER_LACKING: Duration = Duration::from_millis(500);
const REST_AFTER_SILENCE: Duration = Duration::from_secs(10);
const REST_AFTER_LYING: Duration = Duration::from_secs(120);

/// Of one lookup or wanted range. A silent neighbour must not hold a client up for all `PATIENCE`.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(2);

/// Reads back about a million entries a day.
const SCRUB_EVERY: Duration = Duration::from_secs(5);
const SCRUB_ENTRIES: u64 = 64;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ask {
    Entries(Subtree),
    /// The same, for a client that is waiting.
    Awaited(Subtree),
    Entry(Hash),
    Succession(Epoch),
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// With how many steps of the climb the asker needs hashes for.
    Ask(Ask, u8),
    Excerpt(Packed),
    Succession(Box<Succession>),
    Lacking(Ask),
}

#[derive(Default)]
struct Neighbour {
    /// Oldest first.
    asked: Vec<(Ask, Duration)>,
    free_at: Duration,
    /// Each miss halves what we ask of it, since it may hold a part, and doubles its rest, since it
    /// may have the same gap.
    misses: u8,
}

impl Neighbour {
    fn is_free(&self, now: Duration) -> bool {
        self.free_at <= now && self.asked.len() < if self.misses == 0 { QUESTIONS_MAX } else { 1 }
    }

    fn take_question(&mut self, is_answered: impl Fn(Ask) -> bool) -> Option<Ask> {
        let at = self.asked.iter().position(|&(ask, _)| is_answered(ask))?;
        Some(self.asked.remove(at).0)
    }
}

pub(crate) struct Backfill {
    capacity: Capacity,
    neighbours: BTreeMap<MemberId, Neighbour>,
    /// Oldest first.
    questions: VecDeque<(MemberId, Ask, u8)>,
    throttle: Throttle,
    /// On the wire, lately.
    entry_bytes: u64,
    next_urgent_at: Duration,
    /// The sweep goes down from here, and starts again from the top, so that an entry which no
    /// neighbour holds blocks no other.
    sweep_below: u64,
    next_scrub_at: Duration,
    next_look_at: Duration,
}

impl Backfill {
    pub fn new(capacity: Capacity) -> Backfill {
        Backfill {
            capacity,
            neighbours: BTreeMap::new(),
            questions: VecDeque::new(),
            throttle: Throttle::new(capacity.down_bits_s),
            entry_bytes: ENTRY_BYTES_GUESS,
            next_urgent_at: Duration::ZERO,
            sweep_below: 0,
            next_scrub_at: Duration::ZERO,
            next_look_at: Duration::ZERO,
        }
    }

    /// Returns the entries that the message brought.
    pub fn receive(
        &mut self,
        now: Now,
        archive: &mut Archive,
        peer: MemberId,
        message: Message,
    ) -> Vec<Entry> {
        if let Message::Ask(ask, steps) = message {
            let mut theirs = self.questions.iter().enumerate().filter(|(_, it)| it.0 == peer);
            if let Some((oldest, _)) = theirs.nth_back(QUESTIONS_MAX - 1) {
                self.questions.remove(oldest);
            }
            self.questions.push_back((peer, ask, steps));
            return Vec::new();
        }
        let bytes = codec::encoded_len(&message) as u64;
        let Some(neighbour) = self.neighbours.get_mut(&peer).filter(|it| !it.asked.is_empty())
        else {
            return Vec::new();
        };
        let Some((ask, outcome)) = archive.take_answer(message, neighbour) else {
            return Vec::new();
        };
        if let Some(subtree) = ask.subtree() {
            neighbour.misses = match outcome {
                Ok(_) => neighbour.misses.saturating_sub(1),
                Err(_) => EXCERPT_LEVEL_MAX.min(neighbour.misses + 1),
            };
            if outcome.is_ok() && subtree.level == EXCERPT_LEVEL_MAX {
                let lately = bytes.div_ceil(1 << subtree.level).min(2 * self.entry_bytes);
                self.entry_bytes = (self.entry_bytes + lately).div_ceil(2);
            }
        }
        let rest = match outcome {
            Ok(_) => Duration::ZERO,
            Err(Rejection::Unanchored) => REST_AFTER_LACKING * (1 << neighbour.misses),
            Err(Rejection::False) => REST_AFTER_LYING,
        };
        neighbour.free_at = neighbour.free_at.max(now.uptime + rest);
        outcome.unwrap_or_default()
    }

    /// For what all but answers have lately taken of the downlink.
    pub fn make_way_for(&mut self, bits_s: u64) {
        self.throttle.others_bits_s = bits_s;
    }

    /// Whether an answer that is on its way may be one that somebody is waiting for.
    pub fn is_awaiting(&self) -> bool {
        self.neighbours.values().flat_map(|it| &it.asked).any(|(ask, _)| ask.is_urgent())
    }

    /// What a client waits for goes on regardless.
    pub fn set_yielding(&mut self, is_yielding: bool) {
        self.throttle.is_yielding = is_yielding;
    }

    /// True every so often: the time for the node to want again what it still lacks.
    pub fn is_time_to_look(&mut self, now: Duration) -> bool {
        let is_time = now >= self.next_look_at;
        if is_time {
            self.next_look_at = now + ASK_AGAIN_AFTER;
        }
        is_time
    }

    /// Whether each of these has lacked what it was asked for, down to single entries.
    pub fn has_exhausted(&self, peers: &MemberSet) -> bool {
        let misses = |peer| self.neighbours.get(&peer).map_or(0, |it| it.misses);
        peers.iter().all(|peer| misses(peer) == EXCERPT_LEVEL_MAX)
    }

    /// At the pace of our questions, if the neighbours keep up.
    pub fn time_to_fetch(&self, entries: u64) -> Duration {
        time_for(entries * self.entry_bytes, self.throttle.bits_s())
    }

    pub fn tick(&mut self, archive: &mut Archive, neighbours: &MemberSet, post: &mut Post) {
        self.scrub(post.now, archive);
        (0..QUESTIONS_A_TICK_MAX).for_each(|_| self.ask(archive, neighbours, post));
        while let Some(at) = self.next_to_answer(post)
            && let Some((peer, ask, steps)) = self.questions.remove(at)
        {
            let answer = archive.answer(ask, steps).unwrap_or(Message::Lacking(ask));
            if ask.is_urgent() {
                let bytes = codec::encoded_len(&answer) as u64;
                let share = time_for(bytes, self.capacity.up_bits_s / URGENT_SHARE);
                self.next_urgent_at = post.now.uptime + share;
            }
            post.send(peer, Lane::Bulk, &wire::Message::Archive(answer));
        }
    }

    fn next_to_answer(&self, post: &mut Post) -> Option<usize> {
        let may_hurry = post.now.uptime >= self.next_urgent_at;
        let urgent = self.questions.iter().position(|(_, ask, _)| may_hurry && ask.is_urgent());
        let urgent = urgent.filter(|_| post.has_room(Class::DecisionCatchUp));
        urgent.or_else(|| post.has_room(Class::History).then_some(0))
    }

    /// Goes by the wall clock, so that a node which restarts often still covers the whole order.
    fn scrub(&mut self, now: Now, archive: &mut Archive) {
        archive.go_on_with_census();
        if now.uptime >= self.next_scrub_at {
            self.next_scrub_at = now.uptime + SCRUB_EVERY;
            let (turn, end) =
                (now.wall.0 / SCRUB_EVERY.as_millis() as u64, archive.positions().end);
            let stretches = end.div_ceil(SCRUB_ENTRIES).next_power_of_two();
            let first = turn % stretches * SCRUB_ENTRIES + 1;
            archive.scrub(first..end.min(first + SCRUB_ENTRIES));
        }
    }

    fn ask(&mut self, archive: &mut Archive, neighbours: &MemberSet, post: &mut Post) {
        let now = post.now.uptime;
        if !self.throttle.may_ask(now, archive.is_awaited()) || archive.is_content() {
            return;
        }
        self.neighbours.retain(|&peer, it| neighbours.contains(peer) || it.free_at > now);
        for peer in neighbours.iter() {
            let neighbour = self.neighbours.entry(peer).or_default();
            if neighbour.asked.first().is_some_and(|(_, since)| now > *since + PATIENCE) {
                neighbour.asked.clear();
                neighbour.free_at = neighbour.free_at.max(now + REST_AFTER_SILENCE);
            }
        }
        let free = self.neighbours.iter().filter(|(_, it)| it.is_free(now));
        let idlest = free.min_by_key(|(_, it)| (it.asked.len(), it.free_at));
        let Some((&peer, neighbour)) = idlest else { return };
        let is_awaited = archive.is_awaited();
        let ask = self.choose(now, archive, EXCERPT_LEVEL_MAX - neighbour.misses, !is_awaited);
        let Some(ask) = ask else { return };
        let (entries, steps) = match ask.subtree() {
            Some(subtree) => (1 << subtree.level, archive.steps_needed(subtree)),
            None => (1, u8::MAX),
        };
        let path: u64 = archive.positions().end.ilog2().min(steps.into()).into();
        // The hashes of a full excerpt are counted in with its entries.
        let path = if entries == 1 << EXCERPT_LEVEL_MAX { 0 } else { path };
        self.throttle.asked(entries * self.entry_bytes + path * HASH_BYTES);
        self.neighbours.entry(peer).or_default().asked.push((ask, now));
        post.send(peer, Lane::Control, &wire::Message::Archive(Message::Ask(ask, steps)));
    }

    /// A want is dropped once it is asked. Whoever still needs it will want it again.
    fn choose(
        &mut self,
        now: Duration,
        archive: &mut Archive,
        level: u8,
        may_sweep: bool,
    ) -> Option<Ask> {
        let asked = || self.neighbours.values().flat_map(|neighbour| &neighbour.asked).copied();
        let fresh = || asked().filter(|(_, since)| now < *since + ASK_AGAIN_AFTER).map(|it| it.0);
        let lookups = std::iter::from_fn(|| archive.wanted_ids.pop_front().map(Ask::Entry));
        let succession = std::iter::from_fn(|| archive.wanted_succession.take());
        let mut single = lookups.chain(succession.map(Ask::Succession));
        if let Some(ask) = single.find(|ask| fresh().all(|under_way| under_way != *ask)) {
            return Some(ask);
        }

        fresh().filter_map(Ask::positions).for_each(|positions| archive.wanted.remove(positions));
        if let Some(wanted) = archive.wanted.first().cloned() {
            let subtree = widest(wanted.start, &wanted, level);
            archive.wanted.remove(positions(subtree));
            return Some(Ask::Awaited(subtree));
        }
        // A want that is already under way must not lend the sweep its pace.
        if !may_sweep {
            return None;
        }

        let mut covered: RangeSet<u64> = archive.held.clone();
        covered.extend(asked().filter_map(|(ask, _)| ask.positions()));
        let last_gap = |end| covered.gaps(&(1..end)).last();
        let gap =
            last_gap(self.sweep_below.max(1)).or_else(|| last_gap(archive.positions().end))?;
        let subtree = widest(gap.end - 1, &gap, level);
        self.sweep_below = positions(subtree).start;
        Some(Ask::Entries(subtree))
    }
}

fn time_for(bytes: u64, bits_s: u64) -> Duration {
    Duration::from_micros(bytes * 8 * 1_000_000 / bits_s.max(1))
}

/// The widest subtree of at most `level` that holds `position` and lies `within` a range.
fn widest(position: u64, within: &Range<u64>, level: u8) -> Subtree {
    let leaf = Subtree::leaf(position);
    let fits = |it: &Subtree| it.level <= level && positions(*it).start >= within.start;
    leaf.lineage(within.end - 1).take_while(fits).last().unwrap_or(leaf)
}

fn positions(subtree: Subtree) -> Range<u64> {
    *subtree.positions().start()..subtree.positions().end() + 1
}

impl Ask {
    /// What a crew or a screen waits for, or a newcomer's way in, can't wait for an idle link.
    fn is_urgent(self) -> bool {
        !matches!(self, Ask::Entries(_))
    }

    fn subtree(self) -> Option<Subtree> {
        match self {
            Ask::Entries(subtree) | Ask::Awaited(subtree) => Some(subtree),
            Ask::Entry(_) | Ask::Succession(_) => None,
        }
    }

    fn positions(self) -> Option<Range<u64>> {
        self.subtree().map(positions)
    }

    fn is_met_by(self, excerpt: &Excerpt) -> bool {
        match self {
            Ask::Entries(subtree) | Ask::Awaited(subtree) => excerpt.subtree == subtree,
            Ask::Entry(id) => matches!(&excerpt.entries[..], [only] if only.proposal.id() == id),
            Ask::Succession(_) => false,
        }
    }
}

impl Archive {
    fn is_awaited(&self) -> bool {
        !self.wanted.is_empty() || !self.wanted_ids.is_empty() || self.wanted_succession.is_some()
    }

    fn is_content(&self) -> bool {
        !self.is_awaited() && self.missing() == 0
    }

    fn answer(&self, ask: Ask, steps: u8) -> Option<Message> {
        let excerpt = |subtree| Some(Message::Excerpt(Packed::of(&self.excerpt(subtree, steps)?)));
        match ask {
            Ask::Entries(subtree) | Ask::Awaited(subtree) => excerpt(subtree),
            Ask::Entry(id) => excerpt(Subtree::leaf(self.entry(&id)?.position)),
            Ask::Succession(epoch) => self.succession(epoch).map(Box::new).map(Message::Succession),
        }
    }

    /// Gives the question that `message` answers, and the entries that it brought.
    fn take_answer(
        &mut self,
        message: Message,
        from: &mut Neighbour,
    ) -> Option<(Ask, Result<Vec<Entry>, Rejection>)> {
        Some(match message {
            Message::Ask(..) => return None,
            Message::Lacking(ask) => {
                (from.take_question(|it| it == ask)?, Err(Rejection::Unanchored))
            }
            Message::Succession(succession) => (
                from.take_question(|it| it == Ask::Succession(succession.epoch()))?,
                self.restore(&succession).map(|()| Vec::new()),
            ),
            Message::Excerpt(packed) => {
                let excerpt = packed.unpack::<Excerpt>();
                let ask = from.take_question(|ask| excerpt.iter().any(|it| ask.is_met_by(it)));
                match (ask, excerpt) {
                    (Some(ask), Some(it)) => (ask, self.absorb(&it).map(|()| it.entries)),
                    // Unpacking is work, so even a stray answer uses up a question.
                    _ => (from.take_question(|_| true)?, Err(Rejection::Unanchored)),
                }
            }
        })
    }

    fn restore(&mut self, succession: &Succession) -> Result<(), Rejection> {
        let roster = self.roster_of(succession.epoch()).ok_or(Rejection::Unanchored)?;
        succession.follow(&self.notary, &roster).map_err(|_| Rejection::False)?;
        self.succeed(succession);
        Ok(())
    }
}
