//! A bridge dies on a platform that is heard, and whose updates get nowhere.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewatch_fleet::codec;
use tidewatch_node::Input;
use tidewatch_node::presence::Report;
use tidewatch_node::wire::Message;
use tidewatch_sim::{Fleet, Layout, Profile, Sessions, Violation};

const PLATFORM: usize = 3;
const LOOK_EVERY: Duration = Duration::from_millis(250);

struct Site {
    fleet: Fleet,
    sessions: Sessions,
    has_bridge: bool,
}

impl Site {
    fn new() -> Result<Site, Violation> {
        let fleet = Fleet::started(Layout::new(4, Profile::GEO), 1);
        let mut site = Site { fleet, sessions: Sessions::default(), has_bridge: true };
        site.run(60)?;
        assert_eq!(site.run(60)?, 1.0);
        Ok(site)
    }

    /// Gives the share of the other hosts' looks at which the bridge's values were good.
    fn run(&mut self, seconds: u32) -> Result<f64, Violation> {
        let (before, looks) = (self.sessions.good, seconds * 4);
        for _ in 0..looks {
            let (now, host) = (self.fleet.now(), &mut self.fleet.hosts[PLATFORM]);
            let clock = host.clock(now);
            if let Some(session) = self.sessions.of(now, (PLATFORM, "plant"), self.has_bridge) {
                let (bridge, made_after) = ("bridge".into(), clock.uptime);
                let report =
                    Report { bridge, made_after, turbines: Vec::new(), sessions: [session].into() };
                host.node_mut().unwrap().take_bridge_report(clock, report).unwrap();
            }
            self.sessions.look(&mut self.fleet)?;
            self.fleet.run(LOOK_EVERY)?;
        }
        Ok((self.sessions.good - before) as f64 / f64::from(looks * 3))
    }

    fn hold_up_updates(&mut self) {
        self.fleet.hosts[PLATFORM].meddler = Some(Box::new(|node, now, mut input, out| {
            if let Input::Report(report) = &mut input {
                report.mail.clear();
            }
            node.step(now, input, out);
        }));
    }
}

#[test]
fn a_dead_bridges_values_are_not_good_though_no_neighbour_can_get_its_platforms_updates()
-> Result<(), Violation> {
    for island in [None, Some(PLATFORM), Some(0)] {
        let mut site = Site::new()?;
        site.hold_up_updates();
        site.fleet.cut(&BTreeSet::from_iter(island));
        site.has_bridge = false;
        site.run(120)?;
        site.fleet.heal();
        assert_eq!(site.run(180)?, 0.0, "{island:?}");

        (site.fleet.hosts[PLATFORM].meddler, site.has_bridge) = (None, true);
        site.run(90)?;
        assert_eq!(site.run(60)?, 1.0, "{island:?}");
    }
    Ok(())
}

#[test]
fn a_dead_bridges_values_are_not_good_at_a_light_peer_that_hears_only_that_platform()
-> Result<(), Violation> {
    let mut site = Site::new()?;
    site.fleet.hosts[0].crash();
    site.fleet.hosts[0].paths.is_metered = true;
    site.fleet.start(0);
    site.fleet.keep_only([(0, PLATFORM), (1, PLATFORM), (2, PLATFORM), (1, 2)]);
    site.run(90)?;
    assert_eq!(site.run(30)?, 1.0);
    site.hold_up_updates();
    site.has_bridge = false;
    site.run(60)?;
    assert_eq!(site.run(60)?, 0.0);
    Ok(())
}

#[test]
fn a_sign_of_a_new_list_makes_no_value_stale_that_had_become_good() -> Result<(), Violation> {
    let mut site = Site::new()?;
    site.has_bridge = false;
    site.run(1)?;
    site.has_bridge = true;
    site.run(5)?;
    assert_eq!(site.run(90)?, 1.0);
    Ok(())
}

#[test]
fn a_reader_that_restarts_believes_a_list_only_with_its_authors_sign() -> Result<(), Violation> {
    for (has_bridge, share) in [(true, 1.0), (false, 0.0)] {
        let mut site = Site::new()?;
        (!has_bridge).then(|| site.hold_up_updates());
        site.has_bridge = has_bridge;
        site.run(120)?;
        site.fleet.hosts[0].crash();
        site.fleet.start(0);
        site.run(60)?;
        assert_eq!(site.run(90)?, share);
    }
    Ok(())
}

/// Its votes are passed on, and neither its updates nor its signs, as by neighbours that all lie.
#[test]
fn a_dead_bridges_values_turn_stale_though_its_platforms_updates_and_signs_are_held_up() {
    let mut site = Site::new().expect("a calm start");
    site.hold_up_updates();
    for host in &mut site.fleet.hosts[..PLATFORM] {
        host.meddler = Some(Box::new(|node, now, input, out| {
            let is_a_sign = matches!(&input, Input::Received { bytes, .. }
                if matches!(codec::decode(bytes), Ok(Message::Presence(_))));
            (!is_a_sign).then(|| node.step(now, input, out));
        }));
    }
    site.has_bridge = false;
    site.run(180).unwrap();
}
