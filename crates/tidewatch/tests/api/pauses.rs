//! A node whose whole process is paused has not lost its tokens' disk.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use rustix::process::Signal;
use tidewatch::folder::tokens::{Role, Tokens};

use crate::http::Caller;
use crate::support::Fleet;

const BUSY_CALLERS: usize = 8;

/// Pauses the first node while callers keep it reading its tokens, so that most pauses catch a
/// reading under way. Every call of theirs must be answered.
fn amid_calls(fleet: &Fleet, story: impl FnOnce()) {
    // A longer file takes longer to read.
    for number in 0..200 {
        Tokens::at(&fleet.folder(0)).issue(&format!("viewer{number}"), Role::Viewer).unwrap();
    }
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
