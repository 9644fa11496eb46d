//! Taking back the history that a disk gave up for want of room.
//!
//! An author whose disk is short gives up its own history, because keepers have it. Most queries go to the author,
//! so it *recalls* that history when room returns, from any neighbour that has it. The author noted each parcel's
//! label as it went, so no neighbour need be believed.

use std::collections::{BTreeMap, VecDeque};
use std::mem;
use std::time::Duration;

use tidewatch_fleet::{Hash, MemberId, MemberSet};
use tidewatch_mesh::Class;

use super::copies::{Label, PART_BYTES_MAX, Part};
use super::errands::Errand;
use super::message::Message;
use super::outbox::Outbox;

/// A parcel, by its author and its label.
pub type Missed = (MemberId, Label);

/// What one request brings.
pub const LENT_BYTES: usize = 4 * PART_BYTES_MAX;
const LIST_EVERY: Duration = Duration::from_secs(15);
/// For each part. A neighbour on an earlier release never answers.
const PATIENCE: Duration = Duration::from_secs(30);
/// After no neighbour had it. That doubles each time, up to six hours or so.
const RETRY_AFTER: Duration = Duration::from_secs(10);
const DOUBLINGS_MAX: u32 = 11;
/// Lending takes no more than this part of the disk's time, and no slow read puts off the next for longer.
const LENDING_ONE_IN: u32 = 4;
const LENDING_REST_MAX: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub struct Recall {
    wanted: VecDeque<Missed>,
    fetch: Option<Fetch>,
    fetched: Option<(Missed, Vec<u8>)>,
    /// By content, how often it was asked for in vain, and when to try again.
    failures: BTreeMap<Hash, (u32, Duration)>,
    is_busy: bool,
    list_at: Duration,
    /// Each neighbour's last request, in their turns.
    asked: VecDeque<(MemberId, Missed, u64)>,
    lending: Option<(MemberId, Missed, u64, Duration)>,
    lend_at: Duration,
    unsent: BTreeMap<MemberId, VecDeque<Part>>,
}

#[derive(Debug)]
struct Fetch {
    missed: Missed,
    bytes: Vec<u8>,
    tried: MemberSet,
    /// Who is asked, and when it last gave something.
    lender: Option<(MemberId, Duration)>,
    asked_through: usize,
}

impl Recall {
    pub fn errands(&mut self, now: Duration) -> impl Iterator<Item = Errand> + use<> {
        let is_idle = self.fetch.is_none() && self.wanted.is_empty() && now >= self.list_at;
        let own = match self.fetched.take_if(|_| !self.is_busy) {
            Some((missed, bytes)) => Some(Errand::Restore(missed, bytes)),
            None => (is_idle && !self.is_busy).then_some(Errand::ListMissed),
        };
        self.is_busy |= own.is_some();
        let next = self.asked.pop_front_if(|_| self.lending.is_none() && now >= self.lend_at);
        let lend = next.map(|(peer, missed, offset)| {
            self.lending = Some((peer, missed, offset, now));
            Errand::Lend(missed, offset)
        });
        own.into_iter().chain(lend)
    }

    pub fn listed(&mut self, now: Duration, mut missed: Vec<Missed>) {
        self.failures.retain(|content, _| missed.iter().any(|it| it.1.content == *content));
        missed.retain(|it| self.failures.get(&it.1.content).is_none_or(|it| now >= it.1));
        (self.wanted, self.is_busy, self.list_at) = (missed.into(), false, now + LIST_EVERY);
    }

    pub fn restored(&mut self) {
        self.is_busy = false;
    }

    pub fn take_request(&mut self, peer: MemberId, missed: Missed, offset: u64) {
        self.asked.retain(|it| it.0 != peer);
        self.asked.push_back((peer, missed, offset));
    }

    pub fn lent(&mut self, now: Duration, bytes: Vec<u8>) {
        let Some((peer, (_, label), offset, since)) = self.lending.take() else { return };
        self.lend_at = now + (now.saturating_sub(since) * LENDING_ONE_IN).min(LENDING_REST_MAX);
        let pieces = bytes.chunks(PART_BYTES_MAX).chain(bytes.is_empty().then_some(&[][..]));
        let parts = pieces.zip(0..).map(|(bytes, at): (_, u64)| Part {
            label,
            offset: offset + at * PART_BYTES_MAX as u64,
            bytes: bytes.into(),
        });
        self.unsent.insert(peer, parts.collect());
    }

    /// Anything but the next whole part ends that lender's turn, so a liar can't dribble.
    pub fn take_part(&mut self, now: Duration, peer: MemberId, part: Part) {
        let is_awaited = |it: &&mut Fetch| {
            it.missed.1 == part.label && it.lender.is_some_and(|lender| lender.0 == peer)
        };
        let Some(fetch) = self.fetch.as_mut().filter(is_awaited) else { return };
        let (held, size) = (fetch.bytes.len(), part.label.bytes as usize);
        let fits =
            part.offset == held as u64 && part.bytes.len() == PART_BYTES_MAX.min(size - held);
        fetch.bytes.extend(part.bytes);
        fetch.lender = (fits && fetch.bytes.len() < size).then_some((peer, now));
        if fetch.lender.is_none() && Hash::of_bytes(&fetch.bytes) == part.label.content {
            self.fetched = Some((fetch.missed, mem::take(&mut fetch.bytes)));
            self.fetch = None;
        }
    }

    pub fn forget(&mut self, peer: MemberId) {
        self.asked.retain(|it| it.0 != peer);
        self.unsent.remove(&peer);
        self.fetch.iter_mut().for_each(|it| _ = it.lender.take_if(|it| it.0 == peer));
    }

    pub fn send(&mut self, now: Duration, outbox: &mut Outbox) {
        self.unsent.retain(|&peer, parts| {
            while let Some(part) = parts.pop_front_if(|_| outbox.may_send(peer, Class::History)) {
                outbox.send(peer, Class::History, &Message::Lent(part));
            }
            !parts.is_empty()
        });
        if self.fetch.is_none() && self.fetched.is_none() && !outbox.routes.ready.is_empty() {
            let (bytes, tried, lender, asked_through) = Default::default();
            let next = self.wanted.pop_front();
            self.fetch = next.map(|missed| Fetch { missed, bytes, tried, lender, asked_through });
        }
        let Some(fetch) = &mut self.fetch else { return };
        if fetch.lender.is_none_or(|(_, heard_at)| now > heard_at + PATIENCE) {
            let untried = outbox.routes.ready.difference(&fetch.tried);
            // Vessels pay by the byte, and have narrow uplinks.
            let next = untried.iter().min_by_key(|&it| !outbox.routes.wide_uplinks.contains(it));
            fetch.tried.extend(next);
            (fetch.lender, fetch.asked_through) = (next.map(|it| (it, now)), 0);
            fetch.bytes.clear();
        }
        let held = fetch.bytes.len();
        match fetch.lender {
            Some((peer, _)) if held >= fetch.asked_through => {
                outbox.send(peer, Class::Observed, &Message::Recall(fetch.missed, held as u64));
                fetch.asked_through = held + LENT_BYTES;
            }
            Some(_) => {}
            None => {
                let (tries, at) = self.failures.entry(fetch.missed.1.content).or_default();
                (*tries, *at) = (DOUBLINGS_MAX.min(*tries + 1), now + RETRY_AFTER * (1 << *tries));
                self.fetch = None;
            }
        }
    }
}
