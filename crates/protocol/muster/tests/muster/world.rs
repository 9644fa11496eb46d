//! A fleet in outline, which knows the true time of everything. Its nodes draft, save, delete and count by the real rules.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, LazyLock};

use tidewatch_fleet::{Hash, Timestamp, trial};
use tidewatch_ledger::trial::{declared, person, register};
use tidewatch_ledger::{
    Declaration, Declared, KeyState, Place, ROLL_CALLS_NAMED_MAX, Register, Says, Topic, canonical,
};
use tidewatch_muster::{
    ACKNOWLEDGEMENTS_BYTES_MAX, Event, Known, LockOn, Mark, NoRoom, Note, RollCalls, Row, Saved,
    Seen, Sent, Shelf, Short, Source, Step, Trails, Work,
};

pub const NODES: usize = 4;
pub const PEOPLE: usize = 4;
pub const MINUTE: i64 = 60_000;

/// For each way of dealing the people out to the crews C0 and C1, with a bit for each person.
static REGISTERS: LazyLock<Vec<Register>> = LazyLock::new(|| {
    let with_crews = |crews: usize| {
        let mut rows = register(2, 2, PEOPLE);
        for (index, it) in rows.people.iter_mut().enumerate() {
            it.crew = Some(format!("C{}", crews >> index & 1));
        }
        Register::default().amended(&rows, &trial::genesis(&[1; 4]).roster()).unwrap()
    };
    (0..1 << PEOPLE).map(with_crews).collect()
});

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Decided {
    /// A person and a turbine.
    LockOn(usize, usize),
    LockOff(usize, usize),
    /// A crew and a turbine.
    Dispatch(usize, usize),
    Clear(usize),
    ChangeCrew(usize),
    EndKey(usize),
    Other,
}

pub struct Entry {
    pub decided: Decided,
    pub true_time: u64,
    pub agreed_time: Timestamp,
}

pub struct Signed {
    pub declared: Declared,
    pub note: Option<Note>,
    pub node: usize,
    pub key: usize,
    /// The signer can have seen people no earlier than this.
    pub drafted: u64,
    /// Nobody else can have known of it before this.
    pub saved: u64,
}

/// Observed state holds the indexes of declarations.
#[derive(Default, Clone)]
pub struct Node {
    pub received: BTreeSet<usize>,
    pub deleted: BTreeSet<usize>,
    pub closed: BTreeSet<usize>,
    pub position: usize,
    /// Its archive lacks the entries up to here.
    pub unread: usize,
    pub clock: i64,
    pub start: u64,
    /// It runs release 0.4.0.
    pub is_old: bool,
}

#[derive(Default)]
pub struct World {
    pub true_time: u64,
    pub fleet: u64,
    /// In milliseconds. The stewards can set it.
    pub fleet_time: i64,
    pub order: Vec<Entry>,
    pub signed: Vec<Signed>,
    pub nodes: [Node; NODES],
    pub deletes: bool,
    /// Sightings are so large that a few crowd a node.
    pub is_crowded: bool,
}

/// What a node shows of one person.
#[derive(Debug, PartialEq)]
pub struct Shown {
    /// Null unless a roll call is open.
    pub accounted: Option<bool>,
    pub place: String,
    pub rivals: Vec<String>,
}

fn place_of(source: &Source) -> String {
    match source {
        Source::Sighting(it) => match it.place() {
            Place::Turbine(name) | Place::Member(name) => name.clone(),
            Place::Ashore => "ashore".into(),
            Place::Unknown => "unknown".into(),
        },
        Source::LockOn(it) | Source::Dispatch(it) => it.turbine.clone(),
        Source::LockOff(it) => format!("left {}", it.turbine),
    }
}

impl World {
    pub fn new() -> World {
        World { fleet_time: 1_800_000_000_000, ..World::default() }
    }

    fn tick(&mut self) -> u64 {
        self.true_time += 1;
        self.true_time
    }

    /// No two dates are alike, so no two declarations are.
    pub fn date(&self, error: i64) -> Timestamp {
        Timestamp((self.fleet_time + error).max(0) as u64 / 60_000 * 60_000 + self.true_time)
    }

    pub fn now(&self, node: usize) -> Timestamp {
        self.date(self.nodes[node].clock)
    }

    /// It has `waited` so long in a stall, and bears a date from before that.
    pub fn decide(&mut self, decided: Decided, waited: i64) {
        let true_time = self.tick();
        self.order.push(Entry { decided, true_time, agreed_time: self.date(-waited) });
    }

    fn mark(&self, position: usize) -> Mark {
        let order = position.checked_sub(1).map_or(0, |it| self.order[it].true_time);
        Mark { fleet: Short(self.fleet), position: position as u64, order: Short(order) }
    }

    /// `to` gets what `from` has of one author.
    pub fn pass(&mut self, from: usize, to: usize, author: usize) {
        let (from, to) = (self.nodes[from].clone(), &mut self.nodes[to]);
        let is_theirs = |it: &usize| self.signed[*it].node == author;
        to.received.extend(from.received.into_iter().filter(is_theirs));
        to.deleted.extend(from.deleted.into_iter().filter(is_theirs));
        to.closed.extend(from.closed.into_iter().filter(is_theirs));
    }

    /// These nodes share all that they hold, and have the whole order.
    pub fn meet(&mut self, nodes: &[usize]) {
        for &from in nodes {
            nodes.iter().for_each(|&to| (0..NODES).for_each(|author| self.pass(from, to, author)));
            (self.nodes[from].position, self.nodes[from].unread) = (self.order.len(), 0);
        }
    }

    pub fn heal(&mut self) {
        self.meet(&[0, 1, 2, 3]);
    }

    pub fn restart(&mut self, node: usize) {
        self.nodes[node].start = self.tick();
    }

    pub fn lose_disk(&mut self, node: usize) {
        let (start, is_old) = (self.tick(), self.nodes[node].is_old);
        self.nodes[node] = Node { start, is_old, clock: -self.fleet_time, ..Node::default() };
    }

    pub fn known_order(&self, node: usize) -> &[Entry] {
        &self.order[..self.nodes[node].position]
    }

    pub fn is_sound(&self, key: usize, node: usize) -> bool {
        self.known_order(node).iter().all(|it| it.decided != Decided::EndKey(key))
    }

    pub fn held(&self, node: usize, topic: Topic) -> Vec<Arc<Saved>> {
        let Node { received, deleted, closed, .. } = &self.nodes[node];
        let read = |index: &usize| {
            let Signed { declared, note, key, .. } = &self.signed[*index];
            let mut declared = declared.clone();
            declared.key =
                if self.is_sound(*key, node) { KeyState::Sound } else { KeyState::Ended };
            let bytes = if self.is_crowded && topic == Topic::Sightings { 300_000 } else { 800 };
            let mut saved = Saved::new(declared, note.clone(), bytes);
            saved.is_closed = closed.contains(index);
            Arc::new(saved)
        };
        let on_topic = |it: &&usize| self.signed[**it].declared.says.topic() == topic;
        received.difference(deleted).filter(on_topic).map(read).collect()
    }

    pub fn roll_calls(&self, node: usize) -> RollCalls {
        RollCalls::among(&self.held(node, Topic::RollCalls), self.now(node))
    }

    fn draft(&mut self, node: usize, key: usize, says: Says, seen: Seen) -> Signed {
        let drafted = self.tick();
        let (at, name) = (self.now(node), format!("n{node}"));
        let declaration = Declaration { says, at, is_undated: at.0 < 1 << 40, node: name };
        let note = (!self.nodes[node].is_old).then_some(Note { start: Short(0), turn: 0, seen });
        let declared = declared(declaration, &format!("signer{key}"));
        Signed { declared, note, node, key, drafted, saved: 0 }
    }

    fn plain(&self, node: usize) -> Seen {
        Seen { mark: self.mark(self.nodes[node].position), ..Seen::default() }
    }

    pub fn seen(&self, node: usize, people: &[String]) -> Seen {
        let sightings = self.held(node, Topic::Sightings);
        Seen::of_sighting(self.plain(node).mark, people, &sightings, &self.roll_calls(node))
    }

    pub fn draft_sighting(
        &mut self,
        node: usize,
        key: usize,
        people: &[usize],
        at: &str,
    ) -> Signed {
        let people = Vec::from_iter(people.iter().copied().map(person));
        let (seen, roll_calls) = (self.seen(node, &people), self.roll_calls(node));
        let open = self.open_ids(node);
        let seals = self
            .signed
            .iter()
            .map(|it| &it.declared)
            .filter(|it| open.contains(&it.id))
            .map(|it| it.seal);
        let answers =
            if self.nodes[node].is_old { seals.collect() } else { seen.answers(&roll_calls) };
        let place = match at {
            "unknown" => Place::Unknown,
            "ashore" => Place::Ashore,
            _ if at.starts_with('T') => Place::Turbine(at.into()),
            _ => Place::Member(at.into()),
        };
        self.draft(node, key, Says::Sighting { people, place, answers }, seen)
    }

    /// The open roll calls, as they truly began.
    pub fn open_ids(&self, node: usize) -> Vec<Hash> {
        let open = self.roll_calls(node).open;
        let ids = self.signed.iter().map(|it| it.declared.id);
        let ids = ids.filter(|id| open.iter().any(|it| it.start.id == *id));
        ids.take(ROLL_CALLS_NAMED_MAX).collect()
    }

    pub fn draft_start(&mut self, node: usize, key: usize, again: bool) -> Signed {
        let replaces = if again { self.open_ids(node) } else { Vec::new() };
        self.draft(node, key, Says::RollCall { reason: None, replaces }, self.plain(node))
    }

    pub fn draft_end(&mut self, node: usize, key: usize, ends: Vec<Hash>) -> Signed {
        self.draft(node, key, Says::EndOfRollCall { ends, unaccounted: 0 }, self.plain(node))
    }

    pub fn save(&mut self, mut signed: Signed) -> Result<(), NoRoom> {
        let (node, topic) = (signed.node, signed.declared.says.topic());
        signed.saved = self.tick();
        if let Some(note) = &mut signed.note {
            (note.start, note.turn) = (Short(self.nodes[node].start), signed.saved);
        }
        if self.deletes {
            let (all, roll_calls) = (&self.held(node, topic), &self.roll_calls(node));
            let (own, now) = (&signed.declared.node, self.now(node));
            // As far as it can tell, which may be wrong.
            let is_whole = self.nodes[node].position == self.order.len();
            let new = Saved::new(signed.declared.clone(), signed.note.clone(), 800);
            let shelf = Shelf { own, all, roll_calls, now, is_whole };
            let needless = shelf.make_room(&new, ACKNOWLEDGEMENTS_BYTES_MAX)?;
            let needless = Vec::from_iter(needless.iter().map(|it| self.index_of(it)));
            self.nodes[node].deleted.extend(needless);
        }
        self.nodes[node].received.insert(self.signed.len());
        self.signed.push(signed);
        Ok(())
    }

    fn index_of(&self, saved: &Saved) -> usize {
        self.signed.iter().rposition(|it| it.declared.id == saved.id).unwrap()
    }

    /// As a live node does.
    pub fn close(&mut self, node: usize) {
        self.nodes[node].position = self.order.len();
        let (held, roll_calls) = (self.held(node, Topic::RollCalls), self.roll_calls(node));
        let over = held.iter().filter(|it| roll_calls.is_over(it)).map(|it| self.index_of(it));
        let own = Vec::from_iter(over.filter(|&it| self.signed[it].node == node));
        self.nodes[node].closed.extend(own);
    }

    pub fn muster(&self, node: usize) -> Vec<Shown> {
        let (mut trails, mut crews) = (Trails::default(), 0);
        let (mut locks, mut sent) = (BTreeMap::new(), BTreeMap::new());
        let Node { position: end, unread, .. } = self.nodes[node];
        trails.reach(self.mark(end));
        for (position, entry) in (1..).zip(self.known_order(node)) {
            let time = entry.agreed_time;
            let mut note = |event: fn(&str) -> Event, name: String, turbine: usize| {
                let step = Step { position, turbine: format!("T{turbine}"), time };
                if position > unread as u64 {
                    trails.note(event(&name), step);
                }
            };
            match entry.decided {
                Decided::LockOn(who, turbine) => {
                    locks.insert((who, turbine), time);
                    note(|it| Event::LockOn(it), person(who), turbine);
                }
                Decided::LockOff(who, turbine) if locks.remove(&(who, turbine)).is_some() => {
                    note(|it| Event::LockOff(it), person(who), turbine);
                }
                Decided::Dispatch(crew, turbine) => {
                    sent.insert(crew, (turbine, time));
                    note(|it| Event::Dispatch(it), format!("C{crew}"), turbine);
                }
                Decided::Clear(crew) => _ = sent.remove(&crew),
                Decided::ChangeCrew(who) => {
                    crews ^= 1 << who;
                    note(|it| Event::Listed(it), person(who), 0);
                }
                Decided::LockOff(..) | Decided::EndKey(_) | Decided::Other => {}
            }
        }
        trails.strike_off(unread as u64..end as u64);
        (unread..end).for_each(|it| trails.note_hash(it as u64, self.mark(it).order));

        let mut work = Work::default();
        for ((who, turbine), since) in locks {
            let lock = LockOn { id: Hash::ZERO, turbine: format!("T{turbine}"), since };
            work.locks.entry(person(who)).or_default().push(lock);
        }
        for (crew, (turbine, since)) in sent {
            let sent = Sent { turbine: format!("T{turbine}"), since };
            work.dispatches.insert(canonical(&format!("C{crew}")), vec![sent]);
        }
        let (sightings, roll_calls) = (&self.held(node, Topic::Sightings), &self.roll_calls(node));
        let known = Known {
            register: &REGISTERS[crews],
            work: &work,
            trails: &trails,
            sightings,
            roll_calls,
            has_old_nodes: self.nodes.iter().any(|it| it.is_old),
            now: self.now(node),
        };
        let shown = |Row { source, rivals, missing_from, .. }| {
            let place = source.as_ref().map_or("unknown".into(), place_of);
            let rivals = rivals.iter().map(place_of).filter(|it| *it != place).collect();
            let accounted = (!roll_calls.open.is_empty()).then_some(missing_from.is_empty());
            Shown { accounted, place, rivals }
        };
        known.everyone().into_iter().map(shown).collect()
    }
}
