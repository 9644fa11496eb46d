//! Every kind of read has each update that it should, or names the update's author. It is asked *during* faults.

use std::time::Duration;

use tidewatch_fleet::{MemberSet, Timestamp};
use tidewatch_mesh::Capacity;
use tidewatch_observed::history::Query;
use tidewatch_observed::{Asked, Interests, Need};

use super::network::{Network, id, ring};
use super::*;

const THIN: Capacity = Capacity { up_bits_s: 128_000, down_bits_s: 128_000 };
/// What a muster may lack without a word.
const MUSTER_LAG_MAX: Duration = Duration::from_secs(25);

/// One batch, which sets its author's [`serial`] and [`alarm`] to its number.
struct Batch {
    dated: Timestamp,
    receipt: tidewatch_observed::Receipt,
    saved_at: Option<Duration>,
}

struct Story {
    network: Network,
    rng: ChaCha8Rng,
    links: Vec<(usize, usize)>,
    /// By author, of which a start has lost those that it had not saved.
    batches: Vec<Vec<Option<Batch>>>,
    /// By node, when its last cut or long pause ended, or will.
    back_at: Vec<Duration>,
    restarted: MemberSet,
    /// The nodes that are cut off, and the slow disks, each with when that ends.
    cuts: Vec<(usize, Duration)>,
    slow_disks: Vec<(usize, Duration)>,
    /// Those that were drawn, to be shown with a failure.
    faults: Vec<(usize, &'static str, Duration, Duration)>,
    /// Reads of history that are under way.
    histories: Vec<(usize, Query, Asked)>,
}

fn serial(author: usize) -> String {
    format!("p{:03}/serial", author + 1)
}

fn alarm(author: usize) -> String {
    format!("p{:03}/alarm", author + 1)
}

fn lacking(network: &mut Network, reader: usize, keys: &str, need: Need) -> MemberSet {
    let began = network.uptime;
    loop {
        let found = network.nodes[reader].replica.completeness(network.uptime, keys, need);
        if network.uptime >= began + found.wait {
            return found.lacking;
        }
        network.tick();
    }
}

impl Story {
    fn new(seed: u64) -> Story {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let members = rng.random_range(4..8);
        let mut network = Network::ring(members, &[]);
        let links = ring(members, if members > 4 && rng.random() { &[1, 2] } else { &[1] });
        network.link(links.clone());
        if rng.random() {
            network.capacities.insert(rng.random_range(0..members), THIN);
        }
        if rng.random() {
            let interests = Interests { prefixes: Some(Vec::new()), period: None };
            network.nodes[rng.random_range(0..members)].replica.set_interests(interests);
        }
        network.run(10.0);
        Story {
            network,
            rng,
            links,
            batches: (0..members).map(|_| Vec::new()).collect(),
            back_at: vec![Duration::ZERO; members],
            restarted: MemberSet::new(),
            cuts: Vec::new(),
            slow_disks: Vec::new(),
            faults: Vec::new(),
            histories: Vec::new(),
        }
    }

    fn runs(&self, node: usize) -> bool {
        self.network.uptime >= self.network.nodes[node].starved_until
    }

    fn is_cut(&self, node: usize) -> bool {
        self.cuts.iter().any(|it| it.0 == node)
    }

    fn write(&mut self, author: usize) {
        let number = self.batches[author].len() as i64;
        let mut updates = vec![set(&serial(author), number), set(&alarm(author), number)];
        if self.rng.random_ratio(1, 25) {
            updates.extend(noise(author, 5_000, 60, number));
        }
        let (dated, receipt) = (self.network.now().wall, self.network.try_write(author, &updates));
        self.batches[author].push(receipt.ok().map(|receipt| Batch {
            dated,
            receipt,
            saved_at: None,
        }));
    }

    fn fault(&mut self, node: usize) {
        let lasts = Duration::from_millis(self.rng.random_range(500..25_000));
        let until = self.network.uptime + lasts;
        let kind = self.rng.random_range(0..4);
        self.faults.push((
            node,
            ["cut", "pause", "slow disk", "restart"][kind],
            self.network.uptime,
            until,
        ));
        match kind {
            0 if self.cuts.is_empty() => {
                self.cuts.push((node, until));
                self.back_at[node] = self.back_at[node].max(until);
                // Routes outlast a short cut.
                let routes =
                    Vec::from_iter(self.network.nodes.iter().map(|it| it.paths.feeds.clone()));
                self.network.cut_off(|it| it == node);
                self.network.nodes[node].paths.feeds.clone_from(&routes[node]);
            }
            1 => {
                self.network.nodes[node].starved_until = until;
                if lasts > Duration::from_secs(5) {
                    self.back_at[node] = self.back_at[node].max(until);
                }
            }
            2 => {
                self.slow_disks.push((node, until));
                self.network.nodes[node].disk_is_stuck = true;
            }
            3 => {
                self.restarted.insert(id(node));
                self.network.restart(node);
                self.batches[node]
                    .iter_mut()
                    .for_each(|it| _ = it.take_if(|it| it.saved_at.is_none()));
                self.histories.retain(|it| it.0 != node);
            }
            _ => {}
        }
    }

    fn tick(&mut self) {
        self.network.tick();
        let now = self.network.uptime;
        if self.cuts.extract_if(.., |it| now >= it.1).count() > 0 {
            self.network.link(self.links.clone());
        }
        for (node, _) in self.slow_disks.extract_if(.., |it| now >= it.1) {
            self.network.nodes[node].disk_is_stuck = false;
        }
        for (node, batches) in self.network.nodes.iter().zip(&mut self.batches) {
            for it in batches.iter_mut().flatten().filter(|it| Some(it.receipt) <= node.saved) {
                it.saved_at.get_or_insert(now);
            }
        }
    }

    /// The batches of an author that a reader does not show in `key`.
    fn unshown(&self, reader: usize, author: usize, key: &str) -> impl Iterator<Item = &Batch> {
        let shown = match self.network.read(reader, key) {
            Some(Content::Register(Value::Int(number))) => number as usize + 1,
            _ => 0,
        };
        self.batches[author].iter().skip(shown).flatten()
    }

    /// A page has what was saved before the reader's last break, and a muster also all that is not recent.
    fn check_present(&mut self, reader: usize, need: Need) -> Result<(), String> {
        let (now, replica) = (self.network.uptime, &mut self.network.nodes[reader].replica);
        let (named, view) = (replica.completeness(now, "fleet/", need).lacking, replica.view());
        let back_at =
            Some(self.back_at[reader]).filter(|&it| now > it + Duration::from_millis(100));
        let old = (need == Need::RecentUrgent).then(|| now.saturating_sub(MUSTER_LAG_MAX));
        let due = back_at.filter(|&it| now < it + Duration::from_secs(9)).max(old);
        for author in (0..self.batches.len()).filter(|&it| !named.contains(id(it))) {
            // A node that has started waits for what its neighbours hold, but its pages don't name an author that is dark.
            if need == Need::Values && self.restarted.contains(id(reader)) && self.is_cut(author) {
                continue;
            }
            let is_due = |it: &&Batch| it.saved_at.is_some() && it.saved_at < due;
            if view.delay(&alarm(author)).is_none()
                && let Some(it) = self.unshown(reader, author, &alarm(author)).find(is_due)
            {
                let saved_at = it.saved_at;
                return Err(format!("{need:?} at {reader} lacks {author}'s batch of {saved_at:?}"));
            }
        }
        Ok(())
    }

    /// Each batch in the span is held or in a gap, if it was saved before the read, or the span was settled.
    fn check_history(
        &mut self,
        (reader, query, asked): &(usize, Query, Asked),
    ) -> Result<bool, String> {
        let (now, author) = (self.network.uptime, query.author.unwrap().index());
        let found = self.network.nodes[*reader].replica.coverage(now, (query, *asked), &[].into());
        let gaps = found.gaps();
        let is_missing = |it: &&Batch| {
            (query.to < asked.settled || it.saved_at.is_some_and(|it| it < asked.uptime))
                && it.dated <= query.to
                && !gaps.iter().any(|gap| (gap.from..=gap.to).contains(&it.dated))
        };
        match self.unshown(*reader, author, &serial(author)).find(is_missing) {
            Some(it) if author != *reader => {
                Err(format!("{query:?} at {reader} lacks the batch of {:?}: {gaps:?}", it.dated))
            }
            _ => Ok(now < asked.uptime + found.wait),
        }
    }

    fn read(&mut self, reader: usize) -> Result<(), String> {
        let wall = self.network.now().wall;
        match self.rng.random_range(0..4) {
            0 => self.check_present(reader, Need::Values),
            1 => self.check_present(reader, Need::RecentUrgent),
            kind => {
                let author = self.rng.random_range(0..self.batches.len());
                let ended = wall.before(Duration::from_millis(self.rng.random_range(0..20_000)));
                let to = if kind == 2 { Timestamp(u64::MAX) } else { ended };
                let query = Query { to, ..Query::of(&serial(author), Some(id(author))) };
                self.histories.push((reader, query, self.network.asked()));
                Ok(())
            }
        }
    }

    fn play(&mut self) -> Result<(), String> {
        let members = self.batches.len();
        // A node that is read all the time asks for more heads, which would hide a fault.
        let reads_one_in = [2, 10, 50][self.rng.random_range(0..3)];
        for _ in 0..2_000 {
            self.tick();
            let node = self.rng.random_range(0..members);
            if self.runs(node) {
                self.rng.random_ratio(1, 12).then(|| self.write(node));
                self.rng.random_ratio(1, 200).then(|| self.fault(node));
            }
            // The API answers no plain read until then.
            let answers =
                self.runs(node) && self.network.nodes[node].replica.progress().has_caught_up;
            if answers && self.rng.random_ratio(1, reads_one_in) {
                self.read(node)?;
            }
            for read in std::mem::take(&mut self.histories) {
                if !self.runs(read.0) || self.check_history(&read)? {
                    self.histories.push(read);
                }
            }
        }
        while (0..members).any(|it| self.is_cut(it) || !self.runs(it))
            || !self.slow_disks.is_empty()
        {
            self.tick();
        }
        // A thin link has minutes of the large batches to fetch.
        let (reader, due) =
            (self.rng.random_range(0..members), self.network.uptime + Duration::from_secs(300));
        loop {
            self.network.run(20.0);
            let named = [Need::Values, Need::RecentUrgent]
                .map(|need| lacking(&mut self.network, reader, "", need));
            let absent = self.network.coverage(reader, &Query::of("fleet/r", None), None).absent;
            match named.iter().all(MemberSet::is_empty) && absent.is_empty() {
                true => return Ok(()),
                false if self.network.uptime < due => {}
                false => return Err(format!("{reader} still names {named:?} and {absent:?}")),
            }
        }
    }
}

#[test]
fn every_read_during_drawn_faults_has_each_saved_update_or_names_its_author() {
    let failures = Vec::from_iter(seeds(0..100).filter_map(|seed| {
        let mut story = Story::new(seed);
        story.play().err().map(|it| {
            format!("seed {seed}, at {:?}: {it}. {:?}", story.network.uptime, story.faults)
        })
    }));
    assert!(failures.is_empty(), "{} stories failed:\n{}", failures.len(), failures.join("\n"));
}

/// The last of five nodes returns from a cut on a thin link, and is ten seconds into fetching the first one's writes.
fn returned_on_a_thin_link(has_written_before: bool) -> Network {
    let mut network = Network::ring(5, &[1, 2]);
    has_written_before.then(|| network.write(0, &[set("p001/gas", 1)]));
    network.run(30.0);
    let links = network.links();
    network.cut_off(|node| node == 4);
    for part in 0..3 {
        let keys = noise(0, 9_000, 60, part).into_iter();
        network.write(
            0,
            &Vec::from_iter(keys.map(|it| Update { key: format!("{}/{part}", it.key), ..it })),
        );
    }
    network.write(0, &[set("p001/gas", 90), insert("fleet/alarms", "GAS")]);
    network.run(10.0);
    network.capacities.insert(4, Capacity { up_bits_s: 64_000, down_bits_s: 64_000 });
    network.link(links);
    network.run(10.0);
    network
}

fn lags(network: &mut Network) -> bool {
    lacking(network, 2, "", Need::RecentUrgent).contains(id(0))
}

#[test]
fn an_author_is_lacking_after_a_long_cut_until_what_it_wrote_meanwhile_has_come() {
    for cut_off in [0, 2] {
        let mut network = Network::ring(5, &[1]);
        // A start is a break too, after which every author is lacking until it has been heard.
        network.run(10.0);
        for step in 0..60 {
            network.write(0, &[set(&alarm(0), step)]);
            network.run(1.0);
            assert!(!lags(&mut network), "at step {step}");
        }
        let links = network.links();
        network.cut_off(|it| it == cut_off);
        network.write(0, &[set(&alarm(0), -1)]);
        network.run(40.0);
        assert!(lags(&mut network));
        network.link(links);
        let due = network.uptime + Duration::from_secs(30);
        while lags(&mut network) {
            assert!(network.uptime < due, "it still lags");
            network.tick();
        }
        assert_eq!(network.read(2, &alarm(0)), register(-1));
    }
}

#[test]
fn an_author_is_lacking_after_a_pause_that_has_left_the_routes_as_they_were() {
    let mut network = Network::ring(5, &[1]);
    network.run(30.0);
    network.uptime += Duration::from_secs(600);
    network.run(1.0);
    // A read may wait for the author. This asks what is known before any wait.
    let found = network.nodes[2].replica.completeness(network.uptime, "", Need::RecentUrgent);
    assert!(found.lacking.contains(id(0)));
    network.run(30.0);
    assert!(!lags(&mut network));
}

#[test]
fn an_empty_page_names_an_author_whose_first_writes_have_yet_to_come() {
    let mut network = returned_on_a_thin_link(false);
    network.run(30.0);
    assert_eq!(network.read(4, "p001/gas"), None);
    let names_it = ["p001/", "p001/gas", "fleet/", "", "p002/"]
        .map(|keys| lacking(&mut network, 4, keys, Need::Values).contains(id(0)));
    assert_eq!(names_it, [true, true, true, true, false]);
}

#[test]
fn a_value_that_is_known_to_be_old_stays_delayed_when_the_link_drops() {
    let mut network = returned_on_a_thin_link(true);
    let links = network.links();
    network.cut_off(|node| node == 4);
    network.run(300.0);
    let shown = |it: &Network| it.nodes[4].replica.view().get("p001/gas").unwrap();
    assert!(Some(shown(&network).content) == register(1) && shown(&network).delay.is_some());
    network.capacities.clear();
    network.link(links);
    network.settle(all, 120);
    network.run(10.0);
    assert_eq!((Some(shown(&network).content), shown(&network).delay), (register(90), None));
}

#[test]
fn a_healthy_fleet_is_complete_for_every_read_and_its_pages_cost_no_proof() {
    const MEMBERS: usize = 60;
    let mut network = Network::ring(MEMBERS, &[1, 2, 3, 8, 16, 24]);
    (0..MEMBERS).for_each(|node| network.write(node, &[set(&alarm(node), 0)]));
    network.run(60.0);
    let bytes_in_a_minute =
        |network: &mut Network, are_busy: bool, read: fn(&mut Network) -> bool| {
            let bytes = |it: &Network| it.nodes.iter().map(|it| it.enquiry_bytes).sum::<usize>();
            let (began, before) = (network.uptime, bytes(network));
            while network.uptime < began + Duration::from_secs(60) {
                for node in (0..MEMBERS).filter(|_| are_busy) {
                    network
                        .try_write(node, &[set(&alarm(node), network.uptime.as_secs() as i64)])
                        .unwrap();
                }
                assert!(read(network), "at {:?}", network.uptime);
                network.run(3.0);
            }
            let spent = bytes(network) - before;
            network.run(40.0);
            spent
        };
    let reads: [fn(&mut Network) -> bool; 3] = [
        |it| lacking(it, 30, "", Need::Values).is_empty(),
        |it| lacking(it, 30, "", Need::RecentUrgent).is_empty(),
        |it| it.coverage(30, &Query::of("p001/r", Some(id(0))), None).gaps().is_empty(),
    ];
    let [pages, musters, histories] = reads
        .map(|read| [false, true].map(|are_busy| bytes_in_a_minute(&mut network, are_busy, read)));
    println!("bytes a minute over all hops, idle and busy: {pages:?}, {musters:?}, {histories:?}");
    assert_eq!(pages, [0, 0]);
    assert!(musters[0] < 2_000 * MEMBERS && musters[1] < 500 * MEMBERS, "{musters:?}");
    assert!(histories.iter().all(|&it| it < 10_000), "{histories:?}");
}

#[test]
#[ignore = "it measures, and takes minutes"]
fn measure_what_proofs_cost_among_480() {
    const MEMBERS: usize = 480;
    let mut network = Network::ring(MEMBERS, &[1, 3, 9, 27, 81, 200]);
    (0..MEMBERS).for_each(|node| _ = network.try_write(node, &[set(&alarm(node), 0)]));
    network.run(150.0);
    network.capacities.insert(31, Capacity { up_bits_s: 64_000, down_bits_s: 64_000 });
    for reader in [30, 31] {
        for need in [Need::Values, Need::RecentUrgent] {
            let bytes = |it: &Network| it.nodes[reader].enquiry_bytes;
            let (began, before, mut named) = (network.uptime, bytes(&network), Vec::new());
            while network.uptime < began + Duration::from_secs(45) {
                named.push(lacking(&mut network, reader, "", need).len());
                network.run(5.0);
            }
            let rate = (bytes(&network) - before) as u64 / (network.uptime - began).as_secs();
            println!("{need:?} at {reader}: {rate} bytes a second, and it names {named:?}");
        }
        let began = network.uptime;
        let gaps = network.coverage(reader, &Query::of("fleet/r", None), None).gaps().len();
        println!(
            "A shared key's history at {reader}: {gaps} gaps after {:?}",
            network.uptime - began
        );
        network.run(30.0);
    }
}
