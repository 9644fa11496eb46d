# known-5: three tests of full disks failed on a starved machine

**How it showed.** They gave up waiting for the disk to fill, in 5 of 19 runs at a load average over 135. The review of d77cf73 found it.

**Cause.** Hundreds of batches had to be saved within one wait of 120 s, through a thread at nice 10. The system did
nothing wrong.

**Fix.** Each batch has its own wait, as in `history_gives_way_and_lockouts_never_stop`. Every batch must now be saved,
where a refusal used to be ignored.

**Tests.** `report_until` in `tests/faults/room.rs`.

**Cost.** None.
