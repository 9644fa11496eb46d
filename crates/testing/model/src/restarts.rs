//! Disks, certificates, and the ways back: by a nonce, or by a roll call.

use std::collections::BTreeSet;

use tidewatch_fleet::{Height, Roster};
use tidewatch_order::{Lane, Leave, Order, Quorums, View, floor_below};

use crate::world::{Disk, Freight, Id, Item, Kind, Node, World, member};
use crate::{Slip, Violation};

impl World {
    /// The heads that an honest member has taken. With the liars, it can certify any of them.
    pub fn certifiable(&self) -> Vec<usize> {
        let reached = self.nodes[..self.honest].iter().map(|node| node.position).max();
        (0..reached.unwrap_or(0)).filter(|&at| self.entries[at].is_head()).collect()
    }

    pub fn best_certificate(&self) -> Option<usize> {
        self.nodes[..self.honest].iter().filter_map(|node| node.disk.certificate).max()
    }

    /// The node goes on from a certificate for this entry. Liars then make use of its floor.
    pub fn adopt(&mut self, at: usize, head: usize) {
        let (Height { epoch, round }, closes) =
            (self.entries[head].handed.height, self.entries[head].closes);
        let (epoch, round) = if closes { (epoch + 1, 0) } else { (epoch, round) };
        for at in [at].into_iter().chain((at < self.honest).then(|| self.oracle(epoch))) {
            let node = &mut self.nodes[at];
            if node.disk.certificate > Some(head) {
                continue;
            }
            if node.epoch() != epoch {
                let keeps_weights = self.slip == Some(Slip::KeepsOldWeights) && at == 0;
                let weighed = Roster::clone(&self.rosters[usize::from(!keeps_weights)]);
                node.view = View::new(Roster { epoch, ..weighed }.into(), 0);
                (node.quorums, node.position) = (Quorums::default(), 0);
            }
            node.view.prune(floor_below(round));
            if node.position <= head {
                (node.order, node.position) = (Order::after(round), head + 1);
            }
            node.disk.certificate = Some(head);
        }
    }

    /// Uses up a place for an honest member, if it may sign there.
    pub fn reserve(&mut self, at: usize, lane: Lane, height: Height) -> bool {
        !self.has_stopped(at) && self.nodes[at].clearance.sign(lane, height)
    }

    pub fn has_stopped(&self, at: usize) -> bool {
        self.has(Slip::StopsAtClosingHead) && self.nodes[at].order.is_closed()
    }

    /// Before it sends its event `own`, or when a nonce has cleared it.
    pub fn flush(&mut self, at: usize, own: Option<Id>) {
        let saved = match (self.slip, own) {
            (Some(Slip::FlushesPayloadBlocksAlone), Some(own)) => self.part_of_log(at, own, false),
            (Some(Slip::FlushesNoRoundBelow), Some(own)) => self.part_of_log(at, own, true),
            (Some(Slip::SavesClearanceAlone), None) => BTreeSet::new(),
            _ => {
                let node = &mut self.nodes[at];
                let unflushed = std::mem::replace(&mut node.flushed, node.log.len());
                node.log[unflushed..].iter().copied().collect()
            }
        };
        let node = &mut self.nodes[at];
        node.disk.events.extend(saved);
        (node.disk.fences, node.disk.is_suspect) = node.clearance.saved();
    }

    /// What an event rests on, with either all that its payload block rests on, or the round below.
    fn part_of_log(&self, at: usize, own: Id, is_payload_block_whole: bool) -> BTreeSet<Id> {
        let (mut saved, mut unread, mut payload_blocks) = (BTreeSet::new(), vec![own], Vec::new());
        if let Kind::RoundBlock(round_block, _) = &self.events[own].kind {
            payload_blocks.extend(
                round_block
                    .payload_blocks
                    .iter()
                    .map(|(slot, hash)| self.ids[&(slot.author, *hash)]),
            );
            let below =
                round_block.height.round.checked_sub(1).map(|round| self.round_blocks(at, round));
            match is_payload_block_whole {
                true => unread.append(&mut payload_blocks),
                false => {
                    unread.extend(below.iter().flatten().map(|round_block| self.ids[round_block]))
                }
            }
        }
        while let Some(id) = unread.pop() {
            if self.nodes[at].held.contains(&id) && saved.insert(id) {
                match &self.events[id].kind {
                    Kind::RoundBlock(round_block, _) => {
                        unread.extend(round_block.list.and_then(|it| self.id_of(it)))
                    }
                    Kind::List(_, parents) => unread.extend(self.ids_of(parents)),
                    Kind::PayloadBlock(payload_block) => {
                        unread.extend(self.id_of(payload_block.list))
                    }
                }
            }
        }
        saved.into_iter().chain(payload_blocks).collect()
    }

    /// It starts from this disk, and draws a nonce.
    pub fn restart(&mut self, at: usize, disk: Disk) -> Result<(), Violation> {
        self.nodes[at] = Node::new(self.rosters[0].clone(), disk.clone());
        disk.certificate.into_iter().for_each(|head| self.adopt(at, head));
        for id in disk.events {
            if self.offer(at, id, Leave::Always, true).is_ok() {
                self.nodes[at].held.insert(id);
                self.nodes[at].log.push(id);
            }
        }
        self.nodes[at].nonce = Some(Item::FreshnessNonce(self.nonces_drawn));
        self.nonces_drawn += 1;
        self.tally.restarts += 1;
        self.advance(at, Some(&[]))
    }

    /// It starts from a disk that it knows to be empty or a copy.
    pub fn lose_disk(&mut self, at: usize, disk: Disk) -> Result<(), Violation> {
        self.has_lost_a_disk = true;
        self.restart(at, Disk { is_suspect: true, ..disk })
    }

    /// It starts from an old copy that looks sound, and calls the roll. That is safe only if one who
    /// answers holds what the copy lacks, so one is given that.
    pub fn roll_back(&mut self, at: usize, copy: Disk) -> Result<(), Violation> {
        self.has_lost_a_disk = true;
        self.restart(at, copy)?;
        let witness = (at + 1) % self.honest;
        for node in [at, witness] {
            self.best_certificate().into_iter().for_each(|head| self.adopt(node, head));
        }
        let oracles = self.nodes[self.honest..].iter().filter_map(|it| it.disk.certificate).max();
        oracles
            .into_iter()
            .for_each(|head| [at, witness].into_iter().for_each(|it| self.adopt(it, head)));
        for id in 0..self.events.len() {
            if self.events[id].author == member(at) {
                self.give(witness, id, Leave::Always, None);
            }
        }
        self.call_roll(at)
    }

    /// All the honest answer.
    pub fn call_roll(&mut self, at: usize) -> Result<(), Violation> {
        if !self.nodes[at].clearance.may_call_roll() {
            return Ok(());
        }
        self.best_certificate().into_iter().for_each(|head| self.adopt(at, head));
        let answers = self.nodes[..self.honest].iter().map(|it| it.view.roll_of(member(at)));
        let clearance = &self.nodes[at].clearance;
        let objection = answers.into_iter().find(|answer| !clearance.agrees_with(answer));
        let node = &mut self.nodes[at];
        let floor = node.view.at(node.view.floor());
        if objection.is_some() {
            // The objector shows the event.
            for own in self.events.iter().filter(|it| it.author == member(at)) {
                node.clearance.note_own(own.lane, own.height);
            }
            node.disk.is_suspect = node.clearance.saved().1;
            return Ok(());
        }
        node.clearance.clear_by_roll_call();
        self.tally.roll_calls += 1;
        let matters = |author, height| author == member(at) && height >= floor;
        self.check_clearance(&self.nodes[at].clearance, self.events.len(), matters)
    }

    pub fn try_nonce(&mut self, at: usize) -> Result<(), Violation> {
        let Node { view, order, clearance, nonce, .. } = &mut self.nodes[at];
        let Some(nonce) = nonce.filter(|_| !clearance.is_cleared()) else { return Ok(()) };
        let marked = |load: &Freight| load.items.contains(&nonce).then_some(());
        let proven = view.freshness((member(at), 0), marked, |_| None);
        if !proven.iter().any(|&(round, ())| clearance.clear_by_nonce(view.at(round), order)) {
            return Ok(());
        }
        self.flush(at, None);
        self.tally.nonces_cleared += 1;
        self.check_clearance(&self.nodes[at].clearance, self.events.len(), |it, _| it == member(at))
    }

    /// Those of members that are not yet cleared.
    pub fn nonces(&self) -> impl Iterator<Item = Item> + '_ {
        let waiting = self.nodes[..self.honest].iter().filter(|it| !it.clearance.is_cleared());
        waiting.filter_map(|node| node.nonce)
    }
}
