use std::sync::{Arc, Mutex};

use tidewatch_fleet::{IncarnationId, Timestamp, codec, trial};
use tidewatch_ledger::{Decision, Ledger, Once, Origin, Refusal, Request};

use tidewatch_mesh::Class;

use super::*;
use crate::sync::Answer;
use crate::sync::rig::{History, LINK, Manner, Memory, Peer, history, run};

impl History {
    fn is_all_at(&self, peer: &mut Peer) -> bool {
        peer.archive.missing() == 0
            && peer.archive.page(0, usize::MAX).as_ref() == Ok(&self.entries)
    }
}

#[test]
fn a_page_stops_at_a_gap_and_never_skips_it() {
    let history = history(100);
    let mut peer = history.peer(|at| !(41..=70).contains(&at));
    assert_eq!(peer.archive.page(30, 50).unwrap(), history.entries[30..40]);
    assert_eq!(peer.archive.page(40, 50), Err(Missing));
    assert_eq!(peer.archive.page(70, 50).unwrap(), history.entries[70..]);
    assert_eq!(peer.archive.page(u64::MAX, 50), Ok(Vec::new()));
    assert_eq!(peer.archive.find(&history.id(50)), Err(Missing));
    assert_eq!(history.peer(|_| true).archive.find(&Hash::ZERO), Ok(None));
}

#[test]
fn an_entry_whose_id_was_lost_from_the_index_is_not_denied() {
    let history = history(5000);
    let peer = history.peer(|_| true);
    for position in [1, 2500, 5000] {
        let id = history.id(position);
        peer.store.0.lock().unwrap().remove(&Key::Position(&id).bytes()).unwrap();
        let found = history.restart(peer.store.clone(), 5000).archive.find(&id);
        assert_eq!(found.map(|entry| entry.map(|it| it.position as usize)), Ok(Some(position)));
    }
}

#[test]
fn a_long_order_files_its_ids_together_and_denies_none_meanwhile() {
    let filed = index::FILED_AT_ONCE as usize + index::UNFILED_MAX;
    let (history, end) = (history(filed as u64 + 100), filed + 100);
    let Peer { store, mut archive, .. } = history.peer(|_| true);
    let is_filed =
        |at| store.0.lock().unwrap().contains_key(&Key::Position(&history.id(at)).bytes());
    assert_eq!([filed, filed + 1].map(is_filed), [true, false]);
    for archive in [&mut archive, &mut history.restart(store.clone(), end).archive] {
        for at in [1, filed, filed + 1, end] {
            assert_eq!(archive.find(&history.id(at)), Ok(Some(history.entries[at - 1].clone())));
        }
        assert_eq!(archive.find(&Hash::ZERO), Err(Missing));
        (0..16).for_each(|_| archive.go_on_with_census());
        assert_eq!(archive.find(&Hash::ZERO), Ok(None));
    }
    for lost in [Key::Entry(end as u64), Key::Unfiled] {
        store.0.lock().unwrap().remove(&lost.bytes()).unwrap();
        assert_eq!(
            history.restart(store.clone(), end).archive.find(&history.id(end)),
            Err(Missing)
        );
    }
}

#[test]
fn an_id_that_is_lost_after_the_census_is_not_denied() {
    let history = history(300);
    let mut peers = [history.peer(|at| at > 100), history.peer(|_| true)];
    assert!(peers[0].archive.is_index_sure(&Hash::ZERO));
    run(&mut peers, |peers| peers[0].archive.missing() == 0);
    let [peer, _] = &mut peers;
    // The first was filed after the census, and the others before it.
    for position in [1, 200, 300] {
        assert_eq!(peer.archive.find(&Hash::ZERO), Ok(None));
        let id = history.id(position);
        let lose = || peer.store.0.lock().unwrap().remove(&Key::Position(&id).bytes()).unwrap();
        lose();
        assert_eq!(peer.archive.find(&id), Ok(Some(history.entries[position - 1].clone())));
        lose();
        assert_eq!(peer.archive.find_ids(&(id..=id)), Ok(vec![id]));
    }
}

#[test]
fn a_gap_is_fetched_once_with_about_a_third_of_the_link() {
    let history = history(10_000);
    let mut peers: Vec<_> = (0..6).map(|index| history.peer(|at| index > 0 || at < 7)).collect();
    let took = run(&mut peers, |peers| history.is_all_at(&mut peers[0]));
    let (bytes, needed) = (peers[0].received_bytes, codec::encoded_len(&history.entries));
    assert!(bytes < needed * 80 / 100, "{bytes} bytes for {needed}");
    let percent = (bytes as f64 * 800.0 / took.as_secs_f64()) as u64 / LINK.down_bits_s;
    assert!((30..=38).contains(&percent), "{percent}");
}

#[test]
fn a_restart_finds_what_was_fetched_or_else_fetches_it_again() {
    let history = history(3000);
    let mut peers = [history.peer(|_| false), history.peer(|_| true)];
    run(&mut peers, |peers| peers[0].archive.missing() < 2000);
    let find = || history.restart(peers[0].store.clone(), 3000).archive.find(&history.id(2500));
    assert_eq!(find(), Ok(Some(history.entries[2499].clone())));

    peers[0].store.0.lock().unwrap().remove(&Key::Unfiled.bytes());
    assert_eq!(find(), Err(Missing));
    assert_eq!(history.restart(peers[0].store.clone(), 3000).archive.missing(), 3000);
}

#[test]
fn liars_cost_only_time() {
    let history = history(700);
    let manners: [Manner; 5] = [
        |_| None,
        |_| Some(Answer::Lacking),
        |sent| tamper(sent, |it| it.entries[0].refusal = Some(Refusal::Expired)),
        |sent| tamper(sent, |it| it.siblings.fill(Some(Hash::ZERO))),
        |sent| {
            tamper(sent, |it| {
                it.entries[0].agreed_time = Timestamp(0);
                it.siblings.clear();
            })
        },
    ];
    let mut peers = vec![history.peer(|_| false)];
    peers.extend(manners.map(|manner| Peer { manner, ..history.peer(|_| true) }));
    peers.push(history.peer(|_| true));
    run(&mut peers, |peers| peers[0].archive.missing() == 0);
    assert!(history.is_all_at(&mut peers[0]) && !peers[0].archive.has_diverged);
    peers[0].archive.prove_final(&history.id(333)).unwrap().verify(&history.genesis).unwrap();
}

#[test]
fn a_jump_from_another_order_is_noticed_and_no_other_is() {
    let history = history(44);
    for (length, differs) in
        [1, 5, 32, 37, 40, 43, 44].into_iter().flat_map(|it| [(it, true), (it, false)])
    {
        let mut entries = history.entries[..length].to_vec();
        entries[0].refusal = differs.then_some(Refusal::Expired);
        let mut peers = [history.restart(Memory::default(), 0), history.peer(|_| true)];
        entries.iter().for_each(|entry| peers[0].archive.append(entry));
        let is_plain = peers[0].archive.order.conflicts_with(history.ledger.order());
        if !is_plain {
            peers[0].archive.anchor(history.ledger.order());
            run(&mut peers, |it| it[0].archive.has_diverged || it[0].archive.missing() == 0);
        }
        assert_eq!(is_plain || peers[0].archive.has_diverged, differs, "after {length}");
    }
}

fn tamper(answer: Answer, change: fn(&mut Excerpt)) -> Option<Answer> {
    let Answer::Entries(packed) = answer else { return Some(answer) };
    let mut excerpt = packed.unpack()?;
    change(&mut excerpt);
    Some(Answer::Entries(Packed::of(&excerpt)))
}

#[test]
fn entries_too_large_for_one_answer_come_in_several() {
    let mut history = history(64);
    let long = Request::by(&"x".repeat(9000), Decision::Lockout { turbine: "T".into() });
    let (crypto, key) = (Crypto::new(history.genesis.fleet()), trial::member_key(0));
    for Entry { proposal, .. } in &mut history.entries {
        *proposal = Proposal::sign(&crypto, &key, proposal.origin(), proposal.made(), long.clone());
    }
    let mut peers = [history.peer(|_| false), history.peer(|_| true)];
    run(&mut peers, |peers| history.is_all_at(&mut peers[0]));
}

#[test]
fn only_recent_entries_that_a_client_waits_for_go_ahead_of_observed_state() {
    let history = history(3000);
    let first_class = |after| {
        let archive = &mut history.peer(|_| false).archive;
        assert_eq!(archive.page(after, 10), Err(Missing));
        let Some(Report::Gaps { wants, .. }) = archive.report_gaps() else { panic!("no wants") };
        wants[0].class()
    };
    assert_eq!([2900, 100].map(first_class), [Class::DecisionCatchUp, Class::ObservedCatchUp]);
}

#[test]
fn peers_that_each_hold_only_scraps_complete_each_other() {
    let history = history(90);
    let mut peers: Vec<_> = (0..3).map(|index| history.peer(|at| at / 5 % 3 == index)).collect();
    run(&mut peers, |peers| peers.iter_mut().all(|peer| history.is_all_at(peer)));
}

#[test]
fn what_is_asked_for_comes_before_the_rest_and_a_restart_keeps_it() {
    let history = history(3000);
    let mut peers = [history.peer(|_| false), history.peer(|_| true), history.peer(|_| true)];
    run(&mut peers, |peers| {
        let archive = &mut peers[0].archive;
        archive.prove_final(&history.id(1234)).is_ok() & archive.page(100, 10).is_ok()
    });
    let missing = peers[0].archive.missing();
    assert!(missing > 2900, "{missing}");

    let mut restarted = history.restart(peers[0].store.clone(), 3000).archive;
    assert_eq!(restarted.missing(), missing);
    restarted.prove_final(&history.id(1234)).unwrap().verify(&history.genesis).unwrap();
}

#[test]
fn any_one_damaged_value_is_mended() {
    let history = history(40);
    let whole = history.peer(|_| true).store.0.lock().unwrap().clone();
    let mut checked = Vec::new();
    for key in whole.keys() {
        let store = Memory(Arc::new(Mutex::new(whole.clone())));
        store.0.lock().unwrap().remove(key);
        let mut peers = [history.restart(store, 40), history.peer(|_| true)];
        peers[0].archive.certify(&history.certificate);
        let mut proofs = Vec::new();
        run(&mut peers, |peers| {
            proofs = (1..=40)
                .map_while(|at| peers[0].archive.prove_final(&history.id(at)).ok())
                .collect();
            proofs.len() == 40 && history.is_all_at(&mut peers[0])
        });
        // A proof is costly to check, and nearly all are the same from one damage to the next.
        for proof in proofs {
            if !checked.contains(&proof) {
                proof.verify(&history.genesis).unwrap();
                checked.push(proof);
            }
        }
    }
}

/// Run with `cargo test --release -p tidewatch-node returning_together -- --ignored --nocapture`.
#[test]
#[ignore = "a measurement"]
fn returning_together() {
    let history = history(50_000);
    let mut peers: Vec<_> = (0..24).map(|index| history.peer(|at| index >= 8 || at < 7)).collect();
    let mut runs_max = 0;
    let took = run(&mut peers, |peers| {
        runs_max = runs_max.max(peers[0].archive.held.len());
        peers[..8].iter().all(|peer| peer.archive.missing() == 0)
    });
    let (bytes, needed) = (peers[0].received_bytes, codec::encoded_len(&history.entries));
    println!("{took:?}, {bytes} bytes for {needed}, in up to {runs_max} separate runs");
}

#[test]
fn the_owners_idempotency_keys_count_as_known_only_up_to_the_first_missing_keyed_entry() {
    let genesis = trial::genesis(&[1]);
    let (crypto, author) = (Crypto::simulated(genesis.fleet()), MemberId(0));
    let mut ledger = Ledger::found(&genesis);
    let mut archive = Archive::open(Box::new(Memory::default()), &genesis, crypto.clone());
    archive.owner = Some(author);
    let mut lacking = Vec::new();
    for sequence in 1..=30 {
        let once = Once { key: KeyHash::of(&sequence.to_string()), searched: u64::MAX };
        let request = Request::by("ada", Decision::Release { lockout: Hash::ZERO });
        let (origin, key) =
            (Origin { author, start: IncarnationId(1), sequence }, trial::member_key(0));
        let proposal =
            Proposal::sign_once(&crypto, &key, origin, genesis.founded, request, Some(once));
        for entry in ledger.apply(&crypto, genesis.founded, [&proposal]) {
            match entry.position {
                20 => {
                    archive.anchor(ledger.order());
                    lacking.push(entry);
                }
                _ => archive.append(&entry),
            }
        }
    }
    for _ in 0..1000 {
        archive.run(Task::FindKeys(30));
    }
    let Idempotency { earlier, searched, .. } = archive.recall("20".into());
    assert_eq!((earlier, searched, archive.wanted.contains(&20)), (None, 19, true));

    archive.keep_fetched(&lacking);
    let Idempotency { earlier, searched, .. } = archive.recall("20".into());
    assert_eq!((earlier.map(|it| it.id), searched), (Some(lacking[0].proposal.id()), 30));
}
