//! Passing on the signatures that no list or round block is sure to bring to everyone.
//!
//! A forker can show two late events to two nodes, and nothing that counts need ever cite either. So
//! each node offers a few neighbours an [`Inventory`] of each round that is over. They ask for what
//! they lack or hold otherwise, and offer that on, until some node holds both.
//!
//! Most such *orphans* are honest latecomers that everyone has. An inventory therefore names no hash,
//! and where it agrees with what its reader holds it costs no reply and no check.
//!
//! An aggregate can't be split, and a node checks many as one total. If it passed that on, an
//! orphan would gather a whole round about it on its way. So a first answer is made of the *terms*
//! that came here.
//!
//! Queues make latecomers, and answers for those would make longer queues. So answers have a small fixed
//! share of the uplink, in even parts for each neighbour.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use rand::seq::{IteratorRandom, SliceRandom};
use serde::Serialize;
use tidewatch_fleet::{Aggregate, Claim, Hash, Height, MemberId, MemberSet, codec};
use tidewatch_mesh::{Allowance, Class};

use super::message::{Inventory, Print, Rumour};
use super::{EvidenceItem, Held};
use crate::rounds::gossip::checking::cover;
use crate::rounds::message::Place;
use crate::wire::{Message, Post};
use crate::{DATAGRAM_BYTES_MAX, Lane};

/// With a third lying, a rumour that is told to this many dies at its source once in 700 times.
pub(crate) const FAN_OUT: usize = 6;
/// So that several rounds share a packet.
const OFFER_EVERY: Duration = Duration::from_secs(3);
/// Long enough for the last answers to have come.
const ASK_EVERY: Duration = Duration::from_secs(3);
const MEMBERS_AT_FULL_PACE: usize = 480;
/// An offer that has waited so many turns is taken up whatever else has been asked, or liars with
/// more to offer could keep it waiting for ever.
const PATIENT_TURNS: u8 = 2;
/// A link that brings nothing out is given up well within this, and what was sent on it is lost.
const IN_DOUBT_FOR: Duration = Duration::from_secs(30);
/// Of one round, in an inventory or a want: every place of a third of 480.
pub(super) const PLACES_MAX: usize = 512;

/// Terms are kept of so many rounds, by when a rumour has usually gone round.
const TERM_ROUNDS: usize = 32;
/// Of one round: every line of 2,000 members, twice.
const TERMS_KEPT_MAX: usize = 192;
/// Of one answer: so many, or one for each so many members. More would be longer than a total.
const TERMS_SENT_MAX: usize = 12;
const MEMBERS_PER_TERM: usize = 48;

/// Of the uplink, for all answers.
const UPLINK_ONE_IN: u64 = 10;
/// A neighbour may have so much of its part in advance, which is enough to prove any one fork.
const ANSWERED_AHEAD_MAX: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(super) struct Rumours {
    /// Each member's part of the share. It outlasts a link.
    shares: BTreeMap<MemberId, Allowance>,
    rounds: BTreeMap<Height, Telling>,
    /// Whose round blocks were in this node's last offer of each round.
    offered: BTreeMap<Height, MemberSet>,
    offers: BTreeMap<(Height, MemberId), Offer>,
    wanted: BTreeMap<(Height, MemberId), (MemberSet, Vec<Place>)>,
    terms: BTreeMap<Height, Terms>,
    offer_at: Duration,
    ask_at: Duration,
}

#[derive(Default)]
struct Terms {
    aggregates: Vec<Aggregate>,
    /// Whose round blocks each neighbour has been sent. If it asks for one again, it is sent only
    /// what is sure to hold.
    sent: BTreeMap<MemberId, MemberSet>,
}

/// How far this node has got with passing on what it holds of a round.
enum Telling {
    Due,
    /// `lost` are those of `peers` whose links have gone since.
    InDoubt {
        since: Duration,
        peers: MemberSet,
        lost: MemberSet,
    },
    Done,
}

/// A neighbour's, that has yet to be found to agree with what is here.
struct Offer {
    salt: u32,
    inventory: Inventory,
    turns: u8,
    is_answer_due: bool,
}

fn print(salt: u32, value: &impl Serialize) -> Print {
    let [first, second, ..] = Hash::of("print", &(salt, value)).0;
    [first, second]
}

impl Held<'_> {
    fn inventory(&self, salt: u32, height: Height) -> Inventory {
        let signatures = self.signatures(height);
        let authors =
            signatures.map(|it| it.authors().intersection(self.suspects)).unwrap_or_default();
        let headers = self
            .headers
            .at(height)
            .filter(|it| self.suspects.contains(it.0.author()))
            .take(PLACES_MAX);
        let headers = headers.map(|(place, it)| (place, print(salt, &it.claim.content))).collect();
        Inventory { height, bodies: self.bodies_of(salt, height, &authors), authors, headers }
    }

    /// Whose round blocks to ask for, or nothing once it is seen to agree. Bodies can be compared
    /// only when all its authors are here. If one of those is a known forker, it is left to this
    /// node's own offers.
    fn news_in(&self, Offer { salt, inventory, turns, .. }: &Offer) -> Option<MemberSet> {
        let Inventory { height, authors, bodies, .. } = inventory;
        let suspects = authors.intersection(self.suspects);
        let checked = self.signatures(*height).map(|it| it.authors().clone()).unwrap_or_default();
        if !suspects.is_subset(&checked) {
            // What is claimed may be false, again and again.
            let here =
                if *turns > PATIENT_TURNS + 1 { checked } else { self.gossip.claimed(*height) };
            return Some(suspects.difference(&here));
        }
        (suspects == *authors && self.bodies_of(*salt, *height, authors) != *bodies)
            .then_some(suspects)
    }

    fn bodies_of(&self, salt: u32, height: Height, authors: &MemberSet) -> Print {
        let parts = self.signatures(height).into_iter().flat_map(|it| it.parts());
        let parts = parts.map(|(body, signers)| (body, signers.intersection(authors)));
        print(salt, &Vec::from_iter(parts.filter(|(_, signers)| !signers.is_empty())))
    }
}

impl Terms {
    /// An answer that lists the same of `authors` as the `checked` aggregates do, if there is a
    /// shorter one.
    fn shorten(
        &mut self,
        checked: &[&Aggregate],
        (peer, authors): (MemberId, &MemberSet),
        terms_max: usize,
    ) -> Option<Vec<Aggregate>> {
        let sent = self.sent.entry(peer).or_default();
        if std::mem::replace(sent, sent.union(authors)).overlap(authors) > 0 {
            return None;
        }
        let all = Vec::from_iter(self.aggregates.iter().chain(checked.iter().copied()));
        let offers = Vec::from_iter(all.iter().map(|it| (it.signers(), codec::encoded_len(it))));
        let chosen =
            Vec::from_iter(cover(authors.clone(), &offers).into_iter().map(|at| all[at].clone()));
        let is_shorter = codec::encoded_len(&chosen) < codec::encoded_len(&checked);
        (is_shorter && chosen.len() <= terms_max).then_some(chosen)
    }
}

/// Latecomers and totals both grow with the fleet, so a large one takes its turns more seldom.
fn slowness(suspects: &MemberSet) -> u32 {
    (suspects.len() / MEMBERS_AT_FULL_PACE).max(1) as u32
}

pub(super) fn terms_max(suspects: &MemberSet) -> usize {
    TERMS_SENT_MAX.max(suspects.len() / MEMBERS_PER_TERM)
}

impl Rumours {
    /// There is news of this round to pass on.
    pub fn stir(&mut self, height: Height) {
        self.rounds.insert(height, Telling::Due);
    }

    /// As `stir`, unless all these authors have been offered.
    pub fn note_round_blocks(&mut self, height: Height, authors: &MemberSet) {
        if self.offered.get(&height).is_none_or(|offered| !authors.is_subset(offered)) {
            self.stir(height);
        }
    }

    /// The rounds of which anything is held.
    pub fn heights(&self) -> impl DoubleEndedIterator<Item = Height> {
        self.rounds.keys().copied()
    }

    /// Those of which this node may be alone in holding something, newest first. With `or_in_doubt`,
    /// also those that it has offered too lately to be sure that anyone heard.
    pub fn untold(&self, or_in_doubt: bool) -> impl Iterator<Item = Height> {
        let untold = self.rounds.iter().rev().filter(move |(_, telling)| match telling {
            Telling::Due => true,
            Telling::InDoubt { .. } => or_in_doubt,
            Telling::Done => false,
        });
        untold.map(|(&height, _)| height)
    }

    pub fn unlink(&mut self, peer: MemberId) {
        self.offers.retain(|&(_, from), _| from != peer);
        self.wanted.retain(|&(_, by), _| by != peer);
        for telling in self.rounds.values_mut() {
            if let Telling::InDoubt { peers, lost, .. } = telling
                && peers.contains(peer)
                && lost.insert(peer)
                && lost.len() * 2 > peers.len()
            {
                *telling = Telling::Due;
            }
        }
    }

    pub fn receive_offer(&mut self, peer: MemberId, salt: u32, inventory: Inventory) {
        if inventory.headers.len() <= PLACES_MAX {
            let is_answer_due =
                self.offers.get(&(inventory.height, peer)).is_some_and(|it| it.is_answer_due);
            self.offers.insert(
                (inventory.height, peer),
                Offer { salt, inventory, turns: 0, is_answer_due },
            );
        }
    }

    pub fn keep_term(&mut self, term: &Aggregate) {
        let kept = &mut self.terms.entry(term.height).or_default().aggregates;
        if kept.len() < TERMS_KEPT_MAX && codec::encoded_len(term) <= DATAGRAM_BYTES_MAX {
            kept.push(term.clone());
        }
        if self.terms.len() > TERM_ROUNDS {
            self.terms.pop_first();
        }
    }

    /// Those of a neighbour's terms that are worth a check. A false one costs it nothing, so it has one answer to each want.
    pub fn awaited(
        &mut self,
        peer: MemberId,
        mut terms: Vec<Aggregate>,
        terms_max: usize,
    ) -> Vec<Aggregate> {
        let height = terms.first().map(|it| it.height).unwrap_or_default();
        let is_due = self
            .offers
            .get_mut(&(height, peer))
            .is_some_and(|it| std::mem::take(&mut it.is_answer_due));
        terms.truncate(terms_max);
        terms.retain(|it| is_due && it.height == height);
        terms
    }

    pub fn receive_want(
        &mut self,
        (height, peer): (Height, MemberId),
        authors: &MemberSet,
        places: &[Place],
    ) {
        if self.rounds.contains_key(&height) {
            let wanted = self.wanted.entry((height, peer)).or_default();
            wanted.0 = wanted.0.union(authors);
            wanted.1.extend(places.iter().take(PLACES_MAX - wanted.1.len()));
        }
    }

    /// Of the rounds below `settled`. It is to be called only as rounds go on: what a stalled node
    /// has told, it may have told to none but those who are cut off with it.
    pub fn offer(
        &mut self,
        settled: Height,
        held: &Held,
        listeners: &MemberSet,
        rng: &mut impl Rng,
        post: &mut Post,
    ) {
        let now = post.now.uptime;
        if now < self.offer_at || listeners.is_empty() || !post.has_room(Class::History) {
            return;
        }
        self.offer_at = now + OFFER_EVERY * slowness(held.suspects);
        let (peers, salt) = (listeners.iter().choose_multiple(rng, FAN_OUT), rng.random());
        let mut rounds = Vec::new();
        for (&height, telling) in self.rounds.range_mut(..settled) {
            match *telling {
                Telling::Due => {
                    let inventory = held.inventory(salt, height);
                    self.offered.insert(height, inventory.authors.clone());
                    rounds.push(inventory);
                    let (peers, lost) = (peers.iter().copied().collect(), MemberSet::new());
                    *telling = Telling::InDoubt { since: now, peers, lost };
                }
                Telling::InDoubt { since, .. } if now >= since + IN_DOUBT_FOR => {
                    *telling = Telling::Done
                }
                _ => {}
            }
        }
        if !rounds.is_empty() {
            post.send_to_all(&peers, Lane::Bulk, &Message::Orphans(Rumour::Offer { salt, rounds }));
        }
    }

    /// An aggregate can't be split, so each answer is about as long as a whole round. In each turn
    /// it therefore asks only the neighbour with most news of a round, which often covers what the
    /// others offer.
    pub fn ask(&mut self, held: &Held, rng: &mut impl Rng, post: &mut Post) {
        if post.now.uptime < self.ask_at {
            return;
        }
        self.ask_at = post.now.uptime + ASK_EVERY * slowness(held.suspects);
        let mut asked = BTreeMap::<Height, MemberSet>::new();
        let offers = std::mem::take(&mut self.offers).into_iter();
        let mut offers = Vec::from_iter(offers.map(|(key, it)| (held.news_in(&it), key, it)));
        offers.shuffle(rng);
        offers.sort_by_key(|(news, ..)| Reverse(news.as_ref().map(MemberSet::len)));
        for (news, key @ (height, peer), mut offer) in offers {
            // An offer is shorter than the reply to it, so that counts as an answer.
            if !post.may_answer(peer, Class::History) {
                self.offers.insert(key, offer);
                continue;
            }
            let places = offer.inventory.headers.drain(..).filter(|&(place, theirs)| {
                let differs = |ours: &Claim| print(offer.salt, &ours.content) != theirs;
                held.suspects.contains(place.author())
                    && held.headers.would_take(height, place, differs)
            });
            let places = Vec::from_iter(places.map(|(place, _)| place));
            let asked = asked.entry(height).or_default();
            let authors = match &news {
                Some(news) if offer.turns > PATIENT_TURNS => news.clone(),
                Some(news) if offer.turns == PATIENT_TURNS || asked.is_empty() => {
                    news.difference(asked)
                }
                _ => MemberSet::new(),
            };
            *asked = asked.union(&authors);
            offer.is_answer_due |= !authors.is_empty();
            if !authors.is_empty() || !places.is_empty() {
                let want = Message::Orphans(Rumour::Want(height, authors, places));
                post.answer(peer, Lane::Bulk, &want);
            }
            if news.is_some() && offer.turns < PATIENT_TURNS + 3 {
                self.offers.insert(key, Offer { turns: offer.turns + 1, ..offer });
            }
        }
    }

    pub fn answer(&mut self, held: &Held, neighbours: usize, post: &mut Post) {
        let now = post.now.uptime;
        let part_bits_s =
            post.budget.capacity().up_bits_s / UPLINK_ONE_IN / neighbours.max(1) as u64;
        self.wanted.retain(|&(height, peer), (authors, places)| {
            let share = self.shares.entry(peer).or_default();
            if share.debt(now) >= ANSWERED_AHEAD_MAX || !post.may_answer(peer, Class::History) {
                return true;
            }
            let headers = places.iter().filter_map(|&it| held.headers.get(height, it).copied());
            let mut evidence_items = EvidenceItem::all(headers);
            let checked = Vec::from_iter(held.aggregates_of(height, authors).map(|it| &**it));
            let terms = self
                .terms
                .get_mut(&height)
                .and_then(|it| it.shorten(&checked, (peer, authors), terms_max(held.suspects)));
            if terms.is_none() {
                evidence_items.extend(EvidenceItem::all(checked.into_iter().cloned()));
            }
            let terms = terms.map(|it| Message::Orphans(Rumour::Terms(it)));
            for message in terms.into_iter().chain(Message::evidence_items(evidence_items)) {
                share.spend_bytes(now, codec::encoded_len(&message), part_bits_s);
                post.answer(peer, Lane::Bulk, &message);
            }
            false
        });
    }

    pub fn forget_below(&mut self, height: Height) {
        self.rounds = self.rounds.split_off(&height);
        self.offered = self.offered.split_off(&height);
        self.offers = self.offers.split_off(&(height, MemberId(0)));
        self.wanted = self.wanted.split_off(&(height, MemberId(0)));
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use tidewatch_fleet::{BlsSignature, Now, Purpose, trial};
    use tidewatch_mesh::Budget;
    use tidewatch_order::View;

    use super::*;
    use crate::rounds::gossip::Gossip;
    use crate::{Effect, Events};

    const PEER: MemberId = MemberId(0);

    /// Each member has a body of its own.
    fn aggregate(members: Range<u8>) -> Aggregate {
        let part = |it| (Hash([it; 32]), MemberSet::from_iter([MemberId(it.into())]));
        let (parts, signature) = (members.map(part).collect(), BlsSignature([0; 48]));
        Aggregate { purpose: Purpose::Event, height: Height::default(), parts, signature }
    }

    #[test]
    fn a_round_block_is_sent_in_its_term_at_first_and_in_a_checked_total_if_it_is_wanted_again() {
        let mut terms =
            Terms { aggregates: vec![aggregate(0..9), aggregate(9..10)], ..Terms::default() };
        let (total, wanted) = (aggregate(0..10), aggregate(9..10).signers());
        let answers = [(); 2].map(|_| terms.shorten(&[&total], (PEER, &wanted), TERMS_SENT_MAX));
        assert_eq!(answers, [Some(vec![aggregate(9..10)]), None]);
    }

    #[test]
    fn answers_take_a_tenth_of_the_uplink_however_many_are_wanted() {
        const NEIGHBOURS: u16 = 10;
        const SECONDS: u64 = 300;
        let (mut gossip, mut rumours) = (Gossip::new(PEER), Rumours::default());
        let mut view = View::new(trial::genesis(&[1; 4]).roster().into(), 0);
        let (total, height) = (aggregate(0..250), Height::default());
        let _ = gossip
            .restore(Events { aggregates: vec![total.clone()], ..Events::at(height) }, &mut view);
        rumours.stir(height);
        let held =
            Held { gossip: &gossip, headers: &Default::default(), suspects: &total.signers() };
        let (budget, out) = (&mut Budget::default(), &mut Vec::new());
        for tick in 0..SECONDS * 10 {
            for peer in (0..NEIGHBOURS).map(MemberId) {
                rumours.receive_want((height, peer), &aggregate(0..1).signers(), &[]);
            }
            let now = Now { uptime: Duration::from_millis(tick * 100), ..Now::default() };
            rumours.answer(
                &held,
                NEIGHBOURS.into(),
                &mut Post { now, budget, informed: MemberSet::new(), out },
            );
        }
        let bits = |it: &Effect| {
            if let Effect::Send { bytes, .. } = it { 8 * bytes.len() as u64 } else { 0 }
        };
        let percent =
            out.iter().map(bits).sum::<u64>() * 100 / (budget.capacity().up_bits_s * SECONDS);
        assert!((9..=11).contains(&percent), "{percent}%");
    }

    #[test]
    fn a_neighbour_has_only_so_many_terms_checked_for_each_want() {
        let (mut rumours, height) = (Rumours::default(), Height::default());
        let (authors, headers) = (aggregate(0..1).signers(), Vec::new());
        rumours.receive_offer(PEER, 0, Inventory { height, authors, bodies: [0; 2], headers });
        let taken = [false, true, false].map(|is_asked| {
            rumours.offers.values_mut().for_each(|it| it.is_answer_due |= is_asked);
            rumours.awaited(PEER, vec![aggregate(0..1); 99], TERMS_SENT_MAX).len()
        });
        assert_eq!(taken, [0, TERMS_SENT_MAX, 0]);
    }
}
