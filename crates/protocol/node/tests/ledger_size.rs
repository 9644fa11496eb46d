//! How large liars can make the ledger that a returning node must fetch.

use tidewatch_fleet::{
    Crypto, Evidence, Hash, Height, IncarnationId, MemberId, Purpose, SecretKey, Timestamp, codec,
    trial,
};
use tidewatch_ledger::{
    Act, Approved, Certificate, Decision, Enclosed, Ledger, Memory, Motion, Origin, Proposal,
    Request, Vouch,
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
    fn take(&mut self, liar: u16, all: impl IntoIterator<Item = ((IncarnationId, u64), Decision)>) {
        self.take_dated(liar, self.time, all);
    }

    fn take_dated(
        &mut self,
        liar: u16,
        made: Timestamp,
        all: impl IntoIterator<Item = ((IncarnationId, u64), Decision)>,
    ) {
        let (key, author) = (trial::member_key(liar.into()), MemberId(liar));
        let sign = |((start, sequence), decision)| {
            let (origin, request) =
                (Origin { author, start, sequence }, Request::by("x", decision));
            Proposal::sign(&self.crypto, &key, origin, made, request)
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

/// The two ways to take the most room with marks of starts.
#[derive(Clone, Copy)]
enum Marks {
    /// The few passing starts that are always kept, with every isolation report, and all the
    /// lasting ones.
    Widest,
    /// As many of each kind as there may be room for, each with the longest isolation report and
    /// this date.
    Longest(Timestamp),
}

/// They lock nothing out, so a fleet with a register fares the same. All end up expelled.
fn the_ledger_can_be_offered_after(liars: u16, marks: Marks) {
    let genesis = trial::genesis(&[1; MEMBERS]);
    let (crypto, ledger) = (Crypto::simulated(genesis.fleet()), Ledger::found(&genesis));
    let mut order = Order { crypto, ledger, time: genesis.founded, proposal_bytes: 0 };
    let size = |order: &Order| codec::encoded_len(&order.ledger) / 1000;
    let start = |memory: Memory, number: u64| memory.start(IncarnationId(u64::MAX - number));

    let own = start(Memory::Lasting, 5000);
    for liar in 0..liars {
        for it in 0..33 {
            let release = Request::by("x", Decision::Release { lockout: padding((liar, 1, it)) });
            let origin = Origin { author: MemberId(liar), start: own, sequence: 2000 + it };
            let key = trial::member_key(liar.into());
            let release = Proposal::sign(&order.crypto, &key, origin, order.time, release);
            order.take(liar, [((own, 3000 + it), Decision::Withdraw(Enclosed::of(&release)))]);
        }
        let many =
            |memory, count, sequence| (0..count).map(move |it| (start(memory, it), sequence));
        let (made, origins): (_, Vec<_>) = match marks {
            Marks::Widest => {
                let wide = (0..65).flat_map(|word| many(Memory::Passing, 32, 64 * word + 63));
                (order.time, wide.chain(many(Memory::Lasting, 970, 0)).collect())
            }
            Marks::Longest(made) => (
                made,
                many(Memory::Passing, 1024, 63).chain(many(Memory::Lasting, 1024, 63)).collect(),
            ),
        };
        order.take_dated(liar, made, origins.into_iter().map(|it| (it, Decision::Announce(1))));

        let (key, height) = (trial::member_key(liar.into()), Height { epoch: 0, round: 1 });
        let attest = |it| {
            let content = padding((liar, liar, it));
            order.crypto.sign_aggregate(&key, MemberId(liar), Purpose::Attestation, height, content)
        };
        let terms: Vec<_> = (0..CONTENTS).map(attest).collect();
        // No one aggregate may take over half of it.
        let add = |half| order.crypto.add_aggregates(&Vec::from_iter(half)).into_inner();
        let aggregates = terms.chunks(terms.len() / 2).map(add).collect();
        order.take(
            MEMBERS as u16 - 1,
            [((own, liar.into()), Decision::Expel(vec![Evidence::Aggregates(aggregates)]))],
        );
        for voucher in liar + 1..liars {
            let snapshots = (0..8).map(|it| padding((liar, voucher, it))).collect();
            let vouch = Vouch { member: MemberId(liar), retired_keys: 1, snapshots };
            order.take(voucher, [((own, liar.into()), Decision::Vouch(vouch))]);
        }
    }
    let Order { crypto, ledger, proposal_bytes, .. } = &order;
    assert_eq!(ledger.convictions(), usize::from(liars));
    println!(
        "with their marks, evidence and vouches: {} kB, from {} kB",
        size(&order),
        proposal_bytes / 1000
    );

    // For each liar: 20 bytes for each isolation report of its lasting marks, where these take 17,
    // the longest numbers in its wide ones, its older keys, and its offers where there is a
    // register.
    let slack = usize::from(liars) * (1024 * 20 - 970 * 17 + 32 * 12 + 16 * 20 + 12 * 160) / 1000;
    assert!(size(&order) + slack < 12_000, "no link of 2 Mbit/s brings that in a minute");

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
    the_ledger_can_be_offered_after(159, Marks::Widest);
}

#[test]
fn the_ledger_can_be_fetched_after_liars_add_a_thousand_incarnations_with_the_longest_numbers() {
    the_ledger_can_be_offered_after(159, Marks::Longest(Timestamp(u64::MAX)));
}

#[test]
fn control_a_fifth_of_the_fleet_can_not() {
    the_ledger_can_be_offered_after(96, Marks::Widest);
}

#[test]
fn liars_who_stay_through_years_of_new_keys_can_not_keep_an_empty_disk_away_for_two_minutes() {
    the_ledger_comes_in_two_minutes_after_new_keys(3);
}

#[test]
fn an_empty_disk_has_the_ledger_in_two_minutes_though_liars_stay_through_more_new_keys() {
    the_ledger_comes_in_two_minutes_after_new_keys(5);
}

/// Every honest key but one is replaced so many times, and each time the liars vouch for what they like.
fn the_ledger_comes_in_two_minutes_after_new_keys(times: usize) {
    let (genesis, liars, last) = (trial::genesis(&[1; MEMBERS]), 159, MEMBERS as u16 - 1);
    let (crypto, ledger) = (Crypto::simulated(genesis.fleet()), Ledger::found(&genesis));
    let mut order = Order { crypto, ledger, time: genesis.founded, proposal_bytes: 0 };
    let name = |id: u16| genesis.members[usize::from(id)].name.clone();
    let changes =
        (1..=times).flat_map(|retired_keys| (liars..last).map(move |it| (it, retired_keys)));
    for (sequence, (honest, retired_keys)) in (0..).zip(changes) {
        let keys = SecretKey::from_seed(Hash::of("key", &sequence).0).publics().into();
        let act = Act::Rotate { member: name(honest), keys, stolen: true };
        let motion = Motion { act, via: name(last), reason: None, lapses: order.time };
        let approved = Approved::by(&order.crypto, motion, &[0, 1].map(trial::steward_key));
        order.take(last, [((IncarnationId(1), sequence), Decision::Motion(approved.into()))]);
        for liar in 0..liars {
            let snapshots = (0..8).map(|it| Hash::of("made up", &(sequence, liar, it))).collect();
            let vouch = Vouch { member: MemberId(honest), retired_keys, snapshots };
            order.take(liar, [((IncarnationId(1), sequence), Decision::Vouch(vouch))]);
        }
    }
    let bytes = codec::encoded_len(&order.ledger);
    assert!(bytes < 250_000 * 120, "{bytes} bytes is more than 2 Mbit/s brings in two minutes");
}
