//! A lying author's observed state, in each of its three forms: runs, patches and pages.
//!
//! A node reads most of these only in answer to its own requests, which a fuzzer of messages
//! seldom gets it to make. So here they go straight to the code that reads them.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewatch_fleet::{Timestamp, codec, trial};
use tidewatch_observed::state::contribution::Contribution;
use tidewatch_observed::state::delta::Delta;
use tidewatch_observed::state::dictionary::Owner;
use tidewatch_observed::state::effort::Effort;
use tidewatch_observed::state::holding::Holding;
use tidewatch_observed::state::page::{Page, PageId};
use tidewatch_observed::state::patch::Patch;
use tidewatch_observed::state::run::Run;
use tidewatch_observed::state::snapshot::{Manifest, Snapshot};
use tidewatch_observed::state::vector;
use tidewatch_observed::{View, compose};

use crate::rehearsal::{BLANK, LIAR, REHEARSAL, updates};
use crate::{join, split};

const NAME: &str = "p004";
const OWNER: Owner = Owner::Named(NAME);
const FRAMES_MAX: usize = 12;
const EFFORT_MAX: usize = 20_000_000;

/// Each frame is a delta, or a manifest with the bytes of its key pages and its cell pages.
type Paged = (Manifest, Vec<Vec<u8>>, Vec<Vec<u8>>);

/// What one node takes as a delta, another must take as pages, or the two would never converge.
pub fn run(input: &[u8]) {
    let mut holding = Holding::default();
    for frame in split(input).take(FRAMES_MAX) {
        let Some(snapshot) = by_delta(frame, &holding).or_else(|| by_pages(frame, &holding)) else {
            continue;
        };
        let pages = snapshot.contribution().pages().map(|page| (page.id(), page.clone())).collect();
        let fetched = Holding::default().assemble(OWNER, &snapshot.manifest(), &pages);
        assert_eq!(fetched.map(|it| it.seal), Ok(snapshot.seal));
        for held in holding.branches() {
            if let Some(patch) = Patch::to(&snapshot, Some(held.footing())) {
                let _ = patch.apply(OWNER, held.contribution(), &mut Effort::up_to(EFFORT_MAX));
            }
        }
        holding.admit(&Arc::new(snapshot), None);
    }
    let view = View::of(Arc::new(REHEARSAL.genesis.roster()), [&holding]);
    let _ = (view.digest(), view.scan("", "", 64));
}

fn by_delta(frame: &[u8], holding: &Holding) -> Option<Snapshot> {
    let delta: Delta = codec::decode(frame).ok()?;
    delta.take(OWNER, holding.base_for(&delta)?, &mut Effort::up_to(EFFORT_MAX)).ok()
}

/// A liar names its pages by their true hashes, which a fuzzer could not work out.
fn by_pages(frame: &[u8], holding: &Holding) -> Option<Snapshot> {
    let (manifest, keys, cells): Paged = codec::decode(frame).ok()?;
    let mut pages = BTreeMap::new();
    let [keys, cells] = [keys, cells].map(|all| -> Vec<PageId> {
        let all = all.iter().map(|bytes| Page::new(bytes));
        all.map(|page| pages.entry(page.id()).or_insert(page).id()).collect()
    });
    holding.assemble(OWNER, &Manifest { keys, cells, ..manifest }, &pages).ok()
}

/// An honest stream under the liar's name, with the snapshot after each run.
pub(crate) fn stream(number: u64) -> Vec<(Run, Snapshot)> {
    let start = vector::stream(&trial::member_key(LIAR.index()).public(), number);
    let mut base = Contribution::default();
    let next = |after: u64| {
        let (time, updates) = (Timestamp(after + 1), updates(after as u32 * 20));
        let batch = compose((LIAR, NAME), &base, time, &updates, |_| Vec::new());
        let (batches, signature) = (batch.expect("the keys are shared").pack(), BLANK);
        let run = Run { author: LIAR, start, after, count: 1, parent: None, batches, signature };
        let snapshot = run.fold(OWNER, &base, &mut Effort::unbounded()).expect("it is honest");
        base = snapshot.contribution().clone();
        (run, snapshot)
    };
    (0..3).map(next).collect()
}

pub fn seeds() -> Vec<Vec<u8>> {
    let (one, other) = (stream(1), stream(2));
    let run = |(run, _): &(Run, _)| codec::encode(&Delta::from(run.clone()));
    let patch = |to, footing| codec::encode(&Delta::from(Patch::to(to, footing).expect("it grew")));
    let paged = |snapshot: &Snapshot| {
        let manifest = snapshot.manifest();
        let mut keys: Vec<_> = snapshot.contribution().pages().map(Page::bytes).collect();
        let cells = keys.split_off(manifest.keys.len());
        codec::encode(&(Manifest { keys: Vec::new(), cells: Vec::new(), ..manifest }, keys, cells))
    };
    vec![
        join(&one.iter().map(run).collect::<Vec<_>>()),
        join(&[run(&one[0]), patch(&one[2].1, Some(one[0].1.footing()))]),
        join(&[patch(&one[1].1, None), run(&one[2]), paged(&other[2].1)]),
        join(&[paged(&one[0].1), run(&one[1]), patch(&one[2].1, Some(one[1].1.footing()))]),
    ]
}
