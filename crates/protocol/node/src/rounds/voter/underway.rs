//! Which pending proposals are in a payload block that looks set to win, so that later loads can
//! leave them out. It is a forecast, and a wrong one costs a few rounds.

use std::collections::BTreeSet;

use tidewatch_fleet::{MemberSet, Round};
use tidewatch_ledger::Origin;
use tidewatch_order::{Checked, Count, Order, PayloadBlock, Role, RoundBlock, View};

use super::ProposalWindow;
use crate::Payload;
use crate::agreement::payload::FreshnessNonce;
use crate::pool::Pool;

/// An election that is still open so far below the frontier is not to be relied on.
const ELECTION_ROUNDS: Round = 6;

#[derive(Default)]
pub(crate) struct Underway {
    /// A winner has handed these to the ledger, and they are pending all the same.
    left: BTreeSet<Origin>,
}

/// Of the proposals in the pool.
#[derive(Default)]
pub(super) struct Forecast {
    /// A quorum cites their payload block.
    pub sure: BTreeSet<Origin>,
    /// Their payload block has yet to be cited.
    pub likely: BTreeSet<Origin>,
    /// Those of the likely that are in proposal blocks. Few proposal blocks lose, and one that does
    /// is soon seen to.
    pub proposed: BTreeSet<Origin>,
}

impl Underway {
    /// To be called once in each round.
    pub fn follow(&mut self, view: &View<Payload>, order: &Order, pool: &Pool) {
        self.left.retain(|&origin| pool.proposal(origin).is_some());
        let round = order.last_head();
        let is_elected = |it: &Checked<PayloadBlock<Payload>>| {
            view.verdict(Count::first(round), it.slot) == Some(Some(it.hash()))
        };
        self.left.extend(winners(view, round, is_elected).flat_map(|it| pending_in(it, pool)));
    }

    pub fn was_left(&self, origin: Origin) -> bool {
        self.left.contains(&origin)
    }
}

impl Forecast {
    /// For the rounds before `round`.
    pub fn of(
        view: &View<Payload>,
        order: &Order,
        (pool, proposal_window): (&Pool, &ProposalWindow),
        round: Round,
    ) -> Forecast {
        let mut forecast = Forecast::default();
        for round in order.open_round().max(view.frontier().saturating_sub(ELECTION_ROUNDS))..round
        {
            let is_counted = view.has_quorum(round + 1);
            let may_win = |it: &Checked<PayloadBlock<Payload>>| match is_counted {
                true => is_cited(view, it),
                false => {
                    it.slot.role == Role::CandidateBlock
                        || proposal_window.is_open(it.height) && !came_late(view, it)
                }
            };
            for payload_block in winners(view, round, may_win) {
                let known = if is_counted { &mut forecast.sure } else { &mut forecast.likely };
                known.extend(pending_in(payload_block, pool));
                if !is_counted && payload_block.slot.role == Role::ProposalBlock {
                    // A liar could carry others' proposals, and see to it that it lost.
                    let own = pending_in(payload_block, pool)
                        .filter(|it| it.author == payload_block.slot.author);
                    forecast.proposed.extend(own);
                }
            }
        }
        forecast
    }
}

/// Those in a load that a quorum has lately cited, which is all that a nonce needs.
pub(super) fn nonces(view: &View<Payload>) -> BTreeSet<FreshnessNonce> {
    let mut nonces = BTreeSet::new();
    for round in view.frontier().saturating_sub(4)..view.frontier() {
        let lists = view.lists(round).filter(|list| {
            is_of_a_quorum(view, round + 2, |round_block| round_block.list == Some(list.citation()))
        });
        let payload_blocks = view.payload_blocks(round).filter(|it| is_cited(view, it));
        let loads = lists.map(|it| &it.load).chain(payload_blocks.map(|it| &it.load));
        nonces.extend(loads.flat_map(|load| &load.nonces));
    }
    nonces
}

/// Those in the other loads than those of `round` that a quorum may yet cite.
pub(super) fn nonces_underway(view: &View<Payload>, round: Round) -> BTreeSet<FreshnessNonce> {
    let rounds = |back| view.frontier().saturating_sub(back)..=view.frontier() + 2;
    let lists = rounds(2).filter(|&it| it != round).flat_map(|it| view.lists(it));
    let payload_blocks = rounds(1).filter(|&it| it != round).flat_map(|it| view.payload_blocks(it));
    let loads = lists.map(|it| &it.load).chain(payload_blocks.map(|it| &it.load));
    loads.flat_map(|load| &load.nonces).copied().collect()
}

fn is_cited(view: &View<Payload>, payload_block: &Checked<PayloadBlock<Payload>>) -> bool {
    let cites = |round_block: &RoundBlock| {
        round_block.payload_blocks.contains(&(payload_block.slot, payload_block.hash()))
    };
    is_of_a_quorum(view, payload_block.height.round + 1, cites)
}

/// Whether the first round blocks that could have cited it, this node's among them, did not.
fn came_late(view: &View<Payload>, payload_block: &Checked<PayloadBlock<Payload>>) -> bool {
    let mut round_blocks = view.round_blocks(payload_block.height.round + 1).peekable();
    round_blocks.peek().is_some()
        && round_blocks.all(|(_, round_block, _)| {
            !round_block.payload_blocks.contains(&(payload_block.slot, payload_block.hash()))
        })
}

fn is_of_a_quorum(view: &View<Payload>, round: Round, is_so: impl Fn(&RoundBlock) -> bool) -> bool {
    let such = view.round_blocks(round).filter(|(_, round_block, _)| is_so(round_block));
    view.is_quorum(&such.fold(MemberSet::new(), |all, (.., signers)| all.union(signers)))
}

/// A round's proposal blocks that win, and the best of its candidate blocks that do.
fn winners(
    view: &View<Payload>,
    round: Round,
    wins: impl Fn(&Checked<PayloadBlock<Payload>>) -> bool,
) -> std::vec::IntoIter<&Checked<PayloadBlock<Payload>>> {
    let (mut proposal_blocks, candidate_blocks): (Vec<_>, Vec<_>) = view
        .payload_blocks(round)
        .filter(|it| wins(it))
        .partition(|it| it.slot.role == Role::ProposalBlock);
    let rank = |it: &&Checked<PayloadBlock<Payload>>| {
        view.candidates(round).iter().position(|&author| author == it.slot.author)
    };
    proposal_blocks.extend(candidate_blocks.into_iter().min_by_key(rank));
    proposal_blocks.into_iter()
}

/// A forgery under the same origin orders nothing, and must not keep the real one out.
fn pending_in<'a>(
    payload_block: &'a PayloadBlock<Payload>,
    pool: &'a Pool,
) -> impl Iterator<Item = Origin> {
    let ordered = payload_block.load.proposals.iter();
    let ordered = ordered
        .filter(|it| payload_block.slot.role == Role::CandidateBlock || it.fits_a_proposal_block());
    ordered.filter(|it| pool.holds(it)).map(|it| it.claimed_origin())
}
