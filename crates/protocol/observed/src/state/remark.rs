//! What a writer saw as it wrote, for whoever reads its history without the other members'.
//!
//! A remark must change no state: a unit that is only repeated must never outrank one that was given. So it is
//! packed as a `Prune` whose first position no cell has, which every release folds to nothing.

use super::batch::Op;
use super::limits::UNIT_BYTES_MAX;

const NOWHERE: u32 = u32::MAX;
const UNIT: u32 = 0;
const AGE_LIMIT: u32 = 1;
const BY_HAND: u32 = 2;
const AS_KEPT: u32 = 3;
const UNHEARD: u32 = 4;

/// It holds for its key, in the rest of its batch.
#[derive(Debug, Clone, PartialEq)]
pub enum Remark {
    /// Another member has given the key this unit, or has taken the writer's away.
    Unit(String),
    AgeLimit(Option<u32>),
    /// A client with no session changes a bridge's set. The tie is only kept, and says nothing of the source.
    ByHand,
    /// But for what else is remarked, the writer's own unit and age limit stand. Version 0.2.0 said nothing either way.
    AsKept,
    /// A client with no session writes or deletes a bridge's key, whose session has ended.
    Unheard,
}

impl Remark {
    pub fn op(self) -> Op {
        let (code, rest) = match self {
            Remark::Unit(unit) => (UNIT, unit.bytes().map(u32::from).collect()),
            Remark::AgeLimit(seconds) => (AGE_LIMIT, Vec::from_iter(seconds)),
            Remark::ByHand => (BY_HAND, Vec::new()),
            Remark::AsKept => (AS_KEPT, Vec::new()),
            Remark::Unheard => (UNHEARD, Vec::new()),
        };
        Op::Prune([vec![NOWHERE, code], rest].concat())
    }

    pub fn of(op: &Op) -> Option<Remark> {
        let Op::Prune(numbers) = op else { return None };
        match &numbers[..] {
            [NOWHERE, UNIT, rest @ ..] if rest.len() <= UNIT_BYTES_MAX => {
                String::from_utf8(rest.iter().map(|&it| it as u8).collect()).ok().map(Remark::Unit)
            }
            [NOWHERE, AGE_LIMIT, rest @ ..] => Some(Remark::AgeLimit(rest.first().copied())),
            [NOWHERE, BY_HAND] => Some(Remark::ByHand),
            [NOWHERE, AS_KEPT] => Some(Remark::AsKept),
            [NOWHERE, UNHEARD] => Some(Remark::Unheard),
            _ => None,
        }
    }
}
