//! The people of a story, and what they say of a turbine's isolation.

use std::time::Duration;

use tidewatch_fleet::{Hash, SecretKey, trial};
use tidewatch_ledger::{
    Amendment, Consent, Crew, Decision, Enclosed, Person, PersonalKey, PersonalSignature, Request,
    Retracted, Role, Turbine,
};
use tidewatch_node::ProposeError;

use super::nodes::{Call, Nodes, Reply};
use super::story::spelling;
use super::truth::{Denial, IsolationReport, Truth};
use super::{Denier, Fate, Giver, Naming, Story};

/// Indexes into [`STAFF`].
const TECHNICIAN: usize = 0;
pub const SUPERVISOR: usize = 1;
pub const CONTROLLERS: [usize; 2] = [2, 3];

/// The turbine that joins the string.
pub const NEWCOMER: &str = "Z9";

const STAFF: [(&str, Role); 4] = [
    ("ada", Role::Technician),
    ("sam", Role::Supervisor),
    ("cleo", Role::Controller),
    ("carl", Role::Controller),
];

static KEYS: std::sync::LazyLock<[SecretKey; 4]> = std::sync::LazyLock::new(|| {
    STAFF.map(|(name, _)| SecretKey::from_seed(Hash::of("trial person", name).0))
});

#[derive(Default)]
pub struct People {
    intents: Vec<Intent>,
    regrets: Vec<(usize, Hash, &'static [usize])>,
    /// Each NOT isolated that awaits its node's answer.
    calls: Vec<Call>,
}

/// An isolation report that is signed, and is to be given at its `given_at`.
struct Intent {
    turbine: usize,
    report: IsolationReport,
    request: Request,
    signers: &'static [usize],
    fate: Fate,
}

pub fn crew(turbine: usize) -> String {
    format!("C{}", turbine + 1)
}

pub fn row(story: &Story, turbine: usize, name: String, platform: usize) -> Turbine {
    let platform = Some(trial::member(platform, 0).name);
    let (needs_isolation, groups) = (story.sites[turbine].needs_report, story.groups_of(turbine));
    Turbine { name, position: (54_000_000, 6_000_000), platform, needs_isolation, groups }
}

pub fn register(story: &Story) -> Amendment {
    let turbines = 0..story.sites.len();
    let person = |(&(name, role), key): (&(&str, Role), &SecretKey)| Person {
        name: name.into(),
        full_name: name.into(),
        role,
        crew: (role == Role::Technician).then(|| crew(0)),
        key: Some(PersonalKey::File(key.public())),
    };
    Amendment {
        turbines: turbines.clone().map(|at| row(story, at, spelling(at, 0), 0)).collect(),
        crews: turbines.map(|at| Crew { name: crew(at), vessel: None }).collect(),
        people: STAFF.iter().zip(&*KEYS).map(person).collect(),
        ..Amendment::default()
    }
}

/// Drafts it at a host. Nobody signs where there is no register.
pub fn signed(nodes: &Nodes, host: usize, by: &[usize], mut request: Request) -> Option<Request> {
    let ((node, now), crypto) = (nodes.running(host)?, &nodes.fleet.crypto);
    if !by.is_empty() && node.ledger().register().is_some() {
        let draft = node.ledger().consent(&request, node.date_for(now, &request.decision));
        request.consent = Some(draft.clone().into());
        let challenge = request.challenge(crypto.fleet(), node.me());
        let sign = |&it: &usize| {
            (STAFF[it].0.into(), PersonalSignature::sign(crypto, &KEYS[it], challenge))
        };
        request.consent =
            Some(Consent { signatures: by.iter().map(sign).collect(), ..draft }.into());
    }
    Some(request)
}

pub fn ask(nodes: &mut Nodes, host: usize, by: &[usize], decision: Decision) -> Option<Hash> {
    let request = signed(nodes, host, by, Request::by("operator", decision))?;
    Some(nodes.ask(host, request)?.ok()?.id)
}

impl People {
    /// Puts a further turbine on the string, or takes it off.
    pub fn regroup(
        &mut self,
        nodes: &mut Nodes,
        groups: Vec<String>,
        names_what_it_leaves: bool,
    ) -> Option<()> {
        let (host, name) = (nodes.count() - 1, NEWCOMER.into());
        let row =
            Turbine { name, position: (0, 0), platform: None, needs_isolation: false, groups };
        let mut rows = Amendment { turbines: vec![row], ..Amendment::default() };
        if names_what_it_leaves {
            rows = nodes.running(host)?.0.ledger().naming_what_it_leaves(rows);
        }
        ask(nodes, host, &CONTROLLERS, Decision::Register(rows.into())).map(drop)
    }

    pub fn revoke_key(&mut self, nodes: &mut Nodes) {
        let decision = Decision::Revoke { person: STAFF[TECHNICIAN].0.into() };
        ask(nodes, nodes.count() - 1, &CONTROLLERS[..1], decision);
    }

    pub fn deny(
        &mut self,
        (nodes, truth): (&mut Nodes, &mut Truth),
        (turbine, host): (usize, usize),
        by: Denier,
        naming: Naming,
    ) -> Option<()> {
        let by = if by == Denier::Signer && !truth.has_register { Denier::Keyless } else { by };
        // An id comes by radio, so this node may not know it.
        let live = nodes.lockout(nodes.count() - 1, turbine);
        let retracted = match naming {
            Naming::Spelt(way) => Retracted::Turbine(spelling(turbine, way)),
            Naming::LockoutId => Retracted::Lockout(live?.id),
            Naming::DispatchId => Retracted::Lockout(live?.dispatch.as_ref()?.id),
        };
        let request = Request::by(&format!("{by:?}"), Decision::Retraction(retracted));
        let request = match by {
            Denier::Script => request,
            Denier::Keyless => request.by_hand(),
            // The API lets nobody sign an id whose turbine it can't tell.
            Denier::Signer => signed(nodes, host, &[TECHNICIAN], request)
                .filter(|it| it.consent.as_ref().is_some_and(|it| it.turbine.is_some()))?,
        };
        let id = match nodes.ask(host, request)? {
            Ok(call) => {
                self.calls.push(call);
                Some(call.id)
            }
            Err(ProposeError::Disk(_)) => None,
            Err(ProposeError::UnknownId) => {
                let own = truth.turbines.iter_mut().filter(|it| it.platform() == host);
                own.for_each(|it| it.may_have_been_denied = true);
                return None;
            }
            Err(_) => return None,
        };
        let record = &mut truth.turbines[turbine];
        // Whichever node has taken it, and whoever said it, the order owes it a bar.
        record.denials.push(Denial { id, ..Denial::new(Some(by), host, nodes.now()) });
        Some(())
    }

    pub fn make_sure(
        &mut self,
        nodes: &Nodes,
        (turbine, host): (usize, usize),
        (by, pause, fate): (Giver, Duration, Fate),
    ) -> Option<()> {
        let (live, now) = (nodes.lockout(host, turbine)?, nodes.now());
        let (lockout, after) = (live.id, nodes.running(host)?.0.ledger().bar_to_answer(live));
        let by = nodes.running(host)?.0.ledger().register().map_or(Giver::Operator, |_| by);
        let report = Decision::Isolation { lockout, after, source: None };
        let (decision, signers): (_, &[usize]) = match by {
            Giver::Operator => (report, &[]),
            Giver::Supervisor => (report, &[SUPERVISOR]),
            Giver::Technician => (report, &[TECHNICIAN]),
            Giver::Provers(seconds) => {
                let (person, lasts) = (STAFF[SUPERVISOR].0.into(), Duration::from_secs(seconds));
                (
                    Decision::ProveDead { lockout, after, person, lasts },
                    &[SUPERVISOR, CONTROLLERS[0]],
                )
            }
        };
        let expires_in = (fate == Fate::Expiring).then_some(Duration::from_secs(2));
        let request = Request { expires_in, ..Request::by("operator", decision) };
        let request = signed(nodes, host, signers, request)?;
        let (id, by, given_at) = (Hash::ZERO, Some(by), now + pause);
        let report = IsolationReport { id, by, host, lockout, after, sure_at: now, given_at };
        self.intents.push(Intent { turbine, report, request, signers, fate });
        Some(())
    }

    pub fn are_idle(&self) -> bool {
        self.intents.is_empty()
    }

    pub fn round(&mut self, nodes: &mut Nodes, truth: &mut Truth) {
        self.calls.retain(|&call| {
            let reply = nodes.reply(call);
            let all = truth.turbines.iter_mut().flat_map(|it| &mut it.denials);
            let unanswered =
                all.filter(|it| reply == Some(Reply::HungUp) && it.id == Some(call.id));
            unanswered.for_each(|it| it.is_void = true);
            reply.is_none()
        });
        for (host, id, signers) in std::mem::take(&mut self.regrets) {
            let pending = nodes.running(host).and_then(|it| it.0.undecided(&id)).map(Enclosed::of);
            pending.and_then(|it| ask(nodes, host, signers, Decision::Withdraw(it)));
        }
        let now = nodes.now();
        for intent in self.intents.extract_if(.., |it| it.report.given_at <= now) {
            let Intent { turbine, report, request, signers, fate } = intent;
            if let Some(Ok(Call { id, .. })) = nodes.ask(report.host, request) {
                truth.turbines[turbine].reports.push(IsolationReport { id, ..report });
                self.regrets.extend((fate == Fate::Withdrawn).then_some((
                    report.host,
                    id,
                    signers,
                )));
            }
        }
    }
}
