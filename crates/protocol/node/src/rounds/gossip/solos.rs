//! The lists and payload blocks of one round that have come, with a signature that holds, and are
//! not yet in the view.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_fleet::{Hash, MemberId, MemberSet, codec};
use tidewatch_order::{Checked, Leave, Parents, Unfit, View};

use super::Admitted;
use super::aggregates::{named_under, parts_bytes};
use crate::Payload;
use crate::pool::{Entrusted, Mention, Pool};
use crate::rounds::message::{Abridged, Parcel, Place, RoundBlocks, Solo};

#[derive(Default)]
pub(super) struct Solos {
    /// The hash of the first header that came for each place.
    pub firsts: BTreeMap<Place, Hash>,
    pub waiting: BTreeMap<(Place, Hash), Waiting>,
}

pub(super) struct Waiting {
    /// It is abridged until every mention has been filled in.
    pub parcel: Parcel,
    /// The mentions that can't be filled in, by their places in the load, if they are only a few of many.
    pub lacking: Vec<u16>,
    pub spelt: Option<Parents>,
    pub since: Duration,
    /// The neighbours that it came from.
    pub holders: MemberSet,
    pub unfit: Option<Unfit>,
    /// Those whose events rest on it, and on whose accounts it may be taken.
    pub sponsors: MemberSet,
    /// It came by the grid's second hop or later, so that others may have missed it.
    pub is_to_pass_on: bool,
}

impl Solos {
    /// A whole copy replaces an abridged one.
    pub fn hold(
        &mut self,
        now: Duration,
        peer: MemberId,
        hash: Hash,
        parcel: Parcel,
    ) -> &mut Waiting {
        let place = parcel.event.place();
        self.firsts.entry(place).or_insert(hash);
        let waiting = self.waiting.entry((place, hash)).or_insert_with(|| Waiting {
            parcel: parcel.clone(),
            lacking: Vec::new(),
            spelt: None,
            since: now,
            holders: MemberSet::new(),
            unfit: None,
            sponsors: MemberSet::new(),
            is_to_pass_on: false,
        });
        if waiting.parcel.abridged.is_some() {
            waiting.parcel = parcel;
        }
        waiting.holders.insert(peer);
        waiting
    }

    pub fn variants_waiting(&self, place: Place) -> usize {
        self.waiting.range((place, Hash::ZERO)..).take_while(|it| it.0.0 == place).count()
    }

    /// Says whether any has become whole.
    pub fn fill_in(&mut self, pool: &Pool) -> bool {
        let mut has_filled = false;
        for waiting in self.waiting.values_mut() {
            has_filled |= fill_in(&mut waiting.parcel, pool);
            let few = waiting.parcel.abridged.as_ref().and_then(|abridged| {
                let most = Entrusted::PROPOSALS_MAX.min(abridged.mentions.len() / 8);
                Some(Vec::from_iter(lacking(abridged, pool).take(most + 1)))
                    .filter(|it| it.len() <= most)
            });
            waiting.lacking = few.unwrap_or_default();
        }
        has_filled
    }

    /// The round blocks that lists are known to name, and that the view lacks.
    pub fn named(&self) -> Vec<&Parents> {
        let unfit = self.waiting.values().filter_map(|waiting| waiting.unfit.as_ref());
        Vec::from_iter(unfit.filter_map(|unfit| match unfit {
            Unfit::NeedsBranches(parents) => Some(parents),
            _ => None,
        }))
    }

    /// Those whose events are known to rest on a round block of this body, which the view lacks.
    pub fn sponsors_of(&self, body: &Hash) -> MemberSet {
        let mut sponsors = MemberSet::new();
        for ((place, _), waiting) in &self.waiting {
            if matches!(&waiting.unfit, Some(Unfit::NeedsBranches(it)) if !named_under(it, body).is_empty())
            {
                sponsors.extend(waiting.sponsors.iter().chain([place.author()]));
            }
        }
        sponsors
    }

    /// Roughly what it takes to hold those that only this neighbour has sent.
    pub fn bytes_from(&self, peer: MemberId) -> usize {
        let theirs = self.waiting.values().filter(|it| it.holders.iter().eq([peer]));
        theirs.map(|it| memory_bytes(&it.parcel, it.spelt.as_ref())).sum()
    }

    pub fn discard(&mut self, peer: MemberId) {
        self.waiting.retain(|_, it| !it.holders.iter().eq([peer]));
    }
}

impl Waiting {
    /// Says whether the view has it now.
    pub fn offer(&mut self, view: &mut View<Payload>, leave: Leave, news: &mut Admitted) -> bool {
        let taken = match &self.parcel.event {
            _ if self.parcel.abridged.is_some() => return false,
            Solo::List(list) => {
                let list = Checked::from_own_disk(list.clone());
                let taken = view.take_list(&list, self.spelt.as_ref(), leave);
                taken.map(|is_new| news.lists.extend(is_new.then_some(list)))
            }
            Solo::PayloadBlock(payload_block) => {
                let payload_block = Checked::from_own_disk(payload_block.clone());
                let taken = view.take_payload_block(&payload_block, leave);
                taken.map(|is_new| news.payload_blocks.extend(is_new.then_some(payload_block)))
            }
        };
        self.unfit = taken.err();
        self.unfit.is_none()
    }

    pub fn is_hopeless(&self) -> bool {
        matches!(self.unfit, Some(Unfit::OutOfReach | Unfit::Malformed | Unfit::TooLarge))
    }
}

/// Says whether it has become whole.
pub(super) fn fill_in(parcel: &mut Parcel, pool: &Pool) -> bool {
    let Some(abridged) = &parcel.abridged else { return false };
    let is_all_here = lacking(abridged, pool).next().is_none();
    let filled = is_all_here.then(|| parcel.fill_in(|it| Some(pool.mentioned(it)?.clone().into())));
    filled.flatten().map(|event| *parcel = Parcel::whole(event)).is_some()
}

/// Where in its load the proposals are that the pool lacks.
fn lacking(abridged: &Abridged, pool: &Pool) -> impl Iterator<Item = u16> {
    let is_lacking = |it: Mention| it != Mention::NONE && pool.mentioned(it).is_none();
    (0..=u16::MAX).zip(&abridged.mentions).filter(move |(_, it)| is_lacking(**it)).map(|(at, _)| at)
}

pub(super) fn memory_bytes(parcel: &Parcel, spelt: Option<&Parents>) -> usize {
    let proposals = &parcel.event.load().proposals;
    let evidence =
        proposals.iter().flat_map(|it| it.claimed_aggregates()).map(|it| parts_bytes(&it.parts));
    let mentions = parcel.abridged.as_ref().map_or(0, |it| size_of_val(it.mentions.as_slice()));
    let proposals =
        proposals.len() * size_of::<tidewatch_ledger::Proposal>() + evidence.sum::<usize>();
    let spelt = spelt.map_or(0, |it| parts_bytes(&it.0));
    let spelling = parcel.spelling.as_ref().map_or(0, |it| {
        parts_bytes(&it.parents.0) + it.totals.iter().map(RoundBlocks::memory_bytes).sum::<usize>()
    });
    size_of::<Waiting>() + codec::encoded_len(parcel) + proposals + mentions + spelt + spelling
}
