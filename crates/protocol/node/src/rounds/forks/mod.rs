//! Bringing the two halves of every fork to one node, while their round is still held.
//!
//! Most meet by themselves, since gossip brings each event by two paths and fetches what is cited.
//! `disputes` fetch the payload block that loses, and `rumours` pass on what nothing cites.
//! Aggregates are compared where gossip keeps them, and `headers` here. `pairs` make the proof
//! against many forkers a short one. Older rounds, and the way from a proof to an expulsion, are
//! left to `equivocation`.

mod disputes;
mod evidence_item;
mod headers;
pub mod message;
mod pairs;
mod rumours;

use std::collections::BTreeSet;
use std::time::Duration;

use rand::Rng;
use tidewatch_fleet::{
    Aggregate, CheckedAggregate, Crypto, Evidence, Height, MemberId, MemberSet, Purpose, Round,
};
use tidewatch_mesh::{Class, Mesh};
use tidewatch_order::{self as order, LISTERS, Signatures, View, totals};

use self::disputes::Disputes;
pub use self::evidence_item::EvidenceItem;
use self::evidence_item::height_of;
use self::headers::Headers;
use self::message::Rumour;
use self::pairs::Pairs;
pub(crate) use self::rumours::FAN_OUT as RUMOUR_FAN_OUT;
use self::rumours::Rumours;
use super::Rounds;
use super::gossip::checking::cover;
use super::gossip::{Admitted, Gossip, ROUNDS_KEPT, Surroundings};
use super::message::Place;
use crate::agreement::Agreement;
use crate::wire::{Message, Post};
use crate::{Lane, Payload};

/// By then gossip has brought all that it will of a round.
const SETTLED_ROUNDS: Round = 4;
/// Above the frontier. A payload block leaves up to four rounds early, from members that may be
/// ahead.
const EARLY_ROUNDS: Round = 8;

#[derive(Default)]
pub(super) struct Forks {
    headers: Headers,
    disputes: Disputes,
    rumours: Rumours,
    pairs: Pairs,
    /// The voters who are not known to fork. Nobody else's signatures are worth passing on.
    suspects: MemberSet,
    /// The frontier, when disputes and rumours last had their turn.
    reached: Height,
}

/// Signatures that a neighbour has sent, which the rounds have no place for. They may show a fork.
pub(crate) enum Unplaced {
    OutOfReach(Vec<EvidenceItem>),
    LastRounds(Vec<EvidenceItem>),
}

/// All the checked signatures on events.
struct Held<'a> {
    gossip: &'a Gossip,
    headers: &'a Headers,
    suspects: &'a MemberSet,
}

impl Held<'_> {
    fn signatures(&self, height: Height) -> Option<&Signatures> {
        self.gossip.signatures(height)
    }

    /// A few that list some round block of each of `authors`.
    fn aggregates_of(
        &self,
        height: Height,
        authors: &MemberSet,
    ) -> impl Iterator<Item = &CheckedAggregate> {
        let aggregates = self.signatures(height).map_or(&[][..], Signatures::aggregates);
        let offers = Vec::from_iter(
            aggregates.iter().map(|aggregate| (aggregate.signers(), aggregate.parts.len())),
        );
        cover(authors.clone(), &offers).into_iter().map(|at| &*aggregates[at])
    }
}

impl Forks {
    /// To be called with all that gossip has checked or restored.
    pub fn keep(&mut self, admitted: &Admitted) {
        for aggregate in &admitted.aggregates {
            self.rumours.note_round_blocks(
                aggregate.height,
                &aggregate.signers().intersection(&self.suspects),
            );
        }
        admitted.terms.iter().for_each(|term| self.rumours.keep_term(term));
        let lists = admitted.lists.iter().map(|list| list.header());
        let payload_blocks =
            admitted.payload_blocks.iter().map(|payload_block| payload_block.header());
        for header in lists.chain(payload_blocks).chain(admitted.headers.iter().copied()) {
            if self.headers.keep(header) {
                self.rumours.stir(height_of(&header.claim));
            }
        }
    }

    pub fn unlink(&mut self, peer: MemberId) {
        self.rumours.unlink(peer);
    }

    /// `oldest` is the first round that can still be served.
    pub fn prune(&mut self, oldest: Height) {
        let kept = self.rumours.heights().nth_back(ROUNDS_KEPT - 1).unwrap_or_default();
        self.rumours.forget_below(kept.min(oldest));
        self.headers.forget_below(kept.min(oldest));
    }
}

impl Rounds {
    pub(super) fn receive_about_forks(
        &mut self,
        now: Duration,
        (peer, message): (MemberId, Message),
        view: &View<Payload>,
        mesh: &Mesh,
    ) -> Option<Unplaced> {
        match message {
            Message::LastRounds(evidence_items) => {
                return Some(Unplaced::LastRounds(evidence_items));
            }
            Message::EvidenceItems(evidence_items) => {
                return self.receive_evidence_items(now, peer, evidence_items, view);
            }
            Message::Forks(epoch, told) => self.forks.pairs.receive(now, peer, (epoch, told)),
            // A lean link has no room for latecomers. What it holds, it still offers.
            Message::Orphans(Rumour::Offer { salt, rounds }) if !mesh.is_lean() => {
                for mut inventory in rounds {
                    inventory.authors = inventory.authors.intersection(view.voters());
                    if self.has_place_for(inventory.height, view) {
                        self.forks.rumours.receive_offer(peer, salt, inventory);
                    }
                }
            }
            Message::Orphans(Rumour::Want(height, authors, places)) => {
                self.forks.rumours.receive_want((height, peer), &authors, &places)
            }
            Message::Orphans(Rumour::Terms(terms)) => {
                let most = rumours::terms_max(&self.forks.suspects);
                for term in self.forks.rumours.awaited(peer, terms, most) {
                    self.gossip.receive_term(now, peer, term, view);
                }
            }
            _ => {}
        }
        None
    }

    /// Has them checked and kept, and gives back those of rounds that are not held.
    pub(super) fn receive_evidence_items(
        &mut self,
        now: Duration,
        peer: MemberId,
        evidence_items: Vec<EvidenceItem>,
        view: &View<Payload>,
    ) -> Option<Unplaced> {
        let mut strays = Vec::new();
        for evidence_item in evidence_items {
            match evidence_item {
                _ if !self.has_place_for(evidence_item.height(), view) => {
                    strays.push(evidence_item)
                }
                EvidenceItem::Header(header) => self.forks.headers.hear(peer, header),
                EvidenceItem::Aggregate(aggregate) if aggregate.purpose == Purpose::Event => {
                    self.gossip.receive_aggregate(now, peer, aggregate, view)
                }
                EvidenceItem::Aggregate(_) => strays.push(evidence_item),
            }
        }
        (!strays.is_empty()).then_some(Unplaced::OutOfReach(strays))
    }

    fn has_place_for(&self, height: Height, view: &View<Payload>) -> bool {
        (view.at(view.floor())..=view.at(view.frontier() + EARLY_ROUNDS)).contains(&height)
            || height < view.at(view.floor()) && self.signatures(height).is_some()
    }

    /// Adds to what gossip has `admitted` the headers that came by themselves, and all new evidence.
    pub(super) fn find_forks(
        &mut self,
        now: Duration,
        admitted: &mut Admitted,
        Agreement { crypto, view, .. }: &mut Agreement,
    ) {
        self.forks.keep(admitted);
        let Forks { headers, rumours, pairs, .. } = &mut self.forks;
        for checked in headers.check((now, self.me), crypto, view.roster()) {
            view.take_header(&checked);
            rumours.stir(height_of(&checked));
            admitted.headers.push(checked.header());
        }
        let proofs = headers.take_proofs(view.roster()).into_iter().chain(view.take_proofs());
        admitted.evidence.extend(proofs.map(Evidence::from));

        pairs.enter(view.roster().epoch);
        admitted.relayed.iter().for_each(|(author, own)| pairs.keep(*author, own));
        for &height in &admitted.forked {
            if let Some(signatures) = self.gossip.signatures(height) {
                pairs.catch(height, signatures.forkers());
            }
        }
        admitted.evidence.extend(pairs.check(now, crypto, view.roster()));
    }

    pub(super) fn send_about_forks(
        &mut self,
        Agreement { view, .. }: &Agreement,
        around: &Surroundings,
        rng: &mut impl Rng,
        post: &mut Post,
    ) {
        let Forks { headers, disputes, rumours, pairs, suspects, reached } = &mut self.forks;
        let (peers, epoch) =
            (around.mesh.neighbours().difference(view.forkers()), view.roster().epoch);
        let listeners = || around.listeners().intersection(&peers);
        for news in pairs.take_news() {
            let listeners = Vec::from_iter(listeners().iter());
            post.send_to_all(&listeners, Lane::Control, &Message::Forks(epoch, news));
        }
        let round_trip = around.neighbours.typical().round_trip;
        for (peer, want) in pairs.ask((post.now.uptime, round_trip), &peers, rng) {
            post.send(peer, Lane::Control, &Message::Forks(epoch, want));
        }
        for (peer, answer) in pairs.answer(|peer| post.may_answer(peer, Class::Decisions)) {
            post.answer(peer, Lane::Control, &Message::Forks(epoch, answer));
        }

        let frontier = view.at(view.frontier());
        let is_new_round = std::mem::replace(reached, frontier) != frontier && !around.is_behind;
        if is_new_round && !around.mesh.is_lean() {
            for (peer, want) in disputes.follow(view, headers, &peers, rng) {
                post.send(peer, Lane::Control, &Message::Orphans(want));
            }
        }
        *suspects = view.voters().difference(view.forkers());
        let held = &Held { gossip: &self.gossip, headers, suspects };
        if is_new_round {
            let settled = view.at(frontier.round.saturating_sub(SETTLED_ROUNDS));
            rumours.offer(settled, held, &listeners(), rng, post);
        }
        // The answers would queue with the rounds that it is fetching.
        if !around.is_behind || around.is_stalled && !around.is_jumping {
            rumours.ask(held, rng, post);
        }
        rumours.answer(held, around.neighbours.members().len(), post);
    }

    /// Sends a neighbour its own newest signature in each lane, which its disk may have lost.
    pub fn show_own(&self, peer: MemberId, post: &mut Post) {
        let (held, only) = (self.held(), MemberSet::from_iter([peer]));
        let (mut lanes, mut own) = (BTreeSet::new(), Vec::new());
        for height in self.forks.rumours.heights().rev() {
            let has_round_block =
                self.signatures(height).is_some_and(|it| it.authors().contains(peer));
            if has_round_block && lanes.insert(Some(order::Lane::RoundBlock)) {
                own.extend(
                    held.aggregates_of(height, &only)
                        .map(|aggregate| EvidenceItem::Aggregate(Aggregate::clone(aggregate))),
                );
            }
            for (_, &header) in held.headers.at(height).filter(|it| it.0.author() == peer) {
                if lanes.insert(order::Lane::of_claim(header.claim.purpose, height.round)) {
                    own.push(header.into());
                }
            }
        }
        if post.may_answer(peer, Class::Decisions) {
            Message::evidence_items(own).iter().for_each(|it| post.answer(peer, Lane::Control, it));
        }
    }

    fn held(&self) -> Held<'_> {
        Held { gossip: &self.gossip, headers: &self.forks.headers, suspects: &self.forks.suspects }
    }
}

/// The signatures that are held, for the witness to make evidence of, and to keep or pass on.
impl Rounds {
    pub fn signatures(&self, height: Height) -> Option<&Signatures> {
        self.gossip.signatures(height)
    }

    /// The rounds of which any are held, from this one up.
    pub fn signed_from(&self, first: Height) -> impl Iterator<Item = Height> {
        self.forks.rumours.heights().filter(move |&height| height >= first)
    }

    /// All of one round, with its aggregates added up.
    pub fn evidence_items(&self, height: Height, crypto: &Crypto) -> Vec<EvidenceItem> {
        let aggregates = self.signatures(height).into_iter().flat_map(Signatures::aggregates);
        let totals = totals(crypto, &Vec::from_iter(aggregates.map(|aggregate| &**aggregate)));
        let mut all = EvidenceItem::all(totals.into_iter().map(CheckedAggregate::into_inner));
        all.extend(self.forks.headers.at(height).map(|(_, &header)| EvidenceItem::Header(header)));
        all
    }

    /// What the fleet may not have of the rounds below `height`, newest first. Lists that were due
    /// come apart and last, since most rounds have two that nobody cites. A narrow link has room only
    /// for what is known to have gone unheard.
    pub fn orphans_below(
        &self,
        height: Height,
        agreement: &Agreement,
        is_narrow: bool,
    ) -> [Vec<EvidenceItem>; 2] {
        let (mut odd, mut usual) = (Vec::new(), Vec::new());
        for height in self.forks.rumours.untold(!is_narrow).filter(|&it| it < height) {
            for evidence_item in self.evidence_items(height, &agreement.crypto) {
                match agreement.view_of(height.epoch) {
                    Some(view) if has_spread(&evidence_item, self.me, view) => {}
                    Some(view) if was_due(&evidence_item, view) => usual.push(evidence_item),
                    _ => odd.push(evidence_item),
                }
            }
        }
        [odd, usual]
    }

    /// Those that have been checked since the last call, with those of one round and kind together.
    pub fn take_unarchived(&mut self) -> Vec<EvidenceItem> {
        let mut all = EvidenceItem::all(self.gossip.take_unarchived());
        all.extend(EvidenceItem::all(self.forks.headers.take_unarchived()));
        all
    }
}

fn was_due(evidence_item: &EvidenceItem, view: &View<Payload>) -> bool {
    let (round, signers) = (evidence_item.height().round, evidence_item.signers());
    let heard = view.listers(round).filter(|&it| view.authors(round).contains(it));
    evidence_item.purpose() == Purpose::List
        && view.has_quorum(round)
        && heard.take(LISTERS).any(|it| signers.contains(it))
}

/// Whether a quorum has cited all that it lists but for `me`, who has not forked.
fn has_spread(evidence_item: &EvidenceItem, me: MemberId, view: &View<Payload>) -> bool {
    let mut others = evidence_item.signers();
    others.remove(me);
    let (round, mut holders) = (evidence_item.height().round, MemberSet::new());
    for (_, round_block, signers) in
        view.round_blocks(round + 1).chain(view.round_blocks(round + 2))
    {
        let holds = match evidence_item {
            EvidenceItem::Header(it) => {
                Place::cited_by(round_block).any(|(_, hash)| hash == it.claim.content)
            }
            EvidenceItem::Aggregate(_) => round_block
                .list
                .and_then(|list| view.list(round, list))
                .is_some_and(|(list, _)| others.is_subset(&list.members)),
        };
        if holds {
            holders = holders.union(signers);
        }
    }
    others.is_empty() || view.is_quorum(&holders)
}
