//! All that a node fetches for its decisions but live events: rosters, certified ledgers, overdue
//! notes and history.
//!
//! Each part says what it wants and checks what comes. One [`Fetcher`] decides whom to ask and when.
//! What neighbours claim to hold only steers that. What is believed is a certificate under the
//! newest roster (`trust`), and hashes that lead to one.

mod download;
mod message;
mod offers;
mod replay;
mod retractions;
#[cfg(test)]
pub(crate) mod rig;
mod serve;
#[cfg(test)]
mod tests;
mod trust;
mod visits;

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use tidewatch_fleet::{Epoch, Height, MemberId, MemberSet, codec};
use tidewatch_ledger::{Certificate, Origin};
use tidewatch_mesh::Class;
use tidewatch_mesh::fetch::{Fetcher, Peers, Sources, Verdict, Want as _};

pub(crate) use self::download::Fetched;
use self::download::LedgerDownload;
pub use self::message::{Answer, Urgency, Want};
use self::offers::Offers;
pub(crate) use self::offers::is_lacking;
use self::retractions::Retractions;
use self::serve::Server;
pub(crate) use self::trust::Trust;
use self::visits::Visits;
pub use self::visits::{BOOTSTRAP, is_visitor};
use crate::agreement::Agreement;
use crate::archive::{Report, Task};
use crate::pool::Pool;
use crate::wire::{Message, NoteId, Post, Summary};
use crate::{Effect, Lane};

/// In one answer. Each takes a millisecond or two to check.
const SUCCESSIONS_MAX: usize = 16;
const ARCHIVE_TICK: Duration = Duration::from_millis(250);

pub(crate) struct Syncer {
    pub trust: Trust,
    pub peers: Peers,
    /// How each has served the rounds to this node while it was lean. A follower has few neighbours and asks all
    /// for rounds, so on one record a liar that serves those would be asked for entries as often as any other.
    pub lean_round_peers: Peers,
    pub visits: Visits,
    fetcher: Fetcher<Want>,
    ledger: LedgerDownload,
    /// Those whose last certificate was older than another neighbour claimed to have. Nobody else
    /// need hold the pieces of an old ledger, so by their misses alone its giver would be asked again.
    outdated: MemberSet,
    /// The latest certificate that any neighbour claims.
    best_claim: Height,
    offers: Offers,
    retractions: Retractions,
    server: Server,
    /// Entries of the order that the archive last said it lacks.
    history_missing: u64,
    archive_tick_at: Duration,
}

/// The rest of the node, as of one tick.
pub(crate) struct Context<'a> {
    pub me: MemberId,
    /// The head, or as far above it as this node means to go by rounds.
    pub reach: Height,
    pub agreement: &'a Agreement,
    pub pool: &'a Pool,
    /// The responsive ones.
    pub neighbours: Vec<Neighbour>,
    pub round_trip: Duration,
    /// What decisions' catch-up may ask of the downlink, and what is spare for the rest.
    pub catch_up_bits_s: u64,
    pub down_bits_s: u64,
    pub is_lean: bool,
    /// Most neighbours are rounds ahead.
    pub is_behind: bool,
    /// It is gaining on them, so most of what it holds as pending has been ordered.
    pub is_in_the_past: bool,
    /// The neighbours that have a use for offers.
    pub listeners: MemberSet,
}

/// In its own words.
#[derive(Clone, Copy)]
pub(crate) struct Neighbour {
    pub peer: MemberId,
    /// The last roster that it can prove.
    pub proven: Epoch,
    pub links: usize,
    pub summary: Summary,
}

impl Context<'_> {
    fn those(&self, will_do: impl Fn(&Neighbour) -> bool) -> MemberSet {
        self.neighbours.iter().filter(|it| will_do(it)).map(|it| it.peer).collect()
    }

    fn certified(&self, will_do: impl Fn(Height) -> bool) -> MemberSet {
        self.those(|it| will_do(it.summary.certified))
    }
}

impl Syncer {
    pub fn new(trust: Trust) -> Syncer {
        Syncer {
            trust,
            peers: Peers::default(),
            lean_round_peers: Peers::default(),
            visits: Visits::default(),
            fetcher: Fetcher::default(),
            ledger: LedgerDownload::default(),
            outdated: MemberSet::new(),
            best_claim: Height::default(),
            offers: Offers::default(),
            retractions: Retractions::default(),
            server: Server::default(),
            history_missing: 0,
            archive_tick_at: Duration::ZERO,
        }
    }

    pub fn unlink(&mut self, peer: MemberId) {
        self.fetcher.unlink(peer, &mut self.peers);
        self.offers.unlink(peer);
        self.retractions.unlink(peer);
        self.server.unlink(peer);
        self.visits.disconnected(peer);
    }

    /// The pieces held and needed, while a certified ledger is coming.
    pub fn progress(&self) -> Option<(usize, usize)> {
        self.ledger.progress()
    }

    /// The bytes that each peer is expected to send of the order. A backlog of notes can wait.
    pub fn owed(&self) -> impl Iterator<Item = (MemberId, usize)> {
        // A late answer holds up all that its sender is asked next, so it needs the credit most.
        let pressing = self.fetcher.unanswered().filter(|it| it.class <= Class::DecisionCatchUp);
        let pressing = pressing.filter(|it| !matches!(it.want, Want::Note(_)));
        let bytes = |want: Want| match want.may_be_huge() {
            true => serve::SUCCESSIONS_BYTES_MAX,
            false => want.answer_bytes(),
        };
        pressing.map(move |request| (request.peer, bytes(request.want)))
    }

    /// The entries that the archive lacks, and about how long they take to come.
    pub fn history_missing(&self, down_bits_s: u64) -> (u64, Duration) {
        let bits = 8 * self.history_missing * message::ENTRY_BYTES as u64;
        let bits_s = unhurried(down_bits_s).max(1);
        (self.history_missing, Duration::from_secs_f64(bits as f64 / bits_s as f64))
    }

    pub fn take_ledger(&mut self) -> Option<Fetched> {
        self.ledger.take_finished()
    }

    pub fn requested(&mut self, peer: MemberId, wants: Vec<Want>) {
        self.server.requested(peer, wants);
    }

    pub fn offered(&mut self, peer: MemberId, lacking: impl Iterator<Item = NoteId>) {
        self.offers.offered(peer, self.peers.misses(peer), lacking);
    }

    pub fn acknowledge(&mut self, backlog: Vec<Origin>) {
        self.offers.unacknowledged.extend(backlog);
    }

    /// A note has come, whether or not it was asked for, and the pool has had its look.
    pub fn heard_note(&mut self, peer: MemberId, id: NoteId, is_still_lacking: bool) {
        if let Some(receipt) = self.fetcher.answered(peer, &Want::Note(id)) {
            let verdict = if is_still_lacking { Verdict::Lacking } else { Verdict::Good };
            self.fetcher.settle(receipt, verdict, &mut self.peers);
        }
    }

    /// Gives a verified certificate for a height that this node has already passed.
    pub fn answered(
        &mut self,
        peer: MemberId,
        (want, answer): (Want, Answer),
        agreement: &Agreement,
        out: &mut Vec<Effect>,
    ) -> Option<Certificate> {
        let (receipt, mut passed) = (self.fetcher.answered(peer, &want)?, None);
        self.fetcher.weigh(&receipt, codec::encoded_len(&answer));
        let verdict = match (want, answer) {
            (_, Answer::Lacking) => Verdict::Lacking,
            (Want::Successions(_), Answer::Successions(next)) => self.trust.follow_all(next),
            (Want::Certificate { above }, Answer::Certificate(certificate, hashes)) => {
                let (height, is_listed) =
                    (certificate.checkpoint.height, certificate.checkpoint.lists(&hashes));
                // Its sender may only have moved on, or not yet, since it was asked.
                let is_of_use = height > above && self.trust.can_check(height);
                match is_of_use.then(|| self.trust.check(*certificate).filter(|_| is_listed)) {
                    None => Verdict::Lacking,
                    Some(None) => Verdict::False,
                    Some(Some(certificate)) if height > agreement.head() => {
                        self.outdated.extend((height < self.best_claim).then_some(peer));
                        self.ledger.begin(certificate, hashes, &agreement.ledger);
                        Verdict::Good
                    }
                    // If the node can use it, it will want no other.
                    Some(certificate) => {
                        passed = certificate;
                        Verdict::Lacking
                    }
                }
            }
            (Want::Piece { height, index }, Answer::Piece(bytes)) => {
                self.ledger.take_piece(height, index, bytes)
            }
            (Want::Stretch(span), Answer::Entries(packed)) => {
                let verdicts = self.ledger.take_stretch(&agreement.crypto, span, receipt, &packed);
                for (receipt, verdict) in verdicts {
                    self.fetcher.settle(receipt, verdict, &mut self.peers);
                }
                return None;
            }
            (Want::Entry(_) | Want::Entries { .. }, Answer::Entries(packed)) => {
                out.push(Effect::Archive(Task::Absorb(receipt, packed)));
                return None;
            }
            _ => Verdict::False,
        };
        self.fetcher.settle(receipt, verdict, &mut self.peers);
        passed
    }

    /// Takes the reports that are about fetching.
    pub fn reported(&mut self, report: Report, post: &mut Post) {
        match report {
            Report::Gaps { wants, missing } => {
                self.fetcher.retain(|want| !want.is_history() || wants.contains(want));
                wants.into_iter().for_each(|want| self.fetcher.want(want, want.class()));
                self.history_missing = missing;
            }
            Report::Checked(receipt, verdict) => {
                self.fetcher.settle(receipt, verdict, &mut self.peers);
            }
            Report::Read(request, answer) => self.server.read(request, answer, post),
            _ => {}
        }
    }

    pub fn serve(&mut self, context: &Context, post: &mut Post) {
        self.server.serve(context, self.trust.chain(), post);
    }

    /// Brings the wants up to date, and asks for them.
    pub fn ask(&mut self, context: &Context, rng: &mut impl Rng, post: &mut Post) {
        let now = post.now.uptime;
        let exhausted: Vec<Want> = self.fetcher.exhausted().copied().collect();
        let claims = context.neighbours.iter().map(|it| it.summary.certified);
        self.best_claim = claims.max().unwrap_or_default();
        if exhausted.iter().any(|want| matches!(want, Want::Certificate { .. })) {
            self.outdated = MemberSet::new();
        }
        self.tick_archive(context, &exhausted, post);
        self.retractions.tick(context, post);
        self.offers.tick(context, &exhausted, rng, post);
        let may_yet_come = |want: Want| {
            context.is_lean
                || context.certified(|it| it > context.agreement.certified_height()).is_empty()
                || self.fetcher.unanswered().any(|it| it.want == want)
                || !self.fetcher.was_failed(&want)
        };
        let mut wants = self.ledger.wants(now, context, &self.trust, &exhausted, may_yet_come);
        wants.extend(self.offers.wants());
        let holders = Holders {
            now,
            context,
            ledger: &self.ledger,
            outdated: &self.outdated,
            trust: &self.trust,
            offers: &self.offers,
        };
        let successions = Want::Successions(self.trust.reached().epoch);
        wants.extend(Some(successions).filter(|it| !holders.holders(it).is_empty()));
        wants.sort_unstable();
        self.fetcher.retain(|want| want.is_history() || wants.binary_search(want).is_ok());
        for want in wants {
            // They are small, and all else waits for them.
            let is_first = matches!(want, Want::Successions(_) | Want::Certificate { .. });
            self.fetcher.want(want, if is_first { Class::Decisions } else { want.class() });
        }
        let mut by_peer: BTreeMap<MemberId, Vec<Want>> = BTreeMap::new();
        for request in self.fetcher.ask(now, &holders, &mut self.peers, rng) {
            by_peer.entry(request.peer).or_default().push(request.want);
        }
        for (peer, wants) in by_peer {
            post.send(peer, Lane::Control, &Message::Request(wants));
        }
    }

    fn tick_archive(&mut self, context: &Context, exhausted: &[Want], post: &mut Post) {
        if post.now.uptime >= self.archive_tick_at {
            self.archive_tick_at = post.now.uptime + ARCHIVE_TICK;
            let was_asked = |want: &&Want| want.is_history() && !context.neighbours.is_empty();
            let unavailable = exhausted.iter().filter(was_asked).copied().collect();
            post.out.push(Effect::Archive(Task::Tick(post.now, unavailable)));
        }
    }
}

struct Holders<'a> {
    now: Duration,
    context: &'a Context<'a>,
    ledger: &'a LedgerDownload,
    outdated: &'a MemberSet,
    trust: &'a Trust,
    offers: &'a Offers,
}

impl Sources<Want> for Holders<'_> {
    fn round_trip(&self) -> Duration {
        self.context.round_trip
    }

    fn bits_s(&self, class: Class) -> u64 {
        match class <= Class::DecisionCatchUp {
            true => self.context.catch_up_bits_s,
            false => unhurried(self.context.down_bits_s),
        }
    }

    fn holders(&self, want: &Want) -> MemberSet {
        let context = self.context;
        match *want {
            Want::Successions(epoch) => context.those(|it| it.proven > epoch),
            Want::Certificate { above } => {
                let head = context.agreement.head();
                let claimants = context.certified(|theirs| {
                    theirs > above
                        && self.trust.can_check(theirs)
                        && (theirs <= head || theirs > context.reach)
                        && self.ledger.is_worth_asking(self.now, theirs, head)
                });
                claimants.difference(self.outdated)
            }
            Want::Piece { height, .. } => context.certified(|theirs| theirs >= height),
            Want::Stretch(_) => context.certified(|it| it > context.agreement.certified_height()),
            Want::Note(id) => self.offers.holders(id),
            Want::Entry(_) | Want::Entries { .. } => context.those(|_| true),
        }
    }
}

/// The most that history asks of the downlink. It is in no hurry, and links are metered.
fn unhurried(down_bits_s: u64) -> u64 {
    down_bits_s * 3 / 8
}
