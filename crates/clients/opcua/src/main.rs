//! `tidewatch-opcua`: a bridge between a node and a plant that speaks OPC UA.
//!
//! It subscribes to turbines' servers, brings their report on isolation, and serves lockout state
//! to SCADA. Every session is signed and encrypted. Each job has its own thread and session, so
//! none waits behind another.

mod audit;
mod browse;
mod chains;
mod changes;
mod clock;
mod config;
mod connection;
mod grants;
mod health;
mod identity;
mod isolation;
mod naming;
mod pulse;
mod readings;
mod relay;
mod server;
mod session;
mod status;
mod strays;
mod trial;
mod undecodable;
mod values;

use std::path::PathBuf;
use std::thread;

use anyhow::{Result, bail, ensure};
use clap::Parser;
use tidewatch_api_types::ANY_TURBINE;
use tidewatch_api_types::text;
use tidewatch_bridge::{
    self as bridge, Notebook, Outlets, Owed, Reporter, Watch, Writer, for_ever,
};
use tidewatch_client::Connection;
use tidewatch_fleet::Hash;
use tidewatch_host::logging;

use self::audit::Audit;
use self::config::Config;
use self::identity::Identity;
use self::naming::Naming;
use self::strays::Strays;
use self::trial::Trial;
use self::undecodable::Undecodable;

#[cfg(panic = "abort")]
compile_error!("one bad handshake would end this program, and the retractions that it carries");

/// Bridge a plant's OPC UA servers and clients to a Tidewatch node.
#[derive(Parser)]
#[command(version)]
struct Args {
    /// The bridge's settings, in TOML: what to subscribe to and what to serve.
    #[arg(value_name = "FILE")]
    config: PathBuf,
    #[command(flatten)]
    connection: Connection,
}

fn main() -> Result<()> {
    logging::abort_on_panic();
    let outcome = run(&Args::parse());
    logging::flush();
    outcome
}

fn run(args: &Args) -> Result<()> {
    logging::start()?;
    tidewatch_host::files::raise_open_limit();
    let Config { pki, stale_after_s, serve, source: sources, is_salvaged } =
        &Config::read(&args.config)?;
    let will_write = !sources.is_empty() || *is_salvaged;
    ensure!(serve.is_some() || will_write, "give it a [serve] or a [[source]]");
    let node = &args.connection.client()?;
    let name = &bridge::wait_for(node, will_write)?.name;
    let identity = &Identity::open(pki, name, serve.as_ref().map(|serve| serve.host.as_str()))?;
    // The register may be old, and that must not keep retractions from the order.
    if let Some(serve) = serve.as_ref().filter(|_| sources.iter().all(|it| it.isolated.is_none())) {
        bridge::turbines(node, name, &serve.turbines)?;
    }
    // Its folder tells it from another on the same node, and outlasts its certificate.
    let folder = Hash::of("bridge", &pki.canonicalize()?.to_string_lossy());
    let start_reports = || Reporter::start(node, format!("opcua.{}", text::short(folder)));
    let reporter = &will_write.then(start_reports).unwrap_or_default();
    let watch = &Watch::start(node);
    let dropped_key = format!("{name}/opcua/dropped");
    let writer = &Writer::new(node, reporter, dropped_key, *stale_after_s);
    let speaking = sources.iter().filter(|it| it.isolated.is_some());
    let speaking = Vec::from_iter(speaking.map(|it| it.name.clone()));
    let owed = Owed::open(pki.join("owed.json"), &speaking)?;
    let to =
        &Outlets { node: node.clone(), watch: watch.clone(), reporter: reporter.clone(), owed };
    let strays = &Strays::new(to);
    let named = &Notebook::open(pki.join("named.json"), "a bridge's list of named servers", &[]);
    let tested = &Notebook::open(pki.join("tested.json"), "a bridge's list of tested sources", &[]);
    // Salvaged settings may have lost a source. No sound source has this name.
    strays.set_doubt("/", *is_salvaged);

    thread::scope(|threads| {
        if let Some(serve) = serve {
            let run = || {
                let turbines = &bridge::turbines(node, name, &serve.turbines)?;
                block_on(server::run(serve, identity, watch, turbines))
            };
            threads.spawn(move || for_ever("serving", run));
        }
        threads.spawn(|| strays.retract_for_ever(name));
        let is_former = |it: &String| it != ANY_TURBINE && !speaking.contains(it);
        for turbine in to.owed.notes.all().into_keys().filter(is_former) {
            threads.spawn(move || isolation::retract_former(&turbine, to, strays));
        }
        for source in sources {
            let keys = format!("{name}/{}/", source.name);
            let writer = writer.setting_aside();
            let (mut odd, mut audit) = (Undecodable::default(), Audit::default());
            let run = move || {
                let kept = (&mut odd, &mut audit);
                block_on(readings::follow(source, identity, &keys, &writer, kept))
            };
            if !source.nodes.is_empty() {
                threads.spawn(|| for_ever(&format!("reading {}", source.name), run));
            }
            let Some(variable) = &source.isolated else { continue };
            let naming = Naming::of(source, sources, named);
            let trial = Trial::of((source, variable), sources, tested, !naming.is_in_doubt());
            let mut word = isolation::Follower::new(to, strays, source, naming, trial);
            let run = move || {
                let follow = async |session: &_| word.follow(session, variable).await;
                let failure = block_on(async {
                    tokio::select! {
                        biased;
                        failure = isolation::until_stopping(to) => failure,
                        failure = session::run(source, identity, follow) => failure,
                    }
                });
                word.lose_source();
                failure
            };
            threads.spawn(|| for_ever(&format!("asking whether {} is isolated", source.name), run));
        }
    });
    Ok(())
}

/// A runtime for one attempt at one job. Whatever the attempt started ends with it, and so does a
/// panic in the library, which a stranger's bytes can cause.
fn block_on<T>(job: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    logging::outlive_panics(move || runtime.block_on(job)).unwrap_or_else(|| bail!("it panicked"))
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;
    use tidewatch_reference::{assert_current, commands, settings};

    #[test]
    fn manual_lists_the_opc_ua_bridges_options_as_they_are() {
        assert_current("commands.md", "tidewatch-opcua", &commands(super::Args::command()));
    }

    #[test]
    fn manual_lists_the_opc_ua_bridges_settings_as_they_are() {
        let tables = [
            ("Top-level keys of the bridge's file", "Config"),
            ("`[serve]`", "Serve"),
            ("`[[source]]`", "Source"),
            ("`[source.login]`", "Login"),
        ];
        let source = "crates/clients/opcua/src/config.rs";
        let tables = tables.map(|(heading, name)| settings(heading, source, name));
        assert_current("settings.md", "tidewatch-opcua", &tables.concat());
    }
}
