use tidewatch_fleet::{Crypto, Timestamp, trial};
use tidewatch_ledger::{Decision, Request, Retracted};

use super::*;

const HONEST: usize = 0;
const LIAR: usize = 1;

/// A lockout in the honest member's name, under anyone's key.
fn lockout(crypto: &Crypto, signer: usize, start: u64, made: u64) -> Proposal {
    let origin = Origin { author: MemberId(0), start: IncarnationId(start), sequence: 0 };
    let request = Request::by("ada", Decision::Lockout { turbine: format!("T{start}") });
    Proposal::sign(crypto, &trial::member_key(signer), origin, Timestamp(made), request)
}

fn pool_with(proposal: &Proposal) -> Pool {
    let mut pool = Pool::default();
    pool.insert(Duration::ZERO, Verified::Proposal(proposal.clone().into()), false);
    pool
}

#[test]
fn a_proposal_that_is_dated_far_ahead_is_no_fresher_than_an_old_one() {
    let crypto = Crypto::new(trial::genesis(&[1; 4]).fleet());
    let is_fresh_at = |made| is_fresh(&lockout(&crypto, HONEST, 1, made), Timestamp(100_000));
    assert_eq!([79_000, 81_000, 119_000, 121_000].map(is_fresh_at), [false, true, true, false]);
}

#[test]
fn a_proposal_that_is_old_or_dated_ahead_is_no_sign_of_a_rush() {
    let crypto = Crypto::new(trial::genesis(&[1; 4]).fleet());
    let authors = |made| {
        let pool =
            Pool { wall: Timestamp(100_000), ..pool_with(&lockout(&crypto, HONEST, 1, made)) };
        pool.authors_within(Duration::from_secs(4)).len()
    };
    assert_eq!([95_000, 99_000, 105_000].map(authors), [0, 1, 0]);
}

#[test]
fn a_backdated_forgery_that_is_ordered_does_not_drop_the_real_proposal() {
    let genesis = trial::genesis(&[1; 4]);
    let (crypto, mut ledger) = (Crypto::new(genesis.fleet()), Ledger::found(&genesis));
    // After so many starts the ledger forgets the first, and takes any older date for spent.
    for start in 1..1040 {
        ledger.apply(&crypto, genesis.founded, [&lockout(&crypto, HONEST, start, start)]);
    }
    let (real, forged) = (lockout(&crypto, HONEST, 1040, 1040), lockout(&crypto, LIAR, 1040, 0));
    assert!(ledger.is_spent(&forged));

    let mut pool = pool_with(&real);
    for (ordered, left) in [(&forged, 1), (&real, 0)] {
        ledger.apply(&crypto, genesis.founded, [ordered]);
        pool.remove_if_spent(ordered.origin(), &ledger);
        assert_eq!(pool.proposals().count(), left);
    }
}

#[test]
fn a_forgery_that_is_carried_does_not_put_off_offering_the_real_proposal() {
    let crypto = Crypto::new(trial::genesis(&[1; 4]).fleet());
    let (real, forged) = (lockout(&crypto, HONEST, 1, 1), lockout(&crypto, LIAR, 1, 1));
    let mut pool = pool_with(&real);
    for (carried, overdue) in [(&forged, 1), (&real, 0)] {
        pool.carried(&carried.into());
        assert_eq!(pool.overdue(OVERDUE * 2, None).count(), overdue);
    }
}

#[test]
fn floods_that_have_become_backlog_leave_room_for_anothers() {
    let (crypto, key) = (Crypto::new(Hash::ZERO), trial::member_key(LIAR));
    let origin =
        |author, sequence| Origin { author: MemberId(author), start: IncarnationId(0), sequence };
    let request = Request::by("ada", Decision::Lockout { turbine: "T".into() });
    let mut pool = Pool::default();
    for flooder in 1..=8 {
        for origin in (0..NOTES_PER_AUTHOR_MAX as u64).map(|it| origin(flooder, it)) {
            let flood = Proposal::sign(&crypto, &key, origin, Timestamp(0), request.clone());
            pool.insert(Duration::ZERO, Verified::Proposal(flood.into()), false);
        }
    }
    pool.age(FRESH, MemberId(9));
    assert!(pool.has_room_for_backlog(FRESH, origin(0, 0)));
}

#[test]
fn an_author_with_no_share_has_a_few_places_for_retractions_which_turn_over() {
    let (crypto, key, now) = (Crypto::new(Hash::ZERO), trial::member_key(LIAR), Duration::ZERO);
    let origin = |sequence| Origin { author: MemberId(1), start: IncarnationId(0), sequence };
    let request = Request::by("plant", Decision::Retraction(Retracted::Turbine("T1".into())));
    let mut pool = Pool::default();
    pool.shares.forfeit(now, MemberId(1));
    for origin in (0..RETRACTION_PLACES as u64).map(origin) {
        assert!(pool.has_place_for(origin) && !pool.has_room_for_backlog(now, origin));
        pool.place(
            now,
            Proposal::sign(&crypto, &key, origin, Timestamp(0), request.clone()).into(),
        );
    }
    assert!(!pool.has_place_for(origin(9)));
    let overdue = [now, RETRACTION_OVERDUE].map(|at| pool.overdue_retractions(at).count());
    assert_eq!(overdue, [RETRACTION_PLACES; 2]);
    pool.remove_proposals(|it| it.origin() == origin(0));
    assert!(pool.has_place_for(origin(9)));
}

#[test]
fn a_long_backlog_is_mentioned_once_all_who_sign_hold_it() {
    let crypto = Crypto::simulated(Hash::ZERO);
    let is_mentioned = |(length, holders): (usize, u16)| {
        let mut pool = Pool { readers: (1..4).map(MemberId).collect(), ..Pool::default() };
        for start in 0..length as u64 {
            pool.insert_backlog(Duration::ZERO, lockout(&crypto, HONEST, start, 0).into());
        }
        let origin = *pool.backlog().first().unwrap();
        (1..=holders).for_each(|peer| pool.note_holder(NoteId::Proposal(origin), MemberId(peer)));
        pool.has_spread(origin)
    };
    let cases = [(LONG_BACKLOG + 1, 3), (LONG_BACKLOG + 1, 2), (LONG_BACKLOG, 3)];
    assert_eq!(cases.map(is_mentioned), [true, false, false]);
}
