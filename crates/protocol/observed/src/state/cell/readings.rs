//! A short way to fold what a bridge writes: readings that each repeat their unit and age limit.
//!
//! Such a cell stays one reading, so no entries need be made, sorted and compared. The bytes are those that a
//! [`Draft`](super::Draft) would give.

use tidewatch_fleet::Timestamp;

use super::pack_head;
use crate::state::batch::Op;
use crate::state::contribution::Write;
use crate::state::pack::Unpack;
use crate::state::source::{Measured, Source};
use crate::state::vector::{Place, VersionVector};

/// The one reading that `writes` leave in the `old` cell of a key that is not shared. None if they may leave more.
pub(in crate::state) fn last_of(
    (old, vector): (&[u8], &VersionVector),
    writes: &[Write],
) -> Option<Measured> {
    let (mut kept, mut start) = (Source::default(), None);
    if !old.is_empty() {
        let mut from = Unpack(old);
        let (place, time) = (vector.unpack_place(&mut from).ok()?, Timestamp(from.uint().ok()?));
        kept = Measured::unpack(time, &mut from).ok().filter(|_| from.is_empty())?.source;
        start = Some(place.start);
    }
    for Write { op, occasion, .. } in writes {
        let Op::Set(_, source, same) = op else { return None };
        let is_own = start.replace(occasion.dot.place.start) == start;
        renew(&mut kept.unit, &source.unit, (same.unit, is_own))?;
        renew(&mut kept.stale_after_s, &source.stale_after_s, (same.age_limit, is_own))?;
    }
    let Write { op: Op::Set(value, source, _), occasion, .. } = writes.last()? else { return None };
    let source = Source { time: source.time, quality: source.quality, ..kept };
    Some(Measured {
        value: value.clone(),
        source: source.resolved_at(occasion.time),
        session: occasion.session,
    })
}

/// None if the part that is `kept` would stand beside the new reading, or if that asks for what its start never gave.
fn renew<T: Clone>(
    kept: &mut Option<T>,
    given: &Option<T>,
    (is_same, is_own): (bool, bool),
) -> Option<()> {
    match given {
        _ if is_same => (is_own && kept.is_some()).then_some(()),
        Some(_) => {
            kept.clone_from(given);
            Some(())
        }
        None => kept.is_none().then_some(()),
    }
}

pub(in crate::state) fn pack(
    reading: &Measured,
    at: (Place, Timestamp),
    vector: &VersionVector,
    to: &mut Vec<u8>,
) {
    pack_head(at, vector, to);
    reading.pack(at.1, to);
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use tidewatch_fleet::IncarnationId;

    use super::super::{Cell, Draft, Occasion};
    use super::*;
    use crate::state::batch::{Same, Trace};
    use crate::state::source::Quality;
    use crate::state::tag::Dot;
    use crate::state::value::Value;

    fn draw_op(rng: &mut ChaCha8Rng) -> Op {
        let source = Source {
            time: rng.random::<bool>().then(|| Timestamp(rng.random())),
            quality: rng.random::<bool>().then_some(Quality::Uncertain),
            unit: [None, None, Some(""), Some("kW")][rng.random_range(0..4)].map(Into::into),
            stale_after_s: [None, None, Some(0), Some(60)][rng.random_range(0..4)],
        };
        let same = Same { unit: rng.random_ratio(1, 3), age_limit: rng.random_ratio(1, 3) };
        match rng.random_range(0..12) {
            0 => Op::Delete(Trace::Forgotten),
            1 => Op::Mark(Quality::Stale, Vec::new()),
            2 => Op::plain(Value::Text("on".into())),
            _ => Op::Set(Value::Int(rng.random()), source, same),
        }
    }

    #[test]
    fn the_short_way_gives_the_very_bytes_of_the_long_way_or_declines() {
        let (rng, mut taken) = (&mut ChaCha8Rng::seed_from_u64(0), 0);
        for _ in 0..5000 {
            let (mut old, mut vector, mut start) = (Vec::new(), VersionVector::default(), 0);
            for sequence in 1..6 {
                start += u64::from(rng.random_ratio(1, 3));
                let at @ (place, time) =
                    (Place { start: IncarnationId(start), sequence }, Timestamp(rng.random()));
                vector.advance(place);
                let writes = Vec::from_iter((0..rng.random_range(1..3)).map(|_| {
                    let session = rng.random::<bool>().then_some(7);
                    let occasion = Occasion { dot: Dot { place, nonce: 0 }, time, session };
                    Write { slot: 0, op: draw_op(rng), occasion }
                }));
                let mut draft = Draft::new(
                    Cell::unpack(&old, &vector).map(|it| it.entries).unwrap_or_default(),
                );
                let fits = writes.iter().all(|it| draft.apply(&it.op, it.occasion).is_ok());
                let (mut long, mut short) = (Vec::new(), Vec::new());
                Cell { place, time, entries: draft.entries() }.pack(&vector, &mut long);
                if let Some(reading) = last_of((&old, &vector), &writes) {
                    pack(&reading, at, &vector, &mut short);
                    assert!(fits && short == long, "{old:?} became {short:?}, and not {long:?}");
                    taken += 1;
                }
                old = if fits { long } else { old };
            }
        }
        assert!(taken > 2000, "{taken}");
    }
}
