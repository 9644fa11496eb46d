//! Signed types that have gained fields are written as before while they use none.

use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::json;
use tidewatch_fleet::{Hash, Timestamp, codec};
use tidewatch_ledger::{Amendment, Basis, Decision, ProvedDead, Replaced};

use crate::site::founding;

fn survives<T: Serialize + DeserializeOwned + PartialEq + std::fmt::Debug>(value: T) {
    assert_eq!(codec::decode::<T>(&codec::encode(&value)).unwrap(), value);
    assert_eq!(serde_json::from_value::<T>(json!(value)).unwrap(), value);
}

#[test]
fn a_report_with_no_source() {
    let lockout = Hash([7; 32]);
    for after in [None, Some(812)] {
        let word = |source| Decision::Isolation { lockout, after, source };
        assert_eq!(codec::encode(&word(None)), codec::encode(&(13u8, lockout, after)));
        assert_eq!(json!(word(None)), json!({"isolation": {"lockout": lockout, "after": after}}));
        [None, Some("mqtt".into())].map(word).into_iter().for_each(survives);
    }
}

#[test]
fn an_amendment_with_no_signing_origin() {
    let it = Amendment { remove_crews: vec!["C9".into()], ..founding() };
    let removals = (&it.remove_turbines, &it.remove_crews, &it.remove_people);
    let before = (&it.turbines, &it.crews, &it.people, removals, &it.domain);
    assert_eq!(codec::encode(&it), codec::encode(&before));
    assert_eq!(json!(it).as_object().unwrap().len(), 7);
    let replaces = vec![Replaced { name: "ada".into(), full_name: "Ada".into() }];
    let pinned = Amendment { signing_origin: Some("https://sign.example".into()), ..it.clone() };
    [pinned, Amendment { replaces, domain: None, ..it.clone() }, it].into_iter().for_each(survives);
}

#[test]
fn a_permit_on_a_platforms_report_or_none() {
    for (basis, before) in [(Basis::Unasked, false), (Basis::Platform, true)] {
        assert_eq!((codec::encode(&basis), json!(basis)), (codec::encode(&before), json!(before)));
        survives(basis);
    }
    let (by, countersigned_by) = ("sam".into(), "cat".into());
    survives(Basis::ProvedDead(ProvedDead {
        by,
        countersigned_by,
        since: Timestamp(1),
        until: Timestamp(2),
    }));
}
