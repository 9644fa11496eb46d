//! Was this judged before?
//!
//! Each part answers for one way in which the same wish can come twice. All are bounded, and each
//! says here how it errs once it has forgotten.
//!
//! | Part | Remembers | For how long | And then |
//! |---|---|---|---|
//! | `watermarks` | A proposal's origin | About a thousand starts of its node | It gets no entry |
//! | `withdrawn` | The id of one that was withdrawn unsigned | The last 32 from each member | It is refused again |
//! | `forwarded` | The id of one under a retired key | For ever, and so only 1,024 are taken | |
//! | `spent` | A person's signature | A day, and at most 256 of a key | It is refused, but for a retraction |
//! | `retakes` | That a request's like was withdrawn | While its grant lives, or 32 of a node's | Older tries are refused |
//! | `repeats` | An idempotency key | The fleet's last 4,096, and 16 of each member | Its node must know it |
//!
//! The first three are about one proposal, and [`Ledger::is_spent`](crate::Ledger::is_spent) asks
//! them all. The rest are about another proposal for the same request, which gets an entry of its own.

pub(crate) mod forwarded;
pub(crate) mod repeats;
pub(crate) mod retakes;
pub(crate) mod spent;
pub(crate) mod watermarks;
pub(crate) mod withdrawn;
