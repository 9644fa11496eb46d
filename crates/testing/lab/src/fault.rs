//! What can be done to a fleet, and the situation that it leaves.

use std::collections::BTreeSet;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::net::wiring::Rewiring;
use crate::net::{Direction, Weather};
use crate::scenario::Network;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    /// Each group becomes a side, and all other nodes one more. It replaces the last cut.
    Cut(Direction),
    Heal,
    /// Replaces the weather on these nodes' links. They still count as connected.
    Fade(Weather),
    Rewire(Rewiring),
    /// The first uplinks of each group become one, for good.
    ShareUplink,
    /// `kill -9`.
    Kill,
    Start,
    Pause,
    Resume,
    /// Takes the copy that [`Action::OldDisk`] puts back.
    CopyDisk,
    /// Kills the node and puts back the last copy of its data.
    OldDisk,
    /// Kills the node and deletes its data.
    LoseDisk,
    /// As [`Action::LoseDisk`], and it is never started again.
    Destroy,
    /// By the stewards' motion. Its process runs on, but clients leave it as if it were killed.
    Remove,
    /// Under a new key. Clients return to it at the next [`Action::Start`].
    Readmit,
    /// Kills the node, which will start again as the next release.
    Upgrade,
    /// Kills it, and hands its folder back to this release.
    RollBack,
    /// The stewards bring in the next release's rules, which must be granted.
    NewRules,
    /// Sets the wall clock this many seconds wrong.
    Skew(i64),
    /// Replaces the node with a liar, who may be one that the fleet must convict.
    Lie {
        manner: String,
        provable: bool,
    },
}

impl Action {
    pub fn loses_disk(&self) -> bool {
        matches!(self, Self::OldDisk | Self::LoseDisk | Self::Destroy)
    }

    pub fn kills(&self) -> bool {
        self.loses_disk() || matches!(self, Self::Kill | Self::Upgrade | Self::RollBack)
    }

    pub fn stops(&self) -> bool {
        self.kills() || matches!(self, Self::Pause | Self::Remove | Self::Lie { .. })
    }

    pub fn undo(&self) -> Option<Self> {
        match self {
            Self::Cut(_) => Some(Self::Heal),
            Self::Fade(_) => Some(Self::Fade(Weather::CLEAR)),
            Self::Kill | Self::OldDisk | Self::LoseDisk | Self::Upgrade | Self::RollBack => {
                Some(Self::Start)
            }
            &Self::Rewire(Rewiring::Uplink { number, works }) => {
                Some(Self::Rewire(Rewiring::Uplink { number, works: !works }))
            }
            &Self::Rewire(Rewiring::Lan { number, joined }) => {
                Some(Self::Rewire(Rewiring::Lan { number, joined: !joined }))
            }
            Self::Pause => Some(Self::Resume),
            Self::Skew(_) => Some(Self::Skew(0)),
            _ => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    pub action: Action,
    pub groups: Vec<Vec<usize>>,
}

impl Fault {
    pub fn on(action: Action, nodes: Vec<usize>) -> Self {
        Self { action, groups: vec![nodes] }
    }

    pub fn nodes(&self) -> impl Iterator<Item = usize> {
        self.groups.iter().flatten().copied()
    }

    pub fn hits(&self, node: usize) -> bool {
        self.nodes().any(|hit| hit == node)
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let sizes: Vec<_> = self.groups.iter().map(|group| group.len().to_string()).collect();
        let nodes = sizes.join("|");
        match &self.action {
            Action::Cut(Direction::Both) => write!(f, "cut {nodes}"),
            Action::Cut(Direction::Mute) => write!(f, "mute {nodes}"),
            Action::Cut(Direction::Deaf) => write!(f, "deafen {nodes}"),
            Action::Heal => write!(f, "heal"),
            Action::Fade(weather) => write!(f, "{nodes} links: {weather}"),
            Action::Rewire(Rewiring::Uplink { number, works }) => {
                write!(f, "uplink {number} of {nodes} {}", if *works { "returns" } else { "dies" })
            }
            Action::Rewire(Rewiring::Lan { number, joined }) => {
                write!(f, "{nodes} {} LAN {number}", if *joined { "join" } else { "leave" })
            }
            Action::Rewire(Rewiring::Readdress) => write!(f, "new addresses for {nodes}"),
            Action::Rewire(Rewiring::Nat(_)) => write!(f, "{nodes} go behind NAT"),
            Action::ShareUplink => write!(f, "{nodes} share an uplink"),
            Action::Kill => write!(f, "kill {nodes}"),
            Action::Start => write!(f, "start {nodes}"),
            Action::Pause => write!(f, "pause {nodes}"),
            Action::Resume => write!(f, "resume {nodes}"),
            Action::CopyDisk => write!(f, "copy {nodes} disks"),
            Action::OldDisk => write!(f, "old disks for {nodes}"),
            Action::LoseDisk => write!(f, "lose {nodes} disks"),
            Action::Destroy => write!(f, "destroy {nodes}"),
            Action::Remove => write!(f, "remove {nodes}"),
            Action::Readmit => write!(f, "readmit {nodes}"),
            Action::Upgrade => write!(f, "upgrade {nodes}"),
            Action::RollBack => write!(f, "roll back {nodes}"),
            Action::NewRules => write!(f, "bring in new rules"),
            Action::Skew(seconds) => write!(f, "set {nodes} clocks {seconds:+} s"),
            Action::Lie { manner, .. } => write!(f, "{nodes} lie: {manner}"),
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Life {
    #[default]
    Running,
    Paused,
    Killed,
    Destroyed,
}

#[derive(Clone, Debug, Default)]
pub struct Condition {
    pub life: Life,
    pub lying: bool,
    pub faded: bool,
    /// Zero unless a cut names it.
    pub named_side: usize,
    /// The same, unless it has no path to the sky. It then shares a side with those on its LANs.
    pub side: usize,
    pub disks_lost: usize,
    pub dead_uplinks: BTreeSet<usize>,
    has_second_uplink: bool,
    lans: BTreeSet<usize>,
    /// Every path from it to the sky leads through a liar, if it has any.
    is_at_liars_mercy: bool,
}

impl Condition {
    pub fn has_sky(&self) -> bool {
        !self.dead_uplinks.contains(&1) || self.has_second_uplink && !self.dead_uplinks.contains(&2)
    }
}

/// How every node stands between two faults. All weigh the same.
#[derive(Clone, Debug)]
pub struct Situation {
    pub nodes: Vec<Condition>,
    direction: Direction,
}

impl Situation {
    pub fn calm(nodes: usize) -> Self {
        Self { nodes: vec![Condition::default(); nodes], direction: Direction::Both }
    }

    pub fn on(mut self, network: Option<&Network>) -> Self {
        for &node in network.iter().flat_map(|network| &network.with_second_uplinks) {
            self.nodes[node].has_second_uplink = true;
        }
        self
    }

    pub fn apply(&mut self, fault: &Fault) {
        if matches!(fault.action, Action::Cut(_) | Action::Heal) {
            self.nodes.iter_mut().for_each(|node| node.named_side = 0);
        }
        for (group, side) in fault.groups.iter().zip(1..) {
            for &node in group {
                let node = &mut self.nodes[node];
                node.disks_lost += usize::from(fault.action.loses_disk());
                match (&fault.action, node.life) {
                    (&Action::Cut(direction), _) => {
                        (node.named_side, self.direction) = (side, direction)
                    }
                    (&Action::Rewire(Rewiring::Uplink { number, works }), _) => {
                        set_membership(&mut node.dead_uplinks, number, !works);
                    }
                    (&Action::Rewire(Rewiring::Lan { number, joined }), _) => {
                        set_membership(&mut node.lans, number, joined);
                    }
                    (Action::Fade(weather), _) => node.faded = *weather != Weather::CLEAR,
                    (Action::Destroy, _) | (_, Life::Destroyed) => node.life = Life::Destroyed,
                    (action, _) if action.kills() || *action == Action::Remove => {
                        node.life = Life::Killed;
                    }
                    (Action::Start, Life::Killed) | (Action::Resume, Life::Paused) => {
                        node.life = Life::Running;
                    }
                    (Action::Pause, Life::Running) => node.life = Life::Paused,
                    (Action::Lie { .. }, _) => (node.life, node.lying) = (Life::Running, true),
                    _ => {}
                }
            }
        }
        for node in 0..self.nodes.len() {
            let has_sky = |among: &[usize]| among.iter().any(|&it| self.nodes[it].has_sky());
            let island = self.by_lans(node, |other| self.nodes[other].life == Life::Running);
            let side = match island.iter().min().filter(|_| !has_sky(&island)) {
                Some(first) => self.nodes.len() + 1 + first,
                None => self.nodes[node].named_side,
            };
            let is_at_liars_mercy = !has_sky(&self.by_lans(node, |other| self.serves(other)));
            (self.nodes[node].side, self.nodes[node].is_at_liars_mercy) = (side, is_at_liars_mercy);
        }
    }

    /// The node, and all that it reaches by LANs among those that `carry`.
    fn by_lans(&self, node: usize, carry: impl Fn(usize) -> bool) -> Vec<usize> {
        let (mut found, mut next) = (vec![node], 0);
        while let Some(lans) = found.get(next).map(|&it| &self.nodes[it].lans) {
            for other in (0..self.nodes.len()).take_while(|_| !lans.is_empty()) {
                let is_near = !lans.is_disjoint(&self.nodes[other].lans);
                if is_near && carry(other) && !found.contains(&other) {
                    found.push(other);
                }
            }
            next += 1;
        }
        found
    }

    /// Honest and running, so a client can use it.
    pub fn serves(&self, node: usize) -> bool {
        self.nodes[node].life == Life::Running && !self.nodes[node].lying
    }

    pub fn serving(&self) -> Vec<usize> {
        (0..self.nodes.len()).filter(|&node| self.serves(node)).collect()
    }

    /// It is part of a supermajority, even if no liar helps.
    pub fn connected(&self, node: usize) -> bool {
        let side = self.nodes[node].side;
        let with_it = |&other: &usize| {
            let condition = &self.nodes[other];
            self.serves(other) && condition.side == side && !condition.is_at_liars_mercy
        };
        with_it(&node) && 3 * (0..self.nodes.len()).filter(with_it).count() > 2 * self.nodes.len()
    }

    /// Nothing that it proposes can reach a supermajority.
    pub fn unheard(&self, node: usize) -> bool {
        self.outnumbered(node) && self.blocked(node, Direction::Mute)
    }

    /// No supermajority can reach it.
    pub fn unhearing(&self, node: usize) -> bool {
        self.outnumbered(node) && self.blocked(node, Direction::Deaf)
    }

    /// Its side is no supermajority, even if the liars there help and all others are expelled.
    fn outnumbered(&self, node: usize) -> bool {
        let side = self.nodes[node].side;
        let with_it = |other: &&Condition| other.life == Life::Running && other.side == side;
        let total = self.nodes.iter().filter(|other| !other.lying || with_it(other)).count();
        3 * self.nodes.iter().filter(with_it).count() <= 2 * total
    }

    /// A one-way cut that makes the named sides mute makes the rest deaf, and the reverse.
    fn blocked(&self, node: usize, way: Direction) -> bool {
        let named = self.nodes[node].side != 0;
        let uncut = self.nodes.iter().all(|node| node.side == 0);
        uncut || self.direction == Direction::Both || (self.direction == way) == named
    }
}

fn set_membership(set: &mut BTreeSet<usize>, element: usize, belongs: bool) {
    _ = if belongs { set.insert(element) } else { set.remove(&element) };
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(nodes: usize, action: Action, hit: usize) -> Situation {
        let mut situation = Situation::calm(nodes);
        situation.apply(&Fault::on(action, (0..hit).collect()));
        situation
    }

    #[test]
    fn a_hundred_can_spare_33_but_not_34() {
        let spared = after(100, Action::Kill, 33);
        assert!(spared.connected(99) && !spared.unheard(99) && !spared.connected(0));
        let stalled = after(100, Action::Kill, 34);
        assert!(!stalled.connected(99) && stalled.unheard(99) && stalled.unhearing(99));
    }

    #[test]
    fn a_dead_dish_is_a_cut_unless_an_honest_neighbour_has_a_sky() {
        let dies = Action::Rewire(Rewiring::Uplink { number: 1, works: false });
        let join = |number| Action::Rewire(Rewiring::Lan { number, joined: true });
        let mut situation = after(10, dies, 2);
        let mut then = |action, nodes: &[usize]| {
            situation.apply(&Fault::on(action, nodes.into()));
            (situation.connected(0), situation.unheard(0))
        };
        assert_eq!(then(join(1), &[0, 1]), (false, true));
        assert_eq!(then(join(2), &[1, 2]), (true, false));
        assert_eq!(then(Action::Kill, &[1]), (false, true));
        assert_eq!(
            then(Action::Lie { manner: "fork".into(), provable: false }, &[1]),
            (false, false)
        );
    }

    #[test]
    fn a_one_way_cut_blocks_one_way() {
        let mute = after(7, Action::Cut(Direction::Mute), 2);
        assert!(mute.unheard(0) && !mute.unhearing(0) && !mute.connected(0) && mute.connected(6));
        let deaf = after(7, Action::Cut(Direction::Deaf), 2);
        assert!(!deaf.unheard(0) && deaf.unhearing(0));
    }
}
