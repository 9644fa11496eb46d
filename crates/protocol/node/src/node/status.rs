//! What a node says of itself.

use std::time::Duration;

use tidewatch_fleet::{Epoch, Hash, MemberId, MemberSet, Now, Round, Standing, Timestamp, Weight};
use tidewatch_mesh::Reading;

use super::{ClockStep, Node};

/// A node that has moved on this recently is not cut off, even if it can't yet prove it is current.
const MOVING: Duration = Duration::from_secs(5);
/// Where rounds are slow it allows for two of them, but a cut must be admitted within 30 s.
const MOVING_MAX: Duration = Duration::from_secs(20);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum State {
    CatchingUp,
    Live,
    Isolated,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Status {
    pub name: String,
    pub state: State,
    pub standing: Standing,
    pub first_fleet: Hash,
    /// Since this start.
    pub has_been_live: bool,
    /// The order here is at least as new as this.
    pub as_of: Timestamp,
    pub position: u64,
    pub order_hash: Hash,
    pub certified_position: u64,
    pub epoch: Epoch,
    pub round: Round,
    /// In the last whole round. Every node must be sent each, and on sound links there are few.
    pub bodies: usize,
    /// This node's own proposals.
    pub pending: usize,
    pub peers: usize,
    pub reachable_weight: Weight,
    /// Of those who signed in the last whole round. In a stall it stays as it was.
    pub signing_weight: Weight,
    pub needed_weight: Weight,
    pub total_weight: Weight,
    pub voting: bool,
    /// Its disk is old or empty, and the others can't make a quorum without it. Waiting will not help.
    pub is_stranded_by_its_disk: bool,
    /// Since it last saw a round end, or else since it started.
    pub round_age_s: u64,
    /// Its link is lean and has fallen behind the rounds, so for now it has only certified checkpoints.
    pub following: bool,
    /// It has left its partners, for a thin link or to save bytes.
    pub lean: bool,
    /// The neighbour that sends it the rounds, if it is lean or coming back.
    pub host: Option<MemberId>,
    /// The pieces held and needed, while a certified ledger is being fetched.
    pub fetching: Option<(usize, usize)>,
    /// Entries of the order that are not yet here, and about how long they will take.
    pub history_missing: (u64, Duration),
    pub link: Reading,
    pub disk_failure: Option<String>,
    pub clock_step: Option<ClockStep>,
}

impl Node {
    pub fn status(&self, now: Now) -> Status {
        let (ledger, whole, roster) =
            (self.ledger(), self.agreement.whole_round(), self.ledger().roster());
        let proven = self.proven();
        // The view has weighed its own roster already, and the ledger's differs only as an epoch ends.
        let view = Some(self.view()).filter(|view| view.roster().epoch == roster.epoch);
        let weigh =
            |set: &MemberSet| view.map_or_else(|| roster.weight_of(set), |it| it.weight_of(set));
        let on_our_clock = |proven| {
            Timestamp(
                now.wall.0.saturating_sub(now.uptime.saturating_sub(proven).as_millis() as u64),
            )
        };
        let me = self.latest_roster().get(self.me);
        // As an epoch ends, the rounds still go by its roster, and `epoch` is already the next.
        let has_vote =
            roster.get(self.me).is_some_and(|it| it.weight > 0 && it.key == self.key.public());
        Status {
            name: me.map(|me| me.name.clone()).unwrap_or_default(),
            standing: me.map(|me| me.standing).unwrap_or_default(),
            first_fleet: ledger.first_fleet(),
            state: self.state(now),
            has_been_live: proven.is_some(),
            as_of: proven.map_or(ledger.agreed_time(), on_our_clock),
            position: ledger.position(),
            order_hash: ledger.order_hash(),
            certified_position: self
                .agreement
                .certified()
                .map_or(0, |certified| certified.ledger.position()),
            epoch: roster.epoch,
            round: self.agreement.frontier().round,
            bodies: whole.bodies,
            pending: self.proposals.saved().count(),
            peers: self.neighbours.members().len(),
            reachable_weight: weigh(&self.counted_on(now)),
            signing_weight: weigh(whole.signers),
            needed_weight: view.map_or_else(|| roster.quorum(), |it| it.quorum()),
            total_weight: view.map_or_else(|| roster.total_weight(), |it| weigh(it.voters())),
            voting: self.is_voting(now) && has_vote && self.missing_rules().is_none(),
            following: self.mesh.is_lean() && self.is_behind() && self.state(now) != State::Live,
            is_stranded_by_its_disk: self.is_stranded_by_its_disk(),
            round_age_s: now.uptime.saturating_sub(self.rounds.progress.since).as_secs(),
            lean: self.mesh.is_lean(),
            host: self.rounds.host(),
            fetching: self.sync.progress(),
            link: self.budget.reading().clone(),
            clock_step: self.clock_step(now),
            disk_failure: self.log.failure.clone(),
            history_missing: self.sync.history_missing(self.budget.capacity().down_bits_s),
        }
    }

    /// Whom people may count on before they take a node down. This node is one of them on the same terms
    /// as any other. Until it is live it can't tell whether it will vote, unless its disk has failed.
    pub fn counted_on(&self, now: Now) -> MemberSet {
        let mut members = self.in_reach(now);
        let can_tell = self.log.failure.is_some() || self.state(now) == State::Live;
        if can_tell && !self.is_voting(now) && self.agreement.roster().weight(self.me) > 0 {
            members.remove(self.me);
        }
        members
    }

    /// Whom this node hears, itself included. Routes show a loss within seconds,
    /// but a liar can make them up, so where they promise a quorum a voter counts only if it is
    /// also seen to sign. A node with no current rounds to look at has only its routes.
    pub fn in_reach(&self, now: Now) -> MemberSet {
        let routed = self.mesh.reachable().difference(&self.unheard_non_voters(now));
        if !self.view().is_quorum(&routed) || self.state(now) == State::CatchingUp {
            return routed;
        }
        // In a stall, some signed just before they went dark, so only neighbours are sure.
        let signers = self
            .agreement
            .recent_signers()
            .filter(|_| self.rounds.progress.has_moved_within(now, MOVING));
        let seen = signers.unwrap_or_else(|| self.mesh.responsive().clone());
        let mut unseen = self.view().voters().difference(&seen);
        unseen.remove(self.me);
        routed.difference(&unseen)
    }

    /// Those who are seen to sign rounds now. A node that is catching up can't tell old rounds from new.
    pub(super) fn signers(&self, now: Now, state: State) -> MemberSet {
        if state == State::CatchingUp || !self.rounds.progress.has_moved_within(now, MOVING) {
            return MemberSet::new();
        }
        // Routes are hearsay, so they only take away, and only from the older round.
        let recent = self.agreement.recent_signers().unwrap_or_default();
        recent.intersection(&self.mesh.reachable()).union(self.agreement.whole_round().signers)
    }

    /// The members of weight 0 of whom there is nothing but hearsay.
    fn unheard_non_voters(&self, now: Now) -> MemberSet {
        let heard = self.presence.signing(now.uptime).union(self.mesh.responsive());
        let (view, roster) = (self.view(), self.agreement.roster());
        let unheard = MemberSet::below(roster.members.len()).difference(view.voters());
        let unheard = unheard.difference(&heard);
        unheard.iter().filter(|&id| id != self.me && roster.active(id).is_some()).collect()
    }

    /// Routes are hearsay, and a round may be slow. Both failing at once is a cut.
    pub(super) fn notice_cut(&mut self, now: Now) {
        self.freshness.note_routes(now.uptime, self.has_routes_to_a_quorum());
        if !self.rounds.progress.has_moved_within(now, MOVING) && !self.may_reach_a_quorum() {
            self.freshness.cut_off(now.uptime);
        }
    }

    pub(super) fn has_routes_to_a_quorum(&self) -> bool {
        self.view().is_quorum(&self.mesh.reachable())
    }

    fn may_reach_a_quorum(&self) -> bool {
        self.freshness.is_heard_beyond_routes() || self.has_routes_to_a_quorum()
    }

    pub fn state(&self, now: Now) -> State {
        let roster = self.agreement.roster();
        // What the others on an island still had to give is no way back to the fleet.
        let moving = (self.rounds.progress.took * 2).clamp(MOVING, MOVING_MAX);
        let is_gaining = || {
            (self.rounds.progress.has_moved_within(now, moving) || self.sync.progress().is_some())
                && self.may_reach_a_quorum()
        };
        // A member that was removed has fresh evidence for a while yet, and will hear no more.
        let alone =
            self.neighbours.members().is_empty() && roster.weight(self.me) < self.view().quorum();
        // Until then it knows of people on a turbine that its ledger may call free.
        let is_whole = self.proposals.forwarding.restores(self.ledger()).next().is_none()
            && self.missing_rules().is_none();
        if self.is_order_current(now) && !alone && is_whole {
            State::Live
        } else if is_gaining() || self.freshness.proven().is_none() {
            State::CatchingUp
        } else {
            State::Isolated
        }
    }
}
