//! Working out a certified ledger from the entries that led to it.
//!
//! A few dozen decisions touch nearly every piece of a ledger, so a node that fetched each one
//! would spend its whole link on that. It needs the entries anyway, and judging them again costs no
//! bytes. Each stretch of them is checked against the certificate before it is judged.
//!
//! The result is still a guess, since a vouch or a replay leaves no entry. The node takes from it
//! just the pieces that the certificate lists, and fetches the rest.

use std::collections::BTreeMap;

use tidewatch_fleet::Crypto;
use tidewatch_ledger::merkle::Peaks;
use tidewatch_ledger::{Checkpoint, Entry, Ledger};
use tidewatch_mesh::fetch::{Receipt, Verdict};

use super::Want;
use crate::archive::{Packed, STRETCH_ENTRIES, Span, Stretch};

/// Half a minute of a thin link. Further behind than this, the ledger should not wait for them.
const ENTRIES_MAX: u64 = 4096;

pub(super) struct Replay {
    goal: Checkpoint,
    ledger: Ledger,
    /// The entries that the certificate has borne out, and the order up to their end.
    entries: Vec<Entry>,
    order: Peaks,
    /// So far only an earlier certificate has, and that may have been made with retired keys.
    is_in_doubt: bool,
    /// By the position that each follows. One can be checked only when all before it are here.
    unchecked: BTreeMap<u64, Vec<(Receipt<Want>, Stretch)>>,
}

impl Replay {
    /// `None` if it is too far.
    pub fn begin(from: &Ledger, goal: Checkpoint) -> Option<Replay> {
        (goal.position.checked_sub(from.position())? <= ENTRIES_MAX).then(|| Replay {
            goal,
            ledger: from.clone(),
            entries: Vec::new(),
            order: from.order().clone(),
            is_in_doubt: false,
            unchecked: BTreeMap::new(),
        })
    }

    /// Goes on towards a later certificate, if the node's own ledger is still where this began.
    pub fn resume(self, from: &Ledger, goal: Checkpoint) -> Option<Replay> {
        let is_in_doubt = self.order.size() < goal.position;
        let follows = self.entries.first()?.position == from.position() + 1;
        let is_near = goal.position.checked_sub(from.position())? <= 2 * ENTRIES_MAX;
        (follows && is_near && (is_in_doubt || self.order.root() == goal.order_hash))
            .then(|| Replay { goal, is_in_doubt, unchecked: BTreeMap::new(), ..self })
    }

    pub fn wants(&self) -> impl Iterator<Item = Want> {
        let size = self.goal.position;
        (self.order.size()..size).step_by(STRETCH_ENTRIES.into()).map(move |after| {
            let count = (size - after).min(STRETCH_ENTRIES.into()) as u8;
            Want::Stretch(Span { after, count, size })
        })
    }

    /// Checks and judges what has come, as far as there is no gap.
    pub fn take(
        &mut self,
        crypto: &Crypto,
        span: Span,
        receipt: Receipt<Want>,
        packed: &Packed,
    ) -> Vec<(Receipt<Want>, Verdict)> {
        let is_whole = |stretch: &Stretch| stretch.entries.len() == usize::from(span.count);
        let Some(stretch) = packed.unpack().filter(is_whole) else {
            return vec![(receipt, Verdict::False)];
        };
        self.unchecked.entry(span.after).or_default().push((receipt, stretch));
        let mut verdicts = Vec::new();
        while let Some((receipt, stretch)) =
            self.unchecked.get_mut(&self.order.size()).and_then(Vec::pop)
        {
            verdicts.push((receipt, self.judge(crypto, stretch)));
        }
        verdicts
    }

    fn judge(&mut self, crypto: &Crypto, stretch: Stretch) -> Verdict {
        let mut order = self.order.clone();
        stretch.entries.iter().for_each(|entry| drop(order.push(entry.hash())));
        if stretch.consistency.root(&order, self.goal.position) != Some(self.goal.order_hash) {
            return if self.is_in_doubt { Verdict::Lacking } else { Verdict::False };
        }
        self.is_in_doubt = false;
        for head in stretch.entries.chunk_by(|one, other| one.agreed_time == other.agreed_time) {
            self.ledger.replay(crypto, head[0].agreed_time, head);
        }
        self.order = order;
        self.entries.extend(stretch.entries);
        Verdict::Good
    }

    /// The guess, and the entries that it was made from. `None` if nothing has borne them out.
    pub fn guess(&self, crypto: &Crypto) -> Option<(Ledger, Vec<Entry>)> {
        let mut ledger = self.ledger.clone();
        ledger.replay(crypto, self.goal.agreed_time, &[]);
        (!self.is_in_doubt).then(|| (ledger, self.entries.clone()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::sync::rig::history;

    /// As if an earlier certificate had borne out these entries.
    fn resumed(founded: &Ledger, entries: &[Entry], goal: Checkpoint) -> Option<Replay> {
        let mut replay = Replay::begin(founded, goal)?;
        entries.iter().for_each(|entry| drop(replay.order.push(entry.hash())));
        Replay { entries: entries.to_vec(), ..replay }.resume(founded, goal)
    }

    #[test]
    fn an_earlier_certificates_entries_are_kept_only_once_the_later_one_bears_them_out() {
        let history = history(9);
        let (founded, goal) = (Ledger::found(&history.genesis), history.certificate.checkpoint);
        let crypto = Crypto::new(history.genesis.fleet());
        let is_kept = |entries: &[Entry]| {
            resumed(&founded, entries, goal).is_some_and(|it| it.guess(&crypto).is_some())
        };
        let mut forged = history.entries.clone();
        forged[3].agreed_time.0 += 1;
        let kept = [&history.entries[..], &forged, &forged[..5]].map(is_kept);
        assert_eq!(kept, [true, false, false]);
    }
}
