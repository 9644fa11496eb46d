//! Liars that are written out move by move, each against one promise. All times are simulated.

mod copies;
mod expulsions;
mod halts;
mod listers;
mod loners;
mod newcomers;
mod progress;
mod roll_call_messages;
mod short_cuts;
mod thirds;
mod trust;
mod whispers;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
