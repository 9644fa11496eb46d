//! Which post goes next, and when: one paced queue for all that a notifier has to say.
//!
//! The gravest post that is due goes first. But a receiver may refuse one post for ever, and repeats may never run
//! out. So after a failure or a repeat, one turn goes to the post that has waited longest, unless the gravest is
//! news that has not been tried. A receiver that asks for a pause gets one, and then the gravest post.

use std::time::{Duration, Instant};

use tidewatch_api_types::AlarmKind;

const RETRY_AFTER: Duration = Duration::from_secs(2);
/// Some services take four posts a second, and drop the rest with no error.
const NEWS_APART: Duration = Duration::from_millis(260);
/// Others take one a second. A repeat makes up for what they drop.
const REPEATS_APART: Duration = Duration::from_millis(1100);
/// For a receiver that limits its rate, and does not say how long to wait.
const BACK_OFF_MAX: Duration = Duration::from_secs(30);
/// A receiver that asks for a longer pause is asked again after this long, in case its limit has been raised.
const PAUSE_MAX: Duration = Duration::from_secs(600);

/// The gravest comes first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Gravity {
    NotIsolated,
    Blindness,
    Page(AlarmKind),
    /// That an alarm has been acknowledged or has ended.
    Relief,
    Repeat(AlarmKind),
    /// A repeat that pages nobody.
    Refresh,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Outcome {
    Delivered,
    Failed,
    /// The receiver wants fewer posts, and may have said how long to wait.
    Throttled(Option<Duration>),
}

/// The first and the last of a post's failures since its last delivery.
#[derive(Debug, Clone, Copy)]
pub struct Failures {
    pub first: Instant,
    last: Instant,
}

impl Failures {
    pub fn after(before: Option<Failures>, now: Instant, outcome: Outcome) -> Option<Failures> {
        let first = before.map_or(now, |it| it.first);
        (outcome != Outcome::Delivered).then_some(Failures { first, last: now })
    }
}

pub struct Waiting<Post> {
    pub post: Post,
    pub gravity: Gravity,
    /// When it arose, or will.
    pub from: Instant,
    pub failures: Option<Failures>,
}

impl<Post> Waiting<Post> {
    fn due(&self) -> Instant {
        self.failures.map_or(self.from, |it| it.last + RETRY_AFTER)
    }

    fn is_repeat(&self) -> bool {
        self.gravity > Gravity::Relief
    }
}

#[derive(Default)]
pub struct Turns {
    is_paced: bool,
    last_ended: Option<Instant>,
    paused_until: Option<Instant>,
    back_off: Duration,
    /// The post under way was chosen as the gravest, and whether it is a repeat.
    gravest_is_repeat: Option<bool>,
    is_turn_of_the_oldest: bool,
}

impl Turns {
    pub fn new(is_paced: bool) -> Turns {
        Turns { is_paced, ..Turns::default() }
    }

    pub fn choose<Post>(&mut self, now: Instant, mut all: Vec<Waiting<Post>>) -> Option<Post> {
        let last_ended = self.last_ended.filter(|_| self.is_paced);
        let is_paused = self.paused_until.is_some_and(|until| now < until);
        all.retain(|it| it.due() <= now && !is_paused);
        let rank = |it: &Waiting<Post>| (it.gravity, it.failures.is_some(), it.due());
        let gravest = (0..all.len()).min_by_key(|&it| rank(&all[it]))?;
        let is_untried_news = !all[gravest].is_repeat() && all[gravest].failures.is_none();
        let by_age = self.is_turn_of_the_oldest && !is_untried_news;
        let chosen = match by_age {
            true => all.into_iter().min_by_key(Waiting::due)?,
            false => all.swap_remove(gravest),
        };
        let gap = if chosen.is_repeat() { REPEATS_APART } else { NEWS_APART };
        last_ended.is_none_or(|it| now >= it + gap).then(|| {
            self.gravest_is_repeat = (!by_age).then_some(chosen.is_repeat());
            chosen.post
        })
    }

    pub fn end(&mut self, now: Instant, outcome: Outcome) {
        self.last_ended = Some(now);
        self.is_turn_of_the_oldest = match outcome {
            Outcome::Delivered => self.gravest_is_repeat == Some(true),
            Outcome::Failed => self.gravest_is_repeat.is_some(),
            Outcome::Throttled(_) => false,
        };
        self.back_off = match outcome {
            Outcome::Throttled(asked) => {
                let own = (2 * self.back_off).clamp(RETRY_AFTER, BACK_OFF_MAX);
                self.paused_until = Some(now + asked.unwrap_or(own).clamp(RETRY_AFTER, PAUSE_MAX));
                own
            }
            _ => Duration::ZERO,
        };
    }
}
