//! A record boiled down: the verdicts, and figures for each phase and over time.
//!
//! Every wait runs from the scheduled send. One that never ended is a miss, and counts as lasting
//! until its client gave up: for a proposal, at the end of the run.

mod absence;
mod cost;
mod page;
mod table;
mod waits;

use std::ops::Range;

use absence::AbsenceFigures;
use cost::{Cost, VesselCost};
use serde::Serialize;
use waits::{Spread, Waits};

use crate::Seconds;
use crate::check::goals::{self, Score};
use crate::check::{self, Verdict};
use crate::gateway::Gateway;
use crate::lag::Lag;
use crate::net::{EmulatorTally, LATE, Profile};
use crate::record::{Fate, Record};
use crate::timeline::Timeline;
use crate::traffic::{self, Kbit};

const EMULATOR_LAG_P99_MAX_MS: f64 = LATE.as_millis() as f64;
/// Small beside the seconds that are being measured.
const CLIENT_LAG_P99_MAX_MS: f64 = 100.0;
const POINTS_MAX: f64 = 60.0;

#[derive(Serialize)]
pub struct Report {
    scenario: String,
    nodes: usize,
    link: Profile,
    gateway: Gateway,
    seed: u64,
    has_farms: bool,
    /// Why the figures cannot be trusted, if they cannot.
    pub invalid: Vec<String>,
    verdicts: Vec<Verdict>,
    goals: Vec<Score>,
    founding_s: Option<Seconds>,
    settling_s: Option<Seconds>,
    aftermath: Option<AbsenceFigures>,
    /// Out and in.
    worst_half_minute_kbit: [Option<Kbit>; 2],
    whole_run: Figures,
    phases: Vec<Figures>,
    over_time: Vec<Figures>,
    faults: Vec<(Seconds, String)>,
    emulators: Vec<EmulatorTally>,
    load_lag: Lag,
    watch_lag: Lag,
}

/// Of what was scheduled during one stretch of time.
#[derive(Serialize)]
struct Figures {
    name: String,
    during: Range<Seconds>,
    /// To final or refused, at a proposer that was connected and caught up.
    at_proposer: Spread,
    /// The same proposals, at each other such node.
    at_others: Spread,
    /// The same proposals, at the last such node to show each.
    everywhere: Spread,
    /// Those `at_others` where neither node had ever been away.
    at_stayers: Spread,
    /// Proposals at nodes that were cut off, catching up, or taken away soon after.
    while_away: Spread,
    /// Turned away with a 409, and in none of the above.
    quick_refusals: usize,
    /// Of lockouts, at a node that was connected and caught up.
    plain_read: Spread,
    /// From a crew's first request to its permit, at a vessel that was connected and caught up.
    whole_wait: Spread,
    /// From saying NOT isolated until no connected node says safe.
    not_isolated: Spread,
    /// From sending an update until it shows on another connected node.
    update_age: Spread,
    update_save: Spread,
    updates_saved_per_s: f64,
    updates_not_saved: usize,
    /// From a node's return until it is live at the fleet's order.
    rejoin: Spread,
    /// From the first node's showing an entry until each follower does.
    following: Spread,
    /// Followers' own proposals, which also count as made while away.
    at_follower: Spread,
    /// From a provable lie until each honest node has ordered the liar's expulsion.
    expulsion: Spread,
    cost: Cost,
    vessel: VesselCost,
}

impl Report {
    pub fn of(record: &Record) -> Self {
        let timeline = Timeline::of(record);
        let (waits, half_minutes) = (Waits::of(&timeline), traffic::half_minutes(record));
        let figures = |name: &str, during| Figures::of(record, &waits, name, during);
        let end = record.phases.last().map_or(0.0, |phase| phase.to);
        let step = (end / POINTS_MAX / 4.0).ceil() * 4.0;
        let starts = (0..).map(|point| f64::from(point) * step).take_while(|&from| from < end);
        Self {
            scenario: record.scenario.clone(),
            nodes: record.names.len(),
            link: record.link,
            gateway: record.gateway,
            seed: record.seed,
            has_farms: record.farms.is_some(),
            invalid: invalid(record),
            verdicts: check::verdicts(&timeline),
            goals: goals::scores(&timeline),
            founding_s: record.founding,
            settling_s: record.closing.settled_in,
            aftermath: AbsenceFigures::of(&timeline, &waits),
            worst_half_minute_kbit: [
                traffic::worst(half_minutes.iter().map(|it| it.kbit_out)),
                traffic::worst(half_minutes.iter().map(|it| it.kbit_in)),
            ],
            whole_run: figures("all", 0.0..end),
            phases: record.phases.iter().map(|p| figures(&p.name, p.from..p.to)).collect(),
            over_time: starts.map(|from| figures("", from..end.min(from + step))).collect(),
            faults: record.changes.iter().map(|c| (c.begun, c.fault.to_string())).collect(),
            emulators: record.machines.iter().map(|machine| machine.emulator.clone()).collect(),
            load_lag: record.load_lag,
            watch_lag: record.watch_lag,
        }
    }

    pub fn promises_held(&self) -> bool {
        self.verdicts.iter().all(|verdict| verdict.broken == 0)
    }
}

impl Figures {
    fn of(record: &Record, waits: &Waits, name: &str, during: Range<Seconds>) -> Self {
        let proposals = record.proposals.iter().filter(|p| during.contains(&p.scheduled));
        let (mut saved, mut not_saved) = (0, 0);
        for batch in record.batches.iter().filter(|batch| during.contains(&batch.scheduled)) {
            let tally =
                if matches!(batch.fate, Fate::Saved(_)) { &mut saved } else { &mut not_saved };
            *tally += batch.updates.len();
        }
        Self {
            name: name.into(),
            plain_read: Spread::of(&waits.plain_read, &during),
            whole_wait: Spread::of(&waits.whole_wait, &during),
            not_isolated: Spread::of(&waits.not_isolated, &during),
            at_proposer: Spread::of(&waits.at_proposer, &during),
            at_others: Spread::of(&waits.at_others, &during),
            everywhere: Spread::of(&waits.everywhere, &during),
            at_stayers: Spread::of(&waits.at_stayers, &during),
            while_away: Spread::of(&waits.while_away, &during),
            quick_refusals: proposals.filter(|proposal| proposal.conflicted()).count(),
            update_age: Spread::of(&waits.update_age, &during),
            update_save: Spread::of(&waits.update_save, &during),
            updates_saved_per_s: saved as f64 / (during.end - during.start),
            updates_not_saved: not_saved,
            rejoin: Spread::of(&waits.rejoin, &during),
            following: Spread::of(&waits.following, &during),
            at_follower: Spread::of(&waits.at_follower, &during),
            expulsion: Spread::of(&waits.expulsion, &during),
            cost: Cost::of(record, &during, |_| true),
            vessel: VesselCost::of(record, &during),
            during,
        }
    }
}

fn invalid(record: &Record) -> Vec<String> {
    let mut emulators = record.machines.iter().map(|machine| &machine.emulator);
    let lags = (emulators.clone().map(|tally| ("emulator", tally.lag, EMULATOR_LAG_P99_MAX_MS)))
        .chain([("load", record.load_lag, CLIENT_LAG_P99_MAX_MS)])
        .chain([("watchers", record.watch_lag, CLIENT_LAG_P99_MAX_MS)]);
    let mut reasons: Vec<_> = lags
        .filter(|(_, lag, limit)| lag.p99_ms > *limit)
        .map(|(who, lag, limit)| {
            format!("the {who} lagged {:.0} ms at p99, over {limit}", lag.p99_ms)
        })
        .collect();
    if emulators.any(|tally| tally.overflows > 0) {
        reasons.push("the kernel dropped packets that the emulator did not read in time".into());
    }
    let unheard = record.unheard_hosts.iter();
    reasons
        .extend(unheard.map(|host| format!("the host {host} did not report its lag or crashes")));
    reasons
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::tests::good_record;
    use crate::meter::{Meter, Usage};
    use crate::net::Traffic;
    use crate::record::Machine;

    #[test]
    fn waits_are_told_apart_by_where_their_nodes_stood() {
        let report = Report::of(&good_record());
        let all = &report.whole_run;
        assert_eq!((all.at_proposer.count, all.while_away.count, all.quick_refusals), (3, 1, 1));
        assert_eq!((all.at_proposer.worst, all.rejoin.worst), (Some(4.0), Some(10.0)));
        assert!(report.to_string().ends_with("p99 to final: 4.00 s\n"), "{report}");
        assert!(report.page().unwrap().contains("cut 1"));
    }

    #[test]
    fn a_proposal_is_everywhere_only_once_the_slowest_node_shows_it() {
        let mut record = good_record();
        let everywhere = |record: &Record| Report::of(record).whole_run.everywhere;
        assert_eq!((everywhere(&record).count, everywhere(&record).missed), (3, 0));
        record.readings.retain(|reading| reading.node != 2);
        assert_eq!((everywhere(&record).count, everywhere(&record).missed), (3, 3));
    }

    #[test]
    fn an_unanswered_proposal_is_a_miss_that_lasts_to_the_end() {
        let mut record = good_record();
        (record.proposals[0].answer, record.proposals[0].settled) = (None, None);
        let waits = Report::of(&record).whole_run.at_proposer;
        assert_eq!((waits.missed, waits.p99), (1, Some(record.ended - 1.0)));
    }

    #[test]
    fn a_vessels_month_counts_both_ways_and_no_platform() {
        let usage = |node, bytes| Usage {
            node,
            traffic: Traffic { bytes_out: bytes, bytes_in: 4 * bytes, ..Traffic::default() },
            ..Usage::default()
        };
        let meter = |at, bytes| Meter {
            at,
            nodes: vec![usage(0, 9 * bytes), usage(3, bytes)],
            ..Meter::default()
        };
        let machine =
            Machine { meters: vec![meter(0.0, 0), meter(2.0, 4_000)], ..Machine::default() };
        let record = Record { vessels: vec![3], machines: vec![machine], ..good_record() };
        assert_eq!(Report::of(&record).whole_run.vessel.gb_per_month, 25.92);
    }

    #[test]
    fn a_threads_cost_is_the_mean_nodes_and_a_restarted_node_is_left_out() {
        let usage = |node, cpu, totals: [u64; 4]| Usage {
            node,
            cpu,
            threads: [("voting".into(), totals.into())].into(),
            ..Usage::default()
        };
        let meter = |at, nodes| Meter { at, nodes, ..Meter::default() };
        let before = (0..3).map(|node| usage(node, 1.0, [10_000, 0, 20, 0])).collect();
        let after = vec![
            usage(0, 2.0, [70_000, 400_000, 120, 1]),
            usage(1, 2.0, [30_000, 0, 80, 0]),
            usage(2, 0.5, [900_000, 0, 999, 0]),
        ];
        let machine =
            Machine { meters: vec![meter(0.0, before), meter(2.0, after)], ..Machine::default() };
        let report = Report::of(&Record { machines: vec![machine], ..good_record() });
        assert!(report.to_string().contains(" 20.0/100/500/40\n"), "{report}");
    }

    #[test]
    fn a_run_in_which_the_lab_lagged_is_invalid() {
        let slow = Lag { p99_ms: 150.0, worst_ms: 150.0 };
        let reasons = |record| Report::of(&record).invalid.len();
        let with = |emulator| Record {
            machines: vec![Machine { emulator, meters: vec![] }],
            ..good_record()
        };
        assert_eq!(reasons(good_record()), 0);
        assert_eq!(
            reasons(Record { unheard_hosts: vec![[127, 0, 0, 1].into()], ..good_record() }),
            1
        );
        assert_eq!(reasons(Record { load_lag: slow, ..good_record() }), 1);
        assert_eq!(reasons(with(EmulatorTally { lag: slow, ..EmulatorTally::default() })), 1);
        assert_eq!(reasons(with(EmulatorTally { overflows: 1, ..EmulatorTally::default() })), 1);
    }
}
