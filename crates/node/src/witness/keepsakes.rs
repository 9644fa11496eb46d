//! Finding a fork whose branches were shown to the two sides of a long cut.
//!
//! The side that goes on prunes its branch long before the other returns, and the other drops its
//! own as it jumps to a checkpoint. So each side keeps a little. A node that goes on shelves the
//! signed claims of the rounds around each absent member's last event, until that member is back.
//! A node that jumps sends a few neighbours two bytes for each event of its last rounds, and is
//! sent the claims that differ.
//!
//! The order never depends on this: a branch that no quorum cited orders nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};
use tidewatch_fleet::{
    Equivocation, Hash, Height, MemberId, MemberSet, Notary, Roster, Round, SignedClaim,
};
use tidewatch_mesh::Class;
use tidewatch_order::Dag;

use crate::agreement::Agreement;
use crate::archive::Archive;
use crate::wire::{Message, Post};
use crate::{Cargo, Lane};

/// A stalled node's last rounds. Its own last events may have been lost in the cut, so the other
/// side keeps from one round below the last that it saw to two above.
const ROUNDS_RECALLED: Round = 3;
/// Some will be liars, and some will have been in the same cut.
const NEIGHBOURS_ASKED: usize = 10;
const ASK_EVERY: Duration = Duration::from_millis(400);
const RECALL_FOR: Duration = Duration::from_secs(120);
/// For each neighbour, since an answer costs a read of the shelf.
const ANSWER_EVERY: Duration = Duration::from_secs(10);
const CLAIMS_MAX: usize = 64;

type Print = [u8; 2];

/// The salt is new each time, so a forker can't make its branches' prints collide.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Prints {
    salt: u64,
    rounds: Vec<(Height, MemberSet, Vec<Print>)>,
}

fn print(salt: u64, signed: &SignedClaim) -> Print {
    let [first, second, ..] = Hash::of("print", &(salt, signed.claim.content)).0;
    [first, second]
}

/// One claim for each author, in order.
fn claims(dag: &Dag<Cargo>, round: Round) -> Vec<SignedClaim> {
    let firsts = dag.authors(round).iter().filter_map(|author| dag.slot(round, author).next());
    firsts.map(|event| event.claim()).collect()
}

fn around(last: Round) -> RangeInclusive<Round> {
    last.saturating_sub(1)..=last + 2
}

/// The side that goes on. It holds at most four rounds for each member.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Keepsakes {
    /// With the last event of each.
    absent: BTreeMap<MemberId, Height>,
    /// Where on the shelf each kept round is. Places are reused.
    places: BTreeMap<Height, u16>,
    #[serde(skip)]
    answered: BTreeMap<MemberId, Duration>,
}

impl Keepsakes {
    /// Looks for last events up to the new `floor`. The old floor was looked at last time.
    pub fn keep(&mut self, dag: &Dag<Cargo>, floor: Round, archive: &mut Archive) {
        let from = dag.floor() + 1;
        let (roster, before) = (dag.roster(), self.absent.clone());
        let at = |round| Height { epoch: roster.epoch, round };
        let mut later = MemberSet::new();
        for round in (from..=dag.frontier()).rev() {
            if round <= floor {
                let gone = dag.authors(round).difference(&later);
                self.absent.extend(gone.iter().map(|member| (member, at(round))));
            }
            later = later.union(dag.authors(round));
        }
        self.absent.retain(|&member, last| {
            roster.active(member).is_some() && (!later.contains(member) || *last >= at(from))
        });
        if self.absent == before {
            return;
        }
        let rounds = |last: &Height| {
            around(last.round).map(|round| Height { round, ..*last }).collect::<Vec<_>>()
        };
        let wanted: BTreeSet<Height> = self.absent.values().flat_map(rounds).collect();
        self.places.retain(|height, _| wanted.contains(height));
        let taken: BTreeSet<u16> = self.places.values().copied().collect();
        let free = (0..=u16::MAX).filter(|place| !taken.contains(place));
        let new =
            wanted.range(at(dag.floor())..).filter(|height| !self.places.contains_key(height));
        for (height, place) in new.copied().zip(free).collect::<Vec<_>>() {
            archive.shelve_claims(place, claims(dag, height.round));
            self.places.insert(height, place);
        }
        archive.shelve_keepsakes(self);
    }

    pub fn answer(
        &mut self,
        peer: MemberId,
        prints: Prints,
        agreement: &Agreement,
        archive: &Archive,
        post: &mut Post,
    ) {
        let now = post.now.uptime;
        if self.answered.get(&peer).is_some_and(|&answered| now < answered + ANSWER_EVERY) {
            return;
        }
        self.answered.insert(peer, now);
        let mut differing = Vec::new();
        for (height, authors, theirs) in prints.rounds.into_iter().take(ROUNDS_RECALLED as usize) {
            let ours = match (self.places.get(&height), agreement.dag_of(height.epoch)) {
                (Some(&place), _) => archive.claims(place),
                (None, Some(dag)) => claims(dag, height.round),
                (None, None) => continue,
            };
            let theirs: BTreeMap<MemberId, Print> = authors.iter().zip(theirs).collect();
            differing.extend(ours.into_iter().filter(|ours| {
                theirs.get(&ours.claim.author).is_some_and(|&it| it != print(prints.salt, ours))
            }));
        }
        differing.truncate(CLAIMS_MAX);
        if !differing.is_empty() {
            post.send(peer, Lane::Bulk, &Message::Claims(differing));
        }
    }
}

/// The side that returns: the last rounds of a DAG that it has just left behind.
pub(crate) struct Recollection {
    roster: Arc<Roster>,
    rounds: Vec<(Height, Vec<SignedClaim>)>,
    asked: MemberSet,
    answered: MemberSet,
    ask_at: Duration,
    until: Duration,
}

impl Recollection {
    pub fn of(now: Duration, dag: &Dag<Cargo>) -> Option<Recollection> {
        let last = (0..=dag.frontier()).rev().take(ROUNDS_RECALLED as usize);
        let recall = |round| (dag.at(round), claims(dag, round));
        let rounds: Vec<_> = last.map(recall).filter(|(_, claims)| !claims.is_empty()).collect();
        (!rounds.is_empty()).then(|| Recollection {
            roster: dag.roster().clone(),
            rounds,
            asked: MemberSet::new(),
            answered: MemberSet::new(),
            ask_at: now,
            until: now + RECALL_FOR,
        })
    }

    pub fn is_over(&self, now: Duration) -> bool {
        now >= self.until
    }

    pub fn ask(&mut self, neighbours: &MemberSet, rng: &mut impl Rng, post: &mut Post) {
        let is_due = self.asked.len() < NEIGHBOURS_ASKED && post.now.uptime >= self.ask_at;
        if is_due
            && post.has_room(Class::DecisionCatchUp)
            && let Some(peer) = neighbours.difference(&self.asked).iter().choose(rng)
        {
            self.asked.insert(peer);
            self.ask_at = post.now.uptime + ASK_EVERY;
            let salt = rng.random();
            let printed = |(height, claims): &(Height, Vec<SignedClaim>)| {
                let authors = claims.iter().map(|signed| signed.claim.author).collect();
                (*height, authors, claims.iter().map(|signed| print(salt, signed)).collect())
            };
            let rounds = self.rounds.iter().map(printed).collect();
            post.send(peer, Lane::Bulk, &Message::Prints(Prints { salt, rounds }));
        }
    }

    /// The forks that a neighbour's answer proves.
    pub fn compare(
        &mut self,
        peer: MemberId,
        theirs: Vec<SignedClaim>,
        notary: &Notary,
    ) -> Vec<Equivocation> {
        if !self.asked.contains(peer) || !self.answered.insert(peer) {
            return Vec::new();
        }
        let prove = |second: SignedClaim| {
            let mut ours = self.rounds.iter().flat_map(|(_, claims)| claims);
            let slot = |signed: &SignedClaim| (signed.claim.author, signed.claim.place);
            let first = *ours.find(|ours| slot(ours) == slot(&second))?;
            let key = self.roster.get(first.claim.author)?.key;
            Some(Equivocation { key, first, second }).filter(|proof| proof.verify(notary).is_ok())
        };
        theirs.into_iter().take(CLAIMS_MAX).filter_map(prove).collect()
    }
}
