//! Every failure is answered in one form (RFC 9457), with a `code` that clients may rely on.

use std::fmt::Display;

use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde::{Deserialize, Serialize};
use tidewatch_fleet::Hash;
use utoipa::ToSchema;

const DETAIL_BYTES_MAX: usize = 1024;

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{detail} ({code})")]
pub struct Problem {
    /// The name of the HTTP status.
    #[schema(value_type = String)]
    pub title: Box<str>,
    pub status: u16,
    /// What went wrong, for programs. It is stable.
    #[schema(example = "not_current")]
    pub code: String,
    /// What went wrong, for people.
    pub detail: String,
    /// The decision that stands in the way, where there is one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub conflicts_with: Option<Hash>,
    /// For an unknown name, the known ones that are most like it.
    #[serde(default, skip_serializing_if = "<[_]>::is_empty")]
    #[schema(value_type = Vec<String>)]
    pub nearest: Box<[String]>,
}

impl Problem {
    pub const MEDIA_TYPE: &str = "application/problem+json";

    pub fn new(status: StatusCode, code: &str, detail: impl Display) -> Problem {
        Problem {
            title: status.canonical_reason().unwrap_or_default().into(),
            status: status.as_u16(),
            code: code.into(),
            detail: shortened(detail.to_string()),
            conflicts_with: None,
            nearest: Box::default(),
        }
    }

    /// For a repeat of the idempotency key of a decision whose grant or stop is over.
    pub fn ended(first: Hash) -> Problem {
        let detail = format!(
            "this repeats decision {first}, which was granted and has ENDED since, so it protects \
             NOBODY now. Ask again, with a new idempotency key or none"
        );
        Problem {
            conflicts_with: Some(first),
            ..Problem::new(StatusCode::CONFLICT, "ended", detail)
        }
    }

    pub fn invalid(detail: impl Display) -> Problem {
        Problem::new(StatusCode::BAD_REQUEST, "invalid_request", detail)
    }

    pub fn unprocessable(code: &str, detail: impl Display) -> Problem {
        Problem::new(StatusCode::UNPROCESSABLE_ENTITY, code, detail)
    }

    pub fn forbidden(detail: impl Display) -> Problem {
        Problem::new(StatusCode::FORBIDDEN, "forbidden", detail)
    }

    pub fn not_found(detail: impl Display) -> Problem {
        Problem::new(StatusCode::NOT_FOUND, "not_found", detail)
    }

    /// `what` ends the sentence "this token has its share of the node's ...".
    pub fn over_share(what: &str) -> Problem {
        let detail = format!("this token has its share of the node's {what}");
        Problem::new(StatusCode::TOO_MANY_REQUESTS, "over_share", detail)
    }

    /// A node that has not been live since its start may be on an old disk, so what it does not
    /// find there, or finds against a request, is no answer.
    pub fn unless_behind(self, has_been_live: bool) -> Problem {
        if has_been_live || ![404, 409, 422].contains(&self.status) {
            return self;
        }
        let detail = "this node has yet to catch up, and by what it has so far";
        Problem::unavailable("not_current", format!("{detail}, {}. Ask again", self.detail))
    }

    /// The same request may succeed later.
    pub fn unavailable(code: &str, detail: impl Display) -> Problem {
        Problem::new(StatusCode::SERVICE_UNAVAILABLE, code, detail)
    }
}

/// A refusal may quote what was sent, and answers to writes are charged to nobody. Both ends are
/// kept, since the reason often follows the quotation.
fn shortened(detail: String) -> String {
    if detail.len() <= DETAIL_BYTES_MAX {
        return detail;
    }
    let start = detail.floor_char_boundary(DETAIL_BYTES_MAX / 2);
    let end = detail.ceil_char_boundary(detail.len() - DETAIL_BYTES_MAX / 2);
    format!("{} ... {}", &detail[..start], &detail[end..])
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let status = StatusCode::from_u16(self.status).unwrap_or(StatusCode::INTERNAL_SERVER_ERROR);
        let media_type = [(header::CONTENT_TYPE, Problem::MEDIA_TYPE)];
        let mut response = (status, media_type, axum::Json(self)).into_response();
        let (name, value) = match status {
            StatusCode::UNAUTHORIZED => (header::WWW_AUTHENTICATE, "Bearer"),
            StatusCode::SERVICE_UNAVAILABLE | StatusCode::TOO_MANY_REQUESTS => {
                (header::RETRY_AFTER, "1")
            }
            _ => return response,
        };
        response.headers_mut().insert(name, HeaderValue::from_static(value));
        response
    }
}
