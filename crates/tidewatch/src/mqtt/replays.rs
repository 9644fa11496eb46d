//! Messages that a broker sends again, though they were saved long ago.
//!
//! A broker that crashes comes back with its queue as it last wrote that down, and has forgotten what
//! came later. To save those messages again would put old readings over new ones.
//!
//! A plant may well say the same thing twice, so a message's words prove nothing. It counts as
//! saved only if it comes at the head of a connection, marked as sent before, and has the number and
//! the words of one that was saved, in the same order. In doubt it is new.

use std::collections::VecDeque;
use std::hash::{DefaultHasher, Hash, Hasher};

use super::broker::Message;

/// Mosquitto writes its queue down every half hour. This is that long at 580 a second, in 8 MB.
const SAVED_MAX: usize = 1 << 20;

#[derive(Default)]
pub struct Saved {
    /// Oldest first.
    prints: VecDeque<u64>,
    last_id: u16,
    place: Place,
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
    pub fn reconnect(&mut self) {
        self.place = Place::Start;
    }

    /// Whether it is to be saved. If so, it must be before the next connection is made.
    pub fn is_news(&mut self, message: &Message) -> bool {
        if message.id == 0 {
            return true;
        }
        let (print, follows) = (print(message), message.id == self.last_id % u16::MAX + 1);
        let mut prints = self.prints.iter();
        let found = match self.place {
            _ if !message.is_resent => None,
            // One that follows the last to be saved was lost on its way, whatever it is like.
            Place::Start if !follows => prints.rposition(|it| *it == print),
            Place::Replaying(at) => {
                prints.skip(at + 1).position(|it| *it == print).map(|it| at + 1 + it)
            }
            Place::Start | Place::News => None,
        };
        if let Some(at) = found {
            self.place = Place::Replaying(at);
            return false;
        }
        // Numbers tell messages apart only if the broker counts upwards.
        if self.place == Place::News && !follows {
            self.prints.clear();
        }
        if self.prints.len() == SAVED_MAX {
            self.prints.pop_front();
        }
        self.prints.push_back(print);
        (self.place, self.last_id) = (Place::News, message.id);
        true
    }
}

fn print(message: &Message) -> u64 {
    let mut hasher = DefaultHasher::new();
    (message.id, &message.topic, message.payload().ok()).hash(&mut hasher);
    hasher.finish()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Which of one connection's messages are saved. Each is a number and a word, and `'` if resent.
    fn connection(saved: &mut Saved, messages: &str) -> String {
        saved.reconnect();
        let is_news = |text: &&str| {
            let (id, word) = text.trim_end_matches('\'').split_once(':').unwrap();
            let message =
                Message::new("t".into(), word.to_owned().into(), false, id.parse().unwrap());
            saved.is_news(&message.resent(text.ends_with('\'')))
        };
        messages.split(' ').filter(is_news).collect::<Vec<_>>().join(" ")
    }

    #[test]
    fn what_a_crashed_broker_sends_again_is_not_saved_and_the_same_words_said_anew_are() {
        let saved = &mut Saved::default();
        connection(saved, "1:off 2:on 3:off 4:on");
        assert_eq!(connection(saved, "1:off' 2:on' 3:off 4:on"), "3:off 4:on");
        assert_eq!(connection(saved, "4:on' 5:off' 6:on"), "5:off' 6:on");
    }

    #[test]
    fn a_message_that_was_lost_on_its_way_is_saved_though_its_number_has_come_round_again() {
        let saved = &mut Saved::default();
        let all: Vec<_> = (1..=u16::MAX).map(|id| format!("{id}:{}", id % 3)).collect();
        connection(saved, &all.join(" "));
        assert_eq!(connection(saved, "1:1' 2:2'"), "1:1' 2:2'");
    }

    #[test]
    fn a_broker_that_uses_one_number_again_and_again_loses_nothing() {
        let saved = &mut Saved::default();
        connection(saved, "1:on 1:off");
        assert_eq!(connection(saved, "1:on'"), "1:on'");
    }
}
