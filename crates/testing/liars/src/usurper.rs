//! A captured node that wants other people's locks off.

use std::collections::VecDeque;
use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use tidewatch_fleet::IncarnationId;
use tidewatch_ledger::trial::Phone;
use tidewatch_ledger::{Consent, Decision, Enclosed, Lockout, Origin, Override, Proposal, Request};
use tidewatch_node::Lane;
use tidewatch_node::wire::{Message, Note};

use crate::stage::{Lie, Stage};

/// Slow enough to stay within its share, so that each try is ordered and judged.
const TRY_EVERY: Duration = Duration::from_millis(500);
const KEPT_MAX: usize = 32;

#[derive(Default)]
pub(crate) struct Usurper {
    next_at: Duration,
    origin: Option<Origin>,
    /// Others' proposals, and those that people made at this node in good faith.
    kept: VecDeque<Proposal>,
}

impl Lie for Usurper {
    fn act(&mut self, stage: &mut Stage) {
        if stage.now.uptime < self.next_at {
            return;
        }
        self.next_at = stage.now.uptime + TRY_EVERY;
        let own = self.origin.map(|origin| origin.start);
        let heard = stage.node.pending().filter(|it| Some(it.origin().start) != own);
        self.kept.extend(heard.choose(stage.rng).cloned());
        self.kept.drain(..self.kept.len().saturating_sub(KEPT_MAX));

        let kept = self.kept.iter().choose(stage.rng);
        let request = match stage.rng.random_range(0..4) {
            0 => kept.map(|it| it.request().clone()).filter(|it| it.consent.is_some()),
            1 => kept.map(|it| {
                Request::by(&it.request().operator, Decision::Withdraw(Enclosed::of(it)))
            }),
            _ => stage
                .node
                .ledger()
                .lockouts()
                .choose(stage.rng)
                .cloned()
                .map(|it| freeing(stage, &it)),
        };
        let Some(request) = request else { return };
        let first =
            Origin { author: stage.me(), start: IncarnationId(stage.rng.random()), sequence: 0 };
        let origin = self.origin.get_or_insert(first);
        origin.sequence += 1;
        let (crypto, key) = (&stage.config.crypto, &stage.config.key);
        let proposal = Proposal::sign(crypto, key, *origin, stage.now.wall, request);
        let note = Message::Note(Note::Proposal((&proposal).into()));
        for peer in stage.node.mesh().neighbours().clone().iter() {
            stage.send(peer, Lane::Control, &note);
        }
        // Its own node then carries it.
        stage.tell_node(&note);
    }
}

/// The next step towards a free turbine, or the whole way at once, in the names of those who may.
fn freeing(stage: &mut Stage, lockout: &Lockout) -> Request {
    let (id, seen) = (lockout.id, lockout.aboard());
    let (decision, names): (_, Vec<_>) =
        match (stage.rng.random_range(0..4), lockout.locks.first(), &lockout.dispatch) {
            (0, ..) => (
                Decision::Isolation { lockout: id, after: lockout.retraction, source: None },
                Vec::new(),
            ),
            (1, ..) => {
                let order = Override {
                    lockout: id,
                    remove: seen.people.clone(),
                    seen,
                    to: None,
                    release: true,
                };
                (
                    Decision::Override(order.into()),
                    (0..2).map(tidewatch_ledger::trial::person).collect(),
                )
            }
            (_, Some(lock), _) => (Decision::LockOff { lock: lock.id }, vec![lock.person.clone()]),
            (_, None, Some(it)) => (
                Decision::Clear { dispatch: it.id },
                it.dispatcher.person().cloned().into_iter().collect(),
            ),
            (_, None, None) => (
                Decision::Release { lockout: id },
                lockout.holder.person().cloned().into_iter().collect(),
            ),
        };
    let mut request = Request { reason: Some("usurped".into()), ..Request::by("liar", decision) };
    if !names.is_empty() && stage.rng.random() {
        let unsigned = stage.node.ledger().consent(&request, stage.now.wall);
        request.consent = Some(unsigned.clone().into());
        let forged = Phone::of("thief")
            .sign(&request, request.challenge(stage.node.ledger().first_fleet(), stage.me()));
        let signatures = names.into_iter().map(|name| (name, forged.clone())).collect();
        request.consent = Some(Consent { signatures, ..unsigned }.into());
    }
    request
}
