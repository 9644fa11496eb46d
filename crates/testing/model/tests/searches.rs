//! The checks of `docs/design/safety.md`, at bounds that take seconds. `examples/check.rs` has the rest.

use tidewatch_model::{IN_THE_REPAIRS, IN_THE_RULE, Planted, Search, Tally};

/// The rarest mistake shows in about one history of 300.
const CASES_MAX: u64 = 2000;

fn holds(search: Search, cases: u64) -> Tally {
    let outcome = search.run(None, 0..cases, 1);
    outcome
        .unwrap_or_else(|(case, violation)| panic!("{search:?} has {violation:?} in case {case}"))
}

#[test]
fn one_election_has_one_verdict_and_two_honest_listers_end_it() {
    holds(Search::Election, 150);
}

#[test]
fn forkers_and_certificates_leave_one_order_and_true_freshness() {
    let seen = holds(Search::Forks, 60);
    assert!(seen.long_elections > 0 && seen.missed_deadlines > 0, "{seen:?}");
    assert!(seen.crowded_out > 0 && seen.proofs_of_freshness > 0 && seen.put_off > 0, "{seen:?}");
}

#[test]
fn through_stalls_a_deadline_is_met_or_missed_only_as_an_honest_clock_has_it() {
    assert!(holds(Search::Stalls, 30).old_lists > 0);
}

#[test]
fn no_restart_signs_twice_and_each_is_cleared() {
    let seen = holds(Search::Restarts, 60);
    assert!(seen.nonces_cleared > 0 && seen.roll_calls > 0 && seen.epochs_closed > 0, "{seen:?}");
}

/// One member is cleared, a second loses its disk, and the first crashes before it has signed anything.
#[test]
fn a_clearance_outlives_a_crash() {
    assert!(Search::Restarts.run(None, 3887..3888, 1).is_ok());
}

#[test]
fn the_fleet_goes_on_without_its_liars_after_a_power_cut() {
    assert!(holds(Search::PowerCut, 40).roll_calls >= 120);
    assert!(holds(Search::PowerCutOnReturn, 40).nonces_cleared > 0);
}

#[test]
fn an_epoch_that_one_member_has_seen_close_is_followed_by_the_next() {
    assert!(holds(Search::EpochEnd, 100).epochs_closed >= 90);
}

#[test]
fn there_is_one_order_through_floors_jumps_and_a_change_of_weights() {
    assert!(holds(Search::Reweighed, 40).epochs_closed >= 36);
}

#[test]
fn liars_can_keep_an_election_open_but_not_for_ever() {
    assert!(holds(Search::Splitter, 20).long_elections > 0);
    assert!(holds(Search::Rusher, 30).long_elections > 0);
}

#[test]
fn liars_can_keep_out_neither_a_proposal_nor_every_head() {
    holds(Search::Censor, 20);
    holds(Search::Beheader, 20);
}

#[test]
fn liars_can_not_keep_out_a_proposal_that_is_too_large_for_a_list() {
    assert!(holds(Search::Usurper, 20).longest_calm > 28, "they do hold it up");
}

#[test]
fn liars_that_search_for_their_moves_keep_out_neither_a_proposal_nor_every_head() {
    assert!(holds(Search::Hunt(500), 2).longest_calm > 30);
}

#[test]
fn the_smallest_fleets_keep_one_order_through_crashes_and_a_change_of_epoch() {
    let seen = holds(Search::Tiny, 70);
    assert!(seen.roll_calls > 0 && seen.epochs_closed > 0, "{seen:?}");
}

#[test]
fn a_proposal_block_with_two_faces_is_proven() {
    assert!(holds(Search::TwoFaced, 20).disputes > 0);
}

#[test]
fn liars_can_neither_flood_a_round_nor_spoil_a_total() {
    holds(Search::HeavyLists, 2);
    assert!(holds(Search::SpoiltTotal, 2).most > 1);
}

#[test]
fn every_mistake_in_the_rule_is_found() {
    are_found(IN_THE_RULE);
}

#[test]
fn every_repair_is_shown_to_be_needed() {
    are_found(IN_THE_REPAIRS);
}

fn are_found(planted: &[Planted]) {
    for &(mistake, search, harm) in planted {
        let found = search.find(mistake, harm, 0..CASES_MAX, 1);
        let case = found.unwrap_or_else(|| panic!("{search:?} finds no {harm:?} with {mistake:?}"));
        let sound = search.run(None, case..case + 1, 1);
        assert!(sound.is_ok(), "case {case} of {search:?} fails without {mistake:?} too");
    }
}
