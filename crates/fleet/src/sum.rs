//! Many members' signatures in the room of one.
//!
//! BLS signatures add up, and whoever holds two sums can add them with no key. A total that holds
//! shows that each member in it signed what it is listed under. It says nothing of the terms that
//! it was made from, since two bad ones can cancel: pass on only what was checked, in that form.
//!
//! A check takes a pairing for each distinct content, which is a dozen times what an Ed25519
//! signature takes. So an event is signed with both keys, and one whose content few share can stay
//! a *single*: it is listed like the rest, and proven by its Ed25519 signature.
//!
//! Members who choose keys that cancel can be listed together without having signed. That harms
//! only them: a [`Possession`](crate::Possession) stops anyone from cancelling another's key.

use std::collections::BTreeMap;
use std::ops::Deref;

use serde::{Deserialize, Serialize};

use crate::bls::Signed;
use crate::bytes::byte_string;
use crate::{
    Claim, Crypto, Hash, Height, MEMBERS_MAX, MemberId, MemberSet, Purpose, Roster, SecretKey,
    Signature, Statement,
};

byte_string!(
    /// A BLS signature, or the sum of several.
    SumSignature, 48
);

impl SumSignature {
    /// For a sum that has only singles.
    pub const NONE: SumSignature = SumSignature([0; 48]);
}

pub type Singles = BTreeMap<MemberId, Signature>;

/// That some members signed, as yet unchecked.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Sum {
    pub purpose: Purpose,
    pub height: Height,
    /// Each listed member signed (fleet, purpose, height, content). A content may be listed more
    /// than once, and so may a member: it then counts that many times in the signature. In a sum
    /// of events, a member is listed under one content only.
    pub parts: Vec<(Hash, MemberSet)>,
    /// Of all who are not singles. If all are, it is neither checked nor added.
    pub signature: SumSignature,
    #[serde(with = "as_pairs")]
    pub singles: Singles,
}

/// JSON would make strings of a map's keys, and a proof could not read those back as numbers.
mod as_pairs {
    use serde::{Deserialize, Deserializer, Serializer};

    use super::{MemberId, Signature, Singles};

    pub fn serialize<S: Serializer>(singles: &Singles, to: S) -> Result<S::Ok, S::Error> {
        to.collect_seq(singles)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Singles, D::Error> {
        Vec::<(MemberId, Signature)>::deserialize(from).map(Singles::from_iter)
    }
}

impl Sum {
    /// Every member may sign a content of its own. Each content adds to the cost of a check, so
    /// whoever takes sums from a peer should allow it far fewer.
    pub const PARTS_MAX: usize = MEMBERS_MAX;
    /// How often one member may count under one content. Each time costs an addition of its key.
    pub const MULTIPLICITY_MAX: usize = 32;

    pub fn signers(&self) -> MemberSet {
        self.parts.iter().fold(MemberSet::new(), |all, (_, signers)| all.union(signers))
    }

    /// What `member` is listed under, once for each time.
    pub fn contents_of(&self, member: MemberId) -> impl Iterator<Item = Hash> {
        self.parts.iter().filter(move |(_, signers)| signers.contains(member)).map(|part| part.0)
    }

    /// The parts that `signature` is for. Each content takes a pairing.
    pub fn summed(&self) -> impl Iterator<Item = (Hash, MemberSet)> {
        let singles: MemberSet = self.singles.keys().copied().collect();
        let rest =
            self.parts.iter().map(move |(content, all)| (*content, all.difference(&singles)));
        rest.filter(|(_, signers)| !signers.is_empty())
    }

    /// As little of it as still proves what `wanted` signed. Singles can go one by one, and the
    /// rest only together.
    pub fn only(&self, wanted: &MemberSet) -> Sum {
        let singles = self.singles.iter().filter(|(id, _)| wanted.contains(**id));
        let singles: Singles = singles.map(|(id, signature)| (*id, *signature)).collect();
        let (mut kept, mut signature) = (singles.keys().copied().collect(), SumSignature::NONE);
        let summed = self.summed().fold(MemberSet::new(), |all, (_, signers)| all.union(&signers));
        if summed.overlap(wanted) > 0 {
            (kept, signature) = (summed.union(&kept), self.signature);
        }
        let parts = self.parts.iter().map(|(content, all)| (*content, all.intersection(&kept)));
        let parts = parts.filter(|(_, signers)| !signers.is_empty()).collect();
        Sum { parts, signature, singles, ..*self }
    }

    /// Parts `sums` into a few groups that can each be added up: within one, no two sums list a
    /// member under different contents. Gives their places.
    pub fn agreeing(sums: &[&Sum]) -> Vec<Vec<usize>> {
        let mut groups = Vec::<(Listing, Vec<usize>)>::new();
        for (at, sum) in sums.iter().enumerate() {
            let fits = |listing: &Listing| sum.parts.iter().all(|part| listing.agrees_with(part));
            let group = groups.iter().position(|(listing, _)| fits(listing)).unwrap_or_else(|| {
                groups.push(Default::default());
                groups.len() - 1
            });
            sum.parts.iter().for_each(|part| groups[group].0.add(part));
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
        let listed = self.by_content.entry(*content).or_default();
        (*listed, self.everyone) = (listed.union(signers), self.everyone.union(signers));
    }
}

/// A sum whose signature holds. Its parts are in order of content, and a content is listed again
/// only for those of its members that count again.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct CheckedSum(Sum);

impl CheckedSum {
    /// For a sum that was checked before this node wrote it down.
    pub fn from_own_disk(sum: Sum) -> CheckedSum {
        CheckedSum(sum)
    }

    /// See [`Sum::only`].
    pub fn only(&self, wanted: &MemberSet) -> CheckedSum {
        CheckedSum(self.0.only(wanted))
    }

    pub fn into_inner(self) -> Sum {
        self.0
    }
}

impl Deref for CheckedSum {
    type Target = Sum;

    fn deref(&self) -> &Sum {
        &self.0
    }
}

impl Crypto {
    pub fn sign_sum(
        &self,
        key: &SecretKey,
        me: MemberId,
        purpose: Purpose,
        height: Height,
        content: Hash,
    ) -> CheckedSum {
        let signature = self.scheme.sign(key, self.sum_message(purpose, height, content));
        let parts = vec![(content, MemberSet::from_iter([me]))];
        CheckedSum(Sum { purpose, height, parts, signature, singles: Singles::new() })
    }

    /// A single, with the other signature to spare: clearing `singles` leaves a sum that holds too.
    pub fn sign_event(
        &self,
        key: &SecretKey,
        me: MemberId,
        height: Height,
        body: Hash,
    ) -> CheckedSum {
        let CheckedSum(mut sum) = self.sign_sum(key, me, Purpose::Event, height, body);
        sum.singles.insert(me, self.sign(key, Purpose::Event, single_digest(me, height, body)));
        CheckedSum(sum)
    }

    /// Adds sums of one purpose and height, and checks the total.
    /// None if it fails, lists nobody, lists a stranger, or is beyond the limits of a
    /// [`Sum`]. Only the total is vouched for, never its terms.
    ///
    /// The keys are those of the sums' epoch, so `roster` may be of that epoch or any later one.
    /// Whether a signer has a vote is for the caller to ask.
    pub fn check_sums(&self, roster: &Roster, sums: &[&Sum]) -> Option<CheckedSum> {
        let (total, is_one_each) = (self.total(sums)?, !Contents::of(sums).lists_any_twice());
        let is_fit =
            if total.purpose == Purpose::Event { is_one_each } else { total.singles.is_empty() };
        let holds = is_fit
            && sums.iter().all(|sum| !sum.signers().is_empty())
            && Contents::of(&[&total]).is_within_limits()
            && self.summed_hold(roster, &total)?
            && self.singles_hold(roster, &total)?;
        holds.then_some(CheckedSum(total))
    }

    /// None if a signer is a stranger.
    fn summed_hold(&self, roster: &Roster, sum: &Sum) -> Option<bool> {
        let mut signed = Vec::<Signed>::new();
        for (content, signers) in sum.summed() {
            let message = self.sum_message(sum.purpose, sum.height, content);
            let key_of = |id| Some((id, roster.get(id)?.sum_key_in(sum.height.epoch)));
            let keys: Vec<_> = signers.iter().map(key_of).collect::<Option<_>>()?;
            match signed.last_mut().filter(|(last, _)| *last == message) {
                Some((_, earlier)) => earlier.extend(keys),
                None => signed.push((message, keys)),
            }
        }
        Some(signed.is_empty() || self.scheme.holds(&sum.signature, &signed))
    }

    /// None if a signer is a stranger.
    fn singles_hold(&self, roster: &Roster, sum: &Sum) -> Option<bool> {
        let statement = |(id, (content, signature))| {
            let key = roster.get(id)?.key_in(sum.height.epoch)?;
            let digest = single_digest(id, sum.height, content);
            Some(Statement { key, purpose: Purpose::Event, digest, signature })
        };
        let statements: Vec<_> = listed_singles(sum).map(statement).collect::<Option<_>>()?;
        Some(!self.verify_each(&statements).contains(&false))
    }

    /// Adds checked sums, with no pairing. The total holds, but others will refuse it if the
    /// caller has let it grow beyond the limits of a [`Sum`].
    ///
    /// # Panics
    /// If there are none, or they differ in purpose or height.
    pub fn add_sums(&self, sums: &[&CheckedSum]) -> CheckedSum {
        let sums: Vec<&Sum> = sums.iter().map(|sum| &sum.0).collect();
        CheckedSum(self.total(&sums).expect("sums of one purpose and height"))
    }

    /// A member that is summed in one term is no single in the total.
    fn total(&self, sums: &[&Sum]) -> Option<Sum> {
        let (purpose, height) = common_subject(sums)?;
        let (mut contents, mut signatures) = (Contents::default(), Vec::new());
        let mut summed = MemberSet::new();
        for sum in sums {
            let parts = sum.summed().map(|(content, signers)| {
                summed = summed.union(&signers);
                contents.add(content, signers)
            });
            signatures.extend((parts.count() > 0).then_some(&sum.signature));
        }
        let mut singles = Singles::new();
        for (id, (content, signature)) in sums.iter().flat_map(|sum| listed_singles(sum)) {
            if !summed.contains(id) && singles.insert(id, signature).is_none() {
                contents.add(content, MemberSet::from_iter([id]));
            }
        }
        // If a term can't be read, then nor can the total.
        let signature = self.scheme.add(&signatures).unwrap_or(SumSignature::NONE);
        Some(Sum { purpose, height, parts: contents.into_parts(), signature, singles })
    }

    /// The height is outside the content, so that two contents at one height convict their signer.
    fn sum_message(&self, purpose: Purpose, height: Height, content: Hash) -> Hash {
        Hash::of("sum", &(self.fleet(), purpose, height, content))
    }
}

/// As a [`Claim`], so that two singles make an [`Equivocation`](crate::Equivocation) like any other.
fn single_digest(author: MemberId, Height { epoch, round }: Height, content: Hash) -> Hash {
    Claim { purpose: Purpose::Event, author, place: (epoch, round), content }.digest()
}

fn listed_singles(sum: &Sum) -> impl Iterator<Item = (MemberId, (Hash, Signature))> {
    let singles: MemberSet = sum.singles.keys().copied().collect();
    sum.parts.iter().flat_map(move |(content, signers)| {
        let listed = Vec::from_iter(signers.intersection(&singles).iter());
        listed.into_iter().map(|id| (id, (*content, sum.singles[&id])))
    })
}

pub(crate) fn common_subject(sums: &[&Sum]) -> Option<(Purpose, Height)> {
    let mut subjects = sums.iter().map(|sum| (sum.purpose, sum.height));
    subjects.next().filter(|first| subjects.all(|other| other == *first))
}

/// For each content, who counts at least once, who at least twice, and so on.
#[derive(Default)]
pub(crate) struct Contents(BTreeMap<Hash, Vec<MemberSet>>);

impl Contents {
    pub fn of(sums: &[&Sum]) -> Contents {
        let mut contents = Contents::default();
        let parts = sums.iter().flat_map(|sum| &sum.parts);
        for (content, signers) in parts.filter(|(_, signers)| !signers.is_empty()) {
            contents.add(*content, signers.clone());
        }
        contents
    }

    fn add(&mut self, content: Hash, mut carried: MemberSet) {
        let layers = self.0.entry(content).or_default();
        // A layer beyond the limit need only exist, so a liar's parts cost no more than this.
        for layer in layers.iter_mut().take(Sum::MULTIPLICITY_MAX) {
            (*layer, carried) = (layer.union(&carried), layer.intersection(&carried));
        }
        layers.extend(Some(carried).filter(|carried| !carried.is_empty()));
    }

    pub fn is_within_limits(&self) -> bool {
        (1..=Sum::PARTS_MAX).contains(&self.0.values().map(Vec::len).sum())
            && self.0.values().all(|layers| layers.len() <= Sum::MULTIPLICITY_MAX)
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
