//! Finding the fleet when the platforms that this node knows of have all changed their keys.
//!
//! A node on an empty disk knows only the roster that it joined by. When a dial is answered under
//! another key, it calls that address again and takes whoever answers for a *guide*. A guide is no
//! neighbour: it is asked for the next roster and nothing else, and each succession is checked from
//! the one before. So an impostor learns this node's public key, and can waste its turn.

use std::time::Duration;

use tidewatch_fleet::{MemberId, Now, codec};

use super::Node;
use crate::archive::Message as Archive;
use crate::wire::Message;
use crate::{Effect, Input};

/// Stands for whoever answers at an address. No roster is long enough to give it to a member.
pub const GUIDE: MemberId = MemberId(u16::MAX);

/// For a handshake and a succession over a satellite, on a bad day.
const PATIENCE: Duration = Duration::from_secs(8);

impl Node {
    pub(super) fn call_guide(&mut self, now: Now, expected: MemberId, out: &mut Vec<Effect>) {
        // A node that is current will have the new key from its own ledger in a moment.
        if self.guided_until.is_none()
            && !self.freshness.is_current(now.uptime)
            && let Some(address) = self.latest_roster().get(expected).and_then(|it| it.address)
        {
            self.guided_until = Some(now.uptime + PATIENCE);
            out.push(Effect::Dial { peer: GUIDE, key: None, address });
        }
    }

    pub(super) fn hear_guide(&mut self, now: Now, input: Input, out: &mut Vec<Effect>) {
        match input {
            Input::Connected { .. } => self.ask_guide(now, out),
            Input::Disconnected(_) => self.guided_until = None,
            Input::Received { bytes, .. } if self.guided_until.is_some() => {
                // It takes us for a new neighbour, and says much else.
                if let Ok(Message::Archive(answer)) = codec::decode(&bytes) {
                    self.follow_guide(now, answer, out);
                }
            }
            _ => {}
        }
    }

    pub(super) fn watch_guide(&mut self, now: Now, out: &mut Vec<Effect>) {
        if self.guided_until.is_some_and(|until| now.uptime >= until) {
            self.dismiss_guide(out);
        }
    }

    fn follow_guide(&mut self, now: Now, answer: Archive, out: &mut Vec<Effect>) {
        match answer {
            Archive::Succession(it) if self.follow_succession(now, &it) => self.ask_guide(now, out),
            _ => self.dismiss_guide(out),
        }
    }

    fn ask_guide(&mut self, now: Now, out: &mut Vec<Effect>) {
        self.guided_until = Some(now.uptime + PATIENCE);
        self.ask_for_succession(now, GUIDE, out);
    }

    fn dismiss_guide(&mut self, out: &mut Vec<Effect>) {
        self.guided_until = None;
        out.push(Effect::HangUp(GUIDE));
    }
}
