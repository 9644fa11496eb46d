//! The list of a node's sessions that still go on, and when a reader believes it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewatch_fleet::{MemberId, MemberSet, Timestamp};

use crate::standing::FastClocks;
use crate::state::dictionary::SHARED;
use crate::state::facts;
use crate::{Action, Content, Replica, Source, Update, Value, View};

/// After the node's name.
pub const SESSIONS_KEY: &str = "/$sessions";

#[derive(Debug, Clone, Default)]
pub struct List {
    pub sessions: BTreeSet<u32>,
    /// By its author's clock, but later than the list before it, whatever that clock did. None if it never was.
    pub written: Option<Timestamp>,
}

/// What a reader knows of the authors of lists, by other ways than observed state.
#[derive(Debug, Clone, Default, PartialEq)]
pub struct Heard {
    pub members: MemberSet,
    /// Each has signed that it wrote a list then.
    pub lists_written: BTreeMap<MemberId, Timestamp>,
    pub fast_clocks: FastClocks,
    /// Their last updates came only after they had gone out of reach, so nothing shows that their clocks were right.
    pub unchecked_clocks: MemberSet,
}

/// The list that follows the `last`.
pub fn listing(node: &str, sessions: &BTreeSet<u32>, last: &List, now: Timestamp) -> Update {
    let behind = last.written.filter(|&it| it >= now);
    let time = behind.map(|it| it.after(Duration::from_millis(1)));
    let source = Source { time, stale_after_s: time.and(Some(0)), ..Source::default() };
    let list = Vec::from_iter(sessions.iter().map(u32::to_string)).join(" ");
    Update {
        key: format!("{node}{SESSIONS_KEY}"),
        action: Action::reading(Value::Text(list), source),
    }
}

/// Whether it would pass for a node's own word of which sources it hears. A deletion only makes the node say that again.
pub fn forges_a_list(update: &Update) -> bool {
    let owner = update.key.strip_suffix(SESSIONS_KEY).filter(|_| !update.key.starts_with(SHARED));
    owner.is_some_and(|it| !it.contains('/')) && update.action != Action::Delete
}

pub fn listed(view: &View, node: &str) -> List {
    let reading = view.get(&format!("{node}{SESSIONS_KEY}")).filter(|it| !it.in_doubt);
    let sessions = match reading.as_ref().map(|it| &it.content) {
        Some(Content::Register(Value::Text(list))) => {
            list.split(' ').filter_map(|it| it.parse().ok()).collect()
        }
        _ => BTreeSet::new(),
    };
    List { sessions, written: reading.map(|it| it.time.max(it.source.time.unwrap_or_default())) }
}

/// For a key that its author was free to write, so that what comes before the first stroke is that author's name.
pub(crate) fn is_a_list(key: &str) -> bool {
    let is_own = !key.starts_with(SHARED) && !facts::is_hidden(key);
    is_own && key.find('/').is_some_and(|at| key[at..].starts_with(SESSIONS_KEY))
}

/// The members that have written a list. It reads no entry, so it is cheap whatever liars wrote.
pub fn listers(view: &View) -> MemberSet {
    view.listers().iter().filter(|&it| view.roster.get(it).is_some()).collect()
}

impl Heard {
    /// Those of a member's sessions that are known to go on.
    pub fn sessions(&self, view: &View, id: MemberId) -> BTreeSet<u32> {
        let member = view.roster.get(id).filter(|_| self.members.contains(id));
        let list = member.map(|it| listed(view, &it.name)).unwrap_or_default();
        let is_latest = list.written.as_ref() >= self.lists_written.get(&id);
        if is_latest { list.sessions } else { BTreeSet::new() }
    }
}

impl Replica {
    /// Of the members that are `heard`, those whose lists this node is proved to hold. Call
    /// [`Replica::prove_authors`] first, or a member that writes nothing has no proof.
    pub fn believed(&self, now: Duration, heard: Heard) -> Heard {
        // Until then, another's list may be as old as this node's last run.
        let has_caught_up = self.progress().has_caught_up;
        let known = heard.members.difference(&self.incomplete());
        let is_proved = |it| has_caught_up && self.holds_current_list(now, it);
        let members = known.iter().filter(|&it| it == self.me() || is_proved(it)).collect();
        let (fast_clocks, unchecked_clocks) = (self.fast_clocks(now), self.unchecked_clocks());
        Heard { members, fast_clocks, unchecked_clocks, ..heard }
    }
}
