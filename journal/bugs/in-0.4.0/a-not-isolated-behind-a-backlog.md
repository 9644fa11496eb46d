# A NOT isolated report waited behind other nodes' backlogs

**Found by** an independent tester of backlogs, on 72 real nodes (backlog-4).

**How it showed.** After a split in which every node gathered lockouts, twelve reports were final only 17 to 85 s after the heal. Live nodes called their turbines safe until 30 and 42 s.

**Cause.** A report went first only among its own author's proposals. Among authors the oldest went first, so a late report was last. Offers named backlog in a ring, and the way round by every neighbour has only 1 kB a second.

**Fix.** Stops and reports have a queue of their own in every block, and in offers. [Stops go first](../../design/stops-go-first.md) has the options and the figures.

**Tests.** `stops_and_reports_from_a_split_are_final_ahead_of_every_members_backlog`, and the two others in `stops_first.rs`.

**Cost.** A block that is full of stops carries one other proposal beyond its budget. A flooder of stops gets 32 kB ahead of other backlog, once.
