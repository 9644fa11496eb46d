//! What the rule costs one node for each round, signatures apart: `cargo bench -p tidewatch-order`.
//!
//! A round comes in as many aggregates as a line of the grid has members, and the node takes its
//! order and asks what is due after every arrival. Each round elects two proposal blocks and a
//! head, on three lists.

use std::hint::black_box;
use std::time::{Duration, Instant};

use serde::Serialize;
use tidewatch_fleet::{
    Aggregate, BlsSignature, CheckedAggregate, Hash, MemberId, MemberSet, NOBODY, Now, Purpose,
    Round, Signature, Timestamp, trial,
};
use tidewatch_order::{
    Checked, Claimed, Clearance, Conduct, Due, Fences, Lane, Leave, List, Next, Order,
    PayloadBlock, Quorums, Role, RoundBlock, Signed, Slot, View, floor_below,
};

const ROUNDS: Round = 200;

#[derive(Clone, Serialize)]
struct Nothing;

enum Arrival {
    RoundBlocks(Vec<RoundBlock>, CheckedAggregate),
    List(Checked<List<Nothing>>),
    PayloadBlock(Checked<PayloadBlock<Nothing>>),
}

fn unsigned<T: Claimed>(event: T) -> Checked<T> {
    Checked::from_own_disk(Signed { event, signature: Signature([0; 64]) })
}

fn take(view: &mut View<Nothing>, arrival: &Arrival) {
    match arrival {
        Arrival::RoundBlocks(round_blocks, aggregate) => {
            round_blocks.iter().try_for_each(|it| view.take_round_blocks(it, aggregate).map(drop))
        }
        Arrival::List(list) => view.take_list(list, None, Leave::Unasked).map(drop),
        Arrival::PayloadBlock(payload_block) => {
            view.take_payload_block(payload_block, Leave::Unasked).map(drop)
        }
    }
    .expect("it is valid");
}

/// The honest sign one of two bodies. Each of the `odd` members signs its own, and cites twelve
/// proposal blocks that nobody made.
fn history(mut view: View<Nothing>, odd: usize) -> Vec<Arrival> {
    let (members, mut all) = (Vec::from_iter(view.voters().iter()), Vec::new());
    for round in 0..ROUNDS {
        let (height, mut arrivals) = (view.at(round), Vec::new());
        let list =
            round.checked_sub(2).and_then(|it| view.lists(it).next()).map(|it| it.citation());
        let payload_blocks =
            view.payload_blocks(round.saturating_sub(1)).map(|it| (it.slot, it.hash())).collect();
        let usual = RoundBlock { height, time: Timestamp(0), list, payload_blocks };
        let body = |at: usize| match at.is_multiple_of(3) && at / 3 < odd && round > 1 {
            true => {
                let slot = |next| Slot {
                    role: Role::ProposalBlock,
                    author: members[at.max(12) - 12 + next],
                };
                let payload_blocks = (0..12).map(|next| (slot(next), Hash::ZERO)).collect();
                RoundBlock { time: Timestamp(at as u64), payload_blocks, ..usual.clone() }
            }
            false => RoundBlock { time: Timestamp(at as u64 % 2), ..usual.clone() },
        };
        for line in members.chunks(members.len().isqrt()) {
            let mut bodies = std::collections::BTreeMap::<Hash, (RoundBlock, MemberSet)>::new();
            for &member in line {
                let round_block = body(member.index());
                bodies
                    .entry(round_block.hash())
                    .or_insert((round_block, MemberSet::new()))
                    .1
                    .insert(member);
            }
            let parts = bodies.iter().map(|(&hash, it)| (hash, it.1.clone())).collect();
            let aggregate = Aggregate {
                purpose: Purpose::Event,
                height,
                parts,
                signature: BlsSignature([0; 48]),
            };
            let round_blocks = bodies.into_values().map(|it| it.0).collect();
            arrivals.push(Arrival::RoundBlocks(
                round_blocks,
                CheckedAggregate::from_own_disk(aggregate),
            ));
        }
        arrivals.iter().for_each(|it| take(&mut view, it));
        all.append(&mut arrivals);

        let (members, digest) =
            (view.voters().clone(), view.listable(round).expect("all sign").digest());
        let list = |author| {
            unsigned(List { height, author, members: members.clone(), digest, load: Nothing })
        };
        let lists = Vec::from_iter(view.listers(round).take(3).map(list));
        let proposal_blocks =
            [MemberId(1), MemberId(2)].map(|author| Slot { role: Role::ProposalBlock, author });
        let standing = view.candidates(round + 1).into_iter().take(2);
        let slots = standing
            .map(|author| Slot { role: Role::CandidateBlock, author })
            .chain(proposal_blocks);
        let (height, time, list) = (view.at(round + 1), Timestamp(0), lists[0].citation());
        let payload_blocks = slots.map(|slot| PayloadBlock {
            height,
            slot,
            time,
            list_round: round,
            list,
            load: Nothing,
        });
        arrivals.extend(
            lists
                .into_iter()
                .map(Arrival::List)
                .chain(payload_blocks.map(unsigned).map(Arrival::PayloadBlock)),
        );
        arrivals.iter().for_each(|it| take(&mut view, it));
        all.append(&mut arrivals);
    }
    all
}

/// Gives the time that it took, and the number of winners.
fn play(mut view: View<Nothing>, arrivals: &[Arrival]) -> (Duration, usize) {
    let (mut order, mut quorums, mut winners) = (Order::after(0), Quorums::default(), 0);
    let (mut clearance, start) = (Clearance::at_start(Fences::default(), false), Instant::now());
    clearance.clear_by_roll_call();
    for arrival in arrivals {
        take(&mut view, arrival);
        quorums.note(&view, Duration::ZERO);
        while let Next::Winner(_) = order.next(&view, |_| vec![Timestamp(1)]) {
            winners += 1;
            view.prune(floor_below(order.last_head()));
        }
        let conduct = Conduct {
            me: MemberId(1),
            now: Now::default(),
            view: &view,
            order: &order,
            clearance: &clearance,
            quorums: &quorums,
            oldest_pending_rounds: 0,
            cites_proposal_blocks: true,
            is_payload_block_coming: false,
            loners: &NOBODY,
        };
        let due = black_box((conduct.next_round_block(), conduct.next_list()));
        if let Due::Now(round_block) = due.0 {
            assert!(clearance.sign(Lane::RoundBlock, round_block.height));
        }
        if let Due::Now(round) = due.1 {
            assert!(clearance.sign(Lane::of_list(round), view.at(round)));
        }
    }
    (start.elapsed(), winners)
}

fn main() {
    for (members, odd) in [(480, 0), (1000, 0), (2000, 0), (480, 159), (2000, 666)] {
        let view = View::new(trial::genesis(&vec![1; members]).roster().into(), 0);
        let arrivals = history(view.clone(), odd);
        let (time, winners) =
            (0..3).map(|_| play(view.clone(), &arrivals)).min().expect("three runs");
        let micros = time.as_micros() / u128::from(ROUNDS);
        println!(
            "{members} members, {odd} with odd bodies: {micros} µs a round, {winners} winners"
        );
    }
}
