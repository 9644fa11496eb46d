//! What the adversary does in one run. A plan replays exactly, and reads as a story.

use std::collections::BTreeSet;
use std::fmt;

use serde::{Deserialize, Serialize};

use super::Change;

/// Founders, by their hosts.
pub type Hosts = BTreeSet<usize>;

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    pub seed: u64,
    /// All weigh the same.
    pub founders: usize,
    pub captured: Hosts,
    /// Honest hosts that may lose their disks. With the captured, they are under a third.
    pub frail: Hosts,
    /// Members that changed keys before the attack. The coalition has the old ones.
    pub rotated: Hosts,
    /// The stewards did not call those keys stolen where their members are captured or frail. So they
    /// still convict, and a frail member may be framed.
    #[serde(default)]
    pub is_theft_unknown: bool,
    /// The fleet has been through dozens of power cuts, so its bounded memories have filled.
    pub is_old: bool,
    /// Honest hosts write and propose nothing during the attack, so a lie does not go out of date.
    pub is_idle: bool,
    pub moves: Vec<Move>,
    /// When the network and the honest hosts are mended, and the twins stop.
    pub seconds: u64,
    /// Its captured nodes then keep to their rules, instead of being switched off.
    pub persists: bool,
}

/// Its times are in seconds from the start of the attack.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Move {
    /// `from` counts from the first change of roster instead, which is a delicate moment.
    pub awaits_change: bool,
    pub from: u64,
    pub until: u64,
    pub deed: Deed,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Deed {
    Crash(usize),
    /// A crash that takes the disk too. It befalls only the frail.
    Wipe(usize),
    /// The host is restarted and proposes, every so many seconds.
    Flap(usize, u64),
    Cut(Hosts),
    /// All that these hosts send takes so many milliseconds longer.
    Delay(Hosts, u64),
    /// The stewards change the roster, in a way drawn from this seed.
    Motion(u64),
    /// This captured node lets out no events of its own.
    Abstain(usize),
    Forge(Forgery),
    /// The coalition forks under the first key of this host, which it must hold.
    Frame(usize, Halves),
    /// This captured node restarts on a disk to which altered telemetry has been added, under each
    /// key that the coalition holds. It then claims, serves and vouches for that as for its own.
    Doctor(usize),
    /// Second nodes run under the coalition's keys. To the `audience` they take the place of the
    /// real ones, and if it is `eclipsed` it hears nobody else.
    Twins {
        disks: Disks,
        audience: Hosts,
        eclipsed: bool,
    },
    Tamper(Rule),
}

/// A line of events signed by hand in each round, which rest on one another.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Forgery {
    /// Captured hosts, in turn. The last signs all the rest, and sends them all.
    pub authors: Vec<usize>,
    pub kinds: BTreeSet<Kind>,
    pub taste: Taste,
    /// How late the line begins.
    pub rounds_back: u64,
    /// Nobody else is sent it. So it is a fork beside another line, or beside a node that signs.
    pub audience: Hosts,
    /// Its lists and payload blocks carry copies of pending proposals, each altered at random.
    pub carries: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Kind {
    RoundBlock,
    /// Whatever its author's rank.
    List,
    /// A proposal block, and a candidate block wherever its author may stand.
    PayloadBlock,
}

/// What a line cites, beside its own events.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Taste {
    Honest,
    /// No honest payload blocks, the worst-ranked or oldest list, and the bare quorum that has
    /// cited least.
    Spiteful,
    /// Half of the payload blocks, any list, and any bare quorum.
    Random,
}

/// How a fork is shown.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Halves {
    RoundBlocks,
    /// These three by their headers.
    Lists,
    ProposalBlocks,
    CandidateBlocks,
    Attestations,
    /// Two places on a stream, in a proposal to expel their signer.
    Accusation,
}

/// What twins start from.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Disks {
    /// As at the founding. With enough retired keys, they make a history of their own.
    New,
    /// Copies from before any key was changed.
    Old,
    /// Copies from this moment.
    Present,
}

/// What the captured nodes do with one in so many messages of one kind, to or from some peers.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Rule {
    /// Such as `Parcel.List`, or `Parcel` for all of its variants.
    pub kind: String,
    /// It applies to what they hear, not to what they say.
    pub is_inward: bool,
    pub peers: Hosts,
    /// It spares what they push of others' events, for which they would be caught as forgers.
    #[serde(default)]
    pub spares_others: bool,
    pub one_in: u32,
    pub trick: Trick,
    /// The true message passes as well.
    pub is_extra: bool,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Trick {
    Withhold,
    Hold {
        ms: u64,
    },
    /// Sends the peer a message of this kind that some node of the coalition has heard or said.
    Replay {
        kind: String,
    },
    /// Passes on at once, to everyone, what was heard.
    Echo,
    /// Leaves out each proposal and each cited hash, for the receiver to fill in from what it holds.
    Abridge,
    /// Gives each list a spelling or a total that names so many round blocks falsely, the
    /// coalition's first.
    FalseHint {
        names: u16,
    },
    /// Changes one field, and signs again whatever the coalition has the keys for.
    Alter {
        field: String,
        change: Change,
    },
}

impl Move {
    pub fn throughout(deed: Deed) -> Move {
        Move { awaits_change: false, from: 0, until: u64::MAX, deed }
    }
}

impl fmt::Display for Plan {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Plan { founders, captured, rotated, seconds, .. } = self;
        writeln!(f, "Of {founders} hosts, the coalition has captured {captured:?}.")?;
        if !rotated.is_empty() {
            writeln!(f, "Hosts {rotated:?} have changed keys, and it has the old ones.")?;
        }
        if self.is_theft_unknown {
            writeln!(f, "Those of captured and frail hosts still convict.")?;
        }
        if self.is_old {
            writeln!(f, "The fleet has had dozens of power cuts.")?;
        }
        if self.is_idle {
            writeln!(f, "No crew is at work.")?;
        }
        let mut moves: Vec<_> = self.moves.iter().collect();
        moves.sort_by_key(|it| (it.awaits_change, it.from));
        for Move { awaits_change, from, until, deed } in moves {
            let from = if *awaits_change { format!("change+{from}") } else { from.to_string() };
            writeln!(f, "{from:>9} to {:3} s  {deed}", until.min(seconds))?;
        }
        let coalition = if self.persists { "carries on" } else { "is switched off" };
        writeln!(f, "At {seconds} s all is mended, and the coalition {coalition}.")
    }
}

impl fmt::Display for Deed {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Deed::Crash(host) => write!(f, "host {host} is down"),
            Deed::Wipe(host) => write!(f, "host {host} is down, and loses its disk"),
            Deed::Flap(host, gap) => write!(f, "host {host} restarts and proposes every {gap} s"),
            Deed::Cut(hosts) => write!(f, "hosts {hosts:?} are cut off"),
            Deed::Delay(hosts, ms) => write!(f, "what hosts {hosts:?} send is {ms} ms late"),
            Deed::Motion(_) => write!(f, "the stewards change the roster"),
            Deed::Abstain(host) => write!(f, "host {host} lets out no events"),
            Deed::Forge(Forgery { authors, kinds, taste, rounds_back, audience, carries }) => {
                write!(
                    f,
                    "hosts {authors:?} show hosts {audience:?} a {taste:?} line of {kinds:?}"
                )?;
                let payload = if *carries { ", carrying altered proposals" } else { "" };
                write!(f, " from {rounds_back} rounds back{payload}")
            }
            Deed::Frame(host, halves) => write!(f, "host {host}'s first key forks, in {halves:?}"),
            Deed::Doctor(host) => write!(f, "host {host} restarts with altered telemetry"),
            Deed::Twins { disks, audience, eclipsed } => {
                let alone = if *eclipsed { ", who hear nobody else" } else { "" };
                write!(f, "twins on {disks:?} disks answer hosts {audience:?}{alone}")
            }
            Deed::Tamper(rule) => rule.fmt(f),
        }
    }
}

impl fmt::Display for Rule {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Rule { kind, peers, one_in, .. } = self;
        match one_in {
            1 => write!(f, "each {kind}")?,
            _ => write!(f, "one {kind} in {one_in}")?,
        }
        write!(f, " {} hosts {peers:?} ", if self.is_inward { "from" } else { "to" })?;
        write!(f, "{}", if self.spares_others { "that is its own " } else { "" })?;
        match &self.trick {
            Trick::Withhold => write!(f, "is withheld")?,
            Trick::Hold { ms } => write!(f, "is held for {ms} ms")?,
            Trick::Replay { kind } => write!(f, "sets off a replayed {kind}")?,
            Trick::Echo => write!(f, "is passed on to everyone")?,
            Trick::Abridge => write!(f, "leaves out its proposals and hashes")?,
            Trick::FalseHint { names } => write!(f, "has hints with {names} false names")?,
            Trick::Alter { field, change } => write!(f, "is altered: {change:?} at {field}")?,
        }
        write!(f, "{}", if self.is_extra { ", and passes as it was too" } else { "" })
    }
}
