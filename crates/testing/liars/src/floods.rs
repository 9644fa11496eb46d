//! Members that use up what others need: the order's room, their neighbours' links, their places.

use rand::Rng;
use rand::seq::IteratorRandom;
use tidewatch_fleet::{Height, IncarnationId};
use tidewatch_ledger::{Decision, Origin, Request};
use tidewatch_node::sync;
use tidewatch_node::wire::{Message, Note, NoteId, Summary, Want, Wanted};
use tidewatch_node::{Effect, Lane};

use crate::stage::{Lie, Stage, side};

/// To every neighbour, so 50 a second fill most of the flooder's own link.
#[derive(Default)]
pub(crate) struct Proposals {
    sent: u64,
}

impl Lie for Proposals {
    fn act(&mut self, stage: &mut Stage) {
        // Each origin has two proposals, so an event that only mentions one is misread by half.
        let rivals = [0, 1].map(|side| {
            let turbine = format!("flood-{}x{}x{side}", stage.me().0, self.sent);
            stage.propose(0, self.sent, Decision::Lockout { turbine })
        });
        self.sent += 1;
        for peer in stage.node.mesh().neighbours().clone().iter() {
            let note = Note::Proposal(rivals[side(peer) as usize].clone().into());
            stage.send(peer, Lane::Express, &Message::Note(note));
        }
    }
}

/// Its node does the rest, so this is also an honest member with a client that has run wild.
#[derive(Default)]
pub(crate) struct Stuffer {
    made: u64,
}

impl Lie for Stuffer {
    fn act(&mut self, stage: &mut Stage) {
        let decision =
            Decision::Lockout { turbine: format!("flood-{}x{}", stage.me().0, self.made) };
        let request = Request::by("liar", decision);
        self.made += u64::from(stage.node.propose(stage.now, request, None, stage.out).is_ok());
    }
}

/// A few bytes of asking buy kilobytes of answer. It also offers notes that it will never give.
pub(crate) struct Requests;

impl Lie for Requests {
    fn act(&mut self, stage: &mut Stage) {
        let (frontier, voters) = (stage.frontier(), stage.node.ledger().roster().voters());
        let height = Height { round: frontier.round.saturating_sub(1), ..frontier };
        for peer in stage.node.mesh().neighbours().clone().iter() {
            let author = voters.iter().choose(stage.rng).unwrap_or(peer);
            let message = match stage.rng.random_range(0..32) {
                0 => {
                    let start = IncarnationId(stage.rng.random());
                    let id = |sequence| NoteId::Proposal(Origin { author, start, sequence });
                    Message::OfferNotes((0..128).map(id).collect())
                }
                1..8 => {
                    Message::Request(vec![sync::Want::Certificate { above: Height::default() }])
                }
                8..12 => Message::Want(Want { height, wanted: Wanted::Round }),
                12..15 => {
                    Message::Want(Want { height, wanted: Wanted::RoundBlocks(voters.clone()) })
                }
                15 => Message::Summary(Summary {
                    frontier: height,
                    is_light_peer: true,
                    lines: [true; 2],
                    ..Summary::default()
                }),
                _ => {
                    let authors = voters.iter().choose_multiple(stage.rng, 24);
                    Message::Want(Want {
                        height,
                        wanted: Wanted::RoundBlocks(authors.into_iter().collect()),
                    })
                }
            };
            stage.send(peer, Lane::Express, &message);
        }
    }

    /// The answers are of no use to it, but a node that claims to be behind is owed more of them.
    fn say(
        &mut self,
        stage: &mut Stage,
        peer: tidewatch_fleet::MemberId,
        lane: Lane,
        mut message: Message,
    ) {
        if let Message::Summary(summary) = &mut message {
            summary.certified = Height::default();
        }
        stage.send(peer, lane, &message);
    }
}

/// Fifty handshakes a second, each for a link that it drops as soon as it is inclined to.
pub(crate) struct Connections;

impl Lie for Connections {
    fn act(&mut self, stage: &mut Stage) {
        let roster = stage.node.latest_roster().clone();
        if let Some((peer, member)) = roster.iter().choose(stage.rng)
            && let Some(address) = member.address.filter(|_| peer != stage.me())
        {
            stage.out.extend([
                Effect::HangUp(peer),
                Effect::Dial { peer, key: Some(member.key), path: address.into() },
            ]);
        }
    }
}
