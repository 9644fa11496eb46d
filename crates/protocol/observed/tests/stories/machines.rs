//! Real replicas on disks in memory, with no links but a courier's.
//!
//! The courier is one more replica, started for each errand on a log of just the snapshots that it is to deliver. So a
//! story says exactly who is given what, in any order and however late, and yet all of it arrives as it does in a fleet.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use rand::Rng;
use rand_chacha::ChaCha8Rng;
use tidewatch_fleet::{
    Crypto, Hash, IncarnationId, MemberId, MemberSet, Now, Roster, SecretKey, Timestamp, trial,
};
use tidewatch_mesh::Reading;
use tidewatch_observed::record::{self, Record};
use tidewatch_observed::state::snapshot::Snapshot;
use tidewatch_observed::{
    Briefing, Chore, Config, Envelope, Message, Output, Recovered, Replica, Routes, Vouched,
};

/// The courier is one more.
pub const MEMBERS: usize = 4;
const COURIER: MemberId = MemberId(MEMBERS as u16);
pub const KEYS_MAX: usize = 48;
const TURN: Duration = Duration::from_millis(400);
const TURNS_MAX: usize = 400;
/// Long enough for a flush of what has come, and for a sweep.
const REST: Duration = Duration::from_secs(2);

static FOUNDERS: LazyLock<Roster> = LazyLock::new(|| trial::genesis(&[1; MEMBERS + 1]).roster());

/// By member. The ledger refuses a key that begins like an earlier one.
static KEYS: LazyLock<Vec<Vec<SecretKey>>> = LazyLock::new(|| {
    let of = |member: usize| {
        let drawn = (0..).map(|it| SecretKey::from_seed(Hash::of("key", &(member, it)).0));
        let (keys, mut begun) = ([trial::member_key(member)].into_iter(), BTreeSet::new());
        keys.chain(drawn).filter(|it| begun.insert(it.public().prefix())).take(KEYS_MAX).collect()
    };
    (0..=MEMBERS).map(of).collect()
});

/// What lies beside `data/`.
#[derive(Debug, Clone, Default)]
pub struct Folder {
    /// How many signing keys its member had had before this one.
    pub key: usize,
    pub starts: Vec<IncarnationId>,
    /// So many of those came with it as it was copied.
    pub copied_starts: usize,
}

#[derive(Debug, Clone, Default)]
pub struct Disk {
    pub log: Vec<Vec<u8>>,
    /// The last start that ran on it.
    pub last: Option<IncarnationId>,
}

/// What the order has settled, which every node knows at once.
pub struct Fleet {
    pub roster: Arc<Roster>,
    vouched: Vouched,
    crypto: Crypto,
}

pub struct Machine {
    pub replica: Replica,
    pub folder: Folder,
    pub disk: Disk,
    pub now: Now,
    pub is_live: bool,
    /// Flushes of more than notes of fast clocks. Those never end here, since a wall clock stands still at rest.
    saves: u64,
}

impl Fleet {
    pub fn new() -> Fleet {
        let roster = Arc::new(FOUNDERS.clone());
        Fleet { roster, vouched: Vouched::default(), crypto: Crypto::simulated(Hash::ZERO) }
    }

    /// Gives the new key's number.
    pub fn change_key(&mut self, member: usize) -> usize {
        let roster = Arc::make_mut(&mut self.roster);
        roster.epoch += 1;
        let row = &mut roster.members[member];
        row.former_keys.push(row.key);
        row.key = KEYS[member][row.former_keys.len()].public();
        row.former_keys.len()
    }

    pub fn vouch_for(&mut self, snapshot: &Snapshot) {
        Arc::make_mut(&mut self.vouched).insert((snapshot.author, snapshot.seal.content.half()));
    }

    pub fn boot(
        &self,
        member: usize,
        (mut folder, disk, is_copy): (Folder, Disk, bool),
        wall: Timestamp,
        rng: &mut ChaCha8Rng,
    ) -> Machine {
        let config = Config {
            me: MemberId(member as u16),
            roster: self.roster.clone(),
            crypto: self.crypto.clone(),
            former_fleets: Vec::new(),
            key: KEYS[member][folder.key].clone(),
            seed: rng.random(),
        };
        let (records, starts) = (disk.log.clone(), folder.starts.clone());
        let replica = Replica::start(
            config,
            Recovered {
                records,
                starts,
                is_copy,
                copied_starts: folder.copied_starts,
                ..Recovered::default()
            },
        );
        folder.starts.push(replica.start_id());
        let disk = Disk { last: Some(replica.start_id()), ..disk };
        Machine {
            replica,
            folder,
            disk,
            now: Now { wall, uptime: Duration::ZERO },
            is_live: false,
            saves: 0,
        }
    }

    /// Links a `machine` to a courier that has these snapshots, until it `is_done`. False if it never is.
    pub fn visit(
        &self,
        machine: &mut Machine,
        snapshots: &[Arc<Snapshot>],
        is_done: impl Fn(&Machine) -> bool,
        rng: &mut ChaCha8Rng,
    ) -> bool {
        let log = snapshots.iter().map(|it| record::snapshot(it, &BTreeMap::new())).collect();
        let place = (Folder::default(), Disk { log, last: None }, false);
        let mut courier = self.boot(MEMBERS, place, machine.now.wall, rng);
        let (me, mut mail) = (machine.replica.me(), Vec::new());
        let is_done = (0..TURNS_MAX).any(|_| {
            let mut asked = machine.turn(self, Some(COURIER), std::mem::take(&mut mail), TURN);
            // The courier gives, and takes nothing.
            asked.retain(|it| {
                matches!(it.open(), Some(Message::Request(_) | Message::Subscribe { .. }))
            });
            mail = courier.turn(self, Some(me), asked, TURN);
            mail.retain(|it| matches!(it.open(), Some(Message::Reply(_) | Message::Push { .. })));
            is_done(machine)
        });
        machine.rest(self);
        is_done
    }
}

impl Machine {
    /// With no link, until it has done and flushed all that it meant to.
    pub fn rest(&mut self, fleet: &Fleet) {
        while {
            let saves = self.saves;
            self.turn(fleet, None, Vec::new(), REST);
            self.saves > saves
        } {}
    }

    /// Whether it has all that `snapshot` has.
    pub fn holds(&self, snapshot: &Snapshot) -> bool {
        let wanted = snapshot.manifest().vector;
        let view = self.replica.view();
        let mut held = view.snapshots().iter().filter(|it| it.author == snapshot.author);
        held.any(|it| it.manifest().vector.covers_all(&wanted))
    }

    /// What this start has last signed.
    pub fn tip(&self) -> Option<Arc<Snapshot>> {
        let (view, start) = (self.replica.view(), self.replica.start_id());
        view.snapshots().iter().find(|it| it.seal.place.start == start).cloned()
    }

    pub fn carry_out(&mut self, mut outputs: Vec<Output>) {
        while !outputs.is_empty() {
            let mut is_saved = false;
            for output in std::mem::take(&mut outputs) {
                match output {
                    Output::Disk(Chore::Save(records)) => {
                        let is_a_note = |it: &Vec<u8>| {
                            matches!(record::decode(it), Some((Record::FastClock(..), _)))
                        };
                        self.saves +=
                            u64::from(records.is_empty() || !records.iter().all(is_a_note));
                        self.disk.log.extend(records);
                        is_saved = true;
                    }
                    Output::Disk(Chore::Roll { opening, .. }) => self.disk.log = opening,
                    _ => {}
                }
            }
            is_saved.then(|| self.replica.flushed(self.now, &mut outputs));
        }
    }

    fn turn(
        &mut self,
        fleet: &Fleet,
        peer: Option<MemberId>,
        mail: Vec<Envelope>,
        after: Duration,
    ) -> Vec<Envelope> {
        self.now.uptime += after;
        let mut link = Reading::default();
        for way in [&mut link.up, &mut link.down] {
            (way.capacity_bits_s, way.usable_bits_s) = (100_000_000, 100_000_000);
        }
        let routes = Routes {
            is_live: self.is_live,
            neighbours: MemberSet::from_iter(peer),
            ready: MemberSet::from_iter(peer),
            feeds: vec![peer; MEMBERS + 1],
            down_bits_s: peer.iter().map(|&it| (it, 100_000_000)).collect(),
            round_trip: TURN,
            link,
            ..Routes::default()
        };
        let briefing = Briefing {
            notices: Vec::new(),
            roster: fleet.roster.clone(),
            vouched: fleet.vouched.clone(),
            routes,
            unlinked: MemberSet::from_iter(peer.is_none().then_some(COURIER)),
            mail: peer
                .iter()
                .flat_map(|&from| mail.iter().map(move |it| (from, it.clone())))
                .collect(),
            discards: Vec::new(),
        };
        let mut outputs = Vec::new();
        let report = self.replica.turn(self.now, briefing, &mut outputs);
        assert!(report.equivocations.is_empty(), "an honest node is accused");
        self.carry_out(outputs);
        report.mail.into_iter().map(|it| it.2).collect()
    }
}
