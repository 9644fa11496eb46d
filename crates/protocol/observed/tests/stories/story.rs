//! A drawn story of faults, told to real replicas and judged by the oracle at every few steps.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Arguments;
use std::sync::Arc;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewatch_fleet::Timestamp;
use tidewatch_observed::state::snapshot::Snapshot;
use tidewatch_observed::state::vector::Place;
use tidewatch_observed::{
    Action, Client, Content, IdempotencyKey, Quality, Source, Ticket, Update, Value, View,
    WriteError,
};

use super::machines::{Disk, Fleet, Folder, KEYS_MAX, MEMBERS, Machine};
use super::oracle::{DIGIT_BITS, Oracle, Shown, Verb, Verdict, Write, Writes};

/// It writes nothing, and is mostly dark.
const VESSEL: usize = MEMBERS - 1;
const FOUNDED_MS: u64 = 1_800_000_000_000;
const MONTH_S: u64 = 31 * 86_400;
/// So that a counter's digits fit 64 bits, and none carries.
const ADDS_MAX: u32 = 62 / DIGIT_BITS;
const TRIES_MAX: usize = (1 << DIGIT_BITS) - 1;
/// More keyed batches than a member keeps receipts for.
const FLOOD: usize = 400;

/// How often each thing happened.
pub type Tally = BTreeMap<String, u64>;
type Outcome<T = ()> = Result<T, String>;
type Event = fn(&mut Story, usize) -> Outcome;

/// Each with how likely it is. A story leaves out some of those past the first four, and has many of others.
const EVENTS: [(&str, Event, f64); 20] = [
    ("write", Story::write, 10.0),
    ("send", Story::send, 9.0),
    ("fetch its own", Story::fetch_own, 3.0),
    ("restart", |story, member| story.restart(member, None, |_| ()), 1.0),
    ("repeat", Story::repeat, 2.0),
    ("catch up", Story::catch_up, 2.0),
    ("deliver late", Story::deliver_late, 2.0),
    ("back up", Story::back_up, 2.0),
    ("wait a month", Story::wait_a_month, 1.5),
    ("cut", Story::cut, 1.0),
    ("set the clock", Story::set_clock, 1.0),
    ("new key", Story::new_key, 1.0),
    ("lose data", Story::lose_data, 1.0),
    ("restore data", Story::restore_data, 1.0),
    ("lose the folder", Story::lose_folder, 0.6),
    ("restore the folder", |story, member| story.put_back(member, Fault::Folder, true), 0.6),
    ("new machine", Story::new_machine, 0.6),
    ("roll back unseen", |story, member| story.put_back(member, Fault::Folder, false), 0.6),
    ("kill at its start", Story::kill_at_its_start, 0.5),
    ("flood", Story::flood, 0.1),
];
const REPEAT: usize = 4;

/// What has befallen a member, as far as it excuses a doubt or a refusal.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Fault {
    Data,
    Folder,
    /// A disk was put back, and nothing shows it.
    Unseen,
    /// It caught up, after which it may forget what it has removed.
    Forgot,
    /// It applied a repeat.
    Again,
    Flooded,
    /// A start was listed beside the key, and never flushed anything. The next takes it for a lost disk's.
    Killed,
}

/// A machine at rest, and the writes that its disk was ever given.
#[derive(Clone, Default)]
struct Backup {
    folder: Folder,
    disk: Disk,
    is_copy: bool,
    given: Writes,
}

struct Member {
    machine: Machine,
    given: Writes,
    life: usize,
    skew_s: i64,
    faults: Vec<Fault>,
    backups: Vec<Backup>,
}

#[derive(Debug, Clone)]
struct Request {
    member: usize,
    updates: Vec<(String, Verb)>,
    has_key: bool,
    ticket: Option<Ticket>,
    /// How many faults its member had had when it was made.
    faults: usize,
    /// Each try that was applied, with the `memory` in its answer.
    applied: Vec<(usize, u64)>,
}

pub struct Story {
    rng: ChaCha8Rng,
    is_aloud: bool,
    sees_copies: bool,
    oracle: Oracle,
    /// Where each of the oracle's writes is in its member's stream.
    places: Vec<Place>,
    tally: Tally,
    now_s: u64,
    lives: usize,
    fleet: Fleet,
    members: Vec<Member>,
    cut_off: BTreeSet<usize>,
    in_flight: Vec<Arc<Snapshot>>,
    requests: Vec<Request>,
    weights: [f64; EVENTS.len()],
    keys: Vec<&'static str>,
    /// How many values or adds each key has been given.
    serials: BTreeMap<String, u32>,
}

/// One in which a copy of a folder is put back is told again, with a folder that can see that it is a copy.
pub fn tell(seed: u64, is_aloud: bool) -> Outcome<Tally> {
    let tally = play(Story::new(seed, is_aloud))?;
    if tally.contains_key("event: restore the folder") {
        play(Story { sees_copies: true, ..Story::new(seed, is_aloud) })?;
    }
    Ok(tally)
}

fn play(mut story: Story) -> Outcome<Tally> {
    (0..MEMBERS).try_for_each(|member| story.rest(member))?;
    for _ in 0..story.pick(&[15, 30, 60, 90]) {
        story.now_s += 1;
        let events = Vec::from_iter(EVENTS.iter().zip(story.weights));
        let (&(name, event, _), _) = *events.choose_weighted(&mut story.rng, |it| it.1).unwrap();
        let member = story.pick(&[0, 0, 0, 1, 1, 2]);
        story.say(format_args!("{}: member {member}: {name}", story.now_s));
        story.count(format!("event: {name}"));
        event(&mut story, member)?;
        if story.rng.random_bool(0.4) {
            story.check(member, "on the way")?;
        }
    }
    story.end()?;
    Ok(story.tally)
}

fn expect(holds: bool, why: &str) -> Outcome {
    holds.then_some(()).ok_or_else(|| why.into())
}

impl Story {
    fn new(seed: u64, is_aloud: bool) -> Story {
        let (mut rng, fleet) = (ChaCha8Rng::seed_from_u64(seed), Fleet::new());
        let mut weights = EVENTS.map(|it| it.2);
        weights[REPEAT..]
            .iter_mut()
            .for_each(|it| *it *= [0., 0., 1., 1., 4.].choose(&mut rng).unwrap());
        let keys = ["own/r", "own/s", "own/c", "fleet/r", "fleet/s", "fleet/c"];
        let keys = keys.choose_multiple(&mut rng, 2).copied().collect();
        let members = Vec::from_iter((0..MEMBERS).map(|member| Member {
            machine: fleet.boot(member, Default::default(), Timestamp(FOUNDED_MS), &mut rng),
            given: Writes::new(),
            life: member,
            skew_s: 0,
            faults: Vec::new(),
            backups: Vec::new(),
        }));
        Story {
            rng,
            is_aloud,
            sees_copies: false,
            oracle: Oracle::default(),
            places: Vec::new(),
            tally: Tally::new(),
            now_s: 0,
            lives: MEMBERS,
            fleet,
            members,
            cut_off: [VESSEL].into(),
            in_flight: Vec::new(),
            requests: Vec::new(),
            weights,
            keys,
            serials: BTreeMap::new(),
        }
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.rng).unwrap()
    }

    fn say(&self, line: Arguments) {
        self.is_aloud.then(|| println!("{line}"));
    }

    fn count(&mut self, what: String) {
        *self.tally.entry(what).or_default() += 1;
    }

    fn clock(&self, member: usize) -> Timestamp {
        let seconds = self.now_s as i64 + self.members[member].skew_s;
        Timestamp(FOUNDED_MS.saturating_add_signed(1000 * seconds))
    }

    /// The writes in the streams that `snapshot` says it takes in. What it makes of them is not looked at.
    fn carried(&self, snapshot: &Snapshot) -> Writes {
        let vector = snapshot.manifest().vector;
        (0..self.places.len()).filter(|&it| vector.covers(self.places[it])).collect()
    }

    fn held(&self, member: usize) -> Vec<Arc<Snapshot>> {
        self.members[member].machine.replica.view().snapshots().to_vec()
    }

    /// Tells the oracle of whatever the member has signed since it was last told.
    fn signed(&mut self, member: usize, updates: Vec<(String, Verb)>) -> Outcome {
        let Member { machine, given, life, faults, .. } = &self.members[member];
        let Some(tip) = machine.tip().filter(|it| !self.places.contains(&it.seal.place)) else {
            return expect(updates.is_empty(), "a saved batch was not signed");
        };
        let evicted = if faults.contains(&Fault::Flooded) { self.carried(&tip) } else { [].into() };
        let (life, time, seen) = (*life, self.clock(member).0, given.clone());
        let write = self.oracle.note(Write { member, life, time, seen, updates, evicted });
        self.say(format_args!("    write {write} is at {:x?}", tip.seal.place));
        self.places.push(tip.seal.place);
        self.members[member].given.insert(write);
        self.fleet.vouch_for(&tip);
        // Any reader may get this snapshot, and no other.
        if self.rng.random_bool(0.3) {
            let mut holding = tidewatch_observed::state::holding::Holding::default();
            holding.admit(&tip, None);
            let view = View::of(self.fleet.roster.clone(), [&holding]);
            for (key, shown) in self.readings(&view) {
                let verdict = self.oracle.judge(&key, &self.carried(&tip), &shown);
                expect(
                    verdict.is_some(),
                    &format!("write {write} alone shows {key} as {shown:?}"),
                )?;
            }
        }
        Ok(())
    }

    fn give(&mut self, snapshots: &[Arc<Snapshot>], to: usize) -> Outcome {
        let carried = Writes::from_iter(snapshots.iter().flat_map(|it| self.carried(it)));
        self.say(format_args!("    member {to} is given {carried:?}"));
        let (wall, member) = (self.clock(to), &mut self.members[to]);
        member.given.extend(carried);
        member.machine.now.wall = wall;
        let news = Vec::from_iter(snapshots.iter().filter(|it| !member.machine.holds(it)).cloned());
        let has_all = |machine: &Machine| news.iter().all(|it| machine.holds(it));
        let has_all =
            news.is_empty() || self.fleet.visit(&mut member.machine, &news, has_all, &mut self.rng);
        expect(has_all, "a snapshot was never taken")?;
        self.signed(to, Vec::new())
    }

    fn rest(&mut self, member: usize) -> Outcome {
        self.members[member].machine.now.wall = self.clock(member);
        self.members[member].machine.rest(&self.fleet);
        self.signed(member, Vec::new())
    }

    // Clients.

    fn update(&mut self, member: usize) -> (String, Verb) {
        let key = self.pick(&self.keys.clone()).replace("own", &format!("p{:03}", member + 1));
        let serial = *self.serials.entry(key.clone()).and_modify(|it| *it += 1).or_default();
        let verb = match (key.as_bytes().last(), self.rng.random_range(0..9)) {
            (_, 0) => Verb::Delete,
            (Some(b'r'), 1 | 2) => Verb::Mark(self.pick(&["stale", "bad"])),
            (Some(b'r'), _) => Verb::Set {
                value: serial.into(),
                unit: self.pick(&[None, None, None, Some("kW"), Some("MW"), Some("")]),
                limit: self.pick(&[None, None, None, Some(0), Some(60)]),
            },
            (Some(b's'), 1..5) => Verb::Insert(self.pick(&['A', 'B'])),
            (Some(b's'), _) => Verb::Remove(self.pick(&['A', 'B'])),
            _ if serial < ADDS_MAX => Verb::Add(1 << (DIGIT_BITS * serial)),
            _ => Verb::Delete,
        };
        (key, verb)
    }

    fn write(&mut self, member: usize) -> Outcome {
        let updates = (0..self.pick(&[1, 1, 2, 3])).map(|_| self.update(member)).collect();
        let styles = [(false, false), (true, false), (true, true)];
        let (has_key, has_ticket) =
            if self.weights[REPEAT] > 0.0 { self.pick(&styles) } else { styles[0] };
        let Member { machine, faults, .. } = &self.members[member];
        let (ticket, faults) = (has_ticket.then(|| machine.replica.ticket()), faults.len());
        self.requests.push(Request {
            member,
            updates,
            has_key,
            ticket,
            faults,
            applied: Vec::new(),
        });
        // Otherwise its first try never arrived.
        if !has_key || self.rng.random_bool(0.85) {
            self.ask(self.requests.len() - 1)
        } else {
            Ok(())
        }
    }

    fn repeat(&mut self, member: usize) -> Outcome {
        let may_repeat =
            |it: &Request| it.member == member && it.has_key && it.applied.len() < TRIES_MAX;
        let keyed =
            Vec::from_iter((0..self.requests.len()).filter(|&it| may_repeat(&self.requests[it])));
        let from = if self.rng.random_bool(0.7) { keyed.len().saturating_sub(4) } else { 0 };
        keyed[from..].choose(&mut self.rng).map_or(Ok(()), |&request| self.ask(request))
    }

    fn ask(&mut self, number: usize) -> Outcome {
        let Request { member, updates, has_key, ticket, faults, applied } =
            self.requests[number].clone();
        self.rest(member)?;
        let key = has_key.then(|| IdempotencyKey::new("plant", &number.to_string()));
        let client = Client { name: "plant", key, ticket, session: None };
        let (batch, mut outputs) = (Vec::from_iter(updates.iter().map(to_update)), Vec::new());
        let machine = &mut self.members[member].machine;
        let before = machine.tip().map(|it| it.seal);
        let answer = machine.replica.write_for(Some(client), machine.now, &batch, &mut outputs);
        machine.carry_out(outputs);
        let (is_unchanged, memory) =
            (machine.tip().map(|it| it.seal) == before, machine.replica.ticket().memory());
        let style = (has_key, ticket.is_some());
        self.say(format_args!("    request {number} {style:?} {updates:?}: {answer:?}"));
        let Member { given, faults: all_faults, .. } = &self.members[member];
        let since = &all_faults[faults..];
        match answer.map(|taken| taken.is_repeat) {
            Ok(true) => {
                expect(is_unchanged, "a repeat changed the state")?;
                let has_first = applied.iter().any(|it| given.contains(&it.0));
                self.count("answer: repeat".into());
                return expect(has_first, "a new batch was taken for a repeat");
            }
            Err(WriteError::OutcomeUnknown) => {
                expect(is_unchanged, "a refused batch changed the state")?;
                let has_reason =
                    [Fault::Data, Fault::Folder, Fault::Killed].iter().any(|it| since.contains(it));
                self.count("answer: outcome unknown".into());
                return expect(has_reason, "a batch was refused for no reason");
            }
            Err(error) => return Err(format!("a batch was refused: {error}")),
            Ok(false) => {}
        }
        if let Some(&(_, last_memory)) = applied.last() {
            // A bare key is told, by another `memory` in the answer. A ticket is never applied twice.
            let is_told = ticket.is_none() && memory != last_memory;
            expect(is_told || since.contains(&Fault::Unseen), "a repeat was applied in silence")?;
            let how = if is_told { "and told" } else { "after an unseen roll-back" };
            self.count(format!("answer: applied again, {how}"));
            self.members[member].faults.push(Fault::Again);
        }
        self.count("answer: saved".into());
        self.signed(member, updates)?;
        self.requests[number].applied.push((self.places.len() - 1, memory));
        if self.rng.random_bool(0.4) {
            let (tip, to) = (self.members[member].machine.tip(), self.rng.random_range(0..MEMBERS));
            self.give(tip.as_slice(), to)?;
        }
        Ok(())
    }

    fn flood(&mut self, member: usize) -> Outcome {
        self.rest(member)?;
        let (Member { machine, faults, .. }, mut outputs) = (&mut self.members[member], Vec::new());
        let batch = [to_update(&(format!("p{:03}/flood", member + 1), Verb::Add(1)))];
        for at in 0..FLOOD {
            let key = Some(IdempotencyKey::new("flood", &format!("{} {at}", self.now_s)));
            let client = Client { name: "flood", key, ticket: None, session: None };
            let taken = machine.replica.write_for(Some(client), machine.now, &batch, &mut outputs);
            expect(taken.is_ok_and(|it| !it.is_repeat), "a batch of a flood was not taken")?;
        }
        machine.carry_out(outputs);
        faults.push(Fault::Flooded);
        self.rest(member)
    }

    // Links.

    fn send(&mut self, member: usize) -> Outcome {
        let ends = Vec::from_iter([0, 1, 2, VESSEL].choose_multiple(&mut self.rng, 2).copied());
        let (from, to) = (self.pick(&[ends[0], member]), ends[1]);
        let mut held = self.held(from);
        held.shuffle(&mut self.rng);
        held.truncate(self.pick(&[1, usize::MAX]));
        self.in_flight.extend(held.extract_if(.., |_| self.rng.random_bool(0.15)));
        let is_linked = !self.cut_off.contains(&from) && !self.cut_off.contains(&to);
        held.retain(|_| is_linked || to == VESSEL && self.rng.random());
        self.give(&held, to)?;
        self.check(to, "on the way")
    }

    /// A neighbour gives back what it has of this member's, which may be a lost disk's.
    fn fetch_own(&mut self, member: usize) -> Outcome {
        let neighbour = self.rng.random_range(0..MEMBERS);
        let mut held = self.held(neighbour);
        held.retain(|it| it.author.index() == member);
        self.give(&held, member)
    }

    fn deliver_late(&mut self, member: usize) -> Outcome {
        let late = self.in_flight.choose(&mut self.rng).cloned();
        self.give(late.as_slice(), member)
    }

    fn cut(&mut self, member: usize) -> Outcome {
        let member = self.pick(&[member, member, VESSEL]);
        self.cut_off = &self.cut_off ^ &[member].into();
        Ok(())
    }

    /// It is live, and its one neighbour claims nothing. So it believes that it has caught up, whatever it lacks.
    fn catch_up(&mut self, member: usize) -> Outcome {
        let (wall, Member { machine, faults, .. }) =
            (self.clock(member), &mut self.members[member]);
        (machine.is_live, machine.now.wall) = (true, wall);
        faults.push(Fault::Forgot);
        let has_caught_up = |it: &Machine| it.replica.progress().has_caught_up;
        expect(
            self.fleet.visit(machine, &[], has_caught_up, &mut self.rng),
            "it never catches up",
        )?;
        self.signed(member, Vec::new())
    }

    // Machines.

    fn wait_a_month(&mut self, member: usize) -> Outcome {
        self.now_s += MONTH_S;
        self.members[member].machine.now.uptime += std::time::Duration::from_secs(MONTH_S);
        self.rest(member)
    }

    fn set_clock(&mut self, member: usize) -> Outcome {
        self.members[member].skew_s = self.pick(&[0, -5, 5, -1000, 1000]);
        Ok(())
    }

    fn as_it_is(&self, member: usize) -> Backup {
        let Member { machine: Machine { folder, disk, .. }, given, .. } = &self.members[member];
        Backup { folder: folder.clone(), disk: disk.clone(), is_copy: false, given: given.clone() }
    }

    fn back_up(&mut self, member: usize) -> Outcome {
        let backup = self.as_it_is(member);
        self.members[member].backups.push(backup);
        Ok(())
    }

    fn restart(
        &mut self,
        member: usize,
        fault: Option<Fault>,
        change: impl FnOnce(&mut Backup),
    ) -> Outcome {
        // What is lost may yet turn up.
        fault.map(|_| self.back_up(member));
        let mut backup = self.as_it_is(member);
        change(&mut backup);
        let (Backup { folder, disk, is_copy, given }, wall) = (backup, self.clock(member));
        let machine = self.fleet.boot(member, (folder, disk, is_copy), wall, &mut self.rng);
        self.lives += 1;
        let it = &mut self.members[member];
        (it.machine, it.given, it.life) = (machine, given, self.lives);
        it.faults.extend(fault);
        self.rest(member)?;
        while self.weights[REPEAT] > 0.0 && self.rng.random_bool(0.4) {
            self.repeat(member)?;
        }
        Ok(())
    }

    fn kill_at_its_start(&mut self, member: usize) -> Outcome {
        let Backup { folder, disk, .. } = self.as_it_is(member);
        let killed =
            self.fleet.boot(member, (folder, disk, false), self.clock(member), &mut self.rng);
        self.restart(member, Some(Fault::Killed), |it| it.folder = killed.folder)
    }

    fn next_key(&mut self, member: usize) -> usize {
        match self.fleet.roster.members[member].former_keys.len() {
            last if last + 1 == KEYS_MAX => last,
            _ => self.fleet.change_key(member),
        }
    }

    fn new_key(&mut self, member: usize) -> Outcome {
        let key = self.next_key(member);
        self.restart(member, None, |it| it.folder.key = key)
    }

    fn lose_data(&mut self, member: usize) -> Outcome {
        self.restart(member, Some(Fault::Data), |it| (it.disk, it.given) = Default::default())
    }

    fn lose_folder(&mut self, member: usize) -> Outcome {
        let key = self.members[member].machine.folder.key;
        self.begin_afresh(member, key)
    }

    fn new_machine(&mut self, member: usize) -> Outcome {
        let key = self.next_key(member);
        self.begin_afresh(member, key)
    }

    fn begin_afresh(&mut self, member: usize, key: usize) -> Outcome {
        let folder = Folder { key, ..Folder::default() };
        self.restart(member, Some(Fault::Folder), |it| *it = Backup { folder, ..Backup::default() })
    }

    /// A copy, or the very volume, which only the folder's list of starts can show.
    fn restore_data(&mut self, member: usize) -> Outcome {
        let is_copy = self.rng.random();
        self.put_back(member, Fault::Data, is_copy)
    }

    fn put_back(&mut self, member: usize, fault: Fault, is_copy: bool) -> Outcome {
        let Member { machine, backups, faults, .. } = &mut self.members[member];
        let Some(mut backup) = backups.choose(&mut self.rng).cloned() else { return Ok(()) };
        if fault == Fault::Data {
            backup.folder = machine.folder.clone();
        } else if is_copy && self.sees_copies {
            backup.folder.copied_starts = backup.folder.starts.len();
        }
        let is_unseen = !is_copy && backup.folder.starts.last() == backup.disk.last.as_ref();
        faults.extend(is_unseen.then_some(Fault::Unseen));
        self.restart(member, Some(fault), |it| *it = Backup { is_copy, ..backup })
    }

    // Judging.

    fn readings(&self, view: &View) -> BTreeMap<String, Shown> {
        self.oracle.keys().map(|key| (key.clone(), shown(view, key))).collect()
    }

    fn check(&mut self, member: usize, when: &str) -> Outcome {
        for (key, shown) in self.readings(&self.members[member].machine.replica.view()) {
            let has_cause = |author: usize| {
                let has = |fault| self.members[author].faults.contains(&fault);
                has(Fault::Folder) || has(Fault::Again) || has(Fault::Data) && has(Fault::Forgot)
            };
            let held = &self.members[member].given;
            match self.oracle.judge(&key, held, &shown) {
                Some(Verdict::InDoubt)
                    if !self.oracle.authors(&key).any(has_cause)
                        && !self.oracle.doubts_only_removed(&key, held, &shown) =>
                {
                    return Err(format!("member {member} doubts {key} for no reason: {shown:?}"));
                }
                Some(verdict) if verdict != Verdict::Lagging || key.starts_with("fleet/") => {
                    self.count(format!("read {when}: {verdict:?}"));
                }
                _ => return Err(format!("member {member} shows {key} as {shown:?}")),
            }
        }
        Ok(())
    }

    /// Until nobody signs any more.
    fn heal(&mut self) -> Outcome<BTreeMap<String, Shown>> {
        while {
            let (writes, everything) =
                (self.places.len(), (0..MEMBERS).flat_map(|it| self.held(it)));
            let everything = Vec::from_iter(everything);
            (0..MEMBERS).try_for_each(|member| self.give(&everything, member))?;
            self.places.len() > writes
        } {}
        let views = Vec::from_iter(self.members.iter().map(|it| it.machine.replica.view()));
        let first = self.readings(&views[0]);
        let agrees = |it: &View| it.digest() == views[0].digest() && self.readings(it) == first;
        expect(views.iter().all(agrees), "nodes with the same updates differ")?;
        Ok(first)
    }

    /// All meet. Then tidying must change no answer, and what is deleted must go.
    fn end(&mut self) -> Outcome {
        self.say(format_args!("all meet"));
        self.weights[REPEAT] = 0.0;
        self.heal()?;
        self.check(VESSEL, "at the end")?;
        (0..VESSEL).try_for_each(|member| self.new_key(member))?;
        let before = self.heal()?;
        self.check(VESSEL, "under new keys")?;
        self.say(format_args!("all tidy"));
        (0..VESSEL).try_for_each(|it| self.catch_up(it).and_then(|()| self.wait_a_month(it)))?;
        let after = self.heal()?;
        expect(after == before, &format!("tidying changed {before:?} to {after:?}"))?;
        for key in before.into_keys() {
            self.now_s += 1;
            let member =
                key[1..4].parse().map_or(self.rng.random_range(0..VESSEL), |it: usize| it - 1);
            let (updates, applied) = (vec![(key, Verb::Delete)], Vec::new());
            self.requests.push(Request {
                member,
                updates,
                has_key: false,
                ticket: None,
                faults: 0,
                applied,
            });
            self.ask(self.requests.len() - 1)?;
        }
        for _ in 0..2 {
            let left = self.heal()?;
            expect(
                left.values().all(|it| *it == Shown::default()),
                &format!("deleted, but {left:?}"),
            )?;
            (0..VESSEL).try_for_each(|member| self.wait_a_month(member))?;
        }
        Ok(())
    }
}

fn to_update((key, verb): &(String, Verb)) -> Update {
    let action = match *verb {
        Verb::Set { value, unit: None, limit: None } => Action::Set(Value::Int(value)),
        Verb::Set { value, unit, limit } => {
            let source =
                Source { unit: unit.map(Into::into), stale_after_s: limit, ..Source::default() };
            Action::Measure(Value::Int(value), source)
        }
        Verb::Mark(mark) => Action::Mark(if mark == "bad" { Quality::Bad } else { Quality::Stale }),
        Verb::Add(amount) => Action::Add(amount),
        Verb::Insert(element) => Action::Insert(element.into()),
        Verb::Remove(element) => Action::Remove(element.into()),
        Verb::Delete => Action::Delete,
        Verb::Unit(_) | Verb::Limit(_) => unreachable!("no client says {verb:?}"),
    };
    Update { key: key.clone(), action }
}

fn shown(view: &View, key: &str) -> Shown {
    let Some(reading) = view.get(key) else { return Shown::default() };
    let mut shown = Shown {
        unit: reading.source.unit,
        limit: reading.source.stale_after_s,
        mark: match reading.source.quality {
            Some(Quality::Bad) => Some("bad"),
            Some(Quality::Stale) => Some("stale"),
            Some(_) if !reading.in_doubt => Some("a quality that nobody gave"),
            _ => None,
        },
        in_doubt: reading.in_doubt,
        ..Shown::default()
    };
    match reading.content {
        Content::Register(Value::Int(value)) => shown.number = Some(value.into()),
        Content::Counter(sum) => shown.number = Some(sum),
        Content::Set(elements) => shown.elements = elements.concat().chars().collect(),
        other => panic!("{key} is {other:?}"),
    }
    for other in reading.others {
        match other {
            Value::Int(value) => _ = shown.other_numbers.insert(value.into()),
            Value::Text(element) => shown.doubted_elements.extend(element.chars()),
            other => panic!("{key} may be {other:?}"),
        }
    }
    shown
}
