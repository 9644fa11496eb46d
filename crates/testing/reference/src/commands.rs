//! A program's tree of commands as Markdown. An option that many commands share is described once.

use std::collections::{BTreeMap, BTreeSet};

use clap::{Arg, ArgAction, Command};

use crate::{sentences, table};

/// An option is shared if at least this many top-level commands take it, with the same help.
const SHARED_BY_MIN: usize = 10;
const COLUMNS: [&str; 2] = ["Argument", "Meaning"];

/// Panics if a command or an argument has no help.
pub fn commands(mut program: Command) -> String {
    program = program.disable_help_subcommand(true);
    program.build();
    let all = with_descendants(&program);
    let mut takers = BTreeMap::<_, usize>::new();
    for family in program.get_subcommands() {
        let options = with_descendants(family).into_iter().flat_map(arguments);
        for option in BTreeSet::from_iter(options.filter(|it| !it.is_positional()).map(row)) {
            *takers.entry(option).or_default() += 1;
        }
    }
    takers.retain(|_, count| *count >= SHARED_BY_MIN);
    let shared = Vec::from_iter(takers.into_keys());

    let mut page = String::new();
    if program.has_subcommands() {
        let entry = |it: &Command| {
            let link = format!("[`{}`](#{})", it.get_name(), full_name(it).replace(' ', "-"));
            vec![link, sentences(&it.get_about().unwrap().to_string())]
        };
        page += "## All commands\n\n";
        page +=
            &table(&["Command", "Purpose"], &Vec::from_iter(program.get_subcommands().map(entry)));
        page += "## Shared options\n\n";
        page += &table(&COLUMNS, &shared);
    }
    let described = all.into_iter().skip(usize::from(program.has_subcommands()));
    page + &String::from_iter(described.map(|it| section(it, &shared)))
}

fn with_descendants(command: &Command) -> Vec<&Command> {
    let below = command.get_subcommands().filter(|it| !it.is_hide_set());
    [command].into_iter().chain(below.flat_map(with_descendants)).collect()
}

fn full_name(command: &Command) -> &str {
    command.get_bin_name().unwrap_or(command.get_name())
}

fn arguments(command: &Command) -> impl Iterator<Item = &Arg> {
    let is_claps = |it: &Arg| matches!(it.get_action(), ArgAction::Help | ArgAction::Version);
    command.get_arguments().filter(move |it| !it.is_hide_set() && !is_claps(it))
}

fn section(command: &Command, shared: &[Vec<String>]) -> String {
    let name = full_name(command);
    let about = command.get_long_about().or(command.get_about());
    let about = about.unwrap_or_else(|| panic!("`{name}` has no help"));
    let level = "#".repeat(name.split(' ').count().max(2));
    let mut text = format!("{level} {name}\n\n{}", sentences(&about.to_string()));
    for alias in command.get_visible_aliases() {
        text += &format!(" `{alias}` is short for this command.");
    }
    if let Some(more) = command.get_after_help() {
        text += &format!(" {}", sentences(&more.to_string()));
    }
    let usage = command.clone().render_usage().to_string();
    let usage = Vec::from_iter(usage.trim_start_matches("Usage:").lines().map(str::trim));
    text += &format!("\n\n```text\n{}\n```\n\n", usage.join("\n"));

    let (common, own): (Vec<_>, Vec<_>) =
        arguments(command).partition(|it| shared.contains(&row(it)));
    if !own.is_empty() {
        text += &table(&COLUMNS, &Vec::from_iter(own.into_iter().map(row)));
    }
    if !common.is_empty() {
        let names =
            Vec::from_iter(common.iter().map(|it| format!("`--{}`", it.get_long().unwrap())));
        text += &format!("[Shared options](#shared-options): {}.\n\n", names.join(", "));
    }
    text
}

fn row(argument: &Arg) -> Vec<String> {
    let help = argument.get_long_help().or(argument.get_help());
    let mut meaning =
        sentences(&help.unwrap_or_else(|| panic!("{argument} has no help")).to_string());
    if argument.get_action().takes_values() {
        for value in argument.get_possible_values() {
            let help = value.get_help().map(|it| format!(": {}", sentences(&it.to_string())));
            meaning += &format!("<br>`{}`{}", value.get_name(), help.unwrap_or_default());
        }
        for default in argument.get_default_values().iter().filter(|it| !it.is_empty()) {
            meaning += &format!("<br>Default: `{}`", default.display());
        }
    }
    if let Some(variable) = argument.get_env() {
        meaning += &format!("<br>Environment: `{}`", variable.display());
    }
    vec![format!("`{argument}`"), meaning]
}
