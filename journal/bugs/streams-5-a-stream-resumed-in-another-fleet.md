# streams-5: after a refounding, the bridge skipped a final lockout

**How it showed.** A running bridge resumed at its old position, which the new order had given to another decision. That one was never published, and the chain of
`previous` looked whole. `tidewatch watch` and any client with a `Last-Event-ID` skipped it too. The review of d77cf73 found it.

**Cause.** A position means something only in one fleet's order, and a request to resume did not say which.

**Fix.** The stream takes `?fleet=`, which the bridge and `watch` always send. In a refounded fleet each event's id names the fleet too. A place in another fleet's order
gets 409 `other_fleet`: `watch` ends, and the bridge publishes nothing and says why. Each MQTT message names its fleet.

**Tests.** `a_stream_of_the_order_does_not_resume_in_another_fleet`, and the case `decision_skipped_after_a_refounding`.

**Cost.** In a refounded fleet, `Last-Event-ID` must be an id that the stream gave, and not a bare position. A client that resumes by `after` alone is not protected.
