//! How lists and payload blocks spread: by the grid's two hops on both paths, and then by *passing
//! on*.
//!
//! A node that gets only one of its two copies shares a line with others who missed that copy too, and
//! some of those have missed both. So it passes the event on to its *heirs*, the next few partners in that line.
//! It also passes it back to the relay that owed it the other copy, which makes the second hop then.
//! So an event that got to just one of its author's relays is everywhere two hops later.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_fleet::{Hash, Height, MemberId, MemberSet, Round, codec};
use tidewatch_mesh::{Grid, Line};
use tidewatch_order::{Citation, LIGHT_BYTES_MAX, LISTERS, PROPOSAL_BLOCKS_MAX, View};

use super::sending::DIRECT_MEMBERS_MAX;
use super::{Gossip, Surroundings};
use crate::pool::Pool;
use crate::rounds::message::{Parcel, Place, Solo};
use crate::wire::Message;
use crate::{DATAGRAM_BYTES_MAX, Payload};

/// A load this small travels whole, so that reading it waits for nothing. It has room for a
/// proposal with a passkey's signature.
const WHOLE_BYTES_MAX: usize = 600;
/// So many copies of a longer parcel would hold up a link for seconds. Whoever needs it asks.
pub(super) const PUSHED_BYTES_MAX: usize = 8 * DATAGRAM_BYTES_MAX;
/// A list is taken unasked from so many of those who are heard: twice as many as are due.
const LISTERS_WELCOME: usize = 2 * LISTERS;
/// Just after a third of the fleet has gone dark, a partner is live and has a copy about half the
/// time. With fewer heirs, more members miss the payload block than a quorum can spare, and its
/// election is close.
const HEIRS: usize = 4;

/// The events that this node may yet pass on.
#[derive(Default)]
pub(super) struct Passing(BTreeMap<(Height, Place), Copies>);

struct Copies {
    hash: Hash,
    since: Duration,
    from: MemberSet,
}

impl Passing {
    pub fn note(
        &mut self,
        event: (Height, Place),
        (hash, since): (Hash, Duration),
        from: &MemberSet,
    ) {
        self.0.entry(event).or_insert_with(|| Copies { hash, since, from: from.clone() });
    }

    pub fn note_copy(&mut self, event: (Height, Place), from: MemberId) {
        self.0.entry(event).and_modify(|copies| _ = copies.from.insert(from));
    }
}

impl Gossip {
    /// Whether it is worth taking unasked. Any voter may list or proposal block, and a third of
    /// them may be liars.
    pub(super) fn is_welcome(
        &self,
        now: Duration,
        (height, place): (Height, Place),
        view: &View<Payload>,
    ) -> bool {
        match place {
            Place::List(author) => {
                let round = height.round;
                let held = || view.lists(round).filter(|it| !view.forkers().contains(it.author));
                let has_list = held().next().is_some();
                let is_called_for = !has_list && round + 2 == view.frontier();
                // Then more were called, and so may the next have been, by those whom this list reached late.
                let has_only_seconds = has_list
                    && !held().any(|it| self.is_among_listers((round, it.author), LISTERS, view));
                let waited =
                    now.saturating_sub(self.reached.1).div_duration_f32(self.timing.answer());
                let doublings = match is_called_for {
                    true => (1 + waited as u32).min(12),
                    false => has_only_seconds.into(),
                };
                self.is_among_listers((round, author), LISTERS_WELCOME << doublings, view)
            }
            Place::ProposalBlock(author)
                if height < self.proposal_window_opens || self.loners.contains(author) =>
            {
                false
            }
            Place::ProposalBlock(_) => {
                let places =
                    self.rounds.get(&height).into_iter().flat_map(|it| it.solos.firsts.keys());
                places.filter(|it| matches!(it, Place::ProposalBlock(_))).count()
                    <= 2 * PROPOSAL_BLOCKS_MAX
            }
            Place::CandidateBlock(author) => view.candidates(height.round).contains(&author),
        }
    }

    /// Whether a member is among the first so many of a round's listers, counting only those who are heard.
    pub(super) fn is_among_listers(
        &self,
        (round, member): (Round, MemberId),
        count: usize,
        view: &View<Payload>,
    ) -> bool {
        let last = round.min(view.frontier().saturating_sub(1));
        let heard = view.authors(last).union(view.authors(last.saturating_sub(1)));
        let heard = heard.difference(&self.passed_over(view));
        heard.len() <= count
            || view
                .listers(round)
                .filter(|&it| it == member || heard.contains(it))
                .take(count)
                .any(|it| it == member)
    }

    /// The second hop, if this node relays one of the author's lines. It is made whichever way the parcel
    /// came: a relay that the author's own copy missed has subscribers who missed it too.
    pub(super) fn forward(&mut self, parcel: &Parcel, view: &View<Payload>, grid: &Grid) {
        let (height, place) = (parcel.event.height(), parcel.event.place());
        let is_new = self.is_worth_spreading((height, place), view)
            && is_unpadded(parcel)
            && self.forwarded.insert((height, place));
        if is_new {
            // A small fleet has had it from its author, so one more copy is enough.
            let is_direct = view.roster().members.len() <= DIRECT_MEMBERS_MAX;
            let row = grid.lines_of(self.me).next().map(|row| grid.members(row));
            let relays = self
                .relays_for(place.author(), grid)
                .filter(|(_, line)| !is_direct || row == Some(line));
            let mut peers =
                relays.fold(MemberSet::new(), |all, (relay, _)| all.union(&relay.subscribers));
            peers.remove(place.author());
            let peers = if is_direct { peers.difference(&self.narrow) } else { peers };
            self.outbox.push((peers, Message::Parcel(Box::new(parcel.clone()))));
        }
    }

    /// Each branch that is cited must be fetched by the whole fleet, so a forker gets no help.
    pub(super) fn is_worth_spreading(
        &self,
        (height, place): (Height, Place),
        view: &View<Payload>,
    ) -> bool {
        let is_closed =
            matches!(place, Place::ProposalBlock(_)) && height < self.proposal_window_opens;
        let is_live =
            height >= view.at(view.frontier().saturating_sub(3)) && !Gossip::is_early(height, view);
        is_live && !is_closed && !self.shunned.contains(place.author())
    }

    pub(super) fn pass_on(
        &mut self,
        now: Duration,
        (view, pool): (&View<Payload>, &Pool),
        around: &Surroundings,
    ) {
        self.forwarded.retain(|(height, _)| *height >= view.at(view.frontier().saturating_sub(3)));
        let is_due = |_: &_, copies: &mut Copies| now >= copies.since + self.timing.quiet();
        for ((height, place), Copies { hash, from, .. }) in
            Vec::from_iter(self.passing.0.extract_if(.., is_due))
        {
            if from.len() > 1 || around.is_lean || !self.is_worth_spreading((height, place), view) {
                continue;
            }
            let event = match place.slot() {
                Some(slot) => view
                    .payload_block(height.round, slot, hash)
                    .map(|it| Solo::PayloadBlock(it.signed().clone())),
                None => {
                    let list = view.list(height.round, Citation { author: place.author(), hash });
                    list.map(|(it, _)| Solo::List(it.signed().clone()))
                }
            };
            let lines = Vec::from_iter(around.mesh.grid().lines_of(place.author()));
            let feeds = self.feeds.relays().filter(|(line, _)| lines.contains(line));
            let live = around.listeners().intersection(around.mesh.responsive());
            let is_wide =
                view.roster().members.len() > DIRECT_MEMBERS_MAX && !around.mesh.is_faded();
            let count = if is_wide { HEIRS } else { 1 };
            let mut heirs = heirs_of((self.me, &from), count, &live, around.mesh.grid());
            heirs.extend(feeds.map(|(_, relay)| relay));
            let mut heirs = heirs.difference(&from);
            heirs.remove(place.author());
            self.outbox
                .extend(event.map(|it| (heirs, Message::Parcel(Box::new(abridge(it, pool))))));
        }
    }
}

/// Who is passed an event that came only `from` one neighbour: the next `count` of the `live` in the line
/// that the neighbour is not in, and the next one in its own. They go by their seats in the line, and not by
/// their ids, or hardly anyone would have a vessel for an heir.
fn heirs_of(
    (me, from): (MemberId, &MemberSet),
    count: usize,
    live: &MemberSet,
    grid: &Grid,
) -> MemberSet {
    let next_in = |line: Line| {
        let seat = |member| grid.lines_of(member).find(|&other| other != line);
        let mut partners = Vec::from_iter(grid.members(line).intersection(live).iter());
        partners.sort_by_key(|&it| (seat(it) < seat(me), seat(it)));
        partners.into_iter().take(if grid.members(line).overlap(from) == 0 { count } else { 1 })
    };
    grid.lines_of(me).flat_map(next_in).collect()
}

/// Whether it has no more than an honest author sends. Any voter may propose, so every relay would
/// else pass on whatever a third of the fleet chose to attach.
fn is_unpadded(parcel: &Parcel) -> bool {
    let has_hints = parcel.total.is_some() || parcel.spelling.is_some();
    let bytes = codec::encoded_len(parcel);
    match parcel.event.place() {
        Place::List(_) => bytes <= PUSHED_BYTES_MAX,
        Place::CandidateBlock(_) => !has_hints && bytes <= PUSHED_BYTES_MAX,
        Place::ProposalBlock(_) => !has_hints && bytes <= LIGHT_BYTES_MAX + DATAGRAM_BYTES_MAX,
    }
}

pub(super) fn abridge(event: Solo, pool: &Pool) -> Parcel {
    if codec::encoded_len(event.load()) <= WHOLE_BYTES_MAX {
        return Parcel::whole(event);
    }
    Parcel::mentioning(event, |proposal| {
        let is_large = proposal.is_bulky() || proposal.is_outsize();
        pool.holds(proposal) && (is_large || pool.has_spread(proposal.claimed_origin()))
    })
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::seq::IteratorRandom;
    use rand_chacha::ChaCha8Rng;
    use tidewatch_fleet::trial;

    use super::*;

    /// How many of the `live` lack an event after the grid's two hops and one passing on. All take the dark for live.
    fn missed_by(author: MemberId, live: &MemberSet, grid: &Grid) -> usize {
        let mut holders = MemberSet::from_iter([author]);
        for member in live.iter() {
            let relays = grid.lines_of(author).filter_map(|line| grid.crossing(member, line));
            let relays = relays.filter(|&it| live.contains(it));
            let from: MemberSet = relays.map(|it| if it == member { author } else { it }).collect();
            holders.extend((!from.is_empty()).then_some(member));
            if from.len() == 1 && !from.contains(author) {
                holders.insert_all(&heirs_of((member, &from), HEIRS, &grid.partners(member), grid));
            }
        }
        live.difference(&holders).len()
    }

    #[test]
    fn a_payload_block_reaches_a_quorum_in_three_hops_just_after_150_of_480_have_gone_dark() {
        let mut roster = trial::genesis(&[1; 480]).roster();
        roster.members[420..].iter_mut().for_each(|vessel| vessel.address = None);
        let (grid, rng) = (Grid::of(&roster), &mut ChaCha8Rng::seed_from_u64(0));
        let mut missed = Vec::new();
        for _ in 0..10 {
            let live = MemberSet::from_iter(roster.voters().iter().choose_multiple(rng, 330));
            missed.extend(live.iter().step_by(10).map(|author| missed_by(author, &live, &grid)));
        }
        let short = missed.iter().filter(|&&it| 330 - it < roster.quorum() as usize).count();
        assert!(short * 100 <= missed.len(), "{short} of {} fell short", missed.len());
    }
}
