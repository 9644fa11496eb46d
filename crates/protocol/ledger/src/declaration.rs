//! What one person signs outside the order: that they have seen people, or an alarm.
//!
//! A *declaration* travels as observed state, so it is saved in a cut and no rule depends on it. Any member can write
//! anything there, so each reader checks the person's signature for itself, against its own register.
//!
//! A signature can't be used again. It covers the date, the one node that may publish it, and the alarm or roll call
//! that it answers. Readers go by those, and never by when a copy was written. So a copy says nothing new.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Crypto, Hash, Purpose, Statement, Timestamp};

use crate::edition::Edition;
use crate::passkey::host_of;
use crate::refounding::restoring::Restored;
use crate::work::ended_keys::EndedKeys;
use crate::{
    Doubt, Ledger, Person, PersonalKey, PersonalSignature, Refusal, Register, Role, is_same_name,
    words,
};

/// With the longest names and a passkey's signature, a sighting still fits one value of observed state.
pub const SIGHTED_MAX: usize = 100;
/// That one declaration names. Only nodes that are cut off from each other start more than one.
pub const ROLL_CALLS_NAMED_MAX: usize = 8;

const DAY: Duration = Duration::from_secs(24 * 3600);

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Declaration {
    pub says: Says,
    /// A time that the fleet's had reached. No wall clock has a part in it.
    pub at: Timestamp,
    /// Its node did not know the time, so it may have been signed long after `at`.
    pub is_undated: bool,
    /// The member at which it was signed. It counts only among that member's keys.
    pub node: String,
}

/// New kinds go at the end: the position is part of what is signed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Says {
    /// `alarm` must name one occurrence of one alarm. `about` is the sentence that the signer reads.
    Acknowledgement {
        alarm: String,
        about: String,
    },
    /// It answers the roll calls that have these [seals](Declared::seal).
    Sighting {
        people: Vec<String>,
        place: Place,
        answers: Vec<Hash>,
    },
    /// It takes the place of the roll calls that have these [ids](Declaration::id).
    RollCall {
        reason: Option<String>,
        replaces: Vec<Hash>,
    },
    EndOfRollCall {
        ends: Vec<Hash>,
        unaccounted: usize,
    },
}

#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Place {
    Turbine(String),
    /// A vessel or a platform.
    Member(String),
    Ashore,
    /// It takes back a sighting that was a mistake.
    Unknown,
}

/// The declarations that are read together.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Topic {
    Acknowledgements,
    Sightings,
    RollCalls,
}

impl Topic {
    pub const ALL: [Topic; 3] = [Topic::Acknowledgements, Topic::Sightings, Topic::RollCalls];

    pub fn name(self) -> &'static str {
        match self {
            Topic::Acknowledgements => "acknowledgements",
            Topic::Sightings => "sightings",
            Topic::RollCalls => "roll-calls",
        }
    }

    /// Its node may delete an older declaration, unless an open roll call needs it.
    pub fn life(self) -> Duration {
        match self {
            Topic::Acknowledgements | Topic::Sightings => 30 * DAY,
            Topic::RollCalls => 7 * DAY,
        }
    }
}

impl Says {
    pub fn topic(&self) -> Topic {
        match self {
            Says::Acknowledgement { .. } => Topic::Acknowledgements,
            Says::Sighting { .. } => Topic::Sightings,
            Says::RollCall { .. } | Says::EndOfRollCall { .. } => Topic::RollCalls,
        }
    }

    /// Whether it can only make people be looked for. In doubt, such a declaration counts.
    pub fn protects(&self) -> bool {
        matches!(self, Says::RollCall { .. } | Says::Sighting { place: Place::Unknown, .. })
    }
}

impl Declaration {
    /// What a key file signs.
    pub fn id(&self, fleet: Hash) -> Hash {
        Hash::of("declaration", &(fleet, self))
    }

    /// A passkey signs these too, so a change of one letter voids the signatures that are still in force.
    pub fn words(&self) -> Vec<String> {
        let mut lines = Vec::new();
        match &self.says {
            Says::Acknowledgement { alarm, about } => {
                lines.push(format!("I have seen alarm {alarm}, and will see to it."));
                lines.push(about.clone());
            }
            Says::Sighting { people, place, answers } => {
                let people = people.join(", ");
                lines.push(match place {
                    Place::Turbine(name) => format!("I have SEEN {people} on turbine {name}."),
                    Place::Member(name) => format!("I have SEEN {people} on {name}."),
                    Place::Ashore => format!("I have SEEN {people} ashore."),
                    Place::Unknown => format!("I do NOT know where these people are: {people}."),
                });
                if !answers.is_empty() && *place != Place::Unknown {
                    lines.push("They are accounted for in the roll call.".into());
                }
            }
            Says::RollCall { reason, replaces } => {
                lines.push(
                    "START a roll call. Everyone is unaccounted for until they are seen.".into(),
                );
                if !replaces.is_empty() {
                    lines.push("The roll call that is under way starts AGAIN from nobody.".into());
                }
                lines.extend(reason.as_ref().map(|reason| format!("Reason: {reason}")));
            }
            Says::EndOfRollCall { unaccounted: 0, .. } => {
                lines.push("END the roll call. Everyone is accounted for.".into());
            }
            Says::EndOfRollCall { unaccounted, .. } => {
                lines.push(format!("END the roll call, with {unaccounted} UNACCOUNTED FOR."));
            }
        }
        let when = if self.is_undated { "some time after " } else { "" };
        lines.push(format!("Signed at {}, {when}{}.", self.node, words::time(self.at)));
        lines
    }

    pub fn is_within_limits(&self) -> bool {
        match &self.says {
            Says::Acknowledgement { .. } => true,
            Says::Sighting { people, answers, .. } => {
                people.len() <= SIGHTED_MAX && answers.len() <= ROLL_CALLS_NAMED_MAX
            }
            Says::RollCall { replaces: named, .. } | Says::EndOfRollCall { ends: named, .. } => {
                named.len() <= ROLL_CALLS_NAMED_MAX
            }
        }
    }
}

/// As it travels, and not yet checked.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignedDeclaration {
    pub declaration: Declaration,
    pub person: String,
    pub signature: PersonalSignature,
}

/// What the register now makes of the key that signed a declaration.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum KeyState {
    /// It is the person's key, and their role allows what they signed.
    Sound,
    /// It has been revoked or replaced or is in doubt, or its signing page or its role has changed. A thief may have signed.
    Ended,
    /// The signature is of no key that this fleet knows the person to have had.
    Unknown,
}

/// A declaration whose signature has been looked at. Only [`Declarers`] makes one.
#[derive(Debug, Clone, PartialEq, Eq)]
#[non_exhaustive]
pub struct Declared {
    pub says: Says,
    pub at: Timestamp,
    pub is_undated: bool,
    pub key: KeyState,
    pub node: String,
    pub person: String,
    pub id: Hash,
    /// A hash that takes in the signature. Nobody could name it before the person had signed.
    pub seal: Hash,
}

impl Declared {
    pub(crate) fn of(signed: Declaration, person: String, id: Hash, seal: Hash) -> Declared {
        let Declaration { says, at, is_undated, node } = signed;
        Declared { says, at, is_undated, key: KeyState::Sound, node, person, id, seal }
    }
}

/// Who may declare, as of one position of the order.
pub struct Declarers {
    crypto: Crypto,
    fleet: Hash,
    register: Arc<Register>,
    ended_keys: EndedKeys,
    restored: Restored,
}

impl Ledger {
    /// Who may sign a declaration. A fleet with no register has nobody.
    pub fn declarers(&self) -> Option<Declarers> {
        let (fleet, work) = (self.first_fleet(), self.work());
        Some(Declarers {
            crypto: Crypto::new(fleet),
            fleet,
            register: self.register()?.clone(),
            ended_keys: work.ended_keys.clone(),
            restored: work.restored.clone(),
        })
    }
}

impl Declarers {
    pub fn register(&self) -> &Arc<Register> {
        &self.register
    }

    /// Whether a later ledger would judge every declaration alike.
    pub fn are_those_of(&self, ledger: &Ledger) -> bool {
        ledger.register().is_some_and(|it| Arc::ptr_eq(it, &self.register))
            && ledger.work().restored == self.restored
    }

    /// For a declaration that is signed now. A key or a role in doubt signs only what protects.
    pub fn check(&self, signed: SignedDeclaration) -> Result<Declared, Refusal> {
        let SignedDeclaration { declaration, person, signature } = &signed;
        let id = declaration.id(self.fleet);
        let enrolled = self.register.person(person).ok().filter(|it| it.name == *person);
        let page = self.register.signing_origin();
        let holds = |it: &&Person| {
            it.key.as_ref().is_some_and(|key| self.holds(signature, (key, page), id, declaration))
        };
        let signer = enrolled
            .filter(holds)
            .ok_or_else(|| Refusal::BadSignature { person: person.clone() })?;
        let is_an_end = matches!(declaration.says, Says::EndOfRollCall { .. });
        if is_an_end && signer.role < Role::Supervisor {
            return Err(Refusal::NotSupervisor);
        }
        let matters = |it: &Doubt| is_an_end || matches!(it, Doubt::Key { .. });
        match Doubt::of(signer).find(|it| matters(it) && self.restored.doubts(it)) {
            Some(it) if !declaration.says.protects() => {
                Err(Refusal::InDoubt { what: it.in_words() })
            }
            _ => Ok(self.declared(signed, KeyState::Sound)),
        }
    }

    /// For a declaration that some node has saved. Its date proves nothing, since a thief can choose that, and a node
    /// in a cut can't know that a key has ended.
    pub fn read(&self, signed: SignedDeclaration) -> Declared {
        let SignedDeclaration { declaration, person, signature } = &signed;
        let has_ended = || {
            let ended = self.ended_keys.by_owner().filter(|it| is_same_name(it.0, person));
            // The signing page may have moved, or the name may have been spelt anew.
            let present = self.register.person(person).ok().and_then(|it| it.key.as_ref());
            let page = match signature {
                PersonalSignature::Passkey(assertion) => assertion.origin(),
                PersonalSignature::File(_) => None,
            };
            let id = declaration.id(self.fleet);
            let mut keys = ended.map(|(_, (key, _))| key).chain(present);
            keys.any(|key| self.holds(signature, (key, page.as_deref()), id, declaration))
        };
        let key = match self.check(signed.clone()) {
            Ok(sound) => return sound,
            Err(Refusal::BadSignature { .. }) if !has_ended() => KeyState::Unknown,
            Err(_) => KeyState::Ended,
        };
        self.declared(signed, key)
    }

    fn declared(&self, signed: SignedDeclaration, key: KeyState) -> Declared {
        let (id, seal) =
            (signed.declaration.id(self.fleet), Hash::of("signed declaration", &signed));
        Declared { key, ..Declared::of(signed.declaration, signed.person, id, seal) }
    }

    /// A passkey counts only on a `page` that it was made for alone, since a captured node's console could show other words.
    fn holds(
        &self,
        signature: &PersonalSignature,
        (key, page): (&PersonalKey, Option<&str>),
        id: Hash,
        of: &Declaration,
    ) -> bool {
        match (signature, key) {
            (&PersonalSignature::File(signature), &PersonalKey::File(key)) => self
                .crypto
                .verify(&Statement { key, purpose: Purpose::Consent, digest: id, signature }),
            (PersonalSignature::Passkey(assertion), PersonalKey::Passkey(key)) => {
                let page = page.filter(|it| assertion.was_made_at(it, Edition::Rules8));
                page.and_then(host_of).is_some_and(|host| {
                    assertion.holds(key, host, words::challenge(id, &of.words()), Edition::Rules8)
                })
            }
            _ => false,
        }
    }
}
