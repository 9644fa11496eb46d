//! The count of release 0.4.0, which ranked by date. It is here to show that the oracle can fail.

use std::time::Duration;

use tidewatch_fleet::Timestamp;
use tidewatch_ledger::trial::person;
use tidewatch_ledger::{Says, Topic};
use tidewatch_muster::Saved;

use crate::world::{Decided, PEOPLE, World};

const JOINS_WITHIN: Duration = Duration::from_secs(30 * 60);

pub fn count(world: &World, node: usize) -> Vec<Option<bool>> {
    let counted = |topic| {
        let mut all = world.held(node, topic);
        all.retain(|it| (it.is_sound() || it.says.protects()) && !it.is_old(world.now(node)));
        all
    };
    let (declared, sightings) = (counted(Topic::RollCalls), counted(Topic::Sightings));
    let ends = |it: &Saved, start: &Saved| match &it.says {
        Says::RollCall { replaces, .. } => replaces.contains(&start.id) && start.at <= it.at,
        Says::EndOfRollCall { ends, .. } => ends.contains(&start.id),
        _ => false,
    };
    let starts = declared.iter().filter(|it| matches!(it.says, Says::RollCall { .. }));
    let open = Vec::from_iter(starts.filter(|start| !declared.iter().any(|it| ends(it, start))));
    let is_an_answer = |it: &Saved| {
        let Says::Sighting { answers, .. } = &it.says else { return false };
        open.iter().any(|start| answers.contains(&start.seal))
            && open
                .iter()
                .all(|start| answers.contains(&start.seal) || it.at.after(JOINS_WITHIN) >= start.at)
    };
    let is_accounted_for = |who: usize| {
        let order = world.known_order(node).iter();
        let locks = order.filter(|it| matches!(it.decided, Decided::LockOn(own, _) if own == who));
        let last_lock = locks.map(|it| it.agreed_time).max().unwrap_or(Timestamp(0));
        let own = || sightings.iter().filter(|it| it.people().contains(&person(who)));
        own()
            .filter(|it| !it.takes_back() && is_an_answer(it) && it.at >= last_lock)
            .any(|answer| own().all(|it| !it.takes_back() || it.at < answer.at))
    };
    (0..PEOPLE).map(|who| (!open.is_empty()).then(|| is_accounted_for(who))).collect()
}
