# connectors-11: a repeat that was undone left its unit on the next reading

**How it showed.** A new disk saved 5 MW, the repeat of a lost batch in kW, and a bare 6. Every node ended with 6 kW. A tester of the bridges found it.

**Cause.** To [fold a cell again](outside-21-a-repeat-replaces-a-later-reading.md), each reading was kept with the unit that it then had, and not with the one that its client gave.

**Fix.** It is kept with what its batch gave (`replica/refold.rs`).

**Test.** `a_repeat_leaves_no_unit_on_the_next_reading_and_takes_none_that_was_given`.

**Cost.** None.
