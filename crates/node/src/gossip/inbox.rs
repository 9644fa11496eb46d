//! Events that have arrived and are not in the DAG yet, and what each is waiting for.

use std::collections::BTreeMap;
use std::ops::RangeBounds;
use std::sync::Arc;
use std::time::Duration;

use tidewatch_fleet::{Hash, Height, MemberId, Notary, Round};
use tidewatch_order::{Admitted, Dag, Unfit, Unverified};

use super::Traveller;
use crate::agreement::cargo::{self, Cargo};
use crate::pool::Pool;

/// For each neighbour: a minute of its feeds. What it was asked for has as much room again, so
/// that rounds which can't be read yet never keep out their parents.
const BYTES_PER_PEER_MAX: usize = 512 * 1024;
const PLAIN_BYTES: usize = 300;
/// Whatever is still needed after this can be asked for again.
const KEEP: Duration = Duration::from_secs(20);
/// For the live rounds that reach a node while it catches up. If they were dropped before it got
/// to them, it would fetch each one as it vanished, and stay just that far behind. This is longer
/// than the age of any certificate that it jumps to.
const KEEP_AHEAD: Duration = Duration::from_secs(60);
/// They can be many thousands, and nothing about them is urgent.
const LOOK_AHEAD_EVERY: Duration = Duration::from_millis(200);
/// A slot's travellers are tried in turn, so this bounds the wait behind one neighbour's forgeries,
/// and the branches that a fork bomb can land at once.
const PER_SLOT_AND_PEER_MAX: usize = 3;
const DISCREDITED_FOR: Duration = Duration::from_secs(20);
/// Bounds one tick's work to about 15 ms.
const CHECKS_PER_TICK_MAX: usize = 512;

#[derive(Default)]
pub(super) struct Inbox {
    slots: BTreeMap<(Height, MemberId), Vec<Waiting>>,
    bytes: BTreeMap<MemberId, usize>,
    /// The neighbours that have sent a forgery, or passed one on.
    discredited_until: BTreeMap<MemberId, Duration>,
    look_ahead_at: Duration,
}

#[derive(Debug, Clone, Copy)]
pub(super) struct Arrival {
    pub from: MemberId,
    /// It came from its author's feed, or was asked for.
    pub expected: bool,
    /// It was passed on unchecked.
    pub relayed: bool,
}

pub(super) struct Waiting {
    pub traveller: Arc<Traveller>,
    pub from: MemberId,
    /// It is the first in this slot from a neighbour that is not discredited. Only then is it worth
    /// waiting on, or a liar could put off the asking for ever with one forgery after another.
    pub is_credible: bool,
    expected: bool,
    relayed: bool,
    /// What stopped it when it was last tried, and since when.
    pub obstacle: Option<(Obstacle, Duration)>,
    is_previewed: bool,
    arrived: Duration,
    bytes: usize,
    done: bool,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) enum Obstacle {
    Parents,
    Variants(Vec<(MemberId, Hash)>),
    Proposals,
    /// No reading holds. There will be new ones to try if the round below gains a branch.
    Misread {
        branches: usize,
    },
}

impl Inbox {
    pub fn insert(
        &mut self,
        now: Duration,
        arrival: Arrival,
        was_asked_for: bool,
        traveller: Arc<Traveller>,
    ) {
        let Arrival { from, expected, relayed } = arrival;
        let is_discredited = self.is_discredited(now, from);
        let (bytes, used) =
            (PLAIN_BYTES + traveller.extra_bytes(), self.bytes.entry(from).or_default());
        if *used + bytes > BYTES_PER_PEER_MAX * if was_asked_for { 2 } else { 1 } {
            return;
        }
        let slot = self.slots.entry((traveller.event.height, traveller.event.author)).or_default();
        if let Some(same) = slot.iter_mut().find(|waiting| waiting.traveller == traveller) {
            same.expected |= expected;
            same.relayed |= relayed;
            return;
        }
        let theirs: Vec<usize> = (0..slot.len()).filter(|&at| slot[at].from == from).collect();
        if theirs.len() >= PER_SLOT_AND_PEER_MAX {
            *used -= slot.remove(theirs[1]).bytes;
        }
        *used += bytes;
        slot.push(Waiting {
            traveller,
            from,
            is_credible: theirs.is_empty() && !is_discredited,
            expected,
            relayed,
            obstacle: None,
            is_previewed: false,
            arrived: now,
            bytes,
            done: false,
        });
    }

    pub fn is_discredited(&self, now: Duration, peer: MemberId) -> bool {
        self.discredited_until.get(&peer).is_some_and(|&until| now < until)
    }

    /// Those that may steer repair. Any neighbour can send any number of others.
    pub fn round(&self, height: Height) -> impl Iterator<Item = &Waiting> {
        let slots = self.slots.range((height, MemberId(0))..=(height, MemberId(u16::MAX)));
        slots.flat_map(|(_, slot)| slot).filter(|waiting| waiting.expected)
    }

    /// Moves all that it can into the DAG, lowest round first. Gives each with how it came.
    pub fn admit(
        &mut self,
        now: Duration,
        notary: &Notary,
        dag: &mut Dag<Cargo>,
        pool: &Pool,
    ) -> Vec<(Arrival, Admitted<Cargo>)> {
        let (mut admitted, mut round) = (Vec::new(), dag.floor());
        while round <= dag.frontier() && admitted.len() < CHECKS_PER_TICK_MAX {
            admitted.extend(self.admit_round(now, notary, dag, pool, round));
            round += 1;
        }
        for (_, admitted) in &admitted {
            if let Admitted::New(event) = admitted
                && !dag.forkers().contains(event.author)
            {
                self.discredit_rivals(now, event);
            }
        }
        let (floor, ahead) = (dag.at(dag.floor()), (dag.at(dag.frontier() + 1), MemberId(0)));
        self.sweep(..ahead, |height, waiting| {
            let since = waiting.obstacle.as_ref().map(|&(_, since)| since);
            waiting.done || height < floor || since.is_some_and(|since| now > since + KEEP)
        });
        if now >= self.look_ahead_at {
            self.look_ahead_at = now + LOOK_AHEAD_EVERY;
            self.look_ahead(now, dag.at(dag.frontier() + 2), pool);
            self.sweep(.., |_, waiting| now > waiting.arrived + KEEP_AHEAD);
        }
        admitted
    }

    /// Notes which events `from` here on mention a proposal that is lacking. A node that found out
    /// only as it came to each would gain a round in a round trip, fewer than the fleet may make.
    fn look_ahead(&mut self, now: Duration, from: Height, pool: &Pool) {
        for waiting in self.slots.range_mut((from, MemberId(0))..).flat_map(|(_, slot)| slot) {
            if !std::mem::replace(&mut waiting.is_previewed, true)
                && waiting.traveller.unpack(pool).is_none()
            {
                waiting.block(now, Obstacle::Proposals);
            }
        }
    }

    fn admit_round(
        &mut self,
        now: Duration,
        notary: &Notary,
        dag: &mut Dag<Cargo>,
        pool: &Pool,
        round: Round,
    ) -> Vec<(Arrival, Admitted<Cargo>)> {
        let height = dag.at(round);
        let misread = Obstacle::Misread {
            branches: round.checked_sub(1).map_or(0, |below| dag.branches(below)),
        };
        let slots = self.slots.range_mut((height, MemberId(0))..=(height, MemberId(u16::MAX)));
        // One traveller a slot at a time, since the others are likely to be the same event.
        let ready = slots.filter_map(|(_, slot)| {
            slot.iter_mut()
                .find_map(|waiting| Some((waiting.prepare(now, dag, pool, &misread)?, waiting)))
        });
        let (events, mut tried): (Vec<_>, Vec<_>) = ready.take(CHECKS_PER_TICK_MAX).unzip();

        let (mut readings, mut readers) = (Vec::new(), Vec::new());
        for (at, (event, waiting)) in events.iter().zip(&mut tried).enumerate() {
            match dag.read(event, &waiting.traveller.hint) {
                Ok(found) => {
                    readers.extend(std::iter::repeat_n(at, found.len()));
                    readings.extend(found);
                }
                Err(Unfit::NeedsParents) => waiting.block(now, Obstacle::Parents),
                Err(Unfit::NeedsVariants(variants)) => {
                    waiting.block(now, Obstacle::Variants(variants))
                }
                Err(Unfit::NeedsDigest | Unfit::OutOfReach | Unfit::Malformed) => {
                    waiting.done = true
                }
            }
        }
        let verdicts = readers.into_iter().zip(dag.admit(notary, readings));
        let settle = |(at, verdict): (usize, _)| {
            match verdict {
                Admitted::Misread => tried[at].block(now, misread.clone()),
                _ => tried[at].done = true,
            }
            let Waiting { from, expected, relayed, .. } = *tried[at];
            (Arrival { from, expected, relayed }, verdict)
        };
        verdicts.map(settle).collect()
    }

    /// A branch of a fork that is not yet known is taken for a forgery too, which costs some speed.
    fn discredit_rivals(&mut self, now: Duration, real: &Unverified<Cargo>) {
        let slot = self.slots.get(&(real.height, real.author)).into_iter().flatten();
        let rivals = slot.filter(|waiting| waiting.traveller.event.signature != real.signature);
        for peer in rivals.map(|waiting| waiting.from).collect::<Vec<_>>() {
            let before = self.discredited_until.insert(peer, now + DISCREDITED_FOR);
            if before.is_none_or(|until| now >= until) {
                let theirs = self.slots.values_mut().flatten().filter(|it| it.from == peer);
                theirs.for_each(|waiting| waiting.is_credible = false);
            }
        }
    }

    fn sweep(
        &mut self,
        slots: impl RangeBounds<(Height, MemberId)>,
        is_over: impl Fn(Height, &Waiting) -> bool,
    ) {
        let emptied = self.slots.extract_if(slots, |&(height, _), slot| {
            for waiting in slot.extract_if(.., |waiting| is_over(height, waiting)) {
                self.bytes.entry(waiting.from).and_modify(|used| *used -= waiting.bytes);
            }
            slot.is_empty()
        });
        emptied.for_each(drop);
    }
}

impl Waiting {
    /// The event, if there is a point in reading it now.
    fn prepare(
        &mut self,
        now: Duration,
        dag: &Dag<Cargo>,
        pool: &Pool,
        misread: &Obstacle,
    ) -> Option<Unverified<Cargo>> {
        let event = &self.traveller.event;
        let (round, author) = (event.height.round, event.author);
        self.done |= dag.slot(round, author).any(|held| held.signature == event.signature);
        if self.done || self.obstacle.as_ref().is_some_and(|(obstacle, _)| obstacle == misread) {
            return None;
        }
        if round > dag.floor() {
            if !event.cites.is_subset(dag.authors(round - 1)) {
                self.block(now, Obstacle::Parents);
                return None;
            }
            let is_held = |&(author, hash): &(_, Hash)| {
                dag.slot(round - 1, author).any(|held| held.hash() == hash)
            };
            if matches!(&self.obstacle, Some((Obstacle::Variants(variants), _)) if !variants.iter().any(is_held))
            {
                return None;
            }
        }
        let Some(event) = self.traveller.unpack(pool) else {
            self.block(now, Obstacle::Proposals);
            return None;
        };
        self.done = !cargo::fits(dag.roster(), round, author, &event.cargo);
        (!self.done).then_some(event)
    }

    fn block(&mut self, now: Duration, obstacle: Obstacle) {
        if self.obstacle.as_ref().is_none_or(|(before, _)| *before != obstacle) {
            self.obstacle = Some((obstacle, now));
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewatch_fleet::trial;

    use super::*;

    const FROM_FEED: Arrival = Arrival { from: MemberId(0), expected: true, relayed: false };

    /// A node that is `rounds` behind a fleet of one, and the events that it lacks.
    fn behind_by(rounds: Round) -> (Notary, Dag<Cargo>, Vec<Arc<Traveller>>) {
        let genesis = trial::genesis(&[1]);
        let (notary, key) = (Notary::new(genesis.fleet()), trial::member_key(0));
        let ours = Dag::new(Arc::new(genesis.roster()), 0);
        let mut theirs = ours.clone();
        let sign = |round| {
            let (event, hint) =
                theirs.sign(&notary, (MemberId(0), &key), round, genesis.founded, Cargo::new());
            theirs.restore(&event, &hint).unwrap();
            Arc::new(Traveller::whole(&event, Default::default()))
        };
        let events = (0..rounds).map(sign).collect();
        (notary, ours, events)
    }

    #[test]
    fn a_live_round_is_still_there_when_the_rounds_below_have_been_fetched() {
        let ((notary, mut dag, mut events), mut inbox) = (behind_by(9), Inbox::default());
        inbox.insert(Duration::ZERO, FROM_FEED, false, events.pop().unwrap());
        for (now, event) in (1..).map(|turn| Duration::from_secs(5 * turn)).zip(events) {
            inbox.insert(now, FROM_FEED, true, event);
            inbox.admit(now, &notary, &mut dag, &Pool::default());
        }
        assert_eq!(dag.frontier(), 9);
    }

    #[test]
    fn live_rounds_that_fill_the_inbox_do_not_keep_out_their_parents() {
        let room = (BYTES_PER_PEER_MAX / PLAIN_BYTES) as Round;
        let ((notary, mut dag, events), mut inbox) = (behind_by(room + 9), Inbox::default());
        for event in &events[1..] {
            inbox.insert(Duration::ZERO, FROM_FEED, false, event.clone());
        }
        inbox.insert(Duration::ZERO, FROM_FEED, true, events[0].clone());
        while !inbox.admit(Duration::ZERO, &notary, &mut dag, &Pool::default()).is_empty() {}
        assert_eq!(dag.frontier(), room + 1);
    }
}
