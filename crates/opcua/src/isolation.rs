//! Reading a turbine's own word on whether it is isolated, for its [`Variable`].
//!
//! Any `false` counts, whatever state its server is in, unless it is Bad: a controller that is switched off
//! reads so. A `true` counts only if it is plainly good, its server runs, and the address named the same
//! variable before and after it was read.

use std::convert::Infallible;
use std::thread;

use anyhow::{Result, ensure};
use opcua::client::Session;
use opcua::types::{AttributeId, DataValue, Variant};
use tidewatch::api::Quality;
use tidewatch::bridge::{IsolationWord, LOOK_EVERY, Outlets, uptime};
use tidewatch_bridging::{Heard, Reading, Sight, Speaker, Variable};

use crate::changes::Changes;
use crate::config::Address;
use crate::{browse, status};

pub struct Follower<'a> {
    to: &'a Outlets,
    turbine: &'a str,
    address: &'a Address,
    variable: Variable,
    changes: Changes,
    word: IsolationWord,
}

impl<'a> Follower<'a> {
    pub fn new(to: &'a Outlets, turbine: &'a str, address: &'a Address) -> Self {
        let word = IsolationWord::on(turbine, Speaker::new(rand::random()), to);
        let (variable, changes) = (Variable::default(), Changes::new());
        let mut follower = Follower { to, turbine, address, variable, changes, word };
        if to.owed.notes.has(turbine) {
            follower.hear(Heard::False, None);
            follower.lose_source();
        }
        follower
    }

    /// After each session that ends, or does not begin.
    pub fn lose_source(&mut self) {
        self.hear_changes(false);
        self.changes.lose_session();
        let gap = self.variable.lose_source();
        self.hear(gap, self.sight());
    }

    fn hear_changes(&mut self, is_running: bool) {
        for data in self.changes.take() {
            self.hear_if_false(reading(&data, is_running), None);
        }
    }

    fn hear_if_false(&mut self, reading: Reading, sight: Option<Sight>) {
        if reading == Reading::DoubtfulFalse {
            self.variable.hear_doubtful_false();
        }
        if matches!(reading, Reading::DoubtfulFalse | Reading::Good(false)) {
            self.hear(Heard::False, sight);
        }
    }

    fn sight(&self) -> Option<Sight> {
        self.to.watch.view().map(|it| it.sight(self.turbine))
    }

    fn hear(&mut self, heard: Heard, sight: Option<Sight>) {
        self.word.hear(heard);
        self.word.give(sight.as_ref());
        self.word.note(false);
    }

    pub async fn follow(&mut self, session: &Session) -> Result<Infallible> {
        let (turbine, id) = (self.turbine, self.address.resolve(session).await?);
        let (mut was_unreadable, mut was_stuck) = (false, false);
        loop {
            let (sight, asked) = (self.sight(), uptime());
            let data = browse::read(session, &id, AttributeId::Value).await?;
            // The session may end at the next question.
            self.hear_if_false(reading(&data, true), sight);
            if let Err(error) = self.changes.subscribe_if_due(session, &id).await {
                tracing::warn!(turbine, %error, "with no subscription, a false between two reads is missed");
            }
            let (named, is_running) =
                tokio::try_join!(self.address.resolve(session), browse::is_running(session))?;
            ensure!(named == id, "it has numbered its namespaces anew");
            self.hear_changes(is_running);
            let reading = reading(&data, is_running);
            let heard =
                self.variable.read((reading, asked), sight.as_ref(), |it| self.word.is_own(it));
            if heard != Heard::False {
                self.hear(heard, sight);
            }
            if has_begun(&mut was_unreadable, reading == Reading::Unreadable) {
                let status = data.status();
                tracing::warn!(turbine, %status, is_running, "it gives no good boolean for its isolation");
            }
            let live = sight.and_then(|it| it.lockout);
            if has_begun(&mut was_stuck, live.is_some_and(|it| self.variable.is_stuck(heard, it))) {
                let remedy = "It must turn false and true again, or an operator give the word";
                tracing::warn!(turbine, "its true does not answer the last retraction. {remedy}");
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }
}

pub async fn until_stopping(to: &Outlets) -> Result<Infallible> {
    loop {
        ensure!(!to.owed.is_stopping(), "the bridge is stopping");
        tokio::time::sleep(LOOK_EVERY).await;
    }
}

/// For a turbine that an earlier start owed a retraction, and that is no source's now.
pub fn retract_former(turbine: &str, to: &Outlets) {
    let mut word = IsolationWord::on(turbine, Speaker::for_a_stranger(rand::random()), to);
    word.hear(Heard::False);
    while to.owed.notes.has(turbine) {
        if let Some(error) = word.take_answers() {
            tracing::warn!(turbine, %error, "the node refuses a retraction that was owed");
        }
        word.ask(None);
        word.note(false);
        thread::sleep(LOOK_EVERY);
    }
}

fn has_begun(was: &mut bool, is: bool) -> bool {
    !std::mem::replace(was, is) && is
}

fn is_false(data: &DataValue) -> bool {
    data.value.as_ref().is_some_and(may_be_false) && status::quality(data.status()) != Quality::Bad
}

fn reading(data: &DataValue, is_running: bool) -> Reading {
    match &data.value {
        Some(Variant::Boolean(it)) if is_running && status::is_plainly_good(data.status()) => {
            Reading::Good(*it)
        }
        _ if is_false(data) => Reading::DoubtfulFalse,
        _ => Reading::Unreadable,
    }
}

/// A program that is loaded again may give the variable another type.
fn may_be_false(value: &Variant) -> bool {
    match value {
        Variant::Boolean(it) => !it,
        Variant::String(text) => !text.as_ref().eq_ignore_ascii_case("true"),
        Variant::Variant(inner) => may_be_false(inner),
        Variant::Array(all) => all.values.iter().any(may_be_false),
        _ => value.as_f64() == Some(0.0),
    }
}

#[cfg(test)]
mod tests {
    use opcua::types::StatusCode;

    use super::Reading::*;
    use super::*;

    fn read(value: impl Into<Variant>, status: impl Into<StatusCode>, runs: bool) -> Reading {
        reading(&DataValue { status: Some(status.into()), ..DataValue::value_only(value) }, runs)
    }

    #[test]
    fn any_false_counts_unless_it_is_bad() {
        assert_eq!(read(false, StatusCode::Good, true), Good(false));
        assert_eq!(read(false, StatusCode::Good, false), DoubtfulFalse);
        for status in [StatusCode::UncertainSensorNotAccurate, StatusCode::GoodLocalOverride] {
            assert_eq!(read(false, status, true), DoubtfulFalse);
        }
        for value in [Variant::Byte(0), Variant::Double(0.0), "FALSE".into(), vec![false].into()] {
            assert_eq!(read(value, StatusCode::Good, true), DoubtfulFalse);
        }
        assert_eq!(read(false, StatusCode::BadNoCommunication, true), Unreadable);
        assert_eq!(read(false, 0x18, true), Unreadable);
        assert_eq!(read(Variant::Empty, StatusCode::Good, true), Unreadable);
    }

    #[test]
    fn a_true_counts_only_if_it_is_plainly_good() {
        assert_eq!([0, 0xc0].map(|status| read(true, status, true)), [Good(true); 2]);
        for status in [StatusCode::GoodLocalOverride.bits(), 0x18, 0xd8, 0x4000_0000, 0x4000] {
            assert_eq!(read(true, status, true), Unreadable);
        }
        assert_eq!(read(true, StatusCode::Good, false), Unreadable);
        assert_eq!(read(1, StatusCode::Good, true), Unreadable);
    }
}
