//! [`Presence`]'s place in the node, and what is read off it and the ledger together.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewatch_fleet::{Hash, MemberId, MemberSet, Now, Timestamp};
use tidewatch_ledger::{Basis, Check, Ledger, Lockout, Permit, ProvedDead, SitePart, Stamp, Stop};
use tidewatch_mesh::Class;
use tidewatch_observed::sessions::{Heard, List};

use super::{Node, State};
use crate::presence::message::Message as Said;
use crate::presence::{DARK_AFTER, Output, PlatformsReport, Silence, Warning, World};
use crate::wire::{Message, Post, Unrouted};
use crate::{Effect, Lane};

/// What a node can say of a turbine that is locked out. Unlike the ledger, it differs from node to node.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Isolation {
    /// Its platform's isolation report for this lockout is `true`, and its source has been heard
    /// within the minute.
    Isolated {
        by: MemberId,
        /// Otherwise it is a person's isolation report alone, and nothing would tell if the plant
        /// ran.
        is_plant_heard: bool,
    },
    /// People's isolation report from the worksite stands, whoever is silent.
    ProvedDead(ProvedDead),
    /// That isolation report has run out, and there is no other.
    Lapsed { since: Timestamp },
    /// The last isolation report is `false`, in the order or pending here.
    NotIsolated,
    /// Nobody has said either, or the isolation report was voided by a removal or a refounding.
    NoWord,
    /// The fleet has no register, so nothing says whose isolation report would count.
    NoRegister,
    /// The fleet has yet to move to rules 8. Older rules can keep a report that a NOT isolated
    /// should have ended.
    OldRules,
    Unknown {
        platform: MemberId,
        why: Silence,
        /// By this node's clock.
        since: Timestamp,
        /// It has lasted too long to be a bridge's restart or a heartbeat that was lost.
        is_alarming: bool,
    },
}

/// Whether this node hears a member.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Contact {
    pub is_dark: bool,
    /// It is too soon after a start or a pause to tell.
    pub is_unsure: bool,
    /// By this node's clock. None if not since it started.
    pub last_heard: Option<Timestamp>,
}

impl Isolation {
    pub fn allows_boarding(&self) -> bool {
        matches!(self, Isolation::Isolated { .. } | Isolation::ProvedDead(_))
    }

    /// A heartbeat is on its way, so a read may as well wait a moment.
    pub fn is_awaited(&self) -> bool {
        matches!(self, Isolation::Unknown { why: Silence::Awaited, .. })
    }
}

impl Node {
    /// The one gate of "safe to board". It opens only in a fleet with a register, under rules 8, and
    /// on a proving or an isolation report for this lockout.
    pub fn isolation(&self, now: Now) -> impl Fn(&Lockout) -> Isolation {
        let (world, retracted) = (self.world(now), self.being_retracted());
        let time = self.alarm_time(now);
        move |lockout| {
            if retracted.contains(&lockout.id) || lockout.is_barred() {
                return Isolation::NotIsolated;
            }
            if world.ledger.register().is_none() {
                return Isolation::NoRegister;
            }
            if !world.ledger.gives_permits() {
                return Isolation::OldRules;
            }
            let silence = self.presence.silence(&world, lockout);
            let is_contradicted = || self.presence.is_contradicted(&world, lockout);
            match (lockout.basis(time), silence) {
                (None, _) => (lockout.proved_dead.as_ref())
                    .map_or(Isolation::NoWord, |it| Isolation::Lapsed { since: it.until }),
                (Some(Basis::ProvedDead(it)), _) if !is_contradicted() => Isolation::ProvedDead(it),
                (_, Some((platform, why))) => {
                    let since = self.presence.silent_since(lockout.id).unwrap_or(now.uptime);
                    let is_alarming = why != Silence::Awaited && now.uptime >= since + DARK_AFTER;
                    Isolation::Unknown {
                        platform,
                        why,
                        since: on_the_wall(now, since),
                        is_alarming,
                    }
                }
                (_, None) => match self.presence.platforms_report(&world, lockout) {
                    Some(PlatformsReport { by, is_plant_heard }) => {
                        Isolation::Isolated { by, is_plant_heard }
                    }
                    None => Isolation::NoWord,
                },
            }
        }
    }

    /// Gives what a lockout's platform has against the proving that the turbine is safe on.
    pub fn proving_warning(&self, now: Now) -> impl Fn(&Lockout) -> Option<Warning> {
        let (world, time) = (self.world(now), self.alarm_time(now));
        move |lockout| match lockout.basis(time)? {
            Basis::ProvedDead(_) => self.presence.warning(&world, lockout),
            _ => None,
        }
    }

    /// Tells whether a lockout is safe to board: by the order, by the source of each part of its group, and by
    /// what is pending here.
    pub fn boardable(&self, now: Now) -> impl Fn(&Lockout) -> bool {
        let (ledger, is_sound, stopped) = (self.ledger(), self.is_sound(now), self.stopped());
        move |lockout| {
            ledger.basis_to_board(lockout, self.alarm_time(now)).is_some()
                && is_sound(lockout)
                && stopped(lockout).is_none()
                && first_unsafe_part(ledger, lockout, &is_sound).is_none()
        }
    }

    /// Gives another turbine of its string that keeps a lockout from being safe.
    pub fn unsafe_part<'a>(&'a self, now: Now) -> impl Fn(&'a Lockout) -> Option<SitePart<'a>> {
        let is_sound = self.is_sound(now);
        move |lockout| first_unsafe_part(self.ledger(), lockout, &is_sound)
    }

    /// Gives someone on a lockout's permit whose lock a request that is pending here would take off or
    /// relieve, and that request. A permit that named them would outlast their lock.
    pub fn being_unlocked<'a>(&'a self, now: Now, lockout: &Lockout) -> Option<(&'a String, Hash)> {
        let (ledger, time) = (self.ledger(), self.ledger().agreed_time());
        let permitted = ledger.permitted(lockout);
        self.rivals().chain(self.in_doubt(now)).find_map(|request| {
            let mut ended = ledger.would_end_locks(request, time).into_iter();
            let lock =
                ended.find(|it| lockout.locks.contains(it) && permitted.contains(&it.person))?;
            Some((&lock.person, request.id()))
        })
    }

    pub fn stamp(&self, permit: &Permit, check: Check) -> Stamp {
        permit.stamp(&self.agreement.crypto, (self.me, &self.key), check)
    }

    /// Tells whether a lockout's own turbine is known to be dead, and nothing holds it. A node that can save
    /// nothing does not say so of one that has changed since, or that a resume may have freed.
    fn is_sound(&self, now: Now) -> impl Fn(&Lockout) -> bool {
        let held = self.pending().flat_map(|it| self.ledger().would_hold(it)).map(|it| it.id);
        let (held, isolation) = (BTreeSet::from_iter(held), self.isolation(now));
        move |lockout| {
            let changed_at = lockout.changed_at.max(self.ledger().resumed_at());
            lockout.holds.is_empty()
                && !held.contains(&lockout.id)
                && self.log.failed_at.is_none_or(|saved| changed_at <= saved)
                && isolation(lockout).allows_boarding()
        }
    }

    /// The stops that this node has checked and that are not final yet. They act on its answers at once.
    pub fn pending_stops(&self) -> Vec<Stop> {
        let stops = self.rivals().filter_map(|it| self.ledger().would_stop(it));
        Vec::from_iter(BTreeMap::from_iter(stops.map(|it| (it.id, it))).into_values())
    }

    /// Gives a stop, final or pending, that covers a lockout or another part of its group.
    pub fn stopped(&self) -> impl Fn(&Lockout) -> Option<Hash> {
        let (ledger, pending) = (self.ledger(), self.pending_stops());
        move |lockout| {
            ledger.stops().chain(&pending).find(|it| ledger.is_under(lockout, it)).map(|it| it.id)
        }
    }

    /// How long this node has been live with no break. A pause of the process is a break.
    pub fn live_for(&self, now: Now) -> Option<Duration> {
        let since = self.presence.live_since.filter(|_| self.state(now) == State::Live)?;
        Some(now.uptime.saturating_sub(since))
    }

    /// Those who are known to be there at this moment. No liar's route makes anyone so.
    pub fn heard(&self, now: Now) -> MemberSet {
        self.presence.heard(&self.world(now))
    }

    /// Those that have been heard too lately to be dark, though no route leads to them.
    pub fn far(&self, now: Now) -> MemberSet {
        let heard = self.presence.contacts().heard_within(now.uptime, DARK_AFTER);
        let unreached = heard.difference(&self.mesh.reachable());
        unreached.iter().filter(|&it| self.mesh.feed(it).is_none()).collect()
    }

    pub fn contact(&self, now: Now, member: MemberId) -> Contact {
        let contacts = self.presence.contacts();
        Contact {
            is_dark: contacts.is_dark(member),
            is_unsure: contacts.is_unsure_of(now.uptime, member),
            last_heard: contacts.last_heard(member).map(|at| on_the_wall(now, at)),
        }
    }

    /// The members whose lists of sessions may be believed.
    pub fn sources_heard(&self, now: Now) -> Heard {
        self.presence.sources_heard(&self.world(now))
    }

    /// The sessions that this node should list as current, given those that it does, and all who have lists.
    pub fn sessions(&mut self, now: Now, listed: &List, listers: MemberSet) -> BTreeSet<u32> {
        self.presence.sessions(now.uptime, listed, listers)
    }

    pub(super) fn tick_presence(&mut self, now: Now, out: &mut Vec<Effect>) {
        if self.presence.is_due(now.uptime) {
            let mut presence = std::mem::take(&mut self.presence);
            // Another's may cost a check of a person's signature, and is on its way to the order anyway.
            let retracted = match self.may_owe_old_refusals() {
                true => self.ledger().lockouts().map(|it| it.id).collect(),
                false => self.retracted_by(self.rivals().filter(|it| it.author() == self.me)),
            };
            let world = self.world(now);
            let is_open = |id: &_| self.proposals.is_open(id);
            presence.coverages.review(now.uptime, (world.ledger, self.me, world.is_live), is_open);
            let outputs = presence.look(&world, &retracted);
            self.presence = presence;
            self.carry_out(now, outputs, out);
            self.save_coverages(out);
            self.log.flush_coverages(out);
        }
    }

    pub(super) fn receive_presence(
        &mut self,
        now: Now,
        from: MemberId,
        message: Said,
        out: &mut Vec<Effect>,
    ) {
        let mut presence = std::mem::take(&mut self.presence);
        let outputs = presence.receive(&self.world(now), from, message);
        self.presence = presence;
        self.carry_out(now, outputs, out);
    }

    fn carry_out(&mut self, now: Now, outputs: Vec<Output>, out: &mut Vec<Effect>) {
        let (linked, informed) = (self.mesh.responsive(), self.mesh.informed());
        let post = &mut Post { now, budget: &mut self.budget, informed, out };
        for output in outputs {
            match output {
                Output::Send(peer, said) if linked.contains(peer) => {
                    post.send(peer, Lane::Control, &Message::Presence(said));
                }
                Output::Answer(peer, said) if post.may_answer(peer, Class::Decisions) => {
                    post.answer(peer, Lane::Control, &Message::Presence(said));
                }
                Output::Tip(peer, tip) => {
                    post.send(peer, Lane::Control, &Message::Unrouted(Unrouted::Heartbeats(tip)));
                }
                Output::Send(..) | Output::Answer(..) => {}
                Output::Heard(heartbeat) => self.rounds.pass_to_light_peers(&heartbeat),
                Output::Spread(from, heartbeat) => {
                    self.rounds.spread_heartbeat(from, heartbeat, &self.mesh)
                }
            }
        }
    }

    fn world(&self, now: Now) -> World<'_> {
        let mut well_linked = self.neighbours.listeners(false).intersection(self.mesh.responsive());
        if well_linked.is_empty() {
            well_linked.clone_from(self.mesh.responsive());
        }
        let state = self.state(now);
        World {
            now: now.uptime,
            me: self.me,
            crypto: &self.agreement.crypto,
            key: &self.key,
            ledger: self.ledger(),
            roster: self.latest_roster(),
            linked: self.mesh.responsive(),
            well_linked,
            informed: self.mesh.informed(),
            signers: self.signers(now, state),
            is_live: state == State::Live,
            is_behind: self.is_behind(),
            is_lean: self.mesh.is_lean(),
            is_metered: self.mesh.is_metered(),
            is_remote: self.rounds.is_remote(&self.mesh),
        }
    }
}

fn first_unsafe_part<'a>(
    ledger: &'a Ledger,
    lockout: &'a Lockout,
    is_sound: impl Fn(&Lockout) -> bool,
) -> Option<SitePart<'a>> {
    let unsafe_parts =
        ledger.worksite(lockout).parts().filter(|it| !it.lockout.is_some_and(&is_sound));
    // A part that is only awaited must not hide one that is known to be live.
    unsafe_parts.min_by_key(|it| it.lockout.is_some_and(|it| !it.is_barred()))
}

fn on_the_wall(now: Now, uptime: Duration) -> Timestamp {
    Timestamp(now.wall.0.saturating_sub(now.uptime.saturating_sub(uptime).as_millis() as u64))
}
