//! Convictions by aggregates, which may be of many members at once.

use tidewatch_fleet::{
    Aggregate, CheckedAggregate, Evidence, Hash, Height, MemberId, Purpose, codec, trial,
};
use tidewatch_ledger::{Act, Decision, EquivocationProof, Proof, ProofError};

use crate::fleet::{Fleet, admit, keys};

/// Each triple is a member, its key and its content.
fn aggregate(
    fleet: &Fleet,
    epoch: u64,
    signed: impl IntoIterator<Item = (u16, usize, u64)>,
) -> CheckedAggregate {
    let sign = |(id, key, content)| {
        let (key, content) = (trial::member_key(key), Hash::of("content", &content));
        fleet.crypto.sign_aggregate(
            &key,
            MemberId(id),
            Purpose::Event,
            Height { epoch, round: 5 },
            content,
        )
    };
    let terms: Vec<_> = signed.into_iter().map(sign).collect();
    fleet.crypto.add_aggregates(&Vec::from_iter(&terms))
}

/// Beside an honest member, which is in both branches.
fn fork(fleet: &Fleet, epoch: u64, member: u16, key: usize) -> Evidence {
    let branches =
        [1, 2].map(|content| aggregate(fleet, epoch, [(0, 0, 1), (member, key, content)]));
    Evidence::of_aggregates(&fleet.crypto, &branches.each_ref()).unwrap()
}

/// Whether the proposal was granted.
fn expel(fleet: &mut Fleet, accuser: u16, evidence: impl Into<Vec<Evidence>>) -> bool {
    let proposal = fleet.sign(accuser, Decision::Expel(evidence.into()));
    fleet.order(&[&proposal]) == [Ok(proposal.id())]
}

fn prove(
    fleet: &Fleet,
    member: &str,
    evidence: &Evidence,
    epochs: usize,
) -> Result<(), ProofError> {
    let (member, evidence) = (member.into(), evidence.clone());
    let successions = fleet.successions[..epochs].into();
    let proof = EquivocationProof { fleet: fleet.genesis.fleet(), member, evidence, successions };
    let file = serde_json::to_string(&Proof::Equivocation(proof.into())).unwrap();
    serde_json::from_str::<Proof>(&file).unwrap().verify(&fleet.genesis).map(drop)
}

#[test]
fn a_third_of_480_are_expelled_by_one_decision_and_one_small_succession() {
    let mut fleet = Fleet::of(480);
    // In a grid of 22, each forker shows its row one content of its own, and its column another.
    let is_forker = |id: u16| id % 3 == 1 && id < 477;
    let line = |(number, is_row): (u16, bool)| {
        let members = (0..480u16).filter(|id| number == if is_row { id / 22 } else { id % 22 });
        let content = |id| u64::from(is_forker(id)) * (2 * u64::from(id) + u64::from(is_row));
        aggregate(&fleet, 0, members.map(|id| (id, id.into(), content(id))))
    };
    let lines: Vec<_> =
        (0..22).flat_map(|number| [(number, true), (number, false)]).map(line).collect();
    let evidence = Evidence::of_aggregates(&fleet.crypto, &Vec::from_iter(&lines)).unwrap();
    assert!(codec::encoded_len(&evidence) < 12_000);
    assert_eq!(prove(&fleet, "p002", &evidence, 0), Ok(()));
    assert_eq!(prove(&fleet, "p001", &evidence, 0), Err(ProofError::WrongMember));

    assert!(expel(&mut fleet, 0, [evidence]));
    assert!(fleet.weights().into_iter().eq((0..480).map(|id| u32::from(!is_forker(id)))));
    assert_eq!((fleet.ledger.convictions(), fleet.ledger.roster().epoch), (159, 1));
    let succession = &fleet.successions[0];
    assert_eq!(
        succession.follow(&fleet.crypto, &fleet.genesis.roster()).as_ref(),
        Ok(&**fleet.ledger.roster())
    );
    assert!(codec::encoded_len(succession) < 300);
}

#[test]
fn every_proof_that_one_head_orders_counts() {
    let mut fleet = Fleet::of(13);
    let claims = fleet.fork(3, &trial::member_key(3));
    let bundles =
        [vec![fork(&fleet, 0, 1, 1)], vec![fork(&fleet, 0, 1, 1), fork(&fleet, 0, 2, 2), claims]];
    let proposals = bundles.map(|evidence| fleet.sign(0, Decision::Expel(evidence)));
    assert_eq!(fleet.order(&proposals.each_ref()).len(), 2);
    assert_eq!((fleet.ledger.roster().epoch, &fleet.weights()[..5]), (1, &[1, 0, 0, 0, 1][..]));
}

#[test]
fn aggregates_that_agree_convict_nobody_and_aggregates_at_the_limit_still_convict() {
    let mut fleet = Fleet::of(4);
    let [one, two] = [1, 2].map(|content| {
        aggregate(
            &fleet,
            0,
            [(0, 0, 1); Aggregate::MULTIPLICITY_MAX].into_iter().chain([(1, 1, content)]),
        )
    });
    assert_eq!(Evidence::of_aggregates(&fleet.crypto, &[&one, &one]), None);
    let evidence = Evidence::of_aggregates(&fleet.crypto, &[&one, &two]).unwrap();
    assert!(expel(&mut fleet, 0, [evidence]));
    assert_eq!(fleet.weights(), [1, 0, 1, 1]);
}

#[test]
fn a_fork_is_proven_by_the_keys_of_its_epoch_and_convicts_while_they_are_in_use() {
    let mut fleet = Fleet::of(9);
    fleet.enact(admit(9, 1)).unwrap();
    fleet.enact(Act::Rotate { member: "p010".into(), keys: keys(20), stolen: true }).unwrap();
    let (old, new) = (fork(&fleet, 1, 9, 9), fork(&fleet, 2, 9, 20));
    assert!(prove(&fleet, "p010", &old, 0).is_err() && prove(&fleet, "p010", &new, 1).is_err());
    assert!(prove(&fleet, "p010", &old, 1).is_ok() && prove(&fleet, "p010", &new, 2).is_ok());
    let by_retired_key = fork(&fleet, 2, 9, 9);
    assert!(!expel(&mut fleet, 1, [by_retired_key]));

    assert!(!expel(&mut fleet, 0, [old.clone()]));
    assert!(expel(&mut fleet, 0, [new.clone()]));
    fleet.enact(Act::Readmit { member: "p010".into(), keys: keys(21), weight: 1 }).unwrap();
    assert!(!expel(&mut fleet, 0, [old, new]));
    let again = fork(&fleet, 4, 9, 21);
    assert!(expel(&mut fleet, 0, [again]));
}

#[test]
fn false_evidence_is_checked_once_for_each_key_that_brings_it() {
    let mut fleet = Fleet::of(9);
    let (true_one, framing) = (fork(&fleet, 0, 2, 2), fork(&fleet, 0, 3, 1));
    assert!(!expel(&mut fleet, 1, [true_one.clone(), framing]));
    assert!(!expel(&mut fleet, 1, [true_one.clone()]));
    assert_eq!(fleet.weights(), [1; 9]);
    fleet.enact(Act::Rotate { member: "p002".into(), keys: keys(20), stolen: false }).unwrap();
    assert!(expel(&mut fleet, 1, [true_one]));
}

#[test]
fn the_last_voter_is_never_expelled() {
    let mut fleet = Fleet::of(2);
    let both = [1, 2].map(|content| aggregate(&fleet, 0, [(0, 0, content), (1, 1, content)]));
    let evidence = Evidence::of_aggregates(&fleet.crypto, &both.each_ref()).unwrap();
    assert!(expel(&mut fleet, 0, [evidence]));
    assert_eq!(fleet.weights(), [0, 1]);
}
