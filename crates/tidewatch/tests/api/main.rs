//! The HTTP API and the commands, tried from outside against real processes.
//!
//! Answers are read as bare JSON, not through the program's own types, so that renaming a field
//! fails here as it would for a client.

mod access;
mod commands;
mod decisions;
mod export;
mod formats;
mod freshness;
mod greed;
mod http;
mod interests;
mod monitoring;
mod order;
mod outcomes;
mod patience;
mod pauses;
mod root;
mod sessions;
#[path = "../support/mod.rs"]
mod support;
mod whole_wait;
mod working_day;
