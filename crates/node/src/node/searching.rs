//! Recalling keys in the place of an author that has gone dark (see the ledger's `recalls`).
//!
//! A lockout or a lock that waits bars its turbine to everyone else. So every voter that holds one
//! looks for its key, and says what it found if the author does not.
//!
//! That is a proposal from each of hundreds, and a liar can ask for it. So a node speaks seldom, of
//! a few keys at a time. All choose the same few, in a way that liars can't keep to themselves.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::Rng;
use tidewatch_fleet::{Hash, MemberId, Now};
use tidewatch_ledger::{Decision, FINDINGS_MAX, Finding, KeyHash, Proposal, Recall};

use super::Node;
use crate::Effect;
use crate::archive::Task;

/// For an author to recall its own key.
const AUTHORS_TURN: Duration = Duration::from_secs(45);
/// A node's pause after it has spoken is this for each member, so the fleet says ten things a second at most.
const PAUSE_PER_MEMBER: Duration = Duration::from_millis(100);

type Sought = (MemberId, KeyHash);

#[derive(Default)]
pub(super) struct Searching {
    found: BTreeMap<Sought, Finding>,
    /// When to speak, once there is something to say.
    turn: Option<Duration>,
    quiet_until: Duration,
}

impl Searching {
    pub fn note(&mut self, findings: Vec<Finding>) {
        self.found.extend(findings.into_iter().map(|it| ((it.author, it.key), it)));
    }
}

impl Node {
    pub(super) fn search_for_others(&mut self, now: Now, out: &mut Vec<Effect>) {
        let ledger = &self.agreement.ledger;
        // A node that is cut off could fetch nothing, and would take that for entries that nobody has.
        if ledger.roster().weight(self.me) == 0 || !self.freshness.is_current(now.uptime) {
            return;
        }
        let pause = PAUSE_PER_MEMBER * ledger.roster().members.len() as u32;
        let awaited = self.awaited_keys(pause);
        let Searching { found, turn, quiet_until } = &mut self.searching;
        let all = BTreeSet::from_iter(awaited.iter().map(|&(sought, _)| sought));
        found
            .retain(|key, it| all.contains(key) && it.searched >= ledger.keys_forgotten(it.author));
        let mut sought = BTreeMap::new();
        for (author, key) in all.into_iter().filter(|it| !found.contains_key(it)) {
            let start = || (ledger.last_keyed(author), BTreeSet::new());
            sought.entry(author).or_insert_with(start).1.insert(key);
        }
        out.extend((!sought.is_empty()).then_some(Effect::Archive(Task::Search(sought))));

        let mut seen = BTreeSet::new();
        let due = awaited.iter().filter(|&&(it, due)| now.uptime >= due && seen.insert(it));
        let findings = due.filter_map(|(it, _)| found.get(it)).take(FINDINGS_MAX);
        let findings = Vec::from_iter(findings.copied());
        let is_its_last = |it: &Proposal| {
            matches!(it.decision(), Decision::Recall(Recall::Others(_))) && !ledger.is_spent(it)
        };
        if findings.is_empty()
            || now.uptime < *quiet_until
            || self.log.failure.is_some()
            || self.proposals.open().any(is_its_last)
        {
            *turn = None;
            return;
        }
        // A third is enough, so those whose turns come late need not speak.
        let wait = || now.uptime + (pause / 4).mul_f64(self.rng.random());
        if now.uptime >= *turn.get_or_insert_with(wait) {
            (*turn, *quiet_until) = (None, now.uptime + pause);
            self.propose_unasked(now, Decision::Recall(Recall::Others(findings)), out);
        }
    }

    /// Each proposer's oldest, then the next of each, and so on, with when to speak of it.
    fn awaited_keys(&self, pause: Duration) -> Vec<(Sought, Duration)> {
        let ledger = self.ledger();
        let awaited = |(it, since): (&Proposal, Duration)| {
            // The author of what is forwarded has had its turn.
            let due = if it.decision().is_guard() { since + AUTHORS_TURN } else { since };
            Some((it.author(), it.made(), ledger.awaited_key(it)?, due))
        };
        let held = self.pool.proposals().map(|(it, since)| (it.as_ref(), since));
        let mut all = Vec::from_iter(held.filter_map(awaited));
        all.sort_unstable();
        // Long enough for every node to speak.
        let draw = u128::from(ledger.agreed_time().0) / (pause + AUTHORS_TURN).as_millis();
        let mut ranked = Vec::new();
        for own in all.chunk_by(|one, other| one.0 == other.0) {
            let luck = Hash::of("search", &(draw, own[0].0));
            ranked.extend((0..FINDINGS_MAX).zip(own).map(|(at, it)| (at, luck, it.2, it.3)));
        }
        ranked.sort_unstable();
        ranked.into_iter().map(|(_, _, sought, due)| (sought, due)).collect()
    }
}
