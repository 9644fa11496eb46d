//! The events that an election will be held on: likely heads and bids.
//!
//! An election is slow unless nearly everyone holds the event in time, so these are sent ahead of
//! the rest. Anyone may bid, so only so many small bids are favoured in a round.

use std::collections::BTreeMap;

use tidewatch_fleet::{Height, MemberSet};
use tidewatch_order::{Dag, likely_heads};

use super::{Parcel, Traveller};
use crate::{Cargo, Item};

/// A round's worth at ten times the usual load.
const BIDS_MAX: usize = 40;
/// Two proposals whole, or dozens mentioned.
pub(super) const BID_BYTES_MAX: usize = 512;
const ROUNDS_KEPT: usize = 4;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Favourite {
    LikelyHead,
    Bid,
}

#[derive(Default)]
pub(super) struct Favourites(BTreeMap<Height, Favoured>);

struct Favoured {
    heads: MemberSet,
    bidders: MemberSet,
}

impl Favourites {
    pub fn admit(
        &mut self,
        traveller: &Traveller,
        dag: &Dag<Cargo>,
        heads: usize,
    ) -> Option<Favourite> {
        let (height, author) = (traveller.event.height, traveller.event.author);
        if height.epoch != dag.roster().epoch || height.round.abs_diff(dag.frontier()) > 1 {
            return None;
        }
        if self.0.len() > ROUNDS_KEPT {
            self.0.pop_first();
        }
        let Favoured { heads, bidders } = self.0.entry(height).or_insert_with(|| {
            let heard = dag.citable(height.round.min(dag.frontier()).saturating_sub(1));
            Favoured {
                heads: likely_heads(dag, height.round, heard, heads),
                bidders: MemberSet::new(),
            }
        });
        if heads.contains(author) {
            return Some(Favourite::LikelyHead);
        }
        let is_bid = traveller.event.cargo.contains(&Parcel::Whole(Item::Bid));
        if is_bid && bidders.len() < BIDS_MAX && traveller.extra_bytes() <= BID_BYTES_MAX {
            bidders.insert(author);
            return Some(Favourite::Bid);
        }
        None
    }
}
