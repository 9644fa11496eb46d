//! The audit's count of observed updates. Every batch adds one to a counter of its author's.
//!
//! So an author must always count at least the batches that it saved on its present disk, and at
//! most those that it ever took. Once all digests are equal, that holds of every node.
//!
//! The thief of a retired key may change that key's part of any counter. So a host whose old key
//! has leaked sets a register for each batch, where only its latest key has a say, and must hold
//! every one that it saved.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use rand::Rng;
use tidewatch_fleet::MemberSet;
use tidewatch_node::Node;
use tidewatch_observed::{Action, Content, Progress, Receipt, Update, Value};
use tidewatch_workload::{Instruments, Mix};

use crate::{Host, Violation, plants};

/// A run writes little, so it needs more of what is rare if that is to meet a fault.
const MIX: Mix = Mix { shared_alarms: 0.2, written_once: 0.05, ..Mix::VARIED };

#[derive(Default)]
pub(crate) struct Tally(BTreeMap<usize, Count>);

#[derive(Default)]
struct Count {
    taken: i128,
    saved: i128,
    has_leaked: bool,
    /// The numbers of the batches that it has saved on its present disk since then.
    serials: Vec<i128>,
    /// Receipts mean something only within one start.
    started_at: Option<Duration>,
    unsaved: VecDeque<Receipt>,
}

fn name(node: &Node) -> &str {
    &node.latest_roster().members[node.me().index()].name
}

fn key(node: &Node) -> String {
    format!("{}/batches", name(node))
}

fn register(node: &Node, serial: i128) -> String {
    format!("{}/batch/{serial}", name(node))
}

pub(crate) fn batch(
    instruments: &mut Instruments,
    node: &Node,
    updates: usize,
    rng: &mut impl Rng,
) -> Vec<Update> {
    let update = |_| plants::update(instruments, (node.me().index(), name(node)), MIX, rng);
    (0..updates).map(update).chain([Update { key: key(node), action: Action::Add(1) }]).collect()
}

impl Tally {
    /// What the host has saved so far is at the thief's mercy.
    pub fn leak(&mut self, host: usize) {
        let count = self.0.entry(host).or_default();
        count.has_leaked = true;
        count.unsaved.clear();
    }

    /// The number of its next batch, if it needs one.
    pub fn serial(&self, host: usize, node: &Node) -> Option<Update> {
        let next = self.0.get(&host).filter(|count| count.has_leaked)?.taken + 1;
        Some(Update { key: register(node, next), action: Action::Set(Value::Int(next as i64)) })
    }

    pub fn taken(&mut self, host: &Host, receipt: Receipt) {
        let count = self.0.entry(host.index).or_default();
        if std::mem::replace(&mut count.started_at, host.started_at()) != host.started_at() {
            count.unsaved.clear();
        }
        count.taken += 1;
        count.unsaved.push_back(receipt);
    }

    pub fn saved(&mut self, host: &Host, receipt: Receipt) {
        let count = self.0.entry(host.index).or_default();
        while count.unsaved.pop_front_if(|unsaved| *unsaved <= receipt).is_some() {
            count.saved += 1;
            let serial = count.taken - count.unsaved.len() as i128;
            count.serials.extend(count.has_leaked.then_some(serial));
        }
    }

    pub fn disk_lost(&mut self, host: usize) {
        self.0.entry(host).and_modify(|count| (count.saved, count.serials) = (0, Vec::new()));
    }

    pub fn check(&self, host: &Host) -> Result<(), Violation> {
        if let Some((node, replica)) = host.node().zip(host.replica())
            && node.latest_roster().epoch == 0
            && node.latest_roster().members.len() > 1
            && let Progress { has_caught_up: true, received_bytes: 0, .. } = replica.progress()
        {
            return Err(Violation::CurrentUnheard(host.index));
        }
        let (Some((node, replica)), Some(&Count { taken, saved, has_leaked, ref serials, .. })) =
            (host.node().zip(host.replica()), self.0.get(&host.index))
        else {
            return Ok(());
        };
        let view = replica.view();
        let content = |key: String| view.get(&key).map(|it| it.content);
        let is_held = |&&serial: &&i128| {
            content(register(node, serial)) == Some(Content::Register(Value::Int(serial as i64)))
        };
        let count = match content(key(node)) {
            _ if has_leaked => saved - serials.iter().filter(|it| !is_held(it)).count() as i128,
            Some(Content::Counter(count)) => count,
            _ => 0,
        };
        let miscounted = Violation::Miscounted { host: host.index, count, saved, taken };
        if (saved..=taken).contains(&count) { Ok(()) } else { Err(miscounted) }
    }

    /// Which of these hosts does not yet hold the same observed state as the first.
    pub fn disagreement<'a>(
        hosts: impl Iterator<Item = &'a Host>,
        excused: &MemberSet,
    ) -> Option<String> {
        let (hosts, mut first) = (Vec::from_iter(hosts), None);
        hosts.iter().filter_map(|host| Some((host.index, host.replica()?))).find_map(
            |(host, it)| {
                let (view, progress) = (it.view(), it.progress());
                // Its only peer is dark or lies. Until that answers, it can't tell that its disk is not old.
                let must_wait = hosts.len() == 1 && progress.witnesses == 0;
                let ours: Vec<_> = view.roots().filter(|it| !excused.contains(it.0)).collect();
                let (theirs, digest) = &*first.get_or_insert_with(|| (ours.clone(), view.digest()));
                let differs = ours != *theirs || excused.is_empty() && view.digest() != *digest;
                (differs || !progress.has_caught_up && !must_wait).then(|| {
                    let [ours, theirs] = [&ours, theirs].map(BTreeSet::from_iter);
                    let authors = ours.symmetric_difference(&theirs).map(|(author, _)| author.0);
                    let authors = BTreeSet::from_iter(authors);
                    format!("host {host} differs on authors {authors:?}, and has {progress:?}")
                })
            },
        )
    }
}
