//! Finding the fleet when the platforms that this node knows of have all changed their keys.
//!
//! When a dial is answered under another key, the node calls that address again and takes whoever
//! answers for a *bootstrap peer*. That is no neighbour: it is asked for successions and nothing
//! else, and each is checked from the one before. So an impostor learns this node's public key, and
//! can waste its turn.

use std::time::Duration;

use tidewatch_fleet::MemberId;
use tidewatch_mesh::Path;
use tidewatch_mesh::fetch::Verdict;

use crate::Effect;

/// Stands for whoever answers at an address. No roster is long enough to give it to a member.
pub const BOOTSTRAP: MemberId = MemberId(u16::MAX);

/// For a handshake or an answer over a satellite, on a bad day. No round trip is known yet.
const PATIENCE: Duration = Duration::from_secs(8);

#[derive(Default)]
pub(crate) struct Bootstrap {
    /// When to hang up, while there is a dial or a link.
    deadline: Option<Duration>,
    is_linked: bool,
}

impl Bootstrap {
    /// `None` if another address is being tried.
    pub fn dial(&mut self, now: Duration, path: Path) -> Option<Effect> {
        self.deadline.is_none().then(|| {
            self.deadline = Some(now + PATIENCE);
            Effect::Dial { peer: BOOTSTRAP, key: None, path }
        })
    }

    pub fn connected(&mut self, now: Duration) {
        (self.deadline, self.is_linked) = (Some(now + PATIENCE), true);
    }

    pub fn disconnected(&mut self, now: Duration) {
        self.deadline = self.deadline.min(Some(now));
    }

    pub(super) fn is_linked(&self) -> bool {
        self.is_linked
    }

    pub(super) fn answered(&mut self, now: Duration, verdict: Verdict) {
        self.deadline = Some(if verdict == Verdict::Good { now + PATIENCE } else { now });
    }

    /// True once, when it is time to hang up.
    pub(super) fn is_over(&mut self, now: Duration) -> bool {
        let is_over = self.deadline.take_if(|deadline| now >= *deadline).is_some();
        self.is_linked &= !is_over;
        is_over
    }
}
