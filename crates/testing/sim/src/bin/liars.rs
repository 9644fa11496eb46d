//! Simulated time to final while just under a third of a fleet lies, for each character in turn.
//!
//! At the end, one honest node comes back with an empty disk and must catch up among them.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use clap::Parser;
use tidewatch_fleet::{Round, codec};
use tidewatch_liars::Character;
use tidewatch_node::wire::Message;
use tidewatch_node::{Effect, Payload, State};
use tidewatch_order::{Count, Role, View};
use tidewatch_sim::{Backup, Crews, Fleet, Layout, PROMISED, Profile, Spent, Violation};

const SECOND: Duration = Duration::from_secs(1);
const WATCH_SECONDS: usize = 5;
/// Of the honest nodes. All that a watched one sends is decoded again.
const WATCHED_ONE_IN: usize = 7;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Prints a row of a table for each character. RAYON_NUM_THREADS limits the cores used.
#[derive(Parser)]
struct Options {
    /// All of them, if none is named.
    characters: Vec<Character>,
    #[arg(long, default_value_t = 120)]
    nodes: usize,
    #[arg(long, default_value_t = 39)]
    liars: usize,
    /// Each honest node's share of a server's core. With 0, computing takes no time.
    #[arg(long, default_value_t = 0.06)]
    cores: f64,
    /// How long proposals are timed for.
    #[arg(long, default_value_t = 90)]
    seconds: u32,
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The liars restart to begin, and so come back to signing over half a minute.
    // Off, since liars that begin together are the harder case. Give it to compare with a real run
    // whose liars were restarted. It has no gain to measure. See journal/design/many-forkers-at-once.md.
    #[arg(long)]
    restarted: bool,
    /// Leaves out the return from an empty disk.
    // Off, since that is half of the result. Give it at 480, where it takes minutes. See
    // journal/design/liars-under-lists.md.
    #[arg(long)]
    no_return: bool,
    /// Prints how far the honest have got and what they send, every five seconds.
    // Off, since it buries the result. Give it to see where a run stalls. It has no gain to
    // measure. See journal/design/liars.md.
    #[arg(long)]
    watch: bool,
}

fn main() {
    let options = Options::parse();
    println!("| Liar | p50 s | p99 s | pending | all expelled s | caught up s | kbit/s up |");
    let named = &options.characters;
    for &character in if named.is_empty() { Character::all() } else { named } {
        let row = measure(&options, character).unwrap_or_else(|violation| violation.to_string());
        println!("| {character} | {row} |");
    }
}

fn measure(options: &Options, character: Character) -> Result<String, Violation> {
    let Options { nodes, liars, seconds, seed, .. } = *options;
    let layout = Layout {
        parallel: true,
        watches_signatures: nodes <= 120,
        ..Layout::new(nodes, Profile::GEO)
    };
    let (mut fleet, mut crews) = (Fleet::started(layout, seed), Crews::new(200, nodes * 2, seed));
    fleet.settle(PROMISED)?;
    crews.work(&mut fleet, 20 * SECOND)?;

    // As in the lab, they all begin at one moment, and are stopped when the timing ends.
    let corrupted = || (1..=liars).map(|it| it * (nodes - 1) / liars);
    for liar in corrupted() {
        if options.restarted {
            fleet.hosts[liar].crash();
        }
        fleet.hosts[liar].corrupt(character);
        fleet.start(liar);
    }
    let share = (options.cores > 0.0).then_some(options.cores);
    fleet.hosts.iter_mut().filter(|it| it.is_honest()).for_each(|it| it.processor.share = share);
    let mut watcher = options.watch.then(|| Watcher::of(&mut fleet));
    let mut work = |fleet: &mut Fleet| {
        crews.work(fleet, SECOND)?;
        if let Some(watcher) = &mut watcher {
            watcher.look(fleet);
        }
        Ok::<_, Violation>(())
    };
    let honest_bytes = |fleet: &Fleet| -> u64 {
        fleet.hosts.iter().filter(|it| it.is_honest()).map(|it| it.traffic().0.bytes).sum()
    };
    let (began, bytes_before) = (fleet.now(), honest_bytes(&fleet));
    let mut expelled = None;
    for second in 1..=seconds {
        work(&mut fleet)?;
        let mut honest = fleet.hosts.iter().filter(|it| it.is_honest()).flat_map(|it| it.node());
        if liars > 0 && honest.all(|node| node.ledger().convictions() == liars) {
            expelled.get_or_insert(second);
        }
    }
    let (ended, bytes) = (fleet.now(), honest_bytes(&fleet) - bytes_before);
    corrupted().for_each(|liar| fleet.hosts[liar].crash());
    let mut waited = 0;
    let timed = |fleet: &Fleet| -> Vec<_> {
        let proposals = fleet.audit().proposals().copied();
        proposals.filter(|it| (began..ended).contains(&it.proposed_at)).collect()
    };
    while waited < 60 && timed(&fleet).iter().any(|it| it.ordered_at.is_none()) {
        work(&mut fleet)?;
        waited += 1;
    }
    let proposals = timed(&fleet);
    let pending = proposals.iter().filter(|it| it.ordered_at.is_none()).count();
    let waits = proposals.iter().map(|it| it.ordered_at.unwrap_or(fleet.now()) - it.proposed_at);
    let mut waits: Vec<_> = waits.map(|wait| wait.as_secs_f64()).collect();
    waits.sort_by(f64::total_cmp);
    let [p50, p99] = [50, 99].map(|percent| waits[waits.len() * percent / 100]);

    corrupted().for_each(|liar| fleet.start(liar));
    let caught_up = if options.no_return { None } else { catch_up(&mut fleet, &mut crews)? };
    let [expelled, caught_up] =
        [expelled, caught_up].map(|it| it.map_or("-".into(), |s| s.to_string()));
    let kbit_s = bytes / 125 / u64::from(seconds) / (nodes - liars) as u64;
    Ok(format!("{p50:.1} | {p99:.1} | {pending} | {expelled} | {caught_up} | {kbit_s}"))
}

/// The seconds that an honest node takes from an empty disk to the fleet's position, if it does.
/// With no honest node to spare, liars that don't vote stall the fleet, so it need not get live.
fn catch_up(fleet: &mut Fleet, crews: &mut Crews) -> Result<Option<u32>, Violation> {
    let position = fleet.audit().position();
    fleet.replace_disk(0, Backup::default());
    fleet.start(0);
    for second in 1..=PROMISED.as_secs() as u32 {
        crews.work(fleet, SECOND)?;
        let status = fleet.hosts[0].status(fleet.now());
        if status.is_some_and(|it| it.state == State::Live || it.position >= position) {
            return Ok(Some(second));
        }
    }
    Ok(None)
}

/// How many messages of each kind have been sent, and their bytes.
type Sent = BTreeMap<String, (usize, usize)>;

#[derive(Default)]
struct Watcher {
    seconds: usize,
    watched: Vec<usize>,
    sent: Arc<Mutex<Sent>>,
    /// Checks of aggregates, and the milliseconds spent on those and in all, when it last looked.
    spent: [usize; 3],
}

impl Watcher {
    fn of(fleet: &mut Fleet) -> Watcher {
        let mut watcher = Watcher::default();
        for host in fleet.hosts.iter_mut().filter(|it| it.is_honest()).step_by(WATCHED_ONE_IN) {
            let sent = watcher.sent.clone();
            watcher.watched.push(host.index);
            host.meddler = Some(Box::new(move |node, now, input, out| {
                let before = out.len();
                node.step(now, input, out);
                for effect in &out[before..] {
                    let Effect::Send { bytes, .. } = effect else { continue };
                    let (kind, mut sent) = (kind_of(bytes), sent.lock().unwrap());
                    let (count, all) = sent.entry(kind).or_default();
                    (*count, *all) = (*count + 1, *all + bytes.len());
                }
            }));
        }
        watcher.newly_spent(fleet);
        watcher
    }

    fn newly_spent(&mut self, fleet: &Fleet) -> [usize; 3] {
        let aggregate = |of: fn(&Spent) -> u128| -> usize {
            self.watched.iter().map(|&it| of(&fleet.hosts[it].processor.spent) as usize).sum()
        };
        let spent = [
            aggregate(|it| it.bls_checks as u128),
            aggregate(|it| it.bls.as_millis()),
            aggregate(|it| it.total().as_millis()),
        ];
        let before = std::mem::replace(&mut self.spent, spent);
        std::array::from_fn(|at| spent[at] - before[at])
    }

    /// To be called once a second.
    fn look(&mut self, fleet: &Fleet) {
        self.seconds += 1;
        if !self.seconds.is_multiple_of(WATCH_SECONDS) {
            return;
        }
        let honest = || fleet.hosts.iter().filter(|host| host.is_honest());
        let node_seconds = (WATCH_SECONDS * self.watched.len()) as f32;
        let [checks, bls_ms, all_ms] = self.newly_spent(fleet).map(|it| it as f32 / node_seconds);
        let mut sent = std::mem::take(&mut *self.sent.lock().unwrap());
        sent.retain(|_, &mut (count, bytes)| (count * 80 + bytes) as f32 > 40.0 * node_seconds);
        let sent = String::from_iter(sent.into_iter().map(|(kind, (count, bytes))| {
            format!(" {kind} {:.1}x{}", count as f32 / node_seconds, bytes / count)
        }));
        let mut statuses: Vec<_> = honest().filter_map(|host| host.status(fleet.now())).collect();
        statuses.sort_by_key(|status| (status.epoch, status.round));
        let middle = &statuses[statuses.len() / 2];
        println!(
            "{:3} s  epoch {} round {}, {} signing, {} links, position {}, {} pending at most\n       \
             each second: {checks:.1} checks, {bls_ms:.0} of {all_ms:.0} ms on BLS; messages x bytes:{sent}",
            self.seconds,
            middle.epoch,
            middle.round,
            middle.signing_weight,
            middle.peers,
            middle.position,
            honest().flat_map(|host| host.node()).map(|it| it.pending().count()).max().unwrap_or(0),
        );
        if let Some(view) = honest().find_map(|host| host.node()).map(|node| node.view()) {
            let rounds = view.frontier().saturating_sub(10)..view.frontier().saturating_sub(6);
            rounds.for_each(|round| println!("       {}", describe(view, round)));
        }
    }
}

/// The name of its variant, or for a want that of what is wanted.
fn kind_of(message: &[u8]) -> String {
    let spelt = match codec::decode(message).expect("a node can read its own messages") {
        Message::Want(want) => format!("Want{:?}", want.wanted),
        message => format!("{message:?}"),
    };
    spelt.chars().take_while(char::is_ascii_alphabetic).collect()
}

/// Its round blocks, how many each list names, and each election: who cited, the verdict and its
/// row.
fn describe(view: &View<Payload>, round: Round) -> String {
    let named = Vec::from_iter(view.lists(round).map(|list| list.members.len()));
    let elections = view.payload_blocks(round).map(|payload_block| {
        let citing = view
            .round_blocks(round + 1)
            .filter(|it| it.1.payload_blocks.contains(&(payload_block.slot, payload_block.hash())));
        let verdict = match view.verdicts(Count::first(round), payload_block.slot).next() {
            Some((row, vote)) => format!("{}{row}", if vote.is_some() { '+' } else { '-' }),
            None => "?".into(),
        };
        let role = if payload_block.slot.role == Role::ProposalBlock { 'b' } else { 'c' };
        format!(" {role}{}{verdict}", citing.map(|it| it.2.len()).sum::<usize>())
    });
    let (round_blocks, lists, first) =
        (view.authors(round).len(), named.len(), &named[..named.len().min(6)]);
    format!(
        "round {round}: {round_blocks} round blocks of {} bodies, {lists} lists of {first:?},{}",
        view.round_blocks(round).count(),
        String::from_iter(elections)
    )
}
