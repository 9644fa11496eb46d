//! What a survivor holds a refounding against, when a new roster is final there and not yet certified.

use std::collections::BTreeMap;

use tidewatch_fleet::{Genesis, Height, IncarnationId, MemberId, SecretKey, Stewards, trial};
use tidewatch_ledger::{
    Act, Approval, Approved, Certificate, Decision, Entry, Ledger, Motion, Origin, Proposal,
    Refounding, Request, Succession,
};
use tidewatch_node::archive::Archive;
use tidewatch_node::{Contradiction, Node};
use tidewatch_sim::{Fleet, Layout, PROMISED, Profile};

/// The founders' stewards, and one that is not.
const OLD: [usize; 2] = [0, 1];
const NEW: usize = 9;

struct Survivor {
    fleet: Fleet,
    /// Certified, with T1 locked out, before the motion.
    draft: Refounding,
}

impl Survivor {
    fn of(act: Act) -> Survivor {
        let mut fleet = Fleet::started(Layout::new(4, Profile::GEO), 1);
        fleet.settle(PROMISED).unwrap();
        fleet.lock_out(0, "T1").unwrap().unwrap();
        fleet.run(PROMISED / 2).unwrap();
        let draft = fleet.hosts[0].node().unwrap().draft_refounding().unwrap().unwrap();
        assert!(tidewatch_sim::Stewards::default().propose(&mut fleet, 1, act));
        while fleet.hosts[0].node().unwrap().ledger().roster().epoch == 0 {
            assert!(fleet.now() < PROMISED * 3);
            fleet.step().unwrap();
        }
        assert_eq!((draft.ledger.position(), fleet.hosts[0].config.successions.len()), (1, 0));
        Survivor { fleet, draft }
    }

    fn node(&self) -> &Node {
        self.fleet.hosts[0].node().unwrap()
    }

    /// By one liar, and the thief of the key that the motion replaces.
    fn certify(&self, ledger: &Ledger, height: Height) -> Certificate {
        let keys = [2, 3].map(|id| (MemberId(id), trial::member_key(id.into())));
        Certificate::by(&self.fleet.crypto, ledger.checkpoint(height), keys)
    }

    fn forged(&self, ledger: Ledger) -> Refounding {
        let certificate = self.certify(&ledger, Height { epoch: 0, round: 1200 });
        Refounding { certificate, ledger, ..self.draft.clone() }
    }

    fn order(&self, ledger: &mut Ledger, decision: Decision) -> Entry {
        let (crypto, made) = (&self.fleet.crypto, ledger.agreed_time());
        let origin =
            Origin { author: MemberId(2), start: IncarnationId(1), sequence: ledger.position() };
        let request = Request::by("eve", decision);
        let proposal = Proposal::sign(crypto, &trial::member_key(2), origin, made, request);
        let entry = ledger.apply(crypto, made, [&proposal]).remove(0);
        assert_eq!(entry.refusal, None);
        entry
    }

    fn ledger_with_lockouts(&self, count: usize) -> Ledger {
        let mut ledger = Ledger::found(&self.fleet.genesis);
        let lockouts = (0..count).map(|it| Decision::Lockout { turbine: format!("X{it}") });
        lockouts.for_each(|lockout| _ = self.order(&mut ledger, lockout));
        ledger
    }

    fn check(&self, mut refounding: Refounding, stewards: &[usize]) -> Result<(), Contradiction> {
        let Fleet { crypto, genesis, .. } = &self.fleet;
        let new = Genesis { name: "refounded".into(), ..genesis.clone() };
        let approve =
            |&it| Approval::sign(crypto, &trial::steward_key(it), Refounding::digest(&new));
        refounding.approvals = stewards.iter().map(approve).collect();
        let mut archive = Archive::open(Box::new(BTreeMap::new()), genesis, crypto.clone());
        archive.anchor(self.draft.ledger.order());
        archive.anchor(self.node().ledger().order());
        self.node().check_refounding(&archive, &refounding, &new)
    }
}

fn stolen_key_replaced() -> Survivor {
    let keys = SecretKey::from_seed([7; 32]).publics().into();
    Survivor::of(Act::Rotate { member: "p004".into(), keys, stolen: true })
}

fn new_stewards() -> Act {
    Act::Stewards(Stewards { keys: vec![trial::steward_key(NEW).public()], needed: 1 })
}

#[test]
fn stewards_whose_appointment_is_final_and_uncertified_must_approve_a_refounding_too() {
    let it = Survivor::of(new_stewards());
    assert_eq!(it.check(it.draft.clone(), &OLD), Err(Contradiction::Stewards));
    assert_eq!(it.check(it.draft.clone(), &[OLD[0], OLD[1], NEW]), Ok(()));
}

#[test]
fn a_refounding_of_another_order_is_refused_whatever_its_length() {
    let it = stolen_key_replaced();
    assert_eq!(it.check(it.draft.clone(), &OLD), Ok(()));
    for length in 1..=4 {
        let forged = it.forged(it.ledger_with_lockouts(length));
        assert_eq!(it.check(forged, &OLD), Err(Contradiction::Order), "with {length} entries");
    }
}

#[test]
fn a_refounding_whose_tail_is_another_order_is_refused_whatever_its_length() {
    let it = stolen_key_replaced();
    let (mut ledger, mut forged) = (it.draft.ledger.clone(), it.draft.clone());
    for length in 1..=4 {
        let lockout = Decision::Lockout { turbine: format!("X{length}") };
        // Later than the survivor's own, so that only its hashes tell.
        ledger.apply(&it.fleet.crypto, it.node().ledger().agreed_time(), None::<&Proposal>);
        forged.tail.push(it.order(&mut ledger, lockout));
        assert_eq!(it.check(forged.clone(), &OLD), Err(Contradiction::Order), "with {length}");
    }
}

#[test]
fn one_from_before_a_certified_roster_must_owe_nothing_to_the_key_that_was_replaced() {
    let mut it = stolen_key_replaced();
    it.fleet.run(PROMISED / 2).unwrap();
    assert_eq!(it.fleet.hosts[0].config.successions.len(), 1);
    let by_the_thief = it.forged(it.draft.ledger.clone());
    assert_eq!(it.check(by_the_thief.clone(), &OLD), Err(Contradiction::Roster(1)));
    let keys = [1, 2].map(|id| (MemberId(id), trial::member_key(id.into())));
    let certificate = Certificate::by(&it.fleet.crypto, by_the_thief.certificate.checkpoint, keys);
    let sound = Refounding { certificate, ..by_the_thief };
    assert_eq!(it.check(sound.clone(), &[NEW]), Err(Contradiction::Roster(1)));
    assert_eq!(it.check(sound, &OLD), Ok(()));
}

#[test]
fn a_refounding_with_the_true_order_and_without_its_lockout_is_refused() {
    let it = stolen_key_replaced();
    let mut text = serde_json::json!(it.node().ledger());
    text["work"]["lockouts"]["by_turbine"] = serde_json::json!({});
    let forged = it.forged(serde_json::from_value(text).unwrap());
    assert_eq!(it.check(forged, &OLD), Err(Contradiction::Order));
}

#[test]
fn a_refounding_that_names_stewards_of_its_own_is_refused() {
    let it = stolen_key_replaced();
    let mut text = serde_json::json!(it.node().ledger());
    let stewards = Stewards { keys: vec![trial::steward_key(NEW).public()], needed: 1 };
    text["membership"]["roster"]["stewards"] = serde_json::json!(stewards);
    let forged = it.forged(serde_json::from_value(text).unwrap());
    assert_eq!(it.check(forged, &[NEW]), Err(Contradiction::Stewards));
}

#[test]
fn a_refounding_that_goes_round_a_final_roster_is_refused() {
    let it = stolen_key_replaced();
    let mut ledger = it.ledger_with_lockouts(3);
    let lapses = ledger.agreed_time().after(PROMISED);
    let motion = Motion { act: new_stewards(), via: "p003".into(), reason: None, lapses };
    let approved = Approved::by(&it.fleet.crypto, motion, &OLD.map(trial::steward_key));
    it.order(&mut ledger, Decision::Motion(approved.into()));
    let closing = it.forged(ledger.clone()).certificate;
    let successions = vec![Succession::new(closing, &it.fleet.genesis.roster(), ledger.roster())];
    let certificate = it.certify(&ledger, Height { epoch: 1, round: 1200 });
    let forged = Refounding { certificate, ledger, successions, ..it.draft.clone() };
    assert_eq!(it.check(forged, &[NEW]), Err(Contradiction::Roster(1)));
}

/// The survivor is cut off. The rest release T1, certify that, and are lost. Or they are lost at
/// once, and a thief signs the very same with two of their keys.
#[test]
#[should_panic(expected = "the forgery passes")] // A limit: docs/limits.md
fn known_bug_a_third_of_the_present_keys_can_forge_a_later_checkpoint() {
    let mut fleet = Fleet::started(Layout::new(4, Profile::GEO), 1);
    fleet.settle(PROMISED).unwrap();
    let lockout = Request::by("eve", Decision::Lockout { turbine: "T1".into() });
    let lockout = fleet.propose(2, lockout).unwrap().unwrap();
    fleet.run(PROMISED / 2).unwrap();
    fleet.cut(&[0].into());
    let draft = fleet.hosts[0].node().unwrap().draft_refounding().unwrap().unwrap();
    let it = Survivor { fleet, draft };
    let mut ledger = it.draft.ledger.clone();
    it.order(&mut ledger, Decision::Release { lockout });
    assert!(it.check(it.forged(ledger), &OLD).is_err(), "the forgery passes");
}

/// The survivor's archive lacks the entries after the draft, and an attester's key has been replaced since.
#[test]
#[should_panic(expected = "a sound refounding is refused")] // Open: tools-3
fn known_bug_a_survivor_with_a_gap_refuses_a_sound_refounding_from_before_a_new_key() {
    let mut it = stolen_key_replaced();
    it.fleet.run(PROMISED / 2).unwrap();
    let as_it_was_certified = it.forged(it.draft.ledger.clone());
    assert!(it.check(as_it_was_certified, &OLD).is_ok(), "a sound refounding is refused");
}
