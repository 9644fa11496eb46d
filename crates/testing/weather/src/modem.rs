//! One node's end of the sky: what becomes of each packet that it sends or is sent.

use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::queue::Queue;
use crate::tcp::Transfers;
use crate::{Link, Traffic, Weather};

/// Starlink reassigns its satellites on this period. The three limits below are guesses.
const HANDOVER_EVERY: Duration = Duration::from_secs(15);
const HANDOVER_DARK_MAX: Duration = Duration::from_millis(200);
const HANDOVER_DELAY_MAX: Duration = Duration::from_millis(15);
const HANDOVER_KEEP_PERCENT_MIN: u64 = 50;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Dropped {
    Lost,
    QueueFull,
}

#[derive(Debug)]
pub struct Modem {
    link: Link,
    weather: Weather,
    /// What this link drew from the weather's range.
    faded_kbit: u64,
    satellite: Satellite,
    up: Direction,
    down: Direction,
    rng: ChaCha8Rng,
}

/// The one in use until the next handover.
#[derive(Debug)]
struct Satellite {
    during: std::ops::Range<Duration>,
    delay: Duration,
    keep_percent: u64,
}

impl Satellite {
    const FIXED: Satellite = Satellite {
        during: Duration::ZERO..Duration::MAX,
        delay: Duration::ZERO,
        keep_percent: 100,
    };
}

#[derive(Debug, Default)]
struct Direction {
    queue: Queue,
    transfers: Option<Transfers>,
    is_in_burst: bool,
    /// What the last packet to get through spent in the queue.
    waited: Duration,
    traffic: Traffic,
}

impl Modem {
    pub fn new(link: Link, seed: u64) -> Modem {
        let mut modem = Modem {
            link,
            weather: Weather::CLEAR,
            faded_kbit: u64::MAX,
            satellite: Satellite::FIXED,
            up: Direction::default(),
            down: Direction::default(),
            rng: ChaCha8Rng::seed_from_u64(seed),
        };
        modem.tune();
        modem
    }

    pub fn link(&self) -> Link {
        self.link
    }

    pub fn weather(&self) -> Weather {
        self.weather
    }

    /// Replaces the weather.
    pub fn fade(&mut self, now: Duration, weather: Weather) {
        self.weather = weather;
        self.faded_kbit =
            weather.kbit.map_or(u64::MAX, |[least, most]| self.rng.random_range(least..=most));
        self.satellite = Satellite::FIXED;
        if weather.handovers {
            self.satellite.during.end = now + HANDOVER_EVERY.mul_f64(self.rng.random());
        }
        let round_trip = Duration::from_millis(self.link.round_trip_ms);
        self.up.transfers = Transfers::begin(now, weather.uploads, round_trip);
        self.down.transfers = Transfers::begin(now, weather.downloads, round_trip);
        self.tune();
    }

    /// When the packet has left the uplink. One that is lost has used its time there all the same.
    pub fn send(&mut self, now: Duration, bytes: usize) -> Result<Duration, Dropped> {
        self.send_marked(now, bytes, true)
    }

    /// The same for a packet that may lack the mark which nodes give theirs.
    pub fn send_marked(
        &mut self,
        now: Duration,
        bytes: usize,
        is_marked: bool,
    ) -> Result<Duration, Dropped> {
        let is_dark = self.is_dark(now);
        self.up.traffic.offered_bytes += bytes as u64;
        let through_at = self.up.push(now, bytes, is_marked && self.link.fair_queue)?;
        let is_lost = self.up.bursts(&self.weather, &mut self.rng) || is_dark;
        if is_lost { Err(Dropped::Lost) } else { Ok(through_at) }
    }

    /// This end's half of a packet's flight.
    pub fn delay(&mut self) -> Duration {
        let round_trip = Duration::from_millis(self.link.round_trip_ms);
        let mut delay = round_trip / 4 + self.satellite.delay;
        if self.weather.jitter_ms > 0 {
            delay += Duration::from_millis(self.weather.jitter_ms).mul_f64(self.rng.random());
        }
        if self.weather.reorder > 0.0 && self.rng.random_bool(self.weather.reorder) {
            delay += round_trip / 10;
        }
        delay
    }

    /// When a packet that arrives `now` is through the downlink. Call it in order of arrival.
    pub fn receive(&mut self, now: Duration, bytes: usize) -> Result<Duration, Dropped> {
        self.receive_marked(now, bytes, true)
    }

    /// The same for a packet that may lack the mark.
    pub fn receive_marked(
        &mut self,
        now: Duration,
        bytes: usize,
        is_marked: bool,
    ) -> Result<Duration, Dropped> {
        let is_dark = self.is_dark(now);
        self.down.traffic.offered_bytes += bytes as u64;
        let through_at = self.down.push(now, bytes, is_marked && self.link.fair_queue)?;
        let is_lost = self.down.bursts(&self.weather, &mut self.rng)
            || self.rng.random_bool(self.link.loss)
            || is_dark;
        if is_lost { Err(Dropped::Lost) } else { Ok(through_at) }
    }

    /// What the last packet each way spent in the queues, together.
    pub fn waited(&self) -> Duration {
        self.up.waited + self.down.waited
    }

    /// Up and down, as they are at present.
    pub fn kbit(&self) -> (u64, u64) {
        (self.up.queue.kbit, self.down.queue.kbit)
    }

    /// Up and down.
    pub fn traffic(&self) -> (Traffic, Traffic) {
        (self.up.traffic, self.down.traffic)
    }

    /// Makes the handovers that are due, and says whether one is still under way.
    fn is_dark(&mut self, now: Duration) -> bool {
        while now >= self.satellite.during.end {
            let from = self.satellite.during.end;
            let dark = HANDOVER_DARK_MAX.mul_f64(self.rng.random());
            self.satellite = Satellite {
                during: from + dark..from + HANDOVER_EVERY,
                delay: HANDOVER_DELAY_MAX.mul_f64(self.rng.random()),
                keep_percent: self.rng.random_range(HANDOVER_KEEP_PERCENT_MIN..=100),
            };
            self.tune();
        }
        now < self.satellite.during.start
    }

    fn tune(&mut self) {
        let Link { up_kbit, down_kbit, buffer_ms, .. } = self.link;
        for (direction, kbit) in [(&mut self.up, up_kbit), (&mut self.down, down_kbit)] {
            let kbit = kbit.min(self.faded_kbit) * self.weather.keep_percent / 100;
            direction.queue.kbit = kbit * self.satellite.keep_percent / 100;
            direction.queue.depth =
                Duration::from_millis(self.weather.buffer_ms.unwrap_or(buffer_ms));
        }
    }
}

impl Direction {
    fn push(&mut self, now: Duration, bytes: usize, goes_first: bool) -> Result<Duration, Dropped> {
        if let Some(transfers) = &mut self.transfers {
            transfers.run(now, &mut self.queue);
        }
        let push = if goes_first { Queue::push_marked } else { Queue::push };
        let Some(through_at) = push(&mut self.queue, now, bytes) else {
            self.traffic.overflows += 1;
            return Err(Dropped::QueueFull);
        };
        self.waited = through_at.saturating_sub(now);
        self.traffic.bytes += bytes as u64;
        self.traffic.packets += 1;
        Ok(through_at)
    }

    /// Gilbert's two states: every packet is lost in one, and none in the other.
    fn bursts(&mut self, weather: &Weather, rng: &mut impl Rng) -> bool {
        if weather.burst_loss == 0.0 {
            return false;
        }
        let ends = 1.0 / f64::from(weather.burst_packets);
        let begins = ends * weather.burst_loss / (1.0 - weather.burst_loss);
        self.is_in_burst ^= rng.random_bool(if self.is_in_burst { ends } else { begins });
        self.is_in_burst
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Profile;

    const ZERO: Duration = Duration::ZERO;
    const fn ms(millis: u64) -> Duration {
        Duration::from_millis(millis)
    }

    fn under(weather: Weather, profile: Profile, vessel: bool) -> Modem {
        let mut modem = Modem::new(Link { loss: 0.0, ..profile.link(vessel) }, 1);
        modem.fade(ZERO, weather);
        modem
    }

    #[test]
    fn a_link_spaces_packets_at_its_rate_and_buffers_one_round_trip() {
        let mut modem = under(Weather::CLEAR, Profile::Geo, true);
        let through: Vec<_> = (0..100).map_while(|_| modem.send(ZERO, 1_280).ok()).collect();
        assert_eq!(through, (1..=31).map(|n| ms(n * 20)).collect::<Vec<_>>());
        assert_eq!(modem.receive(ZERO, 1_250), Ok(ms(5)));
        assert_eq!(modem.send(ms(1_000), 1_280), Ok(ms(1_020)), "idle time is not saved up");
        assert_eq!(modem.traffic().0.offered_bytes - modem.traffic().0.bytes, 1_280);
    }

    #[test]
    fn a_fade_lowers_rates_but_raises_none_and_a_clear_sky_restores_them() {
        let fade = Weather { kbit: Some([800, 800]), buffer_ms: Some(2_000), ..Weather::CLEAR };
        let mut modem = under(fade, Profile::Geo, true);
        assert_eq!(modem.kbit(), (512, 800));
        assert_eq!((0..).map_while(|_| modem.receive(ZERO, 1_000).ok()).last(), Some(ms(2_010)));
        modem.fade(ZERO, Weather { keep_percent: 50, ..Weather::CLEAR });
        assert_eq!(modem.kbit(), (256, 1_000));
        modem.fade(ZERO, Weather::CLEAR);
        assert_eq!(modem.kbit(), (512, 2_000));
    }

    #[test]
    fn burst_loss_takes_its_share_in_runs() {
        let mut modem = under(Weather { burst_loss: 0.03, ..Weather::CLEAR }, Profile::Geo, false);
        let lost: Vec<_> = (0..100_000).map(|n| modem.send(ms(n), 100).is_err()).collect();
        let runs = lost.split(|lost| !lost).filter(|run| !run.is_empty());
        let (packets, runs) = (runs.clone().flatten().count(), runs.count());
        assert!(
            (2_600..3_400).contains(&packets) && (500..700).contains(&runs),
            "{packets} {runs}"
        );
    }

    #[test]
    fn a_share_of_packets_is_held_back() {
        let mut modem = under(Weather { reorder: 0.1, ..Weather::CLEAR }, Profile::Geo, false);
        let held = (0..1_000).filter(|_| modem.delay() == ms(210)).count();
        assert!((70..130).contains(&held), "{held}");
    }

    #[test]
    fn downloads_keep_the_downlink_queued_and_leave_the_uplink_alone() {
        let mut modem = under(Weather { downloads: 2, ..Weather::CLEAR }, Profile::Geo, false);
        let times = || (10..120).map(Duration::from_secs);
        let waits: Vec<_> =
            times().filter_map(|at| Some(modem.receive(at, 50).ok()? - at)).collect();
        assert!(waits.len() > 100 && waits.iter().all(|&wait| wait > ms(150)), "{waits:?}");
        assert!(waits.iter().any(|&wait| wait < ms(350)), "they back off");
        assert!(times().all(|at| modem.send(at, 250) == Ok(at + ms(1))));
    }

    #[test]
    fn a_fair_queue_lets_only_marked_packets_pass_a_download_and_at_three_quarters_of_the_rate() {
        let mut modem =
            Modem::new(Link { loss: 0.0, fair_queue: true, ..Profile::Geo.link(false) }, 1);
        modem.fade(ZERO, Weather { downloads: 2, ..Weather::CLEAR });
        for at in (10..60).map(Duration::from_secs) {
            assert_eq!([(); 2].map(|()| modem.receive(at, 750)), [Ok(at + ms(4)), Ok(at + ms(8))]);
            assert!(modem.receive_marked(at, 50, false).ok().is_none_or(|it| it > at + ms(100)));
        }
    }

    #[test]
    fn handovers_come_every_fifteen_seconds_and_change_the_rate() {
        let mut modem = under(Weather { handovers: true, ..Weather::CLEAR }, Profile::Leo, false);
        let (mut dark_from, mut was_dark, mut rates) = (Vec::new(), false, Vec::new());
        for at in 0..60_000 {
            let is_dark = modem.send(ms(at), 100).is_err();
            if is_dark && !was_dark {
                dark_from.push(at);
                rates.push(modem.kbit());
            }
            was_dark = is_dark;
        }
        rates.dedup();
        assert!(rates.len() > 1 && dark_from.len() == 4);
        assert!(dark_from.windows(2).all(|pair| pair[1] - pair[0] == 15_000), "{dark_from:?}");
    }
}
