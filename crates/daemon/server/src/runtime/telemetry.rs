//! The thread that owns observed state, so that none of it runs on a decision's time.
//!
//! It wakes for a briefing from the voting thread, a client or a finished flush. The voting thread never waits for it.
//! Other members' updates are folded and checked in the [`Background`], which gets only what decisions leave of a busy
//! machine, so a client's write waits behind none of that. Past its [`Allowance`], this thread's own steps go there too.

use std::collections::VecDeque;
use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use tidewatch_fleet::{MemberSet, Now};
use tidewatch_host::clock::Clock;
use tidewatch_host::files;
use tidewatch_observed::{
    Briefing, Chore, Config, Done, Errand, Groundwork, IdempotencyKey, Output, Progress, Question,
    Receipt, Recovered, Replica, Report, Showing, Taken, Ticket, Unkept, Update, View, WriteError,
};
use tidewatch_storage::disk::{
    Contents, DiskError, Listed, Log, SavedShares, Segments, Starts, Writer,
};
use tidewatch_storage::folder;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore, broadcast, oneshot, watch};
use tokio::time::timeout;
use tracing::{error, warn};

use super::Stopped;
use super::background::{Allowance, Background, process_time, thread_time};
use super::queue::Queue;
use crate::api;

/// Calls that wait for the thread, other than writes. Callers past this wait their turn.
const CALLS_MAX: usize = 256;
/// Older ones go unanswered, for their askers will have given up.
const QUESTIONS_UNREAD_MAX: usize = 8;
/// The replica says for how long a write waits for a lost disk's updates. This is in case it has stopped.
const RECEIPTS_WAIT_MAX: Duration = Duration::from_secs(6);

type Call = Box<dyn FnOnce(&mut Worker, Now) + Send>;
type Client = oneshot::Sender<Result<(), WriteError>>;

/// Briefings and flushes come one at a time, and calls are bounded by [`Telemetry`].
enum Message {
    Brief(Box<Briefing>),
    /// The same, back from the background.
    Prepared(Box<Briefing>, Groundwork),
    Call(Call),
    Flushed(Result<(), DiskError>),
    Stop,
}

/// How observed state stood after the thread's last step.
#[derive(Clone, Default)]
pub struct Glance {
    pub progress: Progress,
    /// None until the log has been read.
    pub view: Option<Arc<View>>,
    pub ticket: Option<Ticket>,
    pub disk_failure: Option<String>,
    /// Those under whose retired keys something has come in long after the retirement.
    pub late_arrivals: MemberSet,
    takes_keyed_writes: bool,
    holds_writes: bool,
}

/// Whose batch it is, and what it gave to have that applied only once.
pub struct Sender {
    pub token: String,
    pub key: Option<IdempotencyKey>,
    pub ticket: Option<Ticket>,
}

pub struct Written {
    pub updates: usize,
    pub is_repeat: bool,
    pub ticket: Ticket,
}

/// How the API reaches observed state.
#[derive(Clone)]
pub struct Telemetry {
    inbox: mpsc::Sender<Message>,
    questions: broadcast::Sender<Question>,
    /// The replica has at most three under way.
    errands: Arc<Mutex<UnboundedReceiver<Errand>>>,
    glance: watch::Sender<Glance>,
    calls: Arc<Semaphore>,
    writes: Arc<Queue>,
}

impl Telemetry {
    /// Waits for nothing, and takes in every write that has been answered.
    pub fn glance(&self) -> Glance {
        self.glance.borrow().clone()
    }

    /// Runs `call` on the replica's thread.
    pub async fn with<T: Send + 'static>(
        &self,
        call: impl FnOnce(&mut Replica, Now, &mut Vec<Output>) -> T + Send + 'static,
    ) -> Result<T, Stopped> {
        self.call(|it, now| call(&mut it.replica, now, &mut it.outputs)).await
    }

    /// Returns once the batch is saved. `parse` gives its updates, and any session that they are tied to. Even that
    /// runs on the replica's thread, since the caller's also answers crews.
    pub async fn write<E: From<WriteError> + From<Stopped> + Send + 'static>(
        &self,
        Sender { token, key, ticket }: Sender,
        parse: impl FnOnce() -> Result<(Vec<Update>, Option<u32>), E> + Send + 'static,
    ) -> Result<Written, E> {
        let mut glances = self.glance.subscribe();
        let may_write = |it: &Glance| {
            it.ticket.is_some() && !it.holds_writes && (key.is_none() || it.takes_keyed_writes)
        };
        let _ = timeout(RECEIPTS_WAIT_MAX, glances.wait_for(may_write)).await;
        let (tell, saved) = oneshot::channel();
        let turn = self.writes.turn().await.ok_or(WriteError::Overloaded)?;
        let written = self.call_in(turn, move |worker, now| {
            let (updates, session) = parse()?;
            if worker
                .replica
                .is_shut_out(|| Some(folder::read_key(&worker.next_key).ok()?.public()))
            {
                return Err(WriteError::NotAMember.into());
            }
            let client = tidewatch_observed::Client { name: &token, key, ticket, session };
            let Taken { receipt, is_repeat } =
                worker.replica.write_for(Some(client), now, &updates, &mut worker.outputs)?;
            if let Some(save) = worker.shares.saving(worker.replica.shares()) {
                worker.log.run(save);
            }
            // A repeat may be saved already, and must not wait behind later batches.
            let at = worker.unsaved.partition_point(|it| it.0 <= receipt);
            worker.unsaved.insert(at, (receipt, tell));
            Ok::<_, E>(Written {
                updates: updates.len(),
                is_repeat,
                ticket: worker.replica.ticket(),
            })
        });
        let written = written.await??;
        saved.await.map_err(|_| Stopped)??;
        Ok(written)
    }

    /// Returns once all that has been read of the `keys` that begin so may be shown, since it would outlast a crash.
    pub async fn keep(&self, keys: &str) -> Result<Result<(), Unkept>, Stopped> {
        let (keys, (tell, kept)) = (keys.to_owned(), oneshot::channel());
        self.call(move |it, _| it.unkept.push((it.replica.showing(&keys), tell))).await?;
        kept.await.map_err(|_| Stopped)
    }

    /// What other nodes ask about this one's observed history.
    pub fn questions(&self) -> broadcast::Receiver<Question> {
        self.questions.subscribe()
    }

    /// The next that the replica asks for. It waits for each to be [`Telemetry::done`].
    pub async fn errand(&self) -> Result<Errand, Stopped> {
        self.errands.lock().await.recv().await.ok_or(Stopped)
    }

    pub async fn done(&self, done: Done) -> Result<(), Stopped> {
        self.with(|replica, now, out| replica.done(now.uptime, done, out)).await
    }

    async fn call<T: Send + 'static>(
        &self,
        call: impl FnOnce(&mut Worker, Now) -> T + Send + 'static,
    ) -> Result<T, Stopped> {
        self.call_in(self.calls.clone().acquire_owned().await.map_err(|_| Stopped)?, call).await
    }

    async fn call_in<T: Send + 'static>(
        &self,
        turn: OwnedSemaphorePermit,
        call: impl FnOnce(&mut Worker, Now) -> T + Send + 'static,
    ) -> Result<T, Stopped> {
        let (tell, answer) = oneshot::channel();
        let call = move |worker: &mut Worker, now| {
            let _ = tell.send(call(worker, now));
            drop(turn);
        };
        self.inbox.send(Message::Call(Box::new(call))).map_err(|_| Stopped)?;
        answer.await.map_err(|_| Stopped)
    }
}

/// The voting thread's hold on it. Nothing here blocks but [`Thread::finish`].
pub(super) struct Thread {
    pub telemetry: Telemetry,
    reports: mpsc::Receiver<Report>,
    thread: JoinHandle<()>,
}

/// What the replica keeps on disk.
pub(super) struct Disk {
    pub log: Log,
    pub contents: Contents,
    pub starts: Starts,
    pub next_key: PathBuf,
    pub data: PathBuf,
    pub segments: Segments,
    pub shares: SavedShares,
    /// Tells the operator, and gives the words for clients.
    pub on_failure: Box<dyn Fn(&DiskError) -> String + Send>,
    pub on_resuming: Box<dyn FnOnce() + Send>,
}

impl Thread {
    /// The log is replayed in the background, so decisions don't wait for that either.
    pub fn spawn(config: Config, clock: Clock, disk: Disk) -> Thread {
        let ((post, inbox), (report, reports)) = (mpsc::channel(), mpsc::channel());
        let (errands, asked) = unbounded_channel();
        let telemetry = Telemetry {
            errands: Mutex::new(asked).into(),
            inbox: post.clone(),
            questions: broadcast::Sender::new(QUESTIONS_UNREAD_MAX),
            glance: watch::Sender::default(),
            calls: Semaphore::new(CALLS_MAX).into(),
            writes: Arc::default(),
        };
        let Disk {
            log,
            contents,
            starts,
            next_key,
            data,
            segments,
            shares,
            on_failure,
            on_resuming,
        } = disk;
        let own_inbox = post.clone();
        let flushed = move |outcome| _ = post.send(Message::Flushed(outcome));
        let log = Writer::spawn("observed log", log, flushed, on_resuming);
        let (questions, glance) = (telemetry.questions.clone(), telemetry.glance.clone());
        let writes = telemetry.writes.clone();
        let background = Background::spawn();
        let for_worker = background.clone();
        let recover = move || {
            let earlier = starts.read(contents.suspect);
            let recovered = Recovered {
                records: contents.records,
                newest_segment: segments.newest(),
                is_copy: contents.suspect,
                starts: earlier.starts.clone(),
                copied_starts: earlier.copied,
                shares: shares.last().clone(),
            };
            let (mut replica, unsaved) = (Replica::start(config, recovered), VecDeque::new());
            replica.allow_backlog();
            Box::new(Worker {
                replica,
                background: for_worker,
                inbox: own_inbox,
                reports: report,
                unlisted: Some((starts, earlier)),
                outputs: Vec::new(),
                has_saved: false,
                log,
                segments,
                shares,
                on_failure,
                questions,
                errands,
                glance,
                unsaved,
                unkept: Vec::new(),
                next_key,
                data,
            })
        };
        let work = move || background.run(recover).run(clock, &inbox, &writes);
        let thread =
            thread::Builder::new().name("telemetry".into()).spawn(work).expect("a thread starts");
        Thread { telemetry, reports, thread }
    }

    pub fn brief(&self, briefing: Box<Briefing>) {
        let _ = self.telemetry.inbox.send(Message::Brief(briefing));
    }

    /// The end of the turn under way, if that has come.
    pub fn report(&self) -> Result<Option<Report>, Stopped> {
        match self.reports.try_recv() {
            Err(mpsc::TryRecvError::Disconnected) => Err(Stopped),
            report => Ok(report.ok()),
        }
    }

    /// Flushes what is left, and waits for it.
    pub fn finish(self) {
        let _ = self.telemetry.inbox.send(Message::Stop);
        // A panic has been printed, and has already ended the node.
        let _ = self.thread.join();
    }
}

struct Worker {
    replica: Replica,
    background: Background,
    inbox: mpsc::Sender<Message>,
    reports: mpsc::Sender<Report>,
    /// Until the log has this start. On a full disk it may never, and has then confirmed nothing.
    unlisted: Option<(Starts, Listed)>,
    outputs: Vec<Output>,
    has_saved: bool,
    log: Writer<()>,
    segments: Segments,
    shares: SavedShares,
    on_failure: Box<dyn Fn(&DiskError) -> String + Send>,
    questions: broadcast::Sender<Question>,
    errands: UnboundedSender<Errand>,
    glance: watch::Sender<Glance>,
    /// Clients who wait to hear that a batch is saved, the oldest first.
    unsaved: VecDeque<(Receipt, Client)>,
    /// Those who wait to be shown what they have read.
    unkept: Vec<(Showing, oneshot::Sender<Result<(), Unkept>>)>,
    next_key: PathBuf,
    data: PathBuf,
}

impl Worker {
    fn run(mut self: Box<Self>, clock: Clock, inbox: &mpsc::Receiver<Message>, writes: &Queue) {
        self.publish(clock.now());
        let (background, mut allowance) = (self.background.clone(), Allowance::default());
        let mut worked = Duration::ZERO;
        for message in inbox.iter().take_while(|it| !matches!(it, Message::Stop)) {
            let step = move || {
                let before = thread_time();
                self.step(clock.now(), message);
                (self, thread_time().saturating_sub(before))
            };
            let began = process_time();
            let took;
            if allowance.is_left(began) {
                (self, took) = step();
                allowance.spend(began, took);
            } else {
                (self, took) = background.run(step);
            }
            worked += took;
            writes.note_work(worked);
        }
        self.log.finish();
    }

    fn step(&mut self, now: Now, message: Message) {
        match message {
            Message::Brief(mut briefing) => {
                self.log.look(Instant::now());
                let mut groundwork = self.replica.lay_groundwork(now, &mut briefing);
                if groundwork.is_empty() {
                    return self.step(now, Message::Prepared(briefing, groundwork));
                }
                let inbox = self.inbox.clone();
                return self.background.start(move || {
                    groundwork.work();
                    let _ = inbox.send(Message::Prepared(briefing, groundwork));
                });
            }
            Message::Prepared(briefing, groundwork) => {
                self.replica.take_groundwork(now, groundwork);
                let _ = self.reports.send(self.replica.turn(now, *briefing, &mut self.outputs));
            }
            Message::Call(call) => call(self, now),
            Message::Flushed(Ok(())) => {
                if let Some((starts, earlier)) = self.unlisted.take() {
                    starts.list(&earlier, self.replica.start_id());
                }
                self.replica.flushed(now, &mut self.outputs);
            }
            Message::Flushed(Err(failure)) => {
                let failure = (self.on_failure)(&failure);
                self.replica.flush_failed(failure.clone());
                self.publish(now);
                for (_, client) in self.unsaved.drain(..) {
                    let _ = client.send(Err(WriteError::Disk(failure.clone())));
                }
            }
            Message::Stop => {}
        }
        self.publish(now);
        self.answer_readers(now);
        let outputs = std::mem::take(&mut self.outputs);
        let saves = outputs.iter().any(|it| matches!(it, Output::Disk(Chore::Save(_))));
        outputs.into_iter().for_each(|output| self.carry_out(output));
        // A new or damaged log is no part of history until the roll after its first save. So
        // that save is answered only then, or a client might not find what it has just written.
        if saves && !std::mem::replace(&mut self.has_saved, true) {
            self.log.flush(());
        }
    }

    fn answer_readers(&mut self, now: Now) {
        for (mut showing, reader) in std::mem::take(&mut self.unkept) {
            match self.replica.keep(now, &mut showing, &mut self.outputs) {
                Some(outcome) => _ = reader.send(outcome),
                None if reader.is_closed() => {}
                None => self.unkept.push((showing, reader)),
            }
        }
    }

    fn publish(&mut self, now: Now) {
        let (replica, had_twin) = (&mut self.replica, self.glance.borrow().progress.has_twin);
        let progress = replica.progress();
        self.glance.send_modify(|glance| {
            let mut view = glance.view.take().unwrap_or_else(|| replica.view().into());
            replica.update(Arc::make_mut(&mut view));
            *glance = Glance {
                progress,
                ticket: Some(replica.ticket()),
                late_arrivals: replica.late_arrivals(now.uptime),
                takes_keyed_writes: !replica.awaits_receipts(now.uptime),
                holds_writes: replica.awaits_its_original(now.uptime),
                view: Some(view),
                disk_failure: replica.disk_failure().cloned(),
            };
        });
        for (author, values) in replica.take_left_out() {
            let member = author.map_or("unknown".into(), |it| {
                replica.view().roster.members[it.index()].name.clone()
            });
            let path = self.data.join(format!("left-out-{member}-{}.json", now.wall.0));
            let values = Vec::from_iter(values.into_iter().map(api::left_out));
            self.log.run(move || {
                warn!(
                    "the refounding has left out a key of {member}'s, so no node can check what it signed with that. \
                     Those observed updates are dropped here, and come back if that member's disk does. Its last \
                     values go to {}",
                    path.display()
                );
                let _ = files::write_json(&path, &values).inspect_err(|error| error!("{error:#}"));
            });
        }
        if progress.has_twin && !had_twin {
            error!(
                "another machine is writing observed state with this node's key, and what the two \
                 write is shown in doubt. Stop one of them. If the other is not yours, change the key"
            );
        }
    }

    fn carry_out(&mut self, output: Output) {
        match output {
            Output::Disk(Chore::Save(records)) => {
                records.into_iter().for_each(|record| self.log.append(record));
                self.log.hand_over(self.has_saved.then_some(()));
            }
            Output::Disk(Chore::Roll { closed, opening }) => {
                let segments = self.segments.clone();
                self.log.replace(opening, move || segments.close(closed));
            }
            Output::Question(question) => drop(self.questions.send(question)),
            Output::Errand(errand) => drop(self.errands.send(errand)),
            Output::Saved(saved) => {
                while let Some((_, client)) = self.unsaved.pop_front_if(|(it, _)| *it <= saved) {
                    let _ = client.send(Ok(()));
                }
            }
        }
    }
}
