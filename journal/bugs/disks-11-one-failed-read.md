# disks-11: one failed read deleted a node's own history

**How it showed.** After one I/O error, a segment was thinned to nothing and deleted. The review of d77cf73 found it.

**Cause.** `Log::read` turned any error into an empty log.

**Fix.** It returns the error. Thinning and `roll-back` then leave the file alone, and thinning goes on with the others.
A query that can't read the open log gets 503.

**Tests.** The case `own_history_outlasts_one_failed_read`.

**Cost.** A segment that can never be read stays, with a warning each minute, until a person removes it.
