# watches-11. A first register hides a dead bridge

**Found by** an independent tester of the watches and the bar.

**How it showed.** With no register, T042's word is given by hand at p002, and it turns `bridge_silent` when its bridge at p001 dies. A register that
gives it to p001 makes it safe, with no word. In this story 0.2.0 never says `unknown` at all.

**Cause.** Claims end with the register, and `Duty::of` asks only the member that gave the word.

**Fix.** A lockout rests on the register's platform as well as on the member that gave its word. That holds under rules 6 too.

**Test.** `isolation_coverage.first_register_hides_a_dead_bridge`.
