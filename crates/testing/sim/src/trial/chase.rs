//! What can be asked of a fleet while a liar never stops writing or proposing.
//!
//! The honest then all hold the same only by luck, since the liar can always have more on its way.
//! But they must keep up with it: each must come to hold what any of them held a while ago.

use std::collections::{BTreeMap, BTreeSet};

use tidewatch_fleet::{MemberId, MemberSet, Timestamp};

use crate::Fleet;
use crate::audit::Slack;

/// The furthest that any honest host had got at one moment.
pub(super) struct Chase {
    liars: MemberSet,
    position: u64,
    last_writes: BTreeMap<MemberId, Timestamp>,
}

impl Chase {
    pub fn begin(fleet: &Fleet, dark: &BTreeSet<usize>) -> Chase {
        let liars: MemberSet =
            fleet.hosts.iter().filter(|host| !host.is_honest()).map(|host| host.member).collect();
        let mut latest = BTreeMap::new();
        for (author, time) in last_writes(fleet, dark).flatten().filter(|it| liars.contains(it.0)) {
            let latest = latest.entry(author).or_insert(time);
            *latest = time.max(*latest);
        }
        Chase { liars, position: fleet.audit().position(), last_writes: latest }
    }

    /// Whether the fleet has settled, but for what liars have added since the chase began.
    pub fn is_won(&self, fleet: &Fleet, dark: &BTreeSet<usize>) -> bool {
        let now = Chase::begin(fleet, dark).last_writes;
        let writing = || self.last_writes.iter().filter(|&(liar, then)| now.get(liar) > Some(then));
        let has_kept_up = |ours: BTreeMap<_, _>| writing().all(|it| ours.get(it.0) >= Some(it.1));
        let order = fleet.audit().order();
        let last_honest = order.filter(|it| !self.liars.contains(it.proposal.author())).last();
        let due = self.position.max(last_honest.map_or(0, |entry| entry.position));
        let slack = Slack {
            authors: writing().map(|(&liar, _)| liar).collect(),
            entries: fleet.audit().position() - due,
        };
        last_writes(fleet, dark).all(has_kept_up)
            && fleet.audit().unsettled(fleet.now(), &fleet.hosts, dark, &slack).is_none()
    }
}

fn last_writes<'a>(
    fleet: &'a Fleet,
    dark: &'a BTreeSet<usize>,
) -> impl Iterator<Item = BTreeMap<MemberId, Timestamp>> {
    let hosts = fleet.hosts.iter().filter(|host| !dark.contains(&host.index));
    let replicas =
        hosts.filter(|host| fleet.audit().answers_for(host)).filter_map(|host| host.replica());
    replicas.map(|replica| replica.view().last_writes().collect())
}
