# edges-10: oversized texts wedge the bridge

**How it showed.** Ninety texts of 1 MB made a request that the node hung up on, and the bridge sent it for ever. Sparkplug nulls
did the same by copying one long text. The review of d77cf73 found it.

**Cause.** Batches were limited in count and not in bytes, and a text was remembered before anything checked it.

**Fix.** A text that no node takes is dropped before it is sent or remembered. A batch ends at 256 KiB of text, and is saved as
soon as it is full. A run of nulls copies a text once.

**Tests.** The cases `oversized_backlog` and `sparkplug_nulls`, and `nulls_copy_a_text_once_and_an_oversized_one_never`.

**Cost.** The history has one `bad` for a run of nulls of a text, and none for a historical null of one.
