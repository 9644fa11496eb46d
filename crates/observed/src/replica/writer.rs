//! This node as an author.
//!
//! A batch is folded into the tip at once, so the next one is judged against it. All the batches
//! that gather during one flush share the next, and its one signature. Until that flush is done
//! nobody is told of them: not the client, not a reader here, not a neighbour.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem;
use std::sync::Arc;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;
use tidewatch_fleet::{
    Crypto, Hash, Member, MemberId, Purpose, Roster, SecretKey, Signature, StartId, Timestamp,
};

use super::refold::Undone;
use super::rejoin::{Ours, is_buried};
use super::store::Store;
use super::words::Words;
use super::{Client, carry, marks};
use crate::idempotency::{Added, Entry};
use crate::precedence::{self, MARKS};
use crate::record;
use crate::shares::{Change, Shares};
use crate::state::Flaw;
use crate::state::batch::{Batch, Op, Step};
use crate::state::cell::{Body, Cell};
use crate::state::contribution::Contribution;
use crate::state::dictionary::{Owner, SHARED, Slot};
use crate::state::fingerprints::{self, Adds, Fingerprint, Ring};
use crate::state::holding::BRANCHES_MAX;
use crate::state::run::Run;
use crate::state::snapshot::Snapshot;
use crate::state::source::Source;
use crate::state::tag::{Dot, Tag};
use crate::state::usage::QUOTA;
use crate::state::value::Value;
use crate::state::vector::{self, KeyId, Place, VersionVector};
use crate::update::{self, Action, Former, Indexes, Own, Update, WriteError};
use crate::view::{self, Content, View};

/// Batches waiting for a flush to begin. Past this, clients are asked to come back.
const OPEN_BYTES_MAX: usize = 1 << 20;

/// Of those that have used all their starts. The rest are for the next, and for lost disks.
const FULL_BRANCHES_MAX: usize = BRANCHES_MAX - 3;

/// A new disk's first batches, which may repeat those that only a dark node holds.
const DOUBTED: u64 = 256;

/// Fingerprints of former keys', the latest key's first: as many as one key's branches can hold, in 128 kB.
const INHERITED_MAX: usize = 320 * BRANCHES_MAX;

/// In one batch. Each copies a value, of up to 4 kB.
const MARKED_AGAIN_MAX: usize = 200;

/// A signed snapshot of ours. One that joins two branches, or compacts, is reached by no run.
pub type Commit = (Arc<Snapshot>, Option<Arc<Run>>);

#[derive(Debug)]
pub struct Writer {
    crypto: Crypto,
    key: SecretKey,
    /// All that this member has had, the oldest first.
    keys: Vec<KeyId>,
    pub start: StartId,
    nonces: ChaCha20Rng,
    indexes: Indexes,
    tip: Contribution,
    /// Branches that are too large to join, until something is taken away.
    apart: BTreeSet<Hash>,
    /// Those, and the branches of former keys, once the tip has buried what it takes from them.
    outranked: BTreeSet<Hash>,
    /// The branches of former keys, as the tip's readings know them.
    pub formers: Vec<Arc<Snapshot>>,
    /// Whether the tip has the last fingerprints of those.
    has_inherited: bool,
    /// Cells of those, by the hashes of their branches, as they would be without some repeats whose firsts
    /// have yet to come.
    uncarried: BTreeMap<Hash, BTreeMap<String, Option<Cell>>>,
    /// This start's last batch for a client.
    written: Option<Place>,
    /// Its last batch of marks that were made again.
    marked_again: Option<Place>,
    /// The registers for fingerprints, the next to be used first.
    turns: BTreeMap<Ring, VecDeque<String>>,
    /// The sweep under way has found garbage.
    has_swept: bool,
    /// The signed snapshot that the tip grew from, and the unsigned batches since.
    base: Option<Place>,
    open: Option<Run>,
    logged: Vec<Commit>,
    saving: Vec<Commit>,
    saved_through: u64,
    pub has_caught_up: bool,
    /// Other nodes may lack the last that a former key wrote.
    pub former_may_lag: bool,
    pub shares: Shares,
}

impl Writer {
    pub fn new(
        crypto: Crypto,
        (member, key): (Option<&Member>, SecretKey),
        start: StartId,
        seed: &[u8; 32],
    ) -> Writer {
        let known = member.into_iter().flat_map(|it| it.former_keys.iter().chain([&it.key]));
        let keys = known
            .take_while(|&&it| it != key.public())
            .chain([&key.public()])
            .map(KeyId::of)
            .collect();
        let nonces = ChaCha20Rng::from_seed(blake3::derive_key("tidewatch observed nonces", seed));
        let (indexes, tip, apart, logged, saving) = Default::default();
        Writer {
            crypto,
            key,
            keys,
            start,
            nonces,
            indexes,
            tip,
            apart,
            outranked: BTreeSet::new(),
            formers: Vec::new(),
            has_inherited: false,
            uncarried: BTreeMap::new(),
            written: None,
            marked_again: None,
            turns: BTreeMap::new(),
            has_swept: false,
            base: None,
            open: None,
            logged,
            saving,
            saved_through: 0,
            has_caught_up: false,
            former_may_lag: false,
            shares: Shares::default(),
        }
    }

    pub fn write(
        &mut self,
        (me, roster): (MemberId, &Arc<Roster>),
        time: Timestamp,
        asked @ (updates, _): (&[Update], Option<Client>),
        store: &mut Store,
    ) -> Result<Place, WriteError> {
        if !updates.iter().any(|it| matches!(it.action, Action::Mark(_))) {
            return self.write_as(updates, (me, roster), time, asked, store);
        }
        self.take_back(me, store);
        let view = View::of(roster.clone(), store.holdings());
        let mut spelt =
            marks::spelt_out(updates, |key| self.to_mark((me, time), key, &view, store));
        match self.write_as(&spelt, (me, roster), time, asked, store) {
            // Better a mark that can't move than a dead source's value that stays good.
            Err(WriteError::Full(_) | WriteError::OverShare) => {
                for update in &mut spelt {
                    if let Action::Measure(_, source) = &mut update.action {
                        source.marks = None;
                    }
                }
                self.write_as(&spelt, (me, roster), time, asked, store)
            }
            outcome => outcome,
        }
    }

    /// For a node that has all that its neighbours claimed. Makes again the marks that it made too early to find
    /// other members' values, where by the clocks those had been written before. Each has the time at which its
    /// client made it, so that it gives way to whatever has been written since.
    pub fn mark_again(
        &mut self,
        author @ (me, roster): (MemberId, &Arc<Roster>),
        store: &mut Store,
    ) {
        if !store.precedence.has_early_marks() {
            return;
        }
        self.take_back(me, store);
        let early = store.precedence.take_early_marks();
        let view =
            View::of(roster.clone(), store.holdings()).without(me, |it| store.is_withheld(it));
        let again = |key: &str| {
            let made = MARKS.map(|it| early.get(&precedence::marking(key, it)).copied());
            made.iter().flatten().next()?;
            let (reading, origin) = view.read(key, view::cells(view.snapshots(), key))?;
            let origin = origin.filter(|it| it.tag.author != me && reading.conflicts.is_empty())?;
            let written =
                self.tip.cell(key).map(|it| it.time).max(Some(reading.time.max(origin.time)));
            let mut worse =
                MARKS.into_iter().zip(made).take_while(|it| reading.source.quality != Some(it.0));
            let (quality, time) = worse.find(|it| it.1 > written)?;
            Some((time?, Update { key: key.into(), action: Action::Mark(quality) }))
        };
        let mut marks = BTreeMap::<_, Vec<_>>::new();
        for (time, mark) in view.keys(SHARED, "", usize::MAX).into_iter().filter_map(again) {
            marks.entry(time).or_default().push(mark);
        }
        for (&time, marks) in &marks {
            for batch in marks.chunks(MARKED_AGAIN_MAX) {
                self.is_overloaded().then(|| self.commit(store));
                // A node with no room even for a bare mark would have refused the client's.
                self.marked_again =
                    self.write(author, time, (batch, None), store).ok().or(self.marked_again);
            }
        }
        self.commit(store);
        store.renote();
    }

    pub fn is_marking_again(&self) -> bool {
        self.marked_again.is_some_and(|it| self.is_unsaved(it))
    }

    /// The value that a mark of `key` copies, with its origin in `marks`.
    fn to_mark(
        &self,
        (me, now): (MemberId, Timestamp),
        key: &str,
        view: &View,
        store: &Store,
    ) -> Option<(Value, Source)> {
        let mut cells = view::cells(&others(me, &self.tip, store, key), key);
        cells.extend(self.tip.cell(key).map(|it| (me, it)));
        cells.sort_by_key(|it| it.0);
        let own = self.tip.cell(key).and_then(|it| marks::standing((me, it), &cells));
        // The mark would override a cell that is ahead of our clock, and so pass for a later value.
        let own = own.filter(|_| cells.iter().all(|it| it.0 == me || it.1.time < now));
        let (reading, marks) = view.read(key, cells)?;
        let Content::Register(value) = reading.content else { return None };
        // A cell has one value. So where a later one hides ours, we mark ours, and readers move that.
        let is_hidden = |(_, own): &(_, Source)| {
            let both = own.marks.zip(marks);
            both.is_some_and(|(own, shown)| shown.tag.author != me && shown.time > own.time)
        };
        own.filter(is_hidden).or(Some((value, Source { marks, ..reading.source })))
    }

    /// Writes what a client's `updates` have been `spelt` out as.
    fn write_as(
        &mut self,
        spelt: &[Update],
        (me, roster): (MemberId, &Roster),
        time: Timestamp,
        (updates, client): (&[Update], Option<Client>),
        store: &mut Store,
    ) -> Result<Place, WriteError> {
        if self.is_overloaded() {
            return Err(WriteError::Overloaded);
        }
        self.take_back(me, store);
        let key = KeyId::of(&self.key.public());
        let apart = || {
            store
                .holding(me)
                .branches()
                .iter()
                .filter(|it| it.key() == key && !self.tip.vector.covers_all(it.vector()))
        };
        if apart().filter(|it| it.vector().is_full()).count() > FULL_BRANCHES_MAX {
            return Err(Flaw::Starts.into());
        }
        let keys = &self.keys[..self.keys.len() - 1];
        let is_held = |&key: &KeyId| store.snapshots(Some(me)).any(|it| it.key() == key);
        // A deletion then leaves a tombstone that stays, so keys that come and go must not fill us.
        let has_room = || {
            self.tip.footprint().keys < QUOTA.keys / 2
                && self.tip.footprint().bytes < QUOTA.bytes / 2
        };
        let has_room = !keys.is_empty() && has_room();
        let may_be_missing = !self.has_caught_up && !keys.iter().all(is_held) && has_room;
        let may_lag = self.former_may_lag && keys.iter().any(is_held) && has_room;
        let here = has_room.then(|| store.precedence.since(&VersionVector::default(), keys));
        let own = Own {
            former: Former { keys, may_be_missing, may_lag, has_room, here: here.as_ref() },
            indexes: &mut self.indexes,
            tip: &self.tip,
            has_other_branches: apart().next().is_some(),
        };
        let name = &roster.members[me.index()].name;
        let mut batch = update::compose_with(own, (me, name), time, spelt, |key| {
            others(me, &self.tip, store, key)
        })?;
        if updates.iter().any(|update| update.key.starts_with(SHARED)) {
            batch.nonce = self.nonces.random();
        }
        let only_frees = only_frees(updates, &batch);
        if let Some(fingerprints) = self.inheritance(me, store) {
            batch.inherit(&fingerprints, &self.tip);
        }
        let place = Place { start: self.start, sequence: self.tip.vector.reached(self.start) + 1 };
        let entry = client.and_then(|client| client.key).map(|it| Entry::new(it, updates, place));
        let keyed = entry.map(|it| (it, it.fingerprint(key)));
        let adds = updates.iter().any(|update| matches!(update.action, Action::Add(_)));
        let ring = if adds { Ring::Adding } else { Ring::Other };
        if let Some((_, fingerprint)) = keyed {
            let turns = self.turns.entry(ring).or_insert_with(|| self.tip.turns(ring).into());
            // A client repeats a write soon after its node is back.
            let is_doubtful =
                !self.has_caught_up || place.opens_disk() && place.sequence <= DOUBTED;
            let value =
                fingerprints::value(fingerprint, (adds && is_doubtful).then(|| added(updates)));
            batch.leave((value, &turns[0]), (me, &self.tip));
        }
        let packed = batch.pack();
        let next = self.tip.fold(Owner::Checked, self.start, &packed)?;
        self.check_room(&next, updates, only_frees, roster.members.len())?;
        if let Some(client) = client {
            self.charge(client.name, &next, updates, only_frees)?;
        }
        self.append(me, packed, next);
        (self.written, self.has_inherited) = (Some(place), true);
        if let Some((entry, fingerprint)) = keyed {
            self.turns.entry(ring).and_modify(|turns| turns.rotate_left(1));
            store.remember(entry);
            if store.doubtful.has_room(self.start, self.has_caught_up)
                && let Some(added) = Added::by(place, fingerprint, updates)
            {
                store.doubt(added);
            }
        }
        let met = meeting_others(me, &batch).map(|(slot, it)| (self.tip.keys.key(slot), it));
        let early = if self.has_caught_up { &[] } else { spelt };
        store.note(place, time, (updates, &Vec::from_iter(met)), early);
        if updates.iter().any(|update| update.action.takes_away()) {
            self.apart.clear();
        }
        if updates.iter().any(|update| update.action == Action::Delete) {
            self.compact(me, store);
        }
        Ok(place)
    }

    pub fn is_overloaded(&self) -> bool {
        self.open.as_ref().is_some_and(|open| open.batches.len() > OPEN_BYTES_MAX)
    }

    /// Collects the garbage of the first `count` shared keys after `from`, and gives the last of
    /// them.
    pub fn sweep(
        &mut self,
        me: MemberId,
        time: Timestamp,
        (from, count): (&str, usize),
        store: &mut Store,
    ) -> Option<String> {
        if self.tip.vector.places().is_empty() {
            self.take_back(me, store);
        }
        let keys = self.tip.keys.keys_from(from).filter(|&key| key != from);
        let keys: Vec<_> = keys.take_while(|key| key.starts_with(SHARED)).take(count).collect();
        let last = keys.last().map(|&key| key.to_owned());
        let batch =
            update::sweep(me, &self.tip, time, &keys, |key| others(me, &self.tip, store, key));
        let packed = batch.pack();
        if !batch.steps.is_empty()
            && let Ok(next) = self.tip.fold(Owner::Checked, self.start, &packed)
        {
            self.append(me, packed, next);
            self.has_swept = true;
        }
        if last.is_none() && mem::take(&mut self.has_swept) {
            self.apart.clear();
            self.compact(me, store);
        }
        last
    }

    /// Makes `next` the tip, which a batch has led to.
    fn append(&mut self, me: MemberId, packed: Vec<u8>, next: Contribution) {
        let after = mem::replace(&mut self.tip, next).vector.reached(self.start);
        let open = self.open.get_or_insert_with(|| Run {
            author: me,
            start: self.start,
            after,
            count: 0,
            parent: self.base.filter(|base| base.start != self.start),
            batches: Vec::new(),
            signature: Signature([0; 64]),
        });
        open.count += 1;
        open.batches.extend(packed);
    }

    fn compact(&mut self, me: MemberId, store: &mut Store) {
        if self.tip.needs_compacting()
            && let Ok(compacted) = self.tip.compacted()
        {
            self.leap(me, compacted, store);
        }
    }

    /// A batch that only takes things away may go past the quota, so a full node can be emptied.
    fn check_room(
        &self,
        next: &Contribution,
        updates: &[Update],
        only_frees: bool,
        members: usize,
    ) -> Result<(), Flaw> {
        if !only_frees && next.outgrows(&self.tip, QUOTA) {
            return Err(Flaw::Full);
        }
        let sets = |is: fn(&Action) -> bool| {
            BTreeSet::from_iter(updates.iter().filter(|it| is(&it.action)).map(|it| &it.key))
        };
        let mut grown = sets(|it| matches!(it, Action::Insert(_))).into_iter();
        let mut shrunk = sets(|it| matches!(it, Action::Remove(_))).into_iter();
        let overfull = (grown.find(|key| next.is_set_overfull(key)))
            .or_else(|| shrunk.find(|key| next.overburies(&self.tip, key, members)));
        overfull.map_or(Ok(()), |key| Err(Flaw::CellFull(key.clone())))
    }

    fn charge(
        &mut self,
        client: &str,
        next: &Contribution,
        updates: &[Update],
        only_frees: bool,
    ) -> Result<(), WriteError> {
        let keys: BTreeSet<_> = updates.iter().map(|update| update.key.as_str()).collect();
        let [before, after] = [&self.tip, next].map(|it| it.usage_of(keys.iter().copied()));
        let change = Change { before, after };
        // The exact figures take a walk over every key, so they wait until the quick one says no.
        let mut used = next.footprint();
        if !only_frees && !self.shares.allow(client, change, used) {
            self.shares.cut_back_to(self.tip.usage());
            used = next.usage();
            if !self.shares.allow(client, change, used) {
                return Err(WriteError::OverShare);
            }
        }
        self.shares.charge(client, change, used);
        Ok(())
    }

    pub fn is_unsaved(&self, place: Place) -> bool {
        place.start == self.start && place.sequence > self.saved_through
    }

    pub fn has_unsaved(&self) -> bool {
        self.open.is_some() || !self.logged.is_empty()
    }

    /// Signs and logs the open batches.
    pub fn commit(&mut self, store: &mut Store) {
        let Some(run) = self.open.take() else { return };
        let snapshot = self.sign(run.author);
        let run = Arc::new(Run { signature: snapshot.seal.signature, ..run });
        store.log(record::run(&run, &snapshot));
        self.logged.push((snapshot, Some(run)));
    }

    /// Commits for a flush that is about to begin, and gives the last snapshot that it covers.
    pub fn save(&mut self, store: &mut Store) -> Option<&Arc<Snapshot>> {
        self.commit(store);
        self.saving = mem::take(&mut self.logged);
        self.saving.last().map(|(snapshot, _)| snapshot)
    }

    pub fn flushed(&mut self) -> Vec<Commit> {
        if let Some((last, _)) = self.saving.last() {
            self.saved_through = last.seal.place.sequence;
        }
        mem::take(&mut self.saving)
    }

    pub fn sign_history(&self, digest: Hash) -> Signature {
        self.crypto.sign(&self.key, Purpose::History, digest)
    }

    /// All that this member has had, the oldest first.
    pub fn keys(&self) -> &[KeyId] {
        &self.keys
    }

    /// A stream of a `former` key's in which nothing has been signed.
    pub fn stream_of(&mut self, former: KeyId) -> StartId {
        vector::marked(former.stream(self.nonces.random()), false)
    }

    /// Makes `to` the next step of a former key's, and signs for that key.
    pub fn countersign(&self, to: Ours) -> Option<Arc<Snapshot>> {
        let (next, _) = to.next_step().ok()?;
        Some(Snapshot::sign(&self.crypto, &self.key, to.me, to.start, next).into())
    }

    /// Whether readers here are yet to see the join of some branch that they are shown.
    pub fn is_joining(&self) -> bool {
        self.logged.iter().chain(&self.saving).any(|(_, run)| run.is_none())
    }

    /// Joins a lost branch as soon as it is back, since until then readers go by the clock. One that
    /// has our last write waits for the next, so that two nodes with one key fall quiet in the end.
    /// A disk that has taken no write leaves the branches to readers, unless both have one batch, and the
    /// clock says that another disk's is the repeat, or each has taken out the other's.
    pub fn welcome(&mut self, me: MemberId, store: &mut Store) {
        if self.has_a_branch_to_welcome(me, store) {
            self.take_back(me, store);
        }
    }

    pub fn has_a_branch_to_welcome(&self, me: MemberId, store: &Store) -> bool {
        let branches = store.holding(me).branches();
        let before_this_start = || {
            let start = store.precedence.last_stream()?;
            let sequence = branches.iter().map(|it| it.vector().reached(start)).max()?;
            Some(Place { start, sequence })
        };
        let last = self.written.or_else(before_this_start);
        let has_a_pair = |branch: &Snapshot| {
            let own = || branches.iter().filter(|it| it.key() == KeyId::of_stream(self.start));
            let mut others = own().filter(|it| it.key() == branch.key() && it.seal != branch.seal);
            others.any(|it| {
                let pairs = it.contribution.pairs_with(&branch.contribution);
                let here = if pairs.is_empty() { BTreeSet::new() } else { store.streams() };
                let mut later =
                    pairs.iter().filter_map(|it| it.iter().max_by_key(|it| it.cell.time));
                later.any(|it| !here.contains(&it.cell.dot.place.start))
                    || !it.contribution.crossed_with(&branch.contribution).is_empty()
            })
        };
        branches.iter().any(|it| {
            !self.tip.vector.covers_all(it.vector())
                && !self.outranked.contains(&it.seal.content)
                && (last.is_some_and(|last| !it.vector().covers(last)) || has_a_pair(it))
        })
    }

    /// Brings into the tip whatever this key signed in other starts, be it from the log or from
    /// the fleet.
    ///
    /// What a former key signed is never taken in, so it can use up none of this one's room.
    pub fn take_back(&mut self, me: MemberId, store: &mut Store) {
        let (key, last) = (KeyId::of(&self.key.public()), store.precedence.last_stream());
        let mut branches = store.holding(me).branches().to_vec();
        self.outranked.retain(|&content| branches.iter().any(|it| it.seal.content == content));
        // The tip must begin as what was written on this disk, for the rest to give way to it.
        let here = match last {
            None if self.tip.vector.places().is_empty() => store.streams(),
            last => BTreeSet::from_iter(last),
        };
        let written = |it: &Snapshot| here.iter().map(|&s| it.vector().reached(s)).sum::<u64>();
        branches.sort_by_key(|it| (it.key() != key, Reverse(written(it))));
        let mut has_news = false;
        for mut branch in branches {
            let content = branch.seal.content;
            if self.tip.vector.covers_all(branch.vector()) {
                continue;
            }
            let mut undone = Undone::default();
            if !self.outranked.contains(&content) {
                if branch.key() == key && !self.tip.vector.places().is_empty() {
                    store.rank_beside(self.start, &branch, &self.tip.vector);
                }
                store.remember_all(&Vec::from_iter(branch.contribution.fingerprints()));
                self.commit(store);
                self.hold_back_repeats(&branch, store);
                if branch.key() == key {
                    let [ours, theirs] = self.ours(me).without_unlogged_repeats(&branch, store);
                    if let Some(next) = ours {
                        self.leap(me, next, store);
                    }
                    if let Some(theirs) = theirs {
                        Arc::make_mut(&mut branch).contribution = theirs;
                    }
                }
                undone = self.ours(me).undo_repeats(&branch, store);
                if let Some(next) = self.ours(me).count_once(&branch, &self.keys, store) {
                    self.leap(me, next, store);
                }
                if branch.key() != key
                    && let Some(next) =
                        self.ours(me).beside((&branch, false), mem::take(&mut undone), store)
                {
                    self.leap(me, next, store);
                }
            }
            if branch.key() == key
                && !self.apart.contains(&content)
                && self.join(&branch, undone, store)
            {
                if let Some(next) = self.ours(me).after_joining(&branch, &self.keys, store) {
                    self.leap(me, next, store);
                }
                self.reword(me, store, |words, store| words.given_since(&branch, store));
                self.turns.clear();
                has_news = true;
                continue;
            }
            // Branches too large to be one stay apart, and readers go on joining them.
            self.apart.extend((branch.key() == key).then_some(content));
            if self.outranked.insert(content) {
                self.outrank(&branch, store);
                self.reword(me, store, |words, store| words.given_since(&branch, store));
                has_news = true;
            }
        }
        if has_news && self.keys.len() > 1 {
            let before = mem::take(&mut self.formers);
            self.formers = self.formers_in(me, store);
            if !before.iter().map(|it| it.seal).eq(self.formers.iter().map(|it| it.seal)) {
                self.reword(me, store, |words, store| words.copied_from(&before, store));
            }
            self.has_inherited = false;
            self.carry_over(me, store);
        }
    }

    /// A backup from before this key may repeat a batch of a former key's, and meet what we write now
    /// before it meets that batch. So what we write comes with those keys' last fingerprints.
    fn inheritance(&self, me: MemberId, store: &Store) -> Option<BTreeSet<(Fingerprint, Place)>> {
        let under = |&key: &KeyId| {
            let branches = store.snapshots(Some(me)).filter(|it| it.key() == key);
            BTreeSet::from_iter(branches.flat_map(|it| it.contribution.fingerprints()))
        };
        let keys = self.keys.iter().rev().skip(1).take_while(|_| !self.has_inherited);
        let last = BTreeSet::from_iter(keys.flat_map(under).take(INHERITED_MAX));
        (!last.is_subset(&self.tip.inherited())).then_some(last)
    }

    /// Sees that nothing is carried over a `later` key's branch which that knows for a repeat. The repeat
    /// itself stays until its first has come, since that may have been lost.
    fn hold_back_repeats(&mut self, later: &Snapshot, store: &mut Store) {
        let holding = store.holding(later.author);
        let mut awaited = later.contribution.inherited();
        awaited.retain(|it| !holding.covers(it.1));
        let awaited = BTreeSet::from_iter(awaited.into_iter().map(|it| it.0));
        for former in holding.branches().to_vec().iter().take_while(|_| !awaited.is_empty()) {
            if former.contribution.fingerprints().any(|it| awaited.contains(&it.0)) {
                let Undone { cells, intents, .. } = store.without_these(former, awaited.clone());
                store.take_back(former.key(), intents);
                self.uncarried.entry(former.seal.content).or_default().extend(cells);
            }
        }
    }

    /// Those of the present key's that only repeats of a former key's `lost` batches have made. Until there
    /// is a tip, the `saved` branch stands for it.
    pub fn forget_repeated_intents(
        &mut self,
        lost: &Snapshot,
        saved: Option<Arc<Snapshot>>,
        store: &mut Store,
    ) {
        self.commit(store);
        let saved = saved.as_ref().filter(|_| self.tip.vector.places().is_empty());
        let tip = saved.map_or(&self.tip, |it| &it.contribution);
        let undone = Ours { tip, ..self.ours(lost.author) }.undo_repeats(lost, store);
        store.take_back(KeyId::of_stream(self.start), undone.intents);
    }

    pub fn formers_in(&self, me: MemberId, store: &Store) -> Vec<Arc<Snapshot>> {
        let (key, branches) = (KeyId::of(&self.key.public()), store.holding(me).branches());
        branches.iter().filter(|it| it.key() != key).cloned().collect()
    }

    fn reword(
        &mut self,
        me: MemberId,
        store: &mut Store,
        cells: impl for<'a> FnOnce(Words<'a>, &Store) -> BTreeMap<&'a str, Cell>,
    ) {
        let cells = cells(Words { me, tip: &self.tip, keys: &self.keys }, store);
        if !cells.is_empty()
            && let Ok(next) = self.tip.with_cells(&cells)
        {
            self.leap(me, next, store);
        }
    }

    /// Writes again what this disk saved under a former key, after another had used a later one.
    fn carry_over(&mut self, me: MemberId, store: &mut Store) {
        let here = |keys: &[KeyId]| store.precedence.since(&VersionVector::default(), keys);
        let Ok((base, place)) = self.ours(me).next_step() else { return };
        let (dot, mut cells) = (Dot { place, nonce: self.nonces.random() }, BTreeMap::new());
        for branch in store.snapshots(Some(me)) {
            let Some(at) = self.keys.iter().position(|&key| key == branch.key()) else { continue };
            let (then, later) = (here(&self.keys[at..=at]), &self.keys[at + 1..]);
            let (now, vectors) = (here(later), store.snapshots(Some(me)).map(Snapshot::vector));
            let mut streams = vectors.chain([&self.tip.vector]).flat_map(VersionVector::places);
            if then.is_empty()
                || !streams.any(|it| later.contains(&it.key()) && !now.has_stream(it.start))
            {
                continue;
            }
            for (key, packed) in branch.contribution.entries() {
                let dot = if key.starts_with(SHARED) { dot } else { Dot { nonce: 0, ..dot } };
                let rest = self.uncarried.get(&branch.seal.content).and_then(|it| it.get(key));
                if let Some(old) =
                    rest.cloned().unwrap_or_else(|| Cell::unpack(packed, branch.vector()).ok())
                    && !fingerprints::is_register(key)
                    && let own = cells.get(key).cloned().or_else(|| self.tip.cell(key))
                    && let between = self.cells_between(store, (me, key), at)
                    && let Some(cell) = carry::over(
                        (me, key, dot),
                        (own, &between, &old),
                        (&then, &now),
                        branch.seal.place.start,
                    )
                    && !is_buried(store, key, me, &old)
                {
                    cells.insert(key, cell);
                }
            }
        }
        if !cells.is_empty()
            && let Ok(next) = base.with_cells(&cells)
        {
            self.leap(me, next, store);
        }
    }

    fn ours(&self, me: MemberId) -> Ours<'_> {
        Ours { me, tip: &self.tip, start: self.start }
    }

    fn join(&mut self, branch: &Snapshot, undone: Undone, store: &mut Store) -> bool {
        // One that has no room for another stream is left as it is, and the tip begins afresh.
        if branch.vector().is_full() && branch.vector().reached(self.start) == 0 {
            return false;
        }
        // A stream's hash chain must be unbroken, so the tip is replaced only before it has one.
        if self.tip.vector.reached(self.start) == 0 && branch.vector().covers_all(&self.tip.vector)
        {
            (self.tip, self.base) = (branch.contribution.clone(), Some(branch.seal.place));
            return true;
        }
        let joined = self.ours(branch.author).join(branch, undone, store);
        joined.is_some_and(|joined| self.leap(branch.author, joined, store))
    }

    /// Leaves a tombstone for each write in a branch that can't be joined, which this disk has since
    /// taken away or replaced.
    fn outrank(&mut self, branch: &Snapshot, store: &mut Store) {
        let author = branch.author;
        let Some(at) = self.keys.iter().position(|&key| key == branch.key()) else { return };
        let since = store.precedence.since(branch.vector(), &self.keys[at..]);
        let (is_former, time) = (at + 1 < self.keys.len(), self.tip.time);
        // As in `take_again`, for a disk that was put back to before that key.
        let then = store.precedence.since(branch.vector(), &self.keys[..at]);
        if since.is_empty() && !then.has_intents() {
            return;
        }
        let present = store.precedence.since(branch.vector(), &self.keys[self.keys.len() - 1..]);
        let Ok((base, place)) = self.ours(author).next_step() else { return };
        let (dot, mut cells) = (Dot { place, nonce: 0 }, BTreeMap::new());
        for (key, packed) in branch.contribution.entries() {
            let lost = Cell::unpack(packed, branch.vector()).ok();
            let Some(lost) = lost.filter(|it| it.body != Body::Deleted) else { continue };
            let (mut taken, mut own) = (since.takes(key, &lost), self.tip.cell(key));
            taken.extend(then.takes_by_the_clock(key, &lost));
            if let Some(own) = own.as_mut().filter(|_| taken.is_empty()) {
                let had_seen =
                    |it: Tag| it.author == author && branch.vector().covers(it.dot.place);
                own.move_mark((author, &lost), |it| Some(had_seen(it)));
            }
            // Readers know that a later key's value hides an earlier key's, and keeps its unit.
            // They also move a mark of what is under another key.
            let is_mark = own.as_ref().is_some_and(|own| {
                own.marked().is_some_and(|it| !it.is_under_the_key_of(author, own))
            });
            if (!is_former || key.starts_with(SHARED) && !is_mark)
                && let Some(own) = own.as_mut().filter(|it| taken.is_empty() && since.wrote(it))
                && let Some(earlier) = lost.source()
            {
                let later =
                    self.cells_between(store, (author, key), at).into_iter().chain([own.clone()]);
                let later = later.filter(|_| is_former);
                let earlier = later.fold(earlier.clone(), |source, it| {
                    match it.tombstones.contains_key(&Tag::of_former_keys(author, None)) {
                        true => Source::default(),
                        false => it.spares(author, source),
                    }
                });
                if let Body::Register(_, source) = &mut own.body {
                    let described = since.describe(key, source, &earlier);
                    if described != *source && !is_buried(store, key, author, &lost) {
                        *source = described;
                    }
                    taken.insert(lost.dot);
                }
            }
            // What a key between has buried must show with the rest of its batch, which may wait for a vouch.
            if is_former && !taken.is_empty() {
                let (ours, between) =
                    (present.takes(key, &lost), self.cells_between(store, (author, key), at));
                let has = |tag| between.iter().any(|it| it.tombstones.contains_key(&tag));
                let removed =
                    lost.insertions().filter(|it| has(Tag::of_former_keys(author, Some(it.0))));
                let removed = BTreeSet::from_iter(removed.map(|it| it.1));
                let is_deleted = has(Tag::of_former_keys(author, None));
                let is_buried =
                    |dot| is_deleted || removed.contains(&dot) || has(Tag { author, dot });
                taken.retain(|&dot| ours.contains(&dot) || !is_buried(dot));
            }
            let (body, overrides, tombstones) = Default::default();
            let mut own = own.unwrap_or(Cell { dot, time, body, overrides, tombstones });
            let before = own.tombstones.len();
            own.tombstones.extend(taken.into_iter().map(|dot| (Tag { author, dot }, time)));
            // As a removal or deletion would have left, had it met this branch.
            let elements = (is_former && own.tombstones.len() > before)
                .then(|| present.elements_taken(key, &lost))
                .into_iter()
                .flatten();
            own.tombstones.extend(elements.map(|it| (Tag::of_former_keys(author, it), time)));
            if own.tombstones.len() > before {
                cells.insert(key, own);
            }
        }
        if !cells.is_empty()
            && let Ok(next) = base.with_cells(&cells)
        {
            self.leap(author, next, store);
        }
    }

    /// Ours under the former keys after the one `at`, the latest first.
    fn cells_between(&self, store: &Store, (me, key): (MemberId, &str), at: usize) -> Vec<Cell> {
        let under = |&id: &KeyId| {
            let branches = Vec::from_iter(store.snapshots(Some(me)).filter(|it| it.key() == id));
            view::cells(&branches, key).pop().map(|it| it.1)
        };
        self.keys[at + 1..].iter().rev().skip(1).filter_map(under).collect()
    }

    /// Makes a change that no batch can describe the next step of our stream, if there is room.
    fn leap(&mut self, me: MemberId, to: Contribution, store: &mut Store) -> bool {
        let Ok(next) = to.fold(Owner::Checked, self.start, &Batch::default().pack()) else {
            return false;
        };
        self.commit(store);
        store.note_mending(self.start);
        self.tip = next;
        let snapshot = self.sign(me);
        store.log(record::snapshot(&snapshot, &BTreeMap::new()));
        self.logged.push((snapshot, None));
        true
    }

    fn sign(&mut self, me: MemberId) -> Arc<Snapshot> {
        let snapshot = Snapshot::sign(&self.crypto, &self.key, me, self.start, self.tip.clone());
        self.base = Some(snapshot.seal.place);
        Arc::new(snapshot)
    }
}

fn added(updates: &[Update]) -> Adds {
    let mut adds = Adds::default();
    for Update { key, action } in updates {
        match action {
            Action::Add(amount) => adds.add(key, *amount),
            Action::Delete => adds.delete(key),
            _ => {}
        }
    }
    adds
}

fn only_frees(updates: &[Update], batch: &Batch) -> bool {
    let count = |is: fn(&Step) -> bool| batch.steps.iter().filter(|step| is(step)).count();
    updates.iter().all(|update| update.action.takes_away())
        && count(|it| matches!(it, Step::Define(_)))
            <= count(|it| matches!(it, Step::Apply(_, Op::Bury(_))))
}

/// The keys in which a write finds that another member has replaced or deleted what was there, each with
/// whether it is a reading that then says a unit or an age limit. A mark may copy those, and the next
/// reading then need not say them.
fn meeting_others(me: MemberId, batch: &Batch) -> impl Iterator<Item = (Slot, bool)> {
    let is_described = |it: &Source| it.unit.is_some() || it.stale_after_s.is_some();
    let marks = batch.steps.iter().filter_map(move |step| match step {
        Step::Apply(slot, Op::Set(_, source)) if is_described(source) => {
            (source.marks?.tag.author != me).then_some((*slot, true))
        }
        _ => None,
    });
    let writes = batch.steps.windows(2).filter_map(move |steps| match steps {
        [Step::Apply(slot, Op::Set(_, source)), Step::Apply(_, Op::Bury(tags))] => {
            tags.iter().any(|it| it.author != me).then_some((*slot, is_described(source)))
        }
        [Step::Apply(slot, Op::Prune(garbage)), _] => garbage.is_deleted.then_some((*slot, false)),
        _ => None,
    });
    marks.chain(writes)
}

/// The snapshots that may have a cell for `key`, and that our `tip` has not taken in.
fn others<'a>(me: MemberId, tip: &Contribution, store: &'a Store, key: &str) -> Vec<&'a Snapshot> {
    let is_taken_in = |it: &Snapshot| it.author == me && tip.vector.covers_all(it.vector());
    let owner = (!key.starts_with(SHARED)).then_some(me);
    // A write takes away only what its client could have read.
    let is_unseen = |it: &Snapshot| it.author != me && store.is_withheld(it);
    store.snapshots(owner).filter(|it| !is_taken_in(it) && !is_unseen(it)).collect()
}
