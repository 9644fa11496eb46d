//! Which of a retired key's observed snapshots still count.
//!
//! A key is *retired* when its member is removed or expelled, or given another. What it signed
//! before must stay, even if only one dark vessel holds it. What it signs afterwards must not get
//! in. But nothing in a snapshot shows when it was signed, and a vessel that returns with one looks
//! just like an accomplice that has only now been handed it.
//!
//! So each member has one *say* for each retirement, in which it *vouches* for the snapshots that it
//! holds, and only those count. An honest member needs no more, and an accomplice gets no more.
//!
//! Only the key's own member may need more. Put back to before its change of key, it saves under the
//! old one until it hears. Further says give it no new power, since it can write what it likes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{HalfHash, Hash, MemberId, MemberSet, Roster};

/// As many as a node keeps of one author.
pub const VOUCHED_SNAPSHOTS_MAX: usize = 8;
/// One for each time that a member is put back. The bound is for the ledger's size.
pub const OWN_SAYS_MAX: u8 = 16;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Vouch {
    pub member: MemberId,
    /// How many of its keys had been retired, so that a late vouch can't use up the next say.
    pub retired_keys: usize,
    pub snapshots: Vec<Hash>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vouches {
    snapshots: Arc<BTreeSet<(MemberId, HalfHash)>>,
    says: BTreeMap<MemberId, Says>,
}

/// Those that were had since a member came to have so many retired keys.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Says {
    retired_keys: usize,
    others: MemberSet,
    own: u8,
}

impl Vouches {
    /// With their authors.
    pub fn snapshots(&self) -> &Arc<BTreeSet<(MemberId, HalfHash)>> {
        &self.snapshots
    }

    /// Whether `voucher` has had its say since `member` came to have so many `retired_keys`.
    pub fn has_had_say(&self, voucher: MemberId, member: MemberId, retired_keys: usize) -> bool {
        let says = self.says.get(&member).filter(|it| it.retired_keys == retired_keys);
        says.is_some_and(|it| match voucher == member {
            true => it.own >= OWN_SAYS_MAX,
            false => it.others.contains(voucher),
        })
    }

    /// The other members that have vouched for `member` since its last retirement.
    pub fn vouchers(&self, member: MemberId) -> MemberSet {
        self.says.get(&member).map(|it| it.others.clone()).unwrap_or_default()
    }

    pub(crate) fn hear(&mut self, voucher: MemberId, vouch: Vouch, roster: &Roster) {
        let Vouch { member, retired_keys, snapshots } = vouch;
        if retired_keys == 0
            || roster.get(member).is_none_or(|it| it.retired_keys() != retired_keys)
            || self.has_had_say(voucher, member, retired_keys)
        {
            return;
        }
        let says = self.says.entry(member).or_default();
        if says.retired_keys != retired_keys {
            *says = Says { retired_keys, ..Says::default() };
        }
        match voucher == member {
            true => says.own += 1,
            false => _ = says.others.insert(voucher),
        }
        Arc::make_mut(&mut self.snapshots)
            .extend(snapshots.into_iter().map(|it| (member, it.half())));
    }
}
