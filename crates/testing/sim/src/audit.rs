//! The promises, checked from outside the nodes as the run goes.
//!
//! The audit believes what honest nodes tell their clients and what they put on the wire, and holds
//! each against all the others. It keeps the first violation that it finds.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tidewatch_fleet::{
    Epoch, Genesis, Hash, Height, MemberId, MemberSet, Roster, Standing, Timestamp,
};
use tidewatch_ledger::Entry;
use tidewatch_node::{Known, State, Status};

use crate::Host;
use crate::host::Report;
use crate::own_events::OwnEvent;
use crate::rules::Rules;
use crate::tally::Tally;
use crate::timekeeping::Timekeeping;

/// A node that has lost touch must say so within this long.
const STALE_AFTER: Duration = Duration::from_secs(30);
/// Between two samples, agreed time may step ahead unseen to meet a proposal's date.
const DATE_SLACK: Duration = Duration::from_secs(6);

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    #[error("host {host} has another order than its peers, at position {position}")]
    TwoOrders { host: usize, position: u64 },
    #[error("one proposal is at both position {0} and position {1}")]
    OrderedTwice(u64, u64),
    #[error("the entry at position {position} breaks a rule: {rule}")]
    RuleBroken { position: u64, rule: &'static str },
    #[error(
        "the entry at position {0} was dated ahead by an honest host, and so could be granted late"
    )]
    DatedAhead(u64),
    #[error("the time at host {host} is off by {by:?}, though the fleet started on right clocks")]
    TimeStepped { host: usize, by: Duration },
    #[error("honest host {host} sent two {kind} for {height:?}")]
    SignedTwice { host: usize, kind: &'static str, height: Height },
    #[error("honest host {0} was expelled")]
    HonestConvicted(usize),
    #[error("host {host} has forgotten proposal {id}, which it acknowledged")]
    Forgotten { host: usize, id: Hash },
    #[error("host {host} is live at position {position}, but {due} was final {since}")]
    LiveOnOldState { host: usize, position: u64, due: u64, since: &'static str },
    #[error("host {host} would answer a read without position {missed}, which was final before it")]
    OldRead { host: usize, missed: u64 },
    #[error("host {host} calls {turbine} safe, which has not been known to be since {since:?}")]
    SafeOnSilence { host: usize, turbine: String, since: Duration },
    #[error("host {host} believes in a source of host {author} that fell silent at {since:?}")]
    GoodOnSilence { host: usize, author: usize, since: Duration },
    #[error("host {host} counts {count} batches of its own, but it saved {saved} and took {taken}")]
    Miscounted { host: usize, count: i128, saved: i128, taken: i128 },
    #[error("host {0} calls its observed state current, and has heard from nobody")]
    CurrentUnheard(usize),
    #[error("honest host {host} broke: {how}")]
    Broke { host: usize, how: String },
    #[error("a node panicked: {0}")]
    Panicked(String),
    #[error("the fleet did not settle within {limit:?}: {why}")]
    Stuck { limit: Duration, why: String },
}

/// A proposal that a client was given an id for.
#[derive(Debug, Clone, Copy)]
pub struct Acknowledged {
    pub host: usize,
    pub proposed_at: Duration,
    /// Its host said that it was flushed, and has not lost its disk since.
    pub is_owed: bool,
    /// When its host knew its place in the order.
    pub ordered_at: Option<Duration>,
}

/// What a fleet may differ on, and still count as settled.
#[derive(Default)]
pub(crate) struct Slack {
    /// Their observed state.
    pub authors: MemberSet,
    /// So many at the end of the order.
    pub entries: u64,
}

pub struct Audit {
    violation: Option<Violation>,
    /// The first sign of two orders, even if another violation came before it.
    pub(crate) split: Option<Violation>,
    /// Each entry, from whichever node had it first.
    order: BTreeMap<u64, Arc<Entry>>,
    /// How far the order had got, and when.
    growth: Vec<(Duration, u64)>,
    positions: BTreeMap<Hash, u64>,
    order_hashes: BTreeMap<u64, Hash>,
    pub(crate) rules: Rules,
    pub(crate) checks_rules: bool,
    pub(crate) tally: Tally,
    pub(crate) may_be_framed: BTreeSet<usize>,
    timekeeping: Timekeeping,
    founded: Timestamp,
    /// The most by which wrong clocks have put agreed time ahead of the true.
    lead: Duration,
    roster: Arc<Roster>,
    signatures: BTreeMap<(MemberId, &'static str, Height), Hash>,
    proposals: BTreeMap<Hash, Acknowledged>,
    /// Those whose host has yet to see them ordered.
    awaited: Vec<Hash>,
    /// Each host's state, whether it votes, and its epoch.
    conditions: BTreeMap<usize, (State, bool, Epoch)>,
    changes: Vec<(Duration, String)>,
}

impl Audit {
    pub(crate) fn new(genesis: &Genesis) -> Audit {
        Audit {
            violation: None,
            split: None,
            order: BTreeMap::new(),
            growth: vec![(Duration::ZERO, 0)],
            positions: BTreeMap::new(),
            order_hashes: BTreeMap::new(),
            rules: Rules::default(),
            checks_rules: true,
            tally: Tally::default(),
            may_be_framed: BTreeSet::new(),
            timekeeping: Timekeeping::default(),
            founded: genesis.founded,
            lead: Duration::ZERO,
            roster: Arc::new(genesis.roster()),
            signatures: BTreeMap::new(),
            proposals: BTreeMap::new(),
            awaited: Vec::new(),
            conditions: BTreeMap::new(),
            changes: Vec::new(),
        }
    }

    /// The furthest that any honest node has got.
    pub fn position(&self) -> u64 {
        self.position_at(Duration::MAX)
    }

    /// When some node first had an entry beyond this position, if one has.
    pub fn passed_at(&self, position: u64) -> Option<Duration> {
        Some(self.growth.get(self.growth.partition_point(|&(_, reached)| reached <= position))?.0)
    }

    pub fn order(&self) -> impl Iterator<Item = &Entry> {
        self.order.values().map(Arc::as_ref)
    }

    pub fn entry_of(&self, id: &Hash) -> Option<&Entry> {
        Some(&self.order[self.positions.get(id)?])
    }

    pub(crate) fn entry_at(&self, position: u64) -> Option<&Arc<Entry>> {
        self.order.get(&position)
    }

    /// Whether its host has said that it is flushed.
    pub(crate) fn is_saved(&self, id: &Hash) -> bool {
        self.proposals.get(id).is_some_and(|it| it.is_owed)
    }

    /// Whether so few have started on a wrong clock that the fleet's time is still held to the true.
    pub fn holds_to_true_time(&self) -> bool {
        !self.timekeeping.is_excused()
    }

    /// The latest that any honest node has.
    pub fn roster(&self) -> &Arc<Roster> {
        &self.roster
    }

    pub fn proposals(&self) -> impl Iterator<Item = &Acknowledged> {
        self.proposals.values()
    }

    /// When each host changed its state or its epoch, or began or ceased to vote.
    pub fn changes(&self) -> &[(Duration, String)] {
        &self.changes
    }

    /// Whether the promises cover this host: it is honest, and holds an active member's key.
    pub(crate) fn answers_for(&self, host: &Host) -> bool {
        let member = self.roster.active(host.member);
        host.is_honest() && member.is_some_and(|member| member.key == host.config.key.public())
    }

    pub(crate) fn verdict(&self) -> Result<(), Violation> {
        self.violation.clone().map_or(Ok(()), Err)
    }

    pub(crate) fn proposed(&mut self, now: Duration, host: usize, id: Hash) {
        self.proposals
            .insert(id, Acknowledged { host, proposed_at: now, is_owed: false, ordered_at: None });
    }

    pub(crate) fn disk_lost(&mut self, host: usize) {
        self.tally.disk_lost(host);
        self.proposals.values_mut().filter(|it| it.host == host).for_each(|it| it.is_owed = false);
    }

    pub(crate) fn hear(&mut self, at: Duration, host: &Host, report: Report) {
        let found = match report {
            Report::Saved(id) => {
                // A node also saves accusations, which no client asked for.
                if let Some(proposal) = self.proposals.get_mut(&id) {
                    proposal.is_owed = true;
                    self.awaited.push(id);
                }
                None
            }
            Report::Written(receipt) => {
                self.tally.saved(host, receipt);
                None
            }
            Report::Ordered(entry) => self.ordered(at, host.index, entry).err(),
            Report::Signed(OwnEvent { kind, height, hash }) => {
                let first = *self.signatures.entry((host.member, kind, height)).or_insert(hash);
                (first != hash).then_some(Violation::SignedTwice { host: host.index, kind, height })
            }
            Report::Broke(how) => Some(Violation::Broke { host: host.index, how }),
        };
        self.violation = self.violation.take().or(found);
    }

    /// Asks every honest node what a client might.
    pub(crate) fn sample(&mut self, now: Duration, hosts: &[Host]) {
        let mut honest = hosts.iter().filter(|host| host.is_honest());
        let checked =
            honest.try_for_each(|host| self.check_status(now, host).and(self.tally.check(host)));
        let checked = checked.and_then(|()| self.timekeeping.check(now, hosts, &self.roster));
        let found = checked.and_then(|()| self.check_awaited(now, hosts)).err();
        self.violation = self.violation.take().or(found);
    }

    /// What stands between the fleet and having nothing left to do.
    pub(crate) fn unsettled(
        &self,
        now: Duration,
        hosts: &[Host],
        dark: &BTreeSet<usize>,
        slack: &Slack,
    ) -> Option<String> {
        let is_member = |host: &Host| self.answers_for(host) && !dark.contains(&host.index);
        let behind = hosts.iter().filter(|host| is_member(host)).find_map(|host| {
            let Some(status) = host.status(now) else {
                return Some(format!("host {} is down", host.index));
            };
            let should_vote = self.roster.weight(host.member) > 0;
            let due = self.position() - slack.entries..=self.position();
            let level = status.state == State::Live && due.contains(&status.position);
            (!level || should_vote && !status.voting)
                .then(|| format!("host {} has {status:?}", host.index))
        });
        let mut awaited = self.awaited.iter().map(|id| (id, self.proposals[id]));
        let lost =
            awaited.find(|(_, proposal)| proposal.is_owed && is_member(&hosts[proposal.host]));
        behind
            .or(lost.map(|(id, proposal)| format!("proposal {id} is still pending: {proposal:?}")))
            .or_else(|| {
                Tally::disagreement(hosts.iter().filter(|host| is_member(host)), &slack.authors)
            })
    }

    fn position_at(&self, time: Duration) -> u64 {
        self.growth[self.growth.partition_point(|&(at, _)| at <= time) - 1].1
    }

    fn ordered(&mut self, at: Duration, host: usize, entry: Arc<Entry>) -> Result<(), Violation> {
        let position = entry.position;
        if self.order.get(&position).is_some_and(|first| *first != entry) {
            return Err(self.split.get_or_insert(Violation::TwoOrders { host, position }).clone());
        }
        let id = entry.proposal.id();
        self.lead = self.lead.max(entry.agreed_time.since(self.founded.after(at)));
        // Its expiry counts from its date, which must owe nothing to its host's clock.
        let is_ahead = |it: &Acknowledged| {
            entry.proposal.made() > self.founded.after(it.proposed_at + self.lead + DATE_SLACK)
        };
        if entry.proposal.decision().goes_stale() && self.proposals.get(&id).is_some_and(is_ahead) {
            return Err(Violation::DatedAhead(position));
        }
        if let Some(proposal) = self.proposals.get_mut(&id).filter(|proposal| proposal.host == host)
        {
            proposal.ordered_at.get_or_insert(at);
        }
        if let Some(other) = self.positions.insert(id, position).filter(|&other| other != position)
        {
            return Err(Violation::OrderedTwice(other, position));
        }
        if position > self.position() {
            let (last_at, _) = self.growth[self.growth.len() - 1];
            self.growth.push((at.max(last_at), position));
        }
        self.order.entry(position).or_insert(entry);
        while self.checks_rules
            && let Some(next) = self.order.get(&(self.rules.position + 1))
        {
            self.rules
                .follow(next)
                .map_err(|rule| Violation::RuleBroken { position: next.position, rule })?;
        }
        Ok(())
    }

    fn check_status(&mut self, now: Duration, host: &Host) -> Result<(), Violation> {
        let (Some(node), Some(started_at)) = (host.node(), host.started_at()) else {
            return Ok(());
        };
        let Status { state, position, order_hash, voting, epoch, round, peers, .. } =
            node.status(host.clock(now));
        if self.conditions.insert(host.index, (state, voting, epoch))
            != Some((state, voting, epoch))
        {
            let (host, voting) = (host.index, if voting { " and voting" } else { "" });
            let place = format!("round {epoch}/{round}, position {position}, {peers} peers");
            self.changes.push((now, format!("    host {host} is {state:?}{voting}: {place}")));
        }
        if *self.order_hashes.entry(position).or_insert(order_hash) != order_hash {
            return Err(Violation::TwoOrders { host: host.index, position });
        }
        self.lead = self.lead.max(node.ledger().agreed_time().since(self.founded.after(now)));
        let roster = node.ledger().roster();
        if roster.epoch > self.roster.epoch {
            self.roster = roster.clone();
        }
        if self.roster.get(host.member).is_some_and(|member| member.standing == Standing::Expelled)
            && !self.may_be_framed.contains(&host.index)
        {
            return Err(Violation::HonestConvicted(host.index));
        }
        for (time, since) in
            [(started_at, "before it started"), (now.saturating_sub(STALE_AFTER), "30 s ago")]
        {
            let due = self.position_at(time);
            if state == State::Live && position < due {
                return Err(Violation::LiveOnOldState { host: host.index, position, due, since });
            }
        }
        // It would now answer any read that came before its proof, so this checks them all.
        let proven = node.proven().map(|uptime| started_at + uptime);
        if self.passed_at(position).is_some_and(|passed_at| Some(passed_at) < proven) {
            return Err(Violation::OldRead { host: host.index, missed: position + 1 });
        }
        Ok(())
    }

    /// A node that skipped the entry by jumping to a checkpoint must still come to know of it.
    fn check_awaited(&mut self, now: Duration, hosts: &[Host]) -> Result<(), Violation> {
        let mut forgotten = None;
        self.awaited.retain(|id| {
            let Some(proposal) =
                self.proposals.get_mut(id).filter(|it| it.is_owed && it.ordered_at.is_none())
            else {
                return false;
            };
            match hosts[proposal.host].decision(id) {
                Some(Some(Known::Ordered(_))) => proposal.ordered_at = Some(now),
                Some(None) => {
                    forgotten = Some(Violation::Forgotten { host: proposal.host, id: *id })
                }
                _ => {}
            }
            true
        });
        forgotten.map_or(Ok(()), Err)
    }
}
