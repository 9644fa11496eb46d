//! The calls that are made for the sake of a path, and not of a neighbour: to join a member on a
//! LAN, to move a link, to try an uplink, and to call back.
//!
//! A link is moved by dialing its member again, and the old one serves until the new one stands. So
//! a move that fails costs nothing, and a wrong guess about a path can't cut a node off.
//!
//! A member behind a NAT lets in only those that it has just sent to. So its caller has a common
//! neighbour *introduce* it, and both ends dial.

use std::net::SocketAddr;
use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use tidewatch_fleet::{MemberId, MemberSet};

use super::{Action, Mesh};
use crate::Pace;
use crate::link::Link;
use crate::message::Remark;
use crate::paths::{Directory, Goal, HOLE_LASTS, MOVE_TAKES};
use crate::{Path, Via};

/// A platform that has not answered by then may be behind a NAT, and not know it yet.
const INTRODUCE_AFTER: Duration = Duration::from_secs(2);
/// What one neighbour may ask for.
const INTRODUCTIONS: Pace = Pace { burst: 64, every: Duration::from_secs(4) };
/// Past this many calls, none is made at another's wish.
const CALLS_MAX: usize = 128;
/// A move that has failed is tried again after this long,
const MOVE_AGAIN_AFTER: Duration = Duration::from_secs(30);
/// and a member on a LAN after this.
const LAN_AGAIN_AFTER: Duration = Duration::from_secs(9);
/// Time for the far end to have our new list, or to say where it sees a standby.
const MOVE_AFTER: Duration = Duration::from_secs(3);
/// Links that work are moved one at a time, since each move interrupts a feed.
const MOVE_EVERY: Duration = Duration::from_millis(200);
/// If a provider returns for a whole large fleet, quicker moves leave every relay waiting for
/// round blocks
/// that were lost with an old link.
const MOVE_IN_LARGE_FLEET_EVERY: Duration = Duration::from_secs(1);
/// Any slower, and the uplink would be taken for one that reaches too few members.
const MOVE_ALL_WITHIN: Duration = MOVE_TAKES.saturating_mul(2);
/// Past this many on our LANs, only neighbours and members with no other route are joined there.
const LOCAL_LINKS: usize = 8;
const REDIALS_AT_ONCE: usize = 4;

impl Mesh {
    pub(super) fn tend_calls(&mut self, now: Duration, out: &mut Vec<Action>) {
        self.join_nearby(now);
        self.redial_silent(now);
        self.move_link(now);
        self.try_uplink(now);
        self.ask_for_call(now);
        if self.calls.count() == 0 {
            return;
        }
        let is_in_need = self.starved || !self.reaches_quorum();
        let directory = Directory {
            roster: &self.roster,
            book: &self.book,
            nearby: &self.nearby,
            uplinks: &self.uplinks.order(now, !is_in_need),
            reached: self.routes.reached(),
            is_in_haste: self.uplinks.is_in_haste(now),
            is_in_need,
        };
        self.calls.step(now, &directory, out);
        self.calls.introduce(now, |peer, age| {
            (age >= INTRODUCE_AFTER || self.book.behind_nat().contains(peer))
                && ask_for_introduction(&mut self.links, peer, &mut self.rng)
        });
    }

    /// Gives whether the link counts as one of our own choosing.
    pub(super) fn end_call(
        &mut self,
        now: Duration,
        peer: MemberId,
        dialed: bool,
        path: Path,
    ) -> bool {
        // The holes that we made before a restart are still open.
        let may_be_by_hole = self.position(peer).is_some()
            || self.calls.has_hole_for(now, peer)
            || now < HOLE_LASTS && self.behind_nat().contains(self.me);
        if !dialed && !may_be_by_hole {
            self.uplinks.note_called(path.via);
        }
        let has_called_back = self.calls.is_calling(peer) && self.behind_nat().contains(peer);
        self.calls.connected(peer, path);
        if path.via != Via::Lan {
            self.book.note_answered(peer, path.address, &self.roster);
        }
        !self.undrawn.remove(peer) && (dialed || has_called_back)
    }

    /// Others can bring these about, so they must not pass for our own draws.
    fn call_aside(&mut self, now: Duration, peer: MemberId, goal: Goal) {
        self.calls.begin(now, peer, goal);
        match self.position(peer).is_some_and(|at| self.links[at].dialed) {
            true => self.undrawn.remove(peer),
            false => self.undrawn.insert(peer),
        };
    }

    fn join_nearby(&mut self, now: Duration) {
        if self.nearby.is_empty() {
            return;
        }
        for &peer in self.nearby.keys() {
            // By lot, so that dials seldom cross, and not everyone picks the same few.
            let soon = || now + Duration::from_millis(self.rng.random_range(0..500));
            self.lan_dial_at.entry(peer).or_insert_with(soon);
        }
        let (local, banished) = (self.local(), self.banished(now));
        let is_wanted = |peer: MemberId| {
            (local.len() < LOCAL_LINKS
                || self.neighbours.contains(peer)
                || !self.routes.reached().contains(peer))
                && !local.contains(peer)
                && !banished.contains(peer)
                && !self.calls.is_calling(peer)
                && self.roster.active(peer).is_some()
        };
        let due = self.lan_dial_at.iter().filter(|&(&peer, &at)| now >= at && is_wanted(peer));
        if let Some((&peer, _)) = due.min_by_key(|(_, at)| **at) {
            self.lan_dial_at.insert(peer, now + LAN_AGAIN_AFTER);
            self.call_aside(now, peer, Goal::By(Via::Lan));
        }
    }

    /// Silence is mostly lost packets, and worth waiting out. It is not if either end has just moved.
    fn redial_silent(&mut self, now: Duration) {
        for _ in 0..REDIALS_AT_ONCE {
            let has_moved = |link: &Link| {
                link.is_local()
                    || self.uplinks.is_in_haste(now)
                    || link.peer_moved_at.is_some_and(|at| now < at + MOVE_TAKES)
            };
            let is_due = |link: &Link| {
                (!link.is_responsive && has_moved(link) || link.is_black_hole)
                    && self.dialable.contains(link.peer)
                    && self.may_redial(now, link)
            };
            let Some(at) = self.links.iter().position(is_due) else { return };
            let Link { peer, path, is_responsive, .. } = self.links[at];
            self.links[at].redial_at = now + MOVE_AGAIN_AFTER;
            self.call_aside(now, peer, if is_responsive { Goal::Not(path) } else { Goal::Any });
        }
    }

    /// Off a standby. A link on a better uplink stays, to show whether that lasts.
    fn move_link(&mut self, now: Duration) {
        let (in_use, moved_at) = (self.uplinks.in_use(), self.uplinks.moved_at());
        let is_due = |link: &Link| {
            link.path.via > in_use
                && !link.is_local()
                && link.is_responsive
                && now >= link.connected_at.max(moved_at.unwrap_or_default()) + MOVE_AFTER
                && now >= self.move_at
                && self.may_redial(now, link)
        };
        let mut due = (0..self.links.len()).filter(|&at| is_due(&self.links[at]));
        // By lot, or all the members of a line would move their links to one relay together.
        let at = if self.is_large() {
            Vec::from_iter(due).into_iter().choose(&mut self.rng)
        } else {
            due.next()
        };
        let Some(at) = at else { return };
        let every = match self.is_large() {
            true => MOVE_IN_LARGE_FLEET_EVERY.min(MOVE_ALL_WITHIN / self.links.len() as u32),
            false => MOVE_EVERY,
        };
        (self.move_at, self.links[at].redial_at) = (now + every, now + MOVE_AGAIN_AFTER);
        self.dial_again_by(now, at, in_use);
    }

    fn dial_again_by(&mut self, now: Duration, at: usize, via: Via) {
        let Link { peer, path, .. } = self.links[at];
        self.call_aside(now, peer, Goal::By(via));
        self.calls.hint(peer, Some(path.address), peer);
        if !self.dialable.contains(peer) || self.behind_nat().contains(peer) {
            self.links[at].remarks.push(Remark::Call(self.me, None));
        }
    }

    fn may_redial(&self, now: Duration, link: &Link) -> bool {
        now >= link.redial_at
            && link.terms.is_some()
            && !link.is_leaving()
            && !self.calls.is_calling(link.peer)
    }

    fn try_uplink(&mut self, now: Duration) {
        let Some(via) = self.uplinks.take_trial(now) else { return };
        let open = self.open_platforms().difference(&self.local());
        let unlinked = open.difference(&self.linked()).iter().choose(&mut self.rng);
        if let Some(peer) = unlinked.or_else(|| open.iter().choose(&mut self.rng)) {
            return self.call_aside(now, peer, Goal::By(via));
        }
        // All are behind NAT, so a neighbour must dial too.
        let is_free = |link: &Link| {
            link.is_responsive
                && !link.is_local()
                && self.dialable.contains(link.peer)
                && self.may_redial(now, link)
        };
        let free = (0..self.links.len()).filter(|&at| is_free(&self.links[at]));
        if let Some(at) = Vec::from_iter(free).into_iter().choose(&mut self.rng) {
            self.dial_again_by(now, at, via);
        }
    }

    /// An introduction, with no dial of ours to make a hole for the answer.
    fn ask_for_call(&mut self, now: Duration) {
        if self.enrolled_address().is_none() || !self.uplinks.wants_call(now) {
            return;
        }
        let unlinked = self.open_platforms().difference(&self.linked());
        let strangers = unlinked.iter().filter(|&peer| !self.calls.has_hole_for(now, peer));
        if let Some(peer) = strangers.choose(&mut self.rng)
            && ask_for_introduction(&mut self.links, peer, &mut self.rng)
        {
            self.uplinks.note_asked_for_call(now);
        }
    }

    /// Those that are up and take calls, and that we are not calling.
    fn open_platforms(&self) -> MemberSet {
        let reached = self.dialable.intersection(self.routes.reached());
        reached.difference(self.behind_nat()).difference(&self.calls.members())
    }

    pub(super) fn pass_on_introduction(&mut self, now: Duration, from: usize, to: MemberId) {
        let asker = &mut self.links[from];
        let call = Remark::Call(asker.peer, (!asker.is_local()).then_some(asker.path.address));
        if asker.introductions.take(now, INTRODUCTIONS)
            && let Some(to) = self.position(to)
        {
            self.links[to].remarks.push(call);
        }
    }

    /// A neighbour that names itself wants its link moved.
    pub(super) fn call_back(
        &mut self,
        now: Duration,
        from: usize,
        whom: MemberId,
        address: Option<SocketAddr>,
    ) {
        let Link { peer: by, path, .. } = self.links[from];
        let is_wanted =
            if by == whom { path.via != Via::Lan } else { !self.responsive.contains(whom) };
        if is_wanted
            && whom != self.me
            && self.roster.active(whom).is_some()
            && self.position(whom).is_none_or(|at| self.links[at].terms.is_some())
            && !self.calls.is_calling(whom)
            && self.calls.count() < CALLS_MAX
            && !self.banished(now).contains(whom)
            && self.links[from].introductions.take(now, INTRODUCTIONS)
        {
            self.call_aside(now, whom, if by == whom { Goal::Not(path) } else { Goal::Any });
            self.calls.hint(whom, address, by);
        }
    }
}

/// Of any neighbour that has `peer` for one. False if there is none.
fn ask_for_introduction(links: &mut [Link], peer: MemberId, rng: &mut impl Rng) -> bool {
    let common =
        links.iter_mut().filter(|it| it.is_responsive && it.reach.neighbours.contains(peer));
    common.choose(rng).map(|link| link.remarks.push(Remark::Introduce(peer))).is_some()
}
