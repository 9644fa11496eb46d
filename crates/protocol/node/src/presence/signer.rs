//! When this node signs, and which heads it cites.
//!
//! A node that is behind has no recent head, so it borrows its neighbours'. It need not check them:
//! a liar can lend an old one or a false one, which count for nothing, but not one that is yet to be made.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use tidewatch_fleet::{MemberId, Timestamp};
use tidewatch_mesh::{Allowance, Pace};

use super::message::{Body, Heartbeat, ListedReport, Message, Tag};
use super::{Output, World};

/// A change is signed at once, unless there have just been several.
pub(super) const HEARTBEATS: Pace = Pace { every: Duration::from_secs(2), burst: 4 };
/// All the neighbours of the thinnest link. One honest one is enough.
pub(super) const LENDERS_MAX: usize = 4;
/// For a round trip on a thin link.
const LOAN_WAIT: Duration = Duration::from_millis(1200);

#[derive(Default)]
pub(super) struct Signer {
    /// The latest heartbeat, and when it was made.
    last: Option<(Body, Duration)>,
    serial: u64,
    /// When the neighbours were asked for their heads for the next heartbeat, and what they have
    /// said.
    borrowed: Option<(Duration, BTreeMap<MemberId, Option<Tag>>)>,
    allowance: Allowance,
}

/// What a heartbeat would say now, and how often that is to be repeated.
pub(super) struct Say<'a> {
    pub isolation_reports: &'a [ListedReport],
    pub is_list_outdated: bool,
    pub list_written: Option<Timestamp>,
    pub head: Option<Tag>,
    pub every: Option<Duration>,
}

impl Signer {
    pub fn from_serial(serial: u64) -> Signer {
        Signer { serial, ..Signer::default() }
    }

    /// Then one more heartbeat must say that it no longer is.
    pub fn said_list_is_outdated(&self) -> bool {
        self.last.as_ref().is_some_and(|(last, _)| last.is_list_outdated)
    }

    /// The same goes for a doubt, which would otherwise be held against a proving.
    pub fn said_a_doubt(&self) -> bool {
        self.last
            .as_ref()
            .is_some_and(|(last, _)| last.isolation_reports.iter().any(|it| it.1.is_err()))
    }

    pub fn take_loan(&mut self, from: MemberId, head: Tag) {
        if let Some((_, lent)) = &mut self.borrowed {
            lent.entry(from).and_modify(|it| *it = Some(head));
        }
    }

    pub fn sign(
        &mut self,
        world: &World,
        Say { isolation_reports, is_list_outdated, list_written, head, every }: Say,
        rng: &mut impl Rng,
        out: &mut Vec<Output>,
    ) -> Option<Heartbeat> {
        self.borrowed.take_if(|_| every.is_none());
        let (now, every) = (world.now, every?);
        let verdict = |(lockout, quiet_s): &ListedReport| (*lockout, quiet_s.err());
        let is_unchanged = |last: &Body| {
            last.is_list_outdated == is_list_outdated
                && last.list_written == list_written
                && last
                    .isolation_reports
                    .iter()
                    .map(verdict)
                    .eq(isolation_reports.iter().map(verdict))
        };
        let due_at = self.last.as_ref().filter(|it| is_unchanged(&it.0)).map(|it| it.1 + every);
        let is_lagging = world.is_behind || !world.is_live;
        if is_lagging && self.borrowed.is_none() && Some(now + LOAN_WAIT) >= due_at {
            let lenders = world.well_linked.iter().choose_multiple(rng, LENDERS_MAX);
            out.extend(lenders.iter().map(|&peer| Output::Send(peer, Message::WantBeacon)));
            self.borrowed = Some((now, lenders.into_iter().map(|peer| (peer, None)).collect()));
        }
        let is_borrowing = self.borrowed.as_ref().is_some_and(|(asked_at, lent)| {
            now < *asked_at + LOAN_WAIT && lent.values().any(Option::is_none)
        });
        if Some(now) < due_at || is_borrowing || !self.allowance.take(now, HEARTBEATS) {
            return None;
        }
        let lent = self.borrowed.take().into_iter().flat_map(|it| it.1.into_values());
        self.serial += 1;
        let body = Body {
            author: world.me,
            beacons: BTreeSet::from_iter(lent.chain([head]).flatten()).into_iter().collect(),
            serial: self.serial,
            isolation_reports: isolation_reports.to_vec(),
            is_list_outdated,
            list_written,
            is_remote: world.is_remote,
        };
        self.last = Some((body.clone(), now));
        Some(body.sign(world.crypto, world.key))
    }
}
