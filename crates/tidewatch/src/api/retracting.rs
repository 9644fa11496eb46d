//! A retraction is not left waiting for the archive, whose disk may hang.
//!
//! The archive tells what an idempotency key or a lockout's id stands for. If it is slow to, a plain
//! retraction goes ahead, which needs neither. The client's own follows if the archive answers after
//! all. One too many costs only a further word of "isolated".

use std::time::Duration;

use tidewatch_fleet::Hash;
use tidewatch_ledger::Request;
use tidewatch_node::ProposeError;
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::Api;
use crate::runtime::WriteError;

/// A sound archive answers within milliseconds.
const LOOKUP_WAIT: Duration = Duration::from_secs(1);

/// Returns its id once it is saved.
pub async fn retract(api: Api, request: Request, key: Option<String>) -> Result<Hash, WriteError> {
    let Some(key) = key else { return retract_plainly(&api, request).await };
    let attempt = || async {
        let signing = api.node.sign(request.clone(), Some(key.clone()));
        look_up(&api, request.clone(), signing).await??.await
    };
    insist(&api, attempt).await
}

/// Sends `plain` if `lookup` is slow, or is given up. It fails if the node then can't save that.
pub async fn look_up<T>(
    api: &Api,
    plain: Request,
    lookup: impl Future<Output = T>,
) -> Result<T, WriteError> {
    let ((tell, done), api) = (oneshot::channel(), api.clone());
    let ahead = tokio::spawn(async move {
        match timeout(LOOKUP_WAIT, done).await {
            Ok(Ok(())) => None,
            _ => retract_plainly(&api, plain).await.err(),
        }
    });
    tokio::select! {
        found = lookup => {
            let _ = tell.send(());
            Ok(found)
        }
        Ok(Some(failure @ WriteError::Disk(_))) = ahead => Err(failure),
    }
}

async fn retract_plainly(api: &Api, request: Request) -> Result<Hash, WriteError> {
    insist(api, || api.node.propose(request.clone(), None)).await
}

/// A cut may have begun unnoticed, so a refusal stands only once the node has tried to prove itself.
async fn insist<F: Future<Output = Result<Hash, WriteError>>>(
    api: &Api,
    attempt: impl Fn() -> F,
) -> Result<Hash, WriteError> {
    match attempt().await {
        Err(WriteError::Refused(ProposeError::Refused(_))) => {
            let _ = api.prove_latest().await;
            attempt().await
        }
        outcome => outcome,
    }
}
