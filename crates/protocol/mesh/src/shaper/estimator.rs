//! The rate of one direction of the link, from the samples of all its connections.
//!
//! The estimate is kept inside the range that most peers' samples allow, and creeps upwards where
//! they leave it free. Not all of it is used, so a queue that we made drains by itself.
//! One that does not is somebody else's, such as a crew's download. Giving way to that would never
//! end, so we then hold on to half of the link.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_fleet::MemberId;

use super::sample::Sample;
use crate::ROUND_TRIP_GUESS;

/// Rates are in bytes a second. Until a limit is met the link is taken for a geostationary one,
pub(super) const NOMINAL: f64 = 250_000.0;
/// but until some has been seen to arrive, no more than this is sent in a round trip.
const FIRST_WINDOW_BYTES: f64 = 20_000.0;
const LEAST: f64 = 2_000.0;
const USED_SHARE: f64 = 0.9;

/// A peer whose last sample is older has no say. Reports come at least twice in this time.
const SAMPLE_LIFE: Duration = Duration::from_secs(3);
const SAMPLES_IN_ALL: usize = 9;
/// A queue that grows this fast is being overfilled. A TCP flow's grows more slowly.
const GRADIENT_OF_OVERLOAD: f64 = 0.08;
/// So is one that loses this much.
const LOSS_OF_OVERLOAD: f64 = 0.2;
/// Our own queue is gone after this long, unless it is seconds deep.
const DRAIN: Duration = Duration::from_secs(4);
/// Behind another's queue we still drain this often, in case it has become ours (as LEDBAT++ does).
const DRAIN_EVERY: Duration = Duration::from_secs(16);

/// The time constant with which a peak of the queue is forgotten.
const PEAK_FADES: Duration = Duration::from_secs(30);

/// Below this, any delay that could pass for jitter is that of a packet or two.
const LOADED_LEAST: f64 = 40_000.0;
/// A smaller cut is within the samples' noise.
const CUT_LEAST: f64 = 0.95;

/// After a limit is met, only proof raises the estimate for this long.
const HOLD: Duration = Duration::from_secs(10);
/// Growth in a second near the last limit, where a step too far costs a queue,
const CREEP: f64 = 0.025;
/// and at most anywhere else.
const CLIMB_MAX: f64 = 1.4;
/// The queue that a climb may have made by the time that it is seen.
const OVERSHOOT: Duration = Duration::from_millis(200);
/// By this multiple of the last limit a queue would have shown, had the link not changed.
const NEAR: f64 = 1.3;
/// How far the estimate may lead what has been delivered.
const LEAD: f64 = 2.5;

/// Two limits met within this time are believed. One may have been a handover, or a new route.
const CONFIRM_WITHIN: Duration = Duration::from_secs(30);
/// The least by which the steady figure moves.
const STEP: f64 = 1.25;
/// An idle link can't show that it has recovered. After this long it is assumed to have, and twice as
/// long each time that that proves wrong.
const DOUBT_AFTER: [Duration; 2] = [Duration::from_secs(15), Duration::from_secs(240)];

#[derive(Debug, Clone, Copy)]
pub(super) struct Delays {
    pub round_trip: Duration,
    /// How long a change of ours takes to reach the modem,
    pub lag: Duration,
    /// and how long until we know what came of it.
    pub feedback: Duration,
}

/// A time in which most peers' samples said that the estimate was too high.
#[derive(Debug, Clone, Copy)]
struct Spell {
    since: Duration,
    seen_at: Duration,
    /// What the estimate was cut to.
    limit: f64,
    /// The deepest queue lately.
    deepest: Duration,
    /// The steady figure as it was before.
    steady: f64,
}

#[derive(Debug)]
pub(super) struct Estimator {
    /// The operator's, if there is one.
    cap: f64,
    rate: f64,
    /// What the rest of the node goes by. It moves seldom: on repeated evidence, or on gross.
    steady: f64,
    /// The link has yet to carry anything like that, so one overflow is evidence enough.
    is_assumed: bool,
    /// When the link was last busy enough to test it, and how long it is believed after that.
    tested_at: Duration,
    believed_for: Duration,
    /// The highest rate that samples have ever shown.
    proven: f64,
    /// The last limit met, and when.
    limit: Option<(f64, Duration)>,
    /// Samples from before this can't yet show the effect of the last cut.
    heed_from: Duration,
    /// The last limit that was surely the link's, and when.
    witnessed: Option<(f64, Duration)>,
    spell: Option<Spell>,
    queue: Duration,
    peak_queue: Duration,
    /// Each peer's latest, with when it came.
    samples: BTreeMap<MemberId, Vec<(Duration, Sample)>>,
    round_trip: Duration,
    reviewed_at: Duration,
}

impl Estimator {
    pub fn new(cap_bits_s: Option<u64>) -> Estimator {
        let cap = cap_bits_s.map_or(f64::INFINITY, |bits_s| (bits_s as f64 / 8.0).max(LEAST));
        Estimator {
            cap,
            rate: NOMINAL.min(cap),
            steady: NOMINAL.min(cap),
            is_assumed: cap_bits_s.is_none(),
            tested_at: Duration::ZERO,
            believed_for: DOUBT_AFTER[0],
            proven: 0.0,
            limit: None,
            heed_from: Duration::ZERO,
            witnessed: None,
            spell: None,
            queue: Duration::ZERO,
            peak_queue: Duration::ZERO,
            samples: BTreeMap::new(),
            round_trip: ROUND_TRIP_GUESS,
            reviewed_at: Duration::ZERO,
        }
    }

    pub fn note(&mut self, now: Duration, peer: MemberId, sample: Sample) {
        let samples = self.samples.entry(peer).or_default();
        samples.drain(..samples.len().saturating_sub(SAMPLES_IN_ALL));
        samples.push((now, sample));
    }

    pub fn steady(&self) -> f64 {
        self.steady
    }

    /// How long packets now wait in the modem.
    pub fn queue(&self) -> Duration {
        self.queue
    }

    /// The longest of those waits lately. A transfer fills and drains a queue by turns.
    pub fn peak_queue(&self) -> Duration {
        self.peak_queue
    }

    pub fn is_congested(&self) -> bool {
        self.spell.is_some()
    }

    /// What all traffic together should come to.
    pub fn usable(&self) -> f64 {
        let is_draining = self.spell.is_some_and(|Spell { since, seen_at, .. }| {
            let into_turn = (seen_at - since).as_secs() % DRAIN_EVERY.as_secs();
            seen_at == self.reviewed_at && into_turn < self.drain_time().as_secs()
        });
        let drain = if is_draining { self.queue.div_duration_f64(DRAIN / 2).min(0.5) } else { 0.0 };
        self.allowed() * USED_SHARE * (1.0 - drain)
    }

    fn allowed(&self) -> f64 {
        self.rate.min((FIRST_WINDOW_BYTES / self.round_trip.as_secs_f64()).max(self.proven * LEAD))
    }

    fn drain_time(&self) -> Duration {
        let deepest = self.spell.map_or(self.queue, |spell| spell.deepest);
        DRAIN.mul_f64(1.0 + deepest.as_secs_f64().powi(2))
    }

    pub fn review(&mut self, now: Duration, delays: Delays) {
        let Delays { round_trip, feedback, .. } = delays;
        let elapsed = (now - self.reviewed_at).min(SAMPLE_LIFE).as_secs_f64();
        (self.reviewed_at, self.round_trip) = (now, round_trip);
        let Some(common) = self.common(now) else { return };
        self.queue = common.delay;
        let kept = 1.0 - elapsed / PEAK_FADES.as_secs_f64();
        self.peak_queue = self.peak_queue.mul_f64(kept).max(common.delay);
        self.proven = self.proven.max(common.at_least);
        if let Some(spell) = self.spell.take_if(|spell| now > spell.seen_at + feedback) {
            // It went away when we gave way, so it was ours.
            if spell.seen_at < spell.since + DRAIN + feedback {
                self.witness(now, spell.limit);
            }
        }

        let climb = (OVERSHOOT.as_secs_f64() * 2.0 / feedback.as_secs_f64().powi(2)).min(CLIMB_MAX);
        let is_evident = self.is_loaded(common) || common.is_deep || is_lossy(common);
        if common.at_most < self.rate && is_evident {
            self.give_way(now, common, delays, climb * elapsed);
        } else if is_lossy(common) && common.delivered * LEAD < self.rate {
            // Loss with no queue is weather, or else a link with no buffer. Either way, enough.
            let eased = self.rate * (-climb * elapsed).exp();
            self.rate = eased.max(common.delivered * LEAD).max(LEAST);
        } else if common.at >= self.heed_from {
            let near = self.limit.filter(|&(limit, _)| self.rate < limit * NEAR);
            let growth = near.map_or(climb, |(_, at)| if now < at + HOLD { 0.0 } else { CREEP });
            self.grow(common.at_least, CLIMB_MAX * elapsed);
            let hope =
                (common.delivered * LEAD).max(self.steady).min(common.at_most.max(self.rate));
            self.grow(hope, growth * elapsed);
        }
        self.steady_up(now, common);
    }

    /// On a link that is nearly idle, delay is more likely to be jitter or a longer route.
    fn is_loaded(&self, common: Sample) -> bool {
        common.delivered > LOADED_LEAST.max(self.rate / 4.0)
    }

    /// Most peers' samples say that the estimate is too high.
    fn give_way(&mut self, now: Duration, common: Sample, delays: Delays, climb: f64) {
        let is_new = self.spell.is_none();
        let first = Spell {
            since: now,
            seen_at: now,
            deepest: common.delay,
            limit: self.rate,
            steady: self.steady,
        };
        let spell = self.spell.get_or_insert(first);
        (spell.seen_at, spell.deepest) = (now, common.delay.max(spell.deepest.mul_f64(0.99)));
        let Spell { since, steady, .. } = *spell;
        let (is_fresh, is_young) = (common.at >= self.heed_from, now < since + self.drain_time());
        // Behind a queue that holds still, what is delivered says only what was offered.
        let is_overfilled = common.gradient > GRADIENT_OF_OVERLOAD || is_lossy(common);
        let is_draining = is_young && common.gradient < -GRADIENT_OF_OVERLOAD;
        let is_sure = self.is_loaded(common) || is_lossy(common);
        let least = if is_sure { LEAST } else { self.allowed() / 2.0 };
        let likely = common.likely.max(common.at_least).max(least).max(LEAST);

        if is_fresh && (is_new || is_overfilled || is_draining) && likely < self.rate * CUT_LEAST {
            (self.rate, self.heed_from) = (likely, now + delays.lag);
            self.limit = Some((likely, now));
            self.spell.iter_mut().for_each(|spell| spell.limit = likely);
        } else if is_new {
            self.limit = Some((self.rate, now));
        } else if is_fresh && !is_young && !is_overfilled {
            // It has outlasted our giving way, so it is not ours.
            if common.loss < LOSS_OF_OVERLOAD / 4.0 {
                self.steady = self.steady.max(steady);
            }
            self.grow(self.steady.max(self.proven.min(NOMINAL)) / 2.0, climb);
        }

        let is_news = self.witnessed.is_none_or(|(_, at)| now > at + delays.feedback);
        // Each second that a node goes on relaying over a deep fade leaves it further behind.
        let has_halved = is_sure && common.at_most < self.steady / 2.0;
        if common.is_deep && (has_halved || self.is_assumed && is_lossy(common)) {
            (self.steady, self.is_assumed) = (likely.min(self.steady), false);
            self.tested_at = now;
        } else if is_overfilled && !is_new && is_news {
            self.witness(now, likely);
        }
    }

    /// Each peer has one vote. Where there are few, each votes by the quickest of several samples,
    /// since jitter spares some packets and a queue spares none.
    fn common(&mut self, now: Duration) -> Option<Sample> {
        let each = SAMPLES_IN_ALL.div_ceil(self.samples.len().max(1));
        self.samples.retain(|_, samples| {
            let is_stale = |&(came_at, _): &(Duration, _)| now >= came_at + SAMPLE_LIFE;
            let stale = samples.partition_point(is_stale);
            samples.drain(..stale.max(samples.len().saturating_sub(each)));
            !samples.is_empty()
        });
        let vote = |samples: &Vec<(Duration, Sample)>| {
            samples.iter().map(|&(_, sample)| sample).min_by_key(|sample| sample.delay)
        };
        let mut votes = Vec::with_capacity(self.samples.len());
        votes.extend(self.samples.values().filter_map(vote));
        (!votes.is_empty()).then(|| Sample::median(&votes))
    }

    fn grow(&mut self, ceiling: f64, exponent: f64) {
        self.rate = self.rate.max((self.rate * exponent.exp()).min(ceiling).min(self.cap));
    }

    /// Notes a limit that was surely the link's.
    fn witness(&mut self, now: Duration, limit: f64) {
        let before = self.witnessed.replace((limit, now));
        if let Some((before, _)) = before.filter(|&(_, at)| now < at + CONFIRM_WITHIN) {
            self.tested_at = now;
            if before.max(limit) < self.steady / STEP {
                self.steady = before.max(limit).max(LEAST);
            }
        }
    }

    fn steady_up(&mut self, now: Duration, common: Sample) {
        let is_tested = common.delivered > self.usable().max(self.steady) * 0.75
            || is_lossy(common) && common.is_deep;
        self.is_assumed &= common.delivered < self.steady / 4.0;
        if common.at_least.min(self.rate) > self.steady * STEP {
            self.steady = common.at_least.min(self.rate);
        } else if is_tested {
            self.tested_at = now;
        } else if self.steady >= NOMINAL.min(self.cap) {
            if now >= self.tested_at + self.believed_for {
                self.believed_for = DOUBT_AFTER[0];
            }
        } else if now >= self.tested_at + self.believed_for {
            (self.tested_at, self.believed_for) =
                (now, (self.believed_for * 2).min(DOUBT_AFTER[1]));
            (self.steady, self.is_assumed, self.limit) = (NOMINAL.min(self.cap), true, None);
        }
    }
}

fn is_lossy(common: Sample) -> bool {
    common.loss > LOSS_OF_OVERLOAD
}
