//! What rules 5 wrote must still be read, byte for byte.
//!
//! The samples were taken from the ledger's own tests under those rules, so that each variant, and
//! each list or option both empty and not, is in one of them. They can't be made again: never change them.

use std::fs;
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tidewatch_fleet::{Crypto, Genesis, codec};
use tidewatch_ledger::{Checkpoint, Entry, Ledger, Proposal};

fn samples(name: &str) -> Vec<Value> {
    let path = format!("{}/tests/rules5/{name}.jsonl", env!("CARGO_MANIFEST_DIR"));
    let text = fs::read_to_string(path).unwrap();
    let samples = Vec::from_iter(text.lines().map(|line| line.parse().unwrap()));
    assert!(samples.len() > 5, "{name} pins next to nothing");
    samples
}

fn bytes(text: &Value) -> Vec<u8> {
    hex::decode(text.as_str().unwrap()).unwrap()
}

#[track_caller]
fn read<T: Serialize + DeserializeOwned>(text: &Value) -> T {
    let value = codec::decode(&bytes(text)).unwrap_or_else(|error| panic!("{error}: {text}"));
    assert_eq!(codec::encode(&value), bytes(text));
    value
}

/// Today's may have more fields.
#[track_caller]
fn assert_says_all_of(now: &Value, then: &Value, path: &str) {
    match (now, then) {
        (Value::Object(_), Value::Object(then)) => {
            for (field, then) in then {
                assert_says_all_of(&now[field], then, &format!("{path}.{field}"));
            }
        }
        (Value::Array(now), Value::Array(then)) if now.len() == then.len() => {
            now.iter().zip(then).for_each(|(now, then)| assert_says_all_of(now, then, path));
        }
        _ => assert_eq!(now, then, "{path}"),
    }
}

#[track_caller]
fn assert_means(ledger: &Ledger, then: &Value) {
    let now = json!({
        "position": ledger.position(),
        "order_hash": ledger.order_hash(),
        "agreed_time": ledger.agreed_time(),
        "lockouts": Vec::from_iter(ledger.lockouts()),
        "register": ledger.register(),
        "offers": Vec::from_iter(ledger.offers()),
        "expulsions": ledger.expulsions(),
        "former_fleets": ledger.former_fleets(),
    });
    assert_says_all_of(&now, then, "ledger");
}

fn certified(sample: &Value) -> (Checkpoint, Ledger) {
    let checkpoint: Checkpoint = serde_json::from_value(sample["checkpoint"].clone()).unwrap();
    let ledger = checkpoint.read(&bytes(&sample["bytes"]));
    (checkpoint, ledger.expect("a type in the ledger has changed: see ledger/rules5.rs"))
}

#[test]
fn a_ledger_keeps_its_lockouts_its_people_and_what_it_had_judged() {
    for sample in samples("ledgers") {
        let (checkpoint, ledger) = certified(&sample);
        assert_means(&ledger, &sample["means"]);
        assert!(checkpoint.names(ledger.roster()));
        // What a restore or a forward encloses is judged under another's marks.
        let last = sample["judged"].as_array().unwrap().first().map(read::<Proposal>);
        assert!(last.is_none_or(|it| ledger.is_spent(&it)), "it would be judged again");
    }
}

#[test]
fn a_ledger_is_served_as_it_was_certified_even_after_a_restart() {
    for sample in samples("ledgers") {
        let (checkpoint, ledger) = certified(&sample);
        let listing = codec::decode::<Ledger>(&codec::encode(&ledger)).unwrap().listing();
        assert!(checkpoint.lists(&listing.hashes));
        assert_eq!(listing.pieces.concat(), bytes(&sample["bytes"]));
    }
}

/// A refounding's draft is JSON, and has these fields beside the bytes that were certified.
#[test]
fn a_ledger_whose_fields_are_not_what_its_bytes_give_is_not_the_certified_one() {
    for sample in samples("ledgers") {
        let (checkpoint, ledger) = certified(&sample);
        let matches =
            |it: &Value| checkpoint.matches(&serde_json::from_str(&it.to_string()).unwrap());
        assert!(matches(&json!(ledger)));
        for (field, edit) in [
            ("/membership/roster/members/0/weight", json!(77)),
            ("/work/lockouts/retracted", json!(["edited"])),
            ("/agreed_time", json!(77)),
        ] {
            let mut edited = json!(ledger);
            *edited.pointer_mut(field).unwrap() = edit;
            assert!(!matches(&edited), "{field}");
        }
    }
}

#[test]
fn a_ledger_takes_todays_form_with_its_first_head() {
    for sample in samples("ledgers") {
        let (old, mut ledger) = certified(&sample);
        let time = ledger.agreed_time().after(Duration::from_secs(1));
        ledger.apply(&Crypto::new(ledger.fleet()), time, Vec::<&Proposal>::new());
        let (new, bytes) = (ledger.checkpoint(old.height), ledger.listing().pieces.concat());
        assert_eq!(new.read(&bytes), Some(ledger));
        assert_eq!(old.read(&bytes), None);
    }
}

#[test]
fn a_genesis_file_names_the_same_fleet_and_founds_the_same_ledger() {
    for sample in samples("genesis-files") {
        let genesis: Genesis = serde_json::from_value(sample["genesis"].clone()).unwrap();
        assert_eq!(json!(genesis.fleet()), sample["hash"]);
        assert_means(&Ledger::try_found(&genesis).unwrap(), &sample["means"]);
    }
}

#[test]
fn entries_and_proposals_keep_their_bytes_and_their_hashes() {
    for sample in samples("entries") {
        assert_eq!(json!(read::<Entry>(&sample["bytes"]).hash()), sample["hash"]);
    }
    for sample in samples("proposals") {
        assert_eq!(json!(read::<Proposal>(&sample["bytes"]).id()), sample["hash"]);
    }
}
