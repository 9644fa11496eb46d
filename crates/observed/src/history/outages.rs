//! An outage of a bridge's source shows only at the update that ends it, which may come after a query's span.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Query;
use crate::View;
use crate::state::entry::Body;

/// Each takes a reading of a segment.
const SEQUELS_MAX: usize = 16;

impl Query {
    /// The queries whose first updates end any outage that this one's span ends in. An outage takes all of a session's
    /// keys, so there is one for the oldest key of each session that has written since.
    pub fn sequels(&self, view: &View) -> Vec<Query> {
        let mut oldest = BTreeMap::new();
        let later = view.snapshots().iter().filter(|it| it.contribution.time > self.to);
        for snapshot in later.filter(|it| self.wants(it.author)) {
            let held = &snapshot.contribution;
            let keys = held.keys.keys_from(&self.key).take_while(|it| it.starts_with(&self.key));
            for key in keys.filter(|it| self.names(it)) {
                for entry in held.entries_of(key).into_iter().filter(|it| it.time > self.to) {
                    let session = match entry.body {
                        Body::Value(it) => it.session,
                        Body::Set(session) => session,
                        _ => None,
                    };
                    let Some(session) = session else { continue };
                    let this = (held.keys.slot(key), key);
                    let first = oldest.entry((snapshot.author, session)).or_insert(this);
                    *first = this.min(*first);
                }
            }
        }
        let sequel = |((author, _), (_, key))| Query {
            from: self.to.after(Duration::from_millis(1)),
            ..Query::of(key, Some(author))
        };
        oldest.into_iter().take(SEQUELS_MAX).map(sequel).collect()
    }
}
