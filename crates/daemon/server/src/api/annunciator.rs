//! Turns the alarms that stand at each moment into occurrences that are raised, acknowledged and ended.
//!
//! **An alarm ends only on proof.** The node must be sure of its alarms, and must have heard the fleet since the
//! alarm went. So a cut or a restart leaves every alarm standing.
//!
//! **A silence is raised only once the node has heard the fleet since.** A node that has been cut off takes
//! everyone else for silent.
//!
//! **An acknowledgement covers one occurrence.** Nodes raise an alarm seconds apart, and agree on no number for it.
//! So an acknowledgement names the alarm's id and the time at which the signer's node raised it, and each node
//! applies it to the occurrence that it had at that time. In doubt it applies to none, and the node pages again.
//!
//! **A node that has been down, paused or cut off may have missed an alarm's end and its return.** So it counts only
//! what is signed after it is back, unless the order shows that the alarm is the same.

mod saved;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewatch_api_types::text::some_of;
use tidewatch_api_types::{Acknowledged, AlarmKind, RaisedAlarm};
use tidewatch_fleet::Timestamp;

pub use self::saved::Saved;

/// Longer than Prometheus's default scrape interval of a minute, and than Alertmanager's first wait.
const EXPORTED_FOR: Duration = Duration::from_secs(90);
/// Two live nodes raise one alarm within this. A proof that a silence is real takes most of it.
const RAISED_APART_MAX: Duration = Duration::from_secs(30);
/// Looks come every second. After a longer wait the node was paused.
const LOOKS_APART_MAX: Duration = Duration::from_secs(10);
/// For whoever was paged, and comes to look.
const CLOSED_KEPT_FOR: Duration = Duration::from_secs(3600);
/// A shift's worth in a storm. Past it the oldest go, and those that need an acknowledgement last.
const ENDED_MAX: usize = 1000;
/// Of each list in a pager's line. That is all who fit on one turbine, and a stop of work may concern the fleet.
const NAMES_PAGED: usize = 24;

/// An alarm that stands now.
#[derive(Debug, Clone)]
pub struct Standing {
    pub kind: AlarmKind,
    pub turbine: String,
    pub crews: Vec<String>,
    pub people: Vec<String>,
    pub vessels: Vec<String>,
    pub detail: String,
    /// Someone must acknowledge it even after it has ended.
    pub latches: bool,
    /// It is of a NOT isolated or a stop of work that is pending here, of which no other node may know.
    pub is_pending: bool,
    /// A number from the order that is another whenever the alarm comes back. Silences and what is pending have none.
    pub mark: Option<u64>,
}

/// How far a node can trust what it sees. Each implies those before it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Sight {
    /// Its ledger may be older than one that it has had, or be about to change.
    CatchingUp,
    CutOff,
    Live,
    /// It also knows who is silent.
    Sure,
}

/// What the node sees at one moment.
pub struct Look {
    /// By id.
    pub standing: BTreeMap<String, Standing>,
    pub sight: Sight,
    pub uptime: Duration,
    /// The uptime at which the node is proved to have heard the fleet.
    pub proven: Option<Duration>,
    /// The fleet's time.
    pub time: Timestamp,
}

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
    /// Since when the node has been live at every look.
    #[serde(skip)]
    watching_since: Option<Timestamp>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
struct Occurrence {
    shown: RaisedAlarm,
    latches: bool,
    /// An acknowledgement that names an earlier time is of an earlier occurrence.
    earliest: Timestamp,
    /// So may one be that was signed before this.
    signed_from: Timestamp,
    /// As it was when the node was last live.
    mark: Option<u64>,
    /// The node has been live at every look since it last saw the alarm stand.
    #[serde(skip)]
    is_watched: bool,
    /// The uptime and the time at which it was first seen to have gone.
    #[serde(skip)]
    gone: Option<(Duration, Timestamp)>,
    /// The uptime at which this start first had it while live.
    #[serde(skip)]
    exported_at: Option<Duration>,
}

fn is_a_silence(kind: AlarmKind) -> bool {
    matches!(kind, AlarmKind::VesselDark | AlarmKind::IsolationUnknown)
}

/// What a person signs to acknowledge this occurrence.
pub fn occurrence_name(alarm: &RaisedAlarm) -> String {
    format!("{}@{}", alarm.id, Timestamp::from(alarm.raised_at).0)
}

impl Annunciator {
    pub fn raised(&self) -> impl Iterator<Item = &RaisedAlarm> {
        self.occurrences.values().map(|it| &it.shown)
    }

    /// Whether every alarm that stands has been raised.
    pub fn is_current(&self) -> bool {
        self.is_sure && self.unproven.is_empty()
    }

    /// Those that began so lately that Prometheus may have yet to see them.
    pub fn new_ones(&self) -> impl Iterator<Item = &RaisedAlarm> {
        let is_new =
            |it: &&Occurrence| it.exported_at.is_some_and(|at| self.looked_at < at + EXPORTED_FOR);
        self.occurrences.values().filter(is_new).map(|it| &it.shown)
    }

    pub fn note(&mut self, look: &Look) {
        let is_live = look.sight >= Sight::Live;
        if !is_live || look.uptime > self.looked_at + LOOKS_APART_MAX {
            self.watching_since = None;
            self.occurrences.values_mut().for_each(|it| it.is_watched = false);
        }
        self.watching_since = self.watching_since.or(is_live.then_some(look.time));
        (self.is_sure, self.looked_at) = (look.sight == Sight::Sure, look.uptime);
        self.unproven.retain(|id, _| look.sight >= Sight::Live && look.standing.contains_key(id));
        for (id, standing) in &look.standing {
            if self.is_believed(id, standing, look) {
                self.raise(id, standing, look);
            }
        }
        let gone = self.occurrences.iter_mut().filter(|it| !look.standing.contains_key(it.0));
        gone.for_each(|(_, occurrence)| occurrence.miss(look));
        self.forget_the_old(look.time);
    }

    fn is_believed(&mut self, id: &str, standing: &Standing, look: &Look) -> bool {
        if !is_a_silence(standing.kind) {
            return standing.is_pending || look.sight >= Sight::CutOff;
        }
        if look.sight < Sight::Live {
            return false;
        }
        if self.occurrences.get(id).is_some_and(Occurrence::goes_on) {
            return true;
        }
        let first_seen = *self.unproven.entry(id.into()).or_insert(look.uptime);
        look.proven >= Some(first_seen) && self.unproven.remove(id).is_some()
    }

    fn raise(&mut self, id: &str, standing: &Standing, look: &Look) {
        let last = self.occurrences.remove(id);
        let mut occurrence = match last {
            Some(last) if last.goes_on() && !last.was_signed_without(&standing.people) => last,
            last => Occurrence {
                signed_from: self.watching_since.unwrap_or(look.time).min(look.time),
                ..Occurrence::new(id, standing, look.time, last.as_ref())
            },
        };
        occurrence.describe(standing);
        if look.sight >= Sight::Live {
            occurrence.watch(standing.mark, look.time);
            occurrence.exported_at.get_or_insert(look.uptime);
        }
        self.occurrences.insert(id.into(), occurrence);
    }

    /// Takes a checked signature over an [`occurrence_name`]. The first one counts.
    pub fn acknowledge(&mut self, name: &str, acknowledged: Acknowledged) -> Option<()> {
        let (id, raised_at) = name.split_once('@')?;
        let (occurrence, raised_at) =
            (self.occurrences.get_mut(id)?, Timestamp(raised_at.parse().ok()?));
        if Timestamp::from(acknowledged.at) < occurrence.signed_from {
            return None;
        }
        let shown = &mut occurrence.shown;
        // Nobody can sign for an alarm that is still to come.
        let latest = shown.ended_at.map_or(acknowledged.at, |it| it.min(acknowledged.at));
        if (occurrence.earliest..=Timestamp::from(latest).after(RAISED_APART_MAX))
            .contains(&raised_at)
        {
            shown.acknowledged.get_or_insert(acknowledged);
            shown.needs_acknowledgement = false;
        }
        Some(())
    }

    /// For a signature that was given at this node. The name is then this node's own, so no date has to bear it out.
    pub fn acknowledge_own(&mut self, name: &str, acknowledged: &Acknowledged) {
        let named = name.split_once('@').and_then(|(id, _)| self.occurrences.get_mut(id));
        if let Some(Occurrence { shown, .. }) =
            named.filter(|it| occurrence_name(&it.shown) == name)
        {
            shown.acknowledged.get_or_insert_with(|| acknowledged.clone());
            shown.needs_acknowledgement = false;
        }
    }

    fn forget_the_old(&mut self, time: Timestamp) {
        let is_old = |at: &_| time.since(Timestamp::from(*at)) > CLOSED_KEPT_FOR;
        self.occurrences.retain(|_, Occurrence { shown, .. }| {
            let signed_at = shown.acknowledged.as_ref().map(|it| it.at);
            !shown.is_closed() || !shown.ended_at.max(signed_at).as_ref().is_some_and(is_old)
        });
        let rank = |it: &RaisedAlarm| Some((it.needs_acknowledgement, it.ended_at?, it.id.clone()));
        let mut ended = Vec::from_iter(self.raised().filter_map(rank));
        ended.sort();
        for (_, _, id) in &ended[..ended.len().saturating_sub(ENDED_MAX)] {
            self.occurrences.remove(id);
        }
    }
}

impl Occurrence {
    fn new(
        id: &str,
        standing: &Standing,
        time: Timestamp,
        last: Option<&Occurrence>,
    ) -> Occurrence {
        // A slower node may have raised the last occurrence after it had ended here.
        let after_the_last = last.map(|last| {
            let raised_at = Timestamp::from(last.shown.raised_at);
            let ended_at = last.shown.ended_at.map(Timestamp::from).or(last.gone.map(|it| it.1));
            raised_at.after(time.since(raised_at) / 2).max(ended_at.unwrap_or_default())
        });
        let earliest = time.before(RAISED_APART_MAX).max(after_the_last.unwrap_or_default());
        // Those who were on the turbine last time must not be lost with an alarm that nobody has seen.
        let unseen = last.filter(|it| it.latches && it.shown.needs_acknowledgement);
        let shown = RaisedAlarm {
            id: id.into(),
            kind: standing.kind,
            turbine: String::new(),
            crews: Vec::new(),
            people: unseen.map_or(Vec::new(), |it| it.shown.people.clone()),
            vessels: Vec::new(),
            summary: String::new(),
            detail: String::new(),
            raised_at: time.into(),
            ended_at: None,
            acknowledged: None,
            needs_acknowledgement: true,
        };
        let (latches, earliest) = (standing.latches, earliest.min(time));
        Occurrence {
            shown,
            latches,
            earliest,
            signed_from: time,
            mark: standing.mark,
            is_watched: true,
            gone: None,
            exported_at: None,
        }
    }

    fn goes_on(&self) -> bool {
        self.shown.ended_at.is_none() && self.gone.is_none()
    }

    /// For a look of a live node at which it stands. It pages afresh if it may have ended and come back unseen.
    fn watch(&mut self, mark: Option<u64>, time: Timestamp) {
        let may_be_new = match self.mark {
            // A live node can order an end and a return between two looks.
            Some(_) => mark != self.mark,
            None => !self.is_watched,
        };
        if may_be_new {
            (self.signed_from, self.earliest) = (time, self.earliest.min(time));
            let shown = &mut self.shown;
            (shown.raised_at, shown.acknowledged, shown.needs_acknowledgement) =
                (time.into(), None, true);
        }
        (self.mark, self.is_watched) = (mark, true);
    }

    /// Nobody has signed for a person who came after the acknowledgement.
    fn was_signed_without(&self, people: &[String]) -> bool {
        self.shown.acknowledged.is_some() && people.iter().any(|it| !self.shown.people.contains(it))
    }

    fn describe(&mut self, standing: &Standing) {
        let shown = &mut self.shown;
        shown.turbine.clone_from(&standing.turbine);
        shown.detail.clone_from(&standing.detail);
        for (names, more) in [
            (&mut shown.crews, &standing.crews),
            (&mut shown.people, &standing.people),
            (&mut shown.vessels, &standing.vessels),
        ] {
            names.extend(more.iter().cloned());
            names.sort();
            names.dedup();
        }
        shown.summary = summary(shown);
    }

    /// For a look at which it does not stand.
    fn miss(&mut self, look: &Look) {
        let needed = if is_a_silence(self.shown.kind) { Sight::Sure } else { Sight::Live };
        if self.shown.ended_at.is_none() && look.sight >= needed {
            let (uptime, time) = *self.gone.get_or_insert((look.uptime, look.time));
            if look.proven >= Some(uptime) {
                self.shown.ended_at = Some(time.into());
                self.shown.needs_acknowledgement &= self.latches;
            }
        }
    }
}

fn summary(
    RaisedAlarm { kind, turbine, crews, people, vessels, detail, .. }: &RaisedAlarm,
) -> String {
    let of_turbine = |what| format!("{turbine} {what}.");
    let what = match kind {
        AlarmKind::WorkStopped | AlarmKind::StopRefused => detail.clone(),
        AlarmKind::NotIsolated => of_turbine("is NOT ISOLATED"),
        AlarmKind::IsolationUnknown => of_turbine("is not known to be isolated"),
        AlarmKind::StrayLock => of_turbine("has a stray lock"),
        AlarmKind::VesselDark => of_turbine("has people whose vessel is not heard"),
        AlarmKind::Overdue => of_turbine("is overdue"),
        AlarmKind::Held => of_turbine("may have people from before a refounding"),
        AlarmKind::Unheeded => of_turbine("was said to be NOT ISOLATED, and that did not count"),
        AlarmKind::MassBar => of_turbine("and many other turbines were barred by one member"),
    };
    let lists = [("People", people), ("Crew", crews), ("Vessel", vessels)].into_iter();
    let lists = lists
        .filter(|it| !it.1.is_empty())
        .map(|(label, it)| format!(" {label}: {}.", some_of(it, NAMES_PAGED)));
    what + &String::from_iter(lists)
}
