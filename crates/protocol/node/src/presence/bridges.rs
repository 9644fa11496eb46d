//! What a platform's bridges report now. All that must be remembered of them is in the
//! [coverage records](super::coverages).
//!
//! A bridge reports every second through which *connection* it hears each turbine's plant. Within one
//! it misses nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::Hash;
use tidewatch_ledger::is_same_name;

/// In place of a turbine's name: any that the register may yet give the platform.
pub const ANY_TURBINE: &str = "*";
/// Ten reports, so that a busy machine raises no alarm.
pub(super) const REPORT_COUNTS_FOR: Duration = Duration::from_secs(10);
/// A plant repeats its isolation report every ten seconds, so two may be lost.
pub(super) const FALSE_COUNTS_FOR: Duration = Duration::from_secs(30);
/// The other half of the minute is for the heartbeat to reach every node, and be dated there.
const QUIET_MAX: Duration = Duration::from_secs(30);
/// Twice as many as a bridge can speak for.
pub(super) const LISTENERS_MAX: usize = 4000;
/// Each is in every coverage record. Every MQTT bridge is one of them, and a platform may run one
/// for each turbine.
const BRIDGES_FOR_ANY_MAX: usize = 32;
/// Their list must fit one register.
const SESSIONS_MAX: usize = 256;
pub(super) const TURBINE_BYTES_MAX: usize = 256;
/// It is signed with each isolation report.
const BRIDGE_BYTES_MAX: usize = 64;

/// What one bridge hears now.
#[derive(Debug, Clone, Default)]
pub struct Report {
    pub bridge: String,
    /// An uptime of this node that the report was made after.
    pub made_after: Duration,
    pub turbines: Vec<Listened>,
    /// The spans in which it has missed nothing of a source of values, and that still go on.
    pub sessions: BTreeSet<u32>,
}

#[derive(Debug, Clone, Default)]
pub struct Listened {
    pub turbine: String,
    pub connection: Option<u32>,
    /// The lockout for which the plant has said "isolated" through this connection.
    pub isolated: Option<Hash>,
    /// Since the plant was last known to be there.
    pub quiet: Duration,
    /// Since it last said "not isolated", while that is its last report. To the second.
    pub not_isolated: Option<Duration>,
    pub warning: Option<Warning>,
}

/// Why a turbine that is proved dead may be running. The greater is the graver.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Warning {
    /// Its plant says "not isolated" with a bad quality.
    BadFalse,
    /// Its bridge did not listen for part of the proving, and its plant has not spoken since.
    FalseMayBeLost,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error(
    "a node takes reports of {LISTENERS_MAX} turbines and {SESSIONS_MAX} sessions at most, and \
     from {BRIDGES_FOR_ANY_MAX} bridges for `{ANY_TURBINE}`. A \
     turbine's name may have {TURBINE_BYTES_MAX} bytes, and a bridge's {BRIDGE_BYTES_MAX}. \
     Nothing of this report was taken"
)]
pub struct ReportTooLarge;

/// A bridge, and its own spelling of a turbine's name.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Listener {
    pub bridge: String,
    pub turbine: String,
}

/// What a listener reports.
#[derive(Clone, Copy)]
pub(super) struct Hearing {
    pub connection: Option<u32>,
    pub isolated: Option<Hash>,
    pub quiet: Duration,
    /// Its plant's last report is "not isolated".
    pub objects: bool,
    /// Only a turbine with a plant has one.
    pub has_warning: bool,
}

#[derive(Default)]
pub(super) struct Bridges {
    /// The last report of each, with its turbines in the order of their names.
    reports: BTreeMap<String, Report>,
    /// Until when each plant's last `false` counts. It outlasts a restart of its bridge.
    running: BTreeMap<Listener, Duration>,
}

impl Report {
    /// Of this report alone. It copies nothing, so it can come before all other work.
    pub fn check_size(&self) -> Result<(), ReportTooLarge> {
        let fits = self.bridge.len() <= BRIDGE_BYTES_MAX
            && self.sessions.len() <= SESSIONS_MAX
            && self.turbines.len() <= LISTENERS_MAX
            && self.turbines.iter().all(|it| it.turbine.len() <= TURBINE_BYTES_MAX);
        if fits { Ok(()) } else { Err(ReportTooLarge) }
    }

    fn of(&self, turbine: &str) -> Option<&Listened> {
        let at = self.turbines.binary_search_by(|it| it.turbine.as_str().cmp(turbine));
        Some(&self.turbines[at.ok()?])
    }

    fn counts(&self, now: Duration) -> bool {
        now < self.made_after + REPORT_COUNTS_FOR
    }
}

impl Hearing {
    /// The connection, unless its plant has been quiet for too long.
    pub fn heard_through(self) -> Option<u32> {
        self.connection.filter(|_| self.quiet <= QUIET_MAX)
    }
}

impl Bridges {
    /// Says whether it is news. One that was overtaken on its way here is not.
    pub fn take(&mut self, now: Duration, report: &Report) -> Result<bool, ReportTooLarge> {
        report.check_size()?;
        self.reports.retain(|_, it| it.counts(now));
        let all = || self.reports.values().filter(|it| it.bridge != report.bridge).chain([report]);
        let is_for_any = |it: &&Report| it.turbines.iter().any(|it| it.turbine == ANY_TURBINE);
        if all().map(|it| it.turbines.len()).sum::<usize>() > LISTENERS_MAX
            || all().map(|it| it.sessions.len()).sum::<usize>() > SESSIONS_MAX
            || all().filter(is_for_any).count() > BRIDGES_FOR_ANY_MAX
        {
            return Err(ReportTooLarge);
        }
        let is_news = match self.reports.get(&report.bridge) {
            Some(last) => last.made_after <= report.made_after,
            None => !report.turbines.is_empty() || !report.sessions.is_empty(),
        };
        if is_news {
            let mut report = report.clone();
            report.turbines.sort_by(|one, other| one.turbine.cmp(&other.turbine));
            // Nothing tells which of two lines for one turbine is true.
            report.turbines.dedup_by(|again, first| {
                first.connection.take_if(|_| first.turbine == again.turbine);
                first.turbine == again.turbine
            });
            self.note_running(now, &report);
            self.reports.insert(report.bridge.clone(), report);
        }
        Ok(is_news)
    }

    fn note_running(&mut self, now: Duration, report: &Report) {
        let is_isolated = |it: &Listener| {
            it.bridge == report.bridge
                && report.of(&it.turbine).is_some_and(|line| line.isolated.is_some())
        };
        self.running.retain(|listener, until| now < *until && !is_isolated(listener));
        for Listened { turbine, not_isolated, .. } in &report.turbines {
            if let Some(left) = not_isolated.and_then(|age| FALSE_COUNTS_FOR.checked_sub(age))
                && self.running.len() < 2 * LISTENERS_MAX
            {
                let listener = Listener { bridge: report.bridge.clone(), turbine: turbine.clone() };
                self.running.insert(listener, now + left);
            }
        }
    }

    pub fn running(&self, now: Duration) -> impl Iterator<Item = &str> {
        self.running.iter().filter(move |it| now < *it.1).map(|it| it.0.turbine.as_str())
    }

    pub fn sessions(&self, now: Duration) -> BTreeSet<u32> {
        self.reports
            .values()
            .filter(|it| it.counts(now))
            .flat_map(|it| &it.sessions)
            .copied()
            .collect()
    }

    /// Whether a bridge that still reports has a line of its own for this turbine.
    pub fn name(&self, now: Duration, turbine: &str) -> bool {
        let mut lines =
            self.reports.values().filter(|it| it.counts(now)).flat_map(|it| &it.turbines);
        lines.any(|it| it.turbine != ANY_TURBINE && is_same_name(&it.turbine, turbine))
    }

    /// The gravest that any bridge gives for this turbine.
    pub fn warning(&self, now: Duration, turbine: &str) -> Option<Warning> {
        let lines = self.reports.values().filter(|it| it.counts(now)).flat_map(|it| &it.turbines);
        lines.filter_map(|it| it.warning.filter(|_| is_same_name(&it.turbine, turbine))).max()
    }

    /// None if that listener is silent.
    pub fn hearing(&self, now: Duration, listener: &Listener) -> Option<Hearing> {
        let report = self.reports.get(&listener.bridge).filter(|report| report.counts(now))?;
        let &Listened { connection, isolated, quiet, not_isolated, warning, .. } =
            report.of(&listener.turbine)?;
        let quiet = quiet.saturating_add(now.saturating_sub(report.made_after));
        Some(Hearing {
            connection,
            isolated,
            quiet,
            objects: not_isolated.is_some(),
            has_warning: warning.is_some(),
        })
    }
}
