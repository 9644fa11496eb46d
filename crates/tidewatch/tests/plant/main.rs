//! What a plant meets, tried as it would be there: the demo, the console in a real browser, the
//! bridges against a real broker and real OPC UA programs, and the package.

mod bridge;
mod browser;
mod clients;
mod console;
mod demo;
mod muster;
mod opcua;
mod package;
mod phone;
mod readme;
#[path = "../support/mod.rs"]
mod support;
mod trend;
