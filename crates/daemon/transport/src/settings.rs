//! QUIC, set up for many slow, lossy links that share one dish.

use std::any::Any;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use quinn_proto::congestion::{Controller, ControllerFactory};
use quinn_proto::{
    AckFrequencyConfig, Connection, EndpointConfig, RandomConnectionIdGenerator, RttEstimator,
    TransportConfig,
};
use ring::hmac;
use tidewatch_fleet::{Hash, SecretKey};

use super::black_hole::Watch;

/// How long an acknowledgement may wait for data to ride on. A lost last packet is noticed that
/// much later. QUIC cuts it to the round trip on a faster path.
const ACK_DELAY_MAX: Duration = Duration::from_millis(600);
/// What a peer allows before wire format 11. It would count a longer wait into the round trip.
const OLD_ACK_DELAY_MAX: Duration = Duration::from_millis(300);
/// Neighbours speak every second, so this much silence is a dead link.
const IDLE_MAX: Duration = Duration::from_secs(15);
/// The first retransmission comes after three times this: just over a geostationary round trip.
const FIRST_ROUND_TRIP: Duration = Duration::from_millis(300);
/// Enough to tell our links apart. It is in every packet.
const CONNECTION_ID_BYTES: usize = 4;
/// Five lanes, and the express messages in flight that are too big for a datagram.
const STREAMS_MAX: u32 = 32;
/// Datagrams not yet sent, or not yet read. Past it the oldest are dropped.
const DATAGRAM_BUFFER_BYTES: usize = 256 << 10;
/// What a stream may have unread, which a 20 Mbit/s link fills in a geostationary round trip.
const STREAM_WINDOW_BYTES: u32 = 1536 << 10;

/// The longest that a peer on this wire format lets us hold an acknowledgement.
pub fn ack_delay_max(wire_version: u8) -> Duration {
    if wire_version >= 11 { ACK_DELAY_MAX } else { OLD_ACK_DELAY_MAX }
}

pub fn endpoint(key: &SecretKey) -> Arc<EndpointConfig> {
    // The same after a restart, so that we can tell a peer at once that its old link is gone.
    let reset_key = hmac::Key::new(hmac::HMAC_SHA256, &Hash::of("reset key", &key.seed()).0);
    let mut config = EndpointConfig::new(Arc::new(reset_key));
    config
        .cid_generator(|| Box::new(RandomConnectionIdGenerator::new(CONNECTION_ID_BYTES)))
        .min_reset_interval(Duration::ZERO);
    config.into()
}

pub fn transport() -> Arc<TransportConfig> {
    // A threshold of zero puts an acknowledgement in every packet that answers one. `Link`
    // decides when a packet with nothing else in it is worth sending.
    let mut acks = AckFrequencyConfig::default();
    acks.ack_eliciting_threshold(0u32.into()).max_ack_delay(Some(ACK_DELAY_MAX));

    let mut config = TransportConfig::default();
    config
        .initial_rtt(FIRST_ROUND_TRIP)
        .max_idle_timeout(Some(IDLE_MAX.try_into().expect("a few seconds fit")))
        .ack_frequency_config(Some(acks))
        // 1,200-byte packets cross any tunnel, and few of ours are full.
        .mtu_discovery_config(None)
        .max_concurrent_bidi_streams(0u32.into())
        .max_concurrent_uni_streams(STREAMS_MAX.into())
        .stream_receive_window(STREAM_WINDOW_BYTES.into())
        .receive_window((2 * STREAM_WINDOW_BYTES).into())
        .send_window(u64::from(2 * STREAM_WINDOW_BYTES))
        .congestion_controller_factory(Arc::new(NoWindow::default()))
        .datagram_receive_buffer_size(Some(DATAGRAM_BUFFER_BYTES))
        .datagram_send_buffer_size(DATAGRAM_BUFFER_BYTES);
    config.into()
}

/// No one connection can see the dish that they all share, and a window that closed would hold back
/// decisions' datagrams with the rest. [`Shaper`](tidewatch_mesh::Shaper) controls congestion for all of
/// them, retransmissions included. This only watches which packets get through.
#[derive(Clone, Default)]
pub struct NoWindow(Arc<Mutex<Watch>>);

impl NoWindow {
    pub fn of(connection: &Connection) -> NoWindow {
        let shared = connection.congestion_state().clone_box().into_any();
        *shared.downcast().expect("every connection has these settings")
    }

    pub fn watch(&self) -> MutexGuard<'_, Watch> {
        self.0.lock().expect("only the node's thread takes it")
    }
}

impl ControllerFactory for NoWindow {
    fn build(self: Arc<Self>, _: Instant, _: u16) -> Box<dyn Controller> {
        Box::new(NoWindow::default())
    }
}

impl Controller for NoWindow {
    fn on_sent(&mut self, now: Instant, bytes: u64, _: u64) {
        self.watch().sent(now, bytes);
    }

    fn on_ack(&mut self, _: Instant, sent: Instant, bytes: u64, _: bool, _: &RttEstimator) {
        self.watch().acknowledged(sent, bytes);
    }

    fn on_congestion_event(&mut self, _: Instant, _: Instant, _: bool, _: u64) {}

    fn on_mtu_update(&mut self, _: u16) {}

    fn window(&self) -> u64 {
        u64::MAX
    }

    fn initial_window(&self) -> u64 {
        u64::MAX
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}
