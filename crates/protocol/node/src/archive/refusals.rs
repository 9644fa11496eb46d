//! Finding the reports of NOT isolated that older rules refused, and that nobody has made good.
//!
//! The search reads the order backwards, so it has met whatever makes an isolation report good
//! before it meets that report.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_fleet::{Hash, MemberId, Timestamp};
use tidewatch_ledger::{Act, Decision, Entry, Refusal, Retracted, canonical};

use super::Archive;

/// Release 0.3.0 raised its alarm for an offshore shift.
pub(crate) const REFUSAL_STANDS_FOR: Duration = Duration::from_secs(12 * 3600);
/// In one turn of the archive, which other readers wait for.
const PAGE_ENTRIES: u64 = 512;

/// It goes back and forth between the node and its archive until it is done.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Search {
    /// The last position that older rules judged.
    moved_at: u64,
    /// The position to read next, or 0 once none is left.
    next: u64,
    oldest: Timestamp,
    /// For each canonical name that a later isolation report has barred, whether a person said that
    /// report.
    made_good: BTreeMap<String, bool>,
    pub(crate) found: Vec<Refused>,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Refused {
    pub id: Hash,
    pub author: MemberId,
    pub operator: String,
    pub is_a_persons: bool,
    /// It may be a name that no register has, or the digits of an unknown id.
    pub turbine: String,
}

impl Search {
    pub(crate) fn new(moved_at: u64, end: u64, now: Timestamp) -> Search {
        let oldest = now.before(REFUSAL_STANDS_FOR);
        Search { moved_at, next: end, oldest, made_good: BTreeMap::new(), found: Vec::new() }
    }

    pub(crate) fn is_done(&self) -> bool {
        self.next == 0
    }

    /// Says whether no later isolation report is as strong. No plant speaks for a person.
    fn make_good(&mut self, turbine: &str, is_a_persons: bool) -> bool {
        let is_stronger = self.made_good.get(&canonical(turbine)) < Some(&is_a_persons);
        self.made_good.extend(is_stronger.then(|| (canonical(turbine), is_a_persons)));
        is_stronger
    }
}

impl Archive {
    /// Reads one page. At a gap it asks the neighbours, and the search stays where it is.
    pub(super) fn go_on_with(&mut self, search: &mut Search) {
        let first = search.next.saturating_sub(PAGE_ENTRIES) + 1;
        while search.next >= first {
            let Some(entry) = self.entry_at(search.next) else {
                self.held.remove(search.next..search.next + 1);
                return self.want(first..search.next + 1);
            };
            // Times on either side of a setting can't be compared, so a whole shift before it is read.
            if matches!(entry.proposal.decision(), Decision::Motion(it) if matches!(it.motion.act, Act::SetTime { .. }))
                && entry.refusal.is_none()
            {
                search.oldest = search.oldest.min(entry.agreed_time.before(REFUSAL_STANDS_FOR));
            }
            if entry.agreed_time < search.oldest {
                search.next = 0;
                return;
            }
            self.examine(&entry, search);
            search.next -= 1;
        }
    }

    fn examine(&self, entry: &Entry, search: &mut Search) {
        let (Entry { scope, refusal, .. }, request) = (entry, entry.proposal.request());
        let Decision::Retraction(retracted) = &request.decision else { return };
        let signed_for = || request.consent.as_ref()?.turbine.clone();
        let given = || match retracted {
            Retracted::Turbine(name) => name.clone(),
            Retracted::Lockout(id) => (self.ids_in(&id.unpadded()).into_iter())
                .find_map(|id| self.entry(&id)?.scope.turbine)
                .unwrap_or_else(|| format!("{:.12}", id.to_string())),
        };
        let turbine = scope.turbine.clone().or_else(signed_for).unwrap_or_else(given);
        let is_a_persons = request.is_by_a_person();
        // Rules 8 raise the alarm for what they refuse.
        if refusal.is_none() && scope.turbine.is_some() || entry.position > search.moved_at {
            for barred in scope.retracted.iter().chain([&turbine]) {
                search.make_good(barred, is_a_persons);
            }
        // A signature that was used has had a verdict of its own.
        } else if *refusal != Some(Refusal::SignatureUsed) {
            let (id, author) = (entry.proposal.id(), entry.proposal.author());
            let operator = request.operator.clone();
            if search.make_good(&turbine, is_a_persons) {
                search.found.push(Refused { id, author, operator, is_a_persons, turbine });
            }
        }
    }
}
