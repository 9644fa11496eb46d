//! Fetching the headers of payload blocks of which round blocks cite two variants.
//!
//! A liar may cite a hash that nobody signed, but an honest citer holds the header. So only citers
//! are asked, each once, and a false citation costs nobody but its signer's neighbours a few bytes.
//! Whoever is no citer's neighbour has the header by rumour from one who is.

use std::collections::BTreeMap;

use rand::Rng;
use rand::seq::IteratorRandom;
use tidewatch_fleet::{Height, MemberId, MemberSet, Round};
use tidewatch_order::{Dispute, View};

use super::headers::{Headers, place_of};
use super::message::Rumour;
use crate::Payload;
use crate::rounds::message::Place;

/// Below the frontier. What is cited later than that is left to rumour.
const FOLLOWED_ROUNDS: Round = 8;
/// For each variant, in each round that it stays in dispute.
const ASKED_AT_ONCE: usize = 2;

#[derive(Default)]
pub(super) struct Disputes {
    asked: BTreeMap<Height, BTreeMap<Place, MemberSet>>,
}

impl Disputes {
    /// To be called once in each round.
    pub fn follow(
        &mut self,
        view: &View<Payload>,
        headers: &mut Headers,
        neighbours: &MemberSet,
        rng: &mut impl Rng,
    ) -> Vec<(MemberId, Rumour)> {
        let lowest = view.frontier().saturating_sub(FOLLOWED_ROUNDS);
        self.asked = self.asked.split_off(&view.at(lowest));
        let mut wants = BTreeMap::<_, Vec<_>>::new();
        for height in (lowest..view.frontier()).map(|round| view.at(round)) {
            let mut disputed = Vec::new();
            for Dispute { claim, citers } in view.disputes(height.round) {
                let Some(place) = place_of(&claim) else { continue };
                let asked = self.asked.entry(height).or_default().entry(place).or_default();
                let unasked = citers.intersection(neighbours).difference(asked);
                for peer in unasked.iter().choose_multiple(rng, ASKED_AT_ONCE) {
                    asked.insert(peer);
                    wants.entry((peer, height)).or_default().push(place);
                }
                disputed.push(place);
            }
            disputed.dedup();
            headers.set_disputed(height, disputed);
        }
        let want =
            |((peer, height), places)| (peer, Rumour::Want(height, MemberSet::new(), places));
        wants.into_iter().map(want).collect()
    }
}
