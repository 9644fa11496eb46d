//! Real sockets on loopback, but a clock of the test's own: a datagram is in the other socket
//! once it is sent, so nothing here waits or depends on the machine's speed.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tidewatch_fleet::trial;
use tidewatch_host::release::{Format, THIS};
use tidewatch_node::MESSAGE_BYTES_MAX;

use super::*;

const MEMBERS: usize = 4;
const STEP: Duration = Duration::from_millis(20);

#[derive(Debug, PartialEq)]
enum Seen {
    Dialed(usize),
    Answered(usize),
    OnWire10(usize),
    Lost(usize),
    Unrecognised(PublicKey),
    BlackHole(bool),
    Heard(usize, Vec<u8>),
}
use Seen::*;

struct End {
    index: usize,
    transport: Transport,
    meters: Arc<Meters>,
    seen: Vec<Seen>,
    notes_holes: bool,
}

fn end_at(index: usize, address: SocketAddr, fleet: Hash) -> End {
    let key = &trial::member_key(index);
    let station =
        Station { plan: address.into(), answers: true, fleet, key, caps: vec![Caps::default()] };
    let meters = Arc::<Meters>::default();
    // A process that another test is starting holds a copy of each socket for a moment.
    let wait = |_: &_| std::thread::sleep(STEP);
    let bind = |_| Transport::bind(&station, meters.clone()).inspect_err(wait).ok();
    End {
        index,
        transport: (0..1000).find_map(bind).expect("the address is free"),
        meters,
        seen: vec![],
        notes_holes: false,
    }
}

fn end(index: usize) -> End {
    end_at(index, ([127, 0, 0, 1], 0).into(), Hash::ZERO)
}

fn id(index: usize) -> MemberId {
    MemberId(index as u16)
}

impl End {
    fn address(&self) -> SocketAddr {
        self.transport.address().unwrap()
    }

    fn dial(&mut self, now: Instant, other: &End) {
        let key = trial::member_key(other.index).public();
        self.transport.dial(now, id(other.index), Some(key), other.address().into());
    }

    fn receive(&mut self, now: Instant) {
        let admits = |key: &PublicKey| {
            (0..MEMBERS).find(|&it| trial::member_key(it).public() == *key).map(id)
        };
        for input in self.transport.receive(now, admits) {
            self.seen.extend(match input {
                Input::Connected { peer, dialed: true, .. } => Some(Dialed(peer.index())),
                Input::Connected { peer, dialed: false, .. } => Some(Answered(peer.index())),
                Input::SpeaksWire10(peer) => Some(OnWire10(peer.index())),
                Input::Disconnected(peer) => Some(Lost(peer.index())),
                Input::Unrecognised(key, _) => Some(Unrecognised(key)),
                Input::Received { peer, bytes } => Some(Heard(peer.index(), bytes)),
                Input::Network(Notice::BlackHole(_, is_one)) if self.notes_holes => {
                    Some(BlackHole(is_one))
                }
                _ => None,
            });
        }
    }

    fn drop_a_packet(&mut self) {
        self.transport.sockets.open[0].1.receive(Duration::ZERO);
    }

    fn take(&mut self) -> Vec<Seen> {
        mem::take(&mut self.seen)
    }
}

/// What is sent in one step arrives in the next.
fn step(now: &mut Instant, by: Duration, ends: &mut [&mut End]) {
    *now += by;
    ends.iter_mut().for_each(|end| end.receive(*now));
    ends.iter_mut().for_each(|end| end.transport.transmit(*now));
}

fn run(now: &mut Instant, seconds: u32, ends: &mut [&mut End]) {
    (0..seconds * 50).for_each(|_| step(now, STEP, ends));
}

fn linked_pair() -> (Instant, End, End) {
    let (mut now, mut a, mut b) = (Instant::now(), end(0), end(1));
    a.dial(now, &b);
    run(&mut now, 1, &mut [&mut a, &mut b]);
    assert_eq!((a.take(), b.take()), (vec![Dialed(1)], vec![Answered(0)]));
    (now, a, b)
}

fn assert_they_talk(now: &mut Instant, a: &mut End, b: &mut End) {
    a.transport.send(*now, id(b.index), Lane::Control, b"ping".into());
    b.transport.send(*now, id(a.index), Lane::Control, b"pong".into());
    run(now, 1, &mut [a, b]);
    assert_eq!(a.take(), [Heard(b.index, b"pong".into())]);
    assert_eq!(b.take(), [Heard(a.index, b"ping".into())]);
}

#[test]
fn an_ordered_lane_delivers_everything_in_order_through_loss() {
    let (mut now, mut a, mut b) = linked_pair();
    let lengths = [0, 1, 64, 1200, MESSAGE_BYTES_MAX, 7, 20_000, MESSAGE_BYTES_MAX, 1];
    let messages = || lengths.iter().zip(0..).map(|(&length, fill)| vec![fill; length]);
    messages().for_each(|message| a.transport.send(now, id(1), Lane::Bulk, message));
    for _ in 0..200 {
        b.drop_a_packet();
        (0..3).for_each(|_| step(&mut now, STEP, &mut [&mut a, &mut b]));
    }
    assert!(b.take().into_iter().eq(messages().map(|message| Heard(0, message))));
}

#[test]
fn decisions_overtake_a_backlog_of_bulk() {
    let (mut now, mut a, mut b) = linked_pair();
    (0..8).for_each(|_| a.transport.send(now, id(1), Lane::Bulk, vec![0; MESSAGE_BYTES_MAX]));
    step(&mut now, STEP, &mut [&mut a, &mut b]);
    for (lane, length) in [(Lane::Control, 3), (Lane::Express, 5000), (Lane::Express, 1100)] {
        a.transport.send(now, id(1), lane, vec![1; length]);
    }
    run(&mut now, 10, &mut [&mut a, &mut b]);
    let is_bulk = |seen: &Seen| matches!(seen, Heard(_, bytes) if bytes[0] == 0);
    let bulk: Vec<bool> = b.take().iter().map(is_bulk).collect();
    assert_eq!((bulk.len(), bulk[4..].contains(&false)), (11, false), "{bulk:?}");
}

#[test]
fn acknowledgements_ride_on_data() {
    let (mut now, mut a, mut b) = (Instant::now(), end(0), end(1));
    a.dial(now, &b);
    let mut exchange = |a: &mut End, b: &mut End| {
        let before = a.meters.packets_sent.get();
        for _ in 0..100 {
            a.transport.send(now, id(1), Lane::Express, vec![0; 300]);
            a.transport.send(now, id(1), Lane::Observed, vec![0; 300]);
            step(&mut now, 5 * STEP, &mut [a, b]);
            b.transport.send(now, id(0), Lane::Express, vec![0; 300]);
            step(&mut now, 5 * STEP, &mut [a, b]);
        }
        a.meters.packets_sent.get() - before
    };
    exchange(&mut a, &mut b);
    assert_eq!(exchange(&mut a, &mut b), 100);
}

#[test]
fn dials_that_cross_leave_one_link_whatever_their_timing() {
    for (head_start, swapped) in (0..4).flat_map(|ticks| [(ticks, false), (ticks, true)]) {
        let (mut now, mut a, mut b) = (Instant::now(), end(swapped.into()), end((!swapped).into()));
        a.dial(now, &b);
        (0..head_start).for_each(|_| step(&mut now, STEP, &mut [&mut a, &mut b]));
        b.dial(now, &a);
        run(&mut now, 5, &mut [&mut a, &mut b]);
        let last = (a.take().pop().unwrap(), b.take().pop().unwrap());
        assert!(matches!(last, (Dialed(_), Answered(_)) | (Answered(_), Dialed(_))), "{last:?}");
        assert_they_talk(&mut now, &mut a, &mut b);
    }
}

#[test]
fn a_member_that_dials_again_from_a_new_address_replaces_its_old_link() {
    let (mut now, _, mut b) = linked_pair();
    let mut a = end(0);
    a.dial(now, &b);
    run(&mut now, 1, &mut [&mut a, &mut b]);
    assert_eq!((a.take(), b.take()), (vec![Dialed(1)], vec![Lost(0), Answered(0)]));
    assert_they_talk(&mut now, &mut a, &mut b);
}

#[test]
fn a_link_follows_a_vessel_to_its_new_address() {
    let (mut now, mut a, mut b) = linked_pair();
    a.transport.sockets.follow(&SocketAddr::from(([127, 0, 0, 2], 0)).into()).unwrap();
    assert_they_talk(&mut now, &mut a, &mut b);
}

#[test]
fn a_restarted_peer_says_at_once_that_the_old_link_is_gone() {
    let (mut now, mut a, b) = linked_pair();
    let address = b.address();
    drop(b);
    let mut b = end_at(1, address, Hash::ZERO);
    a.transport.send(now, id(1), Lane::Control, vec![0; 20]);
    run(&mut now, 1, &mut [&mut a, &mut b]);
    assert_eq!((a.take(), b.take()), (vec![Lost(1)], vec![]));
}

#[test]
fn last_words_arrive_before_a_hang_up() {
    let (mut now, mut a, mut b) = linked_pair();
    a.transport.send(now, id(1), Lane::Control, b"full".into());
    a.transport.hang_up(now, id(1));
    run(&mut now, 5, &mut [&mut a, &mut b]);
    assert_eq!((a.take(), b.take()), (vec![], vec![Heard(0, b"full".into()), Lost(0)]));
    assert!(a.transport.links.is_empty() && b.transport.links.is_empty());
}

#[test]
fn a_non_member_is_never_heard() {
    let (mut now, mut outsider, mut b) = (Instant::now(), end(MEMBERS), end(1));
    outsider.dial(now, &b);
    for _ in 0..50 {
        outsider.receive(now);
        outsider.transport.send(now, id(1), Lane::Express, b"let me in".into());
        step(&mut now, STEP, &mut [&mut outsider, &mut b]);
    }
    assert_eq!((outsider.take(), b.take()), (vec![Dialed(1), Lost(1)], vec![]));
}

#[test]
fn a_dial_fails_on_an_impostor_another_fleet_or_silence() {
    let (mut now, mut a, mut impostor, silent) = (Instant::now(), end(0), end(2), end(3));
    let mut foreign = end_at(2, ([127, 0, 0, 1], 0).into(), Hash([1; 32]));
    a.transport.dial(now, id(1), Some(trial::member_key(1).public()), impostor.address().into());
    a.dial(now, &foreign);
    a.dial(now, &silent);
    run(&mut now, 10, &mut [&mut a, &mut impostor, &mut foreign]);
    assert_eq!(a.take(), [Unrecognised(trial::member_key(2).public()), Lost(1), Lost(2), Lost(3)]);
    assert_eq!((impostor.take(), foreign.take()), (vec![], vec![]));
}

const NEXT_FORMAT: Format = Format { version: THIS.wire[0].version + 1, translation: None };

#[test]
fn a_dial_fails_between_two_formats() {
    let (mut now, mut newer, mut older) = (Instant::now(), end(0), end(1));
    newer.transport.tls.offer = wire::Offer::new(Hash::ZERO, &[NEXT_FORMAT]);
    newer.dial(now, &older);
    run(&mut now, 10, &mut [&mut newer, &mut older]);
    assert_eq!((newer.take(), older.take()), (vec![Lost(1)], vec![]));
}

#[test]
fn an_oversized_message_ends_the_link() {
    let (mut now, mut a, mut b) = linked_pair();
    a.transport.send(now, id(1), Lane::Bulk, vec![0; MESSAGE_BYTES_MAX + 1]);
    run(&mut now, 1, &mut [&mut a, &mut b]);
    assert_eq!(b.take(), [Lost(0)]);
}

#[test]
fn a_flood_of_handshakes_is_bounded_and_a_member_still_gets_through() {
    let (mut now, mut a, mut b) = (Instant::now(), end(0), end(1));
    let mut flood = end_at(MEMBERS, ([127, 0, 0, 3], 0).into(), Hash::ZERO);
    let key = trial::member_key(1).public();
    for wave in 0..50 {
        (0..10).for_each(|dial| {
            flood.transport.dial(now, id(wave * 10 + dial), Some(key), b.address().into())
        });
        flood.transport.transmit(now);
        if wave == 25 {
            a.dial(now, &b);
        }
        step(&mut now, STEP, &mut [&mut a, &mut b]);
    }
    assert_eq!(b.take(), [Answered(0)]);
    assert_eq!(b.transport.links.len(), strangers::STRANGERS_UNCHECKED_MAX + 1);
}

#[test]
fn noise_and_mangled_copies_of_real_packets_disturb_no_link() {
    let (mut now, mut a, mut b) = linked_pair();
    let (mut caller, vandal) = (end(2), std::net::UdpSocket::bind("127.0.0.4:0").unwrap());
    caller.dial(now, &b);
    a.transport.send(now, id(1), Lane::Express, vec![0; 200]);
    step(&mut now, STEP, &mut [&mut a, &mut caller]);
    let overheard: Vec<_> =
        std::iter::from_fn(|| b.transport.sockets.open[0].1.receive(Duration::ZERO)).collect();
    assert!(overheard.len() >= 2);

    let mut rng = StdRng::seed_from_u64(1);
    for _ in 0..200 {
        for packet in overheard.iter().cycle().take(20) {
            let mut bytes = packet.bytes.to_vec();
            let at = rng.random_range(0..40);
            match rng.random_range(0..3) {
                0 => bytes[at] ^= rng.random_range(1..=255),
                1 => bytes.truncate(at),
                _ => rng.fill(&mut bytes[..]),
            }
            vandal.send_to(&bytes, b.address()).unwrap();
        }
        step(&mut now, STEP, &mut [&mut a, &mut b]);
    }
    assert_they_talk(&mut now, &mut a, &mut b);
}

#[test]
fn what_is_said_on_a_link_can_not_be_read_from_its_packets() {
    let secret = b"lock out T042";
    for lane in [Lane::Express, Lane::Control] {
        let (mut now, mut a, mut b) = linked_pair();
        a.transport.send(now, id(1), lane, secret.repeat(20));
        step(&mut now, STEP, &mut [&mut a]);
        let mut overheard = Vec::new();
        while let Some(packet) = b.transport.sockets.open[0].1.receive(Duration::ZERO) {
            overheard.extend_from_slice(&packet.bytes);
        }
        assert!(overheard.len() > secret.len() * 20);
        assert!(!overheard.windows(secret.len()).any(|bytes| bytes == secret));
    }
}

#[test]
fn a_socket_with_several_addresses_answers_from_the_one_that_was_called() {
    let (mut now, mut a) = (Instant::now(), end(0));
    let mut b = end_at(1, ([0, 0, 0, 0], 0).into(), Hash::ZERO);
    let second = SocketAddr::from(([127, 0, 0, 9], b.address().port()));
    a.transport.dial(now, id(1), Some(trial::member_key(1).public()), second.into());
    run(&mut now, 1, &mut [&mut a, &mut b]);
    assert_eq!((a.take(), b.take()), (vec![Dialed(1)], vec![Answered(0)]));
    assert_they_talk(&mut now, &mut a, &mut b);
}

#[test]
fn a_visitor_has_one_place_for_its_address_and_a_bounded_say() {
    let (mut now, mut host, mut inputs) = (Instant::now(), end(1), Vec::new());
    let mut visitors = [end(MEMBERS), end(MEMBERS + 1)];
    visitors.iter_mut().for_each(|it| it.dial(now, &host));
    let first = trial::member_key(MEMBERS).public();
    let place = |key: &PublicKey| Some(MemberId(BOOTSTRAP.0 - 1 - u16::from(*key == first)));
    for _ in 0..50 {
        for visitor in &mut visitors {
            (0..100).for_each(|_| visitor.transport.send(now, id(1), Lane::Control, vec![1]));
            visitor.transport.send(now, id(1), Lane::Express, vec![2]);
            step(&mut now, STEP, &mut [visitor]);
        }
        inputs.extend(host.transport.receive(now, place));
        host.transport.transmit(now);
    }
    let count = |is_one: fn(&&Input) -> bool| inputs.iter().filter(is_one).count() as u64;
    assert_eq!(count(|it| matches!(it, Input::Proved(..))), 1);
    assert_eq!(count(|it| matches!(it, Input::Received { .. })), VISITOR_MESSAGES_MAX);
}

#[test]
fn streams_go_on_over_a_path_that_loses_large_packets_from_before_or_after_the_handshake() {
    for at_first in [1200, pieces::SMALL_BYTES_MAX] {
        let (mut now, mut a, mut b) = (Instant::now(), End { notes_holes: true, ..end(0) }, end(1));
        let router = std::net::UdpSocket::bind("127.0.0.5:0").unwrap();
        router.set_nonblocking(true).unwrap();
        let key = Some(trial::member_key(1).public());
        a.transport.dial(now, id(1), key, router.local_addr().unwrap().into());
        let mut minute = |bytes_max: usize| {
            for turn in 0..3000 {
                if turn % 10 == 0 {
                    a.transport.send(now, id(1), Lane::Express, vec![0]);
                }
                if turn == 500 {
                    a.transport.send(now, id(1), Lane::Control, vec![1; 20_000]);
                }
                step(&mut now, STEP, &mut [&mut a, &mut b]);
                let mut packet = [0; 1500];
                while let Ok((length, from)) = router.recv_from(&mut packet) {
                    let to = if from == a.address() { b.address() } else { a.address() };
                    if length <= bytes_max {
                        router.send_to(&packet[..length], to).unwrap();
                    }
                }
            }
            let heard =
                b.take().into_iter().filter(|it| matches!(it, Heard(_, it) if it.len() > 1));
            assert!(heard.eq([Heard(0, vec![1; 20_000])]), "{bytes_max} after {at_first}");
            a.take().pop()
        };
        let seen = [at_first, pieces::SMALL_BYTES_MAX].map(&mut minute);
        assert_eq!(seen.into_iter().flatten().last(), Some(BlackHole(true)));
        assert_eq!(minute(1200), Some(BlackHole(false)));
    }
}

/// While it has any, the shaper may hold back none of its packets.
#[test]
fn a_link_knows_when_its_datagrams_have_left() {
    let (mut now, mut a, _b) = linked_pair();
    let handle = a.transport.linked[&id(1)];
    a.transport.send(now, id(1), Lane::Express, vec![0; 20]);
    assert!(a.transport.link(handle).has_datagrams());
    step(&mut now, STEP, &mut [&mut a]);
    assert!(!a.transport.link(handle).has_datagrams());
}

/// Two ends with a geostationary hop between them.
struct Hop {
    now: Instant,
    ends: [End; 2],
    router: std::net::UdpSocket,
    flying: std::collections::VecDeque<(Instant, SocketAddr, Vec<u8>)>,
    loss: f64,
    rng: StdRng,
}

impl Hop {
    fn linked(wire: &'static [Format]) -> Hop {
        let (now, mut ends) = (Instant::now(), [end(0), end(1)]);
        let router = std::net::UdpSocket::bind("127.0.0.6:0").unwrap();
        router.set_nonblocking(true).unwrap();
        ends[0].transport.tls.offer = wire::Offer::new(Hash::ZERO, wire);
        let key = Some(trial::member_key(1).public());
        ends[0].transport.dial(now, id(1), key, router.local_addr().unwrap().into());
        let (flying, rng) = (Default::default(), StdRng::seed_from_u64(1));
        let mut hop = Hop { now, ends, router, flying, loss: 0.0, rng };
        (0..250).for_each(|_| hop.step());
        let told = |link, peer| {
            Vec::from_iter(
                [link].into_iter().chain((wire[0].version == 10).then_some(OnWire10(peer))),
            )
        };
        assert_eq!(hop.ends.each_mut().map(End::take), [told(Dialed(1), 1), told(Answered(0), 0)]);
        hop
    }

    fn step(&mut self) {
        step(&mut self.now, STEP, &mut self.ends.each_mut());
        let (mut packet, [first, second]) = ([0; 1500], self.ends.each_ref().map(End::address));
        while let Ok((length, from)) = self.router.recv_from(&mut packet) {
            if !self.rng.random_bool(self.loss) {
                let to = if from == first { second } else { first };
                self.flying.push_back((self.now + 14 * STEP, to, packet[..length].into()));
            }
        }
        while let Some((_, to, packet)) = self.flying.pop_front_if(|it| it.0 <= self.now) {
            self.router.send_to(&packet, to).unwrap();
        }
    }

    /// Each end sends twice a second, as in rounds. Gives how long each of the first end's `requests` took.
    fn time_requests(&mut self, requests: usize) -> Vec<Duration> {
        let (mut sent, mut waits) = (Vec::new(), Vec::new());
        while waits.len() < requests {
            for (at, end) in self.ends.iter_mut().enumerate() {
                if self.rng.random_ratio(1, 25) {
                    end.transport.send(self.now, id(1 - at), Lane::Express, vec![0; 150]);
                }
            }
            if self.rng.random_ratio(1, 100) {
                self.ends[0].transport.send(self.now, id(1), Lane::Control, vec![1]);
                sent.push(self.now);
            }
            self.step();
            for _ in self.ends[1].take().iter().filter(|it| **it == Heard(0, vec![1])) {
                waits.push(self.now - sent[waits.len()]);
            }
        }
        waits.sort_unstable();
        waits
    }
}

#[test]
fn an_acknowledgement_waits_for_data_no_longer_than_the_peers_release_allows() {
    for (wire, allowed_ms) in [(THIS.wire, 400..=600), (&THIS.wire[1..], 100..=300)] {
        let mut hop = Hop::linked(wire);
        hop.time_requests(10);
        let handle = hop.ends[1].transport.linked[&id(0)];
        let waited = hop.ends[1].transport.link(handle).patience();
        assert!(allowed_ms.contains(&waited.as_millis()), "{waited:?}");
    }
}

#[test]
fn late_acknowledgements_leave_the_round_trip_true_and_requests_prompt_in_a_fade() {
    for loss in [0.005, 0.06] {
        let mut hop = Hop { loss, ..Hop::linked(THIS.wire) };
        let (began, waits) = (hop.now, hop.time_requests(1000));
        let End { transport, meters, .. } = &mut hop.ends[0];
        let round_trip = transport.link(transport.linked[&id(1)]).connection.rtt();
        let packets_s = meters.packets_sent.get() as f64 / (hop.now - began).as_secs_f64();
        let [p95, p99] = [waits[949], waits[989]];
        println!("loss {loss}: {packets_s:.2} packets/s, p95 {p95:?}, p99 {p99:?}, {round_trip:?}");
        assert!((590..680).contains(&round_trip.as_millis()) && p99 < Duration::from_secs(4));
    }
}

#[test]
fn the_node_is_told_of_a_lone_acknowledgement_in_time_to_send_something_with_it() {
    let mut hop = Hop::linked(THIS.wire);
    let (mut unannounced, mut announced) = (0, 0);
    for turn in 0..1000 {
        if turn % 40 == 0 {
            hop.ends[0].transport.send(hop.now, id(1), Lane::Express, vec![0]);
        }
        let is_told = hop.ends[1].transport.departures(hop.now + STEP)
            != Input::Departing(Default::default());
        let before = hop.ends[1].meters.packets_sent.get();
        hop.step();
        let sent = hop.ends[1].meters.packets_sent.get() - before;
        *(if is_told { &mut announced } else { &mut unannounced }) += sent;
        assert!(!is_told || sent == 1);
    }
    // The rest are the shaper's own reports.
    assert!(announced >= 8 && unannounced <= 17, "{announced} and {unannounced}");
}

#[test]
fn express_messages_leave_in_the_order_that_the_node_sent_them() {
    use nix::sys::socket::sockopt::ReceiveTimestamp;
    use nix::sys::socket::{ControlMessageOwned, MsgFlags, recvmsg, setsockopt};

    let (mut now, [mut a, mut b, mut c, mut d]) = (Instant::now(), [0, 1, 2, 3].map(end));
    [&b, &c, &d].into_iter().for_each(|other| a.dial(now, other));
    run(&mut now, 2, &mut [&mut a, &mut b, &mut c, &mut d]);
    // Bare sockets take the peers' places, since only the kernel's stamps show which packet came first.
    let sockets = [b, c, d].map(|end| {
        let address = end.address();
        drop(end);
        let bind = |_| std::net::UdpSocket::bind(address).inspect_err(|_| std::thread::sleep(STEP));
        let socket = (0..1000).map(bind).find_map(Result::ok).expect("the address is free");
        setsockopt(&socket, ReceiveTimestamp, &true).unwrap();
        socket
    });
    let arrival = |peer: usize| {
        let (mut packet, mut ancillary) = ([0; 1500], nix::cmsg_space!(nix::sys::time::TimeVal));
        let socket = std::os::fd::AsRawFd::as_raw_fd(&sockets[peer - 1]);
        let parts = &mut [io::IoSliceMut::new(&mut packet)];
        let read = recvmsg::<()>(socket, parts, Some(&mut ancillary), MsgFlags::empty()).unwrap();
        match read.cmsgs().unwrap().next() {
            Some(ControlMessageOwned::ScmTimestamp(stamp)) => stamp,
            other => panic!("the packet has no stamp: {other:?}"),
        }
    };
    for order in [[1, 2, 3], [3, 2, 1], [2, 1, 3], [1, 3, 2]] {
        order.iter().for_each(|&peer| a.transport.send(now, id(peer), Lane::Express, vec![1]));
        a.transport.transmit(now);
        assert!(order.map(arrival).is_sorted(), "{order:?}");
    }
}
