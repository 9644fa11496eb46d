# locks-10: a draft that forgot its decision

**How it showed.** The last signer's connection broke during the flush. The override became final, and its draft still needed a controller.
The review of d77cf73 found it.

**Cause.** A handler is dropped when its client hangs up, and this one had yet to write the decision into the draft.

**Fix.** That work runs in a task of its own, and holds the draft until it ends. If the disk fails under it, the draft is
answered with 503, since nobody knows whether it was saved.

**Tests.** `a_draft_names_its_decision_though_its_last_signer_hung_up_during_the_flush` holds the flush back, so it is no race. The case `dropped_signature`.

**Cost.** None.
