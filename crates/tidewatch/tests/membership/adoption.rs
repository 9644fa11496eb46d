//! What a refounding can make a node believe, when the node itself knows better.

use serde_json::{Value, json};
use tidewatch_fleet::{Crypto, Height, IncarnationId, MemberId, SecretKey, Stewards};
use tidewatch_host::files;
use tidewatch_ledger::{
    Approval, Certificate, Decision, Ledger, Origin, Proposal, Refounding, Request,
};
use tidewatch_storage::folder::{Folder, read_genesis};

use crate::office::Office;
use crate::support::lockout;

const SURVIVORS: [&str; 3] = ["a", "b", "c"];

enum Draft {
    True,
    /// By the one liar, d, with the keys that f and g retired.
    Forged,
    /// It also names a steward of the liar's own, so that no true one need sign.
    ForgedWithItsSteward,
}

fn refound(draft: Draft) {
    let mut office = Office::found(&["a", "b", "c", "d", "e", "f", "g"]);
    let key_of = |name| Folder::new(office.path(name)).key().unwrap();
    let keys = [(3, "d"), (5, "f"), (6, "g")].map(|(id, name)| (MemberId(id), key_of(name)));
    for name in ["f", "g"] {
        office.run(&format!("new key --dir {name}"));
        office.enact("a", &format!("rotate {name} {name}/next.key.pub"));
    }
    let held = office.grant("a", lockout("T1"));
    office.grant("a", json!({"kind": "dispatch", "lockout": held, "crew": "C1"}));
    SURVIVORS.iter().for_each(|name| office.await_status(name, "certified_position", 4));
    let order = office.order("a");
    ["e", "f", "g"].iter().for_each(|name| office.kill(name));

    if let Draft::True = draft {
        let at = office.at("d");
        office.run(&format!("refound draft new.json --genesis genesis.json {at} --lost e f g"));
    } else {
        let genesis = read_genesis(&office.path("genesis.json")).unwrap();
        let (crypto, mut ledger) = (Crypto::new(genesis.fleet()), Ledger::found(&genesis));
        for sequence in 0..5 {
            let origin = Origin { author: keys[0].0, start: IncarnationId(1), sequence };
            let request = Request::by("ada", Decision::Lockout { turbine: format!("X{sequence}") });
            let proposal = Proposal::sign(&crypto, &keys[0].1, origin, genesis.founded, request);
            ledger.apply(&crypto, genesis.founded, [&proposal]);
        }
        let steward = SecretKey::from_seed([7; 32]);
        if let Draft::ForgedWithItsSteward = draft {
            let mut text = json!(ledger);
            let stewards = Stewards { keys: vec![steward.public()], needed: 1 };
            text["membership"]["roster"]["stewards"] = json!(stewards);
            ledger = serde_json::from_value(text).unwrap();
        }
        let checkpoint = ledger.checkpoint(Height { epoch: 0, round: 1200 });
        let mut forged = Refounding {
            lost: ["e", "f", "g"].map(String::from).into(),
            approvals: Vec::new(),
            tail: Vec::new(),
            certificate: Certificate::by(&crypto, checkpoint, keys),
            ledger,
            successions: Vec::new(),
        };
        if let Draft::ForgedWithItsSteward = draft {
            let digest = Refounding::digest(&forged.draft(&genesis).unwrap());
            forged.approvals.push(Approval::sign(&crypto, &steward, digest));
        }
        files::write_json(&office.path("new.json"), &forged).unwrap();
    }
    if !matches!(draft, Draft::ForgedWithItsSteward) {
        for steward in ["s1", "s2"] {
            office.run(&format!(
                "refound approve new.json --genesis genesis.json --key {steward} --accept-risk"
            ));
        }
    }

    for name in SURVIVORS {
        office.stop(name);
        assert_eq!(Folder::new(office.path(name)).successions().unwrap().len(), 2);
        let (code, printed) = office.attempt(&format!("refound adopt new.json --dir {name}"));
        if code != 0 {
            return assert!(!matches!(draft, Draft::True), "{printed}");
        }
    }
    SURVIVORS.iter().for_each(|name| office.start(name));
    SURVIVORS.iter().for_each(|name| office.await_status(name, "state", "live"));
    if office.client("b").post::<Value>("/v1/decisions", &lockout("T1")).is_ok() {
        let live = crate::support::eventually("a second lockout", || {
            let all = office.get("b", "/v1/lockouts")["lockouts"].take();
            all.as_array()?.iter().find(|it| it["turbine"] == "T1").cloned()
        });
        office.grant("b", json!({"kind": "dispatch", "lockout": live["id"], "crew": "C2"}));
        panic!("every survivor adopted with no flag, and C2 is sent to T1, where C1 is aboard");
    }
    assert_eq!(office.order("a"), order);
}

#[test]
fn a_node_adopts_no_ledger_that_a_roster_it_has_seen_replaced_has_certified() {
    refound(Draft::Forged);
}

#[test]
fn a_node_adopts_no_refounding_that_none_of_its_stewards_approved() {
    refound(Draft::ForgedWithItsSteward);
}

#[test]
fn control_a_true_refounding_keeps_the_crew_aboard() {
    refound(Draft::True);
}
