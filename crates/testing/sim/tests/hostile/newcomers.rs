//! A newcomer signs the checkpoint that admits it, though it is not of the roster that attests.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use tidewatch_fleet::{Height, MemberId, Purpose, codec, trial};
use tidewatch_node::wire::Message;
use tidewatch_node::{Effect, Input};
use tidewatch_sim::{Fleet, Layout, PROMISED, Profile, Stewards, Violation};

type Outcome = Result<(), Violation>;

const MEMBERS: usize = 7;
const LIAR: usize = 1;
/// Honest, and dark while the roster changes.
const VESSEL: usize = 6;
/// It has no weight, and the liar has its key.
const NEWCOMER: MemberId = MemberId(MEMBERS as u16);

/// The liar adds the newcomer's signature to its own attestation, and answers no request.
fn after_an_admission(newcomer_attests: bool) -> Result<Fleet, Violation> {
    let mut fleet = Fleet::started(Layout::new(MEMBERS, Profile::GEO), 1);
    fleet.settle(PROMISED)?;
    fleet.cut(&BTreeSet::from([VESSEL]));
    let crypto = fleet.crypto.clone();
    fleet.hosts[LIAR].is_captured = true;
    fleet.hosts[LIAR].meddler = Some(Box::new(move |node, now, input, out| {
        if let Input::Received { bytes, .. } = &input
            && let Ok(Message::Request(_)) = codec::decode(bytes)
        {
            return;
        }
        let before = out.len();
        node.step(now, input, out);
        for effect in &mut out[before..] {
            if let Effect::Send { bytes, .. } = effect
                && let Ok(Message::Attestations(aggregate)) = codec::decode(bytes)
                && newcomer_attests
                && (aggregate.height.epoch, node.ledger().roster().epoch) == (0, 1)
            {
                let sign = |id: MemberId| {
                    let key = trial::member_key(id.index());
                    crypto.sign_aggregate(
                        &key,
                        id,
                        Purpose::Attestation,
                        aggregate.height,
                        aggregate.parts[0].0,
                    )
                };
                let both = crypto.add_aggregates(&[&sign(node.me()), &sign(NEWCOMER)]);
                *bytes = codec::encode(&Message::Attestations(both.into_inner()));
            }
        }
    }));
    let mut stewards = Stewards::default();
    let admission = stewards.admission(&mut fleet, 0, true);
    fleet.hosts[NEWCOMER.index()].is_captured = true;
    assert!(stewards.propose(&mut fleet, 0, admission));
    fleet.run(PROMISED / 2)?;
    assert_eq!(fleet.audit().roster().epoch, 1);
    fleet.hosts[LIAR].crash();
    Ok(fleet)
}

fn a_later_lockout_can_be_proven(newcomer_attests: bool) -> Outcome {
    let mut fleet = after_an_admission(newcomer_attests)?;
    let id = fleet.lock_out(0, "T1").unwrap().unwrap();
    fleet.run(PROMISED * 5)?;
    assert!(fleet.audit().entry_of(&id).is_some_and(|entry| entry.refusal.is_none()));
    let (crypto, genesis) = (fleet.crypto.clone(), fleet.genesis.clone());
    let honest = fleet.hosts.iter_mut().filter(|it| it.is_honest() && it.index != VESSEL);
    let proofs: Vec<_> = honest.map(|it| it.archive().unwrap().prove_final(&id)).collect();
    let check = |proof: tidewatch_ledger::Proof| proof.verify_with(&crypto, &genesis).is_ok();
    let proofs: Vec<_> = proofs.into_iter().map(|proof| proof.map(check)).collect();
    assert!(proofs.iter().all(|it| *it == Ok(true)), "ten minutes after it was final: {proofs:?}");
    Ok(())
}

fn a_dark_vessel_returns(newcomer_attests: bool) -> Outcome {
    let mut fleet = after_an_admission(newcomer_attests)?;
    fleet.lock_out(0, "T1").unwrap().unwrap();
    fleet.run(PROMISED * 2)?;
    fleet.heal();
    fleet.run(PROMISED * 5)?;
    let [level, vessel] = [0, VESSEL].map(|host| fleet.hosts[host].status(fleet.now()).unwrap());
    assert_eq!(
        (vessel.epoch, vessel.position, vessel.state),
        (level.epoch, level.position, level.state),
        "ten minutes after its return"
    );
    Ok(())
}

#[test]
fn decisions_can_be_proven_though_a_newcomer_attested_to_its_own_admission() -> Outcome {
    a_later_lockout_can_be_proven(true)
}

#[test]
fn a_dark_vessel_returns_though_a_newcomer_attested_to_its_own_admission() -> Outcome {
    a_dark_vessel_returns(true)
}

#[test]
fn control_both_hold_if_the_newcomer_does_not_attest() -> Outcome {
    a_later_lockout_can_be_proven(false).and(a_dark_vessel_returns(false))
}

/// Whoever got such an aggregate would take the relay for a forger.
#[test]
fn no_relay_passes_on_what_a_newcomer_attests_of_the_epoch_before_it() -> Outcome {
    let mut fleet = Fleet::started(Layout::new(MEMBERS, Profile::GEO), 1);
    fleet.settle(PROMISED)?;
    let mut stewards = Stewards::default();
    let admission = stewards.admission(&mut fleet, 1, false);
    let (sent, passed_on) = (Arc::new(AtomicBool::new(false)), Arc::new(AtomicBool::new(false)));
    fleet.hosts[NEWCOMER.index()].is_captured = true;
    for host in &mut fleet.hosts {
        let (crypto, sent, passed_on) = (fleet.crypto.clone(), sent.clone(), passed_on.clone());
        host.meddler = Some(Box::new(move |node, now, input, out| {
            let before = out.len();
            node.step(now, input, out);
            for effect in &mut out[before..] {
                let Effect::Send { bytes, .. } = effect else { continue };
                let Ok(Message::Attestations(aggregate)) = codec::decode(bytes) else { continue };
                if node.me() == NEWCOMER {
                    let (key, past) = (trial::member_key(MEMBERS), Height { epoch: 0, round: 12 });
                    let own = crypto.sign_aggregate(
                        &key,
                        NEWCOMER,
                        Purpose::Attestation,
                        past,
                        aggregate.parts[0].0,
                    );
                    *bytes = codec::encode(&Message::Attestations(own.into_inner()));
                    sent.store(true, Relaxed);
                } else if aggregate.height.epoch == 0 && aggregate.signers().contains(NEWCOMER) {
                    passed_on.store(true, Relaxed);
                }
            }
        }));
    }
    assert!(stewards.propose(&mut fleet, 0, admission));
    for _ in 0..120 {
        stewards.welcome(&mut fleet, &BTreeSet::new());
        fleet.run(PROMISED / 120)?;
    }
    assert_eq!((sent.load(Relaxed), passed_on.load(Relaxed)), (true, false));
    Ok(())
}
