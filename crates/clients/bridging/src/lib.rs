//! What a bridge makes of a plant's report on whether a turbine is isolated.
//!
//! **A `false` is owed** until the node has flushed it, or an order that was proved current after it still
//! shows the turbine's *bar*: a retraction that nothing has answered. Until then it stays at the broker or
//! in a file. **A `true` needs evidence** that a living plant has just said it. Silence orders nothing, and
//! makes the turbine unknown.
//!
//! A [`Topic`] (MQTT) or a [`Variable`] (OPC UA) says what was [`Heard`]. A [`Speaker`] turns that, and a
//! [`Sight`] of the order, into requests to the node and a report. Times are uptimes of the bridge, and
//! arrive as arguments, so the simulator runs what ships.

mod debt;
mod sight;
mod speaker;
mod topic;
mod variable;

use std::time::Duration;

pub use self::debt::Receipt;
pub use self::sight::{Bar, Locked, Sight};
pub use self::speaker::{Answer, Ask, Fate, Heard, Hearing, Speaker, Warning};
pub use self::topic::{Memory, Message, Said, Topic, is_recent};
pub use self::variable::{Reading, Span, Variable};

/// No node counts on an isolation report that is older.
pub const REPORT_LIFE: Duration = Duration::from_secs(30);
/// A plant repeats its isolation report every ten seconds. One that takes over twice that has been
/// silent.
const SILENCE: Duration = Duration::from_secs(20);
/// A running plant's next `false` has come by then. It is under [`SILENCE`], so a plant that turns to
/// `true` is not taken for one that has fallen silent.
pub const REPEAT_WAIT: Duration = Duration::from_secs(15);
