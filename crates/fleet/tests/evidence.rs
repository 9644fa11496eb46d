use tidewatch_fleet::{Crypto, Evidence, Hash, Height, MemberId, Purpose, Sum, trial};

/// Member 0 forks. 35 others sign a body each, and all count as often as a sum allows.
#[test]
#[should_panic(expected = "and no proof")] // Open: votes-9
fn any_two_sums_that_hold_and_show_a_fork_make_evidence() {
    let (crypto, roster) = (Crypto::new(Hash::ZERO), trial::genesis(&[1; 112]).roster());
    let padded = |branch: u16, times: usize| {
        let sign = |id: u16| {
            let content = Hash::of("body", &if id == 0 { branch } else { id });
            let key = trial::member_key(id.into());
            crypto.sign_sum(&key, MemberId(id), Purpose::Event, Height::default(), content)
        };
        let terms: Vec<_> = (0..36).map(sign).collect();
        let sum = crypto.add_sums(&Vec::from_iter(terms.iter().cycle().take(36 * times)));
        crypto.check_sums(&roster, &[&sum])
    };
    for times in [1, Sum::MULTIPLICITY_MAX / 2, Sum::MULTIPLICITY_MAX] {
        if let (Some(first), Some(second)) = (padded(1000, times), padded(2000, times)) {
            let evidence = Evidence::of_sums(&crypto, &[&first, &second]);
            assert!(evidence.is_some(), "both hold, with each member {times} times, and no proof");
        }
    }
}
