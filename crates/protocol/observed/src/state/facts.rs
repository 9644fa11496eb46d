//! What a member signs about itself, in keys that no client can name, and what follows from that.
//!
//! - Which starts came before each of its own (see `lineage`).
//! - How much had come of those that ran in other folders (see `meetings`).
//! - That it has forgotten some traces. Its *horizon* says what it held then, so an entry that turns up
//!   later may be one that they had taken, and is in doubt.
//! - A *receipt* for each batch that had an idempotency key. Two for one request show a *repeat*.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use tidewatch_fleet::{IncarnationId, Timestamp};

use super::Flaw;
use super::cell;
use super::contribution::Contribution;
use super::entry::{self, Body, Entry, Total};
use super::holding::BRANCHES_MAX;
use super::lineage::Lineage;
use super::meetings::{MET, Meetings};
use super::pack::{Pack, Unpack};
use super::vector::{KeyId, Place, VersionVector};
use crate::format8;

/// No member's name begins so.
pub const HIDDEN: &str = "#";
pub const AFTER_HIDDEN: &str = "$";
pub const STARTS: &str = "#starts";
pub const HORIZONS: &str = "#horizons";
pub const REPEATS: &str = "#repeats";
/// The batches that count in the place of a repeat, though they were sent after it, or that may have one which is forgotten.
pub const RETRIES: &str = "#retries";
/// Beside the note of a repeat, if the batch that counts instead is on another branch: the places of the two.
pub const PAIRS: &str = "#pairs";

/// An honest member has a few, and one more for each lost disk that came back too late.
const HORIZONS_MAX: usize = 64;

pub fn is_hidden(key: &str) -> bool {
    key.starts_with(HIDDEN)
}

/// A hash of a batch's token, idempotency key and updates.
pub type Request = u64;

/// What a batch added to each key since it last deleted that, by the key's digest. None if it had no room to say.
pub type Adds = Option<Vec<(u64, i64)>>;

#[derive(Debug, Clone, PartialEq)]
pub enum Fact {
    /// These starts had ended before this one began.
    After(Vec<IncarnationId>),
    Horizon(Horizon),
    Receipt(Request, Adds),
    /// This batch repeats another. It is noted when the two receipts meet, so as to outlast them.
    Repeat(Place, Adds),
}

#[derive(Debug, Clone, PartialEq)]
pub struct Horizon {
    /// With none, it stands for what starts of format 8 forgot, in any key.
    pub buckets: Buckets,
    /// The last batch of each stream, in order.
    pub held: Vec<Place>,
}

impl Horizon {
    fn is_of_format_8(&self) -> bool {
        self.buckets == Buckets::default()
    }

    /// Those in which it can raise a doubt.
    pub fn reach(&self) -> Buckets {
        if self.is_of_format_8() { Buckets::ALL } else { self.buckets }
    }
}

/// Keys fall into 256 buckets, so that one which is deleted leaves nothing of its own.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Buckets([u8; 32]);

impl Buckets {
    pub const ALL: Buckets = Buckets([u8::MAX; 32]);

    pub fn of(key: &str) -> Buckets {
        let (mut buckets, at) = (Buckets::default(), entry::digest(key) as u8);
        buckets.0[usize::from(at / 8)] = 1 << (at % 8);
        buckets
    }

    pub fn with(self, other: Buckets) -> Buckets {
        Buckets(std::array::from_fn(|at| self.0[at] | other.0[at]))
    }

    pub fn meets(self, other: Buckets) -> bool {
        self.0.iter().zip(other.0).any(|(ours, theirs)| ours & theirs != 0)
    }

    pub fn has(self, other: Buckets) -> bool {
        self.with(other) == self
    }
}

/// Receipts take turns in the keys of a ring. Batches that add are the worst to repeat, and a new disk's
/// first are the likeliest to be repeats, so others can't push either out.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Ring {
    First,
    Adding,
    Other,
}

impl Ring {
    pub const ALL: [Ring; 3] = [Ring::First, Ring::Adding, Ring::Other];

    /// A node that returns from a cut fetches about 20 bytes for each, of every author.
    pub fn size(self) -> usize {
        if self == Ring::Adding { 256 } else { 64 }
    }

    pub fn keys(self) -> impl Iterator<Item = String> {
        let letter = ['f', 'a', 'o'][self as usize];
        (0..self.size()).map(move |at| format!("{HIDDEN}{letter}{at}"))
    }
}

const AFTER: u8 = 0;
const HORIZON: u8 = 1;
const RECEIPT: u8 = 2;
const REPEAT: u8 = 3;

impl Fact {
    /// The batch of which it speaks, if it was added at `place`.
    pub fn about(&self, place: Place) -> Place {
        if let Fact::Repeat(repeat, _) = self { *repeat } else { place }
    }

    pub(super) fn pack(&self, to: &mut Vec<u8>) {
        let pack_adds = |adds: &Adds, to: &mut Vec<u8>| {
            to.uint(adds.as_ref().map_or(0, |it| it.len() as u64 + 1));
            for (key, amount) in adds.iter().flatten() {
                to.extend(key.to_le_bytes());
                to.int(*amount);
            }
        };
        match self {
            Fact::After(starts) => {
                to.push(AFTER);
                to.list(starts, |start, to| to.extend(start.0.to_le_bytes()));
            }
            Fact::Horizon(Horizon { buckets, held }) => {
                to.push(HORIZON);
                to.extend(buckets.0);
                to.list(held, Place::pack);
            }
            Fact::Receipt(request, adds) => {
                to.push(RECEIPT);
                to.extend(request.to_le_bytes());
                pack_adds(adds, to);
            }
            Fact::Repeat(place, adds) => {
                to.push(REPEAT);
                place.pack(to);
                pack_adds(adds, to);
            }
        }
    }

    pub(super) fn unpack(from: &mut Unpack) -> Result<Fact, Flaw> {
        let adds = |from: &mut Unpack| {
            let count = from.uint()?.checked_sub(1);
            count.map(|it| from.items(it, |from| Ok((from.word()?, from.int()?)))).transpose()
        };
        Ok(match from.byte()? {
            AFTER => Fact::After(from.list(|from| from.word().map(IncarnationId))?),
            HORIZON => {
                let (buckets, held) = (Buckets(from.array()?), from.list(Place::unpack)?);
                let held = Some(held).filter(|it| it.is_sorted()).ok_or(Flaw::Malformed)?;
                Fact::Horizon(Horizon { buckets, held })
            }
            RECEIPT => Fact::Receipt(from.word()?, adds(from)?),
            REPEAT => Fact::Repeat(Place::unpack(from)?, adds(from)?),
            _ => return Err(Flaw::Malformed),
        })
    }
}

/// The facts under one key, each with where and when it was added.
pub fn under(branches: &[&Contribution], key: &str) -> Vec<(Place, Timestamp, Fact)> {
    let fact = |Entry { dot, time, body }| match body {
        Body::Fact(fact) => Some((dot.place, time, *fact)),
        _ => None,
    };
    cell::join(branches, key).into_iter().filter_map(fact).collect()
}

/// By start, those that it has named. One of format 8 is absent.
pub fn named(branches: &[&Contribution]) -> BTreeMap<IncarnationId, Vec<IncarnationId>> {
    let mut named = BTreeMap::<_, Vec<_>>::new();
    for (place, _, fact) in under(branches, STARTS) {
        if let Fact::After(starts) = fact {
            named.entry(place.start).or_default().extend(starts);
        }
    }
    named
}

impl Contribution {
    /// Whether all of it was written in format 8.
    pub(crate) fn is_of_format_8(&self) -> bool {
        !self.vector.places().is_empty() && self.keys.slot(STARTS).is_none()
    }

    /// Whether, each being alone, the two have the same [`Facts`].
    pub(crate) fn has_the_facts_of(&self, other: &Contribution) -> bool {
        let is_same = |key| self.packed_cell(key) == other.packed_cell(key);
        self.vector.has_the_streams_of(&other.vector)
            && [STARTS, HORIZONS, REPEATS, RETRIES, PAIRS, MET].into_iter().all(is_same)
    }
}

/// A function of one member's branches, and of nothing else.
#[derive(Debug, Default)]
pub struct Facts {
    pub lineage: Lineage,
    meetings: Meetings,
    horizons: Vec<(Place, Horizon)>,
    /// Each with whether it is known what that added.
    repeats: BTreeMap<Place, bool>,
    /// Those of them whose adds are left out, since the batch that counts instead is held.
    replaced: BTreeSet<Place>,
    /// By the key's digest and the repeat.
    added_again: BTreeMap<(u64, Place), i64>,
    /// The same for retries.
    retried: BTreeMap<(u64, Place), i64>,
    /// See [`unreceipted`].
    unreceipted: Vec<[VersionVector; 2]>,
}

impl Facts {
    /// `keys` are the member's signing keys, the oldest first.
    pub fn of(branches: &[&Contribution], keys: &[KeyId]) -> Facts {
        let held = branches.iter().flat_map(|it| it.vector.starts());
        let lineage = Lineage::of(keys, held, &named(branches));
        let horizons = under(branches, HORIZONS).into_iter().filter_map(|it| match it {
            (place, _, Fact::Horizon(horizon)) => Some((place, horizon)),
            _ => None,
        });
        let mut horizons = Vec::from_iter(horizons);
        horizons.sort_by_key(|it| Reverse(lineage.turn(it.0.start)));
        horizons.truncate(HORIZONS_MAX);

        let seniority = |place: Place| lineage.seniority(place.start);
        let noted = |key| {
            under(branches, key).into_iter().filter_map(|it| match it {
                (by, _, Fact::Repeat(it, adds)) if seniority(it) <= seniority(by) => {
                    Some((by, it, adds))
                }
                _ => None,
            })
        };
        // Within one branch they were noted as they met.
        let met =
            if branches.len() > 1 { repeats(receipts(branches), &lineage) } else { Vec::new() };
        let (mut repeats, mut added_again) = (BTreeMap::new(), BTreeMap::new());
        let (alone, mut replaced) = (half_pairs(branches), BTreeSet::new());
        let signed = noted(REPEATS).map(|(by, it, adds)| (it, adds, !alone.contains(&(by, it))));
        let met = met.into_iter().map(|it| (it.place, it.adds, true));
        for (place, adds, is_replaced) in signed.chain(met) {
            *repeats.entry(place).or_default() |= adds.is_some();
            if is_replaced {
                replaced.insert(place);
                added_again.extend(adds.into_iter().flatten().map(|it| ((it.0, place), it.1)));
            }
        }
        let retried = noted(RETRIES).flat_map(|(_, place, adds)| {
            adds.into_iter().flatten().map(move |it| ((it.0, place), it.1))
        });
        let (retried, meetings) = (retried.collect(), Meetings::of(branches));
        let unreceipted = unreceipted(branches);
        Facts { lineage, meetings, horizons, repeats, replaced, added_again, retried, unreceipted }
    }

    /// Whether the batch at `a` is known to have been written before that at `b`.
    pub fn is_before(&self, a: Place, b: Place) -> bool {
        self.lineage.is_before(a, b) && !self.meetings.leave_open(a, b, &self.lineage)
    }

    /// Those whose adds do not count.
    pub fn repeats(&self) -> impl Iterator<Item = Place> {
        self.replaced.iter().copied()
    }

    pub fn is_replaced(&self, place: Place) -> bool {
        self.replaced.contains(&place)
    }

    pub fn is_repeat(&self, place: Place) -> bool {
        self.repeats.contains_key(&place)
    }

    /// What is left of a `total` of `key` without its repeats, and whether that is certain.
    pub fn amount(&self, key: &str, total: &Total) -> (i128, bool) {
        let (first, last) = (Place { sequence: total.first, ..total.through }, total.through);
        if self.repeats.is_empty() || first > last {
            return (total.amount.into(), true);
        }
        let again =
            self.added_again.range((entry::digest(key), first)..=(entry::digest(key), last));
        let again: i128 = again.map(|(_, &amount)| i128::from(amount)).sum();
        (i128::from(total.amount) - again, self.repeats.range(first..=last).all(|it| *it.1))
    }

    /// Whether a retry counts in one of the `totals` that are left of `key`, though its first try may have been deleted.
    pub fn may_bring_back(&self, key: &str, totals: &[&Total]) -> bool {
        if self.retried.is_empty() {
            return false;
        }
        let (key, mut surplus) = (entry::digest(key), BTreeMap::<i64, i64>::new());
        for total in totals.iter().filter(|it| it.first <= it.through.sequence) {
            let span =
                (key, Place { sequence: total.first, ..total.through })..=(key, total.through);
            for (adds, step) in [(&self.retried, 1), (&self.added_again, -1)] {
                adds.range(span.clone()).for_each(|it| *surplus.entry(*it.1).or_default() += step);
            }
        }
        surplus.values().any(|&it| it > 0)
    }

    /// Whether one of these `totals` may repeat a batch of another, for all that their author has yet to look into it.
    pub fn may_count_twice(&self, totals: &[&Total]) -> bool {
        let has_its_own = |ours: &VersionVector, theirs: &VersionVector| {
            totals.iter().any(|it| ours.covers(it.through) && !theirs.covers(it.through))
        };
        self.unreceipted.iter().any(|[lost, new]| has_its_own(lost, new) && has_its_own(new, lost))
    }

    /// Tells of a place whether its member may have taken away what that wrote to `key`, and forgotten.
    pub fn lateness(&self, key: &str) -> impl Fn(Place) -> bool {
        let bucket = if self.horizons.is_empty() { Buckets::default() } else { Buckets::of(key) };
        let horizons = Vec::from_iter(self.horizons.iter().filter(|it| it.1.reach().has(bucket)));
        move |place| horizons.iter().any(|(at, horizon)| self.is_late(place, (*at, horizon)))
    }

    pub fn is_late(&self, place: Place, (at, horizon): (Place, &Horizon)) -> bool {
        let held = &horizon.held;
        let next = held.get(held.partition_point(|it| *it < place));
        at.start != place.start
            && next.is_none_or(|it| it.start != place.start)
            && !self.is_before(at, place)
            && !(horizon.is_of_format_8()
                && held.iter().all(|&it| self.lineage.is_before(it, place)))
    }
}

/// The pairs of branches under one key of which the first has overwritten receipts that the second never saw, and the
/// second has added with an idempotency key since they parted. Only their author knows whether it had a ticket.
fn unreceipted(branches: &[&Contribution]) -> Vec<[VersionVector; 2]> {
    let (mut pairs, branches) = (Vec::new(), &branches[..branches.len().min(BRANCHES_MAX)]);
    let places = |branch: &Contribution, ring: Ring| {
        let receipts = ring.keys().flat_map(|key| under(&[branch], &key));
        let adds =
            |it: &(_, _, Fact)| !matches!(&it.2, Fact::Receipt(_, Some(adds)) if adds.is_empty());
        Vec::from_iter(receipts.filter(adds).map(|it| it.0))
    };
    let key = |it: &Contribution| it.vector.places().last().map(|it| it.key());
    for &lost in branches.iter().filter(|_| branches.len() > 1) {
        let ring = places(lost, Ring::Adding);
        for &new in
            branches.iter().filter(|it| ring.len() >= Ring::Adding.size() && key(it) == key(lost))
        {
            let mut added = [Ring::First, Ring::Adding].into_iter().flat_map(|it| places(new, it));
            if !ring.iter().any(|&it| new.vector.covers(it))
                && added.any(|it| !lost.vector.covers(it))
            {
                pairs.push([lost.vector.clone(), new.vector.clone()]);
            }
        }
    }
    pairs
}

/// It has the form of a repeat's note, which every release can read, with the first's place for its one add.
pub fn pair(repeat: Place, first: Place) -> Fact {
    Fact::Repeat(repeat, Some(vec![(first.start.0, first.sequence.cast_signed())]))
}

/// The repeats whose firsts are not held, each after where its pair was signed.
fn half_pairs(branches: &[&Contribution]) -> BTreeSet<(Place, Place)> {
    let is_held = |&(start, sequence): &(u64, i64)| {
        let first = Place { start: IncarnationId(start), sequence: sequence.cast_unsigned() };
        branches.iter().any(|it| it.vector.covers(first))
    };
    let halves = under(branches, PAIRS).into_iter().filter_map(|(by, _, fact)| match fact {
        Fact::Repeat(repeat, Some(first)) if !first.iter().all(is_held) => Some((by, repeat)),
        _ => None,
    });
    halves.collect()
}

/// Those of a branch's receipts.
pub fn requests(branch: &Contribution) -> Vec<(Request, Place)> {
    receipts(&[branch]).into_iter().map(|(place, _, request, _)| (request, place)).collect()
}

/// The same, by the key that holds them.
pub fn requests_by_key(branch: &Contribution) -> BTreeMap<String, Vec<(Request, Place)>> {
    let requests = |all: Vec<Receipt>| all.into_iter().map(|it| (it.2, it.0)).collect();
    receipts_by_key(&[branch]).map(|(key, all)| (key, requests(all))).collect()
}

/// With where and when it was added.
pub type Receipt = (Place, Timestamp, Request, Adds);

pub fn receipts(branches: &[&Contribution]) -> Vec<Receipt> {
    receipts_by_key(branches).flat_map(|it| it.1).collect()
}

/// Format 8 kept a fingerprint, as a value in the same keys.
fn receipts_by_key(branches: &[&Contribution]) -> impl Iterator<Item = (String, Vec<Receipt>)> {
    let keys = Ring::ALL.into_iter().flat_map(|it| it.keys().map(move |key| (it, key)));
    keys.map(|(ring, key)| {
        let receipts = Vec::from_iter(cell::join(branches, &key).into_iter().filter_map(|it| {
            let (request, adds) = match it.body {
                Body::Fact(fact) => match *fact {
                    Fact::Receipt(request, adds) => (request, adds),
                    _ => return None,
                },
                Body::Value(old) => {
                    (format8::request(&old.value)?, (ring == Ring::Other).then(Vec::new))
                }
                _ => return None,
            };
            Some((it.dot.place, it.time, request, adds))
        }));
        (key, receipts)
    })
}

pub struct Repeat {
    pub place: Place,
    pub adds: Adds,
    /// The batch that counts instead.
    pub of: Place,
}

/// Of each request's receipts, all but one. That one ranks first wherever it is met, so never are all
/// taken for repeats. A later key's ranks first, so a thief's copy takes nothing from it.
pub fn repeats(receipts: Vec<Receipt>, lineage: &Lineage) -> Vec<Repeat> {
    let mut by_request = BTreeMap::<Request, BTreeMap<_, Adds>>::new();
    for (place, time, request, adds) in receipts {
        let rank = (Reverse(lineage.seniority(place.start)), time, Reverse(place));
        by_request.entry(request).or_default().insert(rank, adds);
    }
    let mut repeats = Vec::new();
    for mut same in by_request.into_values() {
        // Only one repeat borrows the first's adds, or a liar could have them copied without end.
        let Some(((.., Reverse(of)), mut firsts)) = same.pop_first() else { continue };
        for ((.., Reverse(place)), adds) in same {
            repeats.push(Repeat { place, adds: adds.or_else(|| firsts.take()), of });
        }
    }
    repeats
}
