//! The work order that a request is for.
//!
//! It is written at the start of the reason. So people sign it, a lockout's tag shows it, and every release can
//! read the request.

use crate::{Invalid, Request};

const OPENING: &str = "[ref ";
/// It leaves over half of a lockout's tag to the reason.
pub(crate) const REFERENCE_BYTES_MAX: usize = 40;

impl Request {
    /// Call it once the reason is set.
    pub fn with_reference(self, reference: &str) -> Result<Request, Invalid> {
        let rest = self.reason.as_ref().map_or(String::new(), |reason| format!(" {reason}"));
        let reason = Some(format!("{OPENING}{reference}]{rest}"));
        is_well_formed(reference).then_some(Request { reason, ..self }).ok_or(Invalid::Reference)
    }
}

/// The reference in a request's or a lockout's reason, and the rest of that reason.
pub fn split_reference(reason: Option<&str>) -> (Option<&str>, Option<&str>) {
    let parts = reason.and_then(|it| it.strip_prefix(OPENING)?.split_once(']'));
    match parts.filter(|(reference, _)| is_well_formed(reference)) {
        Some((reference, "")) => (Some(reference), None),
        Some((reference, rest)) => (Some(reference), Some(rest.strip_prefix(' ').unwrap_or(rest))),
        None => (None, reason),
    }
}

fn is_well_formed(reference: &str) -> bool {
    (1..=REFERENCE_BYTES_MAX).contains(&reference.len())
        && reference.trim() == reference
        && reference.bytes().all(|it| matches!(it, b' '..=b'~') && it != b']')
}
