//! What it costs a keeper to read a liar's copy. It measures the whole process, so it has a program
//! to itself.

#![allow(dead_code, reason = "only part of the network is used here")]

#[path = "replication/network.rs"]
mod network;

use network::{Network, id};
use tidewatch_fleet::{Timestamp, codec};
use tidewatch_observed::history::{self, Query};
use tidewatch_observed::record::{self, Record};
use tidewatch_observed::state::pack::Pack;
use tidewatch_observed::state::run::Run;
use tidewatch_observed::{Action, Update, Value};

const ITEMS: u32 = 3_000_000;

fn peak_mb() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find(|line| line.starts_with("VmHWM")).unwrap();
    line.split_whitespace().nth(1).unwrap().parse::<usize>().unwrap() / 1000
}

#[test]
fn a_few_megabytes_of_a_copy_do_not_take_hundreds() {
    let mut network = Network::ring(2, &[]);
    let update = || Update { key: "p001/r".into(), action: Action::Set(Value::Bool(true)) };
    (0..2).for_each(|_| network.write(0, &[update()]));
    let sound = record::thin(network.nodes[0].disk.log.clone(), id(0));

    let mut padded = sound.clone();
    (0..ITEMS).for_each(|page| padded[1].chunk(&page.to_le_bytes()));

    let mut long = sound.clone();
    let Some((Record::Run(run, check), _)) = record::decode(&sound[2]) else { panic!("no run") };
    // One batch, in which each byte sets the first key again.
    let mut batches = vec![0];
    batches.uint(u64::from(ITEMS) << 1);
    batches.extend((0..ITEMS).map(|step| if step == 0 { 0 } else { 0x10 }));
    long[2].truncate(1);
    long[2].chunk(&codec::encode(&Record::Run(Run { batches, ..Run::clone(&run) }.into(), check)));

    let (key, from, to) = ("p001/r".into(), Timestamp(0), Timestamp(u64::MAX));
    let query = Query {
        key,
        author: Some(id(0)),
        from,
        to,
        after: None,
        through: None,
        is_prefix: false,
        begun: Vec::new(),
    };
    let peaks = [padded, long].map(|copy| {
        history::page_of_copies(
            ("p001", &Default::default()),
            &query,
            (None, usize::MAX),
            &[from],
            |_| copy.clone(),
        );
        peak_mb()
    });
    assert!(peaks[1] < 150, "{peaks:?} MB");
}
