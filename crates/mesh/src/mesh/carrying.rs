//! A node with no link by the sky is *carried* by its neighbours on a LAN.
//!
//! Each node tells its neighbours how many LAN hops it is from the sky, and its *carriers* are those
//! that are nearest. A carried node is lean: it has no partners, and a carrier hosts its rounds. A
//! carrier can only hold back what others have signed, so one that lies costs time and nothing else.
//!
//! Members that share one uplink would each fetch the fleet's traffic through it. So all but one,
//! the *gateway*, *defer*: they give up their links by the sky, and are carried.

use std::time::Duration;

use tidewatch_fleet::{MemberId, MemberSet};

use super::{LEAVE_NOTICE, Mesh};
use crate::link::Link;

/// Members that have all lost the sky count each other's hops upwards, and this ends it.
const LAN_HOPS_MAX: u8 = 8;
/// More than a farm. A claim to carry a member beats other routes to it, so a liar gets no more.
pub(super) const CARRIED_MAX: usize = 64;
/// A node that starves behind a gateway uses the uplink itself for so long.
const SELF_RELIANT_FOR: Duration = Duration::from_secs(600);

#[derive(Debug, Default)]
pub(super) struct Carrying {
    /// None if it knows of no way to the sky.
    pub lan_hops: Option<u8>,
    pub shares_uplink: bool,
    pub defers: bool,
    carriers: MemberSet,
    self_reliant_until: Duration,
}

impl Mesh {
    /// The neighbours by which this node reaches the sky. None, unless it is carried.
    pub fn carriers(&self) -> &MemberSet {
        &self.carrying.carriers
    }

    pub fn is_carried(&self) -> bool {
        !self.carrying.carriers.is_empty()
    }

    pub(super) fn review_carrying(&mut self, now: Duration) {
        self.review_deferring(now);
        let is_own_sky = |link: &Link| link.is_responsive && !link.is_local();
        // A fleet that is all on one LAN needs no sky.
        let has_partners = || {
            let partners = self.grid.partners(self.me);
            partners.overlap(&self.responsive) * 3 > partners.len() * 2
        };
        let has_sky =
            !self.carrying.defers && (self.links.iter().any(is_own_sky) || has_partners());
        let hops_by = |link: &Link| {
            let theirs = link.terms.filter(|_| link.is_responsive && link.is_local())?.lan_hops?;
            (theirs < LAN_HOPS_MAX).then(|| theirs + 1)
        };
        let hops = if has_sky { Some(0) } else { self.links.iter().filter_map(hops_by).min() };
        let nearest = self.links.iter().filter(|link| hops.is_some() && hops_by(link) == hops);
        let carriers: MemberSet = nearest.map(|link| link.peer).collect();
        if (hops, &carriers) != (self.carrying.lan_hops, &self.carrying.carriers) {
            (self.carrying.lan_hops, self.carrying.carriers) = (hops, carriers);
            self.are_routes_stale = true;
            self.choose_partners();
        }
    }

    fn review_deferring(&mut self, now: Duration) {
        if self.carrying.defers && self.starved {
            self.carrying.self_reliant_until = now + SELF_RELIANT_FOR;
        }
        // A gateway that is a relay keeps its place in the grid.
        let rank = |member: MemberId| (!self.grid.is_relay(member), member);
        let is_gateway = |link: &Link| {
            link.is_responsive
                && link.is_local()
                && link.terms.is_some_and(|it| it.shares_uplink && it.lan_hops == Some(0))
                && rank(link.peer) < rank(self.me)
        };
        self.carrying.defers = self.carrying.shares_uplink
            && !self.starved
            && now >= self.carrying.self_reliant_until
            && self.links.iter().any(is_gateway);
        for link in self.links.iter_mut().filter(|link| self.carrying.defers && !link.is_local()) {
            self.are_routes_stale |= link.leave_at.is_none();
            link.leave_at.get_or_insert(now + LEAVE_NOTICE);
        }
    }
}
