//! What plants and people truly said, who could have heard it, and what their requests were answered.
//!
//! Nothing here is read from a node's state. Of the order it has only what a client is told of its own
//! request: granted or refused, and at which position.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_fleet::Hash;

use super::{Denier, Giver, Site, Source, Story};

/// What was heard for so long on end must be missed when it stops. A bridge's first answer may take as long.
const STEADY_AFTER: Duration = Duration::from_secs(5);
/// A plant that says nothing for so long has fallen silent, and its next `false` is news.
const SILENCE: Duration = Duration::from_secs(21);
/// An isolation report that took longer to reach its bridge does not show that its plant is back.
const PROMPT: Duration = Duration::from_secs(1);
/// A bridge that is new to its node has ten seconds to connect. One that takes so long was not listening.
const DEAF_AFTER: Duration = Duration::from_secs(12);
/// A bridge reports every second.
const REPORTS_STOPPED: Duration = Duration::from_secs(3);

pub struct Truth {
    pub has_register: bool,
    pub is_a_string: bool,
    /// For each lockout of the string, the ids of its parts, by turbine.
    pub strings: Vec<Vec<Hash>>,
    /// The position at which each lockout was released.
    pub released: BTreeMap<Hash, u64>,
    /// From each of these positions, whether the register has a further turbine on the string.
    pub string_is_longer: BTreeMap<u64, bool>,
    pub turbines: Vec<Record>,
    pub granted: BTreeMap<Hash, Grant>,
    /// By reader and host: the last moment of the host that anything could have told the reader of.
    pub news: Vec<Vec<Duration>>,
    /// By reader and host: when one was last down, or cut off from the other.
    pub parted_at: Vec<Vec<Duration>>,
}

#[derive(Clone, Copy)]
pub struct Grant {
    pub position: u64,
    pub at: Duration,
}

/// Of one turbine.
pub struct Record {
    pub site: Site,
    /// The position of each move to the other platform.
    pub moves: Vec<u64>,
    pub has_crew: bool,
    /// Since when the turbine has been running, whatever anyone hears of that.
    pub runs_since: Option<Duration>,
    pub reports: Vec<IsolationReport>,
    pub denials: Vec<Denial>,
    /// Those that its bridge has proposed.
    retractions: Vec<Hash>,
    /// One of those was granted at a node that had never been its platform.
    pub has_a_strangers_bar: bool,
    /// Its platform refused a person's NOT isolated for an id that it did not know, and so doubts all its turbines.
    pub may_have_been_denied: bool,
    /// By host.
    pub ears: Vec<Ear>,
    /// When the bridge was last dead, or shut out by its node.
    pub bridge_failed_at: Duration,
    /// The plant's present run of `false`.
    pub run: Option<Run>,
    /// What the bridge has heard since its last report: when, whether it is `true`, and when that was said.
    unreported: Vec<(Duration, bool, Duration)>,
}

#[derive(Clone, Copy)]
pub struct Run {
    first_said: Duration,
    pub first_heard: Duration,
    pub last_heard: Duration,
    pub host: usize,
}

/// "Isolated", as it was asked of a node.
#[derive(Clone, Copy)]
pub struct IsolationReport {
    pub id: Hash,
    /// None for the plant.
    pub by: Option<Giver>,
    pub host: usize,
    pub lockout: Hash,
    /// The retraction that its speaker had been shown.
    pub after: Option<u64>,
    pub sure_at: Duration,
    pub given_at: Duration,
}

/// A NOT isolated that was not plainly refused.
#[derive(Debug)]
pub struct Denial {
    /// None for the plant.
    pub by: Option<Denier>,
    pub host: usize,
    /// When its speaker began to say so. Only a plant goes on.
    pub since: Duration,
    pub said_at: Duration,
    pub heard_at: Duration,
    /// When its node had it. A plant's waits for its bridge to be let in.
    pub told_at: Option<Duration>,
    /// The proposal that carries it.
    pub id: Option<Hash>,
    /// When its node lost all that it had of it. That matters only until it is granted, like the next two.
    pub node_forgot: Option<Duration>,
    pub is_with_a_bridge: bool,
    /// Its speaker had no answer, or it is a plant's at a node that is not its platform.
    pub is_void: bool,
}

/// What one host has been told of a turbine by its bridge.
#[derive(Clone, Default)]
pub struct Ear {
    pub bridge: Voice,
    /// The bridge's connection to its broker or server.
    pub connection: Voice,
    pub plant: Voice,
    /// When the last `true` came to the bridge.
    pub true_at: Option<Duration>,
    /// From each of these moments, a `false` may have been missed.
    pub gaps: Vec<Duration>,
    /// The first and the last report of each long span in which the bridge reported with no connection.
    pub deaf_spans: BTreeMap<Duration, Duration>,
    /// The same of the present span, however short.
    deaf: Option<(Duration, Duration)>,
}

#[derive(Clone, Copy, Default)]
pub struct Voice {
    pub last: Duration,
    /// The first and the last time that it had been heard steadily.
    pub steady: Option<(Duration, Duration)>,
    since: Option<Duration>,
}

impl Voice {
    fn hear(&mut self, at: Duration) {
        self.since.take_if(|_| at >= self.last + SILENCE / 2);
        if at >= *self.since.get_or_insert(at) + STEADY_AFTER {
            self.steady = Some((self.steady.map_or(at, |it| it.0), at));
        }
        self.last = self.last.max(at);
    }
}

impl Denial {
    pub fn new(by: Option<Denier>, host: usize, now: Duration) -> Denial {
        Denial {
            by,
            host,
            since: now,
            said_at: now,
            heard_at: now,
            told_at: by.map(|_| now),
            id: None,
            node_forgot: None,
            is_with_a_bridge: by.is_none(),
            is_void: false,
        }
    }
}

impl Truth {
    pub fn new(story: &Story) -> Truth {
        let hosts = story.shape.weights().len();
        let record = |&site: &Site| {
            let ears = vec![Ear::default(); hosts];
            let (moves, has_crew, reports, denials, retractions, bridge_failed_at, run, unreported) =
                Default::default();
            Record {
                site,
                moves,
                has_crew,
                reports,
                denials,
                retractions,
                runs_since: None,
                has_a_strangers_bar: false,
                may_have_been_denied: false,
                ears,
                bridge_failed_at,
                run,
                unreported,
            }
        };
        Truth {
            has_register: story.has_register,
            is_a_string: story.is_a_string,
            strings: Vec::new(),
            released: BTreeMap::new(),
            string_is_longer: BTreeMap::new(),
            turbines: story.sites.iter().map(record).collect(),
            granted: BTreeMap::new(),
            news: vec![vec![Duration::ZERO; hosts]; hosts],
            parted_at: vec![vec![Duration::ZERO; hosts]; hosts],
        }
    }

    pub fn survey(&mut self, now: Duration, are_linked: impl Fn(usize, usize) -> bool) {
        let hosts = self.news.len();
        for (reader, host) in (0..hosts * hosts).map(|it| (it / hosts, it % hosts)) {
            if !are_linked(reader, host) {
                self.parted_at[reader][host] = now;
                continue;
            }
            self.news[reader][host] = now;
            for third in 0..hosts {
                self.news[reader][third] = self.news[reader][third].max(self.news[host][third]);
            }
        }
    }

    pub fn node_stops(&mut self, now: Duration, host: usize) {
        self.parted_at[host].fill(now);
        self.parted_at.iter_mut().for_each(|it| it[host] = now);
        for Ear { bridge, connection, plant, deaf, .. } in self.ears_of(host) {
            (bridge.since, connection.since, plant.since, *deaf) = (None, None, None, None);
        }
    }

    /// It has lost what it took after `since`. A bridge may have brought an older isolation report
    /// only then.
    pub fn node_forgets(&mut self, now: Duration, host: usize, since: Duration) {
        let all = self.turbines.iter_mut().flat_map(|it| &mut it.denials);
        for denial in all.filter(|it| it.host == host && (it.heard_at >= since || it.by.is_none()))
        {
            denial.node_forgot.get_or_insert(now);
        }
    }

    pub fn disk_is_lost(&mut self, now: Duration, host: usize) {
        self.node_stops(now, host);
        self.node_forgets(now, host, Duration::ZERO);
        self.ears_of(host).for_each(|it| it.gaps.push(now));
    }

    fn ears_of(&mut self, host: usize) -> impl Iterator<Item = &mut Ear> {
        self.turbines.iter_mut().map(move |it| &mut it.ears[host])
    }
}

impl Record {
    pub fn platform_at(&self, position: u64) -> usize {
        self.moves.iter().filter(|it| **it < position).count() % 2
    }

    pub fn platform(&self) -> usize {
        self.platform_at(u64::MAX)
    }

    pub fn moves_at(&mut self, position: u64) {
        self.moves.push(position);
    }

    pub fn bridge_hears(&mut self, now: Duration, host: usize, report: (bool, Duration)) {
        let (is_true, said_at) = report;
        self.unreported.push((now, is_true, said_at));
        self.run.take_if(|it| is_true || now >= it.last_heard + SILENCE || it.host != host);
        if !is_true {
            let first = Run { first_said: said_at, first_heard: now, last_heard: now, host };
            let run = self.run.insert(Run { last_heard: now, ..self.run.unwrap_or(first) });
            let (since, is_void) = (run.first_said, host != self.platform());
            self.denials.push(Denial { since, said_at, is_void, ..Denial::new(None, host, now) });
        }
    }

    /// For each proposal that is granted. The manual lets no plant answer what its bridge has retracted at a
    /// node that has never been the turbine's platform.
    pub fn learn_grant(&mut self, now: Duration, id: Hash, host: usize) {
        let is_so = host != 0 && self.moves.is_empty() && self.retractions.contains(&id);
        let denial = Denial { id: Some(id), ..Denial::new(Some(Denier::Keyless), host, now) };
        self.denials.extend(is_so.then_some(denial));
        self.has_a_strangers_bar |= is_so;
    }

    /// The proposals in which a plant, or a script that counts as one, has spoken of it.
    pub fn plants_proposals(&self) -> impl Iterator<Item = Hash> {
        let trues = self.reports.iter().filter(|it| it.by.is_none()).map(|it| it.id);
        let scripts = self.denials.iter().filter(|it| it.by == Some(Denier::Script));
        trues.chain(self.retractions.iter().copied()).chain(scripts.filter_map(|it| it.id))
    }

    /// Whether the manual promises that a `false` counts at this host.
    pub fn is_heeded_at(&self, host: usize) -> bool {
        host == 0 || !self.moves.is_empty() || self.site.source != Source::MqttForAny
    }

    pub fn bridge_retracts(&mut self, id: Hash) {
        self.retractions.push(id);
        let carried = self.denials.iter_mut().filter(|it| it.by.is_none());
        carried.for_each(|it| _ = it.id.get_or_insert(id));
    }

    pub fn bridge_reports(&mut self, now: Duration, host: usize, is_connected: bool) {
        self.denials.iter_mut().for_each(|it| _ = it.told_at.get_or_insert(now));
        let ear = &mut self.ears[host];
        ear.bridge.hear(now);
        if is_connected {
            ear.connection.hear(now);
        }
        let since = ear.deaf.filter(|it| now < it.1 + REPORTS_STOPPED).map_or(now, |it| it.0);
        ear.deaf = (!is_connected).then_some((since, now));
        ear.deaf_spans.extend(ear.deaf.filter(|_| now >= since + DEAF_AFTER));
        // A bridge that was given the turbine's name says that it has a plant.
        let is_named = self.site.source == Source::Mqtt && ear.connection.steady.is_some();
        if is_named && ear.plant.steady.is_none() {
            (ear.plant.steady, ear.plant.last) = (Some(Default::default()), now);
        }
        for (heard_at, is_true, said_at) in self.unreported.drain(..) {
            ear.plant.since.take_if(|_| now > said_at + PROMPT);
            ear.plant.hear(said_at);
            ear.true_at = is_true.then_some(heard_at).or(ear.true_at);
        }
    }

    pub fn connection_ends(&mut self, host: usize) {
        let Ear { connection, plant, gaps, .. } = &mut self.ears[host];
        gaps.extend(connection.steady.map(|it| it.1));
        (connection.since, plant.since) = (None, None);
        self.unreported.clear();
    }

    /// Its process has ended. It has kept a note only of what the node had not saved.
    pub fn bridge_forgets(&mut self) {
        self.denials.iter_mut().for_each(|it| it.is_with_a_bridge = false);
        self.ears.iter_mut().for_each(|it| it.bridge.since = None);
    }
}
