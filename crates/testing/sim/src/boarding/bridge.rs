//! A bridge for one turbine: the production logic, with a round of virtual time in place of its threads.

use std::time::Duration;

use tidewatch_bridging::{
    Answer, Ask, Bar, Fate, Heard, Hearing, Locked, Memory, Message, Reading, Receipt, Said, Sight,
    Span, Speaker, Topic, Variable,
};
use tidewatch_fleet::{Hash, Now, Timestamp};
use tidewatch_ledger::{Decision, Request, Retracted, is_same_name};
use tidewatch_node::presence::{ANY_TURBINE, Listened, Report, platform_of};
use tidewatch_node::{Isolation, Known, ProposeError, State};

use super::Source;
use super::nodes::{Call, Nodes, Reply};
use super::plant::{Mode, Payload, Plant, Published};
use super::story::spelling;
use super::truth::{IsolationReport, Record};

/// A longer queue takes several rounds to come.
const WINDOW: usize = 3;
/// These two are the real bridges'.
const SIGHT_AGE_MAX: Duration = Duration::from_secs(3);
const REPORT_EVERY: Duration = Duration::from_secs(1);

pub struct Bridge {
    pub host: usize,
    pub plant: Plant,
    pub do_notes_fail: bool,
    source: Source,
    name: String,
    has_note: bool,
    memory: Memory,
    starts: u32,
    process: Option<Process>,
}

struct Process {
    speaker: Speaker,
    topic: Topic,
    variable: Variable,
    session: Option<Session>,
    sessions: u32,
    has_token: bool,
    sight: Option<(Sight, Duration)>,
    /// The node's process and uptime when it answered the last report.
    ticket: Option<(u32, Duration)>,
    /// The last report that counted, and when it was made.
    told: (Hearing, Duration),
    /// Each with whether it is a retraction.
    calls: Vec<(Call, bool)>,
    own_retractions: Vec<Hash>,
    /// For the record: when the plant made sure of the last `true` that came.
    sure_at: Duration,
}

struct Session {
    since: Duration,
    probed: Option<Duration>,
    unacknowledged: Vec<Published>,
}

impl Bridge {
    pub fn new(turbine: usize, source: Source) -> Bridge {
        let (host, plant, do_notes_fail, has_note, memory, starts, process) = Default::default();
        let name = spelling(turbine, 0);
        Bridge { host, plant, do_notes_fail, source, name, has_note, memory, starts, process }
    }

    pub fn is_mqtt(&self) -> bool {
        matches!(self.source, Source::Mqtt | Source::MqttForAny)
    }

    pub fn works(&self) -> bool {
        self.process.as_ref().is_some_and(|it| it.has_token)
    }

    /// It has no `false` left to pass on.
    pub fn is_idle(&self, now: Duration) -> bool {
        let owes = |it: &Process| it.speaker.is_retracting() || it.speaker.needs_note(now);
        !self.process.as_ref().is_some_and(owes) && self.plant.queue.len() < WINDOW
    }

    pub fn start(&mut self, now: Duration, record: &mut Record) {
        self.stop(record);
        self.starts += 1;
        let mut process = Process {
            speaker: Speaker::new(self.starts << 20),
            topic: Topic::new(now, self.source == Source::Mqtt, self.memory),
            variable: Variable::default(),
            session: None,
            sessions: self.starts << 20,
            has_token: true,
            sight: None,
            ticket: None,
            told: Default::default(),
            calls: Vec::new(),
            own_retractions: Vec::new(),
            sure_at: Duration::ZERO,
        };
        if self.has_note {
            process.speaker.hear(now, Heard::False);
            if !self.is_mqtt() {
                process.speaker.hear(now, Heard::Gap);
            }
        }
        self.process = (self.source != Source::NoPlant).then_some(process);
    }

    pub fn stop(&mut self, record: &mut Record) {
        if let Some(mut process) = self.process.take() {
            process.hang_up(&mut self.plant, (record, self.host));
            record.bridge_forgets();
        }
    }

    pub fn revoke_token(&mut self) {
        self.process.iter_mut().for_each(|it| it.has_token = false);
    }

    pub fn round(&mut self, nodes: &mut Nodes, record: &mut Record) {
        let (now, host) = (nodes.now(), self.host);
        if !self.works() {
            record.bridge_failed_at = now;
        }
        let Some(mut process) = self.process.take() else {
            if self.is_mqtt() {
                self.plant.publish(now, None);
            }
            return;
        };
        let seen = self.sight(nodes).filter(|_| process.has_token);
        process.sight = seen.map(|it| (it, now)).or(process.sight);
        self.follow_register(&mut process, nodes);
        let mut has_changed = false;
        if self.is_mqtt() {
            let shown = process.sight(now).filter(|it| it.is_current).and_then(|it| it.lockout);
            self.plant.publish(now, shown);
            has_changed = process.listen(now, &mut self.plant, (record, host));
        } else {
            self.read_variable(&mut process, nodes, record);
        }

        process.take_replies(nodes);
        let sight = process.sight(now).filter(|_| !has_changed);
        for ask in process.speaker.step(now, sight.as_ref(), process.told.0.connection) {
            let answer = self.carry_out(ask, &mut process, nodes, record);
            answer.into_iter().for_each(|it| process.speaker.answer(now, it));
        }
        self.report(&mut process, nodes, record);
        self.keep_note(now, &mut process);
        self.process = Some(process);
    }

    /// A bridge that was given no name speaks for what its node's register gives the platform.
    fn follow_register(&self, process: &mut Process, nodes: &Nodes) {
        if self.source == Source::MqttForAny
            && let Some((node, _)) = nodes.running(self.host).filter(|_| process.has_token)
        {
            match platform_of(node.ledger(), &self.name).is_some_and(|it| it != node.me()) {
                true => process.speaker.disown(),
                false => process.speaker.adopt(nodes.now()),
            }
        }
    }

    fn keep_note(&mut self, now: Duration, Process { speaker, session, topic, .. }: &mut Process) {
        let is_needed = speaker.needs_note(now)
            || speaker.is_retracting() && (self.has_note || !self.is_mqtt());
        if !self.do_notes_fail {
            (self.has_note, self.memory) = (is_needed, topic.memory());
        }
        if speaker.is_with_the_node() || self.has_note {
            session.iter_mut().for_each(|it| it.unacknowledged.clear());
        } else if self.do_notes_fail {
            speaker.hurry();
        }
    }

    fn sight(&self, nodes: &Nodes) -> Option<Sight> {
        let ((node, clock), now) = (nodes.running(self.host)?, nodes.now());
        let ledger = node.ledger();
        let lockout = ledger.lockout_on(&self.name).map(|live| Locked {
            id: live.id,
            retraction: ledger.bar_to_answer(live),
            inherits_bar: ledger.bar_to_answer(live) != live.retraction,
            report: live.isolation.as_ref().map(|it| it.isolated),
            is_being_isolated: node.being_isolated().any(|it| it.id == live.id),
            proved_at: live.proved_dead.as_ref().map(|it| it.since),
            has_lapsed: live.proved_dead.is_some()
                && matches!(node.isolation(clock)(live), Isolation::Lapsed { .. }),
            is_reported: live.reported_by.is_some(),
        });
        Some(Sight {
            position: ledger.position(),
            is_current: node.state(clock) == State::Live,
            proven: node.proven().map(|at| now - clock.uptime.saturating_sub(at)),
            lacks_mark: ledger.plants().is_some() && ledger.has_a_plant(&self.name) != Some(true),
            bar: Bar::of(ledger.bars().any(|(it, _)| is_same_name(it, &self.name)), lockout),
            lockout,
        })
    }

    fn read_variable(&mut self, process: &mut Process, nodes: &Nodes, record: &mut Record) {
        let now = nodes.now();
        let reading = match self.plant.mode {
            _ if !self.plant.is_reachable() => Reading::Unreadable,
            Mode::Dead | Mode::Babbles => Reading::Unreadable,
            Mode::Runs(0) => Reading::Good(false),
            Mode::Runs(_) => Reading::DoubtfulFalse,
            Mode::Isolates | Mode::Repeats => Reading::Good(true),
        };
        if reading == Reading::Unreadable {
            process.hang_up(&mut self.plant, (record, self.host));
        } else {
            process.connect(now);
            process.sure_at = if reading == Reading::Good(true) { now } else { process.sure_at };
            record.bridge_hears(now, self.host, (reading == Reading::Good(true), now));
        }
        let (sight, own) = (process.sight(now), &process.own_retractions);
        let is_own = |span: Span| {
            let (node, _) = nodes.running(self.host).filter(|it| it.0.has_been_live())?;
            let positions = span.after().unwrap_or(0) + 1..=node.ledger().position();
            let granted = nodes.fleet.audit().order().filter(|it| {
                let mut barred = it.scope.turbine.iter().chain(&it.scope.retracted);
                matches!(it.proposal.decision(), Decision::Retraction(_))
                    && positions.contains(&it.position)
                    && it.refusal.is_none()
                    && barred.any(|it| is_same_name(it, &self.name))
            });
            let whose = granted.map(|it| (it.position, own.contains(&it.proposal.id())));
            process.has_token.then(|| span.is_own(&Vec::from_iter(whose)))
        };
        let heard = process.variable.read((reading, now), sight.as_ref(), is_own);
        process.speaker.hear(now, heard);
    }

    /// Gives the answer, unless that waits for a flush.
    fn carry_out(
        &self,
        ask: Ask,
        process: &mut Process,
        nodes: &mut Nodes,
        record: &mut Record,
    ) -> Option<Answer> {
        let (host, has_token) = (self.host, process.has_token);
        match ask {
            Ask::Retract => {
                let decision = Decision::Retraction(Retracted::Turbine(self.name.clone()));
                let answer = has_token.then(|| nodes.ask(host, Request::by("bridge", decision)));
                Some(Answer::Retracted(match answer.flatten() {
                    Some(Ok(call)) => {
                        record.bridge_retracts(call.id);
                        process.calls.push((call, true));
                        return None;
                    }
                    Some(Err(ProposeError::Disk(_) | ProposeError::SentUnsaved(_))) => {
                        Receipt::Held
                    }
                    Some(Err(ProposeError::Refused(_))) => Receipt::Refused,
                    _ => Receipt::Failed,
                }))
            }
            Ask::Isolate { lockout, after, connection } => {
                let mut ask = || {
                    let source = nodes.fleet.call(host, |node, now, _| {
                        node.take_plants_report(now, &self.name, connection)
                    })??;
                    let decision = Decision::Isolation { lockout, after, source: Some(source) };
                    nodes.ask(host, Request::by("bridge", decision))?.ok()
                };
                let Some(call) = has_token.then(&mut ask).flatten() else {
                    return Some(Answer::Isolated(None));
                };
                let (id, sure_at, given_at) = (call.id, process.sure_at, nodes.now());
                record.reports.push(IsolationReport {
                    id,
                    by: None,
                    host,
                    lockout,
                    after,
                    sure_at,
                    given_at,
                });
                process.calls.push((call, false));
                None
            }
            Ask::Follow(ids) => {
                let fate = |id| match nodes.fleet.hosts[host].decision(&id).filter(|_| has_token)? {
                    None => Some((id, Fate::Forgotten)),
                    Some(Known::Pending(_)) => None,
                    Some(Known::Ordered(it)) if it.refusal.is_some() => Some((id, Fate::Refused)),
                    Some(Known::Ordered(it)) => Some((id, Fate::Granted { position: it.position })),
                };
                Some(Answer::Followed(ids.into_iter().filter_map(fate).collect()))
            }
            Ask::Prove => {
                nodes.fleet.call(host, |node, now, _| has_token.then(|| node.ask_for_proof(now)));
                Some(Answer::Proved)
            }
        }
    }

    fn report(&self, process: &mut Process, nodes: &mut Nodes, record: &mut Record) {
        let (now, hearing) = (nodes.now(), process.speaker.hearing());
        let gist = |it: Hearing| (it.connection, it.isolated);
        let is_due = now >= process.told.1 + REPORT_EVERY || gist(hearing) != gist(process.told.0);
        let Some((_, clock)) = nodes.running(self.host).filter(|_| is_due && process.has_token)
        else {
            return;
        };
        let age = |at| Duration::from_secs(now.saturating_sub(at).as_secs_f32().ceil() as u64);
        let listened = |turbine: &str, it: Hearing| Listened {
            warning: None,
            turbine: turbine.into(),
            connection: it.connection,
            isolated: it.isolated,
            quiet: it.connection.map_or(Duration::ZERO, |_| age(it.said_after)),
            not_isolated: it.false_at.map(age),
        };
        let broker = process.session.as_ref().map_or(Hearing::default(), |it| Hearing {
            connection: Some(process.sessions),
            said_after: it.probed.unwrap_or(it.since),
            ..Hearing::default()
        });
        let is_reported = process.speaker.is_reported(now);
        let mut turbines = Vec::from_iter(is_reported.then(|| listened(&self.name, hearing)));
        turbines.extend(self.is_mqtt().then(|| listened(ANY_TURBINE, broker)));
        let start = nodes.process(self.host);
        let mut post = |turbines, made_after| {
            let report =
                Report { bridge: self.name.clone(), made_after, turbines, ..Report::default() };
            nodes.fleet.call(self.host, |node, now, _| node.take_bridge_report(now, report));
        };
        match process.ticket.replace((start, clock.uptime)) {
            Some((of, issued)) if of == start => post(turbines, issued),
            // The ticket of another start confirms nothing, and the bridge reports again at once.
            Some(_) => {
                let void =
                    |it: &Listened| Listened { connection: None, isolated: None, ..it.clone() };
                post(turbines.iter().map(void).collect(), clock.uptime);
                post(turbines, clock.uptime);
            }
            None => post(turbines, clock.uptime),
        }
        process.told = (hearing, now);
        record.bridge_reports(now, self.host, process.session.is_some());
    }
}

/// The clock that a plant and its bridge share.
fn wall_at(now: Duration) -> Timestamp {
    Timestamp::default().after(now)
}

impl Process {
    fn sight(&self, now: Duration) -> Option<Sight> {
        let (sight, at) = self.sight?;
        Some(Sight { is_current: sight.is_current && now < at + SIGHT_AGE_MAX, ..sight })
    }

    /// Says whether the session is new.
    fn connect(&mut self, now: Duration) -> bool {
        let is_new = self.session.is_none();
        self.sessions += u32::from(is_new);
        self.session.get_or_insert(Session {
            since: now,
            probed: None,
            unacknowledged: Vec::new(),
        });
        is_new
    }

    fn hang_up(&mut self, plant: &mut Plant, (record, host): (&mut Record, usize)) {
        let Some(session) = self.session.take() else { return };
        session.unacknowledged.into_iter().rev().for_each(|it| plant.queue.push_front(it));
        plant.queue.retain(|it| !matches!(it.payload, Payload::Probe));
        record.connection_ends(host);
    }

    /// Says whether the plant's isolation report has changed, as does the next.
    fn hear(&mut self, now: Duration, message: Message) -> bool {
        let clocks = Now { wall: wall_at(now), uptime: now };
        self.topic.hear(clocks, message).is_some_and(|heard| self.speaker.hear(now, heard))
    }

    fn listen(&mut self, now: Duration, plant: &mut Plant, to: (&mut Record, usize)) -> bool {
        let (record, host) = to;
        if plant.is_broker_down {
            self.hang_up(plant, (record, host));
            return self.speaker.hear(now, self.topic.lose_broker());
        }
        if self.connect(now) {
            plant.queue.extend(plant.retained);
        }
        let (mut session, mut has_changed) = (self.session.take().expect("it is connected"), false);
        for _ in session.unacknowledged.len()..WINDOW {
            let Some(message) = plant.queue.pop_front() else { break };
            let (said, truth) = match message.payload {
                Payload::Probe => {
                    session.probed = Some(message.at);
                    continue;
                }
                Payload::False(_) => (Said::False, Some(false)),
                Payload::Babble => (Said::NoValue, None),
                Payload::True(it) => {
                    self.sure_at = it.at;
                    let timestamp = Some(wall_at(message.at));
                    (Said::True { lockout: it.lockout, after: it.after, timestamp }, Some(true))
                }
            };
            if let Some(is_true) = truth.filter(|_| !message.is_copy) {
                record.bridge_hears(now, host, (is_true, message.at));
            }
            let (is_retained, probed) = (message.is_retained(), session.probed);
            has_changed |= self.hear(now, Message { said, is_retained, probed });
            session.unacknowledged.push(Published { is_copy: true, ..message });
        }
        if session.unacknowledged.is_empty() {
            plant.queue.push_back(Published { payload: Payload::Probe, at: now, is_copy: false });
        }
        let heard = self.topic.listen(now, session.probed.unwrap_or(session.since));
        heard.into_iter().for_each(|it| _ = self.speaker.hear(now, it));
        self.session = Some(session);
        has_changed
    }

    fn take_replies(&mut self, nodes: &Nodes) {
        self.calls.retain(|&(call, is_retraction)| {
            let Some(reply) = nodes.reply(call) else { return true };
            let answer = match reply {
                _ if !is_retraction => Answer::Isolated((reply == Reply::Saved).then_some(call.id)),
                Reply::Saved => {
                    self.own_retractions.push(call.id);
                    Answer::Retracted(Receipt::Saved(call.id))
                }
                Reply::DiskFailed => Answer::Retracted(Receipt::Held),
                Reply::HungUp => Answer::Retracted(Receipt::Failed),
            };
            self.speaker.answer(nodes.now(), answer);
            false
        });
    }
}
