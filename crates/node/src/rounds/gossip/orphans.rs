//! Passing on the signatures that no honest event is sure to cite.
//!
//! A cited event reaches every node, so its forks meet. A forker can also show two late events to
//! two nodes, neither of which cites what it got. So each offers such *orphans* to a few neighbours,
//! who ask for them and do the same if they are news, and the two spread until some node holds both.
//!
//! Most orphans are honest latecomers that everyone has, which is why they are offered and not pushed.
//! A node can't tell those from the others: liars can bring one by any number of paths, or cite it.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use tidewatch_fleet::{Height, MemberId, MemberSet, Round, Sum};
use tidewatch_mesh::Class;
use tidewatch_order::{Dag, Signatures};

use super::inbox::Inbox;
use super::{Bundle, Surroundings, checking};
use crate::agreement::Agreement;
use crate::rounds::message::Rumour;
use crate::wire::{Message, Post};
use crate::{Lane, Payload};

/// With a third lying, a rumour that is told to this many dies at its source once in 700 times.
pub(crate) const FAN_OUT: usize = 6;
/// By then whatever will cite a round has come.
const SETTLED_ROUNDS: Round = 4;
/// A link that brings nothing out is given up well within this, and what was sent on it is lost.
const IN_DOUBT_FOR: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Orphans {
    wanted: BTreeMap<(Height, MemberId), MemberSet>,
    /// What each neighbour has offered that is not here, and has yet to be asked for.
    offered: BTreeMap<(Height, MemberId), MemberSet>,
    /// This node's latest offer of each round, until it must have arrived.
    in_doubt: BTreeMap<Height, Told>,
}

struct Told {
    at: Duration,
    peers: MemberSet,
    /// Of those, the ones whose links have gone since.
    lost: MemberSet,
}

impl Orphans {
    pub fn unlink(&mut self, peer: MemberId) {
        for told in self.in_doubt.values_mut().filter(|it| it.peers.contains(peer)) {
            told.lost.insert(peer);
        }
    }

    pub fn receive(
        &mut self,
        (peer, height, rumour): (MemberId, Height, Rumour),
        held: Option<&Signatures>,
        members: usize,
    ) {
        match rumour {
            Rumour::Offer(parts) => {
                let mut new = MemberSet::new();
                for (hash, signers) in &parts {
                    let known = held.map(|it| it.signers_of(hash).union(it.forkers()));
                    new = new.union(&signers.difference(&known.unwrap_or_default()));
                }
                let new = new.iter().take_while(|it| it.index() < members).collect::<MemberSet>();
                if !new.is_empty() {
                    self.offered.entry((height, peer)).or_default().extend(new.iter());
                }
            }
            Rumour::Want(authors) => {
                let authors = held.map(|held| authors.intersection(held.authors()));
                self.wanted.extend(authors.map(|authors| ((height, peer), authors)));
            }
        }
    }

    /// An offer is shorter than the reply to it, so that counts as an answer.
    pub fn ask(&mut self, oldest: Option<Height>, post: &mut Post) {
        self.offered.retain(|&(height, peer), new| {
            let may_ask = post.may_answer(peer, Class::Decisions);
            if may_ask {
                let want = Message::Orphans(height, Rumour::Want(std::mem::take(new)));
                post.answer(peer, Lane::Express, &want);
            }
            !may_ask && Some(height) >= oldest
        });
    }

    /// To be called once in each round.
    pub fn offer(
        &mut self,
        me: MemberId,
        agreement: &Agreement,
        rounds: &mut BTreeMap<Height, Inbox>,
        around: &Surroundings,
        rng: &mut impl Rng,
        post: &mut Post,
    ) {
        let now = post.now.uptime;
        self.in_doubt.retain(|height, told| {
            let is_lost = told.lost.len() * 2 > told.peers.len() || told.peers.is_empty();
            if let Some(inbox) = rounds.get_mut(height).filter(|_| is_lost) {
                inbox.offered = inbox.offered.difference(&inbox.orphans);
            }
            !is_lost && now < told.at + IN_DOUBT_FOR
        });
        let settled = agreement.at(agreement.dag.frontier().saturating_sub(SETTLED_ROUNDS));
        for (&height, inbox) in rounds.range_mut(..settled) {
            let mut orphans = inbox.signatures.authors().difference(&inbox.offered);
            orphans.remove(me);
            if let Some(dag) = agreement.dag_of(height.epoch) {
                orphans = uncited(orphans.difference(dag.forkers()), height.round, dag);
            }
            if !orphans.is_empty() {
                if !post.has_room(Class::History) {
                    return;
                }
                let parts = inbox.signatures.parts();
                let parts = parts.map(|(&hash, signers)| (hash, signers.intersection(&orphans)));
                let offer = Rumour::Offer(parts.filter(|(_, it)| !it.is_empty()).collect());
                let peers = around.listeners().iter().choose_multiple(rng, FAN_OUT);
                post.send_to_all(&peers, Lane::Bulk, &Message::Orphans(height, offer));
                inbox.orphans.extend(orphans.iter());
                let (peers, lost) = (peers.into_iter().collect(), MemberSet::new());
                self.in_doubt.insert(height, Told { at: now, peers, lost });
            }
            inbox.offered.clone_from(inbox.signatures.authors());
        }
    }

    pub fn answer(&mut self, rounds: &BTreeMap<Height, Inbox>, post: &mut Post) {
        self.wanted.retain(|&(height, peer), authors| {
            let Some(inbox) = rounds.get(&height) else { return false };
            if !post.may_answer(peer, Class::History) {
                return true;
            }
            for sum in sums_of(authors.clone(), inbox) {
                let bundle = Bundle { height, sums: vec![sum], drafts: vec![] };
                post.answer(peer, Lane::Bulk, &Message::Events(bundle));
            }
            false
        });
    }
}

/// What may be on this node alone, if its offers have gone unheard or it has had no turn to make them.
pub(super) fn untold(inbox: &Inbox) -> impl Iterator<Item = Sum> {
    sums_of(inbox.signatures.authors().difference(&inbox.offered).union(&inbox.orphans), inbox)
}

fn sums_of(authors: MemberSet, inbox: &Inbox) -> impl Iterator<Item = Sum> {
    let sums = inbox.signatures.sums();
    let offers: Vec<_> = sums.iter().map(|sum| (sum.signers(), sum.parts.len())).collect();
    checking::cover(authors, &offers).into_iter().map(|at| Sum::clone(&sums[at]))
}

/// Those of `authors` whose events in `round` may have been cited by liars alone.
fn uncited(mut authors: MemberSet, round: Round, dag: &Dag<Payload>) -> MemberSet {
    if !authors.is_empty() && dag.has_honest_member(dag.authors(round + 1)) {
        let by_all =
            dag.bodies(round + 1).fold(authors.clone(), |all, it| all.intersection(&it.cites));
        let is_uncited = |&author: &MemberId| !dag.has_honest_member(&dag.citing(round, author));
        authors = authors.difference(&by_all).iter().filter(is_uncited).collect();
    }
    authors
}
