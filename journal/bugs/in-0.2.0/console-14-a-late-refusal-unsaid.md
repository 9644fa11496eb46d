# console-14. A late refusal went without a word

**Found by** an independent tester of the console.

**How it showed.** A pending proposal just left the list.

**Cause.** Only an open dialog followed a request.

**Fix.** [The tab follows each request](../../design/what-the-console-may-say.md) until its end has been seen.

**Test.** `a_late_refusal_and_an_old_record`, in `tests/cases/console_cases.py`.

**Cost.** A tab that is closed forgets them. A new one takes up only those that are still pending.
