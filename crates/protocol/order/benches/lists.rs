//! What the rule costs one node for each round, signatures apart: `cargo bench -p tidewatch-order`.
//!
//! A round comes in as many sums as a line of the grid has members, and the node takes its order and
//! asks what is due after every arrival. Each round elects two bids and a head, on three lists.

use std::hint::black_box;
use std::time::{Duration, Instant};

use serde::Serialize;
use tidewatch_fleet::{
    CheckedSum, Hash, MemberId, MemberSet, NOBODY, Now, Purpose, Round, Signature, Sum,
    SumSignature, Timestamp, trial,
};
use tidewatch_order::{
    Beat, Cargo, Checked, Claimed, Clearance, Conduct, Due, Fences, Lane, Leave, List, Next, Order,
    Quorums, Role, Signed, Slot, View, floor_below,
};

const ROUNDS: Round = 200;

#[derive(Clone, Serialize)]
struct Nothing;

enum Arrival {
    Beats(Vec<Beat>, CheckedSum),
    List(Checked<List<Nothing>>),
    Cargo(Checked<Cargo<Nothing>>),
}

fn unsigned<T: Claimed>(event: T) -> Checked<T> {
    Checked::from_own_disk(Signed { event, signature: Signature([0; 64]) })
}

fn take(view: &mut View<Nothing>, arrival: &Arrival) {
    match arrival {
        Arrival::Beats(beats, sum) => {
            beats.iter().try_for_each(|it| view.take_beats(it, sum).map(drop))
        }
        Arrival::List(list) => view.take_list(list, None, Leave::Unasked).map(drop),
        Arrival::Cargo(cargo) => view.take_cargo(cargo, Leave::Unasked).map(drop),
    }
    .expect("it is valid");
}

/// The honest sign one of two bodies. Each of the `odd` members signs its own, and cites twelve bids
/// that nobody made.
fn history(mut view: View<Nothing>, odd: usize) -> Vec<Arrival> {
    let (members, mut all) = (Vec::from_iter(view.voters().iter()), Vec::new());
    for round in 0..ROUNDS {
        let (height, mut arrivals) = (view.at(round), Vec::new());
        let list =
            round.checked_sub(2).and_then(|it| view.lists(it).next()).map(|it| it.citation());
        let cargo =
            view.all_cargo(round.saturating_sub(1)).map(|it| (it.slot, it.hash())).collect();
        let usual = Beat { height, time: Timestamp(0), list, cargo };
        let body = |at: usize| match at.is_multiple_of(3) && at / 3 < odd && round > 1 {
            true => {
                let slot = |next| Slot { role: Role::Bid, author: members[at.max(12) - 12 + next] };
                let cargo = (0..12).map(|next| (slot(next), Hash::ZERO)).collect();
                Beat { time: Timestamp(at as u64), cargo, ..usual.clone() }
            }
            false => Beat { time: Timestamp(at as u64 % 2), ..usual.clone() },
        };
        for line in members.chunks(members.len().isqrt()) {
            let mut bodies = std::collections::BTreeMap::<Hash, (Beat, MemberSet)>::new();
            for &member in line {
                let beat = body(member.index());
                bodies.entry(beat.hash()).or_insert((beat, MemberSet::new())).1.insert(member);
            }
            let parts = bodies.iter().map(|(&hash, it)| (hash, it.1.clone())).collect();
            let sum =
                Sum { purpose: Purpose::Event, height, parts, signature: SumSignature([0; 48]) };
            let beats = bodies.into_values().map(|it| it.0).collect();
            arrivals.push(Arrival::Beats(beats, CheckedSum::from_own_disk(sum)));
        }
        arrivals.iter().for_each(|it| take(&mut view, it));
        all.append(&mut arrivals);

        let (members, digest) =
            (view.voters().clone(), view.listable(round).expect("all sign").digest());
        let list = |author| {
            unsigned(List { height, author, members: members.clone(), digest, load: Nothing })
        };
        let lists = Vec::from_iter(view.listers(round).take(3).map(list));
        let bids = [MemberId(1), MemberId(2)].map(|author| Slot { role: Role::Bid, author });
        let standing = view.candidates(round + 1).into_iter().take(2);
        let slots = standing.map(|author| Slot { role: Role::Candidacy, author }).chain(bids);
        let (height, time, list) = (view.at(round + 1), Timestamp(0), lists[0].citation());
        let cargo =
            slots.map(|slot| Cargo { height, slot, time, list_round: round, list, load: Nothing });
        arrivals.extend(
            lists.into_iter().map(Arrival::List).chain(cargo.map(unsigned).map(Arrival::Cargo)),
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
            cites_bids: true,
            is_cargo_coming: false,
            loners: &NOBODY,
        };
        let due = black_box((conduct.next_beat(), conduct.next_list()));
        if let Due::Now(beat) = due.0 {
            assert!(clearance.sign(Lane::Beat, beat.height));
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
