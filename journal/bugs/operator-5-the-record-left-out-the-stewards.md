# operator-5: the record's filters left out the stewards' acts

**How it showed.** A tester of the runbooks found it. A person's record lacked the motion that handed them a lockout. A turbine's lacked the removal of its platform, so its last word there was "isolated".
And the stewards' handover of a lockout read just like that of its dispatch.

**Cause.** An entry's scope named only those who lost a grant by a motion, and no turbine for a change of the roster.

**Fix.** The scope names whoever gets the grant, and lists as `retracted` the locked turbines whose word a removal or an expulsion voided. The filters read both. An act on a dispatch says so.

**Tests.** The cases `a_persons_record_has_the_stewards_handover_to_them` and `a_turbines_record_has_the_removal_that_took_back_its_word`.

**Cost.** A byte in every entry, and a new field in a record. It lists at most 1,024 turbines.
