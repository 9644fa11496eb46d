//! The kernel's netfilter queue, spoken directly.
//!
//! Packets stay in the kernel: we are shown their headers and answer with a verdict. The `nfq`
//! crate makes a system call for each verdict; here one call carries all that are due.

use std::io;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::os::fd::OwnedFd;

use rustix::io::Errno;
use rustix::net::{self, AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, sockopt};

// From linux/netfilter/nfnetlink_queue.h.
const MESSAGE_PACKET: u16 = 0x300;
const MESSAGE_VERDICT: u16 = 0x301;
const MESSAGE_CONFIG: u16 = 0x302;
const MESSAGE_ERROR: u16 = 2;
const PACKET_HEADER: u16 = 1;
const PACKET_PAYLOAD: u16 = 10;
const VERDICT_HEADER: u16 = 2;
const CONFIG_COMMAND: u16 = 1;
const CONFIG_COPY: u16 = 2;
const CONFIG_LENGTH: u16 = 3;
const COMMAND_BIND: [u8; 4] = [1, 0, 0, 0];
/// Copy 24 bytes of each packet: its IP header and its ports.
const COPY_HEADERS: [u8; 5] = [0, 0, 0, 24, 2];
const DSCP_AF21: u8 = 18;
const MESSAGE_HEADER_BYTES: usize = 20;

/// Far more than a queue's share of a thousand full links holds in flight.
const HELD_PACKETS_MAX: u32 = 1 << 17;
/// About a second of headers, so that a stall shows as lag before it shows as loss.
const RECEIVE_BUFFER_BYTES: usize = 64 << 20;
/// Under the smallest send buffer that a socket is likely to have.
const VERDICT_BATCH_BYTES_MAX: usize = 16 << 10;

/// Names a packet that the kernel is holding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket {
    queue: u16,
    id: u32,
}

pub struct Packet {
    pub ticket: Ticket,
    pub from: SocketAddrV4,
    pub to: SocketAddrV4,
    pub bytes: u16,
    /// It has the DSCP that nodes give their packets.
    pub is_marked: bool,
}

pub enum Received {
    Packet(Packet),
    /// The kernel dropped packets because we did not read in time.
    Overflow,
    Nothing,
}

#[derive(Clone, Copy)]
pub enum Verdict {
    Drop = 0,
    Accept = 1,
}

pub struct Queues {
    socket: OwnedFd,
    outgoing: Vec<u8>,
}

impl Queues {
    pub fn bind(numbers: impl Iterator<Item = u16>) -> io::Result<Self> {
        let socket = net::socket_with(
            AddressFamily::NETLINK,
            SocketType::RAW,
            SocketFlags::CLOEXEC,
            Some(net::netlink::NETFILTER),
        )?;
        // Only real root may exceed the system's limit.
        sockopt::set_socket_recv_buffer_size_force(&socket, RECEIVE_BUFFER_BYTES)
            .or_else(|_| sockopt::set_socket_recv_buffer_size(&socket, RECEIVE_BUFFER_BYTES))?;
        let mut queues = Self { socket, outgoing: Vec::new() };
        for number in numbers {
            queues.write(MESSAGE_CONFIG, number, CONFIG_COMMAND, &COMMAND_BIND);
            queues.write(MESSAGE_CONFIG, number, CONFIG_COPY, &COPY_HEADERS);
            queues.write(MESSAGE_CONFIG, number, CONFIG_LENGTH, &HELD_PACKETS_MAX.to_be_bytes());
        }
        queues.flush()?;
        // The kernel has already answered, if it objects.
        queues.receive()?;
        Ok(queues)
    }

    pub fn receive(&mut self) -> io::Result<Received> {
        let mut buffer = [0; 512];
        let message = match net::recv(&self.socket, &mut buffer, RecvFlags::DONTWAIT) {
            Ok((length, _)) => &buffer[..length],
            Err(Errno::AGAIN | Errno::INTR) => return Ok(Received::Nothing),
            Err(Errno::NOBUFS) => return Ok(Received::Overflow),
            Err(error) => return Err(error.into()),
        };
        let unreadable = || io::Error::other("an unreadable message from the netfilter queue");
        match field(message, 4).map(u16::from_ne_bytes) {
            Some(MESSAGE_PACKET) => packet(message).map(Received::Packet).ok_or_else(unreadable),
            Some(MESSAGE_ERROR) => {
                let code = field(message, 16).map(i32::from_ne_bytes).ok_or_else(unreadable)?;
                match Errno::from_raw_os_error(-code) {
                    // Any change to the firewall's hooks makes the kernel drop what it holds.
                    Errno::NOENT => Ok(Received::Overflow),
                    error => Err(error.into()),
                }
            }
            _ => Err(unreadable()),
        }
    }

    /// Takes effect by the next [`Self::flush`].
    pub fn judge(&mut self, ticket: Ticket, verdict: Verdict) -> io::Result<()> {
        let header = ((verdict as u64) << 32 | u64::from(ticket.id)).to_be_bytes();
        self.write(MESSAGE_VERDICT, ticket.queue, VERDICT_HEADER, &header);
        if self.outgoing.len() >= VERDICT_BATCH_BYTES_MAX { self.flush() } else { Ok(()) }
    }

    pub fn flush(&mut self) -> io::Result<()> {
        if !self.outgoing.is_empty() {
            net::send(&self.socket, &self.outgoing, SendFlags::empty())?;
            self.outgoing.clear();
        }
        Ok(())
    }

    /// Appends a request that has one attribute.
    fn write(&mut self, kind: u16, queue: u16, attribute: u16, value: &[u8]) {
        const REQUEST: u16 = 1;
        let attribute_bytes = 4 + value.len();
        let bytes = MESSAGE_HEADER_BYTES + attribute_bytes.next_multiple_of(4);
        let end = self.outgoing.len() + bytes;
        self.outgoing.extend((bytes as u32).to_ne_bytes());
        self.outgoing.extend(kind.to_ne_bytes());
        self.outgoing.extend(REQUEST.to_ne_bytes());
        self.outgoing.extend([0; 10]); // Sequence, sender, family and version.
        self.outgoing.extend(queue.to_be_bytes());
        self.outgoing.extend((attribute_bytes as u16).to_ne_bytes());
        self.outgoing.extend(attribute.to_ne_bytes());
        self.outgoing.extend(value);
        self.outgoing.resize(end, 0);
    }
}

fn field<const N: usize>(bytes: &[u8], offset: usize) -> Option<[u8; N]> {
    bytes.get(offset..)?.first_chunk().copied()
}

fn attribute(message: &[u8], wanted: u16) -> Option<&[u8]> {
    let mut rest = message.get(MESSAGE_HEADER_BYTES..)?;
    loop {
        let length = usize::from(u16::from_ne_bytes(field(rest, 0)?));
        let value = rest.get(4..length)?;
        if u16::from_ne_bytes(field(rest, 2)?) == wanted {
            return Some(value);
        }
        rest = rest.get(length.next_multiple_of(4)..)?;
    }
}

fn packet(message: &[u8]) -> Option<Packet> {
    let ip = attribute(message, PACKET_PAYLOAD)?;
    let address = |ip_offset, port_offset| {
        let port = field(ip, port_offset).map_or(0, u16::from_be_bytes);
        Some(SocketAddrV4::new(Ipv4Addr::from(field::<4>(ip, ip_offset)?), port))
    };
    Some(Packet {
        ticket: Ticket {
            queue: u16::from_be_bytes(field(message, 18)?),
            id: u32::from_be_bytes(field(attribute(message, PACKET_HEADER)?, 0)?),
        },
        from: address(12, 20)?,
        to: address(16, 22)?,
        bytes: u16::from_be_bytes(field(ip, 2)?),
        is_marked: ip.get(1)? >> 2 == DSCP_AF21,
    })
}
