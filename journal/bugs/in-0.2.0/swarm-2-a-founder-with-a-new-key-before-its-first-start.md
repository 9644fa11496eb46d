# swarm-2: the simulator blamed a founder that first started under a new key

**How it showed.** Seed 530000240005 with `--liars usurp`, at af10e6cf: "by its disk, it should not have turned away a request". No liar was drawn.

**Cause.** The stewards replaced a founder's key before it had ever run. An unused disk under a later key is just what a new machine has, so the node rightly took only NOT isolated until it was live.
The simulator knew that the disk had never been replaced, which the node can't.

**Fix.** The simulator allows such a host either answer.
