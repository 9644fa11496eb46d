//! What a want is answered with. All of it is in the view, so whatever it rests on can be had here too.

use std::collections::BTreeSet;

use tidewatch_fleet::{Aggregate, CheckedAggregate, Crypto, Hash, MemberSet, Round, codec};
use tidewatch_order::{
    Checked, Citation, List, PAYLOAD_BLOCK_REACH, Parents, Role, RoundBlock, Signed, Slot, View,
};

use super::aggregates::{Aggregates, Proof, is_fanciful};
use super::checking::cover;
use super::receiving::AGGREGATES_MAX;
use crate::rounds::message::{Place, RoundBlocks, Solo, Spelling, Wanted};
use crate::wire::Message;
use crate::{DATAGRAM_BYTES_MAX, Events, MESSAGE_BYTES_MAX, Payload};

/// An answer ends with the first event that takes it past this. The rest is asked for again.
pub(super) const ANSWER_BYTES: usize = MESSAGE_BYTES_MAX / 8;
/// Of the lists of a round that may yet be cited.
const UNCITED_LISTS_MAX: usize = 3;

/// One round, as this node holds it.
#[derive(Clone, Copy)]
pub(super) struct Held<'a> {
    pub round: Round,
    pub view: &'a View<Payload>,
    pub aggregates: &'a Aggregates,
    pub crypto: &'a Crypto,
}

impl Held<'_> {
    pub fn answer(&self, wanted: &Wanted) -> Events {
        let (view, round) = (self.view, self.round);
        let mut answer =
            Answer { held: self, events: Events::at(view.at(round)), room: ANSWER_BYTES };
        match wanted {
            Wanted::AllOf(authors) if !authors.is_subset(view.authors(round)) => {}
            Wanted::RoundBlocks(authors) | Wanted::AllOf(authors) => {
                answer.add_round_blocks(&self.round_blocks_of(authors))
            }
            Wanted::Branches(parents) => answer.add_round_blocks(parents),
            Wanted::Event(place, hash) => {
                answer.add_event(*place, |it| hash.is_none_or(|hash| hash == it))
            }
            Wanted::Spelling(list) => {
                if let Some((list, parents)) = view.list(round, *list) {
                    answer.events.lists.push((list.signed().clone(), Some(parents.clone())));
                    answer.add_round_blocks(parents);
                }
            }
            Wanted::AnyList => self.best_lists().take(1).for_each(|list| answer.add_list(list)),
            Wanted::Round => answer.add_round(),
            Wanted::Proposals(..) => {}
        }
        // Whoever lacks a list is likely to lack some of what it names. But a large fleet's total is
        // so long that the list would wait behind other traffic.
        if let (Wanted::Event(..) | Wanted::AnyList, [(list, _)]) =
            (wanted, &answer.events.lists[..])
            && self.aggregates.is_dear()
            && !view.is_large()
        {
            answer.add_round_blocks(&self.round_blocks_of(&list.event.members));
        }
        answer.events
    }

    /// One round block of each of `authors` that has one here.
    pub fn round_blocks_of(&self, authors: &MemberSet) -> Parents {
        let mut left = authors.clone();
        let round_blocks =
            self.view.round_blocks(self.round).filter(|it| it.2.overlap(authors) > 0);
        let round_blocks = round_blocks.map(|(hash, _, signers)| {
            let signers = signers.intersection(&left);
            left = left.difference(&signers);
            (hash, signers)
        });
        Parents(round_blocks.filter(|(_, signers)| !signers.is_empty()).collect())
    }

    /// Aggregates that list `round_blocks`, to be pushed.
    pub fn totals(&self, round_blocks: &Parents) -> Vec<RoundBlocks> {
        self.aggregates
            .proofs(round_blocks, self.crypto)
            .iter()
            .filter_map(|it| self.pack(&it.aggregate))
            .collect()
    }

    /// Lines on trust that list all of `authors` who are here, as encoded messages, if a total would
    /// take over a packet and the lines are shorter.
    /// A total that is passed on is added to others, and soon counts each member many times.
    pub fn lines(&self, authors: &MemberSet) -> Option<Vec<Vec<u8>>> {
        let wanted = authors.intersection(self.view.authors(self.round));
        let (terms, checked) = (&self.aggregates.terms, self.aggregates.signatures.aggregates());
        let totals = self.aggregates.offers();
        let total_bytes: usize =
            cover(wanted.clone(), &totals).iter().map(|&at| totals[at].1).sum();
        if total_bytes <= DATAGRAM_BYTES_MAX {
            return None;
        }
        let lines = terms.iter().map(|it| (it.signers.clone(), it.bytes));
        let offers = Vec::from_iter(lines.chain(totals));
        let chosen = cover(wanted, &offers);
        let encode = |aggregate: &Aggregate, is_on_trust| {
            let mut line = self.pack_with(aggregate, |hash| self.aggregates.body(hash))?;
            line.is_on_trust = is_on_trust;
            Some(codec::encode(&Message::RoundBlocks(line)))
        };
        let pack = |&at: &usize| match terms.get(at) {
            Some(term) => term.encoded.get_or_init(|| encode(&term.aggregate, true)).clone(),
            None => encode(&checked[at - terms.len()], false),
        };
        let is_shorter = chosen.iter().map(|&at| offers[at].1).sum::<usize>() < total_bytes;
        is_shorter.then(|| chosen.iter().map(pack).collect())?
    }

    /// An event is named by its author alone if this node can serve it, and knows of no other variant.
    pub fn pack(&self, aggregate: &CheckedAggregate) -> Option<RoundBlocks> {
        self.pack_with(aggregate, |hash| self.aggregates.body(hash))
    }

    pub fn pack_with<'b>(
        &self,
        aggregate: &Aggregate,
        body: impl Fn(&Hash) -> Option<&'b RoundBlock>,
    ) -> Option<RoundBlocks> {
        let is_known = |place: Place, hash| {
            !self.view.forkers().contains(place.author())
                && place
                    .below(aggregate.height)
                    .is_some_and(|it| place.is_in(self.view, it.round, hash))
        };
        RoundBlocks::pack(aggregate, body, is_known)
    }

    fn is_fanciful(&self, round_block: &RoundBlock) -> bool {
        let is_held = |place: Place, hash| {
            place.below(round_block.height).is_some_and(|it| place.is_in(self.view, it.round, hash))
        };
        is_fanciful(round_block, is_held)
    }

    /// With its spelling if it names a forker.
    pub fn spell(&self, list: &Checked<List<Payload>>) -> (Signed<List<Payload>>, Option<Parents>) {
        let names_forker = list.members.overlap(self.aggregates.signatures.forkers()) > 0;
        let listed = self.view.list(self.round, list.citation()).filter(|_| names_forker);
        (list.signed().clone(), listed.map(|(_, parents)| parents.clone()))
    }

    /// The proposal blocks that have not been passed over, and the best such candidate block.
    pub fn payload_blocks_that_may_win(&self) -> Vec<(Slot, tidewatch_fleet::Hash)> {
        let Held { view, round, .. } = *self;
        let mut payload_blocks =
            Vec::from_iter(view.payload_blocks(round).map(|it| (it.slot, it.hash())));
        payload_blocks.retain(|payload_block| {
            let others = view
                .round_blocks(round + 1)
                .filter(|(_, round_block, _)| !round_block.payload_blocks.contains(payload_block));
            !view.is_quorum(&others.fold(MemberSet::new(), |all, (.., signers)| all.union(signers)))
        });
        let head = view
            .candidates(round)
            .into_iter()
            .map(|author| Slot { role: Role::CandidateBlock, author });
        let head = head.into_iter().find(|slot| payload_blocks.iter().any(|it| it.0 == *slot));
        payload_blocks.retain(|&(slot, _)| slot.role == Role::ProposalBlock || Some(slot) == head);
        payload_blocks
    }

    /// For a list that may name a fork which its author has yet to see.
    pub fn spelling(&self, event: &Solo) -> Option<Spelling> {
        let list = Citation { author: event.place().author(), hash: event.hash() };
        let (_, parents) = self
            .view
            .list(self.round, list)
            .filter(|_| !self.aggregates.signatures.forkers().is_empty())?;
        Some(Spelling { parents: parents.clone(), totals: self.totals(parents) })
    }

    pub fn best_lists(&self) -> impl Iterator<Item = &Checked<List<Payload>>> {
        let (view, round) = (self.view, self.round);
        let ranked = view
            .listers(round)
            .filter_map(move |due| view.lists(round).find(|it| it.author == due));
        ranked.take(MemberSet::from_iter(view.lists(round).map(|it| it.author)).len())
    }
}

struct Answer<'a> {
    held: &'a Held<'a>,
    events: Events,
    room: usize,
}

impl Answer<'_> {
    fn spend(&mut self, bytes: usize) -> bool {
        let had_room = self.room > 0;
        self.room = self.room.saturating_sub(bytes);
        had_room
    }

    /// Every body that the aggregates list goes with them, or the asker could not pass them on. But
    /// one that is long for what nobody may have signed goes only if it is wanted.
    fn add_round_blocks(&mut self, round_blocks: &Parents) {
        let Held { aggregates, crypto, .. } = *self.held;
        let mut given = BTreeSet::from_iter(self.events.round_blocks.iter().map(RoundBlock::hash));
        let wanted = BTreeSet::from_iter(round_blocks.0.iter().map(|(hash, _)| hash));
        let proofs = aggregates.proofs(round_blocks, crypto);
        let new = Vec::from_iter(
            proofs.iter().filter(|it| !self.events.aggregates.contains(&it.aggregate)),
        );
        for Proof { aggregate, bytes } in
            new.into_iter().take(AGGREGATES_MAX - self.events.aggregates.len())
        {
            if given.len() + aggregate.parts.len() > 2 * Events::ROUND_BLOCKS_MAX
                || !self.spend(*bytes)
            {
                break;
            }
            let hashes =
                aggregate.parts.iter().map(|(hash, _)| hash).filter(|&&hash| given.insert(hash));
            let bodies = hashes.filter_map(|hash| Some((hash, aggregates.body(hash)?)));
            let bodies = bodies.filter(|(hash, round_block)| {
                wanted.contains(hash) || !self.held.is_fanciful(round_block)
            });
            self.events.round_blocks.extend(bodies.map(|(_, round_block)| round_block.clone()));
            self.events.aggregates.push(Aggregate::clone(aggregate));
        }
    }

    fn add_list(&mut self, list: &Checked<List<Payload>>) {
        let list = self.held.spell(list);
        if self.spend(codec::encoded_len(&list)) {
            self.events.lists.push(list);
        }
    }

    fn add_event(&mut self, place: Place, is_wanted: impl Fn(tidewatch_fleet::Hash) -> bool) {
        let Held { view, round, .. } = *self.held;
        let mut lists = view.lists(round).filter(|it| Place::List(it.author) == place);
        lists.find(|it| is_wanted(it.hash())).inspect(|list| self.add_list(list));
        let mut payload_blocks =
            view.payload_blocks(round).filter(|it| Place::of(it.slot) == place);
        if let Some(payload_block) = payload_blocks.find(|it| is_wanted(it.hash()))
            && self.spend(codec::encoded_len(payload_block.signed()))
        {
            self.events.payload_blocks.push(payload_block.signed().clone());
        }
    }

    /// Its round blocks, the lists that are cited, and the payload blocks that may win.
    fn add_round(&mut self) {
        let (held @ Held { view, .. }, round) = (self.held, self.held.round);
        self.add_round_blocks(&held.round_blocks_of(view.voters()));
        let cited = view.round_blocks(round + 2).filter_map(|(_, round_block, _)| round_block.list);
        let above =
            (round + 1..=round + PAYLOAD_BLOCK_REACH).flat_map(|above| view.payload_blocks(above));
        let mut lists = BTreeSet::from_iter(
            cited.chain(above.filter(|it| it.list_round == round).map(|it| it.list)),
        );
        if !view.has_quorum(round + PAYLOAD_BLOCK_REACH) {
            lists.extend(held.best_lists().take(UNCITED_LISTS_MAX).map(Checked::citation));
        }
        for (list, parents) in lists.into_iter().filter_map(|it| view.list(round, it)) {
            self.add_list(list);
            if list.members.overlap(held.aggregates.signatures.forkers()) > 0 {
                self.add_round_blocks(parents);
            }
        }
        let payload_blocks = held.payload_blocks_that_may_win();
        payload_blocks
            .into_iter()
            .for_each(|(slot, hash)| self.add_event(Place::of(slot), |it| it == hash));
    }
}
