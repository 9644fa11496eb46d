//! The work on closed segments that a replica asks of its host, and what it does with the answers.
//!
//! It has its own segments copied to keepers, the oldest first, writes down the copies that neighbours send,
//! lets old history expire, looks up neighbours' old seals, recalls what it has given up, and lends what others have.
//! At most one errand of each of those kinds is under way, and none holds up another.

use std::collections::{BTreeMap, VecDeque};
use std::mem;
use std::time::Duration;

use tidewatch_fleet::{Evidence, MemberId, Timestamp};

use super::copies::{Label, Parcel, Part};
use super::recall::Missed;
use super::{Output, Replica};
use crate::history::OldSeal;

const LIST_EVERY: Duration = Duration::from_millis(500);
/// Each listing wakes three threads. So while no segment is closed and none is found, they slow down to this.
const IDLE_LIST_EVERY: Duration = Duration::from_secs(15);
/// A folder may hold months of segments, and listing it takes no more than this part of the time.
const LISTING_ONE_IN: u32 = 200;
/// Nor does one slow listing put off the next for longer than this.
const LISTING_REST_MAX: Duration = Duration::from_secs(300);
const RETRY_EVERY: Duration = Duration::from_secs(5);
/// After a segment has been sent again, and is still doubted.
const DOUBT_LASTS: Duration = Duration::from_secs(600);
const EXPIRE_EVERY: Duration = Duration::from_secs(60);
/// Nearly every old seal is honest, so looking them up takes no more than this part of the time.
const LOOKING_ONE_IN: u32 = 1000;
const LOOKING_REST: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(120)];
/// That wait, from one neighbour. One that returns from a cut has a seal of every author's, and asks many of us.
const OLD_SEALS_MAX: usize = 256;

/// Each is answered once, by [`Replica::done`].
#[derive(Debug, Clone)]
pub enum Errand {
    /// Which closed segments are yet to be shared, and if it `wants_doubted`, which is the oldest that was sent only
    /// to keepers that may all be liars.
    List { wants_doubted: bool },
    /// Read this segment, and make [parcels](Parcel::of) of it.
    Pack(Timestamp),
    /// Keepers have flushed these parcels of a segment. If it no longer packs to just those, answer as to `Pack`.
    Note { segment: Timestamp, sent: Vec<Label>, is_doubted: bool },
    /// Write down these parts of others' copies.
    Keep(BTreeMap<MemberId, Part>),
    /// Apply the limits on how much history is kept.
    Expire,
    /// [Look this up](OldSeal::look_up) in the log and the closed segments.
    LookUp(Box<OldSeal>),
    /// What was given up for want of room, as far as there is now room for it.
    ListMissed,
    /// Put these bytes back in its place.
    Restore(Missed, Vec<u8>),
    /// [Lend](Parcel::lend) from this offset on.
    Lend(Missed, u64),
}

#[derive(Debug)]
pub enum Done {
    /// The oldest first.
    Listed {
        unshared: Vec<Timestamp>,
        doubted: Option<Timestamp>,
    },
    Packed(Timestamp, Vec<Parcel>),
    Noted,
    /// A segment could not be packed or noted. Later ones may go on without it only if it `is_set_aside`, so that
    /// it does not pass for shared.
    Failed {
        is_set_aside: bool,
    },
    /// How many bytes of each copy are held. All of them means flushed.
    Kept(BTreeMap<MemberId, (Label, u64)>),
    Expired,
    LookedUp(Option<Evidence>),
    Missed(Vec<Missed>),
    Restored,
    /// Nothing if it is not held.
    Lent(Vec<u8>),
}

#[derive(Debug, Default)]
pub struct Errands {
    /// When the errand of sharing that is under way was asked for.
    asked_at: Option<Duration>,
    list_at: Duration,
    /// When a segment was last closed, or found.
    busy_at: Duration,
    unshared: VecDeque<Timestamp>,
    sending: Option<Sending>,
    /// The doubted segment that was last sent again, and when.
    retried: Option<(Timestamp, Duration)>,
    is_keeping: bool,
    is_expiring: bool,
    expire_at: Duration,
    /// By the neighbour that showed them. Those take turns, and `looked_for` had the last.
    old_seals: BTreeMap<MemberId, VecDeque<OldSeal>>,
    looked_for: Option<MemberId>,
    looking: Option<(OldSeal, Duration)>,
    look_at: Duration,
}

#[derive(Debug)]
struct Sending {
    segment: Timestamp,
    labels: Vec<Label>,
    unsent: VecDeque<Parcel>,
    is_doubted: bool,
}

impl Errands {
    /// One that `is_suspect` goes first.
    pub fn look_up(&mut self, peer: MemberId, old: OldSeal, is_suspect: bool) {
        let waiting = self.old_seals.entry(peer).or_default();
        if is_suspect || waiting.iter().all(|it| it.author != old.author) {
            waiting.retain(|it| it.seal != old.seal);
            waiting.insert(if is_suspect { 0 } else { waiting.len() }, old);
            waiting.truncate(OLD_SEALS_MAX);
        }
    }

    pub fn forget(&mut self, peer: MemberId) {
        self.old_seals.remove(&peer);
    }

    fn next_old_seal(&mut self) -> Option<OldSeal> {
        let waiting = self.old_seals.iter_mut().filter(|it| !it.1.is_empty());
        let (&peer, seals) = waiting.min_by_key(|it| Some(*it.0) <= self.looked_for)?;
        self.looked_for = Some(peer);
        seals.pop_front()
    }

    pub fn segment_closed(&mut self, now: Duration) {
        (self.busy_at, self.list_at) = (now, self.list_at.min(now + LIST_EVERY));
    }
}

impl Replica {
    pub fn done(&mut self, now: Duration, done: Done, out: &mut Vec<Output>) {
        let errands = &mut self.errands;
        let is_of_sharing = matches!(
            done,
            Done::Listed { .. } | Done::Packed(..) | Done::Noted | Done::Failed { .. }
        );
        let took = errands.asked_at.take_if(|_| is_of_sharing).map(|it| now.saturating_sub(it));
        match done {
            Done::Listed { unshared, doubted } => {
                if !unshared.is_empty() || doubted.is_some() {
                    errands.busy_at = now;
                }
                let idle = (now.saturating_sub(errands.busy_at) / 2).min(IDLE_LIST_EVERY);
                let rest = idle.max(took.unwrap_or_default() * LISTING_ONE_IN);
                errands.list_at = now + rest.clamp(LIST_EVERY, LISTING_REST_MAX);
                errands.unshared = unshared.into();
                let is_due = |it: &Timestamp| {
                    errands.retried.is_none_or(|(last, at)| last != *it || now >= at + DOUBT_LASTS)
                };
                if let Some(segment) = doubted.filter(is_due) {
                    errands.retried = Some((segment, now));
                    errands.unshared.push_back(segment);
                }
            }
            Done::Packed(segment, parcels) => {
                let labels = parcels.iter().map(Parcel::label).collect();
                errands.sending =
                    Some(Sending { segment, labels, unsent: parcels.into(), is_doubted: false });
            }
            Done::Noted => {}
            Done::Failed { is_set_aside } => {
                errands.list_at = errands.list_at.max(now + RETRY_EVERY);
                errands.unshared.retain(|_| is_set_aside);
            }
            Done::Kept(receipts) => {
                errands.is_keeping = false;
                self.copies.receipts.extend(receipts);
            }
            Done::Expired => (errands.is_expiring, errands.expire_at) = (false, now + EXPIRE_EVERY),
            Done::Missed(missed) => self.recall.listed(now, missed),
            Done::Restored => self.recall.restored(),
            Done::Lent(bytes) => self.recall.lent(now, bytes),
            Done::LookedUp(proof) => {
                let Some((old, since)) = errands.looking.take() else { return };
                let took = now.saturating_sub(since);
                let [least, most] = LOOKING_REST;
                errands.look_at = now + (took * LOOKING_ONE_IN).clamp(least, most);
                // A patch may have brought us past its place.
                if !proof.is_some_and(|it| self.convict(it))
                    && self.signer(old.author, &old.seal).is_some()
                {
                    self.skipped.pass_back(old.author, old.seal);
                }
            }
        }
        self.ask_errands(now, out);
    }

    pub(super) fn ask_errands(&mut self, now: Duration, out: &mut Vec<Output>) {
        out.extend(self.recall.errands(now).map(Output::Errand));
        let errands = &mut self.errands;
        if now >= errands.expire_at && !mem::replace(&mut errands.is_expiring, true) {
            out.push(Output::Errand(Errand::Expire));
        }
        if !self.copies.unwritten.is_empty() && !mem::replace(&mut errands.is_keeping, true) {
            out.push(Output::Errand(Errand::Keep(mem::take(&mut self.copies.unwritten))));
        }
        if errands.looking.is_none()
            && now >= errands.look_at
            && let Some(old) = errands.next_old_seal()
        {
            errands.looking = Some((old, now));
            out.push(Output::Errand(Errand::LookUp(old.into())));
        }
        if errands.asked_at.is_none()
            && let Some(errand) = self.next_in_sharing(now)
        {
            self.errands.asked_at = Some(now);
            out.push(Output::Errand(errand));
        }
    }

    fn next_in_sharing(&mut self, now: Duration) -> Option<Errand> {
        let (errands, fleet) = (&mut self.errands, (self.me, &*self.roster));
        let Some(sending) = &mut errands.sending else {
            let list = || Errand::List { wants_doubted: self.copies.has_enough_keepers(fleet) };
            let next = errands.unshared.pop_front().map(Errand::Pack);
            return next.or((now >= errands.list_at).then(list));
        };
        sending.is_doubted |= self.copies.finish(fleet)?;
        if let Some(parcel) = sending.unsent.pop_front() {
            self.copies.begin(parcel);
            return None;
        }
        let Sending { segment, labels, is_doubted, .. } = errands.sending.take()?;
        Some(Errand::Note { segment, sent: labels, is_doubted })
    }
}
