//! When an *undated* declaration was made.
//!
//! A node that has rebooted in a cut can't tell how long it was down, and its wall clock may say anything. So a
//! person there signs only a time that has surely passed, and the node notes the age of its machine's boot. Once
//! the node is live, that age gives the true time, which the node publishes as the declaration's *dating*. After
//! another reboot it can give only a span. Until then, readers take the declaration to be of any time since.
//!
//! Nobody signs a dating. So it may put a sighting in its place among the others, but never makes one account for a person.

use std::time::Duration;

use tidewatch_fleet::Timestamp;
use tidewatch_ledger::{Declared, Span, Topic};
use tidewatch_node::{Boot, State};
use tidewatch_observed::{Action, Update, Value, View};

use super::declarations::{Date, FOLDER, READ_MAX, date_in, folder, own_name, parse};
use super::{Api, Problem};

const LOOK_EVERY: Duration = Duration::from_secs(2);
/// The rest wait for the next look.
const DATED_AT_ONCE_MAX: usize = 256;
/// Each takes the rest of a declaration's key.
const AWAITED: &str = "awaited-datings/";
const GIVEN: &str = "datings/";

fn key_in(subfolder: &str, declaration: &str) -> String {
    declaration.replacen(FOLDER, &format!("{FOLDER}{subfolder}"), 1)
}

fn set(key: String, value: &impl serde::Serialize) -> Update {
    let text = serde_json::to_string(value).expect("it has only numbers");
    Update { key, action: Action::Set(Value::Text(text)) }
}

/// The keys that are deleted with a declaration.
pub(super) fn keys_beside(declaration: &str) -> [String; 2] {
    [AWAITED, GIVEN].map(|it| key_in(it, declaration))
}

/// What is saved with an undated declaration, which was drafted at that age of the machine's boot.
pub(super) fn note(declaration: &str, drafted: Boot) -> Update {
    set(key_in(AWAITED, declaration), &drafted)
}

/// Whether any declaration in this folder has a dating.
pub(super) fn are_any(view: &View, folder: &str) -> bool {
    !view.keys(&key_in(GIVEN, folder), "", 1).is_empty()
}

/// When the declaration under this key was made, by what its node has published since.
pub(super) fn made(view: &View, key: &str, declared: &Declared, date: Date) -> Span {
    let given = view.get(&key_in(GIVEN, key)).and_then(|it| parse::<Span>(it.content));
    // A node can delete its own declarations, so it gains nothing by making one older.
    let holds =
        |it: &Span| it.earliest <= it.latest && (declared.is_undated || it.latest < declared.at);
    match given.filter(holds) {
        Some(span) => span,
        None if declared.is_undated => {
            Span { earliest: declared.at, latest: date.at_most().max(declared.at) }
        }
        None => declared.made,
    }
}

/// For a declaration that bears the date `at`, at a live node.
fn dating(at: Timestamp, drafted: Boot, (now, boot): (Timestamp, Boot)) -> Span {
    match boot.age.checked_sub(drafted.age).filter(|_| boot.id == drafted.id) {
        Some(since) => Span::at(now.before(since)),
        None => Span { earliest: at.min(now), latest: now.before(boot.age).max(at).min(now) },
    }
}

/// What a live node has to publish.
fn due(view: &View, own: &str, date: Date) -> Vec<Update> {
    let (awaited, mut updates) = (format!("{own}/{FOLDER}{AWAITED}"), Vec::new());
    for key in view.keys(&awaited, "", READ_MAX) {
        let Some(drafted) = view.get(key).and_then(|it| parse(it.content)) else { continue };
        let span = dating(date_in(key).unwrap_or_default(), drafted, (date.now, date.boot));
        updates.push(set(key.replacen(AWAITED, GIVEN, 1), &span));
        updates.push(Update { key: key.into(), action: Action::Delete });
    }
    // The stewards have set the fleet's time back. These would outrank later ones, once their dates came.
    for topic in Topic::ALL {
        let folder = folder(own, topic);
        let is_ahead = |key: &&str| date_in(key).is_some_and(|at| date.is_before(at));
        if !view.keys(&folder, "", 1).into_iter().any(|it| is_ahead(&it)) {
            continue;
        }
        let ahead = view.keys(&folder, "", READ_MAX).into_iter().take_while(is_ahead);
        let is_new = |key: &&str| {
            view.get(key).is_some() && keys_beside(key).iter().all(|it| view.get(it).is_none())
        };
        updates.extend(ahead.filter(is_new).map(|it| set(key_in(GIVEN, it), &Span::at(date.now))));
    }
    updates.truncate(2 * DATED_AT_ONCE_MAX);
    updates
}

pub async fn publish(api: Api) -> Result<(), Problem> {
    let own = api.node.with(|node, _, _| own_name(node)).await?;
    loop {
        crate::chores::next_turn(LOOK_EVERY).await;
        let view = api.node.telemetry().glance().view;
        let has_any = |it: &_| !View::keys(it, &format!("{own}/{FOLDER}"), "", 1).is_empty();
        let Some(view) = view.filter(|it| has_any(it)) else { continue };
        let look = api
            .node
            .with(|node, now, _| (node.state(now) == State::Live).then(|| Date::of(node, now)));
        let updates = look.await?.map_or(Vec::new(), |date| due(&view, &own, date));
        if !updates.is_empty() {
            // If the disk refuses them, they are still due at the next look.
            let _ = api.save_own(updates).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_dating_is_exact_within_one_boot_and_ends_where_a_later_boot_began() {
        let minute = |it: u64| Timestamp(it * 60_000);
        let boot = |id, age: u64| Boot { id, age: Duration::from_secs(age * 60) };
        assert_eq!(
            dating(minute(10), boot(1, 5), (minute(300), boot(1, 25))),
            Span::at(minute(280))
        );
        assert_eq!(
            dating(minute(10), boot(1, 5), (minute(300), boot(2, 25))),
            Span { earliest: minute(10), latest: minute(275) }
        );
    }
}
