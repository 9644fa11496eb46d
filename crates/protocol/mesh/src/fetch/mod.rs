//! The one way to fetch a thing that can be checked when it arrives.
//!
//! A caller says what it wants and how urgently. The [`Fetcher`] decides whom to ask and when:
//!
//! - **Bounded flight.** Each class asks at the pace of its share of the downlink, and has at most
//!   three round trips of that share on the way. So slower answers mean fewer requests.
//! - **One retry rule.** An answer is late after a few round trips, plus the time that the link
//!   needs for what was asked before it. The want then goes to another holder, and the late answer
//!   is still taken if it comes first, however late.
//! - **Back-off.** A peer that is late is asked nothing more until it answers, or a wait has passed
//!   that doubles with its misses. A want that every holder has failed rests, twice as long each
//!   time. So asking never rises when capacity falls.
//! - **Resumption.** Wants outlast links. Callers cut large things into small wants, so a dropped
//!   link or a liar costs only the answers that it owed.
//!
//! The fetcher sends nothing and checks nothing. Its caller sends what [`Fetcher::ask`] returns, and
//! reports each answer with [`Fetcher::answered`] and then its verdict with [`Fetcher::settle`].

mod peers;
mod requests;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use tidewatch_fleet::{MemberId, MemberSet};

pub use self::peers::Peers;
pub use self::requests::Requests;
use crate::Class;

/// However near the peer, both ends work in ticks.
const ROUND_TRIP_MIN: Duration = Duration::from_millis(120);
/// Waits double this many times at most, so that a recovery is noticed within seconds.
const DOUBLINGS_MAX: u32 = 3;
const PEER_BYTES_MAX: usize = 16 * 1024;
const PEER_REQUESTS_MAX: usize = 64;

/// Names a thing whose answer can be checked by itself.
pub trait Want: Ord + Clone {
    /// About how much the answer weighs.
    fn answer_bytes(&self) -> usize;

    /// Whether the answer may weigh a hundred times that. The wait then doubles with each peer that
    /// owes it, or all would be sending it at once, each in a sliver of the link.
    fn may_be_huge(&self) -> bool {
        false
    }
}

/// What the fetcher must know of the world, as of one tick.
pub trait Sources<W> {
    fn round_trip(&self) -> Duration;
    /// What answers of this class may take of the downlink. At zero, nothing is asked.
    fn bits_s(&self, class: Class) -> u64;
    /// The linked peers that claim to hold it.
    fn holders(&self, want: &W) -> MemberSet;
    /// What one peer may owe, which is all that its silence can hold up.
    fn peer_bytes_max(&self) -> usize {
        PEER_BYTES_MAX
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Verdict {
    /// The want is met.
    Good,
    /// The peer does not have it, or not all of it.
    Lacking,
    False,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Request<W> {
    pub peer: MemberId,
    pub class: Class,
    pub want: W,
}

/// An answer that was asked for. Nobody else is asked until it is settled.
#[derive(Debug, Clone, PartialEq, Eq)]
#[must_use]
pub struct Receipt<W> {
    pub peer: MemberId,
    pub want: W,
    was_prompt: bool,
}

#[derive(Debug)]
pub struct Fetcher<W> {
    wants: BTreeMap<W, Wanted>,
    unanswered: Vec<Unanswered<W>>,
    /// By class, the bytes that are asked for ahead of its pace.
    debts: BTreeMap<Class, usize>,
    asked_at: Duration,
    serial: u64,
}

#[derive(Debug)]
struct Wanted {
    class: Class,
    /// Within a class, the oldest want goes first.
    serial: u64,
    tried: MemberSet,
    /// Those that were asked and have not answered, even if they have been given up on.
    owing: MemberSet,
    /// How often every holder has been tried.
    passes: u32,
    rest_until: Option<Duration>,
    /// Until when its last request is on time.
    awaited_until: Duration,
    unsettled: usize,
}

#[derive(Debug)]
struct Unanswered<W> {
    request: Request<W>,
    late_at: Duration,
    is_late: bool,
    forget_at: Duration,
}

impl<W> Default for Fetcher<W> {
    fn default() -> Fetcher<W> {
        let (wants, unanswered, debts) = (BTreeMap::new(), Vec::new(), BTreeMap::new());
        Fetcher { wants, unanswered, debts, asked_at: Duration::ZERO, serial: 0 }
    }
}

impl<W: Want> Fetcher<W> {
    /// Wanting a thing again changes only its urgency.
    pub fn want(&mut self, want: W, class: Class) {
        self.serial += 1;
        let new = || Wanted {
            class,
            serial: self.serial,
            tried: MemberSet::new(),
            owing: MemberSet::new(),
            passes: 0,
            rest_until: None,
            awaited_until: Duration::ZERO,
            unsettled: 0,
        };
        self.wants.entry(want).or_insert_with(new).class = class;
    }

    /// Gives up the other wants. What was asked for them still counts as on the way.
    pub fn retain(&mut self, mut is_wanted: impl FnMut(&W) -> bool) {
        self.wants.retain(|want, _| is_wanted(want));
    }

    pub fn wants(&self) -> impl ExactSizeIterator<Item = &W> {
        self.wants.keys()
    }

    /// The wants that every holder has just failed, or that nobody holds.
    pub fn exhausted(&self) -> impl Iterator<Item = &W> {
        self.wants.iter().filter(|(_, it)| it.rest_until.is_some()).map(|(want, _)| want)
    }

    /// Whether it has had holders, and all of them have failed it.
    pub fn was_failed(&self, want: &W) -> bool {
        self.wants.get(want).is_some_and(|it| it.passes > 0)
    }

    /// The requests whose answers are on their way, and not yet late.
    pub fn in_flight(&self) -> impl Iterator<Item = &Request<W>> {
        self.unanswered.iter().filter(|it| !it.is_late).map(|it| &it.request)
    }

    /// Those, and the late ones that have not been given up on.
    pub fn unanswered(&self) -> impl Iterator<Item = &Request<W>> {
        self.unanswered.iter().map(|it| &it.request)
    }

    /// The link has dropped, and the answers that it owed with it.
    pub fn unlink(&mut self, peer: MemberId, peers: &mut Peers) {
        let mut is_miss = false;
        for lost in self.unanswered.extract_if(.., |it| it.request.peer == peer) {
            is_miss |= !lost.is_late;
            if let Some(wanted) = self.wants.get_mut(&lost.request.want) {
                wanted.tried.remove(peer);
                wanted.awaited_until = Duration::ZERO;
            }
        }
        self.wants.values_mut().for_each(|it| _ = it.owing.remove(peer));
        if is_miss {
            peers.missed(peer);
        }
    }

    /// `None` if it was not asked for or is no longer wanted, and so is not worth checking.
    pub fn answered(&mut self, peer: MemberId, want: &W) -> Option<Receipt<W>> {
        let is_it = |it: &Unanswered<W>| it.request.peer == peer && it.request.want == *want;
        let request =
            self.unanswered.iter().position(is_it).map(|at| self.unanswered.swap_remove(at));
        let wanted = self.wants.get_mut(want)?;
        if request.is_none() && !wanted.owing.contains(peer) {
            return None;
        }
        wanted.owing.remove(peer);
        wanted.unsettled += 1;
        let was_prompt = request.as_ref().is_some_and(|it| !it.is_late);
        if was_prompt {
            wanted.awaited_until = Duration::ZERO;
        }
        Some(Receipt {
            peer,
            want: request.map_or_else(|| want.clone(), |it| it.request.want),
            was_prompt,
        })
    }

    /// Corrects the pace for what an answer really weighed. A short one earns back at most half of
    /// what was expected, or refusals would speed up the asking.
    pub fn weigh(&mut self, receipt: &Receipt<W>, bytes: usize) {
        let expected = receipt.want.answer_bytes();
        if let Some(debt) =
            self.wants.get(&receipt.want).and_then(|it| self.debts.get_mut(&it.class))
        {
            *debt = (*debt + bytes.clamp(expected / 2, expected * 2)).saturating_sub(expected);
        }
    }

    pub fn settle(&mut self, receipt: Receipt<W>, verdict: Verdict, peers: &mut Peers) {
        match verdict {
            Verdict::Good if receipt.was_prompt => peers.served(receipt.peer),
            Verdict::Lacking if receipt.was_prompt => peers.missed(receipt.peer),
            // Its miss was counted when it became late.
            Verdict::Good | Verdict::Lacking => {}
            Verdict::False => peers.lied(receipt.peer),
        }
        if verdict == Verdict::Good {
            self.wants.remove(&receipt.want);
        } else if let Some(wanted) = self.wants.get_mut(&receipt.want) {
            wanted.unsettled = wanted.unsettled.saturating_sub(1);
        }
    }

    /// The requests to send now, the most urgent first. To be called every tick.
    pub fn ask(
        &mut self,
        now: Duration,
        sources: &impl Sources<W>,
        peers: &mut Peers,
        rng: &mut impl Rng,
    ) -> Vec<Request<W>> {
        self.mark_late(now, peers);
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.asked_at, now));
        for (&class, debt) in &mut self.debts {
            *debt = debt.saturating_sub(bytes_in(elapsed, sources.bits_s(class)));
        }
        let open = self.wants.iter().filter(|(_, it)| it.unsettled == 0 && now >= it.awaited_until);
        let mut open: Vec<_> = open.map(|(want, it)| (it.class, it.serial, want.clone())).collect();
        open.sort_unstable();
        let first = self.unanswered.len();
        for of_class in open.chunk_by(|one, other| one.0 == other.0) {
            let wants = of_class.iter().map(|(_, _, want)| want);
            self.ask_in_class(now, of_class[0].0, wants, sources, peers, rng);
        }
        self.unanswered[first..].iter().map(|it| it.request.clone()).collect()
    }

    fn mark_late(&mut self, now: Duration, peers: &mut Peers) {
        let mut late = MemberSet::new();
        for it in self.unanswered.iter_mut().filter(|it| !it.is_late && now >= it.late_at) {
            it.is_late = true;
            late.insert(it.request.peer);
        }
        late.iter().for_each(|peer| peers.missed(peer));
        self.unanswered.retain(|it| now < it.forget_at);
    }

    fn ask_in_class<'a>(
        &mut self,
        now: Duration,
        class: Class,
        wants: impl Iterator<Item = &'a W>,
        sources: &impl Sources<W>,
        peers: &Peers,
        rng: &mut impl Rng,
    ) where
        W: 'a,
    {
        let (round_trip, bits_s) =
            (sources.round_trip().max(ROUND_TRIP_MIN), sources.bits_s(class));
        // The lower the class, the longer it may wait at the other end for room on the uplink.
        let wait = round_trip * (2 + class as u32);
        let (mut flight, mut loads) =
            (0, Loads { bytes_max: sources.peer_bytes_max(), ..Loads::default() });
        for it in self.unanswered.iter().filter(|it| it.request.class <= class) {
            loads.add(&it.request, it.is_late);
            if it.request.class == class && !it.is_late {
                flight += it.request.want.answer_bytes();
            }
        }
        // A round trip for the answer, and another two for its sender to be granted the credit.
        let flight_max = bytes_in(round_trip * 3, bits_s);
        let debt = self.debts.entry(class).or_default();
        for want in wants {
            if *debt >= bytes_in(ROUND_TRIP_MIN, bits_s) || flight >= flight_max {
                return;
            }
            let Some(wanted) = self.wants.get_mut(want) else { continue };
            let untried = wanted.untried(now, &sources.holders(want), wait);
            let free = untried.difference(&loads.full);
            let Some(peer) = peers.choose(&free, |peer| loads.requests(peer), rng) else {
                continue;
            };
            (flight, *debt) = (flight + want.answer_bytes(), *debt + want.answer_bytes());
            let patience = wait + Duration::from_secs_f64(8.0 * flight as f64 / bits_s as f64);
            let owing = if want.may_be_huge() { wanted.owing.len() } else { 0 };
            let patience = doubled(patience, owing as u32);
            let late_at = now + patience;
            wanted.tried.insert(peer);
            wanted.owing.insert(peer);
            (wanted.awaited_until, wanted.rest_until) = (late_at, None);
            let request = Request { peer, class, want: want.clone() };
            loads.add(&request, false);
            let forget_at = late_at + doubled(patience, 1 + peers.misses(peer));
            self.unanswered.push(Unanswered { request, late_at, is_late: false, forget_at });
        }
    }
}

impl Wanted {
    /// Nobody is asked twice until all have been, and the want has rested.
    fn untried(&mut self, now: Duration, holders: &MemberSet, wait: Duration) -> MemberSet {
        if self.rest_until.take_if(|until| now >= *until).is_some() {
            self.tried = MemberSet::new();
        }
        let untried = holders.difference(&self.tried);
        if untried.is_empty() && self.rest_until.is_none() {
            self.rest_until = Some(now + doubled(wait, self.passes));
            self.passes = self.passes.saturating_add(u32::from(!holders.is_empty()));
        }
        untried
    }
}

/// What each peer owes, in requests and in bytes.
#[derive(Default)]
struct Loads {
    owed: BTreeMap<MemberId, (usize, usize)>,
    /// Those that are late, or owe as much as one may.
    full: MemberSet,
    bytes_max: usize,
}

impl Loads {
    fn add<W: Want>(&mut self, request: &Request<W>, is_late: bool) {
        let (requests, bytes) = self.owed.entry(request.peer).or_default();
        (*requests, *bytes) = (*requests + 1, *bytes + request.want.answer_bytes());
        if is_late || *requests >= PEER_REQUESTS_MAX || *bytes >= self.bytes_max {
            self.full.insert(request.peer);
        }
    }

    fn requests(&self, peer: MemberId) -> usize {
        self.owed.get(&peer).map_or(0, |&(requests, _)| requests)
    }
}

fn doubled(wait: Duration, times: u32) -> Duration {
    wait * (1 << times.min(DOUBLINGS_MAX))
}

fn bytes_in(span: Duration, bits_s: u64) -> usize {
    (span.as_secs_f64() * bits_s as f64 / 8.0).ceil() as usize
}
