//! A connection that dates the tokens of a source with no clock.
//!
//! The library takes an undated token for one that has run out, and renews the channel before every
//! request. That costs both ends a public-key operation, and changes keys under the answers in flight.

use std::sync::Arc;

use opcua::client::ConnectionSource;
use opcua::client::transport::{
    Connector, RequestRecv, SecureChannelState, TcpConnector, TcpTransport, Transport,
    TransportConfiguration, TransportPollResult,
};
use opcua::types::{ChannelSecurityToken, DateTime, EndpointDescription, Error};

pub struct Dating;

pub struct DatingConnector(TcpConnector);

pub struct DatingTransport {
    tcp: TcpTransport,
    state: Arc<SecureChannelState>,
}

impl ConnectionSource for Dating {
    type Builder = DatingConnector;

    fn get_connector(&self, endpoint: &EndpointDescription) -> Result<DatingConnector, Error> {
        TcpConnector::new(endpoint.endpoint_url.as_ref()).map(DatingConnector)
    }
}

impl Connector for DatingConnector {
    type Transport = DatingTransport;

    async fn connect(
        &self,
        state: Arc<SecureChannelState>,
        requests: RequestRecv,
        config: TransportConfiguration,
    ) -> Result<DatingTransport, Error> {
        Ok(DatingTransport { tcp: self.0.connect(state.clone(), requests, config).await?, state })
    }

    fn default_endpoint(&self) -> EndpointDescription {
        self.0.default_endpoint()
    }
}

impl Transport for DatingTransport {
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
