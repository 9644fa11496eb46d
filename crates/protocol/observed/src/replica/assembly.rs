//! Gathering the pages of a signed manifest that we don't already have.
//!
//! They are cut into spans, each of some whole pages or of part of a large one. A page is checked
//! against its hash as soon as it is whole, and is kept if the rest never comes: the next manifest,
//! from any neighbour, needs only what is still missing.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tidewatch_fleet::MemberId;

use super::message::Span;
use crate::state::page::{Page, PageId};
use crate::state::snapshot::{Manifest, Seal};

pub const SPAN_PAGES_MAX: usize = 256;

#[derive(Debug)]
pub struct Assembly {
    /// It offered the manifest, and keeps the snapshot for us though its author moves on.
    pub peer: MemberId,
    pub manifest: Manifest,
    pub seal: Seal,
    pub pages: BTreeMap<PageId, Page>,
    ids: Vec<PageId>,
    /// Those that have yet to come, in the order to ask for them.
    pub spans: VecDeque<Span>,
    /// The parts of large pages, by position and offset.
    parts: BTreeMap<u32, BTreeMap<u32, Vec<u8>>>,
}

impl Assembly {
    pub fn new(
        peer: MemberId,
        (manifest, seal): (Manifest, Seal),
        mut held: BTreeMap<PageId, Page>,
        span_bytes: u32,
    ) -> Assembly {
        let (empty, ids) = (Page::new(&[]), Vec::from_iter(manifest.pages()));
        held.insert(empty.id(), empty);
        let (mut pages, mut spans, mut seen) = (BTreeMap::new(), VecDeque::new(), BTreeSet::new());
        for (at, &id) in (0..).zip(&ids).filter(|(_, id)| seen.insert(**id)) {
            let has_room = |last: &&mut Span| {
                last.skip == 0
                    && last.bytes + id.len <= span_bytes
                    && last.pages.len() < SPAN_PAGES_MAX
            };
            if let Some(page) = held.remove(&id) {
                pages.insert(id, page);
            } else if let Some(last) = spans.back_mut().filter(has_room) {
                last.pages.push(at);
                last.bytes += id.len;
            } else {
                // A page of no bytes under any other hash gets a span too, which can't be met.
                spans.extend((0..id.len.max(1)).step_by(span_bytes as usize).map(|skip| Span {
                    author: manifest.author,
                    content: seal.content,
                    pages: vec![at],
                    skip,
                    bytes: span_bytes.min(id.len - skip),
                }));
            }
        }
        Assembly { peer, manifest, seal, pages, ids, spans, parts: BTreeMap::new() }
    }

    /// Only whole pages can be checked as they come, so only those are taken from just anybody.
    pub fn is_whole_pages(&self, span: &Span) -> bool {
        let first = span.pages.first().and_then(|&at| self.ids.get(at as usize));
        span.skip == 0 && first.is_some_and(|id| id.len <= span.bytes)
    }

    /// `span` must be one of ours. False if the bytes are not its own, or complete a false page.
    pub fn receive(&mut self, span: &Span, mut bytes: &[u8]) -> bool {
        if bytes.len() != span.bytes as usize {
            return false;
        }
        let holds = if self.is_whole_pages(span) {
            span.pages.iter().all(|&at| {
                let page = bytes.split_off(..self.ids[at as usize].len as usize);
                page.is_some_and(|page| self.take_page(at, page))
            })
        } else {
            let at = span.pages[0];
            let parts = self.parts.entry(at).or_default();
            parts.insert(span.skip, bytes.into());
            parts.values().map(Vec::len).sum::<usize>() < self.ids[at as usize].len as usize || {
                let parts = self.parts.remove(&at).unwrap_or_default();
                self.take_page(at, &Vec::from_iter(parts.into_values()).concat())
            }
        };
        self.spans.retain(|it| !holds || it != span);
        holds
    }

    fn take_page(&mut self, at: u32, bytes: &[u8]) -> bool {
        let page = Page::new(bytes);
        let holds = page.id() == self.ids[at as usize];
        self.pages.extend(holds.then(|| (page.id(), page)));
        holds
    }
}
