//! The one verdict on a node's disk, which its votes, roll-call messages and proposals all go by.
//!
//! "I never did that" holds only for a stretch that this disk can show it has witnessed. The log's own
//! file shows a copy or damage. It can't show that the node ran on another disk meanwhile, as when a
//! volume fails to mount. So each disk that takes another's place draws a name, and the node's folder
//! notes which one last ran, and which last voted.
//!
//! A false alarm is dear, since a disk that is not trusted never calls the roll: at a third of the weight
//! it halts the fleet. So a member's first disk needs no name and no note, a missing note is held
//! against no disk, and a stand-in that never voted costs the true disk no vote.

use serde::{Deserialize, Serialize};

use crate::Record;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    /// It has all that this member has done.
    #[default]
    Same,
    /// It has all that this key has voted, but the member has run without it: under a former key, or
    /// on a stand-in. It knows no earlier word or request, and is `Same` once it has been live.
    Successor,
    /// A copy of a disk that had never been used. It may help a fleet to begin. Once that has begun
    /// without it, the original may have taken part, and this is `Unknown`.
    UnusedCopy,
    /// It is empty, old or damaged. It is `Same` once a nonce has cleared it.
    Unknown,
}

/// A member's first disk in a fleet has the default.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskId(u64);

/// What the node's folder notes, outside `data/`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastDisks {
    ran: DiskId,
    voted: DiskId,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Provenance {
    id: DiskId,
    pub(crate) verdict: Verdict,
}

/// What a start finds, beside the log's records.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Findings {
    /// The log is missing, damaged or a copy.
    pub is_suspect: bool,
    /// It is whole, but can't show that it is the file that was written.
    pub is_whole_copy: bool,
    pub has_former_key: bool,
    /// The log was begun under one, and yet this folder has never run.
    pub is_an_old_machines: bool,
    pub last: Option<LastDisks>,
}

impl Provenance {
    /// `drawn` is random, and names the disk if it takes another's place.
    pub(crate) fn judge(records: &[Record], found: Findings, drawn: u64) -> Provenance {
        let (mut saved, mut was_suspect) = (Provenance::default(), false);
        for record in records {
            match *record {
                Record::Provenance(it) => saved = it,
                Record::Fences { is_suspect, .. } => was_suspect = is_suspect,
                _ => {}
            }
        }
        // What a survivor of a refounding begins with lies between two of these.
        let is_unused = matches!(records, [.., Record::Opening { .. }]);
        let is_unused_copy = is_unused && found.is_whole_copy;
        let stands_for_first = is_unused_copy || saved.verdict == Verdict::UnusedCopy;
        let was_outvoted = found.last.is_some_and(|it| it.voted != saved.id);
        let was_away = found.last.is_some_and(|it| it.ran != saved.id || is_unused_copy);
        let is_a_new_machines = is_unused && records.len() == 1 && found.has_former_key;
        let has_gap = was_away || is_a_new_machines || found.is_an_old_machines;
        let is_lost = was_suspect || was_outvoted || found.is_suspect && !is_unused_copy;
        let verdict = match (stands_for_first, has_gap) {
            _ if is_lost => Verdict::Unknown,
            (true, true) => Verdict::Unknown,
            (true, false) => Verdict::UnusedCopy,
            (false, false) if saved.verdict != Verdict::Successor => Verdict::Same,
            (false, _) => Verdict::Successor,
        };
        let is_another = found.is_suspect || is_unused_copy || is_a_new_machines || was_outvoted;
        Provenance { id: if is_another { DiskId(drawn) } else { saved.id }, verdict }
    }

    /// The original of an old disk may have moved to that fleet already, and run there.
    pub(crate) fn in_a_new_fleet(&self) -> Provenance {
        match self.verdict {
            Verdict::Same | Verdict::Successor => Provenance::default(),
            Verdict::UnusedCopy | Verdict::Unknown => {
                Provenance { verdict: Verdict::UnusedCopy, ..*self }
            }
        }
    }

    /// What the folder should note, given what it did. For an unused copy any note tells of another disk.
    pub(crate) fn noted(&self, last: Option<LastDisks>, may_vote: bool) -> Option<LastDisks> {
        let voted = if may_vote { self.id } else { last.unwrap_or_default().voted };
        (self.verdict != Verdict::UnusedCopy).then_some(LastDisks { ran: self.id, voted })
    }
}

#[cfg(test)]
mod tests {
    use tidewatch_fleet::{Hash, trial};
    use tidewatch_order::Fences;

    use super::*;

    const COPY: Findings = Findings {
        is_suspect: true,
        is_whole_copy: true,
        has_former_key: false,
        is_an_old_machines: false,
        last: None,
    };

    fn unused() -> Vec<Record> {
        vec![Record::opening(Hash::ZERO, trial::member_key(0).public())]
    }

    fn used(by: Provenance) -> Vec<Record> {
        let (fences, is_suspect) = (Fences::default(), by.verdict == Verdict::Unknown);
        [unused(), vec![Record::Fences { fences, is_suspect }, Record::Provenance(by)]].concat()
    }

    fn verdict(records: &[Record], last: Option<LastDisks>) -> Verdict {
        Provenance::judge(records, Findings { last, ..Findings::default() }, 9).verdict
    }

    fn stand_in() -> Provenance {
        Provenance::judge(&[], Findings { is_whole_copy: false, ..COPY }, 7)
    }

    #[test]
    fn a_power_cut_before_or_after_any_note_is_held_against_no_disk() {
        for disk in [Provenance::default(), Provenance { verdict: Verdict::Same, ..stand_in() }] {
            let voted = disk.noted(None, true);
            for last in [None, voted, disk.noted(voted, false)] {
                assert_eq!(verdict(&used(disk), last), Verdict::Same);
            }
        }
        assert_eq!(verdict(&unused(), None), Verdict::Same);
    }

    #[test]
    fn a_disk_that_comes_back_keeps_its_vote_only_if_its_stand_in_never_had_one() {
        let (first, stand_in) = (Provenance::default(), stand_in());
        assert_eq!(stand_in.verdict, Verdict::Unknown);
        for (records, before) in [(unused(), None), (used(first), first.noted(None, true))] {
            assert_eq!(verdict(&records, stand_in.noted(before, false)), Verdict::Successor);
            assert_eq!(verdict(&records, stand_in.noted(before, true)), Verdict::Unknown);
        }
    }

    #[test]
    fn a_doubt_outlasts_a_restart() {
        for doubt in [Verdict::Successor, Verdict::UnusedCopy, Verdict::Unknown] {
            let id = if doubt == Verdict::Successor { DiskId::default() } else { DiskId(7) };
            let disk = Provenance { id, verdict: doubt };
            assert_eq!(verdict(&used(disk), disk.noted(None, false)), doubt);
        }
    }

    #[test]
    fn a_copy_is_spared_only_if_nothing_shows_that_its_member_has_run() {
        let judge = |records: &[Record], found| Provenance::judge(records, found, 9).verdict;
        assert_eq!(judge(&unused(), COPY), Verdict::UnusedCopy);
        let last = Provenance::default().noted(None, false);
        assert_eq!(judge(&unused(), Findings { last, ..COPY }), Verdict::Unknown);
        assert_eq!(judge(&unused(), Findings { has_former_key: true, ..COPY }), Verdict::Unknown);
        assert_eq!(judge(&unused(), Findings { is_whole_copy: false, ..COPY }), Verdict::Unknown);
        assert_eq!(judge(&used(Provenance::default()), COPY), Verdict::Unknown);
    }

    #[test]
    fn the_old_machines_volume_does_not_pass_for_the_new_ones() {
        let found = Findings { has_former_key: true, ..Findings::default() };
        let voted = Provenance::judge(&unused(), found, 7).noted(None, true);
        for (last, verdict) in [(None, Verdict::Successor), (voted, Verdict::Unknown)] {
            let found = Findings { is_an_old_machines: true, last, ..found };
            assert_eq!(Provenance::judge(&used(Provenance::default()), found, 9).verdict, verdict);
        }
    }

    #[test]
    fn an_old_disk_is_no_first_disk_of_a_new_fleet() {
        for (old, new) in
            [(Provenance::default(), Verdict::Same), (stand_in(), Verdict::UnusedCopy)]
        {
            let first =
                [unused(), vec![Record::Provenance(old.in_a_new_fleet())], unused()].concat();
            assert_eq!(verdict(&first, None), new);
        }
    }

    #[test]
    fn a_new_machine_under_an_old_name_is_a_successor() {
        let found = Findings { has_former_key: true, ..Findings::default() };
        assert_eq!(Provenance::judge(&unused(), found, 9).verdict, Verdict::Successor);
        let rotated = used(Provenance::default());
        assert_eq!(Provenance::judge(&rotated, found, 9).verdict, Verdict::Same);
    }
}
