//! Every story is told twice: with real signatures, and with the simulator's stand-in.

use tidewatch_fleet::{
    CheckedSum, Crypto, Hash, Height, MemberId, PublicKeys, Purpose, Roster, Sum, trial,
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
    fn sign(&self, member: u16, content: u8) -> CheckedSum {
        let (key, content) = (trial::member_key(member.into()), Hash([content; 32]));
        self.crypto.sign_sum(&key, MemberId(member), Purpose::Event, HEIGHT, content)
    }

    /// Each pair is a member and what it signs.
    fn sum(&self, signed: impl IntoIterator<Item = (u16, u8)>) -> Sum {
        let terms: Vec<_> =
            signed.into_iter().map(|(id, content)| self.sign(id, content)).collect();
        self.crypto.add_sums(&terms.iter().collect::<Vec<_>>()).into_inner()
    }

    fn holds(&self, sums: &[&Sum]) -> bool {
        self.crypto.check_sums(&self.roster, sums).is_some()
    }
}

fn parts(sum: &Sum) -> Vec<(u8, Vec<u16>)> {
    sum.parts
        .iter()
        .map(|(content, ids)| (content.0[0], ids.iter().map(|id| id.0).collect()))
        .collect()
}

#[test]
fn sums_that_overlap_add_up_and_count_their_members_again() {
    for fleet in fleets() {
        let (one, other) = (fleet.sum([(0, 2), (1, 1), (2, 1)]), fleet.sum([(2, 1), (3, 1)]));
        let mut total =
            fleet.crypto.check_sums(&fleet.roster, &[&one, &other]).unwrap().into_inner();
        assert_eq!(parts(&total), [(1, vec![1, 2, 3]), (1, vec![2]), (2, vec![0])]);
        assert!(fleet.holds(&[&total]));
        total.parts.remove(1);
        assert!(!fleet.holds(&[&total]));

        let everyone = fleet.sum((0..40).map(|id| (id, if id == 0 { 2 } else { 1 })));
        assert!(fleet.holds(&[&everyone, &everyone, &one]));
    }
}

#[test]
fn a_sum_holds_only_for_what_was_signed() {
    let changes: [fn(&mut Sum); 8] = [
        |sum| sum.purpose = Purpose::Attestation,
        |sum| sum.height.round += 1,
        |sum| sum.height.epoch += 1,
        |sum| sum.parts[0].0 = Hash::ZERO,
        |sum| _ = sum.parts[0].1.insert(MemberId(5)),
        |sum| _ = sum.parts[0].1.insert(MemberId(40)),
        |sum| sum.parts.clear(),
        |sum| sum.signature.0[20] ^= 1,
    ];
    for fleet in fleets() {
        let sum = fleet.sum([(0, 1), (1, 1), (2, 2)]);
        for change in changes {
            let mut changed = sum.clone();
            change(&mut changed);
            assert!(!fleet.holds(&[&changed]) && !fleet.holds(&[&sum, &changed]), "{changed:?}");
        }
        assert!(fleet.holds(&[&sum]) && !fleet.holds(&[]));
    }
    let [real, simulated] = fleets();
    assert!(!real.holds(&[&simulated.sum([(0, 1)])]));
    assert!(
        !Fleet { crypto: Crypto::new(Hash([1; 32])), ..simulated }.holds(&[&real.sum([(0, 1)])])
    );
}

#[test]
fn two_bad_terms_can_make_a_good_total() {
    for fleet in fleets() {
        let (mut one, mut other) = (fleet.sum([(0, 1)]), fleet.sum([(1, 2)]));
        std::mem::swap(&mut one.signature, &mut other.signature);
        assert!(!fleet.holds(&[&one]) && !fleet.holds(&[&other]) && fleet.holds(&[&one, &other]));
    }
}

#[test]
fn no_sum_of_events_lists_a_member_under_two_contents() {
    for fleet in fleets() {
        let sums = [[(0, 1), (1, 1)], [(1, 2), (2, 2)], [(0, 1), (3, 2)]].map(|it| fleet.sum(it));
        let sums = sums.each_ref();
        assert!(!fleet.holds(&sums) && !fleet.holds(&[&fleet.sum([(0, 1), (0, 2)])]));
        assert_eq!(Sum::agreeing(&sums), [vec![0, 2], vec![1]]);
        assert!(fleet.holds(&[sums[0], sums[2]]) && fleet.holds(&[sums[1]]));
    }
}

#[test]
fn a_member_counts_only_so_often() {
    for fleet in fleets() {
        let sum = fleet.sum([(0, 1); Sum::MULTIPLICITY_MAX]);
        assert!(fleet.holds(&[&sum]) && !fleet.holds(&[&sum, &fleet.sign(0, 1)]));
    }
}

#[test]
fn a_later_roster_checks_with_the_keys_of_the_sums_epoch() {
    for mut fleet in fleets() {
        let (old, new) = (trial::member_key(0), trial::member_key(50));
        fleet.roster.members[0].rekey(new.publics(), 3);
        for (key, epoch, holds) in
            [(&old, 3, true), (&new, 3, false), (&old, 4, false), (&new, 4, true)]
        {
            let height = Height { epoch, round: 0 };
            let sum = fleet.crypto.sign_sum(key, MemberId(0), Purpose::Event, height, Hash::ZERO);
            assert_eq!(fleet.holds(&[&sum]), holds);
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
