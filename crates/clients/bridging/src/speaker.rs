//! Bringing what is heard of one turbine's plant to its node.
//!
//! Every `false` becomes a [debt](crate::debt), whatever the node knows or the plant says next. It is a mere
//! repeat only if it follows another with no silence, gap or other isolation report between them.
//!
//! A `true` is passed on with the retraction that it names, so the order refuses one that was overtaken. It
//! waits for a current node, and for every earlier `false` to be paid.
//!
//! Silence orders nothing that was not said. It ends the *connection* that is reported, and the fleet then calls the turbine
//! unknown until the plant has said `true` afresh. A proving stands through a silence, so whatever may hide a `false`
//! from a proving is reported as a [`Warning`].

use std::time::Duration;

use tidewatch_fleet::{Hash, Timestamp};

use crate::debt::{Debt, RETRY, Receipt};
use crate::{Bar, REPORT_LIFE, SILENCE, Sight};

/// A sound node saves a retraction well within this, and then no file need hold it.
const SAVE_WAIT: Duration = Duration::from_secs(2);
/// A node may have been cut off, or be about to learn of a stranger. By the last of so many refusals it
/// knows that.
const REFUSALS_MAX: u32 = 20;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Heard {
    False,
    True {
        lockout: Hash,
        after: Option<u64>,
        said_after: Duration,
    },
    /// It confirms a `true` that stands, and answers no retraction.
    StillTrue {
        lockout: Hash,
        said_after: Duration,
    },
    /// A `true` from the broker's queue, where a `false` may be behind it.
    QueuedTrue,
    /// A `true` that will count unless a `false` soon follows. The last `false` stands meanwhile, and bars nothing anew.
    HeldTrue,
    /// Nothing that counts is said, and nothing was missed until then.
    Nothing {
        until: Duration,
    },
    /// The plant has gone, or can't tell. The bridge would still hear a `false`, through a new connection.
    Silence,
    /// A `false` of bad quality. It is too doubtful to order, but no manual report counts beside it.
    BadFalse,
    /// The bridge would not hear a `false`.
    Gap,
}

impl Heard {
    /// For a source that may say "not isolated" of a turbine, and is not trusted to say "isolated".
    pub fn without_vouching(self) -> Heard {
        match self {
            Heard::True { said_after, .. } | Heard::StillTrue { said_after, .. } => {
                Heard::Nothing { until: said_after }
            }
            other => other,
        }
    }
}

/// Why a turbine that is proved dead may be running.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Warning {
    /// The plant's last message is a `false` of bad quality.
    BadFalse,
    /// The bridge did not listen for part of the proving, and the plant has not spoken since. A broker
    /// does not tell whether it has dropped what it was keeping for the bridge.
    FalseMayBeLost,
}

/// The last time that the bridge did not listen, unless the plant has spoken since.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
enum Gap {
    /// The bridge has yet to listen again and see a current order.
    #[default]
    Open,
    /// It ended during the proving of this date.
    InProving(Timestamp),
    Harmless,
}

/// A request to the node. Each must get its [`Answer`], and until then none of its kind follows.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Ask {
    Retract,
    Isolate {
        lockout: Hash,
        after: Option<u64>,
        connection: u32,
    },
    /// What has become of these proposals.
    Follow(Vec<Hash>),
    /// To prove its order current now, as for a plain read.
    Prove,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Answer {
    Retracted(Receipt),
    /// The proposal's id, if it was saved.
    Isolated(Option<Hash>),
    /// Those that are no longer pending.
    Followed(Vec<(Hash, Fate)>),
    /// Or failed to. Only a later sight tells.
    Proved,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fate {
    Granted {
        position: u64,
    },
    Refused,
    /// The node has lost its disk.
    Forgotten,
}

/// What the bridge reports of the turbine.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Hearing {
    /// A span in which no isolation report of the plant was missed, and its report did not change.
    pub connection: Option<u32>,
    /// The lockout for which it has said `true` through that connection.
    pub isolated: Option<Hash>,
    /// The plant was there after this.
    pub said_after: Duration,
    /// When it said `false`, if that is its last isolation report.
    pub false_at: Option<Duration>,
    pub warning: Option<Warning>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum PlantsReport {
    False {
        at: Duration,
        is_repeat: bool,
    },
    /// With no `answers` it only confirms.
    True {
        lockout: Hash,
        answers: Option<Option<u64>>,
    },
    BadFalse,
}

/// A proposal whose outcome no sight has yet shown.
#[derive(Debug, Clone)]
struct Awaited {
    id: Hash,
    is_retraction: bool,
    position: Option<u64>,
}

/// Speaks for one turbine. After each [`hear`](Speaker::hear) or [`answer`](Speaker::answer), and twice a
/// second, call [`step`](Speaker::step), report its [`hearing`](Speaker::hearing), and keep a note on disk
/// while it [`needs_note`](Speaker::needs_note). A bridge that starts on such a note hears `False`.
#[derive(Debug, Clone, Default)]
pub struct Speaker {
    connection: u32,
    is_connected: bool,
    report: Option<PlantsReport>,
    said_after: Duration,
    gap: Gap,
    /// As of the last step.
    is_plant_silent: bool,
    debt: Debt,
    /// How often the node has refused the present retraction, if the turbine is not known to be its own.
    stranger: Option<u32>,
    /// The order has granted a retraction for the plant's present run of `false`, as it does for a turbine that
    /// has lately left this platform.
    is_heeded: bool,
    /// When the plant last said `false`, whatever it has said since.
    last_false: Duration,
    awaited: Vec<Awaited>,
    isolating: Turn,
    following: Turn,
    proving: Turn,
    is_hurried: bool,
    has_sought_mark: bool,
    is_true_held: bool,
}

/// When a request of one kind may next be made. One that is under way puts that off.
#[derive(Debug, Clone, Default)]
struct Turn(Duration);

impl Turn {
    fn take(&mut self, now: Duration) -> bool {
        self.0 <= now && {
            self.0 = Duration::MAX;
            true
        }
    }

    fn is_taken(&self) -> bool {
        self.0 == Duration::MAX
    }
}

impl Speaker {
    /// Connections are numbered from `seed`, which must be drawn afresh for each.
    pub fn new(seed: u32) -> Speaker {
        Speaker { connection: seed, ..Speaker::default() }
    }

    /// For a turbine that is not known to be this platform's. Its `false` is for the node to judge, and is
    /// set aside once that has refused it for long.
    pub fn for_a_stranger(seed: u32) -> Speaker {
        Speaker { stranger: Some(0), ..Speaker::new(seed) }
    }

    pub fn is_a_strangers(&self) -> bool {
        self.stranger.is_some()
    }

    /// Its `false` is heeded under another name. So it waits, in case this one turns out to be a turbine too.
    pub fn set_aside(&mut self) {
        if self.stranger.is_some() {
            (self.stranger, self.debt) = (Some(REFUSALS_MAX), Debt::default());
        }
    }

    /// The turbine is this platform's after all.
    pub fn adopt(&mut self, now: Duration) {
        if self.stranger.take() >= Some(REFUSALS_MAX) {
            self.debt.owe(now);
        }
    }

    /// The register has given the turbine to another platform.
    pub fn disown(&mut self) {
        self.stranger.get_or_insert(0);
    }

    /// Whether its [`hearing`](Speaker::hearing) belongs in the report. A node signs every `false` of a turbine
    /// that is reported, so a stranger is reported only while a `false` that the order has heeded still counts.
    pub fn is_reported(&self, now: Duration) -> bool {
        self.stranger.is_none() || self.is_heeded && now < self.last_false + REPORT_LIFE + SAVE_WAIT
    }

    /// Says whether the plant's isolation report has changed.
    pub fn hear(&mut self, now: Duration, heard: Heard) -> bool {
        self.is_true_held = heard == Heard::HeldTrue;
        match heard {
            Heard::HeldTrue => {}
            Heard::False => return self.hear_false(now),
            Heard::True { lockout, after, said_after } => {
                return self.hear_true(lockout, Some(after), said_after);
            }
            Heard::StillTrue { lockout, said_after } => {
                return self.hear_true(lockout, None, said_after);
            }
            Heard::QueuedTrue => {
                if self.false_at().is_some() {
                    self.debt.hear_true(now, false);
                }
                self.report.take_if(|it| matches!(it, PlantsReport::False { .. }));
            }
            Heard::Nothing { until } => {
                // A variable has turned true with no lockout.
                if self.false_at().is_some() {
                    self.debt.hear_true(now, true);
                }
                (self.report, self.is_connected) = (None, true);
                self.said_after = self.said_after.max(until);
            }
            Heard::Silence => {
                self.end_connection();
                (self.report, self.is_connected) = (None, true);
                self.said_after = self.said_after.min(now.saturating_sub(REPORT_LIFE + RETRY));
            }
            Heard::BadFalse => {
                self.hear(now, Heard::Silence);
                (self.report, self.is_connected) = (Some(PlantsReport::BadFalse), false);
            }
            Heard::Gap => {
                (self.report, self.gap) = (None, Gap::Open);
                self.end_connection();
            }
        }
        false
    }

    fn hear_false(&mut self, now: Duration) -> bool {
        let is_repeat = self.false_at().is_some_and(|at| now <= at + SILENCE);
        if !is_repeat {
            self.debt.owe(now);
            (self.stranger, self.is_heeded) = (self.stranger.and(Some(0)), false);
            self.end_connection();
        } else if self.stranger < Some(REFUSALS_MAX) {
            self.debt.repeat(now);
        }
        self.report = Some(PlantsReport::False { at: now, is_repeat });
        (self.said_after, self.last_false, self.is_connected) = (now, now, true);
        self.gap = Gap::Harmless;
        !is_repeat
    }

    fn hear_true(&mut self, lockout: Hash, answers: Option<Option<u64>>, said: Duration) -> bool {
        if self.confirms().is_some_and(|last| last != lockout) {
            self.end_connection();
        }
        self.debt.hear_true(said, true);
        let report = PlantsReport::True { lockout, answers };
        let is_change = self.report.replace(report) != Some(report);
        self.said_after = if is_change { said } else { self.said_after.max(said) };
        (self.is_connected, self.gap) = (true, Gap::Harmless);
        is_change
    }

    fn end_connection(&mut self) {
        (self.connection, self.is_connected) = (self.connection.wrapping_add(1), false);
    }

    fn confirms(&self) -> Option<Hash> {
        let PlantsReport::True { lockout, .. } = self.report? else { return None };
        Some(lockout)
    }

    fn false_at(&self) -> Option<Duration> {
        let PlantsReport::False { at, .. } = self.report? else { return None };
        Some(at)
    }

    pub fn hearing(&self) -> Hearing {
        let is_sure = self.is_connected && !self.is_retracting();
        Hearing {
            connection: is_sure.then_some(self.connection),
            isolated: self.confirms().filter(|_| is_sure && !self.debt.has_repeats()),
            said_after: self.said_after,
            false_at: self.false_at(),
            warning: match (self.gap, self.report) {
                (Gap::InProving(_), _) if self.is_plant_silent => Some(Warning::FalseMayBeLost),
                (_, Some(PlantsReport::BadFalse)) => Some(Warning::BadFalse),
                _ => None,
            },
        }
    }

    /// A turbine with no plant is never silent, so its provings get no warning.
    fn place_gap(&mut self, now: Duration, sight: Option<&Sight>) {
        self.is_plant_silent = now > self.said_after + REPORT_LIFE;
        let Some(sight) = sight.filter(|it| it.is_current) else { return };
        let proving =
            sight.lockout.and_then(|it| it.proved_at).map_or(Gap::Harmless, Gap::InProving);
        self.gap = match self.gap {
            Gap::Open if self.is_connected || self.report.is_some() => proving,
            Gap::InProving(_) if self.gap != proving => Gap::Harmless,
            gap => gap,
        };
    }

    /// A retraction is due, and the node has yet to save it.
    pub fn is_retracting(&self) -> bool {
        self.debt.unsaved_since().is_some()
    }

    /// Unless this holds or its note is flushed, nothing may be acknowledged to a broker.
    pub fn is_with_the_node(&self) -> bool {
        self.debt.is_with_the_node()
    }

    /// A plant that runs keeps its note, so that its repeats cost no writes. A source with no queue of its
    /// own needs one as soon as it [`is_retracting`](Speaker::is_retracting).
    pub fn needs_note(&self, now: Duration) -> bool {
        let wait = if self.stranger.is_some() { Duration::ZERO } else { SAVE_WAIT };
        let repeats = matches!(self.report, Some(PlantsReport::False { at, is_repeat: true }) if now <= at + SILENCE);
        self.debt.unsaved_since().is_some_and(|since| now >= since + wait)
            || self.debt.has_repeats()
            || self.debt.is_open()
            || repeats && self.stranger < Some(REFUSALS_MAX)
    }

    /// Its note can't be written, so the broker waits, and with it every turbine's next isolation
    /// report.
    pub fn hurry(&mut self) {
        self.is_hurried = true;
    }

    /// The bridge is about to end, and will hear no more.
    pub fn stop(&mut self, now: Duration) {
        self.debt.close(now, now);
        self.hurry();
    }

    /// `told` is the turbine's connection in the last report that the node took.
    pub fn step(&mut self, now: Duration, sight: Option<&Sight>, told: Option<u32>) -> Vec<Ask> {
        self.place_gap(now, sight);
        // Those that no proof covers fall due by themselves.
        if !self.debt.has_repeats() {
            self.debt.close(now, now.saturating_sub(SILENCE));
        }
        let seen = sight.map(|it| it.position);
        self.awaited.retain(|it| it.position.is_none() || it.position > seen);
        let level = sight.filter(|_| self.awaited.is_empty() && !self.isolating.is_taken());
        let level = level.filter(|_| !self.is_retracting());
        self.debt.weigh_repeats(now, level);
        if !self.is_true_held && level.is_some_and(|it| self.is_contradicted(now, it.bar)) {
            self.debt.owe(now);
        }
        // Its bar is from before the ledger kept marks.
        let is_running =
            self.stranger.is_none() && self.false_at().is_some_and(|at| now < at + SILENCE);
        if level.is_some_and(|it| it.lacks_mark && it.is_current)
            && is_running
            && !self.has_sought_mark
        {
            self.has_sought_mark = true;
            self.debt.owe(now);
        }
        let may_be_proved = sight.is_none_or(|it| it.is_current) && !self.is_retracting();
        let is_hurried = std::mem::take(&mut self.is_hurried);
        if is_hurried {
            self.debt.hurry(now, may_be_proved);
        }

        let mut asks = Vec::from_iter(self.debt.ask(now).then_some(Ask::Retract));
        let is_waited_for = is_hurried
            || self.is_true_held
            || self.confirms().is_some()
            || self.debt.lacks_proof(now);
        if may_be_proved && is_waited_for && self.debt.has_repeats() && self.proving.take(now) {
            asks.push(Ask::Prove);
        }
        let report = level.and_then(|it| self.report_to_give(now, it, told));
        asks.extend(report.filter(|_| self.isolating.take(now)));
        let pending = self.awaited.iter().filter(|it| it.position.is_none());
        let pending = Vec::from_iter(pending.map(|it| it.id));
        if !pending.is_empty() && self.following.take(now) {
            asks.push(Ask::Follow(pending));
        }
        asks
    }

    /// Someone else says that it is isolated, and the plant's last report is that it is not.
    fn is_contradicted(&self, now: Duration, bar: Bar) -> bool {
        self.false_at().filter(|_| self.stranger.is_none() || self.is_heeded).is_some_and(|at| {
            match bar {
                Bar::Stands => false,
                Bar::Lifted if self.stranger.is_none() => true,
                // It may have said so last before it was switched off, or moved to its new platform's broker.
                Bar::Suspended | Bar::Lifted => now < at + REPORT_LIFE,
            }
        })
    }

    fn report_to_give(&self, now: Duration, sight: &Sight, told: Option<u32>) -> Option<Ask> {
        let PlantsReport::True { lockout, answers: Some(after) } = self.report? else {
            return None;
        };
        let (live, hearing) = (sight.lockout?, self.hearing());
        let is_due = live.id == lockout
            && live.own_retraction().is_none_or(|last| after == Some(last))
            && (live.lacks_report() || sight.lacks_mark)
            && !live.is_reported
            && sight.is_current
            && self.stranger.is_none()
            && hearing.isolated.is_some()
            && now < self.said_after + REPORT_LIFE;
        let connection = told.filter(|_| is_due && told == hearing.connection)?;
        Some(Ask::Isolate { lockout, after, connection })
    }

    pub fn answer(&mut self, now: Duration, answer: Answer) {
        match answer {
            Answer::Retracted(receipt) => {
                self.debt.answer(now, receipt);
                self.is_heeded &= receipt != Receipt::Refused;
                if let Receipt::Saved(id) = receipt {
                    self.expect(id, true);
                } else if let Some(refusals) = self.stranger.as_mut()
                    && self.debt.is_refused()
                {
                    *refusals += 1;
                    if *refusals >= REFUSALS_MAX {
                        self.debt = Debt::default();
                    }
                }
            }
            Answer::Isolated(id) => {
                self.isolating = Turn(now + RETRY);
                id.into_iter().for_each(|id| self.expect(id, false));
            }
            Answer::Followed(fates) => {
                self.following = Turn(now + RETRY / 2);
                fates.into_iter().for_each(|(id, fate)| self.learn(now, id, fate));
            }
            Answer::Proved => self.proving = Turn(now + RETRY * 2),
        }
    }

    /// The last retraction pays for all before it.
    fn expect(&mut self, id: Hash, is_retraction: bool) {
        self.awaited.retain(|it| it.is_retraction != is_retraction);
        self.awaited.push(Awaited { id, is_retraction, position: None });
    }

    fn learn(&mut self, now: Duration, id: Hash, fate: Fate) {
        let Some(at) = self.awaited.iter().position(|it| it.id == id) else { return };
        if let Fate::Granted { position } = fate {
            self.awaited[at].position = Some(position);
            self.is_heeded |= self.awaited[at].is_retraction;
        } else if self.awaited.remove(at).is_retraction {
            self.is_heeded &= fate != Fate::Refused;
            self.debt.owe_again(now, fate == Fate::Refused);
        }
    }
}
