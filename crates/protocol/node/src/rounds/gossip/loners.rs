//! Members who keep signing bodies that hardly anyone else does, or that leave out a candidate
//! block which most cite.
//!
//! Each body adds to every check of an aggregate that has it, and an aggregate can't be split. So a
//! third of a large fleet could make each check ten times as dear, with no lie that convicts them.
//! And a list that names those who shun a candidate block may elect nothing, in whatever packs they
//! sign. When such *loners* are many, relays add their round blocks up apart, and a node sets those
//! aggregates aside. It takes what a quorum or another's list needs of them, and checks the rest
//! once, when the round is over. It cites none of their payload blocks, and the next in rank list
//! and stand in their place.
//!
//! This delays only what a network might have delayed. A member that is stuck sets nothing aside.

use std::time::Duration;

use tidewatch_fleet::{Height, MemberSet};
use tidewatch_order::{Signatures, Unfit, View};

use super::admitting::ELECTION_ROUNDS;
use super::aggregates::{BODIES_PER_CHECK, has_honest_member};
use super::{Gossip, Inbox};
use crate::Payload;

/// A body is rare if no more than one voter in so many signs it. Liars who share more widely have few between them.
const RARE_ONE_IN: usize = 100;
/// A large fleet always has dozens of members that are slow enough to seem loners. They do no harm unless
/// they have brought many bodies in the last few rounds, or are so large a pack as to sway an election.
const JUDGED_ROUNDS: usize = 6;
const PACK_ONE_IN: usize = 6;
/// In a large fleet. With a third of 2,000 links faded, up to one voter in seven shunned a candidate
/// block, and a round had a body for every 35 voters.
const SHUNNERS_ONE_IN: usize = 5;
const VOTERS_PER_HARMFUL_BODY: usize = 12;
/// Longer than it takes to check what was set aside.
const REMEMBERED_ROUNDS: usize = 32;

/// Those of whose last four round blocks at least one was odd, at least two, and so on. `rounds`
/// are newest first, and a body is rare if it has no more than `signers_max` signers.
fn alone_in<'a>(
    rounds: impl Iterator<Item = (Height, &'a Signatures)>,
    signers_max: usize,
    view: &View<Payload>,
) -> [MemberSet; 4] {
    let (mut seen, mut alone) = <([MemberSet; 4], [MemberSet; 4])>::default();
    for (height, round) in rounds {
        let mut odd = view.shunners(height);
        let rare = round.parts().filter(|(_, signers)| signers.len() <= signers_max);
        rare.for_each(|(_, signers)| odd.insert_all(signers));
        count(&mut alone, odd.difference(&seen[3]));
        count(&mut seen, round.authors().clone());
    }
    alone
}

/// `counted` are those who have been counted at least once, at least twice, and so on.
fn count(counted: &mut [MemberSet], mut members: MemberSet) {
    for so_often in counted {
        (*so_often, members) = (so_often.union(&members), so_often.intersection(&members));
    }
}

impl Gossip {
    /// Its proposal blocks would not be passed on.
    pub fn is_loner(&self) -> bool {
        self.loners.contains(self.me)
    }

    pub fn loners(&self) -> &MemberSet {
        &self.loners
    }

    /// Those whom this member's conduct passes over, as listers and as candidates.
    pub(super) fn passed_over(&self, view: &View<Payload>) -> MemberSet {
        if self.is_stuck { view.forkers().clone() } else { view.forkers().union(&self.loners) }
    }

    /// To be called when the frontier has moved.
    pub(super) fn review_loners(&mut self, view: &View<Payload>) {
        let frontier = view.frontier();
        let recent = self.rounds.range(..view.at(frontier)).rev().take(REMEMBERED_ROUNDS);
        let recent = recent.map(|(&height, inbox)| (height, &inbox.aggregates.signatures));
        let voters = view.voters().len();
        let [_, twice, thrice, always] =
            alone_in(recent.clone(), voters.div_ceil(RARE_ONE_IN), view);
        // Honest members are sometimes alone too, and the rest should be a quorum.
        let loners =
            [twice, thrice].into_iter().find(|it| !has_honest_member(it, view)).unwrap_or(always);
        // In a large fleet a fade alone gives a quarter of the members rare bodies. The quorum needs
        // those members, so only shunners count as a pack there, and the bar for bodies is higher.
        let (is_pack, bodies_max) = match view.is_large() {
            true => {
                let shunners = alone_in(recent.clone(), 0, view)[1].len();
                (shunners * SHUNNERS_ONE_IN >= voters, voters / VOTERS_PER_HARMFUL_BODY)
            }
            false => (loners.len() * PACK_ONE_IN >= voters, BODIES_PER_CHECK),
        };
        let mut last = recent.take(JUDGED_ROUNDS);
        let do_harm = is_pack || last.any(|(_, it)| it.parts().count() >= bodies_max);
        // Any more than half are the weather's doing, and every round would need them.
        let are_many = do_harm && (BODIES_PER_CHECK..voters / 2).contains(&loners.len());
        self.loners = if are_many { loners } else { MemberSet::new() };
        for round in (frontier..=frontier + 1).filter(|_| are_many) {
            self.rounds
                .entry(view.at(round))
                .or_default()
                .aggregates
                .set_aside(self.loners.clone());
        }
    }

    /// Those for whose lists and payload blocks nothing is checked or fetched, unless others'
    /// events rest on them.
    pub(super) fn unheeded(&self, now: Duration, view: &View<Payload>) -> MemberSet {
        let lacks_list = now > self.reached.1 + self.timing.stretch()
            && view.lists(view.frontier().saturating_sub(2)).next().is_none();
        if self.is_stuck || lacks_list { MemberSet::new() } else { self.loners.clone() }
    }

    /// Takes back those of a round's loners whose round blocks are needed.
    pub(super) fn recall(&mut self, (now, height): (Duration, Height), view: &View<Payload>) {
        let unheeded = self.unheeded(now, view);
        let Some(Inbox { aggregates, solos }) = self.rounds.get_mut(&height) else { return };
        let Some(since) = aggregates.aside_since() else { return };
        let mut needs_all = self.is_stuck
            || height < view.at(view.frontier().saturating_sub(ELECTION_ROUNDS))
            || now > since + self.timing.answer() * 8;
        let mut needed = MemberSet::new();
        for ((place, _), waiting) in &solos.waiting {
            match &waiting.unfit {
                _ if unheeded.contains(place.author()) && waiting.sponsors.is_empty() => {}
                Some(Unfit::NeedsRoundBlocks(members)) => needed = needed.union(members),
                Some(Unfit::NeedsBranches(_) | Unfit::NeedsSpelling) => needs_all = true,
                _ => {}
            }
        }
        let quiet_at = aggregates.quiet_at(self.timing).filter(|&at| now >= at);
        if let Some(quiet_at) = quiet_at.filter(|_| !view.has_quorum(height.round)) {
            // What seemed likely to make a quorum has not.
            needs_all |= now > quiet_at + self.timing.stretch();
            let unchecked = aggregates.claimed.difference(aggregates.signatures.authors());
            let mut likely = aggregates.fitting(view).union(&unchecked);
            for loner in aggregates.fit_aside(view).iter() {
                if !view.is_quorum(&likely) && likely.insert(loner) {
                    needed.insert(loner);
                }
            }
        }
        if needs_all {
            aggregates.set_aside(MemberSet::new());
        } else if needed.overlap(aggregates.loners()) > 0 {
            aggregates.set_aside(aggregates.loners().difference(&needed));
        }
    }
}
