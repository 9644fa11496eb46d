//! Drafting, saving and reading people's declarations. `tidewatch_ledger`'s `declaration` says why they can be believed.
//!
//! A node keeps those that were signed at it under its own name, so no other member can delete one. Their keys have
//! the word "alarm" in them, which makes them urgent: every node takes them live, whatever its interests.

mod reading;

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use futures_util::future::join_all;
use tidewatch_api_types::{DeclarationDraft, DeclarationSigning, SavedDeclaration};
use tidewatch_fleet::{Now, Timestamp};
use tidewatch_ledger::{
    CLOCK_ERROR_MAX, Declaration, Declared, Refusal, Says, SignedDeclaration, Topic,
};
use tidewatch_muster::{ACKNOWLEDGEMENTS_BYTES_MAX, NoRoom, RollCalls, Saved, Shelf};
use tidewatch_node::Node;
use tidewatch_observed::{Action, DECLARER, Need, Update, Value, View, WriteError};
use tokio::sync::Mutex;

use self::reading::Checked;
pub(super) use self::reading::Found;
use super::access::Proposer;
use super::drafts::{carries_signatures, signature_of, signer_of};
use super::extract::Json;
use super::freshness::Staleness;
use super::observed::aside;
use super::register::explain;
use super::{Api, Problem};
use crate::runtime::Sender;

/// After the node's name. No client writes there.
pub(super) const FOLDER: &str = "$alarms/";
/// Folders beside the topics. A key in one of them ends as its declaration's does. Release 0.4.0 wrote the last two.
const BESIDE: [&str; 4] = [NOTES, CLOSED, "datings/", "awaited-datings/"];
const NOTES: &str = "seen/";
const CLOSED: &str = "closed/";
const DRAFT_LIFE: Duration = Duration::from_secs(600);
/// With one new declaration. Any more are deleted with the next.
const DELETED_MAX: usize = 1024;

#[derive(Default)]
pub struct Declarations {
    /// For each topic.
    checked: [Arc<Mutex<Checked>>; 3],
    /// By a declaration's id, so that two signatures of one draft are saved one after the other.
    saving: [Mutex<()>; 32],
}

/// This node's time, for declarations.
#[derive(Clone, Copy)]
pub(super) struct Date {
    /// The fleet's time has surely reached this.
    pub now: Timestamp,
    /// Otherwise `now` may be behind by any length of time.
    pub is_sure: bool,
}

impl Date {
    pub fn of(node: &Node, now: Now) -> Date {
        Date { now: node.time_reached(now), is_sure: node.knows_the_time(now) }
    }

    fn is_before(self, at: Timestamp) -> bool {
        self.is_sure && at > self.now.after(CLOCK_ERROR_MAX)
    }
}

/// Whether a client's write would touch a declaration.
pub(super) fn is_reserved(key: &str) -> bool {
    key.split_once('/').is_some_and(|(owner, path)| owner != "fleet" && path.starts_with(FOLDER))
}

pub(super) fn folder(node: &str, topic: Topic) -> String {
    format!("{node}/{FOLDER}{}/", topic.name())
}

/// The newest sort first. It leaves out the signature, as readers of release 0.4.0 demand, so the first signature stays.
fn key_of(Declared { says, node, at, id, .. }: &Declared) -> String {
    format!("{}{:016x}-{:.12}", folder(node, says.topic()), !at.0, id.to_string())
}

fn key_in(beside: &str, declaration: &str) -> String {
    declaration.replacen(FOLDER, &format!("{FOLDER}{beside}"), 1)
}

pub(super) fn closing_key(roll_call: &Declared) -> String {
    key_in(CLOSED, &key_of(roll_call))
}

fn deletions(view: &View, needless: Vec<&Saved>) -> Vec<Update> {
    let keys = needless.into_iter().take(DELETED_MAX).map(|it| key_of(it));
    let keys = keys.flat_map(|key| BESIDE.map(|it| key_in(it, &key)).into_iter().chain([key]));
    let kept = keys.filter(|it| view.get(it).is_some());
    kept.map(|key| Update { key, action: Action::Delete }).collect()
}

impl Api {
    /// Every member's declarations that have reached this node, in any state. A fleet with no register has none.
    pub(super) async fn declared(&self, topic: Topic) -> Result<Found, Problem> {
        self.declared_in(self.fresh_view().await?, topic).await
    }

    async fn fresh_view(&self) -> Result<Arc<View>, Problem> {
        Ok(self.node.telemetry().with(|replica, now, _| replica.read(now.uptime, "")).await?.into())
    }

    /// The same, up to some seconds late. It is for steady polling, since it has the node open no telemetry early.
    pub(super) async fn declared_at_a_glance(&self, topic: Topic) -> Result<Found, Problem> {
        match self.node.telemetry().glance().view {
            Some(view) => self.declared_in(view, topic).await,
            None => self.declared(topic).await,
        }
    }

    async fn declared_in(&self, view: Arc<View>, topic: Topic) -> Result<Found, Problem> {
        let mut checked = self.declarations.checked[topic as usize].clone().lock_owned().await;
        let known = checked.declarers.clone();
        let look = self.node.with(move |node, now, _| {
            let is_good = known.is_some_and(|it| it.are_those_of(node.ledger()));
            ((!is_good).then(|| Checked::of(node.ledger())), Date::of(node, now))
        });
        let (renewed, date) = look.await?;
        if let Some(renewed) = renewed {
            *checked = renewed;
        }
        let (found, with_news) = aside(move || checked.read(&view, topic, date)).await?;
        // Nothing is shown before it is flushed. With a failed disk it is shown all the same, since people need it.
        let folders = Vec::from_iter(with_news.iter().map(|it| folder(it, topic)));
        join_all(folders.iter().map(|it| self.node.telemetry().keep(it))).await;
        Ok(found)
    }

    /// It is dated now, or just after the dates that it `follows` if this node's time is a little behind those.
    pub(super) async fn draft_declaration(
        &self,
        says: Says,
        follows: impl IntoIterator<Item = Timestamp> + Send + 'static,
    ) -> Result<Json<DeclarationDraft>, Problem> {
        let noted = self.signing_origin.clone();
        let draft = self.node.with(move |node, now, _| {
            node.ledger().register().ok_or_else(|| explain(Refusal::NoRegister, None))?;
            let Date { now: reached, is_sure } = Date::of(node, now);
            // A date further ahead is from a wrong clock or a liar, and this node would refuse its own draft.
            let follows =
                follows.into_iter().filter(|it| *it < reached.after(CLOCK_ERROR_MAX)).max();
            let at = follows.map_or(reached, |it| it.after(Duration::from_millis(1)).max(reached));
            let declaration = Declaration { says, at, is_undated: !is_sure, node: own_name(node) };
            let fleet = node.ledger().first_fleet();
            Ok(Json(DeclarationDraft {
                id: declaration.id(fleet),
                words: declaration.words(),
                declaration,
                fleet,
                expires_at: at.max(node.fleet_time(now)).after(DRAFT_LIFE).into(),
                signing_origin: noted.latest(node),
            }))
        });
        draft.await?
    }

    pub(super) async fn save_own(&self, updates: Vec<Update>) -> Result<(), Problem> {
        if self.try_to_save(updates.clone()).await? {
            return Ok(());
        }
        // Acknowledgements give way to whatever is signed now.
        let view = self.fresh_view().await?;
        let found = self.declared_in(view.clone(), Topic::Acknowledgements).await?;
        let own = self.node.with(|node, _, _| own_name(node)).await?;
        let shed = aside(move || {
            let held =
                found.held.iter().filter(|it| it.node == own).map(|it| it.bytes).sum::<usize>();
            deletions(&view, found.shelf(&own, &RollCalls::default(), false).shed(held / 4 * 3))
        });
        let shed = shed.await?;
        if !shed.is_empty() && self.try_to_save(shed).await? && self.try_to_save(updates).await? {
            return Ok(());
        }
        Err(full(
            "this node has no room left for what people sign. Sign at another node, and use the radio",
        ))
    }

    /// False if there is no room.
    async fn try_to_save(&self, updates: Vec<Update>) -> Result<bool, Problem> {
        let sender = Sender { token: DECLARER.into(), key: None, ticket: None };
        let written = self.node.telemetry().write(sender, || Ok::<_, Problem>((updates, None)));
        match written.await {
            Err(it) if it.code == Problem::from(WriteError::OverShare).code => Ok(false),
            written => written.map(|_| true),
        }
    }

    /// Gives the person whose signature stands, who is another if that person signed this draft first.
    async fn save_declaration(&self, declared: Declared, text: String) -> Result<String, Problem> {
        let saving = &self.declarations.saving;
        let _turn = saving[usize::from(declared.id.0[0]) % saving.len()].lock().await;
        let (view, topic, key) =
            (self.fresh_view().await?, declared.says.topic(), key_of(&declared));
        let found = self.declared_in(view.clone(), topic).await?;
        match found.held.iter().find(|it| it.id == declared.id) {
            Some(first) if first.is_sound() => return Ok(first.person.clone()),
            Some(_) => {
                let detail =
                    "that draft was signed with a key that has since ended. Ask for a new draft";
                return Err(Problem::new(StatusCode::CONFLICT, Refusal::Expired.code(), detail));
            }
            None => self.vet_for_the_muster(&declared.says).await?,
        }

        let note = self.note_for(&declared).await?;
        let noted =
            note.as_ref().map(serde_json::to_string).transpose().map_err(Problem::invalid)?;
        let values = noted.map(|it| (key_in(NOTES, &key), it)).into_iter().chain([(key, text)]);
        let values = Vec::from_iter(values);
        let bytes = values.iter().map(|(key, text)| key.len() + text.len()).sum();
        let (person, new) = (declared.person.clone(), Saved::new(declared, note, bytes));
        let roll_calls = self.declared_in(view.clone(), Topic::RollCalls).await?.roll_calls();
        let is_whole = self.holds_all_declarations().await?;
        let room = aside(move || {
            let shelf = found.shelf(&new.node, &roll_calls, is_whole);
            shelf.make_room(&new, ACKNOWLEDGEMENTS_BYTES_MAX).map(|it| deletions(&view, it))
        });
        let mut updates = room.await?.map_err(|it| match it {
            NoRoom::ForThisSigner => full(format!(
                "{person} has signed as much as one person may at this node. Have somebody else sign, or use another node"
            )),
            NoRoom::ForAnotherRollCall => {
                let detail = "this node has several roll calls under way. Ask for a new draft, with `again`";
                Problem::new(StatusCode::CONFLICT, "roll_call_under_way", detail)
            }
        })?;
        let set = |(key, text)| Update { key, action: Action::Set(Value::Text(text)) };
        updates.extend(values.into_iter().map(set));
        self.save_own(updates).await?;
        Ok(person)
    }

    /// Whether this node is live, and knows of no declaration that it lacks.
    async fn holds_all_declarations(&self) -> Result<bool, Problem> {
        let is_live = self.node.with(|node, now, _| node.state(now) == tidewatch_node::State::Live);
        let lacking = self.lacking(Staleness { stale: true }, "", Need::Values).await?;
        Ok(is_live.await? && lacking.is_empty())
    }
}

impl Found {
    fn shelf<'a>(&'a self, own: &'a str, roll_calls: &'a RollCalls, is_whole: bool) -> Shelf<'a> {
        let is_whole = is_whole && self.unread.is_empty();
        Shelf { own, all: &self.held, roll_calls, now: self.now, is_whole }
    }
}

fn full(detail: impl Into<String>) -> Problem {
    Problem { detail: detail.into(), ..WriteError::OverShare.into() }
}

pub(super) fn own_name(node: &Node) -> String {
    node.latest_roster().get(node.me()).map(|it| it.name.clone()).unwrap_or_default()
}

/// Sign a declaration: a sighting, a roll call or the acknowledgement of an alarm.
///
/// It is flushed before the answer, in any state of the node, and reaches the others as observed state. It is never
/// ordered, and grants nothing. To send it again is harmless.
#[utoipa::path(
    post, path = "/v1/declarations", tag = "muster", request_body = DeclarationSigning,
    responses((status = OK, body = SavedDeclaration)),
)]
pub async fn declare(
    State(api): State<Api>,
    Proposer(bearer): Proposer,
    Json(DeclarationSigning { declaration, signing }): Json<DeclarationSigning>,
) -> Result<Json<SavedDeclaration>, Problem> {
    carries_signatures(&bearer)?;
    let look = api.node.with(|node, now, _| {
        let only_here = node.state(now) != tidewatch_node::State::Live;
        (
            node.ledger().declarers(),
            node.ledger().first_fleet(),
            own_name(node),
            Date::of(node, now),
            only_here,
        )
    });
    let (declarers, fleet, own, date, only_here) = look.await?;
    let declarers = declarers.ok_or_else(|| explain(Refusal::NoRegister, None))?;
    if declaration.node != own {
        let node = &declaration.node;
        return Err(Problem::invalid(format!(
            "`declaration.node` is {node:?}, so only that node takes it"
        )));
    }
    if !declaration.is_within_limits() {
        return Err(Problem::invalid("`declaration.says` names more than a draft may"));
    }
    if date.now > declaration.at.after(DRAFT_LIFE) || date.is_before(declaration.at) {
        let detail = "`declaration.at` is over ten minutes ago, or is ahead. Ask for a new draft";
        return Err(Problem::new(StatusCode::CONFLICT, Refusal::Expired.code(), detail));
    }

    let register = Some(&**declarers.register());
    let person = signer_of(&signing, register).map_err(|it| explain(it, register))?.name.clone();
    let signature = signature_of(&signing, declaration.id(fleet), &declaration.words())?;
    let signed = SignedDeclaration { declaration, person, signature };
    let text = serde_json::to_string(&signed).map_err(Problem::invalid)?;
    let declared = declarers.check(signed.clone()).map_err(|it| explain(it, register))?;
    let (id, says) = (declared.id, declared.says.clone());
    let signed_by = api.save_declaration(declared, text).await?;
    api.close_incident(signed).await?;
    if let Says::EndOfRollCall { ends, .. } = says
        && !only_here
    {
        api.await_closing(&own, &ends).await;
    }
    Ok(Json(SavedDeclaration { id, signed_by, only_here }))
}
