//! Which pending proposals are in cargo that looks set to win, so that later loads can leave them out.
//! It is a forecast, and a wrong one costs a few rounds.

use std::collections::BTreeSet;

use tidewatch_fleet::{MemberSet, Round};
use tidewatch_ledger::Origin;
use tidewatch_order::{Beat, Cargo, Checked, Count, Order, Role, View};

use super::Bidding;
use crate::Payload;
use crate::agreement::payload::Marker;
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
    /// A quorum cites their cargo.
    pub sure: BTreeSet<Origin>,
    /// Their cargo has yet to be cited.
    pub likely: BTreeSet<Origin>,
    /// Those of the likely that are in bids. Few bids lose, and one that does is soon seen to.
    pub bidden: BTreeSet<Origin>,
}

impl Underway {
    /// To be called once in each round.
    pub fn follow(&mut self, view: &View<Payload>, order: &Order, pool: &Pool) {
        self.left.retain(|&origin| pool.proposal(origin).is_some());
        let round = order.last_head();
        let is_elected = |it: &Checked<Cargo<Payload>>| {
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
        (pool, bidding): (&Pool, &Bidding),
        round: Round,
    ) -> Forecast {
        let mut forecast = Forecast::default();
        for round in order.open_round().max(view.frontier().saturating_sub(ELECTION_ROUNDS))..round
        {
            let is_counted = view.has_quorum(round + 1);
            let may_win = |it: &Checked<Cargo<Payload>>| match is_counted {
                true => is_cited(view, it),
                false => {
                    it.slot.role == Role::Candidacy
                        || bidding.is_open(it.height) && !came_late(view, it)
                }
            };
            for cargo in winners(view, round, may_win) {
                let known = if is_counted { &mut forecast.sure } else { &mut forecast.likely };
                known.extend(pending_in(cargo, pool));
                if !is_counted && cargo.slot.role == Role::Bid {
                    // A liar could bid for others' proposals, and see to it that it lost.
                    let own = pending_in(cargo, pool).filter(|it| it.author == cargo.slot.author);
                    forecast.bidden.extend(own);
                }
            }
        }
        forecast
    }
}

/// Those in a load that a quorum has lately cited, which is all that a marker needs.
pub(super) fn markers(view: &View<Payload>) -> BTreeSet<Marker> {
    let mut markers = BTreeSet::new();
    for round in view.frontier().saturating_sub(4)..view.frontier() {
        let lists = view.lists(round).filter(|list| {
            is_of_a_quorum(view, round + 2, |beat| beat.list == Some(list.citation()))
        });
        let cargo = view.all_cargo(round).filter(|it| is_cited(view, it));
        let loads = lists.map(|it| &it.load).chain(cargo.map(|it| &it.load));
        markers.extend(loads.flat_map(|load| &load.markers));
    }
    markers
}

/// Those in the other loads than those of `round` that a quorum may yet cite.
pub(super) fn markers_underway(view: &View<Payload>, round: Round) -> BTreeSet<Marker> {
    let rounds = |back| view.frontier().saturating_sub(back)..=view.frontier() + 2;
    let lists = rounds(2).filter(|&it| it != round).flat_map(|it| view.lists(it));
    let cargo = rounds(1).filter(|&it| it != round).flat_map(|it| view.all_cargo(it));
    let loads = lists.map(|it| &it.load).chain(cargo.map(|it| &it.load));
    loads.flat_map(|load| &load.markers).copied().collect()
}

fn is_cited(view: &View<Payload>, cargo: &Checked<Cargo<Payload>>) -> bool {
    let cites = |beat: &Beat| beat.cargo.contains(&(cargo.slot, cargo.hash()));
    is_of_a_quorum(view, cargo.height.round + 1, cites)
}

/// Whether the first beats that could have cited it, this node's among them, did not.
fn came_late(view: &View<Payload>, cargo: &Checked<Cargo<Payload>>) -> bool {
    let mut beats = view.beats(cargo.height.round + 1).peekable();
    beats.peek().is_some()
        && beats.all(|(_, beat, _)| !beat.cargo.contains(&(cargo.slot, cargo.hash())))
}

fn is_of_a_quorum(view: &View<Payload>, round: Round, is_so: impl Fn(&Beat) -> bool) -> bool {
    let such = view.beats(round).filter(|(_, beat, _)| is_so(beat));
    view.is_quorum(&such.fold(MemberSet::new(), |all, (.., signers)| all.union(signers)))
}

/// A round's bids that win, and the best of its candidacies that do.
fn winners(
    view: &View<Payload>,
    round: Round,
    wins: impl Fn(&Checked<Cargo<Payload>>) -> bool,
) -> std::vec::IntoIter<&Checked<Cargo<Payload>>> {
    let (mut bids, candidacies): (Vec<_>, Vec<_>) =
        view.all_cargo(round).filter(|it| wins(it)).partition(|it| it.slot.role == Role::Bid);
    let rank = |it: &&Checked<Cargo<Payload>>| {
        view.candidates(round).iter().position(|&author| author == it.slot.author)
    };
    bids.extend(candidacies.into_iter().min_by_key(rank));
    bids.into_iter()
}

/// A forgery under the same origin orders nothing, and must not keep the real one out.
fn pending_in<'a>(cargo: &'a Cargo<Payload>, pool: &'a Pool) -> impl Iterator<Item = Origin> {
    let ordered = cargo.load.proposals.iter();
    let ordered = ordered.filter(|it| cargo.slot.role == Role::Candidacy || it.fits_a_bid());
    ordered.filter(|it| pool.holds(it)).map(|it| it.claimed_origin())
}
