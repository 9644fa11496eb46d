//! One node's part in observed state, as a function of its inputs.
//!
//! Our own updates go from the `writer`, and others' from `intake`, into the `store`. There are two ways
//! to get them, and both send a `diff` into the turn's `outbox`:
//!
//! - We subscribe to each author at one of our `feeds`, and push to our own `subscribers`.
//! - A `probe` finds what that missed. It becomes one of the `claims`, which `fetching` asks for and
//!   a neighbour will `serve`, in the last resort as pages for an `assembly`.
//!
//! A node with `interests` takes the rest on a period, and their urgent keys as `urgent_deltas`. Runs that nobody
//! here is reading wait in the `backlog`, and what is read is flushed before its `showing`. Authors' `heads` prove
//! that the node is up to date, and `lag` tells when it is not. Every read asks for its `completeness`, which goes by both.
//!
//! Call [`Replica::turn`] with each of the port's briefings, and the rest as things happen. A turn's `groundwork` can be
//! done first, on another thread.

mod assembly;
mod awaited;
mod backlog;
mod cadence;
mod claims;
pub mod compact_deltas;
pub mod completeness;
pub mod copies;
mod diff;
pub mod enquiry;
pub mod errands;
mod fast_clocks;
mod feeds;
mod fetching;
mod folding;
pub mod groundwork;
pub mod heads;
mod intake;
pub mod interests;
mod lag;
mod left_out;
pub mod message;
pub mod orphans;
mod outbox;
mod probe;
mod reach;
mod readers;
mod readiness;
pub mod recall;
mod replay;
mod retired;
mod serve;
pub mod showing;
mod skipped;
pub mod spread;
mod store;
mod strain;
mod subscribers;
mod sweep;
mod urgent_deltas;
mod writer;

use std::collections::{BTreeMap, HashSet};
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewatch_fleet::{
    Crypto, Evidence, Hash, IncarnationId, MemberId, MemberSet, Now, PublicKey, Roster, SecretKey,
    Timestamp,
};

use self::awaited::Awaited;
use self::backlog::Backlog;
use self::cadence::{AUTHOR_BYTES, Cadence};
use self::claims::Claims;
use self::copies::Copies;
use self::enquiry::{Enquiries, Question};
use self::errands::{Errand, Errands};
use self::fast_clocks::Clocks;
use self::feeds::Feeds;
use self::fetching::Fetching;
use self::groundwork::Groundwork;
use self::heads::Heads;
use self::interests::{Restraint, Tiers};
use self::lag::Lag;
use self::left_out::LeftOut;
use self::orphans::Orphans;
use self::outbox::Outbox;
use self::reach::Reach;
use self::readers::{Readers, Scene};
use self::readiness::Readiness;
use self::recall::Recall;
use self::retired::Retired;
use self::serve::Server;
use self::showing::Wholes;
use self::skipped::Skipped;
use self::store::Store;
use self::subscribers::Subscribers;
use self::sweep::Sweep;
use self::urgent_deltas::UrgentDeltas;
use self::writer::Writer;
use crate::changes::{Cursor, Lagged};
use crate::idempotency::{Entry, IdempotencyKey, Ticket};
use crate::port::{Briefing, Report};
use crate::shares::Shares;
use crate::state::vector::{self, Place};
use crate::update::{TOMBSTONE_AGE_MIN, Update, WriteError};
use crate::view::View;

#[derive(Debug, Clone)]
pub struct Config {
    pub me: MemberId,
    pub roster: Arc<Roster>,
    pub crypto: Crypto,
    /// Those that were refounded as this one. What members signed in them still counts.
    pub former_fleets: Vec<Hash>,
    pub key: SecretKey,
    /// Fresh entropy at each start. It names the start's stream, so it must never repeat.
    pub seed: [u8; 32],
}

/// All that a start finds on disk.
#[derive(Debug, Clone, Default)]
pub struct Recovered {
    /// Those of the log's last segment, of which any may be missing.
    pub records: Vec<Vec<u8>>,
    /// The name of the newest closed segment. Later ones get later names, whatever the clock says.
    pub newest_segment: Option<Timestamp>,
    /// The log is a copy, or is damaged, so it may lack what this node was sent.
    pub is_copy: bool,
    /// The earlier starts that are listed beside the key, the oldest first. The caller adds
    /// [`Replica::start_id`] to that list, and flushes it, just before it first calls [`Replica::flushed`]. One that was
    /// listed and never logged would pass for another disk's.
    pub starts: Vec<IncarnationId>,
    /// How many of the first of those were listed in another folder, of which this one is a copy.
    pub copied_starts: usize,
    pub shares: Shares,
}

/// The list beside the key may drop all but its last so many.
pub const STARTS_LISTED_MAX: usize = 1024;

/// On a new disk, for the receipts of the lost one.
const RECEIPTS_WAIT: Duration = Duration::from_secs(5);

/// A flush that takes longer may never end.
const FLUSH_WAIT: Duration = Duration::from_secs(5);

/// Names a write. Later writes have greater receipts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Receipt(pub u64);

/// Whose write it is.
#[derive(Debug, Clone, Copy, Default)]
pub struct Client<'a> {
    pub name: &'a str,
    pub key: Option<IdempotencyKey>,
    /// From before its first try with that key.
    pub ticket: Option<Ticket>,
    /// The registers and sets that it writes are tied to this.
    pub session: Option<u32>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Taken {
    pub receipt: Receipt,
    /// An earlier try had been taken, and this one changed nothing.
    pub is_repeat: bool,
}

impl Receipt {
    /// For a write that was saved before it was sent again.
    const EARLIER: Receipt = Receipt(0);
}

#[derive(Debug, Clone)]
pub enum Output {
    Disk(Chore),
    /// This write and all before it are signed and flushed.
    Saved(Receipt),
    /// Read this page of our own history, and give it to [`Replica::answer`]. If it is about another
    /// member's, give what we have [carried](crate::history::carried) to [`Replica::hand_over`].
    Question(Question),
    /// Do this where it holds nobody up, and tell [`Replica::done`].
    Errand(Errand),
}

/// Work on the observed log, to be done in order.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Chore {
    /// Append these records and flush, and then call [`Replica::flushed`].
    Save(Vec<Vec<u8>>),
    /// In one step, set the log aside as the segment named `closed`, and begin a new one.
    Roll { closed: Timestamp, opening: Vec<Vec<u8>> },
}

/// The counts are since this start.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Progress {
    /// It has held, since it started, all that its first neighbours claimed.
    pub has_caught_up: bool,
    /// Until then, how many neighbours have told it what they hold. With none, it waits for ever.
    pub witnesses: usize,
    /// Another machine has written as this member while this start was running.
    pub has_twin: bool,
    pub authors_behind: usize,
    /// Those that are taken only once in each `period`, and why.
    pub authors_periodic: usize,
    pub period: Duration,
    pub restraint: Option<Restraint>,
    pub time_to_fetch: Duration,
    pub flushes: u64,
    /// After this many more, all that is held now is on disk.
    pub flushes_owed: u64,
    pub written_updates: u64,
    pub runs: u64,
    pub patches: u64,
    pub urgent_deltas: u64,
    pub refused_runs: u64,
    pub snapshots: u64,
    pub detours: u64,
    pub sent_bytes: u64,
    pub received_bytes: u64,
}

#[derive(Debug)]
pub struct Replica {
    crypto: Crypto,
    former_fleets: Vec<Crypto>,
    roster: Arc<Roster>,
    me: MemberId,
    cadence: Cadence,
    rng: ChaCha8Rng,
    store: Store,
    writer: Writer,
    sweep: Sweep,
    feeds: Feeds,
    backlog: Backlog,
    /// While the deltas that it is for are taken in.
    groundwork: Option<Groundwork>,
    subscribers: Subscribers,
    tiers: Tiers,
    urgent_deltas: UrgentDeltas,
    wholes: Wholes,
    orphans: Orphans,
    readers: Readers,
    claims: Claims,
    fetching: Fetching,
    server: Server,
    skipped: Skipped,
    enquiries: Enquiries,
    copies: Copies,
    recall: Recall,
    errands: Errands,
    readiness: Readiness,
    awaited: Awaited,
    reach: Reach,
    heads: Heads,
    lag: Lag,
    clocks: Clocks,
    retired: Retired,
    left_out: LeftOut,
    /// The authors that had a branch set aside at the last turn.
    crowded: MemberSet,
    /// This is the first start in a copy of its member's folder.
    is_a_backup: bool,
    /// The uptimes of its first turn with a neighbour, and since which it has been live.
    linked_at: Option<Duration>,
    live_since: Option<Duration>,
    progress: Progress,
    disk_failure: Option<String>,
    /// Those that have yet to answer a probe, when the last was sent, and what the last answer took.
    probed: MemberSet,
    probed_at: Duration,
    answer_bytes: usize,
    /// By neighbour, the authors that its probe of this turn called quiet, and its salt.
    quiet_at: BTreeMap<MemberId, (MemberSet, u64)>,
    /// What it has lately taken to meet a claim.
    author_bytes: usize,
    /// By author, until when it has used up its share of the CPU.
    worked_until: Vec<Duration>,
    shunned_until: BTreeMap<MemberId, Duration>,
    convicted: HashSet<PublicKey>,
    /// For the next report.
    equivocations: Vec<Evidence>,
}

impl Replica {
    pub fn start(config: Config, mut recovered: Recovered) -> Replica {
        let mut rng = ChaCha8Rng::from_seed(config.seed);
        let start = vector::stream(&config.key.public(), rng.random());
        let memory = blake3::derive_key("tidewatch observed memory", &config.seed);
        let memory = u64::from_le_bytes(*memory.first_chunk().expect("a key is 32 bytes"));
        let shares = mem::take(&mut recovered.shares);
        let earlier = (recovered.starts.clone(), recovered.copied_starts);
        let store = Store::recover(config.me, (start, memory), recovered);
        let mut replica = Replica {
            me: config.me,
            is_a_backup: earlier.1 > 0 && earlier.1 == earlier.0.len(),
            cadence: Cadence::default(),
            writer: Writer::new(&config, store.memory.start(), earlier, shares),
            tiers: Tiers::new(store.delayed.1),
            crowded: store.crowded(),
            store,
            crypto: config.crypto,
            left_out: LeftOut::new(!config.former_fleets.is_empty()),
            former_fleets: config.former_fleets.into_iter().map(Crypto::new).collect(),
            sweep: Sweep::default(),
            feeds: Feeds::default(),
            backlog: Backlog::default(),
            groundwork: None,
            subscribers: Subscribers::new(config.me),
            urgent_deltas: UrgentDeltas::default(),
            wholes: Wholes::default(),
            orphans: Orphans::default(),
            readers: Readers::default(),
            claims: Claims::default(),
            fetching: Fetching::default(),
            server: Server::default(),
            skipped: Skipped::default(),
            enquiries: Enquiries::default(),
            copies: Copies::new(&config.seed),
            recall: Recall::default(),
            errands: Errands::default(),
            readiness: Readiness::new(config.me),
            awaited: Awaited::default(),
            reach: Reach::default(),
            heads: Heads::default(),
            lag: Lag::default(),
            clocks: Clocks::default(),
            retired: Retired::new(&config.roster),
            linked_at: None,
            live_since: None,
            roster: config.roster,
            progress: Progress::default(),
            disk_failure: None,
            probed: MemberSet::new(),
            probed_at: Duration::ZERO,
            answer_bytes: 0,
            quiet_at: BTreeMap::new(),
            author_bytes: AUTHOR_BYTES,
            worked_until: Vec::new(),
            shunned_until: BTreeMap::new(),
            convicted: HashSet::new(),
            equivocations: Vec::new(),
            rng,
        };
        replica.strand_urgent_snapshots(Duration::ZERO);
        replica
    }

    pub fn start_id(&self) -> IncarnationId {
        self.writer.start
    }

    pub fn ticket(&self) -> Ticket {
        self.store.memory.ticket()
    }

    /// Whether a keyed write had better wait, since the receipt of its first try may be on its way.
    pub fn awaits_receipts(&self, now: Duration) -> bool {
        self.store.memory.is_new
            && !self.readiness.has_caught_up()
            && self.linked_at.is_some_and(|it| now < it + RECEIPTS_WAIT)
    }

    /// Whether any write had better wait. It would be in no order with what this backup's original has yet to bring.
    pub fn awaits_its_original(&self, now: Duration) -> bool {
        self.is_a_backup
            && !self.readiness.has_caught_up()
            && now < self.linked_at.unwrap_or_default() + RECEIPTS_WAIT
    }

    fn set_roster(&mut self, now: Duration, roster: &Arc<Roster>) {
        if roster.epoch > self.roster.epoch {
            self.take_backlog(now, None);
            self.retired.follow(now, &self.roster, roster);
            self.writer.follow(roster);
            // Only what is flushed is vouched for.
            self.store.hurry(|author| self.retired.retired_at.get(&author) == Some(&now));
            let is_active = |it: &Roster, id| it.active(id).is_some();
            for (id, _) in
                roster.iter().filter(|it| is_active(roster, it.0) != is_active(&self.roster, it.0))
            {
                self.store.note_keys_of(now, id);
            }
            self.roster = roster.clone();
            self.strand_urgent_snapshots(now);
        }
    }

    /// No urgent delta follows a retired key's last, and that is not passed on.
    fn strand_urgent_snapshots(&mut self, now: Duration) {
        let ahead = MemberSet::from_iter(self.store.urgent_snapshots_ahead().map(|it| it.author));
        for (author, _) in self.roster.clone().iter() {
            let was_plain = self.store.urgent_snapshot(author).is_some()
                || self.tiers.periodic.contains(author)
                || ahead.contains(author);
            if was_plain && self.plain_branch(author).is_none() {
                self.store.drop_urgent_snapshots(now, author);
            }
        }
    }

    /// Deals with whatever this member signed in other starts.
    fn meet_branches(&mut self, now: Now) {
        self.store.note_loss(now.wall);
        self.writer.dating.read_clock(now);
        self.writer.meet_branches(now.wall, &mut self.store);
        self.writer.sign_gaps(now.wall, &mut self.store);
        self.sign_left_out(now);
    }

    /// [`Output::Saved`] follows, and only then may the client be told.
    pub fn write(
        &mut self,
        now: Now,
        updates: &[Update],
        out: &mut Vec<Output>,
    ) -> Result<Receipt, WriteError> {
        self.write_for(None, now, updates, out).map(|it| it.receipt)
    }

    /// As [`Replica::write`], within the client's share, and once for each of its keys.
    pub fn write_for(
        &mut self,
        client: Option<Client>,
        now: Now,
        updates: &[Update],
        out: &mut Vec<Output>,
    ) -> Result<Taken, WriteError> {
        if let Some(failure) = &self.disk_failure {
            return Err(WriteError::Disk(failure.clone()));
        }
        self.meet_branches(now);
        if let Some(Client { key: Some(key), ticket, .. }) = client {
            if let Some(receipt) = self.recall(key, updates)? {
                out.extend((receipt == Receipt::EARLIER).then_some(Output::Saved(receipt)));
                return Ok(Taken { receipt, is_repeat: true });
            }
            if ticket.is_some_and(|it| !self.store.memory.reaches(it, key)) {
                return Err(WriteError::OutcomeUnknown);
            }
        }
        self.take_backlog_for(now, updates);
        let place = self.with_room(now, |it| {
            it.writer.write(&it.roster, now, (updates, client), &mut it.store)
        })?;
        self.progress.written_updates += updates.len() as u64;
        self.save(now, out);
        Ok(Taken { receipt: Receipt(place.sequence), is_repeat: false })
    }

    /// That of an earlier try, if there was one.
    fn recall(
        &mut self,
        key: IdempotencyKey,
        updates: &[Update],
    ) -> Result<Option<Receipt>, WriteError> {
        Ok(match self.store.memory.get(key) {
            Some(first) if !first.is_of(updates) => return Err(WriteError::KeyReused),
            Some(first) if self.writer.is_unsaved(first.place) => {
                Some(Receipt(first.place.sequence))
            }
            Some(_) => Some(Receipt::EARLIER),
            None => {
                let entry =
                    Entry::new(key, updates, Place { start: self.writer.start, sequence: 0 });
                let keys = self.writer.keys().iter().copied();
                let has_returned = self.store.memory.has_returned(&entry, keys);
                match self.writer.receipt_for(entry.request()) {
                    Some(first) if self.writer.is_unsaved(first) => Some(Receipt(first.sequence)),
                    first => (has_returned || first.is_some()).then_some(Receipt::EARLIER),
                }
            }
        })
    }

    /// They are in no record of the log, so the caller keeps them from one start to the next.
    pub fn shares(&mut self) -> &mut Shares {
        &mut self.writer.shares
    }

    /// The last [`Chore::Save`] is durable.
    pub fn flushed(&mut self, now: Now, out: &mut Vec<Output>) {
        self.store.flushed();
        for (snapshot, run) in self.writer.flushed() {
            self.store.admit_saved(now.uptime, &snapshot, run.as_ref());
            self.subscribers.changed(now.uptime, self.me, 0, &self.cadence);
            out.push(Output::Saved(Receipt(snapshot.seal.place.sequence)));
        }
        self.save(now, out);
    }

    /// Nothing more will be saved or claimed, and soon nothing more taken in.
    pub fn flush_failed(&mut self, reason: String) {
        self.disk_failure = Some(reason);
    }

    pub fn disk_failure(&self) -> Option<&String> {
        self.disk_failure.as_ref()
    }

    /// Whether a disk that has failed, or hangs, leaves the keys that begin so out of date. The node can then
    /// take in no more of others' updates, or can't sign that a lost branch of its own came first.
    pub fn is_held_up(&self, now: Duration, keys: &str) -> bool {
        if !self.is_disk_stuck(now) {
            return false;
        }
        let owner = self.owner_of(keys);
        let owes_a_join =
            || self.writer.is_joining() || self.writer.has_a_branch_to_meet(&self.store);
        owner != Some(self.me) && self.store.is_overloaded()
            || owner.is_none_or(|it| it == self.me) && owes_a_join()
    }

    /// Its link was lost or replaced, so nothing that was on its way will arrive.
    fn unlink(&mut self, peer: MemberId) {
        self.feeds.forget(peer);
        self.subscribers.forget(peer);
        self.readers.forget(peer);
        self.urgent_deltas.forget(peer);
        self.claims.forget(peer);
        self.fetching.forget(peer);
        self.server.forget(peer);
        self.copies.forget(peer);
        self.recall.forget(peer);
        self.errands.forget(peer);
        self.readiness.forget(peer);
        self.probed.remove(peer);
    }

    /// Takes in the mail, does all that is due, and answers with what the node is to send.
    pub fn turn(&mut self, now: Now, briefing: Briefing, out: &mut Vec<Output>) -> Report {
        let Briefing { roster, vouched, routes, unlinked, mut mail, discards, notices } = briefing;
        self.cadence = Cadence::new(self.roster.members.len().max(roster.members.len()), &routes);
        self.heads.begin_turn(now);
        self.take_notices(now.uptime, notices);
        self.writer.dating.brief(now.uptime, routes.time);
        // The port took these while their senders were members, however late this turn is.
        let last = Vec::from_iter(mail.extract_if(.., |it| roster.active(it.0).is_none()));
        (!last.is_empty()).then(|| self.read_mail(now, last, &routes, out));
        self.set_roster(now.uptime, &roster);
        self.set_vouched(&vouched);
        discards.iter().for_each(|(author, snapshots)| self.discard(now, *author, snapshots));
        unlinked.iter().for_each(|peer| self.unlink(peer));
        self.read_mail(now, mail, &routes, out);
        self.take_back_branches(now.uptime);
        self.review_spread(now.uptime, !routes.ready.is_empty());
        self.note_reach(now, &routes);
        self.note_fast_clocks(now);
        self.linked_at = self.linked_at.or((!routes.neighbours.is_empty()).then_some(now.uptime));
        self.live_since = self.live_since.or(Some(now.uptime)).filter(|_| routes.is_live);
        self.writer.may_drop_tombstones =
            self.live_since.is_some_and(|it| now.uptime >= it + TOMBSTONE_AGE_MIN);
        if self.disk_failure.is_none() {
            self.writer.reconsider(now.uptime);
            self.meet_branches(now);
            self.drop_left_out(now);
            self.writer.forget_old_notes(now.wall, &mut self.store);
            self.sweep(now);
        }
        self.save(now, out);

        let (claims, store) = (&self.claims, &self.store);
        let is_lacking = |author, marks: &_| claims.is_owed(author, marks, store.holding(author));
        if !self.writer.is_joining() || self.disk_failure.is_some() {
            self.readiness.review(now.uptime, (&routes, &self.roster), &self.cadence, is_lacking);
        }
        self.review_heads(now.uptime, &routes);
        self.review_lag(now.uptime, &routes);
        self.review_tiers(now.uptime, &routes);
        self.ask_for_wholes(now.uptime, &routes);
        self.review_orphans(now.uptime, &routes);
        self.review_standing(now.uptime, &routes);
        if self.readiness.has_caught_up() && self.disk_failure.is_none() {
            self.writer.catch_up(now.wall, &mut self.store);
            self.save(now, out);
        }
        self.writer.has_caught_up = self.readiness.has_caught_up();

        self.ask_errands(now.uptime, out);
        let mut outbox = Outbox::new(&routes, self.roster.members.len());
        self.send(now, &mut outbox);
        self.progress.sent_bytes +=
            outbox.mail.iter().map(|(.., it)| it.bytes() as u64).sum::<u64>();
        Report {
            mail: outbox.mail,
            equivocations: mem::take(&mut self.equivocations),
            unvouched: self.unvouched(),
            fetching: self.behind(),
        }
    }

    /// What we ask for is small, and goes first so that a node with much to relay still catches up.
    fn send(&mut self, now: Now, outbox: &mut Outbox) {
        let mut feeds = mem::take(&mut self.feeds);
        let may_take = |author| author != self.me && self.may_take(now.uptime, author);
        let relayed = self.readers.authors.clone();
        let pace = |author| self.pace(author, &relayed);
        let takes =
            |peer, author| self.subscribers.takes(peer, author) || self.readers.reads(peer, author);
        feeds.guess(now.uptime, outbox.routes, &self.cadence, takes);
        feeds.subscribe(now.uptime, (pace, may_take), &self.store, &self.cadence, outbox);
        self.feeds = feeds;
        self.hint_at_lag(outbox);
        self.probe(now, outbox);
        self.show_unpushed(now.uptime, outbox);
        self.feeds.tell_of_gaps(&self.store, outbox);
        self.fetch(now.uptime, outbox);
        self.audit(now.uptime, outbox);
        self.push(now.uptime, relayed.contains(self.me), outbox);
        self.server.serve(now.uptime, (&self.roster, &self.store), &self.cadence, outbox);
        self.skipped.show(now.uptime, &self.cadence, &mut self.rng, outbox);
        self.enquiries.send(now.uptime, &self.feeds, &mut self.rng, outbox);
        self.copies.send(now.uptime, (self.me, &self.roster), outbox);
        self.recall.send(now.uptime, outbox);
        self.pass_on_orphans(now.uptime, outbox);
    }

    /// Urgent deltas go first, so that alarms wait behind no readings. Each rides with the other,
    /// to save a packet.
    fn push(&mut self, now: Duration, has_readers: bool, outbox: &mut Outbox) {
        has_readers.then(|| self.sign_urgent_snapshot(now));
        let (store, cadence) = (&self.store, &self.cadence);
        let scene = Scene { now, store, cadence, roster: &self.roster, crypto: &self.crypto };
        let due = self.readers.due(now).union(&self.subscribers.due(now));
        for (peer, author) in self.readers.push(&due, scene, outbox) {
            self.subscribers.push_whole(Some(peer), author);
        }
        for author in mem::take(&mut self.store.realigned).iter() {
            self.subscribers.push_whole(None, author);
        }
        self.subscribers.draft(&self.roster, outbox.routes);
        self.subscribers.push((now, &due), &self.store, &self.cadence, outbox);
    }

    /// The authors of which we may be missing something.
    fn behind(&self) -> MemberSet {
        self.claims.iter().map(|(author, _)| author).collect()
    }

    /// Those that it gave up waiting for as it caught up, and still lacks some of what was claimed, or that have
    /// more branches than it can show, or that have yet to answer for themselves.
    pub fn incomplete(&self) -> MemberSet {
        let lacking = self.readiness.incomplete().union(&self.crowded).union(&self.heads.unproven);
        lacking.iter().filter(|&it| self.roster.get(it).is_some()).collect()
    }

    /// The authors of which it has dropped something that no snapshot has since brought back.
    pub fn dropped(&self) -> MemberSet {
        self.store.dropped().iter().filter(|&it| self.roster.get(it).is_some()).collect()
    }

    /// The neighbours that it gave up waiting for, and that have yet to say what they hold. Any key may lack that.
    pub fn unheard(&self) -> MemberSet {
        self.readiness.unheard.iter().filter(|&it| self.roster.get(it).is_some()).collect()
    }

    pub fn me(&self) -> MemberId {
        self.me
    }

    pub fn view(&self) -> View {
        let mut view = View::of(self.roster.clone(), self.store.holdings());
        self.show_delays(self.roster.iter().map(|it| it.0), &mut view);
        view
    }

    /// Makes `view` equal to a new one, at the cost of only what has changed. It must be the same at every call.
    pub fn update(&mut self, view: &mut View) {
        let touched = mem::take(&mut self.store.touched);
        touched.iter().for_each(|author| view.replace(author, self.store.holding(author)));
        view.roster = self.roster.clone();
        self.show_delays(touched.iter(), view);
    }

    fn show_delays(&self, authors: impl Iterator<Item = MemberId>, view: &mut View) {
        authors.for_each(|author| {
            view.set_urgent_snapshots(author, self.store.urgent_snapshots_shown(author));
            view.set_last_saved(author, self.last_saved(author));
        });
        view.overdue = self.wholes.overdue.clone();
        view.overdue.extend(self.store.stranded().chain(self.store.orphaned.iter()));
        view.behind.clone_from(&self.store.behind);
        view.set_delays(self.store.set_back.clone(), self.store.delayed.clone());
    }

    /// Up to `limit` keys under `prefix` that changed after `cursor`, and the cursor to go on from.
    pub fn changes(
        &mut self,
        now: Now,
        cursor: Option<Cursor>,
        prefix: &str,
        limit: usize,
    ) -> Result<(Vec<(Cursor, String)>, Cursor), Lagged> {
        self.note_reader(now.uptime, self.owner_of(prefix));
        self.store.changes.after(now.uptime, cursor, prefix, limit)
    }

    pub fn progress(&self) -> Progress {
        let (has_caught_up, behind) = (self.writer.has_caught_up, self.behind());
        let (flushes, flushes_owed) = (self.store.flushes, self.store.flushes_owed());
        Progress {
            has_caught_up,
            has_twin: self.writer.has_twin,
            witnesses: self.readiness.witnesses(),
            authors_behind: behind.len(),
            authors_periodic: self.tiers.periodic.len(),
            period: self.tiers.period,
            restraint: self.tiers.restraint,
            time_to_fetch: self.cadence.time_for(behind.len() * self.author_bytes),
            flushes,
            flushes_owed,
            ..self.progress
        }
    }

    /// One flush at a time. Our own writes start one at once, and what was received rides along.
    fn save(&mut self, now: Now, out: &mut Vec<Output>) {
        if !self.store.is_saving()
            && (self.writer.has_unsaved() || self.store.is_flush_due(now.uptime))
        {
            let unadmitted = self.writer.save(&mut self.store);
            self.store.save(now, unadmitted, out);
            if let Some(Output::Disk(Chore::Roll { .. })) = out.last() {
                self.errands.segment_closed(now.uptime);
            }
        }
    }
}
