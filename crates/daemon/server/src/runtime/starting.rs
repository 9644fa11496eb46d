//! A start that outlasts a disk which begins to hang in the middle of it.
//!
//! A long log takes long to replay, so no limit is set on the start itself. The disk is probed beside
//! it instead. A recovery that is given up may go on later, and then does only what a killed start does.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use tidewatch_storage::folder::Folder;

const PROBE_EVERY: Duration = Duration::from_secs(2);
/// Well inside the minute in which a retraction is to be heard.
const SILENCE_MAX_S: u32 = 25;
/// As the main thread has.
const STACK_BYTES: usize = 8 << 20;

/// What `recover` gives, or `None` if the disk hangs.
pub(super) fn unless_hung<T: Send + 'static>(
    folder: &Folder,
    recover: impl FnOnce(&Folder) -> T + Send + 'static,
) -> Result<Option<T>> {
    let ((tell, told), (beat, beats)) = (mpsc::channel(), mpsc::channel());
    let (room, folder) = (folder.room(), folder.clone());
    let thread = thread::Builder::new().name("recovery".into()).stack_size(STACK_BYTES);
    thread.spawn(move || _ = tell.send(recover(&folder)))?;
    thread::Builder::new().name("disk probe".into()).spawn(move || {
        thread::sleep(PROBE_EVERY);
        while beat.send(()).is_ok() {
            room.takes_logs();
            thread::sleep(PROBE_EVERY);
        }
    })?;
    // A second at a time, so that a pause of the whole process counts for one.
    let mut silence_s = 0;
    while silence_s < SILENCE_MAX_S {
        match told.recv_timeout(Duration::from_secs(1)) {
            Err(RecvTimeoutError::Timeout) if beats.try_iter().count() > 0 => silence_s = 0,
            Err(RecvTimeoutError::Timeout) => silence_s += 1,
            outcome => return Ok(Some(outcome.expect("a recovery does not panic"))),
        }
    }
    Ok(None)
}
