//! Carrying out what a turbine's [`Speaker`] asks for. It makes every decision, and this makes none.
//!
//! Nothing here waits. Each request has a thread, since the node's disk may hang and the plant must be heard
//! meanwhile.

use std::collections::VecDeque;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;
use std::time::Duration;

use serde_json::{Value, json};
use tidewatch_api_types::text::segment;
use tidewatch_api_types::{OrderPage, Outcome, Record};
use tidewatch_bridging::{Answer, Ask, Fate, Heard, Receipt, Sight, Span, Speaker};
use tidewatch_client::{Client, ClientError};
use tidewatch_fleet::Hash;
use tidewatch_ledger::has_same_readings;

use super::{Backoff, Owed, Reporter, Watch, uptime};

/// More than a node lets wait for one turbine. A forgotten one passes for someone else's.
const OWN_MAX: usize = 16;
/// The statuses that blame the turbine that a retraction names.
const NOT_OURS: [u16; 4] = [400, 404, 409, 422];
/// The codes of a node that sends a retraction on, though it has not saved it.
const UNSAVED: [&str; 2] = ["disk_failed", "sent_unsaved"];

type Outcomes = (Answer, Option<ClientError>);
type Retractions = Result<Vec<Record>, ClientError>;

/// Where a bridge's isolation reports go.
#[derive(Clone)]
pub struct Outlets {
    pub node: Client,
    pub watch: Watch,
    pub reporter: Reporter,
    pub owed: Owed,
}

/// Speaks for one turbine.
pub struct IsolationReport {
    speaker: Speaker,
    caller: Caller,
    answers: (Sender<Outcomes>, Receiver<Outcomes>),
    asking: usize,
    asked_at: Duration,
    /// The node's answer to come on the retractions in a span of the order.
    retractions: Option<(Span, Receiver<Retractions>)>,
    /// The latest retractions that it has proposed.
    own: VecDeque<Hash>,
    backoff: Backoff<'static>,
}

#[derive(Clone)]
struct Caller {
    to: Outlets,
    turbine: String,
    /// A retraction is proposed under the plant's own name, since only the order knows all that it could mean.
    said_as: String,
}

impl IsolationReport {
    pub fn on(turbine: &str, speaker: Speaker, to: &Outlets) -> IsolationReport {
        IsolationReport {
            speaker,
            caller: Caller { to: to.clone(), turbine: turbine.into(), said_as: turbine.into() },
            answers: mpsc::channel(),
            asking: 0,
            asked_at: Duration::ZERO,
            retractions: None,
            own: VecDeque::new(),
            backoff: Backoff::of("proposing the plant's word"),
        }
    }

    pub fn speaker(&mut self) -> &mut Speaker {
        &mut self.speaker
    }

    /// Says whether the plant's isolation report has changed.
    pub fn hear(&mut self, heard: Heard) -> bool {
        self.speaker.hear(uptime(), heard)
    }

    /// The plant's next `false` comes under this name. Under a new one it is no repeat.
    pub fn call_it(&mut self, name: &str) {
        let Caller { turbine, said_as, .. } = &mut self.caller;
        if has_same_readings(turbine, name) {
            if !self.speaker.is_retracting() && self.speaker.is_with_the_node() {
                said_as.clone_from(turbine);
            }
        } else if !has_same_readings(said_as, name) {
            *said_as = name.into();
            self.speaker.hear(uptime(), Heard::Gap);
        }
    }

    /// Reports what is heard, and asks what is due. With no sight that is only a retraction. Call it again
    /// and again.
    pub fn give(&mut self, sight: Option<&Sight>) {
        self.take_answers();
        self.ask(sight);
        self.report();
    }

    pub fn report(&self) {
        let Caller { to, turbine, .. } = &self.caller;
        match self.speaker.is_reported(uptime()) {
            true => to.reporter.hears(turbine, self.speaker.hearing()),
            false => to.reporter.forget(turbine),
        }
    }

    /// Gives the node's last refusal, if with that a stranger's retraction is set aside.
    pub fn take_answers(&mut self) -> Option<ClientError> {
        let (turbine, mut set_aside) = (&self.caller.turbine, None);
        for (answer, error) in self.answers.1.try_iter() {
            self.asking -= 1;
            if let Answer::Retracted(Receipt::Saved(id)) = answer
                && !self.own.contains(&id)
            {
                self.own.push_front(id);
                self.own.truncate(OWN_MAX);
            }
            if let Answer::Retracted(Receipt::Saved(_)) | Answer::Isolated(Some(_)) = answer {
                let isolated = matches!(answer, Answer::Isolated(_));
                tracing::info!(turbine, isolated, "proposed the plant's word");
            }
            if matches!(answer, Answer::Retracted(it) if !matches!(it, Receipt::Saved(_))) {
                self.caller.to.owed.note_failure();
            }
            let is_refusal = answer == Answer::Retracted(Receipt::Refused);
            self.speaker.answer(uptime(), answer);
            if is_refusal && self.speaker.is_a_strangers() {
                set_aside = error.filter(|_| !self.speaker.is_retracting());
            } else if let Some(error) = error {
                self.backoff.tell(anyhow::Error::from(error).context(turbine.clone()));
            }
        }
        set_aside
    }

    pub fn ask(&mut self, sight: Option<&Sight>) {
        let Caller { to, turbine, .. } = &self.caller;
        if to.owed.is_stopping() {
            self.speaker.stop(uptime());
        }
        for ask in self.speaker.step(uptime(), sight, to.reporter.told(turbine)) {
            let (caller, answers) = (self.caller.clone(), self.answers.0.clone());
            (self.asking, self.asked_at) = (self.asking + 1, uptime());
            thread::spawn(move || _ = answers.send(caller.carry_out(ask)));
        }
        to.watch.set_retracting(turbine, self.speaker.is_retracting());
    }

    /// Whether the node has yet to answer it, and when that was last asked.
    pub fn asking(&self) -> (bool, Duration) {
        (self.asking > 0, self.asked_at)
    }

    /// Keeps its note in step, and says whether every `false` would now outlast this process. One that
    /// `is_queued` at a broker may wait a moment for the node instead.
    pub fn note(&self, is_queued: bool) -> bool {
        let Caller { to, turbine, said_as } = &self.caller;
        let is_needed =
            self.speaker.needs_note(uptime()) || self.speaker.is_retracting() && !is_queued;
        let is_kept = self.speaker.is_retracting() && to.owed.notes.has(turbine);
        to.owed.notes.set(turbine, (is_needed || is_kept).then_some(said_as));
        self.speaker.is_with_the_node() || to.owed.notes.is_flushed(turbine)
    }

    /// [`Span::is_own`]. The node must read its disk, so ask again until it can tell.
    pub fn is_own(&mut self, span: Span) -> Option<bool> {
        let (asked, answer) = self.retractions.get_or_insert_with(|| {
            let ((sender, answer), caller) = (mpsc::channel(), self.caller.clone());
            thread::spawn(move || _ = sender.send(caller.retractions(span.after())));
            (span, answer)
        });
        let (is_it, answer) = (*asked == span, answer.try_recv().ok()?);
        self.retractions = None;
        let whose = |it: Record| (it.position.unwrap_or_default(), self.own.contains(&it.id));
        let all = Vec::from_iter(answer.ok().filter(|_| is_it)?.into_iter().map(whose));
        Some(span.is_own(&all))
    }
}

impl Caller {
    fn carry_out(&self, ask: Ask) -> Outcomes {
        match ask {
            Ask::Retract => {
                let answer = self.retract();
                (Answer::Retracted(receipt(&answer)), answer.err())
            }
            Ask::Isolate { lockout, after, connection } => {
                let report = json!({
                    "isolated": true, "lockout": lockout, "after": after, "connection": connection,
                });
                let answer = self.post(&self.turbine, &report);
                (Answer::Isolated(answer.as_ref().ok().map(|it| it.id)), answer.err())
            }
            Ask::Follow(ids) => {
                let fates = ids.into_iter().filter_map(|id| Some((id, self.fate(id)?)));
                (Answer::Followed(fates.collect()), None)
            }
            // A plain read makes the node prove its order, which the watch's next look shows.
            Ask::Prove => (Answer::Proved, self.to.node.get::<Value>("/v1/lockouts").err()),
        }
    }

    fn retract(&self) -> Result<Record, ClientError> {
        let report = json!({"isolated": false, "bridge": self.to.reporter.bridge()});
        match self.post(&self.said_as, &report) {
            // The plant's name may be one that no node takes.
            Err(ClientError::Problem(_)) if self.said_as != self.turbine => {
                self.post(&self.turbine, &report)
            }
            answer => answer,
        }
    }

    /// A proxy may decode a path, and tidy its slashes and dots. It leaves a query alone.
    fn post(&self, name: &str, report: &Value) -> Result<Record, ClientError> {
        let plain = name.replace(|it: char| !it.is_ascii_alphanumeric(), "-");
        let query =
            if plain == name { String::new() } else { format!("?turbine={}", segment(name)) };
        self.to.node.post(&format!("/v1/turbines/{plain}/isolation{query}"), report)
    }

    fn fate(&self, id: Hash) -> Option<Fate> {
        match self.to.node.get(&format!("/v1/decisions/{id}?stale=true")) {
            Ok(Record { status: Outcome::Final, position: Some(position), .. }) => {
                Some(Fate::Granted { position })
            }
            Ok(Record { status: Outcome::Refused, .. }) => Some(Fate::Refused),
            Err(ClientError::Problem(problem)) if problem.status == 404 => Some(Fate::Forgotten),
            _ => None,
        }
    }

    /// Those that were granted. It reads no further once they are too many to be the bridge's own. A node
    /// that has started again, perhaps on an old disk, does not answer until it has caught up.
    fn retractions(&self, after: Option<u64>) -> Retractions {
        let (own_max, turbine) = (after.map_or(0, |_| OWN_MAX), segment(&self.turbine));
        let (mut all, mut next) = (Vec::new(), after.or(Some(0)));
        while let Some(after) = next.filter(|_| all.len() <= own_max) {
            let path = format!("/v1/order?turbine={turbine}&after={after}");
            let page: OrderPage = self.to.node.get(&path)?;
            let granted = page.entries.into_iter().filter(|it| it.status == Outcome::Final);
            all.extend(granted.filter(|it| it.subject.isolated == Some(false)));
            next = page.next;
        }
        Ok(all)
    }
}

fn receipt(answer: &Result<Record, ClientError>) -> Receipt {
    match answer {
        Ok(record) => Receipt::Saved(record.id),
        Err(ClientError::Problem(it)) if UNSAVED.contains(&&*it.code) => Receipt::Held,
        Err(ClientError::Problem(it)) if NOT_OURS.contains(&it.status) => Receipt::Refused,
        Err(_) => Receipt::Failed,
    }
}
