//! The ledger's proposals and entries, as clients read them.

use tidewatch_fleet::{Evidence, MemberId, MemberSet, Roster};
use tidewatch_ledger::{
    Act, Amendment, Decision, Doubt, Entry, Ledger, Proposal, Refusal, Request, Safeguard, Scope,
    Stop, dispatch_made_with, split_reference, words,
};

use super::{Outcome, Record, Rows, Subject};

impl Record {
    pub fn pending(proposal: &Proposal, ledger: &Ledger) -> Record {
        let request = proposal.request();
        let signed_by = request.signatures().iter().map(|(person, _)| person.clone()).collect();
        Record::of(proposal, Scope { signed_by, ..ledger.scope(request) }, ledger.roster())
    }

    /// For one that has no entry, and never will.
    pub fn too_old(proposal: &Proposal, ledger: &Ledger) -> Record {
        let detail = "it was never granted, and is now older than the fleet can judge. If it is \
                      still wanted, ask again under a new key";
        Record {
            status: Outcome::Refused,
            code: Some("too_old".into()),
            detail: Some(detail.into()),
            ..Record::pending(proposal, ledger)
        }
    }

    fn of(proposal: &Proposal, scope: Scope, roster: &Roster) -> Record {
        let Request { decision, operator, reason, .. } = proposal.request();
        let stewards_reason = match decision {
            Decision::Motion(approved) => approved.motion.given_reason().map(String::from),
            _ => None,
        };
        let hold = match decision {
            Decision::EndHold { hold, .. } => Some(hold.id),
            Decision::Motion(it) => it.motion.act.grant().filter(|it| it.is_hold).map(|it| it.id),
            _ => scope.is_hold.then(|| proposal.id()),
        };
        let (reference, reason) = split_reference(reason.as_deref());
        let subject = Subject { hold, ..subject(proposal, scope.clone(), roster) };
        Record {
            id: proposal.id(),
            kind: proposal.request().kind().into(),
            signed_by: scope.signed_by,
            subject,
            reason: stewards_reason.or(reason.map(String::from)),
            reference: reference.map(String::from),
            author: name(roster, proposal.author()),
            operator: operator.clone(),
            made: proposal.made().into(),
            expires_at: proposal.expires_at().map(Into::into),
            status: Outcome::Pending,
            position: None,
            agreed_time: None,
            code: None,
            detail: None,
            conflicts_with: None,
            renewal: None,
            may_be_a_repeat: false,
            ended: false,
            only_here: false,
            late: Some(false),
        }
    }

    /// Any roster from the entry's time on gives the same record, since names are for life.
    pub fn ordered(entry: &Entry, roster: &Roster) -> Record {
        let refusal = entry.refusal.as_ref();
        let sequel = match entry.proposal.request().locks_out_and_dispatches() {
            Some(_) => ". This request has locked NOTHING out, and has sent no crew",
            None => match entry.proposal.decision() {
                Decision::LockoutGroup { .. } => ". This request has locked NOTHING out",
                Decision::StopWork { .. } => ". Work is NOT stopped by this request",
                _ => "",
            },
        };
        Record {
            status: if refusal.is_some() { Outcome::Refused } else { Outcome::Final },
            position: Some(entry.position),
            agreed_time: Some(entry.agreed_time.into()),
            code: refusal.map(|refusal| refusal.code().into()),
            detail: refusal.map(|refusal| format!("{refusal}{sequel}")),
            conflicts_with: refusal.and_then(Refusal::conflicts_with),
            ..Record::of(&entry.proposal, entry.scope.clone(), roster)
        }
    }
}

pub fn name(roster: &Roster, id: MemberId) -> String {
    roster.get(id).map_or_else(|| id.to_string(), |member| member.name.clone())
}

fn accused(evidence: &[Evidence]) -> MemberSet {
    evidence.iter().fold(MemberSet::new(), |all, it| all.union(&it.accused()))
}

fn subject(
    proposal: &Proposal,
    Scope { turbine, crew, people, retracted, expelled, signed_by, own_crews, parts, .. }: Scope,
    roster: &Roster,
) -> Subject {
    let request @ Request { decision, consent, .. } = proposal.request();
    let none = Subject { turbine, crew, people, retracted, own_crews, ..Subject::default() };
    let kind_of_grant =
        || consent.as_ref().map(|it| if it.crew.is_some() { "dispatch" } else { "lockout" }.into());
    match decision.clone() {
        Decision::Lockout { turbine } => Subject { turbine: Some(turbine), ..none },
        Decision::Dispatch { crew, .. }
            if let Some(turbine) = request.locks_out_and_dispatches() =>
        {
            let (lockout, dispatch) =
                (Some(proposal.id()), Some(dispatch_made_with(proposal.id())));
            Subject { turbine: Some(turbine.clone()), crew: Some(crew), lockout, dispatch, ..none }
        }
        Decision::Dispatch { lockout, crew } => {
            Subject { lockout: Some(lockout), crew: Some(crew), aboard: none.crew, ..none }
        }
        Decision::LockoutGroup { group, turbines } => {
            Subject { turbine: turbines.first().cloned(), group: Some(group), turbines, ..none }
        }
        Decision::StopWork { group } => Subject { group, ..none },
        Decision::Resume { stop, group } => Subject { stop: Some(stop), group, ..none },
        Decision::Extend { grant } => {
            let due_in_s = request.due_in.map(|it| it.as_secs());
            Subject { grant: Some(grant), of: kind_of_grant(), due_in_s, ..none }
        }
        Decision::RenewPermit { lockout } => Subject { lockout: Some(lockout), ..none },
        Decision::Close(signed) => {
            let changes = signed.declaration.words();
            Subject { person: Some(signed.person), changes, ..none }
        }
        Decision::Clear { dispatch } => Subject { dispatch: Some(dispatch), ..none },
        Decision::Release { lockout } => Subject { lockout: Some(lockout), ..none },
        Decision::LockOn { lockout, person } => {
            Subject { lockout: Some(lockout), person: Some(person), ..none }
        }
        Decision::LockOff { lock } => {
            Subject { lock: Some(lock), person: none.people.first().cloned(), ..none }
        }
        Decision::Relieve { dispatch, crew } => {
            Subject { dispatch: Some(dispatch), crew: Some(crew), relieved: none.crew, ..none }
        }
        Decision::Handover { grant, to } => {
            Subject { grant: Some(grant), to: Some(to), of: kind_of_grant(), ..none }
        }
        Decision::Override(order) => {
            let (lockout, release) = (Some(order.lockout), Some(order.release));
            let own = none.turbine.clone().filter(|_| !parts.is_empty());
            let turbines = own.into_iter().chain(parts).collect();
            Subject { lockout, turbines, remove: order.remove, to: order.to, release, ..none }
        }
        Decision::ProveDead { lockout, after, person, lasts } => {
            let until = Some(request.intended(proposal.made()).after(lasts).into());
            Subject { lockout: Some(lockout), person: Some(person), after, until, ..none }
        }
        Decision::Isolation { lockout, after, .. } => {
            Subject { lockout: Some(lockout), isolated: Some(true), after, ..none }
        }
        Decision::Retraction(_) => {
            let by_hand = (request.is_by_a_person() && signed_by.is_empty()).then_some(true);
            Subject { lockout: decision.cites(), isolated: Some(false), by_hand, ..none }
        }
        Decision::Withdraw(enclosed) => {
            let withdrawn = enclosed.open().map(|it| it.decision().clone());
            // The entry's own comes first, so that a record says what it did in release 0.1.0.
            let crew = none.crew.or(withdrawn.as_ref().and_then(Decision::crew).cloned());
            let of = enclosed.open().map(|it| it.request().kind().into());
            Subject { decision: enclosed.id(), of, crew, ..none }
        }
        Decision::OfferKey { person, key } | Decision::Enrol { person, key } => {
            Subject { person: Some(person), key: Some(key.to_string()), ..none }
        }
        Decision::Revoke { person } => Subject { person: Some(person), ..none },
        Decision::Register(amendment) => amending(&amendment, none),
        Decision::Expel(evidence) => {
            // While it is pending, it has expelled nobody.
            let members = if expelled.is_empty() { accused(&evidence) } else { expelled };
            let names: Vec<_> = members.iter().map(|id| name(roster, id)).collect();
            Subject { member: Some(names.join(",")), ..none }
        }
        Decision::Announce(_) | Decision::Recall(_) | Decision::EndHold { .. } => none,
        Decision::Reinstate(it) => match *it {
            Safeguard::Stop(Stop { id, group, turbines, .. }) => {
                Subject { stop: Some(id), group, turbines: Vec::from_iter(turbines), ..none }
            }
            Safeguard::Plants(turbines) => Subject { turbines, ..none },
        },
        Decision::Forward(forward) => Subject { decision: forward.proposal.id(), ..none },
        Decision::Restore(restore) => Subject { grant: Some(restore.grant.id), ..none },
        Decision::Void(void) => {
            let (person, key) = (Some(void.person), Some(void.key.to_string()));
            Subject { person, key, decision: void.by.id(), ..none }
        }
        Decision::Doubt(_) if request.lost_bar().is_some() => {
            Subject { isolated: Some(false), by_hand: Some(true), ..none }
        }
        Decision::Doubt(doubt) => {
            let (changes, name) = (vec![doubt.in_words()], Some(doubt.name().clone()));
            match *doubt {
                Doubt::Key { key, .. } => {
                    Subject { changes, person: name, key: Some(key.to_string()), ..none }
                }
                Doubt::Role { .. } => Subject { changes, person: name, ..none },
                Doubt::Turbine(_) => Subject { changes, ..none },
                Doubt::Crew(_) => Subject { changes, crew: name, ..none },
            }
        }
        Decision::Vouch(vouch) => Subject { member: Some(name(roster, vouch.member)), ..none },
        Decision::Motion(approved) => {
            let act = serde_json::to_value(&approved.motion.act).ok();
            let (member, grant) = match approved.motion.act {
                Act::Admit { member, .. }
                | Act::Remove { member }
                | Act::Weight { member, .. }
                | Act::Address { member, .. }
                | Act::Rotate { member, .. }
                | Act::Readmit { member, .. } => (Some(member), None),
                Act::Register(amendment) => return amending(&amendment, Subject { act, ..none }),
                Act::Stewards(_) | Act::Rules { .. } | Act::SetTime { .. } => (None, None),
                Act::Handover { grant, to } => (Some(to), Some(grant.id)),
                Act::Override { grant } => (None, Some(grant.id)),
            };
            Subject { member, grant, act, ..none }
        }
    }
}

fn amending(changes: &Amendment, subject: Subject) -> Subject {
    let names = |put: Vec<&String>, removed| put.into_iter().chain(removed).cloned().collect();
    let rows = Rows {
        turbines: names(
            changes.turbines.iter().map(|it| &it.name).collect(),
            &changes.remove_turbines,
        ),
        crews: names(changes.crews.iter().map(|it| &it.name).collect(), &changes.remove_crews),
        people: names(changes.people.iter().map(|it| &it.name).collect(), &changes.remove_people),
    };
    Subject { changes: words::recorded_amendment(changes), rows: Some(rows), ..subject }
}
