//! The loop that turns packets, flushes and the clock into the node's inputs, and its effects into
//! packets and writes.
//!
//! One thread owns the node and its links. It sleeps from tick to tick, and wakes early only for
//! a client or a finished flush. It never waits for the disk. The archive has a thread of its own,
//! in `storage`, and so has observed state, in `telemetry`.

mod background;
mod callers;
mod handle;
mod paths;
mod queue;
mod starting;
mod storage;
mod telemetry;
mod unsaved;

use std::collections::VecDeque;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};
use std::{mem, thread};

use anyhow::{Context, Result, anyhow, ensure};
use rustix::io::Errno;
use tidewatch_fleet::{Crypto, Hash, Now, RULES};
use tidewatch_host::clock::{self, Clock};
use tidewatch_host::meters::Meters;
use tidewatch_host::release;
use tidewatch_ledger::Proposal;
use tidewatch_ledger::{Decision, Entry};
use tidewatch_node::archive::{self, Archive};
use tidewatch_node::{Boot, Effect, Input, Node, Recovered, State, TICK, Ticket, Tuning};
use tidewatch_storage::disk::{self, Contents, Databases, DiskError, Log, Segments, Writer};
use tidewatch_storage::folder::{Config, Folder};
use tidewatch_transport::{Network, Station, Surveyor, Transport};
use tokio::sync::{Notify, oneshot};
use tracing::{error, info, warn};

pub use self::callers::Caller;
use self::callers::Inbox;
pub use self::handle::{Handle, LOOKUP_WAIT, Stopped, WriteError};
use self::storage::Storage;
pub use self::telemetry::{Glance, Sender, Telemetry, Written};

/// How an input reaches the node. It is [`Node::step`], unless a test stands in between.
pub type Step = Box<dyn FnMut(&mut Node, Now, Input, &mut Vec<Effect>)>;

type Call = Box<dyn FnOnce(&mut Runtime, Now) + Send>;

/// Calls are bounded by the handle, and flushes by the writer.
enum Message {
    Call { call: Call, goes_first: bool },
    Archive(archive::Report),
    Flushed(Result<Ticket, DiskError>),
    Stop,
}

impl Message {
    fn goes_first(&self) -> bool {
        matches!(self, Message::Call { goes_first: true, .. } | Message::Flushed(_))
    }
}

const SAY_IT_AGAIN: &str = "Say again each NOT isolated that was answered `disk_failed`";
const CHAIN_RETRY: Duration = Duration::from_secs(5);

pub struct Runtime {
    node: Node,
    step: Step,
    folder: Folder,
    effects: Vec<Effect>,
    /// During a tick, the effects that would wake another thread. They wait until the packets have left.
    postponed: Option<Vec<Effect>>,
    clock: Clock,
    transport: Transport,
    network: Network,
    addresses: paths::AddressFile,
    log: Writer<Ticket>,
    disk_note: disk::DiskNote,
    databases: Databases,
    storage_thread: JoinHandle<()>,
    telemetry: telemetry::Thread,
    inbox: Inbox<Message>,
    handle: Handle,
    next_tick: Instant,
    /// As last logged.
    state: State,
    is_outdated: bool,
    /// When each unanswered flush was asked for, the oldest first.
    flushing: VecDeque<Instant>,
    /// Clients who wait to hear that a proposal is saved.
    unsaved: Vec<(Hash, oneshot::Sender<Result<(), WriteError>>)>,
    /// What the last start left, until the log has it.
    inherited: Option<disk::Owed>,
    mark: unsaved::Mark,
    ending: Option<Result<()>>,
}

impl Runtime {
    /// Binds the peer address and recovers the node. The caller holds the folder's lock.
    pub fn start(folder: &Folder, config: &Config, step: Step) -> Result<Runtime> {
        Runtime::start_on(folder, config, step, None)
    }

    /// The same. If the disk is known to have a `fault`, nothing is written to it.
    pub fn start_on(
        folder: &Folder,
        config: &Config,
        step: Step,
        mut fault: Option<Errno>,
    ) -> Result<Runtime> {
        let (genesis, key, caps) = (folder.genesis()?, folder.key()?, config.caps());
        let (address, surveyor) = (config.peer, Surveyor::new(config, &genesis.roster()));
        let (fleet, survey, meters) = (genesis.fleet(), surveyor.look(), Arc::<Meters>::default());
        let station =
            Station { plan: survey.plan.clone(), answers: !config.vessel, fleet, key: &key, caps };
        let transport = Transport::bind(&station, meters.clone()).with_context(|| {
            let path = folder.config_path();
            format!(
                "can't reach peers from {address}; stop what uses it, or change `peer` in {}",
                path.display()
            )
        })?;

        let clock = Clock::start();
        let (mut node, archive, log, (observed_log, contents), databases) = loop {
            // It must still send its plant's retractions, and it starts afresh once the disk is sound.
            if let Some(fault) = fault {
                break recover_to_read(folder, clock.now(), fault)?;
            }
            let now = clock.now();
            match starting::unless_hung(folder, move |folder| recover(folder, now))? {
                None => fault = Some(disk::HANGS),
                Some(Ok(recovery)) => break recovery,
                Some(Err(error)) => fault = Some(folder.room().fault().ok_or(error)?),
            }
        };
        let (mark, mut effects) = (unsaved::Mark::find(&folder.data()), Vec::new());
        if mark.is_set() {
            node.doubt_own_reports(&mut effects);
        }
        let mending = databases.clone();
        thread::spawn(move || mending.mend());

        let (post, inbox) = mpsc::channel();
        let disk_failed = Arc::<Notify>::default();
        let told = disk_failed.clone();
        let (woken, room) = (disk_failed.clone(), folder.room());
        let resumed = move || {
            thread::spawn(move || {
                room.await_prompt_disk();
                woken.notify_one();
            });
        };
        let disk = telemetry::Disk {
            log: observed_log,
            contents,
            starts: disk::Starts::at(folder.starts_path()),
            next_key: folder.next_key_path(),
            data: readable_data(folder, fault),
            segments: Segments::at(&readable_data(folder, fault)),
            shares: disk::SavedShares::at(&readable_data(folder, fault)),
            on_failure: Box::new(move |failure| report(failure, &told)),
            on_resuming: Box::new(resumed.clone()),
        };
        let telemetry = telemetry::Thread::spawn(node.replica_config(), clock, disk);
        let told = post.clone();
        let tell = move |report| _ = told.send(Message::Archive(report));
        let (storage, storage_thread) = Storage::spawn(archive, databases.clone(), tell);
        let handle =
            Handle::new(post.clone(), meters, storage, telemetry.telemetry.clone(), disk_failed);
        let flushed = move |outcome| _ = post.send(Message::Flushed(outcome));
        let mut log = Writer::spawn("decision log", log, flushed, resumed.clone());
        if let Some(fault) = fault {
            // This fails, and so tells the node.
            log.replace(Vec::new(), || Ok(()));
            if fault == disk::HANGS { resumed() } else { handle.disk_failed.notify_one() }
        }
        if folder.next_key_path().exists() {
            node.expect_next_key();
        }
        let file = disk::Owed::at(&readable_data(folder, fault));
        let mut owed =
            file.read().inspect_err(|it| error!("{it:#}. {SAY_IT_AGAIN}")).unwrap_or_default();
        let inherited = (!owed.is_empty()).then_some(file);
        owed.extend(disk::Owed::handed_on());
        node.owe_again(clock.now(), owed, &mut effects);
        Ok(Runtime {
            network: Network::watch(
                surveyor,
                survey,
                (fleet, node.me(), key),
                node.latest_roster().clone(),
            ),
            addresses: paths::AddressFile::at(folder.addresses_path()),
            node,
            step,
            folder: folder.clone(),
            effects,
            postponed: None,
            mark,
            clock,
            transport,
            log,
            disk_note: folder.disk_note(fleet),
            databases,
            storage_thread,
            telemetry,
            inbox: Inbox::new(inbox, Message::goes_first),
            handle,
            next_tick: Instant::now(),
            state: State::CatchingUp,
            is_outdated: false,
            flushing: VecDeque::new(),
            unsaved: Vec::new(),
            inherited,
            ending: None,
        })
    }

    pub fn handle(&self) -> Handle {
        self.handle.clone()
    }

    /// Returns when the handle asks it to, or with the reason that the node can't go on.
    pub fn run(self) -> Result<()> {
        self.run_owing(&mut Vec::new())
    }

    /// The same. It leaves in `owed` the retractions that the log may lack.
    pub fn run_owing(mut self, owed: &mut Vec<Proposal>) -> Result<()> {
        self.carry_out_effects();
        self.tell_of_networks();
        let ending = loop {
            let now = Instant::now();
            if now >= self.next_tick {
                self.tick();
            } else if let Some(message) = self.inbox.next(self.next_tick - now) {
                self.take(message);
            }
            if let Some(ending) = self.ending.take() {
                break ending;
            }
        };
        self.handle.proven.send_replace(None);
        self.transport.close(Instant::now());
        *owed = self.node.owed_and_unsaved();
        if let Err(error) = disk::Owed::at(&self.folder.data()).add(owed.clone()) {
            error!("{error:#}. {SAY_IT_AGAIN}");
        }
        self.log.finish();
        self.addresses.finish(&self.node);
        self.telemetry.finish();
        self.handle.storage.stop();
        self.storage_thread.join().expect("the archive's thread does not panic");
        ending.and(self.databases.finish().map_err(Into::into))
    }

    fn tick(&mut self) {
        let (instant, now) = (Instant::now(), self.clock.now());
        self.postponed = Some(Vec::new());
        self.network.follow_roster(self.node.latest_roster());
        while let Some(notice) = self.network.next(&mut self.transport) {
            self.feed(now, Input::Network(notice));
        }
        for input in self.transport.receive(instant, |key| self.node.receives(key)) {
            self.feed(now, input);
        }
        match self.telemetry.report() {
            Ok(None) => {}
            Ok(Some(report)) => self.feed(now, Input::Report(report.into())),
            Err(Stopped) => self.ending = Some(Err(anyhow!("the thread for telemetry has failed"))),
        }
        if !self.node.is_dozing(now) {
            self.feed(now, self.transport.reading(self.node.mesh().way_out()));
            self.feed(now, self.transport.departures(instant + self.node.doze_max(now)));
        }
        self.feed(now, Input::Tick);
        self.log.look(instant);
        self.mark_unsaved_doubts();
        let done = Instant::now();
        self.transport.transmit(done);
        self.stop_postponing(done);
        self.log_state(now);
        self.publish_proof();
        self.log_need_to_upgrade();
        // A node too busy to keep the pace still leaves its flushes and clients a share.
        self.next_tick = (instant + TICK).max(done + TICK / 4);
    }

    fn take(&mut self, message: Message) {
        let now = self.clock.now();
        match message {
            Message::Call { call, .. } => {
                call(self, now);
                self.mark_unsaved_doubts();
                self.carry_out_effects();
            }
            Message::Archive(report) => self.feed(now, Input::Archive(report)),
            Message::Flushed(Ok(ticket)) => {
                let took = self.flushing.pop_front().map(|asked| asked.elapsed().as_micros());
                self.handle.meters.flushes.add(1);
                self.handle.meters.flush_micros.add(took.unwrap_or_default() as u64);
                self.handle.meters.recent_flush_micros.add(took.unwrap_or_default() as u64);
                self.feed(now, Input::Flushed(ticket));
                if let Some(file) =
                    self.inherited.take_if(|_| self.node.owed_and_unsaved().is_empty())
                {
                    self.log.run(move || file.remove());
                }
                // The flush may have released our own event, which the whole fleet waits for.
                self.next_tick = Instant::now();
            }
            Message::Flushed(Err(failure)) => {
                let failure = report(&failure, &self.handle.disk_failed);
                for (_, client) in self.unsaved.drain(..) {
                    let _ = client.send(Err(WriteError::Disk(failure.clone())));
                }
                self.feed(now, Input::FlushFailed(failure));
            }
            Message::Stop => self.ending = Some(Ok(())),
        }
    }

    fn mark_unsaved_doubts(&self) {
        let may_be_lost = self.node.has_log_failed() || self.mark.is_set();
        self.mark.set(may_be_lost && self.node.has_unsaved_doubts());
    }

    /// So that the log shows when the node could be relied on.
    fn log_state(&mut self, now: Now) {
        let state = self.node.state(now);
        if mem::replace(&mut self.state, state) != state {
            let position = self.node.ledger().position();
            match state {
                State::Live => info!(position, "live"),
                State::CatchingUp => info!(position, "catching up"),
                State::Isolated => info!(position, "isolated"),
            }
        }
    }

    fn publish_proof(&self) {
        let proven = self.node.proven().filter(|_| self.state == State::Live);
        self.handle.proven.send_if_modified(|told| mem::replace(told, proven) != proven);
    }

    fn log_need_to_upgrade(&mut self) {
        let need = need_to_upgrade(&self.node, &self.handle.meters);
        if !mem::replace(&mut self.is_outdated, need.is_some()) {
            need.inspect(|need| warn!("{need}"));
        }
    }

    fn log_expulsion(&self, entry: &Entry) {
        if let Decision::Expel(evidence) = entry.proposal.decision() {
            let roster = self.node.ledger().roster();
            let accused = evidence.iter().flat_map(|it| Vec::from_iter(it.accused().iter()));
            for member in accused.filter_map(|id| roster.get(id)) {
                warn!("{} signed two conflicting messages, and is expelled", member.name);
            }
        }
    }

    fn feed(&mut self, now: Now, input: Input) {
        if self.ending.is_none() {
            (self.step)(&mut self.node, now, input, &mut self.effects);
            self.carry_out_effects();
        }
    }

    fn carry_out_effects(&mut self) {
        if self.effects.is_empty() {
            return;
        }
        let (now, mut effects) = (Instant::now(), mem::take(&mut self.effects));
        effects.drain(..).for_each(|effect| self.carry_out(now, effect));
        self.effects = effects;
    }

    fn stop_postponing(&mut self, now: Instant) {
        self.postponed.take().into_iter().flatten().for_each(|effect| self.carry_out(now, effect));
    }

    fn carry_out(&mut self, now: Instant, effect: Effect) {
        match effect {
            Effect::Archive(_) | Effect::Ordered(_) | Effect::Brief(_)
                if let Some(postponed) = &mut self.postponed =>
            {
                postponed.push(effect)
            }
            Effect::Dial { peer, key, path } => self.transport.dial(now, peer, key, path),
            Effect::Resolve(name) => self.network.resolve(name),
            Effect::SaveAddresses(saved) => self.addresses.save(saved),
            Effect::Expect(owed) => self.transport.expect(owed),
            Effect::HangUp(peer) => self.transport.hang_up(now, peer),
            Effect::Send { peer, lane, bytes } => self.transport.send(now, peer, lane, bytes),
            Effect::Append(record) => self.log.append(record),
            Effect::Rewrite(records) => {
                // The archive's earlier tasks come before the barrier.
                self.stop_postponing(now);
                let (databases, await_tasks) =
                    (self.databases.clone(), self.handle.storage.barrier());
                self.log.replace(records, move || {
                    await_tasks();
                    databases.flush()
                });
            }
            // Every node saves it at the same moment, so a failure must not stop them.
            Effect::SaveChain(chain) => {
                let folder = self.folder.clone();
                self.log.run(move || {
                    if let Err(error) = folder.save_chain(&chain) {
                        warn!("{error:#}. Until it can, losing data/ would lose the newest roster");
                        thread::spawn(move || {
                            while folder.save_chain(&chain).is_err() {
                                thread::sleep(CHAIN_RETRY);
                            }
                        });
                    }
                });
            }
            Effect::Archive(task) => {
                if self.handle.storage.run(task).is_err() {
                    self.ending = Some(Err(anyhow!("the thread for the archive has failed")));
                }
            }
            Effect::Flush(ticket) => {
                self.disk_note.follow(&self.node, &mut self.log);
                self.flushing.push_back(now);
                self.log.flush(ticket);
            }
            Effect::Saved(saved) => {
                for (_, client) in self.unsaved.extract_if(.., |(id, _)| *id == saved) {
                    let _ = client.send(Ok(()));
                }
            }
            Effect::Ordered(entry) => {
                self.log_expulsion(&entry);
                let _ = self.handle.ordered.send(entry);
            }
            Effect::Brief(briefing) => self.telemetry.brief(briefing),
            Effect::Stop(reason) => self.ending = Some(Err(anyhow!(reason))),
        }
    }
}

fn report(failure: &DiskError, disk_failed: &Notify) -> String {
    error!("{failure}");
    // One that hangs is watched for its own answer.
    if !failure.is_hang() {
        disk_failed.notify_one();
    }
    failure.to_string()
}

/// The observed log, and the records in it.
type ObservedLog = (Log, Contents);
type Recovery = (Node, Archive, Log, ObservedLog, Databases);

/// The node as its disk leaves it, with the decision log and the observed log.
/// The caller holds the folder's lock.
pub fn recover(folder: &Folder, now: Now) -> Result<Recovery> {
    recover_as(folder, node_config(folder)?, (now, clock::boot()))
}

/// The same, for a caller that chooses the seed and the boot.
pub fn recover_as(
    folder: &Folder,
    config: tidewatch_node::Config,
    now: (Now, Boot),
) -> Result<Recovery> {
    disk::version::check(&folder.data())?;
    ensure!(!awaits_new_rules(folder)?, STILL_ON_OLD_RULES);
    disk::version::claim(&folder.data())?;
    let open_databases = |is_suspect| Databases::open(&folder.data(), is_suspect);
    recover_with(folder, config, now, Log::open, open_databases)
}

/// As [`recover`], with nothing written now or later.
fn recover_to_read(folder: &Folder, now: Now, fault: Errno) -> Result<Recovery> {
    let (config, data) = (node_config(folder)?, readable_data(folder, Some(fault)));
    disk::version::check(&data)?;
    let open_log = |path: &Path| Ok(Log::open_to_read(path, fault));
    recover_with(folder, config, (now, clock::boot()), open_log, |_| Databases::open_to_read(&data))
}

/// `data/`, or if that hangs, a path under which there can be no file.
fn readable_data(folder: &Folder, fault: Option<Errno>) -> PathBuf {
    if fault == Some(disk::HANGS) { "/dev/null".into() } else { folder.data() }
}

fn recover_with(
    folder: &Folder,
    config: tidewatch_node::Config,
    (now, boot): (Now, Boot),
    open_log: impl Fn(&Path) -> Result<(Log, Contents), DiskError>,
    open_databases: impl FnOnce(bool) -> Result<Databases, DiskError>,
) -> Result<Recovery> {
    let (log, Contents { records, suspect }) = open_log(&folder.data().join(disk::DECISION_LOG))?;
    let (observed_log, observed) = open_log(&folder.data().join(disk::OBSERVED_LOG))?;
    let databases = open_databases(suspect || observed.suspect)?;
    let last_disks = folder.disk_note(config.crypto.fleet()).last;
    let is_first_start = last_disks.is_none() && !folder.starts_path().exists();
    let recovered = Recovered {
        records,
        suspect,
        is_whole_copy: log.is_whole_copy(),
        last_disks,
        is_first_start,
        boot,
    };
    let (node, archive) = Node::start(config, recovered, Box::new(databases.clone()), now)
        .with_context(|| format!("can't start from {}", folder.path().display()))?;
    Ok((node, archive, log, (observed_log, observed), databases))
}

/// Whether the last start left word that its log lacks a doubt.
pub fn has_unsaved_doubts(folder: &Folder) -> bool {
    unsaved::Mark::find(&folder.data()).is_set()
}

pub const STILL_ON_OLD_RULES: &str = "as far as this node knows, its fleet is on rules 5, which this \
    release can't run. Nothing was changed. Put the earlier program back, and take the fleet through \
    release 0.3.0 first. upgrades.md has the steps";

/// Whether the folder must be left as it is, since its fleet may still be on rules that are gone.
pub fn awaits_new_rules(folder: &Folder) -> Result<bool> {
    let genesis = folder.genesis()?;
    let is_taken = || disk::version::found(&folder.data()) > Some(8);
    Ok(genesis.rules < RULES && !is_taken() && folder.chain(&genesis)?.roster().rules < RULES)
}

/// What to tell a person, if the fleet has left this release behind.
pub fn need_to_upgrade(node: &Node, meters: &Meters) -> Option<String> {
    let release = release::running();
    let cause = match node.missing_rules() {
        Some(rules) => {
            format!("the fleet has brought in rules {rules}, and this has {}", release.rules)
        }
        None if meters.is_wire_outdated.load(Ordering::Relaxed)
            && node.mesh().neighbours().is_empty() =>
        {
            format!("members no longer speak wire format {}", release.wire[0].version)
        }
        None if node.latest_roster().rules < RULES => return Some(STILL_ON_OLD_RULES.into()),
        None => return None,
    };
    Some(format!(
        "release {} is too old to take part: {cause}. Install the fleet's release, and keep this \
         node's folder. All that it has saved will then be sent",
        release.name
    ))
}

/// What a node is started with, beside its disk.
pub fn node_config(folder: &Folder) -> Result<tidewatch_node::Config> {
    let genesis = folder.genesis()?;
    Ok(tidewatch_node::Config {
        crypto: Crypto::new(genesis.fleet()),
        rules: release::running().rules,
        genesis,
        successions: folder.successions()?,
        key: folder.key()?,
        tuning: Tuning::default(),
        seed: rand::random(),
    })
}
