//! A real ledger whose order the story dictates, and the truth of who was in danger.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidewatch_fleet::{
    Crypto, Genesis, Hash, Height, IncarnationId, MemberId, Rules, SecretKey, Timestamp, trial,
};
use tidewatch_ledger::{
    Act, Amendment, Approved, Certificate, Crew, Decision, Incident, Ledger, Motion, Origin,
    Person, PersonalKey, PersonalSignature, Proposal, Refounding, Register, Request, Retracted,
    Role, Succession, Turbine,
};

/// The first two are a string.
pub const TURBINES: [&str; 3] = ["T1", "T2", "T3"];
pub const CLIMBERS: [&str; 3] = ["ada", "bo", "cy"];

pub fn key(person: &str) -> SecretKey {
    SecretKey::from_seed(Hash::of("person", person).0)
}

pub fn string_of(turbine: usize) -> &'static [usize] {
    if turbine < 2 { &[0, 1] } else { &[2] }
}

/// One person under one NOT isolated.
#[derive(Debug, Clone, PartialEq)]
pub struct Exposure {
    pub turbine: usize,
    pub person: &'static str,
    pub report: Hash,
    /// The heads at which they locked on, and at which both first held.
    pub locked_at: usize,
    pub began_at: usize,
}

pub struct Head {
    pub ledger: Arc<Ledger>,
    pub unkept: Vec<Incident>,
    pub aboard: Vec<(usize, &'static str)>,
    /// The exposures that hold after it.
    pub exposed: Vec<usize>,
}

pub struct Order {
    genesis: Genesis,
    successions: Vec<Succession>,
    pub ledger: Ledger,
    pub time: Timestamp,
    sequence: u64,
    pub heads: Vec<Head>,
    pub exposures: Vec<Exposure>,
    /// Worked out from the verdicts, and not from the ledger's state: each turbine's unanswered report,
    bars: [Option<Hash>; 3],
    /// and each lock, with its turbine, its owner and its head.
    pub locks: BTreeMap<Hash, (usize, &'static str, usize)>,
}

fn founding() -> Amendment {
    let turbine = |(at, name): (usize, &str)| Turbine {
        name: name.into(),
        position: (54_000_000, 6_000_000),
        platform: Some("p001".into()),
        needs_isolation: true,
        groups: Vec::from_iter((at < 2).then(|| "S".into())),
    };
    let person = |name: &str| Person {
        name: name.into(),
        full_name: name.into(),
        role: if CLIMBERS.contains(&name) { Role::Technician } else { Role::Controller },
        crew: None,
        key: Some(PersonalKey::File(key(name).public())),
    };
    Amendment {
        turbines: TURBINES.into_iter().enumerate().map(turbine).collect(),
        crews: vec![Crew { name: "C1".into(), vessel: None }],
        people: CLIMBERS.into_iter().chain(["sam", "cat"]).map(person).collect(),
        domain: Some("fleet.example".into()),
        ..Amendment::default()
    }
}

impl Order {
    /// With every turbine locked out.
    pub fn found(rules: Rules) -> Order {
        let mut genesis = Genesis { rules, ..trial::genesis(&[1; 4]) };
        let register = Register::default().amended(&founding(), &genesis.roster()).unwrap();
        genesis.inheritance = Some(Ledger::endow(register));
        let (successions, sequence, heads, exposures, bars, locks) = Default::default();
        let (ledger, time) = (Ledger::found(&genesis), genesis.founded);
        let mut order =
            Order { genesis, successions, ledger, time, sequence, heads, exposures, bars, locks };
        let string =
            Decision::LockoutGroup { group: "S".into(), turbines: vec!["T1".into(), "T2".into()] };
        let single = Decision::Lockout { turbine: "T3".into() };
        let both = [string, single].map(|it| order.signed(0, "sam", it));
        assert_eq!(order.decide(both.into()), 2);
        order
    }

    pub fn propose(&mut self, author: u16, request: Request) -> Proposal {
        self.sequence += 1;
        let (crypto, key) = (Crypto::new(self.ledger.fleet()), trial::member_key(author.into()));
        let start = IncarnationId(u64::MAX);
        let origin = Origin { author: MemberId(author), start, sequence: self.sequence - 1 };
        Proposal::sign(&crypto, &key, origin, self.time, request)
    }

    pub fn signed(&mut self, via: u16, person: &str, decision: Decision) -> Proposal {
        self.time = self.time.after(Duration::from_millis(1));
        let mut request = Request::by("desk", decision);
        request.consent = Some(self.ledger.consent(&request, self.time).into());
        let fleet = self.ledger.first_fleet();
        let challenge = request.challenge(fleet, MemberId(via));
        let signature = PersonalSignature::sign(&Crypto::new(fleet), &key(person), challenge);
        request.consent.as_mut().unwrap().signatures.push((person.into(), signature));
        self.propose(via, request)
    }

    pub fn report(&mut self, author: u16, turbine: usize, is_a_persons: bool) -> Proposal {
        let decision = Decision::Retraction(Retracted::Turbine(TURBINES[turbine].into()));
        let request = Request::by("desk", decision);
        self.propose(author, if is_a_persons { request.by_hand() } else { request })
    }

    pub fn answer(&mut self, turbine: usize) -> Proposal {
        let live = self.ledger.lockout_on(TURBINES[turbine]).unwrap();
        let (lockout, after) = (live.id, live.retraction);
        self.signed(0, "sam", Decision::Isolation { lockout, after, source: None })
    }

    pub fn lock_on(&mut self, turbine: usize, person: &str) -> Proposal {
        let lockout = self.ledger.lockout_on(TURBINES[turbine]).unwrap().id;
        self.signed(1, person, Decision::LockOn { lockout, person: person.into() })
    }

    /// Orders them under one head, and says how many were granted.
    pub fn decide(&mut self, proposals: Vec<Proposal>) -> usize {
        let (crypto, before) = (Crypto::new(self.ledger.fleet()), self.ledger.roster().clone());
        let mut entries = self.ledger.apply(&crypto, self.time, &proposals);
        if self.ledger.roster().epoch != before.epoch {
            let certificate = self.certificate(before.epoch);
            self.successions.push(Succession::new(certificate, &before, self.ledger.roster()));
        }
        entries.retain(|it| it.refusal.is_none());
        for entry in &entries {
            let turbine =
                TURBINES.iter().position(|it| Some(*it) == entry.scope.turbine.as_deref());
            match (entry.proposal.decision(), turbine) {
                (Decision::Retraction(_), Some(turbine)) => string_of(turbine)
                    .iter()
                    .for_each(|it| self.bars[*it] = Some(entry.proposal.id())),
                (Decision::Isolation { .. }, Some(turbine)) => self.bars[turbine] = None,
                (Decision::LockOn { person, .. }, Some(turbine)) => {
                    let person = CLIMBERS.into_iter().find(|it| it == person).unwrap();
                    self.locks.insert(entry.proposal.id(), (turbine, person, self.heads.len()));
                }
                (Decision::LockOff { lock }, _) => _ = self.locks.remove(lock),
                _ => {}
            }
            self.expose();
        }
        self.end_head();
        entries.len()
    }

    /// Gives the exposures that hold now.
    fn expose(&mut self) -> Vec<usize> {
        let mut exposed = Vec::new();
        for &(turbine, person, locked_at) in self.locks.values() {
            for report in string_of(turbine).iter().filter_map(|it| self.bars[*it]) {
                let new =
                    Exposure { turbine, person, report, locked_at, began_at: self.heads.len() };
                let is_it =
                    |it: &Exposure| *it == Exposure { began_at: it.began_at, ..new.clone() };
                exposed.push(self.exposures.iter().position(is_it).unwrap_or_else(|| {
                    self.exposures.push(new);
                    self.exposures.len() - 1
                }));
            }
        }
        exposed
    }

    fn end_head(&mut self) {
        let (unkept, exposed) = (self.ledger.take_unkept_incidents(), self.expose());
        let aboard = self.locks.values().map(|it| (it.0, it.1)).collect();
        self.heads.push(Head { ledger: self.ledger.clone().into(), unkept, aboard, exposed });
    }

    fn certificate(&self, epoch: tidewatch_fleet::Epoch) -> Certificate {
        let checkpoint = self.ledger.checkpoint(Height { epoch, round: 10 });
        let attesters = (0..2).map(|it| (MemberId(it), trial::member_key(it.into())));
        Certificate::by(&Crypto::new(self.ledger.fleet()), checkpoint, Vec::from_iter(attesters))
    }

    pub fn set_time_back(&mut self, by: Duration) {
        let (to, lapses) = (self.time.before(by), self.time.after(Duration::from_secs(3600)));
        let reason = Some(format!("setting {}", self.sequence));
        let motion = Motion { act: Act::SetTime { to }, via: "p001".into(), reason, lapses };
        let stewards = [0, 1].map(trial::steward_key);
        let approved = Approved::by(&Crypto::new(self.ledger.fleet()), motion, &stewards);
        let proposal = self.propose(0, Request::by("desk", Decision::Motion(approved.into())));
        assert_eq!(self.decide(vec![proposal]), 1);
        self.time = to;
    }

    pub fn refound(&mut self) {
        let refounding = Refounding {
            lost: vec!["p003".into(), "p004".into()],
            approvals: Vec::new(),
            tail: Vec::new(),
            certificate: self.certificate(self.ledger.roster().epoch),
            ledger: self.ledger.clone(),
            successions: std::mem::take(&mut self.successions),
        };
        self.genesis = refounding.draft(&self.genesis).unwrap();
        self.ledger = Ledger::found(&self.genesis);
        self.end_head();
    }
}
