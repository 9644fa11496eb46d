//! A proof of being current that takes one round, for when two are too slow.
//!
//! A node sends its neighbours a random number, and each voter answers with the round from which it has
//! signed no beat. If a quorum name round K or below, K had no quorum when the number was drawn: the
//! two would share an honest member. That is all that a marker shows, and the same follows from it.
//!
//! An answer is no vote, and decides nothing. Its link shows whose it is, so it needs no signature and
//! no flush. But it can't be passed on, so polls serve only a node whose neighbours are a quorum.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::Rng;
use tidewatch_fleet::{Height, MemberId, Roster, Round};
use tidewatch_order::Order;

use crate::wire::Marker;

const POLL_EVERY: Duration = Duration::from_secs(3);
/// An older one would have lapsed.
const POLLS_MAX: usize = 9;

/// Newest first.
#[derive(Default)]
pub(crate) struct Polls(VecDeque<Poll>);

struct Poll {
    number: Marker,
    drawn_at: Duration,
    frontier: Height,
    unsigned_from: BTreeMap<MemberId, Round>,
}

impl Polls {
    /// The number to send, if one is due.
    pub fn draw(&mut self, now: Duration, frontier: Height, rng: &mut impl Rng) -> Option<Marker> {
        self.0.front().is_none_or(|last| now >= last.drawn_at + POLL_EVERY).then(|| {
            let (number, unsigned_from) = (Marker(rng.random()), BTreeMap::new());
            self.0.push_front(Poll { number, drawn_at: now, frontier, unsigned_from });
            self.0.truncate(POLLS_MAX);
            number
        })
    }

    pub fn hear(&mut self, voter: MemberId, number: Marker, unsigned_from: Height) {
        let asked = self.0.iter_mut().find(|it| it.number == number);
        if let Some(poll) = asked.filter(|it| it.frontier.epoch == unsigned_from.epoch) {
            poll.unsigned_from.insert(voter, unsigned_from.round);
        }
    }

    /// The latest uptime as of which `order` has all that was final. A round must have ended since, so
    /// that no node is live in a fleet that has stalled.
    pub fn proof(&mut self, frontier: Height, roster: &Roster, order: &Order) -> Option<Duration> {
        let at = self.0.iter().position(|poll| {
            let passed = poll.unsigned_from.iter().filter(|it| order.has_all_before(*it.1));
            poll.frontier.epoch == frontier.epoch
                && poll.frontier < frontier
                && roster.weight_of(&passed.map(|it| *it.0).collect()) >= roster.quorum()
        })?;
        self.0.range_mut(at..).for_each(|spent| spent.unsigned_from.clear());
        Some(self.0[at].drawn_at)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;
    use tidewatch_fleet::trial;

    use super::*;

    /// A poll of round 10 has these answers, each a voter, an epoch and a round.
    fn proves(answers: &[(u16, u64, Round)], frontier: Round, head: Round) -> bool {
        let (mut polls, at) = (Polls::default(), |round| Height { epoch: 0, round });
        let number = polls.draw(Duration::ZERO, at(10), &mut ChaCha8Rng::seed_from_u64(0)).unwrap();
        for &(voter, epoch, round) in answers {
            polls.hear(MemberId(voter), number, Height { epoch: epoch as _, round });
        }
        polls.hear(MemberId(3), Marker([0; 12]), at(0));
        let roster = trial::genesis(&[1; 4]).roster();
        polls.proof(at(frontier), &roster, &Order::after(head)).is_some()
    }

    #[test]
    fn a_poll_proves_nothing_until_the_round_four_below_a_quorums_answers_is_ordered() {
        let quorum = [(0, 0, 11), (1, 0, 10), (2, 0, 11)];
        assert_eq!([6, 7].map(|head| proves(&quorum, 11, head)), [false, true]);
    }

    #[test]
    fn nor_in_a_stall_nor_by_one_voter_twice_nor_by_another_epoch_or_poll() {
        assert!(!proves(&[(0, 0, 10), (1, 0, 10), (2, 0, 10)], 10, 7));
        for third in [(1, 0, 11), (2, 1, 0), (2, 0, 12)] {
            assert!(!proves(&[(0, 0, 11), (1, 0, 11), third], 11, 7));
        }
    }
}
