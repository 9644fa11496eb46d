//! Passing on the signatures that no event cites.
//!
//! A cited event reaches every node, so its forks meet. A forker can also show two late events to
//! two nodes, neither of which cites what it got. So each tells a few neighbours, who do the same
//! if it is news to them, and the two spread until some node holds both.

use std::collections::BTreeMap;

use rand::Rng;
use rand::seq::IteratorRandom;
use tidewatch_fleet::{Height, MemberId, Round, Sum};
use tidewatch_mesh::Class;
use tidewatch_order::Dag;

use super::inbox::Inbox;
use super::{Bundle, Surroundings, checking};
use crate::wire::{Message, Post};
use crate::{Lane, Payload};

/// A rumour that each tells to this many reaches all but a fiftieth.
const FAN_OUT: usize = 4;
/// By then whatever will cite a round has come.
const SETTLED_ROUNDS: Round = 4;

pub(super) fn pass_on(
    me: MemberId,
    dag: &Dag<Payload>,
    rounds: &mut BTreeMap<Height, Inbox>,
    around: &Surroundings,
    rng: &mut impl Rng,
    post: &mut Post,
) {
    let settled = dag.at(dag.frontier().saturating_sub(SETTLED_ROUNDS));
    for (&height, inbox) in rounds.range_mut(..settled) {
        let mut orphans = inbox.signatures.authors().difference(&inbox.widely_known);
        orphans.remove(me);
        if height.epoch == settled.epoch && !orphans.is_empty() {
            let children = dag.bodies(height.round + 1);
            orphans = children.fold(orphans, |left, child| left.difference(&child.cites));
        }
        if !orphans.is_empty() && !post.has_room(Class::History) {
            return;
        }
        inbox.widely_known = inbox.signatures.authors().clone();
        if orphans.is_empty() {
            continue;
        }
        let sums = inbox.signatures.sums();
        let offers: Vec<_> = sums.iter().map(|sum| (sum.signers(), sum.parts.len())).collect();
        for at in checking::cover(orphans.difference(dag.forkers()), &offers) {
            let bundle =
                Bundle { height, sums: vec![Sum::only(&sums[at], &orphans)], drafts: Vec::new() };
            for peer in around.listeners().iter().choose_multiple(rng, FAN_OUT) {
                post.send(peer, Lane::Bulk, &Message::Events(bundle.clone()));
            }
        }
    }
}
