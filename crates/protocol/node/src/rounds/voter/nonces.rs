//! The nonces that are waiting to be carried, this node's and others'.
//!
//! A nonce takes the two hops of the grid, so that whoever next lists or stands has it. While proposals
//! keep a large fleet busy, its second hop is only to those, unless it has had to be sent again. It is not
//! signed, since a false one proves nothing to anyone. Each neighbour has its own places for those that
//! it brings, and neighbours take turns in a load. So a liar can crowd out only what it passes on itself.
//!
//! A node whose nonces are not carried that way also *floods its nonce*, by the slow path. It goes
//! on until the grid has been seen to carry several in a row, or it would lapse each time that it
//! had been heard.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{MemberId, MemberSet, Round};
use tidewatch_order::{LISTERS, View};

use crate::Payload;
use crate::agreement::payload::FreshnessNonce;

/// A whole line may be back from a cut.
const PER_NEIGHBOUR_MAX: usize = 64;
/// Its author has sent it again long before this, if it still wants it.
const LIFE_ROUNDS: u8 = 12;
/// The least time between one author's nonces. Relays allow half of it, for uneven delays.
const GAP: Duration = Duration::from_millis(500);
/// Usually a quorum has cited it by then.
const AGAIN_ROUNDS: u32 = 5;
/// Nor does it wait longer for rounds that it may not be seeing, or four times that if it has seen one.
const AGAIN_AFTER: Duration = Duration::from_secs(4);

/// One author's repeats go to everyone no more often than this.
const REPEAT_GAP: Duration = Duration::from_secs(20);

/// A node floods its nonce once it has waited in vain for this long, and for so many rounds,
const PLEAD_AFTER: (Duration, u32) = (Duration::from_secs(12), 4);
/// and until the grid has carried so many in a row.
const PLEAD_UNTIL_CARRIED: u8 = 8;

/// Reads may have several of a node's own on their way at once.
const RECENT_MAX: usize = 32;

/// To whom a nonce is to be passed on.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Audience {
    Nobody,
    /// Those who are soon to list or stand.
    Carriers,
    Everyone,
}

/// A nonce, as it travels.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    pub author: MemberId,
    /// Its author is linked to too few of its relays, so it takes a hop more.
    pub is_remote: bool,
    /// No crew waits for it, so an idle fleet rests on.
    pub is_routine: bool,
    pub nonce: FreshnessNonce,
}

#[derive(Default)]
pub(crate) struct FreshnessNonces {
    /// Proposals are waiting, so no nonce need wake the fleet.
    pub is_fleet_busy: bool,
    now: Duration,
    own: Option<Own>,
    /// Its own since the last that was carried, oldest first.
    recent: Vec<FreshnessNonce>,
    pub is_own_routine: bool,
    sent_at: Option<Duration>,
    /// By the neighbour that brought them, oldest first.
    held: BTreeMap<MemberId, Vec<Waiting>>,
    /// Those that came signed, by author.
    flooded: BTreeMap<MemberId, Waiting>,
    /// Since when none of its own has been carried, though one was out, and for how many rounds.
    unheard: Option<(Duration, u32)>,
    /// How many more the grid must carry before it stops flooding.
    pleads_for: u8,
    /// As of this round. They take ten rankings of the roster to find.
    carriers: Option<MemberSet>,
}

struct Own {
    nonce: FreshnessNonce,
    /// For how many rounds it has been out, if it has been sent.
    rounds: Option<u32>,
    is_carried: bool,
}

struct Waiting {
    mark: Mark,
    came_at: Duration,
    may_repeat_at: Duration,
    rounds: u8,
}

impl FreshnessNonces {
    pub fn set_own(&mut self, nonce: Option<FreshnessNonce>) {
        if nonce != self.own.as_ref().map(|own| own.nonce) {
            self.own = nonce.map(|nonce| Own { nonce, rounds: None, is_carried: false });
            self.recent.extend(nonce);
            self.recent.drain(..self.recent.len().saturating_sub(RECENT_MAX));
        }
    }

    /// This node's nonce, if it is time to send it. To be called on each tick.
    pub fn due(&mut self, now: Duration, has_neighbours: bool) -> Option<FreshnessNonce> {
        self.now = now;
        let own = self.own.as_mut().filter(|own| !own.is_carried && has_neighbours)?;
        let is_out = own.rounds.is_some_and(|rounds| rounds < AGAIN_ROUNDS);
        let again_after = AGAIN_AFTER * if own.rounds > Some(0) { 4 } else { 1 };
        let gap = if is_out { again_after } else { GAP };
        self.sent_at.is_none_or(|at| now >= at + gap).then(|| {
            (own.rounds, self.sent_at) = (Some(0), Some(now));
            own.nonce
        })
    }

    /// What this node is to flood, if anything. One that `is_away` can't tell what is
    /// carried, and one that `is_unfed` need not wait to find that the grid fails it.
    pub fn overdue(&mut self, is_away: bool, is_unfed: bool) -> Option<FreshnessNonce> {
        let own = self.own.as_ref().filter(|own| !own.is_carried);
        self.unheard = own.filter(|_| !is_away).and(self.unheard.or(Some((self.now, 0))));
        let (since, rounds) = self.unheard.unwrap_or((self.now, 0));
        if is_unfed || self.now >= since + PLEAD_AFTER.0 && rounds >= PLEAD_AFTER.1 {
            self.pleads_for = PLEAD_UNTIL_CARRIED;
        }
        own.filter(|_| self.pleads_for > 0).map(|own| own.nonce.flooded())
    }

    pub fn take_flooded(&mut self, mark: Mark) {
        let waiting = Waiting { mark, came_at: self.now, may_repeat_at: self.now, rounds: 0 };
        self.flooded.insert(mark.author, waiting);
    }

    /// It replaces its author's last.
    pub fn take(&mut self, from: MemberId, mark: Mark) -> Audience {
        let (held, now) = (self.held.entry(from).or_default(), self.now);
        let mut new = Waiting { mark, came_at: now, may_repeat_at: now, rounds: 0 };
        let mut is_repeat = false;
        match held.iter().position(|it| it.mark.author == mark.author) {
            Some(at) if now >= held[at].came_at + GAP / 2 => {
                is_repeat = held[at].mark == mark && now >= held[at].may_repeat_at;
                new.may_repeat_at =
                    if is_repeat { now + REPEAT_GAP } else { held[at].may_repeat_at };
                held[at] = new;
            }
            None if held.len() < PER_NEIGHBOUR_MAX => held.push(new),
            _ => return Audience::Nobody,
        }
        if self.is_fleet_busy && !is_repeat { Audience::Carriers } else { Audience::Everyone }
    }

    pub fn carriers(&mut self, view: &View<Payload>) -> &MemberSet {
        self.carriers.get_or_insert_with(|| carriers(view))
    }

    pub fn next_round(&mut self, carried: &BTreeSet<FreshnessNonce>) {
        self.carriers = None;
        if let Some(own) = &mut self.own {
            own.rounds = own.rounds.map(|rounds| rounds.saturating_add(1));
            own.is_carried |= carried.contains(&own.nonce);
        }
        self.unheard.iter_mut().for_each(|(_, rounds)| *rounds += 1);
        let is_carried =
            |it: &FreshnessNonce| carried.contains(it) || carried.contains(&it.flooded());
        if let Some(at) = self.recent.iter().rposition(is_carried) {
            let nonce = self.recent[at];
            self.pleads_for = match carried.contains(&nonce) {
                true => self.pleads_for.saturating_sub(1),
                // Anyone who has seen a nonce can put the other in a load.
                false => PLEAD_UNTIL_CARRIED * self.pleads_for.min(1),
            };
            self.own.iter_mut().for_each(|own| own.is_carried |= own.nonce == nonce);
            self.recent.drain(..=at);
            self.unheard = None;
        }
        let stays = |it: &mut Waiting| {
            it.rounds += 1;
            it.rounds < LIFE_ROUNDS && !carried.contains(&it.mark.nonce)
        };
        self.flooded.retain(|_, it| stays(it));
        self.held.retain(|_, held| {
            held.retain_mut(stays);
            !held.is_empty()
        });
    }

    /// Whether there are any to carry.
    pub fn are_held(&self) -> bool {
        !self.held.is_empty()
            || !self.flooded.is_empty()
            || self.own.as_ref().is_some_and(|own| !own.is_carried)
    }

    /// Whether the fleet is to hurry for any.
    pub fn are_waiting(&self) -> bool {
        self.held.values().flatten().chain(self.flooded.values()).any(|it| !it.mark.is_routine)
            || !self.is_own_routine && self.own.as_ref().is_some_and(|own| !own.is_carried)
    }

    /// At most so many: this node's, and then each neighbour's in turn. A flooded nonce is in the first turn.
    /// Those that are `underway` in other loads come last, or a crowd would get one load's room in three rounds.
    pub fn to_carry(
        &self,
        count: usize,
        underway: &BTreeSet<FreshnessNonce>,
    ) -> Vec<FreshnessNonce> {
        let turns = self.held.values().flat_map(|held| held.iter().enumerate());
        let mut turns = Vec::from_iter(turns.chain(self.flooded.values().map(|it| (0, it))));
        let is_crowd = turns.len() > count;
        turns.sort_by_cached_key(|(turn, it)| {
            (is_crowd && underway.contains(&it.mark.nonce), *turn, it.came_at)
        });
        let own = self.own.iter().filter(|own| !own.is_carried).map(|own| own.nonce);
        let mut chosen = Vec::new();
        for nonce in own.chain(turns.into_iter().map(|(_, it)| it.mark.nonce)) {
            if chosen.len() < count && !chosen.contains(&nonce) {
                chosen.push(nonce);
            }
        }
        chosen
    }
}

/// Those who are likely to sign the next few lists and candidate blocks.
fn carriers(view: &View<Payload>) -> MemberSet {
    let last = view.frontier().saturating_sub(1);
    let heard = view.authors(last).union(view.authors(last.saturating_sub(1)));
    let is_heard = |it: &MemberId| heard.contains(*it) && !view.forkers().contains(*it);
    let of_round = |round| {
        let standing = view.candidates(round).into_iter().filter(is_heard).take(LISTERS);
        view.listers(round).filter(is_heard).take(LISTERS).chain(standing)
    };
    (view.frontier()..view.frontier() + Round::from(AGAIN_ROUNDS)).flat_map(of_round).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn mark(author: u16, byte: u8) -> Mark {
        Mark {
            author: MemberId(author),
            is_remote: false,
            is_routine: false,
            nonce: FreshnessNonce([byte; 12]),
        }
    }

    #[test]
    fn a_neighbour_that_makes_up_nonces_can_neither_replace_nor_crowd_out_anothers() {
        let (mut nonces, honest) = (FreshnessNonces::default(), mark(7, 255));
        let taken = (0..200)
            .filter(|&it| nonces.take(MemberId(1), mark(it.into(), it)) != Audience::Nobody)
            .count();
        assert_eq!(taken, PER_NEIGHBOUR_MAX);
        assert_eq!(nonces.take(MemberId(2), honest), Audience::Everyone);
        assert!(nonces.to_carry(2, &BTreeSet::new()).contains(&honest.nonce));
    }

    #[test]
    fn in_a_busy_fleet_only_a_repeat_goes_to_everyone_and_that_seldom() {
        let mut nonces = FreshnessNonces { is_fleet_busy: true, ..FreshnessNonces::default() };
        let audiences = [(0, 1), (1, 2), (2, 2), (3, 3), (4, 3), (22, 3)].map(|(second, byte)| {
            nonces.due(Duration::from_secs(second), true);
            nonces.take(MemberId(7), mark(7, byte)) == Audience::Everyone
        });
        assert_eq!(audiences, [false, false, true, false, false, true]);
    }

    #[test]
    fn an_own_nonce_is_sent_again_until_it_is_carried() {
        let (mut nonces, nonce) = (FreshnessNonces::default(), mark(0, 1).nonce);
        nonces.set_own(Some(nonce));
        let sent = [0, 1, 4].map(|second| nonces.due(Duration::from_secs(second), true));
        assert_eq!(sent, [Some(nonce), None, Some(nonce)]);
        nonces.next_round(&[nonce].into());
        assert_eq!(nonces.due(Duration::from_secs(60), true), None);
        assert!(!nonces.are_waiting());
    }

    #[test]
    fn a_crowd_of_nonces_is_shared_out_among_loads_that_are_underway_together() {
        let mut nonces = FreshnessNonces::default();
        (0..40).for_each(|it| _ = nonces.take(MemberId(1), mark(it.into(), it)));
        let first = BTreeSet::from_iter(nonces.to_carry(20, &BTreeSet::new()));
        let second = BTreeSet::from_iter(nonces.to_carry(20, &first));
        assert_eq!(first.union(&second).count(), 40);
    }
}
