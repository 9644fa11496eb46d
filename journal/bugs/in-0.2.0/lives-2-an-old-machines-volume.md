# lives-2: an old machine's volume passed for the new machine's

**Found by** [the lives of a folder](../../design/the-lives-of-a-folder.md), in its fourth seed.

**How it showed.** A member got a new machine and key. An outdated `data/` of the old machine was then mounted there. The node trusted it, and took the repeat of a granted lockout for new.

**Cause.** The new folder has no note of disks, and a missing note is held against none. Nor did a note help, since the first disk of each machine had the same name.

**Fix.** A log of a former key, in a folder with no note, knows no earlier word or request. A new machine's first disk draws a name.

**Tests.** `drawn_lives_of_a_folder_hold`, `the_old_machines_volume_does_not_pass_for_the_new_ones`.

Life 1152, alone of 302 fresh ones, then signed twice. The old machine's volume voted again under the first name, and the new machine's unused one came back with that name too. So a disk that has been outvoted also draws a new one.
