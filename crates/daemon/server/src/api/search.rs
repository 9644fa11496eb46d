//! The order for an audit: by turbine, crew, person, group, work order and time, and as CSV.
//!
//! There is no index. Unless the stewards have set the time, it never goes back, so `from` is found by
//! halving. The rest is read a page at a time, between the node's own steps.

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode, Version, header};
use axum::response::{IntoResponse, Response};
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tidewatch_api_types::text;
use tidewatch_ledger::{Person, Register, is_same_name};
use tidewatch_storage::folder::as_typed;
use tidewatch_storage::folder::tokens::Bearer;
use utoipa::IntoParams;

use super::access::authenticate;
use super::extract::Query;
use super::freshness::{Staleness, Tense};
use super::limits::Limits;
use super::order::whole_page;
use super::traces::{Traced, trace};
use super::{Api, OrderPage, Outcome, PAGE_RECORDS_MAX, Problem, Record, Subject, Time, csv};

/// How much of the order one answer reads, about an hour of it, unless it has yet to meet a name
/// that the register lacks.
const PAGES_READ_MAX: usize = 64;

/// Of a file that is made before it is sent: some 50,000 rows, and a quarter of the API's memory.
const WHOLE_BYTES_MAX: usize = 16 << 20;

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, IntoParams, clap::Args)]
#[into_params(parameter_in = Query)]
pub struct Filter {
    /// Only the decisions about this turbine.
    #[arg(long)]
    pub turbine: Option<String>,
    /// Only the decisions about this crew: its dispatches, what happened on a turbine while the crew
    /// was there, the end of each lock that went on meanwhile, and its members' locks.
    #[arg(long)]
    pub crew: Option<String>,
    /// Only the decisions that this person, or a token of this name, asked for or is named in. The
    /// person's full name in the register will also do.
    #[arg(long)]
    pub person: Option<String>,
    /// Only this group's lockouts, and its stops and resumptions of work.
    #[arg(long)]
    pub group: Option<String>,
    /// Only the decisions that were given this work order. Upper and lower case are the same.
    #[arg(long)]
    pub reference: Option<String>,
    /// Only the decisions that were agreed at or after this time (RFC 3339).
    #[arg(long, value_name = "TIME")]
    pub from: Option<Time>,
    /// Only the decisions that were agreed before this time.
    #[arg(long, value_name = "TIME")]
    pub to: Option<Time>,
}

impl Filter {
    /// `namesakes` are those whose full name it was given, and `members` those who are now of its crew.
    fn admits(
        &self,
        Traced { record, crews }: &Traced,
        namesakes: &[String],
        members: &[String],
    ) -> bool {
        fn has<'a>(wanted: &Option<String>, mut names: impl Iterator<Item = &'a String>) -> bool {
            wanted.as_ref().is_none_or(|wanted| names.any(|name| is_same_name(name, wanted)))
        }
        let Subject { turbine, crew, relieved, aboard, people, rows, retracted, .. } =
            &record.subject;
        let rows = rows.clone().unwrap_or_default();
        let token = record.signed_by.is_empty().then_some(&record.operator);
        let people = people.iter().chain(&record.signed_by).chain(&rows.people).chain(token);
        let Subject { person, remove, own_crews, .. } = &record.subject;
        let owner = person.iter().filter(|_| matches!(&*record.kind, "lock_on" | "lock_off"));
        let is_a_members_lock = match own_crews {
            Some(crews) => has(&self.crew, crews.iter()),
            None => owner.chain(remove).any(|it| members.contains(it)),
        };
        let Subject { group, turbines, .. } = &record.subject;
        let is_its_reference = |wanted: &String| {
            record.reference.as_ref().is_some_and(|it| it.eq_ignore_ascii_case(wanted))
        };
        has(&self.turbine, turbine.iter().chain(turbines).chain(&rows.turbines).chain(retracted))
            && has(&self.group, group.iter())
            && self.reference.as_ref().is_none_or(is_its_reference)
            && (has(
                &self.crew,
                crew.iter().chain(relieved).chain(aboard).chain(&rows.crews).chain(crews),
            ) || is_a_members_lock)
            && (has(&self.person, people.clone())
                || namesakes.iter().any(|name| people.clone().any(|it| is_same_name(it, name))))
            && record.agreed_time >= self.from
            && !self.is_past(record)
    }

    fn is_past(&self, record: &Record) -> bool {
        self.to.is_some() && record.agreed_time >= self.to
    }

    /// Each name that the register lacks, as a filter of its own, with the refusal that it gets if
    /// no decision names it either. The order also has removed rows, and tokens' names.
    fn unlisted(&self, register: &Register, namesakes: &[String]) -> Vec<(Filter, Problem)> {
        fn lacking<'a>(
            given: &Option<String>,
            mut rows: impl Iterator<Item = &'a String>,
        ) -> Option<String> {
            given.clone().filter(|given| !rows.any(|row| is_same_name(row, given)))
        }
        let refusal = |what: &str, name: &str, advice: &str| {
            let detail = format!(
                "the register has no {what} {name:?}, and no decision that was searched names one. {advice}"
            );
            let code = format!("unknown_{what}");
            Problem::unprocessable(&code, detail)
        };
        let mut all = Vec::new();
        if let Some(name) = lacking(&self.turbine, register.turbines().map(|it| &it.name)) {
            let refusal = refusal("turbine", &name, "Check its spelling");
            all.push((Filter { turbine: Some(name), ..Filter::default() }, refusal));
        }
        if let Some(name) = lacking(&self.crew, register.crews().map(|it| &it.name)) {
            let refusal = refusal("crew", &name, "Check its spelling");
            all.push((Filter { crew: Some(name), ..Filter::default() }, refusal));
        }
        if let Some(name) = lacking(&self.group, register.turbines().flat_map(|it| &it.groups)) {
            let refusal = refusal("group", &name, "Check its spelling");
            all.push((Filter { group: Some(name), ..Filter::default() }, refusal));
        }
        let person = lacking(&self.person, register.people().map(|it| &it.name));
        if let Some(name) = person.filter(|_| namesakes.is_empty()) {
            let advice = "Give their short name, or their whole name as the register has it now";
            let refusal = refusal("person", &name, advice);
            all.push((Filter { person: Some(name), ..Filter::default() }, refusal));
        }
        all
    }

    /// A search that can find nothing by its very terms is refused, since an empty answer would
    /// say that nothing happened.
    pub(super) async fn page(
        &self,
        api: &Api,
        after: u64,
        staleness: Staleness,
    ) -> Result<OrderPage, Problem> {
        if self.to.is_some() && self.from > self.to {
            return Err(Problem::invalid("the span that was given begins after it ends"));
        }
        let is_first_page = after == 0;
        let known = api
            .node
            .with(|node, _, _| (node.ledger().register().cloned(), node.ledger().times_set() == 0));
        let (register, is_by_time) = known.await?;
        let after = if is_by_time { self.skip(api, after, staleness).await? } else { after };
        let typed = |name: &str| as_typed(name).to_lowercase();
        let given = self.person.as_deref().map(typed);
        let is_meant = |it: &&Person| given == Some(typed(&it.full_name));
        let people = || register.iter().flat_map(|it| it.people());
        let namesakes: Vec<_> = people().filter(is_meant).map(|it| it.name.clone()).collect();
        let is_of_it = |it: &&Person| {
            it.crew
                .as_ref()
                .zip(self.crew.as_ref())
                .is_some_and(|(own, given)| is_same_name(own, given))
        };
        let members: Vec<_> = people().filter(is_of_it).map(|it| it.name.clone()).collect();
        let mut unlisted = register.as_ref().map_or(Vec::new(), |it| self.unlisted(it, &namesakes));
        let mut found = OrderPage { entries: Vec::new(), next: Some(after) };
        for pages_read in 0.. {
            let has_room = pages_read < PAGES_READ_MAX && found.entries.len() < PAGE_RECORDS_MAX;
            let Some(after) =
                found.next.filter(|_| has_room || is_first_page && !unlisted.is_empty())
            else {
                break;
            };
            let OrderPage { entries, next } = whole_page(api, after, staleness).await?;
            found.next = next.filter(|_| !is_by_time || !entries.iter().any(|it| self.is_past(it)));
            let mut entries = Vec::from_iter(entries.into_iter().map(Traced::from));
            if self.turbine.is_some() || self.crew.is_some() {
                entries = trace(api, entries, self.crew.is_some()).await?;
            }
            unlisted.retain(|(name, _)| !entries.iter().any(|it| name.admits(it, &[], &members)));
            entries.retain(|it| self.admits(it, &namesakes, &members));
            found.entries.extend(entries.into_iter().map(|it| it.record));
        }
        for (name, refusal) in unlisted.into_iter().rev() {
            if is_first_page {
                return Err(refusal);
            }
            // A decision before `after` may name it, so the last page searches from the start.
            if found.next.is_none() {
                Box::pin(name.page(api, 0, staleness)).await?;
            }
        }
        Ok(found)
    }

    /// The last position, from `after` on, that was agreed before `from`.
    async fn skip(&self, api: &Api, after: u64, staleness: Staleness) -> Result<u64, Problem> {
        let Some(from) = self.from else { return Ok(after) };
        let position = api.admit(Tense::Past, staleness).await?;
        api.node
            .archive(move |archive| {
                let (mut low, mut high) = (after, position);
                while low < high {
                    let middle = low.midpoint(high);
                    match archive.page(middle, 1)?.iter().all(|it| from > it.agreed_time.into()) {
                        true => low = middle + 1,
                        false => high = middle,
                    }
                }
                Ok(low)
            })
            .await?
    }
}

/// The order, or the part of it that a filter picks, as one CSV file.
///
/// If history turns out to be missing, or the token is revoked, the connection is broken off. So a
/// file that ends is whole. In HTTP/1.0, which nginx speaks unless told, only a length can show that. So
/// there the file is made first, and one of over 16 MB is 413 `too_large`.
#[utoipa::path(
    get, path = "/v1/order.csv", tag = "order", params(Filter, Staleness),
    responses((status = OK, body = String, content_type = "text/csv")),
)]
pub async fn order_csv(
    State(api): State<Api>,
    Query(filter): Query<Filter>,
    Query(staleness): Query<Staleness>,
    Extension(bearer): Extension<Bearer>,
    version: Version,
    headers: HeaderMap,
) -> Result<Response, Problem> {
    let rows = |page: &OrderPage| page.entries.iter().map(csv_row).collect::<String>();
    let first = filter.page(&api, 0, staleness).await?;
    let limits = api.limits.clone();
    let rest = stream::try_unfold(first.next, move |next| {
        let (api, filter, headers) = (api.clone(), filter.clone(), headers.clone());
        async move {
            let Some(after) = next else { return Ok::<_, Problem>(None) };
            let page = filter.page(&api, after, staleness).await?;
            authenticate(&api.tokens, &headers).await?;
            Ok(Some((rows(&page), page.next)))
        }
    });
    let parts = stream::iter([Ok(csv_header() + &rows(&first))]).chain(rest);
    let body = match version {
        Version::HTTP_10 => whole(parts, &limits, &bearer).await?.into(),
        _ => Body::from_stream(parts),
    };
    Ok(([(header::CONTENT_TYPE, "text/csv; charset=utf-8")], body).into_response())
}

async fn whole(
    parts: impl Stream<Item = Result<String, Problem>>,
    limits: &Limits,
    bearer: &Bearer,
) -> Result<String, Problem> {
    let (mut parts, mut file, mut claims) = (std::pin::pin!(parts), String::new(), Vec::new());
    while let Some(part) = parts.try_next().await? {
        if file.len() + part.len() > WHOLE_BYTES_MAX {
            let detail = "this is too much to send whole in HTTP/1.0. Ask for less, with `from` and \
                          `to`, or have the proxy speak 1.1: `proxy_http_version 1.1` in nginx";
            return Err(Problem::new(StatusCode::PAYLOAD_TOO_LARGE, "too_large", detail));
        }
        claims.push(limits.claim(&bearer.name, part.len())?);
        file += &part;
    }
    Ok(file)
}

pub fn csv_header() -> String {
    "position,agreed_time,status,code,kind,turbine,crew,people,signed_by,operator,author,reason,made,id,decision,group,reference\n".into()
}

pub fn csv_row(record: &Record) -> String {
    let Subject { turbine, turbines, group, crew, people, .. } = &record.subject;
    let text = |text: &Option<String>| text.clone().unwrap_or_default();
    let status = match record.status {
        Outcome::Pending => "pending",
        Outcome::Final => "final",
        Outcome::Refused => "refused",
    };
    let cells = [
        text(&record.position.map(|position| position.to_string())),
        text(&record.agreed_time.map(|time| time.to_string())),
        status.into(),
        text(&record.code),
        record.kind.clone(),
        if turbines.is_empty() { text(turbine) } else { turbines.join("; ") },
        text(crew),
        people.join("; "),
        record.signed_by.join("; "),
        record.operator.clone(),
        record.author.clone(),
        text(&record.reason),
        record.made.to_string(),
        record.id.to_string(),
        match &record.subject.changes[..] {
            [] => text::decision(record).replace(", ", "; "),
            changes => changes.join(" "),
        },
        text(group),
        text(&record.reference),
    ];
    csv::row(cells.map(|it| csv::inert(&it)))
}
