# record-5: a withdrawn handover voided one to someone else

**Found by** an independent tester who recorded loaded fleets.

**How it showed.** Sam withdrew a handover to Sue. His handover to Sid was refused as `signature_used`.

**Cause.** A withdrawal's receipt had only a kind and a grant, and the refusal had the code of a replay.

**Fix.** Under rules 7 it also has an aim: the person, the crew or the rows. What frees a turbine has none. A voided try is `taken_back`.

**Tests.** `authority::a_withdrawal_voids_other_tries_with_its_aim_and_no_others`, `loaded_fleets.a_handover_to_another_after_a_withdrawal`.

**Cost.** Past four aims on one grant, one receipt stands for all, so that made-up names can't fill the ledger.
