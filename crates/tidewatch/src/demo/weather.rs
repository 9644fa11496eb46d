//! Made-up telemetry: one wind blows over the whole farm, and each turbine and vessel answers to
//! it. Keys are named after IEC 61400-25.

use std::thread;
use std::time::{Duration, Instant};

use serde::de::IgnoredAny;
use serde_json::{Value, json};

use super::fleet::Node;

const EVERY: Duration = Duration::from_secs(1);

const CUT_IN_M_S: f64 = 3.0;
const RATED_M_S: f64 = 12.0;
const RATED_KW: f64 = 6000.0;
const RATED_RPM: f64 = 12.1;

/// Reports for `node` until the demo ends. A front takes a few seconds to get from one to the next.
pub fn report(node: &Node, index: usize) {
    let (started, mut gust, mut gearbox_c) = (Instant::now(), 0.0, 58.0);
    loop {
        let time = started.elapsed().as_secs_f64() - 4.0 * index as f64;
        gust = 0.85 * gust + rand::random_range(-0.3..0.3);
        let wind = 10.8 + 1.8 * (time / 23.0).sin() + 0.6 * (time / 7.0).sin() + gust;
        let load = ((wind - CUT_IN_M_S) / (RATED_M_S - CUT_IN_M_S)).clamp(0.0, 1.0).powi(3);
        gearbox_c += (50.0 + 18.0 * load - gearbox_c) / 40.0;

        let readings = match node.listing.vessel {
            true => vec![
                ("wind_m_s", 0.8 * wind),
                ("waves_m", 0.015 * wind * wind),
                ("speed_kn", 18.0 - 0.4 * wind),
                ("heading_deg", 240.0 + 30.0 * (time / 90.0).sin() + gust),
            ],
            false => vec![
                ("WMET/HorWdSpd", wind),
                ("WNAC/Dir", 255.0 + 9.0 * (time / 60.0).sin()),
                ("WROT/RotSpd", RATED_RPM * (wind / RATED_M_S).min(1.0)),
                ("WROT/BlPthAng", 3.8 * (wind - RATED_M_S).max(0.0).sqrt()),
                ("WTRM/GbxOilTmp", gearbox_c),
                ("WTUR/W", RATED_KW * load),
            ],
        };
        let update = |(signal, value): (&str, f64)| {
            let key = format!("{}/{signal}", node.listing.name);
            json!({"key": key, "set": (value * 10.0).round() / 10.0})
        };
        let updates: Vec<Value> = readings.into_iter().map(update).collect();
        // A node that is not running has nothing to report.
        let _ = node.client.post::<IgnoredAny>("/v1/observed", &json!({"updates": updates}));
        thread::sleep(EVERY);
    }
}
