//! Tokens are checked in front of all of `/v1`, so a new route can't forget to. Any token
//! reads. A handler that writes says who may by taking [`Proposer`] or [`Reporter`].

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::body::{Body, HttpBody};
use axum::extract::{FromRequestParts, Request, State};
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderValue, Method, StatusCode, header};
use axum::middleware::Next;
use axum::response::Response;
use axum::{Extension, RequestPartsExt};
use tidewatch_storage::folder::tokens::{Bearer, Role};

use super::body::{self, BODY_BYTES_MAX};
use super::connections::Connection;
use super::gate::{Gate, Need};
use super::isolation::IsolationReport;
use super::{Api, Asked, Problem};
use crate::runtime::{Caller, Stopped};
use crate::share::Claim;

/// A read that takes longer has waited, and its token may have been revoked meanwhile.
const HELD_BACK: Duration = Duration::from_millis(50);

/// What is vital and no longer than this is never refused for its token's share. A connection
/// carries one request at a time, so the limit on connections bounds what all these can hold.
const VITAL_BYTES_MAX: usize = 8 << 10;

pub async fn guard(
    State(api): State<Api>,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let ((mut head, sent), began) = (request.into_parts(), Instant::now());
    let needs_token = head.uri.path().split('/').nth(1) == Some("v1");
    let need = need_of(&api, &head, None).await;
    let bearer = match needs_token {
        true => {
            shelter(&api.tokens, &head);
            bearer_of(&api.tokens, &head.headers, need).await.map(Some)
        }
        false => Ok(None),
    };
    let token = bearer.iter().flatten().next().map(|bearer| bearer.name.clone());
    let token = token.as_deref();
    let length = sent.size_hint().upper().unwrap_or(u64::MAX).min(BODY_BYTES_MAX as u64) as usize;
    let admitted = admit(&api, &head, token, length);
    let (body, known_need, _claim) = match bearer {
        Ok(Some(bearer)) if admitted.is_ok() || need == Need::Vital => {
            head.extensions.insert(bearer);
            // What is exempt is judged by the bytes that come, since a body need not say its length.
            let room = if admitted.is_ok() { BODY_BYTES_MAX } else { VITAL_BYTES_MAX };
            let body = match body::read(sent, room).await {
                Ok(body) => body,
                Err(problem) => return Err(admitted.err().unwrap_or(problem)),
            };
            // The sender may have held the body back until after its token was revoked.
            let known_need = need_of(&api, &head, Some(&body)).await;
            if !body.is_empty() || known_need != need {
                let bearer = bearer_of(&api.tokens, &head.headers, known_need).await?;
                head.extensions.insert(bearer);
            }
            let is_exempt = known_need == Need::Vital && body.len() <= VITAL_BYTES_MAX;
            (Body::from(body), known_need, if is_exempt { None } else { admitted? })
        }
        // Nobody gets memory without a token.
        outsider => {
            body::discard(sent).await;
            (outsider.map(|_| Body::empty())?, need, admitted?)
        }
    };
    let (is_read, headers) = (is_read(&head.method, head.uri.path()), head.headers.clone());
    let is_a_boarding = is_read && !head.method.is_safe();
    let answer = next.run(Request::from_parts(head, body));
    let caller = api.limits.caller(token);
    let mut response = match token {
        // A write is finished even if its connection is evicted. Its answer is short, and always sent.
        Some(_) if !is_read => {
            // The only vital write is a retraction.
            let caller = if known_need == Need::Vital { Caller::Retraction } else { caller };
            caller.spawn(answer).await.map_err(|_| Stopped)?
        }
        Some(name) => {
            let answer = api.limits.in_turn(token, caller.run(answer)).await;
            let replacing = |it| if is_a_boarding { super::boarding::unanswered(it) } else { it };
            // Its own refusal of the token says exactly which locks are on.
            if began.elapsed() > HELD_BACK && answer.status() != StatusCode::UNAUTHORIZED {
                bearer_of(&api.tokens, &headers, need).await.map_err(replacing)?;
            }
            match need {
                Need::Vital => answer,
                _ => api.limits.charge(name, answer).await.map_err(replacing)?,
            }
        }
        None => api.limits.in_turn(None, caller.run(answer)).await,
    };
    // A cached "current" would be a lie.
    response.headers_mut().insert(header::CACHE_CONTROL, HeaderValue::from_static("no-store"));
    // Or nginx, as it comes, holds a stream's events back until they fill its buffer.
    if response.body().size_hint().exact().is_none() {
        response.headers_mut().insert("x-accel-buffering", HeaderValue::from_static("no"));
    }
    Ok(response)
}

/// Whether a request ends when its client leaves. A boarding does, since it mostly waits.
pub(super) fn is_read(method: &Method, path: &str) -> bool {
    method.is_safe() || path.starts_with("/v1/lockouts/") && path.ends_with("/boarding")
}

/// Or a flood of strangers could evict the connection while its token is being read.
fn shelter(tokens: &Gate, head: &Parts) {
    if let Some(bearer) = secret(&head.headers).and_then(|it| tokens.last_bearer(it))
        && let Some(connection) = head.extensions.get::<Arc<Connection>>()
    {
        connection.assign(Some(&bearer.name));
    }
}

/// Charges the connection, and the memory that the body may need, to `token`.
fn admit(
    api: &Api,
    head: &Parts,
    token: Option<&str>,
    length: usize,
) -> Result<Option<Claim>, Problem> {
    if head.extensions.get::<Arc<Connection>>().is_some_and(|it| !it.assign(token)) {
        return Err(Problem::over_share("connections. Close some"));
    }
    token.map(|token| api.limits.claim(token, length)).transpose()
}

/// Until its body has come, whatever may be a retraction is taken for one.
async fn need_of(api: &Api, head: &Parts, body: Option<&[u8]>) -> Need {
    let retracts = |body| Asked::read(body).is_ok_and(|it| it.retracts());
    let is_vital = match (&head.method, &Vec::from_iter(head.uri.path().split('/').take(6))[..]) {
        (&Method::GET, ["", "v1", "status" | "whoami"]) => true,
        (&Method::POST, ["", "v1", "decisions" | "drafts"]) => body.is_none_or(retracts),
        (&Method::GET, ["", "v1", "drafts", id])
        | (&Method::POST, ["", "v1", "drafts", id, "signatures"]) => api.drafts.retracts(id).await,
        (&Method::POST, ["", "v1", "turbines", _, "isolation"]) => {
            body.is_none_or(|body| !IsolationReport::read(body).isolated)
        }
        _ => false,
    };
    if is_vital { Need::Vital } else { Need::Ordinary }
}

pub(super) async fn authenticate(tokens: &Gate, headers: &HeaderMap) -> Result<Bearer, Problem> {
    bearer_of(tokens, headers, Need::Ordinary).await
}

async fn bearer_of(tokens: &Gate, headers: &HeaderMap, need: Need) -> Result<Bearer, Problem> {
    let unauthorized = |detail| Problem::new(StatusCode::UNAUTHORIZED, "unauthorized", detail);
    let secret = secret(headers)
        .ok_or_else(|| unauthorized("send a token, as `Authorization: Bearer TOKEN`"))?;
    let bearer = tokens.bearer(secret, need).await?;
    bearer.ok_or_else(|| unauthorized("this node has no such token, or it was revoked"))
}

fn secret(headers: &HeaderMap) -> Option<&str> {
    let (scheme, secret) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| secret.trim())
}

/// A caller who may propose something, if only NOT isolated. [`Asked::allow`] says what.
pub struct Proposer(pub Bearer);

impl<S: Send + Sync> FromRequestParts<S> for Proposer {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Proposer, Problem> {
        let roles = [Role::Person, Role::Telemetry, Role::Operator];
        allow(parts, &roles, "propose decisions").await.map(Proposer)
    }
}

/// A caller who may write observed state.
pub struct Reporter(pub String);

impl<S: Send + Sync> FromRequestParts<S> for Reporter {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Reporter, Problem> {
        let bearer =
            allow(parts, &[Role::Telemetry, Role::Operator], "write observed state").await?;
        Ok(Reporter(bearer.name))
    }
}

async fn allow(parts: &mut Parts, roles: &[Role], deed: &str) -> Result<Bearer, Problem> {
    match parts.extract::<Extension<Bearer>>().await {
        Ok(Extension(bearer)) if roles.contains(&bearer.role) => Ok(bearer),
        _ => Err(Problem::forbidden(format!("this token's role may not {deed}"))),
    }
}
