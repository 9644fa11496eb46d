//! Three days of decisions at 480 members, in the real database: what they weigh, and what a proof
//! costs. Run it with `cargo bench -p tidewatch --bench archive`.

use std::time::Instant;

use anyhow::Result;
use tidewatch_fleet::{
    Crypto, Hash, Height, IncarnationId, MemberId, Roster, Timestamp, codec, trial,
};
use tidewatch_ledger::{
    Act, Approved, Certificate, Decision, Ledger, Motion, Origin, Proposal, Request, Succession,
};
use tidewatch_node::archive::Archive;
use tidewatch_storage::disk::{DATABASE, Databases};

const MEMBERS: usize = 480;
const DECISIONS: usize = 864_000;
const EPOCHS: usize = 10;

fn main() -> Result<()> {
    let (genesis, dir) = (trial::genesis(&[1; MEMBERS]), tempfile::tempdir()?);
    let (crypto, path) = (Crypto::new(genesis.fleet()), dir.path().join(DATABASE));
    let keys: Vec<_> = (0..MEMBERS).map(trial::member_key).collect();
    let certify = |ledger: &Ledger, roster: &Roster| {
        let checkpoint = ledger.checkpoint(Height { epoch: roster.epoch, round: 12 });
        let attesters = (0..).map(MemberId).zip(&keys).take(roster.honest_minimum() as usize);
        Certificate::by(&crypto, checkpoint, attesters.map(|(id, key)| (id, key.clone())))
    };

    let (mut ledger, database) = (Ledger::found(&genesis), Databases::open(dir.path(), false)?);
    let mut archive = Archive::open(Box::new(database.clone()), &genesis, crypto.clone());
    let (mut sequences, mut entry_bytes, mut ids) = ([0; MEMBERS], 0, Vec::<Hash>::new());
    for number in 0..DECISIONS {
        let (author, before) = (number / 4 % MEMBERS, ledger.roster().clone());
        let back = |steps: usize| ids[ids.len() - steps];
        let decision = match number % 4 {
            0 if number % (DECISIONS / EPOCHS) == 0 => admission(&crypto, before.members.len()),
            0 => Decision::Lockout { turbine: format!("T{}", number % 1600) },
            1 => Decision::Dispatch { lockout: back(1), crew: format!("C{author}") },
            2 => Decision::Clear { dispatch: back(1) },
            _ => Decision::Release { lockout: back(3) },
        };
        let request = Request::by("ada", decision);
        let (start, sequence) = (IncarnationId(u64::MAX), sequences[author]);
        let origin = Origin { author: MemberId(author as u16), start, sequence };
        sequences[author] += 1;
        let time = Timestamp(genesis.founded.0 + 300 * number as u64);
        let proposal = Proposal::sign(&crypto, &keys[author], origin, time, request);
        ids.push(proposal.id());
        for entry in ledger.apply(&crypto, time, [&proposal]) {
            entry_bytes += codec::encoded_len(&entry);
            archive.append(&entry);
        }
        if ledger.roster().epoch != before.epoch {
            archive.succeed(&Succession::new(certify(&ledger, &before), &before, ledger.roster()));
        }
    }
    archive.certify(&certify(&ledger, ledger.roster()));
    database.flush()?;
    drop((archive, database));
    let (entries_mb, database_mb) = (entry_bytes / 1_000_000, path.metadata()?.len() / 1_000_000);
    println!(
        "{} entries: {entries_mb} MB, and {database_mb} MB in the database",
        ledger.position()
    );
    println!("ledger: {} bytes", codec::encoded_len(&ledger));

    let mut archive = timed("open", || {
        Databases::open(dir.path(), false)
            .map(|database| Archive::open(Box::new(database), &genesis, crypto.clone()))
    })?;
    archive.anchor(ledger.order());
    timed("read a page of 200", || archive.page(500_000, 200))?;
    let proof = timed("prove", || archive.prove_final(&ids[1001]))?;
    timed("verify", || proof.verify(&genesis))?;
    println!("proof across {EPOCHS} rosters: {} bytes of JSON", serde_json::to_vec(&proof)?.len());
    Ok(())
}

fn admission(crypto: &Crypto, index: usize) -> Decision {
    let member = trial::member(index, 1);
    let act =
        Act::Admit { keys: member.keys().into(), member: member.name, weight: 1, address: None };
    let motion = Motion { act, via: "p001".into(), reason: None, lapses: Timestamp(u64::MAX) };
    Decision::Motion(Box::new(Approved::by(crypto, motion, &[0, 1].map(trial::steward_key))))
}

fn timed<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let started = Instant::now();
    let outcome = work();
    println!("{what}: {:.1?}", started.elapsed());
    outcome
}
