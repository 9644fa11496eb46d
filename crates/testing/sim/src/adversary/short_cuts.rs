//! Lies in what nobody signs of an event: what is left out to save bytes, and what is added to help.

use rand::Rng;
use tidewatch_fleet::{Aggregate, BlsSignature, Hash, MemberId, MemberSet, Purpose, Timestamp};
use tidewatch_liars::read_round_blocks;
use tidewatch_node::Payload;
use tidewatch_node::wire::{Message, Parcel, RoundBlocks};
use tidewatch_order::{Parents, RoundBlock, View};

/// Leaves out every proposal and every hash that a reader could be expected to fill in.
pub(super) fn abridge(message: &mut Message, view: &View<Payload>) -> Option<()> {
    match message {
        Message::Parcel(parcel) if parcel.abridged.is_none() => {
            let Parcel { event, abridged, .. } = Parcel::mentioning(parcel.event.clone(), |_| true);
            (parcel.event, parcel.abridged) = (event, abridged);
        }
        Message::RoundBlocks(round_blocks) => {
            let (aggregate, bodies) = read_round_blocks(view, round_blocks)?;
            let body = |hash: &Hash| bodies.iter().find(|it| it.hash() == *hash);
            *round_blocks = RoundBlocks::pack(&aggregate, body, |_, _| true)?;
        }
        _ => {}
    }
    Some(())
}

/// Gives each list a spelling or a total that has a false round block of each of these members.
pub(super) fn mislead(
    message: &mut Message,
    named: &MemberSet,
    view: &View<Payload>,
    rng: &mut impl Rng,
) -> Option<()> {
    let alone = |member: MemberId| MemberSet::from_iter([member]);
    match message {
        Message::Events(events) | Message::Round(events) => {
            for (_, spelling) in &mut events.lists {
                let mut parents =
                    Vec::from_iter(named.iter().map(|it| (Hash(rng.random()), alone(it))));
                parents.sort_by_key(|it| it.0);
                *spelling = Some(Parents(parents));
            }
        }
        Message::Parcel(parcel) => {
            let height = parcel.event.height();
            let (_, model, _) = view.round_blocks(height.round).next()?;
            let body = |_| RoundBlock {
                time: Timestamp(model.time.0 ^ rng.random_range(0..1024)),
                ..model.clone()
            };
            let bodies = Vec::from_iter(named.iter().map(body));
            let parts = bodies.iter().map(RoundBlock::hash).zip(named.iter().map(alone)).collect();
            let signature = parcel.total.as_ref().map_or(BlsSignature([0; 48]), |it| it.signature);
            parcel.total = RoundBlocks::spelt(
                &Aggregate { purpose: Purpose::Event, height, parts, signature },
                &bodies,
            );
        }
        _ => {}
    }
    Some(())
}
