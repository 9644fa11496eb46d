//! The links themselves: what is heard on them, and what to tell each neighbour.
//!
//! Report what happens with `connected`, `disconnected`, `heard`, `measured` and `receive`, then
//! call `tick`, which alone decides and acts.

mod calling;
mod carrying;
mod paths;
mod places;
mod telling;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tidewatch_fleet::{Epoch, MemberId, MemberSet, Now, Roster};

use self::carrying::{CARRIED_MAX, Carrying};
use self::places::REPLACE_AFTER;
use crate::dialer::Dialer;
use crate::link::{Link, SILENCE, SILENCE_IN_COMPANY};
use crate::message::{Reach, Remark};
use crate::paths::{Book, Calls, Uplinks};
use crate::routes::Routes;
use crate::tuning::{FRUGAL, RELAY_BITS_S};
use crate::{Capacity, Grid, Message, Path, Reading, SavedAddresses, Tuning};

/// Ticks in between cost one comparison.
const WORK_EVERY: Duration = Duration::from_millis(100);
/// Routes cost time for each member, and in a large fleet some neighbour's reach is always changing.
const REROUTE_PER_MEMBER: Duration = Duration::from_micros(200);
/// A lean link must seem wide for this long before its partners are dialed, which would fill it if it is not.
const LEAN_UNTIL_WIDE_FOR: Duration = Duration::from_secs(15);
/// Of silence, or of waiting for a link to be accepted.
const HANG_UP_AFTER: Duration = Duration::from_secs(10);
/// One neighbour in so many, and at least half that many, falling silent together look like a cut.
/// A burst of loss silences fewer.
const COMPANY_ONE_IN: usize = 6;
/// Time for both ends to move their feeds off a link that is being shed.
const LEAVE_NOTICE: Duration = Duration::from_secs(2);

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Action {
    /// Beside any dials to it on other paths, and any link. The first to finish replaces them all.
    Dial(MemberId, Path),
    /// Close the link, or give up the dial. The mesh has already forgotten it.
    HangUp(MemberId),
    /// Reliably and in order, and ahead of anything else sent on a new link.
    Send(MemberId, Message),
    /// Look up a host name.
    Resolve(String),
    /// Keep these for the next start, in place of the last.
    Save(SavedAddresses),
}

#[derive(Debug)]
pub struct Mesh {
    me: MemberId,
    roster: Arc<Roster>,
    proven: Epoch,
    measured: Capacity,
    measured_at: Duration,
    /// As neighbours are told.
    capacity: Capacity,
    tuning: Tuning,
    relaying: bool,
    is_keeping_up: bool,
    is_outpaced: bool,
    starved: bool,
    is_frugal: bool,
    /// As of the last tick.
    was_metered: bool,
    rng: ChaCha8Rng,
    dialable: MemberSet,
    others: usize,
    grid: Grid,
    /// All that the grid gives us, and those of them that both ends can afford.
    grid_partners: MemberSet,
    partners: MemberSet,
    /// Between two partners the calls are shared out by parity, so that they don't cross.
    ours_to_call: MemberSet,
    is_lean: bool,
    was_lean: bool,
    /// As each last said.
    lean_peers: MemberSet,
    is_short: bool,
    /// The relays that lines are taken from. Those that stand in for partners need links too.
    feeds: MemberSet,
    carrying: Carrying,

    /// Sorted by peer.
    links: Vec<Link>,
    /// Their peers again, in a list small enough to search with cold caches.
    peers: Vec<MemberId>,
    informed: MemberSet,
    neighbours: MemberSet,
    responsive: MemberSet,
    routes: Routes,
    /// Whether they reach a quorum of the roster.
    has_quorum: bool,
    are_routes_stale: bool,
    /// A neighbour's reach has changed, which can wait until `reroute_at`.
    has_route_news: bool,
    reroute_at: Duration,
    dialer: Dialer,
    hang_ups: MemberSet,
    /// The members whose last link was shed with notice, and not lost.
    shed: MemberSet,
    displaced_for: BTreeMap<MemberId, Duration>,
    /// When each was last refused a place, or lost it to another.
    turned_away_at: BTreeMap<MemberId, Duration>,
    banished_until: BTreeMap<MemberId, Duration>,
    left_alone_until: BTreeMap<MemberId, Duration>,

    book: Book,
    uplinks: Uplinks,
    calls: Calls,
    /// Those whose last call was not for a link of our own choosing.
    undrawn: MemberSet,
    /// Where members are said to be on our LANs, and when to dial each there.
    nearby: BTreeMap<MemberId, Vec<SocketAddr>>,
    lan_dial_at: BTreeMap<MemberId, Duration>,

    work_at: Duration,
    move_at: Duration,
    advertised_at: Duration,
    shed_at: Duration,
    displace_at: Duration,
}

impl Mesh {
    pub fn new(me: MemberId, roster: Arc<Roster>, tuning: Tuning, seed: u64) -> Mesh {
        let mut mesh = Mesh {
            me,
            roster: roster.clone(),
            proven: 0,
            measured_at: Duration::ZERO,
            measured: Reading::default().capacity(),
            capacity: Reading::default().capacity(),
            tuning,
            relaying: true,
            is_keeping_up: false,
            is_outpaced: false,
            starved: false,
            is_frugal: false,
            was_metered: false,
            rng: ChaCha8Rng::seed_from_u64(seed),
            dialable: MemberSet::new(),
            others: 0,
            grid: Grid::default(),
            grid_partners: MemberSet::new(),
            partners: MemberSet::new(),
            ours_to_call: MemberSet::new(),
            is_lean: false,
            was_lean: false,
            lean_peers: MemberSet::new(),
            is_short: false,
            feeds: MemberSet::new(),
            carrying: Carrying::default(),
            links: Vec::new(),
            peers: Vec::new(),
            informed: MemberSet::new(),
            neighbours: MemberSet::new(),
            responsive: MemberSet::new(),
            are_routes_stale: true,
            has_route_news: false,
            reroute_at: Duration::ZERO,
            routes: Routes::default(),
            has_quorum: false,
            dialer: Dialer::default(),
            hang_ups: MemberSet::new(),
            shed: MemberSet::new(),
            displaced_for: BTreeMap::new(),
            turned_away_at: BTreeMap::new(),
            banished_until: BTreeMap::new(),
            left_alone_until: BTreeMap::new(),
            book: Book::default(),
            uplinks: Uplinks::default(),
            calls: Calls::default(),
            undrawn: MemberSet::new(),
            nearby: BTreeMap::new(),
            lan_dial_at: BTreeMap::new(),
            work_at: Duration::ZERO,
            move_at: Duration::ZERO,
            advertised_at: Duration::ZERO,
            shed_at: Duration::ZERO,
            displace_at: Duration::ZERO,
        };
        mesh.set_roster(Now::default(), roster);
        mesh
    }

    /// Hangs up on members that are no longer active, or that linked under a key since retired.
    pub fn set_roster(&mut self, now: Now, roster: Arc<Roster>) {
        let key = |roster: &Roster, id| roster.active(id).map(|member| member.key);
        for peer in self.linked().iter() {
            if key(&roster, peer) != key(&self.roster, peer) {
                self.hang_up(now.uptime, peer);
            }
        }
        let others = || roster.all_active().filter(|&(id, _)| id != self.me);
        self.dialable = others().filter(|(_, it)| it.address.is_some()).map(|(id, _)| id).collect();
        self.others = others().count();
        self.grid = Grid::of(&roster);
        self.grid_partners = self.grid.partners(self.me);
        let is_ours = |peer: &MemberId| (self.me < *peer) == ((self.me.0 ^ peer.0) & 1 == 0);
        self.ours_to_call = self.grid_partners.iter().filter(is_ours).collect();
        self.are_routes_stale = true;
        self.dialer.reset_back_off(&self.dialable);
        self.book.follow_roster(&self.roster, &roster);
        self.roster = roster;
        self.weigh_routes();
        self.lean_peers = self.lean_peers.intersection(&self.neighbours);
        self.choose_partners();
    }

    /// As measured. Neighbours are told.
    pub fn set_capacity(&mut self, capacity: Capacity) {
        if capacity != self.measured && self.work_at < self.measured_at + LEAN_UNTIL_WIDE_FOR {
            let partners = self.grid_partners.len();
            if self.measured.is_lean(partners) && !capacity.is_lean(partners) {
                return;
            }
        }
        self.measured_at = self.work_at;
        if std::mem::replace(&mut self.measured, capacity) != capacity {
            self.choose_partners();
        }
    }

    /// Makes the node lean whatever its link could carry, unless the grid needs it as a relay.
    /// A metered uplink does the same.
    pub fn set_frugal(&mut self, is_frugal: bool) {
        if std::mem::replace(&mut self.is_frugal, is_frugal) != is_frugal {
            self.choose_partners();
        }
    }

    /// A lean node can't afford all its partners, and would shed them as often as they called.
    fn choose_partners(&mut self) {
        let partners = self.grid_partners.clone();
        let stays = self.is_keeping_up && !self.is_lean;
        self.capacity =
            if stays { self.measured.widened_for(partners.len()) } else { self.measured };
        if self.is_outpaced || (self.is_frugal || self.was_metered) && !self.grid.is_relay(self.me)
        {
            self.capacity.up_bits_s = self.measured.up_bits_s.min(FRUGAL.up_bits_s);
            self.capacity.down_bits_s = self.measured.down_bits_s.min(FRUGAL.down_bits_s);
        }
        self.is_lean = self.is_carried() || self.capacity.is_lean(partners.len());
        self.was_lean |= self.is_lean;
        let affordable =
            partners.iter().filter(|peer| !self.is_lean && !self.lean_peers.contains(*peer));
        self.partners = affordable.collect();
    }

    /// Say `false` while catching up, and neighbours will look for other feeds.
    pub fn set_relaying(&mut self, relaying: bool) {
        self.relaying = relaying;
    }

    /// Say `true` while the node is level with the fleet and its round blocks come in time to
    /// count. The node then stays in the grid, and states at least the rate that this takes. The
    /// estimate also falls when telemetry gives way to a TCP flow, but decisions never do, and a
    /// light peer's vote takes two hops more.
    pub fn set_keeping_up(&mut self, is_keeping_up: bool) {
        if std::mem::replace(&mut self.is_keeping_up, is_keeping_up) != is_keeping_up {
            self.choose_partners();
        }
    }

    /// Say `true` while the node can't catch up with the links that it has. It is then lean, whatever the estimate.
    pub fn set_outpaced(&mut self, is_outpaced: bool) {
        if std::mem::replace(&mut self.is_outpaced, is_outpaced) != is_outpaced {
            self.choose_partners();
        }
    }

    /// Say `true` when nothing current has come for long, whatever the routes promise.
    pub fn set_starved(&mut self, starved: bool) {
        self.starved = starved;
    }

    pub fn is_starved(&self) -> bool {
        self.starved
    }

    /// A second link to one peer replaces the first, and both ends start afresh on it.
    ///
    /// A large fleet keeps the peer's routes until the peer accepts the new link. Otherwise every
    /// neighbour would be told of a loss and a return, and would move its feeds twice.
    pub fn connected(&mut self, now: Now, peer: MemberId, dialed: bool, path: Path) {
        let now = now.uptime;
        self.dialer.connected(peer);
        let dialed = self.end_call(now, peer, dialed, path);
        let replaced = self.unlink(peer);
        let seniority = replaced.as_ref().map_or(now, |replaced| replaced.seniority);
        // A way out must not be shed in favour of the links that starved us.
        let seniority = if dialed && self.doubts_routes() { Duration::ZERO } else { seniority };
        let was_stranded = !dialed && self.is_stranded(now, peer);
        let is_member = peer != self.me && self.roster.active(peer).is_some();
        if !is_member || !self.make_room(now, peer, dialed, path.via) {
            return self.hang_up(now, peer);
        }
        self.hang_ups.remove(peer);
        let at = self.links.partition_point(|link| link.peer < peer);
        self.links.insert(at, Link::new(now, peer, dialed, path, seniority));
        self.peers.insert(at, peer);
        if let Some(replaced) = replaced.filter(|_| self.is_large()) {
            let terms = replaced.terms.map(|terms| (terms, now + SILENCE));
            (self.links[at].former_terms, self.links[at].reach) =
                (terms.or(replaced.former_terms), replaced.reach);
        }
        self.shed.remove(peer);
        self.review_informed();
        self.links[at].was_stranded = was_stranded;
        let seen_at = (!self.links[at].is_local()).then_some(Remark::SeenAt(path.address));
        self.links[at].remarks.extend(seen_at.into_iter().chain([self.book.digest()]));
        self.work_at = now;
    }

    /// The link closed, or every dial so far has failed.
    pub fn disconnected(&mut self, now: Now, peer: MemberId) {
        if self.position(peer).is_none() {
            if self.calls.try_next(now.uptime, peer) {
                return;
            }
            self.calls.end(peer);
        }
        self.lose(now.uptime, peer);
    }

    /// Any bytes arrived. A neighbour must send some every second to stay responsive.
    pub fn heard(&mut self, now: Now, peer: MemberId) {
        if let Some(at) = self.position(peer) {
            self.links[at].heard_at = now.uptime;
        }
    }

    pub fn measured(&mut self, peer: MemberId, round_trip: Duration) {
        if let Some(at) = self.position(peer) {
            self.links[at].round_trip = Some(round_trip);
        }
    }

    pub fn receive(&mut self, now: Now, peer: MemberId, message: Message) {
        let Some(at) = self.position(peer) else { return };
        let link = &mut self.links[at];
        link.heard_at = now.uptime;
        let stated = link.terms.map(|terms| (terms.capacity, terms.is_carried()));
        link.terms = message.terms.or(link.terms);
        let Some(terms) = link.terms else { return };
        // The first message on a link leaves out a reach that is empty.
        if let Some(reach) = message.reach.or(link.former_terms.take().map(|_| Box::default())) {
            self.hear_reach(at, *reach);
        }
        if message.terms.is_some() {
            self.has_route_news = true;
            self.review_informed();
        }
        self.hear_remarks(now.uptime, at, message.remarks);
        if stated != Some((terms.capacity, terms.is_carried())) {
            match terms.is_carried() || terms.capacity.is_lean(self.grid_partners.len()) {
                true => self.lean_peers.insert(peer),
                false => self.lean_peers.remove(peer),
            };
            self.choose_partners();
        }
        if self.neighbours.insert(peer) {
            if self.responsive.is_empty() {
                self.dialer.reset_back_off(&self.dialable);
            }
            self.work_at = now.uptime;
        }
    }

    fn hear_reach(&mut self, at: usize, reach: Reach) {
        let carried = reach.carried.iter().take(CARRIED_MAX).collect();
        (self.links[at].reach, self.has_route_news) = (Reach { carried, ..reach }, true);
    }

    /// For a new link, before the next tick.
    pub fn note_wire_10(&mut self, peer: MemberId) {
        if let Some(at) = self.position(peer) {
            self.links[at].is_on_wire_10 = true;
        }
    }

    pub fn tick(&mut self, now: Now, out: &mut Vec<Action>) {
        let now = now.uptime;
        if now >= self.work_at {
            self.work_at = now + WORK_EVERY;
            self.watch_links(now);
            self.review_carrying(now);
            if self.was_metered != self.is_metered() {
                self.was_metered ^= true;
                self.choose_partners();
            }
            self.shed(now);
            let stated = self.links.iter().filter_map(|link| Some(link.terms?.capacity));
            self.is_short = self.capacity.is_short(stated, self.is_short);
            self.choose_routes(now);
            out.extend(std::mem::take(&mut self.hang_ups).iter().map(Action::HangUp));
            self.tend_addresses(now, out);
            self.dial(now);
            self.tend_calls(now, out);
            self.tell_neighbours(now, out);
        }
    }

    /// The links that both ends have accepted.
    pub fn neighbours(&self) -> &MemberSet {
        &self.neighbours
    }

    /// The one by which it links.
    pub fn roster(&self) -> &Arc<Roster> {
        &self.roster
    }

    pub fn grid(&self) -> &Grid {
        &self.grid
    }

    pub fn set_feeds(&mut self, feeds: MemberSet) {
        self.feeds = feeds;
    }

    /// Whether this node's link is too thin for its partners.
    pub fn is_lean(&self) -> bool {
        self.is_lean
    }

    /// Whether its link is too slow to relay, and not just by a vessel's narrow uplink.
    pub fn is_faded(&self) -> bool {
        self.is_short && self.capacity.down_bits_s < RELAY_BITS_S * 9 / 8
    }

    /// Those that the grid gives us, whether linked or not.
    pub fn partners(&self) -> &MemberSet {
        &self.partners
    }

    /// The neighbours heard from in about the last two seconds.
    pub fn responsive(&self) -> &MemberSet {
        &self.responsive
    }

    /// Whether the peer was a neighbour a moment ago, and has yet to accept the link that replaced its last.
    pub fn is_relinking(&self, peer: MemberId) -> bool {
        self.position(peer).is_some_and(|at| self.links[at].former_terms.is_some())
    }

    pub fn round_trip(&self, peer: MemberId) -> Option<Duration> {
        self.links[self.position(peer)?].round_trip
    }

    /// As the neighbour states it.
    pub fn capacity(&self, peer: MemberId) -> Option<Capacity> {
        Some(self.links[self.position(peer)?].terms?.capacity)
    }

    /// The neighbour that we take an author's traffic from.
    pub fn feed(&self, author: MemberId) -> Option<MemberId> {
        self.routes.feed(author)
    }

    /// The same for every author, by id. It may end early.
    pub fn all_feeds(&self) -> &[Option<MemberId>] {
        self.routes.feeds()
    }

    /// Us, and the members that we have a route to. It is hearsay: fit to show, not to rely on.
    pub fn reachable(&self) -> MemberSet {
        let mut reachable = self.routes.reached().clone();
        reachable.insert(self.me);
        reachable
    }

    /// Whether the fleet has too many members to be linked all to all.
    fn is_large(&self) -> bool {
        self.others > self.tuning.degree
    }

    fn position(&self, peer: MemberId) -> Option<usize> {
        self.peers.binary_search(&peer).ok()
    }

    fn linked(&self) -> MemberSet {
        self.peers.iter().copied().collect()
    }

    fn hang_up(&mut self, now: Duration, peer: MemberId) {
        self.lose(now, peer);
        self.calls.end(peer);
        self.hang_ups.insert(peer);
        self.work_at = now;
    }

    fn lose(&mut self, now: Duration, peer: MemberId) {
        if let Some(link) = self.unlink(peer) {
            self.shed.extend((link.is_leaving() && self.is_large()).then_some(peer));
            self.calls.note_sent(now, peer);
            self.dialer.lost(now, peer, link.connected_at);
            if now >= link.connected_at + HANG_UP_AFTER {
                self.dialer.reset_back_off(&MemberSet::from_iter([peer]));
            }
            if link.dialed
                && now < link.connected_at + HANG_UP_AFTER * 2
                && !self.partners.contains(peer)
                && !self.feeds.contains(peer)
            {
                self.leave_alone(peer);
            }
            self.work_at = now;
        }
        self.dialer.failed(now, peer, &mut self.rng);
    }

    fn unlink(&mut self, peer: MemberId) -> Option<Link> {
        let at = self.position(peer)?;
        self.neighbours.remove(peer);
        self.responsive.remove(peer);
        self.are_routes_stale = true;
        self.informed.remove(peer);
        self.peers.remove(at);
        Some(self.links.remove(at))
    }

    fn choose_routes(&mut self, now: Duration) {
        if std::mem::take(&mut self.are_routes_stale)
            || self.has_route_news && now >= self.reroute_at
        {
            let wait = REROUTE_PER_MEMBER * self.others as u32;
            (self.has_route_news, self.reroute_at) = (false, now + wait);
            let others = self.roster.all_active().map(|(id, _)| id).filter(|&id| id != self.me);
            let members = (&others.collect(), &self.dialable);
            let routes =
                Routes::new((self.me, self.carrying.lan_hops), members, &self.grid, &self.links);
            self.dialer.reset_back_off(&routes.reached().difference(self.routes.reached()));
            self.routes = routes;
            self.weigh_routes();
        }
    }

    fn weigh_routes(&mut self) {
        let reachable = self.roster.weight_of(self.routes.reached()) + self.roster.weight(self.me);
        self.has_quorum = reachable >= self.roster.quorum();
    }

    fn watch_links(&mut self, now: Duration) {
        let mut over = self.calls.take_overdue(now);
        over.retain(|&peer| self.position(peer).is_none());
        let lately = SILENCE_IN_COMPANY..REPLACE_AFTER;
        let silent = self.links.iter().filter(|link| lately.contains(&link.silence(now))).count();
        // If nearly all are silent, the trouble is at our end and there is nowhere better to go.
        let company = (self.links.len() / COMPANY_ONE_IN).max(COMPANY_ONE_IN / 2);
        let is_shaken = silent >= company && silent * 8 < self.links.len() * 7;
        for link in &mut self.links {
            let is_forgiven = link.is_responsive && !is_shaken;
            let patience = if is_forgiven { SILENCE } else { SILENCE_IN_COMPANY };
            let responsive = link.terms.is_some() && link.silence(now) < patience;
            if responsive != link.is_responsive {
                (link.is_responsive, self.are_routes_stale) = (responsive, true);
                if responsive {
                    self.responsive.insert(link.peer);
                } else {
                    self.responsive.remove(link.peer);
                }
            }
            if link.former_terms.take_if(|(_, until)| now >= *until).is_some() {
                (link.reach, self.are_routes_stale) = (Reach::default(), true);
            }
            let last_sign = if link.terms.is_some() { link.heard_at } else { link.connected_at };
            // One that says it is leaving and never does would hold a place for nothing.
            if link.leave_at.is_none() && link.is_leaving() {
                link.leave_at = Some(now + LEAVE_NOTICE);
            }
            if now >= link.leave_at.unwrap_or(last_sign + HANG_UP_AFTER) {
                over.push(link.peer);
            }
        }
        for peer in over {
            self.hang_up(now, peer);
        }
    }
}
