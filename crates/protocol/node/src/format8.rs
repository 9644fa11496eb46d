//! The decision log as disk format 8 had it.
//!
//! Its events are of rules 5, which this program can't read and never signs under, so they are left
//! out, with all that only says where they led. The node starts from the log's certified ledger. The
//! stepping stone of 0.3.0 has made that the closing one, and any other node fetches a later one from the fleet.

use std::sync::Arc;

use tidewatch_fleet::{Height, codec};
use tidewatch_ledger::{Certificate, Ledger};
use tidewatch_order::Fences;

use crate::Record;

/// The same record in today's form. It is empty if today's log has no use for it, and `None` if it
/// is damaged.
pub fn record(bytes: &[u8]) -> Option<Vec<u8>> {
    let (kind, rest) = bytes.split_first()?;
    let record = match kind {
        0 => codec::decode(rest).map(|(fleet, key)| Record::Opening { fleet, key }).ok()?,
        1 => {
            let (certificate, ledger) = codec::decode_first::<Certificate>(rest).ok()?;
            Record::Base(Box::new(certificate), Arc::new(Ledger::from_rules_5(ledger).ok()?))
        }
        2 => {
            let (height, is_suspect): (Height, bool) = codec::decode(rest).ok()?;
            Record::Fences { fences: Fences::before(height.epoch), is_suspect }
        }
        // Events, a certificate that they led to, and an epoch that they entered.
        3 | 4 | 6 => return Some(Vec::new()),
        5 => {
            let (proposal, idempotency_key) = codec::decode(rest).ok()?;
            Record::Proposed { proposal, idempotency_key }
        }
        7 => Record::Diverged(codec::decode(rest).ok()?),
        8 => Record::Held(codec::decode(rest).ok()?),
        _ => return None,
    };
    Some(codec::encode(&record))
}
