//! The commands by which a fleet is founded, and its members come and go.
//!
//! No secret key travels. Members and stewards make their keys where they will use them, and only
//! JSON files of public halves and signatures are passed around. See `docs/how-to/membership.md`.

pub mod founding;
pub mod join;
pub mod motion;
pub mod proof;
pub mod refound;
mod rows;
