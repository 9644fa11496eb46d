//! A decision that one member asks for, signed so that anyone may carry it to the order.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{
    Claim, Crypto, Evidence, Hash, IncarnationId, MemberId, PublicKey, Purpose, Roster, SecretKey,
    Signature, SignedClaim, Timestamp, codec,
};

use crate::Safeguard;
use crate::consent::SIGNATURES_MAX;
use crate::edition::Edition;
use crate::lockouts::LOCKS_MAX;
use crate::names::{self, NAME_BYTES_MAX};
use crate::reference::REFERENCE_BYTES_MAX;
use crate::{
    CLOCK_ERROR_MAX, Consent, Decision, Doubt, KeyHash, Once, Owner, PARTS_MAX, PROVED_DEAD_MAX,
    PersonalSignature, Retracted, Turbine, VOUCHED_SNAPSHOTS_MAX, part_id,
};

/// An everyday proposal takes about 120 bytes, and 90 to 150 more with a person's signature.
/// This fits a motion with a dozen approvals.
pub const PROPOSAL_BYTES_MAX: usize = 2048;
/// An expulsion may be far larger, since it convicts every forker at once.
pub const EXPULSION_BYTES_MAX: usize = Evidence::BYTES_MAX + PROPOSAL_BYTES_MAX;

/// A proposal's origin, time, idempotency key and signature.
const ENVELOPE_BYTES_MAX: usize = 126;
/// What a forward's request has beside the proposal in it.
const FORWARD_BYTES_MAX: usize = 64;
const REQUEST_BYTES_MAX: usize = PROPOSAL_BYTES_MAX - ENVELOPE_BYTES_MAX;
/// What a withdrawal has beside the request in it, with the longest names and passkey, and no reason.
const WITHDRAWAL_BYTES_MAX: usize = 768;
/// A change of the register can be made in parts, so it need not make an event heavy.
const CHANGE_BYTES_MAX: usize = REQUEST_BYTES_MAX - WITHDRAWAL_BYTES_MAX;
pub const REASON_BYTES_MAX: usize = 512;
/// Every letter of it is part of the rules.
const LOST_BAR: &str = "said to be NOT isolated before the refounding";
const EXPIRY_MAX: Duration = Duration::from_secs(366 * 24 * 3600);

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Request {
    pub decision: Decision,
    pub operator: String,
    pub reason: Option<String>,
    pub expires_in: Option<Duration>,
    /// How long the work of a lockout or a crew should take, from when it is granted.
    pub due_in: Option<Duration>,
    pub consent: Option<Box<Consent>>,
    /// Its node's word that it was made after something: see [`Ledger::receipt`](crate::Ledger::receipt).
    pub after: Option<Hash>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Invalid {
    #[error(
        "the {0} must be 1 to {NAME_BYTES_MAX} printable ASCII characters, with a letter or \
         a digit, and spaces only between words"
    )]
    Name(&'static str),
    #[error("the operator's name must be 1 to {NAME_BYTES_MAX} bytes")]
    Operator,
    #[error("the reason must be at most {REASON_BYTES_MAX} bytes")]
    Reason,
    #[error("a handover or an override must record its reason")]
    NoReason,
    #[error("the expiry must be more than zero and at most a year")]
    Expiry,
    #[error(
        "only a lockout, a dispatch or a relief can be due, an extension must be, and within a year"
    )]
    Due,
    #[error(
        "an override must remove locks, hand over or release, and can't do both of the last two"
    )]
    Override,
    #[error("the request must be at most {REQUEST_BYTES_MAX} bytes in all")]
    TooLarge,
    #[error(
        "a change of the register must be at most {CHANGE_BYTES_MAX} bytes with its signatures; make it in parts"
    )]
    TooManyRows,
    #[error("a turbine can be proved dead for more than no time, and for at most 12 hours")]
    Lasts,
    #[error("a group can be locked out only if it has 1 to {PARTS_MAX} turbines")]
    Parts,
    #[error(
        "the reference must be 1 to {REFERENCE_BYTES_MAX} printable ASCII characters, with no `]` and no \
         space at either end"
    )]
    Reference,
}

impl Request {
    /// With no reason and no expiry.
    pub fn by(operator: &str, decision: Decision) -> Request {
        let (operator, consent, after) = (operator.into(), None, None);
        Request { decision, operator, reason: None, expires_in: None, due_in: None, consent, after }
    }

    /// Marks a retraction that nobody has signed as a person's, and not a plant's. The mark has no
    /// date, so repeats are alike.
    pub fn by_hand(mut self) -> Request {
        self.consent.get_or_insert_default();
        self
    }

    /// A motion that sets the time is dated by the machine's own clock, which has been put right.
    /// Its proposal's date is by the fleet's time.
    pub fn dated_by(mut self, clock: Timestamp) -> Request {
        if self.decision.sets_time() {
            self.consent = Some(Consent { at: clock, ..Consent::default() }.into());
        }
        self
    }

    /// A survivor's word that a person's retraction stood on this turbine, in what a refounding left
    /// out. Rules 6 take it for a doubt of the row, which stops work there too. The last `retraction`
    /// that it knows of tells it from another survivor's.
    pub fn of_a_lost_bar(row: Turbine, person: &str, retraction: Hash) -> Request {
        let operator = &person[..person.floor_char_boundary(NAME_BYTES_MAX)];
        let request = Request::by(operator, Decision::Doubt(Doubt::Turbine(row).into()));
        Request { reason: Some(LOST_BAR.into()), after: Some(retraction), ..request }
    }

    /// Its turbine, if it is such a word.
    pub fn lost_bar(&self) -> Option<&String> {
        let Decision::Doubt(doubt) = &self.decision else { return None };
        let is_one =
            matches!(**doubt, Doubt::Turbine(_)) && self.reason.as_deref() == Some(LOST_BAR);
        is_one.then(|| doubt.name())
    }

    /// Whether it is a person's retraction, signed or not. No plant can answer one.
    pub fn is_by_a_person(&self) -> bool {
        matches!(self.decision, Decision::Retraction(_)) && self.consent.is_some()
    }

    /// Whether it has the mark of [`Request::by_hand`], and so is no draft that waits for a signature.
    pub(crate) fn is_by_hand(&self) -> bool {
        self.is_by_a_person() && self.consent.as_deref() == Some(&Consent::default())
    }

    pub fn signatures(&self) -> &[(String, PersonalSignature)] {
        self.consent.as_ref().map_or(&[], |consent| &consent.signatures)
    }

    /// What people sign, for the member `via` to propose.
    pub fn challenge(&self, fleet: Hash, via: MemberId) -> Hash {
        let Request { decision, operator: _, reason, expires_in, due_in, consent, after: _ } = self;
        let consent = consent.as_ref().map(|it| (it.at, &it.turbine, &it.crew, &it.after));
        Hash::of("consent", &(fleet, via, decision, reason, expires_in, due_in, consent))
    }

    /// The idempotency key of a draft that was given none.
    pub fn draft_key(&self, fleet: Hash, via: MemberId) -> String {
        format!("draft {}", self.challenge(fleet, via))
    }

    /// When it was wanted. Where people signed, no node can make that later.
    pub fn intended(&self, made: Timestamp) -> Timestamp {
        self.consent.as_ref().map_or(made, |consent| consent.at)
    }

    /// The last agreed time at which it can be granted. Once granted, nothing lapses.
    pub fn expires_at(&self, made: Timestamp) -> Option<Timestamp> {
        let span = match &self.decision {
            decision if decision.is_unasked() => None,
            decision if decision.acts_while_pending() => None,
            decision => self.expires_in.or(decision.default_expiry()),
        };
        let lapses = match &self.decision {
            Decision::Motion(approved) => approved.motion.lapses_at(),
            _ => None,
        };
        span.map(|span| self.intended(made).after(span)).into_iter().chain(lapses).min()
    }

    pub fn validate(&self) -> Result<(), Invalid> {
        if !(1..=NAME_BYTES_MAX).contains(&self.operator.len()) {
            return Err(Invalid::Operator);
        }
        match &self.decision {
            Decision::Lockout { turbine } | Decision::Retraction(Retracted::Turbine(turbine)) => {
                check_name("turbine", turbine)?
            }
            Decision::StopWork { group } | Decision::Resume { group, .. } => {
                group.iter().try_for_each(|it| check_name("group", it))?
            }
            Decision::LockoutGroup { turbines, .. }
                if !(1..=PARTS_MAX).contains(&turbines.len()) =>
            {
                return Err(Invalid::Parts);
            }
            Decision::LockoutGroup { group, turbines } => {
                check_name("group", group)?;
                turbines.iter().try_for_each(|it| check_name("turbine", it))?
            }
            Decision::Extend { .. } if self.due_in.is_none_or(|it| it.is_zero()) => {
                return Err(Invalid::Due);
            }
            Decision::Isolation { source: Some(it), .. } if it.len() > NAME_BYTES_MAX => {
                return Err(Invalid::Name("bridge"));
            }
            Decision::ProveDead { lasts, .. } if lasts.is_zero() || *lasts > PROVED_DEAD_MAX => {
                return Err(Invalid::Lasts);
            }
            Decision::Override(order) => {
                let has_effect = order.release || order.to.is_some() || !order.remove.is_empty();
                if !has_effect || order.release && order.to.is_some() {
                    return Err(Invalid::Override);
                }
                if self.reason.as_deref().is_none_or(|reason| reason.trim().is_empty()) {
                    return Err(Invalid::NoReason);
                }
            }
            Decision::EndHold { overrides: true, .. }
                if self.reason.as_deref().is_none_or(|reason| reason.trim().is_empty()) =>
            {
                return Err(Invalid::NoReason);
            }
            Decision::Motion(approved) => approved.motion.validate()?,
            Decision::Restore(restore) => {
                check_name("turbine", &restore.turbine)?;
                restore.grant.crew().iter().try_for_each(|crew| check_name("crew", crew))?;
                match &restore.grant.owner {
                    Owner::Person(name) => check_name("person", name)?,
                    Owner::Token(_, Some(name)) if name.len() > NAME_BYTES_MAX => {
                        return Err(Invalid::Operator);
                    }
                    Owner::Token(..) => {}
                }
            }
            Decision::Reinstate(it) if let Safeguard::Stop(stop) = &**it => {
                stop.group.iter().try_for_each(|it| check_name("group", it))?
            }
            Decision::Doubt(doubt) => check_name("name", doubt.name())?,
            Decision::Vouch(vouch) if vouch.snapshots.len() > VOUCHED_SNAPSHOTS_MAX => {
                return Err(Invalid::TooLarge);
            }
            _ => {}
        }
        self.decision.crew().iter().try_for_each(|crew| check_name("crew", crew))?;
        let (people, signatures) = (self.decision.people(), self.signatures());
        if people.len() > LOCKS_MAX + 1 || signatures.len() > SIGNATURES_MAX {
            return Err(Invalid::TooLarge);
        }
        let mut people = people.into_iter().chain(signatures.iter().map(|(name, _)| name));
        people.try_for_each(|name| check_name("person", name))?;
        let is_work = matches!(self.decision, Decision::Extend { .. })
            || !self.decision.turbines().is_empty()
            || self.decision.crew().is_some();
        if self.due_in.is_some_and(|span| !is_work || span > EXPIRY_MAX) {
            return Err(Invalid::Due);
        }
        check_reason(self.reason.as_deref())?;
        if self.expires_in.is_some_and(|span| span.is_zero() || span > EXPIRY_MAX) {
            return Err(Invalid::Expiry);
        }
        let is_change = matches!(self.decision, Decision::Register(_));
        if is_change && codec::encoded_len(self) > CHANGE_BYTES_MAX {
            return Err(Invalid::TooManyRows);
        }
        let bytes_max = match self.decision {
            Decision::Expel(_) => EXPULSION_BYTES_MAX - ENVELOPE_BYTES_MAX,
            Decision::Withdraw(_) => REQUEST_BYTES_MAX + WITHDRAWAL_BYTES_MAX,
            Decision::Void(_) => REQUEST_BYTES_MAX + WITHDRAWAL_BYTES_MAX,
            Decision::Forward(_) => PROPOSAL_BYTES_MAX + WITHDRAWAL_BYTES_MAX + FORWARD_BYTES_MAX,
            _ => REQUEST_BYTES_MAX,
        };
        if codec::encoded_len(self) > bytes_max {
            return Err(Invalid::TooLarge);
        }
        Ok(())
    }
}

fn check_name(what: &'static str, name: &str) -> Result<(), Invalid> {
    if names::is_well_formed(name) { Ok(()) } else { Err(Invalid::Name(what)) }
}

pub(crate) fn check_reason(reason: Option<&str>) -> Result<(), Invalid> {
    if reason.map_or(0, str::len) <= REASON_BYTES_MAX { Ok(()) } else { Err(Invalid::Reason) }
}

/// Who numbered a proposal, and how. Each origin is judged at most once.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Origin {
    pub author: MemberId,
    pub start: IncarnationId,
    /// From 0 in each start.
    pub sequence: u64,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Proposal {
    origin: Origin,
    made: Timestamp,
    key: Option<Once>,
    request: Request,
    signature: Signature,
}

impl Proposal {
    pub fn sign(
        crypto: &Crypto,
        key: &SecretKey,
        origin: Origin,
        made: Timestamp,
        request: Request,
    ) -> Proposal {
        Proposal::sign_once(crypto, key, origin, made, request, None)
    }

    /// Of its author's proposals with one `idempotency_key`, all but the first are refused.
    pub fn sign_once(
        crypto: &Crypto,
        key: &SecretKey,
        origin: Origin,
        made: Timestamp,
        request: Request,
        idempotency_key: Option<Once>,
    ) -> Proposal {
        let signature = Signature([0; 64]);
        Proposal { origin, made, key: idempotency_key, request, signature }.signed_with(crypto, key)
    }

    /// The same proposal, with the same id, for an author whose key has changed.
    pub fn signed_with(self, crypto: &Crypto, key: &SecretKey) -> Proposal {
        Proposal {
            signature: crypto.sign(key, Purpose::Proposal, self.signed_claim().claim.digest()),
            ..self
        }
    }

    /// An honest author never uses an origin twice, whatever its disk has lost: it draws a new
    /// start each time it runs. So two claims with one origin and two ids convict it.
    pub fn signed_claim(&self) -> SignedClaim {
        let Origin { author, start, sequence } = self.origin;
        let (place, content) = ((start.0, sequence), self.id());
        let claim = Claim { purpose: Purpose::Proposal, author, place, content };
        SignedClaim { claim, signature: self.signature }
    }

    /// Only an expulsion can be. It is too large for most events to carry.
    pub fn is_bulky(&self) -> bool {
        matches!(self.decision(), Decision::Expel(_))
            && codec::encoded_len(self) > PROPOSAL_BYTES_MAX
    }

    /// A withdrawal of one of the largest, a forward of that, or the like. It may not fit a light event.
    pub fn is_outsize(&self) -> bool {
        matches!(self.decision(), Decision::Withdraw(_) | Decision::Forward(_) | Decision::Void(_))
            && codec::encoded_len(self)
                > PROPOSAL_BYTES_MAX + FORWARD_BYTES_MAX + ENVELOPE_BYTES_MAX
    }

    /// Covers all but the signature, so that a second signature can't make a second decision.
    pub fn id(&self) -> Hash {
        match self.key {
            None => Hash::of("proposal", &(self.origin, self.made, &self.request)),
            Some(key) => Hash::of("keyed proposal", &(self.origin, self.made, key, &self.request)),
        }
    }

    /// Its id, and those of the further lockouts that it would make of a group.
    pub fn grants(&self) -> impl Iterator<Item = Hash> + use<> {
        let id = self.id();
        (0..self.decision().turbines().len().max(1)).map(move |index| part_id(id, index))
    }

    pub fn origin(&self) -> Origin {
        self.origin
    }

    pub fn author(&self) -> MemberId {
        self.origin.author
    }

    /// By its author's clock.
    pub fn made(&self) -> Timestamp {
        self.made
    }

    /// Its idempotency key. A retraction repeats nothing: the turbine may have been isolated since.
    pub fn key(&self) -> Option<KeyHash> {
        self.asked_under().filter(|_| !matches!(self.decision(), Decision::Retraction(_)))
    }

    /// Its idempotency key, whatever its kind.
    pub fn asked_under(&self) -> Option<KeyHash> {
        self.key.map(|once| once.key)
    }

    pub(crate) fn searched(&self) -> u64 {
        self.key.map_or(0, |once| once.searched)
    }

    pub fn request(&self) -> &Request {
        &self.request
    }

    pub fn decision(&self) -> &Decision {
        &self.request.decision
    }

    pub fn expires_at(&self) -> Option<Timestamp> {
        self.request.expires_at(self.made)
    }

    /// The first agreed time at which it is not dated ahead, if that matters for its kind.
    pub(crate) fn earliest(&self) -> Option<Timestamp> {
        let intended = self.request.intended(self.made);
        self.decision().goes_stale().then(|| intended.before(CLOCK_ERROR_MAX))
    }

    pub fn has_expired(&self, time: Timestamp) -> bool {
        self.expires_at().is_some_and(|last| time > last)
    }

    /// Whether it is well formed and signed by an active member, and so worth passing on.
    pub fn verify(&self, crypto: &Crypto, roster: &Roster) -> bool {
        self.decision().is_known_to(Edition::of(roster))
            && roster.active(self.author()).is_some_and(|author| self.is_by(crypto, author.key))
    }

    pub(crate) fn is_by(&self, crypto: &Crypto, key: PublicKey) -> bool {
        self.request.validate().is_ok() && crypto.verify(&self.signed_claim().statement(key))
    }
}
