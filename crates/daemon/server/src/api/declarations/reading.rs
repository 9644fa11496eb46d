//! Finds every member's declarations in observed state, and checks each signature once.

use std::collections::HashMap;
use std::sync::Arc;

use tidewatch_fleet::Timestamp;
use tidewatch_ledger::{Declarers, KeyState, Ledger, Says, SignedDeclaration, Topic};
use tidewatch_muster::{Note, RollCalls, Saved, Short};
use tidewatch_observed::{Content, Value, View};

use super::{CLOSED, Date, NOTES, folder, key_in, key_of};

/// Of one member's in one read. The rest of its declarations wait for the next, so a forger holds up no reader.
const FAILURES_MAX: usize = 256;

#[derive(Default)]
pub struct Checked {
    pub declarers: Option<Arc<Declarers>>,
    former_fleets: Vec<Short>,
    /// By key, with the text that was checked. A node can delete a declaration, and a liar can change one.
    by_key: HashMap<String, (String, Option<Arc<Saved>>)>,
}

/// The declarations on one topic.
#[derive(Default)]
pub struct Found {
    /// Those that count for anything, oldest first.
    pub all: Vec<Arc<Saved>>,
    /// With the acknowledgements that no longer count.
    pub(super) held: Vec<Arc<Saved>>,
    /// The members of whom some may be missing, since this node is behind on them or has left some unread.
    pub unread: Vec<String>,
    /// The fleet's time had reached this.
    pub now: Timestamp,
}

impl Found {
    pub fn roll_calls(&self) -> RollCalls {
        RollCalls::among(&self.all, self.now)
    }
}

impl Checked {
    pub fn of(ledger: &Ledger) -> Checked {
        Checked {
            declarers: ledger.declarers().map(Arc::new),
            former_fleets: ledger.former_fleets().iter().map(|&it| it.into()).collect(),
            by_key: HashMap::new(),
        }
    }

    /// Also gives the members of whom something was new.
    pub(super) fn read(&mut self, view: &View, topic: Topic, date: Date) -> (Found, Vec<String>) {
        let (mut found, mut with_news) = (Found { now: date.now, ..Found::default() }, Vec::new());
        let mut before = std::mem::take(&mut self.by_key);
        for (_, member) in view.roster.iter().filter(|_| self.declarers.is_some()) {
            let (mut failures, mut has_news) = (0, false);
            let folder = folder(&member.name, topic);
            found.unread.extend(view.delay(&folder).map(|_| member.name.clone()));
            for key in view.keys(&folder, "", usize::MAX) {
                // A key that has been deleted may still be listed.
                let Some(text) = text_of(view, key) else { continue };
                let known = before.remove_entry(key).filter(|(_, it)| it.0 == text);
                let (key, (text, mut saved)) = match known {
                    Some(known) => known,
                    None if failures == FAILURES_MAX => {
                        found.unread.push(member.name.clone());
                        break;
                    }
                    None => {
                        let (saved, has_failed) = self.check(view, (key, &text), topic);
                        failures += usize::from(has_failed);
                        has_news |= saved.is_some();
                        (key.into(), (text, saved.map(Arc::new)))
                    }
                };
                if let Some(saved) = saved.as_mut().filter(|_| topic == Topic::RollCalls)
                    && saved.is_closed != view.get(&key_in(CLOSED, &key)).is_some()
                {
                    Arc::make_mut(saved).is_closed ^= true;
                }
                found.held.extend(saved.clone());
                self.by_key.insert(key, (text, saved));
            }
            with_news.extend(has_news.then(|| member.name.clone()));
        }
        found.held.sort_by_key(|it| (it.at, it.id));
        // An acknowledgement that is dated ahead would answer an alarm that is yet to come.
        let counts = |it: &&Arc<Saved>| {
            topic != Topic::Acknowledgements
                || it.is_sound() && !it.is_old(date.now) && !date.is_before(it.at)
        };
        found.all = found.held.iter().filter(counts).cloned().collect();
        (found, with_news)
    }

    /// Also gives whether a signature was checked in vain.
    fn check(&self, view: &View, (key, text): (&str, &str), topic: Topic) -> (Option<Saved>, bool) {
        let signed = serde_json::from_str(text).ok().filter(|it: &SignedDeclaration| {
            it.declaration.says.topic() == topic && it.declaration.is_within_limits()
        });
        let Some((signed, declarers)) = signed.zip(self.declarers.as_ref()) else {
            return (None, false);
        };
        let declared = declarers.read(signed);
        let noted = text_of(view, &key_in(NOTES, key));
        let note = noted.as_ref().and_then(|it| serde_json::from_str::<Note>(it).ok());
        let is_unknown = declared.key == KeyState::Unknown;
        // A refounding may have left out its signer's enrolment. Like a hold, it then stands on one member's word, since
        // it can only make people be looked for: an end whose key is not sound wipes its roll call's count.
        let is_held = (declared.says.protects()
            || matches!(declared.says, Says::EndOfRollCall { .. }))
            && note.as_ref().is_some_and(|it| self.former_fleets.contains(&it.seen.mark.fleet));
        let is_in_place = key_of(&declared) == key;
        let bytes = key.len() + text.len() + noted.map_or(0, |it| key.len() + it.len());
        let counts = is_in_place && (!is_unknown || is_held);
        (counts.then(|| Saved::new(declared, note, bytes)), is_unknown || !is_in_place)
    }
}

fn text_of(view: &View, key: &str) -> Option<String> {
    let Content::Register(Value::Text(text)) = view.get(key)?.content else { return None };
    Some(text)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tidewatch_fleet::{Crypto, MemberId, Now, trial};
    use tidewatch_ledger::trial::{Phone, register};
    use tidewatch_ledger::{Declaration, Place, Register, words};
    use tidewatch_observed::{Action, Config, Output, Recovered, Replica, Update};

    use super::*;

    const NOW: Timestamp = Timestamp(1_800_000_000_000);

    fn ledger() -> Ledger {
        let mut genesis = trial::genesis(&[1; 4]);
        let register = Register::default().amended(&register(1, 1, 2), &genesis.roster()).unwrap();
        genesis.inheritance = Some(Ledger::endow(register));
        Ledger::found(&genesis)
    }

    /// A sighting in the name of `person0`, under the key of p001's that an honest node would give it.
    fn sighting(signer: &str, node: &str, at: Timestamp) -> Update {
        let says = Says::Sighting {
            people: vec!["person1".into()],
            place: Place::Ashore,
            answers: vec![],
        };
        let declaration = Declaration { says, at, is_undated: false, node: node.into() };
        let (id, lines) = (declaration.id(ledger().first_fleet()), declaration.words());
        let signature =
            Phone::pack(words::challenge(id, &lines), Phone::of(signer).answer(id, &lines));
        let key =
            format!("{}{:016x}-{:.12}", folder("p001", Topic::Sightings), !at.0, id.to_string());
        let signed = SignedDeclaration { declaration, person: "person0".into(), signature };
        Update { key, action: Action::Set(Value::Text(serde_json::to_string(&signed).unwrap())) }
    }

    /// What a reader makes of all that p001 has written, at its first read and at its second.
    fn read_twice(updates: &[Update]) -> [Found; 2] {
        let (ledger, key) = (ledger(), trial::member_key(0));
        let (roster, crypto) = (ledger.roster().clone(), Crypto::new(ledger.fleet()));
        let config =
            Config { me: MemberId(0), roster, crypto, former_fleets: vec![], key, seed: [0; 32] };
        let mut liar = Replica::start(config, Recovered::default());
        let (now, out) = (Now { wall: NOW, uptime: Duration::ZERO }, &mut Vec::new());
        liar.write(now, updates, out).unwrap();
        while std::mem::take(out).iter().any(|it| matches!(it, Output::Disk(_))) {
            liar.flushed(now, out);
        }
        let mut checked = Checked::of(&ledger);
        let date = Date { now: NOW, is_sure: true };
        [(); 2].map(|()| checked.read(&liar.view(), Topic::Sightings, date).0)
    }

    #[test]
    fn a_reader_counts_no_sighting_that_is_forged_or_copied() {
        let honest = sighting("person0", "p001", NOW);
        let junk = Update { key: format!("{}junk", honest.key), action: Action::Add(1) };
        let [found, _] = read_twice(&[
            sighting("person1", "p001", Timestamp(NOW.0 - 1)),
            sighting("person0", "p002", NOW),
            Update { key: format!("{}0", honest.key), ..honest.clone() },
            junk,
            honest,
        ]);
        assert_eq!(Vec::from_iter(found.all.iter().map(|it| (it.at, &*it.node))), [(NOW, "p001")]);
    }

    #[test]
    fn a_flood_of_forgeries_is_read_in_parts_and_its_author_is_named_meanwhile() {
        let dated = |signer, ago| sighting(signer, "p001", Timestamp(NOW.0 - ago));
        let forged = (0..FAILURES_MAX as u64 + 1).map(|ago| dated("person1", ago));
        let [first, second] = read_twice(&Vec::from_iter(forged.chain([dated("person0", 1000)])));
        assert_eq!((first.all.len(), first.unread), (0, vec!["p001".into()]));
        assert_eq!((second.all.len(), second.unread), (1, vec![]));
    }
}
