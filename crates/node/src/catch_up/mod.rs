//! Skipping an absence: fetching the latest certified ledger instead of the events that led to it.
//!
//! Heights that neighbours claim only decide whom to ask. What is believed is a chain of
//! certificates from the last roster that this node trusted. The ledger comes in pieces, named by
//! hash and fetched from several neighbours, so a dropped link loses little and a liar wastes only
//! its own turn. A follower first tries to work the ledger out for itself: see `retrace`.

pub mod following;
mod retrace;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use tidewatch_fleet::{Epoch, Hash, Height, MemberId, MemberSet, Notary, Roster, codec};
use tidewatch_ledger::{Certificate, Entry, Ledger};
use tidewatch_mesh::{Capacity, Class};

use self::retrace::{Retrace, STRETCH_ENTRIES};
use crate::Lane;
use crate::agreement::Agreement;
use crate::agreement::checkpoints::Certified;
use crate::archive::{Archive, Packed};
use crate::gossip::Surroundings;
use crate::gossip::neighbours::{Neighbours, is_worth_a_jump};
use crate::wire::{CertificateOffer, Message, Post};

const PIECES_IN_FLIGHT_MAX: usize = 16;
/// On average. A link is asked for no more than it can bring in a second, or the answers would
/// be late, and all be asked for again.
const PIECE_BITS: u64 = 8 * 6000;
/// In one offer. Each holds a certificate, of 22 kB in a fleet of 1,000.
const SUCCESSIONS_MAX: usize = 3;
/// A neighbour's certificate usually forms here too within this long, from the same events.
const PATIENCE: Duration = Duration::from_secs(4);
/// On top of two round trips.
const ANSWER_WAIT: Duration = Duration::from_secs(2);
/// A neighbour's allowance is a fifth of even a thin link, and a ledger may be with one neighbour
/// alone. So all followers together get 128 kbit/s on top, which is all that a liar gains by posing
/// as one.
const FAVOUR_PER_BYTE: Duration = Duration::from_nanos(62_500);

#[derive(Default)]
pub(crate) struct CatchUp {
    /// How many pieces to have in flight.
    window: usize,
    /// A roster beyond our last certified one, proven by successions.
    trusted: Option<Arc<Roster>>,
    /// Our certified height, and since when a neighbour has claimed a higher one.
    lagging: Option<(Height, Duration)>,
    /// Who was last asked for a certificate, and when to ask another.
    asked: Option<(MemberId, Duration)>,
    /// All who were asked and have not answered. On a slow link every answer may be late.
    owing: MemberSet,
    download: Option<Download>,
    /// Kept across downloads, since much of one ledger is in the next.
    pieces: BTreeMap<Hash, Vec<u8>>,
    served: BTreeMap<MemberId, Served>,
    latest: Option<Arc<Pieces>>,
    /// When a follower may next be answered outside its allowance.
    favour_at: Duration,
}

struct Download {
    certificate: Certificate,
    attesters: Arc<Roster>,
    from: MemberId,
    hashes: Vec<Hash>,
    /// When to ask again for each piece.
    in_flight: BTreeMap<Hash, Duration>,
    progressed_at: Duration,
    /// No piece is asked for until this is over.
    retrace: Option<Retrace>,
    entries: Vec<Entry>,
}

/// A ledger that has come whole and matches its certificate.
pub(crate) struct Fetched {
    pub certified: Certified,
    pub attesters: Arc<Roster>,
    /// All that led to it from where the fetch began, or none.
    pub entries: Vec<Entry>,
}

#[derive(Default)]
struct Served {
    wants_certificate: Option<Epoch>,
    wants_pieces: VecDeque<Hash>,
    wants_stretches: VecDeque<(u64, u8)>,
    /// The ledger that was offered, which may no longer be the latest.
    offered: Option<Arc<Pieces>>,
}

struct Pieces {
    height: Height,
    pieces: Vec<(Hash, Vec<u8>)>,
}

impl CatchUp {
    pub fn new(capacity: Capacity) -> CatchUp {
        let window = (capacity.down_bits_s / PIECE_BITS).clamp(1, PIECES_IN_FLIGHT_MAX as u64);
        CatchUp { window: window as usize, ..CatchUp::default() }
    }

    pub fn unlink(&mut self, peer: MemberId) {
        self.served.remove(&peer);
        self.owing.remove(peer);
        self.asked = self.asked.filter(|&(asked, _)| asked != peer);
    }

    /// Whether a certificate or its ledger is on the way.
    pub fn is_fetching(&self, now: Duration) -> bool {
        self.download.is_some() || self.asked.is_some_and(|(_, again)| now < again)
    }

    /// The pieces held and needed, while a ledger is being fetched.
    pub fn progress(&self) -> Option<(usize, usize)> {
        let hashes = &self.download.as_ref()?.hashes;
        Some((hashes.iter().filter(|hash| self.pieces.contains_key(hash)).count(), hashes.len()))
    }

    /// Gives the verified certificates that this node has already passed, oldest first.
    pub fn receive_offer(
        &mut self,
        now: Duration,
        peer: MemberId,
        offer: CertificateOffer,
        agreement: &Agreement,
        archive: &mut Archive,
        following: bool,
    ) -> Vec<Certificate> {
        let mut passed = Vec::new();
        if !self.owing.remove(peer) || self.download.is_some() {
            return passed;
        }
        let reached = self.trusted(agreement).epoch;
        let successions = offer.successions.into_iter().take(SUCCESSIONS_MAX);
        for succession in successions.skip_while(|it| it.epoch() < reached) {
            let Ok(next) = succession.follow(&agreement.notary, &self.trusted(agreement)) else {
                return passed;
            };
            archive.succeed(&succession);
            (self.trusted, self.asked) = (Some(Arc::new(next)), None);
            passed.extend(
                Some(succession.certificate)
                    .filter(|closing| closing.checkpoint.height <= agreement.head()),
            );
        }
        let Some((certificate, hashes)) = offer.latest else { return passed };
        let (attesters, height) = (self.trusted(agreement), certificate.checkpoint.height);
        if height <= agreement.certified_height()
            || !certificate.checkpoint.lists(&hashes)
            || certificate.verify(&agreement.notary, &attesters).is_err()
        {
            return passed;
        }
        if height <= agreement.head() {
            passed.push(certificate);
            // If an epoch before it is still open here, the next offer must close that first.
            self.trusted = None;
        } else {
            self.pieces.extend(agreement.ledger.pieces());
            self.pieces.retain(|hash, _| hashes.contains(hash));
            let retrace =
                following.then(|| Retrace::begin(&agreement.ledger, certificate.checkpoint));
            self.download = Some(Download {
                retrace: retrace.flatten(),
                entries: Vec::new(),
                certificate,
                attesters,
                from: peer,
                hashes,
                in_flight: BTreeMap::new(),
                progressed_at: now,
            });
            self.asked = None;
        }
        passed
    }

    pub fn receive_piece(&mut self, now: Duration, piece: Vec<u8>) {
        let hash = Hash::of_bytes(&piece);
        if let Some(download) = &mut self.download
            && download.in_flight.remove(&hash).is_some()
        {
            download.progressed_at = now;
            self.pieces.insert(hash, piece);
        }
    }

    pub fn receive_stretch(
        &mut self,
        now: Duration,
        peer: MemberId,
        after: u64,
        packed: &Packed,
        notary: &Notary,
    ) {
        if let Some(Download { retrace: Some(retrace), progressed_at, .. }) = &mut self.download
            && retrace.receive(notary, peer, after, packed)
        {
            *progressed_at = now;
        }
    }

    pub fn take_finished(&mut self) -> Option<Fetched> {
        let Download { certificate, attesters, hashes, entries, .. } =
            self.download.take_if(|download| {
                download.hashes.iter().all(|hash| self.pieces.contains_key(hash))
            })?;
        let bytes: Vec<u8> = hashes.iter().flat_map(|hash| &self.pieces[hash]).copied().collect();
        self.pieces.clear();
        let ledger: Ledger =
            codec::decode(&bytes).ok().filter(|ledger| certificate.checkpoint.matches(ledger))?;
        Some(Fetched {
            certified: Certified { certificate, ledger: Arc::new(ledger) },
            attesters,
            entries,
        })
    }

    pub fn ask(
        &mut self,
        agreement: &Agreement,
        around: &Surroundings,
        rng: &mut impl Rng,
        post: &mut Post,
    ) {
        // On a follower's link one large piece takes most of that.
        let patience = if around.following { ANSWER_WAIT * 2 } else { ANSWER_WAIT };
        let (now, wait) = (post.now.uptime, around.round_trip * 2 + patience);
        let claims = || {
            around
                .neighbours
                .responsive(around.mesh)
                .map(|(peer, summary)| (peer, summary.certified))
        };
        if let Some(download) = &mut self.download
            && let Some(retrace) = download
                .retrace
                .take_if(|it| it.is_done() || now > download.progressed_at + wait * 2)
        {
            let (guess, entries) = retrace.finish(&agreement.notary);
            let listed = guess.pieces().into_iter().filter(|it| download.hashes.contains(&it.0));
            self.pieces.extend(listed);
            (download.entries, download.progressed_at) = (entries, now);
        }
        // By the time that a follower has started over, most of the pieces will have changed.
        let stall_max = if around.following { wait * 4 } else { wait * 2 };
        self.download.take_if(|download| {
            let is_orphaned = around.following
                && download.retrace.is_none()
                && !around.neighbours.members().contains(download.from);
            now > download.progressed_at + stall_max
                || is_orphaned && !download.hashes.iter().all(|hash| self.pieces.contains_key(hash))
                || download.certificate.checkpoint.height <= agreement.head()
        });
        if let Some(download) = &mut self.download {
            let height = download.certificate.checkpoint.height;
            if let Some(retrace) = &mut download.retrace {
                retrace.ask((now, now + wait * 2 / 3), self.window * 3, |after, count, owing| {
                    let holders = claims().filter(|it| it.1 >= height && !owing.contains(it.0));
                    let peer = holders.choose(rng).map_or(download.from, |(peer, _)| peer);
                    post.send(peer, Lane::Control, &Message::WantStretch(after, count));
                    peer
                });
                return;
            }
            for hash in download
                .hashes
                .iter()
                .filter(|hash| !self.pieces.contains_key(hash))
                .take(self.window)
            {
                let retry = download.in_flight.get(hash).map(|&again| now >= again);
                // One neighbour can fill a follower's link, and a second copy would only clog it.
                if around.following && retry.is_none() {
                    download.in_flight.insert(*hash, now);
                    post.send(download.from, Lane::Control, &Message::WantPiece(*hash));
                } else if !around.following && retry != Some(false) {
                    // Only the neighbour that made the offer keeps this ledger once it has a newer.
                    let may_ask_others = retry.is_none() || rng.random();
                    let other = claims()
                        .filter(|&(_, certified)| certified == height && may_ask_others)
                        .choose(rng);
                    download.in_flight.insert(*hash, now + wait * 2 / 3);
                    post.send(
                        other.map_or(download.from, |(peer, _)| peer),
                        Lane::Control,
                        &Message::WantPiece(*hash),
                    );
                }
            }
            return;
        }
        let ours = agreement.certified_height();
        let any_ahead = claims().any(|(_, certified)| certified > ours);
        self.lagging = any_ahead
            .then(|| self.lagging.filter(|&(height, _)| height == ours).unwrap_or((ours, now)));
        let Some((_, since)) =
            self.lagging.filter(|_| self.asked.is_none_or(|(_, again)| now >= again))
        else {
            return;
        };
        let worth_asking = |&(_, certified): &(_, Height)| {
            certified > ours
                && (now >= since + PATIENCE || is_worth_a_jump(certified, agreement.head()))
        };
        if let Some((peer, _)) = claims().filter(worth_asking).choose(rng) {
            self.asked = Some((peer, now + wait));
            self.owing.insert(peer);
            post.send(
                peer,
                Lane::Control,
                &Message::WantCertificate(self.trusted(agreement).epoch),
            );
        }
    }

    fn trusted(&self, agreement: &Agreement) -> Arc<Roster> {
        let certified = agreement.certified_roster();
        self.trusted
            .as_ref()
            .filter(|trusted| trusted.epoch > certified.epoch)
            .unwrap_or(certified)
            .clone()
    }
}

/// The other side: serving neighbours that are behind.
impl CatchUp {
    pub fn certificate_wanted(&mut self, peer: MemberId, from: Epoch) {
        self.served.entry(peer).or_default().wants_certificate = Some(from);
    }

    pub fn piece_wanted(&mut self, peer: MemberId, hash: Hash) {
        let wanted = &mut self.served.entry(peer).or_default().wants_pieces;
        if wanted.len() < PIECES_IN_FLIGHT_MAX && !wanted.contains(&hash) {
            wanted.push_back(hash);
        }
    }

    pub fn stretch_wanted(&mut self, peer: MemberId, after: u64, count: u8) {
        let wanted = &mut self.served.entry(peer).or_default().wants_stretches;
        if wanted.len() < PIECES_IN_FLIGHT_MAX && u64::from(count) <= STRETCH_ENTRIES {
            wanted.push_back((after, count));
        }
    }

    pub fn serve(
        &mut self,
        agreement: &Agreement,
        archive: &Archive,
        neighbours: &Neighbours,
        rng: &mut impl Rng,
        post: &mut Post,
    ) {
        let Some(Certified { certificate, ledger }) = agreement.certified() else { return };
        let height = certificate.checkpoint.height;
        self.latest.take_if(|latest| latest.height != height);
        self.served.retain(|&peer, _| {
            neighbours.summary(peer).is_none_or(|summary| summary.certified < height)
        });
        while post.has_room(Class::DecisionCatchUp) {
            let is_waiting = |served: &Served| {
                served.wants_certificate.is_some()
                    || !served.wants_pieces.is_empty()
                    || !served.wants_stretches.is_empty()
            };
            let is_due = post.now.uptime >= self.favour_at;
            let is_favoured =
                |peer| is_due && neighbours.summary(peer).is_some_and(|it| it.following);
            let waiting = self.served.iter_mut().filter(|(peer, served)| {
                is_waiting(served)
                    && !neighbours.is_clogged(**peer)
                    && (is_favoured(**peer) || post.may_answer(**peer, Class::DecisionCatchUp))
            });
            let Some((&peer, served)) = waiting.choose(rng) else { return };
            let latest = self.latest.get_or_insert_with(|| Arc::new(Pieces::of(height, ledger)));
            let mut answer = |message: Message| match is_favoured(peer) {
                true => {
                    self.favour_at =
                        post.now.uptime + FAVOUR_PER_BYTE * codec::encoded_len(&message) as u32;
                    post.send(peer, Lane::Bulk, &message);
                }
                false => post.answer(peer, Lane::Bulk, &message),
            };
            if let Some(from) = served.wants_certificate.take() {
                let successions: Vec<_> = (from..height.epoch)
                    .take(SUCCESSIONS_MAX)
                    .map_while(|epoch| archive.succession(epoch))
                    .collect();
                let complete = from.saturating_add(successions.len() as Epoch) == height.epoch;
                let hashes = latest.pieces.iter().map(|&(hash, _)| hash).collect();
                let offer = CertificateOffer {
                    successions,
                    latest: complete.then(|| (certificate.clone(), hashes)),
                };
                served.offered = Some(latest.clone());
                answer(Message::OfferCertificate(Box::new(offer)));
            } else if let Some((after, count)) = served.wants_stretches.pop_front() {
                let entries = archive.stretch(after, count.into()).unwrap_or_default();
                answer(Message::Stretch(after, Packed::of(&entries)));
            } else if let Some(wanted) = served.wants_pieces.pop_front() {
                let mut pieces =
                    served.offered.iter().chain([&*latest]).flat_map(|ledger| &ledger.pieces);
                if let Some((_, piece)) = pieces.find(|(hash, _)| *hash == wanted) {
                    answer(Message::Piece(piece.clone()));
                }
            }
        }
    }
}

impl Pieces {
    fn of(height: Height, ledger: &Ledger) -> Pieces {
        Pieces { height, pieces: ledger.pieces() }
    }
}
