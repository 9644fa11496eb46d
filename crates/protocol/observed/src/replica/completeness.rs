//! The one function that says whose updates a read may lack.
//!
//! A read is complete for an author only if nothing of that author's is [owed](super::lag), and the author's own
//! signature [proves](super::heads) as much as the read [needs](Need). A route, or a neighbour that claims nothing, is
//! no proof. Every kind of read calls [`Replica::completeness`], which also has the missing proofs asked for.
//!
//! In history, whatever is not proved is a gap. So is all that follows the last known batch of a member that has left,
//! or of a [lost disk](lost_disks).

use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_fleet::{MemberId, MemberSet, Timestamp};

use super::Replica;
use super::feeds::ALL_TRIED_WITHIN;
use super::heads::{PROOF_LASTS, PROOF_WAIT, Proof};
use super::interests::can_write;
use crate::View;
use crate::history::{Query, lost_disks, setbacks};
use crate::standing::AHEAD_MAX;
use crate::state::dictionary::SHARED;
use crate::state::vector::KeyId;

/// How old a proof may be for [`Need::RecentUrgent`], and when it is renewed. The rest is for a few tries.
const RECENT: Duration = Duration::from_secs(25);
const RECENT_RENEWED_AFTER: Duration = Duration::from_secs(15);
/// After a node's own break, routes to the members that are up are back within this.
const ROUTES_RETURN_WITHIN: Duration = Duration::from_secs(10);

/// What a read must have of each author, beside all that the author is known to have written.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Need {
    /// For present values: all that the author saved before a start, or in a cut or a pause, that is just over. Later on, neighbours'
    /// claims tell what is missing. A dark author is not lacking, since its values carry their own ages.
    Values,
    /// For a muster: the author's urgent keys as of a few seconds ago, and since the last break.
    RecentUrgent,
    /// For history: every batch that the author had dated `to` or earlier, when the read was asked for.
    History { to: Timestamp, asked: Asked },
}

/// When a read of history was asked for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Asked {
    pub uptime: Duration,
    /// From then on, no author gives an earlier date without signing a [setback](setbacks).
    pub settled: Timestamp,
}

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Completeness {
    pub lacking: MemberSet,
    /// Proofs are on their way. The read does well to ask again, until it has taken this long.
    pub wait: Duration,
}

/// What a query may lack beside the gaps of the log.
#[derive(Debug)]
pub struct Coverage {
    /// The authors that may have written more: those that have a gap at the end, and those that are out of reach.
    pub absent: MemberSet,
    /// As in [`Completeness`].
    pub wait: Duration,
    tails: Vec<Query>,
    query: Query,
    view: View,
    now: Timestamp,
}

impl Coverage {
    /// They tell whether its span ends in an outage of a source.
    pub fn sequels(&self) -> Vec<Query> {
        self.query.sequels(&self.view)
    }

    /// It reads each wanted author's facts, which may be a liar's.
    pub fn gaps(&self) -> Vec<Query> {
        let Coverage { view, query, tails, now, .. } = self;
        [
            lost_disks::gaps(view, query),
            setbacks::gaps(view, query, *now),
            tails.clone(),
            query.outages(view),
        ]
        .concat()
    }
}

impl Replica {
    /// For a read of the `keys` that begin so. Take the read's view after this call, and never before it.
    pub fn completeness(&mut self, now: Duration, keys: &str, need: Need) -> Completeness {
        self.note_reader(now, self.owner_of(keys));
        let mut found = self.completeness_of(now, &self.writers_of(keys), need);
        found.lacking.insert_all(&self.given_up(keys));
        found
    }

    /// The members that may have written, or may hold, `keys` that begin so and that this node has stopped waiting for.
    /// No span of time is known for those, so history lists them beside its gaps.
    pub fn given_up(&self, keys: &str) -> MemberSet {
        let authors = self.incomplete().union(&self.dropped());
        authors.intersection(&self.writers_of(keys)).union(&self.unheard())
    }

    fn writers_of(&self, keys: &str) -> MemberSet {
        let are_shared = keys.starts_with(SHARED) || SHARED.starts_with(keys);
        let writers = self.roster.iter().filter(|it| are_shared || can_write(&it.1.name, keys));
        writers.map(|it| it.0).collect()
    }

    fn completeness_of(&mut self, now: Duration, authors: &MemberSet, need: Need) -> Completeness {
        let (proof, patience) = match need {
            Need::Values | Need::RecentUrgent => (Proof::Urgent, PROOF_WAIT),
            // A head names a batch that may yet have to wait for its author's next push.
            Need::History { .. } => {
                (Proof::Settled, PROOF_WAIT + self.cadence.release + self.cadence.round_trip * 4)
            }
        };
        let (mut lacking, mut awaited) = (MemberSet::new(), 0);
        let is_paused = self.is_paused(now);
        for author in authors.iter().filter(|&it| it != self.me).collect::<MemberSet>().iter() {
            let is_owed = match need {
                Need::Values | Need::RecentUrgent => self.lag.behind.contains(author),
                Need::History { to, .. } if to < self.dated_through(author) => continue,
                Need::History { .. } => self.is_unsettled(author),
            };
            let needed = self.roster.active(author).and_then(|_| self.needed(now, author, need));
            let is_proved = needed.is_none_or(|it| self.is_proved(now, author, proof, it));
            let renewal =
                (need == Need::RecentUrgent).then(|| now.saturating_sub(RECENT_RENEWED_AFTER));
            if let Some(since) = needed {
                self.heads.want(now, author, proof, since.max(renewal.unwrap_or_default()));
            }
            if is_owed || !is_proved {
                lacking.insert(author);
                let may_return = self.reach.rejoined_at.is_some_and(|it| now < it + PROOF_WAIT);
                let may_answer = is_paused || may_return || self.reach.of(author).is_some();
                let is_worth_it = !is_owed || proof == Proof::Settled;
                awaited += usize::from(
                    is_worth_it && may_answer && self.heads.may_come(now, author, proof, patience),
                );
            }
        }
        // On a thin link the heads of a large fleet take minutes, and every page would wait in vain.
        let is_in_time = proof == Proof::Settled || awaited <= self.heads_allowed();
        Completeness {
            lacking,
            wait: if awaited > 0 && is_in_time { patience } else { Duration::ZERO },
        }
    }

    /// The uptime as of which an active author must be proved, if any.
    fn needed(&self, now: Duration, author: MemberId, need: Need) -> Option<Duration> {
        let contact = self.reach.of(author);
        match (need, contact) {
            (Need::History { to, asked }, _) => {
                let settled_at = asked.uptime.saturating_sub(self.settled(asked).since(to));
                // An older proof would not tell of a setback.
                Some(settled_at.max(asked.uptime.saturating_sub(PROOF_LASTS)))
            }
            _ if self.is_paused(now) => Some(now),
            (Need::RecentUrgent, Some(it)) => Some(it.since.max(now.saturating_sub(RECENT))),
            (Need::RecentUrgent, None) => Some(now),
            (Need::Values, Some(it)) => {
                let claimed_by = it.since + ALL_TRIED_WITHIN + self.cadence.patience();
                (now < claimed_by).then_some(it.since)
            }
            (Need::Values, None) => {
                self.reach.rejoined_at.filter(|&it| now < it + ROUTES_RETURN_WITHIN)
            }
        }
    }

    /// The fleet's time may itself be too fast.
    fn settled(&self, asked: Asked) -> Timestamp {
        asked.settled.min(self.reach.wall_at(Some(asked.uptime)))
    }

    /// This node holds every batch that the author has given an earlier date. The author's clock may have been ahead at
    /// its last batch, and have been set right since.
    fn dated_through(&self, author: MemberId) -> Timestamp {
        self.last_date(author).min(self.reach.wall_at(self.heads.proved_at(author, Proof::Whole)))
    }

    fn last_date(&self, author: MemberId) -> Timestamp {
        let dates = self.store.snapshots(Some(author)).map(|it| it.contribution.time);
        dates.max().unwrap_or_default()
    }

    /// Whether the author's history may go on in a way that no head of its present key would tell of.
    fn is_unsettled(&self, author: MemberId) -> bool {
        // What a retired key wrote last is shut out until it is vouched for, or its successor signs for it.
        let Some(present) = self.roster.active(author).map(|it| KeyId::of(&it.key)) else {
            return true;
        };
        let has_an_heir = self.store.snapshots(Some(author)).any(|it| it.key() == present);
        let has_written = self.store.snapshots(Some(author)).next().is_some()
            || self.claims.shut_out.contains(author);
        self.store.delayed.0.contains(author) || has_written && !has_an_heir
    }

    /// The [completeness](Replica::completeness) of a query of history, as gaps.
    pub fn coverage(
        &mut self,
        now: Duration,
        (query, asked): (&Query, Asked),
        departures: &BTreeMap<MemberId, Timestamp>,
    ) -> Coverage {
        self.attend(now, query);
        let others = self.roster.iter().map(|it| it.0).filter(|&it| it != self.me);
        let authors = others.filter(|&it| query.wants(it)).collect();
        let need = Need::History { to: query.to, asked };
        let Completeness { lacking, wait } = self.completeness_of(now, &authors, need);
        let (mut absent, mut tails) = (MemberSet::new(), Vec::new());
        for author in authors.iter() {
            let is_active = self.roster.active(author).is_some();
            let is_in_reach = is_active && self.reach.of(author).is_some();
            if is_in_reach && !lacking.contains(author) {
                continue;
            }
            let (mut from, mut to) = (self.dated_through(author), Timestamp(u64::MAX));
            let left = departures.get(&author).filter(|_| !is_active);
            if let Some(&left) = left {
                let ahead = self.clocks.ahead(author);
                let label = lost_disks::label(self.last_date(author), left);
                (from, to) =
                    (from.min(label.0), label.1.max(left.after(ahead.unwrap_or_default())));
            } else if let Some(proved_at) = self.heads.proved_at(author, Proof::Settled)
                && is_in_reach
                && !self.is_unsettled(author)
                && let age = asked.uptime.saturating_sub(proved_at)
                && age < PROOF_LASTS
            {
                from = from.max(self.settled(asked).before(age));
            }
            absent.extend(left.is_none_or(|it| to > it.after(AHEAD_MAX)).then_some(author));
            if lacking.contains(author) || !is_active {
                tails.extend(query.gap(author, (from, to)));
            }
        }
        Coverage {
            absent,
            wait,
            tails,
            query: query.clone(),
            view: self.view(),
            now: self.reach.wall(),
        }
    }
}
