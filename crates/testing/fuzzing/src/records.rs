//! Records that a disk gives back with sound checksums.

use tidewatch_fleet::{Timestamp, codec};
use tidewatch_ledger::{Certificate, Entry, Ledger, Succession};
use tidewatch_node::{Record, Recovered};
use tidewatch_observed::Replica;
use tidewatch_observed::history::{self, Page, Query};

use crate::rehearsal::REHEARSAL;
use crate::{join, split};

/// A node starts from these as its observed log, and reads its history from them. Each is also
/// read as whatever else a disk, a ledger's pieces or an author's answer may hold.
pub fn run(input: &[u8]) {
    let observed: Vec<Vec<u8>> = split(input).map(Vec::from).collect();
    for bytes in &observed {
        let _ = (codec::decode::<Record>(bytes), codec::decode::<Ledger>(bytes));
        let _ = (codec::decode::<Entry>(bytes), codec::decode::<Certificate>(bytes));
        let _ = (codec::decode::<Succession>(bytes), codec::decode::<Page>(bytes));
    }
    let (mut node, _) = REHEARSAL.start(0, Recovered::default()).expect("a member");
    let view = Replica::start(
        node.replica_config(),
        tidewatch_observed::Recovered { records: observed.clone(), ..Default::default() },
    )
    .view();
    view.digest();
    for reading in view.scan("", "", 4) {
        let (key, from, to) = (reading.key, Timestamp(0), Timestamp(u64::MAX));
        let query = Query {
            key,
            author: None,
            from,
            to,
            after: None,
            through: None,
            is_prefix: false,
            begun: Vec::new(),
        };
        let page = |bookmark| {
            history::page(&query, (bookmark, history::PAGE_BYTES_MAX), &[from], |_| {
                observed.clone()
            })
        };
        page(page(None).next);
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let (records, observed) = (&REHEARSAL.disk.records, &REHEARSAL.observed);
    let stored = REHEARSAL.refounding.iter().flat_map(|it| {
        [codec::encode(&it.ledger), codec::encode(&it.certificate)]
            .into_iter()
            .chain(it.successions.iter().map(codec::encode))
    });
    records.chunks(8).chain(observed.chunks(8)).map(join).chain(stored).collect()
}
