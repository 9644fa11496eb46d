//! What a node lacks and has a use for. `repair` decides when to ask for it, and whom.
//!
//! An author's event is needed when its round has gone quiet without it, when no feed is likely to
//! bring it, when this node is stalled, and when a body that is needed cites it. Needs
//! flow down from the live round, so nothing is fetched for the sake of a body that nobody cites.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewatch_fleet::{Hash, Height, MemberId, MemberSet, Round};
use tidewatch_order::{Dag, Unfit};

use super::Surroundings;
use super::inbox::{Candidate, Inbox};
use super::timing::Burst;
use crate::Payload;
use crate::rounds::message::Wanted;

/// How far above its frontier a node takes events: from a certificate to the fleet, with room.
pub(super) const WINDOW_ROUNDS: Round = 32;
/// While it is behind. On a slow link the fleet is further than that beyond a ledger by the time that
/// it has come. What is pushed meanwhile crosses the link anyway, and should not have to be fetched too.
pub(super) const BEHIND_WINDOW_ROUNDS: Round = 96;
/// A head is normally three rounds under the frontier. Further down, an election is dragging on.
const ELECTION_ROUNDS: Round = 4;
/// Of a round, on one neighbour's word at a time. A few bytes of hint can name thousands.
const BRANCHES_PER_SENDER_MAX: usize = 128;

/// What this node holds, as of one tick.
pub(super) struct Holdings<'a> {
    pub me: MemberId,
    pub now: Duration,
    pub dag: &'a Dag<Payload>,
    pub rounds: &'a BTreeMap<Height, Inbox>,
    /// The lowest round that this node has yet to cite in an event of its own.
    pub live: Height,
    /// The members that are in no line whose feed is working.
    pub unfed: &'a MemberSet,
    /// For how long the next round has been overdue.
    pub stalled_for: Option<Duration>,
    pub shunned: &'a MemberSet,
    /// Forkers are coming to light, so a body that cites a fork may soon be of no use.
    pub is_comparing: bool,
}

impl Holdings<'_> {
    pub fn is_lagging(&self, around: &Surroundings) -> bool {
        around.is_behind || self.stalled_for.is_some() || self.dag.frontier() == self.dag.floor()
    }

    /// Those whose events of a round are in the DAG, or seem to lack nothing but their parents.
    pub fn authors(&self, round: Round) -> MemberSet {
        let inbox = self.rounds.get(&self.dag.at(round)).filter(|_| round > self.dag.floor());
        let unread = inbox.into_iter().flat_map(Inbox::unread);
        let drafted = unread.filter(|(.., candidates)| candidates.iter().any(Candidate::is_whole));
        drafted.fold(self.dag.authors(round).clone(), |all, (_, signers, _)| all.union(signers))
    }

    /// Whether an event of a round seems to be cited, and to be waiting for its own parents.
    pub fn lacks_parents(&self, round: Round) -> bool {
        !self.waiting(round).is_empty()
    }

    /// The authors of such events.
    pub fn waiting(&self, round: Round) -> MemberSet {
        let inbox = |round| self.rounds.get(&self.dag.at(round));
        let Some((here, above)) = inbox(round).zip(inbox(round + 1)) else {
            return MemberSet::new();
        };
        let waits = |it: &Candidate| it.obstacle() == Some(&Unfit::NeedsParents);
        let cited = here.unread().filter(|(_, signers, _)| signers.overlap(&above.cited) > 0);
        let waiting = cited.filter(|(.., candidates)| candidates.iter().any(waits));
        waiting.flat_map(|(_, signers, _)| signers.iter()).collect()
    }

    /// Those whose events of a round are fetched only if they are cited.
    pub fn unwanted(&self, round: Round) -> MemberSet {
        if self.shunned.is_empty() {
            MemberSet::new()
        } else {
            self.shunned.union(&self.dag.newcomers(round))
        }
    }
}

/// Of one round.
#[derive(Default)]
pub(super) struct Needs {
    /// Authors that may have signed, and why they are looked for.
    pub sought: Option<(MemberSet, Reason)>,
    /// For each body above that is waiting: the parents that it lacks, and members that hold them.
    pub parents: Vec<(MemberSet, MemberSet)>,
    /// Branches of forks that are cited by hash, with who sent the body that does so.
    pub branches: Vec<(MemberId, Hash, MemberId)>,
    /// Authors of which another branch is cited by its print, by who sent the body that does so.
    pub forked: BTreeMap<MemberId, MemberSet>,
    pub bodies: Vec<Body>,
}

impl Needs {
    /// What is left of a want, if anything, without the bodies that `peer` has answered with.
    pub fn still_to_ask(&self, peer: MemberId, mut wanted: Wanted) -> Option<Wanted> {
        for body in self.bodies.iter().filter(|body| body.answered.contains(peer)) {
            let is_met = match &mut wanted {
                Wanted::Authors(authors) => {
                    *authors = authors.difference(&body.signers);
                    authors.is_empty()
                }
                Wanted::Bodies(hashes) => {
                    hashes.retain(|hash| *hash != body.hash);
                    hashes.is_empty()
                }
                _ => false,
            };
            if is_met {
                return None;
            }
        }
        Some(wanted)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Reason {
    /// The round is yet to come in, and their events won't come with it.
    Unfed,
    /// The rest of the round has come.
    Late,
    /// The round above has come as well, and cites them. Such holes are mended in all rounds at
    /// once, since one round after another would be no quicker than the fleet makes them.
    Cited,
    /// This node has gone too long without a new round.
    Stalled,
    /// Neighbours have seen the epoch end. What showed it to them may be an old event that nothing
    /// here cites, even a branch of a slot that is held, and they sign no more in it.
    EpochEnded,
}

/// One that is signed, and that can't be read.
pub(super) struct Body {
    pub hash: Hash,
    pub signers: MemberSet,
    /// Its signers, and whoever sent a draft of it.
    pub holders: MemberSet,
    /// Those who have answered with a draft that lacks only its parents. Asked again, they would
    /// send the same, and that would use up the allowance which the parents need.
    pub answered: MemberSet,
    pub fault: Fault,
    /// Some draft of it has its parents here, and another hash. Whatever else a draft says that it
    /// is waiting for, this one may be the true one.
    pub is_misread: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Fault {
    /// It did not come, or mentions a proposal that did not.
    Missing,
    /// It cites a fork that is not known here, or it is false.
    Misread,
    /// Even with a print of each parent.
    Misprinted,
    /// Its parents are being asked for. If the draft is false, they will never come.
    Waiting,
}

/// Whether more are `missing` than lost packets could explain: many relays have gone at once.
pub(super) fn is_tear(missing: &MemberSet, dag: &Dag<Payload>) -> bool {
    4 * missing.len().pow(2) > dag.roster().members.len().max(64)
}

pub(super) fn survey(held: &Holdings, around: &Surroundings) -> BTreeMap<Round, Needs> {
    let (dag, frontier) = (held.dag, held.dag.frontier());
    let top = frontier + if around.is_behind { WINDOW_ROUNDS } else { 2 };
    // A close election, or the end of an epoch, can turn on an event that nothing cites.
    let wants_all = held.stalled_for.is_some() || frontier > around.head.round + ELECTION_ROUNDS;

    let (mut all, mut from_above) = (BTreeMap::new(), Needs::default());
    let mut cited = MemberSet::new();
    for round in (dag.floor()..=top).rev() {
        let mut needs = std::mem::take(&mut from_above);
        needs.sought = sought(round, held, around);
        let is_wanted = wants_all || dag.at(round) >= held.live;
        let (cited_here, unwanted) = (std::mem::take(&mut cited), held.unwanted(round));
        let inbox = held.rounds.get(&dag.at(round)).filter(|_| round <= frontier);
        // What a relay passes on unread must not crowd out what it answers.
        let mut named = BTreeMap::<(MemberId, bool), BTreeSet<(MemberId, Hash)>>::new();
        for (&hash, signers, candidates) in inbox.into_iter().flat_map(Inbox::unread) {
            if signers.overlap(&cited_here) == 0 && (!is_wanted || signers.is_subset(&unwanted)) {
                continue;
            }
            if held.is_comparing && candidates.iter().any(Candidate::cites_fork) {
                continue;
            }
            let (mut holders, mut fault) = (signers.clone(), Fault::Missing);
            let (mut answered, mut is_misread) = (MemberSet::new(), false);
            for candidate in candidates {
                holders.insert(candidate.from);
                is_misread |= candidate.obstacle() == Some(&Unfit::Misread);
                match candidate.obstacle() {
                    Some(Unfit::NeedsParents) => {
                        let lacking = candidate.draft.body.cites.difference(dag.authors(round - 1));
                        cited = cited.union(&lacking);
                        from_above.parents.push((lacking, signers.clone()));
                        // Once the floor has risen to it, it needs its digest, and so another answer.
                        let is_final = candidate.was_asked && round > dag.floor();
                        answered.extend(is_final.then_some(candidate.from));
                        fault = Fault::Waiting;
                    }
                    Some(Unfit::NeedsVariants(variants)) => {
                        cited.extend(variants.iter().map(|&(author, _)| author));
                        let named = named.entry((candidate.from, candidate.was_asked)).or_default();
                        for &(author, hash) in variants {
                            if named.len() < BRANCHES_PER_SENDER_MAX && named.insert((author, hash))
                            {
                                from_above.branches.push((author, hash, candidate.from));
                            }
                        }
                        fault = Fault::Waiting;
                    }
                    Some(Unfit::NeedsBranches(authors)) => {
                        cited = cited.union(authors);
                        from_above.forked.entry(candidate.from).or_default().extend(authors.iter());
                        fault = Fault::Waiting;
                    }
                    Some(Unfit::Misread) if matches!(fault, Fault::Missing | Fault::Misread) => {
                        let is_printed = !candidate.draft.hint.prints.is_empty();
                        fault = if is_printed { Fault::Misprinted } else { Fault::Misread };
                    }
                    _ => {}
                }
            }
            let signers = signers.clone();
            needs.bodies.push(Body { hash, signers, holders, answered, fault, is_misread });
        }
        if needs.sought.is_some()
            || !needs.parents.is_empty()
            || !needs.branches.is_empty()
            || !needs.forked.is_empty()
            || !needs.bodies.is_empty()
        {
            all.insert(round, needs);
        }
    }
    all
}

fn sought(round: Round, held: &Holdings, around: &Surroundings) -> Option<(MemberSet, Reason)> {
    let (dag, timing) = (held.dag, around.timing);
    let (height, frontier) = (dag.at(round), dag.frontier());
    let next_epoch = Height { epoch: height.epoch + 1, round: 0 };
    if held.stalled_for.is_some() && round <= frontier && !around.holders(next_epoch).is_empty() {
        return Some((dag.voters().difference(held.shunned), Reason::EpochEnded));
    }
    if height < held.live.min(dag.at(frontier)) {
        return None;
    }
    let (inbox, unwanted) = (held.rounds.get(&height), held.unwanted(round));
    let is_short = !inbox.is_some_and(|inbox| dag.is_quorum(&inbox.claimed.difference(&unwanted)));
    if held.stalled_for.is_some() && (round == frontier || (is_short && round < frontier)) {
        return Some((dag.voters().difference(&unwanted), Reason::Stalled));
    }
    if let Some(above) = held.rounds.get(&dag.at(round + 1)).filter(|it| it.burst.has_peaked()) {
        return Some((
            above.cited.intersection(dag.voters()).difference(held.shunned),
            Reason::Cited,
        ));
    }
    let burst = inbox.map(|inbox| inbox.burst).filter(|burst| burst.has_peaked());
    let expected = dag.expected(round, held.me);
    let is_quiet = |burst: Burst| burst.ends_at(timing.quiet(), timing) <= Some(held.now);
    if round <= frontier
        && (burst.is_some_and(is_quiet) || inbox.is_some_and(|it| it.is_over(&expected)))
    {
        return Some((expected, Reason::Late));
    }
    if around.is_lean {
        // The next round as well, so that its want is standing by the time that it is made.
        let is_coming = (frontier..=frontier + 1).contains(&round);
        return is_coming.then(|| (dag.voters().difference(&unwanted), Reason::Unfed));
    }
    let below = held.rounds.get(&dag.at(round.checked_sub(1)?))?;
    let lately = expected.union(&dag.expected(round - 1, held.me));
    let unfed = held.unfed.intersection(&lately).difference(&below.pushed);
    (height == held.live && round == frontier && !unfed.is_empty())
        .then_some((unfed, Reason::Unfed))
}
