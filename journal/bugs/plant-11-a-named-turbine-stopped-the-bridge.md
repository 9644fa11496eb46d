# plant-11: a turbine that an old register lacked stopped a bridge

**How it showed.** A node came back from a backup, in a cut. Its bridge had a `--turbine` that was added since, and exited. So it brought no retraction of any turbine. It was found by reading.

**Cause.** A name that the register lacked was taken for a slip of the hand.

**Fix.** With `--isolation`, the bridge starts, logs what is lacking, and goes on asking for it. Meanwhile that turbine has no state, and its `false` is proposed for the node to judge. The same holds if the register gives the platform no turbine.
The OPC UA bridge had the same fault. If any source has `isolated`, it now logs the name, and only its server waits.

**Tests.** The cases `retraction_of_a_named_turbine_that_an_old_register_lacks` and `opcua_retraction_beside_a_turbine_that_the_register_lacks`.

**Cost.** At a bridge that brings the plant's word, a mistyped name shows only in the log.
