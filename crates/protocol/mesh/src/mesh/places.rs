//! Keeping the number of neighbours near its target: whom to let in, shed and dial.
//!
//! A node takes its partners, and others up to a cap, and sheds the surplus later, with notice. So a
//! newcomer always finds room, and a crowd that returns at once breaks no link that is in use. A
//! third of the places that partners leave are kept for links that the node drew itself, since
//! liars can make calls but can't steer its draws.
//!
//! The cap must not cut a member off. A caller that was turned away, and comes back with no other
//! route to us, is *stranded*, and gets in over it.

use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use tidewatch_fleet::{MemberId, MemberSet, Now};

use super::carrying::DEFERRING_SKY_LINKS;
use super::{LEAVE_NOTICE, Mesh};
use crate::Via;
use crate::dialer::Outlook;
use crate::link::Link;
use crate::paths::Goal;

/// After this much silence we look for a replacement.
pub(super) const REPLACE_AFTER: Duration = Duration::from_secs(4);
const EASILY_FILLED_BITS_S: u64 = 100_000;
/// The grid is public, so liars could be all of a node's partners. It draws these beside them.
const DRAWN_MIN: usize = 2;
const SHED_EVERY: Duration = Duration::from_secs(3);
/// A link is shed only if its ends are this far above their targets between them, so that the
/// last few spare links aren't chased round the fleet.
const SHED_SURPLUS_MIN: usize = 3;
/// A full node makes room for a caller this often,
const DISPLACE_EVERY: Duration = Duration::from_secs(2);
/// and for any one caller this often, so that liars can neither hold every place nor churn them.
const DISPLACE_FOR_ONE_EVERY: Duration = Duration::from_secs(600);
const STRANDED_WITHIN: Duration = Duration::from_secs(60);
/// Liars can all seem stranded, so with those there are at most this many times the cap.
const OVERFLOW_MAX: usize = 4;
const LEFT_ALONE_FOR: Duration = Duration::from_secs(45);
const BANISHED_FOR: Duration = Duration::from_secs(300);

impl Mesh {
    /// Hangs up on a neighbour, and for some minutes neither calls it nor takes its calls.
    /// That holds only while we are lean and fed, since a vote may be needed by way of anyone.
    pub fn banish(&mut self, now: Now, peer: MemberId) {
        self.banished_until.insert(peer, now.uptime + BANISHED_FOR);
        self.hang_up(now.uptime, peer);
    }

    /// For a neighbour that may have hung up because its link is full, before it could say so. Calls would
    /// keep it full, so it is not called for a while unless this node is in need. It may call.
    pub fn leave_alone(&mut self, peer: MemberId) {
        self.left_alone_until
            .insert(peer, self.work_at + LEFT_ALONE_FOR.mul_f64(self.rng.random_range(0.7..2.0)));
    }

    pub(super) fn banished(&self, now: Duration) -> MemberSet {
        let in_force =
            self.banished_until.iter().filter(|it| self.is_lean && !self.starved && now < *it.1);
        in_force.map(|(&peer, _)| peer).collect()
    }

    fn usual_target(&self) -> usize {
        if self.carrying.defers && self.is_large() {
            return DEFERRING_SKY_LINKS;
        }
        // In a small fleet, the others would only call a platform again.
        let is_callable = self.roster.get(self.me).is_some_and(|me| me.address.is_some());
        let keeps_few = self.is_lean && (self.is_large() || !is_callable);
        self.tuning.target(keeps_few.then_some(self.capacity), self.others)
    }

    fn target(&self) -> usize {
        let usual = self.usual_target();
        // Others draw us as often as we draw them.
        let with_partners = (self.partners.len() + 2 * DRAWN_MIN).min(self.others);
        if self.partners.is_empty() { usual } else { usual.max(with_partners) }
    }

    /// Whether NAT keeps it from so many partners that its aggregates would be full of holes.
    pub fn is_shut_off_from_partners(&self) -> bool {
        self.out_of_reach().overlap(&self.partners) * 4 > self.partners.len()
    }

    /// Those that NAT keeps away, and those that were lean when they were last neighbours.
    pub fn useless_as_relays(&self) -> MemberSet {
        self.lean_peers.union(&self.out_of_reach())
    }

    fn is_needed(&self, peer: MemberId) -> bool {
        self.partners.contains(peer)
            || self.feeds.contains(peer)
            || self.path(peer).is_some_and(|path| path.via == Via::Lan)
    }

    /// A third of its partners may return at once, and must find room beside the links that stood
    /// in for them at either end.
    /// And those that take calls stand in for the relays behind NAT, up to two for one.
    fn links_max(&self) -> usize {
        let (partners, shut) = (self.partners.len(), self.behind_nat().len());
        let open = self.dialable.len().saturating_sub(shut).max(1);
        let standing_in = (partners * shut / open).min(partners * 2);
        self.tuning.links_max().max(self.target() + partners * 2 / 3 + standing_in)
    }

    fn is_drawn(&self, link: &Link) -> bool {
        link.dialed && !self.is_needed(link.peer)
    }

    /// The partners of a node that was lean have stopped calling it, and one behind a NAT calls them all.
    fn partners_to_call(&self) -> MemberSet {
        let behind_nat = self.behind_nat();
        if self.enrolled_address().is_none() || self.was_lean || behind_nat.contains(self.me) {
            return self.partners.clone();
        }
        self.partners.difference(behind_nat).intersection(&self.ours_to_call)
    }

    pub(super) fn reaches_quorum(&self) -> bool {
        self.has_quorum
    }

    /// Routes to a quorum that bring nothing are lies, and every way out of here may be a liar's.
    pub(super) fn doubts_routes(&self) -> bool {
        self.starved && self.reaches_quorum()
    }

    /// How many of our links must be of our own choosing.
    fn drawn_min(&self) -> usize {
        self.target().saturating_sub(self.partners.len()).div_ceil(3)
    }

    /// The links that we can count on, and how many of them we drew.
    pub(super) fn count(&self, now: Duration) -> (usize, usize) {
        // A LAN must not fill the few places of a lean node.
        let counted = || self.links.iter().filter(|it| !self.is_lean || !it.is_local());
        let sound = || counted().filter(|it| !it.is_leaving() && it.silence(now) < REPLACE_AFTER);
        (sound().count(), sound().filter(|link| self.is_drawn(link)).count())
    }

    pub(super) fn is_stranded(&self, now: Duration, peer: MemberId) -> bool {
        self.turned_away_at.get(&peer).is_some_and(|&at| now < at + STRANDED_WITHIN)
            && (self.starved || !self.routes.reached().contains(peer))
    }

    pub(super) fn make_room(
        &mut self,
        now: Duration,
        peer: MemberId,
        dialed: bool,
        via: Via,
    ) -> bool {
        if self.banished(now).contains(peer) {
            return false;
        }
        // A relay that lacks a partner leaves a hole in every aggregate that it sends.
        if self.links.len() < self.links_max() || self.partners.contains(peer) || via == Via::Lan {
            return true;
        }
        let idle = self.links.iter().find(|it| it.is_leaving() || it.silence(now) >= REPLACE_AFTER);
        let mut victim = idle.map(|link| link.peer);
        if victim.is_none() {
            if self.is_stranded(now, peer) && self.links.len() < OVERFLOW_MAX * self.links_max() {
                return true;
            }
            let needed = dialed && self.count(now).1 < self.drawn_min();
            let again_at = self.displaced_for.get(&peer).copied().unwrap_or_default();
            if needed || now >= self.displace_at.max(again_at) {
                self.displace_at = now + DISPLACE_EVERY;
                self.displaced_for.insert(peer, now + DISPLACE_FOR_ONE_EVERY);
                let spare_dialed = self.count(now).1 > self.tuning.degree;
                let callers = self
                    .links
                    .iter()
                    .filter(|link| !self.is_needed(link.peer) && (spare_dialed || !link.dialed));
                let callers: MemberSet = callers.map(|link| link.peer).collect();
                victim = callers.iter().choose(&mut self.rng);
            }
        }
        self.turned_away_at.insert(victim.unwrap_or(peer), now);
        victim.inspect(|&victim| self.hang_up(now, victim)).is_some()
    }

    /// How far we are above our target, if we could do without this link.
    pub(super) fn surplus(&self, link: &Link, (links, drawn): (usize, usize)) -> Option<usize> {
        let is_needed =
            self.is_needed(link.peer) || (self.is_drawn(link) && drawn <= self.drawn_min());
        // Bytes that are dear are no reason to cut it off again. A link that can't carry them is.
        let is_needed = is_needed
            || link.was_stranded
                && link.reach.neighbours.len() <= 1
                && !self.measured.is_lean(self.links.len());
        let is_on_trial = link.path.via < self.uplinks.in_use();
        if is_on_trial || is_needed {
            return None;
        }
        // Neighbours that are catching up can't yet take the place of those that we would shed.
        let idle = self.links.iter().filter(|it| it.terms.is_some_and(|terms| !terms.relaying));
        let idle = if self.relaying { idle.count() } else { 0 };
        // It would only dial another, and a handshake costs its farm more than an idle link.
        let kept = self.target() + usize::from(self.carrying.defers);
        links.checked_sub(kept + idle)
    }

    /// Gives notice on the youngest link that both ends can spare. A lean node can't wait for that,
    /// since merely keeping its links alive may overfill its uplink.
    pub(super) fn shed(&mut self, now: Duration) {
        let count = self.count(now);
        let is_swamped = self.is_lean() && count.0 >= self.target() + SHED_SURPLUS_MIN;
        if now < self.shed_at && !is_swamped {
            return;
        }
        self.shed_at = now + SHED_EVERY.mul_f64(self.rng.random_range(0.5..1.5));
        // Bytes that are dear are no reason to cut anyone off. A link that can't carry them is.
        let keeps_bridges = self.is_lean() && !self.measured.is_lean(self.links.len());
        let spare = |link: &Link| {
            let ours = self.surplus(link, count)?;
            let theirs = if is_swamped || self.carrying.defers {
                0
            } else {
                usize::from(link.terms?.surplus?)
            };
            Some(
                !link.is_leaving()
                    && (self.carrying.defers
                        || ours >= theirs && ours + theirs >= SHED_SURPLUS_MIN)
                    && !(keeps_bridges && self.is_only_way_on(link)),
            )
        };
        let spares = (0..self.links.len()).filter(|&at| spare(&self.links[at]) == Some(true));
        // One that kept only lean neighbours would have no host, and no sound route.
        let is_useless = |link: &Link| self.is_lean && self.lean_peers.contains(link.peer);
        if let Some(at) =
            spares.max_by_key(|&at| (is_useless(&self.links[at]), self.links[at].seniority))
        {
            self.links[at].leave_at = Some(now + LEAVE_NOTICE);
            self.turned_away_at.insert(self.links[at].peer, now);
            self.are_routes_stale = true;
        }
    }

    /// Whether the link is its neighbour's only link, or leads to some member that no other link does.
    fn is_only_way_on(&self, link: &Link) -> bool {
        if link.reach.neighbours.iter().eq([self.me]) {
            return true;
        }
        let mut beyond = link.reach.neighbours.difference(&self.neighbours);
        beyond.remove(self.me);
        let others = self.links.iter().filter(|it| it.peer != link.peer && !it.is_leaving());
        let sound = others.filter(|it| it.is_responsive).map(|it| &it.reach);
        !sound
            .fold(beyond, |rest, it| rest.difference(&it.neighbours).difference(&it.within_two))
            .is_empty()
    }

    pub(super) fn dial(&mut self, now: Duration) {
        let (mut links, mut drawn) = self.count(now);
        // A link that is being dialed again needs no replacement, which would be shed a few seconds later.
        let is_redialed = |link: &&Link| {
            link.silence(now) >= REPLACE_AFTER
                && !link.is_local()
                && self.calls.is_calling(link.peer)
        };
        for link in self.links.iter().filter(is_redialed).filter(|_| self.is_large()) {
            (links, drawn) = (links + 1, drawn + usize::from(self.is_drawn(link)));
        }
        // Silence on such a link most likely means that it is full, and handshakes would keep it so.
        if self.measured.down_bits_s < EASILY_FILLED_BITS_S {
            links = self.links.iter().filter(|it| !it.is_leaving() && !it.is_local()).count();
            drawn = self.links.iter().filter(|it| !it.is_leaving() && self.is_drawn(it)).count();
        }
        let (out_of_reach, mut usual) = (self.out_of_reach(), self.usual_target());
        // The platforms that take calls have no room for all the links that the rest would like.
        if self.is_large() && !out_of_reach.is_empty() {
            let in_reach = self.dialable.difference(&out_of_reach).len();
            usual = (usual * in_reach / self.dialable.len().max(1)).max(usual.min(2 * DRAWN_MIN));
        }
        // Dark partners are not replaced one for one: each line that loses its feed finds its own.
        let short = usual.saturating_sub(links);
        // Others are dialing too, and their calls will fill most of a platform's places.
        let called =
            self.roster.get(self.me).is_some_and(|me| me.address.is_some() && me.weight > 0);
        let short = if called && self.is_large() { short.div_ceil(3) } else { short };
        let partners = self.partners_to_call().difference(&out_of_reach);
        // A lean node finds its own links. But one that is in need may call on anyone.
        let is_at_ease = self.is_large() && !self.starved && links >= usual / 2;
        self.left_alone_until.retain(|_, until| now < *until);
        let mut dialable = self.dialable.difference(&self.banished(now));
        if is_at_ease && (self.reaches_quorum() || self.measured.down_bits_s < EASILY_FILLED_BITS_S)
        {
            dialable = dialable.difference(&self.left_alone_until.keys().copied().collect());
        }
        let outlook = Outlook {
            roster: &self.roster,
            dialable: &dialable,
            linked: &self.linked().union(&self.calls.members()),
            reached: self.routes.reached(),
            stand_ins: &self.feeds.difference(&self.grid_partners).difference(&out_of_reach),
            spared: match (is_at_ease, self.is_large() && links > 0) {
                (true, _) => &self.lean_peers.union(&out_of_reach),
                (false, true) => &out_of_reach,
                (false, false) => &MemberSet::new(),
            },
            has_quorum: self.reaches_quorum(),
            doubts_routes: self.doubts_routes(),
            wanted: short.max(self.drawn_min().saturating_sub(drawn)),
            partners: &partners,
            is_full: self.links.len() >= self.links_max(),
            dials_max: self.target() + 2,
        };
        for peer in self.dialer.plan(now, &outlook, &mut self.rng) {
            self.calls.begin(now, peer, Goal::Any);
            self.undrawn.remove(peer);
        }
    }
}
