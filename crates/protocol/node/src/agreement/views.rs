//! What the node may ask about the rounds that are held, without knowing what shape they have.

use std::collections::BTreeMap;

use tidewatch_fleet::{Height, MemberSet, Round, Timestamp, Weight};
use tidewatch_order::{View, median};

use super::Agreement;
use super::payload::Payload;

/// The last round that has had its time to fill.
pub(crate) struct WholeRound<'a> {
    pub signers: &'a MemberSet,
    pub bodies: usize,
}

impl Agreement {
    /// The events below this are forgotten.
    pub fn floor(&self) -> Height {
        self.at(self.view.floor())
    }

    pub fn whole_round(&self) -> WholeRound<'_> {
        // A node that has jumped a round may hold next to nothing of it.
        let last = self.view.frontier().saturating_sub(2);
        let round =
            (self.view.floor()..=last).rfind(|&it| self.view.has_quorum(it)).unwrap_or(last);
        let (signers, bodies) = (self.view.authors(round), self.view.round_blocks(round).count());
        WholeRound { signers, bodies }
    }

    /// Of the last four rounds, since latecomers are checked late. An epoch that has only just begun has none, and goes by the one before.
    pub fn recent_signers(&self) -> Option<MemberSet> {
        let signers = self.views().filter_map(|view| {
            let whole = view.frontier().checked_sub(2)?;
            let rounds = whole.saturating_sub(2)..view.frontier();
            Some(rounds.fold(MemberSet::new(), |all, round| all.union(view.authors(round))))
        });
        signers.last()
    }

    /// The median clock of a round that has a quorum here.
    pub fn time_of(&self, round: Round) -> Option<Timestamp> {
        clocks(&self.view, round).map(|(median, _)| median)
    }

    pub fn time_of_last_round(&self) -> Option<Timestamp> {
        self.time_of(self.view.frontier().checked_sub(1)?)
    }

    /// The [`clocks`] of the last round that has a quorum. That may be in the epoch before.
    pub fn last_clocks(&self) -> Option<(Timestamp, Timestamp)> {
        self.views().filter_map(|view| clocks(view, view.frontier().checked_sub(1)?)).last()
    }

    /// These have equivocated. For the rest of the epoch they are not cited, if that can be helped.
    pub fn distrust(&mut self, forkers: &MemberSet) {
        forkers.iter().for_each(|forker| self.view.distrust(forker));
    }
}

/// The median clock of a quorum, and the latest that over a third of the weight had reached. So some
/// honest clock of every quorum there is no later than the second.
fn clocks(view: &View<Payload>, round: Round) -> Option<(Timestamp, Timestamp)> {
    let one_each = BTreeMap::from_iter(view.listable(round)?.0);
    let mut weights = BTreeMap::<Timestamp, Weight>::new();
    for (hash, round_block, _) in view.round_blocks(round) {
        *weights.entry(round_block.time).or_default() +=
            one_each.get(&hash).map_or(0, |signers| view.weight_of(signers));
    }
    let (needed, mut above) = (view.honest_minimum(), 0);
    let upper = weights.iter().rev().find_map(|(&time, weight)| {
        above += weight;
        (above >= needed).then_some(time)
    });
    median(weights.into_iter().collect(), needed).zip(upper)
}
