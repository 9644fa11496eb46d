//! The register as clients read and change it. A row here is also a line of its CSV files.

use std::collections::BTreeSet;

use axum::extract::State;
use axum::http::StatusCode;
use tidewatch_api_types::record::name;
use tidewatch_api_types::{Offer, Register};
use tidewatch_ledger::{self as ledger, Refusal, canonical};

use super::extract::{Json, Query};
use super::freshness::{Staleness, Tense};
use super::{Api, Problem};

const NEAREST_MAX: usize = 3;

/// The turbines, crews and people that the fleet knows. A trial fleet with none answers 404.
#[utoipa::path(
    get, path = "/v1/register", tag = "fleet", params(Staleness),
    responses((status = OK, body = Register)),
)]
pub async fn register(
    State(api): State<Api>,
    Query(staleness): Query<Staleness>,
) -> Result<Json<Register>, Problem> {
    let held = api.read(Tense::Past, staleness, |node, status, _| {
        let ledger = node.ledger();
        let offers = ledger.offers().map(|offer| Offer {
            person: offer.person.clone(),
            key: offer.key.to_string(),
            fingerprint: offer.key.fingerprint(),
            via: name(ledger.roster(), offer.via),
            until: offer.until.into(),
        });
        Ok((
            ledger.register().cloned(),
            offers.collect(),
            (ledger.revisions().cloned(), ledger.plants().map(|all| all.cloned().collect())),
            ledger.unfinished_groups().cloned().collect(),
            status.state,
        ))
    });
    let (register, offers, (revisions, plants), unfinished_groups, state) = held.await?;
    let none = Refusal::NoRegister;
    let register =
        register.ok_or_else(|| Problem::new(StatusCode::NOT_FOUND, none.code(), none))?;
    Ok(Json(Register {
        current: state == tidewatch_node::State::Live,
        domain: register.domain().map(String::from),
        signing_origin: register.signing_origin().map(String::from),
        turbines: register.turbines().map(Into::into).collect(),
        crews: register.crews().map(Into::into).collect(),
        people: register.people().map(Into::into).collect(),
        offers,
        revisions,
        plants,
        unfinished_groups,
    }))
}

/// A refusal before anything was signed. An unknown name comes with the nearest known ones.
pub fn explain(refusal: Refusal, register: Option<&ledger::Register>) -> Problem {
    let all = register.iter();
    let nearest = match &refusal {
        Refusal::UnknownTurbine { name } => {
            nearest(name, all.flat_map(|it| it.turbines()).map(|it| &it.name))
        }
        Refusal::UnknownCrew { name } => {
            nearest(name, all.flat_map(|it| it.crews()).map(|it| &it.name))
        }
        Refusal::UnknownPerson { name } => {
            nearest(name, all.flat_map(|it| it.people()).map(|it| &it.name))
        }
        Refusal::UnknownGroup { name } => {
            let groups = all.flat_map(|it| it.turbines()).flat_map(|it| &it.groups);
            nearest(name, BTreeSet::from_iter(groups).into_iter())
        }
        Refusal::UnsoundRegister { .. } => Vec::new(),
        _ => {
            let conflicts_with = refusal.conflicts_with();
            return Problem {
                conflicts_with,
                ..Problem::new(StatusCode::CONFLICT, refusal.code(), refusal)
            };
        }
    };
    let detail = match nearest.is_empty() {
        true => refusal.to_string(),
        false => format!("{refusal}. The nearest are {}", nearest.join(", ")),
    };
    Problem { nearest: nearest.into(), ..Problem::unprocessable(refusal.code(), detail) }
}

pub(super) fn nearest<'a>(given: &str, known: impl Iterator<Item = &'a String>) -> Vec<String> {
    // Comparing takes the product of two lengths, and this is on the node's thread.
    let given: String = given.chars().take(64).collect();
    let (typed, wanted) = (given.to_ascii_uppercase(), canonical(&given));
    let distance = |name: &String| {
        let as_typed = strsim::osa_distance(&typed, &name.to_ascii_uppercase());
        as_typed + strsim::osa_distance(&wanted, &canonical(name))
    };
    let mut ranked: Vec<_> = known.map(|name| (distance(name), name)).collect();
    ranked.sort_unstable();
    ranked.into_iter().take(NEAREST_MAX).map(|(_, name)| name.clone()).collect()
}
