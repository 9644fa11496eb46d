//! The latest heartbeat of each member, and how long it counts.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewatch_fleet::{MemberId, MemberSet, Timestamp};

use super::beacons::{Beacons, Date};
use super::message::{Doubt, Heartbeat, Tag};

/// Nothing counts that can't be proved newer than this. What is left of the minute is for the read.
const PROVEN_AGE_MAX: Duration = Duration::from_secs(58);
/// A vessel signs every three seconds, so one heartbeat may be late or lost.
pub(super) const VESSEL_SPAN: Duration = Duration::from_secs(7);
/// A platform signs every ten at most, so two may be.
pub(super) const SOURCE_SPAN: Duration = Duration::from_secs(30);
/// An author may be this much later than its reader to decide a head.
const AUTHOR_LAG: Duration = Duration::from_secs(1);
/// A reader that is further behind than this asks for the heartbeat again.
const EARLY_KEPT_FOR: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Heartbeats {
    pub beacons: Beacons,
    held: BTreeMap<MemberId, Held>,
    /// Each lockout that a held heartbeat objects to, with that heartbeat's author.
    objections: BTreeSet<(Tag, MemberId)>,
    /// Those that cite no head known here, by neighbour and author, so that a liar's replay of an old
    /// one can't push out one that is only a moment ahead.
    early: BTreeMap<(MemberId, MemberId), (Heartbeat, Duration)>,
}

struct Held {
    heartbeat: Heartbeat,
    date: Date,
    came_at: Duration,
}

/// What a platform's heartbeats say of a lockout.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Said {
    Stands,
    Doubt(Doubt),
    /// Its heartbeat counts, and is from before it knew of the lockout.
    NotYet,
    Nothing,
}

impl Heartbeats {
    /// The signature must have been checked.
    pub fn take(&mut self, came_at: Duration, from: MemberId, heartbeat: Heartbeat) {
        let author = heartbeat.body.author;
        let Some(date) = self.beacons.date(&heartbeat.body.beacons) else {
            self.early.insert((from, author), (heartbeat, came_at));
            return;
        };
        let rank = (date.head, heartbeat.body.serial);
        if self.held.get(&author).is_none_or(|it| rank > (it.date.head, it.heartbeat.body.serial)) {
            for tag in self.held.get(&author).into_iter().flat_map(|it| it.heartbeat.objections()) {
                self.objections.remove(&(tag, author));
            }
            self.objections.extend(heartbeat.objections().map(|tag| (tag, author)));
            self.held.insert(author, Held { heartbeat, date, came_at });
        }
    }

    pub fn date_early(&mut self, now: Duration) {
        for ((from, _), (heartbeat, came_at)) in std::mem::take(&mut self.early) {
            if now < came_at + EARLY_KEPT_FOR {
                self.take(came_at, from, heartbeat);
            }
        }
    }

    pub fn holds(&self, heartbeat: &Heartbeat) -> bool {
        self.held
            .get(&heartbeat.body.author)
            .is_some_and(|it| it.heartbeat.signature == heartbeat.signature)
            || self.early.values().any(|(it, _)| it.signature == heartbeat.signature)
    }

    pub fn came_at(&self, author: MemberId) -> Option<Duration> {
        self.held.get(&author).map(|it| it.came_at)
    }

    /// If it seems no older than `span`. In a stall no head is passed, so that proves nothing.
    pub fn recent(&self, now: Duration, author: MemberId, span: Duration) -> Option<&Heartbeat> {
        self.held.get(&author).filter(|it| self.seems_within(now, it, span)).map(|it| &it.heartbeat)
    }

    /// Those whose heartbeats seem no older than `span`, and can be proved no older than a minute.
    pub fn heard(&self, now: Duration, span: Duration) -> MemberSet {
        let counts = |it: &&Held| self.seems_within(now, it, span) && it.is_proven(now, 0);
        self.held.values().filter(counts).map(|it| it.heartbeat.body.author).collect()
    }

    /// Those whose heartbeats keep coming, whether or not the order has moved on to date them.
    pub fn signing(&self, now: Duration) -> MemberSet {
        let seems_new = |it: &&Held| self.seems_within(now, it, VESSEL_SPAN);
        self.held.values().filter(seems_new).map(|it| it.heartbeat.body.author).collect()
    }

    pub fn with_outdated_lists(&self, now: Duration) -> MemberSet {
        let says_so =
            |it: &&Held| it.heartbeat.body.is_list_outdated && now < it.came_at + SOURCE_SPAN;
        self.held.values().filter(says_so).map(|it| it.heartbeat.body.author).collect()
    }

    /// That a list was written stays true, however old the heartbeat.
    pub fn lists_written(&self) -> impl Iterator<Item = (MemberId, Timestamp)> {
        self.held.iter().filter_map(|(&author, it)| Some((author, it.heartbeat.body.list_written?)))
    }

    /// The time for which the plant had been quiet comes out of the same minute.
    pub fn said(&self, now: Duration, platform: MemberId, lockout: Tag) -> Said {
        let held = self.held.get(&platform).filter(|it| self.seems_within(now, it, SOURCE_SPAN));
        let Some(held) = held else { return Said::Nothing };
        let isolation_reports = &held.heartbeat.body.isolation_reports;
        match isolation_reports
            .binary_search_by_key(&lockout, |it| it.0)
            .map(|at| isolation_reports[at].1)
        {
            Ok(Ok(quiet_s)) if held.is_proven(now, quiet_s) => Said::Stands,
            Ok(Ok(_)) if held.is_proven(now, 0) => Said::Doubt(Doubt::PlantSilent),
            Ok(Ok(_)) => Said::Nothing,
            Ok(Err(doubt)) => Said::Doubt(doubt),
            Err(_) => Said::NotYet,
        }
    }

    /// The members whose heartbeats still count, and object to this lockout.
    pub fn objectors(&self, now: Duration, lockout: Tag) -> impl Iterator<Item = MemberId> {
        let all = self.objections.range((lockout, MemberId(0))..);
        let all = all.take_while(move |it| it.0 == lockout).map(|it| it.1);
        all.filter(move |&author| self.recent(now, author, SOURCE_SPAN).is_some())
    }

    fn seems_within(&self, now: Duration, held: &Held, span: Duration) -> bool {
        now < held.came_at + span && self.beacons.passed_for(now, held.date) < span + AUTHOR_LAG
    }
}

impl Held {
    fn is_proven(&self, now: Duration, quiet_s: u8) -> bool {
        let quiet = Duration::from_secs(quiet_s.into());
        self.date.made_after.is_some_and(|after| now + quiet < after + PROVEN_AGE_MAX)
    }
}

#[cfg(test)]
mod tests {
    use tidewatch_fleet::Signature;

    use super::super::message::Body;
    use super::super::rig::{at, head};
    use super::*;

    const PLATFORM: MemberId = MemberId(1);
    const RELAY: MemberId = MemberId(2);
    const LIAR: MemberId = MemberId(3);

    fn heartbeat(cites: u64, serial: u64, isolation_report: Result<u8, Doubt>) -> Heartbeat {
        let (beacons, isolation_reports) =
            (vec![head(cites)], vec![(head(1000), isolation_report)]);
        let (is_list_outdated, list_written, is_remote) = (false, None, false);
        let body = Body {
            author: PLATFORM,
            beacons,
            serial,
            isolation_reports,
            is_list_outdated,
            list_written,
            is_remote,
        };
        Heartbeat { body, signature: Signature([0; 64]) }
    }

    /// Head n is decided at 3n seconds, and the proof is ten seconds behind.
    fn run(heartbeats: &mut Heartbeats, heads: std::ops::RangeInclusive<u64>) {
        heads.for_each(|n| {
            heartbeats.beacons.see(at(3 * n), head(n), at(3 * n).checked_sub(at(10)))
        });
    }

    fn said(heartbeats: &Heartbeats, now: u64) -> Said {
        heartbeats.said(at(now), PLATFORM, head(1000))
    }

    #[test]
    fn a_heartbeat_that_was_held_back_counts_no_longer_than_if_it_had_come_at_once() {
        let mut heartbeats = Heartbeats::default();
        run(&mut heartbeats, 1..=19);
        heartbeats.take(at(57), LIAR, heartbeat(10, 0, Ok(0)));
        run(&mut heartbeats, 20..=21);
        assert_eq!([said(&heartbeats, 63), said(&heartbeats, 64)], [Said::Stands, Said::Nothing]);
    }

    #[test]
    fn in_a_stall_heartbeats_keep_coming_and_soon_prove_nothing() {
        let mut heartbeats = Heartbeats::default();
        run(&mut heartbeats, 1..=10);
        heartbeats.take(at(75), RELAY, heartbeat(10, 0, Ok(0)));
        assert_eq!([said(&heartbeats, 77), said(&heartbeats, 78)], [Said::Stands, Said::Nothing]);
        assert!(heartbeats.heard(at(78), VESSEL_SPAN).is_empty());
        assert!(heartbeats.signing(at(78)).contains(PLATFORM));
    }

    #[test]
    fn a_quiet_plant_has_less_of_the_minute_left() {
        let mut heartbeats = Heartbeats::default();
        run(&mut heartbeats, 1..=10);
        heartbeats.take(at(30), RELAY, heartbeat(10, 0, Ok(30)));
        let silent = Said::Doubt(Doubt::PlantSilent);
        assert_eq!([said(&heartbeats, 47), said(&heartbeats, 48)], [Said::Stands, silent]);
    }

    #[test]
    fn a_replay_undoes_no_doubt() {
        let mut heartbeats = Heartbeats::default();
        run(&mut heartbeats, 1..=10);
        heartbeats.take(at(30), RELAY, heartbeat(10, 8, Err(Doubt::Retracting)));
        heartbeats.take(at(31), LIAR, heartbeat(10, 7, Ok(0)));
        heartbeats.take(at(31), LIAR, heartbeat(9, 99, Ok(0)));
        assert_eq!(said(&heartbeats, 31), Said::Doubt(Doubt::Retracting));
    }

    #[test]
    fn a_heartbeat_from_a_moment_ahead_waits_for_its_head_whatever_a_liar_replays() {
        let mut heartbeats = Heartbeats::default();
        run(&mut heartbeats, 5..=10);
        heartbeats.take(at(32), RELAY, heartbeat(11, 9, Ok(0)));
        heartbeats.take(at(32), LIAR, heartbeat(1, 0, Ok(0)));
        assert_eq!(said(&heartbeats, 32), Said::Nothing);
        run(&mut heartbeats, 11..=11);
        heartbeats.date_early(at(33));
        assert_eq!(said(&heartbeats, 33), Said::Stands);
    }
}
