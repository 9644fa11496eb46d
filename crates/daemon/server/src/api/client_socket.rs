//! A client's TCP connection, and what happens to its requests when the client leaves.
//!
//! A write that has arrived whole is finished, whatever the connection does: it may be a NOT
//! isolated. So neither the end of the client's input nor an answer that can't be sent ends the
//! connection, and every request that was received is served. Only reads, which change nothing,
//! are given up when their client has left.

use std::io::{self, ErrorKind, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use futures_util::StreamExt;
use rustix::net::{Shutdown, shutdown};
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::sleep;

use super::Problem;

/// A client that has closed its sending side may have left, or may still listen, as netcat does. TCP
/// does not tell which until something is sent. This is time for a plain read to get its proof.
const HALF_CLOSED_WAIT: Duration = Duration::from_secs(10);
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// Clones share the connection, so that a request can watch it while the HTTP server uses it.
#[derive(Clone)]
pub struct ClientSocket(Arc<TcpStream>);

impl ClientSocket {
    pub fn new(stream: TcpStream) -> ClientSocket {
        ClientSocket(stream.into())
    }

    /// Gives the answer to a read, and gives the read up if the client leaves.
    pub async fn serve_read(self, read: impl Future<Output = Response>) -> Response {
        let abandoned = async {
            self.clone().closed(Interest::READABLE).await;
            sleep(HALF_CLOSED_WAIT).await;
        };
        let answer = tokio::select! {
            biased;
            answer = read => answer,
            () = abandoned => {
                let detail = "the client closed its side of the connection while this read waited";
                Problem::new(StatusCode::REQUEST_TIMEOUT, "too_slow", detail).into_response()
            }
        };
        if answer.body().size_hint().exact().is_some() {
            return answer;
        }
        // A file that ends must be whole, so it is cut short only when nobody can read it.
        let kind = answer.headers().get(header::CONTENT_TYPE);
        let is_endless = kind.is_some_and(|it| it == "text/event-stream");
        let end = self.closed(if is_endless { Interest::READABLE } else { Interest::WRITABLE });
        answer.map(|body| Body::from_stream(body.into_data_stream().take_until(end)))
    }

    /// Returns once nothing more can pass in this direction. It takes none of the client's bytes.
    async fn closed(self, direction: Interest) {
        while let Ok(state) = self.0.ready(direction).await
            && !(state.is_read_closed() || state.is_write_closed())
        {
            sleep(LOOK_EVERY).await;
        }
    }
}

impl AsyncRead for ClientSocket {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, to: &mut ReadBuf) -> Poll<io::Result<()>> {
        loop {
            ready!(self.0.poll_read_ready(cx))?;
            match self.0.try_read(to.initialize_unfilled()) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                read => return Poll::Ready(read.map(|length| to.advance(length))),
            }
        }
    }
}

impl AsyncWrite for ClientSocket {
    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        loop {
            ready!(self.0.poll_write_ready(cx))?;
            let written = self.0.try_write_vectored(parts);
            match written.as_ref().map_err(io::Error::kind) {
                Err(ErrorKind::WouldBlock) => {}
                // The client has left, but more of its requests may be waiting to be read.
                Err(ErrorKind::BrokenPipe | ErrorKind::ConnectionReset) => {
                    return Poll::Ready(Ok(parts.iter().map(|part| part.len()).sum()));
                }
                _ => return Poll::Ready(written),
            }
        }
    }

    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(shutdown(&*self.0, Shutdown::Write)?))
    }
}
