//! What this node lacks, and who is likely to have it.
//!
//! It goes down from the highest round, so that what a needed event rests on is needed too. Whatever
//! liars cite is left alone unless a quorum, a list or a verdict is waiting for it.

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_fleet::{Hash, Height, MemberId, MemberSet, Round};
use tidewatch_order::{Citation, Parents, Unfit, View};

use super::admitting::ELECTION_ROUNDS;
use super::aggregates::{has_honest_member, in_turn};
use super::receiving::BEHIND_WINDOW_ROUNDS;
use super::{Gossip, Inbox, Surroundings, Timing};
use crate::Payload;
use crate::agreement::Agreement;
use crate::rounds::message::{Place, Wanted};

/// While a round has only so many bodies that can't be taken, any list is worth fetching for them.
const STRAYS_MAX: usize = 2;
/// Of the branches that a list names, in one want. A false spelling can name one for every member.
const BRANCHES_ASKED_MAX: usize = 64;

/// An aggregate that lacks more is from before pushes began, and its round is fetched whole in any
/// case.
const HOLES_MAX: usize = 2;

/// So many rounds in a row with no head are no accident.
const HEADLESS_ROUNDS: Round = 4;
/// A node then asks for candidate blocks, until none has had to be fetched for this long.
pub(super) const SEEKS_FOR: Duration = Duration::from_secs(60);

pub(super) struct Need {
    pub height: Height,
    pub why: Why,
    pub wanted: Wanted,
    /// Members who should have it.
    pub holders: MemberSet,
    /// Until then it may be on its way.
    pub due_at: Duration,
    pub is_of_large_fleet: bool,
}

impl Need {
    /// Whether the answer takes many packets. Few neighbours are then asked, and seldom.
    pub fn is_bulky(&self) -> bool {
        self.is_of_large_fleet && matches!(self.wanted, Wanted::RoundBlocks(_) | Wanted::AllOf(_))
    }
}

/// It tells one need of a round from another.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Why {
    /// The round is short of a quorum.
    Short,
    /// More of its round blocks might give the verdict that the order is waiting for.
    Undecided,
    NoList,
    /// Heads have been failing, and this member should have stood.
    CandidateBlock(MemberId),
    /// This list names these round blocks.
    Listed(Hash),
    /// Their round blocks are here and not yet fit. A forker may have another that is.
    Unfit,
    /// This list names a fork.
    Spelling(Hash),
    Branches(Hash),
    Event(Place, Option<Hash>),
    /// This payload block mentions a few proposals that are not here.
    Mentions(Hash),
    /// An aggregate was made on another variant of an event than the one that is here.
    Differs,
    /// An aggregate that nothing is waiting for cites this. It could show a fork.
    Idle(Place, Option<Hash>),
}

/// Which lists are worth fetching, only so that a round may have the round blocks that cite them.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Appetite {
    None,
    InTurn,
    /// The round is long overdue. Any sooner, each liar could have the fleet fetch a list of its own.
    Any,
}

struct Survey<'a> {
    view: &'a View<Payload>,
    timing: Timing,
    unheeded: MemberSet,
    /// Until then, the latecomers that a list of the last round names are not asked for.
    latecomers_at: Duration,
    needs: Vec<Need>,
    /// The lists and payload blocks that needed events rest on.
    pressing: BTreeMap<(Round, Place, Hash), Pressing>,
    /// The lowest round in which an event has gained a sponsor.
    sponsored: Option<Height>,
}

#[derive(Default)]
struct Pressing {
    sponsors: MemberSet,
    holders: MemberSet,
}

impl Gossip {
    pub(super) fn needs(
        &mut self,
        now: Duration,
        agreement: &Agreement,
        around: &Surroundings,
    ) -> Vec<Need> {
        let (view, timing) = (&agreement.view, self.timing);
        let mut survey = Survey {
            view,
            timing,
            unheeded: self.unheeded(now, view),
            latecomers_at: self.latecomers_at(view),
            needs: Vec::new(),
            pressing: BTreeMap::new(),
            sponsored: None,
        };
        if let Some((round, slot, hash)) = agreement.lacking() {
            let citing = view
                .round_blocks(round + 1)
                .filter(|(_, round_block, _)| round_block.payload_blocks.contains(&(slot, hash)));
            let citers = citing.fold(MemberSet::new(), |all, (.., signers)| all.union(signers));
            survey.press((round, Place::of(slot), hash), &citers, &citers);
        }
        let (frontier, open) = (view.frontier(), agreement.order.open_round());
        let mut held =
            self.rounds.range(view.at(view.floor())..view.at(frontier + BEHIND_WINDOW_ROUNDS));
        let top = held.next_back().map_or(frontier, |(it, _)| it.round.max(frontier));
        let (reached_at, is_stuck) = (self.reached.1, self.is_stuck(agreement));
        let overdue_at = reached_at + around.period.max(self.took) + timing.answer();
        let last = frontier.saturating_sub(1);
        let is_to_list = self.is_contested && self.is_to_list(self.me, last, view);
        if open > agreement.order.last_head() + HEADLESS_ROUNDS && !around.is_behind {
            self.seeks_until = reached_at + SEEKS_FOR;
        }
        let (mut nothing, mut is_passed) = (Inbox::default(), false);
        for round in (view.floor()..=top).rev() {
            let inbox = self.rounds.get_mut(&view.at(round)).unwrap_or(&mut nothing);
            let quiet_at = inbox.aggregates.quiet_at(timing);
            let is_short = !view.has_quorum(round) && (round > open || round + 1 >= frontier);
            let is_undecided =
                round > open && frontier > open + ELECTION_ROUNDS && !agreement.order.is_closed();
            // Its lists will then bring all that a verdict could need.
            let is_dear = inbox.aggregates.is_dear();
            let is_overdue = now >= overdue_at + timing.answer() || round + 2 < frontier;
            // Whoever took a round block that relays have refused might list it, for the whole
            // fleet to fetch.
            let others = || {
                let unlikely = inbox
                    .aggregates
                    .signatures
                    .authors()
                    .difference(&inbox.aggregates.fitting(view));
                let others = view.voters().difference(view.authors(round));
                Wanted::RoundBlocks(if is_overdue { others } else { others.difference(&unlikely) })
            };
            if is_short && (round <= frontier || quiet_at.is_some()) {
                let due_at = if is_passed {
                    reached_at + timing.quiet()
                } else {
                    quiet_at.unwrap_or(overdue_at)
                };
                let (why, due_at) = match view.is_quorum(&inbox.aggregates.fitting(view)) {
                    true => (Why::Unfit, due_at.max(reached_at) + timing.answer()),
                    false => (Why::Short, due_at),
                };
                survey.need(round, (why, others()), MemberSet::new(), due_at);
            } else if is_undecided && round + 1 == frontier && (round - open) % 2 == 1 && !is_dear {
                let due_at = quiet_at.unwrap_or_default().max(reached_at + timing.quiet());
                survey.need(round, (Why::Undecided, others()), MemberSet::new(), due_at);
            }
            if round + 1 == frontier && is_to_list {
                let late = view
                    .authors(round.saturating_sub(1))
                    .difference(&inbox.aggregates.claimed.union(&self.loners));
                survey.need(
                    round,
                    (Why::Undecided, Wanted::RoundBlocks(late)),
                    MemberSet::new(),
                    quiet_at.unwrap_or_default(),
                );
            }
            let lacks_list = round + 2 == frontier && view.lists(round).next().is_none();
            if lacks_list {
                survey.need(
                    round,
                    (Why::NoList, Wanted::AnyList),
                    MemberSet::new(),
                    reached_at + timing.quiet(),
                );
            } else if round + 2 == frontier && is_stuck {
                survey.first_list(round, reached_at + timing.quiet());
            }
            if now < self.seeks_until && (last..=frontier).contains(&round) {
                survey.first_candidate_blocks(round, reached_at + timing.quiet());
            }
            let is_wanting = is_undecided || is_short && (round <= frontier || quiet_at.is_some());
            let appetite = match is_wanting {
                true if is_short && is_overdue => Appetite::Any,
                true => Appetite::InTurn,
                false => Appetite::None,
            };
            survey.round(round, inbox, (appetite, is_stuck));
            is_passed |= has_honest_member(inbox.aggregates.signatures.authors(), view);
        }
        survey.sponsored.inspect(|&height| self.stir(height));
        survey.needs
    }

    /// Relays send a round's latecomers along with the next round's lines, and no list of that round
    /// is cited any sooner. In a large fleet's slow rounds, that is worth waiting for.
    fn latecomers_at(&self, view: &View<Payload>) -> Duration {
        if !view.is_large() || self.took < self.timing.unqueued().round_trip() * 3 {
            return Duration::ZERO;
        }
        let next = self.rounds.get(&view.at(view.frontier()));
        let quiet_at = next.and_then(|it| it.aggregates.quiet_at(self.timing));
        quiet_at.unwrap_or(self.reached.1 + self.took)
    }

    /// For a node that is behind: the lists and payload blocks that the fleet's last rounds cite,
    /// and that pushes have missed. For want of one it could read no aggregate of that round, and
    /// would later fetch it whole.
    pub(super) fn holes_in_pushes(&self, is_of_large_fleet: bool) -> Vec<Need> {
        let lowest = Height { round: self.fleet.round.saturating_sub(2), ..self.fleet };
        let mut holes = BTreeMap::<(Height, Place), MemberSet>::new();
        for (&height, inbox) in self.rounds.range(lowest..=self.fleet) {
            for unread in inbox.aggregates.unread.iter().filter(|it| it.lacks.len() <= HOLES_MAX) {
                let lacks = unread.lacks.iter().filter(|&&it| self.hash_of(it, height).is_none());
                for hole in lacks.filter_map(|&place| Some((place.below(height)?, place))) {
                    holes.entry(hole).or_default().insert(unread.source.peer);
                }
            }
        }
        let need = |((height, place), holders)| {
            let (why, wanted) = (Why::Idle(place, None), Wanted::Event(place, None));
            Need { height, why, wanted, holders, due_at: Duration::ZERO, is_of_large_fleet }
        };
        holes.into_iter().map(need).collect()
    }
}

impl Survey<'_> {
    fn need(
        &mut self,
        round: Round,
        (why, wanted): (Why, Wanted),
        holders: MemberSet,
        due_at: Duration,
    ) {
        if wanted != Wanted::RoundBlocks(MemberSet::new()) {
            let (height, is_of_large_fleet) = (self.view.at(round), self.view.is_large());
            self.needs.push(Need { height, why, wanted, holders, due_at, is_of_large_fleet });
        }
    }

    fn press(&mut self, event: (Round, Place, Hash), sponsors: &MemberSet, holders: &MemberSet) {
        let it = self.pressing.entry(event).or_default();
        *it =
            Pressing { sponsors: it.sponsors.union(sponsors), holders: it.holders.union(holders) };
    }

    /// Stuck members must all come to cite it.
    fn first_list(&mut self, round: Round, due_at: Duration) {
        let view = self.view;
        let first = view.listers(round).find(|&it| !view.forkers().contains(it));
        if let Some(author) = first.filter(|&it| view.lists(round).all(|list| list.author != it)) {
            let place = Place::List(author);
            self.need(
                round,
                (Why::Event(place, None), Wanted::Event(place, None)),
                MemberSet::new(),
                due_at,
            );
        }
    }

    /// Stuck members wait for the first-ranked, and the first who is heard is sure to stand. A node
    /// with no vote asks too, since it may lie between those who have one.
    fn first_candidate_blocks(&mut self, round: Round, due_at: Duration) {
        let (view, last) = (self.view, self.view.frontier().saturating_sub(1));
        let heard = view.authors(last).union(view.authors(last.saturating_sub(1)));
        let mut trusted = view.candidates(round).to_vec();
        trusted.retain(|&it| !view.forkers().contains(it));
        let firsts =
            trusted.first().into_iter().chain(trusted.iter().find(|it| heard.contains(**it)));
        for author in MemberSet::from_iter(firsts.copied()).iter() {
            let place = Place::CandidateBlock(author);
            if view.payload_blocks(round).all(|it| Place::of(it.slot) != place) {
                let need = (Why::CandidateBlock(author), Wanted::Event(place, None));
                self.need(round, need, MemberSet::from_iter([author]), due_at);
            }
        }
    }

    fn round(&mut self, round: Round, inbox: &mut Inbox, (appetite, is_stuck): (Appetite, bool)) {
        while let Some(entry) = self.pressing.last_entry().filter(|it| it.key().0 >= round) {
            let ((_, place, hash), Pressing { sponsors, holders }) = entry.remove_entry();
            match inbox.solos.waiting.get_mut(&(place, hash)) {
                Some(waiting) if sponsors.is_subset(&waiting.sponsors) => {}
                Some(waiting) => {
                    waiting.sponsors = waiting.sponsors.union(&sponsors);
                    self.sponsored = Some(self.view.at(round));
                }
                None if place.is_in(self.view, round, hash) => {}
                None => {
                    let need = (Why::Event(place, Some(hash)), Wanted::Event(place, Some(hash)));
                    self.need(round, need, holders, Duration::ZERO);
                }
            }
        }
        let listed = self.solos(round, inbox, is_stuck);
        self.aggregates(round, inbox, (appetite, &listed));
    }

    /// Gives the members whose round blocks are needed by lists that are themselves needed.
    fn solos(
        &mut self,
        round: Round,
        Inbox { aggregates, solos }: &Inbox,
        is_stuck: bool,
    ) -> MemberSet {
        let (mut listed, mut absent) = (MemberSet::new(), Vec::new());
        let convicted = aggregates.convicted(self.view.forkers());
        let is_fresh = round + 2 >= self.view.frontier();
        let wants_list = is_fresh && (is_stuck || self.view.lists(round).next().is_none());
        for (&(place, hash), waiting) in &solos.waiting {
            if (!is_fresh || self.unheeded.contains(place.author())) && waiting.sponsors.is_empty()
            {
                continue;
            }
            let mut sponsors = waiting.sponsors.clone();
            sponsors.insert(place.author());
            let (holders, due_at) =
                (waiting.holders.union(&sponsors), waiting.since + self.timing.hold());
            let is_pressing = wants_list || !waiting.sponsors.is_empty();
            match &waiting.unfit {
                None => {
                    let mut whole_at = due_at;
                    if let Some(slot) = place.slot().filter(|_| !waiting.lacking.is_empty()) {
                        let few = Wanted::Proposals(slot, hash, waiting.lacking.clone());
                        self.need(round, (Why::Mentions(hash), few), holders.clone(), due_at);
                        // The pool may have no room for them.
                        whole_at += self.timing.answer();
                    }
                    let need = (Why::Event(place, Some(hash)), Wanted::Event(place, Some(hash)));
                    self.need(round, need, holders, whole_at);
                }
                Some(Unfit::NeedsList(below, list)) => {
                    self.press((*below, Place::List(list.author), list.hash), &sponsors, &holders);
                }
                // A forker's second round block is checked only once a list is known to name it.
                Some(Unfit::NeedsRoundBlocks(members)) if members.overlap(&convicted) == 0 => {
                    if is_pressing {
                        listed = listed.union(members);
                    }
                    if is_pressing || !members.is_subset(&aggregates.claimed) {
                        absent.push((due_at, hash, members, holders));
                    }
                }
                Some(Unfit::NeedsRoundBlocks(_) | Unfit::NeedsSpelling) => {
                    let list = Citation { author: place.author(), hash };
                    self.need(
                        round,
                        (Why::Spelling(hash), Wanted::Spelling(list)),
                        holders,
                        Duration::ZERO,
                    );
                }
                Some(Unfit::NeedsBranches(parents)) => {
                    self.need(
                        round,
                        (
                            Why::Branches(hash),
                            Wanted::Branches(Parents(
                                parents.0.iter().take(BRANCHES_ASKED_MAX).cloned().collect(),
                            )),
                        ),
                        holders,
                        due_at,
                    );
                }
                Some(_) => {}
            }
        }
        // What has come, or is asked for an earlier list, is asked for again only if that fails.
        absent.sort_by_key(|it| it.0);
        let mut coming = aggregates.claimed.clone();
        for (due_at, hash, members, holders) in absent {
            // They are here, and wait for the next check.
            let are_riding = members.is_subset(&aggregates.claimed)
                && !members.is_subset(aggregates.signatures.authors());
            let is_large = self.view.is_large() && !aggregates.is_spoilt;
            // In a large fleet, checked round blocks that are not fit nearly always wait for a list.
            let are_checked = is_large && members.is_subset(aggregates.signatures.authors());
            // A large round's lists name much the same latecomers, and each answer has whole lines.
            let are_coming = members.is_subset(&coming) || is_large && coming != aggregates.claimed;
            let wait = if are_riding || are_checked { 3 } else { u32::from(are_coming) };
            let wait = self.timing.answer() * wait;
            coming = coming.union(members);
            // One total is the cheapest to check, but in a large fleet it is kilobytes long.
            let wanted = Wanted::AllOf(match members.difference(&aggregates.claimed) {
                _ if !is_large => members.clone(),
                missing if missing.is_empty() => members.difference(self.view.authors(round)),
                missing => missing,
            });
            let is_last = round + 1 >= self.view.frontier();
            let due_at = if is_last { due_at.max(self.latecomers_at) } else { due_at };
            let need = (Why::Listed(hash), wanted);
            self.need(round, need, holders, due_at + wait);
        }
        listed
    }

    fn aggregates(
        &mut self,
        round: Round,
        Inbox { aggregates, solos }: &Inbox,
        (appetite, listed): (Appetite, &MemberSet),
    ) {
        let view = self.view;
        let is_needed = |signers: &MemberSet, least: Appetite| {
            signers.overlap(listed) > 0
                || appetite >= least && !signers.is_subset(view.authors(round))
        };
        let due = LazyCell::new(|| in_turn(view, round.saturating_sub(2)));
        let are_few = aggregates.untaken.len() <= STRAYS_MAX;
        for (hash, untaken) in &aggregates.untaken {
            let Some(Unfit::NeedsList(below, list)) = untaken.unfit else { continue };
            let (signers, place) =
                (aggregates.signatures.signers_of(hash), Place::List(list.author));
            let holders = untaken.holders.union(signers);
            let sponsors = solos.sponsors_of(hash);
            let is_rival = view.lists(below).any(|it| it.author == list.author);
            let least =
                if are_few || due.contains(list.author) { Appetite::InTurn } else { Appetite::Any };
            if !sponsors.is_empty() || is_needed(signers, least) || has_honest_member(signers, view)
            {
                self.press((below, place, list.hash), &sponsors.union(signers), &holders);
            } else if !view.forkers().contains(list.author) && is_rival {
                let need =
                    (Why::Idle(place, Some(list.hash)), Wanted::Event(place, Some(list.hash)));
                self.need(below, need, holders, Duration::ZERO);
            }
        }
        let mut lacking = BTreeMap::<Place, (MemberSet, bool)>::new();
        let (mut differing, mut differers) = (MemberSet::new(), MemberSet::new());
        for unread in &aggregates.unread {
            let signers = unread.round_blocks.signers();
            for &place in &unread.lacks {
                let (holders, is_pressing) = lacking.entry(place).or_default();
                holders.insert(unread.source.peer);
                *is_pressing |= is_needed(&signers, Appetite::InTurn);
            }
            if unread.lacks.is_empty() {
                differing = differing.union(&signers);
                differers.insert(unread.source.peer);
            }
        }
        self.need(
            round,
            (Why::Differs, Wanted::RoundBlocks(differing.intersection(view.voters()))),
            differers,
            Duration::ZERO,
        );
        for (place, (holders, is_pressing)) in lacking {
            let Some(below) = place.below(view.at(round)) else { continue };
            // On the word of one, a liar could have every node ask around for what nobody signed.
            let why = if is_pressing && holders.len() > 1 {
                Why::Event(place, None)
            } else {
                Why::Idle(place, None)
            };
            self.need(below.round, (why, Wanted::Event(place, None)), holders, Duration::ZERO);
        }
    }
}
