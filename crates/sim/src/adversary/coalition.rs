//! The coalition's hand on all that its nodes hear and say.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;
use tidewatch_fleet::{Hash, MemberId, Timestamp};
use tidewatch_liars::Step;
use tidewatch_node::wire::{Bundle, Draft, PackedItem};
use tidewatch_node::{Effect, Input, Item, Lane, MESSAGE_BYTES_MAX, Node};

use super::doctoring::doctor;
use super::events::Events;
use super::forging::Line;
use super::plan::Hosts;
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
    events: Events,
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
            events: Events::default(),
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
                    let letter = Letter { peer, is_inward: true, lane: Lane::Control, bytes, due };
                    coalition.tamper(letter, &mut letters);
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

    /// Learns from what a node has logged, and adds what it is to send of the forged lines.
    fn forge(&mut self, host: usize, node: &Node, time: Timestamp, effects: &mut Vec<Effect>) {
        if host >= self.founders {
            return;
        }
        self.events.learn(effects, |author| author == node.me() && self.abstainers.contains(&host));
        for bytes in std::mem::take(&mut self.unsent) {
            let send = |peer| Effect::Send { peer, lane: Lane::Control, bytes: bytes.clone() };
            effects.extend(node.mesh().neighbours().iter().map(send));
        }
        for line in self.lines.values_mut().filter(|it| it.forgery.authors.last() == Some(&host)) {
            for bytes in line.extend((&self.events, &self.keys), node, time, &mut self.rng) {
                let peers = node.mesh().neighbours().iter();
                let peers = peers.filter(|peer| line.forgery.audience.contains(&peer.index()));
                let lane = Lane::Express;
                effects.extend(peers.map(|peer| Effect::Send { peer, lane, bytes: bytes.clone() }));
            }
        }
    }

    fn tamper(&mut self, letter: Letter, out: &mut Vec<Letter>) {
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
            if rule.kind == kind
                && rule.is_inward == real.is_inward
                && rule.peers.contains(&real.peer.index())
                && self.rng.random_ratio(1, rule.one_in)
            {
                let Rule { trick, is_extra, .. } = rule.clone();
                if trick == Trick::Echo {
                    self.echo(real, out);
                    continue;
                }
                let made = self.play(&trick, &kind, real);
                if is_extra { out.extend(made) } else { letter = made }
            }
        }
        out.extend(letter);
    }

    /// The copies meet the rules for what is said.
    fn echo(&mut self, heard: &Letter, out: &mut Vec<Letter>) {
        let others = (0..self.founders as u16).map(MemberId).filter(|&it| it != heard.peer);
        for peer in others.filter(|_| heard.is_inward) {
            self.tamper(
                Letter { peer, is_inward: false, lane: Lane::Express, ..heard.clone() },
                out,
            );
        }
    }

    fn play(&mut self, trick: &Trick, kind: &str, real: &Letter) -> Option<Letter> {
        match trick {
            Trick::Withhold | Trick::Echo => None,
            Trick::Mention => redraft(real, |draft| {
                for item in &mut draft.body.payload {
                    if let PackedItem::Whole(Item::Proposal(proposal)) = item {
                        *item = PackedItem::Mention(proposal.claimed_origin());
                    }
                }
            }),
            &Trick::FalseHint { names } => redraft(real, |draft| {
                let authors = self.keys.held.keys().copied().chain((0..names).map(MemberId));
                let authors = BTreeSet::from_iter(authors.take(names.into()));
                let name = |author| (author, Hash(self.rng.random()));
                draft.hint.named = authors.into_iter().map(name).collect();
            }),
            Trick::Hold { ms } => {
                Some(Letter { due: real.due + Duration::from_millis(*ms), ..real.clone() })
            }
            Trick::Replay { kind } => {
                let (lane, bytes) = self.view.message(kind, &mut self.rng)?.clone();
                Some(Letter { is_inward: false, lane, bytes, ..*real })
            }
            Trick::Alter { field, change } => {
                let bytes =
                    self.alter(kind, &real.bytes, field, *change).unwrap_or(real.bytes.clone());
                Some(Letter { bytes, ..*real })
            }
        }
    }

    /// `None` if there is nothing to make the change with.
    fn alter(&mut self, kind: &str, bytes: &[u8], field: &str, change: Change) -> Option<Vec<u8>> {
        let (mut tree, rng) = (Tree::of_message(bytes)?, &mut self.rng);
        tree.get(field, rng)?;
        match change {
            Change::Graft => {
                let (_, donor) = self.view.message(kind, rng)?;
                tree.replace(field, &Tree::of_message(donor)?.get(field, rng)?, rng);
            }
            Change::Borrow => tree.insert(field, self.view.part_for(bytes, field, rng)?, rng),
            _ => tree.alter(field, change, self.keys.held.keys().choose(rng)?.0, rng),
        }
        self.keys.sign_again(&mut tree);
        tree.each("Packed", |bundle| self.events.sign_again(&self.keys, bundle));
        tree.message(bytes)
    }
}

/// Changes what nobody signs of each body in a letter.
fn redraft(real: &Letter, mut change: impl FnMut(&mut Draft)) -> Option<Letter> {
    let mut tree = Tree::of_message(&real.bytes)?;
    tree.each("Packed", |mut bundle: Bundle| {
        bundle.drafts.iter_mut().for_each(&mut change);
        bundle
    });
    Some(Letter { bytes: tree.message(&real.bytes)?, ..*real })
}

fn is_accusation(message: &[u8]) -> bool {
    Tree::of_message(message).is_some_and(|mut tree| tree.has_variant("Expel"))
}
