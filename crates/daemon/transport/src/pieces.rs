//! Packets in pieces, for a path that loses large ones.
//!
//! QUIC fills packets to 1,200 bytes and can't be told less, so they are cut up beneath it. Pieces are
//! not signed. A false one spoils one packet, which QUIC then drops as it would any forgery.

use std::collections::VecDeque;
use std::net::SocketAddr;

use bytes::BytesMut;

/// Every IP network passes this much.
pub const SMALL_BYTES_MAX: usize = 548;
/// In any other packet, most of these bytes are random.
const MARK: &[u8] = b"\0pieces\0";
/// The mark, the packet's number, how many pieces it has, and which this is.
const HEADER_BYTES: usize = MARK.len() + 4;
const PIECES_MAX: usize = 3;
/// Pieces leave together, so only those of a packet that has lost one wait for long.
const UNFINISHED_MAX: usize = 128;

pub fn cut(number: u16, packet: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    let chunks = packet.chunks(SMALL_BYTES_MAX - HEADER_BYTES);
    let count = chunks.len() as u8;
    chunks.zip(0..).map(move |(it, at)| [MARK, &number.to_le_bytes(), &[count, at], it].concat())
}

pub fn is_piece(bytes: &[u8]) -> bool {
    bytes.starts_with(MARK)
}

/// Its sender, its number, and how many pieces it has.
type PacketId = (SocketAddr, [u8; 2], u8);

#[derive(Default)]
pub struct Joiner {
    unfinished: VecDeque<(PacketId, [Option<Vec<u8>>; PIECES_MAX])>,
}

impl Joiner {
    /// The packet, if this was the last piece that it lacked.
    pub fn take(&mut self, from: SocketAddr, piece: &[u8]) -> Option<BytesMut> {
        let (&[low, high, count, at], body) = piece.strip_prefix(MARK)?.split_first_chunk()?;
        if at >= count || usize::from(count) > PIECES_MAX || piece.len() > SMALL_BYTES_MAX {
            return None;
        }
        let id = (from, [low, high], count);
        let place = self.unfinished.iter().rposition(|(it, _)| *it == id);
        let earlier = place.and_then(|place| self.unfinished.remove(place));
        let mut pieces = earlier.map(|(_, pieces)| pieces).unwrap_or_default();
        pieces[usize::from(at)] = Some(body.into());
        if pieces.iter().flatten().count() == usize::from(count) {
            return Some(pieces.iter().flatten().flatten().collect());
        }
        self.unfinished.push_back((id, pieces));
        self.unfinished.drain(..self.unfinished.len().saturating_sub(UNFINISHED_MAX));
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pieces_join_in_any_order_among_others_and_malformed_ones_are_bounded() {
        let [sender, other] = [1, 2].map(|port| SocketAddr::from(([192, 0, 2, 1], port)));
        let (packet, mut joiner) =
            (Vec::from_iter((0..=250).cycle().take(1200)), Joiner::default());
        for header in (0..40_000u32).map(|it| [it as u8, 0, (it % 5) as u8, (it % 7) as u8]) {
            joiner.take(other, &[MARK, &header[..usize::from(header[0] % 5)]].concat());
        }
        assert!(joiner.unfinished.len() <= UNFINISHED_MAX);
        let pieces = Vec::from_iter(cut(700, &packet));
        assert!(pieces.iter().all(|it| is_piece(it) && it.len() <= SMALL_BYTES_MAX));
        for (from, at) in [(sender, 2), (sender, 2), (other, 1), (sender, 0)] {
            assert_eq!(joiner.take(from, &pieces[at]), None);
        }
        assert_eq!(joiner.take(sender, &pieces[1]).unwrap(), packet);
    }
}
