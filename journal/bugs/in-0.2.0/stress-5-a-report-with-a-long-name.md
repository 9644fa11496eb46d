# stress-5. One large report stopped a node

Found by an independent tester of limits and overload.

**How it showed.** A name of 500 kB with 33,000 turbines held the voting thread for 12 s.

**Cause.** The name was copied for each turbine before its length was checked.

**Fix.** The handler checks all sizes before it calls the node. See [watches](../../design/safe-needs-a-watch.md).

**Test.** The case `report_with_a_long_name`.
