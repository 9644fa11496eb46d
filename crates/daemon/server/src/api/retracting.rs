//! How a NOT isolated gets from the API to the node, by whichever route it came.
//!
//! It is served before all other requests, and to the end though its client hangs up (`access`). It
//! waits only a moment for the archive, and is signed once ([`Handle::retract`]).
//!
//! [`Handle::retract`]: crate::runtime::Handle::retract

use std::time::Duration;

use tidewatch_fleet::Hash;
use tidewatch_ledger::Request;
use tidewatch_node::{ProposeError, State};
use tokio::time::timeout;

use super::Api;
use crate::runtime::WriteError;

/// About as long as a node takes to notice a cut.
const RENEWAL_WAIT: Duration = Duration::from_secs(5);

/// Returns its id once it is saved, and that of its renewal if it is a repeat.
pub async fn retract(
    api: &Api,
    request: Request,
    key: Option<String>,
) -> Result<(Hash, Option<Hash>), WriteError> {
    let attempt = || async {
        match key.clone() {
            Some(key) => api.node.retract(request.clone(), key).await,
            None => Ok((None, api.node.propose(request.clone(), None).await)),
        }
    };
    let mut outcome = attempt().await?;
    // A cut may have begun unnoticed, so a refusal stands only once the node has tried to prove itself.
    if let (_, Err(WriteError::Refused(ProposeError::Refused(_) | ProposeError::UnknownId))) =
        outcome
    {
        let _ = api.prove_latest().await;
        outcome = attempt().await?;
    }
    match outcome {
        (Some(first), Ok(renewal)) if renewal != first => {
            await_renewal(api, renewal).await;
            Ok((first, Some(renewal)))
        }
        // The turbine is no longer this node's to speak for, so the first will do only while it stands.
        (Some(first), Err(WriteError::Refused(ProposeError::Refused(_))))
            if is_barred(api, request.clone()).await? =>
        {
            Ok((first, None))
        }
        (_, saved) => Ok((saved?, None)),
    }
}

async fn is_barred(api: &Api, request: Request) -> Result<bool, WriteError> {
    let look = api.node.with(move |node, _, _| {
        let ledger = node.ledger();
        ledger.scope(&request).turbine.is_some_and(|name| match ledger.lockout_on(&name) {
            Some(lockout) => lockout.is_barred(),
            None => ledger.is_retracted(&name),
        })
    });
    Ok(look.await?)
}

/// For a client that takes the first's `final` for that of its repeat.
async fn await_renewal(api: &Api, id: Hash) {
    let mut ordered = api.node.ordered();
    let is_due = api
        .node
        .with(move |node, now, _| node.state(now) == State::Live && node.undecided(&id).is_some());
    if is_due.await.is_ok_and(|it| it) {
        let news = async { while ordered.recv().await.is_ok_and(|it| it.proposal.id() != id) {} };
        let _ = timeout(RENEWAL_WAIT, news).await;
    }
}
