//! The words of isolation in a sign: which this node lists, and what it makes of others'.
//!
//! A lockout that rests on a platform is unknown unless that platform is heard to stand by it, and so is
//! the member that gave its word, if that was another. A proving
//! rests on nobody, but the turbine's own platform can contradict it. No other can, or one liar could
//! void them all.
//!
//! With no register, nothing in the order says whose a turbine is. So a member *claims* in its signs
//! those whose plants it listens to, and from then on must stand by them too. Nothing checks the names that it
//! declares, so until its first bridge has come it doubts every turbine that has had no word.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewatch_fleet::{Hash, MemberId, MemberSet, Timestamp};
use tidewatch_ledger::{Lockout, is_same_name};

use super::duties::{Duty, platform_of, rests_on_a_platform};
use super::message::{Doubt, Tag};
use super::signs::{Said, VESSEL_SPAN};
use super::{DELAY_MAX, Presence, World, source_interval};

/// A platform has a few turbines. Past so many, the rest are unknown.
pub(super) const WORDS_MAX: usize = 2048;
/// A sign may list lockouts that have yet to be final here.
pub(super) const WORDS_AHEAD_MAX: usize = 16;
/// Of turbines with no lockout. One further claim stands for all the others, and so for any name.
const IDLE_CLAIMS_MAX: usize = 12;

const RETRACTING: Said = Said::Doubt(Doubt::Retracting);
/// What a member says of its further claims while it awaits its first bridge.
const NO_BRIDGE: Doubt = Doubt::BridgeSilent;

/// Why a reader does not know that a turbine is still as the order has it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Silence {
    /// The reader is not live, so it can't date a sign.
    NotCurrent,
    /// The reader has only just become live, or the word is only just final. A sign is on its way.
    Awaited,
    PlatformSilent,
    Doubt(Doubt),
}

impl Presence {
    pub(super) fn review_words(&mut self, world: &World, retracted: &BTreeSet<Hash>) {
        let (now, ledger, watches) = (world.now, world.ledger, &mut self.watches);
        let claimed = if ledger.register().is_none() { watches.claimed() } else { Vec::new() };
        let (busy, idle): (Vec<_>, Vec<_>) =
            claimed.iter().partition(|it| ledger.lockout_on(it).is_some());
        let further = match ledger.register().is_none() && watches.awaits_a_bridge() {
            true => Some(Err(NO_BRIDGE)),
            false => (idle.len() > IDLE_CLAIMS_MAX).then_some(Ok(0)),
        };
        let busy = busy.into_iter().filter_map(|it| ledger.lockout_on(it));
        let claims = (busy.map(|it| (Some(it.id), &it.turbine)))
            .chain(idle.into_iter().take(IDLE_CLAIMS_MAX).map(|it| (None, it)))
            .map(|(id, turbine)| (Tag::of_turbine(turbine), id, turbine, Some(false)));
        let duties = self.duties.of(world.me);
        let duties = duties.map(|(id, it)| (id.into(), Some(id), &it.turbine, Some(it.has_a_word)));
        let listed = self.duties.listed.iter().filter(|(_, it)| it.0 == world.me);
        let listed = listed.map(|(&id, (_, turbine))| {
            let by_another = self.duties.words.get(&id).filter(|it| it.platform != world.me);
            (id.into(), Some(id), turbine, by_another.map(|_| false))
        });

        // A member that is out can take nothing back, so it stands by nothing.
        let most = if world.roster.active(world.me).is_some() { WORDS_MAX } else { 0 };
        let mut words =
            BTreeMap::from_iter(further.filter(|_| most > 0).map(|it| (Tag::FURTHER_CLAIMS, it)));
        for (tag, lockout, turbine, needs_a_word) in duties.chain(listed).chain(claims) {
            let is_pending = lockout.is_some_and(|id| retracted.contains(&id));
            let quiet = match needs_a_word {
                _ if words.len() >= most => break,
                _ if is_pending || watches.is_contradicted(now, turbine) => Err(Doubt::Retracting),
                Some(needs_a_word) => watches.vouch(now, (lockout, turbine), needs_a_word),
                None => continue,
            };
            let seconds =
                |it: Duration| it.as_millis().div_ceil(1000).try_into().unwrap_or(u8::MAX);
            words.insert(tag, quiet.map(seconds));
        }
        let forgotten = self.forgotten_claims(world, &claimed).into_iter();
        for tag in forgotten.take(most.saturating_sub(words.len())) {
            words.entry(tag).or_insert(Err(Doubt::DiskLost));
        }
        self.words = words.into_iter().collect();
    }

    pub(super) fn is_forgotten_claim(&self, tag: Tag) -> bool {
        tag.may_be_a_claim() && self.words.binary_search_by_key(&tag, |it| it.0).is_err()
    }

    /// What this member once claimed, and this disk knows nothing of. It goes on claiming each, and every
    /// lockout that could be of it, until a bridge names that turbine or it has had a word here.
    fn forgotten_claims(&self, world: &World, claimed: &[String]) -> BTreeSet<Tag> {
        let mut tags = BTreeSet::from_iter(self.signs.claims.of(world.me));
        if tags.is_empty() || world.ledger.register().is_some() {
            return BTreeSet::new();
        }
        let known = Vec::from_iter(claimed.iter().chain(self.watches.recorded()));
        known.iter().for_each(|it| _ = tags.remove(&Tag::of_turbine(it)));
        tags.retain(|it| *it != Tag::FURTHER_CLAIMS || claimed.is_empty());
        let locked = world.ledger.lockouts().map(|it| &it.turbine).take_while(|_| !tags.is_empty());
        let alike = locked.filter(|it| {
            tags.contains(&Tag::FURTHER_CLAIMS)
                || tags.range(Tag::of_turbine(it).alike()).next().is_some()
        });
        let unknown = alike.filter(|name| !known.iter().any(|it| is_same_name(it, name)));
        let idle = tags.iter().copied().take(IDLE_CLAIMS_MAX);
        unknown.map(|it| Tag::of_turbine(it)).chain(idle).collect()
    }

    /// A longer sign is not passed on.
    pub(super) fn words_max(&self, world: &World, author: MemberId) -> usize {
        let further = match world.ledger.register() {
            Some(_) => self.duties.listed.values().filter(|it| it.0 == author).count(),
            None => world.ledger.lockouts().count(),
        };
        self.duties.of(author).count() + further + WORDS_AHEAD_MAX
    }

    /// What each member whose signs bear on a lockout says of it.
    fn sources(&self, world: &World, lockout: &Lockout) -> Vec<(MemberId, Said)> {
        let said = |member, tag| (member, self.said(world, member, tag));
        let platform = Duty::of(world.ledger, lockout).map(|it| it.platform);
        let mut all = Vec::from_iter(platform.map(|it| said(it, lockout.id.into())));
        let own = platform_of(world.ledger, &lockout.turbine).filter(|&it| Some(it) != platform);
        all.extend(own.map(|it| said(it, lockout.id.into())).filter(|it| {
            platform.is_some() || lockout.proved_dead.is_some() && it.1 == RETRACTING
        }));
        let may_be_claimed = !self.signs.claims.is_empty() || !self.words.is_empty();
        if may_be_claimed && world.ledger.register().is_none() && rests_on_a_platform(lockout) {
            let tag = Tag::of_turbine(&lockout.turbine);
            let own = self.words.binary_search_by_key(&tag, |it| it.0).map(|_| (tag, world.me));
            let is_bridged = lockout.isolation.as_ref().is_some_and(|it| it.source.is_some());
            let further = self.signs.claims.like(Tag::FURTHER_CLAIMS).filter(|_| !is_bridged);
            let claims =
                self.signs.claims.like(tag).chain(further).filter(|it| it.1 != world.me).chain(own);
            let claims =
                claims.filter(|&(_, by)| Some(by) != platform && world.roster.active(by).is_some());
            // One that is heard claims a lockout by that one's own spelling, if it is of its turbine.
            let claims = claims.map(|(claim, by)| (claim == tag, said(by, tag)));
            all.extend(claims.filter(|&(is_it, it)| is_it || it.1 == Said::Nothing).map(|it| it.1));
            let unnamed =
                self.signs.claims.like(Tag::FURTHER_CLAIMS).map(|it| it.1).chain([world.me]);
            let unnamed = unnamed
                .filter(|&by| lockout.isolation.is_none() && world.roster.active(by).is_some());
            all.extend(
                unnamed
                    .map(|by| said(by, Tag::FURTHER_CLAIMS))
                    .filter(|it| it.1 == Said::Doubt(NO_BRIDGE)),
            );
        }
        all
    }

    /// Gives the members whose signs are overdue.
    pub(super) fn note_silences(&mut self, world: &World) -> MemberSet {
        let (now, overdue) = (world.now, source_interval(world) + DELAY_MAX);
        let (mut silent, mut seen, mut wanted) =
            (BTreeMap::new(), BTreeMap::new(), MemberSet::new());
        let is_overdue =
            |it: &MemberId| self.signs.came_at(*it).is_none_or(|at| now >= at + overdue);
        for lockout @ &Lockout { id, .. } in world.ledger.lockouts() {
            for (member, said) in self.sources(world, lockout) {
                if said != Said::Stands {
                    silent.insert(id, self.silent_since(id).unwrap_or(now));
                }
                if [Said::NotYet, RETRACTING].contains(&said) || is_overdue(&member) {
                    wanted.insert(member);
                }
            }
            // Nothing tells a platform that has nothing to say from one whose signs find no relay.
            let proved = lockout.proved_dead.as_ref().and(self.duties.listed.get(&id));
            wanted.extend(proved.map(|it| it.0).filter(is_overdue));
            let at = self.word_seen_at(lockout).unwrap_or(now);
            seen.extend(last_word_at(lockout).map(|agreed| (id, (agreed, at))));
        }
        (self.silent_since, self.words_seen) = (silent, seen);
        wanted
    }

    fn word_seen_at(&self, lockout: &Lockout) -> Option<Duration> {
        let &(agreed, seen_at) = self.words_seen.get(&lockout.id)?;
        (last_word_at(lockout) == Some(agreed)).then_some(seen_at)
    }

    /// Whether a member that may do so speaks against this lockout's proving.
    pub fn is_contradicted(&self, world: &World, lockout: &Lockout) -> bool {
        self.sources(world, lockout).iter().any(|it| it.1 == RETRACTING)
    }

    /// A member that this lockout rests on, if that is not heard to stand by it.
    pub fn silence(&self, world: &World, lockout: &Lockout) -> Option<(MemberId, Silence)> {
        let unheard = self.sources(world, lockout).into_iter().filter(|it| it.1 != Said::Stands);
        let (platform, said) = unheard.min_by_key(|it| it.1 != RETRACTING)?;
        let is_new = |since: Option<Duration>, span| since.is_none_or(|at| world.now < at + span);
        let is_silence_new = is_new(self.silent_since(lockout.id), DELAY_MAX * 2);
        // Its platform stands by a word only once that is final there.
        let seen_at = self.word_seen_at(lockout);
        let is_word_new = last_word_at(lockout).is_some()
            && is_new(seen_at, if platform == world.me { Duration::ZERO } else { DELAY_MAX });
        let silence = match said {
            Said::Doubt(_) if world.is_live && is_word_new => Silence::Awaited,
            Said::Doubt(doubt) => Silence::Doubt(doubt),
            _ if !world.is_live => Silence::NotCurrent,
            _ if is_silence_new
                || is_new(self.live_since, source_interval(world) + VESSEL_SPAN) =>
            {
                Silence::Awaited
            }
            _ => Silence::PlatformSilent,
        };
        Some((platform, silence))
    }

    pub fn silent_since(&self, lockout: Hash) -> Option<Duration> {
        self.silent_since.get(&lockout).copied()
    }

    fn said(&self, world: &World, member: MemberId, tag: Tag) -> Said {
        if member != world.me {
            return self.signs.said(world.now, member, tag);
        }
        match self.words.binary_search_by_key(&tag, |it| it.0) {
            Ok(at) if let Err(doubt) = self.words[at].1 => Said::Doubt(doubt),
            // What it heard before a pause is no longer so.
            _ if world.now > self.looked_at + DELAY_MAX => Said::Nothing,
            Ok(_) => Said::Stands,
            Err(_) => Said::NotYet,
        }
    }
}

/// When its platform's word or its proving was agreed, whichever was later.
fn last_word_at(lockout: &Lockout) -> Option<Timestamp> {
    let word = lockout.isolation.as_ref().filter(|it| it.isolated).map(|it| it.said);
    word.max(lockout.proved_dead.as_ref().map(|it| it.since))
}
