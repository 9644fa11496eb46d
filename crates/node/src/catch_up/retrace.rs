//! Working out a certified ledger from the entries that led to it.
//!
//! A few dozen decisions touch nearly every piece of a ledger, so a follower that fetched each one
//! would spend its whole link on that. It needs the entries anyway, and judging them again costs no
//! bytes. The result is only a guess, which a neighbour can spoil: the node takes from it just the
//! pieces that the certificate lists, and fetches the rest.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_fleet::{MemberId, MemberSet, Notary};
use tidewatch_ledger::{Checkpoint, Entry, Ledger};

use crate::archive::Packed;

/// In one answer: about half a piece.
pub(crate) const STRETCH_ENTRIES: u64 = 32;
/// Half a minute of a thin link. Further behind than this, the ledger should not wait for them.
const ENTRIES_MAX: u64 = 4096;

pub(crate) struct Retrace {
    goal: Checkpoint,
    ledger: Ledger,
    judged: Vec<Entry>,
    /// The stretches that are not yet judged, by the position that each follows.
    stretches: BTreeMap<u64, Stretch>,
}

enum Stretch {
    /// Who owes an answer, and when to ask another.
    Lacking(MemberSet, Duration),
    Here(Vec<Entry>),
}

impl Retrace {
    /// `None` if it is too far.
    pub fn begin(from: &Ledger, goal: Checkpoint) -> Option<Retrace> {
        let entries = goal.position.checked_sub(from.position())?;
        let starts = (from.position()..goal.position).step_by(STRETCH_ENTRIES as usize);
        (entries <= ENTRIES_MAX).then(|| Retrace {
            goal,
            ledger: from.clone(),
            judged: Vec::new(),
            stretches: starts
                .map(|after| (after, Stretch::Lacking(MemberSet::new(), Duration::ZERO)))
                .collect(),
        })
    }

    /// Calls `ask` with the start and length of each stretch that is due, and with those who owe it
    /// already. It says whom it asked.
    pub fn ask(
        &mut self,
        (now, again): (Duration, Duration),
        window: usize,
        mut ask: impl FnMut(u64, u8, &MemberSet) -> MemberId,
    ) {
        let lacking = self.stretches.iter_mut().filter_map(|(&after, stretch)| match stretch {
            Stretch::Lacking(asked, ask_at) => Some((after, asked, ask_at)),
            Stretch::Here(_) => None,
        });
        for (after, asked, ask_at) in lacking.take(window) {
            if now >= *ask_at || asked.is_empty() {
                let count = STRETCH_ENTRIES.min(self.goal.position - after) as u8;
                asked.insert(ask(after, count, asked));
                *ask_at = again;
            }
        }
    }

    /// Says whether it was a stretch that was lacking.
    pub fn receive(
        &mut self,
        notary: &Notary,
        from: MemberId,
        after: u64,
        packed: &Packed,
    ) -> bool {
        let Some(Stretch::Lacking(asked, _)) = self.stretches.get_mut(&after) else { return false };
        let count = STRETCH_ENTRIES.min(self.goal.position - after) as usize;
        let entries = asked.remove(from).then(|| packed.unpack::<Vec<Entry>>()).flatten();
        let Some(entries) = entries.filter(|it| it.len() == count) else { return false };
        self.stretches.insert(after, Stretch::Here(entries));
        while let Some(mut first) = self.stretches.first_entry()
            && let Stretch::Here(entries) = first.get_mut()
        {
            for head in entries.chunk_by(|one, other| one.agreed_time == other.agreed_time) {
                let proposals = head.iter().map(|entry| &entry.proposal);
                self.judged.extend(self.ledger.apply(notary, head[0].agreed_time, proposals));
            }
            first.remove();
        }
        true
    }

    pub fn is_done(&self) -> bool {
        self.stretches.is_empty()
    }

    /// The guess, and the entries if the certificate bears them out.
    pub fn finish(mut self, notary: &Notary) -> (Ledger, Vec<Entry>) {
        self.ledger.apply(notary, self.goal.agreed_time, []);
        let is_true = self.ledger.order_hash() == self.goal.order_hash;
        (self.ledger, if is_true { self.judged } else { Vec::new() })
    }
}

#[cfg(test)]
mod tests {
    use tidewatch_fleet::{Height, StartId, trial};
    use tidewatch_ledger::{Decision, Origin, Proposal, Request};

    use super::*;

    /// Whether the guess is the certified ledger, and how many entries are vouched for.
    fn retraced_by_way_of(neighbour: fn(&mut Vec<Entry>)) -> (bool, usize) {
        let genesis = trial::genesis(&[1]);
        let (notary, base) = (Notary::new(genesis.fleet()), Ledger::found(&genesis));
        let (mut ledger, mut order, peer) = (base.clone(), Vec::new(), MemberId(0));
        for sequence in 0..70 {
            let decision = Decision::Lockout { turbine: format!("T{}", sequence % 50) };
            let request = Request::by("ada", decision);
            let origin = Origin { author: peer, start: StartId(1), sequence };
            let time = genesis.founded.after(Duration::from_secs(sequence / 5));
            let proposal = Proposal::sign(&notary, &trial::member_key(0), origin, time, request);
            order.extend(ledger.apply(&notary, time, [&proposal]));
        }
        ledger.apply(&notary, genesis.founded.after(Duration::from_secs(99)), []);
        let goal = ledger.checkpoint(Height::default());

        let (mut retrace, mut asked) = (Retrace::begin(&base, goal).unwrap(), Vec::new());
        retrace.ask(Default::default(), 8, |after, count, _| {
            asked.push((after, count));
            peer
        });
        for (after, count) in asked.into_iter().rev() {
            let mut entries = order[after as usize..][..count.into()].to_vec();
            neighbour(&mut entries);
            retrace.receive(&notary, peer, after, &Packed::of(&entries));
        }
        let (guess, entries) = retrace.finish(&notary);
        (goal.matches(&guess), entries.len())
    }

    #[test]
    fn true_entries_give_the_ledger_and_no_others_are_kept() {
        assert_eq!(retraced_by_way_of(|_| {}), (true, 70));
        assert_eq!(retraced_by_way_of(|entries| entries.swap(0, 1)), (false, 0));
        assert_eq!(retraced_by_way_of(|entries| entries[0].agreed_time.0 += 1), (false, 0));
        assert_eq!(retraced_by_way_of(|entries| entries.truncate(6)), (false, 0));
    }
}
