//! Lockouts and their people, for a terminal.

use tidewatch_api_types::{
    Barred, Contact, Group, Hold, HoldKind, Isolated, IsolationState, Lockout, Lockouts, Situation,
    Time,
};
use tidewatch_fleet::Hash;

use super::read::warn_unless_current;
use super::{print, stops};

pub fn list(answer: Lockouts, whole_ids: bool) {
    let Lockouts { current, as_of, lockouts, safe_to_board, isolation_states, barred, .. } = answer;
    let Lockouts { stops, groups, obstacles, .. } = answer;
    let id = |id: Hash| if whole_ids { id.to_string() } else { print::short(id) };
    warn_unless_current(current, as_of, "A turbine that is not listed may be locked out.");
    stops.iter().for_each(|it| print::line(print::plain(&stops::line(it))));
    let barred = barred.iter().map(|Barred { turbine, reported_by }| {
        format!("{turbine} has no lockout, and {reported_by} said that it is NOT isolated.")
    });
    if current && lockouts.is_empty() {
        print::line("No turbine is locked out.");
        return barred.for_each(|it| print::line(print::plain(&it)));
    }
    let holds = lockouts
        .iter()
        .flat_map(|it| it.holds.iter().map(|hold| held(&it.turbine, hold, id(hold.id))));
    let unknown = isolation_states.iter().filter(|(_, it)| unknown_since(it).is_some());
    let unknown = unknown.map(|(turbine, it)| format!("{turbine}: {}", said(it)));
    // A stop has its line above.
    let waiting = obstacles.iter().filter(|(_, it)| it.stop.is_none());
    let waiting = waiting.map(|(turbine, it)| format!("{turbine}: {}", it.detail));
    let notes = groups.iter().map(parts).chain(waiting);
    let notes = Vec::from_iter(notes.chain(holds).chain(unknown).chain(barred));
    let rows = lockouts.into_iter().map(|lockout| {
        let locks: Vec<_> = lockout.locks.iter().map(|lock| lock.person.as_str()).collect();
        let locks = if locks.is_empty() { "-".into() } else { locks.join(",") };
        let board = if safe_to_board.contains(&lockout.turbine) { "safe" } else { "NO" };
        let [crew, dispatch, dispatcher] = match lockout.dispatch {
            Some(it) => [it.crew, id(it.id), owner(it.dispatcher, it.dispatcher_token)],
            None => ["-"; 3].map(String::from),
        };
        let (id, token) = (id(lockout.id), lockout.holder_token.unwrap_or("-".into()));
        let (since, why) = (print::time(lockout.since), why(lockout.reference, lockout.reason));
        [
            lockout.turbine,
            id,
            lockout.holder,
            crew,
            dispatch,
            dispatcher,
            locks,
            board.into(),
            since,
            token,
            why,
        ]
    });
    let header = [
        "TURBINE",
        "LOCKOUT",
        "HOLDER",
        "CREW",
        "DISPATCH",
        "DISPATCHER",
        "LOCKS",
        "BOARD",
        "SINCE",
        "TOKEN",
        "WHY",
    ];
    print::table(header, rows);
    notes.iter().for_each(|line| print::line(print::plain(line)));
}

fn why(reference: Option<String>, reason: Option<String>) -> String {
    Vec::from_iter(reference.map(|it| format!("[{it}]")).into_iter().chain(reason)).join(" ")
}

fn parts(Group { name, parts, .. }: &Group) -> String {
    let parts = parts.iter().map(|it| match it.released {
        true => format!("{} (RELEASED)", it.turbine),
        false => it.turbine.clone(),
    });
    format!("Group {name} was locked out together: {}.", Vec::from_iter(parts).join(", "))
}

fn unknown_since(isolation: &IsolationState) -> Option<Time> {
    isolation.since.filter(|_| isolation.state == Isolated::Unknown)
}

fn said(isolation: &IsolationState) -> String {
    let since = unknown_since(isolation).map(print::time);
    let unknown = since.map(|since| format!("Its isolation is UNKNOWN since {since}. "));
    unknown.unwrap_or_default() + &isolation.detail
}

fn held(turbine: &str, hold: &Hold, id: String) -> String {
    let what = match hold.kind {
        HoldKind::Lockout => "a lockout".into(),
        HoldKind::Dispatch => format!("crew {}", hold.crew.as_deref().unwrap_or_default()),
        HoldKind::Lock => "a lock".into(),
    };
    let owner = owner(hold.owner.clone(), hold.owner_token.clone());
    format!(
        "{turbine} is HELD for {what} from before a refounding. {owner} can end that: end-hold {id}"
    )
}

fn owner(name: String, token: Option<String>) -> String {
    token.map_or(name.clone(), |token| format!("{token}@{name}"))
}

pub fn one(situation: Situation) {
    let Situation {
        current,
        as_of,
        lockout,
        isolation_state,
        safe_to_board,
        obstacle,
        group,
        people,
        without_lock,
        ..
    } = situation;
    warn_unless_current(current, as_of, "People may have boarded since.");
    let Lockout { turbine, id, holder, holder_token, since, reason, dispatch, .. } = lockout;
    let why = why(lockout.reference, reason);
    let mut lines = vec![format!(
        "{turbine} is locked out by {} since {}, as {}: {}",
        owner(holder, holder_token),
        print::time(since),
        print::short(id),
        if why.is_empty() { "no reason given" } else { &why }
    )];
    lines.extend(group.as_ref().map(parts));
    lines.extend(
        dispatch
            .map(|it| format!("Crew {} is there, due off at {}.", it.crew, print::time(it.due))),
    );
    let locks = lockout.locks.iter();
    lines.extend(locks.map(|it| format!("{} has the lock {}.", it.person, print::short(it.id))));
    lines.extend(lockout.holds.iter().map(|it| held(&turbine, it, print::short(it.id))));
    lines.push(said(&isolation_state));
    lines.extend(obstacle.map(|it| it.detail));
    lines.push(if safe_to_board { "It is safe to board." } else { "Do NOT board." }.into());
    // In the other states that need a new report, the detail gives this position.
    lines.extend(unknown_since(&isolation_state).and(lockout.retraction).map(|at| {
        format!("It was last reported NOT isolated at position {at}, so a new report needs --after {at}.")
    }));
    lines.extend(
        (!without_lock.is_empty())
            .then(|| format!("Of its crew, no lock is on for {}.", without_lock.join(", "))),
    );
    lines.iter().for_each(|line| print::line(print::plain(line)));
    if people.is_empty() {
        return;
    }
    let rows = people.into_iter().map(|it| {
        let signed = it.last_signed.zip(it.last_signed_at);
        let signed = signed
            .map_or("-".into(), |(time, at)| format!("{} at {}", print::time(time), contact(at)));
        let aboard = it.aboard.then(|| "ABOARD".to_owned());
        let locks = aboard.into_iter().chain(it.other_parts.iter().map(|it| format!("ON {it}")));
        let locks = Some(Vec::from_iter(locks).join(", ")).filter(|it| !it.is_empty());
        [
            it.person,
            it.full_name,
            locks.unwrap_or("-".into()),
            signed,
            it.vessel.map_or("-".into(), contact),
        ]
    });
    print::table(["PERSON", "FULL NAME", "LOCK", "LAST SIGNED", "VESSEL"], rows);
}

fn contact(Contact { name, dark, last_heard }: Contact) -> String {
    match (dark, last_heard) {
        (false, _) => name,
        (true, Some(time)) => format!("{name} (DARK since {})", print::time(time)),
        (true, None) => format!("{name} (DARK)"),
    }
}
