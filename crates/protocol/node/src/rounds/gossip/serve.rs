//! Answering neighbours' wants, in turns and within the budget.
//!
//! A want for events that are not here yet stands for a while, so a node that asks early is fed as
//! if by a third hop.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidewatch_fleet::{Height, MemberId, MemberSet, Round, codec};
use tidewatch_ledger::PROPOSAL_BYTES_MAX;
use tidewatch_mesh::Class;

use super::aggregates::parts_bytes;
use super::answers::Held;
use super::receiving::WINDOW_ROUNDS;
use super::wariness::Wariness;
use super::{Inbox, Surroundings, held};
use crate::Payload;
use crate::agreement::Agreement;
use crate::pool::{Entrusted, Hop};
use crate::rounds::progress::STALL;
use crate::wire::{Message, Post, Want, Wanted};
use crate::{DATAGRAM_BYTES_MAX, Events, Lane};

/// For each neighbour: two for each round that it may be fetching.
const WANTS_MAX: usize = 2 * WINDOW_ROUNDS as usize;
/// What those may take to hold.
const WANTS_BYTES_MAX: usize = 256 * 1024;
/// An answer this short goes at once, if its asker's link brings it in a quarter of a second. A longer one waits its turn.
const URGENT_BYTES_MAX: usize = 16 * DATAGRAM_BYTES_MAX;

/// Whoever asks about a round further down has been losing datagrams, and is answered on a stream.
const LIVE_ROUNDS: Round = 3;

#[derive(Default)]
pub(super) struct Server {
    wants: BTreeMap<MemberId, VecDeque<Standing>>,
    turn: usize,
}

struct Standing {
    want: Want,
    /// What it took to hold when it came.
    bytes: usize,
    since: Duration,
    /// How many events its round had when it was last looked at.
    seen: Option<usize>,
    /// It has had some round blocks, and gets the rest once they are a quorum.
    is_half_answered: bool,
    /// Its answer has been found too long to go at once, and is not made again until it can go.
    is_heavy: bool,
}

impl Server {
    pub fn accept(&mut self, now: Duration, peer: MemberId, want: Want) {
        let bytes = size_of::<Standing>()
            + match &want.wanted {
                Wanted::RoundBlocks(authors) | Wanted::AllOf(authors) => authors.span() / 8,
                Wanted::Branches(parents) => parts_bytes(&parents.0),
                Wanted::Proposals(.., places) => size_of_val(places.as_slice()),
                _ => 0,
            };
        let wants = self.wants.entry(peer).or_default();
        let earlier = wants.iter().position(|it| it.want == want).and_then(|at| wants.remove(at));
        wants.push_back(Standing {
            want,
            bytes,
            since: now,
            seen: None,
            is_half_answered: false,
            is_heavy: earlier.is_some_and(|it| it.is_heavy),
        });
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
        (rounds, wariness): (&BTreeMap<Height, Inbox>, &Wariness),
        reached_at: Duration,
        around: &Surroundings,
        post: &mut Post,
    ) {
        let (now, stands_for) = (post.now.uptime, around.timing.answer() * 2);
        // In a long stall, answers may be the only way for round blocks to travel.
        let is_stalled = now > reached_at + STALL * 2;
        self.turn = self.turn.wrapping_add(1);
        let mut turns = Vec::from_iter(&mut self.wants);
        let first = self.turn % turns.len().max(1);
        turns.rotate_left(first);
        for (&peer, wants) in turns {
            let down_bytes_s =
                around.mesh.capacity(peer).map_or(0, |it| it.down_bits_s as usize / 8);
            let urgent_bytes = (down_bytes_s / 4).clamp(DATAGRAM_BYTES_MAX, URGENT_BYTES_MAX);
            // A node of 0.3.0 would take lines for no answer, and go on to ask for whole rounds.
            let takes_lines = wariness.may_send_on_trust(now, &MemberSet::from_iter([peer]))
                && !around.neighbours.on_wire_10().contains(peer);
            wants.retain_mut(|standing| {
                let held = held(standing.want.height, rounds, agreement);
                let is_answered = match standing.want.wanted {
                    Wanted::Round => send_round(peer, standing.want.height, held, post),
                    Wanted::Proposals(slot, hash, ref places) => {
                        let payload_block =
                            held.and_then(|it| it.view.payload_block(it.round, slot, hash));
                        payload_block.is_some_and(|it| send_proposals(peer, &it.load, places, post))
                    }
                    _ => held.is_some_and(|held| {
                        (is_stalled || !standing.is_premature(held))
                            && standing.answer((peer, urgent_bytes), takes_lines, held, post)
                    }),
                };
                !is_answered && now < standing.since + stands_for
            });
        }
        self.wants.retain(|_, wants| !wants.is_empty());
    }
}

impl Standing {
    /// Whether an answer would leave a large fleet's asker still short of a quorum. The asker's own
    /// feeds are then bringing the same latecomers, each with its whole line.
    fn is_premature(&self, Held { view, round, .. }: Held) -> bool {
        let Wanted::RoundBlocks(lacked) = &self.want.wanted else { return false };
        view.is_large()
            && !view.is_quorum(&view.voters().difference(lacked).union(view.authors(round)))
    }

    /// Says whether it is done with.
    fn answer(
        &mut self,
        (peer, urgent_bytes): (MemberId, usize),
        takes_lines: bool,
        held: Held,
        post: &mut Post,
    ) -> bool {
        let Held { view, round, .. } = held;
        let count = view.authors(round).len()
            + view.lists(round).count()
            + view.payload_blocks(round).count();
        let has_room = post.has_room_for(peer, Class::DecisionCatchUp);
        if self.seen == Some(count)
            || self.is_half_answered && !view.has_quorum(round)
            || self.is_heavy && !has_room
            || !post.may_answer(peer, Class::Decisions)
        {
            return false;
        }
        let lines = match &self.want.wanted {
            Wanted::AllOf(authors) if !authors.is_subset(view.authors(round)) => None,
            Wanted::RoundBlocks(authors) | Wanted::AllOf(authors) if takes_lines => {
                held.lines(authors)
            }
            _ => None,
        };
        let answer = lines.unwrap_or_else(|| {
            let events = Some(held.answer(&self.want.wanted)).filter(|it| !it.is_empty());
            Vec::from_iter(events.map(|it| codec::encode(&Message::Events(it))))
        });
        if answer.is_empty() {
            self.seen = Some(count);
            return false;
        }
        // Or each time that it asked again, another copy would join the queue.
        self.is_heavy = answer.iter().map(Vec::len).sum::<usize>() > urgent_bytes;
        if self.is_heavy && !has_room {
            return false;
        }
        let lane = match round + LIVE_ROUNDS >= view.frontier() {
            _ if self.is_heavy => Lane::Bulk,
            true => Lane::Express,
            false => Lane::Control,
        };
        answer.into_iter().for_each(|it| post.answer_with_events(peer, lane, it));
        let Wanted::RoundBlocks(authors) = &mut self.want.wanted else { return true };
        *authors = authors.difference(view.authors(round));
        (self.seen, self.is_half_answered) = (Some(count), true);
        view.has_quorum(round) || view.is_quorum(&view.voters().difference(authors))
    }
}

/// Says whether it has been answered.
fn send_proposals(peer: MemberId, load: &Payload, places: &[u16], post: &mut Post) -> bool {
    let may_answer = post.may_answer(peer, Class::Decisions);
    if may_answer {
        let places = places.iter().take(Entrusted::PROPOSALS_MAX);
        let proposals = places.filter_map(|&at| load.proposals.get(usize::from(at)));
        let proposals =
            proposals.filter(|it| codec::encoded_len(it) <= PROPOSAL_BYTES_MAX).cloned().collect();
        post.answer(
            peer,
            Lane::Express,
            &Message::Entrusted(Entrusted { hop: Hop::Subscriber, proposals }),
        );
    }
    may_answer
}

/// Says whether it has been answered.
fn send_round(peer: MemberId, height: Height, held: Option<Held>, post: &mut Post) -> bool {
    let may_answer = post.may_answer(peer, Class::DecisionCatchUp);
    if may_answer {
        let round = held.map_or_else(|| Events::at(height), |held| held.answer(&Wanted::Round));
        post.answer_with_events(peer, Lane::Bulk, codec::encode(&Message::Round(round)));
    }
    may_answer
}
