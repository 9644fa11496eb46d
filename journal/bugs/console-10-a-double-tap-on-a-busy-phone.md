# console-10: a double tap on a busy phone cleared a crew

**How it showed.** The case `double_tap` failed in a run of all the tests on an overloaded machine.

**Cause.** The guard of console-5 was a timer. A page that is kept busy can run the timer first, and only then get a touch that was made long before.
The case also let the machine's load decide how far apart its two touches were.

**Fix.** A touch confirms only if the finger landed 0.8 s after the button appeared, by the event's own time (`page/propose.js`).

**Tests.** `double_tap_on_a_busy_phone` delivers the second touch 1.5 s late. Both cases now date their touches 0.12 s apart.

**Cost.** None.
