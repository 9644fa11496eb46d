//! What comes under a message: a stranger's datagrams, and the framing of a member's streams.

use std::net::{Ipv4Addr, UdpSocket};
use std::time::{Duration, Instant};

use tidewatch_fleet::{Hash, MemberId, trial};
use tidewatch_node::{Input, MESSAGE_BYTES_MAX};
use tidewatch_transport::lanes::next_message;
use tidewatch_transport::{Station, Transport};

use crate::{join, split};

const DATAGRAMS_MAX: usize = 8;
/// So that a few datagrams outlast the handshake's timers.
const GAP: Duration = Duration::from_secs(2);

/// The datagrams go over loopback to a real transport, and none of them can open a link: a
/// handshake that is replayed proves no key.
pub fn run(input: &[u8]) {
    let mut stream = input;
    while let Ok(Some(message)) = next_message(&mut stream) {
        assert!(message.len() <= MESSAGE_BYTES_MAX);
    }
    let (mut transport, stranger, mut now) = (transport(0), socket(), Instant::now());
    for datagram in split(input).take(DATAGRAMS_MAX) {
        let _ = stranger.send_to(datagram, transport.address().unwrap());
        for input in transport.receive(now, |_| Some(MemberId(1))) {
            assert!(!matches!(input, Input::Connected { .. } | Input::Received { .. }));
        }
        transport.transmit(now);
        now += GAP;
    }
}

fn socket() -> UdpSocket {
    UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap()
}

fn transport(member: usize) -> Transport {
    let station = Station {
        plan: std::net::SocketAddr::from((Ipv4Addr::LOCALHOST, 0)).into(),
        answers: true,
        fleet: Hash::ZERO,
        key: &trial::member_key(member),
        caps: vec![Default::default()],
    };
    Transport::bind(&station, Default::default()).unwrap()
}

/// The first datagram of a real call.
fn call() -> Vec<u8> {
    let (mut caller, ear, now) = (transport(1), socket(), Instant::now());
    caller.dial(now, MemberId(0), None, ear.local_addr().unwrap().into());
    caller.transmit(now);
    let mut datagram = vec![0; 1 << 16];
    ear.set_read_timeout(Some(Duration::from_secs(120))).unwrap();
    let length = ear.recv(&mut datagram).unwrap();
    datagram[..length].into()
}

pub fn seeds() -> Vec<Vec<u8>> {
    let again = call();
    vec![call(), join(&[call(), call()]), join(&[again.clone(), again]), b"\x02hi\x40\x01!".into()]
}
