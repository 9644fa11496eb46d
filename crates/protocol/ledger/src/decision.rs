//! All that the order can be asked to do.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Evidence, Hash, Rules, codec};

use crate::edition::Edition;
use crate::{
    Act, Amendment, Approved, Doubt, Forward, Hold, PersonalKey, Proposal, Recall, Refusal,
    Restore, Safeguard, SignedDeclaration, Void, Vouch, is_same_name,
};

/// Whoever asked to free a turbine is still at the screen for about this long.
const FREEING_EXPIRY: Duration = Duration::from_secs(120);
/// Time for a second person to read it and sign.
const OVERRIDE_EXPIRY: Duration = Duration::from_secs(300);
/// A crew that was sent in a cut must not be put on a turbine days later.
pub(crate) const USUAL_EXPIRY: Duration = Duration::from_secs(600);

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Decision {
    Lockout {
        turbine: String,
    },
    Dispatch {
        lockout: Hash,
        crew: String,
    },
    Clear {
        dispatch: Hash,
    },
    Release {
        lockout: Hash,
    },
    Expel(Vec<Evidence>),
    Motion(Box<Approved>),
    Vouch(Vouch),
    /// The newest rules that its author can run.
    Announce(Rules),
    /// A person hangs their own lock on a lockout.
    LockOn {
        lockout: Hash,
        person: String,
    },
    LockOff {
        lock: Hash,
    },
    /// Another crew takes this one's place, with no moment between them.
    Relieve {
        dispatch: Hash,
        crew: String,
    },
    /// A lockout or a dispatch goes to another person, who signs for it too.
    Handover {
        grant: Hash,
        to: String,
    },
    Override(Box<Override>),
    /// A platform's report that the turbine is isolated.
    #[serde(with = "crate::grown::word")]
    Isolation {
        lockout: Hash,
        /// The position of the lockout's last retraction, as whoever speaks knew it.
        after: Option<u64>,
        /// The bridge that heard it from the plant.
        source: Option<String>,
    },
    Withdraw(Enclosed),
    /// The first step of an enrolment, at the node where the key was made.
    OfferKey {
        person: String,
        key: PersonalKey,
    },
    /// The second, at another node.
    Enrol {
        person: String,
        key: PersonalKey,
    },
    Revoke {
        person: String,
    },
    Register(Box<Amendment>),
    /// A platform's or a person's report that a turbine is not isolated. It never expires, and
    /// can't be withdrawn.
    Retraction(Retracted),
    /// Another member's proposal, whose key was replaced while it was pending.
    Forward(Box<Forward>),
    /// Only rules 5 made these.
    Recall(Recall),
    /// A grant that was live at its author, and that a refounding left out.
    Restore(Box<Restore>),
    /// A key that was ended at its author, by a decision that a refounding left out.
    Void(Box<Void>),
    /// Whoever a hold stands for is accounted for. It names the hold whole, for its signers to read.
    EndHold {
        hold: Box<Hold>,
        /// Two controllers sign, in place of its owner.
        overrides: bool,
    },
    /// A part of the register that was changed at its author, by a decision that a refounding left out.
    Doubt(Box<Doubt>),
    /// A supervisor at the worksite has proved the turbine dead, and a controller countersigns.
    ProveDead {
        lockout: Hash,
        /// As for a platform's isolation report.
        after: Option<u64>,
        person: String,
        /// From when it was drafted.
        lasts: Duration,
    },
    /// A supervisor stops work on a group, or with none on the fleet. It never expires, and can't be withdrawn.
    StopWork {
        group: Option<String>,
    },
    /// A controller lifts one stop.
    Resume {
        stop: Hash,
        /// That stop's, for the signer to read.
        group: Option<String>,
    },
    /// Locks out every turbine of a group, or none.
    LockoutGroup {
        group: String,
        /// All of them, as the register lists them.
        turbines: Vec<String>,
    },
    /// A dispatch or a lockout is due afresh, by its request's `due_in`.
    Extend {
        grant: Hash,
    },
    /// Makes an entry to cut a permit from, for a lockout that a decision about something else has made safe.
    RenewPermit {
        lockout: Hash,
    },
    /// A safeguard that stood at its author, and that a refounding left out.
    Reinstate(Box<Safeguard>),
    /// A person's acknowledgement of an incident, which any member may bring.
    Close(Box<SignedDeclaration>),
}

/// Which turbine a retraction is about.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Retracted {
    Turbine(String),
    /// From a node that was given only this id, and had yet to learn of it.
    Lockout(Hash),
}

/// Two controllers act for people who can't be reached.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Override {
    pub lockout: Hash,
    /// What they were shown. If it is no longer so, the override is refused.
    pub seen: Aboard,
    /// The people whose locks come off.
    pub remove: Vec<String>,
    /// Who gets the lockout and its dispatch.
    pub to: Option<String>,
    /// The lockout ends, and its dispatch with it. No lock may be left.
    pub release: bool,
}

/// Who is recorded on a turbine.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Aboard {
    pub crew: Option<String>,
    pub people: Vec<String>,
    /// Of their grants and the count of all so far, so that a change which is undone is still one.
    pub digest: Hash,
}

/// The proposal that is withdrawn, whole, so that the order can refuse it there and then, even if
/// it would otherwise have come days later. As bytes, since a liar could nest them without end.
/// Its author's signature may no longer hold by then, so the withdrawal does not rest on that.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Enclosed(Vec<u8>);

impl Enclosed {
    pub fn of(proposal: &Proposal) -> Enclosed {
        Enclosed(codec::encode(proposal))
    }

    pub fn id(&self) -> Option<Hash> {
        self.open().map(|proposal| proposal.id())
    }

    /// The lock, dispatch or lockout that it would end.
    pub fn ends(&self) -> Option<Hash> {
        self.open()?.decision().ends()
    }

    pub fn open(&self) -> Option<Proposal> {
        codec::decode(&self.0).ok()
    }

    /// As a program that has only these rules would.
    pub(crate) fn open_under(&self, edition: Edition) -> Option<Proposal> {
        self.open().filter(|it| it.decision().is_known_to(edition))
    }
}

impl Decision {
    /// The name that commands, records and screens use for it.
    pub fn kind(&self) -> &'static str {
        match self {
            Decision::Lockout { .. } => "lockout",
            Decision::Dispatch { .. } => "dispatch",
            Decision::Clear { .. } => "clear",
            Decision::Release { .. } => "release",
            Decision::Expel(_) => "expel",
            Decision::Motion(approved) => approved.motion.act.kind(),
            Decision::Vouch(_) => "vouch",
            Decision::Announce(_) => "announce",
            Decision::Forward(_) => "forward",
            Decision::Recall(_) => "recall",
            Decision::Restore(_) => "restore",
            Decision::Void(_) => "void_key",
            Decision::Doubt(_) => "doubt",
            Decision::EndHold { .. } => "end_hold",
            Decision::LockOn { .. } => "lock_on",
            Decision::LockOff { .. } => "lock_off",
            Decision::Relieve { .. } => "relieve",
            Decision::Handover { .. } => "handover",
            Decision::Override(_) => "override",
            Decision::Isolation { .. } | Decision::Retraction(_) => "isolation",
            Decision::ProveDead { .. } => "prove_dead",
            Decision::Withdraw(_) => "withdraw",
            Decision::OfferKey { .. } => "offer_key",
            Decision::Enrol { .. } => "enrol",
            Decision::Revoke { .. } => "revoke",
            Decision::Register(_) => "register",
            Decision::StopWork { .. } => "stop_work",
            Decision::Resume { .. } => "resume",
            Decision::LockoutGroup { .. } => "lockout_group",
            Decision::Extend { .. } => "extend",
            Decision::RenewPermit { .. } => "renew_permit",
            Decision::Reinstate(_) => "reinstate",
            Decision::Close(_) => "close",
        }
    }

    /// An older release can't decode what newer rules have added. Under its rules every node must judge as that
    /// release does, so such a proposal holds nowhere, and opens from no enclosure.
    pub(crate) fn is_known_to(&self, edition: Edition) -> bool {
        use Decision::*;
        let has_no_groups = |it: &Amendment| it.turbines.iter().all(|row| row.groups.is_empty());
        match self {
            _ if edition >= Edition::Rules9 => true,
            Reinstate(_) | Close(_) => false,
            _ if self.amendment().is_some_and(Amendment::needs_rules_9) => false,
            _ if edition >= Edition::Rules8 => true,
            StopWork { .. } | Resume { .. } | LockoutGroup { .. } => false,
            Extend { .. } | RenewPermit { .. } => false,
            Register(it) => has_no_groups(it),
            Motion(it) if let Act::Register(it) = &it.motion.act => has_no_groups(it),
            Doubt(it) if let crate::Doubt::Turbine(row) = &**it => row.groups.is_empty(),
            _ => true,
        }
    }

    pub(crate) fn ensure_is_known_to(&self, edition: Edition) -> Result<(), Refusal> {
        match self.is_known_to(edition) {
            true => Ok(()),
            false if self.is_known_to(Edition::Rules8) => Err(Refusal::NeedsRules8),
            false => Err(Refusal::NeedsRules9),
        }
    }

    /// The change of the register that controllers or stewards ask for with it.
    pub(crate) fn amendment(&self) -> Option<&Amendment> {
        match self {
            Decision::Register(it) => Some(it),
            Decision::Motion(it) if let Act::Register(it) = &it.motion.act => Some(it),
            _ => None,
        }
    }

    /// It changes what a node answers as soon as that node has it, so it is spread ahead of all else.
    pub fn acts_while_pending(&self) -> bool {
        matches!(self, Decision::Retraction(_) | Decision::StopWork { .. })
    }

    /// The turbines that it names to be locked out.
    pub fn turbines(&self) -> &[String] {
        match self {
            Decision::Lockout { turbine } => std::slice::from_ref(turbine),
            Decision::LockoutGroup { turbines, .. } => turbines,
            _ => &[],
        }
    }

    /// It concerns turbines, crews and people alone, and can never change the roster.
    pub fn is_crew_work(&self) -> bool {
        !self.is_unasked() && !matches!(self, Decision::Motion(_))
    }

    /// A node proposes it with no client asking, and it may leave no entry.
    pub fn is_unasked(&self) -> bool {
        use Decision::*;
        matches!(self, Expel(_) | Vouch(_) | Announce(_) | Forward(_) | Recall(_))
            || self.is_brought()
    }

    /// It tells of a former fleet, and is as good from any member.
    pub fn is_brought(&self) -> bool {
        use Decision::*;
        matches!(self, Restore(_) | Void(_) | Doubt(_) | Reinstate(_))
    }

    /// Its signers may be far apart, such as a supervisor at the turbine and a controller ashore.
    pub fn is_countersigned(&self) -> bool {
        use Decision::*;
        matches!(self, ProveDead { .. } | Override(_) | EndHold { overrides: true, .. })
    }

    pub fn sets_time(&self) -> bool {
        matches!(self, Decision::Motion(it) if matches!(it.motion.act, Act::SetTime { .. }))
    }

    /// Granting it can put nobody in danger, whoever asked.
    pub fn protects(&self) -> bool {
        match self {
            Decision::Withdraw(enclosed) => {
                enclosed.open_under(Edition::Rules7).is_some_and(|it| !it.decision().is_guard())
            }
            _ => self.is_guard(),
        }
    }

    /// It protects by itself, and not by stopping something else.
    pub fn is_guard(&self) -> bool {
        use Decision::*;
        matches!(self, Lockout { .. } | LockOn { .. } | Retraction(_) | Revoke { .. })
            || matches!(self, LockoutGroup { .. } | StopWork { .. })
    }

    /// Whether it gives this person another key, or removes them.
    pub fn ends_key(&self, name: &str, old: &PersonalKey) -> bool {
        let amends = |it: &Amendment| {
            let mut rows = it.people.iter().filter(|row| is_same_name(&row.name, name));
            rows.any(|row| row.key.as_ref().is_some_and(|key| key != old))
                || it.remove_people.iter().any(|it| is_same_name(it, name))
        };
        match self {
            Decision::Enrol { person, key } => is_same_name(person, name) && key != old,
            Decision::Register(it) => amends(it),
            Decision::Motion(it) => matches!(&it.motion.act, Act::Register(it) if amends(it)),
            _ => false,
        }
    }

    /// Whether it could put someone at risk by coming late, and so must never be dated ahead.
    pub fn goes_stale(&self) -> bool {
        self.default_expiry().is_some()
    }

    /// What only makes people safer waits for as long as it must.
    pub(crate) fn default_expiry(&self) -> Option<Duration> {
        use Decision::*;
        match self {
            Clear { .. } | Release { .. } | LockOff { .. } => Some(FREEING_EXPIRY),
            Isolation { .. } | Resume { .. } | RenewPermit { .. } => Some(FREEING_EXPIRY),
            Override(_) | EndHold { overrides: true, .. } | ProveDead { .. } => {
                Some(OVERRIDE_EXPIRY)
            }
            EndHold { overrides: false, .. } => Some(FREEING_EXPIRY),
            Dispatch { .. } | Relieve { .. } | Handover { .. } | Extend { .. } => {
                Some(USUAL_EXPIRY)
            }
            OfferKey { .. } | Enrol { .. } | Revoke { .. } | Register(_) => Some(USUAL_EXPIRY),
            Lockout { .. }
            | LockOn { .. }
            | LockoutGroup { .. }
            | StopWork { .. }
            | Retraction(_)
            | Withdraw(_)
            | Expel(_)
            | Motion(_)
            | Vouch(_)
            | Announce(_)
            | Forward(_)
            | Recall(_)
            | Restore(_)
            | Void(_)
            | Doubt(_)
            | Reinstate(_)
            | Close(_) => None,
        }
    }

    /// The live lockout, dispatch or lock that it acts on.
    pub fn cites(&self) -> Option<Hash> {
        use Decision::*;
        match self {
            Dispatch { lockout: id, .. } | Release { lockout: id } | LockOn { lockout: id, .. } => {
                Some(*id)
            }
            Isolation { lockout: id, .. }
            | ProveDead { lockout: id, .. }
            | Clear { dispatch: id }
            | Relieve { dispatch: id, .. } => Some(*id),
            LockOff { lock: id } | Handover { grant: id, .. } | Extend { grant: id } => Some(*id),
            RenewPermit { lockout } => Some(*lockout),
            Retraction(Retracted::Lockout(id)) => Some(*id),
            Override(it) => Some(it.lockout),
            EndHold { hold, .. } => Some(hold.id),
            Motion(approved) => approved.motion.act.grant().map(|grant| grant.id),
            _ => None,
        }
    }

    /// The grant that its owner ends with it.
    pub fn ends(&self) -> Option<Hash> {
        use Decision::*;
        self.cites().filter(|_| matches!(self, LockOff { .. } | Clear { .. } | Release { .. }))
    }

    /// The crew that it sends.
    pub fn crew(&self) -> Option<&String> {
        match self {
            Decision::Dispatch { crew, .. } | Decision::Relieve { crew, .. } => Some(crew),
            _ => None,
        }
    }

    /// The people that it names.
    pub fn people(&self) -> Vec<&String> {
        use Decision::*;
        match self {
            LockOn { person, .. } | Handover { to: person, .. } | Revoke { person } => vec![person],
            OfferKey { person, .. } | Enrol { person, .. } | ProveDead { person, .. } => {
                vec![person]
            }
            Void(it) => vec![&it.person],
            Doubt(it) if matches!(**it, crate::Doubt::Key { .. } | crate::Doubt::Role { .. }) => {
                vec![it.name()]
            }
            Override(it) => it.remove.iter().chain(&it.to).collect(),
            _ => Vec::new(),
        }
    }
}
