//! Playing a story: its acts, a minute in which they can go wrong, and the healing.

use std::collections::BTreeSet;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use tidewatch_fleet::{Hash, SecretKey};
use tidewatch_ledger::{Basis, Decision, Entry, Request};

use super::bridge::Bridge;
use super::foreman::Foreman;
use super::judge::{MINUTE, Permit, Safe, judge};
use super::nodes::Nodes;
use super::people::{self, NEWCOMER, People};
use super::plant::Mode;
use super::stops::Stops;
use super::story::STRING;
use super::truth::{Grant, Truth};
use super::{Act, Breach, Fate, Giver, Resumer, Rule, Source, Story};
use crate::{Backup, PROMISED, Stewards};

/// How often a real bridge looks.
const ROUND: Duration = Duration::from_millis(500);
const SLOW_FLUSH: Duration = Duration::from_millis(1500);
/// For an isolation report to be final, and then 15 s for every node to say safe.
const SAFE_WITHIN: Duration = Duration::from_secs(25);
/// For a retraction that a bridge has just been rid of to be final.
const CALM: Duration = Duration::from_secs(3);
/// An MQTT bridge believes no `true` for so long after a `false`, and retracts a manual report meanwhile.
const TRUE_HELD_FOR: Duration = Duration::from_secs(15);
/// Until then a node can't tell that a bridge has gone, and an isolation report would rest on it.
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
    stops: Stops,
    bridges: Vec<Bridge>,
    foremen: Vec<Foreman>,
    /// Each host's.
    backups: Vec<Backup>,
    full_since: Vec<Option<Duration>>,
    /// The host whose key is being changed.
    rotation: Option<(usize, Stewards)>,
    /// By turbine: something has happened to it that no plant can answer.
    needs_a_person: Vec<bool>,
    /// By host: it may have lost a person's NOT isolated, which no plant can answer either.
    has_forgotten: Vec<bool>,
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
            nodes: Nodes::started(story, story.has_register.then(|| people::register(story))),
            truth: Truth::new(story),
            people: People::default(),
            stops: Stops::default(),
            bridges: (0..turbines).map(|it| Bridge::new(it, story.sites[it].source)).collect(),
            foremen: (0..turbines).map(Foreman::of).collect(),
            backups: vec![Backup::default(); hosts],
            full_since: vec![None; hosts],
            rotation: None,
            needs_a_person: vec![false; turbines],
            has_forgotten: vec![false; hosts],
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
        self.lift_stops()?;
        self.shorten_the_string()?;
        self.demand("the fleet to settle", PROMISED, |it| {
            let has_crew =
                |at: usize| it.truth.turbines[at].has_crew && it.foremen[at].next_job.is_none();
            it.turbines().all(has_crew) && it.is_settled()
        })?;
        for it in self.turbines() {
            self.bridges[it].do_notes_fail = false;
            for act in [
                Act::TwinIsRenamed(it),
                Act::BrokerUp(it),
                Act::UplinkUp(it),
                Act::PlantIsolates(it),
            ] {
                self.act(act);
            }
            if self.bridges[it].host != self.truth.turbines[it].platform() {
                self.act(Act::BridgeMoves(it));
            } else if !self.bridges[it].works() {
                self.act(Act::BridgeStarts(it));
            }
        }
        self.wait(CALM, |_| false)?;
        if self.bridges.iter().any(|it| it.is_mqtt()) {
            self.wait(TRUE_HELD_FOR, |_| false)?;
        }
        self.wait(MISSED_WITHIN, |it| it.nodes.now() >= it.bridge_moved_at + MISSED_WITHIN)?;
        self.demand("every `false` to be ordered", PROMISED, |it| {
            it.bridges.iter().all(|bridge| bridge.is_idle(it.nodes.now())) && it.is_settled()
        })?;
        let turbines = Vec::from_iter(self.turbines().filter(|_| self.story.has_register));
        // No part of a string is safe until each has its isolation report.
        let at_once = if self.story.is_a_string { self.story.sites.len() } else { 1 };
        turbines.chunks(at_once).try_for_each(|it| self.make_safe(it))
    }

    fn lift_stops(&mut self) -> Result<(), Breach> {
        if !self.story.acts.iter().any(|it| matches!(it.1, Act::StopWork(..))) {
            return Ok(());
        }
        let host = self.nodes.count() - 1;
        let standing =
            |it: &Play| it.nodes.running(host).map_or(0, |it| it.0.ledger().stops().count());
        self.demand("every stop to be ordered", PROMISED, |it| it.is_settled())?;
        while let before @ 1.. = standing(self) {
            self.act(Act::Resume(host, Resumer::Controller));
            self.demand("a controller's resume to lift a stop", SAFE_WITHIN, |it| {
                standing(it) < before
            })?;
        }
        Ok(())
    }

    fn shorten_the_string(&mut self) -> Result<(), Breach> {
        if !self.story.acts.iter().any(|it| it.1 == Act::StringGrows) {
            return Ok(());
        }
        let is_whole = |it: &Play| it.truth.string_is_longer.values().next_back() != Some(&true);
        self.demand("every change of the string to be ordered", PROMISED, |it| it.is_settled())?;
        if !is_whole(self) {
            self.act(Act::StringShrinks(true));
        }
        self.demand("the controllers to shorten the string", SAFE_WITHIN, is_whole)
    }

    fn make_safe(&mut self, turbines: &[usize]) -> Result<(), Breach> {
        let is_safe = |it: &Play| turbines.iter().all(|&at| it.is_safe[at].iter().all(|it| *it));
        let is_in_doubt = turbines.iter().any(|&it| self.is_beyond_a_plant(it));
        // A variable that stays true answers no retraction.
        let is_by_hand = |it: &usize| is_in_doubt || !self.bridges[*it].is_mqtt();
        let by_hand = Vec::from_iter(turbines.iter().copied().filter(is_by_hand));
        for &turbine in &by_hand {
            if !is_safe(self) {
                let record = &self.truth.turbines[turbine];
                // A script has spoken as its plant, and no plant will bear a manual report out.
                let is_unheard = record.site.source == Source::NoPlant
                    && record.plants_proposals().any(|it| self.truth.granted.contains_key(&it));
                let by = if is_unheard { Giver::Provers(3600) } else { Giver::Supervisor };
                self.act(Act::Give(turbine, record.platform(), by, 0, Fate::Left));
            }
        }
        match by_hand == turbines {
            true => self.demand("a supervisor's word to make it safe", SAFE_WITHIN, is_safe),
            false => self.demand("the plant's word to make it safe", MINUTE, is_safe),
        }
    }

    fn is_beyond_a_plant(&self, turbine: usize) -> bool {
        let record = &self.truth.turbines[turbine];
        let platforms = if record.moves.is_empty() { 0..1 } else { 0..2 };
        self.needs_a_person[turbine]
            || record.has_a_strangers_bar
            || record.may_have_been_denied
            || self.has_forgotten[platforms].contains(&true)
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
            false => {
                let unsettled = self.nodes.fleet.unsettled(&BTreeSet::new());
                let why = unsettled.map_or(String::new(), |why| format!(": {why}"));
                Err(self.breach(Rule::NeverSafe, format!("it took over {span:?} for {what}{why}")))
            }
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
        self.end_a_strings_jobs_together();
        for (it, record) in self.truth.turbines.iter_mut().enumerate() {
            self.foremen[it].follow(&self.nodes);
            self.foremen[it].round(self.story, &mut self.nodes, record);
            self.bridges[it].round(&mut self.nodes, record);
        }
        self.change_key();
        self.nodes.fleet.run(ROUND).map_err(|it| self.breach(Rule::Audit, it))?;
        (0..self.nodes.count()).for_each(|host| self.nodes.tend_folder(host));
        self.truth.survey(self.nodes.now(), |one, other| self.nodes.are_connected(one, other));
        self.stops.round(&self.nodes);
        self.learn_verdicts()?;
        self.turbines()
            .try_for_each(|it| (0..self.nodes.count()).try_for_each(|host| self.read(it, host)))
    }

    /// Once one part's job ends or that part is released, the other's foreman ends his job too.
    fn end_a_strings_jobs_together(&mut self) {
        let live = |it: &usize| self.nodes.lockout(self.nodes.count() - 1, *it).is_some();
        let goes_on = |it| live(&it) && self.foremen[it].next_job.is_none();
        if self.story.is_a_string && !self.turbines().all(goes_on) {
            for turbine in self.turbines().filter(live) {
                self.foremen[turbine].wind_up(self.nodes.now());
            }
        }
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
            self.stops.node_stops(host, self.nodes.now());
        } else if fleet.audit().roster().by_key(&key).is_none() {
            // The program carries on under the new key, and a simulated host can't.
            self.truth.node_stops(fleet.now(), host);
        }
    }

    fn learn_verdicts(&mut self) -> Result<(), Breach> {
        while let Some(entry) = self.nodes.fleet.audit().entry_at(self.position + 1).cloned() {
            self.position = entry.position;
            if entry.refusal.is_none() {
                let grant = Grant { position: entry.position, at: self.nodes.now() };
                self.truth.granted.extend(entry.proposal.grants().map(|id| (id, grant)));
            }
            if let Decision::Register(rows) = entry.proposal.decision()
                && let Some(row) = rows.turbines.iter().find(|it| it.name == NEWCOMER)
                && entry.refusal.is_none()
                // A turbine whose leaving nobody has signed for is still on the cable.
                && (!row.groups.is_empty() || !rows.leaves.is_empty())
            {
                self.truth.string_is_longer.insert(entry.position, !row.groups.is_empty());
            }
            let mut asked_for = None;
            for (foreman, record) in self.foremen.iter_mut().zip(&mut self.truth.turbines) {
                asked_for = foreman.learn(&entry, record).then_some(foreman.turbine).or(asked_for);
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
            if self.stops.is_wrongly_refused(&self.truth, &entry) {
                return Err(self.breach(Rule::Stopped, "a supervisor's stop was refused"));
            }
            if let Some(turbine) = asked_for.filter(|_| entry.refusal.is_none()) {
                self.learn_work(turbine, &entry)?;
            }
        }
        Ok(())
    }

    /// For a foreman's request that was granted.
    fn learn_work(&mut self, turbine: usize, entry: &Entry) -> Result<(), Breach> {
        let has_a_crew = self.truth.turbines.iter().any(|it| it.has_crew);
        match entry.proposal.decision() {
            Decision::Dispatch { .. }
                if self.stops.stood_at(&self.truth, turbine, entry.position) =>
            {
                return Err(self.breach(Rule::Stopped, format!("a crew was sent to {turbine}")));
            }
            Decision::Release { .. } if self.story.is_a_string && has_a_crew => {
                return Err(self.breach(Rule::String, "a part was released beside a crew"));
            }
            Decision::Release { lockout } => {
                _ = self.truth.released.insert(*lockout, entry.position)
            }
            Decision::LockoutGroup { .. } => {
                self.truth.strings.push(entry.proposal.grants().collect())
            }
            _ => {}
        }
        Ok(())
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
        let renewing = answer.filter(|it| it.permit == Some(Permit::BeingRenewed));
        self.is_safe[turbine][reader] = answer.is_some() && renewing.is_none();
        renewing.map(|it| self.nodes.ask(reader, renewal(it.lockout)));
        self.outcome.safe += u64::from(answer.is_some());
        self.outcome.not_safe += u64::from(answer.is_none());
        let Some(answer) = answer else { return Ok(()) };
        if let Some(why) = self.stops.objection(&self.truth, self.nodes.now(), &answer) {
            return Err(self.breach(Rule::Stopped, why));
        }
        judge(&self.truth, self.nodes.now(), &answer)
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
        let (ledger, time) = (node.ledger(), node.alarm_time(now));
        let mut renewal = renewal(live.id);
        renewal.after = ledger.receipt(node.me(), &renewal.decision);
        let is_renewed = leaf.map(|it| &it.isolated) != ledger.basis_to_board(live, time).as_ref()
            && ledger.screen(node.me(), &renewal, time, [].into_iter()).is_ok();
        let permit = if is_renewed { Some(Permit::BeingRenewed) } else { permit };
        let asked_at = node.proven().map(|at| fleet.now() - now.uptime.saturating_sub(at));
        let (lockout, position) = (live.id, node.ledger().position());
        Some(Safe { reader, turbine, lockout, position, asked_at, permit })
    }

    fn act(&mut self, act: Act) {
        self.note(|| format!("{act:?}"));
        if let Act::LoseDisk(host) | Act::Restore(host) | Act::FillDisk(host) = act {
            self.has_forgotten[host] = true;
        }
        self.act_at_a_turbine(act);
        self.act_on_the_fleet(act);
    }

    /// A story that was shrunk may have lost the turbine.
    fn act_at_a_turbine(&mut self, act: Act) -> Option<()> {
        let Play { nodes, truth, people, bridges, foremen, .. } = self;
        let now = nodes.now();
        match act {
            Act::PlantRuns(it, _) => _ = truth.turbines.get_mut(it)?.runs_since.get_or_insert(now),
            Act::PlantIsolates(it)
            | Act::PlantRepeats(it)
            | Act::PlantBabbles(it)
            | Act::PlantDies(it) => truth.turbines.get_mut(it)?.runs_since = None,
            _ => {}
        }
        match act {
            Act::TwinSpeaks(it) => bridges.get_mut(it)?.plant.twin_speaks_at = Some(now),
            Act::TwinIsRenamed(it) => bridges.get_mut(it)?.plant.twin_speaks_at = None,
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
                // The other turbine rested on this bridge too, and only a manual report retires a
                // bridge.
                self.needs_a_person
                    .get_mut(it ^ 1)
                    .into_iter()
                    .for_each(|other| *other |= bridge.is_mqtt());
                bridge.start(now, record);
                // What it still owed goes to a node that may have no right to say it.
                record.denials.iter_mut().for_each(|it| it.is_void |= it.by.is_none());
            }
            Act::TokenRevoked(it) => bridges.get_mut(it)?.revoke_token(),
            Act::NotesFail(it) => {
                bridges.get_mut(it).filter(|it| it.is_mqtt())?.do_notes_fail = true
            }
            Act::Deny(it, host, by, naming) if it < bridges.len() => {
                self.needs_a_person[it] = true;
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
        let Play { nodes, truth, stops, full_since, .. } = self;
        let now = nodes.now();
        match act {
            Act::Crash(host) => {
                nodes.crash(host);
                stops.node_stops(host, full_since[host].unwrap_or(now));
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
                stops.disk_is_lost(host);
            }
            Act::FillDisk(host) => {
                nodes.fleet.hosts[host].disk_is_full = true;
                full_since[host].get_or_insert(now);
            }
            Act::FreeDisk(host) => {
                let since = full_since[host].take();
                if nodes.free_disk(host) {
                    stops.node_stops(host, since.unwrap_or(now));
                    truth.node_stops(now, host);
                }
            }
            Act::SlowDisk(host) => nodes.fleet.hosts[host].disk_lag = SLOW_FLUSH,
            Act::NewNodeKey(host) if self.rotation.is_none() => {
                // A disk that was never used is then taken for a new machine's.
                self.has_forgotten[host] |= nodes.fleet.hosts[host].back_up().records.len() <= 1;
                let (_, stewards) = self.rotation.insert((host, Stewards::default()));
                let (act, via) =
                    (stewards.rotation(host, SecretKey::from_seed([7; 32])), nodes.count() - 1);
                stewards.propose(&mut nodes.fleet, via, act);
            }
            Act::Cut(host) => nodes.fleet.cut(&[host].into()),
            Act::CutPlatforms => nodes.fleet.cut(&[0, 1].into()),
            Act::Heal => nodes.heal(),
            Act::StopWork(host, area) => _ = stops.stop(nodes, host, area),
            Act::Resume(host, by) => _ = stops.resume(nodes, host, by),
            Act::StringGrows if truth.is_a_string => {
                _ = self.people.regroup(nodes, vec![STRING.into()], true)
            }
            Act::StringShrinks(is_named) => _ = self.people.regroup(nodes, Vec::new(), is_named),
            Act::SetTime(back) => {
                let to = nodes
                    .fleet
                    .genesis
                    .founded
                    .after(now.saturating_sub(Duration::from_secs(back)));
                let via = nodes.count() - 1;
                Stewards::default().propose(
                    &mut nodes.fleet,
                    via,
                    tidewatch_ledger::Act::SetTime { to },
                );
            }
            Act::RevokeKey => self.people.revoke_key(nodes),
            _ => {}
        }
    }
}

fn renewal(lockout: Hash) -> Request {
    Request::by("tidewatch", Decision::RenewPermit { lockout })
}
