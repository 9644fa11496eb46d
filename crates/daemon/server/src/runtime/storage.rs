//! The thread that owns the archive, so that no query of SQLite runs on a vote's time.
//!
//! Jobs run in the order that they were posted. So a client that has seen an entry ordered, and
//! then asks here, finds it.

use std::sync::mpsc;
use std::thread::{self, JoinHandle};

use tidewatch_node::archive::{Archive, Report, Task};
use tidewatch_storage::disk::Databases;

use super::Stopped;

/// The node's tasks come at the pace of the order and the link, and calls are bounded by the handle.
enum Job {
    Task(Task),
    Call(Box<dyn FnOnce(&mut Archive) + Send>),
    Stop,
}

#[derive(Clone)]
pub(super) struct Storage(mpsc::Sender<Job>);

impl Storage {
    /// `tell` is called on the new thread.
    pub fn spawn(
        mut archive: Archive,
        databases: Databases,
        tell: impl Fn(Report) + Send + 'static,
    ) -> (Storage, JoinHandle<()>) {
        let (post, jobs) = mpsc::channel();
        let work = move || {
            // The next flush that matters reports a failure.
            let flush = in_turns(move || _ = databases.flush());
            for job in jobs {
                let had_gaps = archive.missing() > 0;
                match job {
                    Job::Task(Task::Flush) => flush(),
                    Job::Task(task) => archive.run(task).into_iter().for_each(&tell),
                    Job::Call(call) => call(&mut archive),
                    Job::Stop => return,
                }
                // The log has no copy of what was fetched.
                if had_gaps && archive.missing() == 0 {
                    flush();
                }
                archive.report_gaps().into_iter().for_each(&tell);
            }
        };
        let thread = thread::Builder::new().name("archive".into()).spawn(work);
        (Storage(post), thread.expect("a thread starts"))
    }

    pub fn run(&self, task: Task) -> Result<(), Stopped> {
        self.0.send(Job::Task(task)).map_err(|_| Stopped)
    }

    /// `call` is dropped if the thread has stopped.
    pub fn call(&self, call: impl FnOnce(&mut Archive) + Send + 'static) {
        let _ = self.0.send(Job::Call(Box::new(call)));
    }

    /// Gives a function that returns once every job posted so far is done.
    pub fn barrier(&self) -> impl FnOnce() + Send + use<> {
        let (tell, done) = mpsc::channel();
        self.call(move |_| _ = tell.send(()));
        move || done.recv().expect("the archive's thread outlives the log's")
    }

    pub fn stop(&self) {
        let _ = self.0.send(Job::Stop);
    }
}

/// Gives a function that has `work` begin after each call, on one other thread in case the disk hangs.
/// It never waits: calls that come while the work is under way share the next turn.
pub(super) fn in_turns(mut work: impl FnMut() + Send + 'static) -> impl Fn() + Send {
    let (ask, asked) = mpsc::sync_channel(1);
    thread::spawn(move || asked.into_iter().for_each(|()| work()));
    move || _ = ask.try_send(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flush_that_is_asked_for_during_another_follows_it() {
        let ((tell, begun), (release, released)) = (mpsc::channel(), mpsc::channel::<()>());
        let flush = in_turns(move || _ = (tell.send(()), released.recv()));
        flush();
        begun.recv().unwrap();
        (0..3).for_each(|_| flush());
        drop((release, flush));
        assert_eq!(begun.iter().count(), 1);
    }
}
