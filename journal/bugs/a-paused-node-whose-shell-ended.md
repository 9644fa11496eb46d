# A paused node died in silence when its shell ended

**How it showed.** Once, a real node refused connections after a pause of 50 s on a crowded machine, and had logged nothing.

**What was tried.** Six pauses of 50 s in a fleet of ten, with a client calling throughout, at a load of some three times the cores. Each node answered at once, and was live 12 s later.

**A cause that gives just that.** When the shell that started a paused process ends, the kernel sends its orphaned group SIGHUP. A node so treated was gone at the first try, with nothing logged.
Nothing shows whether that is what had happened the first time.

**Fix.** A node logs SIGHUP and carries on. To stop on it would have broken `nohup`.

**Test.** `a_paused_node_outlives_the_hang_up_that_it_gets_when_its_shell_ends`.
