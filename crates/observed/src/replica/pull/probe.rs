//! Anti-entropy: finding what the pushes missed, for 300 bytes when they missed nothing.
//!
//! Two nodes under load never hold quite the same, so comparing everything would always differ.
//! But an author whose runs are being pushed shows its own gaps, at its next run. So a probe
//! compares exact editions only for the *quiet* authors, among whom are the dead and the withheld.
//! For the others it compares just which streams they have, which finds a branch left by a lost
//! disk. Each probe has a fresh salt, so a collision of its short fingerprints does not recur.

use std::time::Duration;

use tidewatch_fleet::{MemberId, MemberSet, Now};

use crate::replica::cadence::Cadence;
use crate::replica::message::{Claimed, Probe};
use crate::replica::push::ration::Ration;
use crate::replica::store::Store;

/// Authors to a fingerprint. One that differs costs the marks of all of them.
const GROUP: usize = 8;
/// An author heard this much later than it spoke is being delayed, or has a slow clock.
const DELAY_MAX: Duration = Duration::from_secs(10);

pub fn probe(
    now: Now,
    salt: u64,
    members: usize,
    cadence: &Cadence,
    ration: &Ration,
    store: &Store,
) -> Probe {
    let authors = (0..members as u16).map(MemberId);
    let quiet = authors.filter(|&author| is_quiet(now, author, cadence, ration, store)).collect();
    let lined_up = line_up(&quiet, members);
    let fingerprints =
        lined_up.chunks(GROUP).map(|group| fingerprint(salt, &quiet, group, store)).collect();
    Probe { salt, quiet, fingerprints }
}

pub fn is_quiet(
    now: Now,
    author: MemberId,
    cadence: &Cadence,
    ration: &Ration,
    store: &Store,
) -> bool {
    let newest = store.holding(author).branches().iter().map(|it| it.contribution.time).max();
    !ration.was_pushed_within(now.uptime, author, cadence.quiet)
        || newest.is_none_or(|time| now.wall.since(time) > cadence.quiet + DELAY_MAX)
}

pub fn differences(probe: &Probe, asker: MemberId, members: usize, store: &Store) -> Vec<Claimed> {
    let lined_up = line_up(&probe.quiet, members);
    let groups = lined_up.chunks(GROUP).zip(&probe.fingerprints);
    let mut authors: MemberSet = groups
        .filter(|(group, theirs)| fingerprint(probe.salt, &probe.quiet, group, store) != **theirs)
        .flat_map(|(group, _)| group.iter().copied())
        .collect();
    authors.insert(asker);
    let held = authors.iter().filter(|&author| !store.claimed(author).is_empty());
    held.map(|author| (author, store.claimed(author).to_vec())).collect()
}

/// It is nearly always the quiet that differ, so they share their groups with each other.
fn line_up(quiet: &MemberSet, members: usize) -> Vec<MemberId> {
    let mut authors: Vec<_> = (0..members as u16).map(MemberId).collect();
    authors.sort_by_key(|&author| !quiet.contains(author));
    authors
}

fn fingerprint(salt: u64, quiet: &MemberSet, group: &[MemberId], store: &Store) -> [u8; 4] {
    let mut bytes = Vec::with_capacity(8 + GROUP * 17);
    bytes.extend(salt.to_le_bytes());
    for &author in group {
        let marks = store.claimed(author);
        bytes.push(marks.len() as u8);
        for mark in marks {
            if quiet.contains(author) {
                bytes.extend(mark.tag);
            } else {
                bytes.extend(mark.place.start.0.to_le_bytes());
            }
        }
    }
    *blake3::hash(&bytes).as_bytes().first_chunk().expect("a hash is 32 bytes")
}
