//! When a node may answer a read.
//!
//! What is final stays true, so a node that was cut off may still tell its history. But "no lockout
//! on T042" is true only of the present, which a cut-off node doesn't know. And a node that has
//! just started may be on an old disk, so it tells nothing. The state is checked in the same call
//! that reads, so it can't change in between.
//!
//! Even a live node may have been cut off a moment ago. So a plain read of lockouts also waits until
//! the order is proven no older than the read.

use std::time::Duration;

use serde::Deserialize;
use tidewatch_fleet::Now;
use tidewatch_node::{Node, PROOF_WAIT, State, Status, TICK};
use tidewatch_storage::folder::tokens::Bearer;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use utoipa::IntoParams;

use super::{Api, Problem};
use crate::runtime::Stopped;

/// What a read is about.
#[derive(Debug, Clone, Copy)]
pub enum Tense {
    /// What has happened: decisions, the order, proofs and observed state.
    Past,
    /// What holds now: lockouts and members.
    Present,
}

/// Whether a fleet that is resting should hurry to prove a read.
#[derive(Debug, Clone, Copy)]
pub enum Pace {
    /// A crew may be waiting to board.
    Hurried,
    /// The read shares the fleet's next round.
    Shared,
}

#[derive(Debug, Clone, Copy, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Staleness {
    /// Answer at once from what the node has, even if it is not current.
    #[serde(default)]
    #[param(required = false)]
    pub stale: bool,
}

#[derive(Debug, Clone, Copy, Default, Deserialize, IntoParams, clap::Args)]
#[into_params(parameter_in = Query)]
pub struct Patience {
    /// Wait up to this many seconds (300 at most) for the proof, even at a node that is not live.
    #[arg(long, value_name = "SECONDS")]
    pub proof_wait: Option<f64>,
}

impl Patience {
    pub(super) fn deadline(self) -> Result<Option<Instant>, Problem> {
        let wait = self.proof_wait.map(super::decisions::time_to_wait).transpose()?;
        Ok(wait.map(|it| Instant::now() + it))
    }

    /// A client's `path`, with this in its query.
    pub fn on(self, path: &str) -> String {
        let joint = if path.contains('?') { '&' } else { '?' };
        self.proof_wait.map_or(path.into(), |seconds| format!("{path}{joint}proof_wait={seconds}"))
    }
}

/// Between looks at a proof that a node which is not live is waiting for.
const LOOK_EVERY: Duration = Duration::from_millis(250);

impl Api {
    /// Runs `read` on the node's thread, unless the node is in no state to answer.
    pub async fn read<T: Send + 'static>(
        &self,
        tense: Tense,
        Staleness { stale }: Staleness,
        read: impl FnOnce(&mut Node, &Status, Now) -> Result<T, Problem> + Send + 'static,
    ) -> Result<T, Problem> {
        let answer = self.node.with(move |node, now, _| {
            let status = node.status(now);
            match objection(&status, tense) {
                Some(detail) if !stale => Err(Problem::unavailable("not_current", detail)),
                _ => read(node, &status, now),
            }
        });
        answer.await?
    }

    /// Returns once this node has all that any had called final before this call.
    pub(super) async fn prove_latest(&self) -> Result<(), Problem> {
        self.prove_at(Pace::Hurried).await
    }

    pub(super) async fn prove_at(&self, pace: Pace) -> Result<(), Problem> {
        timeout(PROOF_WAIT, self.await_proof(pace)).await.map_err(|_| unproven())?
    }

    async fn await_proof(&self, pace: Pace) -> Result<(), Problem> {
        let plain = Staleness { stale: false };
        let asked = self.read(Tense::Present, plain, move |node, _, now| {
            match pace {
                Pace::Hurried => node.ask_for_proof(now),
                Pace::Shared => node.share_proof(now),
            }
            Ok(now.uptime)
        });
        let asked_at = asked.await?;
        loop {
            self.node.proven_or_lost(asked_at).await;
            let is_proven = move |node: &mut Node, _: &_, _| Ok(node.proven() > Some(asked_at));
            if self.read(Tense::Present, plain, is_proven).await? {
                return Ok(());
            }
            sleep(TICK).await;
        }
    }

    /// As `prove_latest`, for as long as the client asks and in any state. A proof holds however long
    /// it has taken.
    pub(super) async fn prove_by(&self, bearer: &Bearer, deadline: Instant) -> Result<(), Problem> {
        let proof = async {
            let asked_at = self.node.with(|_, now, _| now.uptime).await?;
            let look = move |node: &mut Node, now, _: &mut _| node.await_proof(now, asked_at);
            while !self.limits.in_turn(Some(&bearer.name), self.node.with(look)).await? {
                sleep(LOOK_EVERY).await;
            }
            Ok(())
        };
        timeout_at(deadline, proof).await.map_err(|_| unproven())?
    }

    /// For a read that is answered on another thread. Gives the position that it may go up to.
    pub async fn admit(&self, tense: Tense, staleness: Staleness) -> Result<u64, Problem> {
        self.read(tense, staleness, |_, status, _| Ok(status.position)).await
    }
}

/// Makes an `attempt` again while it lacks only a proof, until the client's deadline if it gave one.
pub(super) async fn persist<T, F: Future<Output = Result<T, Problem>>>(
    patience: Option<Instant>,
    attempt: impl Fn() -> F,
) -> Result<T, Problem> {
    let is_unproven = |it: &Problem| it.code == "not_current" || it.code == "not_certified";
    loop {
        match attempt().await {
            Err(it) if is_unproven(&it) && Some(Instant::now()) < patience => {
                sleep(LOOK_EVERY).await
            }
            outcome => return outcome,
        }
    }
}

fn unproven() -> Problem {
    Problem::unavailable("not_current", "this node could not prove in time that it is up to date")
}

fn objection(status: &Status, tense: Tense) -> Option<&'static str> {
    match (status.state, tense) {
        (State::Live, _) => None,
        _ if !status.has_been_live => Some("this node has started, and has not yet caught up"),
        (_, Tense::Past) => None,
        (State::Isolated, Tense::Present) => Some("this node does not hear a supermajority"),
        (State::CatchingUp, Tense::Present) => Some("this node is catching up after a cut"),
    }
}

impl From<Stopped> for Problem {
    fn from(stopped: Stopped) -> Problem {
        Problem::unavailable("stopping", stopped)
    }
}
