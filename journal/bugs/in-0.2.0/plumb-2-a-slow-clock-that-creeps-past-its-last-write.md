# plumb-2: a setback's gap ends while the clock is still slow

**Found by** an independent tester of the last fixes to telemetry, history and stalls, on ba6ad551.

**Promise.** `docs/history.md`: an author whose clock went back by over 30 s has a gap until that is right again.

**How it showed.** A real node saved 1. Its clock went back by 50 s, and it saved 2. A minute later the clock was put right, and it saved 3. Exports of two adjoining spans gave 1 and 3, with no gap. If the clock is put right at once, there is one.

**Cause**, from reading the code. Once a slow clock creeps past the date of its last write, `setbacks::sign` ends the setback at that date, so its gap has no length. A span that begins any later does not touch it. The clock was slow for at least as long as it had gone back, so the gap could be that long. That would also put one behind each fast clock that is put right.

**Fix.** The gap of a clock that crept back lasts as long as it had gone back. So a fast clock that is put right leaves one of that length after its last date, though nothing is missing. Only readers change.

**Test.** `history_clock_steps.export_after_a_slow_clock_has_crept_past_its_last_write`.
