//! What an upgraded node tells nodes of release 0.3.0, in a fleet with no register.
//!
//! There, release 0.3.0 calls a turbine safe unless a member *claims* the turbine and doubts it. A claim stands until its
//! author's next heartbeat. So an upgraded platform that made no claims would make its turbines safe at those nodes,
//! even with its bridge dead. Until rules 8 shut those nodes out, it therefore claims each turbine that it has a record
//! of, and doubts them all. This release reads no claims.

use tidewatch_fleet::{Hash, RULES_WITHOUT_0_3_0};
use tidewatch_ledger::{Ledger, canonical, skeleton};

use super::message::Tag;

const CLAIM: [u8; 2] = [0xc1, 0xa1];

/// The claims to doubt. The first stands for every turbine that has had no isolation report.
pub(super) fn claims(ledger: &Ledger, has_a_record: impl Fn(&str) -> bool) -> Vec<Tag> {
    if ledger.register().is_some() || ledger.roster().rules >= RULES_WITHOUT_0_3_0 {
        return Vec::new();
    }
    let turbines = ledger.lockouts().map(|it| &it.turbine).filter(|it| has_a_record(it));
    let names = turbines.map(|name| {
        let [a, b, c, ..] = Hash::of("claimed turbines", &Vec::from_iter(skeleton(name))).0;
        let [d, e, f, ..] = Hash::of("claimed turbine", &canonical(name)).0;
        [a, b, c, d, e, f]
    });
    let claim = |[a, b, c, d, e, f]: [u8; 6]| Tag([CLAIM[0], CLAIM[1], a, b, c, d, e, f]);
    [[0; 6]].into_iter().chain(names).map(claim).collect()
}
