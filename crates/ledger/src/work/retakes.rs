//! What keeps a node from having one signature withdrawn, and playing another of the same request.
//!
//! A node that says "try again" is given a second. Their dates are the node's to choose, so they
//! can't show which came before a withdrawal. But nobody knows a withdrawal's id before its signer
//! has signed. So once the ending of a grant is withdrawn, the next through that node must name that id.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Hash, MemberId};

use crate::lockouts::Lockouts;
use crate::{Decision, Lockout};

/// For each grant. Only its owner adds one, and a further node takes the place of the oldest.
const NODES_MAX: usize = 4;

/// Oldest first.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Retakes(Vec<Retake>);

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Retake {
    grant: Hash,
    via: MemberId,
    withdrawal: Hash,
}

impl Retakes {
    /// The withdrawal that a decision must name, if it is signed at this node.
    pub fn last(&self, decision: &Decision, via: MemberId) -> Option<Hash> {
        let place = (ended_by(decision)?, via);
        self.0.iter().find(|it| (it.grant, it.via) == place).map(|it| it.withdrawal)
    }

    pub fn insert(
        &mut self,
        withdrawn: &Decision,
        via: MemberId,
        withdrawal: Hash,
        live: &Lockouts,
    ) {
        let Some(grant) = ended_by(withdrawn) else { return };
        let live: BTreeSet<_> = live.iter().flat_map(Lockout::grants).collect();
        self.0.retain(|it| live.contains(&it.grant) && (it.grant, it.via) != (grant, via));
        let same: Vec<_> = (0..self.0.len()).filter(|&at| self.0[at].grant == grant).collect();
        if same.len() >= NODES_MAX {
            self.0.remove(same[0]);
        }
        self.0.push(Retake { grant, via, withdrawal });
    }
}

fn ended_by(decision: &Decision) -> Option<Hash> {
    use Decision::{Clear, LockOff, Release};
    decision.cites().filter(|_| matches!(decision, Clear { .. } | Release { .. } | LockOff { .. }))
}
