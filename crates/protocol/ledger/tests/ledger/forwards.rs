//! What a retired key can still do, when another member forwards what it signed.

use tidewatch_fleet::{Hash, IncarnationId, Timestamp, trial};
use tidewatch_ledger::{
    Act, Decision, Enclosed, Forward, Origin, Proposal, Refusal, Request, start_under,
};

use crate::fleet::{Fleet, keys, lockout, retraction};
use crate::refounding::draft;

const AUTHOR: u16 = 1;
const HOLDER: u16 = 2;

fn replace_key(fleet: &mut Fleet) {
    fleet.enact(Act::Rotate { member: "p002".into(), keys: keys(9), stolen: true }).unwrap();
}

fn forward(fleet: &mut Fleet, via: u16, proposal: &Proposal) -> Vec<Result<Hash, Refusal>> {
    let key = trial::member_key(proposal.author().index()).public();
    let forward = Forward { proposal: Enclosed::of(proposal), key };
    let forward = fleet.sign(via, Decision::Forward(forward.into()));
    fleet.order(&[&forward])
}

#[test]
fn what_protects_is_granted_and_the_rest_refused_and_each_once() {
    let mut fleet = Fleet::of(4);
    let held = fleet.decide(AUTHOR, lockout("T0")).unwrap();
    let [locks, retracts, frees] =
        [lockout("T1"), retraction("T0"), Decision::Release { lockout: held }]
            .map(|decision| fleet.sign(AUTHOR, decision));
    replace_key(&mut fleet);
    for (proposal, verdict) in [
        (&locks, Ok(locks.id())),
        (&retracts, Ok(retracts.id())),
        (&frees, Err(Refusal::KeyReplaced)),
    ] {
        assert_eq!(forward(&mut fleet, HOLDER, proposal), [verdict]);
        assert_eq!(forward(&mut fleet, HOLDER + 1, proposal), []);
        assert_eq!(fleet.order(&[&fleet.sign_again(proposal)]), []);
    }
    assert_eq!(fleet.ledger.lockouts().count(), 2);
}

/// A survivor of a refounding works out from its entries what is in force.
#[test]
fn a_release_that_was_refused_for_its_key_frees_nothing_when_its_entry_is_replayed() {
    let mut fleet = Fleet::of(4);
    let held = fleet.decide(AUTHOR, lockout("T0")).unwrap();
    let frees = fleet.sign(AUTHOR, Decision::Release { lockout: held });
    replace_key(&mut fleet);
    let mut replayed = fleet.ledger.clone();
    assert_eq!(forward(&mut fleet, HOLDER, &frees), [Err(Refusal::KeyReplaced)]);
    replayed.replay(&fleet.crypto, fleet.time, &fleet.entries[2..]);
    assert_eq!((replayed.lockouts().count(), replayed.order()), (1, fleet.ledger.order()));
}

#[test]
fn what_was_judged_or_is_signed_again_first_gets_no_second_verdict() {
    let mut fleet = Fleet::of(4);
    let [before, after] = ["T1", "T2"].map(|turbine| fleet.sign(AUTHOR, lockout(turbine)));
    fleet.order(&[&before]);
    replace_key(&mut fleet);
    assert_eq!(fleet.order(&[&fleet.sign_again(&after)]), [Ok(after.id())]);
    assert_eq!([before, after].map(|it| forward(&mut fleet, HOLDER, &it).len()), [0, 0]);
}

#[test]
fn only_a_former_key_of_the_author_will_do() {
    let mut fleet = Fleet::of(4);
    let pending = fleet.sign(AUTHOR, lockout("T1"));
    assert_eq!(forward(&mut fleet, HOLDER, &pending), [], "it is still its present key");
    replace_key(&mut fleet);
    let forged = pending.signed_with(&fleet.crypto, &trial::member_key(HOLDER.into()));
    assert_eq!(forward(&mut fleet, HOLDER, &forged), []);
}

#[test]
fn a_thief_neither_silences_the_new_key_nor_withdraws_a_lockout() {
    let mut fleet = Fleet::of(4);
    replace_key(&mut fleet);
    let real = fleet.sign(AUTHOR, lockout("T1"));
    let (crypto, stolen) = (fleet.crypto.clone(), trial::member_key(AUTHOR.into()));
    let forge = |origin, made, decision| {
        Proposal::sign(&crypto, &stolen, origin, made, Request::by("ada", decision))
    };
    let starts = (0..40).map(|start| Origin { start: IncarnationId(start), ..real.origin() });
    for origin in starts.chain([real.origin()]) {
        let forged = forge(origin, Timestamp(u64::MAX / 2), lockout("Far"));
        assert_eq!(forward(&mut fleet, HOLDER, &forged).len(), 1);
    }
    let origin = Origin { sequence: 99, ..real.origin() };
    let withdrawal = forge(origin, fleet.time, Decision::Withdraw(Enclosed::of(&real)));
    assert_eq!(forward(&mut fleet, HOLDER, &withdrawal), [Err(Refusal::KeyReplaced)]);
    assert_eq!(fleet.order(&[&real]), [Ok(real.id())]);
}

#[test]
fn a_forwarded_withdrawal_stops_a_release() {
    let mut fleet = Fleet::of(4);
    let held = fleet.decide(AUTHOR, lockout("T0")).unwrap();
    let release = fleet.sign(AUTHOR, Decision::Release { lockout: held });
    let withdrawal = fleet.sign(AUTHOR, Decision::Withdraw(Enclosed::of(&release)));
    replace_key(&mut fleet);
    let verdicts = forward(&mut fleet, HOLDER, &withdrawal);
    assert_eq!(verdicts, [Ok(withdrawal.id()), Err(Refusal::Withdrawn)]);
    assert_eq!(fleet.order(&[&fleet.sign_again(&release)]), []);
}

#[test]
fn a_forwarded_withdrawal_voids_no_try_of_the_next_key() {
    let mut fleet = Fleet::of(4);
    let release = Decision::Release { lockout: fleet.decide(AUTHOR, lockout("T0")).unwrap() };
    let forged = fleet.sign(AUTHOR, release.clone());
    let withdrawal = fleet.sign(AUTHOR, Decision::Withdraw(Enclosed::of(&forged)));
    replace_key(&mut fleet);
    let real = fleet.sign(AUTHOR, release);
    assert_eq!(forward(&mut fleet, HOLDER, &withdrawal).len(), 2);
    assert_eq!(fleet.order(&[&real]), [Ok(real.id())]);
}

#[test]
fn a_liar_uses_up_only_its_own_forwards() {
    let mut fleet = Fleet::of(4);
    let pending =
        Vec::from_iter((0..1100).map(|it| fleet.sign(AUTHOR, lockout(&format!("T{it}")))));
    replace_key(&mut fleet);
    let judged: usize = pending.iter().map(|it| forward(&mut fleet, HOLDER, it).len()).sum();
    assert_eq!((judged, forward(&mut fleet, HOLDER + 1, &pending[1099]).len()), (1024, 1));
}

#[test]
fn a_thief_of_one_key_does_not_use_up_what_may_be_forwarded_for_another() {
    let mut fleet = Fleet::of(4);
    let flood = Vec::from_iter((0..1024).map(|it| fleet.sign(AUTHOR, lockout(&format!("T{it}")))));
    let real = fleet.sign(3, lockout("Real"));
    replace_key(&mut fleet);
    fleet.enact(Act::Rotate { member: "p004".into(), keys: keys(10), stolen: false }).unwrap();
    flood.iter().for_each(|it| assert_eq!(forward(&mut fleet, HOLDER, it).len(), 1));
    assert_eq!(forward(&mut fleet, HOLDER, &real), [Ok(real.id())]);
}

#[test]
fn what_a_lost_member_saved_is_judged_once_after_a_refounding_and_granted_if_it_protects() {
    let mut old = Fleet::of(4);
    let held = old.decide(AUTHOR, lockout("T0")).unwrap();
    let [locks, frees, late] = [lockout("T1"), Decision::Release { lockout: held }, lockout("T2")]
        .map(|decision| old.sign(AUTHOR, decision));
    let survivors = old.sign(0, Decision::Release { lockout: held });
    let refounding = draft(&old, &["p002", "p004"]);
    let mut new = old.followed_by(refounding);
    assert_eq!(forward(&mut new, HOLDER, &survivors), []);
    for (proposal, verdict) in [(&locks, Ok(locks.id())), (&frees, Err(Refusal::NotAMember))] {
        assert_eq!(forward(&mut new, HOLDER, proposal), [verdict]);
        assert_eq!(forward(&mut new, 0, proposal), []);
    }
    new.enact(Act::Readmit { member: "p002".into(), keys: keys(9), weight: 1 }).unwrap();
    assert_eq!(forward(&mut new, HOLDER, &locks), []);
    new.enact(Act::Remove { member: "p002".into() }).unwrap();
    assert_eq!(forward(&mut new, HOLDER, &late), [Err(Refusal::NotAMember)]);
}

/// The thief has seen the next key in the motion.
fn start_of_the_next_key() -> u64 {
    start_under(IncarnationId(7), trial::member_key(9).public()).0
}

#[test]
fn what_a_thief_had_ordered_under_the_next_keys_tag_gets_no_second_verdict() {
    let mut fleet = Fleet::of(4);
    let locks = fleet.sign_as(AUTHOR, start_of_the_next_key(), 0, lockout("T1"));
    let release = Decision::Release { lockout: locks.id() };
    let frees = fleet.sign_as(AUTHOR, start_of_the_next_key(), 1, release);
    assert_eq!(fleet.order(&[&locks, &frees]), [Ok(locks.id()), Ok(frees.id())]);
    let withdrawal = fleet.sign(AUTHOR, Decision::Withdraw(Enclosed::of(&frees)));
    replace_key(&mut fleet);
    for proposal in [&locks, &withdrawal] {
        assert_eq!(forward(&mut fleet, HOLDER, proposal), []);
    }
}

#[test]
fn a_thief_withdraws_nothing_that_the_next_key_began() {
    let mut fleet = Fleet::of(4);
    let held = fleet.decide(AUTHOR, lockout("T0")).unwrap();
    replace_key(&mut fleet);
    let release = Decision::Release { lockout: held };
    let real = fleet.sign_as(AUTHOR, start_of_the_next_key(), 0, release);
    let withdrawal = fleet.sign(AUTHOR, Decision::Withdraw(Enclosed::of(&real)));
    let forged = withdrawal.signed_with(&fleet.crypto, &trial::member_key(AUTHOR.into()));
    assert_eq!(forward(&mut fleet, HOLDER, &forged), []);
    assert_eq!(fleet.order(&[&real]), [Ok(real.id())]);
}

#[test]
fn what_a_removed_member_left_is_refused_once_and_uses_up_no_forwards() {
    let mut fleet = Fleet::of(5);
    let pending =
        Vec::from_iter((0..1100).map(|it| fleet.sign(AUTHOR, lockout(&format!("T{it}")))));
    fleet.enact(Act::Remove { member: "p002".into() }).unwrap();
    for proposal in &pending {
        assert_eq!(forward(&mut fleet, HOLDER, proposal), [Err(Refusal::NotAMember)]);
    }
    assert_eq!(forward(&mut fleet, HOLDER + 1, &pending[0]), []);
    assert_eq!(fleet.order(&[&pending[1]]), []);
}

#[test]
fn of_a_survivor_only_a_guard_of_the_former_fleet_can_be_forwarded_and_each_once() {
    let mut old = Fleet::of(4);
    let held = old.decide(AUTHOR, lockout("T0")).unwrap();
    let [locks, frees] =
        [lockout("T1"), Decision::Release { lockout: held }].map(|it| old.sign(AUTHOR, it));
    let mut new = Fleet::found(draft(&old, &["p003", "p004"]).draft(&old.genesis).unwrap());

    assert_eq!(forward(&mut new, 0, &frees), []);
    assert_eq!(forward(&mut new, 0, &locks), [Ok(locks.id())]);
    assert_eq!(forward(&mut new, 0, &locks), []);
    let signed_again = locks.signed_with(&new.crypto, &trial::member_key(AUTHOR.into()));
    assert_eq!(new.order(&[&signed_again]), []);
}
