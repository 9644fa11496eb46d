//! What keeps one signature from being withdrawn, and another of the same request from being played.
//!
//! Whoever is told "try again" signs a second, there or at another node. Their dates are the nodes'
//! to choose, so they can't show which came before a withdrawal. But nobody knows a withdrawal's id
//! before its signer has signed. So each withdrawal makes a *receipt*, and its signer's next request
//! of that kind on that grant must name that receipt or a later one.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::Hash;

use crate::lockouts::Lockouts;
use crate::{Decision, Lockout};

/// Of each person's, so many are kept whose grants are not live. Those may yet be ordered.
const IDLE_MAX: usize = 4;

/// Oldest first. Each person who may ask for a thing has at most one for it.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Retakes(Vec<Retake>);

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Retake {
    kind: String,
    grant: Option<Hash>,
    person: String,
    /// It covers the one before, or an old withdrawal that a node kept back would undo a later one.
    receipt: Hash,
}

impl Retake {
    fn is_of(&self, decision: &Decision) -> bool {
        self.grant == decision.cites() && self.kind == decision.kind()
    }
}

impl Retakes {
    /// The receipt for a decision that is drafted now to name.
    pub fn last(&self, decision: &Decision) -> Option<Hash> {
        self.0.iter().rfind(|it| it.is_of(decision)).map(|it| it.receipt)
    }

    /// Whether this person may have signed it before they withdrew its like.
    pub fn voids(&self, decision: &Decision, person: &str, after: Option<Hash>) -> bool {
        let alike = self.0.iter().filter(|it| it.is_of(decision));
        let mut since = alike.skip_while(|it| it.person != person).peekable();
        since.peek().is_some() && !since.any(|it| Some(it.receipt) == after)
    }

    pub fn insert(
        &mut self,
        withdrawn: &Decision,
        person: String,
        withdrawal: Hash,
        live: &Lockouts,
    ) {
        // A second try at what only makes people safer may stand.
        if withdrawn.protects() {
            return;
        }
        let receipt = Hash::of("withdrawal", &(self.last(withdrawn), withdrawal));
        let live: BTreeSet<_> = live.iter().flat_map(Lockout::grants).collect();
        self.0.retain(|it| !it.is_of(withdrawn) || it.person != person);
        let is_idle = |it: &Retake| {
            it.person == person && it.grant.is_some_and(|grant| !live.contains(&grant))
        };
        let surplus = self.0.iter().filter(|it| is_idle(it)).count().saturating_sub(IDLE_MAX);
        self.0.extract_if(.., |it| is_idle(it)).take(surplus).for_each(drop);
        let (kind, grant) = (withdrawn.kind().into(), withdrawn.cites());
        self.0.push(Retake { kind, grant, person, receipt });
    }
}
