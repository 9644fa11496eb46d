# plant-11: a turbine that an old register lacked stopped the MQTT bridge

**How it showed.** A node came back from a backup, in a cut. Its bridge had a `--turbine` that was added since, and exited. So it brought no retraction of any turbine. It was found by reading.

**Cause.** A name that the register lacked was taken for a slip of the hand.

**Fix.** With `--isolation`, the bridge starts, logs what is lacking, and goes on asking for it. Meanwhile that turbine has no state, and its `false` is proposed for the node to judge. The same holds if the register gives the platform no turbine.

**Test.** The case `retraction_of_a_named_turbine_that_an_old_register_lacks`.

**Cost.** With `--isolation`, a mistyped name shows only in the log.
