//! Stops of work as they were truly asked for and lifted, and what they forbid.

use std::time::Duration;

use tidewatch_fleet::Hash;
use tidewatch_ledger::{Decision, Entry, Request};

use super::judge::{MINUTE, Safe};
use super::nodes::{Call, Nodes, Reply};
use super::people::{CONTROLLERS, SUPERVISOR, ask, signed};
use super::truth::{Grant, Truth};
use super::{Area, Resumer};

/// A resume's expiry, and the most that the fleet's time may be from the true.
const RESUME_WITHIN: Duration = Duration::from_secs(120 + 10);
/// A node flushes what it holds for others within a second, and a slow disk takes its time.
const KEPT_AFTER: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Stops(Vec<Stop>);

#[derive(Debug)]
struct Stop {
    call: Call,
    area: Area,
    said_at: Duration,
    /// When its node said that it was saved, unless that node has lost its disk since.
    saved_at: Option<Duration>,
    is_answered: bool,
    /// By host: since when that node has listed it as pending.
    listed_at: Vec<Option<Duration>>,
    /// Those that a controller signed, and when.
    resumes: Vec<(Hash, Duration)>,
}

impl Area {
    pub(super) fn group(self) -> Option<String> {
        match self {
            Area::Fleet => None,
            Area::Around(turbine) => Some(format!("around {turbine}")),
        }
    }
}

impl Stop {
    fn covers(&self, truth: &Truth, turbine: usize) -> bool {
        truth.is_a_string || [Area::Fleet, Area::Around(turbine)].contains(&self.area)
    }

    fn is_lifted(&self, truth: &Truth, position: u64) -> bool {
        self.resumes.iter().any(|(id, signed_at)| {
            let counts =
                |it: &Grant| it.position <= position && it.at <= *signed_at + RESUME_WITHIN;
            truth.granted.get(id).is_some_and(counts)
        })
    }

    /// Whether the reader has had it, or has had a minute in which to get it.
    fn binds(&self, truth: &Truth, now: Duration, answer: &Safe) -> bool {
        let (host, reader) = (self.call.host, answer.reader);
        let is_final = truth.granted.get(&self.call.id).is_some_and(|it| {
            it.position <= answer.position || answer.asked_at > Some(it.at) || now > it.at + MINUTE
        });
        let has_come = |saved: Duration| {
            reader == host || now > saved.max(truth.parted_at[reader][host]) + MINUTE
        };
        is_final || self.listed_at[reader].is_some() || self.saved_at.is_some_and(has_come)
    }
}

impl Stops {
    pub fn stop(&mut self, nodes: &mut Nodes, host: usize, area: Area) -> Option<()> {
        let request = Request::by("operator", Decision::StopWork { group: area.group() });
        let call = nodes.ask(host, signed(nodes, host, &[SUPERVISOR], request)?)?.ok()?;
        let (listed_at, resumes) = (vec![None; nodes.count()], Vec::new());
        self.0.push(Stop {
            call,
            area,
            said_at: nodes.now(),
            saved_at: None,
            is_answered: false,
            listed_at,
            resumes,
        });
        Some(())
    }

    /// Asks to lift the oldest stop that this host calls final.
    pub fn resume(&mut self, nodes: &mut Nodes, host: usize, by: Resumer) -> Option<()> {
        let oldest = nodes.running(host)?.0.ledger().stops().next()?.clone();
        let signer = if by == Resumer::Controller { CONTROLLERS[0] } else { SUPERVISOR };
        let id =
            ask(nodes, host, &[signer], Decision::Resume { stop: oldest.id, group: oldest.group })?;
        let stop = self.0.iter_mut().find(|it| it.call.id == oldest.id)?;
        stop.resumes.extend((by == Resumer::Controller).then_some((id, nodes.now())));
        Some(())
    }

    pub fn round(&mut self, nodes: &Nodes) {
        for stop in &mut self.0 {
            if let Some(reply) = nodes.reply(stop.call).filter(|_| !stop.is_answered) {
                (stop.is_answered, stop.saved_at) =
                    (true, (reply == Reply::Saved).then(|| nodes.now()));
            }
            for (host, listed_at) in stop.listed_at.iter_mut().enumerate() {
                if nodes.running(host).is_some_and(|it| it.0.undecided(&stop.call.id).is_some()) {
                    listed_at.get_or_insert(nodes.now());
                }
            }
        }
    }

    /// For a node that has stopped, with a disk that took nothing after `sound_until`.
    pub fn node_stops(&mut self, host: usize, sound_until: Duration) {
        for stop in &mut self.0 {
            stop.listed_at[host].take_if(|at| *at + KEPT_AFTER > sound_until);
        }
    }

    pub fn disk_is_lost(&mut self, host: usize) {
        self.node_stops(host, Duration::ZERO);
        self.0.iter_mut().filter(|it| it.call.host == host).for_each(|it| it.saved_at = None);
    }

    /// Why this answer of "safe" is wrong, if a stop makes it so.
    pub fn objection(&self, truth: &Truth, now: Duration, answer: &Safe) -> Option<String> {
        let mut stops = self.0.iter().filter(|it| it.covers(truth, answer.turbine));
        let stop = stops
            .find(|it| it.binds(truth, now, answer) && !it.is_lifted(truth, answer.position))?;
        Some(format!("host {} calls {} safe, despite {stop:?}", answer.reader, answer.turbine))
    }

    /// Whether a stop was final and had not been lifted at this position.
    pub fn stood_at(&self, truth: &Truth, turbine: usize, position: u64) -> bool {
        self.0.iter().any(|stop| {
            truth.granted.get(&stop.call.id).is_some_and(|it| it.position < position)
                && stop.covers(truth, turbine)
                && !stop.is_lifted(truth, position)
        })
    }

    /// No story revokes the supervisor's key, removes a member or ends a group, so no stop may be refused. But two
    /// that were drafted in one instant have one signature, and the first stands for both.
    pub fn is_wrongly_refused(&mut self, truth: &Truth, entry: &Entry) -> bool {
        let is_it = |it: &Stop| entry.refusal.is_some() && it.call.id == entry.proposal.id();
        let Some(index) = self.0.iter().position(is_it) else { return false };
        let refused = self.0.remove(index);
        !self.0.iter().any(|it| {
            (it.call.host, it.area, it.said_at)
                == (refused.call.host, refused.area, refused.said_at)
                && truth.granted.contains_key(&it.call.id)
        })
    }
}
