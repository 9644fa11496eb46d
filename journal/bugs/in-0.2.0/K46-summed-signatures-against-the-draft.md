# K46: the summed signatures, read against the IETF draft

**Known** in 0.2.0 as a risk. A model read `fleet/bls.rs` and `sum.rs` against the core operations of draft-irtf-cfrg-bls-signature. **That is no cryptographer's review.** No fault was found, and no code changed.

| The draft asks | Here | Test |
|---|---|---|
| A proof of possession for every key | At founding and joining, and for each admission, rotation and readmission | `a_rogue_key_would_frame_its_victim_but_has_no_proof_of_possession` |
| KeyValidate: not the identity, and in the subgroup | With that proof, and not again | `the_identity_is_no_key_and_nobodys_signature`, `a_key_outside_the_group_has_no_proof_of_possession` |
| A subgroup check of the signature | On each total | `a_signature_outside_the_group_is_refused_though_its_pairings_agree` |
| FastAggregateVerify | A certificate passes the library's | `a_total_with_no_bases_is_what_the_drafts_fast_aggregate_verify_takes` |

**Where it departs.**

- A proof also covers its owner's Ed25519 key, and a roster has no such key twice. So nobody can enrol a copy of another's BLS key. Sums of beats need that: with copies under other ids, the factors of many bodies could be made to add up to one that was signed.
- A total whose keys cancel is taken. `keys_that_are_equal_or_opposite_under_different_messages_spoil_no_total` now tries that through both of the library's ways to multiply.
- Beats use a scheme that is not in the draft. Its paper was not read again.
- A body enters that as 192 bits of its hash. So two bodies with one signature take 2^96 hashes, where the rest of the system asks 2^128 or near it.
