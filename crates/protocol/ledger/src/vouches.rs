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
/// An honest fleet adds a few for each change of key. Past this many, in some 2 MB, a member adds only
/// its share of each other member's. Each has a share of its own, or liars could use up what an honest
/// voucher needs for an honest author, by handing it branches of theirs.
const CROWDED: usize = 131_072;
const SHARE: usize = 2 * VOUCHED_SNAPSHOTS_MAX;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Vouch {
    pub member: MemberId,
    /// How many of its keys had been retired, so that a late vouch can't use up the next say.
    pub retired_keys: usize,
    pub snapshots: Vec<Hash>,
}

/// By voucher and author, how many snapshots have been added since they were crowded.
pub(crate) type Shares = BTreeMap<MemberId, BTreeMap<MemberId, usize>>;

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

    /// Rules 6 have no `shares`.
    pub(crate) fn hear(
        &mut self,
        voucher: MemberId,
        vouch: Vouch,
        roster: &Roster,
        shares: Option<&mut Shares>,
    ) {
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
        let mut new = Vec::from_iter(snapshots.into_iter().map(|it| (member, it.half())));
        new.retain(|it| !self.snapshots.contains(it));
        if let Some(shares) =
            shares.filter(|_| self.snapshots.len() >= CROWDED && voucher != member)
        {
            let used = shares.entry(voucher).or_default().entry(member).or_default();
            new.truncate(SHARE.saturating_sub(*used));
            *used += new.len();
        }
        Arc::make_mut(&mut self.snapshots).extend(new);
    }
}
