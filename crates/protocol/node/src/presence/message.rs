//! What members say to show that they are there, and that their plants are.

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{
    Crypto, Hash, MemberId, MemberSet, Purpose, Roster, SecretKey, Signature, Statement, Timestamp,
};

use super::Warning;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// It is on its way to every node.
    Heartbeat(Heartbeat),
    /// From a node that has missed these members' latest heartbeats.
    WantHeartbeats(MemberSet),
    Heartbeats(Vec<Heartbeat>),
    /// From a node that is behind, and so has no recent head of its own to cite.
    WantBeacon,
    Beacon(Tag),
}

/// What gives heartbeats their reach beyond the grid.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Tip {
    /// What these members last said, as far as the sender knows.
    Offer(Vec<(MemberId, Gist)>),
    /// For a minute, the sender wants each new heartbeat of just these members.
    Follow(MemberSet),
}

/// A short hash of what a heartbeat says, whenever it was made.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gist(pub [u8; 4]);

/// The start of a hash: of a head or a lockout. To find another with the same takes 2^64 tries.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Tag(pub(super) [u8; 8]);

impl From<Hash> for Tag {
    fn from(hash: Hash) -> Tag {
        Tag(std::array::from_fn(|at| hash.0[at]))
    }
}

impl Tag {
    /// A heartbeat lists this beside a person's report for the lockout, while a plant says
    /// "isolated" too.
    pub(super) fn of_plant(lockout: Hash) -> Tag {
        Hash::of("plant of a lockout", &lockout).into()
    }

    /// A heartbeat lists this while a bridge gives the warning, and the lockout is proved dead.
    pub(super) fn of_warning(lockout: Hash, warning: Warning) -> Tag {
        Hash::of("warning on a proving", &(lockout, warning as u8)).into()
    }

    /// A member that has no room to list its objections objects to all of a platform's lockouts, or to all.
    pub(super) fn of_all(platform: Option<MemberId>) -> Tag {
        Tag(platform.map_or(u64::MAX, |it| it.0.into()).to_be_bytes())
    }
}

/// A heartbeat.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heartbeat {
    pub body: Body,
    pub signature: Signature,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Body {
    pub author: MemberId,
    /// The author's last head, and its neighbours' if it is behind. The heartbeat is no older than
    /// any.
    pub beacons: Vec<Tag>,
    /// Orders the heartbeats that cite one head.
    pub serial: u64,
    /// In order: one for each lockout that rests on the author or that it objects to, and one for each plant
    /// that bears out a person's isolation report or casts doubt on a proving.
    pub isolation_reports: Vec<ListedReport>,
    /// The author lists a session that has ended, and can't save a new list.
    pub is_list_outdated: bool,
    /// By its clock, when the author wrote a list of sessions that readers should have by now.
    pub list_written: Option<Timestamp>,
    /// The author is linked to too few of its relays, as on a thin link.
    pub is_remote: bool,
}

/// A lockout, and how many seconds ago its source was last heard.
pub type ListedReport = (Tag, Result<u8, Doubt>);

/// Why a platform does not stand by the order's last isolation report on a turbine.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Doubt {
    /// It holds a retraction that the order lacks, or its plant has just said "not isolated". This is an
    /// *objection*, which any member may make.
    Retracting,
    BridgeSilent,
    /// A bridge reports and is not listening, or there has been no isolation report since a gap.
    PlantSilent,
    /// Its disk has no record of the turbine, so it may have lost a retraction.
    DiskLost,
}

impl Body {
    pub fn sign(self, crypto: &Crypto, key: &SecretKey) -> Heartbeat {
        Heartbeat { signature: crypto.sign(key, Purpose::Notice, self.digest()), body: self }
    }

    fn digest(&self) -> Hash {
        Hash::of("sign of life", self)
    }
}

impl Heartbeat {
    pub(super) fn gist(&self) -> Gist {
        let Body { isolation_reports, is_list_outdated, list_written, .. } = &self.body;
        let verdicts =
            Vec::from_iter(isolation_reports.iter().map(|(tag, quiet_s)| (tag, quiet_s.err())));
        let hash = Hash::of("gist of a sign", &(verdicts, is_list_outdated, list_written));
        Gist(std::array::from_fn(|at| hash.0[at]))
    }

    pub(super) fn objections(&self) -> impl Iterator<Item = Tag> {
        self.body
            .isolation_reports
            .iter()
            .filter(|it| it.1 == Err(Doubt::Retracting))
            .map(|it| it.0)
    }

    pub fn verify(&self, crypto: &Crypto, roster: &Roster) -> bool {
        let (purpose, digest, signature) = (Purpose::Notice, self.body.digest(), self.signature);
        let author = roster.active(self.body.author);
        author
            .is_some_and(|it| crypto.verify(&Statement { key: it.key, purpose, digest, signature }))
    }
}
