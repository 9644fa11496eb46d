//! Where everyone is: sightings and roll calls, which are declarations, beside the locks and dispatches of the order.
//!
//! Nothing here is read by a rule, by `safe_to_board` or by a permit. A sighting takes no lock off.

mod count;
mod roll_call;
#[cfg(test)]
mod tests;
mod trails;

use std::collections::BTreeSet;
use std::sync::Arc;

use axum::extract::State;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use tidewatch_api_types::{
    DeclarationDraft, EndOfRollCall, LockOff, LockOffState, Muster, MusterFilter, Mustered, Place,
    PlaceKind, RollCalls, StartOfRollCall, Transfer,
};
use tidewatch_fleet::{Now, Roster, Timestamp};
use tidewatch_ledger::{
    self as ledger, Decision, Declared, REASON_BYTES_MAX, Refusal, Register, SIGHTED_MAX, Says,
    Topic, canonical,
};
use tidewatch_node::Node;

use self::count::{Known, LockOn, Work};
use self::roll_call::UnderWay;
pub(super) use self::trails::Trails;
use super::access::Proposer;
use super::drafts::carries_signatures;
use super::extract::{Json, Query};
use super::freshness::{Staleness, Tense};
use super::observed::{aside, names};
use super::register::{explain, nearest};
use super::{Api, Problem};

impl Work {
    fn of(node: &Node, now: Now) -> Work {
        let mut work = Work::default();
        for lockout in node.ledger().lockouts() {
            let turbine = &lockout.turbine;
            let locks = lockout.locks.iter().map(|it| (&it.person, it.id, it.since));
            let held =
                lockout.holds.iter().filter_map(|it| Some((it.person()?, it.id, lockout.since)));
            for (person, id, since) in locks.chain(held) {
                let lock = LockOn { id, turbine: turbine.clone(), since };
                work.locks.entry(person.clone()).or_default().push(lock);
            }
            let sent = lockout.dispatch.as_ref();
            work.dispatches
                .extend(sent.map(|it| (canonical(&it.crew), (turbine.clone(), it.since))));
        }
        for proposal in node.pending() {
            let Decision::LockOff { lock } = proposal.decision() else { continue };
            let is_out_of_time =
                proposal.expires_at().is_some_and(|it| it < node.time_reached(now));
            let state =
                if is_out_of_time { LockOffState::OutOfTime } else { LockOffState::Pending };
            let tried = LockOff { state, asked: proposal.made().into() };
            let last = work.pending_lock_offs.entry(*lock).or_insert(tried);
            *last = std::cmp::max_by_key(*last, tried, |it| it.asked);
        }
        work
    }
}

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
        person.place == *place || is_a_turbine && (has_left_it || has_a_lock)
    };
    let has = |part: &String| {
        let texts = [&person.person, &person.full_name, &person.place.to_string()];
        texts.into_iter().chain(&person.crew).any(|it| it.to_lowercase().contains(part))
    };
    place.is_none_or(is_there)
        && filter.find.as_ref().is_none_or(has)
        && (!filter.unaccounted || person.accounted == Some(false))
}

impl Api {
    async fn roll_calls(&self) -> Result<UnderWay, Problem> {
        Ok(UnderWay::among(&self.declared(Topic::RollCalls).await?.all))
    }

    /// The sightings that their nodes may delete.
    pub(super) async fn outdated_sightings(
        &self,
        sightings: Vec<Arc<Declared>>,
        now: Timestamp,
    ) -> Result<Vec<Declared>, Problem> {
        let roll_calls = self.roll_calls().await?;
        aside(move || count::outdated(&sightings, &roll_calls, now).cloned().collect()).await
    }

    /// The totals alone, in any state of the node.
    async fn headcount(&self) -> Result<Muster, Problem> {
        let filter = MusterFilter { limit: Some(0), ..MusterFilter::default() };
        self.muster(filter, Staleness { stale: true }, |it| it).await
    }

    /// Refuses the end of a roll call if more people are unaccounted for now than its signer was told.
    pub(super) async fn recount_before_ending(&self, says: &Says) -> Result<(), Problem> {
        let Says::EndOfRollCall { ends, unaccounted: signed_for } = says else { return Ok(()) };
        let Muster { roll_calls, unaccounted, total, .. } = self.headcount().await?;
        let unaccounted = unaccounted.unwrap_or_default();
        if unaccounted <= *signed_for || roll_calls.iter().all(|it| !ends.contains(&it.id)) {
            return Ok(());
        }
        Err(people_unaccounted(
            unaccounted,
            total,
            "That is more than when its end was drafted, so it goes on",
        ))
    }

    /// `then` runs on the thread that has counted, since printing thousands of rows takes as long.
    async fn muster<T: Send + 'static>(
        &self,
        mut filter: MusterFilter,
        staleness: Staleness,
        then: impl FnOnce(Muster) -> T + Send + 'static,
    ) -> Result<T, Problem> {
        let look = self.read(Tense::Past, staleness, |node, status, now| {
            let roster = node.ledger().roster().clone();
            let is_live = status.state == tidewatch_node::State::Live;
            let standing = (is_live, status.position, node.fleet_time(now));
            Ok((register_of(node)?, roster, Work::of(node, now), standing))
        });
        let (register, roster, work, (is_live, position, time)) = look.await?;
        let place = filter
            .place
            .as_ref()
            .map(|it| place_named("place", it, &register, &roster))
            .transpose()?;
        filter.find = filter.find.map(|it| it.trim().to_lowercase());

        // Before the declarations are read, so that it vouches for them.
        let lacking = self.lacking(staleness, "", tidewatch_observed::Need::RecentUrgent).await?;
        let glance = self.node.telemetry().glance();
        let (roll_calls, sightings) =
            (self.roll_calls().await?, self.declared(Topic::Sightings).await?);
        if filter.unaccounted && roll_calls.newest().is_none() {
            return Err(no_roll_call());
        }
        let mut trails = self.trails.clone().lock_owned().await;
        trails.read_up_to(self, position).await?;
        let unheard = names(&roster, &lacking).into_iter().chain(sightings.unread);
        let unheard = Vec::from_iter(BTreeSet::from_iter(unheard));
        let current = is_live && glance.progress.has_caught_up && trails.is_whole();
        aside(move || {
            let (trails, sightings) = (&trails.by_person, &sightings.all);
            let known =
                Known { roster: &roster, work: &work, trails, sightings, roll_calls: &roll_calls };
            let mut people = known.everyone(&register);
            let (total, places) = (people.len(), count::headcounts(&people));
            let unaccounted =
                roll_calls.newest().map(|_| places.iter().map(|it| it.unaccounted).sum());
            let is_a_vessel = |name: &str| {
                roster.members.iter().any(|it| it.name == name && it.address.is_none())
            };
            let place = place.map(|it| count::place_of(&it, is_a_vessel));
            people.retain(|it| picks(&filter, place.as_ref(), it));
            let more = people.len().saturating_sub(filter.limit.unwrap_or(usize::MAX));
            people.truncate(people.len() - more);
            let (time, roll_calls) = (time.into(), roll_calls.listed());
            then(Muster {
                current,
                time,
                unheard,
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
    api.admit(Tense::Past, staleness).await?;
    let declared = api.declared_at_a_glance(Topic::RollCalls).await?;
    Ok(Json(RollCalls { roll_calls: UnderWay::among(&declared.all).listed() }))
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
    Json(Transfer { people: given, to }): Json<Transfer>,
) -> Result<Json<DeclarationDraft>, Problem> {
    carries_signatures(&bearer)?;
    if !(1..=SIGHTED_MAX).contains(&given.len()) {
        let count = given.len();
        return Err(Problem::invalid(format!(
            "`people` takes 1 to {SIGHTED_MAX} names, and has {count}"
        )));
    }
    let look = api
        .node
        .with(|node, _, _| Ok::<_, Problem>((register_of(node)?, node.ledger().roster().clone())));
    let (register, roster) = look.await??;
    let resolve = move || {
        let mut people = Vec::new();
        for (index, name) in given.iter().enumerate() {
            let person = register.person(name).map_err(|unknown| {
                let problem = explain(unknown, Some(&register));
                Problem { detail: format!("`people[{index}]`: {}", problem.detail), ..problem }
            })?;
            people.extend(Some(person.name.clone()).filter(|it| !people.contains(it)));
        }
        Ok::<_, Problem>((people, place_named("to", &to, &register, &roster)?))
    };
    let (people, place) = aside(resolve).await??;
    let follows = count::last_sighted(&api.declared(Topic::Sightings).await?.all, &people);
    let answers = api.roll_calls().await?.seals();
    api.draft_declaration(Says::Sighting { people, place, answers }, follows).await
}

/// Draft the start of a roll call. Anyone in the register may sign it, with `POST /v1/declarations`.
///
/// Everyone is then unaccounted for until a sighting answers it. It lapses after seven days.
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
    if reason.as_ref().is_some_and(|it| it.len() > REASON_BYTES_MAX) {
        return Err(Problem::invalid(format!("`reason` is longer than {REASON_BYTES_MAX} bytes")));
    }
    let under_way = api.roll_calls().await?;
    if let Some(Declared { person, node, .. }) = under_way.newest().filter(|_| !again) {
        let detail = format!(
            "{person} has started a roll call at {node}, and it is under way. To count afresh from nobody, ask with `again`"
        );
        return Err(Problem::new(StatusCode::CONFLICT, "roll_call_under_way", detail));
    }
    let follows = under_way.last_date();
    api.draft_declaration(Says::RollCall { reason, replaces: under_way.ids() }, follows).await
}

/// Draft the end of the roll calls that are under way. A supervisor signs it, with `POST /v1/declarations`.
#[utoipa::path(
    post, path = "/v1/roll-calls/end", tag = "muster", request_body = EndOfRollCall,
    responses((status = OK, body = DeclarationDraft)),
)]
pub async fn end_roll_call(
    State(api): State<Api>,
    Proposer(bearer): Proposer,
    Json(EndOfRollCall { anyway }): Json<EndOfRollCall>,
) -> Result<Json<DeclarationDraft>, Problem> {
    carries_signatures(&bearer)?;
    let counted = api.headcount().await?;
    let unaccounted = counted.unaccounted.ok_or_else(no_roll_call)?;
    if unaccounted > 0 && !anyway {
        let advice = "To end it all the same, ask with `anyway`";
        return Err(people_unaccounted(unaccounted, counted.total, advice));
    }
    let ends = counted.roll_calls.iter().map(|it| it.id).collect();
    api.draft_declaration(Says::EndOfRollCall { ends, unaccounted }, None).await
}
