//! What a client hears when the disk fails or lags under its proposal.

use std::collections::BTreeMap;

use tidewatch_fleet::{Crypto, Now, trial};
use tidewatch_ledger::{Decision, Request, Retracted};
use tidewatch_node::archive::{Archive, Report};
use tidewatch_node::{Config, Effect, Input, Node, ProposeError, Recovered, Ticket, first_record};

fn lone_node() -> (Node, Archive) {
    let genesis = trial::genesis(&[1]);
    let records = vec![first_record(&genesis, &trial::member_key(0).public())];
    let config = Config {
        rules: tidewatch_fleet::RULES_NEWEST,
        crypto: Crypto::new(genesis.fleet()),
        genesis,
        successions: Vec::new(),
        key: trial::member_key(0),
        tuning: Default::default(),
        seed: [0; 32],
    };
    let disk = Recovered { records, ..Recovered::default() };
    Node::start(config, disk, Box::new(BTreeMap::new()), Now::default()).unwrap()
}

#[test]
fn a_repeat_is_told_of_the_failure_and_not_left_waiting_for_a_flush_that_will_never_come() {
    let ((mut node, archive), now, out) = (lone_node(), Now::default(), &mut Vec::new());
    let decision = Decision::Lockout { turbine: "T042".into() };
    let request = Request::by("ada", decision);
    let key = Some(archive.recall("once".into()));

    node.propose(now, request.clone(), key.clone(), out).unwrap();
    node.step(now, Input::FlushFailed("full".into()), out);

    assert_eq!(node.propose(now, request, key, out), Err(ProposeError::Disk("full".into())));
    assert!(!out.iter().any(|effect| matches!(effect, Effect::Saved(_))));
}

/// The archive is on another thread, and may be asked about a key before it has been told of it.
#[test]
fn a_repeat_gives_the_same_decision_however_far_the_archive_lags() {
    let ((mut node, mut archive), now, out) = (lone_node(), Now::default(), &mut Vec::new());
    let lockout = |turbine: &str| Request::by("ada", Decision::Lockout { turbine: turbine.into() });
    let id = node.propose(now, lockout("T042"), Some(archive.recall("once".into())), out).unwrap();
    node.step(now, Input::Flushed(Ticket(u64::MAX)), out);
    for _ in 0..2 {
        let key = Some(archive.recall("once".into()));
        assert_eq!(node.propose(now, lockout("T042"), key.clone(), out), Ok(id));
        assert_eq!(node.propose(now, lockout("T043"), key, out), Err(ProposeError::KeyReused(id)));
        for effect in std::mem::take(out) {
            if let Effect::Archive(task) = effect {
                archive
                    .run(task)
                    .into_iter()
                    .for_each(|it| node.step(now, Input::Archive(it), out));
            }
        }
    }
}

fn not_isolated(turbine: &str) -> Request {
    Request::by("plant", Decision::Retraction(Retracted::Turbine(turbine.into())))
}

#[test]
fn the_next_start_saves_and_sends_what_a_failed_log_could_not_take() {
    let ((mut node, _), now, out) = (lone_node(), Now::default(), &mut Vec::new());
    node.step(now, Input::FlushFailed("full".into()), out);
    let answer = node.propose(now, not_isolated("T042"), None, out);
    assert_eq!(answer, Err(ProposeError::Disk("full".into())));
    let owed = node.owed_and_unsaved();
    let (id, (mut next, _)) = (owed[0].id(), lone_node());

    next.owe_again(now, owed, out);
    assert!(next.pending().any(|it| it.id() == id));
    next.step(now, Input::Flushed(Ticket(1000)), out);
    assert!(out.iter().any(|it| matches!(it, Effect::Saved(saved) if *saved == id)));
    assert_eq!(next.owed_and_unsaved(), []);
}

#[test]
fn a_retraction_that_goes_ahead_of_the_archive_has_its_key_and_its_repeat_is_a_renewal() {
    let ((mut node, _), now, out) = (lone_node(), Now::default(), &mut Vec::new());
    let [first, repeat] = [(); 2].map(|()| {
        let id = node.retract_ahead(now, not_isolated("T042"), "once".into(), out).unwrap();
        node.step(now, Input::Archive(Report::Remembered("once".into())), out);
        let signed = node.pending().find(|it| it.id() == id).unwrap().clone();
        assert!(node.may_be_only_here(now, &signed));
        signed
    });
    assert!(first.asked_under().is_some() && repeat.asked_under().is_none());
    assert_eq!(repeat.request().reason, Some(format!("repeat of {}", first.id())));
}

#[test]
fn a_proposal_whose_flush_fails_or_hangs_is_in_doubt_until_it_is_saved() {
    for fails in [true, false] {
        let ((mut node, _), mut now, out) = (lone_node(), Now::default(), &mut Vec::new());
        let request = Request::by("ada", Decision::Lockout { turbine: "T042".into() });
        let id = node.propose(now, request, None, out).unwrap();
        assert_eq!(node.in_doubt(now).count(), 0);
        if fails {
            node.step(now, Input::FlushFailed("EIO".into()), out);
        } else {
            now.uptime += std::time::Duration::from_secs(11);
        }
        assert_eq!(Vec::from_iter(node.in_doubt(now).map(|it| it.id())), [id]);
        assert_eq!(node.undecided(&id), None);
        if !fails {
            node.step(now, Input::Flushed(Ticket(1000)), out);
            assert!(node.in_doubt(now).count() == 0 && node.undecided(&id).is_some());
        }
    }
}
