//! Reading a turbine's own report on whether it is isolated, for its [`Variable`].
//!
//! Any value but `true` is a `false`, whatever state its server is in, unless the value is null or Bad: a controller
//! that is switched off reads so. A `true` counts only if it is plainly good, its server is [sound](crate::health) and
//! [names this turbine](crate::naming), [its changes are notified](crate::changes), the source has been
//! [tested](crate::trial), and the address named the same variable before and after it was read.

use std::convert::Infallible;
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use opcua::client::Session;
use opcua::types::{AttributeId, DataValue, NodeId, Variant};
use tidewatch_api_types::Quality;
use tidewatch_bridge::{IsolationReport, LOOK_EVERY, Outlets, uptime};
use tidewatch_bridging::{Heard, Hearing, REPORT_LIFE, Reading, Sight, Speaker, Variable};

use crate::changes::Changes;
use crate::config::{Address, Source};
use crate::grants::SAMPLE_EVERY;
use crate::health::{Health, health_of};
use crate::naming::{NEVER_NAMED, NO_TURBINE, Naming};
use crate::strays::Strays;
use crate::trial::Trial;
use crate::{browse, status};

const REMIND_EVERY: Duration = Duration::from_secs(60);
const FOR_ALL: &str = "Until that is mended, neither its true nor a word by hand counts, for it or for \
    any of the platform's turbines that has no sound source here. Its false retracts them all";

pub struct Follower<'a> {
    to: &'a Outlets,
    strays: &'a Strays<'a>,
    source: &'a Source,
    variable: Variable,
    changes: Changes,
    naming: Naming<'a>,
    trial: Trial<'a>,
    word: IsolationReport,
    /// A `false` was heard, and the server has yet to be asked whose it is.
    has_unplaced_false: bool,
    /// The last warning, and when it was logged.
    warned: (String, Duration),
}

impl<'a> Follower<'a> {
    pub fn new(
        to: &'a Outlets,
        strays: &'a Strays<'a>,
        source: &'a Source,
        naming: Naming<'a>,
        trial: Trial<'a>,
    ) -> Self {
        let word = IsolationReport::on(&source.name, Speaker::new(rand::random()), to);
        let (variable, changes, has_unplaced_false, warned) = Default::default();
        let mut follower = Follower {
            to,
            strays,
            source,
            variable,
            changes,
            naming,
            trial,
            word,
            has_unplaced_false,
            warned,
        };
        if to.owed.notes.has(&source.name) {
            follower.hear(Heard::False, None);
            // An earlier start that doubted the name has noted that too, unless it was of a release with no `turbine`.
            follower.has_unplaced_false = source.turbine.is_none();
            follower.lose_source();
        }
        follower
    }

    /// After each session that ends, or does not begin.
    pub fn lose_source(&mut self) {
        self.hear_changes(false);
        self.place_false();
        self.changes = Changes::default();
        self.naming.lose_session();
        let gap = self.variable.lose_source();
        self.hear(gap, self.sight());
        if let Some(slip) = self.slip() {
            self.warn(format!("{slip}. {FOR_ALL}"));
        }
    }

    /// A slip in the settings that shows whether or not the server answers.
    fn slip(&self) -> Option<&'static str> {
        if self.source.is_salvaged {
            Some("the settings have a slip, which the bridge logged as it started")
        } else if self.is_no_row() {
            Some("its `name` is not in the register")
        } else if self.source.turbine.is_none() {
            Some(NO_TURBINE)
        } else {
            self.naming.is_unconfirmed().then_some(NEVER_NAMED)
        }
    }

    fn hear_changes(&mut self, is_sound: bool) {
        for reading in self.changes.take() {
            self.hear_if_false(if is_sound { reading } else { doubted(reading) }, None);
        }
    }

    fn hear_if_false(&mut self, reading: Reading, sight: Option<Sight>) {
        if reading == Reading::DoubtfulFalse {
            self.variable.hear_doubtful_false();
        }
        if matches!(reading, Reading::DoubtfulFalse | Reading::Good(false)) {
            self.has_unplaced_false = true;
            self.hear(Heard::False, sight);
        } else if reading == Reading::BadFalse {
            self.hear(Heard::BadFalse, sight);
        }
    }

    /// Gives the last `false` to all of the platform's turbines, unless it is known whose it is. A `false` for a name
    /// that the register lacks is refused, and stays owed.
    fn place_false(&mut self) {
        let is_no_row = self.is_no_row();
        self.strays.set_doubt(&self.source.name, is_no_row || self.naming.is_in_doubt());
        if std::mem::take(&mut self.has_unplaced_false) && self.naming.agrees() != Some(true)
            || is_no_row && self.word.speaker().is_retracting()
        {
            self.strays.hear_false();
        }
    }

    fn is_no_row(&self) -> bool {
        self.to.watch.view().is_some_and(|it| !it.may_be_a_turbine(&self.source.name))
    }

    fn sight(&self) -> Option<Sight> {
        self.to.watch.view().map(|it| it.sight(&self.source.name))
    }

    fn hear(&mut self, heard: Heard, sight: Option<Sight>) {
        self.word.hear(heard);
        self.give(sight);
    }

    /// The plant can't tell, but the bridge would hear its `false`. A manual report rests on that
    /// connection, so only the start of a silence begins a new one.
    fn hear_silence(&mut self, sight: Option<Sight>) {
        let Hearing { connection, said_after, .. } = self.word.speaker().hearing();
        if connection.is_none() || uptime() <= said_after + REPORT_LIFE {
            self.word.hear(Heard::Silence);
        }
        self.give(sight);
    }

    fn give(&mut self, sight: Option<Sight>) {
        self.word.give(sight.as_ref());
        self.word.note(false);
    }

    pub async fn follow(&mut self, session: &Session, address: &Address) -> Result<Infallible> {
        let id = address.resolve(session).await?;
        loop {
            let (view, asked) = (self.to.watch.view(), uptime());
            let sight = view.as_ref().map(|it| it.sight(&self.source.name));
            let mut data = browse::read(session, &id, AttributeId::Value).await?;
            // The session may end at the next question.
            self.hear_if_false(reading(&data), sight);
            self.changes.subscribe(session, &id).await;
            let naming = self.check_naming(session, &id, &mut data).await?;
            let (named, health) =
                tokio::try_join!(address.resolve(session), health_of(self.source, session))?;
            ensure!(named == id, "it has numbered its namespaces anew");
            let is_sound = health == Health::Sound && naming.is_ok();
            self.hear_changes(is_sound);
            self.place_false();
            let subscription = self.changes.tend(session, reading(&data)).await;

            let reading = match reading(&data) {
                Reading::Good(true) if !self.changes.is_true() => Reading::Unreadable,
                reading if is_sound => reading,
                reading => doubted(reading),
            };
            let heard =
                self.variable.read((reading, asked), sight.as_ref(), |it| self.word.is_own(it));
            let trial = self.trial.follow(reading, view.as_deref(), self.naming.is_only_boolean());
            let heard = if trial.is_ok() { heard } else { heard.without_vouching() };
            match heard {
                Heard::False | Heard::BadFalse => {}
                Heard::Gap if is_sound && subscription.is_ok() => self.hear_silence(sight),
                _ => self.hear(heard, sight),
            }
            let live = sight.and_then(|it| it.lockout);
            let is_stuck = live.is_some_and(|it| self.variable.is_stuck(heard, it));
            self.explain(&data, health, [naming, subscription, trial], is_stuck);
            self.wait(session, &id).await?;
        }
    }

    /// A look through a crowded folder is slow, so the boolean is read meanwhile. If a read is not `true`, it
    /// takes the place of `data`. The inner error is the check's.
    async fn check_naming(
        &mut self,
        session: &Session,
        id: &NodeId,
        data: &mut DataValue,
    ) -> Result<Result<()>> {
        let (mut naming, watch) = (self.naming.clone(), &self.to.watch);
        let is_true = reading(data) == Reading::Good(true);
        let listen = async {
            loop {
                self.wait(session, id).await?;
                let next = browse::read(session, id, AttributeId::Value).await?;
                self.hear_changes(false);
                self.hear_if_false(reading(&next), None);
                self.give(None);
                if reading(&next) != Reading::Good(true) {
                    *data = next;
                }
            }
        };
        let checked = tokio::select! {
            checked = naming.check(session, id, is_true, watch) => Ok(checked),
            failure = listen => failure,
        };
        self.naming = naming;
        checked
    }

    async fn wait(&mut self, session: &Session, id: &NodeId) -> Result<()> {
        let until = uptime() + LOOK_EVERY;
        while self.changes.is_sampled_slowly() && uptime() + SAMPLE_EVERY < until {
            tokio::time::sleep(SAMPLE_EVERY).await;
            let data = browse::read(session, id, AttributeId::Value).await?;
            self.hear_if_false(reading(&data), None);
        }
        tokio::time::sleep(until.saturating_sub(uptime())).await;
        Ok(())
    }

    /// Logs the first reason why a `true` would not count.
    fn explain(
        &mut self,
        data: &DataValue,
        health: Health,
        checks: [Result<()>; 3],
        is_stuck: bool,
    ) {
        if let Some(slip) = self.slip() {
            return self.warn(format!("{slip}. {FOR_ALL}"));
        }
        let warning = match checks {
            [Err(why), ..] if self.naming.agrees() == Some(false) => format!("{why:#}. {FOR_ALL}"),
            [Err(why), ..] => format!("{why:#}. No true counts"),
            [_, Err(why), _] => format!("no true counts without a subscription: {why:#}"),
            _ if health != Health::Sound => {
                format!(
                    "no true counts, since its server's state or service level is {health:?}. \
                    If the server never sets a level, give its source has_no_service_level = true"
                )
            }
            _ if matches!(reading(data), Reading::Unreadable | Reading::BadFalse) => {
                format!("it gives no good boolean for its isolation: {}", data.status())
            }
            [.., Err(why)] => format!("no true counts, since {why:#}"),
            _ if is_stuck => "its true does not answer the last retraction. \
                It must turn false and true again, or an operator give the word"
                .into(),
            _ => return self.warned.0.clear(),
        };
        self.warn(warning);
    }

    fn warn(&mut self, warning: String) {
        if warning != self.warned.0 || uptime() >= self.warned.1 + REMIND_EVERY {
            tracing::warn!(turbine = self.source.name, "{warning}");
            self.warned = (warning, uptime());
        }
    }
}

pub async fn until_stopping(to: &Outlets) -> Result<Infallible> {
    loop {
        ensure!(!to.owed.is_stopping(), "the bridge is stopping");
        tokio::time::sleep(LOOK_EVERY).await;
    }
}

/// For a turbine that an earlier start owed a retraction, and that is no source's now. If the node refuses
/// the name, it may have been a slip for any turbine.
pub fn retract_former(turbine: &str, to: &Outlets, strays: &Strays) {
    let mut word = IsolationReport::on(turbine, Speaker::for_a_stranger(rand::random()), to);
    word.hear(Heard::False);
    while to.owed.notes.has(turbine) {
        if let Some(error) = word.take_answers() {
            tracing::warn!(turbine, %error, "the node refuses a retraction that was owed");
            strays.hear_false();
        }
        word.ask(None);
        word.note(false);
        thread::sleep(LOOK_EVERY);
    }
}

/// What a value says, if its server is sound.
pub fn reading(data: &DataValue) -> Reading {
    match &data.value {
        Some(Variant::Boolean(it)) if status::is_plainly_good(data.status()) => Reading::Good(*it),
        // A program that is loaded again may give the variable another type.
        Some(it) if may_be_false(it) => match status::quality(data.status()) {
            Quality::Bad => Reading::BadFalse,
            _ => Reading::DoubtfulFalse,
        },
        _ => Reading::Unreadable,
    }
}

fn may_be_false(value: &Variant) -> bool {
    !matches!(value, Variant::Empty | Variant::Boolean(true))
}

/// The same from a server that is not sound.
fn doubted(reading: Reading) -> Reading {
    match reading {
        Reading::Good(true) => Reading::Unreadable,
        Reading::Good(false) => Reading::DoubtfulFalse,
        other => other,
    }
}

#[cfg(test)]
mod tests {
    use opcua::types::StatusCode;

    use super::Reading::*;
    use super::*;

    fn read(value: impl Into<Variant>, status: impl Into<StatusCode>) -> Reading {
        reading(&DataValue { status: Some(status.into()), ..DataValue::value_only(value) })
    }

    #[test]
    fn any_false_counts_unless_it_is_bad() {
        assert_eq!(read(false, StatusCode::Good), Good(false));
        assert_eq!(doubted(read(false, StatusCode::Good)), DoubtfulFalse);
        for status in [StatusCode::UncertainSensorNotAccurate, StatusCode::GoodLocalOverride] {
            assert_eq!(read(false, status), DoubtfulFalse);
        }
        for value in [Variant::Byte(0), Variant::Double(0.0), "FALSE".into(), vec![false].into()] {
            assert_eq!(read(value, StatusCode::Good), DoubtfulFalse);
        }
        assert_eq!(read(false, StatusCode::BadNoCommunication), BadFalse);
        assert_eq!(read(false, 0x18), BadFalse);
        assert_eq!(read(Variant::Empty, StatusCode::Good), Unreadable);
    }

    #[test]
    fn a_value_that_is_no_boolean_counts_as_a_false() {
        for value in [Variant::Int32(1), "true".into(), "running".into(), vec![true].into()] {
            assert_eq!(read(value, StatusCode::Good), DoubtfulFalse);
        }
    }

    #[test]
    fn a_true_counts_only_if_it_is_plainly_good() {
        assert_eq!([0, 0xc0].map(|status| read(true, status)), [Good(true); 2]);
        for status in [StatusCode::GoodLocalOverride.bits(), 0x18, 0xd8, 0x4000_0000, 0x4000] {
            assert_eq!(read(true, status), Unreadable);
        }
        assert_eq!(doubted(read(true, StatusCode::Good)), Unreadable);
    }
}
