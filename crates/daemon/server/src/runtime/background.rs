//! The thread on which telemetry yields to decisions, and how much telemetry may do anywhere else.
//!
//! An unprivileged thread can lower its priority, but can never raise it again. So work that can wait is handed to a
//! thread that has done so once, and the thread that saves clients' writes keeps the priority of decisions. That thread
//! has an [`Allowance`], so that a flood of writes or a liar's mail can't take the processor from the voting thread.

use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use tracing::warn;

/// Against a busy voting thread, the background thread gets a tenth of a core that they share.
const NICENESS: i32 = 10;
/// At the priority of decisions, telemetry takes at most one part in so many of the whole node's processor time.
const ALLOWED_ONE_IN: u32 = 4;
/// It may save up this much, for a read of every key or the return of many members.
const SAVED_MAX: Duration = Duration::from_millis(250);

type Job = Box<dyn FnOnce() + Send>;

/// The thread ends when the last of these is dropped.
#[derive(Clone)]
pub struct Background(mpsc::Sender<Job>);

impl Background {
    pub fn spawn() -> Background {
        let (post, jobs) = mpsc::channel::<Job>();
        let work = move || {
            // On Linux this is the thread's own.
            if let Err(error) = rustix::process::nice(NICENESS) {
                warn!("telemetry runs at the priority of decisions: {error}");
            }
            jobs.into_iter().for_each(|job| job());
        };
        thread::Builder::new().name("telemetry merge".into()).spawn(work).expect("a thread starts");
        Background(post)
    }

    pub fn start(&self, job: impl FnOnce() + Send + 'static) {
        self.0.send(Box::new(job)).expect("the background thread does not panic");
    }

    /// Waits for the job.
    pub fn run<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        let (tell, done) = mpsc::sync_channel(1);
        self.start(move || _ = tell.send(job()));
        done.recv().expect("the background thread does not panic")
    }
}

/// The processor time that the calling thread has used.
pub fn thread_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}

pub fn process_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default()
}

/// It goes by the node's own processor time, so it means the same on a server, on a gateway and under a quota.
#[derive(Default)]
pub struct Allowance {
    /// The process's time at which all that was spent will have been earned.
    spent_until: Duration,
}

impl Allowance {
    pub fn is_left(&self, process_time: Duration) -> bool {
        self.spent_until <= process_time + SAVED_MAX * ALLOWED_ONE_IN
    }

    /// For work that began when the process had used so much time.
    pub fn spend(&mut self, process_time: Duration, worked: Duration) {
        self.spent_until = self.spent_until.max(process_time) + worked * ALLOWED_ONE_IN;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_gets_a_quarter_of_the_nodes_time_at_full_priority_and_a_modest_load_all_it_needs() {
        let step = Duration::from_millis(5);
        let allowed_steps = |others: Duration| {
            let mut allowance = Allowance::default();
            let is_allowed = |at: &u32| {
                let now = (step + others) * *at;
                allowance.is_left(now).then(|| allowance.spend(now, step)).is_some()
            };
            (0..10_000).filter(is_allowed).count()
        };
        assert!((2500..2600).contains(&allowed_steps(Duration::ZERO)));
        assert_eq!(allowed_steps(step * 3), 10_000);
    }

    #[test]
    fn a_job_runs_at_a_lower_priority_than_the_thread_that_hands_it_over() {
        let niceness = || rustix::process::nice(0).unwrap();
        let before = niceness();
        assert_eq!(Background::spawn().run(niceness), (before + NICENESS).min(19));
        assert_eq!(niceness(), before);
    }
}
