//! The emulator and firewall, held against plain UDP sockets in a private namespace.
//!
//! A busy machine can only make packets later, so no test here sets an upper limit on time.

use std::net::{Ipv4Addr, SocketAddrV4, UdpSocket};
use std::thread;
use std::time::{Duration, Instant};

use tidewatch_lab::net::{
    Addressing, Direction, Emulator, Firewall, Link, Profile, Station, Traffic, Weather, namespace,
};

/// Runs the calling test again inside a namespace, and `test` only there.
fn in_namespace(test: impl FnOnce()) {
    if namespace::is_inside() {
        namespace::raise_loopback().unwrap();
        return test();
    }
    let name = thread::current().name().unwrap().to_owned();
    let arguments = [&name, "--exact", "--include-ignored", "--nocapture", "--format=terse"];
    assert!(
        namespace::enter(namespace::Network::Private, arguments.map(Into::into)).unwrap().success()
    );
}

struct Bench {
    sockets: Vec<UdpSocket>,
    firewall: Firewall,
    emulator: Emulator,
}

impl Bench {
    /// The last station only dials out.
    fn new(count: u16, link: Link, addressing: Addressing) -> Self {
        let address = |n: u16| match addressing {
            Addressing::Ip | Addressing::Routed => {
                SocketAddrV4::new(Ipv4Addr::from(0x7f01_0001 + u32::from(n)), 7400)
            }
            Addressing::IpAndPort => SocketAddrV4::new(Ipv4Addr::LOCALHOST, 7400 + n),
        };
        let station = |n: u16| Station::new(n.into(), address(n), link, n == count - 1);
        let stations: Vec<_> = (0..count).map(station).collect();
        let emulator = Emulator::start(&stations, addressing, 1).unwrap();
        emulator.measure_lag();
        let firewall = Firewall::install(&stations, addressing, emulator.queues()).unwrap();
        let sockets = (0..count).map(|n| UdpSocket::bind(address(n)).unwrap()).collect();
        Self { sockets, firewall, emulator }
    }

    fn send(&self, from: usize, to: usize, bytes: usize) {
        let to = self.sockets[to].local_addr().unwrap();
        self.sockets[from].send_to(&vec![0; bytes], to).unwrap();
    }

    fn receive(&self, at: usize, patience: Duration) -> bool {
        self.sockets[at].set_read_timeout(Some(patience)).unwrap();
        self.sockets[at].recv(&mut [0; 1_500]).is_ok()
    }

    #[track_caller]
    fn passes(&self, from: usize, to: usize) {
        self.send(from, to, 100);
        assert!(self.receive(to, Duration::from_secs(30)));
    }

    #[track_caller]
    fn is_blocked(&self, from: usize, to: usize) {
        self.send(from, to, 100);
        assert!(!self.receive(to, Duration::from_millis(200)));
    }
}

fn lossless(profile: Profile) -> Link {
    Link { loss: 0.0, ..profile.link(false) }
}

#[test]
fn packets_are_delayed_paced_and_counted_with_their_headers() {
    in_namespace(|| {
        let bench = Bench::new(3, lossless(Profile::Geo), Addressing::Ip);
        let started = Instant::now();
        (0..50).for_each(|_| bench.send(0, 1, 1_222));
        for packet in 1..=50 {
            assert!(bench.receive(1, Duration::from_secs(30)));
            assert!(started.elapsed() >= Duration::from_millis(300 + 5 * packet));
        }
        let traffic = bench.firewall.traffic().unwrap();
        assert_eq!(traffic[0], Traffic { bytes_out: 62_500, packets_out: 50, ..traffic[2] });
        assert_eq!(traffic[1], Traffic { bytes_in: 62_500, packets_in: 50, ..Traffic::default() });
    });
}

#[test]
fn a_lossy_link_loses_its_share() {
    in_namespace(|| {
        let bench = Bench::new(3, Link { loss: 0.5, ..lossless(Profile::Leo) }, Addressing::Ip);
        (0..200).for_each(|_| bench.send(0, 1, 10));
        assert!(bench.receive(1, Duration::from_secs(30)));
        let heard = 1 + (0..).take_while(|_| bench.receive(1, Duration::from_secs(2))).count();
        assert!((70..130).contains(&heard), "{heard}");
        assert_eq!(bench.emulator.stop().unwrap().lost, 200 - heard as u64);
    });
}

#[test]
fn a_fade_slows_a_link_that_is_in_use() {
    in_namespace(|| {
        let bench = Bench::new(3, lossless(Profile::Geo), Addressing::Ip);
        bench.passes(0, 1);
        bench.emulator.fade(1, Weather { kbit: Some([200, 200]), ..Weather::CLEAR });
        let started = Instant::now();
        (0..10).for_each(|_| bench.send(0, 1, 1_222));
        assert!((0..10).all(|_| bench.receive(1, Duration::from_secs(30))));
        assert!(started.elapsed() >= Duration::from_millis(300 + 10 * 50));
    });
}

fn cuts_hold(addressing: Addressing) {
    let bench = Bench::new(5, lossless(Profile::Leo), addressing);
    bench.firewall.cut(&[vec![0, 1], vec![2]], Direction::Both).unwrap();
    bench.passes(0, 1);
    [(0, 2), (2, 0), (1, 3), (3, 1), (2, 3)].into_iter().for_each(|(a, b)| bench.is_blocked(a, b));

    bench.firewall.cut(&[vec![0]], Direction::Mute).unwrap();
    bench.is_blocked(0, 3);
    bench.passes(3, 0);
    bench.firewall.cut(&[vec![0]], Direction::Deaf).unwrap();
    bench.passes(0, 3);
    bench.is_blocked(3, 0);
    bench.firewall.cut(&[], Direction::Both).unwrap();
    bench.passes(3, 0);

    bench.is_blocked(0, 4);
    bench.passes(4, 0);
    bench.passes(0, 4);
    assert_eq!(bench.firewall.traffic().unwrap()[4].packets_in, 1);
}

#[test]
fn cuts_hold_each_way_and_a_vessel_hears_only_those_it_dialled() {
    in_namespace(|| cuts_hold(Addressing::Ip));
}

#[test]
fn stations_that_share_an_address_are_told_apart_by_port() {
    in_namespace(|| cuts_hold(Addressing::IpAndPort));
}

/// Prints what the emulator costs, and how late it is, under a whole fleet's traffic.
#[test]
#[ignore = "a benchmark"]
fn capacity() {
    const STATIONS: usize = 480;
    const SECONDS: u32 = 10;
    in_namespace(|| {
        let packets_per_s: u32 = std::env::var("PACKETS").map_or(100_000, |n| n.parse().unwrap());
        let bench = Bench::new(STATIONS as u16 + 1, Profile::Geo.link(false), Addressing::Ip);
        let started = Instant::now();
        thread::scope(|scope| {
            for sender in 0..4 {
                let bench = &bench;
                scope.spawn(move || {
                    for n in (sender..packets_per_s * SECONDS).step_by(4) {
                        let due = Duration::from_secs(1) * n / packets_per_s;
                        thread::sleep(due.saturating_sub(started.elapsed()));
                        let (from, turn) = (n as usize % STATIONS, n as usize / STATIONS);
                        bench.send(from, (from + 1 + turn % 24 * 19) % STATIONS, 300);
                    }
                });
            }
        });
        let busy_ns = |task: std::fs::DirEntry| {
            let read = |file| std::fs::read_to_string(task.path().join(file)).ok();
            read("comm").filter(|name| name.starts_with("emulator"))?;
            read("schedstat")?.split(' ').next()?.parse::<f64>().ok()
        };
        let tasks = std::fs::read_dir("/proc/self/task").unwrap().flatten();
        let cores = tasks.filter_map(busy_ns).sum::<f64>() / started.elapsed().as_nanos() as f64;
        println!("{cores:.2} cores over {:.1?}: {:?}", started.elapsed(), bench.emulator.stop());
    });
}
