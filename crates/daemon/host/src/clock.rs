//! The machine's clocks, read as the values that the node takes.

use std::time::{Duration, SystemTime};

use rustix::time::{ClockId, clock_gettime};
use tidewatch_fleet::{Now, Timestamp};
use tidewatch_node::Boot;

/// `Instant` stands still while the machine is suspended, and a node that woke from a suspend
/// would believe that it had just heard from its peers. The boot clock keeps counting.
#[derive(Debug, Clone, Copy)]
pub struct Clock {
    started: Duration,
}

impl Clock {
    pub fn start() -> Clock {
        Clock { started: since_boot() }
    }

    pub fn now(&self) -> Now {
        Now { wall: wall(), uptime: since_boot() - self.started }
    }
}

pub fn wall() -> Timestamp {
    Timestamp(0).after(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default())
}

/// Which run of the kernel this is. With no id from the kernel, every start counts as a reboot.
pub fn boot() -> Boot {
    let text = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
    let id = u128::from_str_radix(&text.trim().replace('-', ""), 16);
    Boot { id: id.unwrap_or_else(|_| rand::random()), age: since_boot() }
}

fn since_boot() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().expect("the machine has booted")
}
