//! Making keys where they will be used, and a genesis file from their public halves.

use std::fs::DirBuilder;
use std::net::SocketAddr;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use tidewatch_fleet::{
    Genesis, Member, PublicKey, PublicKeys, RULES_NEWEST, Roster, SecretKey, Stewards,
};
use tidewatch_host::clock;
use tidewatch_host::files;
use tidewatch_storage::disk::Log;
use tidewatch_storage::folder::register::{self, Source};
use tidewatch_storage::folder::trial::Rates;
use tidewatch_storage::folder::{self, Config, Folder};

use crate::keystore::KeyStorage;
use crate::print;

#[derive(Debug, clap::Subcommand)]
pub enum NewCommand {
    /// Make a node's folder and key, and the card that the fleet needs to take it in.
    Node(NewNode),
    /// Make a steward's key. Do it on a machine that stays offline.
    Steward {
        /// The key's file, which is encrypted. Its public half goes beside it, as FILE.pub.
        file: PathBuf,
        #[command(flatten)]
        storage: KeyStorage,
    },
    /// Make a person's key, for the register or for an enrolment.
    Person {
        /// The key's file, which is encrypted. Its public half goes beside it, as FILE.pub.
        file: PathBuf,
        #[command(flatten)]
        storage: KeyStorage,
    },
    /// Make a node's next key. The node switches to it once a motion names it.
    Key {
        /// The node's folder.
        #[arg(long, value_name = "NODE_DIR")]
        dir: PathBuf,
    },
}

#[derive(Debug, clap::Args)]
pub struct NewNode {
    /// The node's name in the fleet. It can never be changed.
    name: String,
    /// A new or empty folder.
    #[arg(long, value_name = "NODE_DIR")]
    dir: PathBuf,
    /// The address at which other nodes reach this node. For a vessel, only the address that its
    /// traffic leaves from.
    #[arg(long, value_name = "IP:PORT")]
    peer: SocketAddr,
    /// The address at which clients reach this node's HTTP API.
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7401")]
    api: SocketAddr,
    /// The node is a vessel: it dials other nodes, and takes no calls.
    // Off for the same reason as `Config::vessel`, which it sets: give it for a node with no fixed
    // address. The gain was not measured. See journal/design/two-hops-by-design.md.
    #[arg(long)]
    vessel: bool,
    #[command(flatten)]
    rates: Rates,
}

#[derive(Debug, clap::Args)]
pub struct Found {
    /// The genesis file to write.
    genesis: PathBuf,
    /// The fleet's name, for people.
    #[arg(long)]
    name: String,
    /// The founders' cards, from `tidewatch new node`. Edit `weight` in a card to change it.
    #[arg(long, value_name = "CARD", num_args = 1.., required = true)]
    members: Vec<PathBuf>,
    #[command(flatten)]
    stewards: Panel,
    #[command(flatten)]
    source: Source,
    /// Found a trial fleet with no register. It accepts any name for a turbine or a crew, and a token
    /// stands for a person.
    // Off, since nothing then ties a lock to a person. It spares enrolling people, so give it only
    // to try the system out. At 480 real processes, in one run each, the p99 to final was 3.95 s
    // with tokens and 4.14 s with passkeys. See journal/design/locks-that-belong-to-people.md.
    #[arg(long, conflicts_with = "register", required_unless_present = "register")]
    trial: bool,
}

/// A set of stewards, as a command line gives it.
#[derive(Debug, clap::Args)]
pub struct Panel {
    /// The stewards' public keys, or their .pub files.
    #[arg(long, value_name = "KEY", num_args = 1.., required = true, value_parser = steward_key)]
    stewards: Vec<PublicKey>,
    /// How many of the stewards must approve a motion.
    #[arg(long, value_name = "K")]
    needed: u8,
}

impl Panel {
    pub fn stewards(&self) -> Stewards {
        Stewards { keys: self.stewards.clone(), needed: self.needed }
    }
}

/// A file must end in .pub, because a secret key looks just like a public one.
fn steward_key(given: &str) -> Result<PublicKey> {
    let text = if given.ends_with(".pub") { files::read(Path::new(given))? } else { given.into() };
    text.trim().parse().ok().context("give 64 hex digits, or a steward's .pub file")
}

/// From that member's card, or from the .pub file of a node's next key.
pub fn member_keys(member: &str, given: &str) -> Result<Box<PublicKeys>> {
    let keys = match Path::new(given) {
        file if given.ends_with(".json") => {
            let card = read_card(file)?;
            ensure!(card.name == member, "{given} is the card of {}, not of {member}", card.name);
            Some(card.keys())
        }
        file if given.ends_with(".pub") => files::read(file)?.trim().parse().ok(),
        _ => None,
    };
    keys.map(Box::new).context("give the .pub file from `tidewatch new key`, or a card")
}

pub fn read_card(path: &Path) -> Result<Member> {
    files::read_json(path, "a member's card, as `tidewatch new node` writes them")
}

pub fn new(command: &NewCommand) -> Result<ExitCode> {
    match command {
        NewCommand::Node(node) => new_node(node)?,
        NewCommand::Steward { file, storage } => {
            let public = storage.create(file)?;
            print::line(format!("Keep {} offline. Its public half is {public}", file.display()));
        }
        NewCommand::Person { file, storage } => {
            let public = storage.create(file)?;
            print::line(format!(
                "Keep {} to yourself. Its public half is {public}",
                file.display()
            ));
        }
        NewCommand::Key { dir } => {
            let folder = Folder::new(dir);
            folder.config()?;
            let public = new_key(&folder.next_key_path())?;
            let file = folder.next_key_path().with_added_extension("pub");
            print::line(format!("Send {} to the stewards.", file.display()));
            print::line(format!("Ask them for a motion that names the key {public}"));
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn new_key(path: &Path) -> Result<PublicKey> {
    let key = SecretKey::from_seed(rand::random());
    folder::write_key(path, &key)?;
    files::write(&path.with_added_extension("pub"), format!("{}\n", key.publics()))?;
    Ok(key.public())
}

fn new_node(node: &NewNode) -> Result<()> {
    let &NewNode { peer, api, vessel, rates: Rates { up_kbit, down_kbit }, .. } = node;
    let (folder, key) = (Folder::new(&node.dir), SecretKey::from_seed(rand::random()));
    ensure!(
        vessel || !(peer.ip().is_unspecified() || peer.port() == 0),
        "peers can't dial {peer}. Give this platform's own address, or --vessel"
    );
    let card = Member::new(node.name.clone(), key.publics(), 1, (!vessel).then_some(peer));
    // A roster of one, to hear of a bad name now and not from the stewards.
    let stewards = Stewards { keys: vec![card.key], needed: 1 };
    Roster { epoch: 0, members: vec![card.clone()], stewards, rules: RULES_NEWEST }.validate()?;
    files::ensure_unused(&node.dir)?;

    let created = DirBuilder::new().recursive(true).mode(0o700).create(folder.data());
    created.with_context(|| format!("can't create {}", node.dir.display()))?;
    folder.write_config(&Config::new(peer, api, vessel, up_kbit, down_kbit))?;
    folder::write_key(&folder.key_path(), &key)?;
    Log::claim(&folder.unused_key_path(), &[])?;
    files::create_json(&folder.card_path(), &card)?;
    let card = folder.card_path();
    print::line(format!("Send {} to the founders or the stewards.", card.display()));
    print::line(format!("Check by another channel that the key they got is {}", key.public()));
    Ok(())
}

pub fn found(args: &Found) -> Result<ExitCode> {
    let mut members =
        args.members.iter().map(|card| read_card(card)).collect::<Result<Vec<_>>>()?;
    members.sort_by(|one, other| one.name.cmp(&other.name));
    let mut genesis = Genesis {
        name: args.name.clone(),
        founded: clock::wall(),
        members,
        stewards: args.stewards.stewards(),
        rules: RULES_NEWEST,
        inheritance: None,
    };
    let roster = genesis.roster();
    roster.validate()?;
    genesis.check_possession()?;
    ensure!(
        roster.members.iter().any(|member| member.address.is_some()),
        "vessels only dial out, so a fleet needs at least one platform"
    );
    if let Some(changes) = args.source.read()? {
        register::endow(&mut genesis, changes)?;
    }
    files::create_json(&args.genesis, &genesis)?;
    print::line(format!("Founded fleet {}", genesis.fleet()));
    print::line(format!(
        "It has {} members, and needs a weight of {} of {} to decide. On each of them, run:",
        roster.members.len(),
        roster.quorum(),
        roster.total_weight()
    ));
    print::line(format!("  tidewatch join --dir NODE_DIR --genesis {}", args.genesis.display()));
    Ok(ExitCode::SUCCESS)
}
