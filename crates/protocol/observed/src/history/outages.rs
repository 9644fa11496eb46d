//! An outage of a bridge's source shows only at the update that ends it, which may come after a query's span, or never.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewatch_fleet::Timestamp;

use super::updates::Tie;
use super::{Query, lost_names};
use crate::sessions::{SESSIONS_KEY, listed, listers};
use crate::state::cell;
use crate::state::contribution::Contribution;
use crate::state::dictionary::SHARED;
use crate::state::entry::Body;
use crate::{Action, Update, Value, View};

/// The keys whose outage these `updates` end, if a client with no session writes them at the member called `name`.
/// Its batch must remark on that, since the keys will no longer show whose they were.
pub(crate) fn ended_by_hand<'a>(
    own: &Contribution,
    name: &str,
    updates: &'a [Update],
) -> BTreeSet<&'a str> {
    let Some(sessions) = listed_in(own, name) else { return BTreeSet::new() };
    let is_unheard = |key: &&str| matches!(Tie::before(own, key), Some(Tie::Heard(id, _)) if !sessions.contains(&id));
    let writes = updates.iter().filter(|it| !matches!(it.action, Action::Mark(_)));
    writes.map(|it| it.key.as_str()).filter(is_unheard).collect()
}

/// None if that member has never had a bridge.
fn listed_in(own: &Contribution, name: &str) -> Option<BTreeSet<u32>> {
    own.entries_of(&format!("{name}{SESSIONS_KEY}")).iter().find_map(|entry| match &entry.body {
        Body::Value(measured) => match &measured.value {
            Value::Text(list) => Some(list.split(' ').filter_map(|it| it.parse().ok()).collect()),
            _ => None,
        },
        _ => None,
    })
}

/// How a key's present state came about.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Change {
    InSession(u32),
    ByHand,
    Deletion,
}

/// A deleted key usually has no entry. But it keeps its slot, and the date of its last change, until a compaction.
fn changes_after(held: &Contribution, key: &str, time: Timestamp) -> Vec<Change> {
    let Some(cell) = held.cell(key) else { return Vec::new() };
    let written = |session: Option<u32>| Some(session.map_or(Change::ByHand, Change::InSession));
    let later = cell.entries.iter().filter(|it| it.time > time);
    let changes = later.filter_map(|entry| match &entry.body {
        Body::Value(it) => written(it.session),
        Body::Set(session) => written(*session),
        Body::Deleted => Some(Change::Deletion),
        _ => None,
    });
    let is_emptied = cell.time > time && cell::content(&cell.entries).is_empty();
    changes.chain(is_emptied.then_some(Change::Deletion)).collect()
}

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

    fn keys_in<'a>(&self, held: &'a Contribution) -> Vec<&'a str> {
        let keys = held.keys.keys_from(&self.key).take_while(|it| it.starts_with(&self.key));
        keys.filter(|it| self.names(it)).collect()
    }

    /// The queries whose first updates end any outage that this one's span ends in. An outage takes all of a session's
    /// keys, or all of a device's, which has folders of its own. So there is one for the oldest key in each folder that a
    /// session has written since. A key that was last written by hand, or is gone, may have been a bridge's before.
    ///
    /// A sequel with an end stands for keys whose [names are lost](lost_names), and must be read to that end.
    pub fn sequels(&self, view: &View) -> Vec<Query> {
        let (mut oldest, has_bridges) = (BTreeMap::new(), LazyCell::new(|| listers(view)));
        let later = view.snapshots().iter().filter(|it| it.contribution.time > self.to);
        let (mut keys, mut prefixes, mut ends) =
            (BTreeSet::new(), BTreeSet::new(), BTreeMap::new());
        for snapshot in later.filter(|it| self.wants(it.author)) {
            let (author, held) = (snapshot.author, &snapshot.contribution);
            let is_bridged = has_bridges.contains(author);
            for key in self.keys_in(held) {
                for change in changes_after(held, key, self.to) {
                    if is_bridged || matches!(change, Change::InSession(_)) {
                        let this = (held.keys.slot(key), key);
                        let folder = key.rsplit_once('/').map(|it| it.0);
                        let first = oldest.entry((author, change, folder)).or_insert(this);
                        *first = this.min(*first);
                        prefixes.extend(self.is_prefix.then_some(author));
                    }
                }
            }
            match lost_names::last_deletion(held, self) {
                Some(end) if self.is_prefix => {
                    let latest = ends.entry(author).or_insert(end);
                    *latest = end.max(*latest);
                }
                end => keys.extend(end.map(|_| (author, &*self.key))),
            }
            // Most authors never wrote a shared key.
            if is_bridged && !self.key.starts_with(SHARED) {
                prefixes.extend(self.is_prefix.then_some(author));
                let is_gone = !self.is_prefix && held.entries_of(&self.key).is_empty();
                keys.extend(is_gone.then_some((author, &*self.key)));
            }
        }
        keys.extend(oldest.into_iter().map(|(group, (_, key))| (group.0, key)));
        let from = self.to.after(Duration::from_millis(1));
        let sequel = |(author, key)| Query { from, ..Query::of(key, Some(author)) };
        // One reading of all that follows does for every device that spoke soon, so that comes first.
        let of_all = |author| Query { is_prefix: true, ..sequel((author, &self.key)) };
        let nameless = ends.into_iter().map(|(author, to)| Query { to, ..of_all(author) });
        let named = prefixes.into_iter().map(of_all).chain(keys.into_iter().map(sequel));
        named.chain(nameless).collect()
    }
}
