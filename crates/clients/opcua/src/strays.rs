//! The `false` of a source whose turbine is in doubt. It is for all of the platform's turbines.
//!
//! Each turbine gets a [`Speaker`] here, apart from its own source's. Otherwise that source's `true` would answer the
//! retraction. While any source is in doubt, the bridge also reports that it can't hear the platform's other turbines.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Mutex, MutexGuard};
use std::thread;
use std::time::Duration;

use tidewatch_api_types::{ANY_TURBINE, Register};
use tidewatch_bridge::{IsolationReport, LOOK_EVERY, Outlets, uptime};
use tidewatch_bridging::{Heard, Hearing, Speaker};
use tidewatch_client::ClientError;

/// A source is read twice a second, so after this long its `false` has ended.
const FALSE_LASTS: Duration = Duration::from_secs(5);

pub struct Strays<'a> {
    to: &'a Outlets,
    known: Mutex<Known>,
}

#[derive(Default)]
struct Known {
    /// A `false` waits to be given to the turbines.
    has_false: bool,
    /// The sources whose turbines are in doubt, once there has been such a source.
    doubted: Option<BTreeSet<String>>,
}

impl<'a> Strays<'a> {
    pub fn new(to: &'a Outlets) -> Strays<'a> {
        let known = Known { has_false: to.owed.notes.has(ANY_TURBINE), doubted: None };
        Strays { to, known: Mutex::new(known) }
    }

    fn known(&self) -> MutexGuard<'_, Known> {
        self.known.lock().expect("no holder panics")
    }

    /// It is noted on disk at once, since the node may be away.
    pub fn hear_false(&self) {
        let mut known = self.known();
        known.has_false = true;
        self.to.owed.notes.set(ANY_TURBINE, Some(&ANY_TURBINE.into()));
    }

    pub fn set_doubt(&self, source: &str, is_in_doubt: bool) {
        let doubted = &mut self.known().doubted;
        if is_in_doubt {
            doubted.get_or_insert_default().insert(source.into());
        } else if let Some(doubted) = doubted {
            doubted.remove(source);
        }
    }

    pub fn retract_for_ever(&self, platform: &str) -> ! {
        let mut words = BTreeMap::<String, IsolationReport>::new();
        let (mut connection, mut heard_at) = (rand::random::<u32>(), Duration::ZERO);
        loop {
            let has_false = self.known().has_false;
            if has_false && let Ok(turbines) = self.turbines_of(platform) {
                (self.known().has_false, heard_at) = (false, uptime());
                words.retain(|turbine, _| turbines.contains(turbine));
                for turbine in turbines {
                    let speaker = Speaker::new(rand::random());
                    let new = |name: &String| IsolationReport::on(name, speaker, self.to);
                    words.entry(turbine).or_insert_with_key(new).hear(Heard::False);
                }
            }
            let (view, mut is_owed) = (self.to.watch.view(), false);
            for (turbine, word) in &mut words {
                if uptime() > heard_at + FALSE_LASTS {
                    word.hear(Heard::Gap);
                }
                word.take_answers();
                word.ask(view.as_ref().map(|it| it.sight(turbine)).as_ref());
                is_owed |= word.speaker().is_retracting() || word.speaker().needs_note(uptime());
            }
            let known = self.known();
            if !is_owed && !known.has_false {
                self.to.owed.notes.set(ANY_TURBINE, None);
            }
            if let Some(doubted) = &known.doubted {
                connection = connection.wrapping_add(u32::from(!doubted.is_empty()));
                let connection = doubted.is_empty().then_some(connection);
                let hearing = Hearing { connection, said_after: uptime(), ..Hearing::default() };
                self.to.reporter.hears(ANY_TURBINE, hearing);
            }
            drop(known);
            thread::sleep(LOOK_EVERY);
        }
    }

    /// A fleet with no register calls no turbine safe.
    fn turbines_of(&self, platform: &str) -> Result<Vec<String>, ClientError> {
        let rows = match self.to.node.get::<Register>("/v1/register?stale=true") {
            Err(ClientError::Problem(problem)) if problem.status == 404 => Vec::new(),
            register => register?.turbines,
        };
        let ours = rows.into_iter().filter(|it| it.platform.as_deref() == Some(platform));
        Ok(ours.map(|it| it.name).collect())
    }
}
