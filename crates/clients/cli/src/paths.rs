//! The lines of `tidewatch status` that say which path each link takes.

use tidewatch_api_types::{LAN, LinkPath, Paths, Uplink};

use super::print;

const NAMES_A_LINE: usize = 12;

pub fn show(paths: &Paths) {
    for uplink in &paths.uplinks {
        group(&format!("by {}", uplink.name), &describe(uplink), paths, |it| it.via == uplink.name);
    }
    if paths.links.iter().any(|link| link.via == LAN) {
        group("by LAN", "found nearby", paths, |link| link.via == LAN);
    }
    if paths.links.iter().any(|link| link.black_hole) {
        let what = "large packets are LOST on the way to these. Run `tidewatch doctor`";
        group("bad path", what, paths, |link| link.black_hole);
    }
}

fn describe(uplink: &Uplink) -> String {
    let mut words = vec![match (uplink.works, uplink.in_use) {
        (Some(false), _) => "DOWN".to_owned(),
        (_, true) => "in use".into(),
        (Some(true), false) => "standing by".into(),
        (None, false) => "not tried yet".into(),
    }];
    words.extend(uplink.metered.then(|| "metered".into()));
    words.extend(uplink.behind_nat.then(|| "behind a NAT".into()));
    words.extend(uplink.seen_at.iter().map(|address| format!("seen at {address}")));
    words.join(", ")
}

fn group(label: &str, what: &str, paths: &Paths, belongs: impl Fn(&LinkPath) -> bool) {
    print::line(print::plain(&format!("  {label:10}  {what}")));
    let names =
        Vec::from_iter(paths.links.iter().filter(|it| belongs(it)).map(|it| &it.member[..]));
    for names in names.chunks(NAMES_A_LINE) {
        print::line(print::plain(&format!("{:14}{}", "", names.join(" "))));
    }
}
