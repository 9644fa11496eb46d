//! What is asked for. A `probe` or a gap shows what we lack, `catch_up` asks for it within the
//! `window`, and `serve` is the other end.

pub mod assembly;
pub mod bearings;
pub mod catch_up;
pub mod dead_ends;
pub mod headroom;
pub mod probe;
pub mod serve;
pub mod window;
