//! Clients who read lockouts as the API does, one after another at each honest host.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_node::{PROOF_WAIT, State};

use crate::{Fleet, Violation};

#[derive(Default)]
pub struct Readers {
    /// Each answer's host, and how long it took.
    pub answered: Vec<(usize, Duration)>,
    /// They read the list of all lockouts, for which a large fleet does not hurry.
    pub read_the_list: bool,
    waiting: BTreeMap<usize, Read>,
}

#[derive(Clone, Copy)]
struct Read {
    sent_at: Duration,
    uptime: Duration,
    /// What some node had called final by then.
    due: u64,
}

impl Readers {
    /// Takes the answers that are ready, and asks wherever nobody is waiting.
    pub fn look(&mut self, fleet: &mut Fleet) -> Result<(), Violation> {
        self.collect(fleet)?;
        (0..fleet.hosts.len()).for_each(|host| self.ask(fleet, host));
        Ok(())
    }

    pub fn ask(&mut self, fleet: &mut Fleet, host: usize) {
        let (sent_at, due) = (fleet.now(), fleet.audit().position());
        let (now, is_honest) = (fleet.hosts[host].clock(sent_at), fleet.hosts[host].is_honest());
        if let Some(node) = fleet.hosts[host].node_mut()
            && is_honest
            && node.state(now) == State::Live
        {
            self.waiting.entry(host).or_insert_with(|| {
                match self.read_the_list {
                    true => node.share_proof(now),
                    false => node.ask_for_proof(now),
                }
                Read { sent_at, uptime: now.uptime, due }
            });
        }
    }

    pub fn collect(&mut self, fleet: &Fleet) -> Result<(), Violation> {
        for (index, read) in std::mem::take(&mut self.waiting) {
            let (host, waited) = (&fleet.hosts[index], fleet.now() - read.sent_at);
            if waited > PROOF_WAIT || host.started_at().is_none_or(|at| at > read.sent_at) {
                continue;
            }
            match host.node().filter(|node| node.proven() > Some(read.uptime)) {
                Some(node) if node.ledger().position() < read.due => {
                    return Err(Violation::OldRead { host: index, missed: read.due });
                }
                Some(_) => self.answered.push((index, waited)),
                None => _ = self.waiting.insert(index, read),
            }
        }
        Ok(())
    }
}
