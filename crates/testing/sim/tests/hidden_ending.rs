//! An epoch that ends by a vote which only one member has seen.
//!
//! The closing head, in round r, is elected by three votes in r+3, of which one is the forker's.
//! The victim holds another round block in that slot, which votes for nothing. No event that it
//! sees cites the first, so to it nothing is missing.

mod showing;

use std::time::Duration;

use tidewatch_fleet::{Aggregate, Height, MemberId, MemberSet, Round, codec};
use tidewatch_ledger::Act;
use tidewatch_liars::Step;
use tidewatch_node::wire::{EvidenceItem, Message, Rumour};
use tidewatch_node::{Effect, Events, Input};
use tidewatch_order::RoundBlock;
use tidewatch_sim::{Fleet, Layout, PROMISED, Profile, Stewards, Violation};

const WITNESS: usize = 0;
const VICTIM: usize = 1;
/// It goes dark just before its vote.
const ABSENT: usize = 2;
const FORKER: MemberId = MemberId(3);
const WHILE: Duration = Duration::from_secs(10);

fn about_to_change_its_roster() -> Result<Fleet, Violation> {
    let mut fleet = Fleet::started(Layout::new(4, Profile::GEO), 1);
    fleet.settle(PROMISED)?;
    let act = Act::Address { member: "p004".into(), address: None };
    assert!(Stewards::default().propose(&mut fleet, WITNESS, act));
    Ok(fleet)
}

/// Whose round blocks a message has, and of which rounds.
fn round_blocks_in(bytes: &[u8]) -> Vec<(Round, MemberSet)> {
    let of_aggregate = |aggregate: &Aggregate| (aggregate.height.round, aggregate.signers());
    match codec::decode(bytes) {
        Ok(Message::RoundBlocks(round_blocks)) => {
            vec![(round_blocks.height.round, round_blocks.signers())]
        }
        Ok(Message::Parcel(it)) => {
            Vec::from_iter(it.total.map(|it| (it.height.round, it.signers())))
        }
        Ok(Message::Orphans(Rumour::Terms(terms))) => terms.iter().map(of_aggregate).collect(),
        Ok(Message::Events(it) | Message::Round(it)) => {
            it.aggregates.iter().map(of_aggregate).collect()
        }
        Ok(Message::EvidenceItems(all) | Message::LastRounds(all)) => all
            .iter()
            .filter_map(|it| {
                if let EvidenceItem::Aggregate(aggregate) = it {
                    Some(of_aggregate(aggregate))
                } else {
                    None
                }
            })
            .collect(),
        _ => Vec::new(),
    }
}

fn epochs(fleet: &Fleet) -> [u64; 2] {
    [WITNESS, VICTIM].map(|host| fleet.hosts[host].node().unwrap().ledger().roster().epoch)
}

/// The host's round blocks go out only below this round, and it attests to nothing.
fn silence_from(fleet: &mut Fleet, host: usize, round: Round) {
    fleet.hosts[host].is_captured = true;
    fleet.hosts[host].meddler = Some(Box::new(move |node, now, input, out| {
        node.step(now, input, out);
        out.retain(|effect| match effect {
            Effect::Send { .. } if node.ledger().roster().epoch > 0 => false,
            Effect::Send { bytes, .. } => round_blocks_in(bytes).iter().all(|it| it.0 < round),
            _ => true,
        });
    }));
}

/// The victim hears nothing that has the forker's round block of this round, and is served the
/// `shown`.
fn misled(round: Round, shown: Vec<Events>) -> Step {
    Box::new(move |node, now, mut input, out| {
        if let Input::Received { bytes, .. } = &mut input
            && let Ok(Message::Parcel(mut parcel)) = codec::decode(bytes)
        {
            parcel.spelling = None;
            *bytes = codec::encode(&Message::Parcel(parcel));
        }
        let is_hidden =
            |(of, signers): &(Round, MemberSet)| *of == round && signers.contains(FORKER);
        if !matches!(&input, Input::Received { bytes, .. } if round_blocks_in(bytes).iter().any(is_hidden))
        {
            node.step(now, input, out);
            shown.iter().for_each(|events| showing::answer(node, now, events, out));
        }
    })
}

#[test]
fn an_epoch_that_ended_by_one_branch_of_a_fork_ends_for_those_that_hold_the_other()
-> Result<(), Violation> {
    // A run replays exactly, so a rehearsal tells which head will close the epoch.
    let mut rehearsal = about_to_change_its_roster()?;
    rehearsal.run(WHILE * 2)?;
    let closing = rehearsal.hosts[WITNESS].archive().unwrap().succession(0).unwrap().clone();
    let round = closing.certificate.checkpoint.height.round;

    let mut fleet = about_to_change_its_roster()?;
    silence_from(&mut fleet, ABSENT, round + 3);
    silence_from(&mut fleet, FORKER.index(), round + 4);
    fleet.hosts[VICTIM].meddler = Some(misled(round + 3, Vec::new()));
    fleet.run(WHILE)?;
    [ABSENT, FORKER.index()].into_iter().for_each(|host| fleet.hosts[host].crash());

    let (crypto, now) = (fleet.crypto.clone(), fleet.hosts[VICTIM].clock(fleet.now()));
    let node = fleet.hosts[VICTIM].node_mut().unwrap();
    // Any one member may have jumped over that round.
    let honest =
        Vec::from_iter(node.view().authors(round + 1).iter().filter(|&it| it != FORKER).take(2));
    let [citing, voting] = [(1, honest[0]), (3, node.me())].map(|(above, author)| {
        showing::round_block_of(node, Height { epoch: 0, round: round + above }, author)
    });
    let mut below = showing::round_block_by(
        &crypto,
        FORKER,
        RoundBlock { payload_blocks: [].into(), ..citing },
    );
    let list = showing::list_by(&crypto, FORKER, (node, &honest), &mut below).citation();
    let vote = showing::round_block_by(&crypto, FORKER, RoundBlock { list: Some(list), ..voting });
    let shown = vec![below, vote];
    shown.iter().for_each(|events| showing::push(node, (now, honest[0]), events, &mut Vec::new()));
    fleet.hosts[VICTIM].meddler = Some(misled(round + 3, shown));
    fleet.run(WHILE)?;
    assert!(fleet.hosts[VICTIM].node().unwrap().view().authors(round + 3).contains(FORKER));
    assert_eq!(epochs(&fleet), [1, 0]);

    fleet.hosts[VICTIM].meddler = None;
    fleet.run(PROMISED)?;
    assert_eq!(epochs(&fleet), [1, 1]);
    Ok(())
}
