use tidewatch_fleet::{
    Aggregate, CheckedAggregate, Crypto, Evidence, Hash, Height, MemberId, Purpose, trial,
};

/// Member 0 forks. 35 others sign a body each, and all count as often as an aggregate allows.
#[test]
fn any_two_aggregates_that_hold_and_show_a_fork_make_evidence() {
    let (crypto, roster) = (Crypto::new(Hash::ZERO), trial::genesis(&[1; 112]).roster());
    let padded = |branch: u16, times: usize| {
        let sign = |id: u16| {
            let content = Hash::of("body", &if id == 0 { branch } else { id });
            let key = trial::member_key(id.into());
            crypto.sign_aggregate(&key, MemberId(id), Purpose::Event, Height::default(), content)
        };
        let terms: Vec<_> = (0..36).map(sign).collect();
        let aggregate =
            crypto.add_aggregates(&Vec::from_iter(terms.iter().cycle().take(36 * times)));
        crypto.check_aggregates(&roster, &[&aggregate])
    };
    for times in [
        1,
        Aggregate::MULTIPLICITY_MAX / 2,
        Aggregate::MULTIPLICITY_MAX - 1,
        Aggregate::MULTIPLICITY_MAX,
    ] {
        if let (Some(first), Some(second)) = (padded(1000, times), padded(2000, times)) {
            let evidence = Evidence::of_aggregates(&crypto, &[&first, &second]);
            assert!(evidence.is_some(), "both hold, with each member {times} times, and no proof");
        }
    }
}

/// Each of the members signs a body of its own.
fn rough_round(crypto: &Crypto, members: std::ops::Range<u16>, branch: u8) -> CheckedAggregate {
    let sign = |id: u16| {
        let (key, content) = (trial::member_key(id.into()), Hash::of("body", &(id, branch)));
        crypto.sign_aggregate(&key, MemberId(id), Purpose::Event, Height::default(), content)
    };
    let terms: Vec<_> = members.map(sign).collect();
    crypto.add_aggregates(&Vec::from_iter(&terms))
}

#[test]
fn the_roughest_round_of_a_thousand_is_one_aggregate_and_two_of_them_are_evidence() {
    let (crypto, roster) = (Crypto::simulated(Hash::ZERO), trial::genesis(&[1; 1000]).roster());
    let [first, second] = [1, 2].map(|branch| rough_round(&crypto, 0..1000, branch));
    let evidence = Evidence::of_aggregates(&crypto, &[&first, &second]).unwrap();
    assert_eq!((evidence.verify(&crypto, &roster), evidence.accused().len()), (Ok(()), 1000));
}

#[test]
fn evidence_adds_up_no_total_that_is_too_long_to_be_checked() {
    let (crypto, roster) = (Crypto::simulated(Hash::ZERO), trial::genesis(&[1; 1200]).roster());
    let aggregates = [(0..600, 1), (600..1200, 1), (0..1, 2), (600..601, 2)];
    let aggregates = aggregates.map(|(members, branch)| rough_round(&crypto, members, branch));
    let evidence = Evidence::of_aggregates(&crypto, &aggregates.each_ref()).unwrap();
    assert_eq!(evidence.verify(&crypto, &roster), Ok(()));
}
