//! Events on the wire: sums that say who signed which body, and those bodies.
//!
//! The bodies of a round are much alike, so each is given by how it differs from the first.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{
    Hash, Height, MemberId, MemberSet, Purpose, Sum, SumSignature, Timestamp, codec,
};
use tidewatch_ledger::{Origin, UnverifiedProposal};
use tidewatch_order::{Body, Hint, Print, Reading};

use crate::pool::Pool;
use crate::{Item, Payload};

/// A few bytes can name every parent of every body, so this bounds what a bundle unpacks to.
pub(super) const NAMES_MAX: usize = 64 * 1024;
/// What it takes to name one parent, in memory, and about the same on the wire.
pub(super) const NAME_BYTES: usize = size_of::<(MemberId, Hash)>();

/// Some of the events of one round. Nothing about them has been checked.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "Packed", try_from = "Packed")]
pub struct Bundle {
    pub height: Height,
    pub sums: Vec<Sum>,
    pub drafts: Vec<Draft>,
}

/// A body as it travels. It is only said to have this hash, until a DAG has read it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Draft {
    pub hash: Hash,
    pub body: Body<Vec<PackedItem>>,
    pub hint: Hint,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum PackedItem {
    Whole(Item),
    /// A proposal that the receiver should have in its pool already.
    Mention(Origin),
}

/// Why a draft could not be unpacked.
pub(super) enum Unpacking {
    /// It mentions a proposal that is not in the pool.
    Lacking,
    TooLong,
}

impl Draft {
    pub fn whole(reading: &Reading<Payload>, hint: Hint) -> Draft {
        Draft::mentioning(reading, hint, |_| false)
    }

    pub(crate) fn mentioning(
        reading: &Reading<Payload>,
        hint: Hint,
        has_spread: impl Fn(&UnverifiedProposal) -> bool,
    ) -> Draft {
        let pack = |item: &Item| match item {
            Item::Proposal(proposal) if has_spread(proposal) => {
                PackedItem::Mention(proposal.claimed_origin())
            }
            whole => PackedItem::Whole(whole.clone()),
        };
        let body = reading.with_payload(reading.payload.iter().map(pack).collect());
        Draft { hash: reading.hash(), body, hint }
    }

    /// The body as it was signed, if each mention means what `pool` has under that origin. Four bytes
    /// can mention the longest proposal, so it stops at the first length that `may_be_valid` refuses.
    pub(super) fn unpack(
        &self,
        pool: &Pool,
        mut may_be_valid: impl FnMut(usize) -> bool,
    ) -> Result<Body<Payload>, Unpacking> {
        let (mut payload, mut bytes) = (Payload::new(), 0);
        for item in &self.body.payload {
            let item = match item {
                PackedItem::Whole(item) => item.clone(),
                PackedItem::Mention(origin) => {
                    Item::Proposal(pool.proposal(*origin).ok_or(Unpacking::Lacking)?.clone().into())
                }
            };
            bytes += codec::encoded_len(&item);
            if !may_be_valid(bytes) {
                return Err(Unpacking::TooLong);
            }
            payload.push(item);
        }
        Ok(self.body.with_payload(payload))
    }

    /// The body, if it mentions nothing.
    pub(super) fn as_whole(&self) -> Option<Body<Payload>> {
        self.unpack(&Pool::default(), |_| true).ok()
    }

    /// About what it adds to a bundle, with all that nobody has signed.
    pub(super) fn wire_bytes(&self) -> usize {
        self.payload_bytes() + codec::encoded_len(&self.body.cites) + self.hint_bytes()
    }

    /// Roughly what it takes to hold.
    pub(super) fn memory_bytes(&self) -> usize {
        let payload = self.payload_bytes() + size_of_val(self.body.payload.as_slice());
        let evidence = |item: &PackedItem| match item {
            PackedItem::Whole(Item::Proposal(it)) => {
                it.claimed_sums().map(|sum| parts_bytes(&sum.parts)).sum()
            }
            _ => 0,
        };
        let payload = payload + self.body.payload.iter().map(evidence).sum::<usize>();
        size_of::<Draft>() + payload + heap_bytes(&self.body.cites) + self.hint_bytes()
    }

    fn hint_bytes(&self) -> usize {
        size_of_val(self.hint.named.as_slice()) + size_of_val(self.hint.prints.as_slice())
    }

    pub(super) fn payload_bytes(&self) -> usize {
        codec::encoded_len(&self.body.payload)
    }
}

impl Bundle {
    pub fn single(sum: Sum, draft: Draft) -> Bundle {
        Bundle { height: sum.height, sums: vec![sum], drafts: vec![draft] }
    }

    /// The body that `author` is listed under, if this is its own event and nothing more.
    pub fn sole_event_of(&self, author: MemberId) -> Option<Hash> {
        let [Sum { parts, .. }] = &self.sums[..] else { return None };
        let [(hash, signers)] = &parts[..] else { return None };
        (signers.len() == 1 && signers.contains(author)).then_some(*hash)
    }

    /// Into bundles that each stay within [`NAMES_MAX`]. The sums go with the first.
    pub(crate) fn split(self) -> Vec<Bundle> {
        let Bundle { height, sums, mut drafts } = self;
        let named = drafts.iter().flat_map(|draft| &draft.hint.named).map(|&(author, _)| author);
        let drafts_max = NAMES_MAX / named.collect::<MemberSet>().len().max(1);
        let mut bundles = Vec::new();
        while drafts.len() > drafts_max {
            let drafts = drafts.split_off(drafts.len() - drafts_max);
            bundles.push(Bundle { height, sums: Vec::new(), drafts });
        }
        bundles.insert(0, Bundle { height, sums, drafts });
        bundles
    }
}

/// What a set takes beside itself, at most. One high id is four bytes on the wire, and 512 here.
pub(super) fn heap_bytes(set: &MemberSet) -> usize {
    set.span() / 8
}

/// Roughly what it takes to hold who signed which body.
pub(super) fn parts_bytes(parts: &[(Hash, MemberSet)]) -> usize {
    size_of_val(parts) + parts.iter().map(|(_, signers)| heap_bytes(signers)).sum::<usize>()
}

/// A place in [`Packed::hashes`].
type Index = u16;

#[derive(Serialize, Deserialize)]
struct Packed {
    height: Height,
    hashes: Vec<Hash>,
    sums: Vec<(Vec<(Index, MemberSet)>, SumSignature)>,
    /// What the bodies differ from: a time, citations, and the parent that each author's name means.
    time: Timestamp,
    cites: MemberSet,
    names: Vec<(Index, MemberSet)>,
    bodies: Vec<Difference>,
}

#[derive(Serialize, Deserialize)]
struct Difference {
    hash: Index,
    time: i64,
    cites: MemberSet,
    extras: Option<Extras>,
}

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Extras {
    payload: Vec<PackedItem>,
    digest: Option<Hash>,
    prints: Vec<Print>,
    unnamed: MemberSet,
    renamed: Vec<(MemberId, Index)>,
}

impl From<Bundle> for Packed {
    fn from(Bundle { height, sums, drafts }: Bundle) -> Packed {
        let (mut hashes, mut places) = (Vec::new(), BTreeMap::new());
        let mut index = |hash: Hash| -> Index {
            *places.entry(hash).or_insert_with(|| {
                hashes.push(hash);
                (hashes.len() - 1) as Index
            })
        };
        let pack = |Sum { parts, signature, .. }| {
            (parts.into_iter().map(|(hash, signers)| (index(hash), signers)).collect(), signature)
        };
        let sums = sums.into_iter().map(pack).collect();

        let usual: BTreeMap<_, _> =
            drafts.iter().rev().flat_map(|draft| draft.hint.named.iter().copied()).collect();
        let mut names = BTreeMap::<Index, MemberSet>::new();
        for (&author, &hash) in &usual {
            names.entry(index(hash)).or_default().insert(author);
        }
        let nameable: MemberSet = usual.keys().copied().collect();
        let time = drafts.first().map(|draft| draft.body.time).unwrap_or_default();
        let cites = usual_cites(&drafts);
        let differ = |Draft { hash, body, hint }| {
            let named: MemberSet = hint.named.iter().map(|&(author, _)| author).collect();
            let renamed = hint.named.iter().filter(|(author, hash)| usual[author] != *hash);
            let extras = Extras {
                payload: body.payload,
                digest: hint.digest,
                prints: hint.prints,
                unnamed: nameable.intersection(&body.cites).difference(&named),
                renamed: renamed.map(|&(author, hash)| (author, index(hash))).collect(),
            };
            Difference {
                hash: index(hash),
                time: body.time.0.wrapping_sub(time.0) as i64,
                cites: cites.symmetric_difference(&body.cites),
                extras: Some(extras).filter(|extras| *extras != Extras::default()),
            }
        };
        let bodies = drafts.into_iter().map(differ).collect();
        Packed { height, hashes, sums, time, cites, names: names.into_iter().collect(), bodies }
    }
}

/// Whom at least two of the first three cite, so that one odd body does not make all others odd.
fn usual_cites(drafts: &[Draft]) -> MemberSet {
    match drafts {
        [] => MemberSet::new(),
        [first] | [first, _] => first.body.cites.clone(),
        [first, second, third, ..] => {
            let [first, second, third] = [first, second, third].map(|draft| &draft.body.cites);
            first.intersection(second).union(&third.intersection(&first.union(second)))
        }
    }
}

#[derive(Debug, thiserror::Error)]
#[error("a bundle refers to a hash that it lacks, or names too many parents")]
struct Malformed;

impl TryFrom<Packed> for Bundle {
    type Error = Malformed;

    fn try_from(packed: Packed) -> Result<Bundle, Malformed> {
        let Packed { height, hashes, sums, time, cites, names, bodies } = packed;
        let hash = |index: Index| hashes.get(usize::from(index)).copied().ok_or(Malformed);
        let name_count: usize = names.iter().map(|(_, authors)| authors.len()).sum();
        if name_count * bodies.len().max(1) > NAMES_MAX {
            return Err(Malformed);
        }
        let mut usual = BTreeMap::new();
        for (index, authors) in names {
            let parent = hash(index)?;
            usual.extend(authors.iter().map(|author| (author, parent)));
        }
        let sum = |(parts, signature): (Vec<(Index, MemberSet)>, _)| {
            let parts = parts.into_iter().map(|(index, signers)| Ok((hash(index)?, signers)));
            let parts = parts.collect::<Result<_, _>>()?;
            Ok(Sum { purpose: Purpose::Event, height, parts, signature })
        };
        let draft = |difference: Difference| {
            let Extras { payload, digest, prints, unnamed, renamed } =
                difference.extras.unwrap_or_default();
            let (cites, mut named) = (cites.symmetric_difference(&difference.cites), usual.clone());
            for (author, index) in renamed {
                named.insert(author, hash(index)?);
            }
            named.retain(|&author, _| cites.contains(author) && !unnamed.contains(author));
            let time = Timestamp(time.0.wrapping_add_signed(difference.time));
            Ok(Draft {
                hash: hash(difference.hash)?,
                body: Body { height, time, cites, payload },
                hint: Hint { named: named.into_iter().collect(), prints, digest },
            })
        };
        Ok(Bundle {
            height,
            sums: sums.into_iter().map(sum).collect::<Result<_, _>>()?,
            drafts: bodies.into_iter().map(draft).collect::<Result<_, _>>()?,
        })
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use tidewatch_fleet::{Crypto, Evidence, StartId, trial};
    use tidewatch_ledger::{Decision, Proposal, Request};

    use super::*;
    use crate::wire::Marker;

    fn members(ids: impl IntoIterator<Item = u16>) -> MemberSet {
        ids.into_iter().map(MemberId).collect()
    }

    fn draft(number: u16, cites: MemberSet) -> Draft {
        let body = Body { height: Height::default(), time: Timestamp(0), cites, payload: vec![] };
        Draft { hash: Hash::of("test", &number), body, hint: Hint::default() }
    }

    /// Member n is listed under the nth draft.
    fn bundle(drafts: Vec<Draft>) -> Bundle {
        let parts = drafts.iter().zip(0..).map(|(it, id)| (it.hash, members([id]))).collect();
        let (height, signature) = (Height::default(), SumSignature([7; 48]));
        Bundle {
            height,
            sums: vec![Sum { purpose: Purpose::Event, height, parts, signature }],
            drafts,
        }
    }

    fn sent(bundle: &Bundle) -> Option<Bundle> {
        codec::decode(&codec::encode(bundle)).ok()
    }

    #[test]
    fn bodies_arrive_as_they_were_sent_however_they_differ() {
        let mut rng = ChaCha8Rng::seed_from_u64(0);
        for _ in 0..200 {
            let count = rng.random_range(0..6);
            let odd = |number| {
                let mut draft = draft(number, members((0..20).filter(|_| rng.random_bool(0.8))));
                for author in draft.body.cites.iter() {
                    let branch = Hash([rng.random_range(0..3); 32]);
                    draft.hint.named.extend(rng.random_bool(0.3).then_some((author, branch)));
                }
                draft.body.time = Timestamp(rng.random());
                let marker = PackedItem::Whole(Item::Marker(Marker(rng.random())));
                draft.body.payload.extend(rng.random_bool(0.5).then_some(marker));
                draft.hint.digest = rng.random_bool(0.5).then_some(Hash(rng.random()));
                draft.hint.prints.extend(rng.random_bool(0.5).then_some(rng.random::<Print>()));
                draft
            };
            let bundle = bundle((0..count).map(odd).collect());
            assert_eq!(sent(&bundle), Some(bundle));
        }
    }

    #[test]
    fn one_odd_body_does_not_make_the_others_longer_even_if_it_is_first() {
        let scattered = |step| members((0..480).filter(|id| id % step != 0));
        let bytes = |odd_at| {
            let cites = |number| scattered(if number == odd_at { 2 } else { 3 });
            codec::encoded_len(&bundle((0..20).map(|it| draft(it, cites(it))).collect()))
        };
        assert_eq!(bytes(0), bytes(19));
    }

    #[test]
    fn a_reference_to_a_hash_that_is_not_there_is_refused() {
        let mut packed = Packed::from(bundle(vec![draft(0, members(0..3))]));
        packed.hashes.pop();
        assert!(Bundle::try_from(packed).is_err());
    }

    #[test]
    fn a_bundle_that_would_unpack_to_too_many_names_is_refused_until_it_is_split() {
        let naming_all = |number| {
            let mut draft = draft(number, members(0..512));
            draft.hint.named = draft.body.cites.iter().map(|it| (it, Hash::ZERO)).collect();
            draft
        };
        let whole = bundle((0..=2 * NAMES_MAX / 512).map(|it| naming_all(it as u16)).collect());
        assert_eq!(sent(&whole), None);

        let pieces: Vec<_> = whole.clone().split().iter().map(|it| sent(it).unwrap()).collect();
        assert_eq!(pieces[0].sums, whole.sums);
        let drafts: Vec<_> = pieces.iter().flat_map(|piece| &piece.drafts).collect();
        assert_eq!(drafts.len(), whole.drafts.len());
        assert!(whole.drafts.iter().all(|it| drafts.contains(&it)));
    }

    #[test]
    fn the_sets_in_a_drafts_evidence_count_by_what_they_take_to_hold() {
        let mut sum = bundle(Vec::new()).sums.remove(0);
        sum.parts = vec![(Hash::ZERO, members([4095])); 100];
        let request = Request::by("x", Decision::Expel(vec![Evidence::Sums(vec![sum])]));
        let origin = Origin { author: MemberId(0), start: StartId(0), sequence: 0 };
        let (crypto, key) = (Crypto::simulated(Hash::ZERO), trial::member_key(0));
        let proposal = Proposal::sign(&crypto, &key, origin, Timestamp(0), request);
        let mut draft = draft(0, members([]));
        draft.body.payload.push(PackedItem::Whole(Item::Proposal((&proposal).into())));
        assert!(draft.wire_bytes() < 4000 && draft.memory_bytes() > 100 * 512);
    }

    #[test]
    fn only_one_signature_by_itself_is_its_authors_own_event() {
        let (first, second) = (draft(0, members([])), draft(1, members([])));
        let mut own = bundle(vec![first.clone()]);
        assert_eq!([0, 1].map(|id| own.sole_event_of(MemberId(id))), [Some(first.hash), None]);
        assert_eq!(bundle(vec![first, second]).sole_event_of(MemberId(0)), None);
        own.sums[0].parts[0].1.insert(MemberId(1));
        assert_eq!(own.sole_event_of(MemberId(0)), None);
    }
}
