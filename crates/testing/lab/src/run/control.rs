//! Keeps the machines of one run in step.
//!
//! Each works out the same plan for itself, so the machine with the load has only three
//! instructions for the hosts: start your nodes, the load begins, and it is over. A host answers the
//! last with its record. It listens only to a caller that names its own run, so runs can be queued
//! on every machine, and each begins as soon as all of its machines are free.

use std::collections::BTreeSet;
use std::io::{self, BufReader, BufWriter, ErrorKind, Read, Write};
use std::net::{Ipv4Addr, Shutdown, SocketAddr, TcpListener, TcpStream};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};

use crate::record::Record;

/// Just below the nodes' ports.
const PORT: u16 = 7399;
const RETRY_AFTER: Duration = Duration::from_millis(250);
/// For each side of a greeting.
const GREETING_MAX: Duration = Duration::from_secs(5);
/// For a host to stop its nodes and send its record.
const PARTING_MAX: Duration = Duration::from_secs(60);
/// How long a host listens for an instruction before it sees to its other work.
const LISTEN_FOR: Duration = Duration::from_millis(10);

#[derive(Clone, Copy)]
pub enum Instruction {
    StartNodes,
    BeginLoad,
}

/// The hosts, as the load's machine sees them.
pub struct Hosts(Vec<(Ipv4Addr, TcpStream)>);

impl Hosts {
    /// Waits until each of these machines is ready to host `run`, for as long as it is `wanted`.
    pub fn gather(
        machines: BTreeSet<Ipv4Addr>,
        run: &str,
        wanted: impl Fn() -> bool,
    ) -> Result<Self> {
        let greet = |machine| {
            let mut stream =
                TcpStream::connect_timeout(&SocketAddr::from((machine, PORT)), GREETING_MAX)?;
            stream.set_read_timeout(Some(GREETING_MAX))?;
            writeln!(stream, "{run}")?;
            stream.read_exact(&mut [0]).map(|()| (machine, stream))
        };
        let meet = |machine| {
            eprintln!(
                "Waiting for {machine} to host this fleet, with the same scenario and options."
            );
            retry(&wanted, || greet(machine))
        };
        machines.into_iter().map(meet).collect::<Result<_>>().map(Self)
    }

    pub fn instruction(&mut self, instruction: Instruction) -> Result<()> {
        self.0.iter_mut().try_for_each(|(machine, stream)| {
            stream
                .write_all(&[instruction as u8])
                .with_context(|| format!("lost the host {machine}"))
        })
    }

    /// Ends the hosts' part, and adds what they saw to the record.
    pub fn dismiss(self, record: &mut Record) {
        for (_, stream) in &self.0 {
            // If this fails, so does the reading.
            let _ =
                stream.shutdown(Shutdown::Write).and(stream.set_read_timeout(Some(PARTING_MAX)));
        }
        for (machine, stream) in self.0 {
            match serde_json::from_reader::<_, Record>(BufReader::new(stream)) {
                Ok(host) => {
                    record.machines.extend(host.machines);
                    record.surprises.extend(host.surprises);
                }
                Err(_) => record.unheard_hosts.push(machine),
            }
        }
    }
}

/// The load's machine, as a host sees it.
pub struct Coordinator(TcpStream);

impl Coordinator {
    /// Waits at `machine` for the load of `run` to call, for as long as it is `wanted`.
    pub fn expect(machine: Ipv4Addr, run: &str, wanted: impl Fn() -> bool) -> Result<Self> {
        let listener = TcpListener::bind((machine, PORT))
            .with_context(|| format!("cannot listen at {machine}:{PORT}"))?;
        listener.set_nonblocking(true)?;
        let greeting = format!("{run}\n").into_bytes();
        let answer = |mut stream: TcpStream| {
            stream.set_read_timeout(Some(GREETING_MAX))?;
            // Byte by byte, so that another run's shorter greeting is turned away at once.
            for expected in &greeting {
                let mut heard = [0];
                stream.read_exact(&mut heard)?;
                ensure!(heard == [*expected], "another run");
            }
            stream.write_all(&[0])?;
            stream.set_read_timeout(Some(LISTEN_FOR))?;
            Ok(Self(stream))
        };
        retry(wanted, || {
            let mut callers = listener.incoming().map_while(io::Result::ok);
            callers.find_map(|stream| answer(stream).ok()).ok_or(())
        })
    }

    pub fn await_instruction(
        &mut self,
        instruction: Instruction,
        wanted: impl Fn() -> bool,
    ) -> Result<()> {
        while wanted() {
            match self.listen() {
                Heard::Nothing => {}
                Heard::Instruction(heard) if heard == instruction as u8 => return Ok(()),
                Heard::Instruction(_) | Heard::End => bail!("the load gave up before it began"),
            }
        }
        bail!("interrupted")
    }

    pub fn is_done(&mut self) -> bool {
        matches!(self.listen(), Heard::End)
    }

    pub fn send_record(self, record: &Record) -> Result<()> {
        let mut stream = BufWriter::new(self.0);
        serde_json::to_writer(&mut stream, record)?;
        Ok(stream.flush()?)
    }

    fn listen(&mut self) -> Heard {
        let mut byte = [0];
        match self.0.read_exact(&mut byte) {
            Ok(()) => Heard::Instruction(byte[0]),
            Err(error) if error.kind() == ErrorKind::WouldBlock => Heard::Nothing,
            Err(_) => Heard::End,
        }
    }
}

enum Heard {
    Nothing,
    Instruction(u8),
    End,
}

fn retry<T, E>(wanted: impl Fn() -> bool, attempt: impl Fn() -> Result<T, E>) -> Result<T> {
    while wanted() {
        match attempt() {
            Ok(done) => return Ok(done),
            Err(_) => thread::sleep(RETRY_AFTER),
        }
    }
    bail!("interrupted")
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;
    use crate::record::Machine;

    #[test]
    fn hosts_take_cues_only_for_their_own_run_and_a_silent_one_is_noted() {
        let (a, b) = rand::random();
        let [faithful, silent] = [1, 2].map(|last| Ipv4Addr::new(127, a, b, last));
        let host = |machine| {
            let mut coordinator = Coordinator::expect(machine, "ours", || true).unwrap();
            coordinator.await_instruction(Instruction::StartNodes, || true).unwrap();
            while !coordinator.is_done() {}
            coordinator
        };
        let machines = vec![Machine { meters: vec![], emulator: Default::default() }];
        let seen = Record { machines, surprises: vec!["a crash".into()], ..Record::default() };
        let mut record = Record::default();
        thread::scope(|scope| {
            scope.spawn(|| host(faithful).send_record(&seen).unwrap());
            scope.spawn(|| drop(host(silent)));
            let tries = Cell::new(0);
            let a_few_times = || tries.replace(tries.get() + 1) < 4;
            assert!(Hosts::gather([faithful].into(), "our", a_few_times).is_err());

            let mut hosts = Hosts::gather([faithful, silent].into(), "ours", || true).unwrap();
            hosts.instruction(Instruction::StartNodes).unwrap();
            hosts.dismiss(&mut record);
        });
        assert_eq!((record.machines.len(), record.surprises), (1, seen.surprises));
        assert_eq!(record.unheard_hosts, [silent]);
    }
}
