//! How well the shaper follows each kind of weather: `cargo run -p tidewatch-mesh --example weather`.
//! An argument names one case, to see it second by second. A second is the seed.

#[path = "../tests/shaper/sky.rs"]
mod sky;

use tidewatch_weather::{Link, Profile, Weather};

use self::sky::Sky;

struct Case {
    name: &'static str,
    nodes: usize,
    link: Link,
    /// How many nodes it falls on. The first is watched.
    faded: usize,
    weather: Weather,
    /// The watched node fetches and serves all that it can.
    is_greedy: bool,
    decisions_kbit: usize,
}

fn cases() -> Vec<Case> {
    let [geo, geo2, leo] = [Profile::Geo, Profile::Geo2, Profile::Leo].map(|it| it.link(false));
    let clear = Weather::CLEAR;
    let to = |kbit| Weather { kbit: Some([kbit; 2]), ..clear };
    let rain = |kbit| Weather { burst_loss: 0.03, ..to(kbit) };
    let usual = |name, weather| Case {
        name,
        nodes: 46,
        link: geo,
        faded: 1,
        weather,
        is_greedy: false,
        decisions_kbit: 180,
    };
    let greedy = |name, weather| Case { is_greedy: true, ..usual(name, weather) };
    vec![
        usual("calm", clear),
        greedy("calm-greedy", clear),
        Case { faded: 15, ..usual("third-400", rain(400)) },
        Case { faded: 15, ..usual("third-650", rain(650)) },
        Case { faded: 15, ..greedy("third-900-greedy", rain(900)) },
        Case { faded: 46, ..usual("all-1000", to(1000)) },
        Case { faded: 46, ..usual("all-500", to(500)) },
        greedy("deep-buffer", Weather { buffer_ms: Some(3000), ..to(500) }),
        greedy("short-buffer", Weather { buffer_ms: Some(100), ..to(800) }),
        greedy("jitter", Weather { jitter_ms: 60, reorder: 0.05, ..clear }),
        Case {
            nodes: 4,
            decisions_kbit: 10,
            ..greedy("4-nodes-jitter", Weather { jitter_ms: 400, ..clear })
        },
        greedy("loss-10%", Weather { burst_loss: 0.1, ..clear }),
        usual("tcp", Weather { downloads: 2, uploads: 1, ..clear }),
        greedy("tcp-greedy", Weather { downloads: 2, uploads: 1, ..clear }),
        Case { link: geo2, ..greedy("geo2-600", rain(600)) },
        Case { link: leo, ..greedy("leo-handovers", Weather { handovers: true, ..clear }) },
        Case { link: leo, ..usual("leo-500", to(500)) },
        Case { nodes: 9, decisions_kbit: 20, ..greedy("9-nodes-128", to(128)) },
        Case { nodes: 3, decisions_kbit: 10, ..greedy("3-nodes-300", to(300)) },
    ]
}

fn main() {
    let mut args = std::env::args().skip(1);
    let only = args.next().filter(|name| name != "all");
    let seed = args.next().map_or(1, |seed| seed.parse().expect("a seed is a number"));
    println!("30 s clear, 10 s of onset, 80 s of weather, 30 s clear. Pairs are up and down.");
    println!(
        "{:17}{:>14}{:>14}{:>14}{:>16}{:>16}{:>16}",
        "", "onset p90 ms", "then p50 ms", "p99 ms", "paced kbit/s", "measured", "measured after"
    );
    for case in cases().iter().filter(|it| only.as_ref().is_none_or(|only| only == it.name)) {
        let mut sky = Sky::new(case.nodes, case.link, seed);
        sky.decisions_kbit = case.decisions_kbit;
        (sky.stations[0].is_fetching, sky.stations[0].is_serving) =
            (case.is_greedy, case.is_greedy);
        let is_watched = only.is_some();
        let mut phase = |seconds, weather: Option<Weather>| {
            weather.into_iter().for_each(|weather| sky.fade(0..case.faded, weather));
            if !is_watched {
                return (sky.run(seconds), sky.reading());
            }
            for _ in 0..seconds {
                let (tally, it) = (sky.run(1), sky.reading());
                let usable = [it.up, it.down].map(|it| it.usable_bits_s / 1000);
                let measured = [it.up, it.down].map(|it| it.capacity_bits_s / 1000);
                let (offered, wait) = (tally.offered_kbit(), tally.wait_ms(50));
                println!(
                    "measured {measured:5?} usable {usable:5?} offered {offered:5?} wait {wait:4?}"
                );
            }
            println!();
            (Default::default(), sky.reading())
        };
        phase(30, None);
        let ((onset, _), (then, during)) = (phase(10, Some(case.weather)), phase(80, None));
        let (_, after) = phase(30, Some(Weather::CLEAR));
        let [during, after] =
            [during, after].map(|it| [it.up, it.down].map(|it| it.capacity_bits_s / 1000));
        let pair = |[up, down]: [u64; 2]| format!("{up} {down:5}");
        if !is_watched {
            let [onset, p50, p99, paced, during, after] = [
                onset.wait_ms(90),
                then.wait_ms(50),
                then.wait_ms(99),
                then.paced_kbit(),
                during,
                after,
            ]
            .map(pair);
            println!(
                "{:17}{onset:>14}{p50:>14}{p99:>14}{paced:>16}{during:>16}{after:>16}",
                case.name
            );
        }
    }
}
