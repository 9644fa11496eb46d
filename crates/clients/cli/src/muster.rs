//! Counting people: the muster, transfers and the roll call.

use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tidewatch_api_types::{
    EndOfRollCall, Evidence, EvidenceKind, Headcount, LockOffState, Muster, MusterFilter, Mustered,
    Register, RollCall, StartOfRollCall, Time, Transfer,
};
use tidewatch_client::Client;
use tidewatch_fleet::{Hash, Timestamp};
use tidewatch_ledger::{Place, SIGHTED_MAX, Says, is_same_name};

use crate::decide::{Ask, EXIT_CODES, Terms};
use crate::declaring::Declaring;
use crate::signing::Named;
use crate::{Common, print};

const UNHEARD_SHOWN: usize = 12;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Show where each person is, how that is known, and the totals. A node answers this even while it
    /// is cut off.
    Muster {
        #[command(flatten)]
        filter: MusterFilter,
        #[command(flatten)]
        common: Common,
    },
    /// Sign that you see these people at a place. It takes no lock off.
    Transfer {
        /// Their names in the register.
        #[arg(required_unless_present = "crew")]
        people: Vec<String>,
        /// Everyone in this crew as well. Count them first.
        #[arg(long)]
        crew: Vec<String>,
        /// A turbine, a vessel, a platform or `ashore`. `unknown` takes back a mistake.
        #[arg(long, value_name = "PLACE")]
        to: String,
        #[command(flatten)]
        declaring: Declaring,
    },
    /// Start or end a roll call, which accounts for every person afresh.
    #[command(subcommand)]
    RollCall(RollCallCommand),
    /// Repeat the lock-offs that expired during a cut, for the owner of each key, on whichever turbine.
    #[command(after_help = EXIT_CODES)]
    AskAgain(Terms),
}

#[derive(Debug, clap::Subcommand)]
pub enum RollCallCommand {
    /// Mark everyone as unaccounted for, until someone signs that they see them.
    Start {
        /// Why the roll call is held.
        #[arg(long)]
        reason: Option<String>,
        /// Start again with everyone unaccounted for, although a roll call is under way.
        // Off, so that a second person who raises the alarm does not wipe the count. See journal/design/muster.md.
        #[arg(long)]
        again: bool,
        #[command(flatten)]
        declaring: Declaring,
    },
    /// End the roll call. It takes a supervisor.
    End {
        /// End the roll call, although some people are unaccounted for.
        // Off, so that nobody ends a search by a slip. See journal/design/muster.md.
        #[arg(long)]
        anyway: bool,
        /// If several roll calls are under way, end only the roll call with this id.
        #[arg(long, value_name = "ID")]
        only: Option<String>,
        #[command(flatten)]
        declaring: Declaring,
    },
}

pub fn command(command: &Command) -> Result<ExitCode> {
    match command {
        Command::Muster { filter, common } => {
            let muster = read(&common.connection.client()?, filter)?;
            if common.json { print::json(&muster) } else { show(&muster) }
        }
        Command::Transfer { people, crew, to, declaring } => transfer(people, crew, to, declaring)?,
        Command::RollCall(RollCallCommand::Start { reason, again, declaring }) => {
            let asked = StartOfRollCall { reason: reason.clone(), again: *again };
            declaring.open()?.declare("/v1/roll-calls", &asked, |says| {
                matches!(says, Says::RollCall { reason: drafted, replaces }
                    if drafted == reason && (*again || replaces.is_empty()))
            })?;
        }
        Command::RollCall(RollCallCommand::End { anyway, only, declaring }) => {
            let asked = EndOfRollCall { anyway: *anyway, only: only.clone() };
            let is_meant =
                |id: &Hash| only.as_ref().is_none_or(|it| id.to_string().starts_with(it));
            declaring.open()?.declare("/v1/roll-calls/end", &asked, |says| {
                matches!(says, Says::EndOfRollCall { ends, unaccounted }
                    if (*anyway || *unaccounted == 0) && ends.iter().all(is_meant))
            })?;
        }
        Command::AskAgain(terms) => {
            return terms.propose_for_each(|it, person| ask_again(it.client, person));
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn read(client: &Client, filter: &MusterFilter) -> Result<Muster> {
    Ok(client.get(&format!("/v1/muster?stale=true&{}", serde_urlencoded::to_string(filter)?))?)
}

fn ask_again(client: &Client, person: &str) -> Result<Ask> {
    let muster =
        read(client, &MusterFilter { find: Some(person.into()), ..MusterFilter::default() })?;
    let locks = muster.people.into_iter().filter(|it| it.person == person).flat_map(|it| it.locks);
    let mut failed =
        locks.filter(|it| it.lock_off.is_some_and(|it| it.state != LockOffState::Pending));
    let lock = failed
        .next()
        .with_context(|| format!("this node knows of no expired lock-off of {person}"))?;
    if let Some(other) = failed.next() {
        let turbine = print::plain(&other.turbine);
        eprintln!(
            "NOTE: {person} has an expired lock-off on {turbine} too. Run this again for that."
        );
    }
    Ok(Ask {
        body: json!({"kind": "lock_off", "lock": lock.id}),
        named: Some(Named::Turbine(lock.turbine)),
    })
}

/// Every name is checked before the first is signed for, so a slip leaves no list half saved.
fn transfer(given: &[String], crews: &[String], to: &str, declaring: &Declaring) -> Result<()> {
    let declarer = declaring.open()?;
    let mut people = given.to_vec();
    if !crews.is_empty() {
        let register: Register = declarer.client.get("/v1/register?stale=true")?;
        for crew in crews {
            let members = register
                .people
                .iter()
                .filter(|it| it.crew.as_ref().is_some_and(|it| is_same_name(it, crew)));
            let count = people.len();
            people.extend(members.map(|it| it.name.clone()));
            ensure!(
                people.len() > count,
                "nothing was saved: nobody in the register is of --crew {crew}"
            );
        }
    }
    let batches = Vec::from_iter(
        people.chunks(SIGHTED_MAX).map(|it| Transfer { people: it.into(), to: to.into() }),
    );
    for asked in batches.iter().skip(1) {
        declarer
            .client
            .post::<serde_json::Value>("/v1/transfers", asked)
            .context("nothing was saved")?;
    }
    for (index, asked) in batches.iter().enumerate() {
        let saved = declarer.declare("/v1/transfers", asked, |says| is_faithful(says, asked));
        let earlier = index * SIGHTED_MAX;
        if earlier == 0 {
            saved?
        } else {
            saved.context(format!("the first {earlier} are saved. Of the rest"))?
        };
    }
    Ok(())
}

fn is_faithful(says: &Says, asked: &Transfer) -> bool {
    let Says::Sighting { people, place, .. } = says else { return false };
    let all_in = |some: &[String], all: &[String]| {
        some.iter().all(|it| all.iter().any(|name| is_same_name(it, name)))
    };
    let place = match place {
        Place::Turbine(name) | Place::Member(name) => name,
        Place::Ashore => "ashore",
        Place::Unknown => "unknown",
    };
    all_in(people, &asked.people) && all_in(&asked.people, people) && is_same_name(place, &asked.to)
}

fn show(muster: &Muster) {
    let Muster { current, time, unheard, roll_calls, total, unaccounted, places, people, more } =
        muster;
    if !current {
        print::line(
            "NOT CURRENT: this node is cut off or catching up. Anyone may have moved since.",
        );
    }
    if !unheard.is_empty() {
        let others =
            unheard.len().checked_sub(UNHEARD_SHOWN + 1).map(|it| format!(" and {} more", it + 1));
        let names = unheard[..unheard.len().min(UNHEARD_SHOWN)].join(", ");
        print::line(format!(
            "Sightings made at {names}{} may be missing.",
            others.unwrap_or_default()
        ));
    }
    for RollCall { id, started, by, node, reason, reopened, unaccounted } in roll_calls {
        let reason = reason.as_ref().map_or(String::new(), |it| format!(": {it}"));
        let started = format!("started {} ago by {by} at {node}", age(*started, *time));
        print::line(print::plain(&format!("ROLL CALL, {started}{reason}")));
        if *reopened {
            print::line(
                "  Its end no longer counts, since the signer's key or role has changed. End it again.",
            );
        }
        if let Some(count) = unaccounted.filter(|_| roll_calls.len() > 1) {
            print::line(format!(
                "  Its id is {:.8}, and it has accounted for {}.",
                id.to_string(),
                total.saturating_sub(count)
            ));
        }
    }
    if roll_calls.len() > 1 {
        print::line(
            "Each roll call keeps its own count. A sighting that is signed now answers them all. `tidewatch roll-call end --only ID` ends one.",
        );
    }
    match unaccounted {
        Some(0) => print::line(format!("All {total} are accounted for.\n")),
        Some(count) => print::line(format!("{count} of {total} are UNACCOUNTED FOR.\n")),
        None => print::line(format!("{total} people. No roll call is under way.\n")),
    }
    let count = |it: &Headcount| {
        let or_blank = |count: usize| if count == 0 { String::new() } else { count.to_string() };
        [it.place.to_string(), it.people.to_string(), or_blank(it.unaccounted), or_blank(it.locks)]
    };
    print::table(["PLACE", "PEOPLE", "UNACCOUNTED", "LOCKS ON"], places.iter().map(count));
    print::line("");
    let header = ["PERSON", "FULL NAME", "CREW", "PLACE", "SOURCE", "AGE", "NOTES"];
    print::table(header, people.iter().map(|it| row(it, *time)));
    if *more > 0 {
        print::line(format!("{more} more."));
    }
    let mut tries = people.iter().flat_map(|it| &it.locks).filter_map(|it| it.lock_off);
    if tries.any(|it| it.state != LockOffState::Pending) {
        print::line(
            "\nTo ask again for expired lock-offs, run `tidewatch ask-again` at a live node, with each owner's --key.",
        );
    }
}

fn age(then: Time, now: Time) -> String {
    print::span(Timestamp::from(now).since(then.into()))
}

fn source(evidence: &Evidence) -> String {
    match (evidence.kind, &evidence.by, &evidence.node) {
        (EvidenceKind::Sighting, Some(by), Some(node)) => format!("{by} at {node}"),
        (EvidenceKind::Sighting, ..) => "a sighting".into(),
        (EvidenceKind::Dispatch, ..) => "crew dispatched".into(),
        (EvidenceKind::LockOn, ..) => "lock on".into(),
        (EvidenceKind::LockOff, ..) => "lock off".into(),
    }
}

fn row(person: &Mustered, now: Time) -> [String; 7] {
    let answered = person.accounted_only_in.iter().map(|it| format!("{:.8}", it.to_string()));
    let missing = (person.accounted == Some(false)).then(|| match Vec::from_iter(answered) {
        none if none.is_empty() => "UNACCOUNTED".into(),
        some => format!("UNACCOUNTED, except in {}", some.join(", ")),
    });
    let by_an_ended_key = person.source.as_ref().filter(|it| it.key_ended);
    let missing = missing
        .into_iter()
        .chain(by_an_ended_key.map(|_| "signed with a key that has ended".into()));
    let disagreements = person.disagrees.iter().map(|it| match it.kind {
        _ if it.may_be_later => format!("{} says {}, perhaps later", source(it), it.place),
        EvidenceKind::Sighting => format!("{} says {}", source(it), it.place),
        EvidenceKind::Dispatch => format!("crew also sent to {}", it.place),
        _ => format!("lock still on {}", it.place),
    });
    let tries = person.locks.iter().filter_map(|lock| {
        let state = match lock.lock_off?.state {
            LockOffState::Pending => "is pending",
            LockOffState::OutOfTime => "is OUT OF TIME",
            LockOffState::Expired => "EXPIRED",
        };
        Some(format!("lock-off of {} {state}", lock.turbine))
    });
    [
        person.person.clone(),
        person.full_name.clone(),
        person.crew.clone().unwrap_or("-".into()),
        person.place.to_string(),
        person.source.as_ref().map_or("-".into(), source),
        person.source.as_ref().map_or("-".into(), |it| {
            format!("{}{}", age(it.time, now), if it.may_be_later { " or less" } else { "" })
        }),
        Vec::from_iter(missing.chain(disagreements).chain(tries)).join("; "),
    ]
}
