//! Which lockouts a platform stands by. This is the one place that decides it.
//!
//! **Safe needs positive evidence.** That is the isolation report in the turbine's [coverage
//! record](super::coverage). So whatever is forgotten, damaged or never saved can only make a
//! turbine unknown.
//!
//! - An isolation report opens a coverage record, which is saved beside its proposal and counts
//!   once that is *granted*.
//! - The report ends at a NOT isolated, at a gap, and on any disk but the one that saved it.
//!
//! The coverage record of [`ANY_TURBINE`] stands for the turbines that have none of their own yet.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Hash, MemberId};
use tidewatch_ledger::{Ledger, has_same_readings, is_same_name, skeleton};

use super::bridges::{
    ANY_TURBINE, Bridges, FALSE_COUNTS_FOR, LISTENERS_MAX, Listener, Report, ReportTooLarge,
    TURBINE_BYTES_MAX, Warning,
};
use super::coverage::{Coverage, Ended};
use super::duties::rows_of;
use super::message::Doubt;

/// A bridge's status report gives ages in whole seconds.
const ROUNDING: Duration = Duration::from_secs(1);
/// Coverage records and their links. Past so many, those of names that nothing rests on are given
/// up.
const KEPT_MAX: usize = 4 * LISTENERS_MAX;

/// The coverage records that have changed, as the decision log holds them. None takes one away.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Changes(Vec<(String, Option<Hash>, Option<Coverage>)>);

#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Key {
    /// What all spellings of the name share.
    skeleton: Vec<u8>,
    turbine: String,
    /// The isolation report that must be granted before this coverage record counts.
    pending: Option<Hash>,
}

#[derive(Default)]
pub(crate) struct Coverages {
    bridges: Bridges,
    kept: Kept,
    /// The connection through which each listener brought its last isolation report.
    expected: BTreeMap<Listener, u32>,
    /// The latest that each plant can have last said "not isolated", and whether a report has
    /// answered it.
    falses: BTreeMap<Key, (Duration, bool)>,
    /// The ledger's position at the last review, and whether it was current, unless they have changed since.
    reviewed_at: Option<(u64, bool)>,
    /// Since the last changes were taken, they have learnt what an older record would wrongly deny.
    has_new_doubt: bool,
}

/// Who brings an isolation report.
#[derive(Clone, Copy)]
pub(crate) enum Giver<'a> {
    Bridge(&'a str),
    /// See [`Coverage::said_by_hand`].
    Person {
        ledger_guards_plant: bool,
    },
}

/// An isolation report that the platform stands by.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Vouched {
    /// How long ago the last of its bridges knew that it was still listening.
    pub quiet: Duration,
    /// A plant is saying "isolated" for this lockout. Otherwise the report is a person's alone.
    pub is_plant_heard: bool,
}

/// Every change goes through here, so none goes unsaved.
#[derive(Default)]
struct Kept {
    all: BTreeMap<Key, Coverage>,
    changed: BTreeSet<Key>,
}

impl Key {
    fn of(turbine: &str) -> Key {
        Key { skeleton: skeleton(turbine).collect(), turbine: turbine.into(), pending: None }
    }

    fn is_any(&self) -> bool {
        self.turbine == ANY_TURBINE
    }
}

impl Kept {
    fn put(&mut self, key: &Key, coverage: Coverage) {
        if self.all.get(key) != Some(&coverage) {
            self.all.insert(key.clone(), coverage);
            self.changed.insert(key.clone());
        }
    }

    fn remove(&mut self, key: &Key) -> Coverage {
        self.changed.insert(key.clone());
        self.all.remove(key).unwrap_or_default()
    }

    fn change<T>(&mut self, key: &Key, change: impl FnOnce(&mut Coverage) -> T) -> T {
        let mut coverage = self.all.get(key).cloned().unwrap_or_default();
        let outcome = change(&mut coverage);
        self.put(key, coverage);
        outcome
    }

    fn keys(&self) -> Vec<Key> {
        self.all.keys().cloned().collect()
    }

    /// Those of every turbine that a name could mean, pending ones too.
    fn alike<'a>(&'a self, turbine: &'a str) -> impl Iterator<Item = (&'a Key, &'a Coverage)> {
        let first = Key { skeleton: skeleton(turbine).collect(), ..Key::default() };
        let near = self.all.range(first.clone()..);
        let near = near.take_while(move |(key, _)| key.skeleton == first.skeleton);
        near.filter(move |(key, _)| {
            key.turbine == turbine
                || !key.is_any() && turbine != ANY_TURBINE && is_same_name(&key.turbine, turbine)
        })
    }

    /// The turbine's own coverage record. If it has none, it gets a copy of what stood for it.
    fn own(&mut self, turbine: &str) -> Key {
        let alike = || self.alike(turbine).filter(|(key, _)| key.pending.is_none());
        let is_own =
            |key: &&Key| key.turbine == turbine || has_same_readings(&key.turbine, turbine);
        if let Some(key) = alike().map(|it| it.0).find(is_own) {
            return key.clone();
        }
        let any = || self.all.get(&Key::of(ANY_TURBINE)).cloned();
        let coverage = Coverage::worst_of(alike().map(|it| it.1)).or_else(any);
        self.put(&Key::of(turbine), coverage.unwrap_or_default());
        Key::of(turbine)
    }

    /// All that news of this name bears on.
    fn touched_by(&mut self, turbine: &str) -> Vec<Key> {
        match self.own(turbine).is_any() {
            true => self.keys(),
            false => self.alike(turbine).map(|it| it.0.clone()).collect(),
        }
    }

    fn changes(&self, keys: impl IntoIterator<Item = Key>) -> Changes {
        let change = |key: Key| (key.turbine.clone(), key.pending, self.all.get(&key).cloned());
        Changes(keys.into_iter().map(change).collect())
    }
}

impl Coverages {
    /// From a log that is whole, and the very one that this node last wrote.
    pub fn from_saved(saved: impl IntoIterator<Item = Changes>) -> Coverages {
        let mut coverages = Coverages::default();
        for (turbine, pending, coverage) in saved.into_iter().flat_map(|it| it.0) {
            let key = Key { pending, ..Key::of(&turbine) };
            match coverage {
                Some(coverage) => coverages.kept.all.insert(key, coverage.restarted()),
                None => coverages.kept.all.remove(&key),
            };
        }
        // The first review dates them by this start.
        let lately = coverages
            .kept
            .all
            .iter()
            .filter(|(key, it)| it.was_contradicted && key.pending.is_none());
        coverages.falses =
            lately.map(|(key, _)| (key.clone(), (Duration::MAX / 2, false))).collect();
        coverages
    }

    /// For a disk that may lack a NOT isolated which this node has heard.
    pub fn lose_all(&mut self) {
        self.end(ANY_TURBINE, Ended::Lost(None));
        (self.reviewed_at, self.has_new_doubt) = (None, true);
    }

    fn end(&mut self, turbine: &str, why: Ended) -> Vec<Key> {
        let keys = self.kept.touched_by(turbine);
        keys.iter().for_each(|key| self.kept.change(key, |it| it.end(why)));
        keys
    }

    pub fn is_named_by_a_bridge(&self, now: Duration, turbine: &str) -> bool {
        self.bridges.name(now, turbine)
    }

    pub fn warning(&self, now: Duration, turbine: &str) -> Option<Warning> {
        self.bridges.warning(now, turbine)
    }

    /// The names under which bridges have lately reported a `false`, and no `true` since.
    pub fn running(&self, now: Duration) -> impl Iterator<Item = &str> {
        self.bridges.running(now)
    }

    /// Says whether it has told of a listener that was not known.
    pub fn take_report(
        &mut self,
        now: Duration,
        mut report: Report,
    ) -> Result<bool, ReportTooLarge> {
        if !self.bridges.take(now, &report)? {
            return Ok(false);
        }
        // Its link for any turbine is only for those that it does not name.
        report.turbines.sort_by_key(|it| it.turbine == ANY_TURBINE);
        let mut is_new = false;
        for line in report.turbines {
            if let Some(age) = line.not_isolated.filter(|&age| age < FALSE_COUNTS_FOR) {
                let known = self.falses.get(&self.kept.own(&line.turbine)).map(|it| it.0);
                if known < Some(report.made_after.saturating_sub(age + ROUNDING)) {
                    let said_at = (now + ROUNDING).saturating_sub(age);
                    self.hear_not_isolated(&line.turbine, Some(said_at));
                }
            }
            let listener = Listener { bridge: report.bridge.clone(), turbine: line.turbine };
            let reports = |it: &Listener| self.bridges.hearing(now, it);
            for key in self.kept.touched_by(&listener.turbine) {
                is_new |= self.kept.change(&key, |it| it.follow(now, &listener, &reports));
            }
        }
        self.has_new_doubt |= is_new;
        Ok(is_new)
    }

    pub fn sessions(&self, now: Duration) -> BTreeSet<u32> {
        self.bridges.sessions(now)
    }

    /// `by_plant` is when its plant said it, unless a person did. A plant goes on saying it.
    pub fn hear_not_isolated(&mut self, turbine: &str, by_plant: Option<Duration>) {
        if turbine.len() > TURBINE_BYTES_MAX || turbine == ANY_TURBINE {
            return;
        }
        let keys = self.end(turbine, Ended::Retracted);
        for key in keys.into_iter().filter(|it| it.pending.is_none()) {
            let known = self.falses.get(&key).map(|it| it.0);
            self.kept.change(&key, |it| it.was_contradicted |= by_plant.is_some());
            self.falses.extend(by_plant.map(|at| (key, (at.max(known.unwrap_or(at)), false))));
        }
    }

    /// Whether its plant has lately said "not isolated", and no report has been granted since.
    pub fn is_contradicted(&self, now: Duration, turbine: &str) -> bool {
        let all = || self.kept.alike(turbine).filter_map(|(key, _)| self.falses.get_key_value(key));
        let counts = |(_, &(at, is_answered)): (_, &(Duration, bool))| {
            !is_answered && now < at + FALSE_COUNTS_FOR
        };
        let own = all().find(|(key, _)| has_same_readings(&key.turbine, turbine));
        own.map_or_else(|| all().any(counts), counts)
    }

    /// The listeners that hear a turbine's plant now, and through which connections.
    fn carriers(&self, now: Duration, turbine: &str) -> Vec<(Listener, u32)> {
        let all = self.kept.alike(turbine).flat_map(|(_, coverage)| coverage.naming());
        let carrier =
            |it: &Listener| Some((it.clone(), self.bridges.hearing(now, it)?.heard_through()?));
        all.filter_map(carrier).collect()
    }

    /// Takes a plant's "isolated" that is about to be proposed, and gives the bridge that heard it.
    /// None if that connection is over. It opens no coverage record.
    pub fn expect_report(
        &mut self,
        now: Duration,
        turbine: &str,
        connection: u32,
    ) -> Option<String> {
        let (listener, _) =
            self.carriers(now, turbine).into_iter().find(|it| it.1 == connection)?;
        self.expected.retain(|it, _| self.bridges.hearing(now, it).is_some());
        self.expected.insert(listener.clone(), connection);
        Some(listener.bridge)
    }

    /// Opens the coverage record of an isolation report that is being signed. It has none if its
    /// bridge has had a gap since it brought the report.
    pub fn give_report(
        &mut self,
        now: Duration,
        proposal: Hash,
        (lockout, turbine): (Hash, &str),
        giver: Giver,
    ) {
        let own = self.kept.own(turbine);
        let (present, reports) =
            (&self.kept.all[&own], |it: &Listener| self.bridges.hearing(now, it));
        let coverage = match giver {
            Giver::Person { ledger_guards_plant } => {
                present.said_by_hand(lockout, ledger_guards_plant, &reports)
            }
            Giver::Bridge(bridge) => {
                let brought_it = |it: &&Listener| it.bridge == bridge;
                let mut all = present.naming().filter(brought_it);
                let Some((listener, &connection)) =
                    all.find_map(|it| self.expected.get_key_value(it))
                else {
                    return;
                };
                present.said_by_plant(lockout, (listener, connection), &reports)
            }
        };
        self.kept.put(&Key { pending: Some(proposal), ..own }, coverage);
    }

    /// Takes the order's verdict on one of this node's proposals.
    pub fn judged(&mut self, proposal: Hash, is_granted: bool) {
        let Some(key) = self.kept.all.keys().find(|it| it.pending == Some(proposal)).cloned()
        else {
            return;
        };
        let (coverage, own) = (self.kept.remove(&key), Key { pending: None, ..key });
        if is_granted && coverage.has_a_report() {
            let is_later = |it: &Key| it.turbine == own.turbine && it.pending.is_some();
            for later in self.kept.keys().into_iter().filter(is_later) {
                self.kept.change(&later, |it| it.follow_on_from(&coverage));
            }
            self.kept.put(&own, coverage);
            let falses = self.kept.alike(&own.turbine).filter_map(|(key, _)| self.falses.get(key));
            let last = falses.map(|it| it.0).max();
            self.falses.extend(last.map(|at| (own, (at, true))));
        }
    }

    /// Whether the platform stands by its isolation report for this lockout.
    pub fn vouch(&mut self, now: Duration, lockout: Hash, turbine: &str) -> Result<Vouched, Doubt> {
        let (key, reports) =
            (self.kept.own(turbine), |it: &Listener| self.bridges.hearing(now, it));
        self.kept.change(&key, |coverage| {
            coverage.renew(lockout, &reports);
            let is_plant_heard = !coverage.confirming(lockout, &reports).is_empty();
            Ok(Vouched { quiet: coverage.vouch(lockout, &reports)?, is_plant_heard })
        })
    }

    pub fn has_a_quiet_plant(&mut self, turbine: &str) -> bool {
        let key = self.kept.own(turbine);
        self.kept.all[&key].has_a_quiet_plant()
    }

    pub fn has(&self, turbine: &str) -> bool {
        self.kept.alike(turbine).next().is_some()
    }

    /// Holds them against the ledger. `is_open` tells whether an isolation report still awaits its
    /// verdict.
    pub fn review(
        &mut self,
        now: Duration,
        (ledger, me, is_live): (&Ledger, MemberId, bool),
        is_open: impl Fn(&Hash) -> bool,
    ) {
        self.age_falses(now);
        let at = Some((ledger.position(), is_live));
        if std::mem::replace(&mut self.reviewed_at, at) == at && self.kept.changed.is_empty() {
            return;
        }
        self.make_room(now, ledger, me);
        if !is_live {
            return;
        }
        let own = rows_of(ledger, me).filter_map(|it| ledger.lockout_on(it));
        own.for_each(|it| _ = self.kept.own(&it.turbine));
        let unsettled =
            self.kept.all.iter().filter(|(key, it)| key.pending.is_some() || it.is_lost());
        for key in Vec::from_iter(unsettled.map(|it| it.0.clone())) {
            let live = ledger.lockout_on(&key.turbine).filter(|_| !key.is_any()).map(|it| it.id);
            self.kept.change(&key, |coverage| coverage.review(live));
            if key.pending.is_some_and(|it| !is_open(&it)) {
                self.kept.remove(&key);
            }
        }
    }

    fn age_falses(&mut self, now: Duration) {
        for (key, (at, is_answered)) in &mut self.falses {
            *at = (now + ROUNDING).min(*at);
            let counts = !*is_answered && now < *at + FALSE_COUNTS_FOR;
            if self.kept.all.get(key).is_some_and(|it| it.was_contradicted != counts) {
                self.kept.change(key, |it| it.was_contradicted = counts);
            }
        }
    }

    /// A token can make up names. What is given up is held against all that have no coverage record
    /// of their own.
    fn make_room(&mut self, now: Duration, ledger: &Ledger, me: MemberId) {
        if self.kept.all.values().map(|it| 1 + it.listeners().count()).sum::<usize>() <= KEPT_MAX {
            return;
        }
        let needed = rows_of(ledger, me).chain([ANY_TURBINE]);
        let needed = BTreeSet::from_iter(needed.map(|it| self.kept.own(it)));
        for key in self.kept.keys() {
            if key.pending.is_none()
                && !needed.contains(&key)
                && !self.kept.all[&key].is_reported(&|it: &Listener| self.bridges.hearing(now, it))
                && ledger.lockout_on(&key.turbine).is_none()
            {
                self.kept.remove(&key);
                self.falses.remove(&key);
                self.kept.change(&Key::of(ANY_TURBINE), |it| it.misses_a_bridge = true);
            }
        }
    }

    /// What has yet to be logged, and whether an older record would make a turbine wrongly safe.
    pub fn take_changes(&mut self) -> Option<(Changes, bool)> {
        let changed = Some(std::mem::take(&mut self.kept.changed)).filter(|it| !it.is_empty())?;
        self.reviewed_at = None;
        Some((self.kept.changes(changed), std::mem::take(&mut self.has_new_doubt)))
    }

    pub fn has_new_doubt(&self) -> bool {
        self.has_new_doubt && !self.kept.changed.is_empty()
    }

    /// All of them, for a new log.
    pub fn whole(&self) -> Changes {
        self.kept.changes(self.kept.keys())
    }
}
