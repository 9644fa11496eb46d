# K8: saved writes were dropped past 64 lost disks of one key

Found by a review, as what was left of observed-6. With states of over 128 KiB it took only nine.

**How it showed.** The lost disks' branches met while their author was away. Every node dropped the same ones, and a counter read low for good, with no doubt.

**Cause.** What a node shows of an author is bounded, and it kept no more than it showed.

**Fix.** A branch that is crowded out is set aside, across restarts too, and admitted again once its author has joined the others. Meanwhile that node lists the author as `incomplete`. The digest is as before.

**Test.** `every_add_counts_though_too_many_lost_disks_to_show_meet_while_their_author_is_away`, with 70 small disks and 12 large.

**Cost.** A liar can take 16 MiB more of each node's memory, and of each segment's opening.

**What is left.** A node sets aside at most 256 branches of an author, in 16 MiB. A liar's look the same, so some bound must stand. A node that never held one says nothing of it.

`so_it_does_though_they_are_too_many_to_set_aside` shows it with 330 disks, and is expected to fail. No rule has bounded room, drops nothing and converges. A node that refused new branches in the place of dropping old ones would keep what came first,
so a liar with 400 branches could keep honest nodes apart for good.
