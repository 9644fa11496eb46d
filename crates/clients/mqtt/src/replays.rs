//! Messages that a broker sends again, though they were saved long ago.
//!
//! A broker that crashes comes back with its queue as it last wrote that down, and has forgotten what
//! came later. To save those messages again would put old readings over new ones.
//!
//! A plant may well say the same thing twice, so a message's words prove nothing. It counts as
//! saved only if it comes at the head of a connection, marked as sent before, and has the number and
//! the words of one that was saved, in the same order. One that was still unsent when the queue was
//! written has no such mark, and is in [doubt](super::doubts). Any other is new.
//!
//! A power cut takes broker and bridge together, so what was saved is noted in a file too, after the
//! node has it and before it is acknowledged.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use tidewatch_fleet::Hash;
use tidewatch_host::files;

use super::broker::{IN_FLIGHT_MAX, Message};

/// Mosquitto writes its queue down every half hour. This is that long at 580 a second, in 8 MB.
const SAVED_MAX: usize = 1 << 20;

/// So many numbers in a row show that a broker counts, and does not just take any that is free.
pub const RUN_MIN: usize = 8;

/// In a print's place in the file, above a number: messages were in doubt, and may not have been weighed.
const DOUBTS: u64 = 1;
/// Between attempts at a file that can't be written.
const RETRY: Duration = Duration::from_secs(5);

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Verdict {
    New,
    Old,
    InDoubt,
}

#[derive(Default)]
pub struct Saved {
    /// Oldest first. Each ends in its message's number.
    prints: VecDeque<u64>,
    last_id: u16,
    /// How many of the latest have each had the next number.
    run: usize,
    /// It has had such a run, and has not fallen back to a free number since.
    counts: bool,
    /// The count has gone far back, or as far on, with no long run since.
    has_leapt: bool,
    /// The broker has skipped numbers, so it has dropped messages.
    has_skipped: bool,
    place: Place,
    /// This connection has brought all that the broker had queued.
    is_past_queue: bool,
    /// Since the last news. Such a message is still in doubt if it is sent again.
    has_doubts: bool,
    notes: Option<Notes>,
}

/// The prints in a file, eight bytes each. One that is a bare number says only where the count is.
struct Notes {
    path: PathBuf,
    /// How many it holds, or `None` if it is to be written afresh.
    held: Option<usize>,
    /// How many of the latest it lacks.
    lacking: usize,
    /// The number before the first of those, if the broker's count has jumped.
    jump: Option<u16>,
    /// The last number before the first doubt, until that is noted.
    doubt: Option<u16>,
    failed_at: Option<Instant>,
}

impl Notes {
    fn append(&self, prints: impl Iterator<Item = u64>) -> io::Result<()> {
        write(&mut File::options().append(true).open(&self.path)?, prints)
    }

    fn replace(&self, prints: impl Iterator<Item = u64>) -> io::Result<()> {
        let draft = self.path.with_added_extension("draft");
        write(&mut File::create(&draft)?, prints)?;
        fs::rename(&draft, &self.path)?;
        files::flush_folder_of(&self.path)
    }
}

fn write(file: &mut File, prints: impl Iterator<Item = u64>) -> io::Result<()> {
    file.write_all(&Vec::from_iter(prints.flat_map(u64::to_be_bytes)))?;
    file.sync_data()
}

/// Where a connection has got to.
#[derive(Default, Clone, Copy, PartialEq)]
enum Place {
    #[default]
    Start,
    /// So far it has brought only what was saved, the last of it at this index.
    Replaying(usize),
    News,
}

impl Saved {
    /// A file that can't be read is as good as none.
    pub fn open(path: &Path) -> Saved {
        let bytes = fs::read(path).unwrap_or_default();
        let (whole, torn) = bytes.as_chunks();
        let mut prints: VecDeque<_> = whole.iter().copied().map(u64::from_be_bytes).collect();
        let last_id = prints.back().map_or(0, |&print| print as u16);
        let held = (torn.is_empty() && !whole.is_empty()).then_some(whole.len());
        prints.drain(..prints.len().saturating_sub(SAVED_MAX));
        let mut since_news = prints.iter().rev().map(|it| it >> 16).take_while(|&it| it <= DOUBTS);
        let has_doubts = since_news.any(|it| it == DOUBTS);
        let path = path.into();
        let notes = Notes { path, held, lacking: 0, jump: None, doubt: None, failed_at: None };
        Saved { prints, last_id, has_doubts, notes: Some(notes), ..Saved::default() }
    }

    /// Before the news is saved. If that is cut short, the same messages are then news again, though a
    /// broker that crashed has given them the numbers of old ones that they are like.
    pub fn note_ahead(&mut self) {
        // No number has shown where the count is. If it went back, news may come as sent before.
        if self.is_past_queue && self.place != Place::News {
            self.doubt();
        }
        self.with_notes(|notes, _| {
            let doubt = notes.doubt.take().map(|id| DOUBTS << 16 | u64::from(id));
            let ahead = Vec::from_iter(doubt.into_iter().chain(notes.jump.take().map(u64::from)));
            match notes.held {
                Some(_) if !ahead.is_empty() => notes.append(ahead.into_iter()),
                _ => Ok(()),
            }
        });
    }

    /// Once the news is saved.
    pub fn note(&mut self) {
        self.with_notes(|notes, prints| {
            let lacking = std::mem::take(&mut notes.lacking);
            match notes.held.map(|held| held + lacking).filter(|&it| it < 2 * SAVED_MAX) {
                _ if lacking == 0 => Ok(()),
                Some(held) => {
                    notes.held = Some(held);
                    notes.append(prints.range(prints.len() - lacking..).copied())
                }
                None => {
                    notes.held = Some(prints.len());
                    notes.replace(prints.iter().copied())
                }
            }
        });
    }

    /// Readings matter more than the notes. But notes that have fallen behind could hide a new one.
    fn with_notes(&mut self, work: impl FnOnce(&mut Notes, &VecDeque<u64>) -> io::Result<()>) {
        let Some(notes) = &mut self.notes else { return };
        if notes.failed_at.is_none_or(|at| at.elapsed() >= RETRY)
            && let Err(error) = work(notes, &self.prints)
        {
            tracing::warn!(%error, file = ?notes.path, "what is saved can't be noted just now");
            _ = fs::remove_file(&notes.path);
            (notes.held, notes.lacking) = (None, self.prints.len());
            notes.failed_at = Some(Instant::now());
        }
    }

    pub fn reconnect(&mut self) {
        (self.place, self.is_past_queue) = (Place::Start, false);
    }

    fn doubt(&mut self) {
        if !std::mem::replace(&mut self.has_doubts, true) {
            self.notes.iter_mut().for_each(|notes| notes.doubt = Some(self.last_id));
        }
    }

    pub fn take_skip(&mut self) -> bool {
        std::mem::take(&mut self.has_skipped)
    }

    pub fn end_queue(&mut self) {
        self.is_past_queue = true;
    }

    /// Whether this may be the last message that was saved, and not one that merely had its number
    /// before the count came round.
    fn may_end_at(&self, at: usize) -> bool {
        self.prints.back().is_some_and(|&last| last == self.prints[at] || last >> 16 == 0)
    }

    /// Unless it is old, it must be dealt with before the next connection is made. It seldom has to ask
    /// whether the broker [has gone back](super::laps).
    pub fn judge(&mut self, message: &Message, has_gone_back: impl Fn() -> bool) -> Verdict {
        if message.id == 0 {
            return Verdict::New;
        }
        let (print, follows) = (print(message), message.id == self.last_id % u16::MAX + 1);
        let mut prints = self.prints.iter();
        let is_next = match self.place {
            Place::Start => follows,
            Place::Replaying(at) => follows && message.is_resent && self.may_end_at(at),
            Place::News => false,
        };
        let found = match self.place {
            _ if self.is_past_queue && !message.is_resent => None,
            // One that follows the last to be saved was lost on its way, or is from a lap before.
            _ if is_next => prints.rposition(|it| *it == print).filter(|_| has_gone_back()),
            Place::Start => prints.rposition(|it| *it == print),
            Place::Replaying(at) => {
                prints.skip(at + 1).position(|it| *it == print).map(|it| at + 1 + it)
            }
            Place::News => None,
        };
        if let Some(at) = found {
            self.place = Place::Replaying(at);
            if !message.is_resent || is_next {
                self.doubt();
            }
            return if self.has_doubts { Verdict::InDoubt } else { Verdict::Old };
        }
        // Numbers tell messages apart only if the broker counts upwards. It may skip any number of them,
        // for messages that expired or found its queue full, so one leap proves nothing.
        let rises = message.id.wrapping_sub(self.last_id).cast_signed() > 0;
        let falls_back = usize::from(self.last_id.wrapping_sub(message.id)) <= IN_FLIGHT_MAX;
        let is_steady = self.run > IN_FLIGHT_MAX;
        self.has_leapt &= !is_steady;
        if self.place == Place::News
            && !rises
            && !is_steady
            && (falls_back || std::mem::replace(&mut self.has_leapt, true))
        {
            self.prints.clear();
            self.notes.iter_mut().for_each(|notes| notes.held = None);
        }
        if let Some(notes) = &mut self.notes {
            notes.jump = notes.jump.or((!follows).then_some(message.id - 1));
            notes.lacking += 1;
        }
        if self.prints.len() == SAVED_MAX {
            self.prints.pop_front();
        }
        self.prints.push_back(print);
        self.counts = !falls_back && (self.counts || self.run >= RUN_MIN);
        self.has_skipped |= self.place == Place::News && !follows && self.counts;
        self.run = if follows { self.run + 1 } else { 0 };
        (self.place, self.last_id, self.has_doubts) = (Place::News, message.id, false);
        Verdict::New
    }
}

fn print(message: &Message) -> u64 {
    let words = Hash::of("mqtt message", &(&message.topic, message.payload().ok()));
    let words = u64::from_be_bytes(*words.0.first_chunk().expect("a hash is 32 bytes"));
    words << 16 | u64::from(message.id)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::broker::Retention;

    /// Which of one connection's messages are saved. Each is a number and a word, and `'` if resent.
    /// A `|` is the end of the broker's queue, and one in doubt gains a `?`. A broker that begins
    /// with `<` lacks the last milestone.
    fn connection(saved: &mut Saved, messages: &str) -> String {
        saved.reconnect();
        let (has_gone_back, messages) =
            (messages.starts_with('<'), messages.trim_start_matches('<'));
        let judge = |text: &str| {
            if text == "|" {
                saved.end_queue();
                return None;
            }
            let (id, word) = text.trim_end_matches('\'').split_once(':').unwrap();
            let message = Message::new(
                "t".into(),
                word.to_owned().into(),
                Retention::Untold,
                id.parse().unwrap(),
            );
            match saved.judge(&message.resent(text.ends_with('\'')), || has_gone_back) {
                Verdict::New => Some(text.to_owned()),
                Verdict::InDoubt => Some(format!("{text}?")),
                Verdict::Old => None,
            }
        };
        messages.split(' ').filter_map(judge).collect::<Vec<_>>().join(" ")
    }

    #[test]
    fn what_a_crashed_broker_sends_again_is_not_saved_and_the_same_words_said_anew_are() {
        let saved = &mut Saved::default();
        connection(saved, "1:off 2:on 3:off 4:on");
        let unsure = &mut Saved { prints: saved.prints.clone(), last_id: 4, ..Saved::default() };
        assert_eq!(connection(unsure, "1:off' 2:on' 3:off 4:on"), "3:off? 4:on?");
        assert_eq!(connection(saved, "1:off' 2:on' | 3:off 4:on"), "3:off 4:on");
        assert_eq!(connection(saved, "4:on' 5:off' 6:on"), "5:off' 6:on");
    }

    #[test]
    fn a_bridge_that_restarts_knows_what_it_had_saved_and_not_what_it_was_about_to() {
        let dir = tempfile::tempdir().unwrap();
        let life = |messages: &str, saves: bool| {
            let saved = &mut Saved::open(&dir.path().join("saved"));
            let news = connection(saved, messages);
            saved.note_ahead();
            saves.then(|| saved.note());
            news
        };
        life("1:off 2:on", true);
        life("3:off 4:on", true);
        let unsure = &mut Saved::open(&dir.path().join("saved"));
        assert_eq!(connection(unsure, "1:off' 2:on' 3:off"), "3:off?");
        assert_eq!(life("1:off' 2:on' | 3:off", false), "3:off");
        assert_eq!(life("1:off' 2:on' 3:off'", true), "3:off'");
    }

    #[test]
    fn what_may_have_been_queued_unsent_is_in_doubt_until_it_has_been_weighed() {
        let dir = tempfile::tempdir().unwrap();
        let life = |messages: &str| {
            let saved = &mut Saved::open(&dir.path().join("saved"));
            let due = connection(saved, messages);
            saved.note_ahead();
            saved.note();
            due
        };
        life("1:off 2:on 3:off 4:on");
        assert_eq!(life("1:off' 2:on 3:off"), "2:on? 3:off?");
        assert_eq!(life("2:on' 3:off' 4:gale"), "2:on'? 3:off'? 4:gale");
        assert_eq!(life("3:off' 4:gale'"), "");
    }

    #[test]
    fn after_a_connection_that_brought_no_number_what_is_sent_again_is_in_doubt() {
        let saved = &mut Saved::default();
        connection(saved, "1:off 2:on");
        connection(saved, "|");
        saved.note_ahead();
        assert_eq!(connection(saved, "1:off'"), "1:off'?");
    }

    #[test]
    fn a_message_that_was_lost_on_its_way_is_saved_though_its_number_has_come_round_again() {
        let saved = &mut Saved::default();
        let all: Vec<_> = (1..=u16::MAX).map(|id| format!("{id}:{}", id % 3)).collect();
        connection(saved, &all.join(" "));
        assert_eq!(connection(saved, "1:1' 2:2'"), "1:1' 2:2'");
    }

    #[test]
    fn a_queue_is_known_again_though_numbers_were_skipped_or_have_come_round() {
        let sent = |ids: std::ops::Range<u32>, mark: &str| {
            Vec::from_iter(ids.map(|n| format!("{}:{n}{mark}", n % 65535 + 1))).join(" ")
        };
        for (queued, later) in
            [(0..3, 4..6), (0..3, 35_000..35_002), (0..1000, 50_000..50_002), (0..9, 9..65_540)]
        {
            let saved = &mut Saved::default();
            connection(saved, &format!("{} {}", sent(queued.clone(), ""), sent(later, "")));
            assert_eq!(connection(saved, &sent(queued.clone(), "'")), "");
            assert_eq!(connection(saved, &sent(queued.clone(), "")), sent(queued, "?"));
        }
    }

    #[test]
    fn an_old_queue_is_known_again_though_it_begins_with_the_next_number() {
        let saved = &mut Saved::default();
        connection(saved, &Vec::from_iter((1..=u16::MAX).map(|id| format!("{id}:{id}"))).join(" "));
        let due = connection(saved, "<1:1' 2:2' 3:3'");
        assert!(due.split_whitespace().all(|it| it.ends_with('?')), "the old queue is saved again");
    }

    #[test]
    fn a_skip_is_seen_however_soon_it_follows_another() {
        let saved = &mut Saved::default();
        let run = Vec::from_iter((1..=9).map(|id| format!("{id}:on"))).join(" ");
        connection(saved, &format!("{run} 20:on"));
        assert!(saved.take_skip());
        connection(saved, "21:on 30:on");
        assert!(saved.take_skip());
    }

    #[test]
    fn a_broker_that_uses_one_number_again_and_again_loses_nothing() {
        let saved = &mut Saved::default();
        connection(saved, "1:on 1:off");
        assert_eq!(connection(saved, "1:on'"), "1:on'");
        connection(saved, "30000:on 9000:off 20000:on 5000:off");
        assert_eq!(connection(saved, "30000:on'"), "30000:on'");
    }
}
