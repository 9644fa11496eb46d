//! The first header of each list, proposal block and candidate block, kept for as long as the
//! aggregates of round blocks are.
//!
//! A view forgets a round at its floor, and a second header may come long after that.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_fleet::{
    Claim, Crypto, Equivocation, Height, MemberId, MemberSet, Purpose, Roster, SignedClaim,
};
use tidewatch_order::{Checked, Signed};

use super::evidence_item::height_of;
use crate::rounds::message::Place;

/// A round with so many headers takes more by rumour only if they could prove a fork here. It is
/// several times what honest members sign, and liars could sign three each.
const RUMOURED_MAX: usize = 64;
/// Of one neighbour, in one tick.
const UNCHECKED_MAX: usize = 256;
/// After a header that does not hold. Only checked ones are sent, so it is its sender's fault.
const IGNORED_FOR: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Headers {
    rounds: BTreeMap<Height, Held>,
    unchecked: BTreeMap<MemberId, Vec<SignedClaim>>,
    ignored_until: BTreeMap<MemberId, Duration>,
    unarchived: Vec<SignedClaim>,
    rivals: Vec<[SignedClaim; 2]>,
}

#[derive(Default)]
struct Held {
    firsts: BTreeMap<Place, SignedClaim>,
    forkers: MemberSet,
    /// Round blocks cite two variants of each.
    disputed: Vec<Place>,
}

/// Nothing unless it is the claim of a header.
pub(super) fn place_of(claim: &Claim) -> Option<Place> {
    match claim.purpose {
        Purpose::List => Some(Place::List(claim.author)),
        Purpose::ProposalBlock => Some(Place::ProposalBlock(claim.author)),
        Purpose::CandidateBlock => Some(Place::CandidateBlock(claim.author)),
        _ => None,
    }
}

impl Headers {
    pub fn at(&self, height: Height) -> impl Iterator<Item = (Place, &SignedClaim)> {
        let firsts = self.rounds.get(&height).into_iter().flat_map(|held| &held.firsts);
        firsts.map(|(&place, header)| (place, header))
    }

    pub fn get(&self, height: Height, place: Place) -> Option<&SignedClaim> {
        self.rounds.get(&height)?.firsts.get(&place)
    }

    /// Whether a header for this place is worth a check, given whether it `differs` from the first.
    pub fn would_take(
        &self,
        height: Height,
        place: Place,
        differs: impl FnOnce(&Claim) -> bool,
    ) -> bool {
        let Some(held) = self.rounds.get(&height) else { return true };
        !held.forkers.contains(place.author())
            && match held.firsts.get(&place) {
                Some(first) => differs(&first.claim),
                None => held.firsts.len() < RUMOURED_MAX || held.disputed.contains(&place),
            }
    }

    pub fn set_disputed(&mut self, height: Height, places: Vec<Place>) {
        self.rounds.entry(height).or_default().disputed = places;
    }

    /// Its signature must hold. Says whether it is the first in its place.
    pub fn keep(&mut self, header: SignedClaim) -> bool {
        let Some(place) = place_of(&header.claim) else { return false };
        let held = self.rounds.entry(height_of(&header.claim)).or_default();
        let Some(&first) = held.firsts.get(&place) else {
            held.firsts.insert(place, header);
            self.unarchived.push(header);
            return true;
        };
        if first.claim != header.claim && held.forkers.insert(place.author()) {
            self.rivals.push([first, header]);
        }
        false
    }

    pub fn hear(&mut self, from: MemberId, header: SignedClaim) {
        let unchecked = self.unchecked.entry(from).or_default();
        if unchecked.len() < UNCHECKED_MAX {
            unchecked.push(header);
        }
    }

    /// Keeps and gives those that have been heard, are news, and hold. One by `me` is news however
    /// full its round, since it may show that this node's disk is an old one.
    pub fn check(
        &mut self,
        (now, me): (Duration, MemberId),
        crypto: &Crypto,
        roster: &Roster,
    ) -> Vec<Checked<Claim>> {
        let mut news = Vec::new();
        for (from, headers) in std::mem::take(&mut self.unchecked) {
            if self.ignored_until.get(&from).is_some_and(|&until| now < until) {
                continue;
            }
            for header @ SignedClaim { claim, signature } in headers {
                let (height, Some(place)) = (height_of(&claim), place_of(&claim)) else { continue };
                let is_own = claim.author == me && self.get(height, place).is_none();
                if is_own || self.would_take(height, place, |first| *first != claim) {
                    let Some(checked) = (Signed { event: claim, signature }).check(crypto, roster)
                    else {
                        self.ignored_until.insert(from, now + IGNORED_FOR);
                        break;
                    };
                    self.keep(header);
                    news.push(checked);
                }
            }
        }
        news
    }

    /// Those that have been found since the last call.
    pub fn take_proofs(&mut self, roster: &Roster) -> Vec<Equivocation> {
        let prove = |[first, second]: [SignedClaim; 2]| {
            let key = roster.get(first.claim.author)?.key_in(first.claim.place.0)?;
            Some(Equivocation { key, first, second })
        };
        self.rivals.drain(..).filter_map(prove).collect()
    }

    /// Those that have been kept since the last call, round by round.
    pub fn take_unarchived(&mut self) -> Vec<SignedClaim> {
        self.unarchived.sort_by_key(|header| header.claim.place);
        std::mem::take(&mut self.unarchived)
    }

    pub fn forget_below(&mut self, height: Height) {
        self.rounds = self.rounds.split_off(&height);
    }
}

#[cfg(test)]
mod tests {
    use tidewatch_fleet::{Hash, trial};

    use super::*;

    const ME: u16 = 99;

    /// Each proposal block is an author, a signer and a content. Gives how many were taken, and who
    /// was proven to fork.
    fn hear(
        headers: &mut Headers,
        from: u16,
        proposal_blocks: &[(u16, u16, u8)],
    ) -> (usize, Vec<u16>) {
        let (crypto, roster) = (Crypto::simulated(Hash::ZERO), trial::genesis(&[1; 100]).roster());
        for &(author, signer, content) in proposal_blocks {
            let (author, content) = (MemberId(author), Hash([content; 32]));
            let claim = Claim { purpose: Purpose::ProposalBlock, author, place: (0, 0), content };
            let signed = Checked::sign(claim, &crypto, &trial::member_key(signer.into()));
            headers.hear(MemberId(from), signed.header());
        }
        let taken = headers.check((Duration::ZERO, MemberId(ME)), &crypto, &roster).len();
        let proofs = headers.take_proofs(&roster).into_iter();
        (taken, proofs.inspect(|it| it.verify(&crypto).unwrap()).map(|it| it.member().0).collect())
    }

    #[test]
    fn a_forged_header_convicts_nobody_and_keeps_out_no_true_one() {
        let headers = &mut Headers::default();
        assert_eq!(hear(headers, 1, &[(5, 5, 0), (5, 1, 1), (6, 6, 0)]), (1, vec![]));
        assert_eq!(hear(headers, 1, &[(5, 5, 1)]), (0, vec![]), "its sender is ignored");
        assert_eq!(hear(headers, 2, &[(5, 5, 0), (5, 5, 1), (5, 5, 2)]), (1, vec![5]));
    }

    #[test]
    fn a_full_round_still_takes_a_rival_a_disputed_header_and_this_members_own() {
        let headers = &mut Headers::default();
        let flood = Vec::from_iter((0..90).map(|author| (author, author, 0)));
        assert_eq!(hear(headers, 1, &flood), (RUMOURED_MAX, vec![]));
        headers.set_disputed(Height::default(), vec![Place::ProposalBlock(MemberId(95))]);
        let more = [(94, 94, 0), (3, 3, 1), (95, 95, 0), (95, 95, 1), (ME, ME, 0)];
        assert_eq!(hear(headers, 1, &more), (4, vec![3, 95]));
    }
}
