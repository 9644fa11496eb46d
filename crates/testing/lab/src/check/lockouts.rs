//! Holds what the API has shown against the checker's lockout rules.

use std::collections::HashSet;

use jiff::SignedDuration;
use tidewatch_checker::{Step, require};
use tidewatch_ledger::dispatch_made_with;

use super::Verdict;
use super::order::the_order;
use crate::past::TURBINE_PREFIX;
use crate::record::{Decision, Dispatch, Entry, Lock, Lockout, Outcome};
use crate::timeline::Timeline;

type Model = tidewatch_checker::Lockouts<String, String>;

/// What goes stale is refused if it is dated further ahead of its agreed time than this.
const CLOCK_ERROR_MAX: SignedDuration = SignedDuration::from_secs(60);

fn is_dated_ahead(entry: &Entry) -> bool {
    let can_wait = matches!(entry.decision, Decision::Lockout { .. } | Decision::LockOn { .. });
    !can_wait && entry.made.duration_since(entry.agreed_time) > CLOCK_ERROR_MAX
}

/// Takes an entry as granted, or says which rule that breaks.
fn grant(model: &mut Model, entry: &Entry) -> tidewatch_checker::Verdict {
    let step = match entry.decision.clone() {
        Decision::Lockout { turbine } => Step::Lockout { turbine, position: entry.position },
        Decision::Dispatch { lockout, crew } => Step::Dispatch { lockout, crew },
        Decision::LockoutAndDispatch { turbine, crew } => {
            let lockout = entry.id.parse().map_err(|_| "an id is a hash")?;
            let dispatch = dispatch_made_with(lockout).to_string();
            Step::LockoutAndDispatch { turbine, position: entry.position, dispatch, crew }
        }
        Decision::Clear { dispatch } => Step::Clear { dispatch },
        Decision::Release { lockout } => Step::Release { lockout },
        Decision::LockOn { lockout, person } => Step::LockOn { lockout, person },
        Decision::LockOff { lock } => Step::LockOff { lock },
        Decision::Other => return Ok(()),
    };
    // The person who signed it or, with no register, the member.
    let asker = entry.signed_by.first().unwrap_or(&entry.author);
    model.grant(entry.id.clone(), step, std::slice::from_ref(asker))?;
    let is_in_time = entry.expires_at.is_none_or(|expiry| entry.agreed_time <= expiry);
    require(is_in_time, "an expired proposal is refused")
}

/// As the API lists them.
fn listing(model: &Model) -> impl Iterator<Item = Lockout> {
    model.iter().map(|(id, live)| Lockout {
        id: id.clone(),
        turbine: live.turbine.clone(),
        holder: live.holder.clone(),
        dispatch: live.dispatch.clone().map(|it| Dispatch { id: it.id, crew: it.crew }),
        locks: live.locks.iter().cloned().map(|(id, person)| Lock { id, person }).collect(),
    })
}

/// Nothing is granted against the rules, and nothing of an honest node's is refused without cause.
pub fn rules_hold(timeline: &Timeline, verdict: &mut Verdict) {
    let order = the_order(timeline);
    let liars: Vec<_> = timeline.liars.iter().map(|&liar| &timeline.record.names[liar]).collect();
    let mut model = Model::default();
    for entry in order.iter().filter(|entry| entry.decision != Decision::Other) {
        if entry.status == Outcome::Final {
            // What people sign goes by their draft's date, which a liar's own need not be near.
            let is_own_date = entry.signed_by.is_empty() || !liars.contains(&&entry.author);
            let is_dated_well =
                require(!is_own_date || !is_dated_ahead(entry), "it is dated ahead");
            let broken = grant(&mut model, entry).and(is_dated_well).err();
            verdict.expect(broken.is_none(), || {
                format!("granted although {}: {entry:?}", broken.unwrap_or_default())
            });
        } else {
            let is_excused = entry.expires_at == Some(entry.agreed_time)
                || entry.code.as_deref() == Some("dated_ahead") && is_dated_ahead(entry)
                || liars.contains(&&entry.author);
            verdict.expect(is_excused || grant(&mut model.clone(), entry).is_err(), || {
                format!("refused without cause: {entry:?}")
            });
        }
    }
    // With a register, only people's own requests are granted. No client of ours overrides.
    let tags = timeline.record.proposals.iter().map(|it| &it.tag);
    let asked: HashSet<_> = tags.chain(&timeline.record.boarding_tags).collect();
    let granted = order.iter().filter(|it| timeline.record.register && it.status == Outcome::Final);
    for entry in granted.filter(|it| it.decision != Decision::Other || !it.signed_by.is_empty()) {
        let was_asked = entry.reason.as_ref().is_some_and(|tag| asked.contains(tag));
        verdict.expect(was_asked && !entry.signed_by.is_empty(), || {
            format!("granted although nobody signed it: {entry:?}")
        });
    }
    for pair in order.windows(2) {
        verdict.expect(pair[0].agreed_time <= pair[1].agreed_time, || {
            format!("agreed time goes back at position {}", pair[1].position)
        });
    }
}

/// A node's list of lockouts is what the order gives at the position that the list names.
pub fn lists_match_the_order(timeline: &Timeline, verdict: &mut Verdict) {
    let record = timeline.record;
    let mut samples: Vec<_> = record.lockouts.iter().filter(|s| timeline.honest(s.node)).collect();
    samples.sort_by_key(|sample| sample.answer.position);
    let order = the_order(timeline);
    let (mut model, mut applied) = (Model::default(), 0);
    for sample in samples {
        let Some(position) = sample.answer.position.checked_sub(record.base()) else { continue };
        let position = position as usize;
        let Some(entries) = order.get(applied..position) else { break };
        // A grant that breaks a rule is the other check's to report.
        let granted = entries.iter().filter(|entry| entry.status == Outcome::Final);
        granted.for_each(|entry| _ = grant(&mut model, entry));
        applied = position;
        let mut listed: Vec<_> = sample.answer.lockouts.iter().collect();
        listed.retain(|lockout| !lockout.turbine.starts_with(TURBINE_PREFIX));
        listed.sort();
        verdict.expect(listed.into_iter().cloned().eq(listing(&model)), || {
            format!(
                "{}'s lockouts at position {} are not the order's",
                record.names[sample.node], sample.answer.position
            )
        });
    }
}
