//! How changes of key pass between two nodes that can't link, because their rosters differ.
//!
//! **On any handshake, whichever end is ahead gives the other its successions.** It does not matter
//! which dialed. A link whose key is no member's is a *visit*. Each end asks for the successions after
//! its own epoch, and one that is asked for a later epoch than its own asks back. Each succession is
//! checked from the one before, so neither end is trusted.
//!
//! A visitor is no neighbour: nothing else that it says is read, and it is sent nothing else. The end
//! that is ahead always knows the other's key, since rosters keep former keys. So a key that was never a
//! member's is given nothing, and a retired one only as much as shows what became of its member.
//! A node that is current has nothing to learn, and takes no visit from a key that it does not know.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_fleet::{Epoch, MemberId, PublicKey, Roster, codec};
use tidewatch_ledger::{Chain, Succession};
use tidewatch_mesh::Path;
use tidewatch_mesh::fetch::Verdict;

use super::{Answer, Trust, Want, serve};
use crate::wire::{Message, Post};
use crate::{Effect, Lane};

/// Stands for whoever answers at an address. No roster is long enough to give it to a member.
pub const BOOTSTRAP: MemberId = MemberId(u16::MAX);
/// So many ids below that one stand for visitors that have called.
const CALLERS_MAX: u16 = 8;

/// For a handshake or an answer over a satellite, on a bad day. No round trip is known yet.
const PATIENCE: Duration = Duration::from_secs(8);
/// Time for a last answer, or a request on another lane, to arrive.
const LINGER: Duration = Duration::from_secs(1);
/// A retired key that goes on answering is a thief's, or has no successor to switch to.
const TELL_AGAIN_AFTER: Duration = Duration::from_secs(20);
/// In one answer, unless the first alone is longer. It leaves ahead of the rounds.
const ANSWER_BYTES_MAX: usize = 4096;
/// All visitors together take one part in so many of the uplink.
const LINK_SHARE_ONE_IN: u64 = 10;

pub fn is_visitor(peer: MemberId) -> bool {
    peer.0 >= BOOTSTRAP.0 - CALLERS_MAX
}

#[derive(Default)]
pub(crate) struct Visits {
    /// As of the last tick.
    pub is_current: bool,
    /// With those of members that take this node for a visitor.
    open: BTreeMap<MemberId, Visit>,
    /// When each member was last called under a retired key.
    told_at: BTreeMap<MemberId, Duration>,
    give_at: Duration,
}

#[derive(Default)]
struct Visit {
    /// Only progress puts it off.
    deadline: Duration,
    key: Option<PublicKey>,
    asking: Asking,
    /// When it asked, and from which epoch.
    wanted: Option<(Duration, Epoch)>,
    /// It has been given those before this.
    given: Epoch,
}

#[derive(Default)]
enum Asking {
    #[default]
    Dialing,
    Due,
    Sent,
    Answered(Duration, Answer),
    Done,
}

impl Visits {
    /// The id for a caller whose key may not link, if there is room and any reason to hear it.
    /// `newest` may be a roster whose certificate this node lacks.
    pub fn room_for(&self, key: &PublicKey, newest: &Roster) -> Option<MemberId> {
        let mut ids = (1..=CALLERS_MAX).map(|below| MemberId(BOOTSTRAP.0 - below));
        let is_of_use = !self.is_current || holder(newest, key).is_some();
        ids.find(|id| is_of_use && !self.open.contains_key(id))
    }

    /// `key` has answered on `path`, in another's place. Gives the dial of a visit, if one is of use.
    pub fn call(
        &mut self,
        now: Duration,
        (key, path): (&PublicKey, Path),
        newest: &Roster,
    ) -> Option<Effect> {
        if self.open.contains_key(&BOOTSTRAP) {
            return None;
        }
        match holder(newest, key) {
            None if self.is_current => return None,
            Some(member) if self.is_current || !is_in_force(newest, member, key) => {
                if self.told_at.get(&member).is_some_and(|&at| now < at + TELL_AGAIN_AFTER) {
                    return None;
                }
                self.told_at.insert(member, now);
            }
            _ => {}
        }
        self.open.insert(BOOTSTRAP, Visit { deadline: now + PATIENCE, ..Visit::default() });
        Some(Effect::Dial { peer: BOOTSTRAP, key: None, path })
    }

    pub fn connected(&mut self, now: Duration, peer: MemberId) {
        let visit = Visit { deadline: now + PATIENCE, asking: Asking::Due, ..Visit::default() };
        self.open.insert(peer, visit);
    }

    pub fn proved(&mut self, peer: MemberId, key: PublicKey) {
        self.open.entry(peer).and_modify(|visit| visit.key = Some(key));
    }

    pub fn disconnected(&mut self, peer: MemberId) {
        self.open.remove(&peer);
    }

    /// From a visitor, or from a member that is no neighbour, which may take this node for one.
    pub fn hear(&mut self, now: Duration, peer: MemberId, message: Message, trust: &Trust) {
        match (message, self.open.get_mut(&peer)) {
            (Message::Request(wants), visit) => match (&wants[..], visit) {
                (&[Want::Successions(from)], Some(visit)) if is_visitor(peer) => {
                    visit.wanted.get_or_insert((now, from));
                }
                (&[Want::Successions(theirs)], None)
                    if !is_visitor(peer) && theirs > trust.reached().epoch =>
                {
                    self.connected(now, peer);
                }
                _ => {}
            },
            (Message::Answer(Want::Successions(_), answer), Some(visit)) => {
                if matches!(visit.asking, Asking::Sent) {
                    visit.asking = Asking::Answered(now, answer);
                }
            }
            _ => {}
        }
    }

    pub fn tick(&mut self, trust: &mut Trust, post: &mut Post) {
        let now = post.now.uptime;
        self.check_one(now, trust);
        self.give_one(trust.chain(), post);
        let ask = Want::Successions(trust.reached().epoch);
        self.open.retain(|&peer, visit| {
            if now >= visit.deadline {
                post.out.extend(is_visitor(peer).then_some(Effect::HangUp(peer)));
            } else if matches!(visit.asking, Asking::Due) {
                visit.asking = Asking::Sent;
                post.send(peer, Lane::Control, &Message::Request(vec![ask]));
            }
            now < visit.deadline
        });
    }

    /// One answer in a tick, the oldest first, since anyone can send forgeries.
    fn check_one(&mut self, now: Duration, trust: &mut Trust) {
        let answered = self.open.values_mut().filter_map(|visit| match visit.asking {
            Asking::Answered(at, _) => Some((at, visit)),
            _ => None,
        });
        let Some((_, visit)) = answered.min_by_key(|(at, _)| *at) else { return };
        if let Asking::Answered(_, Answer::Successions(next)) =
            std::mem::replace(&mut visit.asking, Asking::Done)
            && trust.follow_all(next) == Verdict::Good
        {
            (visit.asking, visit.deadline) = (Asking::Due, now + PATIENCE);
        } else if visit.key.is_none_or(|key| owed(trust.chain(), &key) == 0) {
            visit.deadline = now;
        } else if visit.wanted.is_none() && visit.given == 0 {
            visit.deadline = visit.deadline.min(now + LINGER);
        }
    }

    fn give_one(&mut self, chain: &Chain, post: &mut Post) {
        let now = post.now.uptime;
        let waiting = self.open.iter_mut().filter_map(|(&peer, it)| Some((it.wanted?, peer, it)));
        let first = waiting.min_by_key(|(wanted, ..)| wanted.0).filter(|_| now >= self.give_at);
        let Some(((_, from), peer, visit)) = first else { return };
        visit.wanted = None;
        let owed = visit.key.map_or(0, |key| owed(chain, &key));
        if owed == 0 || from < visit.given {
            return;
        }
        let some = serve::successions(&chain.successions()[..owed], from, ANSWER_BYTES_MAX);
        let answer = match some.last() {
            Some(last) => {
                (visit.given, visit.deadline) = (last.epoch() + 1, now + PATIENCE);
                Answer::Successions(some)
            }
            None => {
                (visit.key, visit.deadline) = (None, visit.deadline.min(now + LINGER));
                Answer::Lacking
            }
        };
        let answer = Message::Answer(Want::Successions(from), answer);
        let bits = 8 * LINK_SHARE_ONE_IN * codec::encoded_len(&answer) as u64;
        let takes = bits as f64 / post.budget.capacity().up_bits_s.max(1) as f64;
        self.give_at = now + Duration::from_secs_f64(takes);
        post.send(peer, Lane::Control, &answer);
    }
}

fn holder(roster: &Roster, key: &PublicKey) -> Option<MemberId> {
    roster.iter().find(|(_, member)| member.has_held(key)).map(|(id, _)| id)
}

fn is_in_force(roster: &Roster, member: MemberId, key: &PublicKey) -> bool {
    roster.active(member).is_some_and(|it| it.key == *key)
}

/// How many of the chain's successions a key may be given: if it is retired, up to the last that changed
/// its member.
fn owed(chain: &Chain, key: &PublicKey) -> usize {
    let Some(member) = holder(chain.roster(), key) else { return 0 };
    let is_in_force = is_in_force(chain.roster(), member, key);
    let is_owed = |it: &Succession| is_in_force || it.changed().any(|(id, _)| id == member);
    chain.successions().iter().rposition(is_owed).map_or(0, |last| last + 1)
}
