//! A plain read of lockouts waits for a proof that the order is no older than the read.

use tidewatch_sim::Readers;

use super::*;

/// How long one read takes, if it is answered.
fn read(fleet: &mut Fleet, host: usize) -> Result<Option<Duration>, Violation> {
    let (mut readers, until) = (Readers::default(), fleet.now() + seconds(26));
    readers.ask(fleet, host);
    while readers.answered.is_empty() && fleet.now() < until {
        fleet.step()?;
        readers.collect(fleet)?;
    }
    Ok(readers.answered.pop().map(|(_, took)| took))
}

#[test]
fn a_node_that_was_just_cut_off_is_live_but_answers_no_read() -> Outcome {
    let (mut fleet, _) = settled(4)?;
    fleet.cut(&BTreeSet::from([3]));
    lock_out(&mut fleet, 0, "T042").unwrap();
    while fleet.audit().position() == 0 {
        fleet.step()?;
    }
    assert_eq!(status(&fleet, 3).state, State::Live);
    assert_eq!(read(&mut fleet, 3)?, None);
    Ok(())
}

#[test]
fn a_read_wakes_an_idle_fleet_whether_or_not_its_node_votes() -> Outcome {
    for (profile, members) in [(Profile::LAN, 7), (Profile::GEO, 7), (Profile::GEO, 24)] {
        let mut layout = Layout::new(members, profile);
        layout.weights[1] = 0;
        let mut fleet = Fleet::started(layout, 1);
        fleet.settle(seconds(60))?;
        for host in [0, 1] {
            let mut waits = Vec::new();
            for pause in 10..17 {
                fleet.run(seconds(pause))?;
                waits.push(read(&mut fleet, host)?.expect("an answer"));
            }
            waits.sort();
            println!("{members} members, {:?}, host {host}: {waits:.1?}", profile.round_trip);
            // At the idle pace it would take four rounds of three seconds.
            assert!(waits[waits.len() - 1] < seconds(8), "{waits:?}");
        }
    }
    Ok(())
}

/// For two minutes, a client asks an idle fleet of 40 about once a second. Gives the rounds in a second, and the waits in order.
fn poll(
    read_the_list: bool,
    host: impl Fn(usize) -> usize,
) -> Result<(f64, Vec<Duration>), Violation> {
    let mut fleet = Fleet::started(Layout::new(40, Profile::GEO), 1);
    fleet.settle(seconds(60))?;
    fleet.run(seconds(20))?;
    let (mut readers, began, first) = (Readers::default(), fleet.now(), status(&fleet, 0).round);
    readers.read_the_list = read_the_list;
    for count in 1..=110 {
        readers.ask(&mut fleet, host(count));
        while fleet.now() < began + Duration::from_millis(1093) * count as u32 {
            fleet.step()?;
            readers.collect(&fleet)?;
        }
    }
    let pace = (status(&fleet, 0).round - first) as f64 / (fleet.now() - began).as_secs_f64();
    let mut waits = Vec::from_iter(readers.answered.iter().map(|it| it.1));
    waits.sort();
    let (middle, longest) = (waits[waits.len() / 2], waits[waits.len() - 1]);
    println!(
        "{pace:.2} rounds a second; {} reads took {middle:.1?}, and {longest:.1?} at most",
        waits.len()
    );
    Ok((pace, waits))
}

#[test]
fn reads_of_the_list_of_lockouts_share_the_rounds_of_a_large_idle_fleet() -> Outcome {
    let (pace, waits) = poll(true, |count| count * 7 % 40)?;
    assert!(pace < 0.4, "{pace} rounds a second");
    assert!(
        waits.len() > 100 && waits[waits.len() * 9 / 10] < Duration::from_millis(5500),
        "{waits:?}"
    );
    // A read that the spare candidate does not serve waits for the usual carriers, up to three rests.
    assert!(waits[waits.len() - 1] < seconds(10), "{waits:?}");
    Ok(())
}

#[test]
fn crews_reads_wake_a_large_idle_fleet_but_one_client_can_not_keep_it_awake() -> Outcome {
    let (pace, waits) = poll(false, |count| count * 7 % 40)?;
    assert!(pace > 1.0 && waits[waits.len() - 1] < seconds(5), "{pace} rounds a second: {waits:?}");
    let (pace, waits) = poll(false, |_| 3)?;
    assert!(pace < 0.6 && waits[waits.len() - 1] < seconds(7), "{pace} rounds a second: {waits:?}");
    Ok(())
}

/// Evidence lapses on its way, and as in a large fleet no echoes renew it, so no node is live. The proof holds however long it took.
#[test]
fn a_patient_read_gets_its_proof_though_rounds_take_a_quarter_of_a_minute() -> Outcome {
    let (mut fleet, mut crews) = settled(7)?;
    for host in &mut fleet.hosts {
        host.disk_lag = seconds(15);
        host.meddler = Some(Box::new(|node, now, input, out| {
            use tidewatch_node::wire::Unrouted::Echo;
            let is_echo = |bytes| matches!(codec::decode(bytes), Ok(Message::Unrouted(Echo(..))));
            if !matches!(&input, tidewatch_node::Input::Received { bytes, .. } if is_echo(bytes)) {
                node.step(now, input, out);
            }
        }));
    }
    crews.work(&mut fleet, seconds(120))?;
    assert!((0..7).all(|host| status(&fleet, host).state != State::Live));
    let (asked_at, position) = (fleet.hosts[0].clock(fleet.now()).uptime, fleet.audit().position());
    crews.work(&mut fleet, seconds(75))?;
    let node = fleet.hosts[0].node().unwrap();
    assert!(node.proven() > Some(asked_at) && node.ledger().position() >= position);
    Ok(())
}

#[test]
fn nodes_of_an_idle_fleet_doze_but_stay_responsive_and_wake_for_a_read_and_a_lockout() -> Outcome {
    let layout = Layout { watches_signatures: false, ..Layout::new(80, Profile::GEO) };
    let mut fleet = Fleet::started(layout, 1);
    fleet.settle(seconds(60))?;
    fleet.run(seconds(15))?;
    let (mut looks, mut dozing, mut links, mut responsive) = (0, 0, 0, 0);
    let until = fleet.now() + seconds(12);
    while fleet.now() < until {
        fleet.step()?;
        for host in &fleet.hosts {
            let node = host.node().unwrap();
            looks += 1;
            dozing += usize::from(node.is_dozing(host.clock(fleet.now())));
            links += node.mesh().neighbours().len();
            responsive += node.mesh().responsive().len();
        }
    }
    println!("dozing at {dozing} of {looks} looks, with {responsive} of {links} links responsive");
    assert!(dozing * 5 > looks && responsive * 100 > links * 99);

    assert!(read(&mut fleet, 5)?.is_some_and(|took| took < seconds(8)));
    fleet.run(seconds(10))?;
    let proposed_at = fleet.now();
    lock_out(&mut fleet, 7, "T042").unwrap();
    while fleet.audit().position() == 0 {
        fleet.step()?;
        assert!(fleet.now() < proposed_at + seconds(8));
    }
    println!("final after {:?}", fleet.now() - proposed_at);
    Ok(())
}
