# field-11: after a program was loaded again, OPC UA readings froze as good

Found by an independent tester of plants and gateways in the field.

**How it showed.** The server kept its session and left the item on the old variable. Gas stayed 0 and good, and a new variable was never read.

**Cause.** A session browsed and subscribed once.

**Fix.** Twice a second it reads 100 variables, browses one folder and compares the namespaces. A value that differs for 10 s with nothing notified is saved, and any difference takes a new session. Those are paced, since a server with a deadband never agrees with itself.

**Test.** `field_gateways.program_that_is_loaded_again`, `program_that_is_loaded_again_and_says_so` and `variable_that_comes_late`.

**Cost.** Up to 200 reads a second at each source. A frozen value is found on its second reading, so by calculation within 100 s among 10,000 variables.
