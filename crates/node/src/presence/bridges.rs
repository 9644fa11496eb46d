//! What a platform hears through its bridges, and so which words it stands by.
//!
//! A bridge reports every second through which *connection* it hears each turbine's plant. Within one
//! it misses nothing. So a word is *tied* to the connection that was up when it was last said, and
//! stands while that one is reported. After a gap it stands again once the plant has said it afresh.
//!
//! A word that is given by hand with no bridge connected is tied to nothing, and rests on the platform
//! alone, which is there to take a retraction. Until a plant has confirmed it, nothing tells which of
//! several bridges would bring a retraction, so it is tied to them all.
//!
//! Ties are kept on disk, and so is who has listened. A lost disk may have held a retraction, so after
//! one every word must be said afresh.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::Hash;
use tidewatch_ledger::{is_same_name, skeleton};

use super::message::Doubt;

/// In place of a turbine's name: any that the register may yet give the platform.
pub const ANY_TURBINE: &str = "*";
/// Ten reports, so that a busy machine raises no alarm.
const REPORT_COUNTS_FOR: Duration = Duration::from_secs(10);
/// The other half of the minute is for the sign to reach every node, and be dated there.
const QUIET_MAX: Duration = Duration::from_secs(30);
/// Twice as many as a bridge can speak for.
const LISTENERS_MAX: usize = 4000;
/// Their list must fit one register.
const SESSIONS_MAX: usize = 256;
const TURBINE_BYTES_MAX: usize = 256;
/// It is signed with each word.
const BRIDGE_BYTES_MAX: usize = 64;

/// What one bridge hears now.
#[derive(Debug, Clone, Default)]
pub struct Report {
    pub bridge: String,
    /// An uptime of this node that the report was made after.
    pub made_after: Duration,
    pub turbines: Vec<Listened>,
    /// The spans in which it has missed nothing of a source of values, and that still go on.
    pub sessions: BTreeSet<u32>,
}

#[derive(Debug, Clone, Default)]
pub struct Listened {
    pub turbine: String,
    pub connection: Option<u32>,
    /// The lockout for which the plant has said "isolated" through this connection.
    pub isolated: Option<Hash>,
    /// Since the plant was last known to be there.
    pub quiet: Duration,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error(
    "a node takes reports of {LISTENERS_MAX} turbines and {SESSIONS_MAX} sessions at most. A \
     turbine's name may have {TURBINE_BYTES_MAX} bytes, and a bridge's {BRIDGE_BYTES_MAX}. \
     Nothing of this report was taken"
)]
pub struct ReportTooLarge;

/// Who gave the word that a lockout rests on.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Given {
    ByBridge,
    ByHand,
    /// The register asks for none, but its plant could still say "not isolated".
    Unasked,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ties {
    by_lockout: BTreeMap<Hash, Tie>,
    /// The disk was lost, and the node has yet to see which words it had given.
    is_all_lost: bool,
    /// So that a bridge which does not come back after a restart is missed. Each has its first connection,
    /// or the one of the turbine's last word. Any other has come after a gap, which may hide a retraction.
    listeners: BTreeMap<Key, Option<u32>>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
enum Tie {
    /// Each must be up. With none, the gap came before there was one.
    Connections(BTreeSet<u32>),
    Lost,
    /// It was said by hand, with no bridge connected.
    Hand,
}

/// What all spellings of the turbine's name share, the bridge, and its own spelling.
type Key = (Vec<u8>, String, String);

#[derive(Default)]
pub(crate) struct Bridges {
    /// Each with the date of its last report. One that has fallen silent stays.
    listeners: BTreeMap<Key, (Listened, Duration)>,
    sessions: BTreeMap<String, (BTreeSet<u32>, Duration)>,
    /// The first of this start.
    reported_at: Option<Duration>,
    pub ties: Ties,
}

impl Ties {
    pub fn lose_all(&mut self) {
        (self.by_lockout, self.is_all_lost) = (BTreeMap::new(), true);
    }

    /// Takes the lockouts of a ledger that is current, and those of them that rest on this platform.
    pub(super) fn review(&mut self, live: &BTreeSet<Hash>, own: impl Iterator<Item = Hash>) {
        self.by_lockout.retain(|id, _| live.contains(id));
        if std::mem::take(&mut self.is_all_lost) {
            own.for_each(|id| _ = self.by_lockout.entry(id).or_insert(Tie::Lost));
        }
    }
}

impl Bridges {
    pub fn from_kept(ties: Ties) -> Bridges {
        let listeners = ties.listeners.keys().map(|it| (it.clone(), Default::default())).collect();
        Bridges { listeners, ties, ..Bridges::default() }
    }

    fn keep_listeners(&mut self) {
        self.ties.listeners.retain(|key, _| self.listeners.contains_key(key));
        for (key, (it, _)) in &self.listeners {
            let kept = self.ties.listeners.entry(key.clone()).or_default();
            *kept = it.isolated.and(it.connection).or(*kept).or(it.connection);
        }
    }

    pub fn take(&mut self, now: Duration, report: Report) -> Result<(), ReportTooLarge> {
        let Report { bridge, made_after, turbines, sessions } = report;
        self.sessions.retain(|_, (_, date)| counts(now, *date));
        let key =
            |it: &Listened| (skeleton(&it.turbine).collect(), bridge.clone(), it.turbine.clone());
        let new = turbines.iter().filter(|it| !self.listeners.contains_key(&key(it))).count();
        if self.listeners.len() + new > LISTENERS_MAX {
            self.listeners.retain(|_, (_, date)| counts(now, *date));
        }
        let others = self.sessions.iter().filter(|(name, _)| **name != bridge);
        if self.listeners.len() + new > LISTENERS_MAX
            || others.map(|(_, it)| it.0.len()).sum::<usize>() + sessions.len() > SESSIONS_MAX
            || turbines.iter().any(|it| it.turbine.len() > TURBINE_BYTES_MAX)
            || bridge.len() > BRIDGE_BYTES_MAX
        {
            return Err(ReportTooLarge);
        }
        // One that was overtaken on its way here is no news.
        let own = self.listeners.iter_mut().filter(|(key, _)| key.1 == bridge);
        let own = Vec::from_iter(own.map(|(_, it)| it));
        let dates = own.iter().map(|it| it.1).chain(self.sessions.get(&bridge).map(|it| it.1));
        if dates.max() > Some(made_after) {
            return Ok(());
        }
        own.into_iter().for_each(|(it, _)| it.connection = None);
        self.listeners.extend(turbines.into_iter().map(|it| (key(&it), (it, made_after))));
        self.keep_listeners();
        self.reported_at.get_or_insert(now);
        match sessions.is_empty() {
            true => self.sessions.remove(&bridge),
            false => self.sessions.insert(bridge, (sessions, made_after)),
        };
        Ok(())
    }

    pub fn sessions(&self, now: Duration) -> BTreeSet<u32> {
        let current = self.sessions.values().filter(|(_, date)| counts(now, *date));
        current.flat_map(|(sessions, _)| sessions).copied().collect()
    }

    /// Takes a plant's "isolated", and gives the bridge that heard it. None if that connection is over.
    pub fn heard(
        &mut self,
        now: Duration,
        (lockout, turbine): (Option<Hash>, &str),
        connection: u32,
    ) -> Option<String> {
        let is_it = |it: &Connected| it.connection == connection;
        let bridge = self.connected(now, turbine).find(is_it)?.bridge.to_owned();
        self.ties.by_lockout.extend(lockout.map(|id| (id, Tie::Connections([connection].into()))));
        Some(bridge)
    }

    /// An operator has made sure of the turbine, so no earlier gap matters.
    pub fn said_by_hand(&mut self, now: Duration, lockout: Hash, turbine: &str) {
        let is_of_it = |name: &str| name == ANY_TURBINE || is_same_name(name, turbine);
        self.listeners.retain(|key, (it, date)| is_there(now, it, *date) || !is_of_it(&key.2));
        self.ties.listeners.retain(|key, _| !is_same_name(&key.2, turbine));
        self.keep_listeners();
        let all = BTreeSet::from_iter(self.connected(now, turbine).map(|it| it.connection));
        let tie = if all.is_empty() { Tie::Hand } else { Tie::Connections(all) };
        self.ties.by_lockout.insert(lockout, tie);
    }

    /// How long ago the source of this lockout's word was heard, if the word stands.
    pub(super) fn vouch(
        &mut self,
        now: Duration,
        (lockout, turbine): (Hash, &str),
        given: Given,
    ) -> Result<Duration, Doubt> {
        let lost = self.ties.is_all_lost.then_some(Tie::Lost);
        let tie = self.ties.by_lockout.get(&lockout).cloned().or(lost);
        let carriers = self.carriers(now, (lockout, turbine), tie.as_ref(), given);
        if let Some(carriers) = carriers {
            let quiet = carriers.iter().map(|it| it.quiet).max();
            let tie = Tie::Connections(carriers.iter().map(|it| it.connection).collect());
            self.ties.by_lockout.extend(quiet.map(|_| (lockout, tie)));
            return Ok(quiet.unwrap_or_default());
        }
        // Just after a start, a bridge that has missed nothing may have yet to say so.
        let is_gap = given == Given::Unasked && self.reported_at.is_some_and(|at| !counts(now, at));
        if tie.is_none() && is_gap {
            self.ties.by_lockout.insert(lockout, Tie::Connections(BTreeSet::new()));
        }
        let name = if self.listening_for(turbine).next().is_some() { turbine } else { ANY_TURBINE };
        let (there, gone): (Vec<_>, Vec<_>) =
            self.listening_for(name).partition(|(_, it, date)| is_there(now, it, *date));
        let is_deaf = there.len() > self.connected(now, name).count();
        match is_deaf || gone.is_empty() && !there.is_empty() {
            _ if tie == Some(Tie::Lost) => Err(Doubt::DiskLost),
            true => Err(Doubt::PlantSilent),
            false => Err(Doubt::BridgeSilent),
        }
    }

    /// The connections that a word rests on, if it stands. There may be none.
    fn carriers<'a>(
        &'a self,
        now: Duration,
        (lockout, turbine): (Hash, &'a str),
        tie: Option<&Tie>,
        given: Given,
    ) -> Option<Vec<Connected<'a>>> {
        let is_tied = |it: &Connected| matches!(tie, Some(Tie::Connections(all)) if all.contains(&it.connection));
        let confirming = self.connected(now, turbine).filter(|it| it.isolated == Some(lockout));
        if let Some(best) = confirming.max_by_key(is_tied) {
            return Some(vec![best]);
        }
        let mut all = Vec::from_iter(self.connected(now, turbine));
        all.retain(|it| given != Given::ByBridge || is_tied(it));
        let is_covered = || {
            self.listening_for(ANY_TURBINE).next().is_none()
                || self.connected(now, ANY_TURBINE).next().is_some()
        };
        let stands = match (tie, given) {
            (Some(Tie::Connections(tied)), _) => {
                !tied.is_empty() && tied.iter().all(|&id| all.iter().any(|it| it.connection == id))
            }
            (Some(Tie::Lost), _) | (_, Given::ByBridge) => false,
            (_, Given::ByHand) => true,
            (_, Given::Unasked) => {
                all.len() == self.listening_for(turbine).count()
                    && all.iter().all(|it| !it.follows_a_gap)
                    && (!all.is_empty() || is_covered())
            }
        };
        stands.then_some(all)
    }

    fn listening_for<'a>(
        &'a self,
        turbine: &'a str,
    ) -> impl Iterator<Item = (&'a Key, &'a Listened, Duration)> {
        let first: Key = (skeleton(turbine).collect(), String::new(), String::new());
        let alike = self.listeners.range(first.clone()..).take_while(move |it| it.0.0 == first.0);
        let all = alike.filter(move |(key, _)| is_same_name(&key.2, turbine));
        all.map(|(key, (listened, date))| (key, listened, *date))
    }

    fn connected<'a>(
        &'a self,
        now: Duration,
        turbine: &'a str,
    ) -> impl Iterator<Item = Connected<'a>> {
        self.listening_for(turbine).filter_map(move |(key, it, date)| {
            let quiet = it.quiet.saturating_add(now.saturating_sub(date));
            let connection = it.connection.filter(|_| counts(now, date) && quiet <= QUIET_MAX)?;
            let follows_a_gap = self.ties.listeners.get(key) != Some(&it.connection);
            Some(Connected {
                bridge: &key.1,
                connection,
                isolated: it.isolated,
                quiet,
                follows_a_gap,
            })
        })
    }
}

struct Connected<'a> {
    bridge: &'a str,
    connection: u32,
    isolated: Option<Hash>,
    quiet: Duration,
    follows_a_gap: bool,
}

/// One that is known only from the disk has an empty report.
fn is_there(now: Duration, listened: &Listened, report_date: Duration) -> bool {
    !listened.turbine.is_empty() && counts(now, report_date)
}

fn counts(now: Duration, report_date: Duration) -> bool {
    now < report_date + REPORT_COUNTS_FOR
}

#[cfg(test)]
mod tests {
    use super::super::rig::at;
    use super::*;

    const LOCKOUT: (Hash, &str) = (Hash([1; 32]), "T042");

    fn report(made: u64, connection: Option<u32>, isolated: Option<Hash>) -> Report {
        let listened = Listened { turbine: "t42".into(), connection, isolated, quiet: at(0) };
        let sessions = connection.into_iter().collect();
        Report { bridge: "b".into(), made_after: at(made), turbines: vec![listened], sessions }
    }

    fn tell(bridges: &mut Bridges, now: u64, connection: Option<u32>, isolated: Option<Hash>) {
        bridges.take(at(now), report(now, connection, isolated)).unwrap();
    }

    fn doubt(bridges: &mut Bridges, now: u64, given: Given) -> Option<Doubt> {
        bridges.vouch(at(now), LOCKOUT, given).err()
    }

    fn isolated_through(connection: u32) -> Bridges {
        let mut bridges = Bridges::default();
        tell(&mut bridges, 0, Some(connection), None);
        assert_eq!(
            bridges.heard(at(0), (Some(LOCKOUT.0), LOCKOUT.1), connection).as_deref(),
            Some("b")
        );
        bridges
    }

    #[test]
    fn a_word_falls_with_its_connection_and_stands_again_once_the_plant_says_it_afresh() {
        let mut bridges = isolated_through(7);
        assert_eq!(doubt(&mut bridges, 9, Given::ByBridge), None);
        assert_eq!(doubt(&mut bridges, 10, Given::ByBridge), Some(Doubt::BridgeSilent));
        for unconfirmed in [None, Some(Hash([2; 32]))] {
            tell(&mut bridges, 11, Some(8), unconfirmed);
            assert_eq!(doubt(&mut bridges, 11, Given::ByBridge), Some(Doubt::PlantSilent));
        }
        tell(&mut bridges, 12, Some(8), Some(LOCKOUT.0));
        assert_eq!(doubt(&mut bridges, 12, Given::ByBridge), None);
    }

    #[test]
    fn a_word_from_a_connection_that_has_ended_is_not_taken() {
        let mut bridges = isolated_through(7);
        tell(&mut bridges, 1, Some(8), None);
        assert_eq!(bridges.heard(at(1), (None, LOCKOUT.1), 7), None);
        assert_eq!(bridges.heard(at(11), (None, LOCKOUT.1), 8), None);
    }

    #[test]
    fn a_report_that_was_held_up_or_overtaken_keeps_nothing_fresh() {
        let mut bridges = isolated_through(7);
        bridges.take(at(60), report(1, Some(7), Some(LOCKOUT.0))).unwrap();
        assert_eq!(doubt(&mut bridges, 60, Given::ByBridge), Some(Doubt::BridgeSilent));
        assert!(bridges.sessions(at(60)).is_empty());
        tell(&mut bridges, 62, None, None);
        bridges.take(at(62), report(61, Some(7), Some(LOCKOUT.0))).unwrap();
        assert_eq!(doubt(&mut bridges, 62, Given::ByBridge), Some(Doubt::PlantSilent));
    }

    #[test]
    fn a_plant_that_has_long_been_quiet_is_silent_whatever_its_bridge_says() {
        let (mut bridges, mut quiet) = (isolated_through(7), report(1, Some(7), Some(LOCKOUT.0)));
        quiet.turbines[0].quiet = at(29);
        bridges.take(at(1), quiet).unwrap();
        assert_eq!(bridges.vouch(at(2), LOCKOUT, Given::ByBridge), Ok(at(30)));
        assert_eq!(doubt(&mut bridges, 3, Given::ByBridge), Some(Doubt::PlantSilent));
    }

    #[test]
    fn a_word_by_hand_needs_no_bridge_until_one_has_listened() {
        let mut bridges = Bridges::default();
        assert_eq!(doubt(&mut bridges, 0, Given::ByHand), None);
        tell(&mut bridges, 1, Some(7), None);
        assert_eq!(doubt(&mut bridges, 1, Given::ByHand), None);
        assert_eq!(doubt(&mut bridges, 20, Given::ByHand), Some(Doubt::BridgeSilent));
        bridges.said_by_hand(at(21), LOCKOUT.0, LOCKOUT.1);
        assert_eq!(doubt(&mut bridges, 99, Given::ByHand), None);
    }

    #[test]
    fn a_turbine_that_needs_no_word_is_in_doubt_while_its_bridge_is_away() {
        assert_eq!(doubt(&mut Bridges::default(), 0, Given::Unasked), None);
        let mut bridges = Bridges::default();
        tell(&mut bridges, 0, Some(7), None);
        assert_eq!(doubt(&mut bridges, 20, Given::Unasked), Some(Doubt::BridgeSilent));
    }

    #[test]
    fn so_is_one_that_a_bridge_for_any_turbine_has_not_heard_of() {
        let (mut bridges, mut any) = (Bridges::default(), report(0, Some(7), None));
        any.turbines[0].turbine = ANY_TURBINE.into();
        bridges.take(at(0), any).unwrap();
        assert_eq!(doubt(&mut bridges, 1, Given::Unasked), None);
        assert_eq!(doubt(&mut bridges, 20, Given::Unasked), Some(Doubt::BridgeSilent));
    }

    #[test]
    fn a_tie_outlasts_a_restart() {
        let mut bridges = Bridges::from_kept(isolated_through(7).ties);
        assert_eq!(doubt(&mut bridges, 0, Given::ByHand), Some(Doubt::BridgeSilent));
        tell(&mut bridges, 1, Some(7), None);
        assert_eq!(doubt(&mut bridges, 1, Given::ByHand), None);
    }

    #[test]
    fn a_bridge_that_does_not_come_back_after_a_restart_is_missed() {
        let mut before = Bridges::default();
        tell(&mut before, 0, Some(7), None);
        let mut bridges = Bridges::from_kept(before.ties);
        assert_eq!(doubt(&mut bridges, 1, Given::Unasked), Some(Doubt::BridgeSilent));
        tell(&mut bridges, 2, Some(7), None);
        assert_eq!(doubt(&mut bridges, 2, Given::Unasked), None);
    }

    #[test]
    fn a_gap_before_a_lockout_is_remembered_until_the_turbine_has_had_a_word() {
        let next = |bridges: &mut Bridges, id| {
            bridges.vouch(at(3), (Hash([id; 32]), "T042"), Given::Unasked)
        };
        let mut before = Bridges::default();
        tell(&mut before, 0, Some(7), None);
        let mut bridges = Bridges::from_kept(before.ties);
        tell(&mut bridges, 1, Some(8), None);
        assert_eq!(next(&mut bridges, 2), Err(Doubt::PlantSilent));
        bridges.said_by_hand(at(1), LOCKOUT.0, LOCKOUT.1);
        assert!(next(&mut bridges, 3).is_ok());
        tell(&mut bridges, 2, Some(9), Some(LOCKOUT.0));
        assert!(next(&mut bridges, 4).is_ok());
    }

    #[test]
    fn a_word_that_no_plant_confirms_rests_on_every_bridge() {
        for (given, survivor) in [Given::ByHand, Given::Unasked].into_iter().zip(["a", "c"]) {
            let other = |made| Report { bridge: survivor.into(), ..report(made, Some(8), None) };
            let mut bridges = Bridges::default();
            bridges.take(at(0), other(0)).unwrap();
            assert_eq!(doubt(&mut bridges, 0, given), None);
            tell(&mut bridges, 1, Some(7), None);
            assert_eq!(doubt(&mut bridges, 1, given), None);
            bridges.take(at(20), other(20)).unwrap();
            assert_eq!(doubt(&mut bridges, 20, given), Some(Doubt::BridgeSilent));
        }
    }

    #[test]
    fn after_a_lost_disk_every_word_must_be_said_afresh() {
        let mut bridges = isolated_through(7);
        bridges.ties.lose_all();
        assert_eq!(doubt(&mut bridges, 1, Given::ByHand), Some(Doubt::DiskLost));
        bridges.ties.review(&[LOCKOUT.0].into(), [LOCKOUT.0].into_iter());
        assert_eq!(doubt(&mut bridges, 1, Given::ByHand), Some(Doubt::DiskLost));
        assert_eq!(bridges.vouch(at(1), (Hash([2; 32]), "T1"), Given::ByHand), Ok(at(0)));
        bridges.said_by_hand(at(2), LOCKOUT.0, LOCKOUT.1);
        assert_eq!(doubt(&mut bridges, 2, Given::ByHand), None);
    }

    #[test]
    fn a_word_by_hand_counts_before_a_lost_disk_has_caught_up() {
        let mut bridges = Bridges::default();
        bridges.ties.lose_all();
        bridges.said_by_hand(at(1), LOCKOUT.0, LOCKOUT.1);
        assert_eq!(doubt(&mut bridges, 1, Given::ByHand), None);
    }

    #[test]
    fn a_report_that_is_too_large_changes_nothing() {
        let mut bridges = isolated_through(7);
        let large =
            Report { sessions: (0..=SESSIONS_MAX as u32).collect(), ..report(1, None, None) };
        assert_eq!(bridges.take(at(1), large), Err(ReportTooLarge));
        assert_eq!(bridges.sessions(at(1)), [7].into());
    }
}
