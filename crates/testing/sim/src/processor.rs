//! What a node's work costs, and how long its share of a core takes over it.
//!
//! Signatures are priced step by step. All else is priced by the turn, the packet and the byte, so
//! logic that has grown slow shows only on real processes. journal/design/a-price-on-computing.md
//! says where each price comes from.
//!
//! As on a real node the voting thread comes first, and observed state gets the time that is left,
//! or a tenth if that is more.

use std::time::Duration;

use tidewatch_fleet::Work;

// On one core of a server whose other cores are busy, as they are in the lab.
const HASH_TO_CURVE: Duration = Duration::from_micros(50);
const MULTIPLICATION: Duration = Duration::from_micros(115);
const BLS_CHECK: Duration = Duration::from_micros(930);
const TOTAL: Duration = Duration::from_micros(70);
const WEIGHING: Duration = Duration::from_micros(45);
const PAIRING: Duration = Duration::from_micros(350);
const KEY_MULTIPLIED: Duration = Duration::from_micros(70);
const KEY_ADDED: Duration = Duration::from_nanos(900);
const SIGNATURE_UNPACKED: Duration = Duration::from_micros(16);
const ED25519_SIGNING: Duration = Duration::from_micros(25);
const ED25519_CHECK_ALONE: Duration = Duration::from_micros(45);
const ED25519_CHECK_BATCHED: Duration = Duration::from_micros(25);
const TURN: Duration = Duration::from_micros(100);
const PACKET: Duration = Duration::from_micros(20);
const BYTE: Duration = Duration::from_nanos(25);
/// Decoding, merging and logging what a replica is sent.
const OBSERVED_BYTE: Duration = Duration::from_nanos(250);

/// How many times as much the kernel gives the voting thread, while observed state has work too.
const VOTING_WEIGHT: u32 = 9;

/// Processor time so far, on a whole core.
#[derive(Debug, Clone, Copy, Default)]
pub struct Spent {
    /// These three are on the voting thread.
    pub bls: Duration,
    pub ed25519: Duration,
    pub packets: Duration,
    pub observed: Duration,
    pub bls_checks: usize,
}

#[derive(Debug, Default)]
pub struct Processor {
    /// Of one of a server's cores. With none, work is counted but takes no time.
    pub share: Option<f64>,
    pub spent: Spent,
    voting_until: Duration,
    observing_until: Duration,
}

impl Spent {
    pub fn total(&self) -> Duration {
        self.bls + self.ed25519 + self.packets + self.observed
    }
}

impl Processor {
    /// When the voting thread will have done all that it has been charged for.
    pub(crate) fn voting_until(&self) -> Duration {
        self.voting_until
    }

    pub(crate) fn is_observing(&self, now: Duration) -> bool {
        now < self.observing_until
    }

    pub(crate) fn charge_turn(&mut self, now: Duration, work: &Work) {
        let (bls, ed25519) = (bls(work), ed25519(work));
        self.spent.bls += bls;
        self.spent.bls_checks += work.bls_checks;
        self.spent.ed25519 += ed25519;
        self.spent.packets += TURN;
        self.vote(now, TURN + bls + ed25519);
    }

    /// For one that is sent or received.
    pub(crate) fn charge_packet(&mut self, now: Duration, bytes: usize) {
        let cost = PACKET + BYTE * bytes as u32;
        self.spent.packets += cost;
        self.vote(now, cost);
    }

    pub(crate) fn charge_replica(&mut self, now: Duration, work: &Work, mail_bytes: usize) {
        let cost = TURN + ed25519(work) + OBSERVED_BYTE * mail_bytes as u32;
        self.spent.observed += cost;
        let begins_at = now.max(self.voting_until).max(self.observing_until);
        self.observing_until = begins_at + self.time_for(cost);
    }

    /// Its process has ended, and with it all work under way.
    pub(crate) fn reset(&mut self) {
        (self.voting_until, self.observing_until) = Default::default();
    }

    fn vote(&mut self, now: Duration, cost: Duration) {
        let (takes, begins_at) = (self.time_for(cost), self.voting_until.max(now));
        let owed = self.observing_until.saturating_sub(begins_at);
        let yielded = owed.min(takes / VOTING_WEIGHT);
        self.voting_until = begins_at + takes + yielded;
        self.observing_until += takes.min(owed * VOTING_WEIGHT);
    }

    fn time_for(&self, cost: Duration) -> Duration {
        self.share.map_or(Duration::ZERO, |share| cost.div_f64(share))
    }
}

fn bls(work: &Work) -> Duration {
    HASH_TO_CURVE * work.hashes_to_curve as u32
        + MULTIPLICATION * work.multiplications as u32
        + BLS_CHECK * work.bls_checks as u32
        + TOTAL * work.totals as u32
        + WEIGHING * work.weighings as u32
        + PAIRING * work.pairings as u32
        + KEY_MULTIPLIED * work.keys_multiplied as u32
        + KEY_ADDED * work.keys_added as u32
        + SIGNATURE_UNPACKED * work.signatures_unpacked as u32
}

fn ed25519(work: &Work) -> Duration {
    ED25519_SIGNING * work.ed25519_signings as u32
        + ED25519_CHECK_ALONE * work.ed25519_checks_alone as u32
        + ED25519_CHECK_BATCHED * work.ed25519_checks_batched as u32
}
