//! What a node may do and say without a supermajority, and how soon it must be back.

use std::collections::HashMap;

use super::Verdict;
use crate::Seconds;
use crate::record::{Decision, Proposal, State};
use crate::timeline::{FOLLOW_MAX, NOTICE_MAX, REJOIN_MAX, SPREAD_MAX, Span, Timeline};

/// Honest proposals that no supermajority could hear of, each with the span in which it was made.
fn unheard<'a>(timeline: &'a Timeline) -> impl Iterator<Item = (&'a Proposal, &'a Span)> {
    timeline.record.proposals.iter().filter_map(|proposal| {
        let span = timeline.span_over(proposal.scheduled, proposal.scheduled)?;
        let unheard = timeline.honest(proposal.node) && span.situation.unheard(proposal.node);
        unheard.then_some((proposal, span))
    })
}

pub fn proposals_stay_pending(timeline: &Timeline, verdict: &mut Verdict) {
    for (proposal, span) in unheard(timeline) {
        let entries = timeline.tagged.get(proposal.tag.as_str()).into_iter().flatten();
        let early =
            entries.filter_map(|&e| timeline.first_seen[e]).find(|&at| at < span.during.end);
        verdict.expect(early.is_none(), || {
            let name = &timeline.record.names[proposal.node];
            format!(
                "{} from {name} was ordered at {early:?} s, without a supermajority",
                proposal.tag
            )
        });
    }
}

/// A second lockout of a turbine is refused by the node that has the first pending, and by the
/// others on its side once word has had time to spread.
pub fn conflicts_are_refused(timeline: &Timeline, verdict: &mut Verdict) {
    let mut pending: HashMap<&str, Vec<(&Proposal, Seconds)>> = HashMap::new();
    for (proposal, span) in unheard(timeline) {
        let Decision::Lockout { turbine } = &proposal.decision else { continue };
        let Some((answered, _)) = proposal.answer else { continue };
        let nodes = &span.situation.nodes;
        let known = |&&(first, saved): &&(&Proposal, Seconds)| {
            let same_side = nodes[first.node].side == nodes[proposal.node].side;
            let spread = if first.node == proposal.node { 0.0 } else { SPREAD_MAX };
            let meanwhile = span.during.start <= first.scheduled && answered <= span.during.end;
            same_side && meanwhile && saved + spread <= proposal.scheduled
        };
        let earlier = pending.entry(turbine).or_default();
        if let Some((first, _)) = earlier.iter().find(known) {
            verdict.expect(proposal.conflicted(), || {
                let [a, b] = [first, proposal].map(|p| &timeline.record.names[p.node]);
                format!(
                    "{b} took {} for {turbine}, with {} of {a} pending",
                    proposal.tag, first.tag
                )
            });
        }
        earlier.extend(proposal.saved().map(|(saved, _)| (proposal, saved)));
    }
}

/// A node that says it is live, or calls its lockouts current, has lately heard a supermajority,
/// and holds all that was final before its own start or half a minute ago.
pub fn old_is_never_current(timeline: &Timeline, verdict: &mut Verdict) {
    let record = timeline.record;
    let live = record.statuses.iter().filter(|sample| sample.answer.state == State::Live);
    let current = record.lockouts.iter().filter(|sample| sample.answer.current);
    let claims = (live.map(|s| (s.node, s.asked, s.answered, s.answer.position)))
        .chain(current.map(|s| (s.node, s.asked, s.answered, s.answer.position)));
    for (node, asked, answered, position) in claims.filter(|claim| timeline.honest(claim.0)) {
        let name = &record.names[node];
        let span = timeline.span_over(asked - NOTICE_MAX, answered);
        verdict.expect(!span.is_some_and(|span| span.situation.unhearing(node)), || {
            format!(
                "{name} was current at {asked:.1} s, after {NOTICE_MAX} s with no supermajority"
            )
        });
        let died =
            timeline.deaths(node).filter(|death| death.done <= asked).map(|death| death.begun);
        let due = timeline.position_at(died.fold(asked - NOTICE_MAX, f64::max));
        verdict.expect(position >= due, || {
            format!("{name} was current at {asked:.1} s on position {position}, long after {due}")
        });
    }
}

pub fn followers_keep_up(timeline: &Timeline, verdict: &mut Verdict) {
    for &node in &timeline.record.followers {
        for (first, shown) in timeline.following(node) {
            verdict.expect(shown.is_some_and(|shown| shown - first <= FOLLOW_MAX), || {
                let name = &timeline.record.names[node];
                format!("{name} showed at {shown:.1?} s what was final at {first:.1} s")
            });
        }
        let own = timeline.record.proposals.iter().filter(|proposal| proposal.node == node);
        for proposal in own.filter(|proposal| proposal.saved().is_some()) {
            let (made, known) = (proposal.scheduled, proposal.settled.map(|(at, _)| at));
            let is_in_time = known.is_some_and(|known| known - made <= FOLLOW_MAX);
            verdict.expect(is_in_time || !timeline.may_follow(node, made), || {
                let name = &timeline.record.names[node];
                format!(
                    "{name} knew at {known:.1?} s the verdict on what it proposed at {made:.1} s"
                )
            });
        }
    }
}

pub fn nodes_rejoin(timeline: &Timeline, verdict: &mut Verdict) {
    for (node, stays) in timeline.stays.iter().enumerate().filter(|(n, _)| timeline.honest(*n)) {
        for stay in stays.iter().filter(|stay| stay.during.start.is_finite()) {
            let (returned, waited) = (stay.during.start, stay.rejoined.unwrap_or(stay.during.end));
            verdict.expect(waited - returned <= REJOIN_MAX, || {
                let name = &timeline.record.names[node];
                format!("{name} returned at {returned:.1} s, and was not live until {waited:.1} s or later")
            });
        }
    }
    let statuses = timeline.record.closing.statuses.iter();
    for (node, status) in statuses.filter(|(node, _)| !timeline.record.followers.contains(node)) {
        let state = status.as_ref().map(|status| status.state);
        verdict.expect(state == Some(State::Live), || {
            format!("{} ended as {state:?}", timeline.record.names[*node])
        });
    }
}
