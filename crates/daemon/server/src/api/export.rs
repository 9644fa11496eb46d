//! The past updates of every key under a prefix, for a historian that has a gap to fill.
//!
//! It is each author's history in turn. So a page reads one author's records, and its bookmark stays small.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use axum::extract::State;
use axum::http::header;
use axum::response::{AppendHeaders, IntoResponse, Response};
use serde::{Deserialize, Serialize};
use tidewatch_api_types::EXPORT_COLUMNS;
use tidewatch_api_types::record::name;
use tidewatch_fleet::{MemberId, Timestamp, codec};
use tidewatch_observed::Need;
use tidewatch_observed::history::Query as Question;
use tidewatch_observed::state::dictionary::SHARED;
use tokio::time::sleep;
use utoipa::IntoParams;

use super::extract::{Json, Query};
use super::freshness::Staleness;
use super::history::{self, ANSWER_WITHIN, Position, read_on, resume};
use super::trend::Format;
use super::{Api, Gap, History, Problem, Time, observed};

/// As they are packed: some 20,000 readings. Each page folds its segment again from the start, so they are large.
const PAGE_BYTES: usize = 512 << 10;
/// A span that ends now settles within this at a live node, unless decisions are very slow.
const SETTLING_WAIT_MAX: Duration = Duration::from_secs(15);
/// A span that ends this little after this node's time is taken to be over by its client's clock.
const CLIENT_LEAD_MAX: Duration = Duration::from_secs(3);
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// Carries `next` beside a page of CSV.
const NEXT_HEADER: &str = "tidewatch-next";

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Selection {
    /// Without it, every key.
    #[serde(default)]
    #[param(required = false)]
    prefix: String,
    /// Only this member's updates.
    author: Option<String>,
    /// When it was written, by its author's clock, and included. Without it, from the beginning.
    #[param(value_type = Option<String>, format = DateTime)]
    from: Option<Time>,
    /// Likewise, to the end.
    #[param(value_type = Option<String>, format = DateTime)]
    to: Option<Time>,
    /// The `next` of the page before, which the same node gave for the same selection.
    after: Option<String>,
    #[param(inline)]
    format: Option<Format>,
}

#[derive(Default, Serialize, Deserialize)]
struct Progress {
    selection: history::Selection,
    /// Those before it are done.
    author: u16,
    position: Position,
}

/// The past updates of every key under a prefix: one author's after another's, each in the order that it made them.
///
/// If the span ended in the last ten seconds or so, the first page waits until no author can still date an update
/// into it. It is paged, and gaps are filled and listed, as in a key's history. A `next` can be used again, at any
/// later time and after a restart. In CSV, `next` is the header `Tidewatch-Next`, a gap is a row, and only the
/// first page names the columns.
#[utoipa::path(
    get, path = "/v1/observed/export", tag = "observed", params(Selection, Staleness),
    responses((status = OK, content((History = "application/json"), (String = "text/csv")))),
)]
pub async fn export(
    State(api): State<Api>,
    Query(asked): Query<Selection>,
    Query(staleness): Query<Staleness>,
) -> Result<Response, Problem> {
    let from = asked.from.map_or(Timestamp(0), Into::into);
    let to = asked.to.map_or(Timestamp(u64::MAX), Into::into);
    if from > to {
        return Err(Problem::invalid("`from` must not be after `to`"));
    }
    observed::await_freshness(&api, staleness, &asked.prefix).await?;
    let roster = api.node.with(|it, _, _| it.latest_roster().clone()).await?;
    let unknown = |name| Problem::not_found(format!("no member is called {name:?}"));
    let only = asked.author.as_ref().map(|it| roster.by_name(it).ok_or_else(|| unknown(it)));
    let all =
        Question { is_prefix: true, from, to, ..Question::of(&asked.prefix, only.transpose()?) };
    let may_write = |name| all.may_name(SHARED) || all.may_name(&format!("{name}/"));
    let authors = roster.iter().filter(|(id, it)| all.wants(*id) && may_write(&it.name));
    let authors: Vec<MemberId> = authors.map(|it| it.0).collect();
    if authors.is_empty() {
        let detail = "a key starts with its author's name and a slash, or with fleet/";
        return Err(Problem::not_found(format!("no key can start with {:?}: {detail}", all.key)));
    }

    let mut progress: Progress = resume(asked.after.as_deref())?;
    let resumed = asked.after.as_ref().map(|_| progress.selection);
    let selection = history::selection(&api, &all, resumed).await?;
    let incomplete = observed::given_up(&api, &roster, &asked.prefix).await?;
    let mut page = History { incomplete, ..History::default() };
    if asked.after.is_none() {
        let unsettled = await_settling(&api, staleness, &authors, to).await?.into_iter();
        page.gaps.extend(unsettled.map(|(author, since)| Gap {
            author: name(&roster, author),
            from: since.max(from).into(),
            to: to.into(),
            open: false,
        }));
    }
    let now = history::asked_now(&api).await?;
    let since = {
        let mut latest = api.history.export_asked.lock().expect("no holder panics");
        latest.take_if(|it| asked.after.is_none() && it.uptime < now.uptime);
        *latest.get_or_insert(now)
    };
    if asked.after.is_none() && authors.len() > 1 {
        // So that their heads come together, and not each after a round trip of its own.
        api.lacking(Staleness { stale: true }, &asked.prefix, Need::History { to, asked: since })
            .await?;
    }
    let began = Instant::now();
    while let Some(&author) = authors.iter().find(|it| it.0 >= progress.author) {
        (progress.selection, progress.author) = (selection, author.0);
        if !page.updates.is_empty() || began.elapsed() >= ANSWER_WITHIN / 3 {
            page.next = Some(hex::encode(codec::encode(&progress)));
            break;
        }
        let query = Question { author: Some(author), ..all.clone() };
        if !read_on(
            &api,
            (staleness, since),
            (&query, &roster),
            &mut progress.position,
            (&mut page, PAGE_BYTES),
        )
        .await?
        {
            (progress.author, progress.position) = (author.0 + 1, Position::default());
        }
    }
    observed::aside(move || match asked.format {
        Some(Format::Csv) => {
            let columns = if asked.after.is_none() { EXPORT_COLUMNS } else { "" };
            let rows = String::from(columns) + &page.to_csv();
            let warnings = warnings(&page.absent, &page.incomplete, &page.unordered);
            let next = page.next.map(|it| [(NEXT_HEADER, it)]);
            ([(header::CONTENT_TYPE, "text/csv; charset=utf-8")], next, warnings, rows)
                .into_response()
        }
        Some(Format::Json) | None => Json(page).into_response(),
    })
    .await
}

/// Waits until none of the `authors` can date another batch by `to`, so that the next span's export misses nothing.
/// An author with a slow clock dates by the fleet's time, which trails by seconds. Gives the authors that still can,
/// each with the earliest such date. A span that plainly ends in the future is not waited for.
async fn await_settling(
    api: &Api,
    staleness: Staleness,
    authors: &[MemberId],
    to: Timestamp,
) -> Result<Vec<(MemberId, Timestamp)>, Problem> {
    let deadline = Instant::now() + SETTLING_WAIT_MAX;
    loop {
        let settled = history::asked_now(api).await?.settled;
        let now = api.node.with(|it, now, _| it.fleet_time(now)).await?;
        if to < settled || to > now.after(CLIENT_LEAD_MAX) {
            return Ok(Vec::new());
        }
        let view = api.node.telemetry().with(|it, _, _| it.view()).await?;
        let last_writes = BTreeMap::from_iter(view.last_writes());
        let earliest = |author| last_writes.get(author).map_or(settled, |it| settled.max(*it));
        let earliest = authors.iter().map(|author| (*author, earliest(author)));
        let unsettled = Vec::from_iter(earliest.filter(|&(_, date)| date <= to));
        let is_hopeless = to.since(settled) > SETTLING_WAIT_MAX * 2;
        if unsettled.is_empty() || staleness.stale || is_hopeless || Instant::now() >= deadline {
            return Ok(unsettled);
        }
        sleep(LOOK_EVERY).await;
    }
}

/// What JSON says in fields, and CSV has no row for.
pub(super) fn warnings(
    absent: &[String],
    incomplete: &[String],
    unordered: &[String],
) -> AppendHeaders<Vec<(&'static str, String)>> {
    let all = [
        ("tidewatch-absent", absent),
        ("tidewatch-incomplete", incomplete),
        ("tidewatch-unordered", unordered),
    ];
    // Their names could be more than a proxy takes in a header.
    let given = all.into_iter().filter(|it| !it.1.is_empty());
    AppendHeaders(given.map(|(name, members)| (name, members.len().to_string())).collect())
}
