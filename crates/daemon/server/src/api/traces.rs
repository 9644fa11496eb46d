//! The turbine and crews that an entry concerns, beyond those that its own record names.
//!
//! A record names what was live when it was judged. But an entry also belongs with the grant that it cites,
//! or would have cited were it not withdrawn, and with each lock that it ends. Those are read from the order,
//! so no later change of the register moves them.

use tidewatch_fleet::Hash;
use tidewatch_ledger::{Act, Decision, Entry};
use tidewatch_node::archive::{Archive, Missing};

use super::{Api, PAGE_RECORDS_MAX, Problem, Record};

pub struct Traced {
    pub record: Record,
    /// Those whom the grants that it concerns had sent, or found aboard.
    pub crews: Vec<String>,
}

impl From<Record> for Traced {
    fn from(record: Record) -> Traced {
        Traced { record, crews: Vec::new() }
    }
}

/// Gives a turbine to each record that lacks one. Unless it is `for_crews`, it looks at no other.
pub async fn trace(
    api: &Api,
    mut page: Vec<Traced>,
    for_crews: bool,
) -> Result<Vec<Traced>, Problem> {
    let cited = api.node.archive(move |archive| {
        let mut searches = Vec::new();
        for (index, it) in page.iter_mut().enumerate() {
            let may_outlast_its_crew =
                matches!(&*it.record.kind, "lock_off" | "override" | "withdraw")
                    || it.record.subject.grant.is_some();
            if it.record.subject.turbine.is_none() || for_crews && may_outlast_its_crew {
                searches.extend(it.follow(archive)?.map(|search| (index, search)));
            }
        }
        Ok::<_, Missing>((page, searches))
    });
    let (mut page, searches) = cited.await??;
    for (index, mut search) in searches {
        while !search.is_over() {
            search = api.node.archive(move |archive| search.step(archive)).await??;
        }
        page[index].crews.extend(search.crews);
    }
    Ok(page)
}

impl Traced {
    fn follow(&mut self, archive: &mut Archive) -> Result<Option<LockSearch>, Missing> {
        let Record { subject, position, .. } = &mut self.record;
        let before = position.unwrap_or(1) - 1;
        let named = subject.lockout.or(subject.dispatch).or(subject.lock).or(subject.grant);
        let Some(named) = named.or(subject.decision) else { return Ok(None) };
        let entry = archive.page(before, 1)?.pop().ok_or(Missing)?;
        let cited = match entry.proposal.decision() {
            Decision::Withdraw(it) => it.open().and_then(|it| it.decision().cites()),
            _ => None,
        };
        let grant = archive.find(&cited.unwrap_or(named))?.filter(|it| it.position <= before);
        let Some(grant) = grant else { return Ok(None) };
        subject.turbine = subject.turbine.take().or(grant.scope.turbine.clone());
        self.crews.extend(crew_of(&grant));
        let people = match (entry.proposal.decision(), grant.proposal.decision()) {
            _ if entry.refusal.is_some() => return Ok(None),
            (Decision::Override(it), _) => it.remove.clone(),
            (Decision::Motion(it), cited)
                if matches!(it.motion.act, Act::Override { .. })
                    && (matches!(cited, Decision::Lockout { .. })
                        || grant.proposal.request().locks_out_and_dispatches().is_some()) =>
            {
                entry.scope.people
            }
            _ => return Ok(None),
        };
        let unread = grant.position..before;
        Ok(Some(LockSearch { lockout: named, people, unread, crews: Vec::new() }))
    }
}

fn crew_of(grant: &Entry) -> Option<String> {
    match grant.proposal.decision() {
        Decision::LockOn { .. } => grant.scope.crew.clone(),
        decision => decision.crew().cloned(),
    }
}

/// An override names people, and not their locks. So it reads back to the last of each, a page at a time,
/// and no further than their lockout.
struct LockSearch {
    lockout: Hash,
    /// Those whose lock is still to be found.
    people: Vec<String>,
    /// The positions after the first of these, up to and with the second.
    unread: std::ops::Range<u64>,
    crews: Vec<String>,
}

impl LockSearch {
    fn is_over(&self) -> bool {
        self.people.is_empty() || self.unread.is_empty()
    }

    fn step(mut self, archive: &mut Archive) -> Result<LockSearch, Missing> {
        let count = (self.unread.end - self.unread.start).min(PAGE_RECORDS_MAX as u64);
        self.unread.end -= count;
        let mut page = Vec::new();
        while let read = page.len() as u64
            && read < count
        {
            let more = archive.page(self.unread.end + read, (count - read) as usize)?;
            page.extend(Some(more).filter(|it| !it.is_empty()).ok_or(Missing)?);
        }
        for entry in page.iter().rev().filter(|it| it.refusal.is_none()) {
            if let Decision::LockOn { lockout, person } = entry.proposal.decision()
                && *lockout == self.lockout
                && let Some(found) = self.people.iter().position(|it| it == person)
            {
                self.people.swap_remove(found);
                self.crews.extend(crew_of(entry));
            }
        }
        Ok(self)
    }
}
