//! One turbine's *coverage record*: the evidence that no NOT isolated of it can have been missed
//! since its report.
//!
//! The coverage record lists every bridge that has reported the turbine. Nothing tells which of
//! them would bring a `false`, so an isolation report rests on them all. The report has a *link* to
//! each bridge, which names the connection through which that bridge was listening. The report
//! stands only while each bridge still reports that connection.
//!
//! A plant's fresh `true` links the report to every bridge that is listening now. A manual report
//! does the same, and also retires the bridges that have stopped reporting. But a silent bridge that has heard
//! the plant may be keeping a `false` from the fleet, so a manual report alone does not retire that bridge.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::Hash;

use super::bridges::{ANY_TURBINE, Hearing, Listener, REPORT_COUNTS_FOR};
use super::message::Doubt;

/// Past so many listeners, the silent bridges are remembered without their names.
const NAMED_LISTENERS_MAX: usize = 16;

/// What each listener reports now.
pub(super) trait Reports: Fn(&Listener) -> Option<Hearing> {}
impl<T: Fn(&Listener) -> Option<Hearing>> Reports for T {}

type Links = BTreeMap<Listener, Link>;

/// The default has no isolation report, so a coverage record that is missing stands by nothing.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Coverage {
    pub ended: Option<Ended>,
    /// Each with [`Link::HasHeardItsPlant`] once it has. Any other link beside a listener means nothing.
    listeners: Links,
    /// A bridge has gone whose name was not kept.
    pub misses_a_bridge: bool,
    /// Its plant's last `false` still counted against a proving. So it does for a while after a restart.
    pub was_contradicted: bool,
    isolation_report: Option<CoveredReport>,
}

/// Each takes more to answer than the one before.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Ended {
    /// Only logs up to disk 10 hold these two, which [`Coverage::restarted`] drops.
    FormerlyUnheard,
    FormerlyUnrecorded,
    /// A NOT isolated was heard, and the order may lack it. Only a report that is granted answers
    /// it.
    Retracted,
    /// A person's NOT isolated may have been lost under this lockout, or under any while the node has
    /// yet to be live. No plant overrules a person, so only a manual report answers it.
    Lost(Option<Hash>),
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct CoveredReport {
    lockout: Hash,
    links: Links,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Link {
    /// A bridge that is new since the isolation report has until this uptime to connect.
    Awaited(Duration),
    /// Only logs up to disk 10 hold this, for a bridge that had no connection. It counts as broken.
    FormerlyDeaf,
    /// The bridge was listening at a manual report, and its plant was quiet. The bridge must keep
    /// that connection.
    Quiet(u32),
    /// The bridge must keep this connection, and go on hearing its plant.
    Through(u32),
    Broken,
    /// Only beside a listener.
    HasHeardItsPlant,
}

impl Link {
    /// For a report that is given now. A bridge whose plant says "not isolated" will retract that
    /// report, but may be slower than the order.
    fn to(hearing: Hearing) -> Link {
        if hearing.objects {
            return Link::Broken;
        }
        let quiet = || hearing.connection.map_or(Link::Broken, Link::Quiet);
        hearing.heard_through().map_or_else(quiet, Link::Through)
    }

    fn follow(self, now: Duration, hearing: Hearing) -> Link {
        match (self, hearing.connection) {
            // A bridge's first status report after a restart of the node names no connection, though it has kept one.
            (_, None) => self,
            (Link::Awaited(until), _) if now < until => Link::to(hearing),
            (Link::Quiet(linked), Some(connection)) if linked == connection => Link::to(hearing),
            (Link::Through(linked), Some(connection)) if linked == connection => self,
            _ => Link::Broken,
        }
    }

    /// For how long the plant has been quiet where that counts, if the bridge is still listening through this link.
    fn vouch(self, hearing: Hearing) -> Option<Duration> {
        match self {
            Link::Through(it) => (hearing.heard_through() == Some(it)).then_some(hearing.quiet),
            Link::Quiet(it) => (hearing.connection == Some(it)).then_some(Duration::ZERO),
            _ => None,
        }
    }
}

impl Coverage {
    /// For a name that could mean the turbine of any of these. It is no better than the worst.
    pub fn worst_of<'a>(all: impl Iterator<Item = &'a Coverage>) -> Option<Coverage> {
        all.map(|it| Coverage { isolation_report: None, was_contradicted: false, ..it.clone() })
            .reduce(|mut worst, other| {
                worst.ended = match (worst.ended, other.ended) {
                    (Some(Ended::Lost(_)), Some(Ended::Lost(_))) => Some(Ended::Lost(None)),
                    (one, other) => one.max(other),
                };
                worst.misses_a_bridge |= other.misses_a_bridge;
                worst.listeners.extend(other.listeners);
                worst
            })
    }

    /// How long ago its source was heard, if the platform can stand by its isolation report for
    /// this lockout.
    pub fn vouch(&self, lockout: Hash, reports: &impl Reports) -> Result<Duration, Doubt> {
        let isolation_report =
            match (self.ended, self.isolation_report.as_ref().filter(|it| it.lockout == lockout)) {
                (Some(Ended::Retracted), _) => return Err(Doubt::PlantSilent),
                (Some(_), _) | (_, None) => return Err(Doubt::DiskLost),
                _ if self.misses_a_bridge => return Err(Doubt::BridgeSilent),
                (None, Some(isolation_report)) => isolation_report,
            };
        let heard = isolation_report
            .links
            .iter()
            .map(|(listener, link)| Some(link.vouch(reports(listener)?)));
        let heard: Vec<_> = heard.collect::<Option<_>>().ok_or(Doubt::BridgeSilent)?;
        let longest = heard.into_iter().try_fold(Duration::ZERO, |most, it| Some(most.max(it?)));
        longest.ok_or(Doubt::PlantSilent)
    }

    pub fn end(&mut self, why: Ended) {
        self.isolation_report = None;
        self.ended = self.ended.filter(|_| !matches!(why, Ended::Lost(_))).max(Some(why));
    }

    /// Takes one line of a bridge's status report. Says whether its listener is new here.
    pub fn follow(&mut self, now: Duration, listener: &Listener, reports: &impl Reports) -> bool {
        let is_new = !self.listeners.contains_key(listener);
        if is_new {
            let is_known = self.listeners().any(|it| it.bridge == listener.bridge);
            if listener.turbine == ANY_TURBINE && is_known {
                return false;
            }
            self.add(now, listener, reports);
        }
        if reports(listener).is_some_and(|it| it.objects || it.has_warning || it.isolated.is_some())
        {
            self.listeners.entry(listener.clone()).and_modify(|it| *it = Link::HasHeardItsPlant);
        }
        let link = self.isolation_report.as_mut().and_then(|it| it.links.get_mut(listener));
        if let Some((link, hearing)) = link.zip(reports(listener)) {
            *link = link.follow(now, hearing);
        }
        is_new
    }

    /// A bridge's line for this turbine takes the place of its line for any turbine, and inherits a gap in that.
    fn add(&mut self, now: Duration, listener: &Listener, reports: &impl Reports) {
        let any = Listener { bridge: listener.bridge.clone(), turbine: ANY_TURBINE.into() };
        self.listeners.remove(&any);
        self.listeners.insert(listener.clone(), Link::Broken);
        if let Some(CoveredReport { links, .. }) = &mut self.isolation_report {
            let holds = |link: Link| reports(&any).and_then(|it| link.vouch(it)).is_some();
            let link = match links.remove(&any).is_none_or(holds) {
                true => Link::Awaited(now + REPORT_COUNTS_FOR),
                false => Link::Broken,
            };
            links.insert(listener.clone(), link);
        }
        if self.listeners.len() > NAMED_LISTENERS_MAX {
            self.misses_a_bridge |= self.listeners.keys().any(|it| reports(it).is_none());
            self.listeners.retain(|it, _| reports(it).is_some());
            self.isolation_report
                .iter_mut()
                .for_each(|it| it.links.retain(|it, _| reports(it).is_some()));
        }
    }

    /// A person has made sure of the turbine, so no earlier gap matters. A bridge that reports and is not
    /// listening would miss the plant's next `false`, so its link is broken from the start.
    ///
    /// If `ledger_guards_plant`, the ledger says whether the turbine has a plant, and every reader goes by that.
    pub fn said_by_hand(
        &self,
        lockout: Hash,
        ledger_guards_plant: bool,
        reports: &impl Reports,
    ) -> Coverage {
        let may_retire_any = ledger_guards_plant || !self.confirming(lockout, reports).is_empty();
        let mut listeners = self.listeners.clone();
        listeners.retain(|it, past| {
            reports(it).is_some() || *past == Link::HasHeardItsPlant && !may_retire_any
        });
        let link = |it: &Listener| (it.clone(), reports(it).map_or(Link::Broken, Link::to));
        let links = Links::from_iter(listeners.keys().map(link));
        Coverage {
            listeners,
            isolation_report: Some(CoveredReport { lockout, links }),
            ..Coverage::default()
        }
    }

    /// The plant has said "isolated" through this connection.
    pub fn said_by_plant(
        &self,
        lockout: Hash,
        (listener, connection): (&Listener, u32),
        reports: &impl Reports,
    ) -> Coverage {
        let mut next = self.clone();
        next.ended.take_if(|it| *it == Ended::Retracted);
        next.listeners.retain(|it, _| {
            it == listener
                || it.bridge != listener.bridge
                || it.turbine != ANY_TURBINE && reports(it).is_some()
        });
        let afresh = |it: &Listener| match reports(it)
            .filter(|it| !it.objects)
            .and_then(Hearing::heard_through)
        {
            Some(connection) => Link::Through(connection),
            None => {
                let isolation_report = self
                    .isolation_report
                    .as_ref()
                    .filter(|isolation_report| isolation_report.lockout == lockout);
                isolation_report
                    .and_then(|isolation_report| isolation_report.links.get(it).copied())
                    .unwrap_or(Link::Broken)
            }
        };
        let mut links = Links::from_iter(next.listeners().map(|it| (it.clone(), afresh(it))));
        links.insert(listener.clone(), Link::Through(connection));
        Coverage { isolation_report: Some(CoveredReport { lockout, links }), ..next }
    }

    /// For the coverage record of an isolation report that is still pending when an earlier report
    /// is granted. What that report has answered must not come back with this one. Both coverage
    /// records have taken the same news since they were opened.
    pub fn follow_on_from(&mut self, granted: &Coverage) {
        if !granted.misses_a_bridge {
            let is_kept = |it: &Listener| granted.listeners.contains_key(it);
            self.listeners.retain(|it, _| is_kept(it));
            self.isolation_report.iter_mut().for_each(|it| it.links.retain(|it, _| is_kept(it)));
            self.misses_a_bridge = false;
        }
        self.ended.take_if(|it| matches!(it, Ended::Lost(_)) && !granted.is_lost());
    }

    /// The listeners whose plants are saying "isolated" for this lockout now, and through which connections.
    pub fn confirming(&self, lockout: Hash, reports: &impl Reports) -> Vec<(Listener, u32)> {
        let confirms = |it: &Listener| {
            let hearing = reports(it).filter(|it| it.isolated == Some(lockout))?;
            Some((it.clone(), hearing.heard_through()?))
        };
        self.naming().filter_map(confirms).collect()
    }

    /// Takes the isolation report of each plant that is [confirming](Coverage::confirming) this
    /// lockout.
    pub fn renew(&mut self, lockout: Hash, reports: &impl Reports) {
        if self.ended.is_none() {
            for (listener, connection) in self.confirming(lockout, reports) {
                *self = self.said_by_plant(lockout, (&listener, connection), reports);
            }
        }
    }

    /// Takes the turbine's lockout in a ledger that is current. A lost disk counts against that lockout alone,
    /// since each later lockout needs an isolation report of its own.
    pub fn review(&mut self, live: Option<Hash>) {
        if let Some(Ended::Lost(under)) = self.ended {
            let under = live.filter(|_| under.is_none_or(|it| live == Some(it)));
            self.ended = under.map(|it| Ended::Lost(Some(it)));
        }
    }

    /// For a coverage record that is read from the log. Uptimes of an earlier start mean nothing.
    pub fn restarted(mut self) -> Coverage {
        if self.ended.take_if(|it| *it < Ended::Retracted).is_some() {
            self.isolation_report = None;
        }
        let links = self.isolation_report.iter_mut().flat_map(|it| it.links.values_mut());
        links.filter(|it| matches!(it, Link::Awaited(_))).for_each(|it| *it = Link::Broken);
        self
    }

    pub fn is_lost(&self) -> bool {
        matches!(self.ended, Some(Ended::Lost(_)))
    }

    /// Whether its report was given beside a plant that a bridge knows of, and does not hear.
    pub fn has_a_quiet_plant(&self) -> bool {
        let mut links = self.isolation_report.iter().flat_map(|it| &it.links);
        links.any(|(it, link)| it.turbine != ANY_TURBINE && matches!(link, Link::Quiet(_)))
    }

    pub fn has_a_report(&self) -> bool {
        self.isolation_report.is_some()
    }

    pub fn listeners(&self) -> impl Iterator<Item = &Listener> {
        self.listeners.keys()
    }

    /// The listeners that know the turbine by name.
    pub fn naming(&self) -> impl Iterator<Item = &Listener> {
        self.listeners().filter(|it| it.turbine != ANY_TURBINE)
    }

    pub fn is_reported(&self, reports: &impl Reports) -> bool {
        self.naming().any(|it| reports(it).is_some())
    }
}
