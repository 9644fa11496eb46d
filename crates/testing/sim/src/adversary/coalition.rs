//! The coalition's hand on all that its nodes hear and say.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;
use tidewatch_fleet::{MemberId, MemberSet, Timestamp, codec};
use tidewatch_liars::Step;
use tidewatch_node::wire::{Message, Parcel, Want};
use tidewatch_node::{Effect, Input, Lane, MESSAGE_BYTES_MAX, Node};

use super::doctoring::doctor;
use super::forging::Line;
use super::plan::Hosts;
use super::short_cuts::{abridge, mislead};
use super::signing::Keys;
use super::tree::Tree;
use super::view::View;
use super::{Change, Rule, Trick};
use crate::Backup;

pub(super) type Contacts = BTreeSet<(MemberId, String)>;

pub(super) struct Coalition {
    pub rules: Vec<Rule>,
    pub abstainers: Hosts,
    /// By the move that began each.
    pub lines: BTreeMap<usize, Line>,
    /// For the next of its nodes to send to every neighbour.
    pub unsent: Vec<Vec<u8>>,
    pub view: View,
    /// The kinds that its nodes have lately sent to each peer.
    pub contacts: Contacts,
    pub keys: Keys,
    /// Later hosts are twins, whose history may be another.
    founders: usize,
    rng: ChaCha8Rng,
}

#[derive(Clone)]
pub(super) struct Shared(Arc<Mutex<Coalition>>);

/// A message between one of the coalition's nodes and a peer.
#[derive(Clone)]
struct Letter {
    peer: MemberId,
    is_inward: bool,
    lane: Lane,
    bytes: Vec<u8>,
    /// By the wall clock, which outlasts a restart.
    due: Duration,
}

impl Shared {
    pub fn new(keys: Keys, founders: usize, seed: u64) -> Shared {
        Shared(Arc::new(Mutex::new(Coalition {
            rules: Vec::new(),
            abstainers: Hosts::new(),
            lines: BTreeMap::new(),
            unsent: Vec::new(),
            view: View::default(),
            contacts: Contacts::new(),
            keys,
            founders,
            rng: ChaCha8Rng::seed_from_u64(seed),
        })))
    }

    /// A panic in a node is a breach, and the vocabulary is still wanted after it.
    pub fn lock(&self) -> MutexGuard<'_, Coalition> {
        self.0.lock().unwrap_or_else(|poisoned| poisoned.into_inner())
    }

    /// Stands between one of its nodes and the world.
    pub fn step(&self, host: usize) -> Step {
        let (shared, mut letters) = (self.clone(), Vec::<Letter>::new());
        Box::new(move |node, now, input, out| {
            let (mut coalition, mut effects) = (shared.lock(), Vec::new());
            let due = Duration::from_millis(now.wall.0);
            match input {
                Input::Received { peer, bytes } => {
                    coalition.answer_for_lines(host, peer, &bytes, &mut effects);
                    let letter = Letter { peer, is_inward: true, lane: Lane::Control, bytes, due };
                    coalition.tamper(node, letter, &mut letters);
                }
                // A node lets out no event that is not yet flushed.
                Input::Flushed(_) if coalition.abstainers.contains(&host) => {}
                input => node.step(now, input, &mut effects),
            }
            for Letter { peer, bytes, .. } in
                letters.extract_if(.., |it| it.is_inward && it.due <= due)
            {
                node.step(now, Input::Received { peer, bytes }, &mut effects);
            }
            coalition.forge(host, node, now.wall, &mut effects);
            for effect in effects {
                match effect {
                    Effect::Send { peer, lane, bytes } => {
                        coalition.tamper(
                            node,
                            Letter { peer, is_inward: false, lane, bytes, due },
                            &mut letters,
                        );
                    }
                    effect => out.push(effect),
                }
            }
            // A real transport would refuse them.
            letters.retain(|it| it.bytes.len() <= MESSAGE_BYTES_MAX);
            let said = letters.extract_if(.., |it| !it.is_inward && it.due <= due);
            out.extend(said.map(|Letter { peer, lane, bytes, .. }| Effect::Send {
                peer,
                lane,
                bytes,
            }));
        })
    }
}

impl Coalition {
    /// Something that one of its nodes holds, and may never have had cause to send.
    pub fn learn(&mut self, held: &impl Serialize) {
        self.view.take_apart(Tree::of(held), &mut self.rng);
    }

    pub fn doctor(&mut self, disk: &mut Backup) {
        doctor(disk, &self.keys, &mut self.rng);
    }

    /// Adds what a node is to send of the forged lines.
    fn forge(&mut self, host: usize, node: &Node, time: Timestamp, effects: &mut Vec<Effect>) {
        if host >= self.founders {
            return;
        }
        for bytes in std::mem::take(&mut self.unsent) {
            let send = |peer| Effect::Send { peer, lane: Lane::Control, bytes: bytes.clone() };
            effects.extend(node.mesh().neighbours().iter().map(send));
        }
        for line in self.lines.values_mut().filter(|it| it.forgery.authors.last() == Some(&host)) {
            for message in line.extend(&self.keys, node, time, &mut self.rng) {
                let bytes = codec::encode(&message);
                let peers = node.mesh().neighbours().iter();
                let peers = peers.filter(|peer| line.forgery.audience.contains(&peer.index()));
                let lane = Lane::Express;
                effects.extend(peers.map(|peer| Effect::Send { peer, lane, bytes: bytes.clone() }));
            }
        }
    }

    /// Its node does not hold the forged lines, so the coalition serves them.
    fn answer_for_lines(
        &self,
        host: usize,
        peer: MemberId,
        heard: &[u8],
        effects: &mut Vec<Effect>,
    ) {
        for line in self.lines.values().filter(|it| it.forgery.authors.last() == Some(&host)) {
            if line.forgery.audience.contains(&peer.index())
                && let Ok(Message::Want(Want { height, .. })) = codec::decode(heard)
                && let Some(answer) = line.answer(height)
            {
                effects.push(Effect::Send {
                    peer,
                    lane: Lane::Express,
                    bytes: codec::encode(&answer),
                });
            }
        }
    }

    fn tamper(&mut self, node: &Node, letter: Letter, out: &mut Vec<Letter>) {
        let Some(kind) = self.view.remember(letter.lane, &letter.bytes, &mut self.rng) else {
            return out.push(letter);
        };
        self.contacts.extend((!letter.is_inward).then(|| (letter.peer, kind.clone())));
        // Its nodes are honest, and would turn in their own forgers.
        if !letter.is_inward && !self.lines.is_empty() && is_accusation(&letter.bytes) {
            return;
        }
        let mut letter = Some(letter);
        // Each rule works on what the one before it has left.
        for at in 0..self.rules.len() {
            let (rule, Some(real)) = (&self.rules[at], &letter) else { break };
            if (rule.kind == kind || kind.split('.').next() == Some(&rule.kind))
                && rule.is_inward == real.is_inward
                && rule.peers.contains(&real.peer.index())
                && !(rule.spares_others && self.pushes_others(&real.bytes))
                && self.rng.random_ratio(1, rule.one_in)
            {
                let Rule { trick, is_extra, .. } = rule.clone();
                if trick == Trick::Echo {
                    self.echo(node, real, out);
                    continue;
                }
                let made = self.play(node, &trick, &kind, real);
                if is_extra { out.extend(made) } else { letter = made }
            }
        }
        out.extend(letter);
    }

    fn pushes_others(&self, message: &[u8]) -> bool {
        let is_other = |member| !self.keys.held.contains_key(&member);
        match codec::decode(message) {
            Ok(Message::RoundBlocks(round_blocks)) => round_blocks.signers().iter().any(is_other),
            Ok(Message::Parcel(parcel)) => is_other(parcel.event.place().author()),
            _ => false,
        }
    }

    /// The copies meet the rules for what is said.
    fn echo(&mut self, node: &Node, heard: &Letter, out: &mut Vec<Letter>) {
        let others = (0..self.founders as u16).map(MemberId).filter(|&it| it != heard.peer);
        for peer in others.filter(|_| heard.is_inward) {
            self.tamper(
                node,
                Letter { peer, is_inward: false, lane: Lane::Express, ..heard.clone() },
                out,
            );
        }
    }

    fn play(&mut self, node: &Node, trick: &Trick, kind: &str, real: &Letter) -> Option<Letter> {
        match trick {
            Trick::Withhold | Trick::Echo => None,
            Trick::Abridge => rewrite(real, |it| _ = abridge(it, node.view())),
            &Trick::FalseHint { names } => {
                let named = self.keys.held.keys().copied().chain((0..names).map(MemberId));
                let named = MemberSet::from_iter(named.take(names.into()));
                rewrite(real, |it| _ = mislead(it, &named, node.view(), &mut self.rng))
            }
            Trick::Hold { ms } => {
                Some(Letter { due: real.due + Duration::from_millis(*ms), ..real.clone() })
            }
            Trick::Replay { kind } => {
                let (lane, bytes) = self.view.message(kind, &mut self.rng)?.clone();
                Some(Letter { is_inward: false, lane, bytes, ..*real })
            }
            Trick::Alter { field, change } => {
                let bytes = self
                    .alter(node, kind, &real.bytes, field, *change)
                    .unwrap_or(real.bytes.clone());
                Some(Letter { bytes, ..*real })
            }
        }
    }

    /// `None` if there is nothing to make the change with.
    fn alter(
        &mut self,
        node: &Node,
        kind: &str,
        bytes: &[u8],
        field: &str,
        change: Change,
    ) -> Option<Vec<u8>> {
        let (mut tree, rng) = (Tree::of_message(bytes)?, &mut self.rng);
        tree.get(field, rng)?;
        // Only an event that is given whole can be signed as it has become.
        if field.starts_with("Parcel.event") {
            tree.each("Parcel", |parcel: Parcel| {
                let is_own = self.keys.held.contains_key(&parcel.event.place().author());
                Parcel { abridged: parcel.abridged.filter(|_| !is_own), ..parcel }
            });
        }
        match change {
            Change::Graft => {
                let (_, donor) = self.view.message(kind, rng)?;
                tree.replace(field, &Tree::of_message(donor)?.get(field, rng)?, rng);
            }
            Change::Borrow => tree.insert(field, self.view.part_for(bytes, field, rng)?, rng),
            _ => tree.alter(field, change, self.keys.held.keys().choose(rng)?.0, rng),
        }
        self.keys.sign_again(&mut tree);
        if !field.ends_with("seal") {
            self.keys.seal_again(&mut tree, node.view());
        }
        tree.message(bytes)
    }
}

fn rewrite(real: &Letter, change: impl FnOnce(&mut Message)) -> Option<Letter> {
    let mut message = codec::decode(&real.bytes).ok()?;
    change(&mut message);
    Some(Letter { bytes: codec::encode(&message), ..*real })
}

fn is_accusation(message: &[u8]) -> bool {
    Tree::of_message(message).is_some_and(|mut tree| tree.has_variant("Expel"))
}
