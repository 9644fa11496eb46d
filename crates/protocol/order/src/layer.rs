//! The events of one round. Round blocks are held by body, as sets of members, so that neither time
//! nor memory is spent on each member.

use std::cell::RefCell;
use std::collections::BTreeMap;

use tidewatch_fleet::{Hash, MemberId, MemberSet, Roster, Round, SignedClaim, Timestamp};

use crate::ranking::{CANDIDATE, ranking, shuffle};
use crate::room::Bombs;
use crate::votes::Ballot;
use crate::{
    CANDIDATES, Checked, Citation, Count, Lane, List, Parents, PayloadBlock, RoundBlock, Slot,
};

/// With a third dark, the first twelve who are heard are nearly always among these. Any more take a new shuffle.
pub const LISTERS_KEPT: usize = 28;

#[derive(Clone)]
pub(crate) struct Layer<P> {
    pub bodies: BTreeMap<Hash, Body>,
    pub authors: MemberSet,
    /// Those with two round blocks or more here.
    pub forked: MemberSet,
    /// Who cites each list, and any variant of each slot. With these a count need not go through the
    /// bodies, of which liars can make hundreds.
    pub list_citers: BTreeMap<Citation, MemberSet>,
    pub slot_citers: BTreeMap<Slot, MemberSet>,
    pub lists: BTreeMap<Citation, Listed<P>>,
    pub payload_blocks: BTreeMap<(Slot, Hash), Checked<PayloadBlock<P>>>,
    /// The first to come for each place, whether or not its event was taken.
    pub headers: BTreeMap<(MemberId, Lane), SignedClaim>,
    /// How many branches beyond the cap have been taken, in all and on each member's account.
    pub beyond: usize,
    pub sponsored: BTreeMap<MemberId, usize>,
    pub candidates: Vec<MemberId>,
    pub first_listers: Vec<MemberId>,
}

#[derive(Clone)]
pub(crate) struct Body {
    pub round_block: RoundBlock,
    pub signers: MemberSet,
    /// The signers of whom this was the first round block to come.
    pub firsts: MemberSet,
}

#[derive(Clone)]
pub(crate) struct Listed<P> {
    pub list: Checked<List<P>>,
    pub parents: Parents,
    /// The weighted median of their clocks.
    pub time: Timestamp,
    pub bombs: Bombs,
    /// How the round blocks that cite it vote, in each count that has been asked for.
    pub ballots: RefCell<BTreeMap<Count, Ballot>>,
}

pub(crate) fn candidates(roster: &Roster, round: Round) -> Vec<MemberId> {
    ranking(roster, round).take(CANDIDATES).collect()
}

pub(crate) fn listers(roster: &Roster, round: Round) -> impl Iterator<Item = MemberId> + use<> {
    // Each can then stand in round 1 on its own list, without waiting for another's to come.
    if round == 0 && roster.epoch > 0 {
        shuffle(CANDIDATE, roster, 1)
    } else {
        shuffle("lister", roster, round)
    }
}

impl<P> Layer<P> {
    pub fn new(roster: &Roster, round: Round) -> Layer<P> {
        Layer {
            bodies: BTreeMap::new(),
            authors: MemberSet::new(),
            forked: MemberSet::new(),
            list_citers: BTreeMap::new(),
            slot_citers: BTreeMap::new(),
            lists: BTreeMap::new(),
            payload_blocks: BTreeMap::new(),
            headers: BTreeMap::new(),
            beyond: 0,
            sponsored: BTreeMap::new(),
            candidates: candidates(roster, round),
            first_listers: listers(roster, round).take(LISTERS_KEPT).collect(),
        }
    }

    /// None of `signers` may have this body here yet.
    pub fn add(&mut self, hash: Hash, round_block: &RoundBlock, signers: &MemberSet) {
        let (signed, firsts) = (MemberSet::new(), MemberSet::new());
        let new = || Body { round_block: round_block.clone(), signers: signed, firsts };
        let body = self.bodies.entry(hash).or_insert_with(new);
        body.signers = body.signers.union(signers);
        body.firsts = body.firsts.union(&signers.difference(&self.authors));
        self.forked = self.forked.union(&signers.intersection(&self.authors));
        self.authors = self.authors.union(signers);
        if let Some(list) = round_block.list {
            self.list_citers.entry(list).or_default().insert_all(signers);
        }
        for &(slot, _) in round_block.payload_blocks.iter() {
            let citers = self.slot_citers.entry(slot).or_default();
            *citers = citers.union(signers);
        }
    }

    /// Those with a round block here that cites no variant of the slot.
    pub fn not_citing(&self, slot: Slot) -> MemberSet {
        let Some(citers) = self.slot_citers.get(&slot) else { return self.authors.clone() };
        if citers.overlap(&self.forked) == 0 {
            return self.authors.difference(citers);
        }
        let others = self
            .bodies
            .values()
            .filter(|it| it.round_block.payload_blocks.iter().all(|it| it.0 != slot));
        others.fold(MemberSet::new(), |all, body| all.union(&body.signers))
    }

    /// The first round block to come from each of `members`.
    pub fn firsts_of(&self, members: &MemberSet) -> Parents {
        let parts = self.bodies.iter().map(|(&hash, it)| (hash, it.firsts.intersection(members)));
        Parents(parts.filter(|(_, signers)| !signers.is_empty()).collect())
    }

    /// Those of `parents` that are not here.
    pub fn lacks(&self, parents: &Parents) -> Parents {
        let lacking = parents.0.iter().map(|(hash, named)| match self.bodies.get(hash) {
            Some(body) => (*hash, named.difference(&body.signers)),
            None => (*hash, named.clone()),
        });
        Parents(lacking.filter(|(_, named)| !named.is_empty()).collect())
    }

    /// All of `parents` must be here.
    pub fn round_blocks<'a>(
        &'a self,
        parents: &'a Parents,
    ) -> impl Iterator<Item = (&'a RoundBlock, &'a MemberSet)> {
        parents.0.iter().map(|(hash, named)| (&self.bodies[hash].round_block, named))
    }

    pub fn lists_by(&self, author: MemberId) -> impl Iterator<Item = &Listed<P>> {
        let from = self.lists.range(Citation { author, hash: Hash::ZERO }..);
        from.take_while(move |(it, _)| it.author == author).map(|(_, listed)| listed)
    }

    pub fn payload_blocks_in(&self, slot: Slot) -> impl Iterator<Item = &Checked<PayloadBlock<P>>> {
        let from = self.payload_blocks.range((slot, Hash::ZERO)..);
        from.take_while(move |((it, _), _)| *it == slot).map(|(_, payload_block)| payload_block)
    }
}
