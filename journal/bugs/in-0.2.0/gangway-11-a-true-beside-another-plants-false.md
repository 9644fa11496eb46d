# gangway-11: one plant's `true` is safe for a moment beside another's `false`

**Found by** an independent tester of the clients and connectors.

**Promise.** A turbine is not safe to board while its plant says NOT isolated to a living bridge, as in boarding-16.

**How it showed.** One bridge's plant repeated `false` every 8 s, and another's answered each retraction. Now and then a plain read said safe to board, until the next retraction. No permit was seen. A word by hand did the same once.

**Cause.** `Watches::judged` marks the plant's `false` as answered by any granted word, though its bridge still reports `not_isolated_s`. That bridge looks at the node only twice a second.

**Fix.** As [gangway-3](gangway-3-a-second-plant-that-died-first.md): a plant whose last word is `false` breaks its link under another plant's word. A word by hand still answers a `false` that came before it, until the plant's next, since its operator names that retraction.

**Test.** `isolation_withdrawals.one_plants_true_beside_anothers_false`.
