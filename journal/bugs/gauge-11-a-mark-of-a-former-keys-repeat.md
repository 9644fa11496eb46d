# gauge-11: a mark of a former key's repeat took the reading with it

**How it showed.** A backup from before a new key took a repeat, took up the key, and marked the value. When a dark node brought the first, the key had no value (O10). A tester found it, on real processes.

**Cause.** The repeat was taken out, so the mark was of a write that had gone. It hid the first, and was not moved to it, since by the clock that is older than its repeat.

**Fix.** The join moves such a mark to the lost branch's value, unless the former key still has a later one (`Ours::mark_the_first`).

**Test.** `a_mark_of_a_former_keys_repeat_is_of_the_first_or_of_what_the_repeat_had_replaced`.

**Cost.** None.
