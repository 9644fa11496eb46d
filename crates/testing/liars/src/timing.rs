//! Members whose every signature is in order, and whose lie is in the timing.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use tidewatch_fleet::{Height, MemberId, MemberSet, Round};
use tidewatch_ledger::Decision;
use tidewatch_node::wire::{Message, Note, RoundBlocks, Solo};
use tidewatch_node::{Events, Lane, Payload};
use tidewatch_order::{Role, RoundBlock, Slot};

use crate::Step;
use crate::hand::Style;
use crate::signing::has_round_block_of;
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
            _ if carries_proposals(&message) => stage.hear_after(LOOK_AWAY, peer, &message),
            _ => stage.hear_after(Duration::ZERO, peer, &message),
        }
    }

    fn say(&mut self, stage: &mut Stage, peer: MemberId, lane: Lane, message: Message) {
        match message {
            Message::Note(Note::Proposal(_)) | Message::Backlog(_) | Message::OfferNotes(_) => {}
            _ if carries_proposals(&message) && !stage.is_own(&message) => {}
            _ => stage.send(peer, lane, &message),
        }
    }
}

fn carries_proposals(message: &Message) -> bool {
    let is_laden = |load: &Payload| !load.proposals.is_empty();
    match message {
        Message::Parcel(parcel) => parcel.abridged.is_some() || is_laden(parcel.event.load()),
        Message::Events(Events { lists, payload_blocks, .. })
        | Message::Round(Events { lists, payload_blocks, .. }) => {
            lists.iter().any(|it| is_laden(&it.0.event.load))
                || payload_blocks.iter().any(|it| is_laden(&it.event.load))
        }
        _ => false,
    }
}

/// A slot is decided soonest when all cite it, or none. So this is how long to hold payload blocks
/// back, which is steered by how many cited the last, towards the edge between the two.
#[derive(Default)]
struct Hold(Duration);

impl Hold {
    fn steer(&mut self, stage: &Stage, height: Height, slot: Slot) {
        let view = stage.node.view();
        let citing = view
            .round_blocks(height.round + 1)
            .filter(|it| it.1.payload_blocks.iter().any(|it| it.0 == slot));
        let citers = citing.fold(MemberSet::new(), |all, (.., signers)| all.union(signers));
        self.nudge(citers.len() * 2 > view.voters().len());
    }

    fn nudge(&mut self, was_early: bool) {
        self.0 =
            if was_early { HOLD_MAX.min(self.0 + NUDGE) } else { self.0.saturating_sub(NUDGE) };
    }
}

/// It holds all of its events back, so long that only some of a round's lists name its round block,
/// and only some round blocks cite its lists and candidate blocks.
#[derive(Default)]
pub(crate) struct Straddler {
    hold: Hold,
    /// When each recent round block may go.
    due: BTreeMap<Height, Duration>,
}

impl Lie for Straddler {
    fn sign_round_block(&mut self, stage: &mut Stage, round_block: RoundBlock) {
        self.due.insert(round_block.height, stage.now.uptime + self.hold.0);
        if self.due.len() > 2
            && let Some((height, _)) = self.due.pop_first()
        {
            let mut lists = stage.node.view().lists(height.round);
            self.hold.nudge(lists.all(|list| list.members.contains(stage.me())));
        }
    }

    fn say(&mut self, stage: &mut Stage, peer: MemberId, lane: Lane, message: Message) {
        let delay = match &message {
            Message::Parcel(_) if stage.is_own(&message) => self.hold.0,
            Message::RoundBlocks(RoundBlocks { height, .. })
            | Message::Events(Events { height, .. })
            | Message::Round(Events { height, .. })
                if has_round_block_of(&message, stage.me()) =>
            {
                self.due
                    .get(height)
                    .map_or(Duration::ZERO, |due| due.saturating_sub(stage.now.uptime))
            }
            _ => Duration::ZERO,
        };
        stage.send_after(delay, peer, lane, &message);
    }
}

/// It gives each neighbour an event or an aggregate, or not, as a coin falls, and now and then
/// late. So no two hold the same, and lists name round blocks that their readers lack.
pub(crate) struct Scatterer;

impl Lie for Scatterer {
    fn say(&mut self, stage: &mut Stage, peer: MemberId, lane: Lane, message: Message) {
        match &message {
            Message::Events(_) | Message::Round(_) => {}
            Message::RoundBlocks(_) | Message::Parcel(_) if stage.rng.random() => {}
            Message::RoundBlocks(_) | Message::Parcel(_) => {
                let delay = SCATTER_MAX.mul_f32(stage.rng.random());
                stage.send_after(delay, peer, lane, &message);
            }
            _ => stage.send(peer, lane, &message),
        }
    }
}

/// It proposes a lockout or a release in every round, just so late that half cite the proposal
/// block. The order must wait for each.
#[derive(Default)]
pub(crate) struct Heckler {
    hold: Hold,
    start: Option<u64>,
    proposed: u64,
}

impl Style for Heckler {
    fn payload_block(&mut self, stage: &mut Stage, round: Round, role: Role) -> Option<Solo> {
        if role == Role::ProposalBlock
            && let Some(last) = round.checked_sub(2)
        {
            self.hold.steer(stage, stage.node.view().at(last), Slot { role, author: stage.me() });
        }
        let turbine = format!("H{}x{}", stage.me().0, round % TURBINES);
        let held = stage.node.ledger().lockouts().find(|lockout| lockout.turbine == turbine);
        let release = held.map(|lockout| Decision::Release { lockout: lockout.id });
        // No origin may serve twice, in any start or epoch.
        let start = *self.start.get_or_insert_with(|| stage.rng.random());
        let proposal = (role == Role::ProposalBlock).then(|| {
            self.proposed += 1;
            stage
                .propose(start, self.proposed, release.unwrap_or(Decision::Lockout { turbine }))
                .into()
        });
        stage.sign_payload_block(
            round,
            role,
            Payload { proposals: Vec::from_iter(proposal), ..Payload::default() },
        )
    }

    fn publish(&mut self, stage: &mut Stage, event: Message) {
        let is_payload_block =
            matches!(&event, Message::Parcel(it) if it.event.place().slot().is_some());
        let delay = if is_payload_block { self.hold.0 } else { Duration::ZERO };
        stage
            .first_hop()
            .iter()
            .for_each(|peer| stage.send_after(delay, peer, Lane::Express, &event));
    }
}
