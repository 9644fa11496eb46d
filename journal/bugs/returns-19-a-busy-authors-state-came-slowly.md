# returns-19: a busy author's state came at 25 kB a second

**How it showed.** In seed 7400001138 with liars, at f6f3823, one honest node still lacked a flooder's readings two minutes after the heal. Its link was a tenth full.

**Cause.** While an author writes, no two others hold the same snapshot of it, so its pages can come from one neighbour only. A node asked that one for 64 kB at a time, and on a lossy double hop an answer takes 2.5 s.
Its first source was a liar that fell silent, and it had to begin again. The rest needs no liar.

**Fix.** A holder with the uplink of a relay is asked for three times as much at once. Asking that of a vessel too made `a_vessel_gets_its_state_out_in_one_brief_link` fail.

**Test.** `an_empty_disk_on_a_lossy_double_hop_has_a_busy_authors_state_within_two_minutes`. Simulated, it took 150 s, and about 70 with the larger window.

**Cost.** A silent holder holds up 192 kB of requests, where it held up 64.
