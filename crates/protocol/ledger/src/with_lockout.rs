//! One request that locks a turbine out and sends a crew to it, all or nothing.
//!
//! The request is a [`Decision::Dispatch`] that cites its turbine in place of a lockout, and whose consent
//! names that turbine. So it expires, is signed and is withdrawn just as any dispatch is.
//!
//! It is no new kind of decision, because release 0.3.0 could not read one. A liar could then enclose
//! it in a withdrawal, and the two releases would give that withdrawal different verdicts. As it is, both
//! read the request, and rules before 8 refuse it as a dispatch to a lockout that does not exist.

use tidewatch_fleet::{Hash, Timestamp};

use crate::edition::Edition;
use crate::{Consent, Decision, Request};

/// The lockout has the id of the decision. This is the id of its dispatch.
pub fn dispatch_made_with(lockout: Hash) -> Hash {
    Hash::of("dispatch made with", &lockout)
}

fn in_place_of_a_lockout(turbine: &str) -> Hash {
    Hash::of("new lockout of", turbine)
}

impl Decision {
    /// It needs [`Request::locking_out`] too.
    pub fn lockout_and_dispatch(turbine: &str, crew: String) -> Decision {
        Decision::Dispatch { lockout: in_place_of_a_lockout(turbine), crew }
    }
}

impl Request {
    /// Names the turbine of a [`Decision::lockout_and_dispatch`]. A draft dates the consent afresh.
    pub fn locking_out(self, turbine: String, at: Timestamp) -> Request {
        let consent = Consent { at, turbine: Some(turbine), ..Consent::default() };
        Request { consent: Some(consent.into()), ..self }
    }

    /// The turbine that it locks out, if it also sends a crew there.
    pub fn locks_out_and_dispatches(&self) -> Option<&String> {
        let Decision::Dispatch { lockout, .. } = self.decision else { return None };
        self.consent.as_ref()?.turbine.as_ref().filter(|it| in_place_of_a_lockout(it) == lockout)
    }

    /// The same, under rules that know of such requests.
    pub(crate) fn with_lockout(&self, edition: Edition) -> Option<&String> {
        self.locks_out_and_dispatches().filter(|_| edition >= Edition::Rules8)
    }

    /// The turbines that it would lock out, with a crew or without.
    pub(crate) fn locks_out(&self, edition: Edition) -> &[String] {
        self.with_lockout(edition).map_or(self.decision.turbines(), std::slice::from_ref)
    }

    /// The name that commands, records and screens use for it.
    pub fn kind(&self) -> &'static str {
        self.locks_out_and_dispatches().map_or(self.decision.kind(), |_| "lockout_and_dispatch")
    }
}
