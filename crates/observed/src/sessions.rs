//! The list of a node's sessions that still go on, and when a reader believes it.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewatch_fleet::MemberSet;

use crate::{Action, Content, Replica, Update, Value, View};

/// After the node's name.
pub const SESSIONS_KEY: &str = "/$sessions";

pub fn listing(node: &str, sessions: &BTreeSet<u32>) -> Update {
    let list = Vec::from_iter(sessions.iter().map(u32::to_string)).join(" ");
    Update { key: format!("{node}{SESSIONS_KEY}"), action: Action::Set(Value::Text(list)) }
}

pub fn listed(view: &View, node: &str) -> BTreeSet<u32> {
    match view.get(&format!("{node}{SESSIONS_KEY}")).filter(|it| !it.in_doubt).map(|it| it.content)
    {
        Some(Content::Register(Value::Text(list))) => {
            list.split(' ').filter_map(|it| it.parse().ok()).collect()
        }
        _ => BTreeSet::new(),
    }
}

impl Replica {
    /// Of the members that are `heard`, those whose lists are known here as they stand.
    pub fn believed(&self, now: Duration, heard: &MemberSet, is_following: bool) -> MemberSet {
        // Until then, another's list may be as old as this node's last run. A follower may never catch up.
        let has_caught_up = self.progress().has_caught_up || is_following;
        let known = heard.difference(&self.incomplete()).difference(&self.lagging(now));
        known.iter().filter(|&it| it == self.me() || has_caught_up).collect()
    }
}
