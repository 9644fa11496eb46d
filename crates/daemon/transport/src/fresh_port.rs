//! Dialing from a fresh port, where the node's own port gets no answer.
//!
//! A router or a firewall keeps state for each flow, and that state can be bad: a flow that began
//! before the router had its NAT rule is never translated. Each dial refreshes the state, so it never
//! expires. A link from another port looks like one through a symmetric NAT, which has its costs. So
//! an unanswered dial first sends one probe from a fresh port, and moves there only if the probe is
//! answered and the dial still is not.

use std::time::{Duration, Instant};

use quinn_proto::{ConnectionHandle, Transmit};
use tidewatch_mesh::Via;
use tracing::info;

use super::link::Stage;
use super::socket::{Socket, bytes_on_link};
use super::{PACKETS_A_TICK_MAX, Transport};

/// The dial repeats itself after this too, so a path that has only just come back carries both.
const PROBE_AFTER: Duration = Duration::from_secs(2);
/// QUIC answers no shorter packet from a stranger.
const PROBE_BYTES: usize = 1200;
/// A long header with a reserved version. Any QUIC server answers it with the versions that it has,
/// and keeps nothing (RFC 9000, sections 6.1 and 15).
const PROBE_HEADER: [u8; 7] = [0xc0, 0x1a, 0x1a, 0x1a, 0x1a, 0, 0];

impl Transport {
    pub(super) fn probe_unanswered_dials(&mut self, now: Instant) {
        let uptime = self.uptime(now);
        for link in self.links.values_mut() {
            let (path, address) = (link.path, link.path.address);
            if link.is_unanswered_dial()
                && now >= link.since + PROBE_AFTER
                && link.probe_port.is_none()
                && link.own_port.is_none()
                && path.via != Via::Lan
                && let Some(socket) = self.sockets.fresh_port(path)
            {
                let mut packet = [0; PROBE_BYTES];
                packet[..PROBE_HEADER.len()].copy_from_slice(&PROBE_HEADER);
                let (destination, size) = (address, PROBE_BYTES);
                let to =
                    Transmit { destination, size, ecn: None, segment_size: None, src_ip: None };
                socket.send(&to, &packet);
                self.shapers.of(path.via).sent(uptime, None, bytes_on_link(address, size));
                link.probe_port = Some(socket.into());
            }
        }
    }

    /// For a dial that is about to be given up.
    pub(super) fn redial_if_probe_was_answered(&mut self, now: Instant, handle: ConnectionHandle) {
        let (uptime, link) = (self.uptime(now), self.link(handle));
        let path = link.path;
        let is_answered = |socket: &mut Box<Socket>| {
            socket.receive(uptime).is_some_and(|packet| packet.from.ip() == path.address.ip())
        };
        if let Stage::Dialing(peer) = link.stage
            && link.is_unanswered_dial()
            && let Some(socket) = link.probe_port.take_if(is_answered)
        {
            info!("{} answers only a fresh port, so it is dialed from one", path.address);
            let key = link.dialed_key;
            self.connect(now, (peer, key), path, Some(socket));
        }
    }

    pub(super) fn read_fresh_ports(&mut self, now: Instant) {
        let (uptime, mut packets) = (self.uptime(now), Vec::new());
        for link in self.links.values_mut() {
            if let Some(socket) = &mut link.own_port {
                let waiting = std::iter::from_fn(|| socket.receive(uptime));
                packets.extend(waiting.take(PACKETS_A_TICK_MAX));
            }
        }
        // Such a port takes no calls.
        for packet in packets {
            self.take_packet(now, packet, None, &mut 0);
        }
    }
}
