//! A node whose whole process is paused has not lost its tokens' disk.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use rustix::process::Signal;
use tidewatch_storage::folder::tokens::{Role, Tokens};

use crate::greed::{get, hold, issue};
use crate::http::Caller;
use crate::support::{Fleet, lockout, output_of};

const BUSY_CALLERS: usize = 8;

/// Pauses the first node while callers keep it reading its tokens, so that most pauses catch a
/// reading under way. Every call of theirs must be answered, and no stream may end.
fn amid_calls(fleet: &Fleet, story: impl FnOnce()) {
    let subscribe = |number| {
        let viewer = issue(fleet, &format!("viewer{number}"), Role::Viewer);
        hold(fleet, 1, &get("/v1/order/stream", &viewer))
    };
    let streams: Vec<_> = (0..200).flat_map(subscribe).collect();
    let (is_over, caller) = (AtomicBool::new(false), Caller::operator(fleet, 0));
    thread::scope(|threads| {
        for _ in 0..BUSY_CALLERS {
            threads.spawn(|| {
                while !is_over.load(Ordering::Relaxed) {
                    caller.get("/v1/members?stale=true").expect(200);
                }
            });
        }
        let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(story));
        is_over.store(true, Ordering::Relaxed);
        fleet.process(0).signal(Signal::CONT);
        outcome.unwrap();
    });
    fleet.await_state(0, "live");
    caller.grant(lockout("T9"));
    for stream in streams {
        stream.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        let mut lines = BufReader::new(stream).lines().map(Result::unwrap);
        // The last chunk of a body is an empty one.
        let end = lines.find(|line| line.contains("T9") || line == "0");
        assert!(end.is_some_and(|line| line != "0"), "a stream was ended");
    }
}

#[test]
fn a_long_pause_is_not_blamed_on_the_disk() {
    let fleet = Fleet::live(4);
    amid_calls(&fleet, || {
        for _ in 0..8 {
            thread::sleep(Duration::from_secs(1));
            fleet.process(0).signal(Signal::STOP);
            thread::sleep(Duration::from_secs(11));
            fleet.process(0).signal(Signal::CONT);
        }
        thread::sleep(Duration::from_secs(1));
    });
}

#[test]
fn a_token_that_is_revoked_during_a_pause_can_not_retract() {
    let fleet = Fleet::live(4);
    let tokens = Tokens::at(&fleet.folder(0));
    amid_calls(&fleet, || {
        for _ in 0..25 {
            let leaver = tokens.issue("leaver", Role::Operator).unwrap();
            let leaver = Caller::outsider(&fleet, 0).bearing(&leaver);
            thread::sleep(Duration::from_secs(1));
            fleet.process(0).signal(Signal::STOP);
            tokens.revoke("leaver").unwrap();
            let call = thread::spawn(move || {
                leaver.send("POST", "/v1/turbines/T1/isolation", r#"{"isolated": false}"#)
            });
            thread::sleep(Duration::from_secs(3));
            fleet.process(0).signal(Signal::CONT);
            call.join().unwrap().problem(401, "unauthorized");
        }
    });
}

/// The same with no race: a pipe holds the reading up until just after the pause.
#[test]
fn a_call_that_a_pause_catches_waiting_for_the_tokens_is_judged_by_them() {
    let fleet = Fleet::live(4);
    let (tokens, leaver) = (Tokens::at(&fleet.folder(0)), issue(&fleet, "leaver", Role::Operator));
    let leaver = Caller::outsider(&fleet, 0).bearing(&leaver);
    leaver.get("/v1/status").expect(200);
    let (file, pipe) = (tokens.path(), fleet.folder(0).join("pipe"));
    let revoked = Tokens::at(fleet.dir.path());
    fs::copy(&file, revoked.path()).unwrap();
    revoked.revoke("leaver").unwrap();
    output_of(Command::new("mkfifo").arg(&pipe));
    fs::rename(&pipe, &file).unwrap();
    // This returns once the node has begun to read.
    let mut reading = File::options().write(true).open(&file).unwrap();

    let crew = Caller::operator(&fleet, 0);
    let read = thread::spawn(move || crew.get("/v1/members?stale=true"));
    let retraction = thread::spawn(move || {
        leaver.send("POST", "/v1/turbines/T1/isolation", r#"{"isolated": false}"#)
    });
    thread::sleep(Duration::from_millis(200));
    fleet.process(0).signal(Signal::STOP);
    let text = fs::read(revoked.path()).unwrap();
    fs::rename(revoked.path(), &file).unwrap();
    thread::sleep(Duration::from_secs(11));
    fleet.process(0).signal(Signal::CONT);
    thread::sleep(Duration::from_millis(200));
    reading.write_all(&text).unwrap();
    drop(reading);
    read.join().unwrap().expect(200);
    retraction.join().unwrap().problem(401, "unauthorized");
}

#[test]
fn a_paused_node_outlives_the_hang_up_that_it_gets_when_its_shell_ends() {
    let mut fleet = Fleet::live(1);
    [Signal::STOP, Signal::HUP, Signal::CONT]
        .into_iter()
        .for_each(|it| fleet.process(0).signal(it));
    fleet.process(0).prints("SIGHUP");
    Caller::operator(&fleet, 0).grant(lockout("T1"));
    fleet.stop(0);
}
