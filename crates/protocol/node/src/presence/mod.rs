//! Who is there, and whose plant is: the one signal behind `unknown`, stale values and dark vessels.
//!
//! The order says what was last said. It can't say that nothing has been said since, beyond a cut.
//! So a member on whom something rests signs every few seconds, and each reader works out from the
//! latest [heartbeat](heartbeats) whether to believe the order. None of this is agreed, and none of
//! it touches a vote.
//!
//! - A platform's heartbeat lists the isolation reports that it stands by, as its [coverage
//!   records](coverages) let it.
//! - A voter that is seen in the rounds needs no heartbeat to be heard. One that is not seen gives
//!   them while it has people out or values to stand by, and a member of weight 0 always does.
//! - A heartbeat has no date. It cites a recent head, and its reader knows [how old that
//!   is](beacons). So relays can make a member seem silent, and can't make one seem to be there.
//!
//! A heartbeat takes the two hops of the grid. A reader that misses one asks a neighbour for it,
//! and where the grid fails it still has its [reach].

mod beacons;
mod bridges;
mod contacts;
mod coverage;
mod coverages;
mod duties;
mod heartbeats;
mod isolation_reports;
mod listing;
pub mod message;
mod old_claims;
mod passing;
mod reach;
#[cfg(test)]
mod rig;
mod signer;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewatch_fleet::{Crypto, Hash, MemberId, MemberSet, Roster, SecretKey, Timestamp};
use tidewatch_ledger::Ledger;
use tidewatch_mesh::{Allowance, Pace};
use tidewatch_observed::sessions::{Heard, List};

pub use self::bridges::{ANY_TURBINE, Listened, Report, ReportTooLarge, Warning};
pub(crate) use self::contacts::Contacts;
pub use self::contacts::DARK_AFTER;
pub use self::coverages::Changes;
pub(crate) use self::coverages::{Coverages, Giver};
use self::duties::Duties;
pub(crate) use self::duties::rows_of;
pub use self::duties::{platform_of, vessels_of};
use self::heartbeats::{Heartbeats, SOURCE_SPAN, VESSEL_SPAN};
pub(crate) use self::isolation_reports::PlatformsReport;
use self::isolation_reports::REPORTS_MAX;
pub use self::isolation_reports::Silence;
use self::listing::{LastHeartbeats, Listing, RETOLD_EVERY};
pub use self::message::Doubt;
use self::message::{Body, Heartbeat, ListedReport, Message, Tip};
use self::passing::{HEARTBEATS_IN_AN_ANSWER_MAX, WANTS};
use self::reach::Reach;
use self::signer::{LENDERS_MAX, Say, Signer};

const LOOK_EVERY: Duration = Duration::from_millis(200);
const VESSEL_HEARTBEATS_EVERY: Duration = Duration::from_secs(3);
/// Every node takes every heartbeat, so the larger the fleet, the rarer they are,
const SOURCE_INTERVAL_PER_MEMBER: Duration = Duration::from_millis(50);
/// up to a third of the time that one counts for.
const SOURCE_INTERVAL_MAX: Duration = Duration::from_secs(10);
const RELAYED_HEARTBEATS: Pace = Pace { burst: signer::HEARTBEATS.burst + 2, ..signer::HEARTBEATS };
/// Checks of signatures. A relay of 2,000 members passes on a few dozen heartbeats a second at
/// most.
const CHECKS_OF_A_NEIGHBOUR: Pace = Pace { every: Duration::from_millis(10), burst: 200 };
const WANTS_OF_A_NEIGHBOUR: Pace = Pace { burst: 4, ..WANTS };
/// Two hops on a slow link. A heartbeat that is later than this is asked for.
const DELAY_MAX: Duration = Duration::from_secs(2);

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
    /// Those who may be told what only members may hear.
    pub informed: MemberSet,
    /// Those who are seen to sign rounds now.
    pub signers: MemberSet,
    pub is_live: bool,
    pub is_behind: bool,
    pub is_lean: bool,
    pub is_metered: bool,
    pub is_remote: bool,
}

pub(crate) enum Output {
    Send(MemberId, Message),
    /// It takes some of that neighbour's allowance.
    Answer(MemberId, Message),
    Tip(MemberId, Tip),
    /// For light peers: this node's own, or a sound one that has been pushed and was not held.
    Heard(Heartbeat),
    /// The next hop of a heartbeat that came from this member.
    Spread(MemberId, Heartbeat),
}

#[derive(Default)]
pub(crate) struct Presence {
    signer: Signer,
    heartbeats: Heartbeats,
    pub coverages: Coverages,
    contacts: Contacts,
    duties: Duties,
    looked_at: Duration,
    /// The coverage records may have changed since.
    has_news: bool,
    pub live_since: Option<Duration>,
    /// The lockouts whose sources are not heard, and since when.
    silent_since: BTreeMap<Hash, Duration>,
    /// When each lockout's isolation report was agreed, and when this node first saw that.
    reports_seen: BTreeMap<Hash, (Timestamp, Duration)>,
    listing: Listing,
    last_heartbeats: LastHeartbeats,
    reach: Reach,
    /// Whose heartbeats neighbours have asked for since the last look.
    asked_for: MemberSet,
    isolation_reports: Vec<ListedReport>,
    /// Those that it lists, by the lockout and the date of its proving.
    warnings: BTreeMap<(Hash, Timestamp), Warning>,
    seed: [u8; 32],
    allowances: BTreeMap<Spending, Allowance>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Came {
    Pushed,
    /// By a neighbour, to this node alone.
    Given,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Spending {
    OwnWants,
    Offers,
    Followed(MemberId),
    Relayed(MemberId),
    Checks(MemberId),
    Wants(MemberId),
}

impl Presence {
    /// Serials start from the wall clock. If that has gone back, the first heartbeat counts one
    /// head later.
    pub fn start(coverages: Coverages, wall: Timestamp, seed: [u8; 32]) -> Presence {
        Presence { coverages, signer: Signer::from_serial(wall.0), seed, ..Presence::default() }
    }

    /// `proven` is the uptime that the order is proved no older than, once it has this head.
    pub fn see_head(&mut self, now: Duration, head: Hash, proven: Option<Duration>) {
        self.heartbeats.beacons.see(now, head.into(), proven);
        self.heartbeats.date_early(now);
    }

    /// For a change that the next tick should sign.
    pub fn tell(&mut self) -> &mut Coverages {
        self.has_news = true;
        &mut self.coverages
    }

    /// The sessions that this node should list, given those that it does.
    pub fn sessions(&mut self, now: Duration, listed: &List, listers: MemberSet) -> BTreeSet<u32> {
        self.last_heartbeats.listers = listers;
        self.listing.saved = Some(listed.clone());
        self.coverages.sessions(now)
    }

    pub fn is_due(&self, now: Duration) -> bool {
        self.has_news || now >= self.looked_at + LOOK_EVERY
    }

    /// `retracted` has the lockouts of this node's own retractions that the order lacks.
    pub fn look(&mut self, world: &World, retracted: &BTreeSet<Hash>) -> Vec<Output> {
        let (now, mut out, rng) = (world.now, Vec::new(), &mut self.draw());
        (self.looked_at, self.has_news) = (now, false);
        self.live_since = self.live_since.or(Some(now)).filter(|_| world.is_live);
        self.duties.follow(world.ledger);
        self.heartbeats.date_early(now);
        self.review_reports(world, retracted);
        let heard = self.heard(world);
        let audience = if world.is_live { &heard } else { &MemberSet::new() };
        self.listing.look(now, self.coverages.sessions(now), audience);
        self.sign(world, rng, &mut out);
        // In a stall a vessel that keeps signing is not called dark, though that is no longer sure.
        let unsure = if world.is_live { MemberSet::new() } else { self.heartbeats.signing(now) };
        self.contacts.note(now, heard.union(&unsure));
        let wanted = self.note_silences(world).union(&self.duties.vessels.difference(&heard));
        self.last_heartbeats.keep_only(now, &self.contacts.heard_within(now, SOURCE_SPAN));
        // One that is not live has no use for them, but may be another's only way.
        let asked_for = std::mem::take(&mut self.asked_for);
        let wanted = match world.is_live {
            true => wanted.union(&self.lost_track_of(world)),
            false => wanted.intersection(&asked_for),
        };
        self.pass_on(world, &heard, &mut out);
        self.ask_for_missing(
            world,
            wanted.union(&self.last_heartbeats.wanted(now, &heard)),
            rng,
            &mut out,
        );
        out
    }

    /// Those who were heard only by way of a neighbour that has stopped bringing their heartbeats.
    fn lost_track_of(&self, world: &World) -> MemberSet {
        let span = source_interval(world) + DELAY_MAX;
        let has_stopped = |it: &MemberId| {
            !world.signers.contains(*it) && !self.last_heartbeats.came_within(world.now, *it, span)
        };
        self.reach.fed().filter(has_stopped).collect()
    }

    /// None if nothing rests on a heartbeat from this node.
    fn interval(&self, world: &World, is_list_outdated: bool) -> Option<Duration> {
        let is_linked = |id| id == world.me || world.linked.contains(id);
        // A lean node sees its own round blocks, and can't tell whether others do in time.
        let is_unseen = (world.is_lean || !world.signers.contains(world.me))
            && !world.roster.all_active().all(|(id, _)| is_linked(id));
        // In a stall no heartbeat could be dated, and every platform would give them.
        let is_missed = is_unseen && (world.is_behind || !world.signers.is_empty());
        if is_unseen && is_watched_as_a_vessel(world, &self.duties, world.me) {
            return Some(VESSEL_HEARTBEATS_EVERY);
        }
        let must_correct = self.signer.said_list_is_outdated() || self.signer.said_a_doubt();
        let has_values = || is_missed && !self.coverages.sessions(world.now).is_empty();
        let has_news = is_list_outdated || must_correct || self.listing.is_telling(world.now);
        (!self.isolation_reports.is_empty() || has_news || has_values())
            .then(|| source_interval(world))
            .or(self.listing.has_a_list().then_some(RETOLD_EVERY))
    }

    fn sign(&mut self, world: &World, rng: &mut impl Rng, out: &mut Vec<Output>) {
        let is_list_outdated = self.listing.is_outdated(world.now);
        let (head, every) =
            (self.heartbeats.beacons.latest(), self.interval(world, is_list_outdated));
        let list_written = self.listing.signed.written;
        let say = Say {
            isolation_reports: &self.isolation_reports,
            is_list_outdated,
            list_written,
            head,
            every,
        };
        if let Some(heartbeat) = self.signer.sign(world, say, rng, out) {
            self.note_last(
                world,
                (world.me, Came::Pushed),
                &heartbeat,
                Some(heartbeat.body.serial),
            );
            out.extend([Output::Heard(heartbeat.clone()), Output::Spread(world.me, heartbeat)]);
        }
    }

    pub fn receive(&mut self, world: &World, from: MemberId, message: Message) -> Vec<Output> {
        let (now, mut out) = (world.now, Vec::new());
        match message {
            Message::Heartbeat(heartbeat) => self.take_pushed(world, from, heartbeat, &mut out),
            Message::Heartbeats(heartbeats) => {
                for heartbeat in heartbeats.into_iter().take(HEARTBEATS_IN_AN_ANSWER_MAX) {
                    self.take_heartbeat(world, from, &heartbeat, Came::Given);
                }
            }
            Message::WantHeartbeats(_) | Message::WantBeacon
                if !self.spend(now, Spending::Wants(from), WANTS_OF_A_NEIGHBOUR) => {}
            Message::WantHeartbeats(authors) => {
                out.extend(self.give(world, from, &authors));
                self.asked_for = self.asked_for.union(&authors);
            }
            Message::WantBeacon => {
                let latest = self.heartbeats.beacons.latest();
                out.extend(latest.map(|it| Output::Send(from, Message::Beacon(it))));
            }
            Message::Beacon(head) => self.signer.take_loan(from, head),
        }
        out
    }

    fn take_pushed(
        &mut self,
        world: &World,
        from: MemberId,
        heartbeat: Heartbeat,
        out: &mut Vec<Output>,
    ) {
        let (Body { author, is_remote, .. }, is_held) =
            (heartbeat.body.clone(), self.heartbeats.holds(&heartbeat));
        let is_new = !is_held && self.take_heartbeat(world, from, &heartbeat, Came::Pushed);
        if (is_held || is_new) && self.last_heartbeats.get(author) == Some(&heartbeat) {
            self.reach.note_push(world.now, author);
        }
        out.extend(
            (is_new && self.heartbeats.holds(&heartbeat)).then(|| Output::Heard(heartbeat.clone())),
        );
        // The author's own copy is the one that is passed on, so another that came first must not hide it.
        if (is_held || is_new)
            && (from == author || is_remote && !is_held)
            && self.is_short(&heartbeat)
            && self.spend(world.now, Spending::Relayed(author), RELAYED_HEARTBEATS)
        {
            out.push(Output::Spread(from, heartbeat));
        }
    }

    /// Says whether it is sound, and another's.
    fn take_heartbeat(
        &mut self,
        world: &World,
        from: MemberId,
        heartbeat: &Heartbeat,
        came: Came,
    ) -> bool {
        let Body { author, beacons, isolation_reports, .. } = &heartbeat.body;
        let is_sound = *author != world.me
            && beacons.len() <= LENDERS_MAX + 1
            && isolation_reports.len() <= REPORTS_MAX
            && self.spend(world.now, Spending::Checks(from), CHECKS_OF_A_NEIGHBOUR)
            && heartbeat.verify(world.crypto, world.roster);
        if is_sound {
            let head = self.heartbeats.beacons.date(beacons).map(|it| it.head);
            self.note_last(world, (from, came), heartbeat, head);
            self.heartbeats.take(world.now, from, heartbeat.clone());
        }
        is_sound
    }

    /// Every sound heartbeat comes by here, so that none stops at this node. `head` ranks it.
    fn note_last(
        &mut self,
        world: &World,
        (from, came): (MemberId, Came),
        heartbeat: &Heartbeat,
        head: Option<u64>,
    ) {
        let (now, author) = (world.now, heartbeat.body.author);
        if came == Came::Given {
            self.reach.note_given(from, author, heartbeat.gist());
        }
        let before = self.gist(author);
        if !self.last_heartbeats.take(now, heartbeat, head) {
            return;
        }
        if before != Some(heartbeat.gist()) {
            self.reach.note_news(now, author, came == Came::Pushed);
        }
        if came == Came::Given {
            // A host sends a thin link each author's less often.
            let patience =
                if world.is_lean { SOURCE_SPAN } else { source_interval(world) + DELAY_MAX };
            self.reach.note_answer(now, from, author, patience);
        }
        if self.is_short(heartbeat)
            && self.spend(now, Spending::Followed(author), RELAYED_HEARTBEATS)
        {
            self.reach.owe_followers(from, author);
        }
    }

    fn draw(&mut self) -> ChaCha8Rng {
        self.seed = Hash::of("presence", &self.seed).0;
        ChaCha8Rng::from_seed(self.seed)
    }

    fn spend(&mut self, now: Duration, on: Spending, pace: Pace) -> bool {
        self.allowances.entry(on).or_default().take(now, pace)
    }

    /// Those who are known to be there at this moment.
    pub fn heard(&self, world: &World) -> MemberSet {
        let mut heard = self.heartbeats.heard(world.now, VESSEL_SPAN).union(&world.signers);
        heard.insert(world.me);
        heard.union(world.linked)
    }

    /// Those whose heartbeats keep coming.
    pub fn signing(&self, now: Duration) -> MemberSet {
        self.heartbeats.signing(now)
    }

    /// Those whose lists of sessions may be believed.
    pub fn sources_heard(&self, world: &World) -> Heard {
        let (now, mut heard) = (world.now, self.contacts.heard_within(world.now, SOURCE_SPAN));
        if !world.is_live {
            let unsure =
                self.heartbeats.signing(now).difference(&self.heartbeats.heard(now, SOURCE_SPAN));
            heard = heard.difference(&unsure.difference(world.linked));
        }
        if self.listing.saved.is_none() || self.listing.is_outdated(now) {
            heard.remove(world.me);
        }
        let mut standing = self.last_heartbeats.standing_by_lists();
        standing.insert(world.me);
        let dates = self.heartbeats.lists_written().chain(self.last_heartbeats.lists_written());
        let dates = BTreeSet::from_iter(dates.filter(|it| it.0 != world.me));
        Heard {
            members: heard
                .intersection(&standing)
                .difference(&self.heartbeats.with_outdated_lists(now)),
            lists_written: dates.into_iter().collect(),
            ..Heard::default()
        }
    }

    pub fn contacts(&self) -> &Contacts {
        &self.contacts
    }
}

fn source_interval(world: &World) -> Duration {
    let interval = SOURCE_INTERVAL_PER_MEMBER * world.roster.members.len() as u32;
    interval.clamp(VESSEL_HEARTBEATS_EVERY, SOURCE_INTERVAL_MAX)
}

fn is_watched_as_a_vessel(world: &World, duties: &Duties, member: MemberId) -> bool {
    world.roster.weight(member) == 0 || duties.vessels.contains(member)
}
