# A pause was taken for a hung disk

**Seen.** A token that was revoked while its node was paused for 3 s could still retract, in 9 tries of 180. After a pause of 11 s, writes got 503
`tokens_unreadable`, and streams ended.

**Cause.** The wait for the tokens' file was a deadline, and the clock runs on through a pause.

**Fix.** The wait is counted in slices of 250 ms, so a pause counts for one. Callers' slices add up for one reading, so a file that hangs is still waited for only once.

**A test that showed nothing.** The test of eight long pauses passed on the old code, with eight busy callers and again with 200 streams beside them: the tokens' thread won the race. So a third test holds the reading up with a pipe, and has no race.
