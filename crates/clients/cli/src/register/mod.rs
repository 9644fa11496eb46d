//! `tidewatch register`: the turbines, crews and people, and people's keys.

mod applying;
mod sheets;

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result};
use serde_json::{Value, json};
use tidewatch_api_types::{Changes, Register};
use tidewatch_client::{Client, ClientError};
use tidewatch_host::files;
use tidewatch_ledger::{Amendment, PersonalKey};
use tidewatch_storage::folder::register::{Source, new_groups};

use super::decide::{EXIT_CODES, Terms};
use super::print;
use super::read::View;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// List the turbines, crews and people, and the keys that wait to be enrolled.
    Show(View),
    /// Write the register as three CSV files, to edit and apply. They hold no keys.
    Export {
        /// The folder to write the files to.
        folder: PathBuf,
        #[command(flatten)]
        view: View,
    },
    /// List the rows that a folder of sheets adds, changes or lacks. It changes nothing.
    Diff {
        /// A folder with any of turbines.csv, crews.csv and people.csv.
        folder: PathBuf,
        #[command(flatten)]
        view: View,
    },
    /// Change the register to match a folder of sheets. Two controllers sign the rows that differ.
    #[command(after_help = EXIT_CODES)]
    Apply(applying::Apply),
    /// Add, replace or remove a few rows. It takes two controllers.
    #[command(after_help = EXIT_CODES)]
    Change {
        #[command(flatten)]
        source: Source,
        /// Remove this turbine from the register.
        #[arg(long, value_name = "NAME")]
        remove_turbine: Vec<String>,
        /// Remove this crew from the register.
        #[arg(long, value_name = "NAME")]
        remove_crew: Vec<String>,
        /// Remove this person from the register.
        #[arg(long, value_name = "NAME")]
        remove_person: Vec<String>,
        #[command(flatten)]
        terms: Terms,
    },
    /// The first step of an enrolment: tell the fleet of a person's new key.
    #[command(after_help = EXIT_CODES)]
    Offer(Enrolment),
    /// The second step of an enrolment, at another node. The person signs with the new key, and two
    /// controllers who watch them sign too.
    #[command(after_help = EXIT_CODES)]
    Enrol(Enrolment),
    /// Revoke a lost key. Its owner or any controller may do this. The owner's locks stay on.
    #[command(after_help = EXIT_CODES)]
    Revoke {
        /// The names of the people whose keys are revoked.
        #[arg(required = true)]
        people: Vec<String>,
        #[command(flatten)]
        terms: Terms,
    },
}

#[derive(Debug, clap::Args)]
pub struct Enrolment {
    /// The person's name in the register.
    person: String,
    /// The .pub file from `tidewatch new person`, or the key as `register show --json` gives it.
    #[arg(value_parser = public_key)]
    public_key: PersonalKey,
    #[command(flatten)]
    terms: Terms,
}

pub(super) fn public_key(given: &str) -> Result<PersonalKey> {
    let text = if given.ends_with(".pub") { files::read(Path::new(given))? } else { given.into() };
    text.trim().parse().context("give a .pub file, or a public key")
}

impl Enrolment {
    fn body(&self, kind: &str) -> Value {
        json!({"kind": kind, "person": self.person, "key": self.public_key.to_string()})
    }
}

pub fn command(command: &Command) -> Result<ExitCode> {
    match command {
        Command::Show(view) => view.show("/v1/register", show).map(|()| ExitCode::SUCCESS),
        Command::Export { folder, view } => {
            let held = rows_in(view)?;
            sheets::export(&held, folder)?;
            eprintln!("Wrote {} to {}.", size_of(&held), folder.display());
            Ok(ExitCode::SUCCESS)
        }
        Command::Diff { folder, view } => {
            let all = edits_in(folder, read_sheets(folder)?, &rows_in(view)?)?;
            match view.common.json {
                true => all.iter().for_each(print::json),
                false if all.is_empty() => print::line("No row differs."),
                false => all.iter().for_each(|it| print::line(print::plain(&it.to_string()))),
            }
            Ok(ExitCode::SUCCESS)
        }
        Command::Apply(apply) => apply.run(),
        Command::Change { source, remove_turbine, remove_crew, remove_person, terms } => {
            let changes = Changes {
                remove_turbines: remove_turbine.clone(),
                remove_crews: remove_crew.clone(),
                remove_people: remove_person.clone(),
                ..source.read()?.unwrap_or_default()
            };
            terms.propose(|_, _| Ok(json!({"kind": "register", "changes": changes}).into()))
        }
        Command::Offer(it) => it.terms.propose_unsigned(it.body("offer_key")),
        Command::Enrol(it) => it.terms.propose(|_, _| Ok(it.body("enrol").into())),
        Command::Revoke { people, terms } => terms.for_each(people, |terms, index| {
            terms.propose(|_, _| Ok(json!({"kind": "revoke", "person": people[index]}).into()))
        }),
    }
}

/// With all that was final anywhere when it was asked for.
pub(crate) fn latest(client: &Client) -> Result<Register, ClientError> {
    client.get::<Value>("/v1/lockouts")?;
    client.get("/v1/register")
}

fn rows_in(view: &View) -> Result<Amendment> {
    let client = view.common.connection.client()?;
    view.get::<Value>(&client, "/v1/lockouts")?;
    let register: Register = view.get(&client, "/v1/register")?;
    if !register.current {
        eprintln!("NOT CURRENT: rows may have changed since this node was live.");
    }
    Ok(register.rows()?)
}

/// What a folder's sheets would change.
fn edits_in(folder: &Path, sheet: Changes, held: &Amendment) -> Result<Vec<sheets::Difference>> {
    let all = sheets::differences(sheet, held)?;
    let edits = match sheets::Baseline::read(folder)? {
        Some(baseline) => baseline.edits_among(all, folder)?,
        None => all,
    };
    let mut changes = Changes::default();
    edits.iter().for_each(|it| it.add_to(&mut changes));
    let rows = changes.amendment(Some(held))?;
    if let groups @ [_, ..] = &Vec::from_iter(new_groups(&rows, held)?)[..] {
        eprintln!("NOTE: these groups are new: {groups:?}.");
    }
    Ok(edits)
}

fn read_sheets(folder: &Path) -> Result<Changes> {
    let source = Source { register: Some(folder.into()), ..Source::default() };
    let sheet = source.read_ignoring_keys()?.unwrap_or_default();
    if sheet.people.iter().any(|it| it.key.is_some()) {
        eprintln!(
            "NOTE: the keys in people.csv are ignored. A key comes only by an enrolment or a motion."
        );
    }
    Ok(sheet)
}

fn size_of(Amendment { turbines, crews, people, .. }: &Amendment) -> String {
    format!("{} turbines, {} crews and {} people", turbines.len(), crews.len(), people.len())
}

fn show(register: Register) {
    let Register { current, turbines, crews, people, offers, signing_origin, plants, .. } =
        register;
    if !current {
        print::line(
            "NOT CURRENT: rows may have changed, and keys been revoked, since this node was live.",
        );
    }
    let or_dash = |name: Option<String>| name.unwrap_or("-".into());
    let turbines = turbines.into_iter().map(|it| {
        let groups = or_dash(it.groups.map(|it| it.join("; ")));
        [it.name, format!("{:.5}, {:.5}", it.latitude, it.longitude), or_dash(it.platform), groups]
    });
    print::table(["TURBINE", "POSITION", "PLATFORM", "GROUPS"], turbines);
    if let Some(plants) = plants.filter(|it| !it.is_empty()) {
        print::line(print::plain(&format!("These have a plant: {}.", plants.join(", "))));
    }
    print::line("");
    print::table(["CREW", "VESSEL"], crews.into_iter().map(|it| [it.name, or_dash(it.vessel)]));
    print::line("");
    let people = people.into_iter().map(|it| {
        let key =
            it.key.and_then(|key| key.parse::<PersonalKey>().ok()).map(|key| key.fingerprint());
        [
            it.name,
            it.full_name,
            format!("{:?}", it.role).to_lowercase(),
            or_dash(it.crew),
            or_dash(key),
        ]
    });
    print::table(["PERSON", "FULL NAME", "ROLE", "CREW", "KEY"], people);
    print::line(print::plain(&match signing_origin {
        Some(origin) => format!("The signing page is at {origin}."),
        None => "There is no signing page, so only key files can free a turbine.".into(),
    }));
    for offer in offers {
        let (key, person, via) = (offer.fingerprint, offer.person, offer.via);
        print::line(print::plain(&format!("Key {key} was offered for {person} at {via}.")));
    }
}
