//! Whether each turbine is locked, free or unknown.
//!
//! "Free" is true only of the present. So it needs a node that was current when it answered, and an
//! answer that was asked for moments ago. Age is judged when the state is read, so a node that hangs
//! turns it to unknown as surely as one that refuses.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde::Serialize;
use tidewatch_fleet::Hash;
use tidewatch_ledger::{has_same_readings, is_same_name};

use crate::api::{LISTENING_EVERY, Listened, Listening, Lockout, Lockouts, Register, Turbine};
use crate::client::{Client, ClientError};

/// Well under the time that a decision takes.
pub const LOOK_EVERY: Duration = Duration::from_millis(500);
/// A few looks may be slow without a false alarm.
const AGE_MAX: Duration = LOOK_EVERY.saturating_mul(6);
/// The node is no longer told of a turbine whose listener has not come round for this long.
const ROUND_MAX: Duration = LISTENING_EVERY.saturating_mul(2);
/// The same for one that has no connection, and may wait several times for each that it tries.
const ATTEMPT_MAX: Duration = Duration::from_secs(15);
/// Half the time in which a node gives up on a bridge.
const HEEDED_FOR: Duration = LISTENING_EVERY.saturating_mul(5);

/// The turbines that a bridge speaks for: all that those named could mean, or else those of its platform.
pub fn turbines(node: &Client, platform: &str, named: &[String]) -> Result<Vec<String>> {
    let known = match node.get::<Register>("/v1/register?stale=true") {
        Err(ClientError::Problem(problem)) if problem.status == 404 => {
            ensure!(!named.is_empty(), "this fleet has no register, so name each --turbine");
            return Ok(named.to_vec());
        }
        register => register?.turbines,
    };
    if named.is_empty() {
        let is_ours = |it: &Turbine| it.platform.as_deref() == Some(platform);
        let ours: Vec<_> = known.into_iter().filter(is_ours).map(|it| it.name).collect();
        ensure!(!ours.is_empty(), "the register gives {platform} no turbine, so name a --turbine");
        return Ok(ours);
    }
    let mut all = Vec::new();
    for name in named {
        let rows = Vec::from_iter(known.iter().filter(|it| is_same_name(&it.name, name)));
        // A mistyped name would be unknown for ever.
        ensure!(!rows.is_empty(), "{name} is not in the register");
        for Turbine { name, .. } in rows {
            all.extend((!all.contains(name)).then(|| name.clone()));
        }
    }
    Ok(all)
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    Locked,
    Free,
    #[default]
    Unknown,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize)]
pub struct TurbineState {
    pub turbine: String,
    pub state: State,
    pub lockout: Option<Hash>,
    /// The position of the lockout's last retraction, for the plant to name.
    pub retraction: Option<u64>,
    pub crew: Option<String>,
    pub safe_to_board: bool,
}

impl TurbineState {
    pub fn unknown(turbine: &str) -> TurbineState {
        TurbineState { turbine: turbine.into(), ..TurbineState::default() }
    }
}

/// The node's latest answer.
pub struct View {
    asked: Instant,
    answer: Lockouts,
}

impl View {
    pub fn is_current(&self) -> bool {
        self.answer.current && self.asked.elapsed() < AGE_MAX
    }

    pub fn position(&self) -> u64 {
        self.answer.position
    }

    /// As far as the node knew, whether or not it is current. Of several, only one that is spelt so.
    pub fn lockout_on(&self, turbine: &str) -> Option<&Lockout> {
        match self.lockouts_on(turbine)[..] {
            [only] => Some(only),
            ref all => all.iter().copied().find(|it| has_same_readings(&it.turbine, turbine)),
        }
    }

    /// All that the name could mean.
    pub fn lockouts_on(&self, turbine: &str) -> Vec<&Lockout> {
        self.answer.lockouts.iter().filter(|it| is_same_name(&it.turbine, turbine)).collect()
    }

    pub fn is_being_isolated(&self, lockout: &Lockout) -> bool {
        self.answer.being_isolated.contains(&lockout.turbine)
    }

    /// How many turbines a name could mean. With no register, any name is one.
    fn rows(&self, name: &str) -> usize {
        let all = self.answer.registered.as_ref().filter(|all| !all.contains(name));
        all.map_or(1, |all| all.iter().filter(|it| is_same_name(it, name)).count())
    }

    fn state(&self, turbine: &str) -> TurbineState {
        let unknown = TurbineState::unknown(turbine);
        match self.lockout_on(turbine) {
            _ if !self.is_current() || self.rows(turbine) > 1 => unknown,
            // It may be locked out under a new name, or be any of several that are.
            None if self.rows(turbine) == 0 || !self.lockouts_on(turbine).is_empty() => unknown,
            None => TurbineState { state: State::Free, ..unknown },
            Some(lockout) => TurbineState {
                state: State::Locked,
                lockout: Some(lockout.id),
                retraction: lockout.retraction,
                crew: (lockout.dispatch.as_ref().map(|dispatch| dispatch.crew.clone()))
                    .or_else(|| lockout.holds.iter().find_map(|hold| hold.crew.clone())),
                safe_to_board: self.answer.safe_to_board.contains(&lockout.turbine),
                ..unknown
            },
        }
    }
}

/// Follows the node's lockouts, with one question however many turbines there are.
#[derive(Clone, Default)]
pub struct Watch {
    known: Arc<Mutex<Known>>,
    has_news: Arc<Condvar>,
    pub(super) bridge: Arc<str>,
}

#[derive(Default)]
struct Known {
    view: Option<Arc<View>>,
    /// The turbines with a retraction that the view may lack, and when the node saved it, if it has.
    retracted: BTreeMap<String, Option<Instant>>,
    /// For each turbine whose plant is listened to, the connection, if there is one, and when that
    /// was last said.
    connections: BTreeMap<String, (Option<u32>, Instant)>,
    /// Those that the node has in no doubt, and when it was asked.
    heeded: BTreeMap<String, (Option<u32>, Instant)>,
    /// When the node last answered a report, if only to refuse a part of it.
    told_at: Option<Instant>,
    /// Whether the next report is waited for.
    is_urged: bool,
}

impl Known {
    /// Without those whose threads are stuck.
    fn listening(&self) -> Vec<Listened> {
        let lively = self.connections.iter().filter(|(_, (connection, at))| {
            at.elapsed() < connection.map_or(ATTEMPT_MAX, |_| ROUND_MAX)
        });
        lively
            .map(|(it, &(connection, _))| Listened {
                turbine: it.clone(),
                connection,
                ..Listened::default()
            })
            .collect()
    }
}

impl Watch {
    /// It also tells the node that this `bridge` lives, for as long as it listens.
    pub fn start(node: &Client, bridge: &str) -> Watch {
        let watch = Watch { bridge: bridge.into(), ..Watch::default() };
        let (to, reader) = (node.clone(), watch.clone());
        thread::spawn(move || super::for_ever("telling the node", || reader.report(&to)));
        let (node, writer) = (node.clone(), watch.clone());
        thread::spawn(move || super::for_ever("watching lockouts", || writer.follow(&node)));
        watch
    }

    fn follow(&self, node: &Client) -> Result<Infallible> {
        loop {
            let asked = Instant::now();
            let answer = node.get("/v1/lockouts?stale=true&registered=true")?;
            let mut known = self.known();
            known.view = Some(Arc::new(View { asked, answer }));
            known.retracted.retain(|_, saved| saved.is_none_or(|at| at >= asked));
            drop(known);
            thread::sleep(LOOK_EVERY);
        }
    }

    fn report(&self, node: &Client) -> Result<Infallible> {
        loop {
            self.known().is_urged = false;
            let (asked, turbines) = (Instant::now(), self.known().listening());
            let told =
                Listening { bridge: self.bridge.to_string(), turbines, ..Listening::default() };
            if !told.turbines.is_empty() {
                let answer = node.post::<Listening>("/v1/listening", &told);
                if matches!(answer, Ok(_) | Err(ClientError::Problem(_))) {
                    self.known().told_at = Some(Instant::now());
                    self.has_news.notify_all();
                }
                let heeded = answer?.turbines.into_iter();
                self.known().heeded =
                    heeded.map(|it| (it.turbine, (it.connection, asked))).collect();
            }
            let is_told = |known: &mut Known| !known.is_urged && known.listening() == told.turbines;
            drop(self.has_news.wait_timeout_while(self.known(), LISTENING_EVERY, is_told));
        }
    }

    fn known(&self) -> MutexGuard<'_, Known> {
        self.known.lock().expect("no holder panics")
    }

    pub fn view(&self) -> Option<Arc<View>> {
        self.known().view.clone()
    }

    /// Call it in every round of listening.
    pub(crate) fn listens(&self, turbine: &str, connection: Option<u32>) {
        let last = self.known().connections.insert(turbine.into(), (connection, Instant::now()));
        if last.is_none_or(|(last, _)| last != connection) {
            self.has_news.notify_all();
        }
    }

    /// Whether the node has been told, since then, that the bridge listens.
    pub(crate) fn has_told(&self, since: Instant) -> bool {
        self.known().told_at >= Some(since)
    }

    /// The same, but if it has not, it is told now and given a moment to answer.
    pub(crate) fn tell(&self, since: Instant) -> bool {
        if !self.has_told(since) {
            self.known().is_urged = true;
            self.has_news.notify_all();
            let is_untold = |known: &mut Known| known.told_at < Some(since);
            drop(self.has_news.wait_timeout_while(self.known(), LOOK_EVERY, is_untold));
        }
        self.has_told(since)
    }

    /// Whether the node would take back a word that was given now, if this connection then ended.
    pub(super) fn is_heeded(&self, turbine: &str, connection: u32) -> bool {
        let is_it = |&(it, at): &(_, Instant)| it == Some(connection) && at.elapsed() < HEEDED_FOR;
        self.known().heeded.get(turbine).is_some_and(is_it)
    }

    pub(super) fn owe_retraction(&self, turbine: &str) {
        self.known().retracted.insert(turbine.into(), None);
    }

    pub(super) fn settle_retraction(&self, turbine: &str) {
        self.known().retracted.insert(turbine.into(), Some(Instant::now()));
    }

    pub fn state(&self, turbine: &str) -> TurbineState {
        let Known { view, retracted, .. } = &*self.known();
        let mut state =
            view.as_ref().map_or_else(|| TurbineState::unknown(turbine), |it| it.state(turbine));
        state.safe_to_board &= !retracted.keys().any(|it| is_same_name(it, turbine));
        state
    }
}
