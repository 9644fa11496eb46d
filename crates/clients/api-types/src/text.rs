//! Ids, times and decisions in words.

use tidewatch_fleet::Hash;
use tidewatch_ledger::Act;

use crate::{Record, Subject, Time, area};

/// Enough to tell decisions apart by eye, and to cite one in a command.
const SHORT_ID_DIGITS: usize = 12;

pub fn short(id: Hash) -> String {
    id.to_string()[..SHORT_ID_DIGITS].into()
}

/// As one part of a URL's path.
pub fn segment(text: &str) -> String {
    let shown = |byte: u8| {
        if byte.is_ascii_alphanumeric() { char::from(byte).into() } else { format!("%{byte:02X}") }
    };
    text.bytes().map(shown).collect()
}

pub fn time(time: Time) -> String {
    time.0.strftime("%Y-%m-%d %H:%M:%SZ").to_string()
}

/// The first `shown`, and how many more there are.
pub fn some_of(names: &[impl AsRef<str>], shown: usize) -> String {
    let first = Vec::from_iter(names.iter().take(shown).map(AsRef::as_ref)).join(", ");
    match names.len().saturating_sub(shown) {
        0 => first,
        more => format!("{first} and {more} more"),
    }
}

/// Such as "lockout T042", or "clear T042, crew C3".
pub fn decision(record: &Record) -> String {
    let Subject { turbine, crew, relieved, member, to, remove, .. } = &record.subject;
    let Subject { lockout, dispatch, lock, grant, decision, person, .. } = &record.subject;
    let cited = lockout.or(*dispatch).or(*lock).or(*grant).map(short);
    let of = record.subject.of.as_ref().map(|of| format!("the {of} of"));
    let Subject { group, turbines, stop, due_in_s, .. } = &record.subject;
    let place = match &*record.kind {
        "stop_work" | "resume" => Some(format!("in {}", area(group.as_deref()))),
        "lockout_group" => group.as_ref().map(|it| format!("{it}: {}", turbines.join(" "))),
        _ => turbine.clone().or(cited),
    };
    let what = [Some(record.kind.clone()), of, place, member.clone()];
    let parts = [
        Some(what.into_iter().flatten().collect::<Vec<_>>().join(" ")),
        crew.as_ref().map(|crew| format!("crew {crew}")),
        relieved.as_ref().map(|crew| format!("in place of {crew}")),
        (!remove.is_empty()).then(|| format!("removing the locks of {}", remove.join(" and "))),
        to.as_ref().map(|to| format!("to {to}")),
        record.subject.release.filter(|&ends| ends).map(|_| "released".into()),
        person.clone(),
        record.subject.until.map(|until| format!("until {}", time(until))),
        record.subject.isolated.map(|it| if it { "isolated" } else { "NOT isolated" }.into()),
        decision.map(|id| format!("decision {}", short(id))),
        stop.map(|id| format!("ending stop {}", short(id))),
        due_in_s.map(|seconds| format!("due in {} min", seconds.div_ceil(60))),
        record.reference.as_ref().map(|it| format!("reference {it}")),
        record.subject.hold.map(|id| format!("only hold {}", short(id))),
        is_of_a_dispatch(record).then(|| "only the dispatch".into()),
    ];
    parts.into_iter().flatten().collect::<Vec<_>>().join(", ")
}

/// Whether it is a stewards' act on a dispatch, which reads like one on its lockout.
fn is_of_a_dispatch(record: &Record) -> bool {
    let act = record.subject.act.clone().and_then(|it| serde_json::from_value::<Act>(it).ok());
    act.as_ref().and_then(Act::grant).is_some_and(|grant| grant.is_dispatch)
}
