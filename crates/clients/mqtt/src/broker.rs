//! One connection to the broker, in MQTT 5 or 3.1.1. It is never resumed: after any failure its
//! user opens another, so that an acknowledgement can't stray from one connection into the next.

use std::cell::Cell;
use std::collections::VecDeque;
use std::net::ToSocketAddrs;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::sync::{Arc, Mutex, Weak};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Error, Result, anyhow, bail, ensure};
use bytes::Bytes;
use rumqttc::{TlsConfiguration, Transport};
use rustls::ClientConfig;
use tidewatch_api_types::text;
use tidewatch_bridge::{LOOK_SOON, uptime};
use tidewatch_fleet::Hash;
use tidewatch_host::trust;
use tokio::runtime::{self, Handle};

use super::lead::{Lead, Leading};
use super::{relay, v3, v5};

/// How many messages the broker is asked to send ahead of their acknowledgements.
pub const IN_FLIGHT_MAX: usize = 256;

/// A request never blocks, since the thread that sends it on may itself be waiting to hand over a
/// message. Mosquitto sends a whole backlog whatever it was asked, so there
/// is room for one for each packet id, and to spare.
pub const REQUESTS_MAX: usize = 2 * u16::MAX as usize;

/// MQTT's own limit. With a lower one, a broker would drop a message without a word or, in 3.1.1,
/// send it again at each connection for ever.
pub const PACKET_BYTES_MAX: u32 = 1 << 28;

/// Room for a Sparkplug birth of ten thousand metrics.
pub const PAYLOAD_BYTES_MAX: usize = 1 << 20;

/// Of messages that were read and not yet taken. A broker drops those at QoS 0 for a client that stops reading.
const BACKLOG_BYTES_MAX: usize = 32 << 20;
/// A broker has sent what it had kept for such a client once that has read for this long.
const DRAINED_AFTER: Duration = Duration::from_secs(2);

/// The broker sends a silent connection's will after one and a half of these.
pub const KEEP_ALIVE: Duration = Duration::from_secs(5);
/// A broker that is over its quota may answer pings, and leave a request unanswered for ever.
const ANSWER_WAIT: Duration = KEEP_ALIVE.saturating_mul(2);
/// Of the subscription that [fetches beside](Session::subscribe_and_fetch_beside) the lasting one.
const FETCH_ID: usize = (1 << 28) - 1;
const UNANSWERED: &str = "the broker has left a request unanswered";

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
    /// The broker's address.
    #[arg(long, env = "TIDEWATCH_MQTT_BROKER", value_name = "HOST:PORT")]
    #[arg(default_value = "127.0.0.1:1883")]
    broker: String,
    /// The version of MQTT. In 3.1.1, a broker does not say when it refuses a message.
    #[arg(long, env = "TIDEWATCH_MQTT_VERSION", default_value = "5")]
    mqtt_version: Version,
    /// The user name with which to log in to the broker.
    #[arg(long, env = "TIDEWATCH_MQTT_USER", value_name = "NAME")]
    broker_user: Option<String>,
    /// The password for the broker. Other users can read a command line, so prefer the environment
    /// variable.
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
    /// Nodes of two fleets may have one name, and must not have one session. `lead` is the purpose of
    /// the connection that [leads](super::lead), if the bridge has several jobs.
    pub fn for_bridge(
        &self,
        bridge: &str,
        fleet: Hash,
        lead: Option<&'static str>,
    ) -> Result<Broker> {
        let (host, port) = (self.broker.rsplit_once(':'))
            .and_then(|(host, port)| {
                Some((host.trim_matches(['[', ']']).into(), port.parse().ok()?))
            })
            .with_context(|| format!("--broker is HOST:PORT, not {:?}", self.broker))?;
        let tls = self.broker_ca.as_deref().map(trust::trusting).transpose()?.map(Arc::new);
        let password = self.broker_password.clone().unwrap_or_default();
        let login = self.broker_user.clone().map(|user| (user, password));
        let (version, bridge) = (self.mqtt_version, format!("{}-{bridge}", text::short(fleet)));
        let driver = runtime::Builder::new_current_thread().enable_all().build()?;
        let (runtime, lead) = (driver.handle().clone(), lead.map(Lead::new));
        thread::spawn(move || driver.block_on(std::future::pending::<()>()));
        Ok(Broker { host, port, tls, login, runtime, version, bridge, lead })
    }
}

pub struct Broker {
    host: String,
    pub port: u16,
    tls: Option<Arc<ClientConfig>>,
    pub login: Option<(String, String)>,
    /// All connections share it, since a runtime takes four files.
    pub runtime: Handle,
    version: Version,
    bridge: String,
    lead: Option<Arc<Lead>>,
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
        let Some(lead) = &self.lead else { return self.open(purpose, on_disconnect) };
        if purpose != lead.purpose {
            lead.follow()?;
            return self.open(purpose, on_disconnect);
        }
        let mut session = self.open(purpose, on_disconnect)?;
        let is_merged = self.merges_client_ids(purpose);
        if is_merged {
            session = self.open(purpose, OnDisconnect::Queue)?;
        }
        Ok(Session { _leading: Some(lead.note_connection(is_merged)), ..session })
    }

    /// Call it while the connection for `purpose` has a session. A client id that was never used resumes a session
    /// only if the broker takes it for that connection's, which is then evicted. Nothing is wiped or acknowledged.
    fn merges_client_ids(&self, purpose: &str) -> bool {
        let unused = format!("{purpose}-{:08x}", rand::random::<u32>());
        let Ok(trial) = self.open(&unused, OnDisconnect::Queue) else { return false };
        if !trial.welcome.is_resumed {
            // This leaves no session behind at the broker.
            _ = self.open(&unused, OnDisconnect::Forget);
        }
        trial.welcome.is_resumed
    }

    /// The address and the transport for the library. A connection for a retained state gets no messages. It goes
    /// without the [relay], so that each of hundreds takes only one file. The library would wait for a dead address
    /// for ever, so that is only for a name with one address.
    fn route(&self, on_disconnect: &OnDisconnect) -> Result<(String, Transport)> {
        let tls = self.tls.clone();
        let has_one_address =
            || (&*self.host, self.port).to_socket_addrs().is_ok_and(|it| it.count() == 1);
        if matches!(on_disconnect, OnDisconnect::Retain { .. }) && has_one_address() {
            let secure = tls.map(|it| Transport::tls_with_config(TlsConfiguration::Rustls(it)));
            return Ok((self.host.clone(), secure.unwrap_or_else(Transport::tcp)));
        }
        Ok((self.runtime.block_on(relay::open(&self.host, self.port, tls))?, Transport::unix()))
    }

    fn open(&self, purpose: &str, on_disconnect: OnDisconnect) -> Result<Session> {
        let id = format!("tidewatch-{}-{purpose}", self.bridge);
        let route = self.route(&on_disconnect).context("no connection to the broker")?;
        let (requests, mut events) = match self.version {
            Version::V5 => v5::connect(self, route, id, on_disconnect),
            Version::V3 => v3::connect(self, route, id, on_disconnect),
        };
        let (sender, packets) = mpsc::channel();
        let backlog = Arc::<Backlog>::default();
        let user = Arc::downgrade(&backlog);
        // On its own thread the connection stays alive while its user waits for the node. It ends
        // with no goodbye, which would cancel the will.
        let reader = thread::spawn(move || {
            let mut awaited = Awaited::default();
            for event in events.by_ref().take_while(|_| user.strong_count() > 0) {
                let Some(packet) = event.context("no connection to the broker").transpose() else {
                    continue;
                };
                let packet = packet.and_then(|it| awaited.follow(Backlog::excuse(&user, it)));
                if matches!(packet, Ok(Packet::Asked)) {
                    continue;
                }
                user.upgrade().inspect(|it| it.is_heard.store(true, Ordering::Relaxed));
                if matches!(packet, Ok(Packet::Alive)) {
                    continue;
                }
                Backlog::admit(&user, &packet);
                let failed = packet.is_err();
                if sender.send(packet).is_err() || failed {
                    break;
                }
            }
            events
        });
        let mut session = Session {
            requests,
            packets,
            _reader: reader,
            _leading: None,
            failure: Cell::new(None),
            backlog,
            welcome: Welcome::default(),
            answers: Cell::new(0),
            is_subscribed: Cell::new(false),
            fetch_id: Cell::new(None),
            keeps_flags: Cell::new(false),
            silence: Cell::default(),
            ready_after_answers: Cell::new(Some(0)),
        };
        let Packet::Welcome(welcome) = session.next()? else { bail!("the broker sent no welcome") };
        session.welcome = welcome;
        Ok(session)
    }
}

/// The requests that the broker has yet to answer. An answer may be behind messages, so each of those gives it time.
#[derive(Default)]
struct Awaited {
    count: usize,
    since: Duration,
}

impl Awaited {
    fn follow(&mut self, packet: Packet) -> Result<Packet> {
        match packet {
            Packet::Alive => {
                ensure!(self.count == 0 || uptime() < self.since + ANSWER_WAIT, UNANSWERED);
            }
            Packet::Asked if self.count > 0 => self.count += 1,
            Packet::Asked => (self.count, self.since) = (1, uptime()),
            Packet::Subscribed { at_least_once: false } => {
                bail!("the broker does not grant every subscription at QoS 1")
            }
            Packet::Subscribed { .. } | Packet::Fetched | Packet::Published { .. } => {
                (self.count, self.since) = (self.count.saturating_sub(1), uptime());
            }
            Packet::Welcome(_) | Packet::Message(_) => self.since = uptime(),
        }
        Ok(packet)
    }
}

/// What a connection's thread has read, and its user has yet to take.
#[derive(Default)]
struct Backlog {
    bytes: AtomicUsize,
    /// When it last had no room.
    full_at: Mutex<Option<Duration>>,
    /// The broker has sent something since its user last looked.
    is_heard: AtomicBool,
    /// The next subscription that the broker answers has asked for QoS 0.
    is_fetching: AtomicBool,
}

impl Backlog {
    fn excuse(backlog: &Weak<Backlog>, packet: Packet) -> Packet {
        let is_fetch = |it: Arc<Backlog>| it.is_fetching.swap(false, Ordering::SeqCst);
        match packet {
            Packet::Subscribed { .. } if backlog.upgrade().is_some_and(is_fetch) => Packet::Fetched,
            other => other,
        }
    }

    /// Waits for room, for as long as it has a user.
    fn admit(backlog: &Weak<Backlog>, packet: &Result<Packet>) {
        while let Some(Backlog { bytes, full_at, .. }) = backlog.upgrade().as_deref() {
            if bytes.load(Ordering::Relaxed) < BACKLOG_BYTES_MAX {
                bytes.fetch_add(Backlog::size(packet), Ordering::Relaxed);
                return;
            }
            *full_at.lock().expect("no holder panics") = Some(uptime());
            thread::sleep(LOOK_SOON);
        }
    }

    fn release(&self, packet: &Result<Packet>) {
        self.bytes.fetch_sub(Backlog::size(packet), Ordering::Relaxed);
    }

    fn size(packet: &Result<Packet>) -> usize {
        let Ok(Packet::Message(it)) = packet else { return size_of::<Packet>() };
        size_of::<Packet>() + it.topic.len() + it.payload.as_ref().map_or(0, Bytes::len)
    }
}

/// All that happens on a connection. `None` is something that needs no attention.
pub type Events = Box<dyn Iterator<Item = Result<Option<Packet>>> + Send>;

/// The library reads several packets at once, and reports an error ahead of those that it read before the error.
/// `poll` gives its next event, or those packets and then the error.
pub fn in_order(
    mut poll: impl FnMut() -> Result<Option<Packet>, (Vec<Packet>, Error)> + Send + 'static,
) -> Events {
    let mut last = VecDeque::new();
    Box::new(std::iter::from_fn(move || {
        last.pop_front().or_else(|| match poll() {
            Ok(event) => Some(Ok(event)),
            Err((read, error)) => {
                last.extend(read.into_iter().map(|it| Ok(Some(it))).chain([Err(error)]));
                last.pop_front()
            }
        })
    }))
}

#[derive(Clone, Copy, Default)]
pub struct Welcome {
    /// The broker has kept the subscriptions of an earlier connection.
    pub is_resumed: bool,
    /// It can say which subscription a message is for.
    pub has_subscription_ids: bool,
}

pub enum Packet {
    Welcome(Welcome),
    /// The bridge has sent a subscription, or a message at QoS 1.
    Asked,
    /// It says nothing else.
    Alive,
    Subscribed {
        at_least_once: bool,
    },
    /// The answer to a subscription that only fetches. What the broker has granted does not matter.
    Fetched,
    Published {
        refusal: Option<String>,
    },
    Message(Message),
}

/// What is known of whether a message was retained.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Retention {
    Unretained,
    /// The broker clears the flag of whatever it passes on as it comes.
    Untold,
    /// Its publisher asked for that, and it came as any other does.
    Published,
    /// The subscription brought it, or may have. It may be days old.
    Stored,
}

impl Retention {
    pub fn of_flag(is_set: bool) -> Retention {
        if is_set { Retention::Stored } else { Retention::Untold }
    }

    pub fn is_flagged(self) -> bool {
        matches!(self, Retention::Published | Retention::Stored)
    }
}

pub struct Message {
    pub topic: String,
    payload: Option<Bytes>,
    pub retention: Retention,
    /// Of the subscription that it is for.
    pub subscription_id: Option<usize>,
    /// When it was read from the connection.
    pub received: Duration,
    /// The broker says that it has sent it before.
    pub is_resent: bool,
    /// Zero for one that takes no acknowledgement.
    pub id: u16,
}

impl Message {
    pub fn new(topic: String, payload: Bytes, retention: Retention, id: u16) -> Message {
        let payload = (payload.len() <= PAYLOAD_BYTES_MAX).then_some(payload);
        Message {
            topic,
            payload,
            retention,
            subscription_id: None,
            received: uptime(),
            is_resent: false,
            id,
        }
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

/// What MQTT 5 lets a subscription ask for.
#[derive(Clone, Copy)]
pub struct Terms {
    /// It brings what is retained.
    pub fetches: bool,
    /// A message has the retain flag if its publisher set it.
    pub keeps_flags: bool,
    pub id: Option<usize>,
    /// Otherwise it is at QoS 0.
    pub at_least_once: bool,
}

impl Terms {
    /// All that MQTT 3.1.1 has.
    const PLAIN: Terms = Terms { fetches: true, keeps_flags: false, id: None, at_least_once: true };
}

pub trait Requests {
    fn subscribe(&self, filters: Vec<String>) -> Result<()> {
        self.subscribe_on(filters, Terms::PLAIN)
    }
    fn subscribe_on(&self, filters: Vec<String>, terms: Terms) -> Result<()>;
    fn unsubscribe(&self, filter: &str) -> Result<()>;
    fn publish(&self, topic: &str, payload: Vec<u8>, delivery: Delivery) -> Result<()>;
    fn acknowledge(&self, id: u16) -> Result<()>;
    /// Asks something that changes nothing, if the connection's own pings may be too rare.
    fn ping(&self) -> Result<()> {
        Ok(())
    }
}

pub struct Session {
    pub requests: Box<dyn Requests>,
    packets: Receiver<Result<Packet>>,
    /// It keeps the library's end of `requests` open. So no request fails for a connection that has ended, and the
    /// user learns of the end only after every message that came before it.
    _reader: JoinHandle<Events>,
    _leading: Option<Leading>,
    /// Why the connection has ended, while its last messages are with the user.
    failure: Cell<Option<Error>>,
    backlog: Arc<Backlog>,
    pub welcome: Welcome,
    answers: Cell<usize>,
    is_subscribed: Cell<bool>,
    /// Of the subscription that brings what is retained, if the one that stays keeps flags.
    fetch_id: Cell<Option<usize>>,
    /// The broker has been seen to.
    keeps_flags: Cell<bool>,
    /// How long its user has waited with no sign of the broker, and whether that has been pinged.
    silence: Cell<(Duration, bool)>,
    /// Until it has logged that it is subscribed.
    ready_after_answers: Cell<Option<usize>>,
}

impl Session {
    fn next(&self) -> Result<Packet> {
        let packet = self.packets.recv_timeout(ANSWER_WAIT).map_err(|error| match error {
            RecvTimeoutError::Timeout => anyhow!(UNANSWERED),
            RecvTimeoutError::Disconnected => anyhow!("no connection to the broker"),
        })?;
        self.backlog.release(&packet);
        packet
    }

    /// Where the protocol can, a message then has the retain flag if its publisher set it, in the queue too.
    /// So what was retained before is fetched under an id, by a subscription that is replaced at once. A message
    /// that is published in that moment may pass for a fetched one, so this is for users that heed both kinds.
    pub fn subscribe_as_published(&self, filters: Vec<String>) -> Result<()> {
        let fetches = !self.welcome.has_subscription_ids;
        let lasting = Terms { fetches, keeps_flags: true, ..Terms::PLAIN };
        if !fetches {
            // Some brokers keep the terms that a subscription had first.
            self.requests.subscribe_on(filters.clone(), lasting)?;
            let id = Some(rand::random_range(1..1 << 28));
            self.fetch_id.set(id);
            self.requests.subscribe_on(filters.clone(), Terms { id, ..Terms::PLAIN })?;
        }
        self.requests.subscribe_on(filters, lasting)
    }

    /// The same, for a user that ignores what is fetched. The lasting subscription never fetches, and the other has
    /// filters of its own and QoS 0. So whatever takes an acknowledgement was published, whenever the link fails.
    ///
    /// It needs subscription ids, and must be the connection's first request.
    pub fn subscribe_and_fetch_beside(&self, filters: Vec<String>) -> Result<()> {
        let twins = filters.iter().filter_map(|it| Some(format!("{}+/#", it.strip_suffix('#')?)));
        let twins = Vec::from_iter(twins);
        self.fetch_id.set(Some(FETCH_ID));
        self.backlog.is_fetching.store(true, Ordering::SeqCst);
        let fetching = Terms { id: Some(FETCH_ID), at_least_once: false, ..Terms::PLAIN };
        self.requests.subscribe_on(twins.clone(), fetching)?;
        let lasting = Terms { fetches: false, keeps_flags: true, ..Terms::PLAIN };
        self.requests.subscribe_on(filters, lasting)?;
        twins.iter().try_for_each(|twin| self.requests.unsubscribe(twin))
    }

    /// Its subscriptions are not logged.
    pub fn unannounced(self) -> Session {
        self.ready_after_answers.set(None);
        self
    }

    /// Whoever waits for the log's word may count on that first message being ahead of theirs.
    pub fn be_ready_once_answered(&self) {
        self.ready_after_answers.set(Some(1));
    }

    /// Says once that the connection had to stop reading, when all that the broker kept meanwhile is among the
    /// messages up to this one, or there are none.
    pub fn take_overflow(&self, last: Option<&Message>) -> bool {
        let reached = last.map_or_else(uptime, |it| it.received);
        let mut full_at = self.backlog.full_at.lock().expect("no holder panics");
        full_at.take_if(|at| reached >= *at + DRAINED_AFTER).is_some()
    }

    /// `None` for a second copy of a message that the lasting subscription brings too.
    fn place(&self, mut message: Message) -> Option<Message> {
        let Some(id) = self.fetch_id.get() else { return Some(message) };
        if id == FETCH_ID && message.subscription_id == Some(id) {
            if message.id == 0 {
                return message.retention.is_flagged().then_some(message);
            }
            // This broker sends one copy for both subscriptions.
            message.subscription_id = None;
        }
        let retention = match message.retention {
            fetched if message.subscription_id == Some(id) => fetched,
            // An earlier connection fetched it, and ended before it was acknowledged.
            Retention::Stored if message.subscription_id.is_some() => Retention::Stored,
            Retention::Stored => Retention::Published,
            // Some brokers keep the terms that a session's subscription had first, which an earlier release made.
            _ if self.keeps_flags.get() || !self.welcome.is_resumed => Retention::Unretained,
            untold => untold,
        };
        self.keeps_flags.update(|it| it || retention == Retention::Published);
        Some(Message { retention, ..message })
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
        self.failure.take().map_or(Ok(()), Err)?;
        let first = match self.packets.recv_timeout(patience) {
            Err(RecvTimeoutError::Timeout) => {
                return self.hear_nothing(patience).map(|()| Vec::new());
            }
            first => first.context("no connection to the broker")?,
        };
        let mut messages = Vec::new();
        for packet in [first].into_iter().chain(self.packets.try_iter()).take(IN_FLIGHT_MAX) {
            self.backlog.release(&packet);
            match packet {
                Ok(Packet::Message(message)) => messages.extend(self.place(message)),
                Ok(Packet::Subscribed { .. }) => self.is_subscribed.set(true),
                Ok(Packet::Published { .. }) => self.answers.update(|it| it + 1),
                Ok(Packet::Welcome(_) | Packet::Asked | Packet::Alive | Packet::Fetched) => {}
                Err(error) if messages.is_empty() => return Err(error),
                // Those sent at QoS 0 won't come again, nor any if the broker has crashed.
                Err(error) => self.failure.set(Some(error)),
            }
        }
        let is_ready = |answers| self.is_subscribed.get() && self.answers() >= answers;
        if self.ready_after_answers.get().is_some_and(is_ready) {
            self.ready_after_answers.set(None);
            tracing::info!("subscribed");
        }
        Ok(messages)
    }

    /// In MQTT 5 a broker may set a far longer keep-alive than it was asked for.
    fn hear_nothing(&self, waited: Duration) -> Result<()> {
        let is_heard = self.backlog.is_heard.swap(false, Ordering::Relaxed);
        let (before, was_pinged) = self.silence.take();
        if !is_heard {
            let silence = before + waited;
            ensure!(silence < KEEP_ALIVE * 4, "the broker does not answer");
            self.silence.set((silence, silence >= KEEP_ALIVE * 2));
            if self.silence.get().1 && !was_pinged {
                self.requests.ping()?;
            }
        }
        Ok(())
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
