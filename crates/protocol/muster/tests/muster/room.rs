//! What a node deletes, and what it refuses.

use std::sync::Arc;

use tidewatch_fleet::Timestamp;
use tidewatch_ledger::trial::declared;
use tidewatch_ledger::{Declaration, Place, Says, Topic};
use tidewatch_muster::{ACKNOWLEDGEMENTS_BYTES_MAX, NoRoom, RollCalls, Saved, Shelf};

use crate::stories::Day;
use crate::world::MINUTE;

const NOW: Timestamp = Timestamp(1_800_000_000_000);

fn saved(signer: &str, number: u64, says: Says) -> Arc<Saved> {
    let at = Timestamp(NOW.0 - 10_000 + number);
    let declaration = Declaration { says, at, is_undated: false, node: "p001".into() };
    Arc::new(Saved::new(declared(declaration, signer), None, 4000))
}

fn make_room(all: &[Arc<Saved>], new: &Saved) -> Result<Vec<String>, NoRoom> {
    let roll_calls = &RollCalls::default();
    let shelf = Shelf { own: "p001", all, roll_calls, now: NOW, is_whole: true };
    Ok(shelf
        .make_room(new, ACKNOWLEDGEMENTS_BYTES_MAX)?
        .iter()
        .map(|it| it.person.clone())
        .collect())
}

#[test]
fn a_year_of_daily_roll_calls_and_transfers_leaves_a_week_of_roll_calls_and_a_few_sightings() {
    let day = &mut Day::new();
    day.world.deletes = true;
    for date in 0..365 {
        day.start(date % 2, false);
        day.start(2, true);
        ["v1", "unknown", "ashore"].into_iter().for_each(|place| day.see(date % 4, place));
        assert_eq!((day.accounted(), day.place()), (Some(true), "ashore".into()));
        day.end(3);
        (0..4).for_each(|node| day.world.close(node));
        day.world.fleet_time += 24 * 60 * MINUTE;
        day.see(date % 3, "p1");
    }
    let held = [Topic::RollCalls, Topic::Sightings].map(|it| day.world.held(0, it).len());
    assert!(held[0] <= 3 * 12 && held[1] <= 50, "{held:?}");
}

#[test]
fn a_flood_of_acknowledgements_pushes_out_only_its_signers_own() {
    let acknowledgement = |signer, number| {
        saved(signer, number, Says::Acknowledgement { alarm: "a".into(), about: String::new() })
    };
    let all = (0..1000).map(|it| acknowledgement(if it < 100 { "cat" } else { "ada" }, it));
    let shed = make_room(&Vec::from_iter(all), &acknowledgement("cat", 1000)).unwrap();
    assert_eq!(shed, vec!["ada"; 1000 - ACKNOWLEDGEMENTS_BYTES_MAX / 4000]);
}

#[test]
fn a_signer_who_has_filled_their_share_is_refused_and_another_signer_is_not() {
    let sighting = |number: u64| Says::Sighting {
        people: vec![format!("t{number}")],
        place: Place::Ashore,
        answers: vec![],
    };
    let start = |_| Says::RollCall { reason: None, replaces: vec![] };
    for (says, count) in [(sighting as fn(u64) -> Says, 720), (start, 65)] {
        let all = Vec::from_iter((0..count).map(|it| saved("ada", it, says(it))));
        let next = |signer| make_room(&all, &saved(signer, count, says(count)));
        assert_eq!((next("ada"), next("cat")), (Err(NoRoom::ForThisSigner), Ok(vec![])));
    }
}
