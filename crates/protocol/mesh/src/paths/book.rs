//! Every member's newest [`AddressList`], and how those spread.
//!
//! A new link compares short digests, and after that only changes are told. A list is offered by its
//! version, and fetched from one neighbour. So a change costs each node one signature check and a
//! few bytes a link, and a fleet in which nobody moves says nothing.
//!
//! A member that has lost its disk, or has an old one, is offered its own last list like any other,
//! and signs a higher one if that is wrong. Versions rise by a random step, so that two lists signed
//! in ignorance of each other don't tie.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use rand::Rng;
use rand_chacha::ChaCha8Rng;
use tidewatch_fleet::{Crypto, Hash, MemberId, MemberSet, PublicKey, Roster, SecretKey, codec};

use super::list::{AddressList, Version, Whereabouts};
use super::traces::{SavedAddresses, Traces};
use crate::Capacity;
use crate::link::Link;
use crate::message::Remark;
use crate::{Allowance, Pace};

/// A digest is in so many parts, and a part that differs has all its lists offered.
pub(crate) const DIGEST_PARTS: usize = 32;
/// How often a member may change its list. It is what a liar can make every node check.
const CHANGES: Pace = Pace { burst: 12, every: Duration::from_secs(60) };
/// Less, since a restart forgets what was spent.
const OWN_CHANGES: Pace = Pace { burst: 8, ..CHANGES };
/// Offers are gathered for this long.
const TURN: Duration = Duration::from_millis(300);
/// Offers take a packet on each link. While many members move, the links therefore take turns.
const OFFERS: Pace = Pace { burst: 64, every: Duration::from_millis(125) };
/// Even when the whole fleet moves at once, lists take only one part in so many of the link.
const LINK_SHARE_ONE_IN: u64 = 10;
const USUAL_LIST_BYTES: i64 = 90;
const ASK_ANOTHER_AFTER: Duration = Duration::from_secs(3);
/// An honest neighbour sends a list that fails only if its author's key has just been replaced.
const FORGERIES_MAX: usize = 16;
/// News is saved at once, unless the whole fleet is on the move.
const SAVES: Pace = Pace { burst: 8, every: Duration::from_secs(10) };

#[derive(Debug, Default)]
pub(crate) struct Book {
    /// Without it nothing is signed or believed.
    pub signer: Option<(Crypto, SecretKey)>,
    lists: BTreeMap<MemberId, AddressList>,
    behind_nat: MemberSet,
    digest: [u32; DIGEST_PARTS],
    changes: BTreeMap<MemberId, Allowance>,
    own_changes: Allowance,
    asked_at: BTreeMap<MemberId, Duration>,
    room_bytes: i64,
    offers: Allowance,
    turn_at: Duration,
    pub(super) traces: Traces,
    is_unsaved: bool,
    saves: Allowance,
}

/// Where the exchange stands on one link. Each set is of authors.
#[derive(Debug, Default)]
pub(crate) struct Exchange {
    has_compared: bool,
    /// What it has that is newer than ours.
    offered: BTreeMap<MemberId, Version>,
    to_offer: MemberSet,
    to_send: MemberSet,
    /// It gets each version once, however often it asks.
    sent: MemberSet,
    forgeries: usize,
}

impl Book {
    pub fn get(&self, member: MemberId) -> Option<&Whereabouts> {
        self.lists.get(&member).map(|list| &list.whereabouts)
    }

    /// Its list, or else its retired key's.
    pub fn last_known(&self, member: MemberId) -> Option<&Whereabouts> {
        self.get(member).or_else(|| Some(&self.traces.retired.get(&member)?.whereabouts))
    }

    pub fn note_answered(&mut self, peer: MemberId, address: SocketAddr, roster: &Roster) {
        self.is_unsaved |= self.traces.note(peer, address, roster);
    }

    pub fn behind_nat(&self) -> &MemberSet {
        &self.behind_nat
    }

    /// For the first message on a link.
    pub fn digest(&self) -> Remark {
        Remark::Digest((!self.lists.is_empty()).then(|| self.digest.into()))
    }

    pub fn compare(&self, me: MemberId, exchange: &mut Exchange, theirs: [u32; DIGEST_PARTS]) {
        if !std::mem::replace(&mut exchange.has_compared, true) {
            let differs =
                |author: &&MemberId| theirs[part(**author)] != self.digest[part(**author)];
            for &author in self.lists.keys().filter(differs) {
                exchange.pass_on(author, author == me);
            }
        }
    }

    pub fn offered(
        &self,
        exchange: &mut Exchange,
        offers: &[(MemberId, Version)],
        roster: &Roster,
    ) {
        let is_news = |it: &&(_, _)| roster.active(it.0).is_some() && it.1 > self.version(it.0);
        exchange.offered.extend(offers.iter().filter(is_news).copied());
        for (author, _) in
            offers.iter().filter(|(author, version)| *version >= self.version(*author))
        {
            exchange.to_offer.remove(*author);
        }
    }

    pub fn wanted(exchange: &mut Exchange, authors: &MemberSet) {
        exchange.to_send = exchange.to_send.union(&authors.difference(&exchange.sent));
    }

    /// Takes lists from the link at `from`.
    pub fn receive(
        &mut self,
        now: Duration,
        (from, links): (usize, &mut [Link]),
        lists: Vec<AddressList>,
        roster: &Roster,
    ) {
        for list in lists {
            let (AddressList { author, version, .. }, exchange) =
                (&list, &mut links[from].exchange);
            let is_news = *version > self.version(*author) && roster.active(*author).is_some();
            if !is_news || exchange.forgeries >= FORGERIES_MAX {
                continue;
            }
            if !self.changes.entry(*author).or_default().has_one(now, CHANGES) {
                exchange.offered.insert(*author, *version);
            } else if self.holds(&list, roster) {
                self.changes.entry(*author).or_default().take(now, CHANGES);
                let author = *author;
                self.insert(now, list, false, links);
                links[from].exchange.to_offer.remove(author);
            } else {
                exchange.forgeries += 1;
            }
        }
    }

    /// The file may be damaged, or older than a member's key.
    pub fn remember(&mut self, saved: SavedAddresses, roster: &Roster) {
        for list in saved.lists {
            let Some(author) = roster.get(list.author) else { continue };
            let mut keys = author.former_keys.iter().chain([&author.key]).rev();
            if list.version > self.version(list.author) && self.holds(&list, roster) {
                self.replace(list.author, Some(list));
            } else if self.get(list.author).is_none() && keys.any(|&it| self.is_by(&list, it)) {
                self.traces.retired.insert(list.author, list);
            }
        }
        for (peer, address) in saved.answered {
            self.traces.note(peer, address, roster);
        }
    }

    /// Signs a new list of our own, unless we have changed it too often.
    pub fn publish(
        &mut self,
        now: Duration,
        (me, whereabouts): (MemberId, Whereabouts),
        links: &mut [Link],
        rng: &mut ChaCha8Rng,
    ) {
        if let Some(signer) = &self.signer
            && self.own_changes.take(now, OWN_CHANGES)
            && let Some(version) = self.version(me).checked_add(rng.random_range(1..1 << 16))
        {
            self.insert(now, AddressList::sign(signer, me, version, whereabouts), true, links);
        }
    }

    /// What retired keys have signed is kept only as a trace, so a thief's highest version goes with the key.
    pub fn follow_roster(&mut self, old: &Roster, new: &Roster) {
        let key = |roster: &Roster, id| roster.active(id).map(|member| member.key);
        let retired = self.lists.keys().filter(|&&id| key(old, id) != key(new, id));
        for author in Vec::from_iter(retired.copied()) {
            let list = self.lists[&author].clone();
            self.replace(author, None);
            self.traces.retired.insert(author, list);
            self.changes.remove(&author);
        }
    }

    pub fn unsaved(&self, roster: &Roster) -> Option<SavedAddresses> {
        let takes_calls = |it: &(_, _)| roster.get(it.0).is_some_and(|it| it.address.is_some());
        self.is_unsaved.then(|| SavedAddresses {
            lists: self.lists.values().chain(self.traces.retired.values()).cloned().collect(),
            answered: self.traces.all_answered().filter(takes_calls).collect(),
        })
    }

    pub fn take_unsaved(&mut self, now: Duration, roster: &Roster) -> Option<SavedAddresses> {
        let is_due = self.is_unsaved && self.saves.take(now, SAVES);
        is_due.then(|| self.unsaved(roster))?.inspect(|_| self.is_unsaved = false)
    }

    /// Leaves each link's offers, wants and lists among its remarks.
    pub fn spread(
        &mut self,
        now: Duration,
        (roster, capacity): (&Roster, Capacity),
        links: &mut [Link],
        rng: &mut ChaCha8Rng,
    ) {
        if now < self.turn_at || links.iter().all(|link| link.exchange.is_idle()) {
            return;
        }
        self.turn_at = now + TURN;
        let share = |bits_s| (TURN.as_secs_f64() * (bits_s / 8 / LINK_SHARE_ONE_IN) as f64) as i64;
        self.room_bytes = self.room_bytes.min(0) + share(capacity.up_bits_s);
        let mut wants_left = 1 + (share(capacity.down_bits_s) / USUAL_LIST_BYTES) as usize;
        self.asked_at.retain(|_, at| now < *at + ASK_ANOTHER_AFTER);

        // By lot, or a liar that offers everything and sends nothing would always be asked.
        let (before, after) = links.split_at_mut(rng.random_range(0..links.len()));
        for link in after.iter_mut().chain(before).filter(|link| link.is_responsive) {
            let wants = self.choose_wants(now, &mut link.exchange, wants_left);
            wants_left -= wants.len();
            link.remarks.extend((!wants.is_empty()).then_some(Remark::Wants(wants)));
            // On another roster it might take a good list for a forgery, and not be offered it again.
            if self.room_bytes > 0 && link.terms.is_some_and(|it| it.known == roster.epoch) {
                for remark in self.serve(now, &mut link.exchange) {
                    self.room_bytes -= codec::encoded_len(&remark) as i64;
                    link.remarks.push(remark);
                }
            }
        }
    }

    fn choose_wants(&mut self, now: Duration, exchange: &mut Exchange, most: usize) -> MemberSet {
        exchange.offered.retain(|&author, version| *version > self.version(author));
        let may_ask = |author: &MemberId, _: &mut Version| {
            !self.asked_at.contains_key(author)
                && self.changes.get(author).is_none_or(|it| it.has_one(now, CHANGES))
        };
        let wants = exchange.offered.extract_if(.., may_ask).take(most);
        let wants: MemberSet = wants.map(|(author, _)| author).collect();
        self.asked_at.extend(wants.iter().map(|author| (author, now)));
        wants
    }

    fn serve(
        &mut self,
        now: Duration,
        exchange: &mut Exchange,
    ) -> impl Iterator<Item = Remark> + use<> {
        // Well within a message, however long each list is.
        let most = (1 + self.room_bytes / USUAL_LIST_BYTES).min(128) as usize;
        let sending: MemberSet = exchange.to_send.iter().take(most).collect();
        exchange.to_send = exchange.to_send.difference(&sending);
        let lists = Vec::from_iter(sending.iter().filter_map(|it| self.lists.get(&it).cloned()));
        lists.iter().for_each(|list| _ = exchange.sent.insert(list.author));
        let may_offer = !exchange.to_offer.is_empty() && self.offers.take(now, OFFERS);
        let offering =
            if may_offer { std::mem::take(&mut exchange.to_offer) } else { MemberSet::new() };
        let offers = Vec::from_iter(offering.iter().map(|it| (it, self.version(it))));
        let lists = (!lists.is_empty()).then_some(Remark::Lists(lists));
        lists.into_iter().chain((!offers.is_empty()).then_some(Remark::Offers(offers)))
    }

    fn version(&self, author: MemberId) -> Version {
        self.lists.get(&author).map_or(0, |list| list.version)
    }

    fn holds(&self, list: &AddressList, roster: &Roster) -> bool {
        roster.active(list.author).is_some_and(|author| self.is_by(list, author.key))
    }

    fn is_by(&self, list: &AddressList, key: PublicKey) -> bool {
        let check = self.signer.as_ref().zip(list.statement(key));
        check.is_some_and(|((crypto, _), statement)| crypto.verify(&statement))
    }

    fn insert(&mut self, now: Duration, list: AddressList, is_own: bool, links: &mut [Link]) {
        for link in links {
            link.exchange.sent.remove(list.author);
            link.exchange.pass_on(list.author, is_own);
            if link.peer == list.author {
                (link.peer_moved_at, link.redial_at) = (Some(now), now);
            }
        }
        self.replace(list.author, Some(list));
        self.is_unsaved = true;
    }

    fn replace(&mut self, author: MemberId, new: Option<AddressList>) {
        for list in self.lists.remove(&author).iter().chain(&new) {
            let [a, b, c, d, ..] = Hash::of("address version", &(author, list.version)).0;
            self.digest[part(author)] ^= u32::from_le_bytes([a, b, c, d]);
        }
        match new.as_ref().is_some_and(|list| list.whereabouts.is_behind_nat) {
            true => self.behind_nat.insert(author),
            false => self.behind_nat.remove(author),
        };
        self.asked_at.remove(&author);
        self.traces.retired.remove(&author);
        self.lists.extend(new.map(|list| (author, list)));
    }
}

impl Exchange {
    /// Nobody else can have a list of our own yet, so it goes unasked.
    fn pass_on(&mut self, author: MemberId, is_own: bool) {
        if is_own { &mut self.to_send } else { &mut self.to_offer }.insert(author);
    }

    fn is_idle(&self) -> bool {
        self.offered.is_empty() && self.to_offer.is_empty() && self.to_send.is_empty()
    }
}

fn part(author: MemberId) -> usize {
    author.index() % DIGEST_PARTS
}
