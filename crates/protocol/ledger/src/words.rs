//! What a signature agrees to, in sentences.
//!
//! They are made from the signed bytes alone, so a command can show them without trusting a node.
//! The signing page can't read a request. It shows the sentences that a node gives it and has the
//! passkey sign those too (see [`challenge`]), so a node that gives any others gets a signature that
//! holds nowhere. **Every letter of them is therefore part of the rules**, and they must say all
//! that matters of a request.

use sha2::{Digest, Sha256};
use tidewatch_fleet::{Hash, Timestamp};

use crate::edition::Edition;
use crate::work::stops::area;
use crate::{
    Amendment, Decision, Held, Hold, Override, Proposal, Replaced, Request, Retracted, Role,
    Turbine,
};

/// What a passkey signs on the signing page, for a draft of this id and these sentences.
pub fn challenge(draft: Hash, lines: &[String]) -> Hash {
    let hasher = Sha256::new_with_prefix(draft.0);
    Hash(
        lines
            .iter()
            .fold(hasher, |it, line| it.chain_update(Sha256::digest(line)))
            .finalize()
            .into(),
    )
}

/// By the newest rules. For what a passkey is to sign, see [`Ledger::words`](crate::Ledger::words).
pub fn request(request: &Request) -> Vec<String> {
    by(Edition::Rules8, request)
}

pub(crate) fn by(edition: Edition, request: &Request) -> Vec<String> {
    let turbine = request.consent.as_ref().and_then(|consent| consent.turbine.as_deref());
    let crew = request.consent.as_ref().and_then(|consent| consent.crew.as_deref());
    let mut lines = decision(edition, request, turbine.unwrap_or("the turbine"));
    if let (Decision::ProveDead { lasts, .. }, Some(consent)) =
        (&request.decision, &request.consent)
    {
        let until = time(consent.at.after(*lasts));
        lines.push(format!("People may board on that word alone, until {until}."));
    }
    if matches!(request.decision, Decision::Handover { .. })
        && crew.is_none()
        && edition >= Edition::Rules7
    {
        lines.push("This is about the LOCKOUT, which its holder can end.".into());
    }
    lines.extend(crew.map(|crew| format!("This is about the dispatch of crew {crew}.")));
    lines.extend(request.reason.as_ref().map(|reason| format!("Reason: {reason}")));
    lines.extend(request.due_in.map(|span| format!("Due in {}.", span_of(span.as_secs()))));
    if let Some(consent) = &request.consent {
        let until = request.expires_at(consent.at).map(time);
        lines.push(match until {
            Some(until) => format!("It is void unless the fleet agrees by {until}."),
            None => format!("Asked at {}. It does not expire.", time(consent.at)),
        });
    }
    lines
}

fn decision(edition: Edition, request: &Request, on: &str) -> Vec<String> {
    let decision = &request.decision;
    vec![match decision {
        Decision::Dispatch { crew, .. } if request.with_lockout(edition).is_some() => {
            format!("Lock out {on} and send crew {crew} to it: both, or neither.")
        }
        Decision::Lockout { turbine } => format!("Lock out {turbine}."),
        Decision::Dispatch { crew, .. } => format!("Send crew {crew} to {on}."),
        Decision::Clear { .. } => format!("The crew has LEFT {on}."),
        Decision::Release { .. } => format!("END the lockout of {on}. It may then be started."),
        Decision::LockOn { person, .. } => format!("Put the lock of {person} on {on}."),
        Decision::LockOff { .. } => format!("Take my lock OFF {on}. I have left it."),
        Decision::Relieve { crew, .. } => format!("Crew {crew} relieves the crew on {on}."),
        Decision::Handover { grant, to } => {
            format!("{to} takes over {} on {on}.", short(*grant))
        }
        Decision::Override(order) => return overriding(order, on),
        Decision::EndHold { hold, overrides } => return ending(hold, *overrides, on),
        Decision::Isolation { after, .. } => format!("{on} is isolated.{}", answering(*after)),
        Decision::ProveDead { person, after, .. } => {
            format!("{person} has ISOLATED {on} and PROVED IT DEAD.{}", answering(*after))
        }
        Decision::Retraction(Retracted::Turbine(name)) => format!("{name} is NOT isolated."),
        Decision::Retraction(Retracted::Lockout(_)) => format!("{on} is NOT isolated."),
        Decision::Withdraw(enclosed) => {
            return withdrawing(edition, enclosed.open_under(edition), on);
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
        Decision::Register(changes) => return amendment_by(edition, changes),
        Decision::StopWork { group } => {
            format!("STOP all work on {}, until a controller resumes it.", area(group.as_ref()))
        }
        Decision::Resume { stop, group } => format!(
            "LIFT stop {} of {}. Crews may then be sent there, and board.",
            short(*stop),
            area(group.as_ref())
        ),
        Decision::LockoutGroup { group, turbines } => {
            format!("Lock out group {group}, all or none of: {}.", turbines.join(", "))
        }
        Decision::Extend { .. } => format!("The work on {on} goes on, and is NOT overdue."),
        Decision::Expel(_)
        | Decision::RenewPermit { .. }
        | Decision::Close(_)
        | Decision::Motion(_)
        | Decision::Vouch(_)
        | Decision::Announce(_)
        | Decision::Forward(_)
        | Decision::Recall(_)
        | Decision::Restore(_)
        | Decision::Void(_)
        | Decision::Doubt(_)
        | Decision::Reinstate(_) => {
            format!("A decision of kind {}, which no person signs.", decision.kind())
        }
    }]
}

fn withdrawing(edition: Edition, withdrawn: Option<Proposal>, on: &str) -> Vec<String> {
    let Some(withdrawn) = withdrawn else { return vec!["Withdraw something unreadable.".into()] };
    let signed_for = withdrawn.request().consent.as_ref().and_then(|it| it.turbine.as_deref());
    let said = match withdrawn.decision() {
        // They could be nested without end.
        Decision::Withdraw(_) => "Withdraw another.".into(),
        _ => decision(edition, withdrawn.request(), signed_for.unwrap_or(on)).join(" "),
    };
    vec![format!(
        "Withdraw pending decision {}, so that this is NOT done: \"{said}\"",
        short(withdrawn.id())
    )]
}

fn answering(retraction: Option<u64>) -> String {
    retraction.map_or(String::new(), |position| {
        format!(
            " That was made sure of AFTER it was said to be NOT isolated, at position {position}."
        )
    })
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

/// By the newest rules.
pub fn amendment(changes: &Amendment) -> Vec<String> {
    amendment_by(Edition::Rules8, changes)
}

/// For a decision's record. A record must never change, and does not say under which rules it was made.
pub fn recorded_amendment(changes: &Amendment) -> Vec<String> {
    amendment_by(Edition::Rules7, changes)
}

pub(crate) fn amendment_by(edition: Edition, changes: &Amendment) -> Vec<String> {
    let or_none = |name: &Option<String>| name.clone().unwrap_or("none".into());
    let turbines = changes.turbines.iter().map(|it| {
        let Turbine { name, position: (north, east), platform, .. } = it;
        let (latitude, longitude) = (degrees(*north), degrees(*east));
        let row =
            format!("Turbine {name} at {latitude}, {longitude}, platform {}", or_none(platform));
        let groups =
            (!it.groups.is_empty()).then(|| format!(" Its groups: {}.", it.groups.join(", ")));
        if edition >= Edition::Rules8 {
            // Every turbine needs an isolation report or a proving, whatever its row says.
            return format!("{row}.{}", groups.as_deref().unwrap_or(" It is in no group."));
        }
        let needs = if it.needs_isolation { "needs" } else { "does NOT need" };
        format!("{row}, {needs} its word.{}", groups.unwrap_or_default())
    });
    let crews =
        changes.crews.iter().map(|it| format!("Crew {}, vessel {}.", it.name, or_none(&it.vessel)));
    let people = changes.people.iter().map(|it| {
        let key =
            it.key.as_ref().map_or(String::new(), |key| format!(", KEY {}", key.fingerprint()));
        let role = match it.role {
            Role::Technician => "Technician",
            Role::Supervisor => "Supervisor",
            Role::Controller => "Controller",
        };
        format!("{} is {}: {role}, crew {}{key}.", it.name, it.full_name, or_none(&it.crew))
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
    let origin = changes.signing_origin.iter().map(|it| format!("The signing page is at {it}."));
    let replaced = changes.replaces.iter().map(|Replaced { name, full_name }| {
        format!("This REPLACES {full_name}, whose key goes on signing as {name}. If it is someone else, use another name.")
    });
    let leaves =
        changes.leaves.iter().map(|it| format!("{} LEAVES group {}.", it.turbine, it.group));
    let plants = changes.plants.iter().map(|(turbine, has_a_plant)| match has_a_plant {
        true => format!("{turbine} has a plant."),
        false => {
            format!("{turbine} has NO PLANT any more, so a manual report alone can make it safe.")
        }
    });
    let groups = changes.whole_groups.iter().map(|(group, is_whole)| match is_whole {
        true => format!("Group {group} now has ALL its turbines."),
        false => {
            format!("Group {group} gets more turbines later, and can't be locked out until then.")
        }
    });
    turbines
        .chain(leaves)
        .chain(groups)
        .chain(plants)
        .chain(crews)
        .chain(people)
        .chain(replaced)
        .chain(removals)
        .chain(domain)
        .chain(origin)
        .collect()
}

fn short(id: Hash) -> String {
    id.to_string()[..12].into()
}

/// A liar can sign any number as a time. One past the year 9999 is shown as that year's end.
pub(crate) fn time(Timestamp(millis): Timestamp) -> String {
    let time = millis.try_into().ok().and_then(|it| jiff::Timestamp::from_millisecond(it).ok());
    time.unwrap_or(jiff::Timestamp::MAX).strftime("%Y-%m-%d %H:%M:%SZ").to_string()
}

fn span_of(seconds: u64) -> String {
    match seconds {
        7200.. if seconds.is_multiple_of(3600) => format!("{} h", seconds / 3600),
        120.. if seconds.is_multiple_of(60) => format!("{} min", seconds / 60),
        _ => format!("{seconds} s"),
    }
}

fn degrees(millionths: i32) -> String {
    let (sign, size) = (if millionths < 0 { "-" } else { "" }, millionths.unsigned_abs());
    let fixed = format!("{sign}{}.{:06}", size / 1_000_000, size % 1_000_000);
    fixed.trim_end_matches('0').trim_end_matches('.').into()
}
