# witness-2: with its tokens on a dead disk, a node took no retraction

**How it showed.** A tester found it, on real processes. Once `tokens.json` gave errors, NOT isolated and status got 503. With the folder deleted they got 401, and then the node ended. Where reads hung, nothing was answered (L6, C5).

**Cause.** The file was read for each request, on the one thread that answers all. That thread also measured the disk, and looked for `next.key`.

**Fix.** A thread of its own reads the tokens. A request still waits for a reading that began after it came, so revoking works at once. If that fails, takes two seconds, or finds the file gone,
the last sound reading admits a retraction, status and whoami, and nothing else. It is renewed every second. The other calls to the disk have left the API's thread.

**Tests.** `retractions_and_status_outlast_tokens_that_are_gone`, `..._that_are_damaged` and `..._whose_reading_hangs`, and the cases `retractions_while_the_folder_hangs` and `retractions_after_the_folder_is_deleted`.
`tokens_have_roles_and_come_and_go_while_the_node_runs` asked that status be refused beside a damaged file. It now asks that of lockouts, and of a revoked token's status.

A first version left a connection a stranger while its token was read, so that a flood could evict it. `a_token_that_takes_every_connection_it_can_does_not_keep_a_crew_out` caught that.

**Cost.** A token that was revoked within a second of the failure, or while it lasts, can still retract and read the status. Deleting the file no longer revokes those rights, and gives 503 where it gave 401.
The disk's space in `/metrics` is a second old, or more if the disk hangs. The passing of each request to another thread was not measured.

**What is left.** A node that starts with no readable tokens admits nobody.
