//! The JSON that clients send, and the request that it becomes.

use std::time::Duration;

use axum::body::Bytes;
use axum::extract::{self, FromRequest};
use axum::http::{HeaderMap, StatusCode};
use serde::Deserialize;
use serde_json::Value;
use tidewatch_api_types::Changes;
use tidewatch_fleet::{Hash, Now};
use tidewatch_ledger::{
    Aboard, Approved, Decision, Enclosed, Entry, Held, Lockout, Override, PersonalKey, Proposal,
    REASON_BYTES_MAX, Refusal, Request, Retracted, has_same_readings, is_same_name,
};
use tidewatch_node::{Known, Node};
use tidewatch_storage::folder::tokens::{Bearer, Role};
use tokio::time::timeout;
use utoipa::ToSchema;

use super::decisions::{idempotency_key, known};
use super::extract::Json;
use super::isolation::IsolationReport;
use super::register::explain;
use super::short_id::ShortId;
use super::{Api, Problem};
use crate::runtime::LOOKUP_WAIT;

/// A decision to propose. A field that its kind does not have is refused, not ignored: a mistyped
/// `expires_in_s` must not quietly become the default.
#[derive(Debug, Deserialize, ToSchema)]
pub struct Asked {
    #[serde(flatten)]
    kind: Kind,
    /// Kept with the decision. An override must have one.
    reason: Option<String>,
    /// A work order, in up to 40 printable ASCII characters other than `]`. It is signed with the reason, and the order
    /// can be searched by it.
    reference: Option<String>,
    /// It is refused unless it is ordered within this many seconds. The default is 120 for what
    /// frees a turbine or takes a lock off, 300 for an override, none for what locks, and 600 for
    /// most else.
    expires_in_s: Option<u64>,
    /// For a lockout, a dispatch, a relief or an extension: raise an alarm if it is still live after this
    /// many seconds. A crew's default is 12 hours.
    due_in_s: Option<u64>,
    /// A retraction is a person's, which no plant can answer, unless this is set.
    #[serde(skip)]
    is_a_plants: bool,
}

#[derive(Debug, Deserialize, ToSchema)]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
#[schema(as = Decision)]
enum Kind {
    Lockout {
        turbine: String,
    },
    Dispatch {
        lockout: ShortId,
        crew: String,
    },
    /// Both or neither, under one signature. It expires as a dispatch does. The lockout gets this
    /// decision's id, and the record gives the dispatch's. It needs a register and rules 8.
    LockoutAndDispatch {
        turbine: String,
        crew: String,
    },
    /// Every turbine of one of the register's groups, or none: 32 at most. Each part gets a lockout of its own. No part is
    /// safe to board unless all are isolated, or is released while any has a crew or a lock. It needs rules 8.
    LockoutGroup {
        group: String,
    },
    /// Gives a dispatch or a lockout until `due_in_s` from now. Its owner or a controller signs.
    Extend {
        grant: ShortId,
    },
    /// A supervisor signs. It ends `safe_to_board` and permits at each node that has heard it, even while it is pending.
    /// Once it is final no crew is sent. It never expires, and can't be withdrawn. It needs rules 8.
    StopWork {
        /// One of the register's. With none, work stops in the whole fleet.
        group: Option<String>,
    },
    /// A controller ends one final stop of work. Any other stop stands.
    Resume {
        stop: ShortId,
    },
    Clear {
        dispatch: ShortId,
    },
    Release {
        lockout: ShortId,
    },
    /// A person hangs their own lock.
    LockOn {
        lockout: ShortId,
        person: String,
    },
    LockOff {
        lock: ShortId,
    },
    /// Another crew takes the place of this dispatch's, under this decision's id. Locks stay on.
    Relieve {
        dispatch: ShortId,
        crew: String,
    },
    /// A lockout or a dispatch goes to a supervisor, and keeps its id. Both sign.
    Handover {
        grant: ShortId,
        to: String,
    },
    /// Two controllers act for people who can't be reached. It is refused if who is aboard has
    /// changed since the draft, even if it has changed back.
    Override {
        lockout: ShortId,
        /// The people whose locks come off.
        #[serde(default)]
        remove: Vec<String>,
        /// Who gets the lockout and its dispatch.
        to: Option<String>,
        /// End the lockout and its dispatch. Every lock must be in `remove`.
        #[serde(default)]
        release: bool,
    },
    /// Whoever a hold stands for is accounted for. The turbine stays locked out.
    EndHold {
        hold: ShortId,
        /// Two controllers sign, in place of its owner.
        #[serde(default)]
        overrides: bool,
    },
    /// A platform's isolation report, which `POST /v1/turbines/{id}/isolation` also takes from a
    /// plant.
    Isolation {
        isolated: bool,
        /// False needs this or `lockout`, and nothing else.
        turbine: Option<String>,
        /// True needs it. A false with an id that nobody knows stands for every turbine that this
        /// node speaks for, and for a lockout that is later granted under that id.
        lockout: Option<ShortId>,
        /// For true: the lockout's `retraction`, as it was before the speaker made sure.
        after: Option<u64>,
        /// For a draft of false: a person says it, so it waits for their signature even at the
        /// turbine's platform. The plant alone can't then call the turbine isolated again.
        /// A draft of true waits for a supervisor's.
        #[serde(default)]
        signed: bool,
        #[serde(skip)]
        source: Option<String>,
    },
    /// A supervisor at the worksite has isolated the turbine and proved it dead. They sign, and a
    /// controller countersigns. It needs no report from the platform, and any later false ends it.
    ProveDead {
        lockout: ShortId,
        /// The supervisor.
        person: String,
        /// For how long from now: at most 12 hours.
        lasts_s: u64,
        /// The lockout's `retraction`, as it was before they made sure.
        after: Option<u64>,
    },
    /// Have a pending decision refused, if this is ordered before it. If not, this is `too_late`.
    /// It also voids the signer's other tries at the same, but for a lockout, a lock or a revocation.
    Withdraw {
        decision: ShortId,
        /// `decision` is the signer's live lock, dispatch or lockout. What is withdrawn is every try of
        /// theirs at ending that, at whichever node it waits.
        #[serde(default)]
        its_end: bool,
    },
    /// The first step of an enrolment.
    OfferKey {
        person: String,
        key: String,
    },
    /// The second, at another node.
    Enrol {
        person: String,
        key: String,
    },
    /// Take a person's key away.
    Revoke {
        person: String,
    },
    Register {
        changes: Box<Changes>,
    },
    /// What the stewards have approved, as `tidewatch motion` writes it.
    Motion {
        #[schema(value_type = Object)]
        approved: Box<Approved>,
    },
}

impl<S: Send + Sync> FromRequest<S> for Asked {
    type Rejection = Problem;

    async fn from_request(request: extract::Request, state: &S) -> Result<Asked, Problem> {
        let role = request.extensions().get::<Bearer>().map_or(Role::Operator, |it| it.role);
        let body = Bytes::from_request(request, state).await.map_err(Problem::invalid)?;
        Ok(Asked::read(&body)?.sent_by(role, &body))
    }
}

impl Asked {
    pub(super) fn read(body: &[u8]) -> Result<Asked, Problem> {
        Asked::read_retraction(body).map_or_else(|| Json::parse(body).map(|Json(it)| it), Ok)
    }

    /// A NOT isolated that says what it is about is taken, whatever else is wrong with its body.
    fn read_retraction(body: &[u8]) -> Option<Asked> {
        #[derive(Default, Deserialize)]
        #[serde(default)]
        struct Sent {
            kind: Value,
            isolated: Value,
            turbine: Value,
            lockout: Value,
            signed: Value,
            reason: Value,
        }
        let sent: Sent = serde_json::from_slice(body).ok()?;
        let turbine = sent.turbine.as_str().filter(|it| !it.trim().is_empty()).map(String::from);
        let lockout = ShortId::deserialize(&sent.lockout).ok();
        let is_one = (sent.kind == "isolation" || sent.kind.is_null())
            && sent.isolated == false
            && (turbine.is_some() || lockout.is_some());
        let signed = !sent.signed.is_null() && sent.signed != false;
        let kind = Kind::Isolation {
            isolated: false,
            turbine,
            lockout,
            after: None,
            signed,
            source: None,
        };
        let reason = sent.reason.as_str().map(String::from);
        is_one.then_some(Asked {
            kind,
            reason,
            reference: None,
            expires_in_s: None,
            due_in_s: None,
            is_a_plants: false,
        })
    }

    /// A plant has a telemetry token, or a bridge that names itself in the body.
    pub(super) fn sent_by(self, role: Role, body: &[u8]) -> Asked {
        let names_a_bridge =
            || serde_json::from_slice::<Value>(body).is_ok_and(|it| it["bridge"].is_string());
        let is_a_plants = self.retracts() && (role == Role::Telemetry || names_a_bridge());
        Asked { is_a_plants, ..self }
    }

    pub(super) fn report(
        turbine: String,
        IsolationReport { isolated, lockout, after, reason, .. }: IsolationReport,
        source: Option<String>,
    ) -> Asked {
        let kind = Kind::Isolation {
            isolated,
            turbine: Some(turbine),
            lockout,
            after,
            signed: false,
            source,
        };
        Asked {
            kind,
            reason,
            reference: None,
            expires_in_s: None,
            due_in_s: None,
            is_a_plants: false,
        }
    }

    pub(super) fn retracts(&self) -> bool {
        matches!(self.kind, Kind::Isolation { isolated: false, .. })
    }

    pub(super) fn is_to_be_signed(&self) -> bool {
        matches!(self.kind, Kind::Isolation { signed: true, .. })
    }

    /// Whether a token of this role may propose it with no person's signature.
    pub(super) fn allow(&self, role: Role) -> Result<(), Problem> {
        match (role, &self.kind) {
            (Role::Operator, _)
            | (Role::Person | Role::Telemetry, Kind::Isolation { isolated: false, .. })
            | (Role::Person, Kind::OfferKey { .. } | Kind::Motion { .. }) => Ok(()),
            (Role::Person, _) => Err(Problem::forbidden(
                "this token's role carries only what people sign, and NOT isolated",
            )),
            _ => Err(Problem::forbidden("this token's role may not propose decisions")),
        }
    }

    pub(super) fn changes(&self) -> Option<&Changes> {
        match &self.kind {
            Kind::Register { changes } => Some(changes),
            _ => None,
        }
    }

    /// Its idempotency key. A malformed one is not worth refusing a retraction for.
    pub(super) fn key(&self, headers: &HeaderMap) -> Result<Option<String>, Problem> {
        idempotency_key(headers).or_else(|problem| self.retracts().then_some(None).ok_or(problem))
    }

    /// With whole ids, and names as the register spells them. A repeat is read as it was the first
    /// time, since the decision that it repeats may have ended the grant that it names.
    pub async fn resolve(
        self,
        api: &Api,
        operator: &str,
        idempotency_key: Option<String>,
    ) -> Result<Request, Problem> {
        let retracted = match self.kind {
            Kind::Isolation { isolated: false, turbine: Some(ref name), .. } => {
                let name = name.clone();
                api.node.with(move |node, _, _| retraction(node, name)).await?
            }
            Kind::Isolation { isolated: false, turbine: None, lockout: Some(ref id), .. } => {
                let id = id.clone();
                api.node.with(move |node, _, _| retraction_by_id(node, &id)).await?
            }
            _ => return self.resolve_by_archive(api, operator, idempotency_key).await,
        };
        // The archive's disk may hang, and a retraction can do without it.
        let plain = retracting(operator, retracted, self.reason.as_deref());
        let is_a_plants = self.is_a_plants;
        let looked_up = self.resolve_by_archive(api, operator, idempotency_key);
        let request =
            timeout(LOOKUP_WAIT, looked_up).await.ok().and_then(Result::ok).unwrap_or(plain);
        Ok(if is_a_plants { request } else { request.by_hand() })
    }

    async fn resolve_by_archive(
        mut self,
        api: &Api,
        operator: &str,
        idempotency_key: Option<String>,
    ) -> Result<Request, Problem> {
        let first_id = match idempotency_key {
            Some(key) => match api.node.recalling(key, |_, _, id| id).await {
                Err(_) if self.retracts() => None,
                recalled => recalled?,
            },
            None => None,
        };
        let first = match first_id {
            Some(id) => known(api, id).await?.ok().flatten(),
            None => None,
        };
        let first = first.map(|known| match known {
            Known::Pending(proposal) => proposal.decision().clone(),
            Known::Ordered(entry) => entry.proposal.decision().clone(),
        });
        let ask_again = |id| {
            Problem::unavailable("history_missing", format!("it was saved as {id}; ask again"))
        };
        let out_of_reach = first_id.filter(|_| first.is_none() && !self.retracts()).map(ask_again);
        let has_been_live = api.node.with(|node, _, _| node.has_been_live()).await?;
        let repeated = first.clone().filter(|it| self.kind.repeats(it));
        if let Kind::Isolation { isolated: false, turbine: None, lockout: Some(id), .. } =
            &mut self.kind
            && id.any(api).await.is_err()
        {
            // The node must hear of it all the same, to stop standing by its own turbines.
            *id = id.padded();
        }
        let cited = match &self.kind {
            Kind::Withdraw { decision: id, its_end: true } if repeated.is_none() => {
                let id = id.clone();
                let blank = api.node.with(move |node, now, _| end_of(node, now, &id)).await?;
                Some(Known::Pending(blank.map_err(|it| it.unless_behind(has_been_live))?))
            }
            Kind::Withdraw { decision: id, .. }
            | Kind::Isolation { isolated: false, turbine: None, lockout: Some(id), .. }
                if repeated.is_none() =>
            {
                let id = id.any(api).await.map_err(|it| it.unless_behind(has_been_live))?;
                match known(api, id).await? {
                    Ok(None) | Err(_) if let Some(draft) = api.drafts.ended(id).await => {
                        Some(Known::Pending(draft))
                    }
                    Err(missing) if !self.retracts() => return Err(missing.into()),
                    known => known.ok().flatten(),
                }
            }
            _ => None,
        };
        let mut locks_out = None;
        if let Kind::LockoutAndDispatch { turbine, .. } = &mut self.kind {
            let given = turbine.clone();
            let listed = api.node.with(move |node, _, _| to_lock_out_with_a_crew(node, &given));
            *turbine = listed.await?.map_err(|it| it.unless_behind(has_been_live))?;
            locks_out = Some(turbine.clone());
        }
        let decision = api.node.with(move |node, _, _| {
            repeated.map_or_else(|| self.kind.resolve(node, cited, first), Ok)
        });
        let decision = decision.await?;
        let decision =
            decision.map_err(|it| out_of_reach.unwrap_or(it.unless_behind(has_been_live)))?;
        if let Decision::Retraction(_) = decision {
            return Ok(retracting(operator, decision, self.reason.as_deref()));
        }
        let request = Request {
            reason: self.reason,
            expires_in: self.expires_in_s.map(Duration::from_secs),
            due_in: self.due_in_s.map(Duration::from_secs),
            after: None,
            ..Request::by(operator, decision).dated_by(tidewatch_host::clock::wall())
        };
        let request = match &self.reference {
            Some(reference) => request.with_reference(reference).map_err(Problem::invalid)?,
            None => request,
        };
        Ok(match locks_out {
            Some(turbine) => request.locking_out(turbine, tidewatch_host::clock::wall()),
            None => request,
        })
    }
}

/// The turbine as the register spells it.
fn to_lock_out_with_a_crew(node: &Node, given: &str) -> Result<String, Problem> {
    let ledger = node.ledger();
    let Some(register) = ledger.register().filter(|_| ledger.gives_permits()) else {
        let lacks = if ledger.register().is_some() { "rules 8" } else { "a register" };
        let detail = format!(
            "one signing locks out and dispatches only in a fleet with {lacks}. Nothing is locked out: \
             ask for the lockout, and then for the dispatch"
        );
        return Err(Problem::new(StatusCode::CONFLICT, "needs_two_steps", detail));
    };
    register.turbine(given).map(|it| it.name.clone()).map_err(|it| explain(it, Some(register)))
}

impl Kind {
    /// Whether this is `first` again. What that names may be unknown here, or be spelt otherwise by now.
    fn repeats(&self, first: &Decision) -> bool {
        match (self, first) {
            (Kind::Withdraw { decision, its_end }, Decision::Withdraw(enclosed)) => {
                let named = if *its_end { enclosed.ends() } else { enclosed.id() };
                named.is_some_and(|id| decision.range().contains(&id))
            }
            (Kind::Resume { stop: given }, Decision::Resume { stop, .. }) => {
                given.range().contains(stop)
            }
            (Kind::LockoutGroup { group: given }, Decision::LockoutGroup { group, .. })
            | (Kind::StopWork { group: Some(given) }, Decision::StopWork { group: Some(group) }) => {
                is_same_name(given, group)
            }
            (
                Kind::Isolation { isolated: false, turbine, lockout, .. },
                Decision::Retraction(it),
            ) => match (it, turbine, lockout) {
                (Retracted::Turbine(name), Some(given), _) => has_same_readings(name, given),
                (Retracted::Lockout(id), None, Some(given)) => given.range().contains(id),
                _ => false,
            },
            _ => false,
        }
    }

    /// `cited` is the decision that a withdrawal or a retraction names, and `first` the one that this may repeat.
    fn resolve(
        self,
        node: &Node,
        cited: Option<Known>,
        first: Option<Decision>,
    ) -> Result<Decision, Problem> {
        let whole = |id: ShortId| {
            let as_at_first = first.as_ref().and_then(Decision::cites);
            as_at_first.filter(|it| id.range().contains(it)).map_or_else(|| id.live(node), Ok)
        };
        let register = node.ledger().register().cloned();
        let register = register.as_deref();
        // The register may have dropped a name since the first, or spell it otherwise.
        let listed =
            |given: String, before: &[&String], found: Option<Result<&String, Refusal>>| {
                let Some(found) = found else { return Ok(given) };
                let as_at_first = before.iter().copied().find(|it| is_same_name(it, &given));
                as_at_first.map_or(found, Ok).cloned().map_err(|refusal| explain(refusal, register))
            };
        let turbines = match &first {
            Some(Decision::Lockout { turbine }) => vec![turbine],
            _ => Vec::new(),
        };
        let crews = Vec::from_iter(first.iter().filter_map(Decision::crew));
        let people = first.as_ref().map_or(Vec::new(), Decision::people);
        let turbine = |it: String| {
            listed(it.clone(), &turbines, register.map(|all| Ok(&all.turbine(&it)?.name)))
        };
        let crew =
            |it: String| listed(it.clone(), &crews, register.map(|all| Ok(&all.crew(&it)?.name)));
        let person = |it: String| {
            listed(it.clone(), &people, register.map(|all| Ok(&all.person(&it)?.name)))
        };
        let key = |text: String| text.parse::<PersonalKey>().map_err(Problem::invalid);
        Ok(match self {
            Kind::Lockout { turbine: name } => Decision::Lockout { turbine: turbine(name)? },
            Kind::Dispatch { lockout, crew: name } => {
                Decision::Dispatch { crew: crew(name)?, lockout: whole(lockout)? }
            }
            Kind::LockoutAndDispatch { turbine, crew: name } => {
                Decision::lockout_and_dispatch(&turbine, crew(name)?)
            }
            Kind::LockoutGroup { group } => register
                .ok_or(Refusal::NoRegister)
                .and_then(|it| it.lockout_of_group(&group))
                .map_err(|it| explain(it, register))?,
            Kind::Extend { grant } => Decision::Extend { grant: whole(grant)? },
            Kind::StopWork { group } => {
                let group = group.map(|it| {
                    listed(it.clone(), &[], register.map(|all| Ok(all.one_group(&it)?.0)))
                });
                Decision::StopWork { group: group.transpose()? }
            }
            Kind::Resume { stop } => super::stops::resume(node, &stop)?,
            Kind::Clear { dispatch } => Decision::Clear { dispatch: whole(dispatch)? },
            Kind::Release { lockout } => Decision::Release { lockout: whole(lockout)? },
            Kind::LockOn { lockout, person: name } => {
                Decision::LockOn { person: person(name)?, lockout: whole(lockout)? }
            }
            Kind::LockOff { lock } => Decision::LockOff { lock: whole(lock)? },
            Kind::Relieve { dispatch, crew: name } => {
                Decision::Relieve { crew: crew(name)?, dispatch: whole(dispatch)? }
            }
            Kind::Handover { grant, to } => {
                Decision::Handover { to: person(to)?, grant: whole(grant)? }
            }
            Kind::Override { lockout, remove, to, release } => {
                let lockout = whole(lockout)?;
                Decision::Override(Box::new(Override {
                    lockout,
                    seen: match &first {
                        Some(Decision::Override(first)) => first.seen.clone(),
                        _ => aboard(node, lockout, release)?,
                    },
                    remove: remove.into_iter().map(person).collect::<Result<_, _>>()?,
                    to: to.map(person).transpose()?,
                    release,
                }))
            }
            Kind::EndHold { hold, overrides } => {
                let id = whole(hold)?;
                let as_at_first = match &first {
                    Some(Decision::EndHold { hold, .. }) => Some(&**hold),
                    _ => None,
                };
                let live = node.ledger().lockouts().flat_map(|it| &it.holds);
                let hold = as_at_first.into_iter().chain(live).find(|it| it.id == id);
                let hold = hold.ok_or_else(|| explain(Refusal::NoSuchHold, None))?;
                Decision::EndHold { hold: hold.clone().into(), overrides }
            }
            Kind::Isolation {
                isolated: true,
                turbine: name,
                lockout: Some(lockout),
                after,
                source,
                ..
            } => {
                let report = Decision::Isolation { lockout: whole(lockout)?, after, source };
                if let Some(name) = name.filter(|_| first.as_ref() != Some(&report)) {
                    let live = node.ledger().lockout_on(&turbine(name)?);
                    if live.map(|it| it.id) != report.cites() {
                        return Err(explain(Refusal::NoSuchLockout, None));
                    }
                }
                report
            }
            Kind::Isolation { isolated: false, turbine: Some(name), .. } => retraction(node, name),
            Kind::Isolation { isolated: false, lockout: Some(lockout), .. } => {
                match locked_out(node, cited, whole(lockout.clone()).ok()) {
                    Some(name) => retraction(node, name),
                    None => Decision::Retraction(Retracted::Lockout(whole(lockout)?)),
                }
            }
            Kind::Isolation { .. } => {
                return Err(Problem::invalid("true needs a `lockout`, and false a `turbine`"));
            }
            Kind::ProveDead { lockout, person: name, lasts_s, after } => {
                let lasts = Duration::from_secs(lasts_s);
                Decision::ProveDead {
                    person: person(name)?,
                    lockout: whole(lockout)?,
                    after,
                    lasts,
                }
            }
            Kind::Withdraw { .. } => match cited {
                // If it is ordered, the ledger says that it is too late.
                Some(Known::Pending(proposal) | Known::Ordered(Entry { proposal, .. })) => {
                    Decision::Withdraw(Enclosed::of(&proposal))
                }
                None => {
                    return Err(Problem::not_found(
                        "this node has no such decision, so NOTHING IS WITHDRAWN. If it is pending at a node \
                     that is cut off, withdraw it there. If it is a lock-off, a clear or a release, you can name its \
                     turbine or crew here: `tidewatch withdraw --lock-off T042`",
                    ));
                }
            },
            Kind::OfferKey { person: name, key: text } => {
                Decision::OfferKey { person: person(name)?, key: key(text)? }
            }
            Kind::Enrol { person: name, key: text } => {
                Decision::Enrol { person: person(name)?, key: key(text)? }
            }
            Kind::Revoke { person: name } => Decision::Revoke { person: person(name)? },
            Kind::Register { changes } => Decision::Register(match &first {
                Some(Decision::Register(first)) if changes.could_mean(first) => first.clone(),
                _ => {
                    let rows = changes.amendment_of(register).map_err(Problem::invalid)?;
                    node.ledger().naming_what_it_leaves(rows).into()
                }
            }),
            Kind::Motion { approved } => Decision::Motion(approved),
        })
    }
}

/// A blank request to end a person's live grant, for them to withdraw.
fn end_of(node: &mut Node, now: Now, grant: &ShortId) -> Result<Proposal, Problem> {
    let id = grant.live(node)?;
    let live = node.ledger().lockouts().flat_map(Lockout::as_holds).find(|it| it.id == id);
    let decision = match live.ok_or_else(|| explain(Refusal::DoneOtherwise, None))?.of {
        Held::Lockout => Decision::Release { lockout: id },
        Held::Crew(_) => Decision::Clear { dispatch: id },
        Held::Lock => Decision::LockOff { lock: id },
    };
    let blank = node.sign_to_withdraw(now, Request::by("tidewatch", decision));
    blank.ok_or_else(|| explain(Refusal::NotWithdrawable, None))
}

/// Of a turbine by the name that the node has for it, so that its repeats are seen to be that.
fn retraction(node: &Node, given: String) -> Decision {
    let name = node.ledger().own_spelling(&given).cloned();
    Decision::Retraction(Retracted::Turbine(name.unwrap_or(given)))
}

/// As far as the node can tell without its archive.
fn retraction_by_id(node: &Node, id: &ShortId) -> Decision {
    let id = id.live(node).unwrap_or(*id.range().start());
    let pending = node.undecided(&id).cloned().map(Known::Pending);
    match locked_out(node, pending, Some(id)) {
        Some(name) => retraction(node, name),
        None => Decision::Retraction(Retracted::Lockout(id)),
    }
}

/// No term of it is worth refusing a retraction for.
fn retracting(operator: &str, decision: Decision, reason: Option<&str>) -> Request {
    let reason = reason.map(|it| it[..it.floor_char_boundary(REASON_BYTES_MAX)].into());
    Request { reason, ..Request::by(operator, decision) }
}

/// The turbine of a lockout, or of a grant under one, that is live, pending or long over.
fn locked_out(node: &Node, cited: Option<Known>, id: Option<Hash>) -> Option<String> {
    let live = node.ledger().lockouts().find(|it| it.grants().any(|grant| Some(grant) == id));
    live.map(|lockout| lockout.turbine.clone()).or_else(|| match cited? {
        Known::Pending(proposal) => node.ledger().scope(proposal.request()).turbine,
        Known::Ordered(entry) => entry.scope.turbine,
    })
}

fn aboard(node: &Node, id: Hash, release: bool) -> Result<Aboard, Problem> {
    let lockout = node.ledger().lockouts().find(|lockout| lockout.id == id);
    let lockout = lockout.ok_or_else(|| explain(Refusal::NoSuchLockout, None))?;
    Ok(node.ledger().seen_by_override(lockout, release))
}
