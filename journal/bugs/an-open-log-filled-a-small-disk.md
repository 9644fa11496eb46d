# An open log filled a small disk

**Seen.** `a_flood_of_marks_leaves_room_for_lockouts` failed in four runs of five: telemetry ended in `disk_failed`, where `disk_low` should have stopped it first.

**Cause.** A short disk refuses telemetry once less is free than its closed segments take. A segment closes at 8 MB, and this disk had about 5 MB free. With none closed, nothing was ever refused.
The case had hidden that while each mark rewrote its value, and so soon closed a segment.

**Fix.** The open log counts too. The case, unchanged, then held in six runs of six, and so did the 31 cases and 84 tests about disks and room.
