# bridges-2: one large or odd OPC UA variable stopped all readings of its source

**How it showed.** A tester put a waveform, 70 kB of bytes or text, a long path or a dangling reference beside a clock. The clock was not saved, and the log said only that the session had ended.

**Cause.** A value over the library's limits fails the whole answer that it is in. One path or status failed the whole browse. Closing the session hid the reason.

**Fix.** A variable that is declared as an array or as bytes is not subscribed to. For the others a text may fill a message, and an array have 262,144 items. A node that has too long a path, or won't be browsed,
is left out and counted. The latter is tried again, and a new session begins once it answers. If a value still can't be decoded, the next session reads them one by one to find it, and it is left out.
A job's own error is the one that is logged.

**Tests.** The cases `opcua_*waveform*`, `opcua_70_kb_*`, `opcua_one_long_path` and `opcua_one_node_that_will_not_browse`.

**Cost.** One more request for every 50 variables, at the start of a session. A variable that could not be decoded costs two sessions, and stays out until the bridge next starts.
