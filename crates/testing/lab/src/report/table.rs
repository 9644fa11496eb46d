//! The report as text. Its last line is the headline figure.

use std::fmt::{self, Display, Formatter};

use super::cost::{MeanAndBusiest, ThreadCost};
use super::waits::Spread;
use super::{Figures, Report};
use crate::Seconds;

const EXAMPLE_CHARS_MAX: usize = 200;
/// A thread that runs for less of each second is left to `report.json`.
const THREAD_SHOWN_MS: f64 = 0.5;

type Column = (&'static str, fn(&Figures) -> String);

const WAITS: [Column; 10] = [
    ("made", |f| f.at_proposer.count.to_string()),
    ("miss", |f| f.at_proposer.missed.to_string()),
    ("409", |f| f.quick_refusals.to_string()),
    ("away", |f| f.while_away.count.to_string()),
    ("proposer", |f| spread(&f.at_proposer)),
    ("last node", |f| spread(&f.everywhere)),
    ("read", |f| spread(&f.plain_read)),
    ("update age", |f| spread(&f.update_age)),
    ("saved/s", |f| format!("{:.0}", f.updates_saved_per_s)),
    ("rejoin", |f| finishing(&f.rejoin)),
];

const COSTS: [Column; 10] = [
    ("kbit out", |f| among(f.cost.kbit_out, 0)),
    ("kbit in", |f| among(f.cost.kbit_in, 0)),
    ("pkt out", |f| among(f.cost.packets_out_per_s, 0)),
    ("peers", |f| among(f.cost.connections, 0)),
    ("bodies", |f| among(f.cost.bodies, 0)),
    ("cores", |f| among(f.cost.cores, 3)),
    ("MB", |f| among(f.cost.memory_mb, 0)),
    ("disk MB", |f| among(f.cost.disk_mb, 0)),
    ("kB/s", |f| among(f.cost.disk_written_kb_per_s, 0)),
    ("late %", |f| format!("{:.1}", f.cost.late_percent)),
];

const CREWS: [Column; 3] = [
    ("boardings", |f| f.whole_wait.count.to_string()),
    ("to a permit", |f| spread(&f.whole_wait)),
    ("NOT isolated", |f| spread(&f.not_isolated)),
];

const VESSEL: [Column; 3] = [
    ("GB a month", |f| format!("{:.0}", f.vessel.gb_per_month)),
    ("GB written a day", |f| format!("{:.1}", f.vessel.gb_written_per_day)),
    ("cores", |f| format!("{:.3}", f.vessel.cores)),
];

fn seconds(seconds: Option<Seconds>) -> String {
    seconds.map_or("-".into(), |seconds| format!("{seconds:.1}"))
}

/// A `+` says that some never ended, so that the figures are only lower bounds.
pub fn spread(spread: &Spread) -> String {
    let figures = [spread.p50, spread.p99, spread.worst].map(seconds).join("/");
    if spread.missed > 0 { figures + "+" } else { figures }
}

/// When half had finished, when nine in ten had, and when the last had.
fn finishing(spread: &Spread) -> String {
    match spread.count {
        0 => "-".into(),
        _ => [spread.p50, spread.p90, spread.worst].map(seconds).join("/"),
    }
}

fn thread(ThreadCost { run_ms, queued_ms, disk_ms, switches }: ThreadCost) -> String {
    format!("{run_ms:.1}/{queued_ms:.0}/{disk_ms:.0}/{switches:.0}")
}

fn among(among: MeanAndBusiest, decimals: usize) -> String {
    format!("{:.decimals$}/{:.decimals$}", among.mean, among.busiest)
}

impl Report {
    fn table(
        &self,
        f: &mut Formatter,
        corner: &str,
        columns: &[(&str, impl Fn(&Figures) -> String)],
    ) -> fmt::Result {
        let heading = [corner].into_iter().chain(columns.iter().map(|column| column.0));
        let mut rows = vec![heading.map(String::from).collect::<Vec<_>>()];
        for figures in &self.phases {
            let cells = columns.iter().map(|column| column.1(figures));
            rows.push([figures.name.clone()].into_iter().chain(cells).collect());
        }
        let width = |column: usize| rows.iter().map(|row| row[column].len()).max().unwrap_or(0);
        for row in &rows {
            write!(f, "{:<1$}", row[0], width(0))?;
            for (column, cell) in row.iter().enumerate().skip(1) {
                write!(f, "  {cell:>0$}", width(column))?;
            }
            writeln!(f)?;
        }
        Ok(())
    }

    fn threads(&self, f: &mut Formatter) -> fmt::Result {
        let mut threads = Vec::from_iter(&self.whole_run.cost.threads);
        threads.retain(|(_, cost)| cost.run_ms >= THREAD_SHOWN_MS);
        threads.sort_by(|a, b| b.1.run_ms.total_cmp(&a.1.run_ms));
        let columns = Vec::from_iter(threads.into_iter().map(|(name, _)| {
            let cell = |f: &Figures| f.cost.threads.get(name).copied().map_or("-".into(), thread);
            (name.as_str(), cell)
        }));
        match columns.is_empty() {
            true => Ok(()),
            false => self.table(f, "run/queued/disk ms/switches", &columns),
        }
    }

    fn lab(&self, f: &mut Formatter) -> fmt::Result {
        let cost = &self.whole_run.cost;
        let total = |count: fn(&_) -> u64| self.emulators.iter().map(count).sum::<u64>();
        let lag = self.emulators.iter().map(|tally| tally.lag.p99_ms).reduce(f64::max);
        writeln!(
            f,
            "lab {:.1} of {:.1} busy cores, {:.1} stolen; p99 lag ms: links {}, load {:.1}, watch {:.1}",
            cost.lab_cores,
            cost.machine_cores,
            cost.stolen_cores,
            seconds(lag),
            self.load_lag.p99_ms,
            self.watch_lag.p99_ms,
        )?;
        writeln!(
            f,
            "{} packets; dropped at full uplinks {}, downlinks {}, sockets {:.0}/s",
            total(|tally| tally.packets),
            total(|tally| tally.up_full),
            total(|tally| tally.down_full),
            cost.socket_drops_per_s,
        )
    }
}

impl Display for Report {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let all = &self.whole_run;
        let broken: Vec<_> = self.verdicts.iter().filter(|verdict| verdict.broken > 0).collect();
        for verdict in &broken {
            let example: String = verdict.examples[0].chars().take(EXAMPLE_CHARS_MAX).collect();
            writeln!(f, "{}: {example}", verdict.promise)?;
        }
        writeln!(
            f,
            "{}: {} nodes, {:?}{}, seed {}; live in {} s, settled in {} s, p99 to save {:.0} ms",
            self.scenario,
            self.nodes,
            self.link,
            self.gateway,
            self.seed,
            seconds(self.founding_s),
            seconds(self.settling_s),
            all.update_save.p99.unwrap_or(0.0) * 1e3,
        )?;
        self.table(f, "p50/p99/max s", &WAITS)?;
        if all.whole_wait.count > 0 {
            self.table(f, "the whole wait", &CREWS)?;
        }
        self.table(f, "mean/busiest", &COSTS)?;
        self.threads(f)?;
        if self.has_farms {
            self.table(f, "a vessel", &VESSEL)?;
        }
        if let [Some(out), Some(into)] = self.worst_half_minute_kbit {
            let [out, into] = [out, into].map(|it| format!("{:.0}/{:.0}", it.mean, it.busiest));
            writeln!(f, "in the worst half minutes, kbit out {out}, in {into}")?;
        }
        if all.expulsion.count > 0 {
            writeln!(f, "liars expelled on each node in {} s", spread(&all.expulsion))?;
        }
        if all.following.count > 0 {
            let (behind, own) = (spread(&all.following), spread(&all.at_follower));
            writeln!(
                f,
                "followers were {behind} s behind, and knew their own verdicts in {own} s"
            )?;
        }
        if let Some(aftermath) = &self.aftermath {
            aftermath.fmt(f)?;
        }
        self.goals.iter().try_for_each(|score| writeln!(f, "{score}"))?;
        self.lab(f)?;
        for reason in &self.invalid {
            writeln!(f, "INVALID: {reason}")?;
        }
        if broken.is_empty() {
            let tested = self.verdicts.iter().filter(|verdict| verdict.examined > 0).count();
            writeln!(
                f,
                "Promises held: {tested}, and {} not tested",
                self.verdicts.len() - tested
            )?;
        } else {
            let tallies: Vec<_> =
                broken.iter().map(|v| format!("{} ({})", v.promise, v.broken)).collect();
            writeln!(f, "BROKEN: {}", tallies.join(", "))?;
        }
        match all.at_proposer.p99 {
            Some(p99) => writeln!(f, "p99 to final: {p99:.2} s"),
            None => writeln!(f, "p99 to final: none, since no connected node proposed"),
        }
    }
}
