//! Which values are still to be marked stale.
//!
//! A node that has not caught up may be on an old disk, and not know which keys there are. So marks wait
//! for it, but for those of values that this process wrote.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use super::{RETRY, check_texts};
use crate::api::{Quality, Update};

#[derive(Default)]
pub struct Gone {
    prefixes: BTreeSet<String>,
    /// The last value of each key that was written, and has not gone since.
    written: BTreeMap<String, Update>,
    next_try: Option<Instant>,
    /// If others write under the same prefixes, the keys that may be marked.
    pub own: Option<BTreeSet<String>>,
}

impl Gone {
    pub fn is_empty(&self) -> bool {
        self.prefixes.is_empty()
    }

    /// Gives the marks that need not wait.
    pub fn add(&mut self, prefix: String) -> Vec<Update> {
        let under = self.written.extract_if(.., |key, _| key.starts_with(&prefix));
        let marks = under.map(|(_, it)| Update { quality: Some(Quality::Stale), ..it }).collect();
        if self.is_empty() {
            self.next_try = None;
        }
        self.prefixes.insert(prefix);
        marks
    }

    pub fn note(&mut self, update: &Update) {
        if check_texts(update).is_ok() {
            self.written.insert(update.key.clone(), update.clone());
        }
    }

    /// The marks that waited, if `read` can now tell what is under each prefix.
    pub fn settle(&mut self, read: impl Fn(&str) -> Option<Vec<Update>>) -> Vec<Update> {
        if self.is_empty() || self.next_try > Some(Instant::now()) {
            return Vec::new();
        }
        let Some(read) = self.prefixes.iter().map(|it| read(it)).collect::<Option<Vec<_>>>() else {
            self.next_try = Some(Instant::now() + RETRY);
            return Vec::new();
        };
        let mut marks =
            BTreeMap::from_iter(read.concat().into_iter().map(|it| (it.key.clone(), it)));
        self.prefixes.clear();
        let is_own = |key: &String| self.own.as_ref().is_none_or(|own| own.contains(key));
        marks.retain(|key, _| is_own(key) && !self.written.contains_key(key));
        marks.into_values().collect()
    }
}
