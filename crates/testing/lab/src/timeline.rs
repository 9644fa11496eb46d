//! Who stood where, and when: what the record's faults and sightings add up to.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;

use crate::Seconds;
use crate::fault::{Action, Situation};
use crate::record::{Change, Record, Sample, State, Status};

/// A reconnected node must be live, at the fleet's order, within this time.
pub const REJOIN_MAX: Seconds = 120.0;
/// A follower must show each entry within this time of the first node that does.
pub const FOLLOW_MAX: Seconds = 60.0;
/// A node that has lost the supermajority must say so within this time.
pub const NOTICE_MAX: Seconds = 30.0;
/// Whatever a connected node saved this long ago, it has had every chance to pass on.
pub const SPREAD_MAX: Seconds = 30.0;
/// A node counts as back once it is live and no further than this behind the foremost.
const REJOINED_WITHIN: Seconds = 15.0;

/// A time during which no fault began or ended.
pub struct Span {
    pub during: Range<Seconds>,
    pub situation: Situation,
}

/// A time during which a node was part of a supermajority.
#[derive(Clone, Debug)]
pub struct Stay {
    pub during: Range<Seconds>,
    /// When it was first seen live and at the fleet's order.
    pub rejoined: Option<Seconds>,
}

pub struct Timeline<'a> {
    pub record: &'a Record,
    pub spans: Vec<Span>,
    /// For each node. A follower has none.
    pub stays: Vec<Vec<Stay>>,
    /// The nodes that lie at any time. Nothing that they say or are told counts.
    pub liars: BTreeSet<usize>,
    /// When each of the record's entries was first shown by an honest node, if it was.
    pub first_seen: Vec<Option<Seconds>>,
    /// Entries that honest nodes have shown, by their proposals' tags.
    pub tagged: HashMap<&'a str, Vec<usize>>,
    /// Each time that the highest position shown by any honest node rose.
    frontier: Vec<(Seconds, u64)>,
}

impl<'a> Timeline<'a> {
    pub fn of(record: &'a Record) -> Self {
        let lies = record.changes.iter().filter(|c| matches!(c.fault.action, Action::Lie { .. }));
        let liars: BTreeSet<_> = lies.flat_map(|change| change.fault.nodes()).collect();

        let mut first_seen = vec![None::<Seconds>; record.entries.len()];
        let honest = |node: &usize| !liars.contains(node);
        let streamed = record.readings.iter().filter(|r| honest(&r.node)).flat_map(|r| &r.seen);
        let awaited = record.proposals.iter().filter(|p| honest(&p.node)).flat_map(|p| &p.settled);
        for &(at, entry) in streamed.chain(awaited) {
            first_seen[entry] = Some(first_seen[entry].map_or(at, |first| first.min(at)));
        }
        let (mut frontier, mut tagged) = (Vec::new(), HashMap::<_, Vec<_>>::new());
        for (index, entry) in record.entries.iter().enumerate() {
            let Some(at) = first_seen[index] else { continue };
            frontier.push((at, entry.position));
            // A liar can copy a request, tag and all. That matters only if the copy is granted.
            let is_by_liar = liars.iter().any(|&liar| record.names[liar] == entry.author);
            let counts = !is_by_liar || entry.status == crate::record::Outcome::Final;
            if let Some(tag) = entry.reason.as_ref().filter(|_| counts) {
                tagged.entry(tag.as_str()).or_default().push(index);
            }
        }
        frontier.sort_by(|a, b| a.0.total_cmp(&b.0));
        frontier.dedup_by(|later, earlier| later.1 <= earlier.1);

        let spans = spans(record);
        let stays =
            |node| if record.followers.contains(&node) { vec![] } else { stays(&spans, node) };
        let stays = (0..record.names.len()).map(stays).collect();
        let mut timeline = Self { record, spans, stays, liars, first_seen, tagged, frontier };
        timeline.time_the_rejoins();
        timeline
    }

    pub fn honest(&self, node: usize) -> bool {
        !self.liars.contains(&node)
    }

    /// Whether it was with the supermajority from the start, and not only since some return.
    pub fn stayed(&self, node: usize, until: Seconds) -> bool {
        let first = self.stays[node].first();
        first.is_some_and(|stay| stay.during.start < 0.0 && until <= stay.during.end)
    }

    /// The span that holds all of `from..=to`, if no fault came between.
    pub fn span_over(&self, from: Seconds, to: Seconds) -> Option<&Span> {
        self.spans.iter().find(|span| span.during.start <= from && to <= span.during.end)
    }

    /// The highest position that any honest node had shown by then.
    pub fn position_at(&self, at: Seconds) -> u64 {
        let shown = &self.frontier[..self.frontier.partition_point(|&(shown, _)| shown <= at)];
        shown.last().map_or(0, |&(_, position)| position)
    }

    /// Whether the wait from `from` to `to` at this node counts towards the fleet's speed. The
    /// node must be connected and caught up, and not be taken away before it has had a fair time.
    pub fn steady(&self, node: usize, from: Seconds, to: Seconds) -> bool {
        let steady = |stay: &Stay| {
            let back = stay.rejoined.unwrap_or(f64::INFINITY).min(stay.during.start + REJOIN_MAX);
            back <= from && to.min(from + SPREAD_MAX) <= stay.during.end
        };
        self.honest(node) && self.stays[node].iter().any(steady)
    }

    /// For each entry, when any node first showed it and when this one did. It leaves out those
    /// that came within [`FOLLOW_MAX`] of its being away.
    pub fn following(&self, node: usize) -> Vec<(Seconds, Option<Seconds>)> {
        let readings = self.record.readings.iter().filter(|reading| reading.node == node);
        let shown: HashMap<_, _> =
            readings.flat_map(|it| &it.seen).rev().map(|&(at, entry)| (entry, at)).collect();
        let awaited = self.awaited().unwrap_or(u64::MAX);
        let is_due = |&(entry, _): &(usize, _)| self.record.entries[entry].position <= awaited;
        let entries = self.first_seen.iter().enumerate().filter(is_due);
        let entries =
            entries.filter_map(|(entry, first)| Some(((*first)?, shown.get(&entry).copied())));
        entries.filter(|&(first, _)| self.may_follow(node, first)).collect()
    }

    /// How far every node must have got at the close, if liars may have left the order growing.
    pub fn awaited(&self) -> Option<u64> {
        (!self.liars.is_empty()).then(|| self.record.awaited(self.record.closing.at, &self.liars))
    }

    /// Whether the node is connected for all of [`FOLLOW_MAX`] from this time.
    pub fn may_follow(&self, node: usize, from: Seconds) -> bool {
        let overlaps =
            |span: &&Span| span.during.start <= from + FOLLOW_MAX && from <= span.during.end;
        self.spans.iter().filter(overlaps).all(|span| span.situation.connected(node))
    }

    /// Whether what the node saved at this time may have gone with its disk before it could spread.
    pub fn may_have_lost(&self, node: usize, saved: Seconds) -> bool {
        let mut losses =
            self.record.changes.iter().filter(|change| change.fault.action.loses_disk());
        let Some(loss) = losses.find(|c| c.done + 1.0 >= saved && c.fault.hits(node)) else {
            return false;
        };
        !self.stays[node].iter().any(|stay| {
            let spreading = stay.rejoined.unwrap_or(f64::INFINITY).max(saved);
            spreading + SPREAD_MAX <= stay.during.end.min(loss.begun)
        })
    }

    /// The faults that ended the node's process.
    pub fn deaths(&self, node: usize) -> impl Iterator<Item = &Change> {
        self.record
            .changes
            .iter()
            .filter(move |change| change.fault.action.kills() && change.fault.hits(node))
    }

    /// Whether it shows a node that is live at the fleet's order, with all from before its return.
    pub fn is_back(&self, sample: &Sample<Status>, returned: Seconds) -> bool {
        let due = self.position_at(returned.max(sample.asked - REJOINED_WITHIN));
        sample.answer.state == State::Live && sample.answer.position >= due
    }

    fn time_the_rejoins(&mut self) {
        for sample in &self.record.statuses {
            let holds =
                |stay: &Stay| stay.rejoined.is_none() && stay.during.contains(&sample.answered);
            let Some(stay) = self.stays[sample.node].iter().position(holds) else { continue };
            let returned = self.stays[sample.node][stay].during.start;
            if self.is_back(sample, returned) {
                self.stays[sample.node][stay].rejoined = Some(sample.answered);
            }
        }
    }
}

fn spans(record: &Record) -> Vec<Span> {
    let mut situation = Situation::calm(record.names.len()).on(record.network.as_ref());
    let (mut spans, mut from) = (Vec::new(), f64::NEG_INFINITY);
    // None of these changes who can reach whom.
    let matters = |action: &Action| {
        !matches!(action, Action::Fade(_) | Action::Skew(_) | Action::CopyDisk | Action::NewRules)
    };
    for change in record.changes.iter().filter(|change| matters(&change.fault.action)) {
        spans.push(Span { during: from..change.begun, situation: situation.clone() });
        situation.apply(&change.fault);
        from = change.done;
    }
    spans.push(Span { during: from..record.ended, situation });
    spans
}

fn stays(spans: &[Span], node: usize) -> Vec<Stay> {
    let stay = |run: &[Span]| {
        let during = run.first()?.during.start..run.last()?.during.end;
        // A node that was there from the beginning has nothing to catch up with.
        Some(Stay { rejoined: during.start.is_infinite().then_some(during.start), during })
    };
    spans.split(|span| !span.situation.connected(node)).filter_map(stay).collect()
}
