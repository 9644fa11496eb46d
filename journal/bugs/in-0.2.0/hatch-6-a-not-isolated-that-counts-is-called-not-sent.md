# hatch-6: a NOT isolated that bars its turbine is called not sent

**Found by** an independent tester of the fixes to safe to board and NOT isolated.

**Promise.** Only what was never sent is reported so.

**How it showed.** The turbine `15401234` was added while a real node was cut off. Ada said NOT isolated of it there, with her key. The command ended with `it was NOT sent`, and told her to give the turbine's name, as she had. After the cut it barred the turbine. With a name of seven digits she is told that it may have been proposed.

**Cause.** The cure of ladder-4 tries the digits as an id and as a name. The node turns the first away, and answers the second with `sent_unsaved`. `Terms::say` prefers the second only if that is `Ok`.

**Fix.** If the id failed, it also prefers a name whose outcome is unknown.

**Test.** `isolation_bridge_settings.serial_number_that_bars_its_turbine_is_called_not_sent`.
