# check-4: a flood of telemetry filled the disk, and lockouts stopped with it

**How it showed.** In the outside check's `retention` site, a cut-off node with a 120 MB disk took 25 MB a second. In one run of six it answered `disk_failed`, and not `disk_low` (K3). Nothing saved was lost.

**Cause.** The disk is measured once a second, and nothing held back what came in between.

**Fix.** Each measurement allows a quarter of the free space in updates. Further writes wait for the next (`api/history.rs`).

**Test.** The case `a_flood_of_telemetry_leaves_room_for_lockouts`, which broke in six runs of six without the fix.

A tester then got past it with marks: see [third-9](third-9-a-flood-of-marks.md).

**Cost.** A flood on a small disk waits.
