//! What signatures cost: `cargo bench -p tidewatch-fleet`. Each figure is the best of twenty tries.

use std::hint::black_box;
use std::time::Instant;

use tidewatch_fleet::{Crypto, Hash, Height, MemberId, Purpose, Statement, trial};

fn main() {
    batches();
    let roster = trial::genesis(&[1; 1000]).roster();
    time("check a proof of possession", || roster.members[0].keys().are_possessed());
    for (name, crypto) in
        [("BLS", Crypto::new(Hash::ZERO)), ("stand-in", Crypto::simulated(Hash::ZERO))]
    {
        let sign = |index: usize, contents: usize| {
            let (key, content) = (trial::member_key(index), Hash::of("bench", &(index % contents)));
            crypto.sign_sum(
                &key,
                MemberId(index as u16),
                Purpose::Event,
                Height::default(),
                content,
            )
        };
        let (key, height) = (trial::member_key(0), Height::default());
        for purpose in [Purpose::Attestation, Purpose::Event] {
            let sign = || crypto.sign_sum(&key, MemberId(0), purpose, height, Hash::ZERO);
            let sum = sign();
            time(&format!("{name}: sign an {purpose:?}"), sign);
            time(&format!("{name}: check an {purpose:?}"), || crypto.check_sums(&roster, &[&sum]));
        }
        for (signers, contents) in [(22, 1), (480, 1), (1000, 1), (480, 5), (480, 20), (480, 480)] {
            let terms: Vec<_> = (0..signers).map(|index| sign(index, contents)).collect();
            let terms: Vec<_> = terms.iter().collect();
            let (total, what) =
                (crypto.add_sums(&terms), format!("{signers} under {contents} contents"));
            time(&format!("{name}: add {what}"), || crypto.add_sums(&terms));
            time(&format!("{name}: check {what}"), || {
                crypto.check_sums(&roster, &[&total]).unwrap()
            });
        }
    }
}

fn time<T>(what: &str, work: impl Fn() -> T) {
    let once = |_| {
        let start = Instant::now();
        black_box(work());
        start.elapsed()
    };
    println!("{what:45} {:10.1?}", (0..20).map(once).min().unwrap_or_default());
}

fn batches() {
    let crypto = Crypto::new(Hash::ZERO);
    let sign = |index: usize| {
        let (key, purpose, digest) =
            (trial::member_key(index), Purpose::Stream, Hash::of("bench", &index));
        Statement {
            key: key.public(),
            purpose,
            digest,
            signature: crypto.sign(&key, purpose, digest),
        }
    };
    let (key, statement) = (trial::member_key(0), sign(0));
    time("Ed25519: sign", || crypto.sign(&key, Purpose::Stream, Hash::ZERO));
    time("Ed25519: check alone", || Crypto::new(Hash::ZERO).verify(&statement));
    for count in [8, 31, 62, 250] {
        let statements: Vec<_> = (0..count).map(sign).collect();
        time(&format!("Ed25519: check {count} together"), || crypto.verify_each(&statements));
    }
}
