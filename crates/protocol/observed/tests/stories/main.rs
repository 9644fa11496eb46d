//! Drawn stories of lost disks, backups, new keys, wrong clocks, repeats and cuts, each held to an oracle.
//!
//! These seeds are the same at every run. `examples/stories.rs` tells fresh ones, and one aloud.

mod machines;
mod oracle;
mod story;

fn assert_all_are_right(seeds: impl Iterator<Item = u64>) {
    let wrong = seeds.filter_map(|seed| Some((seed, story::tell(seed, false).err()?)));
    assert_eq!(Vec::from_iter(wrong.take(3)), []);
}

#[test]
fn every_read_is_what_clients_were_told_or_is_shown_to_be_in_doubt() {
    assert_all_are_right(0..500);
}

#[test]
fn every_read_is_right_or_in_doubt_in_a_second_set_of_drawn_stories() {
    assert_all_are_right(500..1000);
}

/// In each, a `fleet/` register would show a unit that its value does not keep.
#[test]
fn every_read_is_right_or_in_doubt_in_stories_that_have_a_rare_turn() {
    assert_all_are_right([1928, 2435].into_iter());
}
