# scada-5: an old null made a live reading bad

**How it showed.** A crashed broker sent a null again, and the later `11.4, good` turned `bad`. A tester of the bridges' fixes found it.

**Cause.** A message in doubt is skipped if it has a source time, but a null's time was not looked at.

**Fix.** It is.

**Test.** The case `old_null_in_a_crashed_brokers_queue`.

**Cost.** None. A null in doubt that has no time still marks the value, since it may be new.
