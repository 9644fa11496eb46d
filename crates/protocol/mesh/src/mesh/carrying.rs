//! A node with no link by the sky is *carried* by its neighbours on a LAN.
//!
//! Each node tells its neighbours how many LAN hops it is from the sky, and its *carriers* are those
//! that are nearest. A carried node is lean: it has no partners, and a carrier hosts its rounds. A
//! carrier can only hold back what others have signed, so one that lies costs time and nothing else.
//!
//! Members that share one uplink would each fetch the fleet's traffic through it. So all but one,
//! the *gateway*, *defer*: they are carried too. Each keeps two idle links by the sky, so that a
//! gateway can hold back no proposal or reading for long.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_fleet::{MemberId, MemberSet};

use super::Mesh;
use crate::link::Link;

/// Members that have all lost the sky count each other's hops upwards, and this ends it.
const LAN_HOPS_MAX: u8 = 8;
/// More than a farm. A claim to carry a member beats other routes to it, so a liar gets no more.
pub(super) const CARRIED_MAX: usize = 64;
pub(super) const DEFERRING_SKY_LINKS: usize = 2;
/// A node that starves behind a gateway defers only to others for so long.
const DISTRUSTED_FOR: Duration = Duration::from_secs(600);

#[derive(Debug, Default)]
pub(super) struct Carrying {
    /// None if it knows of no way to the sky.
    pub lan_hops: Option<u8>,
    pub shares_uplink: bool,
    pub defers: bool,
    carriers: MemberSet,
    distrusted_until: BTreeMap<MemberId, Duration>,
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
        // A fleet that is all on one LAN needs no sky.
        let has_partners = || {
            let partners = &self.grid_partners;
            let weight = self.roster.weight_of(&self.responsive) + self.roster.weight(self.me);
            partners.overlap(&self.responsive) * 3 > partners.len() * 2
                || self.responsive.len() > 1 && weight >= self.roster.quorum()
        };
        let has_uplink = self.links.iter().any(|link| link.is_responsive && !link.is_local());
        let has_sky = !self.carrying.defers && (has_uplink || has_partners());
        self.carrying.shares_uplink = has_uplink && self.uplinks.given().is_shared;
        let hops_by = |link: &Link| {
            let is_trusted =
                !self.carrying.defers || !self.carrying.distrusted_until.contains_key(&link.peer);
            let theirs = link
                .terms
                .filter(|_| link.is_responsive && link.is_local() && is_trusted)?
                .lan_hops?;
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
        let Carrying { defers, carriers, distrusted_until, .. } = &mut self.carrying;
        if *defers && self.starved {
            distrusted_until.extend(carriers.iter().map(|it| (it, now + DISTRUSTED_FOR)));
        }
        distrusted_until.retain(|_, until| now < *until);
        // A gateway that is a relay keeps its place in the grid.
        let rank = |member: MemberId| (!self.grid.is_relay(member), member);
        let is_gateway = |link: &Link| {
            link.is_responsive
                && link.is_local()
                && link.terms.is_some_and(|it| it.shares_uplink)
                && rank(link.peer) < rank(self.me)
                && !distrusted_until.contains_key(&link.peer)
        };
        *defers =
            self.uplinks.given().is_shared && !self.starved && self.links.iter().any(is_gateway);
    }
}
