//! Stops of work and groups, as clients are told of them. The node decides what is safe, and this only says why not.

use axum::http::StatusCode;
use tidewatch_api_types::text::short;
use tidewatch_api_types::{Group, Obstacle, Part, Stop};
use tidewatch_fleet::Now;
use tidewatch_ledger::{self as ledger, Decision, Ledger, Lockout, Refusal};
use tidewatch_node::{Isolation, Node};

use super::Problem;
use super::register::explain;
use super::short_id::ShortId;

/// Each with whether it is pending.
fn held(node: &Node) -> impl Iterator<Item = (ledger::Stop, bool)> {
    let granted = node.ledger().stops().map(|it| (it.clone(), false));
    granted.chain(node.pending_stops().into_iter().map(|it| (it, true)))
}

fn shown((stop, pending): (ledger::Stop, bool)) -> Stop {
    let ledger::Stop { id, group, turbines, by, reason, since } = stop;
    let reason = ledger::split_reference(reason.as_deref()).1.map(String::from);
    let (turbines, since) = (Vec::from_iter(turbines), since.into());
    Stop { id, group, turbines, by, reason, since, pending }
}

pub(super) fn stops(node: &Node) -> Vec<Stop> {
    held(node).map(shown).collect()
}

pub(super) fn shown_group(ledger: &Ledger, group: &ledger::Group) -> Group {
    let part = |it: &ledger::Part| Part {
        turbine: it.turbine.clone(),
        lockout: it.lockout,
        released: ledger.lockout_of(it).is_none(),
    };
    Group { id: group.id, name: group.name.clone(), parts: group.parts.iter().map(part).collect() }
}

pub(super) fn obstacle<'a>(node: &'a Node, now: Now) -> impl Fn(&'a Lockout) -> Option<Obstacle> {
    let (stopped, unsafe_part) = (node.stopped(), node.unsafe_part(now));
    let stops = stops(node);
    move |lockout| {
        // Only a crew waits for the other parts, and each part would ask about all of them.
        let part = lockout.dispatch.as_ref().and_then(|_| unsafe_part(lockout));
        let stop = stopped(lockout);
        let of_stop = stops.iter().find(|it| Some(it.id) == stop).map(Stop::in_words);
        let of_part = part.map(|part| {
            let (turbine, name) = (part.turbine, &part.group.name);
            match part.lockout {
                None if part.has_joined_since => format!(
                    "{turbine} has JOINED its group {name}, and is not locked out. Lock {turbine} out, and isolate it."
                ),
                None => format!(
                    "{turbine} of its group {name} has been RELEASED. Release the other parts, and lock the group out again."
                ),
                Some(it) if it.is_barred() && !lockout.is_barred() => {
                    format!("{turbine} of its group {name} is NOT isolated.")
                }
                Some(it) if it.is_barred() && it.retraction == lockout.retraction => {
                    format!("A part of its group {name} is NOT isolated.")
                }
                Some(_) => format!("{turbine} of its group {name} is not known to be isolated, or is held."),
            }
        });
        let detail = Vec::from_iter(of_stop.into_iter().chain(of_part)).join(" ");
        let part = part.map(|it| it.turbine.clone());
        (stop.is_some() || part.is_some()).then_some(Obstacle { stop, part, detail })
    }
}

/// Whether it is only an isolation report or a heartbeat that another part has yet to get.
pub(super) fn may_pass(node: &Node, now: Now, lockout: &Lockout, obstacle: &Obstacle) -> bool {
    let mut parts = node.ledger().worksite(lockout).lockouts();
    let awaited =
        parts.find(|it| obstacle.part.as_ref() == Some(&it.turbine) && it.holds.is_empty());
    let isolation = awaited.filter(|_| obstacle.stop.is_none()).map(node.isolation(now));
    matches!(isolation, Some(Isolation::NoWord | Isolation::Unknown { .. }))
}

/// The `resume` that ends a final stop.
pub(super) fn resume(node: &Node, given: &ShortId) -> Result<Decision, Problem> {
    match &Vec::from_iter(held(node).filter(|(it, _)| given.range().contains(&it.id)))[..] {
        [(stop, false)] => Ok(Decision::Resume { stop: stop.id, group: stop.group.clone() }),
        [(stop, true)] => Err(Problem::new(
            StatusCode::CONFLICT,
            Refusal::NoSuchStop.code(),
            format!("stop {} is still pending. It can be resumed once it is final", short(stop.id)),
        )),
        [] => Err(explain(Refusal::NoSuchStop, None)),
        _ => Err(Problem::unprocessable("ambiguous_id", "several ids start so: give more digits")),
    }
}
