//! Which values are still to be marked stale.
//!
//! A node that has not caught up may be on an old disk, and not know which keys there are. So marks wait
//! for it, but for those of values that this process wrote. Even one that has caught up may lack what a
//! neighbour that is away holds. So a value that is stale already is marked once more, for that mark to
//! move, and keys that turn up later are looked for.

use std::collections::BTreeSet;
use std::time::Instant;

use super::writer::marked;
use super::{RESCAN_EVERY, RETRY, check_texts};
use crate::api::{Kind, Quality, Reading, Update};

#[derive(Default)]
pub struct Gone {
    prefixes: BTreeSet<String>,
    /// The keys that were written, and have not gone since.
    written: BTreeSet<String>,
    /// The keys that this process has marked, and not written since.
    marked: BTreeSet<String>,
    /// The keys whose source is there, and has no value of them. Theirs are bad, and not stale.
    down: BTreeSet<String>,
    next_try: Option<Instant>,
    /// The shortest prefix that has gone, which all others are under, and when it was last read.
    whole: Option<(String, Instant)>,
    /// If others write under the same prefixes, the keys that may be marked.
    pub own: Option<BTreeSet<String>>,
}

impl Gone {
    pub fn is_empty(&self) -> bool {
        self.prefixes.is_empty()
    }

    /// Gives the marks that need not wait.
    pub fn add(&mut self, prefix: String) -> Vec<Update> {
        self.down.retain(|key| !key.starts_with(&prefix));
        let under = self.written.extract_if(.., |key| key.starts_with(&prefix));
        let marks = under.map(|key| marked(key, Quality::Stale)).collect();
        if self.is_empty() {
            self.next_try = None;
        }
        if self.whole.as_ref().is_none_or(|(whole, _)| whole.starts_with(&prefix)) {
            self.whole = Some((prefix.clone(), Instant::now()));
        }
        self.prefixes.insert(prefix);
        marks
    }

    pub fn note(&mut self, update: &Update) {
        if check_texts(update).is_ok() {
            self.marked.remove(&update.key);
            self.down.remove(&update.key);
            self.written.insert(update.key.clone());
        }
    }

    pub fn note_down(&mut self, key: &str) {
        self.down.insert(key.into());
    }

    fn quality(&self, key: &str) -> Quality {
        if self.down.contains(key) { Quality::Bad } else { Quality::Stale }
    }

    /// The marks that waited, if `read` can now tell what is under each prefix.
    pub fn settle(&mut self, read: impl Fn(&str) -> Option<Vec<Reading>>) -> Vec<Update> {
        if let Some((whole, read_at)) =
            self.whole.as_mut().filter(|it| it.1.elapsed() >= RESCAN_EVERY)
        {
            self.prefixes.insert(whole.clone());
            *read_at = Instant::now();
        }
        if self.is_empty() || self.next_try > Some(Instant::now()) {
            return Vec::new();
        }
        let Some(read) = self.prefixes.iter().map(|it| read(it)).collect::<Option<Vec<_>>>() else {
            self.next_try = Some(Instant::now() + RETRY);
            return Vec::new();
        };
        let is_due = |it: &Reading| {
            it.kind == Kind::Register
                && (it.quality != Some(self.quality(&it.key)) || !self.marked.contains(&it.key))
        };
        let mut keys =
            BTreeSet::from_iter(read.into_iter().flatten().filter(is_due).map(|it| it.key));
        self.prefixes.clear();
        let is_own = |key: &String| self.own.as_ref().is_none_or(|own| own.contains(key));
        keys.retain(|key| is_own(key) && !self.written.contains(key));
        self.marked.extend(keys.iter().cloned());
        keys.into_iter().map(|key| marked(key.clone(), self.quality(&key))).collect()
    }
}
