# guards-2: a signed NOT isolated left many turbines of a large group unbarred

**How it showed.** An independent tester of the limits reported 1,000 turbines with a key. Under 300 were barred.

**Cause.** The command made all of its drafts at once, and a node keeps 128 for a token.

**Fix.** The command has at most 64 drafts open, and sends the report unsigned if the node loses a draft twice.

**Tests.** `signed_not_isolated_bars_a_thousand_turbines`.

**Cost.** None was measured.
