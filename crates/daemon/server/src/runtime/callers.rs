//! Whose call the node's thread takes next.
//!
//! A retraction's calls go ahead of all that wait, and so do finished flushes. Every other caller has
//! only a few calls waiting at a time, however many requests it has open and whatever they cost.

use std::collections::VecDeque;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::JoinHandle;

/// Enough to keep the node's thread busy.
const CALLS_WAITING_MAX: usize = 4;

tokio::task_local! {
    static CALLER: Caller;
}

/// On whose behalf a task calls the node.
#[derive(Clone)]
pub enum Caller {
    Retraction,
    /// Clones share its turns.
    Client(Arc<Semaphore>),
    /// The node's own chores, which are few.
    Itself,
}

impl Caller {
    pub fn client() -> Caller {
        Caller::Client(Semaphore::new(CALLS_WAITING_MAX).into())
    }

    pub fn current() -> Caller {
        CALLER.try_with(Caller::clone).unwrap_or(Caller::Itself)
    }

    pub fn run<F: Future>(self, work: F) -> impl Future<Output = F::Output> {
        CALLER.scope(self, work)
    }

    /// As `run`, in a task that goes on though the client's connection is evicted.
    pub fn spawn<F: Future<Output: Send> + Send + 'static>(self, work: F) -> JoinHandle<F::Output> {
        tokio::spawn(self.run(work))
    }

    pub(super) fn goes_first(&self) -> bool {
        matches!(self, Caller::Retraction)
    }

    pub(super) async fn turn(self) -> Option<OwnedSemaphorePermit> {
        let Caller::Client(turns) = self else { return None };
        turns.acquire_owned().await.ok()
    }
}

/// A channel from which some messages are taken first.
pub(super) struct Inbox<T> {
    channel: mpsc::Receiver<T>,
    goes_first: fn(&T) -> bool,
    first: VecDeque<T>,
    rest: VecDeque<T>,
    /// How many have gone first since one of the rest was taken.
    overtaken: usize,
}

impl<T> Inbox<T> {
    /// Then one of the rest has its turn, or a flood of retractions could stop every lockout.
    const OVERTAKEN_MAX: usize = 16;

    pub fn new(channel: mpsc::Receiver<T>, goes_first: fn(&T) -> bool) -> Inbox<T> {
        Inbox { channel, goes_first, first: VecDeque::new(), rest: VecDeque::new(), overtaken: 0 }
    }

    pub fn next(&mut self, wait: Duration) -> Option<T> {
        let is_empty = self.first.is_empty() && self.rest.is_empty();
        let awaited = is_empty.then(|| self.channel.recv_timeout(wait).ok()).flatten();
        for message in awaited.into_iter().chain(self.channel.try_iter()) {
            let queue = if (self.goes_first)(&message) { &mut self.first } else { &mut self.rest };
            queue.push_back(message);
        }
        if self.first.is_empty() || self.overtaken >= Self::OVERTAKEN_MAX {
            self.overtaken = 0;
            return self.rest.pop_front().or_else(|| self.first.pop_front());
        }
        self.overtaken += 1;
        self.first.pop_front()
    }
}

#[cfg(test)]
mod tests {
    use std::iter;

    use super::*;

    #[test]
    fn what_goes_first_overtakes_all_that_waits_but_can_not_starve_it() {
        let (post, channel) = mpsc::channel();
        let mut inbox = Inbox::new(channel, |it: &i32| *it < 0);
        (0..300).chain(-40..0).for_each(|it| post.send(it).unwrap());
        let taken = Vec::from_iter(iter::from_fn(|| inbox.next(Duration::ZERO)));
        let expected = (-40..-24).chain([0]).chain(-24..-8).chain([1]).chain(-8..0).chain(2..300);
        assert_eq!(taken, Vec::from_iter(expected));
    }
}
