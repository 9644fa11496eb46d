//! Four voters on a network that loses nothing but to a cut. It sees every event that they log.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use tidewatch_fleet::{Hash, Height, MemberId, Timestamp, codec, trial};
use tidewatch_node::{Effect, Events, Input, Record, State, Status, TICK};
use tidewatch_storage::folder::Folder;

use crate::host::Host;

pub const VOTERS: usize = 4;
const ONE_WAY: Duration = Duration::from_millis(280);
const SETTLES_WITHIN: Duration = Duration::from_secs(240);

pub struct Fleet {
    pub folders: [Folder; VOTERS],
    pub time: Timestamp,
    /// Only those with the same number hear each other.
    pub islands: [u8; VOTERS],
    hosts: [Option<Host>; VOTERS],
    seed: u64,
    /// Each is here both ways.
    links: BTreeSet<(usize, usize)>,
    under_way: VecDeque<(Timestamp, (usize, usize), Vec<u8>)>,
    signed: BTreeMap<(Hash, MemberId, Height, String), Hash>,
}

fn member(host: usize) -> MemberId {
    MemberId(host as u16)
}

impl Fleet {
    pub fn new(folders: [Folder; VOTERS], time: Timestamp, seed: u64) -> Fleet {
        let (islands, hosts, links, under_way, signed) = Default::default();
        Fleet { folders, time, islands, hosts, seed, links, under_way, signed }
    }

    pub fn host(&mut self, host: usize) -> &mut Host {
        self.hosts[host].as_mut().expect("it is running")
    }

    pub fn is_running(&self, host: usize) -> bool {
        self.hosts[host].is_some()
    }

    pub fn status(&mut self, host: usize) -> Status {
        let Host { node, now, .. } = self.host(host);
        node.status(*now)
    }

    pub fn start_all(&mut self) {
        for (index, (host, folder)) in self.hosts.iter_mut().zip(&self.folders).enumerate() {
            let seed = Hash::of("a start", &(self.seed, index, self.time));
            host.get_or_insert_with(|| Host::start(folder, self.time, seed));
        }
    }

    pub fn stop(&mut self, host: usize) {
        self.hosts[host].take().into_iter().for_each(Host::lose_power);
        self.step();
    }

    pub fn run(&mut self, seconds: u64) {
        let end = self.time.after(Duration::from_secs(seconds));
        while self.time < end {
            self.step();
        }
    }

    pub fn until(&mut self, what: &str, mut holds: impl FnMut(&mut Fleet) -> bool) {
        let end = self.time.after(SETTLES_WITHIN);
        while !holds(self) {
            assert!(self.time < end, "waited in vain for {what}");
            self.run(1);
        }
    }

    /// Heals it, until all vote and hold the whole order with nothing pending.
    pub fn settle(&mut self) {
        self.islands = Default::default();
        self.until("the fleet to settle", |fleet| {
            let position = fleet.status(0).position;
            (0..VOTERS).all(|index| {
                let (status, host) = (fleet.status(index), fleet.host(index));
                (status.state, status.voting, status.position) == (State::Live, true, position)
                    && host.node.pending().next().is_none()
                    && host.archive.missing() == 0
            })
        });
    }

    fn hear_each_other(&self, (one, other): (usize, usize)) -> bool {
        [one, other].iter().all(|&it| it < VOTERS && self.is_running(it))
            && self.islands[one] == self.islands[other]
    }

    fn tell(&mut self, host: usize, input: Input) {
        if let Some(host) = &mut self.hosts[host] {
            host.feed(input);
        }
    }

    fn unlink(&mut self, link @ (host, peer): (usize, usize)) {
        if self.links.remove(&link) {
            self.tell(host, Input::Disconnected(member(peer)));
        }
    }

    fn step(&mut self) {
        self.time = self.time.after(TICK);
        let broken = self.links.iter().copied().filter(|&it| !self.hear_each_other(it));
        Vec::from_iter(broken).into_iter().for_each(|it| self.unlink(it));
        self.under_way.retain(|(_, link, _)| self.links.contains(link));
        while let Some((_, (from, to), bytes)) = self.under_way.pop_front_if(|it| it.0 <= self.time)
        {
            self.tell(to, Input::Received { peer: member(from), bytes });
        }
        for index in 0..VOTERS {
            let Some(host) = &mut self.hosts[index] else { continue };
            (host.now.wall, host.now.uptime) = (self.time, host.now.uptime + TICK);
            let gaps = host.archive.report_gaps().map(Input::Archive);
            gaps.into_iter().for_each(|it| host.feed(it));
            host.feed(Input::Gauged(Box::default()));
            host.feed(Input::Tick);
            std::mem::take(&mut host.effects).into_iter().for_each(|it| self.carry_out(index, it));
        }
    }

    fn carry_out(&mut self, from: usize, effect: Effect) {
        match effect {
            Effect::Dial { peer, .. } if !self.links.contains(&(from, peer.index())) => {
                self.dial(from, peer.index())
            }
            Effect::HangUp(peer) => {
                self.unlink((from, peer.index()));
                self.unlink((peer.index(), from));
            }
            Effect::Send { peer, bytes, .. } => {
                self.under_way.push_back((self.time.after(ONE_WAY), (from, peer.index()), bytes))
            }
            Effect::Append(record) if let Ok(Record::Events(events)) = codec::decode(&record) => {
                self.see(from, &events)
            }
            _ => {}
        }
    }

    fn dial(&mut self, from: usize, to: usize) {
        if !self.hear_each_other((from, to)) {
            return self.tell(from, Input::Disconnected(member(to)));
        }
        for (host, other) in [(from, to), (to, from)] {
            self.links.insert((host, other));
            let (peer, path) = (member(other), trial::member(other, 1).address.unwrap().into());
            self.tell(host, Input::Connected { peer, dialed: host == from, path });
            self.tell(host, Input::Measured { peer, round_trip: ONE_WAY * 2 });
        }
    }

    /// No key signs twice, whether or not any member ever holds both.
    fn see(
        &mut self,
        host: usize,
        Events { height, aggregates, lists, payload_blocks, .. }: &Events,
    ) {
        let (me, fleet) = (member(host), self.host(host).node.ledger().fleet());
        let round_blocks =
            aggregates.iter().flat_map(|it| it.contents_of(me)).map(|it| ("beat".into(), it));
        let lists = lists.iter().map(|(it, _)| &it.event).filter(|it| it.author == me);
        let lists = lists.map(|it| ("list".into(), Hash::of("event", it)));
        let payload_blocks =
            payload_blocks.iter().map(|it| &it.event).filter(|it| it.slot.author == me);
        let payload_blocks =
            payload_blocks.map(|it| (format!("{:?}", it.slot.role), Hash::of("event", it)));
        for (kind, event) in round_blocks.chain(lists).chain(payload_blocks) {
            let first = *self.signed.entry((fleet, me, *height, kind)).or_insert(event);
            assert!(first == event, "host {host} has signed twice at {height:?}");
        }
    }
}
