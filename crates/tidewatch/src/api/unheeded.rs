//! A NOT isolated that was saved, and did not count.
//!
//! The order may refuse one days after its speaker was told that it is pending: their key had ended,
//! their turbine had moved, or their node was out. Or it names an id that the ledger no longer knows,
//! and so may have barred any turbine but the right one. Every node raises an alarm for each, until
//! it is said again and counts, or for a shift. Nothing else ends it: no word on another turbine, no
//! setting of the time, and no number of others. It stops no work, since any member can cause one.
//!
//! The archive knows the ids that the ledger has forgotten. So the node that took such a word says
//! it again by its turbine's name, as soon as it can tell that.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidewatch_fleet::{Hash, MemberId, Timestamp};
use tidewatch_ledger::{Act, Decision, Entry, Ledger, Refusal, Request, Retracted, canonical};
use tidewatch_node::archive::{Archive, Bookmark};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

use super::record::name;
use super::{Alarm, AlarmKind, Api, PAGE_RECORDS_MAX, Problem, RECHECK};

const STANDS_FOR: Duration = Duration::from_secs(12 * 3600);
/// Of each member's people, and of its plants. So a liar's crowd out nobody else's.
const MISSES_MAX: usize = 32;
/// Between two pages, so that reading a shift's order after a start leaves the archive to others.
const PAUSE: Duration = Duration::from_millis(10);
/// Alarms must be answered on a disk that hangs too.
const READ_WAIT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Follower {
    latest: watch::Sender<Unheeded>,
    is_awaited: Notify,
}

#[derive(Debug, Clone, Default)]
pub(super) struct Unheeded {
    /// None is lacking up to this position.
    pub position: Option<u64>,
    misses: Vec<Miss>,
}

#[derive(Debug, Clone)]
struct Miss {
    entry: Arc<Entry>,
    /// None while only an id is known.
    turbine: Option<String>,
    ends: Instant,
    /// This node has said it again.
    is_repeated: bool,
    /// It also stands for others that had no room, so only its time ends it.
    has_followers: bool,
}

/// What a later retraction must have barred to end a miss, by its canonical name.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Repeat {
    Turbine(String),
    /// No plant speaks for a person.
    PersonOnTurbine(String),
    /// Or the id by which this member has barred one. The command sends unknown digits as a name too.
    Id(MemberId, Hash),
}

#[derive(Default)]
struct Reader {
    bookmark: Bookmark,
    /// The last position that is known to be older than a shift.
    old: u64,
    /// By author and by whether a person spoke, and then by position.
    misses: BTreeMap<(MemberId, bool), BTreeMap<u64, Miss>>,
    /// The position of the last of each that counted, and when it can be forgotten. Entries come in any order.
    repeats: BTreeMap<Repeat, (u64, Instant)>,
    /// The agreed time before and after each setting, by position.
    settings: BTreeMap<u64, (Timestamp, Timestamp)>,
}

impl Follower {
    pub fn latest(&self) -> Unheeded {
        self.latest.borrow().clone()
    }

    /// It falls short of that position if part of the order is missing, or the archive is stuck.
    pub async fn up_to(&self, position: u64) -> Unheeded {
        let (mut latest, is_there) =
            (self.latest.subscribe(), |it: &Unheeded| it.position >= Some(position));
        if !is_there(&latest.borrow()) {
            self.is_awaited.notify_one();
        }
        drop(timeout(READ_WAIT, latest.wait_for(is_there)).await);
        self.latest()
    }
}

pub(super) async fn follow(api: Api) -> Result<(), Problem> {
    let mut reader = Reader::default();
    loop {
        let here = api.node.with(|node, _, _| (node.me(), node.ledger().agreed_time()));
        let (me, now) = here.await?;
        let turn = api.node.archive(move |archive| {
            let is_done = reader.read(archive, me, now);
            (archive.read_through(&reader.bookmark, reader.old), reader, is_done)
        });
        let (position, is_done);
        (position, reader, is_done) = turn.await?;
        let misses = reader.misses.values().flat_map(BTreeMap::values).cloned().collect();
        api.unheeded.latest.send_replace(Unheeded { position: Some(position), misses });
        let own = reader.misses.range_mut((me, false)..=(me, true));
        for miss in own.flat_map(|(_, it)| it.values_mut()) {
            if let Some(request) = miss.by_name() {
                // If this node may not speak for that turbine, the alarm is all that is left.
                let outcome = api.node.propose(request, None).await.map_err(Problem::from);
                miss.is_repeated = !outcome.is_err_and(|it| it.code == "overloaded");
            }
        }
        sleep(PAUSE).await;
        if is_done {
            _ = timeout(RECHECK, api.unheeded.is_awaited.notified()).await;
        }
    }
}

impl Reader {
    /// Says whether nothing is left to read.
    fn read(&mut self, archive: &mut Archive, me: MemberId, now: Timestamp) -> bool {
        let entries = archive.unread(&mut self.bookmark, PAGE_RECORDS_MAX);
        let is_done = entries.len() < PAGE_RECORDS_MAX;
        self.settings.extend(entries.iter().filter_map(setting));
        // Those just after a setting still have the old time, so only a whole page of old ones ends the search.
        if entries.iter().all(|it| self.end_of(it, now).is_none()) {
            entries.first().inspect(|it| self.bookmark.skip_to(it.position));
        }
        for entry in entries {
            match self.end_of(&entry, now) {
                Some(ends) => self.note(entry, ends),
                None => self.old = self.old.max(entry.position),
            }
        }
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
        self.forget();
        is_done
    }

    /// When a shift will have passed since it was ordered, unless one has.
    fn end_of(&self, entry: &Entry, now: Timestamp) -> Option<Instant> {
        let settings = self.settings.range(entry.position..).map(|it| *it.1);
        let shift = |time: Timestamp, (from, to): (Timestamp, Timestamp)| {
            time.after(to.since(from)).before(from.since(to))
        };
        let left = STANDS_FOR.checked_sub(now.since(settings.fold(entry.agreed_time, shift)))?;
        Some(Instant::now() + left)
    }

    fn note(&mut self, entry: Entry, ends: Instant) {
        let (Entry { scope, refusal, .. }, request) = (&entry, entry.proposal.request());
        if !matches!(request.decision, Decision::Retraction(_)) {
            return;
        }
        let signed_for = request.consent.as_ref().and_then(|it| it.turbine.clone());
        let (author, turbine) = (entry.proposal.author(), scope.turbine.clone().or(signed_for));
        if refusal.is_none() && turbine.is_some() {
            let barred = || scope.turbine.iter().chain(&scope.retracted).map(|it| canonical(it));
            let persons = barred().filter(|_| request.is_by_a_person());
            let by_name = barred().map(Repeat::Turbine).chain(persons.map(Repeat::PersonOnTurbine));
            let by_id = request.decision.cites().map(|id| Repeat::Id(author, id));
            for repeat in by_name.chain(by_id) {
                let last = self.repeats.entry(repeat).or_insert((entry.position, ends));
                *last = (entry.position, ends).max(*last);
            }
        // A signature that was used has had a verdict of its own.
        } else if *refusal != Some(Refusal::SignatureUsed) {
            let own = self.misses.entry((author, request.is_by_a_person())).or_default();
            let (entry, is_repeated, has_followers) = (Arc::new(entry), false, false);
            own.insert(entry.position, Miss { entry, turbine, ends, is_repeated, has_followers });
        }
    }

    fn forget(&mut self) {
        let now = Instant::now();
        self.repeats.retain(|_, (_, ends)| now < *ends);
        for own in self.misses.values_mut() {
            own.retain(|position, miss| {
                let repeat = miss.ended_by().and_then(|it| self.repeats.get(&it));
                let is_heeded = repeat.is_some_and(|(at, _)| at >= position)
                    || miss.has_barred_its_turbine()
                    || miss.as_an_id().is_some_and(|it| self.repeats.contains_key(&it));
                now < miss.ends && (miss.has_followers || !is_heeded)
            });
            *own = condense(std::mem::take(own));
        }
    }
}

/// Keeps the last of each kind. If that is still too many, the latest stands for those left out.
fn condense(all: BTreeMap<u64, Miss>) -> BTreeMap<u64, Miss> {
    let (mut kept, mut has_followers) = (BTreeMap::<_, Miss>::new(), false);
    for (position, mut miss) in all.into_iter().rev() {
        has_followers |= std::mem::take(&mut miss.has_followers);
        if !kept.values().any(|it| it.is_like(&miss)) {
            has_followers |= kept.len() == MISSES_MAX;
            kept.extend((kept.len() < MISSES_MAX).then_some((position, miss)));
        }
    }
    kept.values_mut().rev().take(1).for_each(|it| it.has_followers = has_followers);
    kept
}

fn setting(entry: &Entry) -> Option<(u64, (Timestamp, Timestamp))> {
    let Decision::Motion(approved) = entry.proposal.decision() else { return None };
    let Act::SetTime { to } = approved.motion.act else { return None };
    // `to` is as old as the stewards' draft, and agreed time goes on from what the clocks said when it was proposed.
    let now = to.max(entry.proposal.request().intended(to));
    entry.refusal.is_none().then_some((entry.position, (entry.agreed_time, now)))
}

impl Miss {
    fn id(&self) -> Option<Hash> {
        self.entry.proposal.decision().cites()
    }

    /// An id that nobody knows bars all that its node speaks for, and that may have been enough.
    fn has_barred_its_turbine(&self) -> bool {
        self.turbine.as_ref().is_some_and(|it| self.entry.scope.retracted.contains(it))
    }

    /// If it names no turbine, but could be the start of an id.
    fn as_an_id(&self) -> Option<Repeat> {
        let Some(Refusal::UnknownTurbine { name }) = &self.entry.refusal else { return None };
        Some(Repeat::Id(self.entry.proposal.author(), format!("{name:0<64}").parse().ok()?))
    }

    fn ended_by(&self) -> Option<Repeat> {
        let turbine = canonical(self.turbine.as_ref()?);
        Some(match self.entry.proposal.request().is_by_a_person() {
            true => Repeat::PersonOnTurbine(turbine),
            false => Repeat::Turbine(turbine),
        })
    }

    fn speaker(&self) -> &str {
        let request = self.entry.proposal.request();
        request.signatures().first().map_or(&request.operator, |(name, _)| name)
    }

    fn is_like(&self, other: &Miss) -> bool {
        self.speaker() == other.speaker()
            && self.entry.proposal.decision() == other.entry.proposal.decision()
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
        let (speaker, node) = (self.speaker(), name(ledger.roster(), proposal.author()));
        let more = match self.has_followers {
            true => " That node has more of these than can be listed. Look for them in the record.",
            false => "",
        };
        let outcome = match refusal {
            Some(refusal) => format!("it was refused as {}", refusal.code()),
            None => "no live lockout had its id".into(),
        };
        let detail = format!(
            "{speaker} at {node} said that {turbine} is NOT isolated, but {outcome}, at position \
             {position}. Call them, and say it again by the turbine's name.{more}"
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
