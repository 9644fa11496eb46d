//! The ledger's state as rules 5 kept it, and what that becomes under today's.
//!
//! A fleet that was founded under rules 5 has this form in its genesis file, and in the certified
//! ledger that closed its last epoch of those rules. Every member converts that one ledger, so all
//! begin rules 6 alike. **The conversion is therefore one of the rules**, and depends on nothing else.
//!
//! A part that today's state still has byte for byte is shared with it. Before such a type changes,
//! its old form is copied here. `tests/rules5.rs` holds ledgers that rules 5 wrote, and fails otherwise.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::codec::{self, DecodeError};
use tidewatch_fleet::{Hash, MemberSet, Timestamp};

use crate::forwarded::Forwarded;
use crate::lockouts::Lockouts;
use crate::membership::Membership;
use crate::merkle::Peaks;
use crate::recalls::Recalls;
use crate::repeats::Repeats;
use crate::restoring::Restored;
use crate::spent::Spent;
use crate::watermarks::Watermarks;
use crate::withdrawn::Withdrawn;
use crate::work::{self, Retakes};
use crate::{Offer, Register, Vouches};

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
    recalls: Recalls,
    former_fleets: Vec<Hash>,
    lost: MemberSet,
    restored: Restored,
}

impl From<Work> for work::Work {
    fn from(old: Work) -> work::Work {
        work::Work {
            register: old.register.map(Arc::new),
            lockouts: old.lockouts,
            offers: old.offers,
            spent: old.spent,
            withdrawn: old.withdrawn,
            retakes: old.retakes,
            forwarded: old.forwarded,
            repeats: old.repeats,
            recalls: old.recalls,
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
            has_time_stopped: false,
        })
    }
}

/// Reads what a genesis file of rules 5 holds.
pub(super) fn inheritance(
    bytes: &[u8],
) -> Result<(Peaks, Timestamp, work::Work, Watermarks), DecodeError> {
    let (order, agreed_time, work, watermarks): (_, _, Work, _) = codec::decode(bytes)?;
    Ok((order, agreed_time, work.into(), watermarks))
}
