//! The node itself: it owns the parts, hands each its messages, and runs them in turn on a tick.

mod alarm_clock;
mod deciding;
mod dozing;
mod happenings;
mod isolation;
mod lag;
mod observing;
mod presence;
mod proposing;
mod provenance;
mod proving;
mod receiving;
mod recovery;
mod refounding;
mod signing;
mod status;
mod syncing;
mod timekeeping;
mod upgrading;
mod vouching;
mod witnessing;

use std::sync::Arc;
use std::time::Duration;

pub use alarm_clock::Boot;
pub use happenings::{Happenings, RiskyLock};
pub use isolation::early_locks::early_lock_mark;
pub use presence::{Contact, Isolation};
pub use proposing::Known;
use rand_chacha::ChaCha8Rng;
pub use refounding::{Contradiction, LeftOut};
pub use status::{State, Status};
use tidewatch_fleet::{
    Crypto, Genesis, Height, MemberId, Now, PublicKey, Roster, Rules, SecretKey, codec,
};
use tidewatch_ledger::{Ledger, Succession};
use tidewatch_mesh::fetch::Peers;
use tidewatch_mesh::{Action, Budget, Mesh};
use tidewatch_observed::Port;
use tidewatch_order::{Clearance, View};
pub use timekeeping::ClockStep;

use self::alarm_clock::AlarmClock;
use self::happenings::Lookout;
use self::isolation::early_locks::EarlyLocks;
use self::isolation::old_refusals::OldRefusals;
use self::lag::Lag;
use self::proving::Looked;
use self::vouching::Vouching;
use crate::agreement::Agreement;
use crate::archive::Task;
use crate::equivocation::Witness;
use crate::log::Log;
use crate::neighbours::Neighbours;
use crate::pool::Pool;
use crate::presence::Presence;
use crate::proposals::Proposals;
use crate::provenance::Provenance;
use crate::rounds::{ADRIFT, Rounds, Scene};
use crate::sync::{Syncer, is_visitor};
use crate::time::fleet_clock::FleetClock;
use crate::time::freshness::Freshness;
use crate::voting::roll_call::{MESSAGE_LIFE, RollCall};
use crate::voting::twin::TwinWatch;
use crate::wire::{Message, Post, Summary};
use crate::{Effect, Input, Lane, Payload, Tuning};

#[derive(Debug, Clone)]
pub struct Config {
    pub genesis: Genesis,
    /// As last saved. They lead from genesis to a roster that names `key`.
    pub successions: Vec<Succession>,
    pub key: SecretKey,
    pub crypto: Crypto,
    /// The newest that it can run.
    pub rules: Rules,
    pub tuning: Tuning,
    /// Secret, and fresh at every start.
    pub seed: [u8; 32],
}

pub struct Node {
    me: MemberId,
    key: SecretKey,
    rules: Rules,
    rng: ChaCha8Rng,
    log: Log,
    disk: Provenance,

    agreement: Agreement,
    rounds: Rounds,
    lag: Lag,
    pool: Pool,
    proposals: Proposals,
    clearance: Clearance,
    twin: TwinWatch,
    freshness: Freshness,
    looked: Looked,
    clock: FleetClock,
    alarm_clock: AlarmClock,
    /// When this node was last current, most of its neighbours' wall clocks agreed with the fleet's time.
    is_time_confirmed: bool,
    roll_call: RollCall,
    presence: Presence,
    early_locks: EarlyLocks,
    lookout: Lookout,
    old_refusals: OldRefusals,
    witness: Witness,

    mesh: Mesh,
    budget: Budget,
    neighbours: Neighbours,
    sync: Syncer,
    port: Port,
    vouching: Vouching,
    dozes_until: Duration,
}

/// The rounds, and all that they may be lent.
struct Stage<'a> {
    rounds: &'a mut Rounds,
    scene: Scene<'a>,
    key: &'a SecretKey,
    clearance: &'a mut Clearance,
    peers: &'a mut Peers,
}

impl Node {
    pub fn step(&mut self, now: Now, input: Input, out: &mut Vec<Effect>) {
        self.freshness.step(now.uptime);
        self.pool.wall = now.wall;
        self.mend_log(out);
        self.save_coverages(out);
        let Some(input) = self.stand_aside(now, input, out) else { return };
        if dozing::is_news(&input) {
            self.wake();
        }
        match input {
            Input::Tick if self.is_dozing(now) => {}
            Input::Tick => {
                let earlier = out.len();
                self.tick(now, out);
                self.doze(now, &out[earlier..]);
            }
            Input::Connected { peer, .. } if is_visitor(peer) => {
                self.sync.visits.connected(now.uptime, peer)
            }
            Input::Proved(peer, key) => self.sync.visits.proved(peer, key),
            Input::Disconnected(peer) if is_visitor(peer) => self.sync.visits.disconnected(peer),
            Input::Unrecognised(key, path) => self.call_on(now, &key, path, out),
            Input::Connected { peer, dialed, path } => {
                self.twin.note_linked(now.uptime);
                self.unlink(peer);
                self.neighbours.note_wire(peer, false);
                self.presence.link(peer);
                self.mesh.connected(now, peer, dialed, path);
            }
            Input::SpeaksWire10(peer) => {
                self.neighbours.note_wire(peer, true);
                self.mesh.note_wire_10(peer);
            }
            Input::Disconnected(peer) => {
                self.twin.note_lost(now.uptime, peer, self.neighbours.members());
                self.unlink(peer);
                self.mesh.disconnected(now, peer);
            }
            Input::Received { peer, bytes } => match codec::decode::<Message>(&bytes) {
                Ok(message) if is_visitor(peer) => {
                    self.wake();
                    self.sync.visits.hear(now.uptime, peer, message, &self.sync.trust)
                }
                Ok(message) => {
                    if !matches!(message, Message::Summary(_) | Message::Observed(_)) {
                        self.wake();
                    }
                    if message.is_push()
                        && self.rounds.is_flooded_by(now.uptime, peer, (&message, bytes.len()))
                    {
                        self.mesh.banish(now, peer);
                    }
                    self.receive(now, peer, message, out)
                }
                Err(error) => tracing::debug!(%peer, %error, "refused a message"),
            },
            Input::Measured { peer, round_trip } => self.mesh.measured(peer, round_trip),
            Input::Departing(peers) => self.neighbours.note_departing(peers),
            Input::Network(notice) => self.mesh.notice(now, notice),
            Input::Gauged(reading) => {
                self.mesh.set_capacity(reading.capacity());
                self.budget.update(*reading);
            }
            Input::Archive(report) => self.take_archive_report(now, report, out),
            Input::Flushed(ticket) => {
                self.log.flushed(ticket);
                self.release_proposals(now, ticket, out);
                self.release_events(now, ticket, out);
            }
            Input::Report(report) => self.take_report(now, *report, out),
            Input::FlushFailed(reason) => {
                self.log.failure = Some(reason);
                let position = *self.log.failed_at.get_or_insert(self.agreement.ledger.position());
                out.push(Effect::Archive(Task::Withhold(position)));
            }
        }
    }

    /// Who a key is, if it may link to this node.
    pub fn admits(&self, key: &PublicKey) -> Option<MemberId> {
        let roster = self.mesh.roster();
        roster.by_key(key).filter(|&peer| peer != self.me && roster.active(peer).is_some())
    }

    /// As whom to take a caller: a member, or else a [visitor](is_visitor).
    pub fn receives(&self, key: &PublicKey) -> Option<MemberId> {
        self.admits(key).or_else(|| self.sync.visits.room_for(key, self.latest_roster()))
    }

    /// Certified or not. Votes are counted by their epoch's roster alone.
    pub fn latest_roster(&self) -> &Arc<Roster> {
        std::cmp::max_by_key(self.sync.trust.roster(), self.ledger().roster(), |roster| {
            roster.epoch
        })
    }

    pub fn me(&self) -> MemberId {
        self.me
    }

    pub fn ledger(&self) -> &Ledger {
        &self.agreement.ledger
    }

    /// The events that are held of the epoch that is signed in.
    pub fn view(&self) -> &View<Payload> {
        &self.agreement.view
    }

    pub fn mesh(&self) -> &Mesh {
        &self.mesh
    }

    /// Say `true` where bytes are dear. Unless it is a relay of the grid, the node then keeps a few
    /// links, and has one neighbour send it the rounds.
    pub fn set_frugal(&mut self, is_frugal: bool) {
        self.mesh.set_frugal(is_frugal);
    }

    fn tick(&mut self, now: Now, out: &mut Vec<Effect>) {
        self.tend_visits(now, out);
        self.follow_trust(now, out);
        self.tend_mesh(now, out);
        self.survey_neighbours(now);
        self.advance(now, out);
        if self.missing_rules().is_some() {
            return;
        }
        self.announce_rules(now, out);
        self.repeat_old_refusals(now, out);
        self.go_through_skipped(now, out);
        self.release_retractions(now);
        self.keep_for_others(now, out);
        self.notice_cut(now);
        self.keep_alarm_time(now, out);
        self.review_disk(out);
        self.call_roll(now, out);
        self.send_nonce(now);
        self.ping(now, out);
        self.tick_presence(now, out);
        self.sign(now, out);
        self.send(now, out);
        self.expect_answers(now, out);
        self.witness(now, out);
        self.tick_observed(now, out);
        if self.rounds.progress.is_stalled(now) {
            self.pool.stop_relying_on_events(now.uptime);
        } else if self.pool.has_a_crowd_of_roll_call_messages() && self.do_rounds_go_on(now) {
            self.pool.drop_roll_call_messages(now.uptime, MESSAGE_LIFE);
        }
        self.pool.age(now.uptime, self.me);
    }

    fn tend_mesh(&mut self, now: Now, out: &mut Vec<Effect>) {
        let mut actions = Vec::new();
        self.mesh.tick(now, &mut actions);
        for action in actions {
            match action {
                Action::Dial(peer, path) => {
                    let member = self.mesh.roster().get(peer);
                    out.extend(member.map(|member| Effect::Dial {
                        peer,
                        key: Some(member.key),
                        path,
                    }));
                }
                Action::Resolve(name) => out.push(Effect::Resolve(name)),
                Action::Save(lists) => out.push(Effect::SaveAddresses(lists)),
                Action::HangUp(peer) => out.push(Effect::HangUp(peer)),
                Action::Send(peer, message) => {
                    Post { now, budget: &mut self.budget, informed: self.mesh.informed(), out }
                        .send(peer, Lane::Control, &Message::Mesh(message));
                }
            }
        }
        self.follow_mesh();
    }

    fn follow_mesh(&mut self) {
        for peer in self.mesh.neighbours().symmetric_difference(self.neighbours.members()).iter() {
            if self.neighbours.members().contains(peer) {
                self.unlink(peer);
            } else {
                self.neighbours.insert(peer);
                self.rounds.link(peer, &self.agreement);
            }
        }
    }

    fn unlink(&mut self, peer: MemberId) {
        if self.neighbours.summary(peer).is_some_and(|it| it.is_light_peer) {
            self.mesh.leave_alone(peer);
        }
        self.neighbours.remove(peer);
        self.rounds.unlink(peer, &mut self.sync.peers);
        self.sync.unlink(peer);
        self.port.unlink(peer);
    }

    fn send(&mut self, now: Now, out: &mut Vec<Effect>) {
        let behind = self.is_behind();
        self.review_pursuit(now);
        self.tell_mesh(now, behind);
        self.budget.share_among(self.neighbours.members().len());
        self.tick_sync(now, out);
        let relays = self.is_fit_to_relay(behind);
        let Stage { rounds, scene, peers, .. } = self.stage(now);
        let served = rounds.send(scene, peers, out);
        let summary = Summary {
            frontier: self.agreement.frontier(),
            certified: self.agreement.certified_height(),
            is_light_peer: self.rounds.is_light_peer(),
            relays,
            lines: [false; 2],
            is_wary: self.rounds.is_wary(now.uptime),
            skew: self.skew(now),
        };
        let (feeds, doze) = (self.rounds.feeds(&self.mesh), self.doze_max(now));
        let post = &mut Post { now, budget: &mut self.budget, informed: self.mesh.informed(), out };
        self.neighbours.summarise(summary, &feeds, (&served, doze), post);
        self.mesh.set_feeds(feeds[0].union(&feeds[1]));
    }

    fn stage(&mut self, now: Now) -> Stage<'_> {
        let scene = Scene {
            now: self.voting_time(now),
            reach: self.reach(),
            is_behind: self.is_behind(),
            is_jumping: self.is_jumping(now),
            agreement: &mut self.agreement,
            pool: &self.pool,
            mesh: &self.mesh,
            neighbours: &self.neighbours,
            budget: &mut self.budget,
            rng: &mut self.rng,
        };
        Stage {
            rounds: &mut self.rounds,
            scene,
            key: &self.key,
            clearance: &mut self.clearance,
            peers: match self.mesh.is_lean() {
                true => &mut self.sync.lean_round_peers,
                false => &mut self.sync.peers,
            },
        }
    }

    /// A relay needs no DAG, but one that is behind is busy, and may not know the keys.
    fn is_fit_to_relay(&self, behind: bool) -> bool {
        // A faded link relays on. If a third stood down at once, the rest could not dial enough new feeds.
        !behind
            && !self.mesh.is_lean()
            && !self.rounds.is_light_peer()
            && !self.mesh.is_shut_off_from_partners()
    }

    /// Says what traffic this node is fit for.
    fn tell_mesh(&mut self, now: Now, behind: bool) {
        if behind || now.uptime > self.rounds.progress.since + ADRIFT {
            self.lag.adrift_at = Some(now.uptime);
        }
        // A node that was adrift must not draw traffic until it has proved to be back in step.
        let is_founding = self.agreement.head() == Height::default() && !behind;
        let is_in_step = self.lag.adrift_at <= self.freshness.proven();
        self.mesh.set_relaying(is_in_step || is_founding);
        self.mesh.set_keeping_up(is_in_step && self.rounds.is_listed(&self.agreement));
        self.mesh.set_outpaced(self.rounds.is_outpaced());
        // More dials would only fill a lean link that is being brought the order.
        let is_fed = self.mesh.is_lean() && (self.is_jumping(now) || self.has_just_jumped(now));
        self.mesh.set_starved(!is_fed && self.freshness.is_starved(now.uptime));
    }
}
