//! `tidewatch mqtt`: a bridge between a plant's broker and its node.
//!
//! Unsaved messages wait in the broker and unpublished decisions in the order, so
//! it may be killed at any moment. The price is that either direction may repeat itself, and both
//! are built for that. Each job has its own thread and connection, so none waits behind another.

mod broker;
mod copies;
mod doubts;
mod enquiry;
mod inbound;
pub mod isolation_reports;
mod laps;
mod lead;
mod level;
pub mod mapping;
mod ours;
pub mod outbound;
pub mod payload;
mod probes;
mod relay;
mod replays;
pub mod sparkplug;
mod states;
mod subscriptions;
mod synonyms;
mod turbines;
mod v3;
mod v5;

use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use tidewatch_api_types::text;
use tidewatch_bridge::{
    self as bridge, Elements, Notebook, Outlets, Owed, Reporter, Sets, Watch, Writer, for_ever,
};
use tidewatch_client::{Connection, state_dir};
use tidewatch_fleet::Hash;
use tidewatch_host::files;

use self::inbound::Notes;
use self::laps::Laps;
use self::mapping::Mapping;
use self::ours::Ours;
use self::outbound::Bookmark;
use self::replays::Saved;
use self::subscriptions::Subscriptions;
use self::turbines::Isolations;

const REGISTER_EVERY: Duration = Duration::from_secs(5);

#[derive(Debug, clap::Args)]
#[command(group = clap::ArgGroup::new("work").required(true).multiple(true))]
pub struct Args {
    /// Save each message under TOPIC/ to the matching key under KEY/. To pick a value and its time out
    /// of JSON, add a suffix such as `;field=/rotor/rpm;time=/ts`. May be repeated.
    #[arg(long, group = "work", value_name = "TOPIC/=KEY/")]
    #[arg(env = "TIDEWATCH_MQTT_MAP", value_delimiter = ',')]
    map: Vec<Mapping>,
    /// Save a Sparkplug B group's metrics under NODE/GROUP/. May be repeated.
    #[arg(long, group = "work", value_name = "GROUP", value_parser = level)]
    #[arg(env = "TIDEWATCH_MQTT_SPARKPLUG", value_delimiter = ',')]
    sparkplug: Vec<String>,
    /// How old a reading may get before it is stale: 900 by default, and 0 for any age.
    #[arg(long, env = "TIDEWATCH_MQTT_STALE_AFTER", value_name = "SECONDS")]
    stale_after: Option<u32>,
    /// Publish final decisions to this topic, in order. Also retain at TOPIC-isolation the isolation
    /// reports that still stand.
    // Off, since it needs a topic and a bookmark of the plant's choosing. Set it for systems that
    // follow decisions and can't call the API. The gain was not measured. See
    // journal/design/a-bridge-that-keeps-no-queue.md.
    #[arg(long, group = "work", value_name = "TOPIC", requires = "bookmark", value_parser = topic)]
    #[arg(env = "TIDEWATCH_MQTT_PUBLISH")]
    publish: Option<String>,
    /// The file in which the bridge notes the last decision that it published. Without this file, the
    /// bridge starts from the first decision.
    #[arg(long, env = "TIDEWATCH_MQTT_BOOKMARK", value_name = "FILE")]
    bookmark: Option<PathBuf>,
    /// The folder in which the bridge notes which messages were saved, and keeps the messages that must
    /// wait. By default, ~/.local/state/tidewatch/mqtt.
    #[arg(long, env = "STATE_DIRECTORY", value_name = "DIR")]
    notes: Option<PathBuf>,
    /// Retain at TOPIC/TURBINE whether that turbine is locked, free or unknown.
    // Off, since it takes a connection for each turbine. Set it where SCADA must see lockouts: the
    // topic turned unknown 3 ms after a real bridge was killed, and 8.6 s after it was paused (one
    // run each). See journal/design/what-a-plant-is-told.md.
    #[arg(long, group = "work", value_name = "TOPIC/", value_parser = prefix)]
    #[arg(env = "TIDEWATCH_MQTT_STATE")]
    state: Option<String>,
    /// Take the plant's report at TOPIC/TURBINE on whether that turbine is isolated. The plant must
    /// repeat its report every 10 s.
    // Off, since whoever can publish there then speaks for the platform. It spares a person giving
    // the isolation report, so set it where the broker lets only the plant do so. The gain was not
    // measured. See journal/design/what-a-plant-is-told.md.
    #[arg(long, group = "work", value_name = "TOPIC/", value_parser = prefix)]
    #[arg(env = "TIDEWATCH_MQTT_ISOLATION")]
    isolation: Option<String>,
    /// Ignored. Release 0.3.0 took it, and a bridge that refused to start would carry no `false`.
    #[arg(long, hide = true)]
    direct_plant: bool,
    /// A turbine that has a plant at this broker. --state then leaves out the others, and --isolation takes
    /// only a `false` for them. May be repeated.
    #[arg(long, env = "TIDEWATCH_MQTT_TURBINES", value_name = "NAME", value_delimiter = ',')]
    turbine: Vec<String>,
    /// A name that tells this bridge from its node's other bridges. The broker queues messages under
    /// this name, so do not change it.
    #[arg(long, env = "TIDEWATCH_MQTT_NAME", value_parser = level)]
    name: Option<String>,
    #[command(flatten)]
    broker: broker::Settings,
    #[command(flatten)]
    connection: Connection,
}

fn topic(text: &str) -> Result<String> {
    let text = text.trim();
    ensure!(!text.is_empty() && !text.contains(['+', '#']), "{text:?} can't be part of a topic");
    Ok(text.into())
}

fn prefix(text: &str) -> Result<String> {
    ensure!(text.trim().ends_with('/'), "it must end in /");
    topic(text)
}

fn level(text: &str) -> Result<String> {
    ensure!(!text.contains('/'), "it can't have a /");
    topic(text)
}

/// Two bridges of one name would share a session at the broker, and each would acknowledge and drop
/// what was meant for the other. An abstract socket is a lock that needs no folder in common.
fn claim_name(fleet: Hash, bridge: &str) -> Result<UnixDatagram> {
    let lock = SocketAddr::from_abstract_name(Hash::of("bridge", &(fleet, bridge)).to_string())?;
    UnixDatagram::bind_addr(&lock).with_context(|| {
        format!("the bridge {bridge} is running already. Give this one a --name of its own")
    })
}

fn note_file(folder: &Path, fleet: Hash, bridge: &str, kind: &str) -> PathBuf {
    folder.join(format!("{}-{bridge}.{kind}", text::short(fleet)))
}

/// Without notes, a power cut that took bridge and broker would put old readings over new ones.
fn open_notes(folder: &Path, fleet: Hash, bridge: &str) -> Result<(Notes, Sets)> {
    let file = |kind| note_file(folder, fleet, bridge, kind);
    let open = || -> Result<_> {
        fs::create_dir_all(folder)?;
        files::flush_folder_of(folder)?;
        let (saved, laps) = (Saved::open(&file("saved")), Laps::open(&file("milestone")));
        let (overflow, raised) =
            (Elements::open(&file("inserts"))?, Elements::open(&file("raised"))?);
        let subscriptions = Subscriptions::open(&file("subscriptions"));
        Ok((Notes::new(saved, laps, subscriptions), Sets { overflow, raised }))
    };
    open().with_context(|| format!("--map can't keep its --notes in {}", folder.display()))
}

/// The purpose of the connection whose queue matters most, if the bridge has other jobs too.
fn leading_job(args: &Args) -> Option<&'static str> {
    let queued = [
        args.isolation.is_some().then_some(turbines::PURPOSE),
        (!args.map.is_empty()).then_some(inbound::PURPOSE),
    ];
    let has_unqueued = args.state.is_some() || args.publish.is_some() || !args.sparkplug.is_empty();
    let mut queued = queued.into_iter().flatten();
    queued.next().filter(|_| has_unqueued || queued.next().is_some())
}

pub fn command(args: &Args) -> Result<ExitCode> {
    tidewatch_host::logging::start()?;
    let node = &args.connection.client()?;
    let writes = !args.map.is_empty() || !args.sparkplug.is_empty() || args.isolation.is_some();
    let served = bridge::wait_for(node, writes)?;
    let name = &served.name;
    let bridge = args.name.as_ref().map_or(name.clone(), |own| format!("{name}.{own}"));
    let broker = &args.broker.for_bridge(&bridge, served.first_fleet, leading_job(args))?;
    // Not below the decisions' topic, where a subscriber to `TOPIC/#` would take it for one.
    let standing = &args.publish.as_ref().map(|topic| format!("{topic}-isolation"));
    for mapping in &args.map {
        mapping.check(name)?;
        for own in [&args.publish, standing, &args.state, &args.isolation].into_iter().flatten() {
            ensure!(!mapping.covers(own), "{own} is not for readings, and --map covers it");
        }
    }
    if !args.sparkplug.is_empty() {
        tracing::warn!(
            "keep aliases fixed: if a birth that moves one is lost, values go to wrong keys"
        );
    }
    if args.direct_plant {
        tracing::warn!("--direct-plant is ignored: a `true` counts only with a `timestamp`");
    }
    let _name = claim_name(served.first_fleet, &bridge)?;
    let outbound = args.publish.as_ref().zip(args.bookmark.as_ref());
    let folder = args.notes.clone().unwrap_or_else(|| state_dir().join("mqtt"));
    let notes = || open_notes(&folder, served.first_fleet, &bridge);
    // A file that one job needs must not keep retractions from the order. That job waits for it.
    if args.isolation.is_none() {
        outbound.map(|(_, path)| Bookmark::open(path, served.fleet)).transpose()?;
        (!args.map.is_empty()).then(notes).transpose()?;
    }
    let has_turbines = args.state.is_some() || args.isolation.is_some();
    // The register may be old, and that must not keep retractions from the order either.
    if has_turbines && args.isolation.is_none() {
        bridge::turbines(node, name, &args.turbine)?;
    }
    let ours = &Ours::new(name, &args.turbine);
    let turbines = &has_turbines.then(|| ours.look_up(node).ok()).flatten().unwrap_or_default();
    // Each state topic has a connection. Retractions need files too, for their requests and their notes.
    let state_topics_max = files::raise_open_limit() / 2;
    let state_topics = &AtomicU64::new(0);
    let watch =
        &if has_turbines || standing.is_some() { Watch::start(node) } else { Watch::default() };
    let start_reports = || Reporter::start(node, format!("mqtt.{bridge}"));
    let reporter = &writes.then(start_reports).unwrap_or_default();
    let writer = || Writer::new(node, reporter, format!("{name}/mqtt/malformed"), args.stale_after);
    let (writer, counter) = (&writer(), &writer());
    let open_owed =
        |_| Owed::open(note_file(&folder, served.first_fleet, &bridge, "owed"), turbines);
    let owed = args.isolation.as_ref().map(open_owed).transpose()?;

    thread::scope(|threads| {
        if !args.map.is_empty() {
            let run = move || {
                let (mut notes, sets) = notes()?;
                let writer = writer.waiting_for_room(sets);
                for_ever("saving messages", || {
                    inbound::save_messages(&writer, broker, &args.map, &mut notes)
                })
            };
            threads.spawn(move || for_ever("saving messages", run));
        }
        for group in &args.sparkplug {
            let writer = writer.setting_aside();
            let run = move || inbound::follow_group(&writer, broker, name, group);
            threads.spawn(move || for_ever("following Sparkplug", run));
        }
        if let Some((topic, path)) = outbound {
            let open = move || Bookmark::open(path, served.fleet);
            let run = move || outbound::run(node, broker, topic, &mut open()?);
            threads.spawn(move || for_ever("publishing decisions", run));
        }
        if let Some(topic) = standing {
            let run = move || states::publish_isolation(watch, broker, topic);
            threads.spawn(move || for_ever("publishing the fleet's isolation", run));
        }
        let publish_state = move |turbine: String| {
            let Some(prefix) = &args.state else { return };
            if !args.turbine.is_empty() && !ours.is_named(&turbine) {
                return;
            }
            if let Err(error) = topic(&turbine) {
                return tracing::warn!(%error, "that turbine's state is not published");
            }
            if state_topics.fetch_add(1, Ordering::Relaxed) >= state_topics_max {
                let remedy = "Raise the bridge's hard limit on open files";
                return tracing::warn!(turbine, "its state is not published. {remedy}");
            }
            let run = move || states::publish_turbine(watch, broker, prefix, &turbine);
            threads.spawn(move || for_ever("publishing a turbine's state", run));
        };
        turbines.iter().cloned().for_each(publish_state);
        if has_turbines {
            let run = move || loop {
                thread::sleep(REGISTER_EVERY);
                ours.look_up(node)?.into_iter().for_each(publish_state);
            };
            threads.spawn(move || for_ever("following the register", run));
        }
        if let Some((prefix, owed)) = args.isolation.as_ref().zip(owed) {
            let (node, watch, reporter) = (node.clone(), watch.clone(), reporter.clone());
            let heard = note_file(&folder, served.first_fleet, &bridge, "plants");
            let heard = Notebook::open(heard, "a bridge's plants", turbines);
            let to = Outlets { node, watch, reporter, owed };
            threads.spawn(|| counter.count_for_ever());
            threads.spawn(move || {
                let mut isolations = Isolations::of(ours, broker, to, heard);
                for_ever("bringing word of isolation", || {
                    isolations.follow(counter, broker, prefix)
                })
            });
        }
    });
    Ok(ExitCode::SUCCESS)
}
