//! A source's clock, which may be wrong by any amount.
//!
//! The library measures that at each renewal of the channel. It then shifts every time that it decodes,
//! a variable's own value too, but for a source time. A reading needs just the opposite.

use std::sync::Arc;

use chrono::TimeDelta;
use opcua::client::services::Read;
use opcua::client::{Session, UARequest};
use opcua::sync::RwLock;
use opcua::types::{ContextOwned, DateTime, NodeId, VariableId};
use tidewatch_api_types::Time;
use tidewatch_fleet::Timestamp;

/// Less may be the time that the measuring took.
const SKEW_MIN: TimeDelta = TimeDelta::seconds(5);

#[derive(Clone)]
pub struct Clock(Arc<RwLock<ContextOwned>>);

impl Clock {
    pub fn of(session: &Session) -> Clock {
        Clock(session.context())
    }

    pub fn skew(&self) -> Skew {
        Skew(self.0.read().options().client_offset)
    }

    /// By the time on an answer, which is what the library measures too.
    pub async fn compare(&self, session: &Session) -> Option<Comparison> {
        let (id, asked) = (NodeId::from(VariableId::Server_ServerStatus_State), DateTime::now());
        let answer = Read::new(session).node(id.into()).send(session.channel()).await.ok()?;
        let told = self.skew().as_given(answer.response_header.timestamp);
        Some(Comparison { asked, told, answered: DateTime::now() })
    }
}

/// The source's time, between two of ours.
#[derive(Clone, Copy)]
pub struct Comparison {
    asked: DateTime,
    told: DateTime,
    answered: DateTime,
}

impl Comparison {
    /// Whether either clock has been set since. A source whose time stands still shows nothing.
    pub fn has_moved_from(self, earlier: Comparison) -> bool {
        let passed = self.told - earlier.told;
        let (least, most) = (self.asked - earlier.answered, self.answered - earlier.asked);
        !passed.is_zero() && (passed <= least - SKEW_MIN || passed >= most + SKEW_MIN)
    }
}

/// How far the source's clock is ahead of ours.
#[derive(Clone, Copy, Default)]
pub struct Skew(TimeDelta);

impl Skew {
    /// A value that is a time, as the source gave it.
    pub fn as_given(self, decoded: DateTime) -> DateTime {
        decoded + self.0
    }

    /// When it was by our clock. One that would then be in the future is by some device's own clock, and
    /// is left alone. A source with no clock gives the year 1601.
    pub fn source_time(self, given: DateTime) -> Option<Time> {
        let corrected = given - self.0;
        let is_wrong = self.0.abs() >= SKEW_MIN && corrected < DateTime::now() + SKEW_MIN;
        let time = if is_wrong && !given.is_null() { corrected } else { given };
        Some(Timestamp(time.as_chrono().timestamp_millis().try_into().ok()?).into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_source_time_is_put_right_only_if_it_is_by_the_wrong_clock() {
        let (now, slow) = (DateTime::now(), Skew(TimeDelta::days(-30_000)));
        let millis = |skew: Skew, given| skew.source_time(given).map(|it| it.0.as_millisecond());
        let right = Some(now.as_chrono().timestamp_millis());
        for skew in [slow, Skew(TimeDelta::seconds(30))] {
            assert_eq!(millis(skew, now + skew.0), right);
        }
        assert_eq!(millis(slow, now), right);
        assert_eq!(millis(Skew(TimeDelta::milliseconds(3)), now), right);
        assert_eq!(millis(slow, DateTime::null()), None);
    }
}
