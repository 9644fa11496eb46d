//! The same signed snapshots give the same state, however they arrive and whoever signed them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use proptest::prelude::*;
use proptest::sample::Index;
use tidewatch_fleet::{Crypto, Hash, IncarnationId, MemberId, Timestamp, trial};
use tidewatch_observed::state::batch::Batch;
use tidewatch_observed::state::contribution::Contribution;
use tidewatch_observed::state::dictionary::Owner;
use tidewatch_observed::state::effort::Effort;
use tidewatch_observed::state::holding::{BRANCHES_MAX, Holding};
use tidewatch_observed::state::page::Page;
use tidewatch_observed::state::patch::Patch;
use tidewatch_observed::state::run::Run;
use tidewatch_observed::state::snapshot::Snapshot;
use tidewatch_observed::{Action, Content, Reading, Source, Update, Value, View, compose};

const NAMES: [&str; 3] = ["p001", "p002", "p003"];

/// One thing that an author signs.
#[derive(Debug, Clone)]
struct Act {
    author: usize,
    updates: Vec<(bool, usize, Action)>,
    time: u64,
    turn: Turn,
}

#[derive(Debug, Clone)]
enum Turn {
    CarryOn,
    Restart,
    /// Starts afresh from an earlier snapshot, or from an empty disk.
    Restore(Index),
    /// Goes back to an earlier snapshot *in the same stream*.
    Fork(Index),
    /// Signs a snapshot whose cells are not what its stream led to.
    Contradict(Vec<u8>),
}

#[derive(Debug, Clone)]
struct Signed {
    snapshot: Arc<Snapshot>,
    run: Run,
}

fn act(lying: bool) -> impl Strategy<Value = Act> {
    let element = || "[a-c]";
    let action = prop_oneof![
        (-9..9i64).prop_map(|value| Action::Set(Value::Int(value))),
        (-9..9i64).prop_map(Action::Add),
        element().prop_map(Action::Insert),
        element().prop_map(Action::Remove),
        (-9..9i64, any::<u64>(), "[a-c]?").prop_map(|(value, time, unit)| {
            let (time, unit) = (Some(Timestamp(time)), Some(unit));
            Action::Measure(Value::Int(value), Source { time, unit, ..Source::default() })
        }),
        Just(Action::Delete),
    ];
    let turn = match lying {
        false => prop_oneof![6 => Just(Turn::CarryOn), 1 => Just(Turn::Restart)].boxed(),
        true => prop_oneof![
            8 => Just(Turn::CarryOn),
            1 => Just(Turn::Restart),
            1 => any::<Index>().prop_map(Turn::Restore),
            2 => any::<Index>().prop_map(Turn::Fork),
            1 => prop::collection::vec(0..14u8, 0..24).prop_map(Turn::Contradict),
        ]
        .boxed(),
    };
    let time = prop_oneof![8 => 0..20u64, 1 => Just(u64::MAX)];
    let updates = prop::collection::vec((any::<bool>(), 0..3usize, action), 1..4);
    (0..3usize, updates, time, turn).prop_map(|(author, updates, time, turn)| Act {
        author,
        updates,
        time,
        turn,
    })
}

impl Act {
    /// Honest authors keep each key to one type. Liars take turns with the types of the same keys.
    fn updates(&self, lying: bool) -> Vec<Update> {
        let update = |(shared, key, action): &(bool, usize, Action)| {
            let kind = match action {
                Action::Set(_) | Action::Measure(..) => 0,
                Action::Add(_) => 1,
                Action::Insert(_) | Action::Remove(_) => 2,
                Action::Delete | Action::Mark(_) | Action::Vacate => self.time as usize % 3,
            };
            let kind = (kind + if lying { self.author } else { 0 }) % 3;
            let space = if *shared { "fleet" } else { NAMES[self.author] };
            Update { key: format!("{space}/{kind}/{key}"), action: action.clone() }
        };
        self.updates.iter().map(update).collect()
    }
}

fn sign_all(acts: &[Act], lying: bool) -> Vec<Signed> {
    let crypto = Crypto::new(Hash::ZERO);
    let (mut signed, mut starts) = (Vec::<Signed>::new(), [0, 1000, 2000]);
    for act in acts {
        let (author, name) = (MemberId(act.author as u16), NAMES[act.author]);
        let snapshots = signed.iter().map(|it| &it.snapshot).filter(|it| it.author == author);
        let earlier: Vec<_> = [None].into_iter().chain(snapshots.cloned().map(Some)).collect();
        let base = match &act.turn {
            Turn::Restore(at) | Turn::Fork(at) => at.get(&earlier).clone(),
            _ => earlier.last().unwrap().clone(),
        };
        starts[act.author] += u64::from(matches!(act.turn, Turn::Restart | Turn::Restore(_)));
        let start = IncarnationId(starts[act.author]);
        let before =
            base.as_ref().map_or_else(Contribution::default, |it| it.contribution().clone());

        let time = Timestamp(act.time);
        let batch = compose((author, name), &before, time, &act.updates(lying), |_| Vec::new());
        let Ok(batches) = batch.as_ref().map(Batch::pack) else { continue };
        let Ok(mut after) = before.fold(Owner::Named(name), start, &batches) else { continue };
        let sign = |it| Snapshot::sign(&crypto, &trial::member_key(act.author), author, start, it);
        if let Turn::Contradict(cells) = &act.turn
            && after.pages().next().is_some()
        {
            let (honest, page) = (sign(after), Page::new(cells));
            let mut manifest = honest.manifest();
            manifest.cells[0] = page.id();
            let pages = honest.contribution().pages().cloned().chain([page]);
            let pages = pages.map(|page| (page.id(), page)).collect();
            let lie = manifest.assemble(Owner::Named(name), &pages, &Arc::default()).unwrap();
            after = lie.contribution().clone();
        }
        let snapshot = Arc::new(sign(after));
        let run = Run {
            author,
            start,
            after: snapshot.seal.place.sequence - 1,
            count: 1,
            parent: base.map(|it| it.seal.place).filter(|place| place.start != start),
            batches,
            signature: snapshot.seal.signature,
        };
        signed.push(Signed { snapshot, run });
    }
    signed
}

fn snapshots_of_last_author(acts: &[Act]) -> Vec<Arc<Snapshot>> {
    let signed = sign_all(acts, false);
    let author = signed.last().unwrap().snapshot.author;
    signed.into_iter().map(|it| it.snapshot).filter(|it| it.author == author).collect()
}

/// Relays join runs that follow each other, as `joins` says, and then only the last is signed.
fn batched(signed: &[Signed], joins: &[bool]) -> Vec<Signed> {
    let mut batched = signed.to_vec();
    for (at, _) in joins.iter().enumerate().take(signed.len()).filter(|(_, join)| **join) {
        let author = signed[at].snapshot.author;
        let earlier = batched[..at].iter().rfind(|it| it.snapshot.author == author);
        let joined = earlier.map(|it| it.run.clone());
        if let Some(mut run) = joined
            && run.extend(&signed[at].run)
        {
            batched[at].run = run;
        }
    }
    batched
}

/// As a node does: by the run if that fits and its signature holds, and otherwise by pages.
fn deliver(holding: &mut Holding, Signed { snapshot, run }: &Signed) {
    let owner = Owner::Named(NAMES[snapshot.author.index()]);
    let key = trial::member_key(snapshot.author.index()).public();
    let holds = |it: &Snapshot| {
        Crypto::new(Hash::ZERO).verify(&it.seal.signed_claim(it.author).statement(key))
    };
    let folded =
        holding.base_of(run).and_then(|base| run.fold(owner, base, &mut Effort::unbounded()).ok());
    let reached = folded.filter(holds).unwrap_or_else(|| {
        let pages = snapshot.contribution().pages().map(|page| (page.id(), page.clone())).collect();
        holding.assemble(owner, &snapshot.manifest(), &pages).unwrap()
    });
    assert!(holds(&reached));
    holding.admit(&Arc::new(reached), None);
}

/// The state, and the most branches that any author had on the way to it.
fn state_after<'a>(arrivals: impl Iterator<Item = &'a Signed>) -> ((Hash, Vec<Reading>), usize) {
    let (mut holdings, mut widest) = (<[Holding; 3]>::default(), 0);
    for signed in arrivals {
        let holding = &mut holdings[signed.snapshot.author.index()];
        deliver(holding, signed);
        widest = widest.max(holding.branches().len());
    }
    let view = View::of(Arc::new(trial::genesis(&[1; 3]).roster()), &holdings);
    ((view.digest(), view.scan("", "", usize::MAX)), widest)
}

/// Every index at least once, in any order, with repeats.
fn arrival_order(len: usize) -> impl Strategy<Value = Vec<usize>> {
    let with_repeats = move |repeats: Vec<usize>| Just((0..len).chain(repeats).collect::<Vec<_>>());
    prop::collection::vec(0..len, 0..len).prop_flat_map(move |it| with_repeats(it).prop_shuffle())
}

const ACTS: usize = 24;

proptest! {
    #[test]
    fn any_order_duplication_or_batching_gives_one_state_with_liars_too(
        acts in prop::collection::vec(act(true), 1..=ACTS),
        order in arrival_order(ACTS),
        joins in prop::collection::vec(any::<bool>(), ACTS),
    ) {
        let signed = sign_all(&acts, true);
        let relayed = batched(&signed, &joins);
        let (expected, widest) = state_after(signed.iter());
        let (state, also_widest) = state_after(order.iter().filter_map(|&at| relayed.get(at)));
        // Past the bound a branch is dropped, and it takes anti-entropy to bring it back.
        prop_assume!(widest.max(also_widest) < BRANCHES_MAX);
        prop_assert_eq!(state, expected);
    }

    #[test]
    fn honest_authors_read_as_a_plain_model_of_their_updates(
        acts in prop::collection::vec(act(false), 1..=ACTS),
        order in arrival_order(ACTS),
    ) {
        let mut registers = BTreeMap::new();
        let mut counters = BTreeMap::<(String, usize), i128>::new();
        let mut sets = BTreeMap::<(String, usize), BTreeSet<String>>::new();
        for act in &acts {
            for Update { key, action } in act.updates(false) {
                match action {
                    Action::Set(value) | Action::Measure(value, _) => drop(registers.insert((key, act.author), (act.time, value))),
                    Action::Add(amount) => *counters.entry((key, act.author)).or_default() += i128::from(amount),
                    Action::Insert(it) => drop(sets.entry((key, act.author)).or_default().insert(it)),
                    Action::Remove(it) => drop(sets.entry((key, act.author)).or_default().remove(&it)),
                    Action::Mark(_) => {}
                    Action::Vacate => unreachable!("none is drawn"),
                    Action::Delete => {
                        let own = (key, act.author);
                        drop((registers.remove(&own), counters.remove(&own), sets.remove(&own)));
                    }
                }
            }
        }
        let mut writes: Vec<_> = registers.into_iter().collect();
        writes.sort_by_key(|((_, author), (time, _))| (*time, *author));
        let mut expected = BTreeMap::new();
        expected.extend(writes.into_iter().map(|((key, _), (_, it))| (key, Content::Register(it))));
        for (key, _) in counters.keys() {
            let totals = counters.iter().filter(|((it, _), _)| it == key).map(|(_, total)| total);
            expected.insert(key.clone(), Content::Counter(totals.sum()));
        }
        for (key, _) in sets.keys() {
            let parts = sets.iter().filter(|((it, _), _)| it == key);
            let elements: BTreeSet<_> = parts.flat_map(|(_, part)| part.clone()).collect();
            expected.insert(key.clone(), Content::Set(elements.into_iter().collect()));
        }

        let signed = sign_all(&acts, false);
        let ((_, readings), _) = state_after(order.iter().filter_map(|&at| signed.get(at)));
        let read: BTreeMap<_, _> = readings.into_iter().map(|it| (it.key, it.content)).collect();
        prop_assert_eq!(read, expected);
    }

    #[test]
    fn a_patch_leads_to_the_signed_snapshot_from_its_footing_and_from_all_on_the_way(
        acts in prop::collection::vec(act(false), 1..=ACTS),
        from: Index,
    ) {
        let snapshots = snapshots_of_last_author(&acts);
        let (last, earlier) = snapshots.split_last().unwrap();
        let from = from.index(snapshots.len());
        let footing = from.checked_sub(1).map(|at| earlier[at].footing());
        let patch = Patch::to(last, footing).unwrap().into();
        for base in &earlier[from.saturating_sub(1)..] {
            let mut holding = Holding::default();
            holding.admit(base, None);
            let base = holding.base_for(&patch).unwrap();
            let reached = patch.take(Owner::Checked, base, &mut Effort::unbounded()).unwrap();
            prop_assert_eq!(reached.seal, last.seal);
        }
    }

    #[test]
    fn a_patch_with_any_byte_changed_leads_to_nothing_else_that_was_signed(
        acts in prop::collection::vec(act(false), 1..=ACTS),
        at: Index,
        flip in 1..=255u8,
    ) {
        let snapshots = snapshots_of_last_author(&acts);
        let (first, last) = (&snapshots[0], snapshots.last().unwrap());
        let mut patch = Patch::to(last, Some(first.footing())).unwrap();
        *at.get_mut(&mut patch.changes) ^= flip;
        if let Ok(snapshot) = patch.apply(Owner::Checked, first.contribution(), &mut Effort::unbounded()) {
            let readings = |snapshot: Arc<Snapshot>| {
                let mut holding = Holding::default();
                holding.admit(&snapshot, None);
                View::of(Arc::new(trial::genesis(&[1; 3]).roster()), [&holding]).scan("", "", 99)
            };
            let is_signed = snapshot.seal == last.seal;
            let (theirs, ours) = (readings(Arc::new(snapshot)), readings(last.clone()));
            prop_assert!(!is_signed || theirs == ours);
        }
    }

    #[test]
    fn a_run_with_any_byte_changed_is_refused_without_a_panic(
        acts in prop::collection::vec(act(false), 1..8),
        at: Index,
        flip in 1..=255u8,
    ) {
        let signed = sign_all(&acts, false);
        let (last, earlier) = signed.split_last().unwrap();
        let mut holding = Holding::default();
        for it in earlier.iter().filter(|it| it.snapshot.author == last.snapshot.author) {
            deliver(&mut holding, it);
        }
        let mut run = last.run.clone();
        *at.get_mut(&mut run.batches) ^= flip;
        if let Ok(snapshot) = run.fold(Owner::Checked, holding.base_of(&run).unwrap(), &mut Effort::unbounded()) {
            prop_assert_ne!(snapshot.seal.content, last.snapshot.seal.content);
        }
    }
}
