//! A proof that the order is current which takes a round trip, however long the rounds take.
//!
//! Evidence that the rounds carry is two or three rounds old when it comes, so in slow rounds it has
//! lapsed by then. A node whose neighbours make a quorum can *ping* them instead. Each *echoes* the
//! ping with the lowest round in which it may still sign a round block. If a quorum says K or less, round K
//! had no quorum when the ping left: any quorum of K has an honest member among them, which had not signed.
//!
//! An echo is no vote, and says nothing of any event. It needs no signature, since it is not passed on
//! and its link proves its sender's key.

use std::collections::VecDeque;
use std::time::Duration;

use rand::Rng;
use tidewatch_fleet::{Epoch, Height, MemberId, MemberSet, Round};
use tidewatch_order::View;

use crate::Payload;

const PING_EVERY: Duration = Duration::from_secs(2);
/// An older one would have lapsed.
const PINGS_MAX: usize = 13;

/// Newest first.
#[derive(Default)]
pub(crate) struct Echoes(VecDeque<Ping>);

struct Ping {
    nonce: u64,
    sent_at: Duration,
    epoch: Epoch,
    /// In ascending order.
    fences: Vec<(Round, MemberId)>,
}

impl Echoes {
    /// The nonce to send, if one is due.
    pub fn ping(&mut self, now: Duration, epoch: Epoch, rng: &mut impl Rng) -> Option<u64> {
        self.0.front().is_none_or(|last| now >= last.sent_at + PING_EVERY).then(|| {
            let nonce = rng.random();
            self.0.push_front(Ping { nonce, sent_at: now, epoch, fences: Vec::new() });
            self.0.truncate(PINGS_MAX);
            nonce
        })
    }

    /// `peer` has signed no round block from `fence` up. It is linked under its key in the roster
    /// of `epoch`.
    pub fn hear(&mut self, (peer, epoch): (MemberId, Epoch), nonce: u64, fence: Height) {
        if let Some(ping) = self.0.iter_mut().find(|it| (it.nonce, it.epoch) == (nonce, epoch))
            && fence.epoch <= epoch
            && ping.fences.iter().all(|it| it.1 != peer)
        {
            ping.fences.push((if fence.epoch < epoch { 0 } else { fence.round }, peer));
            ping.fences.sort_unstable();
        }
    }

    /// For each ping that a quorum has echoed, the lowest round that had no quorum when it left.
    pub fn proofs(&self, view: &View<Payload>) -> impl Iterator<Item = (Round, Duration)> {
        self.0.iter().filter(|it| it.epoch == view.roster().epoch).filter_map(|ping| {
            let mut unsigned = MemberSet::new();
            let (round, _) = ping.fences.iter().find(|(_, peer)| {
                unsigned.insert(*peer);
                view.is_quorum(&unsigned)
            })?;
            Some((*round, ping.sent_at))
        })
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;
    use tidewatch_fleet::trial;

    use super::*;

    /// The round that one ping proves among four members, after echoes of (member, epoch, round).
    fn proven(nonce_is_right: bool, heard: &[(u16, Epoch, Round)]) -> Option<Round> {
        let (mut echoes, rng) = (Echoes::default(), &mut ChaCha8Rng::seed_from_u64(0));
        let nonce = echoes.ping(Duration::ZERO, 0, rng).unwrap() ^ u64::from(!nonce_is_right);
        for &(peer, epoch, round) in heard {
            echoes.hear((MemberId(peer), 0), nonce, Height { epoch, round });
        }
        let view = View::new(trial::genesis(&[1; 4]).roster().into(), 0);
        echoes.proofs(&view).next().map(|(round, _)| round)
    }

    #[test]
    fn echoes_prove_the_lowest_round_that_a_quorum_has_not_signed() {
        assert_eq!(proven(true, &[(0, 0, 9), (1, 0, 0), (2, 0, 8)]), Some(9));
        assert_eq!(proven(true, &[(0, 0, 9), (1, 0, 0), (2, 0, 8), (3, 0, 7)]), Some(8));
    }

    #[test]
    fn a_repeated_echo_or_one_of_another_ping_or_a_later_epoch_counts_for_nothing() {
        assert_eq!(proven(true, &[(0, 0, 9), (1, 0, 0), (1, 0, 1)]), None);
        assert_eq!(proven(false, &[(0, 0, 9), (1, 0, 9), (2, 0, 9)]), None);
        assert_eq!(proven(true, &[(0, 0, 9), (1, 0, 9), (2, 1, 0)]), None);
    }
}
