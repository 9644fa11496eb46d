//! Signing how much had come of the starts that ran in other folders (see `state::meetings`).

use std::collections::{BTreeMap, BTreeSet};

use tidewatch_fleet::IncarnationId;

use super::Writer;
use crate::state::batch::Op;
use crate::state::entry::Body;
use crate::state::facts::{self, Fact};
use crate::state::meetings::{self, MET, Meetings, WHOLE};
use crate::state::snapshot::Snapshot;
use crate::state::vector::{KeyId, Place};
use crate::update::Composer;

/// With so many of one start's, its next takes them over. That only adds doubt.
const MEETINGS_FEW: usize = 8;

#[derive(Debug)]
pub struct Folders {
    /// The starts that this very folder has listed, and the running one.
    own: BTreeSet<IncarnationId>,
    /// Of other starts, how much has come since the last batch.
    unsigned: BTreeMap<IncarnationId, u64>,
    /// The signing key was brought in here, and no disk has been lost since. So the log has all that it signed.
    pub has_whole_key: bool,
}

impl Folders {
    /// The first so many of those `listed` were `copied` from another folder.
    pub fn new(start: IncarnationId, listed: &[IncarnationId], copied: usize) -> Folders {
        let goes_on = |&start: &IncarnationId| !Place { start, sequence: 1 }.opens_disk();
        let former = listed.iter().rposition(|&it| KeyId::of_stream(it) != KeyId::of_stream(start));
        let is_unbroken = |at: usize| listed[at + 1..].iter().chain([&start]).all(goes_on);
        Folders {
            has_whole_key: copied == 0 && former.is_some_and(is_unbroken),
            own: listed.iter().copied().skip(copied).chain([start]).collect(),
            unsigned: listed.iter().take(copied).map(|&it| (it, 0)).collect(),
        }
    }

    pub fn is_own(&self, start: IncarnationId) -> bool {
        self.own.contains(&start)
    }

    pub fn signed(&mut self) {
        self.unsigned.clear();
    }
}

impl Writer {
    /// Whether it was signed with this key in another folder. Format 8 says nothing of folders.
    pub(super) fn is_foreign(&self, branch: &Snapshot) -> bool {
        branch.key() == self.key_id()
            && !self.folders.is_own(branch.seal.place.start)
            && !branch.contribution.is_of_format_8()
    }

    pub(super) fn note_meeting(&mut self, branch: &Snapshot) {
        // A backup that stood in for this folder has signed only what it had of our starts.
        let Folders { own, unsigned, .. } = &mut self.folders;
        let met = Meetings::of(&[&branch.contribution]);
        let ended = met.starts().filter(|it| own.contains(it) && *it != self.start);
        unsigned.extend(ended.map(|it| (it, WHOLE)));
        if !self.is_foreign(branch) {
            return;
        }
        let (is_twin, Folders { own, unsigned, .. }) = (self.is_twin(branch), &mut self.folders);
        for start in
            facts::named(&[&branch.contribution]).into_keys().filter(|it| !own.contains(it))
        {
            // Twins would answer each other's batches without end.
            let sequence = if is_twin { 0 } else { branch.vector().reached(start) };
            let known = unsigned.entry(start).or_default();
            *known = sequence.max(*known);
        }
    }

    /// The places that the tip does not speak of.
    pub(super) fn unsigned_bounds(&self) -> Vec<Place> {
        if self.folders.unsigned.is_empty() {
            return Vec::new();
        }
        let signed = Meetings::of(&[&self.tip]);
        let places =
            self.folders.unsigned.iter().map(|(&start, &sequence)| Place { start, sequence });
        places.filter(|&it| it.key() == self.key_id() && !signed.reach(it)).collect()
    }

    /// False if there are none.
    pub(super) fn sign_bounds(&self, composer: &mut Composer) -> bool {
        let mut met = self.unsigned_bounds();
        if met.is_empty() {
            return false;
        }
        let earlier = self.tip.entries_of(MET).into_iter().zip(0..);
        let earlier = Vec::from_iter(earlier.filter(|it| it.0.place().start == self.start));
        if earlier.len() >= MEETINGS_FEW {
            composer.push(MET, Op::Prune(earlier.iter().map(|it| it.1).collect()));
            for (entry, _) in earlier {
                if let Body::Fact(fact) = entry.body
                    && let Fact::Horizon(old) = *fact
                {
                    met.extend(old.held);
                }
            }
        }
        met.sort_unstable();
        met = met.chunk_by(|a, b| a.start == b.start).map(|it| it[it.len() - 1]).collect();
        composer.note(MET, meetings::fact(met));
        true
    }
}
