//! A page in the making. It is offered all of a segment's items, from the first.

use tidewatch_fleet::codec;

use super::{Item, Page, Query};

#[derive(Default)]
pub struct Pager {
    pub page: Page,
    room_bytes: usize,
    /// A gap does not end the page.
    is_unordered: bool,
    /// How many items earlier pages had, and how many have been offered.
    skip: u32,
    pub given: u32,
    /// Gaps are given with no ends.
    pub is_adrift: bool,
    /// Where the page has its last gap that nobody can fill.
    last_unfillable: Option<usize>,
}

impl Pager {
    pub fn ordered(room_bytes: usize) -> Pager {
        Pager { room_bytes, ..Pager::default() }
    }

    pub fn unordered(room_bytes: usize) -> Pager {
        Pager { is_unordered: true, ..Pager::ordered(room_bytes) }
    }

    pub fn begin(&mut self, skip: u32) {
        (self.skip, self.given) = (skip, 0);
    }

    pub fn is_full(&self) -> bool {
        self.room_bytes == 0 && !self.page.items.is_empty()
    }

    /// False if it is left for the next page.
    pub fn offer(&mut self, item: Item) -> bool {
        let is_taken = !self.is_full() && (self.given < self.skip || self.take(item));
        self.given += u32::from(is_taken);
        is_taken
    }

    /// The same for an update that follows a gap which nobody can fill. That goes with it, and ends no page.
    pub fn offer_behind(&mut self, gap: Option<Query>, update: Item) -> bool {
        let at = self.page.items.len();
        let is_taken = self.offer(update);
        if let Some(gap) = gap.filter(|_| self.page.items.len() > at) {
            match self.last_unfillable.and_then(|it| self.page.items.get_mut(it)) {
                Some(Item::Gap(last)) if last.author == gap.author && gap.from <= last.to => {
                    (last.from, last.to) = (last.from.min(gap.from), last.to.max(gap.to));
                }
                _ => {
                    self.room_bytes = self.room_bytes.saturating_sub(codec::encoded_len(&gap));
                    self.page.items.insert(at, Item::Gap(gap));
                    self.last_unfillable = Some(at);
                }
            }
        }
        is_taken
    }

    fn take(&mut self, item: Item) -> bool {
        let items = &mut self.page.items;
        if let Item::Gap(gap) = &item
            && let Some(Item::Gap(last)) = items.iter_mut().rfind(|it| it.author() == gap.author)
            && lengthen(last, gap)
        {
            return true;
        }
        if !self.is_unordered && matches!(items.last(), Some(Item::Gap(_))) {
            self.room_bytes = 0;
            return false;
        }
        self.room_bytes = self.room_bytes.saturating_sub(codec::encoded_len(&item));
        items.push(item);
        true
    }
}

/// Makes one of two gaps that meet, in one stream and in time. An author that is taken on a period leaves
/// one for each, and they then take one question.
fn lengthen(gap: &mut Query, next: &Query) -> bool {
    // Whatever batches lie between them had nothing for the query.
    let ends = (gap.through.as_deref(), next.after.as_deref());
    let meets = matches!(ends, (Some([end]), Some([after])) if end.start == after.start)
        && next.begun.is_empty()
        && next.from <= gap.to
        && gap.from < next.from;
    if meets {
        gap.through.clone_from(&next.through);
        (gap.from, gap.to) = (gap.from.min(next.from), gap.to.max(next.to));
    }
    meets
}
