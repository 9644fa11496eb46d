//! What each neighbour has said of its progress. It only steers whom we ask for what.
//!
//! A node that takes the fleet to be ahead holds back its round blocks. So while it is current,
//! neighbours have a say in that by their weight. And one has none once it is known for a
//! *bluffer*: it claimed a round that, as the node has proved since, nobody had reached by then.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidewatch_fleet::{Height, MemberId, MemberSet, Roster, Weight};
use tidewatch_mesh::{Mesh, ROUND_TRIP_GUESS};

use crate::Lane;
use crate::wire::{Message, Post, Summary};

/// Summaries are also the sign of life that keeps a neighbour's feeds in use.
const SUMMARY_INTERVAL: Duration = Duration::from_millis(900);
/// A summary this close to due goes along with whatever else is being sent.
const SUMMARY_EARLY: Duration = Duration::from_millis(450);

/// A certificate this many rounds above our head is quicker to jump to than to reach.
const JUMP_ROUNDS: u64 = 6;

/// A node that wakes from a pause measures the pause on every link. It would wait that long again
/// before it repeated a question.
const ROUND_TRIP_MAX: Duration = Duration::from_secs(4);

const SURVEY_INTERVAL: Duration = Duration::from_millis(200);

const BLUFFER_FOR: Duration = Duration::from_secs(3600);
/// Of each neighbour: as many as it sends while a proof is on its way.
const CLAIMS_MAX: usize = 48;

#[derive(Default)]
pub(crate) struct Neighbours {
    links: BTreeMap<MemberId, Link>,
    members: MemberSet,
    /// Those whose last summary said so.
    light_peers: MemberSet,
    /// Those whose latest link spoke wire format 10.
    on_wire_10: MemberSet,
    typical: Typical,
    /// Until when. It outlasts a link.
    bluffers: BTreeMap<MemberId, Duration>,
    /// Of the links by the sky, when there last were any.
    sky_round_trip: Option<Duration>,
    survey_due: Duration,
    /// As the transport has said for this tick.
    departing: MemberSet,
}

/// Medians over the neighbours, so that a few liars can't move them.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Typical {
    pub frontier: Height,
    pub round_trip: Duration,
}

/// Which neighbours' claims say where the fleet is. If none of them has a say, all do.
pub(crate) enum Voices<'a> {
    Equal,
    Weighted(&'a Roster),
    Only(MemberSet),
}

#[derive(Default)]
struct Link {
    summary: Option<Summary>,
    /// The frontiers that it has claimed since the last proof, each with a time by which it had.
    claims: VecDeque<(Duration, Height)>,
    summary_due: Duration,
    /// The lines, the willingness to relay and the wariness that it was last told of.
    told: ([bool; 2], bool, bool),
}

impl Neighbours {
    pub fn members(&self) -> &MemberSet {
        &self.members
    }

    pub fn insert(&mut self, peer: MemberId) {
        self.members.insert(peer);
        self.light_peers.remove(peer);
        self.links.insert(peer, Link::default());
    }

    pub fn remove(&mut self, peer: MemberId) {
        self.members.remove(peer);
        self.light_peers.remove(peer);
        self.links.remove(&peer);
    }

    pub fn note_wire(&mut self, peer: MemberId, is_10: bool) {
        match is_10 {
            true => self.on_wire_10.insert(peer),
            false => self.on_wire_10.remove(peer),
        };
    }

    /// The peers that would drop a kind of message that is new in wire format 11. Some may no longer be linked.
    pub fn on_wire_10(&self) -> &MemberSet {
        &self.on_wire_10
    }

    pub fn heard(&mut self, peer: MemberId, summary: Summary) {
        let Some(link) = self.links.get_mut(&peer) else { return };
        link.summary = Some(summary);
        match summary.is_light_peer {
            true => self.light_peers.insert(peer),
            false => self.light_peers.remove(peer),
        };
    }

    pub fn summary(&self, peer: MemberId) -> Option<Summary> {
        self.links.get(&peer)?.summary
    }

    pub fn responsive<'a>(
        &'a self,
        mesh: &'a Mesh,
    ) -> impl Iterator<Item = (MemberId, Summary)> + 'a {
        let links = self.links.iter().filter(|(peer, _)| mesh.responsive().contains(**peer));
        links.filter_map(|(&peer, link)| Some((peer, link.summary?)))
    }

    /// Those that have a use for pushes. A light peer has all from its host, unless the fleet
    /// `is_stalled`.
    pub fn listeners(&self, is_stalled: bool) -> MemberSet {
        if is_stalled { self.members.clone() } else { self.members.difference(&self.light_peers) }
    }

    pub fn typical(&self) -> Typical {
        self.typical
    }

    pub fn pardon(&mut self, member: MemberId) {
        self.bluffers.remove(&member);
    }

    /// At the uptime `as_of`, nobody had reached `frontier`.
    pub fn refute(&mut self, now: Duration, (as_of, frontier): (Duration, Height)) {
        for (&peer, link) in &mut self.links {
            while let Some((_, claim)) = link.claims.pop_front_if(|(at, _)| *at < as_of) {
                self.bluffers.extend((claim >= frontier).then_some((peer, now + BLUFFER_FOR)));
            }
        }
    }

    fn typical_frontier(&mut self, now: Duration, mesh: &Mesh, voices: Voices) -> Height {
        self.bluffers.retain(|_, until| now < *until);
        let mut claims = Vec::from_iter(self.responsive(mesh).map(|(by, it)| (it.frontier, by)));
        for &(claim, peer) in &claims {
            let kept = &mut self.links.entry(peer).or_default().claims;
            if kept.len() < CLAIMS_MAX && kept.back().is_none_or(|&(_, last)| claim > last) {
                kept.push_back((now, claim));
            }
        }
        claims.retain(|(_, peer)| !self.bluffers.contains_key(peer));
        claims.sort_unstable();
        let weight = |peer| match &voices {
            Voices::Equal => 1,
            Voices::Weighted(roster) => roster.weight(peer),
            Voices::Only(peers) => peers.contains(peer).into(),
        };
        let has_any_a_say = claims.iter().any(|&(_, peer)| weight(peer) > 0);
        let say = |peer| if has_any_a_say { weight(peer) } else { 1 };
        let (all, mut below): (Weight, Weight) = (claims.iter().map(|it| say(it.1)).sum(), 0);
        let middle = claims.into_iter().find(|&(_, peer)| {
            below += say(peer);
            below * 2 > all
        });
        middle.map(|(claim, _)| claim).unwrap_or_default()
    }

    pub fn survey(&mut self, now: Duration, mesh: &Mesh, voices: Voices) {
        if now >= self.survey_due {
            self.survey_due = now + SURVEY_INTERVAL;
            let frontier = self.typical_frontier(now, mesh, voices);
            let among =
                |peers: &MemberSet| median(peers.iter().filter_map(|it| mesh.round_trip(it)));
            self.sky_round_trip =
                among(&self.members.difference(&mesh.local())).or(self.sky_round_trip);
            // A carried node's own links say nothing of how long the fleet takes.
            let round_trip =
                if mesh.is_carried() { self.sky_round_trip } else { among(&self.members) };
            self.typical = Typical {
                frontier,
                round_trip: round_trip.unwrap_or(ROUND_TRIP_GUESS).min(ROUND_TRIP_MAX),
            };
        }
    }

    pub fn note_departing(&mut self, peers: MemberSet) {
        self.departing = peers;
    }

    /// `feeds` are those whose rows and columns this node takes, and `pushed` are the peers that
    /// the rounds have sent to in this tick. A summary that would fall due within a `doze` goes now.
    pub fn summarise(
        &mut self,
        summary: Summary,
        feeds: &[MemberSet; 2],
        (pushed, doze): (&MemberSet, Duration),
        post: &mut Post,
    ) {
        let (now, busy) = (post.now.uptime, std::mem::take(&mut self.departing).union(pushed));
        for (&peer, link) in &mut self.links {
            let lines = feeds.each_ref().map(|feeds| feeds.contains(peer));
            let early = if busy.contains(peer) { SUMMARY_EARLY } else { doze };
            let told = (lines, summary.relays, summary.is_wary);
            if now + early >= link.summary_due || link.told != told {
                (link.summary_due, link.told) = (now + SUMMARY_INTERVAL, told);
                post.send(peer, Lane::Express, &Message::Summary(Summary { lines, ..summary }));
            }
        }
    }
}

fn median<T: Ord + Copy>(values: impl Iterator<Item = T>) -> Option<T> {
    let mut values: Vec<T> = values.collect();
    values.sort_unstable();
    values.get(values.len() / 2).copied()
}

/// Whether `theirs` is in a later epoch than `ours`, or more than `rounds` above it.
pub(crate) fn leads(theirs: Height, ours: Height, rounds: u64) -> bool {
    theirs > Height { round: ours.round.saturating_add(rounds), ..ours }
}

pub(crate) fn is_worth_a_jump(certified: Height, head: Height) -> bool {
    leads(certified, head, JUMP_ROUNDS)
}

#[cfg(test)]
mod tests {
    use tidewatch_fleet::{Now, trial};

    use super::*;

    #[test]
    fn a_pause_is_not_taken_for_the_round_trip() {
        let (roster, peer) = (trial::genesis(&[1, 1]).roster().into(), MemberId(1));
        let mut mesh = Mesh::new(MemberId(0), roster, Default::default(), 0);
        mesh.connected(Now::default(), peer, true, Default::default());
        let typical = |measured| {
            let mut neighbours = Neighbours::default();
            neighbours.insert(peer);
            mesh.measured(peer, Duration::from_secs(measured));
            neighbours.survey(Duration::ZERO, &mesh, Voices::Equal);
            neighbours.typical().round_trip
        };
        assert_eq!([2, 100].map(typical), [Duration::from_secs(2), ROUND_TRIP_MAX]);
    }
}
