//! Each author's share of the quick way to the order.
//!
//! Pushing a proposal to every pool, so that a candidate's event need only mention it, is a
//! courtesy that costs the whole fleet. So there is one rate for all, split evenly among those
//! using it, and no number of flooders can take more or leave an honest author less.
//!
//! What is *sent* is counted, whether or not it is taken. A flooder therefore stays over its share
//! and gets nothing. If it got a trickle, each node would hold a different part of the flood, and
//! nobody could read the events that mention it. It can still carry proposals in its own payload
//! blocks.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_fleet::MemberId;

/// Some 180 everyday proposals a second. The heaviest rush that we plan for is 100.
const BYTES_S: f64 = 24.0 * 1024.0;
/// How far ahead of that rate the authors may be, all together,
const BURST_BYTES: f64 = 32.0 * 1024.0;
/// and each of them at least.
const BURST_BYTES_MIN: f64 = 1536.0;
/// So many honest authors may each use the whole burst before they have heard of each other's.
const BY_CHANCE: f64 = 6.0;
/// A mention means one proposal to half of the fleet and its rival to the rest.
const FORFEIT: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(crate) struct Shares {
    /// The bytes by which each author is ahead.
    ahead: BTreeMap<MemberId, f64>,
    /// How many are ahead by enough to share the burst. A lone proposal must not halve another's.
    sharing: usize,
    drained_at: Duration,
    forfeit_until: BTreeMap<MemberId, Duration>,
}

/// How much of its share an author has used, in rising order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Usage {
    Light,
    /// An honest author stops pushing here, so that nobody ever finds it over its share.
    Heavy,
    Over,
    /// No more is counted, so its proposals are not even worth checking.
    FarOver,
}

impl Shares {
    pub fn usage(&self, author: MemberId) -> Usage {
        let (sharing, ahead) =
            (self.sharing.max(1) as f64, self.ahead.get(&author).copied().unwrap_or(0.0));
        let share = (BURST_BYTES / sharing).max(BURST_BYTES_MIN);
        let borne = (BURST_BYTES * (BY_CHANCE / sharing).min(1.0).powi(2)).max(share);
        match ahead / borne {
            _ if self.is_forfeit(author) => Usage::FarOver,
            _ if ahead < share / 2.0 => Usage::Light,
            ..1.0 => Usage::Heavy,
            ..2.0 => Usage::Over,
            _ => Usage::FarOver,
        }
    }

    /// Only for what the author is known to have signed, or a liar could use up another's share.
    pub fn charge(&mut self, author: MemberId, bytes: usize) {
        let ahead = self.ahead.entry(author).or_default();
        let was_sharing = is_sharing(*ahead);
        *ahead += bytes as f64;
        self.sharing += usize::from(is_sharing(*ahead) && !was_sharing);
    }

    /// For an author that has signed two proposals under one origin.
    pub fn forfeit(&mut self, now: Duration, author: MemberId) {
        self.forfeit_until.insert(author, now + FORFEIT);
    }

    /// For an author that has a new key, since it was the old one that lied.
    pub fn pardon(&mut self, author: MemberId) {
        self.forfeit_until.remove(&author);
    }

    pub fn is_forfeit(&self, author: MemberId) -> bool {
        self.forfeit_until.contains_key(&author)
    }

    pub fn drain(&mut self, now: Duration) {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.drained_at, now));
        let each = BYTES_S * elapsed.as_secs_f64() / self.ahead.len().max(1) as f64;
        self.ahead.retain(|_, ahead| {
            *ahead -= each;
            *ahead > 0.0
        });
        self.sharing = self.ahead.values().filter(|&&ahead| is_sharing(ahead)).count();
        self.forfeit_until.retain(|_, until| now < *until);
    }
}

fn is_sharing(ahead: f64) -> bool {
    ahead >= BURST_BYTES_MIN / 2.0
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_millis(20);
    const PROPOSAL_BYTES: usize = 130;

    /// How many of each author's are taken in a minute, if it sends one every so many steps.
    fn taken(every: &[u32]) -> Vec<usize> {
        let (mut shares, mut taken) = (Shares::default(), vec![0; every.len()]);
        for step in 0..3000 {
            shares.drain(STEP * step);
            for at in (0..every.len()).filter(|&at| step % every[at] == 0) {
                let (author, usage) = (MemberId(at as u16), shares.usage(MemberId(at as u16)));
                taken[at] += usize::from(usage < Usage::Over);
                if usage < Usage::FarOver {
                    shares.charge(author, PROPOSAL_BYTES);
                }
            }
        }
        taken
    }

    #[test]
    fn flooders_get_one_burst_and_take_nothing_from_a_modest_author() {
        let taken = taken(&[[100].as_slice(), &[1; 39]].concat());
        assert_eq!(taken[0], 30);
        assert!(taken[1..].iter().all(|&flooder| flooder < 16), "{taken:?}");
    }

    #[test]
    fn however_slowly_they_flood_they_get_no_more_than_the_one_rate() {
        let most = 60.0 * BYTES_S + 159.0 * BURST_BYTES_MIN * 1.1;
        for every in [10, 50, 100, 120, 150] {
            let bytes = taken(&[every; 159]).iter().sum::<usize>() * PROPOSAL_BYTES;
            assert!((bytes as f64) < most, "one in {every} steps: {bytes}");
        }
    }

    #[test]
    fn an_author_alone_may_have_it_all() {
        assert_eq!(taken(&[1]), [3000]);
    }
}
