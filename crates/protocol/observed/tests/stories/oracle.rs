//! What a reader may be shown, worked out from what clients were told. It imports nothing of the crate.
//!
//! It knows what no node can: the true order of all writes, and which of them each node had been given. It has no
//! starts, dots, tombstones, horizons or snapshots.

use std::collections::{BTreeMap, BTreeSet};

/// Each add to a counter is another power of eight, so a sum shows how often each was counted.
pub const DIGIT_BITS: u32 = 3;

/// Writes, by the order in which they were made.
pub type Writes = BTreeSet<usize>;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Verb {
    Set {
        value: i64,
        unit: Option<&'static str>,
        limit: Option<u32>,
    },
    Mark(&'static str),
    Add(i64),
    Insert(char),
    Remove(char),
    Delete,
    /// A client does not say these. A reading that gives one leaves it for later readings too.
    Unit(&'static str),
    Limit(u32),
}

/// A batch that was saved. One with no updates is a node's own tidying.
#[derive(Debug, Default)]
pub struct Write {
    pub member: usize,
    /// It changes whenever the member's process does.
    pub life: usize,
    /// By the member's clock.
    pub time: u64,
    pub seen: Writes,
    pub updates: Vec<(String, Verb)>,
    /// Those whose receipts the node had no room for.
    pub evicted: Writes,
}

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Shown {
    /// A register's value or a counter's sum.
    pub number: Option<i128>,
    pub elements: BTreeSet<char>,
    pub unit: Option<String>,
    pub limit: Option<u32>,
    pub mark: Option<&'static str>,
    pub in_doubt: bool,
    pub other_numbers: BTreeSet<i128>,
    pub doubted_elements: BTreeSet<char>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    Exact,
    /// It is right but for what one member took away of another's, while the reader lacks something they had.
    Lagging,
    InDoubt,
}

/// One update of one key.
#[derive(Debug, Clone, Copy, PartialEq)]
struct Fact {
    order: usize,
    write: usize,
    verb: Verb,
}

#[derive(Default)]
pub struct Oracle {
    pub writes: Vec<Write>,
    facts: BTreeMap<String, Vec<Fact>>,
}

/// Facts that must show, facts that may, and facts that some write has ended.
#[derive(Clone, Copy)]
struct Standing<'a> {
    firm: &'a [Fact],
    loose: &'a [Fact],
    over: &'a [Fact],
}

impl Oracle {
    pub fn note(&mut self, write: Write) -> usize {
        for (key, verb) in &write.updates {
            let words = match *verb {
                Verb::Set { unit, limit, .. } => [unit.map(Verb::Unit), limit.map(Verb::Limit)],
                _ => [None, None],
            };
            let facts = self.facts.entry(key.clone()).or_default();
            for verb in [*verb].into_iter().chain(words.into_iter().flatten()) {
                facts.push(Fact { order: facts.len(), write: self.writes.len(), verb });
            }
        }
        self.writes.push(write);
        self.writes.len() - 1
    }

    pub fn keys(&self) -> impl Iterator<Item = &String> {
        self.facts.keys()
    }

    pub fn authors(&self, key: &str) -> impl Iterator<Item = usize> {
        self.facts[key].iter().map(|it| self.member(it))
    }

    /// Of a reader that has been given the writes `held`. None if it is wrong. A key's last letter is its type's first.
    pub fn judge(&self, key: &str, held: &Writes, shown: &Shown) -> Option<Verdict> {
        let facts = among(&self.facts[key], |it| held.contains(&it.write));
        let is_ended_by_its_own = |old: &Fact| {
            facts.iter().any(|new| self.member(new) == self.member(old) && self.ends(new, old))
        };
        let content = among(&facts, |it| !matches!(it.verb, Verb::Remove(_) | Verb::Delete));
        let left = among(&content, |it| !is_ended_by_its_own(it));
        let standing = among(&left, |old| !facts.iter().any(|new| self.ends(new, old)));
        let fits = |standing: Standing| match key.as_bytes().last() {
            Some(b'r') => self.fits_register(shown, standing),
            Some(b's') => fits_set(shown, standing),
            _ => self.fits_counter(key, held, shown, standing),
        };
        let verdict = |sure| Some(if shown.in_doubt { Verdict::InDoubt } else { sure });
        if fits(Standing { firm: &standing, loose: &[], over: &[] }) {
            return verdict(Verdict::Exact);
        }
        // Authors arrive in any order. So until a reader has all that they had, what one member ended of
        // another's may or may not have gone, and a mark may miss a value that is over.
        let enders = |old: Fact| self.facts[key].iter().filter(move |new| self.ends(new, &old));
        let loose = among(&left, |old| enders(*old).any(|it| self.member(it) != self.member(old)));
        let firm = among(&standing, |it| !loose.contains(it));
        let over = among(&left, |old| enders(*old).next().is_some());
        let may_lag = !self.is_whole(key, held);
        verdict(Verdict::Lagging)
            .filter(|_| may_lag && fits(Standing { firm: &firm, loose: &loose, over: &over }))
    }

    /// Whether a reader doubts only elements that another member did remove, while it lacks part of what that remover
    /// had. It may then hold the remover's tally in place of a tombstone, and a tally calls for this doubt.
    pub fn doubts_only_removed(&self, key: &str, held: &Writes, shown: &Shown) -> bool {
        let facts = among(&self.facts[key], |it| held.contains(&it.write));
        let is_ahead = |remover| {
            let mut writes = held.iter().map(|&it| &self.writes[it]);
            writes.any(|it| it.member == remover && !it.seen.is_subset(held))
        };
        let was_removed = |element| {
            let inserts = among(&facts, |it| matches!(it.verb, Verb::Insert(it) if it == element));
            let is_removed = |old: &Fact| {
                let mut removers =
                    facts.iter().filter(|new| self.ends(new, old)).map(|it| self.member(it));
                removers.any(|it| it != self.member(old) && is_ahead(it))
            };
            inserts.iter().any(is_removed)
        };
        !self.is_whole(key, held)
            && !shown.doubted_elements.is_empty()
            && shown.doubted_elements.iter().copied().all(was_removed)
    }

    fn member(&self, fact: &Fact) -> usize {
        self.writes[fact.write].member
    }

    /// Whether a client that makes `new` means `old` to be over.
    fn ends(&self, new: &Fact, old: &Fact) -> bool {
        let is_own = self.member(new) == self.member(old);
        let is_meant = match (new.verb, old.verb) {
            (Verb::Delete, _) => true,
            (Verb::Set { .. }, Verb::Set { .. }) => true,
            (Verb::Set { .. } | Verb::Mark(_), Verb::Mark(_)) => true,
            (Verb::Unit(_), Verb::Unit(_)) | (Verb::Limit(_), Verb::Limit(_)) => true,
            (Verb::Remove(removed), Verb::Insert(inserted)) => removed == inserted,
            // A member's last word on an element stands for all its earlier ones.
            (Verb::Insert(again), Verb::Insert(inserted)) => is_own && again == inserted,
            _ => false,
        };
        is_meant
            && match is_own {
                true => new.order > old.order,
                false => self.writes[new.write].seen.contains(&old.write),
            }
    }

    /// Whether `held` has all that the authors of its writes had of this key.
    fn is_whole(&self, key: &str, held: &Writes) -> bool {
        let tidyings = (0..self.writes.len()).filter(|&it| self.writes[it].updates.is_empty());
        let bearing = Writes::from_iter(self.facts[key].iter().map(|it| it.write).chain(tidyings));
        let lacked = &bearing - held;
        bearing.intersection(held).all(|&it| self.writes[it].seen.is_disjoint(&lacked))
    }

    fn fits_register(&self, shown: &Shown, Standing { firm, loose, over }: Standing) -> bool {
        (0..1u64 << loose.len()).any(|choice| {
            let chosen = loose.iter().zip(0..).filter(|(_, at)| choice >> at & 1 == 1);
            self.is_read_from(
                shown,
                &Vec::from_iter(firm.iter().chain(chosen.map(|it| it.0))),
                over,
            )
        })
    }

    fn is_read_from(&self, shown: &Shown, standing: &[&Fact], over: &[Fact]) -> bool {
        let last = |is_wanted: &dyn Fn(&Fact) -> bool| {
            let wanted = standing.iter().copied().filter(|it| is_wanted(it));
            wanted.max_by_key(|it| (self.writes[it.write].time, self.member(it)))
        };
        let Some(set @ &Fact { verb: Verb::Set { value, mut unit, mut limit }, .. }) =
            last(&|it| matches!(it.verb, Verb::Set { .. }))
        else {
            return shown.in_doubt || shown.number.is_none();
        };
        if shown.in_doubt {
            return shown.number == Some(value.into())
                || shown.other_numbers.contains(&value.into());
        }
        if let Some(Verb::Unit(kept)) =
            last(&|it| matches!(it.verb, Verb::Unit(_))).map(|it| it.verb)
        {
            unit = unit.or(Some(kept));
        }
        if let Some(Verb::Limit(kept)) =
            last(&|it| matches!(it.verb, Verb::Limit(_))).map(|it| it.verb)
        {
            limit = limit.or(Some(kept));
        }
        let marks = |mark: &Fact| {
            let [marker, setter] = [mark, set].map(|it| &self.writes[it.write]);
            marker.member == setter.member
                || marker.seen.contains(&set.write)
                || marker.time > setter.time
        };
        let mark = last(&|it| matches!(it.verb, Verb::Mark(_)) && marks(it)).map(|it| it.verb);
        (shown.mark.map(Verb::Mark) == mark || over.contains(set))
            && shown.number == Some(value.into())
            && shown.unit.as_deref() == unit.filter(|it| !it.is_empty())
            && shown.limit == limit
    }

    fn fits_counter(&self, key: &str, held: &Writes, shown: &Shown, standing: Standing) -> bool {
        let mut copies = BTreeMap::<_, Vec<_>>::new();
        for fact in self.facts[key].iter().filter(|it| held.contains(&it.write)) {
            if let Verb::Add(amount) = fact.verb {
                copies.entry(i128::from(amount)).or_default().push(fact);
            }
        }
        let (mut rest, may) = (shown.number.unwrap_or(0), [standing.firm, standing.loose].concat());
        for (amount, same) in copies {
            let count = rest / amount % (1 << DIGIT_BITS);
            rest -= count * amount;
            let may_count =
                |it: &&&Fact| shown.in_doubt || may.contains(it) || self.rides(key, it, &may);
            let most = same.iter().filter(may_count).count() as i128;
            let most = if self.are_out_of_reach(&same, held) { most } else { most.min(1) };
            let least = same.iter().all(|it| standing.firm.contains(it)).into();
            if !(least..=most).contains(&count) {
                return false;
            }
        }
        rest == 0
    }

    /// An add that another member's deletion had not seen keeps its writer's earlier ones.
    fn rides(&self, key: &str, add: &Fact, standing: &[Fact]) -> bool {
        let life = |it: &Fact| self.writes[it.write].life;
        let run = among(&self.facts[key], |it| {
            matches!(it.verb, Verb::Add(_)) && life(it) == life(add) && it.order >= add.order
        });
        let deletions = among(&self.facts[key], |it| it.verb == Verb::Delete);
        for (last, later) in run.iter().zip(&run[1..]) {
            let seen = &self.writes[later.write].seen;
            let was_known = |it: &Fact| match self.member(it) == self.member(add) {
                true => it.order < later.order,
                false => seen.contains(&it.write) && self.is_whole(key, seen),
            };
            if deletions.iter().any(|it| self.ends(it, last) && was_known(it)) {
                return false;
            }
            if standing.contains(later) {
                return true;
            }
        }
        false
    }

    /// One copy's receipt was evicted before it had met another's.
    fn are_out_of_reach(&self, copies: &[&Fact], held: &Writes) -> bool {
        held.iter().any(|&it| {
            let evicted =
                copies.iter().filter(|copy| self.writes[it].evicted.contains(&copy.write));
            (1..copies.len()).contains(&evicted.count())
        })
    }
}

fn fits_set(shown: &Shown, Standing { firm, loose, .. }: Standing) -> bool {
    let has = |facts: &[Fact], element| facts.iter().any(|it| it.verb == Verb::Insert(element));
    let may_show =
        |&it: &char| has(firm, it) || has(loose, it) || shown.doubted_elements.contains(&it);
    let is_shown =
        |it: &Fact| shown.elements.iter().any(|&element| it.verb == Verb::Insert(element));
    firm.iter().all(is_shown) && shown.elements.iter().all(may_show)
}

fn among(facts: &[Fact], is_chosen: impl Fn(&Fact) -> bool) -> Vec<Fact> {
    facts.iter().copied().filter(is_chosen).collect()
}
