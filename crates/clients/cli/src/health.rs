//! Each member's report of its own machine, for a terminal.

use tidewatch_api_types::{FleetHealth, HealthReport, MemberHealth};
use tidewatch_fleet::Timestamp;

use crate::print;

pub fn show(FleetHealth { time, mut members }: FleetHealth) {
    members.sort_by_key(|it| (it.concerns.is_empty(), it.reachable));
    let unreported = members.iter().filter(|it| it.report.is_none()).count();
    let cells = |it: HealthReport| {
        [
            it.release,
            it.disk_free_bytes.map_or("-".into(), |free| format!("{:.1} GB", free as f64 / 1e9)),
            if it.clock_lead_s == 0 { "right".into() } else { format!("{:+} s", it.clock_lead_s) },
            format!("{} {} kbit/s", it.uplinks.join("+"), it.down_kbit),
            it.bridges.to_string(),
            print::span(Timestamp::from(time).since(it.time.into())),
        ]
    };
    let row = |MemberHealth { name, reachable, report, concerns }| {
        let [release, disk, clock, link, bridges, age] =
            report.map_or(["-"; 6].map(String::from), cells);
        let reach = if reachable { "yes" } else { "NO" };
        [name, reach.into(), release, disk, clock, link, bridges, age, concerns.join("; ")]
    };
    let header =
        ["NAME", "IN REACH", "RELEASE", "DISK FREE", "CLOCK", "LINK", "BRIDGES", "AGE", "CONCERNS"];
    print::table(header, members.into_iter().map(row));
    if unreported > 0 {
        print::line(format!(
            "No report has come from {unreported}. Nodes report once someone has asked, so run this again in a minute. A release before 0.4.0 never reports."
        ));
    }
}
