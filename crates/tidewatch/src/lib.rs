//! The demo: a small fleet on this machine. The crate's program joins the daemon and its clients.

pub mod demo;
