//! The audit's count of observed updates. Every batch adds one to a counter of its author's.
//!
//! So an author must always count at least the batches that it saved on its present disk, and at
//! most those that it ever took. Once all digests are equal, that holds of every node.
//!
//! The thief of a retired key may sign snapshots that no rule can refuse. They are left out of the
//! count, and what that key had saved is excused only while one of them stands in its place, or has been
//! absorbed. A host whose old key has leaked also sets a register for each batch, which the thief must not hide.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use tidewatch_fleet::MemberSet;
use tidewatch_node::Node;
use tidewatch_observed::state::cell;
use tidewatch_observed::state::entry::{Body, Entry};
use tidewatch_observed::state::holding::{BRANCHES_MAX, Holding, SMALL_BRANCHES_MAX};
use tidewatch_observed::state::snapshot::Snapshot;
use tidewatch_observed::state::vector::{KeyId, Place};
use tidewatch_observed::{Action, Content, Progress, Receipt, Update, Value, View};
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
    leak: Option<Leak>,
    /// Receipts mean something only within one start.
    started_at: Option<Duration>,
    unsaved: VecDeque<Receipt>,
}

/// What is known of a host whose old key has leaked.
struct Leak {
    key: KeyId,
    /// How many batches it had taken by then, and all that it had signed.
    taken: i128,
    signed: Vec<Arc<Snapshot>>,
    /// The numbers of the batches that it has saved on its present disk since.
    serials: Vec<i128>,
}

impl Count {
    fn check(&self, host: usize, name: &str, view: &View) -> Result<(), Violation> {
        let counted = |view: &View| match view.get(&key(name)).map(|it| it.content) {
            Some(Content::Counter(count)) => count,
            _ => 0,
        };
        let within = |count, saved, taken| match (saved..=taken).contains(&count) {
            true => Ok(()),
            false => Err(Violation::Miscounted { host, count, saved, taken }),
        };
        let Some(leak) = &self.leak else { return within(counted(view), self.saved, self.taken) };
        let is_held = |&&serial: &&i128| {
            let content = view.get(&register(name, serial)).map(|it| it.content);
            content == Some(Content::Register(Value::Int(serial as i64)))
        };
        let since = leak.serials.len() as i128;
        within(leak.serials.iter().filter(is_held).count() as i128, since, self.taken)?;
        let (honest, is_replaced) = leak.without_forgeries(view);
        let old_places = |it: &Arc<Snapshot>| it.manifest().vector.places().to_vec();
        let old_places =
            honest.snapshots().iter().flat_map(old_places).filter(|it| it.key() == leak.key);
        let old_places = Vec::from_iter(old_places);
        let was_signed =
            |&place: &Place| leak.signed.iter().any(|it| it.manifest().vector.covers(place));
        if !old_places.iter().all(was_signed) {
            return within(leak.added_since(&honest, name), since, self.taken - leak.taken);
        }
        let is_left = !old_places.is_empty();
        let taken = if is_left { self.taken } else { self.taken - leak.taken };
        within(counted(&honest), if is_replaced { since } else { self.saved }, taken)
    }
}

impl Leak {
    fn is_of_its_key(&self, own: &Snapshot) -> bool {
        own.seal.place.key() == self.key
    }

    /// What its later key has counted.
    fn added_since(&self, own: &View, name: &str) -> i128 {
        let branches = Vec::from_iter(own.snapshots().iter().map(|it| it.contribution()));
        let amount = |entry: Entry| match entry.body {
            Body::Total(it) if it.through.key() != self.key => i128::from(it.amount),
            _ => 0,
        };
        cell::join(&branches, &key(name)).into_iter().map(amount).sum()
    }

    /// Its `view` of itself without the thief's snapshots, and whether one of those has taken the
    /// place of one that it had signed.
    fn without_forgeries(&self, view: &View) -> (View, bool) {
        // An old disk may have an earlier one.
        let is_past = |it: &Snapshot, signed: &Snapshot| {
            let [it, signed] = [it, signed].map(|it| it.manifest().vector);
            signed.covers_all(&it) && !it.covers_all(&signed)
        };
        let is_forged = |it: &Snapshot| {
            self.is_of_its_key(it)
                && !self
                    .signed
                    .iter()
                    .any(|signed| it.seal.content == signed.seal.content || is_past(it, signed))
        };
        let (mut holding, mut forged) = (Holding::default(), Holding::default());
        let own = |it: &&Arc<Snapshot>| self.signed.iter().any(|signed| signed.author == it.author);
        for snapshot in view.snapshots().iter().filter(own) {
            if is_forged(snapshot) { &mut forged } else { &mut holding }.admit(snapshot, None);
        }
        let is_replaced = |signed: &Arc<Snapshot>| {
            forged.supersedes(&signed.manifest().vector, signed.seal.content)
                || forged.branches_near(signed.seal.place).count()
                    >= BRANCHES_MAX + SMALL_BRANCHES_MAX
        };
        (View::of(view.roster.clone(), [&holding]), self.signed.iter().any(is_replaced))
    }
}

fn name(node: &Node) -> &str {
    &node.latest_roster().members[node.me().index()].name
}

fn key(name: &str) -> String {
    format!("{name}/batches")
}

fn register(name: &str, serial: i128) -> String {
    format!("{name}/batch/{serial}")
}

pub(crate) fn batch(
    instruments: &mut Instruments,
    node: &Node,
    updates: usize,
    rng: &mut impl Rng,
) -> Vec<Update> {
    let update = |_| plants::update(instruments, (node.me().index(), name(node)), MIX, rng);
    (0..updates)
        .map(update)
        .chain([Update { key: key(name(node)), action: Action::Add(1) }])
        .collect()
}

impl Tally {
    /// What the host has saved so far is at the thief's mercy.
    pub fn leak(&mut self, host: &Host) {
        let replica = host.replica().expect("it has only just changed its key");
        let mut signed = replica.view().snapshots().to_vec();
        signed.retain(|it| it.author == replica.me());
        let count = self.0.entry(host.index).or_default();
        assert!(count.leak.is_none(), "a second leak would excuse what was saved since the first");
        let key = KeyId::all_of(&replica.view().roster.members[replica.me().index()])[0];
        count.leak = Some(Leak { key, taken: count.taken, signed, serials: Vec::new() });
        count.unsaved.clear();
    }

    /// The number of its next batch, if it needs one.
    pub fn serial(&self, host: usize, node: &Node) -> Option<Update> {
        let next = self.0.get(&host).filter(|count| count.leak.is_some())?.taken + 1;
        Some(Update {
            key: register(name(node), next),
            action: Action::Set(Value::Int(next as i64)),
        })
    }

    /// What an earlier start left unsaved is not saved by a later one's sweep or join, which has a receipt too.
    fn in_its_start(&mut self, host: &Host) -> &mut Count {
        let count = self.0.entry(host.index).or_default();
        if std::mem::replace(&mut count.started_at, host.started_at()) != host.started_at() {
            count.unsaved.clear();
        }
        count
    }

    pub fn taken(&mut self, host: &Host, receipt: Receipt) {
        let count = self.in_its_start(host);
        count.taken += 1;
        count.unsaved.push_back(receipt);
    }

    pub fn saved(&mut self, host: &Host, receipt: Receipt) {
        let count = self.in_its_start(host);
        while count.unsaved.pop_front_if(|unsaved| *unsaved <= receipt).is_some() {
            count.saved += 1;
            let serial = count.taken - count.unsaved.len() as i128;
            count.leak.iter_mut().for_each(|leak| leak.serials.push(serial));
        }
    }

    pub fn disk_lost(&mut self, host: usize) {
        let Some(count) = self.0.get_mut(&host) else { return };
        count.saved = 0;
        count.leak.iter_mut().for_each(|leak| leak.serials.clear());
    }

    pub fn check(&self, host: &Host) -> Result<(), Violation> {
        if let Some((node, replica)) = host.node().zip(host.replica())
            && node.latest_roster().epoch == 0
            && node.latest_roster().members.len() > 1
            && let Progress { has_caught_up: true, received_bytes: 0, .. } = replica.progress()
        {
            return Err(Violation::CurrentUnheard(host.index));
        }
        match (host.node().zip(host.replica()), self.0.get(&host.index)) {
            (Some((node, replica)), Some(count)) => {
                count.check(host.index, name(node), &replica.view())
            }
            _ => Ok(()),
        }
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

#[cfg(test)]
mod tests {
    use tidewatch_fleet::{Crypto, Hash, MemberId, Timestamp, trial};
    use tidewatch_observed::compose;
    use tidewatch_observed::state::contribution::Contribution;
    use tidewatch_observed::state::dictionary::Owner;
    use tidewatch_observed::state::vector;

    use super::*;

    /// One of member 0's, under the trial key with this number, after a batch for each amount.
    fn snapshot(key_number: usize, stream: u64, amounts: &[i64]) -> Arc<Snapshot> {
        snapshot_after(Contribution::default(), (key_number, stream), amounts)
    }

    fn snapshot_after(
        mut own: Contribution,
        (key_number, stream): (usize, u64),
        amounts: &[i64],
    ) -> Arc<Snapshot> {
        let (secret, author) = (trial::member_key(key_number), MemberId(0));
        let start = vector::stream(&secret.public(), stream);
        for &amount in amounts {
            let add = [Update { key: key("p001"), action: Action::Add(amount) }];
            let batch = compose((author, "p001"), &own, Timestamp(0), &add, |_| Vec::new());
            own = own.fold(Owner::Checked, start, &batch.unwrap().pack()).unwrap();
        }
        Arc::new(Snapshot::sign(&Crypto::simulated(Hash::ZERO), &secret, author, start, own))
    }

    /// Two batches were saved before the leak, and a third was taken after it.
    fn passes(held: &[&Arc<Snapshot>]) -> bool {
        let key = KeyId::of(&trial::member_key(0).public());
        let leak =
            Leak { key, taken: 2, signed: vec![snapshot(0, 1, &[1, 1])], serials: Vec::new() };
        let count = Count { taken: 3, saved: 2, leak: Some(leak), ..Count::default() };
        let mut holding = Holding::default();
        held.iter().for_each(|it| drop(holding.admit(it, None)));
        let view = View::of(Arc::new(trial::genesis(&[1]).roster()), [&holding]);
        count.check(0, "p001", &view).is_ok()
    }

    #[test]
    fn a_leaked_key_excuses_only_what_a_thiefs_snapshot_has_replaced() {
        let [earlier, saved] = [&[1][..], &[1, 1]].map(|it| snapshot(0, 1, it));
        let (replacing, beside) = (snapshot(0, 1, &[1, 1, -9]), snapshot(0, 2, &[9]));
        let [once, twice] = [1, 2].map(|amount| snapshot(1, 1, &[amount]));
        assert!(passes(&[&saved, &once]) && passes(&[&saved, &beside, &once]));
        assert!(passes(&[&replacing, &once]));
        assert!(!passes(&[&once]) && !passes(&[&earlier]) && !passes(&[&earlier, &beside]));
        assert!(!passes(&[&saved, &twice]) && !passes(&[&replacing, &twice]));

        let heir =
            |of: &Snapshot, amount| snapshot_after(of.contribution().clone(), (1, 1), &[amount]);
        assert!(passes(&[&heir(&saved, 1)]) && passes(&[&heir(&replacing, 1)]));
        assert!(
            !passes(&[&heir(&earlier, 0)])
                && !passes(&[&heir(&saved, 2)])
                && !passes(&[&heir(&replacing, 2)])
        );
    }
}
