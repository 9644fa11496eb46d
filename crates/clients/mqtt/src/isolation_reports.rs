//! Reading a plant's report on isolation from a payload.
//!
//! A `true` must be exact: strict JSON, with no field that is not understood, since any might say that the
//! value is forced or old. Silence must be exact too, because it ends no proving. Every other payload is a
//! `false`, so no encoding and no damage can hide a `false`.

use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::Value;
use tidewatch_api_types::Quality;
use tidewatch_bridging::Said;
use tidewatch_fleet::{Hash, Timestamp};

use super::payload;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Exact {
    isolated: bool,
    /// The lockout that the plant acted on, so that an old isolation report can't be taken for the
    /// next one's.
    lockout: Hash,
    after: Option<u64>,
    #[serde(rename = "reason")]
    _reason: Option<String>,
    /// This is read from the whole, where a null is not the same as none.
    #[serde(rename = "quality")]
    _quality: Option<IgnoredAny>,
    timestamp: Option<Value>,
}

/// The fields that can say that a message has no value. To parse them here refuses a message that has either twice.
#[derive(Deserialize)]
struct Marks {
    #[serde(rename = "isolated")]
    _isolated: Option<IgnoredAny>,
    quality: Option<Value>,
}

/// `payload` is None if it was too large to keep.
pub fn read(payload: Option<&[u8]>) -> Said {
    if payload.is_some_and(<[u8]>::is_empty) {
        return Said::Will;
    }
    let text = payload.and_then(|it| payload::text(it).ok()).unwrap_or_default();
    match serde_json::from_str(&text) {
        Ok(Value::Null) => Said::NoValue,
        Ok(whole @ Value::Object(_)) if has_no_value(&text, &whole) => match whole["isolated"] {
            Value::Null | Value::Bool(true) => Said::NoValue,
            _ => Said::BadFalse,
        },
        Ok(whole @ Value::Object(_)) => exact_true(&text, &whole).unwrap_or(Said::False),
        _ => Said::False,
    }
}

/// Its field `isolated`, if it is JSON that has that field.
pub fn field(payload: &[u8]) -> Option<Value> {
    let whole: Value = serde_json::from_str(&payload::text(payload).ok()?).ok()?;
    whole.get("isolated").cloned()
}

fn has_no_value(text: &str, whole: &Value) -> bool {
    // A controller that is switched off reads as false. But to some makers, 0 to 3 are good.
    let is_bad = |it: Value| {
        it.as_u64().is_none_or(|code| code > 3) && payload::quality(&it) == Quality::Bad
    };
    serde_json::from_str::<Marks>(text).is_ok_and(|marks| {
        whole.get("isolated").is_some_and(Value::is_null) || marks.quality.is_some_and(is_bad)
    })
}

fn exact_true(text: &str, whole: &Value) -> Option<Said> {
    let Exact { isolated, lockout, after, timestamp, .. } = serde_json::from_str(text).ok()?;
    let time = timestamp.as_ref().map(payload::time).transpose().ok()?;
    let timestamp = time.map(|it| Timestamp(it.0.as_millisecond().try_into().unwrap_or(0)));
    let is_true = isolated && whole.get("quality").is_none_or(payload::is_plainly_good);
    is_true.then_some(Said::True { lockout, after, timestamp })
}

#[cfg(test)]
mod tests {
    use super::*;

    const LOCKOUT: Hash = Hash([1; 32]);

    fn said(payload: impl AsRef<[u8]>) -> Said {
        read(Some(payload.as_ref()))
    }

    fn true_with(more: &str) -> Said {
        said(format!(r#"{{"lockout":"{LOCKOUT}","after":7,"isolated":true{more}}}"#))
    }

    #[test]
    fn a_payload_that_is_no_exact_true_or_silence_is_a_false() {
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
            b"\x78\x9c\x4b\x4b\xcc\x29\x4e\x05\x00",
            b"offline",
            b"offline\0",
            b" ",
            b"{}",
            b"true",
            b"0.5",
            br#"{"online":false}"#,
            br#"{"isolated":true}"#,
            br#"{"isolated":null"#,
            br#"[null,"bad"]"#,
            br#"{"isolated":false,"isolated":null}"#,
            br#"{"isolated":false,"quality":"good","quality":"bad"}"#,
            &wide,
        ];
        for payload in payloads {
            assert_eq!(said(payload), Said::False, "{}", payload.escape_ascii());
        }
        assert_eq!(said(format!(r#"[true,"{LOCKOUT}",7,null,null,1]"#)), Said::False);
        assert_eq!(read(None), Said::False);
    }

    #[test]
    fn only_an_empty_payload_a_null_or_a_bad_quality_is_silence() {
        assert_eq!(said(""), Said::Will);
        let bad = r#"{"isolated":false,"quality":"Bad_NotConnected"}"#;
        assert_eq!(said(bad), Said::BadFalse);
        for payload in ["null", r#"{"isolated":null,"kv":0}"#, r#"{"quality":24}"#] {
            assert_eq!(said(payload), Said::NoValue, "{payload}");
        }
        for quality in [r#""bad""#, "false"] {
            assert_eq!(true_with(&format!(r#","quality":{quality}"#)), Said::NoValue, "{quality}");
        }
    }

    #[test]
    fn a_true_is_a_false_unless_all_that_is_in_it_speaks_for_it() {
        let word = |timestamp| Said::True { lockout: LOCKOUT, after: Some(7), timestamp };
        let reason = r#","reason":"it was not isolated before""#;
        for more in ["", r#","quality":"Good""#, r#","quality":192"#, reason] {
            assert_eq!(true_with(more), word(None), "{more}");
        }
        let qualities = [r#""uncertain""#, r#""Good_LocalOverride""#, "216", "0", "null"];
        let others = [
            r#","forced":true"#,
            r#","q":false"#,
            r#","Quality":24"#,
            r#","isolated":false"#,
            r#","reason":{"isolated":false}"#,
        ];
        let marks = qualities.map(|it| format!(r#","quality":{it}"#));
        for more in marks.into_iter().chain(others.map(String::from)) {
            assert_eq!(true_with(&more), Said::False, "{more}");
        }
    }

    #[test]
    fn a_trues_timestamp_is_read_in_each_documented_form_and_no_other() {
        let read = |time: &str| match true_with(&format!(r#","timestamp":{time}"#)) {
            Said::True { timestamp, .. } => timestamp,
            other => panic!("{time} makes it {other:?}"),
        };
        let forms = ["1799078400", "1799078400000", r#""2027-01-04T16:00:00Z""#];
        assert_eq!(forms.map(read), [Some(Timestamp(1_799_078_400_000)); 3]);
        assert_eq!(read("null"), None);
        for garbled in [r#""today""#, r#"{"isolated":false}"#] {
            assert_eq!(true_with(&format!(r#","timestamp":{garbled}"#)), Said::False);
        }
    }
}
