# The offline checkers dropped NO PLANT IS HEARD, and believed an edited time

**Found by** an independent tester who played faults that the manual admits.

**Seen.** Neither checker showed that a permit rested on a manual report. With its last number raised, last week's permit passed for fresh.

**Cause.** The code had neither fact under a signature.

**Fix.** The node that gives a permit signs both with its member's key, and a code without that stamp is too old. A new kind of `Basis` in the entry would have needed rules 9, and the command of 0.4.0 could not have read it.

**Test.** `permit_verify_says_that_no_plant_is_heard_and_believes_no_edited_time_to_board`, and the same on the phone.

**Cost.** 83 more characters in a code, and one BLS signature for each permit. A captured node can still stamp what it likes.
