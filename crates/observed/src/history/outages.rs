//! An outage of a bridge's source shows only at the update that ends it, which may come after a query's span, or never.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewatch_fleet::Timestamp;

use super::Query;
use super::updates::Tie;
use crate::View;
use crate::sessions::listed;
use crate::state::contribution::Contribution;
use crate::state::entry::Body;

impl Query {
    /// The gaps of the outages that have yet to end: for each author, from the last reading of the key that has
    /// been unheard for longest.
    pub(crate) fn outages(&self, view: &View) -> Vec<Query> {
        let authors = view.snapshots().chunk_by(|a, b| a.author == b.author);
        let wanted = authors.filter(|it| self.wants(it[0].author));
        let outages = wanted.filter_map(|branches| {
            let (author, mut latest) = (branches[0].author, BTreeMap::new());
            let sessions =
                LazyCell::new(|| Some(listed(view, &view.roster.get(author)?.name).sessions));
            view.roster.active(author)?;
            for held in branches.iter().map(|it| &it.contribution) {
                for key in self.keys_in(held) {
                    let heard = Tie::before(held, key).map(|tie| match tie {
                        Tie::Heard(id, time) => (time, sessions.iter().any(|it| it.contains(&id))),
                        Tie::Lost(_, time) => (time, false),
                    });
                    let last = latest.entry(key).or_insert(heard);
                    *last = heard.max(*last);
                }
            }
            let lost =
                latest.into_iter().filter_map(|(key, it)| Some((it.filter(|it| !it.1)?.0, key)));
            // It may have been deleted since, or taken over by another writer.
            let stands =
                |key| view.get(key).is_some_and(|it| it.sessions.iter().any(|it| it.0 == author));
            let (since, _) = BTreeSet::from_iter(lost).into_iter().find(|it| stands(it.1))?;
            self.gap(author, (since, Timestamp(u64::MAX)))
        });
        outages.collect()
    }

    /// Whether a bridge wrote last any key that it names.
    pub(super) fn names_a_tie_in(&self, held: &Contribution) -> bool {
        self.keys_in(held).into_iter().any(|key| Tie::before(held, key).is_some())
    }

    fn keys_in<'a>(&self, held: &'a Contribution) -> Vec<&'a str> {
        let keys = held.keys.keys_from(&self.key).take_while(|it| it.starts_with(&self.key));
        keys.filter(|it| self.names(it)).collect()
    }

    /// The queries whose first updates end any outage that this one's span ends in. An outage takes all of a session's
    /// keys, or all of a device's, which has folders of its own. So there is one for the oldest key in each folder that a
    /// session has written since. The first of each session's come first.
    pub fn sequels(&self, view: &View) -> Vec<Query> {
        let mut oldest = BTreeMap::new();
        let later = view.snapshots().iter().filter(|it| it.contribution.time > self.to);
        for snapshot in later.filter(|it| self.wants(it.author)) {
            let held = &snapshot.contribution;
            for key in self.keys_in(held) {
                for entry in held.entries_of(key).into_iter().filter(|it| it.time > self.to) {
                    let session = match entry.body {
                        Body::Value(it) => it.session,
                        Body::Set(session) => session,
                        _ => None,
                    };
                    let Some(session) = session else { continue };
                    let this = (held.keys.slot(key), key);
                    let folder = key.rsplit_once('/').map(|it| it.0);
                    let first = oldest.entry(((snapshot.author, session), folder)).or_insert(this);
                    *first = this.min(*first);
                }
            }
        }
        let mut oldest = Vec::from_iter(oldest.into_iter().map(|((session, _), it)| (session, it)));
        oldest.sort_unstable();
        let mut ranked =
            Vec::from_iter(oldest.chunk_by(|a, b| a.0 == b.0).flat_map(|it| it.iter().enumerate()));
        ranked.sort_by_key(|it| it.0);
        let from = self.to.after(Duration::from_millis(1));
        let sequel = |(_, &((author, _), (_, key)))| Query { from, ..Query::of(key, Some(author)) };
        ranked.into_iter().map(sequel).collect()
    }
}
