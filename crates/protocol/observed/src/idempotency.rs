//! The writes that clients may send again, so that each applies once.
//!
//! A write's entry is logged just before its batch, and counts after a crash only if the batch
//! is there too. Entries are on this node's disk alone. So the batch also leaves a
//! [receipt](crate::state::facts) in its author's state, and a lost branch brings those back.
//!
//! Nothing is ever undone. A client that must not be applied twice sends a [`Ticket`] from before its first
//! try. A node that can't say what it has been sent since then refuses, as Kafka does an unknown producer.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Hash, IncarnationId, Timestamp};

use crate::state::facts::Request;
use crate::state::vector::{self, KeyId, Place};
use crate::update::Update;

/// Half an hour of ten writes a second. Each segment of the log opens with them all, in 0.7 MB.
pub const REMEMBERED_MAX: usize = 16_384;

/// Four times as many as a node can have tokens. Past that, what one has lost counts against all.
const FORGETFUL_MAX: usize = 1024;

/// Keyed writes are numbered within each start, so a number that a crash took is not given again.
const WRITES_OF_A_START: u64 = 1 << 40;

/// A client's name for a write.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct IdempotencyKey {
    client: Client,
    key: [u8; 12],
}

/// Two that share it only share their part of the memory.
type Client = [u8; 4];

/// In the place of a client, so that a [`Head`] keeps its layout: the first add that came with no ticket.
const UNTICKETED: Client = [0; 4];

impl IdempotencyKey {
    /// Two clients that choose the same key have named different writes.
    pub fn new(client: &str, key: &str) -> IdempotencyKey {
        let key = prefix(Hash::of("observed idempotency key", &(client, key)));
        IdempotencyKey { client: prefix(Hash::of("observed client", &client)), key }
    }

    /// Stands for a key of which only the receipt is known.
    fn behind(request: Request) -> IdempotencyKey {
        IdempotencyKey::new("", &(request as i64).to_string())
    }
}

/// A moment in one node's memory of keys.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket {
    memory: u64,
    number: u64,
}

impl Ticket {
    /// It changes whenever the node may have lost keys that it was sent: on a new or restored disk.
    pub fn memory(&self) -> u64 {
        self.memory
    }
}

impl fmt::Display for Ticket {
    fn fmt(&self, to: &mut fmt::Formatter) -> fmt::Result {
        write!(to, "{:016x}-{:x}", self.memory, self.number)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("that is no ticket; use one from the node's status, or from its answer to a write")]
pub struct BadTicket;

impl FromStr for Ticket {
    type Err = BadTicket;

    fn from_str(text: &str) -> Result<Ticket, BadTicket> {
        let (memory, number) = text.split_once('-').ok_or(BadTicket)?;
        let read = |it| u64::from_str_radix(it, 16).map_err(|_| BadTicket);
        Ok(Ticket { memory: read(memory)?, number: read(number)? })
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    key: IdempotencyKey,
    digest: [u8; 8],
    pub(crate) place: Place,
}

impl Entry {
    pub(crate) fn new(key: IdempotencyKey, updates: &[Update], place: Place) -> Entry {
        Entry { key, digest: prefix(Hash::of("observed updates", &updates)), place }
    }

    pub(crate) fn request(&self) -> Request {
        Request::from_le_bytes(prefix(Hash::of("observed request", &(self.key, self.digest))))
    }

    /// What format 8 left for it under a signing key.
    fn fingerprint(&self, under: KeyId) -> Request {
        let hash = Hash::of("observed fingerprint", &(self.key, self.digest, under));
        Request::from_le_bytes(prefix(hash))
    }

    pub(crate) fn is_of(&self, updates: &[Update]) -> bool {
        *self == Entry::new(self.key, updates, self.place)
    }
}

/// What the log keeps of a memory beside its entries.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Head {
    ticket: Ticket,
    /// The last on this disk.
    start: IncarnationId,
    /// When this member was last found to have had another disk.
    lost_at: Option<Timestamp>,
    /// The last number that each client has lost, and that any may have.
    forgotten: BTreeMap<Client, u64>,
    forgotten_of_all: u64,
}

impl Head {
    pub(crate) fn is_of_one_memory_with(&self, other: &Head) -> bool {
        self.ticket.memory == other.ticket.memory
    }
}

/// When it is full, the client with the most forgets its oldest. So none takes another's share.
#[derive(Debug)]
pub struct Memory {
    head: Head,
    /// The start that was listed last before this one, if it had this memory.
    listed: Option<IncarnationId>,
    /// Each with its number, or with zero if it is from before this memory began.
    entries: BTreeMap<IdempotencyKey, (Entry, u64)>,
    oldest_first: BTreeMap<Client, VecDeque<IdempotencyKey>>,
    taken: usize,
    pub is_new: bool,
}

impl Memory {
    /// It goes on from the last of the log's `heads` only if that memory had the start which was `listed` last
    /// beside the key. Otherwise another disk may have been used since. Later starts may have found no room to be listed.
    pub fn recover(
        (heads, listed): (&[Head], Option<IncarnationId>),
        entries: Vec<(Entry, u64)>,
        (start, random): (IncarnationId, u64),
    ) -> Memory {
        let lost_at = heads.last().and_then(|it| it.lost_at);
        let had_it = |last: &Head| {
            heads.iter().any(|it| Some(it.start) == listed && it.is_of_one_memory_with(last))
        };
        let head = heads.last().cloned().filter(had_it);
        let listed = listed.filter(|_| head.is_some());
        let is_new = head.is_none();
        let mut head = head.unwrap_or(Head {
            ticket: Ticket { memory: random, number: 0 },
            start,
            lost_at,
            forgotten: BTreeMap::new(),
            forgotten_of_all: 0,
        });
        head.start = vector::marked(start, is_new);
        head.ticket.number =
            (head.ticket.number / WRITES_OF_A_START + 1).saturating_mul(WRITES_OF_A_START);
        let (entries_by_key, oldest_first, taken) = Default::default();
        let mut memory =
            Memory { head, listed, entries: entries_by_key, oldest_first, taken, is_new };
        entries
            .into_iter()
            .for_each(|(it, number)| memory.keep(it, if is_new { 0 } else { number }));
        memory
    }

    pub fn head(&self) -> &Head {
        &self.head
    }

    /// What a new segment of the log must have.
    pub fn heads(&self) -> impl Iterator<Item = Head> {
        let starts = self.listed.into_iter().chain([self.head.start]);
        starts.map(|start| Head { start, ..self.head.clone() })
    }

    pub fn ticket(&self) -> Ticket {
        self.head.ticket
    }

    pub fn start(&self) -> IncarnationId {
        self.head.start
    }

    pub fn lost_at(&self) -> Option<Timestamp> {
        self.head.lost_at
    }

    pub fn note_loss(&mut self, time: Timestamp) {
        self.head.lost_at = Some(time);
    }

    /// About how many keyed writes it has taken itself.
    pub fn taken(&self) -> usize {
        self.taken
    }

    pub fn get(&self, key: IdempotencyKey) -> Option<Entry> {
        self.entries.get(&key).map(|it| it.0)
    }

    /// Whether it has every key that this one's client has sent since `ticket`.
    pub fn reaches(&self, ticket: Ticket, key: IdempotencyKey) -> bool {
        let Head { ticket: now, forgotten, forgotten_of_all, .. } = &self.head;
        let forgotten = forgotten.get(&key.client).unwrap_or(&0).max(forgotten_of_all);
        ticket.memory == now.memory && (*forgotten..=now.number).contains(&ticket.number)
    }

    /// For the last write, if it adds and had no ticket, and so may repeat one of a lost disk's. True for the first.
    pub fn note_unticketed(&mut self) -> bool {
        let Head { ticket, forgotten, .. } = &mut self.head;
        *forgotten.entry(UNTICKETED).or_insert(ticket.number) == ticket.number
    }

    pub fn has_taken_unticketed_adds(&self) -> bool {
        self.head.forgotten.contains_key(&UNTICKETED)
    }

    pub fn knows_any(&self, places: &BTreeSet<Place>) -> bool {
        self.entries.values().any(|it| places.contains(&it.0.place))
    }

    pub fn may_have_forgotten_a_repeat(&self) -> bool {
        let Head { forgotten, forgotten_of_all, .. } = &self.head;
        let lost = forgotten.iter().filter(|it| *it.0 != UNTICKETED).map(|it| it.1);
        forgotten.get(&UNTICKETED).is_some_and(|it| it <= lost.fold(forgotten_of_all, Ord::max))
    }

    /// Whether a lost branch has brought back this very write. `keys` are the member's.
    pub fn has_returned(&self, entry: &Entry, keys: impl Iterator<Item = KeyId>) -> bool {
        let mut names = [entry.request()].into_iter().chain(keys.map(|it| entry.fingerprint(it)));
        names.any(|it| self.entries.contains_key(&IdempotencyKey::behind(it)))
    }

    /// Takes in those of a branch's `receipts` whose batches have no entry, and gives their entries.
    pub fn learn(&mut self, receipts: &[(Request, Place)]) -> Vec<(Entry, u64)> {
        let known: BTreeSet<_> = self.entries.values().map(|it| it.0.place).collect();
        let lacking = receipts.iter().filter(|(_, place)| !known.contains(place));
        let lacking =
            lacking.map(|&(it, place)| Entry::new(IdempotencyKey::behind(it), &[], place));
        let lacking = Vec::from_iter(lacking.filter(|it| self.get(it.key).is_none()));
        lacking.into_iter().inspect(|&it| self.keep(it, 0)).map(|it| (it, 0)).collect()
    }

    /// Gives its number.
    pub fn insert(&mut self, entry: Entry) -> u64 {
        self.head.ticket.number += 1;
        self.keep(entry, self.head.ticket.number);
        self.head.ticket.number
    }

    fn keep(&mut self, entry: Entry, number: u64) {
        self.taken += usize::from(number > 0);
        if self.entries.insert(entry.key, (entry, number)).is_none() {
            self.oldest_first.entry(entry.key.client).or_default().push_back(entry.key);
        }
        if self.entries.len() > REMEMBERED_MAX
            && let Some(most) = self.oldest_first.values_mut().max_by_key(|keys| keys.len())
            && let Some((oldest, (_, lost))) =
                most.pop_front().and_then(|it| self.entries.remove_entry(&it))
        {
            let Head { forgotten, forgotten_of_all, .. } = &mut self.head;
            let has_room =
                forgotten.len() < FORGETFUL_MAX || forgotten.contains_key(&oldest.client);
            let last = if has_room {
                forgotten.entry(oldest.client).or_default()
            } else {
                forgotten_of_all
            };
            *last = lost.max(*last);
        }
    }

    pub fn entries(&self) -> Vec<(Entry, u64)> {
        self.oldest_first.values().flatten().map(|key| self.entries[key]).collect()
    }
}

fn prefix<const N: usize>(hash: Hash) -> [u8; N] {
    *hash.0.first_chunk().expect("a hash is 32 bytes")
}

#[cfg(test)]
mod tests {
    use super::*;

    const PLACE: Place = Place { start: IncarnationId(0), sequence: 1 };

    #[test]
    fn a_busy_client_loses_only_its_own_keys_and_tickets() {
        let mut memory = Memory::recover((&[], None), Vec::new(), (IncarnationId(0), 7));
        let (modest, busy) =
            (IdempotencyKey::new("plant", "1"), IdempotencyKey::new("bridge", "0"));
        let first = memory.ticket();
        memory.insert(Entry::new(modest, &[], PLACE));
        memory.insert(Entry::new(busy, &[], PLACE));
        let second = memory.ticket();
        for key in (1..REMEMBERED_MAX).map(|it| IdempotencyKey::new("bridge", &it.to_string())) {
            memory.insert(Entry::new(key, &[], PLACE));
        }
        assert_eq!([modest, busy].map(|key| memory.get(key).is_some()), [true, false]);
        assert_eq!([modest, busy].map(|key| memory.reaches(first, key)), [true, false]);
        assert!(memory.reaches(second, busy));
        assert_eq!(memory.entries().len(), REMEMBERED_MAX);
    }

    #[test]
    fn a_ticket_outlasts_a_restart_but_not_another_disk() {
        let key = IdempotencyKey::new("plant", "1");
        let memory = Memory::recover((&[], None), Vec::new(), (IncarnationId(5), 7));
        let ticket: Ticket = memory.ticket().to_string().parse().unwrap();
        let after = |listed| {
            let head = [memory.head().clone()];
            Memory::recover((&head, Some(listed)), Vec::new(), (IncarnationId(3), 8))
                .reaches(ticket, key)
        };
        assert_eq!([memory.start(), IncarnationId(2)].map(after), [true, false]);
    }
}
