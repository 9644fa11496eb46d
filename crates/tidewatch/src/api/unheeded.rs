//! A NOT isolated that was saved, and did not count.
//!
//! The order may refuse one days after its speaker was told that it is pending: their key had ended,
//! their turbine had moved, or their node was out. Or it names an id that the ledger no longer knows,
//! and so may have barred any turbine but the right one. Every node raises an alarm for each, until
//! it is said again and counts, or for a shift. That stops no work, since any member can cause one.
//!
//! The archive knows the ids that the ledger has forgotten. So the node that took such a word says
//! it again by its turbine's name, as soon as it can tell that.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidewatch_fleet::{Hash, MemberId, Timestamp};
use tidewatch_ledger::{Decision, Entry, Ledger, Refusal, Request, Retracted, canonical};
use tidewatch_node::archive::{Archive, Bookmark};
use tokio::time::sleep;

use super::record::name;
use super::{Alarm, AlarmKind, Api, PAGE_RECORDS_MAX, Problem, RECHECK};

const STANDS_FOR: Duration = Duration::from_secs(12 * 3600);
/// Of each member's, the latest. So a liar's push out nobody else's.
const MISSES_MAX: usize = 16;
/// Between two pages, so that reading a shift's order after a start leaves the archive to others.
const PAUSE: Duration = Duration::from_millis(10);

#[derive(Debug, Clone, Default)]
pub(super) struct Unheeded {
    /// The order that was here at the start has been looked through.
    pub is_read: bool,
    misses: Vec<Miss>,
}

#[derive(Debug, Clone)]
struct Miss {
    entry: Arc<Entry>,
    /// None while only an id is known.
    turbine: Option<String>,
    /// This node has said it again.
    is_repeated: bool,
}

/// What a later retraction may have in common with a miss.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Repeat {
    /// By its canonical name.
    Turbine(String),
    /// No plant speaks for a person.
    PersonOnTurbine(String),
    /// A token at a node, which has now found the right name.
    Speaker(MemberId, String),
}

#[derive(Default)]
struct Reader {
    bookmark: Bookmark,
    /// By author and position.
    misses: BTreeMap<MemberId, BTreeMap<u64, Miss>>,
    /// The position and time of the last of each that counted. Entries come in any order.
    repeats: BTreeMap<Repeat, (u64, Timestamp)>,
}

pub(super) async fn follow(api: Api) -> Result<(), Problem> {
    let (mut reader, mut is_read) = (Reader::default(), false);
    loop {
        let here = api.node.with(|node, _, _| (node.me(), node.ledger().agreed_time()));
        let (me, now) = here.await?;
        let turn = api.node.archive(move |archive| {
            let is_done = reader.read(archive, me, now.before(STANDS_FOR));
            (reader, is_done)
        });
        let is_done;
        (reader, is_done) = turn.await?;
        is_read |= is_done;
        let misses = reader.misses.values().flat_map(BTreeMap::values).cloned().collect();
        api.unheeded.send_replace(Unheeded { is_read, misses });
        for miss in reader.misses.get_mut(&me).into_iter().flat_map(BTreeMap::values_mut) {
            if let Some(request) = miss.by_name() {
                // If this node may not speak for that turbine, the alarm is all that is left.
                let outcome = api.node.propose(request, None).await.map_err(Problem::from);
                miss.is_repeated = !outcome.is_err_and(|it| it.code == "overloaded");
            }
        }
        sleep(if is_done { RECHECK } else { PAUSE }).await;
    }
}

impl Reader {
    /// Says whether nothing is left to read.
    fn read(&mut self, archive: &mut Archive, me: MemberId, since: Timestamp) -> bool {
        let entries = archive.unread(&mut self.bookmark, since, PAGE_RECORDS_MAX);
        let is_done = entries.len() < PAGE_RECORDS_MAX;
        entries.into_iter().for_each(|it| self.note(it));
        for miss in self.misses.values_mut().flat_map(BTreeMap::values_mut) {
            if let Some(id) = miss.id().filter(|_| miss.turbine.is_none()) {
                if miss.entry.proposal.author() == me {
                    // This asks the fleet for it, if part of the order is missing here.
                    let _ = archive.find(&id);
                }
                let mut named = archive.ids_in(&id.unpadded()).into_iter();
                miss.turbine = named.find_map(|id| archive.entry(&id)?.scope.turbine);
            }
        }
        self.forget(since);
        is_done
    }

    fn note(&mut self, entry: Entry) {
        let (Entry { scope, refusal, .. }, request) = (&entry, entry.proposal.request());
        if !matches!(request.decision, Decision::Retraction(_)) {
            return;
        }
        let signed_for = request.consent.as_ref().and_then(|it| it.turbine.clone());
        let (author, turbine) = (entry.proposal.author(), scope.turbine.clone().or(signed_for));
        if refusal.is_none() && turbine.is_some() {
            let barred = || scope.turbine.iter().chain(&scope.retracted).map(|it| canonical(it));
            let persons = barred().map(Repeat::PersonOnTurbine);
            let persons = persons.chain([Repeat::Speaker(author, request.operator.clone())]);
            let persons = persons.filter(|_| request.is_by_a_person());
            for repeat in barred().map(Repeat::Turbine).chain(persons) {
                let last = self.repeats.entry(repeat).or_default();
                *last = (entry.position, entry.agreed_time).max(*last);
            }
        // A signature that was used has had a verdict of its own.
        } else if *refusal != Some(Refusal::SignatureUsed) {
            let own = self.misses.entry(author).or_default();
            own.insert(entry.position, Miss { entry: entry.into(), turbine, is_repeated: false });
        }
    }

    fn forget(&mut self, since: Timestamp) {
        self.repeats.retain(|_, (_, time)| *time >= since);
        for own in self.misses.values_mut() {
            own.retain(|position, miss| {
                let repeat = self.repeats.get(&miss.ended_by());
                miss.entry.agreed_time >= since
                    && repeat.is_none_or(|(at, _)| at < position)
                    && !miss.has_barred_its_turbine()
            });
            while own.len() > MISSES_MAX {
                own.pop_first();
            }
        }
    }
}

impl Miss {
    fn id(&self) -> Option<Hash> {
        self.entry.proposal.decision().cites()
    }

    /// An id that nobody knows bars all that its node speaks for, and that may have been enough.
    fn has_barred_its_turbine(&self) -> bool {
        self.turbine.as_ref().is_some_and(|it| self.entry.scope.retracted.contains(it))
    }

    fn ended_by(&self) -> Repeat {
        let (author, request) = (self.entry.proposal.author(), self.entry.proposal.request());
        let is_unknown = matches!(self.entry.refusal, Some(Refusal::UnknownTurbine { .. }));
        match self.turbine.as_deref().filter(|_| !is_unknown).map(canonical) {
            Some(turbine) if request.is_by_a_person() => Repeat::PersonOnTurbine(turbine),
            Some(turbine) => Repeat::Turbine(turbine),
            None => Repeat::Speaker(author, request.operator.clone()),
        }
    }

    /// The same word, if it was given by an id whose turbine is known by now.
    fn by_name(&self) -> Option<Request> {
        let first = self.entry.proposal.request();
        let turbine = self.id().and(self.turbine.clone()).filter(|_| !self.is_repeated)?;
        let request = Request {
            reason: Some(format!("repeat of {}", self.entry.proposal.id())),
            ..Request::by(&first.operator, Decision::Retraction(Retracted::Turbine(turbine)))
        };
        Some(if first.is_by_a_person() { request.by_hand() } else { request })
    }

    fn alarm(&self, ledger: &Ledger) -> Alarm {
        let Entry { proposal, position, refusal, agreed_time, .. } = &*self.entry;
        let id = || self.id().map(|id| format!("the turbine of {:.12}", id.to_string()));
        let turbine = self.turbine.clone().or_else(id).unwrap_or_default();
        let (request, node) = (proposal.request(), name(ledger.roster(), proposal.author()));
        let speaker = request.signatures().first().map_or(&request.operator, |(name, _)| name);
        let outcome = match refusal {
            Some(refusal) => format!("it was refused as {}", refusal.code()),
            None => "no live lockout had its id".into(),
        };
        let detail = format!(
            "{speaker} at {node} said that {turbine} is NOT isolated, but {outcome}, at position \
             {position}. Call them, and say it again by the turbine's name."
        );
        let lockout = self.turbine.as_ref().and_then(|it| ledger.lockout_on(it));
        Alarm {
            kind: AlarmKind::Unheeded,
            turbine,
            lockout: lockout.map(|it| it.id),
            crew: lockout.and_then(|it| it.aboard().crew),
            people: lockout.map_or(Vec::new(), |it| it.aboard().people),
            vessel: None,
            since: Some((*agreed_time).into()),
            detail,
        }
    }
}

impl Unheeded {
    pub fn alarms(&self, ledger: &Ledger) -> impl Iterator<Item = Alarm> {
        self.misses.iter().map(|it| it.alarm(ledger))
    }
}
