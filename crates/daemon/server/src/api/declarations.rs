//! Drafting, saving and reading people's declarations. `tidewatch_ledger`'s `declaration` says why they can be believed.
//!
//! A node keeps those that were signed at it under its own name, so no other member can delete one. Their keys have
//! the word "alarm" in them, which makes them urgent: every node takes them live, whatever its interests.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use futures_util::future::join_all;
use serde::de::DeserializeOwned;
use tidewatch_api_types::{DeclarationDraft, DeclarationSigning, SavedDeclaration};
use tidewatch_fleet::{Now, Timestamp};
use tidewatch_ledger::{
    CLOCK_ERROR_MAX, Declaration, Declared, Declarers, Refusal, Says, SignedDeclaration, Span,
    Topic,
};
use tidewatch_node::{Boot, Node};
use tidewatch_observed::{Action, Content, Update, Value, View};
use tokio::sync::Mutex;

use super::access::Proposer;
use super::drafts::{carries_signatures, signature_of, signer_of};
use super::extract::Json;
use super::observed::aside;
use super::register::explain;
use super::{Api, Problem, datings};
use crate::runtime::Sender;

/// After the node's name. No client writes there.
pub(super) const FOLDER: &str = "$alarms/";
/// It has a share of the node's room of its own, so declarations crowd out nothing else.
const WRITER: &str = "$declarations";
const DRAFT_LIFE: Duration = Duration::from_secs(600);
/// Of one member's on one topic, the newest. It is twice the people that a register can hold.
pub(super) const READ_MAX: usize = 32_768;
/// Of one member's in one read. The rest of its declarations wait for the next, so a forger holds up no reader.
const FAILURES_MAX: usize = 256;
/// With one new declaration. Any more are deleted with the next.
const DELETED_MAX: usize = 256;

/// What has been checked so far, for each topic.
#[derive(Default)]
pub struct Declarations([Arc<Mutex<Checked>>; 3]);

#[derive(Default)]
struct Checked {
    declarers: Option<Arc<Declarers>>,
    /// By key. A declaration never changes, so no key is read twice until the register changes.
    by_key: HashMap<String, Option<Arc<Declared>>>,
}

/// The declarations on one topic that count.
#[derive(Default)]
pub(super) struct Found {
    /// Oldest first.
    pub all: Vec<Arc<Declared>>,
    /// The members of whom some may be missing, since this node is behind on them or has left some unread.
    pub unread: Vec<String>,
    /// This node's own keys that count for nothing any more.
    lapsed: Vec<String>,
}

/// This node's time, for declarations.
#[derive(Clone, Copy)]
pub(super) struct Date {
    /// The fleet's time has surely reached this.
    pub now: Timestamp,
    /// Otherwise `now` may be behind by any length of time.
    pub is_sure: bool,
    pub boot: Boot,
}

impl Date {
    pub fn of(node: &Node, now: Now) -> Date {
        Date {
            now: node.time_reached(now),
            is_sure: node.knows_the_time(now),
            boot: node.boot(now),
        }
    }

    pub fn at_most(self) -> Timestamp {
        if self.is_sure { self.now.after(CLOCK_ERROR_MAX) } else { Span::NO_END }
    }

    pub fn is_before(self, at: Timestamp) -> bool {
        at > self.at_most()
    }

    fn is_past(self, at: Timestamp, life: Duration) -> bool {
        self.now > at.after(life)
    }
}

/// Whether a client's write would touch a declaration, or the node's report of its health.
pub(super) fn is_reserved(key: &str) -> bool {
    key.split_once('/').is_some_and(|(owner, path)| {
        owner != "fleet" && (path.starts_with(FOLDER) || path == super::health::REPORT)
    })
}

pub(super) fn folder(node: &str, topic: Topic) -> String {
    format!("{node}/{FOLDER}{}/", topic.name())
}

/// The newest sort first.
fn key_of(topic: Topic, Declared { node, at, id, .. }: &Declared) -> String {
    format!("{}{:016x}-{:.12}", folder(node, topic), !at.0, id.to_string())
}

/// The date that [`key_of`] put into a key.
pub(super) fn date_in(key: &str) -> Option<Timestamp> {
    let (digits, _) = key.rsplit_once('/')?.1.split_once('-')?;
    Some(Timestamp(!u64::from_str_radix(digits, 16).ok()?))
}

impl Checked {
    /// Also gives the members of whom something was new.
    fn read(
        &mut self,
        view: &View,
        topic: Topic,
        (own, date): (&str, Date),
    ) -> (Found, Vec<String>) {
        let (mut found, mut with_news) = (Found::default(), Vec::new());
        let Some(declarers) = &self.declarers else { return (found, with_news) };
        let mut before = std::mem::take(&mut self.by_key);
        for (_, member) in view.roster.iter() {
            let (mut failures, mut has_news) = (0, false);
            let folder = folder(&member.name, topic);
            found.unread.extend(view.delay(&folder).map(|_| member.name.clone()));
            let has_datings = datings::are_any(view, &folder);
            for key in view.keys(&folder, "", READ_MAX) {
                let (key, declared) = match before.remove_entry(key) {
                    Some(known) => known,
                    None if failures == FAILURES_MAX => {
                        found.unread.push(member.name.clone());
                        break;
                    }
                    None => {
                        // A key that has been deleted may still be listed.
                        let Some(reading) = view.get(key) else { continue };
                        let signed = parse(reading.content).filter(|it: &SignedDeclaration| {
                            it.declaration.topic() == topic && it.declaration.is_within_limits()
                        });
                        let checked = signed.map(|it| declarers.check(it).ok());
                        failures += usize::from(matches!(checked, Some(None)));
                        let declared = checked.flatten().filter(|it| key_of(topic, it) == key);
                        has_news |= declared.is_some();
                        (key.into(), declared.map(Arc::new))
                    }
                };
                let dated = declared.clone().map(|mut it| {
                    if has_datings || it.is_undated {
                        Arc::make_mut(&mut it).made = datings::made(view, &key, &it, date);
                    }
                    it
                });
                let latest = dated.as_ref().map(|it| it.made.latest).or(date_in(&key));
                if date.is_sure && latest.is_some_and(|at| date.is_past(at, topic.life())) {
                    found.lapsed.extend((member.name == own).then(|| key.clone()));
                } else {
                    // One that is dated ahead would outrank all that follow.
                    let counts = |it: &Arc<Declared>| {
                        it.says.protects() || !date.is_before(it.made.earliest)
                    };
                    found.all.extend(dated.filter(counts));
                }
                self.by_key.insert(key, declared);
            }
            with_news.extend(has_news.then(|| member.name.clone()));
        }
        found.all.sort_by_key(|it| (it.made.earliest, it.at, it.id));
        (found, with_news)
    }
}

pub(super) fn parse<T: DeserializeOwned>(content: Content) -> Option<T> {
    let Content::Register(Value::Text(text)) = content else { return None };
    serde_json::from_str(&text).ok()
}

impl Api {
    /// Every member's declarations that have reached this node, in any state. A fleet with no register has none.
    pub(super) async fn declared(&self, topic: Topic) -> Result<Found, Problem> {
        let view =
            self.node.telemetry().with(|replica, now, _| replica.read(now.uptime, "")).await?;
        self.declared_in(view.into(), topic).await
    }

    /// The same, up to some seconds late. It is for steady polling, since it has the node open no telemetry early.
    pub(super) async fn declared_at_a_glance(&self, topic: Topic) -> Result<Found, Problem> {
        match self.node.telemetry().glance().view {
            Some(view) => self.declared_in(view, topic).await,
            None => self.declared(topic).await,
        }
    }

    async fn declared_in(&self, view: Arc<View>, topic: Topic) -> Result<Found, Problem> {
        let mut checked = self.declarations.0[topic as usize].clone().lock_owned().await;
        let known = checked.declarers.clone();
        let look = self.node.with(move |node, now, _| {
            let register = node.ledger().register();
            let known =
                known.filter(|it| register.is_some_and(|own| Arc::ptr_eq(own, it.register())));
            let renewed = known.is_none().then(|| node.ledger().declarers().map(Arc::new));
            (renewed, own_name(node), Date::of(node, now))
        });
        let (renewed, own, date) = look.await?;
        if let Some(declarers) = renewed {
            *checked = Checked { declarers, by_key: HashMap::new() };
        }
        let (found, with_news) = aside(move || checked.read(&view, topic, (&own, date))).await?;
        // Nothing is shown before it is flushed. With a failed disk it is shown all the same, since people need it.
        let folders = Vec::from_iter(with_news.iter().map(|it| folder(it, topic)));
        join_all(folders.iter().map(|it| self.node.telemetry().keep(it))).await;
        Ok(found)
    }

    /// It is dated now, or just after the declaration that it `follows` if this node's time is behind that.
    pub(super) async fn draft_declaration(
        &self,
        says: Says,
        follows: Option<Timestamp>,
    ) -> Result<Json<DeclarationDraft>, Problem> {
        let noted = self.signing_origin.clone();
        let draft = self.node.with(move |node, now, _| {
            node.ledger().register().ok_or_else(|| explain(Refusal::NoRegister, None))?;
            let Date { now: reached, is_sure, .. } = Date::of(node, now);
            // An alarm may have been raised by a wrong wall clock.
            let is_of_an_alarm = matches!(says, Says::Acknowledgement { .. });
            let follows =
                follows.filter(|it| !is_of_an_alarm || *it < reached.after(CLOCK_ERROR_MAX));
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
        let sender = Sender { token: WRITER.into(), key: None, ticket: None };
        self.node.telemetry().write(sender, || Ok::<_, Problem>((updates, None))).await?;
        Ok(())
    }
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
    if date.is_past(declaration.at, DRAFT_LIFE) || date.is_before(declaration.at) {
        let detail = "`declaration.at` is over ten minutes ago, or is ahead. Ask for a new draft";
        return Err(Problem::new(StatusCode::CONFLICT, Refusal::Expired.code(), detail));
    }

    let register = Some(&**declarers.register());
    let person = signer_of(&signing, register).map_err(|it| explain(it, register))?.name.clone();
    let signature = signature_of(&signing, declaration.id(fleet), &declaration.words())?;
    let (topic, signed) =
        (declaration.topic(), SignedDeclaration { declaration, person, signature });
    let text = serde_json::to_string(&signed).map_err(Problem::invalid)?;
    let declared = declarers.check(signed).map_err(|it| explain(it, register))?;
    api.recount_before_ending(&declared.says).await?;

    let found = api.declared_at_a_glance(topic).await?;
    let key = key_of(topic, &declared);
    let deletion = |key| Update { key, action: Action::Delete };
    let outdated = match topic {
        Topic::Sightings => api.outdated_sightings(found.all, date.now).await?,
        _ => Vec::new(),
    };
    let outdated = outdated.iter().filter(|it| it.node == own).map(|it| key_of(topic, it));
    let needless = found.lapsed.into_iter().chain(outdated);
    // What has been checked is remembered after its deletion.
    let view = api.node.telemetry().glance().view;
    let is_kept = |key: &String| view.as_ref().is_some_and(|view| view.get(key).is_some());
    let needless = needless.filter(|it| *it != key && is_kept(it)).take(DELETED_MAX);
    let needless = needless.flat_map(|it| datings::keys_beside(&it).into_iter().chain([it]));
    let mut updates = Vec::from_iter(needless.filter(is_kept).map(deletion));
    if declared.is_undated && !is_kept(&key) {
        let age = date.boot.age.saturating_sub(date.now.since(declared.at));
        updates.push(datings::note(&key, Boot { age, ..date.boot }));
    }
    updates.push(Update { key, action: Action::Set(Value::Text(text)) });
    api.save_own(updates).await?;
    Ok(Json(SavedDeclaration { id: declared.id, signed_by: declared.person, only_here }))
}

#[cfg(test)]
mod tests {
    use tidewatch_fleet::{Crypto, MemberId, trial};
    use tidewatch_ledger::trial::{Phone, register};
    use tidewatch_ledger::{Ledger, Place, Register, words};
    use tidewatch_observed::{Config, Output, Recovered, Replica};

    use super::*;

    const NOW: Timestamp = Timestamp(1_800_000_000_000);

    fn ledger() -> Ledger {
        let mut genesis = trial::genesis(&[1; 4]);
        let register = Register::default().amended(&register(1, 1, 2), &genesis.roster()).unwrap();
        genesis.inheritance = Some(Ledger::endow(register));
        Ledger::found(&genesis)
    }

    /// A sighting in the name of `person0`, under the key of p001's that an honest node would give it.
    fn sighting(signer: &str, node: &str, at: Timestamp) -> Update {
        let says = Says::Sighting {
            people: vec!["person1".into()],
            place: Place::Ashore,
            answers: vec![],
        };
        let declaration = Declaration { says, at, is_undated: false, node: node.into() };
        let (id, lines) = (declaration.id(ledger().first_fleet()), declaration.words());
        let signature =
            Phone::pack(words::challenge(id, &lines), Phone::of(signer).answer(id, &lines));
        let key =
            format!("{}{:016x}-{:.12}", folder("p001", Topic::Sightings), !at.0, id.to_string());
        let signed = SignedDeclaration { declaration, person: "person0".into(), signature };
        Update { key, action: Action::Set(Value::Text(serde_json::to_string(&signed).unwrap())) }
    }

    /// What a reader makes of all that p001 has written, at its first read and at its second.
    fn read_twice(updates: &[Update]) -> [Found; 2] {
        let (ledger, key) = (ledger(), trial::member_key(0));
        let (roster, crypto) = (ledger.roster().clone(), Crypto::new(ledger.fleet()));
        let config =
            Config { me: MemberId(0), roster, crypto, former_fleets: vec![], key, seed: [0; 32] };
        let mut liar = Replica::start(config, Recovered::default());
        let (now, out) = (Now { wall: NOW, uptime: Duration::ZERO }, &mut Vec::new());
        liar.write(now, updates, out).unwrap();
        while std::mem::take(out).iter().any(|it| matches!(it, Output::Disk(_))) {
            liar.flushed(now, out);
        }
        let mut checked =
            Checked { declarers: ledger.declarers().map(Arc::new), ..Checked::default() };
        let date = Date { now: NOW, is_sure: true, boot: Boot::default() };
        [(); 2].map(|()| checked.read(&liar.view(), Topic::Sightings, ("p002", date)).0)
    }

    #[test]
    fn a_reader_counts_no_sighting_that_is_forged_copied_dated_ahead_or_lapsed() {
        let honest = sighting("person0", "p001", NOW);
        let junk = Update { key: format!("{}junk", honest.key), action: Action::Add(1) };
        let [found, _] = read_twice(&[
            sighting("person1", "p001", Timestamp(NOW.0 - 1)),
            sighting("person0", "p002", NOW),
            sighting("person0", "p001", NOW.after(2 * CLOCK_ERROR_MAX)),
            sighting("person0", "p001", NOW.before(2 * Topic::Sightings.life())),
            Update { key: format!("{}0", honest.key), ..honest.clone() },
            junk,
            honest,
        ]);
        assert_eq!(Vec::from_iter(found.all.iter().map(|it| (it.at, &*it.node))), [(NOW, "p001")]);
    }

    #[test]
    fn a_flood_of_forgeries_is_read_in_parts_and_its_author_is_named_meanwhile() {
        let dated = |signer, ago| sighting(signer, "p001", Timestamp(NOW.0 - ago));
        let forged = (0..FAILURES_MAX as u64 + 1).map(|ago| dated("person1", ago));
        let [first, second] = read_twice(&Vec::from_iter(forged.chain([dated("person0", 1000)])));
        assert_eq!((first.all.len(), first.unread), (0, vec!["p001".into()]));
        assert_eq!((second.all.len(), second.unread), (1, vec![]));
    }
}
