//! One life, and what must hold in it: no key signs twice, no request is granted twice, what a disk has saved
//! is ordered if that disk runs again, and a disk that has only lost power or been moved keeps its vote.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use tempfile::TempDir;
use tidewatch_fleet::{Crypto, Genesis, Hash, RULES, RULES_NEWEST, trial};
use tidewatch_host::files;
use tidewatch_ledger::{Act, Approval, Approved, Decision, Motion, Refounding, Request, Retracted};
use tidewatch_storage::folder::{self, Folder};

use crate::fleet::{Fleet, VOTERS};
use crate::shelf::{Kept, Kind, TIDEWATCH, run};

/// The host whose folder it is. The first is never touched, and gives the order.
const OURS: usize = VOTERS - 1;
/// Enough for the ledger to forget every earlier key.
const FLOOD_KEYS: usize = 4200;

#[derive(Debug, Clone, Copy)]
enum Step {
    Work,
    Flood,
    Upgrade,
    NewKey,
    NewMachine,
    Refound,
}

/// What the fleet is like when a mishap strikes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Weather {
    Calm,
    Cut,
    /// It needs our vote, and only a member that is dark has the last that we signed.
    Stall,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Mishap {
    PowerCut,
    Move,
    Copy,
    Empty,
    Restore,
}

pub struct Life {
    fleet: Fleet,
    root: TempDir,
    rng: StdRng,
    shelf: Vec<Kept>,
    /// By idempotency key, which is also its turbine: whether it is known to be granted.
    orders: BTreeMap<String, bool>,
    ordered: BTreeSet<Hash>,
    /// On the disk that is in place, and pending.
    saved: Vec<Hash>,
    /// The folder in place is a copy that has never run in this fleet. In a cut nothing tells that from a first start.
    looks_unused: bool,
    names: usize,
}

impl Life {
    pub fn play(seed: u64) {
        // A life makes thousands of flushes.
        let root = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap();
        let genesis = Genesis { rules: RULES, ..trial::genesis(&[1, 1, 1, 1, 0]) };
        let folders = std::array::from_fn(|it| Folder::new(root.path().join(format!("host{it}"))));
        let (fleet, rng) =
            (Fleet::new(folders, genesis.founded, seed), StdRng::seed_from_u64(seed));
        let (shelf, orders, ordered, saved) = Default::default();
        let mut life = Life {
            fleet,
            root,
            rng,
            shelf,
            orders,
            ordered,
            saved,
            looks_unused: false,
            names: 10,
        };
        files::write_json(&life.path("genesis"), &genesis).unwrap();
        (0..VOTERS).for_each(|host| life.install(host, host));
        life.meet_with_a_mishap();

        use Step::*;
        let mut steps = vec![Work, Work, Work, Upgrade, NewKey, NewMachine, Refound];
        steps.extend(seed.is_multiple_of(4).then_some(Flood));
        steps.shuffle(&mut life.rng);
        for step in steps {
            println!("life {seed}: {step:?}");
            life.take(step);
            life.meet_with_a_mishap();
        }
    }

    fn path(&self, name: &str) -> PathBuf {
        self.root.path().join(name)
    }

    fn next_name(&mut self) -> usize {
        self.names += 1;
        self.names
    }

    /// With a key that the seed fixes, in place of the one that the command draws.
    fn install(&mut self, host: usize, key: usize) {
        let (folder, member) = (self.fleet.folders[host].clone(), trial::member(host, 1));
        let words = format!("new node {} --peer {} --dir _", member.name, member.address.unwrap());
        run(TIDEWATCH, &words, &[folder.path()]);
        self.give_key(host, key);
        if host == OURS {
            self.keep(Kind::Backup);
        }
        self.enter_the_fleet(host);
    }

    fn give_key(&self, host: usize, key: usize) {
        let path = self.fleet.folders[host].key_path();
        fs::remove_file(&path).unwrap();
        folder::write_key(&path, &trial::member_key(key)).unwrap();
    }

    /// Runs what a folder still needs, by the guide. `join --via` would have fetched the rosters.
    fn enter_the_fleet(&mut self, host: usize) {
        let (folder, file) = (&self.fleet.folders[host], self.path("genesis"));
        let genesis = folder::read_genesis(&file).unwrap();
        match folder.genesis() {
            Ok(own) if own == genesis => {}
            Ok(_) => {
                let words = "refound adopt _ --dir _ --abandon-later-decisions";
                run(TIDEWATCH, words, &[&self.path("refounding"), folder.path()]);
            }
            Err(_) => {
                folder.save_chain(&self.fleet.folders[0].chain(&genesis).unwrap()).unwrap();
                run(TIDEWATCH, "join --dir _ --genesis _", &[folder.path(), &file]);
            }
        }
    }

    fn take(&mut self, step: Step) {
        match step {
            Step::Work => self.order_work(),
            Step::Flood => self.flood(),
            Step::Upgrade => self.upgrade(),
            Step::NewKey => {
                let key = self.replace_key();
                self.give_key(OURS, key);
                let [first, .., ours] = &self.fleet.folders;
                ours.save_chain(&first.chain(&first.genesis().unwrap()).unwrap()).unwrap();
            }
            Step::NewMachine => {
                let key = self.replace_key();
                fs::remove_dir_all(self.fleet.folders[OURS].path()).unwrap();
                self.install(OURS, key);
            }
            Step::Refound => self.refound(),
        }
    }

    fn enact(&mut self, act: Act) {
        let (folder, epoch) = (self.fleet.folders[0].clone(), self.fleet.status(0).epoch);
        let lapses = self.fleet.time.after(Duration::from_secs(3600));
        let motion = Motion { act, via: "p001".into(), reason: None, lapses };
        let crypto = Crypto::new(folder.genesis().unwrap().fleet());
        let approved = Approved::by(&crypto, motion, &[0, 1].map(trial::steward_key));
        let request = Request::by("ada", Decision::Motion(approved.into()));
        self.fleet.host(0).propose(request, None).unwrap();
        self.fleet.until("a new roster", |_| folder.successions().unwrap().len() > epoch as usize);
    }

    fn replace_key(&mut self) -> usize {
        self.fleet.stop(OURS);
        let (member, key) = (trial::member(OURS, 1).name, self.next_name());
        self.enact(Act::Rotate {
            member,
            keys: trial::member_key(key).publics().into(),
            stolen: false,
        });
        self.shelf.retain(|it| !it.has_the_key());
        key
    }

    /// The member that never runs is first given a third of the weight.
    fn refound(&mut self) {
        for weight in [1, 2] {
            self.fleet.settle();
            self.enact(Act::Weight { member: trial::member(VOTERS, 0).name, weight });
        }
        self.fleet.run(20);
        let old = folder::read_genesis(&self.path("genesis")).unwrap();
        let draft = self.fleet.host(0).node.draft_refounding().unwrap().unwrap();
        let mut refounding = Refounding { lost: vec![trial::member(VOTERS, 0).name], ..draft };
        let new = refounding.draft(&old).unwrap();
        let (crypto, digest) = (Crypto::new(old.fleet()), Refounding::digest(&new));
        refounding.approvals =
            [0, 1].map(|it| Approval::sign(&crypto, &trial::steward_key(it), digest)).into();
        files::write_json(&self.path("refounding"), &refounding).unwrap();
        files::write_json(&self.path("genesis"), &new).unwrap();
        (0..VOTERS).for_each(|host| self.fleet.stop(host));
        (0..VOTERS).for_each(|host| self.enter_the_fleet(host));
        self.shelf.retain(Kept::has_the_key);
    }

    fn upgrade(&mut self) {
        self.fleet.run(20);
        if self.fleet.host(0).node.ledger().roster().rules < RULES_NEWEST {
            self.enact(Act::Rules { version: RULES_NEWEST });
        }
    }

    /// Rules 6 grant a lockout whose key they may have forgotten.
    fn flood(&mut self) {
        self.upgrade();
        for number in 0..FLOOD_KEYS {
            let name = format!("F{number}x");
            self.fleet.host(number % VOTERS).propose(lockout(&name), Some(name)).unwrap();
            if number % 700 == 699 {
                self.fleet.settle();
            }
        }
    }

    fn order_work(&mut self) {
        let key = format!("T{}", self.next_name());
        self.orders.insert(key, false);
        self.repeat_orders();
    }

    /// As a client does that never got an answer. It gets the first try's, or a plain refusal.
    fn repeat_orders(&mut self) {
        for (key, granted) in &self.orders {
            if let Some(id) = self.fleet.host(OURS).propose(lockout(key), Some(key.clone())) {
                let is_new = !self.ordered.contains(&id) && !self.saved.contains(&id);
                assert!(
                    !(is_new && *granted) || self.looks_unused,
                    "a repeat of {key} was taken for new"
                );
                self.saved.push(id);
            }
        }
    }

    fn keep(&mut self, kind: Kind) {
        let name = self.next_name().to_string();
        let saved = self.saved.clone();
        self.shelf.push(Kept::take(kind, &self.fleet.folders[OURS], self.path(&name), saved));
    }

    fn meet_with_a_mishap(&mut self) {
        use Mishap::*;
        let weather = *[Weather::Calm, Weather::Cut, Weather::Stall, Weather::Stall]
            .choose(&mut self.rng)
            .unwrap();
        let mishap = *[PowerCut, Move, Copy, Empty, Empty, Restore, Restore, Restore]
            .choose(&mut self.rng)
            .unwrap();
        let kind = *[Kind::Backup, Kind::FolderCopy, Kind::DataCopy].choose(&mut self.rng).unwrap();
        println!("  a {kind:?} is kept, and then {mishap:?} in a {weather:?}");
        if !self.fleet.is_running(OURS) {
            self.keep(Kind::Backup);
            if self.rng.random() {
                self.fleet.islands = [0, 0, 0, 1];
                self.fleet.start_all();
                self.repeat_orders();
            }
        }
        self.brew(weather);
        self.keep(kind);
        self.fleet.stop(OURS);
        self.strike(mishap);
        self.fleet.start_all();
        self.repeat_orders();
        let word = Request::by("plant", Decision::Retraction(Retracted::Turbine("W1".into())));
        self.saved.push(self.fleet.host(OURS).propose(word, None).expect("any disk takes this"));
        self.fleet.run(30);
        if matches!(mishap, PowerCut | Move) && weather == Weather::Stall {
            self.fleet.until("a sound disk to vote", |fleet| fleet.status(OURS).voting);
        }
        self.judge();
        self.looks_unused = false;
        self.repeat_orders();
        self.judge();
    }

    fn brew(&mut self, weather: Weather) {
        if weather != Weather::Calm && self.fleet.is_running(OURS) {
            self.fleet.settle();
            self.fleet.islands = [0, 0, 0, 1];
            self.order_work();
            self.fleet.run(60);
            if weather == Weather::Stall {
                self.fleet.islands = [0, 0, 1, 1];
                self.fleet.run(40);
            }
        }
        self.fleet.islands = match weather {
            Weather::Calm => [0, 0, 0, 0],
            Weather::Cut => [0, 0, 0, 1],
            Weather::Stall => [0, 0, 1, 0],
        };
    }

    fn strike(&mut self, mishap: Mishap) {
        match mishap {
            Mishap::PowerCut => {}
            Mishap::Move => {
                let name = self.next_name().to_string();
                fs::rename(self.fleet.folders[OURS].path(), self.path(&name)).unwrap();
                self.fleet.folders[OURS] = Folder::new(self.path(&name));
            }
            Mishap::Copy => {
                self.keep(Kind::FolderCopy);
                self.put_back(self.shelf.len() - 1);
            }
            Mishap::Empty => {
                self.keep(Kind::Volume);
                self.saved.clear();
            }
            Mishap::Restore => {
                // A volume comes back as the very same files, and the oldest folders claim the least.
                let volume = self.shelf.iter().position(|it| it.kind == Kind::Volume);
                let any = self.rng.random_range(0..self.shelf.len());
                let oldest_folders =
                    (0..self.shelf.len()).filter(|&it| self.shelf[it].has_the_key()).take(2);
                let likeliest =
                    Vec::from_iter(volume.into_iter().chain(oldest_folders).chain([any]));
                let chosen = *likeliest.choose(&mut self.rng).unwrap();
                self.put_back(chosen);
            }
        }
    }

    fn put_back(&mut self, place: usize) {
        let kept = self.shelf.remove(place);
        println!("  the {:?} in {} is put back", kept.kind, kept.path.display());
        kept.put_back(&self.fleet.folders[OURS]);
        self.enter_the_fleet(OURS);
        let folder = &self.fleet.folders[OURS];
        let has_run = folder.disk_note(folder.genesis().unwrap().fleet()).last.is_some();
        (self.looks_unused, self.saved) = (kept.has_the_key() && !has_run, kept.saved);
    }

    /// Heals the fleet and reads its order. Each lockout is then released, so that a repeat could be granted.
    fn judge(&mut self) {
        self.fleet.settle();
        let (position, mut order) = (self.fleet.status(0).position, Vec::new());
        while (order.len() as u64) < position {
            order.extend(self.fleet.host(0).archive.page(order.len() as u64, 1000).unwrap());
        }
        self.ordered = BTreeSet::from_iter(order.iter().map(|it| it.proposal.id()));
        self.saved
            .drain(..)
            .for_each(|id| assert!(self.ordered.contains(&id), "{id} was saved, and is lost"));
        order.retain(|it| it.refusal.is_none());
        for (key, granted) in &mut self.orders {
            let asked = lockout(key).decision;
            let mut grants = order.iter().filter(|it| *it.proposal.decision() == asked);
            *granted = grants.next().is_some();
            assert!(grants.next().is_none(), "{key} is granted twice");
            let ours = self.fleet.host(OURS);
            if let Some(lockout) = ours.node.ledger().lockout_on(key).map(|it| it.id) {
                ours.propose(Request::by("ada", Decision::Release { lockout }), None).unwrap();
            }
        }
        self.fleet.settle();
    }
}

fn lockout(turbine: &str) -> Request {
    Request::by("ada", Decision::Lockout { turbine: turbine.into() })
}
