//! Which pending expulsions a load takes. The first that is ordered ends the epoch, so they go together.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use tidewatch_fleet::{MemberSet, Round, codec};
use tidewatch_ledger::{Decision, Proposal};

use crate::pool::Pool;

/// Time for an accusation to spread, and for those who know of more to answer it.
const EXPULSION_SPREADS: Duration = Duration::from_secs(4);
/// After this, half of the forkers will do. Those that come out one by one must not keep each other in.
const EXPULSION_WAITS_MAX: Duration = Duration::from_secs(20);
/// And after this any will do, since some may be beyond the reach of every accusation.
const EXPULSION_DEADLINE: Duration = Duration::from_secs(60);

pub(super) fn is_one(proposal: &Proposal) -> bool {
    matches!(proposal.decision(), Decision::Expel(_))
}

/// Those that may be ordered now, each with the time since which it has been here.
pub(super) fn ripe<'a>(
    now: Duration,
    pool: &'a Pool,
    forkers: &MemberSet,
) -> impl Iterator<Item = (&'a Arc<Proposal>, Duration)> + use<'a> {
    let are_ripe = are_expulsions_ripe(now, pool, forkers);
    pool.proposals()
        .filter(move |&(it, since)| are_ripe && is_one(it) && now >= since + EXPULSION_SPREADS)
}

/// As few of the `ripe` as accuse everyone. They come out of `room`.
pub(super) fn choose(
    mut ripe: Vec<&Arc<Proposal>>,
    round: Round,
    may_carry_bulk: bool,
    room: &mut usize,
) -> Vec<Arc<Proposal>> {
    // A small expulsion must not end the epoch ahead of a bulky one.
    if ripe.is_empty() || !may_carry_bulk && ripe.iter().any(|it| it.is_bulky()) {
        return Vec::new();
    }
    // Whoever lacks one that is carried can't cite it, so the widest may do for all.
    // Equals take turns, since a liar can cancel its own.
    let first = round as usize % ripe.len();
    ripe.rotate_left(first);
    ripe.sort_by_cached_key(|proposal| Reverse(accused_by(proposal).len()));
    let (mut accused, mut chosen) = (MemberSet::new(), Vec::new());
    for proposal in ripe {
        let more = accused.union(&accused_by(proposal));
        if let Some(left) =
            room.checked_sub(codec::encoded_len(proposal)).filter(|_| more != accused)
        {
            (accused, *room) = (more, left);
            chosen.push(proposal.clone());
        }
    }
    chosen
}

fn accused_by(proposal: &Proposal) -> MemberSet {
    let Decision::Expel(evidence) = proposal.decision() else { return MemberSet::new() };
    evidence.iter().fold(MemberSet::new(), |all, it| all.union(&it.accused()))
}

/// The first expulsion ends the epoch. So it waits until all known `forkers` are in accusations that
/// have had time to spread, and those that were found by different members still go together.
fn are_expulsions_ripe(now: Duration, pool: &Pool, forkers: &MemberSet) -> bool {
    let (mut left, mut waited) = (forkers.clone(), Duration::ZERO);
    for (proposal, since) in pool.proposals() {
        if is_one(proposal) && now >= since + EXPULSION_SPREADS {
            left = left.difference(&accused_by(proposal));
            waited = waited.max(now - since);
        }
    }
    left.is_empty()
        || (waited >= EXPULSION_WAITS_MAX && left.len() * 2 <= forkers.len())
        || waited >= EXPULSION_DEADLINE
}

#[cfg(test)]
mod tests {
    use tidewatch_fleet::{
        Crypto, Evidence, Hash, Height, IncarnationId, MemberId, Purpose, Timestamp, trial,
    };
    use tidewatch_ledger::{Origin, Request};

    use super::*;

    #[test]
    fn forkers_whom_nobody_accuses_put_off_an_expulsion_only_until_its_deadline() {
        let (crypto, key) = (Crypto::new(Hash::ZERO), trial::member_key(0));
        let sign = |content| {
            crypto.sign_aggregate(&key, MemberId(0), Purpose::Event, Height::default(), content)
        };
        let fork = [1, 2].map(|branch| sign(Hash([branch; 32])).into_inner());
        let request =
            Request::by("tidewatch", Decision::Expel(vec![Evidence::Aggregates(fork.into())]));
        let origin = Origin { author: MemberId(0), start: IncarnationId(0), sequence: 0 };
        let proposal = Proposal::sign(&crypto, &key, origin, Timestamp(0), request);
        let mut pool = Pool::default();
        pool.insert_backlog(Duration::ZERO, proposal.into());
        let forkers = (0..3).map(MemberId).collect();
        let is_ripe = |now| are_expulsions_ripe(now, &pool, &forkers);
        assert_eq!([EXPULSION_WAITS_MAX, EXPULSION_DEADLINE].map(is_ripe), [false, true]);
    }
}
