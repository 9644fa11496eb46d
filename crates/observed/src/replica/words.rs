//! The unit and the age limit of a reading that this disk wrote before it had all that came earlier.
//!
//! A join sees to those within one signing key. These are the two ways in which a word crosses from a former
//! key to the present one.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewatch_fleet::MemberId;

use super::store::Store;
use crate::state::cell::{Body, Cell};
use crate::state::contribution::Contribution;
use crate::state::dictionary::SHARED;
use crate::state::snapshot::Snapshot;
use crate::state::source::Source;
use crate::state::tag::{Tag, Word};
use crate::state::vector::{KeyId, VersionVector};
use crate::view;

const WORDS: [Word; 2] = [Word::Unit, Word::AgeLimit];

/// The present key's `tip`, and all the member's `keys`, the oldest first.
pub struct Words<'a> {
    pub me: MemberId,
    pub tip: &'a Contribution,
    pub keys: &'a [KeyId],
}

impl<'a> Words<'a> {
    /// The cells whose words this disk, a backup, gave under a former key after the last write of a `lost`
    /// branch that has just been met.
    pub fn given_since(&self, lost: &Snapshot, store: &Store) -> BTreeMap<&'a str, Cell> {
        let (formers, present) = self.keys.split_at(self.keys.len() - 1);
        let [then, now] = [formers, present].map(|it| store.precedence.since(lost.vector(), it));
        let branches = store.holding(self.me).branches();
        let again = |(key, _): (&'a str, _)| {
            let own = self.tip.cell(key).filter(|_| !now.deleted(key))?;
            let lost = lost.contribution.cell(key)?;
            let then = then.after(lost.time);
            let mut cells = self.formers(branches, key).into_iter();
            let former = cells.rfind(|it| then.wrote(it));
            let is_carried = former.as_ref().is_some_and(|it| it.time == own.time);
            let own = Some(own).filter(|it| is_carried || now.wrote(it))?;
            let source = former.and_then(|it| it.source().cloned());
            let words = WORDS
                .into_iter()
                .filter(|&it| (then.gave(key, it) || then.deleted(key)) && !now.gave(key, it));
            Some((key, self.with_words(own, words, &source.unwrap_or_default(), true)?))
        };
        self.tip.entries().take_while(|_| then.has_intents()).filter_map(again).collect()
    }

    /// The shared keys whose readings copied their words from former keys' branches as they were `before`,
    /// where those now say otherwise.
    pub fn copied_from(&self, before: &[Arc<Snapshot>], store: &Store) -> BTreeMap<&'a str, Cell> {
        let present = &self.keys[self.keys.len() - 1..];
        let now = store.precedence.since(&VersionVector::default(), present);
        let again = |key: &'a str| {
            let own = self.tip.cell(key).filter(|it| now.wrote(it) && !now.deleted(key))?;
            let said = own.source().filter(|it| it.marks.is_none())?;
            let [old, new] =
                [before, store.holding(self.me).branches()].map(|it| self.said(it, key, store));
            let has = |tag| own.tombstones.contains_key(&tag);
            let words = WORDS.into_iter().filter(|&it| {
                !has(Tag::of_former_keys(self.me, None))
                    && !has(Tag::of_former_words(self.me, it))
                    && match now.met_another(key) {
                        true => !old.agrees(it, &new) && self.gave_last(key, it, store),
                        false => said.agrees(it, &old),
                    }
            });
            Some((key, self.with_words(own.clone(), words, &new, false)?))
        };
        let keys = self.tip.keys.keys_from(SHARED).take_while(|it| it.starts_with(SHARED));
        keys.filter_map(again).collect()
    }

    /// Whether no other member has given a shared key that word since this one did, or has deleted it.
    fn gave_last(&self, key: &str, word: Word, store: &Store) -> bool {
        let cells =
            store.snapshots(None).filter_map(|it| Some((it.author, it.contribution.cell(key)?)));
        let said = cells.filter_map(|(author, cell)| match cell.body {
            Body::Deleted => Some((cell.time, author)),
            _ => Some((*cell.tombstones.get(&Tag::of_former_words(author, word))?, author)),
        });
        said.max().is_some_and(|it| it.1 == self.me)
    }

    /// What a reading would copy of these `branches`, had the present key never written.
    fn said(&self, branches: &[Arc<Snapshot>], key: &str, store: &Store) -> Source {
        let cells = self.formers(branches, key);
        let others = store.snapshots(None).filter(|it| it.author != self.me);
        let others = Vec::from_iter(others.filter_map(|it| it.contribution.cell(key)));
        let mut said = Source::default();
        for (at, cell) in cells.iter().enumerate() {
            let tag = Tag { author: self.me, dot: cell.dot };
            if cell.tombstones.contains_key(&Tag::of_former_keys(self.me, None)) {
                said = Source::default();
            }
            said = cell.spares(self.me, said);
            if !cells[at..].iter().chain(&others).any(|it| it.tombstones.contains_key(&tag)) {
                said = cell.source().cloned().unwrap_or_default().after(said);
            }
        }
        said
    }

    /// A cell for each former key that has one, the oldest first.
    fn formers(&self, branches: &[Arc<Snapshot>], key: &str) -> Vec<Cell> {
        let under = |&id: &KeyId| {
            let branches = Vec::from_iter(branches.iter().filter(|it| it.key() == id).cloned());
            view::cells(&branches, key).pop().map(|it| it.1)
        };
        self.keys[..self.keys.len() - 1].iter().filter_map(under).collect()
    }

    /// None if that changes nothing. Words that `are_given` hide those of former keys.
    fn with_words(
        &self,
        own: Cell,
        words: impl Iterator<Item = Word>,
        from: &Source,
        are_given: bool,
    ) -> Option<Cell> {
        let mut cell = own.clone();
        let Body::Register(_, source) = &mut cell.body else { return None };
        for word in words {
            source.copy(word, from);
            if are_given {
                cell.tombstones.entry(Tag::of_former_words(self.me, word)).or_insert(own.time);
            }
        }
        (cell != own).then_some(cell)
    }
}
