//! What every Tidewatch program needs of its machine: clocks, files, logs and certificates.

pub mod clock;
pub mod cryptography;
pub mod files;
pub mod inert;
pub mod logging;
pub mod manifest;
pub mod meters;
pub mod release;
pub mod trust;
