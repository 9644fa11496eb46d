# hatch-3: undated `true`s hide the death of plant and broker from a word by hand

**Found by** an independent tester of the fixes to safe to board and NOT isolated.

**Promise.** No turbine is safe a minute after its plant, bridge or platform falls silent.

**How it showed.** A real bridge ran with the command line of 0.2.0, beside a plant that gives no `timestamp`. Its turbine was unknown, as the manual says, so the operator gave the word. The plant then stopped and the broker was killed, so no `false` could come. Over a minute later the turbine was safe to board, with a permit and no alarm. With `--direct-plant` it turns unknown.

**Cause.** An undated `true` is now `Said::Unreadable`, which is a gap. The bridge then reports no connection, although it is subscribed and would hear a `false`. A word by hand gives it `Link::Deaf`, which holds for as long as the bridge reports at all. Any other unreadable last word does the same, but this makes it the usual state of such a site.

**Fix.** An undated `true` that can't count is `Said::Present`. The first after any other word, a gap or a silence is a gap. Those that follow keep the new connection and show that the plant is there, so a word by hand rests on them, and no backlog renews it. `Link::Quiet` was argued, and not built: it would miss the plant's death behind a living broker.

**What is left.** A word by hand that follows a will or another unreadable message, or only the first undated `true`, still rests on the bridge alone, as it did before. No cure was tried. `isolation_bridge_settings.broker_dies_after_a_word_by_hand_that_follows_a_will` is expected to fail.

**Test.** `isolation_bridge_settings.broker_dies_after_a_word_by_hand_beside_undated_trues`.
