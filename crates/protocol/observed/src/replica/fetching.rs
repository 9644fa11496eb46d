//! Fetching what no push will bring: a large change, a fork, a dead author, or what a feed withholds.
//!
//! This only says what is wanted and who claims it. Whom to ask, how much at once and when to try
//! elsewhere is the mesh's [`Fetcher`].
//!
//! A thin link first asks only for deltas that it can carry in a moment, since it can't tell how long they will be.
//! Pages take several times the bytes of a patch. So once a manifest has told the size, it asks once for a *long patch*,
//! which is paced as such. Pages are for when that fails: they can be resumed.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_fleet::{MemberId, MemberSet, Now};
use tidewatch_mesh::Class;
use tidewatch_mesh::fetch::{self, Fetcher, Peers, Sources, Verdict};

use super::Replica;
use super::assembly::Assembly;
use super::cadence::{AUTHOR_BYTES, Cadence};
use super::claims::{Claim, Claims};
use super::intake::Arrival;
use super::message::{Claimed, Message, REPLY_BYTES_MAX, Request, Span};
use super::outbox::{Outbox, PACKET_BYTES};
use crate::port::Routes;
use crate::state::delta::Delta;
use crate::state::page::{Page, PageId};
use crate::state::snapshot::{Manifest, Mark};

/// Of one author at a time, so that a large state holds up no other.
const SPANS_WANTED: usize = 8;
/// So many times more is asked at once of a holder with a wide uplink. While an author writes, no
/// two others hold the same of it, and on a lossy double hop an answer takes seconds.
const WIDE_TIMES: usize = 3;
/// In round trips of telemetry's share: what deltas may take at first, and what a long patch may.
const DELTAS_TRIPS: u32 = 2;
const LONG_PATCH_TRIPS: u32 = 16;
/// A patch of readings takes about one part in so many of the pages that it changes.
const PATCH_ONE_IN: usize = 3;
/// An author that is fetched so soon after it last moved on here is outrunning its pushes.
const AGAIN_WITHIN: Duration = Duration::from_secs(30);

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Want {
    /// A manifest may come in their place.
    Deltas(MemberId),
    /// Likewise, and of about so many bytes.
    LongPatch(MemberId, usize),
    Manifest(MemberId),
    Pages(Span),
}

impl Want {
    fn author(&self) -> MemberId {
        match self {
            Want::Deltas(author) | Want::LongPatch(author, _) | Want::Manifest(author) => *author,
            Want::Pages(span) => span.author,
        }
    }
}

impl fetch::Want for Want {
    fn answer_bytes(&self) -> usize {
        match self {
            Want::Deltas(_) | Want::Manifest(_) => 2 * AUTHOR_BYTES,
            Want::LongPatch(_, bytes) => *bytes,
            Want::Pages(span) => span.bytes as usize,
        }
    }
}

/// It is asked only of the peer that gave the manifest. To ask another when it is late would bring it twice.
#[derive(Debug)]
struct LongPatch {
    peer: MemberId,
    want: Want,
    is_asked: bool,
}

#[derive(Debug, Default)]
pub struct Fetching {
    fetcher: Fetcher<Want>,
    peers: Peers,
    assemblies: BTreeMap<MemberId, Assembly>,
    /// From assemblies that were cut short.
    spare_pages: BTreeMap<MemberId, BTreeMap<PageId, Page>>,
    long_patches: BTreeMap<MemberId, LongPatch>,
    /// The authors that have had their one try at that, since they last moved on.
    tried_long: MemberSet,
}

impl Fetching {
    /// An assembly outlasts the link, and goes on where it was if the neighbour comes back.
    pub fn forget(&mut self, peer: MemberId) {
        self.fetcher.unlink(peer, &mut self.peers);
    }

    /// A snapshot has come, so pages from before it are of no more use.
    pub fn admitted(&mut self, author: MemberId, is_superseded: impl Fn(&Assembly) -> bool) {
        self.spare_pages.remove(&author);
        self.long_patches.remove(&author);
        self.tried_long.remove(author);
        if self.assemblies.get(&author).is_some_and(is_superseded) {
            self.assemblies.remove(&author);
        }
    }

    fn snapshot_answered(
        &mut self,
        peer: MemberId,
        author: MemberId,
    ) -> Option<fetch::Receipt<Want>> {
        let long = self.long_patches.get(&author).map(|it| it.want.clone());
        let mut wants = [Want::Deltas(author), Want::Manifest(author)].into_iter().chain(long);
        wants.find_map(|want| self.fetcher.answered(peer, &want))
    }

    fn abandon(&mut self, author: MemberId) {
        if let Some(assembly) = self.assemblies.remove(&author) {
            self.spare_pages.insert(author, assembly.pages);
        }
    }
}

struct Holders<'a> {
    claims: &'a Claims,
    assemblies: &'a BTreeMap<MemberId, Assembly>,
    long_patches: &'a BTreeMap<MemberId, LongPatch>,
    routes: &'a Routes,
    cadence: &'a Cadence,
}

/// How many times the usual may be asked at once.
fn breadth(assemblies: &BTreeMap<MemberId, Assembly>, routes: &Routes) -> usize {
    let are_wide = assemblies.values().all(|it| routes.wide_uplinks.contains(it.peer));
    if are_wide && !assemblies.is_empty() { WIDE_TIMES } else { 1 }
}

impl Sources<Want> for Holders<'_> {
    fn round_trip(&self) -> Duration {
        self.cadence.round_trip
    }

    fn bits_s(&self, _: Class) -> u64 {
        self.cadence.down_bytes_s as u64 * 8
    }

    /// An author is often the only holder of its own state.
    fn peer_bytes_max(&self) -> usize {
        REPLY_BYTES_MAX * breadth(self.assemblies, self.routes)
    }

    fn holders(&self, want: &Want) -> MemberSet {
        let holders = match want {
            Want::Deltas(author) | Want::Manifest(author) => self.claims.claimants(*author),
            Want::LongPatch(author, _) => {
                let unasked = self.long_patches.get(author).filter(|it| !it.is_asked);
                unasked.map(|it| it.peer).into_iter().collect()
            }
            Want::Pages(span) => {
                let Some(assembly) = self.assemblies.get(&span.author) else {
                    return MemberSet::new();
                };
                let claims = self.claims.get(span.author).filter(|_| assembly.is_whole_pages(span));
                let claims = claims.into_iter().flat_map(|claim| &claim.by_peer);
                let same = claims
                    .filter(|(_, marks)| marks.iter().any(|it| it.names(assembly.seal.content)));
                same.map(|(&peer, _)| peer).chain([assembly.peer]).collect()
            }
        };
        holders.intersection(&self.routes.ready)
    }
}

impl Replica {
    pub(super) fn fetch(&mut self, now: Duration, outbox: &mut Outbox) {
        self.give_up(outbox.routes);
        let is_due = |(author, claim)| self.is_due(now, author, claim).then_some(author);
        let due: MemberSet = self.claims.iter().filter_map(is_due).collect();
        let Fetching { fetcher, peers, assemblies, long_patches, .. } = &mut self.fetching;
        let snapshot = |author| match long_patches.get(&author) {
            Some(long) => long.want.clone(),
            None if self.claims.need_pages.contains(author) => Want::Manifest(author),
            None => Want::Deltas(author),
        };
        let wanted = SPANS_WANTED * breadth(assemblies, outbox.routes);
        let spans = || assemblies.values().flat_map(|it| it.spans.iter().take(wanted));
        fetcher.retain(|want| match want {
            Want::Deltas(author) | Want::LongPatch(author, _) | Want::Manifest(author) => {
                due.contains(*author) && *want == snapshot(*author)
            }
            Want::Pages(span) => {
                assemblies.get(&span.author).is_some_and(|it| it.spans.contains(span))
            }
        });
        let wants = due.iter().map(snapshot).chain(spans().cloned().map(Want::Pages));
        wants.for_each(|want| fetcher.want(want, Class::ObservedCatchUp));
        if outbox.room(Class::Observed) == 0 {
            return;
        }
        let (claims, routes, cadence) = (&self.claims, outbox.routes, &self.cadence);
        let holders = Holders { claims, assemblies, long_patches, routes, cadence };
        for fetch::Request { peer, want, .. } in fetcher.ask(now, &holders, peers, &mut self.rng) {
            let request = match want {
                Want::Deltas(author) | Want::Manifest(author) => {
                    self.snapshot_request(author, peer, DELTAS_TRIPS)
                }
                Want::LongPatch(author, _) => {
                    self.fetching.long_patches.entry(author).and_modify(|it| it.is_asked = true);
                    self.fetching.tried_long.insert(author);
                    self.snapshot_request(author, peer, LONG_PATCH_TRIPS)
                }
                Want::Pages(span) => Some(Request::Pages(span)),
            };
            // Requests are small, and go with pushes so that they don't wait behind replies.
            if let Some(request) = request {
                outbox.send(peer, Class::Observed, &Message::Request(request));
            }
        }
    }

    /// A claim waits for a push that may be on its way, and longer on a feed that is new.
    fn is_due(&self, now: Duration, author: MemberId, claim: &Claim) -> bool {
        let Cadence { settle, quiet, .. } = self.cadence;
        let has_waited = |(since, subscribed_at): (Duration, Duration)| {
            now >= since + settle && now >= subscribed_at.min(since + quiet) + quiet
        };
        let has_waited = claim.since.zip(self.feeds.subscribed_at(author)).is_none_or(has_waited);
        has_waited && self.may_take(now, author) && !self.fetching.assemblies.contains_key(&author)
    }

    /// Lets go of what every holder has failed to give. A probe brings back a claim that is true.
    fn give_up(&mut self, routes: &Routes) {
        let Fetching { fetcher, assemblies, long_patches, .. } = &mut self.fetching;
        long_patches.retain(|&author, it| match it.is_asked {
            true => fetcher.unanswered().any(|asked| asked.want == it.want),
            false => self.claims.claimants(author).intersection(&routes.ready).contains(it.peer),
        });
        let (claims, cadence) = (&self.claims, &self.cadence);
        let holders = Holders { claims, assemblies, long_patches, routes, cadence };
        let hopeless = fetcher.exhausted().filter(|&want| match want {
            Want::Deltas(_) | Want::Manifest(_) => true,
            Want::LongPatch(..) => false,
            // Its holders may only be busy, so we stay unless somebody has another snapshot.
            Want::Pages(span) => !claims.claimants(span.author).is_subset(&holders.holders(want)),
        });
        for want in Vec::from_iter(hopeless.cloned()) {
            match want {
                Want::Deltas(author) if self.claims.need_pages.contains(author) => {}
                Want::Deltas(author) | Want::Manifest(author) => self.claims.withdraw_all(author),
                Want::LongPatch(..) => {}
                Want::Pages(span) => self.fetching.abandon(span.author),
            }
        }
    }

    fn reply_bytes_in(&self, round_trips: u32) -> usize {
        self.cadence.bytes_in(self.cadence.round_trip * round_trips).min(REPLY_BYTES_MAX)
    }

    fn snapshot_request(&self, author: MemberId, peer: MemberId, trips: u32) -> Option<Request> {
        let (claim, holding) = (self.claims.get(author)?, self.store.holding(author));
        let place = self.claims.lacking(author, claim.by_peer.get(&peer)?, holding)?;
        // A place that we have reached is wanted only across a fork, where no delta can lead.
        let deltas_bytes_max =
            match self.claims.need_pages.contains(author) || holding.covers(place) {
                true => 0,
                false => self.reply_bytes_in(trips) as u32,
            };
        let held = holding.branches_near(place).map(|branch| branch.seal).collect();
        Some(Request::Snapshot {
            author,
            place,
            held,
            footings: holding.footings(),
            deltas_bytes_max,
        })
    }

    /// Fetching can take the place of pushes for good, when changes are too large to push. It is then as much of a strain.
    pub(super) fn weigh_answer(
        &mut self,
        now: Duration,
        peer: MemberId,
        (author, bytes): (MemberId, usize),
    ) {
        let moved_at = self.feeds.admitted_at(author);
        let is_again = !moved_at.is_zero() && now < moved_at + AGAIN_WITHIN;
        if (is_again || self.lag.is_outrun_by(author))
            && self
                .fetching
                .fetcher
                .unanswered()
                .any(|it| (it.peer, it.want.author()) == (peer, author))
        {
            self.tiers.strain.pushed(bytes.min(REPLY_BYTES_MAX), true);
        }
    }

    pub(super) fn take_fetched_deltas(
        &mut self,
        now: Now,
        (peer, routes): (MemberId, &Routes),
        (author, marks): Claimed,
        deltas: Vec<Delta>,
    ) {
        let receipt = self.fetching.snapshot_answered(peer, author);
        let (was_quiet, is_empty) = (self.is_quiet(now, author), deltas.is_empty());
        let deltas = deltas.into_iter().filter(|delta| delta.author() == author);
        let arrivals =
            deltas.map(|delta| Arrival { peer, delta, pushed_at: None, came_at: now.uptime });
        let urgent_reach = self.store.urgent_reach(author);
        let is_good = self.take_deltas(now.uptime, arrivals) > 0;
        let was_withheld = match self.tiers.periodic.contains(author) {
            true => {
                self.store.sole_branch(author).is_some_and(|it| it.urgent_sequence() > urgent_reach)
            }
            false => was_quiet,
        };
        if is_good && was_withheld {
            self.detour(now.uptime, author, peer, routes);
        }
        match is_empty {
            true => self.claims.withdraw(author, peer),
            // There may be more: another branch, or the runs that did not fit.
            false if is_good => self.note_claim((author, marks), peer, Some(now.uptime)),
            // No push overtook them. They may stop short of what another branch of ours takes in, and
            // would do so every time.
            false if was_quiet && receipt.is_some() => _ = self.claims.need_pages.insert(author),
            false => {}
        }
        self.settle(receipt, if is_good { Verdict::Good } else { Verdict::Lacking });
    }

    pub(super) fn take_manifest(
        &mut self,
        now: Duration,
        peer: MemberId,
        marks: Vec<Mark>,
        manifest: Manifest,
    ) {
        let author = manifest.author;
        let receipt = self.fetching.snapshot_answered(peer, author);
        if receipt.is_none() {
            return;
        }
        let Some(seal) = manifest.seal().ok().filter(|seal| self.signer(author, seal).is_some())
        else {
            self.claims.withdraw(author, peer);
            return self.settle(receipt, Verdict::False);
        };
        self.cross_examine(author, &seal);
        self.note_claim((author, marks), peer, None);
        let holding = self.store.holding(author);
        if holding.supersedes(&manifest.vector, seal.content) {
            self.claims.note_useless(author, seal.content, holding);
            return self.settle(receipt, Verdict::Lacking);
        }
        if self.shuts_out(author, &seal) {
            self.claims.note_shut_out(author, seal.content, holding);
            return self.settle(receipt, Verdict::Lacking);
        }
        let mut held = holding.pages();
        held.extend(self.fetching.spare_pages.remove(&author).unwrap_or_default());
        let span_bytes = self.cadence.bytes_in(self.cadence.round_trip * 2) / SPANS_WANTED;
        let span_bytes = span_bytes.clamp(PACKET_BYTES, REPLY_BYTES_MAX / SPANS_WANTED) as u32;
        let assembly = Assembly::new(peer, (manifest, seal), held, span_bytes);
        let lacking: usize = assembly.spans.iter().map(|it| it.bytes as usize).sum();
        let [short, long] = [DELTAS_TRIPS, LONG_PATCH_TRIPS].map(|it| self.reply_bytes_in(it));
        if short < long
            && (short..long * PATCH_ONE_IN).contains(&lacking)
            && !self.claims.need_pages.contains(author)
            && !self.fetching.tried_long.contains(author)
        {
            self.readiness.fetched(now, author);
            let want = Want::LongPatch(author, short.max(lacking / PATCH_ONE_IN));
            self.fetching.long_patches.insert(author, LongPatch { peer, want, is_asked: false });
        } else {
            self.fetching.assemblies.insert(author, assembly);
        }
        self.settle(receipt, Verdict::Good);
        self.finish_assembly(now, author);
    }

    pub(super) fn take_pages(&mut self, now: Duration, peer: MemberId, span: Span, bytes: &[u8]) {
        let receipt = self.fetching.fetcher.answered(peer, &Want::Pages(span.clone()));
        let assembly = self.fetching.assemblies.get_mut(&span.author);
        let Some(assembly) = assembly.filter(|it| receipt.is_some() && it.spans.contains(&span))
        else {
            return self.settle(receipt, Verdict::Lacking);
        };
        if assembly.receive(&span, bytes) {
            self.readiness.fetched(now, span.author);
            self.settle(receipt, Verdict::Good);
            return self.finish_assembly(now, span.author);
        }
        if assembly.peer == peer {
            self.fetching.abandon(span.author);
        }
        self.claims.withdraw(span.author, peer);
        self.settle(receipt, if bytes.is_empty() { Verdict::Lacking } else { Verdict::False });
    }

    fn finish_assembly(&mut self, now: Duration, author: MemberId) {
        let mut whole =
            self.fetching.assemblies.extract_if(author..=author, |_, it| it.spans.is_empty());
        if let Some((_, assembly)) = whole.next() {
            self.take_assembly(now, assembly);
        }
    }

    /// `peer` had what the feed did not bring. Two that took it from each other would both starve.
    fn detour(&mut self, now: Duration, author: MemberId, peer: MemberId, routes: &Routes) {
        if author != self.me
            && self.feeds.feed(author) != Some(peer)
            && !self.subscribers.takes(peer, author)
        {
            self.progress.detours += 1;
            self.feeds.detour(now, author, (peer, routes.feed(author)), &self.cadence);
        }
    }

    fn settle(&mut self, receipt: Option<fetch::Receipt<Want>>, verdict: Verdict) {
        if let Some(receipt) = receipt {
            self.fetching.fetcher.settle(receipt, verdict, &mut self.fetching.peers);
        }
    }
}
