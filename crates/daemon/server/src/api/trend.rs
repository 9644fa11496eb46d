//! A key's history in buckets, for a plot or a spreadsheet.

use std::time::{Duration, Instant};

use axum::extract::State;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use futures_util::{StreamExt, stream};
use serde::Deserialize;
use tidewatch_api_types::{Bucket, Trend};
use tidewatch_fleet::Timestamp;
use tidewatch_host::clock;
use tidewatch_observed::history::{Item, QUESTIONS_MAX};
use tidewatch_observed::trend;
use utoipa::{IntoParams, ToSchema};

use super::extract::{Json, Query};
use super::freshness::Staleness;
use super::history::Filling;
use super::{Api, Problem, Time, export, history, observed};

/// More than a screen has pixels across, and a quarter of a megabyte of JSON.
const BUCKETS_MAX: u64 = 2000;
const BUCKETS: u64 = 200;
const SPAN: Duration = Duration::from_secs(3600);
const LATE_S: u32 = 3600;
/// For all the authors that are asked to fill gaps. What has not come by then stays a gap.
const ASKING_MAX: Duration = Duration::from_secs(5);
/// The items never leave this node, so a page can be large, and a segment is seldom read twice.
const PAGE_BYTES_MAX: usize = 1 << 20;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Buckets {
    key: String,
    /// For a `fleet/` key, only this member's updates.
    author: Option<String>,
    /// Where the first bucket starts. Without it, an hour before `to`.
    #[param(value_type = Option<String>, format = DateTime)]
    from: Option<Time>,
    /// The last bucket is the one that reaches this. Without it, now.
    #[param(value_type = Option<String>, format = DateTime)]
    to: Option<Time>,
    /// The width of a bucket, of which there may be 2,000. Without it, there are about 200.
    bucket_s: Option<u32>,
    /// How long after `to` a reading may have been written, and count by its `source_time`.
    /// Without it, 3,600.
    late_s: Option<u32>,
    #[param(inline)]
    format: Option<Format>,
}

#[derive(Clone, Copy, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub(super) enum Format {
    Json,
    Csv,
}

/// A key's numbers in equal spans of time: their least, mean and greatest.
///
/// A reading counts at its `source_time` if that is earlier than its writing. Booleans count as
/// 0 and 1, and a counter's numbers are its adds.
#[utoipa::path(
    get, path = "/v1/observed/trend", tag = "observed", params(Buckets, Staleness),
    responses((status = OK, content((Trend = "application/json"), (String = "text/csv")))),
)]
pub async fn trend(
    State(api): State<Api>,
    Query(asked): Query<Buckets>,
    Query(staleness): Query<Staleness>,
) -> Result<Response, Problem> {
    let (from, bucket_s, count) = asked.layout()?;
    let width_ms = u64::from(bucket_s) * 1000;
    let late = Duration::from_secs(asked.late_s.unwrap_or(LATE_S).into());
    let written = (from, Timestamp(from.0 + width_ms * count - 1).after(late));
    let (query, roster) =
        history::query(&api, staleness, &asked.key, asked.author.as_deref(), written).await?;
    let began = history::asked_now(&api).await?;
    let (absent, absences) = history::await_disk(&api, (staleness, began), &query).await?;

    let mut found = trend::Trend::new(from, width_ms, count as usize).with_lateness(late);
    absences.into_iter().for_each(|gap| found.take(gap));
    let (me, mut gaps, mut bookmark) = (api.node.with(|it, _, _| it.me()).await?, Vec::new(), None);
    let eras = history::flat_eras(&api, &query).await?;
    loop {
        let (query, roster, eras) = (query.clone(), roster.clone(), eras.clone());
        let page = history::with_files(&api, move |segments| {
            segments.unordered_page(
                (me, (&roster, Some(&eras))),
                &query,
                (bookmark, PAGE_BYTES_MAX),
            )
        });
        let page = page.await?.map_err(|error| Problem::unavailable("disk_failed", error))?;
        for item in page.items {
            match item {
                Item::Gap(gap) => gaps.push(Filling::of(gap)),
                update => found.take(update),
            }
        }
        bookmark = page.next;
        if bookmark.is_none() {
            break;
        }
    }
    let (api, deadline) = (&api, Instant::now() + ASKING_MAX);
    let pages = |mut gap: Filling| async move {
        let items = if gap.is_done() { None } else { Some(gap.step(api, Some(deadline)).await?) };
        Ok::<_, Problem>(items.map(|items| (items, gap)))
    };
    let fillings =
        Vec::from_iter(gaps.into_iter().map(|gap| stream::try_unfold(gap, pages).boxed()));
    let mut filled = stream::iter(fillings).flatten_unordered(QUESTIONS_MAX).boxed();
    while let Some(items) = filled.next().await {
        items?.into_iter().for_each(|item| found.take(item));
    }

    let units = found.units().map(String::from).collect();
    let (incomplete, buckets) = (
        observed::given_up(api, &roster, &asked.key).await?,
        found.buckets().map(bucket).collect(),
    );
    let absent = observed::names(&roster, &absent);
    let warnings = export::warnings(&absent, &incomplete, &[]);
    let trend = Trend { key: asked.key, units, bucket_s, absent, incomplete, buckets };
    Ok(match asked.format {
        Some(Format::Csv) => {
            ([(header::CONTENT_TYPE, "text/csv")], warnings, trend.to_csv()).into_response()
        }
        Some(Format::Json) | None => Json(trend).into_response(),
    })
}

impl Buckets {
    /// The first bucket's start, each one's width in seconds, and how many there are.
    fn layout(&self) -> Result<(Timestamp, u32, u64), Problem> {
        let to = self.to.map_or_else(clock::wall, Into::into);
        let from =
            self.from.map_or(Timestamp(to.0.saturating_sub(SPAN.as_millis() as u64)), Into::into);
        let span_s = to.0.saturating_sub(from.0).div_ceil(1000);
        let bucket_s = self.bucket_s.unwrap_or(span_s.div_ceil(BUCKETS) as u32);
        match span_s.div_ceil(bucket_s.max(1).into()) {
            0 => Err(Problem::invalid("`from` must be before `to`")),
            count if count > BUCKETS_MAX || bucket_s == 0 => {
                let least = span_s.div_ceil(BUCKETS_MAX);
                Err(Problem::invalid(format!("for this span, `bucket_s` must be at least {least}")))
            }
            count => Ok((from, bucket_s, count)),
        }
    }
}

fn bucket((start, found): (Timestamp, trend::Bucket)) -> Bucket {
    let trend::Bucket { summary, bad, uncertain, has_gap } = found;
    Bucket {
        time: start.into(),
        count: summary.map_or(0, |it| it.count),
        min: summary.map(|it| it.min),
        mean: summary.map(|it| it.mean),
        max: summary.map(|it| it.max),
        bad,
        uncertain,
        gap: has_gap,
    }
}
