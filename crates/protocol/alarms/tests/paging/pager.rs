//! The logic under test, as the server runs it.

use std::time::Duration;

use tidewatch_alarms::{Annunciator, Look, Sight, dangers};
use tidewatch_api_types::RaisedAlarm;
use tidewatch_fleet::Timestamp;
use tidewatch_ledger::{Declared, Incident, Ledger, Proposal, Says};

#[derive(Default)]
pub struct Pager(Annunciator);

impl Pager {
    pub fn look(
        &mut self,
        (ledger, pending, unkept): (&Ledger, &[Proposal], &[Incident]),
        sight: Sight,
        uptime: Duration,
        time: Timestamp,
    ) {
        let (standing, era) =
            (dangers(ledger, pending.iter(), unkept, &Default::default()), ledger.incident_era());
        let (proven, (heads, news)) =
            ((sight >= Sight::Live).then_some(uptime), Default::default());
        self.0.note(&Look { standing, sight, uptime, proven, time, heads, era, news });
    }

    pub fn raised(&self) -> Vec<RaisedAlarm> {
        self.0.raised().map(|it| RaisedAlarm::clone(it)).collect()
    }

    pub fn draft(&self, id: &str) -> Says {
        Says::Acknowledgement { alarm: self.0.receipt(id).unwrap(), about: String::new() }
    }

    pub fn is_for_the_order(says: &Says) -> bool {
        Annunciator::closes_an_incident(says)
    }

    pub fn read(&mut self, own_node: &str, signed: &Declared) {
        self.0.acknowledge(own_node, signed);
    }

    pub fn restart(&mut self) {
        self.0 = serde_json::from_str(&serde_json::to_string(&self.0).unwrap()).unwrap();
    }
}
