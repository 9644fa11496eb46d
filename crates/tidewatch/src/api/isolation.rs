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
use super::{Api, Asked, HEARTBEAT, Problem, Record};
use crate::folder::tokens::Bearer;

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
                With `not_listening`: no bridge reports its `connection`."),
    ),
)]
pub async fn isolation(
    State(api): State<Api>,
    _: Reporter,
    Extension(Bearer { name, role }): Extension<Bearer>,
    Path(turbine): Path<String>,
    headers: HeaderMap,
    body: Bytes,
) -> Result<(StatusCode, Json<Record>), Problem> {
    let word = Word::read(&body);
    let source = match (word.isolated, word.lockout.clone(), word.connection) {
        (true, Some(lockout), Some(connection)) => {
            Some(bridge_of(&api, (lockout, turbine.clone()), connection).await?)
        }
        _ => None,
    };
    submit(&api, Asked::word(turbine, word, source).sent_by(role, &body), &name, &headers).await
}

/// The word is tied to that connection before it is proposed, so no gap can come between unseen.
async fn bridge_of(
    api: &Api,
    (lockout, turbine): (ShortId, String),
    connection: u32,
) -> Result<String, Problem> {
    let bridge = api.node.with(move |node, now, _| {
        let live = node.ledger().lockout_on(&turbine).map(|it| it.id);
        let lockout = live.filter(|id| lockout.range().contains(id));
        node.take_plants_word(now, (lockout, &turbine), connection).ok_or_else(|| {
            let detail = format!(
                "no bridge hears {turbine} through connection {connection} now, so a later word may \
                 have been missed. Report the connection at /v1/listening, and ask the plant again"
            );
            Problem::new(StatusCode::CONFLICT, "not_listening", detail)
        })
    });
    bridge.await?
}

/// Words from before rules 6 do not say whether a bridge gave them. A node that had one kept this file.
pub(super) async fn doubt_unnamed_bridges(api: Api) -> Result<(), Problem> {
    let path = api.folder.path().join("listeners.json");
    if path.exists() {
        api.node.with(|node, _, _| node.doubt_own_words()).await?;
        tokio::time::sleep(HEARTBEAT).await;
        let _ = std::fs::remove_file(path);
    }
    Ok(())
}
