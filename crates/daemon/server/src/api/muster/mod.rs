//! The muster's requests. `tidewatch_muster` has the rules, and this gathers what they are given.

mod closing;
mod facts;
mod notes;
mod rows;
mod trails;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use tidewatch_api_types::{
    DeclarationDraft, EndOfRollCall, EvidenceKind, Muster, MusterFilter, Mustered, Place,
    PlaceKind, RollCall, RollCalls, StartOfRollCall, Transfer,
};
use tidewatch_fleet::{Hash, MemberSet, Roster};
use tidewatch_ledger::{
    self as ledger, REASON_BYTES_MAX, ROLL_CALLS_NAMED_MAX, Refusal, Register, SIGHTED_MAX, Says,
    Topic, is_same_name,
};
use tidewatch_muster::{Mark, OpenRollCall, Work};
use tidewatch_node::Node;
use tidewatch_observed::Need;

pub(super) use self::closing::close_roll_calls;
use self::facts::Facts;
pub(super) use self::notes::Notes;
use self::rows::Vessels;
pub(super) use self::trails::Reader;
use super::access::Proposer;
use super::drafts::carries_signatures;
use super::extract::{Json, Query};
use super::freshness::{Staleness, Tense};
use super::observed::{aside, names};
use super::register::{explain, nearest};
use super::{Api, Problem};

/// Shorter ids of roll calls are too easily mistyped.
const ID_DIGITS_MIN: usize = 8;
/// A roll call can be ended in a stall too.
const PROOF_WAIT: Duration = Duration::from_secs(3);

fn register_of(node: &Node) -> Result<Arc<Register>, Problem> {
    node.ledger().register().cloned().ok_or_else(|| explain(Refusal::NoRegister, None))
}

/// `field` is where the client gave the name.
fn place_named(
    field: &str,
    given: &str,
    register: &Register,
    roster: &Roster,
) -> Result<ledger::Place, Problem> {
    let members = || roster.members.iter().map(|it| &it.name);
    let member = members().find(|it| it.eq_ignore_ascii_case(given));
    match (&*given.to_ascii_lowercase(), register.turbine(given), member) {
        ("ashore", ..) => Ok(ledger::Place::Ashore),
        ("unknown", ..) => Ok(ledger::Place::Unknown),
        (_, Ok(turbine), None) => Ok(ledger::Place::Turbine(turbine.name.clone())),
        (_, Ok(turbine), _) if turbine.name == given => {
            Ok(ledger::Place::Turbine(turbine.name.clone()))
        }
        (.., Some(member)) => Ok(ledger::Place::Member(member.clone())),
        _ => {
            let nearest = nearest(given, register.turbines().map(|it| &it.name).chain(members()));
            let detail = format!(
                "`{field}`: {given:?} is no turbine, no member, and not `ashore` or `unknown`. The nearest are {}",
                nearest.join(", ")
            );
            Err(Problem {
                nearest: nearest.into(),
                ..Problem::unprocessable("unknown_place", detail)
            })
        }
    }
}

fn picks(filter: &MusterFilter, place: Option<&Place>, person: &Mustered) -> bool {
    let is_there = |place: &Place| {
        let is_a_turbine = place.kind == PlaceKind::Turbine;
        let has_left_it =
            person.place.kind == PlaceKind::LeftTurbine && person.place.name == place.name;
        let has_a_lock = person.locks.iter().any(|it| Some(&it.turbine) == place.name.as_ref());
        let was_sent = person
            .disagrees
            .iter()
            .any(|it| it.kind == EvidenceKind::Dispatch && it.place == *place);
        person.place == *place || is_a_turbine && (has_left_it || has_a_lock || was_sent)
    };
    let has = |part: &String| {
        let texts = [&person.person, &person.full_name, &person.place.to_string()];
        texts.into_iter().chain(&person.crew).any(|it| it.to_lowercase().contains(part))
            || person.place.name.iter().chain(&person.crew).any(|it| is_same_name(it, part))
    };
    place.is_none_or(is_there)
        && filter.find.as_ref().is_none_or(has)
        && (!filter.unaccounted || person.accounted == Some(false))
}

impl Api {
    /// The members whose declarations this node may lack, and whether it has caught up since its start. Ask before
    /// the declarations are read, so that it vouches for them.
    async fn unheard(
        &self,
        staleness: Staleness,
        need: Need,
    ) -> Result<(MemberSet, bool), Problem> {
        let lacking = self.lacking(staleness, "", need).await?;
        Ok((lacking, self.node.telemetry().glance().progress.has_caught_up))
    }

    /// The members that have left the fleet since any of these began. What they saved in a cut will never arrive.
    async fn gone_since(
        &self,
        open: &[OpenRollCall],
        (roster, mark): (&Roster, Mark),
    ) -> Result<MemberSet, Problem> {
        let gone = MemberSet::from_iter(
            roster.iter().map(|it| it.0).filter(|&id| roster.active(id).is_none()),
        );
        let began = open.iter().map(|it| match it.start.seen() {
            Some(seen) => (seen.mark.fleet == mark.fleet).then_some(seen.mark.position),
            None => Some(0),
        });
        match began.min().filter(|_| !gone.is_empty()) {
            None => Ok(MemberSet::new()),
            // It began before a refounding.
            Some(None) => Ok(gone),
            Some(Some(position)) => {
                let before = self.node.archive(move |it| it.out_by(position)).await?;
                Ok(gone.iter().filter(|&id| !before.contains(id)).collect())
            }
        }
    }

    /// Every row, in any state of the node. A live node first fetches any lock that is final elsewhere.
    async fn headcount(&self) -> Result<Muster, Problem> {
        let _ = tokio::time::timeout(PROOF_WAIT, self.prove_latest()).await;
        self.muster(MusterFilter::default(), Staleness { stale: true }, |it| it).await
    }

    /// Refuses a declaration that no draft would have said, and the end of a roll call if more people are unaccounted
    /// for now than its signer was told.
    pub(super) async fn vet_for_the_muster(&self, says: &Says) -> Result<(), Problem> {
        match says {
            Says::Acknowledgement { .. } => Ok(()),
            Says::RollCall { reason, .. } => vet_reason(reason.as_deref()),
            Says::Sighting { people, place, .. } => {
                let to = match place {
                    ledger::Place::Turbine(name) | ledger::Place::Member(name) => name.clone(),
                    ledger::Place::Ashore | ledger::Place::Unknown => "unknown".into(),
                };
                let (listed, _) = self.resolve(Transfer { people: people.clone(), to }).await?;
                let detail = "`declaration.says` does not name its people as the register does";
                if listed == *people { Ok(()) } else { Err(Problem::invalid(detail)) }
            }
            Says::EndOfRollCall { ends, unaccounted: signed_for } => {
                let Muster { roll_calls, total, people, .. } = self.headcount().await?;
                let open = Vec::from_iter(
                    roll_calls.iter().map(|it| it.id).filter(|it| ends.contains(it)),
                );
                let unaccounted = rows::missing_from(&open, &people);
                let advice = "That is more than when its end was drafted, so it goes on";
                if unaccounted > *signed_for {
                    return Err(people_unaccounted(unaccounted, total, advice));
                }
                Ok(())
            }
        }
    }

    /// The people and the place, as the register spells them.
    async fn resolve(
        &self,
        Transfer { people: given, to }: Transfer,
    ) -> Result<(Vec<String>, ledger::Place), Problem> {
        if !(1..=SIGHTED_MAX).contains(&given.len()) {
            let count = given.len();
            return Err(Problem::invalid(format!(
                "`people` takes 1 to {SIGHTED_MAX} names, and has {count}"
            )));
        }
        let asked = given.clone();
        let look = self.node.with(move |node, _, _| {
            let register = register_of(node)?;
            // A lock can stand for somebody whom the register lacks.
            let has_strangers = asked.iter().any(|it| register.person(it).is_err());
            let work = if has_strangers { Work::of(node.ledger()) } else { Work::default() };
            Ok::<_, Problem>((register, node.ledger().roster().clone(), work))
        });
        let (register, roster, work) = look.await??;
        aside(move || {
            let mut people = Vec::new();
            for (index, name) in given.iter().enumerate() {
                let name = match register.person(name) {
                    Ok(person) => &person.name,
                    Err(_) if work.locks.contains_key(name) => name,
                    Err(unknown) => {
                        let problem = explain(unknown, Some(&register));
                        let detail = format!("`people[{index}]`: {}", problem.detail);
                        return Err(Problem { detail, ..problem });
                    }
                };
                people.extend(Some(name.clone()).filter(|it| !people.contains(it)));
            }
            Ok((people, place_named("to", &to, &register, &roster)?))
        })
        .await?
    }

    /// `then` runs on the thread that has counted, since printing thousands of rows takes as long.
    async fn muster<T: Send + 'static>(
        &self,
        mut filter: MusterFilter,
        staleness: Staleness,
        then: impl FnOnce(Muster) -> T + Send + 'static,
    ) -> Result<T, Problem> {
        // Commands always ask with `stale`, and a live node should not name every quiet member for want of a moment.
        let look = self.read(Tense::Past, staleness, |_, status, _| {
            Ok(Staleness { stale: status.state != tidewatch_node::State::Live })
        });
        let (lacking, has_caught_up) = self.unheard(look.await?, Need::RecentUrgent).await?;
        let (started, sightings) =
            (self.declared(Topic::RollCalls).await?, self.declared(Topic::Sightings).await?);
        let roll_calls = started.roll_calls();
        if filter.unaccounted && roll_calls.open.is_empty() {
            return Err(no_roll_call());
        }

        let unread = [&started, &sightings].map(|it| it.unread.clone()).concat();
        let (facts, trails) = self.facts(roll_calls, sightings).await?;
        let Facts { register, roster, mark, .. } = &facts;
        let place = filter.place.as_ref().map(|it| place_named("place", it, register, roster));
        let place = place.transpose()?;
        filter.find = filter.find.map(|it| it.trim().to_lowercase());

        let gone = self.gone_since(&facts.roll_calls.open, (roster, *mark)).await?;
        let unheard =
            BTreeSet::from_iter(names(roster, &lacking.union(&gone)).into_iter().chain(unread));
        aside(move || {
            let vessels = Vessels::of(&facts.roster);
            let mut people =
                rows::everyone(&facts.with(&trails), &vessels, &facts.pending_lock_offs);
            drop(trails);
            let (total, places) = (people.len(), rows::headcounts(&people));
            let listed = |it: &OpenRollCall| RollCall {
                unaccounted: Some(rows::missing_from(&[it.start.id], &people)),
                ..rows::roll_call(it)
            };
            let roll_calls = Vec::from_iter(facts.roll_calls.open.iter().map(listed));
            let unaccounted =
                roll_calls.first().map(|_| places.iter().map(|it| it.unaccounted).sum());
            let place = place.map(|it| vessels.place(&it));
            people.retain(|it| picks(&filter, place.as_ref(), it));
            let more = people.len().saturating_sub(filter.limit.unwrap_or(usize::MAX));
            people.truncate(people.len() - more);
            then(Muster {
                current: facts.is_current && has_caught_up,
                time: facts.time.into(),
                unheard: unheard.into_iter().collect(),
                roll_calls,
                total,
                unaccounted,
                places,
                people,
                more,
            })
        })
        .await
    }
}

fn vet_reason(reason: Option<&str>) -> Result<(), Problem> {
    if reason.is_some_and(|it| it.len() > REASON_BYTES_MAX) {
        return Err(Problem::invalid(format!("`reason` is longer than {REASON_BYTES_MAX} bytes")));
    }
    Ok(())
}

fn people_unaccounted(unaccounted: usize, total: usize, advice: &str) -> Problem {
    let detail = format!("the roll call has {unaccounted} of {total} unaccounted for. {advice}");
    Problem::new(StatusCode::CONFLICT, "people_unaccounted", detail)
}

fn no_roll_call() -> Problem {
    Problem::new(
        StatusCode::CONFLICT,
        "no_roll_call",
        "this node knows of no roll call that is under way",
    )
}

/// Everyone's place, with its source and its age, and the totals for each place.
///
/// It answers in a cut, from what this node has. It is never paged, and has as many rows as the register has people.
#[utoipa::path(
    get, path = "/v1/muster", tag = "muster", params(MusterFilter, Staleness),
    responses((status = OK, body = Muster)),
)]
pub async fn muster(
    State(api): State<Api>,
    Query(filter): Query<MusterFilter>,
    Query(staleness): Query<Staleness>,
) -> Result<Response, Problem> {
    api.muster(filter, staleness, |it| Json(it).into_response()).await
}

/// The roll calls that are under way. It is cheap enough to poll.
#[utoipa::path(
    get, path = "/v1/roll-calls", tag = "muster", params(Staleness),
    responses((status = OK, body = RollCalls)),
)]
pub async fn roll_calls(
    State(api): State<Api>,
    Query(staleness): Query<Staleness>,
) -> Result<Json<RollCalls>, Problem> {
    let look = api.read(Tense::Past, staleness, |node, status, _| {
        let is_live = status.state == tidewatch_node::State::Live;
        Ok((is_live, node.ledger().roster().clone(), Mark::of(node.ledger())))
    });
    let (is_live, roster, mark) = look.await?;
    let (lacking, has_caught_up) = api.unheard(staleness, Need::Values).await?;
    if !has_caught_up && !staleness.stale {
        let detail = "this node has started, and is still fetching what the others have signed";
        return Err(Problem::unavailable("not_current", detail));
    }
    let found = api.declared_at_a_glance(Topic::RollCalls).await?;
    let open = found.roll_calls().open;
    let gone = api.gone_since(&open, (&roster, mark)).await?;
    let unheard =
        BTreeSet::from_iter(names(&roster, &lacking.union(&gone)).into_iter().chain(found.unread));
    Ok(Json(RollCalls {
        roll_calls: open.iter().map(rows::roll_call).collect(),
        current: is_live && has_caught_up,
        unheard: unheard.into_iter().collect(),
    }))
}

/// Draft a sighting of people at a place. Anyone in the register may sign it, with `POST /v1/declarations`.
///
/// It answers the roll calls that this node knows of. It takes no lock off.
#[utoipa::path(
    post, path = "/v1/transfers", tag = "muster", request_body = Transfer,
    responses((status = OK, body = DeclarationDraft)),
)]
pub async fn transfer(
    State(api): State<Api>,
    Proposer(bearer): Proposer,
    Json(transfer): Json<Transfer>,
) -> Result<Json<DeclarationDraft>, Problem> {
    carries_signatures(&bearer)?;
    let (people, place) = api.resolve(transfer).await?;
    api.draft_sighting(people, place).await
}

/// Draft the start of a roll call. Anyone in the register may sign it, with `POST /v1/declarations`.
///
/// Everyone is then unaccounted for until a sighting answers it. It stays open until a supervisor ends it.
#[utoipa::path(
    post, path = "/v1/roll-calls", tag = "muster", request_body = StartOfRollCall,
    responses((status = OK, body = DeclarationDraft)),
)]
pub async fn start_roll_call(
    State(api): State<Api>,
    Proposer(bearer): Proposer,
    Json(StartOfRollCall { reason, again }): Json<StartOfRollCall>,
) -> Result<Json<DeclarationDraft>, Problem> {
    carries_signatures(&bearer)?;
    vet_reason(reason.as_deref())?;
    let open = api.declared(Topic::RollCalls).await?.roll_calls().open;
    if let Some(OpenRollCall { start, .. }) = open.iter().find(|it| !again && !it.is_reopened) {
        let (person, node, at) =
            (&start.person, &start.node, tidewatch_api_types::Time::from(start.at).0);
        let detail = format!(
            "{person} has started a roll call at {node}, and it has been under way since {at:.0}. To count afresh from nobody, ask with `again`"
        );
        return Err(Problem::new(StatusCode::CONFLICT, "roll_call_under_way", detail));
    }
    let replaced = open.iter().map(|it| &it.start).filter(|_| again).take(ROLL_CALLS_NAMED_MAX);
    let (replaces, dates): (_, Vec<_>) = replaced.map(|it| (it.id, it.at)).unzip();
    api.draft_declaration(Says::RollCall { reason, replaces }, dates).await
}

/// Draft the end of the roll calls that are under way, or of one. A supervisor signs it, with `POST /v1/declarations`.
#[utoipa::path(
    post, path = "/v1/roll-calls/end", tag = "muster", request_body = EndOfRollCall,
    responses((status = OK, body = DeclarationDraft)),
)]
pub async fn end_roll_call(
    State(api): State<Api>,
    Proposer(bearer): Proposer,
    Json(EndOfRollCall { anyway, only }): Json<EndOfRollCall>,
) -> Result<Json<DeclarationDraft>, Problem> {
    carries_signatures(&bearer)?;
    let counted = api.headcount().await?;
    let open = counted.roll_calls.iter().map(|it| it.id);
    let is_meant = |id: &Hash| {
        only.as_ref().is_none_or(|it| it.len() >= ID_DIGITS_MIN && id.to_string().starts_with(it))
    };
    // The oldest go first, so that no drill is left to stand for a later emergency.
    let ends = Vec::from_iter(open.rev().filter(is_meant).take(ROLL_CALLS_NAMED_MAX));
    if ends.is_empty() {
        let detail = format!(
            "`only` is not {ID_DIGITS_MIN} or more digits of the id of a roll call that is under way"
        );
        return Err(only.map_or_else(no_roll_call, |_| Problem { detail, ..no_roll_call() }));
    }
    let unaccounted = rows::missing_from(&ends, &counted.people);
    if unaccounted > 0 && !anyway {
        let advice = "To end it all the same, ask with `anyway`";
        return Err(people_unaccounted(unaccounted, counted.total, advice));
    }
    api.draft_declaration(Says::EndOfRollCall { ends, unaccounted }, None).await
}
