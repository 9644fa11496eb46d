# clients8-4: a command that could not print sent no NOT isolated and no stop

**How it showed.** `tidewatch isolated T043 --no-longer --key ada.key >/dev/full 2>&1` aborted and proposed nothing. So did `stop-work`. An independent tester of the clients found it.

**Cause.** The command prints what it signs with `eprintln!`, which panics on an error. A failed write to standard output ended the command while other turbines' reports were unsent.

**Fix.** The commands' crate replaces that macro by one that ignores errors. `isolated --no-longer` and `stop-work` also go on when standard output fails.

**Test.** `unread_commands.not_isolated_is_sent_though_nothing_can_be_printed`, and `unread_commands.stop_of_work_is_sent_though_nothing_can_be_printed`.

**Cost.** Those two commands exit with 0 once their decisions are final, even if their output was lost.
