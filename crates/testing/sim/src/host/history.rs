//! A host's closed segments of observed state, and its neighbours' copies, as the replica's errands find them.

use std::collections::{BTreeMap, BTreeSet};

use tidewatch_fleet::{MemberId, Timestamp};
use tidewatch_observed::{Done, Errand, Label, Parcel, record};

use crate::disk::Log;

/// A simulated disk is small: it keeps only the host's own records, and only so many segments that are shared.
const SHARED_KEPT: usize = 2;

#[derive(Debug, Default)]
pub struct History {
    /// The segments that keepers have flushed, and those of which the keepers may all be liars.
    pub shared: BTreeSet<Timestamp>,
    pub doubted: BTreeSet<Timestamp>,
    /// How many bytes it holds of each copy that it has been sent, by author.
    pub copies: BTreeMap<MemberId, (Label, u64)>,
}

impl History {
    pub(super) fn run(&mut self, errand: Errand, me: MemberId, log: &mut Log) -> Done {
        let (closed, open) = (&mut log.closed, &log.durable.records);
        match errand {
            Errand::List { wants_doubted } => {
                let is_sent =
                    |it: &Timestamp| self.shared.contains(it) || self.doubted.contains(it);
                let unshared = closed.keys().copied().filter(|it| !is_sent(it)).collect();
                Done::Listed {
                    unshared,
                    doubted: self.doubted.first().copied().filter(|_| wants_doubted),
                }
            }
            Errand::Pack(name) => Done::Packed(
                name,
                Parcel::of(name, closed.get(&name).cloned().unwrap_or_default(), me),
            ),
            Errand::Note { segment, is_doubted, .. } => {
                self.doubted.remove(&segment);
                if is_doubted { &mut self.doubted } else { &mut self.shared }.insert(segment);
                Done::Noted
            }
            Errand::Keep(parts) => {
                let receipts = parts.into_iter().map(|(author, part)| {
                    let held = self
                        .copies
                        .get(&author)
                        .filter(|it| it.0 == part.label)
                        .map_or(0, |it| it.1);
                    let held =
                        if (part.offset..part.end()).contains(&held) { part.end() } else { held };
                    self.copies.insert(author, (part.label, held));
                    (author, (part.label, held))
                });
                Done::Kept(receipts.collect())
            }
            Errand::LookUp(old) => {
                let names = Vec::from_iter(closed.keys().copied().chain(record::opened(open)));
                Done::LookedUp(old.look_up(&names, |it| closed.get(&it).unwrap_or(open).clone()))
            }
            // A simulated disk gives up nothing for want of room.
            Errand::ListMissed => Done::Missed(Vec::new()),
            Errand::Restore(..) => Done::Restored,
            Errand::Lend(..) => Done::Lent(Vec::new()),
            Errand::Expire => {
                self.shared
                    .iter()
                    .rev()
                    .skip(SHARED_KEPT)
                    .for_each(|name| drop(closed.remove(name)));
                closed.values_mut().for_each(|it| *it = record::thin(std::mem::take(it), me));
                Done::Expired
            }
        }
    }
}
