//! The connection to a source, which makes up for two things that the library lacks.
//!
//! It takes chains of certificates, by way of `chains`. And it dates the tokens of a source with no clock.
//! The library takes an undated token for one that has run out, and renews the channel before every
//! request. That costs both ends a public-key operation, and changes keys under the answers in flight.

use std::io;
use std::sync::Arc;

use futures_util::StreamExt;
use opcua::client::ConnectionSource;
use opcua::client::transport::{
    Connector, RequestRecv, SecureChannelState, StreamConnection, StreamConnector, StreamTransport,
    Transport, TransportConfiguration, TransportPollResult,
};
use opcua::core::comms::tcp_codec::TcpCodec;
use opcua::core::comms::url::hostname_port_from_url;
use opcua::core::constants::DEFAULT_OPC_UA_SERVER_PORT;
use opcua::crypto::PrivateKey;
use opcua::types::{
    ChannelSecurityToken, DateTime, DecodingOptions, EndpointDescription, Error, StatusCode,
};
use tokio::io::AsyncRead;
use tokio::net::tcp::OwnedWriteHalf;
use tokio_util::codec::{FramedRead, LengthDelimitedCodec, length_delimited};
use tokio_util::io::StreamReader;

use crate::chains;

/// A frame begins with four bytes of its kind, and then its whole length.
const LENGTH_OFFSET: usize = 4;

/// Cuts a connection's bytes into whole frames.
pub fn frames() -> length_delimited::Builder {
    *LengthDelimitedCodec::builder().length_field_offset(LENGTH_OFFSET).little_endian().num_skip(0)
}

type Reader = Box<dyn AsyncRead + Unpin + Send + Sync>;

pub struct Adapted {
    pub own_key: Arc<PrivateKey>,
}

pub struct AdaptedConnector {
    pub url: String,
    pub own_key: Arc<PrivateKey>,
}

pub struct AdaptedTransport {
    tcp: StreamTransport<Reader, OwnedWriteHalf>,
    state: Arc<SecureChannelState>,
}

impl ConnectionSource for Adapted {
    type Builder = AdaptedConnector;

    fn get_connector(&self, endpoint: &EndpointDescription) -> Result<AdaptedConnector, Error> {
        Ok(AdaptedConnector {
            url: endpoint.endpoint_url.to_string(),
            own_key: self.own_key.clone(),
        })
    }
}

impl AdaptedConnector {
    async fn dial(
        &self,
        state: Arc<SecureChannelState>,
        options: DecodingOptions,
    ) -> Result<StreamConnection<Reader, OwnedWriteHalf>, Error> {
        let (host, port) = hostname_port_from_url(&self.url, DEFAULT_OPC_UA_SERVER_PORT)
            .map_err(|status| Error::new(status, "its url names no host"))?;
        let socket = tidewatch_bridge::dial(format!("{host}:{port}")).await;
        let (reader, writer) = socket
            .map_err(|cause| Error::new(StatusCode::BadCommunicationError, cause))?
            .into_split();
        let own_key = self.own_key.clone();
        let frames = frames().new_read(reader).map(move |frame| {
            chains::unsealed(frame?.freeze(), &state.secure_channel().read(), &own_key)
                .map_err(io::Error::other)
        });
        let reader: Reader = Box::new(StreamReader::new(frames));
        Ok(StreamConnection::new(
            FramedRead::new(reader, TcpCodec::new(options)),
            writer,
            self.url.clone(),
        ))
    }
}

impl Connector for AdaptedConnector {
    type Transport = AdaptedTransport;

    async fn connect(
        &self,
        state: Arc<SecureChannelState>,
        requests: RequestRecv,
        config: TransportConfiguration,
    ) -> Result<AdaptedTransport, Error> {
        let dial = |_, options| self.dial(state.clone(), options);
        let requests = chains::answered_with_leaf(requests);
        let tcp = StreamConnector::new(dial, self.url.clone())
            .connect(state.clone(), requests, config)
            .await?;
        Ok(AdaptedTransport { tcp, state })
    }

    fn default_endpoint(&self) -> EndpointDescription {
        self.url.as_str().into()
    }
}

impl Transport for AdaptedTransport {
    async fn poll(&mut self) -> TransportPollResult {
        let polled = self.tcp.poll().await;
        let mut channel = self.state.secure_channel().write();
        if channel.token_created_at().is_null() {
            let dated = ChannelSecurityToken {
                channel_id: channel.secure_channel_id(),
                token_id: channel.token_id(),
                created_at: DateTime::now(),
                revised_lifetime: channel.token_lifetime(),
            };
            channel.set_security_token(dated);
        }
        polled
    }

    fn connected_url(&self) -> &str {
        self.tcp.connected_url()
    }
}
