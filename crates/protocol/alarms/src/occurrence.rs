//! One alarm at one node, from its page to its end, and which receipts cover it.
//!
//! **An incident is covered by a receipt with its very digest,** which takes in its mark, its pending reports, its
//! sightings and everyone whom nobody has signed for. A `Close` in the order covers it too, unless this node knows
//! of more than the ledger's incident has. So does a receipt that has pending reports besides: its signer was
//! shown more.
//!
//! **A sampled alarm is covered by a receipt with its facts.** A silence, an overdue crew or a stray lock can end and
//! come back with the same facts. So its receipt must also name a head since which this node has seen it stand.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize, Serializer};
use tidewatch_api_types::{Acknowledged, AlarmKind, RaisedAlarm};
use tidewatch_fleet::Timestamp;
use tidewatch_ledger::{Closed, Mark};

use crate::look::{Look, Sight};
use crate::receipt::Receipt;
use crate::standing::{Course, Evidence, Facts, Names, Sightings, Standing};
use crate::summary::summary;

/// A silence has lasted ten seconds when it becomes an alarm, and looks come every second. Nodes see it begin up to
/// that far apart.
const STOOD_BEFORE_SEEN: Duration = Duration::from_secs(8);
/// Of a sampled alarm that shrinks. Someone may be signing for an earlier state.
const DIGESTS_MAX: usize = 64;
/// An alarm with more facts, which is a large stop of work, pages again if any has changed during a restart.
const FACTS_SAVED_MAX: usize = 64;

/// Release 0.4.0 saved only `shown` and `latches` of these.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Occurrence {
    pub shown: Arc<RaisedAlarm>,
    latches: bool,
    #[serde(default)]
    known: Known,
    #[serde(skip)]
    pub watch: Watch,
}

/// What the alarm had when it last grew.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
struct Known {
    /// Of each state since, oldest first.
    digests: Vec<Mark>,
    /// An incident's pending reports, or a sampled alarm's facts.
    #[serde(serialize_with = "few_or_none")]
    facts: BTreeSet<Mark>,
    /// An incident's rank and mark,
    mark: Option<(u64, Mark)>,
    /// its last report in the order,
    report: u64,
    reported: BTreeSet<String>,
    /// the era of the ledger that keeps it,
    era: Option<Mark>,
    /// and those in it for whom only this node's own record wants a signature.
    unkept: Names,
    /// The last sightings of those who are there with no lock, or were and have not been signed for.
    #[serde(default, skip_serializing_if = "Sightings::is_empty")]
    sightings: Sightings,
}

/// What this start has seen of it, by uptime.
#[derive(Debug, Clone, Default)]
pub(crate) struct Watch {
    /// It has stood at each live look since then.
    since: Option<Duration>,
    grown_at: Option<Duration>,
    /// The latest head at the last look at which it stood.
    head: Mark,
    /// The node has been live at every look since it last saw the alarm stand.
    pub is_unbroken: bool,
    /// When it was first seen to have gone, and the time then.
    gone: Option<(Duration, Timestamp)>,
    pub exported_at: Option<Duration>,
    pub is_pending: bool,
}

/// What the annunciator adds to a look.
#[derive(Clone, Copy)]
pub(crate) struct Moment<'a> {
    pub look: &'a Look,
    pub head: Mark,
    /// The uptime since which the node has been live at every look.
    pub live_since: Duration,
    /// The uptime at which the alarm was first seen. A silence then waited for a proof.
    pub seen_at: Duration,
}

fn few_or_none<S: Serializer>(facts: &BTreeSet<Mark>, to: S) -> Result<S::Ok, S::Error> {
    to.collect_seq(facts.iter().filter(|_| facts.len() <= FACTS_SAVED_MAX))
}

fn digest_of(
    mark: Option<(u64, Mark)>,
    pending: &BTreeSet<Mark>,
    names: &Names,
    sightings: &Sightings,
) -> Mark {
    Mark::of(&(mark, pending, &names.people, &names.crews, sightings))
}

pub(crate) fn is_a_silence(kind: AlarmKind) -> bool {
    matches!(kind, AlarmKind::VesselDark | AlarmKind::IsolationUnknown)
}

/// Nothing in the order tells two of its occurrences apart. Before rules 9 that goes for a mass bar too.
fn can_return_unseen(kind: AlarmKind) -> bool {
    is_a_silence(kind) || kind == AlarmKind::MassBar
}

impl Occurrence {
    pub fn new(id: &str, standing: &Standing, look: &Look) -> Occurrence {
        let shown = RaisedAlarm {
            id: id.into(),
            kind: standing.kind,
            turbine: String::new(),
            crews: Vec::new(),
            people: Vec::new(),
            vessels: Vec::new(),
            summary: String::new(),
            detail: String::new(),
            raised_at: look.time.into(),
            ended_at: None,
            acknowledged: None,
            needs_acknowledgement: true,
        };
        let (known, watch) = Default::default();
        Occurrence { shown: shown.into(), latches: standing.latches, known, watch }
    }

    pub fn goes_on(&self) -> bool {
        self.shown.ended_at.is_none() && self.watch.gone.is_none()
    }

    /// The digest of what it shows, and whether the ledger keeps it. A change of either must be saved.
    pub fn state(&self) -> (Mark, Option<Mark>) {
        let of_release_0_4_0 = || Mark::of(&(&self.shown.people, &self.shown.crews));
        (self.known.digests.last().copied().unwrap_or_else(of_release_0_4_0), self.known.era)
    }

    /// For a look that lists it.
    pub fn see(&mut self, standing: &Standing, at: Moment) {
        let has_news = match &standing.evidence {
            Evidence::Incident(course) => self.follow(course, standing, at.look),
            Evidence::Sampled(facts) => self.sample(facts, standing, at),
        };
        self.latches |= standing.latches;
        self.watch.is_pending = standing.is_pending;
        let is_live = at.look.sight >= Sight::Live;
        if has_news || is_live && !standing.has_ended && !self.goes_on() {
            Arc::make_mut(&mut self.shown).ended_at = None;
            self.watch.gone = None;
        }
        let is_reworded = (&self.shown.turbine, &self.shown.detail)
            != (&standing.turbine, &standing.detail)
            || !standing.reported.is_subset(&self.known.reported)
            || !standing
                .names
                .vessels
                .iter()
                .all(|it| self.shown.vessels.binary_search(it).is_ok());
        if has_news || is_reworded && !standing.has_ended {
            self.describe(standing);
        }
        if is_live && (has_news || !standing.has_ended) {
            self.watch.exported_at.get_or_insert(at.look.uptime);
        }
        if standing.has_ended {
            self.end_on_proof(at.look);
        }
    }

    /// Says whether the incident has grown.
    fn follow(&mut self, course: &Course, standing: &Standing, look: &Look) -> bool {
        // A ledger that a restart has taken back, or that is gone through late, shows an earlier state.
        let is_earlier = course.mark.map(|it| it.0) < self.known.mark.map(|it| it.0);
        let mark = if is_earlier { self.known.mark } else { course.mark };
        let kept = course.kept.as_ref().filter(|_| !is_earlier);
        let has_new_report = !course.pending.is_subset(&self.known.facts);
        let has_new_sighting = course.sightings.iter().any(|(person, all)| {
            self.known.sightings.get(person).is_none_or(|known| !all.is_subset(known))
        });
        let was_seen = match course.kept {
            Some(_) => self.known.era == look.era,
            None => look.sight < Sight::Live && !standing.has_ended,
        };
        if is_earlier && was_seen && course.pending.is_empty() && !has_new_sighting {
            return false;
        }
        let has_grown = has_new_report
            || has_new_sighting
            || mark != self.known.mark
            || !self.names().includes(&standing.names)
            || self.known.digests.is_empty();
        if has_grown {
            // A pending report that has been ordered is no further report.
            let is_reported_again =
                course.report > self.known.report && self.known.facts.is_empty();
            let mut unkept = std::mem::take(&mut self.known.unkept);
            let mut sightings = std::mem::take(&mut self.known.sightings);
            if !self.shown.needs_acknowledgement {
                (unkept, sightings) = Default::default();
            } else if self.known.era != look.era || self.known.era.is_none() || kept.is_none() {
                unkept.add(&self.names());
            }
            if !self.known.digests.is_empty() && (has_new_report || is_reported_again)
                || !self.shown.needs_acknowledgement
                || !self.goes_on()
            {
                self.page_afresh(look.time);
            }
            unkept.add(&standing.names);
            sightings.extend(course.sightings.clone());
            let mut names = unkept.clone();
            if let Some(kept) = kept {
                unkept.people.retain(|it| !kept.names.people.contains(it));
                unkept.crews.retain(|it| !kept.names.crews.contains(it));
                names.add(&kept.names);
            }
            let digest = digest_of(mark, &course.pending, &names, &sightings);
            self.show(names);
            self.known = Known {
                digests: vec![digest],
                facts: course.pending.clone(),
                mark,
                report: course.report.max(self.known.report),
                reported: std::mem::take(&mut self.known.reported),
                era: kept.and(look.era),
                unkept,
                sightings,
            };
        }
        if let Some(kept) = kept.filter(|_| course.mark == self.known.mark) {
            self.known.era = look.era;
            if let Some(Closed { person, at, node }) =
                kept.closed.clone().filter(|_| self.is_all_kept())
            {
                self.acknowledge(Acknowledged { by: person, at: at.into(), node });
            }
        }
        has_grown
    }

    /// Whether a `Close` of its incident is a signature for all that it shows.
    fn is_all_kept(&self) -> bool {
        let Known { era, facts, unkept, sightings, .. } = &self.known;
        era.is_some()
            && facts.is_empty()
            && sightings.is_empty()
            && Names::default().includes(unkept)
    }

    /// Says whether the alarm has grown or come back.
    fn sample(&mut self, facts: &Facts, standing: &Standing, at: Moment) -> bool {
        let Moment { look, head, live_since, seen_at } = at;
        let (is_live, is_new) = (look.sight >= Sight::Live, self.known.digests.is_empty());
        let may_have_returned =
            !is_new && is_live && !self.watch.is_unbroken && can_return_unseen(standing.kind);
        let has_returned = !self.goes_on() || may_have_returned;
        let is_known = self.known.digests.contains(&facts.digest);
        let has_grown = is_new || !is_known && !facts.all.is_subset(&self.known.facts);
        if has_returned || is_live && self.watch.since.is_none() {
            let last_gone = self.watch.gone.map(|it| it.0).unwrap_or_default();
            let began = seen_at.saturating_sub(STOOD_BEFORE_SEEN).max(last_gone).max(live_since);
            self.watch.since = is_live.then_some(began);
        }
        if has_returned || has_grown {
            let is_unsigned = self.shown.needs_acknowledgement;
            // Those who were on the turbine last time must not be lost with an alarm that nobody has seen.
            let keeps_names = is_unsigned && (self.goes_on() || self.latches);
            let mut names = if keeps_names { self.names() } else { Names::default() };
            if has_returned || !is_unsigned {
                self.page_afresh(look.time);
            }
            names.add(&standing.names);
            self.show(names);
            let (digests, facts) = (vec![facts.digest], facts.all.clone());
            self.known = Known { digests, facts, ..Known::default() };
            self.watch.grown_at = Some(if has_grown && !is_new { look.uptime } else { seen_at });
        } else if !is_known {
            let digests = &mut self.known.digests;
            digests.drain(..digests.len().saturating_sub(DIGESTS_MAX - 1));
            digests.push(facts.digest);
        }
        self.watch.grown_at.get_or_insert(look.uptime);
        (self.watch.head, self.watch.is_unbroken) = (head, self.watch.is_unbroken || is_live);
        has_returned || has_grown
    }

    fn page_afresh(&mut self, time: Timestamp) {
        let shown = Arc::make_mut(&mut self.shown);
        if !shown.needs_acknowledgement {
            self.known.reported.clear();
        }
        let is_the_same = time == shown.raised_at.into();
        shown.raised_at = Timestamp(time.0 + u64::from(is_the_same)).into();
        (shown.acknowledged, shown.needs_acknowledgement) = (None, true);
        self.watch.exported_at = None;
    }

    fn names(&self) -> Names {
        let RaisedAlarm { crews, people, vessels, .. } = &*self.shown;
        let [crews, people, vessels] =
            [crews, people, vessels].map(|it| it.iter().cloned().collect());
        Names { crews, people, vessels }
    }

    fn show(&mut self, Names { crews, people, vessels }: Names) {
        let shown = Arc::make_mut(&mut self.shown);
        [shown.crews, shown.people, shown.vessels] = [crews, people, vessels].map(Vec::from_iter);
    }

    fn describe(&mut self, standing: &Standing) {
        self.known.reported.extend(standing.reported.iter().cloned());
        let shown = Arc::make_mut(&mut self.shown);
        (shown.turbine, shown.detail) = (standing.turbine.clone(), standing.detail.clone());
        shown.vessels.extend(standing.names.vessels.iter().cloned());
        shown.vessels.sort();
        shown.vessels.dedup();
        shown.summary = summary(shown, &self.known.reported);
    }

    /// For a look that does not list it.
    pub fn miss(&mut self, look: &Look) {
        self.watch.is_pending = false;
        self.end_on_proof(look);
        // Only a `Close` takes an incident out of the ledger. It was long ago, or the ledger would say whose.
        let is_closed =
            look.sight >= Sight::Live && self.is_all_kept() && self.known.era == look.era;
        if is_closed && self.shown.needs_acknowledgement && self.shown.ended_at.is_some() {
            let (by, node) = ("someone".into(), "another node".into());
            self.acknowledge(Acknowledged { by, at: look.time.into(), node });
        }
    }

    fn end_on_proof(&mut self, look: &Look) {
        let needed = if is_a_silence(self.shown.kind) { Sight::Sure } else { Sight::Live };
        if self.shown.ended_at.is_none() && look.sight >= needed {
            let (uptime, time) = *self.watch.gone.get_or_insert((look.uptime, look.time));
            if look.proven >= Some(uptime) {
                let shown = Arc::make_mut(&mut self.shown);
                shown.ended_at = Some(time.into());
                shown.needs_acknowledgement &= self.latches;
            }
        }
    }

    pub fn receipt(&self) -> Receipt {
        Receipt {
            id: self.shown.id.clone(),
            raised_at: self.shown.raised_at.into(),
            digest: self.state().0,
            head: match self.known.mark {
                None => self.watch.head,
                mark => digest_of(mark, &BTreeSet::new(), &self.names(), &self.known.sightings),
            },
            mark: self.known.era.and(self.known.mark).map(|it| it.1),
        }
    }

    /// `head_at` is the uptime at which this node decided the receipt's head, if it has.
    pub fn is_covered_by(
        &self,
        receipt: &Receipt,
        is_own: bool,
        head_at: Option<Duration>,
    ) -> bool {
        let kind = self.shown.kind;
        let has_all =
            receipt.digest == self.state().0 || self.known.digests.contains(&receipt.digest);
        let is_this_one = is_own && receipt.raised_at == self.shown.raised_at.into();
        let is_since =
            |uptime: Option<Duration>| head_at.zip(uptime).is_some_and(|(at, it)| at > it);
        // People leave one by one, and nodes look at different moments. A later head has every earlier lock.
        let has_all_by_its_head =
            (is_a_silence(kind) || kind == AlarmKind::WorkStopped) && is_since(self.watch.grown_at);
        let is_sampled = self.known.mark.is_none();
        let can_return = is_sampled
            && (can_return_unseen(kind)
                || matches!(kind, AlarmKind::Overdue | AlarmKind::StrayLock));
        let has_more = !is_sampled && receipt.head == self.state().0;
        has_more
            || has_all && is_this_one
            || (has_all || has_all_by_its_head) && (!can_return || is_since(self.watch.since))
    }

    /// The first signature counts.
    pub fn acknowledge(&mut self, acknowledged: Acknowledged) {
        if self.shown.acknowledged.is_none() {
            let shown = Arc::make_mut(&mut self.shown);
            (shown.acknowledged, shown.needs_acknowledgement) = (Some(acknowledged), false);
        }
    }
}
