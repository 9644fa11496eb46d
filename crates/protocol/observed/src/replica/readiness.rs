//! What a node learns about itself from the answers to its probes.
//!
//! *Has it caught up since it started?* It can't tell an old disk from a current one. So it has
//! once it holds all that enough neighbours claimed, its own lost updates among them. Enough are three
//! or more that are [not all liars](are_enough), since a liar may claim nothing. The first three
//! to answer are waited for a little longer, in case they know more. Every answer counts, so a claim
//! that is never made good costs that one short wait, however many liars there are.
//!
//! Nodes that lost their disks together must not vouch for each other. So they must have caught
//! up themselves, and are asked only once this node is live, when they are not on an island either.
//! After a start of the whole fleet nobody has, so it is as good to hold all that every neighbour
//! claimed, once each of them can say the same. That is also the usual way in a large fleet, where a
//! node's neighbours weigh too little to be enough. Each author must then [answer for itself](super::heads).
//!
//! A neighbour with interests says that it is behind while it fetches what this node has begun to take from it. So
//! only a neighbour's latest word counts, and one that is given up on while it is behind counts as unheard.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_fleet::{MemberId, MemberSet, Roster};

use super::cadence::Cadence;
use super::copies::are_enough;
use super::message::{Claimed, Standing};
use super::store::Store;
use crate::port::Routes;
use crate::state::contribution::CONTRIBUTION_BYTES_MAX;
use crate::state::snapshot::Mark;

const WITNESSES: usize = 3;
/// For more links to come up, or silent neighbours to speak, when too few have been heard.
const LINKS_WAIT: Duration = Duration::from_secs(2);
const SILENCE_WAIT: Duration = Duration::from_secs(30);
/// Until enough witnesses are content, a liar can put off the end of each wait above, by giving a little
/// or by linking anew. So the few are waited for only until the link could have brought this much.
const WAITED_BYTES_MAX: usize = 3 * CONTRIBUTION_BYTES_MAX;
/// A witness may be on a satellite link, however fast ours is. So ours counts as no faster than that.
const WAITED_BYTES_S_MAX: usize = 125_000;

/// A neighbour that has answered a probe, with what it claimed then and we still lack.
#[derive(Debug)]
struct Witness {
    peer: MemberId,
    standing: Standing,
    heard_at: Duration,
    owed: BTreeMap<MemberId, Vec<Mark>>,
}

/// How soon to probe again.
#[derive(Debug, Clone, Copy)]
pub enum Haste {
    Urgent,
    Soon,
    None,
}

#[derive(Debug)]
pub struct Readiness {
    me: MemberId,
    standing: Standing,
    /// The same, with the count of flushes by which all that was held then is on disk.
    to_tell: (Standing, u64),
    pub has_been_live: bool,
    /// In the order heard.
    witnesses: Vec<Witness>,
    /// Those whose claims were not met when it went on without them.
    given_up: Vec<Witness>,
    /// The neighbours that had not answered then, or were behind, if those that had may all be liars.
    pub unheard: MemberSet,
    /// It has caught up on the word of neighbours that may all be liars, about authors that are not among them.
    pub rests_on_hearsay: bool,
    /// Whether enough of them had caught up themselves, and whether enough such have their claims met.
    are_sure: bool,
    are_content: bool,
    /// When anything that is waited for last came.
    moved_at: Duration,
    reviewed_at: Duration,
    /// What the link could have brought while this node was live, and most claims were met.
    waited_bytes: usize,
}

impl Readiness {
    pub fn new(me: MemberId) -> Readiness {
        let (standing, to_tell, witnesses, moved_at, reviewed_at, waited_bytes) =
            Default::default();
        Readiness {
            me,
            standing,
            to_tell,
            has_been_live: false,
            witnesses,
            given_up: Vec::new(),
            unheard: MemberSet::new(),
            rests_on_hearsay: false,
            are_sure: false,
            are_content: false,
            moved_at,
            reviewed_at,
            waited_bytes,
        }
    }

    pub fn has_caught_up(&self) -> bool {
        self.standing == Standing::CaughtUp
    }

    /// Whether answers count, and so should bring the authors' signatures.
    pub fn wants_seals(&self) -> bool {
        self.has_been_live && !self.has_caught_up()
    }

    /// What to tell neighbours. Only what is flushed is claimed, so a rise waits for that.
    pub fn standing(&mut self, store: &Store) -> Standing {
        let (standing, flushes) = &mut self.to_tell;
        if *standing != self.standing {
            (*standing, *flushes) = (self.standing, store.flushes + store.flushes_owed());
        }
        if store.flushes >= *flushes { *standing } else { Standing::Behind }
    }

    /// The authors of which a neighbour claimed more than ever came. A liar looks just like a slow neighbour.
    pub fn incomplete(&self) -> MemberSet {
        self.given_up.iter().flat_map(|it| it.owed.keys().copied()).collect()
    }

    /// The authors of which a witness has claimed more than has been taken in.
    pub fn owed(&self) -> MemberSet {
        let witnesses = self.witnesses.iter().chain(&self.given_up);
        witnesses.flat_map(|it| it.owed.keys().copied()).collect()
    }

    pub fn witnesses(&self) -> usize {
        self.witnesses.len()
    }

    /// Those of these neighbours that it would help to hear from, and how soon.
    pub fn to_probe(&self, neighbours: &MemberSet) -> (MemberSet, Haste) {
        if self.has_caught_up() {
            return (MemberSet::new(), Haste::None);
        }
        let mut unheard = neighbours.difference(&self.heard_of(Standing::Behind));
        if unheard.is_empty() && self.has_been_live {
            unheard = neighbours.difference(&self.heard_of(Standing::Level));
        }
        let haste = match self.witnesses.len() {
            _ if unheard.is_empty() => Haste::None,
            ..WITNESSES => Haste::Urgent,
            _ if self.has_been_live && !self.are_sure => Haste::Soon,
            _ => Haste::None,
        };
        (unheard, haste)
    }

    pub fn heard(
        &mut self,
        now: Duration,
        (peer, standing): (MemberId, Standing),
        claimed: &[Claimed],
        store: &Store,
    ) {
        if self.has_caught_up() && !(self.unheard.contains(peer) && standing > Standing::Behind) {
            for witness in self.given_up.iter_mut().filter(|it| it.peer == peer) {
                witness.owed.retain(|author, _| claimed.iter().any(|it| it.0 == *author));
            }
            return;
        }
        let mut owed: BTreeMap<_, _> = claimed.iter().cloned().collect();
        owed.retain(|&author, marks| store.holding(author).lacking(marks).is_some());
        if self.unheard.remove(peer) {
            return self.given_up.push(Witness { peer, standing, heard_at: now, owed });
        }
        match self.witnesses.iter_mut().find(|it| it.peer == peer) {
            Some(witness) if standing > witness.standing => {
                *witness = Witness { peer, standing, heard_at: now, owed }
            }
            // A liar's branch may since have been crowded out everywhere. To hold all that the
            // witness has now is as good.
            Some(witness) => {
                witness.owed.retain(|author, _| owed.contains_key(author));
                if witness.standing == Standing::Level {
                    witness.standing = standing;
                }
            }
            None => {
                self.witnesses.push(Witness { peer, standing, heard_at: now, owed });
                self.moved_at = if self.witnesses.len() <= WITNESSES { now } else { self.moved_at };
            }
        }
    }

    /// A witness that leaves before its claims are met makes way for another.
    pub fn forget(&mut self, peer: MemberId) {
        self.witnesses.retain(|it| it.peer != peer || it.owed.is_empty());
    }

    /// Something of this author's has come. Once enough witnesses are content, only our own state is
    /// worth waiting on for longer, or a liar could keep us waiting by giving a little at a time.
    pub fn fetched(&mut self, now: Duration, author: MemberId) {
        let is_owed = self.witnesses.iter().any(|it| it.owed.contains_key(&author));
        if is_owed && (author == self.me || !self.are_content) {
            self.moved_at = now;
        }
    }

    pub fn review(
        &mut self,
        now: Duration,
        (Routes { neighbours, is_live, .. }, roster): (&Routes, &Roster),
        cadence: &Cadence,
        is_lacking: impl Fn(MemberId, &[Mark]) -> bool,
    ) {
        if self.has_caught_up() {
            self.unheard = self.unheard.intersection(neighbours);
            return self.given_up.retain_mut(|it| {
                it.owed.retain(|&author, marks| is_lacking(author, marks));
                !it.owed.is_empty()
            });
        }
        if *is_live && !std::mem::replace(&mut self.has_been_live, true) {
            (self.witnesses, self.moved_at) = (Vec::new(), now);
        }
        let mut met = MemberSet::new();
        for witness in &mut self.witnesses {
            let now_held = witness.owed.extract_if(.., |&author, marks| !is_lacking(author, marks));
            met.extend(now_held.map(|(author, _)| author));
        }
        let suffice =
            |them: MemberSet| them.len() >= WITNESSES && are_enough(&them, self.me, roster);
        (self.are_sure, self.are_content) =
            (suffice(self.heard_of(Standing::CaughtUp)), suffice(self.content()));
        if !is_live || met.contains(self.me) || !met.is_empty() && !self.are_content {
            self.moved_at = now;
        }
        let (still, patience) = (now - self.moved_at, cadence.patience());
        let first_are_met = self.witnesses.iter().take(WITNESSES).all(|it| it.owed.is_empty());
        let (met, unmet): (Vec<_>, Vec<_>) =
            self.witnesses.iter().partition(|it| it.owed.is_empty());
        let passed = now - std::mem::replace(&mut self.reviewed_at, now);
        if *is_live && met.len() > unmet.len() {
            let down_bytes_s = cadence.down_bytes_s.min(WAITED_BYTES_S_MAX);
            self.waited_bytes +=
                Cadence { down_bytes_s, ..*cadence }.bytes_in(passed.min(cadence.round_trip));
        }
        let is_given_up = |it: &&Witness| still.min(now - it.heard_at) > patience;
        let are_met = unmet.is_empty() || met.len() >= WITNESSES && unmet.iter().all(is_given_up);
        let has_met = |standing| {
            *is_live
                && are_met
                && !neighbours.is_empty()
                && neighbours.is_subset(&self.heard_of(standing))
        };
        let others = roster.all_active().filter(|&(id, _)| id != self.me).count();
        let silent = neighbours.difference(&self.heard_of(Standing::Behind));
        let has_caught_up = match self.are_content {
            _ if others == 0 => true,
            _ if !self.has_been_live => false,
            true => first_are_met || still > patience,
            // There is nobody else who could know more.
            false if neighbours.len() >= others && has_met(Standing::Behind) => true,
            false if has_met(Standing::Level) => still > LINKS_WAIT,
            // One of them is honest, and will speak or lose its link.
            false if roster.weight_of(&silent) >= roster.honest_minimum() => false,
            false if self.waited_bytes > WAITED_BYTES_MAX => true,
            // The few that are content may be liars, so the rest are given time to speak.
            false if self.content().len() >= WITNESSES && still > patience.max(SILENCE_WAIT) => {
                true
            }
            // Most of any node's neighbours may be liars, and must not keep it from its work.
            false => !self.witnesses.is_empty() && still > patience + SILENCE_WAIT,
        };
        self.standing = if has_met(Standing::Behind) { Standing::Level } else { Standing::Behind };
        if has_caught_up {
            self.rests_on_hearsay = !self.are_content && neighbours.len() < others;
            self.unheard = match self.are_content {
                true => MemberSet::new(),
                // Every author has spoken for itself.
                false if neighbours.len() >= others => silent,
                false => neighbours.difference(&self.heard_of(Standing::Level)),
            };
            (self.standing, self.given_up) =
                (Standing::CaughtUp, std::mem::take(&mut self.witnesses));
        }
    }

    /// Those that have answered with at least this standing.
    fn heard_of(&self, standing: Standing) -> MemberSet {
        self.witnesses.iter().filter(|it| it.standing >= standing).map(|it| it.peer).collect()
    }

    /// Those that had caught up themselves, and have had their claims met.
    fn content(&self) -> MemberSet {
        let is_content = |it: &&Witness| it.standing == Standing::CaughtUp && it.owed.is_empty();
        self.witnesses.iter().filter(is_content).map(|it| it.peer).collect()
    }
}
