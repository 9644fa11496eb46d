//! Which neighbour feeds us each author, and whom we can reach at all.
//!
//! On the grid nearly everyone is two hops away, and in a cut nearly everyone is three. So a node
//! tells its neighbours only whom it has at one hop and whom within two, as two bitmaps. A feed is
//! always nearer to the author than we are, so settled routes have no loops, and news of a dead
//! member dies out after two tellings.
//!
//! A neighbour that is *unfit* to relay counts as a hop further off, so a poor route beats none.
//! That does not go for those whom it carries, nor for a node's own carriers, since there is no other way.
//! Nothing here remembers how a neighbour has behaved: whoever uses a route must notice if it fails.

use std::borrow::Cow;

use tidewatch_fleet::{MemberId, MemberSet};

use crate::Grid;
use crate::link::Link;
use crate::message::{Reach, Terms};

/// One neighbour's route to one author. Among those of one length, the least is best.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Offer {
    is_unfit: bool,
    /// Any neighbour can claim an author, but the grid says which should have it.
    is_off_grid: bool,
    lot: u64,
    peer: MemberId,
}

/// What a neighbour's routes are worth.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Standing {
    Fit,
    Unfit,
    /// It is nearer to the sky than this node, which takes its routes for its own.
    Carrier,
    /// Its routes are its carriers', and may lead back here.
    Carried,
}

impl Standing {
    /// Whom it brings within so many hops. One on a LAN counts for nothing.
    fn offers(self, reach: &Reach, hops: usize) -> Option<Cow<'_, MemberSet>> {
        Some(Cow::Borrowed(match (self, hops) {
            (Standing::Fit, 2) if !reach.carried.is_empty() => {
                return Some(Cow::Owned(reach.neighbours.union(&reach.carried)));
            }
            (Standing::Carried, 1) | (Standing::Unfit, 2) => &reach.carried,
            (Standing::Fit, 2) | (Standing::Unfit, 3) => &reach.neighbours,
            (Standing::Carrier, 1) | (Standing::Fit, 3) | (Standing::Unfit, 4) => &reach.within_two,
            _ => return None,
        }))
    }
}

#[derive(Debug, Default)]
pub(crate) struct Routes {
    /// By author.
    feeds: Vec<Option<MemberId>>,
    reach: Reach,
    reached: MemberSet,
}

impl Routes {
    /// `authors` are the other active members, and `platforms` those of them that take calls.
    pub fn new(
        (me, lan_hops): (MemberId, Option<u8>),
        (authors, platforms): (&MemberSet, &MemberSet),
        grid: &Grid,
        links: &[Link],
    ) -> Routes {
        let terms = |link: &Link| {
            link.terms.filter(|_| link.is_responsive).or(link.former_terms.map(|it| it.0))
        };
        let responsive: Vec<_> = links.iter().filter_map(|it| Some((it, terms(it)?))).collect();
        let is_fit = fitness(&responsive);
        let relays = responsive.iter().map(|&(link, terms)| {
            let is_carrier =
                link.is_local() && terms.lan_hops.is_some() && terms.lan_hops < lan_hops;
            let standing = match () {
                () if is_carrier => Standing::Carrier,
                () if terms.is_carried() => Standing::Carried,
                () if is_fit(terms) && !link.is_leaving() && platforms.contains(link.peer) => {
                    Standing::Fit
                }
                () => Standing::Unfit,
            };
            (link, standing)
        });
        let relays: Vec<_> = relays.collect();

        let mut routes = Routes { feeds: vec![None; authors.span()], ..Routes::default() };
        for (link, _) in relays.iter().filter(|(link, _)| authors.contains(link.peer)) {
            routes.feeds[link.peer.index()] = Some(link.peer);
            routes.reached.insert(link.peer);
        }
        routes.reach.neighbours = routes.reached.clone();
        for (link, terms) in responsive.iter().filter(|_| lan_hops.is_some()) {
            if link.is_local() && terms.lan_hops > lan_hops {
                routes.reach.carried.extend(link.reach.carried.iter().chain([link.peer]));
            }
        }
        // Breadth first, so the longer routes are looked at only for the few that need them.
        let mut best: Vec<Option<Offer>> = vec![None; authors.span()];
        for hops in 1..=4 {
            let unreached = authors.difference(&routes.reached);
            for &(link, standing) in &relays {
                let Some(offered) = standing.offers(&link.reach, hops) else { continue };
                let (offered, is_unfit) =
                    (offered.intersection(&unreached), standing != Standing::Fit);
                // A relay's load grows with the square of its links, so the draw is weighted against it.
                let (peer, crowd) = (link.peer, (link.reach.neighbours.len() as u64 + 1).pow(2));
                let lines: Vec<_> = grid.lines_of(peer).map(|line| grid.members(line)).collect();
                for author in offered.iter() {
                    let is_off_grid = !lines.iter().any(|line| line.contains(author));
                    let offer =
                        Offer { is_unfit, is_off_grid, lot: lot([me, peer, author]) * crowd, peer };
                    let best = &mut best[author.index()];
                    *best = Some(best.map_or(offer, |best| offer.min(best)));
                }
                routes.reached = routes.reached.union(&offered);
            }
            if hops == 2 {
                routes.reach.within_two = routes.reached.clone();
            }
        }
        for (feed, best) in routes.feeds.iter_mut().zip(best) {
            *feed = feed.or(best.map(|best| best.peer));
        }
        // A carrier has routes that are too long to tell of.
        let carriers = relays.iter().filter(|(_, standing)| *standing == Standing::Carrier);
        let carriers = Vec::from_iter(carriers.map(|(link, _)| link.peer));
        for author in authors.difference(&routes.reached).iter() {
            routes.feeds[author.index()] =
                carriers.iter().copied().min_by_key(|&it| lot([me, it, author]));
        }
        routes
    }

    pub fn feed(&self, author: MemberId) -> Option<MemberId> {
        *self.feeds.get(author.index())?
    }

    pub fn feeds(&self) -> &[Option<MemberId>] {
        &self.feeds
    }

    /// What neighbours are told.
    pub fn reach(&self) -> &Reach {
        &self.reach
    }

    pub fn reached(&self) -> &MemberSet {
        &self.reached
    }
}

/// A relay should be keeping up, on a link about as wide as the rest. If most are not, as on an
/// island or when every link fades, there is nowhere better to go.
fn fitness(neighbours: &[(&Link, Terms)]) -> impl Fn(Terms) -> bool + use<> {
    let bits_s = |terms: Terms| terms.capacity.up_bits_s.min(terms.capacity.down_bits_s);
    let mut rates: Vec<_> = neighbours.iter().map(|&(_, terms)| bits_s(terms)).collect();
    rates.sort_unstable();
    let usual = rates.get(rates.len() / 2).copied().unwrap_or(0);
    let most_relay = neighbours.iter().filter(|(_, it)| it.relaying).count() * 2 > neighbours.len();
    move |terms| bits_s(terms) > usual / 2 && (terms.relaying || !most_relay)
}

/// Equal routes are drawn by lot. It spreads the load, and a change of one neighbour moves only that
/// neighbour's authors (rendezvous hashing). The mixing is SplitMix64's.
fn lot(ids: [MemberId; 3]) -> u64 {
    let seed = ids.iter().fold(0, |seed, id| seed << 16 | u64::from(id.0));
    let mixed = (seed ^ seed >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let mixed = (mixed ^ mixed >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    mixed >> 32
}
