# edges-9: refusals of megabytes

**How it showed.** 200 refused writes whose answers were not read took 1.4 GB. The review of d77cf73 found it.

**Cause.** A refusal quoted its input whole, and answers to writes are charged to nobody.

**Fix.** `Problem::new` keeps the first and last 512 bytes of a detail.

**Tests.** The case `oversized_refusals`.

**Cost.** None.
