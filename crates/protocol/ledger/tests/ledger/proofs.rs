use std::collections::BTreeMap;

use serde_json::Value;
use tidewatch_fleet::{EquivocationError, Hash, MemberId, trial};
use tidewatch_ledger::merkle::{ConsistencyProof, Inclusion, Peaks, Subtree, branch};
use tidewatch_ledger::{
    Act, Certificate, CertificateError, EquivocationProof, FinalityProof, Proof, ProofError,
};

use crate::fleet::{Fleet, admit, lockout};

fn inclusion(leaves: &[Hash], position: u64) -> Inclusion {
    let mut frontier = Peaks::default();
    let hashes: BTreeMap<Subtree, Hash> =
        leaves.iter().flat_map(|&leaf| frontier.push(leaf)).collect();
    Inclusion::gather(position, frontier.size(), |at| hashes.get(&at).copied().ok_or(at)).unwrap()
}

pub fn finality(fleet: &Fleet, position: u64) -> Proof {
    let leaves: Vec<_> = fleet.entries.iter().map(|entry| entry.hash()).collect();
    let entry = fleet.entries[position as usize - 1].clone();
    Proof::Finality(Box::new(FinalityProof {
        fleet: fleet.genesis.fleet(),
        id: entry.proposal.id(),
        entry,
        inclusion: inclusion(&leaves, position),
        certificate: fleet.certificate(),
        successions: fleet.successions.clone(),
    }))
}

fn equivocation(fleet: &Fleet, member: &str, id: u16, key: usize) -> Proof {
    Proof::Equivocation(Box::new(EquivocationProof {
        fleet: fleet.genesis.fleet(),
        member: member.into(),
        evidence: fleet.fork(id, &trial::member_key(key)),
        successions: fleet.successions.clone(),
    }))
}

/// A fleet none of whose founders is left: a lockout, a refusal, and six changes of roster.
fn turned_over() -> Fleet {
    let mut fleet = Fleet::of(3);
    fleet.decide(0, lockout("T1")).unwrap();
    fleet.decide(1, lockout("T1")).unwrap_err();
    for index in [2, 1, 0] {
        fleet.enact(admit(5 - index, 1)).unwrap();
        fleet.enact(Act::Remove { member: trial::member(index, 1).name }).unwrap();
    }
    fleet
}

/// Every copy of `value` with one number, string or flag changed, or one list shortened.
pub fn tamperings(value: &Value) -> Vec<Value> {
    fn inside<I>(whole: &Value, at: I) -> impl Iterator<Item = Value>
    where
        I: serde_json::value::Index,
    {
        tamperings(&whole[&at]).into_iter().map(move |part| {
            let mut whole = whole.clone();
            whole[&at] = part;
            whole
        })
    }
    match value {
        Value::Null => vec!["a".into()],
        Value::Bool(flag) => vec![(!flag).into()],
        Value::Number(number) => vec![number.as_u64().unwrap().wrapping_add(1).into()],
        Value::String(text) => {
            let (head, last) = text.split_at(text.len() - 1);
            vec![format!("{head}{}", if last == "0" { 1 } else { 0 }).into()]
        }
        Value::Array(items) => {
            let shorter = items.split_last().map(|(_, rest)| rest.into());
            (0..items.len()).flat_map(|at| inside(value, at)).chain(shorter).collect()
        }
        Value::Object(fields) => fields.keys().flat_map(|key| inside(value, key)).collect(),
    }
}

#[test]
fn the_root_is_that_of_rfc_9162_and_each_path_fits_only_its_place() {
    fn by_the_book(leaves: &[Hash]) -> Hash {
        let [_, _, ..] = leaves else { return leaves[0] };
        let (left, right) = leaves.split_at(leaves.len().next_power_of_two() / 2);
        branch(by_the_book(left), by_the_book(right))
    }
    let (mut frontier, mut leaves) = (Peaks::default(), Vec::new());
    for size in 1..=35 {
        leaves.push(Hash::of("leaf", &size));
        frontier.push(Hash::of("leaf", &size));
        assert_eq!(frontier.root(), by_the_book(&leaves));
        for (position, &leaf) in (1..).zip(&leaves) {
            let path = inclusion(&leaves, position);
            let fits = |&at: &u64| path.root(leaf, at, size) == Some(frontier.root());
            assert!((0..=size + 1).chain([u64::MAX]).filter(fits).eq([position]));
        }
    }
}

#[test]
fn a_grant_is_proven_after_every_founder_has_left_and_a_refusal_is_not() {
    let fleet = turned_over();
    assert_eq!(finality(&fleet, 1).verify(&fleet.genesis).unwrap().epoch, 6);
    assert!(matches!(finality(&fleet, 2).verify(&fleet.genesis), Err(ProofError::Refused(_))));
    let elsewhere = finality(&fleet, 1).verify(&Fleet::of(4).genesis);
    assert!(matches!(elsewhere, Err(ProofError::WrongFleet { .. })));
}

#[test]
fn a_fork_is_pinned_on_a_later_member_and_on_nobody_else() {
    let fleet = turned_over();
    equivocation(&fleet, "p006", 5, 5).verify(&fleet.genesis).unwrap();
    let frame = |id| equivocation(&fleet, "p005", id, 5).verify(&fleet.genesis);
    assert_eq!(frame(5), Err(ProofError::WrongMember));
    assert_eq!(frame(4), Err(EquivocationError::UnknownKey.into()));
}

#[test]
fn no_field_of_a_proof_can_be_changed() {
    let mut fleet = Fleet::of(4);
    fleet.decide(0, lockout("T1")).unwrap();
    fleet.decide(0, lockout("T2")).unwrap();
    fleet.enact(admit(4, 1)).unwrap();
    let holds = |json: Value| {
        serde_json::from_value::<Proof>(json)
            .is_ok_and(|proof| proof.verify(&fleet.genesis).is_ok())
    };
    for proof in [finality(&fleet, 1), equivocation(&fleet, "p005", 4, 4)] {
        let json = serde_json::to_value(proof).unwrap();
        assert!(holds(json.clone()));
        for tampered in tamperings(&json) {
            assert!(!holds(tampered.clone()), "this holds too: {tampered:#}");
        }
    }
}

#[test]
fn a_certificate_takes_more_than_a_third_counted_once_each() {
    let fleet = Fleet::of(6);
    let verify = |attesters: &[u16]| {
        let attesters = attesters.iter().map(|&id| (MemberId(id), trial::member_key(id.into())));
        let certificate = Certificate::by(&fleet.crypto, fleet.certificate().checkpoint, attesters);
        certificate.verify(&fleet.crypto, fleet.ledger.roster())
    };
    assert_eq!([verify(&[0, 1, 2]), verify(&[0, 1, 2, 0])], [Ok(()); 2]);
    for too_few in [&[0, 1][..], &[0, 1, 0], &[0, 1, 6]] {
        assert_eq!(verify(too_few), Err(CertificateError::TooLight { attested: 2, needed: 3 }));
    }
}

#[test]
fn a_consistency_proof_leads_to_a_later_root_from_the_order_that_came_before_it_and_from_no_other()
{
    let (mut trees, mut hashes) = (vec![Peaks::default()], BTreeMap::new());
    for size in 0..40 {
        let mut tree = trees[size].clone();
        hashes.extend(tree.push(Hash::of("leaf", &size)));
        trees.push(tree);
    }
    for (larger, size) in (1..=40).flat_map(|larger| (1..=larger).map(move |size| (larger, size))) {
        let consistency =
            ConsistencyProof::gather(size, larger, |at| hashes.get(&at).copied()).unwrap();
        let (root, mut other) = (trees[larger as usize].root(), trees[size as usize - 1].clone());
        other.push(Hash::ZERO);
        assert_eq!(consistency.root(&trees[size as usize], larger), Some(root));
        assert_ne!(consistency.root(&other, larger), Some(root));
    }
}

/// The founders' keys sign another history. Nothing in it or in genesis says that they have been replaced.
#[test]
#[should_panic(expected = "retired keys have proved it")] // Open: K39
fn known_bug_retired_keys_can_prove_a_grant_that_the_fleet_never_made() {
    let (fleet, mut forgers) = (turned_over(), Fleet::found(turned_over().genesis));
    forgers.decide(0, lockout("X1")).unwrap();
    assert!(finality(&forgers, 1).verify(&fleet.genesis).is_err(), "retired keys have proved it");
}
