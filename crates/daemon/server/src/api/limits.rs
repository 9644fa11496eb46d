//! What one caller can cost the node in memory and in time, however it behaves.
//!
//! Bodies, answers that have not been read and open streams are charged to their token, out of one
//! [`Pool`]. And each token's reads take turns, as do its calls to the node, so that a lockout queues
//! behind a few of them, and not behind as many as their sender cares to make. Callers with no token
//! count as one.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::body::{Body, Bytes, HttpBody, to_bytes};
use axum::response::Response;
use futures_util::StreamExt;
use serde::Serialize;
use tokio::sync::Semaphore;
use tokio::task::yield_now;
use tokio::time::timeout;

use super::Problem;
use crate::runtime::Caller;
use crate::share::{Claim, Pool};

const MEMORY_BYTES: usize = 64 << 20;

/// A page ends with the item that takes it past this, however few came before.
const PAGE_BYTES: usize = 256 << 10;

/// Each token has this beside what all share: one stream, and its requests of the usual size.
const FLOOR_BYTES: usize = PAGE_BYTES + (64 << 10);

const READS_AT_ONCE: usize = 8;
/// A read that takes longer is waiting for something, which costs nothing, and gives up its turn.
const TURN: Duration = Duration::from_millis(10);

pub struct Limits {
    memory: Pool,
    turns: Mutex<HashMap<Option<String>, Turns>>,
}

/// One token's.
#[derive(Clone)]
struct Turns {
    reads: Arc<Semaphore>,
    calls: Caller,
}

impl Default for Limits {
    fn default() -> Limits {
        Limits { memory: Pool::new(MEMORY_BYTES, FLOOR_BYTES), turns: Mutex::default() }
    }
}

impl Limits {
    pub fn claim(&self, token: &str, bytes: usize) -> Result<Claim, Problem> {
        self.memory.claim(token, bytes).ok_or_else(no_memory)
    }

    fn turns_of(&self, token: Option<&str>) -> Turns {
        let mut all = self.turns.lock().expect("no holder of this lock panics");
        let new = || Turns { reads: Semaphore::new(READS_AT_ONCE).into(), calls: Caller::client() };
        all.entry(token.map(String::from)).or_insert_with(new).clone()
    }

    pub fn caller(&self, token: Option<&str>) -> Caller {
        self.turns_of(token).calls
    }

    pub async fn in_turn<T>(&self, token: Option<&str>, read: impl Future<Output = T>) -> T {
        let turns = self.turns_of(token).reads;
        let (turn, mut read) = (turns.acquire().await, pin!(read));
        // Or a read that never waits would give its turn back before any other had asked for one.
        yield_now().await;
        if let Ok(answer) = timeout(TURN, &mut read).await {
            return answer;
        }
        drop(turn);
        read.await
    }

    /// Charges an answer to `token` until its last byte has left. A stream costs the page that it
    /// may be holding.
    pub async fn charge(&self, token: &str, answer: Response) -> Result<Response, Problem> {
        let (head, body) = answer.into_parts();
        let body = match body.size_hint().exact() {
            Some(length) => {
                let _claim = self.claim(token, length as usize)?;
                let bytes = to_bytes(body, usize::MAX).await.map_err(Problem::invalid)?;
                Bytes::from_owner(Charged { bytes, _claim }).into()
            }
            None => {
                let claim = self.memory.claim_for_long(token, PAGE_BYTES).ok_or_else(no_memory)?;
                Body::from_stream(body.into_data_stream().inspect(move |_| _ = &claim))
            }
        };
        Ok(Response::from_parts(head, body))
    }
}

fn no_memory() -> Problem {
    Problem::over_share("memory. Read the answers that it has asked for, or end some streams")
}

struct Charged {
    bytes: Bytes,
    _claim: Claim,
}

impl AsRef<[u8]> for Charged {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Takes as many of `items` as make a page, and leaves the rest.
pub fn page<T, S: Serialize>(
    items: &mut impl Iterator<Item = T>,
    shown: impl Fn(&T) -> &S,
) -> Vec<T> {
    let (mut page, mut bytes, mut text) = (Vec::new(), 0, Vec::new());
    while bytes < PAGE_BYTES
        && let Some(item) = items.next()
    {
        text.clear();
        let _ = serde_json::to_writer(&mut text, shown(&item));
        bytes += text.len();
        page.push(item);
    }
    page
}
