//! Playing a story: its acts, a minute in which they can go wrong, and the healing.

use std::collections::BTreeSet;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use tidewatch_fleet::SecretKey;
use tidewatch_ledger::Basis;

use super::bridge::Bridge;
use super::foreman::Foreman;
use super::judge::{MINUTE, Permit, Safe, judge};
use super::nodes::Nodes;
use super::people::{self, People};
use super::plant::Mode;
use super::truth::{Grant, Truth};
use super::{Act, Breach, Fate, Giver, Rule, Story};
use crate::{Backup, PROMISED, Stewards};

/// How often a real bridge looks.
const ROUND: Duration = Duration::from_millis(500);
const SLOW_FLUSH: Duration = Duration::from_millis(1500);
/// For a word to be final, and then 15 s for every node to say safe.
const SAFE_WITHIN: Duration = Duration::from_secs(25);
/// For a retraction that a bridge has just been rid of to be final.
const CALM: Duration = Duration::from_secs(3);
/// Until then a node can't tell that a bridge has gone, and a word would rest on it.
const MISSED_WITHIN: Duration = Duration::from_secs(10);

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Outcome {
    pub breach: Option<Breach>,
    /// How often a node called a turbine safe, and how often it did not.
    pub safe: u64,
    pub not_safe: u64,
    pub lasted: Duration,
    /// Every act, verdict and change of an answer, if they were asked for.
    pub lines: Vec<String>,
}

struct Play<'a> {
    story: &'a Story,
    nodes: Nodes,
    truth: Truth,
    people: People,
    bridges: Vec<Bridge>,
    foremen: Vec<Foreman>,
    /// Each host's.
    backups: Vec<Backup>,
    full_since: Vec<Option<Duration>>,
    /// The host whose key is being changed.
    rotation: Option<(usize, Stewards)>,
    /// Something has happened that no plant can answer.
    needs_a_person: bool,
    bridge_moved_at: Duration,
    /// How far the order has been read.
    position: u64,
    /// By turbine and host, in the last round.
    is_safe: Vec<Vec<bool>>,
    shown: Option<Vec<Vec<String>>>,
    outcome: Outcome,
}

impl Story {
    pub fn play(&self) -> Outcome {
        Play::new(self, false).run()
    }

    /// The same, with its lines.
    pub fn tell(&self) -> Outcome {
        Play::new(self, true).run()
    }
}

impl Play<'_> {
    fn new(story: &Story, is_told: bool) -> Play<'_> {
        let (turbines, hosts) = (story.sites.len(), story.shape.weights().len());
        Play {
            story,
            nodes: Nodes::started(
                story,
                story.has_register.then(|| people::register(&story.sites)),
            ),
            truth: Truth::new(story),
            people: People::default(),
            bridges: (0..turbines).map(|it| Bridge::new(it, story.sites[it].source)).collect(),
            foremen: (0..turbines).map(Foreman::of).collect(),
            backups: vec![Backup::default(); hosts],
            full_since: vec![None; hosts],
            rotation: None,
            needs_a_person: false,
            bridge_moved_at: Duration::ZERO,
            position: 0,
            is_safe: vec![vec![false; hosts]; turbines],
            shown: is_told.then(|| vec![vec![String::new(); hosts]; turbines]),
            outcome: Outcome::default(),
        }
    }

    fn run(mut self) -> Outcome {
        let played = catch_unwind(AssertUnwindSafe(|| self.act_out().and_then(|()| self.heal())));
        let breach = played.unwrap_or_else(|_| Err(self.breach(Rule::Audit, "a panic"))).err();
        Outcome { breach, lasted: self.nodes.now(), ..self.outcome }
    }

    fn breach(&self, rule: Rule, detail: impl ToString) -> Breach {
        Breach { rule, at: self.nodes.now(), detail: detail.to_string() }
    }

    fn note(&mut self, line: impl FnOnce() -> String) {
        if self.shown.is_some() {
            self.outcome.lines.push(format!(
                "{:6.1} s  {}",
                self.nodes.now().as_secs_f32(),
                line()
            ));
        }
    }

    fn turbines(&self) -> std::ops::Range<usize> {
        0..self.story.sites.len()
    }

    fn act_out(&mut self) -> Result<(), Breach> {
        self.turbines().for_each(|it| self.act(Act::BridgeStarts(it)));
        for &(wait, act) in &self.story.acts {
            self.wait(Duration::from_secs(wait), |_| false)?;
            self.act(act);
        }
        self.wait(MINUTE, |it| it.people.are_idle())?;
        self.wait(MINUTE + Duration::from_secs(10), |_| false).map(drop)
    }

    fn heal(&mut self) -> Result<(), Breach> {
        self.act(Act::Heal);
        for host in 0..self.nodes.count() {
            self.act(Act::FreeDisk(host));
            self.act(Act::Start(host));
        }
        self.demand("the fleet to settle", PROMISED, |it| {
            let has_crew =
                |at: usize| it.truth.turbines[at].has_crew && it.foremen[at].next_job.is_none();
            it.turbines().all(has_crew) && it.is_settled()
        })?;
        for it in self.turbines() {
            self.bridges[it].do_notes_fail = false;
            for act in [Act::BrokerUp(it), Act::UplinkUp(it), Act::PlantIsolates(it)] {
                self.act(act);
            }
            if self.bridges[it].host != self.truth.turbines[it].platform() {
                self.act(Act::BridgeMoves(it));
            } else if !self.bridges[it].works() {
                self.act(Act::BridgeStarts(it));
            }
        }
        self.wait(CALM, |_| false)?;
        self.wait(MISSED_WITHIN, |it| it.nodes.now() >= it.bridge_moved_at + MISSED_WITHIN)?;
        self.demand("every `false` to be ordered", PROMISED, |it| {
            it.bridges.iter().all(|bridge| bridge.is_idle(it.nodes.now())) && it.is_settled()
        })?;
        for turbine in self.turbines().filter(|_| self.story.has_register) {
            let is_safe = |it: &Play| it.is_safe[turbine].iter().all(|it| *it);
            // A variable that stays true answers no retraction.
            let needs_a_person =
                self.needs_a_person || self.truth.turbines[turbine].has_a_strangers_bar;
            if self.bridges[turbine].is_mqtt() && !needs_a_person {
                self.demand("the plant's word to make it safe", MINUTE, is_safe)?;
            } else if !is_safe(self) {
                let platform = self.truth.turbines[turbine].platform();
                self.act(Act::Give(turbine, platform, Giver::Supervisor, 0, Fate::Left));
                self.demand("a supervisor's word to make it safe", SAFE_WITHIN, is_safe)?;
            }
        }
        Ok(())
    }

    fn is_settled(&self) -> bool {
        (0..self.nodes.count())
            .all(|it| self.nodes.live(it).is_some_and(|it| it.0.pending().next().is_none()))
            && self.nodes.fleet.unsettled(&BTreeSet::new()).is_none()
    }

    fn demand(
        &mut self,
        what: &str,
        span: Duration,
        is_so: impl Fn(&Play) -> bool,
    ) -> Result<(), Breach> {
        match self.wait(span, is_so)? {
            true => Ok(()),
            false => Err(self.breach(Rule::NeverSafe, format!("it took over {span:?} for {what}"))),
        }
    }

    /// Says whether it has come to be so.
    fn wait(&mut self, span: Duration, is_so: impl Fn(&Play) -> bool) -> Result<bool, Breach> {
        let until = self.nodes.now() + span;
        while !is_so(self) {
            if self.nodes.now() >= until {
                return Ok(false);
            }
            self.round()?;
        }
        Ok(true)
    }

    fn round(&mut self) -> Result<(), Breach> {
        self.people.round(&mut self.nodes, &mut self.truth);
        for (it, record) in self.truth.turbines.iter_mut().enumerate() {
            self.foremen[it].follow(&self.nodes);
            self.foremen[it].round(&mut self.nodes, record);
            self.bridges[it].round(&mut self.nodes, record);
        }
        self.change_key();
        self.nodes.fleet.run(ROUND).map_err(|it| self.breach(Rule::Audit, it))?;
        (0..self.nodes.count()).for_each(|host| self.nodes.tend_folder(host));
        self.truth.survey(self.nodes.now(), |one, other| self.nodes.are_connected(one, other));
        self.learn_verdicts();
        self.turbines()
            .try_for_each(|it| (0..self.nodes.count()).try_for_each(|host| self.read(it, host)))
    }

    fn change_key(&mut self) {
        let Some((host, stewards)) = &mut self.rotation else { return };
        let (host, fleet) = (*host, &mut self.nodes.fleet);
        let (key, starts) = (fleet.hosts[host].config.key.public(), fleet.hosts[host].starts.len());
        if fleet.hosts[host].node().is_some() && !fleet.hosts[host].disk_is_full {
            stewards.welcome(fleet, &fleet.hosts[host].deaf_to.clone());
        }
        // It is started again even if an earlier start has taken up the new key by itself.
        if fleet.hosts[host].starts.len() != starts {
            self.nodes.note_restart(host);
            self.truth.node_stops(self.nodes.now(), host);
        } else if fleet.audit().roster().by_key(&key).is_none() {
            // The program carries on under the new key, and a simulated host can't.
            self.truth.node_stops(fleet.now(), host);
        }
    }

    fn learn_verdicts(&mut self) {
        while let Some(entry) = self.nodes.fleet.audit().entry_at(self.position + 1).cloned() {
            self.position = entry.position;
            if entry.refusal.is_none() {
                let grant = Grant { position: entry.position, at: self.nodes.now() };
                self.truth.granted.insert(entry.proposal.id(), grant);
            }
            for (foreman, record) in self.foremen.iter_mut().zip(&mut self.truth.turbines) {
                foreman.learn(&entry, record);
                if entry.refusal.is_none() {
                    let (id, host) = (entry.proposal.id(), entry.proposal.author().index());
                    record.learn_grant(self.nodes.now(), id, host);
                }
            }
            self.note(|| {
                let (request, host) = (entry.proposal.request(), entry.proposal.author().index());
                let verdict = entry.refusal.as_ref().map_or("final", |it| it.code());
                let (position, what) = (entry.position, format!("{:?}", request.decision));
                format!("  {position} is {verdict}: {} at {host}, {what:.130}", request.operator)
            });
        }
    }

    fn read(&mut self, turbine: usize, reader: usize) -> Result<(), Breach> {
        if let Some(shown) = &mut self.shown {
            let both = self.nodes.live(reader).zip(self.nodes.lockout(reader, turbine));
            let state = both.map_or("nothing".into(), |((node, now), it)| {
                format!("safe: {}, {:?}", node.boardable(now)(it), node.isolation(now)(it))
            });
            let state = state.split(", since").next().unwrap_or_default();
            if std::mem::replace(&mut shown[turbine][reader], state.into()) != state {
                self.note(|| format!("    host {reader} says of {turbine}: {state}"));
            }
        }
        let answer = self.answer(turbine, reader);
        self.is_safe[turbine][reader] = answer.is_some();
        self.outcome.safe += u64::from(answer.is_some());
        self.outcome.not_safe += u64::from(answer.is_none());
        answer.map_or(Ok(()), |it| judge(&self.truth, self.nodes.now(), &it))
    }

    /// What the API would answer, if that is "safe".
    fn answer(&self, turbine: usize, reader: usize) -> Option<Safe> {
        let ((node, now), fleet) = (self.nodes.live(reader)?, &self.nodes.fleet);
        let live = self.nodes.lockout(reader, turbine).filter(|it| node.boardable(now)(it))?;
        let leaf =
            fleet.audit().entry_at(live.changed_at).and_then(|it| it.scope.boarding.as_ref());
        let permit = leaf.and_then(|it| match &it.isolated {
            Basis::Unasked => None,
            Basis::Platform => Some(Permit::Isolated),
            Basis::ProvedDead(it) if node.alarm_time(now) > it.until => None,
            Basis::ProvedDead(it) => {
                Some(Permit::ProvedUntil(it.until.since(fleet.genesis.founded)))
            }
        });
        let asked_at = node.proven().map(|at| fleet.now() - now.uptime.saturating_sub(at));
        let (lockout, position) = (live.id, node.ledger().position());
        Some(Safe { reader, turbine, lockout, position, asked_at, permit })
    }

    fn act(&mut self, act: Act) {
        self.note(|| format!("{act:?}"));
        self.needs_a_person |=
            matches!(act, Act::Deny(..) | Act::LoseDisk(_) | Act::Restore(_) | Act::FillDisk(_));
        self.act_at_a_turbine(act);
        self.act_on_the_fleet(act);
    }

    /// A story that was shrunk may have lost the turbine.
    fn act_at_a_turbine(&mut self, act: Act) -> Option<()> {
        let Play { nodes, truth, people, bridges, foremen, .. } = self;
        let now = nodes.now();
        match act {
            Act::PlantRuns(it, encoding) => bridges.get_mut(it)?.plant.turn(Mode::Runs(encoding)),
            Act::PlantIsolates(it) => bridges.get_mut(it)?.plant.turn(Mode::Isolates),
            Act::PlantRepeats(it) => bridges.get_mut(it)?.plant.turn(Mode::Repeats),
            Act::PlantBabbles(it) => bridges.get_mut(it)?.plant.turn(Mode::Babbles),
            Act::PlantDies(it) => bridges.get_mut(it)?.plant.turn(Mode::Dead),
            Act::UplinkDown(it) => bridges.get_mut(it)?.plant.is_uplink_down = true,
            Act::UplinkUp(it) => bridges.get_mut(it)?.plant.is_uplink_down = false,
            Act::BrokerDown(it) => bridges.get_mut(it)?.plant.is_broker_down = true,
            Act::BrokerUp(it) => bridges.get_mut(it)?.plant.is_broker_down = false,
            Act::BridgeDies(it) => bridges.get_mut(it)?.stop(&mut truth.turbines[it]),
            Act::BridgeStarts(it) => bridges.get_mut(it)?.start(now, &mut truth.turbines[it]),
            Act::BridgeMoves(it) if truth.has_register => {
                let (bridge, record) = (bridges.get_mut(it)?, &mut truth.turbines[it]);
                bridge.stop(record);
                bridge.host ^= 1;
                self.bridge_moved_at = now;
                // The other turbine rested on this bridge too, and only a word by hand retires a bridge.
                self.needs_a_person |= bridge.is_mqtt() && self.story.sites.len() > 1;
                bridge.start(now, record);
                // What it still owed goes to a node that may have no right to say it.
                record.denials.iter_mut().for_each(|it| it.is_void |= it.by.is_none());
            }
            Act::TokenRevoked(it) => bridges.get_mut(it)?.revoke_token(),
            Act::NotesFail(it) => {
                bridges.get_mut(it).filter(|it| it.is_mqtt())?.do_notes_fail = true
            }
            Act::Deny(it, host, by, naming) if it < bridges.len() => {
                people.deny((nodes, truth), (it, host), by, naming)?;
            }
            Act::Give(it, host, by, pause, fate) => {
                people.make_sure(nodes, (it, host), (by, Duration::from_secs(pause), fate))?;
                people.round(nodes, truth);
            }
            Act::NextJob(it, change, rest) => {
                foremen.get_mut(it)?.next_job = Some((change, Duration::from_secs(rest)));
            }
            _ => {}
        }
        Some(())
    }

    fn act_on_the_fleet(&mut self, act: Act) {
        let Play { nodes, truth, full_since, .. } = self;
        let now = nodes.now();
        match act {
            Act::Crash(host) => {
                nodes.crash(host);
                truth.node_stops(now, host);
                if let Some(since) = full_since[host] {
                    truth.node_forgets(now, host, since.saturating_sub(SLOW_FLUSH + ROUND));
                }
            }
            Act::Pause(host) => nodes.fleet.hosts[host].pause(true),
            Act::Start(host) => nodes.start(host),
            Act::BackUp(host) => self.backups[host] = nodes.fleet.hosts[host].back_up(),
            Act::LoseDisk(host) | Act::Restore(host) => {
                let old = (act == Act::Restore(host)).then(|| self.backups[host].clone());
                nodes.replace_disk(host, old.unwrap_or_default());
                truth.disk_is_lost(now, host);
            }
            Act::FillDisk(host) => {
                nodes.fleet.hosts[host].disk_is_full = true;
                full_since[host].get_or_insert(now);
            }
            Act::FreeDisk(host) => {
                full_since[host] = None;
                if nodes.free_disk(host) {
                    truth.node_stops(now, host);
                }
            }
            Act::SlowDisk(host) => nodes.fleet.hosts[host].disk_lag = SLOW_FLUSH,
            Act::NewNodeKey(host) if self.rotation.is_none() => {
                // A disk that was never used is then taken for a new machine's.
                self.needs_a_person |= nodes.fleet.hosts[host].back_up().records.len() <= 1;
                let (_, stewards) = self.rotation.insert((host, Stewards::default()));
                let (act, via) =
                    (stewards.rotation(host, SecretKey::from_seed([7; 32])), nodes.count() - 1);
                stewards.propose(&mut nodes.fleet, via, act);
            }
            Act::Cut(host) => nodes.fleet.cut(&[host].into()),
            Act::CutPlatforms => nodes.fleet.cut(&[0, 1].into()),
            Act::Heal => nodes.heal(),
            Act::RevokeKey => self.people.revoke_key(nodes),
            _ => {}
        }
    }
}
