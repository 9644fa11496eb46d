//! All that we know about one neighbour, and all that we have told it.

use std::net::SocketAddr;
use std::time::Duration;

use tidewatch_fleet::MemberId;

use crate::Allowance;
use crate::message::{Reach, Remark, Terms};
use crate::paths::Exchange;
use crate::{Path, Via};

/// A neighbour sends something every second, so this forgives one lost packet but not two.
pub(crate) const SILENCE: Duration = Duration::from_millis(2200);
/// This forgives none. It is for when several fall silent together, which no lost packet explains.
pub(crate) const SILENCE_IN_COMPANY: Duration = Duration::from_millis(1050);
/// Assumed until measured: a geostationary hop.
pub const ROUND_TRIP_GUESS: Duration = Duration::from_millis(600);

#[derive(Debug)]
pub(crate) struct Link {
    pub peer: MemberId,
    pub dialed: bool,
    /// It came back after it was turned away, having found no other way to the fleet.
    pub was_stranded: bool,
    pub path: Path,
    pub connected_at: Duration,
    /// When this pair linked. The youngest link is the first to be shed.
    pub seniority: Duration,
    pub heard_at: Duration,
    pub is_responsive: bool,
    pub round_trip: Option<Duration>,
    /// When we will hang up, having said that we are leaving.
    pub leave_at: Option<Duration>,

    /// `None` until it has accepted the link.
    pub terms: Option<Terms>,
    /// The terms of the link that this link replaced, and the time until which routes may go by them.
    pub former_terms: Option<(Terms, Duration)>,
    pub reach: Reach,

    /// It runs 0.3.0, and must be told each reach whole.
    pub is_on_wire_10: bool,
    pub told_terms: Option<Terms>,
    pub told_reach: Reach,
    /// For its next message.
    pub remarks: Vec<Remark>,

    pub sees_us_at: Option<SocketAddr>,
    /// Its path loses full packets.
    pub is_black_hole: bool,
    /// When it last changed its list of addresses.
    pub peer_moved_at: Option<Duration>,
    /// It is not dialed again before then.
    pub redial_at: Duration,
    pub introductions: Allowance,
    pub exchange: Box<Exchange>,
}

impl Link {
    pub fn new(
        now: Duration,
        peer: MemberId,
        dialed: bool,
        path: Path,
        seniority: Duration,
    ) -> Link {
        Link {
            peer,
            dialed,
            was_stranded: false,
            path,
            connected_at: now,
            seniority,
            heard_at: now,
            is_responsive: false,
            round_trip: None,
            leave_at: None,
            terms: None,
            former_terms: None,
            reach: Reach::default(),
            is_on_wire_10: false,
            told_terms: None,
            told_reach: Reach::default(),
            remarks: Vec::new(),
            sees_us_at: None,
            is_black_hole: false,
            peer_moved_at: None,
            redial_at: now,
            introductions: Allowance::default(),
            exchange: Box::default(),
        }
    }

    pub fn is_local(&self) -> bool {
        self.path.via == Via::Lan
    }

    pub fn silence(&self, now: Duration) -> Duration {
        now.saturating_sub(self.heard_at)
    }

    pub fn is_leaving(&self) -> bool {
        self.leave_at.is_some() || self.terms.is_some_and(|terms| terms.leaving)
    }
}
