# tools-7: a new permit says "proved dead" after `set-time` has voided the proving

Found by an independent tester of the operator's tools.

**How it showed.** T9 needs no word, is proved dead, and has a crew. After `set-time` it is `not_needed`, but a live node gives a new permit that says "proved
dead by sam, countersigned by cat".

**Cause.** A permit shows the entry at `changed_at`, which `Lockouts::redate` leaves alone, as in tools-2. `api/permits.rs` does not hold that entry's basis
against the present one.

**Fix.** Under rules 7 a turbine whose proving a setting ends needs a word. Under any rules, no permit is given on another basis than the present one.

**Case.** `tools_cases.no_new_permit_rests_on_a_proving_that_setting_the_time_has_voided`.
