//! This node as an author.
//!
//! A batch is folded into the tip at once, so the next one is judged against it. All the batches
//! that gather during one flush share the next, and its one signature. Until that flush is done
//! nobody is told of them: not the client, not a reader here, not a neighbour.

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;

use tidewatch_fleet::{Hash, MemberId, Notary, Purpose, SecretKey, Signature, StartId, Timestamp};

use super::Receipt;
use super::store::Store;
use crate::record;
use crate::state::batch::Batch;
use crate::state::contribution::Contribution;
use crate::state::dictionary::Owner;
use crate::state::edition::Edition;
use crate::state::lineage::Place;
use crate::state::run::Run;
use crate::update::{self, Update, WriteError};

/// Batches waiting for a flush to begin. Past this, clients are asked to come back.
const OPEN_BYTES_MAX: usize = 1 << 20;

/// A signed edition of ours. One that joins two branches is reached by no run.
pub type Commit = (Arc<Edition>, Option<Arc<Run>>);

#[derive(Debug)]
pub struct Pen {
    notary: Notary,
    key: SecretKey,
    start: StartId,
    tip: Contribution,
    /// The signed edition that the tip grew from, and the unsigned batches since.
    base: Option<Place>,
    open: Option<Run>,
    logged: Vec<Commit>,
    saving: Vec<Commit>,
}

impl Pen {
    pub fn new(notary: Notary, key: SecretKey, start: StartId) -> Pen {
        let (tip, logged, saving) = (Contribution::default(), Vec::new(), Vec::new());
        Pen { notary, key, start, tip, base: None, open: None, logged, saving }
    }

    pub fn write(
        &mut self,
        (me, name): (MemberId, &str),
        time: Timestamp,
        updates: &[Update],
        store: &mut Store,
    ) -> Result<Receipt, WriteError> {
        if self.open.as_ref().is_some_and(|open| open.batches.len() > OPEN_BYTES_MAX) {
            return Err(WriteError::Overloaded);
        }
        self.take_back(me, store);
        let others = |key: &str| store.cells_of_others(me, key);
        let batch = update::compose((me, name), &self.tip, time, updates, others)?.pack();
        let after = self.tip.lineage.reached(self.start);
        self.tip = self.tip.fold(Owner::Checked, self.start, &batch)?;
        let open = self.open.get_or_insert_with(|| Run {
            author: me,
            start: self.start,
            after,
            count: 0,
            parent: self.base.filter(|base| base.start != self.start),
            batches: Vec::new(),
            signature: Signature([0; 64]),
        });
        open.count += 1;
        open.batches.extend(batch);
        Ok(Receipt(after + 1))
    }

    pub fn has_unsaved(&self) -> bool {
        self.open.is_some() || !self.logged.is_empty()
    }

    /// Signs and logs the open batches.
    pub fn commit(&mut self, store: &mut Store) {
        let Some(run) = self.open.take() else { return };
        let edition = self.sign(run.author);
        let run = Arc::new(Run { signature: edition.seal.signature, ..run });
        store.log(record::run(&run, &edition));
        self.logged.push((edition, Some(run)));
    }

    /// Commits for a flush that is about to begin, and gives the last edition that it covers.
    pub fn save(&mut self, store: &mut Store) -> Option<&Arc<Edition>> {
        self.commit(store);
        self.saving = mem::take(&mut self.logged);
        self.saving.last().map(|(edition, _)| edition)
    }

    pub fn flushed(&mut self) -> Vec<Commit> {
        mem::take(&mut self.saving)
    }

    pub fn sign_history(&self, digest: Hash) -> Signature {
        self.notary.sign(&self.key, Purpose::History, digest)
    }

    /// Brings into the tip whatever this member wrote in other starts, be it from the log or from
    /// the fleet. That waits for a write, so that two nodes with one key fall quiet in the end.
    fn take_back(&mut self, me: MemberId, store: &mut Store) {
        for branch in store.holding(me).branches().to_vec() {
            if self.tip.lineage.covers_all(branch.lineage()) {
                continue;
            }
            self.commit(store);
            if branch.lineage().covers_all(&self.tip.lineage) {
                (self.tip, self.base) = (branch.contribution.clone(), Some(branch.seal.place));
                continue;
            }
            let step = Batch { elapsed: 0, steps: Vec::new() }.pack();
            let joined = self.tip.join(Owner::Checked, &branch.contribution);
            // Branches too large to be one stay apart, and readers go on joining them.
            if let Ok(joined) = joined.and_then(|it| it.fold(Owner::Checked, self.start, &step)) {
                self.tip = joined;
                let edition = self.sign(me);
                store.log(record::edition(&edition, &BTreeMap::new()));
                self.logged.push((edition, None));
            }
        }
    }

    fn sign(&mut self, me: MemberId) -> Arc<Edition> {
        let edition = Edition::sign(&self.notary, &self.key, me, self.start, self.tip.clone());
        self.base = Some(edition.seal.place);
        Arc::new(edition)
    }
}
