# edges-24: a command said refused, though its first try was final

**How it showed.** A lock-off was final, its node was put back to a backup, and the command was run again with its key. It exited 3, and the lock was off. A tester of the bridges' fixes found it, on real processes.

**Cause.** The second try is refused as `repeated`, and the command, the console and the example took that for the request's verdict.

**Fix.** The command and the example send the request once more, and report the first. Where that can't be done, as in `tidewatch wait`, the outcome is called unknown, with exit 1. So it is in the console.

**Tests.** The case `repeat_of_a_lock_off_is_refused`.

**Cost.** None.
