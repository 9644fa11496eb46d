//! Gathering people's signatures.
//!
//! A *draft* is a request that waits at one node for those who must sign it, and is proposed when
//! the last of them has. Until then nothing is saved and the fleet knows nothing of it, so a draft
//! that is lost with its node costs only the asking again. A few kinds can be
//! [countersigned](super::countersigning) at any other node.
//!
//! A `person` token carries only what is signed, so a word that it asks for waits for a supervisor.
//! People sign NOT isolated for a turbine's name, since an id may mean none by the time it is ordered.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use data_encoding::BASE64URL_NOPAD;
use tidewatch_api_types::Changes;
use tidewatch_api_types::{Draft, OpenDrafts, PasskeyAnswer, Signing};
use tidewatch_fleet::{Hash, MemberId, Rules, Timestamp};
use tidewatch_ledger::{
    Amendment, Assertion, Consent, Decision, Person, PersonalKey, PersonalSignature, Proposal,
    Refusal, Register, Request, Retracted, Role, Signer, words,
};
use tidewatch_node::{Known, Node, ProposeError};
use tidewatch_storage::folder::tokens::{self, Bearer};
use tokio::sync::{Mutex, MutexGuard};

use super::access::Proposer;
use super::countersigning;
use super::decisions::{ensure_it_stands, known, save, unless_forgotten};
use super::extract::{Json, Path, Query};
use super::freshness::{Staleness, Tense};
use super::register::explain;
use super::short_id::ShortId;
use super::{Api, Asked, Problem, Time};
use crate::runtime::WriteError;

const LIFE: Duration = Duration::from_secs(600);
/// For each token. A further one takes the place of its oldest.
const DRAFTS_MAX: usize = 128;
/// Older rules refuse a signature on a word that needs none.
const RULES_OF_SIGNED_WORDS: Rules = 7;
/// Older rules let a row replace one that its signers never saw.
const RULES_OF_PREMISES: Rules = 7;

#[derive(Default)]
pub struct Drafts {
    by_challenge: Mutex<BTreeMap<Hash, Arc<Held>>>,
    /// The last that were ended with a signature on them, oldest first: see [`Draft::to_withdraw`].
    ended: Mutex<VecDeque<(Draft, Proposal)>>,
}

struct Held {
    operator: String,
    at: Timestamp,
    /// By uptime, since requests are not all dated by one clock.
    made: Duration,
    /// How far the order had come by then.
    position: u64,
    idempotency_key: String,
    /// Its client gave that key.
    may_repeat: bool,
    retracts: bool,
    /// It is a retraction that counts as a person's even with no signature.
    is_by_hand: bool,
    /// It is a word or a retraction that a person means to sign, even if it would stand without that.
    is_a_persons: bool,
    /// Whether its token may propose it with no signature.
    unsigned: Result<(), Problem>,
    is_withdrawn: AtomicBool,
    /// The tokens that have brought it a signature which counts.
    carriers: Mutex<Vec<String>>,
    /// A change of the register, as it was asked for.
    changes: Option<Changes>,
    /// Locked while a signature is checked, so that two who sign at once are both counted.
    draft: Mutex<Draft>,
    /// What the node said, if it may have sent it without saving it.
    doubt: OnceLock<Problem>,
}

impl Held {
    /// A draft with no `decision` tells people that nothing is proposed, so that must be certain.
    fn shown(&self, draft: &Draft) -> Result<Draft, Problem> {
        match self.doubt.get() {
            Some(problem) if draft.decision.is_none() => Err(problem.clone()),
            _ => Ok(draft.clone()),
        }
    }

    /// Another draft under its idempotency key may have become its decision.
    async fn latest(&self, api: &Api) -> Result<MutexGuard<'_, Draft>, Problem> {
        let mut draft = self.draft.lock().await;
        if draft.decision.is_none() && self.may_repeat && !self.retracts {
            let (key, request) = (self.idempotency_key.clone(), draft.request.clone());
            draft.decision = api.node.repeated(key, request).await?;
            if draft.decision.is_some() {
                draft.needs.clear();
            }
        }
        Ok(draft)
    }

    async fn withdraw(&self, api: &Api) -> Result<Draft, Problem> {
        let draft = self.latest(api).await?;
        let shown = self.shown(&draft)?;
        if shown.decision.is_none() {
            if self.retracts {
                return Err(explain(Refusal::NotWithdrawable, None));
            }
            self.is_withdrawn.store(true, Ordering::Relaxed);
            api.drafts.by_challenge.lock().await.remove(&shown.id);
        }
        Ok(shown)
    }

    /// A like decision that had its verdict before this was begun was another wish. One that lost has done nothing.
    async fn may_be_a_try_at(&self, api: &Api, decision: Hash) -> Result<bool, Problem> {
        Ok(match known(api, decision).await? {
            Ok(Some(Known::Ordered(it))) => it.refusal.is_none() && it.position > self.position,
            _ => true,
        })
    }

    /// What a change of the register left blank was filled in when it was drafted, and must not undo a later one.
    fn ensure_not_overtaken(
        &self,
        drafted: &Decision,
        register: Option<&Register>,
    ) -> Result<(), Problem> {
        let (Some(changes), Decision::Register(drafted)) = (self.changes.clone(), drafted) else {
            return Ok(());
        };
        let rows = |it: Amendment| (it.turbines, it.crews, it.people);
        if changes.amendment_of(register).is_ok_and(|it| rows(it) == rows(*drafted.clone())) {
            return Ok(());
        }
        let detail =
            "a row has changed since this was drafted, and this would undo that. Ask again";
        Err(Problem::new(StatusCode::CONFLICT, Refusal::NotAsSigned.code(), detail))
    }
}

fn key_of(signing: &Signing) -> Option<PersonalKey> {
    signing.key.as_ref()?.parse().ok()
}

pub(super) fn signer_of<'a>(
    signing: &Signing,
    register: Option<&'a Register>,
) -> Result<&'a Person, Refusal> {
    let register = register.ok_or(Refusal::NoRegister)?;
    let key = key_of(signing);
    let owner = register.people().find(|it| key.is_some() && it.key == key);
    owner.map_or_else(|| register.person(&signing.person), Ok)
}

pub(super) fn signature_of(
    signing: &Signing,
    id: Hash,
    lines: &[String],
) -> Result<PersonalSignature, Problem> {
    let bytes = |text: &String| BASE64URL_NOPAD.decode(text.as_bytes()).map_err(Problem::invalid);
    match (signing.signature, &signing.passkey) {
        (Some(signature), None) => Ok(PersonalSignature::File(signature)),
        (None, Some(PasskeyAnswer { authenticator_data, client_data, signature })) => {
            let parts = (bytes(authenticator_data)?, bytes(client_data)?, bytes(signature)?);
            let pack = |challenge| Assertion::pack(challenge, &parts.0, &parts.1, &parts.2);
            let assertion = pack(words::challenge(id, lines))
                .or_else(|| pack(id))
                .or_else(|| Assertion::whole(&parts.0, &parts.1, &parts.2));
            let misfit = || explain(Refusal::BadSignature { person: signing.person.clone() }, None);
            assertion.map(PersonalSignature::Passkey).ok_or_else(misfit)
        }
        _ => Err(Problem::invalid("give either `signature` or `passkey`")),
    }
}

/// What a request is shown as, before anyone's signature is counted.
pub(super) fn unsigned(
    node: &Node,
    request: Request,
    via: MemberId,
    signing_origin: Option<String>,
) -> Draft {
    let (ledger, consent) = (node.ledger(), request.consent.as_deref());
    let (fleet, at) = (ledger.first_fleet(), consent.map_or(Timestamp(0), |it| it.at));
    Draft {
        id: request.challenge(fleet, via),
        kind: request.kind().into(),
        words: ledger.words()(&request),
        turbine: consent.and_then(|it| it.turbine.clone()),
        needs: Vec::new(),
        signed_by: Vec::new(),
        decision: None,
        renewal: None,
        to_withdraw: None,
        expires_at: request.expires_at(at).into_iter().fold(at.after(LIFE), Timestamp::min).into(),
        signing_origin,
        needs_signing_page: ledger.needs_signing_page(&request.decision),
        request,
        fleet,
        via,
    }
}

pub(super) fn take_request(draft: &mut Draft, request: Request, needs: &[Signer]) {
    draft.needs = needs.iter().map(ToString::to_string).collect();
    draft.signed_by = request.signatures().iter().map(|(person, _)| person.clone()).collect();
    draft.request = request;
}

impl Drafts {
    pub(super) async fn ended(&self, id: Hash) -> Option<Proposal> {
        self.ended.lock().await.iter().map(|it| &it.1).find(|it| it.id() == id).cloned()
    }

    pub(super) async fn decision_of(&self, id: &ShortId) -> Result<Decision, Problem> {
        Ok(self.get(id).await?.draft.lock().await.request.decision.clone())
    }

    /// For a lock that is hung while its turbine's word is pending. Nobody's signature covers the mark.
    pub(super) async fn mark_as_early(&self, id: &ShortId) -> Result<(), Problem> {
        self.get(id).await?.draft.lock().await.request.after =
            Some(tidewatch_node::early_lock_mark());
        Ok(())
    }

    pub(super) async fn retracts(&self, id: &str) -> bool {
        let Ok(id) = ShortId::try_from(id.to_string()) else { return false };
        self.get(&id).await.is_ok_and(|held| held.retracts)
    }

    async fn get(&self, id: &ShortId) -> Result<Arc<Held>, Problem> {
        let all = self.by_challenge.lock().await;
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
    responses(
        (status = CREATED, body = Draft),
        (status = CONFLICT, body = Problem, content_type = "application/problem+json",
            description = "With `ended`: the key is of a lockout, dispatch, lock or stop that has ended since. \
                           `conflicts_with` is that decision."),
    ),
)]
pub async fn create(
    State(api): State<Api>,
    Proposer(bearer): Proposer,
    headers: HeaderMap,
    asked: Asked,
) -> Result<(StatusCode, Json<Draft>), Problem> {
    asked.allow(bearer.role).or_else(|_| carries_signatures(&bearer))?;
    let key = asked.key(&headers)?;
    let may_repeat = key.is_some() && !asked.retracts();
    unless_forgotten(&api, may_repeat, begin(api.clone(), bearer, asked, key)).await
}

pub(super) fn carries_signatures(bearer: &Bearer) -> Result<(), Problem> {
    match bearer.role {
        tokens::Role::Person | tokens::Role::Operator => Ok(()),
        _ => Err(Problem::forbidden("this token's role may not propose decisions")),
    }
}

async fn begin(
    api: Api,
    Bearer { name: operator, role }: Bearer,
    asked: Asked,
    key: Option<String>,
) -> Result<(StatusCode, Json<Draft>), Problem> {
    let allowed = asked.allow(role);
    let is_a_persons = asked.is_to_be_signed() || allowed.is_err();
    let is_by_hand = asked.retracts() && (is_a_persons || role != tokens::Role::Telemetry);
    let changes = asked.changes().cloned();
    if let Some(changes) = &changes {
        ensure_fit_to_fill(&api, changes).await?;
    }
    let request = asked.resolve(&api, &operator, key.clone()).await?;
    // That bounds what it takes to keep.
    request.validate().map_err(Problem::invalid)?;
    let noted = api.signing_origin.clone();
    let resolved = api.node.with(move |node, now, _| {
        let consent = node.consent(now, &request);
        let shown = unsigned(node, request, node.me(), noted.latest(node));
        (consent, shown, node.ledger().words(), now.uptime, node.ledger().position())
    });
    let (consent, shown, in_words, now, position) = resolved.await?;
    let (mut request, fleet, via) = (shown.request.clone(), shown.fleet, shown.via);

    let mut all = api.drafts.by_challenge.lock().await;
    all.retain(|_, held| now < held.made + LIFE);
    // Two like requests are told apart by their times, so no two drafts here share one.
    let is_free = |at: &Timestamp| all.values().all(|held| held.at != *at);
    let at = (consent.at.0..).map(Timestamp).find(is_free).unwrap_or(consent.at);
    let turbine = consent.turbine.clone();
    request.consent = Some(Box::new(Consent { at, ..consent }));
    let (id, end) = (request.challenge(fleet, via), at.after(LIFE));
    let draft = Draft {
        id,
        words: in_words(&request),
        turbine,
        expires_at: request.expires_at(at).map_or(end, |last| last.min(end)).into(),
        request: request.clone(),
        ..shown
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
        position,
        idempotency_key,
        may_repeat,
        retracts: matches!(request.decision, Decision::Retraction(_)),
        is_by_hand,
        is_a_persons,
        changes,
        draft: Mutex::new(draft),
        doubt: OnceLock::new(),
        unsigned: allowed,
        is_withdrawn: AtomicBool::new(false),
        carriers: Mutex::default(),
    });
    all.insert(id, held.clone());
    drop(all);

    let mut draft = held.draft.lock().await;
    if let Err(problem) = advance(&api, &held, &mut draft, request).await {
        api.drafts.by_challenge.lock().await.remove(&id);
        return Err(problem);
    }
    if let Some(first) = draft.decision.filter(|_| held.may_repeat) {
        ensure_it_stands(&api, first).await?;
    }
    Ok((StatusCode::CREATED, Json(draft.clone())))
}

/// An old register would fill in a name that has been replaced. The order refuses that, by its premise.
/// A platform, which decides whose word counts, is not even shown to the signers unless it is the latest.
async fn ensure_fit_to_fill(api: &Api, changes: &Changes) -> Result<(), Problem> {
    let lacks_a_platform = changes.turbines.iter().any(|it| it.platform.is_none());
    let lacks_another = changes.crews.iter().any(|it| it.vessel.is_none())
        || changes.people.iter().any(|it| it.crew.is_none());
    let rules = api.node.with(|node, _, _| node.ledger().roster().rules).await?;
    if lacks_a_platform || lacks_another && rules < RULES_OF_PREMISES {
        api.prove_latest().await?;
    }
    Ok(())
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
        // Nobody signs for an id, whose turbine they can't read. The node names the turbine, or refuses.
        Decision::Retraction(Retracted::Lockout(_)) => Vec::new(),
        Decision::Retraction(_) => {
            let is_a_persons = held.is_a_persons;
            api.node
                .with(move |node, now, _| reporters(node, now.wall, &copy, is_a_persons))
                .await?
        }
        _ => {
            let needs = api.node.recalling(key, move |node, now, earlier| {
                let has_register = node.ledger().register().is_some();
                earlier.is_none().then(|| (node.screen_draft(now, &copy), has_register))
            });
            match needs.await? {
                Some((Ok(needs), has_register))
                    if needs.is_empty() && request.signatures().is_empty() =>
                {
                    let is_a_word = matches!(request.decision, Decision::Isolation { .. });
                    match is_a_word && held.is_a_persons && has_register {
                        true => vec![Signer::Role(Role::Supervisor)],
                        false => held.unsigned.clone().map(|()| needs)?,
                    }
                }
                Some((needs, _)) => needs.map_err(WriteError::Refused)?,
                None => Vec::new(),
            }
        }
    };
    if needs.is_empty() {
        return propose(api, held, draft, request).await;
    }
    take_request(draft, request, &needs);
    Ok(())
}

async fn propose(
    api: &Api,
    held: &Held,
    draft: &mut Draft,
    request: Request,
) -> Result<(), Problem> {
    let consent = request.consent.clone().filter(|it| !it.signatures.is_empty());
    // One that nobody signs is proposed before its client knows its id.
    let key = (held.may_repeat || consent.is_some()).then(|| held.idempotency_key.clone());
    let signed = Request { consent, ..request.clone() };
    let saved = save(api, if held.is_by_hand { signed.by_hand() } else { signed }, key).await;
    let (decision, renewal) = saved.map_err(|error| {
        let doubt = match error {
            WriteError::Disk(_) | WriteError::Stopped => {
                let Problem { code, detail, .. } = error.into();
                Problem::unavailable(
                    &code,
                    format!("{detail}. It may or may not have been proposed"),
                )
            }
            WriteError::Refused(ProposeError::Disk(_) | ProposeError::SentUnsaved(_))
                if held.retracts =>
            {
                error.into()
            }
            _ => return error.into(),
        };
        held.doubt.get_or_init(|| doubt).clone()
    })?;
    (draft.decision, draft.renewal) = (Some(decision), renewal);
    take_request(draft, request, &[]);
    Ok(())
}

/// Who is to sign a retraction. Whether it breaks a rule is left to the node, which takes one in
/// every state. On a lost disk it may not know that there is a register.
fn reporters(node: &Node, now: Timestamp, request: &Request, is_a_persons: bool) -> Vec<Signer> {
    let ledger = node.ledger();
    match is_a_persons && (ledger.register().is_some() || !node.has_been_live()) {
        true => vec![Signer::Role(Role::Technician)],
        // Rules 6 and 7 ask for a signature at any node but the platform.
        false => ledger.screen_newcomer(node.me(), request, now).unwrap_or_default(),
    }
}

/// Sign a draft. With the last signature it is proposed, and saved before the answer.
///
/// A signature that is refused changes nothing, and one that is repeated is harmless. One that comes
/// after the last is not used, so look at `signed_by`. The signature of another node's draft is sent to
/// that node, so the answer may have no `decision` yet.
#[utoipa::path(
    post, path = "/v1/drafts/{id}/signatures", tag = "decisions", request_body = Signing,
    params(("id" = String, Path)), responses((status = OK, body = Draft)),
)]
pub async fn sign(
    State(api): State<Api>,
    Proposer(bearer): Proposer,
    Path(id): Path<ShortId>,
    Json(signing): Json<Signing>,
) -> Result<Json<Draft>, Problem> {
    if api.drafts.get(&id).await.is_err()
        && let Some(shared) = countersigning::find(&api, &id).await?
    {
        carries_signatures(&bearer)?;
        return countersigning::sign(&api, shared, signing).await.map(Json);
    }
    take_signature(api, bearer, id, signing).await.map(Json)
}

pub(super) async fn take_signature(
    api: Api,
    bearer: Bearer,
    id: ShortId,
    signing: Signing,
) -> Result<Draft, Problem> {
    if !api.drafts.get(&id).await?.retracts {
        carries_signatures(&bearer)?;
    }
    let (draft, is_first) = sign_own(&api, Some(bearer.name), &id, signing).await?;
    if is_first && draft.decision.is_none() && draft.request.decision.is_countersigned() {
        tokio::spawn(countersigning::share(api, draft.id));
    }
    Ok(draft)
}

/// For one of this node's drafts. `carrier` is the token that brings the signature, if a client does. It also
/// says whether that is the draft's first signature.
pub(super) async fn sign_own(
    api: &Api,
    carrier: Option<String>,
    id: &ShortId,
    signing: Signing,
) -> Result<(Draft, bool), Problem> {
    let held = api.drafts.get(id).await?;
    let mut draft = held.draft.lock().await;
    let signers = draft.signed_by.len();
    let added = add_signature(api, &held, &mut draft, signing).await;
    let counts = draft.signed_by.len() > signers;
    held.carriers.lock().await.extend(carrier.filter(|_| counts));
    // One that may have been proposed must not be called refused.
    let shown = held.shown(&draft)?;
    added.map(|()| (shown, counts && signers == 0))
}

pub(super) async fn own(api: &Api, id: &ShortId) -> Result<Draft, Problem> {
    let held = api.drafts.get(id).await?;
    held.shown(&*held.latest(api).await?)
}

async fn add_signature(
    api: &Api,
    held: &Held,
    draft: &mut Draft,
    signing: Signing,
) -> Result<(), Problem> {
    let (mut request, decision) = (draft.request.clone(), draft.request.decision.clone());
    let fingerprint = key_of(&signing).map(|it| it.fingerprint());
    let sought = fingerprint.clone().filter(|_| held.retracts);
    let view = api.node.with(move |node, now, _| {
        let ledger = node.ledger();
        (
            sought.and_then(|it| ledger.owner_of(&it).map(String::from)),
            ledger.register().cloned(),
            ledger.roster().rules,
            now.uptime,
            node.date_for(now, &decision),
        )
    });
    let (owner, register, rules, uptime, time) = view.await?;
    let register = register.as_deref();
    let (person, role) = match (owner, signer_of(&signing, register)) {
        (Some(owner), _) => (owner, Role::Technician),
        (_, Ok(person)) => (person.name.clone(), person.role),
        // They may have been enrolled since this node last heard. The order can tell whose a key is.
        (_, Err(_)) if held.retracts => {
            let unnamed = fingerprint.filter(|_| signing.person.is_empty());
            (unnamed.unwrap_or_else(|| signing.person.clone()), Role::Technician)
        }
        (_, Err(refusal)) => return Err(explain(refusal, register)),
    };
    let signed = match signature_of(&signing, draft.id, &draft.words) {
        // A NOT isolated counts without one.
        Err(_) if held.retracts && draft.decision.is_none() => {
            return propose(api, held, draft, request).await;
        }
        signature => (person, signature?),
    };
    if draft.decision.is_some() || request.signatures().contains(&signed) {
        return Ok(());
    }
    if held.is_withdrawn.load(Ordering::Relaxed) {
        return Err(Problem::not_found("that draft was withdrawn"));
    }
    if !held.retracts && (uptime > held.made + LIFE || Time::from(time) > draft.expires_at) {
        return Err(explain(Refusal::Expired, None));
    }
    held.ensure_not_overtaken(&request.decision, register)?;
    let unsigned = request.clone();
    request.consent.iter_mut().for_each(|consent| consent.signatures.push(signed.clone()));
    // Its signature has no name or is too long, and a NOT isolated counts without one.
    if held.retracts && request.validate().is_err() {
        return propose(api, held, draft, unsigned).await;
    }
    let is_a_word = matches!(request.decision, Decision::Isolation { .. });
    let advancing = async {
        match advance(api, held, draft, request).await {
            Err(it)
                if is_a_word
                    && rules < RULES_OF_SIGNED_WORDS
                    && it.code == Refusal::NotPlatform.code() =>
            {
                if role < Role::Supervisor {
                    return Err(explain(Refusal::NotSupervisor, None));
                }
                held.unsigned.clone()?;
                propose(api, held, draft, unsigned).await
            }
            outcome => outcome,
        }
    };
    unless_forgotten(api, held.may_repeat && !held.retracts, advancing).await
}

/// End a draft, and its token's other drafts of the same, so that nobody can add the last signature.
///
/// An answer that has `to_withdraw` is given again to a repeat.
///
/// If the answer has a `decision`, one of them has been proposed: withdraw that.
/// A `person` token must be one that the draft was begun or signed with.
#[utoipa::path(
    post, path = "/v1/drafts/{id}/withdrawal", tag = "decisions",
    params(("id" = String, Path)), responses((status = OK, body = Draft)),
)]
pub async fn withdraw(
    State(api): State<Api>,
    Proposer(bearer): Proposer,
    Path(id): Path<ShortId>,
) -> Result<Json<Draft>, Problem> {
    carries_signatures(&bearer)?;
    let held = match api.drafts.get(&id).await {
        Ok(held) => held,
        Err(gone) => {
            let ended = api.drafts.ended.lock().await;
            let earlier = ended.iter().find(|(it, _)| id.range().contains(&it.id));
            return earlier.map(|(it, _)| Json(it.clone())).ok_or(gone);
        }
    };
    // A signature that is being checked counts first.
    drop(held.draft.lock().await);
    let has_a_part =
        held.operator == bearer.name || held.carriers.lock().await.contains(&bearer.name);
    if bearer.role == tokens::Role::Person && !has_a_part {
        return Err(Problem::forbidden(
            "a `person` token ends only a draft that was begun or signed with it. Use that one, or an operator's",
        ));
    }
    let (shown, mut proposed) = (held.withdraw(&api).await?, None);
    let all = Vec::from_iter(api.drafts.by_challenge.lock().await.values().cloned());
    for other in all.iter().filter(|it| it.operator == held.operator && !it.retracts) {
        let is_twin = other.draft.lock().await.request.decision == shown.request.decision;
        if is_twin {
            let twin = other.withdraw(&api).await?;
            if let Some(id) = twin.decision.filter(|_| shown.decision.is_none())
                && held.may_be_a_try_at(&api, id).await?
            {
                proposed = Some(twin);
            }
        }
    }
    let mut shown = proposed.unwrap_or(shown);
    if shown.decision.is_none() && !shown.signed_by.is_empty() {
        let request = shown.request.clone();
        let signed = api.node.with(move |node, now, _| node.sign_to_withdraw(now, request)).await?;
        shown.to_withdraw = signed.as_ref().map(Proposal::id);
        let mut ended = api.drafts.ended.lock().await;
        ended.extend(signed.map(|it| (shown.clone(), it)));
        if ended.len() > DRAFTS_MAX {
            ended.pop_front();
        }
    }
    Ok(Json(shown))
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
    match own(&api, &id).await {
        Err(absent) if absent.status == 404 => countersigning::find(&api, &id).await?.ok_or(absent),
        found => found,
    }
    .map(Json)
}

/// The drafts at this node that someone has signed and that wait for someone else, oldest first.
///
/// Other nodes' provings and overrides follow, since those can be countersigned at any node.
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
    let mut all: Vec<_> = api.drafts.by_challenge.lock().await.values().cloned().collect();
    all.sort_by_key(|held| (held.made, held.at));
    let mut drafts = Vec::new();
    for held in all {
        let draft = held.latest(&api).await?;
        if draft.decision.is_none() && !draft.signed_by.is_empty() && now <= draft.expires_at {
            drafts.extend(held.shown(&draft));
        }
    }
    drafts.extend(
        countersigning::of_others(&api).await?.into_iter().filter(|it| it.decision.is_none()),
    );
    Ok(Json(OpenDrafts { drafts }))
}
