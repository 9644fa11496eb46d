//! `tidewatch refound`: the stewards' way out when a third of the weight is lost for good.
//!
//! It takes a deliberate step by enough stewards and another on every surviving node, and each is
//! shown the risk. Nothing of the old fleet is deleted.

use std::collections::BTreeSet;
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, anyhow, ensure};
use tidewatch_api_types::{Conviction, Equivocations, Record};
use tidewatch_client::{Client, Connection};
use tidewatch_fleet::{Crypto, Genesis, Member, RULES, Roster};
use tidewatch_host::clock;
use tidewatch_host::files;
use tidewatch_ledger::{
    CLOCK_ERROR_MAX, Held, Hold, Ledger, Lockout, Proof, Proposal, Refounding, Succession,
};
use tidewatch_node::archive::Archive;
use tidewatch_node::{LeftOut, Node};
use tidewatch_server::run::rotation;
use tidewatch_server::runtime;
use tidewatch_storage::disk::{self, Databases, Log};
use tidewatch_storage::folder::{self, Folder, Lock};

use super::motion::Steward;
use crate::print;

const ASIDE: &str = "fleet-";
const DRAFT: &str = "data.draft";

const RISK: &str = "\
THE RISK
 1. Lost members can't be told from cut-off ones. If they still run, and reach enough members that
    stay behind, the old fleet goes on deciding. TWO FLEETS MAY THEN GRANT ONE TURBINE TWICE.
    Make sure, by other means, that the lost members are destroyed or switched off for good.
 2. Decisions that became final after that position are not in the new order, and only the lost
    members may know of some. A CREW MAY BE ABOARD A TURBINE THAT THE NEW FLEET SHOWS AS FREE.
    Account for every crew, by other means, before any turbine is restarted.
 3. Each platform must say again that its turbines are isolated. Whoever holds the lost members'
    keys can FORGE a draft. Approve only one that was made at a survivor before they could reach it.
 4. Observed state is kept. What was signed with a key that the new fleet lacks comes back only
    with its own node's disk. Proofs are checked with the genesis of the fleet that gave them.";

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Write a refounding from all that is final at a node. It changes nothing.
    Draft {
        /// The file to write.
        file: PathBuf,
        /// The members that are lost for good.
        #[arg(long, value_name = "NAME", num_args = 1.., required = true)]
        lost: Vec<String>,
        /// Keep this member, although it is proven to have equivocated. Any other member that has
        /// equivocated is left out.
        #[arg(long, value_name = "NAME", num_args = 1..)]
        keep: Vec<String>,
        /// The present fleet's genesis file.
        #[arg(long, value_name = "FILE")]
        genesis: PathBuf,
        #[command(flatten)]
        connection: Connection,
    },
    /// Add to a refounding all that is final at a stopped node. Do so at each survivor that can be
    /// reached, before the stewards approve.
    Extend {
        /// The refounding's file.
        file: PathBuf,
        /// The node's folder.
        #[arg(long, value_name = "NODE_DIR")]
        dir: PathBuf,
    },
    /// Add a steward's approval to a refounding. It needs no network.
    Approve {
        /// The refounding's file, to which the approval is added.
        file: PathBuf,
        #[command(flatten)]
        steward: Steward,
        /// Sign the approval. Without this option, the command only shows what would be signed, and the
        /// risk.
        // Off, since lost members that still run could make a second order. It lets a fleet that
        // has lost a third of its weight decide again, so give it once they are known to be gone
        // for good. The gain was not measured. See
        // journal/bugs/rosters-10-a-forged-refounding-and-an-uncertified-roster.md.
        #[arg(long)]
        accept_risk: bool,
    },
    /// Move a stopped node into the refounded fleet.
    Adopt {
        /// The refounding's file, with the stewards' approvals.
        file: PathBuf,
        /// The node's folder.
        #[arg(long, value_name = "NODE_DIR")]
        dir: PathBuf,
        /// Go ahead although this node holds final decisions that the new order leaves out.
        // Off, since `extend` keeps those decisions in their order, and this keeps only what they
        // protect. It lets a node that was dark join a fleet that has been refounded without it, so
        // give it only once another survivor has adopted. The gain was not measured. See
        // journal/bugs/refounding-1-the-order-is-kept.md.
        #[arg(long)]
        abandon_later_decisions: bool,
    },
}

pub fn command(command: &Command) -> Result<ExitCode> {
    match command {
        Command::Draft { file, lost, keep, genesis, connection } => {
            let (client, old) = (connection.client()?, folder::read_genesis(genesis)?);
            let draft: Refounding = client.get("/v1/checkpoint?stale=true")?;
            let draft = Refounding { lost: lost.clone(), ..draft }.trimmed();
            let forkers = forkers(&client, &old, draft.base()?.roster());
            let unwanted: Vec<_> =
                forkers.iter().filter(|it| !keep.contains(it)).cloned().collect();
            let refounding = draft.without(&unwanted, &old)?;
            show(&refounding, &refounding.draft(&old)?)?;
            for name in forkers {
                print::line(match refounding.lost.contains(&name) {
                    true => format!(
                        "{name} HAS EQUIVOCATED, and is left out. To keep it, draft again with --keep {name}."
                    ),
                    false => {
                        format!("{name} HAS EQUIVOCATED, and KEEPS its vote in the new fleet.")
                    }
                });
            }
            files::create_json(file, &refounding)?;
        }
        Command::Extend { file, dir } => extend(file, &Folder::new(dir))?,
        Command::Approve { file, steward, accept_risk } => {
            let mut refounding: Refounding = files::read_json(file, "a refounding")?;
            let new = refounding.draft(&steward.genesis()?)?;
            show(&refounding, &new)?;
            // Agreed time never falls by itself, and nothing but the drafter vouches for the tail's.
            ensure!(
                refounding.tail.is_empty() || new.founded <= clock::wall().after(CLOCK_ERROR_MAX),
                "nothing was signed. Its last decision is dated ahead of this machine's clock"
            );
            ensure!(accept_risk, "nothing was signed. To approve, add --accept-risk");
            steward.check(Refounding::digest(&new), &mut refounding.approvals)?;
            steward.approve(Refounding::digest(&new), &mut refounding.approvals)?;
            files::write_json(file, &refounding)?;
            let (signed, needed) = (refounding.approvals.len(), new.stewards.needed);
            print::line(format!("Signed. It has {signed} approvals, and needs {needed}."));
        }
        Command::Adopt { file, dir, abandon_later_decisions } => {
            adopt(
                &files::read_json(file, "a refounding")?,
                &Folder::new(dir),
                *abandon_later_decisions,
            )?;
        }
    }
    Ok(ExitCode::SUCCESS)
}

/// Those who are still members, under a key that the node proves to have forked.
fn forkers(client: &Client, genesis: &Genesis, roster: &Roster) -> Vec<String> {
    let known = client.get("/v1/equivocations?stale=true").inspect_err(|trouble| {
        print::line(print::plain(&format!("This node can't say who has equivocated: {trouble}")))
    });
    let proven = |Conviction { proof, .. }| {
        let (theirs, Proof::Equivocation(proof)) = (proof.verify(genesis).ok()?, proof) else {
            return None;
        };
        let id = roster.by_name(&proof.member)?;
        (proof.evidence.key_of(id, &theirs) == Some(roster.active(id)?.key)).then_some(proof.member)
    };
    let all = known.into_iter().flat_map(|it: Equivocations| it.equivocations);
    Vec::from_iter(all.filter_map(proven).collect::<BTreeSet<_>>())
}

fn extend(file: &Path, folder: &Folder) -> Result<()> {
    let draft: Refounding = files::read_json(file, "a refounding")?;
    let (_lock, old) = (Lock::take(folder)?, folder.genesis()?);
    draft.draft(&old).context("nothing was changed")?;
    leave_old_rules(&draft, folder)?;
    rotation::resume(folder)?;
    let (node, archive) = survivor(folder)?;
    let longer = node.extend_refounding(&archive, &draft).context("nothing was changed")?;
    let base = match longer {
        Some(longer) => {
            let base = show(&longer, &longer.draft(&old).context("nothing was changed")?)?;
            files::write_json(file, &longer)?;
            let (from, to) = (draft.position(), longer.position());
            print::line(format!("Extended from position {from} to {to}. It has no approvals now."));
            base
        }
        None => {
            print::line("This node has nothing that it can add. Nothing was changed.");
            draft.base()?
        }
    };
    name_accused(&node, &draft.draft(&old)?.roster(), "Draft again, and name it with --lost");
    if let later @ 1.. = node.left_out(&archive, &base).decisions() {
        print::line(format!(
            "It has {later} later decisions that can't be checked. Unless another survivor adds them, \
             it must adopt with --abandon-later-decisions."
        ));
    }
    Ok(())
}

/// With all that its next start would have had, the retractions that its log could not take included.
fn survivor(folder: &Folder) -> Result<(Node, Archive)> {
    let now = clock::Clock::start().now();
    let (mut node, archive, ..) = runtime::recover(folder, now)?;
    if runtime::has_unsaved_doubts(folder) {
        node.doubt_own_reports(&mut Vec::new());
    }
    match disk::Owed::at(&folder.data()).read() {
        Ok(owed) => node.owe_the_next_fleet(now, owed),
        Err(trouble) => print::line(print::plain(&format!(
            "{trouble:#}. SAY AGAIN each NOT isolated that was answered `disk_failed`."
        ))),
    }
    Ok((node, archive))
}

/// A survivor that was dark while its fleet left rules 5 has nobody left to learn that from. It takes the
/// certified successions from the file, as it would have from a member: each is checked from its own newest roster.
fn leave_old_rules(refounding: &Refounding, folder: &Folder) -> Result<()> {
    if !runtime::awaits_new_rules(folder)? {
        return Ok(());
    }
    let genesis = folder.genesis()?;
    let (mut chain, crypto) = (folder.chain(&genesis)?, Crypto::new(genesis.fleet()));
    let unfit = "its rosters do not follow from this node's. Nothing was changed";
    for next in &refounding.successions {
        if chain.roster().rules < RULES {
            chain.extend(&crypto, [next.clone()]).context(unfit)?;
        }
    }
    // Its own ledger may be the last of those rules.
    let (last, certificate) = (refounding.ledger.roster(), refounding.certificate.clone());
    if chain.roster().rules < RULES && last.epoch == chain.roster().epoch + 1 {
        chain
            .extend(&crypto, [Succession::new(certificate, chain.roster(), last)])
            .context(unfit)?;
    }
    if chain.roster().rules < RULES { Ok(()) } else { folder.save_chain(&chain) }
}

/// Gives the ledger that the new fleet inherits.
fn show(refounding @ Refounding { lost, tail, .. }: &Refounding, new: &Genesis) -> Result<Ledger> {
    let ledger = refounding.base()?;
    let (position, time) = (ledger.position(), print::time(ledger.agreed_time().into()));
    let crews = ledger.lockouts().filter(|lockout| lockout.dispatch.is_some()).count();
    print::line(format!("A new fleet, {}, without {}.", new.fleet(), lost.join(", ")));
    print::line(format!(
        "It keeps the order to position {position} ({time}), with {} live lockouts and {crews} crews.",
        ledger.lockouts().count()
    ));
    print::line(format!(
        "Its roster and stewards are those of epoch {}. Survivors that know a later one refuse it.",
        ledger.roster().epoch
    ));
    if !tail.is_empty() {
        print::line(
            "No certificate covers these, which it keeps too. Make sure of each that frees a turbine:",
        );
        print::log_header();
        tail.iter().for_each(|entry| print::log_entry(&Record::ordered(entry, ledger.roster())));
    }
    print::line(RISK);
    Ok(ledger)
}

fn adopt(refounding: &Refounding, folder: &Folder, abandon: bool) -> Result<()> {
    let (_lock, swap) = (Lock::take(folder)?, Swap::of(refounding, folder));
    if swap.has_begun()? {
        let new = refounding.approved(&swap.aside.genesis()?).context("nothing was changed")?;
        return swap.finish(&new);
    }
    let new = refounding.approved(&folder.genesis()?).context("nothing was changed")?;
    let roster = new.roster();
    leave_old_rules(refounding, folder)?;
    rotation::resume(folder)?;
    // A node whose key was replaced while it was away takes up the next as it starts.
    let (key, next) = (folder.key()?.public(), folder::read_key(&folder.next_key_path()).ok());
    let is_next = |it: &Member| {
        it.former_keys.contains(&key) && next.as_ref().is_some_and(|next| next.public() == it.key)
    };
    let (node, mut archive) = survivor(folder)?;
    let left_out = node.left_out(&archive, &refounding.base()?);
    let is_in = roster.all_active().any(|(_, it)| it.key == key || is_next(it));
    // It was named as lost, or its new key is left out. What it has can wait for the stewards.
    let name = &node.latest_roster().members[node.me().index()].name;
    let may_return = roster.by_name(name) == Some(node.me());
    let verdict = match (is_in, may_return) {
        (false, false) => Err(anyhow!(
            "this node is not in the new fleet. Its stewards can readmit it under a new key"
        )),
        (false, true) if !abandon => Err(anyhow!(
            "this node is not in the new fleet. If no survivor has adopted yet, run `tidewatch refound \
             extend` here. Otherwise add --abandon-later-decisions, and it brings what it has once the \
             stewards have given it a new key"
        )),
        _ => node.check_refounding(&archive, refounding, &new).context("nothing was changed"),
    };
    // It can bring nothing, and may be the only one that knows of a crew.
    if verdict.is_err() && left_out.decisions() > 0 {
        list(&left_out, node.latest_roster());
    }
    if verdict.is_err() || !is_in || left_out.decisions() > 0 {
        let heading = "These protect people and are pending here. The new fleet may lack them:";
        list_pending(heading, &left_out.guards, &node);
    }
    verdict?;
    let base = &show(refounding, &new)?;
    name_accused(&node, &roster, "Have the stewards remove it");

    if let later @ 1.. = left_out.decisions() {
        list(&left_out, node.latest_roster());
        ensure!(
            abandon,
            "nothing was changed. If no survivor has adopted yet, run `tidewatch refound extend` here, \
             and have the stewards approve again. Otherwise add --abandon-later-decisions. The lockouts, \
             crews and locks then hold their turbines. See that the rest of these {later} are made good by hand"
        );
    }
    let heading = "These are pending here, and will not be proposed again. Ask anew if need be:";
    list_pending(heading, &left_out.pending, &node);
    if let lacking @ 1.. = archive.missing_of(base.position()) {
        print::line(format!(
            "This node lacks {lacking} of the {} entries that are kept, and will ask the others.",
            base.position()
        ));
    }

    let data = swap.create_data()?;
    let databases = Databases::open(data, false)?;
    let records = node.migrate(&mut archive, refounding, &new, Box::new(databases.clone()));
    databases.flush()?;
    drop((databases, archive));
    Log::claim(&data.join(disk::DECISION_LOG), &records)?;
    disk::Segments::at(&folder.data()).link_into(&disk::Segments::at(data))?;
    // The new ledger lacks the incidents of rules 8, and those of any decisions that are left out.
    for list in disk::ALARM_LISTS {
        if let Ok(alarms) = std::fs::read(folder.data().join(list)) {
            files::write(&data.join(list), alarms)?;
        }
    }
    files::write_json(&swap.genesis, &new)?;
    if !is_in {
        let act = if roster.active(node.me()).is_some() { "rotate" } else { "readmit" };
        print::line(format!(
            "THE NEW FLEET WILL NOT HEAR THIS NODE YET, nor learn what is listed. Before you start it, run \
             `tidewatch new key`, have the stewards {act} {name} with that, and run `tidewatch join --via IP:PORT`."
        ));
    }
    swap.finish(&new)
}

fn name_accused(node: &Node, new: &Roster, advice: &str) {
    for member in node.accused().iter().filter_map(|id| new.active(id)) {
        print::line(format!(
            "{} HAS EQUIVOCATED, and the evidence does not hold in the new fleet. {advice}.",
            member.name
        ));
    }
}

fn list(
    LeftOut { entries, gaps, lockouts, stops, unkeyed, doubts, .. }: &LeftOut,
    roster: &Roster,
) {
    print::line("These are final here, and are not in the new order:");
    print::log_header();
    entries.iter().for_each(|entry| print::log_entry(&Record::ordered(entry, roster)));
    for gap in gaps {
        let (first, last) = (gap.start(), gap.end());
        print::line(format!("So are positions {first} to {last}, which this node does not hold."));
    }
    if !lockouts.is_empty() {
        print::line(
            "These are in force here, and not so in the new fleet. Check each, once it runs:",
        );
    }
    for lockout @ Lockout { turbine, .. } in lockouts {
        let aboard = lockout.aboard();
        let crew = aboard.crew.iter().map(|crew| format!(", crew {crew}"));
        let word =
            lockout.isolation.as_ref().filter(|it| !it.isolated).map(|_| ", NOT isolated".into());
        let locks = aboard.people.iter().map(|person| format!(", the lock of {person}"));
        let holds = lockout.holds.iter().map(|it| format!(", held for {}", held_for(it)));
        print::line(format!(
            "  lockout {turbine}{}",
            crew.chain(locks).chain(holds).chain(word).collect::<String>()
        ));
    }
    for stop in stops {
        let area = stop.group.as_ref().map_or("the fleet".into(), |name| format!("group {name}"));
        print::line(format!(
            "{} has STOPPED work on {area}. If the new fleet shows no such stop once this node is live, stop work again.",
            stop.by
        ));
    }
    if !unkeyed.is_empty() {
        print::line(format!(
            "The new fleet has keys that are VOID here. Once this node is live, see that those of {} are gone.",
            unkeyed.join(", ")
        ));
    }
    if !doubts.is_empty() {
        print::line(
            "These have been changed here. The new fleet is to doubt each until it is put right:",
        );
    }
    doubts.iter().for_each(|it| print::line(format!("  {}", it.in_words())));
}

fn list_pending(heading: &str, proposals: &[Proposal], node: &Node) {
    if !proposals.is_empty() {
        print::line(heading);
        print::log_header();
        proposals.iter().for_each(|it| print::log_entry(&Record::pending(it, node.ledger())));
    }
}

fn held_for(hold: &Hold) -> String {
    let owner = hold.owner.person().map_or("a token", String::as_str);
    match &hold.of {
        Held::Lockout => format!("a lockout of {owner}"),
        Held::Crew(crew) => format!("crew {crew}"),
        Held::Lock => format!("the lock of {owner}"),
    }
}

/// Puts the new fleet's files in the place of the old. Genesis leaves first and returns last, so a
/// node can't start from a swap that is half done. It may be stopped anywhere, and run again.
struct Swap<'a> {
    folder: &'a Folder,
    /// Where the old fleet's files go.
    aside: Folder,
    /// The new fleet's, both whole before anything is moved.
    data: PathBuf,
    genesis: PathBuf,
    /// Nothing can be moved into or out of a `data/` that is a volume of its own. So there the new
    /// data waits, and the old stays, in folders within it.
    data_within: PathBuf,
    aside_within: PathBuf,
}

impl<'a> Swap<'a> {
    fn of(refounding: &Refounding, folder: &'a Folder) -> Swap<'a> {
        let old = format!("{ASIDE}{}", print::short(refounding.ledger.fleet()));
        Swap {
            folder,
            aside: Folder::new(folder.path().join(&old)),
            data: folder.path().join(DRAFT),
            genesis: folder.path().join("genesis.next.json"),
            data_within: folder.data().join(DRAFT),
            aside_within: folder.data().join(old),
        }
    }

    /// Gives an empty folder for the new fleet's data.
    fn create_data(&self) -> Result<&Path> {
        let (outside, within) = (&self.data, &self.data_within);
        let _ = [outside, within].map(fs::remove_dir_all);
        fs::create_dir(within).with_context(|| format!("can't create {}", within.display()))?;
        let data = match fs::rename(within, outside) {
            Err(error) if error.kind() == ErrorKind::CrossesDevices => within,
            moved => moved.map(|()| outside).context("nothing was changed")?,
        };
        files::flush_folder_of(within)?;
        Ok(data)
    }

    fn is_within(&self) -> Result<bool> {
        Ok(self.data_within.try_exists()? || self.aside_within.try_exists()?)
    }

    fn has_begun(&self) -> Result<bool> {
        Ok(self.aside.genesis_path().try_exists()?)
    }

    fn finish(&self, new: &Genesis) -> Result<()> {
        let is_done = self.has_begun()? && self.folder.genesis_path().try_exists()?;
        let chosen = if is_done { self.folder.genesis_path() } else { self.genesis.clone() };
        ensure!(
            folder::read_genesis(&chosen)? == *new,
            "nothing was changed. {} shows that this node has left the old fleet already, and {} \
             that it was not by this refounding",
            self.aside.path().display(),
            chosen.display()
        );
        if !is_done {
            self.move_files().context("the node can't start yet. Mend that, and run this again")?;
        }
        let aside =
            if self.is_within()? { &self.aside_within } else { self.aside.path() }.display();
        print::line(format!("Adopted. The old fleet's data is in {aside}. Start the node."));
        Ok(())
    }

    fn move_files(&self) -> Result<()> {
        let (folder, aside) = (self.folder, &self.aside);
        fs::create_dir_all(aside.path())?;
        files::flush_folder_of(aside.path())?;
        let data = (!self.is_within()?).then_some(Folder::data as _);
        for path in [Folder::genesis_path, Folder::successions_path].into_iter().chain(data) {
            // Once the old `data/` has gone, the one here is the new, or an empty one of the lock's.
            if path(folder).try_exists()? && !path(aside).try_exists()? {
                rename(&path(folder), &path(aside))?;
            }
        }
        if self.data.try_exists()? {
            rename(&self.data, &folder.data())?;
        }
        if self.data_within.try_exists()? {
            self.move_files_within()?;
        }
        rename(&self.genesis, &folder.genesis_path())
    }

    fn move_files_within(&self) -> Result<()> {
        let (data, part) = (self.folder.data(), self.aside_within.with_extension("part"));
        if !self.aside_within.try_exists()? {
            fs::create_dir_all(&part)?;
            move_contents(&data, &part)?;
            rename(&part, &self.aside_within)?;
        }
        move_contents(&self.data_within, &data)?;
        fs::remove_dir(&self.data_within)?;
        Ok(files::flush_folder_of(&self.data_within)?)
    }
}

/// Leaves the folders of this and earlier swaps, and the file system's own.
fn move_contents(from: &Path, to: &Path) -> Result<()> {
    for entry in Vec::from_iter(fs::read_dir(from)?) {
        let name = entry?.file_name();
        if ![ASIDE, DRAFT, "lost+found"].iter().any(|it| name.to_string_lossy().starts_with(it)) {
            rename(&from.join(&name), &to.join(&name))?;
        }
    }
    Ok(())
}

fn rename(from: &Path, to: &Path) -> Result<()> {
    fs::rename(from, to)
        .and_then(|()| files::flush_folder_of(to))
        .and_then(|()| files::flush_folder_of(from))
        .with_context(|| format!("can't move {} to {}", from.display(), to.display()))
}
