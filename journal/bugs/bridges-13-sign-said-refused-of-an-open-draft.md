# bridges-13: `tidewatch sign` exited as refused while its draft stayed open

**How it showed.** A tester of the bridges saw exit code 3 for a refused signature on an override that someone else could still complete. The API's document promises 4.

**Cause.** Only the signatures of the same command counted as keeping a draft open.

**Fix.** Anyone's do, unless the draft has expired or gone.

**Test.** The working day in `tests/api/working_day.rs` expected 3 there, against the document. It now expects 4, and the same reason.

**Cost.** None.
