//! A few bytes of a parcel can mention the longest proposal. This file has one test, since that
//! reads the whole process's peak of memory.

use std::time::{Duration, Instant};

use tidewatch_fleet::{
    Aggregate, Claim, Evidence, Hash, Height, IncarnationId, MemberId, Purpose, codec, trial,
};
use tidewatch_ledger::{Decision, Origin, Proposal, Request};
use tidewatch_node::wire::{Abridged, Mention, Message, Note, Parcel, Solo};
use tidewatch_node::{Input, Payload};
use tidewatch_order::{Checked, Claimed, PayloadBlock, Role, Signed, Slot};
use tidewatch_sim::{Fleet, Layout, PROMISED, Profile, Violation};

const LIAR: MemberId = MemberId(1);
/// A quarter of what one push may hold.
const MENTIONS: usize = 8000;

fn peak_megabytes() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find(|line| line.starts_with("VmHWM")).unwrap();
    line.split_whitespace().nth(1).unwrap().parse::<usize>().unwrap() / 1024
}

/// The liar proposes its own expulsion, at the greatest length, and then sends one neighbour a
/// proposal block that mentions that proposal so many times. Gives what that added to the peak.
fn megabytes_for(mentions: usize) -> Result<usize, Violation> {
    let mut fleet = Fleet::started(Layout::new(7, Profile::GEO), 1);
    fleet.settle(PROMISED)?;
    fleet.hosts[LIAR.index()].is_captured = true;
    fleet.run(Duration::from_secs(30))?;
    let (crypto, key) = (fleet.crypto.clone(), trial::member_key(LIAR.index()));
    let round = fleet.hosts[0].status(fleet.now()).unwrap().round;
    let sign = |round, content| -> Aggregate {
        let height = Height { epoch: 0, round };
        crypto.sign_aggregate(&key, LIAR, Purpose::Event, height, Hash([content; 32])).into_inner()
    };

    let origin = Origin { author: LIAR, start: IncarnationId(1), sequence: 0 };
    let evidence = Evidence::Aggregates(vec![sign(0, 1), sign(0, 2)]);
    let copies = Evidence::BYTES_MAX / codec::encoded_len(&evidence);
    let request = Request::by("x", Decision::Expel(vec![evidence; copies]));
    let now = fleet.hosts[0].clock(fleet.now());
    let proposal = Proposal::sign(&crypto, &key, origin, now.wall, request);

    let view = fleet.hosts[0].node().unwrap().view();
    let (list_round, slot) = (round - 2, Slot { role: Role::ProposalBlock, author: LIAR });
    let (height, list) = (view.at(round), view.lists(list_round).next().unwrap().citation());
    let event =
        PayloadBlock { height, slot, time: now.wall, list_round, list, load: Payload::default() };
    let abridged = Abridged { hash: Hash([3; 32]), mentions: vec![Mention::of(origin); mentions] };
    let header = Checked::sign(Claim { content: abridged.hash, ..event.claim() }, &crypto, &key);
    let event = Solo::PayloadBlock(Signed { event, signature: header.signed().signature });
    let proposal_block = Parcel { abridged: Some(abridged), ..Parcel::whole(event) };

    let (before, began) = (peak_megabytes(), Instant::now());
    for message in
        [Message::Note(Note::Proposal((&proposal).into())), Message::Parcel(proposal_block.into())]
    {
        let input = Input::Received { peer: LIAR, bytes: codec::encode(&message) };
        fleet.hosts[0].node_mut().unwrap().step(now, input, &mut Vec::new());
    }
    fleet.run(Duration::from_secs(3))?;
    // The kernel sums its counts lazily, so the peak can seem to fall a little.
    let more = peak_megabytes().saturating_sub(before);
    println!("{mentions} mentions: {more} MB more, in {:?}", began.elapsed());
    Ok(more)
}

#[test]
fn a_draft_of_32_kilobytes_does_not_take_hundreds_of_megabytes_to_read() -> Result<(), Violation> {
    assert!(megabytes_for(1)? < 50, "the control");
    let more = megabytes_for(MENTIONS / 4)?;
    assert!(more < 50, "a draft that is small enough to be kept took {more} MB");
    let more = megabytes_for(MENTIONS)?;
    assert!(more < 50, "one draft took {more} MB");
    Ok(())
}
