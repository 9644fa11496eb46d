//! When to ask for what is needed, and whom.
//!
//! Every want has the same retry rule. The first tries go to the neighbours likeliest to hold the
//! thing, and get short answers. Later ones are thorough, and may go to anyone.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use rand::seq::{IteratorRandom, SliceRandom};
use tidewatch_fleet::{Hash, Height, MemberId, MemberSet};

use super::inbox::{Inbox, Source};
use super::needs::{self, Fault, Holdings, Needs, Reason};
use super::{Surroundings, checking};
use crate::rounds::message::{Want, Wanted};

/// A neighbour nearly always has what this node missed,
const FAN_OUT: usize = 2;
/// but just after a third of the fleet has gone, each lacks a third of it.
const FAN_OUT_TORN: usize = 6;
/// The wait between tries doubles after every second one, this many times.
const DOUBLINGS_MAX: u32 = 2;
/// After so many tries, a short answer may be what is wrong.
const BRIEF_TRIES: u32 = 2;
/// While an epoch's end is not to be found, the slots that are held are asked for too, this often.
const SEARCH_EVERY: Duration = Duration::from_secs(20);
/// Wants for the dark go unanswered by everyone, so no neighbour falls further behind than this.
const UNANSWERED_MAX: usize = 4;
/// After a false answer. An honest neighbour gives one now and then, so it is only asked last.
const SUSPECT_FOR: Duration = Duration::from_secs(120);
/// In each try. A node that is merely overloaded has hundreds of bodies that it has yet to read.
const DOUBTED_MAX: usize = 32;
/// In answer to a want for a known forker. It bounds how fast a fork bomb can grow the DAG.
const BRANCHES_MAX: usize = 64;
/// In one want for branches by hash. It takes 9 kB.
const EVENTS_MAX: usize = 256;

#[derive(Default)]
pub(super) struct Repair {
    rounds: BTreeMap<Height, Asked>,
    /// For each neighbour, the wants that it has left unanswered in a row.
    unanswered: BTreeMap<MemberId, usize>,
    suspect_until: BTreeMap<MemberId, Duration>,
}

#[derive(Default)]
struct Asked {
    /// Those that may answer, each with how many more sums it may send that only add to a fork.
    peers: BTreeMap<MemberId, usize>,
    /// In the present try: of anyone, and of a neighbour that must hold them.
    sought: MemberSet,
    parents: MemberSet,
    retry: Retry,
    /// When the first want for the late should have been answered.
    answered_at: Option<Duration>,
    search_at: Duration,
    /// When an answer was first found false.
    misled_at: Option<Duration>,
    is_wary: bool,
    bodies: BTreeMap<Hash, Retry>,
    branches: BTreeMap<Hash, Retry>,
    forked: BTreeMap<MemberId, Retry>,
}

#[derive(Default, Clone, Copy)]
struct Retry {
    tries: u32,
    again_at: Duration,
}

impl Retry {
    /// Begins a try if one is due.
    fn begin(&mut self, now: Duration, around: &Surroundings) -> bool {
        let is_due = now >= self.again_at;
        if is_due {
            self.again_at =
                now + around.timing.answer() * (1 << (self.tries / 2).min(DOUBLINGS_MAX));
            self.tries += 1;
        }
        is_due
    }

    fn is_thorough(self) -> bool {
        self.tries > BRIEF_TRIES
    }
}

/// The asking for one round in one tick.
struct Asking<'a, R> {
    height: Height,
    held: &'a Holdings<'a>,
    around: &'a Surroundings<'a>,
    asked: &'a mut Asked,
    unanswered: &'a BTreeMap<MemberId, usize>,
    suspects: &'a MemberSet,
    rng: &'a mut R,
    wants: Vec<(MemberId, Wanted, bool)>,
}

impl Repair {
    /// Notes an answer of so many sums, and says how it is to be treated, if it was asked for.
    pub fn answered(&mut self, peer: MemberId, height: Height, sums: usize) -> Option<Source> {
        let branches = self.rounds.get_mut(&height)?.peers.get_mut(&peer)?;
        let may_branch = *branches > 0 && sums <= *branches;
        *branches = branches.saturating_sub(sums);
        self.unanswered.remove(&peer);
        Some(Source { peer, was_asked: true, may_branch })
    }

    /// It may have been honest: a short answer fails on a fork that is not known here, or on a term
    /// whose error another had cancelled. So the next try is thorough, if the other answers
    /// to this one leave anything to ask for.
    pub fn answered_falsely(&mut self, now: Duration, peer: MemberId, height: Height) {
        let asked = self.rounds.entry(height).or_default();
        asked.peers.remove(&peer);
        asked.misled_at.get_or_insert(now);
        self.suspect(now, peer);
    }

    pub fn suspect(&mut self, now: Duration, peer: MemberId) {
        self.suspect_until.insert(peer, now + SUSPECT_FOR);
    }

    pub fn answered_at(&self, height: Height) -> Option<Duration> {
        self.rounds.get(&height)?.answered_at
    }

    /// Rounds from `fetched_from` up are left to `catch_up`.
    pub fn wants(
        &mut self,
        held: &Holdings,
        fetched_from: Option<Height>,
        around: &Surroundings,
        rng: &mut impl Rng,
    ) -> Vec<(MemberId, Want)> {
        let (dag, mut wants) = (held.dag, Vec::new());
        while self.rounds.first_key_value().is_some_and(|(&it, _)| it < dag.at(dag.floor())) {
            self.rounds.pop_first();
        }
        self.suspect_until.retain(|_, until| held.now < *until);
        let suspects = &self.suspect_until.keys().copied().collect();
        for (round, needs) in needs::survey(held, around) {
            let (height, unanswered) = (dag.at(round), &self.unanswered);
            if fetched_from.is_some_and(|from| height >= from) {
                break;
            }
            let asked = self.rounds.entry(height).or_default();
            if asked.misled_at.take_if(|at| held.now >= *at + around.timing.answer() / 2).is_some()
            {
                (asked.is_wary, asked.retry.tries) = (true, asked.retry.tries.max(BRIEF_TRIES));
            }
            let mut asking = Asking {
                height,
                held,
                around,
                asked,
                unanswered,
                suspects,
                rng,
                wants: Vec::new(),
            };
            asking.for_authors(&needs);
            asking.for_bodies(&needs);
            asking.for_branches(&needs);
            for (peer, wanted, is_thorough) in asking.wants {
                let Some(wanted) = needs.still_to_ask(peer, wanted) else { continue };
                wants.push((peer, self.want(peer, (height, wanted), is_thorough, held)));
            }
        }
        wants
    }

    /// Words a want, and makes ready for its answer.
    pub fn want(
        &mut self,
        peer: MemberId,
        (height, wanted): (Height, Wanted),
        is_thorough: bool,
        held: &Holdings,
    ) -> Want {
        let (dag, asked) = (held.dag, self.rounds.entry(height).or_default());
        let authors = match &wanted {
            Wanted::Authors(authors) | Wanted::Round(authors) => Some(authors),
            _ => None,
        };
        let branches = asked.peers.entry(peer).or_default();
        *branches = (*branches).max(match &wanted {
            Wanted::Events(events) => events.iter().map(|(_, authors)| authors.len()).sum(),
            Wanted::Branches(_) => BRANCHES_MAX,
            _ if authors.is_some_and(|it| it.overlap(dag.forkers()) > 0) => BRANCHES_MAX,
            _ => 0,
        });
        let unanswered = self.unanswered.entry(peer).or_default();
        *unanswered = UNANSWERED_MAX.min(*unanswered + 1);
        // The floor round can't be read without digests.
        let is_thorough = is_thorough || height.round == dag.floor();
        // Where there are forks, what this node knows a member to have signed may mislead.
        let is_plain = |inbox: &&Inbox| inbox.signatures.forkers().is_empty();
        let may_elide = !asked.is_wary && height.round > dag.floor() && authors.is_some();
        let known = held.rounds.get(&height).filter(|_| may_elide).filter(is_plain);
        let known = known.map(|it| it.signatures.authors().difference(dag.forkers()));
        Want {
            height,
            wanted,
            known: known.unwrap_or_default(),
            is_thorough,
            is_wary: asked.is_wary,
        }
    }
}

impl<R: Rng> Asking<'_, R> {
    fn for_authors(&mut self, needs: &Needs) {
        let (now, dag, round) = (self.held.now, self.held.dag, self.height.round);
        let asked = &mut *self.asked;
        if now >= asked.retry.again_at {
            (asked.sought, asked.parents) = Default::default();
        }
        let claimed = self.held.rounds.get(&self.height).map(|inbox| &inbox.claimed);
        let claimed = claimed.map(|claimed| claimed.difference(dag.forkers()));
        let mut have = claimed.unwrap_or_default().union(dag.authors(round));
        // A forker may have shown this node a body that nobody can read, and others one that they can.
        // So a known one's claim counts for nothing, and in a stall nobody's is sure.
        let is_stuck = self.held.stalled_for > Some(self.around.timing.answer() * 2);
        if is_stuck && round <= dag.frontier() && now >= asked.retry.again_at {
            let doubted =
                have.difference(dag.authors(round)).iter().choose_multiple(self.rng, DOUBTED_MAX);
            have = have.difference(&doubted.into_iter().collect());
        }

        let cited = needs.parents.iter().fold(MemberSet::new(), |all, (it, _)| all.union(it));
        let parents = cited.difference(&have).difference(&asked.parents);
        let (mut sought, mut fan_out) = (MemberSet::new(), 0);
        if let Some((authors, reason)) = &needs.sought {
            let is_short = !dag.is_quorum(&have.difference(&self.held.unwanted(round)));
            sought = authors.difference(&have).difference(&asked.sought);
            // What a narrow link lacks is mostly still on its way, and more copies would hold it up.
            let widely = if self.around.is_narrow { 1 } else { FAN_OUT_TORN };
            let inbox = self.held.rounds.get(&self.height);
            let is_torn = inbox.is_some_and(|it| needs::is_tear(&it.unreported(&sought), dag));
            fan_out = match reason {
                Reason::Unfed if asked.retry.tries > 0 => 0,
                Reason::Unfed => widely,
                Reason::Late if is_short => widely,
                Reason::Late if asked.answered_at.is_some() => 0,
                Reason::Late if is_torn => widely,
                Reason::Late => FAN_OUT,
                Reason::Cited => FAN_OUT.min(widely),
                Reason::Stalled | Reason::EpochEnded => 1 + usize::from(asked.retry.tries > 0),
            };
            if *reason == Reason::Late {
                asked.answered_at.get_or_insert(now + self.around.timing.answer());
            }
            if *reason == Reason::EpochEnded && is_stuck && now >= asked.search_at {
                (asked.search_at, sought) = (now + SEARCH_EVERY, authors.clone());
                asked.retry.tries = asked.retry.tries.max(BRIEF_TRIES + 1);
            }
        }
        let seeks = fan_out > 0 && !sought.is_empty();
        if !seeks && parents.is_empty() {
            return;
        }
        asked.retry.begin(now, self.around);
        let is_thorough = asked.retry.is_thorough();
        if seeks {
            asked.sought = asked.sought.union(&sought);
            for peer in self.draw(fan_out, is_thorough.then_some(&sought)) {
                self.wants.push((peer, Wanted::Authors(sought.clone()), is_thorough));
            }
        }
        self.asked.parents = self.asked.parents.union(&parents);
        self.for_parents(parents, needs, is_thorough);
    }

    /// A neighbour that has signed a body holds all its parents, so each is asked of just one.
    fn for_parents(&mut self, mut lacking: MemberSet, needs: &Needs, is_thorough: bool) {
        if lacking.is_empty() {
            return;
        }
        let offer = |(parents, signers): &(MemberSet, MemberSet)| {
            let peer = self.best_of(signers)?;
            Some((peer, (parents.clone(), 1 + self.doubt(peer).pow(2))))
        };
        let (peers, offers): (Vec<_>, Vec<_>) = needs.parents.iter().filter_map(offer).unzip();
        let anyway = if is_thorough { lacking.clone() } else { MemberSet::new() };
        for at in checking::cover(lacking.clone(), &offers) {
            self.wants.push((
                peers[at],
                Wanted::Authors(lacking.intersection(&offers[at].0)),
                is_thorough,
            ));
            lacking = lacking.difference(&offers[at].0);
        }
        let rest = lacking.union(&anyway);
        if !rest.is_empty() {
            for peer in self.draw(FAN_OUT, is_thorough.then_some(&rest)) {
                self.wants.push((peer, Wanted::Authors(rest.clone()), is_thorough));
            }
        }
    }

    fn for_bodies(&mut self, needs: &Needs) {
        let (now, around) = (self.held.now, self.around);
        // By whom to ask, if not anyone, whether it has been misread, and whether thoroughly.
        let mut bodies = BTreeMap::<(Option<MemberId>, bool, bool), Vec<Hash>>::new();
        for body in &needs.bodies {
            // If its signers have gone, whoever signed a body that cites it holds it too.
            let citing = needs.parents.iter().filter(|(cited, _)| cited.overlap(&body.signers) > 0);
            let mut holders = [&body.holders].into_iter().chain(citing.map(|(_, signers)| signers));
            let holder = holders.find_map(|it| self.best_of(&it.difference(&body.answered)));
            let patient = Retry { tries: 0, again_at: now + around.timing.answer() * 4 };
            let retry = self.asked.bodies.entry(body.hash).or_insert(patient);
            if retry.tries == 0 && body.fault != Fault::Waiting {
                retry.again_at = now;
            }
            let is_worth_it = body.fault != Fault::Waiting
                || self.held.stalled_for.is_some()
                || self.height < self.held.live;
            if is_worth_it && retry.begin(now, around) {
                // A relay may have yet to read it too. It answers once it has, so it gets two tries.
                let holder = holder.filter(|_| !retry.tries.is_multiple_of(3));
                // Naming every parent takes sixteen times the bytes of their prints.
                let is_thorough = retry.tries > 2 * BRIEF_TRIES && body.fault != Fault::Misread;
                bodies.entry((holder, body.is_misread, is_thorough)).or_default().push(body.hash);
            }
        }
        for ((holder, is_misread, is_thorough), hashes) in bodies {
            let wanted = if is_misread { Wanted::Parents(hashes) } else { Wanted::Bodies(hashes) };
            self.ask(holder, wanted, is_thorough);
        }
    }

    fn ask(&mut self, likely: Option<MemberId>, wanted: Wanted, is_thorough: bool) {
        let peers = likely.map_or_else(|| self.draw(1, Some(&MemberSet::new())), |it| vec![it]);
        self.wants.extend(peers.into_iter().map(|it| (it, wanted.clone(), is_thorough)));
    }

    fn for_branches(&mut self, needs: &Needs) {
        let (now, around) = (self.held.now, self.around);
        for (&sender, authors) in &needs.forked {
            let (mut due, mut tries) = (MemberSet::new(), 0);
            for author in authors.iter() {
                let retry = self.asked.forked.entry(author).or_default();
                if retry.begin(now, around) {
                    due.insert(author);
                    tries = tries.max(retry.tries);
                }
            }
            if !due.is_empty() {
                self.ask(
                    Some(sender).filter(|_| !tries.is_multiple_of(3)),
                    Wanted::Branches(due),
                    tries > 2 * BRIEF_TRIES,
                );
            }
        }

        let mut branches = BTreeMap::<Hash, (MemberSet, MemberSet)>::new();
        for &(author, hash, sender) in &needs.branches {
            let (authors, senders) = branches.entry(hash).or_default();
            authors.insert(author);
            senders.insert(sender);
        }
        self.asked
            .branches
            .retain(|hash, retry| branches.contains_key(hash) || now < retry.again_at);
        let mut events = BTreeMap::<(Option<MemberId>, bool), Vec<(Hash, MemberSet)>>::new();
        for (hash, (authors, senders)) in branches {
            let sender = self.best_of(&senders);
            let retry = self.asked.branches.entry(hash).or_default();
            if retry.begin(now, around) {
                let sender = sender.filter(|_| retry.tries % 2 == 1);
                events.entry((sender, retry.is_thorough())).or_default().push((hash, authors));
            }
        }
        for ((sender, is_thorough), events) in events {
            for some in events.chunks(EVENTS_MAX) {
                self.ask(sender, Wanted::Events(some.into()), is_thorough);
            }
        }
    }

    fn unanswered(&self, peer: MemberId) -> usize {
        let unanswered = self.unanswered.get(&peer).copied().unwrap_or(0);
        if self.suspects.contains(peer) { UNANSWERED_MAX } else { unanswered }
    }

    /// A neighbour on a thin link is spared, until the others have failed more often.
    fn doubt(&self, peer: MemberId) -> usize {
        self.unanswered(peer) + if self.around.is_thin(peer) { UNANSWERED_MAX / 2 } else { 0 }
    }

    fn best_of(&self, members: &MemberSet) -> Option<MemberId> {
        let neighbours =
            members.intersection(self.around.mesh.responsive()).difference(&self.around.shunned);
        neighbours.iter().min_by_key(|&peer| self.doubt(peer))
    }

    /// So many of the neighbours that have been answering. What keeps failing may be held only by
    /// one of its `authors`, or behind a thin link, so then one more is drawn from those or from all.
    fn draw(&mut self, count: usize, authors: Option<&MemberSet>) -> Vec<MemberId> {
        let (around, height, dag) = (self.around, self.height, self.held.dag);
        let mut peers = around.suppliers(Height { round: height.round + 1, ..height });
        // A summary is a round or two old, so that of a neighbour which is level proves nothing.
        if peers.is_empty() || !(around.is_behind || height.round > dag.frontier()) {
            peers = around.holders(Height { round: height.round.saturating_sub(2), ..height });
        }
        peers.shuffle(self.rng);
        let relays = self.held.rounds.get(&height).map(|inbox| &inbox.relays);
        peers.sort_by_key(|&peer| {
            (
                !relays.is_some_and(|it| it.contains(peer)) || self.suspects.contains(peer),
                self.unanswered(peer),
            )
        });
        peers.truncate(count);
        if let Some(authors) = authors {
            let responsive = around.mesh.responsive();
            let authors = authors.intersection(responsive);
            let anyone =
                if authors.is_empty() || self.rng.random() { responsive } else { &authors };
            peers.extend(anyone.iter().filter(|peer| !peers.contains(peer)).choose(self.rng));
        }
        peers
    }
}
