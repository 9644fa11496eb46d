//! Passing on the signatures that no honest event is sure to cite.
//!
//! A cited event reaches every node, so its forks meet. A forker can also show two late events to
//! two nodes, neither of which cites what it got. So each offers such *orphans* to a few neighbours,
//! who ask for them and do the same if they are news, and the two spread until some node holds both.
//!
//! Most orphans are honest latecomers that everyone has, which is why they are offered and not pushed.
//! A node can't tell those from the others: liars can bring one by any number of paths, or cite it.

use std::collections::BTreeMap;

use rand::Rng;
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Hash, Height, MemberId, MemberSet, Round, Sum};
use tidewatch_mesh::Class;
use tidewatch_order::{Dag, Signatures};

use super::inbox::Inbox;
use super::{Bundle, Surroundings, checking};
use crate::agreement::Agreement;
use crate::wire::{Message, Post};
use crate::{Lane, Payload};

/// With a third lying, a rumour that is told to this many dies at its source once in 700 times.
pub(crate) const FAN_OUT: usize = 6;
/// By then whatever will cite a round has come.
const SETTLED_ROUNDS: Round = 4;

/// About the orphans of one round.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Rumour {
    /// Who signed which body.
    Offer(Vec<(Hash, MemberSet)>),
    Want(MemberSet),
}

#[derive(Default)]
pub(super) struct Orphans {
    wanted: BTreeMap<(Height, MemberId), MemberSet>,
    /// What each neighbour has offered that is not here, and has yet to be asked for.
    offered: BTreeMap<(Height, MemberId), MemberSet>,
}

impl Orphans {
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
        me: MemberId,
        agreement: &Agreement,
        rounds: &mut BTreeMap<Height, Inbox>,
        around: &Surroundings,
        rng: &mut impl Rng,
        post: &mut Post,
    ) {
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
            }
            inbox.offered.clone_from(inbox.signatures.authors());
        }
    }

    pub fn answer(&mut self, rounds: &BTreeMap<Height, Inbox>, post: &mut Post) {
        self.wanted.retain(|&(height, peer), authors| {
            let Some(sums) = rounds.get(&height).map(|it| it.signatures.sums()) else {
                return false;
            };
            if !post.may_answer(peer, Class::History) {
                return true;
            }
            let offers: Vec<_> = sums.iter().map(|sum| (sum.signers(), sum.parts.len())).collect();
            for at in checking::cover(authors.clone(), &offers) {
                let bundle = Bundle { height, sums: vec![Sum::clone(&sums[at])], drafts: vec![] };
                post.answer(peer, Lane::Bulk, &Message::Events(bundle));
            }
            false
        });
    }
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
