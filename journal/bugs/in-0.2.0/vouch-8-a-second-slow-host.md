# vouch-8: an old reading was good behind a second, slow host

**Found by** whoever mended [state-1](state-1-a-node-that-starts-behind-one-with.md).

**How it showed.** In simulation, a vessel started behind two hosts with interests. The further one took minutes to fetch an author, and the vessel showed that author's period-old reading with no mark.

**Cause.** The nearer host took its feed's old snapshot for all that there was.

**Fix.** A host that is still fetching an author tells those that take it live, every second. They show it as `delayed`, and tell their own. That ends some seconds after the last such word, or once another neighbour that takes all live has answered, so a liar can't keep it up. A node of 0.2.0 ignores the message.

**What failed.** The first try, 4d83b9d5, was reverted: in its own test the reading was good after 130 simulated seconds. The further host had then finished and fallen silent, while the nearer had only begun its own fetch.
The author now stays `delayed` until that is done too.

**Test.** `nor_does_one_behind_two_such_hosts_of_which_the_further_is_slow`.

**Cost.** An author is `delayed` for some seconds after its feed becomes a host that had it on a period.
