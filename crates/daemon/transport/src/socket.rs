//! A UDP socket. It never blocks, and never wakes the node's thread.
//!
//! A packet may wait in the kernel for most of a tick, which is as long as the queues that the shaper
//! looks for. So the time of its arrival is taken from the kernel's stamp.
//!
//! A socket with several addresses answers from the one that was called, or the caller would not listen.

use std::io::{self, IoSlice, IoSliceMut};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use nix::libc;
use nix::sys::socket::sockopt::{
    BindToDevice, Ipv4PacketInfo, Ipv4Tos, Ipv6RecvPacketInfo, Ipv6TClass, ReceiveTimestamp,
};
use nix::sys::socket::{
    ControlMessage, ControlMessageOwned, MsgFlags, SockaddrStorage, recvmsg, sendmsg, setsockopt,
};
use nix::sys::time::{TimeVal, TimeValLike};
use quinn_proto::Transmit;
use rustix::net::{self, AddressFamily, SocketFlags, SocketType, sockopt};
use tidewatch_host::meters::Meters;
use tracing::debug;

const PACKET_BYTES_MAX: usize = 1500;
/// Packets wait in the kernel for the next tick. It grants less if its own limit is lower.
const BUFFER_BYTES: usize = 2 << 20;
/// DSCP AF21, by which a router or a modem can put the node ahead of crews' transfers. Every packet
/// has it: if decisions alone did, QUIC would take the packets that they overtook for lost.
const TRAFFIC_CLASS: i32 = 18 << 2;

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Binding {
    /// Either wildcard stands for both families.
    pub address: SocketAddr,
    /// Its name and its index. A modem that is plugged in again has a new index.
    pub interface: Option<(String, u32)>,
}

impl From<SocketAddr> for Binding {
    fn from(address: SocketAddr) -> Binding {
        Binding { address, interface: None }
    }
}

impl Binding {
    /// Whether it gets the packets that `other` would.
    pub fn covers(&self, other: &Binding) -> bool {
        (self.address.ip().is_unspecified() || self.address == other.address)
            && self.address.port() == other.address.port()
            && (self.interface.is_none() || self.interface == other.interface)
    }
}

pub struct Socket {
    pub binding: Binding,
    is_dual_stack: bool,
    udp: UdpSocket,
    ancillary: Vec<u8>,
    arrivals: Arrivals,
    meters: Arc<Meters>,
}

pub struct Packet {
    pub from: SocketAddr,
    /// Our address that it came to, if the socket has several.
    pub to: Option<IpAddr>,
    pub bytes: BytesMut,
    /// On the clock that [`Socket::receive`] was given.
    pub arrived_at: Duration,
}

impl Socket {
    pub fn bind(binding: Binding, meters: Arc<Meters>) -> io::Result<Socket> {
        let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
        let open = |family| net::socket_with(family, SocketType::DGRAM, flags, None);
        let (mut address, is_wildcard) = (binding.address, binding.address.ip().is_unspecified());
        let udp = UdpSocket::from(match open(AddressFamily::INET6) {
            Ok(udp) if is_wildcard => {
                sockopt::set_ipv6_v6only(&udp, false)?;
                address.set_ip(Ipv6Addr::UNSPECIFIED.into());
                udp
            }
            Err(_) if is_wildcard => {
                address.set_ip(Ipv4Addr::UNSPECIFIED.into());
                open(AddressFamily::INET)?
            }
            udp if address.is_ipv6() => udp?,
            _ => open(AddressFamily::INET)?,
        });
        if let Some((name, _)) = &binding.interface {
            setsockopt(&udp, BindToDevice, &name.into())?;
        }
        net::bind(&udp, &address)?;
        sockopt::set_socket_recv_buffer_size(&udp, BUFFER_BYTES)?;
        sockopt::set_socket_send_buffer_size(&udp, BUFFER_BYTES)?;
        setsockopt(&udp, ReceiveTimestamp, &true)?;
        // Unmarked packets do no harm, so a host may refuse either.
        let _ = setsockopt(&udp, Ipv4Tos, &TRAFFIC_CLASS);
        let _ = setsockopt(&udp, Ipv6TClass, &TRAFFIC_CLASS);
        let (ancillary, arrivals) =
            (nix::cmsg_space!(TimeVal, libc::in6_pktinfo), Arrivals::default());
        let is_dual_stack = is_wildcard && address.is_ipv6();
        if is_dual_stack {
            setsockopt(&udp, Ipv6RecvPacketInfo, &true)?;
        } else if is_wildcard {
            setsockopt(&udp, Ipv4PacketInfo, &true)?;
        }
        Ok(Socket { binding, is_dual_stack, udp, ancillary, arrivals, meters })
    }

    pub fn address(&self) -> io::Result<SocketAddr> {
        self.udp.local_addr()
    }

    /// Whether it has that address's family.
    pub fn can_reach(&self, address: SocketAddr) -> bool {
        let own = self.binding.address;
        self.is_dual_stack || address.is_ipv4() == (own.is_ipv4() || own.ip().is_unspecified())
    }

    pub fn receive(&mut self, now: Duration) -> Option<Packet> {
        let mut packet = [0; PACKET_BYTES_MAX];
        let (socket, parts) = (self.udp.as_raw_fd(), &mut [IoSliceMut::new(&mut packet)]);
        let ancillary = Some(&mut self.ancillary[..]);
        let Ok(read) = recvmsg::<SockaddrStorage>(socket, parts, ancillary, MsgFlags::empty())
        else {
            self.arrivals.not_before = now;
            return None;
        };
        let (mut stamp, mut to) = (None, None);
        for message in read.cmsgs().into_iter().flatten() {
            match message {
                ControlMessageOwned::ScmTimestamp(it) => stamp = Some(it.num_microseconds()),
                ControlMessageOwned::Ipv4PacketInfo(it) => {
                    to = Some(it.ipi_addr.s_addr.to_ne_bytes().into())
                }
                ControlMessageOwned::Ipv6PacketInfo(it) => {
                    to = Some(Ipv6Addr::from(it.ipi6_addr.s6_addr).to_canonical())
                }
                _ => {}
            }
        }
        let (address, length) = (read.address?, read.bytes);
        let v4 = address.as_sockaddr_in().map(|&it| SocketAddr::from(it));
        // QUIC would take an answer from `::ffff:a.b.c.d` for another peer's. Linux sends to either form.
        let from = v4.or_else(|| {
            let v6 = *address.as_sockaddr_in6()?;
            Some(v6.ip().to_ipv4_mapped().map_or(v6.into(), |ip| (ip, v6.port()).into()))
        })?;
        self.meters.packets_received.add(1);
        self.meters.bytes_received.add(length as u64);
        let arrived_at = stamp.map_or(now, |stamp| self.arrivals.time(stamp, now));
        Some(Packet { from, to, bytes: packet[..length].into(), arrived_at })
    }

    /// A packet that can't be sent is lost like any other.
    pub fn send(&self, transmit: &Transmit, packet: &[u8]) {
        match self.send_from(transmit.src_ip, transmit.destination, packet) {
            Ok(length) => {
                self.meters.packets_sent.add(1);
                self.meters.bytes_sent.add(length as u64);
            }
            Err(error) => debug!("can't send to {}: {error}", transmit.destination),
        }
    }

    fn send_from(&self, from: Option<IpAddr>, to: SocketAddr, packet: &[u8]) -> io::Result<usize> {
        let send = |source: ControlMessage| {
            let (parts, to) = ([IoSlice::new(packet)], SockaddrStorage::from(to));
            Ok(sendmsg(self.udp.as_raw_fd(), &parts, &[source], MsgFlags::empty(), Some(&to))?)
        };
        match from {
            None => self.udp.send_to(packet, to),
            Some(IpAddr::V4(ip)) => send(ControlMessage::Ipv4PacketInfo(&libc::in_pktinfo {
                ipi_ifindex: 0,
                ipi_spec_dst: libc::in_addr { s_addr: u32::from_ne_bytes(ip.octets()) },
                ipi_addr: libc::in_addr { s_addr: 0 },
            })),
            Some(IpAddr::V6(ip)) => send(ControlMessage::Ipv6PacketInfo(&libc::in6_pktinfo {
                ipi6_ifindex: 0,
                ipi6_addr: libc::in6_addr { s6_addr: ip.octets() },
            })),
        }
    }
}

/// A packet's size on the link, with the headers of IP and UDP.
pub fn bytes_on_link(peer: SocketAddr, payload_bytes: usize) -> usize {
    payload_bytes + if peer.is_ipv4() { 28 } else { 48 }
}

/// Moves the kernel's stamps, which are of a wall clock that may be set, onto our steady one. A
/// packet came after the socket was last empty and before it was read, which keeps the offset true.
#[derive(Default)]
struct Arrivals {
    offset_micros: Option<i64>,
    not_before: Duration,
}

impl Arrivals {
    fn time(&mut self, stamp_micros: i64, now: Duration) -> Duration {
        let guess = self.offset_micros.map(|offset| (stamp_micros + offset).max(0) as u64);
        let time = guess.map_or(now, Duration::from_micros).min(now).max(self.not_before);
        (self.offset_micros, self.not_before) =
            (Some(time.as_micros() as i64 - stamp_micros), time);
        time
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn packets_read_together_keep_their_spacing_and_a_set_clock_moves_none_outside_its_tick() {
        let mut arrivals = Arrivals::default();
        let mut read = |now_ms, stamps_ms: &[i64]| {
            let now = Duration::from_millis(now_ms);
            let times = stamps_ms.iter().map(|stamp| arrivals.time(stamp * 1000, now).as_millis());
            let times: Vec<_> = times.collect();
            arrivals.not_before = now;
            times
        };
        assert_eq!(read(40, &[9_040]), [40]);
        assert_eq!(read(80, &[9_045, 9_070]), [45, 70]);
        assert_eq!(read(120, &[85, 110]), [80, 105]);
    }
}
