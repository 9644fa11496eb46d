//! What the API answers with. The server, the client and the OpenAPI file share these types.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Hash, PublicKey, Standing};
use tidewatch_mesh::{Class, Reading};
use utoipa::ToSchema;

use super::Time;
use crate::Role;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    /// Has not yet confirmed with the fleet that it is up to date.
    CatchingUp,
    /// Hears a supermajority and holds its order.
    Live,
    /// Was live, and no longer hears a supermajority.
    Isolated,
}

impl NodeState {
    pub fn word(self) -> &'static str {
        match self {
            NodeState::CatchingUp => "catching_up",
            NodeState::Live => "live",
            NodeState::Isolated => "isolated",
        }
    }
}

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct LateUpdates {
    pub author: String,
    /// The members that have vouched for what its retired key signed.
    pub vouchers: Vec<String>,
}

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Status {
    pub name: String,
    pub state: NodeState,
    /// `active`, or `removed` or `expelled` if it has heard so. Then nobody answers it.
    #[schema(value_type = String)]
    pub standing: Standing,
    /// Drawn afresh at each start, which may be on an old disk.
    #[serde(default)]
    pub start: u32,
    /// Whether it has been live since it started.
    pub has_been_live: bool,
    /// When its view was last known to be current.
    pub as_of: Time,
    /// This node's own clock.
    pub time: Time,
    /// The length of the order that it holds.
    pub position: u64,
    /// Depends only on the order up to `position`.
    #[schema(value_type = String)]
    pub order_hash: Hash,
    /// This node has taken a certified ledger, and lacks the entries that link it to the order that the node
    /// had before. If those entries show a second order, which takes over a third of the weight, the node stops.
    #[serde(default)]
    pub order_unchecked: bool,
    /// Equal on two nodes exactly when their observed state is.
    #[schema(value_type = String)]
    pub observed_digest: Hash,
    /// Whether its observed state has caught up with its neighbours' since it started.
    pub observed_caught_up: bool,
    /// The authors whose observed state it is fetching.
    pub observed_behind: usize,
    /// For the `Idempotency-Ticket` of a batch. Absent while the node reads its log.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub observed_ticket: Option<String>,
    /// As the `memory` in the answer to a batch.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub observed_memory: Option<String>,
    /// Another machine has written observed state with this node's key since this start.
    #[serde(default)]
    pub observed_twin: bool,
    /// Updates that have lately come in under keys that were retired long before. A vessel that was
    /// dark may have brought them, or the accomplice of a key's thief. Ask the vouchers.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub observed_late: Vec<LateUpdates>,
    /// Absent while this node takes every member live. With it, `observed_digest` may be a period behind.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub observed_periodic: Option<super::Periodic>,
    #[serde(default)]
    pub month: super::Traffic,
    /// How much of it a proof of finality can be had for.
    pub certified_position: u64,
    pub epoch: u64,
    pub round: u64,
    /// How many different bodies the last whole round had. With many, rounds are slow and costly.
    #[serde(default)]
    pub bodies: usize,
    pub voting: bool,
    /// Its link is too thin to keep up with the rounds just now, so it has only certified checkpoints and is not `live`.
    pub following: bool,
    /// It keeps only a few links, since its own is thin or metered, or it has a small monthly budget.
    #[serde(default)]
    pub lean: bool,
    /// The neighbour that sends it the rounds, while it is lean or coming back from far behind.
    #[serde(default)]
    pub host: Option<String>,
    /// Its own proposals that are not yet ordered. `/v1/pending` lists everyone's.
    pub pending: usize,
    /// The neighbours that it is linked to.
    pub peers: usize,
    pub link: Link,
    #[serde(default)]
    pub paths: super::Paths,
    pub weight: Weights,
    pub behind: Behind,
    /// The hash of the genesis file.
    #[schema(value_type = String)]
    pub fleet: Hash,
    /// The same, unless the fleet was refounded. It never changes.
    #[schema(value_type = String)]
    pub first_fleet: Hash,
    /// Why it can save nothing, if it can't.
    pub disk_failure: Option<String>,
    /// Whose clock is wrong and what to do, if its own is over 35 s from the time that the fleet keeps.
    pub clock_alarm: Option<String>,
    /// The release that it runs.
    pub version: String,
    /// Why, and what to do, if the fleet has left that release behind.
    pub must_upgrade: Option<String>,
    /// What to do, while the fleet has yet to bring in that release's rules.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub old_rules: Option<String>,
}

/// A node's link to all its peers, as it has measured it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Link {
    pub up: LinkDirection,
    pub down: LinkDirection,
    /// What the node sends, by class. The rest of `up.used_kbit` is headers and retransmissions.
    pub sent_kbit: BTreeMap<String, u64>,
    /// What comes as telemetry and catch-up. The rest of `down.used_kbit` is decisions and headers.
    pub granted_kbit: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LinkDirection {
    /// What it can carry. It is taken for 2,000 until the node has met a limit or seen more.
    pub capacity_kbit: u64,
    pub used_kbit: u64,
    /// How long packets wait in the modem.
    pub queue_ms: u64,
}

impl From<&Reading> for Link {
    fn from(reading: &Reading) -> Link {
        let [up, down] = [reading.up, reading.down].map(|it| LinkDirection {
            capacity_kbit: it.capacity_bits_s / 1000,
            used_kbit: it.used_bits_s / 1000,
            queue_ms: it.queue.as_millis() as u64,
        });
        let sent = |class: Class| (class.name().into(), reading.sent_bits_s[class as usize] / 1000);
        let granted_kbit = reading.streamed_bits_s / 1000;
        Link { up, down, sent_kbit: Class::ALL.map(sent).into(), granted_kbit }
    }
}

/// What a node is still fetching after an absence.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Behind {
    /// How much has come of the certified ledger that it needs to be live, while it fetches one.
    pub checkpoint_percent: Option<usize>,
    /// About how long the authors in `observed_behind` will take, at the present pace.
    pub observed_s: u64,
    /// Old entries of the order. It is live without them.
    pub history_entries: u64,
    /// About how long those will take, if its neighbours' links have room.
    pub history_s: u64,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize, ToSchema)]
pub struct Weights {
    pub reachable: u64,
    /// More than two thirds of `total`.
    pub needed: u64,
    pub total: u64,
}

impl Weights {
    /// How much more weight can be lost before decisions stop. Negative once they have.
    pub fn margin(self) -> i64 {
        self.reachable.cast_signed() - self.needed.cast_signed()
    }
}

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Identity {
    /// The token's name, which its proposals record as their `operator`.
    pub name: String,
    pub role: Role,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// Not yet ordered. It grants nothing.
    Pending,
    /// Ordered and granted, for ever.
    Final,
    /// Ordered and not granted, for ever.
    Refused,
}

/// A proposal, and what became of it. Once ordered, it is the same on every honest node.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Record {
    #[schema(value_type = String)]
    pub id: Hash,
    /// `lockout`, `dispatch`, `clear`, `release`, or another: expect kinds that you don't know.
    pub kind: String,
    #[serde(flatten)]
    pub subject: Subject,
    pub reason: Option<String>,
    /// The work order that it was given.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reference: Option<String>,
    /// The member that signed it.
    pub author: String,
    /// The name of the token that asked for it.
    pub operator: String,
    /// The people who signed it. While it is pending, the fleet has not checked that.
    pub signed_by: Vec<String>,
    /// When it was signed. What expires unless told is dated by the last agreed time that its author
    /// had seen and the time that had run since, and the rest by its author's clock.
    pub made: Time,
    /// It is refused if the fleet's agreed time has passed this when its turn comes.
    pub expires_at: Option<Time>,
    pub status: Outcome,
    /// Its place in the order, from 1. What is refused as `too_old` has none.
    pub position: Option<u64>,
    pub agreed_time: Option<Time>,
    /// Why it was refused, for programs: as in a 409, or `expired`, `withdrawn`, `key_replaced`, `too_old` or `dated_ahead`.
    /// With `repeated`, another proposal under its idempotency key was judged first, and may have been granted.
    /// The last is for a kind that expires unless told, dated over a minute after its `agreed_time`.
    pub code: Option<String>,
    /// Why it was refused, or that it is pending but not saved, for people.
    pub detail: Option<String>,
    /// The decision that it lost to.
    #[schema(value_type = Option<String>)]
    pub conflicts_with: Option<Hash>,
    /// Only in the answer to a repeated `isolated: false`: the decision that says it again, in case
    /// the turbine was called isolated since. This record's `status` says nothing of that one's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub renewal: Option<Hash>,
    /// Only in the answer to an `isolated: false` with an idempotency key: this node has yet to learn all
    /// that it was asked before its start, so an earlier try under that key may have another id. Both count.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_be_a_repeat: bool,
    /// In the answer to a repeated idempotency key: the lockout or dispatch was granted, and has ended since.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub ended: bool,
    /// For a pending `isolated: false` or `stop_work`: no other node is known to have it, so they may still call the
    /// turbine safe. Warn the crew, and say it again at another node.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub only_here: bool,
    /// Only if asked for with `late=true`, since it is this node's own view. True if it is final, but may
    /// have become so after `expires_at`: check that it is still wanted. Null if this node's disk did not
    /// sign it, and so can't tell. Left out if it came in time.
    #[serde(default = "in_time", skip_serializing_if = "is_in_time")]
    pub late: Option<bool>,
}

fn in_time() -> Option<bool> {
    Some(false)
}

fn is_in_time(late: &Option<bool>) -> bool {
    *late == in_time()
}

/// What a decision is about. Each kind has its own few of these fields.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Subject {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub turbine: Option<String>,
    /// The group that is locked out, or in which work stops or resumes. A stop of the whole fleet has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub group: Option<String>,
    /// The parts of the group that is locked out, or that an override acts on. `turbine` is the first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub turbines: Vec<String>,
    /// The stop of work that a `resume` ends.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub stop: Option<Hash>,
    /// For an `extend`: how long after its `agreed_time` the work is due.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub due_in_s: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub lockout: Option<Hash>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub crew: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub dispatch: Option<Hash>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub member: Option<String>,
    /// The crew that a relief replaced.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub relieved: Option<String>,
    /// The crew that was already there, when another was asked for.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub aboard: Option<String>,
    /// The crews that the owners of its locks were of at the time. Rules 6 did not record them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub own_crews: Option<Vec<String>>,
    /// Whose lock it is, who proved the turbine dead, or whose key is offered, enrolled or revoked.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub person: Option<String>,
    /// Those whom it names, or whose grants it overrides.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub people: Vec<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub lock: Option<Hash>,
    /// Who is given a grant.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub to: Option<String>,
    /// The people whose locks an override takes off.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub remove: Vec<String>,
    /// Whether an override ends the lockout.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub release: Option<bool>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub isolated: Option<bool>,
    /// A false that is a person's, though no signature on it counts.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub by_hand: Option<bool>,
    /// The position of the retraction that a report of "isolated" names.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub after: Option<u64>,
    /// When a turbine's having been proved dead lapses.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub until: Option<Time>,
    /// The kind of what is handed over, extended or withdrawn. The other fields of a withdrawal are of that.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub of: Option<String>,
    /// The one that is withdrawn, or forwarded.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub decision: Option<Hash>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub key: Option<String>,
    /// What it does to the register, in sentences.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub changes: Vec<String>,
    /// The rows of the register that it puts or removes.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rows: Option<Rows>,
    /// The locked turbines for which a removal or an expulsion counted as a retraction, and those
    /// that a retraction stood for besides `turbine`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub retracted: Vec<String>,
    /// The lockout or dispatch that is handed over or extended, or that the stewards override.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub grant: Option<Hash>,
    /// The hold that it ends or, for a lockout that was restored to a turbine which has another, that it is.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub hold: Option<Hash>,
    /// What the stewards approved, in full.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub act: Option<serde_json::Value>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Rows {
    pub turbines: Vec<String>,
    pub crews: Vec<String>,
    pub people: Vec<String>,
}

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct OrderPage {
    pub entries: Vec<Record>,
    /// Unless it is null, ask again with this as `after`.
    pub next: Option<u64>,
}

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct PendingPage {
    pub pending: Vec<Record>,
    /// Unless it is null, ask again with this as `after`.
    #[schema(value_type = Option<String>)]
    pub next: Option<Hash>,
}

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Members {
    pub current: bool,
    pub as_of: Time,
    pub epoch: u64,
    /// The version of the rules in force.
    pub rules: u16,
    pub members: Vec<Member>,
}

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Member {
    pub name: String,
    pub weight: u32,
    /// `active`, `removed` or `expelled`.
    #[schema(value_type = String)]
    pub status: Standing,
    #[schema(value_type = String)]
    pub key: PublicKey,
    /// The newest rules that it has said it can run.
    pub rules: u16,
    /// It only dials out.
    pub vessel: bool,
    /// Whether this node hears it now. Unlike the rest, this differs from node to node.
    pub reachable: bool,
}

impl From<tidewatch_node::State> for NodeState {
    fn from(state: tidewatch_node::State) -> NodeState {
        match state {
            tidewatch_node::State::CatchingUp => NodeState::CatchingUp,
            tidewatch_node::State::Live => NodeState::Live,
            tidewatch_node::State::Isolated => NodeState::Isolated,
        }
    }
}
