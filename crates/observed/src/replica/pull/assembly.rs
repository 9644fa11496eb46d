//! Fetching the pages of a signed manifest that we don't already have.
//!
//! The missing pages are taken as one string of bytes, so a request can be of any size whatever
//! the pages' sizes. Each page is checked against its hash as soon as it is whole, and is kept if
//! the link then drops: the next manifest, from any neighbour, needs only what is still missing.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use tidewatch_fleet::{Hash, MemberId};

use super::serve::FETCH_PAGES_MAX;
use crate::replica::message::Request;
use crate::state::edition::Manifest;
use crate::state::page::{Page, PageId};

/// An assembly may go before others, and a dribbler may keep it, for only so long. Otherwise a
/// flooder's endless state, or a liar's slowness, would keep the rest out.
pub const TURN: Duration = Duration::from_secs(15);
/// A third of what a vessel gives each of three askers. To leave one that is merely busy would
/// waste all that it was about to send.
const DRIBBLE_BYTES_S: f64 = 4000.0;

#[derive(Debug)]
pub struct Assembly {
    pub peer: MemberId,
    pub manifest: Manifest,
    pub content: Hash,
    pub pages: BTreeMap<PageId, Page>,
    /// Each with its position in the manifest.
    missing: VecDeque<(u32, PageId)>,
    /// The beginning of the first missing page.
    partial: Vec<u8>,
    /// In bytes of the missing pages, from when the assembly began.
    asked: usize,
    received: usize,
    began: Duration,
}

impl Assembly {
    pub fn new(
        now: Duration,
        peer: MemberId,
        manifest: Manifest,
        content: Hash,
        mut held: BTreeMap<PageId, Page>,
    ) -> Assembly {
        let empty = Page::new(&[]);
        held.insert(empty.id(), empty);
        let (mut pages, mut missing, mut seen) =
            (BTreeMap::new(), VecDeque::new(), BTreeSet::new());
        for (at, id) in (0..).zip(manifest.pages()).filter(|(_, id)| seen.insert(*id)) {
            match held.remove(&id) {
                Some(page) => drop(pages.insert(id, page)),
                None => missing.push_back((at, id)),
            }
        }
        let partial = Vec::new();
        Assembly {
            peer,
            manifest,
            content,
            pages,
            missing,
            partial,
            asked: 0,
            received: 0,
            began: now,
        }
    }

    pub fn is_whole(&self) -> bool {
        self.missing.is_empty()
    }

    pub fn is_in_its_turn(&self, now: Duration) -> bool {
        now < self.began + TURN
    }

    pub fn is_dribbling(&self, now: Duration) -> bool {
        !self.is_in_its_turn(now)
            && (self.received as f64) < DRIBBLE_BYTES_S * (now - self.began).as_secs_f64()
    }

    /// The next request, with the offset and the length of what it asks for.
    pub fn fetch(&mut self, bytes_max: usize) -> Option<(Request, usize, usize)> {
        let mut skip = self.partial.len() + self.asked - self.received;
        let (mut pages, mut bytes) = (Vec::new(), 0);
        for &(at, id) in &self.missing {
            let len = id.len as usize;
            if pages.is_empty() && skip >= len {
                skip -= len;
                continue;
            }
            bytes += if pages.is_empty() { len - skip } else { len };
            pages.push(at);
            if bytes >= bytes_max || pages.len() == FETCH_PAGES_MAX {
                break;
            }
        }
        let (offset, bytes) = (self.asked, bytes.min(bytes_max));
        self.asked += bytes;
        let request =
            Request::Fetch { content: self.content, pages, skip: skip as u32, bytes: bytes as u32 };
        (bytes > 0).then_some((request, offset, bytes))
    }

    /// False if these are not the bytes that come next.
    pub fn receive(&mut self, offset: usize, bytes: &[u8]) -> bool {
        if offset != self.received || offset + bytes.len() > self.asked {
            return false;
        }
        self.received += bytes.len();
        self.partial.extend_from_slice(bytes);
        let mut used = 0;
        while let Some(&(_, id)) = self.missing.front()
            && let Some(bytes) = self.partial[used..].get(..id.len as usize)
        {
            let page = Page::new(bytes);
            if page.id() != id {
                return false;
            }
            used += bytes.len();
            self.pages.insert(id, page);
            self.missing.pop_front();
        }
        self.partial.drain(..used);
        true
    }
}
