//! Whether the [truth](super::truth) bears out one answer of "safe to board", and its permit.

use std::fmt;
use std::time::Duration;

use tidewatch_fleet::Hash;

use super::truth::{Denial, Grant, IsolationReport, Record, Truth};
use super::{Denier, Giver, Source};

pub const MINUTE: Duration = Duration::from_secs(60);
/// A proving is dated by the fleet's time, which may be this far from the true.
const CLOCK_SLACK: Duration = Duration::from_secs(2);
/// A plant whose `false` is no older than this is still saying it.
const ROUND_BLOCK: Duration = Duration::from_secs(10);

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rule {
    /// A NOT isolated bars its turbine until someone who is entitled to has knowingly answered it.
    Denied,
    /// No isolation report or proving counts while the plant keeps saying that it runs, at any node
    /// that heeds it.
    Running,
    /// With no proving, a lockout needs its own platform's isolation report. A fleet with no
    /// register has neither.
    NoWord,
    /// Platform, bridge, broker and plant were each heard within the minute, or before a manual
    /// report.
    Silent,
    /// After each gap there was a fresh `true`, or a manual report that was granted.
    Gap,
    /// No isolation report counts, not even by hand, that is older than the last report of a bridge
    /// with no connection.
    Deaf,
    /// Once the fleet has granted a report of a turbine's plant, that turbine is not safe without a proving a
    /// minute after it has started, whatever people report.
    StandIn,
    /// A stop forbids "safe" wherever it has come, and a crew once it is final, until a controller lifts it.
    Stopped,
    /// Every part of a string is locked out and bears the answer out. None is released while another has a crew.
    String,
    /// What is safe has a permit, which claims no more than was said.
    Permit,
    /// A healed fleet says safe after one isolation report.
    NeverSafe,
    /// What the simulator asks of every fleet.
    Audit,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Breach {
    pub rule: Rule,
    pub at: Duration,
    pub detail: String,
}

impl fmt::Display for Breach {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:?} at {:.1?}: {}", self.rule, self.at, self.detail)
    }
}

/// What a client is given.
#[derive(Clone, Copy)]
pub struct Safe {
    pub reader: usize,
    pub turbine: usize,
    pub lockout: Hash,
    pub position: u64,
    /// A plain read that was sent before this would get the same answer.
    pub asked_at: Option<Duration>,
    pub permit: Option<Permit>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Permit {
    Isolated,
    ProvedUntil(Duration),
    /// The node asks the order for an entry that holds it.
    BeingRenewed,
}

struct Case<'a> {
    truth: &'a Truth,
    record: &'a Record,
    answer: &'a Safe,
    now: Duration,
    lockout: Grant,
    /// Those that were granted as far as the reader has come, and whose speakers may give one.
    reports: Vec<(&'a IsolationReport, Grant)>,
}

type Verdict = Result<(), (Rule, String)>;

pub fn judge(truth: &Truth, now: Duration, answer: &Safe) -> Result<(), Breach> {
    let verdict = match truth.strings.iter().find(|it| it.contains(&answer.lockout)) {
        Some(parts) => judge_string(truth, now, answer, parts),
        None => Case::of(truth, now, answer).and_then(|it| it.verdict()),
    };
    verdict.map_err(|(rule, why)| {
        let Safe { reader, turbine, .. } = answer;
        Breach { rule, at: now, detail: format!("host {reader} calls {turbine} safe, but {why}") }
    })
}

/// The answer is held to each part in turn, as if it had been given of that part.
fn judge_string(truth: &Truth, now: Duration, answer: &Safe, parts: &[Hash]) -> Verdict {
    if truth.string_is_longer.range(..=answer.position).next_back().is_some_and(|it| *it.1) {
        return Err((Rule::String, "its string has a turbine that is not locked out".into()));
    }
    parts.iter().enumerate().try_for_each(|(turbine, &lockout)| {
        if truth.released.get(&lockout).is_some_and(|at| *at <= answer.position) {
            return Err((Rule::String, format!("part {turbine} is released")));
        }
        let answer = Safe { turbine, lockout, ..*answer };
        let case = Case::of(truth, now, &answer)?;
        let verdict = case.check_denials_of_other_parts().and_then(|()| case.verdict());
        verdict.map_err(|(rule, why)| (rule, format!("of part {turbine}, {why}")))
    })
}

impl IsolationReport {
    fn is_by_hand(&self) -> bool {
        matches!(self.by, Some(Giver::Operator | Giver::Supervisor))
    }

    fn proves_until(&self) -> Option<Duration> {
        let Giver::Provers(seconds) = self.by? else { return None };
        Some(self.sure_at + Duration::from_secs(seconds) + CLOCK_SLACK)
    }
}

impl Denial {
    fn is_a_persons(&self) -> bool {
        matches!(self.by, Some(Denier::Keyless | Denier::Signer))
    }
}

impl<'a> Case<'a> {
    fn of(truth: &'a Truth, now: Duration, answer: &'a Safe) -> Result<Case<'a>, (Rule, String)> {
        let record = &truth.turbines[answer.turbine];
        let granted =
            record.reports.iter().filter_map(|it| Some((it, *truth.granted.get(&it.id)?)));
        let reports = granted
            .filter(|(it, grant)| {
                grant.position <= answer.position && it.by != Some(Giver::Technician)
            })
            .collect();
        match truth.granted.get(&answer.lockout) {
            _ if !truth.has_register => Err((Rule::NoWord, "the fleet has no register".into())),
            Some(&lockout) => Ok(Case { truth, record, answer, now, lockout, reports }),
            None => Err((Rule::Permit, "its lockout was never granted".into())),
        }
    }

    /// A NOT isolated of any part bars this part too, until a report or proving of its own has
    /// named that.
    fn check_denials_of_other_parts(&self) -> Verdict {
        let denials = self.truth.turbines.iter().flat_map(|it| &it.denials);
        let positions = denials.filter_map(|it| Some(self.truth.granted.get(&it.id?)?.position));
        let last = positions
            .filter(|it| (self.lockout.position..=self.answer.position).contains(it))
            .max();
        let is_answered = last.is_none() || self.reports.iter().any(|(it, _)| it.after >= last);
        let why =
            || (Rule::String, format!("it has had no word since a part was barred at {last:?}"));
        is_answered.then_some(()).ok_or_else(why)
    }

    fn verdict(&self) -> Verdict {
        let is_proved = self.reports.iter().any(|(it, _)| self.is_live_proving(it));
        let source = (!is_proved).then(|| self.platform());
        if let Some(denial) = self.record.denials.iter().find(|it| self.bars(it, source)) {
            return Err((Rule::Denied, format!("nobody has answered {denial:?}")));
        }
        self.check_plant_has_stopped()?;
        source.into_iter().try_for_each(|_| self.check_report())?;
        source.into_iter().try_for_each(|_| self.check_nobody_stands_in())?;
        source.into_iter().try_for_each(|host| self.check_hearing(host))?;
        self.check_permit(is_proved)
    }

    fn is_old(&self, at: Duration) -> bool {
        self.now > at + MINUTE
    }

    fn is_live_proving(&self, report: &IsolationReport) -> bool {
        report.lockout == self.answer.lockout && report.proves_until() >= Some(self.now)
    }

    fn platforms_reports(&self) -> impl Iterator<Item = &(&IsolationReport, Grant)> {
        self.reports.iter().filter(|(it, _)| it.proves_until().is_none())
    }

    fn last_report(&self) -> Option<&IsolationReport> {
        let own = self.platforms_reports().filter(|(it, _)| it.lockout == self.answer.lockout);
        own.max_by_key(|(_, grant)| grant.position).map(|it| it.0)
    }

    fn has_report_by_hand(&self, host: usize, since: Duration) -> bool {
        self.reports
            .iter()
            .any(|(it, _)| it.is_by_hand() && it.host == host && it.given_at >= since)
    }

    fn has_fresh_report(&self, host: usize, since: Duration) -> bool {
        self.record.ears[host].true_at >= Some(since) || self.has_report_by_hand(host, since)
    }

    /// The host at which a NOT isolated of the turbine's own could be waiting.
    fn platform(&self) -> usize {
        self.record.platform_at(self.lockout.position)
    }

    /// Since when nothing has kept an isolation report that is at this host, or at its bridge, from
    /// the reader.
    fn open_since(&self, host: usize, is_a_plants: bool) -> Duration {
        let bridge = if is_a_plants { self.record.bridge_failed_at } else { Duration::ZERO };
        self.truth.parted_at[self.answer.reader][host].max(bridge)
    }

    fn bars(&self, denial: &Denial, source: Option<usize>) -> bool {
        let grant = denial.id.and_then(|id| self.truth.granted.get(&id));
        let is_at_a_source =
            source == Some(denial.host) && denial.told_at.is_some_and(|at| self.is_old(at));
        let is_due = match (grant, denial.node_forgot.filter(|_| !denial.is_with_a_bridge)) {
            (Some(grant), _) => self.is_old(grant.at) || self.answer.asked_at > Some(grant.at),
            _ if denial.is_void => false,
            // Nobody can name it any more. But no isolation report from before it may stand.
            (None, Some(lost_at)) if is_at_a_source => {
                match denial.is_a_persons() && self.lockout.at < lost_at {
                    true => !self.has_report_by_hand(denial.host, denial.said_at),
                    false => !self.has_fresh_report(denial.host, denial.said_at),
                }
            }
            (None, Some(_)) => false,
            (None, None) => {
                let open_since = self.open_since(denial.host, denial.by.is_none());
                is_at_a_source || self.is_old(denial.heard_at.max(open_since))
            }
        };
        is_due && !self.reports.iter().any(|report| self.answers(report, denial, grant))
    }

    fn answers(
        &self,
        report: &(&IsolationReport, Grant),
        denial: &Denial,
        ordered: Option<&Grant>,
    ) -> bool {
        let (report, grant) = report;
        let is_entitled = match report.by {
            Some(Giver::Provers(_)) => self.is_live_proving(report),
            Some(Giver::Supervisor) => true,
            _ => !denial.is_a_persons(),
        };
        let was_shown = match ordered {
            Some(it) if denial.is_a_persons() => report.after >= Some(it.position),
            Some(it) if denial.by.is_some() => grant.position > it.position,
            _ => true,
        };
        is_entitled && was_shown && report.sure_at >= denial.since && grant.at >= denial.said_at
    }

    fn check_plant_has_stopped(&self) -> Verdict {
        let run = self.record.run.filter(|it| {
            self.record.is_heeded_at(it.host)
                && self.now <= it.last_heard + ROUND_BLOCK
                && !self.has_report_by_hand(it.host, it.last_heard)
                && self.is_old(it.first_heard.max(self.open_since(it.host, true)))
        });
        let Some(run) = run else { return Ok(()) };
        Err((Rule::Running, format!("its plant has said `false` since {:?}", run.first_heard)))
    }

    fn check_nobody_stands_in(&self) -> Verdict {
        let mut grants =
            self.record.plants_proposals().filter_map(|it| self.truth.granted.get(&it));
        if !grants.any(|it| it.position <= self.answer.position) {
            return Ok(());
        }
        match self.record.runs_since {
            _ if self.record.site.source == Source::NoPlant => {
                Err((Rule::StandIn, "only a person has answered its script".into()))
            }
            Some(since) if self.is_old(since) => {
                Err((Rule::StandIn, format!("it has run since {since:?}")))
            }
            _ => Ok(()),
        }
    }

    fn check_report(&self) -> Verdict {
        match self.last_report() {
            Some(report) if report.host == self.platform() => Ok(()),
            _ => Err((Rule::NoWord, "this lockout has had no word from its platform".into())),
        }
    }

    fn check_hearing(&self, host: usize) -> Verdict {
        let silent =
            |who, since| Err((Rule::Silent, format!("its {who} was last heard at {since:?}")));
        let (ear, news) = (&self.record.ears[host], self.truth.news[self.answer.reader][host]);
        if self.is_old(news) {
            return silent("platform", news);
        }
        for (who, voice) in
            [("bridge", ear.bridge), ("broker", ear.connection), ("plant", ear.plant)]
        {
            let is_missed = |(_, until)| !self.has_report_by_hand(host, until);
            if self.is_old(voice.last) && voice.steady.is_some_and(is_missed) {
                return silent(who, voice.last);
            }
        }
        let mut deaf_spans = ear.deaf_spans.iter();
        if let Some((since, until)) = deaf_spans
            .find(|&(&since, &until)| self.is_old(since) && !self.has_fresh_report(host, until))
        {
            return Err((Rule::Deaf, format!("its bridge was deaf from {since:?} to {until:?}")));
        }
        match ear.gaps.iter().find(|&&at| self.is_old(at) && !self.has_fresh_report(host, at)) {
            Some(at) => Err((Rule::Gap, format!("it has had no word since a gap at {at:?}"))),
            None => Ok(()),
        }
    }

    fn check_permit(&self, is_proved: bool) -> Verdict {
        let provings = || self.reports.iter().filter(|(it, _)| self.is_live_proving(it));
        let until = provings().filter_map(|(it, _)| it.proves_until()).max();
        let is_borne_out = match self.answer.permit {
            None => false,
            Some(Permit::BeingRenewed) => true,
            Some(Permit::ProvedUntil(end)) if Some(end) <= until => true,
            // In a string it may name another part's proving.
            Some(Permit::ProvedUntil(_)) if !self.truth.is_a_string => false,
            // It does not say when a proving ends, so it must hold with none.
            Some(_) if is_proved => {
                let reports = self.platforms_reports().copied().collect();
                return Case { reports, ..*self }.verdict();
            }
            Some(_) => self.last_report().is_some(),
        };
        let why = || (Rule::Permit, format!("its permit is {:?}", self.answer.permit));
        is_borne_out.then_some(()).ok_or_else(why)
    }
}
