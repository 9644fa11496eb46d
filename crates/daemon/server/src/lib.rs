//! The daemon: the threads that drive a node, its HTTP API, and the console.

pub mod api;
mod chores;
mod month;
pub mod permit;
pub mod run;
pub mod runtime;
pub mod share;
pub mod signing_page;
