//! All that the coalition's nodes have heard or said, as stuff to make lies of.

use std::collections::{BTreeMap, BTreeSet};

use rand::Rng;
use rand::seq::IndexedRandom;
use tidewatch_fleet::codec;
use tidewatch_node::Lane;
use tidewatch_node::wire::Message;

use super::tree::{Edit, Tree};

/// Of each kind of message, and each type of part. Past this, a new one takes a random place,
const KEPT_MAX: usize = 24;
/// but not that of the first few, which are the stalest to replay.
const FIRST_KEPT: usize = 4;
/// Of the messages of a kind that it has enough of.
const KEPT_ONE_IN: u32 = 32;
/// No kind opens with more variants.
const KIND_BYTES_MAX: usize = 4;

/// What could be done to each kind of message.
pub(super) type Vocabulary = BTreeMap<String, BTreeSet<Edit>>;

#[derive(Default)]
pub(super) struct View {
    pub vocabulary: Vocabulary,
    /// By the bytes that they open with, which saves decoding every message.
    kinds: BTreeMap<Vec<u8>, String>,
    messages: BTreeMap<String, Vec<(Lane, Vec<u8>)>>,
    parts: BTreeMap<String, Vec<Tree>>,
    /// Whether a field takes a part of this type.
    fits: BTreeMap<String, BTreeMap<String, bool>>,
}

impl View {
    /// Gives the message's kind.
    pub fn remember(&mut self, lane: Lane, bytes: &[u8], rng: &mut impl Rng) -> Option<String> {
        let kind = self.kind(bytes)?;
        let messages = self.messages.entry(kind.clone()).or_default();
        if (messages.len() < KEPT_MAX || rng.random_ratio(1, KEPT_ONE_IN))
            && let Some(mut tree) = Tree::of_message(bytes)
        {
            keep(messages, (lane, bytes.to_vec()), rng);
            self.vocabulary.entry(kind.clone()).or_default().extend(tree.edits());
            self.take_apart(tree, rng);
        }
        Some(kind)
    }

    pub fn take_apart(&mut self, mut tree: Tree, rng: &mut impl Rng) {
        for (name, part) in tree.parts() {
            keep(self.parts.entry(name).or_default(), part, rng);
        }
    }

    pub fn message(&self, kind: &str, rng: &mut impl Rng) -> Option<&(Lane, Vec<u8>)> {
        self.messages.get(kind)?.choose(rng)
    }

    /// A part that could be inserted at this field of this message. A tree does not say what an
    /// empty list would hold, so each type is tried: it fits if the message then decodes as itself.
    pub fn part_for(&mut self, message: &[u8], field: &str, rng: &mut impl Rng) -> Option<&Tree> {
        let mut tree = Tree::of_message(message)?;
        tree.get(field, rng)?;
        let fits = self.fits.entry(field.into()).or_default();
        let (_, parts) = self.parts.iter().find(|&(name, parts)| {
            *fits.entry(name.clone()).or_insert_with(|| {
                let mut tried = tree.clone();
                tried.insert(field, &parts[0], rng);
                tried.message(message).and_then(|bytes| Tree::of_message(&bytes)) == Some(tried)
            })
        })?;
        parts.choose(rng)
    }

    fn kind(&mut self, bytes: &[u8]) -> Option<String> {
        if let Some(kind) = (1..=KIND_BYTES_MAX).find_map(|len| self.kinds.get(bytes.get(..len)?)) {
            return Some(kind.clone());
        }
        let tree = Tree::of(&codec::decode::<Message>(bytes).ok()?);
        let variants = tree.kind();
        self.kinds.insert(bytes[..variants.len()].to_vec(), variants.join("."));
        Some(variants.join("."))
    }
}

fn keep<T>(kept: &mut Vec<T>, new: T, rng: &mut impl Rng) {
    if kept.len() < KEPT_MAX {
        kept.push(new)
    } else {
        kept[rng.random_range(FIRST_KEPT..KEPT_MAX)] = new
    }
}
