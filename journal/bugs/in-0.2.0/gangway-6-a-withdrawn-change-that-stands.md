# gangway-6: a withdrawal is final though another try has changed the register

**Found by** an independent tester of the clients and connectors.

**Promise.** `docs/locks.md`: a withdrawal is `too_late` if another try came first.

**How it showed.** Controllers asked at a cut-off node that T042 need no word, and again at a live one. Their withdrawal of the first try was final. Yet T042 was then safe to board with no word.

**Cause.** `Work::is_done` has no arm for a change of the register.

**Fix.** `is_done` now names every kind of decision. A change of the register is done if its rows stand as asked, and a word or a proving if another was granted since it was asked for.

**Test.** `isolation_withdrawals.withdrawal_of_a_change_that_another_try_has_made`.
