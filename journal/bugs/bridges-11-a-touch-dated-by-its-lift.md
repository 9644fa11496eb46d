# bridges-11: the console dated a touch by when the finger lifted

**How it showed.** A tester's second touch landed on the dimmed button, and rested there until the guard of [console-10](console-10-a-double-tap-on-a-busy-phone.md) was over. The crew was cleared.

**Cause.** A `click` has the time of the lift.

**Fix.** The guard goes by the `pointerdown` before it, if there was one.

**Test.** The case `second_touch_that_rests`.

**Cost.** None.
