# console-18. The record showed old results as all

**Found by** an independent tester of the console.

**How it showed.** Its CSV was not marked in a cut, and could be of other fields than the results.

**Cause.** Results outlived their dialog and their fields.

**Fix.** Opening it or changing a field clears them. The note has its time, and says when the node is not current. So does the file's name.

**Test.** `a_late_refusal_and_an_old_record`, in `tests/cases/console_cases.py`.
