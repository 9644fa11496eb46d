//! A decision log from which damage has taken any records.

use tidewatch_ledger::merkle::Peaks;
use tidewatch_node::Recovered;

use crate::rehearsal::REHEARSAL;

/// Each byte keeps so many records and then loses so many. The node must start from what is left,
/// with a ledger that is some point of the true order.
pub fn run(input: &[u8]) {
    let (mut log, mut records) = (REHEARSAL.log.iter().cloned(), Vec::new());
    for &byte in input {
        records.extend(log.by_ref().take(usize::from(byte >> 2)));
        log.by_ref().take(usize::from(byte & 3)).for_each(drop);
    }
    let recovered = Recovered { records, suspect: true, ..Recovered::default() };
    let (node, _) = REHEARSAL.start(0, recovered).expect("it is the node's own disk");
    let mut order = Peaks::default();
    let entries = &REHEARSAL.order[..node.ledger().position() as usize];
    entries.iter().for_each(|entry| drop(order.push(entry.hash())));
    assert_eq!(node.ledger().order_hash(), order.root());
}

pub fn seeds() -> Vec<Vec<u8>> {
    [0xfc, 0xfd, 0x41, 0x07].map(|byte| vec![byte; 32]).into()
}
