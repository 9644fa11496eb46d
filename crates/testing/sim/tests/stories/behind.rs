//! Nodes that have fallen behind, on links that have little to spare for catching up.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};

use tidewatch_node::sync::Answer;
use tidewatch_node::wire::{Rumour, Want, Wanted};
use tidewatch_node::{Input, Lane};
use tidewatch_sim::Weather;

use super::*;

/// Keeps from a host the messages that `is_lost` picks.
pub fn lose(
    fleet: &mut Fleet,
    host: usize,
    mut is_lost: impl FnMut(&Message) -> bool + Send + 'static,
) {
    fleet.hosts[host].meddler = Some(Box::new(move |node, now, input, out| match &input {
        Input::Received { bytes, .. } if codec::decode(bytes).is_ok_and(|it| is_lost(&it)) => {}
        _ => node.step(now, input, out),
    }));
}

/// Each is behind again by the time that it has fetched a checkpoint, and must not start over.
#[test]
fn nodes_that_return_beside_a_download_are_live_within_half_a_minute_and_stay_near() -> Outcome {
    let layout = Layout { watches_signatures: false, ..Layout::new(48, Profile::GEO) };
    let (mut fleet, mut crews) = (Fleet::started(layout, 1), Crews::new(200, 96, 1));
    fleet.settle(seconds(60))?;
    for turbine in 0..900 {
        lock_out(&mut fleet, turbine % 48, &format!("T{turbine}-far")).unwrap();
    }
    crews.work(&mut fleet, seconds(10))?;
    let wet = [3, 12, 21, 30];
    let rain = Weather { kbit: Some([300, 300]), burst_loss: 0.03, downloads: 2, ..Weather::CLEAR };
    fleet.fade(wet, rain);
    wet.iter().for_each(|&host| fleet.hosts[host].crash());
    crews.work(&mut fleet, seconds(40))?;
    wet.iter().for_each(|&host| fleet.start(host));
    let mut never_live = BTreeSet::from(wet);
    for second in 1..=60 {
        crews.work(&mut fleet, seconds(1))?;
        let is_live = |host: &usize| status(&fleet, *host).state == State::Live;
        never_live.retain(|host| !is_live(host));
        assert!(second < 30 || never_live.is_empty(), "{never_live:?}");
        assert!(second < 30 || wet.iter().all(|&host| lag(&fleet, host) < seconds(20)));
    }
    Ok(())
}

/// The age of the oldest entry that a host lacks.
fn lag(fleet: &Fleet, host: usize) -> Duration {
    let passed_at = fleet.audit().passed_at(status(fleet, host).position);
    fleet.now() - passed_at.unwrap_or(fleet.now())
}

#[test]
fn a_node_that_gets_no_datagram_of_a_round_keeps_up_on_streams() -> Outcome {
    let (mut fleet, mut crews) = settled(16)?;
    let (tell, asked) = mpsc::channel();
    for host in &mut fleet.hosts[1..] {
        host.meddler = Some(Box::new(|node, now, input, out| {
            node.step(now, input, out);
            out.retain(|effect| match effect {
                Effect::Send { peer, lane: Lane::Express, bytes } if peer.index() == 0 => {
                    matches!(codec::decode(bytes), Ok(Message::Summary(_)))
                }
                _ => true,
            });
        }));
    }
    lose(
        &mut fleet,
        0,
        move |message| matches!(message, Message::Round(it) if tell.send(it.height.round).is_err()),
    );
    for _ in 0..40 {
        crews.work(&mut fleet, seconds(1))?;
        let (ours, theirs) = (status(&fleet, 0), status(&fleet, 1));
        assert!(ours.state == State::Live && ours.round + 8 > theirs.round, "{}", ours.round);
    }
    let asked: Vec<_> = asked.try_iter().collect();
    assert!(asked.len() < 2 * BTreeSet::from_iter(&asked).len(), "{asked:?}");
    Ok(())
}

#[test]
fn rounds_that_come_while_a_ledger_is_fetched_are_not_fetched_after_it() -> Outcome {
    let (mut fleet, mut crews) = settled(16)?;
    fleet.hosts[0].crash();
    crews.work(&mut fleet, seconds(50))?;
    let is_held_up = Arc::new(AtomicBool::new(true));
    let is_lost = is_held_up.clone();
    let (note, floors) = mpsc::channel();
    lose(&mut fleet, 0, move |message| match message {
        Message::Answer(_, Answer::Entries(_) | Answer::Piece(_)) => is_lost.load(Relaxed),
        Message::Answer(_, Answer::Certificate(it, _)) => {
            note.send(tidewatch_order::floor_below(it.checkpoint.height.round)).is_err()
        }
        _ => false,
    });
    let (tell, asked) = mpsc::channel();
    for host in 1..16 {
        let tell = tell.clone();
        lose(&mut fleet, host, move |message| match message {
            Message::Want(Want { height, wanted: Wanted::Round }) => {
                tell.send(height.round).is_err()
            }
            _ => false,
        });
    }
    fleet.start(0);
    while status(&fleet, 0).fetching.is_none() {
        crews.work(&mut fleet, Duration::from_millis(100))?;
    }
    let first = status(&fleet, 1).round + 2;
    crews.work(&mut fleet, seconds(6))?;
    is_held_up.store(false, Relaxed);
    crews.work(&mut fleet, seconds(15))?;
    assert_eq!(status(&fleet, 0).state, State::Live);
    let asked: Vec<_> = asked.try_iter().collect();
    // The floor is always fetched, since what is pushed lacks its parents' digest.
    let floor = *asked.iter().min().expect("it has a floor");
    assert!(floor < first || floors.try_iter().any(|it| it == floor), "{floor} is no floor");
    assert!(asked.iter().all(|&round| round < first || round == floor), "{first}: {asked:?}");
    Ok(())
}

#[test]
fn a_jump_to_a_checkpoint_just_ahead_keeps_the_rounds_that_are_held() -> Outcome {
    let (mut fleet, mut crews) = settled(16)?;
    crews.work(&mut fleet, seconds(15))?;
    while status(&fleet, 0).round % 12 != 1 {
        crews.work(&mut fleet, Duration::from_millis(100))?;
    }
    lose(&mut fleet, 0, |it| {
        matches!(
            it,
            Message::RoundBlocks(_)
                | Message::Parcel(_)
                | Message::Events(_)
                | Message::Round(_)
                | Message::EvidenceItems(_)
                | Message::Orphans(Rumour::Terms(_))
        )
    });
    crews.work(&mut fleet, seconds(1))?;
    let before = status(&fleet, 0);
    while status(&fleet, 0).certified_position == before.certified_position {
        crews.work(&mut fleet, Duration::from_millis(100))?;
    }
    let after = status(&fleet, 0);
    assert!(after.position > before.position && after.round == before.round);
    Ok(())
}

/// Telemetry would take all the credit, and each neighbour with an answer would have to ask for some.
#[test]
fn the_order_overtakes_telemetry_on_a_narrow_link() -> Outcome {
    let layout = Layout { watches_signatures: false, ..Layout::new(20, Profile::GEO) };
    let (mut fleet, mut crews) = (Fleet::found(layout, 1), Crews::new(200, 40, 1));
    fleet.hosts[0].set_capacity(Capacity { up_bits_s: 256_000, down_bits_s: 256_000 });
    (0..20).for_each(|host| fleet.start(host));
    fleet.settle(seconds(40))?;
    let mut work = |fleet: &mut Fleet, span: u32| {
        (0..span).try_for_each(|_| {
            (1..20).for_each(|host| fleet.write(host, 150));
            crews.work(fleet, seconds(1))
        })
    };
    fleet.hosts[0].crash();
    work(&mut fleet, 30)?;
    fleet.start(0);
    work(&mut fleet, 16)?;
    assert_eq!(status(&fleet, 0).state, State::Live);
    Ok(())
}

#[test]
fn a_follower_whose_entries_come_late_does_not_turn_to_the_ledgers_pieces() -> Outcome {
    let (mut fleet, mut crews) = settled(10)?;
    for turbine in 0..400 {
        lock_out(&mut fleet, turbine % 9, &format!("T{turbine}-far")).unwrap();
    }
    crews.work(&mut fleet, seconds(20))?;
    fleet.hosts[9].crash();
    fleet.hosts[9].set_capacity(Capacity { up_bits_s: 32_000, down_bits_s: 64_000 });
    crews.work(&mut fleet, seconds(20))?;
    let mut held = std::collections::VecDeque::new();
    fleet.hosts[9].meddler = Some(Box::new(move |node, now, input, out| {
        match &input {
            // Only one neighbour seems to have a certificate, and its entries take four seconds.
            Input::Received { peer, bytes } => match codec::decode(bytes) {
                Ok(Message::Summary(_))
                    if Some(*peer) != node.mesh().neighbours().iter().next() => {}
                Ok(Message::Answer(_, Answer::Entries(_))) => {
                    held.push_back((now.uptime + seconds(4), input))
                }
                _ => node.step(now, input, out),
            },
            _ => node.step(now, input, out),
        }
        while let Some((_, late)) = held.pop_front_if(|(at, _)| *at <= now.uptime) {
            node.step(now, late, out);
        }
    }));
    let (before, due) = (ledger_bytes_sent(&fleet), fleet.audit().position());
    fleet.start(9);
    crews.work(&mut fleet, seconds(45))?;
    assert!(status(&fleet, 9).position >= due);
    assert_eq!(ledger_bytes_sent(&fleet), before);
    Ok(())
}

/// The pieces are far longer than the entries, and by then few neighbours still have them.
#[test]
fn a_follower_that_is_cut_off_while_entries_come_does_not_turn_to_the_ledgers_pieces() -> Outcome {
    [6, 30].into_par_iter().try_for_each(|cut_s| {
        let (mut fleet, mut crews) = settled(10)?;
        for turbine in 0..400 {
            lock_out(&mut fleet, turbine % 9, &format!("T{turbine}-far")).unwrap();
        }
        crews.work(&mut fleet, seconds(20))?;
        fleet.hosts[9].crash();
        fleet.hosts[9].set_capacity(Capacity { up_bits_s: 32_000, down_bits_s: 64_000 });
        crews.work(&mut fleet, seconds(60))?;
        let (before, due) = (ledger_bytes_sent(&fleet), fleet.audit().position());
        fleet.start(9);
        while status(&fleet, 9).fetching.is_none() {
            crews.work(&mut fleet, Duration::from_millis(100))?;
        }
        fleet.cut(&BTreeSet::from([9]));
        crews.work(&mut fleet, seconds(cut_s))?;
        fleet.heal();
        crews.work(&mut fleet, seconds(60))?;
        assert_eq!(ledger_bytes_sent(&fleet), before, "after a cut of {cut_s} s");
        assert!(status(&fleet, 9).position >= due);
        Ok(())
    })
}

/// The others are never given one of its round blocks, nor any aggregate that lists it.
#[test]
fn a_member_whose_events_hung_on_a_hole_is_read_from_the_floor_when_its_vote_is_needed() -> Outcome
{
    let (mut fleet, mut crews) = settled(4)?;
    // Catching up would bring the digest too, and this is about repair.
    lose(
        &mut fleet,
        1,
        |message| matches!(message, Message::Want(it) if matches!(it.wanted, Wanted::Round)),
    );
    let (unread, hole) = (fleet.hosts[1].member, status(&fleet, 0).round + 2);
    for host in [0, 2, 3] {
        lose(&mut fleet, host, move |message| match message {
            Message::RoundBlocks(it) => it.height.round == hole && it.signers().contains(unread),
            Message::Events(it) | Message::Round(it) => {
                it.height.round == hole
                    && it.aggregates.iter().any(|aggregate| aggregate.signers().contains(unread))
            }
            _ => false,
        });
    }
    let step = Duration::from_millis(100);
    while status(&fleet, 0).round < hole + 4 || !status(&fleet, 0).round.is_multiple_of(12) {
        crews.work(&mut fleet, step)?;
    }
    // In a stall they ask for every body, and are answered.
    fleet.hosts[3].pause(true);
    crews.work(&mut fleet, seconds(20))?;
    fleet.hosts[3].pause(false);
    let certified = status(&fleet, 0).certified_position;
    while [0, 2].iter().any(|&host| status(&fleet, host).certified_position == certified) {
        crews.work(&mut fleet, step)?;
    }
    fleet.hosts[3].crash();
    let id = lock_out(&mut fleet, 0, "X").unwrap();
    fleet.run(seconds(40))?;
    assert_eq!(verdict(&fleet, 0, id), Some(Ok(())));
    Ok(())
}
