//! `tidewatch motion`: drafted anywhere, approved offline, proposed at the node that it names.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use serde_json::json;
use tidewatch_api_types::{Changes, HoldKind, Lockouts, Situation, Status, Time};
use tidewatch_client::Connection;
use tidewatch_fleet::{
    Crypto, Genesis, Hash, PublicKey, PublicKeys, Purpose, Rules, Signature, Statement,
};
use tidewatch_host::clock;
use tidewatch_host::files;
use tidewatch_ledger::{
    Act, Approval, Approved, Decision, Grant, Lockout, Motion, PersonalKey, Request, words,
};
use tidewatch_storage::folder;
use tidewatch_storage::folder::register::Source;
use tidewatch_storage::folder::tokens;

use super::founding::{Panel, member_keys, read_card};
use super::rows;
use crate::decide::Terms;
use crate::keystore::Key;
use crate::print;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Write a motion for the stewards to approve.
    Draft {
        /// The file to write.
        file: PathBuf,
        /// The reason for the motion. The stewards sign it, and it is kept with the decision.
        #[arg(long, global = true)]
        reason: Option<String>,
        /// The only member that may propose the motion. By default, the node that this command talks
        /// to.
        #[arg(long, global = true, value_name = "MEMBER")]
        via: Option<String>,
        #[command(flatten)]
        connection: Connection,
        /// How long the stewards' approvals stay usable.
        #[arg(long, global = true, value_name = "HOURS", default_value_t = 7 * 24)]
        lapses_in: u16,
        #[command(subcommand)]
        act: Drafted,
    },
    /// Say what a motion would do, and who has signed it.
    Show {
        /// The motion's file.
        file: PathBuf,
    },
    /// Add a steward's approval to a motion. It needs no network.
    Approve {
        /// The motion's file, to which the approval is added.
        file: PathBuf,
        #[command(flatten)]
        steward: Steward,
    },
    /// Propose an approved motion, and wait for it to be final.
    Propose {
        /// The motion, or several copies of it that different stewards approved.
        #[arg(required = true)]
        files: Vec<PathBuf>,
        #[command(flatten)]
        terms: Terms,
    },
}

#[derive(Debug, clap::Subcommand)]
pub enum Drafted {
    /// Take in a new member.
    Admit {
        /// Its card, from `tidewatch new node`.
        card: PathBuf,
        /// The member's voting weight. With zero, it is a member but has no vote.
        #[arg(long, default_value_t = 1)]
        weight: u32,
    },
    /// Shut a member out. Its lockouts stay in force.
    Remove {
        /// The member's name.
        member: String,
    },
    /// Change a member's voting weight.
    Weight {
        /// The member's name.
        member: String,
        /// Its new voting weight.
        weight: u32,
    },
    /// Change where peers dial a member. With no address, it becomes a vessel.
    Address {
        /// The member's name.
        member: String,
        /// Its new address, as IP:PORT.
        address: Option<SocketAddr>,
    },
    /// Replace a member's key.
    Rotate {
        /// The member's name.
        member: String,
        /// The .pub file from `tidewatch new key`, or the card from `tidewatch new node`.
        #[arg(value_name = "KEY")]
        keys: String,
        /// The old key may be in other hands. Without this option, conflicting signatures by the old
        /// key can still get the member expelled for ten more minutes.
        // Off, since it forgives a fork in the old key's last moments. It denies a thief those ten
        // minutes in which to have the member expelled, so give it whenever theft is suspected. The
        // gain was not measured. See journal/design/ten-minutes-for-an-old-key.md.
        #[arg(long)]
        stolen: bool,
    },
    /// Take back a removed or expelled member, under a new key.
    Readmit {
        /// The member's name.
        member: String,
        /// The .pub file from `tidewatch new key`, or the card from `tidewatch new node`.
        #[arg(value_name = "KEY")]
        keys: String,
        /// The member's voting weight.
        #[arg(long, default_value_t = 1)]
        weight: u32,
    },
    /// Replace the stewards.
    Stewards(Panel),
    /// Move the fleet to newer rules, once enough members run a release that has them. This can't be
    /// undone.
    Rules {
        /// The version of the rules, such as 8.
        version: Rules,
    },
    /// Give a lockout or a dispatch to another holder. It stays in force throughout.
    Handover {
        /// The id of the lockout or dispatch. The command looks it up at the node.
        grant: String,
        /// The new holder: a person or, in a trial fleet, a member.
        to: String,
    },
    /// Release a lockout or clear a dispatch in its owner's place. No personal lock may be on.
    Override {
        /// The id of the lockout or dispatch. The command looks it up at the node.
        grant: String,
    },
    /// Add to the register or replace rows of it, or give people keys.
    Register {
        #[command(flatten)]
        source: Source,
        /// Give a person the key that they have just sent you, such as ada=ada.key.pub. Once there is a
        /// register, no key is taken from people.csv.
        #[arg(long, value_name = "PERSON=FILE", value_parser = rows::owners_key)]
        key_of: Vec<(String, PersonalKey)>,
    },
    /// Set the fleet's time, once its members' clocks have been put right. This voids every pending
    /// decision that would free a turbine, and a turbine that was proved dead must be proved dead
    /// again.
    SetTime {
        /// The time to set, in RFC 3339. By default, what this machine's clock says now.
        to: Option<Time>,
    },
}

#[derive(Debug, clap::Args)]
pub struct Steward {
    /// The steward's key. Its passphrase or PIN is asked for, or taken from TIDEWATCH_PASSPHRASE.
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The fleet's genesis file. An approval holds in that fleet alone.
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
}

impl Steward {
    pub fn genesis(&self) -> Result<Genesis> {
        folder::read_genesis(&self.genesis)
    }

    /// Says who has signed `digest` in this fleet, and drops every other approval.
    pub fn check(&self, digest: Hash, approvals: &mut Vec<Approval>) -> Result<()> {
        let (crypto, given) = (Crypto::new(self.genesis()?.fleet()), approvals.len());
        approvals.retain(|it| {
            let (key, signature) = (it.steward, it.signature);
            crypto.verify(&Statement { key, purpose: Purpose::Approval, digest, signature })
        });
        if approvals.len() < given {
            print::line(
                "It had approvals that do NOT HOLD. It was CHANGED since they were given, or is another fleet's.",
            );
        }
        approvals.sort_by_key(|it| it.steward);
        approvals.dedup_by_key(|it| it.steward);
        approvals.iter().for_each(|it| print::line(format!("Signed by {}", it.steward)));
        Ok(())
    }

    /// Takes the place of any earlier approval by this steward.
    pub fn approve(&self, digest: Hash, approvals: &mut Vec<Approval>) -> Result<()> {
        let (fleet, key) = (self.genesis()?.fleet(), Key::open(&self.key)?);
        let signature = key.sign(&Crypto::new(fleet), Purpose::Approval, digest)?;
        approvals.retain(|approval| approval.steward != key.public());
        approvals.push(Approval { steward: key.public(), signature });
        Ok(())
    }
}

pub fn command(command: &Command) -> Result<ExitCode> {
    match command {
        Command::Draft { file, reason, via, connection, lapses_in, act } => {
            // A demo that happens to run is not the fleet of a motion that is drafted offline.
            let is_offline = via.is_some() && !connection.is_given();
            let via = match via.clone().or_else(|| connection.node.clone()) {
                Some(via) => via,
                None => name_at(connection).context("say with --via who is to propose it")?,
            };
            let lapses = clock::wall().after(Duration::from_secs(3600) * u32::from(*lapses_in));
            let (act, premise) = act.resolve(connection, is_offline)?;
            let motion = Motion { act, via, reason: reason.clone(), lapses };
            motion.validate()?;
            let motion = premise.into_iter().fold(motion, Motion::resting_on);
            motion
                .validate()
                .context("leave 100 bytes of the reason for what the motion rests on")?;
            check_size(&motion, 1)?;
            ensure!(
                motion.act.keys().is_none_or(PublicKeys::are_possessed),
                "those keys do not prove that one holder has them both. Get the file again"
            );
            let draft = Approved { motion, approvals: Vec::new() };
            files::create_json(file, &draft)?;
            show(&draft.motion);
        }
        Command::Show { file } => {
            let Approved { motion, approvals } = read(file)?;
            show(&motion);
            for Approval { steward, .. } in approvals {
                print::line(format!(
                    "Signed by {steward}, it says. Only `motion approve` and the fleet check that."
                ));
            }
        }
        Command::Approve { file, steward } => {
            let mut approved = read(file)?;
            show(&approved.motion);
            steward.check(approved.motion.hash(), &mut approved.approvals)?;
            steward.approve(approved.motion.hash(), &mut approved.approvals)?;
            let needed = usize::from(steward.genesis()?.stewards.needed);
            check_size(&approved.motion, needed.max(approved.approvals.len()))?;
            files::write_json(file, &approved)?;
            print::line(format!("Signed. It has {} approvals.", approved.approvals.len()));
        }
        Command::Propose { files, terms } => {
            let approved = merge(files)?;
            return terms.propose_unsigned(json!({"kind": "motion", "approved": approved}));
        }
    }
    Ok(ExitCode::SUCCESS)
}

/// Before the stewards spend days on signing what no node would take.
fn check_size(motion: &Motion, approvals: usize) -> Result<()> {
    let approval = Approval { steward: PublicKey([0; 32]), signature: Signature([0; 64]) };
    let approved = Approved { motion: motion.clone(), approvals: vec![approval; approvals] };
    let longest_operator = "x".repeat(tokens::NAME_BYTES_MAX);
    Request::by(&longest_operator, Decision::Motion(approved.into())).validate().with_context(
        || {
            format!(
                "nothing was written. With {approvals} approvals it is too large, so split it up"
            )
        },
    )
}

fn name_at(connection: &Connection) -> Result<String> {
    Ok(connection.client()?.get::<Status>("/v1/status")?.name)
}

/// Stewards work offline, so the motion itself must say what an id means. The ledger checks it.
fn look_up(connection: &Connection, given: &str) -> Result<Grant> {
    let Lockouts { lockouts, .. } = connection.client()?.get("/v1/lockouts")?;
    let grants = lockouts.iter().flat_map(|it| {
        let ids = [it.id].into_iter().chain(it.dispatch.as_ref().map(|dispatch| dispatch.id));
        ids.filter(|&id| print::is_start_of(given, id)).map(|id| Grant {
            id,
            is_dispatch: id != it.id,
            is_hold: false,
            turbine: it.turbine.clone(),
            crew: it.dispatch.as_ref().map(|dispatch| dispatch.crew.clone()),
            people: it.locks.iter().map(|lock| lock.person.clone()).collect(),
        })
    });
    let holds = lockouts.iter().flat_map(|it| {
        it.holds.iter().filter(|hold| print::is_start_of(given, hold.id)).map(|hold| Grant {
            id: hold.id,
            is_dispatch: false,
            is_hold: true,
            turbine: it.turbine.clone(),
            crew: hold.crew.clone(),
            people: Vec::from_iter((hold.kind == HoldKind::Lock).then(|| hold.owner.clone())),
        })
    });
    let [grant] = <[Grant; 1]>::try_from(grants.chain(holds).collect::<Vec<_>>())
        .map_err(|_| anyhow!("{given} is not the id of one live lockout, dispatch or hold"))?;
    Ok(grant)
}

fn read(file: &Path) -> Result<Approved> {
    let approved: Approved = files::read_json(file, "a motion")?;
    approved.motion.validate()?;
    Ok(approved)
}

fn merge(files: &[PathBuf]) -> Result<Approved> {
    let (first, others) = files.split_first().context("name a motion's file")?;
    let mut merged = read(first)?;
    for file in others {
        let Approved { motion, mut approvals } = read(file)?;
        let (first, file) = (first.display(), file.display());
        ensure!(motion == merged.motion, "{first} and {file} are different motions");
        approvals.retain(|approval| !merged.approvals.contains(approval));
        merged.approvals.extend(approvals);
    }
    Ok(merged)
}

impl Drafted {
    /// With its premise, if it has one.
    fn resolve(&self, connection: &Connection, is_offline: bool) -> Result<(Act, Option<Hash>)> {
        let act = match *self {
            Drafted::Admit { ref card, weight } => {
                let card = read_card(card)?;
                let keys = card.keys().into();
                Act::Admit { member: card.name, keys, weight, address: card.address }
            }
            Drafted::Remove { ref member } => Act::Remove { member: member.clone() },
            Drafted::Weight { ref member, weight } => {
                Act::Weight { member: member.clone(), weight }
            }
            Drafted::Address { ref member, address } => {
                Act::Address { member: member.clone(), address }
            }
            Drafted::Rotate { ref member, ref keys, stolen } => {
                Act::Rotate { member: member.clone(), keys: member_keys(member, keys)?, stolen }
            }
            Drafted::Readmit { ref member, ref keys, weight } => {
                Act::Readmit { member: member.clone(), keys: member_keys(member, keys)?, weight }
            }
            Drafted::SetTime { to } => Act::SetTime { to: to.map_or_else(clock::wall, Into::into) },
            Drafted::Rules { version } => Act::Rules { version },
            Drafted::Stewards(ref panel) => Act::Stewards(panel.stewards()),
            Drafted::Handover { ref grant, ref to } => {
                Act::Handover { grant: look_up(connection, grant)?, to: to.clone() }
            }
            Drafted::Override { ref grant } => {
                let grant = look_up(connection, grant)?;
                let path = format!("/v1/lockouts/{}", grant.id);
                let Situation { arrivals, .. } = connection.client()?.get(&path)?;
                // To end a hold frees nothing.
                let premise = arrivals.filter(|_| !grant.is_hold).map(Lockout::premise);
                return Ok((Act::Override { grant }, premise));
            }
            Drafted::Register { ref source, ref key_of } => {
                let keys_alone = (!key_of.is_empty()).then(Changes::default);
                let changes =
                    source.read()?.or(keys_alone).context("give --register or --key-of")?;
                let (rows, premise) =
                    rows::draft(changes, key_of, (!is_offline).then_some(connection))?;
                return Ok((Act::Register(rows.into()), premise));
            }
        };
        Ok((act, None))
    }
}

/// All that a steward's signature covers, so that nothing is approved unseen.
fn show(motion: &Motion) {
    print::line(print::plain(&format!("Motion to {}", in_words(&motion.act))));
    if let Some(reason) = motion.given_reason() {
        print::line(print::plain(&format!("Reason: {reason}")));
    }
    if motion.premise().is_some() {
        print::line("It is refused if what it changes is no longer as it was at the drafting.");
    }
    print::line(print::plain(&format!("Only {} may propose it.", motion.via)));
    print::line(match motion.lapses_at() {
        Some(last) => format!("It lapses at {}.", print::time(last.into())),
        None => "It never lapses, and serves once.".into(),
    });
}

pub fn in_words(act: &Act) -> String {
    let reach = |address: &Option<SocketAddr>| match address {
        Some(address) => format!("a platform at {address}"),
        None => "a vessel, which only dials out".into(),
    };
    match act {
        Act::Admit { member, keys, weight, address } => {
            let key = keys.key;
            format!("admit {member}, {}, with weight {weight} and key {key}", reach(address))
        }
        Act::Remove { member } => format!("remove {member}"),
        Act::Weight { member, weight } => format!("give {member} the weight {weight}"),
        Act::Address { member, address } => format!("make {member} {}", reach(address)),
        Act::Rotate { member, keys, stolen } => {
            let pardon =
                if *stolen { ", and forgive any fork by the old one, as stolen" } else { "" };
            format!("replace the key of {member} with {}{pardon}", keys.key)
        }
        Act::Readmit { member, keys, weight } => {
            format!("readmit {member} with weight {weight} and key {}", keys.key)
        }
        Act::Rules { version } => {
            format!("bring in rules {version}, for good, and SHUT OUT every release without them")
        }
        Act::Stewards(stewards) => {
            let keys: Vec<_> = stewards.keys.iter().map(PublicKey::to_string).collect();
            format!("replace the stewards with any {} of {}", stewards.needed, keys.join(", "))
        }
        Act::Handover { grant, to } => format!("give {to} {}", described(grant)),
        Act::Override { grant } => {
            format!("END, with the protection that it gives, {}", described(grant))
        }
        &Act::SetTime { to } => format!(
            "set the fleet's time to {}, or to what its members' clocks say if that is later. All that is \
             pending and would free a turbine is void, and so is every word that one was proved dead",
            print::time(to.into())
        ),
        Act::Register(changes) => {
            format!("change the register: {}", rows::in_words(changes))
        }
    }
}

fn described(Grant { id, is_dispatch, is_hold, turbine, crew, people }: &Grant) -> String {
    if *is_hold {
        let whom = crew.iter().map(|crew| format!(" for crew {crew}"));
        let whom: String =
            whom.chain(people.iter().map(|it| format!(" for the lock of {it}"))).collect();
        return format!("the hold {} on {turbine}{whom}. It stays locked out.", print::short(*id));
    }
    let kind = if *is_dispatch { "the dispatch" } else { "the lockout" };
    format!("{kind} {} on {turbine}. {}", print::short(*id), words::recorded(crew.as_ref(), people))
}
