//! A fleet of production nodes, as the simulator runs them.

use std::time::Duration;

use tidewatch_sim::{Crews, Fleet, Layout, Violation};

use crate::{LINKS, Outcome, PATIENCE, PROPOSALS_MINUTE, Trial};

const FOUNDING_MAX: Duration = Duration::from_secs(120);

pub fn run(trial: &Trial) -> Result<Outcome, Violation> {
    let layout = Layout {
        vessels: 0,
        parallel: true,
        watches_signatures: false,
        ..Layout::new(trial.members, LINKS)
    };
    let mut fleet = Fleet::started(layout, trial.seed);
    let mut crews = Crews::new(PROPOSALS_MINUTE, trial.members * 2, trial.seed);
    fleet.settle(FOUNDING_MAX)?;
    crews.work(&mut fleet, Duration::from_secs(trial.warm_up_s.into()))?;

    let sent = |fleet: &Fleet| fleet.hosts.iter().map(|host| host.traffic().0.bytes).sum::<u64>();
    let (from, sent_before) = (fleet.now(), sent(&fleet));
    crews.work(&mut fleet, Duration::from_secs(trial.window_s.into()))?;
    let (window, bytes_sent) = (from..fleet.now(), sent(&fleet) - sent_before);

    let waits = |fleet: &Fleet| -> Vec<_> {
        let timed = fleet.audit().proposals().filter(|it| window.contains(&it.proposed_at));
        timed.map(|it| it.ordered_at.map_or(PATIENCE, |at| at - it.proposed_at)).collect()
    };
    while waits(&fleet).contains(&PATIENCE) && fleet.now() < window.end + PATIENCE {
        crews.work(&mut fleet, Duration::from_secs(1))?;
    }
    Ok(Outcome { waits: waits(&fleet), bytes_sent, span: window.end - window.start })
}
