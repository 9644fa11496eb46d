//! Only older programs sign a retraction that names an id. It bars the turbine that has that id, or nothing.

use tidewatch_ledger::{Decision, Refusal, Retracted};

use crate::fleet::{Fleet, lockout};
use crate::site::{PLATFORM, founding};

#[test]
fn an_id_that_no_live_grant_has_is_refused_and_bars_nothing_then_or_later() {
    for mut fleet in [Fleet::of(4), Fleet::with(&founding())] {
        let signers = Vec::from_iter(fleet.ledger.register().map(|_| "sam"));
        fleet.ask(0, &signers, lockout("T001")).unwrap();
        let late = fleet.signed(0, &signers, lockout("T002"));
        let late = fleet.sign_request(0, late);
        let by_id = Decision::Retraction(Retracted::Lockout(late.id()));
        assert_eq!(fleet.decide(PLATFORM, by_id.clone()), Err(Refusal::NoSuchLockout));
        assert_eq!(fleet.order(&[&late]), [Ok(late.id())]);
        assert_eq!((fleet.ledger.bars().count(), fleet.ledger.unheeded().count()), (0, 1));

        fleet.decide(3, by_id).unwrap();
        assert_eq!(Vec::from_iter(fleet.ledger.bars().map(|it| it.0)), ["T002"]);
    }
}
