//! What can be done to the demo's fleet. A scene starts something and returns; a thread of its own
//! then watches the real nodes through their API, and tells what they did.

use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use tidewatch_api_types::{Draft, NodeState, Outcome, Record};
use tidewatch_cli::keystore::Key;
use tidewatch_cli::signing::Signer;
use tidewatch_client::ClientError;

use super::fleet::{Fleet, Node};
use super::say;

const POLL: Duration = Duration::from_millis(250);

/// The threads that are still telling a scene.
pub type Narration = Vec<JoinHandle<()>>;

/// Two control rooms ask for one turbine at the same moment. One is at the first node, and the
/// other across the cut, if there is one.
pub fn race(fleet: &Fleet, number: u32) -> Result<Narration> {
    let island = fleet.sky.island().clone();
    let across = (1..fleet.nodes.len()).find(|node| island.contains(node) != island.contains(&0));
    let rivals = [0, across.unwrap_or(1)].map(|index| fleet.nodes[index].clone());
    let turbine = format!("T{}", 100 + number);
    let [one, other] = [rivals[0].name(), rivals[1].name()];
    say(format!("{one} and {other} both want to send a crew to {turbine}."));
    let mut telling = Narration::new();
    for (node, (letter, person)) in rivals.into_iter().zip([("A", "sam"), ("B", "sue")]) {
        let (turbine, crew) = (turbine.clone(), format!("{letter}{number}"));
        let signer = supervisor(fleet, person)?;
        telling.push(thread::spawn(move || {
            let lockout =
                json!({"kind": "lockout", "turbine": turbine, "reason": "gearbox inspection"});
            let signer = signer.as_ref();
            if let Some(lockout) = decide(&node, signer, &format!("lock out {turbine}"), &lockout) {
                let dispatch = json!({"kind": "dispatch", "lockout": lockout.id, "crew": crew});
                decide(&node, signer, &format!("dispatch crew {crew} to {turbine}"), &dispatch);
            }
        }));
    }
    // The side across a cut has no more to tell until the heal.
    telling.truncate(if across.is_some() { 1 } else { 2 });
    Ok(telling)
}

/// A fleet with no register has no people, and takes decisions with a token alone.
fn supervisor(fleet: &Fleet, person: &str) -> Result<Option<Signer>> {
    let file = fleet.dir.join(format!("people/{person}.key"));
    let key = file.exists().then(|| Key::open(&file)).transpose()?;
    Ok(key.map(|key| Signer { person: person.into(), key }))
}

fn propose(node: &Node, signer: Option<&Signer>, decision: &Value) -> Result<Record> {
    let Some(signer) = signer else { return Ok(node.client.post("/v1/decisions", decision)?) };
    let draft: Draft = node.client.post("/v1/drafts", decision)?;
    let signatures = format!("/v1/drafts/{}/signatures", draft.id);
    let signed: Draft = node.client.post(&signatures, &signer.sign(&draft)?)?;
    let id = signed.decision.context("the draft needs another signature")?;
    Ok(node.client.get(&format!("/v1/decisions/{id}?stale=true"))?)
}

/// Proposes, and tells each step. Returns the record if it becomes final.
fn decide(node: &Node, signer: Option<&Signer>, words: &str, decision: &Value) -> Option<Record> {
    let started = Instant::now();
    let tell = |status: &str, detail: &str| {
        say(format!("  {}  {status:7}  {words}{detail}", node.name()));
    };
    let mut record = match propose(node, signer, decision) {
        Ok(record) => record,
        Err(error) => {
            let refused = matches!(error.downcast_ref(), Some(ClientError::Problem(problem)) if problem.status == 409);
            tell(if refused { "REFUSED" } else { "unknown" }, &format!(": {error}"));
            return None;
        }
    };
    tell("pending", "");
    while record.status == Outcome::Pending {
        match node.client.get(&format!("/v1/decisions/{}?wait=2", record.id)) {
            Ok(news) => record = news,
            Err(_) => thread::sleep(POLL),
        }
    }
    if record.status == Outcome::Refused {
        tell("REFUSED", &format!(": {}", record.detail.unwrap_or_default()));
        return None;
    }
    tell("FINAL", &format!(", after {:.1} s", started.elapsed().as_secs_f64()));
    Some(record)
}

/// With no names, it cuts off the last quarter of the fleet, which the rest can do without.
pub fn cut(fleet: &Fleet, names: &[&str]) -> Result<Narration> {
    let size = fleet.nodes.len();
    let chosen: Vec<usize> = match names {
        [] => (size - size / 4..size).collect(),
        names => names.iter().map(|name| fleet.index_of(name)).collect::<Result<_>>()?,
    };
    fleet.sky.island().extend(&chosen);
    let island = island(fleet);
    say(format!("Cut off: {}. Their side of the story:", list(&island)));
    let (sky, witness) = (fleet.sky.clone(), fleet.nodes[chosen[0]].clone());
    say(format!("  {}", witness.console()));
    let teller = thread::spawn(move || {
        let healed = || !sky.island().contains(&chosen[0]);
        until(|| healed() || witness.is(NodeState::Isolated));
        if !healed() {
            say(format!("  {}  knows it is cut off, and calls no turbine free", witness.name()));
        }
    });
    Ok(vec![teller])
}

/// A platform's dish dies, and a crew boards its turbine all the same, by way of their vessel.
pub fn lose_dish(fleet: &Fleet, number: u32) -> Result<Narration> {
    ensure!(fleet.sky.island().is_empty(), "heal the cut first");
    let (vessel, signer) = (fleet.index_of("v001")?, supervisor(fleet, "sam")?);
    let dark = fleet.index_of("p002")?;
    let (sky, platform, ashore) =
        (fleet.sky.clone(), fleet.nodes[dark].clone(), fleet.nodes[0].clone());
    sky.island().insert(dark);
    say("The dish of p002 has died.");
    let story = move || {
        let is_mended = || !sky.island().contains(&dark);
        until(|| is_mended() || platform.is(NodeState::Isolated));
        if is_mended() {
            return None;
        }
        say("  p002  knows it is cut off\nv001 comes alongside, within reach of its Wi-Fi.");
        *sky.alongside() = vec![dark, vessel];
        let came = Instant::now();
        until(|| platform.is(NodeState::Live));
        say(format!("  p002  is live again after {:.1} s", came.elapsed().as_secs_f64()));

        let (turbine, crew) = (format!("T{}", 100 + number), format!("A{number}"));
        let lockout = json!({"kind": "lockout", "turbine": turbine, "reason": "mend the dish"});
        let id = decide(&platform, signer.as_ref(), &format!("lock out {turbine}"), &lockout)?.id;
        let word = json!({"kind": "isolation", "isolated": true, "lockout": id});
        decide(&platform, None, &format!("{turbine} is isolated"), &word)?;
        let dispatch = json!({"kind": "dispatch", "lockout": id, "crew": crew});
        decide(
            &platform,
            signer.as_ref(),
            &format!("dispatch crew {crew} to {turbine}"),
            &dispatch,
        )?;
        until(|| ashore.client.get::<Value>(&format!("/v1/lockouts/{id}/permit")).is_ok());
        say(format!("  p001  gives a permit for {turbine}. Type `heal` to mend the dish"));
        Some(())
    };
    Ok(vec![thread::spawn(move || _ = story())])
}

pub fn heal(fleet: &Fleet) -> Result<Narration> {
    let (returning, started) = (island(fleet), Instant::now());
    ensure!(!returning.is_empty(), "nobody is cut off");
    fleet.sky.island().clear();
    fleet.sky.alongside().clear();
    say("The links are back.");
    let teller = thread::spawn(move || {
        until(|| returning.iter().all(|node| node.is(NodeState::Live)));
        let seconds = started.elapsed().as_secs_f64();
        say(format!("  Live again after {seconds:.1} s: {}", list(&returning)));
    });
    Ok(vec![teller])
}

pub fn fork(fleet: &mut Fleet, name: &str) -> Result<Narration> {
    let index = fleet.index_of(name)?;
    fleet.subvert(index)?;
    say(format!("A liar now has the key of {name}, and tells different peers different things."));
    let witness = fleet.nodes[usize::from(index == 0)].clone();
    let (name, dir, started) = (name.to_owned(), fleet.dir.clone(), Instant::now());
    let teller = thread::spawn(move || {
        let proof = loop {
            let answer = witness.client.get::<Value>("/v1/equivocations").unwrap_or_default();
            let mut all = answer["equivocations"].as_array().into_iter().flatten();
            match all.find(|found| found["member"] == name && found["expelled"] == true) {
                Some(found) => break found["proof"].to_string(),
                None => thread::sleep(POLL),
            }
        };
        let seconds = started.elapsed().as_secs_f64();
        say(format!("  {name}  is caught after {seconds:.1} s, and has lost its vote"));
        let (file, genesis) = (dir.join(format!("{name}-proof.json")), dir.join("genesis.json"));
        if std::fs::write(&file, proof).is_ok() {
            let (file, genesis) = (file.display(), genesis.display());
            say(format!("  Check it yourself: tidewatch proof verify {file} --genesis {genesis}"));
        }
    });
    Ok(vec![teller])
}

pub fn status(fleet: &Fleet) -> Narration {
    for node in &fleet.nodes {
        let standing = node.status().map_or("no answer".into(), |status| {
            let (state, position) = (status.state.word(), status.position);
            format!("{state:11}  position {position}, order {:.8}", status.order_hash.to_string())
        });
        say(format!("  {}  {standing}  {}", node.name(), node.console()));
    }
    Narration::new()
}

fn island(fleet: &Fleet) -> Vec<Node> {
    fleet.sky.island().iter().map(|&index| fleet.nodes[index].clone()).collect()
}

fn list(nodes: &[Node]) -> String {
    nodes.iter().map(Node::name).collect::<Vec<_>>().join(", ")
}

fn until(done: impl Fn() -> bool) {
    while !done() {
        thread::sleep(POLL);
    }
}
