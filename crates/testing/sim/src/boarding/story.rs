//! What a story is made of, and how one that fails is made short. Its `Debug` is the Rust that pins it.

use super::Rule;

/// Hosts are numbered from 0. Every turbine begins as host 0's, and work is asked for at the last.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Story {
    /// For the network, the disks and the nodes.
    pub seed: u64,
    pub shape: Shape,
    pub has_register: bool,
    pub sites: Vec<Site>,
    /// Its turbines are locked out together, as a group.
    pub is_a_string: bool,
    /// Each comes so many seconds after the last.
    pub acts: Vec<(u64, Act)>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Shape {
    /// A platform, and a host that decides alone.
    Pair,
    /// The same with two platforms.
    Three,
    /// The same, and the first has no weight.
    Weightless,
    /// Four equals, on satellite links.
    Four,
    /// Five, each linked only to the next. The last decides alone.
    Chain,
    /// As `Three`, but the second is a light peer, and linked only to the first.
    Alongside,
    /// As `Three`, but the second is a light peer, and the first's only way out.
    BehindALightPeer,
}

/// A turbine.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Site {
    pub source: Source,
    /// What its row says, which must change nothing.
    pub needs_report: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Source {
    NoPlant,
    /// The bridge was given the turbine's name, so it knows that there is a plant. It listens for any turbine too.
    Mqtt,
    /// It speaks for whatever the register gives its platform.
    MqttForAny,
    OpcUa,
}

/// The first number is a turbine's, down to `NextJob`, and after that a host's.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Act {
    /// From now on the plant says `false`, in this encoding.
    PlantRuns(usize, usize),
    /// It says `true`, and makes sure afresh whenever it is shown a new lockout or retraction.
    PlantIsolates(usize),
    /// It says the `true` that it last made sure of.
    PlantRepeats(usize),
    /// It says what is neither, as with a bad quality.
    PlantBabbles(usize),
    PlantDies(usize),
    /// An isolated neighbour's controller, whose program was copied, says `true` under this turbine's name. It does
    /// so between the plant's own messages, over MQTT.
    TwinSpeaks(usize),
    TwinIsRenamed(usize),
    /// Its messages wait on their way to the bridge's broker.
    UplinkDown(usize),
    UplinkUp(usize),
    /// Or the OPC UA server.
    BrokerDown(usize),
    BrokerUp(usize),
    BridgeDies(usize),
    /// Afresh, and with a good token.
    BridgeStarts(usize),
    /// To the other platform.
    BridgeMoves(usize),
    TokenRevoked(usize),
    /// An MQTT bridge can write no more notes.
    NotesFail(usize),
    /// NOT isolated, at a host.
    Deny(usize, usize, Denier, Naming),
    /// Someone at a host reads the lockout and makes sure, and so many seconds later says "isolated".
    Give(usize, usize, Giver, u64, Fate),
    /// The crew is cleared and the lockout released. After so many seconds there is another.
    NextJob(usize, Change, u64),
    Crash(usize),
    Pause(usize),
    /// Or wakes.
    Start(usize),
    LoseDisk(usize),
    BackUp(usize),
    Restore(usize),
    FillDisk(usize),
    /// Its node then starts again by itself.
    FreeDisk(usize),
    SlowDisk(usize),
    NewNodeKey(usize),
    Cut(usize),
    /// Hosts 0 and 1 hear only each other.
    CutPlatforms,
    Heal,
    /// The technician's.
    RevokeKey,
    StopWork(usize, Area),
    /// Of the oldest stop that this host calls final.
    Resume(usize, Resumer),
    /// The controllers put a further turbine on the string. Nobody locks that turbine out.
    StringGrows,
    /// They write its row without the string. With false, the change does not name the group that it leaves.
    StringShrinks(bool),
    /// The stewards set the fleet's time back by so many seconds.
    SetTime(u64),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Area {
    Fleet,
    /// A group that has only this turbine.
    Around(usize),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Resumer {
    Controller,
    /// Who is not entitled to.
    Supervisor,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Denier {
    /// A telemetry token, which counts as a plant.
    Script,
    /// A person with a token and no key.
    Keyless,
    /// The technician, whose crew works on the first turbine.
    Signer,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Naming {
    Spelt(usize),
    LockoutId,
    DispatchId,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Giver {
    Operator,
    Supervisor,
    /// Who is not entitled to.
    Technician,
    /// Two people prove it dead, for so many seconds.
    Provers(u64),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fate {
    Left,
    Withdrawn,
    Expiring,
}

/// To the turbine's row, between two jobs.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Change {
    Unchanged,
    /// To the other platform.
    Moved,
    /// With no register, the next lockout is only asked for so.
    Respelt(usize),
}

pub(super) const SPELLINGS: usize = 4;
/// The group of all the turbines of a story that is a string.
pub(super) const STRING: &str = "string";

pub(super) fn spelling(turbine: usize, way: usize) -> String {
    let (letter, small) = [("A", "a"), ("B", "b")][turbine];
    match way {
        0 => format!("{letter}01-02"),
        1 => format!("{letter}0102"),
        2 => format!("{letter}1-2"),
        _ => format!("{small}01/02"),
    }
}

impl Shape {
    pub(super) fn weights(self) -> &'static [u32] {
        match self {
            Shape::Pair => &[1, 5],
            Shape::Three | Shape::Alongside | Shape::BehindALightPeer => &[1, 1, 7],
            Shape::Chain => &[1, 1, 1, 1, 11],
            Shape::Weightless => &[0, 1, 5],
            Shape::Four => &[1; 4],
        }
    }

    /// None if all are linked to all.
    pub(super) fn links(self) -> Option<&'static [(usize, usize)]> {
        match self {
            Shape::Chain => Some(&[(0, 1), (1, 2), (2, 3), (3, 4)]),
            Shape::Alongside => Some(&[(1, 0), (0, 2)]),
            Shape::BehindALightPeer => Some(&[(0, 1), (1, 2)]),
            _ => None,
        }
    }

    pub(super) fn light_peer(self) -> Option<usize> {
        matches!(self, Shape::Alongside | Shape::BehindALightPeer).then_some(1)
    }

    /// The first so many hosts weigh under a third, and so may lose their disks.
    pub(super) fn frail(self) -> usize {
        if self.weights().len() == 3 { 2 } else { 1 }
    }
}

impl Story {
    /// Rows have none that the story does not use, so that older seeds go on giving the same fleets.
    pub(super) fn groups_of(&self, turbine: usize) -> Vec<String> {
        let around = Area::Around(turbine);
        let is_stopped =
            self.acts.iter().any(|it| matches!(it.1, Act::StopWork(_, area) if area == around));
        let around = around.group().filter(|_| is_stopped);
        around.into_iter().chain(self.is_a_string.then(|| STRING.into())).collect()
    }

    /// The shortest that can be found which breaks the same rule.
    pub fn shrunk(mut self, rule: Rule) -> Story {
        let breaks = |it: &Story| it.play().breach.is_some_and(|it| it.rule == rule);
        let (mut next, mut vain) = (0, 0);
        loop {
            let mut all = self.simpler();
            if vain >= all.len() {
                return self;
            }
            next %= all.len();
            match all.swap_remove(next) {
                simpler if breaks(&simpler) => (self, vain) = (simpler, 0),
                _ => (next, vain) = (next + 1, vain + 1),
            }
        }
    }

    fn simpler(&self) -> Vec<Story> {
        let mut all = Vec::new();
        let mut offer = |change: &dyn Fn(&mut Story)| {
            let mut story = self.clone();
            change(&mut story);
            all.extend((story != *self).then_some(story));
        };
        offer(&|it| it.sites.truncate(1));
        offer(&|it| it.is_a_string = false);
        for at in (0..self.acts.len()).rev() {
            offer(&|it| {
                let (wait, _) = it.acts.remove(at);
                it.acts.get_mut(at).into_iter().for_each(|next| next.0 += wait);
            });
        }
        for at in 0..self.acts.len() {
            offer(&|it| it.acts[at].0 = it.acts[at].0.min(20));
        }
        all
    }

    /// As Rust.
    pub fn written(&self) -> String {
        format!("{self:?}").replace('[', "vec![")
    }
}
