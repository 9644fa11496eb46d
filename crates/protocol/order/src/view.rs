//! The valid events of one epoch that a node holds, from its floor up.
//!
//! An event is valid if it has the right form, and the lists and round blocks that it cites are
//! valid. That depends on no clock and on nothing else that is held. A round block is valid whether
//! or not anyone holds the payload blocks that it cites, so forked payload blocks can't stall a
//! round. The round blocks of the floor's two rounds are taken without their lists, and no vote on
//! a slot above the floor looks at those.
//!
//! Memory is bounded. Nothing is valid far above the last quorum. Forks have only so much
//! [`room`](crate::room).

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::Serialize;
use tidewatch_fleet::{
    CheckedAggregate, Equivocation, Hash, Height, MemberId, MemberSet, NOBODY, Purpose, Roster,
    Round, Timestamp, Weight,
};

use crate::clocks::median;
use crate::events::fits;
use crate::flaws::{Flaw, planted};
use crate::layer::{self, Layer, Listed};
use crate::room::FORKERS_ACCOUNT;
use crate::weights::WeightTable;
use crate::{
    BRANCHES_MAX, BULK_BYTES_MAX, Checked, Citation, HEAVY_BYTES_MAX, HEAVY_RANKS, LIGHT_BYTES_MAX,
    Leave, List, PAYLOAD_BLOCK_REACH, PROPOSAL_BLOCKS_MAX, Parents, PayloadBlock, Role, RoundBlock,
    Slot, Table,
};

/// Kept under the floor for a peer that began from an older checkpoint. On a bad link that peer is
/// some 50 rounds behind by the time it has the ledger.
pub const SERVED_ROUNDS: Round = 72;
/// Members. A set of more members takes over 64 bytes, and a total has a set for each body.
pub const LARGE_FLEET_ABOVE: usize = 512;

#[derive(Clone)]
pub struct View<P> {
    roster: Arc<Roster>,
    voters: MemberSet,
    pub(crate) weights: WeightTable,
    pub(crate) table: Table,
    honest_minimum: Weight,
    floor: Round,
    frontier: Round,
    /// Those below the floor are kept only for peers that lag.
    pub(crate) layers: BTreeMap<Round, Layer<P>>,
    pub(crate) forkers_account: usize,
    pub(crate) forkers: MemberSet,
    pub(crate) proofs: Vec<Equivocation>,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Unfit {
    #[error("the event is for another epoch, or needs what is below the floor")]
    OutOfReach,
    #[error("the event does not have a valid form")]
    Malformed,
    #[error("the event carries more than its author may in this round")]
    TooLarge,
    #[error("its author has forked, and there is no room for another branch")]
    Crowded,
    #[error("the list that it cites, in round {0}, is not here yet")]
    NeedsList(Round, Citation),
    #[error("the list names members of whom no round block is here yet")]
    NeedsRoundBlocks(MemberSet),
    #[error("the list has another digest than the round blocks here give, so it must be spelt out")]
    NeedsSpelling,
    #[error("the list names round blocks that are not here yet")]
    NeedsBranches(Parents),
}

impl<P: Serialize> View<P> {
    /// Takes a round block for each voter that `aggregate` lists under this body, and gives the new
    /// ones.
    pub fn take_round_blocks(
        &mut self,
        round_block: &RoundBlock,
        aggregate: &CheckedAggregate,
    ) -> Result<MemberSet, Unfit> {
        self.take_round_blocks_of(&self.voters.clone(), round_block, aggregate, Leave::Unasked)
    }

    /// As `take_round_blocks`, for only the members that a list has `named` under this body.
    pub fn take_round_blocks_of(
        &mut self,
        named: &MemberSet,
        round_block: &RoundBlock,
        aggregate: &CheckedAggregate,
        leave: Leave,
    ) -> Result<MemberSet, Unfit> {
        let (round, hash) = (self.round_of(round_block.height)?, round_block.hash());
        let layer = self.layers.get(&round);
        let held = layer.and_then(|layer| layer.bodies.get(&hash));
        let is_its_aggregate =
            (aggregate.purpose, aggregate.height) == (Purpose::Event, round_block.height);
        if !is_its_aggregate || held.is_none() && !self.has_form(round_block) {
            return Err(Unfit::Malformed);
        }
        let listed = aggregate.parts.iter().filter(|part| part.0 == hash);
        let listed = listed.fold(MemberSet::new(), |all, part| all.union(&part.1));
        let mut new = listed.intersection(named).intersection(&self.voters);
        new = held.map_or(new.clone(), |body| new.difference(&body.signers));
        if new.is_empty() {
            return Ok(new);
        }
        if let Some(listed) = self.list_of(round_block) {
            new = new.difference(&self.bombers_under(listed, leave));
        }
        let mut beyond = layer.map(|it| it.forked.intersection(&new)).unwrap_or_default();
        if !self.has_room(round, leave, beyond.len()) {
            new = new.difference(&std::mem::take(&mut beyond));
        }
        if new.is_empty() {
            return Err(Unfit::Crowded);
        }
        let checked_from = self.floor + if planted(Flaw::FloorTooHigh) { 12 } else { 2 };
        let is_excused = self.floor > 0 && round < checked_from;
        if let Some(list) =
            round_block.list.filter(|_| !is_excused && self.list_of(round_block).is_none())
        {
            return Err(Unfit::NeedsList(round - 2, list));
        }
        let layer = self.charged(round, leave, beyond.len());
        layer.add(hash, round_block, &new);
        let forked = layer.forked.clone();
        self.forkers = self.forkers.union(&forked);
        if round >= self.frontier && self.has_quorum(round) {
            self.frontier = round + 1;
        }
        Ok(new)
    }

    /// Says whether it is new. `spelt` is unsigned help, needed only after [`Unfit::NeedsSpelling`].
    pub fn take_list(
        &mut self,
        list: &Checked<List<P>>,
        spelt: Option<&Parents>,
        leave: Leave,
    ) -> Result<bool, Unfit> {
        let round = self.round_of(list.height)?;
        if self.list(round, list.citation()).is_some() {
            return Ok(false);
        }
        self.note(list.header());
        let is_quorum = self.is_quorum(&list.members) || planted(Flaw::ListNeedsNoQuorum);
        if !self.voters.contains(list.author) || !list.members.is_subset(&self.voters) || !is_quorum
        {
            return Err(Unfit::Malformed);
        }
        let is_excused =
            planted(Flaw::HeavyFirstList) && self.listers(round).next() == Some(list.author);
        if !fits(&list.load, LIGHT_BYTES_MAX) && !is_excused {
            return Err(Unfit::TooLarge);
        }
        let layer = self.layers.get(&round);
        let beyond = layer.is_some_and(|it| it.lists_by(list.author).count() >= BRANCHES_MAX);
        if !self.has_room(round, leave, beyond.into()) {
            return Err(Unfit::Crowded);
        }
        let parents = self.read(list, spelt)?;
        let time = self.time_of(round, &parents).ok_or(Unfit::Malformed)?;
        let (bombs, ballots) = (self.bombs_under(round, &parents), Default::default());
        let listed = Listed { list: list.clone(), parents, time, bombs, ballots };
        if self.bombers_under(&listed, leave).contains(list.author) {
            return Err(Unfit::Crowded);
        }
        self.charged(round, leave, beyond.into()).lists.insert(list.citation(), listed);
        Ok(true)
    }

    /// Says whether it is new.
    pub fn take_payload_block(
        &mut self,
        payload_block: &Checked<PayloadBlock<P>>,
        leave: Leave,
    ) -> Result<bool, Unfit> {
        let (round, slot) = (self.round_of(payload_block.height)?, payload_block.slot);
        if self.payload_block(round, slot, payload_block.hash()).is_some() {
            return Ok(false);
        }
        self.note(payload_block.header());
        let reach = round.checked_sub(payload_block.list_round);
        if !reach.is_some_and(|it| (1..=PAYLOAD_BLOCK_REACH).contains(&it))
            || !self.are_slots(round, [slot].into_iter())
        {
            return Err(Unfit::Malformed);
        }
        if !fits(&payload_block.load, self.load_bytes_max(round, slot)) {
            return Err(Unfit::TooLarge);
        }
        if payload_block.list_round < self.floor {
            return Err(Unfit::OutOfReach);
        }
        let layer = self.layers.get(&round);
        let beyond = layer.is_some_and(|it| it.payload_blocks_in(slot).count() >= BRANCHES_MAX);
        if !self.has_room(round, leave, beyond.into()) {
            return Err(Unfit::Crowded);
        }
        if self.list(payload_block.list_round, payload_block.list).is_none() {
            return Err(Unfit::NeedsList(payload_block.list_round, payload_block.list));
        }
        self.charged(round, leave, beyond.into())
            .payload_blocks
            .insert((slot, payload_block.hash()), payload_block.clone());
        Ok(true)
    }
}

impl<P> View<P> {
    /// An epoch starts with a floor of 0, and a certified head gives [`floor_below`](crate::floor_below).
    pub fn new(roster: Arc<Roster>, floor: Round) -> View<P> {
        let voters = roster.voters();
        View {
            weights: WeightTable::of(&roster),
            table: Table::new(roster.quorum()),
            honest_minimum: roster.honest_minimum(),
            forkers_account: FORKERS_ACCOUNT,
            voters,
            roster,
            floor,
            frontier: floor,
            layers: BTreeMap::new(),
            forkers: MemberSet::new(),
            proofs: Vec::new(),
        }
    }

    /// Raises the floor. The [`SERVED_ROUNDS`] below it can still be read, but no longer grow.
    pub fn prune(&mut self, floor: Round) {
        self.floor = self.floor.max(floor);
        self.frontier = self.frontier.max(floor);
        self.layers = self.layers.split_off(&self.floor.saturating_sub(SERVED_ROUNDS));
    }

    pub fn roster(&self) -> &Arc<Roster> {
        &self.roster
    }

    pub fn voters(&self) -> &MemberSet {
        &self.voters
    }

    /// Whether a round's totals take several packets in bad weather. Such a fleet asks for round
    /// blocks, sends them again and checks them more sparingly, or the repairs would slow its
    /// rounds, and slow rounds need more repairs. See journal/design/a-fade-among-two-thousand.md.
    pub fn is_large(&self) -> bool {
        self.voters.span() > LARGE_FLEET_ABOVE
    }

    pub fn at(&self, round: Round) -> Height {
        Height { epoch: self.roster.epoch, round }
    }

    pub fn floor(&self) -> Round {
        self.floor
    }

    /// The round above the highest that has a quorum of round blocks here.
    pub fn frontier(&self) -> Round {
        self.frontier
    }

    /// As the roster gives it, in a few word operations.
    pub fn weight_of(&self, members: &MemberSet) -> Weight {
        self.weights.weigh(members)
    }

    pub fn quorum(&self) -> Weight {
        self.table.quorum()
    }

    pub fn honest_minimum(&self) -> Weight {
        self.honest_minimum
    }

    pub fn is_quorum(&self, members: &MemberSet) -> bool {
        self.weights.weigh(members) >= self.table.quorum()
    }

    pub fn has_quorum(&self, round: Round) -> bool {
        self.is_quorum(self.authors(round))
    }

    /// Those with a round block here.
    pub fn authors(&self, round: Round) -> &MemberSet {
        self.layers.get(&round).map_or(&NOBODY, |layer| &layer.authors)
    }

    /// Each body, by hash, with all who have a round block of it here.
    pub fn round_blocks(
        &self,
        round: Round,
    ) -> impl Iterator<Item = (Hash, &RoundBlock, &MemberSet)> {
        let bodies = self.layers.get(&round).into_iter().flat_map(|layer| &layer.bodies);
        bodies.map(|(&hash, body)| (hash, &body.round_block, &body.signers))
    }

    /// Those whose round blocks at `height` leave out a candidate block that over half of all
    /// weight cites.
    pub fn shunners(&self, height: Height) -> MemberSet {
        let layer = self.layers.get(&height.round).filter(|_| height.epoch == self.roster.epoch);
        let Some(layer) = layer else { return MemberSet::new() };
        let is_cited = |(slot, citers): &(&Slot, &MemberSet)| {
            slot.role == Role::CandidateBlock
                && self.weight_of(citers) * 2 > self.weight_of(&self.voters)
        };
        let cited = layer.slot_citers.iter().filter(is_cited);
        cited.fold(MemberSet::new(), |all, (&slot, _)| all.union(&layer.not_citing(slot)))
    }

    pub fn lists(&self, round: Round) -> impl Iterator<Item = &Checked<List<P>>> {
        self.listed_in(round).map(|listed| &listed.list)
    }

    /// With its spelling.
    pub fn list(&self, round: Round, list: Citation) -> Option<(&Checked<List<P>>, &Parents)> {
        self.listed(round, list).map(|listed| (&listed.list, &listed.parents))
    }

    /// By slot, and then by hash.
    pub fn payload_blocks(&self, round: Round) -> impl Iterator<Item = &Checked<PayloadBlock<P>>> {
        self.layers.get(&round).into_iter().flat_map(|layer| layer.payload_blocks.values())
    }

    pub fn payload_block(
        &self,
        round: Round,
        slot: Slot,
        hash: Hash,
    ) -> Option<&Checked<PayloadBlock<P>>> {
        self.layers.get(&round)?.payload_blocks.get(&(slot, hash))
    }

    /// Those who may stand for head, best first.
    pub fn candidates(&self, round: Round) -> Vec<MemberId> {
        let kept = self.layers.get(&round).map(|layer| layer.candidates.clone());
        kept.unwrap_or_else(|| layer::candidates(&self.roster, round))
    }

    pub fn load_bytes_max(&self, round: Round, slot: Slot) -> usize {
        let is_heavy =
            || self.candidates(round).iter().take(HEAVY_RANKS).any(|&it| it == slot.author);
        match slot.role {
            Role::ProposalBlock => LIGHT_BYTES_MAX,
            Role::CandidateBlock if is_heavy() => HEAVY_BYTES_MAX + BULK_BYTES_MAX,
            Role::CandidateBlock => HEAVY_BYTES_MAX,
        }
    }

    /// All voters, in the order in which they are due to publish the round's list.
    pub fn listers(&self, round: Round) -> impl Iterator<Item = MemberId> + '_ {
        let kept = self.layers.get(&round).map_or(&[][..], |layer| &layer.first_listers);
        let rest = move || layer::listers(&self.roster, round).skip(kept.len());
        kept.iter().copied().chain(std::iter::once_with(rest).flatten())
    }

    /// Whether an honest member that holds this may sign a round block in `round`. Freshness rests
    /// on it.
    pub fn holds_round_below(&self, round: Round) -> bool {
        round == 0 || self.has_quorum(round - 1) || planted(Flaw::SignsWithoutRoundBelow)
    }

    /// What an honest list names: everyone held, but forkers only to complete a quorum, since each
    /// branch that is named is one that the whole fleet must fetch.
    pub fn listable(&self, round: Round) -> Option<Parents> {
        let layer = self.layers.get(&round).filter(|_| self.has_quorum(round))?;
        let mut members = layer.authors.difference(&self.forkers);
        for forker in layer.authors.intersection(&self.forkers).iter() {
            if !self.is_quorum(&members) {
                members.insert(forker);
            }
        }
        Some(layer.firsts_of(&members))
    }

    /// The weighted median of the clocks of round blocks that are here.
    pub(crate) fn time_of(&self, round: Round, parents: &Parents) -> Option<Timestamp> {
        let round_blocks = self.layers.get(&round)?.round_blocks(parents);
        self.median_of(
            round_blocks
                .map(|(round_block, named)| (round_block.time, self.weights.weigh(named)))
                .collect(),
        )
    }

    pub(crate) fn median_of(&self, clocks: Vec<(Timestamp, Weight)>) -> Option<Timestamp> {
        median(clocks, self.honest_minimum)
    }

    pub(crate) fn listed(&self, round: Round, list: Citation) -> Option<&Listed<P>> {
        self.layers.get(&round)?.lists.get(&list)
    }

    pub(crate) fn listed_in(&self, round: Round) -> impl Iterator<Item = &Listed<P>> {
        self.layers.get(&round).into_iter().flat_map(|layer| layer.lists.values())
    }

    /// It is here for every round block that is held above the floor's two rounds.
    pub(crate) fn list_of(&self, round_block: &RoundBlock) -> Option<&Listed<P>> {
        self.cited_from(round_block.height.round, round_block.list?)
    }

    pub(crate) fn cited_from(&self, round: Round, list: Citation) -> Option<&Listed<P>> {
        if planted(Flaw::CitesListOfAnyRound) {
            return self.layers.values().find_map(|layer| layer.lists.get(&list));
        }
        self.listed(round.checked_sub(2)?, list)
    }

    /// The round blocks that a list names.
    pub(crate) fn parents<'a>(
        &'a self,
        listed: &'a Listed<P>,
    ) -> impl Iterator<Item = (&'a RoundBlock, &'a MemberSet)> {
        self.layers[&listed.list.height.round].round_blocks(&listed.parents)
    }

    pub(crate) fn layer_mut(&mut self, round: Round) -> &mut Layer<P> {
        self.layers.entry(round).or_insert_with(|| Layer::new(&self.roster, round))
    }

    pub(crate) fn round_of(&self, height: Height) -> Result<Round, Unfit> {
        let is_in_reach = height.epoch == self.roster.epoch && height.round >= self.floor;
        is_in_reach.then_some(height.round).ok_or(Unfit::OutOfReach)
    }

    /// Whether these are slots of the round. Round 0 has none, since a payload block needs a list
    /// below it.
    fn are_slots(&self, round: Round, mut slots: impl Iterator<Item = Slot>) -> bool {
        let candidates = std::cell::LazyCell::new(|| self.candidates(round));
        slots.all(|slot| match slot.role {
            _ if round == 0 => false,
            Role::ProposalBlock => self.voters.contains(slot.author),
            Role::CandidateBlock => candidates.contains(&slot.author),
        })
    }

    fn has_form(&self, RoundBlock { height, list, payload_blocks, .. }: &RoundBlock) -> bool {
        list.is_some() == (height.round >= 2)
            && (payload_blocks.is_sorted_by(|a, b| a.0 < b.0) || planted(Flaw::CitesBothVariants))
            && payload_blocks.iter().filter(|(slot, _)| slot.role == Role::ProposalBlock).count()
                <= PROPOSAL_BLOCKS_MAX
            && self.are_slots(height.round.saturating_sub(1), payload_blocks.iter().map(|it| it.0))
    }

    /// Finds the round blocks that give a list its digest.
    fn read(&self, list: &List<P>, spelt: Option<&Parents>) -> Result<Parents, Unfit> {
        let layer = self.layers.get(&list.height.round);
        if let Some(spelt) = spelt.filter(|spelt| spelt.digest() == list.digest) {
            if spelt.members().as_ref() != Some(&list.members) {
                return Err(Unfit::Malformed);
            }
            let lacking = layer.map_or_else(|| spelt.clone(), |layer| layer.lacks(spelt));
            return lacking
                .0
                .is_empty()
                .then(|| spelt.clone())
                .ok_or(Unfit::NeedsBranches(lacking));
        }
        let unheard = list.members.difference(self.authors(list.height.round));
        let layer = layer.filter(|_| unheard.is_empty()).ok_or(Unfit::NeedsRoundBlocks(unheard))?;
        let guess = layer.firsts_of(&list.members);
        (guess.digest() == list.digest).then_some(guess).ok_or(Unfit::NeedsSpelling)
    }
}
