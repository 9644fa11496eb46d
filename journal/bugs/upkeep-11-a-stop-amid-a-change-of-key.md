# upkeep-11: a stop amid a change of key was swallowed

**How it showed.** A tester suspected it. With the rename of `next.key` slowed, a node that got SIGTERM started again and ran on.

**Cause.** The signal was still caught, but nothing looked for it once the API had begun to end.

**Fix.** It is noted, and the node stops instead of starting afresh. From that look on, it ends the process. This takes the library `signal-hook`.

**Test.** The case `a_stop_amid_a_change_of_key_is_obeyed`.
