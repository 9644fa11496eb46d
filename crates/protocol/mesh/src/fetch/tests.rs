use std::collections::VecDeque;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::*;

const TICK: Duration = Duration::from_millis(40);
const ROUND_TRIP: Duration = Duration::from_millis(600);
const ANSWER_BYTES: usize = 4000;
/// What the fetcher is told that it may take, whatever the link really brings.
const BELIEVED_BITS_S: u64 = 1_000_000;
const HONEST: Option<Verdict> = Some(Verdict::Good);
const SILENT: Option<Verdict> = None;

impl Want for u32 {
    fn answer_bytes(&self) -> usize {
        ANSWER_BYTES
    }
}

/// How each peer answers.
struct Neighbours(Vec<Option<Verdict>>);

impl Sources<u32> for Neighbours {
    fn round_trip(&self) -> Duration {
        ROUND_TRIP
    }

    fn bits_s(&self, _: Class) -> u64 {
        BELIEVED_BITS_S
    }

    fn holders(&self, _: &u32) -> MemberSet {
        (0..self.0.len() as u16).map(MemberId).collect()
    }
}

/// A fetcher behind a downlink with a buffer that never drops anything.
struct Bench {
    fetcher: Fetcher<u32>,
    peers: Peers,
    neighbours: Neighbours,
    rng: ChaCha8Rng,
    now: Duration,
    link_bits_s: u64,
    answers: VecDeque<(Duration, Request<u32>, Verdict)>,
}

impl Bench {
    fn wanting(wants: u32, neighbours: &[Option<Verdict>]) -> Bench {
        let mut fetcher = Fetcher::default();
        (0..wants).for_each(|want| fetcher.want(want, Class::DecisionCatchUp));
        Bench {
            fetcher,
            peers: Peers::default(),
            neighbours: Neighbours(neighbours.to_vec()),
            rng: ChaCha8Rng::seed_from_u64(1),
            now: Duration::ZERO,
            link_bits_s: BELIEVED_BITS_S,
            answers: VecDeque::new(),
        }
    }

    fn tick(&mut self) -> Vec<Request<u32>> {
        self.now += TICK;
        while let Some((_, request, verdict)) = self.answers.pop_front_if(|it| it.0 <= self.now) {
            if let Some(receipt) = self.fetcher.answered(request.peer, &request.want) {
                self.fetcher.settle(receipt, verdict, &mut self.peers);
            }
        }
        let asked = self.fetcher.ask(self.now, &self.neighbours, &mut self.peers, &mut self.rng);
        for request in &asked {
            let Some(verdict) = self.neighbours.0[request.peer.index()] else { continue };
            let begins = self.answers.back().map(|it| it.0).max(Some(self.now + ROUND_TRIP));
            let takes = 8.0 * ANSWER_BYTES as f64 / self.link_bits_s as f64;
            let arrives = begins.unwrap() + Duration::from_secs_f64(takes);
            self.answers.push_back((arrives, request.clone(), verdict));
        }
        asked
    }

    fn requests_in(&mut self, seconds: u64) -> usize {
        (0..seconds * 25).map(|_| self.tick().len()).sum()
    }

    fn seconds_to_finish(&mut self) -> f64 {
        let began = self.now;
        while self.fetcher.wants().len() > 0 {
            self.tick();
            assert!(self.now < began + Duration::from_secs(600), "it never finishes");
        }
        (self.now - began).as_secs_f64()
    }
}

/// 625 answers are 20 s of the link.
#[test]
fn fetching_fills_its_share_of_the_link_and_a_third_of_liars_cost_little() {
    assert!((20.0..21.5).contains(&Bench::wanting(625, &[HONEST; 12]).seconds_to_finish()));
    for liar in [SILENT, Some(Verdict::Lacking), Some(Verdict::False)] {
        let neighbours = [[liar; 4], [HONEST; 4], [HONEST; 4]].concat();
        let seconds = Bench::wanting(625, &neighbours).seconds_to_finish();
        assert!(seconds < 26.0, "{seconds} s among {liar:?}");
    }
}

#[test]
fn asking_never_rises_when_capacity_falls_and_recovers_unaided() {
    let mut before = usize::MAX;
    for percent in [100, 70, 50, 25, 10, 3] {
        let mut bench = Bench::wanting(3200, &[HONEST; 24]);
        bench.requests_in(5);
        bench.link_bits_s = BELIEVED_BITS_S * percent / 100;
        let asked = bench.requests_in(60);
        assert!(asked <= before, "{asked} requests at {percent}%, after {before}");
        before = asked;
        // All that is queued comes at once when the fade ends.
        bench.link_bits_s = BELIEVED_BITS_S;
        bench.answers.iter_mut().for_each(|answer| answer.0 = bench.now);
        bench.requests_in(15);
        assert!(bench.requests_in(10) > 300, "after {percent}%");
    }
    assert!(before < 500, "{before} requests of a link that brought 56 answers");
}

#[test]
fn a_want_that_nobody_can_meet_is_asked_ever_less_but_of_a_newcomer_at_once() {
    let mut bench = Bench::wanting(1, &[Some(Verdict::Lacking); 3]);
    assert!(bench.requests_in(15) > bench.requests_in(15));
    while bench.fetcher.exhausted().next().is_none() {
        bench.tick();
    }
    bench.neighbours.0.push(HONEST);
    assert!(bench.seconds_to_finish() < 1.0);
}

#[test]
fn a_dropped_link_costs_only_what_it_owed() {
    let mut bench = Bench::wanting(100, &[HONEST]);
    let before = bench.requests_in(5);
    let owed = std::mem::take(&mut bench.answers).len();
    bench.fetcher.unlink(MemberId(0), &mut bench.peers);
    assert!(!bench.tick().is_empty(), "it waited for what could not come");
    let again = bench.answers.len() + bench.requests_in(60);
    assert_eq!((before + again, bench.fetcher.wants().len()), (100 + owed, 0));
}

#[test]
fn only_the_peer_that_was_asked_is_heard_and_only_once_even_if_late() {
    let mut bench = Bench::wanting(1, &[SILENT]);
    assert_eq!(bench.requests_in(3), 1);
    assert_eq!(bench.fetcher.answered(MemberId(1), &0), None);
    assert!(bench.fetcher.answered(MemberId(0), &0).is_some());
    assert_eq!(bench.fetcher.answered(MemberId(0), &0), None);
    assert_eq!(bench.requests_in(60), 0, "it asked again before the answer was checked");
}

#[test]
fn an_answer_that_takes_a_hundred_times_as_long_as_expected_is_still_taken() {
    let mut bench = Bench::wanting(1, &[HONEST; 24]);
    bench.link_bits_s = BELIEVED_BITS_S / 2000;
    assert!(bench.seconds_to_finish() < 66.0);
}

#[test]
fn a_peer_that_is_late_with_history_is_still_asked_for_what_is_urgent() {
    let mut bench = Bench::wanting(0, &[SILENT]);
    bench.fetcher.want(0, Class::History);
    assert_eq!(bench.requests_in(6), 1);
    bench.fetcher.want(1, Class::History);
    bench.fetcher.want(2, Class::Decisions);
    assert_eq!(bench.tick().iter().map(|it| it.want).collect::<Vec<_>>(), [2]);
}

#[test]
fn requests_are_served_by_class_and_a_greedy_peer_gets_only_its_turn() {
    let mut requests = Requests::default();
    let mut push = |peer, class, want| requests.push(Request { peer: MemberId(peer), class, want });
    (0..1000).for_each(|want| push(0, Class::History, want));
    (0..2).for_each(|want| push(1, Class::History, want));
    push(2, Class::Decisions, 0);
    push(3, Class::Decisions, 0);
    let served = std::iter::from_fn(|| requests.pop(|peer, _| peer != MemberId(3)));
    let served: Vec<_> = served.map(|it| it.peer.0).collect();
    assert_eq!((&served[..6], served.len()), (&[2, 0, 1, 0, 1, 0][..], 3 + PEER_REQUESTS_MAX));
}
