//! The HTTP API. `docs/reference/api.md` describes it for those who call it.
//!
//! Each handler carries its own OpenAPI description, and [`routes`] builds the router and the
//! description from one list, so that neither can have a route that the other lacks.

pub mod access;
mod alarm_stream;
mod alarms;
mod asked;
mod boarding;
mod body;
mod carriers;
mod client_socket;
mod companions;
mod connections;
mod console;
mod countersigning;
mod decisions;
mod declarations;
mod drafts;
mod export;
pub mod extract;
mod for_bridges;
pub mod freshness;
mod gate;
mod health;
mod history;
mod isolation;
mod isolation_state;
mod keeping;
mod late;
mod limits;
mod listen;
mod listening;
mod lockouts;
mod metrics;
mod muster;
mod observed;
mod order;
mod outages;
mod paging;
mod paths;
mod permits;
mod proofs;
mod readings;
mod register;
mod retracting;
mod search;
mod short_id;
mod signing_origin;
pub mod sources;
mod status;
mod stops;
mod traces;
mod traffic;
mod trend;
mod unions;
mod vitals;
pub mod what_if;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Bytes;
use axum::http::{Method, StatusCode, Uri, header};
use axum::routing::get;
use axum::{Router, middleware};
use prometheus_client::metrics::histogram::Histogram;
use tidewatch_api_types::*;
use tidewatch_storage::folder::Folder;
use tidewatch_storage::folder::tokens::Tokens;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityRequirement, SecurityScheme};
use utoipa::openapi::{ContentBuilder, Info, Ref, RefOr, ResponseBuilder};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

pub use self::asked::Asked;
pub use self::listen::{Listener, certificate_dates, security};
pub(crate) use self::readings::left_out;
pub use self::search::{Filter, csv_header, csv_row};
use crate::runtime::Handle;

/// About 100 KB, and a millisecond or two of the node's thread.
const PAGE_RECORDS_MAX: usize = 200;

/// Entries that the node fetches, where it would have ordered them, come with no news. So whoever
/// waits for news also looks this often.
const RECHECK: Duration = Duration::from_secs(1);

/// What every handler can reach.
#[derive(Clone)]
pub struct Api {
    node: Handle,
    folder: Folder,
    tokens: gate::Gate,
    time_to_order: Histogram,
    vitals: Arc<vitals::Last>,
    history: Arc<history::Shared>,
    limits: Arc<limits::Limits>,
    drafts: Arc<drafts::Drafts>,
    declarations: Arc<declarations::Declarations>,
    health: Arc<health::Health>,
    companions: Arc<companions::Companions>,
    trails: Arc<muster::Reader>,
    notes: Arc<muster::Notes>,
    late: Arc<late::Notes>,
    pages: paging::Pages,
    traffic: tokio::sync::watch::Sender<Traffic>,
    uplinks: Arc<[tidewatch_storage::folder::UplinkConfig]>,
    start: u32,
    /// As they were at the start.
    folder_mark: Option<u32>,
    signing_origin: Arc<signing_origin::Note>,
    certificate_end: Option<tidewatch_fleet::Timestamp>,
}

/// Answers clients `until` that has come, and then those whose calls are under way.
pub async fn serve(
    listener: Listener,
    folder: Folder,
    node: Handle,
    until: impl Future<Output = ()>,
) -> io::Result<()> {
    listener.serve(start(folder, node)?, until).await
}

/// Spawns the API's chores, and gives what answers its requests.
pub fn start(folder: Folder, node: Handle) -> io::Result<Router> {
    let tokens = gate::Gate::open(Tokens::at(folder.path()))?;
    let config = folder.config().map_err(io::Error::other)?;
    let (retention, interests) = (config.history, config.interests().map_err(io::Error::other)?);
    let api = Api {
        node,
        pages: paging::Pages::open(&folder),
        late: late::Notes::open(&folder).into(),
        companions: companions::Companions::open(&folder).into(),
        folder_mark: folder.mark(),
        signing_origin: signing_origin::Note::read(&folder).into(),
        certificate_end: certificate_dates(&folder, &config).map(|it| *it.end()),
        folder,
        tokens,
        time_to_order: metrics::time_to_order(),
        vitals: Arc::default(),
        history: Arc::default(),
        limits: Arc::default(),
        drafts: Arc::default(),
        declarations: Arc::default(),
        health: Arc::default(),
        trails: Arc::default(),
        notes: Arc::default(),
        traffic: Default::default(),
        uplinks: config.uplinks().into(),
        start: rand::random(),
    };
    tokio::spawn(vitals::follow(api.clone()));
    tokio::spawn(paging::follow(api.clone()));
    tokio::spawn(muster::close_roll_calls(api.clone()));
    tokio::spawn(signing_origin::keep(api.clone()));
    tokio::spawn(traffic::govern(api.clone(), interests, config.monthly_gb));
    tokio::spawn(history::answer_questions(api.clone()));
    tokio::spawn(keeping::run_errands(api.clone(), retention));
    tokio::spawn(history::expire(api.clone(), retention));
    tokio::spawn(history::keep_indexes(api.clone()));
    tokio::spawn(sources::keep_list(api.clone()));
    tokio::spawn(health::report(api.clone()));
    tokio::spawn(companions::keep(api.clone()));
    tokio::spawn(late::keep(api.clone()));
    tokio::spawn(metrics::time_proposals(api.clone()));
    Ok(router(api))
}

fn routes() -> OpenApiRouter<Api> {
    OpenApiRouter::default()
        .routes(routes!(status::status))
        .routes(routes!(status::whoami))
        .routes(routes!(lockouts::lockouts))
        .routes(routes!(lockouts::situation))
        .routes(routes!(isolation::isolation))
        .routes(routes!(listening::listening))
        .routes(routes!(permits::permit))
        .routes(routes!(boarding::board))
        .routes(routes!(permits::attesters))
        .routes(routes!(alarms::alarms))
        .routes(routes!(alarm_stream::stream))
        .routes(routes!(alarm_stream::acknowledgement))
        .routes(routes!(register::register))
        .routes(routes!(drafts::create, drafts::open))
        .routes(routes!(drafts::draft))
        .routes(routes!(drafts::sign))
        .routes(routes!(drafts::withdraw))
        .routes(routes!(declarations::declare))
        .routes(routes!(muster::muster))
        .routes(routes!(muster::transfer))
        .routes(routes!(muster::roll_calls, muster::start_roll_call))
        .routes(routes!(muster::end_roll_call))
        .routes(routes!(status::members))
        .routes(routes!(health::health))
        .routes(routes!(health::member_metrics))
        .routes(routes!(what_if::what_if))
        .routes(routes!(proofs::finality))
        .routes(routes!(proofs::equivocations))
        .routes(routes!(proofs::checkpoint))
        .routes(routes!(decisions::propose, decisions::keyed))
        .routes(routes!(decisions::decision))
        .routes(routes!(decisions::pending))
        .routes(routes!(observed::write, observed::read))
        .routes(routes!(observed::stream))
        .routes(routes!(history::history))
        .routes(routes!(trend::trend))
        .routes(routes!(export::export))
        .routes(routes!(order::order))
        .routes(routes!(search::order_csv))
        .routes(routes!(order::order_stream))
}

fn router(api: Api) -> Router {
    // Made once, since anyone may ask for it.
    let described = Bytes::from(description().to_string());
    Router::from(routes())
        .merge(console::routes())
        .route("/metrics", get(metrics::metrics))
        .route("/openapi.json", get(([(header::CONTENT_TYPE, "application/json")], described)))
        .fallback(async |uri: Uri| {
            Problem::not_found(format!("nothing is at {}. /openapi.json lists all", uri.path()))
        })
        .method_not_allowed_fallback(async |method: Method| {
            let detail = format!("this path does not take {method}");
            Problem::new(StatusCode::METHOD_NOT_ALLOWED, "method_not_allowed", detail)
        })
        .layer(middleware::from_fn_with_state(api.clone(), access::guard))
        .with_state(api)
}

/// Adds what is true of every route: it needs a token, and it fails with a [`Problem`].
fn description() -> serde_json::Value {
    let mut description = routes().into_openapi();
    description.info = Info::new("Tidewatch", env!("CARGO_PKG_VERSION"));
    description.security = Some(vec![SecurityRequirement::new("token", [""; 0])]);
    let components = description.components.get_or_insert_default();
    components
        .add_security_scheme("token", SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer)));
    components.schemas.insert("Problem".into(), <Problem as utoipa::PartialSchema>::schema());
    components
        .schemas
        .insert("AlarmsState".into(), <AlarmsState as utoipa::PartialSchema>::schema());

    let problem = ContentBuilder::new().schema(Some(Ref::from_schema_name("Problem"))).build();
    let failure = ResponseBuilder::new()
        .description("A failure, with a stable `code`.")
        .content(Problem::MEDIA_TYPE, problem)
        .build();
    for path in description.paths.paths.values_mut() {
        for operation in [&mut path.get, &mut path.post].into_iter().flatten() {
            for response in operation.responses.responses.values_mut() {
                // OpenAPI requires one, and a plain answer is described by its summary.
                if let RefOr::T(response) = response
                    && response.description.is_empty()
                {
                    response.description = operation.summary.clone().unwrap_or_default();
                }
            }
            operation.responses.responses.insert("default".into(), failure.clone().into());
        }
    }
    let mut description = serde_json::json!(description);
    let schemas = description["components"]["schemas"].as_object_mut();
    let spelt = schemas.and_then(|schemas| unions::spell_out(schemas, "Asked", "Decision"));
    spelt.expect("a request is a tagged enum beside common fields");
    description
}
