//! What a node holds of one author: the snapshots that no other supersedes.
//!
//! One snapshot supersedes another if its version vector takes in all of the other's, and the
//! greater hash breaks a tie. That is a partial order whatever the author signs, so the set of
//! greatest snapshots does not depend on the order in which they came, and a fork needs no special
//! case. Nearly always there is just one. An author that lost its disk has two *branches* until it
//! has the lost one back and absorbs it, and readers join them meanwhile. Each key that the author has signed
//! with has branches of its own, which those of an earlier key can neither supersede nor crowd out.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, LazyLock, OnceLock};

use tidewatch_fleet::{Equivocation, Evidence, Hash, MemberId, PublicKey};

use super::Flaw;
use super::contribution::Contribution;
use super::delta::Delta;
use super::dictionary::Owner;
use super::facts::Facts;
use super::page::{Page, PageId};
use super::patch::Footing;
use super::run::Run;
use super::snapshot::{Manifest, Mark, Seal, Snapshot};
use super::trail::Trail;
use super::vector::{KeyId, Place, VersionVector};

/// For each signing key, of any size. Past it the longest version vectors are kept.
pub const BRANCHES_MAX: usize = 8;

/// Of the rest so many are kept too, if they are small.
pub const SMALL_BRANCHES_MAX: usize = 56;
const SMALL_BRANCH_BYTES: usize = 128 << 10;

/// Those that are crowded out are *set aside* until their author has joined the others, the longest first. Each
/// counts as at least a small part of this, which bounds their number.
const ASIDE_BYTES_MAX: usize = 16 << 20;
const ASIDE_BYTES_EACH_MIN: usize = ASIDE_BYTES_MAX / 256;

/// The ends of so many dropped branches are remembered. The last is then one that no snapshot can reach.
const DROPPED_MAX: usize = 256;

/// Of one author under all its keys.
pub const MARKS_MAX: usize = 32 * BRANCHES_MAX;

/// Recent runs are kept while they cost no more than a patch of every cell, within these bounds.
const TAIL_BYTES_MIN: usize = 4 << 10;
const TAIL_BYTES_MAX: usize = 256 << 10;
/// And always this many, for subscribers that have yet to be pushed them.
const TAIL_RUNS_MIN: usize = 3;

static NOTHING: LazyLock<Contribution> = LazyLock::new(Contribution::default);

#[derive(Debug, Default)]
pub struct Holding {
    branches: Vec<Arc<Snapshot>>,
    aside: Vec<Arc<Snapshot>>,
    dropped: Vec<Place>,
    tail: VecDeque<Recent>,
    tail_bytes: usize,
    has_long_tail: bool,
    /// Worked out when a reader first needs them, and shared with views.
    pub(crate) facts: Arc<OnceLock<Facts>>,
}

/// A run with the hashes of the snapshots at its ends. Across a fork, places would mislead.
#[derive(Debug)]
struct Recent {
    run: Arc<Run>,
    from: Option<Hash>,
    to: Seal,
    trail: Trail,
}

impl Holding {
    /// By signing key, in an order that is the same on every node.
    pub fn branches(&self) -> &[Arc<Snapshot>] {
        &self.branches
    }

    /// No reader is shown them, and no neighbour told of them.
    pub fn aside(&self) -> &[Arc<Snapshot>] {
        &self.aside
    }

    /// Where the branches ended that were given up, and that no snapshot has since brought back.
    pub fn dropped(&self) -> &[Place] {
        &self.dropped
    }

    pub fn note_dropped(&mut self, end: Place) {
        if self.dropped.len() >= DROPPED_MAX {
            self.dropped[DROPPED_MAX - 1].sequence = u64::MAX;
        } else if !self.dropped.contains(&end) && !self.covers_under_any_key(end) {
            self.dropped.push(end);
        }
    }

    /// Whether a batch is held, perhaps in a stream of another signing key (see `replica::left_out`).
    pub fn covers_under_any_key(&self, place: Place) -> bool {
        let mut held = self.branches.iter().flat_map(|it| it.vector().places());
        held.any(|it| {
            place.key().stream(it.start.0) == place.start && it.sequence >= place.sequence
        })
    }

    /// One that was set aside, and for which there is now room.
    pub fn take_back(&mut self) -> Option<Arc<Snapshot>> {
        let fits = |it: &Arc<Snapshot>| self.branches_near(it.seal.place).count() < BRANCHES_MAX;
        self.aside.iter().position(fits).map(|at| self.aside.remove(at))
    }

    /// Those that the stream of `place` can have grown from.
    pub fn branches_near(&self, place: Place) -> impl DoubleEndedIterator<Item = &Arc<Snapshot>> {
        self.branches.iter().filter(move |branch| branch.key() == place.key())
    }

    /// `keys` are all that its author has signed with, the oldest first.
    pub fn facts(&self, keys: &[KeyId]) -> &Facts {
        let branches = || Vec::from_iter(self.branches.iter().map(|it| &it.contribution));
        self.facts.get_or_init(|| Facts::of(&branches(), keys))
    }

    pub fn marks(&self) -> Vec<Mark> {
        self.branches.iter().map(|branch| branch.mark()).collect()
    }

    pub fn footings(&self) -> Vec<Footing> {
        self.branches.iter().map(|branch| branch.footing()).collect()
    }

    /// For a node's own runs, of which there is one for every flush.
    pub fn keep_a_long_tail(&mut self) {
        self.has_long_tail = true;
    }

    pub fn covers(&self, place: Place) -> bool {
        self.branches.iter().any(|branch| branch.vector().covers(place))
    }

    /// Whether a snapshot with this version vector and hash would add nothing.
    pub fn supersedes(&self, vector: &VersionVector, content: Hash) -> bool {
        self.branches.iter().any(|held| supersedes(held, vector, content))
    }

    /// The seal for a place, if that is current or recent.
    pub fn seal_at(&self, place: Place) -> Option<Seal> {
        let current = self.branches.iter().map(|branch| branch.seal);
        current.chain(self.tail.iter().rev().map(|it| it.to)).find(|seal| seal.place == place)
    }

    /// Holds a seal, in a stream of this `author`'s `key`, against what is known of its place. The
    /// evidence holds unless `seal` is forged.
    pub fn cross_examine(&self, author: MemberId, key: PublicKey, seal: &Seal) -> Option<Evidence> {
        if let Some(ours) = self.seal_at(seal.place) {
            let [first, second] = [&ours, seal].map(|seal| seal.signed_claim(author));
            return (first.claim != second.claim)
                .then(|| Equivocation { key, first, second }.into());
        }
        let Recent { run, to, trail, .. } =
            self.tail.iter().find(|it| it.trail.contradicts(&it.run, seal))?;
        Some(Evidence::Chain(trail.fork(run, key, seal, to)?.into()))
    }

    /// Whether it has passed a place, and has nothing left in memory to hold a seal for it against.
    pub fn has_forgotten(&self, place: Place) -> bool {
        let passes = |it: &Recent| it.run.start == place.start && it.run.follows(place);
        self.covers(place) && self.seal_at(place).is_none() && !self.tail.iter().any(passes)
    }

    pub fn holds(&self, mark: &Mark) -> bool {
        self.branches.iter().any(|ours| mark.names(ours.seal.content))
    }

    /// Which of a neighbour's branches, given by their marks, may hold something that we don't.
    ///
    /// A mark does not show a version vector, so we pass over one that a branch which only we hold
    /// *seems* to supersede, by reaching its place and outranking it. With a liar's that may be
    /// wrong. But of the branches that two nodes don't share, the highest in rank is never passed
    /// over, and nothing that they hold supersedes it. So they come to share it, and then the next.
    pub fn lacking(&self, theirs: &[Mark]) -> Option<Place> {
        let is_theirs = |ours: &Snapshot| theirs.iter().any(|mark| mark.names(ours.seal.content));
        let seems_superseded = |mark: &Mark| {
            let mut only_ours = self.branches.iter().filter(|ours| !is_theirs(ours));
            only_ours.any(|it| it.vector().covers(mark.place) && it.mark().rank() > mark.rank())
        };
        let is_disputed =
            |mark: &Mark| self.seal_at(mark.place).is_some_and(|seal| !mark.names(seal.content));
        let mut unheld = theirs.iter().filter(|mark| !self.holds(mark));
        unheld.find(|mark| is_disputed(mark) || !seems_superseded(mark)).map(|mark| mark.place)
    }

    /// What `run` can be folded into.
    pub fn base_of(&self, run: &Run) -> Option<&Contribution> {
        let held = self.branches.iter().find(|branch| run.follows(branch.seal.place));
        held.map(|branch| &branch.contribution).or(run.base().is_none().then_some(&*NOTHING))
    }

    pub fn base_for(&self, delta: &Delta) -> Option<&Contribution> {
        let patch = match delta {
            Delta::Run(run) => return self.base_of(run),
            Delta::Patch(patch) => patch,
        };
        let held = self.branches.iter().find(|branch| patch.follows(branch.seal.place));
        let held = held.map(|branch| &branch.contribution);
        if patch.base.is_none() { Some(&NOTHING) } else { held }
    }

    pub fn pages(&self) -> BTreeMap<PageId, Page> {
        let pages = self.branches.iter().flat_map(|branch| branch.contribution.pages());
        pages.map(|page| (page.id(), page.clone())).collect()
    }

    pub fn assemble(
        &self,
        owner: Owner,
        manifest: &Manifest,
        pages: &BTreeMap<PageId, Page>,
    ) -> Result<Snapshot, Flaw> {
        let known = self.branches.first().map_or(&*NOTHING, |branch| &branch.contribution);
        manifest.assemble(owner, pages, &known.keys)
    }

    /// Takes in a snapshot whose signature holds, with the run that led to it if one did.
    /// Gives the branches that it replaced, or nothing if it adds nothing.
    pub fn admit(
        &mut self,
        snapshot: &Arc<Snapshot>,
        run: Option<&Arc<Run>>,
    ) -> Option<Vec<Arc<Snapshot>>> {
        if self.supersedes(snapshot.vector(), snapshot.seal.content) {
            return None;
        }
        let superseded =
            |old: &mut Arc<Snapshot>| supersedes(snapshot, old.vector(), old.seal.content);
        let mut replaced: Vec<_> = self.branches.extract_if(.., superseded).collect();
        let is_sole_heir = |old: &[Arc<Snapshot>]| matches!(old, [old] if self.branches.is_empty() && snapshot.contribution.has_the_facts_of(&old.contribution));
        if self.facts.get().is_none() || !is_sole_heir(&replaced) {
            self.facts = Arc::default();
        }
        self.branches.push(snapshot.clone());
        self.branches.sort_by_key(|it| (it.key(), Reverse(it.mark().rank())));
        self.aside.retain(|old| !supersedes(snapshot, old.vector(), old.seal.content));
        if self.branches.len() > BRANCHES_MAX {
            replaced.extend(self.shed());
            if replaced.iter().any(|it| Arc::ptr_eq(it, snapshot)) {
                return None;
            }
        }
        let dropped = std::mem::take(&mut self.dropped).into_iter();
        self.dropped = dropped.filter(|&it| !self.covers_under_any_key(it)).collect();
        if let Some(run) = run {
            let base = replaced.iter().find(|old| run.follows(old.seal.place));
            let (from, to) = (base.map(|old| old.seal.content), snapshot.seal);
            let trail = Trail::new(run, base.map(|base| &**base));
            self.tail.push_back(Recent { run: run.clone(), from, to, trail });
            self.tail_bytes += run.bytes();
            let bytes_max =
                (snapshot.contribution.cell_bytes() / 2).clamp(TAIL_BYTES_MIN, TAIL_BYTES_MAX);
            let bytes_max = if self.has_long_tail { TAIL_BYTES_MAX } else { bytes_max };
            while self.tail_bytes > bytes_max
                && self.tail.len() > TAIL_RUNS_MIN
                && let Some(oldest) = self.tail.pop_front()
            {
                self.tail_bytes -= oldest.run.bytes();
            }
        }
        Some(replaced)
    }

    /// Takes out the branches for which there is no room. Which those are does not depend on their order of arrival.
    fn shed(&mut self) -> Vec<Arc<Snapshot>> {
        let by_key = self.branches.chunk_by(|a, b| a.key() == b.key());
        let surplus = by_key.flat_map(|it| it.iter().skip(BRANCHES_MAX)).cloned();
        let (mut small, mut shed): (Vec<_>, Vec<_>) =
            surplus.partition(|it| bytes_of(it) <= SMALL_BRANCH_BYTES);
        small.sort_by_key(|it| Reverse(it.mark().rank()));
        shed.extend(small.into_iter().skip(SMALL_BRANCHES_MAX));
        self.branches.retain(|it| !shed.iter().any(|shed| Arc::ptr_eq(it, shed)));
        shed.iter().for_each(|it| self.set_aside(it));
        shed
    }

    fn set_aside(&mut self, branch: &Arc<Snapshot>) {
        if self.aside.iter().any(|it| supersedes(it, branch.vector(), branch.seal.content)) {
            return;
        }
        self.aside.push(branch.clone());
        self.aside.sort_by_cached_key(|it| Reverse(it.mark().rank()));
        let mut room = ASIDE_BYTES_MAX;
        let surplus = self.aside.extract_if(.., |it| {
            let left = room.checked_sub(bytes_of(it).max(ASIDE_BYTES_EACH_MIN));
            left.inspect(|&left| room = left).is_none()
        });
        Vec::from_iter(surplus).iter().for_each(|it| self.note_dropped(it.seal.place));
    }

    /// Gives the branch with this hash, which is then no longer held.
    pub fn discard(&mut self, content: Hash) -> Option<Arc<Snapshot>> {
        (self.tail, self.tail_bytes, self.facts) = Default::default();
        self.branches.extract_if(.., |branch| branch.seal.content == content).next()
    }

    /// The recent runs that lead to `branch` from any of the snapshots `held`, oldest first.
    pub fn runs_to(&self, branch: &Snapshot, held: &[Place]) -> Option<Vec<&Run>> {
        let (mut runs, mut needed) = (Vec::new(), branch.seal.content);
        for Recent { run, from, to, .. } in self.tail.iter().rev() {
            if to.content != needed {
                continue;
            }
            runs.push(&**run);
            if run.base().is_none() || held.iter().any(|&place| run.follows(place)) {
                return Some(runs.into_iter().rev().collect());
            }
            needed = (*from)?;
        }
        None
    }
}

fn bytes_of(branch: &Snapshot) -> usize {
    let pages: usize = branch.contribution.pages().map(|it| it.bytes().len()).sum();
    pages.max(branch.contribution.keys.bytes()) + size_of_val(branch.vector().places())
}

fn supersedes(snapshot: &Snapshot, vector: &VersionVector, content: Hash) -> bool {
    snapshot.vector().covers_all(vector)
        && (snapshot.seal.content >= content || !vector.covers_all(snapshot.vector()))
}
