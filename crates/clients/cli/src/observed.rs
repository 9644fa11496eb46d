//! The commands that write and read observed state.

mod export;

use std::process::ExitCode;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use serde_json::{Value as Json, json};
use tidewatch_api_types::{
    Batch, History, NodeState, Quality, Reading, Readings, Saved, Scalar, Status, Time, Trend,
    Update,
};
use tidewatch_client::{Client, ClientError, Event};
use tidewatch_observed::Value;

use super::read::{View, keep_watching};
use super::{Common, RETRY_PAUSE, print};

/// Long enough for a node to restart.
const RETRYING_MAX: Duration = Duration::from_secs(10);

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Write a register.
    Set {
        #[command(flatten)]
        target: Target,
        /// A number, true or false. Anything else is a string, and so is what is in "quotes".
        #[arg(allow_hyphen_values = true)]
        value: String,
        #[command(flatten)]
        source: Source,
    },
    /// Add to a counter.
    Add {
        #[command(flatten)]
        target: Target,
        /// A whole number, which may be negative.
        #[arg(allow_negative_numbers = true)]
        amount: i64,
    },
    /// Put a string in a set.
    Insert {
        #[command(flatten)]
        target: Target,
        /// The string to insert.
        element: String,
    },
    /// Take a string out of a set.
    Remove {
        #[command(flatten)]
        target: Target,
        /// The string to remove.
        element: String,
    },
    /// Delete a key, and free its room.
    Delete {
        #[command(flatten)]
        target: Target,
    },
    /// Show one key's value.
    Get {
        /// The key, such as p001/WROT/RotSpd.
        key: String,
        #[command(flatten)]
        view: View,
    },
    /// List the values whose keys start with a prefix.
    List {
        /// Such as p001/. Without it, every key is listed.
        #[arg(default_value = "")]
        prefix: String,
        #[command(flatten)]
        view: View,
    },
    /// Print a key's past updates.
    History {
        /// The key, such as p001/WROT/RotSpd.
        key: String,
        /// The start of the span, in RFC 3339, such as 2027-01-04T16:00:00Z.
        #[arg(long, value_name = "TIME")]
        from: Option<jiff::Timestamp>,
        /// The end of the span, in RFC 3339.
        #[arg(long, value_name = "TIME")]
        to: Option<jiff::Timestamp>,
        #[command(flatten)]
        view: View,
    },
    /// Print a key's least, mean and greatest in equal spans of time, as CSV.
    Trend {
        /// The key, such as p001/WROT/RotSpd.
        key: String,
        /// The start of the span, in RFC 3339. By default, an hour before --to.
        #[arg(long, value_name = "TIME")]
        from: Option<jiff::Timestamp>,
        /// The end of the span. By default, now.
        #[arg(long, value_name = "TIME")]
        to: Option<jiff::Timestamp>,
        /// The width of each bucket. By default, there are about 200 buckets.
        #[arg(long, value_name = "SECONDS")]
        bucket: Option<u32>,
        #[command(flatten)]
        view: View,
    },
    /// Save the past updates of every key under a prefix to a file, as CSV.
    ///
    /// If it is stopped, the same command goes on from where it was.
    Export(export::Export),
    /// Print values as they change, until Ctrl-C.
    Watch {
        /// Such as p001/. Without it, every key is watched.
        #[arg(default_value = "")]
        prefix: String,
        #[command(flatten)]
        common: Common,
    },
}

#[derive(Debug, clap::Args)]
pub struct Target {
    /// The key. It starts with the node's name and a slash, or with fleet/.
    key: String,
    #[command(flatten)]
    common: Common,
}

#[derive(Debug, clap::Args)]
pub struct Source {
    /// When the value was measured, in RFC 3339.
    #[arg(long, value_name = "TIME")]
    source_time: Option<jiff::Timestamp>,
    /// How far the reading can be trusted.
    #[arg(long)]
    quality: Option<Quality>,
    /// The reading's unit. The key keeps its unit until it is given another.
    #[arg(long)]
    unit: Option<String>,
    /// How old a reading of this key may get before it is stale, and 0 for any age.
    #[arg(long, value_name = "SECONDS")]
    stale_after: Option<u32>,
}

pub fn command(command: Command) -> Result<ExitCode> {
    let update = Update::default();
    match command {
        Command::Set { target, value, source } => {
            let scalar = serde_json::from_str(&value).unwrap_or(Scalar(Value::Text(value)));
            target.write(Update {
                set: Some(scalar),
                source_time: source.source_time.map(Time),
                quality: source.quality,
                unit: source.unit,
                stale_after_s: source.stale_after,
                ..update
            })
        }
        Command::Add { target, amount } => target.write(Update { add: Some(amount), ..update }),
        Command::Insert { target, element } => {
            target.write(Update { insert: Some(element), ..update })
        }
        Command::Remove { target, element } => {
            target.write(Update { remove: Some(element), ..update })
        }
        Command::Delete { target } => target.write(Update { delete: true, ..update }),
        Command::Get { key, view } => list(&view, ("key", &key)),
        Command::List { prefix, view } => list(&view, ("prefix", &prefix)),
        Command::History { key, from, to, view } => history(&view, span(key, from, to)),
        Command::Trend { key, from, to, bucket, view } => {
            let mut query = span(key, from, to);
            query.extend(bucket.map(|seconds| ("bucket_s", seconds.to_string())));
            trend(&view, query)
        }
        Command::Export(export) => export.run(),
        Command::Watch { prefix, common } => watch(&common, &prefix),
    }?;
    Ok(ExitCode::SUCCESS)
}

impl Target {
    fn write(self, update: Update) -> Result<()> {
        let batch = Batch { updates: vec![Update { key: self.key, ..update }], session: None };
        let saved = write_once(&self.common.connection.client()?, &batch)?;
        if self.common.json {
            print::json(&saved)
        } else {
            print::line("Saved.")
        }
        Ok(())
    }
}

/// With a key and a ticket, so that a try that got no answer can safely be made again.
fn write_once(client: &Client, batch: &Batch) -> Result<Saved> {
    let Status { observed_ticket, .. } = client.get("/v1/status").context("nothing was saved")?;
    let (key, began) = (hex::encode(rand::random::<[u8; 12]>()), Instant::now());
    let mut is_first_try = true;
    loop {
        match client.write(batch, &key, observed_ticket.as_deref()) {
            Err(ClientError::Problem(problem)) if problem.status < 500 && is_first_try => {
                bail!(problem)
            }
            Err(ClientError::NoAnswer { .. })
                if observed_ticket.is_some() && began.elapsed() < RETRYING_MAX =>
            {
                is_first_try = false;
                sleep(RETRY_PAUSE);
            }
            answer => {
                return answer.context("it may or may not have been saved. Read the key to see");
            }
        }
    }
}

fn path(path: &str, query: impl serde::Serialize, after: Option<&str>) -> String {
    let after = after.map(|after| format!("&after={after}")).unwrap_or_default();
    let query = serde_urlencoded::to_string(query).expect("a query is pairs of strings");
    format!("/v1/observed{path}?{query}{after}")
}

/// A live node holds a read back until it has caught up, for longer than a client bears silence.
fn caught_up(view: &View) -> Result<Client> {
    let (client, mut told) = (view.common.connection.client()?, false);
    loop {
        let Status { state, observed_caught_up, .. } = client.get("/v1/status")?;
        if view.stale || observed_caught_up || state != NodeState::Live {
            return Ok(client);
        }
        if !std::mem::replace(&mut told, true) {
            eprintln!("Waiting for the node to catch up. To see what it has so far, add --stale.");
        }
        sleep(RETRY_PAUSE);
    }
}

fn list(view: &View, selection: (&str, &str)) -> Result<()> {
    let (client, mut values, mut next) = (caught_up(view)?, Vec::new(), None);
    loop {
        let page: Readings = view.get(&client, &path("", [selection], next.as_deref()))?;
        next.is_none().then(|| warn_of(&page.incomplete));
        if let Some(delay) = page.delayed.filter(|_| next.is_none()) {
            eprintln!(
                "DELAYED: this node has some of this only as of {}, and may lack newer keys.",
                print::time(delay.as_of)
            );
        }
        values.extend(page.values);
        next = page.next;
        if next.is_none() {
            break;
        }
    }
    match selection {
        ("key", key) if values.is_empty() => bail!("this node has no value for {key:?}"),
        _ if view.common.json => values.iter().for_each(print::json),
        _ => print::table(["KEY", "VALUE", "AUTHOR", "TIME"], values.iter().map(cells)),
    }
    Ok(())
}

fn warn_of(incomplete: &[String]) {
    for author in incomplete.iter().map(|it| print::plain(it)) {
        eprintln!("INCOMPLETE: this node may lack some of what {author} has written or holds.");
    }
}

fn cells(reading: &Reading) -> [String; 4] {
    let Reading { key, value, unit, quality, author, time, source_time, .. } = reading;
    let mut value = remarked(value, unit.as_deref(), *quality);
    if reading.stale == Some(true) && *quality != Some(Quality::Stale) {
        value += " (STALE)";
    }
    if let Some(delay) = reading.delayed {
        value += &format!(" (DELAYED, as of {})", print::time(delay.as_of));
    }
    if reading.in_doubt {
        let others = reading.others.iter().map(|it| format!(", may be {it}"));
        let elements =
            reading.elements_in_doubt.iter().map(|it| format!(", {} may be gone", json!(it)));
        value += &format!(" (IN DOUBT{})", String::from_iter(others.chain(elements)));
    }
    for conflict in &reading.conflicts {
        value += &format!(" (also {})", conflict.value);
    }
    let age = if reading.age_unknown { " (on arrival, age unknown)" } else { "" };
    [key.clone(), value, author.clone(), print::time(source_time.unwrap_or(*time)) + age]
}

/// A value with its unit, and with its quality unless that is good.
fn remarked(value: &Json, unit: Option<&str>, quality: Option<Quality>) -> String {
    let unit = unit.map(|unit| format!(" {unit}")).unwrap_or_default();
    let quality = quality.filter(|&it| it != Quality::Good).map(|it| format!(" ({it:?})"));
    format!("{value}{unit}{}", quality.unwrap_or_default().to_uppercase())
}

fn describe(update: &Update) -> String {
    match update {
        Update { set: Some(value), unit, quality, source_time, .. } => {
            let measured = source_time.map(|time| format!(", measured {}", print::time(time)));
            let value = remarked(&json!(value), unit.as_deref(), *quality);
            format!("set {value}{}", measured.unwrap_or_default())
        }
        Update { add: Some(amount), .. } => format!("add {amount}"),
        Update { insert: Some(element), .. } => format!("insert {}", json!(element)),
        Update { remove: Some(element), .. } => format!("remove {}", json!(element)),
        Update { mark: Some(quality), .. } => format!("mark {quality:?}").to_lowercase(),
        _ => "delete".into(),
    }
}

type Query = Vec<(&'static str, String)>;

fn span(key: String, from: Option<jiff::Timestamp>, to: Option<jiff::Timestamp>) -> Query {
    let times = [("from", from), ("to", to)].into_iter();
    let times = times.filter_map(|(name, time)| Some((name, time?.to_string())));
    [("key", key)].into_iter().chain(times).collect()
}

fn trend(view: &View, query: Query) -> Result<()> {
    let trend: Trend = view.get(&caught_up(view)?, &path("/trend", &query, None))?;
    warn_of(&trend.incomplete);
    match view.common.json {
        true => print::json(&trend),
        false => trend.to_csv().lines().for_each(print::line),
    }
    Ok(())
}

fn history(view: &View, query: Query) -> Result<()> {
    let (client, mut next) = (caught_up(view)?, None);
    loop {
        let page: History = view.get(&client, &path("/history", &query, next.as_deref()))?;
        for past in &page.updates {
            if view.common.json {
                print::json(past);
            } else {
                let (time, update) = (print::time(past.time), describe(&past.update));
                let remark = if past.inherited { " (unit inherited)" } else { "" };
                print::line(print::plain(&format!("{time}  {}  {update}{remark}", past.author)));
            }
        }
        warn_of_gaps(&page, next.is_none());
        next = page.next;
        if next.is_none() {
            return Ok(());
        }
    }
}

/// Only an author's first page has its last write, so each is named once.
fn warn_of_gaps(page: &History, is_first: bool) {
    for gap in &page.gaps {
        let (author, from) = (print::plain(&gap.author), print::time(gap.from));
        let to = if gap.open { "on".into() } else { format!("to {}", print::time(gap.to)) };
        eprintln!("MISSING: updates by {author} from {from} {to} could not be had.");
    }
    is_first.then(|| warn_of(&page.incomplete));
    for author in page.absent.iter().filter(|&it| page.gaps.iter().all(|gap| gap.author != *it)) {
        eprintln!("ABSENT: {} is out of reach, and may have written more.", print::plain(author));
    }
    for author in
        page.unordered.iter().filter(|_| !page.last_writes.is_empty()).map(|it| print::plain(it))
    {
        eprintln!("UNORDERED: {author} wrote on several disks, in no known order.");
    }
}

/// Outlives its node's restarts, and says so whenever it has missed something.
fn watch(common: &Common, prefix: &str) -> Result<()> {
    let (client, mut after) = (common.connection.client()?, None);
    keep_watching(common, |connected| {
        let events = client.events(&path("/stream", [("prefix", prefix)], after.as_deref()))?;
        connected();
        for event in events {
            let Event { id, name, data } = event?;
            after = Some(id);
            match (name.as_str(), serde_json::from_str::<Reading>(&data)) {
                ("lagged", _) => eprintln!("LAGGED: some changes were missed."),
                ("deleted", _) => {
                    let key = &serde_json::from_str::<Json>(&data).unwrap_or_default()["key"];
                    match common.json {
                        true => print::json(&json!({"key": key, "deleted": true})),
                        false => print::line(print::plain(&format!("{key}  deleted"))),
                    }
                }
                (_, Ok(reading)) if common.json => print::json(&reading),
                (_, Ok(reading)) => print::line(print::plain(&cells(&reading).join("  "))),
                (_, Err(_)) => {}
            }
        }
        Ok(())
    })
}
