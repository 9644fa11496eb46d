//! Replicas on satellite links under virtual time. It stands in for the mesh with shortest paths
//! over fixed links, so that a test can say exactly who hears whom. And it stands in for the
//! transport with one that knows every rate, and so keeps to them exactly.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewatch_fleet::{
    Crypto, Evidence, Hash, IncarnationId, MemberId, MemberSet, Now, Roster, SecretKey, Timestamp,
    trial,
};
use tidewatch_mesh::{ByClass, Capacity, Class, RELAY_BITS_S, Reading};
use tidewatch_observed::history::{self, Bookmark, Eras, Page, Query};
use tidewatch_observed::record;
use tidewatch_observed::{
    Asked, Briefing, Chore, Config, Content, Coverage, Done, Envelope, Errand, FleetTime,
    Groundwork, IdempotencyKey, Message, Output, Parcel, Port, Receipt, Recovered, Replica, Reply,
    Report, Routes, Taken, Ticket, Update, Value, Vouched, WriteError,
};

/// As in a node.
pub const TICK: Duration = Duration::from_millis(40);
const DELAY: Duration = Duration::from_millis(300);
const LINK: Capacity = Capacity { up_bits_s: 2_000_000, down_bits_s: 2_000_000 };
const DRIBBLE: Duration = Duration::from_secs(11);
const CLOGGED: Duration = Duration::from_millis(500);
const PACKET_BYTES: usize = 1120;
const OVERHEAD_BYTES: usize = 100;
/// Of a link that decisions do not fill, and of an uplink that they do.
const SPARE_SHARE: f64 = 0.72;
const SWAMPED_SHARE: f64 = 0.05;
/// What is left of a vessel's 512 kbit/s once decisions have had their part.
pub const VESSEL: Capacity = Capacity { up_bits_s: 400_000, ..LINK };

/// What a reader is told of a key.
#[derive(Debug, Clone, PartialEq)]
pub enum Shown {
    Sure(Option<Content>),
    /// A register in doubt: its value, and then the others.
    Either(Vec<Value>),
    /// A counter in doubt, or a set with those of its elements that are.
    Doubted(Content, Vec<Value>),
}

#[derive(Debug, Clone, Default)]
pub struct Disk {
    pub log: Vec<Vec<u8>>,
    pub history: BTreeMap<Timestamp, Vec<Vec<u8>>>,
    pub written_bytes: usize,
    pub flushes: usize,
    /// The next start can tell that it is a copy.
    pub is_copy: bool,
}

pub struct Node {
    id: MemberId,
    pub replica: Replica,
    pub disk: Disk,
    /// What lies beside its key. A new machine has none, and a whole one that comes back has an old list.
    pub starts: Vec<IncarnationId>,
    pub saved: Option<Receipt>,
    pub proofs: Vec<Evidence>,
    /// They wait for a test that cares.
    pub errands: Vec<Errand>,
    /// The segment that it was last given to share, and whether it has noted that its keepers may all be liars.
    pub sharing: Option<(Parcel, bool)>,
    /// Bytes that arrived in each second.
    pub arrived: BTreeMap<u64, usize>,
    /// Of the pushes that arrived.
    pub pushed_bytes: usize,
    pub urgent_delta_bytes: usize,
    /// Of the questions and answers that arrived.
    pub enquiry_bytes: usize,
    pub packets_received: usize,
    /// All that a turn sends to one peer is one.
    pub bursts_sent: usize,
    /// It passes on no push.
    pub withholds: bool,
    /// It sends pages only just before they would be given up on.
    pub dribbles: bool,
    /// It claims what it holds, and gives none of it when asked.
    pub answers_only_probes: bool,
    /// What it does to each message that it sends.
    pub tampers: fn(&mut Message),
    /// It sends nothing at all.
    pub is_mute: bool,
    /// Decisions take the whole of its uplink.
    pub is_swamped: bool,
    /// It hears no supermajority.
    pub is_isolated: bool,
    /// No flush finishes.
    pub disk_is_stuck: bool,
    /// Until this uptime its replica gets no processor, though its links carry on.
    pub starved_until: Duration,
    pub clock_ahead: Duration,
    pub clock_behind: Duration,
    /// Those two are for its writes. At its turns its clock is so far behind.
    pub unset_by: Duration,
    /// Its replica is told the true time as the fleet's, and whether its neighbours' clocks bear that out.
    pub is_time_confirmed: Option<bool>,
    /// At its turns its clock is so far ahead.
    pub turns_ahead: Duration,
    /// Real time spent in the replica, in all and in its longest tick. Only benchmarks look.
    pub busy: Duration,
    pub longest_tick: Duration,
    pub paths: Routes,
    port: Port,
    /// Its turns take two ticks, as a real node's may: the groundwork is done in the first.
    pub lays_groundwork: bool,
    laid: Option<(Briefing, Groundwork)>,
    report: Option<Report>,
    lanes: BTreeMap<(Class, usize), Lane>,
    /// What the uplink and the downlink have room for.
    room_bytes: [f64; 2],
    sent_bytes_s: ByClass<f64>,
    /// What the disk will have done by the next tick.
    flushing: Vec<Chore>,
}

/// What waits in the transport for one peer in one class.
struct Lane {
    /// Each with how much of it is yet to leave.
    mail: VecDeque<(Envelope, usize)>,
    /// When it began to wait for its next packet.
    since: Duration,
}

impl Lane {
    fn bytes(&self) -> usize {
        self.mail.iter().map(|(_, left)| left).sum()
    }
}

pub struct Network {
    pub nodes: Vec<Node>,
    pub roster: Arc<Roster>,
    pub vouched: Vouched,
    /// Whatever a node holds under a retired key is vouched for as soon as it says so.
    pub vouches_at_once: bool,
    pub crypto: Crypto,
    pub rng: ChaCha8Rng,
    pub uptime: Duration,
    /// What the last `run` left over, short of a tick.
    owed: Duration,
    /// Of those whose links are not the usual.
    pub capacities: BTreeMap<usize, Capacity>,
    /// Of those that have been given new ones, from their next start.
    pub keys: BTreeMap<usize, SecretKey>,
    /// Of those that, from their next start, write as another member and with its key.
    pub twins: BTreeMap<usize, usize>,
    /// Of those whose folders are copies, how many starts came with that.
    pub copied_starts: BTreeMap<usize, usize>,
    pub is_refounded: bool,
    /// By idempotency key, the ticket that its client had before its first try.
    tickets: BTreeMap<IdempotencyKey, Ticket>,
    links: Vec<(usize, usize)>,
    in_flight: VecDeque<(Duration, usize, usize, Envelope)>,
}

pub fn id(index: usize) -> MemberId {
    MemberId(index as u16)
}

impl Network {
    pub fn new(members: usize, crypto: Crypto, seed: u64) -> Network {
        let mut network = Network {
            nodes: Vec::new(),
            roster: Arc::new(trial::genesis(&vec![1; members]).roster()),
            vouched: Vouched::default(),
            vouches_at_once: false,
            crypto,
            rng: ChaCha8Rng::seed_from_u64(seed),
            uptime: Duration::ZERO,
            owed: Duration::ZERO,
            capacities: BTreeMap::new(),
            keys: BTreeMap::new(),
            twins: BTreeMap::new(),
            copied_starts: BTreeMap::new(),
            is_refounded: false,
            tickets: BTreeMap::new(),
            links: Vec::new(),
            in_flight: VecDeque::new(),
        };
        for index in 0..members {
            let node = network.boot(index, Disk::default(), Vec::new());
            network.nodes.push(node);
        }
        network
    }

    /// Each member is linked to those that are `steps` places further round a ring.
    pub fn ring(members: usize, steps: &[usize]) -> Network {
        let mut network = Network::new(members, Crypto::simulated(Hash::ZERO), 0);
        network.link(ring(members, steps));
        network
    }

    pub fn links(&self) -> Vec<(usize, usize)> {
        self.links.clone()
    }

    pub fn cut_off(&mut self, side: impl Fn(usize) -> bool) {
        self.link(self.links().into_iter().filter(|&(a, b)| side(a) == side(b)).collect());
    }

    pub fn link(&mut self, links: Vec<(usize, usize)>) {
        let feeds = vec![None; self.nodes.len()];
        let lost = self
            .links
            .iter()
            .filter(|&&(a, b)| !links.contains(&(a, b)) && !links.contains(&(b, a)));
        for (a, b) in lost.flat_map(|&(a, b)| [(a, b), (b, a)]) {
            self.nodes[a].unlink(b);
        }
        for node in &mut self.nodes {
            node.paths =
                Routes { feeds: feeds.clone(), round_trip: DELAY * 2, ..Routes::default() };
        }
        for (a, b) in links.iter().flat_map(|&(a, b)| [(a, b), (b, a)]) {
            self.nodes[a].paths.neighbours.insert(id(b));
            self.nodes[a].paths.ready.insert(id(b));
        }
        self.links = links;
        let nodes = &mut self.nodes;
        self.in_flight.retain(|(_, from, to, _)| nodes[*from].paths.neighbours.contains(id(*to)));
        for author in (0..nodes.len()).map(id) {
            let (mut reached, mut edge) =
                (MemberSet::from_iter([author]), VecDeque::from([author]));
            while let Some(feed) = edge.pop_front() {
                for next in nodes[feed.index()].paths.neighbours.clone().iter() {
                    if reached.insert(next) {
                        nodes[next.index()].paths.feeds[author.index()] = Some(feed);
                        edge.push_back(next);
                    }
                }
            }
        }
    }

    /// A crash, which loses whatever was not flushed, and a start on `disk`.
    pub fn restart_on(&mut self, index: usize, disk: Disk) {
        self.restart_with(index, disk, self.nodes[index].starts.clone());
    }

    /// The same on a disk that shows itself to be a copy.
    pub fn restore(&mut self, index: usize, disk: Disk) {
        self.restart_on(index, Disk { is_copy: true, ..disk });
    }

    /// The same with another folder too, which lists these `starts`.
    pub fn restart_with(&mut self, index: usize, disk: Disk, starts: Vec<IncarnationId>) {
        self.nodes[index] = self.boot(index, disk, starts);
        self.in_flight.retain(|(_, from, to, _)| *from != index && *to != index);
        self.nodes.iter_mut().for_each(|node| node.unlink(index));
        self.link(self.links());
    }

    pub fn restart(&mut self, index: usize) {
        self.restart_on(index, self.nodes[index].disk.clone());
    }

    pub fn now(&self) -> Now {
        Now { wall: Timestamp(1_800_000_000_000).after(self.uptime), uptime: self.uptime }
    }

    pub fn try_write(&mut self, index: usize, updates: &[Update]) -> Result<Receipt, WriteError> {
        self.try_write_once(index, updates, None)
    }

    pub fn try_write_once(
        &mut self,
        index: usize,
        updates: &[Update],
        key: Option<IdempotencyKey>,
    ) -> Result<Receipt, WriteError> {
        self.try_write_with(index, updates, (key, None)).map(|it| it.receipt)
    }

    pub fn try_write_with(
        &mut self,
        index: usize,
        updates: &[Update],
        (key, ticket): (Option<IdempotencyKey>, Option<Ticket>),
    ) -> Result<Taken, WriteError> {
        let (now, mut out) = (self.now(), Vec::new());
        let Node { clock_ahead, clock_behind, .. } = self.nodes[index];
        let wall = Timestamp(now.wall.after(clock_ahead).0 - clock_behind.as_millis() as u64);
        let now = Now { wall, ..now };
        let client = key.map(|key| tidewatch_observed::Client {
            name: "plant",
            key: Some(key),
            ticket,
            session: None,
        });
        let receipt = self.nodes[index].replica.write_for(client, now, updates, &mut out);
        self.carry_out(index, out);
        receipt
    }

    /// As a client that uses tickets, and gives up if it is told that the outcome is unknown. Returns once
    /// it has its answer.
    pub fn write_with_ticket(&mut self, index: usize, updates: &[Update], key: &str) {
        let key = IdempotencyKey::new("plant", key);
        let is_first_try = !self.tickets.contains_key(&key);
        let ticket = *self.tickets.entry(key).or_insert(self.nodes[index].replica.ticket());
        match self.try_write_with(index, updates, (Some(key), Some(ticket))) {
            Err(WriteError::OutcomeUnknown) => assert!(!is_first_try),
            taken => {
                while self.nodes[index].saved < Some(taken.clone().unwrap().receipt) {
                    self.tick();
                }
            }
        }
    }

    /// Returns once the updates are saved.
    pub fn write(&mut self, index: usize, updates: &[Update]) {
        let receipt = self.try_write(index, updates).unwrap();
        while self.nodes[index].saved < Some(receipt) {
            self.tick();
        }
    }

    pub fn inject(&mut self, from: usize, to: usize, message: &Message) {
        let is_held =
            self.nodes[from].dribbles && matches!(message, Message::Reply(Reply::Pages(..)));
        let due = self.uptime + if is_held { DRIBBLE } else { DELAY };
        let at = self.in_flight.partition_point(|earlier| earlier.0 <= due);
        self.in_flight.insert(at, (due, from, to, message.into()));
    }

    pub fn read(&self, index: usize, key: &str) -> Option<Content> {
        self.nodes[index].replica.view().get(key).map(|reading| reading.content)
    }

    /// For a read of history that begins now. The fleet's time trails, as in a node.
    pub fn asked(&self) -> Asked {
        Asked { uptime: self.uptime, settled: self.now().wall.before(Duration::from_secs(8)) }
    }

    /// As the API reads history, which waits for proofs. `left` says when the query's author left the fleet.
    pub fn coverage(&mut self, reader: usize, query: &Query, left: Option<Timestamp>) -> Coverage {
        let (asked, departures) = (self.asked(), query.author.zip(left).into_iter().collect());
        loop {
            let found =
                self.nodes[reader].replica.coverage(self.uptime, (query, asked), &departures);
            if self.uptime >= asked.uptime + found.wait {
                return found;
            }
            self.tick();
        }
    }

    pub fn shown(&self, index: usize, key: &str) -> Shown {
        match self.nodes[index].replica.view().get(key) {
            Some(it) if !it.in_doubt => Shown::Sure(Some(it.content)),
            Some(it) => match it.content {
                Content::Register(value) => Shown::Either([vec![value], it.others].concat()),
                content => Shown::Doubted(content, it.others),
            },
            None => Shown::Sure(None),
        }
    }

    pub fn run(&mut self, seconds: f64) {
        self.owed += Duration::from_secs_f64(seconds);
        while let Some(rest) = self.owed.checked_sub(TICK) {
            self.owed = rest;
            self.tick();
        }
    }

    /// Runs until the nodes `among` have one digest, and gives the seconds that it took.
    #[track_caller]
    pub fn settle(&mut self, among: impl Fn(usize) -> bool, seconds_max: u32) -> u32 {
        for seconds in 1..=seconds_max {
            self.run(1.0);
            let nodes = self.nodes.iter().enumerate().filter(|(index, _)| among(*index));
            let digests: Vec<_> = nodes.map(|(_, node)| node.replica.view().digest()).collect();
            if digests.iter().all(|digest| *digest == digests[0]) {
                return seconds;
            }
        }
        panic!("digests still differ after {seconds_max} s");
    }

    pub fn tick(&mut self) {
        self.uptime += TICK;
        let now = self.now();
        while let Some((_, from, to, mail)) = self.in_flight.pop_front_if(|it| it.0 <= now.uptime) {
            let node = &mut self.nodes[to];
            *node.arrived.entry(now.uptime.as_secs()).or_default() += mail.bytes();
            match mail.open() {
                Some(Message::Push { .. }) => node.pushed_bytes += mail.bytes(),
                Some(Message::UrgentDeltas(_) | Message::CompactDeltas(_)) => {
                    node.urgent_delta_bytes += mail.bytes()
                }
                Some(Message::Question(_) | Message::Answer(_)) => {
                    node.enquiry_bytes += mail.bytes()
                }
                _ => {}
            }
            node.port.receive(id(from), mail);
        }
        for index in 0..self.nodes.len() {
            let (node, mut out) = (&mut self.nodes[index], Vec::new());
            if now.uptime < node.starved_until {
                continue;
            }
            let done =
                if node.disk_is_stuck { Vec::new() } else { std::mem::take(&mut node.flushing) };
            for chore in done {
                node.write_to_disk(now, chore, &mut out);
            }
            if let Some(mut report) = node.report.take() {
                node.port.debrief(&mut report);
                node.proofs.extend(report.equivocations);
                for (author, snapshots) in report.unvouched.iter().filter(|_| self.vouches_at_once)
                {
                    let new = snapshots.iter().map(|content| (*author, content.half()));
                    self.vouched = Arc::new(self.vouched.iter().copied().chain(new).collect());
                }
                node.bursts_sent += MemberSet::from_iter(report.mail.iter().map(|it| it.0)).len();
                report.mail.into_iter().for_each(|mail| node.post(now.uptime, mail));
            }
            if let Some((briefing, groundwork)) = node.laid.take() {
                node.replica.take_groundwork(now, groundwork);
                node.report = Some(node.replica.turn(now, briefing, &mut out));
            }
            if self.nodes[index].port.is_due(now.uptime) {
                let (fleet, routes) =
                    ((self.roster.clone(), self.vouched.clone()), self.routes(index));
                let (node, began) = (&mut self.nodes[index], Instant::now());
                let mut briefing = node.port.brief(now.uptime, fleet, routes);
                let wall = Timestamp(
                    now.wall.after(node.turns_ahead).0 - node.unset_by.as_millis() as u64,
                );
                let now = Now { wall, ..now };
                if node.lays_groundwork {
                    let mut groundwork = node.replica.lay_groundwork(now, &mut briefing);
                    groundwork.work();
                    node.laid = Some((briefing, groundwork));
                } else {
                    node.report = Some(node.replica.turn(now, briefing, &mut out));
                }
                node.longest_tick = node.longest_tick.max(began.elapsed());
                node.busy += began.elapsed();
            }
            self.carry_out(index, out);
        }
        self.transmit();
    }

    fn capacity(&self, index: usize) -> Capacity {
        self.capacities.get(&index).copied().unwrap_or(LINK)
    }

    /// Up and down, in bytes a second.
    fn spare(&self, index: usize) -> [f64; 2] {
        let Capacity { up_bits_s, down_bits_s } = self.capacity(index);
        let up_share = if self.nodes[index].is_swamped { SWAMPED_SHARE } else { SPARE_SHARE };
        [up_bits_s as f64 * up_share / 8.0, down_bits_s as f64 * SPARE_SHARE / 8.0]
    }

    fn routes(&self, index: usize) -> Routes {
        let (node, capacity, mut link) =
            (&self.nodes[index], self.capacity(index), Reading::default());
        (link.up.capacity_bits_s, link.up.usable_bits_s) = (capacity.up_bits_s, capacity.up_bits_s);
        (link.down.capacity_bits_s, link.down.usable_bits_s) =
            (capacity.down_bits_s, capacity.down_bits_s);
        link.sent_bits_s = node.sent_bytes_s.map(|bytes_s| bytes_s as u64 * 8);
        link.sent_bits_s[Class::Decisions as usize] =
            capacity.up_bits_s - self.spare(index)[0] as u64 * 8;
        for (&(class, to), lane) in &node.lanes {
            let bytes = lane.bytes();
            let has_credit = self.nodes[to].room_bytes[1] > 0.0;
            link.queued_bytes[class as usize] += if has_credit { bytes } else { 0 };
            let grant_bytes_s = self.spare(to)[1] / self.nodes[to].paths.neighbours.len() as f64;
            if bytes as f64 > grant_bytes_s * CLOGGED.as_secs_f64() {
                link.clogged[class as usize].insert(id(to));
            }
        }
        let down_bits_s =
            node.paths.neighbours.iter().map(|it| (it, self.capacity(it.index()).down_bits_s));
        let is_wide = |it: &MemberId| self.capacity(it.index()).up_bits_s >= RELAY_BITS_S;
        let time = |is_confirmed| FleetTime { reached: self.now().wall, is_confirmed };
        Routes {
            time: node.is_time_confirmed.map(time).unwrap_or_default(),
            is_live: !node.is_isolated,
            link,
            down_bits_s: down_bits_s.collect(),
            local: Default::default(),
            wide_uplinks: node.paths.neighbours.iter().filter(is_wide).collect(),
            ..node.paths.clone()
        }
    }

    /// Lanes take turns, a packet at a time, while both ends have room.
    fn transmit(&mut self) {
        let mut lanes = Vec::new();
        for index in 0..self.nodes.len() {
            let (spare, node) = (self.spare(index), &mut self.nodes[index]);
            for (room, earned) in
                node.room_bytes.iter_mut().zip(spare.map(|it| it * TICK.as_secs_f64()))
            {
                *room = (*room + earned).min(earned);
            }
            node.sent_bytes_s = node.sent_bytes_s.map(|it| it * (1.0 - TICK.as_secs_f64()));
            lanes.extend(node.lanes.keys().map(|&lane| (index, lane)));
        }
        // Each class has four times the share of the next.
        let waited = |&(from, lane): &(usize, (Class, usize))| {
            let since = self.nodes[from].lanes[&lane].since;
            (self.uptime + TICK - since)
                / 4u32.pow((lane.0 as u32).saturating_sub(Class::Observed as u32))
        };
        lanes.sort_by_cached_key(|lane| Reverse(waited(lane)));
        while !lanes.is_empty() {
            lanes.retain(|&(from, (class, to))| {
                let has_room =
                    self.nodes[from].room_bytes[0] > 0.0 && self.nodes[to].room_bytes[1] > 0.0;
                has_room && self.send_packet(from, class, to)
            });
        }
    }

    /// Says whether the lane has more.
    fn send_packet(&mut self, from: usize, class: Class, to: usize) -> bool {
        let node = &mut self.nodes[from];
        let mut lane = node.lanes.remove(&(class, to)).unwrap();
        let bytes = lane.mail[0].1.min(PACKET_BYTES);
        (lane.mail[0].1, lane.since) = (lane.mail[0].1 - bytes, self.uptime);
        let whole = lane.mail.pop_front_if(|(_, left)| *left == 0);
        let has_more = !lane.mail.is_empty();
        node.lanes.extend(has_more.then_some(((class, to), lane)));
        node.sent_bytes_s[class as usize] += bytes as f64;
        node.room_bytes[0] -= (bytes + OVERHEAD_BYTES) as f64;
        self.nodes[to].packets_received += 1;
        self.nodes[to].room_bytes[1] -= (bytes + OVERHEAD_BYTES) as f64;
        if let Some((envelope, _)) = whole {
            let mut message = envelope.open().unwrap();
            (self.nodes[from].tampers)(&mut message);
            self.inject(from, to, &message);
        }
        has_more
    }

    fn boot(&mut self, index: usize, mut disk: Disk, mut starts: Vec<IncarnationId>) -> Node {
        let member = self.twins.get(&index).copied().unwrap_or(index);
        let config = Config {
            me: id(member),
            roster: self.roster.clone(),
            // The first node checks every signature itself, so its time is that of a real node.
            crypto: if index == 0 { Crypto::new(self.crypto.fleet()) } else { self.crypto.clone() },
            former_fleets: Vec::from_iter(self.is_refounded.then(|| self.crypto.fleet())),
            key: self.keys.get(&index).cloned().unwrap_or_else(|| trial::member_key(member)),
            seed: self.rng.random(),
        };
        let recovered = Recovered {
            records: disk.log.clone(),
            newest_segment: disk.history.keys().last().copied(),
            is_copy: std::mem::take(&mut disk.is_copy),
            starts: starts.clone(),
            copied_starts: self.copied_starts.get(&index).copied().unwrap_or(0),
            ..Recovered::default()
        };
        let replica = Replica::start(config, recovered);
        starts.push(replica.start_id());
        Node {
            id: id(index),
            replica,
            disk,
            starts,
            saved: None,
            proofs: Vec::new(),
            errands: Vec::new(),
            sharing: None,
            arrived: BTreeMap::new(),
            pushed_bytes: 0,
            urgent_delta_bytes: 0,
            enquiry_bytes: 0,
            packets_received: 0,
            bursts_sent: 0,
            withholds: false,
            dribbles: false,
            answers_only_probes: false,
            tampers: |_| {},
            is_mute: false,
            is_swamped: false,
            is_isolated: false,
            disk_is_stuck: false,
            starved_until: Duration::ZERO,
            clock_ahead: Duration::ZERO,
            clock_behind: Duration::ZERO,
            unset_by: Duration::ZERO,
            is_time_confirmed: None,
            turns_ahead: Duration::ZERO,
            busy: Duration::ZERO,
            longest_tick: Duration::ZERO,
            paths: Routes::default(),
            port: Port::default(),
            lays_groundwork: false,
            laid: None,
            report: None,
            lanes: BTreeMap::new(),
            room_bytes: [0.0; 2],
            sent_bytes_s: ByClass::default(),
            flushing: Vec::new(),
        }
    }

    pub fn carry_out(&mut self, index: usize, outputs: Vec<Output>) {
        for output in outputs {
            let node = &mut self.nodes[index];
            match output {
                Output::Saved(receipt) => node.saved = node.saved.max(Some(receipt)),
                Output::Errand(Errand::LookUp(old)) => {
                    let ((segments, read), mut out) = (node.disk.segments(), Vec::new());
                    let done = Done::LookedUp(old.look_up(&segments, read));
                    node.replica.done(self.uptime, done, &mut out);
                    self.carry_out(index, out);
                }
                Output::Errand(errand) => node.errands.push(errand),
                Output::Question(question) if question.is_for_a_carrier() => {
                    let (segments, read) = node.disk.segments();
                    node.replica
                        .hand_over(&question, history::carried(&question.query, &segments, read));
                }
                Output::Question(question) => {
                    let page = node.disk.page(&question.query, question.bookmark.clone());
                    node.replica.answer(&question, &page);
                }
                Output::Disk(chore) => node.flushing.push(chore),
            }
        }
    }
}

impl Disk {
    /// Their names, and what reads each.
    fn segments(&self) -> (Vec<Timestamp>, impl Fn(Timestamp) -> Vec<Vec<u8>>) {
        let names = self.history.keys().copied().chain(record::opened(&self.log)).collect();
        (names, |opened| self.history.get(&opened).unwrap_or(&self.log).clone())
    }

    pub fn page(&self, query: &Query, bookmark: Option<Bookmark>) -> Page {
        self.page_by((&trial::genesis(&[1]).roster().into(), &Eras::default()), query, bookmark)
    }

    /// Each of an author's keys in `roster`, and each of its `eras`, has its turn.
    pub fn page_by(
        &self,
        (roster, eras): (&Arc<Roster>, &Eras),
        query: &Query,
        bookmark: Option<Bookmark>,
    ) -> Page {
        let (segments, read) = self.segments();
        history::page_by(
            (roster, Some(eras)),
            query,
            (bookmark, history::PAGE_BYTES_MAX),
            &segments,
            read,
        )
    }
}

impl Node {
    /// The stream that it last wrote, as its log has it.
    pub fn stream(&self) -> IncarnationId {
        let runs = self.disk.history.values().chain([&self.disk.log]).flatten().rev();
        let mut runs = runs.filter_map(|it| record::decode(it)?.0.as_run().cloned());
        runs.find(|run| run.author == self.id).expect("it has written").start
    }

    pub fn queued_bytes(&self) -> usize {
        self.lanes.values().map(Lane::bytes).sum()
    }

    fn unlink(&mut self, peer: usize) {
        self.port.unlink(id(peer));
        self.lanes.retain(|&(_, to), _| to != peer);
    }

    fn post(&mut self, since: Duration, (peer, class, envelope): (MemberId, Class, Envelope)) {
        let is_withheld = match envelope.open().unwrap() {
            Message::Push { .. } | Message::UrgentDeltas(_) | Message::CompactDeltas(_) => {
                self.withholds
            }
            Message::Reply(Reply::Differences(..) | Reply::Seals(_)) => false,
            Message::Reply(_) => self.answers_only_probes,
            _ => false,
        };
        if !self.is_mute && !is_withheld {
            let bytes = envelope.bytes();
            self.lanes
                .entry((class, peer.index()))
                .or_insert(Lane { mail: VecDeque::new(), since })
                .mail
                .push_back((envelope, bytes));
        }
    }

    fn write_to_disk(&mut self, now: Now, chore: Chore, out: &mut Vec<Output>) {
        let bytes = |records: &[Vec<u8>]| records.iter().map(|it| it.len() + 16).sum::<usize>();
        match chore {
            Chore::Save(records) => {
                self.disk.written_bytes += bytes(&records);
                self.disk.flushes += 1;
                self.disk.log.extend(records);
                self.replica.flushed(now, out);
            }
            Chore::Roll { closed, opening } => {
                self.disk.written_bytes += bytes(&opening);
                self.disk.history.insert(closed, std::mem::replace(&mut self.disk.log, opening));
            }
        }
    }
}

pub fn ring(members: usize, steps: &[usize]) -> Vec<(usize, usize)> {
    (0..members).flat_map(|a| steps.iter().map(move |step| (a, (a + step) % members))).collect()
}
