# week-21

Found by an independent tester of a first week by the manual.

**How it showed.** Behind nginx, `examples/lockout.py` dies when its node restarts, and leaves a crew dispatched.

**Cause**, from reading the code of 0.2.0. `examples/lockout.py:34` reads nginx's 502 page as JSON. **Cure:** treat 502 and 504 as no answer.

**Fix.** 502, 504 and an answer that is cut short count as no answer, and an error's body need not be JSON.

**Test.** `first_week.the_example_outwaits_a_restart_behind_nginx`.
