//! Drawn stories of reports, locks and acknowledgements, on real ledgers, among nodes that are cut off, restarted,
//! wiped and refounded, and whose clocks are wrong.
//!
//! **The oracle.** For each person aboard under each NOT isolated, every current node pages, or someone has signed
//! who was shown both. Once someone has signed for all that a node shows, that node stops paging. So does every
//! other node that knows no more than the order.
//!
//! `SEEDS=0..20000` plays other stories.

mod order;
mod pager;

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewatch_alarms::Sight;
use tidewatch_api_types::RaisedAlarm;
use tidewatch_fleet::{Crypto, Hash, Rules, Timestamp};
use tidewatch_ledger::{
    Decision, Declaration, Declared, Incident, PersonalSignature, Proposal, Request,
    SignedDeclaration,
};

use self::order::{CLIMBERS, Exposure, Order, TURBINES, key, string_of};
use self::pager::Pager;

const STEPS: usize = 70;
const NODES: usize = 4;

#[derive(Debug, Clone, Copy, PartialEq)]
enum State {
    Live,
    CutOff,
    Down,
    /// It has started, on a ledger that may be older than one that it has had.
    CatchingUp,
}

struct Node {
    pager: Pager,
    state: State,
    /// The head that its ledger is at, and the furthest that it has been at on this disk.
    head: usize,
    furthest: usize,
    /// Its own proposals that the order has yet to get.
    pending: Vec<Proposal>,
    /// The reports that it has had as pending since its disk was new.
    had_pending: BTreeSet<Hash>,
    /// What it has jumped over under rules 8, until its archive has gone through that.
    skipped: Option<Vec<Incident>>,
    /// Under rules 8 a lost disk loses what had ended by this head.
    lost_until: Option<usize>,
    held: BTreeSet<usize>,
    uptime: Duration,
    lead_ms: i64,
}

/// An acknowledgement, and what its signer was truly shown.
struct Signature {
    declared: Declared,
    node: usize,
    alarm: RaisedAlarm,
    furthest: usize,
    pending: BTreeSet<Hash>,
}

impl Signature {
    fn covers(&self, it: &Exposure) -> bool {
        let knew_both = it.began_at <= self.furthest
            || self.pending.contains(&it.report) && it.locked_at <= self.furthest;
        knew_both && names(&self.alarm, it.turbine, it.person)
    }
}

fn names(alarm: &RaisedAlarm, turbine: usize, person: &str) -> bool {
    alarm.turbine == TURBINES[turbine] && alarm.people.iter().any(|it| it == person)
}

struct Story {
    rng: ChaCha8Rng,
    order: Order,
    nodes: Vec<Node>,
    signatures: Vec<Signature>,
    is_refounded: bool,
    /// Under rules 8, or after a pending report, a node may know of more than the order keeps.
    is_all_in_the_order: bool,
    told: Vec<String>,
}

impl Story {
    fn new(seed: u64, rules: Rules) -> Story {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let node = |_| Node {
            pager: Pager::default(),
            state: State::Live,
            head: 0,
            furthest: 0,
            pending: Vec::new(),
            had_pending: BTreeSet::new(),
            skipped: None,
            lost_until: None,
            held: BTreeSet::new(),
            uptime: Duration::ZERO,
            lead_ms: *[0, 0, 25_000, -25_000, 3_600_000].choose(&mut rng).unwrap(),
        };
        let (nodes, order) = ((0..NODES).map(node).collect(), Order::found(rules));
        let (signatures, told, is_refounded) = Default::default();
        Story { rng, order, nodes, signatures, is_refounded, is_all_in_the_order: rules > 8, told }
    }

    fn time_at(&self, node: usize) -> Timestamp {
        Timestamp(self.order.time.0.saturating_add_signed(self.nodes[node].lead_ms))
    }

    fn work(&mut self) -> Option<Proposal> {
        let turbine = self.rng.random_range(0..TURBINES.len());
        let person = *CLIMBERS.choose(&mut self.rng)?;
        let (what, proposal) = match self.rng.random_range(0..9) {
            0 | 1 => ("report", self.order.report(0, turbine, self.rng.random())),
            2..=4 => ("answer", self.order.answer(turbine)),
            5 | 6 => ("lock on", self.order.lock_on(turbine, person)),
            _ => {
                let (&lock, _) = self.order.locks.iter().find(|it| it.1.1 == person)?;
                ("lock off", self.order.signed(1, person, Decision::LockOff { lock }))
            }
        };
        self.told.push(format!(
            "head {}: {what} {} {person}",
            self.order.heads.len(),
            TURBINES[turbine]
        ));
        Some(proposal)
    }

    fn step(&mut self) {
        let (at, draw) =
            (self.rng.random_range(0..self.nodes.len()), self.rng.random_range(0..100));
        let (state, turbine) = (self.nodes[at].state, self.rng.random_range(0..TURBINES.len()));
        self.told.push(format!("draw {draw} at node {at}, which is {state:?}"));
        match draw {
            0..40 => {
                let count = self.rng.random_range(1..=3);
                let proposals = (0..count).filter_map(|_| self.work()).collect();
                self.order.decide(proposals);
            }
            40..58 if state != State::Down => self.acknowledge(at, 1),
            58..64 if state == State::Live => self.nodes[at].state = State::CutOff,
            64..68 => self.nodes[at].state = State::Down,
            68..72 if state == State::CutOff => {
                let report = self.order.report(at as u16, turbine, true);
                self.nodes[at].had_pending.insert(report.id());
                self.nodes[at].pending.push(report);
                self.is_all_in_the_order = false;
            }
            72..74 => self.lose_disk(at),
            74 => self.order.set_time_back(Duration::from_secs(90)),
            75 if !self.is_refounded => self.refound(),
            76.. => self.come_back(at),
            _ => {}
        }
        self.pass_a_second();
    }

    fn lose_disk(&mut self, at: usize) {
        let lost_until = Some(usize::MAX);
        let node = &mut self.nodes[at];
        (node.pager, node.head, node.furthest, node.skipped) = Default::default();
        (node.pending, node.had_pending, node.held) = Default::default();
        (node.state, node.lost_until) = (State::Down, lost_until);
    }

    /// The survivors are current as they adopt it.
    fn refound(&mut self) {
        self.nodes.truncate(2);
        self.settle();
        self.order.refound();
        self.is_refounded = true;
        for node in &mut self.nodes {
            (node.state, node.head) = (State::Down, self.order.heads.len() - 1);
            node.held.clear();
        }
    }

    fn come_back(&mut self, at: usize) {
        let node = &mut self.nodes[at];
        node.state = match node.state {
            State::Down => {
                node.pager.restart();
                node.uptime = Duration::ZERO;
                let heads = &self.order.heads;
                let earlier = node.head.saturating_sub(self.rng.random_range(0..2));
                if heads[earlier].ledger.fleet() == heads[node.head].ledger.fleet() {
                    node.head = earlier;
                }
                State::CatchingUp
            }
            State::Live => return,
            State::CutOff | State::CatchingUp => {
                let skipped = self.order.heads[node.head + 1..].iter().flat_map(|it| &it.unkept);
                match node.lost_until {
                    Some(usize::MAX) => node.lost_until = Some(self.order.heads.len() - 1),
                    _ => node.skipped.get_or_insert_default().extend(skipped.cloned()),
                }
                node.head = self.order.heads.len() - 1;
                let pending = std::mem::take(&mut node.pending);
                self.order.decide(pending);
                State::Live
            }
        };
    }

    fn acknowledge(&mut self, at: usize, count: usize) {
        let mut paging = self.nodes[at].pager.raised();
        paging.retain(|it| it.needs_acknowledgement);
        for alarm in Vec::from_iter(paging.choose_multiple(&mut self.rng, count).cloned()) {
            let (node, fleet) = (&self.nodes[at], self.order.ledger.first_fleet());
            let (says, name) = (node.pager.draft(&alarm.id), format!("node{at}"));
            let declaration =
                Declaration { says, at: self.time_at(at), is_undated: false, node: name };
            let signature =
                PersonalSignature::sign(&Crypto::new(fleet), &key("cat"), declaration.id(fleet));
            let signed = SignedDeclaration { declaration, person: "cat".into(), signature };
            let declared = self.order.ledger.declarers().unwrap().check(signed.clone()).unwrap();
            let (furthest, pending) = (node.furthest, node.had_pending.clone());
            if Pager::is_for_the_order(&declared.says) {
                let close = Request::by("tidewatch", Decision::Close(signed.into()));
                let close = self.order.propose(at as u16, close);
                self.nodes[at].pending.push(close);
            }
            self.told.push(format!("node {at} signs for {} as of head {furthest}", alarm.summary));
            self.nodes[at].held.insert(self.signatures.len());
            self.signatures.push(Signature { declared, node: at, alarm, furthest, pending });
        }
    }

    fn pass_a_second(&mut self) {
        let span = Duration::from_secs(*[1, 1, 1, 8].choose(&mut self.rng).unwrap());
        self.order.time = self.order.time.after(span);
        for at in 0..self.nodes.len() {
            let is_live = self.nodes[at].state == State::Live;
            if is_live && !self.nodes[at].pending.is_empty() && self.rng.random() {
                let pending = std::mem::take(&mut self.nodes[at].pending);
                self.order.decide(pending);
            }
            let is_in_reach =
                |it: &Signature| self.nodes.get(it.node).is_none_or(|it| it.state == State::Live);
            let arrived =
                self.signatures.iter().enumerate().filter(|it| is_live && is_in_reach(it.1));
            let arrived = Vec::from_iter(arrived.map(|it| it.0).filter(|_| self.rng.random()));
            self.nodes[at].held.extend(arrived);
            self.nodes[at].uptime += span;
            if self.nodes[at].state != State::Down {
                self.look(at);
                self.check(at);
            }
        }
    }

    fn look(&mut self, at: usize) {
        let (time, heads) = (self.time_at(at), &self.order.heads);
        let (node, mut unkept) = (&mut self.nodes[at], Vec::new());
        if node.state == State::Live {
            unkept.extend(heads[node.head + 1..].iter().flat_map(|it| it.unkept.clone()));
            node.head = heads.len() - 1;
            let is_gone_through = |it: &mut Vec<_>| it.is_empty() || self.rng.random();
            unkept.extend(node.skipped.take_if(is_gone_through).into_iter().flatten());
        }
        node.furthest = node.furthest.max(node.head);
        let sight = match node.state {
            State::Live if node.skipped.is_none() => Sight::Sure,
            State::Live => Sight::Live,
            State::CutOff => Sight::CutOff,
            State::CatchingUp | State::Down => Sight::CatchingUp,
        };
        node.pager.look(
            (&heads[node.head].ledger, &node.pending, &unkept),
            sight,
            node.uptime,
            time,
        );
        for &held in &node.held {
            node.pager.read(&format!("node{at}"), &self.signatures[held].declared);
        }
    }

    fn check(&self, at: usize) {
        let (node, heads) = (&self.nodes[at], &self.order.heads);
        let raised = node.pager.raised();
        let ensure_paged = |it: &Exposure| {
            let pages = |alarm: &RaisedAlarm| {
                alarm.needs_acknowledgement && names(alarm, it.turbine, it.person)
            };
            let holds = raised.iter().any(pages) || self.signatures.iter().any(|by| by.covers(it));
            assert!(
                holds,
                "{}\nnode {at} is silent about {it:?}: {raised:#?}",
                self.told.join("\n")
            );
        };
        for (index, it) in self.order.exposures.iter().enumerate() {
            let is_kept = heads[it.began_at].ledger.incident_era().is_some();
            let is_lost = node.lost_until.is_some_and(|until| {
                let has_ended = heads
                    .get(until.saturating_add(1))
                    .is_none_or(|it| !it.exposed.contains(&index));
                !is_kept && it.began_at <= until && has_ended
            });
            if node.state == State::Live && node.skipped.is_none() && !is_lost {
                ensure_paged(it);
            }
        }
        for report in node.pending.iter().filter(|it| node.had_pending.contains(&it.id())) {
            let named = heads[node.head].ledger.scope(report.request()).turbine;
            let string =
                string_of(TURBINES.iter().position(|it| Some(*it) == named.as_deref()).unwrap());
            for &(turbine, person) in
                heads[node.head].aboard.iter().filter(|it| string.contains(&it.0))
            {
                let (report, began_at) = (report.id(), usize::MAX);
                ensure_paged(&Exposure { turbine, person, report, locked_at: 0, began_at });
            }
        }
    }

    /// Ends every fault, and delivers everything.
    fn settle(&mut self) {
        for _ in 0..2 {
            (0..self.nodes.len()).for_each(|at| self.come_back(at));
            self.pass_a_second();
        }
        let is_settled = |it: &Node| it.pending.is_empty() && it.skipped.is_none();
        while !self.nodes.iter().all(is_settled) {
            self.pass_a_second();
        }
        self.nodes.iter_mut().for_each(|it| it.held.extend(0..self.signatures.len()));
        (0..2).for_each(|_| self.pass_a_second());
    }

    fn ensure_quiet(&self, nodes: Range<usize>) {
        for at in nodes {
            let raised = self.nodes[at].pager.raised();
            let paging = raised.iter().find(|it| it.needs_acknowledgement);
            assert!(paging.is_none(), "{}\nnode {at} pages on: {paging:#?}", self.told.join("\n"));
        }
    }

    fn play(mut self) -> (usize, usize) {
        (0..STEPS).for_each(|_| self.step());
        self.settle();
        let all = 0..self.nodes.len();
        for at in all.clone() {
            self.acknowledge(at, usize::MAX);
            self.settle();
            self.ensure_quiet(if self.is_all_in_the_order { all.clone() } else { 0..at + 1 });
        }
        self.nodes.iter_mut().for_each(|it| (it.state, it.held) = (State::Down, BTreeSet::new()));
        self.settle();
        self.ensure_quiet(all);
        (self.order.exposures.len(), self.signatures.len())
    }
}

fn play(rules: Rules) {
    let given = std::env::var("SEEDS").unwrap_or("0..200".into());
    let (first, end) = given.split_once("..").expect("SEEDS is a range");
    let seeds: Range<u64> = first.parse().unwrap()..end.parse().unwrap();
    let (mut exposures, mut signatures, count) = (0, 0, seeds.clone().count());
    for seed in seeds {
        let mut story = Story::new(seed, rules);
        story.told.push(format!("SEEDS={seed}..{} replays this", seed + 1));
        let (more_exposures, more_signatures) = story.play();
        (exposures, signatures) = (exposures + more_exposures, signatures + more_signatures);
    }
    println!("{count} stories had {exposures} exposures and {signatures} acknowledgements");
    assert!(count < 100 || exposures > 3 * count && signatures > 3 * count);
}

#[test]
fn drawn_stories_page_for_everyone_under_a_not_isolated_until_someone_signs() {
    play(tidewatch_fleet::RULES_NEWEST);
}

#[test]
fn drawn_stories_under_rules_8_page_for_all_that_a_nodes_disk_has_seen() {
    play(8);
}
