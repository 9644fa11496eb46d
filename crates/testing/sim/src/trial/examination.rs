//! What a settled fleet must be able to show: on every member the whole order, whatever that
//! member skipped or lost, and a proof of finality that needs nothing but the genesis file.

use std::time::Duration;

use tidewatch_fleet::Hash;
use tidewatch_ledger::Entry;

use crate::{Fleet, Violation};

const PAGE_ENTRIES: usize = 50;

pub(crate) fn examine(fleet: &mut Fleet, limit: Duration) -> Result<(), Violation> {
    let order: Vec<Entry> = fleet.audit().order().cloned().collect();
    let granted = order.iter().find(|entry| entry.refusal.is_none()).map(|it| it.proposal.id());
    let mut hosts: Vec<usize> = (0..fleet.hosts.len()).collect();
    let until = fleet.now() + limit;
    loop {
        let mut why = None;
        for host in std::mem::take(&mut hosts) {
            if let Some(lacking) = lacks(fleet, host, &order, granted)? {
                why = Some(format!("host {host} {lacking}"));
                hosts.push(host);
            }
        }
        match why {
            None => return Ok(()),
            Some(why) if fleet.now() >= until => return Err(Violation::Stuck { limit, why }),
            Some(_) => fleet.run(Duration::from_secs(1))?,
        }
    }
}

/// What the host has yet to fetch. Asking for it sets off the fetch.
fn lacks(
    fleet: &mut Fleet,
    host: usize,
    order: &[Entry],
    granted: Option<Hash>,
) -> Result<Option<String>, Violation> {
    let is_covered = fleet.audit().answers_for(&fleet.hosts[host]);
    let Some(archive) = fleet.hosts[host].archive().filter(|_| is_covered) else { return Ok(None) };
    let mut rest = order;
    while let Some(next) = rest.first() {
        let page =
            archive.page(next.position - 1, PAGE_ENTRIES.min(rest.len())).unwrap_or_default();
        if page.is_empty() {
            return Ok(Some(format!("lacks position {}", next.position)));
        }
        let differs = Violation::TwoOrders { host, position: next.position };
        rest = rest.strip_prefix(page.as_slice()).ok_or(differs)?;
    }
    match granted.map(|id| archive.prove_final(&id)) {
        Some(Err(why)) => Ok(Some(format!("has no proof: {why}"))),
        Some(Ok(proof)) => {
            proof.verify_with(&fleet.crypto, &fleet.genesis).map(|_| None).map_err(|error| {
                Violation::Broke { host, how: format!("its proof of finality fails: {error}") }
            })
        }
        None => Ok(None),
    }
}
