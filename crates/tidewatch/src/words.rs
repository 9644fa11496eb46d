//! What a signature agrees to, in sentences. They are made from the signed bytes alone, so a
//! command can show them without trusting a node.

use tidewatch_ledger::{Amendment, Decision, Held, Hold, Override, Request};

use crate::api::Turbine;
use crate::cli::print;

pub fn request(request: &Request) -> Vec<String> {
    let turbine = request.consent.as_ref().and_then(|consent| consent.turbine.as_deref());
    let crew = request.consent.as_ref().and_then(|consent| consent.crew.as_deref());
    let mut lines = decision(&request.decision, turbine.unwrap_or("the turbine"));
    lines.extend(crew.map(|crew| format!("This is about the dispatch of crew {crew}.")));
    lines.extend(request.reason.as_ref().map(|reason| format!("Reason: {reason}")));
    lines.extend(request.due_in.map(|span| format!("Due in {}.", print::span(span))));
    if let Some(consent) = &request.consent {
        let until = request.expires_at(consent.at).map(|last| print::time(last.into()));
        lines.push(match until {
            Some(until) => format!("It is void unless the fleet agrees by {until}."),
            None => format!("Asked at {}. It does not expire.", print::time(consent.at.into())),
        });
    }
    lines
}

fn decision(decision: &Decision, on: &str) -> Vec<String> {
    vec![match decision {
        Decision::Lockout { turbine } => format!("Lock out {turbine}."),
        Decision::Dispatch { crew, .. } => format!("Send crew {crew} to {on}."),
        Decision::Clear { .. } => format!("The crew has LEFT {on}."),
        Decision::Release { .. } => format!("END the lockout of {on}. It may then be started."),
        Decision::LockOn { person, .. } => format!("Put the lock of {person} on {on}."),
        Decision::LockOff { .. } => format!("Take my lock OFF {on}. I have left it."),
        Decision::Relieve { crew, .. } => format!("Crew {crew} relieves the crew on {on}."),
        Decision::Handover { grant, to } => {
            format!("{to} takes over {} on {on}.", print::short(*grant))
        }
        Decision::Override(order) => return overriding(order, on),
        Decision::EndHold { hold, overrides } => return ending(hold, *overrides, on),
        Decision::Isolation { .. } => format!("{on} is isolated."),
        Decision::Retraction(_) => format!("{on} is NOT isolated."),
        Decision::Withdraw(enclosed) => {
            format!(
                "Withdraw pending decision {}.",
                enclosed.id().map(print::short).unwrap_or_default()
            )
        }
        Decision::OfferKey { person, key } => {
            format!("Offer key {} for {person}.", key.fingerprint())
        }
        Decision::Enrol { person, key } => format!(
            "From now on only key {} signs for {person}. Controllers: watch {person} sign this.",
            key.fingerprint()
        ),
        Decision::Revoke { person } => {
            format!("The key of {person} signs no more. Their locks stay on.")
        }
        Decision::Register(changes) => return amendment(changes),
        other => format!("A decision of kind {}.", other.kind()),
    }]
}

fn overriding(Override { seen, remove, to, release, .. }: &Override, on: &str) -> Vec<String> {
    let mut lines = vec![format!("OVERRIDE on {on}."), recorded(seen.crew.as_ref(), &seen.people)];
    if !remove.is_empty() {
        lines.push(format!(
            "Take OFF the locks of {}. We have made sure that they are off the turbine, and will tell them.",
            remove.join(", ")
        ));
    }
    lines.extend(
        to.as_ref().map(|to| format!("{to} gets the lockout, and its crew if it has one.")),
    );
    lines.extend(release.then(|| format!("END the lockout of {on}. It may then be started.")));
    lines
}

fn ending(hold: &Hold, overrides: bool, on: &str) -> Vec<String> {
    let owner = hold.owner.person().map_or("a token", String::as_str);
    let (what, claim) = match &hold.of {
        Held::Lockout => (format!("the lockout of {owner}"), "That work is over.".into()),
        Held::Crew(crew) => (format!("crew {crew}"), format!("Crew {crew} is accounted for.")),
        Held::Lock => (format!("the lock of {owner}"), format!("{owner} is OFF the turbine.")),
    };
    let mut lines =
        Vec::from_iter(overrides.then(|| format!("OVERRIDE on {on}, in place of {owner}.")));
    lines.push(format!("END the hold on {on} for {what}. {claim}"));
    lines.push(format!("{on} stays locked out, and others may be on it."));
    lines
}

pub fn recorded(crew: Option<&String>, people: &[String]) -> String {
    let crew = crew.map_or("no crew".into(), |crew| format!("crew {crew}"));
    match people {
        [] => format!("Recorded aboard: {crew}, and no personal lock."),
        people => format!("Recorded aboard: {crew}, and the locks of {}.", people.join(", ")),
    }
}

pub fn amendment(changes: &Amendment) -> Vec<String> {
    let or_none = |name: &Option<String>| name.clone().unwrap_or("none".into());
    let turbines = changes.turbines.iter().map(|it| {
        let Turbine { name, latitude, longitude, platform, .. } = it.into();
        let word = if it.needs_isolation { "needs" } else { "does NOT need" };
        format!(
            "Turbine {name} at {latitude}, {longitude}, platform {}, {word} its word.",
            or_none(&platform)
        )
    });
    let crews =
        changes.crews.iter().map(|it| format!("Crew {}, vessel {}.", it.name, or_none(&it.vessel)));
    let people = changes.people.iter().map(|it| {
        let key =
            it.key.as_ref().map_or(String::new(), |key| format!(", KEY {}", key.fingerprint()));
        format!("{} is {}: {:?}, crew {}{key}.", it.name, it.full_name, it.role, or_none(&it.crew))
    });
    let removals = [
        ("turbine", &changes.remove_turbines),
        ("crew", &changes.remove_crews),
        ("person", &changes.remove_people),
    ];
    let removals = removals
        .into_iter()
        .flat_map(|(kind, names)| names.iter().map(move |it| format!("REMOVE {kind} {it}.")));
    let domain = changes.domain.iter().map(|domain| format!("Passkeys are made for {domain}."));
    turbines.chain(crews).chain(people).chain(removals).chain(domain).collect()
}
