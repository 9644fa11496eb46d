//! Every way in which a proposal can lose, each with a stable code and a sentence for people.

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Hash, Weight};

use crate::Flaw;

/// Why a proposal was not granted. It is part of the order, so new reasons go at the end.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Refusal {
    #[error("it expired before it was ordered")]
    Expired,
    #[error("its author is no longer a member")]
    NotAMember,
    #[error("the turbine is already claimed by lockout {lockout}")]
    TurbineLocked { lockout: Hash },
    #[error("no live lockout has that id")]
    NoSuchLockout,
    #[error("lockout {lockout} is still pending; wait until it is final")]
    LockoutNotFinal { lockout: Hash },
    #[error("the lockout is already claimed for a crew by dispatch {dispatch}")]
    LockoutHasCrew { dispatch: Hash },
    #[error("the crew is already claimed by dispatch {dispatch}")]
    CrewBusy { dispatch: Hash },
    #[error("no live dispatch has that id")]
    NoSuchDispatch,
    #[error("only the one who made the dispatch, or was handed it, may do that")]
    NotDispatcher,
    #[error("only the one who holds the lockout may do that")]
    NotHolder,
    #[error("a crew is aboard or on its way; dispatch {dispatch} must be cleared first")]
    CrewAboard { dispatch: Hash },
    #[error("the lockout is being released by {release}")]
    Releasing { release: Hash },
    #[error("the same, or something that would defeat it, is already pending as {proposal}")]
    AlreadyPending { proposal: Hash },
    #[error("the fleet holds too many lockouts, and this member its share; release some")]
    TooManyLockouts,
    #[error("it has {approvals} valid approvals from current stewards, and needs {needed}")]
    NotApproved { approvals: u8, needed: u8 },
    #[error("this motion was judged before, as decision {decision}, and that verdict stands")]
    ApprovalUsed { decision: Hash },
    #[error("the motion has lapsed; the stewards must approve a new one")]
    MotionLapsed,
    #[error("no active member has that name")]
    NoSuchMember,
    #[error("only a removed or expelled member can be readmitted")]
    NotFormerMember,
    #[error(
        "it would move {moved} of voting weight at once, and the most is {allowed}; \
         make the change in smaller steps"
    )]
    TooMuchWeight { moved: Weight, allowed: Weight },
    #[error("too many members were changed at the same moment; draft this motion again")]
    TooManyChanges,
    #[error(
        "the roster would be unsound: names and keys must be well formed, proven and new, \
         some weight and a platform must remain, and between one and all of the stewards must be needed"
    )]
    UnsoundRoster,
    #[error("the evidence convicts nobody who is not convicted already")]
    NoConviction,
    #[error("the evidence does not hold")]
    FalseEvidence,
    #[error("a motion can be proposed only at the member that it names")]
    WrongProposer,
    #[error("the rules in force are as new as that already")]
    RulesNotNewer,
    #[error("a weight of {ready} can run those rules, and {needed} must. Upgrade more members")]
    NotReady { ready: Weight, needed: Weight },
    #[error("the register has no turbine {name}")]
    UnknownTurbine { name: String },
    #[error("the register has no crew {name}")]
    UnknownCrew { name: String },
    #[error("the register has nobody named {name}")]
    UnknownPerson { name: String },
    #[error("this is a trial fleet with no register, so it knows no people")]
    NoRegister,
    #[error("{name} {flaw}")]
    UnsoundRegister { name: String, flaw: Flaw },
    #[error("only the stewards may write keys or the domain into the register")]
    StewardsOnly,
    #[error("it needs the personal signatures of those who ask for it")]
    SignatureNeeded,
    #[error("the signature is not by the enrolled key of {person}, or not of this request")]
    BadSignature { person: String },
    #[error("that signature was used or taken back before; sign again")]
    SignatureUsed,
    #[error("the turbine, who is aboard it, or who is replaced, is not as the signers were shown")]
    NotAsSigned,
    #[error("it takes a supervisor or a controller who has a key")]
    NotSupervisor,
    #[error("only a controller may sign that")]
    NotController,
    #[error("only the one whose lock or proposal it is may do that")]
    NotOwner,
    #[error(
        "only the turbine's own platform may say that. From elsewhere, any enrolled person may sign \
         NOT isolated, and a supervisor and a controller may prove it dead"
    )]
    NotPlatform,
    #[error("it takes two different people")]
    SamePerson,
    #[error("{person} has a lock on this turbine")]
    LockOn { person: String, lock: Hash },
    #[error("no such lock is on")]
    NoSuchLock,
    #[error("the lockout has room for no more locks")]
    TooManyLocks,
    #[error("this does not name the last time that the turbine was said to be NOT isolated")]
    Superseded,
    #[error("it was withdrawn before it was ordered")]
    Withdrawn,
    #[error("it may be an earlier try at something that was withdrawn at this node; ask again")]
    TakenBack,
    #[error(
        "decision {decision} has had its verdict, or its signatures are spent. See what stands now"
    )]
    TooLate { decision: Hash },
    #[error("that can't be withdrawn")]
    NotWithdrawable,
    #[error("its node's key was replaced while it was pending, and it was not signed again")]
    KeyReplaced,
    #[error(
        "it is dated well ahead of the fleet's time, so its age can't be told; check the clock"
    )]
    DatedAhead,
    #[error("that key was not offered for that person within the last day")]
    NoSuchOffer,
    #[error("a key must be enrolled at another node than the one where it was offered")]
    SameNode,
    #[error(
        "its member has brought too many motions that lacked approvals; \
         name another member, or a later time for it to lapse"
    )]
    ProposerBarred,
    #[error(
        "a request with the same idempotency key was judged at position {position}, and that \
         verdict stands: it may have been GRANTED. Repeat the request to get its record"
    )]
    Repeated { position: u64 },
    #[error(
        "the fleet before a refounding had a lockout or people on this turbine. Find out who is \
         there, and then end hold {hold} with `tidewatch end-hold`"
    )]
    Held { hold: Hash },
    #[error("no turbine has that hold")]
    NoSuchHold,
    #[error(
        "{what} is in doubt: a survivor says that the fleet before a refounding had changed it. \
         Enrol the right key, or write the right row into the register, even if it is the same"
    )]
    InDoubt { what: String },
    #[error(
        "{person} has said that it is NOT isolated, so a supervisor must sign the next word that it is"
    )]
    ReportedLive { person: String },
    #[error("{person}, of that crew, has a lock on {turbine}")]
    CrewLockedOn { person: String, turbine: String, lock: Hash },
    #[error(
        "a passkey signs that only on the signing page, {}",
        .origin.as_ref().map_or(
            "and the register names none. Use a key file, or have the stewards name one".into(),
            |origin| format!("at {origin}, with a key that was made there"),
        )
    )]
    SigningPageNeeded { origin: Option<String> },
    #[error(
        "its signature or its idempotency key is older than the fleet remembers, so nobody can tell \
         whether it was used. See what stands now, and ask again"
    )]
    TooOld,
    #[error(
        "it was asked for before the fleet's time was set, by the stewards or by a start on unset \
         clocks, so its age can't be told; ask again"
    )]
    TimeWasSet,
    #[error(
        "{person} has said that it is NOT isolated, so the next word that it is must be given by hand"
    )]
    ReportedByHand { person: String },
    #[error(
        "{member} has given its word under this lockout, and so is the turbine's platform. Give it \
         there, or say NOT isolated first"
    )]
    AnothersWord { member: String },
    #[error("it may be an earlier try at something that its signer has withdrawn; sign again")]
    SignerTookBack,
    #[error(
        "what it would stop has been done by another request, or what that was about has ended. \
         See what stands now"
    )]
    DoneOtherwise,
    #[error(
        "a row that it replaces has changed since it was drafted, or someone has been on its turbine. \
         See what stands now, and draft it again"
    )]
    Overtaken,
    #[error(
        "the rules before 7 may have dropped a person's word that it is NOT isolated. So its first word \
         since must be given by hand, by someone who has made sure"
    )]
    Unchecked,
    #[error("the fleet must first move to rules 8")]
    NeedsRules8,
    #[error("no turbine of the register is in a group {name}")]
    UnknownGroup { name: String },
    #[error("work there is stopped by {stop}, until a controller resumes it")]
    WorkStopped { stop: Hash },
    #[error("no stop that is final has that id")]
    NoSuchStop,
    #[error("too many stops stand already; have a controller resume some")]
    TooManyStops,
    #[error("{turbine} is part of the same group, and has a lock, a hold or a crew: {grant}")]
    PartInUse { turbine: String, grant: Hash },
    #[error("it is not safe to board, or its last change holds its permit already")]
    NothingToRenew,
    #[error(
        "a group of that name, with other turbines, is still locked out by {lockout}; release it first"
    )]
    GroupLocked { lockout: Hash },
    #[error("the fleet must first move to rules 9")]
    NeedsRules9,
    #[error(
        "a change of the register has yet to give group {name} all its turbines. Finish that change with \
         `tidewatch register apply`"
    )]
    GroupUnfinished { name: String },
    #[error("it acknowledges no open incident as that stands now")]
    NoSuchIncident,
}

impl Refusal {
    pub fn code(&self) -> &'static str {
        match self {
            Refusal::Expired => "expired",
            Refusal::NotAMember => "not_a_member",
            Refusal::TurbineLocked { .. } => "turbine_locked",
            Refusal::NoSuchLockout => "no_such_lockout",
            Refusal::LockoutNotFinal { .. } => "lockout_not_final",
            Refusal::LockoutHasCrew { .. } => "lockout_has_crew",
            Refusal::CrewBusy { .. } => "crew_busy",
            Refusal::NoSuchDispatch => "no_such_dispatch",
            Refusal::NotDispatcher => "not_dispatcher",
            Refusal::NotHolder => "not_holder",
            Refusal::CrewAboard { .. } => "crew_aboard",
            Refusal::Releasing { .. } => "releasing",
            Refusal::AlreadyPending { .. } => "already_pending",
            Refusal::TooManyLockouts => "too_many_lockouts",
            Refusal::NotApproved { .. } => "not_approved",
            Refusal::ApprovalUsed { .. } => "approval_used",
            Refusal::MotionLapsed => "motion_lapsed",
            Refusal::NoSuchMember => "no_such_member",
            Refusal::NotFormerMember => "not_former_member",
            Refusal::TooMuchWeight { .. } => "too_much_weight",
            Refusal::TooManyChanges => "too_many_changes",
            Refusal::UnsoundRoster => "unsound_roster",
            Refusal::NoConviction => "no_conviction",
            Refusal::FalseEvidence => "false_evidence",
            Refusal::WrongProposer => "wrong_proposer",
            Refusal::RulesNotNewer => "rules_not_newer",
            Refusal::NotReady { .. } => "not_ready",
            Refusal::UnknownTurbine { .. } => "unknown_turbine",
            Refusal::UnknownCrew { .. } => "unknown_crew",
            Refusal::UnknownPerson { .. } => "unknown_person",
            Refusal::NoRegister => "no_register",
            Refusal::UnsoundRegister { .. } => "unsound_register",
            Refusal::StewardsOnly => "stewards_only",
            Refusal::SignatureNeeded => "signature_needed",
            Refusal::BadSignature { .. } => "bad_signature",
            Refusal::SignatureUsed => "signature_used",
            Refusal::NotAsSigned | Refusal::Overtaken => "not_as_signed",
            Refusal::NotSupervisor => "not_supervisor",
            Refusal::NotController => "not_controller",
            Refusal::NotOwner => "not_owner",
            Refusal::NotPlatform | Refusal::AnothersWord { .. } => "not_platform",
            Refusal::SamePerson => "same_person",
            Refusal::LockOn { .. } => "lock_on",
            Refusal::NoSuchLock => "no_such_lock",
            Refusal::TooManyLocks => "too_many_locks",
            Refusal::Superseded => "superseded",
            Refusal::Withdrawn => "withdrawn",
            Refusal::TakenBack | Refusal::SignerTookBack => "taken_back",
            Refusal::TooLate { .. } | Refusal::DoneOtherwise => "too_late",
            Refusal::NotWithdrawable => "not_withdrawable",
            Refusal::KeyReplaced => "key_replaced",
            Refusal::DatedAhead => "dated_ahead",
            Refusal::NoSuchOffer => "no_such_offer",
            Refusal::SameNode => "same_node",
            Refusal::ProposerBarred => "proposer_barred",
            Refusal::Repeated { .. } => "repeated",
            Refusal::Held { .. } => "held",
            Refusal::NoSuchHold => "no_such_hold",
            Refusal::InDoubt { .. } => "in_doubt",
            Refusal::ReportedLive { .. } | Refusal::ReportedByHand { .. } | Refusal::Unchecked => {
                "reported_live"
            }
            Refusal::CrewLockedOn { .. } => "crew_locked_on",
            Refusal::SigningPageNeeded { .. } => "signing_page_needed",
            Refusal::TooOld => "too_old",
            Refusal::TimeWasSet => "time_was_set",
            Refusal::NeedsRules8 => "needs_rules_8",
            Refusal::UnknownGroup { .. } => "unknown_group",
            Refusal::WorkStopped { .. } => "work_stopped",
            Refusal::NoSuchStop => "no_such_stop",
            Refusal::TooManyStops => "too_many_stops",
            Refusal::PartInUse { .. } => "part_in_use",
            Refusal::NothingToRenew => "nothing_to_renew",
            Refusal::GroupLocked { .. } => "group_locked",
            Refusal::NeedsRules9 => "needs_rules_9",
            Refusal::GroupUnfinished { .. } => "group_unfinished",
            Refusal::NoSuchIncident => "no_such_incident",
        }
    }

    /// The decision that stands in the way, if one does.
    pub fn conflicts_with(&self) -> Option<Hash> {
        match *self {
            Refusal::TurbineLocked { lockout: id }
            | Refusal::LockoutNotFinal { lockout: id }
            | Refusal::LockoutHasCrew { dispatch: id }
            | Refusal::CrewBusy { dispatch: id }
            | Refusal::CrewAboard { dispatch: id }
            | Refusal::Releasing { release: id }
            | Refusal::LockOn { lock: id, .. }
            | Refusal::CrewLockedOn { lock: id, .. }
            | Refusal::Held { hold: id }
            | Refusal::GroupLocked { lockout: id }
            | Refusal::WorkStopped { stop: id }
            | Refusal::PartInUse { grant: id, .. }
            | Refusal::TooLate { decision: id }
            | Refusal::ApprovalUsed { decision: id }
            | Refusal::AlreadyPending { proposal: id } => Some(id),
            _ => None,
        }
    }
}
