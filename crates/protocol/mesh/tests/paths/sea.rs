//! Meshes alone on lossless geostationary links that have addresses, NATs and dishes that can die.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tidewatch_fleet::{Crypto, Hash, MemberId, Now, Roster, codec, trial};
use tidewatch_mesh::{
    Action, AddressList, Mesh, Message, Notice, Path, SavedAddresses, Tuning, Uplink, Via,
};

const STEP: Duration = Duration::from_millis(100);
const ONE_WAY: Duration = Duration::from_millis(300);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Gate {
    Open,
    /// It lets in only those that were sent to, and translates nothing.
    Firewall,
    Cone,
    Symmetric,
}

#[derive(Clone)]
pub struct Dish {
    pub address: SocketAddr,
    pub gate: Gate,
    pub works: bool,
}

pub struct Host {
    pub mesh: Mesh,
    pub crypto: Crypto,
    pub dishes: Vec<Dish>,
    pub saved: Vec<AddressList>,
    answered: Vec<(MemberId, SocketAddr)>,
    is_stopped: bool,
    holes: BTreeSet<Path>,
    links: BTreeMap<MemberId, Connection>,
    dials: Vec<(MemberId, usize, Path, Duration)>,
}

/// The number tells it from its successor.
type Connection = (usize, Path);

enum Body {
    Call,
    Answer,
    Finished,
    Close,
    Heartbeat,
    Message(Box<Message>),
}

pub struct Sea {
    pub hosts: Vec<Host>,
    pub bytes_sent: usize,
    /// To each address.
    pub dials: BTreeMap<SocketAddr, usize>,
    pub now: Now,
    roster: Arc<Roster>,
    crypto: Crypto,
    serial: usize,
    in_flight: VecDeque<(Duration, MemberId, usize, Connection, Body)>,
}

pub fn dish(index: usize, provider: u8) -> Dish {
    let address = ([198, 18 + (index / 250) as u8, provider, (index % 250) as u8 + 1], 7400).into();
    Dish { address, gate: Gate::Open, works: true }
}

pub fn id(index: usize) -> MemberId {
    MemberId(index as u16)
}

impl Sea {
    /// The roster has each platform at its first provider's address.
    pub fn new(platforms: usize, vessels: usize, dishes: impl Fn(usize) -> Vec<Dish>) -> Sea {
        let mut roster = trial::genesis(&vec![1; platforms + vessels]).roster();
        for (index, member) in roster.members.iter_mut().enumerate() {
            member.address = (index < platforms).then(|| dish(index, 0).address);
        }
        let (hosts, bytes_sent, dials, now, serial, in_flight) = Default::default();
        let (roster, crypto) = (Arc::new(roster), Crypto::simulated(Hash::ZERO));
        let mut sea = Sea { hosts, bytes_sent, dials, now, roster, crypto, serial, in_flight };
        for index in 0..platforms + vessels {
            let host = sea.host(index, dishes(index), SavedAddresses::default());
            sea.hosts.push(host);
        }
        sea
    }

    fn host(&mut self, index: usize, dishes: Vec<Dish>, saved: SavedAddresses) -> Host {
        self.serial += 1;
        let crypto = self.crypto.metered();
        let mesh = Mesh::new(id(index), self.roster.clone(), Tuning::default(), self.serial as u64);
        let mut mesh = mesh.with_key(crypto.clone(), trial::member_key(index));
        mesh.notice(self.now, Notice::Remembered(saved.clone()));
        mesh.notice(self.now, Notice::Uplinks(dishes.iter().map(uplink).collect()));
        let (is_stopped, holes, links, dials) = Default::default();
        let SavedAddresses { lists: saved, answered } = saved;
        Host { mesh, crypto, dishes, saved, answered, is_stopped, holes, links, dials }
    }

    pub fn restart(&mut self, index: usize, dish: Dish, lists: Vec<AddressList>) {
        let saved = SavedAddresses { lists, answered: Vec::new() };
        self.hosts[index] = self.host(index, vec![dish], saved);
    }

    /// With all that it had saved.
    pub fn restart_whole(&mut self, index: usize, dish: Dish) {
        let Host { saved, answered, .. } = &self.hosts[index];
        let saved = SavedAddresses { lists: saved.clone(), answered: answered.clone() };
        self.hosts[index] = self.host(index, vec![dish], saved);
    }

    pub fn rekey(&mut self, index: usize) {
        let (roster, key) = (Arc::make_mut(&mut self.roster), trial::member_key(1000 + index));
        roster.members[index].rekey(key.publics(), roster.epoch);
        roster.epoch += 1;
        self.hosts.iter_mut().for_each(|it| it.mesh.set_roster(self.now, self.roster.clone()));
        self.hosts[index].mesh.set_key(self.crypto.clone(), key);
    }

    pub fn stop(&mut self, index: usize) {
        self.hosts[index].is_stopped = true;
        self.hosts[index].dishes.iter_mut().for_each(|dish| dish.works = false);
    }

    pub fn readdress(&mut self, index: usize, dish: Dish) {
        self.hosts[index].mesh.notice(self.now, Notice::Uplinks(vec![uplink(&dish)]));
        self.hosts[index].dishes = vec![dish];
    }

    pub fn run(&mut self, seconds: u32) {
        (0..seconds * 10).for_each(|_| self.step());
    }

    /// The seconds until the condition held.
    #[track_caller]
    pub fn run_until(&mut self, seconds_max: u32, holds: impl Fn(&Sea) -> bool) -> f64 {
        let mut steps = 1..=seconds_max * 10;
        let step = steps.find(|_| (self.step(), holds(self)).1);
        f64::from(step.expect("it holds in time")) / 10.0
    }

    /// Whether it hears every partner that it could link to.
    pub fn has_partners(&self, index: usize) -> bool {
        let mesh = &self.hosts[index].mesh;
        let mut lacking = mesh.partners().difference(mesh.responsive());
        lacking = lacking.difference(&mesh.out_of_reach());
        lacking.iter().all(|it| self.hosts[it.index()].mesh.out_of_reach().contains(id(index)))
    }

    pub fn all_have_partners(&self) -> bool {
        (0..self.hosts.len()).all(|index| self.has_partners(index))
    }

    /// Its responsive links by that uplink.
    pub fn links_by(&self, index: usize, uplink: u8) -> usize {
        let mesh = &self.hosts[index].mesh;
        let paths = mesh.responsive().iter().filter_map(|peer| mesh.path(peer));
        paths.filter(|path| path.via == Via::Uplink(uplink)).count()
    }

    fn step(&mut self) {
        self.now.uptime += STEP;
        let now = self.now;
        while let Some((_, from, to, link, body)) =
            self.in_flight.pop_front_if(|it| it.0 <= now.uptime)
        {
            self.deliver(from, to, link, body);
        }
        let mut actions = Vec::new();
        for index in 0..self.hosts.len() {
            if self.hosts[index].is_stopped {
                continue;
            }
            self.hosts[index].mesh.tick(now, &mut actions);
            actions.drain(..).for_each(|action| self.act(index, action));
            self.hosts[index].dials.retain(|it| now.uptime < it.3 + Duration::from_secs(8));
            for (_, serial, path, began) in self.hosts[index].dials.clone() {
                if [0, 900, 2700, 6300].contains(&(now.uptime - began).as_millis()) {
                    self.send(index, (serial, path), Body::Call);
                }
            }
            if now.uptime.subsec_millis() as usize == index % 10 * 100 {
                for link in self.hosts[index].links.clone().into_values() {
                    self.send(index, link, Body::Heartbeat);
                }
            }
        }
    }

    fn act(&mut self, index: usize, action: Action) {
        let host = &mut self.hosts[index];
        match action {
            Action::Dial(peer, path) => {
                self.serial += 1;
                *self.dials.entry(path.address).or_default() += 1;
                host.dials.push((peer, self.serial, path, self.now.uptime));
            }
            Action::HangUp(peer) => {
                host.dials.retain(|dial| dial.0 != peer);
                host.links
                    .remove(&peer)
                    .into_iter()
                    .for_each(|it| self.send(index, it, Body::Close));
            }
            Action::Send(peer, message) => {
                let link = host.links[&peer];
                self.bytes_sent += codec::encoded_len(&message);
                self.send(index, link, Body::Message(message.into()));
            }
            Action::Save(saved) => (host.saved, host.answered) = (saved.lists, saved.answered),
            Action::Resolve(_) => {}
        }
    }

    fn send(&mut self, from: usize, (serial, path): Connection, body: Body) {
        let (Via::Uplink(at), SocketAddr::V4(to)) = (path.via, path.address) else { return };
        self.hosts[from].holes.insert(path);
        let own = &self.hosts[from].dishes[usize::from(at)];
        let (address, [_, high, _, low]) = (outside(own, path.address), to.ip().octets());
        let to = usize::from(high.wrapping_sub(18)) * 250 + usize::from(low.wrapping_sub(1));
        let Some(host) = self.hosts.get(to).filter(|_| own.works) else { return };
        for (via, theirs) in (0..).map(Via::Uplink).zip(&host.dishes) {
            let back = Path { via, address };
            let passes = theirs.gate == Gate::Open || host.holes.contains(&back);
            if theirs.works && passes && outside(theirs, address) == path.address {
                let due = self.now.uptime + ONE_WAY;
                return self.in_flight.push_back((due, id(from), to, (serial, back), body));
            }
        }
    }

    fn deliver(&mut self, from: MemberId, to: usize, link: Connection, body: Body) {
        let Host { mesh, links, dials, .. } = &mut self.hosts[to];
        let (is_newer, dialed) = (links.get(&from) < Some(&link), matches!(body, Body::Answer));
        match body {
            Body::Call if self.roster.members[to].address.is_some() => {
                self.send(to, link, Body::Answer)
            }
            Body::Answer if dials.iter().all(|it| (it.0, it.1) != (from, link.0)) => {}
            Body::Answer | Body::Finished if is_newer => {
                dials.retain(|dial| dial.0 != from);
                links.insert(from, link);
                mesh.connected(self.now, from, dialed, link.1);
                if dialed {
                    self.send(to, link, Body::Finished);
                }
            }
            _ if links.get(&from) != Some(&link) => {}
            Body::Close => {
                links.remove(&from);
                mesh.disconnected(self.now, from);
            }
            Body::Message(message) => mesh.receive(self.now, from, *message),
            _ => mesh.heard(self.now, from),
        }
    }
}

pub fn uplink(dish: &Dish) -> Uplink {
    let is_translated = matches!(dish.gate, Gate::Cone | Gate::Symmetric);
    let local = if is_translated { ([100, 64, 0, 2], 7400).into() } else { dish.address };
    Uplink { local: vec![local], ..Uplink::default() }
}

/// Where `other` sees this dish.
fn outside(dish: &Dish, other: SocketAddr) -> SocketAddr {
    let port = match dish.gate {
        Gate::Open | Gate::Firewall => dish.address.port(),
        Gate::Cone => 20_000,
        Gate::Symmetric => {
            let std::net::IpAddr::V4(ip) = other.ip() else { unreachable!() };
            30_000 + (ip.to_bits() ^ u32::from(other.port())).wrapping_mul(40_503) as u16 % 30_000
        }
    };
    SocketAddr::new(dish.address.ip(), port)
}
