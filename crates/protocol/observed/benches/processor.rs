//! What one platform's telemetry costs its processor, under the lab's load.
//!
//! `cargo bench -p tidewatch-observed --bench processor -- [MEMBERS] [SECONDS] [bridged]`
//!
//! With `bridged`, each reading has a source time, a quality and a unit.
//!
//! The whole fleet's pushes are made first. Then copies of one replica take turns at that mail, so that each finds the
//! caches cold, as a node does. Times are the kernel's count for the thread.

use std::sync::Arc;
use std::time::Duration;
use std::{env, fs, mem};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewatch_fleet::{Crypto, Hash, MemberId, MemberSet, Now, Roster, Timestamp, trial};
use tidewatch_observed::state::contribution::Contribution;
use tidewatch_observed::state::dictionary::Owner;
use tidewatch_observed::state::run::Run;
use tidewatch_observed::state::snapshot::Snapshot;
use tidewatch_observed::state::vector::stream;
use tidewatch_observed::{
    Action, Briefing, Chore, Config, Envelope, Message, Output, Quality, Recovered, Replica,
    Request, Routes, Source, Update, Value, View, compose,
};
use tidewatch_workload::{Change, Instruments, Mix, Zipf};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const TURN: Duration = Duration::from_millis(200);
const BATCHES_A_TURN: usize = 100;
const UPDATES_A_BATCH: usize = 10;
const NEIGHBOURS: usize = 49;
const COPIES: usize = 16;
const TURNS_A_LINE: usize = 150;
/// An envelope with the answer to a probe: the neighbour has caught up, and holds nothing more.
const NO_DIFFERENCES: [u8; 5] = [4, 3, 0, 0, 2];

/// What comes to the measured member in one turn. It has an average share of the writes.
#[derive(Default)]
struct Turn {
    mail: Vec<(MemberId, Envelope)>,
    writes: Vec<Vec<Update>>,
}

fn id(index: usize) -> MemberId {
    MemberId(index as u16)
}

fn at(turn: usize) -> Now {
    let uptime = TURN * (turn as u32 + 1);
    Now { wall: Timestamp(1_800_000_000_000).after(uptime), uptime }
}

fn draw_turns(roster: &Roster, me: usize, turns: usize) -> Vec<Turn> {
    let (members, rng) = (roster.members.len(), &mut ChaCha8Rng::seed_from_u64(0));
    let (mut plants, mut ranks) = (Instruments::new(members), Zipf::new(members));
    let (crypto, keys) =
        (Crypto::new(Hash::ZERO), Vec::from_iter((0..members).map(trial::member_key)));
    let start = |author: usize| stream(&keys[author].public(), 1);
    let sign = |author, it| Snapshot::sign(&crypto, &keys[author], id(author), start(author), it);
    let mut signed = Vec::from_iter((0..members).map(|it| sign(it, Contribution::default())));
    let mut open = vec![(Contribution::default(), Vec::new()); members];
    let is_bridged = env::args().any(|it| it == "bridged");
    let release_turns = (members / 32).max(1);
    let draw_turn = |number: usize| {
        let mut turn = Turn::default();
        let (time, quality) = (Some(at(number).wall), Some(Quality::Good));
        let source = Source { time, quality, unit: Some("rpm".into()), stale_after_s: None };
        for _ in 0..BATCHES_A_TURN {
            // The busiest are spread over the roster.
            let author = ranks.draw(Mix::READINGS.skew, rng) * 7 % members;
            let name = &*roster.members[author].name;
            let draw = |_| {
                let (key, change) = plants.draw(author, name, "fleet", Mix::READINGS, rng);
                let action = match change {
                    Change::Count(amount) => Action::Add(amount),
                    Change::Set(value) => Action::Set(Value::Int(value.into())),
                    Change::Raise(alarm) => Action::Insert(alarm.to_string()),
                    Change::Clear(alarm) => Action::Remove(alarm.to_string()),
                    Change::Reading { .. } => {
                        let value = Value::Float(f64::from(rng.random_range(0..36_000)) / 100.0);
                        if is_bridged {
                            Action::Measure(value, source.clone())
                        } else {
                            Action::Set(value)
                        }
                    }
                };
                Update { key, action }
            };
            let updates = Vec::from_iter((0..UPDATES_A_BATCH).map(draw));
            if author == me {
                turn.writes.push(updates);
                continue;
            }
            let (tip, batches) = &mut open[author];
            let others = |key: &str| signed.iter().filter(|_| key.starts_with("fleet/")).collect();
            let mut batch =
                compose((id(author), name), tip, at(number).wall, &updates, others).unwrap();
            batch.nonce = if updates.iter().any(|it| it.key.starts_with("fleet/")) {
                rng.random()
            } else {
                0
            };
            *tip = tip.fold(Owner::Checked, start(author), &batch.pack()).unwrap();
            batches.extend(batch.pack());
        }
        for author in (0..members)
            .filter(|it| (it % NEIGHBOURS + it / 150 + number).is_multiple_of(release_turns))
        {
            let (tip, batches) = &mut open[author];
            if !batches.is_empty() {
                let after = mem::replace(&mut signed[author], sign(author, tip.clone()))
                    .seal
                    .place
                    .sequence;
                let seal = signed[author].seal;
                let run = Run {
                    author: id(author),
                    start: start(author),
                    after,
                    count: (seal.place.sequence - after) as u32,
                    parent: None,
                    batches: mem::take(batches),
                    signature: seal.signature,
                };
                turn.mail.push((id(author % NEIGHBOURS), (&Message::push(run)).into()));
            }
        }
        turn
    };
    (0..turns).map(draw_turn).collect()
}

struct Node {
    replica: Replica,
    view: View,
    answers: Vec<(MemberId, Envelope)>,
}

impl Node {
    /// Does what the node's thread does after each step. The disk takes no time.
    fn settle(&mut self, now: Now, mut outputs: Vec<Output>) {
        self.replica.update(&mut self.view);
        std::hint::black_box((
            self.replica.progress(),
            self.replica.incomplete(),
            self.replica.dropped(),
        ));
        if outputs.drain(..).any(|it| matches!(it, Output::Disk(Chore::Save(_)))) {
            self.replica.flushed(now, &mut outputs);
            self.settle(now, outputs);
        }
    }

    fn take(&mut self, now: Now, mut briefing: Briefing, writes: &[Vec<Update>]) {
        briefing.mail.append(&mut self.answers);
        let mut groundwork = self.replica.lay_groundwork(now, &mut briefing);
        groundwork.work();
        self.replica.take_groundwork(now, groundwork);
        let mut outputs = Vec::new();
        for (peer, _, envelope) in self.replica.turn(now, briefing, &mut outputs).mail {
            if envelope.bytes() < 400
                && let Some(Message::Request(Request::Probe(_))) = envelope.open()
            {
                self.answers.push((peer, tidewatch_fleet::codec::decode(&NO_DIFFERENCES).unwrap()));
            }
        }
        self.settle(now, outputs);
        for updates in writes {
            let mut outputs = Vec::new();
            self.replica.write(now, updates, &mut outputs).unwrap();
            self.settle(now, outputs);
        }
    }
}

fn worked() -> Duration {
    // Yielding brings the count up to date.
    std::thread::yield_now();
    let stat = fs::read_to_string("/proc/thread-self/schedstat").expect("this is Linux");
    Duration::from_nanos(stat.split(' ').next().and_then(|it| it.parse().ok()).expect("a number"))
}

fn main() {
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, 0);
    mimalloc::option_set(mimalloc::sys::mi_option_page_full_retain, 0);
    let mut numbers = env::args().skip(1).filter_map(|it| it.parse().ok());
    let (members, seconds) = (numbers.next().unwrap_or(480), numbers.next().unwrap_or(180));
    let (roster, me) =
        (Arc::new(trial::genesis(&vec![1; members]).roster()), members * 7 / 4 % members);
    let turns = draw_turns(&roster, me, seconds * 5);

    let neighbours = MemberSet::from_iter((0..NEIGHBOURS).map(id));
    let mut routes = Routes {
        is_live: true,
        feeds: (0..members).map(|it| (it != me).then(|| id(it % NEIGHBOURS))).collect(),
        down_bits_s: neighbours.iter().map(|it| (it, 2_000_000)).collect(),
        round_trip: Duration::from_millis(600),
        ready: neighbours.clone(),
        wide_uplinks: neighbours.clone(),
        neighbours,
        ..Routes::default()
    };
    for way in [&mut routes.link.up, &mut routes.link.down] {
        (way.capacity_bits_s, way.usable_bits_s) = (2_000_000, 2_000_000);
    }
    // Each neighbour takes this member, and its part of the fleet from among the other neighbours.
    let subscriptions = Vec::from_iter((0..NEIGHBOURS).map(|peer| {
        let relayed = (1..members / NEIGHBOURS).map(|step| (peer + step * 5) % NEIGHBOURS);
        let cursors = relayed.chain([me]).map(|it| (id(it), Vec::new())).collect();
        (id(peer), Envelope::from(&Message::Subscribe { cancel: MemberSet::new(), cursors }))
    }));
    let mut nodes = Vec::from_iter((0..COPIES).map(|_| {
        let (crypto, key) = (Crypto::new(Hash::ZERO), trial::member_key(me));
        let config = Config {
            me: id(me),
            roster: roster.clone(),
            crypto,
            former_fleets: Vec::new(),
            key,
            seed: [0; 32],
        };
        let mut replica = Replica::start(config, Recovered::default());
        replica.allow_backlog();
        Node { view: replica.view(), replica, answers: subscriptions.clone() }
    }));

    let (mut number, mut runs) = (0, 0);
    for line in turns.chunks(TURNS_A_LINE) {
        let before = worked();
        for Turn { mail, writes } in line {
            for node in &mut nodes {
                let (vouched, unlinked, discards, notices) = Default::default();
                let (roster, routes, mail) = (roster.clone(), routes.clone(), mail.clone());
                node.take(
                    at(number),
                    Briefing { roster, vouched, routes, unlinked, mail, discards, notices },
                    writes,
                );
            }
            number += 1;
        }
        let (span_s, progress) =
            ((TURN * line.len() as u32).as_secs_f64(), nodes[0].replica.progress());
        println!(
            "to {:3} s: {:5.2} ms of each second; {:3.0} runs came in each, and {:3.0} were opened",
            at(number - 1).uptime.as_secs(),
            (worked() - before).as_secs_f64() * 1e3 / span_s / COPIES as f64,
            line.iter().map(|it| it.mail.len()).sum::<usize>() as f64 / span_s,
            (progress.runs - mem::replace(&mut runs, progress.runs)) as f64 / span_s,
        );
    }
    let (before, now) = (worked(), at(number).uptime);
    let digests = Vec::from_iter(nodes.iter_mut().map(|it| it.replica.read(now, "").digest()));
    println!("a first read of every key waits {:.1?}", (worked() - before) / COPIES as u32);
    let progress = nodes[0].replica.progress();
    assert!(digests.iter().all(|it| *it == digests[0]) && progress.has_caught_up);
    assert!(progress.refused_runs == 0 && nodes[0].replica.view().last_writes().count() == members);
}
