//! Members come and go, on real processes and with the commands that stewards and operators type.

mod adoption;
mod changes;
mod forks;
mod founding;
mod halts;
mod keys;
mod office;
mod recoveries;
mod refounding;
mod stolen_links;
#[path = "../support/mod.rs"]
mod support;
mod upgrades;
