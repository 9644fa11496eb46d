//! Proposals that outlive the key that signed them.
//!
//! A node that is given a new key signs its pending proposals again. One whose disk was lost can't,
//! though other members may hold them. Such a member *forwards* each, inside a proposal of its own,
//! and the order judges it.
//!
//! Nothing shows when a key signed, so a thief of the retired key and one liar can forward whatever
//! they like. Therefore only what makes people safer can be granted, and the rest is refused. And it
//! is remembered by its id, since to spend its origin would let them silence the member's new key.
//!
//! Nobody takes a former member's proposals from a neighbour, so their holder forwards those too.
//! They are under its present key, and are judged just as if an event had carried them. Those of a
//! member that a refounding gave up were signed for the fleet before, and that will do. So it will for a
//! survivor's guard, which the refounding left out: its author may be long in coming. And so it will
//! for a dispatch that is restored (see `restoring`).

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Crypto, Hash, MemberId, PublicKey, Roster, Standing};

use crate::edition::Edition;
use crate::once::watermarks::began_after;
use crate::{Decision, Enclosed, Proposal};

/// No id can be forgotten. So each member has this many forwards in its life, and each retired key as
/// many again that only its own signatures can use up. It is all that one node can have pending.
const FORWARDED_MAX: usize = 1024;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Forward {
    pub proposal: Enclosed,
    /// Which of its author's keys signed it.
    pub key: PublicKey,
}

impl Forward {
    /// `None` for what a node proposes unasked, which nobody is waiting for.
    pub fn of(proposal: &Proposal, key: PublicKey) -> Option<Forward> {
        match proposal.decision() {
            Decision::Forward(forward) => Some(Forward::clone(forward)),
            it if it.is_unasked() => None,
            _ => Some(Forward { proposal: Enclosed::of(proposal), key }),
        }
    }

    /// What it encloses, if that is signed by a key of its author which can propose no more, or is
    /// a guard that was signed for a former fleet.
    pub fn open(
        &self,
        crypto: &Crypto,
        roster: &Roster,
        former_fleets: &[Hash],
    ) -> Option<Proposal> {
        self.open_in(Some(crypto), roster, former_fleets, Decision::is_guard)
    }

    /// What it encloses, if that makes a grant and ends none, and was signed for a former fleet.
    pub fn open_restored(&self, roster: &Roster, former_fleets: &[Hash]) -> Option<Proposal> {
        use Decision::{Dispatch, LockOn, Lockout, LockoutGroup};
        let only_adds = |it: &Decision| {
            matches!(it, Lockout { .. } | LockoutGroup { .. } | Dispatch { .. } | LockOn { .. })
        };
        self.open_in(None, roster, former_fleets, only_adds).filter(|it| only_adds(it.decision()))
    }

    fn open_in(
        &self,
        present: Option<&Crypto>,
        roster: &Roster,
        former_fleets: &[Hash],
        is_owed: fn(&Decision) -> bool,
    ) -> Option<Proposal> {
        let edition = Edition::of(roster);
        let proposal =
            self.proposal.open_under(edition).filter(|it| !it.decision().is_unasked())?;
        let author = roster.get(proposal.author())?;
        let is_retired = author.former_keys.contains(&self.key)
            || (author.key == self.key && author.standing != Standing::Active);
        // Only a thief names what a later key began. It may have had its verdict under other marks.
        let is_later = |it: &Proposal| {
            it.author() == proposal.author() && began_after(it.origin().start, author, self.key)
        };
        let is_forged = is_later(&proposal)
            || matches!(proposal.decision(), Decision::Withdraw(it) if it.open_under(edition).is_some_and(|it| is_later(&it)));
        let is_owed = author.key == self.key && is_owed(proposal.decision());
        let former = former_fleets.iter().filter(|_| is_retired || is_owed);
        let present = present.filter(|_| is_retired).cloned();
        let mut fleets = present.into_iter().chain(former.map(|&fleet| Crypto::new(fleet)));
        (!is_forged && fleets.any(|it| proposal.is_by(&it, self.key))).then_some(proposal)
    }
}

/// The ids that have had their verdict in this way.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Forwarded {
    by_author: BTreeMap<MemberId, BTreeSet<Hash>>,
    /// How many each member has brought, under each key.
    counts: BTreeMap<MemberId, BTreeMap<PublicKey, usize>>,
}

impl Forwarded {
    pub fn contains(&self, proposal: &Proposal) -> bool {
        self.by_author.get(&proposal.author()).is_some_and(|ids| ids.contains(&proposal.id()))
    }

    pub fn has_room(&self, via: MemberId, key: PublicKey) -> bool {
        let Some(own) = self.counts.get(&via) else { return true };
        let under_key = self.counts.values().filter_map(|it| it.get(&key));
        own.get(&key).is_none_or(|&count| count < FORWARDED_MAX)
            && (own.values().sum::<usize>() < FORWARDED_MAX
                || under_key.sum::<usize>() < FORWARDED_MAX)
    }

    pub fn insert(&mut self, proposal: &Proposal, (via, key): (MemberId, PublicKey)) {
        self.by_author.entry(proposal.author()).or_default().insert(proposal.id());
        *self.counts.entry(via).or_default().entry(key).or_default() += 1;
    }
}
