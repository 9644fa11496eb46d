//! One epoch's DAG, from its floor up.
//!
//! An event is fit if a voter signed it and it cites a quorum of the round below, all held here.
//! The floor round is the exception: its events are needed only for their hashes and payloads, so
//! they are taken on their signature alone. A fork is kept like any other event, because honest
//! members may have cited either branch.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, OnceLock};

use serde::Serialize;
use tidewatch_fleet::{
    CheckedSum, Hash, Height, MemberId, MemberSet, Purpose, Roster, Round, Timestamp, Weight,
};

use crate::event::print;
use crate::layer::Layer;
use crate::weights::{WeightTable, median};
use crate::{Body, Event, Hint, Print, Reading, parents_digest};

/// Each guess costs a digest. This many cover three forkers with no hint at all.
const GUESSES_MAX: usize = 8;
/// A member is new for a round for each known forker, since many take longer to tell everyone of.
const NEWCOMER_ROUNDS_MAX: usize = 6;
/// Kept under the floor for a peer that began from an older checkpoint. On a bad link that peer is
/// some 50 rounds behind by the time it has the ledger.
pub const SERVED_ROUNDS: Round = 72;
/// With fewer, a reader can guess which branches are meant, and nobody need wait.
pub const MANY_FORKS: usize = 3;

#[derive(Clone)]
pub struct Dag<P> {
    roster: Arc<Roster>,
    weights: WeightTable,
    voters: MemberSet,
    floor: Round,
    /// The round of the first layer. Those below the floor are kept only for peers that lag.
    oldest: Round,
    layers: VecDeque<Layer<P>>,
    forkers: MemberSet,
    /// The frontier when they became many.
    many_forkers_at: Option<Round>,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Unfit {
    #[error("the body is for another epoch, or below the floor")]
    OutOfReach,
    #[error("the body does not cite a quorum of voters")]
    Malformed,
    #[error("some parents are not here yet")]
    NeedsParents,
    #[error("some parents are branches of forks that are not here yet")]
    NeedsVariants(Vec<(MemberId, Hash)>),
    #[error("some parents' prints match no branch that is here")]
    NeedsBranches(MemberSet),
    #[error("no reading has the hash that was signed: it is false, or needs a fuller hint")]
    Misread,
}

impl<P: Serialize + Clone> Dag<P> {
    pub fn new(roster: Arc<Roster>, floor: Round) -> Dag<P> {
        Dag {
            weights: WeightTable::of(&roster),
            voters: roster.voters(),
            roster,
            floor,
            oldest: floor,
            layers: VecDeque::new(),
            forkers: MemberSet::new(),
            many_forkers_at: None,
        }
    }

    /// Breaks the rule, so that a model check can show that it would notice.
    #[cfg(feature = "flaws")]
    pub fn weaken_quorum(&mut self) {
        self.weights.quorum -= 1;
    }

    /// Finds the parents that give `body` this hash.
    pub fn read(&self, body: Body<P>, hint: &Hint, hash: Hash) -> Result<Arc<Reading<P>>, Unfit> {
        let Height { epoch, round } = body.height;
        if epoch != self.roster.epoch || round < self.floor {
            return Err(Unfit::OutOfReach);
        }
        if (round == 0) != body.cites.is_empty() || !body.cites.is_subset(&self.voters) {
            return Err(Unfit::Malformed);
        }
        let fits = |(digest, _): &(Hash, _)| body.hash(*digest) == hash;
        let found = if round == self.floor {
            let digest = if round == 0 { Some(no_parents()) } else { hint.digest };
            digest.map(|digest| (digest, Vec::new())).filter(fits)
        } else {
            let below = self.layer(round - 1).filter(|below| body.cites.is_subset(&below.authors));
            let below = below.ok_or(Unfit::NeedsParents)?;
            if !self.weights.is_quorum(&body.cites) {
                return Err(Unfit::Malformed);
            }
            let choices = choices(below, (hash, &body.cites), hint)?.into_iter();
            choices.map(|variants| (below.digest(&body.cites, &variants), variants)).find(fits)
        };
        let (digest, variants) = found.ok_or(Unfit::Misread)?;
        Ok(Arc::new(Reading { body, digest, hash, variants, time_below: OnceLock::new() }))
    }

    /// The body of an event in `round` that cites what [`Dag::citable`] gives. The caller must never
    /// sign two for one round, and must save the event before it admits it here or sends it.
    pub fn compose(&self, round: Round, time: Timestamp, payload: P) -> Reading<P> {
        let body = Body { height: self.at(round), time, cites: self.citable(round), payload };
        let below = round.checked_sub(1).and_then(|below| self.layer(below));
        let digest = below.map_or_else(no_parents, |below| below.digest(&body.cites, &[]));
        let (hash, time_below) = (body.hash(digest), OnceLock::new());
        Reading { hash, body, digest, variants: Vec::new(), time_below }
    }

    /// Takes in an event for each voter that `sum` lists under a body read here, and gives the new
    /// ones. `may_carry` is the caller's rule for payloads, and must be the same on every node.
    pub fn admit(
        &mut self,
        reading: &Arc<Reading<P>>,
        sum: &CheckedSum,
        may_carry: impl Fn(MemberId) -> bool,
    ) -> Vec<Event<P>> {
        let height = reading.height;
        if (sum.purpose, sum.height) != (Purpose::Event, height) || height < self.at(self.floor) {
            return Vec::new();
        }
        let depth = (height.round - self.oldest) as usize;
        if depth == self.layers.len() {
            self.layers.push_back(Layer::new(self.roster.members.len()));
        }
        let (layer, mut new) = (&mut self.layers[depth], Vec::new());
        let parts = &sum.parts[sum.parts.partition_point(|(hash, _)| *hash < reading.hash)..];
        let parts = parts.iter().take_while(|(hash, _)| *hash == reading.hash);
        for author in parts.flat_map(|(_, signers)| signers.iter()) {
            let weight = self.roster.weight(author);
            if weight > 0 && may_carry(author) && layer.find(author, reading.hash).is_none() {
                if layer.authors.contains(author) {
                    self.forkers.insert(author);
                }
                new.push(Event { author, reading: reading.clone() });
                layer.push(Event { author, reading: reading.clone() }, weight);
            }
        }
        new
    }
}

impl<P> Dag<P> {
    pub fn roster(&self) -> &Arc<Roster> {
        &self.roster
    }

    pub fn voters(&self) -> &MemberSet {
        &self.voters
    }

    pub fn at(&self, round: Round) -> Height {
        Height { epoch: self.roster.epoch, round }
    }

    pub fn floor(&self) -> Round {
        self.floor
    }

    /// The lowest round that can still be served to a peer.
    pub fn oldest(&self) -> Round {
        self.oldest
    }

    /// The lowest round that has no quorum yet. No event can be signed above it.
    pub fn frontier(&self) -> Round {
        let top = self.layers.iter().rposition(|layer| layer.weight >= self.weights.quorum);
        self.oldest + top.map_or(0, |depth| depth as Round + 1)
    }

    /// The latest round whose stragglers have had time to come. It shows who is signing.
    pub fn last_whole_round(&self) -> Round {
        self.frontier().saturating_sub(2)
    }

    pub fn authors(&self, round: Round) -> &MemberSet {
        static NOBODY: MemberSet = MemberSet::new();
        self.layer(round).map_or(&NOBODY, |layer| &layer.authors)
    }

    /// Those whom `me` should wait for in a round: all who were in time for it the round before,
    /// but forkers.
    pub fn expected(&self, round: Round, me: MemberId) -> MemberSet {
        let Some(before) = round.checked_sub(1).and_then(|below| self.layer(below)) else {
            return self.voters.difference(&self.forkers);
        };
        let cited = self.slot(round, me).next().map(|own| &own.cites);
        cited.unwrap_or(&before.authors).difference(&self.forkers)
    }

    pub fn is_quorum(&self, members: &MemberSet) -> bool {
        self.weights.is_quorum(members)
    }

    /// Whether they weigh more than liars can.
    pub fn has_honest_member(&self, members: &MemberSet) -> bool {
        self.weights.weigh(members) >= self.weights.honest_minimum
    }

    pub fn weight(&self, round: Round) -> Weight {
        self.layer(round).map_or(0, |layer| layer.weight)
    }

    pub fn slot(&self, round: Round, author: MemberId) -> impl Iterator<Item = &Event<P>> {
        let layer = self.layer(round).into_iter();
        layer.flat_map(move |layer| layer.slot(author).map(|index| &layer.events[index]))
    }

    pub fn body(&self, round: Round, hash: &Hash) -> Option<&Arc<Reading<P>>> {
        self.layer(round)?.bodies.get(hash)
    }

    pub fn bodies(&self, round: Round) -> impl Iterator<Item = &Arc<Reading<P>>> {
        self.layer(round).into_iter().flat_map(|layer| layer.bodies.values())
    }

    /// From the floor up, parents before children.
    pub fn events(&self) -> impl Iterator<Item = &Event<P>> {
        let layers = self.layers.iter().skip((self.floor - self.oldest) as usize);
        layers.flat_map(|layer| &layer.events)
    }

    /// When a round was made, going by the events of it that are here.
    pub fn time_of(&self, round: Round) -> Option<Timestamp> {
        self.median_time(self.layer(round)?.events.iter())
    }

    /// The clocks in the last round that has a quorum: their median, and the latest that over a third
    /// of the weight had reached. So some honest clock of every quorum there is no later than the second.
    pub fn last_clocks(&self) -> Option<(Timestamp, Timestamp)> {
        let round = self.frontier().checked_sub(1).filter(|&it| it >= self.oldest)?;
        let one_each = self.authors(round).iter().filter_map(|it| self.slot(round, it).next());
        let mut events = Vec::from_iter(one_each);
        events.sort_unstable_by_key(|event| event.time);
        let mut above = 0;
        let upper = events.iter().rfind(|event| {
            above += self.roster.weight(event.author);
            above >= self.roster.honest_minimum()
        })?;
        Some((self.median_time(events.iter().copied())?, upper.time))
    }

    /// The weighted median of an event's parents' clocks. The event must be above the floor.
    pub(crate) fn time_below(&self, round: Round, index: usize) -> Timestamp {
        let layers = self.layer(round).zip(self.layer(round - 1));
        let (layer, below) = layers.expect("an event above the floor has parents");
        let event = &layer.events[index];
        *event.time_below.get_or_init(|| {
            let parent = |author| &below.events[below.cited(author, &event.variants)];
            self.median_time(event.cites.iter().map(parent)).expect("it cites a quorum")
        })
    }

    fn median_time<'a>(&'a self, events: impl Iterator<Item = &'a Event<P>>) -> Option<Timestamp> {
        median(events.map(|event| (event.time, self.roster.weight(event.author))).collect())
    }

    /// The authors of the events that cite a slot.
    pub fn citing(&self, round: Round, author: MemberId) -> MemberSet {
        let above = self.layer(round + 1).into_iter().flat_map(|layer| &layer.events);
        above.filter(|event| event.cites.contains(author)).map(|event| event.author).collect()
    }

    /// The latest of the `dates` that a quorum of `round` each have in their event or among its
    /// ancestors from round `lowest` up. If no event can be older than its date, then no quorum of
    /// that round had signed by then, since two quorums have an event in common.
    pub fn quorum_signed_after<T: Ord + Copy>(
        &self,
        (lowest, round): (Round, Round),
        dates: impl Fn(&Event<P>) -> Option<T>,
    ) -> Option<T> {
        // Of the round below: each event's date, and whose first events have each date.
        let (mut dated, mut firsts) = (Vec::new(), BTreeMap::<T, MemberSet>::new());
        for round in lowest.max(self.floor)..=round {
            let layer = self.layer(round)?;
            let date = |event: &Event<P>| {
                let forked: MemberSet = event.variants.iter().map(|&(author, _)| author).collect();
                let cites = event.cites.difference(&forked);
                let first = firsts.iter().rev().find(|(_, authors)| authors.overlap(&cites) > 0);
                let variants = event.variants.iter().filter_map(|it| *dated.get(it.1)?);
                variants.chain(first.map(|(&date, _)| date)).chain(dates(event)).max()
            };
            dated = layer.events.iter().map(date).collect();
            firsts.clear();
            for author in layer.authors.iter() {
                if let Some(date) = dated[layer.cited(author, &[])] {
                    firsts.entry(date).or_default().insert(author);
                }
            }
        }
        let mut later = MemberSet::new();
        firsts.into_iter().rev().find_map(|(date, authors)| {
            later = later.union(&authors);
            self.is_quorum(&later).then_some(date)
        })
    }

    /// How many events a round has, each branch of a fork counted.
    pub fn len(&self, round: Round) -> usize {
        self.layer(round).map_or(0, |layer| layer.events.len())
    }

    /// Records that a member is proven to fork, even if no fork of it is held here.
    pub fn distrust(&mut self, forker: MemberId) {
        self.forkers.insert(forker);
        if self.forkers.len() >= MANY_FORKS {
            self.many_forkers_at = self.many_forkers_at.or(Some(self.frontier()));
        }
    }

    pub fn forkers(&self) -> &MemberSet {
        &self.forkers
    }

    /// Whether the other members have lately made a quorum by themselves, or have yet to try: while
    /// the forkers' votes counted, others may have been resting.
    pub fn can_spare_forkers(&self) -> bool {
        let whole = self.last_whole_round();
        let sufficed = |round| self.is_quorum(&self.authors(round).difference(&self.forkers));
        (whole.saturating_sub(2)..=whole).any(sufficed)
            || self.many_forkers_at.is_some_and(|round| whole < round)
    }

    /// Once there are forkers, those who were not in each of the last rounds, as far down as the rest
    /// are a quorum. Few relays have had a newcomer's events, so a fork of its own takes rounds to show.
    pub fn newcomers(&self, round: Round) -> MemberSet {
        let others = self.voters.difference(&self.forkers);
        let mut steady = others.clone();
        for below in (0..round).rev().take(self.forkers.len().min(NEWCOMER_ROUNDS_MAX)) {
            match steady.intersection(self.authors(below)) {
                fewer if self.is_quorum(&fewer) => steady = fewer,
                _ => break,
            }
        }
        others.difference(&steady)
    }

    /// Whether the round below the frontier has its quorum only with forkers or newcomers, and need not.
    pub fn awaits_sound_quorum(&self) -> bool {
        let Some(below) = self.frontier().checked_sub(1).filter(|_| !self.forkers.is_empty())
        else {
            return false;
        };
        let doubted = self.forkers.union(&self.newcomers(below));
        !self.is_quorum(&self.authors(below).difference(&doubted)) && self.can_spare_forkers()
    }

    /// Whom a new event in `round` cites: everyone held, but newcomers and then forkers only to
    /// complete a quorum, since each branch that is cited is one that the whole fleet must fetch.
    pub fn citable(&self, round: Round) -> MemberSet {
        let Some(below) = round.checked_sub(1) else { return MemberSet::new() };
        let (authors, newcomers) = (self.authors(below), self.newcomers(below));
        let mut cites = authors.difference(&self.forkers).difference(&newcomers);
        for doubted in [&newcomers, &self.forkers] {
            for author in authors.intersection(doubted).iter() {
                if !self.weights.is_quorum(&cites) {
                    cites.insert(author);
                }
            }
        }
        cites
    }

    /// A hint that carries the parents' digest, and names the parents by the authors in `name`.
    pub fn hint(&self, reading: &Reading<P>, name: &MemberSet) -> Hint {
        // A body that was read in the floor round may cite events that were never here.
        let below = reading.height.round.checked_sub(1).and_then(|below| self.layer(below));
        let named = below.map(|below| {
            let hash_of = |author| below.events[below.cited(author, &reading.variants)].hash();
            let authors = reading.cites.intersection(name).intersection(&below.authors);
            authors.iter().map(|author| (author, hash_of(author))).collect()
        });
        Hint { named: named.unwrap_or_default(), prints: Vec::new(), digest: Some(reading.digest) }
    }

    /// A hint that has a print of every parent in place of names.
    pub fn printed_hint(&self, reading: &Reading<P>) -> Hint {
        let Hint { named, digest, .. } = self.hint(reading, &reading.cites);
        let prints = named.into_iter().map(|(_, parent)| print(reading.hash, parent)).collect();
        Hint { named: Vec::new(), prints, digest }
    }

    /// Raises the floor to what [`floor_below`](crate::floor_below) gives for a head taken here.
    /// The rounds from the former floor up, and [`SERVED_ROUNDS`] at least, can still be read, but
    /// no longer grow.
    pub fn prune(&mut self, floor: Round) {
        if floor > self.floor {
            let oldest = floor.saturating_sub(SERVED_ROUNDS).clamp(self.oldest, self.floor);
            self.layers.drain(..(oldest - self.oldest) as usize);
            (self.oldest, self.floor) = (oldest, floor);
        }
    }

    pub(crate) fn weights(&self) -> &WeightTable {
        &self.weights
    }

    pub(crate) fn layer(&self, round: Round) -> Option<&Layer<P>> {
        self.layers.get(usize::try_from(round.checked_sub(self.oldest)?).ok()?)
    }
}

fn no_parents() -> Hash {
    parents_digest(&MemberSet::new(), std::iter::empty())
}

fn printed<P>(
    below: &Layer<P>,
    (child, cites): (Hash, &MemberSet),
    prints: &[Print],
) -> Result<Vec<(MemberId, usize)>, Unfit> {
    let (mut variants, mut missing) = (Vec::new(), MemberSet::new());
    for (author, &wanted) in cites.iter().zip(prints) {
        match below.slot(author).find(|&index| print(child, below.events[index].hash()) == wanted) {
            None => _ = missing.insert(author),
            Some(index) if index == below.cited(author, &[]) => {}
            Some(index) => variants.push((author, index)),
        }
    }
    if missing.is_empty() { Ok(variants) } else { Err(Unfit::NeedsBranches(missing)) }
}

/// The variants that a child may mean: those that its hint names, and a guess for other forks.
fn choices<P>(
    below: &Layer<P>,
    (child, cites): (Hash, &MemberSet),
    hint: &Hint,
) -> Result<Vec<Vec<(MemberId, usize)>>, Unfit> {
    let ascending = hint.named.is_sorted_by(|earlier, later| earlier.0 < later.0);
    if !ascending || hint.named.iter().any(|&(author, _)| !cites.contains(author)) {
        return Err(Unfit::Malformed);
    }
    let (mut named, mut missing) = (Vec::new(), Vec::new());
    for &(author, hash) in &hint.named {
        match below.find(author, hash) {
            None => missing.push((author, hash)),
            Some(index) if index == below.cited(author, &[]) => {}
            Some(index) => named.push((author, index)),
        }
    }
    if !missing.is_empty() {
        return Err(Unfit::NeedsVariants(missing));
    }
    if hint.prints.len() == cites.len() {
        return printed(below, (child, cites), &hint.prints).map(|variants| vec![variants]);
    }
    let mut choices = vec![named];
    let unnamed = |forker: &MemberId| {
        cites.contains(*forker) && hint.named.binary_search_by_key(forker, |it| it.0).is_err()
    };
    for forker in below.forked().filter(unnamed) {
        let with = |index| {
            choices.iter().map(move |choice| [choice.as_slice(), &[(forker, index)]].concat())
        };
        let guesses: Vec<_> =
            below.slot(forker).skip(1).flat_map(with).take(GUESSES_MAX - choices.len()).collect();
        choices.extend(guesses);
    }
    Ok(choices)
}
