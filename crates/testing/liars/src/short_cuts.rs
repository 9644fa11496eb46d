//! Members that lie in what nobody signs, so that each half of the fleet can't read the other's events.
//!
//! Each is honest for some rounds, strikes with one event, and then says no more: the fleet must
//! find its way out with no help from it.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_fleet::{
    Claim, Equivocation, Evidence, Hash, Height, MemberId, MemberSet, Purpose, SecretKey,
    SignedClaim, Timestamp,
};
use tidewatch_ledger::{Decision, Origin, Proposal, Request};
use tidewatch_node::wire::{Message, Note, Parcel, RoundBlocks, Solo, Want};
use tidewatch_node::{Events, Lane, Payload, State};
use tidewatch_order::{Parents, Role, RoundBlock};

use crate::forkers::later;
use crate::stage::{Lie, Stage};

/// Signed while it is live, so that the others have come to wait for its events.
const HONEST_EVENTS: usize = 7;

#[derive(Default)]
struct Ambush {
    signed: usize,
    struck_at: Option<Height>,
}

impl Ambush {
    /// Whether this is the round to strike in.
    fn springs(&mut self, stage: &Stage, round_block: &RoundBlock) -> bool {
        self.signed += usize::from(stage.node.status(stage.now).state == State::Live);
        let springs = self.struck_at.is_none() && self.signed > HONEST_EVENTS;
        self.struck_at = self.struck_at.or(springs.then_some(round_block.height));
        springs
    }

    fn say(&self, stage: &mut Stage, peer: MemberId, lane: Lane, message: Message) {
        if self.struck_at.is_none() || matches!(message, Message::Mesh(_)) {
            stage.send(peer, lane, &message);
        }
    }
}

/// Gets one of two events to each half of the fleet.
fn show_to_halves(stage: &mut Stage, events: [Message; 2]) {
    for (half, event) in stage.halves().iter().zip(&events) {
        half.iter().for_each(|peer| stage.send(peer, Lane::Control, event));
    }
}

/// Its proposal block carries a bulky forgery under the origin of a true proposal. Half of the
/// fleet is sent only a mention, and fills in the true one.
#[derive(Default)]
pub(crate) struct Mentioner(Ambush);

impl Lie for Mentioner {
    fn sign_round_block(&mut self, stage: &mut Stage, round_block: RoundBlock) {
        if !self.0.springs(stage, &round_block) {
            return;
        }
        tracing::info!(round = round_block.height.round, "mentioning a forgery");
        let turbine = format!("mention-{}", stage.me().0);
        let decoy = stage.propose(stage.now.wall.0, 0, Decision::Lockout { turbine });
        let proposals = vec![(&bulky_forgery(stage, decoy.origin())).into()];
        let note = Message::Note(Note::Proposal(decoy.into()));
        for peer in stage.node.mesh().neighbours().clone().iter() {
            stage.send(peer, Lane::Control, &note);
        }
        let load = Payload { proposals, ..Payload::default() };
        if let Some(proposal_block) =
            stage.sign_payload_block(round_block.height.round, Role::ProposalBlock, load)
        {
            let parcels = [
                Parcel::whole(proposal_block.clone()),
                Parcel::mentioning(proposal_block, |_| true),
            ];
            show_to_halves(stage, parcels.map(|it| Message::Parcel(it.into())));
        }
    }

    fn say(&mut self, stage: &mut Stage, peer: MemberId, lane: Lane, message: Message) {
        self.0.say(stage, peer, lane, message);
    }
}

/// It is just over the size of an everyday proposal, so any event may carry it.
fn bulky_forgery(stage: &Stage, origin: Origin) -> Proposal {
    let (crypto, stranger) = (&stage.config.crypto, SecretKey::from_seed([7; 32]));
    let (purpose, content) = (Purpose::Stream, Hash::ZERO);
    let claim = Claim { purpose, author: origin.author, place: (0, 0), content };
    let first = SignedClaim { claim, signature: crypto.sign(&stranger, purpose, content) };
    let rubbish = Evidence::from(Equivocation { key: stranger.public(), first, second: first });
    let request = Request::by("x", Decision::Expel(vec![rubbish; 9]));
    Proposal::sign(crypto, &stranger, origin, Timestamp(0), request)
}

/// It forks one round block, so that each half reads the other's lists of that round wrongly. Then
/// it passes those on with a false total, and gives a false spelling to whoever asks.
#[derive(Default)]
pub(crate) struct Hinter {
    ambush: Ambush,
    false_total: Option<RoundBlocks>,
    lists: BTreeMap<Hash, Solo>,
}

impl Lie for Hinter {
    fn sign_round_block(&mut self, stage: &mut Stage, round_block: RoundBlock) {
        if self.ambush.springs(stage, &round_block) {
            tracing::info!(round = round_block.height.round, "forking");
            let branches = [1, 2].map(|by| stage.sign_round_block(later(&round_block, by)));
            let total = self.false_total.insert(branches[0].clone());
            total.parts[0].1 = stage.node.view().voters().clone();
            show_to_halves(stage, branches.map(Message::RoundBlocks));
        }
    }

    fn hear(&mut self, stage: &mut Stage, peer: MemberId, message: Message) {
        let forked = self.ambush.struck_at;
        match message {
            Message::Parcel(mut parcel) if Some(parcel.event.height()) == forked => {
                if parcel.event.place().slot().is_none()
                    && self.lists.insert(parcel.event.hash(), parcel.event.clone()).is_none()
                {
                    parcel.total.clone_from(&self.false_total);
                    stage.push(&stage.node.mesh().neighbours().clone(), &Message::Parcel(parcel));
                }
            }
            Message::Want(Want { height, .. }) if Some(height) == forked => {
                let misspelt = |event: &Solo| match event {
                    Solo::List(list) => {
                        Some((list.clone(), Some(misspelling(&list.event.members))))
                    }
                    Solo::PayloadBlock(_) => None,
                };
                let lists = self.lists.values().filter_map(misspelt).collect();
                stage.send(
                    peer,
                    Lane::Express,
                    &Message::Events(Events { lists, ..Events::at(height) }),
                );
            }
            message => stage.hear_after(Duration::ZERO, peer, &message),
        }
    }

    fn say(&mut self, stage: &mut Stage, peer: MemberId, lane: Lane, message: Message) {
        self.ambush.say(stage, peer, lane, message);
    }
}

fn misspelling(members: &MemberSet) -> Parents {
    Parents(vec![(Hash::ZERO, members.clone())])
}
