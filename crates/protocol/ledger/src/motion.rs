//! What only the stewards may decide.
//!
//! A motion is drafted anywhere, approved offline by each steward in any order, and proposed by
//! the one member that it names. If anyone could bring it, a liar could copy it out of its pool,
//! and the stewards would watch their own copy being refused while the liar's took effect. It
//! lapses at a time that it names, and the ledger remembers it until then, so it has one verdict.
//! No member key counts, so captured nodes can't vote in their friends.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{
    Crypto, Hash, PublicKey, PublicKeys, Purpose, Rules, SecretKey, Signature, Statement, Stewards,
    Timestamp, read_address,
};

use crate::proposal::check_reason;
use crate::{Amendment, Invalid, Lockout, Refusal};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Act {
    Admit {
        member: String,
        keys: Box<PublicKeys>,
        weight: u32,
        #[serde(default, deserialize_with = "read_address")]
        address: Option<SocketAddr>,
    },
    Remove {
        member: String,
    },
    Weight {
        member: String,
        weight: u32,
    },
    Address {
        member: String,
        #[serde(default, deserialize_with = "read_address")]
        address: Option<SocketAddr>,
    },
    Rotate {
        member: String,
        keys: Box<PublicKeys>,
        /// The stewards' word that the old key is in other hands, and so may convict nobody.
        stolen: bool,
    },
    /// Takes back a removed or expelled member, under a new key.
    Readmit {
        member: String,
        keys: Box<PublicKeys>,
        weight: u32,
    },
    Stewards(Stewards),
    /// Brings in newer rules, from the next epoch on.
    Rules {
        version: Rules,
    },
    /// Gives a live lockout or dispatch to a member's tokens or, with a register, to a person.
    Handover {
        grant: Grant,
        to: String,
    },
    /// Releases a lockout or clears a dispatch in its owner's place.
    Override {
        grant: Grant,
    },
    /// It may also give people keys, and so is the way back if the controllers have none.
    Register(Box<Amendment>),
    /// Sets the agreed time, and has the voters go by their clocks afresh.
    SetTime {
        to: Timestamp,
    },
}

/// A lockout or a dispatch, as the stewards are shown it. If it is not so, the motion is refused.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Grant {
    pub id: Hash,
    pub is_dispatch: bool,
    /// The crew and the people are then those that it stands for.
    pub is_hold: bool,
    pub turbine: String,
    pub crew: Option<String>,
    /// Those with a lock on.
    pub people: Vec<String>,
}

impl Grant {
    pub fn of(lockout: &Lockout, id: Hash) -> Grant {
        let (aboard, turbine) = (lockout.aboard(), lockout.turbine.clone());
        if let Some(hold) = lockout.holds.iter().find(|hold| hold.id == id) {
            let (crew, people) = (hold.crew().cloned(), Vec::from_iter(hold.person().cloned()));
            return Grant { id, is_dispatch: false, is_hold: true, turbine, crew, people };
        }
        Grant {
            id,
            is_dispatch: id != lockout.id,
            is_hold: false,
            turbine,
            crew: aboard.crew,
            people: aboard.people,
        }
    }
}

impl Act {
    /// The keys that it brings into the roster.
    pub fn keys(&self) -> Option<&PublicKeys> {
        match self {
            Act::Admit { keys, .. } | Act::Rotate { keys, .. } | Act::Readmit { keys, .. } => {
                Some(keys)
            }
            _ => None,
        }
    }

    pub fn kind(&self) -> &'static str {
        match self {
            Act::Admit { .. } => "admit",
            Act::Remove { .. } => "remove",
            Act::Weight { .. } => "weight",
            Act::Address { .. } => "address",
            Act::Rotate { .. } => "rotate",
            Act::Readmit { .. } => "readmit",
            Act::Stewards(_) => "stewards",
            Act::Rules { .. } => "rules",
            Act::Handover { .. } => "handover",
            Act::Override { .. } => "override",
            Act::Register(_) => "register",
            Act::SetTime { .. } => "set_time",
        }
    }

    pub fn grant(&self) -> Option<&Grant> {
        match self {
            Act::Handover { grant, .. } | Act::Override { grant } => Some(grant),
            _ => None,
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Motion {
    pub act: Act,
    /// The member that is to propose it.
    pub via: String,
    pub reason: Option<String>,
    /// By agreed time. It also tells two motions for the same act apart.
    pub lapses: Timestamp,
}

impl Motion {
    pub fn hash(&self) -> Hash {
        Hash::of("motion", self)
    }

    /// One that sets the time can't be held to that time.
    pub fn lapses_at(&self) -> Option<Timestamp> {
        (!matches!(self.act, Act::SetTime { .. })).then_some(self.lapses)
    }

    pub fn validate(&self) -> Result<(), Invalid> {
        let needs_reason = matches!(self.act, Act::Handover { .. } | Act::Override { .. });
        if needs_reason && self.reason.as_deref().is_none_or(|reason| reason.trim().is_empty()) {
            return Err(Invalid::NoReason);
        }
        check_reason(self.reason.as_deref())
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Approval {
    pub steward: PublicKey,
    pub signature: Signature,
}

impl Approval {
    pub fn sign(crypto: &Crypto, steward: &SecretKey, digest: Hash) -> Approval {
        let signature = crypto.sign(steward, Purpose::Approval, digest);
        Approval { steward: steward.public(), signature }
    }

    /// Checks that enough different stewards signed `digest`.
    pub fn suffice(
        approvals: &[Approval],
        crypto: &Crypto,
        stewards: &Stewards,
        digest: Hash,
    ) -> Result<(), Refusal> {
        let has_approved = |&&key: &&PublicKey| {
            let approval = approvals.iter().find(|approval| approval.steward == key);
            approval.is_some_and(|&Approval { signature, .. }| {
                crypto.verify(&Statement { key, purpose: Purpose::Approval, digest, signature })
            })
        };
        let needed = stewards.needed;
        let approvals = stewards.keys.iter().filter(has_approved).take(needed.into()).count() as u8;
        if approvals == needed { Ok(()) } else { Err(Refusal::NotApproved { approvals, needed }) }
    }
}

/// A motion with the approvals that it has gathered.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Approved {
    pub motion: Motion,
    pub approvals: Vec<Approval>,
}

impl Approved {
    pub fn by<'a>(
        crypto: &Crypto,
        motion: Motion,
        stewards: impl IntoIterator<Item = &'a SecretKey>,
    ) -> Approved {
        let approve = |steward| Approval::sign(crypto, steward, motion.hash());
        Approved { approvals: stewards.into_iter().map(approve).collect(), motion }
    }
}
