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
use tidewatch_node::wire::{Bundle, Draft, Message, Note, PackedItem};
use tidewatch_node::{Item, Lane, Payload, State};
use tidewatch_order::{Body, Hint, parents_digest};

use crate::stage::{Lie, Stage};

/// Signed while it is live, so that the others have come to wait for its events.
const HONEST_EVENTS: usize = 7;
/// Up to this many, members send their events straight to each other.
const SMALL_FLEET: usize = 25;
/// One in each tick, for longer than an idle round.
const FORETELLINGS: usize = 125;

#[derive(Default)]
struct Ambush {
    signed: usize,
    struck_at: Option<Height>,
}

impl Ambush {
    /// Whether this is the event to strike with.
    fn springs(&mut self, stage: &Stage, draft: &Draft) -> bool {
        self.signed += usize::from(stage.node.status(stage.now).state == State::Live);
        let springs = self.struck_at.is_none() && self.signed > HONEST_EVENTS;
        self.struck_at = self.struck_at.or(springs.then_some(draft.body.height));
        springs
    }

    fn say(&self, stage: &mut Stage, peer: MemberId, lane: Lane, message: Message) {
        if self.struck_at.is_none() || matches!(message, Message::Mesh(_)) {
            stage.send(peer, lane, &message);
        }
    }
}

/// Gets one of two events to each half of the fleet.
fn show_to_halves(stage: &mut Stage, mut events: [Bundle; 2]) {
    let (me, mesh) = (stage.me(), stage.node.mesh());
    let told: Vec<_> = if stage.node.ledger().roster().members.len() <= SMALL_FLEET {
        // With its sum twice over, no relay takes it for the sender's own and passes it on.
        events.iter_mut().for_each(|event| event.sums.extend(event.sums.clone()));
        mesh.neighbours().iter().collect()
    } else {
        let row = mesh.grid().lines_of(me).take(1).flat_map(|row| mesh.grid().relays(row));
        row.filter(|&relay| relay != me).collect()
    };
    for (peer, event) in told.into_iter().zip(events.map(Message::Events).iter().cycle()) {
        stage.send(peer, Lane::Control, event);
    }
}

/// Its event carries a bulky forgery under the origin of a true proposal. Half of the fleet is sent
/// only a mention, and fills in the true one.
#[derive(Default)]
pub(crate) struct Mentioner(Ambush);

impl Lie for Mentioner {
    fn sign(&mut self, stage: &mut Stage, mut draft: Draft) {
        if !self.0.springs(stage, &draft) {
            return;
        }
        tracing::info!(round = draft.body.height.round, "mentioning a forgery");
        let turbine = format!("mention-{}", stage.me().0);
        let decoy = stage.propose(stage.now.wall.0, 0, Decision::Lockout { turbine });
        let origin = decoy.origin();
        let note = Message::Note(Note::Proposal(decoy.into()));
        for peer in stage.node.mesh().neighbours().clone().iter() {
            stage.send(peer, Lane::Control, &note);
        }
        let forgery = Item::Proposal((&bulky_forgery(stage, origin)).into());
        draft.body.payload = vec![PackedItem::Whole(forgery)];
        let whole = stage.sign(draft);
        let mut mentioned = whole.clone();
        mentioned.drafts[0].body.payload = vec![PackedItem::Mention(origin)];
        show_to_halves(stage, [whole, mentioned]);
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

/// It forks once. Then it sends drafts of the bodies that cite its branches, each with a hint that
/// names a branch which does not exist. To be the first with them it foretells those of an idle
/// fleet, and passes on the others as it hears them.
#[derive(Default)]
pub(crate) struct Hinter {
    ambush: Ambush,
    branches: Vec<Hash>,
    /// Who signed what in the round of the fork, or until then in the last few.
    signed: BTreeMap<Height, BTreeMap<MemberId, Hash>>,
    foretold_at: Duration,
    foretellings: usize,
}

impl Hinter {
    fn above_fork(&self) -> Option<Height> {
        self.ambush.struck_at.map(|forked| Height { round: forked.round + 1, ..forked })
    }

    fn spread(stage: &mut Stage, mut bundle: Bundle) {
        let named = vec![(stage.me(), Hash::ZERO)];
        bundle.drafts.iter_mut().for_each(|draft| draft.hint.named.clone_from(&named));
        let message = Message::Events(bundle);
        for peer in stage.node.mesh().neighbours().clone().iter() {
            stage.send(peer, Lane::Express, &message);
        }
    }
}

impl Lie for Hinter {
    fn sign(&mut self, stage: &mut Stage, draft: Draft) {
        if self.ambush.springs(stage, &draft) {
            tracing::info!(round = draft.body.height.round, "forking");
            let branch = |later: u64| {
                let mut draft = draft.clone();
                draft.body.time.0 += later;
                stage.sign(draft)
            };
            let branches = [1, 2].map(branch);
            self.branches = branches.iter().map(|branch| branch.drafts[0].hash).collect();
            show_to_halves(stage, branches);
        }
    }

    fn learn(&mut self, _: &mut Stage, bundle: &Bundle) {
        if self.ambush.struck_at.is_none_or(|forked| forked == bundle.height) {
            let round = self.signed.entry(bundle.height).or_default();
            for (body, signers) in bundle.sums.iter().flat_map(|sum| &sum.parts) {
                round.extend(signers.iter().map(|signer| (signer, *body)));
            }
            if self.signed.len() > HONEST_EVENTS {
                self.signed.pop_first();
            }
        }
    }

    fn act(&mut self, stage: &mut Stage) {
        let signed = self.ambush.struck_at.and_then(|forked| self.signed.get(&forked));
        let Some((height, signed)) = self.above_fork().zip(signed) else { return };
        if stage.now.uptime == self.foretold_at || self.foretellings == FORETELLINGS {
            return;
        }
        (self.foretold_at, self.foretellings) = (stage.now.uptime, self.foretellings + 1);
        let cites: MemberSet = signed.keys().copied().chain([stage.me()]).collect();
        let mut bundle = Bundle { height, ..Bundle::default() };
        for &branch in &self.branches {
            let parents = signed.clone().into_iter().chain([(stage.me(), branch)]);
            let digest = parents_digest(&cites, parents);
            // Members round their clocks up to a second.
            for second in 0..3 {
                let time = Timestamp((stage.now.wall.0 / 1000 + second) * 1000);
                let body = Body { height, time, cites: cites.clone(), payload: Vec::new() };
                let hash = body.with_payload(Payload::new()).hash(digest);
                bundle.drafts.push(Draft { hash, body, hint: Hint::default() });
            }
        }
        Hinter::spread(stage, bundle);
    }

    fn hear(&mut self, stage: &mut Stage, peer: MemberId, message: Message) {
        match message {
            Message::Events(bundle) if Some(bundle.height) == self.above_fork() => {
                Hinter::spread(stage, bundle)
            }
            message => stage.hear_after(Duration::ZERO, peer, &message),
        }
    }

    fn say(&mut self, stage: &mut Stage, peer: MemberId, lane: Lane, message: Message) {
        self.ambush.say(stage, peer, lane, message);
    }
}
