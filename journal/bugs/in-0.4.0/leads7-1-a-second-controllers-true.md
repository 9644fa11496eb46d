# leads7-1: a second controller's `true` gave permits for a running turbine

**How it showed.** An independent tester of the manual's warnings had T043's controller publish under the name T042. A third node gave permits for T042 at a third of its tries, between the running plant's `false` messages.

**Cause.** At a turbine's own topic the last message won, and a broker does not say who published it.

**Fix.** `Topic` holds a `true` until the broker's probes show 15 s with no `false`, and then lets it count without waiting for its repeat. The wait also follows a subscription, unless the bridge's notes say that the turbine was isolated before it.
A wait that is learnt from the plant's period was rejected on paper: two controllers that both say `false` halve the period that the bridge sees.

**Tests.** `true_of_a_second_controller_does_not_count_for_a_running_turbine`, and `a_second_controllers_true_never_counts_between_a_running_plants_falses`, which tries every phase through a lost broker and both kinds of restart.

**Cost.** A first permit comes 15 s after the plant's last `false`. For a plant that repeats every 10 s, that adds 5 to 15 s (reckoned). One hole is left: a turbine that starts while the broker is down, and whose first `false` the broker loses, beside a second controller. The next `false` closes it.
