//! What keeps one signature from being withdrawn, and another of the same request from being played.
//!
//! Whoever is told "try again" signs a second, there or at another node. Their dates are the nodes'
//! to choose, so they can't show which came before a withdrawal. But nobody knows a withdrawal's id
//! before its signer has signed. So each withdrawal makes a *receipt*, and its signer's next request
//! of that kind on that grant, and with that aim, must name that receipt or a later one.
//!
//! A token signs nothing, and what it asks at one node is its own there. So its node names the
//! receipt for it, which stops a first try that the node's disk has forgotten. Once a node's receipt is
//! let go, dates take its place: such a request bears a time that the fleet had reached.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Hash, MemberId, Timestamp};

use crate::decision::USUAL_EXPIRY;
use crate::edition::Edition;
use crate::lockouts::Lockouts;
use crate::{Decision, Lockout, is_same_name, words};

/// Of each person's, so many are kept whose grants are not live. Those may yet be ordered.
const IDLE_MAX: usize = 4;
/// A dispatch that makes its own lockout cites no live grant, and one command can withdraw this many.
/// Their receipts are kept too, for as long as another try takes to expire.
const RECENT_DISPATCHES_MAX: usize = 64;
/// Of each node's, live or not, since a liar's tokens can ask for something on every lockout.
const OF_TOKENS_MAX: usize = 32;
/// A person's next receipt takes the place of their last. A draft names those of two people, so
/// that one can't leave it with none that counts. Two could do the thing itself.
const NAMED_MAX: usize = 2;
/// Aims can be made up. Past this many of one kind on one grant, one receipt stands for every aim.
const AIMS_MAX: usize = 4;

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Retakes {
    /// Oldest first. Each who may ask for a thing has at most one for it.
    kept: Vec<Retake>,
    /// For each node, when the last withdrawal was agreed whose receipt has been let go.
    horizons: BTreeMap<MemberId, Timestamp>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Retake {
    /// Then a space and its aim, unless it is for every aim.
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
    fn aim(&self) -> Option<&str> {
        self.kind.split_once(' ').map(|(_, aim)| aim)
    }

    fn is_of_its_kind(&self, decision: &Decision) -> bool {
        self.grant == decision.cites() && self.kind.split(' ').next() == Some(decision.kind())
    }

    fn is_of(&self, decision: &Decision) -> bool {
        self.is_of_its_kind(decision)
            && self.aim().is_none_or(|own| aim(decision).is_none_or(|it| is_same_name(own, &it)))
    }
}

/// What tells it from another request of its kind on its grant: a handover to Sue is no second try
/// at one to Sid. Whatever frees a turbine or takes a lock off has none, so all its like go with it.
fn aim(decision: &Decision) -> Option<String> {
    match decision {
        Decision::Handover { to: name, .. } | Decision::Enrol { person: name, .. } => {
            Some(name.clone())
        }
        Decision::Override(it) if it.remove.is_empty() => it.to.clone(),
        Decision::Register(it) => {
            // Ledgers of rules 7 hold this hash, so it stays with the sentences of those rules.
            let rows = BTreeSet::from_iter(words::amendment_by(Edition::Rules7, it));
            Some(Hash::of("aim", &rows).to_string())
        }
        _ => decision.crew().cloned(),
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
        let alike = Vec::from_iter(self.alike(decision, by.node()));
        let since = alike.iter().rposition(|it| it.by == *by).map(|last| &alike[last..]);
        // A retraction is of one kind with the word that it takes back.
        !decision.protects()
            && since.is_some_and(|since| !since.iter().any(|it| after.contains(&it.receipt)))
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
        (withdrawal, agreed, edition): (Hash, Timestamp, Edition),
        live: &Lockouts,
    ) {
        // A second try at what only makes people safer may stand.
        if withdrawn.protects() {
            return;
        }
        let is_own = |it: &Retake| it.by == by && it.is_of_its_kind(withdrawn);
        let own = || self.kept.iter().filter(|it| is_own(it));
        let has_room = own().all(|it| it.aim().is_some()) && own().count() < AIMS_MAX;
        let aim = aim(withdrawn).filter(|_| has_room && edition >= Edition::Rules7);
        let mut covered = self.last(withdrawn, by.node());
        covered.extend(own().filter(|it| it.aim().is_some()).map(|it| it.receipt));
        let receipt = Hash::of("withdrawal", &(covered, withdrawal));
        let live: BTreeSet<_> = live.iter().flat_map(Lockout::grants).collect();
        self.kept.retain(|it| !is_own(it) || aim.is_some() && !it.is_of(withdrawn));
        let is_token = by.node().is_some();
        let may_go = |it: &Retake| {
            it.by == by && (is_token || it.grant.is_some_and(|grant| !live.contains(&grant)))
        };
        let may_yet_be_tried = |it: &&Retake| {
            edition >= Edition::Rules8
                && may_go(it)
                && it.kind.starts_with("dispatch")
                && agreed <= it.agreed.after(USUAL_EXPIRY)
        };
        let recent = self.kept.iter().filter(may_yet_be_tried).take(RECENT_DISPATCHES_MAX).count();
        let kept = if is_token { OF_TOKENS_MAX } else { IDLE_MAX + recent };
        let surplus = self.kept.iter().filter(|it| may_go(it)).count().saturating_sub(kept);
        let gone = self.kept.extract_if(.., |it| may_go(it)).take(surplus);
        self.horizons.extend(gone.filter_map(|it| Some((it.by.node()?, it.agreed))));
        let (kind, grant) = (withdrawn.kind(), withdrawn.cites());
        let kind = aim.map_or(kind.into(), |aim| format!("{kind} {aim}"));
        self.kept.push(Retake { kind, grant, by, receipt, agreed });
    }
}
