//! A motion has one verdict, and it is the one that its stewards see.

use tidewatch_fleet::codec;
use tidewatch_ledger::{Act, Decision, Refusal, Request};

use crate::fleet::{Fleet, MINUTE, lockout};

/// A fleet with one lockout, and an approved override of it for the first member to propose.
fn overriding() -> (Fleet, Decision) {
    let mut fleet = Fleet::of(4);
    let grant = fleet.decide(1, lockout("T042")).unwrap();
    let motion = fleet.motion(Act::Override { grant: fleet.grant(grant) }, &[0, 1]);
    (fleet, motion)
}

#[test]
fn a_motion_that_was_refused_as_expired_can_not_be_brought_back() {
    let (mut fleet, motion) = overriding();
    let hasty = Request { expires_in: Some(MINUTE), ..Request::by("ada", motion.clone()) };
    let hasty = fleet.sign_request(0, hasty);
    fleet.wait(MINUTE * 2);
    assert_eq!(fleet.order(&[&hasty]), [Err(Refusal::Expired)]);
    assert_eq!(fleet.decide(0, motion), Err(Refusal::ApprovalUsed { decision: hasty.id() }));
    assert_eq!(fleet.ledger.lockouts().count(), 1);
}

#[test]
fn a_motion_can_not_be_brought_back_after_its_proposer_showed_it_without_approvals() {
    let (mut fleet, motion) = overriding();
    let Decision::Motion(mut stripped) = motion.clone() else { panic!() };
    stripped.approvals.clear();
    assert!(fleet.decide(0, Decision::Motion(stripped)).is_err());
    assert!(matches!(fleet.decide(0, motion), Err(Refusal::ApprovalUsed { .. })));
}

#[test]
fn a_copy_by_another_member_neither_takes_effect_nor_spoils_it() {
    let (mut fleet, motion) = overriding();
    let screened = fleet.screen(3, motion.clone(), &[]);
    assert_eq!(screened, Err(Refusal::WrongProposer));

    let (own, copy) = (fleet.sign(0, motion.clone()), fleet.sign(3, motion));
    assert_eq!(fleet.order(&[&copy]), []);
    assert_eq!(fleet.ledger.lockouts().count(), 1);
    assert_eq!(fleet.order(&[&own]), [Ok(own.id())]);
    assert_eq!(fleet.ledger.lockouts().count(), 0);
}

#[test]
fn a_liar_can_have_only_a_few_unapproved_motions_remembered() {
    let mut fleet = Fleet::of(4);
    let mut bytes = Vec::new();
    for _ in 0..100 {
        let unapproved = fleet.motion(Act::Remove { member: "p002".into() }, &[]);
        assert!(matches!(fleet.decide(0, unapproved), Err(Refusal::NotApproved { .. })));
        bytes.push(codec::encoded_len(&fleet.ledger) - codec::encoded_len(fleet.ledger.order()));
    }
    // The marks of its origins may take another word.
    assert!(bytes[99] <= bytes[16] + 10, "{bytes:?}");
}

#[test]
fn a_refused_motion_that_there_was_no_room_to_remember_can_not_be_brought_back() {
    let (mut fleet, motion) = overriding();
    for _ in 0..16 {
        let unapproved = fleet.motion(Act::Remove { member: "p002".into() }, &[]);
        assert!(fleet.decide(0, unapproved).is_err());
    }
    let Decision::Motion(mut stripped) = motion.clone() else { panic!() };
    stripped.approvals.clear();
    assert!(fleet.decide(0, Decision::Motion(stripped)).is_err());
    assert_eq!(fleet.decide(0, motion), Err(Refusal::ProposerBarred));

    let grant = fleet.grant(fleet.live().id);
    assert!(fleet.enact(Act::Override { grant }).is_ok(), "one that lapses later is taken");
}
