# clients-2: a platform with a full disk turned away NOT isolated

**How it showed.** A tester of the clients filled a platform's disk, on real processes. Its plant said NOT isolated, and got 503 `disk_failed`. Every node went on
calling the turbine safe to board, and gave permits. With a register no other node may retract.

**Cause.** A failed disk turned away every proposal before it was looked at. One that was waiting for the flush that failed never left the node.

**Fix.** A retraction is still not acknowledged, but it is signed and sent, and its node stops calling the turbine safe at once. That can't make the node a forker,
since each start draws its own origins. A client that asks again and again adds no further entry.

**Tests.** `a_platform_that_can_save_nothing_orders_its_last_repeat_and_few_of_the_rest`, and the case `safe_to_board_on_a_full_disk`.

**Cost.** A retraction that got 503 may take effect. It is lost if the node is cut off and then stops, so a client must still ask until it gets 202.
