//! The crews of a fleet with a register. People sign for themselves, at whichever node they happen
//! to be, and can't tell whether it has been captured.

use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use tidewatch_ledger::trial::person;
use tidewatch_ledger::{Decision, Enclosed, Lockout, Override, Register, Request, Retracted};

use crate::{Fleet, Worksite};

/// Asks for whatever looks possible from this host.
pub(crate) fn ask(fleet: &mut Fleet, host: usize, rng: &mut impl Rng) -> Option<()> {
    let node = fleet.hosts[host].node()?;
    let (ledger, register) = (node.ledger(), node.ledger().register()?);
    let regretted = node.pending().filter(|it| it.request().consent.is_some()).choose(rng);
    let is_theirs = |it: &&Lockout| !Worksite::is_a_name(&it.turbine);
    let (decision, signers) = match (ledger.lockouts().choose(rng).filter(is_theirs), regretted) {
        (_, Some(it)) if rng.random_ratio(1, 20) => (
            Decision::Withdraw(Enclosed::of(it)),
            vec![it.request().signatures().first()?.0.clone()],
        ),
        (Some(lockout), _) if rng.random_ratio(7, 8) => next_step(register, lockout, rng)?,
        _ => {
            let turbine = register.turbines().choose(rng)?.name.clone();
            (Decision::Lockout { turbine }, vec![anyone(register, rng)?])
        }
    };
    let (decision, signers) = match ledger.lockouts().choose(rng).filter(is_theirs) {
        Some(lockout) if rng.random_ratio(1, 6) => report_on(register, lockout, rng)?,
        _ => (decision, signers),
    };
    if let Decision::Lockout { turbine: name }
    | Decision::Dispatch { crew: name, .. }
    | Decision::Relieve { crew: name, .. } = &decision
        && Worksite::is_a_name(name)
    {
        return None;
    }
    let reason = matches!(decision, Decision::Override(_)).then(|| "dark".into());
    let request = match decision {
        // About a third of the turbines get their first crew with their lockout.
        Decision::Lockout { turbine } if turbine.ends_with(['1', '4', '7']) => {
            let crew = register.crews().find(|it| it.name[1..] == turbine[turbine.len() - 1..]);
            let both = Decision::lockout_and_dispatch(&turbine, crew?.name.clone());
            Request::by("crew", both).locking_out(turbine, Default::default())
        }
        decision => Request { reason, ..Request::by("crew", decision) },
    };
    // Only the platform can say "isolated", or anything that nobody signs.
    let host = if matches!(request.decision, Decision::Isolation { .. }) { 0 } else { host };
    let (host, request) = match signers.is_empty() {
        true => (0, request),
        false => (host, fleet.signed(host, &signers, request)?),
    };
    if fleet.hosts[host].is_honest() {
        fleet.propose(host, request)?.ok().map(drop)
    } else {
        fleet.propose_unpromised(host, request)
    }
}

fn anyone(register: &Register, rng: &mut impl Rng) -> Option<String> {
    register.people().choose(rng).map(|person| person.name.clone())
}

/// What people say of a turbine's isolation.
fn report_on(
    register: &Register,
    lockout: &Lockout,
    rng: &mut impl Rng,
) -> Option<(Decision, Vec<String>)> {
    let (id, after, someone) = (lockout.id, lockout.retraction, anyone(register, rng)?);
    Some(match rng.random_range(0..4) {
        0 => (Decision::Retraction(Retracted::Turbine(lockout.turbine.clone())), vec![someone]),
        1 => (Decision::Isolation { lockout: id, after, source: None }, vec![someone]),
        _ => {
            let (person, lasts) = (someone.clone(), Duration::from_secs(rng.random_range(2..60)));
            let controller = self::person(rng.random_range(0..2));
            (Decision::ProveDead { lockout: id, after, person, lasts }, vec![someone, controller])
        }
    })
}

fn next_step(
    register: &Register,
    lockout: &Lockout,
    rng: &mut impl Rng,
) -> Option<(Decision, Vec<String>)> {
    let (id, holder) = (lockout.id, lockout.holder.person()?.clone());
    let (crew, someone) = (register.crews().choose(rng)?.name.clone(), anyone(register, rng)?);
    Some(match (rng.random_range(0..20), lockout.locks.choose(rng), &lockout.dispatch) {
        (0, ..) => {
            let (seen, release) = (lockout.aboard(), rng.random::<bool>());
            let (remove, to) = (seen.people.clone(), (!release).then_some(someone));
            let order = Override { lockout: id, seen, remove, to, release };
            (Decision::Override(order.into()), vec![person(0), person(1)])
        }
        (1, ..) => (Decision::Handover { grant: id, to: someone.clone() }, vec![holder, someone]),
        (2, ..) => match rng.random_ratio(3, 4) {
            true => (
                Decision::Isolation { lockout: id, after: lockout.retraction, source: None },
                vec![],
            ),
            false => (Decision::Retraction(Retracted::Turbine(lockout.turbine.clone())), vec![]),
        },
        (3..7, ..) => (Decision::LockOn { lockout: id, person: someone.clone() }, vec![someone]),
        (7, _, Some(it)) => {
            (Decision::Relieve { dispatch: it.id, crew }, vec![it.dispatcher.person()?.clone()])
        }
        (8..18, Some(lock), _) => (Decision::LockOff { lock: lock.id }, vec![lock.person.clone()]),
        (_, _, Some(it)) => {
            (Decision::Clear { dispatch: it.id }, vec![it.dispatcher.person()?.clone()])
        }
        (..13, ..) => (Decision::Dispatch { lockout: id, crew }, vec![someone]),
        _ => (Decision::Release { lockout: id }, vec![holder]),
    })
}
