//! An epoch that ends by a vote which only one member has seen.
//!
//! The closing head, in round r, is elected by three votes in r+2, of which one is the forker's. The
//! victim holds another event in that slot, which votes for nothing. No event that it sees cites
//! the first, so to it nothing is missing.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tidewatch_fleet::{Hash, Height, MemberId, Purpose, Round, Timestamp, codec, trial};
use tidewatch_ledger::Act;
use tidewatch_node::wire::{Bundle, Draft, Message, Response};
use tidewatch_node::{Effect, Input, Payload};
use tidewatch_order::{Body, Hint, parents_digest, ranking};
use tidewatch_sim::{Fleet, Layout, PROMISED, Profile, Stewards, Violation, events_logged};

const WITNESS: usize = 0;
const VICTIM: usize = 1;
/// It goes dark just before its vote.
const ABSENT: usize = 2;
const FORKER: MemberId = MemberId(3);
const WHILE: Duration = Duration::from_secs(10);

type Slots = BTreeMap<MemberId, Hash>;

fn about_to_change_its_roster() -> Result<Fleet, Violation> {
    let mut fleet = Fleet::started(Layout::new(4, Profile::GEO), 1);
    fleet.settle(PROMISED)?;
    let act = Act::Address { member: "p004".into(), address: None };
    assert!(Stewards::default().propose(&mut fleet, WITNESS, act));
    Ok(fleet)
}

fn bundle(bytes: &[u8]) -> Option<Bundle> {
    match codec::decode(bytes).ok()? {
        Message::Events(bundle) | Message::Response(Response { bundle, .. }) => Some(bundle),
        _ => None,
    }
}

fn epochs(fleet: &Fleet) -> [u64; 2] {
    [WITNESS, VICTIM].map(|host| fleet.hosts[host].status(fleet.now()).unwrap().epoch)
}

/// The host's events go out only below this round, and it attests to nothing.
fn silence_from(fleet: &mut Fleet, host: usize, round: Round) {
    fleet.hosts[host].is_captured = true;
    fleet.hosts[host].meddler = Some(Box::new(move |node, now, input, out| {
        node.step(now, input, out);
        out.retain(|effect| match effect {
            Effect::Send { .. } if node.ledger().roster().epoch > 0 => false,
            Effect::Send { bytes, .. } => bundle(bytes).is_none_or(|it| it.height.round < round),
            _ => true,
        });
    }));
}

/// Signs a second event of the forker's, and hands it to the victim.
fn show(fleet: &mut Fleet, round: Round, parents: Slots) -> Hash {
    let (height, cites) = (Height { epoch: 0, round }, parents.keys().copied().collect());
    let digest = parents_digest(&cites, parents.clone().into_iter());
    let body = Body { height, time: Timestamp(0), cites, payload: Payload::new() };
    let (hash, key) = (body.hash(digest), trial::member_key(FORKER.index()));
    let sum = fleet.crypto.sign_sum(&key, FORKER, Purpose::Event, height, hash);
    let hint = Hint { named: parents.into_iter().collect(), ..Hint::default() };
    let draft = Draft { hash, body: body.with_payload(Vec::new()), hint };
    let bytes = codec::encode(&Message::Events(Bundle::single(sum.into_inner(), draft)));
    let now = fleet.hosts[VICTIM].clock(fleet.now());
    let node = fleet.hosts[VICTIM].node_mut().unwrap();
    node.step(now, Input::Received { peer: FORKER, bytes }, &mut Vec::new());
    hash
}

#[test]
fn an_epoch_that_ended_by_one_branch_of_a_fork_ends_for_those_that_hold_the_other()
-> Result<(), Violation> {
    // A run replays exactly, so a rehearsal tells which head will close the epoch.
    let mut rehearsal = about_to_change_its_roster()?;
    rehearsal.run(WHILE * 2)?;
    let closing = rehearsal.hosts[WITNESS].archive().unwrap().succession(0).unwrap().clone();
    let round = closing.certificate.checkpoint.height.round;
    let head = ranking(&rehearsal.genesis.roster(), round).next().unwrap();

    let mut fleet = about_to_change_its_roster()?;
    silence_from(&mut fleet, ABSENT, round + 2);
    silence_from(&mut fleet, FORKER.index(), round + 3);
    let seen = Arc::new(Mutex::new(BTreeMap::<Round, Slots>::new()));
    let log = seen.clone();
    fleet.hosts[VICTIM].meddler = Some(Box::new(move |node, now, input, out| {
        if let Input::Received { bytes, .. } = &input
            && let Some(Bundle { height, sums, .. }) = bundle(bytes)
            && height.round == round + 2
            && sums.iter().any(|sum| sum.signers().contains(FORKER))
        {
            return;
        }
        node.step(now, input, out);
        for sum in events_logged(out).into_iter().flat_map(|bundle| bundle.sums) {
            let mut log = log.lock().unwrap();
            for (hash, signers) in &sum.parts {
                let slots = log.entry(sum.height.round).or_default();
                signers.iter().for_each(|author| _ = slots.entry(author).or_insert(*hash));
            }
        }
    }));
    fleet.run(WHILE)?;
    [ABSENT, FORKER.index()].into_iter().for_each(|host| fleet.hosts[host].crash());

    let [mut below, mut voters] = [round, round + 1].map(|it| seen.lock().unwrap()[&it].clone());
    below.remove(&head);
    voters.remove(&MemberId(ABSENT as u16));
    voters.insert(FORKER, show(&mut fleet, round + 1, below));
    show(&mut fleet, round + 2, voters);
    fleet.run(WHILE)?;
    assert_eq!(epochs(&fleet), [1, 0]);

    fleet.hosts[VICTIM].meddler = None;
    fleet.run(PROMISED)?;
    assert_eq!(epochs(&fleet), [1, 1]);
    Ok(())
}
