//! The situations that honest nodes have been in, by which the search tells a new run from an old.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_fleet::{Epoch, Round};
use tidewatch_node::{State, Status};

use super::coalition::Contacts;
use crate::{Fleet, Host};

/// Seconds without a new round anywhere.
const STALLED_AFTER: u32 = 4;
/// An epoch has no certificate before this.
const YOUNG_ROUNDS: Round = 12;
/// Seconds in which the fleet made rounds and the host none. Its peers then have dropped the first.
const FAR_BEHIND_AFTER: u32 = 36;

/// What a host says of itself, how that differs from the truth, and how the fleet is doing.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Situation {
    is_down: bool,
    is_catching_up: bool,
    is_isolated: bool,
    is_not_voting: bool,
    is_behind: bool,
    is_far_behind: bool,
    is_in_an_old_epoch: bool,
    knows_a_later_roster: bool,
    epoch_is_young: bool,
    fleet_is_stalled: bool,
    /// The honest hosts that keep up are no quorum.
    fleet_needs_the_coalition: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Feature {
    Step(Situation, Situation),
    /// For two to this power of seconds, with nothing in its way. Being stuck for longer is new.
    Stay(Situation, u32),
    /// The coalition sent it this kind of message, and so could have tampered with one.
    Opening(Situation, String),
}

impl Feature {
    /// How much is out of the ordinary at once. Faults hide where few runs go.
    pub fn strain(&self) -> i32 {
        let (Feature::Step(_, it) | Feature::Stay(it, _) | Feature::Opening(it, _)) = self;
        let is_out = it.is_down || it.is_catching_up || it.is_isolated || it.is_not_voting;
        let host = [is_out, it.is_behind, it.is_far_behind, it.is_in_an_old_epoch];
        let fleet = [it.epoch_is_young, it.fleet_is_stalled || it.fleet_needs_the_coalition];
        host.into_iter().chain(fleet).map(i32::from).sum()
    }
}

#[derive(Default)]
pub(super) struct Coverage {
    /// Each with the second of the attack in which it was first reached.
    pub features: BTreeMap<Feature, u64>,
    hosts: BTreeMap<usize, Watched>,
    frontier: Progress,
}

#[derive(Default)]
struct Watched {
    situation: Situation,
    seconds_in_it: u32,
    progress: Progress,
}

#[derive(Default)]
struct Progress {
    height: (Epoch, Round),
    seconds_still: u32,
}

impl Progress {
    fn note(&mut self, height: Option<(Epoch, Round)>, counts: bool) {
        match height.filter(|&height| height > self.height) {
            Some(height) => *self = Progress { height, seconds_still: 0 },
            None => self.seconds_still += u32::from(counts),
        }
    }
}

impl Coverage {
    /// Call it once a second.
    pub fn look(&mut self, fleet: &Fleet, contacts: &Contacts, at: Duration, is_troubled: bool) {
        let honest = fleet.hosts.iter().filter(|host| fleet.audit().answers_for(host));
        let honest: Vec<_> = honest.map(|host| (host, host.status(fleet.now()))).collect();
        let height = |status: &Option<Status>| status.as_ref().map(|it| (it.epoch, it.round));
        self.frontier.note(honest.iter().filter_map(|it| height(&it.1)).max(), true);
        for (host, status) in &honest {
            let progress = &mut self.hosts.entry(host.index).or_default().progress;
            progress.note(height(status), self.frontier.seconds_still < STALLED_AFTER);
        }
        let roster = fleet.audit().roster();
        let able = honest.iter().filter(|(host, status)| {
            status.as_ref().is_some_and(|it| it.voting) && !self.is_behind(host)
        });
        let is_short = able.map(|it| roster.weight(it.0.member)).sum::<u64>() < roster.quorum();

        for (host, status) in &honest {
            let situation = self.situation(fleet, host, status.as_ref(), is_short);
            let Watched { situation: last, seconds_in_it: seconds, .. } =
                self.hosts.entry(host.index).or_default();
            let step = (*last != situation).then_some(Feature::Step(*last, situation));
            *seconds = if is_troubled || step.is_some() { 1 } else { *seconds + 1 };
            *last = situation;
            let kinds = contacts.iter().filter(|(peer, _)| *peer == host.member);
            let openings = kinds.map(|it| Feature::Opening(situation, it.1.clone()));
            for feature in openings.chain(step).chain([Feature::Stay(situation, seconds.ilog2())]) {
                self.features.entry(feature).or_insert(at.as_secs());
            }
        }
    }

    fn is_behind(&self, host: &Host) -> bool {
        self.hosts[&host.index].progress.seconds_still >= STALLED_AFTER
    }

    fn situation(
        &self,
        fleet: &Fleet,
        host: &Host,
        status: Option<&Status>,
        is_short: bool,
    ) -> Situation {
        let Progress { height: (epoch, _), seconds_still } = self.hosts[&host.index].progress;
        Situation {
            is_down: status.is_none(),
            is_catching_up: status.is_some_and(|it| it.state == State::CatchingUp),
            is_isolated: status.is_some_and(|it| it.state == State::Isolated),
            is_not_voting: status.is_some_and(|it| !it.voting),
            is_behind: self.is_behind(host),
            is_far_behind: seconds_still >= FAR_BEHIND_AFTER,
            is_in_an_old_epoch: fleet.audit().roster().epoch > status.map_or(epoch, |it| it.epoch),
            knows_a_later_roster: host
                .node()
                .is_some_and(|node| node.latest_roster().epoch > node.ledger().roster().epoch),
            epoch_is_young: self.frontier.height.1 < YOUNG_ROUNDS,
            fleet_is_stalled: self.frontier.seconds_still >= STALLED_AFTER,
            fleet_needs_the_coalition: is_short,
        }
    }
}
