//! Which authors a node takes live, and which only on a period.
//!
//! It takes live those that it is interested in, and those that it relays. So a period is never added to
//! another's, whatever its neighbours want, and a relay keeps the runs that show up a fork. It also takes live
//! any author that is not plain: one with several branches, or none, or a retired key. All the rules for lost
//! disks and liars therefore go on as they are. Urgent keys come live in any case, as `urgent_deltas`.
//!
//! No feed leads to an author that has gone dark, so nobody would relay it. Every node therefore fetches its last
//! writes at once, and has them for a neighbour whose period is shorter.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use rand::Rng;
use tidewatch_fleet::{MemberId, MemberSet, Now, Roster};

use super::Replica;
use super::message::{Pace, Standing};
use super::strain::Strain;
use crate::history::Query;
use crate::port::Routes;
use crate::state::dictionary::SHARED;
use crate::state::snapshot::Snapshot;
use crate::state::vector::KeyId;

/// The usual period is this for each member, so that patches cost a node the same in a fleet of any size.
const PERIOD_PER_MEMBER: Duration = Duration::from_millis(1250);
const PERIOD_MIN: Duration = Duration::from_secs(60);
/// It is so many times longer while the node is over its budget.
const THRIFT_TIMES: u32 = 4;
const REVIEW_EVERY: Duration = Duration::from_secs(1);
/// An author whose history is asked for is taken live for so long.
const ATTENTION: Duration = Duration::from_secs(60);
/// Between two refreshes. Each may come from a neighbour that is itself behind, but without a bound an author whose
/// clock is slow would be fetched at every probe.
const EARLY_FETCHES_MAX: u32 = 3;

/// What a node's operator wants of others' telemetry.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Interests {
    /// A member that can write a key with one of these prefixes is taken live, whole. With `None` every member is,
    /// for as long as the link and the budget allow.
    pub prefixes: Option<Vec<String>>,
    pub period: Option<Duration>,
}

/// Why a node takes some members only on a period.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Restraint {
    Interests,
    Link,
    Budget,
}

#[derive(Debug, Default)]
pub struct Tiers {
    interests: Interests,
    is_over_budget: bool,
    pub strain: Strain,
    /// Those that the interests name, and in a roster of how many.
    named: (MemberSet, usize),
    attended_until: BTreeMap<MemberId, Duration>,
    pub restraint: Option<Restraint>,
    pub period: Duration,
    pub periodic: MemberSet,
    /// When each of those was last asked for whole, and when to look through them again.
    refreshed_at: BTreeMap<MemberId, Duration>,
    review_at: Duration,
    /// Those on a period to which there is no route, though this node is live, and since when.
    dark_since: BTreeMap<MemberId, Duration>,
}

impl Tiers {
    /// `period` is that of the last start.
    pub fn new(period: Duration) -> Tiers {
        Tiers { period, ..Tiers::default() }
    }

    pub fn has_interests(&self) -> bool {
        self.interests.prefixes.is_some() && !self.periodic.is_empty()
    }

    fn name(&mut self, roster: &Roster) {
        let is_named =
            |name| self.interests.prefixes.iter().flatten().any(|it| can_write(name, it));
        let named = roster.iter().filter(|(_, it)| is_named(&it.name)).map(|(id, _)| id);
        self.named = (named.collect(), roster.members.len());
    }

    fn choose_period(&mut self, members: usize) {
        let usual = (PERIOD_PER_MEMBER * members as u32).max(PERIOD_MIN);
        let chosen = self.interests.period.unwrap_or(usual);
        let is_named = self.interests.prefixes.is_some();
        (self.restraint, self.period) = match self.strain.period() {
            _ if self.is_over_budget => (Some(Restraint::Budget), chosen * THRIFT_TIMES),
            _ if is_named => (Some(Restraint::Interests), chosen),
            Some(period) => (Some(Restraint::Link), self.interests.period.unwrap_or(period)),
            None => (None, self.period),
        };
    }
}

/// Whether a member's own keys can begin so.
pub(super) fn can_write(name: &str, prefix: &str) -> bool {
    name.starts_with(prefix) || prefix.strip_prefix(name).is_some_and(|it| it.starts_with('/'))
}

impl Replica {
    /// Gives the prefixes that no member can write yet, which may be slips.
    pub fn set_interests(&mut self, interests: Interests) -> Vec<String> {
        let mut idle = interests.prefixes.clone().unwrap_or_default();
        idle.retain(|it| {
            !it.starts_with(SHARED)
                && !self.roster.iter().any(|(_, member)| can_write(&member.name, it))
        });
        self.tiers.interests = interests;
        self.tiers.name(&self.roster);
        idle
    }

    /// Whether the month's traffic is forecast to pass what the operator allows.
    pub fn set_over_budget(&mut self, is_over: bool) {
        self.tiers.is_over_budget = is_over;
    }

    /// History ends at the last snapshot held, so the authors that `query` wants are brought up to date, and flushed.
    pub(super) fn attend(&mut self, now: Duration, query: &Query) {
        self.note_reader(now, query.author);
        self.store.hurry(|_| true);
        for author in self.store.delayed.0.iter().filter(|&it| query.wants(it)) {
            if self.store.snapshots(Some(author)).all(|it| it.contribution.time <= query.to) {
                self.tiers.attended_until.insert(author, now + ATTENTION);
            }
        }
    }

    /// Its one branch, if that is under the key that it signs with now.
    pub(super) fn plain_branch(&self, author: MemberId) -> Option<&Snapshot> {
        let key = KeyId::of(&self.roster.active(author)?.key);
        self.store.sole_branch(author).filter(|it| it.key() == key)
    }

    pub(super) fn review_tiers(&mut self, now: Duration, routes: &Routes) {
        let members = self.roster.members.len();
        if self.tiers.named.1 != members {
            self.tiers.name(&self.roster);
        }
        let has_caught_up = self.readiness.has_caught_up();
        self.tiers.strain.review(now, &self.cadence, members);
        self.tiers.choose_period(members);
        self.tiers.attended_until.retain(|_, until| now < *until);

        let mut periodic = MemberSet::new();
        if self.tiers.restraint.is_some() {
            let live = self.tiers.named.0.union(&self.subscribers.authors);
            let were_plain = self.tiers.periodic.difference(&self.store.realigned);
            periodic.extend(self.store.writers.iter().filter(|&author| {
                author != self.me
                    && !live.contains(author)
                    && !self.tiers.attended_until.contains_key(&author)
                    && (were_plain.contains(author) || self.plain_branch(author).is_some())
                    // On a link that can't carry it all, the node might otherwise never catch up.
                    && (has_caught_up || self.tiers.strain.period().is_some())
            }));
        }
        let has_spread = self.has_spread(now);
        // Nobody vouches for an urgent snapshot, so it is shown only until its snapshot should have
        // come.
        let stranded = self.store.review_stranded(now, &has_spread);
        self.review_set_back(now, routes);
        let tiers = &mut self.tiers;
        let before = mem::replace(&mut tiers.periodic, periodic);
        for author in before.difference(&tiers.periodic).iter() {
            tiers.refreshed_at.remove(&author);
            self.heads.resumed.insert(author, now);
        }
        let is_linked = routes.is_live && !routes.ready.is_empty();
        let dark = tiers.periodic.iter().filter(|&it| is_linked && routes.feed(it).is_none());
        tiers.dark_since =
            dark.map(|it| (it, *tiers.dark_since.get(&it).unwrap_or(&now))).collect();
        let newly_dark = tiers.dark_since.iter().filter(|it| *it.1 == now).map(|it| *it.0);
        for author in tiers.periodic.difference(&before).iter().chain(newly_dark) {
            self.feeds.count_afresh(author);
        }
        self.heads.resumed.retain(|&author, _| !tiers.periodic.contains(author));
        let mut delayed = tiers.periodic.union(&stranded).union(&self.store.set_back);
        delayed.extend(self.heads.resumed.keys().copied().chain(self.lag.behind.iter()));
        self.store.set_delayed(now, delayed, tiers.period);
        self.store.set_behind(now, self.lag.behind.clone());
        self.ask_for_refreshes(now);
    }

    /// The authors in reach that were taken on a period, and whose updates since then are not yet proved to have come.
    pub(super) fn resuming(&self, routes: &Routes) -> MemberSet {
        self.heads.resumed.keys().copied().filter(|&it| routes.reaches(it)).collect()
    }

    /// What this node tells a neighbour that has started of itself. What it holds may be a period old, and its word must
    /// then not be enough.
    pub(super) fn review_standing(&mut self, now: Duration, routes: &Routes) {
        let resuming = self.resuming(routes);
        let is_whole = self.tiers.periodic.is_empty() && resuming.is_empty();
        let best = if is_whole { Standing::CaughtUp } else { Standing::Level };
        self.server.standing = self.readiness.standing(&self.store).min(best);
        // An author that never answers must not keep the neighbour waiting.
        let is_on_its_way = |author: &MemberId| {
            now < self.heads.resumed[author] + self.cadence.patience()
                || self.claims.get(*author).is_some()
        };
        let fetching = resuming.iter().filter(is_on_its_way).collect();
        self.server.behind_for = self.subscribers.taking_live(&fetching);
    }

    /// An author stays set back for as long as somebody may hold what a lost urgent snapshot
    /// showed, and we don't.
    fn review_set_back(&mut self, now: Duration, routes: &Routes) {
        if self.store.set_back.is_empty() || !self.readiness.has_caught_up() {
            return;
        }
        let (incomplete, is_settled) = (
            self.readiness.incomplete().union(&self.heads.unproven),
            self.has_spread(now)(Duration::ZERO),
        );
        for author in self.store.set_back.difference(&incomplete).iter() {
            let is_unheard = routes.feed(author).is_none() && !is_settled;
            let is_owed = self.claims.shut_out.contains(author)
                || self.plain_branch(author).is_none() && self.claims.get(author).is_some();
            if !is_unheard && !is_owed {
                self.store.set_back.remove(author);
            }
        }
    }

    fn ask_for_refreshes(&mut self, now: Duration) {
        let Tiers { periodic, refreshed_at, review_at, period, .. } = &mut self.tiers;
        // Uptime may be less than a period, so these times are counted from well before it.
        let now = now + Duration::from_secs(u32::MAX.into());
        if now < *review_at {
            return;
        }
        *review_at = now + (*period / periodic.len().max(16) as u32).min(REVIEW_EVERY);
        for author in periodic.iter() {
            // The first is at a random time, which spreads them evenly.
            let first = || now.saturating_sub(period.mul_f64(self.rng.random()));
            let last = refreshed_at.entry(author).or_insert_with(first);
            if *review_at >= *last + *period {
                *last = now;
                self.feeds.refresh(author);
            }
        }
    }

    pub(super) fn pace(&self, author: MemberId, relayed: &MemberSet) -> Pace {
        match self.tiers.periodic.contains(author) {
            true => Pace::Urgent,
            // Urgent deltas bring its alarms while the rest is being fetched.
            false if relayed.contains(author) || self.lag.is_outrun_by(author) => Pace::Relayed,
            false => Pace::Live,
        }
    }

    /// A period has passed with nothing whole of it, or what came is older than that, or it has gone dark.
    pub(super) fn is_overdue(&self, now: Now, author: MemberId) -> bool {
        let wait = self.tiers.period + self.cadence.quiet;
        let is_old = |it: &Snapshot| now.wall.since(it.contribution.time) > wait;
        let is_dark = |&since: &Duration| now.uptime > since + self.cadence.patience();
        now.uptime > self.feeds.admitted_at(author) + wait
            || self.feeds.fetches(author) < EARLY_FETCHES_MAX
                && (self.tiers.dark_since.get(&author).is_some_and(is_dark)
                    || self.store.snapshots(Some(author)).all(is_old))
    }
}
