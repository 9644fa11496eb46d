//! A hash does not cover an event's signature. So a copy of a known event may bear a false one.

use std::time::Duration;

use tidewatch_fleet::{IncarnationId, MemberId, Signature, Timestamp, codec, trial};
use tidewatch_ledger::Origin;
use tidewatch_node::wire::{Abridged, Mention, Message, Parcel, Solo};
use tidewatch_node::{Effect, Input, Payload};
use tidewatch_order::{Checked, PayloadBlock, Role, Signed, Slot};
use tidewatch_sim::{Fleet, Layout, PROMISED, Profile, Violation};

type Outcome = Result<(), Violation>;

const LIAR: MemberId = MemberId(6);

/// One proposal block of the liar's.
struct Copies {
    sound: Parcel,
    /// It has the true signature, and a mention that nobody can fill in.
    abridged: Parcel,
    /// It is whole, under a false signature.
    spoilt: Parcel,
}

fn copies(fleet: &Fleet) -> Copies {
    let view = fleet.hosts[0].node().unwrap().view();
    let (list_round, slot) =
        (view.frontier() - 2, Slot { role: Role::ProposalBlock, author: LIAR });
    let list = view.lists(list_round).next().unwrap().citation();
    let (height, load) = (view.at(view.frontier() + 1), Payload::default());
    let event = PayloadBlock { height, slot, time: Timestamp(0), list_round, list, load };
    let proposal_block =
        Checked::sign(event.clone(), &fleet.crypto, &trial::member_key(LIAR.index()));
    let sound = Parcel::whole(Solo::PayloadBlock(proposal_block.signed().clone()));
    let mentions = vec![Mention::of(Origin { author: LIAR, start: IncarnationId(1), sequence: 1 })];
    Copies {
        abridged: Parcel {
            abridged: Some(Abridged { hash: proposal_block.hash(), mentions }),
            ..sound.clone()
        },
        spoilt: Parcel::whole(Solo::PayloadBlock(Signed { event, signature: Signature([0; 64]) })),
        sound,
    }
}

fn without_the_liars_node() -> Result<Fleet, Violation> {
    let mut fleet = Fleet::started(Layout::new(7, Profile::GEO), 1);
    fleet.settle(PROMISED)?;
    fleet.hosts[LIAR.index()].is_captured = true;
    fleet.hosts[LIAR.index()].crash();
    Ok(fleet)
}

fn show(fleet: &mut Fleet, peer: MemberId, parcel: Parcel) -> Outcome {
    let (now, bytes) = (fleet.now(), codec::encode(&Message::Parcel(parcel.into())));
    for host in &mut fleet.hosts[..5] {
        let (clock, input) = (host.clock(now), Input::Received { peer, bytes: bytes.clone() });
        host.node_mut().unwrap().step(clock, input, &mut Vec::new());
    }
    fleet.run(Duration::from_millis(100))
}

/// Whoever passed it on, or served it, would be taken for a forger.
#[test]
fn no_copy_with_a_false_signature_is_taken_or_passed_on() -> Outcome {
    for is_held in [false, true] {
        let mut fleet = without_the_liars_node()?;
        let (crypto, roster) = (fleet.crypto.clone(), fleet.genesis.roster());
        fleet.hosts[..5].iter_mut().for_each(|host| {
            let (crypto, roster) = (crypto.clone(), roster.clone());
            host.meddler = Some(Box::new(move |node, now, input, out| {
                node.step(now, input, out);
                for effect in out {
                    if let Effect::Send { bytes, .. } = effect
                        && let Ok(Message::Parcel(parcel)) = codec::decode(bytes)
                    {
                        let key = roster.get(parcel.event.place().author()).unwrap().key;
                        assert!(crypto.verify(&parcel.header().statement(key)), "it is passed on");
                    }
                }
            }));
        });
        let Copies { sound, abridged, spoilt } = copies(&fleet);
        let round = sound.event.height().round;
        show(&mut fleet, MemberId(5), if is_held { sound.clone() } else { abridged })?;
        show(&mut fleet, LIAR, spoilt)?;
        show(&mut fleet, MemberId(5), sound.clone())?;
        let held = fleet.hosts[0].node().unwrap().view().payload_blocks(round);
        let held = held.filter(|it| it.slot.author == LIAR && it.slot.role == Role::ProposalBlock);
        assert_eq!(
            Vec::from_iter(held.map(|it| Solo::PayloadBlock(it.signed().clone()))),
            [sound.event]
        );
        fleet.run(Duration::from_secs(5))?;
    }
    Ok(())
}
