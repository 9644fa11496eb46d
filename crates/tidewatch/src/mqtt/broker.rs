//! One connection to the broker, in MQTT 5 or 3.1.1. It is never resumed: after any failure its
//! user opens another, so that an acknowledgement can't stray from one connection into the next.

use std::cell::Cell;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use rumqttc::Transport;
use tidewatch_fleet::Hash;

use super::{v3, v5};
use crate::cli::print;
use crate::trust;

/// How many messages the broker is asked to send ahead of their acknowledgements.
pub const IN_FLIGHT_MAX: usize = 256;

/// Brokers send at least so many at once, unless they are set not to.
const WINDOW_MIN: usize = 10;

/// Sending an acknowledgement must never block, since the thread that sends it on may itself be
/// waiting to hand over a message. Mosquitto sends a whole backlog whatever it was asked, so there
/// is room for one for each packet id, and to spare.
pub const REQUESTS_MAX: usize = 2 * u16::MAX as usize;

/// MQTT's own limit. With a lower one, a broker would drop a message without a word or, in 3.1.1,
/// send it again at each connection for ever.
pub const PACKET_BYTES_MAX: u32 = 1 << 28;

/// Room for a Sparkplug birth of ten thousand metrics.
pub const PAYLOAD_BYTES_MAX: usize = 1 << 20;

/// The broker sends a silent connection's will after one and a half of these.
pub const KEEP_ALIVE: Duration = Duration::from_secs(5);

#[derive(Debug, Clone, Copy, clap::ValueEnum)]
enum Version {
    #[value(name = "5")]
    V5,
    #[value(name = "3.1.1")]
    V3,
}

#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Which broker")]
pub struct Settings {
    #[arg(long, env = "TIDEWATCH_MQTT_BROKER", value_name = "HOST:PORT")]
    #[arg(default_value = "127.0.0.1:1883")]
    broker: String,
    /// In 3.1.1 a broker does not say when it refuses a message.
    #[arg(long, env = "TIDEWATCH_MQTT_VERSION", default_value = "5")]
    mqtt_version: Version,
    #[arg(long, env = "TIDEWATCH_MQTT_USER", value_name = "NAME")]
    broker_user: Option<String>,
    /// Other users can read a command line, so prefer the variable.
    #[arg(long, env = "TIDEWATCH_MQTT_PASSWORD", hide_env_values = true, value_name = "PASSWORD")]
    broker_password: Option<String>,
    /// Use TLS, and trust these PEM certificates: authorities, or the broker's own.
    // Off, since only the plant knows its broker's certificate. It hides the password and proves
    // the broker, so set it for one on another machine. Its cost was not measured. It has no
    // journal entry.
    #[arg(long, env = "TIDEWATCH_MQTT_CA", value_name = "FILE")]
    broker_ca: Option<PathBuf>,
}

impl Settings {
    /// Nodes of two fleets may have one name, and must not have one session.
    pub fn for_bridge(&self, bridge: &str, fleet: Hash) -> Result<Broker> {
        let (host, port) = (self.broker.rsplit_once(':'))
            .and_then(|(host, port)| {
                Some((host.trim_matches(['[', ']']).into(), port.parse().ok()?))
            })
            .with_context(|| format!("--broker is HOST:PORT, not {:?}", self.broker))?;
        let transport = match &self.broker_ca {
            Some(path) => Transport::tls_with_config(trust::trusting(path)?.into()),
            None => Transport::tcp(),
        };
        let password = self.broker_password.clone().unwrap_or_default();
        let login = self.broker_user.clone().map(|user| (user, password));
        let (version, bridge) = (self.mqtt_version, format!("{}-{bridge}", print::short(fleet)));
        Ok(Broker { host, port, transport, login, version, bridge })
    }
}

pub struct Broker {
    pub host: String,
    pub port: u16,
    pub transport: Transport,
    pub login: Option<(String, String)>,
    version: Version,
    bridge: String,
}

/// What the broker does once a connection has ended.
pub enum OnDisconnect<'a> {
    Forget,
    /// It keeps the subscriptions and queues their messages, however long the bridge is away.
    Queue,
    /// It publishes and retains this will.
    Retain {
        topic: &'a str,
        payload: Vec<u8>,
    },
}

impl Broker {
    /// For messages from the bridge to itself.
    pub fn own_topic(&self) -> String {
        format!("tidewatch-probe/{}", self.bridge)
    }

    /// `purpose` tells this connection from the bridge's others.
    pub fn connect(&self, purpose: &str, on_disconnect: OnDisconnect) -> Result<Session> {
        let id = format!("tidewatch-{}-{purpose}", self.bridge);
        let (requests, events) = match self.version {
            Version::V5 => v5::connect(self, id, on_disconnect),
            Version::V3 => v3::connect(self, id, on_disconnect),
        };
        let (sender, packets) = mpsc::sync_channel(IN_FLIGHT_MAX);
        let in_use = Arc::new(());
        let user = Arc::downgrade(&in_use);
        // On its own thread the connection stays alive while its user waits for the node. It ends
        // with no goodbye, which would cancel the will.
        thread::spawn(move || {
            for event in events.take_while(|_| user.strong_count() > 0) {
                let Some(packet) = event.context("no connection to the broker").transpose() else {
                    continue;
                };
                let failed = packet.is_err();
                if sender.send(packet).is_err() || failed {
                    return;
                }
            }
        });
        let session = Session {
            requests,
            packets,
            answers: Cell::new(0),
            is_subscribed: Cell::new(false),
            queued: Cell::new(0),
            _in_use: in_use,
        };
        ensure!(matches!(session.next()?, Packet::Welcome), "the broker sent no welcome");
        Ok(session)
    }
}

/// All that happens on a connection. `None` is something that needs no attention, such as a ping.
pub type Events = Box<dyn Iterator<Item = Result<Option<Packet>>> + Send>;

pub enum Packet {
    Welcome,
    Subscribed { at_least_once: bool },
    Published { refusal: Option<String> },
    Message(Message),
}

pub struct Message {
    pub topic: String,
    payload: Option<Bytes>,
    /// It was published before this subscription, perhaps days before. But see
    /// [`Requests::subscribe_as_published`].
    pub is_retained: bool,
    /// The broker says that it has sent it before.
    pub is_resent: bool,
    /// It came before the subscription was granted, or behind a queue that may have been longer than the
    /// broker sends at once.
    pub may_be_queued: bool,
    /// Zero for one that takes no acknowledgement.
    pub id: u16,
}

impl Message {
    pub fn new(topic: String, payload: Bytes, is_retained: bool, id: u16) -> Message {
        let payload = (payload.len() <= PAYLOAD_BYTES_MAX).then_some(payload);
        Message { topic, payload, is_retained, is_resent: false, may_be_queued: false, id }
    }

    pub fn resent(self, is_resent: bool) -> Message {
        Message { is_resent, ..self }
    }

    pub fn payload(&self) -> Result<&[u8]> {
        let why = || format!("the payload is over {PAYLOAD_BYTES_MAX} bytes");
        self.payload.as_deref().with_context(why)
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Delivery {
    AtMostOnce,
    AtLeastOnce,
    /// At least once, and retained: in MQTT 5, for so many seconds.
    Retained(u32),
}

pub trait Requests {
    fn subscribe(&self, filters: Vec<String>) -> Result<()>;
    /// Where the protocol can, a message then has the retain flag if its publisher set it.
    fn subscribe_as_published(&self, filters: Vec<String>) -> Result<()> {
        self.subscribe(filters)
    }
    fn publish(&self, topic: &str, payload: Vec<u8>, delivery: Delivery) -> Result<()>;
    fn acknowledge(&self, id: u16) -> Result<()>;
}

pub struct Session {
    pub requests: Box<dyn Requests>,
    packets: Receiver<Result<Packet>>,
    answers: Cell<usize>,
    is_subscribed: Cell<bool>,
    /// How many messages came before that.
    queued: Cell<usize>,
    _in_use: Arc<()>,
}

impl Session {
    fn next(&self) -> Result<Packet> {
        self.packets.recv().context("no connection to the broker")?
    }

    /// Returns once the broker has accepted it. It is for a session with no subscription.
    pub fn deliver(&self, topic: &str, payload: Vec<u8>, delivery: Delivery) -> Result<()> {
        self.requests.publish(topic, payload, delivery)?;
        match self.next()? {
            Packet::Published { refusal: None } => Ok(()),
            Packet::Published { refusal: Some(why) } => {
                bail!("the broker refuses messages to {topic}: {why}")
            }
            _ => bail!("the broker answered out of turn"),
        }
    }

    /// Waits up to `patience` for a packet, and takes those that have come with it.
    pub fn messages(&self, patience: Duration) -> Result<Vec<Message>> {
        let first = match self.packets.recv_timeout(patience) {
            Err(RecvTimeoutError::Timeout) => return Ok(Vec::new()),
            first => first.context("no connection to the broker")?,
        };
        let mut messages = Vec::new();
        for packet in [first].into_iter().chain(self.packets.try_iter()).take(IN_FLIGHT_MAX) {
            match packet {
                Ok(Packet::Message(message)) => {
                    let is_early = !self.is_subscribed.get();
                    self.queued.update(|it| it + usize::from(is_early));
                    let may_be_queued =
                        message.id != 0 && (is_early || self.queued.get() >= WINDOW_MIN);
                    messages.push(Message { may_be_queued, ..message });
                }
                Ok(Packet::Subscribed { at_least_once }) => {
                    ensure!(at_least_once, "the broker does not grant every subscription at QoS 1");
                    self.is_subscribed.set(true);
                    tracing::info!("subscribed");
                }
                Ok(Packet::Published { .. }) => self.answers.update(|it| it + 1),
                Ok(Packet::Welcome) => {}
                Err(error) if messages.is_empty() => return Err(error),
                // Those sent at QoS 0 won't come again. The next call finds the connection gone.
                Err(_) => {}
            }
        }
        Ok(messages)
    }

    /// How many of its own messages the broker has answered, as far as [`Session::messages`] has read.
    pub fn answers(&self) -> usize {
        self.answers.get()
    }

    pub fn acknowledge(&self, messages: &[Message]) -> Result<()> {
        let mut awaited = messages.iter().filter(|message| message.id != 0);
        awaited.try_for_each(|message| self.requests.acknowledge(message.id))
    }
}
