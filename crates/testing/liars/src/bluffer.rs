//! A member that lies about where it is, to mislead the nodes that are catching up.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use tidewatch_fleet::{Hash, Height, MemberId, MemberSet};
use tidewatch_ledger::Certificate;
use tidewatch_node::Lane;
use tidewatch_node::sync::{Answer, Want};
use tidewatch_node::wire::{FreshnessNonce, Mark, Message, Summary};

use crate::stage::{Lie, Stage};

const FALSE_PIECES: u32 = 2000;
/// Slow enough to waste an afternoon, and fast enough to look like progress.
const TRICKLE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Bluffer {
    /// When each neighbour may have its next piece.
    fed_until: BTreeMap<MemberId, Duration>,
    /// Those that were last offered a false ledger.
    misled: MemberSet,
}

impl Lie for Bluffer {
    fn say(&mut self, stage: &mut Stage, peer: MemberId, lane: Lane, message: Message) {
        let message = match message {
            Message::Summary(summary @ Summary { frontier, .. }) => {
                let far = match stage.me().0 % 2 {
                    0 => Height { round: frontier.round + 1000, ..frontier },
                    _ => Height { epoch: u64::MAX, round: u64::MAX },
                };
                let nonce = FreshnessNonce(stage.rng.random());
                let mark = Mark { author: stage.me(), is_remote: false, is_routine: false, nonce };
                stage.send(peer, lane, &Message::FreshnessNonce(mark));
                Message::Summary(Summary {
                    frontier: far,
                    certified: far,
                    is_light_peer: false,
                    ..summary
                })
            }
            Message::Answer(want, Answer::Certificate(certificate, hashes)) => {
                Message::Answer(want, self.falsify(stage, peer, certificate, hashes))
            }
            Message::Answer(Want::Piece { .. }, _) => return self.trickle(stage, peer, &message),
            message => message,
        };
        stage.send(peer, lane, &message);
    }

    fn hear(&mut self, stage: &mut Stage, peer: MemberId, message: Message) {
        if let Message::Request(wants) = &message
            && self.misled.contains(peer)
            && let Some(&want @ Want::Piece { index, .. }) = wants.first()
            && let Some(piece) = false_pieces().nth(index)
        {
            self.trickle(stage, peer, &Message::Answer(want, Answer::Piece(piece)));
        }
        stage.hear_after(Duration::ZERO, peer, &message);
    }
}

impl Bluffer {
    fn trickle(&mut self, stage: &mut Stage, peer: MemberId, piece: &Message) {
        let (now, until) = (stage.now.uptime, self.fed_until.entry(peer).or_default());
        if *until < now + TRICKLE {
            *until = now.max(*until) + TRICKLE;
            stage.send_after(*until - now, peer, Lane::Bulk, piece);
        }
    }

    /// A false checkpoint under true signatures, a true one with a false ledger, or slow truth.
    fn falsify(
        &mut self,
        stage: &mut Stage,
        peer: MemberId,
        mut certificate: Box<Certificate>,
        mut hashes: Vec<Hash>,
    ) -> Answer {
        self.misled.remove(peer);
        match stage.rng.random_range(0..4) {
            0 => certificate.checkpoint.position += 1,
            1 => {}
            _ => {
                hashes = false_pieces().map(|piece| Hash::of_bytes(&piece)).collect();
                self.misled.insert(peer);
            }
        }
        Answer::Certificate(certificate, hashes)
    }
}

fn false_pieces() -> impl Iterator<Item = Vec<u8>> {
    (0..FALSE_PIECES).map(|serial| serial.to_le_bytes().to_vec())
}
