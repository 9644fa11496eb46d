//! A key's past updates: from this node's disk, from their author where that has a gap, from the
//! copies that the author left here where it has one too, and from whoever has carried an absent author's.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use axum::extract::State;
use rustix::time::{ClockId, clock_gettime};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidewatch_api_types::record::name;
use tidewatch_fleet::{Hash, MemberId, MemberSet, Roster, Timestamp, codec};
use tidewatch_observed::history::{
    self, Bookmark, Eras, Item, PAGE_BYTES_MAX, Page, Plan, QUESTIONS_MAX,
};
use tidewatch_observed::state::dictionary::{is_well_formed, may_write};
use tidewatch_observed::{Asked, Enquiry, Update};
use tidewatch_storage::disk::{Retention, Room, Segments};
use tokio::sync::broadcast::error::RecvError;
use tokio::sync::{Mutex, Notify, Semaphore, watch};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout_at};
use tracing::warn;
use utoipa::IntoParams;

use super::carriers::Search;
use super::extract::{Json, Query};
use super::freshness::Staleness;
use super::outages::outages_at_the_end;
use super::{Api, Gap, History, LastWrite, PastUpdate, Problem, Time, observed};

const LOOK_EVERY: Duration = Duration::from_millis(50);
const MEASURE_DISK_EVERY: Duration = Duration::from_secs(1);
/// So that ordinary writes to a full disk are refused, and do not wait.
const ALLOWANCE_MIN: u64 = 1 << 20;
/// With less free, no index is written: it might take the last of the disk from a log.
const INDEX_NEEDS_BYTES: u64 = 64 << 20;
/// Pages of the disk's or of an author's that one answer may take.
pub(super) const STEPS_MAX: usize = 6;
/// An answer ends once it has taken this long.
pub(super) const ANSWER_WITHIN: Duration = Duration::from_secs(3);
/// After the time for asking authors, how long their copies are read for. They may be a liar's.
const COPIES_MAX: Duration = Duration::from_secs(5);
/// Between answers to other nodes, so that their questions can't keep a core busy. It goes by processor time: a node
/// that is starved would otherwise rest for longer than the next question lasts.
const REST_SHARE: u32 = 4;
/// For another member's reckoning of the fleet's time to trail this node's.
const SETTLING_SLACK: Duration = Duration::from_secs(2);

/// Names this start. Between two, the disk may have been lost or put back.
static START: LazyLock<u64> = LazyLock::new(rand::random);

/// What the readers of history and its expiry have in common.
#[derive(Default)]
pub struct Shared {
    asking: Asking,
    /// When the latest export began. The pages of an earlier export can go by that too, since it only asks for more.
    pub(super) export_asked: std::sync::Mutex<Option<Asked>>,
    /// A segment may have closed.
    to_index: Notify,
    /// Readers wait here, so that expiry waits for one of them at most.
    queue: Arc<Mutex<()>>,
    files: Arc<Mutex<()>>,
    is_closed: AtomicBool,
    is_expiry_due: AtomicBool,
    /// The processor time that work on the files has taken.
    worked_us: AtomicU64,
    /// Bytes of updates that may come before the disk is measured again.
    allowance: AtomicU64,
    /// What that was at the last measurement, if there has been one.
    whole_allowance: AtomicU64,
    /// The disk's free space and size, as last measured.
    disk_bytes: watch::Sender<Option<(u64, u64)>>,
}

/// Turns at asking other nodes. One question more than the replica keeps open would fail, and leave a gap.
struct Asking(Semaphore);

impl Default for Asking {
    fn default() -> Asking {
        Asking(Semaphore::new(QUESTIONS_MAX))
    }
}

impl Shared {
    /// At the next measurement of the disk.
    pub fn expire_soon(&self) {
        self.is_expiry_due.store(true, Ordering::Relaxed);
        self.to_index.notify_one();
    }

    /// More updates would take the room that is kept for decisions.
    fn is_closed(&self) -> bool {
        self.is_closed.load(Ordering::Relaxed)
    }

    /// Whether there is room for these updates. A flood waits here, so that it can't fill the disk
    /// between two measurements.
    pub async fn admit(&self, bytes: usize) -> bool {
        let spend = |left: u64| (left > 0).then(|| left.saturating_sub(bytes as u64));
        loop {
            let whole = self.whole_allowance.load(Ordering::Acquire);
            if self.is_closed() || (1..bytes as u64).contains(&whole) {
                return false;
            }
            if whole > 0
                && self.allowance.fetch_update(Ordering::AcqRel, Ordering::Acquire, spend).is_ok()
            {
                return true;
            }
            sleep(LOOK_EVERY).await;
        }
    }

    pub fn disk_bytes(&self) -> Option<(u64, u64)> {
        *self.disk_bytes.borrow()
    }

    /// A quarter of what is free, since an update is in the log and may be in a snapshot too.
    fn allow(&self, room: &Room) {
        self.disk_bytes.send_replace(room.bytes().ok());
        let free = self.disk_bytes().map_or(u64::MAX, |(free, _)| free);
        let whole = (free / 4).max(ALLOWANCE_MIN);
        self.whole_allowance.store(whole, Ordering::Release);
        self.allowance.store(whole, Ordering::Release);
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Span {
    key: String,
    /// For a `fleet/` key, only this member's updates.
    author: Option<String>,
    /// By the author's clock, and included. Without it, from the beginning.
    #[param(value_type = Option<String>, format = DateTime)]
    from: Option<Time>,
    /// Likewise, to the end.
    #[param(value_type = Option<String>, format = DateTime)]
    to: Option<Time>,
    /// The `next` of the page before, which the same node gave for the same query.
    after: Option<String>,
}

/// How far a client has read: on our disk, and within the gap that comes before that.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Position {
    /// The start that gave the last page.
    start: Option<u64>,
    plan: Option<Plan>,
    here: Option<Bookmark>,
    gap: Filling,
}

impl Position {
    /// The next page of the gap, or else of the disk. Any gaps in it are final.
    pub async fn step(
        &mut self,
        api: &Api,
        (query, eras): (&history::Query, Option<&Eras>),
        (bytes_max, until): (usize, Option<Instant>),
    ) -> Result<Vec<Item>, Problem> {
        if !self.gap.is_done() {
            return self.gap.step(api, until).await;
        }
        let Page { mut items, next } =
            read(api, (query.clone(), eras.cloned()), self.here.take(), bytes_max).await?;
        self.here = next;
        if let Some(Item::Gap(gap)) = items.pop_if(|item| matches!(item, Item::Gap(_))) {
            self.gap = Filling::of(gap);
        }
        Ok(items)
    }

    pub fn is_done(&self) -> bool {
        self.here.is_none() && self.gap.is_done()
    }
}

/// What is left to ask about a gap, and how far each has been read.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Filling {
    of_author: Option<(history::Query, Option<Bookmark>)>,
    /// A part that the author did not supply, which comes before the rest.
    of_copies: Option<(history::Query, Option<Bookmark>)>,
    /// The author gave no answer. Then a part that the copies lack is asked of carriers, before the rest.
    is_absent: bool,
    of_carriers: Option<Search>,
}

impl Filling {
    pub fn of(gap: history::Query) -> Filling {
        Filling { of_author: Some((gap, None)), ..Filling::default() }
    }

    pub fn is_done(&self) -> bool {
        self.of_author.is_none() && self.of_copies.is_none() && self.of_carriers.is_none()
    }

    /// The next page of it. Any gaps in that are final. The author is waited for `until` then.
    pub async fn step(&mut self, api: &Api, until: Option<Instant>) -> Result<Vec<Item>, Problem> {
        if let Some(search) = self.of_carriers.take() {
            let items;
            (items, self.of_carriers) = search.step(api, until).await?;
            return Ok(items);
        }
        if let Some((gap, bookmark)) = self.of_copies.take() {
            if gap.through.is_none()
                || until.is_some_and(|until| Instant::now() >= until + COPIES_MAX)
            {
                return Ok(vec![Item::Gap(gap)]);
            }
            let mut page = read_copies(api, gap.clone(), bookmark).await?;
            let is_sought = |it: &mut Item| self.is_absent && matches!(it, Item::Gap(_));
            if let Some(Item::Gap(part)) = page.items.pop_if(is_sought) {
                self.of_carriers = Some(Search::of(part));
            }
            self.of_copies = page.next.map(|next| (gap, Some(next)));
            return Ok(page.items);
        }
        let Some((gap, bookmark)) = self.of_author.take() else { return Ok(Vec::new()) };
        if gap.through.is_none() {
            return Ok(vec![Item::Gap(gap)]);
        }
        let Some(Page { mut items, next }) =
            ask_author(api, gap.clone(), bookmark.clone(), until).await?
        else {
            // If the author has given a part, the copies would give that again.
            return Ok(match bookmark {
                Some(_) => vec![Item::Gap(gap)],
                None => {
                    (self.of_copies, self.is_absent) = (Some((gap, None)), true);
                    Vec::new()
                }
            });
        };
        let is_gap = |item: &mut Item| matches!(item, Item::Gap(it) if (&it.key, it.is_prefix) == (&gap.key, gap.is_prefix) && it.is_bounded());
        if let Some(Item::Gap(part)) = items.pop_if(is_gap) {
            self.of_copies = Some((part, None));
        }
        self.of_author = next.map(|next| (gap, Some(next)));
        Ok(items)
    }
}

/// A key's past updates, each author's in the order that it made them.
///
/// What this node lacks is fetched from its author. What can't be had is listed in `gaps`, and so
/// is the time since the last known write of an author that is out of reach. A page may be empty and
/// still have a `next`.
#[utoipa::path(
    get, path = "/v1/observed/history", tag = "observed", params(Span, Staleness),
    responses((status = OK, body = History)),
)]
pub async fn history(
    State(api): State<Api>,
    Query(span): Query<Span>,
    Query(staleness): Query<Staleness>,
) -> Result<Json<History>, Problem> {
    let from = span.from.map_or(Timestamp(0), Into::into);
    let times = (from, span.to.map_or(Timestamp(u64::MAX), Into::into));
    let (query, roster) = query(&api, staleness, &span.key, span.author.as_deref(), times).await?;
    let (earlier, mut position) = resume(span.after.as_deref())?;
    let selection = selection(&api, &query, span.after.and(Some(earlier))).await?;
    let mut answer = History {
        incomplete: observed::given_up(&api, &roster, &span.key).await?,
        ..History::default()
    };
    let has_more = read_on(
        &api,
        (staleness, asked_now(&api).await?),
        (&query, &roster),
        &mut position,
        (&mut answer, STEPS_MAX * PAGE_BYTES_MAX),
    )
    .await?;
    let next = has_more.then(|| hex::encode(codec::encode(&(selection, position))));
    Ok(Json(History { next, ..answer }))
}

/// A digest of what was asked, and of whom. A `next` bears it, since it means nothing to another query or node.
pub(super) type Selection = Option<[u8; 8]>;

pub(super) async fn selection(
    api: &Api,
    query: &history::Query,
    resumed: Option<Selection>,
) -> Result<Selection, Problem> {
    let me = api.node.with(|it, _, _| it.me()).await?;
    let selection = Hash::of("export", &(me, query)).0.first_chunk().copied();
    let detail = "`after` is from another node, prefix, key, author or span of time";
    resumed.is_none_or(|it| it == selection).then_some(selection).ok_or(Problem::invalid(detail))
}

pub(super) fn resume<T: Default + Serialize + DeserializeOwned>(
    after: Option<&str>,
) -> Result<T, Problem> {
    let Some(next) = after else { return Ok(T::default()) };
    (hex::decode(next).ok().and_then(|bytes| codec::decode(&bytes).ok()))
        .ok_or_else(|| Problem::invalid("`after` must be the `next` of an earlier page"))
}

/// Adds the next of a `query`'s updates to an `answer`, and says whether there may be more.
pub(super) async fn read_on(
    api: &Api,
    (staleness, asked): (Staleness, Asked),
    (query, roster): (&history::Query, &Roster),
    position: &mut Position,
    (answer, bytes_max): (&mut History, usize),
) -> Result<bool, Problem> {
    let is_first = position.start.is_none();
    if position.start.replace(*START) != Some(*START) {
        if position.here.as_ref().is_some_and(|it| !it.is_whole()) {
            return Err(Problem::invalid("this node has restarted: begin again without `after`"));
        }
        let (absent, absences) = await_disk(api, (staleness, asked), query).await?;
        answer.absent.extend(observed::names(roster, &absent));
        absences.into_iter().for_each(|gap| add_item(answer, gap, &query.key, roster));
    }
    let view = api.node.telemetry().with(|replica, _, _| replica.view()).await?;
    let (eras, changed) = Eras::of(&view, query, &mut position.plan);
    answer.unordered.extend(observed::names(roster, &eras.unordered));
    let last_writes = view.last_writes().filter(|it| is_first && query.wants(it.0));
    answer.last_writes.extend(
        last_writes
            .map(|(author, time)| LastWrite { author: name(roster, author), time: time.into() }),
    );
    changed.into_iter().for_each(|gap| add_item(answer, Item::Gap(gap), &query.key, roster));
    let (absent, began, mut bytes) = (answer.gaps.len(), Instant::now(), 0);
    for _ in 0..STEPS_MAX {
        let mut items = position.step(api, (query, Some(&eras)), (bytes_max, None)).await?;
        bytes += codec::encoded_len(&items);
        for item in &mut items {
            if let Item::Gap(gap) = item {
                gap.from = gap.from.max(query.from);
            }
        }
        items.into_iter().for_each(|item| add_item(answer, item, &query.key, roster));
        if position.is_done() {
            return Ok(false);
        }
        // An author that gave no answer may have kept the client waiting already.
        if answer.gaps.len() > absent || bytes >= bytes_max || began.elapsed() >= ANSWER_WITHIN {
            break;
        }
    }
    Ok(true)
}

/// What a client's question means, and the roster that it was read by.
pub(super) async fn query(
    api: &Api,
    staleness: Staleness,
    key: &str,
    author: Option<&str>,
    (from, to): (Timestamp, Timestamp),
) -> Result<(history::Query, Arc<Roster>), Problem> {
    observed::await_freshness(api, staleness, key).await?;
    let roster = api.node.with(|node, _, _| node.latest_roster().clone()).await?;
    let owner = key.split_once('/').map_or("", |(owner, _)| owner);
    let unknown = |name| Problem::not_found(format!("no member is called {name:?}"));
    let author = author.or((owner != "fleet").then_some(owner));
    let author =
        author.map(|name| roster.by_name(name).ok_or_else(|| unknown(name))).transpose()?;
    Ok((history::Query { from, to, ..history::Query::of(key, author) }, roster))
}

fn add_item(answer: &mut History, item: Item, key: &str, roster: &Roster) {
    match item {
        Item::Update { author, rest, time, action, is_inherited } => {
            answer.updates.push(PastUpdate {
                update: Update { key: format!("{key}{rest}"), action }.into(),
                author: name(roster, author),
                time: time.into(),
                inherited: is_inherited,
            })
        }
        Item::Gap(gap) => answer.gaps.push(Gap {
            author: gap.author.map(|author| name(roster, author)).unwrap_or_default(),
            from: gap.from.into(),
            to: gap.to.into(),
            open: gap.to == Timestamp(u64::MAX),
        }),
    }
}

pub(super) async fn asked_now(api: &Api) -> Result<Asked, Problem> {
    let asked = api.node.with(|it, now, _| Asked {
        uptime: now.uptime,
        settled: it.true_time_reached(now).before(SETTLING_SLACK),
    });
    Ok(asked.await?)
}

/// Returns once the disk has all that `query` may want, but for authors that have not proved that. Gives those, and their gaps.
pub(super) async fn await_disk(
    api: &Api,
    (staleness, asked): (Staleness, Asked),
    wanted: &history::Query,
) -> Result<(MemberSet, Vec<Item>), Problem> {
    let began = Instant::now();
    loop {
        let departures = api.node.archive(|it| it.departures()).await?;
        let query = wanted.clone();
        let look = api.node.telemetry().with(move |replica, now, _| {
            replica.coverage(now.uptime, (&query, asked), &departures)
        });
        let coverage = look.await?;
        // A stale read waits too, as it does for the authors that fill its gaps. It would otherwise always end in one.
        if began.elapsed() >= coverage.wait {
            let unflushed = await_flush(api, staleness, wanted).await?;
            let read = move || (coverage.gaps(), coverage.sequels(), coverage.absent);
            let (mut gaps, sequels, absent) = observed::aside(read).await?;
            gaps.extend(outages_at_the_end(api, wanted, sequels).await?);
            return Ok((absent, gaps.into_iter().chain(unflushed).map(Item::Gap).collect()));
        }
        sleep(LOOK_EVERY).await;
    }
}

/// History is read from the disk, which is up to a second behind what has come.
/// A `stale` read does not wait for one that has failed or hangs. All that it asks for is then a gap.
async fn await_flush(
    api: &Api,
    staleness: Staleness,
    query: &history::Query,
) -> Result<Option<history::Query>, Problem> {
    let look = || {
        api.node.telemetry().with(|it, now, _| {
            (it.progress(), it.disk_failure().cloned(), it.is_disk_stuck(now.uptime))
        })
    };
    let (began, ..) = look().await?;
    loop {
        match look().await? {
            (now, ..) if now.flushes >= began.flushes + began.flushes_owed => return Ok(None),
            (.., true) if staleness.stale => return Ok(Some(query.clone())),
            (_, Some(failure), _) => return Err(Problem::unavailable("disk_failed", failure)),
            (_, None, _) => sleep(LOOK_EVERY / 10).await,
        }
    }
}

/// They say only which batches are repeats.
pub(super) async fn flat_eras(api: &Api, query: &history::Query) -> Result<Eras, Problem> {
    let (view, query) = (api.node.telemetry().with(|it, _, _| it.view()).await?, query.clone());
    observed::aside(move || Eras::flat(&view, &query)).await
}

async fn read(
    api: &Api,
    (query, eras): (history::Query, Option<Eras>),
    bookmark: Option<Bookmark>,
    bytes_max: usize,
) -> Result<Page, Problem> {
    let (me, roster) =
        api.node.with(|node, _, _| (node.me(), node.latest_roster().clone())).await?;
    let page = with_files(api, move |segments| {
        segments.page((me, (&roster, eras.as_ref())), &query, bookmark, bytes_max)
    });
    page.await?.map_err(|error| Problem::unavailable("disk_failed", error))
}

async fn read_copies(
    api: &Api,
    gap: history::Query,
    bookmark: Option<Bookmark>,
) -> Result<Page, Problem> {
    let roster = api.node.with(|node, _, _| node.latest_roster().clone()).await?;
    let Some(author) = gap.author else {
        return Ok(Page { items: vec![Item::Gap(gap)], next: None });
    };
    let eras = flat_eras(api, &gap).await?;
    let read = move |segments: Segments| {
        segments.page_of_copies(
            (author, &name(&roster, author)),
            (&gap, &eras),
            (bookmark, PAGE_BYTES_MAX),
        )
    };
    with_files(api, read).await
}

/// A segment is read into memory whole, so one piece of `work` at a time.
pub(super) async fn with_files<T: Send + 'static>(
    api: &Api,
    work: impl FnOnce(Segments) -> T + Send + 'static,
) -> Result<T, Problem> {
    let turn = api.history.queue.clone().lock_owned().await;
    let (files, segments) = (api.history.files.clone().lock_owned().await, segments(api));
    let history = api.history.clone();
    // The locks go with the work, which carries on if the client hangs up.
    let done = spawn_blocking(move || {
        let worked =
            || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
        let (_held, before) = ((turn, files), worked());
        let done = work(segments);
        history
            .worked_us
            .fetch_add(worked().saturating_sub(before).as_micros() as u64, Ordering::Relaxed);
        done
    });
    done.await.map_err(|error| Problem::unavailable("stopping", error))
}

/// None if it does not answer.
async fn ask_author(
    api: &Api,
    gap: history::Query,
    bookmark: Option<Bookmark>,
    until: Option<Instant>,
) -> Result<Option<Page>, Problem> {
    let Some(author) = gap.author else { return Ok(None) };
    let Enquiry::Answered(mut page) = ask(api, (author, gap.clone()), bookmark, until).await?
    else {
        return Ok(None);
    };
    // An author is believed about itself and its own keys alone.
    let name = api.node.with(move |node, _, _| name(node.latest_roster(), author)).await?;
    let is_its_key =
        |key: String| gap.names(&key) && is_well_formed(&key) && may_write(&name, &key);
    page.items.retain(|item| match item {
        _ if item.author() != Some(author) => false,
        Item::Update { rest, .. } => is_its_key(format!("{}{rest}", gap.key)),
        Item::Gap(_) => true,
    });
    Ok(Some(page))
}

pub(super) async fn ask(
    api: &Api,
    question: (MemberId, history::Query),
    bookmark: Option<Bookmark>,
    until: Option<Instant>,
) -> Result<Enquiry, Problem> {
    let (telemetry, is_late) =
        (api.node.telemetry(), || until.is_some_and(|it| Instant::now() >= it));
    let turn = api.history.asking.0.acquire();
    let _turn = match until {
        Some(until) => timeout_at(until.into(), turn).await.ok(),
        None => Some(turn.await),
    };
    if is_late() {
        return Ok(Enquiry::Failed);
    }
    let id = telemetry
        .with(move |it, now, out| it.ask_author(now.uptime, question, bookmark, out))
        .await?;
    loop {
        sleep(LOOK_EVERY).await;
        match telemetry.with(move |replica, _, _| replica.enquiry(id)).await? {
            Enquiry::Waiting if !is_late() => {}
            outcome => return Ok(outcome),
        }
    }
}

/// Answers the fleet's questions about this node's own history, and about what it has carried.
pub async fn answer_questions(api: Api) -> Result<(), Problem> {
    let mut questions = api.node.telemetry().questions();
    loop {
        let question = match questions.recv().await {
            Ok(question) => question,
            Err(RecvError::Lagged(_)) => continue,
            Err(RecvError::Closed) => return Ok(()),
        };
        let worked = || Duration::from_micros(api.history.worked_us.load(Ordering::Relaxed));
        let before = worked();
        let (query, telemetry) = (question.query.clone(), api.node.telemetry());
        if question.is_for_a_carrier() {
            let records = with_files(&api, move |it| it.carried(&query)).await?;
            telemetry.with(move |replica, _, _| replica.hand_over(&question, records)).await?;
        } else {
            let query = history::Query { author: Some(question.author), ..query };
            let own = (query.clone(), flat_eras(&api, &query).await.ok());
            let Ok(page) = read(&api, own, question.bookmark.clone(), PAGE_BYTES_MAX).await else {
                continue;
            };
            telemetry.with(move |replica, _, _| replica.answer(&question, &page)).await?;
        }
        sleep((worked() - before) * REST_SHARE).await;
    }
}

/// Indexes the closed segments, the newest first, and then each as it closes.
pub async fn keep_indexes(api: Api) -> Result<(), Problem> {
    let mut done = BTreeSet::new();
    loop {
        let names = with_files(&api, |it| it.to_index()).await?;
        for &name in names.iter().rev().filter(|&it| !done.contains(it)) {
            let room = api.folder.room();
            let took = with_files(&api, move |segments| {
                let began = Instant::now();
                // Without it a query is only slower.
                let has_room = room.bytes().is_ok_and(|(free, _)| free > INDEX_NEEDS_BYTES);
                let _ = has_room.then(|| segments.index(name));
                began.elapsed()
            });
            sleep(took.await? * REST_SHARE).await;
        }
        done = names.into_iter().collect();
        api.history.to_index.notified().await;
    }
}

/// Applies the retention limits and keeps room on the disk, for as long as the node runs.
pub async fn expire(api: Api, retention: Retention) -> Result<(), Problem> {
    let room = api.folder.room();
    // Even asking after a disk can hang, and this thread takes retractions.
    let measure = || {
        let (room, history) = (room.clone(), api.history.clone());
        spawn_blocking(move || history.allow(&room))
    };
    let _ = measure().await;
    loop {
        let (is_due, disk) =
            (api.history.is_expiry_due.swap(false, Ordering::Relaxed), room.clone());
        let is_short = spawn_blocking(move || disk.is_short()).await.unwrap_or_default();
        if is_due || is_short || api.history.is_closed() {
            let (me, segments) = (api.node.with(|node, _, _| node.me()).await?, segments(&api));
            let (room, history) = (room.clone(), api.history.clone());
            let expiry = spawn_blocking(move || {
                let _files = history.files.blocking_lock();
                let shared_before = segments.shared_before().unwrap_or(Timestamp(0));
                let expired = segments.expire(me, retention, shared_before);
                let made = room.make(me);
                history.is_closed.store(room.is_closed_to_telemetry(), Ordering::Relaxed);
                expired.and(made)
            });
            if let Ok(Err(error)) = expiry.await
                && is_due
            {
                warn!("old history was not removed: {error}");
            }
        }
        let _ = measure().await;
        crate::chores::next_turn(MEASURE_DISK_EVERY).await;
    }
}

pub(super) fn segments(api: &Api) -> Segments {
    Segments::at(&api.folder.data())
}
