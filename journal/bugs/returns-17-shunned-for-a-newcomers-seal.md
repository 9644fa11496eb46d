# returns-17: a node shunned a neighbour for a seal that it could not check yet

**How it showed.** Found by reading, and then shown in a test. A node that did not yet know a newcomer, or a new key, dropped all that an honest neighbour pushed for some seconds after each probe. It cost freshness, and gave no wrong answer.

**Cause.** With each probe goes [one author's seal](votes-21-a-forker-that-never-fell-quiet.md). One that no known key could have signed was taken for a forgery.

**Fix.** Such a seal costs nothing to pass over, and is not held against its sender.

**Test.** `a_seal_that_can_not_be_checked_yet_does_not_stop_its_senders_pushes`.

**Cost.** None.
