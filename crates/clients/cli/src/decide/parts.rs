//! A command that names several turbines, crews or people makes one decision for each, all at once.
//!
//! The fleet orders them together, so the command waits about as long as it would for one. Each is judged
//! alone. A refusal of one stops no other, and the command succeeds only if all do.

use std::collections::BTreeSet;
use std::process::ExitCode;
use std::thread::{self, ScopedJoinHandle};

use anyhow::{Context, Result, anyhow, bail, ensure};

use super::{Terms, Waiter, fresh_key};

/// Half of the drafts that a node keeps for one token.
pub(super) const PARTS_MAX: usize = 64;

/// One of a command's several decisions.
#[derive(Debug, Clone)]
pub(super) struct Part {
    /// The turbine, crew, person or id that tells it from the others.
    pub name: String,
    /// The command's idempotency key, if the user gave none.
    pub drawn_key: String,
}

impl Waiter {
    /// `run` is given the index of each name.
    pub(super) fn for_each(
        &self,
        names: &[String],
        run: impl Fn(Waiter, usize) -> Result<ExitCode> + Sync,
    ) -> Result<ExitCode> {
        ensure!(
            names.len() <= PARTS_MAX,
            "nothing was done: a command takes {PARTS_MAX} names at most"
        );
        let mut seen = BTreeSet::new();
        if let Some(twice) = names.iter().find(|&name| !seen.insert(name)) {
            bail!("nothing was done: {twice} is named twice");
        }
        if let [_] = names {
            return run(self.clone(), 0);
        }
        let (drawn_key, run) = (&fresh_key(), &run);
        thread::scope(|scope| {
            let begin = |(index, name): (usize, &String)| {
                let (waiter, whose) = (self.for_part(name, drawn_key), format!("for {name} alone"));
                scope.spawn(move || run(waiter, index).context(whose))
            };
            worst(names.iter().enumerate().map(begin).collect())
        })
    }

    pub(super) fn for_part(&self, name: &str, drawn_key: &str) -> Waiter {
        let part = Part { name: name.into(), drawn_key: drawn_key.into() };
        Waiter { part: Some(part), ..self.clone() }
    }

    /// The idempotency key of this decision, given that of its command.
    pub(super) fn own_key(&self, key: &str) -> String {
        self.part.as_ref().map_or(key.into(), |part| format!("{key} {}", part.name))
    }
}

impl Terms {
    /// Everyone whose key was given signs each decision. Keys are unlocked once.
    pub fn for_each(
        &self,
        names: &[String],
        run: impl Fn(&Terms, usize) -> Result<ExitCode> + Sync,
    ) -> Result<ExitCode> {
        let keys = match names {
            [_] => self.keys.clone(),
            _ => self.open_keys()?.into(),
        };
        let terms = |waiter| Terms { waiter, keys: keys.clone(), ..self.clone() };
        self.waiter.for_each(names, |waiter, index| run(&terms(waiter), index))
    }

    /// For decisions that each rest on the one before. It stops at the first that is not final. Keys are unlocked once.
    pub fn in_turn(
        &self,
        count: usize,
        run: impl Fn(&Terms, usize) -> Result<ExitCode>,
    ) -> Result<ExitCode> {
        ensure!(
            self.idempotency_key.is_none(),
            "nothing was proposed: leave out --idempotency-key, which can name only one decision"
        );
        let terms = Terms { keys: self.open_keys()?.into(), ..self.clone() };
        let mut outcomes = (0..count).map(|index| run(&terms, index));
        outcomes
            .find(|it| !it.as_ref().is_ok_and(|code| *code == ExitCode::SUCCESS))
            .unwrap_or(Ok(ExitCode::SUCCESS))
    }
}

/// Waits for them all. It is a success only if each is.
pub(super) fn worst(parts: Vec<ScopedJoinHandle<Result<ExitCode>>>) -> Result<ExitCode> {
    let worse = |sofar: Result<ExitCode>, next: Result<ExitCode>| match (sofar, next) {
        (Err(first), Err(next)) => Err(anyhow!("{first:#}\nerror: {next:#}")),
        (Err(failure), _) | (_, Err(failure)) => Err(failure),
        (Ok(code), Ok(next)) => Ok(if code == ExitCode::SUCCESS { next } else { code }),
    };
    let outcomes =
        parts.into_iter().map(|it| it.join().unwrap_or_else(|it| std::panic::resume_unwind(it)));
    outcomes.reduce(worse).unwrap_or(Ok(ExitCode::FAILURE))
}
