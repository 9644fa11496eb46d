use tidewatch_fleet::{Aggregate, Crypto, Purpose, Timestamp, codec, trial};

use super::*;
use crate::Events;

const HEIGHT: Height = Height { epoch: 2, round: 900 };

fn hash_of(place: Place) -> Hash {
    Hash::of("test", &place)
}

fn round_block(second: u64, proposers: &[u16]) -> RoundBlock {
    let slots =
        proposers.iter().map(|&it| Slot { role: Role::ProposalBlock, author: MemberId(it) });
    let author = MemberId(300);
    RoundBlock {
        height: HEIGHT,
        time: Timestamp(1_800_000_000_000 + second * 1000),
        list: Some(Citation { author, hash: hash_of(Place::List(author)) }),
        payload_blocks: slots.map(|slot| (slot, hash_of(Place::of(slot)))).collect(),
    }
}

/// A line of 24 with three bodies, in which the first member counts twice.
fn line() -> (Aggregate, Vec<RoundBlock>) {
    let round_blocks = vec![
        round_block(0, &[5, 6, 7, 8]),
        round_block(1, &[5, 6, 7, 8]),
        round_block(1, &[5, 7, 8]),
    ];
    let crypto = Crypto::simulated(Hash::ZERO);
    let sign = |id: u16| {
        let (key, body) = (trial::member_key(id.into()), round_blocks[usize::from(id) % 3].hash());
        crypto.sign_aggregate(&key, MemberId(id), Purpose::Event, HEIGHT, body)
    };
    let terms = Vec::from_iter((0..24).chain([0]).map(sign));
    (crypto.add_aggregates(&Vec::from_iter(&terms)).into_inner(), round_blocks)
}

fn by_author_alone(aggregate: &Aggregate, round_blocks: &[RoundBlock]) -> RoundBlocks {
    RoundBlocks::pack(
        aggregate,
        |hash| round_blocks.iter().find(|it| it.hash() == *hash),
        |_, _| true,
    )
    .unwrap()
}

#[test]
fn a_line_is_short_and_reads_back_from_the_hashes_that_its_reader_holds() {
    let (aggregate, round_blocks) = line();
    let bytes = codec::encode(&by_author_alone(&aggregate, &round_blocks));
    assert!(bytes.len() < 160, "{}", bytes.len());
    let packed: RoundBlocks = codec::decode(&bytes).unwrap();
    assert_eq!(packed.read(|place| Some(hash_of(place))).unwrap().0, aggregate);
    assert_eq!(
        RoundBlocks::spelt(&aggregate, &round_blocks).unwrap().read(|_| None).unwrap().0,
        aggregate
    );
}

#[test]
fn a_reader_is_told_what_it_lacks_and_when_it_holds_another_variant() {
    let ((aggregate, round_blocks), odd) = (line(), Place::ProposalBlock(MemberId(6)));
    let packed = by_author_alone(&aggregate, &round_blocks);
    let read = |of_odd| packed.read(|it| if it == odd { of_odd } else { Some(hash_of(it)) });
    assert_eq!(read(None), Err(Unread::Lacks(vec![odd])));
    assert_eq!(read(Some(Hash::ZERO)), Err(Unread::Differs));
}

#[test]
fn a_part_that_lists_no_body_is_malformed() {
    let (aggregate, round_blocks) = line();
    let mut packed = RoundBlocks::spelt(&aggregate, &round_blocks).unwrap();
    packed.parts[0].0 = 3;
    assert_eq!(packed.read(|_| None), Err(Unread::Malformed));
}

#[test]
fn events_come_back_whole_even_if_an_aggregate_lists_a_body_that_they_lack() {
    let (aggregate, round_blocks) = line();
    for given in 0..=round_blocks.len() {
        let events = Events {
            aggregates: vec![aggregate.clone()],
            round_blocks: round_blocks[..given].into(),
            ..Events::at(HEIGHT)
        };
        assert_eq!(codec::decode(&codec::encode(&events)), Ok(events));
    }
}

#[test]
fn a_round_with_more_bodies_than_one_record_may_have_is_split() {
    let round_blocks =
        Vec::from_iter((0..3 * Bodies::MAX as u64).map(|second| round_block(second, &[])));
    let pieces = Events { round_blocks: round_blocks.clone(), ..Events::at(HEIGHT) }.split();
    let read = pieces
        .iter()
        .flat_map(|it| codec::decode::<Events>(&codec::encode(it)).unwrap().round_blocks);
    assert!(read.eq(round_blocks));
}

#[test]
fn bodies_that_would_unpack_to_too_much_or_cite_what_is_not_there_are_malformed() {
    let unpack = |bodies: Vec<Vec<Index>>| {
        let names = vec![(Place::ProposalBlock(MemberId(1)), Some(Hash::ZERO))];
        let bodies = Vec::from_iter(bodies.into_iter().map(|citations| (0u64, citations)));
        let packed: Bodies = codec::decode(&codec::encode(&(Timestamp(0), names, bodies))).unwrap();
        packed.unpack(HEIGHT, |_| None).map(|round_blocks| round_blocks.len())
    };
    assert_eq!(unpack(vec![vec![0; 21]; Bodies::MAX]), Ok(Bodies::MAX));
    for bodies in [vec![vec![0]; Bodies::MAX + 1], vec![vec![0; 22]], vec![vec![1]]] {
        assert_eq!(unpack(bodies), Err(Unread::Malformed));
    }
}
