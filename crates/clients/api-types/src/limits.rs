//! Limits that both the server and its clients keep.

use std::time::Duration;

pub const IDEMPOTENCY_KEY_BYTES_MAX: usize = 255;

/// A longer wait is cut to this, and the client asks again.
pub const WAIT_MAX: Duration = Duration::from_secs(300);

/// Fewer would too often be a slip that happens to name something.
pub const ID_DIGITS_MIN: usize = 8;

/// A stream's longest silence, so that a client can tell a quiet fleet from a lost node.
pub const HEARTBEAT: Duration = Duration::from_secs(5);
