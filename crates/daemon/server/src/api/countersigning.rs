//! Countersigning at another node: a supervisor proves a turbine dead aboard a vessel, and a controller
//! signs ashore.
//!
//! A signature names the one node that may propose it, and nobody can dial a vessel. So the draft's node
//! *shares* a half-signed draft as observed state, and the signer's node sends the signature back in the same
//! way. Neither node is trusted. The signer's node checks the first signature and works out the words for
//! itself, and the draft's node takes the second signature as it would from a client.

use std::sync::Arc;
use std::time::Duration;

use data_encoding::BASE64URL_NOPAD;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidewatch_api_types::{Draft, Signing};
use tidewatch_fleet::{Hash, MemberId, Timestamp, codec};
use tidewatch_ledger::{Refusal, Request};
use tidewatch_node::Node;
use tidewatch_observed::{Action, Content, Update, Value, View};
use tokio::time::{Instant, sleep};

use super::decisions::known;
use super::drafts::{self, signature_of, signer_of};
use super::register::explain;
use super::short_id::ShortId;
use super::{Api, Problem};
use crate::runtime::Sender;

/// After the node's name. No client writes there, and every node takes such keys live.
const DRAFTS: &str = "$alarms/drafts/";
const SIGNATURES: &str = "$alarms/countersignatures/";
const WRITER: &str = "$countersigning";
/// Two people who sign at one terminal are done by then, and nothing need be shared.
const SHARE_AFTER: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_millis(250);
/// There and back on a satellite's link. After that the client asks again.
const ANSWER_WAIT: Duration = Duration::from_secs(8);
/// Of one member's drafts: two whole strings. A liar's further ones are not read.
const SHARED_MAX: usize = 64;
/// Of one member's signatures on one draft.
const SIGNATURES_MAX: usize = 2;

#[derive(Serialize, Deserialize)]
struct Shared {
    /// In its binary form, in base64url.
    request: String,
    decision: Option<Hash>,
}

/// Keys sort by when their draft expires, so a reader skips those that have expired.
fn key(node: &str, folder: &str, draft: &Draft) -> String {
    format!("{}{:.16}", keys_from(node, folder, draft.expires_at.into()), draft.id.to_string())
}

fn keys_from(node: &str, folder: &str, time: Timestamp) -> String {
    format!("{node}/{folder}{:016x}-", time.0)
}

fn parse<T: DeserializeOwned>(view: &View, key: &str) -> Option<T> {
    let Content::Register(Value::Text(text)) = view.get(key)?.content else { return None };
    serde_json::from_str(&text).ok()
}

fn signatures_by(view: &View, node: &str, draft: &Draft) -> Vec<Signing> {
    let keys = view.keys(&key(node, SIGNATURES, draft), "", SIGNATURES_MAX);
    keys.into_iter().filter_map(|it| parse(view, it)).collect()
}

impl Api {
    /// This node's name, and a time that the fleet has reached.
    async fn name_and_time(&self) -> Result<(String, Timestamp), Problem> {
        Ok(self
            .node
            .with(|node, now, _| (name_of(node, node.me()), node.time_reached(now)))
            .await?)
    }

    /// Sets or deletes this node's key for a draft, and deletes its keys of drafts that have expired.
    async fn publish(
        &self,
        (folder, draft, suffix): (&str, &Draft, &str),
        value: Option<impl Serialize>,
    ) -> Result<(), Problem> {
        let (own, now) = self.name_and_time().await?;
        let text =
            value.map(|it| serde_json::to_string(&it)).transpose().map_err(Problem::invalid)?;
        let action = text.map_or(Action::Delete, |it| Action::Set(Value::Text(it)));
        let mut updates = Vec::new();
        if let Some(view) = self.node.telemetry().glance().view {
            let (all, end) = (format!("{own}/{folder}"), keys_from(&own, folder, now));
            let expired = view.scan(&all, "", SHARED_MAX).into_iter().map(|it| it.key);
            let expired = expired.filter(|it| *it < end);
            updates.extend(expired.map(|key| Update { key, action: Action::Delete }));
        }
        updates.push(Update { key: key(&own, folder, draft) + suffix, action });
        let sender = Sender { token: WRITER.into(), key: None, ticket: None };
        self.node.telemetry().write(sender, || Ok::<_, Problem>((updates, None))).await?;
        Ok(())
    }
}

fn name_of(node: &Node, member: MemberId) -> String {
    tidewatch_api_types::record::name(node.latest_roster(), member)
}

/// Shares one of this node's drafts, and gives it the signatures that come back, until it is proposed or ends.
pub(super) async fn share(api: Api, id: Hash) -> Result<(), Problem> {
    sleep(SHARE_AFTER).await;
    let mut shared: Option<Draft> = None;
    loop {
        let draft = drafts::own(&api, &id.into()).await.ok();
        let now = api.name_and_time().await?.1;
        let Some(draft) = draft.filter(|it| now <= it.expires_at.into()) else {
            let Some(ended) = shared else { return Ok(()) };
            return api.publish((DRAFTS, &ended, ""), None::<Shared>).await;
        };
        let is_news = match &shared {
            Some(was) => (&was.signed_by, was.decision) != (&draft.signed_by, draft.decision),
            None => draft.decision.is_none(),
        };
        if is_news {
            let request = BASE64URL_NOPAD.encode(&codec::encode(&draft.request));
            let value = Shared { request, decision: draft.decision };
            if api.publish((DRAFTS, &draft, ""), Some(value)).await.is_ok() {
                shared = Some(draft.clone());
            }
        }
        if draft.decision.is_some() {
            return Ok(());
        }
        if let Some(view) = api.node.telemetry().glance().view {
            let members = view.roster.all_active().map(|(_, it)| &it.name);
            for signing in Vec::from_iter(members.flat_map(|it| signatures_by(&view, it, &draft))) {
                // A signature that is refused changes nothing.
                let _ = drafts::sign_own(&api, None, &id.into(), signing).await;
            }
        }
        sleep(LOOK_EVERY).await;
    }
}

/// The drafts that other nodes share, and that this node has checked.
pub(super) async fn of_others(api: &Api) -> Result<Vec<Draft>, Problem> {
    let Some(view) = api.node.telemetry().glance().view else { return Ok(Vec::new()) };
    let (own, now) = api.name_and_time().await?;
    let mut drafts = Vec::new();
    for (via, member) in view.roster.all_active().filter(|(_, it)| it.name != own) {
        let (folder, from) =
            (format!("{}/{DRAFTS}", member.name), keys_from(&member.name, DRAFTS, now));
        let keys = view.keys(&folder, &from, SHARED_MAX).into_iter();
        for shared in Vec::from_iter(keys.filter_map(|it| parse(&view, it))) {
            drafts.extend(checked(api, &view, via, shared).await?);
        }
    }
    drafts.retain(|it| now <= it.expires_at.into());
    Ok(drafts)
}

async fn checked(
    api: &Api,
    view: &Arc<View>,
    via: MemberId,
    Shared { request, decision }: Shared,
) -> Result<Option<Draft>, Problem> {
    let bytes = BASE64URL_NOPAD.decode(request.as_bytes()).ok();
    let request = bytes.and_then(|it| codec::decode::<Request>(&it).ok()).filter(|it| {
        it.decision.is_countersigned() && !it.signatures().is_empty() && it.validate().is_ok()
    });
    let Some(request) = request else { return Ok(None) };
    let is_proposed = match decision {
        Some(id) => known(api, id).await?.ok().flatten().is_some_and(|it| {
            it.proposal().author() == via && it.proposal().request().consent == request.consent
        }),
        None => false,
    };
    let (view, origin) = (view.clone(), api.signing_origin.clone());
    let check = api.node.with(move |node, _, _| {
        let mut draft = drafts::unsigned(node, request.clone(), via, origin.latest(node));
        if is_proposed {
            drafts::take_request(&mut draft, request, &[]);
            return Some(Draft { decision, ..draft });
        }
        take_if_sound(node, &mut draft, request).ok()?;
        for signing in signatures_by(&view, &name_of(node, node.me()), &draft) {
            let _ = add(node, &mut draft, &signing);
        }
        Some(draft)
    });
    Ok(check.await?)
}

fn take_if_sound(node: &Node, draft: &mut Draft, request: Request) -> Result<(), Refusal> {
    let drafted_at = request.consent.as_ref().map_or(Timestamp(0), |it| it.at);
    let needs = node.ledger().screen_newcomer(draft.via, &request, drafted_at)?;
    drafts::take_request(draft, request, &needs);
    if needs.is_empty() {
        draft.needs = vec![format!("{} to receive these signatures", name_of(node, draft.via))];
    }
    Ok(())
}

/// Gives whose the signature is.
fn add(node: &Node, draft: &mut Draft, signing: &Signing) -> Result<String, Problem> {
    let register = node.ledger().register().map(AsRef::as_ref);
    let person = signer_of(signing, register).map_err(|it| explain(it, register))?.name.clone();
    let signed = (person.clone(), signature_of(signing, draft.id, &draft.words)?);
    let mut request = draft.request.clone();
    if !request.signatures().contains(&signed) {
        request.consent.iter_mut().for_each(|it| it.signatures.push(signed.clone()));
        request.validate().map_err(Problem::invalid)?;
        take_if_sound(node, draft, request).map_err(|it| explain(it, register))?;
    }
    Ok(person)
}

pub(super) async fn find(api: &Api, id: &ShortId) -> Result<Option<Draft>, Problem> {
    let mut all = of_others(api).await?;
    all.retain(|it| id.range().contains(&it.id));
    Ok(all.pop().filter(|_| all.is_empty()))
}

/// Sends a signature to the node of a draft that is shared, and waits a moment for the decision.
pub(super) async fn sign(api: &Api, mut draft: Draft, signing: Signing) -> Result<Draft, Problem> {
    if draft.decision.is_some() {
        return Ok(draft);
    }
    let check = api.node.with(move |node, _, _| {
        add(node, &mut draft, &signing).map(|person| (draft, person, signing))
    });
    let (mut draft, person, signing) = check.await??;
    let whose = format!("-{:.8}", Hash::of("countersigner", &person).to_string());
    api.publish((SIGNATURES, &draft, &whose), Some(signing)).await?;
    let deadline = Instant::now() + ANSWER_WAIT;
    while draft.decision.is_none() && Instant::now() < deadline {
        sleep(LOOK_EVERY).await;
        draft =
            find(api, &draft.id.into()).await?.filter(|it| it.decision.is_some()).unwrap_or(draft);
    }
    Ok(draft)
}
