# record8-2: after a crash, a release that was granted late read as granted in time

**Who found it.** An independent tester, who checked a record of clients' requests.

**How it showed.** A node answered `late: true`, was killed a second later, and then gave the same decision no `late`.

**Cause.** The note is saved after the verdict, and the start was listed beforehand, so "no note" passed for "in time".

**Fix.** Each start saves the position up to which its notes are whole. For a later verdict the answer is `late: null`. A note before each proposal would also do, but would put a flush in the way of every decision.

**Tests.** `late_release_is_not_called_timely_after_a_crash_loses_its_note`.

**Cost.** A node writes one small file, at most twice a second, while its own proposals come and go. A timely verdict in the last half second before a stop reads as unknown.
