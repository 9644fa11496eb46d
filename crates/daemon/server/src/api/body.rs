//! A request's body is read to its end before any answer, even a refusal. Most clients listen only
//! once they have sent it all, and would see a broken pipe in place of the reason.

use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::http::StatusCode;
use futures_util::StreamExt;
use tokio::time::timeout;

use super::Problem;

/// Room for the largest batch of observed updates.
pub const BODY_BYTES_MAX: usize = 1 << 20;

/// Politeness ends here.
const READ_BYTES_MAX: usize = 64 << 20;
const READ_TIME_MAX: Duration = Duration::from_secs(30);

/// Never holds more than `bytes_max`, whatever is sent.
pub async fn read(body: Body, bytes_max: usize) -> Result<Bytes, Problem> {
    let (mut chunks, mut kept, mut length) = (body.into_data_stream(), Vec::new(), 0);
    let reading = async {
        while length <= READ_BYTES_MAX
            && let Some(chunk) = chunks.next().await
        {
            let chunk = chunk.map_err(Problem::invalid)?;
            length += chunk.len();
            if length <= bytes_max {
                kept.extend_from_slice(&chunk);
            }
        }
        Ok::<_, Problem>(())
    };
    timeout(READ_TIME_MAX, reading).await.map_err(|_| {
        Problem::new(StatusCode::REQUEST_TIMEOUT, "too_slow", "the body came too slowly")
    })??;
    if length > bytes_max {
        let detail = format!("a body may have at most {bytes_max} bytes");
        return Err(Problem::new(StatusCode::PAYLOAD_TOO_LARGE, "too_large", detail));
    }
    Ok(kept.into())
}

pub async fn discard(body: Body) {
    let _ = read(body, 0).await;
}
