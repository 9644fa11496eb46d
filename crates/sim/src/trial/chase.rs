//! What can be asked of observed state while a liar never stops writing.
//!
//! Digests are then equal only by luck, since the liar can always have a newer edition on its way.
//! But the honest must keep up with it: each must come to hold what any of them held a while ago.

use std::collections::{BTreeMap, BTreeSet};

use tidewatch_fleet::{MemberId, MemberSet, Timestamp};

use crate::Fleet;

/// Each liar's last write that any honest host had at one moment.
pub(super) struct Chase(BTreeMap<MemberId, Timestamp>);

impl Chase {
    pub fn begin(fleet: &Fleet, dark: &BTreeSet<usize>) -> Chase {
        let liars: MemberSet =
            fleet.hosts.iter().filter(|host| !host.is_honest()).map(|host| host.member).collect();
        let mut latest = BTreeMap::new();
        for (author, time) in last_writes(fleet, dark).flatten().filter(|it| liars.contains(it.0)) {
            let latest = latest.entry(author).or_insert(time);
            *latest = time.max(*latest);
        }
        Chase(latest)
    }

    /// Whether the fleet has settled but for liars that have written since, and has kept up with those.
    pub fn is_won(&self, fleet: &Fleet, dark: &BTreeSet<usize>) -> bool {
        let now = Chase::begin(fleet, dark).0;
        let writing = || self.0.iter().filter(|&(liar, then)| now.get(liar) > Some(then));
        let has_kept_up = |ours: BTreeMap<_, _>| writing().all(|it| ours.get(it.0) >= Some(it.1));
        let excused = writing().map(|(&liar, _)| liar).collect();
        last_writes(fleet, dark).all(has_kept_up)
            && fleet.audit().unsettled(fleet.now(), &fleet.hosts, dark, &excused).is_none()
    }
}

fn last_writes<'a>(
    fleet: &'a Fleet,
    dark: &'a BTreeSet<usize>,
) -> impl Iterator<Item = BTreeMap<MemberId, Timestamp>> {
    let hosts = fleet.hosts.iter().filter(|host| !dark.contains(&host.index));
    let nodes = hosts.filter(|host| fleet.audit().answers_for(host)).filter_map(|host| host.node());
    nodes.map(|node| node.observed().view().last_writes().collect())
}
