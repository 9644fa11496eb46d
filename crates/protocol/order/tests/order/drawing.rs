//! Histories of four equal members, a to d, as text. Any three are a quorum.
//!
//! | Line | Means |
//! |---|---|
//! | `a4 b4 d4' <- C2 x` | Round blocks of round 4 that cite the list `C2` and the payload block `x`. A prime marks a fork. |
//! | `C2 = a2 b2 c2` | c's list of round 2. |
//! | `x = bid d3 on C2` | Or `candidate_block`, for which `1st3` means the first-ranked candidate of round 3. |
//! | `calm 5 9` | In each of those rounds all cite a's list and no payload blocks, and a lists them all. |
//! | `at 400` | Clocks now say so many seconds. |
//!
//! Lists and payload blocks carry their own names.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::Serialize;
use tidewatch_fleet::{
    CheckedAggregate, Crypto, Hash, MemberId, MemberSet, Purpose, Round, Timestamp, trial,
};
use tidewatch_order::{
    Checked, Citation, Count, Leave, List, Next, Order, Parents, PayloadBlock, Role, RoundBlock,
    Slot, Unfit, View, Winner,
};

#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct Name(pub String);

#[derive(Clone)]
enum Event {
    RoundBlock(MemberId, RoundBlock),
    List(Checked<List<Name>>, Parents),
    PayloadBlock(Checked<PayloadBlock<Name>>),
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

pub fn aggregate(author: MemberId, round_block: &RoundBlock) -> CheckedAggregate {
    crypto().sign_aggregate(
        &trial::member_key(author.index()),
        author,
        Purpose::Event,
        round_block.height,
        round_block.hash(),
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
                let role = if role == "bid" { Role::ProposalBlock } else { Role::CandidateBlock };
                let (round, rank) = (round_in(place)?, place[..1].parse::<usize>());
                let author =
                    rank.map_or_else(|_| member(place), |it| view.candidates(round)[it - 1]);
                let payload_block = PayloadBlock {
                    height: view.at(round),
                    slot: Slot { role, author },
                    time: self.clock,
                    list_round: round_in(list)?,
                    list: self.list(list).citation(),
                    load: Name(name.into()),
                };
                let key = trial::member_key(author.index());
                self.name(name, Event::PayloadBlock(Checked::sign(payload_block, &crypto(), &key)));
            }
            [name, "=", ref round_blocks @ ..] => {
                let mut parts = BTreeMap::<Hash, MemberSet>::new();
                for round_block in round_blocks {
                    parts
                        .entry(self.round_block(round_block).hash())
                        .or_default()
                        .insert(member(round_block));
                }
                let (parents, author) = (Parents(parts.into_iter().collect()), member(name));
                let (height, members) =
                    (view.at(round_in(name)?), members(&round_blocks.join(" ")));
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
                let (round_blocks, cited) = line.split_once("<-").unwrap_or((line, ""));
                let (mut list, mut payload_blocks) = (None, Vec::new());
                for name in cited.split_whitespace() {
                    match self.events.get(name)? {
                        Event::List(it, _) => list = Some(it.citation()),
                        Event::PayloadBlock(it) => payload_blocks.push((it.slot, it.hash())),
                        Event::RoundBlock(..) => return None,
                    }
                }
                payload_blocks.sort();
                for name in round_blocks.split_whitespace() {
                    let time = Timestamp(self.clock.0 + name.matches('\'').count() as u64);
                    let round_block = RoundBlock {
                        height: view.at(round_in(name)?),
                        time,
                        list,
                        payload_blocks: payload_blocks.clone().into(),
                    };
                    self.name(name, Event::RoundBlock(member(name), round_block));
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

    pub fn round_block(&self, name: &str) -> &RoundBlock {
        let Some(Event::RoundBlock(_, round_block)) = self.events.get(name) else {
            panic!("no beat {name}")
        };
        round_block
    }

    pub fn list(&self, name: &str) -> &Checked<List<Name>> {
        let Some(Event::List(list, _)) = self.events.get(name) else { panic!("no list {name}") };
        list
    }

    pub fn payload_block(&self, name: &str) -> &Checked<PayloadBlock<Name>> {
        let Some(Event::PayloadBlock(payload_block)) = self.events.get(name) else {
            panic!("no cargo {name}")
        };
        payload_block
    }

    pub fn name_of(&self, list: Option<Citation>) -> &str {
        let is_it = |name: &&String| matches!(&self.events[*name], Event::List(it, _) if Some(it.citation()) == list);
        self.names.iter().find(is_it).map_or("none", String::as_str)
    }

    /// A list comes spelt out.
    pub fn offer(&self, view: &mut View<Name>, name: &str, leave: Leave) -> Result<(), Unfit> {
        match &self.events[name] {
            Event::RoundBlock(by, round_block) => view
                .take_round_blocks_of(
                    &members(name),
                    round_block,
                    &aggregate(*by, round_block),
                    leave,
                )
                .map(drop),
            Event::List(list, parents) => view.take_list(list, Some(parents), leave).map(drop),
            Event::PayloadBlock(payload_block) => {
                view.take_payload_block(payload_block, leave).map(drop)
            }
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
        let payload_block = self.payload_block(name);
        match view.verdicts(Count::first(payload_block.height.round), payload_block.slot).next() {
            Some((row, vote)) if vote == Some(payload_block.hash()) => {
                format!("elected in row {row}")
            }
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
