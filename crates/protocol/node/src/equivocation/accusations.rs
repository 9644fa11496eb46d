//! Evidence of equivocation, held until its members are expelled.
//!
//! Hundreds of nodes may find one fork at once, so each waits its turn and stays quiet if
//! another has spoken. But it doesn't let go: the one that spoke may be a liar, who can cancel its
//! own proposal, or keep it from spreading. A node speaks against all that it has evidence on, so
//! however many fork together, they are expelled together.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use rand::Rng;
use tidewatch_fleet::{Evidence, Height, MemberId, MemberSet, Roster, codec};
use tidewatch_order::{Lane, ranking};

/// The wait grows by this much for each tripling of the fleet. It is about the time that a proposal
/// takes to spread, so only about three nodes speak.
const WAIT_PER_TRIPLING: Duration = Duration::from_secs(1);
/// Evidence takes longer to spread by as much again for each so many bytes.
const BYTES_PER_WAIT: usize = 1500;
/// Everyone soon knows of a forked event, and forkers that relay hold up the accusation too.
const EVENTS_BYTES_MIN: usize = 2 * BYTES_PER_WAIT;
const EVENTS_BYTES_MAX: usize = 10 * BYTES_PER_WAIT;
/// Forks that are found together come within this of each other. Even the first to speak waits
/// for such a lull, though only so many times.
const LULL: Duration = Duration::from_secs(2);
const LULLS_MAX: u32 = 3;
/// After this long, others' proposals are no longer relied on.
pub(crate) const PATIENCE: Duration = Duration::from_secs(40);

/// Before saying what any of so many `members` could say.
pub(crate) fn wait_for_turn(members: usize, rng: &mut impl Rng) -> Duration {
    let triplings = rng.random_range(1..=members).ilog(3);
    WAIT_PER_TRIPLING.mul_f64(f64::from(triplings) + rng.random::<f64>())
}

/// Whether it is of events or attestations, which many members may fork and all nodes find at once.
pub(super) fn is_of_rounds(evidence: &Evidence) -> bool {
    match evidence {
        Evidence::Aggregates(_) => true,
        Evidence::Claims(claims) => Lane::of_claim(claims.first.claim.purpose, 0).is_some(),
        Evidence::Chain(_) => false,
    }
}

#[derive(Default)]
pub(crate) struct Accusations {
    held: Vec<Accusation>,
    accused: MemberSet,
    /// When the present wait began, and when somebody was last added to the accused.
    waiting_since: Option<Duration>,
    grew_at: Duration,
    /// This node's turn, once it is worked out.
    triplings: Option<u32>,
    /// The rounds with forks that no evidence has been made of, and when some may next be.
    pub forked: BTreeSet<Height>,
    gather_at: Duration,
    /// They have proposed evidence that did not hold, and checking it is too dear to do twice.
    pub discredited: MemberSet,
}

struct Accusation {
    evidence: Evidence,
    members: MemberSet,
    bytes: usize,
    since: Duration,
    patient_until: Duration,
}

impl Accusation {
    /// All must fetch and check what is proposed, so evidence that is much shorter is worth having.
    fn is_needless_beside(&self, others: &[Accusation]) -> bool {
        let is_about_as_short =
            |it: &&Accusation| it.bytes * self.members.len() <= 2 * self.bytes * it.members.len();
        let others = others.iter().filter(is_about_as_short);
        self.members.is_subset(&others.fold(MemberSet::new(), |all, it| all.union(&it.members)))
    }
}

impl Accusations {
    /// Takes evidence that holds against `members`.
    pub fn add(
        &mut self,
        now: Duration,
        evidence: Evidence,
        members: MemberSet,
        rng: &mut impl Rng,
    ) {
        if members.is_empty() {
            return;
        }
        if !members.is_subset(&self.accused) {
            (self.accused, self.grew_at) = (self.accused.union(&members), now);
        }
        let patient_until = now + PATIENCE.mul_f64(rng.random_range(1.0..3.0));
        let bytes = codec::encoded_len(&evidence);
        self.held.push(Accusation { evidence, members, bytes, since: now, patient_until });
        for at in (0..self.held.len()).rev() {
            let held = self.held.remove(at);
            if !held.is_needless_beside(&self.held) {
                self.held.insert(at, held);
            }
        }
    }

    /// Many forks come to light over many ticks, and evidence is too dear to make anew in each.
    pub fn take_forked(&mut self, now: Duration) -> BTreeSet<Height> {
        if now < self.gather_at || self.forked.is_empty() {
            return BTreeSet::new();
        }
        self.gather_at = now + LULL / 2;
        std::mem::take(&mut self.forked)
    }

    pub fn accused(&self) -> &MemberSet {
        &self.accused
    }

    pub fn evidence(&self) -> impl Iterator<Item = &Evidence> {
        self.held.iter().map(|it| &it.evidence)
    }

    /// Keeps only what still convicts somebody.
    pub fn review(&mut self, convicts: impl Fn(&Evidence) -> MemberSet) {
        self.held.iter_mut().for_each(|held| held.members = convicts(&held.evidence));
        self.held.retain(|held| !held.members.is_empty());
        self.accused = self.held.iter().flat_map(|held| held.members.iter()).collect();
    }

    /// Somebody has just accused new forkers of events, and is likely to accuse the next ones too.
    /// It may be the forker itself, again and again, so this stops once any evidence is old.
    pub fn defer(&mut self, now: Duration) {
        if self.held.iter().all(|it| now < it.since + PATIENCE * 2) {
            self.waiting_since = self.waiting_since.and(Some(now));
            self.renew_patience(now);
        }
    }

    /// Others' accusations are getting somewhere. Hundreds more would only slow them down.
    pub fn renew_patience(&mut self, now: Duration) {
        self.held.iter_mut().for_each(|it| it.patient_until = it.patient_until.max(now + PATIENCE));
    }

    /// Whether this node's turn has come. One member speaks first, then two more, then six.
    pub fn take_turn(&mut self, now: Duration, me: MemberId, roster: &Roster) -> bool {
        // A forked chain may be known to this node alone, which would wait for others in vain.
        let shared_bytes = |it: &Accusation| match it.evidence {
            Evidence::Chain(_) => 0,
            _ if is_of_rounds(&it.evidence) => it.bytes.max(EVENTS_BYTES_MIN),
            _ => it.bytes,
        };
        let Some(bytes) = self.held.iter().map(shared_bytes).max() else {
            (self.waiting_since, self.triplings) = (None, None);
            return false;
        };
        // Forks that came out over several rounds go in one proposal.
        let events = self.held.iter().filter(|it| is_of_rounds(&it.evidence));
        let bytes = bytes.max(events.map(|it| it.bytes).sum::<usize>().min(EVENTS_BYTES_MAX));
        let since = *self.waiting_since.get_or_insert(now);
        let begins_at = (self.grew_at.max(since) + LULL).min(since + LULL * LULLS_MAX);
        if now < begins_at {
            return false;
        }
        let triplings = *self.triplings.get_or_insert_with(|| {
            let ahead = ranking(roster, 0).take_while(|&it| it != me);
            let ahead = ahead.filter(|&it| !self.accused.contains(it)).count();
            ahead.checked_ilog(3).map_or(0, |triplings| triplings + 1)
        });
        let is_due =
            now >= begins_at + WAIT_PER_TRIPLING * triplings * (1 + bytes / BYTES_PER_WAIT) as u32;
        if is_due {
            (self.waiting_since, self.triplings) = (None, None);
        }
        is_due
    }

    /// What to propose, given whom the pending proposals would expel: `ours` and `others`.
    pub fn bundle(&self, now: Duration, ours: &MemberSet, others: &MemberSet) -> Vec<Evidence> {
        let mut held: Vec<_> = self.held.iter().collect();
        held.sort_by_key(|held| Reverse(held.members.len()));
        let (mut bundle, mut covered, mut room) = (Vec::new(), ours.clone(), Evidence::BYTES_MAX);
        for Accusation { evidence, members, bytes, patient_until, .. } in held {
            let left = members.difference(&covered);
            let is_seen_to = left.is_empty() || (now < *patient_until && left.is_subset(others));
            if !is_seen_to && let Some(rest) = room.checked_sub(*bytes) {
                (covered, room) = (covered.union(members), rest);
                bundle.push(evidence.clone());
            }
        }
        bundle
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;
    use tidewatch_fleet::{Aggregate, BlsSignature, Hash, Purpose};

    use super::*;

    fn set(ids: &[u16]) -> MemberSet {
        ids.iter().copied().map(MemberId).collect()
    }

    fn against(ids: &[u16]) -> Evidence {
        let parts = [1, 2].map(|content| (Hash([content; 32]), set(ids))).into();
        let (height, signature) = (Height::default(), BlsSignature([0; 48]));
        Evidence::Aggregates(vec![Aggregate { purpose: Purpose::Event, height, parts, signature }])
    }

    #[test]
    fn no_run_of_others_accusations_keeps_a_node_quiet() {
        let (mut accusations, mut rng) = (Accusations::default(), ChaCha8Rng::seed_from_u64(0));
        let roster = tidewatch_fleet::trial::genesis(&[1; 7]).roster();
        accusations.add(Duration::ZERO, against(&[1]), set(&[1]), &mut rng);
        let speaks = (0..150).map(Duration::from_secs).any(|now| {
            accusations.defer(now);
            accusations.take_turn(now, MemberId(0), &roster)
                && !accusations.bundle(now, &set(&[]), &set(&[1])).is_empty()
        });
        assert!(speaks);
    }

    #[test]
    fn a_node_speaks_once_against_all_whom_others_have_not_and_in_the_end_against_all() {
        let (mut accusations, mut rng) = (Accusations::default(), ChaCha8Rng::seed_from_u64(0));
        for ids in [&[1][..], &[4], &[1, 2, 3], &[2], &[5]] {
            accusations.add(Duration::ZERO, against(ids), set(ids), &mut rng);
        }
        let bundle =
            |now, ours: &[u16], others: &[u16]| accusations.bundle(now, &set(ours), &set(others));
        assert_eq!(bundle(Duration::ZERO, &[], &[]), [&[1, 2, 3][..], &[4], &[5]].map(against));
        assert_eq!(bundle(Duration::ZERO, &[5], &[1, 2, 3]), [against(&[4])]);
        assert_eq!(bundle(PATIENCE * 3, &[4, 5], &[1, 2, 3]), [against(&[1, 2, 3])]);

        accusations.review(|evidence| evidence.accused().difference(&set(&[1, 2, 4])));
        assert_eq!(*accusations.accused(), set(&[3, 5]));
    }
}
