//! Checking a subscription against what its server says when it is asked.
//!
//! A controller whose program is loaded again may keep its sessions, and leave their items on variables that
//! nobody writes any more. So silence alone does not show that a value is steady. Each turn reads some
//! variables, browses one folder and compares the clocks, and what differs takes a new session.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use opcua::client::Session;
use opcua::types::{AttributeId, NodeId, ReadValueId, TimestampsToReturn, VariableId, Variant};

use crate::browse::{self, Found, Listing};
use crate::clock::{Clock, Comparison};
use crate::readings::Saver;
use crate::session;

const TURN: Duration = Duration::from_millis(500);
const READS_PER_TURN: usize = 100;
/// A new session sends every value over the satellite again, and some servers never agree with themselves. So
/// the time that one must last doubles, from and to these. Meanwhile what is read is saved.
const LIFE_MIN: Duration = Duration::from_secs(15);
const LIFE_MAX: Duration = Duration::from_secs(600);

/// Of one source, across its sessions.
#[derive(Default)]
pub struct Audit {
    session_life: Duration,
}

impl Audit {
    /// `namespaces` are those that the server had before it was browsed. The clocks were `first` compared before
    /// any value came, so that no value is dated by a setting of the clock that the audit has missed.
    pub async fn run(
        &mut self,
        session: &Session,
        (namespaces, found, first): (&Namespaces, &Found, Option<Comparison>),
        saver: &Saver,
    ) -> Result<Infallible> {
        let handles = Vec::from_iter((1..).zip(&found.variables).map(|(at, it)| (at, &it.id)));
        let (mut batches, mut folders) =
            (handles.chunks(READS_PER_TURN).cycle(), found.folders.iter().cycle());
        let (began, mut flaw, mut turn) = (Instant::now(), None, 0);
        let clock = Clock::of(session);
        loop {
            tokio::time::sleep(TURN).await;
            turn += 1;
            let is_numbered_alike = Namespaces::of(session).await?.0.starts_with(&namespaces.0);
            ensure!(is_numbered_alike, "it has numbered its namespaces anew");
            if has_a_mute(session, batches.next().unwrap_or_default(), saver, turn).await {
                flaw = Some("a variable has changed, and its subscription has not said so".into());
            }
            if let Some((id, listing)) = folders.next()
                && let Ok(Ok(children)) = browse::children(session, id).await
                && Listing::of(&children) != *listing
            {
                flaw = Some(format!("it has other nodes under {id} now"));
            }
            if clock
                .compare(session)
                .await
                .zip(first)
                .is_some_and(|(it, first)| it.has_moved_from(first))
            {
                flaw = Some("its clock or ours has been set".into());
            }
            if let Some(flaw) = flaw.as_ref().filter(|_| began.elapsed() >= self.session_life) {
                let was_sound = began.elapsed() >= LIFE_MAX * 2;
                let life = if was_sound { LIFE_MIN } else { self.session_life * 2 };
                self.session_life = life.clamp(LIFE_MIN, LIFE_MAX);
                bail!("{flaw}, which takes a new session");
            }
        }
    }
}

/// A read that fails shows nothing. If the session is lost with it, that is noticed anyway.
async fn has_a_mute(session: &Session, batch: &[(u32, &NodeId)], saver: &Saver, turn: u64) -> bool {
    let wanted = Vec::from_iter(batch.iter().map(|&(_, id)| ReadValueId::from(id.clone())));
    let age_ms = TURN.as_millis() as f64;
    let read = async |some: &[_]| session.read(some, TimestampsToReturn::Source, age_ms).await;
    let values = session::in_requests(&wanted, read).await.unwrap_or_default();
    let mute =
        batch.iter().zip(&values).filter(|((handle, _), it)| saver.is_mute(*handle, it, turn));
    mute.count() > 0
}

/// A server's namespaces, in the order of their numbers.
pub struct Namespaces(Vec<Variant>);

impl Namespaces {
    pub async fn of(session: &Session) -> Result<Namespaces> {
        let id = VariableId::Server_NamespaceArray.into();
        Ok(Namespaces(match browse::read(session, &id, AttributeId::Value).await?.value {
            Some(Variant::Array(all)) => all.values,
            _ => Vec::new(),
        }))
    }
}
