//! Nobody is told that nothing happened, unless that is certain.

use std::io::Write;
use std::net::TcpStream;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use serde_json::{Value, json};
use tidewatch_api_types::Draft;
use tidewatch_cli::keystore::Key;
use tidewatch_fleet::{Crypto, IncarnationId, MemberId, Purpose, codec};
use tidewatch_ledger::{Decision, Memory, Origin, Proposal, Request, start_under};
use tidewatch_node::{Input, Record};
use tidewatch_server::api;
use tidewatch_server::api::Listener;
use tidewatch_server::runtime::{Runtime, Step};
use tidewatch_storage::disk::{DECISION_LOG, Log};
use tidewatch_storage::folder::Folder;

use crate::commands::run;
use crate::support::{Fleet, Process, TIDEWATCH, eventually, lockout, until};

/// A disk that answers no flush while `is_stuck`.
fn with_stuck_disk(is_stuck: Arc<AtomicBool>) -> Step {
    let mut flushes = Vec::new();
    Box::new(move |node, now, input, out| {
        match input {
            Input::Flushed(_) => flushes.push(input),
            _ => node.step(now, input, out),
        }
        if !is_stuck.load(Ordering::SeqCst) {
            flushes.drain(..).for_each(|flushed| node.step(now, flushed, out));
        }
    })
}

#[test]
fn a_draft_names_its_decision_though_its_last_signer_hung_up_during_the_flush() {
    let mut fleet = Fleet::with_register(4);
    (1..4).for_each(|node| fleet.start(node));
    let (folder, is_stuck) = (Folder::new(fleet.folder(0)), Arc::<AtomicBool>::default());
    let (config, (tell, started)) = (folder.config().unwrap(), std::sync::mpsc::channel());
    let listener = Listener::open(&folder, &config).unwrap();
    let node = thread::spawn({
        let (folder, is_stuck) = (folder.clone(), is_stuck.clone());
        move || {
            let runtime = Runtime::start(&folder, &config, with_stuck_disk(is_stuck)).unwrap();
            tell.send(runtime.handle()).unwrap();
            runtime.run().unwrap();
        }
    });
    let handle = started.recv().unwrap();
    let executor = || tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let served = handle.clone();
    thread::spawn(move || {
        executor().block_on(api::serve(listener, folder, served, std::future::pending()))
    });
    fleet.await_state(0, "live");

    let client = fleet.client(0);
    let draft = client.draft(&lockout("T042"), "K").unwrap();
    let key = Key::open(&fleet.dir.path().join("people/sam.key")).unwrap();
    let signature = key.sign(&Crypto::new(draft.fleet), Purpose::Consent, draft.id).unwrap();
    let (body, listing) =
        (json!({"person": "sam", "signature": signature}).to_string(), &fleet.nodes[0]);
    is_stuck.store(true, Ordering::SeqCst);
    let mut link = TcpStream::connect(listing.api).unwrap();
    let (id, token, length) = (draft.id, &listing.token, body.len());
    write!(
        link,
        "POST /v1/drafts/{id}/signatures HTTP/1.1\r\nHost: node\r\n\
         Authorization: Bearer {token}\r\nContent-Length: {length}\r\n\r\n{body}"
    )
    .unwrap();
    until("the proposal to be signed", || {
        executor().block_on(handle.recalling("K".into(), |_, _, id| id)).unwrap().is_some()
    });
    drop(link);
    // Time for the node to see the signer go while the flush is still stuck.
    thread::sleep(Duration::from_secs(1));
    is_stuck.store(false, Ordering::SeqCst);

    until("the lockout", || client.get::<Value>("/v1/lockouts/T042").is_ok());
    let shown: Draft = client.get(&format!("/v1/drafts/{id}")).unwrap();
    assert!(shown.decision.is_some() && shown.needs.is_empty(), "{shown:?}");
    handle.stop();
    node.join().unwrap();
}

#[test]
fn a_command_whose_draft_is_lost_says_that_the_outcome_is_unknown() {
    let mut fleet = Fleet::with_register(4);
    fleet.start_all();
    run(&fleet, "lockout T042 --key people/sam.key").exits(0);
    let line = "override T042 --release --reason ashore --key people/cat.key --fleet .";
    let waiting =
        Process::start(Command::new(TIDEWATCH).current_dir(&fleet.dir).args(line.split(' ')));
    waiting.prints("WAITING for a controller");
    fleet.kill(0);
    waiting.prints("may or may not have been proposed. See `tidewatch pending`");

    let again = run(&fleet, "release T042 --key people/sam.key --idempotency-key K").exits(1);
    assert!(again.contains("An earlier one with that key may or may not have"), "{again}");
}

#[test]
fn a_signed_command_that_is_run_again_with_its_key_gives_its_own_decision_and_no_other() {
    let mut fleet = Fleet::with_register(4);
    fleet.start_all();
    let run = |line: &str| run(&fleet, line);
    run("lockout T042 --key people/sam.key").exits(0);
    run("lock-on T042 --key people/ada.key").exits(0);
    let lock_off = |person| format!("lock-off T042 --key people/{person}.key --idempotency-key K");
    let first = run(&lock_off("ada")).exits(0);
    assert_eq!(run(&lock_off("ada")).exits(0), first);
    assert!(run(&lock_off("bo")).exits(1).contains("that key has made a decision"));

    let release = |turbine| format!("release {turbine} --key people/sam.key --idempotency-key R");
    let first = run(&release("T042")).exits(0);
    assert_eq!(run(&release("T042")).exits(0), first);
    run(&release("T043")).exits(1);
}

#[test]
fn another_token_signer_or_term_under_a_used_key_is_not_told_that_it_is_final() {
    let mut fleet = Fleet::with_register(4);
    fleet.start_all();
    let lockout = |rest: &str| run(&fleet, &format!("lockout T043 --idempotency-key K {rest}"));
    let first = lockout("--key people/sam.key").exits(0);
    let token = run(&fleet, "token issue desk --role operator --dir p001").exits(0);
    let desk = format!("--token {}", token.trim());
    for other in [&desk, "--reason blades", "--due-in 30", "--expires-in 30"] {
        let said = lockout(&format!("--key people/sam.key {other}")).exits(1);
        assert!(said.contains("used for a different request"), "{other}: {said}");
    }
    assert!(lockout("--key people/cat.key").exits(1).contains("signed by sam"));
    assert_eq!(lockout("--key people/sam.key").exits(0), first);
}

#[test]
fn a_repeat_on_a_new_disk_is_final_and_a_refusal_says_that_an_earlier_run_may_have_done_it() {
    let mut fleet = Fleet::live(4);
    let line = "lockout T042 --idempotency-key K";
    run(&fleet, line).exits(0);
    fleet.kill(0);
    std::fs::remove_dir_all(fleet.folder(0).join("data")).unwrap();
    fleet.start(0);
    until("the lockout", || fleet.client(0).get::<Value>("/v1/lockouts/T042").is_ok());
    run(&fleet, line).exits(0);
    assert_eq!(fleet.client(0).get::<Value>("/v1/status").unwrap()["position"], 1);
    let unknown = run(&fleet, "lockout T042 --idempotency-key L");
    assert!(unknown.printed.contains("An earlier one with that key may or may not have"));
    unknown.exits(3);
}

/// A start with a gap of 4,000 takes the room of 63, so these few stand for over a thousand.
#[test]
fn what_a_backup_brings_after_a_thousand_starts_is_refused_unless_it_was_granted() {
    let mut fleet = Fleet::live(4);
    let folder = Folder::new(fleet.folder(0));
    let (genesis, key) = (folder.genesis().unwrap(), folder.key().unwrap());
    let sign = |drawn: u64, sequence| {
        let start = Memory::Lasting.start(start_under(IncarnationId(drawn), key.public()));
        let origin = Origin { author: MemberId(0), start, sequence };
        let request = Request::by("ada", Decision::Lockout { turbine: format!("T{drawn}") });
        let made = genesis.founded.after(Duration::from_millis(drawn));
        Proposal::sign(&Crypto::new(genesis.fleet()), &key, origin, made, request)
    };
    let mut bring = |proposals: &[Proposal]| {
        fleet.stop(0);
        let record = |it: &Proposal| {
            codec::encode(&Record::Proposed { proposal: it.clone().into(), idempotency_key: None })
        };
        let (mut log, _) = Log::open(&folder.data().join(DECISION_LOG)).unwrap();
        log.append(&Vec::from_iter(proposals.iter().map(record))).unwrap();
        drop(log);
        fleet.start(0);
        fleet.await_state(0, "live");
        let outcome = |it: &Proposal| {
            let path = format!("/v1/decisions/{}?wait=20", it.id());
            let record = eventually("an answer", || fleet.client(0).get::<Value>(&path).ok());
            json!([record["status"], record["code"]])
        };
        Vec::from_iter(proposals.iter().map(outcome))
    };
    let (granted, waiting) = (sign(1, 0), sign(2, 0));
    let later = (3..23).map(|drawn| sign(drawn, 4000));
    let outcomes = bring(&Vec::from_iter([granted.clone()].into_iter().chain(later)));
    assert_eq!(outcomes, vec![json!(["final", null]); 21]);
    assert_eq!(bring(&[granted, waiting]), [json!(["final", null]), json!(["refused", "too_old"])]);
}
