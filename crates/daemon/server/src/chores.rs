//! The pauses of the node's own periodic chores.
//!
//! Waking a thread costs more than most chores do. So all of them count their periods from one
//! instant, and those that fall due together share a wake-up.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);

/// Returns within `period`. Each chore's period should be a multiple of the shorter ones.
pub(crate) async fn next_turn(period: Duration) {
    let turns = ORIGIN.elapsed().as_nanos() / period.as_nanos() + 1;
    tokio::time::sleep_until(
        (*ORIGIN + Duration::from_nanos((turns * period.as_nanos()) as u64)).into(),
    )
    .await
}
