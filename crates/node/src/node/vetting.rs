//! Learning who the members are before hearing anything that only members may.
//!
//! A node that comes back on an old roster takes a removed member for a neighbour, and would pass
//! on to it whatever it heard. It can't keep quiet until it is sure of its roster, since on an
//! island or in a cold start it never will be. So each node states the last roster that it can
//! prove, and from a neighbour that states a later one than it knows, a node takes no events, notes
//! or observed state. It asks for the successions, and hangs up on whoever they remove.
//!
//! What was said under one roster therefore flows only through nodes that know it. A liar that
//! states a roster which it can't prove is merely not listened to.

use std::sync::Arc;
use std::time::Duration;

use rand::seq::IteratorRandom;
use tidewatch_fleet::{MemberId, MemberSet, Now};
use tidewatch_ledger::Succession;

use super::Node;
use crate::archive::{Ask, Message as Archive};
use crate::wire::{Message, Post};
use crate::{Effect, Lane};

/// A round trip, and a large fleet's certificate on a thin link.
const PATIENCE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Vetting {
    ask_at: Duration,
    /// Those that have yet to answer. A succession is costly to check, so no other's is.
    owing: MemberSet,
}

impl Node {
    pub(super) fn is_too_early_for(&self, peer: MemberId, message: &Message) -> bool {
        let is_passed_on = match message {
            Message::Events(_) | Message::Note(_) | Message::Backlog(_) => true,
            Message::Observed(it) => !matches!(it, tidewatch_observed::Message::Mute(_)),
            _ => false,
        };
        is_passed_on && self.mesh.is_on_later_roster(peer)
    }

    pub(super) fn vet_roster(&mut self, now: Now, out: &mut Vec<Effect>) {
        self.mesh.set_proven(self.joined.epoch.max(self.agreement.certified_roster().epoch));
        if now.uptime < self.vetting.ask_at {
            return;
        }
        let later = self.mesh.responsive().iter().filter(|&it| self.mesh.is_on_later_roster(it));
        if let Some(peer) = later.choose(&mut self.rng) {
            self.vetting.ask_at = now.uptime + PATIENCE;
            self.vetting.owing.insert(peer);
            self.ask_for_succession(now, peer, out);
        }
    }

    pub(super) fn ask_for_succession(&mut self, now: Now, peer: MemberId, out: &mut Vec<Effect>) {
        let ask = Message::Archive(Archive::Ask(Ask::Succession(self.latest_roster().epoch), 0));
        Post { now, budget: &mut self.budget, out }.send(peer, Lane::Control, &ask);
    }

    pub(super) fn receive_succession(&mut self, now: Now, peer: MemberId, next: &Succession) {
        if self.vetting.owing.remove(peer) {
            self.follow_succession(now, next);
        }
    }

    /// Says whether it holds, and leads on from the latest roster.
    pub(super) fn follow_succession(&mut self, now: Now, succession: &Succession) -> bool {
        let Ok(next) = succession.follow(&self.agreement.notary, self.latest_roster()) else {
            return false;
        };
        self.archive.succeed(succession);
        (self.joined, self.vetting.ask_at) = (Arc::new(next), now.uptime);
        self.mesh.set_roster(now, self.joined.clone());
        self.follow_mesh(now);
        true
    }
}
