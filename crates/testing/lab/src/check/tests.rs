//! One record that keeps every promise, and for each promise some that break it.

use jiff::Timestamp;
use serde_json::json;

use super::verdicts;
use crate::Seconds;
use crate::fault::{Action, Fault};
use crate::meter::{Meter, Usage};
use crate::net::{Direction, Traffic};
use crate::past::{Absence, Past};
use crate::record::*;
use crate::scenario::{CALM, Goal, Load, Phase};
use crate::timeline::Timeline;
use crate::traffic::Kbit;

fn entry(position: u64, author: &str, decision: Decision) -> Entry {
    Entry {
        id: format!("id{position}"),
        position,
        author: author.into(),
        signed_by: Vec::new(),
        decision,
        status: Outcome::Final,
        code: None,
        reason: Some(format!("tag{position}")),
        member: None,
        made: Timestamp::UNIX_EPOCH,
        agreed_time: Timestamp::from_second(position as i64).unwrap(),
        expires_at: None,
    }
}

fn lockout(turbine: &str) -> Decision {
    Decision::Lockout { turbine: turbine.into() }
}

fn change(at: Seconds, action: Action, node: usize) -> Change {
    Change { begun: at, done: at, fault: Fault::on(action, vec![node]) }
}

fn sample<T>(node: usize, at: Seconds, answer: T) -> Sample<T> {
    Sample { node, asked: at, answered: at, answer }
}

fn status(state: State, position: u64) -> Status {
    let order_hash = format!("hash{position}");
    let (observed_digest, behind) = ("digest".into(), Default::default());
    Status {
        state,
        position,
        order_hash,
        observed_digest,
        observed_behind: 0,
        peers: 3,
        bodies: 1,
        pending: 0,
        behind,
    }
}

fn batch(node: usize, at: Seconds, updates: &[(u32, Update)]) -> Batch {
    Batch { node, scheduled: at, fate: Fate::Saved(at + 0.1), updates: updates.into() }
}

/// Four nodes. `a` locks out T1 and sends a crew. `d` is cut off from 50 s to 150 s, and asks
/// twice for T2, which `b` gets meanwhile.
pub fn good_record() -> Record {
    let dispatch = Decision::Dispatch { lockout: "id1".into(), crew: "C1".into() };
    let entries = vec![
        entry(1, "a", lockout("T1")),
        entry(2, "a", dispatch),
        entry(3, "b", lockout("T2")),
        Entry { status: Outcome::Refused, ..entry(4, "d", lockout("T2")) },
    ];
    let proposal = |node, index: usize, scheduled: Seconds, settled| Proposal {
        node,
        decision: entries[index].decision.clone(),
        tag: format!("tag{}", index + 1),
        scheduled,
        answer: Some((scheduled + 0.1, Answer::Saved { id: entries[index].id.clone() })),
        settled: Some((settled, index)),
    };
    let again = Proposal {
        tag: "again".into(),
        answer: Some((80.1, Answer::Conflict { code: "turbine_locked_out".into() })),
        settled: None,
        ..proposal(3, 3, 80.0, 0.0)
    };
    let seen = |node| [5.0, 14.0, if node == 3 { 155.0 } else { 64.0 }, 158.0].into_iter().zip(0..);
    let held = Lockout {
        id: "id1".into(),
        turbine: "T1".into(),
        holder: "a".into(),
        dispatch: Some(Dispatch { id: "id2".into(), crew: "C1".into() }),
        locks: Vec::new(),
    };
    let observed = [("a/alarms", json!(["2"])), ("a/speed", json!(2.5)), ("fleet/count", json!(3))];
    let observed = observed.map(|(key, value)| Observed { key: key.into(), value });
    Record {
        names: ["a", "b", "c", "d"].map(String::from).into(),
        phases: vec![Phase {
            name: "all".into(),
            from: 0.0,
            to: 200.0,
            load: Load::default(),
            goals: vec![],
        }],
        changes: vec![
            change(50.0, Action::Cut(Direction::Both), 3),
            change(150.0, Action::Heal, 3),
        ],
        ended: 400.0,
        proposals: vec![
            proposal(0, 0, 1.0, 5.0),
            proposal(0, 1, 10.0, 14.0),
            proposal(1, 2, 60.0, 64.0),
            proposal(3, 3, 70.0, 158.0),
            again,
        ],
        readings: (0..4)
            .map(|node| Reading { node, after: 0, seen: seen(node).collect() })
            .collect(),
        statuses: vec![
            sample(0, 20.0, status(State::Live, 2)),
            sample(3, 100.0, status(State::Isolated, 2)),
            sample(3, 160.0, status(State::Live, 4)),
        ],
        lockouts: vec![sample(
            3,
            100.0,
            Lockouts { current: false, position: 2, lockouts: vec![held] },
        )],
        keys: ["a/speed", "fleet/count", "a/alarms"].map(String::from).into(),
        batches: vec![
            batch(0, 1.0, &[(0, Update::Set(1.5)), (2, Update::Insert(1)), (2, Update::Insert(2))]),
            batch(0, 2.0, &[(0, Update::Set(2.5)), (1, Update::Add(1)), (2, Update::Remove(1))]),
            batch(3, 90.0, &[(1, Update::Add(2))]),
        ],
        closing: Closing {
            statuses: (0..4).map(|node| (node, Some(status(State::Live, 4)))).collect(),
            observed: vec![(1, observed.into())],
            voteless: (0..4).map(|node| (node, Vec::new())).collect(),
            finality_proofs: vec![("id1".into(), true)],
            ..Closing::default()
        },
        entries,
        ..Record::default()
    }
}

fn broken_by(spoil: impl FnOnce(&mut Record)) -> Vec<&'static str> {
    let mut record = good_record();
    spoil(&mut record);
    let verdicts = verdicts(&Timeline::of(&record));
    verdicts.iter().filter(|verdict| verdict.broken > 0).map(|verdict| verdict.promise).collect()
}

#[track_caller]
fn breaks(promise: &str, spoil: impl FnOnce(&mut Record)) {
    let broken = broken_by(spoil);
    assert!(broken.contains(&promise), "only these were broken: {broken:?}");
}

#[track_caller]
fn is_allowed(alter: impl FnOnce(&mut Record)) {
    assert_eq!(broken_by(alter), [""; 0]);
}

fn show(record: &mut Record, key: &str, value: serde_json::Value) {
    let values = &mut record.closing.observed[0].1;
    values.retain(|observed| observed.key != key);
    values.extend((!value.is_null()).then(|| Observed { key: key.into(), value }));
}

/// Adds a fifth entry, which every node shows.
fn order(record: &mut Record, entry: Entry) {
    record.entries.push(entry);
    record.readings.iter_mut().for_each(|reading| reading.seen.push((190.0, 4)));
    record.closing.statuses.iter_mut().for_each(|last| last.1 = Some(status(State::Live, 5)));
}

#[test]
fn the_good_record_keeps_every_promise_and_reads_back() {
    is_allowed(|record| *record = serde_json::from_value(json!(record)).unwrap());
}

#[test]
fn a_goal_that_is_missed_or_has_no_evidence_is_caught() {
    let with = |from, goal: Goal| {
        move |record: &mut Record| {
            let phase = record.phases.remove(0);
            record.phases.push(Phase { name: CALM.into(), to: 50.0, ..phase.clone() });
            record.phases.push(Phase { from, goals: vec![goal], ..phase });
        }
    };
    let at = |node| Goal { nodes: vec![node], live_in: None, deciding_in: None, times_calm: None };
    let promise = "goals are met";
    is_allowed(with(150.0, Goal { live_in: Some(10.0), ..at(3) }));
    breaks(promise, with(150.0, Goal { live_in: Some(9.0), ..at(3) }));
    breaks(promise, with(150.0, Goal { live_in: Some(10.0), ..at(2) }));
    breaks(promise, |record| {
        with(150.0, Goal { live_in: Some(10.0), ..at(3) })(record);
        record.statuses.push(sample(3, 170.0, status(State::Isolated, 4)));
    });
    is_allowed(with(50.0, Goal { deciding_in: Some(14.0), ..at(1) }));
    breaks(promise, with(50.0, Goal { deciding_in: Some(13.0), ..at(1) }));
    is_allowed(with(50.0, Goal { times_calm: Some(1.0), ..at(1) }));
    breaks(promise, with(50.0, Goal { times_calm: Some(20.0), ..at(3) }));
    breaks(promise, with(50.0, Goal { times_calm: Some(20.0), ..at(2) }));
    breaks(promise, |record| {
        with(50.0, Goal { times_calm: Some(2.0), ..at(1) })(record);
        for (stage, begun) in Stage::ALL.into_iter().flat_map(|it| [(it, 10.0), (it, 60.0)]) {
            let done = ((stage, begun) != (Stage::Permit, 60.0)).then_some(begun + 5.0);
            record.boardings.push(Boarding { node: 1, stage, begun, done });
        }
    });
}

#[test]
fn a_lost_doubled_or_invented_update_is_caught() {
    let promise = "saved updates survive";
    breaks(promise, |r| show(r, "a/speed", json!(1.5)));
    breaks(promise, |r| show(r, "a/speed", json!(null)));
    breaks(promise, |r| show(r, "fleet/count", json!(2)));
    breaks(promise, |r| show(r, "fleet/count", json!(4)));
    breaks(promise, |r| show(r, "a/alarms", json!([])));
    breaks(promise, |r| show(r, "a/alarms", json!(["1", "2"])));
    breaks(promise, |r| show(r, "a/alarms", json!(["2", "9"])));
    breaks(promise, |r| show(r, "a/stray", json!(1)));
    breaks(promise, |r| r.batches[2].fate = Fate::Refused);
    breaks(promise, |r| r.closing.observed.clear());
}

#[test]
fn a_removal_on_a_new_disk_must_take_the_insertion_from_the_lost_one() {
    breaks("saved updates survive", |r| {
        (r.batches[1].scheduled, r.batches[1].fate) = (10.0, Fate::Saved(10.1));
        r.changes.extend([change(5.0, Action::LoseDisk, 0), change(6.0, Action::Start, 0)]);
        r.changes.sort_by(|a, b| a.begun.total_cmp(&b.begun));
        show(r, "a/alarms", json!(["1", "2"]));
    });
}

#[test]
fn an_unanswered_update_may_go_either_way() {
    for count in [1, 3] {
        is_allowed(|r| {
            r.batches[2].fate = Fate::Unknown;
            show(r, "fleet/count", json!(count));
        });
    }
}

#[test]
fn an_update_may_go_with_its_disk_only_if_no_other_node_held_it() {
    let lose = |r: &mut Record, at, action| {
        r.changes.extend([change(at, action, 3), change(at + 1.0, Action::Start, 3)]);
        r.changes.sort_by(|a, b| a.begun.total_cmp(&b.begun));
        show(r, "fleet/count", json!(1));
    };
    is_allowed(|r| lose(r, 120.0, Action::LoseDisk));
    breaks("saved updates survive", |r| lose(r, 120.0, Action::Kill));
    breaks("saved updates survive", |r| lose(r, 195.0, Action::LoseDisk));
    breaks("saved updates survive", |r| {
        lose(r, 120.0, Action::LoseDisk);
        r.probes.push(Probe { batch: 2, observer: 0, seen: Some(119.0), timed: false });
    });

    // Once the author is back, a timed probe may have been ended by a heartbeat from its new disk.
    let lose_and_find = |r: &mut Record, seen, timed| {
        lose(r, 120.0, Action::LoseDisk);
        r.probes.push(Probe { batch: 2, observer: 0, seen: Some(seen), timed });
    };
    breaks("saved updates survive", |r| lose_and_find(r, 120.5, true));
    is_allowed(|r| lose_and_find(r, 125.0, true));
    breaks("saved updates survive", |r| lose_and_find(r, 125.0, false));
}

#[test]
fn differing_observed_state_is_caught() {
    let promise = "one observed state";
    breaks(promise, |r| r.closing.statuses[2].1.as_mut().unwrap().observed_digest = "other".into());
    breaks(promise, |r| r.closing.observed.push((2, Vec::new())));
    breaks(promise, |r| r.closing.statuses[2].1 = None);
}

#[test]
fn a_second_order_a_gap_or_a_step_back_is_caught() {
    let promise = "one order";
    breaks(promise, |r| {
        r.entries.push(entry(3, "d", lockout("T2")));
        r.readings[3].seen[2].1 = 4;
    });
    breaks(promise, |r| order(r, Entry { id: "id1".into(), ..entry(5, "a", lockout("T9")) }));
    breaks(promise, |r| _ = r.readings[2].seen.remove(1));
    breaks(promise, |r| r.statuses[1].answer.order_hash = "other".into());
    breaks(promise, |r| r.statuses.push(sample(0, 21.0, status(State::Live, 1))));
}

#[test]
fn a_node_that_ends_behind_is_caught_and_is_not_taken_for_a_second_order() {
    let broken = broken_by(|r| r.closing.statuses[1].1 = Some(status(State::Live, 3)));
    assert_eq!(broken, ["no node ends behind"]);
}

#[test]
fn an_answer_that_the_order_belies_is_caught() {
    let promise = "answers are kept";
    let tagged = |tag: &str| Entry { reason: Some(tag.into()), ..entry(5, "d", lockout("T2")) };
    breaks(promise, |r| r.proposals[4].answer = Some((80.1, Answer::Saved { id: "lost".into() })));
    breaks(promise, |r| order(r, tagged("again")));
    breaks(promise, |r| order(r, tagged("tag4")));
    breaks(promise, |r| r.proposals[0].decision = lockout("T7"));
    breaks(promise, |r| r.proposals[0].settled = None);
}

#[test]
fn each_lockout_rule_is_enforced() {
    let promise = "lockout rules";
    let dispatch =
        |on: &str, crew: &str| Decision::Dispatch { lockout: on.into(), crew: crew.into() };
    let release = |lockout: &str| Decision::Release { lockout: lockout.into() };
    let clear = |dispatch: &str| Decision::Clear { dispatch: dispatch.into() };
    let grant = |author, decision| move |r: &mut Record| order(r, entry(5, author, decision));

    is_allowed(grant("c", dispatch("id3", "C2")));
    is_allowed(grant("a", clear("id2")));
    is_allowed(grant("b", release("id3")));
    breaks(promise, grant("c", lockout("T1")));
    breaks(promise, grant("c", dispatch("id1", "C2")));
    breaks(promise, grant("c", dispatch("id3", "C1")));
    breaks(promise, grant("c", dispatch("id4", "C2")));
    breaks(promise, grant("c", clear("id2")));
    breaks(promise, grant("a", clear("id1")));
    breaks(promise, grant("a", release("id1")));
    breaks(promise, grant("a", release("id3")));
    breaks(promise, |r| r.entries[1].expires_at = Some(Timestamp::UNIX_EPOCH));
    breaks(promise, |r| r.entries[2].agreed_time = Timestamp::UNIX_EPOCH);
    breaks(promise, |r| {
        order(r, Entry { status: Outcome::Refused, ..entry(5, "c", lockout("T9")) })
    });
    breaks("lockouts match the order", |r| r.lockouts[0].answer.lockouts[0].dispatch = None);

    let dated = |ahead_s: i64, decision: Decision, status, code: Option<&str>| {
        let made = Timestamp::from_second(5 + ahead_s).unwrap();
        let code = code.map(String::from);
        let entry = Entry { made, status, code, ..entry(5, "a", decision) };
        move |r: &mut Record| order(r, entry.clone())
    };
    let (refused, ahead) = (Outcome::Refused, Some("dated_ahead"));
    is_allowed(dated(61, clear("id2"), refused, ahead));
    is_allowed(dated(60, clear("id2"), Outcome::Final, None));
    is_allowed(dated(61, lockout("T9"), Outcome::Final, None));
    breaks(promise, dated(60, clear("id2"), refused, ahead));
    breaks(promise, dated(61, clear("id2"), refused, Some("crew_busy")));
    breaks(promise, dated(61, lockout("T9"), refused, ahead));
    breaks(promise, dated(61, clear("id2"), Outcome::Final, None));
}

#[test]
fn a_cut_off_node_that_carries_on_is_caught() {
    breaks("pending without a supermajority", |r| r.proposals[3].settled = Some((140.0, 3)));
    breaks("conflicts refused in a cut", |r| {
        r.proposals[4].answer = Some((80.1, Answer::Saved { id: "id5".into() }));
    });
    let promise = "old is never called current";
    breaks(promise, |r| r.statuses[1] = sample(3, 81.0, status(State::Live, 2)));
    breaks(promise, |r| r.lockouts[0].answer.current = true);
    is_allowed(|r| r.statuses[1] = sample(3, 79.0, status(State::Live, 2)));
}

#[test]
fn a_node_that_answers_from_an_old_disk_is_caught() {
    breaks("old is never called current", |r| {
        r.changes.splice(0..0, [change(15.0, Action::OldDisk, 2), change(16.0, Action::Start, 2)]);
        r.statuses.push(sample(2, 17.0, status(State::Live, 1)));
    });
}

#[test]
fn a_slow_return_is_caught() {
    breaks("rejoin in two minutes", |r| r.statuses[2] = sample(3, 271.0, status(State::Live, 4)));
    breaks("rejoin in two minutes", |r| r.statuses[2].answer = status(State::Live, 2));
}

#[test]
fn a_node_may_end_without_a_liars_latest_entries_and_without_no_others() {
    let ends_behind = |author: &'static str, at: Seconds| {
        move |r: &mut Record| {
            let lie = Action::Lie { manner: "payload-flood".into(), provable: false };
            r.changes.push(change(180.0, lie, 2));
            r.closing.statuses.remove(2);
            order(r, entry(5, author, lockout("T5")));
            (r.closing.at, r.closing.statuses[0].1) = (at, Some(status(State::Live, 4)));
            r.followers = vec![0];
            r.readings[0].seen.pop();
        }
    };
    is_allowed(ends_behind("c", 195.0));
    for promise in ["no node ends behind", "followers keep up"] {
        breaks(promise, ends_behind("c", 201.0));
        breaks(promise, ends_behind("b", 195.0));
    }
}

#[test]
fn a_forker_who_goes_free_or_an_honest_node_convicted_is_caught() {
    let convict = |r: &mut Record| {
        r.changes.push(change(180.0, Action::Lie { manner: "fork".into(), provable: true }, 2));
        r.closing.statuses.remove(2);
        r.closing.accused.push(("c".into(), true));
        r.closing.voteless.iter_mut().for_each(|(_, members)| members.push("c".into()));
    };
    is_allowed(convict);
    let spoilers: [fn(&mut Closing); 3] =
        [|c| c.accused.clear(), |c| c.accused[0].1 = false, |c| c.voteless[1].1.clear()];
    for spoil in spoilers {
        breaks("equivocators lose their vote", |r| {
            convict(r);
            spoil(&mut r.closing);
        });
    }
    breaks("the honest keep theirs", |r| r.closing.accused.push(("b".into(), true)));
    breaks("the honest keep theirs", |r| r.closing.voteless[0].1.push("b".into()));
}

#[test]
fn a_bad_proof_or_a_crash_is_caught() {
    breaks("finality can be proven", |r| r.closing.finality_proofs[0].1 = false);
    breaks("no crash or stray answer", |r| r.surprises.push("b ended by itself".into()));
}

#[test]
fn a_follower_need_not_be_live_but_must_keep_up() {
    let follower = |record: &mut Record, last_shown_at| {
        record.followers = vec![2];
        record.closing.statuses[2].1 = Some(status(State::CatchingUp, 4));
        record.readings[2].seen[3].0 = last_shown_at;
    };
    is_allowed(|r| follower(r, 217.0));
    breaks("followers keep up", |r| follower(r, 219.0));
    let proposer = |record: &mut Record, knew_at| {
        record.followers = vec![1];
        record.proposals[2].settled = Some((knew_at, 2));
    };
    is_allowed(|r| proposer(r, 119.0));
    breaks("followers keep up", |r| proposer(r, 121.0));
}

#[test]
fn a_backlog_that_is_lost_or_ordered_again_is_caught() {
    let aged = |record: &mut Record, tag: &str| {
        let absence = Absence { backlog_each: 1, ..Absence::default() };
        record.past = Some(Past { nodes: 4, dark: vec![3], absence });
        order(record, Entry { reason: Some(tag.into()), ..entry(5, "d", lockout("B")) });
    };
    let promise = "backlogs end once";
    assert!(!broken_by(|r| aged(r, "backlog-3-0")).contains(&promise));
    breaks(promise, |r| aged(r, "another"));
    breaks(promise, |r| {
        aged(r, "backlog-3-0");
        r.entries[3].reason = Some(Past::parting_tag(3));
    });
    breaks(promise, |r| {
        aged(r, "backlog-3-0");
        r.closing.statuses[3].1.as_mut().unwrap().pending = 1;
    });
    breaks("the past is shared", |r| aged(r, "backlog-3-0"));
}

#[test]
fn a_flood_that_lasts_only_half_a_minute_is_caught() {
    // Each node takes in its rate from 100 s to 130 s, and nothing before or after.
    let flood = |record: &mut Record, kbit: [u64; 4]| {
        let meter = |at: u64| {
            let usage = |(node, kbit)| {
                let bytes_in = kbit * 125 * (at.clamp(100, 130) - 100);
                let traffic = Traffic { bytes_in, ..Traffic::default() };
                Usage { node, traffic, ..Usage::default() }
            };
            let nodes = kbit.into_iter().enumerate().map(usage).collect();
            Meter { at: at as Seconds, nodes, ..Meter::default() }
        };
        let meters = (0..=200).step_by(5).map(meter).collect();
        record.machines = vec![Machine { emulator: Default::default(), meters }];
        record.budget_kbit = Some(Kbit { mean: 1200.0, busiest: 1700.0 });
    };
    is_allowed(|r| flood(r, [1690, 1000, 1000, 1000]));
    breaks("traffic within its budget", |r| flood(r, [1710, 0, 0, 0]));
    breaks("traffic within its budget", |r| flood(r, [1210; 4]));
}
