//! One round on its way into the DAG: sums are checked, and then the bodies that they list are read.
//!
//! A check costs about the same for one sum as for forty, so sums wait until the round is complete
//! or has gone quiet. Until then their authors are only *claimed*, which steers waiting and asking
//! and nothing else.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tidewatch_fleet::{
    CheckedSum, Crypto, Evidence, Hash, Height, MemberId, MemberSet, Round, Sum, codec,
};
use tidewatch_order::{Dag, Event, Reading, Signatures, Unfit};

use super::bundle::{Bundle, Draft, PackedItem};
use super::bundle::{Unpacking, parts_bytes};
use super::checking::{self, Verdicts};
use super::timing::Burst;
use crate::agreement::payload::{self, Payload};
use crate::pool::Pool;

/// Held for one neighbour, unchecked or unread: a few of the largest answers.
const BYTES_PER_PEER_MAX: usize = 4 << 20;
/// The same for what was not asked for: a line with full payloads.
const PUSHED_BYTES_PER_PEER_MAX: usize = 192 << 10;
/// Of its answers, in all rounds together but the one that it is answering for.
const BYTES_ELSEWHERE_MAX: usize = 2 << 20;
/// Of either, one part in this many is for sums alone, so that no bodies can keep those out.
const SUMS_ONE_IN: usize = 4;
/// By so many must a neighbour's false drafts outnumber its true ones. A relay does not read what
/// it passes on, so a few may be their authors' doing.
const FALSE_DRAFTS_MIN: i32 = 3;

#[derive(Default)]
pub(super) struct Inbox {
    pub signatures: Signatures,
    /// How many of those sums the archive has been given.
    pub archived: usize,
    /// What the checked totals were made of. They are smaller to send, and very likely hold.
    pub terms: Vec<Sum>,
    pub claimed: MemberSet,
    /// The claims that came unasked.
    pub pushed: MemberSet,
    /// Whom the drafts that have come cite in the round below. They are unchecked too.
    pub cited: MemberSet,
    /// The relays whose sums have come, and which therefore have had much of the round.
    pub relays: MemberSet,
    /// The members of the rows whose sums have come, and of the columns.
    pub reported: [MemberSet; 2],
    /// Those that have been offered as orphans, or found to be none.
    pub offered: MemberSet,
    /// Those that were offered.
    pub orphans: MemberSet,
    /// It peaks at a third of the weight, which neither liars nor a node's own lines amount to.
    pub burst: Burst,
    /// It peaks at a quorum.
    pub tail: Burst,
    unchecked: Vec<Arrival>,
    drafts: BTreeMap<Hash, Vec<Candidate>>,
    /// The bodies that have signers who are not yet in the DAG, with the sums that list them.
    unread: BTreeMap<Hash, Vec<Arc<CheckedSum>>>,
    /// No less than is held for each neighbour, by whether it was asked for.
    bytes: BTreeMap<(MemberId, bool), usize>,
    /// For each neighbour, its drafts that differed from the body once that was read, less the others.
    false_drafts: BTreeMap<MemberId, i32>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Source {
    pub peer: MemberId,
    pub was_asked: bool,
    /// It was asked for branches of a fork.
    pub may_branch: bool,
}

struct Arrival {
    source: Source,
    at: Duration,
    signers: MemberSet,
    sum: Sum,
}

pub(super) struct Candidate {
    pub from: MemberId,
    /// It came in an answer, which an honest neighbour gives only of what it has read.
    pub was_asked: bool,
    pub draft: Draft,
    /// Why it could not be read, and how many events the round below then had.
    obstacle: Option<(Unfit, usize)>,
}

/// What has become known.
#[derive(Default)]
pub(crate) struct Admitted {
    pub sums: Vec<Arc<CheckedSum>>,
    /// The rounds in which a member has been found to fork.
    pub forked: BTreeSet<Height>,
    /// It holds, and came by comparing.
    pub evidence: Vec<Evidence>,
    pub bodies: Vec<Arc<Reading<Payload>>>,
    pub events: Vec<Event<Payload>>,
    /// Each with a neighbour that it came from.
    pub attestations: Vec<(MemberId, CheckedSum)>,
}

impl Inbox {
    pub fn receive(
        &mut self,
        now: Duration,
        (source, is_straggler): (Source, bool),
        bundle: Bundle,
        dag: &Dag<Payload>,
    ) {
        let account = (source.peer, source.was_asked);
        let limit = if source.was_asked { BYTES_PER_PEER_MAX } else { PUSHED_BYTES_PER_PEER_MAX };
        let drafts_limit = limit - limit / SUMS_ONE_IN;
        let sums = bundle.sums.iter().map(Arrival::memory_bytes);
        let more: usize = sums.chain(bundle.drafts.iter().map(Draft::memory_bytes)).sum();
        let counted = self.bytes.get(&account).copied().filter(|it| it + more <= drafts_limit);
        let mut bytes = counted.unwrap_or_else(|| self.bytes_held(account));
        let mut fits = |more: usize, limit: usize| {
            let fits = bytes + more <= limit;
            bytes += if fits { more } else { 0 };
            fits
        };
        for sum in bundle.sums.into_iter().filter(|it| fits(Arrival::memory_bytes(it), limit)) {
            let signers = sum.signers();
            if !source.was_asked {
                self.pushed = self.pushed.union(&signers);
                self.relays.extend((signers.len() > 1).then_some(source.peer));
            }
            self.claim(now, &signers, is_straggler, dag);
            if !self.signatures.news_in(&sum).is_empty() {
                self.unchecked.push(Arrival { source, at: now, signers, sum });
            }
        }
        for draft in bundle.drafts.into_iter().filter(|it| fits(it.memory_bytes(), drafts_limit)) {
            self.add_candidate(source.peer, source.was_asked, draft);
        }
        self.bytes.insert(account, bytes);
    }

    fn bytes_held(&self, account: (MemberId, bool)) -> usize {
        let sums =
            self.unchecked.iter().filter(|it| (it.source.peer, it.source.was_asked) == account);
        let drafts = self.drafts.values().flatten().filter(|it| (it.from, it.was_asked) == account);
        let sums = sums.map(|it| Arrival::memory_bytes(&it.sum));
        sums.chain(drafts.map(|it| it.draft.memory_bytes())).sum()
    }

    pub fn is_echo(&self, peer: MemberId, bundle: &Bundle) -> bool {
        let [sum] = &bundle.sums[..] else { return false };
        self.unchecked.iter().any(|it| it.source.peer == peer && it.sum == *sum)
    }

    pub fn add_draft(&mut self, from: MemberId, draft: Draft) {
        self.add_candidate(from, false, draft);
    }

    fn add_candidate(&mut self, from: MemberId, was_asked: bool, draft: Draft) {
        self.cited = self.cited.union(&draft.body.cites);
        let candidates = self.drafts.entry(draft.hash).or_default();
        candidates.retain(|candidate| candidate.from != from);
        candidates.push(Candidate { from, was_asked, draft, obstacle: None });
    }

    pub fn add_checked(&mut self, sum: CheckedSum, news: &mut Admitted) {
        if self.signatures.news_in(&sum).is_empty() {
            return;
        }
        let sum = Arc::new(sum);
        for (hash, signers) in &sum.parts {
            if !signers.is_subset(self.signatures.signers_of(hash)) {
                self.unread.entry(*hash).or_default().push(sum.clone());
            }
        }
        if !self.signatures.add(sum.clone()).is_empty() {
            news.forked.insert(sum.height);
        }
        news.sums.push(sum);
        self.claimed = self.claimed.union(self.signatures.authors());
    }

    fn claim(
        &mut self,
        now: Duration,
        signers: &MemberSet,
        is_straggler: bool,
        dag: &Dag<Payload>,
    ) {
        if !signers.is_subset(&self.claimed) {
            self.claimed = self.claimed.union(signers);
            self.burst.note_news(now, dag.has_honest_member(&self.claimed), is_straggler);
            self.tail.note_news(now, dag.is_quorum(&self.claimed), is_straggler);
        }
    }

    /// Whether each of `expected` has come, or has missed both sums that could have brought it.
    pub fn is_over(&self, expected: &MemberSet) -> bool {
        let missing = expected.difference(&self.claimed);
        self.reported.iter().all(|reported| missing.is_subset(reported))
    }

    /// Those of `members` from neither of whose lines a sum has come.
    pub fn unreported(&self, members: &MemberSet) -> MemberSet {
        members.difference(&self.reported[0].union(&self.reported[1]))
    }

    /// When the first and the last of the unchecked sums came.
    pub fn unchecked_span(&self) -> Option<(Duration, Duration)> {
        Some((self.unchecked.first()?.at, self.unchecked.last()?.at))
    }

    pub fn has_unchecked_answer(&self) -> bool {
        self.unchecked.iter().any(|arrival| arrival.source.was_asked)
    }

    /// Checks the fewest sums that have all the news. Gives the sources of those that were false,
    /// each with whether the sum was of its own signature alone.
    pub fn check(
        &mut self,
        crypto: &Crypto,
        dag: &Dag<Payload>,
        news: &mut Admitted,
    ) -> Vec<(Source, bool)> {
        let mut culprits = Vec::<(Source, bool)>::new();
        loop {
            let chosen = self.choose(dag.forkers());
            if chosen.is_empty() {
                break;
            }
            let sums: Vec<_> = chosen.iter().map(|arrival| &arrival.sum).collect();
            let Verdicts { totals, false_at } = checking::check(crypto, dag.roster(), &sums);
            totals.into_iter().for_each(|total| self.add_checked(total, news));
            for (at, arrival) in chosen.into_iter().enumerate() {
                match false_at.contains(&at) {
                    true => culprits.push((arrival.source, arrival.is_own())),
                    // Parts that list nobody new take nothing from a signature, and are only padding.
                    false if arrival.sum.parts.len() > arrival.signers.len() => {}
                    false => self.terms.push(arrival.sum),
                }
            }
            self.unchecked
                .retain(|arrival| culprits.iter().all(|it| it.0.peer != arrival.source.peer));
        }
        self.claimed = self.signatures.authors().clone();
        self.drafts.retain(|hash, _| self.unread.contains_key(hash));
        culprits
    }

    /// Drops what a forger has said of others, and the claims that rested on it.
    pub fn discard_relayed_by(&mut self, forger: MemberId) {
        self.discard_drafts_of(forger);
        let before = self.unchecked.len();
        self.unchecked.retain(|it| it.source.peer != forger || it.is_own());
        if self.unchecked.len() < before {
            let checked = self.signatures.authors().clone();
            self.claimed = self.unchecked.iter().fold(checked, |all, it| all.union(&it.signers));
        }
    }

    /// A false draft seems to be waiting for its parents, where a missing one is asked for at once.
    fn discard_drafts_of(&mut self, peer: MemberId) {
        let is_own = |hash: &Hash| {
            let mut unchecked = self.unchecked.iter().filter(|it| it.source.peer == peer);
            self.signatures.signers_of(hash).contains(peer)
                || unchecked.any(|it| it.is_own() && it.sum.parts[0].0 == *hash)
        };
        for (_, candidates) in self.drafts.iter_mut().filter(|(hash, _)| !is_own(hash)) {
            candidates.retain(|candidate| candidate.from != peer);
        }
    }

    /// The neighbours whose drafts have mostly been false. Their other ones are dropped.
    pub fn take_misdrafters(&mut self) -> MemberSet {
        let caught = self.false_drafts.extract_if(.., |_, count| *count >= FALSE_DRAFTS_MIN);
        let caught: MemberSet = caught.map(|(peer, _)| peer).collect();
        caught.iter().for_each(|peer| self.discard_drafts_of(peer));
        caught
    }

    /// Takes out what is worth checking next: a cover of the new authors, or else one sum that
    /// shows a fork. A third branch is of use only if something cites it, and then it is asked for.
    fn choose(&mut self, forkers: &MemberSet) -> Vec<Arrival> {
        let known = self.signatures.authors();
        let convicted = forkers.union(self.signatures.forkers()).intersection(known);
        self.unchecked.retain(|Arrival { source, sum, .. }| {
            let new = self.signatures.news_in(sum);
            !new.is_empty() && (source.may_branch || !new.is_subset(&convicted))
        });
        let offers: Vec<_> =
            self.unchecked.iter().map(|it| (it.signers.clone(), it.cost())).collect();
        let mut chosen = checking::cover(self.claimed.difference(known), &offers);
        if chosen.is_empty() {
            // One from each neighbour, so that a bomb is defused before most of it is checked.
            let mut peers = MemberSet::new();
            chosen.extend(
                (0..offers.len()).filter(|&at| peers.insert(self.unchecked[at].source.peer)),
            );
        }
        chosen.sort_unstable();
        chosen.into_iter().rev().map(|at| self.unchecked.remove(at)).collect()
    }

    /// Moves into the DAG each checked event whose body can be read.
    pub fn admit(
        &mut self,
        round: Round,
        dag: &mut Dag<Payload>,
        pool: &Pool,
        news: &mut Admitted,
    ) {
        self.unread.retain(|hash, sums| {
            let mut candidates = self.drafts.get_mut(hash).into_iter().flatten();
            let signers = self.signatures.signers_of(hash);
            let read = || candidates.find_map(|candidate| candidate.read(signers, dag, pool));
            let Some(reading) = dag.body(round, hash).cloned().or_else(read) else { return true };
            admit_signers(&reading, sums, dag, news);
            for Candidate { from, draft, .. } in self.drafts.remove(hash).into_iter().flatten() {
                let is_true = draft.body.time == reading.time && draft.body.cites == reading.cites;
                *self.false_drafts.entry(from).or_default() += if is_true { -1 } else { 1 };
            }
            false
        });
    }

    /// Moves into the DAG the checked events of a body that has been read elsewhere.
    pub fn admit_read(
        &self,
        reading: &Arc<Reading<Payload>>,
        dag: &mut Dag<Payload>,
        news: &mut Admitted,
    ) {
        admit_signers(reading, self.signatures.sums(), dag, news);
    }

    /// The bodies that were signed and are not in the DAG, with their signers and what is here of each.
    pub fn unread(&self) -> impl Iterator<Item = (&Hash, &MemberSet, &[Candidate])> {
        let candidates = |hash| self.drafts.get(hash).map_or(&[][..], Vec::as_slice);
        self.unread
            .keys()
            .map(move |hash| (hash, self.signatures.signers_of(hash), candidates(hash)))
    }

    /// For a round below the floor, which is kept only to catch a late fork.
    pub fn forget_bodies(&mut self) {
        (self.drafts, self.unread) = Default::default();
    }
}

/// Drops a neighbour's unread answers of other rounds than `height`, if they take too much. Those that
/// are needed will be asked for again.
pub(super) fn limit_answers(rounds: &mut BTreeMap<Height, Inbox>, peer: MemberId, height: Height) {
    let account = (peer, true);
    let others = rounds
        .iter_mut()
        .filter(|(it, inbox)| **it != height && inbox.bytes.contains_key(&account));
    let mut others = Vec::from_iter(others.map(|(_, inbox)| inbox));
    if others.iter().map(|inbox| inbox.bytes[&account]).sum::<usize>() <= BYTES_ELSEWHERE_MAX {
        return;
    }
    let is_over =
        others.iter().map(|it| it.bytes_held(account)).sum::<usize>() > BYTES_ELSEWHERE_MAX;
    for inbox in &mut others {
        if is_over {
            let is_kept = |it: &Candidate| (it.from, it.was_asked) != account;
            inbox.drafts.values_mut().for_each(|candidates| candidates.retain(is_kept));
            inbox.drafts.retain(|_, candidates| !candidates.is_empty());
        }
        inbox.bytes.insert(account, inbox.bytes_held(account));
    }
}

fn admit_signers(
    reading: &Arc<Reading<Payload>>,
    sums: &[Arc<CheckedSum>],
    dag: &mut Dag<Payload>,
    news: &mut Admitted,
) {
    let (roster, round) = (dag.roster().clone(), reading.height.round);
    let (was_held, before) = (dag.body(round, &reading.hash()).is_some(), news.events.len());
    let is_light = codec::encoded_len(&reading.payload) <= payload::LIGHT_BYTES_MAX;
    let may_carry = |author| is_light || payload::fits(&roster, round, author, &reading.payload);
    news.events.extend(sums.iter().flat_map(|sum| dag.admit(reading, sum, may_carry)));
    if !was_held && news.events.len() > before {
        news.bodies.push(reading.clone());
    }
}

impl Arrival {
    fn memory_bytes(sum: &Sum) -> usize {
        size_of::<Arrival>() + parts_bytes(&sum.parts)
    }

    fn is_own(&self) -> bool {
        self.sum.parts.len() == 1 && self.signers.iter().eq([self.source.peer])
    }

    /// A line with one odd body costs no more than the rest, since that body must be checked anyway.
    fn cost(&self) -> usize {
        if self.source.was_asked { self.sum.parts.len() + 1 } else { 1 }
    }
}

impl Candidate {
    pub fn obstacle(&self) -> Option<&Unfit> {
        self.obstacle.as_ref().map(|(unfit, _)| unfit)
    }

    /// Whether it mentions no proposal, which might not be here.
    pub fn is_whole(&self) -> bool {
        self.draft.body.payload.iter().all(|item| matches!(item, PackedItem::Whole(_)))
    }

    pub fn cites_fork(&self) -> bool {
        use Unfit::*;
        matches!(self.obstacle(), Some(Misread | NeedsVariants(_) | NeedsBranches(_)))
    }

    fn read(
        &mut self,
        signers: &MemberSet,
        dag: &Dag<Payload>,
        pool: &Pool,
    ) -> Option<Arc<Reading<Payload>>> {
        let round = self.draft.body.height.round;
        let below = round.checked_sub(1).map_or(0, |below| dag.len(below));
        if self.obstacle.as_ref().is_some_and(|&(_, tried_on)| tried_on == below) {
            return None;
        }
        let bytes_max = LazyCell::new(|| payload::bytes_max_of_any(dag.roster(), round, signers));
        let may_be_valid = |bytes| bytes <= payload::LIGHT_BYTES_MAX || bytes <= *bytes_max;
        let read = match self.draft.unpack(pool, may_be_valid) {
            Ok(body) => dag.read(body, &self.draft.hint, self.draft.hash),
            Err(Unpacking::TooLong) => Err(Unfit::Malformed),
            Err(Unpacking::Lacking) => return None,
        };
        read.map_err(|unfit| self.obstacle = Some((unfit, below))).ok()
    }
}

#[cfg(test)]
mod tests {
    use tidewatch_fleet::{Purpose, Timestamp, trial};
    use tidewatch_order::{Body, Hint};

    use super::*;

    const PUSHED: Source = Source { peer: MemberId(0), was_asked: false, may_branch: false };

    /// Nobody can read it, and it takes 68 kB to hold.
    fn padded_event(crypto: &Crypto, author: u16) -> Bundle {
        let (height, hash) = (Height::default(), Hash::of("test", &author));
        let key = trial::member_key(author.into());
        let sum = crypto.sign_sum(&key, MemberId(author), Purpose::Event, height, hash);
        let cites: MemberSet = (0..2000).map(MemberId).collect();
        let named = cites.iter().map(|parent| (parent, Hash::ZERO)).collect();
        let body = Body { height, time: Timestamp(0), cites, payload: Vec::new() };
        let hint = Hint { named, ..Hint::default() };
        Bundle::single(sum.into_inner(), Draft { hash, body, hint })
    }

    #[test]
    fn unread_drafts_count_against_their_sender_for_as_long_as_they_are_held_and_keep_out_no_sum() {
        let (crypto, mut inbox) = (Crypto::simulated(Hash::ZERO), Inbox::default());
        let dag = Dag::new(trial::genesis(&[1; 20]).roster().into(), 0);
        for author in 0..20 {
            inbox.receive(Duration::ZERO, (PUSHED, false), padded_event(&crypto, author), &dag);
            inbox.check(&crypto, &dag, &mut Admitted::default());
        }
        assert_eq!(inbox.signatures.authors().len(), 20);
        assert!(inbox.bytes_held((PUSHED.peer, false)) <= PUSHED_BYTES_PER_PEER_MAX);
    }

    #[test]
    fn a_neighbours_answers_are_limited_over_all_rounds() {
        let (crypto, mut rounds) = (Crypto::simulated(Hash::ZERO), BTreeMap::new());
        let dag = Dag::new(trial::genesis(&[1; 20]).roster().into(), 0);
        let asked = (Source { was_asked: true, ..PUSHED }, false);
        for height in (0..30).map(|round| dag.at(round)) {
            for author in 0..20 {
                limit_answers(&mut rounds, PUSHED.peer, height);
                let inbox: &mut Inbox = rounds.entry(height).or_default();
                inbox.receive(Duration::ZERO, asked, padded_event(&crypto, author), &dag);
            }
        }
        let held: usize = rounds.values().map(|it| it.bytes_held((PUSHED.peer, true))).sum();
        assert!((1 << 20..BYTES_ELSEWHERE_MAX + BYTES_PER_PEER_MAX).contains(&held), "{held}");
    }
}
