//! The tokens, read on a thread of their own, since their disk may fail or hang.
//!
//! Each request waits for a reading that began after it came, so a revoked token is dead at once.
//! Where there is none to be had, the last sound reading still admits what is *vital*: a retraction,
//! and asking how the node is. A token that was revoked since can only make the fleet more careful.

use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender};
use std::time::Duration;
use std::{io, thread};

use tidewatch_storage::folder::tokens::{Bearer, Issued, Tokens};
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use super::Problem;

/// Unasked, so that the last sound reading is recent at a node that has no callers.
const READ_EVERY: Duration = Duration::from_secs(1);
/// All callers' waits for one reading count together, so one that hangs is waited for only once.
const READ_WAIT: Duration = Duration::from_secs(10);
const VITAL_READ_WAIT: Duration = Duration::from_secs(2);
/// Waits are counted in these, so that a pause of the whole process counts for one at most, and is
/// not taken for a disk that hangs.
const SLICE: Duration = Duration::from_millis(250);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Need {
    Vital,
    Ordinary,
}

#[derive(Default)]
struct Readings {
    last_sound: Issued,
    /// When the last that has ended began, and whether it was sound.
    last: Option<(Instant, bool)>,
    /// How long callers have waited for the one that is under way.
    waited: Duration,
}

/// Clones share one thread, which ends with the last of them.
#[derive(Clone)]
pub struct Gate {
    wake: SyncSender<()>,
    readings: watch::Sender<Readings>,
}

impl Gate {
    pub fn open(tokens: Tokens) -> io::Result<Gate> {
        let last_sound = tokens.issued().ok().flatten().unwrap_or_default();
        let readings = watch::Sender::new(Readings { last_sound, ..Readings::default() });
        let publish = readings.clone();
        let (wake, woken) = mpsc::sync_channel(1);
        thread::Builder::new()
            .name("tokens".into())
            .spawn(move || read(&tokens, &woken, &publish))?;
        Ok(Gate { wake, readings })
    }

    /// Whose it was when last read. That admits nobody.
    pub fn last_bearer(&self, secret: &str) -> Option<Bearer> {
        self.readings.borrow().last_sound.bearer(secret)
    }

    pub async fn bearer(&self, secret: &str, need: Need) -> Result<Option<Bearer>, Problem> {
        let (asked, mut readings) = (Instant::now(), self.readings.subscribe());
        let _ = self.wake.try_send(());
        let stand_in = |it: &Readings| it.last_sound.bearer(secret).filter(|_| need == Need::Vital);
        let wait = stand_in(&readings.borrow()).map_or(READ_WAIT, |_| VITAL_READ_WAIT);
        let is_fresh = |it: &Readings| it.last.is_some_and(|(began, _)| began >= asked);
        let (mut waited, last) = {
            let readings = readings.borrow();
            (readings.waited, readings.last)
        };
        while waited < wait && timeout(SLICE, readings.wait_for(is_fresh)).await.is_err() {
            waited += SLICE;
            // Nobody needs waking for this.
            self.readings.send_if_modified(|it| {
                if it.last == last {
                    it.waited = it.waited.max(waited);
                }
                false
            });
        }
        let readings = readings.borrow();
        if matches!(readings.last, Some((began, true)) if began >= asked) {
            return Ok(readings.last_sound.bearer(secret));
        }
        let detail = "this node can't read its tokens: see its log, and check its disk";
        stand_in(&readings)
            .map(Some)
            .ok_or_else(|| Problem::unavailable("tokens_unreadable", detail))
    }
}

fn read(tokens: &Tokens, woken: &Receiver<()>, readings: &watch::Sender<Readings>) {
    while woken.recv_timeout(READ_EVERY) != Err(RecvTimeoutError::Disconnected) {
        let began = Instant::now();
        let read = match tokens.issued() {
            // No command deletes or empties the file, so it has gone with its folder or its disk.
            Ok(None) if !readings.borrow().last_sound.is_empty() => {
                Err(format!("{} is gone, or empty", tokens.path().display()))
            }
            read => read.map(Option::unwrap_or_default).map_err(|failure| failure.to_string()),
        };
        let was_sound = readings.borrow().last.is_none_or(|(_, is_sound)| is_sound);
        let failure = read.as_ref().err().filter(|_| was_sound).cloned();
        readings.send_modify(|it| {
            (it.last, it.waited) = (Some((began, read.is_ok())), Duration::ZERO);
            if let Ok(issued) = read {
                it.last_sound = issued;
            }
        });
        if let Some(failure) = failure {
            tracing::error!(%failure, "the API takes only retractions, and gives only its status");
        }
    }
}
