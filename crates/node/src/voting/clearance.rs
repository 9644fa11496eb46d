//! When a node may sign.
//!
//! A node can't tell an old disk from a current one, and its last event may be held only by a dark
//! vessel. So after every start it signs nothing until it is *cleared*, in one of two ways.
//!
//! - The head of round H orders a marker that it drew after starting. That head did not exist
//!   before the start, and was elected, so no quorum of round H+1 existed then either: it would
//!   have passed the head over. The node can't have signed past H+1, and may sign from H+2.
//! - The fleet is stalled, perhaps for want of this node, and a roll call shows nothing of its own
//!   that the disk lacks. A disk that is known to be empty, copied or damaged is *suspect*, and may
//!   not take this way.

use serde::{Deserialize, Serialize};
use tidewatch_fleet::Height;

/// The part of a clearance that is saved.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fence {
    /// All that the disk knows this node to have signed is below this.
    pub height: Height,
    pub suspect: bool,
}

#[derive(Debug)]
pub(crate) struct Clearance {
    fence: Fence,
    cleared: bool,
}

impl Clearance {
    pub fn at_start(fence: Fence) -> Clearance {
        Clearance { fence, cleared: false }
    }

    pub fn fence(&self) -> Fence {
        self.fence
    }

    pub fn is_cleared(&self) -> bool {
        self.cleared
    }

    pub fn may_call_roll(&self) -> bool {
        !self.cleared && !self.fence.suspect
    }

    pub fn marker_ordered(&mut self, head: Height) {
        self.clear(Height { round: head.round + 2, ..head });
    }

    pub fn clear(&mut self, from: Height) {
        self.fence = Fence { height: self.fence.height.max(from), suspect: false };
        self.cleared = true;
    }

    pub fn signed(&mut self, height: Height) {
        self.fence.pass(height);
    }

    /// Notes an event that bears this node's signature. If the disk did not know of it, the disk
    /// is old or the key is in use elsewhere: the clearance is void, and this says so.
    pub fn note_own(&mut self, height: Height) -> bool {
        let unknown = height >= self.fence.height;
        if unknown {
            self.fence.pass(height);
            (self.fence.suspect, self.cleared) = (true, false);
        }
        unknown
    }
}

impl Fence {
    pub(crate) fn pass(&mut self, signed: Height) {
        self.height = self.height.max(Height { round: signed.round + 1, ..signed });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(round: tidewatch_fleet::Round) -> Height {
        Height { epoch: 0, round }
    }

    #[test]
    fn a_marker_clears_a_node_from_two_rounds_above_its_head() {
        let mut clearance = Clearance::at_start(Fence { height: at(3), suspect: true });
        assert!(!clearance.is_cleared() && !clearance.may_call_roll());
        clearance.marker_ordered(at(10));
        assert!(clearance.is_cleared());
        assert_eq!(clearance.fence(), Fence { height: at(12), suspect: false });
    }

    #[test]
    fn an_event_of_its_own_that_the_disk_lacks_voids_the_clearance() {
        let mut clearance = Clearance::at_start(Fence::default());
        clearance.clear(at(5));
        clearance.signed(at(5));
        assert!(!clearance.note_own(at(5)) && clearance.is_cleared());
        assert!(clearance.note_own(at(6)) && !clearance.is_cleared());
        assert_eq!(clearance.fence(), Fence { height: at(7), suspect: true });
    }
}
