//! An old fleet. Some faults show only once a bounded memory has filled and begun to forget.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use crate::{Backup, Fleet, Layout, PROMISED, Profile, Violation};

const POWER_CUTS: usize = 40;
/// No plan has it, or a node would draw the id of one of its earlier starts again.
const SEED: u64 = u64::MAX;

/// The disks, and the time at which they were copied.
type Remains = (Vec<Backup>, Duration);

/// Every plan starts from the same past, which is lived only once for each size of fleet.
static PASTS: Mutex<BTreeMap<usize, Result<Remains, Violation>>> = Mutex::new(BTreeMap::new());

/// For a fleet that has not been started.
pub(super) fn age(fleet: &mut Fleet) -> Result<(), Violation> {
    let founders = fleet.hosts.len();
    let mut pasts = PASTS.lock().unwrap_or_else(|poisoned| poisoned.into_inner());
    let (disks, copied_at) = pasts.entry(founders).or_insert_with(|| live(founders)).clone()?;
    drop(pasts);
    fleet.run(copied_at)?;
    disks.into_iter().enumerate().for_each(|(host, disk)| fleet.replace_disk(host, disk));
    Ok(())
}

fn live(founders: usize) -> Result<Remains, Violation> {
    let mut fleet = Fleet::found(Layout::new(founders, Profile::GEO), SEED);
    for life in 0..POWER_CUTS {
        fleet.hosts.iter_mut().for_each(|host| host.crash());
        (0..founders).for_each(|host| fleet.start(host));
        fleet.settle(PROMISED)?;
        for host in 0..founders {
            fleet.lock_out(host, &format!("P{life}x{host}"));
        }
        fleet.run(Duration::from_secs(1))?;
        fleet.settle(PROMISED)?;
    }
    let disks = fleet.hosts.iter().map(|host| Backup { is_undetectable: true, ..host.back_up() });
    Ok((disks.collect(), fleet.now()))
}
