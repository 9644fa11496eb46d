//! A small disk, and more history than it can hold.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use serde_json::{Value, json};
use tidewatch_client::ClientError;
use tidewatch_fleet::{Hash, MemberId, Timestamp};
use tidewatch_observed::{Label, Parcel, Part};
use tidewatch_storage::disk::{Arrivals, Keeper, Retention, Room, Segments};

use crate::load::Load;
use crate::support::{Fleet, Process, TIDEWATCH, decide, lockout, until};

const DISK_MB: usize = 120;

/// A file system in memory under a node's `data/`, in a namespace that this process holds open.
struct SmallDisk {
    holder: Process,
    data: PathBuf,
}

impl SmallDisk {
    fn under(fleet: &Fleet, node: usize) -> SmallDisk {
        let script = format!(
            "mv data new; mkdir data; mount -t tmpfs -o size={DISK_MB}m none data; cp new/* data; \
             echo mounted; exec cat"
        );
        let mut unshare = Command::new("unshare");
        unshare.args(["--map-root-user", "--mount", "sh", "-ec", &script]);
        let holder = Process::start(unshare.current_dir(fleet.folder(node)));
        holder.prints("mounted");
        let data = format!("/proc/{}/cwd/data", holder.child.id()).into();
        SmallDisk { holder, data }
    }

    fn start(&self, fleet: &mut Fleet, node: usize) {
        let mut enter = Command::new("nsenter");
        enter.args(["--user", "--mount", "--preserve-credentials", "--target"]);
        enter.arg(self.holder.child.id().to_string()).arg(TIDEWATCH);
        fleet.start_with(node, enter);
    }

    /// As another program might, to the last byte.
    fn fill(&self, name: &str) {
        let mut file = File::create(self.data.join(name)).unwrap();
        io::copy(&mut io::repeat(1).take(u64::MAX), &mut file).unwrap_err();
    }

    fn segments(&self, kind: &str) -> usize {
        let entries = fs::read_dir(self.data.join("observed-history")).unwrap().flatten();
        entries.filter(|entry| entry.path().extension().is_some_and(|it| it == kind)).count()
    }
}

/// A fifth of a megabyte that changes no key's size, so that only history grows.
fn report(fleet: &Fleet, node: usize) -> Result<Value, ClientError> {
    let name = &fleet.nodes[node].name;
    let text = || format!("{:032x}", rand::random::<u128>()).repeat(125);
    let update = |n| json!({"key": format!("{name}/{n}"), "set": text()});
    let batch = json!({"updates": (0..50).map(update).collect::<Vec<_>>()});
    // Ten megabytes a second at most, which is 150 times what a whole fleet makes.
    std::thread::sleep(std::time::Duration::from_millis(20));
    fleet.client(node).post("/v1/observed", &batch)
}

/// Each batch has a wait of its own, since a busy machine saves few of them in one.
fn report_until(fleet: &Fleet, is_enough: impl Fn() -> bool) {
    for _ in 0..DISK_MB / 2 {
        (0..20).for_each(|_| until("a batch to be saved", || report(fleet, 0).is_ok()));
        if is_enough() {
            return;
        }
    }
    panic!("twice the disk was not enough");
}

/// Four nodes, of which the first is on a small disk and the last is down: every vote is needed.
fn fleet_that_needs_a_small_disk() -> (Fleet, SmallDisk) {
    let mut fleet = Fleet::found(4);
    for node in 0..4 {
        fleet.configure(node, |config| (config.up_kbit, config.down_kbit) = (None, None));
    }
    let disk = SmallDisk::under(&fleet, 0);
    disk.start(&mut fleet, 0);
    (1..4).for_each(|node| fleet.start(node));
    (0..4).for_each(|node| fleet.await_state(node, "live"));
    fleet.kill(3);
    (fleet, disk)
}

#[test]
fn history_gives_way_and_lockouts_never_stop() {
    let (mut fleet, disk) = fleet_that_needs_a_small_disk();
    let load = Load::on(&fleet);
    // Twice the disk, so the node's own history has to go as well as the fleet's.
    for batch in 0..2 * DISK_MB * 5 {
        until("a batch to be saved", || report(&fleet, usize::from(batch % 4 == 0)).is_ok());
    }
    load.makes_progress();
    assert_eq!(fleet.process(0).lines_with("The disk is full"), [""; 0]);
    assert!(disk.segments("own") + disk.segments("log") > 2, "it keeps what there is room for");
    fleet.start(3);
    load.check(&fleet);
}

#[test]
fn history_that_no_other_node_holds_is_kept_and_telemetry_stops_before_lockouts_do() {
    let mut fleet = Fleet::found(1);
    let disk = SmallDisk::under(&fleet, 0);
    disk.start(&mut fleet, 0);
    fleet.await_state(0, "live");
    let first = json!({"updates": [{"key": "p001/first", "set": 1}]});
    fleet.client(0).post::<Value>("/v1/observed", &first).unwrap();
    let refusal = (0..2 * DISK_MB * 5).find_map(|_| report(&fleet, 0).err());
    assert!(
        matches!(&refusal, Some(ClientError::Problem(it)) if it.code == "disk_low"),
        "{refusal:?}"
    );
    assert_eq!(decide(&fleet.client(0), lockout("T1"))["status"], "final");
    let past: Value = fleet.client(0).get("/v1/observed/history?key=p001/first").unwrap();
    assert_eq!((&past["updates"][0]["update"], &past["gaps"]), (&first["updates"][0], &json!([])));
}

#[test]
fn a_node_whose_disk_something_else_has_filled_makes_room_unaided() {
    let (mut fleet, disk) = fleet_that_needs_a_small_disk();
    let load = Load::on(&fleet);
    // Until it has begun to give up history.
    report_until(&fleet, || disk.segments("own") > 0);

    disk.fill("while-it-runs");
    load.makes_progress();

    fleet.kill(0);
    disk.fill("while-it-is-down");
    disk.start(&mut fleet, 0);
    fleet.start(3);
    fleet.await_state(0, "live");
    load.check(&fleet);
}

/// A stopped node whose disk is over half full of history, all of which it may give up.
fn stopped_with_history() -> (Fleet, SmallDisk) {
    let mut fleet = Fleet::found(1);
    let disk = SmallDisk::under(&fleet, 0);
    disk.start(&mut fleet, 0);
    report_until(&fleet, || disk.segments("log") >= 8);
    fleet.stop(0);
    Segments::at(&disk.data).note_shared(Timestamp(u64::MAX)).unwrap();
    (fleet, disk)
}

#[test]
fn the_fleets_history_goes_before_a_nodes_own() {
    let (_fleet, disk) = stopped_with_history();
    let (room, whole) = (Room::at(&disk.data), disk.segments("log"));
    let (free, _) = room.bytes().unwrap();
    fs::write(disk.data.join("other"), vec![1; free as usize - (1 << 20)]).unwrap();
    // To any other member, all of this is the fleet's. It keeps its own part of every segment.
    room.make(MemberId(1)).unwrap();
    assert!(!room.is_short() && disk.segments("own") > 0);
    assert_eq!(disk.segments("own") + disk.segments("log"), whole);
}

#[test]
fn thinning_does_not_take_the_last_of_a_disk() {
    let (_fleet, disk) = stopped_with_history();
    // None of it may go, so all that can be done is to thin it, and it is all this node's own.
    let history = disk.data.join("observed-history");
    fs::remove_file(history.join(format!("{}.shared", u64::MAX))).unwrap();
    let largest = |kind: &str| {
        let files = fs::read_dir(&history).unwrap().flatten();
        let files = files.filter(|it| it.path().extension().is_some_and(|it| it == kind));
        files.map(|it| it.metadata().unwrap().len()).max().unwrap_or(0)
    };
    let (left, before) = (largest("log") + (64 << 10), disk.segments("own"));
    let room = Room::at(&disk.data);
    let (free, _) = room.bytes().unwrap();
    fs::write(disk.data.join("other"), vec![1; (free - left) as usize]).unwrap();
    assert!(room.is_short() && before == 0, "{before} are thinned already");
    let outcome = room.make(MemberId(0));
    assert!(largest("own") <= left / 2, "it wrote {} of the last {left} bytes", largest("own"));
    assert!(outcome.is_err());
}

#[test]
fn a_disk_that_is_full_to_the_last_byte_is_cleared_without_writing_to_it() {
    let (mut fleet, disk) = stopped_with_history();
    disk.fill("before-retention");
    let room = Room::at(&disk.data);
    room.make(MemberId(0)).unwrap();
    assert!(!room.is_short());

    // A clean stop removes the database's working files, so a start has to make them again.
    disk.fill("before-a-start");
    disk.start(&mut fleet, 0);
    fleet.await_state(0, "live");
    assert_eq!(decide(&fleet.client(0), lockout("T1"))["status"], "final");
}

/// It would get there by failing and starting afresh too, but would refuse writes meanwhile.
#[test]
fn a_start_on_a_full_disk_makes_room_before_it_writes() {
    let (mut fleet, disk) = stopped_with_history();
    disk.fill("by-another");
    disk.start(&mut fleet, 0);
    fleet.await_state(0, "live");
    assert_eq!(decide(&fleet.client(0), lockout("T1"))["status"], "final");
    assert_eq!(fleet.process(0).lines_with("disk is full"), [""; 0]);
}

#[test]
fn history_is_given_up_until_a_start_has_room() {
    let (_fleet, disk) = stopped_with_history();
    disk.fill("by-another");
    let room = Room::at(&disk.data);
    assert!(room.is_full() && room.reclaim() && !room.is_full());
}

/// A disk with so many copies, of a megabyte each, from each of two members.
fn keeper_of(count: usize) -> (Fleet, SmallDisk, Room) {
    let fleet = Fleet::found(1);
    let disk = SmallDisk::under(&fleet, 0);
    fs::create_dir(disk.data.join("observed-history")).unwrap();
    for (name, member) in (0..count).flat_map(|name| [(name, 1), (name, 2)]) {
        let path = disk.data.join(format!("observed-history/{name}.from-{member}"));
        fs::write(path, vec![1; 1 << 20]).unwrap();
    }
    let room = Room::at(&disk.data);
    (fleet, disk, room)
}

/// As another program would.
fn leave_free(disk: &SmallDisk, room: &Room, megabytes: usize) {
    fs::write(disk.data.join("other"), []).unwrap();
    let (free, _) = room.bytes().unwrap();
    fs::write(disk.data.join("other"), vec![1; free as usize - (megabytes << 20)]).unwrap();
}

/// Whether all but the end of a copy of three megabytes is taken.
fn takes(keeper: &mut Keeper, member: u16) -> bool {
    let label = Label { segment: Timestamp(99), content: Hash(rand::random()), bytes: 3 << 20 };
    let part = Part { label, offset: 0, bytes: vec![1; (3 << 20) - 1] };
    !keeper.keep([(MemberId(member), part)].into()).unwrap().is_empty()
}

fn copies(disk: &SmallDisk) -> usize {
    disk.segments("from-1") + disk.segments("from-2")
}

#[test]
fn a_disk_that_another_program_fills_refuses_new_copies_and_deletes_none_across_restarts() {
    let (_fleet, disk, room) = keeper_of(10);
    let start = || Keeper::new(room.clone(), Retention::default());
    let mut first = start();
    assert!(takes(&mut first, 3));
    // Too little for decisions, and then enough for two more copies.
    for (free_mb, taken) in [(4, 0), (10, 0), (29, 2)] {
        leave_free(&disk, &room, free_mb);
        room.make(MemberId(0)).unwrap();
        let took = |keeper: &mut Keeper| (4..50).filter(|&member| takes(keeper, member)).count();
        assert_eq!(took(&mut first) + took(&mut start()), taken, "with {free_mb} MB free");
        assert_eq!(copies(&disk), 20);
    }
    fs::remove_file(disk.data.join("other")).unwrap();
    assert!(takes(&mut first, 50));
}

#[test]
fn copies_of_an_earlier_release_stay_though_the_disk_is_nearly_full_at_the_upgrade() {
    let (_fleet, disk, room) = keeper_of(10);
    leave_free(&disk, &room, 4);
    assert!(!takes(&mut Keeper::new(room, Retention::default()), 3));
    assert_eq!(copies(&disk), 20);
}

#[test]
fn copies_leave_half_of_a_small_disks_room_and_are_still_taken() {
    let (_fleet, disk, room) = keeper_of(10);
    let mut keeper = Keeper::new(room.clone(), Retention::default());
    assert!((3..9).all(|member| takes(&mut keeper, member)));
    assert_eq!(copies(&disk), 20);
    assert!((9..60).all(|member| takes(&mut keeper, member)));
    assert!(room.spare().unwrap() > 40 << 20);
}

/// Otherwise a fleet of such disks could share nothing, and its telemetry would stop for good.
#[test]
fn copies_go_on_rotating_on_a_disk_that_was_always_half_full_and_then_runs_short() {
    let (_fleet, disk, room) = keeper_of(0);
    leave_free(&disk, &room, 60);
    let mut keeper = Keeper::new(room.clone(), Retention::default());
    assert!((3..60).all(|member| takes(&mut keeper, member)));
    assert!(room.spare().unwrap() >= 18 << 20);
    leave_free(&disk, &room, 20);
    assert!(room.is_short() && (60..90).all(|member| takes(&mut keeper, member)));
    assert!(room.bytes().unwrap().0 >= 17 << 20);
}

#[test]
fn a_node_whose_full_disk_holds_only_copies_keeps_them_and_starts_once_it_is_cleared() {
    let (mut fleet, disk, room) = keeper_of(10);
    disk.fill("other");
    assert!(!room.reclaim());
    disk.start(&mut fleet, 0);
    until("the node to say so", || !fleet.process(0).lines_with("disk is full").is_empty());
    fs::remove_file(disk.data.join("other")).unwrap();
    fleet.await_state(0, "live");
    assert_eq!(decide(&fleet.client(0), lockout("T1"))["status"], "final");
    assert_eq!(copies(&disk), 20);
}

fn whole(parcel: &Parcel) -> Vec<u8> {
    let mut bytes = Vec::new();
    while let more @ [_, ..] = parcel.lend(bytes.len() as u64) {
        bytes.extend(more);
    }
    bytes
}

/// Has a keeper take member 0's newest segment.
fn share_the_newest(own: &Segments, kept: &Segments) -> Label {
    let (name, me) = (own.newest().unwrap(), MemberId(0));
    let [parcel] = &own.parcels(name, me).unwrap()[..] else { panic!("it is one parcel") };
    let label = parcel.label();
    kept.keep(&mut Arrivals::default(), me, &Part { label, offset: 0, bytes: whole(parcel) })
        .unwrap();
    assert!(own.note_sent(name, me, &[label], false).unwrap());
    label
}

#[test]
fn history_outlasts_disks_that_all_fill_to_the_last_byte_and_returns_to_its_author() {
    let ((_fleet, author), (_other, keeper, _)) = (stopped_with_history(), keeper_of(0));
    let [own, kept] = [&author, &keeper].map(|it| Segments::at(&it.data));
    let (me, label) = (MemberId(0), share_the_newest(&own, &kept));
    let room = Room::at(&author.data);
    for _ in 0..2 {
        let fills = Vec::from_iter((0..DISK_MB).map(|it| it.to_string()));
        for disk in [&author, &keeper] {
            for fill in &fills {
                disk.fill(fill);
                Room::at(&disk.data).reclaim();
            }
        }
        assert!(own.find(me, (me, label)).is_none(), "its author never gave it up");
        assert!(kept.find(MemberId(1), (me, label)).is_some(), "no disk has it");
        assert_eq!(own.missed(room.for_recalls()), []);
        fills.iter().for_each(|it| fs::remove_file(author.data.join(it)).unwrap());
        for missed in own.missed(room.for_recalls()) {
            if let Some(lent) = kept.find(MemberId(1), missed) {
                own.restore(me, missed, &whole(&lent)).unwrap();
            }
        }
        assert!(own.find(me, (me, label)).is_some(), "it never came back to its author");
    }
}

#[test]
fn a_ticket_outlasts_a_start_on_a_full_disk() {
    let mut fleet = Fleet::found(1);
    let disk = SmallDisk::under(&fleet, 0);
    disk.start(&mut fleet, 0);
    fleet.await_state(0, "live");
    let batch = json!({"updates": [{"key": "p001/n", "add": 1}]});
    let ticket = fleet.client(0).write(&batch, "first", None).unwrap().ticket;
    fleet.kill(0);
    disk.fill("junk");
    disk.start(&mut fleet, 0);
    std::thread::sleep(Duration::from_secs(3));
    fleet.kill(0);
    fs::remove_file(disk.data.join("junk")).unwrap();
    disk.start(&mut fleet, 0);
    fleet.await_state(0, "live");
    assert!(!fleet.client(0).write(&batch, "second", ticket.as_deref()).unwrap().repeat);
}
