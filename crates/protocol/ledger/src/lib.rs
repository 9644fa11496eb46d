//! What the final order means.
//!
//! Agreement hands every honest node the same proposals in the same order. The [`Ledger`] judges
//! each of them once, at its place, by rules that look at nothing but the order so far. It can be
//! summed up in a [`Checkpoint`], which members attest to, and a [`Certificate`] of attestations
//! lets a returning node, or an outsider with a [`Proof`], believe it without replaying anything.
//!
//! `ledger` takes a head, and `work` holds the rules for turbines and people. `once` sees that nothing
//! is granted twice, and `refounding` carries a fleet's ledger over to the one that takes its place.

mod chain;
mod checkpoint;
mod consent;
mod decision;
mod declaration;
mod edition;
mod entry;
mod grown;
mod incidents;
mod isolation;
mod ledger;
mod lockouts;
mod membership;
pub mod merkle;
mod motion;
mod names;
mod once;
mod passkey;
mod permit;
mod premise;
mod proof;
mod proposal;
mod readiness;
mod reference;
mod refounding;
mod refusal;
mod register;
mod strays;
mod succession;
pub mod trial;
mod unverified;
mod vouches;
mod with_lockout;
pub mod words;
mod work;

pub use chain::Chain;
pub use checkpoint::{Certificate, CertificateError, Checkpoint, Listing, PIECE_BYTES};
pub use consent::{Consent, MalformedKey, PersonalKey, PersonalSignature, Signer};
pub use decision::{Aboard, Decision, Enclosed, Override, Retracted};
pub use declaration::{
    Declaration, Declared, Declarers, KeyState, Place, ROLL_CALLS_NAMED_MAX, SIGHTED_MAX, Says,
    SignedDeclaration, Topic,
};
pub use entry::{Boarding, Entry, Leaf, Scope};
pub use incidents::{Barred, Cause, Closed, Incident, Mark};
pub use isolation::{Basis, Isolation, PROVED_DEAD_MAX, ProvedDead};
pub use ledger::deadlines::{deadlines, judging_time};
pub use ledger::rules5::Recall;
pub use ledger::{CLOCK_ERROR_MAX, LEAD_MAX, Ledger};
pub use lockouts::{Dispatch, Lock, Lockout, Owner, REFOUNDING_STEP};
pub use membership::{Expulsion, LIABLE_FOR};
pub use motion::{Act, Approval, Approved, Grant, Motion};
pub use names::{Index as NameIndex, canonical, has_same_readings, is_same_name, skeleton};
pub use once::forwarded::Forward;
pub use once::repeats::{KeyHash, Once};
pub use once::watermarks::{Memory, SEQUENCE_WINDOW, start_under};
pub use passkey::{Assertion, Passkey};
pub use permit::{Check, Permit, Stamp};
pub use premise::Revisions;
pub use proof::{EquivocationProof, FinalityProof, Proof, ProofError};
pub use proposal::{
    EXPULSION_BYTES_MAX, Invalid, Origin, PROPOSAL_BYTES_MAX, Proposal, REASON_BYTES_MAX, Request,
};
pub use readiness::{Call, Readiness};
pub use reference::split_reference;
pub use refounding::doubt::Doubt;
pub use refounding::restoring::{Held, Hold, Restore, Safeguard, Void};
pub use refounding::{Refounding, RefoundingError};
pub use refusal::Refusal;
pub use register::{Amendment, Crew, Flaw, Leaving, Person, Register, Replaced, Role, Turbine};
pub use strays::{Astray, Stray};
pub use succession::Succession;
pub use unverified::UnverifiedProposal;
pub use vouches::{VOUCHED_SNAPSHOTS_MAX, Vouch, Vouches};
pub use with_lockout::dispatch_made_with;
pub use work::Offer;
pub use work::groups::{Group, PARTS_MAX, Part, part_id};
pub use work::stops::Stop;
pub use work::supplement::Unheeded;
pub use work::worksite::{SitePart, Worksite};
