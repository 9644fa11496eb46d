//! The writes that wait for the telemetry thread. A node that is behind refuses them, and does not hoard them.
//!
//! While the first in line has waited long, a new one is refused at once. One that has itself waited twice that
//! long is refused too. Neither has reached the thread, so nothing of it is written.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout};

/// Writes that the thread has been handed. A briefing or a read waits behind no more of them.
const TURNS: usize = 2;
/// A wait is long once the thread has used so much processor time during it,
const WORK_LONG: Duration = Duration::from_secs(3);
/// or after this, if the thread gets none. A machine that stalls for a moment is not behind.
const WAIT_LONG: Duration = Duration::from_secs(20);
const LOOK_EVERY: Duration = Duration::from_millis(500);

pub struct Queue {
    turns: Arc<Semaphore>,
    line: Mutex<Line>,
}

#[derive(Default)]
struct Line {
    worked: Duration,
    arrivals: u64,
    /// When each came, and how long the thread had worked by then.
    waiting: BTreeMap<u64, (Instant, Duration)>,
}

/// Leaves the line when dropped.
struct Waiter<'a>(&'a Queue, u64);

impl Default for Queue {
    fn default() -> Queue {
        Queue { turns: Semaphore::new(TURNS).into(), line: Mutex::default() }
    }
}

impl Queue {
    /// The thread has used so much processor time in all.
    pub fn note_work(&self, worked: Duration) {
        self.line().worked = worked;
    }

    /// None if the node is behind.
    pub async fn turn(&self) -> Option<OwnedSemaphorePermit> {
        let waiter = self.join()?;
        let mut turn = pin!(self.turns.clone().acquire_owned());
        while !self.line().has_waited(waiter.1, 2) {
            if let Ok(turn) = timeout(LOOK_EVERY, &mut turn).await {
                return turn.ok();
            }
        }
        None
    }

    fn join(&self) -> Option<Waiter<'_>> {
        let line = &mut *self.line();
        if line.waiting.keys().next().is_some_and(|&first| line.has_waited(first, 1)) {
            return None;
        }
        line.arrivals += 1;
        line.waiting.insert(line.arrivals, (Instant::now(), line.worked));
        Some(Waiter(self, line.arrivals))
    }

    fn line(&self) -> MutexGuard<'_, Line> {
        self.line.lock().expect("no holder of this lock panics")
    }
}

impl Line {
    fn has_waited(&self, arrival: u64, times_long: u32) -> bool {
        let (since, worked) = self.waiting[&arrival];
        since.elapsed() > WAIT_LONG * times_long || self.worked > worked + WORK_LONG * times_long
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.0.line().waiting.remove(&self.1);
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_node_that_is_behind_refuses_at_once_and_takes_writes_again_when_it_is_not() {
        let queue = Queue::default();
        let taken = [queue.turn().await.unwrap(), queue.turn().await.unwrap()];
        let mut first = pin!(queue.turn());
        assert!((&mut first).now_or_never().is_none());
        queue.note_work(WORK_LONG * 3 / 2);
        assert!(matches!(queue.turn().now_or_never(), Some(None)));
        queue.note_work(WORK_LONG * 3);
        assert!(first.await.is_none());
        drop(taken);
        assert!(queue.turn().await.is_some());
    }
}
