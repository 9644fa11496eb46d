//! Histories of four equal members, a to d, as text. Any three are a quorum.
//!
//! | Line | Means |
//! |---|---|
//! | `a4 b4 d4' <- C2 x` | Beats of round 4 that cite the list `C2` and the cargo `x`. A prime marks a fork. |
//! | `C2 = a2 b2 c2` | c's list of round 2. |
//! | `x = bid d3 on C2` | Or `candidacy`, for which `1st3` means the first-ranked candidate of round 3. |
//! | `calm 5 9` | In each of those rounds all cite a's list and no cargo, and a lists them all. |
//! | `at 400` | Clocks now say so many seconds. |
//!
//! Lists and cargo carry their own names.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::Serialize;
use tidewatch_fleet::{
    CheckedSum, Crypto, Hash, MemberId, MemberSet, Purpose, Round, Timestamp, trial,
};
use tidewatch_order::{
    Beat, Cargo, Checked, Citation, Count, Leave, List, Next, Order, Parents, Role, Slot, Unfit,
    View, Winner,
};

#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct Name(pub String);

#[derive(Clone)]
enum Event {
    Beat(MemberId, Beat),
    List(Checked<List<Name>>, Parents),
    Cargo(Checked<Cargo<Name>>),
}

pub struct Drawing {
    names: Vec<String>,
    events: BTreeMap<String, Event>,
    clock: Timestamp,
}

pub fn crypto() -> Crypto {
    Crypto::simulated(Hash::ZERO)
}

pub fn empty_view(floor: Round) -> View<Name> {
    View::new(Arc::new(trial::genesis(&[1; 4]).roster()), floor)
}

pub fn member(name: &str) -> MemberId {
    MemberId((name.as_bytes()[0].to_ascii_lowercase() - b'a').into())
}

pub fn members(names: &str) -> MemberSet {
    names.split_whitespace().map(member).collect()
}

pub fn letter(member: MemberId) -> char {
    char::from(b'a' + member.0 as u8)
}

pub fn sum(author: MemberId, beat: &Beat) -> CheckedSum {
    crypto().sign_sum(
        &trial::member_key(author.index()),
        author,
        Purpose::Event,
        beat.height,
        beat.hash(),
    )
}

pub fn seconds(count: u64) -> Timestamp {
    Timestamp(count * 1000)
}

fn round_in(name: &str) -> Option<Round> {
    name.trim_end_matches('\'').rsplit(char::is_alphabetic).next()?.parse().ok()
}

pub fn draw(text: &str) -> Drawing {
    let mut drawing = Drawing { names: Vec::new(), events: BTreeMap::new(), clock: seconds(0) };
    for (number, line) in text.lines().enumerate() {
        let drawn = drawing.add(line.split('#').next().unwrap_or(line));
        drawn.unwrap_or_else(|| panic!("line {number} of the drawing makes no sense: {line}"));
    }
    drawing
}

impl Drawing {
    fn add(&mut self, line: &str) -> Option<()> {
        let (view, words) = (empty_view(0), Vec::from_iter(line.split_whitespace()));
        match words[..] {
            ["at", time] => self.clock = seconds(time.parse().ok()?),
            ["calm", first, last] => {
                for k in first.parse::<Round>().ok()?..=last.parse().ok()? {
                    let list =
                        k.checked_sub(2).map_or(String::new(), |below| format!("<- A{below}"));
                    self.add(&format!("a{k} b{k} c{k} d{k} {list}"))?;
                    self.add(&format!("A{k} = a{k} b{k} c{k} d{k}"))?;
                }
            }
            [name, "=", role, place, "on", list] if !self.events.contains_key(role) => {
                let role = if role == "bid" { Role::Bid } else { Role::Candidacy };
                let (round, rank) = (round_in(place)?, place[..1].parse::<usize>());
                let author =
                    rank.map_or_else(|_| member(place), |it| view.candidates(round)[it - 1]);
                let cargo = Cargo {
                    height: view.at(round),
                    slot: Slot { role, author },
                    time: self.clock,
                    list_round: round_in(list)?,
                    list: self.list(list).citation(),
                    load: Name(name.into()),
                };
                let key = trial::member_key(author.index());
                self.name(name, Event::Cargo(Checked::sign(cargo, &crypto(), &key)));
            }
            [name, "=", ref beats @ ..] => {
                let mut parts = BTreeMap::<Hash, MemberSet>::new();
                for beat in beats {
                    parts.entry(self.beat(beat).hash()).or_default().insert(member(beat));
                }
                let (parents, author) = (Parents(parts.into_iter().collect()), member(name));
                let (height, members) = (view.at(round_in(name)?), members(&beats.join(" ")));
                let list = List {
                    height,
                    author,
                    members,
                    digest: parents.digest(),
                    load: Name(name.into()),
                };
                let list = Checked::sign(list, &crypto(), &trial::member_key(author.index()));
                self.name(name, Event::List(list, parents));
            }
            _ => {
                let (beats, cited) = line.split_once("<-").unwrap_or((line, ""));
                let (mut list, mut cargo) = (None, Vec::new());
                for name in cited.split_whitespace() {
                    match self.events.get(name)? {
                        Event::List(it, _) => list = Some(it.citation()),
                        Event::Cargo(it) => cargo.push((it.slot, it.hash())),
                        Event::Beat(..) => return None,
                    }
                }
                cargo.sort();
                for name in beats.split_whitespace() {
                    let time = Timestamp(self.clock.0 + name.matches('\'').count() as u64);
                    let beat = Beat {
                        height: view.at(round_in(name)?),
                        time,
                        list,
                        cargo: cargo.clone().into(),
                    };
                    self.name(name, Event::Beat(member(name), beat));
                }
            }
        }
        Some(())
    }

    fn name(&mut self, name: &str, event: Event) {
        assert!(self.events.insert(name.into(), event).is_none(), "{name} is drawn twice");
        self.names.push(name.into());
    }

    /// In the order of the drawing.
    pub fn names(&self) -> impl Iterator<Item = &str> {
        self.names.iter().map(String::as_str)
    }

    pub fn beat(&self, name: &str) -> &Beat {
        let Some(Event::Beat(_, beat)) = self.events.get(name) else { panic!("no beat {name}") };
        beat
    }

    pub fn list(&self, name: &str) -> &Checked<List<Name>> {
        let Some(Event::List(list, _)) = self.events.get(name) else { panic!("no list {name}") };
        list
    }

    pub fn cargo(&self, name: &str) -> &Checked<Cargo<Name>> {
        let Some(Event::Cargo(cargo)) = self.events.get(name) else { panic!("no cargo {name}") };
        cargo
    }

    pub fn name_of(&self, list: Option<Citation>) -> &str {
        let is_it = |name: &&String| matches!(&self.events[*name], Event::List(it, _) if Some(it.citation()) == list);
        self.names.iter().find(is_it).map_or("none", String::as_str)
    }

    /// A list comes spelt out.
    pub fn offer(&self, view: &mut View<Name>, name: &str, leave: Leave) -> Result<(), Unfit> {
        match &self.events[name] {
            Event::Beat(by, beat) => {
                view.take_beats_of(&members(name), beat, &sum(*by, beat), leave).map(drop)
            }
            Event::List(list, parents) => view.take_list(list, Some(parents), leave).map(drop),
            Event::Cargo(cargo) => view.take_cargo(cargo, leave).map(drop),
        }
    }

    /// Offers all but the `missed` events in the order of the drawing, and keeps what is fit.
    pub fn fill(&self, mut view: View<Name>, missed: &str) -> View<Name> {
        let offered =
            self.names.iter().filter(|name| missed.split_whitespace().all(|it| it != *name));
        offered.for_each(|name| _ = self.offer(&mut view, name, Leave::Unasked));
        view
    }

    pub fn without(&self, missed: &str) -> View<Name> {
        self.fill(empty_view(0), missed)
    }

    pub fn whole(&self) -> View<Name> {
        self.without("")
    }

    /// As "elected in row 2", "passed over in row 1" or "open".
    pub fn outcome(&self, view: &View<Name>, name: &str) -> String {
        let cargo = self.cargo(name);
        match view.verdicts(Count::first(cargo.height.round), cargo.slot).next() {
            Some((row, vote)) if vote == Some(cargo.hash()) => format!("elected in row {row}"),
            Some((row, _)) => format!("passed over in row {row}"),
            None => "open".into(),
        }
    }
}

pub fn winners(order: &mut Order, view: &View<Name>, deadlines: &[Timestamp]) -> Vec<Winner<Name>> {
    let next = || match order.next(view, |_| deadlines.to_vec()) {
        Next::Winner(winner) => Some(winner),
        _ => None,
    };
    std::iter::from_fn(next).collect()
}

/// What each winner after the head of round `last` hands the ledger.
pub fn ordered(view: &View<Name>, last: Round) -> Vec<String> {
    let loads = |it: &Winner<Name>| Vec::from_iter(it.loads().map(|it| it.0.as_str())).join(" ");
    winners(&mut Order::after(last), view, &[]).iter().map(loads).collect()
}
