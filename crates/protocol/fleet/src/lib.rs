//! Who is in a fleet, what they weigh, and how they sign. Every other crate builds on this one.

mod aggregate;
mod bls;
mod bytes;
pub mod codec;
mod crypto;
mod curve;
mod equivocation;
mod evidence;
mod genesis;
mod half_aggregate;
mod hash;
pub mod hash_chain;
mod keys;
mod member_set;
mod meter;
mod recent;
mod roster;
mod time;
pub mod trial;
mod wide;

pub use aggregate::{Aggregate, BlsSignature, CheckedAggregate};
pub use crypto::{Crypto, Purpose, Statement};
pub use equivocation::{Claim, Equivocation, EquivocationError, SignedClaim};
pub use evidence::Evidence;
pub use genesis::{Genesis, GenesisError, Inheritance};
pub use half_aggregate::HalfAggregate;
pub use hash::{HalfHash, Hash};
pub use hash_chain::ChainFork;
pub use keys::{BlsKey, Possession, PublicKey, PublicKeys, SecretKey, Signature};
pub use member_set::{MemberSet, NOBODY};
pub use meter::Work;
pub use roster::{
    MEMBERS_MAX, Member, MemberId, RULES, RULES_NEWEST, RULES_OLDEST, RULES_WITHOUT_0_3_0, Roster,
    Rules, Standing, Stewards, Weight, read_address, without_zone,
};
pub use time::{Epoch, Height, IncarnationId, Now, Round, Timestamp};
