//! This node as an author.
//!
//! A batch is folded into the tip at once, so the next one is judged against it. All the batches
//! that gather during one flush share the next, and its one signature. Until that flush is done
//! nobody is told of them: not the client, not a reader here, not a neighbour.

mod absorbing;
mod dating;
mod forgetting;
mod meeting;
mod repeats;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;
use tidewatch_fleet::{
    Crypto, Hash, IncarnationId, MemberId, Now, Purpose, RULES_WITHOUT_0_3_0, Roster, SecretKey,
    Signature, Timestamp,
};

use self::absorbing::Overlap;
use self::dating::Dating;
use self::meeting::Folders;
use super::store::Store;
use super::{Client, Config};
use crate::history::{lost_names, outages};
use crate::idempotency::Entry;
use crate::record;
use crate::shares::{Change, Shares};
use crate::state::Flaw;
use crate::state::batch::{Op, Step, Trace};
use crate::state::contribution::Contribution;
use crate::state::dictionary::{Owner, SHARED};
use crate::state::facts::{Buckets, Facts, Request, Ring};
use crate::state::holding::BRANCHES_MAX;
use crate::state::remark::Remark;
use crate::state::run::Run;
use crate::state::snapshot::Snapshot;
use crate::state::usage::{QUOTA, Usage};
use crate::state::vector::{KeyId, Place};
use crate::update::{Action, Composer, Unpacked, Update, WriteError};

/// Batches waiting for a flush to begin. Past this, clients are asked to come back.
const OPEN_BYTES_MAX: usize = 1 << 20;

/// Of those that have used all their starts. The rest are for the next, and for lost disks.
const FULL_BRANCHES_MAX: usize = BRANCHES_MAX - 3;

/// Any receipt may list so many adds, which come to 64 kB for all of an author's.
const RECEIPT_ADDS_FEW: usize = 16;
/// It may list any number while all that its author signs about itself takes less than this.
const HIDDEN_BYTES_FEW: usize = 64 << 10;
/// A client repeats a write soon after its node is back, so a start's first few receipts have more room.
const EARLY_RECEIPTS: u64 = 64;
const HIDDEN_BYTES_MAX: usize = 256 << 10;

/// A signed snapshot of ours. One that absorbs a branch, or compacts, is reached by no run.
pub type Commit = (Arc<Snapshot>, Option<Arc<Run>>);

#[derive(Debug)]
pub struct Writer {
    me: MemberId,
    crypto: Crypto,
    key: SecretKey,
    /// All that this member has had up to that one, the oldest first.
    keys: Vec<KeyId>,
    /// The roster has it.
    pub is_key_known: bool,
    pub start: IncarnationId,
    nonces: ChaCha20Rng,
    tip: Contribution,
    /// Of the tip and our other branches together.
    facts: Facts,
    /// Those other branches, as of when they were last tried.
    met: BTreeSet<Hash>,
    /// The starts that this one knows to have ended and may be yet to name, the latest last.
    heard: Vec<IncarnationId>,
    /// When other disks' starts last wrote, for its first batch to note.
    ends: BTreeMap<IncarnationId, Timestamp>,
    pub dating: Dating,
    /// The last date of a branch that is left apart, if the next batch may have to say that it is behind that.
    last_apart: Timestamp,
    folders: Folders,
    /// The buckets for which this start has signed a horizon.
    forgotten: Buckets,
    /// The keys for receipts, the next to be used first.
    turns: BTreeMap<Ring, VecDeque<String>>,
    /// What the tip has in each, once that has been asked for.
    held_receipts: Option<BTreeMap<String, Vec<(Request, Place)>>>,
    receipts: u64,
    pub unpacked: Unpacked,
    /// A branch that was too large may now fit, and the uptime before which that is not tried.
    has_freed: bool,
    retry_at: Duration,
    overlap: Overlap,
    /// The sweep under way has found garbage.
    has_swept: bool,
    /// The signed snapshot that the tip grew from, and the unsigned batches since.
    base: Option<Place>,
    open: Option<Run>,
    logged: Vec<Commit>,
    saving: Vec<Commit>,
    saved_through: u64,
    /// It has every branch of ours that its first neighbours had. It has caught up once it has met those.
    has_fetched: bool,
    pub has_caught_up: bool,
    pub has_twin: bool,
    pub may_have_traces: bool,
    pub may_drop_tombstones: bool,
    pub shares: Shares,
}

impl Writer {
    /// `earlier` are the starts that are listed beside its key, of which the first so many were `copied`.
    pub fn new(
        config: &Config,
        start: IncarnationId,
        (earlier, copied): (Vec<IncarnationId>, usize),
        shares: Shares,
    ) -> Writer {
        let key = KeyId::of(&config.key.public());
        let known = config.roster.get(config.me).map(KeyId::all_of).unwrap_or_default();
        let seed = blake3::derive_key("tidewatch observed nonces", &config.seed);
        Writer {
            me: config.me,
            crypto: config.crypto.clone(),
            key: config.key.clone(),
            is_key_known: known.contains(&key),
            keys: known.into_iter().take_while(|&it| it != key).chain([key]).collect(),
            start,
            nonces: ChaCha20Rng::from_seed(seed),
            tip: Contribution::default(),
            facts: Facts::default(),
            met: BTreeSet::new(),
            folders: Folders::new(start, &earlier, copied),
            heard: earlier,
            ends: BTreeMap::new(),
            dating: Dating::default(),
            last_apart: Timestamp(0),
            forgotten: Buckets::default(),
            turns: BTreeMap::new(),
            held_receipts: None,
            receipts: 0,
            unpacked: Unpacked::default(),
            has_freed: false,
            retry_at: Duration::ZERO,
            overlap: Overlap::None,
            has_swept: false,
            base: None,
            open: None,
            logged: Vec::new(),
            saving: Vec::new(),
            saved_through: 0,
            has_fetched: false,
            has_caught_up: false,
            has_twin: false,
            may_have_traces: true,
            may_drop_tombstones: false,
            shares,
        }
    }

    /// A node may start before it has the roster that brought in its key, or those before that.
    pub fn follow(&mut self, roster: &Roster) {
        let mut known = roster.get(self.me).map(KeyId::all_of).unwrap_or_default();
        if let Some(at) = known.iter().position(|&it| it == self.key_id())
            && !mem::replace(&mut self.is_key_known, true)
        {
            known.truncate(at + 1);
            self.keys = known;
            self.met.clear();
        }
    }

    pub fn write(
        &mut self,
        roster: &Roster,
        now: Now,
        (updates, client): (&[Update], Option<Client>),
        store: &mut Store,
    ) -> Result<Place, WriteError> {
        if self.is_overloaded() {
            return Err(WriteError::Overloaded);
        }
        let others = self.others(store);
        let full = others.iter().filter(|it| it.key() == self.key_id() && it.vector().is_full());
        if full.count() > FULL_BRANCHES_MAX {
            return Err(Flaw::Starts.into());
        }
        let place = Place { start: self.start, sequence: self.tip.vector.reached(self.start) + 1 };
        let entry = client.and_then(|client| client.key).map(|it| Entry::new(it, updates, place));
        let receipt = entry.map(|it| self.receipt(it, updates, store));

        let mut composer = self.composer(now.wall);
        let name = &*roster.members[self.me.index()].name;
        match client.and_then(|it| it.session) {
            Some(session) => composer.tie(session),
            None => (outages::ended_by_hand(&self.tip, name, updates).into_iter())
                .for_each(|key| composer.push(key, Remark::Unheard.op())),
        }
        let mut unpacked = mem::take(&mut self.unpacked);
        let mut author = self.author(&others, now.wall, store);
        author.may_outrank_crowds = roster.rules >= RULES_WITHOUT_0_3_0;
        let written = composer.write(
            (&author, name),
            updates,
            |key| sharers(self.me, store, key),
            &mut unpacked,
        );
        self.unpacked = unpacked;
        written?;
        self.doubt_unticketed((updates, client), &mut composer, store);
        let has_facts = self.sign_facts(&mut composer, store);
        receipt.iter().for_each(|(_, key, op)| composer.push(key, op.clone()));
        let (forgotten, date) = (composer.forgotten, composer.time());
        let (only_frees, mut batch) = (composer.only_frees, composer.finish());
        if updates.iter().any(|update| update.key.starts_with(SHARED)) {
            batch.nonce = self.nonces.random();
        }
        let packed = batch.pack();
        let next = self.tip.fold(Owner::Checked, self.start, &packed)?;
        self.check_room(&next, updates, only_frees, roster.members.len())?;
        if let Some(client) = client {
            self.charge(client.name, &next, updates, only_frees)?;
        }

        self.append(packed, next, has_facts.then_some(forgotten), store);
        self.dating.note_write(now.uptime, date);
        if let Some((entry, (ring, key, _))) = entry.zip(receipt.as_ref()) {
            self.turns.entry(*ring).and_modify(|turns| turns.rotate_left(1));
            if let Some(held) = &mut self.held_receipts {
                held.insert(key.clone(), vec![(entry.request(), place)]);
            }
            self.receipts += 1;
            let adds = updates.iter().any(|it| matches!(it.action, Action::Add(_)));
            store.remember(entry, adds && client.is_some_and(|it| it.ticket.is_none()));
        }
        self.may_have_traces |= batch.steps.iter().any(leaves_a_trace);
        self.has_freed |= updates.iter().any(|update| update.action.takes_away());
        if updates.iter().any(|update| update.action == Action::Delete) {
            self.compact(store);
        }
        Ok(place)
    }

    /// The op that leaves a batch's receipt, with the ring and the key that it goes in.
    fn receipt(&mut self, entry: Entry, updates: &[Update], store: &Store) -> (Ring, String, Op) {
        let adds = updates.iter().filter(|it| matches!(it.action, Action::Add(_)));
        let adds = BTreeSet::from_iter(adds.map(|it| &it.key)).len();
        let ring = match adds {
            _ if store.memory.taken() < Ring::First.size() => Ring::First,
            0 => Ring::Other,
            _ => Ring::Adding,
        };
        let turns = self.turns.entry(ring).or_insert_with(|| {
            let mut keys = Vec::from_iter(ring.keys());
            // Those of this start are the last, whatever its clock says.
            keys.sort_by_cached_key(|key| {
                self.tip.cell(key).map(|it| (self.facts.lineage.turn(it.place.start), it.place))
            });
            keys.into()
        });
        let room = if self.receipts < EARLY_RECEIPTS { HIDDEN_BYTES_MAX } else { HIDDEN_BYTES_FEW };
        let has_room = adds <= RECEIPT_ADDS_FEW || self.tip.hidden_bytes() < room;
        (ring, turns[0].clone(), Op::Receipt(entry.request(), has_room))
    }

    pub fn is_overloaded(&self) -> bool {
        self.open.as_ref().is_some_and(|open| open.batches.len() > OPEN_BYTES_MAX)
    }

    /// Begins the next batch, at a time when the wall clock says `wall`.
    fn composer<'a>(&self, wall: Timestamp) -> Composer<'a> {
        Composer::new(&self.tip, self.dating.date(wall, self.tip.time))
    }

    /// Whether this start has signed anything, or is about to.
    fn has_begun(&self) -> bool {
        self.tip.vector.reached(self.start) > 0
    }

    /// Appends a batch that no client has asked for. False if it has nothing to say, or no room.
    fn tidy(&mut self, mut composer: Composer, store: &mut Store) -> bool {
        let has_facts = self.sign_facts(&mut composer, store);
        let (forgotten, batch) = (composer.forgotten, composer.finish());
        let packed = batch.pack();
        let next = self.tip.fold(Owner::Checked, self.start, &packed).ok();
        let next = next.filter(|_| !batch.steps.is_empty());
        next.map(|next| self.append(packed, next, has_facts.then_some(forgotten), store)).is_some()
    }

    /// Makes `next` the tip, which a batch has led to. If that signs facts, it has `forgotten` so much.
    fn append(
        &mut self,
        packed: Vec<u8>,
        next: Contribution,
        forgotten: Option<Buckets>,
        store: &Store,
    ) {
        let after = mem::replace(&mut self.tip, next).vector.reached(self.start);
        let open = self.open.get_or_insert_with(|| Run {
            author: self.me,
            start: self.start,
            after,
            count: 0,
            parent: self.base.filter(|base| base.start != self.start),
            batches: Vec::new(),
            signature: Signature([0; 64]),
        });
        open.count += 1;
        open.batches.extend(packed);
        self.heard.clear();
        self.ends.clear();
        (self.last_apart, self.dating.misdated) = (Timestamp(0), None);
        self.folders.signed();
        if let Some(forgotten) = forgotten {
            self.forgotten = self.forgotten.with(forgotten);
            self.review_facts(store);
        }
    }

    fn compact(&mut self, store: &mut Store) {
        let step = |kept: Contribution| {
            let mut notes = Composer::new(&kept, kept.time);
            lost_names::sign(&[&self.tip], &kept, &mut notes);
            kept.fold(Owner::Checked, self.start, &notes.finish().pack())
        };
        if self.tip.needs_compacting()
            && let Ok(compacted) = self.tip.compacted(self.start).and_then(step)
        {
            self.leap(compacted, store);
        }
    }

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
        let mut used = Usage { keys: next.keys.clients_keys(), ..next.footprint() };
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

    /// The last batch that has been dated, if that is not yet saved.
    pub fn unsaved_end(&self) -> Option<Place> {
        let end = Place { start: self.start, sequence: self.tip.vector.reached(self.start) };
        self.is_unsaved(end).then_some(end)
    }

    pub fn has_unsaved(&self) -> bool {
        self.open.is_some() || !self.logged.is_empty()
    }

    /// Signs and logs the open batches. If a twin's snapshot has replaced the one that they follow, no run
    /// leads on from the log, so theirs stands by itself.
    pub fn commit(&mut self, store: &mut Store) {
        let Some(run) = self.open.take() else { return };
        let is_uprooted = run.base().is_some_and(|base| {
            let has_replaced = |it: &Snapshot| {
                it.seal.place != base
                    && it.seal.place.start != self.start
                    && it.vector().covers(base)
            };
            store.snapshots(Some(self.me)).any(has_replaced)
        });
        let snapshot = self.sign();
        let run = Arc::new(Run { signature: snapshot.seal.signature, ..run });
        store.log(record::run(&run, &snapshot));
        is_uprooted.then(|| store.log(record::snapshot(&snapshot, &BTreeMap::new())));
        self.logged.push((snapshot, (!is_uprooted).then_some(run)));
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

    pub fn sign_urgent_snapshot(&self, mut urgent_snapshot: Snapshot) -> Snapshot {
        let statement = urgent_snapshot.urgent_snapshot_statement(self.key.public());
        urgent_snapshot.seal.signature =
            self.crypto.sign(&self.key, statement.purpose, statement.digest);
        urgent_snapshot
    }

    pub fn sign_history(&self, digest: Hash) -> Signature {
        self.crypto.sign(&self.key, Purpose::History, digest)
    }

    /// All that this member has had, the oldest first.
    pub fn keys(&self) -> &[KeyId] {
        &self.keys
    }

    fn key_id(&self) -> KeyId {
        KeyId::of_stream(self.start)
    }

    /// Whether readers here are yet to see what it has made of some branch that they are shown.
    pub fn is_joining(&self) -> bool {
        self.logged.iter().chain(&self.saving).any(|(_, run)| run.is_none())
    }

    /// Signs the next step of our stream, which no batch can describe.
    fn leap(&mut self, next: Contribution, store: &mut Store) {
        self.commit(store);
        self.tip = next;
        let snapshot = self.sign();
        store.log(record::snapshot(&snapshot, &BTreeMap::new()));
        self.logged.push((snapshot, None));
    }

    fn sign(&mut self) -> Arc<Snapshot> {
        let snapshot =
            Snapshot::sign(&self.crypto, &self.key, self.me, self.start, self.tip.clone());
        self.base = Some(snapshot.seal.place);
        Arc::new(snapshot)
    }
}

/// Or a mark, which is as one if it finds no value.
fn leaves_a_trace(step: &Step) -> bool {
    matches!(
        step,
        Step::Apply(_, Op::Remove(_, Trace::Left) | Op::Delete(Trace::Left) | Op::Mark(..))
    )
}

/// The other members' snapshots that may have a cell for `key`.
pub fn sharers<'a>(me: MemberId, store: &'a Store, key: &str) -> Vec<&'a Snapshot> {
    let all = key.starts_with(SHARED).then(|| store.urgent_snapshots());
    all.into_iter().flatten().filter(|it| it.author != me).map(|it| &**it).collect()
}
