//! Reading a plant's word on isolation from a payload.
//!
//! A `true` must be exact: strict JSON, with no field that is not understood, since any might say that the
//! value is forced or old. A `false` needs no syntax at all. It is looked for in the bytes, so nothing else
//! in a message can hide it.

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::Value;
use tidewatch_bridging::{Said, WORD_LIFE, may_be_false};
use tidewatch_fleet::Hash;

use super::payload;
use crate::api::Quality;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Exact {
    isolated: bool,
    /// The lockout that the plant acted on, so that an old word can't be taken for the next one's.
    lockout: Hash,
    after: Option<u64>,
    #[serde(rename = "reason")]
    _reason: Option<IgnoredAny>,
    /// These two are read from the whole, where a null is not the same as none.
    #[serde(rename = "quality")]
    _quality: Option<IgnoredAny>,
    #[serde(rename = "timestamp")]
    _timestamp: Option<IgnoredAny>,
}

/// Gives a `true` or a `false`, or why it is neither. One that was too large to keep may have been a `false`.
pub fn read(payload: Option<&[u8]>, now: jiff::Timestamp) -> Result<Said> {
    let Some(payload) = payload else { return Ok(Said::False) };
    let text = payload::text(payload).unwrap_or_default();
    let whole: Value = serde_json::from_str(&text).unwrap_or_default();
    let quality = whole.get("quality");
    let exact = serde_json::from_str::<Exact>(&text).context("it is not an exact `true`");
    if let Ok(Exact { isolated: true, lockout, after, .. }) = exact
        && whole.is_object()
        && !(whole["reason"].is_object() && may_be_false(whole["reason"].to_string().as_bytes()))
    {
        let is_good = quality.is_none_or(payload::is_plainly_good);
        ensure!(is_good, "its `quality` is not plainly good");
        let said = whole.get("timestamp").map(payload::time).transpose()?;
        let is_now = said.is_none_or(|it| now.duration_since(it.0).unsigned_abs() < WORD_LIFE);
        ensure!(is_now, "its `timestamp` is not within {} s of now", WORD_LIFE.as_secs());
        return Ok(Said::True { lockout, after, is_timed: said.is_some() });
    }
    // A controller that is switched off reads as false. But to some makers, 0 to 3 are good.
    let is_bad = quality.is_some_and(|it| {
        it.as_u64().is_none_or(|code| code > 3) && payload::quality(it) == Quality::Bad
    });
    ensure!(!is_bad, "its `quality` is bad");
    if !may_be_false(payload) {
        exact?;
    }
    Ok(Said::False)
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW_S: i64 = 1_799_078_400;

    fn said(payload: impl AsRef<[u8]>) -> Option<Said> {
        read(Some(payload.as_ref()), jiff::Timestamp::from_second(NOW_S).unwrap()).ok()
    }

    fn true_with(more: &str) -> Option<Said> {
        said(format!(r#"{{"lockout":"{}","after":7,"isolated":true{more}}}"#, Hash([1; 32])))
    }

    #[test]
    fn a_false_is_found_whatever_is_around_it() {
        let wide = Vec::from_iter(br#"{"isolated":false}"#.iter().flat_map(|&it| [0, it]));
        let payloads: [&[u8]; _] = [
            b"{\"isolated\":false,\"reason\":\"ge\xf6ffnet\"}",
            br#"{"isolated": false, "kv": NaN}"#,
            b"{isolated:false}",
            b"{'Isolated': False}",
            br#"{"isolated":0.0}"#,
            br#"{"isolated":"no"}"#,
            br#"{"isolated":false"#,
            br#""{\"isolated\":false}""#,
            br#"[{"isolated":true},{"isolated":false}]"#,
            br#"{"isolated":{"value":0}}"#,
            br#"{"values":[{"id":"T042.Isolated","v":false,"q":true}]}"#,
            br#"{"isolated":false,"quality":"uncertain"}"#,
            br#"{"isolated":false,"quality":0}"#,
            br#"{"isolated":false,"timestamp":1}"#,
            br#"{"isolationCommanded":true,"isolated":{"value":false}}"#,
            br#"{"isolationCommanded":true,"feedback":0}"#,
            br#"{"wanted":{"isolated":true},"actual":false}"#,
            br#"{"isolated":true,"isolation":{"breaker":0}}"#,
            br#"{"connected":[false]}"#,
            b"isolated,quality\nfalse,good",
            b"wanted,isolated\r\ntrue,0",
            b"<isolated>false</isolated>",
            b"NOT ISOLATED",
            b"not_isolated",
            b"FALSE\r\n\0",
            b"0",
            b"\xa1\x68isolated\xf4",
            b"\x81\xa8isolated\xc2",
            b"\x1f\x8b\x08",
            b"\x81\xa8isolated\0",
            b"\xa1\x65value\xf4",
            b"\xc2",
            b"\0",
            b"\0\0\0\0",
            b"turbine,name=T042 isolated=0i",
            b"isolated=0x00",
            b"%7B%22isolated%22%3Afalse%7D",
            b"eyJpc29sYXRlZCI6ZmFsc2V9\n",
            b"ZmFsc2U=",
            b"66616C7365",
            &wide,
        ];
        for payload in payloads {
            assert_eq!(said(payload), Some(Said::False), "{}", payload.escape_ascii());
        }
        assert_eq!(true_with(r#","isolated":false"#), Some(Said::False));
        assert_eq!(true_with(r#","reason":{"isolated":false}"#), Some(Said::False));
        assert_eq!(read(None, jiff::Timestamp::UNIX_EPOCH).unwrap(), Said::False);
    }

    #[test]
    fn a_will_or_a_bad_value_is_silence() {
        let bad = r#"{"isolated":false,"quality":"Bad_NotConnected"}"#;
        for payload in ["", "offline", "offline\0", "{}", r#"{"online":false}"#, "true", "0.5", bad]
        {
            assert_eq!(said(payload), None, "{payload}");
        }
        assert_eq!(said(r#"{"isolated":null,"kv":0}"#), None);
    }

    #[test]
    fn a_true_counts_only_if_all_that_is_in_it_speaks_for_it() {
        let word = |is_timed| Some(Said::True { lockout: Hash([1; 32]), after: Some(7), is_timed });
        let now = format!(r#","timestamp":{}"#, NOW_S - 5);
        let reason = r#","reason":"it was not isolated before""#;
        for more in ["", r#","quality":"Good""#, r#","quality":192"#, reason, &now] {
            assert_eq!(true_with(more), word(more == now), "{more}");
        }
        let qualities = [r#""bad""#, r#""Good_LocalOverride""#, "216", "0", "null", "false"];
        let times = [NOW_S - 31, NOW_S + 31].map(|it| format!(r#","timestamp":{it}"#));
        let others =
            [r#","forced":true"#, r#","q":false"#, r#","Quality":24"#, r#","timestamp":null"#];
        let marks = qualities.map(|it| format!(r#","quality":{it}"#));
        for more in marks.into_iter().chain(times).chain(others.map(String::from)) {
            assert_eq!(true_with(&more), None, "{more}");
        }
    }
}
