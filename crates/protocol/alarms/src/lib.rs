//! Which alarms stand, which of them page, and what an acknowledgement covers.
//!
//! **An alarm pages until someone has signed for everything in it.** No date decides what a signature covers.
//!
//! A [`Survey`] lists what stands at a node, and a [`Look`] adds the incidents that the order has shown, however
//! short they were. The [`Annunciator`] turns looks into occurrences, which page until it is given an acknowledgement
//! whose receipt covers them. None of this does any I/O.

mod annunciator;
mod dangers;
mod evacuations;
mod look;
mod occurrence;
mod receipt;
mod standing;
mod summary;
mod survey;

pub use annunciator::Annunciator;
pub use dangers::{Sighted, dangers};
pub use look::{Look, Sight, is_unsure};
pub use standing::{Evidence, Facts, Names, Standing};
pub use survey::{Describe, Survey, contact_with};
