//! The order of an author's disks, which only its joins know, for readers of history.
//!
//! A join sets a register, which no client can name, to a digit for each stream of its version vector: that
//! stream's *era*. All that was written in one era came before the next. Later streams are in the last.

use std::collections::BTreeMap;

use tidewatch_fleet::StartId;

use super::Flaw;
use super::cell::{Body, Cell};
use super::contribution::Contribution;
use super::source::Source;
use super::tag::Dot;
use super::value::Value;

pub(crate) const REGISTER: &str = "#eras";
/// History is read once for each era. Past this, the oldest two become one.
const LAST_MAX: u8 = 7;

impl Contribution {
    /// Those of its streams that are not in the last era, and that era.
    pub(crate) fn eras(&self) -> (BTreeMap<StartId, u8>, u8) {
        let Some(Body::Register(Value::Text(digits), _)) = self.cell(REGISTER).map(|it| it.body)
        else {
            return Default::default();
        };
        let eras = digits.bytes().map(|it| it.saturating_sub(b'0').min(LAST_MAX));
        let last = eras.clone().max().unwrap_or(0);
        let streams = self.vector.places().iter().map(|it| it.start);
        (streams.zip(eras).filter(|it| it.1 < last).collect(), last)
    }

    /// For a join of `ours` and a `lost` branch, which will be signed in the stream `start`. Some of ours
    /// are known to be `later` than all that it has.
    pub(crate) fn with_eras_of(
        self,
        [ours, lost]: [&Contribution; 2],
        start: StartId,
        later: impl Fn(StartId) -> bool,
    ) -> Result<Contribution, Flaw> {
        let streams =
            |of: &Contribution| Vec::from_iter(of.vector.places().iter().map(|it| it.start));
        let is_placed = |it| later(it) || it == start || lost.vector.reached(it) > 0;
        // Nothing says where among the lost branch's eras any other stream belongs.
        let (earlier, last) = match streams(ours).into_iter().all(is_placed) {
            true => lost.eras(),
            false => Default::default(),
        };
        let next = last + u8::from(streams(ours).into_iter().any(&later));
        if next == 0 && self.cell(REGISTER).is_none() {
            return Ok(self);
        }
        let digit = |it| {
            let era = match later(it) || it == start {
                true => next,
                false => earlier.get(&it).copied().unwrap_or(last),
            };
            char::from(b'0' + era.saturating_sub(next.saturating_sub(LAST_MAX)))
        };
        let digits = Value::Text(streams(&self).into_iter().map(digit).collect());
        let place = *self.vector.places().first().ok_or(Flaw::Malformed)?;
        let (body, (overrides, tombstones)) =
            (Body::Register(digits, Source::default()), Default::default());
        let cell =
            Cell { dot: Dot { place, nonce: 0 }, time: self.time, body, overrides, tombstones };
        self.with_cells(&[(REGISTER, cell)].into())
    }
}
