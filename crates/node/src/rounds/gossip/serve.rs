//! Answering neighbours' wants, in turns and within the budget.
//!
//! Whatever is in the DAG can be had by its hash, with a sum that proves it. A want for events that
//! are not here yet stands for a while, so a node that asks early is fed as if by a third hop.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidewatch_fleet::{Height, MemberId, codec};
use tidewatch_mesh::Class;
use tidewatch_order::Dag;

use super::bundle::{heap_bytes, parts_bytes};
use super::inbox::Inbox;
use super::response::responses;
use crate::agreement::Agreement;
use crate::wire::{Message, Post, Want, Wanted};
use crate::{DATAGRAM_BYTES_MAX, Lane, Payload};

/// For each neighbour: two for each round that it may be fetching.
const WANTS_MAX: usize = 2 * super::needs::WINDOW_ROUNDS as usize;
/// What those may take to hold. The longest that a fleet of 1,000 has a use for takes a quarter.
const WANTS_BYTES_MAX: usize = 256 * 1024;
/// Of one answer for a live round or a hole, this much goes at once. The rest waits its turn on the link.
const URGENT_BYTES_MAX: usize = 4 * DATAGRAM_BYTES_MAX;

#[derive(Default)]
pub(super) struct Server {
    wants: BTreeMap<MemberId, VecDeque<Standing>>,
    turn: usize,
}

struct Standing {
    want: Want,
    /// What it took to hold when it came.
    bytes: usize,
    /// When it came, or when its round began here if that was later.
    since: Duration,
    /// How many events its round had when it was last looked at.
    seen: usize,
    /// Its answer has been found too long to go at once, and is not made again until it can go.
    is_heavy: bool,
}

impl Server {
    pub fn accept(&mut self, now: Duration, peer: MemberId, want: Want) {
        let (wants, bytes) = (self.wants.entry(peer).or_default(), memory_bytes(&want));
        wants.push_back(Standing { want, bytes, since: now, seen: 0, is_heavy: false });
        while wants.len() > WANTS_MAX
            || wants.iter().map(|it| it.bytes).sum::<usize>() > WANTS_BYTES_MAX
        {
            wants.pop_front();
        }
    }

    pub fn unlink(&mut self, peer: MemberId) {
        self.wants.remove(&peer);
    }

    pub fn serve(
        &mut self,
        agreement: &Agreement,
        rounds: &BTreeMap<Height, Inbox>,
        stands_for: Duration,
        post: &mut Post,
    ) {
        let now = post.now.uptime;
        self.turn = self.turn.wrapping_add(1);
        let mut turns = Vec::from_iter(&mut self.wants);
        let first = self.turn % turns.len().max(1);
        turns.rotate_left(first);
        for (&peer, wants) in turns {
            let is_early = |it: &&mut Standing| it.want.height > agreement.frontier();
            wants.iter_mut().filter(is_early).for_each(|it| it.since = now);
            wants.retain(|standing| now < standing.since + stands_for);
            wants.retain_mut(|Standing { want, seen, is_heavy, .. }| {
                let height = want.height;
                let held = agreement.dag_of(height.epoch).zip(rounds.get(&height));
                if matches!(want.wanted, Wanted::Round(_)) {
                    return !send_round(peer, want, held, post);
                }
                let Some((dag, inbox)) = held.filter(|(dag, _)| dag.len(height.round) > *seen)
                else {
                    return true;
                };
                let is_live = height >= agreement.at(agreement.dag.last_whole_round());
                // A stalled node asks for a whole round again and again, which would overflow its link.
                let is_whole =
                    matches!(&want.wanted, Wanted::Authors(it) if dag.has_honest_member(it));
                let is_urgent = is_live || !is_whole;
                let class = if is_urgent { Class::Decisions } else { Class::DecisionCatchUp };
                let has_room = post.has_room_for(peer, Class::DecisionCatchUp);
                if !post.may_answer(peer, class) || (*is_heavy && !has_room) {
                    return true;
                }
                let answers = responses(want, dag, inbox);
                // Or each time that it asked again, another copy would join the queue.
                *is_heavy =
                    answers.iter().map(codec::encoded_len).sum::<usize>() > URGENT_BYTES_MAX;
                if *is_heavy && !has_room {
                    return true;
                }
                *seen = dag.len(height.round);
                let mut bytes = 0;
                for answer in answers {
                    bytes += codec::encoded_len(&answer);
                    let lane = if is_urgent && bytes <= URGENT_BYTES_MAX {
                        Lane::Express
                    } else {
                        Lane::Bulk
                    };
                    post.answer(peer, lane, &Message::Response(answer));
                }
                is_live && strike_off(want, dag)
            });
        }
        self.wants.retain(|_, wants| !wants.is_empty());
    }
}

fn memory_bytes(want: &Want) -> usize {
    let wanted = match &want.wanted {
        Wanted::Authors(set) | Wanted::Branches(set) | Wanted::Round(set) => heap_bytes(set),
        Wanted::Events(events) => parts_bytes(events),
        Wanted::Bodies(hashes) | Wanted::Parents(hashes) => size_of_val(hashes.as_slice()),
    };
    size_of::<Standing>() + heap_bytes(&want.known) + wanted
}

/// Says whether it has been answered.
fn send_round(
    peer: MemberId,
    want: &Want,
    held: Option<(&Dag<Payload>, &Inbox)>,
    post: &mut Post,
) -> bool {
    let may_answer = post.may_answer(peer, Class::DecisionCatchUp);
    if may_answer {
        for answer in held.into_iter().flat_map(|(dag, inbox)| responses(want, dag, inbox)) {
            post.answer(peer, Lane::Bulk, &Message::Response(answer));
        }
        post.answer(peer, Lane::Bulk, &Message::RoundSent(want.height));
    }
    may_answer
}

/// Says whether anything is left.
fn strike_off(want: &mut Want, dag: &Dag<Payload>) -> bool {
    let round = want.height.round;
    match &mut want.wanted {
        Wanted::Authors(authors) => {
            *authors = authors.difference(dag.authors(round));
            !authors.is_empty()
        }
        Wanted::Bodies(hashes) | Wanted::Parents(hashes) => {
            hashes.retain(|hash| dag.body(round, hash).is_none());
            !hashes.is_empty()
        }
        Wanted::Events(_) | Wanted::Branches(_) | Wanted::Round(_) => false,
    }
}
