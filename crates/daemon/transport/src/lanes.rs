//! Messages over one connection's streams and datagrams.
//!
//! Each end opens a stream for each ordered lane, and writes messages with a length before them.
//! The lane is the sender's business alone, and is not on the wire. QUIC would send at once all that
//! it is given, so a lane keeps its bytes until the shaper has released them.

use std::collections::{BTreeMap, VecDeque};

use bytes::{Buf, Bytes};
use quinn_proto::coding::Codec;
use quinn_proto::{Connection, Dir, ReadError, StreamId, VarInt, WriteError};
use tidewatch_mesh::{Class, Lane};
use tidewatch_node::{DATAGRAM_BYTES_MAX, MESSAGE_BYTES_MAX};

/// The node holds back as these grow, so only a peer that has stopped reading gets this far.
const UNSENT_BYTES_MAX: usize = 16 * MESSAGE_BYTES_MAX;
/// Parts of messages held for one peer: the longest on each lane, and three express ones.
const UNFINISHED_BYTES_MAX: usize = 8 * MESSAGE_BYTES_MAX;

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    #[error("it sent too long a message")]
    Oversized,
    #[error("it began too many long messages at once")]
    Hoarding,
    #[error("it does not read what it is sent")]
    NotReading,
}

#[derive(Default)]
pub struct Lanes {
    /// In falling priority.
    outgoing: Vec<Outgoing>,
    unsent_bytes: usize,
    /// The start of each stream's next message.
    unfinished: BTreeMap<StreamId, Vec<u8>>,
}

struct Outgoing {
    lane: Lane,
    stream: StreamId,
    queue: VecDeque<Bytes>,
    /// At the front of the queue, which QUIC has yet to take.
    released_bytes: usize,
}

impl Lanes {
    /// The ordered lanes open first, so that express messages can't use up their streams.
    pub fn open(connection: &mut Connection) -> Option<Lanes> {
        let outgoing = Class::ALL.into_iter().map(|it| Outgoing::open(connection, it.into()));
        Some(Lanes { outgoing: outgoing.collect::<Option<_>>()?, ..Lanes::default() })
    }

    /// Gives the bytes that the message will take.
    pub fn send(&mut self, connection: &mut Connection, lane: Lane, message: Vec<u8>) -> usize {
        let bytes = message.len();
        if lane == Lane::Express {
            if message.len() <= DATAGRAM_BYTES_MAX {
                // An express message may be lost, so it may as well be refused.
                let _ = connection.datagrams().send(message.into(), true);
                return bytes;
            }
            let Some(own_stream) = Outgoing::open(connection, lane) else { return 0 };
            self.outgoing.insert(0, own_stream);
        }
        let mut framed = Vec::with_capacity(4 + message.len());
        VarInt::from_u32(message.len() as u32).encode(&mut framed);
        framed.extend(message);
        let bytes = framed.len();
        self.unsent_bytes += bytes;
        self.lane(lane).queue.push_back(framed.into());
        if lane.class() == Class::Decisions {
            self.release(lane, bytes);
        }
        bytes
    }

    pub fn has_unsent(&self) -> bool {
        self.unsent_bytes > 0
    }

    pub fn release(&mut self, lane: Lane, bytes: usize) {
        self.lane(lane).released_bytes += bytes;
    }

    fn lane(&mut self, lane: Lane) -> &mut Outgoing {
        self.outgoing.iter_mut().find(|it| it.lane == lane).expect("every lane is open")
    }

    /// Gives QUIC as much of what is released as its windows allow, and says whether it took any.
    pub fn write(&mut self, connection: &mut Connection) -> Result<bool, Violation> {
        let before = self.unsent_bytes;
        if before == 0 {
            return Ok(false);
        }
        for Outgoing { lane, stream, queue, released_bytes } in &mut self.outgoing {
            let mut stream = connection.send_stream(*stream);
            while let Some(front) = queue.front_mut().filter(|_| *released_bytes > 0) {
                let written = match stream.write(&front[..front.len().min(*released_bytes)]) {
                    Ok(written) => written,
                    Err(WriteError::Blocked) => break,
                    Err(_) => return Err(Violation::NotReading),
                };
                front.advance(written);
                queue.pop_front_if(|front| front.is_empty());
                *released_bytes -= written;
                self.unsent_bytes -= written;
            }
            if *lane == Lane::Express && queue.is_empty() {
                stream.finish().map_err(|_| Violation::NotReading)?;
            }
        }
        self.outgoing.retain(|it| it.lane != Lane::Express || !it.queue.is_empty());
        if self.unsent_bytes > UNSENT_BYTES_MAX {
            return Err(Violation::NotReading);
        }
        Ok(self.unsent_bytes < before)
    }

    /// Delivers every message that is now whole on `stream`, and gives the bytes that were new.
    pub fn read(
        &mut self,
        connection: &mut Connection,
        stream: StreamId,
        mut deliver: impl FnMut(Vec<u8>),
    ) -> Result<usize, Violation> {
        let mut bytes = self.unfinished.remove(&stream).unwrap_or_default();
        let held = bytes.len();
        let mut source = connection.recv_stream(stream);
        let Ok(mut chunks) = source.read(true) else { return Ok(0) };
        let goes_on = loop {
            match chunks.next(usize::MAX) {
                Ok(Some(chunk)) => bytes.extend_from_slice(&chunk.bytes),
                end => break end == Err(ReadError::Blocked),
            }
        };
        // The credit that this frees rides on the acknowledgement.
        let _ = chunks.finalize();

        let (mut rest, new) = (&bytes[..], bytes.len() - held);
        while let Some(message) = next_message(&mut rest)? {
            deliver(message.into());
        }
        if goes_on && !rest.is_empty() {
            let rest = if rest.len() < bytes.len() { rest.into() } else { bytes };
            self.unfinished.insert(stream, rest);
            if self.unfinished.values().map(Vec::len).sum::<usize>() > UNFINISHED_BYTES_MAX {
                return Err(Violation::Hoarding);
            }
        }
        Ok(new)
    }
}

impl Outgoing {
    fn open(connection: &mut Connection, lane: Lane) -> Option<Outgoing> {
        let stream = connection.streams().open(Dir::Uni)?;
        connection.send_stream(stream).set_priority(-(lane as i32)).ok()?;
        Some(Outgoing { lane, stream, queue: VecDeque::new(), released_bytes: 0 })
    }
}

/// Takes one message off the front of `bytes`, if a whole one is there.
pub fn next_message<'a>(bytes: &mut &'a [u8]) -> Result<Option<&'a [u8]>, Violation> {
    let mut body = *bytes;
    let Ok(length) = VarInt::decode(&mut body).map(VarInt::into_inner) else { return Ok(None) };
    if length > MESSAGE_BYTES_MAX as u64 {
        return Err(Violation::Oversized);
    }
    let Some(message) = body.get(..length as usize) else { return Ok(None) };
    body.advance(message.len());
    *bytes = body;
    Ok(Some(message))
}
