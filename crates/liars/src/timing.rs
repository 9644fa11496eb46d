//! Members whose every signature is in order, and whose lie is in the timing.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use tidewatch_fleet::{Hash, Height, MemberId, MemberSet, Weight};
use tidewatch_ledger::Decision;
use tidewatch_node::wire::{Bundle, Draft, Message, Note, PackedItem, Response};
use tidewatch_node::{Item, Lane};

use crate::Step;
use crate::stage::{Lie, Stage};

const TEN_YEARS: Duration = Duration::from_secs(10 * 365 * 86_400);
/// Past the grace, so that the censor's next event is signed without what it held back.
const LOOK_AWAY: Duration = Duration::from_millis(900);
const NUDGE: Duration = Duration::from_millis(50);
/// About as long as a relay will wait.
const SCATTER_MAX: Duration = Duration::from_millis(300);
const HOLD_MAX: Duration = Duration::from_secs(3);
/// That a heckler locks and releases in turn: more than it can have pending.
const TURBINES: u64 = 16;

pub(crate) fn false_clock() -> Step {
    Box::new(|node, mut now, input, out| {
        now.wall = now.wall.after(TEN_YEARS);
        node.step(now, input, out);
    })
}

pub(crate) struct Censor;

impl Lie for Censor {
    fn hear(&mut self, stage: &mut Stage, peer: MemberId, message: Message) {
        match message {
            Message::Note(Note::Proposal(_)) | Message::Backlog(_) | Message::OfferNotes(_) => {}
            Message::Events(ref bundle) | Message::Response(Response { ref bundle, .. })
                if carries_proposals(bundle) =>
            {
                stage.hear_after(LOOK_AWAY, peer, &message);
            }
            _ => stage.hear_after(Duration::ZERO, peer, &message),
        }
    }

    fn say(&mut self, stage: &mut Stage, peer: MemberId, lane: Lane, message: Message) {
        match message {
            Message::Note(Note::Proposal(_)) | Message::Backlog(_) | Message::OfferNotes(_) => {}
            Message::Events(bundle) | Message::Response(Response { bundle, .. })
                if carries_proposals(&bundle) && !stage.is_own(&bundle) => {}
            _ => stage.send(peer, lane, &message),
        }
    }
}

fn carries_proposals(bundle: &Bundle) -> bool {
    let is_proposal =
        |it: &_| matches!(it, PackedItem::Mention(_) | PackedItem::Whole(Item::Proposal(_)));
    bundle.drafts.iter().flat_map(|draft| &draft.body.payload).any(is_proposal)
}

/// A slot is decided soonest when all cite it, or none. So it holds each event back, and steers
/// the hold by how many cited the last ones, towards the edge between the two.
#[derive(Default)]
pub(crate) struct Straddler {
    hold: Duration,
    /// For each recent event, when it may go, and the bodies that cite it with their signers.
    own: BTreeMap<Height, (Duration, BTreeMap<Hash, MemberSet>)>,
}

impl Lie for Straddler {
    fn learn(&mut self, stage: &mut Stage, bundle: &Bundle) {
        let below = Height { round: bundle.height.round.wrapping_sub(1), ..bundle.height };
        let Some((_, citing)) = self.own.get_mut(&below) else { return };
        for draft in bundle.drafts.iter().filter(|draft| draft.body.cites.contains(stage.me())) {
            citing.entry(draft.hash).or_default();
        }
        for (hash, signers) in bundle.sums.iter().flat_map(|sum| &sum.parts) {
            citing.entry(*hash).and_modify(|known| *known = known.union(signers));
        }
    }

    fn sign(&mut self, stage: &mut Stage, draft: Draft) {
        let roster = stage.node.ledger().roster();
        self.own.insert(draft.body.height, (stage.now.uptime + self.hold, BTreeMap::new()));
        if self.own.len() > 2
            && let Some((_, (_, citing))) = self.own.pop_first()
        {
            let cited: Weight = citing.values().map(|signers| roster.weight_of(signers)).sum();
            self.hold = match cited >= roster.quorum() {
                true => HOLD_MAX.min(self.hold + NUDGE),
                false => self.hold.saturating_sub(NUDGE),
            };
        }
    }

    fn say(&mut self, stage: &mut Stage, peer: MemberId, lane: Lane, message: Message) {
        let mut due = Duration::ZERO;
        if let Message::Events(bundle) | Message::Response(Response { bundle, .. }) = &message
            && bundle.sums.iter().any(|sum| sum.signers().contains(stage.me()))
        {
            due = self.own.get(&bundle.height).map_or(due, |&(due, _)| due);
        }
        stage.send_after(due.saturating_sub(stage.now.uptime), peer, lane, &message);
    }
}

/// Honest members that have seen the same sign one body, which is what makes rounds light. So it
/// gives each relay its event or not as a coin falls, and now and then late, and they all differ.
pub(crate) struct Scatterer;

impl Lie for Scatterer {
    fn say(&mut self, stage: &mut Stage, peer: MemberId, lane: Lane, message: Message) {
        match &message {
            Message::Response(_) => {}
            Message::Events(_) if stage.rng.random() => {}
            Message::Events(_) => {
                let delay = SCATTER_MAX.mul_f32(stage.rng.random());
                stage.send_after(delay, peer, lane, &message);
            }
            _ => stage.send(peer, lane, &message),
        }
    }
}

/// Its node bids whenever it has a lockout to ask for, so it is given one for every round.
#[derive(Default)]
pub(crate) struct Heckler(Straddler);

impl Lie for Heckler {
    fn learn(&mut self, stage: &mut Stage, bundle: &Bundle) {
        self.0.learn(stage, bundle);
    }

    fn sign(&mut self, stage: &mut Stage, draft: Draft) {
        let turbine = format!("H{}x{}", stage.me().0, draft.body.height.round % TURBINES);
        let held = stage.node.ledger().lockouts().find(|lockout| lockout.turbine == turbine);
        let release = held.map(|lockout| Decision::Release { lockout: lockout.id });
        stage.ask(release.unwrap_or(Decision::Lockout { turbine }));
        self.0.sign(stage, draft);
    }

    fn say(&mut self, stage: &mut Stage, peer: MemberId, lane: Lane, message: Message) {
        self.0.say(stage, peer, lane, message);
    }
}
