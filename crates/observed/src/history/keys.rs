//! What a reader of history makes of an author's signing keys.

use std::sync::Arc;

use tidewatch_fleet::{MemberId, Roster};

use crate::state::dictionary::SHARED;
use crate::state::holding::Holding;
use crate::state::run::Run;
use crate::state::snapshot::Snapshot;
use crate::state::source::Source;
use crate::state::vector::KeyId;
use crate::view::View;

#[derive(Clone, Copy, Default)]
pub struct Keys<'a> {
    pub roster: Option<&'a Arc<Roster>>,
    /// Only what each author wrote after so many changes of key is given.
    pub turn: Option<usize>,
}

impl Keys<'_> {
    pub fn is_in_turn(self, author: MemberId, key: KeyId) -> bool {
        self.turn.is_none_or(|turn| turn == self.seniority(author, key))
    }

    /// The unit and the age limit that readers showed for a private `key` before `run`, if its author
    /// had written under earlier signing keys. No cell of a later one says those.
    pub fn description(self, key: &str, run: &Run, holding: &Holding) -> Option<Source> {
        let roster = self.roster.filter(|_| !key.starts_with(SHARED))?;
        let seniority = self.seniority(run.author, run.end().key());
        let is_earlier = |it: &Snapshot| self.seniority(run.author, it.key()) < seniority;
        holding.branches().iter().find(|it| is_earlier(it))?;
        let view = View::of(roster.clone(), [holding]);
        let view = view.without(run.author, |it| !is_earlier(it) && !run.follows(it.seal.place));
        Some(view.get(key)?.source)
    }

    fn seniority(self, author: MemberId, key: KeyId) -> usize {
        let member = self.roster.and_then(|it| it.get(author));
        let former = member.map_or(&[][..], |it| &it.former_keys);
        former.iter().position(|it| KeyId::of(it) == key).unwrap_or(former.len())
    }
}
