# crews-3: a permit said "Board by" to a person with no lock on

**Who found it.** An independent tester of the console on a crew's phone.

**How it showed.** Three seconds after Ada's lock came off, her open sheet drew the crew's new permit. Only a name under the QR code was missing.

**Cause.** The sheet did not know whose it was.

**Fix.** A sheet that a technician, a member of the crew or a boarding opens belongs to that person, and shows no permit without their lock. Anyone else's sheet names in its first line those whom the permit is for.

**Tests.** `permit_is_not_shown_to_a_technician_whose_lock_is_off`.

**Cost.** A technician can't print a permit for others.
