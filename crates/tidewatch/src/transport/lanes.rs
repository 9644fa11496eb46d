//! Messages over one connection's streams and datagrams.
//!
//! Each end opens a stream for each ordered lane, and writes messages with a length before them.
//! The lane is the sender's business alone, and is not on the wire.

use std::collections::{BTreeMap, VecDeque};

use bytes::{Buf, Bytes};
use quinn_proto::coding::Codec;
use quinn_proto::{Connection, Dir, ReadError, StreamId, VarInt, WriteError};
use tidewatch_node::{DATAGRAM_BYTES_MAX, Lane, MESSAGE_BYTES_MAX};

/// The node holds back as these grow, so only a peer that has stopped reading gets this far.
const UNSENT_BYTES_MAX: usize = 16 * MESSAGE_BYTES_MAX;
/// Parts of messages held for one peer: the longest on each lane, and as much again.
const UNFINISHED_BYTES_MAX: usize = 8 * MESSAGE_BYTES_MAX;

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Breach {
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
}

impl Lanes {
    /// The ordered lanes open first, so that express messages can't use up their streams.
    pub fn open(connection: &mut Connection) -> Option<Lanes> {
        let lanes = [Lane::Control, Lane::Observed, Lane::Bulk];
        let outgoing = lanes.into_iter().map(|lane| Outgoing::open(connection, lane));
        Some(Lanes { outgoing: outgoing.collect::<Option<_>>()?, ..Lanes::default() })
    }

    pub fn unsent_bytes(&self) -> usize {
        self.unsent_bytes
    }

    pub fn send(&mut self, connection: &mut Connection, lane: Lane, message: Vec<u8>) {
        if lane == Lane::Express {
            if message.len() <= DATAGRAM_BYTES_MAX {
                // An express message may be lost, so it may as well be refused.
                let _ = connection.datagrams().send(message.into(), true);
                return;
            }
            let Some(own_stream) = Outgoing::open(connection, lane) else { return };
            self.outgoing.insert(0, own_stream);
        }
        let mut framed = Vec::with_capacity(4 + message.len());
        VarInt::from_u32(message.len() as u32).encode(&mut framed);
        framed.extend(message);
        self.unsent_bytes += framed.len();
        let outgoing = self.outgoing.iter_mut().find(|outgoing| outgoing.lane == lane);
        outgoing.expect("every lane is open").queue.push_back(framed.into());
    }

    /// Gives QUIC as much of what is unsent as its windows allow, and says whether it took any.
    pub fn write(&mut self, connection: &mut Connection) -> Result<bool, Breach> {
        let before = self.unsent_bytes;
        if before == 0 {
            return Ok(false);
        }
        for Outgoing { lane, stream, queue } in &mut self.outgoing {
            if queue.is_empty() {
                continue;
            }
            let mut stream = connection.send_stream(*stream);
            match stream.write_chunks(queue.make_contiguous()) {
                Ok(written) => {
                    queue.drain(..written.chunks);
                    self.unsent_bytes -= written.bytes;
                }
                Err(WriteError::Blocked) => {}
                Err(_) => return Err(Breach::NotReading),
            }
            if *lane == Lane::Express && queue.is_empty() {
                stream.finish().map_err(|_| Breach::NotReading)?;
            }
        }
        self.outgoing.retain(|it| it.lane != Lane::Express || !it.queue.is_empty());
        if self.unsent_bytes > UNSENT_BYTES_MAX {
            return Err(Breach::NotReading);
        }
        Ok(self.unsent_bytes < before)
    }

    /// Delivers every message that is now whole on `stream`.
    pub fn read(
        &mut self,
        connection: &mut Connection,
        stream: StreamId,
        mut deliver: impl FnMut(Vec<u8>),
    ) -> Result<(), Breach> {
        let mut bytes = self.unfinished.remove(&stream).unwrap_or_default();
        let mut source = connection.recv_stream(stream);
        let Ok(mut chunks) = source.read(true) else { return Ok(()) };
        let goes_on = loop {
            match chunks.next(usize::MAX) {
                Ok(Some(chunk)) => bytes.extend_from_slice(&chunk.bytes),
                end => break end == Err(ReadError::Blocked),
            }
        };
        // The credit that this frees rides on the acknowledgement.
        let _ = chunks.finalize();

        let mut rest = &bytes[..];
        while let Some(message) = next_message(&mut rest)? {
            deliver(message.into());
        }
        if goes_on && !rest.is_empty() {
            let rest = if rest.len() < bytes.len() { rest.into() } else { bytes };
            self.unfinished.insert(stream, rest);
            if self.unfinished.values().map(Vec::len).sum::<usize>() > UNFINISHED_BYTES_MAX {
                return Err(Breach::Hoarding);
            }
        }
        Ok(())
    }
}

impl Outgoing {
    fn open(connection: &mut Connection, lane: Lane) -> Option<Outgoing> {
        let priority = match lane {
            Lane::Express => 3,
            Lane::Control => 2,
            Lane::Observed => 1,
            Lane::Bulk => 0,
        };
        let stream = connection.streams().open(Dir::Uni)?;
        connection.send_stream(stream).set_priority(priority).ok()?;
        Some(Outgoing { lane, stream, queue: VecDeque::new() })
    }
}

/// Takes one message off the front of `bytes`, if a whole one is there.
pub fn next_message<'a>(bytes: &mut &'a [u8]) -> Result<Option<&'a [u8]>, Breach> {
    let mut body = *bytes;
    let Ok(length) = VarInt::decode(&mut body).map(VarInt::into_inner) else { return Ok(None) };
    if length > MESSAGE_BYTES_MAX as u64 {
        return Err(Breach::Oversized);
    }
    let Some(message) = body.get(..length as usize) else { return Ok(None) };
    body.advance(message.len());
    *bytes = body;
    Ok(Some(message))
}
