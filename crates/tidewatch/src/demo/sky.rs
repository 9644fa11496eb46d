//! The demo's satellite: a relay that delays every packet between nodes, and can cut links with no
//! firewall and no root.
//!
//! Each node has a *dish* here, and the roster lists the dish in place of the node. What one node
//! sends to another's dish is passed on from the sender's own dish, so answers return this way.

use std::collections::BTreeSet;
use std::io;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

/// Packets beyond this many in flight are lost, as on any link.
const IN_FLIGHT_MAX: usize = 16_384;

pub struct Sky {
    dishes: Vec<UdpSocket>,
    /// Where each node really listens.
    nodes: Vec<SocketAddr>,
    /// These hear each other, and nobody else.
    island: Mutex<BTreeSet<usize>>,
    /// These hear each other at once and across any cut. The relay stands in for their Wi-Fi, since
    /// loopback has no LAN on which they could find each other.
    alongside: Mutex<Vec<usize>>,
}

struct Packet {
    due: Instant,
    from: usize,
    to: usize,
    bytes: Vec<u8>,
}

impl Sky {
    pub fn open(ip: IpAddr, nodes: Vec<SocketAddr>, round_trip: Duration) -> io::Result<Arc<Sky>> {
        let dishes = nodes.iter().map(|_| UdpSocket::bind((ip, 0))).collect::<io::Result<_>>()?;
        let sky =
            Arc::new(Sky { dishes, nodes, island: Mutex::default(), alongside: Mutex::default() });
        let (up, down) = mpsc::sync_channel(IN_FLIGHT_MAX);
        for to in 0..sky.nodes.len() {
            let (sky, up) = (sky.clone(), up.clone());
            thread::spawn(move || sky.receive(to, round_trip / 2, &up));
        }
        let deliverer = sky.clone();
        thread::spawn(move || deliverer.deliver(down));
        Ok(sky)
    }

    pub fn dish(&self, node: usize) -> io::Result<SocketAddr> {
        self.dishes[node].local_addr()
    }

    pub fn island(&self) -> MutexGuard<'_, BTreeSet<usize>> {
        self.island.lock().expect("nothing panics while it holds the island")
    }

    pub fn alongside(&self) -> MutexGuard<'_, Vec<usize>> {
        self.alongside.lock().expect("nothing panics while it holds them")
    }

    fn receive(&self, to: usize, delay: Duration, up: &SyncSender<Packet>) {
        let mut buffer = vec![0; u16::MAX.into()];
        while let Ok((length, sender)) = self.dishes[to].recv_from(&mut buffer) {
            if let Some(from) = self.nodes.iter().position(|&node| node == sender) {
                let (due, bytes) = (Instant::now() + delay, buffer[..length].to_vec());
                match [from, to].iter().all(|node| self.alongside().contains(node)) {
                    true => _ = self.dishes[from].send_to(&bytes, self.nodes[to]),
                    false => _ = up.try_send(Packet { due, from, to, bytes }),
                }
            }
        }
    }

    /// Every packet waits equally long, so the first to come is the first due.
    fn deliver(&self, down: Receiver<Packet>) {
        for Packet { due, from, to, bytes } in down {
            thread::sleep(due.saturating_duration_since(Instant::now()));
            let island = self.island();
            if island.contains(&from) == island.contains(&to) {
                let _ = self.dishes[from].send_to(&bytes, self.nodes[to]);
            }
        }
    }
}
