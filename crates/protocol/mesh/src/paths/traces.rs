//! Where members have been. **An address outlives the key that listed it, and this node's restarts**,
//! since it may be the only one left by which to ask where the fleet is now.
//!
//! None of this is passed on, and it never outranks a member's present list.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{MemberId, Roster};

use super::list::{ADDRESSES_MAX, AddressList};

/// What a node keeps for its next start. The lists are as yet unchecked.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedAddresses {
    pub lists: Vec<AddressList>,
    /// Where platforms have finished a handshake, each one's latest last.
    pub answered: Vec<(MemberId, SocketAddr)>,
}

#[derive(Debug, Default)]
pub(crate) struct Traces {
    /// The last list of a member's retired key, until its new key has signed one.
    pub retired: BTreeMap<MemberId, AddressList>,
    /// Where each has finished a handshake by an uplink, the latest last. A member that has only ever
    /// been at the roster's address is left out.
    answered: BTreeMap<MemberId, Vec<SocketAddr>>,
}

impl Traces {
    /// True if that is worth saving.
    pub fn note(&mut self, peer: MemberId, address: SocketAddr, roster: &Roster) -> bool {
        let Some(enrolled) = roster.get(peer).map(|member| member.address) else { return false };
        let is_news = self.answered(peer).last().copied().or(enrolled) != Some(address);
        if is_news {
            let known = self.answered.entry(peer).or_default();
            known.retain(|it| *it != address);
            known.push(address);
            known.drain(..known.len().saturating_sub(ADDRESSES_MAX));
        }
        is_news && enrolled.is_some()
    }

    pub fn answered(&self, peer: MemberId) -> &[SocketAddr] {
        self.answered.get(&peer).map_or(&[], Vec::as_slice)
    }

    pub fn all_answered(&self) -> impl Iterator<Item = (MemberId, SocketAddr)> {
        self.answered.iter().flat_map(|(&peer, all)| all.iter().map(move |&it| (peer, it)))
    }
}
