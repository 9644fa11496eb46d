//! Plans made from chance, and from one another.

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};

use super::plan::Hosts;
use super::tree::{Edit, an_edit};
use super::view::Vocabulary;
use super::{Deed, Disks, Forgery, Halves, Kind, Move, Plan, Rule, Taste, Trick};

const MOVES_MAX: usize = 10;
/// From a few rounds, which is cheap, to several checkpoints.
const SECONDS: [u64; 4] = [12, 24, 60, 90];
/// Most moves begin and end at one of so many even steps through a plan, and so coincide.
const STEPS: u64 = 6;
/// The kinds of message that carry events, those that are pushed first.
const WITH_EVENTS: [&str; 4] = ["RoundBlocks", "Parcel", "Events", "Round"];

/// A fresh plan draws from only a few of these, since moves of every sort mostly hide one another.
#[derive(Clone, Copy)]
enum Sort {
    Outage,
    Network,
    Motion,
    Twins,
    Silence,
    Forgery,
    Framing,
    Doctoring,
    Tampering,
    /// A forged line, and a lie in what nobody signs of it or of what cites it.
    ShortCut,
    /// Two forged lines, each shown to half of the fleet.
    Fork,
    /// Events go to only some.
    Partiality,
}

/// Those that need no captured node come first.
const SORTS: [Sort; 12] = [
    Sort::Outage,
    Sort::Network,
    Sort::Motion,
    Sort::Twins,
    Sort::Silence,
    Sort::Forgery,
    Sort::Framing,
    Sort::Doctoring,
    Sort::Tampering,
    Sort::ShortCut,
    Sort::Fork,
    Sort::Partiality,
];

fn sorts(plan: &Plan) -> &'static [Sort] {
    if plan.captured.is_empty() { &SORTS[..4] } else { &SORTS }
}

/// Unless told, small fleets, where a run is cheap and one member more or less decides a quorum.
pub(super) fn plan(founders: Option<usize>, vocabulary: &Vocabulary, rng: &mut impl Rng) -> Plan {
    let founders = founders.unwrap_or(if rng.random() { 4 } else { 7 });
    let mut hosts: Vec<_> = (0..founders).collect();
    hosts.shuffle(rng);
    let spare = (founders - 1) / 3;
    let captured = if rng.random_ratio(3, 4) { spare } else { spare - 1 };
    let rotated = match rng.random_range(0..if captured == 0 { 2 } else { 6 }) {
        0 => &hosts[spare..],
        1 => &hosts[rng.random_range(captured..founders)..],
        _ => &[],
    };
    let is_theft_unknown = rng.random_ratio(1, 4);
    let liable = if is_theft_unknown { &hosts[..spare] } else { &[] };
    let mut plan = Plan {
        seed: rng.random::<u32>().into(),
        founders,
        captured: hosts[..captured].iter().copied().collect(),
        frail: hosts[captured..spare].iter().copied().collect(),
        rotated: rotated.iter().chain(liable).copied().collect(),
        is_theft_unknown,
        is_old: rng.random_ratio(1, 3),
        is_idle: rng.random_ratio(1, 4),
        moves: Vec::new(),
        seconds: pick(&SECONDS, rng),
        persists: rng.random_ratio(1, 3),
    };
    if is_theft_unknown && captured > 0 {
        add_a_move(&mut plan, Sort::Framing, vocabulary, rng);
    }
    let count = rng.random_range(1..=4);
    for sort in Vec::from_iter(sorts(&plan).choose_multiple(rng, count).copied()) {
        (0..rng.random_range(1..=2)).for_each(|_| add_a_move(&mut plan, sort, vocabulary, rng));
    }
    plan
}

/// A few small changes to a plan, which may borrow moves from `mate`.
pub(super) fn child(
    parent: &Plan,
    mate: &Plan,
    vocabulary: &Vocabulary,
    rng: &mut impl Rng,
) -> Plan {
    let mut plan = Plan { seed: rng.random::<u32>().into(), ..parent.clone() };
    for _ in 0..rng.random_range(1..=4) {
        let at = (0..plan.moves.len()).choose(rng);
        match (rng.random_range(0..10), at) {
            (0, Some(at)) => drop(plan.moves.remove(at)),
            (1 | 2, Some(at)) => {
                (plan.moves[at].from, plan.moves[at].until) = span(plan.seconds, rng)
            }
            (3, _) if (mate.founders, &mate.captured) == (plan.founders, &plan.captured) => {
                plan.moves.extend(mate.moves.choose(rng).cloned())
            }
            (4, _) => plan.persists = rng.random_ratio(1, 3),
            _ => {
                let sort = pick(sorts(&plan), rng);
                add_a_move(&mut plan, sort, vocabulary, rng);
            }
        }
    }
    while plan.moves.len() > MOVES_MAX {
        plan.moves.remove(rng.random_range(0..plan.moves.len()));
    }
    plan
}

/// The same run up to this second, when the coalition walks out and leaves the honest as they are.
pub(super) fn deserted(parent: &Plan, seconds: u64) -> Plan {
    Plan { seconds, persists: false, ..parent.clone() }
}

/// The same run up to the first message of this kind, which now meets a new rule. Most turns take
/// the kind's next edit, so that the shallow ones, which change most, are all tried soon.
pub(super) fn aimed(
    parent: &Plan,
    (kind, turn): (&str, usize),
    vocabulary: &Vocabulary,
    rng: &mut impl Rng,
) -> Plan {
    let mut plan = parent.clone();
    let next = vocabulary
        .get(kind)
        .and_then(|edits| edits.iter().nth(turn - turn / 4))
        .filter(|_| turn % 4 != 3);
    let rule = rule(&plan, kind, vocabulary, rng).map(|drawn| Rule {
        is_inward: next.is_none() && drawn.trick == Trick::Echo,
        peers: (0..plan.founders).collect(),
        one_in: 1,
        is_extra: drawn.is_extra && next.is_none(),
        trick: next.map_or(drawn.trick, alteration),
        kind: drawn.kind,
        spares_others: drawn.spares_others,
    });
    plan.moves.extend(rule.map(|rule| Move::throughout(Deed::Tamper(rule))));
    plan
}

fn add_a_move(plan: &mut Plan, sort: Sort, vocabulary: &Vocabulary, rng: &mut impl Rng) {
    let Some(deed) = a_deed(plan, sort, vocabulary, rng) else { return };
    let new = timed(plan, deed, rng);
    // If its node signed too, the forger would mostly be expelled before it had done any harm.
    if let Deed::Forge(Forgery { authors, .. }) = &new.deed
        && rng.random_ratio(3, 4)
    {
        let deed = Deed::Abstain(authors[authors.len() - 1]);
        plan.moves.push(Move::throughout(deed));
    }
    if let (Sort::Fork, Deed::Forge(first)) = (sort, &new.deed) {
        let audience = (0..plan.founders).filter(|it| !first.audience.contains(it)).collect();
        let deed = Deed::Forge(Forgery { audience, taste: a_taste(rng), ..first.clone() });
        plan.moves.push(Move { deed, ..new });
    }
    if let (Sort::Partiality, Deed::Tamper(first)) = (sort, &new.deed) {
        for kind in WITH_EVENTS.into_iter().filter(|&it| it != first.kind && rng.random()) {
            let deed = Deed::Tamper(Rule { kind: kind.into(), ..first.clone() });
            plan.moves.push(Move { deed, ..new });
        }
    }
    plan.moves.push(new);
    if let Sort::ShortCut = sort {
        let rules = short_cuts(plan, rng).into_iter();
        plan.moves.extend(rules.map(|rule| Move::throughout(Deed::Tamper(rule))));
    }
}

/// Some hosts are misled about events, both those that the coalition makes and those that it hears.
fn short_cuts(plan: &Plan, rng: &mut impl Rng) -> Vec<Rule> {
    let (trick, misled) = (a_short_cut(rng), some(plan, rng));
    let echo = rng
        .random::<bool>()
        .then(|| always(pick(&WITH_EVENTS[..2], rng), &(0..plan.founders).collect(), &Trick::Echo));
    let kinds = if trick == Trick::Abridge { &WITH_EVENTS[..2] } else { &WITH_EVENTS[1..] };
    kinds.iter().map(|kind| always(kind, &misled, &trick)).chain(echo).collect()
}

fn always(kind: &str, peers: &Hosts, trick: &Trick) -> Rule {
    Rule {
        kind: kind.into(),
        is_inward: *trick == Trick::Echo,
        peers: peers.clone(),
        one_in: 1,
        spares_others: false,
        trick: trick.clone(),
        is_extra: false,
    }
}

fn a_short_cut(rng: &mut impl Rng) -> Trick {
    if rng.random() {
        Trick::Abridge
    } else {
        Trick::FalseHint { names: pick(&[0, 1, 2, 60, 1500], rng) }
    }
}

fn a_deed(plan: &Plan, sort: Sort, vocabulary: &Vocabulary, rng: &mut impl Rng) -> Option<Deed> {
    let host = rng.random_range(0..plan.founders);
    let frail = plan.frail.iter().copied().choose(rng);
    let captured = plan.captured.iter().copied().choose(rng);
    Some(match sort {
        Sort::Outage if rng.random_ratio(1, 4) => Deed::Flap(host, rng.random_range(1..=8)),
        Sort::Outage => {
            frail.filter(|_| rng.random_ratio(3, 4)).map_or(Deed::Crash(host), Deed::Wipe)
        }
        Sort::Network if rng.random() => Deed::Cut(some(plan, rng)),
        Sort::Network => Deed::Delay(some(plan, rng), rng.random_range(100..3_000)),
        Sort::Motion => Deed::Motion(rng.random::<u16>().into()),
        Sort::Twins => twins(plan, rng),
        Sort::Silence => Deed::Abstain(captured?),
        Sort::Forgery | Sort::ShortCut => Deed::Forge(forgery(plan, rng)),
        Sort::Fork => Deed::Forge(Forgery { audience: some(plan, rng), ..forgery(plan, rng) }),
        Sort::Partiality => {
            Deed::Tamper(always(pick(&WITH_EVENTS[..2], rng), &some(plan, rng), &Trick::Withhold))
        }
        Sort::Framing => Deed::Frame(
            *plan.rotated.union(&plan.captured).choose(rng)?,
            pick(
                &[
                    Halves::RoundBlocks,
                    Halves::Lists,
                    Halves::ProposalBlocks,
                    Halves::CandidateBlocks,
                    Halves::Attestations,
                    Halves::Accusation,
                ],
                rng,
            ),
        ),
        Sort::Doctoring => Deed::Doctor(captured?),
        Sort::Tampering => {
            Deed::Tamper(rule(plan, vocabulary.keys().choose(rng)?, vocabulary, rng)?)
        }
    })
}

fn timed(plan: &Plan, deed: Deed, rng: &mut impl Rng) -> Move {
    // A rule does nothing until its kind of message comes, and some kinds come only once.
    let is_lasting = matches!(
        deed,
        Deed::Tamper(_) | Deed::Abstain(_) | Deed::Flap(..) | Deed::Delay(..) | Deed::Forge(_)
    ) && rng.random();
    if is_lasting {
        return Move::throughout(deed);
    }
    let (from, until) = span(plan.seconds, rng);
    let has_motion = plan.moves.iter().any(|it| matches!(it.deed, Deed::Motion(_)));
    let awaits_change = has_motion && rng.random_ratio(1, 3);
    let from = if awaits_change { rng.random_range(0..8) } else { from };
    Move { awaits_change, from, until, deed }
}

fn forgery(plan: &Plan, rng: &mut impl Rng) -> Forgery {
    let captured = Vec::from_iter(plan.captured.iter().copied());
    let kinds = [Kind::RoundBlock, Kind::List, Kind::PayloadBlock];
    let count = pick(&[1, 2, 3, 3], rng);
    Forgery {
        kinds: kinds.choose_multiple(rng, count).copied().collect(),
        taste: a_taste(rng),
        authors: (0..rng.random_range(1..=3)).map(|_| pick(&captured, rng)).collect(),
        rounds_back: pick(&[0, 0, 1, 3, 6], rng),
        audience: if rng.random() { some(plan, rng) } else { (0..plan.founders).collect() },
        carries: rng.random(),
    }
}

fn a_taste(rng: &mut impl Rng) -> Taste {
    pick(&[Taste::Honest, Taste::Spiteful, Taste::Random], rng)
}

fn twins(plan: &Plan, rng: &mut impl Rng) -> Deed {
    let audience = some(plan, rng).into_iter().chain(plan.frail.iter().copied());
    let audience = audience.filter(|host| !plan.captured.contains(host)).collect();
    let disks = pick(&[Disks::New, Disks::Old, Disks::Present], rng);
    Deed::Twins { disks, audience, eclipsed: rng.random() }
}

fn rule(plan: &Plan, kind: &str, vocabulary: &Vocabulary, rng: &mut impl Rng) -> Option<Rule> {
    let edits = vocabulary.get(kind)?;
    let trick = match rng.random_range(0..11) {
        0 | 1 => Trick::Withhold,
        10 => Trick::Echo,
        2 => Trick::Hold { ms: pick(&[300, 1_000, 5_000, 20_000], rng) },
        3 | 4 => Trick::Replay { kind: vocabulary.keys().choose(rng)?.clone() },
        _ => alteration(an_edit(edits, rng)?),
    };
    Some(Rule {
        kind: kind.into(),
        is_inward: match trick {
            Trick::Echo => true,
            Trick::Replay { .. } => rng.random(),
            _ => rng.random_ratio(1, 6),
        },
        peers: if rng.random_ratio(2, 3) { (0..plan.founders).collect() } else { some(plan, rng) },
        spares_others: WITH_EVENTS[..2].iter().any(|it| kind.starts_with(it)) && rng.random(),
        one_in: pick(&[1, 1, 1, 2, 8], rng),
        is_extra: trick != Trick::Withhold && rng.random_ratio(1, 4),
        trick,
    })
}

fn alteration(Edit { field, change, .. }: &Edit) -> Trick {
    Trick::Alter { field: field.clone(), change: *change }
}

fn span(seconds: u64, rng: &mut impl Rng) -> (u64, u64) {
    let step = if rng.random_ratio(1, 4) { 1 } else { seconds.div_ceil(STEPS) };
    let steps = seconds.div_ceil(step);
    let from = if rng.random_ratio(1, 4) { 0 } else { rng.random_range(0..steps) };
    let until = if rng.random_ratio(1, 3) { steps } else { rng.random_range(from + 1..=steps) };
    (from * step, until * step)
}

/// From one founder to half of them.
fn some(plan: &Plan, rng: &mut impl Rng) -> Hosts {
    let count = rng.random_range(1..=plan.founders / 2);
    (0..plan.founders).choose_multiple(rng, count).into_iter().collect()
}

fn pick<T: Copy>(choices: &[T], rng: &mut impl Rng) -> T {
    choices[rng.random_range(0..choices.len())]
}
