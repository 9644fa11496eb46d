//! The ledger's state as rules 5 kept it, and what that becomes under today's.
//!
//! A fleet that was founded under rules 5 has this form in its genesis file, and in the certified
//! ledger that closed its last epoch of those rules. Every member converts that one ledger, so all
//! begin rules 6 alike. **The conversion is therefore one of the rules**, and depends on nothing else.
//!
//! A part that today's state still has byte for byte is shared with it. Before such a type changes,
//! its old form is copied here. `tests/rules5.rs` holds ledgers that rules 5 wrote, and fails otherwise.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::codec::{self, DecodeError};
use tidewatch_fleet::{Hash, MemberId, MemberSet, Timestamp};

use crate::lockouts::Stored;
use crate::membership::Membership;
use crate::merkle::Peaks;
use crate::once::forwarded::Forwarded;
use crate::once::repeats::Repeats;
use crate::once::retakes::Retakes;
use crate::once::spent::Spent;
use crate::once::watermarks::Watermarks;
use crate::once::withdrawn::Withdrawn;
use crate::refounding::restoring::Restored;
use crate::work;
use crate::{Crew, Dispatch, Hold, KeyHash, Offer, Owner, Person, Turbine, Vouches};

#[derive(Serialize, Deserialize)]
struct Ledger {
    work: Work,
    fleet: Hash,
    order: Peaks,
    agreed_time: Timestamp,
    membership: Membership,
    vouches: Vouches,
    watermarks: Watermarks,
}

#[derive(Serialize, Deserialize)]
struct Work {
    register: Option<Register>,
    lockouts: Lockouts,
    offers: Vec<Offer>,
    spent: Spent,
    withdrawn: Withdrawn,
    retakes: Retakes,
    forwarded: Forwarded,
    repeats: Repeats,
    recalls: BTreeMap<MemberId, Vec<Recall>>,
    former_fleets: Vec<Hash>,
    lost: MemberSet,
    restored: Restored,
}

#[derive(Serialize, Deserialize)]
struct Register {
    turbines: BTreeMap<String, Turbine>,
    crews: BTreeMap<String, Crew>,
    people: BTreeMap<String, Person>,
    domain: Option<String>,
}

#[derive(Serialize, Deserialize)]
struct Lockouts {
    by_turbine: BTreeMap<String, Lockout>,
    retracted: BTreeSet<String>,
}

#[derive(Serialize, Deserialize)]
struct Lockout {
    id: Hash,
    turbine: String,
    holder: Owner,
    reason: Option<String>,
    since: Timestamp,
    due: Option<Timestamp>,
    dispatch: Option<Dispatch>,
    locks: Vec<(Hash, String, Timestamp)>,
    holds: Vec<Hold>,
    arrivals: u64,
    needs_isolation: bool,
    isolation: Option<(bool, MemberId, Timestamp)>,
    retraction: Option<u64>,
    changed_at: u64,
}

/// What a member had found in the order, of what the ledger had forgotten. One may still be pending, so
/// it must be read, but it does nothing.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Recall {
    Key { key: KeyHash, searched: u64, first: Option<u64> },
    Lockout { id: Hash, turbine: Option<String> },
    Others(Vec<Finding>),
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Finding {
    author: MemberId,
    key: KeyHash,
    searched: u64,
    first: Option<u64>,
}

impl From<Lockout> for crate::Lockout {
    fn from(old: Lockout) -> crate::Lockout {
        let lock = |(id, person, since)| crate::Lock { id, person, since, relieved: None };
        let report = |(isolated, by, said)| crate::Isolation { isolated, by, said, source: None };
        crate::Lockout {
            id: old.id,
            turbine: old.turbine,
            holder: old.holder,
            reason: old.reason,
            since: old.since,
            due: old.due,
            dispatch: old.dispatch,
            locks: old.locks.into_iter().map(lock).collect(),
            holds: old.holds,
            arrivals: old.arrivals,
            needs_isolation: old.needs_isolation,
            isolation: old.isolation.map(report),
            proved_dead: None,
            reported_by: None,
            retraction: old.retraction,
            changed_at: old.changed_at,
        }
    }
}

impl From<Work> for work::Work {
    fn from(old: Work) -> work::Work {
        let register =
            |it: Register| crate::Register::of(it.turbines, it.crews, it.people, it.domain);
        let Lockouts { by_turbine, retracted } = old.lockouts;
        let by_turbine: BTreeMap<_, crate::Lockout> =
            by_turbine.into_iter().map(|(key, it)| (key, it.into())).collect();
        work::Work {
            register: old.register.map(register).map(Arc::new),
            older_grants: by_turbine.values().flat_map(crate::Lockout::grants).collect(),
            lockouts: Stored { by_turbine, retracted, ..Stored::default() }.into(),
            ended_keys: Default::default(),
            settings: Default::default(),
            annex: Default::default(),
            supplement: None,
            safeguards: None,
            offers: old.offers,
            spent: old.spent,
            withdrawn: old.withdrawn,
            retakes: old.retakes,
            forwarded: old.forwarded,
            repeats: old.repeats,
            former_fleets: old.former_fleets,
            lost: old.lost,
            restored: old.restored,
        }
    }
}

impl super::Ledger {
    /// From the bytes that rules 5 certified. Until it is given a head, it is hashed and served as those.
    pub fn from_rules_5(bytes: &[u8]) -> Result<super::Ledger, DecodeError> {
        let old: Ledger = codec::decode(bytes)?;
        let register = old.work.register.as_ref();
        let register_end = register.map_or(0, |it| codec::encoded_len(&Some(it)));
        let (register, rest) = bytes.split_at(register_end);
        Ok(super::Ledger {
            work: old.work.into(),
            fleet: old.fleet,
            order: old.order,
            agreed_time: old.agreed_time,
            membership: old.membership,
            vouches: old.vouches,
            watermarks: old.watermarks,
            under_rules_5: Some(Arc::new([register.into(), rest.into()])),
            time_to_set: None,
            unkept: Default::default(),
        })
    }

    /// While it is hashed as the bytes of rules 5, no hash covers its other fields. So they must be
    /// just what those bytes give.
    pub(crate) fn is_what_it_is_hashed_as(&self) -> bool {
        let gives_it = |bytes: Vec<u8>| Self::from_rules_5(&bytes).is_ok_and(|it| it == *self);
        self.under_rules_5.as_ref().is_none_or(|parts| gives_it(parts.concat()))
    }
}

/// Reads what a genesis file of rules 5 holds.
pub(super) fn inheritance(
    bytes: &[u8],
) -> Result<(Peaks, Timestamp, work::Work, Watermarks), DecodeError> {
    let (order, agreed_time, work, watermarks): (_, _, Work, _) = codec::decode(bytes)?;
    Ok((order, agreed_time, work.into(), watermarks))
}
