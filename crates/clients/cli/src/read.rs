//! The commands that only look.

use std::process::ExitCode;
use std::thread::{self, sleep};
use std::time::Duration;

use anyhow::{Result, bail};
use serde::de::DeserializeOwned;
use serde_json::Value;
use tidewatch_api_types::WhatIf;
use tidewatch_api_types::{
    Behind, Members, NodeState, OrderPage, PendingPage, Periodic, Record, Restraint, Status, Time,
    Traffic,
};
use tidewatch_client::{Client, ClientError};
use tidewatch_fleet::Standing;
use tidewatch_server::api::freshness::Patience;
use tidewatch_server::api::what_if::Outage;
use tidewatch_server::api::{Filter, csv_header, csv_row};

use super::{Common, RETRY_PAUSE, lockouts, print, what_if};

const STATUS_EVERY: Duration = Duration::from_secs(1);

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Show whether a node is current, and how much of the fleet it hears.
    Status(Common),
    /// List the turbines that are locked out, and their crews.
    Lockouts {
        /// Show this turbine alone, with its people and when each was last heard.
        turbine: Option<String>,
        /// Print ids whole.
        // Off, since they widen every row. Give it for an id to pass to another command. The gain
        // was not measured. See journal/design/following-the-guide.md.
        #[arg(long)]
        whole_ids: bool,
        #[command(flatten)]
        patience: Patience,
        #[command(flatten)]
        view: View,
    },
    /// List the alarms, such as an unreachable vessel, overdue work, or people on a turbine that is not
    /// isolated.
    Alarms(View),
    /// List the fleet's members.
    Members {
        /// Say whether decisions would go on if these members were unreachable, such as
        /// p001..p150,v003.
        #[arg(long, value_name = "NAMES", num_args = 1..)]
        what_if: Vec<String>,
        /// Show each member's release, disk, clock, link and bridges, as it last reported them.
        // Off, since it asks every node to report for a week, and each member pays for every report. Give it
        // ashore. See journal/design/the-fleet-from-shore.md.
        #[arg(long, conflicts_with = "what_if")]
        health: bool,
        #[command(flatten)]
        view: View,
    },
    /// List the proposals that a node has heard of and that are not yet ordered.
    Pending(View),
    /// Print the order of decisions.
    Log {
        /// Start after this position.
        #[arg(long, value_name = "POSITION", default_value_t = 0)]
        after: u64,
        #[command(flatten)]
        filter: Filter,
        /// Print it as CSV, for a spreadsheet.
        // Off, since a terminal shows a table better. Give it to hand the record to an audit. The
        // gain was not measured. See journal/bugs/streams-7-what-an-audit-looks-for.md.
        #[arg(long, conflicts_with = "json")]
        csv: bool,
        #[command(flatten)]
        view: View,
    },
    /// Print each decision as it is ordered, until Ctrl-C.
    Watch {
        /// Start after this position, not from now.
        #[arg(long, value_name = "POSITION")]
        after: Option<u64>,
        #[command(flatten)]
        common: Common,
    },
}

#[derive(Debug, clap::Args)]
pub struct View {
    /// Show what the node has, even if it is not current.
    // Off, since an old view can call a locked turbine free. It answers at once and in a cut, where
    // a read of lockouts takes 1.1 to 3.2 s at the median (simulated). Give it for screens and
    // diagnosis, never to decide on boarding. See
    // journal/bugs/outside-6-an-old-view-given-as-current.md.
    #[arg(long)]
    pub stale: bool,
    #[command(flatten)]
    pub common: Common,
}

impl View {
    pub fn get<T: DeserializeOwned>(&self, client: &Client, path: &str) -> Result<T> {
        let joint = if path.contains('?') { '&' } else { '?' };
        match client.get(&format!("{path}{joint}stale={}", self.stale)) {
            Err(ClientError::Problem(problem)) if problem.code == "not_current" && !self.stale => {
                bail!("{problem}. To see what it has all the same, add --stale")
            }
            answer => Ok(answer?),
        }
    }

    pub fn show<T: DeserializeOwned>(&self, path: &str, for_people: impl FnOnce(T)) -> Result<()> {
        let answer: Value = self.get(&self.common.connection.client()?, path)?;
        match self.common.json {
            true => print::json(&answer),
            false => for_people(serde_json::from_value(answer)?),
        }
        Ok(())
    }
}

pub fn command(command: &Command) -> Result<ExitCode> {
    match command {
        Command::Status(common) => {
            View { stale: true, common: common.clone() }.show("/v1/status", status)?;
        }
        Command::Lockouts { turbine: None, whole_ids, patience, view } => {
            view.show(&patience.on("/v1/lockouts"), |answer| lockouts::list(answer, *whole_ids))?;
        }
        Command::Lockouts { turbine: Some(turbine), patience, view, .. } => {
            let path = format!("/v1/lockouts/{}", print::segment(turbine));
            view.show(&patience.on(&path), lockouts::one)?;
        }
        Command::Alarms(view) => view.show("/v1/alarms", crate::alarms::list)?,
        Command::Members { health: true, view, .. } => {
            view.show("/v1/members/health", crate::health::show)?
        }
        Command::Members { what_if, view, .. } if what_if.is_empty() => {
            view.show("/v1/members", members)?
        }
        Command::Members { what_if: dark, view, .. } => {
            let outage = serde_urlencoded::to_string(Outage { dark: dark.join(",") })?;
            view.show(&format!("/v1/members/what-if?{outage}"), |answer: WhatIf| {
                warn_unless_current(
                    answer.current,
                    answer.as_of,
                    "Weights may have changed since.",
                );
                what_if::show(&answer);
            })?;
        }
        Command::Pending(view) => pending(view)?,
        Command::Log { after, filter, csv, view } => log(view, *after, filter, *csv)?,
        Command::Watch { after, common } => watch(common, *after)?,
    }
    Ok(ExitCode::SUCCESS)
}

fn thrift(status: &Status) {
    if let Some(Periodic { members, period_s, why }) = status.observed_periodic {
        let why = match why {
            Restraint::Interests => "they are not among its interests",
            Restraint::Link => "its link is too thin for more",
            Restraint::Budget => "its budget is too small for more",
        };
        print::line(format!("  delayed     {members} members come every {period_s} s: {why}"));
    }
    let Traffic { used_bytes, forecast_bytes, budget_bytes } = status.month;
    let gb = |bytes: u64| format!("{:.1} GB", bytes as f64 / 1e9);
    let budget = match budget_bytes {
        Some(it) if forecast_bytes > it => format!(", OVER its budget of {}", gb(it)),
        Some(it) => format!(", within its budget of {}", gb(it)),
        None => String::new(),
    };
    let (used, forecast) = (gb(used_bytes), gb(forecast_bytes));
    print::line(format!("  this month  {used} used, {forecast} forecast{budget}"));
}

fn status(status: Status) {
    let Status { name, weight, position, pending, peers, epoch, round, .. } = &status;
    let age = status.time.0.duration_since(status.as_of.0).try_into().unwrap_or_default();
    print::line(print::plain(&match status.state {
        NodeState::Live => format!("{name} is live."),
        NodeState::CatchingUp => format!("{name} is CATCHING UP. Its view may be old."),
        NodeState::Isolated => format!(
            "{name} is ISOLATED. Its view is {} old, and nothing can become final here.",
            print::span(age)
        ),
    }));
    match status.standing {
        Standing::Active => {}
        Standing::Removed => print::line("It was REMOVED from the fleet."),
        Standing::Expelled => print::line(
            "It was EXPELLED for signing two conflicting messages. A second copy of it, a restored \
             snapshot or a stolen key does that. Stop it, and have the stewards readmit it under a new key.",
        ),
    }
    if let Some(need) = &status.must_upgrade {
        print::line(print::plain(&format!("It MUST BE UPGRADED: {need}.")));
    }
    if let Some(need) = &status.old_rules {
        print::line(print::plain(&format!("OLD RULES: {need}.")));
    }
    if let Some(failure) = &status.disk_failure {
        print::line(print::plain(&format!("It can SAVE NOTHING: {failure}.")));
    }
    if status.observed_twin {
        print::line("ANOTHER MACHINE is writing observed state with its key. Stop one of the two.");
    }
    for late in &status.observed_late {
        let (author, vouchers) = (&late.author, late.vouchers.join(", "));
        let late = format!(
            "LATE UPDATES have come under a retired key of {author}, vouched for by: {vouchers}."
        );
        print::line(print::plain(&late));
    }
    if let Some(alarm) = &status.clock_alarm {
        print::line(print::plain(&format!("A CLOCK IS WRONG: {alarm}.")));
    }
    let margin = match weight.margin() {
        spare @ 0.. => format!("{spare} to spare"),
        short => format!("{} SHORT", -short),
    };
    let (reachable, total, needed) = (weight.reachable, weight.total, weight.needed);
    let voting = match (status.voting, status.following) {
        (_, true) => "following by certificates: the link is too thin to keep up",
        (true, false) => "voting",
        (false, false) => "not voting",
    };
    let order_hash = print::short(status.order_hash);
    print::line(format!(
        "  weight      {reachable} of {total} in reach, {needed} needed: {margin}"
    ));
    let host = status.host.as_ref().map(|it| format!(", and {it} sends it the rounds"));
    print::line(format!("  neighbours  {peers}{}", host.unwrap_or_default()));
    super::paths::show(&status.paths);
    for (way, it) in [("uplink  ", status.link.up), ("downlink", status.link.down)] {
        let (used, capacity, queue) = (it.used_kbit, it.capacity_kbit, it.queue_ms);
        print::line(format!("  {way}    {used} of {capacity} kbit/s in use, {queue} ms of queue"));
    }
    let busy = status.link.sent_kbit.iter().filter(|(_, kbit)| **kbit > 0);
    let busy: Vec<_> =
        busy.map(|(class, kbit)| format!("{} {kbit}", class.replace('_', " "))).collect();
    if !busy.is_empty() {
        print::line(print::plain(&format!("  sending     {} kbit/s", busy.join(", "))));
    }
    print::line(format!("  order       position {position}, hash {order_hash}"));
    let Behind { checkpoint_percent, observed_s, history_entries, history_s } = status.behind;
    let left = print::span(Duration::from_secs(observed_s));
    let fetching = match (status.observed_caught_up, status.observed_behind) {
        (true, 0) => String::new(),
        (true, authors) => format!(", fetching {authors} authors, about {left}"),
        (false, 0) => ", CATCHING UP".into(),
        (false, authors) => format!(", CATCHING UP on {authors} authors, about {left}"),
    };
    print::line(format!("  observed    digest {}{fetching}", print::short(status.observed_digest)));
    thrift(&status);
    print::line(format!("  pending     {pending} of its own"));
    print::line(format!("  agreement   epoch {epoch}, round {round}, {voting}"));
    if let Some(percent) = checkpoint_percent {
        print::line(format!("  checkpoint  {percent}% fetched"));
    }
    if history_entries > 0 {
        let left = print::span(Duration::from_secs(history_s));
        print::line(format!(
            "  history     {history_entries} entries to fetch, about {left}. Until then the order's past is unchecked"
        ));
    }
}

pub(super) fn warn_unless_current(current: bool, as_of: Time, risk: &str) {
    if !current {
        print::line(format!("NOT CURRENT: this view is from {}. {risk}", print::time(as_of)));
    }
}

/// Not among the rows, which may be going to a file.
fn warn_unless_live(status: &Status, risk: &str) {
    if status.state != NodeState::Live {
        eprintln!("NOT CURRENT: this view is from {}. {risk}", print::time(status.as_of));
    }
}

fn members(Members { current, as_of, members, .. }: Members) {
    warn_unless_current(current, as_of, "Members may have joined or left since.");
    let rows = members.into_iter().map(|member| {
        let status = match member.status {
            Standing::Active => "active",
            Standing::Removed => "removed",
            Standing::Expelled => "EXPELLED",
        };
        let kind = if member.vessel { "vessel" } else { "platform" };
        let reach = if member.reachable { "yes" } else { "NO" };
        let (weight, rules) = (member.weight.to_string(), member.rules.to_string());
        [member.name, kind.into(), weight, status.into(), reach.into(), rules]
    });
    print::table(["NAME", "KIND", "WEIGHT", "STATUS", "IN REACH", "RULES"], rows);
}

fn pending(view: &View) -> Result<()> {
    let client = view.common.connection.client()?;
    let mut page: PendingPage = view.get(&client, "/v1/pending")?;
    warn_unless_live(&client.get("/v1/status")?, "Others may be pending, and these be decided.");
    header(&view.common);
    loop {
        page.pending.iter().for_each(|record| entry(&view.common, record));
        let Some(next) = page.next else { return Ok(()) };
        page = view.get(&client, &format!("/v1/pending?after={next}"))?;
    }
}

fn log(view: &View, after: u64, filter: &Filter, csv: bool) -> Result<()> {
    let client = view.common.connection.client()?;
    let filter = serde_urlencoded::to_string(filter)?;
    let page_after =
        |after| view.get::<OrderPage>(&client, &format!("/v1/order?after={after}&{filter}"));
    let mut page = page_after(after)?;
    warn_unless_live(&client.get("/v1/status")?, "Later entries may be missing.");
    if csv {
        print::line(csv_header().trim_end())
    } else {
        header(&view.common)
    }
    loop {
        for record in &page.entries {
            if csv { print::line(csv_row(record).trim_end()) } else { entry(&view.common, record) }
        }
        let Some(next) = page.next else { return Ok(()) };
        page = page_after(next)?;
    }
}

/// Outlives its node's restarts, and neither skips an entry nor repeats one.
fn watch(common: &Common, after: Option<u64>) -> Result<()> {
    let client = common.connection.client()?;
    let Status { fleet, position, .. } = client.get("/v1/status")?;
    let mut after = after.unwrap_or(position);
    header(common);
    keep_watching(common, |connected| {
        let records = client.stream(fleet, after)?;
        connected();
        for record in records {
            let record = record?;
            entry(common, &record);
            after = record.position.unwrap_or(after);
        }
        Ok(())
    })
}

/// Follows a stream again whenever it breaks, and tells the user of each break and each recovery.
/// `follow` calls its argument once it has the stream.
pub fn keep_watching(
    common: &Common,
    mut follow: impl FnMut(&mut dyn FnMut()) -> Result<(), ClientError>,
) -> Result<()> {
    let client = common.connection.client()?;
    thread::spawn(move || tell_of_cuts(&client));
    let mut told = false;
    loop {
        let outcome = follow(&mut || {
            if std::mem::take(&mut told) {
                eprintln!("Watching again.");
            }
        });
        match outcome {
            Err(ClientError::Problem(problem)) if problem.status < 500 => bail!(problem),
            Err(trouble) if !std::mem::replace(&mut told, true) => {
                eprintln!("NOT WATCHING: {}. Trying again.", print::plain(&trouble.to_string()));
            }
            _ => {}
        }
        sleep(RETRY_PAUSE);
    }
}

/// A node that is cut off keeps its streams open, and they are as silent as on a quiet day.
fn tell_of_cuts(client: &Client) {
    let mut was_live = true;
    loop {
        if let Ok(status) = client.get::<Status>("/v1/status") {
            let is_live = status.state == NodeState::Live;
            match std::mem::replace(&mut was_live, is_live) {
                true => warn_unless_live(&status, "What happens elsewhere may not be shown."),
                false if is_live => eprintln!("Current again."),
                false => {}
            }
        }
        sleep(STATUS_EVERY);
    }
}

fn header(common: &Common) {
    if !common.json {
        print::log_header();
    }
}

fn entry(common: &Common, record: &Record) {
    if common.json { print::json(record) } else { print::log_entry(record) }
}
