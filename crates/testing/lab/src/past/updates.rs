//! The observed state of the past, in each node's log and history.
//!
//! While the fleet was whole, each member wrote all its keys once. During the cut each side saw
//! only its own members' batches. A closed segment never changes, so the nodes of one side share
//! it by hard links.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use tidewatch_fleet::{MemberId, Timestamp};
use tidewatch_observed::state::contribution::Contribution;
use tidewatch_observed::state::dictionary::Owner;
use tidewatch_observed::state::run::Run;
use tidewatch_observed::state::snapshot::Snapshot;
use tidewatch_observed::state::vector;
use tidewatch_observed::{Action, BATCH_UPDATES_MAX, Update, Value, compose, record};
use tidewatch_storage::disk::{Log, OBSERVED_LOG, Segments};

use super::{BATCHES_KEY, Past, Side, Signers, share};

const FLEET_KEYS: usize = 150_000;
const READINGS_PER_BATCH: usize = 4;
/// About the 8 MB at which a node closes one. The open log is left as full, the worst to start on.
const BATCHES_PER_SEGMENT: u64 = 60_000;

struct Author<'a> {
    signers: &'a Signers,
    id: MemberId,
    keys: Vec<String>,
    random: ChaCha8Rng,
    /// After its first batch.
    snapshot: Option<Snapshot>,
}

pub fn write(past: &Past, signers: &Signers, dark: &Side, others: &Side) -> Result<()> {
    let keys_each = (FLEET_KEYS / past.nodes).min(BATCH_UPDATES_MAX - 1);
    let sides = [(dark, past.absence.dark_batches), (others, past.absence.other_batches)];
    for (side, batches) in sides.into_iter().filter(|(side, _)| !side.here.is_empty()) {
        let ids = (0..past.nodes as u16).into_par_iter().map(MemberId);
        let mut authors: Vec<_> = ids.map(|id| Author::new(signers, id, keys_each)).collect();
        let sweep = |author: &mut Author| author.sign(signers.began, 0..keys_each);
        let mut runs: Vec<_> = authors.par_iter_mut().map(sweep).collect::<Result<_>>()?;
        let (mut opened, mut records) = (signers.began, vec![opening(signers.began, 0)]);

        let segments = batches.div_ceil(BATCHES_PER_SEGMENT);
        for segment in 0..segments {
            records.append(&mut runs);
            close(side, opened, &records)?;
            opened = signers.during_cut(segment, segments);
            let snapshots = authors.iter().flat_map(|author| &author.snapshot);
            records = vec![opening(opened, authors.len())];
            records.extend(snapshots.map(|snapshot| record::snapshot(snapshot, &BTreeMap::new())));

            let (batches, span) = (
                share(batches, segments as usize, segment as usize),
                signers.during_cut(segment + 1, segments).since(opened),
            );
            let report = |author: &mut Author| -> Result<Vec<_>> {
                let place = side.members.iter().position(|&member| member == author.id);
                let count = place.map_or(0, |place| share(batches, side.members.len(), place));
                let time = |batch| opened.after(span.mul_f64(batch as f64 / count as f64));
                (0..count).map(|batch| author.report(time(batch))).collect()
            };
            let reports: Vec<_> = authors.par_iter_mut().map(report).collect::<Result<_>>()?;
            runs = reports.into_iter().flatten().collect();
        }
        records.append(&mut runs);
        for (_, data) in &side.here {
            Log::create(&data.join(OBSERVED_LOG), &records)?;
        }
    }
    Ok(())
}

fn opening(time: Timestamp, snapshots: usize) -> Vec<u8> {
    record::opening(record::Opening { name: time, wall: time }, snapshots)
}

fn close(side: &Side, opened: Timestamp, records: &[Vec<u8>]) -> Result<()> {
    let log = |data: &Path| data.join(OBSERVED_LOG);
    let (first, rest) = (&side.here[0].1, &side.here[1..]);
    Log::create(&log(first), records)?;
    rest.iter().try_for_each(|(_, data)| fs::hard_link(log(first), log(data)))?;
    for (_, data) in &side.here {
        Segments::at(data).close(opened)?;
        fs::remove_file(log(data))?;
    }
    Ok(())
}

impl<'a> Author<'a> {
    fn new(signers: &'a Signers, id: MemberId, keys: usize) -> Self {
        let name = &signers.genesis.members[id.index()].name;
        let keys = (0..keys).map(|key| format!("{name}/past/signal{key}")).collect();
        Self { signers, id, keys, random: ChaCha8Rng::seed_from_u64(id.0.into()), snapshot: None }
    }

    fn report(&mut self, time: Timestamp) -> Result<Vec<u8>> {
        let first = self.random.random_range(0..=self.keys.len() - READINGS_PER_BATCH);
        self.sign(time, first..first + READINGS_PER_BATCH)
    }

    /// Signs one batch that sets these keys, and gives its record.
    fn sign(&mut self, time: Timestamp, keys: std::ops::Range<usize>) -> Result<Vec<u8>> {
        let (signers, author, none) = (self.signers, self.id, Contribution::default());
        let reading = |key: &String| {
            let value = f64::from(self.random.random_range(0..36_000)) / 100.0;
            Update { key: key.clone(), action: Action::Set(Value::Float(value)) }
        };
        let count = Update { key: BATCHES_KEY.into(), action: Action::Add(1) };
        let updates: Vec<_> = self.keys[keys].iter().map(reading).chain([count]).collect();

        let tip = self.snapshot.as_ref().map_or(&none, Snapshot::contribution);
        let name = &signers.genesis.members[author.index()].name;
        let batches = compose((author, name), tip, time, &updates, |_| Vec::new())?.pack();
        let start = vector::stream(&signers.key(author).public(), 1);
        let next = tip.fold(Owner::Checked, start, &batches)?;
        let snapshot = Snapshot::sign(&signers.crypto, signers.key(author), author, start, next);
        let (after, signature) = (snapshot.seal.place.sequence - 1, snapshot.seal.signature);
        let run = Run { author, start, after, count: 1, parent: None, batches, signature };
        Ok(record::run(&Arc::new(run), self.snapshot.insert(snapshot)))
    }
}
