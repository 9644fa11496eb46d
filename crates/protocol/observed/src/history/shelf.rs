//! The segments that a page is read from, and which of them it need not read.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::rc::Rc;

use tidewatch_fleet::{MemberId, Timestamp};

use super::Query;
use super::scan::Scan;
use super::stand::Stand;
use super::turns::Turns;
use crate::record::{self, Record};
use crate::state::dictionary::Owner;
use crate::state::effort::Effort;
use crate::state::vector::Place;

/// One that is being scanned, and the two after it.
const IN_MEMORY_MAX: usize = 3;
/// How many damaged segments in a row are looked back through.
const LOOK_BACK_MAX: usize = 8;

/// Each wanted author's branches.
type Stands = BTreeMap<MemberId, Vec<Stand>>;

pub struct Segment {
    pub records: Vec<Vec<u8>>,
    /// The snapshots that only restate what the segment before led to.
    pub opening: Range<usize>,
    stands: Rc<Stands>,
    /// As many are there as its first record says.
    is_sound: bool,
}

impl Segment {
    fn of(records: Vec<Vec<u8>>, query: &Query) -> Segment {
        let declared = record::opening_of(&records).map(|_| record::opening_snapshots(&records));
        let first = usize::from(declared.is_some());
        let (mut stands, mut count) = (Stands::new(), 0);
        for bytes in records.iter().skip(first).take(declared.unwrap_or(usize::MAX)) {
            let Some((Record::Snapshot(manifest), _)) = record::decode(bytes) else { break };
            if query.wants(manifest.author) && manifest.vector.validate().is_ok() {
                stands.entry(manifest.author).or_default().push(Stand::of_manifest(&manifest));
            }
            count += 1;
        }
        let is_sound = declared == Some(count);
        Segment { records, opening: first..first + count, stands: stands.into(), is_sound }
    }

    /// Whether damage may have taken a snapshot of `author`'s from its opening.
    fn may_lack(&self, author: MemberId) -> bool {
        !self.is_sound || !self.stands.contains_key(&author)
    }

    /// Whether its opening lacks some batch that `scan` has accounted for.
    pub fn opens_behind(&self, scan: &Scan) -> bool {
        scan.accounted().any(|(author, place)| {
            !self.stands.get(&author).into_iter().flatten().any(|it| it.vector.covers(place))
        })
    }

    /// Whether it has some batch that a `later` one's opening lacks.
    pub fn is_ahead_of(&self, later: &Segment, query: &Query) -> bool {
        let mut scan =
            Scan::new((query, Turns::default()), (Owner::Checked, Effort::unbounded()), &[]);
        self.recall(query, &mut scan);
        later.opens_behind(&scan)
    }

    /// Tells a later segment's scan what this one has accounted for.
    fn recall(&self, query: &Query, scan: &mut Scan) {
        let wanted = |it: &&Vec<u8>| record::author(it).is_some_and(|it| query.wants(it));
        self.records.iter().filter(wanted).for_each(|record| scan.assume(record));
    }

    pub fn opening(&self) -> &[Vec<u8>] {
        &self.records[self.opening.clone()]
    }
}

pub struct Shelf<'a, R> {
    query: &'a Query,
    turns: Turns<'a>,
    names: &'a [Timestamp],
    read: R,
    recent: VecDeque<(usize, Rc<Segment>)>,
    /// Of every segment that has been read. None if its opening is damaged.
    stands: BTreeMap<usize, Option<Rc<Stands>>>,
}

impl<'a, R: FnMut(Timestamp) -> Vec<Vec<u8>>> Shelf<'a, R> {
    pub fn new((query, turns): (&'a Query, Turns<'a>), names: &'a [Timestamp], read: R) -> Self {
        Shelf { query, turns, names, read, recent: VecDeque::new(), stands: BTreeMap::new() }
    }

    pub fn get(&mut self, at: usize) -> Rc<Segment> {
        if let Some((_, segment)) = self.recent.iter().find(|(held, _)| *held == at) {
            return segment.clone();
        }
        self.recent.truncate(IN_MEMORY_MAX - 1);
        let segment = Rc::new(Segment::of((self.read)(self.names[at]), self.query));
        // A twin's opening says nothing of what came just before it.
        let is_twin = record::opened(&segment.records).is_some_and(|it| it < self.names[at]);
        self.stands.insert(at, (segment.is_sound && !is_twin).then(|| segment.stands.clone()));
        self.recent.push_front((at, segment.clone()));
        segment
    }

    /// A log that was put back is closed a second time, and this *twin* is kept under a later name
    /// than its opening gives. Tells its scan what the earlier ones have accounted for.
    pub fn recall_twins(&mut self, at: usize, this: &Segment, scan: &mut Scan) {
        let query = self.query;
        let (names, Some(opened)) = (self.names, record::opened(&this.records)) else { return };
        for earlier in (0..at).filter(|&it| names[it] >= opened).take(LOOK_BACK_MAX) {
            self.get(earlier).recall(query, scan);
        }
    }

    /// Tells a new scan of `this` segment what an earlier one has accounted for. False if its own
    /// opening says as much.
    pub fn recall_ahead(&mut self, name: Timestamp, this: &Segment, scan: &mut Scan) -> bool {
        let (query, Ok(at)) = (self.query, self.names.binary_search(&name)) else { return false };
        let earlier = self.get(at);
        earlier.recall(query, scan);
        earlier.is_ahead_of(this, query)
    }

    /// Where the opening of `this` segment may lack a snapshot, tells its scan what the segments
    /// before it have accounted for, so that none of that is given again.
    pub fn mend_opening(
        &mut self,
        at: usize,
        this: &Segment,
        following: Option<&Segment>,
        scan: &mut Scan,
    ) {
        let query = self.query;
        let is_lacking = |record: &&Vec<u8>| {
            let author = record::author(record).filter(|&author| query.wants(author));
            author.is_some_and(|author| this.may_lack(author))
        };
        let mut later = this.records.iter().chain(following.into_iter().flat_map(Segment::opening));
        if this.is_sound && !later.any(|it| is_lacking(&it)) {
            return;
        }
        for earlier in (0..at).rev().take(LOOK_BACK_MAX) {
            let earlier = self.get(earlier);
            earlier.records.iter().filter(is_lacking).for_each(|record| scan.assume(record));
            if earlier.is_sound {
                break;
            }
        }
    }

    /// A segment from `at` on, such that those in between have nothing for the query.
    pub fn next_of_interest(&mut self, at: usize) -> usize {
        let last = self.names.len() - 1;
        if at == last || self.is_dull(at, last) {
            return last;
        }
        if !self.is_dull(at, at + 1) {
            return at;
        }
        let (mut dull, mut not_dull) = (at + 1, last);
        while dull + 1 < not_dull {
            let middle = dull.midpoint(not_dull);
            *(if self.is_dull(at, middle) { &mut dull } else { &mut not_dull }) = middle;
        }
        dull
    }

    /// Whether two segments' openings show that nothing between them is wanted.
    fn is_dull(&mut self, earlier: usize, later: usize) -> bool {
        let (Some(earlier), Some(later)) = (self.stands(earlier), self.stands(later)) else {
            return false;
        };
        // One that opens with less may give again what came before those between.
        let is_kept = |author, branch: &Stand| {
            later.get(author).into_iter().flatten().any(|it| it.vector.covers_all(&branch.vector))
        };
        earlier.iter().all(|(author, branches)| branches.iter().all(|it| is_kept(author, it)))
            && later.iter().all(|(author, branches)| {
                let earlier = earlier.get(author).map_or(&[][..], Vec::as_slice);
                let is_in_turn = |it: &Place| self.turns.is_in_turn(*author, it.start);
                let mut branches =
                    branches.iter().filter(|it| it.vector.places().iter().any(is_in_turn));
                !branches.any(|branch| branch.may_concern(earlier, self.query))
            })
    }

    fn stands(&mut self, at: usize) -> Option<Rc<Stands>> {
        if !self.stands.contains_key(&at) {
            self.get(at);
        }
        self.stands[&at].clone()
    }
}
