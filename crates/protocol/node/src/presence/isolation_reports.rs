//! The isolation reports in a heartbeat: which this node lists, and what it makes of others'.
//!
//! An isolation report is unknown unless its platform is heard to stand by it. A proving rests on
//! nobody.
//!
//! **Neither counts while a plant says "not isolated", whichever node hears that plant.** The order
//! has only the first of a plant's repeats, and a new retraction would come seconds after the
//! report. So that node *objects* in its heartbeats for as long as the plant goes on, and every
//! reader keeps up with an objector's heartbeats. A liar gains nothing by objecting, since the
//! order grants any member's NOT isolated.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewatch_fleet::{Hash, MemberId, MemberSet, Timestamp};
use tidewatch_ledger::{Ledger, Lockout};

use super::duties::{Duty, Giver, platform_of};
use super::heartbeats::{Said, VESSEL_SPAN};
use super::message::{Doubt, Tag};
use super::{DELAY_MAX, Presence, Warning, World, source_interval};

/// A platform has a few turbines. Past half so many lockouts, the rest are unknown.
pub(super) const REPORTS_MAX: usize = 2048;
/// A heartbeat may list lockouts that have yet to be final here, or other platforms' that it
/// objects to.
pub(super) const REPORTS_AHEAD_MAX: usize = 16;

const RETRACTING: Said = Said::Doubt(Doubt::Retracting);

/// Why a reader does not know that a turbine is still as the order has it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Silence {
    /// The reader is not live, so it can't date a heartbeat.
    NotCurrent,
    /// The reader has only just become live, or the isolation report is only just final. A
    /// heartbeat is on its way.
    Awaited,
    PlatformSilent,
    Doubt(Doubt),
}

/// A platform's isolation report that the order holds.
pub(crate) struct PlatformsReport {
    pub by: MemberId,
    /// The plant gave the isolation report, or is heard to bear out a person's.
    pub is_plant_heard: bool,
}

impl Presence {
    pub(super) fn review_reports(&mut self, world: &World, retracted: &BTreeSet<Hash>) {
        let (now, coverages, mut isolation_reports) =
            (world.now, &mut self.coverages, BTreeMap::new());
        // A member that is out can take nothing back, so it stands by nothing.
        let most = if world.roster.active(world.me).is_some() { REPORTS_MAX / 2 } else { 0 };
        for (lockout, Duty { turbine, isolation_report, .. }) in self.duties.of(world.me).take(most)
        {
            let vouched = match isolation_report {
                _ if retracted.contains(&lockout) || coverages.is_contradicted(now, turbine) => {
                    Err(Doubt::Retracting)
                }
                // The plant has never spoken, so the ledger has not marked the turbine. It may be running.
                Some(Giver::Person)
                    if world
                        .ledger
                        .lockout_on(turbine)
                        .is_some_and(|it| world.ledger.may_need_its_plant(it))
                        && coverages.has_a_quiet_plant(turbine) =>
                {
                    Err(Doubt::PlantSilent)
                }
                Some(_) => coverages.vouch(now, lockout, turbine),
                None => continue,
            };
            let seconds =
                |it: Duration| it.as_millis().div_ceil(1000).try_into().unwrap_or(u8::MAX);
            isolation_reports.insert(lockout.into(), vouched.map(|it| seconds(it.quiet)));
            if *isolation_report == Some(Giver::Person) && vouched.is_ok_and(|it| it.is_plant_heard)
            {
                isolation_reports.insert(Tag::of_plant(lockout), Ok(0));
            }
        }
        let warnings = std::mem::take(&mut self.warnings);
        for (lockout, Duty { turbine, .. }) in self.duties.of(world.me).take(most) {
            let proving = world.ledger.lockout_on(turbine).and_then(|it| it.proved_dead.as_ref());
            let Some(proving) = proving.map(|it| (lockout, it.since)) else { continue };
            // A bridge that dies takes back no warning.
            let kept =
                warnings.get(&proving).filter(|_| !coverages.is_named_by_a_bridge(now, turbine));
            // A lockout has room for two lines, and a plant that is heard needs no warning.
            if let Some(warning) = coverages.warning(now, turbine).or(kept.copied())
                && !isolation_reports.contains_key(&Tag::of_plant(lockout))
            {
                self.warnings.insert(proving, warning);
                isolation_reports.insert(Tag::of_warning(lockout, warning), Ok(0));
            }
        }
        let running = coverages.running(now).filter_map(|it| world.ledger.lockout_on(it));
        let is_anothers = |it: &&Lockout| platform_of(world.ledger, &it.turbine) != Some(world.me);
        let objections = objections(world.ledger, Vec::from_iter(running.filter(is_anothers)));
        isolation_reports
            .extend(objections.into_iter().take(most).map(|it| (it, Err(Doubt::Retracting))));
        let claims = super::old_claims::claims(world.ledger, |it| coverages.has(it));
        isolation_reports
            .extend(claims.into_iter().take(most / 2).map(|it| (it, Err(Doubt::BridgeSilent))));
        self.isolation_reports = isolation_reports.into_iter().collect();
    }

    /// A longer heartbeat is not passed on. Each lockout may have a second line, for its plant.
    pub(super) fn reports_max(&self, author: MemberId) -> usize {
        2 * self.duties.of(author).count() + REPORTS_AHEAD_MAX
    }

    /// What bears on this lockout's isolation report or proving: an objection, or else what its
    /// platform says of its report.
    fn source(&self, world: &World, lockout: &Lockout) -> Option<(MemberId, Said)> {
        last_report_at(lockout)?;
        let tag = lockout.id.into();
        let is_own = |tag| self.said(world, world.me, tag) == RETRACTING;
        let own = self.tags_against(lockout.id).into_iter().any(is_own).then_some(world.me);
        if let Some(objector) = own.or_else(|| self.objectors(world.now, lockout.id).next()) {
            return Some((objector, RETRACTING));
        }
        let Duty { platform, isolation_report, .. } = Duty::of(world.ledger, lockout)?;
        let stands_in_for_its_plant = isolation_report? == Giver::Person
            && world.ledger.needs_its_plant(lockout)
            && self.said(world, platform, Tag::of_plant(lockout.id)) != Said::Stands;
        Some(match self.said(world, platform, tag) {
            Said::Stands if stands_in_for_its_plant => (platform, Said::Doubt(Doubt::PlantSilent)),
            said => (platform, said),
        })
    }

    fn tags_against(&self, lockout: Hash) -> [Tag; 3] {
        let platform = self.duties.lockouts.get(&lockout).map(|it| it.platform);
        [lockout.into(), Tag::of_all(platform), Tag::of_all(None)]
    }

    fn objectors(&self, now: Duration, lockout: Hash) -> impl Iterator<Item = MemberId> {
        self.tags_against(lockout)
            .into_iter()
            .flat_map(move |it| self.heartbeats.objectors(now, it))
    }

    /// What this lockout's platform is heard to have against its proving.
    pub fn warning(&self, world: &World, lockout: &Lockout) -> Option<Warning> {
        let platform = platform_of(world.ledger, &lockout.turbine)?;
        let is_listed = |it: &Warning| {
            self.said(world, platform, Tag::of_warning(lockout.id, *it)) == Said::Stands
        };
        [Warning::FalseMayBeLost, Warning::BadFalse].into_iter().find(is_listed)
    }

    /// Whether the platform still stands by its isolation report is for [`Presence::silence`] to
    /// say.
    pub fn platforms_report(&self, world: &World, lockout: &Lockout) -> Option<PlatformsReport> {
        let Duty { platform, isolation_report, .. } = Duty::of(world.ledger, lockout)?;
        let is_plant_heard = isolation_report? == Giver::Plant
            || self.said(world, platform, Tag::of_plant(lockout.id)) == Said::Stands;
        Some(PlatformsReport { by: platform, is_plant_heard })
    }

    /// Gives the members whose heartbeats are overdue.
    pub(super) fn note_silences(&mut self, world: &World) -> MemberSet {
        let (now, overdue) = (world.now, source_interval(world) + DELAY_MAX);
        let (mut silent, mut seen, mut wanted) =
            (BTreeMap::new(), BTreeMap::new(), MemberSet::new());
        let is_overdue =
            |it: &MemberId| self.heartbeats.came_at(*it).is_none_or(|at| now >= at + overdue);
        for lockout @ &Lockout { id, .. } in world.ledger.lockouts() {
            if let Some((member, said)) = self.source(world, lockout) {
                if said != Said::Stands {
                    silent.insert(id, self.silent_since(id).unwrap_or(now));
                }
                if [Said::NotYet, RETRACTING].contains(&said) || is_overdue(&member) {
                    wanted.insert(member);
                }
            }
            // Nothing tells a platform that has nothing to say from one whose heartbeats find no
            // relay.
            let proved = lockout.proved_dead.as_ref().and(self.duties.lockouts.get(&id));
            wanted.extend(proved.map(|it| it.platform).filter(is_overdue));
            // An objection must still be held when an isolation report or a proving comes.
            wanted.extend(self.objectors(now, id).filter(is_overdue));
            let at = self.report_seen_at(lockout).unwrap_or(now);
            seen.extend(last_report_at(lockout).map(|agreed| (id, (agreed, at))));
        }
        (self.silent_since, self.reports_seen) = (silent, seen);
        wanted
    }

    fn report_seen_at(&self, lockout: &Lockout) -> Option<Duration> {
        let &(agreed, seen_at) = self.reports_seen.get(&lockout.id)?;
        (last_report_at(lockout) == Some(agreed)).then_some(seen_at)
    }

    /// Whether a member objects to this lockout's proving.
    pub fn is_contradicted(&self, world: &World, lockout: &Lockout) -> bool {
        self.source(world, lockout).is_some_and(|it| it.1 == RETRACTING)
    }

    /// The member that objects to this lockout's isolation report, or its platform if that is not
    /// heard to stand by the report.
    pub fn silence(&self, world: &World, lockout: &Lockout) -> Option<(MemberId, Silence)> {
        let (platform, said) = self.source(world, lockout).filter(|it| it.1 != Said::Stands)?;
        let is_new = |since: Option<Duration>, span| since.is_none_or(|at| world.now < at + span);
        let is_silence_new = is_new(self.silent_since(lockout.id), DELAY_MAX * 2);
        // Its platform stands by an isolation report only once that is final there.
        let seen_at = self.report_seen_at(lockout);
        let is_report_new = last_report_at(lockout).is_some()
            && is_new(seen_at, if platform == world.me { Duration::ZERO } else { DELAY_MAX });
        let silence = match said {
            Said::Doubt(_) if world.is_live && is_report_new => Silence::Awaited,
            Said::Doubt(doubt) => Silence::Doubt(doubt),
            _ if !world.is_live => Silence::NotCurrent,
            _ if is_silence_new
                || is_new(self.live_since, source_interval(world) + VESSEL_SPAN) =>
            {
                Silence::Awaited
            }
            _ => Silence::PlatformSilent,
        };
        Some((platform, silence))
    }

    pub fn silent_since(&self, lockout: Hash) -> Option<Duration> {
        self.silent_since.get(&lockout).copied()
    }

    fn said(&self, world: &World, member: MemberId, tag: Tag) -> Said {
        if member != world.me {
            return self.heartbeats.said(world.now, member, tag);
        }
        match self.isolation_reports.binary_search_by_key(&tag, |it| it.0) {
            Ok(at) if let Err(doubt) = self.isolation_reports[at].1 => Said::Doubt(doubt),
            // What it heard before a pause is no longer so.
            _ if world.now > self.looked_at + DELAY_MAX => Said::Nothing,
            Ok(_) => Said::Stands,
            Err(_) => Said::NotYet,
        }
    }
}

/// Covers each of these lockouts in no more lines than a heartbeat may have. Release 0.4.0 knows only those
/// that name a lockout, so the lines that are left over name those that could be called safe.
fn objections(ledger: &Ledger, mut running: Vec<&Lockout>) -> Vec<Tag> {
    let mut tags = Vec::new();
    if running.len() > REPORTS_AHEAD_MAX {
        let platforms =
            BTreeSet::from_iter(running.iter().map(|it| platform_of(ledger, &it.turbine)));
        tags.extend(platforms.into_iter().map(Tag::of_all));
        if tags.len() > REPORTS_AHEAD_MAX / 2 {
            tags = vec![Tag::of_all(None)];
        }
    }
    running.sort_by_key(|it| last_report_at(it).is_none());
    tags.into_iter().chain(running.iter().map(|it| it.id.into())).take(REPORTS_AHEAD_MAX).collect()
}

/// When its platform's isolation report or its proving was agreed, whichever was later.
fn last_report_at(lockout: &Lockout) -> Option<Timestamp> {
    let isolation_report = lockout.isolation.as_ref().filter(|it| it.isolated).map(|it| it.said);
    isolation_report.max(lockout.proved_dead.as_ref().map(|it| it.since))
}
