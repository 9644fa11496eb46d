# crews-4: a signed boarding was called unsigned or failed, and its lock then went on

**Who found it.** An independent tester of the console on a crew's phone.

**How it showed.** While the node held the signature, the dialog said "Nothing is proposed" and the page "Unknown". After a failure in a cut, the page sent the signature again unasked, and the lock went on after the heal.

**Cause.** The dialog went by the draft, which has no signature until the node hangs the lock. The sheet retried the boarding as it would a read.

**Fix.** The page notes a held signature, says "Signed", and offers *Call it off*, which ends the draft. The end of the one request settles the outcome. If that request got no answer, the page ends the draft, so that "no lock" is certain.

**Tests.** `signed_boarding_that_awaits_its_report_is_shown_as_signed_and_can_be_called_off`, `boarding_that_failed_in_a_cut_hangs_no_lock_after_the_heal` and `boarding_with_another_persons_passkey_is_plainly_refused`.

**Cost.** A boarding that fails needs a new signature.
