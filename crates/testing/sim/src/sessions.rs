//! No honest host takes a bridge's values for good over a minute after their source was last heard.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_observed::sessions::{listed, listers, listing};

use crate::{Fleet, Violation};

const MINUTE: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Sessions {
    /// Looks at which a host believed in another's session.
    pub good: usize,
    /// Looks at which a host held a list with one that had ended over a minute before.
    pub tempted: usize,
    by_source: BTreeMap<String, u32>,
    /// Of each that there has been, its host and when its source was last heard.
    all: Vec<(usize, Duration)>,
}

impl Sessions {
    /// The one that a source's bridge now reports.
    pub fn of(
        &mut self,
        now: Duration,
        (host, source): (usize, &str),
        is_heard: bool,
    ) -> Option<u32> {
        if !is_heard {
            self.by_source.remove(source);
            return None;
        }
        let session = *self.by_source.entry(source.into()).or_insert_with(|| {
            self.all.push((host, now));
            self.all.len() as u32 - 1
        });
        self.all[session as usize].1 = now;
        Some(session)
    }

    pub fn look(&mut self, fleet: &mut Fleet) -> Result<(), Violation> {
        let now = fleet.now();
        (0..fleet.hosts.len()).for_each(|host| _ = keep_list(fleet, host));
        for host in fleet.hosts.iter_mut().filter(|it| it.is_honest()) {
            let clock = host.clock(now);
            let heard = host.node().map(|it| it.sources_heard(clock));
            let Some((heard, replica)) = heard.zip(host.replica_mut()) else { continue };
            replica.prove_authors(clock.uptime, "", &heard);
            let (believed, view) = (replica.believed(clock.uptime, heard), replica.view());
            for (author, member) in view.roster.iter() {
                let good = believed.sessions(&view, author);
                for session in listed(&view, &member.name).sessions {
                    let (source, since) = self.all[session as usize];
                    let (is_good, is_over) = (good.contains(&session), now > since + MINUTE);
                    if is_good && is_over {
                        return Err(Violation::GoodOnSilence {
                            host: host.index,
                            author: source,
                            since,
                        });
                    }
                    self.good += usize::from(is_good && source != host.index);
                    self.tempted += usize::from(is_over);
                }
            }
        }
        Ok(())
    }
}

/// As the program does beside its node.
fn keep_list(fleet: &mut Fleet, index: usize) -> Option<bool> {
    let (now, host) = (fleet.now(), &mut fleet.hosts[index]);
    let (clock, view) = (host.clock(now), host.replica()?.view());
    let name = &view.roster.get(host.member)?.name;
    let saved = listed(&view, name);
    let current = host.node_mut()?.sessions(clock, &saved, listers(&view));
    (current != saved.sessions)
        .then(|| fleet.write_uncounted(index, &[listing(name, &current, &saved, clock.wall)]))
}
