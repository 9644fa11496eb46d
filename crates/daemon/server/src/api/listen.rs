//! The API's socket. A token is a password, so it leaves this machine only under TLS, unless the
//! operator has said otherwise.

use std::convert::Infallible;
use std::io;
use std::net::{SocketAddr, TcpListener};
use std::ops::RangeInclusive;
use std::os::fd::{AsFd, OwnedFd};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use axum::Router;
use axum::extract::Request;
use axum::http::{HeaderValue, header};
use axum::response::IntoResponse;
use futures_util::FutureExt;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use rustix::net::{AddressFamily, Shutdown, SocketFlags, SocketType, sockopt};
use rustls::ServerConfig;
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use tidewatch_fleet::Timestamp;
use tidewatch_host::files;
use tidewatch_storage::folder::{Config, Folder, Tls};
use tidewatch_transport::is_ours;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::watch;
use tokio::task::yield_now;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tower::ServiceExt;
use webpki::{EndEntityCert, KeyUsage};

use super::Problem;
use super::client_socket::ClientSocket;
use super::connections::{Connection, Connections};
use crate::runtime::Stopped;

/// Far more than a control room, its waits and its streams need.
const CONNECTIONS_MAX: u64 = 4096;

/// For each connection, and so also the most that a request's headers may take.
const BUFFER_BYTES_MAX: usize = 16 * 1024;

/// How long a connection may sit without sending a request. Each one costs a file descriptor.
const IDLE_TIME_MAX: Duration = Duration::from_secs(120);

/// How long an answer may wait for a client that takes none of it.
const UNREAD_TIME_MAX: Duration = Duration::from_secs(60);
/// What the kernel holds of an answer, which it would otherwise let grow to megabytes. It doubles
/// this, which is then enough for 3 Mbit/s over a satellite.
const SEND_BUFFER_BYTES: usize = 128 << 10;

const ACCEPT_RETRY: Duration = Duration::from_millis(100);

/// At the end, how long a connection with no call under way has to bring one that is on its way.
const LAST_CALLS: Duration = Duration::from_millis(250);
/// A call that is still waiting then is told that the node is stopping. One that waits for news
/// looks up every second.
const LAST_ANSWERS: Duration = Duration::from_secs(2);
/// How long the answers have to leave.
const PARTING_MAX: Duration = Duration::from_secs(3);

/// Opened before the node starts, so that a bad setting or a busy port changes nothing.
pub struct Listener {
    socket: TcpListener,
    tls: Option<TlsAcceptor>,
}

impl Listener {
    pub fn open(folder: &Folder, config: &Config) -> Result<Listener> {
        let tls = security(folder, config)?;
        if certificate_dates(folder, config)
            .is_some_and(|it| !it.contains(&tidewatch_host::clock::wall()))
        {
            tracing::warn!(
                "clients will refuse the API's certificate for its dates. Run `tidewatch doctor`"
            );
        }
        let socket = inherited(config.api).map_or_else(|| bind(config.api), Ok);
        let socket = socket.with_context(|| {
            let path = folder.config_path();
            format!(
                "can't serve the API on {}; stop what uses it, or change `api` in {}",
                config.api,
                path.display()
            )
        })?;
        if !is_ours(config.api) {
            tracing::warn!(
                "this machine does not have the address in `api`, {}. The node runs, and clients \
                 can reach it once the machine has that address",
                config.api.ip()
            );
        }
        // Accepted sockets inherit these. With no delay, a streamed entry leaves at once.
        sockopt::set_tcp_nodelay(&socket, true)?;
        sockopt::set_socket_send_buffer_size(&socket, SEND_BUFFER_BYTES)?;
        sockopt::set_tcp_user_timeout(&socket, UNREAD_TIME_MAX.as_millis() as u32)?;
        // The kernel cuts this to its own limit. With the default of 128, a flood crowds others out.
        rustix::net::listen(&socket, CONNECTIONS_MAX as i32)?;
        socket.set_nonblocking(true)?;
        Ok(Listener { socket, tls })
    }

    /// For the next start, which takes it from its standard input.
    pub fn socket(&self) -> io::Result<OwnedFd> {
        self.socket.as_fd().try_clone_to_owned()
    }

    pub(super) async fn serve(
        self,
        router: Router,
        until: impl Future<Output = ()>,
    ) -> io::Result<()> {
        let is_parting = watch::Sender::new(false);
        tokio::select! {
            outcome = self.accept(router, &is_parting) => return outcome,
            () = until => {}
        }
        is_parting.send_replace(true);
        let _ = timeout(PARTING_MAX, is_parting.closed()).await;
        Ok(())
    }

    async fn accept(self, router: Router, is_parting: &watch::Sender<bool>) -> io::Result<()> {
        let socket = tokio::net::TcpListener::from_std(self.socket)?;
        let (room, mut accepted) = (connections_max(), 0);
        let connections = Connections::new(room);
        loop {
            let Ok((stream, from)) = socket.accept().await else {
                sleep(ACCEPT_RETRY).await;
                continue;
            };
            let connection = Arc::new(connections.accept(from.ip()));
            let (tls, router, is_parting) =
                (self.tls.clone(), router.clone(), is_parting.subscribe());
            let client = ClientSocket::new(stream);
            tokio::spawn(async move {
                let answering = async {
                    let stream = client.clone();
                    let Some(tls) = tls else {
                        return answer(stream, &client, &connection, router, is_parting).await;
                    };
                    if let Ok(Ok(stream)) = timeout(IDLE_TIME_MAX, tls.accept(stream)).await {
                        answer(stream, &client, &connection, router, is_parting).await;
                    }
                };
                tokio::select! {
                    () = answering => {}
                    () = connection.evicted() => {}
                }
            });
            // Now and then the evicted must let go of their descriptors, and the new be heard
            // before their own turn comes. After every one, a busy node would leave a long queue.
            accepted += 1;
            if accepted % room.div_ceil(16) == 0 {
                yield_now().await;
            }
        }
    }
}

/// Returns when the connection ends, whoever ended it and why.
async fn answer(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    client: &ClientSocket,
    connection: &Arc<Connection>,
    router: Router,
    is_parting: watch::Receiver<bool>,
) {
    let is_last = is_parting.clone();
    let service = service_fn(|mut request: Request<Incoming>| {
        request.extensions_mut().insert(connection.clone());
        let is_read = super::access::is_read(request.method(), request.uri().path());
        let answer = router.clone().oneshot(request).map(IntoResponse::into_response);
        let answer = match is_read {
            true => client.clone().serve_read(answer).left_future(),
            false => answer.right_future(),
        };
        let too_late = parted(is_last.clone(), LAST_ANSWERS);
        async {
            let mut response = tokio::select! {
                biased;
                answer = answer => answer,
                () = too_late => Problem::from(Stopped).into_response(),
            };
            if *is_last.borrow() {
                response
                    .headers_mut()
                    .insert(header::CONNECTION, HeaderValue::from_static("close"));
            }
            Ok::<_, Infallible>(response)
        }
    });
    let mut answering = pin!(
        http1::Builder::new()
            .half_close(true)
            .timer(TokioTimer::new())
            .header_read_timeout(IDLE_TIME_MAX)
            .max_buf_size(BUFFER_BYTES_MAX)
            .serve_connection(TokioIo::new(stream), service)
    );
    tokio::select! {
        biased;
        _ = &mut answering => return,
        () = parted(is_parting, LAST_CALLS) => answering.as_mut().graceful_shutdown(),
    }
    let _ = answering.await;
}

async fn parted(mut is_parting: watch::Receiver<bool>, since: Duration) {
    let _ = is_parting.wait_for(|&it| it).await;
    sleep(since).await;
}

/// The address need not be the machine's yet: the clients' LAN may come up later, and the fleet needs
/// this node's vote meanwhile.
fn bind(address: SocketAddr) -> io::Result<TcpListener> {
    let family = if address.is_ipv4() { AddressFamily::INET } else { AddressFamily::INET6 };
    let socket = rustix::net::socket_with(family, SocketType::STREAM, SocketFlags::CLOEXEC, None)?;
    sockopt::set_socket_reuseaddr(&socket, true)?;
    sockopt::set_ip_freebind(&socket, true)?;
    rustix::net::bind(&socket, &address)?;
    rustix::net::listen(&socket, 0)?;
    Ok(socket.into())
}

/// The socket that the start before this one listened on, if the API's address is still the same.
fn inherited(address: SocketAddr) -> Option<TcpListener> {
    let socket = TcpListener::from(io::stdin().as_fd().try_clone_to_owned().ok()?);
    if !sockopt::socket_acceptconn(&socket).ok()? {
        return None;
    }
    if socket.local_addr().ok()? != address {
        let _ = rustix::net::shutdown(&socket, Shutdown::Both);
        return None;
    }
    Some(socket)
}

/// Anyone can connect, token or not, and must not use up the descriptors that the log needs.
fn connections_max() -> usize {
    (files::raise_open_limit() / 2).min(CONNECTIONS_MAX) as usize
}

/// The TLS that the config asks for, or none where none is safe or was waived.
pub fn security(folder: &Folder, config: &Config) -> Result<Option<TlsAcceptor>> {
    ensure!(
        config.tls.is_some() || config.api.ip().is_loopback() || config.allow_plain_http,
        "the API would listen on {} with no TLS, and tokens could be read off the network. At the \
         top of {}, set `tls = {{ certificate = \"FILE\", key = \"FILE\" }}`, or \
         `allow_plain_http = true`",
        config.api,
        folder.config_path().display()
    );
    config.tls.as_ref().map(|tls| load(folder, tls)).transpose()
}

/// When the API's certificate holds together with the intermediates behind it, as its file now stands.
pub fn certificate_dates(folder: &Folder, config: &Config) -> Option<RangeInclusive<Timestamp>> {
    let pem = files::read(&folder.path().join(&config.tls.as_ref()?.certificate)).ok()?;
    let each = CertificateDer::pem_slice_iter(pem.as_bytes()).filter_map(|it| dates_of(&it.ok()?));
    each.reduce(|all, it| *all.start().max(it.start())..=*all.end().min(it.end()))
}

fn dates_of(der: &CertificateDer) -> Option<RangeInclusive<Timestamp>> {
    let certificate = EndEntityCert::try_from(der).ok()?;
    // The library checks the dates first, and gives them only in its refusals.
    let limit_near = |seconds| {
        let time = UnixTime::since_unix_epoch(Duration::from_secs(seconds));
        let usage = KeyUsage::server_auth();
        let limit = match certificate.verify_for_usage(&[], &[], &[], time, usage, None, None) {
            Err(webpki::Error::CertNotValidYet { not_before, .. }) => not_before,
            Err(webpki::Error::CertExpired { not_after, .. }) => not_after,
            _ => time,
        };
        Timestamp(limit.as_secs() * 1000)
    };
    Some(limit_near(0)..=limit_near(u32::MAX.into()))
}

fn load(folder: &Folder, tls: &Tls) -> Result<TlsAcceptor> {
    let (certificate, key) = (folder.path().join(&tls.certificate), folder.path().join(&tls.key));
    let chain = CertificateDer::pem_slice_iter(files::read(&certificate)?.as_bytes())
        .collect::<Result<Vec<_>, _>>()
        .and_then(|chain| if chain.is_empty() { Err(pem::Error::NoItemsFound) } else { Ok(chain) })
        .with_context(|| format!("can't read a PEM certificate from {}", certificate.display()))?;
    let secret =
        PrivateKeyDer::from_pem_slice(files::read(&key)?.as_bytes()).with_context(|| {
            format!("can't read a PEM key with no passphrase from {}", key.display())
        })?;
    let server = ServerConfig::builder_with_provider(tidewatch_host::cryptography::provider())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, secret)
        .with_context(|| {
            format!(
                "{} is not the key of {}, which must begin with the node's own certificate",
                key.display(),
                certificate.display()
            )
        })?;
    Ok(Arc::new(server).into())
}
