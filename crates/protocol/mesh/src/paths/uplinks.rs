//! This node's uplinks: which one to use, and what each looks like from outside.
//!
//! One is *in use*, and the rest stand by. Only links show that an uplink works, since a dead dish
//! leaves its interface up. So a standby is tried with one link now and then, and one that the
//! operator prefers is tried all the time, and taken back once its link has lasted.
//!
//! Each neighbour says at what address it sees us. What most agree on is believed, so liars must be
//! most of our links to mislead us, and even then cost us only the calls that others would make.

use std::net::SocketAddr;
use std::time::Duration;

use super::guard::is_public;
use super::list::{ADDRESSES_MAX, Address, Whereabouts};
use super::{Uplink, Via};
use crate::link::Link;

/// How long a better uplink must work before it is taken back. Each failure doubles it,
const HOLD: Duration = Duration::from_millis(2500);
const HOLD_DOUBLINGS_MAX: u32 = 6;
/// until it has been in use for this long.
const FORGIVEN_AFTER: Duration = Duration::from_secs(600);
/// Time for all links to follow a change of uplink or address.
pub(crate) const MOVE_TAKES: Duration = Duration::from_secs(20);
/// A change is made known once two looks have found the same.
const LOOK_EVERY: Duration = Duration::from_millis(500);
const TRY_BETTER_EVERY: Duration = Duration::from_secs(3);
/// A standby may be metered, and a try costs some tens of kilobytes.
const TRY_STANDBY_EVERY: Duration = Duration::from_secs(900);
/// An uplink is down after so many tries have failed, and takes no calls after so many that were
/// asked for have not come. From then on each waits twice as long as the last.
const MISSES_MAX: u32 = 3;
const ASK_FOR_CALL_EVERY: Duration = Duration::from_secs(5);

/// One uplink, for people.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct UplinkStatus {
    pub is_in_use: bool,
    /// Now, or when it was last tried. `None` until that is known.
    pub works: Option<bool>,
    pub is_metered: bool,
    pub seen_at: Vec<SocketAddr>,
    pub is_behind_nat: bool,
}

#[derive(Debug)]
pub(crate) struct Uplinks {
    all: Vec<State>,
    in_use: usize,
    chosen_at: Duration,
    /// When we last changed uplink or address.
    moved_at: Option<Duration>,
    /// Since when most links of the one in use have been silent, if there is another.
    failing_since: Option<Duration>,
    /// What the last look found that our list should say.
    unsettled: Option<Whereabouts>,
    look_at: Duration,
}

#[derive(Debug, Default)]
struct State {
    given: Uplink,
    links: usize,
    /// Those that are responsive, and pass full packets.
    sound_links: usize,
    works_since: Option<Duration>,
    has_worked: bool,
    failures: u32,
    tries: Attempts,
    /// `None` until a neighbour has said. Empty if they disagree, as behind a symmetric NAT.
    seen_at: Option<Vec<SocketAddr>>,
    /// At this address, by a member that we had sent nothing to.
    was_called: bool,
    asks: Attempts,
}

/// Those made since the last that succeeded.
#[derive(Debug, Default)]
struct Attempts {
    count: u32,
    last_at: Option<Duration>,
}

impl Attempts {
    fn is_due(&self, now: Duration, every: Duration, doublings_max: u32) -> bool {
        let doublings = self.count.saturating_sub(MISSES_MAX).min(doublings_max);
        self.last_at.is_none_or(|at| now >= at + every * (1 << doublings))
    }

    fn note(&mut self, now: Duration) {
        *self = Attempts { count: self.count.saturating_add(1), last_at: Some(now) };
    }

    fn have_failed(&self) -> bool {
        self.count > MISSES_MAX
    }
}

impl Default for Uplinks {
    fn default() -> Uplinks {
        let (in_use, chosen_at, moved_at, failing_since, unsettled, look_at) = Default::default();
        Uplinks {
            all: vec![State::default()],
            in_use,
            chosen_at,
            moved_at,
            failing_since,
            unsettled,
            look_at,
        }
    }
}

impl Uplinks {
    pub fn set(&mut self, now: Duration, given: Vec<Uplink>) {
        self.all.resize_with(given.len().clamp(1, u8::MAX.into()), State::default);
        self.in_use = self.in_use.min(self.all.len() - 1);
        for (at, (state, given)) in self.all.iter_mut().zip(given).enumerate() {
            if state.given.local != given.local {
                state.tries = Attempts::default();
            }
            if state.given.local.iter().any(|old| !given.local.contains(old)) {
                (state.seen_at, state.was_called, state.asks) = Default::default();
            }
            if at == self.in_use && state.has_worked && state.given.local != given.local {
                self.moved_at = Some(now);
            }
            state.given = given;
        }
    }

    pub fn in_use(&self) -> Via {
        via(self.in_use)
    }

    /// Of the one in use.
    pub fn given(&self) -> &Uplink {
        &self.all[self.in_use].given
    }

    /// Whether each neighbour sees us at another address, and we have none besides.
    pub fn has_no_address(&self) -> bool {
        let used = &self.all[self.in_use];
        used.seen_at.is_some() && used.addresses(true).next().is_none()
    }

    pub fn moved_at(&self) -> Option<Duration> {
        self.moved_at
    }

    /// Whether a silent link is better explained by a change at our end than by lost packets.
    pub fn is_in_haste(&self, now: Duration) -> bool {
        self.moved_at.max(self.failing_since).is_some_and(|at| now < at + MOVE_TAKES)
    }

    /// Those to dial by, the likeliest first. A standby is spared while there is no need of it.
    pub fn order(&self, now: Duration, has_quorum: bool) -> Vec<Via> {
        let is_needed = !has_quorum || self.all[self.in_use].sound_links == 0;
        let is_failing = self.failing_since.is_some_and(|at| now < at + MOVE_TAKES);
        let others = (0..self.all.len()).filter(|&at| {
            at != self.in_use && (is_needed || is_failing || self.all[at].sound_links > 1)
        });
        let mut order = Vec::from_iter([self.in_use].into_iter().chain(others).map(via));
        order.rotate_left(is_failing.into());
        order
    }

    pub fn review(&mut self, now: Duration, links: &[Link]) {
        for (at, state) in self.all.iter_mut().enumerate() {
            let own = || links.iter().filter(|it| it.path.via == via(at) && it.terms.is_some());
            state.links = own().count();
            state.sound_links = own().filter(|it| it.is_responsive && !it.is_black_hole).count();
            state.works_since = (state.sound_links > 0).then(|| state.works_since.unwrap_or(now));
            if state.sound_links > 0 {
                (state.has_worked, state.tries) = (true, Attempts { count: 0, last_at: Some(now) });
            }
            let reports = own().filter(|it| it.is_responsive).filter_map(|it| it.sees_us_at);
            if state.believe(now, reports, at == self.in_use) && at == self.in_use {
                self.moved_at = Some(now);
            }
        }
        if self.all.len() > 1 {
            self.choose(now);
        }
    }

    fn choose(&mut self, now: Duration) {
        let sound: usize = self.all.iter().map(|it| it.sound_links).sum();
        let carries = |it: &State| it.sound_links > 0 && it.sound_links * 4 >= sound;
        let has_lasted = |it: &State| {
            let hold = HOLD * (1 << it.failures.min(HOLD_DOUBLINGS_MAX));
            it.works_since.is_some_and(|since| now >= since.max(self.chosen_at) + hold)
        };
        // One that reaches only a few, such as those behind the same dead router, has failed too.
        let used = &self.all[self.in_use];
        let has_failed =
            used.sound_links == 0 || !carries(used) && now >= self.chosen_at + MOVE_TAKES;
        let next = match has_failed {
            true => self.all.iter().position(carries),
            false => self.all[..self.in_use].iter().position(has_lasted),
        };
        if let Some(next) = next {
            let failures = &mut self.all[self.in_use].failures;
            let recent = if now < self.chosen_at + FORGIVEN_AFTER { *failures } else { 0 };
            *failures = recent + u32::from(has_failed);
            (self.in_use, self.chosen_at, self.moved_at) = (next, now, Some(now));
            self.all[next].asks.last_at = Some(now + MOVE_TAKES);
        }
        let used = &self.all[self.in_use];
        let is_failing = used.has_worked && used.sound_links * 4 < used.links.max(1);
        self.failing_since = is_failing.then(|| self.failing_since.unwrap_or(now));
    }

    /// One that is not in use, and should be tried with a link now.
    pub fn take_trial(&mut self, now: Duration) -> Option<Via> {
        let in_use = self.all[self.in_use].works_since.and(Some(self.in_use))?;
        let is_due = |at: usize, it: &State| match it.tries.count {
            _ if it.sound_links > 0 => false,
            _ if at < in_use => it.tries.is_due(now, TRY_BETTER_EVERY, 0),
            0 => it.tries.is_due(now, TRY_STANDBY_EVERY, 0),
            _ => it.tries.is_due(now, TRY_BETTER_EVERY, 5),
        };
        let (at, state) = self.all.iter_mut().enumerate().find(|(at, it)| is_due(*at, it))?;
        state.tries.note(now);
        Some(via(at))
    }

    pub fn note_called(&mut self, by: Via) {
        let state = self.all.iter_mut().enumerate().find(|(at, _)| via(*at) == by);
        state.into_iter().for_each(|(_, state)| state.was_called = true);
    }

    /// Whether to have a member that is no neighbour call us, to see if it can.
    pub fn wants_call(&self, now: Duration) -> bool {
        let used = &self.all[self.in_use];
        !used.was_called
            && used.seen_at.is_some()
            && used.sound_links > 0
            && used.asks.is_due(now, ASK_FOR_CALL_EVERY, 8)
    }

    pub fn note_asked_for_call(&mut self, now: Duration) {
        self.all[self.in_use].asks.note(now);
    }

    /// What our list should say in place of `listed`, once that has settled. `enrolled` is our
    /// address in the roster.
    pub fn news(
        &mut self,
        now: Duration,
        (enrolled, way_out): (SocketAddr, Via),
        listed: &Whereabouts,
    ) -> Option<Whereabouts> {
        if now < self.look_at {
            return None;
        }
        self.look_at = now + LOOK_EVERY;
        let used = &self.all[self.in_use];
        let is_unlisted =
            |own: Address| own != Address::Ip(enrolled) && listed.addresses().all(|it| *it != own);
        // Neighbours on a LAN can't see our uplink, and the rest may be waiting for its new address.
        let is_known = used.seen_at.is_some() && used.sound_links > 0
            || way_out == Via::Lan && used.addresses(true).any(is_unlisted);
        let news = is_known.then(|| self.whereabouts(enrolled, listed)).filter(|it| it != listed);
        std::mem::replace(&mut self.unsettled, news)
            .filter(|it| Some(it) == self.unsettled.as_ref())
    }

    fn whereabouts(&self, enrolled: SocketAddr, last: &Whereabouts) -> Whereabouts {
        let used = &self.all[self.in_use];
        let (mut in_use, mut standby) = (Vec::new(), Vec::new());
        let others = (0..self.all.len()).filter(|&at| at != self.in_use);
        for at in [self.in_use].into_iter().chain(others) {
            let mut left = (ADDRESSES_MAX / self.all.len()).max(1);
            for address in self.all[at].addresses(at == self.in_use) {
                let has_room = left > 0 && in_use.len() + standby.len() < ADDRESSES_MAX;
                if has_room && !in_use.contains(&address) && !standby.contains(&address) {
                    if at == self.in_use { &mut in_use } else { &mut standby }.push(address);
                    left -= 1;
                }
            }
        }
        // A restart should not have to find it out again.
        let as_before = last.is_behind_nat && last.in_use == in_use;
        let is_behind_nat = used.is_behind_nat(Some(enrolled)).unwrap_or(as_before);
        if in_use == [Address::Ip(enrolled)] && standby.is_empty() && !is_behind_nat {
            in_use.clear();
        }
        Whereabouts { in_use, standby, is_behind_nat }
    }

    pub fn status(&self, enrolled: Option<SocketAddr>) -> Vec<UplinkStatus> {
        let status = |(at, it): (usize, &State)| UplinkStatus {
            is_in_use: at == self.in_use,
            works: match it.sound_links {
                0 if at <= self.in_use || it.tries.have_failed() => Some(false),
                // Every dial is trying it.
                0 if self.all[self.in_use].sound_links == 0 => Some(false),
                _ => it.has_worked.then_some(true),
            },
            is_metered: it.given.is_metered,
            seen_at: it.seen_at.clone().unwrap_or_default(),
            is_behind_nat: it.is_behind_nat(enrolled).unwrap_or(false),
        };
        self.all.iter().enumerate().map(status).collect()
    }
}

impl State {
    /// Takes the address that most reports of each family agree on. True if we have moved.
    fn believe(
        &mut self,
        now: Duration,
        reports: impl Iterator<Item = SocketAddr> + Clone,
        is_in_use: bool,
    ) -> bool {
        let known = self.seen_at.as_deref().unwrap_or_default();
        // It takes most to overrule what is known, and more than the last neighbour that is left.
        let others = reports.clone().filter(|it| !known.contains(it)).count();
        let least = if is_in_use && self.seen_at.is_some() { 2 } else { 1 };
        if others < least || others * 2 <= reports.clone().count() {
            return false;
        }
        let mut reports = Vec::from_iter(reports);
        reports.sort_unstable();
        let families = reports.chunk_by(|a, b| a.is_ipv4() == b.is_ipv4());
        let agreed = Vec::from_iter(families.filter_map(|family| {
            let middle = family[family.len() / 2];
            // One liar could be all who report a family.
            let counts = family.len() * 2 > reports.len() || self.given.local.contains(&middle);
            let agreeing = family.iter().filter(|&&it| it == middle).count();
            (counts && agreeing * 2 > family.len()).then_some(middle)
        }));
        let replaces =
            |new: &SocketAddr| known.iter().any(|old| old.is_ipv4() == new.is_ipv4() && old != new);
        let has_moved = agreed.iter().any(replaces) || agreed.is_empty() && !known.is_empty();
        if has_moved || self.seen_at.is_none() {
            self.was_called &= !has_moved;
            self.asks = Attempts { count: 0, last_at: Some(now) };
        }
        self.seen_at = Some(agreed);
        has_moved
    }

    /// `None` while nothing shows either.
    fn is_behind_nat(&self, enrolled: Option<SocketAddr>) -> Option<bool> {
        let is_ours = |it: &SocketAddr| self.given.local.contains(it) || Some(*it) == enrolled;
        let is_translated = !self.seen_at.as_ref()?.iter().any(is_ours);
        let is_shut = is_translated && self.given.stated.is_empty() || self.asks.have_failed();
        if self.was_called { Some(false) } else { is_shut.then_some(true) }
    }

    fn addresses(&self, is_in_use: bool) -> impl Iterator<Item = Address> {
        // A NAT soon forgets the port that it gave an idle standby.
        let lasts = move |seen: &&SocketAddr| {
            is_in_use
                || self.was_called
                || self.given.local.iter().any(|it| it.port() == seen.port())
        };
        let seen = self.seen_at.iter().flatten().filter(lasts);
        let public = self.given.local.iter().filter(|&&it| is_public(it));
        self.given.stated.iter().cloned().chain(seen.chain(public).copied().map(Address::Ip))
    }
}

fn via(at: usize) -> Via {
    Via::Uplink(at as u8)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_most_neighbours_can_change_where_we_think_we_are() {
        let [ours, false_v4, false_v6, next] =
            ["198.18.0.1:7400", "203.0.113.7:53", "[2001:db8::7]:53", "198.18.0.2:7400"]
                .map(|it| it.parse::<SocketAddr>().unwrap());
        let mut state = State::default();
        let mut told = |reports: &[SocketAddr]| {
            state.believe(Duration::ZERO, reports.iter().copied(), true);
            state.seen_at.clone().unwrap()
        };
        assert_eq!(told(&[ours, false_v6, ours]), [ours]);
        assert_eq!(told(&[ours, false_v4]), [ours]);
        assert_eq!(told(&[false_v4]), [ours]);
        assert_eq!(told(&[next, next, false_v6]), [next]);
    }
}
