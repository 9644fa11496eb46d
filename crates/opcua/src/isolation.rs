//! A turbine's own word on whether it is isolated.
//!
//! A boolean names no lockout. So it is read afresh after the lockout was seen, never taken from a
//! queue: the word is then that the turbine was isolated while that lockout stood.
//!
//! Nor does it name a retraction, and one that stays true says nothing new. It answers a retraction
//! only if it was read to be false after that, and has turned true since. That goes for one from
//! before the lockout too, which only the order shows. One that stays true does confirm a word that stands,
//! so a gap or a restart clears by itself.

use std::convert::Infallible;
use std::time::Instant;

use anyhow::Result;
use opcua::client::Session;
use opcua::types::{AttributeId, StatusCode, Variant};
use tidewatch::bridge::{IsolationWord, LOOK_EVERY, Reporter, View, Watch, Word};
use tidewatch::client::Client;
use tidewatch_fleet::Hash;
use tidewatch_ledger::REFOUNDING_STEP;

use crate::browse;
use crate::config::Address;

pub struct Follower<'a> {
    node: &'a Client,
    watch: &'a Watch,
    turbine: &'a str,
    variable: &'a Address,
    word: IsolationWord,
    answered: Option<Answered>,
    /// A lockout, and whether the turbine has answered every retraction from before it.
    earlier: Option<(Hash, bool)>,
}

/// If the turbine is true now, it has answered every retraction up to here.
#[derive(Clone, Copy)]
struct Answered {
    position: u64,
    /// The last of them.
    retraction: Option<u64>,
}

impl Answered {
    /// Otherwise there was a refounding, and positions before and after it can't be compared.
    fn is_followed_by(self, retraction: u64) -> bool {
        retraction / REFOUNDING_STEP <= self.retraction.unwrap_or(0) / REFOUNDING_STEP
            && retraction % REFOUNDING_STEP > self.position
    }
}

impl<'a> Follower<'a> {
    pub fn new(
        node: &'a Client,
        watch: &'a Watch,
        reporter: &Reporter,
        turbine: &'a str,
        variable: &'a Address,
    ) -> Self {
        Follower {
            node,
            watch,
            turbine,
            variable,
            word: IsolationWord::on(turbine, watch, reporter),
            answered: None,
            earlier: None,
        }
    }

    /// After each session that ends, or does not begin.
    pub fn lose_source(&mut self) {
        self.word.lose_plant();
        self.word.give(self.node, self.watch.view().as_deref(), Instant::now() + LOOK_EVERY);
    }

    pub async fn follow(&mut self, session: &Session) -> Result<Infallible> {
        let id = self.variable.resolve(session).await?;
        let (mut last_status, mut was_stale) = (None, false);
        loop {
            let (view, asked) = (self.watch.view(), Some(Instant::now()));
            let read = browse::read(session, &id, AttributeId::Value);
            let (data, is_running) = tokio::try_join!(read, browse::is_running(session))?;
            let status = if is_running { data.status() } else { StatusCode::BadOutOfService };
            let isolated = match data.value {
                Some(Variant::Boolean(isolated)) if status.is_good() => Some(isolated),
                _ => None,
            };
            if last_status.replace(status) != Some(status) && isolated.is_none() {
                tracing::warn!(turbine = self.turbine, %status, "it gives no good boolean for its isolation");
            }
            let lockout = view.as_ref().and_then(|it| it.lockout_on(self.turbine));
            let retraction = lockout.and_then(|it| it.retraction);
            if isolated == Some(false) {
                self.answered =
                    view.as_ref().map(|it| Answered { position: it.position(), retraction });
                self.earlier = lockout.map(|it| (it.id, true));
            }
            // Only a refounding shortens the order, and it gives those positions out again.
            let end = view.as_ref().filter(|it| it.is_current()).map(|it| it.position());
            self.answered.take_if(|it| end.is_some_and(|end| end < it.position));
            let word = isolated.and_then(|it| self.meaning(it, view.as_deref()));
            let stands = lockout.and_then(|it| it.isolation.as_ref()).is_some_and(|it| it.isolated);
            let is_stale = isolated == Some(true)
                && !stands
                && match word {
                    Some(word) => {
                        matches!(word, Word::Isolated { after, .. } if after != retraction)
                    }
                    None => lockout.is_some_and(|it| self.earlier == Some((it.id, false))),
                };
            if !std::mem::replace(&mut was_stale, is_stale) && is_stale {
                let remedy = "It must turn false and true again, or an operator give the word";
                tracing::warn!(
                    turbine = self.turbine,
                    "its true does not answer the last retraction. {remedy}"
                );
            }
            let confirmation = lockout.map(|it| Word::StillIsolated { lockout: it.id });
            match word.or(confirmation) {
                _ if isolated.is_none() => self.word.lose_plant(),
                Some(word) => _ = self.word.hear(word, asked),
                None => self.word.listen(asked),
            }
            self.word.give(self.node, view.as_deref(), Instant::now() + LOOK_EVERY);
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }

    /// Of a reading that was made after `view` was.
    fn meaning(&mut self, isolated: bool, view: Option<&View>) -> Option<Word> {
        if !isolated {
            return Some(Word::NotIsolated);
        }
        let lockout = view?.lockout_on(self.turbine)?;
        if lockout.retraction.is_none() && !self.has_answered_before(lockout.id)? {
            return None;
        }
        // The retraction of its own last `false` is ordered after that was read.
        if let Some((answered, last)) = self.answered.zip(lockout.retraction)
            && answered.retraction != Some(last)
        {
            // A node on an old disk shows old retractions.
            view.filter(|it| it.is_current())?;
            let is_own = answered.is_followed_by(last)
                && self.word.are_own(self.node, answered.position, last % REFOUNDING_STEP)?;
            let next = Answered { position: last % REFOUNDING_STEP, retraction: Some(last) };
            self.answered = is_own.then_some(next);
        }
        let after = lockout.retraction.filter(|_| self.answered.is_some());
        Some(Word::Isolated { lockout: lockout.id, after })
    }

    fn has_answered_before(&mut self, lockout: Hash) -> Option<bool> {
        if self.earlier.is_none_or(|(id, _)| id != lockout) {
            let after = self.answered.map(|it| it.position);
            self.earlier = Some((lockout, self.word.are_own_before(self.node, after, lockout)?));
        }
        self.earlier.map(|(_, has_answered)| has_answered)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_retraction_from_across_a_refounding_is_never_taken_for_the_turbines_own() {
        let answered = Answered { position: 12, retraction: Some(9) };
        assert!(answered.is_followed_by(13));
        assert!(![11, REFOUNDING_STEP + 13].into_iter().any(|it| answered.is_followed_by(it)));
    }
}
