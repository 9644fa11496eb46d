//! All the I/O around a node: its links, its disk, its clocks and its clients.
//!
//! Each group below uses only those that follow it.

// The commands.
pub mod cli;
pub mod demo;
pub mod mqtt;
mod permit;
pub mod run;
pub mod signing_page;

// What the bridges to a plant share.
pub mod bridge;

// A node's HTTP interface, from both sides.
pub mod api;
pub mod client;

// What drives a node, and what finds a new key its place.
pub mod chain;
pub mod runtime;

// People's keys.
pub mod keystore;

// Links and storage.
pub mod disk;
pub mod folder;
pub mod transport;

// The machine.
pub mod clock;
pub mod cryptography;
pub mod files;
mod inert;
pub mod logging;
pub mod meters;
mod month;
pub mod release;
pub mod share;
mod trust;
