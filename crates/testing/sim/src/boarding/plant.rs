//! A turbine's controller, and the broker that it publishes to at QoS 1.

use std::collections::VecDeque;
use std::time::Duration;

use tidewatch_bridging::Locked;
use tidewatch_fleet::Hash;

const REPEATS_EVERY: Duration = Duration::from_secs(8);

/// For each way to say `false`, whether it is retained. Over OPC UA all but the first are of doubtful quality.
pub const IS_RETAINED: [bool; 7] = [false, true, false, true, false, false, false];

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Mode {
    Runs(usize),
    #[default]
    Isolates,
    Repeats,
    Babbles,
    Dead,
}

/// What a plant was shown, and when it then made sure.
#[derive(Clone, Copy)]
pub struct Check {
    pub lockout: Hash,
    pub after: Option<u64>,
    pub at: Duration,
}

#[derive(Clone, Copy)]
pub enum Payload {
    False(usize),
    True(Check),
    /// A null, or a bad quality.
    Babble,
    /// The bridge's own.
    Probe,
}

#[derive(Clone, Copy)]
pub struct Published {
    pub payload: Payload,
    pub at: Duration,
    /// A bridge has been given it before.
    pub is_copy: bool,
}

#[derive(Default)]
pub struct Plant {
    pub mode: Mode,
    pub is_uplink_down: bool,
    pub is_broker_down: bool,
    /// When a twin controller next says `true` under its name, if there is one.
    pub twin_speaks_at: Option<Duration>,
    /// What the broker holds for the bridge.
    pub queue: VecDeque<Published>,
    pub retained: Option<Published>,
    outbox: Vec<Published>,
    check: Option<Check>,
    speak_at: Duration,
}

impl Plant {
    pub fn turn(&mut self, mode: Mode) {
        (self.mode, self.speak_at) = (mode, Duration::ZERO);
        self.check.take_if(|_| mode == Mode::Isolates);
    }

    pub fn is_reachable(&self) -> bool {
        !self.is_uplink_down && !self.is_broker_down
    }

    /// `shown` is the lockout in the state that its bridge publishes.
    pub fn publish(&mut self, now: Duration, shown: Option<Locked>) {
        if let Some(Locked { id: lockout, retraction: after, .. }) = shown
            && self.is_reachable()
            && self.mode == Mode::Isolates
            && self.check.is_none_or(|it| (it.lockout, it.after) != (lockout, after))
        {
            (self.check, self.speak_at) = (Some(Check { lockout, after, at: now }), now);
        }
        if now >= self.speak_at {
            self.speak_at = now + REPEATS_EVERY;
            let payload = match self.mode {
                Mode::Runs(way) => Some(Payload::False(way)),
                Mode::Isolates | Mode::Repeats => self.check.map(Payload::True),
                Mode::Babbles => Some(Payload::Babble),
                Mode::Dead => None,
            };
            self.outbox.extend(payload.map(|payload| Published {
                payload,
                at: now,
                is_copy: false,
            }));
        }
        if let Some(Locked { id: lockout, retraction: after, .. }) = shown
            && self.twin_speaks_at.is_some_and(|at| now >= at)
        {
            self.twin_speaks_at = Some(now + REPEATS_EVERY);
            let payload = Payload::True(Check { lockout, after, at: now });
            self.outbox.push(Published { payload, at: now, is_copy: false });
        }
        if self.is_reachable() {
            for message in self.outbox.drain(..) {
                if message.is_retained() {
                    self.retained = Some(Published { is_copy: true, ..message });
                }
                self.queue.push_back(message);
            }
        }
    }
}

impl Published {
    pub fn is_retained(&self) -> bool {
        matches!(self.payload, Payload::False(way) if IS_RETAINED[way])
    }
}
