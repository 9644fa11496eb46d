//! A platform's word on whether a turbine is isolated, as a plant gives it.

use axum::Extension;
use axum::body::Bytes;
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use serde::Deserialize;
use serde_json::Value;
use utoipa::ToSchema;

use super::access::Reporter;
use super::decisions::submit;
use super::extract::{Json, Path};
use super::short_id::ShortId;
use super::{Api, Asked, HEARD_BY, Problem, Record};
use crate::folder::tokens::Bearer;
use crate::runtime::WriteError;

#[derive(Debug, Default, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Word {
    /// False needs nothing else. It is taken in every state of the node, and always stands.
    pub(super) isolated: bool,
    /// For true: the lockout that the plant acted on, so that a late word can't be taken for the
    /// next one's.
    pub(super) lockout: Option<ShortId>,
    /// For true: the lockout's `retraction`, as it was before the plant made sure.
    pub(super) after: Option<u64>,
    pub(super) reason: Option<String>,
    /// For a bridge's true: the `connection` through which it was heard.
    pub(super) connection: Option<u32>,
}

impl Word {
    /// Whatever is not a sound `true` is `false`: a plant that can't be understood is not believed.
    pub(super) fn read(body: &[u8]) -> Word {
        let sent: Value = serde_json::from_slice(body).unwrap_or_default();
        let reason = match serde_json::from_slice::<Word>(body) {
            Ok(word @ Word { isolated: true, lockout: Some(_), .. }) => return word,
            _ if sent["isolated"] == false => sent["reason"].as_str(),
            _ => Some("what the plant said could not be read"),
        };
        Word { reason: reason.map(String::from), ..Word::default() }
    }
}

/// A platform's word on whether a turbine is isolated. A telemetry token may give it.
///
/// The node signs it, and it is ordered like any decision. With a register, only the turbine's own
/// platform may. A body that can't be read counts as `false`. A `false` stands whatever its
/// `Idempotency-Key`: a repeat is answered with the first, and said again by its `renewal`.
#[utoipa::path(
    post, path = "/v1/turbines/{id}/isolation", tag = "decisions", request_body = Word,
    params(("id" = String, Path, description = "The turbine's name."), ("Idempotency-Key" = Option<String>, Header)),
    responses(
        (status = ACCEPTED, body = Record, description = "It is signed and flushed."),
        (status = CONFLICT, body = Problem, content_type = "application/problem+json",
            description = "With `superseded`: a `true` does not name the last `false`, or one is pending. \
                With `not_listening`: its bridge has had a gap since it heard that."),
    ),
)]
pub async fn isolation(
    State(api): State<Api>,
    _: Reporter,
    Extension(Bearer { name, .. }): Extension<Bearer>,
    Path(turbine): Path<String>,
    headers: HeaderMap,
    body: Bytes,
) -> Result<(StatusCode, Json<Record>), Problem> {
    let word = Word::read(&body);
    let bridge = word.reason.as_ref().and_then(|it| it.strip_prefix(HEARD_BY)).map(String::from);
    let (bridge, connection) = (bridge.filter(|_| word.isolated), word.connection);
    let asked = Asked::word(turbine.clone(), word, None);
    let Some(bridge) = bridge else { return submit(&api, asked, &name, &headers).await };
    // A gap takes back only the words that came before it, and this one may have been long on its way.
    if !api.listeners.heeds(&bridge, &turbine, connection) {
        let detail = format!("the bridge {bridge} may have missed a later word on {turbine}");
        return Err(Problem::new(StatusCode::CONFLICT, "not_listening", detail));
    }
    // The gap may also come while it is proposed. A task outlasts a bridge that hangs up.
    let proposing = tokio::spawn(async move {
        let answer = submit(&api, asked, &name, &headers).await;
        if !api.listeners.heeds(&bridge, &turbine, connection) {
            api.listeners.doubt(&turbine);
        }
        answer
    });
    proposing.await.unwrap_or_else(|_| Err(WriteError::Stopped.into()))
}
