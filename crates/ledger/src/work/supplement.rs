//! What rules 8 keep, and the layout of rules 7 has no place for.
//!
//! A fleet that moves to rules 8 opens the supplement with its first head under them. The head that
//! brings them in can't do it, since older programs judge that head too.

use serde::{Deserialize, Serialize};

use super::Work;
use crate::Register;

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Supplement {}

impl Work {
    /// Comes before each head of rules 8. Older rules took words on weaker evidence, and let some turbines
    /// do without. So every live lockout needs a new word or a new proving.
    pub fn open_supplement(&mut self, position: u64) {
        if self.supplement.is_none() {
            self.supplement = Some(Supplement::default());
            self.lockouts.doubt_each(|_| true, position);
        }
    }

    pub fn gives_permits(&self) -> bool {
        self.supplement.is_some() && self.register.is_some()
    }

    /// For a register that is about to replace the present one. With no register, any member could give
    /// a word. And only a turbine's row says which platform watches over it.
    pub(super) fn doubt_words_from_before_their_rows(&mut self, next: &Register, position: u64) {
        let gets_its_row = |turbine: &str| match &self.register {
            Some(before) => before.turbine(turbine).is_err() && next.turbine(turbine).is_ok(),
            None => true,
        };
        self.lockouts.doubt_each(gets_its_row, position);
    }
}
