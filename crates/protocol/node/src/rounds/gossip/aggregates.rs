//! The round blocks of one round on their way into the view: aggregates are read, then checked,
//! then taken.
//!
//! A check costs about the same for one aggregate as for forty, so aggregates wait until something
//! needs them. Until then their authors are only *claimed*, which steers waiting and asking and
//! nothing else.

use std::cell::{OnceCell, RefCell};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tidewatch_fleet::{
    Aggregate, CheckedAggregate, Crypto, Hash, MemberId, MemberSet, NOBODY, Roster, Round, codec,
};
use tidewatch_order::{LISTERS_KEPT, Leave, Parents, RoundBlock, Signatures, Unfit, View, totals};

use super::Admitted;
use super::checking::{self, Batch, Verdicts};
use super::timing::{Burst, Timing};
use crate::Payload;
use crate::rounds::message::{Place, RoundBlocks};

/// An aggregate's signature and framing take about as many bytes as this many of its parts.
const AGGREGATE_COST: usize = 2;
/// So many bodies add as much to a check as its pairings cost.
pub(super) const BODIES_PER_CHECK: usize = 24;
/// A check also adds every signer's key, and so many of those cost as much as a body.
const KEYS_PER_BODY: usize = 40;
/// A line or two in each direction of the largest grid, for each check of a round.
const TERMS_MAX: usize = 256;
/// An answer that was a total is kept too. Passed on as it came, it does not grow at each hop.
const TERM_MULTIPLICITY_MAX: usize = 5;
/// Of those who are heard: the first three, and those who list if they fail.
const LISTERS_IN_TURN: usize = 6;
/// Of one round: for its lists, for the whole round, and for a light peer or two.
const TOTALS_KEPT: usize = 4;

/// A total that is ready to be sent.
pub(super) struct Proof {
    pub aggregate: CheckedAggregate,
    pub bytes: usize,
}

/// The places of some checked aggregates, and what those add up to.
type KeptTotals = (Vec<usize>, Arc<[Proof]>);

/// One of the aggregates that a checked total was added up from. It need not hold by itself.
pub(super) struct Term {
    pub aggregate: Aggregate,
    pub signers: MemberSet,
    pub bytes: usize,
    /// The message that passes the term on, once a neighbour has been sent it.
    pub encoded: OnceCell<Option<Vec<u8>>>,
}

#[derive(Default)]
pub(super) struct Aggregates {
    pub signatures: Signatures,
    /// How many of those aggregates the archive has been given.
    pub archived: usize,
    pub claimed: MemberSet,
    /// It peaks at a third of the weight, which neither liars nor a node's own lines amount to.
    pub burst: Burst,
    pub checked_at: Duration,
    /// How many checks the round has had.
    pub checks: u32,
    pub unread: Vec<Unread>,
    pub untaken: BTreeMap<Hash, Untaken>,
    /// A total with lines on trust has failed, so no more of those are taken.
    pub is_spoilt: bool,
    pub terms: Vec<Term>,
    /// The signers and the length of each of the checked aggregates, once a want has needed them.
    offers: RefCell<Vec<(MemberSet, usize)>>,
    /// How many voters the round has, once an aggregate has come.
    voters: usize,
    unchecked: Vec<Arrival>,
    /// Those whose only news is of `loners`. They are not claimed.
    aside: Vec<Arrival>,
    loners: MemberSet,
    /// Those that checked aggregates list.
    bodies: BTreeMap<Hash, RoundBlock>,
    /// What the first of them to cite each place meant by it.
    cited: BTreeMap<Place, Hash>,
    /// What neighbours were last sent, newest first. Many neighbours ask for the same totals.
    totals: RefCell<VecDeque<KeptTotals>>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Source {
    pub peer: MemberId,
    pub way: Way,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Way {
    /// It is the peer's own round block.
    Own,
    /// The peer has checked it, if it is honest.
    Vouched,
    /// The same, and it answers a want for a round that has stalled short of a quorum.
    Sought,
    /// The peer has added it up, and not checked it.
    OnTrust,
    /// It came with a list.
    Attached,
}

/// An aggregate that leaves out hashes which are not known here.
pub(super) struct Unread {
    pub source: Source,
    pub at: Duration,
    pub round_blocks: RoundBlocks,
    /// None if all are known, and one is of another variant than the sender's.
    pub lacks: Vec<Place>,
}

/// A body with signers who are not in the view.
#[derive(Default)]
pub(super) struct Untaken {
    pub unfit: Option<Unfit>,
    /// The neighbours that it came from.
    pub holders: MemberSet,
    aggregates: Vec<Arc<CheckedAggregate>>,
}

/// The aggregates of a round that are being checked.
pub(super) struct Chosen(Vec<Arrival>);

impl Chosen {
    pub fn batch<'a>(&'a self, roster: &'a Roster) -> Batch<'a> {
        // Each line may have a forger in it, and to find out which would take dozens of checks.
        let suspects =
            (0..self.0.len()).filter(|&at| self.0[at].source.way == Way::OnTrust).collect();
        Batch { suspects, ..Batch::of(roster, self.0.iter().map(|arrival| &arrival.aggregate)) }
    }
}

struct Arrival {
    source: Source,
    at: Duration,
    signers: MemberSet,
    aggregate: Aggregate,
    /// How many bodies the aggregate lists, whether or not they came with it.
    body_count: usize,
    bodies: Arc<[(Hash, RoundBlock)]>,
}

impl Aggregates {
    pub fn receive(
        &mut self,
        (now, source): (Duration, Source),
        aggregate: Aggregate,
        bodies: Arc<[(Hash, RoundBlock)]>,
        view: &View<Payload>,
    ) {
        if self.is_spoilt && source.way == Way::OnTrust {
            return;
        }
        let signers = aggregate.signers();
        self.voters = view.voters().span();
        self.claim(now, &signers.difference(&self.loners), view);
        let body_count = aggregate.parts.chunk_by(|a, b| a.0 == b.0).count();
        self.queue(Arrival { source, at: now, signers, aggregate, body_count, bodies });
    }

    fn queue(&mut self, arrival: Arrival) {
        match self.signatures.news_in(&arrival.aggregate) {
            news if news.is_empty() => {}
            news if news.is_subset(&self.loners) => self.aside.push(arrival),
            _ => self.unchecked.push(arrival),
        }
    }

    /// From now on no aggregate is checked for the sake of these [loners](super::loners) alone.
    pub fn set_aside(&mut self, loners: MemberSet) {
        // A second round block is a fork, and does not wait.
        self.loners = loners.difference(self.signatures.authors());
        let mut all = std::mem::take(&mut self.unchecked);
        all.append(&mut self.aside);
        all.into_iter().for_each(|arrival| self.queue(arrival));
        self.count_claims();
    }

    /// When no more round blocks are likely to come by themselves. A quorum with no loners in it is
    /// worth a longer wait, since a list that names none is of use to everyone at once.
    pub fn quiet_at(&self, timing: Timing) -> Option<Duration> {
        let silence = if self.loners.is_empty() { timing.quiet() } else { timing.stretch() };
        self.burst.ends_at(silence, timing)
    }

    pub fn loners(&self) -> &MemberSet {
        &self.loners
    }

    pub fn aside_since(&self) -> Option<Duration> {
        self.aside.iter().map(|arrival| arrival.at).min()
    }

    /// The loners whose round blocks the view would take, if they were checked.
    pub fn fit_aside(&self, view: &View<Payload>) -> MemberSet {
        let mut fit = MemberSet::new();
        for Arrival { aggregate, bodies, .. } in &self.aside {
            let is_held =
                |list| view.list(aggregate.height.round.saturating_sub(2), list).is_some();
            let fitting =
                bodies.iter().filter(|(_, round_block)| round_block.list.is_none_or(is_held));
            let fitting = BTreeSet::from_iter(fitting.map(|(hash, _)| hash));
            fit.extend(
                aggregate
                    .parts
                    .iter()
                    .filter(|it| fitting.contains(&it.0))
                    .flat_map(|it| it.1.iter()),
            );
        }
        fit.intersection(&self.loners)
    }

    fn count_claims(&mut self) {
        let mut all = MemberSet::new();
        self.unchecked.iter().for_each(|it| all.insert_all(&it.signers));
        self.claimed = all.difference(&self.loners).union(self.signatures.authors());
    }

    pub fn claim(&mut self, now: Duration, signers: &MemberSet, view: &View<Payload>) {
        if !signers.is_subset(&self.claimed) {
            self.claimed = self.claimed.union(signers);
            self.burst.note_news(now, has_honest_member(&self.claimed, view));
        }
    }

    pub fn add_checked(&mut self, aggregate: CheckedAggregate, news: &mut Admitted) {
        if self.signatures.news_in(&aggregate).is_empty() {
            return;
        }
        let aggregate = Arc::new(aggregate);
        for (hash, signers) in &aggregate.parts {
            if !signers.is_subset(self.signatures.signers_of(hash)) {
                self.untaken.entry(*hash).or_default().aggregates.push(aggregate.clone());
            }
        }
        if !self.signatures.add(aggregate.clone()).is_empty() {
            news.forked.insert(aggregate.height);
        }
        news.aggregates.push(aggregate);
        self.claimed = self.claimed.union(self.signatures.authors());
    }

    /// Keeps those that a checked aggregate is waiting for, and says whether any is new.
    pub fn add_bodies(&mut self, from: MemberId, bodies: &[(Hash, RoundBlock)]) -> bool {
        let before = self.bodies.len();
        for (hash, round_block) in bodies {
            let Some(untaken) = self.untaken.get_mut(hash) else { continue };
            untaken.holders.insert(from);
            if self.bodies.insert(*hash, round_block.clone()).is_none() {
                Place::cited_by(round_block)
                    .for_each(|(place, it)| _ = self.cited.entry(place).or_insert(it));
            }
        }
        self.bodies.len() > before
    }

    pub fn body(&self, hash: &Hash) -> Option<&RoundBlock> {
        self.bodies.get(hash)
    }

    pub fn cited_in(&self, place: Place) -> Option<Hash> {
        self.cited.get(&place).copied()
    }

    /// Those whose checked round blocks are in the view, or wait only for a list that is likely to
    /// come.
    pub fn fitting(&self, view: &View<Payload>) -> MemberSet {
        let due = OnceCell::new();
        let is_likely = |it: &Untaken| match it.unfit {
            Some(Unfit::NeedsList(round, list)) => {
                due.get_or_init(|| in_turn(view, round)).contains(list.author)
            }
            ref unfit => unfit.is_some(),
        };
        let unlikely = self.untaken.iter().filter(|(_, untaken)| !is_likely(untaken));
        let unlikely = unlikely.map(|(hash, _)| self.signatures.signers_of(hash));
        unlikely.fold(self.signatures.authors().clone(), |all, signers| all.difference(signers))
    }

    /// About how many bodies the next check would have.
    pub fn bodies_to_check(&self) -> usize {
        let bodies = self.unchecked.iter().map(|it| it.body_count);
        bodies.fold(self.signatures.parts().size_hint().0, usize::max).min(self.claimed.len())
    }

    /// About how many plain checks the next would cost.
    pub fn dearness(&self) -> u32 {
        // Some of them are nearly always needed.
        1 + (self.bodies_to_check() / bodies_max(self.voters)) as u32
            + u32::from(!self.loners.is_empty())
    }

    /// Whether it has more bodies than weather explains. Each check then holds up the node, so there must be few.
    pub fn is_dear(&self) -> bool {
        self.dearness() > 1
    }

    pub fn unchecked_since(&self) -> Option<Duration> {
        self.unchecked.iter().map(|arrival| arrival.at).min()
    }

    /// Takes the verdicts on what was [chosen](Aggregates::choose), and gives the sources of the
    /// false aggregates.
    pub fn judge(
        &mut self,
        Chosen(chosen): Chosen,
        Verdicts { totals, false_at }: Verdicts,
        news: &mut Admitted,
    ) -> Vec<Source> {
        let culprits = Vec::from_iter(false_at.into_iter().map(|at| chosen[at].source));
        self.is_spoilt |= culprits.iter().any(|it| it.way == Way::OnTrust);
        self.checks += 1;
        totals.into_iter().for_each(|total| self.add_checked(total, news));
        if culprits.is_empty() && chosen.len() > 1 {
            news.terms.extend(chosen.iter().map(|arrival| arrival.aggregate.clone()));
            // A relay answers for an aggregate that lists nobody else, even on trust. And a total
            // that counts members many times is too long to be worth passing on as a term.
            let is_fit = |it: &&Arrival| {
                let mut layers = it.aggregate.parts.chunk_by(|one, other| one.0 == other.0);
                it.signers.len() > 1 && layers.all(|it| it.len() <= TERM_MULTIPLICITY_MAX)
            };
            let lines = chosen.iter().filter(is_fit);
            let lines = lines.map(|it| Term {
                aggregate: it.aggregate.clone(),
                signers: it.signers.clone(),
                bytes: codec::encoded_len(&it.aggregate),
                encoded: OnceCell::new(),
            });
            self.terms.extend(lines.take(TERMS_MAX.saturating_sub(self.terms.len())));
        }
        chosen.iter().for_each(|it| _ = self.add_bodies(it.source.peer, &it.bodies));
        if self.is_spoilt {
            self.unchecked.extend(chosen);
            self.unchecked.retain(|arrival| arrival.source.way != Way::OnTrust);
        }
        self.unchecked.retain(|arrival| !culprits.contains(&arrival.source));
        if !self.loners.is_empty() {
            self.set_aside(self.loners.clone());
        }
        culprits
    }

    /// The forkers of whom this round already has a signature, whether or not the view has taken it.
    pub fn convicted(&self, forkers: &MemberSet) -> MemberSet {
        forkers.union(self.signatures.forkers()).intersection(self.signatures.authors())
    }

    /// Takes out what is worth checking next: a cover of the new authors, or else aggregates that
    /// show forks. A forker's third branch is news only if a list has `named` it.
    pub fn choose(&mut self, forkers: &MemberSet, named: &[&Parents]) -> Option<Chosen> {
        let known = self.signatures.authors();
        let convicted = self.convicted(forkers);
        let is_named = |(hash, signers): &(Hash, MemberSet)| {
            let new = signers.difference(self.signatures.signers_of(hash));
            named.iter().any(|parents| new.overlap(named_under(parents, hash)) > 0)
        };
        self.unchecked.retain(|Arrival { aggregate, source, .. }| {
            let news = self.signatures.news_in(aggregate);
            // The quorum that others have gone on from may need another branch than the one that is here.
            let may_be_needed = source.way == Way::Sought && !news.is_empty();
            may_be_needed || !news.is_subset(&convicted) || aggregate.parts.iter().any(is_named)
        });
        let offers = Vec::from_iter(
            self.unchecked
                .iter()
                .map(|it| (it.signers.clone(), BODIES_PER_CHECK / 4 + it.aggregate.parts.len())),
        );
        let mut chosen = checking::cover(self.claimed.difference(known), &offers);
        if chosen.is_empty() {
            // One from each neighbour, so that a bomb is defused before most of it is checked.
            let mut peers = MemberSet::new();
            chosen.extend(
                (0..offers.len()).filter(|&at| peers.insert(self.unchecked[at].source.peer)),
            );
        }
        if chosen.is_empty() {
            self.claimed = known.clone();
            return None;
        }
        chosen.sort_unstable();
        Some(Chosen(chosen.into_iter().rev().map(|at| self.unchecked.remove(at)).collect()))
    }

    /// Offers the view every round block that it has not taken, and says whether it took any.
    pub fn offer(&mut self, view: &mut View<Payload>, leave: Leave, news: &mut Admitted) -> bool {
        let (everyone, mut has_taken) = (view.voters().clone(), false);
        for hash in Vec::from_iter(self.untaken.keys().copied()) {
            has_taken |= self.offer_body((&hash, &everyone), view, leave, news);
        }
        has_taken
    }

    pub fn offer_body(
        &mut self,
        (hash, members): (&Hash, &MemberSet),
        view: &mut View<Payload>,
        leave: Leave,
        news: &mut Admitted,
    ) -> bool {
        let Some((untaken, round_block)) = self.untaken.get_mut(hash).zip(self.bodies.get(hash))
        else {
            return false;
        };
        let held = view
            .round_blocks(round_block.height.round)
            .find(|it| it.0 == *hash)
            .map(|it| it.2.clone());
        let mut taken = MemberSet::new();
        untaken.unfit = Some(Unfit::Crowded);
        for aggregate in &untaken.aggregates {
            match view.take_round_blocks_of(members, round_block, aggregate, leave) {
                Ok(new) => taken = taken.union(&new),
                Err(Unfit::Crowded) => {}
                Err(unfit) => {
                    untaken.unfit = Some(unfit);
                    break;
                }
            }
        }
        if held.is_none() && !taken.is_empty() {
            news.round_blocks.push(round_block.clone());
        }
        let signers = self.signatures.signers_of(hash).intersection(view.voters());
        let is_hopeless = matches!(untaken.unfit, Some(Unfit::Malformed | Unfit::OutOfReach));
        if is_hopeless || signers.is_subset(&held.unwrap_or_default().union(&taken)) {
            self.untaken.remove(hash);
        }
        !taken.is_empty()
    }

    /// For a new view, which has none of them.
    pub fn offer_again(&mut self) {
        for aggregate in self.signatures.aggregates() {
            for (hash, _) in &aggregate.parts {
                self.untaken.entry(*hash).or_default().aggregates.push(aggregate.clone());
            }
        }
    }

    /// As few aggregates as forks allow, which list those of `round_blocks` that are here.
    pub fn proofs(&self, round_blocks: &Parents, crypto: &Crypto) -> Arc<[Proof]> {
        let (chosen, mut kept) = (self.cover(round_blocks), self.totals.borrow_mut());
        if let Some((_, proofs)) = kept.iter().find(|it| it.0 == chosen) {
            return proofs.clone();
        }
        let aggregates =
            Vec::from_iter(chosen.iter().map(|&at| &*self.signatures.aggregates()[at]));
        let proof = |aggregate| Proof { bytes: codec::encoded_len(&aggregate), aggregate };
        let proofs = Arc::from_iter(totals(crypto, &aggregates).into_iter().map(proof));
        kept.truncate(TOTALS_KEPT - 1);
        kept.push_front((chosen, proofs.clone()));
        proofs
    }

    /// The places of a few checked aggregates that list those of `round_blocks` that are here, in
    /// order.
    fn cover(&self, round_blocks: &Parents) -> Vec<usize> {
        let mut left = BTreeMap::from_iter(round_blocks.0.iter().cloned());
        let (aggregates, mut places) = (self.signatures.aggregates(), Vec::new());
        // A pass proves one round block of each author, so only forks take a second.
        while !left.is_empty() {
            let offer = |aggregate: &Arc<CheckedAggregate>| {
                let mut proven = MemberSet::new();
                for (hash, signers) in &aggregate.parts {
                    left.get(hash).inspect(|it| proven.insert_all(&it.intersection(signers)));
                }
                (proven, AGGREGATE_COST + aggregate.parts.len())
            };
            let mut authors = MemberSet::new();
            left.values().for_each(|it| authors.insert_all(it));
            let chosen = checking::cover(authors, &Vec::from_iter(aggregates.iter().map(offer)));
            if chosen.is_empty() {
                break;
            }
            for (hash, signers) in chosen.iter().flat_map(|&at| &aggregates[at].parts) {
                left.entry(*hash).and_modify(|left| *left = left.difference(signers));
            }
            left.retain(|_, it| !it.is_empty());
            places.extend(chosen);
        }
        places.sort_unstable();
        places
    }

    /// Drops what only quickens the answers about a live round.
    pub fn retire(&mut self) {
        (self.terms, self.totals, self.offers) = Default::default();
    }

    /// The signers and the length of each checked aggregate.
    pub fn offers(&self) -> Vec<(MemberSet, usize)> {
        let mut offers = self.offers.borrow_mut();
        let new = &self.signatures.aggregates()[offers.len()..];
        offers.extend(new.iter().map(|it| (it.signers(), codec::encoded_len(it))));
        offers.clone()
    }

    /// Roughly what it takes to hold all that a neighbour has sent and is unchecked.
    pub fn bytes_from(&self, peer: MemberId) -> usize {
        let unread = self.unread.iter().filter(|it| it.source.peer == peer);
        let unchecked =
            self.unchecked.iter().chain(&self.aside).filter(|it| it.source.peer == peer);
        let unread = unread.map(|it| size_of::<Unread>() + it.round_blocks.memory_bytes());
        unread.chain(unchecked.map(|it| memory_bytes(&it.aggregate, &it.bodies))).sum()
    }

    /// Drops what is unchecked from such sources, and the claims that rested on it.
    pub fn discard(&mut self, is_dropped: impl Fn(Source) -> bool) {
        self.unread.retain(|it| !is_dropped(it.source));
        self.unchecked.retain(|it| !is_dropped(it.source));
        self.aside.retain(|it| !is_dropped(it.source));
        self.count_claims();
    }

    /// For a round that no view will take more of. It can still be served, and show a late fork.
    pub fn close(&mut self) {
        (self.unread, self.untaken, self.cited) = Default::default();
        self.retire();
    }

    pub fn forget_bodies(&mut self) {
        self.bodies = BTreeMap::new();
        self.retire();
    }
}

/// So many bodies double the cost of a check.
fn bodies_max(voters: usize) -> usize {
    BODIES_PER_CHECK.max(voters / KEYS_PER_BODY)
}

pub(super) fn memory_bytes(aggregate: &Aggregate, bodies: &[(Hash, RoundBlock)]) -> usize {
    let payload_blocks: usize =
        bodies.iter().map(|(_, round_block)| size_of_val(&*round_block.payload_blocks)).sum();
    size_of::<Arrival>() + parts_bytes(&aggregate.parts) + size_of_val(bodies) + payload_blocks
}

/// Roughly what it takes to hold who signed which body. One high id is four bytes on the wire, and 512 here.
pub(crate) fn parts_bytes(parts: &[(Hash, MemberSet)]) -> usize {
    size_of_val(parts) + parts.iter().map(|(_, signers)| signers.span() / 8).sum::<usize>()
}

/// Those who may well be due to list a round, and have no list of it here yet.
pub(super) fn in_turn(view: &View<Payload>, round: Round) -> MemberSet {
    let heard = view.authors(round).union(view.authors(round + 1));
    // If hardly any are heard, to find them would take a ranking of the whole roster.
    let first = view.listers(round).take(if heard.is_empty() { 0 } else { LISTERS_KEPT });
    let first = first.filter(|&it| heard.contains(it)).take(LISTERS_IN_TURN);
    first.filter(|&due| view.lists(round).all(|it| it.author != due)).collect()
}

/// Whether it cites more unknown events than a forker or two could explain. Each costs a whole hash
/// in every message that has the body, where a known one costs a byte.
pub(super) fn is_fanciful(
    round_block: &RoundBlock,
    is_known: impl Fn(Place, Hash) -> bool,
) -> bool {
    Place::cited_by(round_block).filter(|&(place, hash)| !is_known(place, hash)).count() > 2
}

/// Whether the others are short of a quorum.
pub(super) fn has_honest_member(members: &MemberSet, view: &View<Payload>) -> bool {
    !view.is_quorum(&view.voters().difference(members))
}

pub(super) fn named_under<'a>(parents: &'a Parents, body: &Hash) -> &'a MemberSet {
    parents.0.binary_search_by_key(body, |it| it.0).map_or(&NOBODY, |at| &parents.0[at].1)
}
