//! The files that people edit or pass around, each read as the program reads it and then used.

use std::fs;
use std::sync::LazyLock;

use tidewatch_cli::membership::founding::{member_keys, read_card};
use tidewatch_cli::membership::motion::in_words;
use tidewatch_fleet::{Crypto, Genesis, IncarnationId, MemberId, Timestamp, trial};
use tidewatch_host::files;
use tidewatch_ledger::{
    Act, Approved, Certificate, Decision, Ledger, Motion, Origin, Proposal, Refounding, Request,
};
use tidewatch_mqtt::outbound::Bookmark;
use tidewatch_storage::folder::Folder;
use tidewatch_storage::folder::tokens::Tokens;
use tidewatch_storage::folder::trial::{Addresses, Manifest};

use crate::json;
use crate::rehearsal::REHEARSAL;

/// The first byte picks one.
const NAMES: [&str; 11] = [
    "config.toml",
    "genesis.json",
    "successions.json",
    "node.key",
    "tokens.json",
    "card.json",
    "fleet.json",
    "addresses.json",
    "bookmark.json",
    "motion.json",
    "refounding.json",
];

pub fn run(input: &[u8]) {
    let Some((&pick, bytes)) = input.split_first() else { return };
    let (name, dir) = (NAMES[usize::from(pick) % NAMES.len()], tempfile::tempdir().unwrap());
    let (folder, path, genesis) =
        (Folder::new(dir.path()), dir.path().join(name), &REHEARSAL.genesis);
    fs::write(&path, bytes).unwrap();
    match name {
        "config.toml" => drop(folder.config().map(|config| config.uplinks())),
        "genesis.json" => drop(folder.genesis().map(|it| decide(&it, lockout()))),
        "successions.json" => drop(folder.chain(genesis)),
        "node.key" => drop((folder.key(), files::read(&path).map(|text| member_keys("p1", &text)))),
        "tokens.json" => drop(Tokens::at(dir.path()).bearer("tw_secret")),
        "card.json" => drop(
            read_card(&path)
                .map(|card| Genesis { members: vec![card], ..genesis.clone() }.roster().validate()),
        ),
        "fleet.json" => drop(Manifest::read(dir.path())),
        "addresses.json" => drop(serde_json::from_slice::<Vec<Addresses>>(bytes)),
        "bookmark.json" => drop(Bookmark::open(&path, genesis.fleet())),
        "motion.json" => drop(serde_json::from_slice(bytes).map(enact)),
        _ => drop(serde_json::from_slice(bytes).map(refound)),
    }
}

fn lockout() -> Decision {
    Decision::Lockout { turbine: "T1".into() }
}

/// Whatever is decided, the roster stays sound and the ledger can be aggregated up.
fn decide(genesis: &Genesis, decision: Decision) -> Ledger {
    let (mut ledger, crypto) = (Ledger::found(genesis), Crypto::new(genesis.fleet()));
    let origin = Origin { author: MemberId(0), start: IncarnationId(0), sequence: 0 };
    let key = trial::member_key(0);
    let proposal =
        Proposal::sign(&crypto, &key, origin, Timestamp(1), Request::by("crew", decision));
    ledger.apply(&crypto, Timestamp(1), [&proposal]);
    ledger.roster().validate().unwrap();
    ledger.checkpoint(Default::default());
    ledger
}

/// The stewards sign whatever they are shown, or the fuzzer would get no further than their check.
fn enact(Approved { motion, .. }: Approved) {
    let genesis = fleet_of_four();
    in_words(&motion.act);
    let stewards = [0, 1].map(trial::steward_key);
    let approved = Approved::by(&Crypto::new(genesis.fleet()), motion, &stewards);
    decide(&genesis, Decision::Motion(Box::new(approved)));
}

/// Nothing but the certified ledger may be taken, and no steward has approved.
fn refound(refounding: Refounding) {
    if refounding.draft(&fleet_of_four()).is_ok() {
        assert_eq!(refounding.ledger, REFOUNDING.ledger);
        assert!(refounding.approved(&fleet_of_four()).is_err());
    }
}

static REFOUNDING: LazyLock<Refounding> = LazyLock::new(|| {
    let ledger = decide(&fleet_of_four(), lockout());
    let (checkpoint, crypto) = (ledger.checkpoint(Default::default()), Crypto::new(ledger.fleet()));
    let attester = |id| (MemberId(id), trial::member_key(id.into()));
    Refounding {
        lost: vec!["p003".into(), "p004".into()],
        approvals: Vec::new(),
        tail: Vec::new(),
        certificate: Certificate::by(&crypto, checkpoint, [0, 1].map(attester)),
        ledger,
        successions: Vec::new(),
    }
});

/// The rehearsal's roster has a weak key, and so can be neither amended nor refounded.
fn fleet_of_four() -> Genesis {
    trial::genesis(&[1; 4])
}

pub(crate) fn motions() -> Vec<Motion> {
    let (member, keys) = (|| "p002".to_owned(), || trial::member_key(9).publics().into());
    let (grant, address) = (REHEARSAL.order[0].proposal.id(), trial::member(9, 1).address);
    let (turbine, people) = ("T1".into(), Vec::new());
    let grant = tidewatch_ledger::Grant {
        id: grant,
        is_dispatch: false,
        is_hold: false,
        turbine,
        crew: None,
        people,
    };
    let acts = [
        Act::Admit { member: "v001".into(), keys: keys(), weight: 0, address },
        Act::Remove { member: member() },
        Act::Weight { member: member(), weight: 2 },
        Act::Address { member: member(), address },
        Act::Rotate { member: member(), keys: keys(), stolen: true },
        Act::Readmit { member: member(), keys: keys(), weight: 1 },
        Act::Rules { version: 2 },
        Act::Stewards(REHEARSAL.genesis.stewards.clone()),
        Act::Handover { grant: grant.clone(), to: member() },
        Act::Override { grant },
        Act::Register(tidewatch_ledger::trial::register(1, 1, 1).into()),
    ];
    acts.map(|act| Motion {
        act,
        via: "p001".into(),
        reason: Some("why".into()),
        lapses: Timestamp(1 << 50),
    })
    .into()
}

pub fn seeds() -> Vec<Vec<u8>> {
    let successions = &REHEARSAL.refounding.as_ref().expect("it has a certificate").successions;
    let refounded = REFOUNDING.draft(&fleet_of_four()).expect("a third is lost");
    let config = "peer = \"127.0.0.1:7400\"\napi = \"[::1]:7401\"\nup_kbit = 512\ndown_kbit = 2000\n\
                  tls = { certificate = \"a\", key = \"b\" }\n[history]\n";
    let (fleet, addresses) = (REHEARSAL.genesis.fleet(), Addresses::loopback(0));
    let node = serde_json::json!({
        "name": "p001", "dir": "p001", "peer": addresses.peer, "api": addresses.api,
        "token": "tw_secret", "vessel": false,
    });
    let files = [
        ("config.toml", config.into()),
        ("genesis.json", json(&trial::genesis(&[1, 2]))),
        ("genesis.json", json(&refounded)),
        ("successions.json", json(successions)),
        ("node.key", fleet.to_string().into()),
        ("tokens.json", format!(r#"[{{"name":"a","role":"operator","hash":"{fleet}"}}]"#).into()),
        ("card.json", json(&trial::member(0, 1))),
        ("fleet.json", format!(r#"{{"genesis":"g","stewards":["s"],"nodes":[{node}]}}"#).into()),
        ("addresses.json", json(&[addresses])),
        ("bookmark.json", format!(r#"{{"fleet":"{fleet}","position":3}}"#).into()),
        ("refounding.json", json(&*REFOUNDING)),
    ];
    let draft = |motion| ("motion.json", json(&Approved { motion, approvals: Vec::new() }));
    let pick = |name| NAMES.iter().position(|&it| it == name).expect("it is listed") as u8;
    let files = files.into_iter().chain(motions().into_iter().map(draft));
    files.map(|(name, bytes)| [vec![pick(name)], bytes].concat()).collect()
}
