//! What keeps one signature from being withdrawn, and another of the same request from being played.
//!
//! Whoever is told "try again" signs a second, there or at another node. Their dates are the nodes'
//! to choose, so they can't show which came before a withdrawal. But nobody knows a withdrawal's id
//! before its signer has signed. So each withdrawal makes a *receipt*, and its signer's next request
//! of that kind on that grant must name that receipt or a later one.
//!
//! A token signs nothing, and what it asks at one node is its own there. So its node names the
//! receipt for it, which stops a first try that the node's disk has forgotten. Once a node's receipt is
//! let go, dates take its place: such a request bears a time that the fleet had reached.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Hash, MemberId, Timestamp};

use crate::lockouts::Lockouts;
use crate::{Decision, Lockout};

/// Of each person's, so many are kept whose grants are not live. Those may yet be ordered.
const IDLE_MAX: usize = 4;
/// Of each node's, live or not, since a liar's tokens can ask for something on every lockout.
const OF_TOKENS_MAX: usize = 32;
/// A person's next receipt takes the place of their last. A draft names those of two people, so
/// that one can't leave it with none that counts. Two could do the thing itself.
const NAMED_MAX: usize = 2;

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Retakes {
    /// Oldest first. Each who may ask for a thing has at most one for it.
    kept: Vec<Retake>,
    /// For each node, when the last withdrawal was agreed whose receipt has been let go.
    horizons: BTreeMap<MemberId, Timestamp>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Retake {
    kind: String,
    grant: Option<Hash>,
    by: Asker,
    /// It covers the one before, or an old withdrawal that a node kept back would undo a later one.
    receipt: Hash,
    agreed: Timestamp,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Asker {
    Person(String),
    /// All of one node's, since a liar can make up their names.
    Tokens(MemberId),
}

impl Asker {
    fn node(&self) -> Option<MemberId> {
        match *self {
            Asker::Person(_) => None,
            Asker::Tokens(member) => Some(member),
        }
    }
}

impl Retake {
    fn is_of(&self, decision: &Decision) -> bool {
        self.grant == decision.cites() && self.kind == decision.kind()
    }
}

impl Retakes {
    /// Those of one node's tokens, or else those of all people.
    fn alike(
        &self,
        decision: &Decision,
        node: Option<MemberId>,
    ) -> impl DoubleEndedIterator<Item = &Retake> {
        self.kept.iter().filter(move |it| it.by.node() == node && it.is_of(decision))
    }

    /// The receipts for a decision that is drafted now to name, the latest first.
    pub fn last(&self, decision: &Decision, node: Option<MemberId>) -> Vec<Hash> {
        self.alike(decision, node).rev().take(NAMED_MAX).map(|it| it.receipt).collect()
    }

    pub fn has(&self, receipt: Hash) -> bool {
        self.kept.iter().any(|it| it.receipt == receipt)
    }

    /// Whether they may have asked for it before they withdrew its like.
    pub fn voids(&self, decision: &Decision, by: &Asker, after: &[Hash]) -> bool {
        let mut since = self.alike(decision, by.node()).skip_while(|it| it.by != *by).peekable();
        // A retraction is of one kind with the word that it takes back.
        !decision.protects()
            && since.peek().is_some()
            && !since.any(|it| after.contains(&it.receipt))
    }

    /// The same for a node's tokens, by the receipts that have been let go.
    pub fn may_have_voided(&self, decision: &Decision, node: MemberId, made: Timestamp) -> bool {
        let has_receipts = !decision.protects() && decision.cites().is_some();
        has_receipts && Some(&made) <= self.horizons.get(&node)
    }

    pub fn insert(
        &mut self,
        withdrawn: &Decision,
        by: Asker,
        (withdrawal, agreed): (Hash, Timestamp),
        live: &Lockouts,
    ) {
        // A second try at what only makes people safer may stand.
        if withdrawn.protects() {
            return;
        }
        let receipt = Hash::of("withdrawal", &(self.last(withdrawn, by.node()), withdrawal));
        let live: BTreeSet<_> = live.iter().flat_map(Lockout::grants).collect();
        self.kept.retain(|it| !it.is_of(withdrawn) || it.by != by);
        let is_token = by.node().is_some();
        let may_go = |it: &Retake| {
            it.by == by && (is_token || it.grant.is_some_and(|grant| !live.contains(&grant)))
        };
        let kept = if is_token { OF_TOKENS_MAX } else { IDLE_MAX };
        let surplus = self.kept.iter().filter(|it| may_go(it)).count().saturating_sub(kept);
        let gone = self.kept.extract_if(.., |it| may_go(it)).take(surplus);
        self.horizons.extend(gone.filter_map(|it| Some((it.by.node()?, it.agreed))));
        let (kind, grant) = (withdrawn.kind().into(), withdrawn.cites());
        self.kept.push(Retake { kind, grant, by, receipt, agreed });
    }
}
