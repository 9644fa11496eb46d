# operator-8: `refound draft` could not read a busy fleet's checkpoint

**How it showed.** A tester of the operator's tools had 600 people sign 144,000 decisions, which is half a day at full load. The checkpoint was 12.8 MB of JSON, and the command failed at every survivor.

**Cause.** The client kept its HTTP library's limit of 10 MiB for an answer.

**Fix.** Every command reads an answer of up to 1 GiB.

**Test.** `an_answer_as_large_as_a_busy_fleets_checkpoint_is_read`.

**Cost.** A node that lies can make a command that is pointed at it use that much memory.
