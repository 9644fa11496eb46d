//! An operator's NOT isolated from before rules 7.
//!
//! Rules 6 note no person for a word that nobody has signed, so its bar would stay a plant's, which a plant can
//! lift. Only the order shows whose it was. So once rules 7 are in, each node looks back through that, and says
//! again what its own operators said, or it brought from before a refounding, and no word has answered. It does so
//! once for each disk.

use std::collections::BTreeSet;

use tidewatch_fleet::{MemberId, Rules};
use tidewatch_ledger::{Decision, Entry, Request, Retracted, canonical};
use tidewatch_node::{Node, State};
use tokio::time::sleep;

use super::{Api, PAGE_RECORDS_MAX, Problem, RECHECK};
use crate::files;

const RULES_THAT_NOTE_OPERATORS: Rules = 7;

pub(super) async fn claim(api: Api) -> Result<(), Problem> {
    let (folder, mark) = (api.folder.clone(), api.folder.data().join("old-bars-claimed.json"));
    let look = mark.clone();
    let is_needless = tokio::task::spawn_blocking(move || {
        folder.genesis().is_ok_and(|it| it.rules >= RULES_THAT_NOTE_OPERATORS) || look.exists()
    });
    if is_needless.await.unwrap_or(false) {
        return Ok(());
    }
    let (me, mut end, mut unclaimed) = loop {
        let look = api.node.with(|node, now, _| {
            let is_due = node.ledger().roster().rules >= RULES_THAT_NOTE_OPERATORS;
            (is_due && node.state(now) == State::Live)
                .then(|| (node.me(), node.ledger().position(), nobodys_bars(node)))
        });
        match look.await? {
            Some(found) => break found,
            None => sleep(RECHECK).await,
        }
    };
    let mut is_all_saved = true;
    while end > 0 && !unclaimed.is_empty() {
        let count = PAGE_RECORDS_MAX.min(end as usize);
        let after = end - count as u64;
        let page = api.node.archive(move |it| it.page(after, count)).await?.unwrap_or_default();
        if page.len() < count {
            sleep(RECHECK).await;
            continue;
        }
        let due = page.iter().rev().flat_map(|it| to_say_again(it, me, &mut unclaimed));
        for request in Vec::from_iter(due) {
            let outcome = api.node.propose(request, None).await.map_err(Problem::from);
            is_all_saved &= outcome.err().is_none_or(|it| it.status == 409);
        }
        end = after;
    }
    if is_all_saved {
        let _ = tokio::task::spawn_blocking(move || files::write_json(&mark, &true)).await;
    }
    Ok(())
}

fn nobodys_bars(node: &Node) -> BTreeSet<String> {
    let bars = node.ledger().bars().filter(|(_, person)| person.is_none());
    bars.map(|(turbine, _)| canonical(turbine)).collect()
}

/// Takes entries from the latest back, and strikes off each turbine that one settles.
fn to_say_again(entry: &Entry, me: MemberId, unclaimed: &mut BTreeSet<String>) -> Vec<Request> {
    let (Entry { proposal, refusal, scope, .. }, first) = (entry, entry.proposal.request());
    let is_a_persons = first.is_by_a_person() || first.lost_bar().is_some();
    let is_own = is_a_persons && proposal.author() == me;
    let lifts = matches!(first.decision, Decision::Isolation { .. });
    let turbines = scope.turbine.iter().chain(&scope.retracted);
    let settled = turbines
        .filter(|it| refusal.is_none() && (is_own || lifts) && unclaimed.remove(&canonical(it)));
    let again = |turbine: &String| {
        if first.lost_bar().is_some() {
            return first.clone();
        }
        let word = Decision::Retraction(Retracted::Turbine(turbine.clone()));
        let reason = Some(format!("repeat of {}", proposal.id()));
        Request { reason, ..Request::by(&first.operator, word) }.by_hand()
    };
    settled.filter(|_| is_own).map(again).collect()
}
