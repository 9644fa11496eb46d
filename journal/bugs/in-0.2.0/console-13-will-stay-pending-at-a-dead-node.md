# console-13. A dead node's form promised "will stay pending"

**Found by** an independent tester of the console.

**How it showed.** The lockout was never saved, and vanished. Also, a proxy's 408 was shown as Refused.

**Cause.** A lost node got the words for a cut-off one, and any JSON error was taken for the node's.

**Fix.** The form says that it may not be saved, and follows the node's state while it is open. The request stays listed as unknown. Only the node's own problem is a refusal.

**Test.** `a_lost_node_promises_nothing`, in `tests/cases/console_cases.py`.
