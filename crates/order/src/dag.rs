//! One epoch's DAG, from its floor up.
//!
//! An event is fit if a voter signed it and it cites a quorum of the round below, all held here.
//! The floor round is the exception: its events are needed only for their hashes and cargo, so
//! they are taken on their signature alone. A fork is kept like any other event, because honest
//! members may have cited either branch; it also yields a proof.

use std::collections::VecDeque;
use std::sync::Arc;

use serde::Serialize;
use tidewatch_fleet::{
    Equivocation, Hash, Height, MemberId, MemberSet, Notary, PublicKey, Purpose, Roster, Round,
    SecretKey, Signature, Statement, Timestamp, Weight,
};

use crate::layer::{Layer, Vertex};
use crate::scale::Scale;
use crate::{Event, Hint, Reading, Unverified, parents_digest};

/// Each reading costs a signature check. This many cover two forkers with no hint at all.
const READINGS_MAX: usize = 4;

#[derive(Clone)]
pub struct Dag<C> {
    roster: Arc<Roster>,
    scale: Scale,
    floor: Round,
    /// The round of the first layer. Those below the floor are kept only for peers that lag.
    oldest: Round,
    layers: VecDeque<Layer<C>>,
    forkers: MemberSet,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Unfit {
    #[error("the event is for another epoch, or below the floor")]
    OutOfReach,
    #[error("the event's author is no voter, or it does not cite a quorum of voters")]
    Malformed,
    #[error("the event is in the floor round and came without its parents' digest")]
    NeedsDigest,
    #[error("some parents are not here yet")]
    NeedsParents,
    #[error("some parents are branches of forks that are not here yet")]
    NeedsVariants(Vec<(MemberId, Hash)>),
}

#[derive(Debug)]
pub enum Admitted<C> {
    New(Arc<Event<C>>),
    /// New, and not the first in its slot.
    Fork(Arc<Event<C>>, Box<Equivocation>),
    Known,
    /// The signature fails: a forgery, or not the reading that the author meant.
    Misread,
}

impl<C: Serialize + Clone> Dag<C> {
    pub fn new(roster: Arc<Roster>, floor: Round) -> Dag<C> {
        Dag {
            scale: Scale::of(&roster),
            roster,
            floor,
            oldest: floor,
            layers: VecDeque::new(),
            forkers: MemberSet::new(),
        }
    }

    /// Breaks the rule, so that a model check can show that it would notice.
    #[cfg(feature = "flaws")]
    pub fn weaken_quorum(&mut self) {
        self.scale.quorum -= 1;
    }

    /// The ways that this event's citations can be read here, likeliest first.
    pub fn read<'a>(
        &self,
        event: &'a Unverified<C>,
        hint: &Hint,
    ) -> Result<Vec<Reading<'a, C>>, Unfit> {
        let Height { epoch, round } = event.height;
        if epoch != self.roster.epoch || round < self.floor {
            return Err(Unfit::OutOfReach);
        }
        if self.roster.weight(event.author) == 0 || (round == 0) != event.cites.is_empty() {
            return Err(Unfit::Malformed);
        }
        if round == self.floor {
            let digest = if round == 0 { Some(no_parents()) } else { hint.digest };
            return Ok(vec![Reading {
                event,
                digest: digest.ok_or(Unfit::NeedsDigest)?,
                variants: Vec::new(),
            }]);
        }
        let below = self.layer(round - 1).filter(|below| event.cites.is_subset(&below.authors));
        let below = below.ok_or(Unfit::NeedsParents)?;
        if !self.scale.is_quorum(&event.cites) {
            return Err(Unfit::Malformed);
        }
        let reading = |variants: Vec<_>| Reading {
            event,
            digest: below.digest(&event.cites, &variants),
            variants,
        };
        Ok(choices(below, &event.cites, hint)?.into_iter().map(reading).collect())
    }

    /// Checks the signatures in one batch, and takes in each event whose reading was right.
    pub fn admit(&mut self, notary: &Notary, readings: Vec<Reading<C>>) -> Vec<Admitted<C>> {
        let statement = |reading: &Reading<C>| {
            reading.event.claim(reading.digest).statement(self.key_of(reading))
        };
        let statements: Vec<_> = readings.iter().map(statement).collect();
        let verdicts = notary.verify_each(&statements).into_iter().zip(statements);
        let insert = |(reading, (holds, statement)): (_, (bool, Statement))| match holds {
            true => self.insert(reading, statement.digest),
            false => Admitted::Misread,
        };
        readings.into_iter().zip(verdicts).map(insert).collect()
    }

    /// Takes back an event that this node verified and saved earlier, with its [`Dag::hint`].
    pub fn restore(&mut self, event: &Unverified<C>, hint: &Hint) -> Result<Admitted<C>, Unfit> {
        let reading =
            self.read(event, hint)?.into_iter().find(|reading| Some(reading.digest) == hint.digest);
        let Some(reading) = reading else { return Ok(Admitted::Misread) };
        let hash = event.claim(reading.digest).claim.digest();
        Ok(self.insert(reading, hash))
    }

    fn insert(
        &mut self,
        Reading { event, digest, variants }: Reading<C>,
        hash: Hash,
    ) -> Admitted<C> {
        let (key, depth) = (
            self.roster.members[event.author.index()].key,
            (event.height.round - self.oldest) as usize,
        );
        if depth == self.layers.len() {
            self.layers.push_back(Layer::new(self.roster.members.len()));
        }
        let layer = &mut self.layers[depth];
        if layer.find(event.author, hash).is_some() {
            return Admitted::Known;
        }
        let rival =
            layer.slot(event.author).next().map(|index| layer.vertices[index].event.claim());
        let event = Arc::new(Event::new(event.clone(), digest, hash));
        layer.push(Vertex { event: event.clone(), variants }, self.roster.weight(event.author));
        let Some(first) = rival else { return Admitted::New(event) };
        self.forkers.insert(event.author);
        let proof = Equivocation { key, first, second: event.claim() };
        Admitted::Fork(event, Box::new(proof))
    }

    fn key_of(&self, reading: &Reading<C>) -> PublicKey {
        self.roster.members[reading.event.author.index()].key
    }

    /// Signs an event for `round` on what [`Dag::citable`] gives. The caller must never do so
    /// twice for one round, and must save the event before it restores it here or sends it.
    pub fn sign(
        &self,
        notary: &Notary,
        (author, key): (MemberId, &SecretKey),
        round: Round,
        time: Timestamp,
        cargo: C,
    ) -> (Unverified<C>, Hint) {
        let cites = self.citable(round);
        let hash_of = |author| {
            self.slot(round - 1, author).next().expect("only held events are citable").hash()
        };
        let below = round.checked_sub(1).and_then(|below| self.layer(below));
        let digest = below.map_or_else(no_parents, |below| below.digest(&cites, &[]));
        let named = cites
            .intersection(&self.forkers)
            .iter()
            .map(|forker| (forker, hash_of(forker)))
            .collect();
        let height = self.at(round);
        let mut event =
            Unverified { height, author, time, cites, cargo, signature: Signature([0; 64]) };
        event.signature = notary.sign(key, Purpose::Event, event.claim(digest).claim.digest());
        (event, Hint { named, digest: Some(digest) })
    }
}

impl<C> Dag<C> {
    pub fn roster(&self) -> &Arc<Roster> {
        &self.roster
    }

    pub fn at(&self, round: Round) -> Height {
        Height { epoch: self.roster.epoch, round }
    }

    pub fn floor(&self) -> Round {
        self.floor
    }

    /// The lowest round that has no quorum yet. No event can be signed above it.
    pub fn frontier(&self) -> Round {
        let top = self.layers.iter().rposition(|layer| layer.weight >= self.scale.quorum);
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

    pub fn weight(&self, round: Round) -> Weight {
        self.layer(round).map_or(0, |layer| layer.weight)
    }

    pub fn slot(&self, round: Round, author: MemberId) -> impl Iterator<Item = &Arc<Event<C>>> {
        self.layer(round)
            .into_iter()
            .flat_map(move |layer| layer.slot(author).map(|index| &layer.vertices[index].event))
    }

    /// From the floor up, parents before children.
    pub fn events(&self) -> impl Iterator<Item = &Arc<Event<C>>> {
        let layers = self.layers.iter().skip((self.floor - self.oldest) as usize);
        layers.flat_map(|layer| &layer.vertices).map(|vertex| &vertex.event)
    }

    /// When a round was made, going by the events of it that are here.
    pub fn time_of(&self, round: Round) -> Option<Timestamp> {
        self.median_time(self.layer(round)?.vertices.iter().map(|vertex| &vertex.event))
    }

    /// The weighted median of an event's parents' clocks. The event must be above the floor.
    pub(crate) fn time_below(&self, round: Round, index: usize) -> Timestamp {
        let layers = self.layer(round).zip(self.layer(round - 1));
        let time = layers.and_then(|(layer, below)| {
            let Vertex { event, variants } = &layer.vertices[index];
            let parent = |author| &below.vertices[below.cited(author, variants)].event;
            self.median_time(event.cites.iter().map(parent))
        });
        time.expect("an event above the floor has parents")
    }

    /// Liars weigh under half of any quorum, so they can't reach its middle from either end.
    fn median_time<'a>(
        &'a self,
        events: impl Iterator<Item = &'a Arc<Event<C>>>,
    ) -> Option<Timestamp> {
        let mut clocks: Vec<_> =
            events.map(|event| (event.time, self.roster.weight(event.author))).collect();
        clocks.sort_unstable_by_key(|&(time, _)| time);
        let (total, mut below) = (clocks.iter().map(|(_, weight)| weight).sum::<Weight>(), 0);
        let middle = clocks.into_iter().find(|(_, weight)| {
            below += weight;
            below * 2 > total
        });
        middle.map(|(time, _)| time)
    }

    /// The authors of the events that cite a slot.
    pub fn citing(&self, round: Round, author: MemberId) -> MemberSet {
        let above = self.layer(round + 1).into_iter().flat_map(|layer| &layer.vertices);
        above.filter(|it| it.event.cites.contains(author)).map(|it| it.event.author).collect()
    }

    /// How many events of a round share their slot with an earlier one.
    pub fn branches(&self, round: Round) -> usize {
        self.layer(round).map_or(0, |layer| layer.vertices.len() - layer.authors.len())
    }

    /// Records that a member is proven to fork, even if no fork of it is held here.
    pub fn distrust(&mut self, forker: MemberId) {
        self.forkers.insert(forker);
    }

    pub fn forkers(&self) -> &MemberSet {
        &self.forkers
    }

    /// Whom a new event in `round` cites: everyone held, but forkers only to complete a quorum,
    /// since each branch that is cited is one that the whole fleet must fetch.
    pub fn citable(&self, round: Round) -> MemberSet {
        let Some(below) = round.checked_sub(1) else { return MemberSet::new() };
        let mut cites = self.authors(below).difference(&self.forkers);
        for forker in self.authors(below).intersection(&self.forkers).iter() {
            if !self.scale.is_quorum(&cites) {
                cites.insert(forker);
            }
        }
        cites
    }

    /// A hint that carries the parents' digest, and names the parents by the authors in `name`.
    pub fn hint(&self, event: &Event<C>, name: &MemberSet) -> Hint {
        let round = event.height.round;
        let below = round.checked_sub(1).and_then(|below| self.layer(below));
        let vertex = self
            .layer(round)
            .and_then(|layer| Some(&layer.vertices[layer.find(event.author, event.hash())?]));
        let named = below.zip(vertex).map(|(below, vertex)| {
            let hash_of =
                |author| below.vertices[below.cited(author, &vertex.variants)].event.hash();
            event.cites.intersection(name).iter().map(|author| (author, hash_of(author))).collect()
        });
        Hint { named: named.unwrap_or_default(), digest: Some(event.parents_digest()) }
    }

    /// Raises the floor to what [`floor_below`](crate::floor_below) gives for a head taken here.
    /// The rounds from the former floor up can still be read, but no longer grow.
    pub fn prune(&mut self, floor: Round) {
        if floor > self.floor {
            self.layers.drain(..(self.floor - self.oldest) as usize);
            (self.oldest, self.floor) = (self.floor, floor);
        }
    }

    pub(crate) fn scale(&self) -> &Scale {
        &self.scale
    }

    pub(crate) fn layer(&self, round: Round) -> Option<&Layer<C>> {
        self.layers.get(usize::try_from(round.checked_sub(self.oldest)?).ok()?)
    }
}

fn no_parents() -> Hash {
    parents_digest(&MemberSet::new(), std::iter::empty())
}

/// The variants that a child may mean: those that its hint names, and a guess for other forks.
fn choices<C>(
    below: &Layer<C>,
    cites: &MemberSet,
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
    let mut choices = vec![named];
    let unnamed = |forker: &MemberId| {
        cites.contains(*forker) && hint.named.iter().all(|(author, _)| author != forker)
    };
    for forker in below.forked().filter(unnamed) {
        let with = |index| {
            choices.iter().map(move |choice| [choice.as_slice(), &[(forker, index)]].concat())
        };
        let guesses: Vec<_> =
            below.slot(forker).skip(1).flat_map(with).take(READINGS_MAX - choices.len()).collect();
        choices.extend(guesses);
    }
    Ok(choices)
}
