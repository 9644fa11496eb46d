//! The muster's rules: in stories that are written out, and in drawn stories that an oracle judges in true time.

mod by_dates;
mod drawn;
mod room;
mod stories;
mod world;
