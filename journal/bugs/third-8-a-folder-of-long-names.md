# third-8: an OPC UA folder of 2,500 long names was never followed

**How it showed.** Nothing of the source was saved, and the bridge said only that the session had ended. The same variables in five folders were followed.
A tester of [relay-2](relay-2-thousands-of-bad-variables.md)'s fix found it, on real processes.

**Cause.** The library takes no answer of over five chunks, or 320 kB, unless it is told to.

**Fix.** An answer may have 16 MB, which is over 300 bytes for each node that a source may have.

**Test.** The case `opcua_folder_of_2500_long_names`.

**Cost.** A source can make the bridge hold that much of one answer.
