//! One request that hangs a crew's locks and answers with their permit.
//!
//! A lock says that its owner may be aboard, and one that is on before the turbine's isolation
//! report raises an alarm. So the node holds the signatures until it hears the report, and then
//! hangs them as *early locks*, which raise none. The report, the locks and the node's proof that
//! it is current are then agreed together.

use std::time::Duration;

use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use futures_util::future::join_all;
use tidewatch_api_types::{Boarding, Outcome, Permit, SignedLock};
use tidewatch_fleet::{Hash, Now};
use tidewatch_ledger::{Decision, Lockout};
use tidewatch_node::{Isolation, Node};
use tidewatch_storage::folder::tokens::Bearer;
use tokio::time::{Instant, sleep};

use super::access::{self, Proposer};
use super::extract::{Json, Path, Query};
use super::freshness::{Patience, Staleness, Tense, persist};
use super::short_id::ShortId;
use super::{Api, Problem, decisions, drafts, isolation_state, lockouts, permits, stops};
use crate::runtime::Stopped;

/// As many as a lockout has room for.
const LOCKS_MAX: usize = 24;
const NONE_HUNG: &str = "This request has hung no lock";
const NONE_ON: &str = "No lock of this request is known to be on";
const ANY_ON: &str = "Any lock of this request may be on";
const USUAL_WAIT: Duration = Duration::from_secs(60);
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// Hang a crew's locks, and get the permit that names them.
///
/// Each lock is a `lock_on` draft with its owner's signature. The node waits until the turbine has
/// a crew and its platform has given the isolation report, hangs the locks, and answers with the
/// permit. Each lock is judged alone. `proof_wait`, 60 unless given, is for all of that. Any answer
/// but 200 means: do NOT board. Its `detail` says which locks are on. The same request may be sent
/// again.
#[utoipa::path(
    post, path = "/v1/lockouts/{id}/boarding", tag = "decisions", request_body = Boarding,
    params(("id" = String, Path, description = "Its turbine, or its id."), Patience),
    responses(
        (status = OK, body = Permit),
        (status = CONFLICT, body = Problem, content_type = "application/problem+json",
            description = "With `not_safe_to_board`, or with the code of a lock's refusal."),
    ),
)]
pub async fn board(
    State(api): State<Api>,
    Proposer(bearer): Proposer,
    Path(given): Path<String>,
    Query(patience): Query<Patience>,
    headers: HeaderMap,
    Json(Boarding { locks }): Json<Boarding>,
) -> Result<Json<Permit>, Problem> {
    drafts::carries_signatures(&bearer)?;
    if locks.len() > LOCKS_MAX {
        return Err(Problem::invalid(format!("`locks` may have {LOCKS_MAX} items at most")));
    }
    let deadline = patience.deadline()?.unwrap_or_else(|| Instant::now() + USUAL_WAIT);
    let find = api.node.with(move |node, _, _| {
        let found = lockouts::find(node, &given).map(|it| it.id);
        found.map_err(|it| it.unless_behind(node.has_been_live()))
    });
    let name_people = async {
        let (lockout, mut people) = (find.await??, Vec::new());
        for (index, lock) in locks.iter().enumerate() {
            let person =
                owner(&api, lockout, lock).await.map_err(|it| of(&format!("lock {index}"), it))?;
            if people.contains(&person) {
                return Err(Problem::invalid(format!("{person} is named twice")));
            }
            people.push(person);
        }
        Ok::<_, Problem>((lockout, people))
    };
    let (lockout, people) = name_people.await.map_err(|it| with(it, NONE_HUNG))?;
    let prepare = async {
        if await_report(&api, lockout, ReportStage::Pending, deadline).await?
            == ReportStage::Pending
        {
            for lock in &locks {
                api.drafts.mark_as_early(&draft_of(lock)?).await?;
            }
        }
        // It may have been revoked during the wait.
        access::authenticate(&api.tokens, &headers).await.map(drop)
    };
    if let Err(problem) = prepare.await {
        return Err(with(problem, &locks_on(&api, lockout, &people, NONE_HUNG).await));
    }

    let hanging = join_all(locks.into_iter().map(|lock| hang(&api, &bearer, lock, deadline)));
    let (proof, verdicts) = tokio::join!(api.prove_by(&bearer, deadline), hanging);
    let permit = async {
        let faults = people.iter().zip(verdicts).filter_map(|(who, it)| Some(of(who, it.err()?)));
        faults.reduce(|first, next| with(first, &next.detail)).map_or(Ok(()), Err)?;
        proof?;
        await_report(&api, lockout, ReportStage::Final, deadline).await?;
        let lockout = lockout.to_string();
        let permit =
            persist(Some(deadline), || permits::issue(&api, &lockout, Some(deadline))).await?;
        match people.iter().find(|person| !permit.0.people.contains(person)) {
            Some(person) => Err(permits::refusal(format!(
                "{person} is not on the permit, which names only those of crew {} with a lock on",
                permit.0.crew
            ))),
            None => Ok(permit),
        }
    };
    match permit.await {
        Err(problem) => Err(with(problem, &locks_on(&api, lockout, &people, NONE_ON).await)),
        permit => permit,
    }
}

/// Which of these people's locks are on now. The request may be a repeat, so what it did itself says nothing.
async fn locks_on(api: &Api, lockout: Hash, people: &[String], otherwise: &str) -> String {
    let mut people = people.to_vec();
    let look = api.node.with(move |node, _, _| {
        let live = node.ledger().lockouts().find(|it| it.id == lockout);
        people
            .retain(|person| live.is_some_and(|it| it.locks.iter().any(|it| it.person == *person)));
        people.join(", ")
    });
    match look.await {
        Ok(nobody) if nobody.is_empty() => otherwise.into(),
        Ok(some) => format!("The locks of {some} were hung, and stay on until they take them off"),
        Err(Stopped) => ANY_ON.into(),
    }
}

/// For a problem that takes the place of a boarding's own answer.
pub(super) fn unanswered(problem: Problem) -> Problem {
    with(problem, ANY_ON)
}

/// Whose lock it is, if it is a lock on this lockout.
async fn owner(api: &Api, lockout: Hash, lock: &SignedLock) -> Result<String, Problem> {
    match api.drafts.decision_of(&draft_of(lock)?).await? {
        Decision::LockOn { lockout: on, person } if on == lockout => Ok(person),
        _ => Err(Problem::invalid("its draft is no `lock_on` of this lockout")),
    }
}

fn draft_of(lock: &SignedLock) -> Result<ShortId, Problem> {
    ShortId::try_from(lock.draft.clone()).map_err(Problem::invalid)
}

/// How far a turbine's isolation report has come.
#[derive(Clone, Copy, PartialEq, Eq)]
enum ReportStage {
    Pending,
    /// The turbine is safe by what this node has, or lacks only a heartbeat that is on its way.
    Final,
}

/// Returns once the isolation report has come as far as is `needed`, or further.
async fn await_report(
    api: &Api,
    lockout: Hash,
    needed: ReportStage,
    deadline: Instant,
) -> Result<ReportStage, Problem> {
    loop {
        let is_patient = Instant::now() < deadline;
        let look = api.read(Tense::Present, Staleness { stale: false }, move |node, _, now| {
            let lockout = lockouts::find(node, &lockout.to_string())?;
            match node.isolation(now)(lockout) {
                _ if lockout.dispatch.is_none() || !lockout.holds.is_empty() => {
                    Err(permits::not_safe())
                }
                // No other part's report can mend this one, so the crew is told at once.
                Isolation::NotIsolated if node.stopped()(lockout).is_none() => {
                    let state = isolation_state::isolation_state(
                        node.ledger(),
                        lockout,
                        Isolation::NotIsolated,
                    );
                    Err(permits::refusal(state.detail))
                }
                _ if needed == ReportStage::Pending
                    && lacks_only_pending_reports(node, now, lockout) =>
                {
                    Ok(Some(ReportStage::Pending))
                }
                _ if let Some(it) = stops::obstacle(node, now)(lockout) => {
                    let waits = is_patient && stops::may_pass(node, now, lockout, &it);
                    waits.then_some(None).ok_or_else(|| permits::refusal(it.detail))
                }
                known if known.allows_boarding() || known.is_awaited() => {
                    Ok(Some(ReportStage::Final))
                }
                Isolation::NoWord | Isolation::Unknown { .. } if is_patient => Ok(None),
                other => Err(permits::refusal(
                    isolation_state::isolation_state(node.ledger(), lockout, other).detail,
                )),
            }
        });
        match look.await {
            Ok(Some(report)) => return Ok(report),
            Err(it) if !is_patient || it.code != "not_current" => return Err(it),
            _ => sleep(LOOK_EVERY).await,
        }
    }
}

/// Whether the isolation reports that are pending here would make the turbine safe, with every part
/// of its group.
fn lacks_only_pending_reports(node: &Node, now: Now, lockout: &Lockout) -> bool {
    let (ledger, isolation) = (node.ledger(), node.isolation(now));
    let site = ledger.worksite(lockout);
    let parts = Vec::from_iter(site.lockouts());
    let will_be_safe = |part: &&Lockout| match isolation(part) {
        Isolation::NoWord => node.is_report_on_its_way(now, part),
        known => known.allows_boarding() || known.is_awaited(),
    };
    site.parts().all(|it| it.lockout.is_some())
        && parts.iter().any(|it| isolation(it) == Isolation::NoWord)
        && parts.iter().all(|it| it.holds.is_empty() && will_be_safe(it))
        && node.stopped()(lockout).is_none()
}

async fn hang(
    api: &Api,
    bearer: &Bearer,
    lock: SignedLock,
    deadline: Instant,
) -> Result<(), Problem> {
    // A signature that has been taken is proposed, even if the client hangs up.
    let signing =
        drafts::take_signature(api.clone(), bearer.clone(), draft_of(&lock)?, lock.signing);
    let draft =
        api.limits.caller(Some(&bearer.name)).spawn(signing).await.map_err(|_| Stopped)??;
    let id = draft.decision.ok_or_else(|| Problem::invalid("the draft needs another signature"))?;
    let record = decisions::await_verdict(api, id, Staleness { stale: true }, deadline).await;
    let record = record.map_err(|it| with(it, &format!("The lock, {id}, may yet go on")))?;
    match record.status {
        Outcome::Final => Ok(()),
        Outcome::Pending => Err(Problem::unavailable(
            "not_final",
            format!("the lock is still pending as {id}, and may yet go on"),
        )),
        Outcome::Refused => Err(Problem::new(
            StatusCode::CONFLICT,
            &record.code.unwrap_or_default(),
            record.detail.unwrap_or_default(),
        )),
    }
}

fn of(whose: &str, problem: Problem) -> Problem {
    Problem { detail: format!("{whose}: {}", problem.detail), ..problem }
}

fn with(problem: Problem, sequel: &str) -> Problem {
    Problem { detail: format!("{}. {sequel}", problem.detail.trim_end_matches('.')), ..problem }
}
