//! The verifier of proofs. Whatever verifies must be true: an entry of the real order that was
//! granted, or a fork by the liar.

use tidewatch_fleet::codec;
use tidewatch_ledger::Proof;

use crate::json;
use crate::rehearsal::{LIAR, REHEARSAL};

/// Few changes to JSON leave it well formed, so the input is read in the binary form too.
pub fn run(input: &[u8]) {
    let proofs = [
        serde_json::from_slice(input).ok(),
        codec::decode(input).map(Proof::Finality).ok(),
        codec::decode(input).map(Proof::Equivocation).ok(),
    ];
    let (crypto, genesis) = (&REHEARSAL.crypto, &REHEARSAL.genesis);
    for proof in
        proofs.into_iter().flatten().filter(|proof| proof.verify_with(crypto, genesis).is_ok())
    {
        match proof {
            Proof::Finality(proof) => {
                assert!(REHEARSAL.order.contains(&proof.entry) && proof.entry.refusal.is_none());
                assert_eq!(proof.id, proof.entry.proposal.id());
            }
            Proof::Equivocation(proof) => {
                assert!(proof.evidence.accused().iter().eq([LIAR]));
                assert_eq!(proof.member, genesis.members[LIAR.index()].name);
            }
        }
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let binary = |proof: &Proof| match proof {
        Proof::Finality(proof) => codec::encode(proof),
        Proof::Equivocation(proof) => codec::encode(proof),
    };
    REHEARSAL.proofs.iter().flat_map(|proof| [json(proof), binary(proof)]).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_seeds_verify_and_some_cross_a_change_of_roster() {
        let epoch =
            |proof: &Proof| proof.verify_with(&REHEARSAL.crypto, &REHEARSAL.genesis).unwrap().epoch;
        assert_eq!(REHEARSAL.proofs.iter().map(epoch).max(), Some(1));
    }
}
