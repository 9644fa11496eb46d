# A repeated lock or stop was `final`, and nothing stood

**Found by** an independent tester who played faults that the manual admits.

**Seen.** `lock-on` under a used idempotency key printed `final` after the lock had come off. The turbine was then released.

**Cause.** A repeat got the first try's record, which is final for ever. Only `stop-work` checked that its grant still stood.

**Fix.** The node checks. A draft gets 409 `ended`. `POST /v1/decisions` still gives the same decision, as it promises, and marks it `ended`. Every command then exits with 3.

**Test.** `lock_lockout_or_stop_that_is_repeated_under_its_key_after_its_end_is_refused`.

**Cost.** A script that repeats finished work now fails.
