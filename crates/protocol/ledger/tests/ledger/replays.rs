use std::collections::BTreeSet;

use proptest::prelude::*;
use tidewatch_fleet::{IncarnationId, MemberId, Timestamp, codec, trial};
use tidewatch_ledger::{Act, Decision, Memory, Proposal, SEQUENCE_WINDOW, start_under};

use crate::fleet::{DAY, Fleet, MINUTE, keys, lockout, retraction};

/// A decision that is refused, and so adds nothing to the ledger but its mark.
fn idle() -> Decision {
    Decision::Clear { dispatch: tidewatch_fleet::Hash::ZERO }
}

fn lasting(drawn: u64) -> u64 {
    Memory::Lasting.start(IncarnationId(drawn)).0
}

#[test]
fn a_replayed_lockout_does_not_come_back_after_its_release() {
    let mut fleet = Fleet::of(4);
    let locking = fleet.sign(0, lockout("T1"));
    assert_eq!(fleet.order(&[&locking, &locking]).len(), 1);
    fleet.decide(0, Decision::Release { lockout: locking.id() }).unwrap();
    assert_eq!(fleet.order(&[&locking]), []);
}

#[test]
fn a_forgery_does_not_spend_the_proposal_that_it_copies() {
    let mut fleet = Fleet::of(4);
    let honest = fleet.sign(0, lockout("T1"));
    let forged = honest.clone().signed_with(&fleet.crypto, &trial::member_key(1));
    assert!(!forged.verify(&fleet.crypto, fleet.ledger.roster()));
    assert_eq!(fleet.order(&[&forged]), []);
    assert_eq!(fleet.order(&[&honest]), [Ok(honest.id())]);
}

#[test]
fn a_whole_window_can_be_judged_backwards_and_then_takes_a_few_bytes() {
    let mut fleet = Fleet::of(1);
    let backlog: Vec<_> = (0..SEQUENCE_WINDOW).map(|_| fleet.sign(0, idle())).collect();
    let before = codec::encoded_len(&fleet.ledger);
    assert_eq!(fleet.order(&backlog.iter().rev().collect::<Vec<_>>()).len(), backlog.len());
    assert!(codec::encoded_len(&fleet.ledger) < before + 64);
}

#[test]
fn a_liar_can_not_grow_the_marks_or_silence_anyone_else() {
    let mut fleet = Fleet::of(2);
    let honest = fleet.sign(0, lockout("T1"));
    let before = codec::encoded_len(&fleet.ledger);
    for start in 0..300 {
        fleet.wait(MINUTE);
        let spread = [0, SEQUENCE_WINDOW, u64::MAX].map(|at| fleet.sign_as(1, start, at, idle()));
        fleet.order(&spread.each_ref());
    }
    assert!(codec::encoded_len(&fleet.ledger) < before + 4000);
    assert_eq!(fleet.order(&[&honest]), [Ok(honest.id())]);
}

#[test]
fn a_liar_can_not_grow_the_marks_of_its_lasting_starts_either() {
    let mut fleet = Fleet::of(1);
    let before = codec::encoded_len(&fleet.ledger);
    for start in 0..3000 {
        fleet.wait(MINUTE);
        let proposal = fleet.sign_as(0, lasting(start), 63, idle());
        fleet.order(&[&proposal]);
    }
    assert!(codec::encoded_len(&fleet.ledger) < before + 30_000);
}

#[test]
fn a_member_with_many_starts_and_a_dead_clock_can_still_propose() {
    let mut fleet = Fleet::of(1);
    for start in (0..40).chain((0..1000).map(lasting)) {
        fleet.wait(MINUTE);
        assert!(fleet.ledger.is_well_dated(MemberId(0), fleet.time));
        let proposal = fleet.sign_as(0, start, 0, idle());
        fleet.order(&[&proposal]);
    }
    fleet.time = Timestamp(0);
    assert!(!fleet.ledger.is_well_dated(MemberId(0), fleet.time));
    for sequence in 0..2 {
        let proposal = fleet.sign_as(0, lasting(1000), sequence, lockout(&format!("T{sequence}")));
        assert_eq!(fleet.order(&[&proposal]), [Ok(proposal.id())]);
    }
}

/// Its author has lost its disk, and so can't know that it is pending.
#[test]
fn a_proposal_of_a_passing_start_outlasts_a_thousand_more_however_long_they_take() {
    let mut fleet = Fleet::of(1);
    let waiting = fleet.sign_as(0, 0, 0, lockout("T1"));
    let before = codec::encoded_len(&fleet.ledger);
    for start in 1..=1000 {
        fleet.wait(MINUTE * 60);
        fleet.order(&[&fleet.sign_as(0, start, 0, idle())]);
    }
    fleet.wait(DAY * 367);
    fleet.order(&[&fleet.sign_as(0, 1001, 0, idle())]);
    assert_eq!(fleet.order(&[&waiting]), [Ok(waiting.id())]);
    assert!(codec::encoded_len(&fleet.ledger) < before + 20_000);
}

/// As many wide starts as push the horizon of lasting ones to the end of time.
fn thefts(fleet: &mut Fleet, like: impl Fn(u64) -> u64) -> Vec<Proposal> {
    let now = std::mem::replace(&mut fleet.time, Timestamp(u64::MAX));
    let wide = |at| fleet.sign_as(1, lasting(like(at)), SEQUENCE_WINDOW, idle());
    let thefts = (1..=17).map(wide).collect();
    fleet.time = now;
    thefts
}

#[test]
fn a_thief_of_one_key_does_not_silence_the_next() {
    let mut fleet = Fleet::of(4);
    let mut judged = Vec::new();
    for index in [9, 10] {
        let start_of =
            |index, drawn| start_under(IncarnationId(drawn), trial::member_key(index).public()).0;
        let stolen = if index == 9 { 1 } else { index - 1 };
        let mut head = thefts(&mut fleet, |at| start_of(stolen, at));
        // The thief has seen the motion, and gets into its head too.
        let rotation = Act::Rotate { member: "p002".into(), keys: keys(index), stolen: true };
        let rotation = fleet.motion(rotation, &[0, 1]);
        head.push(fleet.sign(0, rotation));
        head.extend(thefts(&mut fleet, |at| start_of(index, at)));
        fleet.order(&Vec::from_iter(&head));

        let word = fleet.sign_as(1, lasting(start_of(index, 99)), 0, retraction("T1"));
        assert_eq!(fleet.order(&[&word]), [Ok(word.id())]);
        judged.push(word);
        for old in &judged {
            assert_eq!(fleet.order(&[&fleet.sign_again(old)]), []);
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    /// Each start is wide, so that a few dozen are more than the ledger keeps.
    #[test]
    fn nothing_is_judged_twice_when_lasting_incarnations_are_forgotten(
        origins in prop::collection::vec((0..60u64, 0..3u64, 0..50u64), 0..200),
    ) {
        let mut fleet = Fleet::of(1);
        let proposals: Vec<Proposal> = origins.into_iter().map(|(start, far, made)| {
            fleet.time = Timestamp(made);
            fleet.sign_as(0, lasting(start), far * 2000, idle())
        }).collect();
        fleet.order(&proposals.iter().collect::<Vec<_>>());
        prop_assert_eq!(fleet.order(&proposals.iter().collect::<Vec<_>>()), []);
    }

    #[test]
    fn whatever_is_forgotten_nothing_is_judged_twice(
        origins in prop::collection::vec((0..60u64, 0..4u64, 0..3u64, 0..50u64), 0..200),
    ) {
        let mut fleet = Fleet::of(1);
        let proposals: Vec<Proposal> = origins.into_iter().map(|(start, far, near, made)| {
            fleet.time = Timestamp(made);
            fleet.sign_as(0, start, far * 3000 + near, idle())
        }).collect();
        for _ in 0..2 {
            fleet.order(&proposals.iter().collect::<Vec<_>>());
        }
        let ids: BTreeSet<_> = fleet.entries.iter().map(|entry| entry.proposal.id()).collect();
        prop_assert_eq!(ids.len(), fleet.entries.len());
        prop_assert!(proposals.iter().all(|proposal| fleet.ledger.is_spent(proposal)));
    }
}
