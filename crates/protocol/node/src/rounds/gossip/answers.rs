//! What a want is answered with. All of it is in the view, so whatever it rests on can be had here too.

use std::collections::BTreeSet;

use tidewatch_fleet::{CheckedSum, Crypto, Hash, MemberSet, Round, Sum, codec};
use tidewatch_order::{
    Beat, CARGO_REACH, Checked, Citation, List, Parents, Role, Signed, Slot, View,
};

use super::checking::cover;
use super::receiving::SUMS_MAX;
use super::sums::{Sums, is_fanciful};
use crate::rounds::message::{Beats, Place, Solo, Spelling, Wanted};
use crate::{DATAGRAM_BYTES_MAX, Events, MESSAGE_BYTES_MAX, Payload};

/// An answer ends with the first event that takes it past this. The rest is asked for again.
const ANSWER_BYTES: usize = MESSAGE_BYTES_MAX / 8;
/// Of the lists of a round that may yet be cited.
const UNCITED_LISTS_MAX: usize = 3;

/// One round, as this node holds it.
#[derive(Clone, Copy)]
pub(super) struct Held<'a> {
    pub round: Round,
    pub view: &'a View<Payload>,
    pub sums: &'a Sums,
    pub crypto: &'a Crypto,
}

impl Held<'_> {
    pub fn answer(&self, wanted: &Wanted) -> Events {
        let (view, round) = (self.view, self.round);
        let mut answer =
            Answer { held: self, events: Events::at(view.at(round)), room: ANSWER_BYTES };
        match wanted {
            Wanted::AllOf(authors) if !authors.is_subset(view.authors(round)) => {}
            Wanted::Beats(authors) | Wanted::AllOf(authors) => {
                answer.add_beats(&self.beats_of(authors))
            }
            Wanted::Branches(parents) => answer.add_beats(parents),
            Wanted::Event(place, hash) => {
                answer.add_event(*place, |it| hash.is_none_or(|hash| hash == it))
            }
            Wanted::Spelling(list) => {
                if let Some((list, parents)) = view.list(round, *list) {
                    answer.events.lists.push((list.signed().clone(), Some(parents.clone())));
                    answer.add_beats(parents);
                }
            }
            Wanted::AnyList => self.best_lists().take(1).for_each(|list| answer.add_list(list)),
            Wanted::Round => answer.add_round(),
            Wanted::Proposals(..) => {}
        }
        // Whoever lacks a list is likely to lack some of what it names.
        if let (Wanted::Event(..) | Wanted::AnyList, [(list, _)]) =
            (wanted, &answer.events.lists[..])
            && self.sums.is_dear()
        {
            answer.add_beats(&self.beats_of(&list.event.members));
        }
        answer.events
    }

    /// One beat of each of `authors` that has one here.
    pub fn beats_of(&self, authors: &MemberSet) -> Parents {
        let mut left = authors.clone();
        let beats = self.view.beats(self.round).map(|(hash, _, signers)| {
            let signers = signers.intersection(&left);
            left = left.difference(&signers);
            (hash, signers)
        });
        Parents(beats.filter(|(_, signers)| !signers.is_empty()).collect())
    }

    /// Sums that list `beats`, to be pushed.
    pub fn totals(&self, beats: &Parents) -> Vec<Beats> {
        self.sums.proofs(beats, self.crypto).iter().filter_map(|sum| self.pack(sum)).collect()
    }

    /// Lines on trust that list all of `authors` who are here, if a total would take over a packet and they are shorter.
    /// A total that is passed on is added to others, and soon counts each member many times.
    pub fn lines(&self, authors: &MemberSet) -> Option<Vec<Beats>> {
        let wanted = authors.intersection(self.view.authors(self.round));
        let (terms, checked) = (&self.sums.terms, self.sums.signatures.sums());
        let totals =
            Vec::from_iter(checked.iter().map(|it| (it.signers(), codec::encoded_len(it))));
        let total_bytes: usize =
            cover(wanted.clone(), &totals).iter().map(|&at| totals[at].1).sum();
        if total_bytes <= DATAGRAM_BYTES_MAX {
            return None;
        }
        let lines = terms.iter().map(|(_, signers, bytes)| (signers.clone(), *bytes));
        let offers = Vec::from_iter(lines.chain(totals));
        let chosen = cover(wanted, &offers);
        let pack = |&at: &usize| match terms.get(at) {
            Some((term, ..)) => {
                let mut line = self.pack_with(term, |hash| self.sums.body(hash))?;
                line.is_on_trust = true;
                Some(line)
            }
            None => self.pack(&checked[at - terms.len()]),
        };
        let is_shorter = chosen.iter().map(|&at| offers[at].1).sum::<usize>() < total_bytes;
        is_shorter.then(|| chosen.iter().map(pack).collect())?
    }

    /// An event is named by its author alone if this node can serve it, and knows of no other variant.
    pub fn pack(&self, sum: &CheckedSum) -> Option<Beats> {
        self.pack_with(sum, |hash| self.sums.body(hash))
    }

    pub fn pack_with<'b>(
        &self,
        sum: &Sum,
        body: impl Fn(&Hash) -> Option<&'b Beat>,
    ) -> Option<Beats> {
        let is_known = |place: Place, hash| {
            !self.view.forkers().contains(place.author())
                && place.below(sum.height).is_some_and(|it| place.is_in(self.view, it.round, hash))
        };
        Beats::pack(sum, body, is_known)
    }

    fn is_fanciful(&self, beat: &Beat) -> bool {
        let is_held = |place: Place, hash| {
            place.below(beat.height).is_some_and(|it| place.is_in(self.view, it.round, hash))
        };
        is_fanciful(beat, is_held)
    }

    /// With its spelling if it names a forker.
    pub fn spell(&self, list: &Checked<List<Payload>>) -> (Signed<List<Payload>>, Option<Parents>) {
        let names_forker = list.members.overlap(self.sums.signatures.forkers()) > 0;
        let listed = self.view.list(self.round, list.citation()).filter(|_| names_forker);
        (list.signed().clone(), listed.map(|(_, parents)| parents.clone()))
    }

    /// The bids that have not been passed over, and the best such candidacy.
    pub fn cargo_that_may_win(&self) -> Vec<(Slot, tidewatch_fleet::Hash)> {
        let Held { view, round, .. } = *self;
        let mut cargo = Vec::from_iter(view.all_cargo(round).map(|it| (it.slot, it.hash())));
        cargo.retain(|cargo| {
            let others = view.beats(round + 1).filter(|(_, beat, _)| !beat.cargo.contains(cargo));
            !view.is_quorum(&others.fold(MemberSet::new(), |all, (.., signers)| all.union(signers)))
        });
        let head =
            view.candidates(round).into_iter().map(|author| Slot { role: Role::Candidacy, author });
        let head = head.into_iter().find(|slot| cargo.iter().any(|it| it.0 == *slot));
        cargo.retain(|&(slot, _)| slot.role == Role::Bid || Some(slot) == head);
        cargo
    }

    /// For a list that may name a fork which its author has yet to see.
    pub fn spelling(&self, event: &Solo) -> Option<Spelling> {
        let list = Citation { author: event.place().author(), hash: event.hash() };
        let (_, parents) = self
            .view
            .list(self.round, list)
            .filter(|_| !self.sums.signatures.forkers().is_empty())?;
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

    /// Every body that the sums list goes with them, or the asker could not pass them on. But one
    /// that is long for what nobody may have signed goes only if it is wanted.
    fn add_beats(&mut self, beats: &Parents) {
        let Held { sums, crypto, .. } = *self.held;
        let mut given = BTreeSet::from_iter(self.events.beats.iter().map(Beat::hash));
        let wanted = BTreeSet::from_iter(beats.0.iter().map(|(hash, _)| hash));
        let mut proofs = sums.proofs(beats, crypto);
        proofs.retain(|it| !self.events.sums.contains(it));
        for sum in proofs.into_iter().take(SUMS_MAX - self.events.sums.len()) {
            if given.len() + sum.parts.len() > 2 * Events::BEATS_MAX
                || !self.spend(codec::encoded_len(&sum))
            {
                break;
            }
            let hashes = sum.parts.iter().map(|(hash, _)| hash).filter(|&&hash| given.insert(hash));
            let bodies = hashes.filter_map(|hash| Some((hash, sums.body(hash)?)));
            let bodies =
                bodies.filter(|(hash, beat)| wanted.contains(hash) || !self.held.is_fanciful(beat));
            self.events.beats.extend(bodies.map(|(_, beat)| beat.clone()));
            self.events.sums.push(sum.into_inner());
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
        let mut cargo = view.all_cargo(round).filter(|it| Place::of(it.slot) == place);
        if let Some(cargo) = cargo.find(|it| is_wanted(it.hash()))
            && self.spend(codec::encoded_len(cargo.signed()))
        {
            self.events.cargo.push(cargo.signed().clone());
        }
    }

    /// Its beats, the lists that are cited, and the cargo that may win.
    fn add_round(&mut self) {
        let (held @ Held { view, .. }, round) = (self.held, self.held.round);
        self.add_beats(&held.beats_of(view.voters()));
        let cited = view.beats(round + 2).filter_map(|(_, beat, _)| beat.list);
        let above = (round + 1..=round + CARGO_REACH).flat_map(|above| view.all_cargo(above));
        let mut lists = BTreeSet::from_iter(
            cited.chain(above.filter(|it| it.list_round == round).map(|it| it.list)),
        );
        if !view.has_quorum(round + CARGO_REACH) {
            lists.extend(held.best_lists().take(UNCITED_LISTS_MAX).map(Checked::citation));
        }
        for (list, parents) in lists.into_iter().filter_map(|it| view.list(round, it)) {
            self.add_list(list);
            if list.members.overlap(held.sums.signatures.forkers()) > 0 {
                self.add_beats(parents);
            }
        }
        let cargo = held.cargo_that_may_win();
        cargo.into_iter().for_each(|(slot, hash)| self.add_event(Place::of(slot), |it| it == hash));
    }
}
