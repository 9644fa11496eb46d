//! Which relay this node takes each line's aggregate from.
//!
//! At first that is the one at which the line crosses its own, since they are linked anyway. If
//! that one is dark, unwilling, or brings much less than the others do, another is dialed. Every
//! author is in two lines, so one bad feed costs nothing meanwhile.
//!
//! The one that is dialed lies in two lines that lack a feed, if it can. It is then the fourth corner
//! of a rectangle, and lacks this node's two lines for the same reason. So one link mends four
//! feeds, where a link for each would overflow every node's places when a third of the relays fail.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use tidewatch_fleet::{Height, MemberId, MemberSet};
use tidewatch_mesh::{Allowance, Grid, Line};

use super::Surroundings;

/// The share of a feed's failures that is remembered from one round to the next.
const MEMORY: f32 = 0.7;
/// In whole lines missed, beyond twice what the median feed misses: two rounds running, and no less.
const FAILURES_MAX: f32 = 1.5;
/// In round trips: for a dial that loses a packet, and for the first summary.
const LINKING: u32 = 5;
const SHUNNED_FOR: Duration = Duration::from_secs(120);
/// A new link costs as much as half a round. There may be one for a third of all feeds at once, as
/// a cut needs, and after that one this often.
const DIAL_EVERY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Feeds {
    by_line: BTreeMap<Line, Feed>,
    shunned_until: BTreeMap<MemberId, Duration>,
    dials: Allowance,
}

struct Feed {
    relay: MemberId,
    /// Until then it is not expected to bring anything.
    starts_at: Duration,
    failures: f32,
    /// In the rounds that are yet to be judged.
    brought: BTreeMap<Height, MemberSet>,
}

impl Feeds {
    pub fn relays(&self) -> impl Iterator<Item = (Line, MemberId)> {
        self.by_line.iter().map(|(&line, feed)| (line, feed.relay))
    }

    pub fn clear(&mut self) {
        self.by_line.clear();
    }

    pub fn shun(&mut self, now: Duration, relay: MemberId) {
        self.shunned_until.insert(relay, now + SHUNNED_FOR);
    }

    /// Notes whose round blocks a relay has pushed in time.
    pub fn credit(
        &mut self,
        relay: MemberId,
        (height, signers): (Height, &MemberSet),
        grid: &Grid,
    ) {
        // Its aggregate may also list the light peers of the line's members.
        let is_of = |line: &Line| 2 * signers.overlap(grid.members(*line)) >= signers.len();
        for line in grid.lines_of(relay).filter(is_of) {
            if let Some(feed) = self.by_line.get_mut(&line).filter(|feed| feed.relay == relay) {
                let brought = feed.brought.entry(height).or_default();
                *brought = brought.union(signers);
            }
        }
    }

    /// Holds what each feed brought of a round against all who are now known to have signed it.
    /// At most one feed is dismissed, since the fault may well lie with this node's own link.
    pub fn judge(&mut self, now: Duration, (height, signers): (Height, &MemberSet), grid: &Grid) {
        for (&line, feed) in &mut self.by_line {
            feed.brought = feed.brought.split_off(&height);
            let brought = feed.brought.remove(&height).unwrap_or_default();
            if now >= feed.starts_at && grid.lines().contains(&line) {
                let due = grid.members(line).intersection(signers);
                let missed = due.difference(&brought).len() as f32 / due.len().max(1) as f32;
                feed.failures = feed.failures * MEMORY + missed;
            }
        }
        let mut feeds: Vec<_> = self.by_line.values().map(|it| (it.failures, it.relay)).collect();
        feeds.sort_by(|one, other| one.0.total_cmp(&other.0));
        if let Some(&(failures, worst)) = feeds.last()
            && failures > 2.0 * feeds[feeds.len() / 2].0 + FAILURES_MAX
        {
            self.shun(now, worst);
        }
    }

    /// Finds a feed for each line, among the relays that have lately been `signing`.
    pub fn review(
        &mut self,
        (now, me): (Duration, MemberId),
        signing: &MemberSet,
        around: &Surroundings,
        rng: &mut impl Rng,
    ) {
        self.shunned_until.retain(|_, until| now < *until);
        let (grid, mut before) = (around.mesh.grid(), std::mem::take(&mut self.by_line));
        let starts_at = now + around.timing.round_trip() * LINKING;
        before.retain(|line, _| grid.lines().contains(line));
        let is_dialing = |feed: &&Feed| {
            now < feed.starts_at && !around.neighbours.members().contains(feed.relay)
        };
        let is_stand_in =
            |(line, feed): &(&Line, &Feed)| grid.crossing(me, **line) != Some(feed.relay);
        let stand_ins = before.iter().filter(is_stand_in).map(|(_, feed)| feed);
        let mut dialing: MemberSet = stand_ins.filter(is_dialing).map(|it| it.relay).collect();
        let has_failed = |feed: &Feed| {
            around.relays(feed.relay) != Some(true) || self.shunned_until.contains_key(&feed.relay)
        };
        let failed = before.iter().filter(|(_, it)| has_failed(it) && !dialing.contains(it.relay));
        let mut unfed: BTreeSet<Line> = failed.map(|(&line, _)| line).collect();
        // One that NAT keeps from its own lines takes those from others too.
        let needs_own = around.mesh.is_shut_off_from_partners();
        for line in grid.lines() {
            let Some(nearest) = grid.crossing(me, line).filter(|&it| it != me || needs_own) else {
                continue;
            };
            let current =
                before.remove(&line).filter(|it| grid.relays(line).any(|r| r == it.relay));
            // Silence alone may be the fault of this node's own link, which more dials would fill.
            let is_gone = |feed: &Feed| match around.relays(feed.relay) {
                Some(relays) => !relays,
                None if around.neighbours.members().contains(feed.relay)
                    || around.mesh.is_relinking(feed.relay) =>
                {
                    !signing.contains(feed.relay)
                }
                None => now >= feed.starts_at,
            };
            if let Some(feed) = current.as_ref().filter(|it| it.relay != nearest && is_gone(it)) {
                self.shun(now, feed.relay);
            }
            let is_allowed = |relay: &MemberId| {
                *relay != me
                    && !self.shunned_until.contains_key(relay)
                    && !around.shunned.contains(*relay)
            };
            let is_ready =
                |relay: &MemberId| is_allowed(relay) && around.relays(*relay) == Some(true);
            let kept = current.as_ref().filter(|it| !is_gone(it) && is_allowed(&it.relay));
            // One that is just back may not yet hear all of its line.
            let linked = Some(nearest)
                .filter(|nearest| signing.contains(*nearest) || kept.is_none())
                .filter(|nearest| is_ready(nearest) || (current.is_none() && *nearest != me))
                .or(kept.map(|feed| feed.relay))
                .or_else(|| grid.relays(line).filter(is_ready).choose(rng))
                .or_else(|| grid.relays(line).find(|it| dialing.contains(*it) && is_allowed(it)));

            let dials_ahead = self.dials.debt(now).div_duration_f32(DIAL_EVERY);
            let is_worth_a_dial = |relay: &MemberId| {
                let is_new = *relay != nearest && !around.neighbours.members().contains(*relay);
                is_new && signing.contains(*relay) && is_allowed(relay)
            };
            let may_dial = linked.is_none() && dials_ahead < grid.lines().len() as f32 / 3.0;
            let mends_two = |relay: &MemberId| {
                grid.lines_of(*relay).all(|it| it == line || unfed.contains(&it))
            };
            let worthy = || grid.relays(line).filter(|it| may_dial && is_worth_a_dial(it));
            let dialed = worthy().filter(mends_two).choose(rng).or_else(|| worthy().choose(rng));
            if let Some(dialed) = dialed {
                dialing.insert(dialed);
                unfed.retain(|&it| grid.lines_of(dialed).all(|mended| mended != it));
                self.dials.spend(now, DIAL_EVERY);
            }
            let relay = linked.or(dialed).unwrap_or(nearest);
            let new = || Feed { relay, starts_at, failures: 0.0, brought: Default::default() };
            self.by_line.insert(line, current.filter(|it| it.relay == relay).unwrap_or_else(new));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;
    use tidewatch_fleet::{Now, Roster, trial};
    use tidewatch_mesh::{Action, Mesh};

    use super::*;
    use crate::neighbours::Neighbours;
    use crate::rounds::gossip::{Standing, Timing};
    use crate::wire::Summary;

    const ME: MemberId = MemberId(0);
    const SIDE: usize = 6;
    /// The second row, which crosses this node's column at `NEAREST`.
    const ROW: Line = 1;
    const NEAREST: MemberId = MemberId(SIDE as u16);

    /// A node in a square fleet, linked to all its partners, with a feed for each line.
    struct Rig {
        feeds: Feeds,
        mesh: Mesh,
        neighbours: Neighbours,
        everyone: MemberSet,
        now: Duration,
        height: Height,
    }

    impl Rig {
        fn new() -> Rig {
            let roster = Arc::new(trial::genesis(&[1; SIDE * SIDE]).roster());
            let mut rig = Rig {
                everyone: roster.voters(),
                mesh: Mesh::new(ME, roster.clone(), Default::default(), 0),
                feeds: Feeds::default(),
                neighbours: Neighbours::default(),
                now: Duration::ZERO,
                height: Height::default(),
            };
            rig.mesh.grid().partners(ME).iter().for_each(|peer| rig.link(peer, roster.clone()));
            rig.review();
            rig.now += Duration::from_secs(60);
            rig
        }

        fn link(&mut self, peer: MemberId, roster: Arc<Roster>) {
            let (now, mut actions) = (Now::default(), Vec::new());
            let mut theirs = Mesh::new(peer, roster, Default::default(), 0);
            theirs.connected(now, ME, false, Default::default());
            theirs.tick(now, &mut actions);
            self.mesh.connected(now, peer, true, Default::default());
            for action in actions {
                if let Action::Send(ME, message) = action {
                    self.mesh.receive(now, peer, message);
                }
            }
            self.mesh.tick(now, &mut Vec::new());
            self.neighbours.insert(peer);
            self.hear(peer, true);
        }

        fn hear(&mut self, peer: MemberId, relays: bool) {
            self.neighbours.heard(peer, Summary { relays, ..Summary::default() });
        }

        fn review(&mut self) {
            let standing = Standing {
                shunned: MemberSet::new(),
                reach: Height::default(),
                period: Duration::ZERO,
                timing: Timing::of(Duration::from_millis(600)),
                is_behind: false,
                is_lean: false,
                is_jumping: false,
                down_bits_s: 0,
                catch_up_bits_s: 0,
                is_stalled: false,
            };
            let around = standing.among(&self.mesh, &self.neighbours);
            self.feeds.review(
                (self.now, ME),
                &self.everyone,
                &around,
                &mut ChaCha8Rng::seed_from_u64(0),
            );
        }

        fn feed(&self, line: Line) -> MemberId {
            self.feeds.by_line[&line].relay
        }

        fn credit(&mut self, relay: MemberId, line: Line) -> Option<Line> {
            let grid = self.mesh.grid();
            self.feeds.credit(relay, (self.height, grid.members(line)), grid);
            self.feeds.by_line.get(&line)?.brought.contains_key(&self.height).then_some(line)
        }

        /// In each, all sign, and the feeds that `bring` their lines bring them whole.
        fn rounds(&mut self, count: usize, bring: impl Fn(MemberId) -> bool) {
            for _ in 0..count {
                for (line, relay) in Vec::from_iter(self.feeds.relays()) {
                    bring(relay).then(|| self.credit(relay, line));
                }
                self.feeds.judge(self.now, (self.height, &self.everyone), self.mesh.grid());
                self.review();
                self.height.round += 1;
            }
        }
    }

    #[test]
    fn sound_feeds_need_no_dial_and_between_them_bring_everyone() {
        let mut rig = Rig::new();
        rig.rounds(20, |_| true);
        assert!(rig.feeds.relays().all(|(_, relay)| rig.neighbours.members().contains(relay)));
        (1..SIDE).for_each(|row| assert_eq!(rig.credit(rig.feed(row), row), Some(row)));
        let brought = rig.feeds.by_line.values().flat_map(|feed| feed.brought.values());
        let own_row = rig.mesh.grid().members(0).clone();
        assert_eq!(brought.fold(own_row, |all, it| all.union(it)), rig.everyone);
    }

    #[test]
    fn a_relay_is_credited_only_for_the_line_that_is_taken_from_it() {
        let mut rig = Rig::new();
        assert_eq!(rig.credit(NEAREST, ROW + 1), None);
        assert_eq!(rig.credit(MemberId(NEAREST.0 + 1), ROW), None);
        assert_eq!(rig.credit(NEAREST, ROW), Some(ROW));
    }

    #[test]
    fn a_feed_that_withholds_is_left_for_another_relay_of_its_line() {
        let mut rig = Rig::new();
        rig.rounds(20, |relay| relay != NEAREST);
        assert_ne!(rig.feed(ROW), NEAREST);
        assert!(rig.mesh.grid().relays(ROW).any(|relay| relay == rig.feed(ROW)));
        assert!(rig.feeds.shunned_until.keys().eq([&NEAREST]));
    }

    #[test]
    fn no_feed_is_blamed_when_none_brings_anything() {
        let mut rig = Rig::new();
        let before = Vec::from_iter(rig.feeds.relays());
        rig.rounds(20, |_| false);
        assert!(rig.feeds.relays().eq(before));
    }

    #[test]
    fn a_partner_that_stops_relaying_is_stood_in_for_until_it_starts_again() {
        let mut rig = Rig::new();
        rig.hear(NEAREST, false);
        rig.review();
        assert_ne!(rig.feed(ROW), NEAREST);
        rig.hear(NEAREST, true);
        rig.review();
        assert_eq!(rig.feed(ROW), NEAREST);
    }

    #[test]
    fn one_dial_mends_a_row_and_a_column() {
        let mut rig = Rig::new();
        let failed = [1, 2, SIDE, 2 * SIDE].map(|it| MemberId(it as u16));
        failed.into_iter().for_each(|peer| rig.hear(peer, false));
        rig.review();
        let relays: MemberSet = rig.feeds.relays().map(|(_, relay)| relay).collect();
        assert!(failed.iter().all(|&it| !relays.contains(it)));
        assert_eq!(relays.difference(rig.neighbours.members()).len(), 2);
    }

    #[test]
    fn feeds_that_all_fail_at_once_are_not_all_dialed_at_once() {
        let mut rig = Rig::new();
        let partners = rig.mesh.grid().partners(ME);
        partners.iter().for_each(|peer| rig.hear(peer, false));
        rig.review();
        let dialed = rig.feeds.relays().filter(|&(_, relay)| !partners.contains(relay)).count();
        assert!((1..partners.len()).contains(&dialed), "{dialed}");
    }
}
