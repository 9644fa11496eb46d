# crews-5: a phone said "Safe to board" of the turbine that its owner had called NOT isolated

**Who found it.** An independent tester of the console on a crew's phone.

**How it showed.** The report was lost with the phone's network. A banner said so, over a card that said to board. Only the closed dialog could send the report again.

**Cause.** The card, the rows and the permit went by the node's view alone.

**Fix.** The tab keeps the report until it is final or dismissed, also through a reload. Meanwhile no screen calls that turbine or its group safe, and the report has *Send again*. The page does not send it unasked, since a supervisor may have answered it by then.

**Tests.** `phone_does_not_call_safe_what_its_owner_has_called_not_isolated_with_no_network`.

**Cost.** None. Closing the tab still loses the report.
