//! Whole rounds for a *lean* node, whose link is too thin for a sum from every line.
//!
//! It asks one neighbour to be its *host*, which sends it each round's total, lists and cargo as it
//! takes them: a few kilobytes. It asks another when its rounds stop.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use tidewatch_fleet::{Height, MemberId, MemberSet};

use super::parcels::{PUSHED_BYTES_MAX, abridge};
use super::{Admitted, Gossip, Surroundings, held};
use crate::Lane;
use crate::agreement::Agreement;
use crate::pool::Pool;
use crate::wire::{Message, Post, Solo, Want, Wanted};

/// Each takes a fortieth of a platform's uplink.
const GUESTS_MAX: usize = 8;
const RENEW_EVERY: Duration = Duration::from_secs(2);
/// It outlasts one lost renewal.
const HOSTED_FOR: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Hosting {
    /// Until when each is hosted.
    guests: BTreeMap<MemberId, Duration>,
    /// Whose beats of each round the guests have been sent.
    told: BTreeMap<Height, MemberSet>,
    host: Option<Host>,
}

struct Host {
    peer: MemberId,
    since: Duration,
    renew_at: Duration,
}

impl Hosting {
    pub fn accept(&mut self, now: Duration, guest: MemberId) {
        if self.guests.len() < GUESTS_MAX || self.guests.contains_key(&guest) {
            self.guests.insert(guest, now + HOSTED_FOR);
        }
    }

    pub fn unlink(&mut self, peer: MemberId) {
        self.guests.remove(&peer);
        self.host.take_if(|host| host.peer == peer);
    }
}

impl Gossip {
    pub(super) fn host(
        &mut self,
        now: Duration,
        news: &Admitted,
        (agreement, pool): (&Agreement, &Pool),
    ) {
        let Hosting { guests, told, .. } = &mut self.hosting;
        guests.retain(|_, until| now < *until);
        let (guests, view) = (MemberSet::from_iter(guests.keys().copied()), &agreement.view);
        if guests.is_empty() {
            return;
        }
        let first = view.frontier().saturating_sub(3).max(view.floor());
        told.retain(|height, _| *height >= view.at(first));
        for round in (first..view.frontier()).filter(|&round| view.has_quorum(round)) {
            let told = told.entry(view.at(round)).or_default();
            if !told.is_empty() && view.lists(round).all(|list| list.members.is_subset(told)) {
                continue;
            }
            let Some(held) = held(view.at(round), &self.rounds, agreement) else { continue };
            let totals = held.totals(&held.beats_of(&view.authors(round).difference(told)));
            self.outbox
                .extend(totals.into_iter().map(|total| (guests.clone(), Message::Beats(total))));
            told.clone_from(view.authors(round));
        }
        let lists = news.lists.iter().map(|it| Solo::List(it.signed().clone()));
        self.send_to_guests(
            lists.chain(news.cargo.iter().map(|it| Solo::Cargo(it.signed().clone()))),
            pool,
        );
    }

    pub(super) fn send_to_guests(&mut self, events: impl Iterator<Item = Solo>, pool: &Pool) {
        let guests = MemberSet::from_iter(self.hosting.guests.keys().copied());
        let parcels = events.filter(|_| !guests.is_empty()).map(|event| abridge(event, pool));
        let light =
            parcels.filter(|it| tidewatch_fleet::codec::encoded_len(it) <= PUSHED_BYTES_MAX);
        self.outbox.extend(light.map(|it| (guests.clone(), Message::Parcel(Box::new(it)))));
    }

    /// `is_stalled` if this node's next round is overdue.
    pub(super) fn seek_host(
        &mut self,
        is_stalled: bool,
        around: &Surroundings,
        rng: &mut impl Rng,
        post: &mut Post,
    ) {
        let (now, host) = (post.now.uptime, &mut self.hosting.host);
        let has_failed = |it: &mut Host| is_stalled && now > it.since + HOSTED_FOR;
        let failed = host.take_if(has_failed).map(|it| it.peer);
        if !around.is_lean || around.following || around.is_jumping {
            *host = None;
        } else if host.is_none() {
            let mut holders = around.holders(self.reached.0);
            holders.retain(|&peer| Some(peer) != failed);
            *host = holders.choose(rng).map(|&peer| Host { peer, since: now, renew_at: now });
        }
        if let Some(host) = host.as_mut().filter(|it| now >= it.renew_at) {
            host.renew_at = now + RENEW_EVERY;
            let want = Want { height: self.reached.0, wanted: Wanted::Hosting };
            post.send(host.peer, Lane::Express, &Message::Want(want));
        }
    }
}
