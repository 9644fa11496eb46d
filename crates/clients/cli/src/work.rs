//! A day's work on a turbine, as commands. Each finds the id that its decision must cite from what
//! a person has to hand.

use std::collections::BTreeSet;
use std::process::ExitCode;

use anyhow::{Context, Result, anyhow, ensure};
use serde_json::{Value, json};
use tidewatch_api_types::{Group, Lockout, Lockouts, PendingPage, Record, Register};
use tidewatch_client::{Client, ClientError};
use tidewatch_fleet::Hash;
use tidewatch_ledger::{is_same_name, part_id};

use super::board::{self, Board};
use super::decide::{Ask, EXIT_CODES, Lookup, Terms};
use super::print;
use super::signing::Named;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Lock out turbines and, with --crew, send a crew to each.
    #[command(after_help = EXIT_CODES)]
    Lockout {
        /// The turbines' names, such as T042. The fleet grants or refuses each lockout separately.
        #[arg(required_unless_present = "group")]
        turbines: Vec<String>,
        /// Lock out every turbine of this group of the register, or none. No turbine of the group is
        /// then safe unless all are isolated, and none is released while anyone is on another.
        #[arg(long, value_name = "NAME", conflicts_with_all = ["turbines", "crew"])]
        group: Option<String>,
        /// One crew for each turbine, in the same order. The fleet locks the turbine out and sends its
        /// crew, or does neither. The request expires as a dispatch does, and --due-in then applies to
        /// the crew.
        #[arg(long, value_delimiter = ',')]
        crew: Vec<String>,
        #[command(flatten)]
        work: Work,
    },
    /// Send crews to turbines that are locked out.
    #[command(after_help = EXIT_CODES)]
    Dispatch {
        /// A turbine, or its lockout's id, and then the crew, such as T042 C3. More pairs may follow.
        #[arg(required = true, num_args = 2.., value_names = ["LOCKOUT", "CREW"])]
        pairs: Vec<String>,
        #[command(flatten)]
        work: Work,
    },
    /// Hang your own lock on a turbine's lockout, before you board.
    #[command(after_help = EXIT_CODES)]
    LockOn {
        /// The turbine, or its lockout's id.
        lockout: String,
        #[command(flatten)]
        terms: Terms,
    },
    /// Wait until a turbine is reported isolated, hang the lock of each key's owner, and print their
    /// permit.
    #[command(after_help = board::EXIT_CODES)]
    Board(Board),
    /// Take your own lock off, once you have left.
    #[command(after_help = EXIT_CODES)]
    LockOff {
        /// The turbine, or the lock's id.
        lock: String,
        #[command(flatten)]
        terms: Terms,
    },
    /// Replace the crew on a turbine with another crew, in one decision.
    #[command(after_help = EXIT_CODES)]
    Relieve {
        /// The crew that is there, or its dispatch's id, and then the crew that takes its place. More pairs may follow.
        #[arg(required = true, num_args = 2.., value_names = ["DISPATCH", "CREW"])]
        pairs: Vec<String>,
        #[command(flatten)]
        work: Work,
    },
    /// Give crews that run late more time. Their dispatcher or a controller signs.
    #[command(after_help = EXIT_CODES, mut_arg("due_in", |it| it.required(true).help("The new due time, in minutes from now")))]
    Extend {
        /// The crews' names or, with --lockout, the turbines' names. Ids will also do.
        #[arg(required = true)]
        grants: Vec<String>,
        // Off, since a name is taken for a crew's. Give it to extend a lockout that has a time of its own. It picks
        // what is meant, and has no gain to measure. See journal/design/stops-and-groups-for-users.md.
        #[arg(long, help = "Extend the turbines' lockouts, and not crews' dispatches")]
        lockout: bool,
        #[command(flatten)]
        work: Work,
    },
    /// Record that crews have left their turbines.
    #[command(after_help = EXIT_CODES)]
    Clear {
        /// The crews, or their dispatches' ids.
        #[arg(required = true)]
        dispatches: Vec<String>,
        #[command(flatten)]
        terms: Terms,
    },
    /// End lockouts that have no crew aboard and no lock on.
    #[command(after_help = EXIT_CODES)]
    Release(OnLockouts),
    /// Hand your lockout, or your dispatch, to someone who signs for it.
    #[command(after_help = EXIT_CODES)]
    Handover {
        /// The turbines' names or, with --dispatch, the crews' names. Ids will also do.
        #[arg(required = true)]
        grants: Vec<String>,
        /// The name of the person who takes over.
        to: String,
        /// Hand over crews' dispatches, and not turbines' lockouts.
        // Off, since a name is taken for a turbine's. Give it to hand over a crew's dispatch
        // instead. It picks what is meant, and has no gain to measure. See
        // journal/design/locks-that-belong-to-people.md.
        #[arg(long)]
        dispatch: bool,
        #[command(flatten)]
        terms: Terms,
    },
    /// Act for people who can't be reached. It takes two controllers and a reason.
    #[command(after_help = EXIT_CODES, mut_arg("group", |it| it.hide(true)))]
    Override {
        #[command(flatten)]
        on: OnLockouts,
        /// Take off these people's locks.
        #[arg(long, value_name = "PERSON", value_delimiter = ',')]
        remove: Vec<String>,
        /// Give this person the lockout and its dispatch.
        #[arg(long, value_name = "PERSON")]
        to: Option<String>,
        /// End the lockout and its dispatch. --remove must name everyone who has a lock on.
        // Off, since it frees the turbine. It spares a release of its own, so give it when nobody
        // is left at work there. The gain was not measured. See
        // journal/design/locks-that-belong-to-people.md.
        #[arg(long, conflicts_with = "to")]
        release: bool,
    },
    /// End a hold that a refounding left on a turbine, once you know who is there.
    #[command(after_help = EXIT_CODES)]
    EndHold {
        /// Their ids, as `tidewatch lockouts` shows them.
        #[arg(required = true)]
        holds: Vec<String>,
        /// Act for an owner who can't be reached. It takes two controllers and a reason.
        // Off, since a hold is its owner's to end. It picks who signs, and has no gain to measure.
        // See journal/bugs/refounding-1-the-order-is-kept.md.
        #[arg(long = "override")]
        overrides: bool,
        #[command(flatten)]
        terms: Terms,
    },
    /// Cancel a pending decision of yours. If the fleet has ordered the decision first, the decision
    /// stands.
    #[command(after_help = EXIT_CODES)]
    Withdraw {
        #[command(flatten)]
        what: Withdrawn,
        #[command(flatten)]
        terms: Terms,
    },
    /// Sign that you have isolated a turbine and proved it dead. A controller countersigns.
    #[command(after_help = EXIT_CODES)]
    ProveDead {
        #[command(flatten)]
        on: OnLockouts,
        /// For how many minutes the turbine counts as proved dead: 720 at most.
        #[arg(long = "for", value_name = "MINUTES")]
        minutes: u32,
        /// If the turbine has been reported NOT isolated: that report's position. Read the position
        /// with `tidewatch lockouts TURBINE` first, and then make sure of the turbine.
        #[arg(long, value_name = "POSITION")]
        after: Option<u64>,
    },
    /// Report that a locked-out turbine of this platform is isolated or, with --no-longer, that any
    /// turbine is NOT isolated. If you sign "isolated" with a key, it must be a supervisor's.
    #[command(after_help = EXIT_CODES)]
    Isolated {
        #[command(flatten)]
        on: OnLockouts,
        /// Report that the turbine is NOT isolated. Any node takes this, with a key or without, even if
        /// the node is not live or the turbine is not locked out.
        // Off, since the command's own report is "isolated". Give it the moment that this is in
        // doubt. It picks what is meant, and has no gain to measure. See
        // journal/bugs/locks-1-a-retraction-lost-to-a-clock.md.
        #[arg(long)]
        no_longer: bool,
        /// Your name in the register, for a node that is too far behind to know your key. Only a fleet
        /// on rules 6 needs this.
        #[arg(long, requires = "no_longer")]
        person: Option<String>,
        /// If the turbine has been reported NOT isolated: that report's position. Read the position
        /// with `tidewatch lockouts TURBINE` first, and then make sure of the turbine.
        #[arg(long, value_name = "POSITION", conflicts_with = "no_longer")]
        after: Option<u64>,
    },
}

#[derive(Debug, clap::Args)]
pub struct OnLockouts {
    /// The turbines, or their lockouts' ids. The fleet grants or refuses each separately.
    #[arg(required_unless_present = "group", value_name = "TURBINES")]
    lockouts: Vec<String>,
    /// Every turbine of this group's lockout, in place of TURBINES.
    #[arg(long, value_name = "NAME", conflicts_with = "lockouts")]
    group: Option<String>,
    #[command(flatten)]
    terms: Terms,
}

#[derive(Debug, clap::Args)]
#[group(required = true, multiple = false)]
pub struct Withdrawn {
    /// The ids of decisions that this node shows as pending, or of drafts.
    ids: Vec<String>,
    /// Cancel every try at taking your lock off this turbine, at whichever node it waits. Each key gets a
    /// withdrawal of its own.
    #[arg(long, value_name = "TURBINE")]
    lock_off: Option<String>,
    /// Cancel every try of yours at clearing this crew.
    #[arg(long, value_name = "CREW")]
    clear: Option<String>,
    /// Cancel every try of yours at releasing this turbine.
    #[arg(long, value_name = "TURBINE")]
    release: Option<String>,
}

#[derive(Debug, clap::Args)]
pub struct Work {
    /// Raise an alarm if the lockout or the dispatch still stands after this many minutes. For a crew,
    /// the default is 720.
    #[arg(long, value_name = "MINUTES")]
    due_in: Option<u32>,
    /// The work order, such as WO-17. `tidewatch log --reference` finds it.
    #[arg(long, value_name = "TEXT")]
    reference: Option<String>,
    #[command(flatten)]
    terms: Terms,
}

impl Work {
    fn due(&self, mut body: Value) -> Value {
        body["due_in_s"] = json!(self.due_in.map(|minutes| u64::from(minutes) * 60));
        // A node of 0.3.0 refuses the field, even if it is null.
        if let Some(reference) = &self.reference {
            body["reference"] = json!(reference);
        }
        body
    }

    /// For names that come in pairs: a grant, and the crew that is sent to it.
    fn send_crews(&self, cited: Cited, kind: &str, pairs: &[String]) -> Result<ExitCode> {
        let (pairs, rest) = pairs.as_chunks();
        ensure!(
            rest.is_empty(),
            "nothing was proposed: give the crew that is to go, after {}",
            rest.concat()
        );
        let grants = Vec::from_iter(pairs.iter().map(|[grant, _]| grant.clone()));
        cited.propose(&self.terms, &grants, |id, index, _| {
            Ok(self.due(json!({"kind": kind, cited.noun(): id, "crew": pairs[index][1]})))
        })
    }
}

pub fn command(command: &Command) -> Result<ExitCode> {
    match command {
        Command::Lockout { group: Some(group), work, .. } => {
            work.terms.propose(|_, _| Ok(work.due(json!({"kind": "lockout_group", "group": group})).into()))
        }
        Command::Lockout { turbines, crew, work, .. } => {
            ensure!(
                crew.is_empty() || crew.len() == turbines.len(),
                "nothing was proposed: --crew needs one crew for each turbine, in the same order"
            );
            work.terms.for_each(turbines, |terms, index| {
                let body = match crew.get(index) {
                    Some(crew) => json!({"kind": "lockout_and_dispatch", "turbine": turbines[index], "crew": crew}),
                    None => json!({"kind": "lockout", "turbine": turbines[index]}),
                };
                terms.propose(|_, _| Ok(work.due(body).into()))
            })
        }
        Command::Dispatch { pairs, work } => work.send_crews(Cited::Lockout, "dispatch", pairs),
        Command::Relieve { pairs, work } => work.send_crews(Cited::Dispatch, "relieve", pairs),
        Command::Extend { grants, lockout, work } => {
            let cited = if *lockout { Cited::Lockout } else { Cited::Dispatch };
            cited.propose(&work.terms, grants, |id, _, _| Ok(work.due(json!({"kind": "extend", "grant": id}))))
        }
        Command::LockOn { lockout, terms } => terms.propose_for_each(|lookup, person| {
            Cited::Lockout.ask(lookup, lockout, |id| json!({"kind": "lock_on", "lockout": id, "person": person}))
        }),
        Command::Board(board) => board.run(),
        Command::LockOff { lock, terms } => terms.propose_for_each(|lookup, person| {
            Cited::LockOf(person).ask(lookup, lock, |id| json!({"kind": "lock_off", "lock": id}))
        }),
        Command::Clear { dispatches, terms } => {
            Cited::Dispatch.propose(terms, dispatches, |id, _, _| Ok(json!({"kind": "clear", "dispatch": id})))
        }
        Command::Release(on) => on.propose(|id, _| Ok(json!({"kind": "release", "lockout": id}))),
        Command::Handover { grants, to, dispatch, terms } => {
            let cited = if *dispatch { Cited::Dispatch } else { Cited::Lockout };
            cited.propose(terms, grants, |id, _, _| Ok(json!({"kind": "handover", "grant": id, "to": to})))
        }
        Command::Override { on: OnLockouts { group: Some(_), .. }, .. } => Err(anyhow!(
            "nothing was proposed: override one part by its turbine. With --release, --remove takes locks off every part"
        )),
        Command::Override { on, remove, to, release } => on.propose(|id, _| {
            Ok(json!({"kind": "override", "lockout": id, "remove": remove, "to": to, "release": release}))
        }),
        Command::EndHold { holds, overrides, terms } => terms.for_each(holds, |terms, index| {
            terms.propose(|_, _| Ok(json!({"kind": "end_hold", "hold": holds[index], "overrides": overrides}).into()))
        }),
        Command::Withdraw { what: Withdrawn { ids, .. }, terms } if !ids.is_empty() => {
            terms.for_each(ids, |terms, index| terms.withdraw(&ids[index]))
        }
        Command::Withdraw { what: Withdrawn { lock_off: Some(given), .. }, terms } => {
            terms.propose_for_each(|lookup, person| Cited::LockOf(person).withdraw_its_end(lookup, given))
        }
        Command::Withdraw { what, terms } => terms.propose(|lookup, person| {
            person.context("only its owner can withdraw it here: give --key")?;
            let all = [(Cited::Dispatch, &what.clear), (Cited::Lockout, &what.release)];
            let (cited, given) = all.into_iter().find_map(|(cited, it)| Some((cited, it.as_ref()?))).context("say what to withdraw")?;
            cited.withdraw_its_end(lookup, given)
        }),
        Command::ProveDead { on, minutes, after } => {
            ensure_of_one(*after, &on.lockouts)?;
            on.propose(|id, person| {
                let (person, lasts_s) = (person.context("it is a person's word: give --key")?, u64::from(*minutes) * 60);
                Ok(json!({"kind": "prove_dead", "lockout": id, "person": person, "lasts_s": lasts_s, "after": after}))
            })
        }
        Command::Isolated { on, no_longer: true, person, .. } => {
            let turbines = on.all_meant().context("it was NOT sent. Name a turbine: NOT isolated on one part bars all")?;
            on.terms.retract(&turbines, person.as_deref())
        }
        Command::Isolated { on, after, .. } => {
            ensure_of_one(*after, &on.lockouts)?;
            on.propose(|id, person| {
                Ok(json!({"kind": "isolation", "lockout": id, "isolated": true, "after": after, "signed": person.is_some()}))
            })
        }
    }
}

/// One that waits at the node, which then says why nothing can cite it yet.
fn pending_lockout(client: &Client, turbine: &str) -> Option<Hash> {
    let is_it = |name: &String| is_same_name(name, turbine);
    let id_in = |Record { id, kind, subject, .. }: &Record| match &**kind {
        "lockout" | "lockout_and_dispatch" => subject.turbine.iter().any(is_it).then_some(*id),
        _ => subject.turbines.iter().position(is_it).map(|index| part_id(*id, index)),
    };
    let mut query = String::new();
    loop {
        let page: PendingPage = client.get(&format!("/v1/pending?stale=true{query}")).ok()?;
        match page.pending.iter().find_map(id_in) {
            None => query = format!("&after={}", page.next?),
            found => return found,
        }
    }
}

fn ensure_of_one(after: Option<u64>, turbines: &[String]) -> Result<()> {
    ensure!(
        after.is_none() || turbines.len() <= 1,
        "nothing was proposed: --after answers the NOT isolated of one turbine, so name only that turbine"
    );
    Ok(())
}

impl OnLockouts {
    fn propose(
        &self,
        body: impl Fn(Hash, Option<&str>) -> Result<Value> + Sync,
    ) -> Result<ExitCode> {
        let turbines = self.turbines().context("nothing was proposed")?;
        Cited::Lockout.propose(&self.terms, &turbines, |id, _, person| body(id, person))
    }

    /// A group's parts are those of its live lockout, whatever the register says now.
    fn turbines(&self) -> Result<Vec<String>> {
        let Some(name) = &self.group else { return Ok(self.lockouts.clone()) };
        let client = self.terms.client()?;
        let quick: Lockouts = client.get("/v1/lockouts?stale=true")?;
        let (is_current, mut found) = (quick.current, live_groups(quick, name));
        if found.is_empty() && is_current {
            found = live_groups(client.get("/v1/lockouts")?, name);
        }
        ensure!(
            found.len() <= 1,
            "{name} could mean two groups that are locked out. Name the turbines"
        );
        found
            .pop()
            .with_context(|| format!("this node knows of no final, live lockout of a group {name}"))
    }

    /// For a NOT isolated: all that the name could mean, locked out or not.
    fn all_meant(&self) -> Result<Vec<String>> {
        let Some(name) = &self.group else { return Ok(self.lockouts.clone()) };
        let client = self.terms.client()?;
        let live = client.get("/v1/lockouts?stale=true").map(|it| live_groups(it, name));
        let rows = client.get("/v1/register?stale=true").map(|it: Register| it.turbines);
        let mut rows = rows.unwrap_or_default();
        rows.retain(|row| row.groups.iter().flatten().any(|it| is_same_name(it, name)));
        let all = live
            .unwrap_or_default()
            .into_iter()
            .flatten()
            .chain(rows.into_iter().map(|it| it.name));
        let all = Vec::from_iter(BTreeSet::from_iter(all));
        ensure!(!all.is_empty(), "this node gives no turbine of a group {name}");
        Ok(all)
    }
}

/// The parts that are still locked out, of each group that the name could mean.
fn live_groups(Lockouts { groups, .. }: Lockouts, name: &str) -> Vec<Vec<String>> {
    let live =
        |it: Group| it.parts.into_iter().filter(|it| !it.released).map(|it| it.turbine).collect();
    groups.into_iter().filter(|it| is_same_name(&it.name, name)).map(live).collect()
}

#[derive(Clone, Copy)]
pub(crate) enum Cited<'a> {
    Lockout,
    Dispatch,
    LockOf(&'a str),
}

impl Cited<'_> {
    /// One decision for each grant. `body` is given its id, its index and whose the first key is.
    fn propose(
        self,
        terms: &Terms,
        grants: &[String],
        body: impl Fn(Hash, usize, Option<&str>) -> Result<Value> + Sync,
    ) -> Result<ExitCode> {
        terms.for_each(grants, |terms, index| {
            terms.propose(|lookup, person| {
                let (id, named) = self.resolve(lookup, &grants[index])?;
                Ok(Ask { body: body(id, index, person)?, named })
            })
        })
    }

    pub(crate) fn ask(
        self,
        lookup: &Lookup,
        given: &str,
        body: impl FnOnce(Hash) -> Value,
    ) -> Result<Ask> {
        self.resolve(lookup, given).map(|(id, named)| Ask { body: body(id), named })
    }

    fn withdraw_its_end(self, lookup: &Lookup, given: &str) -> Result<Ask> {
        self.ensure_is_present(lookup, given)?;
        let ask = self.ask(
            lookup,
            given,
            |id| json!({"kind": "withdraw", "decision": id, "its_end": true}),
        )?;
        let Some(Named::Crew(crew)) = &ask.named else { return Ok(ask) };
        // A withdrawal is signed for a turbine, and for no crew. So the signer reads the crew's turbine.
        let Lockouts { lockouts, .. } = lookup.client.get("/v1/lockouts?stale=true")?;
        let is_there =
            |it: &Lockout| it.dispatch.as_ref().is_some_and(|it| is_same_name(&it.crew, crew));
        let turbine = lockouts.into_iter().find(is_there).map(|it| it.turbine);
        let turbine = turbine.with_context(|| format!("crew {crew} is on no turbine"))?;
        Ok(Ask { named: Some(Named::Turbine(turbine)), ..ask })
    }

    fn resolve(self, lookup: &Lookup, given: &str) -> Result<(Hash, Option<Named>)> {
        let id = self.find(lookup, given)?;
        let named = match self {
            _ if print::is_start_of(given, id) => None,
            Cited::Dispatch => Some(Named::Crew(given.into())),
            Cited::Lockout | Cited::LockOf(_) => Some(Named::Turbine(given.into())),
        };
        if named.is_some() {
            self.ensure_one_row(lookup, given)?;
        }
        Ok((id, named))
    }

    /// To withdraw the end of a grant that is long over would leave the present grant's end standing.
    fn ensure_is_present(self, lookup: &Lookup, given: &str) -> Result<()> {
        let Lockouts { current, .. } = lookup.client.get("/v1/lockouts?stale=true")?;
        ensure!(
            current || print::is_start_of(given, self.find(lookup, given)?),
            "this node is not current, so it can't be sure what {given} means now. Give an id"
        );
        Ok(())
    }

    /// That only one of two rows has a live grant does not show that it was the one meant.
    fn ensure_one_row(self, lookup: &Lookup, given: &str) -> Result<()> {
        let Register { turbines, crews, .. } = match lookup.client.get("/v1/register?stale=true") {
            Err(ClientError::Problem(it)) if it.code == "no_register" => return Ok(()),
            register => register?,
        };
        let mut rows: Vec<_> = match self {
            Cited::Dispatch => crews.into_iter().map(|it| it.name).collect(),
            Cited::Lockout | Cited::LockOf(_) => turbines.into_iter().map(|it| it.name).collect(),
        };
        rows.retain(|it| is_same_name(it, given));
        let is_one = rows.len() < 2 || rows.iter().any(|it| it == given);
        ensure!(is_one, "{given} could mean {}. Give the register's name", rows.join(" or "));
        Ok(())
    }

    fn find(self, lookup: &Lookup, given: &str) -> Result<Hash> {
        if let Ok(id) = given.parse() {
            return Ok(id);
        }
        let quick: Lockouts = lookup.client.get("/v1/lockouts?stale=true")?;
        let is_current = quick.current;
        self.among(quick, given).or_else(|absent| {
            // An earlier run may have ended the very grant that it named.
            match lookup.earlier.and_then(|earlier| self.cited_by(earlier, given)) {
                Some(id) => Ok(id),
                // Even a current view may be too old to say that there is none.
                None if is_current => self.among(lookup.client.get("/v1/lockouts")?, given),
                None if matches!(self, Cited::Lockout) => {
                    pending_lockout(lookup.client, given).ok_or(absent)
                }
                None => Err(absent),
            }
        })
    }

    fn cited_by(self, Record { subject, signed_by, .. }: &Record, given: &str) -> Option<Hash> {
        let (id, name) = match self {
            Cited::Lockout => (subject.lockout.or(subject.grant)?, subject.turbine.as_ref()),
            Cited::Dispatch => (
                subject.dispatch.or(subject.grant)?,
                subject.relieved.as_ref().or(subject.crew.as_ref()),
            ),
            Cited::LockOf(person) => {
                let lock = subject.lock.filter(|_| signed_by.iter().any(|it| it == person));
                (lock?, subject.turbine.as_ref())
            }
        };
        (print::is_start_of(given, id) || is_same_name(name?, given)).then_some(id)
    }

    /// In an old view a name may mean a grant that has ended. The fleet then refuses the request, so
    /// the request never acts on any grant but the one that a current view would have given.
    fn among(
        self,
        Lockouts { current, as_of, lockouts, .. }: Lockouts,
        given: &str,
    ) -> Result<Hash> {
        let live = lockouts.iter().filter_map(|lockout| self.id_and_name(lockout));
        let mut found =
            live.filter(|&(id, name)| print::is_start_of(given, id) || is_same_name(name, given));
        let (what, as_of) = (self.noun(), print::time(as_of));
        match (found.next(), found.next(), self) {
            (Some((id, name)), None, _) => {
                if !current && !print::is_start_of(given, id) {
                    eprintln!(
                        "NOTE: this node is not current. {} means the {what} {}, as of {as_of}. If that \
                         has ended since, the fleet will refuse this.",
                        print::plain(name),
                        print::short(id)
                    );
                }
                Ok(id)
            }
            (Some(_), Some(_), _) => Err(anyhow!("{given} could mean two things. Give a whole id")),
            _ if !current => Err(anyhow!(
                "this node is not current, and as of {as_of} it knew of no such {what} for {given}. \
                 Give a whole id, or use a live node"
            )),
            (.., Cited::Lockout) => Err(anyhow!("{given} has no final, live lockout")),
            (.., Cited::Dispatch) => Err(anyhow!("{given} is not a crew that is aboard a turbine")),
            (.., Cited::LockOf(person)) => Err(anyhow!("{person} has no lock on {given}")),
        }
    }

    fn noun(self) -> &'static str {
        match self {
            Cited::Lockout => "lockout",
            Cited::Dispatch => "dispatch",
            Cited::LockOf(_) => "lock",
        }
    }

    fn id_and_name(self, lockout: &Lockout) -> Option<(Hash, &str)> {
        match self {
            Cited::Lockout => Some((lockout.id, &lockout.turbine)),
            Cited::Dispatch => lockout.dispatch.as_ref().map(|it| (it.id, it.crew.as_str())),
            Cited::LockOf(person) => {
                let lock = lockout.locks.iter().find(|lock| lock.person == person)?;
                Some((lock.id, &lockout.turbine))
            }
        }
    }
}
