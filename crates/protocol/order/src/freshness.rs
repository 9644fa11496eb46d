//! Proof that a round had no quorum yet at some moment of this node's own.
//!
//! Say that each round block of a quorum of round K can't have been signed, by an honest member,
//! before time t. Any other quorum of K shares an honest member with that one. So none existed at
//! t, and so none of any later round did. A round block is that recent in either of two ways.
//!
//! - A nonce drawn at t is below it by hash: in a payload block that it cites, or in any list under
//!   it.
//! - Its list, or that of a payload block which it cites, names a round block that this node first
//!   signed at t. An honest member has seen the signature of every round block in such a list. One
//!   lower down proves nothing, since a body can be guessed, and the signer's floor may have
//!   excused the list that names it.

use std::collections::BTreeMap;

use tidewatch_fleet::{MemberId, MemberSet, Round};

use crate::layer::Listed;
use crate::{RoundBlock, View};

impl<P> View<P> {
    /// Each round K from `lowest` up, with the latest date at which it is proven to have had no quorum.
    /// The node is current as of that date once [`Order::has_all_before`](crate::Order::has_all_before) K.
    ///
    /// `marked` dates the newest of this node's nonces in a load. `signed` dates this node's round
    /// block in a round, if it signed one there since it started.
    pub fn freshness<T: Ord + Copy>(
        &self,
        (me, lowest): (MemberId, Round),
        marked: impl Fn(&P) -> Option<T>,
        signed: impl Fn(Round) -> Option<T>,
    ) -> Vec<(Round, T)> {
        let (mut below, mut proven) = (BTreeMap::new(), Vec::new());
        for round in lowest.max(self.floor())..self.frontier() {
            let nonce_under = |listed: &Listed<P>| below.get(&listed.list.hash()).copied();
            let of_list = |listed: &Listed<P>| {
                let own =
                    listed.list.members.contains(me).then(|| signed(listed.list.height.round));
                nonce_under(listed).max(own.flatten())
            };
            let of_round_block = |round_block: &RoundBlock| {
                let held = round_block
                    .payload_blocks
                    .iter()
                    .filter_map(|it| self.payload_block(round - 1, it.0, it.1));
                let by_payload_block = held.map(|payload_block| {
                    let list = self.listed(payload_block.list_round, payload_block.list);
                    marked(&payload_block.load).max(list.and_then(of_list))
                });
                by_payload_block.max().flatten().max(self.list_of(round_block).and_then(of_list))
            };
            let dated = self
                .round_blocks(round)
                .filter_map(|(_, round_block, by)| Some((of_round_block(round_block)?, by)));
            proven.extend(self.latest_of_a_quorum(dated.collect()).map(|date| (round, date)));

            let of_lists = self.listed_in(round).filter_map(|listed| {
                let under = self.parents(listed).filter_map(|it| nonce_under(self.list_of(it.0)?));
                Some((listed.list.hash(), under.max().max(marked(&listed.list.load))?))
            });
            below.extend(Vec::from_iter(of_lists));
        }
        proven
    }

    fn latest_of_a_quorum<T: Ord + Copy>(&self, mut dated: Vec<(T, &MemberSet)>) -> Option<T> {
        dated.sort_by_key(|&(date, _)| date);
        let mut later = MemberSet::new();
        dated.into_iter().rev().find_map(|(date, signers)| {
            later = later.union(signers);
            self.is_quorum(&later).then_some(date)
        })
    }
}
