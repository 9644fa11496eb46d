//! A stream's hash chain through one run, which shows up a fork at any place inside it.
//!
//! Only a run's last place is signed, so a liar could give two sides different places and never sign
//! one twice. But the signature at the end covers the chain, and the batches show what that was on
//! the way.

use std::sync::OnceLock;

use tidewatch_fleet::{ChainFork, Hash, PublicKey, hash_chain};

use super::batch::Batch;
use super::pack::Unpack;
use super::run::Run;
use super::snapshot::{Seal, Snapshot};

#[derive(Debug)]
pub struct Trail {
    /// Where the run was folded from, and the chain there.
    after: u64,
    chain: Hash,
    /// The chain's first bytes at each place, so that asking again and again costs nothing.
    prefixes: OnceLock<Vec<u64>>,
}

impl Trail {
    /// For a run that was folded into `base`, or into nothing.
    pub fn new(run: &Run, base: Option<&Snapshot>) -> Trail {
        let after = base.map_or(0, |base| base.vector().reached(run.start));
        let chain = base.map_or(Hash::ZERO, |base| base.contribution.chain);
        Trail { after, chain, prefixes: OnceLock::new() }
    }

    /// Whether `run` passes the place of `seal` with another chain, near enough its end to prove.
    pub fn contradicts(&self, run: &Run, seal: &Seal) -> bool {
        let (place, end) = (seal.place, run.end());
        let first = end.sequence.saturating_sub(ChainFork::ITEMS_MAX as u64).max(self.after);
        if place.start != end.start || !(first.max(1)..end.sequence).contains(&place.sequence) {
            return false;
        }
        let prefixes = self.prefixes.get_or_init(|| {
            let items = self.items(run);
            self.chains(&items).skip((first - self.after) as usize).map(prefix).collect()
        });
        prefixes.get((place.sequence - first) as usize).is_some_and(|it| *it != prefix(seal.chain))
    }

    /// For an `earlier` seal that the run [contradicts](Trail::contradicts). `later` is its own.
    pub fn fork(
        &self,
        run: &Run,
        key: PublicKey,
        earlier: &Seal,
        later: &Seal,
    ) -> Option<ChainFork> {
        let (items, at) = (self.items(run), (earlier.place.sequence - self.after) as usize);
        let instead = self.chains(&items).nth(at)?;
        let [earlier, later] = [earlier, later].map(|seal| seal.opened(run.author));
        Some(ChainFork { key, earlier, later, instead, items: items.get(at..)?.to_vec() })
    }

    fn items(&self, run: &Run) -> Vec<Hash> {
        let mut rest = Unpack(run.batches_after(self.after).unwrap_or_default());
        std::iter::from_fn(|| Some(Hash::of_bytes(Batch::unpack(&mut rest).ok()?.1))).collect()
    }

    /// Before each item.
    fn chains<'a>(&self, items: &'a [Hash]) -> impl Iterator<Item = Hash> + use<'a> {
        let step =
            |chain: &mut Hash, item| Some(std::mem::replace(chain, hash_chain::link(*chain, item)));
        items.iter().copied().scan(self.chain, step)
    }
}

fn prefix(hash: Hash) -> u64 {
    u64::from_le_bytes(*hash.0.first_chunk().expect("a hash is 32 bytes"))
}
