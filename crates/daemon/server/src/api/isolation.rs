//! A platform's report on whether a turbine is isolated, as a plant gives it.

use axum::Extension;
use axum::body::Bytes;
use axum::extract::{Query, State};
use axum::http::{HeaderMap, StatusCode, Uri};
use serde::Deserialize;
use serde_json::Value;
use tidewatch_storage::folder::tokens::{Bearer, Role};
use utoipa::ToSchema;

use super::access::Reporter;
use super::decisions::submit;
use super::extract::{Json, Path};
use super::short_id::ShortId;
use super::{Api, Asked, Problem, Record};

#[derive(Debug, Default, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
#[schema(as = Word)]
pub struct IsolationReport {
    /// False needs nothing else. It is taken in every state of the node, and always stands.
    pub(super) isolated: bool,
    /// For true: the lockout that the plant acted on, so that a late isolation report can't be
    /// taken for the next one's.
    pub(super) lockout: Option<ShortId>,
    /// For true: the lockout's `retraction`, as it was before the plant made sure.
    pub(super) after: Option<u64>,
    pub(super) reason: Option<String>,
    /// For a bridge's true: the `connection` through which it was heard.
    pub(super) connection: Option<u32>,
}

impl IsolationReport {
    /// Whatever is not a sound `true` is `false`: a plant that can't be understood is not believed.
    pub(super) fn read(body: &[u8]) -> IsolationReport {
        let sent: Value = serde_json::from_slice(body).unwrap_or_default();
        let reason = match serde_json::from_slice::<IsolationReport>(body) {
            Ok(report @ IsolationReport { isolated: true, lockout: Some(_), .. }) => return report,
            _ if sent["isolated"] == false => sent["reason"].as_str(),
            _ => Some("what the plant said could not be read"),
        };
        IsolationReport { reason: reason.map(String::from), ..IsolationReport::default() }
    }
}

/// A platform's report on whether a turbine is isolated.
///
/// A telemetry token may say `false`, and `true` with a `connection`. Only an operator's says `true` by hand.
///
/// The node signs it, and it is ordered like any decision. With a register, only the turbine's own
/// platform may. A body that can't be read counts as `false`. A `false` stands whatever its
/// `Idempotency-Key`: a repeat is answered with the first, and said again by its `renewal`.
#[utoipa::path(
    post, path = "/v1/turbines/{id}/isolation", tag = "decisions", request_body = IsolationReport,
    params(("id" = String, Path, description = "The turbine's name."),
        ("turbine" = Option<String>, Query, description = "In place of `id`, for a name that a proxy would spoil in a path."),
        ("Idempotency-Key" = Option<String>, Header)),
    responses(
        (status = ACCEPTED, body = Record, description = "It is signed and flushed."),
        (status = CONFLICT, body = Problem, content_type = "application/problem+json",
            description = "With `superseded`: a `true` does not name the last `false`, or one is pending. \
                With `not_listening`: no bridge reports its `connection`, or it has none and is not an operator's."),
    ),
)]
pub async fn isolation(
    State(api): State<Api>,
    reporter: Result<Reporter, Problem>,
    Extension(Bearer { name, role }): Extension<Bearer>,
    Path(turbine): Path<String>,
    uri: Uri,
    headers: HeaderMap,
    body: Bytes,
) -> Result<(StatusCode, Json<Record>), Problem> {
    let query = Query::<Vec<(String, String)>>::try_from_uri(&uri).map(|it| it.0);
    let named = query.unwrap_or_default().into_iter().find(|(key, _)| key == "turbine");
    let (turbine, report) = (named.map_or(turbine, |it| it.1), IsolationReport::read(&body));
    if report.isolated || role != Role::Person {
        reporter?;
    }
    // A bridge with an operator's token is still a bridge, though its connection be null.
    let is_a_bridges =
        || serde_json::from_slice(&body).is_ok_and(|it: Value| it.get("connection").is_some());
    let source = match report.isolated && (role != Role::Operator || is_a_bridges()) {
        true => Some(bridge_of(&api, turbine.clone(), report.connection).await?),
        false => None,
    };
    submit(&api, Asked::report(turbine, report, source).sent_by(role, &body), &name, &headers).await
}

/// Nothing would miss a plant whose isolation report came through no connection.
async fn bridge_of(api: &Api, turbine: String, connection: Option<u32>) -> Result<String, Problem> {
    let not_listening = |detail| Problem::new(StatusCode::CONFLICT, "not_listening", detail);
    let connection = connection.ok_or_else(|| {
        not_listening(format!(
            "a plant's word on {turbine} must name the `connection` that its bridge reports at \
             /v1/listening. A word by hand takes an operator's token, and has no such field"
        ))
    })?;
    let bridge = api.node.with(move |node, now, _| {
        node.take_plants_report(now, &turbine, connection).ok_or_else(|| {
            not_listening(format!(
                "no bridge hears {turbine} through connection {connection} now, so a later word may \
                 have been missed. Report the connection at /v1/listening, and ask the plant again"
            ))
        })
    });
    bridge.await?
}
