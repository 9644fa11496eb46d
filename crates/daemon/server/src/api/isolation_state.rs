//! Whether a turbine is isolated, not isolated or unknown, as clients are told it.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewatch_api_types::record::name;
use tidewatch_api_types::{FleetLacks, Isolated, IsolationState, ProvingWarning, WhyUnknown};
use tidewatch_fleet::{Hash, Now};
use tidewatch_ledger::{Ledger, Lockout};
use tidewatch_node::presence::{Doubt, Silence, Warning, platform_of};
use tidewatch_node::{Isolation, Node, PROOF_WAIT, Status};
use tidewatch_storage::folder::tokens::Bearer;
use tokio::time::{Instant, sleep};

use super::freshness::{Pace, Staleness, Tense};
use super::{Api, Problem, Time};

const LOOK_EVERY: Duration = Duration::from_millis(200);
const NO_REGISTER: &str =
    "This is a trial fleet. It has no register, so it calls no turbine safe and gives no permit.";
const OLD_RULES: &str = "No turbine is safe until the stewards have moved the fleet to rules 8. \
                         Each lockout then needs a new word.";

pub(super) fn isolation_state(
    ledger: &Ledger,
    lockout: &Lockout,
    isolation: Isolation,
) -> IsolationState {
    let (member, word) = (|id| name(ledger.roster(), id), lockout.isolation.as_ref());
    let known = |state, detail: &str| {
        let (why, since, rests_on, plant_heard, warning, fleet_lacks) = Default::default();
        let detail = detail.into();
        IsolationState { state, why, since, rests_on, plant_heard, warning, fleet_lacks, detail }
    };
    let unknown =
        |why, detail: &str| IsolationState { why: Some(why), ..known(Isolated::Unknown, detail) };
    match isolation {
        Isolation::NoRegister => IsolationState {
            fleet_lacks: Some(FleetLacks::Register),
            ..unknown(WhyUnknown::NoWord, NO_REGISTER)
        },
        Isolation::OldRules => IsolationState {
            fleet_lacks: Some(FleetLacks::Rules8),
            ..unknown(WhyUnknown::NoWord, OLD_RULES)
        },
        Isolation::Isolated { by, is_plant_heard } => {
            let mut detail = format!("{} says that it is isolated.", member(by));
            if !is_plant_heard {
                detail += " That is a person's word, and NO PLANT IS HEARD.";
            }
            IsolationState {
                since: word.map(|it| it.said.into()),
                rests_on: Some(member(by)),
                plant_heard: Some(is_plant_heard),
                ..known(Isolated::Isolated, &detail)
            }
        }
        Isolation::ProvedDead(it) => {
            let (by, second, until) = (it.by, it.countersigned_by, Time::from(it.until));
            let detail = format!("{by} proved it dead, and {second} countersigned, until {until}.");
            let (since, rests_on) = (Some(it.since.into()), Some(by));
            IsolationState { since, rests_on, ..known(Isolated::Isolated, &detail) }
        }
        Isolation::NotIsolated if !lockout.is_barred() => {
            known(Isolated::NotIsolated, "A word that it is NOT isolated is pending.")
        }
        Isolation::NotIsolated => {
            let by = lockout.reported_by.clone().or(word.map(|it| member(it.by)));
            let (who, at) = (by.as_deref().unwrap_or_default(), lockout.retraction.unwrap_or(0));
            let detail = match word {
                // A report on one part bars every part alike, and only its record names the turbine.
                Some(_) if ledger.group_of(lockout).is_some() => {
                    format!(
                        "{who} says that a part of its group is NOT isolated, at position {at}."
                    )
                }
                Some(_) => format!("{who} says that it is NOT isolated, at position {at}."),
                None => format!(
                    "{who} said before this lockout that it is NOT isolated. That stands at position {at}."
                ),
            };
            let since = Some(word.map_or(lockout.since, |it| it.said).into());
            IsolationState { since, rests_on: by, ..known(Isolated::NotIsolated, &detail) }
        }
        Isolation::NoWord if let Some(at) = inherited_bar(ledger, lockout) => {
            let detail = format!(
                "Its plant said before this lockout that it is NOT isolated. That stands at position {at}."
            );
            let rests_on = platform_of(ledger, &lockout.turbine).map(member);
            let since = Some(lockout.since.into());
            IsolationState { since, rests_on, ..known(Isolated::NotIsolated, &detail) }
        }
        Isolation::NoWord if platform_of(ledger, &lockout.turbine).is_none() => {
            unknown(WhyUnknown::NoWord, "It has no platform to give a word, so prove it dead.")
        }
        Isolation::NoWord => {
            let after = lockout.retraction.map(|it| format!(" since position {it}"));
            let after = after.unwrap_or_default();
            let mut detail = format!("Its platform has NOT said that it is isolated{after}.");
            if lockout.retraction.is_none() && ledger.is_retracted(&lockout.turbine) {
                detail += " Its plant may last have said that it is NOT isolated.";
            }
            if ledger.is_unchecked(&lockout.turbine) {
                detail += " Its first word under rules 7 must be given by hand.";
            }
            unknown(WhyUnknown::NoWord, &detail)
        }
        Isolation::Lapsed { since } => IsolationState {
            since: Some(since.into()),
            ..unknown(WhyUnknown::Lapsed, "It was proved dead for a time that is over.")
        },
        Isolation::Unknown { platform, why, since, .. } => {
            let (why, mut detail) = explain(why, &member(platform));
            if matches!(
                why,
                WhyUnknown::BridgeSilent | WhyUnknown::PlantSilent | WhyUnknown::DiskLost
            ) {
                detail += match ledger.needs_its_plant(lockout) {
                    true => {
                        " It has a plant, so a manual report counts only while that plant is heard. Otherwise prove it dead."
                    }
                    false
                        if why == WhyUnknown::BridgeSilent
                            && ledger.has_a_plant(&lockout.turbine).is_none() =>
                    {
                        " If that bridge has never heard this plant, give the word by hand. Otherwise prove it dead."
                    }
                    false => "",
                };
            }
            let (since, rests_on) = (Some(since.into()), Some(member(platform)));
            IsolationState { since, rests_on, ..unknown(why, &detail) }
        }
    }
}

/// The position of the plant's bar that a lockout began under, until something answers that bar.
pub(super) fn inherited_bar(ledger: &Ledger, lockout: &Lockout) -> Option<u64> {
    let stands = lockout.retraction.is_none() && lockout.isolation.is_none();
    ledger.bar_to_answer(lockout).filter(|_| stands)
}

/// Adds what the turbine's platform has against the proving that the turbine is isolated on.
pub(super) fn warned(mut state: IsolationState, warning: Option<Warning>) -> IsolationState {
    state.warning = warning.filter(|_| state.state == Isolated::Isolated).map(proving_warning);
    state.detail.extend(state.warning.iter().flat_map(|it| [" ", it.text()]));
    state
}

pub(super) fn proving_warning(warning: Warning) -> ProvingWarning {
    match warning {
        Warning::BadFalse => ProvingWarning::BadFalse,
        Warning::FalseMayBeLost => ProvingWarning::FalseMayBeLost,
    }
}

fn explain(silence: Silence, platform: &str) -> (WhyUnknown, String) {
    let (why, detail) = match silence {
        Silence::NotCurrent => {
            (WhyUnknown::NotCurrent, "This node is not live, so it can't tell whether {} is heard.")
        }
        Silence::Awaited => (WhyUnknown::NotCurrent, "This node has yet to hear from {}."),
        Silence::PlatformSilent => (WhyUnknown::PlatformSilent, "Its platform {} is not heard."),
        Silence::Doubt(Doubt::BridgeSilent) => {
            (WhyUnknown::BridgeSilent, "A bridge to its plant at {} is not heard.")
        }
        Silence::Doubt(Doubt::PlantSilent) => (
            WhyUnknown::PlantSilent,
            "Its plant is silent at {}, or has said nothing that counts since a gap. See its bridge's log. \
             While the bridge is not listening, only a proving counts.",
        ),
        Silence::Doubt(Doubt::Retracting) => {
            (WhyUnknown::Retracting, "{} holds a word that it is NOT isolated.")
        }
        Silence::Doubt(Doubt::DiskLost) => (
            WhyUnknown::DiskLost,
            "{} has lost its disk, and its operator must give the word again.",
        ),
    };
    (why, detail.replace("{}", platform))
}

impl Api {
    /// A plain read waits for all that any node had called final, and then for the heartbeats that
    /// are on their way, for the lockouts that are `of_interest` and have a crew. With the client's
    /// own deadline, `patience`, the node need not be live.
    pub(super) async fn read_isolation<T: Send + 'static>(
        &self,
        (bearer, staleness, patience): (&Bearer, Staleness, Option<Instant>),
        pace: Pace,
        of_interest: impl FnOnce(&Node) -> BTreeSet<Hash> + Send + 'static,
        read: impl FnOnce(&mut Node, &Status, Now) -> Result<T, Problem> + Send + 'static,
    ) -> Result<T, Problem> {
        if staleness.stale {
            return self.read(Tense::Present, staleness, read).await;
        }
        let deadline = patience.unwrap_or_else(|| Instant::now() + PROOF_WAIT);
        match patience {
            Some(_) => self.prove_by(bearer, deadline).await?,
            None => self.prove_at(pace).await?,
        }
        // One proof wakes all the reads that wait for it, and they must not all come at once.
        let first = self.node.with(move |node, now, _| awaited(node, now, of_interest(node)));
        let mut ids = self.limits.in_turn(Some(&bearer.name), first).await?;
        while !ids.is_empty() && Instant::now() + LOOK_EVERY < deadline {
            sleep(LOOK_EVERY).await;
            let again = self.node.with(move |node, now, _| awaited(node, now, ids));
            ids = self.limits.in_turn(Some(&bearer.name), again).await?;
        }
        let staleness = Staleness { stale: patience.is_some() };
        self.limits.in_turn(Some(&bearer.name), self.read(Tense::Present, staleness, read)).await
    }
}

/// Those of these lockouts that have a crew, and for which a heartbeat of some part of their group
/// is on its way.
fn awaited(node: &Node, now: Now, ids: BTreeSet<Hash>) -> BTreeSet<Hash> {
    let (ledger, isolation) = (node.ledger(), node.isolation(now));
    let crewed = ledger.lockouts().filter(|it| it.dispatch.is_some() && ids.contains(&it.id));
    let is_awaited = |it| ledger.worksite(it).lockouts().any(|it| isolation(it).is_awaited());
    crewed.filter(|it| is_awaited(it)).map(|it| it.id).collect()
}
