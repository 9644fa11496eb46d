//! How many branches of forks a view takes.
//!
//! A place holds [`BRANCHES_MAX`] variants. Beyond that each voter has an account for the branches that
//! its events rest on, and a stall widens the accounts. Liars could fill those however wide they grew, and
//! have honest members build on all of it. So no event is taken that *rests on its own bomb*: on more than
//! [`OWN_BRANCHES_MAX`] variants of one of its author's places. A tree of branches then grows only with
//! fresh forkers, and the widening has an end.

use std::collections::{BTreeMap, BTreeSet};

use tidewatch_fleet::{Hash, MemberId, MemberSet, Round};

use crate::layer::{Layer, Listed};
use crate::{PAYLOAD_BLOCK_REACH, Parents, View};

/// Of one author, kind and round, unasked. Two prove the fork, and more show nothing new.
pub const BRANCHES_MAX: usize = 2;
/// Small, since all other accounts grow with it. But a quorum may need forkers while a member returns.
pub(crate) const FORKERS_ACCOUNT: usize = 8;
/// Of one place, under an event of the same author: as many as it can have a node take by itself.
const OWN_BRANCHES_MAX: usize = BRANCHES_MAX + FORKERS_ACCOUNT;

/// On whose account a branch beyond [`BRANCHES_MAX`] is taken.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Leave {
    Unasked,
    /// An event that this voter signed rests on it, or cites it as a winner.
    Of(MemberId),
    /// For replaying this node's own log, in which everything once had room.
    Always,
}

/// By round, those with more than [`OWN_BRANCHES_MAX`] variants of a place there.
pub(crate) type Bombs = Vec<(Round, MemberSet)>;

impl<P> View<P> {
    /// About doubles every account, unless they hold all that an honest event can rest on. It is for a
    /// node that has long been unable to go on, and is refusing events as [`Unfit::Crowded`](crate::Unfit::Crowded).
    pub fn widen(&mut self) {
        if self.forkers_account < self.enough_against(self.forkers.len()) {
            self.forkers_account = self.forkers_account.saturating_mul(2);
        }
    }

    /// For each voter, the most branches of a round that honest events rest on. `docs/design/safety.md` has the count.
    fn enough_against(&self, forkers: usize) -> usize {
        let rounds = (self.frontier() - self.floor() + PAYLOAD_BLOCK_REACH) as usize;
        (12 * rounds * forkers).saturating_pow(forkers as u32).saturating_mul(7)
    }

    /// That of whichever of the `sponsors` has most room left in the round.
    pub fn best_leave(&self, round: Round, sponsors: &MemberSet) -> Leave {
        sponsors.iter().max_by_key(|&it| self.room_of(round, it)).map_or(Leave::Unasked, Leave::Of)
    }

    pub(crate) fn has_room(&self, round: Round, leave: Leave, branches: usize) -> bool {
        match leave {
            Leave::Unasked => branches == 0,
            Leave::Of(sponsor) => branches <= self.room_of(round, sponsor),
            Leave::Always => true,
        }
    }

    pub(crate) fn charged(&mut self, round: Round, leave: Leave, branches: usize) -> &mut Layer<P> {
        let layer = self.layer_mut(round);
        layer.beyond += branches;
        if let (Leave::Of(sponsor), 1..) = (leave, branches) {
            *layer.sponsored.entry(sponsor).or_default() += branches;
        }
        layer
    }

    /// One forker's branches make chains and no tree, whatever its accomplices cite. So until there is
    /// a second, the others have room for all that they could rest on.
    fn room_of(&self, round: Round, sponsor: MemberId) -> usize {
        let of_each = match self.forkers.len() {
            ..=1 => self.enough_against(1),
            _ => self.forkers_account.saturating_add(2 * BRANCHES_MAX),
        };
        let account = match self.forkers.contains(sponsor) {
            _ if !self.voters().contains(sponsor) => 0,
            true => self.forkers_account,
            false => of_each.saturating_mul(self.voters().len()),
        };
        let spent = self.layers.get(&round).and_then(|it| it.sponsored.get(&sponsor));
        account.saturating_sub(spent.copied().unwrap_or(0))
    }

    /// Those who may not rest on this list.
    pub(crate) fn bombers_under(&self, listed: &Listed<P>, leave: Leave) -> MemberSet {
        let held = listed.bombs.iter().filter(|it| it.0 >= self.floor() && leave != Leave::Always);
        held.fold(MemberSet::new(), |all, (_, bombers)| all.union(bombers))
    }

    /// Among these round blocks, which must be here, and all that they rest on.
    pub(crate) fn bombs_under(&self, mut round: Round, parents: &Parents) -> Bombs {
        let mut bombs = Bombs::new();
        let mut held = self.layers.range(self.floor()..);
        let Some((&lowest, _)) = held.find(|it| it.1.beyond + BRANCHES_MAX > OWN_BRANCHES_MAX)
        else {
            return bombs;
        };
        let mut round_blocks = BTreeMap::<Hash, MemberSet>::from_iter(parents.0.iter().cloned());
        while round >= lowest + 2 && !round_blocks.is_empty() {
            let bodies = &self.layers[&round].bodies;
            let cited = std::mem::take(&mut round_blocks)
                .into_keys()
                .filter_map(|it| bodies[&it].round_block.list);
            let lists = BTreeSet::from_iter(cited);
            round -= 2;
            for listed in lists.iter().filter_map(|&it| self.listed(round, it)) {
                for (hash, named) in &listed.parents.0 {
                    let signers = round_blocks.entry(*hash).or_default();
                    *signers = signers.union(named);
                }
            }
            let listers = lists.iter().map(|it| MemberSet::from_iter([it.author]));
            let bombers = in_too_many(round_blocks.values().cloned()).union(&in_too_many(listers));
            bombs.extend((!bombers.is_empty()).then_some((round, bombers)));
        }
        bombs
    }
}

/// Those who are in more than [`OWN_BRANCHES_MAX`] of the sets.
fn in_too_many(sets: impl Iterator<Item = MemberSet>) -> MemberSet {
    let mut in_more_than = [const { MemberSet::new() }; OWN_BRANCHES_MAX + 1];
    for mut carried in sets {
        for counted in &mut in_more_than {
            (*counted, carried) = (counted.union(&carried), counted.intersection(&carried));
        }
    }
    std::mem::take(&mut in_more_than[OWN_BRANCHES_MAX])
}
