# console-6: "Nothing is proposed", of a final override

**How it showed.** A phone lost its network while a draft waited. The override became final, the node restarted, and the dialog went on waiting.
The review of d77cf73 found it.

**Cause.** It took any failure to read the draft for "no change".

**Fix.** While the node does not answer, the dialog says *Unknown*, and where to look. On a 404 it says that the draft is gone and may have been
proposed, and follows the decision if the node has one under its key. A refusal after an unanswered request or signature is *Unknown* too, and so is a
pending decision whose node has stopped answering.

**Tests.** The case `draft_goes_on_waiting`.

**Cost.** None.
