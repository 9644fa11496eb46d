# votes-17: two liars could have an honest node push a false sum

**How it showed.** By reading. Two false sums whose errors cancel pass as a total, and each is kept, to make short answers. On a new link a node pushes its own
last event, and it could choose one of those as the proof. The receiver then ignored all that it relayed for an hour.

**Cause.** That push was made as an answer is, and only an answer may be of unchecked terms.

**Fix.** It is made only of sums that were checked as they are.

**Test.** `sums_whose_errors_cancel_are_not_pushed_on_a_new_link`.

**Cost.** None.
