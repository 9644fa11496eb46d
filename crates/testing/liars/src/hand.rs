//! A liar that signs every event by its own hand, and none twice, so that nothing convicts it.
//!
//! Its node signs nothing, and goes on relaying. A [`Style`] says how its events differ from an honest
//! member's. Such liars know each other by their clocks: an honest round block has a whole second.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_fleet::{Height, MemberId, MemberSet, NOBODY, Round, codec};
use tidewatch_node::wire::{Message, Place, Solo, Want, Wanted};
use tidewatch_node::{Config, Effect, Events, Input, Lane, Payload, Record};
use tidewatch_order::{
    self as order, Clearance, Conduct, Due, Order, Quorums, Role, RoundBlock, View,
};

use crate::Step;
use crate::signing::parcel;
use crate::stage::{Lie, Stage, staged};

/// Of its lists and payload blocks, which is some twenty rounds of them.
const KEPT_MAX: usize = 64;

/// Left alone, each method is honest, but that it carries nothing.
pub(crate) trait Style: Send + 'static {
    /// Alters the round block that an honest member would sign.
    fn round_block(&mut self, _: &mut Stage, _: &Kept, _: &mut RoundBlock) {}

    /// Asked once for each round, when it is due to list that, or at once if it [`Style::lists_always`].
    fn list(&mut self, stage: &mut Stage, round: Round) -> Option<Solo> {
        let view = stage.node.view();
        Some(stage.sign_list(view.at(round), &view.listable(round)?, Payload::default()))
    }

    fn lists_always(&self) -> bool {
        false
    }

    /// Asked once in each round for a proposal block, and for a candidate block if it is due to
    /// stand.
    fn payload_block(&mut self, stage: &mut Stage, round: Round, role: Role) -> Option<Solo> {
        (role == Role::CandidateBlock)
            .then(|| stage.sign_payload_block(round, role, Payload::default()))?
    }

    fn publish(&mut self, stage: &mut Stage, event: Message) {
        stage.push(&stage.first_hop(), &event);
    }

    /// Whether it gives the events that it is asked for.
    fn answers(&self) -> bool {
        true
    }
}

/// Its own latest lists and payload blocks.
pub(crate) type Kept = BTreeMap<(Height, Place), Solo>;

pub(crate) fn by_hand(style: impl Style, config: &Config, seed: u64) -> Step {
    unsigning(staged(Hand { style, epoch: None, kept: Kept::new() }, config, seed))
}

/// With a flush that never ends, a node lets out no event of its own. Nor does its disk get one, which
/// would be let out at the next start.
pub(crate) fn unsigning(mut step: Step) -> Step {
    Box::new(move |node, now, input, out| {
        if !matches!(input, Input::Flushed(_)) {
            let mut effects = Vec::new();
            step(node, now, input, &mut effects);
            let is_events = |it: &[u8]| matches!(codec::decode(it), Ok(Record::Events(_)));
            effects.retain(|effect| !matches!(effect, Effect::Append(it) if is_events(it)));
            out.extend(effects);
        }
    })
}

/// Itself, and those whose recent round blocks were signed by hand.
pub(crate) fn accomplices(stage: &Stage) -> MemberSet {
    let view = stage.node.view();
    let recent = view.frontier().saturating_sub(4)..view.frontier();
    let odd = recent
        .flat_map(|it| view.round_blocks(it))
        .filter(|(_, round_block, _)| round_block.time.0 % 1000 > 0);
    odd.flat_map(|(.., signers)| signers.iter()).chain([stage.me()]).collect()
}

struct Hand<S> {
    style: S,
    epoch: Option<Signing>,
    kept: Kept,
}

/// What it takes to sign in one epoch as an honest member would.
struct Signing {
    start: Height,
    clearance: Clearance,
    quorums: Quorums,
}

impl Signing {
    fn begin(view: &View<Payload>, me: MemberId) -> Signing {
        let mut clearance = Clearance::at_start(view.roll_of(me), false);
        clearance.clear_by_roll_call();
        Signing { start: view.at(0), clearance, quorums: Quorums::default() }
    }

    /// The round block and the list that are due, and whether it is to stand. It is never stuck.
    fn due(&mut self, stage: &Stage) -> (Due<RoundBlock>, Due<Round>, bool) {
        let view = stage.node.view();
        self.quorums.note(view, stage.now.uptime);
        let conduct = Conduct {
            me: stage.me(),
            now: stage.now,
            view,
            order: &Order::after(view.frontier()),
            clearance: &self.clearance,
            quorums: &self.quorums,
            oldest_pending_rounds: 0,
            cites_proposal_blocks: true,
            is_payload_block_coming: false,
            loners: &NOBODY,
        };
        (conduct.next_round_block(), conduct.next_list(), conduct.stands_in(view.frontier()))
    }
}

impl<S: Style> Lie for Hand<S> {
    fn tick(&mut self, stage: &mut Stage) {
        let (view, frontier) = (stage.node.view(), stage.frontier());
        let kept = self.epoch.take().filter(|it| it.start == view.at(0));
        let mut signing = kept.unwrap_or_else(|| Signing::begin(view, stage.me()));
        let (round_block, mut list, stands) = signing.due(stage);
        if self.style.lists_always() && frontier.round > view.floor() {
            list = Due::Now(frontier.round - 1);
        }
        // After a start it catches up through rounds that it may have signed before.
        let is_level = view.authors(frontier.round + 1).len() * 3 < view.voters().len();
        let mut may_sign =
            |lane, round| is_level && signing.clearance.sign(lane, Height { round, ..frontier });

        if let Due::Now(round) = list
            && may_sign(order::Lane::of_list(round), round)
        {
            let list = self.style.list(stage, round);
            self.release(stage, list);
        }
        for role in [Role::ProposalBlock].into_iter().chain(stands.then_some(Role::CandidateBlock))
        {
            if may_sign(order::Lane::of_payload_block(role), frontier.round) {
                let payload_block = self.style.payload_block(stage, frontier.round, role);
                self.release(stage, payload_block);
            }
        }
        if let Due::Now(mut round_block) = round_block
            && may_sign(order::Lane::RoundBlock, round_block.height.round)
        {
            round_block.time.0 += 1 + u64::from(stage.me().0) % 999;
            self.style.round_block(stage, &self.kept, &mut round_block);
            let round_block = Message::RoundBlocks(stage.sign_round_block_briefly(&round_block));
            stage.tell_node(&round_block);
            self.style.publish(stage, round_block);
        }
        self.epoch = Some(signing);
    }

    /// Its node takes its events for another's, and would pass them on.
    fn say(&mut self, stage: &mut Stage, peer: MemberId, lane: Lane, message: Message) {
        if !matches!(message, Message::Parcel(_)) || !stage.is_own(&message) {
            stage.send(peer, lane, &message);
        }
    }

    /// It answers for its own events, which its node may have had no room for.
    fn hear(&mut self, stage: &mut Stage, peer: MemberId, message: Message) {
        match message {
            Message::Want(_) if !self.style.answers() => {}
            Message::Want(Want { height, wanted: Wanted::Event(place, _) })
                if self.kept.contains_key(&(height, place)) =>
            {
                let mut answer = Events::at(height);
                match self.kept[&(height, place)].clone() {
                    Solo::List(list) => answer.lists.push((list, None)),
                    Solo::PayloadBlock(payload_block) => answer.payload_blocks.push(payload_block),
                }
                stage.send(peer, Lane::Express, &Message::Events(answer));
            }
            _ => stage.hear_after(Duration::ZERO, peer, &message),
        }
    }
}

impl<S: Style> Hand<S> {
    fn release(&mut self, stage: &mut Stage, event: Option<Solo>) {
        let Some(event) = event else { return };
        self.kept.insert((event.height(), event.place()), event.clone());
        if self.kept.len() > KEPT_MAX {
            self.kept.pop_first();
        }
        let event = parcel(event);
        stage.tell_node(&event);
        self.style.publish(stage, event);
    }
}
