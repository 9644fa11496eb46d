//! A ledger with all the keys at hand, and an order that the test dictates.

use std::time::Duration;

use tidewatch_fleet::{
    Claim, Crypto, Equivocation, Evidence, Genesis, Hash, Height, IncarnationId, MemberId, Purpose,
    SecretKey, SignedClaim, Timestamp, codec, trial,
};
use tidewatch_ledger::{
    Act, Approved, Certificate, Decision, Entry, Grant, KeyHash, Ledger, Lockout, Motion, Once,
    Origin, Proposal, Refounding, Refusal, Request, Retracted, Succession,
};

pub const MINUTE: Duration = Duration::from_secs(60);
pub const DAY: Duration = Duration::from_secs(24 * 3600);

pub struct Fleet {
    pub genesis: Genesis,
    pub crypto: Crypto,
    pub ledger: Ledger,
    pub time: Timestamp,
    pub entries: Vec<Entry>,
    pub successions: Vec<Succession>,
    sequence: u64,
}

impl Fleet {
    pub fn of(members: usize) -> Fleet {
        Fleet::found(trial::genesis(&vec![1; members]))
    }

    pub fn found(genesis: Genesis) -> Fleet {
        Fleet {
            crypto: Crypto::new(genesis.fleet()),
            ledger: Ledger::found(&genesis),
            time: genesis.founded,
            genesis,
            entries: Vec::new(),
            successions: Vec::new(),
            sequence: 0,
        }
    }

    /// The fleet that takes this one's place.
    pub fn followed_by(self, refounding: Refounding) -> Fleet {
        let new = Fleet::found(refounding.draft(&self.genesis).unwrap());
        Fleet { time: self.time, sequence: self.sequence, entries: self.entries, ..new }
    }

    pub fn wait(&mut self, span: Duration) {
        self.time = self.time.after(span);
    }

    pub fn sign(&mut self, author: u16, decision: Decision) -> Proposal {
        let after = self.ledger.receipt(MemberId(author), &decision);
        self.sign_request(author, Request { after, ..Request::by("ada", decision) })
    }

    pub fn sign_request(&mut self, author: u16, request: Request) -> Proposal {
        self.sequence += 1;
        self.sign_request_as(author, u64::MAX, self.sequence - 1, request)
    }

    /// As a node does that knows none of its earlier keys.
    pub fn sign_once(&mut self, author: u16, key: &str, decision: Decision) -> Proposal {
        self.sign_under(author, Once { key: KeyHash::of(key), searched: 0 }, decision)
    }

    pub fn sign_under(&mut self, author: u16, once: Once, decision: Decision) -> Proposal {
        let plain = self.sign(author, decision);
        let secret = secret_of(&self.ledger.roster().members[usize::from(author)].key);
        let (request, key) = (plain.request().clone(), Some(once));
        Proposal::sign_once(&self.crypto, &secret, plain.origin(), self.time, request, key)
    }

    pub fn sign_as(&self, author: u16, start: u64, sequence: u64, decision: Decision) -> Proposal {
        self.sign_request_as(author, start, sequence, Request::by("ada", decision))
    }

    fn sign_request_as(
        &self,
        author: u16,
        start: u64,
        sequence: u64,
        request: Request,
    ) -> Proposal {
        let origin = Origin { author: MemberId(author), start: IncarnationId(start), sequence };
        let key = secret_of(&self.ledger.roster().members[usize::from(author)].key);
        Proposal::sign(&self.crypto, &key, origin, self.time, request)
    }

    /// As a node does with the proposals in its log, each time that it starts.
    pub fn sign_again(&self, proposal: &Proposal) -> Proposal {
        let key = secret_of(&self.ledger.roster().members[proposal.author().index()].key);
        proposal.clone().signed_with(&self.crypto, &key)
    }

    /// Orders the proposals under one head.
    pub fn order(&mut self, proposals: &[&Proposal]) -> Vec<Result<Hash, Refusal>> {
        let before = self.ledger.roster().clone();
        let entries = self.ledger.apply(&self.crypto, self.time, proposals.iter().copied());
        if self.ledger.roster().epoch != before.epoch {
            let certificate = self.certificate_by(&before);
            self.successions.push(Succession::new(certificate, &before, self.ledger.roster()));
        }
        // Or a node that fetched it would go on to judge otherwise than one that built it.
        let copy: Ledger = codec::decode(&codec::encode(&self.ledger)).unwrap();
        assert!(copy == self.ledger, "the ledger holds something that no hash covers");
        self.entries.extend(entries.clone());
        let verdict = |entry: Entry| entry.refusal.map_or(Ok(entry.proposal.id()), Err);
        entries.into_iter().map(verdict).collect()
    }

    pub fn decide(&mut self, author: u16, decision: Decision) -> Result<Hash, Refusal> {
        let proposal = self.sign(author, decision);
        self.order(&[&proposal]).pop().expect("the proposal was skipped")
    }

    pub fn motion(&mut self, act: Act, stewards: &[usize]) -> Decision {
        self.wait(MINUTE);
        let (via, reason) = ("p001".into(), Some("a test".into()));
        let motion = Motion { act, via, reason, lapses: self.time.after(DAY) };
        let keys: Vec<_> = stewards.iter().copied().map(trial::steward_key).collect();
        Decision::Motion(Box::new(Approved::by(&self.crypto, motion, &keys)))
    }

    /// As the stewards would be shown it now.
    pub fn grant(&self, id: Hash) -> Grant {
        Grant::of(
            self.ledger.lockouts().find(|it| it.grants().any(|grant| grant == id)).unwrap(),
            id,
        )
    }

    pub fn screen(
        &self,
        author: u16,
        decision: Decision,
        pending: &[&Proposal],
    ) -> Result<(), Refusal> {
        let request = Request::by("ada", decision);
        self.ledger.screen(MemberId(author), &request, self.time, pending.iter().copied())
    }

    pub fn enact(&mut self, act: Act) -> Result<Hash, Refusal> {
        let motion = self.motion(act, &[0, 1]);
        self.decide(0, motion)
    }

    pub fn certificate(&self) -> Certificate {
        self.certificate_by(self.ledger.roster())
    }

    fn certificate_by(&self, roster: &tidewatch_fleet::Roster) -> Certificate {
        let checkpoint = self.ledger.checkpoint(Height { epoch: roster.epoch, round: 10 });
        let (mut attesters, mut weight) = (Vec::new(), 0);
        for (id, member) in roster.iter().filter(|(_, member)| member.weight > 0) {
            if weight < roster.honest_minimum() {
                attesters.push((id, secret_of(&member.key)));
                weight += roster.weight(id);
            }
        }
        Certificate::by(&self.crypto, checkpoint, attesters)
    }

    pub fn fork(&self, member: u16, key: &SecretKey) -> Evidence {
        let sign = |content| {
            let (author, content) = (MemberId(member), Hash([content; 32]));
            let claim = Claim { purpose: Purpose::Stream, author, place: (u64::MAX, 7), content };
            SignedClaim { claim, signature: self.crypto.sign(key, claim.purpose, claim.digest()) }
        };
        Equivocation { key: key.public(), first: sign(1), second: sign(2) }.into()
    }

    pub fn weights(&self) -> Vec<u32> {
        self.ledger.roster().members.iter().map(|member| member.weight).collect()
    }
}

pub trait Boardable {
    fn is_safe_to_board(&self) -> bool;
}

impl Boardable for Lockout {
    /// At any time, if it has ever been proved dead.
    fn is_safe_to_board(&self) -> bool {
        self.boarding(Timestamp::default()).is_some()
    }
}

fn secret_of(key: &tidewatch_fleet::PublicKey) -> SecretKey {
    (0..500).map(trial::member_key).find(|secret| secret.public() == *key).expect("a trial key")
}

pub fn lockout(turbine: &str) -> Decision {
    Decision::Lockout { turbine: turbine.into() }
}

pub fn retraction(turbine: &str) -> Decision {
    Decision::Retraction(Retracted::Turbine(turbine.into()))
}

pub fn dispatch(lockout: Hash, crew: &str) -> Decision {
    Decision::Dispatch { lockout, crew: crew.into() }
}

pub fn admit(index: usize, weight: u32) -> Act {
    let member = trial::member(index, weight);
    Act::Admit { keys: member.keys().into(), member: member.name, weight, address: member.address }
}

pub fn keys(index: usize) -> Box<tidewatch_fleet::PublicKeys> {
    trial::member_key(index).publics().into()
}
