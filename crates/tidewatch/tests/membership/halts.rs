//! One liar in seven has each half of the fleet unable to read the other's events, and says no more.

use crate::office::Office;
use crate::support::{lockout, until};

const MEMBERS: [&str; 7] = ["a", "b", "c", "d", "e", "f", "g"];
const HONEST: [&str; 6] = ["a", "b", "c", "d", "e", "f"];

#[test]
fn a_forgery_that_half_of_the_fleet_is_only_told_of_halts_nothing() {
    let mut office = Office::found(&MEMBERS);
    let load = office.load(&["a", "b"]);
    office.start_liar("g", "false-mention");
    office.await_line("g", "mentioning a forgery");
    // The second is proposed once any round that the lie could spoil has been signed.
    office.grant("c", lockout("T1"));
    office.grant("d", lockout("T2"));
    load.must_be_final_at(&office, &HONEST);
}

/// The fleet is idle, so that the liar can foretell its bodies: no link here is slower than another.
#[test]
fn a_fork_with_false_hints_halts_nothing_and_costs_its_author_its_vote() {
    let mut office = Office::found(&MEMBERS);
    office.start_liar("g", "false-hint");
    office.await_line("g", "forking");
    for name in HONEST {
        until(&format!("g to have no vote at {name}"), || {
            office.get(name, "/v1/members")["members"][6]["weight"] == 0
        });
    }
    office.grant("c", lockout("T1"));
    office.one_order(&HONEST);
}
