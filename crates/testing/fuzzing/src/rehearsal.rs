//! A short honest run on perfect links, which gives the fuzzers a node to attack, real messages to
//! start from, and the truth to be held to.
//!
//! A fuzzer can't forge signatures, and so would never get past the first check. The fourth member
//! of this fleet therefore has a weak key, for which 64 zeros sign anything. No real roster admits
//! such a key. Here it gives the fuzzer all that a liar has, and the other three outweigh it.

use std::collections::BTreeMap;
use std::sync::LazyLock;
use std::time::Duration;

use tidewatch_fleet::{
    Claim, Crypto, Equivocation, Genesis, Hash, MemberId, Now, PublicKey, Purpose, Signature,
    SignedClaim, Timestamp, codec, trial,
};
use tidewatch_ledger::{Decision, Entry, KeyHash, Origin, Proof, Proposal, Refounding, Request};
use tidewatch_node::archive::Archive;
use tidewatch_node::wire::{Message, Parcel, RoundBlocks, Solo};
use tidewatch_node::{
    Config, Effect, Events, Input, Node, ProposeError, Record, Recovered, StartError, Tuning,
    first_record,
};
use tidewatch_observed::{Action, Chore, Output, Replica, Update, Value};
use tidewatch_order::RoundBlock;

pub const LIAR: MemberId = MemberId(3);
pub const BLANK: Signature = Signature([0; 64]);

pub static REHEARSAL: LazyLock<Rehearsal> = LazyLock::new(Rehearsal::run);

const STEP: Duration = Duration::from_millis(100);
/// The first node's disk is copied here. The sequel is the events that it takes in next, until it
/// has ordered so many more entries.
const COPY_STEP: u32 = 130;
const SEQUEL_ENTRIES: usize = 4;
/// The third node loses its disk here, so that catching up is rehearsed too.
const LOSS_STEP: u32 = 150;
/// The liar is expelled here, so that proofs have a change of roster to cross.
const EXPULSION_STEP: u32 = 230;
const STEPS: u32 = 400;

pub struct Rehearsal {
    pub genesis: Genesis,
    pub crypto: Crypto,
    pub disk: Recovered,
    /// The observed log on that disk.
    pub observed: Vec<Vec<u8>>,
    /// All that the first node ever appended to its decision log.
    pub log: Vec<Vec<u8>>,
    /// What opens a link.
    pub hello: Vec<u8>,
    pub sequel: Vec<Vec<u8>>,
    ordered_by_copy: usize,
    /// Of the round blocks in `log`, which has each only once.
    pub bodies: Vec<RoundBlock>,
    /// By sender and receiver.
    pub talks: BTreeMap<(usize, usize), Vec<Vec<u8>>>,
    pub order: Vec<Entry>,
    pub proofs: Vec<Proof>,
    /// A draft from the last certificate.
    pub refounding: Option<Refounding>,
}

/// A node with its archive and replica, whose turns and flushes take no time.
pub struct Host {
    node: Node,
    archive: Archive,
    replica: Replica,
    observed: Vec<Vec<u8>>,
}

impl Host {
    pub fn step(&mut self, now: Now, input: Input, out: &mut Vec<Effect>) {
        self.node.step(now, input, out);
        if let Some(Effect::Brief(briefing)) = out.pop_if(|it| matches!(it, Effect::Brief(_))) {
            let mut outputs = Vec::new();
            let report = self.replica.turn(now, *briefing, &mut outputs);
            self.flush(now, outputs);
            self.node.step(now, Input::Report(report.into()), out);
        }
        while let Some(at) = out.iter().position(|it| matches!(it, Effect::Archive(_))) {
            let Effect::Archive(task) = out.remove(at) else { unreachable!() };
            for report in self.archive.run(task).into_iter().chain(self.archive.report_gaps()) {
                self.node.step(now, Input::Archive(report), out);
            }
        }
    }

    fn flush(&mut self, now: Now, mut outputs: Vec<Output>) {
        while let Some(output) = outputs.pop() {
            if let Output::Disk(Chore::Save(records)) = output {
                self.observed.extend(records);
                self.replica.flushed(now, &mut outputs);
            }
        }
    }
}

pub fn clock(uptime: Duration) -> Now {
    Now { wall: Timestamp(1_800_000_000_000).after(uptime), uptime }
}

impl Rehearsal {
    pub fn run() -> Rehearsal {
        let mut genesis = trial::genesis(&[3, 3, 1, 1]);
        genesis.members[LIAR.index()].key = PublicKey([0; 32]);
        let mut it = Rehearsal {
            crypto: Crypto::simulated(genesis.fleet()),
            genesis,
            disk: Recovered::default(),
            observed: Vec::new(),
            log: Vec::new(),
            hello: Vec::new(),
            sequel: Vec::new(),
            ordered_by_copy: 0,
            bodies: Vec::new(),
            talks: BTreeMap::new(),
            order: Vec::new(),
            proofs: Vec::new(),
            refounding: None,
        };
        let fresh = |index| {
            let records = vec![first_record(&it.genesis, &trial::member_key(index).public())];
            Recovered { records, ..Recovered::default() }
        };
        let mut hosts = [0, 1, 2].map(|index| it.host(index, fresh(index), Vec::new()));
        it.disk = fresh(0);
        it.log = it.disk.records.clone();
        let mut inboxes = [[1, 2], [0, 2], [0, 1]].map(|peers| peers.map(connected).to_vec());
        for step in 0..STEPS {
            if step == LOSS_STEP {
                hosts[2] = it.host(2, Recovered::default(), Vec::new());
                inboxes[2] = [0, 1].map(connected).to_vec();
                inboxes[..2].iter_mut().for_each(|inbox| inbox.push(connected(2)));
            }
            for (index, host) in hosts.iter_mut().enumerate() {
                let (now, mut out) = (clock(STEP * step), Vec::new());
                for input in std::mem::take(&mut inboxes[index]).into_iter().chain([Input::Tick]) {
                    host.step(now, input, &mut out);
                }
                if step % 10 == 5 {
                    work(host, now, step, &mut out);
                }
                if (step + 1, index) == (COPY_STEP, 0) {
                    it.observed = host.observed.clone();
                }
                let node = &mut host.node;
                if (step, index) == (EXPULSION_STEP, 0) {
                    it.take_proofs(&mut host.archive);
                    let expulsion = Request::by("crew", Decision::Expel(vec![liars_fork().into()]));
                    node.propose(now, expulsion, None, &mut out).expect("the evidence holds");
                }
                out.into_iter().for_each(|effect| it.carry_out(step, index, effect, &mut inboxes));
            }
        }
        it.take_proofs(&mut hosts[0].archive);
        it.refounding = hosts[0].node.draft_refounding().and_then(Result::ok);
        it
    }

    fn take_proofs(&mut self, archive: &mut Archive) {
        let granted = self.order.iter().filter(|entry| entry.refusal.is_none()).take(4);
        self.proofs
            .extend(granted.map(|it| archive.prove_final(&it.proposal.id()).expect("final")));
        let (members, evidence) = ([LIAR].into_iter().collect(), liars_fork().into());
        let proofs = archive.prove_equivocation(&members, &evidence).expect("a founder");
        self.proofs.extend(proofs.into_iter().map(|proof| Proof::Equivocation(proof.into())));
    }

    pub fn host(&self, index: usize, recovered: Recovered, observed: Vec<Vec<u8>>) -> Host {
        let (mut node, archive) = self.start(index, recovered).expect("it is the node's own disk");
        Host {
            replica: Replica::start(
                node.replica_config(),
                tidewatch_observed::Recovered { records: observed.clone(), ..Default::default() },
            ),
            node,
            archive,
            observed,
        }
    }

    pub fn start(&self, index: usize, recovered: Recovered) -> Result<(Node, Archive), StartError> {
        let config = Config {
            rules: tidewatch_fleet::RULES_NEWEST,
            genesis: self.genesis.clone(),
            successions: Vec::new(),
            key: trial::member_key(index),
            crypto: self.crypto.clone(),
            tuning: Tuning::default(),
            seed: Hash::of("rehearsal", &(index, recovered.records.len())).0,
        };
        Node::start(config, recovered, Box::new(BTreeMap::new()), clock(Duration::ZERO))
    }

    fn carry_out(&mut self, step: u32, from: usize, effect: Effect, inboxes: &mut [Vec<Input>; 3]) {
        let is_copied = from == 0 && step < COPY_STEP;
        match effect {
            Effect::Send { peer, bytes, .. } => {
                let (sender, message) = (MemberId(from as u16), codec::decode(&bytes));
                if self.hello.is_empty() && matches!(message, Ok(Message::Mesh(_))) {
                    self.hello = bytes.clone();
                }
                if from == 1 {
                    self.talks.entry((from, peer.index())).or_default().push(bytes.clone());
                }
                inboxes[peer.index()].push(Input::Received { peer: sender, bytes });
            }
            Effect::Flush(ticket) => inboxes[from].push(Input::Flushed(ticket)),
            Effect::Append(record) if from == 0 => {
                if let Ok(Record::Events(events)) = codec::decode(&record) {
                    self.bodies.extend(events.round_blocks);
                }
                if is_copied {
                    self.disk.records.push(record.clone());
                    self.ordered_by_copy = self.order.len();
                } else if self.order.len() < self.ordered_by_copy + SEQUEL_ENTRIES {
                    self.sequel.extend(as_messages(&record, &self.bodies));
                }
                self.log.push(record);
            }
            Effect::Ordered(entry) if from == 0 => self.order.push(Entry::clone(&entry)),
            _ => {}
        }
    }
}

/// The events of a record as pushes with nothing left out, so that a node needs to ask for nothing more.
fn as_messages(record: &[u8], bodies: &[RoundBlock]) -> Vec<Vec<u8>> {
    let Ok(Record::Events(Events { aggregates, lists, payload_blocks, .. })) =
        codec::decode(record)
    else {
        return Vec::new();
    };
    let round_blocks = aggregates
        .iter()
        .filter_map(|aggregate| RoundBlocks::spelt(aggregate, bodies))
        .map(Message::RoundBlocks);
    let lists = lists.into_iter().map(|(list, _)| Solo::List(list));
    let solos = lists.chain(payload_blocks.into_iter().map(Solo::PayloadBlock));
    let parcels = solos.map(|event| Message::Parcel(Parcel::whole(event).into()));
    round_blocks.chain(parcels).map(|message| codec::encode(&message)).collect()
}

fn connected(peer: u16) -> Input {
    Input::Connected { peer: MemberId(peer), dialed: true, path: Default::default() }
}

fn work(host: &mut Host, now: Now, step: u32, out: &mut Vec<Effect>) {
    let decision = Decision::Lockout { turbine: format!("T{step}") };
    let answer = host.node.propose(now, Request::by("crew", decision), None, out);
    assert!(
        matches!(answer, Ok(_) | Err(ProposeError::LostDisk)),
        "no node has heard of this turbine"
    );
    let mut outputs = Vec::new();
    host.replica.write(now, &updates(step), &mut outputs).expect("the keys are shared");
    host.flush(now, outputs);
}

pub fn updates(step: u32) -> Vec<Update> {
    let actions = [
        Action::Set(Value::Float(f64::from(step) / 8.0)),
        Action::Set(Value::Text("open".into())),
        Action::Add(step.into()),
        Action::Insert(format!("A{step}")),
    ];
    let update = |(kind, action)| Update { key: format!("fleet/{kind}"), action };
    let removal = (3, Action::Remove(format!("A{}", step.saturating_sub(20))));
    actions.into_iter().enumerate().chain([removal]).map(update).collect()
}

pub fn liars_proposal(origin: Origin, made: Timestamp, request: &Request) -> Proposal {
    let fields = (Origin { author: LIAR, ..origin }, made, None::<KeyHash>, request, BLANK);
    codec::decode(&codec::encode(&fields)).expect("this is a proposal's shape")
}

pub fn liars_fork() -> Equivocation {
    let [first, second] = [1, 2].map(|branch| {
        let content = Hash([branch; 32]);
        let claim = Claim { purpose: Purpose::Event, author: LIAR, place: (0, 1), content };
        SignedClaim { claim, signature: BLANK }
    });
    Equivocation { key: PublicKey([0; 32]), first, second }
}
