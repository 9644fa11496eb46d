//! `tidewatch register apply`: the rows of a sheet that differ, as one decision if they fit one.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use tidewatch_api_types::{Changes, Register};
use tidewatch_fleet::codec;
use tidewatch_ledger::{Amendment, PARTS_MAX, Person, PersonalKey, Role, is_same_name};

use super::sheets::{Baseline, Difference};
use crate::decide::Terms;
use crate::print;

/// What a change has room for, beside the longest names of a token and of two signers with key files.
const ROWS_BYTES_MAX: usize = 850;
/// What two passkeys' signatures take beyond that.
const PASSKEYS_BYTES: usize = 620;

#[derive(Debug, clap::Args)]
pub struct Apply {
    /// A folder with any of turbines.csv, crews.csv and people.csv.
    folder: PathBuf,
    /// Also remove each row that a sheet lacks.
    // Off, since a filtered sheet would remove most of the register. Give it for a sheet that is whole. It picks
    // what is meant, and has no gain to measure. See journal/design/the-register-as-a-sheet.md.
    #[arg(long)]
    remove_missing: bool,
    /// If the rows do not fit one decision, make several, one after another. Each needs both signatures.
    // Off, since the register is half changed meanwhile, and a group that lacks some of its turbines can't be
    // locked out. Give it for a large change. See journal/design/the-register-as-a-sheet.md.
    #[arg(long)]
    in_parts: bool,
    /// Say that this group has all its turbines, though a change in parts left it unfinished.
    // No sheet can show that, since an export of half a string looks like the whole.
    #[arg(long, value_name = "GROUP")]
    whole: Vec<String>,
    #[command(flatten)]
    terms: Terms,
}

/// One decision.
#[derive(Default)]
struct Part {
    rows: Vec<Difference>,
    /// As in [`Changes`].
    whole_groups: BTreeMap<String, bool>,
}

impl Apply {
    pub fn run(&self) -> Result<ExitCode> {
        let sheet = super::read_sheets(&self.folder).context("nothing was proposed")?;
        let (held, parts) = self.plan(sheet.clone()).context("nothing was proposed")?;
        let ask = |terms: &Terms, Part { rows, whole_groups }: &Part| {
            rows.iter().for_each(|it| eprintln!("{}", print::plain(&it.to_string())));
            let changes = Changes { whole_groups: whole_groups.clone(), ..changes_of(rows) };
            terms.propose(|_, _| {
                let present = super::latest(&terms.client()?)?.rows()?;
                rows.iter().try_for_each(|it| it.ensure_unchanged(&held, &present))?;
                Ok(json!({"kind": "register", "changes": changes}).into())
            })
        };
        let outcome = match &parts[..] {
            [] => {
                eprintln!("The register has all of it already: {}.", super::size_of(&held));
                Ok(ExitCode::SUCCESS)
            }
            [whole] => ask(&self.terms, whole),
            _ => self.terms.in_turn(parts.len(), |terms, index| {
                eprintln!("Part {} of {}:", index + 1, parts.len());
                let outcome = ask(terms, &parts[index]);
                if !outcome.as_ref().is_ok_and(|code| *code == ExitCode::SUCCESS) {
                    eprintln!(
                        "Only {index} of {} parts are known to be final. Run this again to apply what still differs.",
                        parts.len()
                    );
                }
                outcome
            }),
        };
        if let Err(failure) = self.note_what_is_applied(sheet) {
            eprintln!("NOTE: export the register again before you edit these sheets: {failure:#}");
        }
        outcome
    }

    /// Otherwise the folder's next edit of a row would be taken for a clash with this change.
    fn note_what_is_applied(&self, sheet: Changes) -> Result<()> {
        let Some(baseline) = Baseline::read(&self.folder)? else { return Ok(()) };
        let register: Register = self.terms.client()?.get("/v1/register?stale=true")?;
        baseline.advance(sheet, &register.rows()?, &self.folder)
    }

    fn plan(&self, sheet: Changes) -> Result<(Amendment, Vec<Part>)> {
        let register = super::latest(&self.terms.client()?)?;
        let has_rules_9 = register.plants.is_some();
        let unfinished = register.unfinished_groups.clone();
        let held = register.rows()?;
        let (missing, mut rows): (Vec<_>, Vec<_>) = super::edits_in(&self.folder, sheet, &held)?
            .into_iter()
            .partition(Difference::is_missing);
        match missing.len() {
            count @ 1.. if !self.remove_missing => {
                eprintln!(
                    "NOTE: the register keeps {count} rows that the sheet lacks. --remove-missing removes them."
                )
            }
            _ => rows.extend(missing),
        }
        let count = rows.len();
        let mut parts = split(rows, &held, self.terms.reason().map_or(0, str::len))?;
        ensure!(
            parts.len() <= 1 || self.in_parts,
            "{count} rows differ, and one decision holds {} of them. Give --in-parts to make {} decisions, one after \
             another",
            parts[0].rows.len(),
            parts.len()
        );
        let finished = self.finished(unfinished, &parts, &held)?;
        mark_whole_groups(&mut parts, finished, &held);
        if !has_rules_9 {
            let split = parts.iter().flat_map(|it| it.whole_groups.keys());
            let mut strings = split.filter(|it| size_after(it, &parts, &held) <= PARTS_MAX);
            if let Some(group) = strings.next() {
                bail!(
                    "the turbines that join or leave group {group} do not fit one decision, so half of it could be \
                     locked out as the whole. That takes rules 9"
                );
            }
            parts.iter_mut().for_each(|it| it.whole_groups.clear());
        }
        Ok((held, parts))
    }

    /// Of the groups that an earlier run left `unfinished`, those that this one carries on or names.
    fn finished(
        &self,
        mut unfinished: Vec<String>,
        parts: &[Part],
        held: &Amendment,
    ) -> Result<Vec<String>> {
        for name in &self.whole {
            let count = unfinished.iter().filter(|it| is_same_name(it, name)).count();
            ensure!(count == 1, "--whole {name} does not name one unfinished group");
        }
        let rows = parts.iter().flat_map(|it| &it.rows).filter(|_| self.in_parts);
        let names = Vec::from_iter(rows.flat_map(|it| it.regroups(held)).chain(&self.whole));
        unfinished.retain(|group| {
            let is_finished = names.iter().any(|it| is_same_name(it, group));
            if !is_finished {
                let group = print::plain(group);
                eprintln!(
                    "NOTE: group {group} stays unfinished, and can't be locked out. Apply its sheet again with \
                     --in-parts. If it has all its turbines, give --whole {group}."
                );
            }
            is_finished
        });
        Ok(unfinished)
    }
}

/// Has each group that several parts change wait for the last of them, and ends the wait of those that are
/// `finished`.
fn mark_whole_groups(parts: &mut Vec<Part>, finished: Vec<String>, held: &Amendment) {
    let mut spans = BTreeMap::<String, (usize, usize)>::new();
    for (index, part) in parts.iter().enumerate() {
        for group in part.rows.iter().flat_map(|it| it.regroups(held)) {
            let spelling = finished.iter().chain(spans.keys()).find(|it| is_same_name(it, group));
            spans.entry(spelling.unwrap_or(group).clone()).or_insert((index, index)).1 = index;
        }
    }
    for group in finished {
        if parts.is_empty() {
            parts.push(Part::default());
        }
        let last = spans.remove(&group).map_or(0, |(_, last)| last);
        parts[last].whole_groups.insert(group, true);
    }
    for (group, (first, last)) in spans.into_iter().filter(|(_, (first, last))| first < last) {
        parts[first].whole_groups.insert(group.clone(), false);
        parts[last].whole_groups.insert(group, true);
    }
}

fn size_after(group: &String, parts: &[Part], held: &Amendment) -> usize {
    let joining = parts.iter().flat_map(|it| &it.rows).filter(|it| it.joins(held).contains(&group));
    joining.count() + held.turbines.iter().filter(|it| it.groups.contains(group)).count()
}

fn changes_of(rows: &[Difference]) -> Changes {
    let mut changes = Changes::default();
    rows.iter().for_each(|it| it.add_to(&mut changes));
    changes
}

/// The turbines that join one string stay in one part, if a part has room for them.
fn split(rows: Vec<Difference>, held: &Amendment, reason_bytes: usize) -> Result<Vec<Part>> {
    let mut controllers = held.people.iter().filter(|it| it.role == Role::Controller);
    let has_passkeys = controllers.any(|it| matches!(it.key, Some(PersonalKey::Passkey(_))));
    let room =
        ROWS_BYTES_MAX.saturating_sub(reason_bytes + usize::from(has_passkeys) * PASSKEYS_BYTES);
    let (mut parts, mut used) = (Vec::<Part>::new(), 0);
    for string in by_string(rows, held) {
        // Each group that is joined or left may be named once more, in `whole_groups`.
        let groups = BTreeSet::from_iter(string.iter().flat_map(|it| it.regroups(held)));
        let names: usize = groups.iter().map(|it| it.len() + 2).sum();
        let sizes = string.iter().map(|it| bytes_of(it, held)).collect::<Result<Vec<_>>>()?;
        used += names;
        let mut starts_a_part = used + sizes.iter().sum::<usize>() > room;
        for (row, bytes) in string.into_iter().zip(sizes) {
            if std::mem::take(&mut starts_a_part) || parts.is_empty() || used + bytes > room {
                parts.push(Part::default());
                used = names;
            }
            used += bytes;
            parts.last_mut().expect("there is a part").rows.push(row);
        }
    }
    Ok(parts)
}

/// Gathers the rows that join one group, at the place of the first. A row that joins several goes with the group
/// that the fewest join. One that joins none goes with a group that it leaves.
fn by_string(rows: Vec<Difference>, held: &Amendment) -> Vec<Vec<Difference>> {
    let mut joining = HashMap::<String, usize>::new();
    rows.iter()
        .flat_map(|it| it.regroups(held))
        .for_each(|it| *joining.entry(it.clone()).or_default() += 1);
    let (mut strings, mut places) = (Vec::<Vec<_>>::new(), HashMap::new());
    for row in rows {
        let smallest =
            |groups: Vec<&String>| groups.into_iter().min_by_key(|it| joining[*it]).cloned();
        let string = smallest(row.joins(held)).or_else(|| smallest(row.leaves(held)));
        match string.map(|it| *places.entry(it).or_insert(strings.len())) {
            Some(place) if place < strings.len() => strings[place].push(row),
            _ => strings.push(vec![row]),
        }
    }
    strings
}

fn bytes_of(row: &Difference, held: &Amendment) -> Result<usize> {
    let empty = Amendment::default();
    let mut alone = changes_of(std::slice::from_ref(row)).amendment(Some(&empty))?;
    alone.leaves = alone.leaving(held.turbines.iter());
    // The signers are also shown a full name that is replaced.
    let is_renamed = |was: &&Person| {
        alone.people.iter().any(|it| it.name == was.name && it.full_name != was.full_name)
    };
    let replaced =
        held.people.iter().find(is_renamed).map_or(0, |it| it.name.len() + it.full_name.len() + 4);
    Ok(codec::encoded_len(&alone) - codec::encoded_len(&empty) + replaced)
}
