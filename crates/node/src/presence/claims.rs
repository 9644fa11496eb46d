//! Who has claimed which turbines, in a fleet with no register.
//!
//! Only a claim makes a dark platform missed there. So each stands until its author's next sign, however long
//! that takes, and is kept across starts.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewatch_fleet::MemberId;

use super::message::Tag;
use crate::Effect;
use crate::archive::{Archive, Key, Task};

const SAVE_EVERY: Duration = Duration::from_secs(2);
const SAVE_PER_CLAIM: Duration = Duration::from_micros(100);

type ByAuthor = BTreeMap<MemberId, Vec<Tag>>;

#[derive(Default)]
pub(crate) struct Claims {
    by_author: ByAuthor,
    by_tag: BTreeSet<(Tag, MemberId)>,
    is_unsaved: bool,
    save_at: Duration,
}

impl Claims {
    pub fn load(archive: &Archive) -> Claims {
        let by_author: ByAuthor = archive.kept(Key::Claims).unwrap_or_default();
        let all = by_author.iter().flat_map(|(&by, tags)| tags.iter().map(move |&it| (it, by)));
        Claims { by_tag: all.collect(), by_author, ..Claims::default() }
    }

    /// A liar can change its claims with every sign, so this is paced by their number.
    pub fn save(&mut self, now: Duration, out: &mut Vec<Effect>) {
        if now >= self.save_at && std::mem::take(&mut self.is_unsaved) {
            self.save_at = now + SAVE_EVERY + SAVE_PER_CLAIM * self.by_tag.len() as u32;
            out.extend(
                [Task::keep(Key::Claims, &self.by_author), Task::Flush].map(Effect::Archive),
            );
        }
    }

    /// Takes all the tags in a member's latest sign.
    pub(super) fn replace(&mut self, author: MemberId, tags: impl Iterator<Item = Tag>) {
        let tags = Vec::from_iter(tags.filter(|it| it.may_be_a_claim()));
        let last = self.by_author.entry(author).or_default();
        if *last != tags {
            last.iter().for_each(|&it| _ = self.by_tag.remove(&(it, author)));
            self.by_tag.extend(tags.iter().map(|&it| (it, author)));
            (*last, self.is_unsaved) = (tags, true);
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.by_tag.is_empty()
    }

    /// Those that could be of the same turbine.
    pub(super) fn like(&self, tag: Tag) -> impl Iterator<Item = (Tag, MemberId)> {
        let (first, last) = tag.alike().into_inner();
        self.by_tag.range((first, MemberId(0))..=(last, MemberId(u16::MAX))).copied()
    }
}
