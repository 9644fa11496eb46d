//! Meshes alone on lossless geostationary links, with no traffic but their own.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tidewatch_fleet::{MemberId, MemberSet, Now, Roster, codec, trial};
use tidewatch_mesh::{Action, Capacity, Mesh, Message, Tuning};

const STEP: Duration = Duration::from_millis(100);
const ONE_WAY: Duration = Duration::from_millis(300);
const PLATFORM: Capacity = Capacity { up_bits_s: 2_000_000, down_bits_s: 2_000_000 };
const VESSEL: Capacity = Capacity { up_bits_s: 512_000, down_bits_s: 2_000_000 };

enum Packet {
    Call,
    Answer,
    Close,
    Heartbeat,
    Message(Box<Message>),
}

pub struct Fleet {
    pub meshes: Vec<Mesh>,
    pub roster: Arc<Roster>,
    /// Packets between these and the rest are lost.
    pub cut_off: MemberSet,
    pub bytes_sent: usize,
    pub dials: usize,
    now: Now,
    /// Each node's open connections, by peer. A number tells one from its successor.
    connections: Vec<BTreeMap<MemberId, usize>>,
    in_flight: VecDeque<(Duration, MemberId, MemberId, usize, Packet)>,
}

impl Fleet {
    pub fn new(platforms: usize, vessels: usize, tuning: Tuning) -> Fleet {
        let mut roster = trial::genesis(&vec![1; platforms + vessels]).roster();
        roster.members[platforms..].iter_mut().for_each(|vessel| vessel.address = None);
        let roster = Arc::new(roster);
        let mesh = |id: MemberId| {
            let capacity = if id.index() < platforms { PLATFORM } else { VESSEL };
            let mut mesh = Mesh::new(id, roster.clone(), tuning, id.0.into());
            mesh.set_capacity(capacity);
            mesh
        };
        Fleet {
            meshes: roster.iter().map(|(id, _)| mesh(id)).collect(),
            connections: vec![BTreeMap::new(); platforms + vessels],
            roster,
            cut_off: MemberSet::new(),
            bytes_sent: 0,
            dials: 0,
            now: Now::default(),
            in_flight: VecDeque::new(),
        }
    }

    pub fn now(&self) -> Now {
        self.now
    }

    pub fn ids(&self) -> impl Iterator<Item = MemberId> + use<> {
        (0..self.meshes.len() as u16).map(MemberId)
    }

    pub fn mesh(&self, id: MemberId) -> &Mesh {
        &self.meshes[id.index()]
    }

    pub fn run(&mut self, seconds: u32) {
        (0..seconds * 10).for_each(|_| self.step());
    }

    /// The seconds until the condition held.
    #[track_caller]
    pub fn run_until(&mut self, seconds_max: u32, holds: impl Fn(&Fleet) -> bool) -> f64 {
        for step in 0..=seconds_max * 10 {
            if holds(self) {
                return f64::from(step) / 10.0;
            }
            self.step();
        }
        panic!("it did not hold within {seconds_max} s");
    }

    /// For each pair on one side of the cut, the hops that the author's traffic really takes, if it
    /// arrives.
    pub fn deliveries(&self) -> impl Iterator<Item = Option<usize>> {
        self.ids().flat_map(move |author| {
            let hops = move |id| {
                let feed = |&at: &MemberId| {
                    self.mesh(at).feed(author).filter(|&feed| self.can_talk(at, feed))
                };
                let path = std::iter::successors(Some(id), feed);
                path.take(self.meshes.len()).position(|at| at == author)
            };
            self.ids().filter(move |&id| self.can_talk(author, id)).map(hops)
        })
    }

    pub fn delivers_everything(&self) -> bool {
        self.deliveries().all(|hops| hops.is_some())
    }

    /// How many copies of authors' traffic a node sends.
    pub fn load(&self, id: MemberId) -> usize {
        let taken = |peer| self.ids().filter(|&it| self.mesh(peer).feed(it) == Some(id)).count();
        self.mesh(id).neighbours().iter().map(taken).sum()
    }

    fn can_talk(&self, a: MemberId, b: MemberId) -> bool {
        self.cut_off.contains(a) == self.cut_off.contains(b)
    }

    fn send(&mut self, from: MemberId, to: MemberId, connection: usize, packet: Packet) {
        if self.can_talk(from, to) {
            self.in_flight.push_back((self.now.uptime + ONE_WAY, from, to, connection, packet));
        }
    }

    fn step(&mut self) {
        self.now.uptime += STEP;
        let now = self.now;
        while let Some((_, from, to, connection, packet)) =
            self.in_flight.pop_front_if(|(due, ..)| *due <= now.uptime)
        {
            self.deliver(from, to, connection, packet);
        }
        let mut actions = Vec::new();
        for id in self.ids() {
            self.meshes[id.index()].tick(now, &mut actions);
            actions.drain(..).for_each(|action| self.act(id, action));
            if now.uptime.subsec_millis() == u32::from(id.0) % 10 * 100 {
                for (peer, connection) in self.connections[id.index()].clone() {
                    self.send(id, peer, connection, Packet::Heartbeat);
                }
            }
        }
    }

    fn act(&mut self, id: MemberId, action: Action) {
        match action {
            Action::Dial(peer, _) => {
                self.dials += 1;
                self.send(id, peer, self.dials, Packet::Call);
            }
            Action::Resolve(_) | Action::Save(_) => {}
            Action::HangUp(peer) => {
                if let Some(connection) = self.connections[id.index()].remove(&peer) {
                    self.send(id, peer, connection, Packet::Close);
                }
            }
            Action::Send(peer, message) => {
                self.bytes_sent += codec::encoded_len(&message);
                self.send(
                    id,
                    peer,
                    self.connections[id.index()][&peer],
                    Packet::Message(message.into()),
                );
            }
        }
    }

    fn deliver(&mut self, from: MemberId, to: MemberId, connection: usize, packet: Packet) {
        let (mesh, open) = (&mut self.meshes[to.index()], &mut self.connections[to.index()]);
        match packet {
            // When two calls cross, both ends keep the later.
            Packet::Call | Packet::Answer if open.get(&from) < Some(&connection) => {
                let dialed = matches!(packet, Packet::Answer);
                open.insert(from, connection);
                mesh.connected(self.now, from, dialed, Default::default());
                mesh.measured(from, 2 * ONE_WAY + STEP * u32::from((from.0 + to.0) % 3) / 3);
                if !dialed {
                    self.send(to, from, connection, Packet::Answer);
                }
            }
            _ if open.get(&from) != Some(&connection) => {}
            Packet::Close => {
                open.remove(&from);
                mesh.disconnected(self.now, from);
            }
            Packet::Message(message) => mesh.receive(self.now, from, *message),
            _ => mesh.heard(self.now, from),
        }
    }
}
