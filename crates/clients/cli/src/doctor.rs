//! `tidewatch doctor`: looks over a node's folder, its machine and the running node, and says what
//! to do about what it finds. It reads the node's metrics, so it needs no token and sees what the
//! alerts see. It never takes the folder's lock, which could keep a node from starting.
//!
//! It believes only the process that runs on this very folder. A disk may hang, so whatever reads one does
//! so on a thread of its own, and fails if that does not come back.

use std::collections::HashMap;
use std::fs;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener, UdpSocket};
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use tidewatch_api_types::CERTIFICATE_NOTICE;
use tidewatch_fleet::{Genesis, Rules, Timestamp};
use tidewatch_host::clock;
use tidewatch_host::cryptography;
use tidewatch_host::release;
use tidewatch_node::{ClockStep, StartError};
use tidewatch_server::api;
use tidewatch_storage::disk;
use tidewatch_storage::disk::{Limit, Outlook, Segments};
use tidewatch_storage::folder::tokens::Tokens;
use tidewatch_storage::folder::{Config, Folder, read_key};
use tidewatch_transport::{Surveyor, is_ours};
use ureq::Agent;
use ureq::tls::TlsConfig;

use super::print;

/// The shipped alert rules have these limits too.
const FREE_BYTES_MIN: u64 = 1 << 30;
const CLOCK_LEAD_MAX_S: f64 = 60.;
const CLOCK_LAG_MAX_S: f64 = 10.;
/// Far more than the worst weather, or a roll call, takes.
const ROUND_AGE_MAX_S: f64 = 60.;
const MARGIN_SHARE_MIN: f64 = 0.05;

/// A round waits for a flush, so a slower disk keeps this node's votes from counting.
const FLUSH_MAX_S: f64 = 0.5;
/// A decision takes eight hops, and a round's own burst makes about half of this on a vessel's uplink.
const QUEUE_MAX_S: f64 = 0.3;
const ANSWER_TIME_MAX: Duration = Duration::from_secs(10);
/// For all checks together, which run side by side.
const HANG_MAX_S: u64 = 30;

#[derive(Debug, clap::Args)]
#[command(after_help = "It exits 1 if any check fails.")]
pub struct Args {
    /// The node's folder.
    #[arg(long, value_name = "NODE_DIR")]
    dir: PathBuf,
}

enum Finding {
    Sound(String),
    /// Worth knowing, and no reason to fail.
    Note(String),
}

use Finding::{Note, Sound};

type Findings = Vec<(&'static str, Result<Finding>)>;
type Check = fn(&Folder, &Config) -> Findings;

pub fn command(args: &Args) -> Result<ExitCode> {
    let (folder, mut patience_s) = (Folder::new(&args.dir), HANG_MAX_S);
    let reader = folder.clone();
    let config = outcome(&aside(move || reader.config()), &mut patience_s)??;
    let checks: [(_, Check); 7] = [
        ("folder", |folder, _| vec![("folder", files(folder))]),
        ("secrets", |folder, config| vec![("secrets", secrets(folder, config))]),
        ("api", |folder, config| vec![("api", exposure(folder, config))]),
        ("disk", |folder, _| vec![("disk", space(folder))]),
        ("history", |folder, config| vec![("history", history(folder, config))]),
        ("config", |folder, config| {
            Vec::from_iter(stray_interests(folder, config).map(|it| ("config", Ok(it))))
        }),
        ("node", running_node),
    ];
    let checks = checks.map(|(subject, check)| {
        let (folder, config) = (folder.clone(), config.clone());
        (subject, aside(move || check(&folder, &config)))
    });
    let mut has_failed = false;
    for (subject, check) in checks {
        let findings = outcome(&check, &mut patience_s);
        for (subject, finding) in findings.unwrap_or_else(|it| vec![(subject, Err(it))]) {
            has_failed |= finding.is_err();
            let (mark, text) = match finding {
                Ok(Sound(text)) => ("ok", text),
                Ok(Note(text)) => ("note", text),
                Err(failure) => ("FAIL", format!("{failure:#}")),
            };
            print::line(format!("{mark:4}  {subject:7}  {}", print::plain(&text)));
        }
    }
    Ok(ExitCode::from(u8::from(has_failed)))
}

fn aside<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> Receiver<T> {
    let (tell, told) = mpsc::channel();
    thread::spawn(move || tell.send(work()));
    told
}

/// It waits a second at a time, so that a pause of the whole process counts for one.
fn outcome<T>(work: &Receiver<T>, patience_s: &mut u64) -> Result<T> {
    loop {
        match work.recv_timeout(Duration::from_secs(1)) {
            Err(RecvTimeoutError::Timeout) if *patience_s > 0 => *patience_s -= 1,
            Err(RecvTimeoutError::Timeout) => {
                bail!(
                    "the disk has given no answer in {HANG_MAX_S} s. See `dmesg`, and repair or replace it"
                )
            }
            outcome => return outcome.context("this check has crashed"),
        }
    }
}

fn running_node(folder: &Folder, config: &Config) -> Findings {
    if !is_ours(config.api) {
        let absence = anyhow!(
            "this machine does not have the address {}. The node can run and vote, but no client can \
             reach it. Bring that interface up, or change `api` in {}",
            config.api.ip(),
            folder.config_path().display()
        );
        return vec![("node", Err(absence)), ("clock", clock_against_genesis(folder))];
    }
    let absence = match Metrics::scrape(config) {
        Ok(metrics) if metrics.may_be_of(folder) => {
            let mut findings = vec![
                ("flushes", flushes(&metrics)),
                ("version", version(&metrics)),
                ("paths", paths(&metrics, folder, config)),
                ("queue", Ok(modem_queue(&metrics))),
                ("fleet", reach(&metrics, config)),
                ("key", use_of_keys(&metrics)),
                ("clock", clock_against_fleet(&metrics)),
            ];
            findings.extend(old_certificate(&metrics, folder, config).map(|it| ("tls", it)));
            findings.extend(notifiers(&metrics).err().map(|it| ("paging", Err(it))));
            return findings;
        }
        Ok(_) => Err(anyhow!(
            "the node that answers at {} runs on another folder. Stop that one, or change `api` in {}",
            config.api,
            folder.config_path().display()
        )),
        Err(silence) => explain(silence, folder, config),
    };
    vec![("node", absence), ("clock", clock_against_genesis(folder))]
}

fn files(folder: &Folder) -> Result<Finding> {
    let (genesis, key) = (folder.genesis()?, folder.key()?.public());
    genesis.check_possession()?;
    let roster = folder.chain(&genesis)?.roster().clone();
    let fleet = format!("fleet {} ({})", genesis.name, print::short(genesis.fleet()));
    let next = read_key(&folder.next_key_path()).ok().map(|it| it.public());
    let me = roster.members.iter().find(|it| it.key == key || Some(it.key) == next);
    let me = me.ok_or_else(|| StartError::unlisted(key, &roster))?;
    Ok(Sound(format!("{} of {fleet}", me.name)))
}

fn use_of_keys(metrics: &Metrics) -> Result<Finding> {
    ensure!(
        metrics.get("observed_twin") == 0.,
        "ANOTHER MACHINE is writing with this node's key. Stop one of the two. If the other is not \
         yours, change the key"
    );
    Ok(match metrics.get("observed_late_authors") {
        0. => Sound("no other machine is seen to write with it".into()),
        _ => Note(
            "updates have come under a key that was retired long before. See `tidewatch status`"
                .into(),
        ),
    })
}

fn notifiers(metrics: &Metrics) -> Result<()> {
    ensure!(
        metrics.get("notifiers_down") == 0.,
        "a notifier is down, or can't deliver, so ALARMS MAY PAGE NOBODY. Read `journalctl -u tidewatch-notify`"
    );
    Ok(())
}

/// A node reads its certificate only as it starts.
fn old_certificate(metrics: &Metrics, folder: &Folder, config: &Config) -> Option<Result<Finding>> {
    let served = Timestamp(metrics.get("certificate_end_timestamp_seconds") as u64 * 1000);
    let is_other = served.0 != 0 && served != *api::certificate_dates(folder, config)?.end();
    let text = "the node still serves the certificate that it started with";
    is_other.then(|| expiry(text, served, "Restart the node"))
}

fn expiry(text: &str, end: Timestamp, remedy: &str) -> Result<Finding> {
    let (now, date) = (clock::wall(), tidewatch_api_types::Time::from(end));
    ensure!(now <= end, "{text}, which expired at {date}, so clients refuse it. {remedy}");
    Ok(match end.since(now) < CERTIFICATE_NOTICE {
        true => Note(format!("{text}, which expires at {date}. {remedy}")),
        false => Sound(format!("{text}, which holds for two weeks or more")),
    })
}

/// A start can't refuse these, since the member may yet join.
fn stray_interests(folder: &Folder, config: &Config) -> Option<Finding> {
    let mut prefixes = config.interests().ok()?.prefixes?;
    let chain = folder.chain(&folder.genesis().ok()?).ok()?;
    for name in chain.roster().iter().map(|(_, it)| it.name.as_str()).chain(["fleet"]) {
        let own = format!("{name}/");
        prefixes.retain(|it| !it.starts_with(&own) && !own.starts_with(it));
    }
    (!prefixes.is_empty()).then(|| Note(format!("these interests match no member: {prefixes:?}")))
}

fn secrets(folder: &Folder, config: &Config) -> Result<Finding> {
    let tokens = Tokens::at(folder.path());
    let tls_key = config.tls.iter().map(|tls| folder.path().join(&tls.key));
    for path in tls_key.chain([folder.key_path(), tokens.path()]) {
        let is_open = fs::metadata(&path).is_ok_and(|file| file.permissions().mode() & 0o077 != 0);
        ensure!(!is_open, "other users have access to a secret. Run: chmod 600 {}", path.display());
    }
    Ok(match tokens.list()?.len() {
        0 => Note("nobody can use the API yet. Run `tidewatch token issue`".into()),
        count => Sound(format!("private; tokens issued: {count}")),
    })
}

fn exposure(folder: &Folder, config: &Config) -> Result<Finding> {
    let address = config.api;
    Ok(match api::security(folder, config)? {
        Some(_) if let Some(dates) = api::certificate_dates(folder, config) => {
            let text = format!("{address}, with TLS under a certificate");
            ensure!(
                *dates.start() <= clock::wall(),
                "{text} that holds only from {}. Check this clock, and that of its maker",
                tidewatch_api_types::Time::from(*dates.start())
            );
            expiry(&text, *dates.end(), "Renew it, and restart the node")?
        }
        Some(_) => Sound(format!("{address}, with TLS")),
        None if address.ip().is_loopback() => Sound(format!("{address}, for this machine only")),
        None => Note(format!("{address}, with no TLS: tokens can be read off the network")),
    })
}

fn space(folder: &Folder) -> Result<Finding> {
    tidewatch_host::files::ensure_no_broken_link(&folder.data())?;
    if !folder.data().exists() {
        return Ok(Note("data/ is gone. The node will make it again, and catch up".into()));
    }
    disk::version::check(&folder.data())?;
    let (free, size) = folder.room().bytes().context("can't measure the disk")?;
    let text = format!("{:.1} GB free of {:.1}", free as f64 / 1e9, size as f64 / 1e9);
    ensure!(free >= FREE_BYTES_MIN, "only {text}. Make room: a full disk takes no proposals");
    ensure!(
        !folder.room().is_closed_to_telemetry(),
        "only {text}, which is kept for decisions. Telemetry is refused until other nodes have this \
         one's history. Make room, or check the link"
    );
    Ok(if free < size / 10 { Note(text) } else { Sound(text) })
}

fn history(folder: &Folder, config: &Config) -> Result<Finding> {
    let (segments, retention) = (Segments::at(&folder.data()), config.history);
    let outlook = || {
        let key = folder.key().ok()?.public();
        let roster = folder.chain(&folder.genesis().ok()?).ok()?.roster().clone();
        let (me, _) = roster.iter().find(|(_, member)| member.key == key)?;
        segments.outlook(me, retention, folder.room().for_history().ok()?, clock::wall())
    };
    let Some([fleet, own]) = outlook() else {
        return Ok(Sound("too little has been written to say how long it will be kept".into()));
    };
    let describe = |Outlook { bytes_a_day, days, limit }, kind| {
        if !days.is_finite() {
            return "whole, since none is being written".into();
        }
        let lasts = if days < 2.0 {
            format!("{:.1} hours", days * 24.0)
        } else {
            format!("{days:.0} days")
        };
        let limit = match limit {
            Limit::Days => format!("{kind}_days"),
            Limit::Megabytes => format!("{kind}_mb"),
            Limit::Disk => "the disk".into(),
        };
        format!("for {lasts} ({:.1} MB a day, limited by {limit})", bytes_a_day / 1e6)
    };
    let text = format!(
        "the fleet's will be kept {}, and this node's own {}",
        describe(fleet, "fleet"),
        describe(own, "own")
    );
    let falls_short = |it: Outlook, days: Option<u32>| {
        it.limit == Limit::Disk || days.is_some() && it.limit != Limit::Days
    };
    Ok(match falls_short(fleet, retention.fleet_days) || falls_short(own, retention.own_days) {
        true => Note(format!("{text}: less than its configuration allows")),
        false => Sound(text),
    })
}

fn flushes(metrics: &Metrics) -> Result<Finding> {
    ensure!(metrics.get("disk_failed") == 0., "the node can save nothing. Its log says why");
    let mean = metrics.get("flush_seconds_total") / metrics.get("flushes_total").max(1.);
    let recent = metrics.get("recent_flush_seconds");
    let text = format!("{:.1} ms on average, and {:.1} ms lately", mean * 1e3, recent * 1e3);
    Ok(if recent > FLUSH_MAX_S { Note(format!("{text}: the disk is slow")) } else { Sound(text) })
}

fn version(metrics: &Metrics) -> Result<Finding> {
    let installed = env!("CARGO_PKG_VERSION");
    let running = metrics.choice("build").unwrap_or("another version");
    ensure!(running == installed, "{installed} is installed, but {running} runs. Restart the node");
    ensure!(
        metrics.get("outdated") == 0.,
        "the fleet has left {installed} behind. Install the fleet's release, and keep this folder"
    );
    let old_rules = release::THIS.need_for_rules(metrics.get("rules") as Rules);
    let installed = old_rules.iter().fold(installed.to_owned(), |it, need| format!("{it}; {need}"));
    Ok(match metrics.get("peer_mismatches_total") {
        0. if old_rules.is_some() => Note(installed),
        0. => Sound(installed),
        count => Note(format!(
            "{installed}; {count} handshakes met another wire format or another fleet. \
             Compare versions and genesis files with the other members"
        )),
    })
}

fn paths(metrics: &Metrics, folder: &Folder, config: &Config) -> Result<Finding> {
    let holed = metrics.get("peers_black_hole");
    ensure!(
        holed == 0.,
        "large packets are lost on the way to {holed} neighbours, so they go in pieces if they can. The \
         path needs an MTU of 1,280 or more. Check tunnels and routers on it"
    );
    let roster = folder.chain(&folder.genesis()?)?.roster().clone();
    let surveyor = Surveyor::new(config, &roster);
    let (lans, uplinks) = (surveyor.look().lans(), config.uplinks());
    let platforms = Vec::from_iter(roster.all_active().filter_map(|(_, member)| member.address));

    let mut notes = Vec::new();
    for (family, is_v4) in [("IPv4", true), ("IPv6", false)] {
        let cut_off =
            platforms.iter().filter(|it| it.is_ipv4() == is_v4 && !surveyor.has_route(**it));
        if let count @ 1.. = cut_off.count() {
            notes.push(format!(
                "this machine has no way to the {family} addresses of {count} platforms: give it {family}"
            ));
        }
    }
    if surveyor.has_lost_address() {
        notes.push(format!("it lacks the address {}, and uses any that it has", config.peer.ip()));
    }
    let is_down = |name: &&str| metrics.get(&format!("uplink_down{{uplink=\"{name}\"}}")) == 1.;
    notes.extend(
        uplinks.iter().map(|it| it.name()).filter(is_down).map(|it| format!("{it} is down")),
    );
    if metrics.get("behind_nat") == 1. && !config.vessel {
        notes.push("a NAT or a firewall keeps calls out, so it dials out and is introduced".into());
    }
    let open = platforms.len() as f64 - metrics.get("platforms_behind_nat");
    if open * 3. < platforms.len() as f64 {
        notes.push(format!("only {open} platforms take calls: give more a public address"));
    }
    let on_lans = match &lans[..] {
        [] => "it looks for members on no LAN".into(),
        _ => format!("neighbours on {}: {}", lans.join(", "), metrics.get("peers_on_lan")),
    };
    let text = [&notes[..], &[on_lans]].concat().join("; ");
    ensure!(
        metrics.get("peers") > 0.
            || metrics.get("member") == 0.
            || metrics.choice("state") == Some("live"),
        "nobody can be reached: {text}. If the link itself works, the platforms may all be behind \
         CGNAT. Then give some a public address, or forward a UDP port to them"
    );
    Ok(match roster.all_active().count() {
        1 => Sound("it is the only member".into()),
        _ if notes.is_empty() => Sound(format!("no uplink is down; {text}")),
        _ => Note(text),
    })
}

fn modem_queue(metrics: &Metrics) -> Finding {
    let [up, down] = ["up", "down"]
        .map(|way| metrics.get(&format!("link_queue_peak_seconds{{direction=\"{way}\"}}")));
    let waits =
        format!("{:.0} ms on the way up and {:.0} ms on the way down", up * 1e3, down * 1e3);
    if up.max(down) <= QUEUE_MAX_S {
        return Sound(format!("packets have lately waited at most {waits}"));
    }
    Note(format!(
        "packets have lately waited {waits} in the modem's queue, which slows every decision here. A fade \
         or someone's transfer is filling the link. Have the router or the modem put DSCP AF21 first: \
         networks.md has a recipe"
    ))
}

fn reach(metrics: &Metrics, config: &Config) -> Result<Finding> {
    let [reachable, needed, total] =
        ["weight_reachable", "weight_needed", "weight_roster"].map(|name| metrics.get(name));
    let (peers, weight) =
        (metrics.get("peers"), format!("{reachable} of {total}, {needed} needed"));
    if metrics.choice("state") == Some("live") {
        let text = format!("it is live; neighbours: {peers}; weight in reach: {weight}");
        let is_thin = reachable < total && reachable - needed < MARGIN_SHARE_MIN * total;
        return Ok(if is_thin { Note(format!("{text}: a thin margin")) } else { Sound(text) });
    }
    ensure!(metrics.get("member") == 1., "it was removed or expelled. The stewards can readmit it");
    ensure!(
        peers > 0.,
        "no peer answers. Check the link, that UDP passes at {}, and that other nodes list this \
         one as active",
        config.peer
    );
    ensure!(
        metrics.get("disk_halts_fleet") != 1.,
        "its disk is old, empty or a copy, so it may not vote, and the others are no quorum without it. \
         Waiting will not help. Put back the very data/ that it last ran on, or see `tidewatch refound`"
    );
    ensure!(
        metrics.get("following") == 0.,
        "its link is too thin for what the fleet is ordering, so for now it has only checkpoints. It can \
         propose, and be read with --stale. Check the link"
    );
    ensure!(
        reachable >= needed,
        "no supermajority in reach ({weight}). See `tidewatch members --stale`"
    );
    let round_age_s = metrics.get("round_age_seconds");
    if round_age_s > ROUND_AGE_MAX_S {
        bail!(
            "no round has ended for {round_age_s} s, though a supermajority is in reach ({weight}). A \
             member that is needed may not be voting: run `tidewatch doctor` at each"
        );
    }
    bail!("it hears the fleet, but has not caught up. Give it two minutes")
}

fn clock_against_fleet(metrics: &Metrics) -> Result<Finding> {
    let lead_s = metrics.get("clock_step_seconds") as i64;
    ensure!(lead_s == 0, ClockStep { lead_s, is_shared: metrics.get("clock_step_shared") == 1. });
    let lead = metrics.get("clock_lead_seconds");
    ensure!(lead >= -CLOCK_LAG_MAX_S, "{:.0} s behind the fleet. Repair the time service", -lead);
    if metrics.choice("state") != Some("live") {
        return Ok(Note("it can't be compared with the fleet's until the node is live".into()));
    }
    ensure!(lead <= CLOCK_LEAD_MAX_S, "{lead:.0} s ahead of the fleet. Repair the time service");
    Ok(Sound(format!("{lead:.1} s ahead of agreed time, which trails by a few rounds")))
}

fn clock_against_genesis(folder: &Folder) -> Result<Finding> {
    let is_possible = folder.genesis().map_or(true, |genesis| genesis.founded <= clock::wall());
    ensure!(is_possible, "it shows a time before the fleet was founded. Repair the time service");
    Ok(Note("it can't be compared with the fleet's until the node runs".into()))
}

fn explain(silence: anyhow::Error, folder: &Folder, config: &Config) -> Result<Finding> {
    let Config { api, peer, .. } = config;
    TcpListener::bind(api)
        .with_context(|| format!("no answer at {api} ({silence}), and it can't be bound"))?;
    let may_move = |it: Genesis| Surveyor::new(config, &it.roster()).has_lost_address();
    if !folder.genesis().is_ok_and(may_move) {
        UdpSocket::bind(peer)
            .with_context(|| format!("it is not running, and can't bind {peer}"))?;
    }
    bail!("it is not running. Start it: {}", folder.start_command())
}

/// Samples by name and labels, without the `tidewatch_` that they all start with.
struct Metrics(HashMap<String, f64>);

impl Metrics {
    fn scrape(config: &Config) -> Result<Metrics> {
        let mut address = config.api;
        match address {
            _ if !address.ip().is_unspecified() => {}
            SocketAddr::V4(_) => address.set_ip(Ipv4Addr::LOCALHOST.into()),
            SocketAddr::V6(_) => address.set_ip(Ipv6Addr::LOCALHOST.into()),
        }
        // The certificate names the node as others know it. This sends nothing secret, and to the
        // machine's own address.
        let tls = TlsConfig::builder().unversioned_rustls_crypto_provider(cryptography::provider());
        let agent = Agent::config_builder().tls_config(tls.disable_verification(true).build());
        let agent = agent.proxy(None).timeout_global(Some(ANSWER_TIME_MAX)).build().new_agent();
        let scheme = if config.tls.is_some() { "https" } else { "http" };
        let answer = agent.get(format!("{scheme}://{address}/metrics")).call()?;
        let text = answer.into_body().read_to_string()?;
        let samples = text.lines().filter_map(|line| {
            let (name, value) = line.strip_prefix("tidewatch_")?.rsplit_once(' ')?;
            Some((name.into(), value.parse().ok()?))
        });
        let metrics = Metrics(samples.collect());
        ensure!(metrics.choice("state").is_some(), "what answers there is not a node");
        Ok(metrics)
    }

    /// A folder whose mark can't be read may be any node's.
    fn may_be_of(&self, folder: &Folder) -> bool {
        self.0.get("folder").zip(folder.mark()).is_none_or(|(&said, mark)| said == f64::from(mark))
    }

    fn get(&self, name: &str) -> f64 {
        self.0.get(name).copied().unwrap_or_default()
    }

    /// The label of the one sample of `name` that is 1.
    fn choice(&self, name: &str) -> Option<&str> {
        let mut chosen = self.0.iter().filter(|&(_, &value)| value == 1.);
        chosen.find_map(|(sample, _)| sample.strip_prefix(name)?.split('"').nth(1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_follower_is_not_told_to_wait_until_it_has_caught_up() {
        let config = toml::from_str("api = '127.0.0.1:1'\npeer = '127.0.0.1:2'").unwrap();
        let samples = ["member", "peers", "following"].map(|name| (name.into(), 1.));
        let said = reach(&Metrics(samples.into()), &config).err().unwrap().to_string();
        assert!(said.contains("its link is too thin"), "{said}");
    }
}
