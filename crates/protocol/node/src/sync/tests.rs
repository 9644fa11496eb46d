use tidewatch_fleet::{Crypto, IncarnationId, codec, trial};
use tidewatch_ledger::{Chain, Decision, Entry, Origin, Proposal, Request};

use super::rig::{History, Manner, Memory, Peer, certify, history, run};
use super::*;
use crate::archive::{Packed, Stretch};

/// What a node that knows only genesis comes away with, how long that takes, and how many bytes.
fn return_among(history: &History, manners: &[Manner], is_lean: bool) -> (Fetched, u64, usize) {
    let mut peers = vec![Peer { is_lean, ..history.founder(Memory::default()) }];
    peers.extend(manners.iter().map(|&manner| Peer { manner, ..history.peer(|_| true) }));
    let mut fetched = None;
    let took = run(&mut peers, |peers| {
        fetched = peers[0].sync.take_ledger();
        fetched.is_some()
    });
    let fetched = fetched.unwrap();
    assert!(history.certificate.checkpoint.matches(&fetched.certified.ledger));
    (fetched, took.as_millis() as u64, peers[0].received_bytes)
}

#[test]
fn a_roster_a_certificate_and_a_small_ledger_take_a_round_trip_each() {
    let (_, millis, _) = return_among(&history(100), &[Some as Manner; 3], false);
    assert!(millis < 2100, "{millis}");
}

#[test]
fn a_ledger_comes_once_whatever_most_neighbours_answer() {
    let history = history(2000);
    let falsify: Manner = |mut answer| {
        match &mut answer {
            Answer::Successions(all) => all[0].certificate.checkpoint.position += 1,
            Answer::Certificate(_, hashes) => hashes.reverse(),
            Answer::Piece(bytes) => bytes.reverse(),
            _ => {}
        }
        Some(answer)
    };
    let forge: Manner = |mut answer| {
        if let Answer::Certificate(certificate, _) = &mut answer {
            certificate.checkpoint.height.round += 1;
        }
        Some(answer)
    };
    let manners = [|_| None, |_| Some(Answer::Lacking), falsify, forge, Some, Some];
    let (fetched, millis, bytes) = return_among(&history, &manners, false);
    assert_eq!(fetched.certified.certificate, history.certificate);
    let needed = codec::encoded_len(&history.ledger);
    assert!(millis < 15_000 && bytes < needed * 3 / 2, "{millis} ms, {bytes} bytes for {needed}");
}

#[test]
fn a_ledger_with_too_many_pieces_to_list_comes_by_its_pages() {
    let mut history = history(3);
    let (crypto, key) = (Crypto::new(history.genesis.fleet()), trial::member_key(0));
    for sequence in 0..12_000 {
        let decision = Decision::Lockout { turbine: format!("L{sequence}") };
        let request = Request { reason: Some("r".repeat(100)), ..Request::by("ada", decision) };
        let origin = Origin { author: MemberId(0), start: IncarnationId(1), sequence };
        let proposal = Proposal::sign(&crypto, &key, origin, history.genesis.founded, request);
        history.entries.extend(history.ledger.apply(&crypto, history.genesis.founded, [&proposal]));
    }
    history.certificate = certify(&history.genesis, &history.ledger, 1);
    assert!(history.certificate.checkpoint.lists_pages(&history.ledger.listing().hashes));
    let falsify: Manner = |answer| match answer {
        Answer::Piece(bytes) => Some(Answer::Piece(bytes.into_iter().rev().collect())),
        answer => Some(answer),
    };
    return_among(&history, &[falsify, Some, Some], false);
    let (_, millis, bytes) = return_among(&history, &[Some as Manner; 3], false);
    let needed = codec::encoded_len(&history.ledger);
    assert!(millis < 30_000 && bytes < needed * 11 / 10, "{millis} ms, {bytes} bytes for {needed}");
}

fn tamper(answer: Answer, change: fn(&mut Vec<Entry>)) -> Option<Answer> {
    let Answer::Entries(packed) = answer else { return Some(answer) };
    let mut stretch: Stretch = packed.unpack()?;
    change(&mut stretch.entries);
    Some(Answer::Entries(Packed::of(&stretch)))
}

#[test]
fn true_entries_give_the_ledger_and_no_others_are_kept() {
    let history = history(70);
    let no_pieces: Manner = |answer| Some(answer).filter(|it| !matches!(it, Answer::Piece(_)));
    let lies: [Manner; 3] = [
        |answer| tamper(answer, |entries| entries.swap(0, 1)),
        |answer| tamper(answer, |entries| entries[0].agreed_time.0 += 1),
        |answer| tamper(answer, |entries| entries.truncate(5)),
    ];
    assert_eq!(return_among(&history, &[no_pieces], true).0.entries, history.entries);
    for lie in lies {
        assert_eq!(return_among(&history, &[lie], true).0.entries, []);
        assert_eq!(return_among(&history, &[lie, no_pieces], true).0.entries, history.entries);
    }
}

#[test]
fn of_a_closed_epoch_only_the_closing_certificate_is_believed() {
    let history = history(3);
    let (closing, mut trust) = (&history.succession.certificate, trust_from_genesis(&history));
    let same_height = certify(&history.genesis, &history.ledger, 0);
    assert!(trust.check(same_height.clone()).is_some());
    assert!(trust.follow(history.succession.clone()));
    assert_eq!(trust.check(same_height), None);
    assert_eq!(trust.check(closing.clone()).as_ref(), Some(closing));
    assert!(trust.take_unsaved().is_some() && trust.take_unsaved().is_none());
}

#[test]
fn a_lost_chain_is_taken_back_only_if_it_leads_to_the_ledgers_roster() {
    let history = history(3);
    let mut other = tidewatch_fleet::Roster::clone(history.ledger.roster());
    other.members[1].weight = 1;
    for (roster, holds) in [(other.into(), false), (history.ledger.roster().clone(), true)] {
        let mut trust = trust_from_genesis(&history);
        trust.certified(&roster);
        assert_eq!(trust.follow(history.succession.clone()), holds);
        assert_eq!((trust.take_unsaved().is_some(), trust.roster()), (holds, &roster));
    }
}

fn trust_from_genesis(history: &History) -> Trust {
    Trust::new(Crypto::new(history.genesis.fleet()), Chain::found(&history.genesis))
}
