//! The requests and answers of the HTTP API. The server, its clients and the OpenAPI file share them.

mod alarms;
mod answers;
pub mod csv;
mod drafts;
mod export;
mod isolation_state;
mod limits;
mod listening;
mod lockouts;
mod paths;
mod permits;
mod problem;
mod proofs;
pub mod record;
mod register;
mod role;
pub mod text;
mod time;
mod traffic;
mod trend;
mod values;
mod what_if;

pub use tidewatch_node::presence::ANY_TURBINE;

pub use self::alarms::*;
pub use self::answers::*;
pub use self::drafts::*;
pub use self::export::*;
pub use self::isolation_state::*;
pub use self::limits::*;
pub use self::listening::*;
pub use self::lockouts::*;
pub use self::paths::*;
pub use self::permits::*;
pub use self::problem::*;
pub use self::proofs::*;
pub use self::register::*;
pub use self::role::*;
pub use self::time::*;
pub use self::traffic::*;
pub use self::trend::*;
pub use self::values::*;
pub use self::what_if::*;
