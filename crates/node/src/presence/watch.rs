//! One turbine's *watch*: the evidence that no NOT isolated of it can have been missed.
//!
//! It has a *link* for each bridge that has listened to the turbine, which says through which
//! connection. It holds only while every link is borne out by a present report. It has two parts:
//!
//! - The *word* is for one lockout. Nothing tells which bridge would contradict it, so it rests on all,
//!   deaf ones too. A plant's fresh `true` answers their gaps, but neither their silence nor their plants' `false`.
//! - The *lasting* links are for lockouts that need no word. A gap in any of them ends that, until the
//!   plant says "isolated" through that bridge. Only a word by hand retires a bridge that has gone.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::Hash;

use super::bridges::{ANY_TURBINE, Hearing, Listener, REPORT_COUNTS_FOR};
use super::message::Doubt;

/// Past so many links, those of silent bridges are remembered without their names.
const NAMED_LINKS_MAX: usize = 16;

/// What each listener reports now.
pub(super) trait Reports: Fn(&Listener) -> Option<Hearing> {}
impl<T: Fn(&Listener) -> Option<Hearing>> Reports for T {}

type Links = BTreeMap<Listener, Link>;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Watch {
    pub ended: Option<Ended>,
    lasting: Links,
    /// A bridge has gone whose name was not kept.
    pub misses_a_bridge: bool,
    /// Its plant's last `false` still counted against a proving. So it does for a while after a restart.
    pub was_contradicted: bool,
    word: Option<Word>,
}

/// Each takes more to answer than the one before.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Ended {
    /// Its plant has been out of this node's hearing. Any word answers that, and so does the plant's fresh `true`.
    Unheard,
    /// This disk has no record of it. The same goes for that.
    Unrecorded,
    /// A NOT isolated was heard, and the order may lack it. Only a word that is granted answers it.
    Retracted,
    /// A person's NOT isolated may have been lost under this lockout, or under any while the node has
    /// yet to be live. No plant overrules a person, so only a word by hand answers it.
    Lost(Option<Hash>),
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Word {
    lockout: Hash,
    links: Links,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Link {
    /// A bridge that is new to the turbine has until this uptime to connect.
    Awaited(Duration),
    /// It had no connection when a word was given by hand. It must go on reporting.
    Deaf,
    /// Its plant was quiet then. It must keep that connection.
    Quiet(u32),
    Through(u32),
    Broken,
}

/// What there is in place of a watch that is missing.
impl Default for Watch {
    fn default() -> Watch {
        let ended = Some(Ended::Unrecorded);
        Watch {
            ended,
            lasting: Links::new(),
            misses_a_bridge: false,
            was_contradicted: false,
            word: None,
        }
    }
}

impl Link {
    fn follow(self, now: Duration, hearing: Hearing) -> Link {
        let Some(connection) = hearing.connection else { return self };
        match self {
            Link::Quiet(it) | Link::Through(it) if it != connection => Link::Broken,
            Link::Awaited(until) if now >= until => Link::Broken,
            Link::Broken => Link::Broken,
            Link::Deaf | Link::Quiet(_) if hearing.heard_through().is_none() => {
                Link::Quiet(connection)
            }
            _ => Link::Through(connection),
        }
    }

    /// For how long its plant has been quiet, where that counts.
    fn vouch(self, hearing: Hearing) -> Option<Duration> {
        match self {
            Link::Through(it) => (hearing.heard_through() == Some(it)).then_some(hearing.quiet),
            Link::Quiet(it) => (hearing.connection == Some(it)).then_some(Duration::ZERO),
            Link::Deaf => Some(Duration::ZERO),
            Link::Awaited(_) | Link::Broken => None,
        }
    }
}

impl Watch {
    /// For a name that could mean the turbine of any of these. It is no better than the worst.
    pub fn worst_of<'a>(all: impl Iterator<Item = &'a Watch>) -> Option<Watch> {
        all.map(|it| Watch { word: None, was_contradicted: false, ..it.clone() }).reduce(
            |mut worst, other| {
                worst.ended = match (worst.ended, other.ended) {
                    (Some(Ended::Lost(_)), Some(Ended::Lost(_))) => Some(Ended::Lost(None)),
                    (one, other) => one.max(other),
                };
                worst.misses_a_bridge |= other.misses_a_bridge;
                for (listener, link) in other.lasting {
                    let kept = worst.lasting.entry(listener).or_insert(link);
                    *kept = if *kept == link { link } else { Link::Broken };
                }
                worst
            },
        )
    }

    /// How long ago its source was heard, if the platform can stand by this lockout.
    pub fn vouch(
        &self,
        lockout: Option<Hash>,
        needs_a_word: bool,
        reports: &impl Reports,
    ) -> Result<Duration, Doubt> {
        match (self.ended, self.word.as_ref().filter(|it| Some(it.lockout) == lockout)) {
            (Some(Ended::Lost(_) | Ended::Unrecorded), _) => Err(Doubt::DiskLost),
            (Some(Ended::Retracted), _) => Err(Doubt::PlantSilent),
            _ if self.misses_a_bridge => Err(Doubt::BridgeSilent),
            (_, Some(word)) => vouch(&word.links, reports),
            _ if needs_a_word => Err(Doubt::DiskLost),
            (Some(Ended::Unheard), _) if self.is_reported(reports) => Err(Doubt::PlantSilent),
            (Some(Ended::Unheard), _) => Err(Doubt::BridgeSilent),
            (None, None) => vouch(&self.lasting, reports),
        }
    }

    pub fn end(&mut self, why: Ended) {
        self.word.take_if(|_| why > Ended::Unheard);
        self.ended = self.ended.filter(|_| !matches!(why, Ended::Lost(_))).max(Some(why));
    }

    pub fn leave_retraction_to_the_order(&mut self) {
        if self.ended == Some(Ended::Retracted) {
            self.ended = Some(Ended::Unheard);
        }
    }

    /// Takes one line of a report. Says whether its listener is new here.
    pub fn follow(&mut self, now: Duration, listener: &Listener, reports: &impl Reports) -> bool {
        let is_new = !self.lasting.contains_key(listener);
        let is_for_any = listener.turbine == ANY_TURBINE;
        if is_new && is_for_any && self.listeners().any(|it| it.bridge == listener.bridge) {
            return false;
        }
        if let Some(word) = &mut self.word {
            word.links.entry(listener.clone()).or_insert(Link::Deaf);
        }
        self.lasting.entry(listener.clone()).or_insert(Link::Awaited(now + REPORT_COUNTS_FOR));
        let any = Listener { bridge: listener.bridge.clone(), turbine: ANY_TURBINE.into() };
        for links in self.word.iter_mut().map(|it| &mut it.links).chain([&mut self.lasting]) {
            let Some((link, hearing)) = links.get_mut(listener).zip(reports(listener)) else {
                continue;
            };
            *link = link.follow(now, hearing);
            // A bridge for any turbine has learnt this one's name, with no gap between.
            let holds = |it| links.get(it).zip(reports(it)).and_then(|(it, by)| it.vouch(by));
            if !is_for_any && hearing.connection.is_some() && holds(&any).is_some() {
                links.remove(&any);
            }
        }
        if is_new && self.lasting.len() > NAMED_LINKS_MAX {
            self.misses_a_bridge |= self.lasting.keys().any(|it| reports(it).is_none());
            self.lasting.retain(|it, _| reports(it).is_some());
            self.word.take_if(|it| it.links.keys().any(|it| reports(it).is_none()));
        }
        is_new
    }

    /// A person has made sure of the turbine, so no earlier gap matters.
    pub fn said_by_hand(&self, lockout: Hash, reports: &impl Reports) -> Watch {
        let there = || self.listeners().filter_map(|it| Some((it.clone(), reports(it)?)));
        let lasting =
            there().map(|(it, by)| (it, by.connection.map_or(Link::Broken, Link::Through)));
        let links = there().map(|(it, by)| (it, Link::Deaf.follow(Duration::ZERO, by))).collect();
        let word = Some(Word { lockout, links });
        Watch { ended: None, lasting: lasting.collect(), word, ..Watch::default() }
    }

    /// The plant has said "isolated" through this connection.
    pub fn said_by_plant(
        &self,
        lockout: Hash,
        (listener, connection): (&Listener, u32),
        reports: &impl Reports,
    ) -> Watch {
        let (mut next, link) = (self.clone(), (listener.clone(), Link::Through(connection)));
        next.ended.take_if(|it| *it <= Ended::Retracted);
        next.lasting.retain(|it, _| {
            it.bridge != listener.bridge || it.turbine != ANY_TURBINE && reports(it).is_some()
        });
        let objects = |it: &Listener| reports(it).is_some_and(|it| it.objects);
        next.lasting.iter_mut().filter(|it| objects(it.0)).for_each(|it| *it.1 = Link::Broken);
        next.lasting.extend([link.clone()]);
        let afresh = |it: &Listener| match reports(it)
            .filter(|it| !it.objects)
            .and_then(Hearing::heard_through)
        {
            Some(connection) => Link::Through(connection),
            None => {
                let word = self.word.as_ref().filter(|word| word.lockout == lockout);
                word.and_then(|word| word.links.get(it).copied()).unwrap_or(Link::Broken)
            }
        };
        let links = next.listeners().map(|it| (it.clone(), afresh(it))).chain([link]).collect();
        Watch { word: Some(Word { lockout, links }), ..next }
    }

    /// A deaf bridge has no connection to show that it has been away.
    pub fn note_return(&mut self, listener: &Listener) {
        let link = self.word.as_mut().and_then(|it| it.links.get_mut(listener));
        if let Some(link @ Link::Deaf) = link {
            *link = Link::Broken;
        }
    }

    /// Takes the word of a plant that is saying "isolated" for this lockout now.
    pub fn renew(&mut self, lockout: Hash, reports: &impl Reports) {
        if self.ended >= Some(Ended::Retracted) {
            return;
        }
        let confirms = |it: &Listener| {
            let hearing = reports(it).filter(|it| it.isolated == Some(lockout))?;
            Some((it.clone(), hearing.heard_through()?))
        };
        for (listener, connection) in Vec::from_iter(self.naming().filter_map(confirms)) {
            *self = self.said_by_plant(lockout, (&listener, connection), reports);
        }
    }

    /// Takes the turbine's lockout in a ledger that is current.
    pub fn review(&mut self, live: Option<Hash>) {
        if let Some(Ended::Lost(under)) = self.ended {
            let under = live.filter(|_| under.is_none_or(|it| live == Some(it)));
            self.ended = Some(under.map_or(Ended::Unrecorded, |it| Ended::Lost(Some(it))));
        }
    }

    /// Uptimes of an earlier start mean nothing.
    pub fn restarted(mut self) -> Watch {
        let awaited = self.lasting.values_mut().filter(|it| matches!(it, Link::Awaited(_)));
        awaited.for_each(|it| *it = Link::Broken);
        self
    }

    pub fn is_lost(&self) -> bool {
        matches!(self.ended, Some(Ended::Lost(_)))
    }

    pub fn has_a_word(&self) -> bool {
        self.word.is_some()
    }

    pub fn listeners(&self) -> impl Iterator<Item = &Listener> {
        self.lasting.keys()
    }

    /// The listeners that know the turbine by name.
    pub fn naming(&self) -> impl Iterator<Item = &Listener> {
        self.listeners().filter(|it| it.turbine != ANY_TURBINE)
    }

    pub fn is_reported(&self, reports: &impl Reports) -> bool {
        self.naming().any(|it| reports(it).is_some())
    }
}

fn vouch(links: &Links, reports: &impl Reports) -> Result<Duration, Doubt> {
    let heard = links.iter().map(|(listener, link)| Some(link.vouch(reports(listener)?)));
    let heard: Vec<_> = heard.collect::<Option<_>>().ok_or(Doubt::BridgeSilent)?;
    let longest = heard.into_iter().try_fold(Duration::ZERO, |most, it| Some(most.max(it?)));
    longest.ok_or(Doubt::PlantSilent)
}
