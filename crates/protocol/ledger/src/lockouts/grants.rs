//! A lockout, and the grants that hang on it.

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Hash, MemberId, Timestamp};

use crate::{Aboard, Held, Hold, Isolation, ProvedDead};

/// A refounding gives positions out again, and a plant may still hold an isolation report that
/// names one of them. So a lockout that may be older than its fleet adds this to its retractions,
/// once for each refounding that the fleet has had. No position reaches it.
pub const REFOUNDING_STEP: u64 = 1_000_000_000_000;

/// Whose a grant is.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Owner {
    /// A token's name at one node. Where the stewards gave it to a member, any of its tokens.
    Token(MemberId, Option<String>),
    Person(String),
}

impl Owner {
    pub fn member(&self) -> Option<MemberId> {
        match self {
            Owner::Token(member, _) => Some(*member),
            Owner::Person(_) => None,
        }
    }

    pub fn person(&self) -> Option<&String> {
        match self {
            Owner::Token(..) => None,
            Owner::Person(name) => Some(name),
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lockout {
    pub id: Hash,
    pub turbine: String,
    pub holder: Owner,
    /// The start of it. The order has it whole.
    pub reason: Option<String>,
    pub since: Timestamp,
    /// When it should have been released. Nothing but an alarm follows from that.
    pub due: Option<Timestamp>,
    pub dispatch: Option<Dispatch>,
    pub locks: Vec<Lock>,
    /// What a former fleet had on its turbine besides (see `restoring`).
    pub holds: Vec<Hold>,
    /// How many dispatches and locks it has had.
    pub arrivals: u64,
    /// Always true under rules 8. Older rules let a lockout without this mark be boarded with no
    /// isolation report.
    pub needs_isolation: bool,
    pub isolation: Option<Isolation>,
    /// It may have lapsed. No retraction has followed it.
    pub proved_dead: Option<ProvedDead>,
    /// A person who has said that it is not isolated, until a supervisor has answered that.
    pub reported_by: Option<String>,
    /// The position of its last retraction, plus [`REFOUNDING_STEP`] for each refounding.
    pub retraction: Option<u64>,
    /// The position of the decision that last changed it.
    pub changed_at: u64,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dispatch {
    pub id: Hash,
    pub crew: String,
    pub dispatcher: Owner,
    pub since: Timestamp,
    pub due: Timestamp,
}

/// One person's own lock.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lock {
    pub id: Hash,
    pub person: String,
    pub since: Timestamp,
    /// When another crew took the place of its owner's.
    pub relieved: Option<Timestamp>,
}

impl Lockout {
    pub fn aboard(&self) -> Aboard {
        let dispatch = self.dispatch.as_ref();
        Aboard {
            crew: dispatch.map(|dispatch| dispatch.crew.clone()),
            people: self.locks.iter().map(|lock| lock.person.clone()).collect(),
            digest: Hash::of("aboard", &(self.grants().collect::<Vec<_>>(), self.arrivals)),
        }
    }

    /// The ids of itself, its dispatch, its locks and its holds.
    pub fn grants(&self) -> impl Iterator<Item = Hash> {
        let dispatch = self.dispatch.iter().map(|dispatch| dispatch.id);
        let (locks, holds) = (self.locks.iter().map(|it| it.id), self.holds.iter().map(|it| it.id));
        [self.id].into_iter().chain(dispatch).chain(locks).chain(holds)
    }

    /// Each of those, as a survivor would bring it to another fleet.
    pub fn as_holds(&self) -> impl Iterator<Item = Hold> {
        let own =
            Hold { id: self.id, of: Held::Lockout, owner: self.holder.clone(), due: self.due };
        let dispatch = self.dispatch.iter().cloned();
        let crew = dispatch.map(|it| Hold {
            id: it.id,
            of: Held::Crew(it.crew),
            owner: it.dispatcher,
            due: Some(it.due),
        });
        let locks = self.locks.iter().cloned();
        let locks = locks.map(|it| Hold {
            id: it.id,
            of: Held::Lock,
            owner: Owner::Person(it.person),
            due: None,
        });
        [own].into_iter().chain(crew).chain(locks).chain(self.holds.iter().cloned())
    }

    /// Its holder, its dispatcher and those with a lock on.
    pub fn people(&self) -> impl Iterator<Item = &String> {
        let dispatcher = self.dispatch.iter().filter_map(|it| it.dispatcher.person());
        let locks = self.locks.iter().map(|lock| &lock.person);
        self.holder.person().into_iter().chain(dispatcher).chain(locks)
    }

    /// Those who are on it or may be, each by their lock or their hold.
    pub(crate) fn locked_on(&self) -> impl Iterator<Item = (Hash, &String)> {
        let held = self.holds.iter().filter_map(|it| Some((it.id, it.person()?)));
        self.locks.iter().map(|it| (it.id, &it.person)).chain(held)
    }

    /// The crews that are on it or may be, each by its dispatch or its hold.
    pub(crate) fn crews(&self) -> impl Iterator<Item = (Hash, &String)> {
        let held = self.holds.iter().filter_map(|it| Some((it.id, it.crew()?)));
        self.dispatch.iter().map(|it| (it.id, &it.crew)).chain(held)
    }
}
