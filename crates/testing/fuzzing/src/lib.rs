//! What the fuzzers in `fuzz/` run. It lives here so that the tests can replay what they found.
//!
//! There is a target for each way that bytes get into the program. None may panic, and each holds
//! whatever is accepted to something that must be true of it.

pub mod api;
pub mod decision_log;
pub mod files;
pub mod formats;
pub mod ledger;
pub mod link;
pub mod log_file;
pub mod messages;
pub mod mqtt;
pub mod proof;
pub mod records;
mod rehearsal;
pub mod snapshots;

pub struct Target {
    /// Also that of its fuzzer, its corpus and its folder of regressions.
    pub name: &'static str,
    pub run: fn(&[u8]),
    /// Real inputs to start from.
    pub seeds: fn() -> Vec<Vec<u8>>,
}

macro_rules! targets {
    ($($name:ident),*) => {
        &[$(Target { name: stringify!($name), run: $name::run, seeds: $name::seeds }),*]
    };
}

pub const TARGETS: &[Target] = targets![
    api,
    decision_log,
    snapshots,
    files,
    ledger,
    link,
    log_file,
    messages,
    mqtt,
    proof,
    records
];

/// A mark between frames, unlike a length before each, survives a fuzzer's insertions.
const MARK: &[u8] = b"\xfe\xed\xfa\xce";

fn join(frames: &[Vec<u8>]) -> Vec<u8> {
    frames.join(MARK)
}

fn split(input: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut rest = Some(input);
    std::iter::from_fn(move || {
        let bytes = rest?;
        let end = bytes.windows(MARK.len()).position(|window| window == MARK);
        rest = end.map(|end| &bytes[end + MARK.len()..]);
        Some(&bytes[..end.unwrap_or(bytes.len())])
    })
}

fn json(value: &impl serde::Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("it has a JSON form")
}
