//! Listing the alarms. `tidewatch_alarms` works them out.

use axum::extract::State;
use tidewatch_alarms::{Survey, is_unsure};
use tidewatch_api_types::Alarms;

use super::extract::{Json, Query};
use super::freshness::{Staleness, Tense};
use super::isolation_state::isolation_state;
use super::{Api, Problem};

/// The alarms that stand now, and those that are raised for people to acknowledge. It answers in a cut too.
#[utoipa::path(
    get, path = "/v1/alarms", tag = "fleet", params(Staleness),
    responses((status = OK, body = Alarms)),
)]
pub async fn alarms(
    State(api): State<Api>,
    Query(staleness): Query<Staleness>,
) -> Result<Json<Alarms>, Problem> {
    let sighted = api.pages.sighted.borrow().clone();
    let read = api.read(Tense::Past, staleness, move |node, status, now| {
        let survey = Survey::of(node, now, sighted.clone(), isolation_state);
        Ok((!is_unsure(node, now), status.as_of.into(), survey, node.incident_news()))
    });
    let (current, as_of, survey, news) = read.await?;
    // An incident that has ended is listed only among those that are raised.
    if !api.pages.annunciator.borrow().has_heard(news) {
        api.look_at_alarms().await?;
    }
    Ok(Json(Alarms { current, as_of, alarms: survey.into_alarms(), raised: api.pages.raised() }))
}
