//! How the measuring programs print what they found.

use std::time::Duration;

use serde::de::value::Error;
use serde::de::{Deserialize, Deserializer, Error as _, Visitor};
use tidewatch_node::wire::Message;

use crate::{Spent, Traffic};

type Counts = (Traffic, Traffic);

pub fn spread(times: impl IntoIterator<Item = Duration>) -> String {
    let mut times: Vec<_> = times.into_iter().collect();
    times.sort_unstable();
    let [p50, p90, p99, max] = [50, 90, 99, 100].map(|percent: usize| {
        let rank = (times.len() * percent).div_ceil(100).saturating_sub(1);
        times.get(rank).map_or(f64::NAN, Duration::as_secs_f64)
    });
    format!("p50 {p50:.2} p90 {p90:.2} p99 {p99:.2} max {max:.2} s, of {}", times.len())
}

/// From each host's counts, up and down, at the start and the end of a span of `seconds`.
pub fn rates<'a>(
    hosts: impl Iterator<Item = (&'a Counts, &'a Counts)> + Clone,
    seconds: f64,
) -> String {
    let rate = |unit: f64, counter: fn(&Counts) -> u64| {
        mean_and_busiest(
            hosts.clone().map(|(from, to)| (counter(to) - counter(from)) as f64 * unit / seconds),
            0,
        )
    };
    format!(
        "mean/busiest: kbit/s offered up {}, down {}; packets/s up {}; overflows/s {}",
        rate(0.008, |(up, _)| up.offered_bytes),
        rate(0.008, |(_, down)| down.offered_bytes),
        rate(1.0, |(up, _)| up.packets),
        rate(1.0, |(up, down)| up.overflows + down.overflows)
    )
}

/// From what each host had spent at the start and the end of a span of `seconds`.
pub fn processor_time<'a>(
    hosts: impl Iterator<Item = (&'a Spent, &'a Spent)> + Clone,
    seconds: f64,
) -> String {
    let rate = |counter: &dyn Fn(&Spent) -> f64| {
        mean_and_busiest(hosts.clone().map(|(from, to)| (counter(to) - counter(from)) / seconds), 1)
    };
    let ms = |time: fn(&Spent) -> Duration| rate(&|it| time(it).as_secs_f64() * 1e3);
    format!(
        "mean/busiest ms of processor a second: {}; BLS {} in {} checks, Ed25519 {}, turns and packets {}, observed state {}",
        ms(Spent::total),
        ms(|it| it.bls),
        rate(&|it| it.bls_checks as f64),
        ms(|it| it.ed25519),
        ms(|it| it.packets),
        ms(|it| it.observed)
    )
}

fn mean_and_busiest(rates: impl Iterator<Item = f64> + Clone, decimals: usize) -> String {
    let mean = rates.clone().sum::<f64>() / rates.clone().count() as f64;
    format!("{mean:.decimals$}/{:.decimals$}", rates.fold(0.0, f64::max))
}

/// The variant of [`Message`] that begins with this byte.
pub fn kind_of_message(first_byte: u8) -> &'static str {
    let mut variants: &[&str] = &[];
    let _ = Message::deserialize(Variants(&mut variants));
    variants.get(usize::from(first_byte)).unwrap_or(&"no message")
}

/// Decodes nothing, and keeps the names that an enum offers.
struct Variants<'a>(&'a mut &'static [&'static str]);

impl<'de> Deserializer<'de> for Variants<'_> {
    type Error = Error;

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        Err(Error::custom("there are no bytes"))
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        *self.0 = variants;
        self.deserialize_any(visitor)
    }

    serde::forward_to_deserialize_any! {
        bool i8 i16 i32 i64 u8 u16 u32 u64 f32 f64 char str string bytes byte_buf option unit
        unit_struct newtype_struct seq tuple tuple_struct map struct identifier ignored_any
    }
}
