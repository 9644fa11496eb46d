//! Nonces that the grid has failed to carry.
//!
//! A *flooded nonce* goes to everyone, so it is signed, or one liar could crowd out or replace all
//! the others. A node holds one of each author, the latest by the round in which it was made. So no
//! clock is needed to tell a replay.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{
    Crypto, Hash, Height, MemberId, MemberSet, Purpose, Round, SecretKey, Signature, Statement,
};
use tidewatch_mesh::{Allowance, Pace};

use crate::agreement::Agreement;
use crate::wire::{Mark, Message, Unrouted};

/// In one message, which then fits a packet.
const BATCH_MAX: usize = 10;
/// The least time between one author's flooded nonces. Others allow half of it, for uneven delays.
const GAP: Duration = Duration::from_secs(3);
/// Its nonce would prove nothing current by then.
const LIFE: Duration = Duration::from_secs(20);
/// From the frontier, either way.
const NEAR_ROUNDS: Round = 64;
/// Of each neighbour's flooded nonces. An honest one sends fewer.
const CHECKS: Pace = Pace { burst: 40, every: Duration::from_millis(100) };

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct FloodedNonce {
    pub mark: Mark,
    /// Its author's frontier.
    pub height: Height,
    pub signature: Signature,
}

impl FloodedNonce {
    pub fn sign(crypto: &Crypto, key: &SecretKey, mark: Mark, height: Height) -> FloodedNonce {
        FloodedNonce {
            mark,
            height,
            signature: crypto.sign(key, Purpose::Notice, digest(mark, height)),
        }
    }

    fn holds(&self, agreement: &Agreement) -> bool {
        let (digest, signature) = (digest(self.mark, self.height), self.signature);
        let statement = |key| Statement { key, purpose: Purpose::Notice, digest, signature };
        let author = agreement.roster().active(self.mark.author);
        author.is_some_and(|it| agreement.crypto.verify(&statement(it.key)))
    }
}

fn digest(mark: Mark, height: Height) -> Hash {
    Hash::of("plea", &(mark, height))
}

#[derive(Default)]
pub(in crate::rounds) struct FloodedNonces {
    by_author: BTreeMap<MemberId, Held>,
    checks: BTreeMap<MemberId, Allowance>,
}

struct Held {
    flooded_nonce: FloodedNonce,
    came_at: Duration,
    /// The neighbours that have it.
    told: MemberSet,
}

impl FloodedNonces {
    pub fn is_empty(&self) -> bool {
        self.by_author.is_empty()
    }

    fn has_room(&self, now: Duration, (author, height): (MemberId, Height), gap: Duration) -> bool {
        let last = self.by_author.get(&author);
        last.is_none_or(|it| height > it.flooded_nonce.height && now >= it.came_at + gap)
    }

    pub fn plead(&mut self, now: Duration, mark: Mark, key: &SecretKey, agreement: &Agreement) {
        let is_out =
            self.by_author.get(&mark.author).is_some_and(|it| it.flooded_nonce.mark == mark);
        if !is_out && self.has_room(now, (mark.author, agreement.frontier()), GAP) {
            let flooded_nonce =
                FloodedNonce::sign(&agreement.crypto, key, mark, agreement.frontier());
            self.by_author
                .insert(mark.author, Held { flooded_nonce, came_at: now, told: MemberSet::new() });
        }
    }

    /// Gives the marks of those that are new, and hold.
    pub fn take(
        &mut self,
        (now, peer): (Duration, MemberId),
        flooded_nonces: Vec<FloodedNonce>,
        agreement: &Agreement,
    ) -> Vec<Mark> {
        let (frontier, mut taken) = (agreement.frontier(), Vec::new());
        for flooded_nonce @ FloodedNonce { mark, height, .. } in
            flooded_nonces.into_iter().take(BATCH_MAX)
        {
            if let Some(same) =
                self.by_author.get_mut(&mark.author).filter(|it| it.flooded_nonce == flooded_nonce)
            {
                same.told.insert(peer);
            } else if height.epoch == frontier.epoch
                && height.round.abs_diff(frontier.round) <= NEAR_ROUNDS
                && self.has_room(now, (mark.author, height), GAP / 2)
                && self.checks.entry(peer).or_default().take(now, CHECKS)
                && flooded_nonce.holds(agreement)
            {
                let told = MemberSet::from_iter([peer, mark.author]);
                self.by_author.insert(mark.author, Held { flooded_nonce, came_at: now, told });
                taken.push(mark);
            }
        }
        taken
    }

    /// Those that have waited longest, so that to flood nonces often is to go to the back.
    pub fn news_for(&mut self, peer: MemberId) -> Option<Message> {
        let mut untold = Vec::from_iter(self.by_author.values_mut());
        untold.retain(|it| !it.told.contains(peer));
        untold.sort_by_key(|it| it.came_at);
        let tell = |it: &mut Held| {
            it.told.insert(peer);
            it.flooded_nonce
        };
        let flooded_nonces = Vec::from_iter(untold.into_iter().take(BATCH_MAX).map(tell));
        (!flooded_nonces.is_empty())
            .then_some(Message::Unrouted(Unrouted::FloodedNonces(flooded_nonces)))
    }

    pub fn age(&mut self, now: Duration) {
        self.by_author.retain(|_, it| now < it.came_at + LIFE);
    }
}

#[cfg(test)]
mod tests {
    use tidewatch_fleet::trial;

    use super::*;
    use crate::wire::FreshnessNonce;

    const AUTHOR: u16 = 3;

    /// Whether each is taken, when it comes at that second, signed by that member in that round.
    fn taken<const N: usize>(story: [(u64, u16, Round); N]) -> [bool; N] {
        let agreement =
            Agreement::found(Crypto::simulated(Hash::ZERO), &trial::genesis(&[1, 1, 1, 0]));
        let mut flooded_nonces = FloodedNonces::default();
        story.map(|(second, signer, round)| {
            let (author, nonce) = (MemberId(AUTHOR), FreshnessNonce([round as u8; 12]));
            let mark = Mark { author, is_remote: true, is_routine: false, nonce };
            let flooded_nonce = FloodedNonce::sign(
                &agreement.crypto,
                &trial::member_key(signer.into()),
                mark,
                agreement.at(round),
            );
            flooded_nonces.take(
                (Duration::from_secs(second), MemberId(signer)),
                vec![flooded_nonce],
                &agreement,
            ) == [mark]
        })
    }

    #[test]
    fn neither_a_forgery_nor_a_replay_takes_the_place_of_a_flooded_nonce() {
        let story = [(0, AUTHOR, 5), (5, 1, 6), (10, AUTHOR, 4), (10, AUTHOR, 5), (10, AUTHOR, 6)];
        assert_eq!(taken(story), [true, false, false, false, true]);
    }

    #[test]
    fn an_author_is_heard_only_so_often_and_only_near_the_frontier() {
        let story = [(0, AUTHOR, 1), (1, AUTHOR, 2), (2, AUTHOR, 3), (9, AUTHOR, 999)];
        assert_eq!(taken(story), [true, false, true, false]);
    }
}
