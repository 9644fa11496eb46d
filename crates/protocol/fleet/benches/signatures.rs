//! What signatures cost: `cargo bench -p tidewatch-fleet`. Each figure is the best and the middle of
//! many tries. Every try is of a new round, so it finds nothing remembered but the fleet's keys.

use std::hint::black_box;
use std::time::Instant;

use tidewatch_fleet::{
    Aggregate, Crypto, Hash, Height, MemberId, Purpose, Round, SecretKey, Statement, trial,
};

const TRIES: Round = 30;
/// The grid of 484 members.
const SIDE: usize = 22;

struct Fleet {
    keys: Vec<SecretKey>,
    /// The other members', which shares no memory with the node that is timed.
    crypto: Crypto,
}

impl Fleet {
    fn sign(
        &self,
        crypto: &Crypto,
        subject: (Purpose, Round),
        member: usize,
        body: usize,
    ) -> Aggregate {
        let (height, body) = (Height { epoch: 0, round: subject.1 }, Hash::of("bench", &body));
        crypto
            .sign_aggregate(&self.keys[member], MemberId(member as u16), subject.0, height, body)
            .into_inner()
    }

    /// Of the first `members`, who are spread over `bodies` in no order.
    fn singles(&self, subject: (Purpose, Round), members: usize, bodies: usize) -> Vec<Aggregate> {
        let body =
            |member| (member + usize::from(Hash::of("body", &(subject.1, member)).0[0])) % bodies;
        (0..members).map(|member| self.sign(&self.crypto, subject, member, body(member))).collect()
    }

    fn add(&self, terms: &[Aggregate]) -> Aggregate {
        self.crypto.add_unchecked_aggregates(&Vec::from_iter(terms)).unwrap()
    }
}

fn main() {
    batches();
    let roster = trial::genesis(&[1; SIDE * SIDE]).roster();
    time("check a proof of possession", |_| (), |()| roster.members[0].keys().are_possessed());
    let keys = (0..SIDE * SIDE).map(trial::member_key).collect();
    let (fleet, node) = (Fleet { keys, crypto: Crypto::new(Hash::ZERO) }, Crypto::new(Hash::ZERO));
    let check = |total: Aggregate| node.check_aggregates(&roster, &[&total]).unwrap();
    for purpose in [Purpose::Attestation, Purpose::Event] {
        time(&format!("sign an {purpose:?}"), |it| it, |it| fleet.sign(&node, (purpose, it), 0, 0));
        let alone = |round| fleet.sign(&fleet.crypto, (purpose, TRIES + round), 0, 0);
        time(&format!("check an {purpose:?}"), alone, check);
    }
    let line = |round| fleet.singles((Purpose::Event, round), SIDE, 1);
    time("add a line of 22", line, |line| node.add_unchecked_aggregates(&Vec::from_iter(&line)));
    for (signers, bodies) in [(330, 1), (330, 2), (330, 3), (330, 5), (330, 20), (330, 160)] {
        let total = |round| fleet.add(&fleet.singles((Purpose::Event, round), signers, bodies));
        time(&format!("check {signers} under {bodies} bodies"), total, check);
    }
    let totals = |round| {
        let subjects = [
            (Purpose::Event, 2 * round),
            (Purpose::Event, 2 * round + 1),
            (Purpose::Attestation, round),
        ];
        subjects.map(|it| {
            fleet.add(&fleet.singles(it, 160, if it.0 == Purpose::Event { 2 } else { 1 }))
        })
    };
    time("check two rounds and a certificate apart", totals, |all| all.map(check));
    time("check them together", totals, |all| {
        let terms = all.each_ref().map(|it| [it]);
        node.check_totals(&terms.each_ref().map(|it| (&roster, &it[..]))).unwrap()
    });
}

fn time<I, T>(what: &str, input: impl Fn(Round) -> I, work: impl Fn(I) -> T) {
    let once = |input| {
        let start = Instant::now();
        black_box(work(input));
        start.elapsed()
    };
    let mut times = Vec::from_iter((0..TRIES).map(input).map(once));
    times.sort_unstable();
    println!("{what:45} {:10.1?} {:10.1?}", times[0], times[times.len() / 2]);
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
    time("Ed25519: sign", |_| (), |()| crypto.sign(&key, Purpose::Stream, Hash::ZERO));
    time("Ed25519: check alone", |_| Crypto::new(Hash::ZERO), |it| it.verify(&statement));
    for count in [8, 31, 62, 250] {
        let statements: Vec<_> = (0..count).map(sign).collect();
        time(
            &format!("Ed25519: check {count} together"),
            |_| (),
            |()| crypto.verify_each(&statements),
        );
    }
}
