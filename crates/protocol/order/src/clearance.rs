//! When a member may sign, so that it never signs two events for one place.
//!
//! While it runs it signs only upwards, in each [`Lane`]. But it can't tell an old disk from a current
//! one, so after every start it signs nothing until it is *cleared*, in one of two ways.
//!
//! - A nonce that it drew after starting shows that round K had no quorum then. A list of round K
//!   takes such a quorum, a round block of K+1 does too, and a payload block of K+4 takes a list of
//!   K or above. So it signed none of those. It must also have ordered all that was final then, or
//!   that might have closed the epoch and let it sign in the next.
//! - The fleet is stalled, perhaps for want of this member, and a roll call shows nothing of its own
//!   that the disk lacks. A disk that is known to be empty, copied or damaged is *suspect*, and may
//!   not take this way.

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Epoch, Height, MemberId, Purpose, Round};

use crate::flaws::{Flaw, one_if, planted};
use crate::{Order, PAYLOAD_BLOCK_REACH, Role, View};

/// Odd and even lists go apart, since a round may need its list after the next has one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Lane {
    RoundBlock,
    EvenList,
    OddList,
    ProposalBlock,
    CandidateBlock,
}

impl Lane {
    pub const ALL: [Lane; 5] = [
        Lane::RoundBlock,
        Lane::EvenList,
        Lane::OddList,
        Lane::ProposalBlock,
        Lane::CandidateBlock,
    ];

    pub fn of_list(round: Round) -> Lane {
        let is_even = round.is_multiple_of(2) || planted(Flaw::OneFenceForLists);
        if is_even { Lane::EvenList } else { Lane::OddList }
    }

    pub fn of_payload_block(role: Role) -> Lane {
        match role {
            Role::ProposalBlock => Lane::ProposalBlock,
            Role::CandidateBlock => Lane::CandidateBlock,
        }
    }

    pub fn of_claim(purpose: Purpose, round: Round) -> Option<Lane> {
        match purpose {
            Purpose::List => Some(Lane::of_list(round)),
            Purpose::ProposalBlock => Some(Lane::ProposalBlock),
            Purpose::CandidateBlock => Some(Lane::CandidateBlock),
            _ => None,
        }
    }
}

/// For each lane, a height that all of one member's known events are below.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fences([Height; Lane::ALL.len()]);

impl Fences {
    /// A member's first fences, where this rule begins in `epoch`. The aggregates of its earlier
    /// events look just like those of round blocks, and anyone can replay them to
    /// [`Clearance::note_own`].
    pub fn before(epoch: Epoch) -> Fences {
        Fences([Height { epoch, round: 0 }; Lane::ALL.len()])
    }

    pub fn of(&self, lane: Lane) -> Height {
        self.0[lane as usize]
    }

    /// For replaying a log: the member has signed at this height.
    pub fn pass(&mut self, lane: Lane, signed: Height) {
        self.raise(lane, Height { round: signed.round.saturating_add(1), ..signed });
    }

    fn raise(&mut self, lane: Lane, to: Height) {
        self.0[lane as usize] = self.of(lane).max(to);
    }
}

impl<P> View<P> {
    /// The answer to a member's roll call: fences that all of its events here are below.
    pub fn roll_of(&self, member: MemberId) -> Fences {
        let mut fences = Fences::default();
        for (&round, layer) in &self.layers {
            let has_signed = |lane: &Lane| match lane {
                Lane::RoundBlock => layer.authors.contains(member),
                _ => layer.headers.contains_key(&(member, *lane)),
            };
            Lane::ALL.into_iter().filter(has_signed).for_each(|it| fences.pass(it, self.at(round)));
        }
        fences
    }
}

#[derive(Debug, Clone)]
pub struct Clearance {
    fences: Fences,
    is_suspect: bool,
    is_cleared: bool,
}

impl Clearance {
    /// From what the disk had saved.
    pub fn at_start(fences: Fences, is_suspect: bool) -> Clearance {
        Clearance { fences, is_suspect, is_cleared: false }
    }

    /// These two must be on the disk before an event is sent.
    pub fn saved(&self) -> (Fences, bool) {
        (self.fences, self.is_suspect)
    }

    pub fn is_cleared(&self) -> bool {
        self.is_cleared
    }

    pub fn may_sign(&self, lane: Lane, height: Height) -> bool {
        self.is_cleared && height >= self.fences.of(lane)
    }

    /// Uses up a place. Nothing may be signed for it unless this says yes.
    #[must_use]
    pub fn sign(&mut self, lane: Lane, height: Height) -> bool {
        let may = self.may_sign(lane, height);
        if may {
            self.fences.pass(lane, height);
        }
        may
    }

    /// Clears the member, if `order` has come far enough. [`View::freshness`] must have given this
    /// round for a nonce that was drawn since the start, and `order` be of the same epoch.
    ///
    /// The whole log must then be flushed, and the clearance saved. Unsaved, a crash makes the member
    /// suspect again. Saved without the log, a power cut can leave it fenced above the last quorum.
    pub fn clear_by_nonce(&mut self, fresh: Height, order: &Order) -> bool {
        if !self.is_cleared
            && (order.has_all_before(fresh.round) || planted(Flaw::ClearedWithoutOrder))
        {
            for lane in Lane::ALL {
                let round = match lane {
                    Lane::EvenList | Lane::OddList => fresh.round - one_if(Flaw::ResumesListsEarly),
                    Lane::RoundBlock => fresh.round + 1 - one_if(Flaw::ResumesRoundBlocksEarly),
                    _ => {
                        fresh.round + PAYLOAD_BLOCK_REACH - one_if(Flaw::ResumesPayloadBlocksEarly)
                    }
                };
                self.fences.raise(lane, Height { round, ..fresh });
            }
            (self.is_cleared, self.is_suspect) = (true, false);
        }
        self.is_cleared
    }

    pub fn may_call_roll(&self) -> bool {
        !self.is_cleared && (!self.is_suspect || planted(Flaw::SuspectCallsRoll))
    }

    /// Whether an answer to its roll call shows nothing that the disk lacks.
    pub fn agrees_with(&self, answer: &Fences) -> bool {
        let lanes = if planted(Flaw::RollCallOfRoundBlocksOnly) {
            &[Lane::RoundBlock][..]
        } else {
            &Lane::ALL
        };
        lanes.iter().all(|&lane| answer.of(lane) <= self.fences.of(lane))
    }

    /// Clears the member from its disk. A quorum's answers must agree with that, and the rest have had
    /// their time. It must hold the newest certificate of any who answered, since they report nothing
    /// that is below their floors.
    pub fn clear_by_roll_call(&mut self) -> bool {
        self.is_cleared |= self.may_call_roll();
        self.is_cleared
    }

    /// Gives up every place below a head that the member has ordered. No round needs those any more.
    pub fn forgo_below(&mut self, head: Height) {
        Lane::ALL.into_iter().for_each(|lane| self.fences.raise(lane, head));
    }

    /// Notes an event that bears this member's signature. If the disk did not know of it, the disk is
    /// old or the key is in use elsewhere: the clearance is void, a new nonce is due, and this says so.
    pub fn note_own(&mut self, lane: Lane, height: Height) -> bool {
        let is_unknown = height >= self.fences.of(lane);
        if is_unknown {
            self.fences.pass(lane, height);
            (self.is_suspect, self.is_cleared) = (true, false);
        }
        is_unknown
    }
}
