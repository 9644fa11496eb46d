//! Reading a broker's connection to its end, though writing to it has failed.
//!
//! When a write fails, the MQTT library drops all that it has yet to read. A broker that has crashed won't send
//! those messages again, and one may be a `false`. So the library talks to a relay in this process, which takes
//! every write, and ends the connection only behind the broker's last byte.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustls::ClientConfig;
use tokio::io::{self, AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::UnixListener;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;

/// As the library waits.
const CONNECT_WAIT: Duration = Duration::from_secs(5);

/// Connects to the broker, and gives the abstract socket at which the library is to connect.
pub async fn open(host: &str, port: u16, tls: Option<Arc<ClientConfig>>) -> Result<String> {
    let path = format!("\0tidewatch-mqtt-{:032x}", rand::random::<u128>());
    let connect = async {
        let broker = tidewatch_bridge::dial((host, port)).await?;
        broker.set_nodelay(true)?;
        let listener = UnixListener::bind(&path)?;
        let Some(tls) = tls else { return anyhow::Ok(tokio::spawn(carry(listener, broker))) };
        let broker = TlsConnector::from(tls).connect(host.to_owned().try_into()?, broker).await?;
        Ok(tokio::spawn(carry(listener, broker)))
    };
    drop(timeout(CONNECT_WAIT, connect).await.context("it does not answer")??);
    Ok(path)
}

async fn carry(listener: UnixListener, broker: impl AsyncRead + AsyncWrite) -> Result<()> {
    let (mut library, _) = timeout(CONNECT_WAIT, listener.accept()).await??;
    drop(listener);
    // Any process can connect to an abstract socket.
    ensure!(library.peer_cred()?.pid() == std::process::id().try_into().ok());
    let (mut from_broker, mut to_broker) = io::split(broker);
    let (mut from_library, mut to_library) = library.split();
    let read = async {
        _ = io::copy(&mut from_broker, &mut to_library).await;
        _ = to_library.shutdown().await;
        std::future::pending().await
    };
    let write = async {
        if io::copy(&mut from_library, &mut to_broker).await.is_err() {
            _ = io::copy(&mut from_library, &mut io::sink()).await;
        }
    };
    tokio::select! {
        () = read => Ok(()),
        () = write => Ok(()),
    }
}
