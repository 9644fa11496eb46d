//! Gathering people's signatures.
//!
//! A *draft* is a request that waits at one node for those who must sign it, and is proposed when
//! the last of them has. Until then nothing is saved and the fleet knows nothing of it, so a draft
//! that is lost with its node costs only the asking again.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use data_encoding::BASE64URL_NOPAD;
use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Hash, MemberId, Signature, Timestamp};
use tidewatch_ledger::{
    Assertion, Consent, Decision, PersonalSignature, Refusal, Request, Role, Signer, words,
};
use tidewatch_node::Node;
use tokio::sync::Mutex;
use utoipa::ToSchema;

use super::access::Operator;
use super::decisions::{save, unless_forgotten};
use super::extract::{Json, Path, Query};
use super::freshness::{Staleness, Tense};
use super::register::explain;
use super::short_id::ShortId;
use super::{Api, Asked, Problem, Time};
use crate::runtime::{Caller, Stopped, WriteError};

const LIFE: Duration = Duration::from_secs(600);
/// For each token. A further one takes the place of its oldest.
const DRAFTS_MAX: usize = 128;

/// By challenge.
#[derive(Default)]
pub struct Drafts(Mutex<BTreeMap<Hash, Arc<Held>>>);

struct Held {
    operator: String,
    at: Timestamp,
    /// By uptime, since requests are not all dated by one clock.
    made: Duration,
    idempotency_key: String,
    /// Its client gave that key.
    may_repeat: bool,
    retracts: bool,
    /// It is a retraction that a person means to sign, even if it would stand without that.
    is_a_persons: bool,
    /// Locked while a signature is checked, so that two who sign at once are both counted.
    draft: Mutex<Draft>,
    /// It was handed to the node, which could not say whether it was saved.
    is_in_doubt: AtomicBool,
}

impl Held {
    /// A draft with no `decision` tells people that nothing is proposed, so that must be certain.
    fn shown(&self, draft: &Draft) -> Result<Draft, Problem> {
        if draft.decision.is_none() && self.is_in_doubt.load(Ordering::Relaxed) {
            let detail =
                "this node failed while saving it, so it may or may not have been proposed";
            return Err(Problem::unavailable("disk_failed", detail));
        }
        Ok(draft.clone())
    }
}

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Draft {
    /// Its 32 bytes are the challenge that people sign. On the signing page that is the SHA-256 of
    /// them and of the SHA-256 of each of `words`.
    #[schema(value_type = String)]
    pub id: Hash,
    pub kind: String,
    /// All that a signature agrees to, in sentences. Show them before anyone signs.
    pub words: Vec<String>,
    pub turbine: Option<String>,
    /// Who has yet to sign, such as `ada` or `a controller`.
    pub needs: Vec<String>,
    pub signed_by: Vec<String>,
    /// The decision that it became, once all had signed.
    #[schema(value_type = Option<String>)]
    pub decision: Option<Hash>,
    /// For a repeat of `isolated: false`: the decision that says it again. That is the one to follow.
    #[schema(value_type = Option<String>)]
    pub renewal: Option<Hash>,
    /// It can't be signed after this.
    pub expires_at: Time,
    /// The register's signing page, if it names one.
    #[serde(default)]
    pub signing_origin: Option<String>,
    /// A passkey counts for it only if it is used on that page.
    #[serde(default)]
    pub needs_signing_page: bool,
    /// With the next two, this lets a client work out the challenge and the words for itself.
    #[schema(value_type = Object)]
    pub request: Request,
    #[schema(value_type = String)]
    pub fleet: Hash,
    #[schema(value_type = u16)]
    pub via: MemberId,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct OpenDrafts {
    pub drafts: Vec<Draft>,
}

/// One person's signature, by a key file or by a passkey.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Signing {
    pub person: String,
    /// Ed25519, in hex.
    #[schema(value_type = Option<String>)]
    pub signature: Option<Signature>,
    pub passkey: Option<PasskeyAnswer>,
}

/// The `response` of `navigator.credentials.get`, each field in base64url.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct PasskeyAnswer {
    #[serde(rename = "authenticatorData")]
    pub authenticator_data: String,
    #[serde(rename = "clientDataJSON")]
    pub client_data: String,
    pub signature: String,
}

impl Signing {
    fn signature(&self, draft: &Draft) -> Result<PersonalSignature, Problem> {
        let bytes =
            |text: &String| BASE64URL_NOPAD.decode(text.as_bytes()).map_err(Problem::invalid);
        match (self.signature, &self.passkey) {
            (Some(signature), None) => Ok(PersonalSignature::File(signature)),
            (None, Some(PasskeyAnswer { authenticator_data, client_data, signature })) => {
                let parts = (bytes(authenticator_data)?, bytes(client_data)?, bytes(signature)?);
                let pack = |challenge| Assertion::pack(challenge, &parts.0, &parts.1, &parts.2);
                let assertion =
                    pack(words::challenge(draft.id, &draft.words)).or_else(|| pack(draft.id));
                let misfit =
                    || explain(Refusal::BadSignature { person: self.person.clone() }, None);
                assertion.map(PersonalSignature::Passkey).ok_or_else(misfit)
            }
            _ => Err(Problem::invalid("give either `signature` or `passkey`")),
        }
    }
}

impl Drafts {
    pub(super) async fn retracts(&self, id: &str) -> bool {
        let Ok(id) = ShortId::try_from(id.to_string()) else { return false };
        self.get(&id).await.is_ok_and(|held| held.retracts)
    }

    async fn get(&self, id: &ShortId) -> Result<Arc<Held>, Problem> {
        let all = self.0.lock().await;
        match all.range(id.range()).take(2).collect::<Vec<_>>()[..] {
            [(_, held)] => Ok(held.clone()),
            _ => Err(Problem::not_found(
                "this node has no such draft, or no longer. If it had, that may or may not have been \
                 proposed: look at what is pending, and at the order",
            )),
        }
    }
}

/// Start a decision that people must sign.
///
/// It takes what `POST /v1/decisions` takes, and is refused in the same ways. One that needs no
/// signature is proposed at once.
#[utoipa::path(
    post, path = "/v1/drafts", tag = "decisions", request_body = Asked,
    params(("Idempotency-Key" = Option<String>, Header,
        description = "If this node made a decision with the same key, the draft names that.")),
    responses((status = CREATED, body = Draft)),
)]
pub async fn create(
    State(api): State<Api>,
    Operator(operator): Operator,
    headers: HeaderMap,
    asked: Asked,
) -> Result<(StatusCode, Json<Draft>), Problem> {
    let key = asked.key(&headers)?;
    let may_repeat = key.is_some() && !asked.retracts();
    unless_forgotten(&api, may_repeat, begin(api.clone(), operator, asked, key)).await
}

async fn begin(
    api: Api,
    operator: String,
    asked: Asked,
    key: Option<String>,
) -> Result<(StatusCode, Json<Draft>), Problem> {
    let is_a_persons = asked.is_a_persons_retraction();
    let request = asked.resolve(&api, &operator, key.clone()).await?;
    let resolved = api.node.with(move |node, now, _| {
        let (ledger, time) = (node.ledger(), node.date_for(now, &request.decision));
        let origin = ledger.register().and_then(|it| it.signing_origin()).map(String::from);
        Ok::<_, Problem>((
            ledger.consent(&request, time),
            (origin, ledger.needs_signing_page(&request.decision)),
            request,
            now.uptime,
            ledger.first_fleet(),
            node.me(),
        ))
    });
    let (consent, (signing_origin, needs_signing_page), mut request, now, fleet, via) =
        resolved.await??;

    let mut all = api.drafts.0.lock().await;
    all.retain(|_, held| now < held.made + LIFE);
    // Two like requests are told apart by their times, so no two drafts here share one.
    let is_free = |at: &Timestamp| all.values().all(|held| held.at != *at);
    let at = (consent.at.0..).map(Timestamp).find(is_free).unwrap_or(consent.at);
    let turbine = consent.turbine.clone();
    request.consent = Some(Box::new(Consent { at, ..consent }));
    let (id, end) = (request.challenge(fleet, via), at.after(LIFE));
    let draft = Draft {
        id,
        kind: request.decision.kind().into(),
        words: words::request(&request),
        turbine,
        needs: Vec::new(),
        signed_by: Vec::new(),
        decision: None,
        renewal: None,
        expires_at: request.expires_at(at).map_or(end, |last| last.min(end)).into(),
        signing_origin,
        needs_signing_page,
        request: request.clone(),
        fleet,
        via,
    };
    let own: Vec<_> =
        all.iter().filter(|it| it.1.operator == operator).map(|(&id, it)| (it.made, id)).collect();
    if let Some((_, oldest)) = own.iter().min().filter(|_| own.len() >= DRAFTS_MAX) {
        all.remove(oldest);
    }
    let may_repeat = key.is_some();
    let idempotency_key = key.unwrap_or_else(|| request.draft_key(fleet, via));
    let held = Arc::new(Held {
        operator,
        at,
        made: now,
        idempotency_key,
        may_repeat,
        retracts: matches!(request.decision, Decision::Retraction(_)),
        is_a_persons,
        draft: Mutex::new(draft),
        is_in_doubt: AtomicBool::new(false),
    });
    all.insert(id, held.clone());
    drop(all);

    to_the_end(async move {
        let mut draft = held.draft.lock().await;
        if let Err(problem) = advance(&api, &held, &mut draft, request).await {
            api.drafts.0.lock().await.remove(&id);
            return Err(problem);
        }
        Ok((StatusCode::CREATED, Json(draft.clone())))
    })
    .await
}

/// A handler is dropped when its client hangs up, but a proposal that is being flushed goes on.
async fn to_the_end<T: Send + 'static>(
    work: impl Future<Output = Result<T, Problem>> + Send + 'static,
) -> Result<T, Problem> {
    Caller::current().spawn(work).await.map_err(|_| Stopped)?
}

/// Takes `request` as the draft's if it breaks no rule, and proposes it if nobody is left to sign.
async fn advance(
    api: &Api,
    held: &Held,
    draft: &mut Draft,
    request: Request,
) -> Result<(), Problem> {
    let (copy, key) = (request.clone(), held.idempotency_key.clone());
    let needs = match request.decision {
        Decision::Retraction(_) if !request.signatures().is_empty() => Vec::new(),
        Decision::Retraction(_) => {
            let is_a_persons = held.is_a_persons;
            api.node
                .with(move |node, now, _| reporters(node, now.wall, &copy, is_a_persons))
                .await?
        }
        _ => {
            let needs = api.node.recalling(key, move |node, now, earlier| match earlier {
                Some(_) => Ok(Vec::new()),
                None => node.screen_draft(now, &copy),
            });
            needs.await?.map_err(WriteError::Refused)?
        }
    };
    if needs.is_empty() {
        let consent = request.consent.clone().filter(|it| !it.signatures.is_empty());
        // One that nobody signs is proposed before its client knows its id.
        let key = (held.may_repeat || consent.is_some()).then(|| held.idempotency_key.clone());
        let signed = Request { consent, ..request.clone() };
        let saved = save(api, if held.retracts { signed.by_hand() } else { signed }, key).await;
        if let Err(WriteError::Disk(_) | WriteError::Stopped) = saved {
            held.is_in_doubt.store(true, Ordering::Relaxed);
        }
        let (decision, renewal) = saved?;
        (draft.decision, draft.renewal) = (Some(decision), renewal);
    }
    draft.needs = needs.iter().map(ToString::to_string).collect();
    draft.signed_by = request.signatures().iter().map(|(person, _)| person.clone()).collect();
    draft.request = request;
    Ok(())
}

/// Who is to sign a retraction. Whether it breaks a rule is left to the node, which takes one in
/// every state. On a lost disk it may not know that there is a register.
fn reporters(node: &Node, now: Timestamp, request: &Request, is_a_persons: bool) -> Vec<Signer> {
    let ledger = node.ledger();
    match is_a_persons && (ledger.register().is_some() || !node.has_been_live()) {
        true => vec![Signer::Role(Role::Technician)],
        false => ledger.screen_newcomer(node.me(), request, now).unwrap_or_default(),
    }
}

/// Sign a draft. With the last signature it is proposed, and saved before the answer.
///
/// A signature that is refused changes nothing, and one that is repeated is harmless.
#[utoipa::path(
    post, path = "/v1/drafts/{id}/signatures", tag = "decisions", request_body = Signing,
    params(("id" = String, Path)), responses((status = OK, body = Draft)),
)]
pub async fn sign(
    State(api): State<Api>,
    _: Operator,
    Path(id): Path<ShortId>,
    Json(signing): Json<Signing>,
) -> Result<Json<Draft>, Problem> {
    let held = api.drafts.get(&id).await?;
    let register = api.node.with(|node, _, _| node.ledger().register().cloned()).await?;
    let person =
        register.as_ref().ok_or(Refusal::NoRegister).and_then(|it| it.person(&signing.person));
    let retracts = held.retracts;
    let person = match person {
        Ok(person) => person.name.clone(),
        // They may have been enrolled since this node last heard.
        Err(_) if retracts => signing.person.clone(),
        Err(refusal) => return Err(explain(refusal, register.as_deref())),
    };

    to_the_end(async move {
        let mut draft = held.draft.lock().await;
        let (signed, mut request) = ((person, signing.signature(&draft)?), draft.request.clone());
        if draft.decision.is_none() && !request.signatures().contains(&signed) {
            let (decision, expires_at) = (request.decision.clone(), draft.expires_at);
            let now =
                api.node.with(move |node, now, _| (now.uptime, node.date_for(now, &decision)));
            let (uptime, time) = now.await?;
            if !retracts && (uptime > held.made + LIFE || Time::from(time) > expires_at) {
                // One that may have been proposed must not be called refused.
                held.shown(&draft)?;
                return Err(explain(Refusal::Expired, None));
            }
            request.consent.iter_mut().for_each(|consent| consent.signatures.push(signed.clone()));
            let advancing = advance(&api, &held, &mut draft, request);
            unless_forgotten(&api, held.may_repeat, advancing).await?;
        }
        held.shown(&draft).map(Json)
    })
    .await
}

/// A draft, and the decision that it became.
#[utoipa::path(
    get, path = "/v1/drafts/{id}", tag = "decisions",
    params(("id" = String, Path), Staleness), responses((status = OK, body = Draft)),
)]
pub async fn draft(
    State(api): State<Api>,
    Path(id): Path<ShortId>,
    Query(staleness): Query<Staleness>,
) -> Result<Json<Draft>, Problem> {
    api.read(Tense::Past, staleness, |_, _, _| Ok(())).await?;
    let held = api.drafts.get(&id).await?;
    held.shown(&*held.draft.lock().await).map(Json)
}

/// The drafts at this node that someone has signed and that wait for someone else, oldest first.
#[utoipa::path(
    get, path = "/v1/drafts", tag = "decisions", params(Staleness),
    responses((status = OK, body = OpenDrafts)),
)]
pub async fn open(
    State(api): State<Api>,
    Query(staleness): Query<Staleness>,
) -> Result<Json<OpenDrafts>, Problem> {
    let now = api.read(Tense::Past, staleness, |node, _, now| Ok(node.time_reached(now))).await?;
    let now = Time::from(now);
    let mut all: Vec<_> = api.drafts.0.lock().await.values().cloned().collect();
    all.sort_by_key(|held| (held.made, held.at));
    let mut drafts = Vec::new();
    for held in all {
        let draft = held.draft.lock().await;
        if draft.decision.is_none() && !draft.signed_by.is_empty() && now <= draft.expires_at {
            drafts.extend(held.shown(&draft));
        }
    }
    Ok(Json(OpenDrafts { drafts }))
}
