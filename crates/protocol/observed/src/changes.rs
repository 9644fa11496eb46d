//! The keys that changed lately, for subscribers.
//!
//! A subscriber is given keys and reads their values itself, so however slow it is, it costs the
//! node one ring of fixed size. Naming 5,000 keys a second is not free, so the ring is kept only
//! while somebody has looked at it lately.

use std::collections::VecDeque;
use std::time::Duration;

use tidewatch_fleet::IncarnationId;

use crate::state::dictionary::FLOORS;
use crate::state::facts;

/// Thirteen seconds of a whole fleet's changes.
const KEYS_MAX: usize = 65_536;
/// Long enough for a subscriber to reconnect.
const LINGER: Duration = Duration::from_secs(120);

/// A position among one start's changes. It means nothing on another node, or after a restart.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Cursor {
    pub start: IncarnationId,
    pub changes: u64,
}

/// Some changes after the cursor are gone. Read the state afresh, and go on from `resume`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Lagged {
    pub resume: Cursor,
}

#[derive(Debug)]
pub struct Changes {
    end: Cursor,
    keys: VecDeque<Box<str>>,
    watched_until: Duration,
}

impl Changes {
    pub fn new(start: IncarnationId) -> Changes {
        let end = Cursor { start, changes: 0 };
        Changes { end, keys: VecDeque::new(), watched_until: Duration::ZERO }
    }

    pub fn note<'a>(&mut self, now: Duration, keys: impl FnOnce() -> Vec<&'a str>) {
        match (now < self.watched_until).then(keys).filter(|keys| keys.len() <= KEYS_MAX) {
            Some(keys) => {
                self.end.changes += keys.len() as u64;
                self.keys.drain(..(self.keys.len() + keys.len()).saturating_sub(KEYS_MAX));
                self.keys.extend(keys.into_iter().map(Box::from));
            }
            None => (self.keys, self.end.changes) = (VecDeque::new(), self.end.changes + 1),
        }
    }

    /// Up to `limit` changed keys under `prefix`, each with the cursor that follows it, and the
    /// cursor to ask with next. With no cursor it begins from now.
    pub fn after(
        &mut self,
        now: Duration,
        cursor: Option<Cursor>,
        prefix: &str,
        limit: usize,
    ) -> Result<(Vec<(Cursor, String)>, Cursor), Lagged> {
        self.watched_until = now + LINGER;
        let mut cursor = cursor.unwrap_or(self.end);
        let behind = self.end.changes.checked_sub(cursor.changes);
        let first = behind.and_then(|behind| self.keys.len().checked_sub(behind.try_into().ok()?));
        let Some(first) = first.filter(|_| cursor.start == self.end.start) else {
            return Err(Lagged { resume: self.end });
        };
        let mut found = Vec::new();
        for key in self.keys.range(first..) {
            if found.len() == limit {
                break;
            }
            cursor.changes += 1;
            if key.starts_with(prefix) && !facts::is_hidden(key) && &**key != FLOORS {
                found.push((cursor, key.to_string()));
            }
        }
        Ok((found, cursor))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_subscriber_resumes_where_it_was_or_is_told_that_it_lagged() {
        let (mut changes, now) = (Changes::new(IncarnationId(1)), Duration::ZERO);
        let (_, begun) = changes.after(now, None, "a/", 9).unwrap();
        changes.note(now, || vec!["a/1", "b/1", "a/2"]);
        let (first, cursor) = changes.after(now, Some(begun), "a/", 1).unwrap();
        let (second, end) = changes.after(now, Some(cursor), "a/", 9).unwrap();
        assert_eq!([&*first[0].1, &*second[0].1], ["a/1", "a/2"]);

        let of_another_start = Cursor { start: IncarnationId(2), ..end };
        assert!(changes.after(now, Some(of_another_start), "", 9).is_err());
        changes.note(now, || vec!["a/3"; KEYS_MAX]);
        assert!(changes.after(now, Some(end), "", 9).is_ok());
        let Lagged { resume } = changes.after(now, Some(cursor), "", 9).unwrap_err();

        changes.note(now + LINGER, || vec!["a/4"]);
        assert!(changes.after(now + LINGER, Some(resume), "", 9).is_err());
    }
}
