//! Observed state's place in the node, which is only a [`Port`](tidewatch_observed::Port). The
//! replica has a thread and a log of its own, and lanes below those of decisions. So decisions
//! wait behind it neither for the CPU, nor for the disk, nor for the link.

use std::sync::Arc;

use rand::Rng;
use tidewatch_fleet::{MemberSet, Now, codec};
use tidewatch_mesh::{Class, Lane, RELAY_BITS_S};
use tidewatch_observed::{Config, FleetTime, Report, Routes};

use super::Node;
use crate::wire::Message;
use crate::{Effect, State};

impl Node {
    /// What to start this node's replica with.
    pub fn replica_config(&mut self) -> Config {
        Config {
            me: self.me,
            roster: self.latest_roster().clone(),
            crypto: self.agreement.crypto.clone(),
            former_fleets: self.ledger().former_fleets().into(),
            key: self.key.clone(),
            seed: self.rng.random(),
        }
    }

    pub(super) fn tick_observed(&mut self, now: Now, out: &mut Vec<Effect>) {
        if self.port.is_due(now.uptime) {
            let fleet = (self.latest_roster().clone(), self.ledger().vouches().snapshots().clone());
            let time = self.time_for_batches(now);
            let routes = self.routes(now, time);
            self.port.notices = self.notices(now);
            out.push(Effect::Brief(self.port.brief(now.uptime, fleet, routes).into()));
        }
    }

    pub(super) fn take_report(&mut self, now: Now, mut report: Report, out: &mut Vec<Effect>) {
        let Some((roster, vouched)) = self.port.debrief(&mut report) else { return };
        // The roster may have changed during the turn.
        let may_hear = self.may_hear_updates();
        report.mail.retain(|(peer, ..)| may_hear.contains(*peer));
        for (peer, class, envelope) in std::mem::take(&mut report.mail) {
            let bytes = codec::encode(&Message::Observed(envelope));
            // It is a fallback link. The stream may be stuck for half a minute behind what a fade
            // has lost.
            if class == Class::Decisions {
                out.push(Effect::Send { peer, lane: Lane::Express, bytes: bytes.clone() });
            }
            out.push(Effect::Send { peer, lane: class.into(), bytes });
        }
        report.equivocations.iter().for_each(|proof| self.inquiry(now).accuse(proof.clone()));
        // A member may vouch only once for a retired key, so never by an older roster.
        if roster.epoch == self.latest_roster().epoch
            && Arc::ptr_eq(&vouched, self.ledger().vouches().snapshots())
        {
            self.vouch(now, report, out);
        }
    }

    /// A neighbour on an older roster might pass them on to a member that has been removed.
    fn may_hear_updates(&self) -> MemberSet {
        self.mesh.informed()
    }

    fn routes(&self, now: Now, time: FleetTime) -> Routes {
        let (mesh, neighbours) = (&self.mesh, self.neighbours.members());
        let mut feeds = mesh.all_feeds().to_vec();
        feeds.resize(self.latest_roster().members.len(), None);
        let down_bits_s = |peer| Some((peer, mesh.capacity(peer)?.down_bits_s));
        let is_wide =
            |&peer: &_| mesh.capacity(peer).is_some_and(|it| it.up_bits_s >= RELAY_BITS_S);
        Routes {
            is_live: self.state(now) == State::Live,
            neighbours: neighbours.clone(),
            ready: mesh.responsive().intersection(&self.may_hear_updates()),
            feeds,
            far: self.far(now),
            down_bits_s: neighbours.iter().filter_map(down_bits_s).collect(),
            wide_uplinks: neighbours.iter().filter(is_wide).collect(),
            local: mesh.local(),
            on_wire_10: self.neighbours.on_wire_10().clone(),
            round_trip: self.neighbours.typical().round_trip,
            link: self.budget.reading().clone(),
            time,
        }
    }
}
