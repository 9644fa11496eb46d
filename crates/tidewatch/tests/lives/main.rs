//! Drawn lives of a node's folder, which is copied, moved, emptied or put back after each command.
//!
//! The folders, the commands and each start's reading of its disk are real. Time and the network are not, so a
//! busy machine changes nothing. `LIVES=100..600` plays other seeds.

mod fleet;
mod host;
mod life;
mod shelf;

use std::thread;

fn seeds() -> Vec<u64> {
    let Ok(given) = std::env::var("LIVES") else { return vec![8, 9, 10, 11, 1152] };
    let (first, end) = given.split_once("..").expect("LIVES is a range");
    (first.parse::<u64>().unwrap()..end.parse().unwrap()).collect()
}

#[test]
fn drawn_lives_of_a_folder_hold() {
    let holds = |seed| {
        let life = thread::Builder::new().name(format!("life {seed}"));
        life.spawn(move || life::Life::play(seed)).unwrap().join().is_ok()
    };
    assert_eq!(
        Vec::from_iter(seeds().into_iter().filter(|&it| !holds(it))),
        [0; 0],
        "these lives failed"
    );
}
