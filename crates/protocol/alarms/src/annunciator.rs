//! Turns a node's looks into alarms that are raised, acknowledged and ended.
//!
//! **An alarm ends only on proof.** The node must be sure of its alarms, and must have heard the fleet since the
//! alarm went. So a cut or a restart leaves every alarm standing.
//!
//! **A silence is raised only once the node has heard the fleet since.** A node that has been cut off takes
//! everyone else for silent.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewatch_api_types::{Acknowledged, RaisedAlarm};
use tidewatch_fleet::Timestamp;
use tidewatch_ledger::{Declared, Mark, Says};

use crate::look::{Look, Sight};
use crate::occurrence::{Moment, Occurrence, is_a_silence};
use crate::receipt::Receipt;
use crate::standing::{Evidence, Standing};

/// Longer than Prometheus's default scrape interval of a minute, and than Alertmanager's first wait.
const EXPORTED_FOR: Duration = Duration::from_secs(90);
/// Looks come every second. After a longer wait the node was paused.
const LOOKS_APART_MAX: Duration = Duration::from_secs(10);
/// For whoever was paged, and comes to look.
const CLOSED_KEPT_FOR: Duration = Duration::from_secs(3600);
/// A shift's worth in a storm. Past it the oldest go, and those that need an acknowledgement last.
const ENDED_MAX: usize = 1000;
/// About an hour of them. A silence pages on if its acknowledgement takes longer to arrive.
const HEADS_MAX: usize = 8192;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Annunciator {
    /// The last occurrence of each id.
    occurrences: BTreeMap<String, Occurrence>,
    /// The silences that await a proof, and the uptime at which each was first seen.
    #[serde(skip)]
    unproven: BTreeMap<String, Duration>,
    #[serde(skip)]
    is_sure: bool,
    #[serde(skip)]
    looked_at: Duration,
    /// The uptime since which the node has been live at every look.
    #[serde(skip)]
    live_since: Option<Duration>,
    /// Oldest first, each with the uptime at which the node decided it.
    #[serde(skip)]
    heads: VecDeque<(Mark, Duration)>,
    #[serde(skip)]
    news: Mark,
}

impl Annunciator {
    /// An alarm that changes gets a new `Arc`, as long as someone holds the old one.
    pub fn raised(&self) -> impl Iterator<Item = &Arc<RaisedAlarm>> {
        self.occurrences.values().map(|it| &it.shown)
    }

    /// Whether every alarm that stands has been raised.
    pub fn is_current(&self) -> bool {
        self.is_sure && self.unproven.is_empty()
    }

    /// Whether the last look had this [`Look::news`].
    pub fn has_heard(&self, news: Mark) -> bool {
        self.news == news
    }

    /// Whether the alarm has a report that the order has yet to judge, at a node that should soon learn the verdict.
    pub fn awaits_the_order(&self, id: &str) -> bool {
        self.live_since.is_some() && self.occurrences.get(id).is_some_and(|it| it.watch.is_pending)
    }

    /// Those that began so lately that Prometheus may have yet to see them.
    pub fn new_ones(&self) -> impl Iterator<Item = &RaisedAlarm> {
        let is_new = |it: &&Occurrence| {
            it.watch.exported_at.is_some_and(|at| self.looked_at < at + EXPORTED_FOR)
        };
        self.occurrences.values().filter(is_new).map(|it| &*it.shown)
    }

    /// Says whether anything has changed that clients see, or that must be saved.
    pub fn note(&mut self, look: &Look) -> bool {
        let (before, is_live) = ((self.is_current(), self.state()), look.sight >= Sight::Live);
        if !is_live || look.uptime > self.looked_at + LOOKS_APART_MAX {
            self.live_since = None;
            self.occurrences.values_mut().for_each(|it| it.watch.is_unbroken = false);
        }
        self.live_since = self.live_since.or(is_live.then_some(look.uptime));
        (self.is_sure, self.looked_at) = (look.sight == Sight::Sure, look.uptime);
        self.news = look.news;
        self.heads.extend(&look.heads);
        self.heads.drain(..self.heads.len().saturating_sub(HEADS_MAX));
        self.unproven.retain(|id, _| is_live && look.standing.contains_key(id));
        let head = self.heads.back().map(|it| it.0).unwrap_or_default();
        let live_since = self.live_since.unwrap_or(look.uptime);
        for (id, standing) in &look.standing {
            if let Some(seen_at) = self.believed_since(id, standing, look) {
                let known = self.occurrences.entry(id.clone());
                let occurrence = known.or_insert_with(|| Occurrence::new(id, standing, look));
                occurrence.see(standing, Moment { look, head, live_since, seen_at });
            }
        }
        let gone = self.occurrences.iter_mut().filter(|it| !look.standing.contains_key(it.0));
        gone.for_each(|(_, occurrence)| occurrence.miss(look));
        self.forget_the_old(look);
        (self.is_current(), self.state()) != before
    }

    /// Two `Arc`s of one alarm are equal at a glance, however many people it names.
    fn state(&self) -> impl PartialEq + use<> {
        Vec::from_iter(self.occurrences.values().map(|it| (it.shown.clone(), it.state())))
    }

    pub fn is_saved_as(&self, other: &Annunciator) -> bool {
        self.state() == other.state()
    }

    /// The uptime at which the node first saw it, if it is to be raised.
    fn believed_since(&mut self, id: &str, standing: &Standing, look: &Look) -> Option<Duration> {
        if standing.is_settled() && !self.occurrences.contains_key(id) {
            return None;
        }
        if !is_a_silence(standing.kind) {
            let is_of_the_order = matches!(standing.evidence, Evidence::Incident(_));
            let is_believed = is_of_the_order || standing.is_pending || look.sight >= Sight::CutOff;
            return is_believed.then_some(look.uptime);
        }
        if look.sight < Sight::Live {
            return None;
        }
        if self.occurrences.get(id).is_some_and(Occurrence::goes_on) {
            return Some(look.uptime);
        }
        let first_seen = *self.unproven.entry(id.into()).or_insert(look.uptime);
        (look.proven >= Some(first_seen)).then(|| self.unproven.remove(id))?
    }

    /// What a person signs to acknowledge the alarm as it is shown now.
    pub fn receipt(&self, id: &str) -> Option<String> {
        Some(self.occurrences.get(id)?.receipt().to_string())
    }

    /// Whether this acknowledges an incident that the ledger keeps, so that the order should have it.
    pub fn closes_an_incident(says: &Says) -> bool {
        let Says::Acknowledgement { alarm, .. } = says else { return false };
        alarm.parse().is_ok_and(|it: Receipt| it.mark.is_some())
    }

    /// Takes any acknowledgement whose signature has been checked, however old. Says whether it has stopped a page.
    pub fn acknowledge(&mut self, own_node: &str, signed: &Declared) -> bool {
        let Declared { says: Says::Acknowledgement { alarm, .. }, node, person, .. } = signed
        else {
            return false;
        };
        let Ok(receipt) = alarm.parse::<Receipt>() else { return false };
        let unsigned = self.occurrences.get_mut(&receipt.id);
        let Some(occurrence) = unsigned.filter(|it| it.shown.acknowledged.is_none()) else {
            return false;
        };
        let head_at = self.heads.iter().rfind(|it| it.0 == receipt.head).map(|it| it.1);
        let is_covered = occurrence.is_covered_by(&receipt, node == own_node, head_at);
        if is_covered {
            let (by, node) = (person.clone(), node.clone());
            occurrence.acknowledge(Acknowledged { by, at: signed.at.into(), node });
        }
        is_covered
    }

    fn forget_the_old(&mut self, look: &Look) {
        let would_return = |id: &String| look.standing.get(id).is_some_and(|it| !it.is_settled());
        let is_old = |at: &_| look.time.since(Timestamp::from(*at)) > CLOSED_KEPT_FOR;
        self.occurrences.retain(|id, Occurrence { shown, .. }| {
            let signed_at = shown.acknowledged.as_ref().map(|it| it.at);
            !shown.is_closed()
                || !shown.ended_at.max(signed_at).as_ref().is_some_and(is_old)
                || would_return(id)
        });
        if self.occurrences.len() > ENDED_MAX {
            let unlisted = self.raised().filter(|it| !would_return(&it.id));
            let ended = unlisted
                .filter_map(|it| Some((it.needs_acknowledgement, it.ended_at?, it.id.clone())));
            let mut ended = Vec::from_iter(ended);
            ended.sort();
            for (_, _, id) in &ended[..ended.len().saturating_sub(ENDED_MAX)] {
                self.occurrences.remove(id);
            }
        }
    }

    /// What is to be saved of some of its alarms.
    pub fn only(&self, is_kept: impl Fn(&RaisedAlarm) -> bool) -> Annunciator {
        let kept = self.occurrences.iter().filter(|it| is_kept(&it.1.shown));
        let occurrences = kept.map(|(id, it)| (id.clone(), it.clone())).collect();
        Annunciator { occurrences, ..Annunciator::default() }
    }

    /// Takes the alarms of an `older` save that it has no later state of.
    pub fn fill_in(&mut self, older: &Annunciator) {
        for (id, occurrence) in &older.occurrences {
            self.occurrences.entry(id.clone()).or_insert_with(|| occurrence.clone());
        }
    }

    pub fn get(&self, id: &str) -> Option<&RaisedAlarm> {
        self.occurrences.get(id).map(|it| &*it.shown)
    }
}
