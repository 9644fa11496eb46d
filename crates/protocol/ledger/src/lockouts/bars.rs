//! What a retraction leaves behind: one bar for each turbine, under every spelling of its name.
//!
//! A bar belongs to the turbine, so it outlasts lockouts and may come before one. Only the
//! platform's isolation report lifts it. A proving suspends it, for that lockout and for as long as
//! it lasts, unless the turbine has no platform that could ever give a report.
//!
//! A plant's bar makes each later lockout need an isolation report. A person's is also shown by
//! each, as a retraction at that lockout's own position, so whoever answers it has had to read of
//! it. No plant's retraction takes the place of a person's.
//!
//! [`Lockouts::bar_on`] is the one reader, and [`Lockouts::set_bar`] the one writer.

use super::{Lockout, Lockouts};
use crate::names::readings;
use crate::{Isolation, Register, canonical, has_same_readings, is_same_name};

/// Before a spelling in `reported` whose bar is kept only for new rows. It is no name, and sorts before all.
const LAID_BY: &str = " ";
/// Each takes two controllers to bring about.
const LAID_BY_MAX: usize = 1024;

/// The greater takes more to answer.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Bar {
    /// None if it is a plant's, or the ledger's own doubt.
    pub person: Option<String>,
}

impl Lockouts {
    /// The greatest of those that could be of this turbine.
    fn bar_on(&self, turbine: &str) -> Option<Bar> {
        self.retracted_as.all(turbine).map(|name| self.bar_under(name)).max()
    }

    pub fn bars(&self) -> impl Iterator<Item = (&String, Option<String>)> {
        self.retracted.iter().map(|name| (name, self.bar_under(name).person))
    }

    fn bar_under(&self, name: &str) -> Bar {
        Bar { person: self.reported.get(&self.report_key(name)).cloned() }
    }

    /// Rules 6 filed the person under the canonical name, which may have fewer readings.
    fn report_key(&self, name: &str) -> String {
        let (own, old) = (readings(name), canonical(name));
        let is_old = !self.reported.contains_key(&own) && self.retracted_as.exactly(&old).is_none();
        if is_old { old } else { own }
    }

    /// A bar that could be of another turbine too stays, until an isolation report under its own
    /// spelling.
    pub(super) fn set_bar(&mut self, turbine: &str, bar: Option<Bar>) {
        let earlier = self.reported.remove(&self.report_key(turbine));
        self.remember(turbine, bar.is_some());
        if let Some(person) = bar.and_then(|it| it.person.or(earlier))
            && self.retracted_as.exactly(turbine).is_some()
        {
            self.reported.insert(readings(turbine), person);
        }
    }

    /// Makes a plant's bar a person's.
    pub fn claim_bar(&mut self, turbine: &str, person: &str) {
        if self.bar_on(turbine) == Some(Bar { person: None }) {
            self.set_bar(turbine, Some(Bar { person: Some(person.into()) }));
        }
    }

    /// An isolation report that was granted, whether it bars or lifts.
    pub(super) fn hear(
        &mut self,
        turbine: &str,
        report: &Isolation,
        person: &Option<String>,
        position: u64,
    ) {
        self.set_bar(turbine, (!report.isolated).then(|| Bar { person: person.clone() }));
        let earlier = self.by_turbine.get(&self.key(turbine)).and_then(|it| it.reported_by.clone());
        self.show(
            turbine,
            report,
            person.clone().or(earlier).filter(|_| !report.isolated),
            position,
        );
    }

    /// A new lockout begins under the bar on its turbine, or on its id.
    pub(super) fn inherit(&mut self, new: &mut Lockout, position: u64) {
        if let Some(bar) = self.bar_on_id(new.id) {
            self.set_bar(&new.turbine, Some(bar));
        }
        let Some(Bar { person }) = self.bar_on(&new.turbine) else { return };
        new.needs_isolation = true;
        if person.is_some() {
            new.reported_by = person;
            new.retract_at(position);
        }
    }

    /// A register says which turbines a spelling could mean. Each gets the bar under its own name,
    /// where its own isolation report can lift it.
    pub fn respell_bars(&mut self, register: &Register) {
        let mut moves = Vec::new();
        for row in register.turbines().map(|it| &it.name) {
            let others = self.retracted_as.all(row).filter(|it| !has_same_readings(it, row));
            moves.extend(others.map(|name| (name.clone(), row, self.bar_under(name))));
        }
        for (name, row, bar) in moves {
            self.set_bar(&name, None);
            if readings(&name) != canonical(&name) && self.laid_by().count() < LAID_BY_MAX {
                let person = self.reported.entry(format!("{LAID_BY}{name}")).or_default();
                *person = bar.person.clone().unwrap_or(person.clone());
            }
            self.set_bar(row, Some(bar));
        }
    }

    /// A spelling that has given its bar to some rows could also mean one that comes later.
    pub fn bar_new_row(&mut self, row: &str) {
        let meant = self.laid_by().filter(|(name, _)| is_same_name(name, row));
        if let Some(greatest) = meant.map(|(_, bar)| bar).max() {
            self.set_bar(row, Some(greatest));
        }
    }

    fn laid_by(&self) -> impl Iterator<Item = (&str, Bar)> {
        self.reported.iter().map_while(|(key, person)| {
            let person = Some(person.clone()).filter(|it| !it.is_empty());
            Some((key.strip_prefix(LAID_BY)?, Bar { person }))
        })
    }

    pub fn is_barred_under_another_spelling(&self, turbine: &str) -> bool {
        self.retracted_as.all(turbine).any(|name| !has_same_readings(name, turbine))
    }
}
