//! How many bytes of each member's messages are passed on.
//!
//! Every message goes to every node, and one that answers a whole fleet by name is kilobytes long.
//! So there is one rate for all, of which each member has an even share, however many of them lie.
//! An honest member keeps within its own, and says the same in fewer, fuller messages.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_fleet::{MemberId, codec};
use tidewatch_mesh::Allowance;

use super::roll_call::RollCallMessage;

/// For the whole roster: an eighth of the usual link.
const BYTES_S: f64 = 32.0 * 1024.0;
/// For each member, however many there are: a short message as often as one is ever said.
const BYTES_S_MIN: f64 = 48.0;
/// How far ahead of its share a member may be: some short messages, and two that answer everyone by
/// name.
const BURST_BYTES: usize = 4096;
const BURST_BYTES_PER_MEMBER: usize = 16;
/// An author stops at this much of that, so that no delay on the way puts it over.
const SPOKEN_MAX: f64 = 0.75;
/// An offer does not say how long its messages are, so many may be fetched on the last of a share.
/// They are paid for afterwards, up to this far ahead.
const DEBT_MAX: Duration = Duration::from_secs(600);

/// How a message came. Each has a share of its own, or whoever replayed a member's messages could
/// silence it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Way {
    /// From its author. Only these are pushed on, and the others are only offered.
    Direct,
    Passed,
    /// Passed, and not recent: a replay, or from an author whose clock differs from ours.
    Old,
}

#[derive(Default)]
pub(crate) struct RollCallShares(BTreeMap<(MemberId, Way), Allowance>);

impl RollCallShares {
    pub fn allow(&self, now: Duration, share: (MemberId, Way), members: usize) -> bool {
        self.used(now, share, members) < 1.0
    }

    pub fn may_speak(&self, now: Duration, me: MemberId, members: usize) -> bool {
        self.used(now, (me, Way::Direct), members) < SPOKEN_MAX
    }

    /// Charges a verified message in full, and says whether any of its share was left for it.
    pub fn take(
        &mut self,
        now: Duration,
        (message, way): (&RollCallMessage, Way),
        members: usize,
    ) -> bool {
        let is_allowed = self.allow(now, (message.author, way), members);
        let share = self.0.entry((message.author, way)).or_default();
        if is_allowed || (way != Way::Direct && share.debt(now) < DEBT_MAX) {
            let cost = codec::encoded_len(message) as f64 / bytes_s(members);
            share.spend(now, Duration::from_secs_f64(cost));
        }
        is_allowed
    }

    /// As a part of the burst.
    fn used(&self, now: Duration, share: (MemberId, Way), members: usize) -> f64 {
        let ahead = self.0.get(&share).map(|it| it.debt(now)).unwrap_or_default();
        let burst = BURST_BYTES + BURST_BYTES_PER_MEMBER * members;
        ahead.as_secs_f64() * bytes_s(members) / burst as f64
    }
}

fn bytes_s(members: usize) -> f64 {
    (BYTES_S / members.max(1) as f64).max(BYTES_S_MIN)
}

#[cfg(test)]
mod tests {
    use tidewatch_fleet::{Height, Signature};

    use super::*;
    use crate::wire::Answer;

    const MEMBERS: usize = 480;

    fn answering_everyone(author: u16) -> RollCallMessage {
        let answer = |caller| Answer { caller: MemberId(caller), tag: [0; 4], rounds: [20; 5] };
        RollCallMessage {
            author: MemberId(author),
            serial: 0,
            call: None,
            floor: Height::default(),
            answers: (0..MEMBERS as u16).map(answer).collect(),
            crowds: Vec::new(),
            attestation: None,
            signature: Signature([0; 64]),
        }
    }

    #[test]
    fn a_third_of_the_fleet_gets_a_third_of_the_rate_and_takes_nothing_from_the_rest() {
        let (mut shares, mut bytes) = (RollCallShares::default(), 0);
        let messages = Vec::from_iter((1..160).map(answering_everyone));
        for second in 0..1200 {
            let now = Duration::from_secs(second);
            let taken =
                messages.iter().filter(|message| shares.take(now, (message, Way::Direct), MEMBERS));
            let taken: usize = taken.map(codec::encoded_len).sum();
            bytes += if second < 200 { 0 } else { taken };
        }
        assert!(bytes as f64 / 1000.0 < BYTES_S * 0.4, "{bytes}");
        assert!(shares.may_speak(Duration::from_secs(1200), MemberId(0), MEMBERS));
    }

    #[test]
    fn replaying_a_members_roll_call_messages_does_not_silence_it() {
        let (mut shares, message) = (RollCallShares::default(), answering_everyone(0));
        while shares.take(Duration::ZERO, (&message, Way::Passed), MEMBERS) {}
        assert!(shares.take(Duration::ZERO, (&message, Way::Direct), MEMBERS));
    }
}
