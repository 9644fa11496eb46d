//! The supervisor who keeps a crew on a turbine, so that there is always something to call safe.

use std::time::Duration;

use tidewatch_fleet::Hash;
use tidewatch_ledger::{Amendment, Decision, Entry, Request};

use super::nodes::Nodes;
use super::people::{CONTROLLERS, SUPERVISOR, ask, crew, row, signed};
use super::story::{STRING, spelling};
use super::truth::Record;
use super::{Change, Story};

const RETRY_AFTER: Duration = Duration::from_secs(15);

#[derive(Default)]
pub struct Foreman {
    pub turbine: usize,
    /// The present job is to end. Then comes this change, and so long a rest.
    pub next_job: Option<(Change, Duration)>,
    way: usize,
    /// Each with the platform that it gives the turbine, if it changes the register.
    asked: Vec<(Hash, Option<usize>)>,
    ask_at: Duration,
}

impl Foreman {
    pub fn of(turbine: usize) -> Foreman {
        Foreman { turbine, ..Foreman::default() }
    }

    pub fn round(&mut self, story: &Story, nodes: &mut Nodes, record: &Record) -> Option<()> {
        let (now, host) = (nodes.now(), nodes.count() - 1);
        if now < self.ask_at || record.has_crew && self.next_job.is_none() {
            return None;
        }
        let ledger = nodes.live(host)?.0.ledger();
        let (register, gives_permits, mut platform) =
            (ledger.register(), ledger.gives_permits(), None);
        let live = nodes.lockout(host, self.turbine);
        let decision = match (live.map(|it| (it.id, &it.dispatch)), self.next_job) {
            (Some((_, Some(_))), None) => return None,
            (Some((_, Some(sent))), Some(_)) => Decision::Clear { dispatch: sent.id },
            (Some((lockout, None)), Some(_)) => Decision::Release { lockout },
            (Some((lockout, None)), None) => {
                Decision::Dispatch { lockout, crew: crew(self.turbine) }
            }
            (None, None) if story.is_a_string => {
                let whole = register.filter(|_| self.turbine == 0)?.lockout_of_group(STRING).ok();
                // He waits while the string has a turbine that is not of his job.
                whole.filter(|it| it.turbines().len() == story.sites.len())?
            }
            (None, None) => Decision::Lockout { turbine: spelling(self.turbine, self.way) },
            (None, Some((Change::Unchanged, rest))) => {
                (self.next_job, self.ask_at) = (None, now + rest);
                return None;
            }
            (None, Some((change, rest))) => {
                self.next_job = Some((Change::Unchanged, rest));
                if let Change::Respelt(way) = change {
                    self.way = way;
                }
                let name = spelling(self.turbine, self.way);
                let old = register?.turbine(&name).ok()?.name.clone();
                let to = *platform.insert(record.platform() ^ usize::from(change == Change::Moved));
                Decision::Register(Box::new(Amendment {
                    remove_turbines: Vec::from_iter((old != name).then_some(old)),
                    turbines: vec![row(story, self.turbine, name, to)],
                    ..Amendment::default()
                }))
            }
        };
        let signers = if platform.is_some() { &CONTROLLERS[..] } else { &[SUPERVISOR] };
        self.ask_at = now + RETRY_AFTER;
        let id = match decision {
            // Every other turbine gets its crew with its lockout, where the fleet takes that.
            Decision::Lockout { turbine } if self.turbine % 2 == 1 && gives_permits => {
                let both = Decision::lockout_and_dispatch(&turbine, crew(self.turbine));
                let request =
                    Request::by("operator", both).locking_out(turbine, Default::default());
                nodes.ask(host, signed(nodes, host, signers, request)?)?.ok()?.id
            }
            decision => ask(nodes, host, signers, decision)?,
        };
        self.asked.push((id, platform));
        Some(())
    }

    /// He ends his job too, but late enough for the other foreman to try to release his own part first.
    pub fn wind_up(&mut self, now: Duration) {
        if self.next_job.is_none() {
            (self.next_job, self.ask_at) =
                (Some((Change::Unchanged, Duration::ZERO)), now + RETRY_AFTER / 2);
        }
    }

    /// Says whether the entry is of his own request.
    pub fn learn(&mut self, entry: &Entry, record: &mut Record) -> bool {
        let id = entry.proposal.id();
        let Some(&(_, platform)) = self.asked.iter().find(|it| it.0 == id) else { return false };
        match entry.proposal.decision() {
            _ if entry.refusal.is_some() => {}
            Decision::Dispatch { .. } => record.has_crew = true,
            Decision::Clear { .. } => record.has_crew = false,
            _ if platform.is_some_and(|it| it != record.platform()) => {
                record.moves_at(entry.position)
            }
            _ => {}
        }
        true
    }

    /// He goes on as soon as his own node has the verdict.
    pub fn follow(&mut self, nodes: &Nodes) {
        let Some((node, _)) = nodes.running(nodes.count() - 1) else { return };
        let is_known = |id| {
            nodes
                .fleet
                .audit()
                .entry_of(&id)
                .is_some_and(|it| it.position <= node.ledger().position())
        };
        if self.asked.extract_if(.., |it| is_known(it.0)).count() > 0 {
            self.ask_at = Duration::ZERO;
        }
    }
}
