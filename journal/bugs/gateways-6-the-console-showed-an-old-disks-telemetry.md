# gateways-6: the console showed an old disk's telemetry as if it were current

**How it showed.** A tester restored a node. The page said Live, and showed the backup's values with no warning, while the API would have held those reads back (T1).
The tester also suspected that the page's register could be 30 s old. It could: a name that had left it was still said to have no lockout.

**Cause.** The page reads everything with `stale=true`, and judged only the age of lockouts. It read the register again when one of the order's last twelve entries changed it, and so missed a change behind those.

**Fix.** It asks for telemetry with a plain read. If the node has not caught up, refuses, or takes over 3 s, it shows what the node has, marked *last known*. The register is read again unless the page has seen every entry since.

**Test.** The cases `telemetry_of_an_old_disk` and `register_changes_behind_a_dozen_decisions`.

**Cost.** On a slow link to the page, current values may be marked. In a rush of over twelve decisions a second, the register is read every second.
