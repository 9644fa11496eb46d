//! A fleet with a register, and everyone's key at hand.

use std::time::Duration;

use tidewatch_fleet::{Crypto, Hash, MemberId, SecretKey, trial};
use tidewatch_ledger::{
    Amendment, Crew, Decision, Ledger, Lockout, Override, Person, PersonalKey, PersonalSignature,
    Refusal, Register, Request, Role, Turbine,
};

use crate::fleet::{Boardable, Fleet, dispatch, lockout};

pub const DOMAIN: &str = "fleet.example";
/// Of T001 and T002. Before rules 8, only T001 needed its isolation report.
pub const PLATFORM: u16 = 0;

pub fn key(name: &str) -> SecretKey {
    SecretKey::from_seed(Hash::of("person", name).0)
}

pub fn public(name: &str) -> PersonalKey {
    PersonalKey::File(key(name).public())
}

pub fn person(name: &str, role: Role) -> Person {
    Person { name: name.into(), full_name: name.into(), role, crew: None, key: Some(public(name)) }
}

pub fn turbine(name: &str, needs_isolation: bool) -> Turbine {
    let (position, platform) = ((54_000_000, 6_000_000), Some("p001".into()));
    Turbine { name: name.into(), position, platform, needs_isolation, groups: Vec::new() }
}

/// Ada and Bo climb, Sam and Sue supervise, and Cat and Cy are on duty.
pub fn founding() -> Amendment {
    let roles = [Role::Technician, Role::Supervisor, Role::Controller];
    let names = [["ada", "bo"], ["sam", "sue"], ["cat", "cy"]];
    let people = names.iter().zip(roles).flat_map(|(two, role)| two.map(|it| person(it, role)));
    Amendment {
        turbines: vec![turbine("T001", true), turbine("T002", false)],
        crews: ["C1", "C2"].map(|name| Crew { name: name.into(), vessel: None }).into(),
        people: people.collect(),
        domain: Some(DOMAIN.into()),
        ..Amendment::default()
    }
}

impl Fleet {
    pub fn with(founding: &Amendment) -> Fleet {
        let mut genesis = trial::genesis(&[1; 4]);
        let register = Register::default().amended(founding, &genesis.roster()).unwrap();
        genesis.inheritance = Some(Ledger::endow(register));
        Fleet::found(genesis)
    }

    /// With Sam's lockout of T002, and crew C1 on it.
    pub fn at_work() -> (Fleet, Hash, Hash) {
        let mut fleet = Fleet::with(&founding());
        let id = fleet.ask(0, &["sam"], lockout("T002")).unwrap();
        let crew = fleet.ask(0, &["sam"], dispatch(id, "C1")).unwrap();
        (fleet, id, crew)
    }

    /// As `at_work`, once the plant has said that T002 is isolated.
    pub fn safe_at_work() -> (Fleet, Hash, Hash) {
        let (mut fleet, id, crew) = Fleet::at_work();
        fleet.plant_answers().unwrap();
        assert!(fleet.live().is_safe_to_board());
        (fleet, id, crew)
    }

    /// With no signatures yet, and its challenge.
    pub fn draft(&mut self, via: u16, decision: Decision) -> (Request, Hash) {
        self.wait(Duration::from_secs(1));
        let mut request =
            Request { reason: Some("a test".into()), ..Request::by("desk", decision) };
        request.consent = Some(Box::new(self.ledger.consent(&request, self.time)));
        let challenge = request.challenge(self.ledger.first_fleet(), MemberId(via));
        (request, challenge)
    }

    /// A signer is a name, or a name, a colon and the name of another key.
    pub fn signed(&mut self, via: u16, signers: &[&str], decision: Decision) -> Request {
        let (mut request, challenge) = self.draft(via, decision);
        let crypto = Crypto::new(self.ledger.first_fleet());
        let sign = |signer: &&str| {
            let (name, held) = signer.split_once(':').unwrap_or((signer, signer));
            (name.to_string(), PersonalSignature::sign(&crypto, &key(held), challenge))
        };
        request.consent.as_mut().unwrap().signatures = signers.iter().map(sign).collect();
        request
    }

    /// For a draft that was made at a node which knew less than this ledger.
    pub fn sign_as_person(&self, via: u16, name: &str, request: &mut Request) {
        let fleet = self.ledger.first_fleet();
        let challenge = request.challenge(fleet, MemberId(via));
        let signature = PersonalSignature::sign(&Crypto::new(fleet), &key(name), challenge);
        request.consent.as_mut().unwrap().signatures.push((name.into(), signature));
    }

    pub fn submit(&mut self, via: u16, request: Request) -> Result<Hash, Refusal> {
        let proposal = self.sign_request(via, request);
        self.order(&[&proposal]).remove(0)
    }

    pub fn ask(&mut self, via: u16, signers: &[&str], decision: Decision) -> Result<Hash, Refusal> {
        let request = self.signed(via, signers, decision);
        self.submit(via, request)
    }

    pub fn lock_on(&mut self, lockout: Hash, name: &str) -> Hash {
        self.ask(1, &[name], Decision::LockOn { lockout, person: name.into() }).unwrap()
    }

    /// With the key that they were founded with.
    pub fn enrol_again(&mut self, name: &str) {
        let (person, key) = (name.to_string(), public(name));
        self.decide(1, Decision::OfferKey { person: person.clone(), key: key.clone() }).unwrap();
        self.ask(0, &[name, "cat", "cy"], Decision::Enrol { person, key }).unwrap();
    }

    pub fn change(&mut self, rows: Amendment) -> Result<Hash, Refusal> {
        let rows = self.ledger.naming_what_it_leaves(rows);
        self.ask(0, &["cat", "cy"], Decision::Register(rows.into()))
    }

    pub fn live(&self) -> &Lockout {
        self.ledger.lockouts().next().unwrap()
    }

    /// Of the one live lockout, as it stands.
    pub fn overriding(&self, remove: &[&str], to: Option<&str>, release: bool) -> Decision {
        let (remove, to) = (remove.iter().map(|it| it.to_string()).collect(), to.map(String::from));
        let (lockout, seen) = (self.live().id, self.live().aboard());
        Decision::Override(Box::new(Override { lockout, seen, remove, to, release }))
    }
}
