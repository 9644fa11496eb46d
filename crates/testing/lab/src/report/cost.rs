//! What a node costs to run: the mean and the busiest, among those that were running.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;

use serde::Serialize;

use crate::Seconds;
use crate::meter::{Meter, ThreadUsage, Usage};
use crate::record::{Record, State};

#[derive(Clone, Copy, Default, Serialize)]
pub struct MeanAndBusiest {
    pub mean: f64,
    pub busiest: f64,
}

#[derive(Serialize)]
pub struct Cost {
    pub kbit_out: MeanAndBusiest,
    pub kbit_in: MeanAndBusiest,
    pub packets_out_per_s: MeanAndBusiest,
    pub packets_in_per_s: MeanAndBusiest,
    pub connections: MeanAndBusiest,
    /// In a round: the mean and the most of all that nodes reported.
    pub bodies: MeanAndBusiest,
    pub cores: MeanAndBusiest,
    pub threads: BTreeMap<String, ThreadCost>,
    pub memory_mb: MeanAndBusiest,
    pub disk_mb: MeanAndBusiest,
    pub disk_written_kb_per_s: MeanAndBusiest,
    pub live_nodes: f64,
    /// Of all packets, those with which the emulator may have been late.
    pub late_percent: f64,
    /// These four are of whole machines, added up.
    pub lab_cores: f64,
    pub machine_cores: f64,
    pub stolen_cores: f64,
    pub socket_drops_per_s: f64,
}

/// One thread of the mean node, in each second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct ThreadCost {
    pub run_ms: f64,
    /// Ready to run, and kept waiting for a core.
    pub queued_ms: f64,
    /// Estimated from the share of meters that found the thread blocked.
    pub disk_ms: f64,
    pub switches: f64,
}

/// The time between two meters of one process, with what each meter read.
type Step<'a> = (Seconds, &'a Usage, &'a Usage);

impl ThreadCost {
    fn by_name<'a>(steps: impl Iterator<Item = &'a Step<'a>> + Clone) -> BTreeMap<String, Self> {
        let node_seconds: Seconds = steps.clone().map(|step| step.0).sum();
        let mut costs = BTreeMap::<&str, Self>::new();
        for (seconds, before, after) in steps {
            for (name, after) in &after.threads {
                let before = before.threads.get(name).copied().unwrap_or_default();
                // A thread that ends takes its totals with it.
                let rate = |total: fn(&ThreadUsage) -> u64| {
                    total(after).saturating_sub(total(&before)) as f64 / node_seconds
                };
                let cost = costs.entry(name).or_default();
                cost.run_ms += rate(|usage| usage.run_us) / 1e3;
                cost.queued_ms += rate(|usage| usage.queued_us) / 1e3;
                cost.disk_ms += 1e3 * after.blocked as f64 * seconds / node_seconds;
                cost.switches += rate(|usage| usage.switches);
            }
        }
        costs.into_iter().map(|(name, cost)| (name.into(), cost)).collect()
    }
}

/// A vessel pays for its bytes, and takes less than a platform if it can.
#[derive(Serialize)]
pub struct VesselCost {
    /// Both ways together, at the mean rate for thirty days.
    pub gb_per_month: f64,
    pub gb_written_per_day: f64,
    pub cores: f64,
}

impl VesselCost {
    pub fn of(record: &Record, during: &Range<Seconds>) -> Self {
        const DAY: Seconds = 86_400.0;
        let cost = Cost::of(record, during, |node| record.vessels.binary_search(&node).is_ok());
        Self {
            gb_per_month: (cost.kbit_out.mean + cost.kbit_in.mean) * 125.0 * 30.0 * DAY / 1e9,
            gb_written_per_day: cost.disk_written_kb_per_s.mean * DAY / 1e6,
            cores: cost.cores.mean,
        }
    }
}

impl MeanAndBusiest {
    fn of(values: impl ExactSizeIterator<Item = f64>) -> Self {
        let count = values.len() as f64;
        values.fold(Self::default(), |so_far, value| Self {
            mean: so_far.mean + value / count,
            busiest: so_far.busiest.max(value),
        })
    }
}

/// Pairs of consecutive meters whose midpoint falls in this time.
fn intervals<'a>(
    meters: &'a [Meter],
    during: &Range<Seconds>,
) -> impl Iterator<Item = &'a [Meter]> {
    meters.windows(2).filter(|pair| during.contains(&pair[0].at.midpoint(pair[1].at)))
}

impl Cost {
    pub fn of(record: &Record, during: &Range<Seconds>, counts: impl Fn(usize) -> bool) -> Self {
        let mut steps: BTreeMap<usize, Vec<Step>> = BTreeMap::new();
        for pair in record.machines.iter().flat_map(|machine| intervals(&machine.meters, during)) {
            let before: HashMap<_, _> =
                pair[0].nodes.iter().map(|usage| (usage.node, usage)).collect();
            for after in pair[1].nodes.iter().filter(|usage| counts(usage.node)) {
                // A restart sets a process's totals back to zero.
                if let Some(before) =
                    before.get(&after.node).filter(|before| before.cpu <= after.cpu)
                {
                    steps.entry(after.node).or_default().push((
                        pair[1].at - pair[0].at,
                        before,
                        after,
                    ));
                }
            }
        }
        let rate = |total: fn(&Usage) -> f64| {
            MeanAndBusiest::of(steps.values().map(|steps| {
                let gained =
                    steps.iter().map(|(_, before, after)| (total(after) - total(before)).max(0.0));
                gained.sum::<f64>() / steps.iter().map(|step| step.0).sum::<f64>()
            }))
        };
        let peak = |level: fn(&Usage) -> u64| {
            let peak_mb = |steps: &Vec<(_, _, &Usage)>| {
                steps.iter().map(|step| level(step.2)).max().unwrap_or(0) as f64 / 1e6
            };
            MeanAndBusiest::of(steps.values().map(peak_mb))
        };
        let of_machines = |total: fn(&Meter) -> f64| {
            let rates = record.machines.iter().filter_map(|machine| {
                let first = &intervals(&machine.meters, during).next()?[0];
                let last = &intervals(&machine.meters, during).last()?[1];
                Some((total(last) - total(first)) / (last.at - first.at))
            });
            rates.sum::<f64>().abs()
        };

        let mut statuses: BTreeMap<usize, Vec<_>> = BTreeMap::new();
        let samples = record.statuses.iter().filter(|sample| counts(sample.node));
        for sample in samples.filter(|sample| during.contains(&sample.answered)) {
            statuses.entry(sample.node).or_default().push(&sample.answer);
        }
        let peers = statuses
            .values()
            .map(|all| MeanAndBusiest::of(all.iter().map(|s| s.peers.into())).mean);
        let bodies = Vec::from_iter(statuses.values().flatten().map(|it| f64::from(it.bodies)));
        let last = statuses.values().filter_map(|all| all.last());
        let packets_in_per_s = rate(|usage| usage.traffic.packets_in as f64);
        let packets_per_s = (packets_in_per_s.mean * steps.len() as f64).max(1.0);
        Self {
            late_percent: 100.0 * of_machines(|meter| meter.late_packets as f64) / packets_per_s,
            kbit_out: rate(|usage| usage.traffic.bytes_out as f64 / 125.0),
            kbit_in: rate(|usage| usage.traffic.bytes_in as f64 / 125.0),
            packets_out_per_s: rate(|usage| usage.traffic.packets_out as f64),
            packets_in_per_s,
            connections: MeanAndBusiest::of(peers),
            bodies: MeanAndBusiest::of(bodies.into_iter()),
            cores: rate(|usage| usage.cpu),
            threads: ThreadCost::by_name(steps.values().flatten()),
            memory_mb: peak(|usage| usage.resident_bytes),
            disk_mb: peak(|usage| usage.stored_bytes),
            disk_written_kb_per_s: rate(|usage| usage.written_bytes as f64 / 1e3),
            live_nodes: last.filter(|status| status.state == State::Live).count() as f64,
            lab_cores: of_machines(|meter| meter.lab_cpu),
            machine_cores: of_machines(|meter| meter.machine_cpu),
            stolen_cores: of_machines(|meter| meter.stolen_cpu),
            socket_drops_per_s: of_machines(|meter| meter.socket_drops as f64),
        }
    }
}
