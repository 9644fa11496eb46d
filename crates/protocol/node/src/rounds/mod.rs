//! The rounds: making this node's events, and getting everyone's into [`Agreement`].
//!
//! [`Rounds`] is all that the rest of the node sees of them. It is handed the pool, nonces to carry
//! and its neighbours' messages. It gives back [`News`]: what to log, the proposals that came, and
//! forks. The winners are then to be had from `agreement`. It does not decide whether this node may
//! sign, since that is a matter of safety under any design (see `voting`).
//!
//! On each tick: [`Rounds::admit`], [`Rounds::sign`], [`Rounds::send`]. An event that is signed is
//! [held](Rounds::hold) until it is [flushed](Rounds::flushed), and only then [published](Rounds::publish).
//!
//! Inside, `signing` chooses the moment and the `voter` the payload. Events travel by `gossip`.
//! Whatever else is overdue takes the `slow_path`.

mod events;
pub mod forks;
mod gossip;
pub mod message;
mod news;
mod progress;
mod pushing;
mod signing;
mod slow_path;
mod voter;

use std::time::Duration;

use rand_chacha::ChaCha8Rng;
use tidewatch_fleet::{Height, MemberId, MemberSet, Now, Round};
use tidewatch_mesh::fetch::Peers;
use tidewatch_mesh::{Budget, Mesh};

pub use self::events::Events;
use self::forks::Forks;
pub(crate) use self::forks::{RUMOUR_FAN_OUT, Unplaced};
pub(crate) use self::gossip::DIRECT_MEMBERS_MAX;
use self::gossip::{Gossip, Standing, Timing};
pub(crate) use self::news::News;
pub(crate) use self::progress::{ADRIFT, Progress};
pub use self::slow_path::FloodedNonce;
use self::slow_path::SlowPath;
pub use self::voter::Mark;
use self::voter::Voter;
pub(crate) use self::voter::has_burst;
use crate::agreement::Agreement;
use crate::neighbours::Neighbours;
use crate::pool::{Note, Pool};
use crate::presence::message::Heartbeat;
use crate::wire::{Carried, Message, Post, Summary, Unrouted};
use crate::{Effect, Tuning};

/// A quorum that needs some of the faded members lists each of them about every second round.
const UNLISTED_ROUNDS_MAX: Round = 8;

pub(crate) struct Rounds {
    pub progress: Progress,
    /// It signs nothing for now, to spare its link, since the fleet has votes enough.
    pub is_resting: bool,
    me: MemberId,
    tuning: Tuning,
    gossip: Gossip,
    slow_path: SlowPath,
    forks: Forks,
    voter: Voter,
}

/// The rest of the node, as far as the rounds may know of it.
pub(crate) struct Scene<'a> {
    pub now: Now,
    pub agreement: &'a mut Agreement,
    pub pool: &'a Pool,
    pub mesh: &'a Mesh,
    pub neighbours: &'a Neighbours,
    pub budget: &'a mut Budget,
    pub rng: &'a mut ChaCha8Rng,
    /// The head, or as far above it as this node means to go by rounds.
    pub reach: Height,
    /// Most neighbours are rounds ahead.
    pub is_behind: bool,
    /// A certified ledger is on its way.
    pub is_jumping: bool,
}

impl Rounds {
    pub fn new(now: Now, me: MemberId, tuning: Tuning) -> Rounds {
        Rounds {
            progress: Progress::at(now, Height::default()),
            is_resting: false,
            me,
            tuning,
            gossip: Gossip::new(me),
            slow_path: SlowPath::default(),
            forks: Forks::default(),
            voter: Voter::default(),
        }
    }

    pub fn link(&mut self, peer: MemberId, agreement: &Agreement) {
        self.gossip.link(peer, agreement);
    }

    pub fn unlink(&mut self, peer: MemberId, peers: &mut Peers) {
        self.gossip.unlink(peer, peers);
        self.slow_path.unlink(peer);
        self.forks.unlink(peer);
    }

    /// Whether a neighbour takes this node's row and its column, or whole rounds.
    pub fn subscribe(&mut self, peer: MemberId, theirs: &Summary, mesh: &Mesh) {
        self.gossip.subscribe(peer, theirs, theirs.is_light_peer && mesh.local().contains(peer));
    }

    /// Whether nobody is waiting for the fleet, and its next round has yet to begin.
    pub fn is_between_idle_rounds(
        &self,
        now: Duration,
        agreement: &Agreement,
        pool: &Pool,
    ) -> bool {
        self.voter.cadence.is_resting(now)
            && self.period(agreement, pool) >= crate::tuning::HEARTBEAT
    }

    /// Whether this node wants only lines that their relays have checked.
    pub fn is_wary(&self, now: Duration) -> bool {
        self.gossip.is_wary(now)
    }

    /// Whether a certificate that has come unasked is worth a check.
    pub fn expects_certificate(&mut self, peer: MemberId, height: Height) -> bool {
        self.gossip.expects_certificate(peer, height)
    }

    /// Counts a push, and says whether its sender is filling a lean link. In a stall anyone may push.
    pub fn is_flooded_by(
        &mut self,
        now: Duration,
        peer: MemberId,
        push: (&Message, usize),
    ) -> bool {
        self.gossip.is_flooded_by(now, peer, push)
    }

    /// Whether this node wants its rounds from one neighbour,
    pub fn is_light_peer(&self) -> bool {
        self.gossip.is_light_peer()
    }

    /// whether it needs its whole link for those,
    pub fn is_outpaced(&self) -> bool {
        self.gossip.is_outpaced()
    }

    /// and which neighbour that is.
    pub fn host(&self) -> Option<MemberId> {
        self.gossip.host()
    }

    /// Whether a recent list names a round block of this node's, which shows that its uplink gets
    /// them out in time.
    pub fn is_listed(&self, Agreement { view, .. }: &Agreement) -> bool {
        let recent = (view.frontier().saturating_sub(UNLISTED_ROUNDS_MAX)..view.frontier()).rev();
        recent.flat_map(|round| view.lists(round)).any(|list| list.members.contains(self.me))
    }

    /// The relays whose rows this node takes, and those whose columns.
    pub fn feeds(&self, mesh: &Mesh) -> [MemberSet; 2] {
        self.gossip.subscriptions(mesh)
    }

    pub fn receive(
        &mut self,
        now: Duration,
        (peer, message): (MemberId, Message),
        agreement: &Agreement,
        mesh: &Mesh,
    ) -> Option<Unplaced> {
        let (gossip, view) = (&mut self.gossip, &agreement.view);
        match message {
            Message::RoundBlocks(round_blocks)
            | Message::Carried(_, Carried::RoundBlock(round_blocks))
                if !gossip.is_in_reach(round_blocks.height, view) =>
            {
                return round_blocks
                    .read(|_| None)
                    .ok()
                    .map(|(aggregate, _)| Unplaced::OutOfReach(vec![aggregate.into()]));
            }
            Message::Parcel(parcel) | Message::Carried(_, Carried::Parcel(parcel))
                if !gossip.is_in_reach(parcel.event.height(), view) =>
            {
                return Some(Unplaced::OutOfReach(vec![parcel.header().into()]));
            }
            Message::RoundBlocks(round_blocks) => {
                gossip.receive_round_blocks((now, peer), round_blocks, view, mesh.grid())
            }
            Message::Parcel(parcel) => gossip.receive_parcel(peer, *parcel, None),
            Message::Carried(hop, Carried::Parcel(it)) => {
                gossip.receive_parcel(peer, *it, Some(hop))
            }
            Message::Carried(hop, Carried::RoundBlock(it)) => {
                gossip.receive_carried_round_block((now, peer), (hop, it), agreement, mesh.grid())
            }
            Message::Events(answer) => gossip.receive_answer((now, peer), answer, view),
            Message::Round(round) => gossip.receive_round((now, peer), round, view),
            Message::Attestations(aggregate) => {
                gossip.receive_attestations(now, peer, aggregate, mesh.grid())
            }
            Message::Want(want) => gossip.receive_want(now, peer, want),
            Message::FreshnessNonce(mark) => self.receive_nonce(peer, mark, view, mesh),
            Message::Unrouted(Unrouted::Unfed) => gossip.grant_fallback_link(now, peer),
            Message::Unrouted(Unrouted::Passed(events)) => {
                gossip.receive_passed((now, peer), events, view)
            }
            Message::Unrouted(Unrouted::FloodedNonces(flooded_nonces)) => {
                let taken =
                    self.slow_path.flooded_nonces.take((now, peer), flooded_nonces, agreement);
                taken.into_iter().for_each(|mark| self.voter.nonces.take_flooded(mark));
            }
            other => return self.receive_about_forks(now, (peer, other), view, mesh),
        }
        None
    }

    /// Checks what is due, and moves what it can into the DAG.
    pub fn admit(&mut self, scene: Scene) -> News {
        let (at, around) =
            ((scene.now.uptime, self.timing(&scene)), (scene.pool, scene.mesh.grid()));
        let mut admitted = self.gossip.admit(at, scene.agreement, around);
        self.find_forks(scene.now.uptime, &mut admitted, scene.agreement);
        let records = self.gossip.records_of(&admitted, scene.agreement);
        self.report(admitted, records, scene.agreement)
    }

    /// Takes back a record of the log.
    pub fn restore(&mut self, events: Events, agreement: &mut Agreement) -> News {
        let admitted = self.gossip.restore(events, &mut agreement.view);
        self.forks.keep(&admitted);
        self.report(admitted, Vec::new(), agreement)
    }

    fn report(
        &mut self,
        mut admitted: gossip::Admitted,
        records: Vec<Events>,
        agreement: &mut Agreement,
    ) -> News {
        for (from, aggregate) in admitted.attestations.drain(..) {
            let head = agreement.head();
            agreement.checkpoints.hear_aggregate(&agreement.crypto, from, aggregate, head);
        }
        News { records, admitted }
    }

    /// All that a log which is rewritten must have.
    pub fn records(&self, agreement: &Agreement) -> Vec<Events> {
        let (mut records, first) = (Vec::new(), agreement.certified_roster().epoch);
        for view in agreement.views().filter(|view| view.roster().epoch >= first) {
            records.extend(self.gossip.records_of(&self.gossip.all_of(view), agreement));
        }
        records.extend(self.unflushed().cloned());
        records
    }

    /// Sends what is due, most pressing first. Gives the peers that were pushed to.
    pub fn send(&mut self, scene: Scene, peers: &mut Peers, out: &mut Vec<Effect>) -> MemberSet {
        let around = self.standing(&scene).among(scene.mesh, scene.neighbours);
        let Scene { now, agreement, pool, mesh, budget, rng, .. } = scene;
        let post = &mut Post { now, budget, informed: mesh.informed(), out };
        let pushed = self.gossip.send((agreement, pool), &around, peers, rng, post);
        self.slow_path.send(
            (self.me, &self.gossip.fallback_links()),
            (agreement, pool),
            &around,
            post,
        );
        self.send_about_forks(agreement, &around, rng, post);
        pushed
    }

    /// The bytes that each peer is expected to send.
    pub fn owed(&self) -> impl Iterator<Item = (MemberId, usize)> {
        self.gossip.owed()
    }

    /// After `agreement` has adopted a certified checkpoint.
    pub fn prune(&mut self, agreement: &Agreement) {
        self.gossip.prune(agreement.oldest());
        self.forks.prune(agreement.oldest());
    }

    /// After that too, if the checkpoint was ahead.
    pub fn jumped(&mut self, agreement: &Agreement) {
        self.gossip.jumped(&agreement.view);
    }

    pub fn pardon(&mut self, member: MemberId) {
        self.gossip.pardon(member);
    }

    fn timing(&self, scene: &Scene) -> Timing {
        let least = Tuning::round_trip_min(scene.agreement.roster().members.len());
        let (round_trip, link) =
            (scene.neighbours.typical().round_trip.max(least), scene.budget.reading());
        Timing::of(round_trip)
            .with_queues((link.up.queue + link.down.queue).min(round_trip - least))
    }

    fn standing(&self, scene: &Scene) -> Standing {
        Standing {
            reach: scene.reach,
            timing: self.timing(scene),
            period: self.period(scene.agreement, scene.pool),
            down_bits_s: scene.budget.capacity().down_bits_s,
            catch_up_bits_s: scene.budget.reading().catch_up_bits_s(),
            is_behind: scene.is_behind,
            is_jumping: scene.is_jumping,
            is_lean: scene.mesh.is_lean(),
            is_stalled: self.progress.is_stalled(scene.now),
            shunned: self.gossip.unreliable(),
        }
    }
}

/// What else takes the two hops of the grid.
impl Rounds {
    pub fn spread_note(&mut self, from: MemberId, note: Note, mesh: &Mesh) {
        self.gossip.spread_note(from, note, mesh);
    }

    pub fn spread_heartbeat(&mut self, from: MemberId, heartbeat: Heartbeat, mesh: &Mesh) {
        self.gossip.spread_heartbeat(from, heartbeat, mesh);
    }

    pub fn pass_to_light_peers(&mut self, heartbeat: &Heartbeat) {
        self.gossip.pass_to_light_peers(heartbeat);
    }

    /// Whether what this node spreads would find too few of its relays.
    pub fn is_remote(&self, mesh: &Mesh) -> bool {
        self.gossip.is_remote(mesh)
    }
}
