//! What the messages about one turbine at an MQTT broker amount to.
//!
//! A probe shows when a message reached the bridge's own broker. But it may have waited for days before
//! that, in the plant's client or in another broker. So a `true` also needs one of two signs that its plant
//! lives:
//!
//! - It keeps the plant's *beat*. A backlog comes all at once, and a living plant goes on. So after a
//!   silence only a word that comes some seconds after the first counts. A long backlog comes in parts, so a
//!   pause shows nothing after many words at once. Retained messages have no part in the beat, since a broker
//!   sends them again whenever its link returns.
//!   A backlog that trickles in comes faster than the plant spoke, or its link could not carry that plant. So
//!   words that are faster count only once they have gone on for about as long as the silence before them.
//! - What it names is new. Nobody can name a lockout or a retraction before that is ordered.
//!
//! A `false` needs no date. A retained one may have been said again while the bridge was away, which leaves
//! the broker as it was, so it counts each time that a subscription brings it.

use std::time::Duration;

use tidewatch_fleet::Hash;

use crate::{Heard, Locked, SILENCE, WORD_LIFE};

/// Longer than a round trip between two brokers, for which a backlog may stop.
const PAUSE: Duration = Duration::from_secs(2);
/// A plant may say each word so often at once, as by a pair of controllers. A broker sends more ahead.
const TOGETHER_MAX: u32 = 4;
/// Words that come with no pause, and faster than one in this long, are taken for a backlog,
const BACKLOG_PACE: Duration = Duration::from_millis(50);
/// until they have gone on for this long.
const BACKLOG_MAX: Duration = Duration::from_secs(60);
/// A plant repeats its word at least so often.
const PERIOD_MAX: Duration = Duration::from_secs(10);
/// A stall is shorter than a silence. To make up for it at a third above its pace takes a plant half of this.
const PACE_MEMORY: Duration = Duration::from_secs(120);
/// By how much the last probe is older than a word that comes at once.
const PROBE_LAG: Duration = Duration::from_millis(500);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Said {
    /// Or it may be.
    False,
    /// It is exact, and nothing in it speaks against it.
    True {
        lockout: Hash,
        after: Option<u64>,
        /// It gives a time of its own, which is now.
        is_timed: bool,
    },
    /// A `true` that can't count, since it has no time and may have come by another broker. A word by hand rests
    /// on such words going on, and they renew nothing that a silence or a gap has ended.
    Present,
    Unreadable,
    /// Anything but a `false`, at a topic that only has the turbine's name in it.
    Aside,
}

#[derive(Debug, Clone, Copy)]
pub struct Message {
    pub said: Said,
    /// It has the flag: it was retained before the subscription, or its publisher asked for that.
    pub is_retained: bool,
    /// When the last probe that came before it was sent, if one of this connection has.
    pub probed: Option<Duration>,
}

#[derive(Debug, Clone)]
pub struct Topic {
    /// Since when the turbine is known to have a plant, whose silence counts.
    plant_since: Option<Duration>,
    is_subscribed: bool,
    beat: Option<Beat>,
    /// When the plant last kept its beat, or else when it was first listened for.
    lived_at: Duration,
    pace: Pace,
    /// The last `true` that counted, and when it came.
    counted: Option<(Said, Duration)>,
    /// When its last word came, if that was only [`Said::Present`].
    present_at: Option<Duration>,
}

/// Words with no silence between them.
#[derive(Debug, Clone, Copy)]
struct Beat {
    /// When the silence before them ended.
    resumed: Duration,
    /// Of those since the last part of a backlog.
    first: Duration,
    last: Duration,
    words: u32,
    is_live: bool,
}

/// How fast a plant spoke while it kept its beat.
#[derive(Debug, Clone, Default)]
struct Pace {
    /// The last spans between its words.
    spans: [Duration; TOGETHER_MAX as usize],
    /// So many spans took so long, in the last minutes.
    count: u32,
    total: Duration,
}

impl Pace {
    fn add(&mut self, span: Duration) {
        if self.total >= PACE_MEMORY {
            let forgotten = self.count / 2;
            self.total -= self.total / self.count * forgotten;
            self.count -= forgotten;
        }
        self.spans.rotate_right(1);
        self.spans[0] = span;
        (self.count, self.total) = (self.count.saturating_add(1), self.total + span);
    }

    /// Words that a stall has held up come together, and fill the last spans. They leave the mean as it was.
    fn period(&self) -> Duration {
        let mean = self.total.checked_div(self.count).unwrap_or(PERIOD_MAX);
        self.spans.into_iter().fold(mean, Duration::max).min(PERIOD_MAX)
    }
}

impl Topic {
    /// A turbine that the bridge was told to speak for by name has a plant. Any other has one once that is heard.
    pub fn new(now: Duration, is_named: bool) -> Topic {
        let plant_since = is_named.then_some(now);
        let (lived_at, pace) = (now, Pace::default());
        Topic {
            plant_since,
            is_subscribed: false,
            beat: None,
            lived_at,
            pace,
            counted: None,
            present_at: None,
        }
    }

    pub fn expect_plant(&mut self, now: Duration) {
        self.plant_since = self.plant_since.or(Some(now));
    }

    /// Call it in every round while subscribed. All that reached the broker `until` then has come.
    pub fn listen(&mut self, until: Duration) -> Option<Heard> {
        let is_new = !std::mem::replace(&mut self.is_subscribed, true);
        let until = self.plant_since.map_or(Some(until), |since| is_new.then_some(since))?;
        Some(Heard::Nothing { until })
    }

    pub fn lose_broker(&mut self) -> Heard {
        (self.is_subscribed, self.beat, self.present_at) = (false, None, None);
        Heard::Gap
    }

    pub fn hear(&mut self, now: Duration, message: Message, live: Option<Locked>) -> Option<Heard> {
        let Message { said, is_retained, probed } = message;
        self.plant_since.get_or_insert(now);
        if is_retained && probed.is_none() {
            return (said == Said::False).then_some(Heard::False);
        }
        let present_at = self.present_at.take_if(|_| said != Said::Aside);
        match said {
            Said::Aside => None,
            Said::Present => {
                (self.beat, self.present_at) = (None, Some(now));
                let until = probed.filter(|_| present_at.is_some_and(|at| now <= at + SILENCE));
                Some(until.map_or(Heard::Gap, |until| Heard::Nothing { until }))
            }
            Said::Unreadable => {
                self.beat = None;
                Some(Heard::Gap)
            }
            Said::False => {
                self.date_by_beat(now, message, self.lived_at);
                Some(Heard::False)
            }
            Said::True { lockout, after, is_timed } => {
                let named = live.filter(|it| (it.id, it.retraction) == (lockout, after));
                let named_at = named.and_then(|it| it.named_at);
                let by_name = self.date_by_name(now, message, named_at);
                let oldest =
                    if is_timed { now } else { self.lived_at.max(named_at.unwrap_or_default()) };
                let date = self.date_by_beat(now, message, oldest).or(by_name);
                if let Some(beat) = self.beat.as_mut().filter(|_| !is_retained) {
                    beat.is_live |= by_name.is_some() && by_name == probed;
                }
                let date = date.filter(|&it| now < it + WORD_LIFE);
                self.counted = date.map(|_| (said, now)).or(self.counted);
                let heard = date.map(|said_after| Heard::True { lockout, after, said_after });
                Some(heard.unwrap_or(Heard::UndatedTrue))
            }
        }
    }

    /// Spans are measured so that a bridge that was held up sees neither a pause nor a beat that was not there.
    /// It was not said before `oldest`.
    fn date_by_beat(
        &mut self,
        now: Duration,
        message: Message,
        oldest: Duration,
    ) -> Option<Duration> {
        let probed = message.probed.filter(|&it| !message.is_retained && now <= it + SILENCE)?;
        let going = self.beat.filter(|it| now <= it.last + SILENCE);
        let resumed = going.map_or(now, |it| it.resumed);
        let first = Beat { resumed, first: now, last: now, words: 0, is_live: false };
        let was_a_part =
            |it: &Beat| !it.is_live && it.words > TOGETHER_MAX && probed >= it.last + PAUSE;
        let beat = going.filter(|it| !was_a_part(it)).unwrap_or(first);
        let backlog = (PAUSE + BACKLOG_PACE * beat.words).min(BACKLOG_MAX);
        let goes_on = probed >= (beat.last + PAUSE).min(beat.first + backlog);
        let keeps_pace = probed + PROBE_LAG >= beat.last + self.pace.period() * 3 / 4;
        // By then, a link that carries twice what its plant says is no more than a silence behind.
        let has_drained = now + SILENCE >= resumed + resumed.saturating_sub(oldest);
        let is_live = beat.is_live || goes_on && (keeps_pace || has_drained);
        if is_live {
            self.pace.add(now.saturating_sub(beat.last));
            self.lived_at = now;
        }
        self.beat = Some(Beat { last: now, words: beat.words.saturating_add(1), is_live, ..beat });
        is_live.then_some(probed)
    }

    /// It allows a word as long on its way as the beat does. The same word after a silence may be a copy.
    fn date_by_name(
        &self,
        now: Duration,
        message: Message,
        named_at: Option<Duration>,
    ) -> Option<Duration> {
        let is_copy = self.counted.is_some_and(|(it, at)| it == message.said && now > at + SILENCE);
        Some(message.probed?.min(named_at? + SILENCE)).filter(|_| !is_copy)
    }
}
