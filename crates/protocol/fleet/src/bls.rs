//! The calls into `blst`, and what stands in for them in simulations.
//!
//! The scheme is the IETF draft's for BLS12-381 with small signatures and proofs of possession.
//! All arithmetic on the curve is the library's. It departs from the draft twice: a proof of possession
//! also covers its owner's other key, and a total whose keys cancel is not refused.
//!
//! That takes a pairing for each distinct message, and a rough round has hundreds. So events use
//! the *synchronized* aggregate signature of Lee, Lee and Yung (IACR ePrint 2012/562), with the same
//! keys. Each height has two [`Bases`], A and B, and the signature on a message m is that on A plus
//! m times that on B. Any number of messages then take the same pairings, and one multiplication each.
//! No library has that scheme, so `sign` and `pairings_agree` put it together from `blst`'s calls.
//!
//! Several totals are checked with one final exponentiation, by the small-exponent test of Bellare, Garay
//! and Rabin: each equation but the first is raised to a secret random weight. Without the weights, two false
//! signatures could cancel. With them, each total that is accepted holds by itself, but for one chance in 2^64.
//! That needs every point to be in its group of prime order. So each *total's* signature is tested for that.
//! Its terms are not, since nothing vouches for a term, and keys are tested with their proofs of possession.

use std::fmt;
use std::sync::{Arc, LazyLock, Mutex, MutexGuard};

use blst::min_sig::{AggregateSignature, PublicKey as Point, Signature};
use blst::{BLST_ERROR::BLST_SUCCESS, MultiPoint, blst_fp12, blst_p1_affine, blst_p2_affine};

use crate::recent::Recent;
use crate::{BlsKey, BlsSignature, Hash, MemberId, PublicKey, SecretKey, curve};

const SIGNING_SUITE: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const POSSESSION_SUITE: &[u8] = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

/// Of a message's hash, as a number. Each bit costs the same, and a collision takes half as many.
const FACTOR_BYTES: usize = 24;
/// Hashes on the curve: the bases and the usual bodies of the rounds whose aggregates are still
/// being checked.
pub(crate) const POINTS_KEPT: usize = 28;
/// Unpacked signatures: those of a round among 2,000 members. To unpack one costs as much as thirty additions.
pub(crate) const SIGNATURES_KEPT: usize = 224;
/// Up to so many bodies are cheaper to put together among the signatures, and to pair one by one.
pub(crate) const PAIRED_BODIES_MAX: usize = 3;
/// Keys are added in blocks of so many neighbouring members. It takes 2 kB for each member.
const BLOCK: usize = 6;
/// Of a packed point's first byte.
const SIGN_BIT: u8 = 0x20;

static MINUS_GENERATOR: LazyLock<Point> = LazyLock::new(|| {
    let big_endian: [u8; 32] = std::array::from_fn(|at| (at == 31).into());
    let one = blst::min_sig::SecretKey::from_bytes(&big_endian).expect("1 is a key");
    let mut packed = one.sk_to_pk().compress();
    packed[0] ^= SIGN_BIT;
    Point::uncompress(&packed).expect("a point's negative is a point")
});

/// Whoever signs two messages on the same bases can be forged there by anyone. No aggregate on them
/// may list a member under two: the messages could be chosen to average to the one that it did
/// sign.
pub(crate) type Bases = [Hash; 2];

#[derive(Clone)]
pub(crate) struct Secret(blst::min_sig::SecretKey);

impl Secret {
    pub fn from_seed(seed: &[u8; 32]) -> Secret {
        let material = blake3::derive_key("tidewatch sum key", seed);
        Secret(blst::min_sig::SecretKey::key_gen(&material, &[]).expect("32 bytes are enough"))
    }

    /// The public half, and the proof that whoever holds this secret wants it to go with `owner`.
    pub fn public(&self, owner: &PublicKey) -> (BlsKey, BlsSignature) {
        let key = BlsKey(self.0.sk_to_pk().compress());
        let proof = self.0.sign(&possession_message(&key, owner), POSSESSION_SUITE, &[]);
        (key, BlsSignature(proof.compress()))
    }
}

/// It also checks that `key` is in the group and not zero, which no aggregate checks again.
pub(crate) fn is_possessed(key: &BlsKey, owner: &PublicKey, proof: &BlsSignature) -> bool {
    let (Ok(point), Ok(proof)) = (Point::uncompress(&key.0), Signature::uncompress(&proof.0))
    else {
        return false;
    };
    let message = possession_message(key, owner);
    proof.verify(true, &message, POSSESSION_SUITE, &[], &point, true) == BLST_SUCCESS
}

fn possession_message(key: &BlsKey, owner: &PublicKey) -> Vec<u8> {
    [key.0.as_slice(), &owner.0].concat()
}

/// A message, and the key of each signer, once for each time that it counts.
pub(crate) type Signed<'a> = (Hash, Vec<(MemberId, &'a BlsKey)>);

/// That `signature` is the total of all that is `signed`.
pub(crate) struct Total<'a> {
    pub signature: BlsSignature,
    pub bases: Option<Bases>,
    pub signed: Vec<Signed<'a>>,
}

#[derive(Debug, Clone)]
pub(crate) enum Scheme {
    Bls(Arc<Mutex<Keyring>>),
    /// A signature is the key times the message, as wrapping integers. It adds and cancels as the
    /// real one does, at a thousandth of the cost, and anyone could forge it.
    StandIn,
}

impl Scheme {
    pub fn sign(&self, key: &SecretKey, bases: Option<Bases>, message: Hash) -> BlsSignature {
        match self {
            Scheme::Bls(keyring) => {
                let mut keyring = lock(keyring);
                let signature = curve::sign(&key.bls.0, &keyring.point_of(bases, message));
                keyring.pack(signature)
            }
            Scheme::StandIn => stand_in::write(stand_in::sign(&key.publics().sum_key, message)),
        }
    }

    /// None if a term is malformed, or there is none.
    pub fn add<'a>(&self, terms: impl Iterator<Item = &'a BlsSignature>) -> Option<BlsSignature> {
        match self {
            Scheme::Bls(keyring) => {
                let terms = Vec::from_iter(terms);
                if let [&only] = terms[..] {
                    return Some(only);
                }
                let mut keyring = lock(keyring);
                let mut total =
                    AggregateSignature::from_signature(&keyring.unpack(terms.first()?)?);
                for term in &terms[1..] {
                    total.add_signature(&keyring.unpack(term)?, false).ok()?;
                }
                Some(keyring.pack(total.to_signature()))
            }
            Scheme::StandIn => {
                let add = |total: u128, term| Some(total.wrapping_add(stand_in::read(term)?));
                terms.into_iter().try_fold(0, add).map(stand_in::write)
            }
        }
    }

    /// Whether each of them does.
    pub fn hold(&self, totals: &[Total]) -> bool {
        match self {
            Scheme::Bls(keyring) => pairings_agree(&mut lock(keyring), totals).unwrap_or(false),
            Scheme::StandIn => totals.iter().all(|Total { signature, signed, .. }| {
                let terms = signed.iter().flat_map(|(message, keys)| {
                    keys.iter().map(|(_, key)| stand_in::sign(key, *message))
                });
                stand_in::read(signature) == Some(terms.fold(0, u128::wrapping_add))
            }),
        }
    }
}

/// None if a key or a signature is malformed.
fn pairings_agree(keyring: &mut Keyring, totals: &[Total]) -> Option<bool> {
    let (mut pairs, mut signatures) = (Vec::new(), Vec::new());
    for (at, total) in totals.iter().enumerate() {
        let signature = keyring.unpack(&total.signature)?;
        signature.validate(false).ok()?;
        let weight = (at > 0).then(|| rand::random::<u64>().max(1).to_le_bytes());
        let weigh = |point| weight.map_or(point, |it| curve::multiply(&point, &it).to_signature());
        signatures.push(weigh(signature));
        pairs.extend(keyring.pairs_of(total)?.into_iter().map(|(point, key)| (weigh(point), key)));
    }
    let signatures = AggregateSignature::aggregate(&Vec::from_iter(&signatures), false).ok()?;
    pairs.push((signatures.to_signature(), *MINUS_GENERATOR));
    // A pairing with zero is one, and the library's loop can't take it.
    let (points, keys): (Vec<_>, Vec<_>) = pairs
        .into_iter()
        .map(|(point, key)| (blst_p1_affine::from(point), blst_p2_affine::from(key)))
        .filter(|(point, key)| *point != Default::default() && *key != Default::default())
        .unzip();
    let one = blst_fp12::default();
    Some(points.is_empty() || blst_fp12::miller_loop_n(&keys, &points).final_exp() == one)
}

/// What is worth keeping from one signing or check to the next. None of it is secret.
#[derive(Default)]
pub(crate) struct Keyring {
    blocks: Vec<Block>,
    points: Recent<(Option<Bases>, Hash), Signature, POINTS_KEPT>,
    /// They are on the curve, and may be outside its group.
    unpacked: Recent<[u8; 48], Signature, SIGNATURES_KEPT>,
}

/// The keys of [`BLOCK`] members as last used. Unpacking one costs as much as fifty additions.
struct Block {
    packed: [Option<BlsKey>; BLOCK],
    /// By bitmap, the total of each subset that has been needed.
    totals: Box<[Option<Point>]>,
}

impl fmt::Debug for Keyring {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_struct("Keyring").finish_non_exhaustive()
    }
}

fn lock(keyring: &Mutex<Keyring>) -> MutexGuard<'_, Keyring> {
    keyring.lock().expect("no holder of this lock panics")
}

impl Keyring {
    fn unpack(&mut self, BlsSignature(packed): &BlsSignature) -> Option<Signature> {
        let known = self.unpacked.get(packed);
        known.or_else(|| Some(self.unpacked.insert(*packed, Signature::uncompress(packed).ok()?)))
    }

    fn pack(&mut self, signature: Signature) -> BlsSignature {
        let packed = signature.compress();
        self.unpacked.insert(packed, signature);
        BlsSignature(packed)
    }

    /// What a signer multiplies by its key: a message's hash, or else the first base plus the message times the second.
    fn point_of(&mut self, bases: Option<Bases>, message: Hash) -> Signature {
        if let Some(point) = self.points.get(&(bases, message)) {
            return point;
        }
        let point = match bases.map(|bases| bases.map(|it| self.point_of(None, it))) {
            None => curve::hash(&message.0, SIGNING_SUITE),
            Some([first, second]) => {
                let mut point = curve::multiply(&second, &message.0[..FACTOR_BYTES]);
                point.add_aggregate(&AggregateSignature::from_signature(&first));
                point.to_signature()
            }
        };
        self.points.insert((bases, message), point)
    }

    /// The pairings whose product is that of the total's signature with the generator, if it holds.
    fn pairs_of(&mut self, Total { bases, signed, .. }: &Total) -> Option<Vec<(Signature, Point)>> {
        let pairs = signed.iter().map(|(message, signers)| Some((*message, self.add(signers)?)));
        // The library refuses a key of zero. But liars whose keys cancel could then have an honest
        // member add two aggregates that hold, and be blamed for a total that does not.
        let is_nonzero = |(_, key): &(Hash, Point)| *key != Point::default();
        let mut pairs: Vec<_> = pairs.collect::<Option<_>>()?;
        pairs.retain(is_nonzero);
        let Some(bases) = bases.filter(|_| pairs.len() > PAIRED_BODIES_MAX) else {
            return Some(
                pairs.into_iter().map(|(it, key)| (self.point_of(*bases, it), key)).collect(),
            );
        };
        let factors = pairs.iter().flat_map(|(message, _)| &message.0[..FACTOR_BYTES]);
        let (factors, keys) =
            (Vec::from_iter(factors.copied()), Vec::from_iter(pairs.iter().map(|it| it.1)));
        let keys = [keys.add(), keys.mult(&factors, FACTOR_BYTES * 8)].map(|it| it.to_public_key());
        Some(bases.map(|it| self.point_of(None, it)).into_iter().zip(keys).collect())
    }

    fn add(&mut self, signers: &[(MemberId, &BlsKey)]) -> Option<Point> {
        let block_of = |id: MemberId| id.index() / BLOCK;
        let runs =
            signers.chunk_by(|one, next| one.0 < next.0 && block_of(one.0) == block_of(next.0));
        let totals = runs.map(|run| {
            let at = block_of(run[0].0);
            self.blocks.resize_with(self.blocks.len().max(at + 1), Block::new);
            self.blocks[at].add(run)
        });
        total_of(totals)
    }
}

impl Block {
    fn new() -> Block {
        Block { packed: [None; BLOCK], totals: vec![None; 1 << BLOCK].into() }
    }

    /// They are all of this block, and none is given twice.
    fn add(&mut self, signers: &[(MemberId, &BlsKey)]) -> Option<Point> {
        let mut subset = 0;
        for &(id, key) in signers {
            let at = id.index() % BLOCK;
            subset |= 1 << at;
            if self.packed[at].as_ref() != Some(key) {
                self.packed[at] = Some(*key);
                let stale = self.totals.iter_mut().enumerate().filter(|(it, _)| it >> at & 1 == 1);
                stale.for_each(|(_, total)| *total = None);
            }
        }
        if self.totals[subset].is_none() {
            self.totals[subset] = match signers {
                [(_, key)] => Point::uncompress(&key.0).ok(),
                _ => total_of(signers.chunks(1).map(|one| self.add(one))),
            };
        }
        self.totals[subset]
    }
}

/// None if there are none, or any is missing.
fn total_of(points: impl Iterator<Item = Option<Point>>) -> Option<Point> {
    match &points.collect::<Option<Vec<_>>>()?[..] {
        [] => None,
        [only] => Some(*only),
        points => Some(points.add().to_public_key()),
    }
}

mod stand_in {
    use crate::{BlsKey, BlsSignature, Hash};

    pub fn sign(key: &BlsKey, message: Hash) -> u128 {
        number(&key.0).wrapping_mul(number(&message.0))
    }

    pub fn write(value: u128) -> BlsSignature {
        BlsSignature(std::array::from_fn(|at| value.to_le_bytes()[at % 16]))
    }

    /// As on the curve, most byte strings are no signature at all.
    pub fn read(signature: &BlsSignature) -> Option<u128> {
        Some(number(&signature.0)).filter(|&value| write(value) == *signature)
    }

    fn number(bytes: &[u8]) -> u128 {
        u128::from_le_bytes(*bytes.last_chunk().expect("at least 16 bytes"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Aggregate, Crypto, Height, Member, Purpose, trial};

    impl Scheme {
        fn holds(&self, signature: &BlsSignature, bases: Option<Bases>, signed: &[Signed]) -> bool {
            self.hold(&[Total { signature: *signature, bases, signed: signed.to_vec() }])
        }
    }

    #[test]
    fn keys_that_cancel_spoil_no_total_and_frame_nobody_else() {
        let (crypto, mut roster) = (Crypto::new(Hash::ZERO), trial::genesis(&[1; 3]).roster());
        let negate = |bytes: &mut [u8]| bytes[0] ^= SIGN_BIT;
        roster.members[1] = Member { name: "mirror".into(), ..roster.members[0].clone() };
        negate(&mut roster.members[1].sum_key.0);
        let sign = |key, id, content| {
            let (key, content) = (trial::member_key(key), Hash([content; 32]));
            crypto.sign_aggregate(&key, MemberId(id), Purpose::Event, Height::default(), content)
        };
        let (liar, honest) = (sign(0, 0, 1), sign(2, 2, 2));
        let mut mirror = sign(0, 1, 1).into_inner();
        negate(&mut mirror.signature.0);
        let holds =
            |aggregates: &[&Aggregate]| crypto.check_aggregates(&roster, aggregates).is_some();
        assert!(holds(&[&mirror]) && holds(&[&liar, &mirror]) && holds(&[&liar, &mirror, &honest]));

        let mut framing = crypto.check_aggregates(&roster, &[&liar, &mirror]).unwrap().into_inner();
        assert!(!holds(&[&Aggregate { signature: honest.signature, ..framing.clone() }]));
        framing.parts[0].1.insert(MemberId(2));
        assert!(!holds(&[&framing]));
    }

    #[test]
    fn blocks_give_the_plain_total_though_keys_change_cancel_and_count_twice() {
        use rand::{RngExt, SeedableRng};
        let mut keys = Vec::from_iter((0..8).map(|it| trial::member_key(it / 2).publics().sum_key));
        keys.iter_mut().step_by(2).for_each(|key| key.0[0] ^= SIGN_BIT);
        let (mut rng, mut keyring) = (rand::rngs::StdRng::seed_from_u64(1), Keyring::default());
        let mut held = Vec::from_iter((0..70).map(|id| id % keys.len()));
        for _ in 0..500 {
            held[rng.random_range(0..70)] = rng.random_range(0..keys.len());
            let ids = (0..70).chain(0..70).filter(|_| rng.random_bool(0.4)).chain([19]);
            let signers =
                Vec::from_iter(ids.map(|id| (MemberId(id), &keys[held[usize::from(id)]])));
            let mut points = signers.iter().map(|(_, key)| Point::uncompress(&key.0).unwrap());
            let mut plain =
                blst::min_sig::AggregatePublicKey::from_public_key(&points.next().unwrap());
            points.for_each(|point| plain.add_public_key(&point, false).unwrap());
            assert_eq!(keyring.add(&signers), Some(plain.to_public_key()));
        }
    }

    fn negated<const N: usize>(mut packed: [u8; N]) -> [u8; N] {
        packed[0] ^= SIGN_BIT;
        packed
    }

    fn identity<const N: usize>() -> [u8; N] {
        std::array::from_fn(|at| if at == 0 { 0xc0 } else { 0 })
    }

    /// Packed points with small coordinates. Those that are on the curve are outside its group.
    fn small<const N: usize>() -> impl Iterator<Item = [u8; N]> {
        (1..=u8::MAX).map(|last| {
            let mut packed = [0; N];
            (packed[0], packed[N - 1]) = (0x80, last);
            packed
        })
    }

    /// The groups' order, little-endian. So many times a point leaves only what no pairing sees.
    fn order() -> Vec<u8> {
        let big_endian = "73eda753299d7d483339d80809a1d80553bda402fffe5bfeffffffff00000001";
        hex::decode(big_endian).unwrap().into_iter().rev().collect()
    }

    fn proof_of(member: usize) -> BlsSignature {
        let key = trial::member_key(member);
        key.bls.public(&key.public()).1
    }

    const BASES: [Option<Bases>; 2] = [None, Some([Hash([1; 32]), Hash([2; 32])])];
    const MESSAGE: Hash = Hash([3; 32]);

    #[test]
    fn a_rogue_key_would_frame_its_victim_but_has_no_proof_of_possession() {
        let (scheme, liar) = (Scheme::Bls(Arc::default()), trial::member_key(0));
        let (own, victim) = (liar.publics(), trial::member_key(1).publics());
        let terms =
            [own.sum_key.0, negated(victim.sum_key.0)].map(|it| Point::uncompress(&it).ok());
        let rogue = BlsKey(total_of(terms.into_iter()).unwrap().compress());
        for bases in BASES {
            let both = [(MESSAGE, vec![(MemberId(0), &rogue), (MemberId(1), &victim.sum_key)])];
            assert!(scheme.holds(&scheme.sign(&liar, bases, MESSAGE), bases, &both));
        }
        let signed = liar.bls.0.sign(&possession_message(&rogue, &own.key), POSSESSION_SUITE, &[]);
        let (signed, theirs) = (BlsSignature(signed.compress()), proof_of(1));
        let less_theirs =
            |proof| scheme.add([proof, BlsSignature(negated(theirs.0))].iter()).unwrap();
        for proof in [signed, theirs, less_theirs(signed), less_theirs(proof_of(0))] {
            assert!(!is_possessed(&rogue, &own.key, &proof));
        }
    }

    #[test]
    fn the_identity_is_no_key_and_nobodys_signature() {
        let (scheme, keys) = (Scheme::Bls(Arc::default()), trial::member_key(0).publics());
        assert!(!is_possessed(&BlsKey(identity()), &keys.key, &BlsSignature(identity())));
        assert!(!is_possessed(&keys.sum_key, &keys.key, &BlsSignature(identity())));
        for bases in BASES {
            let signed = [(MESSAGE, vec![(MemberId(0), &keys.sum_key)])];
            assert!(!scheme.holds(&BlsSignature(identity()), bases, &signed));
        }
    }

    #[test]
    fn a_signature_outside_the_group_is_refused_though_its_pairings_agree() {
        let (scheme, key) = (Scheme::Bls(Arc::default()), trial::member_key(0));
        let stray = small::<48>().find_map(|it| Signature::uncompress(&it).ok()).unwrap();
        let unseen = BlsSignature([stray].mult(&order(), 255).to_signature().compress());
        let (keys, spoilt) = (key.publics(), |sound| scheme.add([sound, unseen].iter()).unwrap());
        for bases in BASES {
            let signed = [(MESSAGE, vec![(MemberId(0), &keys.sum_key)])];
            let sound = scheme.sign(&key, bases, MESSAGE);
            assert!(scheme.holds(&sound, bases, &signed));
            assert!(!scheme.holds(&spoilt(sound), bases, &signed));
        }
        assert!(!is_possessed(&keys.sum_key, &keys.key, &spoilt(proof_of(0))));
    }

    #[test]
    fn a_key_outside_the_group_has_no_proof_of_possession() {
        let (key, keys) = (trial::member_key(0), trial::member_key(0).publics());
        let stray = small::<96>().find_map(|it| Point::uncompress(&it).ok()).unwrap();
        let unseen = [stray].mult(&order(), 255).to_public_key();
        let spoilt = total_of([Point::uncompress(&keys.sum_key.0).ok(), Some(unseen)].into_iter());
        let spoilt = BlsKey(spoilt.unwrap().compress());
        let proof = key.bls.0.sign(&possession_message(&spoilt, &keys.key), POSSESSION_SUITE, &[]);
        assert!(!is_possessed(&spoilt, &keys.key, &BlsSignature(proof.compress())));
    }

    /// The library multiplies few points and many by different methods.
    #[test]
    fn keys_that_are_equal_or_opposite_under_different_messages_spoil_no_total() {
        let (scheme, key, bases) = (Scheme::Bls(Arc::default()), trial::member_key(0), BASES[1]);
        let keys = [key.publics().sum_key, BlsKey(negated(key.publics().sum_key.0))];
        for members in [2, 3, 4, 31, 32, 70] {
            let message = |id: u16| Hash::of("message", &id);
            let terms = Vec::from_iter((0..members).map(|id| {
                let term = scheme.sign(&key, bases, message(id));
                if id % 2 == 0 { term } else { BlsSignature(negated(term.0)) }
            }));
            let part = |id| (message(id), vec![(MemberId(id), &keys[usize::from(id % 2)])]);
            let (total, signed) =
                (scheme.add(terms.iter()).unwrap(), Vec::from_iter((0..members).map(part)));
            assert!(scheme.holds(&total, bases, &signed), "{members}");
            assert!(!scheme.holds(&total, bases, &signed[1..]), "{members}");
        }
    }

    #[test]
    fn a_total_with_no_bases_is_what_the_drafts_fast_aggregate_verify_takes() {
        let (scheme, keys) = (Scheme::Bls(Arc::default()), [0, 1, 2].map(trial::member_key));
        let total = scheme.add(keys.each_ref().map(|it| scheme.sign(it, None, MESSAGE)).iter());
        let points = keys.map(|it| Point::uncompress(&it.publics().sum_key.0).unwrap());
        let total = Signature::uncompress(&total.unwrap().0).unwrap();
        let verdict =
            total.fast_aggregate_verify(true, &MESSAGE.0, SIGNING_SUITE, &points.each_ref());
        assert_eq!(verdict, BLST_SUCCESS);
    }

    /// The scheme as its paper has it, from the library's own signing: the signature on A, plus m times that on B.
    #[test]
    fn a_round_blocks_signature_is_that_on_the_first_base_plus_the_message_times_that_on_the_second()
     {
        let (scheme, key) = (Scheme::Bls(Arc::default()), trial::member_key(0));
        for bases in [[1, 2], [2, 1], [1, 2]].map(|it| it.map(|byte| Hash([byte; 32]))) {
            let [first, second] = bases.map(|it| key.bls.0.sign(&it.0, SIGNING_SUITE, &[]));
            let mut expected = [second].mult(&MESSAGE.0[..FACTOR_BYTES], FACTOR_BYTES * 8);
            expected.add_signature(&first, true).unwrap();
            assert_eq!(
                scheme.sign(&key, Some(bases), MESSAGE).0,
                expected.to_signature().compress()
            );
        }
    }

    #[test]
    fn totals_that_are_checked_together_must_each_hold_though_their_faults_cancel() {
        let (scheme, key) = (Scheme::Bls(Arc::default()), trial::member_key(0));
        let stray = small::<48>().find_map(|it| Signature::uncompress(&it).ok()).unwrap();
        let outside = BlsSignature([stray].mult(&order(), 255).to_signature().compress());
        let (keys, inside) = (key.publics(), proof_of(1));
        let hold = |faults: [Option<BlsSignature>; 3]| {
            let totals =
                [BASES[1], BASES[0], BASES[1]].into_iter().zip(faults).map(|(bases, fault)| {
                    let terms = Vec::from_iter(
                        fault.into_iter().chain([scheme.sign(&key, bases, MESSAGE)]),
                    );
                    let signed = vec![(MESSAGE, vec![(MemberId(0), &keys.sum_key)])];
                    Total { signature: scheme.add(terms.iter()).unwrap(), bases, signed }
                });
            scheme.hold(&Vec::from_iter(totals))
        };
        assert!(hold([None; 3]));
        for fault in [inside, outside] {
            let (plus, minus) = (Some(fault), Some(BlsSignature(negated(fault.0))));
            for faults in [[plus, minus, None], [None, plus, minus], [None, None, plus]] {
                assert!(!hold(faults));
            }
        }
    }
}
