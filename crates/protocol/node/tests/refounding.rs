//! What the order of a fleet means to the fleet that is refounded from it.

use std::collections::BTreeMap;

use tidewatch_fleet::{Crypto, Height, IncarnationId, MemberId, trial};
use tidewatch_ledger::{Certificate, Decision, Ledger, Origin, Proposal, Refounding, Request};
use tidewatch_node::archive::Archive;

/// Its author lies, by signing the same proposal again for the new fleet.
#[test]
fn a_decision_of_the_old_fleet_gets_no_second_verdict_in_the_new() {
    let (genesis, key) = (trial::genesis(&[1; 7]), trial::member_key(0));
    let (crypto, mut ledger) = (Crypto::new(genesis.fleet()), Ledger::found(&genesis));
    let origin = Origin { author: MemberId(0), start: IncarnationId(1), sequence: 0 };
    let request = Request::by("ada", Decision::Lockout { turbine: "T1".into() });
    let lockout = Proposal::sign(&crypto, &key, origin, genesis.founded, request);
    let first = ledger.apply(&crypto, genesis.founded, [&lockout]);
    assert_eq!(ledger.apply(&crypto, genesis.founded, [&lockout]), [], "the old fleet skips it");

    let checkpoint = ledger.checkpoint(Height { epoch: 0, round: 12 });
    let attesters = (0..3).map(|id| (MemberId(id), trial::member_key(id.into())));
    let refounding = Refounding {
        lost: ["p005", "p006", "p007"].map(String::from).into(),
        approvals: Vec::new(),
        tail: Vec::new(),
        certificate: Certificate::by(&crypto, checkpoint, attesters),
        ledger,
        successions: Vec::new(),
    };
    let genesis = refounding.draft(&genesis).unwrap();
    let (crypto, mut ledger) = (Crypto::new(genesis.fleet()), Ledger::found(&genesis));

    let mut archive = Archive::open(Box::new(BTreeMap::new()), &genesis, crypto.clone());
    let verdict = |archive: &mut Archive| {
        let entry = archive.find(&lockout.id()).unwrap().unwrap();
        (entry.position, entry.refusal.map(|why| why.code()))
    };
    archive.append(&first[0]);
    assert_eq!(verdict(&mut archive), (1, None));

    let again = lockout.clone().signed_with(&crypto, &key);
    ledger.apply(&crypto, genesis.founded, [&again]).iter().for_each(|entry| archive.append(entry));
    assert_eq!(ledger.lockout_on("T1").map(|live| live.id), Some(lockout.id()));
    assert_eq!(verdict(&mut archive), (1, None), "a live lockout's verdict has changed");
}
