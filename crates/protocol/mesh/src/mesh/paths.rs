//! What the mesh hears of addresses and networks, and what it makes known of its own.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use tidewatch_fleet::{Crypto, MemberId, MemberSet, Now, SecretKey, without_zone};

use super::{Action, Mesh};
use crate::message::Remark;
use crate::paths::{Book, Whereabouts, is_remote_host};
use crate::{Notice, Path, SavedAddresses, UplinkStatus, Via};

/// More than an honest message has.
const REMARKS_MAX: usize = 128;
/// Of one member, on all our LANs.
const SIGHTINGS_MAX: usize = 8;

impl Mesh {
    /// Lets it sign its own list of addresses, and check those of others.
    pub fn with_key(mut self, crypto: Crypto, key: SecretKey) -> Mesh {
        self.set_key(crypto, key);
        self
    }

    pub fn set_key(&mut self, crypto: Crypto, key: SecretKey) {
        self.book.signer = Some((crypto, key));
    }

    pub fn notice(&mut self, now: Now, notice: Notice) {
        match notice {
            Notice::Uplinks(uplinks) => self.uplinks.set(now.uptime, uplinks),
            Notice::Nearby(sightings) => {
                let mut nearby = BTreeMap::<_, Vec<_>>::new();
                for (peer, address) in sightings {
                    if peer != self.me && self.roster.active(peer).is_some() {
                        nearby.entry(peer).or_default().push(address);
                    }
                }
                nearby.values_mut().for_each(|addresses| addresses.truncate(SIGHTINGS_MAX));
                self.lan_dial_at.retain(|peer, _| nearby.get(peer) == self.nearby.get(peer));
                self.nearby = nearby;
            }
            Notice::Moved(peer, address) => {
                if let Some(at) = self.position(peer) {
                    self.links[at].path.address = address;
                    self.links[at].remarks.push(Remark::SeenAt(without_zone(address)));
                }
            }
            Notice::BlackHole(peer, is_one) => {
                if let Some(at) = self.position(peer) {
                    self.links[at].is_black_hole = is_one;
                }
            }
            Notice::Resolved(name, found) => self.calls.resolved(now.uptime, &name, &found),
            Notice::Remembered(saved) => self.book.remember(saved, &self.roster),
        }
    }

    /// For a stop: what the next [`Action::Save`] would give.
    pub fn unsaved_addresses(&self) -> Option<SavedAddresses> {
        self.book.unsaved(&self.roster)
    }

    pub fn path(&self, peer: MemberId) -> Option<Path> {
        Some(self.links[self.position(peer)?].path)
    }

    pub fn is_black_hole(&self, peer: MemberId) -> bool {
        self.position(peer).is_some_and(|at| self.links[at].is_black_hole)
    }

    /// The neighbours on our LANs.
    pub fn local(&self) -> MemberSet {
        let local = self.links.iter().filter(|link| link.is_local() && link.terms.is_some());
        local.map(|link| link.peer).collect()
    }

    /// The uplink in use, or the LANs if only they work.
    pub fn way_out(&self) -> Via {
        let works = |local| self.links.iter().any(|it| it.is_responsive && it.is_local() == local);
        if !works(false) && works(true) { Via::Lan } else { self.uplinks.in_use() }
    }

    /// Whether its way out is an uplink that the operator has marked as metered.
    pub fn is_metered(&self) -> bool {
        self.uplinks.given().is_metered && self.way_out() != Via::Lan
    }

    pub fn uplinks(&self) -> Vec<UplinkStatus> {
        let mut all = self.uplinks.status(self.enrolled_address());
        let in_use = all.iter_mut().filter(|uplink| uplink.is_in_use);
        in_use.for_each(|uplink| uplink.is_behind_nat |= self.behind_nat().contains(self.me));
        all
    }

    /// The platforms that say they take no calls, unless they call back at the same time.
    pub fn behind_nat(&self) -> &MemberSet {
        self.book.behind_nat()
    }

    /// Those of them that we can't link to: we take no calls either, and one of us has no one address.
    pub fn out_of_reach(&self) -> MemberSet {
        let is_nowhere = |id| self.book.get(id).is_some_and(|it| it.in_use.is_empty());
        let is_shut = self.enrolled_address().is_none() || self.behind_nat().contains(self.me);
        let is_lost = |peer: &MemberId| is_nowhere(*peer) || self.uplinks.has_no_address();
        self.behind_nat().iter().filter(|&it| is_shut && it != self.me).filter(is_lost).collect()
    }

    /// The likeliest way to a platform, for a dial that is not the mesh's own.
    pub fn best_path(&self, peer: MemberId) -> Option<Path> {
        let address = self.calls.best_address(peer, (&self.roster, &self.book))?;
        Some(Path { via: self.uplinks.in_use(), address })
    }

    pub(super) fn enrolled_address(&self) -> Option<SocketAddr> {
        self.roster.get(self.me)?.address
    }

    pub(super) fn hear_remarks(&mut self, now: Duration, at: usize, remarks: Vec<Remark>) {
        for remark in remarks.into_iter().take(REMARKS_MAX) {
            let link = &mut self.links[at];
            match remark {
                Remark::SeenAt(address) => {
                    link.sees_us_at = is_remote_host(address).then_some(address);
                }
                Remark::Digest(theirs) => {
                    self.book.compare(self.me, &mut link.exchange, *theirs.unwrap_or_default());
                }
                Remark::Offers(offers) => {
                    self.book.offered(&mut link.exchange, &offers, &self.roster);
                }
                Remark::Wants(authors) => Book::wanted(&mut link.exchange, &authors),
                Remark::Lists(lists) => {
                    self.book.receive(now, (at, &mut self.links), lists, &self.roster);
                }
                Remark::Introduce(other) => self.pass_on_introduction(now, at, other),
                Remark::Call(whom, address) => self.call_back(now, at, whom, address),
                Remark::Rerouted(changes) => {
                    let reach = link.reach.toggled(&changes);
                    self.hear_reach(at, reach);
                }
            }
        }
    }

    pub(super) fn tend_addresses(&mut self, now: Duration, out: &mut Vec<Action>) {
        self.uplinks.review(now, &self.links);
        if let Some(enrolled) = self.enrolled_address() {
            let none = Whereabouts::default();
            let listed = self.book.get(self.me).unwrap_or(&none);
            if let Some(news) = self.uplinks.news(now, (enrolled, self.way_out()), listed) {
                self.book.publish(now, (self.me, news), &mut self.links, &mut self.rng);
            }
        }
        self.book.spread(now, (&self.roster, self.capacity), &mut self.links, &mut self.rng);
        out.extend(self.book.take_unsaved(now, &self.roster).map(Action::Save));
    }
}
