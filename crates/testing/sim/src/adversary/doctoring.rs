//! Lies that are put on a captured node's disk.
//!
//! A lie about telemetry takes several messages that must agree, which no rule for one kind of
//! message can give. A node that finds the lie on its own disk sends them all.

use std::collections::BTreeMap;

use rand::Rng;
use rand::seq::IndexedRandom;
use tidewatch_fleet::MemberId;
use tidewatch_observed::record;
use tidewatch_observed::state::dictionary::Owner;
use tidewatch_observed::state::holding::{BRANCHES_MAX, Holding};
use tidewatch_observed::state::snapshot::Snapshot;
use tidewatch_observed::state::vector::{KeyId, Place};

use super::signing::Keys;
use super::tree::Tree;
use crate::Backup;

/// Most alterations leave something that no node would read.
const TRIES: usize = 4 * BRANCHES_MAX;

pub(super) fn doctor(disk: &mut Backup, keys: &Keys, rng: &mut impl Rng) {
    for (author, holding) in holdings(disk) {
        let Some(key) = keys.held.get(&author).map(|key| KeyId::of(&key.public())) else {
            continue;
        };
        let branches = holding.branches();
        let Some(model) = branches.iter().find(|it| it.seal.place.key() == key) else { continue };
        let donors: Vec<_> = branches.iter().map(|it| Tree::of(&it.manifest())).collect();
        let lies = (1..=TRIES as u64).filter_map(|step| {
            // At a place that was signed before, it would only be a fork, and soon proven.
            let (mut manifest, place) = (model.manifest(), model.seal.place);
            manifest.vector.advance(Place { sequence: place.sequence + step, ..place });
            let mut tree = Tree::of(&manifest);
            tree.scramble(donors.choose(rng)?, author.0, rng);
            keys.sign_again(&mut tree);
            holding.assemble(Owner::Checked, &tree.value()?, &holding.pages()).ok()
        });
        let saved = |lie: Snapshot| record::snapshot(&lie, &BTreeMap::new());
        disk.observed.extend(lies.take(BRANCHES_MAX).map(saved));
    }
}

fn holdings(disk: &Backup) -> BTreeMap<MemberId, Holding> {
    let mut holdings = BTreeMap::<_, Holding>::new();
    for bytes in &disk.observed {
        if let Some((author, (record, pages))) = record::author(bytes).zip(record::decode(bytes)) {
            let holding = holdings.entry(author).or_default();
            if let Some(snapshot) = record.replay(pages, holding) {
                holding.admit(&snapshot, record.as_run());
            }
        }
    }
    holdings
}
