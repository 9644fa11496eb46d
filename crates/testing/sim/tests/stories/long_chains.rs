//! Long chains of rosters, and what a survivor takes into a refounded fleet.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tidewatch_fleet::{Crypto, Genesis, SecretKey, codec, trial};
use tidewatch_ledger::Act;
use tidewatch_node::archive::Archive;
use tidewatch_node::{Node, Recovered, Store, first_record};
use tidewatch_sim::{Backup, Crews, Fleet, Layout, PROMISED, Profile, Stewards, Violation};

type Outcome = Result<(), Violation>;

const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// The keys of 400 members are replaced, through `proposers` members at once, while one is away.
/// Those members have no weight and do not run, only so that the test is quick.
fn replace_all_keys(times: u8, proposers: usize) -> Outcome {
    const RUNNING: usize = 32;
    let mut layout = Layout::new(RUNNING + 400, Profile::GEO);
    (layout.vessels, layout.watches_signatures, layout.parallel) = (400, false, true);
    layout.weights[RUNNING..].fill(0);
    let (mut fleet, away) = (Fleet::found(layout, 1), RUNNING - 1);
    (0..away).for_each(|host| fleet.start(host));
    fleet.run(seconds(30))?;
    for time in 0..times {
        for index in RUNNING..RUNNING + 400 {
            let mut seed = [time; 32];
            seed[..8].copy_from_slice(&index.to_le_bytes());
            let (member, keys) =
                (trial::member(index, 0).name, SecretKey::from_seed(seed).publics());
            let act = Act::Rotate { member, keys: keys.into(), stolen: false };
            assert!(Stewards::default().propose(&mut fleet, index % proposers, act));
        }
        while fleet.hosts[0].status(fleet.now()).unwrap().certified_position
            < 400 * u64::from(time + 1)
        {
            assert!(fleet.now() < seconds(3600));
            fleet.run(seconds(1))?;
        }
        let epoch = fleet.hosts[0].status(fleet.now()).unwrap().epoch;
        let mut waited = 0;
        let chain = loop {
            match fleet.hosts[0].archive().unwrap().successions(epoch) {
                Ok(chain) => break chain,
                Err(missing) => assert!(waited < 10, "{missing}"),
            }
            // The epoch may have begun before its succession is certified.
            fleet.run(seconds(1))?;
            waited += 1;
        };
        let longest = chain.windows(16.min(chain.len())).map(codec::encoded_len).max().unwrap();
        println!(
            "{:?}: {epoch} epochs, and 16 successions take up to {longest} bytes",
            fleet.now()
        );
    }
    fleet.start(away);
    fleet.run(PROMISED)?;
    let epoch = |host: usize| fleet.hosts[host].status(fleet.now()).unwrap().epoch;
    assert_eq!(epoch(away), epoch(0));
    Ok(())
}

#[test]
fn a_node_comes_back_after_many_keys_were_replaced_at_once() -> Outcome {
    replace_all_keys(2, 30)
}

#[test]
fn control_a_node_comes_back_after_half_as_many() -> Outcome {
    replace_all_keys(1, 30)
}

#[derive(Clone, Default)]
struct Shared(Arc<Mutex<BTreeMap<Vec<u8>, Vec<u8>>>>);

impl Store for Shared {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        Store::get(&*self.0.lock().unwrap(), key)
    }

    fn put(&mut self, key: &[u8], value: &[u8]) {
        self.0.lock().unwrap().put(key, value)
    }

    fn scan(&self, from: &[u8], to: &[u8], limit: usize) -> Vec<(Vec<u8>, Vec<u8>)> {
        self.0.lock().unwrap().scan(from, to, limit)
    }
}

/// One of seven was away for the second half of the order. The others are lost as it comes back, or a little later.
fn survive(has_time_to_fetch_them: bool) -> Outcome {
    let (mut fleet, survivor) = (Fleet::started(Layout::new(7, Profile::GEO), 1), 0);
    let status = |fleet: &Fleet, host: usize| fleet.hosts[host].status(fleet.now()).unwrap();
    let lock_out = |fleet: &mut Fleet, turbines: std::ops::Range<usize>| {
        turbines.for_each(|it| _ = fleet.lock_out(1 + it % 6, &format!("T{it}")).unwrap().unwrap());
        fleet.run(seconds(60))
    };
    fleet.settle(PROMISED)?;
    lock_out(&mut fleet, 0..130)?;
    fleet.hosts[survivor].crash();
    lock_out(&mut fleet, 130..256)?;
    fleet.run(seconds(60))?;
    fleet.start(survivor);
    while status(&fleet, survivor).certified_position < 256 {
        fleet.step()?;
    }
    fleet.run(seconds(if has_time_to_fetch_them { 10 } else { 0 }))?;
    (1..7).for_each(|host| fleet.hosts[host].crash());
    fleet.run(seconds(30))?;

    let draft = fleet.hosts[survivor].node().unwrap().draft_refounding().unwrap().unwrap();
    // Simulated signatures make no true refounding, and an archive takes only its fleet's id from genesis.
    let (genesis, base) = (Genesis { name: "heir".into(), ..fleet.genesis.clone() }, &draft.ledger);
    let (host, store) = (&fleet.hosts[survivor], Shared::default());
    // What `migrate` keeps of the order depends on the archive alone.
    let (nothing, now) =
        (Recovered { records: Vec::new(), ..Recovered::default() }, host.clock(fleet.now()));
    let (node, _) =
        Node::start(host.config.clone(), nothing, Box::new(BTreeMap::new()), now).unwrap();
    let old = fleet.hosts[survivor].archive().unwrap();
    node.migrate(old, &draft, &genesis, Box::new(store.clone()));

    let mut heir = Archive::open(Box::new(store), &genesis, Crypto::new(genesis.fleet()));
    heir.anchor(base.order());
    let held =
        |archive: &mut Archive| (0..256).filter(|&after| archive.page(after, 1).is_ok()).count();
    let (before, after) = (held(old), held(&mut heir));
    assert_eq!(before, after, "the last holder of {before} entries of 256 has kept {after}");
    Ok(())
}

#[test]
fn a_survivor_with_a_gap_keeps_the_entries_that_it_has() -> Outcome {
    survive(false)
}

#[test]
fn control_a_survivor_with_no_gap_keeps_them() -> Outcome {
    survive(true)
}

/// Nobody lies. Genesis gives a dark member an address with a zone. One node catches up by a
/// certificate, and then the stewards correct that address while crews work.
fn correct_an_address(to: &str, seed: u64) -> Outcome {
    let (mut fleet, returned, dark) = (Fleet::found(Layout::new(10, Profile::GEO), seed), 8, 9);
    fleet.genesis.members[dark].address = Some("[fd00::7%2]:7400".parse().unwrap());
    fleet.crypto = Crypto::simulated(fleet.genesis.fleet());
    for host in &mut fleet.hosts {
        (host.config.genesis, host.config.crypto) = (fleet.genesis.clone(), fleet.crypto.clone());
    }
    for host in 0..dark {
        let mut disk = fleet.hosts[host].back_up();
        let opening = first_record(&fleet.genesis, &fleet.hosts[host].config.key.public());
        disk.alter(|record| *record = codec::decode(&opening).unwrap());
        disk.is_undetectable = true;
        fleet.replace_disk(host, disk);
        fleet.start(host);
    }
    let mut crews = Crews::new(600, 400, seed);
    fleet.run(seconds(60))?;
    fleet.replace_disk(returned, Backup::default());
    fleet.start(returned);
    fleet.run(seconds(50))?;
    crews.work(&mut fleet, seconds(10))?;
    let (member, address) = (fleet.genesis.members[dark].name.clone(), Some(to.parse().unwrap()));
    assert!(Stewards::default().propose(&mut fleet, 0, Act::Address { member, address }));
    let outcome = crews.work(&mut fleet, seconds(25));
    if let Err(Violation::TwoOrders { position, .. }) = outcome {
        for host in &mut fleet.hosts[..dark] {
            let entries = host.archive().and_then(|it| it.page(position - 1, 1).ok());
            for entry in entries.unwrap_or_default() {
                let (id, decision) = (entry.proposal.id(), entry.proposal.decision().kind());
                let time = entry.agreed_time;
                println!(
                    "seed {seed}, position {position} on {}: {decision} {id} at {time:?}",
                    host.index
                );
            }
        }
    }
    outcome
}

fn over_seeds(to: &str) {
    let failed: Vec<_> =
        (8..=15).filter_map(|seed| Some((seed, correct_an_address(to, seed).err()?))).collect();
    let is_split = |it: &&(u64, Violation)| matches!(it.1, Violation::TwoOrders { .. });
    let splits: Vec<_> = failed.iter().filter(is_split).collect();
    assert!(
        failed.is_empty(),
        "{} of 8 failed, as {}. Two orders: {splits:?}",
        failed.len(),
        failed[0].1
    );
}

#[test]
fn there_is_one_order_when_the_zone_of_an_address_is_corrected() {
    over_seeds("[fd00::7]:7400");
}

#[test]
fn control_there_is_one_order_when_its_port_is_corrected() {
    over_seeds("[fd00::7]:7500");
}
