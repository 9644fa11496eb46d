//! The note that a node saves with each sighting and roll call, of what it had seen when it made the draft.

use std::collections::{HashMap, VecDeque};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

use axum::http::StatusCode;
use tidewatch_api_types::DeclarationDraft;
use tidewatch_fleet::{Hash, Timestamp};
use tidewatch_ledger::{Declared, Place, Refusal, Says, Topic};
use tidewatch_muster::{Mark, Note, Seen, Short};

use crate::api::extract::Json;
use crate::api::observed::aside;
use crate::api::{Api, Problem};

/// One for each person that a register can hold. An older draft is worked out again, as after a restart.
const DRAFTS_MAX: usize = 16_384;

pub struct Notes {
    start: Short,
    turns: AtomicU64,
    /// By the sighting's id, and those ids with the oldest first.
    drafts: Mutex<(HashMap<Hash, Seen>, VecDeque<Hash>)>,
}

struct Drafted {
    seen: Seen,
    answers: Vec<Hash>,
    /// Of the earlier sightings. Readers of release 0.4.0 rank by date.
    dates: Vec<Timestamp>,
}

impl Default for Notes {
    fn default() -> Notes {
        Notes { start: Short(rand::random()), turns: 0.into(), drafts: Mutex::default() }
    }
}

impl Api {
    async fn seen(&self, mark: Mark, people: &[String]) -> Result<Drafted, Problem> {
        let (sightings, people) = (self.declared(Topic::Sightings).await?.all, people.to_vec());
        let roll_calls = self.declared(Topic::RollCalls).await?.roll_calls();
        aside(move || {
            let seen = Seen::of_sighting(mark, &people, &sightings, &roll_calls);
            let theirs =
                sightings.iter().filter(|it| it.people().iter().any(|it| people.contains(it)));
            let dates = theirs.map(|it| it.at).collect();
            Drafted { answers: seen.answers(&roll_calls), seen, dates }
        })
        .await
    }

    async fn mark(&self) -> Result<Mark, Problem> {
        Ok(self.node.with(|node, _, _| Mark::of(node.ledger())).await?)
    }

    pub(super) async fn draft_sighting(
        &self,
        people: Vec<String>,
        place: Place,
    ) -> Result<Json<DeclarationDraft>, Problem> {
        let Drafted { seen, answers, dates } = self.seen(self.mark().await?, &people).await?;
        let draft =
            self.draft_declaration(Says::Sighting { people, place, answers }, dates).await?;
        let (by_id, ids) = &mut *self.notes.drafts.lock().expect("nothing panics with it");
        if by_id.insert(draft.0.id, seen).is_none() {
            ids.push_back(draft.0.id);
        }
        if let Some(oldest) = (ids.len() > DRAFTS_MAX).then(|| ids.pop_front()).flatten() {
            by_id.remove(&oldest);
        }
        Ok(draft)
    }

    /// For a declaration that has just been signed. An acknowledgement has no note.
    pub(in crate::api) async fn note_for(
        &self,
        signed: &Declared,
    ) -> Result<Option<Note>, Problem> {
        let drafted =
            self.notes.drafts.lock().expect("nothing panics with it").0.get(&signed.id).cloned();
        let seen = match (&signed.says, drafted) {
            (Says::Acknowledgement { .. }, _) => return Ok(None),
            (_, Some(seen)) => seen,
            (Says::Sighting { people, answers, .. }, None) => {
                self.seen_again(people, answers).await?
            }
            (_, None) => Seen { mark: self.mark().await?, ..Seen::default() },
        };
        let turn = self.notes.turns.fetch_add(1, Ordering::SeqCst);
        Ok(Some(Note { start: self.notes.start, turn, seen }))
    }

    async fn seen_again(&self, people: &[String], answers: &[Hash]) -> Result<Seen, Problem> {
        let mut mark = self.mark().await?;
        let Some(&digest) = answers.last() else { return Ok(self.seen(mark, people).await?.seen) };
        let position = Seen::position_in(digest);
        if let Some(order) = self.node.archive(move |it| it.root_at(position)).await? {
            mark = Mark { position, order: order.into(), ..mark };
        }
        let detail = "this node no longer has that draft, and has since had news of these people or of the roll call. Ask for a new draft";
        let seen = Some(self.seen(mark, people).await?.seen).filter(|it| it.digest() == digest);
        seen.ok_or_else(|| Problem::new(StatusCode::CONFLICT, Refusal::Expired.code(), detail))
    }
}
