//! Bringing the plant's word on a turbine's isolation to the order.
//!
//! A bridge judges nothing to be old or new. Whenever the plant turns to "not isolated", that is
//! proposed, whatever the node knows or the plant says next. "Isolated" is passed on with the
//! retraction that it names, so the order refuses one that has been overtaken, however often a
//! broker or a restart brings it back. It also waits for a current node.
//!
//! Only a real "not isolated" is proposed as that. Silence, a gap and a word that can't be read end the
//! *connection* that is [reported](super::reports), and the fleet then calls the turbine unknown until the
//! plant has said "isolated" afresh.

use std::collections::{BTreeMap, VecDeque};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use serde_json::{Value, json};
use tidewatch_fleet::Hash;
use tidewatch_ledger::has_same_readings;

use super::{Backoff, Hearing, Reporter, View, Watch};
use crate::api::{Lockout, OrderPage, Outcome, Record};
use crate::cli::print::segment;
use crate::client::{Client, ClientError};

/// More than a node lets wait for one turbine. A forgotten one passes for someone else's.
const OWN_MAX: usize = 16;
/// The statuses that blame the turbine that a retraction names.
const NOT_OURS: [u16; 4] = [400, 404, 409, 422];
/// A node may have been cut off, or be about to learn of the turbine. By the last of so many refusals
/// it knows that.
const REFUSALS_MAX: u32 = 20;
const REFUSED_WAIT: Duration = Duration::from_secs(2);

/// No node counts on a word that is older.
const WORD_LIFE: Duration = Duration::from_secs(30);
/// Longer than a plant takes to repeat its word.
const REPEAT_WAIT: Duration = Duration::from_secs(15);

type Answer = Result<Record, ClientError>;
type Retractions = Result<Vec<Record>, ClientError>;

/// What a plant has said of a turbine.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Word {
    Isolated {
        lockout: Hash,
        after: Option<u64>,
    },
    /// It confirms an "isolated" that stands, and answers no retraction.
    StillIsolated {
        lockout: Hash,
    },
    NotIsolated,
}

impl Word {
    fn confirms(self) -> Option<Hash> {
        match self {
            Word::Isolated { lockout, .. } | Word::StillIsolated { lockout } => Some(lockout),
            Word::NotIsolated => None,
        }
    }
}

/// A part of the order: from after a position, or from its start, to an entry or further.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Span {
    ToRetraction(u64, u64),
    ToLockout(Option<u64>, Hash),
}

/// Speaks for one turbine.
pub struct IsolationWord {
    turbine: String,
    watch: Watch,
    reporter: Reporter,
    /// A span in which no word of the plant was missed, and its word did not change.
    connection: Option<u32>,
    heard: Option<Word>,
    /// The plant was there after this.
    said_after: Option<Instant>,
    /// The name in a "not isolated" of unknown age, and when that came.
    old_retraction: Option<(String, Instant)>,
    /// The plant has said "not isolated", and the node has yet to be asked to save that.
    owes_retraction: bool,
    /// The plant's name for it in its last such word, if that has other readings than the node's.
    said_as: Option<String>,
    /// The node's answers to come, by whether they are to "isolated". Its disk may hang, and the plant
    /// must be heard meanwhile.
    answers: BTreeMap<bool, Receiver<Answer>>,
    /// How often a stranger's retraction has been refused, and when last.
    refused: Option<(u32, Instant)>,
    asked_at: Option<Instant>,
    /// Until then it waits for the node's answers. After that the plant must be heard again.
    patient_until: Instant,
    /// Its last proposal failed. The next is not waited for, since that may go on for good.
    has_failed: bool,
    /// What it has proposed, until the view shows the outcome.
    awaited: Vec<Record>,
    /// The node's answers to come on those, for which it may have to read that disk.
    looks: Option<Receiver<Vec<(Hash, Answer)>>>,
    /// Its answer to come on the retractions in a span of the order.
    retractions: Option<(Span, Receiver<Retractions>)>,
    /// The latest that it has proposed.
    own: VecDeque<Hash>,
    backoff: Backoff<'static>,
}

impl IsolationWord {
    pub fn on(turbine: &str, watch: &Watch, reporter: &Reporter) -> IsolationWord {
        IsolationWord {
            turbine: turbine.into(),
            watch: watch.clone(),
            reporter: reporter.clone(),
            connection: None,
            heard: None,
            said_after: None,
            old_retraction: None,
            owes_retraction: false,
            said_as: None,
            answers: BTreeMap::new(),
            refused: None,
            asked_at: None,
            patient_until: Instant::now(),
            has_failed: false,
            awaited: Vec::new(),
            looks: None,
            retractions: None,
            own: VecDeque::new(),
            backoff: Backoff::of("proposing the plant's word"),
        }
    }

    /// Says whether it is a change. A plant that goes on saying "not isolated" has said it once.
    pub fn hear(&mut self, word: Word, said_after: Option<Instant>) -> bool {
        let last = self.heard.replace(word);
        let is_retraction = word == Word::NotIsolated && last != Some(word);
        if is_retraction {
            (self.owes_retraction, self.refused) = (true, None);
            self.watch.owe_retraction(&self.turbine);
        }
        let is_changed = |it: Hash| Some(it) != word.confirms();
        if is_retraction || last.and_then(Word::confirms).is_some_and(is_changed) {
            self.connection = None;
        }
        self.connection.get_or_insert_with(rand::random);
        (self.said_after, self.old_retraction) = (said_after, None);
        last != Some(word)
    }

    /// As [`IsolationWord::hear`]. A retraction is proposed under the plant's own `name`, since only the
    /// order knows all that it could mean.
    pub fn hear_as(&mut self, name: &str, word: Word, said_after: Option<Instant>) -> bool {
        let is_like = |it: &String| has_same_readings(it, name);
        if word == Word::NotIsolated && !is_like(&self.turbine) {
            // Under another name it may have been said of fewer.
            if !self.said_as.replace(name.into()).as_ref().is_some_and(is_like) {
                self.heard = None;
            }
        } else if !self.owes_retraction() {
            self.said_as = None;
        }
        self.hear(word, said_after)
    }

    pub fn says_not_isolated(&self) -> bool {
        self.heard == Some(Word::NotIsolated)
    }

    /// The plant said "not isolated" at some time, perhaps long before the "isolated" that stands. The
    /// turbine is then unknown, and this is proposed unless the plant soon says otherwise.
    pub fn hear_old_retraction(&mut self, name: &str) {
        if self.heard.is_none() {
            self.old_retraction.get_or_insert_with(|| (name.into(), Instant::now()));
        }
    }

    fn weigh_old_retraction(&mut self, may_be_answered: bool) {
        let is_due = |it: &mut (_, Instant)| !may_be_answered || it.1.elapsed() >= REPEAT_WAIT;
        if let Some((name, _)) = self.old_retraction.take_if(is_due) {
            self.hear_as(&name, Word::NotIsolated, None);
        }
    }

    pub fn owes_retraction(&self) -> bool {
        self.owes_retraction || self.answers.contains_key(&false)
    }

    /// The plant is listened to, and has said nothing that counts.
    pub fn listen(&mut self, said_after: Option<Instant>) {
        (self.heard, self.said_after) = (None, said_after);
        self.connection.get_or_insert_with(rand::random);
    }

    /// The plant can't be heard, or can't tell.
    pub fn lose_plant(&mut self) {
        (self.connection, self.heard, self.said_after) = (None, None, None);
    }

    fn hearing(&self) -> Hearing {
        if self.owes_retraction() || self.old_retraction.is_some() {
            return Hearing::default();
        }
        let isolated = self.heard.and_then(Word::confirms);
        Hearing { connection: self.connection, isolated, said_after: self.said_after }
    }

    /// Whether every retraction after one position is its own, the `last` among them. One that is
    /// no word of isolation at all, such as a platform's removal, is not. It never waits for the node,
    /// which must read its disk, so ask again until it can tell.
    pub fn are_own(&mut self, node: &Client, after: u64, last: u64) -> Option<bool> {
        let all = self.retractions_in(node, Span::ToRetraction(after, last))?;
        let has_last = all.iter().any(|it| it.position == Some(last));
        Some(has_last && all.iter().all(|it| self.own.contains(&it.id)))
    }

    /// The same for those from before a lockout, which that does not show. With no position to start
    /// after, whether the turbine has never had one.
    pub fn are_own_before(
        &mut self,
        node: &Client,
        after: Option<u64>,
        lockout: Hash,
    ) -> Option<bool> {
        let all = self.retractions_in(node, Span::ToLockout(after, lockout))?;
        Some(all.iter().all(|it| after.is_some() && self.own.contains(&it.id)))
    }

    fn retractions_in(&mut self, node: &Client, span: Span) -> Option<Vec<Record>> {
        let (asked, answer) = self.retractions.get_or_insert_with(|| {
            let (node, turbine) = (node.clone(), segment(&self.turbine));
            let (Span::ToRetraction(after, _) | Span::ToLockout(Some(after), _)) = span else {
                return (span, ask(move || retractions(&node, &turbine, 0, 0)));
            };
            (span, ask(move || retractions(&node, &turbine, after, OWN_MAX)))
        });
        let (is_it, answer) = (*asked == span, answer.try_recv().ok()?);
        self.retractions = None;
        answer.ok().filter(|_| is_it)
    }

    /// Proposes what is due, and with no view only a retraction. Call it again and again. It never
    /// fails, so that the plant is listened to while the node is away.
    pub fn give(&mut self, node: &Client, view: Option<&View>, patient_until: Instant) {
        self.patient_until = patient_until;
        let has_word = |it: &&Lockout| it.isolation.as_ref().is_some_and(|word| word.isolated);
        self.weigh_old_retraction(
            view.is_none_or(|view| view.lockouts_on(&self.turbine).iter().any(has_word)),
        );
        self.reporter.hears(&self.turbine, self.hearing());
        if let Err(error) = self.try_to_give(node, view) {
            self.backoff.tell(error.context(self.turbine.clone()));
        }
    }

    /// Whether the node has yet to answer it, and when that was last asked.
    pub fn asking(&self) -> (bool, Option<Instant>) {
        (!self.answers.is_empty(), self.asked_at)
    }

    /// For a turbine that is not known to be this platform's. Fails if the node knows it not to be. It
    /// never waits, since a refusal takes seconds.
    pub fn give_as_a_stranger(&mut self, node: &Client, may_ask: bool) -> Result<()> {
        self.weigh_old_retraction(false);
        let outcome =
            match may_ask && self.refused.is_none_or(|(_, at)| at.elapsed() >= REFUSED_WAIT) {
                true => self.retract_if_owed(node),
                false => self.take_answer(false, Duration::ZERO),
            };
        let Err(error) = outcome else { return Ok(()) };
        match error.downcast_ref() {
            Some(ClientError::Problem(problem)) if NOT_OURS.contains(&problem.status) => {
                let refusals = self.refused.map_or(1, |(earlier, _)| earlier + 1);
                self.refused = Some((refusals, Instant::now()));
                if refusals >= REFUSALS_MAX {
                    self.owes_retraction = false;
                    self.watch.settle_retraction(&self.turbine);
                    return Err(error);
                }
            }
            _ => self.backoff.tell(error.context(self.turbine.clone())),
        }
        Ok(())
    }

    fn try_to_give(&mut self, node: &Client, view: Option<&View>) -> Result<()> {
        self.retract_if_owed(node)?;
        self.take_answer(true, Duration::ZERO)?;
        let Some(view) = view.filter(|_| self.answers.is_empty()) else { return Ok(()) };
        self.follow(node, view)?;
        let lockout = view.lockout_on(&self.turbine).filter(|_| self.awaited.is_empty());
        let is_fresh = self.said_after.is_some_and(|at| at.elapsed() < WORD_LIFE);
        // A turbine that is proved dead may have said "not isolated" last, before it was switched off.
        let is_believed = |live: &Lockout| {
            is_believed_isolated(live)
                || view.is_being_isolated(live)
                || is_fresh && live.proved_dead.is_some()
        };
        match (self.heard, lockout) {
            // Someone else has said that it is, and the plant has not.
            (Some(Word::NotIsolated), _)
                if self.awaited.is_empty()
                    && view.lockouts_on(&self.turbine).into_iter().any(is_believed) =>
            {
                self.owes_retraction = true;
            }
            (Some(Word::Isolated { lockout, after }), Some(live))
                if live.id == lockout
                    && live.retraction.is_none_or(|last| after == Some(last))
                    && !live.isolation.as_ref().is_some_and(|word| word.isolated)
                    // A machine can't overrule a person.
                    && live.reported_by.is_none()
                    && view.is_current()
                    && is_fresh
                    && let Some(connection) = self.hearing().connection
                    && self.reporter.has_told_of(connection) =>
            {
                let word = json!({
                    "isolated": true, "lockout": lockout, "after": after, "connection": connection,
                });
                self.propose(node, word)?;
            }
            _ => {}
        }
        self.retract_if_owed(node)
    }

    fn retract_if_owed(&mut self, node: &Client) -> Result<()> {
        self.take_answer(false, Duration::ZERO)?;
        if self.owes_retraction && !self.answers.contains_key(&false) {
            self.watch.owe_retraction(&self.turbine);
            self.owes_retraction = false;
            self.propose(node, json!({"isolated": false}))?;
        }
        Ok(())
    }

    fn propose(&mut self, node: &Client, word: Value) -> Result<()> {
        let (node, isolated) = (node.clone(), word["isolated"] == true);
        let (turbine, said_as) = (self.turbine.clone(), self.said_as.clone());
        let said_as = said_as.filter(|_| !isolated);
        let post = move |name: &str| {
            node.post(&format!("/v1/turbines/{}/isolation", segment(name)), &word)
        };
        // The plant's name may be one that no node takes.
        let answer = ask(move || match said_as.map(|name| post(&name)) {
            None | Some(Err(ClientError::Problem(_))) => post(&turbine),
            Some(answer) => answer,
        });
        self.answers.insert(isolated, answer);
        self.asked_at = Some(Instant::now());
        self.take_answer(isolated, if self.has_failed { Duration::ZERO } else { self.patience() })
    }

    fn patience(&self) -> Duration {
        self.patient_until.saturating_duration_since(Instant::now())
    }

    fn take_answer(&mut self, isolated: bool, patience: Duration) -> Result<()> {
        let answer = match self.answers.get(&isolated).map(|it| it.recv_timeout(patience)) {
            None | Some(Err(RecvTimeoutError::Timeout)) => return Ok(()),
            Some(answer) => answer.expect("its thread always answers"),
        };
        self.answers.remove(&isolated);
        self.has_failed = answer.is_err();
        self.owes_retraction |= !isolated && self.has_failed;
        let record = answer?;
        tracing::info!(turbine = self.turbine, isolated, "proposed the plant's word");
        if !isolated && !self.owes_retraction {
            self.watch.settle_retraction(&self.turbine);
        }
        if !self.own.contains(&record.id) {
            self.own.push_front(record.id);
            self.own.truncate(OWN_MAX);
        }
        self.awaited.retain(|earlier| earlier.id != record.id);
        self.awaited.push(record);
        Ok(())
    }

    fn follow(&mut self, node: &Client, view: &View) -> Result<()> {
        if self.looks.is_none() && self.awaited.is_empty() {
            return Ok(());
        }
        let patience = if self.looks.is_none() { self.patience() } else { Duration::ZERO };
        let looks = self.looks.get_or_insert_with(|| {
            let (node, ids) = (node.clone(), Vec::from_iter(self.awaited.iter().map(|it| it.id)));
            let look = move |id| (id, node.get(&format!("/v1/decisions/{id}?stale=true")));
            ask(move || ids.into_iter().map(look).collect())
        });
        let Ok(looks) = looks.recv_timeout(patience) else { return Ok(()) };
        self.looks = None;
        for (id, latest) in looks {
            let Some(at) = self.awaited.iter().position(|it| it.id == id) else { continue };
            match latest {
                // The node has lost its disk.
                Err(ClientError::Problem(problem)) if problem.status == 404 => {
                    self.owes_retraction |= self.awaited.remove(at).subject.isolated == Some(false);
                }
                record => self.awaited[at] = record?,
            }
        }
        let is_unseen = |it: &Record| it.position > Some(view.position());
        self.awaited.retain(|it| it.status == Outcome::Pending || is_unseen(it));
        Ok(())
    }
}

/// Those that were granted. It reads no further once they are too many to be the bridge's own. A node
/// that has started again, perhaps on an old disk, does not answer until it has caught up.
fn retractions(node: &Client, turbine: &str, after: u64, own_max: usize) -> Retractions {
    let (mut all, mut next) = (Vec::new(), Some(after));
    while let Some(after) = next.filter(|_| all.len() <= own_max) {
        let page: OrderPage = node.get(&format!("/v1/order?turbine={turbine}&after={after}"))?;
        let granted = page.entries.into_iter().filter(|it| it.status == Outcome::Final);
        all.extend(granted.filter(|it| it.subject.isolated == Some(false)));
        next = page.next;
    }
    Ok(all)
}

fn ask<T: Send + 'static>(question: impl FnOnce() -> T + Send + 'static) -> Receiver<T> {
    let (sender, answer) = mpsc::channel();
    thread::spawn(move || _ = sender.send(question()));
    answer
}

fn is_believed_isolated(lockout: &Lockout) -> bool {
    lockout.isolation.as_ref().map_or(!lockout.needs_isolation, |word| word.isolated)
}
