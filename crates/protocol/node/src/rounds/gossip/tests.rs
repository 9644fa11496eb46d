//! The limits on what a neighbour can make this node hold, or send.

use tidewatch_fleet::{
    Crypto, Genesis, Hash, IncarnationId, MEMBERS_MAX, Purpose, Timestamp, codec, trial,
};
use tidewatch_ledger::{Decision, Origin, Proposal, Request};
use tidewatch_order::Leave;

use super::receiving::{AGGREGATES_MAX, BYTES_PER_PEER_MAX, WINDOW_ROUNDS};
use super::*;
use crate::MESSAGE_BYTES_MAX;
use crate::pool::Pool;
use crate::rounds::message::{Parcel, Solo};

const PEER: MemberId = MemberId(1);

fn view_of(members: usize) -> View<Payload> {
    View::new(trial::genesis(&vec![1; members]).roster().into(), 0)
}

fn agreement_of(members: usize) -> Agreement {
    Agreement::found(Crypto::simulated(Hash::ZERO), &trial::genesis(&vec![1; members]))
}

fn signed(author: u16, body: Hash) -> CheckedAggregate {
    let (crypto, key) = (Crypto::simulated(Hash::ZERO), trial::member_key(author.into()));
    crypto.sign_aggregate(&key, MemberId(author), Purpose::Event, Height::default(), body)
}

#[test]
fn what_is_held_for_a_neighbour_is_limited_over_all_rounds_and_keeps_out_no_others() {
    let (view, mut gossip) = (view_of(20), Gossip::new(MemberId(0)));
    let (honest, wide) = (MemberId(2), MemberSet::from_iter([MemberId(MEMBERS_MAX as u16 - 1)]));
    let sound = signed(2, Hash::ZERO).into_inner();
    gossip.receive_aggregate(Duration::ZERO, honest, sound.clone(), &view);
    let mut most = 0;
    for serial in 0..600 {
        let (height, parts) =
            (view.at(serial % WINDOW_ROUNDS), vec![(Hash::ZERO, wide.clone()); 120]);
        gossip.receive_aggregate(
            Duration::ZERO,
            PEER,
            Aggregate { height, parts, ..sound.clone() },
            &view,
        );
        most = most.max(gossip.rounds.values().map(|it| it.aggregates.bytes_from(PEER)).sum());
    }
    assert!((1 << 20..=BYTES_PER_PEER_MAX).contains(&most), "{most}");
    assert!(gossip.rounds[&view.at(0)].aggregates.bytes_from(honest) > 0);
}

#[test]
fn a_neighbour_can_not_pile_up_a_forkers_branches_that_nothing_names() {
    let (agreement, mut gossip) = (agreement_of(7), Gossip::new(MemberId(0)));
    let view = &agreement.view;
    for batch in 0..10 {
        for branch in 0..AGGREGATES_MAX {
            let aggregate = signed(2, Hash::of("test", &(batch, branch))).into_inner();
            gossip.receive_aggregate(Duration::ZERO, PEER, aggregate, view);
        }
        gossip.check(Duration::ZERO, &[view.at(0)], &agreement, &mut Admitted::default());
    }
    assert_eq!(gossip.rounds[&view.at(0)].aggregates.signatures.aggregates().len(), 2);
}

/// The others may have gone on from a quorum with that branch, and no list names it yet.
#[test]
fn a_stalled_round_takes_another_branch_of_a_known_forker() {
    let (mut agreement, mut gossip) = (agreement_of(4), Gossip::new(MemberId(0)));
    let height = agreement.at(0);
    let round_block =
        RoundBlock { height, time: Timestamp(0), list: None, payload_blocks: [].into() };
    let mut answer = |second, aggregates: Vec<CheckedAggregate>| {
        let (now, news) = (Duration::from_secs(second), &mut Admitted::default());
        let aggregates = aggregates.into_iter().map(CheckedAggregate::into_inner).collect();
        let events =
            Events { aggregates, round_blocks: vec![round_block.clone()], ..Events::at(height) };
        gossip.hold_events((now, PEER), (events, true), &agreement.view);
        gossip.check(now, &[height], &agreement, news);
        gossip.rounds.get_mut(&height).unwrap().aggregates.offer(
            &mut agreement.view,
            Leave::Unasked,
            news,
        );
        agreement.view.has_quorum(0)
    };
    let unusable = [1, 2].map(|branch| signed(3, Hash::of("test", &branch)));
    assert!(!answer(0, [unusable, [0, 1].map(|it| signed(it, round_block.hash()))].concat()));
    assert!(answer(10, vec![signed(3, round_block.hash())]));
}

/// Anyone can add a signature to an aggregate many times over.
#[test]
fn padded_aggregates_for_one_body_do_not_make_an_answer_too_long_to_send() {
    let (crypto, mut view, mut aggregates) =
        (Crypto::simulated(Hash::ZERO), view_of(480), Aggregates::default());
    let round_block = RoundBlock {
        height: view.at(0),
        time: Timestamp(0),
        list: None,
        payload_blocks: [].into(),
    };
    let others = Vec::from_iter((353..480).map(|it| signed(it, Hash::of("test", &it))));
    for author in 0..AGGREGATES_MAX as u16 {
        let own = signed(author, round_block.hash());
        // Once more would make it too long to hold.
        let times = if author == 0 { 0 } else { 8 };
        let padding = others.iter().cycle().take(others.len() * times);
        let aggregate = crypto.add_aggregates(&Vec::from_iter(padding.chain([&own])));
        aggregates.add_checked(
            crypto.check_aggregates(view.roster(), &[&aggregate]).unwrap(),
            &mut Admitted::default(),
        );
    }
    aggregates.add_bodies(PEER, &[(round_block.hash(), round_block.clone())]);
    aggregates.offer(&mut view, Leave::Unasked, &mut Admitted::default());
    let held = Held { round: 0, view: &view, aggregates: &aggregates, crypto: &crypto };
    let answer = held.answer(&crate::wire::Wanted::RoundBlocks(view.voters().clone()));
    let bytes = codec::encoded_len(&answer);
    assert!(answer.round_blocks == [round_block] && bytes < MESSAGE_BYTES_MAX / 4, "{bytes} bytes");
}

/// Release 0.3.0 could not decode it, and would stall behind a head that cited it.
#[test]
fn an_event_that_carries_a_stop_of_work_is_dropped_under_rules_7() {
    for (rules, is_taken) in [(7, false), (8, true)] {
        let (crypto, key) = (Crypto::simulated(Hash::ZERO), trial::member_key(1));
        let genesis = Genesis { rules, ..trial::genesis(&[1; 4]) };
        let origin = Origin { author: PEER, start: IncarnationId(0), sequence: 0 };
        let request = Request::by("liar", Decision::StopWork { group: None });
        let stop = Proposal::sign(&crypto, &key, origin, Timestamp(0), request);
        let load = Payload { proposals: vec![(&stop).into()], ..Payload::default() };
        let (height, members, digest) = (Height::default(), MemberSet::new(), Hash::ZERO);
        let list =
            Checked::sign(List { height, author: PEER, members, digest, load }, &crypto, &key);

        let (mut gossip, mut news) = (Gossip::new(MemberId(0)), Admitted::default());
        gossip.receive_parcel(PEER, Parcel::whole(Solo::List(list.signed().clone())), None);
        let around = (&Pool::default(), &Grid::of(&genesis.roster()));
        gossip.open_parcels(
            Duration::ZERO,
            &mut Agreement::found(crypto, &genesis),
            around,
            &mut news,
        );
        assert_eq!(!news.headers.is_empty(), is_taken, "under rules {rules}");
    }
}

/// A round of 900 members with eight bodies, which came as 30 lines and was checked as one total.
fn round_of_lines() -> (Agreement, Gossip) {
    let (mut agreement, mut gossip) = (agreement_of(900), Gossip::new(MemberId(0)));
    let (height, news) = (agreement.at(0), &mut Admitted::default());
    let body =
        |time| RoundBlock { height, time: Timestamp(time), list: None, payload_blocks: [].into() };
    let round_blocks = Vec::from_iter((0..8).map(body));
    for line in 0..30 {
        let members = (0..30).map(|step| step * 30 + line);
        let own =
            Vec::from_iter(members.map(|it| signed(it, round_blocks[usize::from(it) % 8].hash())));
        let aggregates = vec![agreement.crypto.add_aggregates(&Vec::from_iter(&own)).into_inner()];
        let events =
            Events { aggregates, round_blocks: round_blocks.clone(), ..Events::at(height) };
        gossip.hold_events((Duration::ZERO, PEER), (events, true), &agreement.view);
    }
    gossip.check(Duration::ZERO, &[height], &agreement, news);
    gossip.rounds.get_mut(&height).unwrap().aggregates.offer(
        &mut agreement.view,
        Leave::Unasked,
        news,
    );
    (agreement, gossip)
}

#[test]
fn a_few_round_blocks_of_a_large_round_are_answered_with_their_lines_on_trust_and_not_a_total() {
    let (agreement, gossip) = round_of_lines();
    let held = held(agreement.at(0), &gossip.rounds, &agreement).unwrap();
    let wanted = MemberSet::from_iter([7, 37, 410].map(MemberId));
    let lines = held.lines(&wanted).unwrap();
    let total = held.answer(&crate::wire::Wanted::AllOf(wanted.clone()));
    assert!(lines.len() == 2 && lines.concat().len() * 3 < codec::encoded_len(&total));

    let (mut asker, theirs) = (Gossip::new(MemberId(2)), agreement_of(900));
    for line in lines {
        let Ok(Message::RoundBlocks(line)) = codec::decode(&line) else { panic!("not a line") };
        assert!(line.is_on_trust);
        asker.receive_round_blocks((Duration::ZERO, PEER), line, &theirs.view, &Grid::default());
    }
    asker.check(Duration::ZERO, &[theirs.at(0)], &theirs, &mut Admitted::default());
    assert!(wanted.is_subset(asker.signatures(theirs.at(0)).unwrap().authors()));
    assert!(!asker.is_wary(Duration::ZERO));
}

#[test]
fn a_lean_light_peer_takes_one_answer_of_lines_for_no_flood_but_counts_lines_beyond_it() {
    let (agreement, gossip) = round_of_lines();
    let held = held(agreement.at(0), &gossip.rounds, &agreement).unwrap();
    let line = held.lines(&MemberSet::from_iter([MemberId(7)])).unwrap().remove(0);
    let (message, now) = (codec::decode::<Message>(&line).unwrap(), Duration::from_secs(60));
    let bytes_until_flooded = |has_asked: bool| {
        let mut light_peer = Gossip::new(MemberId(2));
        if has_asked {
            light_peer.asking.await_answer(now, PEER, agreement.at(0));
        }
        let is_taken = |_: &_| !light_peer.is_flooded_by(now, PEER, (&message, line.len()));
        (0..10_000).take_while(is_taken).count() * line.len()
    };
    assert!(bytes_until_flooded(false) <= 12_000);
    let answered = bytes_until_flooded(true);
    assert!(answered.abs_diff(answers::ANSWER_BYTES + 12_000) <= 2 * line.len(), "{answered}");
}

#[test]
fn a_total_is_added_up_once_for_all_who_ask_and_again_when_more_round_blocks_have_come() {
    let (mut agreement, mut gossip) = (agreement_of(7), Gossip::new(MemberId(0)));
    let height = agreement.at(0);
    let round_block =
        RoundBlock { height, time: Timestamp(0), list: None, payload_blocks: [].into() };
    let mut totals_after = |signers: &[u16]| {
        let (aggregates, news) =
            (&mut gossip.rounds.entry(height).or_default().aggregates, &mut Admitted::default());
        signers.iter().for_each(|&it| aggregates.add_checked(signed(it, round_block.hash()), news));
        aggregates.add_bodies(PEER, &[(round_block.hash(), round_block.clone())]);
        aggregates.offer(&mut agreement.view, Leave::Unasked, news);
        let held = held(height, &gossip.rounds, &agreement).unwrap();
        held.aggregates.proofs(&held.round_blocks_of(held.view.voters()), held.crypto)
    };
    let [first, again, later] = [&[0, 1, 2][..], &[], &[3]].map(&mut totals_after);
    assert!(Arc::ptr_eq(&first, &again));
    assert_eq!([first, later].map(|it| it[0].aggregate.signers().len()), [3, 4]);
}

#[test]
fn all_the_round_blocks_of_a_large_round_are_answered_with_a_total() {
    let (agreement, gossip) = round_of_lines();
    let held = held(agreement.at(0), &gossip.rounds, &agreement).unwrap();
    assert_eq!(held.lines(agreement.view.voters()), None);
}

#[test]
fn the_rest_of_a_round_is_checked_after_the_round_block_only_in_a_large_fleet_with_quick_rounds() {
    let is_rest_checked = |members: u16, round_ms| {
        let (mut agreement, pool) = (agreement_of(members.into()), Pool::default());
        let (height, grid) = (agreement.at(0), Grid::of(agreement.roster()));
        let me = agreement.view.listers(0).last().unwrap();
        let (mut gossip, timing) = (Gossip::new(me), Timing::of(Duration::from_millis(600)));
        let round_block =
            RoundBlock { height, time: Timestamp(0), list: None, payload_blocks: [].into() };
        let mut turn = |after_ms: u64, signers: std::ops::Range<u16>| {
            let now = Duration::from_millis(round_ms + after_ms);
            for aggregate in signers.map(|it| signed(it, round_block.hash()).into_inner()) {
                let events = Events {
                    aggregates: vec![aggregate],
                    round_blocks: vec![round_block.clone()],
                    ..Events::at(height)
                };
                gossip.hold_events((now, PEER), (events, false), &agreement.view);
            }
            gossip.admit((now, timing), &mut agreement, (&pool, &grid));
            gossip.signed_at = Duration::from_millis(round_ms + 40);
            agreement.view.authors(0).len() as u16
        };
        let first = members * 3 / 4;
        assert_eq!([turn(0, 0..first), turn(80, first..members)], [first; 2]);
        turn(160, 0..0) == members
    };
    assert!(is_rest_checked(200, 900));
    assert!(!is_rest_checked(200, 3000) && !is_rest_checked(100, 900));
}
