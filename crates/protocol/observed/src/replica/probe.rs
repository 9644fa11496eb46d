//! Anti-entropy: finding what the pushes missed, for 300 bytes when they missed nothing.
//!
//! Two nodes under load never hold quite the same, so comparing everything would always differ.
//! But an author whose runs are being pushed shows its own gaps, at its next run. So a probe
//! compares exact snapshots only for the *quiet* authors, among whom are the dead and the withheld.
//! For the others it compares just which streams they have, which finds a branch left by a lost
//! disk. A retired key's branch has no next run, so it is compared exactly, however busy its successor
//! is. Each probe has a fresh salt, so a collision of its short fingerprints does not recur.
//!
//! A forker could push a branch to each of two neighbours, and never fall quiet. So with each probe
//! goes the seal of one author that is not quiet, or else one that a patch has replaced.

use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use tidewatch_fleet::{MemberId, MemberSet, Now, Roster};
use tidewatch_mesh::{Class, RELAY_BITS_S};

use super::Replica;
use super::message::{Claimed, Message, Probe, Request, Standing};
use super::outbox::{Outbox, PACKET_BYTES};
use super::readiness::Haste;
use super::store::Store;
use crate::state::snapshot::{Mark, Seal};
use crate::state::vector::KeyId;

/// Authors to a fingerprint. One that differs costs the marks of all of them.
const GROUP: usize = 8;
/// Answers to probes take at most one part in so many of the downlink.
const ANSWERS_ONE_IN: u32 = 16;
/// A node that has started may need two answers of every neighbour, so with more than these it asks
/// one in every turn.
const FEW_NEIGHBOURS: usize = 8;
/// Every read is `incomplete` until the neighbours that were silent at the start answer. So they get one probe in so many.
const UNHEARD_ONE_IN: u32 = 3;
/// While pushes are queued, probes are so many times further apart at most.
const FULL_WAITS: u32 = 4;
/// A node whose few neighbours all have narrow uplinks asks each no more often than this. Dozens
/// may hang on one such neighbour, whose answers would leave it no room for anything else.
const NARROW_EVERY: Duration = Duration::from_secs(3);
/// Except just after a start, when reads wait for those answers.
const STARTING: Duration = Duration::from_secs(30);

impl Replica {
    /// A probe is never sent again. The next goes to another neighbour anyway.
    pub(super) fn probe(&mut self, now: Now, outbox: &mut Outbox) {
        let (unprobed, haste) =
            self.readiness.to_probe(&outbox.routes.neighbours.difference(&self.probed));
        let (answer, soonest) =
            (self.cadence.time_for(self.answer_bytes), self.cadence.round_trip / 2);
        let has_many = outbox.routes.neighbours.len() > FEW_NEIGHBOURS;
        let wait = match haste {
            Haste::Urgent => soonest,
            Haste::Soon if has_many => answer * ANSWERS_ONE_IN / 4,
            Haste::Soon => soonest.max(answer * ANSWERS_ONE_IN / 4),
            Haste::None if self.tiers.has_interests() => {
                (self.cadence.settle + self.cadence.release).max(answer * ANSWERS_ONE_IN)
            }
            Haste::None => self.cadence.settle.max(answer * ANSWERS_ONE_IN),
        };
        // Pushes that fill the uplink may be of updates that are on no other disk.
        let is_full = outbox.routes.link.queued_bytes[Class::Observed as usize] > PACKET_BYTES / 2;
        let wait = if is_full && self.readiness.has_caught_up() { wait * FULL_WAITS } else { wait };
        let is_sparing = outbox.routes.wide_uplinks.is_empty() && now.uptime > STARTING;
        let spared = NARROW_EVERY.checked_div(outbox.routes.neighbours.len() as u32);
        let wait = wait.max(spared.filter(|_| is_sparing).unwrap_or_default());
        if now.uptime < self.probed_at + wait {
            return;
        }
        let unheard = &self.readiness.unheard;
        let among = match unprobed.is_empty() {
            false => &unprobed,
            true if !unheard.is_empty() && self.rng.random_ratio(1, UNHEARD_ONE_IN) => unheard,
            true => &outbox.routes.neighbours,
        };
        let free = among.iter().filter(|&peer| outbox.may_send(peer, Class::Observed));
        let Some(peer) = free.choose(&mut self.rng) else { return };
        let (salt, members) = (self.rng.random::<u64>(), self.roster.members.len());
        let authors = (0..members as u16).map(MemberId);
        let quiet: MemberSet = authors.filter(|&author| self.is_quiet(now, author)).collect();
        let lined_up = line_up(&quiet, members);
        let fingerprints = lined_up
            .chunks(GROUP)
            .map(|it| fingerprint(salt, &quiet, it, (&self.roster, &self.store)))
            .collect();
        let busy = lined_up[quiet.len()..].iter().flat_map(|&author| {
            self.store.holding(author).branches().iter().map(move |it| (author, it.seal))
        });
        let busy = Vec::from_iter(busy);
        let draw = |count: usize| (salt as usize).checked_rem(count);
        let overtaken = &mut self.skipped.overtaken;
        let old = draw(overtaken.len()).filter(|_| salt >> 63 == 0);
        let old = old.and_then(|at| overtaken.keys().nth(at).copied());
        let old = old.and_then(|author| overtaken.remove_entry(&author));
        if let Some(seal) = old.or(draw(busy.len()).map(|at| busy[at])) {
            outbox.send(peer, Class::Observed, &Message::Skipped(vec![seal]));
        }
        let wants_seals = self.readiness.wants_seals();
        let probe = Request::Probe(Probe { salt, quiet, fingerprints, wants_seals });
        outbox.send(peer, Class::Observed, &Message::Request(probe));
        self.probed.insert(peer);
        self.probed_at = now.uptime;
    }

    /// Shows each neighbour that has probed the seal of one author that is being pushed here, and not there. If that
    /// is further along another side of a fork, it asks for nothing. It goes ahead of pushes, which may leave no room
    /// for the answer itself. A thin link is spared it.
    pub(super) fn show_unpushed(&mut self, now: Duration, outbox: &mut Outbox) {
        for (peer, (quiet, salt)) in std::mem::take(&mut self.quiet_at) {
            let is_pushed = |&it: &MemberId| {
                it != peer
                    && !self.subscribers.takes(peer, it)
                    && self.feeds.pushed_at(it).is_some_and(|at| now < at + self.cadence.quiet)
            };
            let pushed = quiet.iter().filter(is_pushed);
            let branches = Vec::from_iter(pushed.flat_map(|it| self.store.holding(it).branches()));
            if let Some(at) = (salt as usize).checked_rem(branches.len())
                && outbox.routes.ready.contains(peer)
                && outbox.routes.down_bits_s(peer) >= RELAY_BITS_S
            {
                let seal = (branches[at].author, branches[at].seal);
                outbox.send(peer, Class::Observed, &Message::Skipped(vec![seal]));
            }
        }
    }

    pub(super) fn take_differences(
        &mut self,
        now: Now,
        peer: MemberId,
        (claimed, standing): (Vec<Claimed>, Standing),
        bytes: usize,
    ) {
        if !self.probed.remove(peer) {
            return;
        }
        // A liar's bloated answer should not stop the next probe for long.
        let members = self.roster.members.len();
        self.answer_bytes = bytes.min(members * 2 * size_of::<Mark>());
        if self.readiness.wants_seals() {
            // A seal follows for each claim, and is five times as long.
            self.answer_bytes += claimed.len().min(members) * size_of::<Seal>();
            self.awaited.witnesses.insert(peer);
        }
        self.readiness.heard(now.uptime, (peer, standing), &claimed, &self.store);
        for claimed in claimed {
            if !self.is_on_its_way(now, &claimed) {
                self.note_claim(claimed, peer, Some(now.uptime));
            }
        }
    }

    /// It has not been pushed lately, or what was pushed was old: it is being delayed, or has a slow
    /// clock.
    pub(super) fn is_quiet(&self, now: Now, author: MemberId) -> bool {
        if self.tiers.periodic.contains(author) {
            return self.is_overdue(now, author);
        }
        let held = || {
            let dates = || self.store.snapshots(Some(author)).map(|it| it.contribution.time);
            Some((self.feeds.pushed_at(author)?, dates().max()?))
        };
        self.backlog.last_push(author).or_else(held).is_none_or(|it| self.cadence.is_old(now, it))
    }

    /// Whether all that is claimed is only further along streams that are still being pushed to us.
    fn is_on_its_way(&self, now: Now, (author, marks): &Claimed) -> bool {
        let held = self.store.holding(*author).marks();
        let is_further = |theirs: &Mark| {
            held.iter().any(|ours| {
                ours == theirs
                    || ours.place.start == theirs.place.start
                        && ours.place < theirs.place
                        && !is_retired(&self.roster, *author, theirs)
            })
        };
        marks.iter().all(is_further) && !self.is_quiet(now, *author)
    }
}

pub fn differences(
    probe: &Probe,
    asker: MemberId,
    held @ (roster, store): (&Roster, &Store),
) -> Vec<Claimed> {
    let lined_up = line_up(&probe.quiet, roster.members.len());
    let groups = lined_up.chunks(GROUP).zip(&probe.fingerprints);
    let mut authors: MemberSet = groups
        .filter(|(group, theirs)| fingerprint(probe.salt, &probe.quiet, group, held) != **theirs)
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

fn is_retired(roster: &Roster, author: MemberId, mark: &Mark) -> bool {
    let former = roster.get(author).into_iter().flat_map(|it| &it.former_keys);
    former.map(KeyId::of).any(|it| it == mark.place.key())
}

fn fingerprint(
    salt: u64,
    quiet: &MemberSet,
    group: &[MemberId],
    (roster, store): (&Roster, &Store),
) -> [u8; 4] {
    let mut bytes = Vec::with_capacity(8 + GROUP * 17);
    bytes.extend(salt.to_le_bytes());
    for &author in group {
        let marks = store.claimed(author);
        bytes.push(marks.len() as u8);
        for mark in marks {
            if quiet.contains(author) || is_retired(roster, author, mark) {
                bytes.extend(mark.tag);
            } else {
                bytes.extend(mark.place.start.0.to_le_bytes());
            }
        }
    }
    *blake3::hash(&bytes).as_bytes().first_chunk().expect("a hash is 32 bytes")
}
