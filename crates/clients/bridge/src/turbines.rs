//! Whether each turbine is locked, free or unknown.
//!
//! "Free" is true only of the present. So it needs a node that was current when it answered, and an
//! answer that was asked for moments ago. Age is judged when the state is read, so a node that hangs
//! turns it to unknown as surely as one that refuses.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use tidewatch_api_types::{
    Isolated, IsolationState, Lockout, Lockouts, Register, Time, Turbine, WhyUnknown,
};
use tidewatch_bridging::{Bar, Locked, Sight};
use tidewatch_client::{Client, ClientError};
use tidewatch_fleet::Hash;
use tidewatch_ledger::{canonical, has_same_readings, is_same_name, skeleton};

use super::uptime;

/// Well under the time that a decision takes.
pub const LOOK_EVERY: Duration = Duration::from_millis(500);
/// A few looks may be slow without a false alarm.
const AGE_MAX: Duration = LOOK_EVERY.saturating_mul(6);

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

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    Locked,
    Free,
    Unknown,
}

#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct TurbineState {
    pub turbine: String,
    pub state: State,
    pub lockout: Option<Hash>,
    /// The position of the lockout's last retraction, for the plant to name.
    pub retraction: Option<u64>,
    pub crew: Option<String>,
    /// It is unknown unless the turbine is locked.
    pub isolation: Isolated,
    pub isolation_why: Option<WhyUnknown>,
    pub isolation_since: Option<Time>,
    pub safe_to_board: bool,
}

impl TurbineState {
    pub fn unknown(turbine: &str) -> TurbineState {
        TurbineState {
            turbine: turbine.into(),
            state: State::Unknown,
            lockout: None,
            retraction: None,
            crew: None,
            isolation: Isolated::Unknown,
            isolation_why: None,
            isolation_since: None,
            safe_to_board: false,
        }
    }
}

/// What no decision says, of every turbine in the fleet that is locked out. The default knows nothing.
#[derive(Debug, Clone, Default, PartialEq, Serialize)]
pub struct FleetIsolation {
    pub current: bool,
    pub isolation: BTreeMap<String, Isolated>,
    pub safe_to_board: Vec<String>,
}

/// The node's latest answer.
pub struct View {
    asked: Duration,
    answer: Lockouts,
    proven: Option<Duration>,
    /// The canonical names of the turbines that the ledger knows to have a plant, from rules 9.
    plants: Option<BTreeSet<String>>,
    /// The turbines that it says are retracted, by what all spellings of a name share.
    retracted: BTreeMap<Vec<u8>, Vec<String>>,
    /// The places of the answer's lockouts, in the same way.
    places: BTreeMap<Vec<u8>, Vec<usize>>,
}

impl View {
    fn new(asked: Duration, mut answer: Lockouts) -> Result<View> {
        let told = answer.for_bridges.take().context("the node is older than 0.3.0. Upgrade it")?;
        let proven = told.proof_age_ms.and_then(|ms| asked.checked_sub(Duration::from_millis(ms)));
        let mut retracted = BTreeMap::<_, Vec<_>>::new();
        for name in told.retracted {
            retracted.entry(skeleton(&name).collect()).or_default().push(name);
        }
        let mut places = BTreeMap::<_, Vec<_>>::new();
        for (place, lockout) in answer.lockouts.iter().enumerate() {
            places.entry(skeleton(&lockout.turbine).collect()).or_default().push(place);
        }
        let plants = told.plants.map(|all| all.iter().map(|it| canonical(it)).collect());
        Ok(View { asked, answer, proven, plants, retracted, places })
    }

    fn is_current(&self) -> bool {
        self.answer.current && uptime() < self.asked + AGE_MAX
    }

    /// As far as the node knew, whether or not it is current. Of several, only one that is spelt so.
    fn lockout_on(&self, turbine: &str) -> Option<&Lockout> {
        match self.lockouts_on(turbine)[..] {
            [only] => Some(only),
            ref all => all.iter().copied().find(|it| has_same_readings(&it.turbine, turbine)),
        }
    }

    /// All that the name could mean.
    fn lockouts_on(&self, turbine: &str) -> Vec<&Lockout> {
        let places = self.places.get(&Vec::from_iter(skeleton(turbine))).into_iter().flatten();
        let alike = places.map(|&place| &self.answer.lockouts[place]);
        alike.filter(|it| is_same_name(&it.turbine, turbine)).collect()
    }

    /// The turbine's lockout, unless that is part of a group's or one of these `others` is locked out too.
    pub fn lone_lockout(&self, turbine: &str, others: &[&str]) -> Option<Hash> {
        let is_alone = others.iter().all(|it| self.lockouts_on(it).is_empty());
        self.lockout_on(turbine).filter(|it| is_alone && it.group.is_none()).map(|it| it.id)
    }

    pub fn is_registered(&self, name: &str) -> bool {
        self.answer.registered.is_some() && self.rows(name) > 0
    }

    /// Spelt just so.
    pub fn is_a_row(&self, name: &str) -> bool {
        self.answer.registered.as_ref().is_some_and(|all| all.contains(name))
    }

    /// With no register, any name may.
    pub fn may_be_a_turbine(&self, name: &str) -> bool {
        self.rows(name) > 0
    }

    pub fn sight(&self, turbine: &str) -> Sight {
        let alike = self.retracted.get(&Vec::from_iter(skeleton(turbine)));
        let is_retracted = alike.into_iter().flatten().any(|it| is_same_name(it, turbine));
        Sight {
            position: self.answer.position,
            is_current: self.is_current(),
            proven: self.proven,
            lacks_mark: (self.plants.as_ref())
                .is_some_and(|all| self.is_a_row(turbine) && !all.contains(&canonical(turbine))),
            bar: Bar::of(is_retracted, self.lockouts_on(turbine).iter().map(|it| self.locked(it))),
            lockout: self.lockout_on(turbine).map(|it| self.locked(it)),
        }
    }

    fn locked(&self, live: &Lockout) -> Locked {
        let state = self.answer.isolation_states.get(&live.turbine);
        Locked {
            id: live.id,
            retraction: live.retraction,
            inherits_bar: live.inherits_bar,
            report: live.isolation.as_ref().map(|it| it.isolated),
            is_being_isolated: self.answer.being_isolated.contains(&live.turbine),
            proved_at: live.proved_dead.as_ref().map(|it| it.since.into()),
            has_lapsed: state.is_some_and(|it| it.why == Some(WhyUnknown::Lapsed)),
            is_reported: live.reported_by.is_some(),
        }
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
            Some(lockout) => {
                let isolation = self.answer.isolation_states.get(&lockout.turbine);
                TurbineState {
                    state: State::Locked,
                    lockout: Some(lockout.id),
                    retraction: lockout.retraction,
                    crew: (lockout.dispatch.as_ref().map(|dispatch| dispatch.crew.clone()))
                        .or_else(|| lockout.holds.iter().find_map(|hold| hold.crew.clone())),
                    isolation: isolation.map_or(Isolated::Unknown, |it| it.state),
                    isolation_why: isolation.and_then(|it| it.why),
                    isolation_since: isolation.and_then(|it| it.since),
                    safe_to_board: self.answer.safe_to_board.contains(&lockout.turbine),
                    ..unknown
                }
            }
        }
    }
}

/// Follows the node's lockouts, with one question however many turbines there are.
#[derive(Clone, Default)]
pub struct Watch {
    known: Arc<Mutex<Known>>,
}

#[derive(Default)]
struct Known {
    view: Option<Arc<View>>,
    /// The turbines with a retraction that the view may lack, and when the node saved it, if it has.
    retracted: BTreeMap<String, Option<Duration>>,
}

impl Watch {
    pub fn start(node: &Client) -> Watch {
        let watch = Watch::default();
        let (node, writer) = (node.clone(), watch.clone());
        thread::spawn(move || super::for_ever("watching lockouts", || writer.follow(&node)));
        watch
    }

    fn follow(&self, node: &Client) -> Result<Infallible> {
        loop {
            let asked = uptime();
            let view = View::new(asked, node.get("/v1/lockouts?stale=true&registered=true")?)?;
            let mut known = self.known();
            known.view = Some(Arc::new(view));
            known.retracted.retain(|_, saved| saved.is_none_or(|at| at >= asked));
            drop(known);
            thread::sleep(LOOK_EVERY);
        }
    }

    fn known(&self) -> MutexGuard<'_, Known> {
        self.known.lock().expect("no holder panics")
    }

    pub fn view(&self) -> Option<Arc<View>> {
        self.known().view.clone()
    }

    /// Whether the node has yet to save a retraction that is due.
    pub(super) fn set_retracting(&self, turbine: &str, is_retracting: bool) {
        let retracted = &mut self.known().retracted;
        if is_retracting {
            retracted.insert(turbine.into(), None);
        } else if let Some(saved) = retracted.get_mut(turbine) {
            saved.get_or_insert_with(uptime);
        }
    }

    pub fn fleet_isolation(&self) -> FleetIsolation {
        let Known { view, retracted, .. } = &*self.known();
        let Some(View { answer, .. }) = view.as_deref().filter(|it| it.is_current()) else {
            return FleetIsolation::default();
        };
        let stands = |turbine: &&String| !retracted.keys().any(|it| is_same_name(it, turbine));
        let state = |(turbine, it): (&String, &IsolationState)| {
            (turbine.clone(), if stands(&turbine) { it.state } else { Isolated::NotIsolated })
        };
        FleetIsolation {
            current: true,
            isolation: answer.isolation_states.iter().map(state).collect(),
            safe_to_board: answer.safe_to_board.iter().filter(stands).cloned().collect(),
        }
    }

    pub fn state(&self, turbine: &str) -> TurbineState {
        let Known { view, retracted, .. } = &*self.known();
        let mut state =
            view.as_ref().map_or_else(|| TurbineState::unknown(turbine), |it| it.state(turbine));
        if state.state == State::Locked && retracted.keys().any(|it| is_same_name(it, turbine)) {
            (state.isolation, state.safe_to_board) = (Isolated::NotIsolated, false);
            (state.isolation_why, state.isolation_since) = (None, None);
        }
        state
    }
}
