//! Times as clients write and read them.

use serde::{Deserialize, Serialize};
use tidewatch_fleet::Timestamp;
use utoipa::ToSchema;

/// A time in RFC 3339, in UTC and to the millisecond.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Deserialize, ToSchema)]
#[schema(value_type = String, format = DateTime)]
pub struct Time(pub jiff::Timestamp);

impl From<Timestamp> for Time {
    /// A liar can sign any number as its time. One past the year 9999 is shown as that year's end.
    fn from(Timestamp(millis): Timestamp) -> Time {
        let time = millis.try_into().ok().and_then(|ms| jiff::Timestamp::from_millisecond(ms).ok());
        Time(time.unwrap_or(jiff::Timestamp::MAX))
    }
}

impl From<Time> for Timestamp {
    /// One before 1970 becomes that year's start.
    fn from(Time(time): Time) -> Timestamp {
        Timestamp(time.as_millisecond().try_into().unwrap_or(0))
    }
}

impl std::fmt::Display for Time {
    /// Always of one width, so that times sort as text.
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "{:.3}", self.0)
    }
}

impl std::str::FromStr for Time {
    type Err = jiff::Error;

    fn from_str(text: &str) -> Result<Time, jiff::Error> {
        text.parse().map(Time)
    }
}

impl Serialize for Time {
    fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_str(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_timestamp_can_be_shown() {
        let shown = |millis| serde_json::to_value(Time::from(Timestamp(millis))).unwrap();
        assert_eq!(shown(1_000), "1970-01-01T00:00:01.000Z");
        assert!(shown(u64::MAX).as_str().unwrap().starts_with("9999-12-3"));
    }
}
