//! This node's part in a change of the rules (see the ledger's `readiness`).

use tidewatch_fleet::{Now, RULES, Rules};
use tidewatch_ledger::{Call, Decision};

use super::{Node, State};
use crate::{Effect, Input};

impl Node {
    /// The fleet's rules, if this program does not have them.
    pub fn missing_rules(&self) -> Option<Rules> {
        Some(self.latest_roster().rules).filter(|&rules| rules > self.rules)
    }

    /// Whether this program has the rules of the epoch that it is in. If they are older, it signs and judges
    /// nothing there, and waits for a certified ledger of a later one.
    pub(super) fn has_rules(&self) -> bool {
        (RULES..=self.rules).contains(&self.agreement.roster().rules)
    }

    /// The newest rules that the fleet may be counting on this node to have.
    pub fn promised_rules(&self) -> Rules {
        let ledger = self.ledger();
        let announced = ledger.readiness().of(self.me, ledger.roster());
        let confirmed = self.call().filter(|it| it.confirmed.contains(self.me)).map(|it| it.rules);
        let pending = self.proposals.open().filter_map(|it| match it.decision() {
            &Decision::Announce(rules) if !ledger.is_spent(it) => Some(rules.min(announced)),
            _ => None,
        });
        pending.chain(confirmed).fold(self.latest_roster().rules, Rules::max)
    }

    fn call(&self) -> Option<&Call> {
        self.ledger().readiness().call(self.ledger().agreed_time())
    }

    /// Speaks whenever the ledger is wrong about this node, so it corrects an announcement that an
    /// earlier start left pending, too. It speaks once more to confirm a call.
    pub(super) fn announce_rules(&mut self, now: Now, out: &mut Vec<Effect>) {
        let ledger = self.ledger();
        let is_awaited =
            |call: &Call| call.rules <= self.rules && !call.confirmed.contains(self.me);
        let said = ledger.readiness().said(self.me, ledger.roster());
        let is_wrong = said != self.rules;
        // The ledger would take an old program's retraction that came after this for a plant's.
        let goes_first = |it: &Decision| match it {
            Decision::Retraction(_) => said < ledger.roster().rules,
            _ => matches!(it, Decision::Announce(_)),
        };
        if (is_wrong || self.call().is_some_and(is_awaited))
            && ledger.roster().active(self.me).is_some()
            && self.state(now) == State::Live
            && self.log.failure.is_none()
            && !self.proposals.open().any(|it| goes_first(it.decision()))
        {
            self.propose_unasked(now, Decision::Announce(self.rules), out);
        }
    }

    /// A node without the rules keeps away from the fleet, which it could only misread. It goes on
    /// saving what its clients give it, for the program that will replace it. Gives back any input
    /// that is still to be dealt with.
    pub(super) fn stand_aside(
        &mut self,
        now: Now,
        input: Input,
        out: &mut Vec<Effect>,
    ) -> Option<Input> {
        match input {
            _ if self.missing_rules().is_none() => return Some(input),
            Input::Flushed(_) | Input::FlushFailed(_) | Input::Archive(_) => return Some(input),
            Input::Tick => {
                for peer in self.neighbours.members().clone().iter() {
                    self.unlink(peer);
                    self.mesh.disconnected(now, peer);
                    out.push(Effect::HangUp(peer));
                }
                self.follow_trust(now, out);
            }
            Input::Connected { peer, .. } | Input::Received { peer, .. } => {
                out.push(Effect::HangUp(peer));
            }
            _ => {}
        }
        None
    }
}
