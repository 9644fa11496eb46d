//! The parts of a request, each refused with a [`Problem`] where axum's own would send plain text.

use axum::body::Bytes;
use axum::extract::{FromRequest, FromRequestParts, Request};
use axum::http::StatusCode;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::Problem;

/// A JSON body. Its `Content-Type` is not asked, so that a bare `curl -d` works: a bearer token is
/// never sent by a browser unasked, so there is no forged form to guard against.
pub struct Json<T>(pub T);

impl<T: DeserializeOwned, S: Send + Sync> FromRequest<S> for Json<T> {
    type Rejection = Problem;

    async fn from_request(request: Request, state: &S) -> Result<Json<T>, Problem> {
        let body = Bytes::from_request(request, state).await.map_err(Problem::invalid)?;
        Json::parse(&body)
    }
}

impl<T: DeserializeOwned> Json<T> {
    pub fn parse(body: &[u8]) -> Result<Json<T>, Problem> {
        serde_json::from_slice(body).map(Json).map_err(|bad| match bad.is_data() {
            true => Problem::invalid(bad),
            false => Problem::new(StatusCode::BAD_REQUEST, "malformed_json", bad),
        })
    }
}

impl<T: Serialize> IntoResponse for Json<T> {
    fn into_response(self) -> Response {
        axum::Json(self.0).into_response()
    }
}

pub struct Query<T>(pub T);

impl<T: DeserializeOwned, S: Send + Sync> FromRequestParts<S> for Query<T> {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Query<T>, Problem> {
        let query = axum::extract::Query::try_from_uri(&parts.uri);
        query.map(|query| Query(query.0)).map_err(|bad| Problem::invalid(bad.body_text()))
    }
}

pub struct Path<T>(pub T);

impl<T: DeserializeOwned + Send, S: Send + Sync> FromRequestParts<S> for Path<T> {
    type Rejection = Problem;

    /// What can't be parsed as an id names nothing, like any other unknown id.
    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Path<T>, Problem> {
        let path = axum::extract::Path::from_request_parts(parts, state).await;
        path.map(|path| Path(path.0)).map_err(|_| {
            Problem::not_found(format!(
                "nothing is at {}: an id is 8 to 64 hex digits",
                parts.uri.path()
            ))
        })
    }
}
