//! A log on a thread of its own, so that the node never waits for the disk.
//!
//! Flushes asked for while the disk is busy share the next one. The first failure is final: after
//! a failed `fsync` the kernel may have dropped the data, and a second would falsely succeed.
//! A disk that hangs has failed too, or nobody would be told and the node would soon hang with it.

use std::path::PathBuf;
use std::sync::mpsc::{Receiver, SyncSender, TrySendError, sync_channel};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};
use std::{io, mem};

use super::{DiskError, Log};

/// Past this many the node waits for the disk, until that is given up.
const JOBS_MAX: usize = 1024;
const ROOM_CHECK_EVERY: Duration = Duration::from_millis(1);
/// A disk that takes longer over one write is given up.
const HANG_MAX: Duration = Duration::from_secs(60);
/// So is one that takes this long while the node waits for it, and so can send no retraction.
const BLOCKED_HANG_MAX: Duration = Duration::from_secs(10);
/// More time than this between two looks at the disk is a pause of the whole process.
const LOOK_GAP_MAX: Duration = Duration::from_secs(1);
/// Appends wait for a flush to be asked for, but no more of them than this.
const UNFLUSHED_BYTES_MAX: usize = 1 << 20;

type Prerequisite = Box<dyn FnOnce() -> Result<(), DiskError> + Send>;
type Report<T> = Box<dyn FnMut(Result<T, DiskError>) + Send>;

enum Job<T> {
    Append(Vec<Vec<u8>>, Option<T>),
    Replace(Vec<Vec<u8>>, Prerequisite),
    Run(Box<dyn FnOnce() + Send>),
}

/// What a writer and its thread share.
struct Watch<T> {
    /// None after a failure.
    report: Option<Report<T>>,
    /// For how long the thread has been seen at its present work, if it has any.
    busy_for: Option<Duration>,
}

impl<T> Watch<T> {
    fn fail(&mut self, error: DiskError) {
        if let Some(mut report) = self.report.take() {
            report(Err(error));
        }
    }
}

fn lock<T>(watch: &Mutex<Watch<T>>) -> MutexGuard<'_, Watch<T>> {
    watch.lock().expect("a report does not panic")
}

/// `T` is the ticket by which the caller knows a flush.
pub struct Writer<T> {
    jobs: SyncSender<Job<T>>,
    thread: JoinHandle<()>,
    path: PathBuf,
    watch: Arc<Mutex<Watch<T>>>,
    looked: Instant,
    unflushed: Vec<Vec<u8>>,
    unflushed_bytes: usize,
}

impl<T: Send + 'static> Writer<T> {
    /// `report` is called with each ticket in turn, or once with an error. `resumed` is called if a
    /// disk that was given up for hanging answers after all, if only with an error.
    pub fn spawn(
        name: &str,
        log: Log,
        report: impl FnMut(Result<T, DiskError>) + Send + 'static,
        resumed: impl FnOnce() + Send + 'static,
    ) -> Writer<T> {
        let (jobs, queue) = sync_channel(JOBS_MAX);
        let watch = Arc::new(Mutex::new(Watch { report: Some(Box::new(report)), busy_for: None }));
        let (path, shared) = (log.path().into(), watch.clone());
        let work = move || match work(log, &queue, &shared) {
            _ if lock(&shared).report.is_none() => resumed(),
            Err(error) => lock(&shared).fail(error),
            Ok(()) => {}
        };
        let thread = thread::Builder::new().name(name.into()).spawn(work).expect("a thread starts");
        let (looked, unflushed) = (Instant::now(), Vec::new());
        Writer { jobs, thread, path, watch, looked, unflushed, unflushed_bytes: 0 }
    }

    /// Gives up a disk that hangs, and says whether it is still in use. Call it several times a second.
    pub fn look(&mut self, now: Instant) -> bool {
        self.allow(HANG_MAX, now)
    }

    /// For a disk that has failed something else.
    pub fn give_up(&mut self) {
        lock(&self.watch).fail(DiskError::at("write", &self.path)(io::ErrorKind::TimedOut.into()));
    }

    fn allow(&mut self, hang_max: Duration, now: Instant) -> bool {
        let gap = now.saturating_duration_since(mem::replace(&mut self.looked, now));
        let mut watch = lock(&self.watch);
        watch.busy_for = watch.busy_for.map(|it| it + gap.min(LOOK_GAP_MAX));
        if watch.busy_for > Some(hang_max) {
            watch.fail(DiskError::at("write", &self.path)(io::ErrorKind::TimedOut.into()));
        }
        watch.report.is_some()
    }

    pub fn append(&mut self, record: Vec<u8>) {
        self.unflushed_bytes += record.len();
        self.unflushed.push(record);
        if self.unflushed_bytes > UNFLUSHED_BYTES_MAX {
            self.hand_over(None);
        }
    }

    /// Reports `ticket` once all earlier appends and replacements are durable.
    pub fn flush(&mut self, ticket: T) {
        self.hand_over(Some(ticket));
    }

    /// Runs `first`, which makes durable whatever the new log relies on, and then replaces the log.
    pub fn replace(
        &mut self,
        records: Vec<Vec<u8>>,
        first: impl FnOnce() -> Result<(), DiskError> + Send + 'static,
    ) {
        (self.unflushed, self.unflushed_bytes) = (Vec::new(), 0);
        self.submit(Job::Replace(records, Box::new(first)));
    }

    /// Runs `job` once all that was handed over is durable, and before any later append reaches the disk.
    pub fn run(&mut self, job: impl FnOnce() + Send + 'static) {
        self.submit(Job::Run(Box::new(job)));
    }

    /// Flushes what is left, and waits for it.
    pub fn finish(mut self) {
        self.hand_over(None);
        drop(self.jobs);
        self.thread.join().expect("the writer does not panic");
    }

    /// Sends what has been appended to the disk. Without a ticket, nothing is reported of it.
    pub fn hand_over(&mut self, ticket: Option<T>) {
        self.unflushed_bytes = 0;
        let records = mem::take(&mut self.unflushed);
        self.submit(Job::Append(records, ticket));
    }

    /// After a failure, which has been reported, the job is dropped.
    fn submit(&mut self, mut job: Job<T>) {
        while self.look(Instant::now())
            && let Err(TrySendError::Full(back)) = self.jobs.try_send(job)
        {
            job = back;
            thread::sleep(ROOM_CHECK_EVERY);
            self.allow(BLOCKED_HANG_MAX, Instant::now());
        }
    }
}

/// Returns when the writer finishes, or has given it up.
fn work<T>(
    mut log: Log,
    queue: &Receiver<Job<T>>,
    watch: &Mutex<Watch<T>>,
) -> Result<(), DiskError> {
    let flushed = |tickets: Vec<T>, busy_for| {
        let mut watch = lock(watch);
        watch.busy_for = busy_for;
        let report = watch.report.as_mut();
        report.map(|report| tickets.into_iter().map(Ok).for_each(report)).is_some()
    };
    while let Ok(first) = queue.recv() {
        lock(watch).busy_for = Some(Duration::ZERO);
        let (mut group, mut tickets) = (Vec::new(), Vec::new());
        for job in [first].into_iter().chain(queue.try_iter().take(JOBS_MAX)) {
            match job {
                Job::Append(records, ticket) => {
                    group.extend(records);
                    tickets.extend(ticket);
                }
                Job::Run(job) => {
                    log.append(&mem::take(&mut group))?;
                    job();
                }
                Job::Replace(records, first) => {
                    // Earlier flushes must not wait for a replacement, which is slow.
                    log.append(&mem::take(&mut group))?;
                    flushed(mem::take(&mut tickets), Some(Duration::ZERO));
                    first()?;
                    log.replace(&records)?;
                }
            }
        }
        log.append(&group)?;
        if !flushed(tickets, None) {
            break;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::channel;

    use super::*;

    #[test]
    fn nothing_is_acknowledged_after_a_failure_and_what_was_saved_stays() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("log");
        let (report, reports) = channel();
        let report = move |outcome: Result<_, DiskError>| {
            report.send(outcome.map_err(|error| error.to_string())).unwrap();
        };
        let mut writer = Writer::spawn("log", Log::open(&path).unwrap().0, report, || {});
        writer.append(vec![1]);
        writer.flush(1);
        let full = DiskError::at("write", dir.path())(io::ErrorKind::StorageFull.into());
        writer.replace(vec![vec![2]], || Err(full));
        writer.append(vec![3]);
        writer.flush(2);
        writer.finish();

        let reports: Vec<_> = reports.iter().collect();
        assert!(matches!(&reports[..], [Ok(1), Err(why)] if why.contains("The disk is full")));
        assert_eq!(Log::open(&path).unwrap().1.records, [[1]]);
    }

    #[test]
    fn a_disk_that_hangs_and_then_is_full_has_answered() {
        let dir = tempfile::tempdir().unwrap();
        let log = Log::open(&dir.path().join("log")).unwrap().0;
        let ((resume, resumed), (answer, answered)) = (channel(), channel());
        let mut writer = Writer::<()>::spawn("log", log, drop, move || resume.send(()).unwrap());
        writer.replace(Vec::new(), move || Err(answered.recv().unwrap()));
        let mut now = Instant::now();
        while writer.look(now) {
            now += LOOK_GAP_MAX;
        }
        answer.send(DiskError::full(dir.path())).unwrap();
        assert_eq!(resumed.recv(), Ok(()));
    }

    #[test]
    fn a_disk_that_hangs_is_given_up_but_a_pause_of_the_process_is_no_hang() {
        let dir = tempfile::tempdir().unwrap();
        let log = Log::open(&dir.path().join("log")).unwrap().0;
        let ((report, reports), (resume, resumed)) = (channel(), channel());
        let report = move |outcome: Result<u8, _>| report.send(outcome.is_ok()).unwrap();
        let mut writer = Writer::spawn("log", log, report, move || resume.send(()).unwrap());
        let ((begin, begun), (answer, answered)) = (channel(), channel());
        writer.run(move || begin.send(()).map(|()| answered.recv().unwrap()).unwrap());
        writer.flush(1);
        begun.recv().unwrap();

        let after_a_pause = Instant::now() + HANG_MAX * 10;
        let looks = (0..).map(|it| writer.look(after_a_pause + LOOK_GAP_MAX * it));
        assert!((50..=60).contains(&looks.take_while(|&it| it).count()));
        (0..JOBS_MAX * 2).for_each(|_| writer.flush(2));
        assert!(resumed.try_recv().is_err());
        answer.send(()).unwrap();
        resumed.recv().unwrap();
        assert_eq!(Vec::from_iter(reports), [false]);
    }
}
