//! Many members' signatures in the room of one.
//!
//! BLS signatures add up, and whoever holds two aggregates can add them with no key. A total that
//! holds shows that each member in it signed what it is listed under. It says nothing of the terms
//! that it was made from, since two bad ones can cancel: pass on only what was checked, in that
//! form.
//!
//! Members who choose keys that cancel can be listed together without having signed. That harms
//! only them: a [`Possession`](crate::Possession) stops anyone from cancelling another's key.

use std::collections::BTreeMap;
use std::ops::Deref;

use serde::{Deserialize, Serialize};

use crate::bls::{Bases, Total};
use crate::bytes::byte_string;
use crate::{
    Crypto, Evidence, Hash, Height, MEMBERS_MAX, MemberId, MemberSet, Purpose, Roster, SecretKey,
    codec,
};

byte_string!(
    /// A BLS signature, or the aggregate of several.
    BlsSignature, 48
);

/// That some members signed, as yet unchecked.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Aggregate {
    pub purpose: Purpose,
    pub height: Height,
    /// Each listed member signed (fleet, purpose, height, content). A content may be listed more
    /// than once, and so may a member: it then counts that many times in the signature. In an
    /// aggregate of events, a member is listed under one content only.
    pub parts: Vec<(Hash, MemberSet)>,
    pub signature: BlsSignature,
}

impl Aggregate {
    /// Every member may sign a content of its own. Each content adds to the cost of a check, so
    /// whoever takes aggregates from a peer should allow it far fewer.
    pub const PARTS_MAX: usize = MEMBERS_MAX;
    /// How often one member may count under one content. Each time costs an addition of its key.
    pub const MULTIPLICITY_MAX: usize = 32;
    /// An aggregate can't be split, so any two must fit in evidence, with its framing.
    pub const BYTES_MAX: usize = Evidence::BYTES_MAX / 2 - 8;

    pub fn signers(&self) -> MemberSet {
        let mut all = MemberSet::new();
        self.parts.iter().for_each(|(_, signers)| all.insert_all(signers));
        all
    }

    /// What `member` is listed under, once for each time.
    pub fn contents_of(&self, member: MemberId) -> impl Iterator<Item = Hash> {
        self.parts.iter().filter(move |(_, signers)| signers.contains(member)).map(|part| part.0)
    }

    /// Those whom `other` lists under another content than this does, for the same purpose and height.
    pub fn rivals(&self, other: &Aggregate) -> MemberSet {
        let (mut listing, nobody) = (Listing::default(), MemberSet::new());
        if common_subject(&[self, other]).is_some() {
            self.parts.iter().for_each(|part| listing.add(part));
        }
        let elsewhere = other.parts.iter().map(|(content, signers)| {
            signers.difference(listing.by_content.get(content).unwrap_or(&nobody))
        });
        elsewhere.fold(MemberSet::new(), |all, it| all.union(&it)).intersection(&listing.everyone)
    }

    /// Whether the total of `aggregates` would be within the limits of one aggregate.
    pub fn fit_in_one(aggregates: &[&Aggregate]) -> bool {
        let contents = Contents::of(aggregates);
        contents.is_within_limits() && {
            let total = Aggregate { parts: contents.into_parts(), ..*aggregates[0] };
            codec::encoded_len(&total) <= Aggregate::BYTES_MAX
        }
    }

    /// Parts `aggregates` into a few groups that can each be added up: within one, no two
    /// aggregates list a member under different contents. Gives their places.
    pub fn agreeing(aggregates: &[&Aggregate]) -> Vec<Vec<usize>> {
        let mut groups = Vec::<(Listing, Vec<usize>)>::new();
        for (at, aggregate) in aggregates.iter().enumerate() {
            let fits =
                |listing: &Listing| aggregate.parts.iter().all(|part| listing.agrees_with(part));
            let group = groups.iter().position(|(listing, _)| fits(listing)).unwrap_or_else(|| {
                groups.push(Default::default());
                groups.len() - 1
            });
            aggregate.parts.iter().for_each(|part| groups[group].0.add(part));
            groups[group].1.push(at);
        }
        groups.into_iter().map(|(_, places)| places).collect()
    }
}

#[derive(Default)]
struct Listing {
    everyone: MemberSet,
    by_content: BTreeMap<Hash, MemberSet>,
}

impl Listing {
    fn agrees_with(&self, (content, signers): &(Hash, MemberSet)) -> bool {
        let same = self.by_content.get(content).map_or(0, |listed| listed.overlap(signers));
        self.everyone.overlap(signers) == same
    }

    fn add(&mut self, (content, signers): &(Hash, MemberSet)) {
        self.by_content.entry(*content).or_default().insert_all(signers);
        self.everyone.insert_all(signers);
    }
}

/// An aggregate whose signature holds. Its parts are in order of content, and a content is listed
/// again only for those of its members that count again.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct CheckedAggregate(Aggregate);

impl CheckedAggregate {
    /// For an aggregate that was checked before this node wrote it down.
    pub fn from_own_disk(aggregate: Aggregate) -> CheckedAggregate {
        CheckedAggregate(aggregate)
    }

    pub fn into_inner(self) -> Aggregate {
        self.0
    }
}

impl Deref for CheckedAggregate {
    type Target = Aggregate;

    fn deref(&self) -> &Aggregate {
        &self.0
    }
}

impl Crypto {
    pub fn sign_aggregate(
        &self,
        key: &SecretKey,
        me: MemberId,
        purpose: Purpose,
        height: Height,
        content: Hash,
    ) -> CheckedAggregate {
        let (bases, message) =
            (self.bases(purpose, height), self.aggregate_message(purpose, height, content));
        let signature = self.scheme.sign(key, bases, message);
        self.meter.aggregate_signed(bases, message, signature);
        let parts = vec![(content, MemberSet::from_iter([me]))];
        CheckedAggregate(Aggregate { purpose, height, parts, signature })
    }

    /// Adds aggregates of one purpose and height, and checks the total.
    /// None if it fails, lists nobody, lists a stranger, or is beyond the limits of an [`Aggregate`]. Only the total is vouched for, never its terms.
    ///
    /// The keys are those of the aggregates' epoch, so `roster` may be of that epoch or any later
    /// one. Whether a signer has a vote is for the caller to ask.
    pub fn check_aggregates(
        &self,
        roster: &Roster,
        aggregates: &[&Aggregate],
    ) -> Option<CheckedAggregate> {
        self.check_totals(&[(roster, aggregates)])?.pop()
    }

    /// As [`Crypto::check_aggregates`] for each, of whatever purposes and heights, with one check
    /// in all. None if any would fail. Otherwise each total holds by itself.
    pub fn check_totals(&self, all: &[(&Roster, &[&Aggregate])]) -> Option<Vec<CheckedAggregate>> {
        let totals = all.iter().map(|&(roster, aggregates)| self.total_of(roster, aggregates));
        let (aggregates, totals): (Vec<_>, Vec<_>) = totals.collect::<Option<_>>()?;
        self.meter.aggregates_checked(&totals);
        self.scheme.hold(&totals).then(|| aggregates.into_iter().map(CheckedAggregate).collect())
    }

    fn total_of<'a>(
        &self,
        roster: &'a Roster,
        aggregates: &[&Aggregate],
    ) -> Option<(Aggregate, Total<'a>)> {
        let (purpose, height) = common_subject(aggregates)?;
        let (contents, bases) = (Contents::of(aggregates), self.bases(purpose, height));
        if !contents.is_within_limits() || (bases.is_some() && contents.lists_any_twice()) {
            return None;
        }
        let signature = self.add_signatures(aggregates)?;
        let mut signed = Vec::with_capacity(contents.0.len());
        for (&content, layers) in &contents.0 {
            let mut keys = Vec::with_capacity(layers.iter().map(MemberSet::len).sum());
            for id in layers.iter().flat_map(MemberSet::iter) {
                keys.push((id, roster.get(id)?.sum_key_in(height.epoch)));
            }
            signed.push((self.aggregate_message(purpose, height, content), keys));
        }
        let aggregate = Aggregate { purpose, height, parts: contents.into_parts(), signature };
        (codec::encoded_len(&aggregate) <= Aggregate::BYTES_MAX)
            .then_some((aggregate, Total { signature, bases, signed }))
    }

    fn add_signatures(&self, aggregates: &[&Aggregate]) -> Option<BlsSignature> {
        let terms = || aggregates.iter().map(|aggregate| &aggregate.signature);
        let total = self.scheme.add(terms())?;
        self.meter.aggregates_added(terms(), total);
        Some(total)
    }

    /// None if they differ in purpose or height, or a signature is malformed.
    pub fn add_unchecked_aggregates(&self, aggregates: &[&Aggregate]) -> Option<Aggregate> {
        let (purpose, height) = common_subject(aggregates)?;
        let signature = self.add_signatures(aggregates)?;
        Some(Aggregate { purpose, height, parts: Contents::of(aggregates).into_parts(), signature })
    }

    /// Adds checked aggregates, with no pairing. The total holds, but others will refuse it if the
    /// caller has let it grow beyond the limits of an [`Aggregate`].
    ///
    /// # Panics
    /// If there are none, or they differ in purpose or height.
    pub fn add_aggregates(&self, aggregates: &[&CheckedAggregate]) -> CheckedAggregate {
        let aggregates: Vec<&Aggregate> = aggregates.iter().map(|aggregate| &aggregate.0).collect();
        let (purpose, height) =
            common_subject(&aggregates).expect("sums of one purpose and height");
        // Only a damaged disk gives a term that can't be read. Then so does the total.
        let signature = self.add_signatures(&aggregates).unwrap_or(BlsSignature([0; 48]));
        CheckedAggregate(Aggregate {
            purpose,
            height,
            parts: Contents::of(&aggregates).into_parts(),
            signature,
        })
    }

    /// Everyone attests to one content, so a certificate is plain BLS, which any library can check.
    fn bases(&self, purpose: Purpose, height: Height) -> Option<Bases> {
        let base = |which: u8| Hash::of("sum base", &(self.fleet(), purpose, height, which));
        (purpose == Purpose::Event).then(|| [0, 1].map(base))
    }

    /// The height is outside the content, so that two contents at one height convict their signer.
    fn aggregate_message(&self, purpose: Purpose, height: Height, content: Hash) -> Hash {
        Hash::of("sum", &(self.fleet(), purpose, height, content))
    }
}

pub(crate) fn common_subject(aggregates: &[&Aggregate]) -> Option<(Purpose, Height)> {
    let mut subjects = aggregates.iter().map(|aggregate| (aggregate.purpose, aggregate.height));
    subjects.next().filter(|first| subjects.all(|other| other == *first))
}

/// For each content, who counts at least once, who at least twice, and so on.
pub(crate) struct Contents(BTreeMap<Hash, Vec<MemberSet>>);

impl Contents {
    pub fn of(aggregates: &[&Aggregate]) -> Contents {
        let mut contents = BTreeMap::<_, Vec<MemberSet>>::new();
        let parts = aggregates.iter().flat_map(|aggregate| &aggregate.parts);
        for (content, signers) in parts.filter(|(_, signers)| !signers.is_empty()) {
            let (layers, mut carried) = (contents.entry(*content).or_default(), signers.clone());
            // A layer beyond the limit need only exist, so a liar's parts cost no more than this.
            for layer in layers.iter_mut().take(Aggregate::MULTIPLICITY_MAX) {
                layer.carry(&mut carried);
                if carried.is_empty() {
                    break;
                }
            }
            layers.extend(Some(carried).filter(|carried| !carried.is_empty()));
        }
        Contents(contents)
    }

    pub fn is_within_limits(&self) -> bool {
        (1..=Aggregate::PARTS_MAX).contains(&self.0.values().map(Vec::len).sum())
            && self.0.values().all(|layers| layers.len() <= Aggregate::MULTIPLICITY_MAX)
    }

    /// Whether a member is under two contents.
    fn lists_any_twice(&self) -> bool {
        let firsts = || self.0.values().map(|layers| &layers[0]);
        let everyone = firsts().fold(MemberSet::new(), |all, signers| all.union(signers));
        everyone.len() < firsts().map(MemberSet::len).sum()
    }

    fn into_parts(self) -> Vec<(Hash, MemberSet)> {
        let parts =
            |(content, layers): (Hash, Vec<_>)| layers.into_iter().map(move |it| (content, it));
        self.0.into_iter().flat_map(parts).collect()
    }
}
