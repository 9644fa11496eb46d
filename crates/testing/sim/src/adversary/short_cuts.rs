//! Lies in what nobody signs of an event: what is left out to save bytes, and what is added to help.

use rand::Rng;
use tidewatch_fleet::{Hash, MemberId, MemberSet, Purpose, Sum, SumSignature, Timestamp};
use tidewatch_liars::read_beats;
use tidewatch_node::Payload;
use tidewatch_node::wire::{Beats, Message, Parcel};
use tidewatch_order::{Beat, Parents, View};

/// Leaves out every proposal and every hash that a reader could be expected to fill in.
pub(super) fn abridge(message: &mut Message, view: &View<Payload>) -> Option<()> {
    match message {
        Message::Parcel(parcel) if parcel.abridged.is_none() => {
            let Parcel { event, abridged, .. } = Parcel::mentioning(parcel.event.clone(), |_| true);
            (parcel.event, parcel.abridged) = (event, abridged);
        }
        Message::Beats(beats) => {
            let (sum, bodies) = read_beats(view, beats)?;
            let body = |hash: &Hash| bodies.iter().find(|it| it.hash() == *hash);
            *beats = Beats::pack(&sum, body, |_, _| true)?;
        }
        _ => {}
    }
    Some(())
}

/// Gives each list a spelling or a total that has a false beat of each of these members.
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
            let (_, model, _) = view.beats(height.round).next()?;
            let body = |_| Beat {
                time: Timestamp(model.time.0 ^ rng.random_range(0..1024)),
                ..model.clone()
            };
            let bodies = Vec::from_iter(named.iter().map(body));
            let parts = bodies.iter().map(Beat::hash).zip(named.iter().map(alone)).collect();
            let signature = parcel.total.as_ref().map_or(SumSignature([0; 48]), |it| it.signature);
            parcel.total =
                Beats::spelt(&Sum { purpose: Purpose::Event, height, parts, signature }, &bodies);
        }
        _ => {}
    }
    Some(())
}
