//! Transcripts that pin the wire format and the rules: some bytes, and what they were taken to mean.
//!
//! The bytes are recorded once, from the fuzzers' seeds. So a transcript holds however nodes come to
//! behave, and fails only when the same bytes mean something else.

use std::collections::BTreeMap;
use std::fmt::Write;

use tidewatch_fleet::{Crypto, Genesis, Hash, Timestamp, codec};
use tidewatch_ledger::{Ledger, Proposal};
use tidewatch_node::wire::Message;

use crate::rehearsal::REHEARSAL;
use crate::{ledger, messages, split};

const SAMPLE_BYTES: usize = 200;

/// A message of each shape, which is the set of types and variants in it. Not the shortest, whose
/// fields may all be zero and could change places unseen.
pub fn messages() -> Vec<Vec<u8>> {
    let seeds = messages::seeds();
    let mut all: Vec<_> = seeds.iter().flat_map(|seed| split(&seed[1..])).collect();
    all.sort_by_key(|bytes| (std::cmp::Reverse(bytes.len().abs_diff(SAMPLE_BYTES)), *bytes));
    let is_name = |roll_call_message: &&str| {
        roll_call_message.starts_with(char::is_uppercase)
            && !roll_call_message.contains(char::is_numeric)
    };
    let shape = |meaning: String| {
        let roll_call_messages = meaning.split(|c: char| !c.is_alphanumeric());
        let mut names: Vec<_> = roll_call_messages.filter(is_name).collect();
        names.sort_unstable();
        names.dedup();
        names.join(" ")
    };
    let shaped = all.into_iter().filter_map(|bytes| Some((shape(message(bytes)?), bytes.to_vec())));
    BTreeMap::from_iter(shaped).into_values().collect()
}

pub fn message(bytes: &[u8]) -> Option<String> {
    Some(match codec::decode(bytes).ok()? {
        Message::Observed(envelope) => {
            format!("Observed({:?})", envelope.open()?)
        }
        message => format!("{message:?}"),
    })
}

/// Each is a genesis, and proposals to judge with their agreed times.
pub fn orders() -> Vec<Vec<u8>> {
    let seeds = ledger::seeds();
    let made_up = seeds.iter().map(|seed| split(seed).flat_map(codec::decode).collect());
    let played = REHEARSAL.order.iter().map(|it| (it.agreed_time, it.proposal.clone())).collect();
    let encode = |order: Vec<(Timestamp, Proposal)>| codec::encode(&(&REHEARSAL.genesis, order));
    made_up.chain([played]).map(encode).collect()
}

/// Each entry's verdict and hash, and then the hash of the whole ledger.
pub fn order(bytes: &[u8]) -> Option<String> {
    let (genesis, order): (Genesis, Vec<(Timestamp, Proposal)>) = codec::decode(bytes).ok()?;
    let (mut ledger, crypto) = (Ledger::found(&genesis), Crypto::new(genesis.fleet()));
    let mut meaning = String::new();
    for (time, proposal) in &order {
        for entry in ledger.apply(&crypto, *time, [proposal]) {
            let verdict = entry.refusal.as_ref().map_or("final", |refusal| refusal.code());
            write!(meaning, "{} {verdict} {:?}; ", proposal.decision().kind(), entry.hash())
                .ok()?;
        }
    }
    Some(format!("{meaning}ledger {}", Hash::of_bytes(&codec::encode(&ledger))))
}
