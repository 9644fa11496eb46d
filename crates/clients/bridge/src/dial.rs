//! Connecting to a plant's host, whose name may have addresses that drop every packet.

use std::io;
use std::time::Duration;

use futures_util::future::select_ok;
use tokio::net::{TcpStream, ToSocketAddrs, lookup_host};
use tokio::time::sleep;

/// The head start of each address over the next, as RFC 8305 advises.
const STAGGER: Duration = Duration::from_millis(250);

/// Gives the first connection that any of the host's addresses accepts.
pub async fn dial(host: impl ToSocketAddrs) -> io::Result<TcpStream> {
    let attempt = |(turn, address)| {
        Box::pin(async move {
            sleep(STAGGER * turn).await;
            TcpStream::connect(address).await
        })
    };
    let attempts = Vec::from_iter((0..).zip(lookup_host(host).await?).map(attempt));
    if attempts.is_empty() {
        return Err(io::Error::other("its name has no address"));
    }
    Ok(select_ok(attempts).await?.0)
}
