//! The mark by which a node whose log has failed tells its next start that the log lacks a doubt.
//!
//! It is an empty file, since a full disk still takes one.

use std::fs::{self, File};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use super::storage::in_turns;

const FILE: &str = "unsaved-doubts";

pub(super) struct Mark {
    is_wanted: Arc<AtomicBool>,
    is_there: Arc<AtomicBool>,
    write: Box<dyn Fn() + Send>,
}

impl Mark {
    pub fn find(data: &Path) -> Mark {
        let (data, path) = (data.to_owned(), data.join(FILE));
        let found = path.try_exists().unwrap_or(true);
        let [is_wanted, is_there] = [found; 2].map(|it| Arc::new(AtomicBool::new(it)));
        let (wanted, there) = (is_wanted.clone(), is_there.clone());
        let write = in_turns(move || {
            let is_wanted = wanted.load(Ordering::SeqCst);
            let done =
                if is_wanted { File::create(&path).map(drop) } else { fs::remove_file(&path) };
            if done.is_ok() {
                there.store(is_wanted, Ordering::SeqCst);
                let _ = File::open(&data).and_then(|it| it.sync_all());
            }
        });
        Mark { is_wanted, is_there, write: Box::new(write) }
    }

    pub fn is_set(&self) -> bool {
        self.is_wanted.load(Ordering::SeqCst)
    }

    /// Call it again and again, since the disk may refuse at first.
    pub fn set(&self, is_wanted: bool) {
        self.is_wanted.store(is_wanted, Ordering::SeqCst);
        if self.is_there.load(Ordering::SeqCst) != is_wanted {
            (self.write)();
        }
    }
}
