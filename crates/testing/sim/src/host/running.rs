//! A host's loop, as the real runtime has it: packets and flushes in, and the node's effects out.

use std::hash::Hash as _;
use std::time::Duration;

use rand::Rng;
use tidewatch_fleet::{Hash, Now, codec};
use tidewatch_ledger::{Decision, Request};
use tidewatch_mesh::Notice;
use tidewatch_node::archive::Task;
use tidewatch_node::sync::Want;
use tidewatch_node::wire::Message;
use tidewatch_node::{Effect, Input, Lane, MESSAGE_BYTES_MAX, Node, ProposeError, State, Ticket};
use tidewatch_observed::{Chore, Output, Receipt, Update};
use tidewatch_weather::Modem;

use super::{Host, Past, Process, Report, World};
use crate::disk::Write;
use crate::endpoint::Packet;
use crate::own_events::own_events;
use crate::paths::LAN_DELAY;

const MEASURE_EVERY: Duration = Duration::from_millis(250);
/// What the kernel keeps for a paused process.
const SOCKET_PACKETS_MAX: usize = 256;

impl Host {
    /// `None` if it is not running.
    pub(crate) fn propose(
        &mut self,
        now: Duration,
        (request, key): (Request, Option<String>),
        world: &World,
    ) -> Option<Result<Hash, ProposeError>> {
        let (clock, mut effects) = (self.clock(now), Vec::new());
        let idempotency = key.and_then(|key| Some(self.archive()?.recall(key)));
        let process = self.process.as_mut().filter(|process| !process.paused)?;
        let (retracts, is_new) =
            (matches!(request.decision, Decision::Retraction(_)), idempotency.is_none());
        let answer = process.node.propose(clock, request, idempotency, &mut effects);
        let wrong = match answer {
            Err(ProposeError::LostDisk) if retracts || self.past == Past::Kept => {
                Some("turned away")
            }
            Ok(_) | Err(ProposeError::Refused(_))
                if is_new && !retracts && self.past == Past::Lost =>
            {
                Some("answered")
            }
            _ => None,
        };
        if let Some(wrong) = wrong {
            self.reports.push((
                now,
                Report::Broke(format!("by its disk, it should not have {wrong} a request")),
            ));
        }
        self.carry_out(now, effects, world);
        Some(answer)
    }

    pub(crate) fn call<T>(
        &mut self,
        now: Duration,
        world: &World,
        call: impl FnOnce(&mut Node, Now, &mut Vec<Effect>) -> T,
    ) -> Option<T> {
        let (clock, mut effects) = (self.clock(now), Vec::new());
        let answer = call(self.node_mut()?, clock, &mut effects);
        self.carry_out(now, effects, world);
        Some(answer)
    }

    /// `None` if it is not running, or refuses them.
    pub(crate) fn write(
        &mut self,
        now: Duration,
        updates: &[Update],
        world: &World,
    ) -> Option<Receipt> {
        let (clock, mut outputs) = (self.clock(now), Vec::new());
        let answer = self.replica_mut()?.write(clock, updates, &mut outputs);
        self.serve_replica(now, outputs, world);
        answer.ok()
    }

    pub(crate) fn post(&mut self, halfway_at: Duration, packet: Packet) {
        self.posted += 1;
        let modem = self.paths.modem(packet.header.via(), &mut self.modem);
        let arrives_at = halfway_at + modem.map_or(LAN_DELAY, Modem::delay);
        self.in_flight.insert((arrives_at, self.posted), packet);
    }

    pub(crate) fn run(&mut self, mut now: Duration, until: Duration, world: &World) {
        loop {
            let running = self.process.as_ref().filter(|process| !process.paused);
            let tick_at = running.map_or(until, |process| process.tick_at);
            let flush_at = self.log.flush_at.filter(|_| running.is_some()).unwrap_or(until);
            let transmit_at = running.and_then(|process| process.transmit_at);
            let wake_at = tick_at.min(flush_at).max(self.processor.voting_until());
            now = now.max(transmit_at.unwrap_or(wake_at));
            if now >= until {
                return self.come_down(until);
            }
            self.come_down(now);
            match transmit_at {
                Some(_) => self.transmit(now),
                None => self.wake(now, world),
            }
        }
    }

    fn read(&mut self, now: Duration) -> Vec<Input> {
        let mut inputs = Vec::new();
        if let Some(Process { node, endpoint, noticed, remembered, .. }) = &mut self.process {
            let mut notices = Vec::from_iter(remembered.take().map(Notice::Remembered));
            match (std::mem::replace(noticed, self.paths.notices()), &*noticed) {
                (old, Some(new)) => {
                    let is_news = |it: &&Notice| old.as_ref().is_none_or(|old| !old.contains(it));
                    notices.extend(new.iter().filter(is_news).cloned());
                }
                (old, None) => notices.extend(old.map(|_| Notice::Nearby(Vec::new()))),
            }
            inputs.extend(notices.into_iter().map(Input::Network));
            let own = node.latest_roster().get(self.member);
            endpoint.is_vessel = own.is_some_and(|own| own.address.is_none());
            while let Some(packet) = self.socket.pop_front_if(|(through_at, _)| *through_at <= now)
            {
                self.processor.charge_packet(now, packet.1.bytes());
                endpoint.receive(now, packet, |key| node.receives(key), &mut inputs);
            }
        }
        inputs
    }

    /// Passes the packets that have arrived through the downlink.
    fn come_down(&mut self, now: Duration) {
        while let Some(first) = self.in_flight.first_entry().filter(|first| first.key().0 <= now) {
            let ((arrived_at, _), packet) = first.remove_entry();
            let (via, is_full) = (packet.header.via(), self.socket.len() >= SOCKET_PACKETS_MAX);
            let receive = |modem: &mut Modem| modem.receive(arrived_at, packet.bytes());
            if !self.deaf_to.contains(&packet.from)
                && self.paths.lets_in(arrived_at, packet.header)
                && let Ok(through_at) =
                    self.paths.modem(via, &mut self.modem).map_or(Ok(arrived_at), receive)
                && self.process.as_ref().is_some_and(|process| !process.paused || !is_full)
            {
                // It passes only those that are still in the queue of another modem.
                let is_ahead =
                    |(at, other): &(_, Packet)| *at <= through_at || other.header.via() == via;
                let place = self.socket.iter().rposition(is_ahead).map_or(0, |ahead| ahead + 1);
                self.socket.insert(place, (through_at, packet));
            }
        }
    }

    /// One turn of the process's loop: all that has come in, and then a tick.
    fn wake(&mut self, now: Duration, world: &World) {
        let (clock, mut inputs, mut outputs) = (self.clock(now), self.read(now), Vec::new());
        let Some(Process {
            node,
            archive,
            archived,
            replica,
            report,
            endpoint,
            tick_at,
            measure_at,
            ..
        }) = &mut self.process
        else {
            return;
        };
        while self.log.flush_at.is_some_and(|flush_at| flush_at <= now) {
            inputs.extend(self.log.finish_flush(self.disk_is_full).map(|ticket| {
                match self.disk_is_full {
                    true => Input::FlushFailed("no space left on device".into()),
                    false => Input::Flushed(ticket),
                }
            }));
        }
        if self.observed_log.flush_at.is_some_and(|flush_at| flush_at <= now) {
            self.observed_log.finish_flush(self.disk_is_full);
            match self.disk_is_full {
                true => replica.flush_failed("no space left on device".into()),
                false => replica.flushed(clock, &mut outputs),
            }
        }
        inputs.extend(archived.drain(..).chain(archive.report_gaps()).map(Input::Archive));
        let report = report.take_if(|_| !self.processor.is_observing(now));
        inputs.extend(report.map(|report| Input::Report(report.into())));
        if now >= *measure_at {
            *measure_at = now + MEASURE_EVERY;
            endpoint.measure(&mut inputs);
        }

        *tick_at = now + self.tick;
        let reading = endpoint.shapers.reading(node.mesh().way_out());
        inputs.extend([Input::Gauged(reading.into()), Input::Tick]);
        self.serve_replica(now, outputs, world);
        self.feed(now, inputs, world);
    }

    fn feed(&mut self, now: Duration, inputs: Vec<Input>, world: &World) {
        let (clock, mut effects) = (self.clock(now), Vec::new());
        self.has_started_on_a_wrong_clock = self.has_started_on_a_wrong_clock();
        let Some(Process { node, was_live, .. }) = &mut self.process else { return };
        for input in inputs {
            match self.liar.as_mut().map(|(_, step)| step).or(self.meddler.as_mut()) {
                Some(step) => step(node, clock, input, &mut effects),
                None => node.step(clock, input, &mut effects),
            }
        }
        *was_live = *was_live || node.state(clock) == State::Live;
        if self.past == Past::Lost && node.has_been_live() {
            self.past = Past::Unsure;
        }
        self.carry_out(now, effects, world);
        self.end_turn(now);
    }

    fn end_turn(&mut self, now: Duration) {
        let Some(Process { crypto, transmit_at, .. }) = &mut self.process else { return };
        self.processor.charge_turn(now, &crypto.take_work());
        match self.processor.voting_until() {
            done_at if done_at > now => *transmit_at = Some(done_at),
            _ => self.transmit(now),
        }
    }

    fn carry_out(&mut self, now: Duration, effects: Vec<Effect>, world: &World) {
        for effect in effects {
            match &effect {
                Effect::Send { peer, lane, bytes } => {
                    (now, peer.0, *lane as u8, bytes).hash(&mut self.fingerprint);
                    self.inspect(now, *lane, bytes, world);
                }
                Effect::Append(record) => (now, record).hash(&mut self.fingerprint),
                Effect::Rewrite(records) => (now, records).hash(&mut self.fingerprint),
                _ => {}
            }
            let clock = self.clock(now);
            let Some(Process {
                endpoint, archive, archived, replica, replica_crypto, report, ..
            }) = &mut self.process
            else {
                return;
            };
            match effect {
                Effect::Dial { peer, key, path } => {
                    if let Some(host) = world.host_at(path.address) {
                        let host = *self.detours.get(&host).unwrap_or(&host);
                        endpoint.dial(now, peer, key, (host, path));
                    }
                }
                // No simulated host has a name.
                Effect::Resolve(_) => {}
                Effect::SaveAddresses(saved) => self.addresses = Some(saved),
                Effect::HangUp(peer) => endpoint.hang_up(peer),
                Effect::Send { peer, lane, bytes } => endpoint.send(peer, lane, bytes),
                Effect::Expect(owed) => endpoint.shapers.expect(owed),
                Effect::Append(record) => self.log.write(Write::Append(record)),
                Effect::Rewrite(records) => {
                    self.store.flush();
                    self.log.write(Write::Rewrite(records));
                }
                Effect::SaveChain(chain) => self.config.successions = chain.successions().to_vec(),
                Effect::Archive(Task::Flush) => self.store.flush(),
                Effect::Archive(task) => archived.extend(archive.run(task)),
                Effect::Flush(ticket) => {
                    let takes = world.flush_time.mul_f64(self.rng.random_range(0.5..1.5));
                    self.log.write(Write::Flush { ticket, done_at: now + takes + self.disk_lag });
                }
                Effect::Brief(briefing) => {
                    let mut outputs = Vec::new();
                    let mail_bytes = briefing.mail.iter().map(|(_, it)| it.bytes()).sum();
                    *report = Some(replica.turn(clock, *briefing, &mut outputs));
                    self.processor.charge_replica(now, &replica_crypto.take_work(), mail_bytes);
                    self.serve_replica(now, outputs, world);
                }
                Effect::Saved(id) => self.reports.push((now, Report::Saved(id))),
                Effect::Ordered(entry) => {
                    self.announced = entry.position;
                    self.reports.push((now, Report::Ordered(entry)));
                }
                Effect::Stop(why) => {
                    if !self.disk_is_full {
                        self.reports.push((now, Report::Broke(format!("it stopped: {why}"))));
                    }
                    self.crash();
                }
            }
        }
    }

    fn serve_replica(&mut self, now: Duration, outputs: Vec<Output>, world: &World) {
        for output in outputs {
            if let (Output::Disk(chore), Some(chores)) = (&output, &mut self.chores) {
                chores.push(chore.clone());
            }
            match output {
                Output::Disk(Chore::Save(records)) => {
                    records.into_iter().for_each(|it| self.observed_log.write(Write::Append(it)));
                    let done_at = now + world.flush_time + self.disk_lag;
                    self.observed_log.write(Write::Flush { ticket: Ticket::default(), done_at });
                }
                Output::Disk(Chore::Roll { closed, opening }) => {
                    self.observed_log.write(Write::Roll(closed, opening));
                }
                Output::Errand(errand) => {
                    let done = self.history.run(errand, self.member, &mut self.observed_log);
                    let (uptime, mut outputs) = (self.clock(now).uptime, Vec::new());
                    if let Some(Process { replica, .. }) = &mut self.process {
                        replica.done(uptime, done, &mut outputs);
                    }
                    self.serve_replica(now, outputs, world);
                }
                // No simulated client asks for history.
                Output::Question(_) => {}
                Output::Saved(receipt) => self.reports.push((now, Report::Written(receipt))),
            }
        }
    }

    /// Looks at a message on its way out. A signature counts once it has left the machine.
    fn inspect(&mut self, now: Duration, lane: Lane, bytes: &[u8], world: &World) {
        let kind = bytes.first().copied().unwrap_or(0);
        *self.bytes_by_kind.entry(kind).or_default() += bytes.len() as u64;
        *self.messages_by_kind.entry(kind).or_default() += 1;
        if lane == Lane::Bulk
            && matches!(codec::decode(bytes), Ok(Message::Answer(Want::Piece { .. }, _)))
        {
            self.ledger_bytes_sent += bytes.len() as u64;
        }
        if bytes.len() > MESSAGE_BYTES_MAX {
            self.reports.push((
                now,
                Report::Broke(format!(
                    "it sent {} bytes at once, of kind {}",
                    bytes.len(),
                    bytes[0]
                )),
            ));
        }
        if world.watches_signatures
            && let Some(node) = self.node()
        {
            let own = own_events(node, bytes);
            if !own.is_empty() && own != self.last_signed {
                self.reports.extend(own.iter().map(|&it| (now, Report::Signed(it))));
                self.last_signed = own;
            }
        }
    }

    fn transmit(&mut self, now: Duration) {
        let Some(Process { endpoint, transmit_at, tick_at, .. }) = &mut self.process else {
            return;
        };
        endpoint.flush(now, |outgoing| {
            self.processor.charge_packet(now, outgoing.bytes());
            let Some(header) = self.paths.let_out(now, outgoing.far.path) else { return };
            let modem = self.paths.modem(outgoing.far.path.via, &mut self.modem);
            let packet = outgoing.sent_by(self.index, header);
            let Some(modem) = modem else { return self.sent.push((now, packet)) };
            if let Ok(sent_at) = modem.send(now, packet.bytes())
                && !self.rng.random_bool(self.loss)
            {
                self.sent.push((sent_at + modem.delay() + self.delay, packet));
            }
        });
        *transmit_at = None;
        // As the real loop does, a node that can't keep the pace still rests between turns.
        *tick_at = (*tick_at).max(self.processor.voting_until() + self.tick / 4);
    }
}
