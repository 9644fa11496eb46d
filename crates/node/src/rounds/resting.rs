//! Following the rounds without signing, while this node's events would be late.
//!
//! An event that only some cite splits the bodies of the next round in two, and a few dozen such
//! leave no two alike. So a member *rests* if it keeps being missed, if its link is among the most
//! faded, or if it has just come back. One on a lean link does not sign at all. Each
//! signs as soon as the fleet is short of votes, so resting can slow a quorum and never withhold one.

use std::time::Duration;

use rand::Rng;
use tidewatch_fleet::{MemberId, Round, Weight, codec};
use tidewatch_order::{Dag, MANY_FORKS};

use crate::{DATAGRAM_BYTES_MAX, Payload};

const REST_FIRST: Duration = Duration::from_secs(15);
const DOUBLINGS_MAX: u32 = 3;
/// Of all weight, one part in this many must be to spare for a member to begin a rest,
const AMPLE_ONE_IN: Weight = 16;
/// and with less than this it ends one.
const SCANT_ONE_IN: Weight = 100;
/// Many come to either in the same round, so each acts only once in so many.
const ACTS_ONE_IN: u32 = 3;
/// In a smaller fleet, even a round in which no two bodies are alike costs little.
const MEMBERS_MIN: usize = 48;

/// What a member has measured of its own link.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Weather {
    Clear,
    /// It is much slower than most. The slowest rest first, as many as a quorum can do without.
    Faded {
        is_among_slowest: bool,
    },
    Lean,
}

#[derive(Default)]
pub(super) struct Resting {
    until: Duration,
    doublings: u32,
    /// For as long as its link is among the slowest.
    is_spared: bool,
    /// The last round that was weighed up, and whether it is to be skipped.
    verdict: Option<(Round, bool)>,
}

impl Resting {
    /// The fleet has been making rounds without this member, whose link is now full of what it
    /// missed. Those who come back together take up their votes one by one.
    pub fn come_back(&mut self, now: Duration, members: usize, rng: &mut impl Rng) {
        if members >= MEMBERS_MIN && now >= self.until {
            self.until = now + REST_FIRST.mul_f32(rng.random_range(0.8..2.0));
        }
    }

    pub fn is_on(&self, now: Duration) -> bool {
        now < self.until
    }

    /// Whether it is to skip the round that it last weighed up.
    pub fn is_skipping(&self) -> bool {
        self.verdict.is_some_and(|(_, skips)| skips)
    }

    pub fn skips(
        &mut self,
        (now, is_overdue, is_slow): (Duration, bool, bool),
        (me, round): (MemberId, Round),
        dag: &Dag<Payload>,
        weather: Weather,
        rng: &mut impl Rng,
    ) -> bool {
        // An older round is signed only for an election that drags on, and needs every vote.
        if is_overdue || round < dag.frontier() || round < 4 {
            return false;
        }
        // Until the forkers are expelled, nobody knows how many more votes will be lost.
        if dag.forkers().len() >= MANY_FORKS && weather != Weather::Lean {
            (self.until, self.is_spared, self.verdict) = (self.until.min(now), false, None);
            return false;
        }
        if let Some((_, skips)) = self.verdict.filter(|&(weighed, _)| weighed == round) {
            return skips;
        }
        let (roster, total) = (dag.roster(), dag.roster().total_weight());
        let heard = dag.weight(dag.last_whole_round());
        let spare_of = |heard: Weight| heard.saturating_sub(roster.quorum() + roster.weight(me));
        // Those who rest sign late once a round is overdue, and would keep each other resting.
        // Where rounds are quick, to cite a bare quorum only shows that the faded come last.
        let timely = if is_slow { in_time(dag).min(heard) } else { heard };
        let is_scant = spare_of(timely) * SCANT_ONE_IN < total;
        let spare = if is_scant { 0 } else { spare_of(heard) };
        // Liars can leave out whom they like, but are under half of any round.
        let was_missed = |round: Round| {
            let cited_by = roster.weight_of(&dag.citing(round, me));
            dag.authors(round).contains(me) && cited_by * 2 < dag.weight(round + 1)
        };
        // An event of several packets is often late on a sound link, and so is the next, which cites
        // it. To rest for that would leave the rest of a backlog waiting.
        let is_laden = || {
            let mut own = (round - 4..round).flat_map(|round| dag.slot(round, me));
            own.any(|event| codec::encoded_len(&event.payload) > DATAGRAM_BYTES_MAX)
        };
        let is_a_burden = || was_missed(round - 2) && was_missed(round - 3) && !is_laden();
        let (acts, is_ample) = (rng.random_ratio(1, ACTS_ONE_IN), spare * AMPLE_ONE_IN >= total);
        self.is_spared = weather == (Weather::Faded { is_among_slowest: true })
            && roster.members.len() >= MEMBERS_MIN
            && (self.is_spared || is_ample);
        if is_scant && acts {
            (self.until, self.is_spared) = (self.until.min(now), false);
        } else if now < self.until && matches!(weather, Weather::Faded { .. }) {
            self.until = self.until.max(now + REST_FIRST.mul_f32(rng.random_range(0.3..1.0)));
        } else if now >= self.until && is_ample && acts && is_a_burden() {
            let is_relapse = now < self.until + REST_FIRST;
            self.doublings = if is_relapse { DOUBLINGS_MAX.min(self.doublings + 1) } else { 0 };
            self.until =
                now + (REST_FIRST * (1 << self.doublings)).mul_f32(rng.random_range(0.7..1.3));
        }
        let skips = now < self.until
            || self.is_spared
            || (weather == Weather::Lean && spare * AMPLE_ONE_IN * 4 >= total);
        self.verdict = Some((round, skips));
        skips
    }
}

/// The weight that the middle member of the last whole round cited. Liars are under half of a round.
fn in_time(dag: &Dag<Payload>) -> Weight {
    let (round, roster) = (dag.last_whole_round(), dag.roster());
    let events = dag.authors(round).iter().filter_map(|author| dag.slot(round, author).next());
    let mut cited =
        Vec::from_iter(events.map(|it| (roster.weight_of(&it.cites), roster.weight(it.author))));
    cited.sort_unstable();
    let mut below = 0;
    let middle = cited.into_iter().find(|&(_, weight)| {
        below += weight;
        below * 2 > dag.weight(round)
    });
    middle.map_or(0, |(cited, _)| cited)
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;
    use tidewatch_fleet::{Crypto, Hash, MemberSet, Purpose, Timestamp, trial};
    use tidewatch_order::{Body, parents_digest};

    use super::*;

    const ME: MemberId = MemberId(0);
    const MEMBERS: u16 = 60;
    const QUORUM: u16 = 41;
    const SLOWEST: Weather = Weather::Faded { is_among_slowest: true };
    const WEATHERS: [Weather; 4] =
        [Weather::Clear, Weather::Faded { is_among_slowest: false }, SLOWEST, Weather::Lean];

    /// One member's resting, in a fleet that makes a round each second.
    struct Rig {
        resting: Resting,
        dag: Dag<Payload>,
        rng: ChaCha8Rng,
        /// They sign, and nobody cites them.
        late: MemberSet,
        is_slow: bool,
    }

    impl Rig {
        fn new() -> Rig {
            let roster = trial::genesis(&[1; MEMBERS as usize]).roster();
            let (resting, dag) = (Resting::default(), Dag::new(roster.into(), 0));
            Rig {
                resting,
                dag,
                rng: ChaCha8Rng::seed_from_u64(0),
                late: MemberSet::new(),
                is_slow: false,
            }
        }

        fn now(&self) -> Duration {
            Duration::from_secs(self.dag.frontier())
        }

        /// This member and so many others sign, and cite its last event only if that was in time.
        fn round(&mut self, others: u16, is_in_time: bool) {
            let (crypto, round) = (Crypto::simulated(Hash::ZERO), self.dag.frontier());
            let body = self.dag.compose(round, Timestamp(0), Payload::new());
            let mut cites = body.cites.clone();
            if !is_in_time {
                cites.remove(ME);
            }
            let cites = cites.difference(&self.late);
            let body = Body { cites, ..body.body().clone() };
            let parent = |author| Some((author, self.dag.slot(round - 1, author).next()?.hash()));
            let digest = parents_digest(&body.cites, body.cites.iter().filter_map(parent));
            let hash = body.hash(digest);
            let reading = self.dag.read(body, &Default::default(), hash).unwrap();
            for id in 0..=others {
                let key = trial::member_key(id.into());
                let sum = crypto.sign_sum(&key, MemberId(id), Purpose::Event, reading.height, hash);
                self.dag.admit(&reading, &sum, |_| true);
            }
        }

        fn skips(&mut self, round: Round, is_overdue: bool, weather: Weather) -> bool {
            let now = (self.now(), is_overdue, self.is_slow);
            self.resting.skips(now, (ME, round), &self.dag, weather, &mut self.rng)
        }

        /// Whether it would skip each of the next rounds. It acts by chance, so it is given many.
        fn play(&mut self, others: u16, is_in_time: bool, weather: Weather) -> Vec<bool> {
            let next = |_| {
                self.round(others, is_in_time);
                self.skips(self.dag.frontier(), false, weather)
            };
            (0..40).map(next).collect()
        }

        /// Until it skips a round.
        fn resting(weather: Weather) -> Rig {
            let mut rig = Rig::new();
            assert!((0..40).any(|_| {
                rig.round(MEMBERS - 1, false);
                rig.skips(rig.dag.frontier(), false, weather)
            }));
            rig
        }
    }

    #[test]
    fn a_member_that_is_heard_rests_only_if_its_link_burdens_the_rounds() {
        let rests = |weather| Rig::new().play(MEMBERS - 1, true, weather).contains(&true);
        assert_eq!(WEATHERS.map(rests), [false, false, true, true]);
    }

    #[test]
    fn nobody_begins_a_rest_with_no_vote_to_spare() {
        for weather in WEATHERS {
            assert!(!Rig::new().play(QUORUM, false, weather).contains(&true));
        }
    }

    #[test]
    fn a_rest_ends_once_the_fleet_is_short_of_votes() {
        for weather in WEATHERS {
            let mut rig = Rig::resting(weather);
            rig.resting.until = Duration::MAX / 2;
            assert_eq!(rig.play(QUORUM, false, weather).last(), Some(&false));
        }
    }

    #[test]
    fn a_rest_ends_though_all_sign_if_only_a_bare_quorum_is_in_time() {
        for weather in WEATHERS {
            let mut rig = Rig::resting(weather);
            rig.resting.until = Duration::MAX / 2;
            rig.is_slow = true;
            assert_eq!(rig.play(MEMBERS - 1, false, weather).last(), Some(&true));
            rig.late = (QUORUM + 1..MEMBERS).map(MemberId).collect();
            assert!(
                rig.play(MEMBERS - 1, false, weather).last() == Some(&false),
                "it goes on resting"
            );
        }
    }

    #[test]
    fn a_rest_never_withholds_a_vote_that_a_round_is_waiting_for() {
        for weather in WEATHERS {
            let mut rig = Rig::resting(weather);
            let frontier = rig.dag.frontier();
            assert!(!rig.skips(frontier, true, weather));
            assert!(!rig.skips(frontier - 1, false, weather));
            assert!(rig.skips(frontier, false, weather));
        }
    }

    #[test]
    fn a_rest_ends_by_itself_under_a_clear_sky() {
        let mut rig = Rig::resting(SLOWEST);
        let rounds = (0..10).flat_map(|_| rig.play(MEMBERS - 1, true, Weather::Clear));
        assert_eq!(rounds.last(), Some(false));
    }
}
