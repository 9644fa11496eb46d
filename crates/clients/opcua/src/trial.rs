//! The test that a new source must pass before its `true` counts.
//!
//! Nothing at a server shows that a boolean is its turbine's, and not a neighbour's in the same folder. So unless
//! it is the only boolean there, it must once be seen to turn from false to true under a lockout of its own turbine, while no neighbour that the
//! bridge knows of is locked out too. Until then the source may say only "not isolated".

use anyhow::{Result, ensure};
use tidewatch_bridge::{Notebook, View};
use tidewatch_bridging::Reading;
use tidewatch_fleet::Hash;

use crate::config::{Address, Source};

const UNTESTED: &str = "untested";

pub struct Trial<'a> {
    source: &'a Source,
    /// The turbines of the bridge's other sources at the same server.
    neighbours: Vec<&'a str>,
    /// For each source, the boolean that has passed.
    passed: &'a Notebook,
    boolean: String,
    /// The lockout under which the boolean was last read to be false.
    false_under: Option<Hash>,
}

impl<'a> Trial<'a> {
    /// A source that `was_in_use` under a release with no such test is taken to have passed.
    pub fn of(
        (source, boolean): (&'a Source, &Address),
        sources: &'a [Source],
        passed: &'a Notebook,
        was_in_use: bool,
    ) -> Trial<'a> {
        let boolean = format!("{} {boolean}", source.url);
        if !passed.has(&source.name) {
            passed.set(
                &source.name,
                Some(&if was_in_use { boolean.clone() } else { UNTESTED.into() }),
            );
        }
        let beside = sources.iter().filter(|it| it.url == source.url && it.name != source.name);
        let neighbours = beside.map(|it| it.name.as_str()).collect();
        Trial { source, neighbours, passed, boolean, false_under: None }
    }

    /// Takes a reading that was asked for after `view` was had. It fails until the source has passed.
    pub fn follow(
        &mut self,
        reading: Reading,
        view: Option<&View>,
        is_only_boolean: bool,
    ) -> Result<()> {
        let lone = view.and_then(|it| it.lone_lockout(&self.source.name, &self.neighbours));
        self.false_under.take_if(|it| Some(*it) != lone);
        if is_only_boolean || reading == Reading::Good(true) && self.false_under.is_some() {
            self.passed.set(&self.source.name, Some(&self.boolean));
        } else if reading == Reading::Good(false) {
            self.false_under = lone;
        }
        ensure!(
            self.passed.get(&self.source.name).as_ref() == Some(&self.boolean),
            "its source is new, and has yet to be tested. Lock out this turbine alone, and then isolate it"
        );
        Ok(())
    }
}
