# observed-1: a liar's answer about its history aborted a node

**How it showed.** Two NaN readings made a trend panic. The review of d77cf73 found it.

**Cause.** Only clients' updates were held to limits.

**Fix.** The limits are in `state/limits.rs`, and hold for clients, peers' batches, cells and answers alike. An answer that breaks one is a failed enquiry, and so a gap.

**Tests.** `a_liars_answer_about_its_history_does_not_panic_a_trend`, `a_trend_is_answered_though_a_liar_fills_its_gap_with_numbers_that_are_none`.

**Cost.** None.
