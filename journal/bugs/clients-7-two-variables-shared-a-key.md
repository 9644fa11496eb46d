# clients-7: two OPC UA variables shared a key

**How it showed.** A gearbox's `Temp` and a nacelle's were both named in `nodes`. Both were saved to one key, and 21 hid 140. A tester of the clients found it.

**Cause.** A path is made of browse names, and nothing checked that paths differ.

**Fix.** Variables that share a path each gain their node's identifier, as in `Temp/s=Gearbox.Temp`, and then its namespace if they still do.

**Test.** The case `opcua_two_variables_share_a_key`.

**Cost.** A variable's key changes when it gains a namesake.
