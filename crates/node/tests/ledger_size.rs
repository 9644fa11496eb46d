//! How large liars can make the ledger that a returning node must fetch.

use tidewatch_fleet::{
    Crypto, Evidence, Hash, Height, MemberId, Purpose, SecretKey, StartId, Timestamp, codec, trial,
};
use tidewatch_ledger::{
    Act, Approved, Certificate, Decision, Ledger, Memory, Motion, Origin, Proposal, Request, Vouch,
};
use tidewatch_node::MESSAGE_BYTES_MAX;
use tidewatch_node::sync::{Answer, Want};
use tidewatch_node::wire::Message;

const MEMBERS: usize = 480;
/// As many as fit in one expulsion.
const CONTENTS: u64 = 2100;

struct Order {
    crypto: Crypto,
    ledger: Ledger,
    time: Timestamp,
    proposal_bytes: usize,
}

impl Order {
    /// Each under the start and the sequence that it is given.
    fn take(&mut self, liar: u16, all: impl IntoIterator<Item = ((StartId, u64), Decision)>) {
        let (key, author) = (trial::member_key(liar.into()), MemberId(liar));
        let sign = |((start, sequence), decision)| {
            let (origin, request) =
                (Origin { author, start, sequence }, Request::by("x", decision));
            Proposal::sign(&self.crypto, &key, origin, self.time, request)
        };
        let proposals: Vec<_> = all.into_iter().map(sign).collect();
        assert!(proposals.iter().all(|it| it.verify(&self.crypto, self.ledger.roster())));
        self.proposal_bytes += proposals.iter().map(codec::encoded_len).sum::<usize>();
        self.ledger.apply(&self.crypto, self.time, &proposals);
    }
}

/// Liars choose these bytes, and so end them with eight at which a piece is cut as soon as it may be.
fn padding(of: (u16, u16, u64)) -> Hash {
    let is_marked = |it: &u64| it.wrapping_mul(0x9e37_79b9_7f4a_7c15).leading_ones() >= 10;
    let (mut hash, mark) = (Hash::of("padding", &of), (0..).find(is_marked).unwrap());
    hash.0[24..].copy_from_slice(&mark.to_be_bytes());
    hash
}

/// They lock nothing out, so a fleet with a register fares the same. All end up expelled.
fn the_ledger_can_be_offered_after(liars: u16) {
    let genesis = trial::genesis(&[1; MEMBERS]);
    let (crypto, ledger) = (Crypto::simulated(genesis.fleet()), Ledger::found(&genesis));
    let mut order = Order { crypto, ledger, time: genesis.founded, proposal_bytes: 0 };
    let size = |order: &Order| codec::encoded_len(&order.ledger) / 1000;
    let start = |memory: Memory, number: u64| memory.start(StartId(u64::MAX - number));
    let last_bit = |word: u64| 64 * word + 63;

    for liar in 0..liars {
        let words = |it| (0..65).map(move |word| (start(Memory::Passing, it), last_bit(word)));
        let lasting = (0..1020).map(|it| (start(Memory::Lasting, it), 63));
        let origins = (0..32).flat_map(words).chain(lasting);
        order.take(liar, origins.map(|origin| (origin, Decision::Announce(1))));
    }
    println!("with their marks of starts: {} kB", size(&order));

    let own = start(Memory::Lasting, 5000);
    for liar in 0..liars {
        let (key, height) = (trial::member_key(liar.into()), Height { epoch: 0, round: 1 });
        let attest = |it| {
            let content = padding((liar, liar, it));
            order.crypto.sign_sum(&key, MemberId(liar), Purpose::Attestation, height, content)
        };
        let terms: Vec<_> = (0..CONTENTS).map(attest).collect();
        // No one sum may take over half of it.
        let add = |half| order.crypto.add_sums(&Vec::from_iter(half)).into_inner();
        let sums = terms.chunks(terms.len() / 2).map(add).collect();
        order.take(liar, [((own, liar.into()), Decision::Expel(vec![Evidence::Sums(sums)]))]);
        for voucher in liar + 1..liars {
            let snapshots = (0..8).map(|it| padding((liar, voucher, it))).collect();
            let vouch = Vouch { member: MemberId(liar), retired_keys: 1, snapshots };
            order.take(voucher, [((own, liar.into()), Decision::Vouch(vouch))]);
        }
    }
    let Order { crypto, ledger, proposal_bytes, .. } = &order;
    assert_eq!(ledger.convictions(), usize::from(liars));
    println!(
        "with their evidence and vouches: {} kB, from {} kB",
        size(&order),
        proposal_bytes / 1000
    );

    assert!(size(&order) < 12_000, "no link of 2 Mbit/s brings that in a minute");

    let height = Height { epoch: ledger.roster().epoch, round: 12 };
    let honest =
        (usize::from(liars)..MEMBERS).map(|it| (MemberId(it as u16), trial::member_key(it)));
    let certificate = Certificate::by(crypto, ledger.checkpoint(height), honest);
    let hashes = ledger.listing().hashes;
    assert!(certificate.checkpoint.lists(&hashes));
    let (want, pieces) = (Want::Certificate { above: Height::default() }, hashes.len());
    let bytes =
        codec::encoded_len(&Message::Answer(want, Answer::Certificate(certificate.into(), hashes)));
    println!("{pieces} pieces, {bytes} bytes");
    assert!(
        bytes <= MESSAGE_BYTES_MAX,
        "the list of {pieces} pieces takes {bytes} bytes, and no link takes over {MESSAGE_BYTES_MAX}"
    );
}

#[test]
fn liars_under_a_third_can_not_grow_the_ledger_past_what_can_be_fetched() {
    the_ledger_can_be_offered_after(159);
}

#[test]
fn control_a_fifth_of_the_fleet_can_not() {
    the_ledger_can_be_offered_after(96);
}

/// Every honest key but one is replaced three times, and each time the liars vouch for what they like.
#[test]
#[should_panic(expected = "more than 2 Mbit/s brings in two minutes")] // Open: rosters-4
fn liars_who_stay_through_years_of_new_keys_can_not_keep_an_empty_disk_away_for_two_minutes() {
    let (genesis, liars, last) = (trial::genesis(&[1; MEMBERS]), 159, MEMBERS as u16 - 1);
    let (crypto, ledger) = (Crypto::simulated(genesis.fleet()), Ledger::found(&genesis));
    let mut order = Order { crypto, ledger, time: genesis.founded, proposal_bytes: 0 };
    let name = |id: u16| genesis.members[usize::from(id)].name.clone();
    let changes = (1..=3).flat_map(|retired_keys| (liars..last).map(move |it| (it, retired_keys)));
    for (sequence, (honest, retired_keys)) in (0..).zip(changes) {
        let keys = SecretKey::from_seed(Hash::of("key", &sequence).0).publics().into();
        let act = Act::Rotate { member: name(honest), keys, stolen: true };
        let motion = Motion { act, via: name(last), reason: None, lapses: order.time };
        let approved = Approved::by(&order.crypto, motion, &[0, 1].map(trial::steward_key));
        order.take(last, [((StartId(1), sequence), Decision::Motion(approved.into()))]);
        for liar in 0..liars {
            let snapshots = (0..8).map(|it| Hash::of("made up", &(sequence, liar, it))).collect();
            let vouch = Vouch { member: MemberId(honest), retired_keys, snapshots };
            order.take(liar, [((StartId(1), sequence), Decision::Vouch(vouch))]);
        }
    }
    let bytes = codec::encoded_len(&order.ledger);
    assert!(bytes < 250_000 * 120, "{bytes} bytes is more than 2 Mbit/s brings in two minutes");
}
