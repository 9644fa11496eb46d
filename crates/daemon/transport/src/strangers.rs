//! Whom to answer. Anyone can call, and a handshake costs time and memory before it shows who did.
//! So strangers get a bounded share of both, and no one address can take that whole share.

use std::time::Instant;

use quinn_proto::{ConnectionHandle, Incoming};
use tidewatch_fleet::MemberId;
use tidewatch_mesh::{Path, Via};

use super::link::{Link, Stage};
use super::{Transport, tls};

const HANDSHAKES_A_TICK_MAX: usize = 16;
/// Past this many strangers, a new one must first show that its address is its own.
pub(super) const STRANGERS_UNCHECKED_MAX: usize = 32;
/// Then no address may hold more than this many, and all together no more than `STRANGERS_MAX`.
const STRANGERS_AN_ADDRESS_MAX: usize = 8;
const STRANGERS_MAX: usize = 128;

impl Transport {
    /// No caller puts a visitor out, and each address has one place.
    pub(super) fn has_room_for_visitor(&self, place: MemberId, caller: ConnectionHandle) -> bool {
        let ip = self.links[&caller].path.address.ip();
        let mut visitors = self.links.values().filter(|it| it.stranger && it.peer().is_some());
        !self.linked.contains_key(&place) && visitors.all(|it| it.path.address.ip() != ip)
    }

    /// A caller that is ignored tries again.
    pub(super) fn answer(
        &mut self,
        now: Instant,
        (caller, path, was_cut): (Incoming, Path, bool),
        handshakes: &mut usize,
    ) {
        let strangers = || self.links.values().filter(|link| link.stranger);
        let ip = caller.remote_address().ip();
        let from_there = || strangers().filter(|it| it.connection.remote_address().ip() == ip);
        let crowded = strangers().count() >= STRANGERS_UNCHECKED_MAX;
        let full = *handshakes >= HANDSHAKES_A_TICK_MAX
            || strangers().count() >= STRANGERS_MAX
            || (crowded && from_there().count() >= STRANGERS_AN_ADDRESS_MAX);

        let reply = if full || !self.answers && path.via != Via::Lan {
            return self.endpoint.ignore(caller);
        } else if crowded && !caller.remote_address_validated() {
            let retry = self.endpoint.retry(caller, &mut self.buffer);
            retry.map_err(|error| self.endpoint.ignore(error.into_incoming())).ok()
        } else {
            *handshakes += 1;
            match self.endpoint.accept(caller, now, &mut self.buffer, None) {
                Ok((handle, connection)) => {
                    self.links.insert(handle, Link::new(now, connection, path, Stage::Answering));
                    self.link(handle).note_handshake(was_cut);
                    None
                }
                Err(refusal) => {
                    self.meters.mismatches.add(tls::is_mismatch(&refusal.cause).into());
                    refusal.response
                }
            }
        };
        if let Some(reply) = reply {
            self.reply(now, path, &reply);
        }
    }
}
