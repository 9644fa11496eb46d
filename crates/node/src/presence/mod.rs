//! Who is there, and whose plant is: the one signal behind `unknown`, stale values and dark vessels.
//!
//! The order says what was last said. It can't say that nothing has been said since, beyond a cut. So a
//! member on whom something rests signs every few seconds, and each reader works out from the latest
//! [sign](signs) whether to believe the order. None of this is agreed, and none of it touches a vote.
//!
//! - A platform's sign lists the words of isolation that it stands by, as its [bridges] let it.
//! - A voter that is seen in the rounds needs no sign to be heard. One that is not seen gives them
//!   while it has people out or values to stand by, and a member of weight 0 always does.
//! - A sign has no date. It cites a recent head, and its reader knows [how old that is](beacons). So
//!   relays can make a member seem silent, and can't make one seem to be there.
//!
//! A sign takes the two hops of the grid. A reader that misses one asks a neighbour for it.

mod beacons;
mod bridges;
mod contacts;
mod duties;
mod listing;
pub mod message;
mod pace;
#[cfg(test)]
mod rig;
mod signer;
mod signs;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewatch_fleet::{Crypto, Hash, MemberId, MemberSet, Roster, SecretKey, Timestamp};
use tidewatch_ledger::{Ledger, Lockout};
use tidewatch_observed::sessions::{Heard, List};

pub use self::bridges::{ANY_TURBINE, Listened, Report, ReportTooLarge, Ties};
pub(crate) use self::bridges::{Bridges, Given};
pub(crate) use self::contacts::Contacts;
pub use self::contacts::DARK_AFTER;
pub use self::duties::vessels_of;
use self::duties::{Duties, Duty};
use self::listing::{Listing, RETOLD_EVERY};
pub use self::message::Doubt;
use self::message::{Body, Message, Sign, Word};
use self::pace::Pace;
use self::signer::{LENDERS_MAX, Say, Signer};
use self::signs::{SOURCE_SPAN, Said, Signs, VESSEL_SPAN};

const LOOK_EVERY: Duration = Duration::from_millis(200);
const VESSEL_SIGNS_EVERY: Duration = Duration::from_secs(3);
/// Every node takes every sign, so the larger the fleet, the rarer they are,
const SOURCE_INTERVAL_PER_MEMBER: Duration = Duration::from_millis(50);
/// up to a third of the time that one counts for.
const SOURCE_INTERVAL_MAX: Duration = Duration::from_secs(10);
const RELAYED_SIGNS: Pace = Pace { burst: signer::SIGNS.burst + 2, ..signer::SIGNS };
/// Checks of signatures. A relay of 2,000 members passes on a few dozen signs a second at most.
const CHECKS_OF_A_NEIGHBOUR: Pace = Pace { every: Duration::from_millis(10), burst: 200 };
const WANTS: Pace = Pace { every: Duration::from_secs(1), burst: 1 };
/// An answer can take half a second of the thinnest link.
const LEAN_WANTS: Pace = Pace { every: Duration::from_secs(3), ..WANTS };
const WANTS_OF_A_NEIGHBOUR: Pace = Pace { burst: 4, ..WANTS };
const SIGNS_IN_AN_ANSWER_MAX: usize = 32;
/// Two hops on a slow link. A sign that is later than this is asked for.
const DELAY_MAX: Duration = Duration::from_secs(2);
/// A platform has a few turbines. Past so many, the rest are unknown.
const WORDS_MAX: usize = 2048;
/// A sign may list words that have yet to be final here.
const WORDS_PENDING_MAX: usize = 16;

/// What the rest of the node knows, for one step.
pub(crate) struct World<'a> {
    pub now: Duration,
    pub me: MemberId,
    pub crypto: &'a Crypto,
    pub key: &'a SecretKey,
    pub ledger: &'a Ledger,
    pub roster: &'a Roster,
    /// The neighbours that answer,
    pub linked: &'a MemberSet,
    /// and those of them that are not lean, unless all are.
    pub well_linked: MemberSet,
    /// Those who are seen to sign rounds now.
    pub signers: MemberSet,
    pub is_live: bool,
    pub is_behind: bool,
    pub is_lean: bool,
    pub is_remote: bool,
}

/// This node's own proposals and retractions that the order lacks, by lockout.
pub(crate) struct Pending<'a> {
    pub retracted: BTreeSet<Hash>,
    pub isolated: Vec<(&'a Lockout, Given)>,
}

pub(crate) enum Output {
    Send(MemberId, Message),
    /// It takes some of that neighbour's allowance.
    Answer(MemberId, Message),
    /// A sound one has been pushed, and was not held.
    Heard(Sign),
    /// The next hop of a sign that came from this member.
    Spread(MemberId, Sign),
    Keep(Ties),
}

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

#[derive(Default)]
pub(crate) struct Presence {
    signer: Signer,
    signs: Signs,
    bridges: Bridges,
    contacts: Contacts,
    duties: Duties,
    looked_at: Duration,
    /// A bridge has spoken since.
    has_news: bool,
    live_since: Option<Duration>,
    /// The lockouts whose sources are not heard, and since when.
    silent_since: BTreeMap<Hash, Duration>,
    /// They are saved even if there are none, so that a disk without them is known to have lost them.
    kept: Option<Ties>,
    listing: Listing,
    words: Vec<Word>,
    seed: [u8; 32],
    spent_until: BTreeMap<Spending, Duration>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Spending {
    OwnWants,
    Relayed(MemberId),
    Checks(MemberId),
    Wants(MemberId),
}

impl Presence {
    /// Serials start from the wall clock. If that has gone back, the first sign counts one head later.
    pub fn start(kept: Option<Ties>, wall: Timestamp, seed: [u8; 32]) -> Presence {
        let bridges = Bridges::from_kept(kept.clone().unwrap_or_default());
        Presence { bridges, kept, signer: Signer::from_serial(wall.0), seed, ..Presence::default() }
    }

    /// `proven` is the uptime that the order is proved no older than, once it has this head.
    pub fn see_head(&mut self, now: Duration, head: Hash, proven: Option<Duration>) {
        self.signs.beacons.see(now, head.into(), proven);
        self.signs.date_early(now);
    }

    pub fn ties(&self) -> &Ties {
        &self.bridges.ties
    }

    /// For a change that the next tick should sign.
    pub fn bridges(&mut self) -> &mut Bridges {
        self.has_news = true;
        &mut self.bridges
    }

    /// The sessions that this node should list, given those that it does.
    pub fn sessions(&mut self, now: Duration, listed: &List) -> BTreeSet<u32> {
        self.listing.saved = Some(listed.clone());
        self.bridges.sessions(now)
    }

    pub fn is_due(&self, now: Duration) -> bool {
        self.has_news || now >= self.looked_at + LOOK_EVERY
    }

    pub fn look(&mut self, world: &World, pending: Pending) -> Vec<Output> {
        let (now, mut out, rng) = (world.now, Vec::new(), &mut self.draw());
        (self.looked_at, self.has_news) = (now, false);
        self.live_since = self.live_since.or(Some(now)).filter(|_| world.is_live);
        self.duties.follow(world.ledger);
        self.signs.date_early(now);
        self.review_words(world, pending, &mut out);
        let heard = self.heard(world);
        let audience = if world.is_live { &heard } else { &MemberSet::new() };
        self.listing.look(now, self.bridges.sessions(now), audience);
        self.sign(world, rng, &mut out);
        // In a stall a vessel that keeps signing is not called dark, though that is no longer sure.
        let unsure = if world.is_live { MemberSet::new() } else { self.signs.signing(now) };
        self.contacts.note(now, heard.union(&unsure));
        self.note_silences(world);
        self.ask_for_missing(world, &heard, rng, &mut out);
        out
    }

    /// A word is stood by while it is still pending, so that readers have the sign when it is final.
    fn review_words(&mut self, world: &World, pending: Pending, out: &mut Vec<Output>) {
        let own = self.duties.of(world.me).map(|(id, it)| (id, (&it.turbine, it.given)));
        let coming = pending.isolated.iter().map(|&(it, given)| (it.id, (&it.turbine, given)));
        let own: BTreeMap<_, _> = own.chain(coming).collect();
        if world.is_live {
            self.bridges.ties.review(&self.duties.lockouts, own.keys().copied());
        }
        let word = |(id, (turbine, given)): (Hash, (&String, Given))| {
            let quiet = match pending.retracted.contains(&id) {
                true => Err(Doubt::Retracting),
                false => self.bridges.vouch(world.now, (id, turbine), given),
            };
            (id.into(), quiet.map(|it| it.as_millis().div_ceil(1000).try_into().unwrap_or(u8::MAX)))
        };
        // A member that is out can take nothing back, so it stands by nothing.
        let most = if world.roster.active(world.me).is_some() { WORDS_MAX } else { 0 };
        self.words = own.into_iter().take(most).map(word).collect();
        if self.kept.as_ref() != Some(&self.bridges.ties) {
            out.push(Output::Keep(self.kept.insert(self.bridges.ties.clone()).clone()));
        }
    }

    /// None if nothing rests on a sign from this node.
    fn interval(&self, world: &World, is_list_outdated: bool) -> Option<Duration> {
        let is_linked = |id| id == world.me || world.linked.contains(id);
        // A lean node sees its own beats, and can't tell whether others do in time.
        let is_unseen = (world.is_lean || !world.signers.contains(world.me))
            && !world.roster.all_active().all(|(id, _)| is_linked(id));
        // In a stall no sign could be dated, and every platform would give them.
        let is_missed = is_unseen && (world.is_behind || !world.signers.is_empty());
        if is_unseen && is_watched_as_a_vessel(world, &self.duties, world.me) {
            return Some(VESSEL_SIGNS_EVERY);
        }
        let was_outdated = self.signer.said_list_is_outdated();
        let has_values = || is_missed && !self.bridges.sessions(world.now).is_empty();
        let has_news = is_list_outdated || was_outdated || self.listing.is_telling(world.now);
        (!self.words.is_empty() || has_news || has_values())
            .then(|| source_interval(world))
            .or(self.listing.written.and(Some(RETOLD_EVERY)))
    }

    fn sign(&mut self, world: &World, rng: &mut impl Rng, out: &mut Vec<Output>) {
        let is_list_outdated = self.listing.is_outdated(world.now);
        let (head, every) = (self.signs.beacons.latest(), self.interval(world, is_list_outdated));
        let list_written = self.listing.written;
        let say = Say { words: &self.words, is_list_outdated, list_written, head, every };
        let sign = self.signer.sign(world, say, rng, out);
        out.extend(sign.map(|it| Output::Spread(world.me, it)));
    }

    fn note_silences(&mut self, world: &World) {
        let before = std::mem::take(&mut self.silent_since);
        for (&id, duty) in &self.duties.words {
            let said = self.said(world.now, world.me, duty.platform, id);
            if said != Said::Stands {
                self.silent_since.insert(id, before.get(&id).copied().unwrap_or(world.now));
            }
        }
    }

    /// Both relays of an author may lie, or be dark.
    fn ask_for_missing(
        &mut self,
        world: &World,
        heard: &MemberSet,
        rng: &mut impl Rng,
        out: &mut Vec<Output>,
    ) {
        let (now, overdue) = (world.now, source_interval(world) + DELAY_MAX);
        let is_missing = |&(&id, duty): &(&Hash, &Duty)| {
            self.signs.came_at(duty.platform).is_none_or(|at| now >= at + overdue)
                || [Said::NotYet, Said::Doubt(Doubt::Retracting)].contains(&self.signs.said(
                    now,
                    duty.platform,
                    id.into(),
                ))
        };
        let platforms = self.duties.words.iter().filter(is_missing).map(|it| it.1.platform);
        let mut wanted =
            MemberSet::from_iter(platforms).union(&self.duties.vessels.difference(heard));
        wanted.remove(world.me);
        let pace = if world.is_lean { LEAN_WANTS } else { WANTS };
        if world.is_live && !wanted.is_empty() && self.spend(now, Spending::OwnWants, pace) {
            let peer = world.well_linked.iter().choose(rng);
            out.extend(peer.map(|peer| Output::Send(peer, Message::WantSigns(wanted))));
        }
    }

    pub fn receive(&mut self, world: &World, from: MemberId, message: Message) -> Vec<Output> {
        let (now, mut out) = (world.now, Vec::new());
        match message {
            Message::Sign(sign) => self.take_pushed(world, from, sign, &mut out),
            Message::Signs(signs) => {
                for sign in signs.into_iter().take(SIGNS_IN_AN_ANSWER_MAX) {
                    self.take_sign(world, from, &sign);
                }
            }
            Message::WantSigns(_) | Message::WantBeacon
                if !self.spend(now, Spending::Wants(from), WANTS_OF_A_NEIGHBOUR) => {}
            Message::WantSigns(authors) => {
                let mut rng = self.draw();
                let span = |id| match is_watched_as_a_vessel(world, &self.duties, id) {
                    true => VESSEL_SIGNS_EVERY,
                    false => source_interval(world),
                };
                let signs = authors
                    .iter()
                    .filter_map(|id| self.signs.recent(now, id, span(id) + DELAY_MAX));
                let signs = signs.choose_multiple(&mut rng, SIGNS_IN_AN_ANSWER_MAX);
                if !signs.is_empty() {
                    let signs = signs.into_iter().cloned().collect();
                    out.push(Output::Answer(from, Message::Signs(signs)));
                }
            }
            Message::WantBeacon => {
                let latest = self.signs.beacons.latest();
                out.extend(latest.map(|it| Output::Send(from, Message::Beacon(it))));
            }
            Message::Beacon(head) => self.signer.take_loan(from, head),
        }
        out
    }

    fn take_pushed(&mut self, world: &World, from: MemberId, sign: Sign, out: &mut Vec<Output>) {
        let (Body { author, is_remote, .. }, is_held) =
            (sign.body.clone(), self.signs.holds(&sign));
        let is_new = !is_held && self.take_sign(world, from, &sign);
        out.extend((is_new && self.signs.holds(&sign)).then(|| Output::Heard(sign.clone())));
        // The author's own copy is the one that is passed on, so another that came first must not hide it.
        if (is_held || is_new)
            && (from == author || is_remote && !is_held)
            && sign.body.words.len() <= self.duties.of(author).count() + WORDS_PENDING_MAX
            && self.spend(world.now, Spending::Relayed(author), RELAYED_SIGNS)
        {
            out.push(Output::Spread(from, sign));
        }
    }

    /// Says whether it is sound.
    fn take_sign(&mut self, world: &World, from: MemberId, sign: &Sign) -> bool {
        let Body { author, beacons, words, .. } = &sign.body;
        let is_sound = *author != world.me
            && beacons.len() <= LENDERS_MAX + 1
            && words.len() <= WORDS_MAX
            && self.spend(world.now, Spending::Checks(from), CHECKS_OF_A_NEIGHBOUR)
            && sign.verify(world.crypto, world.roster);
        if is_sound {
            self.signs.take(world.now, from, sign.clone());
        }
        is_sound
    }

    fn draw(&mut self) -> ChaCha8Rng {
        self.seed = Hash::of("presence", &self.seed).0;
        ChaCha8Rng::from_seed(self.seed)
    }

    fn spend(&mut self, now: Duration, on: Spending, pace: Pace) -> bool {
        pace.take(now, self.spent_until.entry(on).or_default())
    }

    /// Those who are known to be there at this moment.
    pub fn heard(&self, world: &World) -> MemberSet {
        let mut heard = self.signs.heard(world.now, VESSEL_SPAN).union(&world.signers);
        heard.insert(world.me);
        heard.union(world.linked)
    }

    /// Those whose signs keep coming.
    pub fn signing(&self, now: Duration) -> MemberSet {
        self.signs.signing(now)
    }

    /// Those whose lists of sessions may be believed.
    pub fn sources_heard(&self, world: &World) -> Heard {
        let (now, mut heard) = (world.now, self.contacts.heard_within(world.now, SOURCE_SPAN));
        if !world.is_live {
            let unsure = self.signs.signing(now).difference(&self.signs.heard(now, SOURCE_SPAN));
            heard = heard.difference(&unsure.difference(world.linked));
        }
        if self.listing.saved.is_none() || self.listing.is_outdated(now) {
            heard.remove(world.me);
        }
        Heard {
            members: heard.difference(&self.signs.with_outdated_lists(now)),
            lists_written: self.signs.lists_written().collect(),
        }
    }

    pub fn contacts(&self) -> &Contacts {
        &self.contacts
    }

    /// The platform that this lockout rests on, if that is not heard to stand by it.
    pub fn silence(&self, world: &World, lockout: &Lockout) -> Option<(MemberId, Silence)> {
        let (now, platform) = (world.now, Duty::of(world.ledger, lockout)?.platform);
        let is_new = |since: Option<Duration>, span| since.is_none_or(|at| now < at + span);
        let silence = match self.said(now, world.me, platform, lockout.id) {
            Said::Stands => return None,
            Said::Doubt(doubt) => Silence::Doubt(doubt),
            _ if !world.is_live => Silence::NotCurrent,
            _ if is_new(self.live_since, source_interval(world) + VESSEL_SPAN)
                || is_new(self.silent_since(lockout.id), DELAY_MAX * 2) =>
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

    fn said(&self, now: Duration, me: MemberId, platform: MemberId, lockout: Hash) -> Said {
        if platform != me {
            return self.signs.said(now, platform, lockout.into());
        }
        match self.words.binary_search_by_key(&lockout.into(), |it| it.0) {
            // What it heard before a pause is no longer so.
            _ if now > self.looked_at + DELAY_MAX => Said::Nothing,
            Ok(at) => self.words[at].1.map_or_else(Said::Doubt, |_| Said::Stands),
            Err(_) => Said::NotYet,
        }
    }
}

fn source_interval(world: &World) -> Duration {
    let interval = SOURCE_INTERVAL_PER_MEMBER * world.roster.members.len() as u32;
    interval.clamp(VESSEL_SIGNS_EVERY, SOURCE_INTERVAL_MAX)
}

fn is_watched_as_a_vessel(world: &World, duties: &Duties, member: MemberId) -> bool {
    world.roster.weight(member) == 0 || duties.vessels.contains(member)
}
