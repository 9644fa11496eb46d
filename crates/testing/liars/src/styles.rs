//! Lies that are told [by hand](crate::hand): in what is listed, what is cited and who is sent it.

use std::collections::BTreeMap;

use rand::Rng;
use rand::seq::IteratorRandom;
use tidewatch_fleet::{Hash, MemberSet, Round};
use tidewatch_node::Payload;
use tidewatch_node::wire::{Marker, Message, Place, Solo};
use tidewatch_order::{BIDS_MAX, Beat, Citation, LIGHT_BYTES_MAX, Parents, Role, Slot};

use crate::hand::{Kept, Style, accomplices};
use crate::stage::Stage;

/// So few that half of a pack, split between two lists, is still over a hundredth of the fleet.
const PACKS: u64 = 5;

/// It signs its beats on time, so that its turns to list and to stand come, and lets them pass.
pub(crate) struct Truant;

impl Style for Truant {
    fn list(&mut self, _: &mut Stage, _: Round) -> Option<Solo> {
        None
    }

    fn cargo(&mut self, _: &mut Stage, _: Round, _: Role) -> Option<Solo> {
        None
    }
}

/// It cites no honest cargo, and no honest list if there is another. So every honest citation is needed.
pub(crate) struct Shunner;

impl Style for Shunner {
    fn beat(&mut self, stage: &mut Stage, _: &Kept, beat: &mut Beat) {
        let (view, accomplices) = (stage.node.view(), accomplices(stage));
        beat.cargo =
            beat.cargo.iter().copied().filter(|it| accomplices.contains(it.0.author)).collect();
        if let Some(list) = &mut beat.list
            && let Some(theirs) =
                view.lists(beat.height.round - 2).find(|it| accomplices.contains(it.author))
        {
            *list = theirs.citation();
        }
    }
}

/// It shuns, and its lists name a bare quorum, of those who cite least. So they elect nothing honest.
pub(crate) struct Spoiler;

impl Style for Spoiler {
    fn beat(&mut self, stage: &mut Stage, kept: &Kept, beat: &mut Beat) {
        Shunner.beat(stage, kept, beat);
    }

    fn list(&mut self, stage: &mut Stage, round: Round) -> Option<Solo> {
        let view = stage.node.view();
        let mut bodies = Vec::from_iter(view.beats(round));
        bodies.sort_by_key(|(_, beat, signers)| (beat.cargo.len(), signers.len()));
        let (mut members, mut named) = (MemberSet::new(), BTreeMap::<Hash, MemberSet>::new());
        for (body, member) in bodies.iter().flat_map(|it| it.2.iter().map(|member| (it.0, member)))
        {
            if !view.is_quorum(&members) && members.insert(member) {
                named.entry(body).or_default().insert(member);
            }
        }
        Some(stage.sign_list(view.at(round), &Parents(Vec::from_iter(named)), Payload::default()))
    }
}

/// It bids in every round, and sends each of its events to half of the fleet. So honest lists name
/// beats that their readers lack, which it gives to nobody who asks.
pub(crate) struct Halver;

impl Style for Halver {
    fn cargo(&mut self, stage: &mut Stage, round: Round, role: Role) -> Option<Solo> {
        stage.sign_cargo(round, role, Payload::default())
    }

    fn publish(&mut self, stage: &mut Stage, event: Message) {
        let half = stage.rng.random_range(0..2);
        stage.push(&stage.halves()[half], &event);
    }

    fn answers(&self) -> bool {
        false
    }
}

/// It halves and spoils, and is never taken for a loner: it signs one body with a pack of others, and
/// one of its own only in every fourth round.
pub(crate) struct Mingler;

impl Style for Mingler {
    fn beat(&mut self, stage: &mut Stage, kept: &Kept, beat: &mut Beat) {
        Spoiler.beat(stage, kept, beat);
        if !beat.height.round.is_multiple_of(4) {
            beat.time.0 = beat.time.0 / 1000 * 1000 + 1 + u64::from(stage.me().0) % PACKS;
        }
    }

    fn list(&mut self, stage: &mut Stage, round: Round) -> Option<Solo> {
        Spoiler.list(stage, round)
    }

    fn cargo(&mut self, stage: &mut Stage, round: Round, role: Role) -> Option<Solo> {
        Halver.cargo(stage, round, role)
    }

    fn publish(&mut self, stage: &mut Stage, event: Message) {
        Halver.publish(stage, event);
    }

    fn answers(&self) -> bool {
        false
    }
}

/// Its beats cite as much cargo as a beat may, by hashes that nobody signed, so that honest members
/// seem to have forked. One in three cites such a list too, and so does each of its candidacies.
pub(crate) struct Fabulist;

impl Style for Fabulist {
    fn beat(&mut self, stage: &mut Stage, _: &Kept, beat: &mut Beat) {
        let Some(list) = &mut beat.list else { return };
        let (view, rng) = (stage.node.view(), &mut *stage.rng);
        if rng.random_ratio(1, 3) {
            list.hash = Hash(rng.random());
        }
        let bidders = view.voters().iter().choose_multiple(rng, BIDS_MAX);
        let authors =
            [(Role::Bid, bidders), (Role::Candidacy, view.candidates(beat.height.round - 1))];
        let slots = authors
            .iter()
            .flat_map(|(role, all)| all.iter().map(|&author| Slot { role: *role, author }));
        let cargo = BTreeMap::from_iter(slots.map(|slot| (slot, Hash(rng.random()))));
        beat.cargo = cargo.into_iter().collect();
    }

    fn cargo(&mut self, stage: &mut Stage, round: Round, role: Role) -> Option<Solo> {
        let mut event = Shunner.cargo(stage, round, role)?;
        if let Solo::Cargo(cargo) = &mut event {
            cargo.event.list.hash = Hash(stage.rng.random());
        }
        Some(stage.sign_again(event))
    }
}

/// It lists every round with the heaviest load that anyone may carry, and cites its own lists. Whoever
/// would take its beat must fetch that.
pub(crate) struct Upstart;

impl Style for Upstart {
    fn beat(&mut self, stage: &mut Stage, kept: &Kept, beat: &mut Beat) {
        let place = Place::List(stage.me());
        if let Some(own) = place.below(beat.height).and_then(|below| kept.get(&(below, place))) {
            beat.list = Some(Citation { author: stage.me(), hash: own.hash() });
        }
    }

    fn list(&mut self, stage: &mut Stage, round: Round) -> Option<Solo> {
        let count = LIGHT_BYTES_MAX / size_of::<Marker>() - 1;
        let markers = (0..count).map(|_| Marker(stage.rng.random())).collect();
        let (view, load) = (stage.node.view(), Payload { markers, ..Payload::default() });
        Some(stage.sign_list(view.at(round), &view.listable(round)?, load))
    }

    fn lists_always(&self) -> bool {
        true
    }
}
