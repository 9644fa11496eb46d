//! Two attacks that need a whole fleet but no history: on the size of lists, and on totals.

use std::sync::Arc;

use serde::Serialize;
use tidewatch_fleet::{Crypto, Hash, Height, Purpose, Timestamp, codec, trial};
use tidewatch_order::{
    BULK_BYTES_MAX, HEAVY_BYTES_MAX, LIGHT_BYTES_MAX, Leave, List, RoundBlock, View, totals,
};

use crate::Violation;
use crate::world::{aggregate_of, checked, member};

const MEMBERS: usize = 480;
const LIARS: usize = 159;

#[derive(Serialize)]
struct Expulsion(Vec<u8>);

/// Each liar cites the largest list that is valid: its own, or in odd seeds a variant of the first-ranked
/// lister's. Gives the bytes that an honest member must fetch if an honest list names them all.
pub fn heavy_lists(seed: u64) -> Result<u64, Violation> {
    let mut roster = trial::genesis(&[1; MEMBERS]).roster();
    roster.epoch = seed;
    let mut view = View::new(Arc::new(roster), 0);
    let round_block = RoundBlock {
        height: view.at(0),
        time: Timestamp(0),
        list: None,
        payload_blocks: [].into(),
    };
    view.take_round_blocks(&round_block, &aggregate_of(&round_block, view.voters().clone()))
        .expect("it is valid");
    let digest = view.listable(0).expect("all have signed").digest();
    let forker = view.listers(0).next().filter(|_| seed % 2 == 1);
    for liar in (0..LIARS).map(member) {
        let author = forker.unwrap_or(liar);
        let sizes = [BULK_BYTES_MAX, HEAVY_BYTES_MAX - 8, LIGHT_BYTES_MAX - 8];
        let is_taken = sizes.into_iter().any(|bytes| {
            let (members, load) = (view.voters().clone(), Expulsion(vec![liar.0 as u8; bytes]));
            let list = checked(List { height: round_block.height, author, members, digest, load });
            view.take_list(&list, None, Leave::Of(liar)).is_ok()
        });
        assert!(is_taken, "a light list is valid");
    }
    let bytes: usize = view.lists(0).map(|list| codec::encoded_len(&list.load)).sum();
    if bytes <= LIARS * LIGHT_BYTES_MAX { Ok(bytes as u64) } else { Err(Violation::Flood) }
}

/// A liar hands a member one valid aggregate that counts it as often as may be, one that counts it
/// once, and one for another body. Gives how many aggregates the member's total takes, which a peer
/// checks.
pub fn spoilt_total(seed: u64) -> Result<u64, Violation> {
    let (crypto, roster) = (Crypto::simulated(Hash::ZERO), trial::genesis(&[1; MEMBERS]).roster());
    let sign = |at, body| {
        let (key, body) = (trial::member_key(at), Hash([body; 32]));
        crypto.sign_aggregate(&key, member(at), Purpose::Event, Height::default(), body)
    };
    let liar = seed as usize % (MEMBERS - LIARS);
    let mut aggregates = Vec::from_iter((0..MEMBERS - LIARS).map(|at| sign(at, 0)));
    let often = crypto
        .check_aggregates(&roster, &[&*aggregates[liar]; 32])
        .expect("it is within the limits");
    aggregates.insert(seed as usize / 7 % aggregates.len(), often);
    aggregates.push(sign(liar, 1));
    let totals = totals(&crypto, &Vec::from_iter(&aggregates));
    let taken = totals.iter().filter_map(|total| crypto.check_aggregates(&roster, &[total]));
    let signers = taken.flat_map(|aggregate| Vec::from_iter(aggregate.signers().iter()));
    match signers.collect::<tidewatch_fleet::MemberSet>().len() == MEMBERS - LIARS {
        true => Ok(totals.len() as u64),
        false => Err(Violation::SpoiltTotal),
    }
}
