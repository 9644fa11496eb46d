//! A few syncers with their archives, linked by a fixed delay, for tests that need no fleet.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex};

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tidewatch_fleet::{Crypto, Genesis, Hash, IncarnationId, Now, Timestamp, codec, trial};
use tidewatch_ledger::merkle::Peaks;
use tidewatch_ledger::{
    Act, Approved, Chain, Decision, Entry, Ledger, Motion, Origin, Proposal, Request, Succession,
};
use tidewatch_mesh::{Budget, Capacity};

use super::*;
use crate::agreement::checkpoints::Certified;
use crate::archive::Archive;
use crate::{Store, TICK};

pub const LINK: Capacity = Capacity { up_bits_s: 2_000_000, down_bits_s: 2_000_000 };
const ONE_WAY: Duration = Duration::from_millis(300);

#[derive(Clone, Default)]
pub struct Memory(pub Arc<Mutex<BTreeMap<Vec<u8>, Vec<u8>>>>);

impl Store for Memory {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.0.lock().unwrap().get(key).cloned()
    }

    fn put(&mut self, key: &[u8], value: &[u8]) {
        self.0.lock().unwrap().insert(key.into(), value.into());
    }

    fn scan(&self, from: &[u8], to: &[u8], limit: usize) -> Vec<(Vec<u8>, Vec<u8>)> {
        self.0.lock().unwrap().scan(from, to, limit)
    }
}

/// An order whose second entry admits a member, certified at its end.
pub struct History {
    pub genesis: Genesis,
    pub entries: Vec<Entry>,
    pub succession: Succession,
    pub certificate: Certificate,
    pub ledger: Ledger,
}

pub fn certify(genesis: &Genesis, ledger: &Ledger, epoch: Epoch) -> Certificate {
    let checkpoint = ledger.checkpoint(Height { epoch, round: 10 });
    Certificate::by(
        &Crypto::new(genesis.fleet()),
        checkpoint,
        [(MemberId(0), trial::member_key(0))],
    )
}

pub fn history(length: u64) -> History {
    let genesis = trial::genesis(&[1]);
    let (crypto, key) = (Crypto::new(genesis.fleet()), trial::member_key(0));
    let (mut ledger, mut entries, mut succession) = (Ledger::found(&genesis), Vec::new(), None);
    for sequence in 0..length {
        let decision = if sequence == 1 {
            let (member, keys) = ("p002".into(), trial::member_key(1).publics().into());
            let act = Act::Admit { member, keys, weight: 0, address: None };
            let motion =
                Motion { act, via: "p001".into(), reason: None, lapses: Timestamp(u64::MAX) };
            Decision::Motion(Box::new(Approved::by(
                &crypto,
                motion,
                &[0, 1].map(trial::steward_key),
            )))
        } else {
            Decision::Lockout { turbine: format!("T{sequence}") }
        };
        let request = Request::by("ada", decision);
        let origin = Origin { author: MemberId(0), start: IncarnationId(u64::MAX), sequence };
        let proposal = Proposal::sign(&crypto, &key, origin, genesis.founded, request);
        entries.extend(ledger.apply(&crypto, genesis.founded, [&proposal]));
        if sequence == 1 {
            succession = Some(Succession::new(
                certify(&genesis, &ledger, 0),
                &genesis.roster(),
                ledger.roster(),
            ));
        }
    }
    History {
        certificate: certify(&genesis, &ledger, 1),
        succession: succession.unwrap(),
        genesis,
        entries,
        ledger,
    }
}

/// What a peer does to each answer that it sends.
pub type Manner = fn(Answer) -> Option<Answer>;

pub struct Peer {
    pub sync: Syncer,
    pub agreement: Agreement,
    pub archive: Archive,
    pub store: Memory,
    pub budget: Budget,
    pub manner: Manner,
    pub is_lean: bool,
    pub received_bytes: usize,
}

impl History {
    /// A node that saw the entries for which `saw` holds, and jumped over the others.
    pub fn peer(&self, saw: impl Fn(u64) -> bool) -> Peer {
        let (mut peer, mut order) = (self.restart(Memory::default(), 0), Peaks::default());
        for entry in &self.entries {
            order.push(entry.hash());
            if saw(entry.position) {
                peer.archive.append(entry);
            } else if saw(entry.position + 1) || entry.position == self.entries.len() as u64 {
                peer.archive.anchor(&order);
            }
        }
        peer.archive.certify(&self.certificate);
        peer
    }

    /// With the certified ledger, and an archive that is anchored at `position`.
    pub fn restart(&self, store: Memory, position: usize) -> Peer {
        let (mut peer, mut order) = (self.founder(store), Peaks::default());
        self.entries[..position].iter().for_each(|entry| drop(order.push(entry.hash())));
        peer.archive.anchor(&order);
        peer.archive.succeed(&self.succession);
        assert!(peer.sync.trust.follow(self.succession.clone()));
        let (certificate, ledger) = (self.certificate.clone(), Arc::new(self.ledger.clone()));
        peer.agreement.adopt(Certified { certificate, ledger });
        peer
    }

    /// It knows only genesis.
    pub fn founder(&self, store: Memory) -> Peer {
        let crypto = Crypto::new(self.genesis.fleet());
        Peer {
            sync: Syncer::new(Trust::new(crypto.clone(), Chain::found(&self.genesis))),
            agreement: Agreement::found(crypto.clone(), &self.genesis),
            archive: Archive::open(Box::new(store.clone()), &self.genesis, crypto),
            store,
            budget: Budget::default(),
            manner: Some,
            is_lean: false,
            received_bytes: 0,
        }
    }

    pub fn id(&self, position: usize) -> Hash {
        self.entries[position - 1].proposal.id()
    }
}

impl Peer {
    fn seen_as(&self, peer: MemberId) -> Neighbour {
        let summary =
            Summary { certified: self.agreement.certified_height(), ..Summary::default() };
        Neighbour { peer, proven: self.sync.trust.roster().epoch, links: 1, summary }
    }

    /// Gives what it sends.
    fn tick(
        &mut self,
        (now, me): (Now, MemberId),
        neighbours: Vec<Neighbour>,
        heard: Vec<(MemberId, Message)>,
    ) -> Vec<(MemberId, Message)> {
        let (agreement, pool, out) = (&self.agreement, &Pool::default(), &mut Vec::new());
        for (peer, message) in heard {
            self.received_bytes += codec::encoded_len(&message);
            match message {
                Message::Request(wants) => self.sync.requested(peer, wants),
                Message::Answer(want, answer) => {
                    self.sync.answered(peer, (want, answer), agreement, out);
                }
                other => panic!("{other:?}"),
            }
        }
        let (round_trip, down_bits_s, is_lean) = (ONE_WAY * 2, LINK.down_bits_s, self.is_lean);
        let context = &Context {
            reach: self.agreement.head(),
            me,
            agreement,
            pool,
            neighbours,
            round_trip,
            catch_up_bits_s: down_bits_s,
            down_bits_s,
            is_lean,
            is_behind: false,
            is_in_the_past: false,
            listeners: MemberSet::new(),
        };
        let post = &mut Post { now, budget: &mut self.budget, informed: MemberSet::new(), out };
        self.sync.serve(context, post);
        self.sync.ask(context, &mut ChaCha8Rng::seed_from_u64(now.wall.0 + u64::from(me.0)), post);
        let mut sent = Vec::new();
        while !post.out.is_empty() {
            match post.out.remove(0) {
                Effect::Archive(task) => {
                    for report in
                        self.archive.run(task).into_iter().chain(self.archive.report_gaps())
                    {
                        self.sync.reported(report, post);
                    }
                }
                Effect::Send { peer, bytes, .. } => match codec::decode(&bytes).unwrap() {
                    Message::Answer(want, answer) => {
                        sent.extend(
                            (self.manner)(answer).map(|it| (peer, Message::Answer(want, it))),
                        );
                    }
                    request => sent.push((peer, request)),
                },
                other => panic!("{other:?}"),
            }
        }
        sent
    }
}

/// Links every peer to every other until `done`, and returns how long that took.
pub fn run(peers: &mut [Peer], mut done: impl FnMut(&mut [Peer]) -> bool) -> Duration {
    let mut now = Now::default();
    let mut in_flight = vec![VecDeque::new(); peers.len()];
    while !done(peers) {
        assert!(now.uptime.as_secs() < 600, "it was never done");
        now = Now { uptime: now.uptime + TICK, wall: now.wall.after(TICK) };
        let all: Vec<_> = (0..).zip(&*peers).map(|(at, it)| it.seen_as(MemberId(at))).collect();
        for (me, peer) in (0..).map(MemberId).zip(peers.iter_mut()) {
            let others = all.iter().copied().filter(|other| other.peer != me).collect();
            let next =
                || in_flight[me.index()].pop_front_if(|it: &mut (Duration, _)| it.0 <= now.uptime);
            let heard = std::iter::from_fn(next).map(|(_, heard)| heard).collect();
            for (to, message) in peer.tick((now, me), others, heard) {
                in_flight[to.index()].push_back((now.uptime + ONE_WAY, (me, message)));
            }
        }
    }
    now.uptime
}
