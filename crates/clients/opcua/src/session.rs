//! One session with a source. It is never resumed: after any failure its user opens another.

use std::convert::Infallible;
use std::net::IpAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use futures_util::{Stream, TryStreamExt};
use opcua::client::{
    ClientBuilder, IdentityToken, Session, SessionPollResult, SubscriptionActivity,
};
use opcua::core::comms::url::hostname_from_url;
use opcua::crypto::{SecurityPolicy, X509};
use opcua::types::{EndpointDescription, MessageSecurityMode, StatusCode, UAString};
use tokio::time::timeout;
use x509_parser::extensions::GeneralName;
use x509_parser::parse_x509_certificate;

use crate::chains;
use crate::config::Source;
use crate::connection::{Adapted, AdaptedConnector};
use crate::identity::{APPLICATION, Identity};

/// Best first. The older ones rest on SHA-1.
pub const POLICIES: [SecurityPolicy; 3] = [
    SecurityPolicy::Aes256Sha256RsaPss,
    SecurityPolicy::Aes128Sha256RsaOaep,
    SecurityPolicy::Basic256Sha256,
];

/// A source is on the platform's own network, so one that is silent for this long has gone.
const SILENCE_MAX: Duration = Duration::from_secs(5);
/// A controller has few sessions to give, so one that was abandoned should end soon.
pub const SESSION_LIFE_MS: u32 = 30_000;
/// One answer may list all of a source's nodes, each by its id and two names.
const MESSAGE_BYTES_MAX: usize = 16 << 20;
/// A value that is over a limit ends the session. Room for an array is taken before it is read.
const ARRAY_LENGTH_MAX: usize = 1 << 18;
/// The standard lets a source send chunks as small as this.
const CHUNK_BYTES_MIN: usize = 8192;
const REQUEST_ITEMS_MAX: usize = 100;

/// Opens a session, and does `job` on it until either fails.
pub async fn run(
    source: &Source,
    identity: &Identity,
    job: impl AsyncFnOnce(&Session) -> Result<Infallible>,
) -> Result<Infallible> {
    let client = ClientBuilder::new()
        .application_name(APPLICATION)
        .application_uri(&identity.uri)
        .pki_dir(&identity.pki)
        .request_timeout(SILENCE_MAX)
        .session_timeout(SESSION_LIFE_MS)
        .session_retry_limit(0)
        // Otherwise it renews the channel by the source's clock: too late, or with every request.
        .ignore_clock_skew(true)
        // It still checks trust. `check_certificate` does the rest.
        .verify_server_certs(false)
        .max_array_length(ARRAY_LENGTH_MAX)
        .max_string_length(MESSAGE_BYTES_MAX)
        .max_byte_string_length(MESSAGE_BYTES_MAX)
        .max_message_size(MESSAGE_BYTES_MAX)
        .max_chunk_count(MESSAGE_BYTES_MAX / CHUNK_BYTES_MIN)
        .client()
        .map_err(|faults| anyhow!(faults.join(", ")))?;
    let own_key = client.certificate_store().read().read_own_pkey().map_err(|it| anyhow!(it))?;
    let own_key = Arc::new(own_key);
    let connector = AdaptedConnector { url: source.url.clone(), own_key: own_key.clone() };
    let offered = timeout(SILENCE_MAX, client.get_server_endpoints_from_url(connector));
    let mut endpoint = best(offered.await.context("no answer")??)?;
    // Its certificate must name the host that we were given, not one that it chose.
    endpoint.endpoint_url = UAString::from(&source.url);
    endpoint.server_certificate = chains::leaf(&endpoint.server_certificate);
    check_certificate(&endpoint, identity)?;
    let user = source.login.as_ref().map_or(IdentityToken::Anonymous, |login| {
        IdentityToken::new_user_name(&login.user, login.password.as_str())
    });
    let (session, connection) = client
        .session_builder()
        .connect_to_endpoint_directly(endpoint)?
        .user_identity_token(user)
        .with_connector(Adapted { own_key })
        .build(client.certificate_store().clone())?;

    let work = async {
        timeout(SILENCE_MAX, session.wait_for_connection()).await.context("no session")?;
        job(&session).await
    };
    let mut running = pin!(until_lost(connection.enter()));
    let failure = tokio::select! {
        biased;
        failure = work => failure,
        status = &mut running => return Err(status).context("the session has ended"),
    };
    // If this fails too, the session runs out.
    tokio::select! {
        _ = timeout(SILENCE_MAX / 5, session.disconnect()) => failure,
        _ = running => failure,
    }
}

/// Asks about any number of items, in requests that the source will take. Not all sources say what their
/// limit is, so each refusal halves the request.
pub async fn in_requests<Item, Answer>(
    mut items: &[Item],
    ask: impl AsyncFn(&[Item]) -> Result<Vec<Answer>, opcua::types::Error>,
) -> Result<Vec<Answer>> {
    let (mut answers, mut size) = (Vec::new(), REQUEST_ITEMS_MAX);
    while !items.is_empty() {
        let (some, rest) = items.split_at(size.min(items.len()));
        match ask(some).await {
            Err(it) if it.status() == StatusCode::BadTooManyOperations && some.len() > 1 => {
                size = some.len() / 2;
            }
            answer => {
                let answer = answer?;
                ensure!(answer.len() == some.len(), "it answered for another number of items");
                answers.extend(answer);
                items = rest;
            }
        }
    }
    Ok(answers)
}

/// It stops before the library can reconnect. If that were told not to, it would call every end good.
async fn until_lost(
    events: impl Stream<Item = Result<SessionPollResult, StatusCode>>,
) -> StatusCode {
    let mut events = pin!(events);
    loop {
        match events.try_next().await {
            Ok(Some(SessionPollResult::ConnectionLost(status))) | Err(status) => return status,
            // The library goes on without the changes that were in the answer, or asks for no more.
            Ok(Some(SessionPollResult::Subscription(SubscriptionActivity::PublishFailed(
                status,
            )))) if status != StatusCode::BadTooManyPublishRequests => return status,
            Ok(None) => return StatusCode::Good,
            Ok(Some(_)) => {}
        }
    }
}

fn best(offered: Vec<EndpointDescription>) -> Result<EndpointDescription> {
    let rank = |endpoint: &EndpointDescription| {
        POLICIES.iter().position(|it| it.to_uri() == endpoint.security_policy_uri.as_ref())
    };
    let encrypted =
        offered.into_iter().filter(|it| it.security_mode == MessageSecurityMode::SignAndEncrypt);
    let best = encrypted.filter(|it| rank(it).is_some()).min_by_key(rank);
    best.context(
        "it offers no endpoint that is signed and encrypted, under Basic256Sha256 or better",
    )
}

/// The channel is sealed for this certificate's key. The library would look for the host only after the
/// first of its names, and for the application's URI only in the first.
fn check_certificate(endpoint: &EndpointDescription, identity: &Identity) -> Result<()> {
    let bytes = endpoint.server_certificate.as_ref();
    let (_, parsed) = parse_x509_certificate(bytes).context("it has no certificate")?;
    let certificate = X509::from_byte_string(&endpoint.server_certificate)?;
    let policy = SecurityPolicy::from_uri(endpoint.security_policy_uri.as_ref());
    identity.check_trust(&certificate, policy)?;
    let names = parsed.subject_alternative_name()?.map_or(&[][..], |it| &it.value.general_names);
    let host = hostname_from_url(endpoint.endpoint_url.as_ref()).ok().context("no host")?;
    let address = host.trim_matches(['[', ']']).parse().ok();
    let is_host = |name: &GeneralName| match (name, address) {
        (GeneralName::DNSName(name), _) => name.eq_ignore_ascii_case(&host),
        (GeneralName::IPAddress(bytes), Some(IpAddr::V4(it))) => *bytes == it.octets(),
        (GeneralName::IPAddress(bytes), Some(IpAddr::V6(it))) => *bytes == it.octets(),
        _ => false,
    };
    ensure!(names.iter().any(is_host), "its certificate does not name the host {host}");
    let uri = endpoint.server.application_uri.as_ref();
    ensure!(names.contains(&GeneralName::URI(uri)), "its certificate does not name it, {uri:?}");
    Ok(())
}
