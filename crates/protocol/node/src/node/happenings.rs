//! What the node has seen between two looks at its alarms, so that none is too short to page.
//!
//! Before rules 9, a ledger keeps no incidents, and a node that jumps to a checkpoint skips the entries that show
//! them. So the node keeps the ledger that it jumped from, and has its archive take that through those entries.

use std::collections::VecDeque;
use std::time::Duration;

use tidewatch_fleet::Now;
use tidewatch_ledger::{Decision, Entry, Incident, Ledger, Lockout, Mark, Proposal};

use super::Node;
use super::isolation::early_locks::mark_of;
use crate::Effect;
use crate::archive::{Archive, Key, Skipped, Task};

/// Of each kind. Looks come every second, so only a node that is catching up sees as many between two.
const KEPT_MAX: usize = 8192;

#[derive(Default)]
pub struct Happenings {
    /// Each with the uptime at which the node decided it.
    pub heads: VecDeque<(Mark, Duration)>,
    /// Those that the ledger does not keep.
    pub incidents: Vec<Incident>,
    pub locks: Vec<RiskyLock>,
}

/// A lock that raises an alarm for as long as it is on.
pub struct RiskyLock {
    /// As it was just afterwards.
    pub lockout: Lockout,
    pub person: String,
    pub lacks_report: bool,
    pub is_astray: bool,
}

#[derive(Default)]
pub(super) struct Lookout {
    /// None until someone has asked.
    since_asked: Option<Happenings>,
    incidents: Vec<Incident>,
    /// How many of those there have been.
    count: u64,
    gap: Gap,
}

#[derive(Default)]
enum Gap {
    #[default]
    None,
    Here(Box<Skipped>),
    /// With the position of the last jump.
    WithTheArchive(u64),
}

impl Lookout {
    pub fn load(archive: &Archive) -> Lookout {
        let skipped: Option<Option<Box<Skipped>>> = archive.kept(Key::Skipped);
        Lookout { gap: skipped.flatten().map_or(Gap::None, Gap::Here), ..Lookout::default() }
    }

    /// What the log has shown again at a start was raised before that start.
    pub fn forget_replayed(&mut self) {
        self.incidents.clear();
    }

    fn add(&mut self, incidents: Vec<Incident>) {
        self.count += incidents.len() as u64;
        self.incidents.extend(incidents);
        self.incidents.drain(..self.incidents.len().saturating_sub(KEPT_MAX));
    }
}

impl Node {
    pub fn take_happenings(&mut self) -> Happenings {
        let taken = self.lookout.since_asked.replace(Happenings::default()).unwrap_or_default();
        Happenings { incidents: std::mem::take(&mut self.lookout.incidents), ..taken }
    }

    /// It changes whenever an incident opens or grows.
    pub fn incident_news(&self) -> Mark {
        let marks = self.ledger().incidents().fold(0, |all, it| all ^ it.mark.0);
        Mark(marks.wrapping_add(self.lookout.count))
    }

    /// Whether it has jumped over entries that may show an incident, and has yet to go through them.
    pub fn may_have_skipped_incidents(&self) -> bool {
        !matches!(self.lookout.gap, Gap::None)
    }

    /// The proposals here that may bar a turbine, saved or not.
    pub fn pending_reports(&self) -> impl Iterator<Item = &Proposal> {
        let bars =
            |it: &&Proposal| matches!(it.decision(), Decision::Retraction(_) | Decision::Doubt(_));
        self.rivals().filter(bars)
    }

    /// For a winner that the ledger has just judged.
    pub(super) fn note_happenings(&mut self, now: Now, head: Option<Mark>, entries: &[Entry]) {
        self.lookout.add(self.agreement.ledger.take_unkept_incidents());
        if let Some(Happenings { heads, locks, .. }) = &mut self.lookout.since_asked {
            heads.extend(head.map(|it| (it, now.uptime)));
            heads.drain(..heads.len().saturating_sub(KEPT_MAX));
            locks.extend(entries.iter().filter_map(|it| risky_lock(&self.agreement.ledger, it)));
            locks.truncate(KEPT_MAX);
        }
    }

    /// To be called before a jump to this ledger. A newcomer or a lost disk would have the whole order to go through.
    pub(super) fn note_skipped(&mut self, to: &Ledger, out: &mut Vec<Effect>) {
        let (from, until) = (&self.agreement.ledger, to.position());
        let is_kept = from.incident_era().is_some() || from.register().is_none();
        let has_no_past = from.position() == 0
            || from.roster().get(self.me).is_none()
            || self.is_on_a_suspect_disk();
        match &mut self.lookout.gap {
            Gap::Here(skipped) => skipped.until = until,
            Gap::WithTheArchive(last) => *last = until,
            Gap::None if is_kept || has_no_past || from.position() == until => {}
            Gap::None => {
                let skipped = Box::new(Skipped::new(self.ledger().clone(), until));
                out.push(Effect::Archive(Task::keep(Key::Skipped, &Some(&skipped))));
                self.lookout.gap = Gap::Here(skipped);
            }
        }
    }

    pub(super) fn go_through_skipped(&mut self, now: Now, out: &mut Vec<Effect>) {
        // Catching up comes first on a thin link.
        if self.may_have_skipped_incidents() && self.freshness.is_current(now.uptime) {
            self.lookout.gap = match std::mem::take(&mut self.lookout.gap) {
                Gap::Here(skipped) => {
                    let until = skipped.until;
                    out.push(Effect::Archive(Task::GoThrough(skipped)));
                    Gap::WithTheArchive(until)
                }
                away => away,
            };
        }
    }

    pub(super) fn take_skipped(&mut self, mut skipped: Box<Skipped>, out: &mut Vec<Effect>) {
        self.lookout.add(skipped.take_incidents());
        if let Gap::WithTheArchive(until) = self.lookout.gap {
            skipped.until = until;
        }
        self.lookout.gap = if skipped.is_done() {
            out.push(Effect::Archive(Task::keep(Key::Skipped, &None::<Skipped>)));
            Gap::None
        } else {
            Gap::Here(skipped)
        };
    }
}

fn risky_lock(ledger: &Ledger, entry: &Entry) -> Option<RiskyLock> {
    let request = entry.proposal.request();
    let (Decision::LockOn { .. }, None) = (&request.decision, &entry.refusal) else { return None };
    let lockout = ledger.lockout_on(entry.scope.turbine.as_ref()?)?;
    let person = &lockout.locks.iter().find(|it| it.id == entry.proposal.id())?.person;
    let parts = || ledger.worksite(lockout).lockouts();
    let lacks_report = mark_of(request).is_none()
        && ledger.gives_permits()
        && !parts().any(Lockout::is_barred)
        && parts().any(|it| it.isolation.is_none() && it.proved_dead.is_none());
    let is_astray = lockout.dispatch.is_some() && !ledger.permitted(lockout).contains(person);
    (lacks_report || is_astray).then(|| RiskyLock {
        lockout: lockout.clone(),
        person: person.clone(),
        lacks_report,
        is_astray,
    })
}
