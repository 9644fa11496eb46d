//! Skipping an absence: fetching the latest certified ledger instead of the events that led to it.
//!
//! The certificate commits to the hashes of the ledger's pieces, so each piece is checked alone and
//! may come from any neighbour. Pieces that this node's own ledger has are not fetched. A large
//! ledger's list of pieces is too long for a message, and is fetched first, in the same way.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tidewatch_fleet::{Crypto, Hash, Height};
use tidewatch_ledger::{Certificate, Entry, Ledger, Listing, PIECE_BYTES};
use tidewatch_mesh::fetch::{Receipt, Verdict};

use super::message::ENTRY_BYTES;
use super::replay::Replay;
use super::{Context, Trust, Want};
use crate::agreement::checkpoints::Certified;
use crate::archive::{Packed, Span};
use crate::neighbours::is_worth_a_jump;

/// A neighbour's certificate usually forms here too within this long, from the same events.
const PATIENCE: Duration = Duration::from_secs(4);
/// Entries that are only late, or whose holders are quiet for a moment, still round block the
/// pieces: a thin link has few neighbours, and all may be late at once. But a liar is late for
/// ever.
const ENTRIES_PATIENCE: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(super) struct LedgerDownload {
    /// Our certified height, and since when a neighbour has claimed a higher one.
    lagging: Option<(Height, Duration)>,
    goal: Option<Goal>,
    /// By hash. They are kept from one goal to the next, since much of one ledger is in the next.
    pieces: BTreeMap<Hash, Vec<u8>>,
    /// That of an earlier goal. A thin link can't afford to fetch its entries twice.
    replayed: Option<Replay>,
    is_lean: bool,
    /// The entries that the replay needs next, and since when.
    awaited: (Option<Want>, Duration),
}

struct Goal {
    certificate: Certificate,
    /// Of the pages, if there are any, and of the pieces, once those are known.
    hashes: Vec<Hash>,
    pages: usize,
    /// No piece is asked for until this is over.
    replay: Option<Replay>,
    entries: Vec<Entry>,
    /// Some piece has been asked of every neighbour in vain, so a later ledger is welcome.
    is_stuck: bool,
}

/// A ledger that has come whole and matches its certificate.
pub(crate) struct Fetched {
    pub certified: Certified,
    /// Those that followed where the fetch began: all that led to it, or the first few, or none.
    pub entries: Vec<Entry>,
}

impl LedgerDownload {
    /// `None` if it is stuck, or a liar could keep a node from voting by offering an old ledger.
    pub fn progress(&self) -> Option<(usize, usize)> {
        let hashes = &self.goal.as_ref().filter(|goal| !goal.is_stuck)?.hashes;
        Some((hashes.iter().filter(|hash| self.pieces.contains_key(hash)).count(), hashes.len()))
    }

    /// Takes a verified certificate, and the hashes that it lists.
    pub fn begin(&mut self, certificate: Certificate, hashes: Vec<Hash>, ours: &Ledger) {
        let pages = if certificate.checkpoint.lists_pages(&hashes) { hashes.len() } else { 0 };
        let (replay, entries) = (None, Vec::new());
        self.goal = Some(Goal { certificate, hashes, pages, replay, entries, is_stuck: false });
        self.plan(ours);
    }

    /// Chooses between entries and pieces, if the goal's pages have all come.
    fn plan(&mut self, ours: &Ledger) {
        let Some(Goal { certificate, hashes, pages, replay, .. }) = &mut self.goal else { return };
        let pages = hashes[..*pages].iter().map(|hash| self.pieces.get(hash));
        let Some(pages) = pages.collect::<Option<Vec<_>>>() else { return };
        hashes.extend(pages.into_iter().flat_map(|page| Listing::read_page(page)));
        let listed = BTreeSet::from_iter(&*hashes);
        self.pieces.extend(ours.pieces());
        self.pieces.retain(|hash, _| listed.contains(hash));
        let lacking_bytes = hashes.len().saturating_sub(self.pieces.len()) * PIECE_BYTES.start();
        let entries = certificate.checkpoint.position.saturating_sub(ours.position());
        // A large ledger can change faster than its pieces come, and would be chased for ever.
        let entries_pay = lacking_bytes > entries as usize * ENTRY_BYTES;
        let goal = certificate.checkpoint;
        let begin = || Replay::begin(ours, goal).filter(|_| self.is_lean || entries_pay);
        *replay = self.replayed.take().and_then(|it| it.resume(ours, goal)).or_else(begin);
    }

    pub fn take_piece(&mut self, height: Height, index: usize, bytes: Vec<u8>) -> Verdict {
        let goal = self.goal.as_ref().filter(|goal| goal.height() == height);
        match goal.and_then(|goal| goal.hashes.get(index)) {
            Some(&hash) if hash == Hash::of_bytes(&bytes) => {
                self.pieces.insert(hash, bytes);
                Verdict::Good
            }
            Some(_) => Verdict::False,
            None => Verdict::Lacking,
        }
    }

    /// Gives the answers that could now be checked.
    pub fn take_stretch(
        &mut self,
        crypto: &Crypto,
        span: Span,
        receipt: Receipt<Want>,
        packed: &Packed,
    ) -> Vec<(Receipt<Want>, Verdict)> {
        match self.goal.as_mut().and_then(|goal| goal.replay.as_mut()) {
            Some(replay) => replay.take(crypto, span, receipt, packed),
            None => vec![(receipt, Verdict::Lacking)],
        }
    }

    pub fn take_finished(&mut self) -> Option<Fetched> {
        let is_whole = |it: &mut Goal| {
            it.is_listed() && it.hashes.iter().all(|hash| self.pieces.contains_key(hash))
        };
        let Goal { certificate, hashes, pages, entries, .. } = self.goal.take_if(is_whole)?;
        let pieces = std::mem::take(&mut self.pieces);
        self.replayed = None;
        let bytes: Vec<u8> =
            hashes[pages..].iter().flat_map(|hash| &pieces[hash]).copied().collect();
        let ledger = certificate.checkpoint.read(&bytes)?;
        Some(Fetched { certified: Certified { certificate, ledger: Arc::new(ledger) }, entries })
    }

    pub fn wants(
        &mut self,
        now: Duration,
        context: &Context,
        trust: &Trust,
        exhausted: &[Want],
        may_yet_come: impl Fn(Want) -> bool,
    ) -> Vec<Want> {
        self.is_lean = context.is_lean;
        let head = context.agreement.head();
        if self.goal.take_if(|goal| goal.height() <= head).is_some() {
            self.replayed = None;
        } else if let Some(closed) = self.goal.take_if(|goal| !trust.can_check(goal.height())) {
            self.replayed = closed.replay.or(self.replayed.take());
        }
        if self.goal.as_ref().is_some_and(|goal| !goal.is_listed()) {
            self.plan(&context.agreement.ledger);
        }
        let Some(goal) = &mut self.goal else {
            return self.certificate_wanted(now, context).into_iter().collect();
        };
        let next = goal.replay.as_ref().and_then(|replay| replay.wants().next());
        // Time in which there is nobody to ask says nothing against the entries.
        if next != self.awaited.0 || context.neighbours.is_empty() {
            self.awaited = (next, now);
        }
        let is_patient = now < self.awaited.1 + ENTRIES_PATIENCE;
        let has_failed = |want| exhausted.contains(&want) && !(is_patient && may_yet_come(want));
        let is_over = |replay: &mut Replay| next.is_none() || replay.wants().any(has_failed);
        if let Some(replay) = goal.replay.take_if(is_over)
            && let Some((guess, entries)) = replay.guess(&context.agreement.crypto)
        {
            let listed = BTreeSet::from_iter(&goal.hashes);
            self.pieces.extend(guess.pieces().into_iter().filter(|it| listed.contains(&it.0)));
            (goal.entries, self.replayed) = (entries, Some(replay));
        }
        if let Some(replay) = &goal.replay {
            return replay.wants().collect();
        }
        let height = goal.height();
        let lacking =
            goal.hashes.iter().enumerate().filter(|(_, it)| !self.pieces.contains_key(it));
        let mut wants: Vec<_> = lacking.map(|(index, _)| Want::Piece { height, index }).collect();
        goal.is_stuck |= exhausted.iter().any(|want| wants.contains(want));
        wants.extend(goal.is_stuck.then_some(Want::Certificate { above: height }));
        wants
    }

    fn certificate_wanted(&mut self, now: Duration, context: &Context) -> Option<Want> {
        let ours = context.agreement.certified_height();
        let lagging = self.lagging.filter(|&(height, _)| height == ours).unwrap_or((ours, now));
        self.lagging = (!context.certified(|theirs| theirs > ours).is_empty()).then_some(lagging);
        self.lagging.map(|_| Want::Certificate { above: ours })
    }

    /// Whether a neighbour that has certified a later height than ours is to be asked for it yet.
    pub fn is_worth_asking(&self, now: Duration, theirs: Height, head: Height) -> bool {
        is_worth_a_jump(theirs, head)
            || self.lagging.is_some_and(|(_, since)| now >= since + PATIENCE)
    }
}

impl Goal {
    fn is_listed(&self) -> bool {
        self.hashes.len() > self.pages
    }

    fn height(&self) -> Height {
        self.certificate.checkpoint.height
    }
}
