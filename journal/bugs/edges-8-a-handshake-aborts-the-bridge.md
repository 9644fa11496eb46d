# edges-8: a handshake aborts the bridge

**How it showed.** A stranger's handshake of 255 bytes ended the OPC UA bridge, which also carries retractions. The review of d77cf73 found it.

**Cause.** The library panics on it, and release builds aborted on any panic.

**Fix.** Release builds unwind, so the panic ends one connection, or one attempt at one job. Any other panic aborts from a
hook, in the node, the lab and both bridges, and in every build. The library's slices are still unchecked.

**Tests.** The case `opcua_short_handshake`, which now plays the same on debug and release builds. The bridge does not compile
with `panic = "abort"`. `a_panic_on_any_thread_ends_the_program_unless_it_was_allowed_for` tries the hook.

**Cost.** Release programs carry unwinding code. What that costs in size or speed was not measured.
