//! Every story is told twice: with real signatures, and with the simulator's stand-in.

use tidewatch_fleet::{
    Aggregate, CheckedAggregate, Crypto, Hash, Height, MemberId, PublicKeys, Purpose, Roster, trial,
};

const HEIGHT: Height = Height { epoch: 0, round: 7 };

struct Fleet {
    crypto: Crypto,
    roster: Roster,
}

fn fleets() -> [Fleet; 2] {
    let fleet = |crypto| Fleet { crypto, roster: trial::genesis(&[1; 40]).roster() };
    [Crypto::new(Hash::ZERO), Crypto::simulated(Hash::ZERO)].map(fleet)
}

impl Fleet {
    fn sign(&self, member: u16, content: u8) -> CheckedAggregate {
        let (key, content) = (trial::member_key(member.into()), Hash([content; 32]));
        self.crypto.sign_aggregate(&key, MemberId(member), Purpose::Event, HEIGHT, content)
    }

    /// Each pair is a member and what it signs.
    fn aggregate(&self, signed: impl IntoIterator<Item = (u16, u8)>) -> Aggregate {
        let terms: Vec<_> =
            signed.into_iter().map(|(id, content)| self.sign(id, content)).collect();
        self.crypto.add_aggregates(&terms.iter().collect::<Vec<_>>()).into_inner()
    }

    fn holds(&self, aggregates: &[&Aggregate]) -> bool {
        self.crypto.check_aggregates(&self.roster, aggregates).is_some()
    }
}

fn parts(aggregate: &Aggregate) -> Vec<(u8, Vec<u16>)> {
    aggregate
        .parts
        .iter()
        .map(|(content, ids)| (content.0[0], ids.iter().map(|id| id.0).collect()))
        .collect()
}

#[test]
fn aggregates_that_overlap_add_up_and_count_their_members_again() {
    for fleet in fleets() {
        let (one, other) =
            (fleet.aggregate([(0, 2), (1, 1), (2, 1)]), fleet.aggregate([(2, 1), (3, 1)]));
        let mut total =
            fleet.crypto.check_aggregates(&fleet.roster, &[&one, &other]).unwrap().into_inner();
        assert_eq!(parts(&total), [(1, vec![1, 2, 3]), (1, vec![2]), (2, vec![0])]);
        assert!(fleet.holds(&[&total]));
        total.parts.remove(1);
        assert!(!fleet.holds(&[&total]));

        let everyone = fleet.aggregate((0..40).map(|id| (id, if id == 0 { 2 } else { 1 })));
        assert!(fleet.holds(&[&everyone, &everyone, &one]));
    }
}

#[test]
fn an_aggregate_holds_only_for_what_was_signed() {
    let changes: [fn(&mut Aggregate); 8] = [
        |aggregate| aggregate.purpose = Purpose::Attestation,
        |aggregate| aggregate.height.round += 1,
        |aggregate| aggregate.height.epoch += 1,
        |aggregate| aggregate.parts[0].0 = Hash::ZERO,
        |aggregate| _ = aggregate.parts[0].1.insert(MemberId(5)),
        |aggregate| _ = aggregate.parts[0].1.insert(MemberId(40)),
        |aggregate| aggregate.parts.clear(),
        |aggregate| aggregate.signature.0[20] ^= 1,
    ];
    for fleet in fleets() {
        let aggregate = fleet.aggregate([(0, 1), (1, 1), (2, 2)]);
        for change in changes {
            let mut changed = aggregate.clone();
            change(&mut changed);
            assert!(
                !fleet.holds(&[&changed]) && !fleet.holds(&[&aggregate, &changed]),
                "{changed:?}"
            );
        }
        assert!(fleet.holds(&[&aggregate]) && !fleet.holds(&[]));
    }
    let [real, simulated] = fleets();
    assert!(!real.holds(&[&simulated.aggregate([(0, 1)])]));
    assert!(
        !Fleet { crypto: Crypto::new(Hash([1; 32])), ..simulated }
            .holds(&[&real.aggregate([(0, 1)])])
    );
}

#[test]
fn two_bad_terms_can_make_a_good_total() {
    for fleet in fleets() {
        let (mut one, mut other) = (fleet.aggregate([(0, 1)]), fleet.aggregate([(1, 2)]));
        std::mem::swap(&mut one.signature, &mut other.signature);
        assert!(!fleet.holds(&[&one]) && !fleet.holds(&[&other]) && fleet.holds(&[&one, &other]));
    }
}

#[test]
fn no_aggregate_of_events_lists_a_member_under_two_contents() {
    for fleet in fleets() {
        let aggregates =
            [[(0, 1), (1, 1)], [(1, 2), (2, 2)], [(0, 1), (3, 2)]].map(|it| fleet.aggregate(it));
        let aggregates = aggregates.each_ref();
        assert!(!fleet.holds(&aggregates) && !fleet.holds(&[&fleet.aggregate([(0, 1), (0, 2)])]));
        assert_eq!(Aggregate::agreeing(&aggregates), [vec![0, 2], vec![1]]);
        assert!(fleet.holds(&[aggregates[0], aggregates[2]]) && fleet.holds(&[aggregates[1]]));
    }
}

#[test]
fn a_member_counts_only_so_often() {
    for fleet in fleets() {
        let aggregate = fleet.aggregate([(0, 1); Aggregate::MULTIPLICITY_MAX]);
        assert!(fleet.holds(&[&aggregate]) && !fleet.holds(&[&aggregate, &fleet.sign(0, 1)]));
    }
}

#[test]
fn a_later_roster_checks_with_the_keys_of_the_aggregates_epoch() {
    for mut fleet in fleets() {
        let (old, new) = (trial::member_key(0), trial::member_key(50));
        fleet.roster.members[0].rekey(new.publics(), 3);
        for (key, epoch, holds) in
            [(&old, 3, true), (&new, 3, false), (&old, 4, false), (&new, 4, true)]
        {
            let height = Height { epoch, round: 0 };
            let aggregate =
                fleet.crypto.sign_aggregate(key, MemberId(0), Purpose::Event, height, Hash::ZERO);
            assert_eq!(fleet.holds(&[&aggregate]), holds);
        }
    }
}

#[test]
fn neither_key_of_a_pair_can_be_swapped_for_another() {
    let [ours, theirs] = [0, 1].map(|index| trial::member_key(index).publics());
    assert!(ours.are_possessed());
    assert!(!PublicKeys { key: theirs.key, ..ours }.are_possessed());
    assert!(!PublicKeys { sum_key: theirs.sum_key, ..ours }.are_possessed());
    assert_eq!(ours.to_string().parse(), Ok(ours));
}
