# crews-9 to crews-11: smaller faults of a phone

**Who found it.** An independent tester of the console on a crew's phone.

**How it showed.** In a cut, a search did not find a pending lockout. The checker said "does NOT hold" of an empty field, and had no way back. A refused form could not be corrected. The button that sends a NOT isolated said *Continue*. *Release* was offered while another part had a lock.

**Cause.** Each was a state that its screen had no words for.

**Fix.** Each now has its own text or button. Two rows of the report stay as they are: the token lasts only as long as the tab, so that a shared tablet keeps nobody signed in, and *Silence* still floats over the page.

**Tests.** `refused_form_can_be_corrected_and_its_lockout_is_found_while_pending_in_a_cut`, `checker_blames_no_permit_when_it_was_given_no_code` and `group_is_locked_out_by_passkey_and_its_rows_say_which_part_is_awaited`.

**Cost.** None.
