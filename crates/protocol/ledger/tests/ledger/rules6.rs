//! Rules 6 must judge for ever as release 0.2.0 did, since each start judges old proposals again.
//!
//! The stories are drawn from their seeds. `rules6.txt` has what that release made of each: a digest of
//! its entries and of its whole ledger after every head. Never record it again with a later program.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewatch_fleet::{Hash, MemberId, codec, trial};
use tidewatch_ledger::{
    Act, Amendment, Decision, Enclosed, KeyHash, Ledger, Once, Override, Person, Proposal,
    Register, Request, Retracted, Role, Turbine,
};

use crate::fleet::{Fleet, dispatch, keys, lockout, retraction};
use crate::site::{founding, person, public, turbine};

const HEADS: usize = 120;
const TURBINES: [&str; 8] = ["T001", "T001", "T002", "T002", "t-1", "A01-02", "A1-2", "A0102"];
const PEOPLE: [&str; 4] = ["ada", "bo", "sam", "sue"];
const CREWS: [&str; 2] = ["C1", "C2"];

struct Story {
    fleet: Fleet,
    /// A chain of hashes, which no new release of a library can change.
    chance: Hash,
    pending: Vec<Proposal>,
}

impl Story {
    fn of(seed: u64) -> Story {
        let mut genesis = trial::genesis(&[1; 5]);
        genesis.rules = 6;
        if !seed.is_multiple_of(4) {
            let mut rows = founding();
            rows.turbines.push(turbine("A01-02", true));
            rows.people[0].crew = Some("C1".into());
            let register = Register::default().amended(&rows, &genesis.roster()).unwrap();
            genesis.inheritance = Some(Ledger::endow(register));
        }
        Story { fleet: Fleet::found(genesis), chance: Hash::of("story", &seed), pending: vec![] }
    }

    fn below(&mut self, bound: usize) -> usize {
        self.chance = Hash::of_bytes(&self.chance.0);
        usize::from(u16::from_le_bytes([self.chance.0[0], self.chance.0[1]])) % bound
    }

    fn pick<T: Clone>(&mut self, all: &[T]) -> T {
        all[self.below(all.len())].clone()
    }

    /// Mostly `likely`, and otherwise the id of any decision so far, or of none.
    fn id(&mut self, likely: Option<Hash>) -> Hash {
        let ordered = self.fleet.entries.iter().map(|it| it.proposal.id());
        let ids = ordered.chain(self.pending.iter().map(Proposal::id)).chain([self.chance]);
        let any = self.pick(&Vec::from_iter(ids));
        likely.filter(|_| self.below(10) > 0).unwrap_or(any)
    }

    fn amendment(&mut self) -> Amendment {
        let (mut rows, name, who) =
            (Amendment::default(), self.pick(&TURBINES), self.pick(&PEOPLE));
        let platform = self.pick(&[Some("p001"), Some("p001"), Some("p002"), None]).map(Into::into);
        let row = Turbine { platform, ..turbine(name, self.below(2) == 0) };
        let role = self.pick(&[Role::Technician, Role::Supervisor, Role::Supervisor]);
        let crew = Some(self.pick(&CREWS).into());
        match self.below(6) {
            0 | 1 => rows.turbines.push(row),
            2 => (rows.remove_turbines, rows.turbines) = (vec![name.into()], vec![row]),
            3 => rows.remove_turbines.push(name.into()),
            4 => rows.people.push(Person { crew, key: None, ..person(who, role) }),
            _ => rows.people.push(Person { crew, ..person(who, role) }),
        }
        rows
    }

    fn act(&mut self) -> Act {
        let member = self.pick(&["p001", "p002"]).to_string();
        match self.below(8) {
            0 => Act::Remove { member },
            1 | 2 => Act::Readmit { member, keys: keys(5 + self.below(9)), weight: 1 },
            3 => Act::Rotate { member, keys: keys(5 + self.below(9)), stolen: self.below(2) == 0 },
            _ => Act::Register(Box::new(self.amendment())),
        }
    }

    /// With those who should sign it.
    fn decision(&mut self) -> (Decision, Vec<String>) {
        let live = Vec::from_iter(self.fleet.ledger.lockouts().cloned().map(Some));
        let live = self.pick(if live.is_empty() { &[None] } else { &live });
        let (live, name, who) = (live.as_ref(), self.pick(&TURBINES), self.pick(&PEOPLE));
        let id = self.id(live.map(|it| it.id));
        let sent = self.id(live.and_then(|it| Some(it.dispatch.as_ref()?.id)));
        let grant = live.map(|it| self.pick(&Vec::from_iter(it.grants())));
        let (grant, crew) = (self.id(grant), self.pick(&CREWS));
        let after = live.and_then(|it| it.retraction).filter(|_| self.below(5) > 0);
        let (controllers, with_new_key) = (vec!["cat", "cy"], format!("{who}:new"));
        let (decision, signers) = match self.below(32) {
            0..3 => (lockout(name), vec!["sam"]),
            3..5 => (dispatch(id, crew), vec!["sam"]),
            5..7 => (Decision::Clear { dispatch: sent }, vec!["sam"]),
            7..10 => (Decision::Release { lockout: id }, vec!["sam"]),
            10..15 => {
                let source = self.pick(&[None, Some("mqtt".into())]);
                let signers = self.pick(&[vec![], vec![], vec!["sam"]]);
                (Decision::Isolation { lockout: id, after, source }, signers)
            }
            15..18 => (retraction(name), self.pick(&[vec![], vec![who]])),
            18 => {
                (Decision::Retraction(Retracted::Lockout(grant)), self.pick(&[vec![], vec![who]]))
            }
            19..21 => {
                let (person, lasts) = ("sam".into(), Duration::from_secs(self.pick(&[30, 3600])));
                (Decision::ProveDead { lockout: id, after, person, lasts }, vec!["sam", "cat"])
            }
            21 => (Decision::LockOn { lockout: id, person: who.into() }, vec![who]),
            22 => (Decision::LockOff { lock: grant }, vec![who]),
            23 => (Decision::Relieve { dispatch: sent, crew: crew.into() }, vec!["sam"]),
            24 => (Decision::Handover { grant, to: who.into() }, vec!["sam", who]),
            25 | 26 => (Decision::Register(Box::new(self.amendment())), controllers),
            27 => match (self.below(3), who.to_string(), public("new")) {
                (0, person, _) => (Decision::Revoke { person }, vec!["cat"]),
                (1, person, key) => (Decision::OfferKey { person, key }, vec![]),
                (_, person, key) => {
                    (Decision::Enrol { person, key }, vec![&with_new_key, "cat", "cy"])
                }
            },
            28 if !self.pending.is_empty() => {
                let withdrawn = self.pick(&self.pending.clone());
                (Decision::Withdraw(Enclosed::of(&withdrawn)), self.pick(&[vec![], vec!["sam"]]))
            }
            29 if let Some(live) = live => {
                let (seen, release) = (live.aboard(), self.below(2) == 0);
                let (remove, to) = (seen.people.clone(), (!release).then(|| "sam".into()));
                let it = Override { lockout: id, seen, remove, to, release };
                (Decision::Override(Box::new(it)), controllers)
            }
            _ => {
                let act = self.act();
                (self.fleet.motion(act, &[0, 1]), vec![])
            }
        };
        (decision, signers.into_iter().map(String::from).collect())
    }

    fn propose(&mut self) {
        let ((decision, signers), via) = (self.decision(), self.pick(&[0, 0, 0, 0, 1, 1, 2]));
        let signers = match self.below(12) {
            _ if self.fleet.ledger.register().is_none() => vec![],
            0 => self.pick(&[vec![], vec!["ada"], vec!["sue"], vec!["adda:ada"], vec!["sam:ada"]]),
            _ => signers.iter().map(String::as_str).collect(),
        };
        let key = KeyHash::of(self.pick(&["a", "b", "c"]));
        let once = Once { key, searched: self.pick(&[0, u64::MAX]) };
        let proposal = match (&signers[..], self.below(8)) {
            ([], 0) => self.fleet.sign_under(via, once, decision),
            ([], _) => {
                let after = self.fleet.ledger.receipt(MemberId(via), &decision);
                self.fleet.sign_request(via, Request { after, ..Request::by("desk", decision) })
            }
            _ => {
                let request = self.fleet.signed(via, &signers, decision);
                self.fleet.sign_request(via, request)
            }
        };
        self.pending.push(proposal);
    }

    /// Some proposals wait for a later head, and so are overtaken.
    fn play(&mut self) -> Hash {
        (0..HEADS).fold(Hash::ZERO, |digest, _| {
            (0..=self.below(2)).for_each(|_| self.propose());
            let pending = std::mem::take(&mut self.pending).into_iter();
            let (head, later): (Vec<_>, _) = pending.partition(|_| self.below(3) > 0);
            self.pending = later;
            let wait = Duration::from_secs(self.pick(&[0, 1, 1, 1, 2, 2, 5, 40]));
            self.fleet.wait(wait);
            self.fleet.order(&Vec::from_iter(&head));
            Hash::of("head", &(digest, codec::encode(&self.fleet.ledger)))
        })
    }
}

#[test]
fn drawn_stories_are_judged_as_release_0_2_0_judged_them() {
    let mut verdicts = BTreeSet::new();
    for (seed, then) in (0..).zip(include_str!("rules6.txt").lines()) {
        let mut story = Story::of(seed);
        let now = story.play().to_string();
        assert_eq!(&now[..16], then, "story {seed} has changed: see docs/how-to/upgrades.md");
        verdicts.extend(story.fleet.entries.iter().map(|entry| {
            (entry.proposal.decision().kind(), entry.refusal.as_ref().map(|it| it.code()))
        }));
    }
    assert!(verdicts.len() > 100, "the stories pin too little: {verdicts:?}");
}
