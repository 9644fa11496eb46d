//! No step of the clocks moves the fleet's time, however many of them it hits.
//!
//! A node that starts has only its wall clock to go by. So nothing is promised once liars, and hosts
//! that have started on a wrong clock, weigh a third.

use std::time::Duration;

use tidewatch_fleet::Roster;

use crate::{Host, Violation};

/// A wall clock that is within a second is taken as it is.
const SIGNED_ERROR_MAX: Duration = Duration::from_millis(1100);
/// Events round their time up, and agreed time rises to meet a proposal's date.
const AGREED_LEAD_MAX: Duration = Duration::from_secs(8);

#[derive(Default)]
pub(crate) struct Timekeeping {
    is_excused: bool,
}

impl Timekeeping {
    pub fn check(
        &mut self,
        now: Duration,
        hosts: &[Host],
        roster: &Roster,
    ) -> Result<(), Violation> {
        let is_sound = |host: &&Host| host.is_honest() && !host.has_started_on_a_wrong_clock();
        let unsound = hosts.iter().filter(|it| !is_sound(it)).map(|it| it.member).collect();
        self.is_excused |= roster.weight_of(&unsound) >= roster.honest_minimum();
        let slewed = now / 1000;
        for host in hosts.iter().filter(|it| !self.is_excused && is_sound(it)) {
            let Some(node) = host.node() else { continue };
            let time = host.config.genesis.founded.after(now);
            let signed = node.steadied(host.clock(now)).wall;
            let (error, lead) = (
                signed.since(time).max(time.since(signed)),
                node.ledger().agreed_time().since(time),
            );
            if error > SIGNED_ERROR_MAX + slewed || lead > AGREED_LEAD_MAX + slewed {
                return Err(Violation::TimeStepped { host: host.index, by: error.max(lead) });
            }
        }
        Ok(())
    }

    pub fn is_excused(&self) -> bool {
        self.is_excused
    }
}
