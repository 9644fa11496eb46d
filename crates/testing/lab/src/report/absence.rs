//! How long an aged fleet took to put the absence behind it.

use std::fmt::{self, Display, Formatter};

use serde::Serialize;

use super::table::spread;
use super::waits::{Spread, Wait, Waits};
use crate::Seconds;
use crate::fault::Action;
use crate::timeline::{REJOIN_MAX, Timeline};

#[derive(Serialize)]
pub struct AbsenceFigures {
    /// To final among those who stayed, in the two minutes after the first heal,
    stayers_at_first: Spread,
    /// and from then on.
    stayers_later: Spread,
    /// From the heal until each proposal of the backlog was ordered.
    backlog: Spread,
    ordinary: Recovery,
    /// Of the dark nodes that were cut off again, and so had their links in turns.
    on_brief_links: Recovery,
    followers: Recovery,
    /// From each start of a node, during the run, until it first answered with its status.
    first_answer: Spread,
}

/// From the first heal, for one kind of node.
#[derive(Serialize)]
struct Recovery {
    /// Until each dark node was first live at the fleet's order.
    live: Spread,
    /// Until each node held every author's observed state.
    observed: Spread,
    /// Until each dark node held the whole order. One that did not by the end is a miss.
    history: Spread,
    /// The same, with each miss carried on at the pace that it had kept so far.
    history_at_this_pace: Spread,
}

impl AbsenceFigures {
    pub fn of(timeline: &Timeline, waits: &Waits) -> Option<Self> {
        let (record, past) = (timeline.record, timeline.record.past.as_ref()?);
        let changes = |action| record.changes.iter().filter(move |it| it.fault.action == action);
        let healed =
            changes(Action::Heal).next()?.begun.midpoint(changes(Action::Heal).next()?.done);
        let since_heal = |at: Option<Seconds>| Wait::new(healed, at, record.ended);
        let spread = |waits: Vec<Wait>| Spread::of(&waits, &(f64::NEG_INFINITY..f64::INFINITY));
        let statuses = |node| record.statuses.iter().filter(move |sample| sample.node == node);

        let live = |node: usize| {
            let stays = timeline.stays[node].iter().filter(|stay| stay.during.start.is_finite());
            stays.filter_map(|stay| stay.rejoined).next()
        };
        let ordered = |tag: String| timeline.first_seen[*timeline.tagged.get(&*tag)?.first()?];
        let tags = past.dark.iter().flat_map(|&node| past.backlog_tags(node));
        let counted = |node| record.counted_the_past.iter().find(|it| it.0 == node).map(|it| it.1);
        let whole = |node| {
            let jumped = statuses(node).filter(|it| it.answer.position >= past.position());
            jumped.filter(|it| it.answer.behind.history_entries == 0).map(|it| it.answered).next()
        };
        let forecast = |node| {
            let last = statuses(node).next_back()?;
            let left = last.answer.behind.history_entries as f64 / past.absence.decisions as f64;
            (left < 1.0).then(|| healed + (last.answered - healed) / (1.0 - left))
        };
        let starts =
            changes(Action::Start).flat_map(|it| it.fault.nodes().map(|node| (node, it.begun)));
        let first_answer = |(node, started)| {
            let answered = statuses(node).map(|it| it.answered).find(|&at| at > started);
            Wait::new(started, answered, record.ended)
        };
        let recovery = |is_of_the_kind: &dyn Fn(usize) -> bool| {
            let present = record.closing.statuses.iter().map(|&(node, _)| node);
            let nodes = present.filter(|&node| is_of_the_kind(node));
            let returned = nodes.clone().filter(|node| past.dark.contains(node));
            let voters = returned.clone().filter(|node| !record.followers.contains(node));
            let paced = |node| whole(node).or_else(|| forecast(node));
            Recovery {
                live: spread(voters.map(live).map(since_heal).collect()),
                observed: spread(nodes.map(counted).map(since_heal).collect()),
                history: spread(returned.clone().map(whole).map(since_heal).collect()),
                history_at_this_pace: spread(returned.map(paced).map(since_heal).collect()),
            }
        };
        let follows = |node| record.followers.contains(&node);
        let is_brief = |node| {
            let mut later = record.changes.iter().filter(|change| change.begun > healed);
            later.any(|it| matches!(it.fault.action, Action::Cut(_)) && it.fault.hits(node))
        };
        Some(Self {
            stayers_at_first: Spread::of(&waits.at_stayers, &(healed..healed + REJOIN_MAX)),
            stayers_later: Spread::of(&waits.at_stayers, &(healed + REJOIN_MAX..record.ended)),
            backlog: spread(tags.map(ordered).map(since_heal).collect()),
            ordinary: recovery(&|node| !follows(node) && !is_brief(node)),
            on_brief_links: recovery(&|node| !follows(node) && is_brief(node)),
            followers: recovery(&follows),
            first_answer: spread(starts.map(first_answer).collect()),
        })
    }
}

impl Display for AbsenceFigures {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let mut line = |what: &str, waits: &Spread| match *waits {
            Spread { count: 0, .. } => Ok(()),
            Spread { count, missed, .. } => {
                writeln!(f, "{what}: {} s, {missed} of {count} missed", spread(waits))
            }
        };
        line("to final among those who stayed, for two minutes", &self.stayers_at_first)?;
        line("and from then on", &self.stayers_later)?;
        line("after the heal, backlog ordered", &self.backlog)?;
        let kinds = [
            ("after the heal", &self.ordinary),
            ("on a brief link", &self.on_brief_links),
            ("on a thin link", &self.followers),
        ];
        for (kind, recovery) in kinds {
            line(&format!("{kind}, live"), &recovery.live)?;
            line(&format!("{kind}, all observed state held"), &recovery.observed)?;
            line(&format!("{kind}, whole order held"), &recovery.history)?;
            if recovery.history.missed > 0 {
                line("or would be, at the pace so far", &recovery.history_at_this_pace)?;
            }
        }
        line("after a restart, status answered", &self.first_answer)?;
        Ok(())
    }
}
