//! Signing how much had come of the starts that ran in other folders (see `state::presumptions`).
//!
//! A backup takes writes before it has fetched what its original wrote since, and those must take effect in order. So
//! what comes while it catches up is presumed to be the earlier, unless the clocks deny that. Nothing later is.
//!
//! Its next start may still be catching up, and then speaks for it, if it can see when that one began. So the first
//! write after catching up signs that nothing more is to be presumed.

use std::collections::{BTreeMap, BTreeSet};

use tidewatch_fleet::{StartId, Timestamp};

use super::Writer;
use crate::replica::store::Store;
use crate::state::batch::Op;
use crate::state::entry::{Body, Entry};
use crate::state::facts::{self, Fact, STARTS};
use crate::state::presumptions::{self, MET, PRESUMED, Presumptions, SPOKEN_FOR};
use crate::state::snapshot::Snapshot;
use crate::state::vector::Place;
use crate::update::Composer;

/// With so many of one start's, its next takes them over. That only adds doubt.
const MEETINGS_FEW: usize = 8;

#[derive(Debug)]
pub struct Presuming {
    /// The starts that this very folder has listed, and the running one.
    own: BTreeSet<StartId>,
    /// Of other starts, how much has come since the last batch, and whether that is presumed to be the earlier.
    unsigned: BTreeMap<StartId, (u64, bool)>,
    /// The last write that is presumed so, by its own clock.
    latest: Timestamp,
    /// This start has written since it caught up.
    is_over: bool,
}

impl Presuming {
    /// The first so many of those `listed` were `copied` from another folder.
    pub fn new(start: StartId, listed: &[StartId], copied: usize) -> Presuming {
        Presuming {
            own: listed.iter().copied().skip(copied).chain([start]).collect(),
            unsigned: listed.iter().take(copied).map(|&it| (it, (0, true))).collect(),
            latest: Timestamp::default(),
            is_over: false,
        }
    }

    pub fn is_own(&self, start: StartId) -> bool {
        self.own.contains(&start)
    }

    pub fn signed(&mut self, has_caught_up: bool) {
        self.unsigned.clear();
        self.is_over |= has_caught_up;
    }
}

impl Writer {
    /// Whether it was signed with this key in another folder. Format 8 says nothing of folders.
    pub(super) fn is_foreign(&self, branch: &Snapshot) -> bool {
        branch.key() == self.key_id()
            && !self.presuming.own.contains(&branch.seal.place.start)
            && !branch.contribution.is_of_format_8()
    }

    pub(super) fn presume(&mut self, branch: &Snapshot, store: &Store) {
        if !self.is_foreign(branch) {
            return;
        }
        let (is_twin, Presuming { own, unsigned, latest, .. }) =
            (self.is_twin(branch), &mut self.presuming);
        let began_before = |it: Entry| {
            own.contains(&it.place().start)
                && !branch.vector().covers(it.place())
                && it.time < branch.contribution.time
        };
        let all = store.snapshots(Some(self.me)).map(|it| &it.contribution).chain([&self.tip]);
        let is_earlier =
            !self.has_caught_up && !all.flat_map(|it| it.entries_of(STARTS)).any(began_before);
        if is_earlier {
            *latest = branch.contribution.time.max(*latest);
        }
        for start in
            facts::named(&[&branch.contribution]).into_keys().filter(|it| !own.contains(it))
        {
            // Twins would answer each other's batches without end.
            let sequence = if is_twin { 0 } else { branch.vector().reached(start) };
            let known = unsigned.entry(start).or_insert((0, true));
            if sequence > known.0 {
                *known = (sequence, known.1 && is_earlier);
            }
        }
    }

    /// The places that the tip does not speak of: those that are presumed to be the earlier, and the rest.
    pub(super) fn unsigned_bounds(&self) -> [Vec<Place>; 2] {
        let [mut presumed, mut met] = [Vec::new(), Vec::new()];
        if !self.presuming.unsigned.is_empty() {
            let signed = Presumptions::of(&[&self.tip]);
            for (&start, &(sequence, is_earlier)) in &self.presuming.unsigned {
                let place = Place { start, sequence };
                if place.key() == self.key_id() && !signed.reach(place) {
                    let is_presumed = is_earlier && !signed.has_met(start);
                    if is_presumed { presumed.push(place) } else { met.push(place) }
                }
            }
        }
        [presumed, met]
    }

    /// False if there are none.
    pub(super) fn sign_bounds(&self, composer: &mut Composer) -> bool {
        let [mut presumed, mut met] = self.unsigned_bounds();
        if self.has_caught_up && !self.presuming.is_over {
            met.extend(Presumptions::of(&[&self.tip]).unmet().chain(presumed.iter().copied()));
            met.retain(|it| it.key() == self.key_id());
        }
        let has_any = !presumed.is_empty() || !met.is_empty();
        if !presumed.is_empty() {
            let mut spoken_for = BTreeMap::new();
            for it in self.tip.entries_of(STARTS) {
                let is_own = self.presuming.own.contains(&it.place().start);
                *spoken_for.entry(it.place().start).or_insert(is_own) &=
                    it.time >= self.presuming.latest;
            }
            let spoken_for = spoken_for.into_iter().filter(|it| it.1 && it.0 != self.start);
            presumed.extend(spoken_for.map(|(start, _)| Place { start, sequence: SPOKEN_FOR }));
            presumed.sort_unstable();
            composer.note(PRESUMED, presumptions::fact(presumed));
        }
        if !met.is_empty() {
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
            composer.note(MET, presumptions::fact(met));
        }
        has_any
    }
}
