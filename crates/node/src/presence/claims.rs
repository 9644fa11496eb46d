//! Who has claimed which turbines, in a fleet with no register.
//!
//! Only a claim makes a dark platform or a dead bridge missed there, so none may be forgotten. Each stands
//! until its author's next sign, however long that takes. The signs are kept across starts, and shown to each
//! new neighbour, which may have lost its disk. One that has is reminded of its own claims too.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewatch_fleet::{MemberId, MemberSet};

use super::message::{Sign, Tag};
use crate::Effect;
use crate::archive::{Archive, Key, Task};

const SAVE_EVERY: Duration = Duration::from_secs(2);
const SAVE_PER_WORD: Duration = Duration::from_micros(100);

#[derive(Default)]
pub(crate) struct Claims {
    /// The neighbours that have yet to be shown them.
    pub newcomers: MemberSet,
    /// The last of each member that has ever made one.
    signs: BTreeMap<MemberId, Sign>,
    by_tag: BTreeSet<(Tag, MemberId)>,
    /// This node's last sign had one.
    is_claiming: bool,
    is_unsaved: bool,
    save_at: Duration,
}

fn claims_in(sign: &Sign) -> impl Iterator<Item = Tag> {
    sign.body.words.iter().map(|it| it.0).filter(|it| it.may_be_a_claim())
}

impl Claims {
    pub fn load(archive: &Archive) -> Claims {
        let (mut claims, signs) = (Claims::default(), archive.kept::<Vec<Sign>>(Key::Claims));
        signs.iter().flatten().for_each(|it| claims.replace(it));
        Claims { is_unsaved: false, ..claims }
    }

    /// A liar can change its claims with every sign, so this is paced by their size.
    pub fn save(&mut self, now: Duration, out: &mut Vec<Effect>) {
        if now >= self.save_at && std::mem::take(&mut self.is_unsaved) {
            let signs = Vec::from_iter(self.signs.values());
            let words: usize = signs.iter().map(|it| it.body.words.len()).sum();
            self.save_at = now + SAVE_EVERY + SAVE_PER_WORD * words as u32;
            out.extend([Task::keep(Key::Claims, &signs), Task::Flush].map(Effect::Archive));
        }
    }

    /// Takes a member's latest sign.
    pub(super) fn replace(&mut self, sign: &Sign) {
        let author = sign.body.author;
        if !self.are_those_of(sign) {
            let last = self.signs.insert(author, sign.clone());
            last.iter().flat_map(claims_in).for_each(|it| _ = self.by_tag.remove(&(it, author)));
            self.by_tag.extend(claims_in(sign).map(|it| (it, author)));
            self.is_unsaved = true;
        } else if let Some(last) = self.signs.get_mut(&author) {
            last.clone_from(sign);
        }
    }

    /// Takes one that no head dates. Serials start from the wall clock, so such a sign may add claims, but ends none.
    pub(super) fn recall(&mut self, sign: &Sign) {
        let author = sign.body.author;
        let is_later = self.signs.get(&author).is_none_or(|it| it.body.serial < sign.body.serial);
        let tags = BTreeSet::from_iter(claims_in(sign));
        if is_later && self.of(author).all(|it| tags.contains(&it)) {
            self.replace(sign);
        }
    }

    /// Takes each sign that this node makes.
    pub(super) fn note_own(&mut self, sign: &Sign) {
        let is_claiming = claims_in(sign).next().is_some();
        if std::mem::replace(&mut self.is_claiming, is_claiming) && !is_claiming {
            self.replace(sign);
            self.signs.insert(sign.body.author, sign.clone());
            self.is_unsaved = true;
        }
    }

    /// It must then go on signing, for any node that has missed the end of that.
    pub(super) fn has_ever_claimed(&self, me: MemberId) -> bool {
        self.is_claiming || self.signs.contains_key(&me)
    }

    pub(super) fn is_empty(&self) -> bool {
        self.by_tag.is_empty()
    }

    pub(super) fn signs(&self) -> impl Iterator<Item = &Sign> {
        self.signs.values().filter(|it| claims_in(it).next().is_some())
    }

    pub(super) fn sign_of(&self, author: MemberId) -> Option<&Sign> {
        self.signs.get(&author).filter(|it| claims_in(it).next().is_some())
    }

    pub(super) fn are_those_of(&self, sign: &Sign) -> bool {
        self.of(sign.body.author).eq(claims_in(sign))
    }

    pub(super) fn of(&self, author: MemberId) -> impl Iterator<Item = Tag> {
        self.signs.get(&author).into_iter().flat_map(claims_in)
    }

    /// Those that could be of the same turbine.
    pub(super) fn like(&self, tag: Tag) -> impl Iterator<Item = (Tag, MemberId)> {
        let (first, last) = tag.alike().into_inner();
        self.by_tag.range((first, MemberId(0))..=(last, MemberId(u16::MAX))).copied()
    }
}
