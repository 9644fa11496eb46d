//! What each version's bytes meant when it was pinned, they must mean now.

use std::path::Path;
use std::{env, fs};

use tidewatch_fuzzing::formats;
use tidewatch_host::release::{Item, THIS};

/// Meanings are pinned as `Debug` text, and pinned files are never rewritten. So a name that the
/// code has changed since is listed here, as it was pinned and as it is now.
const RENAMED: [(&str, &str); 19] = [
    ("Beat", "RoundBlock"),
    ("Beats", "RoundBlocks"),
    ("Bid", "ProposalBlock"),
    ("Candidacy", "CandidateBlock"),
    ("Cargo", "PayloadBlock"),
    ("Exhibits", "EvidenceItems"),
    ("Marker", "FreshnessNonce"),
    ("Plea", "FloodedNonce"),
    ("Pleas", "FloodedNonces"),
    ("StartId", "IncarnationId"),
    ("Sum", "Aggregate"),
    ("Word", "RollCallMessage"),
    ("beats", "round_blocks"),
    ("cargo", "payload_blocks"),
    ("closes_bidding", "closes_proposal_window"),
    ("is_guest", "is_light_peer"),
    ("marker", "nonce"),
    ("markers", "nonces"),
    ("sums", "aggregates"),
];

fn with_current_names(pinned: &str) -> String {
    let is_separator = |it: char| !it.is_alphanumeric() && it != '_';
    let rename = |piece: &str| {
        let name = piece.trim_end_matches(is_separator);
        let renamed = RENAMED.iter().find(|it| it.0 == name);
        renamed.map_or(piece.into(), |it| piece.replacen(name, it.1, 1))
    };
    pinned.split_inclusive(is_separator).map(rename).collect()
}

/// A transcript has a line of hex for each input, and under it a line for what that means.
fn check(
    name: &str,
    samples: Option<fn() -> Vec<Vec<u8>>>,
    mean: impl Fn(Vec<u8>) -> Option<String>,
) {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/formats").join(name);
    // Off, since a fixture that is written anew hides the change that it is there to catch. Set it, by
    // `scripts/pin-formats`, for a new version. It has no gain to measure. See journal/design/three-versions.md.
    if let Some(samples) = samples.filter(|_| env::var_os("TIDEWATCH_PIN_FORMATS").is_some()) {
        let pair = |bytes| format!("{}\n{}\n", hex::encode(&bytes), mean(bytes).unwrap());
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(&path, samples().into_iter().map(pair).collect::<String>()).unwrap();
    }
    let transcript = fs::read_to_string(&path).expect("scripts/pin-formats pins a new version");
    let lines: Vec<_> = transcript.lines().collect();
    assert!(lines.len() >= 6, "{name} pins next to nothing");
    for pair in lines.chunks(2) {
        let meaning = mean(hex::decode(pair[0]).unwrap());
        assert_eq!(
            meaning,
            Some(with_current_names(pair[1])),
            "{name} has changed: see docs/how-to/upgrades.md"
        );
    }
}

#[test]
fn messages_mean_what_they_did_in_every_wire_format_that_is_spoken() {
    for format in THIS.wire {
        let samples = (format.version == THIS.wire[0].version).then_some(formats::messages as _);
        let mean = |bytes| formats::message(&format.read(Item::Message, bytes)?);
        check(&format!("wire-{}.txt", format.version), samples, mean);
    }
}

#[test]
fn orders_are_judged_as_they_were_when_the_rules_were_pinned() {
    for rules in tidewatch_fleet::RULES..=THIS.rules {
        let samples = (rules == THIS.rules).then_some(formats::orders as _);
        check(&format!("rules-{rules}.txt"), samples, |bytes| formats::order(&bytes));
    }
}
