//! The thread that owns the archive, so that no query of SQLite runs on a vote's time.
//!
//! Jobs run in the order that they were posted. So a client that has seen an entry ordered, and
//! then asks here, finds it.

use std::sync::mpsc;
use std::thread::{self, JoinHandle};

use tidewatch_node::archive::{Archive, Report, Task};

use super::Stopped;
use crate::disk::Databases;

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
            let mut flushing: Option<JoinHandle<_>> = None;
            for job in jobs {
                let had_gaps = archive.missing() > 0;
                match job {
                    // One at a time, in case the disk hangs.
                    Job::Task(Task::Flush) => {
                        if flushing.as_ref().is_none_or(JoinHandle::is_finished) {
                            let databases = databases.clone();
                            flushing = Some(thread::spawn(move || databases.flush()));
                        }
                    }
                    Job::Task(task) => archive.run(task).into_iter().for_each(&tell),
                    Job::Call(call) => call(&mut archive),
                    Job::Stop => return,
                }
                // The log has no copy of what was fetched. The next flush that matters reports a failure.
                if had_gaps && archive.missing() == 0 {
                    let databases = databases.clone();
                    thread::spawn(move || databases.flush());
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
