//! Drawn stories, with cuts, stalls, lost disks, ended keys, wrong clocks, refoundings, old nodes and a captured node.
//!
//! `STORIES=20000 FIRST_SEED=1000000 cargo test -p tidewatch-muster drawn` plays others.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewatch_fleet::Hash;
use tidewatch_ledger::trial::person;
use tidewatch_ledger::{Place, Says};

use crate::by_dates;
use crate::world::{Decided, Entry, MINUTE, NODES, PEOPLE, Shown, Signed, World};

const STEPS: usize = 120;
const ONCE_FAILED: [u64; 4] = [1_007_597, 1_013_591, 1_017_572, 2_006_743];
const KEYS: usize = 4;
const DAY: i64 = 24 * 60 * MINUTE;

type Count = fn(&World, usize) -> Vec<Option<bool>>;

fn count(world: &World, node: usize) -> Vec<Option<bool>> {
    world.muster(node).iter().map(|it| it.accounted).collect()
}

fn seeds() -> impl Iterator<Item = u64> {
    let number = |name, usual| std::env::var(name).map_or(usual, |it| it.parse().unwrap());
    let first = number("FIRST_SEED", 0);
    (first..first + number("STORIES", 1000)).chain(ONCE_FAILED)
}

/// Whether a supervisor has ended it or a roll call that took its place, as far as `reader` could tell.
fn has_ended(world: &World, reader: usize, id: Hash) -> bool {
    let was_revoked = |end: &Signed| {
        let revokes =
            |it: &Entry| it.decided == Decided::EndKey(end.key) && it.true_time < end.saved;
        world.known_order(reader).iter().any(revokes)
    };
    world.signed.iter().any(|it| match &it.declared.says {
        Says::EndOfRollCall { ends, .. } => ends.contains(&id) && !was_revoked(it),
        Says::RollCall { replaces, .. } => {
            replaces.contains(&id) && has_ended(world, reader, it.declared.id)
        }
        _ => false,
    })
}

/// The oracle. It goes by true time, and by all that has ever reached the reader, whatever has been deleted since.
fn judge(world: &World, reader: usize, counted: &[Option<bool>]) -> Result<(), &'static str> {
    let received = || world.nodes[reader].received.iter().map(|&it| &world.signed[it]);
    let starts = received().filter(|it| matches!(it.declared.says, Says::RollCall { .. }));
    let open = starts.filter(|it| !has_ended(world, reader, it.declared.id));
    let began = open.map(|it| it.saved).max();
    if began.is_some() && counted[0].is_none() {
        return Err("a roll call is lost");
    }
    for who in (0..PEOPLE).filter(|&it| counted[it] == Some(true)) {
        let is_of_them = |it: &Signed, is_taken_back| {
            matches!(&it.declared.says, Says::Sighting { people, place, .. }
                if people.contains(&person(who)) && (*place == Place::Unknown) == is_taken_back)
        };
        let sightings = received().filter(|it| is_of_them(it, false));
        let sighted =
            sightings.filter(|it| world.is_sound(it.key, reader)).map(|it| it.drafted).max();
        if sighted <= began {
            return Err("not sighted since the roll call began");
        }
        if received().any(|it| is_of_them(it, true) && Some(it.saved) > sighted) {
            return Err("not sighted since a taking back");
        }
        let mut crew = 0;
        for entry in world.known_order(reader) {
            let is_later = Some(entry.true_time) > sighted;
            match entry.decided {
                Decided::LockOn(own, _) if own == who && is_later => {
                    return Err("not sighted since a lock");
                }
                Decided::Dispatch(own, _) if own == crew && is_later => {
                    return Err("not sighted since a dispatch");
                }
                Decided::ChangeCrew(own) if own == who => crew ^= 1,
                _ => {}
            }
        }
    }
    Ok(())
}

struct Story {
    world: World,
    chance: ChaCha8Rng,
    /// Apart from `chance`, so that one story can be told with other clocks.
    clocks: ChaCha8Rng,
    unsigned: Vec<Signed>,
}

impl Story {
    fn new(seed: u64, clocks: u64, deletes: bool) -> Story {
        let mut world = World { deletes, is_crowded: seed.is_multiple_of(3), ..World::new() };
        world.nodes[3].is_old = seed.is_multiple_of(4);
        let [chance, clocks] = [seed, !clocks].map(ChaCha8Rng::seed_from_u64);
        Story { world, chance, clocks, unsigned: Vec::new() }
    }

    fn error(&mut self) -> i64 {
        let size = [0, 2 * MINUTE, 120 * MINUTE, 40 * DAY][self.clocks.random_range(0..4)];
        self.clocks.random_range(-size..=size)
    }

    /// Gives a node that it concerns.
    fn step(&mut self) -> usize {
        let error = self.error();
        let Story { world, chance, unsigned, .. } = self;
        let [node, other, author] = [(); 3].map(|()| chance.random_range(0..NODES));
        let (who, two) = (chance.random_range(0..PEOPLE), chance.random_range(0..2));
        let key = chance.random_range(0..KEYS);
        let people = Vec::from_iter((0..PEOPLE).filter(|&it| it == who || chance.random()));
        let mut decide = |decided| {
            world.decide(decided, error.abs());
            world.nodes[node].position = world.order.len();
        };
        let mut draft = None;
        match chance.random_range(0..100) {
            0..5 => decide(Decided::LockOn(who, two)),
            5..8 => decide(Decided::LockOff(who, two)),
            8..10 => decide(Decided::Dispatch(two, who % 2)),
            10..12 => decide(Decided::Clear(two)),
            12..14 => decide(Decided::ChangeCrew(who)),
            14..16 if key > 0 => decide(Decided::EndKey(key)),
            14..18 => decide(Decided::Other),
            18..42 => draft = Some(world.draft_sighting(node, key, &people, ["ashore", "v1"][two])),
            42..47 => draft = Some(world.draft_sighting(node, key, &[who], "unknown")),
            // A roll call of release 0.4.0 lapses by its date.
            47..52 if !world.nodes[node].is_old => {
                draft = Some(world.draft_start(node, key, two == 0));
            }
            52..56 => {
                let mut ends = world.open_ids(node);
                ends.truncate(1 + 7 * two);
                draft = Some(world.draft_end(node, key, ends));
            }
            56..60 if !unsigned.is_empty() => _ = world.save(unsigned.remove(0)),
            47..68 => world.pass(other, node, author),
            68..76 => world.meet(&[node, other]),
            76..82 => world.heal(),
            82..85 => world.close(node),
            85..87 => world.restart(node),
            87 => world.lose_disk(node),
            88 => world.nodes[node].unread = chance.random_range(0..=world.nodes[node].position),
            89..92 => {
                let node = &mut world.nodes[node];
                node.position = chance.random_range(node.position..=world.order.len());
            }
            92..95 => world.nodes[node].clock = error,
            95..97 => world.fleet_time += error,
            97 => self.refound(),
            _ => self.forge_notes(node),
        }
        match draft {
            Some(draft) if self.chance.random_ratio(1, 6) => self.unsigned.push(draft),
            Some(draft) => _ = self.world.save(draft),
            None => {}
        }
        node
    }

    /// The new fleet lacks the end of the order. A survivor brings back its locks, crews and ended keys.
    fn refound(&mut self) {
        let world = &mut self.world;
        let kept = world.order.len().saturating_sub(self.chance.random_range(0..6));
        world.fleet += 1;
        for Entry { decided, .. } in world.order.split_off(kept) {
            if matches!(decided, Decided::LockOn(..) | Decided::Dispatch(..) | Decided::EndKey(_)) {
                world.decide(decided, 0);
            }
        }
        for node in &mut world.nodes {
            (node.position, node.unread) = (node.position.min(kept), node.unread.min(kept));
        }
    }

    /// A captured node says that its old sightings followed all that it has seen since.
    fn forge_notes(&mut self, node: usize) {
        let seen = self.world.seen(node, &Vec::from_iter((0..PEOPLE).map(person)));
        let own = self.world.signed.iter_mut().filter(|it| it.node == node);
        let own = own
            .filter(|it| matches!(it.declared.says, Says::Sighting { place: Place::Ashore, .. }));
        own.filter_map(|it| it.note.as_mut()).for_each(|it| it.seen = seen.clone());
    }

    /// Gives every count, or the first fault.
    fn tell(&mut self, count: Count) -> Result<Vec<Vec<Option<bool>>>, &'static str> {
        let judged = |_| {
            let node = self.step();
            let counted = count(&self.world, node);
            judge(&self.world, node, &counted).map(|()| counted)
        };
        (0..STEPS).map(judged).collect()
    }
}

#[test]
fn nobody_is_accounted_for_unseen_and_after_the_faults_one_sighting_accounts_for_everyone() {
    let mut accounted = 0;
    for seed in seeds() {
        let mut story = Story::new(seed, seed, true);
        let counts = story.tell(count).unwrap_or_else(|fault| panic!("seed {seed}: {fault}"));
        accounted += counts.iter().flatten().filter(|it| **it == Some(true)).count();

        let world = &mut story.world;
        world.nodes.iter_mut().for_each(|it| it.clock = 0);
        world.heal();
        if world.roll_calls(0).open.is_empty() {
            let start = world.draft_start(0, 0, false);
            world.save(start).unwrap();
        }
        let sighting = world.draft_sighting(0, KEYS, &[0, 1, 2, 3], "p1");
        world.save(sighting).unwrap();
        world.heal();
        for Shown { accounted, place, .. } in (0..NODES).flat_map(|it| world.muster(it)) {
            assert_eq!(accounted, Some(true), "seed {seed}");
            assert_ne!(place, "unknown", "seed {seed}");
        }
    }
    // Or a count that never accounted for anybody during the faults would pass.
    assert!(accounted > 20 * seeds().count(), "{accounted}");
}

#[test]
fn no_clock_stall_or_setting_of_the_time_changes_a_count() {
    for seed in seeds() {
        let [one, other] = [seed, seed + 1].map(|it| Story::new(seed, it, false).tell(count));
        let [one, other] =
            [one, other].map(|it| it.unwrap_or_else(|fault| panic!("seed {seed}: {fault}")));
        let differs = one.iter().zip(&other).enumerate().find(|(_, (one, other))| one != other);
        assert_eq!(differs, None, "seed {seed}");
    }
}

#[test]
fn the_oracle_finds_every_kind_of_fault_in_the_count_by_dates() {
    let faults = (0..300).filter_map(|it| Story::new(it, it, false).tell(by_dates::count).err());
    let faults = std::collections::BTreeSet::from_iter(faults);
    assert_eq!(faults.len(), 5, "{faults:?}");
}
